//! A key assures and signs for its index only in its term.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_protocol::{
    Reason, codec,
    messages::{GuaranteeKey, HoldingsRequest, ListPosition, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, Forgery, RepeatedKey};

use crate::{
    ledger::{ask_for_shard, set_ledger_muted},
    support::*,
};

/// Pushes a new report of the current slot to host 0 alone.
async fn push_to_first_host(cluster: &mut Cluster) -> Forgery {
    let core = (0..2).find(|&core| !cluster.get_guarantors(core).contains(&0)).unwrap();
    let (pair, template) = (cluster.get_pair(core), prepare_small(cluster, core));
    let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
    FaultyPeer::start(cluster, pair[0]).push_shard(0, &forgery).await;
    cluster.restart([pair[0]]).await;
    assert!(has_stored_shard(cluster, 0, &forgery.guarantee));
    forgery
}

#[test]
fn replaced_validator_assures_no_report_that_its_successor_may_deny() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let term_end = cluster.parameters().epoch_slots;
        cluster.wait_for_slot(term_end - 1).await;
        let earlier = push_to_first_host(cluster).await;
        cluster.wait_for_slot(term_end).await;
        let later = push_to_first_host(cluster).await;
        assert_eq!(ask_for_shard(cluster, 0, &earlier).await, [true; 2]);
        assert_eq!(ask_for_shard(cluster, 0, &later).await, [false; 2]);
    });
}

/// Hosts 0 to 2 hold a report, so it has a receipt if two others have lied. Host 0 is then replaced.
#[test]
fn denial_of_a_successor_completes_no_slot_while_its_predecessor_is_down() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        let (template, pair, slot) =
            (prepare_small(cluster, 0), cluster.get_pair(0), cluster.get_slot());
        let forgery = cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot);
        cluster.wait_slots(1).await;
        cluster.kill(3..6);
        let peer = FaultyPeer::start(cluster, 3);
        for host in 0..3 {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        drop(peer);
        cluster.wait_for_slot(cluster.parameters().get_settled_slot(slot) + 2).await;
        cluster.kill([0]);
        cluster.restart([3, 4, 5, successor]).await;
        let is_complete = |cluster: &Cluster| {
            [5, successor].into_iter().any(|host| {
                cluster.get_host(host).get_status().unwrap().custody.complete_anchor_end > slot
            })
        };
        assert!(!cluster.wait_until(40, is_complete).await);
        assert!(cluster.observer.get_ledger_state().header().closed_end > slot);

        cluster.restart([0]).await;
        let has_shard =
            |cluster: &Cluster| has_stored_shard(cluster, successor, &forgery.guarantee);
        assert!(cluster.wait_until(40, has_shard).await);
    });
}

/// The authority no longer signs such a record, but an existing schedule may have one.
#[test]
fn key_that_returns_at_another_index_does_not_confirm_its_earlier_shard() {
    let mut config = ClusterConfig { epoch_count: 3, ..ClusterConfig::new(1, 9) };
    config.parameters.epoch_slots = 4;
    run_with(config, async |cluster| {
        let returning = cluster.schedule.get_last_record().roster.validators[0].clone();
        let successor = cluster.replace_validator(0, 1);
        cluster.append_record(100, |roster| roster.validators[1] = returning);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(11).await;
        set_ledger_muted(cluster, cluster.list_hosts(), true);
        let forgery = push_to_first_host(cluster).await;
        assert!(ask_for_shard(cluster, 0, &forgery).await[0]);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        assert!(!ask_for_shard(cluster, 0, &forgery).await[0]);
    });
}

/// The other validators are down, so it cannot regain the shard of its new index.
#[test]
fn key_that_returns_at_another_index_does_not_confirm_its_earlier_shard_of_a_certified_report() {
    let mut config = ClusterConfig { epoch_count: 3, ..ClusterConfig::new(1, 9) };
    config.parameters.epoch_slots = 4;
    run_with(config, async |cluster| {
        let returning = cluster.schedule.get_last_record().roster.validators[0].clone();
        cluster.replace_validator(0, 1);
        cluster.append_record(100, |roster| roster.validators[1] = returning);
        cluster.publish_schedule().await;
        let package = certify_small(cluster, 0).await;
        assert!(cluster.wait_until(4, |cluster| cluster.observer.is_certified(&package)).await);
        cluster.wait_slots(1).await;
        let client = cluster.create_client();
        let key = GuaranteeKey::Report(package.report.hash());
        let guarantee = client.find_guarantee(key).await.unwrap();
        cluster.kill(1..9);
        let check = codec::encode(&ListPosition::from(&guarantee));
        let holdings = codec::encode(&HoldingsRequest::new(&[guarantee]).unwrap());
        for (epoch, expected) in [(2, true), (5, false)] {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch)).await;
            let reply = exchange(client.endpoint(), 0, kind::CHECK_SHARDS, &[&check]).await;
            assert_eq!(codec::decode::<Vec<bool>>(&reply.unwrap()[0]).unwrap(), [expected]);
            let reply = exchange(client.endpoint(), 0, kind::CONFIRM_HOLDINGS, &[&holdings]).await;
            assert_eq!(codec::decode::<bool>(&reply.unwrap()[0]).unwrap(), expected);
        }
    });
}

/// Three retired keys of six and two faulty ones are a quorum, and two retired keys are too few.
#[test]
fn head_that_retired_keys_can_forge_confirms_no_shard_before_the_start_poll() {
    for (retired_count, expected) in [(2, Ok(true)), (3, Err(Reason::NotSynced))] {
        run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
            (0..retired_count).for_each(|index| _ = cluster.replace_validator(index, 1));
            cluster.append_record(100, |_| {});
            cluster.publish_schedule().await;
            let package = certify_small(cluster, 0).await;
            assert!(cluster.wait_until(4, |cluster| cluster.observer.is_certified(&package)).await);
            cluster.wait_slots(1).await;
            cluster.kill(0..6);
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
            cluster.restart([5]).await;
            cluster.wait_slots(2).await;
            let (anchor_slot, report_hash) = (package.signed.anchor_slot, package.report.hash());
            let request = codec::encode(&ListPosition { anchor_slot, report_hash });
            let client = cluster.create_client();
            let reply = exchange(client.endpoint(), 5, kind::CHECK_SHARDS, &[&request]).await;
            let is_held = reply.map(|reply| codec::decode::<Vec<bool>>(&reply[0]).unwrap()[0]);
            assert_eq!(is_held.map_err(|refusal| refusal.reason), expected);
        });
    }
}
