//! A replaced validator is told to stop only when that loses nothing.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::slice::from_ref;

use coreguard_client::{Client, Source, Verdict};
use coreguard_protocol::{
    AddressAnnouncement, ChainView, CoreBudget, EpochIndex, Signature, Slot, codec,
    messages::{HandoverReply, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, Route, TestPackage,
};

use crate::support::*;

const PREDECESSOR: HostIndex = 2;

/// Returns what `status` says of the first replaced validator.
async fn fetch_may_stop(client: &Client) -> bool {
    client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop
}

/// Starts the hosts that `run_replacement` leaves down, and returns a client that has seen `may_stop`.
async fn complete_handover(cluster: &mut Cluster, successor: HostIndex) -> Client {
    let client = cluster.create_client();
    cluster.restart([5, successor]).await;
    cluster.wait_slots(4).await;
    assert!(fetch_may_stop(&client).await);
    client
}

/// Runs `scenario` on six validators, of which hosts 0 to 4 hold a settled package and host 5 is
/// down. It receives the successor of `PREDECESSOR`, whose epoch has begun and which has not started.
fn run_replacement(scenario: impl AsyncFnOnce(&mut Cluster, &TestPackage, HostIndex)) {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        cluster.kill([5]);
        let package = certify_small(cluster, 0).await;
        let successor = cluster.replace_validator(PREDECESSOR, 100);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        // This empties the signers' caches.
        cluster.restart(0..5).await;
        scenario(cluster, &package, successor).await;

        // The operator guide's procedure.
        let client = cluster.create_client();
        let mut may_stop = false;
        for _ in 0..60 {
            may_stop = fetch_may_stop(&client).await;
            if may_stop {
                break;
            }
            cluster.wait_slots(1).await;
        }
        assert!(may_stop, "the handover did not finish in 60 slots");
        assert!(cluster.has_shards(PREDECESSOR, from_ref(&package)));
        let has_shard = cluster.has_shards(successor, from_ref(&package));
        cluster.kill([PREDECESSOR]);
        cluster.wait_slots(100).await;
        let read = package.read_back(&cluster.create_client(), Source::Shards).await;
        assert!(
            has_shard && matches!(read, Ok(true)),
            "may_stop was true with has_shard = {has_shard}; 100 slots later, read = {read:?}"
        );
    });
}

/// Two assurers lose their shards, which is P2's bound. The predecessor is one of the R other
/// holders, and is down for the successor's first `outage_slots`.
fn check_handover_with_predecessor_outage(outage_slots: Slot) {
    run_replacement(async |cluster, package, successor| {
        cluster.kill([PREDECESSOR]);
        for host in [0, 1] {
            cluster.damage_shard(host, package);
        }
        cluster.restart([5, successor]).await;
        cluster.wait_slots(outage_slots).await;
        cluster.restart([PREDECESSOR]).await;
    });
}

#[test]
fn control_replaced_validator_may_stop_after_an_immediate_restart() {
    check_handover_with_predecessor_outage(0);
}

#[test]
fn replaced_validator_may_not_stop_because_it_was_temporarily_down() {
    check_handover_with_predecessor_outage(10);
}

/// Two assurers lose their disks, which is P2's bound. The predecessor is always up, and one of the
/// two other holders does not answer `HISTORY_KINDS` for the successor's first `stall_slots`.
fn check_handover_with_slow_confirmation(stall_slots: Slot) {
    run_replacement(async |cluster, _, successor| {
        cluster.stall_replies(4, HISTORY_KINDS);
        for host in [0, 1] {
            cluster.wipe_disk(host);
        }
        cluster.restart([0, 1, 5, successor]).await;
        cluster.wait_slots(stall_slots).await;
        cluster.get_host(4).behavior.lock().rewrite = None;
    });
}

#[test]
fn control_replaced_validator_may_stop_after_a_timely_confirmation() {
    check_handover_with_slow_confirmation(0);
}

#[test]
fn replaced_validator_may_not_stop_because_one_confirmation_timed_out() {
    check_handover_with_slow_confirmation(3);
}

#[test]
fn replaced_validator_needs_a_valid_signature_of_a_successor_that_has_the_shards_now() {
    run_replacement(async |cluster, package, successor| {
        let client = complete_handover(cluster, successor).await;

        cluster.get_host(successor).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let forged = codec::encode(&HandoverReply::Signed(Signature([1; 64].into())));
            Some(if context.kind == kind::CONFIRM_HANDOVER { forged } else { message })
        }));
        assert!(!fetch_may_stop(&client).await);

        // Without its requests, the empty disk stays empty.
        cluster.wipe_disk(successor);
        cluster.get_host(successor).behavior.lock().rewrite =
            Some(Box::new(|context, message| (!is_shard_kind(context.kind)).then_some(message)));
        cluster.restart([successor]).await;
        cluster.wait_slots(4).await;
        assert!(
            !cluster.has_shards(successor, &[cluster.observer.register(package.signed.clone())])
        );
        assert!(!fetch_may_stop(&client).await);
        cluster.get_host(successor).behavior.lock().rewrite = None;
    });
}

#[test]
fn shard_of_a_dropped_report_does_not_keep_a_replaced_validator() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let (package, predecessor) =
            (certify_small(cluster, 0).await, list_non_guarantors(cluster, 0)[0]);
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, slot);
        let successor = cluster.replace_validator(predecessor, 100);
        cluster.publish_schedule().await;
        // No other validator copies a guarantee of a slot that is this old.
        cluster.wait_slots(6).await;
        FaultyPeer::start(cluster, pair[0]).push_shard(predecessor, &forgery).await.unwrap();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        cluster.restart([pair[0], successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;

        let client = cluster.create_client();
        assert_eq!(
            cluster
                .list_assurers(&client, &forgery.guarantee)
                .await
                .iter()
                .find(|&&host| host == successor),
            None
        );
        assert!(fetch_may_stop(&client).await);
    });
}

#[test]
fn group_that_exceeds_its_quota_does_not_keep_a_replaced_validator() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 9) }, async |cluster| {
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let hosts = Vec::from_iter(cluster.list_hosts().filter(|host| !pair.contains(host)));
        let successor = cluster.replace_validator(hosts[0], 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let quota = CoreBudget::find(&*cluster.schedule, slot)
            .unwrap()
            .get_group_report_limit(&cluster.parameters().get_rotation(slot));
        let forgeries = Vec::from_iter(
            (0..3 * quota).map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot)),
        );
        // Each report has two holders. The pair claims it too and does not vote, so it stays pending.
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        for (batch, hosts) in forgeries.chunks(quota).zip(hosts.chunks(2)) {
            for (&host, forgery) in
                hosts.iter().flat_map(|host| batch.iter().map(move |each| (host, each)))
            {
                peers[0].push_shard(host, forgery).await.unwrap();
            }
        }
        for peer in &peers {
            peer.distribute(Route::Listing, &forgeries).await;
        }
        cluster.wait_slots(80).await;
        let (client, guarantee) = (cluster.create_client(), &forgeries[0].guarantee);
        let verdict = client.fetch_verdict(0, slot, guarantee.package_hash()).await;
        assert_eq!(verdict.unwrap(), Verdict::Pending);
        assert!(fetch_may_stop(&client).await);
    });
}

/// A pair pushes a report in `epoch` whose shards are not one encoding, so that only the predecessor
/// can supply the successor's. The predecessor is down for the successor's first `outage_slots`.
fn check_handover_of_invalid_encoding(epoch: EpochIndex, outage_slots: Slot) {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = cluster.replace_validator(PREDECESSOR, 100);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch) + 1).await;
        let pair = [0, 1].map(|core| cluster.get_pair(core)).into_iter();
        let pair = pair
            .min_by_key(|pair| pair.iter().any(|host| [PREDECESSOR, successor].contains(host)))
            .unwrap();
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        for host in (0..6).filter(|&host| host != pair[0]) {
            let is_assured = peer.push_shard(host, &forgery).await.is_some();
            assert_eq!(is_assured, cluster.get_holder(host, cluster.get_slot()) == host);
            assert!(has_stored_shard(cluster, host, &forgery.guarantee));
        }
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        cluster.kill([PREDECESSOR]);
        cluster.restart([successor]).await;
        cluster.wait_slots(outage_slots).await;
        cluster.restart([PREDECESSOR]).await;
        cluster.wait_slots(10).await;

        let client = cluster.create_client();
        assert!(has_stored_shard(cluster, successor, &forgery.guarantee));
        assert!(fetch_may_stop(&client).await);
    });
}

/// Found by seed 6536 of the random simulation.
#[test]
fn successor_copies_a_shard_that_its_predecessor_stored_after_its_last_epoch() {
    check_handover_of_invalid_encoding(2, 0);
}

#[test]
fn successor_copies_a_shard_whose_reconstruction_has_failed() {
    check_handover_of_invalid_encoding(1, 10);
}

/// Found by seed 743 of the random simulation. The successor, the two empty disks and host 5 are two
/// thirds, and none of them has heard of the package.
#[test]
fn successor_of_a_silent_holder_does_not_help_to_close_a_slot() {
    run_replacement(async |cluster, package, successor| {
        cluster.kill([PREDECESSOR]);
        for host in [3, 4] {
            cluster.stall_replies(host, HISTORY_KINDS);
        }
        [0, 1].into_iter().for_each(|host| cluster.wipe_disk(host));
        cluster.restart([0, 1, 5, successor]).await;
        cluster.wait_slots(10).await;
        [3, 4].into_iter().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        cluster.restart([PREDECESSOR]).await;
        wait_for_shards(cluster, 5, &[cluster.observer.register(package.signed.clone())], 60).await;
    });
}

#[test]
fn earlier_pass_does_not_release_a_validator_whose_successor_is_down() {
    run_replacement(async |cluster, _, successor| {
        let client = complete_handover(cluster, successor).await;

        cluster.kill([successor]);
        cluster.wipe_disk(successor);
        assert!(!fetch_may_stop(&client).await);
        cluster.restart([successor]).await;
    });
}

#[test]
fn signature_of_one_successor_does_not_renew_the_earlier_pass_of_another() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        // `PREDECESSOR` holds index 2, and then index 3.
        let entry = cluster.schedule.get_last_record().roster.validators[2].clone();
        let first_successor = cluster.replace_validator(2, 1);
        cluster.append_record(1, |roster| roster.validators[3] = entry);
        let second_successor = cluster.replace_validator(3, 100);
        cluster.publish_schedule().await;
        cluster.restart([first_successor, second_successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
        let (client, key) =
            (cluster.create_client(), cluster.get_host(PREDECESSOR).get_key().public());
        let may_stop = async || {
            let replaced = client.fetch_network_status().await.unwrap().replaced_validators;
            replaced.iter().any(|each| each.tenure.holder.ed25519 == key && each.may_stop)
        };
        assert!(may_stop().await);

        cluster.kill([second_successor]);
        cluster.wipe_disk(second_successor);
        assert!(!may_stop().await);
    });
}

#[test]
fn clock_that_is_ahead_does_not_release_a_validator_that_can_still_gain_shards() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(PREDECESSOR, 100);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        cluster.restart([successor]).await;
        cluster.wait_slots(1).await;
        let client = cluster.create_client();
        assert!(!fetch_may_stop(&client).await);

        let epoch_duration =
            cluster.parameters().slot_duration() * cluster.parameters().epoch_slots;
        cluster.get_host(PREDECESSOR).set_clock_offset(epoch_duration.as_millis() as i64);
        assert!(!fetch_may_stop(&client).await);
    });
}

#[test]
fn address_of_a_replaced_validator_spreads_while_it_may_hold_shards() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(PREDECESSOR, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        let (network_id, key) =
            (cluster.schedule.network().id(), cluster.get_host(PREDECESSOR).get_key());
        let announcement = AddressAnnouncement::sign(&network_id, &key, 1, None);
        let request = codec::encode(&(Some(announcement), Some([0_u8; 32])));
        let client = cluster.create_client();
        let reply =
            exchange(client.endpoint(), successor, kind::EXCHANGE_ADDRESSES, &[&request]).await;
        let known: Vec<AddressAnnouncement> = codec::decode(&reply.unwrap().concat()).unwrap();
        assert_eq!(Vec::from_iter(known.iter().map(|each| each.key)), [key.public()]);
    });
}
