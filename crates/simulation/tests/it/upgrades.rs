//! The first start on a directory of an earlier release deletes nothing early, and little late.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::{Cursor, PackageBuilder, PackageFilter, Source, Verdict};
use coreguard_protocol::{ChainView, SCATTER_SLOTS, SegmentTreeRoot, Slot, codec, messages::kind};
use coreguard_refine::BuiltinRefiner;
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, TestPackage};

use crate::{
    follow::collect_hashes,
    ledger_halts::{halt_ledger, remove_ledger, resume_ledger},
    support::*,
};

const RETENTION_SLOTS: Slot = 150;
const JUMP_SLOTS: Slot = 2_400;

/// What an earlier release has left in `state/`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum EarlierState {
    /// Release 0.1.0 or 6912f48 has saved its cursor just before it stopped.
    SettledEnd,
    /// As `SettledEnd`, but the file holds no slot.
    InvalidSettledEnd,
    /// Release 0.1.0 or 6912f48 has not saved its cursor yet.
    Empty,
    /// Release 0.2.0 has saved its floor.
    Floor,
    /// As `Floor`, but the file holds no floor.
    InvalidFloor,
    /// Release 0.3.0 has saved its running time.
    RunningTime,
    /// Release 0.2.0 has run after 0.3.0, and has left that one's running time of slot 0.
    FloorAfterRollback,
}

fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig { epoch_count: 10_000, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = RETENTION_SLOTS;
    config
}

/// Makes the directory of the stopped `host` one on which an earlier release has run until `slot`.
fn write_earlier_state(cluster: &mut Cluster, host: HostIndex, state: EarlierState, slot: Slot) {
    let floor = cluster.open_store(host).files().read_state("time-floor").unwrap().unwrap();
    remove_files(cluster, host, &["state/", "ledger/"]);
    let (parameters, files) = (cluster.parameters(), cluster.open_store(host).files().clone());
    let write_running_time = |slot| {
        let time_ms = parameters.get_slot_start(slot).as_millis() as u64;
        files.append_state("running-time", &codec::encode(&(0_u64, vec![[0, time_ms]], false)))
    };
    let settled_end = slot - parameters.window_slots() - SCATTER_SLOTS - 1;
    match state {
        EarlierState::SettledEnd => files.write_state("settled-end", &codec::encode(&settled_end)),
        EarlierState::InvalidSettledEnd => files.write_state("settled-end", &[0]),
        EarlierState::Empty => Ok(()),
        // Release 0.2.0 writes the floor without tail copies.
        EarlierState::Floor => files.write_state("time-floor", &floor),
        EarlierState::InvalidFloor => files.write_state("time-floor", &[0]),
        EarlierState::RunningTime => {
            write_running_time(slot).and(files.append_state("time-floor", &floor))
        }
        EarlierState::FloorAfterRollback => {
            write_running_time(0).and(files.write_state("time-floor", &floor))
        }
    }
    .unwrap();
}

/// Stops all hosts, and replaces their state files.
async fn stop_as_earlier_release(cluster: &mut Cluster, state: EarlierState) {
    let slot = cluster.get_slot();
    cluster.kill(cluster.list_hosts());
    cluster.wait_slots(1).await;
    cluster.list_hosts().for_each(|host| write_earlier_state(cluster, host, state, slot));
}

fn count_holders(cluster: &Cluster, packages: &[Arc<TestPackage>]) -> usize {
    cluster.list_hosts().filter(|&host| cluster.has_shards(host, packages)).count()
}

#[test]
fn upgrade_of_all_validators_at_once_does_not_delay_deletion() {
    use EarlierState::*;
    for state in [SettledEnd, Floor, FloorAfterRollback, RunningTime] {
        for is_restarted in [false, true] {
            run_with(build_config(), async |cluster| {
                let packages = [certify_small(cluster, 0).await];
                cluster.wait_slots(RETENTION_SLOTS).await;
                stop_as_earlier_release(cluster, state).await;
                if is_restarted {
                    // They overwrite the earlier release's files before the first block.
                    cluster.restart(0..4).await;
                    cluster.wait_slots(3).await;
                }
                cluster.restart(cluster.list_hosts()).await;
                assert_eq!(count_holders(cluster, &packages), 6);
                cluster.wait_slots(if state == SettledEnd { 22 } else { 33 }).await;
                assert_eq!(count_holders(cluster, &packages), 0, "{state:?}, {is_restarted}");
            });
        }
    }
}

#[test]
fn first_block_continues_from_a_retention_time_that_a_quorum_has_reached() {
    // The second case has a lost time, and one that is ahead.
    for lags in [[0, 0, 4, 8, 12, 16], [90, -60, 0, 0, 0, 0]] {
        run_with(build_config(), async |cluster| {
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(110).await;
            let slot = cluster.get_slot();
            let remaining_slots =
                cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot) - slot;
            cluster.kill(cluster.list_hosts());
            cluster.wait_slots(1).await;
            for (host, lag_slots) in (0..).zip(lags) {
                let slot = slot.saturating_sub_signed(lag_slots);
                write_earlier_state(cluster, host, EarlierState::RunningTime, slot);
            }
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.restart(cluster.list_hosts()).await;
            cluster.wait_slots(remaining_slots).await;
            assert_eq!(count_holders(cluster, &packages), 6, "{lags:?}");
            cluster.wait_slots(45).await;
            assert_eq!(count_holders(cluster, &packages), 0, "{lags:?}");
        });
    }
}

#[test]
fn package_that_was_deleted_before_the_first_block_is_not_called_expired() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(30).await;
        certify_small(cluster, 0).await;
        cluster.wait_slots(RETENTION_SLOTS).await;
        assert_eq!(count_holders(cluster, &packages), 0);
        // The times were saved at the start of a long upgrade.
        cluster.kill(cluster.list_hosts());
        cluster.wait_slots(1).await;
        cluster
            .list_hosts()
            .for_each(|host| write_earlier_state(cluster, host, EarlierState::RunningTime, 20));
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(20).await;
        let anchor_slot = packages[0].signed.anchor_slot;
        assert!(get_retained_start(cluster, 0) <= anchor_slot);
        let verdict =
            cluster.create_client().fetch_verdict(0, anchor_slot, packages[0].hash()).await;
        assert_eq!(verdict.unwrap(), Verdict::PastRetention);
    });
}

#[test]
fn package_that_was_deleted_during_a_rollback_is_not_called_expired() {
    // In the second case, two validators still hold the package, and would otherwise see it dropped.
    for deleter_count in [6, 4] {
        run_with(build_config(), async |cluster| {
            // Release 0.3.0 leaves `ledger/` unchanged, and deletes by its own running time.
            halt_ledger(cluster);
            cluster.wait_slots(30).await;
            let deleted = [certify_small(cluster, 0).await];
            cluster.wait_slots(RETENTION_SLOTS - 20).await;
            let retained = certify_small(cluster, 0).await;
            cluster.wait_slots(60).await;
            let deleted_end = cluster.parameters().get_oldest_retained_anchor(cluster.get_slot());
            cluster.kill(cluster.list_hosts());
            cluster.wait_slots(1).await;
            (0..deleter_count)
                .for_each(|host| cluster.open_store(host).expire(deleted_end).unwrap());
            resume_ledger(cluster);
            cluster.restart(cluster.list_hosts()).await;
            assert_eq!(count_holders(cluster, &deleted), usize::from(6 - deleter_count));
            let unsubmitted = prepare_small(cluster, 0);
            cluster.wait_slots(40).await;

            assert!(get_retained_start(cluster, 0) <= deleted[0].signed.anchor_slot);
            let client = cluster.create_client();
            let fetch_verdict = async |package: &TestPackage| {
                client.fetch_verdict(0, package.signed.anchor_slot, package.hash()).await.unwrap()
            };
            assert_eq!(fetch_verdict(&deleted[0]).await, Verdict::PastRetention);
            assert!(matches!(fetch_verdict(&retained).await, Verdict::Certified(_)));
            // Slots close again without waiting for a retention period.
            assert_eq!(fetch_verdict(&unsubmitted).await, Verdict::Expired);
        });
    }
}

#[test]
fn certified_package_that_was_deleted_during_a_rollback_fails_no_listing() {
    run_with(build_config(), async |cluster| {
        let deleted = certify_small(cluster, 0).await;
        cluster.wait_slots(60).await;
        let retained = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        halt_ledger(cluster);
        cluster.wait_slots(RETENTION_SLOTS - 80).await;
        let deleted_end = cluster.parameters().get_oldest_retained_anchor(cluster.get_slot());
        cluster.kill(cluster.list_hosts());
        cluster.wait_slots(1).await;
        for host in cluster.list_hosts() {
            cluster.open_store(host).expire(deleted_end).unwrap();
            remove_files(cluster, host, &["state/custody-cursor"]);
        }
        resume_ledger(cluster);
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(20).await;

        assert!(get_retained_start(cluster, 0) <= deleted.signed.anchor_slot);
        let client = cluster.create_client();
        let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
        assert_eq!(
            Vec::from_iter(listed.iter().map(|each| each.package_hash())),
            [retained.hash()]
        );
        for host in &cluster.hosts {
            assert_eq!(host.get_status().unwrap().custody.unsynced_slot_count, 0);
        }
    });
}

#[test]
fn running_follower_continues_after_a_rollback() {
    run_with(build_config(), async |cluster| {
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let client = cluster.create_client();
        let mut follower = client.follow(cursor).unwrap();
        let first = certify_small(cluster, 0).await;
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [first.hash()]);
        // Like release 0.3.0, the validators then refuse all reads of the ledger.
        cluster.kill(cluster.list_hosts());
        cluster.list_hosts().for_each(|host| remove_files(cluster, host, &["ledger/"]));
        halt_ledger(cluster);
        cluster.restart(cluster.list_hosts()).await;
        assert!(cluster.wait_until_signing(10).await);
        // The follower also passes the retention of the slots that it had not seen closed.
        for _ in 0..4 {
            assert_eq!(collect_hashes(cluster, &mut follower, RETENTION_SLOTS / 3).await, []);
            let package = certify_small(cluster, 0).await;
            assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
        }
        assert_eq!(client.find_first_retained_anchor(0).await.map(drop).ok(), Some(()));
    });
}

#[test]
fn upgrade_waits_for_no_predecessor_whose_term_has_expired() {
    run_with(ClusterConfig { epoch_count: 2, ..build_config() }, async |cluster| {
        let successors = [0, 1].map(|index| cluster.replace_validator(index, 1));
        cluster.append_record(1_000, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4) + RETENTION_SLOTS + 20).await;
        certify_small(cluster, 0).await;
        // This also removes the successors' files of released predecessors.
        stop_as_earlier_release(cluster, EarlierState::RunningTime).await;
        cluster.restart((2..6).chain(successors)).await;
        cluster.wait_slots(10).await;
        let head = cluster.get_host(2).get_status().unwrap().ledger.head;
        assert!(head.is_some(), "the ledger has not started");
        certify_small(cluster, 0).await;
    });
}

#[test]
fn upgraded_successors_assure_before_the_first_block() {
    run_with(ClusterConfig { epoch_count: 2, ..build_config() }, async |cluster| {
        let old_package = certify_small(cluster, 0).await;
        let successors = [0, 1].map(|index| cluster.replace_validator(index, 1));
        cluster.append_record(1_000, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4) + 20).await;
        stop_as_earlier_release(cluster, EarlierState::RunningTime).await;
        halt_ledger(cluster);
        cluster.restart((2..6).chain(successors)).await;
        cluster.wait_slots(10).await;
        certify_small(cluster, 0).await;
        certify(cluster, &old_package).await;
        assert_eq!(cluster.get_host(2).get_status().unwrap().ledger.head, None);
    });
}

/// An open bug: see `journal/gate-seeds.md`.
#[test]
#[should_panic(expected = "the package stays undecided")]
fn package_that_loses_a_third_of_its_holders_before_the_first_block_is_certified() {
    run_with(ClusterConfig::new(1, 9), async |cluster| {
        remove_ledger(cluster).await;
        let others = list_non_guarantors(cluster, 0);
        cluster.kill(others[..2].to_vec());
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(25).await;
        cluster.kill(cluster.list_hosts());
        others[2..5].iter().for_each(|&host| cluster.wipe_disk(host));
        resume_ledger(cluster);
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(80).await;
        assert!(cluster.observer.get_ledger_state().header().height > 0);
        assert_eq!(count_holders(cluster, &packages), 9);
        assert!(cluster.observer.is_certified(&packages[0]), "the package stays undecided");
    });
}

#[test]
fn parents_that_expired_before_the_first_block_are_verified() {
    run_with(build_config(), async |cluster| {
        let parents = [certify_small(cluster, 0).await, certify_small(cluster, 0).await];
        cluster.wait_slots(RETENTION_SLOTS - 10).await;
        let root = SegmentTreeRoot::from(parents[1].exports.root());
        let work = PackageBuilder::compute(1).import(parents[0].hash(), 0).import(root, 0);
        let child = cluster.prepare(1, work);
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(40).await;
        assert_eq!(count_holders(cluster, &parents[..1]), 0);
        for host in cluster.list_hosts() {
            remove_files(cluster, host, &["ledger/", "state/indexed-events"]);
        }
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(20).await;
        let client = cluster.create_client();
        let audit = client.audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
    });
}

#[test]
fn lost_state_files_are_not_taken_for_an_upgrade() {
    // In the second case, all state files are lost.
    for prefix in ["state/time-floor", "state/"] {
        run_with(build_config(), async |cluster| {
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(30).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.wait_slots(10).await;
            cluster.kill(cluster.list_hosts());
            cluster.wait_slots(1).await;
            for host in cluster.list_hosts() {
                let files = cluster.open_store(host).files().clone();
                files.write_state("settled-end", &codec::encode(&0_u32)).unwrap();
                drop(files);
                remove_files(cluster, host, &["ledger/", prefix]);
            }
            cluster.restart(cluster.list_hosts()).await;
            let is_lost = |cluster: &Cluster| count_holders(cluster, &packages) < 6;
            assert!(!cluster.wait_until(30, is_lost).await, "lost files: {prefix}");
        });
    }
}

fn check_upgrade_with_jump(state: EarlierState) {
    for first_run_slots in [None, Some(1), Some(3), Some(10)] {
        run_with(build_config(), async |cluster| {
            let packages = [prepare_small(cluster, 0)];
            let guarantee = certify(cluster, &packages[0]).await.guarantee().clone();
            cluster.wait_slots(100).await;
            let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
            let remaining_slots = expiry_slot - cluster.get_slot();
            stop_as_earlier_release(cluster, state).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.restart(cluster.list_hosts()).await;
            if let Some(slot_count) = first_run_slots {
                cluster.wait_slots(slot_count).await;
                cluster.kill(cluster.list_hosts());
                cluster.restart(cluster.list_hosts()).await;
            }
            cluster.wait_slots(remaining_slots - first_run_slots.unwrap_or(0) - 2).await;
            let case = format!("{state:?}, first_run_slots = {first_run_slots:?}");
            assert!((0..6).all(|host| cluster.has_shards(host, &packages)), "deleted: {case}");
            let client = cluster.create_client();
            client.fetch_bundle(&guarantee, Source::Shards).await.expect(&case);

            // Without a time from the earlier run, deletion waits for a whole retention period.
            let has_time = matches!(
                state,
                EarlierState::SettledEnd | EarlierState::Floor | EarlierState::RunningTime
            );
            cluster.wait_slots(if has_time { 20 } else { RETENTION_SLOTS }).await;
            assert!((0..6).all(|host| !cluster.has_shards(host, &packages)), "kept: {case}");
        });
    }
}

#[test]
fn jump_at_an_upgrade_from_a_release_without_a_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::SettledEnd);
}

#[test]
fn jump_at_an_upgrade_from_a_release_with_a_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::Floor);
}

#[test]
fn jump_at_an_upgrade_from_a_release_with_a_running_time_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::RunningTime);
}

#[test]
fn jump_at_an_upgrade_without_state_files_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::Empty);
}

#[test]
fn jump_at_an_upgrade_with_an_invalid_cursor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::InvalidSettledEnd);
}

#[test]
fn jump_at_an_upgrade_with_an_invalid_floor_deletes_nothing_early() {
    check_upgrade_with_jump(EarlierState::InvalidFloor);
}

#[test]
fn jump_while_half_of_the_validators_run_an_earlier_release_deletes_nothing_early() {
    for state in [EarlierState::SettledEnd, EarlierState::Floor] {
        run_with(build_config(), async |cluster| {
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(100).await;
            stop_as_earlier_release(cluster, state).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            let peers = Vec::from_iter((3..6).map(|host| FaultyPeer::start(cluster, host)));
            peers.iter().for_each(|peer| peer.set_unsupported_kinds(&[kind::LEDGER]));
            cluster.restart(0..3).await;
            cluster.wait_slots(75).await;
            assert_eq!(count_holders(cluster, &packages), 6, "deleted without a block: {state:?}");
            drop(peers);
            cluster.restart(3..6).await;
            cluster.wait_slots(50).await;
            assert_eq!(count_holders(cluster, &packages), 6, "deleted: {state:?}");
            cluster.wait_slots(25).await;
            assert_eq!(count_holders(cluster, &packages), 0, "kept: {state:?}");
        });
    }
}
