//! The ledger in running validators.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_ledger::{Header, Height, Position, Record, Request};
use coreguard_protocol::{
    CoreBudget, CoreIndex, codec,
    messages::{GuaranteeKey, ListPosition, SurveyRequest, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey};
use coreguard_store::{Fault, FaultKind, FileSystem, UnreadableBlocks};
use futures::future::join_all;
use tokio::time::Instant;

use crate::support::*;

pub fn run_ledger(scenario: impl AsyncFnOnce(&mut Cluster)) {
    let defaults = ClusterConfig::new(1, 9);
    run_with(ClusterConfig { block_ms: Some(1_000), uses_bls_keys: true, ..defaults }, scenario);
}

pub fn get_head(cluster: &Cluster, host: HostIndex) -> Header {
    cluster.get_host(host).get_status().unwrap().ledger.head.unwrap_or_default()
}

/// Returns the blocks that the slowest running host has after `slot_count` slots, beyond the highest head now.
pub async fn count_new_blocks(cluster: &Cluster, slot_count: u32) -> Height {
    let list_heights =
        || cluster.list_running_hosts().into_iter().map(|host| get_head(cluster, host).height);
    let start_height = list_heights().max().unwrap();
    cluster.wait_slots(slot_count).await;
    list_heights().min().unwrap().saturating_sub(start_height)
}

#[test]
fn new_network_starts_its_ledger_and_certifies_each_package() {
    run_ledger(async |cluster| {
        assert!((11..=12).contains(&count_new_blocks(cluster, 2).await));
        let old_root = get_head(cluster, 0).events_root;
        let package = certify_small(cluster, 0).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let status = cluster.get_host(8).get_status().unwrap().ledger;
        assert_eq!((status.entry_count, status.pending_count), (1, 0));
        assert_ne!(status.head.unwrap().events_root, old_root);

        cluster
            .wait_for_slot(cluster.parameters().get_settled_slot(package.signed.anchor_slot) + 1)
            .await;
        let status = cluster.get_host(8).get_status().unwrap().ledger;
        assert!(status.head.unwrap().closed_end > package.signed.anchor_slot);
        assert_eq!(status.entry_count, 0);
    });
}

#[test]
fn blocks_need_a_quorum_and_resume_after_a_power_loss_of_all() {
    run_ledger(async |cluster| {
        cluster.kill([0, 1]);
        assert!(count_new_blocks(cluster, 5).await >= 20);
        cluster.kill([2]);
        assert!(count_new_blocks(cluster, 5).await <= 1);
        let height = get_head(cluster, 8).height;
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        cluster.restart(2..9).await;
        assert!(cluster.wait_until(5, |cluster| get_head(cluster, 2).height > height + 3).await);
    });
}

#[test]
fn empty_and_long_absent_validators_catch_up_and_vote() {
    run_ledger(async |cluster| {
        cluster.kill([0, 1]);
        cluster.wipe_disk(0);
        certify_series(cluster, 10).await;
        cluster.restart([0, 1]).await;
        cluster.wait_slots(2).await;
        cluster.kill([7, 8]);
        assert!(count_new_blocks(cluster, 5).await >= 20);
    });
}

#[test]
fn successor_votes_and_seals_in_place_of_its_predecessor() {
    let defaults = ClusterConfig::new(1, 9);
    let config =
        ClusterConfig { block_ms: Some(2_000), uses_bls_keys: true, epoch_count: 1, ..defaults };
    run_with(config, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let term_start = cluster.parameters().epoch_slots;
        cluster.wait_for_slot(term_start + 1).await;
        cluster.kill([7, 8]);
        let is_closed =
            cluster.wait_until(25, |cluster| get_head(cluster, successor).closed_end > term_start);
        assert!(is_closed.await);
    });
}

#[test]
fn receipts_continue_in_a_halt_and_are_certified_after_it() {
    run_ledger(async |cluster| {
        set_ledger_muted(cluster, cluster.list_hosts(), true);
        cluster.wait_slots(1).await;
        let height = get_head(cluster, 0).height;
        let packages = certify_series(cluster, 25).await;
        assert_eq!(get_head(cluster, 0).height, height);

        set_ledger_muted(cluster, cluster.list_hosts(), false);
        let is_certified = |cluster: &Cluster| {
            packages.iter().all(|package| cluster.observer.is_certified(package))
        };
        assert!(cluster.wait_until(3, is_certified).await);
    });
}

/// Returns a network of empty disks whose validators poll each other's heads, but cannot agree on a block.
async fn restart_without_blocks(cluster: &mut Cluster) {
    for host in cluster.list_hosts() {
        cluster.wipe_disk(host);
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_delivery = context.kind == kind::LEDGER
                && context.is_initiator
                && matches!(codec::decode(&message), Ok(Request::Deliver(_)));
            (!is_delivery).then_some(message)
        }));
    }
    cluster.restart(cluster.list_hosts()).await;
    assert!(cluster.wait_until_signing(20).await);
    cluster.wait_slots(2).await;
}

/// Returns whether `host` confirms its shard of `forgery` to a client, and whether it assures it.
pub async fn ask_for_shard(cluster: &mut Cluster, host: HostIndex, forgery: &Forgery) -> [bool; 2] {
    let (client, position) = (cluster.create_client(), ListPosition::from(&forgery.guarantee));
    let (positions, report_hash) = (codec::encode(&position), codec::encode(&position.report_hash));
    let held = exchange(client.endpoint(), host, kind::CHECK_SHARDS, &[&positions]).await.unwrap();
    let assurance = exchange(client.endpoint(), host, kind::GET_ASSURANCE, &[&report_hash]).await;
    [codec::decode::<Vec<bool>>(&held[0]).unwrap()[0], assurance.is_ok()]
}

/// Pushes the shards of a new report to `holder_count` hosts other than its signer, and returns those.
async fn push_to_hosts(cluster: &mut Cluster, holder_count: usize) -> (Forgery, Vec<HostIndex>) {
    let (pair, template) = (cluster.get_pair(0), prepare_small(cluster, 0));
    let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
    let holders = cluster.list_hosts().filter(|&host| host != pair[0]).take(holder_count);
    let (holders, peer) = (Vec::from_iter(holders), FaultyPeer::start(cluster, pair[0]));
    join_all(holders.iter().map(|&host| peer.push_shard(host, &forgery))).await;
    drop(peer);
    cluster.restart([pair[0]]).await;
    (forgery, holders)
}

#[test]
fn stored_shard_is_assured_and_confirmed_only_until_its_report_is_dropped() {
    run_ledger(async |cluster| {
        let (certified, _) = push_to_hosts(cluster, 8).await;
        cluster.wait_slots(2).await;
        let (dropped, holders) = push_to_hosts(cluster, 1).await;
        assert_eq!(ask_for_shard(cluster, holders[0], &dropped).await, [true; 2]);
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(cluster.get_slot()) + 5).await;
        assert_eq!(ask_for_shard(cluster, holders[0], &dropped).await, [false; 2]);
        assert_eq!(ask_for_shard(cluster, holders[0], &certified).await, [true; 2]);
    });
}

#[test]
fn receipts_precede_the_first_block_and_survive_restarts_in_batches() {
    run_ledger(async |cluster| {
        restart_without_blocks(cluster).await;
        let mut packages = Vec::new();
        for first_host in [0, 2, 4, 6] {
            cluster.kill([first_host, first_host + 1]);
            packages.push(certify_small(cluster, 0).await);
            cluster.restart([first_host, first_host + 1]).await;
            assert!(cluster.wait_until_signing(5).await);
            cluster.wait_slots(8).await;
        }
        assert_eq!(get_head(cluster, 0).height, 0);
        set_ledger_muted(cluster, cluster.list_hosts(), false);
        let slot = cluster.get_slot();
        assert!(cluster.wait_until(30, |cluster| get_head(cluster, 0).closed_end > slot).await);
        let client = cluster.create_client();
        for package in packages {
            client.submit(&package.signed, Default::default()).await.unwrap();
        }
    });
}

/// Release 0.3.0 calls a package expired once a quorum has excluded it, of which a third may lie.
#[test]
fn report_that_a_third_lack_before_the_first_block_is_repaired_but_never_certified() {
    run_ledger(async |cluster| {
        restart_without_blocks(cluster).await;
        let (forgery, holders) = push_to_hosts(cluster, 6).await;
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(cluster.get_slot()) + 5).await;
        set_ledger_muted(cluster, cluster.list_hosts(), false);
        cluster.wait_slots(30).await;
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(30).await;
        for host in cluster.list_hosts().filter(|host| !holders.contains(host)) {
            let status = cluster.get_host(host).get_status().unwrap();
            assert!(status.store.record_count > 0 && status.custody.missing_shard_count == 0);
            assert_eq!(status.ledger.pending_count, 1);
            assert_eq!(ask_for_shard(cluster, host, &forgery).await, [false; 2]);
        }
    });
}

#[test]
fn report_that_is_unclaimed_before_the_first_block_is_quarantined_for_a_rollback() {
    run_ledger(async |cluster| {
        restart_without_blocks(cluster).await;
        let host = *list_non_guarantors(cluster, 0).last().unwrap();
        cluster.kill([host]);
        let (template, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let forgery = cluster.forge(&template, RepeatedKey::ErasureRoot, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        join_all(
            cluster
                .list_running_hosts()
                .into_iter()
                .take(5)
                .map(|host| peer.push_shard(host, &forgery)),
        )
        .await;
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(cluster.get_slot()) + 1).await;
        cluster.restart([host]).await;
        cluster.wait_slots(10).await;
        assert!(cluster.get_host(host).get_status().unwrap().store.record_count > 0);
        cluster.kill([host]);
        cluster.wait_slots(1).await;
        let saved = cluster.open_store(host).files().read_state("quarantined-reports").unwrap();
        assert_eq!(saved.unwrap(), codec::encode(&vec![ListPosition::from(&forgery.guarantee)]));
    });
}

#[test]
fn survey_names_a_stored_shard_before_the_start_poll_has_ended() {
    run_ledger(async |cluster| {
        set_ledger_muted(cluster, cluster.list_hosts(), true);
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        cluster.restart([0]).await;
        cluster.wait_slots(2).await;
        let key = GuaranteeKey::Report(package.report.hash());
        let request = codec::encode(&SurveyRequest { key, after: ListPosition::from_slot(0) });
        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 0, kind::SURVEY_KEY, &[&request]).await.unwrap();
        assert_eq!(codec::decode::<Vec<ListPosition>>(&reply[0]).unwrap().len(), 1);
    });
}

#[test]
fn blocks_continue_on_full_disks() {
    run_ledger(async |cluster| {
        certify_small(cluster, 0).await;
        let fault = Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 };
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(Some(fault)));
        // That many blocks fill the log several times.
        assert!(count_new_blocks(cluster, 40).await >= 230);
    });
}

#[test]
fn blocks_resume_after_every_disk_has_failed_its_syncs() {
    run_ledger(async |cluster| {
        let fault = Fault { kind: FaultKind::SyncError, after_operations: 0 };
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(Some(fault)));
        assert!(count_new_blocks(cluster, 3).await <= 1);
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(None));
        assert!(count_new_blocks(cluster, 3).await >= 10);
    });
}

/// Requires that `host` is among the voters of new blocks.
pub async fn check_voting(cluster: &mut Cluster, host: HostIndex) {
    let others = Vec::from_iter(cluster.list_hosts().filter(|&other| other != host).take(2));
    cluster.kill(others.clone());
    assert!(count_new_blocks(cluster, 3).await >= 10);
    cluster.restart(others).await;
}

#[test]
fn votes_after_an_undecodable_record_are_replayed() {
    run_ledger(async |cluster| {
        let open_log = async |cluster: &mut Cluster| {
            cluster.kill([8]);
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster
                .open_store(8)
                .files()
                .open_checkpoint_log("ledger", UnreadableBlocks::Keep)
                .unwrap()
        };
        open_log(cluster).await.0.append(&[vec![u8::MAX].into()]).unwrap();
        cluster.restart([8]).await;
        check_voting(cluster, 8).await;
        let (_, items) = open_log(cluster).await;
        assert!(items.iter().all(|item| codec::decode::<Record>(item).is_ok()));
    });
}

/// Makes `hosts` send none of the ledger's requests, or all of them again.
pub fn set_ledger_muted(cluster: &Cluster, hosts: impl Iterator<Item = HostIndex>, is_muted: bool) {
    for host in hosts {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            (!is_muted || context.kind != kind::LEDGER || !context.is_initiator).then_some(message)
        }));
    }
}

async fn count_released_validators(cluster: &mut Cluster) -> usize {
    let status = cluster.create_client().fetch_network_status().await.unwrap();
    status.replaced_validators.iter().filter(|replaced| replaced.may_stop).count()
}

#[test]
fn validators_that_are_replaced_in_a_halt_keep_voting_and_may_stop_only_afterwards() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = [(0, 1), (1, 100)]
            .map(|(validator, epoch_count)| cluster.replace_validator(validator, epoch_count));
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_slots(4).await;
        set_ledger_muted(cluster, cluster.list_hosts(), true);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(7)).await;
        cluster.restart([0]).await;
        for _ in 0..3 {
            assert_eq!(count_released_validators(cluster).await, 0);
            cluster.wait_slots(4).await;
        }

        set_ledger_muted(cluster, cluster.list_hosts(), false);
        let slot = cluster.get_slot();
        assert!(cluster.wait_until(30, |cluster| get_head(cluster, 5).closed_end > slot).await);
        count_released_validators(cluster).await;
        assert_eq!(count_released_validators(cluster).await, 2);
    });
}

#[test]
fn successors_on_empty_disks_start_no_second_ledger() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        certify_small(cluster, 0).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(7) + 1).await;
        let old_head = get_head(cluster, 0);
        cluster.kill(0..6);
        cluster.restart(successors.clone()).await;
        for &host in &successors {
            let node = cluster.get_host(host).node.as_ref().unwrap();
            node.schedule().extend(cluster.schedule.get_records(0, usize::MAX)).unwrap();
        }
        cluster.wait_slots(8).await;
        assert!(successors.iter().all(|&host| get_head(cluster, host).height == 0));

        cluster.restart(0..6).await;
        let has_continued =
            |cluster: &Cluster| get_head(cluster, successors[0]).height > old_head.height + 2;
        assert!(cluster.wait_until(20, has_continued).await);
    });
}

#[test]
fn predecessor_answers_only_its_successor_and_only_from_a_durable_head() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        let term_start = cluster.parameters().epoch_slots;
        cluster.wait_for_slot(term_start).await;
        let fault = Fault { kind: FaultKind::SyncError, after_operations: 0 };
        cluster.get_host(0).disk.set_fault(Some(fault));
        let request = vec![codec::encode(&Request::GetInherited(term_start))];
        let peer = FaultyPeer::start(cluster, successor);
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(term_start) + 4).await;
        assert!(get_head(cluster, 0).closed_end >= term_start);
        assert!(peer.send_request(0, kind::LEDGER, request.clone()).await.is_none());

        cluster.get_host(0).disk.set_fault(None);
        cluster.wait_slots(3).await;
        peer.send_request(0, kind::LEDGER, request.clone()).await.unwrap();
        let other_peer = FaultyPeer::start(cluster, 1);
        assert!(other_peer.send_request(0, kind::LEDGER, request).await.is_none());
    });
}

#[test]
fn known_loss_neither_expires_a_receipt_nor_halts_the_closure_for_good() {
    check_known_loss(None);
}

#[test]
fn loss_that_a_start_on_a_full_disk_finds_is_known_to_the_next_start() {
    check_known_loss(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
}

/// A package gets its receipt in a halt. All hosts but one then lose it, and that one is down. Their
/// disks have `start_fault` during their first slots.
fn check_known_loss(start_fault: Option<Fault>) {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        set_ledger_muted(cluster, cluster.list_hosts(), true);
        let package = certify_small(cluster, 0).await;
        let anchor_slot = package.signed.anchor_slot;
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(anchor_slot) + 10).await;
        cluster.kill(0..6);
        for host in [0, 1, 2, 3, 5] {
            let disk = cluster.get_host(host).disk.snapshot();
            for (path, _) in disk.list_files() {
                if path.starts_with("/data/sections") {
                    disk.remove(&path).unwrap();
                }
            }
            disk.set_fault(start_fault);
            cluster.replace_disk(host, disk);
        }
        cluster.restart([0, 1, 2, 3, 5]).await;
        if start_fault.is_some() {
            cluster.wait_slots(3).await;
            cluster.hosts.iter().for_each(|host| host.disk.set_fault(None));
        }
        set_ledger_muted(cluster, cluster.list_hosts(), false);
        assert!(count_new_blocks(cluster, 40).await >= 10);
        cluster.restart([0, 1, 2, 3, 5]).await;
        assert!(count_new_blocks(cluster, 40).await >= 10);
        assert!(get_head(cluster, 0).closed_end <= anchor_slot);

        cluster.restart([4]).await;
        let slot = cluster.get_slot();
        assert!(cluster.wait_until(30, |cluster| get_head(cluster, 0).closed_end > slot).await);
        assert_eq!(cluster.get_host(0).get_status().unwrap().ledger.pending_count, 1);
    });
}

#[test]
fn snapshot_requests_of_one_validator_do_not_delay_those_of_another() {
    run_ledger(async |cluster| {
        cluster.wait_slots(8).await;
        let [flooder, requester] = [7, 8].map(|host| FaultyPeer::start(cluster, host));
        let request = codec::encode(&Request::GetUpdate(Position::default(), [0; 32]));
        let measure_latency = async || {
            let start = Instant::now();
            requester.send_request(0, kind::LEDGER, vec![request.clone()]).await.unwrap();
            start.elapsed()
        };
        measure_latency().await;
        let baseline = measure_latency().await;
        let requests =
            (0..250).map(|_| flooder.open_stream(0, kind::LEDGER, vec![request.clone()]));
        let mut streams = join_all(requests).await;
        streams.iter_mut().for_each(|stream| stream.as_mut().unwrap().finish());
        let latency = measure_latency().await;
        assert!(latency <= 2 * baseline, "the latency rose from {baseline:?} to {latency:?}");
    });
}

/// Submits one package of `core` per slot, and requires that the ledger runs at its full rate and
/// certifies each in three blocks: one before it may be listed, one that lists it and one more.
async fn check_certification(cluster: &mut Cluster, core: CoreIndex, slot_count: u32) {
    let get_height = |cluster: &Cluster| cluster.observer.get_ledger_state().header().height;
    let (start_height, start) = (get_height(cluster), Instant::now());
    for _ in 0..slot_count {
        let next_slot = cluster.get_slot() + 1;
        let package = certify_small(cluster, core).await;
        let receipt_height = get_height(cluster);
        assert!(cluster.wait_until(1, |cluster| cluster.observer.is_certified(&package)).await);
        assert!(get_height(cluster) <= receipt_height + 3);
        cluster.wait_for_slot(next_slot).await;
    }
    assert!(get_height(cluster) - start_height + 1 >= start.elapsed().as_secs());
}

#[test]
fn flood_of_two_guarantors_delays_no_other_core() {
    let mut config = ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, 30) };
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (12, 60);
    run_with(config, async |cluster| {
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let (template, peer) = (prepare_small(cluster, 0), FaultyPeer::start(cluster, pair[0]));
        // Each validator gets a whole quota of reports that no other one has.
        let quota = CoreBudget::find(&*cluster.schedule, slot)
            .unwrap()
            .get_group_report_limit(&cluster.parameters().get_rotation(slot));
        for host in cluster.list_running_hosts() {
            let forgeries = Vec::from_iter(
                (0..quota).map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
            );
            join_all(forgeries.iter().map(|forgery| peer.push_shard(host, forgery))).await;
        }
        drop(peer);
        cluster.restart([pair[0]]).await;

        let end_slot = cluster.parameters().get_settled_slot(slot) + 2;
        check_certification(cluster, 1, end_slot - cluster.get_slot()).await;
        let state = cluster.observer.get_ledger_state();
        assert!(state.get_core_summary(1).closed_end > slot);
        let is_drained = |cluster: &Cluster| {
            let state = cluster.observer.get_ledger_state();
            state.header().closed_end > slot && state.count_pending_entries() == 0
        };
        assert!(cluster.wait_until(10, is_drained).await);
        assert!(cluster.observer.count_stored_entries() > 28 * quota);
    });
}
