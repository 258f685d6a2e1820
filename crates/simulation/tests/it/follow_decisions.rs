//! Followers and listings while the ledger has not decided a package, is halted or has not started.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{collections::BTreeSet, slice, sync::Arc, time::Duration};

use coreguard_client::{Cursor, Error, Follower, SubmitOptions, Verdict};
use coreguard_coding::hash_many;
use coreguard_ledger::{Entry, EventKind, ReadAnswer, ReadReply};
use coreguard_protocol::{
    ChainView, Slot, WorkPackageHash, codec,
    hex::to_hex,
    messages::{GuaranteeKey, ListPosition, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, TestPackage, get_peer};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    follow::{collect_hashes, create_cursor, resume_from, sort_hashes},
    ledger_reads::rewrite_reads,
    support::*,
};

fn create_config(retention_slots: Slot) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = retention_slots;
    config
}

fn start_follower(cluster: &mut Cluster) -> Follower {
    resume_from(cluster, &create_cursor(cluster, None))
}

/// Returns a package whose slot has closed while only its running guarantors have their shards. The
/// others get none until [`end_faults`].
async fn create_pending_package(cluster: &mut Cluster) -> Arc<TestPackage> {
    const SHARD_LEN: usize = 50_000;
    let work = build_work(cluster, 2 * SHARD_LEN);
    let package = cluster.prepare(0, work);
    let mut lacking_hosts = list_non_guarantors(cluster, 0);
    lacking_hosts
        .extend(cluster.list_hosts().filter(|h| !cluster.list_running_hosts().contains(h)));
    for host in &cluster.hosts {
        let peers = Vec::from_iter(lacking_hosts.iter().map(|&host| get_peer(host).id));
        host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_shard = context.kind != kind::LEDGER && message.len() >= SHARD_LEN / 5;
            (!is_shard || !peers.contains(&context.peer)).then_some(message)
        }));
    }
    let options = SubmitOptions { timeout: Duration::from_secs(6), ..Default::default() };
    cluster.create_client().submit(&package.signed, options).await.unwrap_err();
    cluster.wait_slots(24).await;
    package
}

fn end_faults(cluster: &Cluster) {
    cluster.hosts.iter().for_each(|host| host.behavior.lock().rewrite = None);
}

async fn list_packages(cluster: &mut Cluster) -> Vec<(WorkPackageHash, Option<bool>)> {
    let client = cluster.create_client();
    let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
    let results = client.check_certified(&listed).await.unwrap();
    listed.iter().map(|guarantee| guarantee.package_hash()).zip(results).collect()
}

/// Returns the cursor that continues after the error with which `follower` ends within `slot_count`.
async fn expect_expiry(cluster: &Cluster, mut follower: Follower, slot_count: Slot) -> Cursor {
    let duration = cluster.parameters().slot_duration() * slot_count;
    let error = timeout(duration, follower.next_package()).await.unwrap().unwrap_err();
    let Error::ExpiredCursor { next_cursor: Some(next_cursor), .. } = &error else {
        panic!("{error}")
    };
    assert!(error.to_string().ends_with(&next_cursor.to_string()));
    (**next_cursor).clone()
}

#[test]
fn pending_package_is_returned_once_repair_has_certified_it() {
    run_with(create_config(1_000), async |cluster| {
        let package = create_pending_package(cluster).await;
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, []);
        assert_eq!(follower.cursor().get_first_open_slot(), package.signed.anchor_slot);
        assert_eq!(list_packages(cluster).await, [(package.hash(), None)]);

        let mut resumed = resume_from(cluster, follower.cursor());
        end_faults(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 40).await, [package.hash()]);
        assert_eq!(collect_hashes(cluster, &mut resumed, 5).await, [package.hash()]);
        assert_eq!(list_packages(cluster).await, [(package.hash(), Some(true))]);
    });
}

#[test]
fn package_that_expires_while_pending_is_an_error() {
    run_with(create_config(60), async |cluster| {
        create_pending_package(cluster).await;
        let follower = start_follower(cluster);
        let next_cursor = expect_expiry(cluster, follower, 50).await;
        end_faults(cluster);
        let package = certify_small(cluster, 0).await;
        let mut follower = resume_from(cluster, &next_cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, [package.hash()]);
    });
}

#[test]
fn certified_package_whose_lookups_fail_until_it_expires_is_an_error() {
    run_with(create_config(200), async |cluster| {
        let package = create_pending_package(cluster).await;
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, []);
        end_faults(cluster);
        cluster.wait_slots(40).await;
        assert_eq!(list_packages(cluster).await, [(package.hash(), Some(true))]);

        for host in &cluster.hosts {
            host.behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_lookup = context.kind == kind::FIND_GUARANTEES && !context.is_initiator;
                Some(if is_lookup { vec![u8::MAX].into() } else { message })
            }));
        }
        let mut follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 20).await, []);
        expect_expiry(cluster, follower, 200).await;
        assert!(get_retained_start(cluster, 0) > package.signed.anchor_slot);
    });
}

#[test]
fn package_that_is_certified_and_expires_during_a_pause_is_an_error() {
    run_with(create_config(200), async |cluster| {
        let package = create_pending_package(cluster).await;
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 55).await, []);
        end_faults(cluster);
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 2).await;
        assert!(cluster.observer.is_certified(&package));
        expect_expiry(cluster, follower, 10).await;
    });
}

#[test]
fn cursor_loses_a_pending_package_once_it_is_dropped_even_if_that_expires_during_a_pause() {
    run_with(create_config(100), async |cluster| {
        let initial_len = create_cursor(cluster, None).to_string().len();
        let stopped_host = cluster.get_guarantors(0)[2];
        cluster.kill([stopped_host]);
        let package = create_pending_package(cluster).await;
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 20).await, []);
        let paused_cursor = follower.cursor().clone();
        assert!(paused_cursor.to_string().len() > initial_len);

        // Its denial is the fourth of six.
        cluster.restart([stopped_host]).await;
        assert_eq!(collect_hashes(cluster, &mut follower, 20).await, []);
        assert_eq!(follower.cursor().to_string().len(), initial_len);
        assert_eq!(list_packages(cluster).await, []);

        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 2).await;
        let mut follower = resume_from(cluster, &paused_cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, []);
    });
}

#[test]
fn cursor_of_an_earlier_release_neither_skips_nor_repeats_a_package() {
    run_with(create_config(1_000), async |cluster| {
        let packages = certify_series(cluster, 5).await;
        let get_position = |index: usize| ListPosition {
            anchor_slot: packages[index].signed.anchor_slot,
            report_hash: packages[index].report.hash(),
        };
        let invented = ListPosition { report_hash: [7; 32].into(), ..get_position(0) };
        let new_cursor = create_cursor(cluster, None);
        let body = (
            (cluster.schedule.network().id(), new_cursor.filter(), true),
            ListPosition::from_slot(get_position(2).anchor_slot),
            BTreeSet::from([get_position(3)]),
            BTreeSet::from([invented, get_position(1)]),
        );
        let checksum = hash_many(&[&codec::encode(&body)])[0];
        let cursor: Cursor = to_hex(&(1u8, body, checksum)).parse().unwrap();
        let expected = sort_hashes(&[1, 2, 4].map(|index| packages[index].clone()));
        // At first the slots are open, as in the backlog of an upgrade.
        for _ in 0..2 {
            let mut follower = resume_from(cluster, &cursor);
            assert_eq!(collect_hashes(cluster, &mut follower, 30).await, expected);
            assert_eq!(follower.cursor().to_string().len(), new_cursor.to_string().len());
        }
    });
}

/// Halts the ledger, which still answers clients if `is_readable`, and otherwise seems not to exist.
fn halt_ledger(cluster: &Cluster, is_readable: bool) {
    for host in cluster.list_hosts() {
        cluster.get_host(host).behavior.lock().rewrite =
            Some(Box::new(move |context, message| match (context.kind, context.is_initiator) {
                (kind::LEDGER, true) => None,
                (kind::LEDGER, false) if !is_readable => Some(vec![u8::MAX].into()),
                _ => Some(message),
            }));
    }
}

#[test]
fn followers_and_listings_continue_in_order_while_no_slot_closes() {
    for is_readable in [true, false] {
        run_with(create_config(1_000), async move |cluster| {
            let mut packages = certify_series(cluster, 2).await;
            cluster.wait_slots(20).await;
            halt_ledger(cluster, is_readable);
            for _ in 0..3 {
                packages.push(certify_small(cluster, 0).await);
                cluster.wait_slots(40).await;
            }
            let mut follower = start_follower(cluster);
            packages.push(certify_small(cluster, 0).await);
            for package in &packages {
                assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
                follower = resume_from(cluster, follower.cursor());
            }
            assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
            packages.push(certify_small(cluster, 0).await);
            assert_eq!(collect_hashes(cluster, &mut follower, 1).await, [packages[6].hash()]);
            let expected = Vec::from_iter(packages.iter().map(|each| (each.hash(), Some(true))));
            assert_eq!(list_packages(cluster).await, expected);

            end_faults(cluster);
            assert_eq!(collect_hashes(cluster, &mut follower, 50).await, []);
            let initial_len = create_cursor(cluster, None).to_string().len();
            assert_eq!(follower.cursor().to_string().len(), initial_len);
        });
    }
}

#[test]
fn package_of_an_open_slot_is_certified_with_a_third_down() {
    for has_schedule_ended in [false, true] {
        let epoch_count = if has_schedule_ended { 2 } else { 100 };
        run_with(ClusterConfig { epoch_count, ..create_config(1_000) }, async move |cluster| {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) - 2).await;
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(3).await;
            cluster.kill(0..2);
            let (client, key) = (cluster.create_client(), GuaranteeKey::Package(package.hash()));
            let guarantee = client.find_certified_guarantee(key).await.unwrap();
            let results =
                cluster.create_client().check_certified(slice::from_ref(&guarantee)).await;
            assert_eq!(results.unwrap(), [Some(true)]);
            let mut follower = start_follower(cluster);
            assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
        });
    }
}

#[test]
fn follower_returns_what_the_ledger_has_certified_while_too_few_validators_list() {
    run_with(create_config(1_000), async |cluster| {
        let packages = certify_series(cluster, 30).await;
        for host in 0..3 {
            cluster.stall_replies(host, &[kind::LIST_GUARANTEES]);
        }
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 3).await, sort_hashes(&packages));
    });
}

/// Returns a cursor that owes the packages from `first_slot` on.
fn create_cursor_at(cluster: &Cluster, first_slot: Slot) -> Cursor {
    let filter = create_cursor(cluster, None).filter().clone();
    Cursor::new(cluster.schedule.network(), filter, first_slot)
}

/// Waits until `slot` is the oldest retained one.
async fn wait_until_oldest(cluster: &Cluster, slot: Slot) {
    assert!(cluster.wait_until(200, |cluster| get_retained_start(cluster, 0) == slot).await);
}

/// A slot that has closed by its expiry may have had certified reports that no block has listed.
#[test]
fn slot_that_expires_before_its_events_arrive_is_an_error() {
    run_with(ClusterConfig { block_ms: Some(1_000), ..create_config(30) }, async |cluster| {
        let slot = cluster.get_slot();
        wait_until_oldest(cluster, slot).await;
        sleep(Duration::from_millis(4_500)).await;
        for host in cluster.list_hosts() {
            rewrite_reads(cluster, host, move |reply| {
                let is_stalled = matches!(reply.answer, ReadAnswer::Ranges(_))
                    && reply.head.header.retained_start == slot;
                (!is_stalled).then(|| codec::encode(&reply))
            });
        }
        let mut follower = resume_from(cluster, &create_cursor_at(cluster, slot));
        let result = timeout(Duration::from_secs(30), follower.next_package()).await;
        assert!(matches!(result, Ok(Err(Error::ExpiredCursor { .. }))), "{result:?}");
    });
}

/// Adds to the faults of each host that it proves no event to a client.
fn withhold_events(cluster: &Cluster) {
    for host in &cluster.hosts {
        let rewrite = &mut host.behavior.lock().rewrite;
        let mut earlier = rewrite.take().unwrap_or_else(|| Box::new(|_, message| Some(message)));
        *rewrite = Some(Box::new(move |context, message| match codec::decode(&message) {
            Ok(ReadReply { head, answer: ReadAnswer::Ranges(_) }) => {
                Some(codec::encode(&ReadReply { head, answer: ReadAnswer::Head }))
            }
            _ => earlier(context, message),
        }));
    }
}

#[test]
fn slot_that_expires_before_its_listings_arrive_is_an_error() {
    [false, true].into_iter().for_each(check_expiry_during_listing);
}

/// If `is_ledger_silent`, no validator serves its head for some slots after the followers resume.
fn check_expiry_during_listing(is_ledger_silent: bool) {
    run_with(create_config(100), async |cluster| {
        let package = certify_small(cluster, 0).await;
        let cursor = create_cursor_at(cluster, package.signed.anchor_slot);
        withhold_events(cluster);
        wait_until_oldest(cluster, package.signed.anchor_slot - 1).await;
        let followers = Vec::from_iter((0..20).map(|_| resume_from(cluster, &cursor)));
        // Each follower's host is suspended at another point of its first poll.
        let follow = async |(index, mut follower): (u32, Follower)| {
            let mut next = Box::pin(follower.next_package());
            if let Ok(result) = timeout(Duration::from_millis(50) * index, &mut next).await {
                return result.is_ok();
            }
            cluster.wait_slots(60).await;
            let result = timeout(Duration::from_secs(60), next).await;
            result.expect("a follower has skipped the package").is_ok()
        };
        let silence_ledger = async {
            if is_ledger_silent {
                cluster.wait_slots(59).await;
                cluster.list_hosts().for_each(|host| rewrite_reads(cluster, host, |_| None));
                cluster.wait_slots(4).await;
                cluster.hosts.iter().for_each(|host| host.behavior.lock().rewrite = None);
                withhold_events(cluster);
            }
        };
        let (results, ()) =
            tokio::join!(join_all((0..).zip(followers).map(follow)), silence_ledger);
        assert!(!results[0] && results[19], "{results:?}");
    });
}

#[test]
fn package_that_expires_while_pending_is_an_error_without_its_events() {
    run_with(create_config(60), async |cluster| {
        create_pending_package(cluster).await;
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, []);
        withhold_events(cluster);
        expect_expiry(cluster, follower, 50).await;
    });
}

#[test]
fn lying_bootstrap_peers_do_not_withhold_a_late_decision() {
    run_with(create_config(1_000), async |cluster| {
        let package = create_pending_package(cluster).await;
        end_faults(cluster);
        cluster.wait_slots(40).await;
        cluster.hosts[0].settings.bootstrap_peers = Vec::from_iter((0..3).map(get_peer));
        for host in 0..3 {
            rewrite_reads(cluster, host, |mut reply| {
                if let ReadAnswer::Decisions(proofs) = &mut reply.answer {
                    proofs.clear();
                }
                Some(codec::encode(&reply))
            });
        }
        let client = cluster.create_client();
        let wait_for_certification = async {
            let (slot, hash) = (package.signed.anchor_slot, package.hash());
            while !matches!(client.fetch_verdict(0, slot, hash).await, Ok(Verdict::Certified(_))) {}
        };
        timeout(Duration::from_secs(5), wait_for_certification).await.unwrap();

        let client = cluster.create_client();
        let guarantee = client.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        let proof = timeout(Duration::from_secs(60), client.wait_for_finality_proof(&guarantee));
        proof.await.unwrap().unwrap();
    });
}

/// Half of the validators claim `entry`, so the others can neither certify nor drop it.
fn invent_pending_entry(cluster: &Cluster, entry: Entry) {
    for host in &cluster.hosts[..3] {
        host.node.as_ref().unwrap().invent_ledger_entry(entry);
    }
}

#[test]
fn invented_entries_do_not_stall_a_follower() {
    run_with(create_config(1_000), async |cluster| {
        let (mut follower, anchor_slot) = (start_follower(cluster), cluster.get_slot());
        for number in 0..4_000_u32 {
            let mut report_hash = [0; 32];
            report_hash[..4].copy_from_slice(&number.to_le_bytes());
            invent_pending_entry(cluster, Entry { anchor_slot, report_hash, ..Entry::default() });
        }
        cluster.wait_slots(24).await;
        assert!(cluster.observer.get_ledger_state().header().closed_end > anchor_slot);
        let package = certify_small(cluster, 0).await;
        assert_eq!(collect_hashes(cluster, &mut follower, 2).await, [package.hash()]);
    });
}

#[test]
fn invented_entry_does_not_list_the_package_of_another_core() {
    run_with(create_config(1_000), async |cluster| {
        let (package, client) = (prepare_small(cluster, 1), cluster.create_client());
        let invented =
            Entry { core: 0, ..Entry::from(certify(cluster, &package).await.guarantee()) };
        invent_pending_entry(cluster, invented);
        let slots = invented.anchor_slot..invented.anchor_slot + 1;
        let fetch_events = async || client.fetch_slot_events(&[0], slots.clone()).await.unwrap();
        while fetch_events().await[0].closed_end < slots.end {
            cluster.wait_slots(1).await;
        }
        assert_eq!(list_packages(cluster).await, []);
        assert_eq!(fetch_events().await[0].events[0].kind, EventKind::Undecided);
    });
}
