//! Failure mode 17: the time source of all validators is hours ahead, and is then corrected.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Cursor, PackageBuilder, PackageFilter, SubmitOptions};
use coreguard_network::{Endpoint, Incoming};
use coreguard_protocol::{
    ChainView, Group, Reason, Refusal, Slot, codec,
    messages::{ListRequest, ListResponse, NetworkTime, NodeStatus, ReportSignature, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, Host, HostIndex, TestPackage, get_builder_key};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Four hours, and a whole number of epochs.
const ERROR_SLOTS: Slot = 2_400;
/// Exceeds the 16 slots from a package's anchor to its settled slot.
const CLOCK_ERROR_SLOTS: Slot = 24;

/// Sets the clocks of all hosts `slot_count` ahead, and waits for the next comparison with peers.
async fn step_clocks(cluster: &Cluster, slot_count: Slot) {
    cluster.set_clocks_ahead(slot_count);
    cluster.wait_slots(2).await;
}

/// Certifies a package in the network's slot, and returns it with its group.
async fn certify_after_step(cluster: &mut Cluster) -> (Arc<TestPackage>, Group) {
    let is_signing = |cluster: &Cluster| {
        (cluster.hosts.iter().filter_map(Host::get_status))
            .all(|status| status.sync.first_signable_anchor.is_some_and(|slot| slot <= status.slot))
    };
    // With the two slots of `step_clocks` and the next one, this is one signing window.
    assert!(cluster.wait_until(cluster.parameters().window_slots() - 3, is_signing).await);
    cluster.wait_for_slot(cluster.get_slot() + 1).await;
    let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
    submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap();
    (package, group)
}

/// Certifies a package by the wrong clocks, and lets its signing window pass.
async fn sign_during_error(cluster: &mut Cluster) -> (Arc<TestPackage>, Group) {
    step_clocks(cluster, ERROR_SLOTS).await;
    let signed = certify_after_step(cluster).await;
    cluster.wait_slots(40).await;
    signed
}

#[track_caller]
fn assert_network_slot(cluster: &Cluster, hosts: impl IntoIterator<Item = HostIndex>) {
    for host in hosts {
        let slot = cluster.get_host(host).get_status().unwrap().slot;
        assert!(slot.abs_diff(cluster.get_slot()) <= 1, "host {host} is in slot {slot}");
    }
}

#[test]
fn failure_mode_17_signing_resumes_within_a_signing_window() {
    for (restarted_during_error, restarted_afterwards) in [(0, 0), (9, 0), (4, 9)] {
        run(async |cluster| {
            sign_during_error(cluster).await;
            cluster.restart(0..restarted_during_error).await;
            certify_after_step(cluster).await;
            step_clocks(cluster, 0).await;
            cluster.restart(0..restarted_afterwards).await;
            cluster.follow_host_time(0);
            certify_after_step(cluster).await;
        });
    }
}

#[test]
fn failure_mode_17_new_clients_submit_list_and_follow_after_the_correction() {
    run(async |cluster| {
        let (old_package, _) = sign_during_error(cluster).await;
        step_clocks(cluster, 0).await;
        let (client, builder) = (cluster.create_client(), build_work(cluster, 100));
        let anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
        assert_eq!(anchor_slot, cluster.get_slot());
        let package = cluster.prepare(0, builder);
        client.submit(&package.signed, SubmitOptions::default()).await.unwrap();

        // These clients learn the time only from a refusal.
        let second = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        let (builder, key) = (build_work(cluster, 100), get_builder_key());
        let (third, work) = (cluster.prepare(0, builder.clone()), builder.build().unwrap());
        cluster.create_client().submit_work(&work, &key, 0, &[], Default::default()).await.unwrap();

        cluster.wait_slots(1).await;
        let mut expected = [&old_package, &package, &second, &third].map(|package| package.hash());
        expected.sort();
        let listed = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await.unwrap();
        let mut hashes = Vec::from_iter(listed.iter().map(|guarantee| guarantee.package_hash()));
        hashes.sort();
        assert_eq!(hashes, expected);
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        for hash in &mut hashes {
            let next = timeout(cluster.parameters().slot_duration() * 4, follower.next_package());
            *hash = next.await.unwrap().unwrap().package_hash();
        }
        hashes.sort();
        assert_eq!(hashes, expected);
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert_eq!((status.slot, status.get_cores_without_pair()), (cluster.get_slot(), vec![]));
    });
}

/// When the signer loses its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wipe {
    Never,
    DuringError,
    AfterCorrection,
    /// All validators lose power, and their clocks are corrected before they return.
    DuringOutage,
}

#[test]
fn failure_mode_17_no_slot_repeats_and_no_second_report_is_signed() {
    for wipe in [Wipe::Never, Wipe::DuringError, Wipe::AfterCorrection, Wipe::DuringOutage] {
        run(async |cluster| {
            step_clocks(cluster, CLOCK_ERROR_SLOTS).await;
            cluster.wait_for_rotation().await;
            let (package, [signer, sharer, _]) =
                (prepare_small(cluster, 0), cluster.get_guarantors(0));
            let endpoint = cluster.impersonate(sharer);
            share(&endpoint, signer, &package, |_| ()).await.unwrap();
            endpoint.close().await;
            cluster.get_host(signer).behavior.lock().alters_repeated_refines = true;

            if wipe == Wipe::DuringOutage {
                cluster.list_hosts().for_each(|host| cluster.cut_power(host));
            }
            if matches!(wipe, Wipe::DuringError | Wipe::DuringOutage) {
                cluster.wipe_disk(signer);
            }
            if wipe != Wipe::DuringOutage {
                cluster.restart([signer]).await;
                cluster.wait_slots(1).await;
            }
            cluster.set_clocks_ahead(0);
            if wipe == Wipe::AfterCorrection {
                cluster.wipe_disk(signer);
                cluster.restart([signer]).await;
            }
            if wipe == Wipe::DuringOutage {
                // Each validator resumes from its floor at another instant.
                for host in cluster.list_hosts() {
                    cluster.restart([host]).await;
                    cluster.wait_slots(1).await;
                }
                cluster.follow_host_time(0);
            }

            // This covers the package's signing window by the floors and by the corrected clocks.
            let endpoint = cluster.impersonate(sharer);
            for _ in 0..CLOCK_ERROR_SLOTS + cluster.parameters().window_slots() {
                let reason = share(&endpoint, signer, &package, |_| ()).await.unwrap_err().reason;
                assert_ne!(reason, Reason::FutureAnchor, "{wipe:?}");
                cluster.wait_slots(1).await;
            }
            cluster.restart([sharer]).await;
            certify_after_step(cluster).await;
            assert_network_slot(cluster, cluster.list_hosts());
        });
    }
}

#[test]
fn failure_mode_17_lost_shards_of_future_anchors_are_repaired() {
    run(async |cluster| {
        let (package, _) = sign_during_error(cluster).await;
        step_clocks(cluster, 0).await;
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &[package], 20).await;
    });
}

#[test]
fn failure_mode_17_saved_sync_progress_does_not_hide_missed_packages() {
    run(async |cluster| {
        sign_during_error(cluster).await;
        cluster.kill([0]);
        step_clocks(cluster, 0).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        cluster.isolate(&[0]);
        cluster.restart([0]).await;
        let end_slot = package.signed.anchor_slot + 1;
        let request =
            codec::encode(&ListRequest { first_slot: 0, end_slot, core: None, after: None });
        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 0, kind::LIST_GUARANTEES, &[&request]).await;
        assert!(!codec::decode::<ListResponse>(&reply.unwrap()[0]).unwrap().is_synced);
        cluster.isolate(&[]);
        wait_for_shards(cluster, 0, &[package], 4).await;
    });
}

/// The validators that kept the newest floor are too few to raise the others'.
#[test]
fn old_floors_and_empty_disks_together_do_not_take_the_time_back() {
    run(async |cluster| {
        step_clocks(cluster, ERROR_SLOTS).await;
        step_clocks(cluster, 0).await;
        cluster.kill(0..2);
        cluster.wait_slots(30).await;
        cluster.kill(2..4);
        (4..7).for_each(|host| cluster.wipe_disk(host));
        cluster.restart([0, 1, 4, 5, 6, 7, 8]).await;
        cluster.wait_slots(10).await;
        cluster.restart(2..4).await;
        certify_after_step(cluster).await;
        assert_network_slot(cluster, cluster.list_hosts());
    });
}

#[test]
fn clocks_that_were_behind_until_a_restart_do_not_advance_the_slot() {
    for (host_count, remaining_error_ms) in [(9, 0), (5, -1_800_000)] {
        run(async |cluster| {
            (0..host_count).for_each(|host| cluster.get_host(host).set_clock_offset(-3_600_000));
            cluster.wait_slots(2).await;
            certify_small(cluster, 0).await;
            cluster.kill(0..host_count);
            (0..host_count)
                .for_each(|host| cluster.get_host(host).set_clock_offset(remaining_error_ms));
            cluster.restart(0..host_count).await;
            certify_after_step(cluster).await;
            assert_network_slot(cluster, cluster.list_hosts());
        });
    }
}

/// Release 0.1.0 pruned the signing log by its clock, and refused every anchor before that mark.
#[test]
fn network_whose_signing_logs_were_pruned_into_the_future_continues_from_there() {
    run(async |cluster| {
        cluster.kill(cluster.list_hosts());
        cluster.wait_slots(1).await;
        for host in cluster.list_hosts() {
            let (store, anchor_slot) =
                (cluster.open_store(host), ERROR_SLOTS + Slot::from(host % 2));
            store.signing_log().record([1; 32], [2; 32], anchor_slot, 0).unwrap();
            store.signing_log().prune(0).unwrap();
        }
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(2).await;
        cluster.follow_host_time(0);
        let (package, _) = certify_after_step(cluster).await;
        assert!(package.signed.anchor_slot > ERROR_SLOTS);
    });
}

/// Each restart shifts a floor by as much as its wall clock has moved, which is within the skew.
#[test]
fn floors_that_differ_by_more_than_the_skew_are_aligned() {
    run(async |cluster| {
        step_clocks(cluster, ERROR_SLOTS).await;
        step_clocks(cluster, 0).await;
        for (host, offset_ms) in [(0, -400), (1, -400), (2, -400), (3, 400)] {
            cluster.kill([host]);
            cluster.get_host(host).set_clock_offset(offset_ms);
            cluster.restart([host]).await;
            assert!(cluster.wait_until_signing(4).await, "host {host}");
        }
    });
}

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

/// Makes hosts 0 to 2 state a time and a floor that are a year ahead.
fn falsify_floors(cluster: &Cluster) {
    for host in 0..3 {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            if (context.kind, context.is_initiator) != (kind::GET_NETWORK_TIME, false) {
                return Some(message);
            }
            let time_ms = codec::decode::<NetworkTime>(&message).unwrap().time_ms + YEAR_MS;
            Some(codec::encode(&NetworkTime { time_ms, floor_ms: time_ms }))
        }));
    }
}

#[test]
fn faulty_third_and_a_log_that_was_pruned_into_the_future_do_not_advance_the_slot() {
    run(async |cluster| {
        falsify_floors(cluster);
        cluster.kill([3]);
        cluster.wait_slots(1).await;
        let store = cluster.open_store(3);
        store.signing_log().record([1; 32], [2; 32], 100 * ERROR_SLOTS, 0).unwrap();
        store.signing_log().prune(0).unwrap();
        drop(store);
        cluster.restart(3..9).await;
        assert!(!cluster.create_client().sync_clock().await);
        cluster.wait_slots(2).await;
        assert_network_slot(cluster, 3..9);
    });
}

#[test]
fn faulty_third_and_a_wrong_clock_together_do_not_advance_the_slot() {
    run(async |cluster| {
        falsify_floors(cluster);
        cluster.get_host(3).set_clock_offset(YEAR_MS as i64);
        for _ in 0..3 {
            cluster.wipe_disk(4);
            cluster.restart(3..9).await;
            cluster.wait_slots(2).await;
            assert_network_slot(cluster, 4..9);
            assert!(!cluster.create_client().sync_clock().await);
        }
        cluster.get_host(3).set_clock_offset(0);
        (0..3).for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        certify_after_step(cluster).await;
        assert_network_slot(cluster, cluster.list_hosts());
    });
}

/// Answers as a release without CE 234 whose clock shows `time_ms`.
async fn serve_earlier_release(endpoint: Endpoint, time_ms: u64) {
    let status = NodeStatus {
        time_ms,
        schedule_end_epoch: 0,
        first_signable_anchor: None,
        first_synced_anchor: Slot::MAX,
    };
    while let Some(Incoming { kind, mut stream, .. }) = endpoint.accept().await {
        if kind == kind::GET_NODE_STATUS {
            let _ = stream.receive_optional(usize::MAX).await;
            let _ = stream.send_all(vec![codec::encode(&status)]).await;
            stream.finish();
        } else {
            stream.reset(Refusal::from(Reason::Unsupported).to_stream_code());
        }
    }
}

#[test]
fn clocks_of_an_earlier_release_are_not_adopted_as_floors() {
    run(async |cluster| {
        let wrong_time = cluster.parameters().get_slot_start(cluster.get_slot() + ERROR_SLOTS);
        for host in 0..4 {
            let endpoint = cluster.impersonate(host);
            tokio::spawn(serve_earlier_release(endpoint, wrong_time.as_millis() as u64));
        }
        cluster.restart(4..9).await;
        cluster.wait_slots(4).await;
        assert_network_slot(cluster, 4..9);
    });
}

#[test]
fn clocks_of_fewer_than_two_thirds_leave_no_offset() {
    run(async |cluster| {
        (0..5).for_each(|host| cluster.get_host(host).set_clock_offset(3_600_000));
        cluster.wait_slots(8).await;
        (0..5).for_each(|host| cluster.get_host(host).set_clock_offset(0));
        certify_after_step(cluster).await;
        assert_network_slot(cluster, cluster.list_hosts());
    });
}

/// Two thirds return to disks from before a jump of the clocks, which are corrected.
#[test]
fn floor_that_only_a_third_has_kept_is_given_up_unless_a_block_has_its_time() {
    for has_later_block in [false, true] {
        let block_ms = if has_later_block { None } else { Some(60_000) };
        run_with(ClusterConfig { block_ms, ..ClusterConfig::new(1, 9) }, async |cluster| {
            cluster.wait_slots(1).await;
            let old_disks = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.snapshot()));
            let old_slot = cluster.get_slot();
            cluster.hosts.iter().for_each(|host| host.set_clock_offset(3_600_000));
            cluster.wait_slots(3).await;
            let head = cluster.get_host(0).get_status().unwrap().ledger.head.unwrap();
            let head_slot = cluster.parameters().get_slot(Duration::from_millis(head.time_ms));
            assert_eq!(head_slot > old_slot + 500, has_later_block);
            (3..9)
                .for_each(|host| cluster.replace_disk(host, old_disks[usize::from(host)].clone()));
            cluster.hosts.iter().for_each(|host| host.set_clock_offset(0));
            cluster.restart(3..9).await;
            if has_later_block {
                cluster.wait_slots(2).await;
                cluster.follow_host_time(3);
                assert!(cluster.get_slot() >= head_slot, "the time is before the head's");
            }
            assert!(cluster.wait_until_signing(ERROR_SLOTS / 100).await);
            cluster.wait_slots(cluster.parameters().window_slots()).await;
            certify_after_step(cluster).await;
            assert_network_slot(cluster, cluster.list_hosts());
        });
    }
}

/// Sets the clocks of all hosts `slot_count` slots ahead of the true time.
fn set_clocks_ahead(cluster: &Cluster, slot_count: Slot) {
    let offset = cluster.parameters().slot_duration() * slot_count;
    cluster.hosts.iter().for_each(|host| host.set_clock_offset(offset.as_millis() as i64));
}

/// The first signature reaches only the sharer, so no validator stores a guarantee with it.
#[test]
fn guarantor_signs_no_second_report_after_a_disk_wipe_and_a_clock_correction() {
    run(async |cluster| {
        set_clocks_ahead(cluster, CLOCK_ERROR_SLOTS);
        cluster.wait_for_rotation().await;
        let slot = cluster.get_slot() + CLOCK_ERROR_SLOTS;
        let work = PackageBuilder::compute(1).build().unwrap();
        let signed = work.sign(cluster.schedule.network(), 0, slot, &get_builder_key());
        let package = cluster.observer.register(signed);
        let [signer, sharer, _] =
            cluster.schedule.get_epoch_at(slot).unwrap().get_guarantors(0, slot).unwrap();
        let request_signature = async |cluster: &mut Cluster| {
            let endpoint = cluster.impersonate(sharer);
            let reply = share(&endpoint, signer, &package, |_| ()).await;
            endpoint.close().await;
            reply.map(|reply| codec::decode::<ReportSignature>(&reply[0]).unwrap().report_hash)
        };
        let first_hash = request_signature(cluster).await.unwrap();

        cluster.wipe_disk(signer);
        cluster.restart([signer, sharer]).await;
        cluster.wait_slots(2).await;
        set_clocks_ahead(cluster, 0);
        cluster.wait_for_slot(slot).await;
        cluster.get_host(signer).behavior.lock().alters_repeated_refines = true;
        if let Ok(second_hash) = request_signature(cluster).await {
            assert_eq!(second_hash, first_hash, "host {signer} signed two reports for one package");
        }
    });
}

#[test]
fn validator_resumes_after_its_clock_was_beyond_the_last_slot() {
    run(async |cluster| {
        let offset = cluster.parameters().slot_duration() * Slot::MAX;
        cluster.get_host(0).set_clock_offset(offset.as_millis() as i64);
        cluster.wait_slots(3).await;
        cluster.get_host(0).set_clock_offset(0);
        cluster.wait_slots(2).await;
        certify_after_step(cluster).await;
        assert_network_slot(cluster, [0]);
    });
}

/// Stops all but `running_count` hosts `stop_interval_slots` apart, corrects the clocks, and starts
/// them 2 s apart. Host 8 stays down, so the floors that are ahead cannot be outvoted.
fn check_staggered_restart(running_count: HostIndex, stop_interval_slots: Slot) {
    run(async |cluster| {
        step_clocks(cluster, ERROR_SLOTS).await;
        certify_after_step(cluster).await;
        for host in (running_count..9).rev() {
            cluster.kill([host]);
            cluster.wait_slots(stop_interval_slots).await;
        }
        cluster.set_clocks_ahead(0);
        cluster.wait_slots(3).await;
        for host in running_count..8 {
            cluster.restart([host]).await;
            sleep(Duration::from_secs(2)).await;
        }
        let is_signing = |cluster: &Cluster| {
            (cluster.hosts.iter().filter_map(Host::get_status))
                .all(|status| status.sync.first_signable_anchor.is_some())
        };
        assert!(cluster.wait_until(30, is_signing).await);
        cluster.follow_host_time(0);
        cluster.wait_slots(2).await;
        certify_small(cluster, 0).await;
        assert_network_slot(cluster, 0..8);
    });
}

#[test]
fn signing_resumes_after_staggered_starts_with_a_validator_down() {
    check_staggered_restart(0, 0);
    check_staggered_restart(0, 1);
}

#[test]
fn signing_resumes_after_a_third_kept_running_through_an_outage() {
    check_staggered_restart(3, 0);
}

#[test]
fn client_gives_up_its_floor_after_an_outage_has_removed_the_offset() {
    run(async |cluster| {
        step_clocks(cluster, CLOCK_ERROR_SLOTS).await;
        step_clocks(cluster, 0).await;
        let client = cluster.create_client();
        assert!(client.sync_clock().await);
        cluster.kill(cluster.list_hosts());
        cluster.wait_slots(CLOCK_ERROR_SLOTS + 2).await;
        cluster.restart(cluster.list_hosts()).await;
        cluster.follow_host_time(0);
        certify_after_step(cluster).await;
        assert_eq!(client.wait_for_signable_slot(0).await.unwrap(), cluster.get_slot());
    });
}

#[test]
fn two_guarantors_with_fast_clocks_neither_blame_the_client_nor_end_retention() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(CLOCK_ERROR_SLOTS).await;
        cluster.wait_for_rotation().await;
        for &host in &cluster.get_guarantors(0)[..] {
            cluster.get_host(host).set_clock_offset(YEAR_MS as i64);
        }
        cluster.kill([cluster.get_guarantors(0)[2]]);
        let client = cluster.create_client();
        let result = timeout(Duration::from_secs(3), client.wait_for_signable_slot(0)).await;
        assert!(result.is_err(), "{result:?}");
        let correct_clocks = async {
            cluster.wait_slots(1).await;
            cluster.hosts.iter().for_each(|host| host.set_clock_offset(0));
        };
        let submission = client.submit(&package.signed, SubmitOptions::default());
        tokio::join!(submission, correct_clocks).0.unwrap();
    });
}

const OUTAGE_SLOTS: Slot = 10;

/// Stops hosts 0 to 7 for `OUTAGE_SLOTS` while the network keeps an offset and host 8 is cut off.
/// Hosts 0 to 2 return on empty disks, and host 3 with `clock_offset_ms`. Returns by how many slots
/// the network's time has gone back.
async fn measure_lost_slots(cluster: &mut Cluster, clock_offset_ms: i64) -> Slot {
    step_clocks(cluster, ERROR_SLOTS).await;
    step_clocks(cluster, 0).await;
    cluster.isolate(&[8]);
    cluster.kill(0..8);
    (0..3).for_each(|host| cluster.wipe_disk(host));
    cluster.wait_slots(OUTAGE_SLOTS).await;
    cluster.get_host(3).set_clock_offset(clock_offset_ms);
    cluster.restart(0..8).await;
    cluster.wait_slots(4).await;
    cluster.isolate(&[]);
    cluster.wait_slots(OUTAGE_SLOTS).await;
    let expected_slot = cluster.get_slot();
    cluster.follow_host_time(4);
    let lost_slots = expected_slot - cluster.get_slot();
    certify_after_step(cluster).await;
    assert_network_slot(cluster, cluster.list_hosts());
    lost_slots
}

#[test]
fn outage_of_all_but_one_keeps_the_offset_while_two_thirds_know_it() {
    run(async |cluster| assert_eq!(measure_lost_slots(cluster, 0).await, 0));
}

/// Four validators cannot tell how long they were down, and the other four cannot prove it.
#[test]
fn outage_of_all_but_one_sets_the_time_back_by_at_most_its_length_and_a_slot() {
    run(async |cluster| {
        let lost_slots = measure_lost_slots(cluster, -3_600_000).await;
        assert!(lost_slots <= OUTAGE_SLOTS + 1, "{lost_slots}");
    });
}
