//! The time that a reader needs for expired or archived history. All times are virtual.

use std::{sync::Arc, time::Duration};

use coreguard_client::{Client, LedgerCursor, PackageBuilder, PackageFilter};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    RootIdentifier, VerifiedGuarantee, codec, hex::to_hex, messages::GuaranteeKey,
};
use coreguard_refine::BuiltinRefiner;
use coreguard_simulation::Cluster;
use tokio::time::Instant;

use super::{MemoryStore, copy_core, create_config, create_reader, wait_for_deletion};
use crate::{false_mappings::dispute_package, support::*};

const BLOCK_COUNT: u32 = 24;
/// The simulated computations of one audit take about this long.
const AUDIT_TIME: Duration = Duration::from_millis(50);

/// Has a chain certified in which each block imports its parent.
async fn certify_chain(cluster: &mut Cluster, is_by_hash: bool) -> Vec<VerifiedGuarantee> {
    let (client, mut guarantees) = (cluster.create_client(), Vec::<VerifiedGuarantee>::new());
    for _ in 0..BLOCK_COUNT {
        let mut work: PackageBuilder = build_work(cluster, 1_000);
        if let Some(parent) = guarantees.last() {
            let root = match is_by_hash {
                true => RootIdentifier::Indirect(parent.package_hash()),
                false => RootIdentifier::Direct(parent.segments_root()),
            };
            work = work.import(root, 0);
        }
        let package = cluster.prepare(0, work);
        let receipt = client.submit(&package.signed, Default::default()).await.unwrap();
        guarantees.push(receipt.guarantee().clone());
        cluster.wait_slots(1).await;
    }
    cluster.wait_slots(3).await;
    guarantees
}

async fn wait_for_expiry(cluster: &Cluster) {
    cluster.wait_for_slot(cluster.parameters().get_expiry_slot(cluster.get_slot()) + 20).await;
}

/// Returns the mean time of a complete audit of each of `guarantees`.
async fn time_audits(client: &Client, guarantees: &[VerifiedGuarantee]) -> Duration {
    let start_time = Instant::now();
    for guarantee in guarantees {
        let audit = client.audit(guarantee, Arc::new(BuiltinRefiner)).await.unwrap();
        assert_eq!(audit.unverified_dependencies, []);
    }
    start_time.elapsed() / guarantees.len() as u32
}

#[test]
fn description_and_audit_of_an_expired_package_wait_for_no_retry() {
    run_with(create_config(), async |cluster| {
        let guarantees = certify_chain(cluster, false).await;
        wait_for_expiry(cluster).await;
        let (client, start_time) = (cluster.create_client(), Instant::now());
        for guarantee in &guarantees {
            assert_eq!(client.describe_package(guarantee).await.builder, None);
        }
        assert!(start_time.elapsed() < AUDIT_TIME * BLOCK_COUNT, "{:?}", start_time.elapsed());
        let start_time = Instant::now();
        for guarantee in &guarantees {
            let error = client.audit(guarantee, Arc::new(BuiltinRefiner)).await.unwrap_err();
            assert!(!client.is_audit_retriable(guarantee, &error), "{error}");
        }
        let block_time = start_time.elapsed() / BLOCK_COUNT;
        assert!(block_time < 4 * AUDIT_TIME, "{block_time:?}");
    });
}

#[test]
fn audit_of_an_archived_block_waits_for_no_lookup_of_its_parent() {
    for is_by_hash in [false, true] {
        run_with(create_config(), async |cluster| {
            let (guarantees, store) = (certify_chain(cluster, is_by_hash).await, Arc::default());
            copy_core(cluster, &store).await;
            wait_for_deletion(cluster, u64::from(BLOCK_COUNT) - 1).await;
            let block_time = time_audits(&create_reader(cluster, &store), &guarantees).await;
            assert!(block_time < 2 * AUDIT_TIME, "{block_time:?} without a follower");

            // A follower has seen each parent, so the round trip of 220 ms is not paid for each block.
            cluster.link = Link { delay: Duration::from_millis(100), ..cluster.link };
            let client = create_reader(cluster, &store);
            let filter = PackageFilter { cores: [0].into(), builder: None };
            let mut follower =
                client.follow_ledger(LedgerCursor::new(client.network(), filter, 0)).unwrap();
            let mut followed = Vec::new();
            for _ in 0..BLOCK_COUNT {
                followed.push(follower.next_package().await.unwrap().guarantee);
            }
            let block_time = time_audits(&client, &followed).await;
            assert!(block_time < 2 * AUDIT_TIME, "{block_time:?} with a follower");
        });
    }
}

#[test]
fn store_that_hides_a_second_report_of_a_parent_verifies_no_mapping() {
    run_with(create_config(), async |cluster| {
        let parent = certify_small(cluster, 0).await;
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        let receipt = certify(cluster, &child).await;
        let (false_exports, signer) =
            (prepare_small(cluster, 0).exports.clone(), cluster.get_pair(0)[0]);
        drop(dispute_package(cluster, &parent, &false_exports).await);
        cluster.restart([signer]).await;
        cluster.wait_slots(6).await;
        let store = Arc::new(MemoryStore::default());
        assert_eq!(copy_core(cluster, &store).await.indices, 0..3);
        wait_for_deletion(cluster, 2).await;

        let client = create_reader(cluster, &store);
        let events = client.fetch_events(0, 0..3).await.unwrap().range.events;
        let index =
            events.iter().position(|event| event.entry.report_hash == parent.report.hash().0);
        let path = store.find_path(&to_hex(&parent.hash())[4..]);
        store.objects.lock().insert(path, codec::encode(&vec![(0_u16, index.unwrap() as u64)]));
        let key = GuaranteeKey::Package(parent.hash());
        client.find_archived_guarantee(key).await.unwrap();
        let audit = client.audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await.unwrap();
        assert_eq!(audit.unverified_dependencies, [key]);
    });
}
