//! A successor or an empty disk regains its shards, and says truthfully how far it has come.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_network::get_transfer_time;
use coreguard_protocol::{
    EpochIndex, ValIndex, codec,
    messages::{CustodyStatus, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, Route, TestPackage,
};
use coreguard_store::{Fault, FaultKind};
use tokio::time::sleep;

use crate::support::*;

/// Runs `scenario` on six validators, whose first record ends at `end_epoch`.
fn run_until_replacement(end_epoch: EpochIndex, scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_with(ClusterConfig { epoch_count: end_epoch, ..ClusterConfig::new(1, 6) }, scenario);
}

/// Returns a new host for `validator`, which has not started.
async fn add_successor(cluster: &mut Cluster, validator: ValIndex, epoch_count: u32) -> HostIndex {
    let successor = cluster.replace_validator(validator, epoch_count);
    cluster.publish_schedule().await;
    successor
}

fn limit_repair(cluster: &mut Cluster, host: HostIndex, repair_mbit: u32) {
    let settings = &mut cluster.hosts[usize::from(host)].settings;
    settings.repair_mbit = repair_mbit.try_into().unwrap();
}

/// Certifies one package with shards of at least `shard_len` bytes in each of `slot_count` slots.
async fn certify_shards(
    cluster: &mut Cluster,
    slot_count: usize,
    shard_len: usize,
) -> Vec<Arc<TestPackage>> {
    let mut packages = Vec::new();
    for _ in 0..slot_count {
        let work = build_work(cluster, shard_len * cluster.parameters().recovery_threshold());
        packages.push(cluster.prepare(0, work.export_count(0)));
        certify(cluster, packages.last().unwrap()).await;
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
    }
    packages
}

fn count_missing(cluster: &Cluster, host: HostIndex) -> usize {
    cluster.get_host(host).get_status().unwrap().missing_shard_count
}

fn get_custody(cluster: &Cluster, host: HostIndex) -> CustodyStatus {
    cluster.get_host(host).get_status().unwrap().custody
}

/// Returns whether a client is told that `host`, the only replaced validator, may stop.
async fn may_stop(cluster: &mut Cluster, host: HostIndex) -> bool {
    let status = cluster.create_client().fetch_network_status().await.unwrap();
    let [replaced] = &status.replaced_validators[..] else { panic!("{status:?}") };
    assert_eq!(replaced.tenure.holder.ed25519, cluster.get_host(host).get_key().public());
    replaced.may_stop
}

#[test]
fn early_successor_counts_the_shards_that_it_may_not_copy_yet() {
    run_until_replacement(6, async |cluster| {
        let packages = certify_series(cluster, 3).await;
        let successor = add_successor(cluster, 5, 100).await;
        cluster.restart([successor]).await;
        cluster.wait_slots(30).await;
        assert_eq!(count_missing(cluster, successor), packages.len());
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5) + 2).await;
        assert!(cluster.has_shards(successor, &packages));
        assert_eq!(count_missing(cluster, successor), 0);
    });
}

#[test]
fn restarted_successor_counts_its_missing_shards_without_peers_and_resumes() {
    run_until_replacement(5, async |cluster| {
        let packages = certify_shards(cluster, 4, 500_000).await;
        let successor = add_successor(cluster, 2, 100).await;
        limit_repair(cluster, successor, 1);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        cluster.restart([successor]).await;
        // A shard takes 4 s at this rate, and the first starts at once.
        sleep(Duration::from_secs(7)).await;
        cluster.isolate(&[successor]);
        cluster.restart([successor]).await;
        cluster.wait_slots(1).await;
        let missing = packages.chunks(1).filter(|package| !cluster.has_shards(successor, package));
        assert_eq!((count_missing(cluster, successor), missing.count()), (2, 2));
        assert_eq!(get_custody(cluster, successor).unsynced_slot_count, cluster.get_slot() + 1);
        cluster.isolate(&[]);
        wait_for_shards(cluster, successor, &packages, 3).await;
    });
}

#[test]
fn handover_goes_newest_first_at_80_percent_of_repair_mbit() {
    const SHARD_LEN: usize = 77_000;
    run_until_replacement(6, async |cluster| {
        let packages = certify_shards(cluster, 30, SHARD_LEN).await;
        let successor = add_successor(cluster, 2, 100).await;
        limit_repair(cluster, successor, 1);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        cluster.restart([successor]).await;
        let half_duration = get_transfer_time(15 * SHARD_LEN, 1).div_f64(0.8);
        sleep(half_duration).await;
        assert!(cluster.has_shards(successor, &packages[15..]));
        assert!(packages[..9].chunks(1).all(|package| !cluster.has_shards(successor, package)));
        sleep(half_duration).await;
        assert!(cluster.has_shards(successor, &packages));
    });
}

#[test]
fn empty_disk_regains_its_newest_shard_before_it_tries_to_copy_the_others() {
    run(async |cluster| {
        let packages = certify_shards(cluster, 20, 200_000).await;
        cluster.wipe_disk(0);
        limit_repair(cluster, 0, 1);
        // This empties every signer's cache.
        cluster.restart(cluster.list_hosts()).await;
        wait_for_shards(cluster, 0, &packages[19..], 2).await;
        assert!(!cluster.has_shards(0, &packages[..1]));
    });
}

#[test]
fn reads_and_repair_ask_the_second_of_three_holders() {
    run_until_replacement(1, async |cluster| {
        let packages = certify_series(cluster, 2).await;
        let mut second_holders = Vec::new();
        for validator in 0..4 {
            second_holders.push(add_successor(cluster, validator, 1).await);
        }
        cluster.restart(second_holders.clone()).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        assert!(second_holders.iter().all(|&host| cluster.has_shards(host, &packages)));
        cluster.kill(0..4);

        let mut third_holders = Vec::new();
        for (validator, epoch_count) in [(0, 1), (1, 1), (2, 1), (3, 100)] {
            third_holders.push(add_successor(cluster, validator, epoch_count).await);
        }
        // This empties the remaining signers' caches.
        cluster.restart([4, 5]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(10)).await;
        check_readable(cluster, &packages).await;
        cluster.restart(third_holders.clone()).await;
        for host in third_holders {
            wait_for_shards(cluster, host, &packages, 4).await;
        }
    });
}

#[test]
fn replaced_validator_may_stop_only_once_its_successor_has_every_shard() {
    run_until_replacement(2, async |cluster| {
        let packages = certify_series(cluster, 3).await;
        let successor = add_successor(cluster, 2, 100).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        assert!(!may_stop(cluster, 2).await);

        // The successor gets every guarantee and no shard.
        cluster.get_host(successor).behavior.lock().rewrite = Some(Box::new(|context, message| {
            Some(if is_shard_kind(context.kind) { vec![0].into() } else { message })
        }));
        cluster.restart([successor]).await;
        cluster.wait_slots(30).await;
        let CustodyStatus { unsynced_slot_count, missing_shard_count, .. } =
            get_custody(cluster, successor);
        assert_eq!((unsynced_slot_count, missing_shard_count), (0, 3));
        assert!(!may_stop(cluster, 2).await);
        cluster.restart([successor]).await;
        assert!(!may_stop(cluster, 2).await);

        cluster.get_host(successor).behavior.lock().rewrite = None;
        wait_for_shards(cluster, successor, &packages, 1).await;
        assert!(may_stop(cluster, 2).await);
    });
}

#[test]
fn guarantees_without_shards_neither_starve_repair_nor_keep_a_successor_incomplete() {
    run_until_replacement(2, async |cluster| {
        let packages = certify_series(cluster, 2).await;
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let forgeries: Vec<_> = (0..6)
            .map(|_| {
                cluster.forge(&packages[0], RepeatedKey::SegmentsRoot, pair, slot).withhold_shards()
            })
            .collect();
        FaultyPeer::start(cluster, 0).distribute(Route::Announcement, &forgeries).await;
        let successor = add_successor(cluster, 2, 100).await;
        cluster.restart(0..6).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        // Neither a validator that is down nor a predecessor that has left prevents the verdict.
        cluster.kill([0, 2]);
        cluster.restart([successor]).await;
        wait_for_shards(cluster, successor, &packages, 3).await;
        cluster.wait_slots(4).await;
        let CustodyStatus { missing_shard_count, unrecoverable_shard_count, .. } =
            get_custody(cluster, successor);
        assert_eq!((missing_shard_count, unrecoverable_shard_count), (0, 0));
        assert!(get_custody(cluster, successor).is_complete_before(slot + 1));
        // A validator that is down has not said that it may stop.
        assert!(!may_stop(cluster, 2).await);
        cluster.restart([2]).await;
        assert!(may_stop(cluster, 2).await);
    });
}

#[test]
fn shard_is_not_unrecoverable_while_validators_that_are_down_may_hold_it() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let packages = certify_series(cluster, 1).await;
        cluster.wait_slots(20).await;
        cluster.kill([4, 5]);
        cluster.restart(0..4).await;
        [0, 1].into_iter().for_each(|host| cluster.damage_shard(host, &packages[0]));
        cluster.wait_slots(10).await;
        assert_eq!(count_missing(cluster, 0), 1);
        cluster.restart([4]).await;
        wait_for_shards(cluster, 0, &packages, 8).await;
    });
}

#[test]
fn empty_disk_is_not_whole_while_validators_that_are_down_may_hold_a_package() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let packages = certify_series(cluster, 1).await;
        cluster.wait_slots(20).await;
        [0, 1].into_iter().for_each(|host| cluster.wipe_disk(host));
        cluster.kill([4, 5]);
        cluster.restart(0..4).await;
        cluster.wait_slots(10).await;
        let custody = get_custody(cluster, 0);
        assert!(custody.missing_shard_count > 0 || custody.unsynced_slot_count > 0, "{custody:?}");
        assert!(!custody.is_complete_before(packages[0].signed.anchor_slot + 1));
        cluster.restart([4]).await;
        wait_for_shards(cluster, 0, &packages, 8).await;
    });
}

#[test]
fn status_shows_a_failing_disk_until_it_accepts_writes_again() {
    run(async |cluster| {
        let (host, client) = (list_non_guarantors(cluster, 0)[0], cluster.create_client());
        let list_failing = async || -> Vec<HostIndex> {
            let validators = client.fetch_network_status().await.unwrap().validators;
            let flags = validators
                .into_iter()
                .map(|status| status.unwrap().custody.unwrap().is_disk_failing);
            (0..).zip(flags).filter_map(|(index, is_failing)| is_failing.then_some(index)).collect()
        };
        let fault = Fault { kind: FaultKind::NoSpace, after_operations: 0 };
        cluster.get_host(host).disk.set_fault(Some(fault));
        let packages = certify_series(cluster, 2).await;
        assert_eq!(list_failing().await, [host]);
        cluster.get_host(host).disk.set_fault(None);
        wait_for_shards(cluster, host, &packages, 4).await;
        cluster.wait_slots(1).await;
        assert_eq!(list_failing().await, [0; 0]);
    });
}

#[test]
fn predecessor_that_corrupts_or_withholds_shards_does_not_keep_them_from_its_successor() {
    for is_mute in [false, true] {
        run_until_replacement(3, async |cluster| {
            let packages = certify_series(cluster, 6).await;
            let successor = add_successor(cluster, 2, 100).await;
            cluster.restart(0..6).await;
            cluster.get_host(2).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    if ![kind::COPY_SHARDS, kind::GET_SHARD].contains(&context.kind) {
                        return Some(message);
                    }
                    let mut corrupted = message.to_vec();
                    corrupted[message.len() / 2] ^= 1;
                    (!is_mute).then(|| corrupted.into())
                }));
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
            cluster.restart([successor]).await;
            wait_for_shards(cluster, successor, &packages, 10).await;
        });
    }
}

#[test]
fn successor_is_not_complete_while_its_unreachable_predecessor_may_be_the_last_required_holder() {
    run_until_replacement(2, async |cluster| {
        let packages = certify_series(cluster, 1).await;
        let anchor_end = packages[0].signed.anchor_slot + 1;
        let successor = add_successor(cluster, 2, 100).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        // The restart empties the signers' caches. Hosts 2, 4 and 5 remain as exactly R holders.
        cluster.kill([2]);
        cluster.restart([0, 1, 3, 4, 5]).await;
        [0, 1, 3].into_iter().for_each(|host| cluster.damage_shard(host, &packages[0]));
        cluster.restart([successor]).await;
        cluster.wait_slots(50).await;
        let custody = get_custody(cluster, successor);
        assert_eq!((custody.unsynced_slot_count, custody.unrecoverable_shard_count), (0, 1));
        assert!(!custody.is_complete_before(anchor_end), "{custody:?}");

        cluster.restart([2]).await;
        wait_for_shards(cluster, successor, &packages, 4).await;
        cluster.wait_slots(2).await;
        assert!(get_custody(cluster, successor).is_complete_before(anchor_end));
    });
}

/// Makes `host` reply that it holds every shard.
fn claim_all_shards(cluster: &Cluster, host: HostIndex) {
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        if context.is_initiator || context.kind != kind::CHECK_SHARDS {
            return Some(message);
        }
        let claims: Vec<bool> = codec::decode(&message).unwrap();
        Some(codec::encode(&vec![true; claims.len()]))
    }));
}

/// Distributes a guarantee without shards, and replaces host 2, which lies from the takeover on.
#[test]
fn false_claim_to_the_only_shard_of_a_report_does_not_keep_a_successor_incomplete() {
    run_until_replacement(4, async |cluster| {
        let packages = certify_series(cluster, 1).await;
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let forgery = cluster.forge(&packages[0], RepeatedKey::SegmentsRoot, pair, slot);
        let forgeries = [forgery.withhold_shards()];
        FaultyPeer::start(cluster, 0).distribute(Route::Announcement, &forgeries).await;
        let successor = add_successor(cluster, 2, 100).await;
        cluster.restart((0..6).chain([successor])).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4) - 1).await;
        claim_all_shards(cluster, 2);
        cluster.wait_slots(50).await;
        wait_for_shards(cluster, successor, &packages, 1).await;
        let custody = get_custody(cluster, successor);
        assert!(!custody.is_incomplete() && custody.is_complete_before(slot + 1), "{custody:?}");
        assert_eq!(custody.unrecoverable_shard_count, 1);
    });
}

#[test]
fn validator_becomes_complete_although_liars_claim_shards_of_an_uncertified_report() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        for &host in &others[..cluster.parameters().recovery_threshold() - pair.len()] {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        peer.distribute(Route::Announcement, &[forgery.withhold_shards()]).await;
        drop(peer);
        pair.into_iter().for_each(|host| claim_all_shards(cluster, host));
        cluster.restart(pair).await;
        cluster.wait_slots(80).await;
        let custody = get_custody(cluster, *others.last().unwrap());
        assert!(
            !custody.is_incomplete(),
            "false claims keep the validator incomplete: {custody:?}"
        );
    });
}
