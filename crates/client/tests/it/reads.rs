//! Reads, listings, audits and status, against real nodes.

use std::sync::Arc;

use coreguard_client::{Error, PackageBuilder, Source, is_published_file};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Parameters, Reason, Refusal, SEGMENT_LEN, Slot, VerifiedGuarantee,
    messages::{GuaranteeKey, ListRequest},
};
use coreguard_refine::BuiltinRefiner;
use coreguard_request::{call, methods::ListGuarantees};

use crate::cluster::{
    AlteredRefiner, Cluster, generate_file, get_group, get_parameters, wait_until,
};

#[tokio::test]
async fn new_client_reads_back_what_was_certified() {
    let cluster = Cluster::start(get_parameters(6)).await;
    let file = generate_file(50_000);
    let first = cluster.certify(0, PackageBuilder::publish(file.clone())).await.guarantee().clone();
    let importer = PackageBuilder::compute(5).import(first.package_hash(), 3).export_count(1);
    let second = cluster.certify(1, importer).await.guarantee().clone();
    let empty = cluster.certify(0, PackageBuilder::publish("".into())).await.guarantee().clone();

    let reader = cluster.genesis.create_client(1);
    let found =
        reader.find_guarantee(GuaranteeKey::SegmentsRoot(first.segments_root())).await.unwrap();
    assert_eq!(found.report_hash(), first.report_hash());
    let get_segment = |index| &file[index * SEGMENT_LEN..][..SEGMENT_LEN];
    for source in [Source::Any, Source::Shards] {
        assert!(reader.fetch_file(&first, source).await.unwrap() == file);
        assert_eq!(reader.fetch_file(&empty, source).await.unwrap(), "");
        assert!(
            reader.fetch_segments(&first, &[2, 0, 2], source).await.unwrap()
                == [2, 0, 2].map(get_segment).concat()
        );
        assert_eq!(
            reader.fetch_bundle(&second, source).await.unwrap().imports().as_flattened(),
            get_segment(3)
        );
    }
    assert!(is_published_file(&first, &file));
    assert!(!is_published_file(&first, &[&file[..], &[0]].concat()));
    assert!(!is_published_file(&first, &[&[!file[0]], &file[1..]].concat()));
    assert!(matches!(reader.fetch_file(&second, Source::Any).await, Err(Error::NotAFile(_))));
    assert!(matches!(
        reader.find_guarantee(GuaranteeKey::Package([7; 32].into())).await,
        Err(Error::NotFound(_))
    ));

    reader.audit(&second, Arc::new(BuiltinRefiner)).await.unwrap();
    assert!(matches!(
        reader.audit(&second, Arc::new(AlteredRefiner)).await,
        Err(Error::FalseReport { .. })
    ));
}

#[tokio::test]
async fn builder_without_state_lists_its_packages_and_collects_a_receipt() {
    let mut cluster = Cluster::start(get_parameters(9)).await;
    let mut guarantees = Vec::new();
    for (round_count, core) in (0..).zip([0, 1, 0]) {
        guarantees.push(
            cluster.certify(core, PackageBuilder::compute(round_count)).await.guarantee().clone(),
        );
        cluster.client.wait_for_slot(cluster.client.get_current_slot() + 1).await;
    }
    let reader = cluster.genesis.create_client(1);
    let list = async |first_slot| {
        let listed = reader.list_guarantees(0, first_slot..Slot::MAX).await.unwrap();
        listed.iter().map(VerifiedGuarantee::package_hash).collect::<Vec<_>>()
    };
    let expected = [guarantees[0].package_hash(), guarantees[2].package_hash()];
    assert_eq!(list(0).await, expected);
    assert_eq!(list(guarantees[0].anchor_slot() + 1).await, expected[1..]);
    let receipt = reader.collect_receipt(&guarantees[0]).await.unwrap();
    assert_eq!(
        receipt.to_receipt().verify(reader.network()).unwrap().guarantee().package_hash(),
        expected[0]
    );

    for &index in &get_group(&reader, 2)[..2] {
        cluster.stop_node(index).await;
    }
    let status = reader.fetch_network_status().await.unwrap();
    assert_eq!((status.count_live(), status.get_cores_without_pair()), (7, vec![2]));
    let samples = reader.sample_holder_counts(1).await.unwrap();
    assert_eq!((samples[0].0.package_hash(), samples[0].1), (expected[0], 7));
}

#[tokio::test]
async fn listing_of_a_long_history_is_split_into_requests_that_validators_accept() {
    /// Exceeds the slots in which a package can still be distributed.
    const UNSETTLED_SLOT_COUNT: Slot = 2_000;
    let mut parameters =
        Parameters { epoch_slots: 1 << 20, retention_slots: 1 << 22, ..get_parameters(6) };
    let max_slots = ListRequest::get_max_core_slots(&parameters);
    parameters.genesis_time_ms -= 3 * u64::from(max_slots) * u64::from(parameters.slot_ms);
    let cluster = Cluster::start(parameters).await;
    let receipt = cluster.certify(0, PackageBuilder::compute(1)).await;
    let (client, anchor_slot) = (&cluster.client, receipt.guarantee().anchor_slot());
    let nodes = cluster.nodes.iter().flatten();
    // Closing 1.5 million slots takes as long as the machine's load makes it, so the timeout applies
    // to each step of the slowest validator.
    let get_closed_end =
        || nodes.clone().map(|node| node.get_status().custody.complete_anchor_end).min().unwrap();
    let mut closed_end = 0;
    while closed_end < anchor_slot - UNSETTLED_SLOT_COUNT {
        wait_until(|| get_closed_end() > closed_end).await;
        closed_end = get_closed_end();
    }
    wait_until(|| nodes.clone().all(|node| node.get_status().sync.first_synced_anchor == 0)).await;

    // The first range takes several requests; the others are about as long as one may be.
    for first_slot in [0, anchor_slot - max_slots + 1, anchor_slot - max_slots] {
        let listed = client.list_guarantees(0, first_slot..Slot::MAX).await.unwrap();
        let hashes: Vec<_> = listed.iter().map(VerifiedGuarantee::report_hash).collect();
        assert_eq!(hashes, [receipt.guarantee().report_hash()]);
    }

    let request =
        ListRequest { first_slot: 0, end_slot: max_slots + 1, core: Some(0), after: None };
    let peer = cluster.genesis.state.validators[0].to_peer();
    let result =
        call::<ListGuarantees>(client.endpoint(), &peer, TrafficClass::Reads, &request).await;
    assert_eq!(Refusal::from(result.unwrap_err()).reason, Reason::Oversize);
}
