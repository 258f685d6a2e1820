//! Failover, rotation, re-anchoring and fallback cores, against real nodes.

use std::sync::Arc;

use coreguard_client::{
    AttemptError, Error, EventKind, PackageBuilder, ReportCheck, SubmitError, SubmitOptions,
};
use coreguard_protocol::{Parameters, Reason, SegmentTreeRoot, development};
use coreguard_runtime::{Pool, get_cpu_count, run_blocking};
use futures::FutureExt;
use tokio::sync::mpsc;

use crate::cluster::{
    AlteredRefiner, Cluster, generate_file, get_builder_key, get_group, get_parameters,
    record_events, wait_until,
};

#[tokio::test]
async fn lead_that_dies_is_replaced_and_then_avoided() {
    let mut cluster = Cluster::start(get_parameters(6)).await;
    let (client, key) = (cluster.client.clone(), get_builder_key());
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let on_event = Arc::new(move |event: coreguard_client::SubmitEvent<'_>| {
        sender.send(event.validator).unwrap()
    });
    let options = SubmitOptions { on_event: Some(on_event), ..Default::default() };
    let work = PackageBuilder::publish(generate_file(500_000)).build().unwrap();
    let stop_lead = async {
        let lead = receiver.recv().await.unwrap();
        cluster.stop_node(lead).await;
        lead
    };
    let (result, lead) = tokio::join!(client.submit_work(&work, &key, 0, &[], options), stop_lead);
    assert!(result.unwrap().guarantee().signers().all(|signer| signer != lead));

    for round_count in 0..3 {
        let (work, (options, events)) =
            (PackageBuilder::compute(round_count).build().unwrap(), record_events());
        client.submit_work(&work, &key, 0, &[], options).await.unwrap();
        assert_ne!(events.lock()[0].0, lead);
    }
}

#[tokio::test]
async fn verification_of_rpc_reads_does_not_delay_a_package() {
    let cluster = Cluster::start(get_parameters(6)).await;
    let lock = Arc::new(tokio::sync::RwLock::new(()));
    let _guard = lock.write().await;
    for _ in 0..get_cpu_count() {
        let lock = lock.clone();
        run_blocking(Pool::Long, move || drop(lock.blocking_read())).now_or_never();
    }
    let work = PackageBuilder::publish(generate_file(1_000)).build().unwrap();
    // The builder's own check needs that pool.
    let options = SubmitOptions { report_check: ReportCheck::Skip, ..Default::default() };
    cluster.client.submit_work(&work, &get_builder_key(), 0, &[], options).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn dead_group_is_outlasted_by_resubmitting_after_the_rotation() {
    let mut cluster =
        Cluster::start_simulated(Parameters { rotation_slots: 8, ..get_parameters(9) }).await;
    let client = cluster.client.clone();
    let anchor_slot = client.parameters().get_rotation(client.get_current_slot()).end;
    client.wait_for_slot(anchor_slot).await;
    let old_group = get_group(&client, 0);
    cluster.stop_node(old_group[0]).await;
    cluster.stop_node(old_group[1]).await;

    let package = PackageBuilder::compute(1).build().unwrap().sign(
        client.network(),
        0,
        anchor_slot,
        &get_builder_key(),
    );
    let receipt = client.submit(&package, SubmitOptions::default()).await.unwrap();
    assert_eq!(receipt.guarantee().package_hash(), package.hash());
    assert!(receipt.guarantee().signers().all(|signer| !old_group.contains(&signer)));
}

#[tokio::test]
async fn fallback_core_is_used_only_while_the_group_is_down() {
    let mut cluster = Cluster::start(get_parameters(15)).await;
    let (client, key) = (cluster.client.clone(), get_builder_key());
    let submit = async |round_count| {
        let work = PackageBuilder::compute(round_count).build().unwrap();
        client
            .submit_work(&work, &key, 0, &[1, 2], SubmitOptions::default())
            .await
            .unwrap()
            .guarantee()
            .core()
    };
    client.warm_up(0).await.unwrap();
    assert_eq!(submit(1).await, 0);
    for core in [0, 1] {
        for &index in &get_group(&client, core)[..2] {
            cluster.stop_node(index).await;
        }
    }
    assert_eq!(submit(2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn work_is_anchored_again_after_its_guarantors_restart() {
    let mut cluster =
        Cluster::start_simulated(Parameters { slot_ms: 5_000, ..get_parameters(6) }).await;
    let (client, key) = (cluster.client.clone(), get_builder_key());
    for index in get_group(&client, 0) {
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
    }
    let restart_slot = client.get_current_slot();
    let (work, (options, events)) = (PackageBuilder::compute(1).build().unwrap(), record_events());
    let receipt = client.submit_work(&work, &key, 0, &[], options).await.unwrap();
    assert!(receipt.guarantee().anchor_slot() > restart_slot);
    let refusal = AttemptError::Refused(Reason::AnchoredBeforeStart.into());
    assert!(
        events
            .lock()
            .iter()
            .any(|(_, kind)| matches!(kind, EventKind::Failed(error) if *error == refusal))
    );
}

#[tokio::test(start_paused = true)]
async fn restarted_guarantors_refuse_a_conflicting_report_for_resubmitted_bytes() {
    let mut cluster = Cluster::start_simulated(get_parameters(6)).await;
    let (client, work) = (cluster.client.clone(), PackageBuilder::compute(1).build().unwrap());
    let package = work.sign(client.network(), 0, client.get_current_slot(), &get_builder_key());
    let receipt = client.submit(&package, SubmitOptions::default()).await.unwrap();
    for index in get_group(&client, 0) {
        cluster.stop_node(index).await;
        cluster.start_node_with_refiner(index, Arc::new(AlteredRefiner)).await;
    }
    wait_until(|| cluster.nodes.iter().flatten().all(|node| !node.get_status().is_syncing)).await;

    let client = cluster.genesis.create_client(1);
    for signer in receipt.guarantee().signers() {
        let error = client.submit_to(signer, &package, SubmitOptions::default()).await.unwrap_err();
        assert_eq!(error.get_refusal(), Some(Reason::ConflictingReport.into()), "{error}");
    }
}

#[tokio::test]
async fn invalid_packages_fail_with_their_reasons() {
    let cluster = Cluster::start(get_parameters(6)).await;
    let (client, key) = (&cluster.client, get_builder_key());
    let sign = |builder: PackageBuilder, key| {
        builder.build().unwrap().sign(client.network(), 0, client.get_current_slot(), key)
    };
    let other_key = development::get_seed(999).derive_signing_key();
    let mut bad_extrinsic = sign(PackageBuilder::publish("abc".into()), &key);
    bad_extrinsic.extrinsics = vec!["abd".into()];
    for (package, expected, is_rejected) in [
        (sign(PackageBuilder::compute(0), &other_key), Reason::Unauthorized, true),
        (sign(PackageBuilder::new([9; 32].into()), &key), Reason::UnknownCode, true),
        // These hashes can be guaranteed: with the right extrinsic, or after the exporter is.
        (bad_extrinsic, Reason::BadExtrinsic, false),
        (
            sign(PackageBuilder::compute(0).import(SegmentTreeRoot([9; 32]), 0), &key),
            Reason::UnknownRoot,
            false,
        ),
    ] {
        let error = client.submit(&package, SubmitOptions::default()).await.unwrap_err();
        assert_eq!(error.get_refusal(), Some(expected.into()), "{error}");
        assert_eq!(matches!(error, SubmitError::Rejected(_)), is_rejected, "{error}");
        assert_eq!(matches!(error, SubmitError::Unknown { .. }), !is_rejected, "{error}");
    }
    let work = PackageBuilder::compute(0).build().unwrap();
    let result = client.submit_work(&work, &key, 0, &[2], SubmitOptions::default()).await;
    assert!(matches!(
        result,
        Err(SubmitError::Client(Error::UnknownCore { core: 2, core_count: 2 }))
    ));
}
