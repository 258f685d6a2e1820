//! Mappings are never trusted, and imports come from whoever has them.

mod lookups;

use std::sync::Arc;

use coreguard_client::{Error, EventKind, PackageBuilder, SubmitEvent, SubmitOptions};
use coreguard_protocol::{
    Reason, SegmentTreeRoot,
    messages::{GuaranteeKey, ShareHeader, kind},
};

use coreguard_simulation::{FaultyPeer, RepeatedKey, Route};
use tokio::sync::Notify;

use crate::support::*;

#[test]
fn false_missing_and_surplus_mappings_are_refused() {
    run(async |cluster| {
        let (exporter, other) = (certify_small(cluster, 0).await, certify_small(cluster, 0).await);
        let package = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        let [lead, co_guarantor, _] = cluster.get_guarantors(1);
        let endpoint = cluster.impersonate(lead);
        let other_root = SegmentTreeRoot::from(other.exports.root());
        let edits: [&dyn Fn(&mut ShareHeader); 4] = [
            &|header| _ = header.mappings.insert(exporter.hash(), other_root),
            &|header| header.mappings = Default::default(),
            &|header| _ = header.mappings.insert(other.hash(), other_root),
            &|header| header.shard_count = 6,
        ];
        for edit in edits {
            expect_refusal(Reason::BadMappings, share(&endpoint, co_guarantor, &package, edit))
                .await;
        }
        assert_eq!(cluster.observer.count_refines(co_guarantor, &package), 0);
        share(&endpoint, co_guarantor, &package, |_| {})
            .await
            .expect("the true mappings are accepted");
    });
}

#[test]
fn disputed_package_resolves_to_its_correct_report() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 0).await;
        // Only a certified report from the package's own core disputes it.
        let (pair, slot) = (cluster.get_pair(0), exporter.signed.anchor_slot);
        let forgery = cluster.forge(&exporter, RepeatedKey::PackageHash, pair, slot);
        let peer = FaultyPeer::start(cluster, pair[0]);
        assert!(
            peer.distribute(Route::Push, &[forgery]).await.len() >= cluster.parameters().quorum()
        );

        let root = SegmentTreeRoot::from(exporter.exports.root());
        let by_root = cluster.prepare(1, PackageBuilder::compute(1).import(root, 0));
        certify(cluster, &by_root).await;
        let by_hash = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        certify(cluster, &by_hash).await;
        let key = GuaranteeKey::Package(exporter.hash());
        let found =
            cluster.create_client().find_guarantee(key).await.expect("one report is correct");
        assert_eq!(*found.report(), exporter.report);
    });
}

#[test]
fn package_with_only_false_reports_stays_disputed() {
    run(async |cluster| {
        let exporter = prepare_small(cluster, 0);
        let (pair, slot) = (cluster.get_pair(0), exporter.signed.anchor_slot);
        let forgeries =
            [(); 2].map(|()| cluster.forge(&exporter, RepeatedKey::PackageHash, pair, slot));
        let peer = FaultyPeer::start(cluster, pair[0]);
        peer.distribute(Route::Push, &forgeries).await;

        let (client, lead) = (cluster.create_client(), cluster.get_guarantors(1)[0]);
        let by_hash = cluster.sign(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        expect_refusal(Reason::Disputed, submit_to(&client, lead, &by_hash)).await;
        let lookup = client.find_guarantee(GuaranteeKey::Package(exporter.hash())).await;
        assert!(matches!(lookup, Err(Error::Disputed(_))), "{lookup:?}");
    });
}

#[test]
fn package_is_imported_by_hash_as_soon_as_it_is_guaranteed() {
    run(async |cluster| {
        let (client, exporter) = (cluster.create_client(), prepare_small(cluster, 0));
        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 1));
        // No shard leaves the exporter's guarantors, so only they know the guarantee.
        for host in cluster.get_guarantors(0) {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (context.kind != kind::PUSH_SHARD || !context.is_initiator).then_some(message)
            }));
        }
        let guaranteed = Arc::new(Notify::new());
        let notifier = guaranteed.clone();
        let on_event = move |event: SubmitEvent| {
            if matches!(event.kind, EventKind::Guaranteed(_)) {
                notifier.notify_one();
            }
        };
        let options = SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
        let import = async {
            guaranteed.notified().await;
            submit_to(&client, cluster.get_guarantors(1)[0], &importer.signed).await
        };
        tokio::select! {
            biased;
            result = client.submit(&exporter.signed, options) => panic!("it ended: {result:?}"),
            receipt = import => assert_eq!(*receipt.unwrap().guarantee().report(), importer.report),
        }
    });
}

#[test]
fn imports_are_decoded_from_shards_when_the_signers_are_dead_and_a_holder_lies() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        let [first, second, liar] = cluster.get_guarantors(0);
        cluster.kill([first, second]);
        cluster.get_host(liar).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_honest = context.kind == kind::PUSH_SHARD;
            Some(if is_honest { message } else { vec![1; message.len()].into() })
        }));
        let work = (0..3)
            .fold(PackageBuilder::compute(1), |work, index| work.import(exporter.hash(), index));
        let (client, importer) = (cluster.create_client(), cluster.prepare(1, work));
        let lead = cluster.get_guarantors(1)[0];
        submit_to(&client, lead, &importer.signed).await.unwrap();
        let stats = cluster.get_host(lead).node.as_ref().unwrap().get_recovery_stats();
        assert_eq!((stats.signer_segment_count, stats.shard_segment_count), (0, 3));
    });
}

#[test]
fn a_newer_guarantee_without_shards_does_not_hide_a_certified_segments_root() {
    run(async |cluster| {
        let publish = || PackageBuilder::publish("block 1".into());
        let certified = cluster.prepare(0, publish());
        certify(cluster, &certified).await;
        cluster.wait_slots(1).await;
        // As after a fallback: the same exports are guaranteed again, and never scattered.
        let unavailable = sign_guarantee(cluster, cluster.prepare(1, publish()).report.clone());
        let (endpoint, message) = (cluster.impersonate(0), unavailable.encode());
        for host in cluster.list_hosts().skip(1) {
            exchange(&endpoint, host, kind::ANNOUNCE_GUARANTEE, &[&message]).await.unwrap();
        }
        let key = GuaranteeKey::SegmentsRoot(unavailable.segments_root());
        let segment = cluster.create_client().fetch_segments_by_key(key, &[0]).await.unwrap();
        assert!(segment.starts_with(b"block 1"));
    });
}

#[test]
fn guaranteed_package_is_found_and_imported_by_hash_before_its_shards_are_pushed() {
    run(async |cluster| {
        let exporter = prepare_small(cluster, 0);
        for host in cluster.get_guarantors(0) {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                use kind::{LIST_GUARANTEES, PUSH_SHARD, PUSH_SHARDS, RELAY_SHARDS};
                let is_distribution = matches!(
                    (context.kind, context.is_initiator),
                    (PUSH_SHARD | PUSH_SHARDS | RELAY_SHARDS, true) | (LIST_GUARANTEES, false)
                );
                (!is_distribution).then_some(message)
            }));
        }
        let (client, timeout) = (cluster.create_client(), cluster.parameters().slot_duration() / 6);
        client
            .submit(&exporter.signed, SubmitOptions { timeout, ..Default::default() })
            .await
            .unwrap_err();
        let found = client.find_guarantee(GuaranteeKey::Package(exporter.hash())).await.unwrap();
        assert_eq!(*found.report(), exporter.report);
        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        certify(cluster, &importer).await;
    });
}
