//! Two validly signed records for one epoch, of which only one can be final.
//!
//! A record that a test adds to a node's schedule stands for one from before the first block, or for
//! what a liar serves.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::{Client, Cursor, Error, PackageFilter};
use coreguard_ledger::{
    Ballot, CertifiedHeader, Header, Read, ReadAnswer, ReadQuery, ReadReply, Request, Signatures,
    Subject,
};
use coreguard_network::{Incoming, simulation::get_address};
use coreguard_node::TaskFailure;
use coreguard_protocol::{
    ChainView, EpochIndex, Reason, RecordList, Refusal, Schedule, ScheduleRecord, Slot, Validator,
    codec::{self, Encode},
    development,
    messages::{GuaranteeKey, NodeStatus, ScheduleRequest, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, get_peer};
use coreguard_store::FileSystem;
use futures::{FutureExt, future::join_all};
use tokio::time::Instant;

use crate::{
    follow::collect_hashes, ledger_reads::sign_header, retired_rosters::create_new_client,
    support::*,
};

/// The key ID of the first validator that a retired authority key appoints.
const FIRST_FALSE_KEY_ID: u16 = 600;

pub fn build_config(validator_count: u16) -> ClusterConfig {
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

/// Publishes a change of authority that validator 0 misses, and restarts it alone.
async fn rotate_without_first_validator(cluster: &mut Cluster) {
    cluster.wait_slots(2).await;
    cluster.kill([0]);
    let new_key = development::get_seed(500).derive_signing_key().public();
    append_signed(&cluster.schedule, 100, |record| record.next_authority = Some(new_key));
    cluster.publish_schedule().await;
    cluster.kill(1..cluster.parameters().validator_count);
    cluster.restart([0]).await;
}

/// Returns a schedule in which the first authority key has appointed other validators at all indices but 0.
fn forge_schedule(cluster: &Cluster) -> Schedule {
    let forged = Schedule::new(cluster.schedule.network().clone());
    for index in 1..cluster.parameters().validator_count {
        let id = FIRST_FALSE_KEY_ID + index;
        let entry = Validator::new(&development::get_seed(id.into()), get_address(id));
        append_signed(&forged, 1, |record| {
            Arc::make_mut(&mut record.roster).validators[usize::from(index)] = entry;
        });
    }
    append_signed(&forged, 1_000, |_| {});
    forged
}

/// Returns a header that commits to the records of `forged`.
fn create_header(forged: &Schedule, voter_epoch: EpochIndex) -> Header {
    Header {
        network_id: forged.network().id(),
        height: 1_000_000,
        time_ms: u64::MAX / 4,
        voter_epoch,
        schedule_end_epoch: forged.end_epoch(),
        schedule_hash: forged.compute_chain_hash(forged.end_epoch()).unwrap(),
        ..Header::default()
    }
}

/// Returns a head of the last record of [`forge_schedule`], which its validators have signed.
fn forge_head(forged: &Schedule) -> CertifiedHeader {
    let header = create_header(forged, forged.end_epoch() - 1);
    let subject = Subject::Precommit(header.compute_hash());
    let ballot = Ballot { parent_hash: header.parent_hash, round: 0, subject };
    let message = (b"coreguard_ledger_ballot", ballot).encode();
    let get_key = |index| development::get_seed(u32::from(FIRST_FALSE_KEY_ID + index));
    let individual = (1..forged.parameters().validator_count)
        .map(|index| (index, get_key(index).derive_signing_key().sign(&message)));
    let signatures = Signatures { aggregate: None, individual: individual.collect() };
    let head = CertifiedHeader { header, round: 0, signatures };
    let keys = coreguard_ledger::VoterKeys::new(forged.get_last_record().roster, None);
    head.verify(&header.network_id, keys.voters()).unwrap();
    head
}

/// Lets `host` serve the records of `schedule` and `head`. Without one, it answers as release 0.3.0.
fn serve_records(
    cluster: &mut Cluster,
    host: HostIndex,
    schedule: Schedule,
    head: Option<CertifiedHeader>,
) {
    serve_short_pages(cluster, host, schedule, head, u32::MAX);
}

/// As [`serve_records`], with at most `max_epoch_count` epochs in a page.
fn serve_short_pages(
    cluster: &mut Cluster,
    host: HostIndex,
    schedule: Schedule,
    head: Option<CertifiedHeader>,
    max_epoch_count: u32,
) {
    let endpoint = cluster.impersonate(host);
    let create_reply = move |kind, request: &[u8]| match kind {
        kind::GET_NODE_STATUS => Some(codec::encode(&NodeStatus {
            time_ms: 0,
            schedule_end_epoch: schedule.end_epoch(),
            first_signable_anchor: None,
            first_synced_anchor: Slot::MAX,
        })),
        kind::GET_SCHEDULE_RANGE => {
            let mut request: coreguard_protocol::messages::ScheduleRequest =
                codec::decode(request).ok()?;
            request.end_epoch =
                request.end_epoch.min(request.first_epoch.saturating_add(max_epoch_count));
            Some(schedule.encode_page(&request))
        }
        kind::LEDGER => {
            let Request::Read(Read { query, .. }) = codec::decode(request).ok()? else {
                return None;
            };
            let answer = match query {
                ReadQuery::Schedule(epoch) => ReadAnswer::Schedule(
                    Vec::new(),
                    schedule.get_chain_suffix(epoch..schedule.end_epoch())?,
                ),
                _ => ReadAnswer::Head,
            };
            Some(codec::encode(&ReadReply { head: head.clone()?, answer }))
        }
        _ => None,
    };
    tokio::spawn(async move {
        while let Some(Incoming { kind, mut stream, .. }) = endpoint.accept().await {
            let request = stream.receive_optional(usize::MAX).await.ok().flatten();
            match create_reply(kind, &request.unwrap_or_default()) {
                Some(reply) => {
                    let _ = stream.send_all(vec![reply]).await;
                    stream.finish();
                }
                None => stream.reset(Refusal::from(Reason::Unsupported).to_stream_code()),
            }
        }
    });
}

/// Restarts each process that exits within `slot_count` slots, as a service manager does, and returns
/// their sorted hosts.
pub async fn restart_exited(cluster: &mut Cluster, slot_count: Slot) -> Vec<HostIndex> {
    let mut hosts = Vec::new();
    for _ in 0..slot_count {
        cluster.wait_slots(1).await;
        for host in cluster.list_running_hosts() {
            let node = cluster.get_host(host).node.as_ref().unwrap();
            if let Some(failure) = node.wait_for_failure().now_or_never() {
                assert_eq!(failure, TaskFailure::Exited { task: "schedule check" });
                cluster.restart([host]).await;
                hosts.push(host);
            }
        }
    }
    hosts.sort_unstable();
    hosts
}

pub fn has_true_records(cluster: &Cluster, host: HostIndex) -> bool {
    get_schedule(cluster, host).get_records(0, 99) == cluster.schedule.get_records(0, 99)
}

#[test]
fn validator_that_missed_a_rotation_takes_no_record_from_a_lying_peer() {
    run_with(build_config(6), async |cluster| {
        rotate_without_first_validator(cluster).await;
        cluster.wipe_disk(1);
        cluster.restart([1]).await;
        append_signed(get_schedule(cluster, 1), 1_000, |_| {});
        cluster.wait_slots(3).await;
        assert_eq!(get_schedule(cluster, 0).end_epoch(), 2, "validator 0 follows the retired key");
        cluster.restart(2..6).await;
        // Host 1 is the liar.
        assert_eq!(restart_exited(cluster, 6).await, [1]);
        assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
    });
}

/// With the short retention, the last record that validator 0 knows has expired.
#[test]
fn false_records_that_appoint_other_validators_are_refused_despite_a_head_of_those() {
    for retention_slots in [10_000, 36] {
        let mut config = build_config(6);
        config.parameters.retention_slots = retention_slots;
        run_with(config, async |cluster| {
            rotate_without_first_validator(cluster).await;
            let forged = forge_schedule(cluster);
            serve_records(cluster, 1, forged.clone(), Some(forge_head(&forged)));
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;
            assert_eq!(
                get_schedule(cluster, 0).end_epoch(),
                2,
                "validator 0 follows the retired key"
            );
            cluster.kill([1]);
            cluster.restart([0, 2, 3, 4, 5]).await;
            assert_eq!(restart_exited(cluster, 12).await, [0; 0]);
            // The quorum needs validator 0.
            certify_small(cluster, 0).await;
        });
    }
}

#[test]
fn empty_disk_and_new_client_prefer_the_validators_records_to_a_liars_with_a_head() {
    run_with(build_config(6), async |cluster| {
        rotate_without_first_validator(cluster).await;
        let forged = forge_schedule(cluster);
        serve_records(cluster, 1, forged.clone(), Some(forge_head(&forged)));
        cluster.kill([0]);
        cluster.restart(2..6).await;
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        cluster.wait_slots(3).await;
        assert!(has_true_records(cluster, 0));
        for _ in 0..20 {
            let client = cluster.create_client();
            client.fetch_schedule().await.unwrap();
            assert_eq!(client.schedule().end_epoch(), 102);
        }
    });
}

/// Lets hosts 1 to 3 of twelve serve `forged` and `head`, and restarts the later hosts on slower links.
async fn start_three_liars(cluster: &mut Cluster, forged: &Schedule, head: &CertifiedHeader) {
    (1..4).for_each(|host| serve_records(cluster, host, forged.clone(), Some(head.clone())));
    let link = cluster.link;
    cluster.link.delay *= 10;
    cluster.restart(4..12).await;
    cluster.link = link;
}

async fn expect_true_records_in_new_clients(cluster: &mut Cluster) {
    for _ in 0..30 {
        let client = cluster.create_client();
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().end_epoch(), cluster.schedule.end_epoch());
    }
}

#[test]
fn three_liars_with_a_forged_head_mislead_no_client() {
    run_with(build_config(12), async |cluster| {
        rotate_without_first_validator(cluster).await;
        let forged = forge_schedule(cluster);
        cluster.kill([0]);
        start_three_liars(cluster, &forged, &forge_head(&forged)).await;
        expect_true_records_in_new_clients(cluster).await;
        // The bootstrap peers answer first, but they are not the only source.
        cluster.hosts[0].settings.bootstrap_peers = Vec::from_iter((1..4).map(get_peer));
        expect_true_records_in_new_clients(cluster).await;
    });
}

#[test]
fn three_liars_with_a_forged_head_mislead_no_validator() {
    for has_head in [true, false] {
        run_with(build_config(12), async |cluster| {
            rotate_without_first_validator(cluster).await;
            let forged = forge_schedule(cluster);
            let head = forge_head(&forged);
            if has_head {
                (1..4).for_each(|host| {
                    serve_records(cluster, host, forged.clone(), Some(head.clone()))
                });
                cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
                assert_eq!(get_schedule(cluster, 0).end_epoch(), 2, "the liars alone suffice");
            }
            cluster.kill([0]);
            start_three_liars(cluster, &forged, &head).await;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
            for _ in 0..if has_head { 1 } else { 10 } {
                if !has_head {
                    cluster.wipe_disk(0);
                }
                cluster.restart([0]).await;
                assert_eq!(restart_exited(cluster, 3).await, [0; 0]);
                assert!(has_true_records(cluster, 0));
            }
        });
    }
}

/// Appends a record in which the key and the address of `id` have `index`.
fn append_replacement(schedule: &Schedule, index: u16, id: u16) {
    let entry = Validator::new(&development::get_seed(id.into()), get_address(id));
    append_signed(schedule, 1, |record| {
        Arc::make_mut(&mut record.roster).validators[usize::from(index)] = entry;
    });
}

/// Appends 20 pages of records in which all indices but 0 pass to ever new keys that never run.
fn append_turnover(schedule: &Schedule) {
    for id in 1_000..1_125 {
        append_replacement(schedule, 1 + id % 5, id);
        (0..19).for_each(|_| append_signed(schedule, 1, |_| {}));
    }
}

/// Returns `schedule` with a record of `seed`, and then with the signers of [`forge_head`].
fn appoint_head_signers(schedule: &Schedule, seed: u8) -> Schedule {
    let extended = schedule.clone();
    append_signed(&extended, 1, |record| record.seed = [seed; 32]);
    (1..6).for_each(|index| append_replacement(&extended, index, FIRST_FALSE_KEY_ID + index));
    extended
}

#[test]
fn client_waits_only_twice_for_the_stopped_rosters_of_twenty_pages() {
    run_with(build_config(6), async |cluster| {
        cluster.kill(0..6);
        let past = Schedule::clone(&cluster.schedule);
        append_turnover(&past);
        let schedule = appoint_head_signers(&past, 0);
        serve_records(cluster, 0, schedule.clone(), Some(forge_head(&schedule)));
        cluster.hosts[0].settings.bootstrap_peers = vec![get_peer(0)];
        let (client, start) = (cluster.create_client(), Instant::now());
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().end_epoch(), schedule.end_epoch());
        // Each of two rounds takes 7 s, and the search for a further record 5 s.
        assert!(start.elapsed().as_secs() < 25, "the fetch took {:?}", start.elapsed());
    });
}

#[test]
fn sender_that_withholds_records_delays_a_long_schedule_by_seconds() {
    for liar in 0..3 {
        run_with(build_config(6), async |cluster| {
            cluster.kill(0..6);
            let past = Schedule::clone(&cluster.schedule);
            append_turnover(&past);
            let schedule = appoint_head_signers(&past, 0);
            for host in 0..3 {
                let (head, count) =
                    (forge_head(&schedule), if host == liar { 1 } else { u32::MAX });
                serve_short_pages(cluster, host, schedule.clone(), Some(head), count);
            }
            cluster.hosts[0].settings.bootstrap_peers = Vec::from_iter((0..3).map(get_peer));
            let client = cluster.create_client();
            let fetch =
                tokio::time::timeout(std::time::Duration::from_secs(40), client.fetch_schedule());
            fetch.await.unwrap().unwrap();
            assert_eq!(client.schedule().end_epoch(), schedule.end_epoch());
        });
    }
}

/// The liar is the only source of the first pages. Three correct validators join the roster before its fork.
#[test]
fn only_source_of_old_pages_misleads_no_client_about_a_later_page() {
    run_with(build_config(6), async |cluster| {
        cluster.kill(0..6);
        let past = Schedule::clone(&cluster.schedule);
        let successors = [1, 2, 3].map(|index| cluster.add_host(index));
        append_turnover(&past);
        (1..).zip(successors).for_each(|(index, host)| append_replacement(&past, index, host));
        (0..200).for_each(|_| append_signed(&past, 1, |_| {}));
        let [schedule, forged] = [0, 1].map(|seed| appoint_head_signers(&past, seed));
        serve_records(cluster, 0, forged.clone(), Some(forge_head(&forged)));
        cluster.hosts[0].settings.bootstrap_peers = vec![get_peer(0)];
        for host in successors {
            serve_records(cluster, host, schedule.clone(), Some(forge_head(&schedule)));
        }
        let client = cluster.create_client();
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().find_difference(&schedule), None);
        assert_eq!(client.schedule().end_epoch(), schedule.end_epoch());
    });
}

/// The first roster's keys are retired too, and sign a head of their own epoch.
#[test]
fn retired_validators_prove_no_record_to_a_client_that_knows_their_successors() {
    run_with(build_config(6), async |cluster| {
        let successors = Vec::from_iter((0..5).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(3, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        let forged = Schedule::clone(&cluster.schedule);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;
        let new_key = development::get_seed(500).derive_signing_key().public();
        append_signed(&cluster.schedule, 100, |record| record.next_authority = Some(new_key));
        cluster.publish_schedule().await;
        cluster.wait_slots(2).await;

        let known_records = forged.get_records(0, usize::MAX);
        append_signed(&forged, 1_000, |_| {});
        let keys = Vec::from_iter((0..5).map(|host| cluster.get_host(host).get_key()));
        let head = sign_header(create_header(&forged, 0), &keys);
        (0..3).for_each(|host| serve_records(cluster, host, forged.clone(), Some(head.clone())));
        cluster.hosts[0].settings.bootstrap_peers = Vec::from_iter((0..3).map(get_peer));
        let client = cluster.create_client();
        client.schedule().extend(known_records).unwrap();
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().end_epoch(), cluster.schedule.end_epoch());
    });
}

/// Offers the first `first_count` validators one record, and the others one with other guarantors.
#[test]
fn one_of_two_offered_records_becomes_final_and_no_read_fails() {
    for (validator_count, first_count) in [(6, 1), (6, 2), (6, 3), (6, 5), (9, 3), (9, 4)] {
        run_with(build_config(validator_count), async |cluster| {
            let offers = [1, 2].map(|seed| {
                let schedule = Schedule::clone(&cluster.schedule);
                append_signed(&schedule, 100, |record| record.seed = [seed; 32]);
                schedule.get_records(2, 1).encode()
            });
            let client = cluster.create_client();
            let offer = async |host| {
                let offer = &offers[usize::from(host >= first_count)];
                exchange(client.endpoint(), host, kind::OFFER_SCHEDULE, &[offer]).await
            };
            join_all(cluster.list_hosts().map(offer)).await;
            assert_eq!(restart_exited(cluster, 2).await, [0; 0]);
            cluster.schedule.extend(get_schedule(cluster, 0).get_records(2, 1)).unwrap();
            assert_eq!(cluster.schedule.end_epoch(), 102);
            assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));

            cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) + 1).await;
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(40).await;
            let client = cluster.create_client();
            let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
            assert_eq!(
                Vec::from_iter(listed.iter().map(|each| each.package_hash())),
                [package.hash()]
            );
            let filter = PackageFilter { cores: [0].into(), builder: None };
            let mut follower = client.follow(Cursor::new(client.network(), filter, 0)).unwrap();
            assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
            check_readable(cluster, &[package]).await;
        });
    }
}

#[test]
fn offered_record_is_neither_used_nor_served_while_the_ledger_is_halted() {
    run_with(build_config(6), async |cluster| {
        cluster.wait_slots(2).await;
        cluster.kill([0, 1]);
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.wait_slots(3).await;
        assert!((2..6).all(|host| get_schedule(cluster, host).end_epoch() == 2));
        cluster.create_client().fetch_epoch(2).await.unwrap_err();
        cluster.restart([0]).await;
        cluster.wait_slots(4).await;
        assert!([0, 2, 3, 4, 5].into_iter().all(|host| has_true_records(cluster, host)));
    });
}

/// Stores all records on the disk of the stopped `host`.
pub fn write_schedule_log(cluster: &Cluster, host: HostIndex) {
    let items = Vec::from_iter(cluster.schedule.get_deltas(0).iter().map(codec::encode));
    cluster.open_store(host).files().replace_log("schedule", &items).unwrap();
}

/// Restarts all validators on disks that have the schedule and no ledger, as before an upgrade.
pub async fn restart_without_ledgers(cluster: &mut Cluster) {
    for host in cluster.list_hosts() {
        cluster.wipe_disk(host);
        write_schedule_log(cluster, host);
    }
    cluster.restart(cluster.list_hosts()).await;
}

#[test]
fn minority_from_before_the_first_block_replaces_its_record() {
    for (validator_count, minority_count) in [(6, 1), (9, 2)] {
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
            assert_eq!(restart_exited(cluster, 30).await, Vec::from_iter(0..minority_count));
            assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(1).await;
            assert!(cluster.has_shards(0, &packages));
        });
    }
}

#[test]
fn validator_replaces_a_record_that_ends_before_the_final_ones() {
    run_with(build_config(6), async |cluster| {
        cluster.kill([0]);
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.isolate(&[0]);
        cluster.restart([0]).await;
        append_signed(get_schedule(cluster, 0), 50, |_| {});
        cluster.isolate(&[]);
        assert_eq!(restart_exited(cluster, 10).await, [0]);
        assert!(has_true_records(cluster, 0));
    });
}

/// Three liars keep the ledger from starting, and serve a forged history with a head of its validators.
#[test]
fn liars_replace_no_record_of_a_validator_that_has_no_head() {
    run_with(build_config(6), async |cluster| {
        let new_key = development::get_seed(500).derive_signing_key().public();
        append_signed(&cluster.schedule, 100, |record| record.next_authority = Some(new_key));
        restart_without_ledgers(cluster).await;
        let forged = forge_schedule(cluster);
        cluster.kill([4, 5]);
        for host in 1..4 {
            serve_records(cluster, host, forged.clone(), Some(forge_head(&forged)));
        }
        assert_eq!(restart_exited(cluster, 20).await, [0; 0]);
        assert_eq!(get_schedule(cluster, 0).get_records(2, 1), cluster.schedule.get_records(2, 1));
    });
}

#[test]
fn validator_without_a_head_replaces_a_record_that_the_ledger_contradicts() {
    run_with(build_config(6), async |cluster| {
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.wipe_disk(0);
        cluster.isolate(&[0]);
        cluster.wait_slots(40).await;
        cluster.restart([0]).await;
        append_signed(get_schedule(cluster, 0), 200, |_| {});
        cluster.isolate(&[]);
        assert_eq!(restart_exited(cluster, 10).await, [0]);
        assert!(has_true_records(cluster, 0));
    });
}

/// Each side may have signed by its record, so the operator chooses, as the changelog says.
#[test]
fn split_from_before_the_first_block_becomes_final_only_once_a_quorum_agrees() {
    for (validator_count, dropped_count) in [(6, 2), (6, 3), (9, 3), (9, 4)] {
        run_with(build_config(validator_count), async |cluster| {
            append_signed(&cluster.schedule, 100, |_| {});
            for host in cluster.list_hosts() {
                let epoch_count = if host < dropped_count { 200 } else { 100 };
                append_signed(get_schedule(cluster, host), epoch_count, |_| {});
            }
            assert_eq!(restart_exited(cluster, 10).await, [0; 0]);
            let head = cluster.get_host(0).get_status().unwrap().ledger.head.unwrap();
            assert_eq!(head.schedule_end_epoch, 2);
            cluster.kill(0..dropped_count);
            for host in 0..dropped_count {
                cluster.get_host(host).disk.remove("/data/logs/schedule".as_ref()).unwrap();
            }
            cluster.restart(0..dropped_count).await;
            cluster.wait_slots(6).await;
            assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
            certify_small(cluster, 0).await;
        });
    }
}

#[test]
fn first_block_takes_over_past_and_future_records() {
    run_with(build_config(6), async |cluster| {
        (0..20).for_each(|_| cluster.append_record(1, |_| {}));
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        restart_without_ledgers(cluster).await;
        cluster.wait_slots(4).await;
        let head = cluster.get_host(0).get_status().unwrap().ledger.head.unwrap();
        assert_eq!(Some(head.schedule_hash), cluster.schedule.compute_chain_hash(22));
        // One validator's head proves the records from before the first block, too.
        cluster.kill(1..6);
        let client = cluster.create_client();
        client.fetch_schedule().await.unwrap();
        assert_eq!(client.schedule().get_records(0, 99), cluster.schedule.get_records(0, 99));
    });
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
        // As in an earlier release, it fetches no other record.
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::GET_SCHEDULE_RANGE).then_some(message)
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

/// All validators but the first lose a final record, and make another one of the same authority final.
/// Either branch of that fork may be the longer one.
#[test]
fn confirmed_record_never_changes() {
    for (validator_count, missed_slots, epoch_count) in [(6, 2, 50), (6, 20, 50), (9, 20, 200)] {
        run_with(build_config(validator_count), async |cluster| {
            let peers = 1..validator_count;
            cluster.append_record(100, |_| {});
            cluster.publish_schedule().await;
            cluster.wait_slots(8).await;
            cluster.kill(cluster.list_hosts());
            peers.clone().for_each(|host| cluster.wipe_disk(host));
            cluster.restart(peers.clone()).await;
            peers
                .clone()
                .for_each(|host| append_signed(get_schedule(cluster, host), epoch_count, |_| {}));
            cluster.wait_slots(missed_slots).await;
            cluster.restart([0]).await;
            assert_eq!(restart_exited(cluster, 10).await, [0; 0]);
            assert!(has_true_records(cluster, 0), "a confirmed record has changed");
            assert!(
                peers
                    .into_iter()
                    .all(|host| get_schedule(cluster, host).end_epoch() == 2 + epoch_count)
            );
        });
    }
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
    client.fetch_epoch(2).await.unwrap_err();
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

#[test]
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

#[test]
fn three_validators_do_not_confirm_a_second_record() {
    run_with(build_config(9), async |cluster| {
        cluster.wait_slots(2).await;
        cluster.kill(3..9);
        (0..3).for_each(|host| append_signed(get_schedule(cluster, host), 1_000, |_| {}));
        let client = cluster.create_client();
        client.fetch_epoch(2).await.unwrap_err();
        assert_eq!(client.schedule().end_epoch(), 2, "a third has confirmed a record");
    });
}

#[test]
fn records_are_taken_from_more_than_a_third_of_a_release_without_a_ledger() {
    for (holder_count, expected_end) in [(2, 2), (3, 102)] {
        run_with(build_config(6), async |cluster| {
            let old_schedule = Schedule::clone(&cluster.schedule);
            append_signed(&cluster.schedule, 100, |_| {});
            for host in 1..6 {
                let schedule =
                    if host <= holder_count { &*cluster.schedule } else { &old_schedule };
                serve_records(cluster, host, Schedule::clone(schedule), None);
            }
            cluster.wipe_disk(0);
            cluster.restart([0]).await;
            cluster.wait_slots(4).await;
            let client = cluster.create_client();
            client.fetch_schedule().await.unwrap();
            let ends: [EpochIndex; 2] =
                [get_schedule(cluster, 0).end_epoch(), client.schedule().end_epoch()];
            assert_eq!(ends, [expected_end; 2]);
        });
    }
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
        let client = create_new_client(cluster);
        client.fetch_epoch(2).await.unwrap();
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
        let client = create_new_client(cluster);
        let result = client.verify_receipt_online(receipt).await;
        assert!(matches!(result, Err(Error::UnconfirmedRecord(2))));
    });
}

#[test]
fn silence_of_the_known_validators_lets_no_retired_key_mislead_a_client() {
    run_with(build_config(6), async |cluster| {
        rotate_without_first_validator(cluster).await;
        let forged = forge_schedule(cluster);
        cluster.kill([0]);
        serve_records(cluster, 1, forged.clone(), Some(forge_head(&forged)));
        let client = cluster.create_client();
        // An error is a correct result.
        _ = client.fetch_schedule().await;
        assert_eq!(client.schedule().end_epoch(), 2, "the client follows the retired key");
    });
}
