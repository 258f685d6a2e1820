//! Seals admit to history what was certified, and nothing that is late or beyond its quota.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    collections::BTreeSet,
    slice::from_ref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use coreguard_client::Source;
use coreguard_protocol::{
    ChainView, Slot, VerifiedGuarantee, codec,
    messages::{GuaranteeKey, GuaranteeLookup, ListPosition, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, Route,
};
use coreguard_store::{Identity, Store, StoreConfig};
use futures::future::join_all;
use rand::Rng;

use crate::{faulty_third::push_shard, support::*, sync::look_up};

/// `MAX_REPORTS_PER_SLOT * rotation_slots + MAX_REPORT_BURST`.
const QUOTA: usize = 6 * 4 + 24;

/// Replaces the first `retired_count` guarantors of one group. Their keys then sign and list a second
/// report for a certified package. Every current validator is honest.
fn check_late_guarantee_of_retired_keys(retired_count: usize) {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let (group, pair) = (cluster.get_guarantors(0), cluster.get_pair(0));
        let (package, retired) = (certify_small(cluster, 0).await, &group[..retired_count]);
        let mut successors = Vec::new();
        for (index, &validator) in retired.iter().enumerate() {
            let epoch_count = if index + 1 == retired_count { 100 } else { 1 };
            successors.push(cluster.replace_validator(validator, epoch_count));
            cluster.publish_schedule().await;
        }
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;

        let anchor_slot = package.signed.anchor_slot;
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, anchor_slot);
        let peers = Vec::from_iter(retired.iter().map(|&host| FaultyPeer::start(cluster, host)));
        for peer in &peers {
            peer.distribute(Route::Listing, from_ref(&forgery)).await;
        }
        cluster.wait_slots(120).await;

        let client = cluster.create_client();
        let has_receipt = client.collect_receipt(&forgery.guarantee).await.is_ok();
        let read = package.read_back(&client, Source::Shards).await;
        assert!(
            !has_receipt && matches!(read, Ok(true)),
            "late guarantee: has_receipt = {has_receipt}; certified package: read = {read:?}"
        );
    });
}

#[test]
fn control_two_retired_keys_cannot_confirm_a_late_guarantee() {
    check_late_guarantee_of_retired_keys(2);
}

/// Three is V / 3 + 1.
#[test]
fn three_retired_keys_cannot_confirm_a_late_guarantee() {
    check_late_guarantee_of_retired_keys(3);
}

/// The pair pushes a different quota of reports to each of three disjoint pairs of honest validators.
/// With its own two confirmations, each report has V / 3 + 1.
#[test]
fn confirmation_does_not_multiply_the_quota_of_a_guarantor_group() {
    run(async |cluster| {
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let template = prepare_small(cluster, 0);
        let forgeries: Vec<_> = (0..3 * QUOTA)
            .map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot))
            .collect();
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        let honest_hosts = cluster.list_running_hosts();
        for (batch, hosts) in forgeries.chunks(QUOTA).zip(honest_hosts.chunks(2)) {
            for &host in hosts {
                join_all(batch.iter().map(|forgery| push_shard(cluster, &peers[0], host, forgery)))
                    .await;
            }
        }
        for peer in &peers {
            peer.distribute(Route::Listing, &forgeries).await;
        }
        cluster.wait_slots(60).await;

        let client = cluster.create_client();
        let mut shard_counts = vec![0; cluster.hosts.len()];
        for forgery in &forgeries {
            for host in cluster.list_assurers(&client, &forgery.guarantee).await {
                shard_counts[usize::from(host)] += 1;
            }
        }
        // A validator also stores the reports that a quorum has admitted without it.
        let max_count = QUOTA * honest_hosts.len() / (cluster.parameters().quorum() - pair.len());
        assert!(
            shard_counts.iter().all(|&count| count <= max_count),
            "shard_counts = {shard_counts:?}, with QUOTA = {QUOTA} and max_count = {max_count}"
        );
    });
}

/// Host 0 returns after it missed a certified package. A third of the validators claim to be synced
/// and list nothing, and the listings of the others time out.
fn check_backfill_with_empty_listings(validator_count: HostIndex) {
    run_with(ClusterConfig::new(1, validator_count), async |cluster| {
        cluster.kill([0]);
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        let first_faulty_host = validator_count - validator_count / 3;
        let _peers: Vec<_> = (first_faulty_host..validator_count)
            .map(|host| FaultyPeer::start(cluster, host))
            .collect();
        for host in 1..first_faulty_host {
            cluster.stall_replies(host, &[kind::LIST_GUARANTEES, kind::GET_SEAL]);
        }
        cluster.restart([0]).await;
        let has_skipped_package = |cluster: &Cluster| {
            let status = cluster.get_host(0).get_status().unwrap();
            status.custody.is_complete_before(package.signed.anchor_slot + 1)
                && status.store.record_count == 0
        };
        assert!(
            !cluster.wait_until(12, has_skipped_package).await,
            "host 0 lacks the package of slot {} and reports {:?}",
            package.signed.anchor_slot,
            cluster.get_host(0).get_status().unwrap().custody
        );
    });
}

#[test]
fn control_faulty_third_of_39_validators_cannot_make_a_backfill_skip_a_page() {
    check_backfill_with_empty_listings(39);
}

#[test]
fn faulty_third_of_42_validators_cannot_make_a_backfill_skip_a_page() {
    check_backfill_with_empty_listings(42);
}

#[test]
fn validators_that_restart_together_ask_only_a_sample_if_they_missed_nothing() {
    const VALIDATOR_COUNT: HostIndex = 96;
    run_with(ClusterConfig::new(1, VALIDATOR_COUNT), async |cluster| {
        cluster.kill(0..VALIDATOR_COUNT);
        cluster.wait_slots(600).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in &cluster.hosts {
            let request_count = request_count.clone();
            host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
                let is_request = context.kind == kind::GET_SEAL && context.is_initiator;
                request_count.fetch_add(is_request.into(), Ordering::Relaxed);
                Some(message)
            }));
        }
        cluster.restart(0..VALIDATOR_COUNT).await;
        let is_synced = |cluster: &Cluster| {
            cluster
                .hosts
                .iter()
                .all(|host| host.get_status().unwrap().sync.first_synced_anchor == 0)
        };
        assert!(cluster.wait_until(2, is_synced).await);
        let mean_count = request_count.load(Ordering::Relaxed) / usize::from(VALIDATOR_COUNT);
        assert!(mean_count < cluster.parameters().two_thirds(), "mean_count = {mean_count}");
    });
}

/// Makes the disk of `host`, which has no process, say that it has closed the slots before `closed_end`.
fn write_closure(cluster: &Cluster, host: HostIndex, closed_end: Slot, unsure: &[ListPosition]) {
    let (machine, network_id) = (cluster.get_host(host), cluster.schedule.network().id());
    let identity = Identity { network_id, validator_key: machine.get_key().public().to_bytes() };
    let retention_slots = cluster.parameters().retention_slots;
    let config = StoreConfig { directory: "/data".into(), identity, retention_slots };
    let store = Store::open(Arc::new(machine.disk.clone()), config).unwrap();
    let closure = codec::encode(&(closed_end, unsure, Vec::<ListPosition>::new()));
    store.files().write_state("closed-slots", &closure).unwrap();
}

/// Has hosts 4 and 5 list a report of core 0 that nobody else holds, and stops host 3. The others can
/// then decide nothing about that report.
async fn list_undecidable_report(cluster: &mut Cluster) -> (Forgery, [FaultyPeer; 2]) {
    let (template, slot) = (prepare_small(cluster, 0), cluster.get_slot());
    let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, cluster.get_pair(0), slot);
    cluster.kill(0..4);
    cluster.wait_for_slot(cluster.parameters().get_settled_slot(slot) + 1).await;
    let peers = [4, 5].map(|host| FaultyPeer::start(cluster, host));
    for peer in &peers {
        peer.distribute(Route::Listing, from_ref(&forgery)).await;
    }
    (forgery, peers)
}

#[test]
fn full_set_of_unsure_reports_does_not_keep_a_slot_open() {
    /// `MAX_UNSURE_COUNT`.
    const UNSURE_COUNT: u32 = 65_536;
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (forgery, _peers) = list_undecidable_report(cluster).await;
        let anchor_slot = forgery.guarantee.anchor_slot();
        let unsure = BTreeSet::from_iter((0..UNSURE_COUNT).map(|_| ListPosition {
            anchor_slot: anchor_slot - 1,
            report_hash: cluster.rng.random::<[u8; 32]>().into(),
        }));
        write_closure(cluster, 0, anchor_slot, &Vec::from_iter(unsure));
        cluster.restart(0..3).await;
        let is_synced = |cluster: &Cluster| {
            cluster.get_host(0).get_status().unwrap().sync.first_synced_anchor == 0
        };
        assert!(cluster.wait_until(12, is_synced).await);
    });
}

#[test]
fn unsure_report_that_nobody_supplies_leaves_other_report_hashes_unknown() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (forgery, _peers) = list_undecidable_report(cluster).await;
        cluster.restart(0..3).await;
        cluster.wait_slots(8).await;
        // After a restart, the guarantee must be fetched again.
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::FIND_GUARANTEES || !context.is_initiator).then_some(message)
        }));
        cluster.restart([0]).await;
        cluster.wait_slots(4).await;
        for (report_hash, expected) in [
            (forgery.guarantee.report_hash(), GuaranteeLookup::NotSynced),
            ([1; 32].into(), GuaranteeLookup::Unknown),
        ] {
            let key = codec::encode(&GuaranteeKey::Report(report_hash));
            assert_eq!(look_up(cluster, 0, &key).await, expected);
        }
    });
}

/// They agree with each other, and so answer each other sooner than the holders do.
#[test]
fn sweep_restores_what_a_third_of_the_validators_lost_from_closed_slots() {
    run(async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(30).await;
        for host in 0..3 {
            cluster.wipe_disk(host);
            write_closure(cluster, host, packages[0].signed.anchor_slot + 1, &[]);
        }
        cluster.restart(0..3).await;
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, 8).await;
        }
    });
}

/// Four of nine hold the report and four have excluded it, as liars can leave them.
#[test]
fn report_that_splits_the_validators_stays_unsure_and_keeps_no_history_incomplete() {
    run(async |cluster| {
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot);
        let peer = FaultyPeer::start(cluster, 8);
        cluster.kill(4..8);
        peer.distribute(Route::Push, from_ref(&forgery)).await;
        drop(peer);
        cluster.wait_slots(30).await;
        (4..8).for_each(|host| write_closure(cluster, host, slot + 1, &[]));
        cluster.restart(4..9).await;
        cluster.wait_slots(12).await;

        let key = codec::encode(&GuaranteeKey::Report(forgery.guarantee.report_hash()));
        assert_eq!(look_up(cluster, 8, &key).await, GuaranteeLookup::NotSynced);
        assert_eq!(cluster.get_host(8).get_status().unwrap().custody.unsynced_slot_count, 0);
    });
}

/// Four of nine hold the report, which three liars could have certified, and four are at its quota.
async fn create_report_beyond_the_quota(cluster: &mut Cluster) -> VerifiedGuarantee {
    let (template, pair, slot) =
        (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
    let forgeries = Vec::from_iter(
        (0..=QUOTA).map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
    );
    let peer = FaultyPeer::start(cluster, 8);
    let pushes = (0..8).flat_map(|host| {
        let batch = if host < 4 { &forgeries[..1] } else { &forgeries[1..] };
        batch.iter().map(move |forgery| (host, forgery))
    });
    join_all(pushes.map(|(host, forgery)| push_shard(cluster, &peer, host, forgery))).await;
    drop(peer);
    cluster.restart([8]).await;
    cluster.wait_slots(40).await;
    forgeries[0].guarantee.clone()
}

#[test]
#[should_panic(expected = "the history stays incomplete")]
fn history_becomes_complete_after_a_group_has_exceeded_its_quota() {
    run(async |cluster| {
        create_report_beyond_the_quota(cluster).await;
        let custody = cluster.get_host(4).get_status().unwrap().custody;
        assert_eq!(custody.unsynced_slot_count, 0, "the history stays incomplete");
    });
}

#[test]
fn report_beyond_the_quota_that_may_be_certified_keeps_the_history_incomplete() {
    run(async |cluster| {
        let (slot, guarantee) = (cluster.get_slot(), create_report_beyond_the_quota(cluster).await);
        let key = codec::encode(&GuaranteeKey::Report(guarantee.report_hash()));
        assert_eq!(look_up(cluster, 4, &key).await, GuaranteeLookup::NotSynced);
        let custody = cluster.get_host(4).get_status().unwrap().custody;
        assert_eq!((custody.unsynced_slot_count, custody.complete_anchor_end), (1, slot));
    });
}

/// Two thirds answer, of which one holds the package, so the others close its slot as unsure.
#[test]
fn unsure_validators_call_only_other_packages_unknown() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.kill([0]);
        let (package, unsent) = (certify_small(cluster, 0).await, prepare_small(cluster, 1));
        cluster.wait_slots(30).await;
        cluster.kill([5]);
        [1, 2].into_iter().for_each(|host| cluster.wipe_disk(host));
        start_with_quorum(cluster, 0..3, 4).await;
        cluster.wait_slots(4).await;
        for host in 0..3 {
            let lookup = look_up(cluster, host, &encode_key(&package)).await;
            assert_eq!(lookup, GuaranteeLookup::NotSynced);
            assert_eq!(
                look_up(cluster, host, &encode_key(&unsent)).await,
                GuaranteeLookup::Unknown
            );
        }
        cluster.get_host(4).behavior.lock().rewrite = None;
        cluster.restart([4, 5]).await;
        wait_for_shards(cluster, 0, &[package], 12).await;
    });
}

/// Each of two quotas of reports has five holders of nine, two of them faulty. A successor with an
/// unused quota makes that two thirds, which lifts the quota of all others.
fn check_quota_with_five_holders(has_successor: bool) {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let mut hosts = Vec::from_iter(cluster.list_hosts().filter(|host| !pair.contains(host)));
        if has_successor {
            let successor = cluster.replace_validator(hosts[6], 100);
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
        }
        let forgeries = Vec::from_iter(
            (0..3 * QUOTA).map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
        );
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        for (batch, hosts) in forgeries.chunks(QUOTA).zip(hosts.chunks(3)) {
            for &host in hosts {
                join_all(batch.iter().map(|forgery| push_shard(cluster, &peers[0], host, forgery)))
                    .await;
            }
        }
        for peer in &peers {
            peer.distribute(Route::Listing, &forgeries).await;
        }
        cluster.wait_slots(60).await;

        let (client, mut shard_counts) = (cluster.create_client(), vec![0; cluster.hosts.len()]);
        for forgery in &forgeries {
            for host in cluster.list_assurers(&client, &forgery.guarantee).await {
                shard_counts[usize::from(host)] += 1;
            }
        }
        hosts.retain(|&host| shard_counts[usize::from(host)] > QUOTA);
        assert!(hosts.is_empty(), "the quota is exceeded: shard_counts = {shard_counts:?}");
    });
}

#[test]
fn reports_just_below_two_thirds_stay_within_the_quota() {
    check_quota_with_five_holders(false);
}

#[test]
#[should_panic(expected = "the quota is exceeded")]
fn replacement_does_not_multiply_the_quota_of_a_guarantor_group() {
    check_quota_with_five_holders(true);
}

/// One group uses its quota, and the next signs one more report with the same anchor. Three of six
/// validators hold that report.
#[test]
fn report_of_a_later_group_does_not_count_against_the_quota_of_its_anchors_rotation() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let forgeries = Vec::from_iter(
            (0..QUOTA).map(|_| cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, slot)),
        );
        let peer = FaultyPeer::start(cluster, pair[0]);
        peer.distribute(Route::Push, &forgeries).await;
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_for_slot(cluster.parameters().get_rotation(slot).end).await;
        let (group, others) = (cluster.get_guarantors(0), list_non_guarantors(cluster, 0));
        let lead = *group.iter().find(|&&host| host != pair[0]).unwrap();
        cluster.kill(others.clone());
        submit_to(&cluster.create_client(), lead, &package.signed).await.unwrap_err();
        cluster.wait_slots(30).await;
        assert!(cluster.has_shards(lead, from_ref(&package)));
        cluster.restart(others.clone()).await;
        for host in others {
            wait_for_shards(cluster, host, from_ref(&package), 30).await;
        }
    });
}
