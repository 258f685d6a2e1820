//! What a start reads, and a validator whose index is being rebuilt.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_client::PackageBuilder;
use coreguard_protocol::{ChainView, Reason, messages::kind};
use coreguard_runtime::{Pool, enable_inline_execution_with_latency};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, delay_current_job};
use coreguard_store::{FileSystem, Identity, Store, StoreConfig, Tuning};

use crate::support::*;

fn list_files(cluster: &Cluster, host: HostIndex, name_part: &str) -> Vec<PathBuf> {
    let paths = cluster.get_host(host).disk.list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.to_string_lossy().contains(name_part)).collect()
}

fn remove_files(cluster: &Cluster, host: HostIndex, name_part: &str) {
    let paths = list_files(cluster, host, name_part);
    assert!(!paths.is_empty(), "no file name contains {name_part}");
    paths.iter().for_each(|path| cluster.get_host(host).disk.remove(path).unwrap());
}

/// Returns the reads of host 0 in the next `slot_count` slots.
async fn count_reads(cluster: &Cluster, slot_count: u32) -> u64 {
    let start_count = cluster.get_host(0).disk.get_read_count();
    cluster.wait_slots(slot_count).await;
    cluster.get_host(0).disk.get_read_count() - start_count
}

#[test]
fn start_does_not_read_the_history_again() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let mut start_costs = Vec::new();
        for added_count in [100, 400] {
            certify_series(cluster, added_count).await;
            cluster.wait_slots(140).await;
            let idle_count = count_reads(cluster, 20).await;
            cluster.restart([0]).await;
            start_costs.push(count_reads(cluster, 20).await.saturating_sub(idle_count));
        }
        println!("reads of a start with 100 and with 500 packages: {start_costs:?}");
        // Each scan of the history costs one read per package.
        assert!(start_costs[1] < start_costs[0] + 200);
    });
}

#[test]
fn validator_is_synced_but_not_ready_while_it_counts_a_long_history() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        // Each package needs a scan of its own.
        let mut packages = Vec::new();
        for index in 1..=36 {
            cluster.set_clocks_ahead(300 * index);
            cluster.wait_slots(3).await;
            assert!(cluster.wait_until_signing(20).await);
            packages.push(certify_small(cluster, 0).await);
        }
        cluster.wait_slots(20).await;
        stop_and_flush_index(cluster).await;
        enable_inline_execution_with_latency(|pool| {
            Duration::from_millis(200) * u32::from(pool == Pool::Short)
        });
        cluster.restart([0]).await;
        let get_status = |cluster: &Cluster| cluster.get_host(0).get_status().unwrap();
        let is_synced =
            |cluster: &Cluster| get_status(cluster).sync.first_synced_anchor <= cluster.get_slot();
        assert!(cluster.wait_until(5, is_synced).await);
        let status = get_status(cluster);
        assert!(status.is_checking_history && status.custody.unsynced_slot_count > 0);
        assert_eq!(status.custody.complete_anchor_end, 0);
        assert!(cluster.wait_until(5, is_complete).await);
        assert!(cluster.has_shards(0, &packages));
    });
}

/// Certifies a package that imports from another by its hash.
async fn certify_parent_and_child(cluster: &mut Cluster) {
    let parent = certify_small(cluster, 0).await;
    let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
    certify(cluster, &child).await;
}

async fn wait_for_parent(cluster: &Cluster) -> bool {
    cluster.wait_until(12, |cluster| !list_files(cluster, 0, "parent-packages").is_empty()).await
}

#[test]
fn start_copies_lost_parents_although_their_children_were_searched() {
    run(async |cluster| {
        certify_parent_and_child(cluster).await;
        cluster.wait_slots(140).await;
        cluster.kill([0]);
        remove_files(cluster, 0, "parent-packages");
        cluster.restart([0]).await;
        assert!(wait_for_parent(cluster).await);
    });
}

#[test]
fn start_fetches_a_parent_that_was_pending_at_the_last_save() {
    run(async |cluster| {
        let kinds = &[kind::GET_PACKAGE, kind::GET_BUNDLE_SHARD, kind::GET_BUNDLE, kind::GET_SHARD];
        cluster.get_host(0).behavior.lock().rewrite =
            Some(Box::new(|context, message| (!kinds.contains(&context.kind)).then_some(message)));
        certify_parent_and_child(cluster).await;
        cluster.wait_slots(140).await;
        assert_eq!(list_files(cluster, 0, "parent-packages"), [] as [PathBuf; 0]);
        cluster.get_host(0).behavior.lock().rewrite = None;
        cluster.restart([0]).await;
        assert!(wait_for_parent(cluster).await);
    });
}

#[test]
fn each_holder_of_a_new_parent_sends_one_request() {
    run_with(ClusterConfig::new(1, 24), async |cluster| {
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in cluster.list_hosts() {
            let request_count = request_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_request = context.kind == kind::GET_PACKAGE && context.is_initiator;
                    request_count.fetch_add(is_request.into(), Relaxed);
                    Some(message)
                }));
        }
        certify_parent_and_child(cluster).await;
        cluster.wait_slots(140).await;
        let is_holder =
            |&host: &HostIndex| !list_files(cluster, host, "parent-packages").is_empty();
        let holder_count = cluster.list_hosts().filter(is_holder).count();
        assert_eq!(holder_count, 16);
        // The child's three guarantors may need the parent's package too.
        assert!(request_count.load(Relaxed) <= holder_count + 3, "{request_count:?}");
    });
}

/// Stops host 0, and writes its index to runs.
async fn stop_and_flush_index(cluster: &mut Cluster) {
    cluster.kill([0]);
    // The process holds the lock until its tasks are dropped.
    cluster.wait_slots(1).await;
    let (host, network) = (cluster.get_host(0), cluster.schedule.network());
    let identity =
        Identity { network_id: network.id(), validator_key: host.get_key().public().to_bytes() };
    let retention_slots = cluster.parameters().retention_slots;
    let config = StoreConfig { directory: "/data".into(), identity, retention_slots };
    // A start with these thresholds writes a run for every eight records.
    let tuning = Tuning { flush_records: 1, max_run_records: 1, ..Tuning::default() };
    drop(Store::open_tuned(Arc::new(host.disk.clone()), config, tuning).unwrap());
}

/// Certifies packages, lets their slots close, and stops host 0 with two gaps in its index.
async fn lose_two_runs(cluster: &mut Cluster) -> Vec<Arc<TestPackage>> {
    let mut packages = certify_series(cluster, 2).await;
    // These are alone in the first section.
    cluster.restart([0]).await;
    packages.extend(certify_series(cluster, 70).await);
    cluster.wait_slots(40).await;
    stop_and_flush_index(cluster).await;
    let runs = list_files(cluster, 0, "/index/");
    for path in [&runs[0], &runs[runs.len() - 2]] {
        cluster.get_host(0).disk.remove(path).unwrap();
    }
    packages
}

fn is_complete(cluster: &Cluster) -> bool {
    let status = cluster.get_host(0).get_status().unwrap();
    (status.custody.unsynced_slot_count, status.missing_shard_count) == (0, 0)
        && !status.is_checking_history
}

#[test]
fn validator_assures_new_shards_and_denies_nothing_while_it_rebuilds_its_index() {
    run(async |cluster| {
        let mut packages = lose_two_runs(cluster).await;
        // The merge after the first gap removes files, and so delays the second gap.
        cluster.get_host(0).disk.set_removal_hook(|| delay_current_job(Duration::from_secs(30)));
        cluster.restart([0]).await;
        cluster.wait_slots(3).await;
        cluster.get_host(0).disk.set_removal_hook(|| ());
        // No quorum exists without host 0.
        let stopped_hosts = Vec::from_iter(
            list_non_guarantors(cluster, 0).into_iter().filter(|&host| host != 0).take(2),
        );
        cluster.kill(stopped_hosts.clone());
        let new_package = certify_small(cluster, 0).await;
        cluster.restart(stopped_hosts).await;

        let (client, mut refusal_count) = (cluster.create_client(), 0);
        for package in &packages {
            let hash = package.report.hash().0;
            if let Err(error) = exchange(client.endpoint(), 0, kind::GET_REPORT, &[&hash]).await {
                expect_refusal(Reason::NotSynced, async { Err::<(), _>(error) }).await;
                refusal_count += 1;
            }
        }
        assert!((1..packages.len()).contains(&refusal_count), "{refusal_count} refusals");
        let status = cluster.get_host(0).get_status().unwrap();
        assert!(status.is_checking_history && status.custody.complete_anchor_end == 0);

        packages.push(new_package);
        packages.extend(certify_series(cluster, 2).await);
        assert!(cluster.wait_until(60, is_complete).await);
        assert_eq!(cluster.get_host(0).get_status().unwrap().restored_bytes, 0);
        assert!(cluster.has_shards(0, &packages));
    });
}

#[test]
fn section_that_was_lost_with_a_part_of_the_index_is_refilled_after_the_rebuild() {
    run(async |cluster| {
        let packages = lose_two_runs(cluster).await;
        cluster.get_host(0).disk.remove(&list_files(cluster, 0, "/sections/")[0]).unwrap();
        // Without guarantees, host 0 follows the ledger, but cannot refill old slots.
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::FIND_GUARANTEES || !context.is_initiator).then_some(message)
        }));
        cluster.restart([0]).await;
        assert!(!cluster.wait_until(20, is_complete).await);
        cluster.get_host(0).behavior.lock().rewrite = None;
        assert!(cluster.wait_until(20, is_complete).await);
        assert!(cluster.has_shards(0, &packages));
    });
}
