//! Validators that hold different, validly signed records for one epoch.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::{Client, Cursor, Error, PackageFilter};
use coreguard_network::{Incoming, simulation::get_address};
use coreguard_node::TaskFailure;
use coreguard_protocol::{
    ChainView, Reason, RecordList, Refusal, ReportGuarantee, Schedule, ScheduleRecord, Slot,
    Validator, VerifiedGuarantee, codec, development,
    messages::{GuaranteeKey, GuaranteeLookup, NodeStatus, ScheduleRequest, Seal, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, Violation, simulate};
use coreguard_store::FileSystem;
use futures::FutureExt;

use crate::{follow::collect_hashes, support::*};

fn build_config(validator_count: u16) -> ClusterConfig {
    ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, validator_count) }
}

pub fn get_schedule(cluster: &Cluster, host: HostIndex) -> &Schedule {
    cluster.get_host(host).node.as_ref().unwrap().schedule()
}

/// Appends the last record, as `edit` changes it, with the signature of the first authority key.
pub fn append_signed(
    schedule: &Schedule,
    epoch_count: u32,
    edit: impl FnOnce(&mut ScheduleRecord),
) {
    let first_epoch = schedule.end_epoch();
    let mut record = ScheduleRecord { first_epoch, epoch_count, ..schedule.get_last_record() };
    edit(&mut record);
    let key = development::get_authority_seed().derive_signing_key();
    schedule.extend(RecordList(vec![record.sign(&schedule.network().id(), &key)])).unwrap();
}

/// Publishes a change of authority that validator 0 misses, and restarts it with the liar 1 alone.
async fn rotate_without_first_validator(cluster: &mut Cluster, epoch_count: u32) {
    cluster.kill([0]);
    let new_key = development::get_seed(500).derive_signing_key().public();
    append_signed(&cluster.schedule, epoch_count, |record| record.next_authority = Some(new_key));
    cluster.publish_schedule().await;
    cluster.kill(2..6);
    cluster.wipe_disk(1);
    cluster.restart([0, 1]).await;
}

/// Restarts each process that exits within `slot_count` slots, as a service manager does, and returns
/// their sorted hosts.
async fn restart_exited(cluster: &mut Cluster, slot_count: Slot) -> Vec<HostIndex> {
    let mut hosts = Vec::new();
    for _ in 0..slot_count {
        cluster.wait_slots(1).await;
        for host in cluster.list_running_hosts() {
            let node = cluster.get_host(host).node.as_ref().unwrap();
            if let Some(failure) = node.wait_for_failure().now_or_never() {
                assert_eq!(failure, TaskFailure::Exited { task: "schedule comparison" });
                cluster.restart([host]).await;
                hosts.push(host);
            }
        }
    }
    hosts.sort_unstable();
    hosts
}

fn has_true_records(cluster: &Cluster, host: HostIndex) -> bool {
    get_schedule(cluster, host).get_records(0, 99) == cluster.schedule.get_records(0, 99)
}

#[test]
fn validator_that_missed_a_rotation_drops_a_lying_peers_record() {
    run_with(build_config(6), async |cluster| {
        rotate_without_first_validator(cluster, 1).await;
        append_signed(get_schedule(cluster, 1), 1_000, |_| {});
        cluster.wait_slots(3).await;
        assert_eq!(get_schedule(cluster, 0).end_epoch(), 1_002);
        cluster.restart(2..6).await;
        // Host 1 is the liar.
        assert!(matches!(restart_exited(cluster, 6).await[..], [0] | [0, 1]));
        assert!(has_true_records(cluster, 0), "validator 0 follows the retired key");
    });
}

#[test]
fn false_records_that_appoint_other_validators_are_dropped() {
    check_repair_of_false_roster(build_config(6));
}

/// An open bug: see `journal/bugs/lying-validator-serves-retired-keys-record.md`.
#[test]
#[should_panic(expected = "follows the retired key")]
fn false_roster_is_dropped_after_the_last_true_record_has_expired() {
    let mut config = build_config(6);
    config.parameters.retention_slots = 36;
    check_repair_of_false_roster(config);
}

fn check_repair_of_false_roster(config: ClusterConfig) {
    run_with(config, async |cluster| {
        rotate_without_first_validator(cluster, 100).await;
        for index in 2..6 {
            let entry = Validator::new(
                &development::get_seed(600 + u32::from(index)),
                get_address(600 + index),
            );
            append_signed(get_schedule(cluster, 1), 1, |record| {
                Arc::make_mut(&mut record.roster).validators[usize::from(index)] = entry;
            });
        }
        append_signed(get_schedule(cluster, 1), 1_000, |_| {});
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;
        assert_eq!(get_schedule(cluster, 0).end_epoch(), 1_006);
        cluster.kill([1]);
        cluster.restart([0, 2, 3, 4, 5]).await;
        assert_eq!(restart_exited(cluster, 12).await, [0], "validator 0 follows the retired key");
        // The quorum needs validator 0.
        certify_small(cluster, 0).await;
    });
}

#[test]
fn split_is_repaired_only_towards_a_record_of_two_thirds() {
    for (validator_count, minority_count) in [(6, 1), (6, 2), (6, 3), (9, 3), (9, 4)] {
        run_with(build_config(validator_count), async |cluster| {
            // Both sides accept the same later record, so their last records show no difference.
            let append_records = |schedule: &Schedule, is_minority: bool| {
                append_signed(schedule, 3, |record| record.seed = [is_minority.into(); 32]);
                append_signed(schedule, 100, |record| record.seed = [2; 32]);
            };
            append_records(&cluster.schedule, false);
            for host in cluster.list_hosts() {
                append_records(get_schedule(cluster, host), host < minority_count);
            }
            let restarted = restart_exited(cluster, 30).await;
            if 3 * minority_count > validator_count {
                assert_eq!(restarted, [0; 0]);
                // The operator guide's procedure.
                cluster.kill(0..minority_count);
                for host in 0..minority_count {
                    cluster.get_host(host).disk.remove("/data/logs/schedule".as_ref()).unwrap();
                }
                cluster.restart(0..minority_count).await;
                cluster.wait_slots(3).await;
            } else {
                assert_eq!(restarted, Vec::from_iter(0..minority_count));
            }
            assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(1).await;
            assert!(cluster.has_shards(0, &packages));
        });
    }
}

#[test]
fn repaired_validator_fetches_the_packages_that_it_could_not_verify() {
    run_with(build_config(6), async |cluster| {
        cluster.kill([0]);
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        cluster.isolate(&[0]);
        cluster.restart([0]).await;
        append_signed(get_schedule(cluster, 0), 100, |_| {});
        // As in an earlier release, it compares no records.
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let kind = coreguard_protocol::messages::kind::GET_SCHEDULE_RANGE;
            (context.kind != kind).then_some(message)
        }));
        cluster.isolate(&[]);
        let packages = certify_series(cluster, 8).await;
        cluster.wait_slots(40).await;
        assert!(!cluster.has_shards(0, &packages));

        cluster.get_host(0).behavior.lock().rewrite = None;
        assert_eq!(restart_exited(cluster, 30).await, [0]);
        assert!(cluster.has_shards(0, &packages));
    });
}

#[test]
fn confirmed_record_is_kept_against_keys_that_leak_later() {
    run_with(build_config(6), async |cluster| {
        let new_key = development::get_seed(500).derive_signing_key().public();
        append_signed(&cluster.schedule, 100, |record| record.next_authority = Some(new_key));
        cluster.publish_schedule().await;
        cluster.wait_slots(3).await;
        cluster.kill([0]);
        (1..6).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(1..6).await;
        (1..6).for_each(|host| append_signed(get_schedule(cluster, host), 1_000, |_| {}));
        cluster.restart([0]).await;
        assert_eq!(restart_exited(cluster, 10).await, [0; 0]);
        assert!(has_true_records(cluster, 0));
    });
}

#[test]
fn client_does_not_take_a_record_that_only_one_running_validator_has() {
    run_with(build_config(6), async |cluster| {
        append_signed(&cluster.schedule, 100, |_| {});
        for host in cluster.list_hosts() {
            append_signed(get_schedule(cluster, host), if host == 0 { 1_000 } else { 100 }, |_| {});
        }
        let clients = Vec::from_iter((0..20).map(|_| cluster.create_client()));
        futures::future::join_all(clients.iter().map(|client| client.fetch_epoch(2))).await;
        for client in clients {
            assert_eq!(client.schedule().end_epoch(), 102);
        }
    });
}

/// Confirms a record of 100 epochs. All validators but the first then lose it, and get one of 50
/// epochs from the same authority.
async fn replace_confirmed_record_on_peers(cluster: &mut Cluster) {
    let peers = 1..cluster.parameters().validator_count;
    cluster.append_record(100, |_| {});
    cluster.publish_schedule().await;
    cluster.wait_slots(5).await;
    cluster.kill(cluster.list_hosts());
    peers.clone().for_each(|host| cluster.wipe_disk(host));
    cluster.restart(peers.clone()).await;
    peers.for_each(|host| append_signed(get_schedule(cluster, host), 50, |_| {}));
    cluster.restart([0]).await;
}

#[test]
fn confirmed_record_yields_to_the_current_authority_and_validators() {
    for validator_count in [6, 9] {
        run_with(build_config(validator_count), async |cluster| {
            replace_confirmed_record_on_peers(cluster).await;
            assert_eq!(restart_exited(cluster, 10).await, [0]);
            assert_eq!(get_schedule(cluster, 0).end_epoch(), 52);
        });
    }
}

/// An open bug, and the cost of the previous test's repair: see
/// `journal/bugs/confirmed-record-never-replaced.md`.
#[test]
#[should_panic(expected = "a confirmed record has changed")]
fn confirmed_record_never_changes() {
    run_with(build_config(6), async |cluster| {
        replace_confirmed_record_on_peers(cluster).await;
        restart_exited(cluster, 10).await;
        assert!(has_true_records(cluster, 0), "a confirmed record has changed");
    });
}

/// Returns a client that has started while only validator 0 ran. Afterwards, all the others run.
async fn create_misled_client(cluster: &mut Cluster) -> Client {
    cluster.kill([0]);
    cluster.append_record(100, |_| {});
    cluster.publish_schedule().await;
    cluster.kill(1..6);
    cluster.restart([0]).await;
    append_signed(get_schedule(cluster, 0), 1_000, |_| {});
    let client = cluster.create_client();
    client.fetch_epoch(2).await.unwrap();
    assert_eq!(client.schedule().end_epoch(), 1_002);
    cluster.kill([0]);
    cluster.restart(1..6).await;
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
    client
}

#[test]
fn receipt_has_no_record_that_one_validator_has_sent_in_an_outage() {
    run_with(build_config(6), async |cluster| {
        let client = create_misled_client(cluster).await;
        let key = GuaranteeKey::Package(certify_small(cluster, 0).await.hash());
        let other = cluster.create_client();
        let guarantee = other.find_guarantee(key).await.unwrap();
        let receipt = client.collect_receipt(&guarantee).await.unwrap();
        receipt.to_receipt().verify_with_schedule(&cluster.schedule).unwrap();
        let receipt = other.collect_receipt(&guarantee).await.unwrap();
        client.verify_receipt(receipt.to_receipt()).await.unwrap();
    });
}

/// An open bug: see `journal/bugs/receipt-embeds-minority-record.md`.
#[test]
#[should_panic(expected = "the client keeps the second record")]
fn client_drops_a_record_that_one_validator_has_sent_in_an_outage() {
    run_with(build_config(6), async |cluster| {
        let client = create_misled_client(cluster).await;
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().end_epoch(), 102, "the client keeps the second record");
    });
}

#[test]
fn lookup_does_not_take_a_record_that_only_one_validator_has() {
    run_with(build_config(6), async |cluster| {
        for _ in 0..2 {
            cluster.append_record(2, |_| {});
        }
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) + 1).await;
        let package_hash = certify_small(cluster, 0).await.hash();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(7)).await;
        let forged = Schedule::new(cluster.schedule.network().clone());
        append_signed(&forged, 1, |_| {});
        let request = ScheduleRequest { gap_start: 2, first_epoch: 2, end_epoch: 3 };
        let [true_page, false_page] =
            [&*cluster.schedule, &forged].map(|each| each.encode_page(&request));
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(move |_, message| {
            Some(if message.starts_with(&true_page) { false_page.clone() } else { message })
        }));
        for _ in 0..30 {
            let client = cluster.create_client();
            client.find_guarantee(GuaranteeKey::Package(package_hash)).await.unwrap();
            assert_eq!(client.schedule().get_records(2, 1), cluster.schedule.get_records(2, 1));
        }
    });
}

/// An open bug: see `journal/bugs/receipt-embeds-minority-record.md`.
#[test]
#[should_panic(expected = "a third has confirmed a record")]
fn three_validators_do_not_confirm_a_second_record() {
    run_with(build_config(9), async |cluster| {
        cluster.kill(3..9);
        (0..3).for_each(|host| append_signed(get_schedule(cluster, host), 1_000, |_| {}));
        let client = cluster.create_client();
        client.fetch_epoch(2).await.unwrap();
        assert_eq!(
            client.confirm_records(2..3).await.end_epoch(),
            2,
            "a third has confirmed a record"
        );
    });
}

/// An open bug: see `journal/bugs/lying-validator-serves-retired-keys-record.md`.
#[test]
#[should_panic(expected = "the validators stay split")]
fn even_split_is_repaired() {
    run_with(build_config(6), async |cluster| {
        for host in cluster.list_hosts() {
            append_signed(get_schedule(cluster, host), if host < 3 { 100 } else { 200 }, |_| {});
        }
        restart_exited(cluster, 30).await;
        let [first, last] = [0, 5].map(|host| get_schedule(cluster, host).end_epoch());
        assert_eq!(first, last, "the validators stay split");
    });
}

#[test]
fn records_are_fetched_from_peers_of_a_release_without_ranges() {
    run_with(build_config(6), async |cluster| {
        append_signed(&cluster.schedule, 100, |_| {});
        for host in 1..6 {
            let endpoint = cluster.impersonate(host);
            let records = codec::encode(&cluster.schedule.get_record_message(2));
            let status = codec::encode(&NodeStatus {
                time_ms: 0,
                schedule_end_epoch: 102,
                first_signable_anchor: None,
                first_synced_anchor: Slot::MAX,
            });
            tokio::spawn(async move {
                while let Some(Incoming { kind, mut stream, .. }) = endpoint.accept().await {
                    let reply = match kind {
                        kind::GET_NODE_STATUS => status.clone(),
                        kind::GET_SCHEDULE => records.clone(),
                        _ => {
                            stream.reset(Refusal::from(Reason::Unsupported).to_stream_code());
                            continue;
                        }
                    };
                    let _ = stream.receive_optional(usize::MAX).await;
                    let _ = stream.send_all(vec![reply]).await;
                    stream.finish();
                }
            });
        }
        cluster.restart([0]).await;
        cluster.wait_slots(4).await;
        assert!(has_true_records(cluster, 0));
    });
}

#[test]
fn current_validators_confirm_the_record_of_validators_that_have_left() {
    run_with(build_config(6), async |cluster| {
        cluster.append_record(6, |_| {});
        let successors = Vec::from_iter((0..4).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(13)).await;
        cluster.kill(0..4);
        let client = crate::retired_rosters::create_new_client(cluster);
        client.fetch_epoch(2).await.unwrap();
        assert!(client.confirm_records(2..3).await.get_epoch(2).is_some());
    });
}

#[test]
fn online_verification_fails_if_an_unconfirmed_record_contradicts_the_receipt() {
    run_with(build_config(6), async |cluster| {
        create_misled_client(cluster).await;
        let key = GuaranteeKey::Package(certify_small(cluster, 0).await.hash());
        let client = cluster.create_client();
        let guarantee = client.find_guarantee(key).await.unwrap();
        let receipt = client.collect_receipt(&guarantee).await.unwrap().to_receipt();
        client.verify_receipt_online(receipt.clone()).await.unwrap();
        cluster.kill(1..6);
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        append_signed(get_schedule(cluster, 0), 1_000, |_| {});
        let client = crate::retired_rosters::create_new_client(cluster);
        let result = client.verify_receipt_online(receipt).await;
        assert!(matches!(result, Err(Error::UnconfirmedRecord(2))));
    });
}

/// As [`run_with`], but the first `dropped_count` hosts may sign as their own record assigns them.
fn run_split(
    validator_count: u16,
    dropped_count: HostIndex,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    let mut violations = simulate(build_config(validator_count), async |cluster| {
        cluster.wait_for_rotation().await;
        scenario(cluster).await;
    })
    .violations;
    violations.retain(
        |each| !matches!(each, Violation::NotCurrent { host, .. } if *host < dropped_count),
    );
    assert_eq!(violations, []);
}

/// Gives the first `dropped_count` hosts a record with other guarantors.
fn split_schedule(cluster: &Cluster, dropped_count: HostIndex) {
    append_signed(&cluster.schedule, 100, |record| record.seed = [0; 32]);
    for host in cluster.list_hosts() {
        // This defers the automatic repair.
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::GET_SCHEDULE_RANGE || !context.is_initiator).then_some(message)
        }));
        let seed = [(host < dropped_count).into(); 32];
        append_signed(get_schedule(cluster, host), 100, |record| record.seed = seed);
    }
}

/// Waits for a rotation in which only the dropped record assigns a pair of its holders to core 0, and
/// returns one of them.
async fn wait_for_dropped_pair(cluster: &Cluster, dropped_count: HostIndex) -> HostIndex {
    loop {
        cluster.wait_for_rotation().await;
        let (slot, kept) = (cluster.get_slot(), cluster.get_guarantors(0));
        let epoch = get_schedule(cluster, 0).get_epoch_at(slot).unwrap();
        let group = epoch.get_guarantors(0, slot).unwrap();
        let signers = Vec::from_iter(group.into_iter().filter(|&host| host < dropped_count));
        if signers.len() >= 2 && group.iter().filter(|host| kept.contains(host)).count() < 2 {
            return signers[0];
        }
    }
}

/// Splits the schedule, and submits a package that only the dropped record's guarantors sign.
async fn submit_under_dropped_record(
    cluster: &mut Cluster,
    dropped_count: HostIndex,
) -> Arc<TestPackage> {
    split_schedule(cluster, dropped_count);
    let guarantor = wait_for_dropped_pair(cluster, dropped_count).await;
    let package = prepare_small(cluster, 0);
    let _ = cluster.create_client().submit_to(guarantor, &package.signed, Default::default()).await;
    for host in 0..dropped_count {
        wait_for_shards(cluster, host, std::slice::from_ref(&package), 10).await;
    }
    package
}

/// Waits 40 slots, in which holders can confirm a report, and then permits the automatic repair.
async fn enable_repair_after_delay(cluster: &Cluster) {
    cluster.wait_slots(40).await;
    cluster.list_hosts().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
}

/// The operator guide's procedure.
async fn delete_schedules(cluster: &mut Cluster, dropped_count: HostIndex) {
    cluster.kill(0..dropped_count);
    for host in 0..dropped_count {
        cluster.get_host(host).disk.remove("/data/logs/schedule".as_ref()).unwrap();
    }
    cluster.restart(0..dropped_count).await;
}

fn check_reads_after_repair(validator_count: u16, dropped_count: HostIndex) {
    run_split(validator_count, dropped_count, async |cluster| {
        let dropped = submit_under_dropped_record(cluster, dropped_count).await;
        enable_repair_after_delay(cluster).await;
        if 3 * dropped_count > validator_count {
            delete_schedules(cluster, dropped_count).await;
        }
        restart_exited(cluster, 30).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;

        let is_certified = usize::from(dropped_count) >= cluster.parameters().quorum();
        let mut expected = Vec::from_iter(is_certified.then_some(dropped.hash()));
        expected.push(package.hash());
        let client = cluster.create_client();
        let listed = client.list_guarantees(0, 0..Slot::MAX).await;
        let listed =
            listed.unwrap_or_else(|error| panic!("the listing fails after the repair: {error}"));
        assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), expected);
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = client.follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, expected);
        assert!(follower.cursor().get_first_open_slot() > dropped.signed.anchor_slot);

        // The answer then needs a validator that stores the invalid guarantee.
        cluster.kill([validator_count - 1]);
        let result = client.find_guarantee(GuaranteeKey::Package(dropped.hash())).await;
        if is_certified {
            assert_eq!(*result.unwrap().report(), dropped.report);
        } else {
            assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
        }
    });
}

/// An open bug: see `journal/bugs/repaired-split-stops-listing.md`.
#[test]
#[should_panic(expected = "the listing fails after the repair")]
fn reports_of_a_manually_dropped_record_fail_no_read() {
    check_reads_after_repair(6, 3);
}

#[test]
fn reports_of_an_automatically_dropped_record_fail_no_read() {
    for (validator_count, dropped_count) in [(6, 2), (9, 3)] {
        check_reads_after_repair(validator_count, dropped_count);
    }
}

#[test]
fn certified_report_of_a_dropped_record_is_not_denied() {
    run_split(6, 5, async |cluster| {
        let package = submit_under_dropped_record(cluster, 5).await;
        enable_repair_after_delay(cluster).await;
        delete_schedules(cluster, 5).await;
        cluster.wait_slots(60).await;
        assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
        let key = GuaranteeKey::Package(package.hash());
        let result = cluster.create_client().find_guarantee(key).await;
        assert!(!matches!(result, Err(Error::NotFound(_))), "{result:?}");
        assert!((0..5).all(|host| cluster.has_shards(host, std::slice::from_ref(&package))));
    });
}

/// Replaces the record of a report's five holders before they have confirmed its certificate. Two of
/// them then hide the report, so that it has the statements of an even split.
#[test]
fn certified_report_of_a_dropped_record_is_not_denied_with_a_third_lying() {
    run_split(6, 5, async |cluster| {
        let package = submit_under_dropped_record(cluster, 5).await;
        cluster.list_hosts().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        for host in [3, 4] {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                Some(match context.kind {
                    _ if context.is_initiator => message,
                    kind::GET_SEAL => {
                        let digests = Some([].into());
                        codec::encode(&Seal { digests, ..codec::decode(&message).unwrap() })
                    }
                    kind::FIND_GUARANTEES => codec::encode(&GuaranteeLookup::Unknown),
                    kind::CHECK_SHARDS | kind::CHECK_CERTIFIED => codec::encode(&vec![false]),
                    _ => message,
                })
            }));
        }
        delete_schedules(cluster, 5).await;
        cluster.wait_slots(60).await;
        assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
        let key = GuaranteeKey::Package(package.hash());
        let result = cluster.create_client().find_guarantee(key).await;
        assert!(!matches!(result, Err(Error::NotFound(_))), "{result:?}");
    });
}

/// An open bug: see `journal/bugs/repaired-split-stops-listing.md`.
#[test]
#[should_panic(expected = "the listing fails after the repair")]
fn certified_reports_of_a_dropped_record_fail_no_read() {
    check_reads_after_repair(6, 5);
}

/// Splits six validators evenly, and submits one package to guarantors of each side. All six store their
/// shards, and hosts 0 to 2 a guarantee that is invalid under the kept record.
async fn submit_to_both_sides(cluster: &mut Cluster) -> Arc<TestPackage> {
    split_schedule(cluster, 3);
    let guarantors = loop {
        let dropped = wait_for_dropped_pair(cluster, 3).await;
        let kept = Vec::from_iter(cluster.get_guarantors(0).into_iter().filter(|&host| host >= 3));
        if kept.len() >= 2 {
            break [dropped, kept[0]];
        }
    };
    let (package, client) = (prepare_small(cluster, 0), cluster.create_client());
    let submit = |guarantor| client.submit_to(guarantor, &package.signed, Default::default());
    futures::future::join_all(guarantors.map(submit)).await;
    for host in cluster.list_hosts() {
        wait_for_shards(cluster, host, std::slice::from_ref(&package), 10).await;
        assert_eq!(has_valid_guarantee(cluster, host, &package).await, host >= 3);
    }
    enable_repair_after_delay(cluster).await;
    package
}

async fn read_guarantee(
    cluster: &Cluster,
    host: HostIndex,
    package: &TestPackage,
) -> ReportGuarantee {
    let node = cluster.get_host(host).node.as_ref().unwrap();
    let stored = node.find_stored_guarantees(GuaranteeKey::Package(package.hash())).await.unwrap();
    assert_eq!(stored.len(), 1);
    stored[0].guarantee().clone()
}

async fn has_valid_guarantee(cluster: &Cluster, host: HostIndex, package: &TestPackage) -> bool {
    let guarantee = read_guarantee(cluster, host, package).await;
    VerifiedGuarantee::verify(&*cluster.schedule, guarantee).is_ok()
}

async fn check_lookup_and_listing(cluster: &mut Cluster, package: &TestPackage) {
    let client = cluster.create_client();
    let guarantee = client.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
    assert_eq!(*guarantee.report(), package.report);
    let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), [package.hash()]);
}

#[test]
fn package_of_both_sides_is_read_with_a_third_down() {
    run_split(6, 3, async |cluster| {
        let package = submit_to_both_sides(cluster).await;
        delete_schedules(cluster, 3).await;
        cluster.wait_slots(6).await;
        // An invalid reply counts if a valid one has preceded it, so each holder is tried as the last.
        for down_hosts in [[3, 4], [3, 5], [4, 5]] {
            cluster.kill(down_hosts);
            for _ in 0..10 {
                check_lookup_and_listing(cluster, &package).await;
            }
            cluster.restart(down_hosts).await;
            cluster.wait_slots(6).await;
        }
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn package_of_both_sides_is_refilled_from_the_dropped_side() {
    run_split(6, 3, async |cluster| {
        let packages = [submit_to_both_sides(cluster).await];
        delete_schedules(cluster, 3).await;
        cluster.wait_slots(6).await;
        // No valid guarantee remains, except on the disks of the dropped side.
        (0..3).for_each(|host| cluster.cut_power(host));
        (3..6).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(0..6).await;
        for host in cluster.list_hosts() {
            wait_for_shards(cluster, host, &packages, 60).await;
            assert!(has_valid_guarantee(cluster, host, &packages[0]).await);
        }
        cluster.wait_slots(20).await;
        check_lookup_and_listing(cluster, &packages[0]).await;
    });
}

#[test]
fn invalid_guarantee_is_kept_until_an_honest_holder_returns() {
    run_split(6, 3, async |cluster| {
        let package = submit_to_both_sides(cluster).await;
        let old_guarantee = codec::encode(&read_guarantee(cluster, 0, &package).await);
        let mut forged = read_guarantee(cluster, 3, &package).await;
        forged.signatures[0].signature = forged.signatures[1].signature;
        let reply = codec::encode(&GuaranteeLookup::Found(vec![forged]));
        cluster.get_host(3).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_lookup = context.kind == kind::FIND_GUARANTEES && !context.is_initiator;
            Some(if is_lookup { reply.clone() } else { message })
        }));
        cluster.kill([4, 5]);
        delete_schedules(cluster, 3).await;
        cluster.wait_slots(60).await;
        assert!(has_true_records(cluster, 0));
        assert_eq!(codec::encode(&read_guarantee(cluster, 0, &package).await), old_guarantee);

        cluster.restart([5]).await;
        cluster.wait_slots(40).await;
        for host in 0..3 {
            assert!(has_valid_guarantee(cluster, host, &package).await, "host {host}");
        }
    });
}
