//! A validator admits to its history what was certified, and nothing that is late or beyond its quota.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    ops::Range,
    slice::from_ref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use coreguard_client::Source;
use coreguard_ledger::Event;
use coreguard_protocol::{
    Assurance, Certificate, ChainView, Reason, Slot, VerifiedGuarantee, VerifiedReceipt, codec,
    messages::{GuaranteeKey, GuaranteeLookup, ListResponse, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, Route,
};
use coreguard_store::FileSystem;
use futures::future::join_all;
use tokio::time::timeout;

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

/// Returns how many of `forgeries` have a shard on the disk of each of `hosts`.
fn count_stored_shards(
    cluster: &Cluster,
    hosts: &[HostIndex],
    forgeries: &[Forgery],
) -> Vec<usize> {
    let count_shards = |&host: &HostIndex| {
        forgeries.iter().filter(|each| has_stored_shard(cluster, host, &each.guarantee)).count()
    };
    hosts.iter().map(count_shards).collect()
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

        assert_eq!(count_stored_shards(cluster, &honest_hosts, &forgeries), [QUOTA; 7]);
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
            cluster.stall_replies(host, &[kind::LIST_GUARANTEES, kind::LEDGER]);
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
    const SYNC_KINDS: [u8; 3] = [kind::LIST_GUARANTEES, kind::CHECK_SHARDS, kind::FIND_GUARANTEES];
    run_with(ClusterConfig::new(1, VALIDATOR_COUNT), async |cluster| {
        cluster.kill(0..VALIDATOR_COUNT);
        cluster.wait_slots(600).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in &cluster.hosts {
            let request_count = request_count.clone();
            host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
                let is_request = SYNC_KINDS.contains(&context.kind) && context.is_initiator;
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

/// Two of six list a late report that nobody else holds, and a third validator is down.
#[test]
fn report_that_only_liars_list_leaves_other_report_hashes_unknown() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (template, slot) = (prepare_small(cluster, 0), cluster.get_slot());
        let forgery =
            cluster.forge(&template, RepeatedKey::SegmentsRoot, cluster.get_pair(0), slot);
        cluster.kill(0..4);
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(slot) + 1).await;
        let peers = [4, 5].map(|host| FaultyPeer::start(cluster, host));
        for peer in &peers {
            peer.distribute(Route::Listing, from_ref(&forgery)).await;
        }
        for _ in 0..2 {
            cluster.restart(0..3).await;
            cluster.wait_slots(4).await;
            for (report_hash, expected) in [
                (forgery.guarantee.report_hash(), GuaranteeLookup::NotSynced),
                ([1; 32].into(), GuaranteeLookup::Unknown),
            ] {
                let key = codec::encode(&GuaranteeKey::Report(report_hash));
                assert_eq!(look_up(cluster, 0, &key).await, expected);
            }
        }
    });
}

/// The value of `state/custody-cursor`, without the checkpoint.
type SavedCursor = (Vec<(u64, Vec<Range<u64>>, Option<(u64, Event)>)>, Slot);

/// Removes the records of `hosts`, but keeps their cursors with checkpoints that show no loss.
async fn lose_records(cluster: &mut Cluster, hosts: Range<HostIndex>, edit: fn(&mut SavedCursor)) {
    cluster.kill(hosts.clone());
    cluster.wait_slots(1).await;
    for host in hosts {
        let saved = cluster.open_store(host).files().read_state("custody-cursor").unwrap().unwrap();
        let (mut cursor, _): (SavedCursor, Vec<u8>) = codec::decode(&saved).unwrap();
        edit(&mut cursor);
        let disk = cluster.get_host(host).disk.snapshot();
        for (path, _) in disk.list_files() {
            if path.starts_with("/data/sections") || path.starts_with("/data/index") {
                disk.remove(&path).unwrap();
            }
        }
        cluster.replace_disk(host, disk);
        let store = cluster.open_store(host);
        let value = codec::encode(&(cursor, store.encode_checkpoint().unwrap()));
        store.files().write_state("custody-cursor", &value).unwrap();
    }
}

#[test]
fn sweep_restores_what_a_third_of_the_validators_lost_unnoticed() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        lose_records(cluster, 0..3, |_| {}).await;
        cluster.restart(0..3).await;
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, 8).await;
        }
    });
}

#[test]
fn validators_whose_cursors_are_of_another_branch_are_complete_only_with_every_shard() {
    run(async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        lose_records(cluster, 0..3, |cursor| cursor.0[0].2.as_mut().unwrap().1.time_ms += 1).await;
        cluster.restart(0..3).await;
        for host in 0..3 {
            let slot = packages[0].signed.anchor_slot;
            let is_complete = |cluster: &Cluster| {
                cluster.get_host(host).get_status().unwrap().custody.is_complete_before(slot + 1)
            };
            assert!(cluster.wait_until(8, is_complete).await);
            assert!(cluster.has_shards(host, &packages[..1]), "host {host} lacks its shard");
        }
    });
}

/// Every peer calls itself synced and lists nothing, as other returning validators may.
#[test]
fn returning_validators_regain_certified_packages_that_no_peer_lists() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        cluster.kill(0..3);
        let packages = certify_series(cluster, 8).await;
        for host in &cluster.hosts {
            host.behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_listing = context.kind == kind::LIST_GUARANTEES && !context.is_initiator;
                let empty = ListResponse { is_synced: true, entries: Vec::new() };
                Some(if is_listing { codec::encode(&empty) } else { message })
            }));
        }
        cluster.wait_slots(8).await;
        cluster.restart(0..3).await;
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, 2).await;
        }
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
fn history_becomes_complete_after_a_group_has_exceeded_its_quota() {
    run(async |cluster| {
        let slot = create_report_beyond_the_quota(cluster).await.anchor_slot();
        let custody = cluster.get_host(4).get_status().unwrap().custody;
        assert!(!custody.is_incomplete() && custody.is_complete_before(slot + 1), "{custody:?}");
    });
}

#[test]
fn report_beyond_the_quota_that_may_have_a_receipt_is_not_called_unknown() {
    run(async |cluster| {
        let guarantee = create_report_beyond_the_quota(cluster).await;
        let key = codec::encode(&GuaranteeKey::Report(guarantee.report_hash()));
        for _ in 0..2 {
            assert_eq!(look_up(cluster, 4, &key).await, GuaranteeLookup::NotSynced);
            cluster.restart([4]).await;
            cluster.wait_slots(2).await;
        }
    });
}

/// A pair fills its quota on two validators, and gives a package its receipt without them. It then stops.
#[test]
fn receipt_lifts_the_quota_so_that_its_package_is_certified() {
    run(async |cluster| {
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        // Unlike the other kinds of forgery, its shards can be rebuilt.
        let forge = |_| cluster.forge(&template, RepeatedKey::ErasureRoot, pair, slot);
        let forgeries = Vec::from_iter((0..=QUOTA).map(forge));
        let (forgery, fillers) = forgeries.split_first().unwrap();
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        let hosts = cluster.list_running_hosts();
        let (full_hosts, holders) = hosts.split_at(2);
        for &host in full_hosts {
            join_all(fillers.iter().map(|filler| push_shard(cluster, &peers[0], host, filler)))
                .await;
        }
        let guarantee = &forgery.guarantee;
        let mut assurances = Vec::from_iter(pair.map(|host| {
            let key = cluster.get_host(host).get_key();
            Assurance::sign(cluster.schedule.network(), guarantee, host, &key)
        }));
        for &host in holders {
            let reply = peers[0].push_shard(host, forgery).await.unwrap();
            assurances.push(codec::decode(&reply).unwrap());
        }
        assurances.sort_by_key(|assurance| assurance.validator);
        drop(peers);
        cluster.wait_slots(30).await;

        let (client, epoch) = (cluster.create_client(), cluster.parameters().get_epoch_index(slot));
        let certificate = Certificate { epoch, assurances };
        let (mut short, mut altered) = (certificate.clone(), certificate.clone());
        short.assurances.pop();
        altered.assurances[0].signature = altered.assurances[1].signature;
        for invalid in [short, altered] {
            let offer = codec::encode(&(guarantee.guarantee().clone(), invalid));
            let messages: [&[u8]; 1] = [&offer];
            let reply = exchange(client.endpoint(), full_hosts[0], kind::OFFER_RECEIPT, &messages);
            expect_refusal(Reason::Malformed, reply).await;
        }
        // Leaders list a pending report again every 16 blocks.
        let max_wait = cluster.parameters().slot_duration() * 30;
        let wait_for_proof = || timeout(max_wait, client.wait_for_finality_proof(guarantee));
        assert!(wait_for_proof().await.is_err(), "five holders alone must not lift the quota");

        let receipt =
            VerifiedReceipt::new(&cluster.schedule, guarantee.clone(), certificate).unwrap();
        client.offer_receipt_during(&receipt, wait_for_proof()).await.unwrap().unwrap();
    });
}

/// Each of two quotas of reports has five holders of nine, two of them faulty. A successor with an
/// unused quota makes that two thirds.
fn check_quota_with_five_holders(has_successor: bool) {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let hosts = Vec::from_iter(cluster.list_hosts().filter(|host| !pair.contains(host)));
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

        assert_eq!(count_stored_shards(cluster, &hosts, &forgeries), [QUOTA; 7]);
        if has_successor {
            // It also takes over the last batch, which only its predecessor has.
            let counts = count_stored_shards(cluster, &[9], &forgeries[..2 * QUOTA]);
            assert!((1..=QUOTA).contains(&counts[0]), "the successor stores {counts:?}");
        }
    });
}

#[test]
fn reports_just_below_two_thirds_stay_within_the_quota() {
    check_quota_with_five_holders(false);
}

#[test]
fn replacement_does_not_multiply_the_quota_of_a_guarantor_group() {
    check_quota_with_five_holders(true);
}

/// In `epoch`, a pair pushes a different quota of reports to each other host. Host 6 takes over from host 0
/// in epoch 1.
fn check_quotas_of_one_index(epoch: u32, expected_counts: [usize; 2]) {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch) + 8).await;
        let core = (0..2).find(|&core| !cluster.get_guarantors(core).contains(&0)).unwrap();
        let (template, pair, slot) =
            (prepare_small(cluster, core), cluster.get_pair(core), cluster.get_slot());
        let (peers, mut forgeries) =
            (pair.map(|host| FaultyPeer::start(cluster, host)), Vec::new());
        for host in cluster.list_running_hosts() {
            let batch = Vec::from_iter(
                (0..QUOTA).map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
            );
            join_all(batch.iter().map(|forgery| peers[0].push_shard(host, forgery))).await;
            forgeries.extend(batch);
        }
        for peer in &peers {
            peer.distribute(Route::Listing, &forgeries).await;
        }
        cluster.wait_slots(40).await;
        for (host, expected) in [0, successor].into_iter().zip(expected_counts) {
            let reports = forgeries.iter().map(|forgery| forgery.guarantee.report_hash());
            assert_eq!(cluster.select_stored(host, reports).len(), expected, "host {host}");
        }
    });
}

#[test]
fn successor_inherits_a_quota_and_its_predecessor_does_not() {
    check_quotas_of_one_index(0, [QUOTA, 2 * QUOTA]);
}

#[test]
fn successor_inherits_no_quota_of_its_own_term() {
    check_quotas_of_one_index(1, [QUOTA; 2]);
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
