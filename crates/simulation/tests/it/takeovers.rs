//! A takeover loses neither the undecided entries nor the shards of its index.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    slice::from_ref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_client::{Cursor, PackageFilter};
use coreguard_coding::EncodedPackage;
use coreguard_ledger::{Entry, Inherited};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    ChainView, Slot, codec,
    messages::{GuaranteeKey, GuaranteeLookup, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, Route, TestPackage,
    get_peer,
};
use coreguard_store::{Fault, FaultKind};

use crate::{
    follow::collect_hashes,
    successors::{declare_predecessor_lost, expect_expiry, is_assured_by},
    support::*,
};

const EPOCH_SLOTS: Slot = 120;

fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) };
    config.parameters.epoch_slots = EPOCH_SLOTS;
    config
}

/// Replaces one of `indices` in each epoch from the second on, and returns the successors.
async fn replace_validators(cluster: &mut Cluster, indices: &[HostIndex]) -> Vec<HostIndex> {
    let successors = indices.iter().map(|&index| cluster.replace_validator(index, 1)).collect();
    cluster.append_record(10, |_| {});
    cluster.publish_schedule().await;
    successors
}

/// Certifies a package, and replaces hosts 0 and 1, which are down with their successors at the
/// takeovers. The successors then start beside `liar_count` validators that deny every shard.
async fn start_successors_beside_liars(
    cluster: &mut Cluster,
    has_copied_early: bool,
    liar_count: HostIndex,
) -> (Arc<TestPackage>, Vec<HostIndex>) {
    let package = certify_small(cluster, 0).await;
    let successors = replace_validators(cluster, &[0, 1]).await;
    cluster.restart(successors.iter().copied().filter(|_| has_copied_early)).await;
    cluster.wait_for_slot(EPOCH_SLOTS - 4).await;
    cluster.kill((0..2).chain(successors.clone()));
    cluster.wait_for_slot(2 * EPOCH_SLOTS + 2).await;
    for host in 6 - liar_count..6 {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            Some(match context.kind {
                _ if context.is_initiator => message,
                kind::CHECK_SHARDS => codec::encode(&vec![false]),
                _ => message,
            })
        }));
    }
    cluster.restart(successors.clone()).await;
    cluster.wait_slots(40).await;
    (package, successors)
}

#[test]
fn successors_of_silent_validators_assure_a_certified_package_that_liars_deny() {
    for (has_copied_early, liar_count) in [(true, 1), (true, 2), (false, 1)] {
        run_with(create_config(), async |cluster| {
            let (package, successors) =
                start_successors_beside_liars(cluster, has_copied_early, liar_count).await;
            for host in successors {
                assert!(
                    is_assured_by(cluster, host, &package).await,
                    "has_copied_early = {has_copied_early}, liar_count = {liar_count}"
                );
            }
        });
    }
}

#[test]
fn successors_and_liars_do_not_hide_a_certified_package() {
    run_with(create_config(), async |cluster| {
        let (package, _) = start_successors_beside_liars(cluster, true, 2).await;
        let client = cluster.create_client();
        let listed = client.list_guarantees(0, 0..EPOCH_SLOTS).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), [package.hash()]);
        assert_eq!(client.check_certified(&listed).await.unwrap(), [Some(true)]);
    });
}

/// Two successors hold an expired report and cannot verify it. With a liar and one honest holder, they
/// are two thirds for an excluder that has lost its disk.
#[test]
fn wiped_validator_admits_no_expired_report_on_the_word_of_unverified_successors() {
    run_with(create_config(), async |cluster| {
        let (group, others) = (cluster.get_guarantors(0), list_non_guarantors(cluster, 0));
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let successors = replace_validators(cluster, &others[..2]).await;
        cluster.restart(successors.clone()).await;
        let peer = FaultyPeer::start(cluster, group[0]);
        cluster.wait_slots(2).await;
        let forgery = Forgery { guarantee, shards: None };
        peer.distribute(Route::Announcement, from_ref(&forgery)).await;
        drop(peer);
        cluster.restart([group[0]]).await;
        cluster.wait_slots(6).await;
        let stopped_hosts = [successors[0], successors[1], others[2]];
        cluster.kill(stopped_hosts);
        cluster.wait_slots(26).await;
        expect_expiry(cluster, &package).await;

        cluster.wait_for_slot(2 * EPOCH_SLOTS + 2).await;
        cluster.kill([others[0], others[1], group[2]]);
        let (code, bundle) = (cluster.parameters().code(), package.bundle.encoded());
        let shards = Some(Arc::new(EncodedPackage::encode(code, bundle, &package.exports)));
        let peer = FaultyPeer::start(cluster, group[0]);
        peer.distribute(Route::Listing, &[Forgery { shards, ..forgery }]).await;
        cluster.wipe_disk(group[1]);
        cluster.restart(stopped_hosts.into_iter().chain([group[1]])).await;
        cluster.wait_slots(40).await;
        assert!(!is_assured_by(cluster, group[1], &package).await);
    });
}

/// Lets a package expire whose guarantee all validators had, and replaces two honest excluders. Two
/// faulty guarantors and one honest validator then list the report.
#[test]
fn two_successors_of_silent_validators_admit_no_expired_report() {
    run_with(create_config(), async |cluster| {
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let successors = replace_validators(cluster, &others[..2]).await;
        let peer = FaultyPeer::start(cluster, pair[0]);
        cluster.wait_slots(2).await;
        let forgery = Forgery { guarantee, shards: None };
        peer.distribute(Route::Announcement, from_ref(&forgery)).await;
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_slots(32).await;
        let stopped_hosts = [successors[0], successors[1], others[2]];
        cluster.kill(stopped_hosts);
        expect_expiry(cluster, &package).await;

        cluster.wait_for_slot(2 * EPOCH_SLOTS + 2).await;
        cluster.kill(others[..2].iter().copied());
        let (code, bundle) = (cluster.parameters().code(), package.bundle.encoded());
        let shards = Some(Arc::new(EncodedPackage::encode(code, bundle, &package.exports)));
        let forgery = Forgery { shards, ..forgery };
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        for peer in &peers {
            peer.distribute(Route::Listing, from_ref(&forgery)).await;
        }
        cluster.restart(stopped_hosts).await;
        cluster.wait_slots(40).await;
        for host in successors {
            assert!(!is_assured_by(cluster, host, &package).await, "host {host} assured it");
        }
    });
}

#[test]
fn successors_of_over_a_third_assure_old_packages_once_their_predecessors_return() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successors = replace_validators(cluster, &[0, 1, 2]).await;
        cluster.restart(successors.clone()).await;
        cluster.wait_for_slot(EPOCH_SLOTS - 4).await;
        cluster.kill((0..3).chain(successors.clone()));
        cluster.wait_for_slot(3 * EPOCH_SLOTS).await;
        cluster.restart(successors.clone()).await;
        cluster.wait_slots(30).await;
        let listed = cluster.create_client().list_guarantees(0, 0..EPOCH_SLOTS).await;
        assert!(!listed.is_ok_and(|guarantees| guarantees.is_empty()));

        cluster.restart(0..3).await;
        cluster.wait_slots(40).await;
        for host in successors {
            let status = cluster.get_host(host).get_status().unwrap().custody;
            assert!(status.is_complete_before(EPOCH_SLOTS), "host {host}: {status:?}");
            assert!(cluster.has_shards(host, from_ref(&package)));
        }
    });
}

#[test]
fn predecessor_without_its_volume_may_not_stop_while_its_successor_lacks_shards() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[2]).await[0];
        cluster.get_host(successor).behavior.lock().rewrite =
            Some(Box::new(|context, message| (!is_shard_kind(context.kind)).then_some(message)));
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        cluster.wipe_disk(2);
        cluster.restart([2]).await;
        cluster.wait_slots(8).await;
        let client = cluster.create_client();
        let fetch_may_stop =
            async || client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop;
        assert!(!cluster.has_shards(successor, from_ref(&package)));
        assert!(!fetch_may_stop().await);

        cluster.get_host(successor).behavior.lock().rewrite = None;
        wait_for_shards(cluster, successor, from_ref(&package), 40).await;
        cluster.wait_slots(2).await;
        assert!(fetch_may_stop().await);
    });
}

#[test]
fn predecessor_that_withholds_its_undecided_entries_does_not_disable_its_successor() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[2]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(EPOCH_SLOTS).await;
        cluster.network.set_link(2, Link { delay: Duration::from_secs(1), ..cluster.link });
        cluster.stall_replies(2, HISTORY_KINDS);
        let is_complete = |cluster: &Cluster| {
            let status = cluster.get_host(successor).get_status().unwrap().custody;
            status.is_complete_before(package.signed.anchor_slot + 1)
        };
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(is_assured_by(cluster, successor, &package).await);
        assert!(is_complete(cluster));
    });
}

#[test]
fn predecessor_that_invents_undecided_entries_does_not_disable_its_successor() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[2]).await[0];
        cluster.restart([successor]).await;
        let invent_entry = |index: u32| Entry {
            anchor_slot: EPOCH_SLOTS - 1 - index % 8,
            report_hash: [index as u8; 32],
            ..Entry::default()
        };
        let reply = codec::encode(&Inherited::from_iter((0..200).map(invent_entry)));
        let (has_lied, id) = (Arc::new(AtomicBool::new(false)), get_peer(successor).id);
        let flag = has_lied.clone();
        cluster.get_host(2).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_inherited = (context.kind, context.is_initiator) == (kind::LEDGER, false)
                && context.peer == id
                && codec::decode::<Inherited>(&message).is_ok();
            flag.fetch_or(is_inherited, Relaxed);
            Some(if is_inherited { reply.clone() } else { message })
        }));
        cluster.wait_for_slot(EPOCH_SLOTS + 2).await;
        // The quorum now needs the successor.
        cluster.kill([4]);
        // The successor asks once the term's start is settled. The other four would close those slots
        // with the next block, after which it has no need to, so the ledger halts in between.
        let parameters = cluster.parameters().clone();
        let settled_slot = parameters.get_settled_slot(EPOCH_SLOTS - 1);
        let get_head = |cluster: &Cluster| cluster.get_host(successor).get_status()?.ledger.head;
        cluster.wait_for_slot(settled_slot).await;
        while parameters.get_slot(Duration::from_millis(get_head(cluster).unwrap().time_ms))
            < settled_slot
        {
            assert!(cluster.get_slot() < settled_slot + 5, "the ledger has halted too early");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        cluster.kill([3]);
        let has_asked = cluster.wait_until(5, |_| has_lied.load(Relaxed)).await;
        assert!(has_asked, "the successor has not asked its predecessor");
        cluster.restart([3]).await;
        cluster.wait_for_slot(EPOCH_SLOTS + 42).await;
        assert!(is_assured_by(cluster, successor, &package).await);
        let status = cluster.get_host(successor).get_status().unwrap();
        assert!(status.custody.is_complete_before(EPOCH_SLOTS), "{:?}", status.custody);
        assert_eq!(status.ledger.pending_count, 0);
        certify_small(cluster, 0).await;
    });
}

#[test]
fn copied_declaration_of_a_lost_key_does_not_cover_a_later_predecessor() {
    run_with(create_config(), async |cluster| {
        let successors = replace_validators(cluster, &[2, 2]).await;
        successors.iter().for_each(|&host| declare_predecessor_lost(cluster, host));
        cluster.kill([2]);
        cluster.restart([successors[0]]).await;
        cluster.wait_for_slot(EPOCH_SLOTS + 8).await;
        cluster.kill([5]);
        let package = certify_small(cluster, 0).await;
        cluster.wait_for_slot(2 * EPOCH_SLOTS).await;

        // All holders are silent, and two thirds have never heard of the package.
        cluster.kill([successors[0]]);
        [3, 4].into_iter().for_each(|host| cluster.stall_replies(host, HISTORY_KINDS));
        [0, 1].into_iter().for_each(|host| cluster.wipe_disk(host));
        cluster.restart([0, 1, 5, successors[1]]).await;
        cluster.wait_slots(20).await;
        [3, 4].into_iter().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        cluster.restart([successors[0]]).await;
        wait_for_shards(cluster, 5, from_ref(&package), 60).await;
    });
}

/// Stops `host`, and removes the files that no earlier release writes.
fn remove_new_state_files(cluster: &mut Cluster, host: HostIndex) {
    let prefixes = ["ledger/", "state/custody-cursor", "state/indexed-events", "state/ledger-"];
    remove_files(cluster, host, &prefixes);
}

async fn restart_as_upgrade(cluster: &mut Cluster, host: HostIndex) {
    remove_new_state_files(cluster, host);
    cluster.restart([host]).await;
    let deadline = tokio::time::Instant::now() + Duration::from_secs(120);
    while cluster.get_host(host).get_status().unwrap().is_checking_history {
        assert!(
            tokio::time::Instant::now() < deadline,
            "host {host} is still checking its history"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn upgraded_validator_becomes_ready_among_peers_that_serve_no_history() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.wait_slots(40).await;
        (1..6).for_each(|host| cluster.stall_replies(host, HISTORY_KINDS));
        restart_as_upgrade(cluster, 0).await;
        assert!(cluster.get_host(0).get_status().unwrap().custody.unsynced_slot_count > 0);
    });
}

#[test]
fn upgraded_successor_assures_its_shards_without_its_predecessor() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[2]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(2 * EPOCH_SLOTS).await;
        cluster.stall_replies(2, HISTORY_KINDS);
        restart_as_upgrade(cluster, successor).await;
        assert!(cluster.wait_until_signing(2).await);
        assert!(is_assured_by(cluster, successor, &package).await);
    });
}

#[test]
fn upgraded_successors_that_restart_before_a_quorum_is_up_become_complete() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successors = replace_validators(cluster, &[0, 1, 2]).await;
        cluster.restart(successors.clone()).await;
        cluster.wait_for_slot(4 * EPOCH_SLOTS).await;
        cluster.kill([0, 1, 2, 4, 5]);
        successors.iter().for_each(|&host| remove_new_state_files(cluster, host));
        cluster.restart(successors.clone()).await;
        cluster.wait_slots(20).await;
        cluster.kill(successors.clone());
        cluster.restart(successors.iter().copied().chain([4, 5])).await;
        cluster.wait_slots(20).await;
        for host in successors {
            assert!(is_assured_by(cluster, host, &package).await, "host {host}");
        }
    });
}

#[test]
fn uncertified_guarantee_and_a_stopped_validator_do_not_block_a_release() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let (pair, others) = (cluster.get_pair(0), list_non_guarantors(cluster, 0));
        let package = certify_small(cluster, 0).await;
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        for &host in &others[..2] {
            peer.push_shard(host, &forgery).await.unwrap();
        }
        peer.distribute(Route::Announcement, &[Forgery { shards: None, ..forgery }]).await;
        drop(peer);
        let successor = replace_validators(cluster, &others[2..]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert!(status.replaced_validators[0].may_stop);
    });
}

#[test]
fn successors_that_took_over_on_full_disks_need_no_predecessor_after_a_restart() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successors = replace_validators(cluster, &[0, 1, 2]).await;
        cluster.restart(successors.clone()).await;
        for (epoch, &host) in (1..).zip(&successors) {
            cluster.wait_for_slot(epoch * EPOCH_SLOTS - 1).await;
            let fault = Fault { kind: FaultKind::NoSpace, after_operations: 0 };
            cluster.get_host(host).disk.set_fault(Some(fault));
            cluster.wait_slots(6).await;
            cluster.get_host(host).disk.set_fault(None);
        }
        cluster.wait_slots(EPOCH_SLOTS).await;
        cluster.kill((0..3).chain(successors.clone()));
        cluster.restart(successors.clone()).await;
        cluster.wait_slots(20).await;
        for host in successors {
            assert!(is_assured_by(cluster, host, &package).await, "host {host}");
        }
    });
}

#[test]
fn predecessor_without_its_volume_may_not_stop_while_its_successor_is_unsynced() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        cluster.kill([5]);
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[2]).await[0];
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        // No validator supplies the package's guarantee.
        cluster.get_host(successor).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::FIND_GUARANTEES && !is_shard_kind(context.kind))
                .then_some(message)
        }));
        cluster.wipe_disk(2);
        cluster.restart([2, 5, successor]).await;
        cluster.wait_slots(20).await;
        assert!(!cluster.has_shards(successor, from_ref(&package)));
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert!(!status.replaced_validators[0].may_stop);
    });
}

#[test]
fn validators_become_complete_after_an_outage_that_spans_many_tenures() {
    let mut config = create_config();
    config.parameters.retention_slots = 2 * EPOCH_SLOTS;
    run_with(config, async |cluster| {
        let successors = replace_validators(cluster, &[0; 40]).await;
        cluster.restart([successors[39]]).await;
        cluster.wait_slots(4).await;
        cluster.kill(cluster.list_hosts());
        cluster.set_clocks_ahead(44 * EPOCH_SLOTS);
        cluster.restart((1..6).chain([successors[39]])).await;
        tokio::time::sleep(Duration::from_secs(60)).await;
        for host in 1..6 {
            let status = cluster.get_host(host).get_status().unwrap().custody;
            assert_eq!(status.unsynced_slot_count, 0, "host {host}");
        }
    });
}

/// The assurers are the predecessor, two liars and two silent validators.
#[test]
fn successor_does_not_deny_a_package_of_a_slot_that_it_has_not_closed() {
    run_with(create_config(), async |cluster| {
        let successor = replace_validators(cluster, &[0]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(EPOCH_SLOTS - 4).await;
        cluster.kill([5, successor]);
        let package = certify_small(cluster, 0).await;
        cluster.wait_for_slot(EPOCH_SLOTS).await;
        cluster.kill([0]);
        for host in [1, 2] {
            cluster.stall_replies(host, HISTORY_KINDS);
        }
        let _peers = [3, 4].map(|host| FaultyPeer::start(cluster, host));
        cluster.restart([5, successor]).await;
        cluster.wait_slots(30).await;
        let listed = cluster.create_client().list_guarantees(0, 0..EPOCH_SLOTS).await;
        assert!(!listed.is_ok_and(|listed| listed.is_empty()), "the listing omits the package");
        let (client, key) =
            (cluster.create_client(), codec::encode(&GuaranteeKey::Package(package.hash())));
        let reply = exchange(client.endpoint(), successor, kind::FIND_GUARANTEES, &[&key]).await;
        assert_ne!(reply.unwrap(), [codec::encode(&GuaranteeLookup::Unknown)]);
    });
}

/// Lists a package after a takeover and `delay_slots`, with a third of the validators down.
fn check_listing_after_takeover(delay_slots: Slot) {
    run_with(create_config(), async |cluster| {
        let successor = replace_validators(cluster, &[0]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(EPOCH_SLOTS - 4).await;
        certify_small(cluster, 0).await;
        cluster.wait_for_slot(EPOCH_SLOTS + delay_slots).await;
        cluster.kill([4, 5]);
        let listed = cluster.create_client().list_guarantees(0, 0..EPOCH_SLOTS).await;
        assert_eq!(listed.expect("the successor counts as down").len(), 1);
    });
}

#[test]
fn successor_counts_for_a_listing_once_it_has_closed_its_predecessors_slots() {
    check_listing_after_takeover(40);
}

/// An open bug: see `journal/bugs/successor-denies-unclosed-slots.md`.
#[test]
#[should_panic(expected = "the successor counts as down")]
fn successor_counts_for_a_listing_just_after_its_takeover() {
    check_listing_after_takeover(2);
}

#[test]
fn follower_returns_closed_history_while_a_successor_cannot_close_later_slots() {
    run_with(create_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let successor = replace_validators(cluster, &[0]).await[0];
        cluster.restart([successor]).await;
        cluster.wait_for_slot(EPOCH_SLOTS + 3).await;
        cluster.kill([0, 4, 5]);
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 60).await, [package.hash()]);
    });
}
