//! A validator that starts without a certified shard is not called whole before it has it again.

use std::{path::Path, sync::Arc, time::Duration};

use coreguard_protocol::{Slot, codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use coreguard_store::{FileSystem, MemoryFileSystem};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::sleep;

use crate::support::*;

/// The network is idle for this long before its first package.
const IDLE_SLOTS: Slot = 4 * 4_096;

/// Returns certified packages of closed slots, and copies of host 0's disk before and after each.
async fn create_history(cluster: &mut Cluster) -> (Vec<Arc<TestPackage>>, Vec<MemoryFileSystem>) {
    cluster.kill(0..6);
    cluster.wait_slots(IDLE_SLOTS).await;
    cluster.restart(0..6).await;
    cluster.wait_slots(10).await;
    let (mut packages, mut snapshots) = (Vec::new(), vec![cluster.get_host(0).disk.snapshot()]);
    for _ in 0..4 {
        packages.push(certify_small(cluster, 0).await);
        cluster.wait_slots(30).await;
        snapshots.push(cluster.get_host(0).disk.snapshot());
    }
    (packages, snapshots)
}

fn create_config() -> ClusterConfig {
    ClusterConfig { epoch_count: 100_000, ..ClusterConfig::new(1, 6) }
}

fn copy_file(source: &MemoryFileSystem, target: &MemoryFileSystem, path: &Path) {
    let Ok(file) = source.open(path, false) else { return };
    let mut data = vec![0; file.get_len().expect("a length") as usize];
    file.read_at(&mut data, 0).expect("a readable source");
    target.open(path, true).expect("a new file").write_at(&data, 0).expect("a writable target");
}

/// Starts `host`, and requires its shards of `packages` as soon as it says that it is whole.
async fn check_start(cluster: &mut Cluster, host: HostIndex, packages: &[Arc<TestPackage>]) {
    cluster.restart([host]).await;
    let end_slot = cluster.get_slot() + 12;
    loop {
        let custody = cluster.get_host(host).get_status().expect("a running host").custody;
        if (custody.unsynced_slot_count, custody.missing_shard_count) == (0, 0) {
            return assert!(cluster.has_shards(host, packages), "whole without its shards");
        }
        assert!(cluster.get_slot() < end_slot, "{custody:?}");
        sleep(Duration::from_millis(200)).await;
    }
}

#[test]
fn directory_of_files_from_different_moments_is_whole_only_with_every_shard() {
    run_with(create_config(), async |cluster| {
        let (packages, snapshots) = create_history(cluster).await;
        for _ in 0..30 {
            let disk = MemoryFileSystem::new(cluster.rng.random());
            for (path, _) in snapshots.last().unwrap().list_files() {
                if cluster.rng.random_bool(0.9) {
                    copy_file(snapshots.choose(&mut cluster.rng).unwrap(), &disk, &path);
                }
            }
            cluster.replace_disk(0, disk);
            check_start(cluster, 0, &packages).await;
        }
    });
}

#[test]
fn successive_losses_of_sections_lose_no_package_with_or_without_a_checkpoint() {
    run_with(create_config(), async |cluster| {
        let (packages, _) = create_history(cluster).await;
        for (host, has_checkpoint) in (0..6).flat_map(|host| [(host, true), (host, false)]) {
            let disk = cluster.get_host(host).disk.snapshot();
            for (path, _) in disk.list_files() {
                if path.starts_with("/data/sections")
                    || !has_checkpoint && path.ends_with("custody-cursor")
                {
                    disk.remove(&path).unwrap();
                }
            }
            cluster.replace_disk(host, disk);
            check_start(cluster, host, &packages).await;
        }
        check_readable(cluster, &packages).await;
    });
}

#[test]
fn half_of_the_validators_lose_their_sections_together_and_regain_them() {
    run_with(create_config(), async |cluster| {
        let (packages, _) = create_history(cluster).await;
        for host in 0..3 {
            let disk = cluster.get_host(host).disk.snapshot();
            for (path, _) in disk.list_files() {
                if path.starts_with("/data/sections") {
                    disk.remove(&path).unwrap();
                }
            }
            cluster.replace_disk(host, disk);
        }
        cluster.restart(0..3).await;
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, 12).await;
        }
    });
}

/// Three of six hold the packages, and the ledger has a bare quorum.
#[test]
fn lost_reports_are_regained_while_a_holder_is_down() {
    run_with(create_config(), async |cluster| {
        let (packages, _) = create_history(cluster).await;
        for host in 0..2 {
            let disk = cluster.get_host(host).disk.snapshot();
            for (path, _) in disk.list_files() {
                if path.starts_with("/data/sections") || path.ends_with("custody-cursor") {
                    disk.remove(&path).unwrap();
                }
            }
            cluster.replace_disk(host, disk);
        }
        cluster.kill([5]);
        for host in 0..2 {
            check_start(cluster, host, &packages).await;
        }
    });
}

/// The validator would hold the shards that release 0.3.0 has withdrawn.
#[test]
fn start_fails_while_read_errors_hide_both_copies_of_the_closure() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.kill([0]);
        cluster.wait_slots(1).await;
        let closure = (1_u32, Vec::<u8>::new(), Vec::<u8>::new());
        let checkpoint = codec::encode(&(&closure, None::<Slot>, Vec::<u8>::new()));
        for (name, value) in [("closed-slots", codec::encode(&closure)), ("checkpoint", checkpoint)]
        {
            cluster.open_store(0).files().write_state(name, &value).expect("a writable disk");
        }
        let disk = cluster.get_host(0).disk.snapshot();
        disk.make_block_unreadable(Path::new("/data/state/closed-slots"), 0);
        cluster.replace_disk(0, disk.snapshot());
        cluster.restart([0]).await;

        disk.make_block_unreadable(Path::new("/data/state/checkpoint"), 0);
        cluster.replace_disk(0, disk);
        let error = cluster.start_node(0).await.unwrap_err().to_string();
        assert!(error.contains("/data/state/closed-slots"), "{error}");
    });
}

/// The successor has only the state files of 6912f48, whose cursor is at or before the takeover, and its
/// predecessor has stopped.
#[test]
fn successor_of_a_release_without_seals_assures_its_shards_after_its_upgrade() {
    for lag_slots in [0, 1] {
        run_with(ClusterConfig { epoch_count: 5, ..ClusterConfig::new(1, 6) }, async |cluster| {
            let package = certify_small(cluster, 0).await;
            let takeover_slot = cluster.parameters().get_epoch_start(5);
            let successor = cluster.replace_validator(0, 100);
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
            cluster.wait_for_slot(takeover_slot + 40).await;
            cluster.kill([0]);
            let disk = cluster.get_host(successor).disk.snapshot();
            for (path, _) in disk.list_files() {
                if path.starts_with("/data/state") || path.starts_with("/data/ledger") {
                    disk.remove(&path).expect("a listed file");
                }
            }
            cluster.replace_disk(successor, disk);
            let settled_end = (takeover_slot - lag_slots).to_le_bytes();
            let result =
                cluster.open_store(successor).files().write_state("settled-end", &settled_end);
            result.expect("a writable disk");
            cluster.restart([successor]).await;
            cluster.wait_slots(20).await;
            let (client, request) = (cluster.create_client(), package.report.hash().0);
            let reply =
                exchange(client.endpoint(), successor, kind::GET_ASSURANCE, &[&request]).await;
            reply.expect("an assurance");
        });
    }
}
