//! A report on which validators disagree neither blocks a replacement nor changes its outcome in one.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc, time::Duration};

use coreguard_client::{SubmitError, SubmitOptions, Verdict};
use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    Slot, codec,
    messages::{GuaranteeKey, MAX_REQUESTED_POSITIONS, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, Route, TestPackage,
};

use crate::support::*;

/// Returns six validators whose first record ends at `takeover_slot`.
fn create_config(takeover_slot: Slot) -> ClusterConfig {
    ClusterConfig { epoch_count: takeover_slot / 12, ..ClusterConfig::new(1, 6) }
}

pub async fn is_assured_by(cluster: &mut Cluster, host: HostIndex, package: &TestPackage) -> bool {
    let (client, request) = (cluster.create_client(), codec::encode(&package.report.hash()));
    exchange(client.endpoint(), host, kind::GET_ASSURANCE, &[&request]).await.is_ok()
}

pub async fn expect_expiry(cluster: &mut Cluster, package: &TestPackage) {
    let options = SubmitOptions { timeout: Duration::from_secs(300), ..Default::default() };
    let result = cluster.create_client().submit(&package.signed, options).await;
    assert!(matches!(result, Err(SubmitError::Expired(_))), "{result:?}");
}

/// Declares the first holder of the index of `successor` lost.
pub fn declare_predecessor_lost(cluster: &mut Cluster, successor: HostIndex) {
    let key = cluster.get_host(cluster.get_host(successor).validator).get_key().public();
    cluster.hosts[usize::from(successor)].settings.lost_predecessor = Some(key);
}

/// Leaves a package with three holders, which it returns. The three other validators first run
/// with only `detached_count` holders, on empty disks. With two, they exclude the package.
async fn create_split_report(
    cluster: &mut Cluster,
    detached_count: usize,
) -> (Arc<TestPackage>, [HostIndex; 3]) {
    let (package, holders) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
    let others = list_non_guarantors(cluster, 0);
    cluster.kill(others.clone());
    submit_to(&cluster.create_client(), holders[0], &package.signed).await.unwrap_err();
    cluster.kill(holders);
    cluster.wait_slots(30).await;
    let (detached, disks) =
        (&holders[..detached_count], holders.map(|host| cluster.get_host(host).disk.clone()));
    detached.iter().for_each(|&host| cluster.wipe_disk(host));
    cluster.restart(others.iter().chain(detached).copied()).await;
    cluster.wait_slots(12).await;
    detached.iter().zip(disks).for_each(|(&host, disk)| cluster.replace_disk(host, disk));
    cluster.restart(holders).await;
    cluster.wait_slots(12).await;
    (package, holders)
}

#[test]
fn successor_takes_over_the_shard_of_an_undecided_report_and_does_not_assure_it() {
    run_with(create_config(120), async |cluster| {
        // Three of six hold shards that are not one encoding, so no repair decides the report.
        let (package, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        let (peer, holders) =
            (FaultyPeer::start(cluster, pair[0]), list_non_guarantors(cluster, 0));
        for &host in &holders {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        drop(peer);
        let successor = cluster.replace_validator(holders[1], 100);
        cluster.restart([pair[0]]).await;
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(146).await;
        let (client, guarantee) = (cluster.create_client(), &forgery.guarantee);
        assert!(client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop);
        assert!(has_stored_shard(cluster, successor, guarantee));

        cluster.kill([holders[1]]);
        cluster.restart([successor]).await;
        cluster.wait_slots(20).await;
        assert!(!cluster.list_assurers(&client, guarantee).await.contains(&successor));
        let verdict = client.fetch_verdict(0, guarantee.anchor_slot(), guarantee.package_hash());
        assert_eq!(verdict.await.unwrap(), Verdict::Pending);
    });
}

/// Lets a package expire whose guarantee all validators had, and replaces a validator at slot 120.
/// Two faulty guarantors and one honest validator then list the report, and the predecessor is down.
fn check_successor_of_silent_predecessor(has_guarantee_early: bool) {
    let mut config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) };
    config.parameters.epoch_slots = 120;
    run_with(config, async |cluster| {
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let (predecessor, holder) = (others[0], others[1]);
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let successor = cluster.replace_validator(predecessor, 10);
        cluster.publish_schedule().await;
        cluster.restart(has_guarantee_early.then_some(successor)).await;
        let peer = FaultyPeer::start(cluster, pair[0]);
        cluster.wait_slots(2).await;
        let forgery = Forgery { guarantee, shards: None };
        peer.distribute(Route::Announcement, from_ref(&forgery)).await;
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_slots(32).await;
        cluster.kill([successor, holder]);
        expect_expiry(cluster, &package).await;

        cluster.wait_for_slot(if has_guarantee_early { 116 } else { 122 }).await;
        cluster.kill([predecessor]);
        let (code, bundle) = (cluster.parameters().code(), package.bundle.encoded());
        let shards = Some(Arc::new(EncodedPackage::encode(code, bundle, &package.exports)));
        let forgery = Forgery { shards, ..forgery };
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        for peer in &peers {
            peer.distribute(Route::Listing, from_ref(&forgery)).await;
        }
        cluster.restart([holder, successor]).await;
        for slot in [140, 160] {
            cluster.wait_for_slot(slot).await;
            assert!(!is_assured_by(cluster, successor, &package).await, "assured in slot {slot}");
            cluster.restart([successor]).await;
        }
    });
}

#[test]
fn successor_of_a_silent_validator_assures_no_expired_report_that_it_already_holds() {
    check_successor_of_silent_predecessor(true);
}

#[test]
fn successor_assures_no_expired_report_that_it_learns_of_after_its_takeover() {
    check_successor_of_silent_predecessor(false);
}

#[test]
fn replaced_validators_on_empty_disks_deny_no_package() {
    run_with(create_config(24), async |cluster| {
        let package = certify_small(cluster, 0).await;
        // Nobody tells the empty disks of the later records.
        cluster.kill(cluster.list_hosts());
        cluster.wait_for_slot(100).await;
        cluster.list_hosts().for_each(|host| cluster.wipe_disk(host));
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(20).await;
        let client = cluster.create_client();
        for first_slot in [0, cluster.get_slot()] {
            client.list_guarantees(0, first_slot..Slot::MAX).await.unwrap_err();
        }
        client.confirm_absence(GuaranteeKey::Package(package.hash())).await.unwrap_err();
    });
}

#[test]
fn empty_disks_sync_after_the_schedule_has_ended_if_a_peer_kept_its_disk() {
    run_with(create_config(24), async |cluster| {
        cluster.wait_for_slot(100).await;
        (0..3).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(0..3).await;
        cluster.wait_slots(20).await;
        assert!(cluster.create_client().list_guarantees(0, 0..Slot::MAX).await.unwrap().is_empty());
    });
}

#[test]
fn earlier_pass_does_not_release_a_validator_whose_successor_has_lost_a_shard() {
    for is_restarted in [false, true] {
        run_with(create_config(300), async |cluster| {
            let mut packages = Vec::new();
            while packages.len() <= MAX_REQUESTED_POSITIONS + 2 {
                cluster.wait_for_slot(cluster.get_slot() + 1).await;
                for core in [0, 1] {
                    packages.push(certify_small(cluster, core).await);
                }
            }
            let (package, successor) = (packages.pop().unwrap(), cluster.replace_validator(2, 100));
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
            cluster.wait_for_slot(330).await;
            let client = cluster.create_client();
            let fetch_may_stop = async || {
                client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop
            };
            assert!(fetch_may_stop().await);

            // From now on, only the first page of a pass is signed, which lacks `package`.
            cluster.get_host(2).behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_last_page = message.len() < MAX_REQUESTED_POSITIONS;
                (context.kind != kind::CONFIRM_HANDOVER || !is_last_page).then_some(message)
            }));
            cluster.get_host(successor).behavior.lock().rewrite =
                Some(Box::new(|context, message| {
                    (!is_shard_kind(context.kind)).then_some(message)
                }));
            cluster.damage_shard(successor, &package);
            if is_restarted {
                cluster.restart([successor]).await;
                cluster.wait_slots(1).await;
            } else {
                assert!(!is_assured_by(cluster, successor, &package).await);
            }
            cluster.wait_slots(2).await;
            assert!(!fetch_may_stop().await);
        });
    }
}

#[test]
fn uncertified_guarantee_leaves_no_successor_incomplete_after_a_release() {
    run_with(create_config(24), async |cluster| {
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let (code, bundle) = (cluster.parameters().code(), package.bundle.encoded());
        let shards = Some(Arc::new(EncodedPackage::encode(code, bundle, &package.exports)));
        let peer = FaultyPeer::start(cluster, pair[0]);
        cluster.wait_slots(2).await;
        let forgery = Forgery { guarantee, shards };
        for &host in &others[..2] {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        peer.distribute(Route::Announcement, &[Forgery { shards: None, ..forgery }]).await;
        drop(peer);
        cluster.restart([pair[0]]).await;

        // The second successor must learn from the first that the first predecessor was released.
        let mut predecessor = others[2];
        for _ in 0..2 {
            let successor = cluster.replace_validator(others[2], 8);
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
            let first_epoch = cluster.schedule.get_last_record().first_epoch;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(first_epoch + 3)).await;
            let status = cluster.create_client().fetch_network_status().await.unwrap();
            assert!(status.replaced_validators.iter().any(|replaced| replaced.may_stop));
            cluster.kill([predecessor]);
            cluster.restart([successor]).await;
            cluster.wait_slots(48).await;
            for host in cluster.list_running_hosts() {
                let status = cluster.get_host(host).get_status().unwrap().custody;
                assert!(status.is_complete_before(24), "host {host}: {status:?}");
            }
            predecessor = successor;
        }
    });
}

#[test]
fn package_that_a_dead_validator_leaves_undecided_expires_once_it_is_declared_lost() {
    run_with(create_config(60), async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let others = [&group[2..], &list_non_guarantors(cluster, 0)].concat();
        cluster.kill(others.clone());
        submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
        cluster.wait_slots(30).await;
        let successor = cluster.replace_validator(others[0], 100);
        declare_predecessor_lost(cluster, successor);
        cluster.restart(others[1..].iter().copied().chain([successor])).await;
        cluster.publish_schedule().await;
        cluster.wait_for_slot(60).await;
        expect_expiry(cluster, &package).await;
    });
}

#[test]
fn shard_that_a_shared_clock_jump_has_overtaken_is_repaired() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 200;
    run_with(config, async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        cluster.set_clocks_ahead(1_000);
        cluster.wait_slots(10).await;
        cluster.damage_shard(0, &package);
        assert!(!is_assured_by(cluster, 0, &package).await);
        assert!(!cluster.has_shards(0, from_ref(&package)));
        wait_for_shards(cluster, 0, from_ref(&package), 20).await;
    });
}

#[test]
fn certified_package_is_confirmed_with_a_third_down_and_an_uncertified_one_is_not() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = prepare_small(cluster, 0);
        let certified = certify(cluster, &package).await.guarantee().clone();
        // Four validators store the shards of a second report, which are not one encoding.
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        for &host in others.iter().chain([&pair[1]]) {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_slots(40).await;
        cluster.kill(cluster.list_hosts());
        cluster.restart(others.into_iter().chain([pair[1]])).await;
        cluster.wait_slots(8).await;

        let client = cluster.create_client();
        let results = client.check_certified(&[certified, forgery.guarantee]).await;
        assert_eq!(results.unwrap(), [Some(true), None]);
    });
}

#[test]
fn report_that_all_store_and_only_half_hold_is_not_confirmed() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let others = list_non_guarantors(cluster, 0);
        cluster.kill(others.clone());
        submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
        cluster.kill([group[2]]);
        cluster.wait_slots(30).await;
        // With two holders, these three are unsure.
        cluster.restart(others.clone()).await;
        cluster.wait_slots(16).await;
        // They admit the report once the third holder is back, but never get a shard.
        for &host in &others {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!is_shard_kind(context.kind)).then_some(message)
            }));
        }
        cluster.restart([group[2]]).await;
        cluster.wait_slots(16).await;
        let client = cluster.create_client();
        let key = GuaranteeKey::Report(package.report.hash());
        let results = client.check_certified(&[client.find_guarantee(key).await.unwrap()]).await;
        assert_eq!(results.unwrap(), [None]);
    });
}

#[test]
fn empty_disk_among_two_thirds_leaves_no_package_undecided() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, _) = create_split_report(cluster, 1).await;
        certify(cluster, &package).await;
    });
}

#[test]
fn complete_validator_has_a_package_as_soon_as_repair_has_certified_it() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, holders) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let others = list_non_guarantors(cluster, 0);
        cluster.kill(others.clone());
        submit_to(&cluster.create_client(), holders[0], &package.signed).await.unwrap_err();
        cluster.wait_slots(30).await;
        let host = others[2];
        cluster.get_host(host).behavior.lock().rewrite =
            Some(Box::new(|context, message| (!is_shard_kind(context.kind)).then_some(message)));
        cluster.restart(others).await;
        let (client, anchor_slot) = (cluster.create_client(), package.signed.anchor_slot);
        let deadline = cluster.get_slot() + 40;
        while !matches!(
            client.fetch_verdict(0, anchor_slot, package.hash()).await,
            Ok(Verdict::Certified(_))
        ) {
            assert!(cluster.get_slot() < deadline, "repair does not certify the package");
            cluster.wait_slots(1).await;
        }
        for _ in 0..20 {
            cluster.wait_slots(1).await;
            let end = cluster.get_host(host).get_status().unwrap().custody.complete_anchor_end;
            assert!(!cluster.has_shards(host, from_ref(&package)));
            assert!(end <= package.signed.anchor_slot, "host {host} is complete without the shard");
        }
        cluster.get_host(host).behavior.lock().rewrite = None;
        wait_for_shards(cluster, host, from_ref(&package), 80).await;
    });
}
