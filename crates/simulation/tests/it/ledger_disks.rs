//! The ledger on disks that are full or unreadable.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::path::PathBuf;

use coreguard_ledger::Position;
use coreguard_protocol::{codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use coreguard_store::{Fault, FaultKind, FileSystem, UnreadableBlocks};

use crate::{
    ledger::{check_voting, count_new_blocks, get_head, run_ledger},
    support::*,
};

const FULL_DISK: Option<Fault> = Some(Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 });

fn get_log_path(file_index: usize) -> PathBuf {
    format!("/data/ledger/ledger.{file_index}").into()
}

/// Its BLS keys make the state longer than one disk block, which a failed write still allocates.
fn build_large_state_config() -> ClusterConfig {
    ClusterConfig { block_ms: Some(1_000), uses_bls_keys: true, ..ClusterConfig::new(1, 15) }
}

/// Restarts `hosts` on full disks on which neither an append nor a checkpoint fits, as if the state had
/// outgrown the log's reserve.
async fn restart_without_log_space(cluster: &mut Cluster, hosts: std::ops::Range<HostIndex>) {
    cluster.kill(hosts.clone());
    cluster.wait_slots(1).await;
    for host in hosts.clone() {
        let (disk, store) = (&cluster.get_host(host).disk, cluster.open_store(host));
        let (_, items) =
            store.files().open_checkpoint_log("ledger", UnreadableBlocks::Keep).unwrap();
        (0..2).for_each(|file_index| disk.remove(&get_log_path(file_index)).unwrap());
        // An empty checkpoint goes to file 1, and the next one to file 0.
        store
            .files()
            .open_checkpoint_log("ledger", UnreadableBlocks::Keep)
            .unwrap()
            .0
            .replace(&items)
            .unwrap();
        let len = items.iter().map(|item| 4 + item.len() as u64).sum::<u64>() + 64;
        disk.open(&get_log_path(0), false).unwrap().set_len(len.next_multiple_of(4_096)).unwrap();
        disk.open(&get_log_path(1), false).unwrap().set_len(0).unwrap();
        disk.open(&get_log_path(0), false).unwrap().sync().unwrap();
        disk.set_fault(FULL_DISK);
    }
    cluster.restart(hosts).await;
}

#[test]
fn voters_without_space_for_the_state_vote_and_no_restart_loses_a_block() {
    run_with(build_large_state_config(), async |cluster| {
        cluster.wait_slots(2).await;
        restart_without_log_space(cluster, 0..9).await;
        for delay_ms in (0..1_000).step_by(330) {
            assert!(count_new_blocks(cluster, 8).await >= 3);
            tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
            let height = cluster.list_hosts().map(|host| get_head(cluster, host).height).max();
            cluster.restart(cluster.list_hosts()).await;
            let has_block = |cluster: &Cluster| Some(get_head(cluster, 0).height) >= height;
            assert!(cluster.wait_until(8, has_block).await);
        }
    });
}

#[test]
fn no_block_is_final_until_over_a_third_have_stored_its_parent_state() {
    run_with(build_large_state_config(), async |cluster| {
        cluster.wait_slots(2).await;
        restart_without_log_space(cluster, 0..10).await;
        assert!(count_new_blocks(cluster, 16).await <= 1);
        cluster.kill(11..15);
        cluster.restart(0..11).await;
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(None));
        assert!(count_new_blocks(cluster, 6).await >= 10);
    });
}

#[test]
fn records_that_become_final_on_full_disks_survive_a_restart_of_all() {
    let defaults = ClusterConfig::new(1, 6);
    run_with(
        ClusterConfig { epoch_count: 50, block_ms: Some(1_000), ..defaults },
        async |cluster| {
            cluster.wait_slots(2).await;
            cluster.hosts.iter().for_each(|host| host.disk.set_fault(FULL_DISK));
            cluster.append_record(10, |_| ());
            let client = cluster.create_client();
            client.schedule().extend(cluster.schedule.get_records(0, usize::MAX)).unwrap();
            let _ = client.exchange_records().await;
            // That many blocks need several checkpoints.
            assert!(count_new_blocks(cluster, 20).await >= 100);
            assert_eq!(get_head(cluster, 0).schedule_end_epoch, 60);

            cluster.restart(cluster.list_hosts()).await;
            cluster.wait_slots(2).await;
            for host in &cluster.hosts {
                assert_eq!(host.node.as_ref().unwrap().schedule().end_epoch(), 60);
            }
        },
    );
}

/// Restarts host 8 with one unreadable block of its log.
async fn restart_with_unreadable_block(cluster: &mut Cluster, file_index: usize, offset: u64) {
    let disk = cluster.get_host(8).disk.snapshot();
    disk.make_block_unreadable(&get_log_path(file_index), offset);
    cluster.replace_disk(8, disk);
    cluster.restart([8]).await;
}

#[test]
fn validator_with_an_unreadable_log_votes_again_at_later_heights() {
    run_ledger(async |cluster| {
        for (file_index, offset) in [(0, 0), (1, 0), (0, 4_096), (1, 4_096)] {
            cluster.wait_slots(2).await;
            restart_with_unreadable_block(cluster, file_index, offset).await;
            cluster.wait_slots(2).await;
            check_voting(cluster, 8).await;
        }
    });
}

#[test]
fn validator_keeps_an_unreadable_log_and_does_not_vote_until_it_is_readable() {
    run_ledger(async |cluster| {
        cluster.wait_slots(2).await;
        cluster.kill([0, 1]);
        for file_index in 0..2 {
            restart_with_unreadable_block(cluster, file_index, 0).await;
            assert!(count_new_blocks(cluster, 1).await <= 1);
            let height = get_head(cluster, 7).height;
            cluster.wait_slots(4).await;
            assert_eq!(get_head(cluster, 7).height, height);

            cluster.get_host(8).disk.restore_unreadable_blocks();
            assert!(count_new_blocks(cluster, 4).await >= 10);
        }
    });
}

#[test]
fn one_false_head_does_not_keep_an_unreadable_log_forever() {
    run_ledger(async |cluster| {
        cluster.wait_slots(2).await;
        cluster.get_host(7).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_reply = context.kind == kind::LEDGER && !context.is_initiator;
            Some(match codec::decode::<Position>(&message) {
                Ok(position) if is_reply => {
                    codec::encode(&Position { height: 1 << 40, ..position })
                }
                _ => message,
            })
        }));
        cluster.kill([0, 1]);
        restart_with_unreadable_block(cluster, 0, 0).await;
        cluster.wait_slots(2).await;
        cluster.restart([0, 1]).await;
        cluster.wait_slots(4).await;
        check_voting(cluster, 8).await;
    });
}
