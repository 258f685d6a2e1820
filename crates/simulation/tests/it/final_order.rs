//! Followers of the final order, and finality proofs.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_client::{Client, Error, LedgerCursor, LedgerFollower, PackageFilter};
use coreguard_ledger::{FinalityProof, Header};
use coreguard_protocol::{
    ChainView, Schedule, Slot, WorkPackageHash, codec::Encode, messages::kind,
};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, Route};
use futures::future::join;
use tokio::time::{Instant, timeout};

use crate::{
    ledger_reads::{create_config, create_synced_client, rewrite_reads, sign_header},
    support::*,
};

const TIMEOUT: Duration = Duration::from_secs(600);

fn create_cursor(cluster: &Cluster, first_slot: Slot) -> LedgerCursor {
    let filter =
        PackageFilter { cores: (0..cluster.parameters().core_count()).collect(), builder: None };
    LedgerCursor::new(cluster.schedule.network(), filter, first_slot)
}

async fn read_packages(
    follower: &mut LedgerFollower,
    count: usize,
) -> Vec<(u64, u32, WorkPackageHash)> {
    let mut packages = Vec::new();
    while packages.len() < count {
        let package = timeout(TIMEOUT, follower.next_package()).await.unwrap().unwrap();
        packages.push((package.height, package.index, package.guarantee.package_hash()));
    }
    packages
}

async fn expect_error(client: &Client, cursor: LedgerCursor) -> Error {
    let mut follower = client.follow_ledger(cursor).unwrap();
    timeout(TIMEOUT, follower.next_package()).await.unwrap().unwrap_err()
}

#[test]
fn live_late_and_resumed_followers_have_one_order_despite_faults() {
    run_with(create_config(12), async |cluster| {
        rewrite_reads(cluster, 0, |_| None);
        cluster.stall_replies(1, &[kind::FIND_GUARANTEES]);
        let cursor = create_cursor(cluster, 0);
        let mut followers = Vec::from_iter(
            (0..8).map(|_| cluster.create_client().follow_ledger(cursor.clone()).unwrap()),
        );
        let live = followers.iter_mut().map(|follower| read_packages(follower, 40));
        let submit = async {
            let mut hashes = Vec::new();
            for round in 0..10 {
                cluster.kill([2 + round]);
                for core in [3, 0, 2, 1] {
                    hashes.push(certify_small(cluster, core).await.hash());
                }
                cluster.restart([2 + round]).await;
                cluster.wait_slots(1).await;
            }
            hashes
        };
        let (orders, hashes) = join(futures::future::join_all(live), submit).await;
        let expected = &orders[0];
        assert!(orders.iter().all(|order| order == expected));
        assert!(expected.is_sorted_by(|left, right| (left.0, left.1) < (right.0, right.1)));
        assert!(hashes.iter().all(|hash| expected.iter().any(|package| package.2 == *hash)));

        let (mut cursor, mut resumed) = (cursor, Vec::new());
        for count in [1, 2, 3, 34] {
            let mut follower = cluster.create_client().follow_ledger(cursor).unwrap();
            resumed.extend(read_packages(&mut follower, count).await);
            cursor = follower.cursor().to_string().parse().unwrap();
        }
        assert_eq!(resumed, *expected);
    });
}

#[test]
fn follower_has_one_connection_and_each_package_within_three_blocks() {
    run_with(create_config(9), async |cluster| {
        let client = create_synced_client(cluster).await;
        let mut follower = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
        for _ in 0..20 {
            let submit = async {
                cluster.wait_slots(1).await;
                (certify_small(cluster, 1).await, Instant::now())
            };
            let ((package, receipt_time), found) =
                join(submit, read_packages(&mut follower, 1)).await;
            assert_eq!(found[0].2, package.hash());
            assert!(receipt_time.elapsed() < Duration::from_secs(3));
        }
        assert_eq!(client.endpoint().get_stats().dial_count, 3 + 1);
    });
}

#[test]
fn follower_leaves_a_killed_validator_within_three_blocks() {
    check_follower_failover(|cluster, host| cluster.kill([host]));
}

#[test]
fn follower_leaves_an_isolated_validator_within_three_blocks() {
    check_follower_failover(|cluster, host| cluster.isolate(&[host]));
}

/// Calls `inject_fault` for the host that serves a follower, before a package is final.
fn check_follower_failover(inject_fault: impl FnOnce(&mut Cluster, HostIndex)) {
    run_with(create_config(9), async |cluster| {
        let client = create_synced_client(cluster).await;
        let mut follower = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
        let polled_host = Arc::new(AtomicU16::new(0));
        for host in cluster.list_hosts() {
            let (polled_host, client_id) = (polled_host.clone(), client.endpoint().local_id());
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    if (context.kind, context.peer) == (kind::LEDGER, client_id) {
                        polled_host.store(host, Relaxed);
                    }
                    Some(message)
                }));
        }
        let submit = async {
            cluster.wait_slots(3).await;
            certify_small(cluster, 1).await;
            inject_fault(cluster, polled_host.load(Relaxed));
            Instant::now()
        };
        let (fault_time, _) = join(submit, read_packages(&mut follower, 1)).await;
        assert!(fault_time.elapsed() < Duration::from_secs(3), "{:?}", fault_time.elapsed());
    });
}

#[test]
fn follower_is_told_only_if_a_package_has_expired_unseen() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 30;
    run_with(config, async |cluster| {
        let client = cluster.create_client();
        let mut follower = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
        let first = certify_small(cluster, 0).await;
        read_packages(&mut follower, 1).await;
        cluster.wait_slots(100).await;
        let second = certify_small(cluster, 0).await;
        let mut follower = client.follow_ledger(follower.cursor().clone()).unwrap();
        assert_eq!(read_packages(&mut follower, 1).await[0].2, second.hash());

        // First the packages expire, and then their events.
        certify_series(cluster, 3).await;
        for slot_count in [40, 100] {
            cluster.wait_slots(slot_count).await;
            let retained = certify_small(cluster, 0).await;
            let early_cursor = create_cursor(cluster, first.signed.anchor_slot);
            for cursor in [follower.cursor().clone(), early_cursor] {
                let error = expect_error(&cluster.create_client(), cursor).await;
                let Error::ExpiredLedgerCursor { next_cursor, .. } = error else {
                    panic!("{error}")
                };
                let mut next = cluster.create_client().follow_ledger(*next_cursor).unwrap();
                assert_eq!(read_packages(&mut next, 1).await[0].2, retained.hash());
            }
        }
    });
}

#[test]
fn follower_reports_a_history_that_does_not_extend_its_cursor() {
    let mut cursor = None;
    for package_count in [2, 1, 3] {
        // Each run is another branch of one network, as after a rollback of all machines.
        run_with(create_config(6), async |cluster| {
            cluster.wait_slots(package_count as Slot).await;
            certify_series(cluster, package_count).await;
            let client = cluster.create_client();
            let Some(cursor) = cursor.clone() else {
                let mut follower = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
                read_packages(&mut follower, package_count).await;
                cursor = Some(follower.cursor().clone());
                return;
            };
            let error = expect_error(&client, cursor).await;
            assert!(matches!(error, Error::LedgerFork { core: 0, .. }), "{error}");
        });
    }
}

#[test]
fn proof_waits_for_its_block_and_no_altered_byte_changes_what_it_shows() {
    let config = ClusterConfig { uses_bls_keys: true, epoch_count: 2, ..ClusterConfig::new(1, 6) };
    run_with(config, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let first_schedule = Schedule::new(cluster.schedule.network().clone());
        for (epoch, are_voters_confirmed) in [(1, true), (3, false)] {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch)).await;
            let (package, client) = (prepare_small(cluster, 1), cluster.create_client());
            let receipt = certify(cluster, &package).await;
            let proof = client.wait_for_finality_proof(receipt.guarantee()).await.unwrap();
            assert!(proof.is_compact() && proof.certification.encoded_size() < 800);
            let verified = proof.verify(&first_schedule).unwrap();
            assert_eq!(verified.event.entry.package_hash, package.hash().0);
            assert_eq!(verified.are_voters_confirmed, are_voters_confirmed);
            assert!(proof.verify(&cluster.schedule).unwrap().are_voters_confirmed);

            let bytes = proof.to_bytes();
            for offset in (0..bytes.len()).step_by(7) {
                let mut altered = bytes.clone();
                altered[offset] ^= 1;
                let result = FinalityProof::from_bytes(&altered)
                    .and_then(|proof| proof.verify(&first_schedule));
                // The key of a voter that has not signed is not needed.
                assert!(result.is_err() || offset > proof.certification.encoded_size());
                assert!(result.iter().all(|other| other.event == verified.event));
            }
        }
    });
}

#[test]
fn retired_keys_forge_no_proof_of_a_later_package() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successors = Vec::from_iter((0..5).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;
        let (package, client) = (prepare_small(cluster, 1), cluster.create_client());
        let receipt = certify(cluster, &package).await;
        let mut proof = client.wait_for_finality_proof(receipt.guarantee()).await.unwrap();

        // Those keys can still state an anchor slot of their own term.
        let mut verified = proof.verify(&cluster.schedule).unwrap();
        assert_eq!(client.confirm_finality(&verified).await.unwrap(), Some(true));
        verified.event.entry.anchor_slot = 5;
        assert_eq!(client.confirm_finality(&verified).await.unwrap(), Some(false));

        let keys = Vec::from_iter((0..5).map(|host| cluster.get_host(host).get_key()));
        let header = Header { voter_epoch: 0, ..proof.certification.head.header };
        proof.certification.head = sign_header(header, &keys);
        let error = proof.verify(&cluster.schedule).unwrap_err();
        assert!(error.to_string().contains("after the voters' epoch 0"), "{error}");
    });
}

#[test]
fn followers_do_not_displace_the_connection_of_a_builder() {
    run_with(create_config(6), async |cluster| {
        let (package, builder) = (prepare_small(cluster, 0), cluster.create_client());
        let lead = cluster.get_guarantors(0)[0];
        submit_to(&builder, lead, &package.signed).await.unwrap();
        // A connection that the builder still uses would be kept anyway.
        cluster.wait_slots(3).await;
        let dial_count = builder.endpoint().get_stats().dial_count;
        let (peer, mut readers) = (coreguard_simulation::get_peer(lead), Vec::new());
        for _ in 0..=coreguard_network::NonValidatorLimits::default().max_connections {
            let reader = cluster.create_client();
            reader.endpoint().connect(&peer).await.unwrap();
            readers.push(reader);
        }
        assert!(!readers[0].endpoint().get_peer_state(&peer.id).is_connected);
        assert!(builder.endpoint().get_peer_state(&peer.id).is_connected);
        assert_eq!(builder.endpoint().get_stats().dial_count, dial_count);
    });
}

#[test]
fn follower_dials_one_validator_per_long_poll_in_a_halt() {
    run_with(create_config(24), async |cluster| {
        let client = create_synced_client(cluster).await;
        let mut follower = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
        certify_small(cluster, 0).await;
        read_packages(&mut follower, 1).await;
        // The validators answer, but no message of the rounds leaves them.
        for host in cluster.list_hosts() {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (context.kind != kind::LEDGER || !context.is_initiator).then_some(message)
            }));
        }
        timeout(Duration::from_secs(60), follower.next_package()).await.unwrap_err();
        assert!(client.endpoint().get_stats().dial_count <= 3 + 8);

        cluster.list_hosts().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        let package = certify_small(cluster, 0).await;
        assert_eq!(read_packages(&mut follower, 1).await[0].2, package.hash());
    });
}

#[test]
fn follower_with_a_slow_clock_leaves_a_stale_bootstrap_peer() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        (0..50).for_each(|_| cluster.append_record(3, |_| {}));
        cluster.publish_schedule().await;
        let mut expected = vec![certify_small(cluster, 0).await.hash()];
        cluster.set_clocks_ahead(1_200);
        cluster.wait_slots(40).await;
        // By a slow clock, the last head of this host seems recent.
        cluster.isolate(&[5]);
        expected.push(certify_small(cluster, 0).await.hash());
        cluster.set_clocks_ahead(0);
        cluster.wait_slots(10).await;
        cluster.hosts[0].settings.bootstrap_peers = vec![coreguard_simulation::get_peer(5)];
        let mut follower =
            cluster.create_client().follow_ledger(create_cursor(cluster, 0)).unwrap();
        let found = read_packages(&mut follower, expected.len()).await;
        assert_eq!(Vec::from_iter(found.iter().map(|package| package.2)), expected);
    });
}

/// Returns whether each of the next `count` packages is disputed, and the cursor after each.
async fn read_marks(follower: &mut LedgerFollower, count: usize) -> (Vec<bool>, Vec<LedgerCursor>) {
    let (mut marks, mut cursors) = (Vec::new(), Vec::new());
    for _ in 0..count {
        read_packages(follower, 1).await;
        marks.push(follower.is_disputed());
        cursors.push(follower.cursor().clone());
    }
    (marks, cursors)
}

#[test]
fn live_late_and_resumed_followers_mark_the_second_report_of_a_package() {
    run(async |cluster| {
        let client = cluster.create_client();
        let mut live = client.follow_ledger(create_cursor(cluster, 0)).unwrap();
        let (package, pair) = (certify_small(cluster, 0).await, cluster.get_pair(0));
        certify_small(cluster, 0).await;
        assert_eq!(read_marks(&mut live, 2).await.0, [false, false]);
        let slot = package.signed.anchor_slot;
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
        cluster.restart([pair[0]]).await;
        assert_eq!(read_marks(&mut live, 1).await.0, [true]);
        cluster.wait_slots(40).await;
        certify_small(cluster, 0).await;
        assert_eq!(read_marks(&mut live, 1).await.0, [false]);

        let mut late = cluster.create_client().follow_ledger(create_cursor(cluster, 0)).unwrap();
        let (marks, cursors) = read_marks(&mut late, 4).await;
        assert_eq!(marks, [false, false, true, false]);
        for (count, cursor) in (1..4).zip(cursors) {
            let mut resumed = cluster.create_client().follow_ledger(cursor).unwrap();
            assert_eq!(read_marks(&mut resumed, 4 - count).await.0, marks[count..]);
        }
    });
}
