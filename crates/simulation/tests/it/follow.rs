//! A follower returns every certified package once, and no other.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use coreguard_client::{
    Client, ClientConfig, Cursor, Error, Follower, PackageBuilder, PackageFilter,
};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    ChainView, Public, RootIdentifier, SegmentTreeRoot, Slot, WorkPackageHash, codec, development,
    messages::{ListPosition, ListResponse, MAX_LISTED_GUARANTEES, kind},
};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, RepeatedKey, Route, TestPackage, get_builder_key,
};
use tokio::time::{Instant, timeout_at};

use crate::{guaranteed_parents::ShardSender, support::*};

pub fn create_cursor(cluster: &Cluster, builder: Option<Public>) -> Cursor {
    Cursor::new(cluster.schedule.network(), PackageFilter { cores: [0, 1].into(), builder }, 0)
}

/// Returns a follower with a new client, as after a restart.
pub fn resume_from(cluster: &mut Cluster, cursor: &Cursor) -> Follower {
    cluster.create_client().follow(cursor.to_string().parse().unwrap()).unwrap()
}

/// Returns the sorted hashes of the packages that `follower` returns within `slot_count` slots.
pub async fn collect_hashes(
    cluster: &Cluster,
    follower: &mut Follower,
    slot_count: Slot,
) -> Vec<WorkPackageHash> {
    let deadline = Instant::now() + cluster.parameters().slot_duration() * slot_count;
    let mut hashes = Vec::new();
    while let Ok(guarantee) = timeout_at(deadline, follower.next_package()).await {
        hashes.push(guarantee.unwrap().package_hash());
    }
    hashes.sort();
    hashes
}

pub fn sort_hashes(packages: &[Arc<TestPackage>]) -> Vec<WorkPackageHash> {
    let mut hashes = Vec::from_iter(packages.iter().map(|package| package.hash()));
    hashes.sort();
    hashes
}

#[test]
fn follower_that_restarts_after_each_package_returns_each_once_while_validators_fail() {
    run(async |cluster| {
        let mut packages = certify_series(cluster, 24).await;
        packages.push(certify_small(cluster, 1).await);
        certify_small(cluster, 2).await;
        cluster.kill([0, 1].map(|core| cluster.get_guarantors(core)[0]));
        let mut cursor = create_cursor(cluster, Some(get_builder_key().public()));
        for package in &packages[..10] {
            let mut follower = resume_from(cluster, &cursor);
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
            cursor = follower.cursor().clone();
        }
        let mut follower = resume_from(cluster, &cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 2).await, sort_hashes(&packages[10..]));
        let live = certify_small(cluster, 1).await;
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, [live.hash()]);
        let mut follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, []);

        let mut follower = resume_from(cluster, &create_cursor(cluster, Some([7; 32].into())));
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
    });
}

#[test]
fn package_that_is_certified_after_later_ones_is_not_skipped_even_with_a_wrong_clock() {
    run(async |cluster| {
        let late = prepare_small(cluster, 0);
        let later_packages = certify_series(cluster, 5).await;
        let time =
            cluster.parameters().get_slot_start(cluster.get_slot()) + Duration::from_secs(3_600);
        let socket = cluster.network.bind(1_000, cluster.link);
        let config = ClientConfig {
            clock: Arc::new(TokioClock::new(time)),
            seed: [1; 32].into(),
            ..ClientConfig::new(cluster.schedule.clone(), socket)
        };
        let mut follower =
            Client::new(config).unwrap().follow(create_cursor(cluster, None)).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, sort_hashes(&later_packages));
        certify(cluster, &late).await;
        cluster.wait_slots(20).await;
        let mut follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, [late.hash()]);
    });
}

#[test]
fn guarantee_without_shards_is_listed_as_uncertified_and_not_followed() {
    run(async |cluster| {
        let mut packages = certify_series(cluster, 9).await;
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let (uncertified_hash, [signer, _]) = (guarantee.package_hash(), cluster.get_pair(0));
        let peer = FaultyPeer::start(cluster, signer);
        peer.distribute(Route::Announcement, &[Forgery { guarantee, shards: None }]).await;
        packages.extend(certify_series(cluster, 9).await);

        let client = cluster.create_client();
        let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
        let expected =
            listed.iter().map(|guarantee| Some(guarantee.package_hash() != uncertified_hash));
        assert_eq!(listed.len(), 19);
        assert_eq!(client.check_certified(&listed).await.unwrap(), Vec::from_iter(expected));
        let mut follower = client.follow(create_cursor(cluster, None)).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, sort_hashes(&packages));
    });
}

#[test]
fn follower_returns_closed_history_with_a_third_down() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(36).await;
        cluster.kill(0..3);
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
    });
}

#[test]
fn cursor_that_retention_has_overtaken_is_an_error() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 4;
    run_with(config, async |cluster| {
        cluster.wait_slots(12).await;
        let package = certify_small(cluster, 0).await;
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
        cluster.wait_slots(12).await;
        let result = resume_from(cluster, follower.cursor()).next_package().await;
        assert!(matches!(result, Err(Error::ExpiredCursor { .. })));
    });
}

#[test]
fn packages_of_one_slot_follow_those_that_they_import_from() {
    run(async |cluster| {
        let mut packages = vec![certify_small(cluster, 0).await];
        for index in 0..3 {
            let root = SegmentTreeRoot::from(packages[index].exports.root());
            let work = build_work(cluster, 10).import(root, 0);
            packages.push(cluster.prepare(0, work));
            certify(cluster, &packages[index + 1]).await;
        }
        assert!(!packages.is_sorted_by_key(|package| package.report.hash()));
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        for package in packages {
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
        }
    });
}

#[test]
fn wrong_clocks_of_most_validators_expire_no_cursor_and_skip_no_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 1_000;
    run_with(config, async |cluster| {
        cluster.wait_slots(30).await;
        let mut old_follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut old_follower, 1).await, []);
        let filter = old_follower.cursor().filter().clone();
        let cursor = Cursor::new(cluster.schedule.network(), filter, cluster.get_slot());
        let mut new_follower = resume_from(cluster, &cursor);
        let package = prepare_small(cluster, 0);
        (0..4).for_each(|host| cluster.get_host(host).set_clock_offset(100_000_000 << host));
        assert_eq!(collect_hashes(cluster, &mut new_follower, 1).await, []);
        assert_eq!(collect_hashes(cluster, &mut old_follower, 4).await, []);

        (0..4).for_each(|host| cluster.get_host(host).set_clock_offset(0));
        assert!(cluster.wait_until_signing(4).await);
        certify(cluster, &package).await;
        for follower in [&mut old_follower, &mut new_follower] {
            assert_eq!(collect_hashes(cluster, follower, 5).await, [package.hash()]);
        }
    });
}

#[test]
fn cursor_that_was_saved_before_its_first_slot_closed_expires() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        let filter = create_cursor(cluster, None).filter().clone();
        let cursor = Cursor::new(cluster.schedule.network(), filter, cluster.get_slot());
        certify_small(cluster, 0).await;
        let mut follower = resume_from(cluster, &cursor);
        follower.next_package().await.unwrap();
        certify_small(cluster, 0).await;
        cluster.wait_slots(70).await;
        certify_small(cluster, 0).await;
        let result = resume_from(cluster, follower.cursor()).next_package().await;
        assert!(matches!(result, Err(Error::ExpiredCursor { .. })));
    });
}

#[test]
fn follower_that_has_started_before_its_first_slot_expires_with_that_slot() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        let (filter, first_slot) =
            (create_cursor(cluster, None).filter().clone(), cluster.get_slot() + 10);
        let cursor = Cursor::new(cluster.schedule.network(), filter, first_slot);
        let mut follower = resume_from(cluster, &cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
        cluster.wait_for_slot(cluster.parameters().get_expiry_slot(first_slot)).await;
        // The ledger's running time decides the expiry, and can be behind the clock.
        let has_expired = |cluster: &Cluster| {
            cluster.list_hosts().all(|host| get_retained_start(cluster, host) > first_slot)
        };
        assert!(cluster.wait_until(3, has_expired).await);
        let deadline = Instant::now() + cluster.parameters().slot_duration() * 10;
        let result = timeout_at(deadline, follower.next_package()).await;
        assert!(matches!(result, Ok(Err(Error::ExpiredCursor { .. }))), "{result:?}");
    });
}

#[test]
fn importer_follows_its_exporter_of_another_core() {
    run(async |cluster| {
        let mut packages = Vec::new();
        for _ in 0..8 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let exporter = certify_small(cluster, 0).await;
            let root = SegmentTreeRoot::from(exporter.exports.root());
            let work = build_work(cluster, 10).import(root, 0);
            let importer = cluster.prepare(1, work);
            certify(cluster, &importer).await;
            packages.extend([exporter, importer]);
        }
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        for package in packages {
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
        }
    });
}

#[test]
fn listing_fails_unless_two_thirds_answer() {
    run(async |cluster| {
        certify_small(cluster, 0).await;
        cluster.kill(0..3);
        let listed = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await;
        assert_eq!(listed.unwrap().len(), 1);
        cluster.kill([3]);
        cluster.create_client().list_guarantees(0, 0..Slot::MAX).await.unwrap_err();
    });
}

#[test]
fn second_report_of_a_package_is_not_returned() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        follower.next_package().await.unwrap();
        let mut resumed = resume_from(cluster, follower.cursor());
        let (pair, slot) = (cluster.get_pair(0), package.report.context.anchor_slot);
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
        let forged = [forgery.guarantee.clone()];
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
        assert_eq!(cluster.create_client().check_certified(&forged).await.unwrap(), [true.into()]);

        assert_eq!(collect_hashes(cluster, &mut follower, 6).await, []);
        assert_eq!(collect_hashes(cluster, &mut resumed, 6).await, []);
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(follower.next_package().await.unwrap().report_hash(), package.report.hash());
        assert_eq!(collect_hashes(cluster, &mut follower, 6).await, []);
    });
}

#[test]
fn quorum_that_needs_a_slow_validator_confirms_a_package() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(2).await;
        cluster.kill([0]);
        cluster.network.set_link(1, Link { delay: Duration::from_millis(1_200), ..cluster.link });
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
    });
}

/// Returns a client whose clock is at the start of `slot`.
fn create_client_at(cluster: &Cluster, slot: Slot) -> Client {
    let config = ClientConfig {
        clock: Arc::new(TokioClock::new(cluster.parameters().get_slot_start(slot))),
        seed: [1; 32].into(),
        ..ClientConfig::new(cluster.schedule.clone(), cluster.network.bind(1_000, cluster.link))
    };
    Client::new(config).unwrap()
}

#[test]
fn new_cursor_of_a_client_with_a_slow_clock_does_not_expire() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        cluster.wait_slots(80).await;
        let package = certify_small(cluster, 0).await;
        let client = create_client_at(cluster, 0);
        let mut follower = client.follow(create_cursor(cluster, None)).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, [package.hash()]);
    });
}

#[test]
fn predecessor_completes_a_quorum_while_its_successor_lacks_the_shard() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        let successor = cluster.replace_validator(5, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.get_host(successor).behavior.lock().rewrite =
            Some(Box::new(|context, message| match (context.kind, context.is_initiator) {
                (kind::CHECK_SHARDS, false) => Some(codec::encode(&vec![false])),
                (kind::GET_ASSURANCE, false) => None,
                _ => Some(message),
            }));
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        cluster.kill([0]);
        let client = cluster.create_client();
        client.collect_receipt(&guarantee).await.unwrap();
        let mut follower = client.follow(create_cursor(cluster, None)).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 5).await, [package.hash()]);
    });
}

#[test]
fn follower_returns_packages_after_the_schedule_has_ended_with_a_validator_down() {
    run_with(ClusterConfig { epoch_count: 4, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        cluster.kill([0]);
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 20).await, [package.hash()]);
    });
}

#[test]
fn cursor_expires_after_the_schedule_has_ended_with_a_validator_down() {
    let mut config = ClusterConfig { epoch_count: 4, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = config.parameters.epoch_slots;
    run_with(config, async |cluster| {
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        collect_hashes(cluster, &mut follower, 2).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4) - 2).await;
        certify_small(cluster, 0).await;
        cluster.wait_slots(4).await;
        cluster.kill([0]);
        let result = resume_from(cluster, follower.cursor()).next_package().await;
        assert!(matches!(result, Err(Error::ExpiredCursor { .. })), "{result:?}");
    });
}

#[test]
fn cursor_outlasts_a_halt_in_which_the_schedule_ends() {
    let mut config = ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = 3 * config.parameters.epoch_slots;
    run_with(config, async |cluster| {
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        collect_hashes(cluster, &mut follower, 2).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(2).await;
        cluster.kill(0..2);
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 5).await;
        let mut follower = resume_from(cluster, follower.cursor());
        let mut hashes = collect_hashes(cluster, &mut follower, 20).await;
        cluster.restart(0..2).await;
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        hashes.extend(collect_hashes(cluster, &mut follower, 20).await);
        assert_eq!(hashes, [package.hash()]);
    });
}

/// Certifies a package of core 0 that exports `state`, and imports segment 0 of `parent`.
async fn certify_state(
    cluster: &mut Cluster,
    state: u8,
    parent: Option<RootIdentifier>,
) -> Arc<TestPackage> {
    let work = PackageBuilder::publish(vec![state].into());
    let package =
        cluster.prepare(0, parent.into_iter().fold(work, |work, root| work.import(root, 0)));
    certify(cluster, &package).await;
    package
}

#[test]
fn importer_follows_its_exporter_if_it_keeps_or_restores_an_earlier_state() {
    run(async |cluster| {
        let get_root = |package: &TestPackage| SegmentTreeRoot::from(package.exports.root()).into();
        let mut packages = vec![certify_state(cluster, 0, None).await];
        let initial_root = Some(get_root(&packages[0]));
        for round in 1..=16 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let is_unchanged = round % 2 == 0;
            let exporter =
                certify_state(cluster, if is_unchanged { 0 } else { round }, initial_root).await;
            let parent = if is_unchanged { exporter.hash().into() } else { get_root(&exporter) };
            packages.extend([exporter, certify_state(cluster, 0, Some(parent)).await]);
        }
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        for package in packages {
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
        }
    });
}

#[test]
fn importer_follows_an_exporter_that_the_listing_of_its_core_has_missed() {
    run(async |cluster| {
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
        let exporter = certify_small(cluster, 0).await;
        let work = build_work(cluster, 10).import(exporter.hash(), 0);
        let importer = cluster.prepare(1, work);
        certify(cluster, &importer).await;
        // Each of the first poll's listers answers as before the exporter arrived.
        let (report_hash, stale_count) = (exporter.report.hash(), Arc::new(AtomicUsize::new(0)));
        for host in cluster.list_hosts() {
            let stale_count = stale_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_stale = context.kind == kind::LIST_GUARANTEES
                        && codec::decode::<ListResponse>(&message).is_ok_and(|page| {
                            page.entries.iter().any(|each| each.report_hash == report_hash)
                        })
                        && stale_count.fetch_add(1, Ordering::Relaxed) < 8;
                    let empty_page = ListResponse { is_synced: true, entries: Vec::new() };
                    Some(if is_stale { codec::encode(&empty_page) } else { message })
                }));
        }
        for package in [exporter, importer] {
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
        }
    });
}

#[test]
fn importer_follows_an_exporter_that_the_sampled_listers_lack() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let mut follower =
            resume_from(cluster, &Cursor::new(cluster.schedule.network(), filter, 0));
        // The listers are random, so only some polls take all three pages without the exporter.
        for round in 0..100 {
            assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
            let exporter = certify_state(cluster, 1, None).await;
            let importer = certify_state(cluster, 2, Some(exporter.hash().into())).await;
            let report_hash = exporter.report.hash();
            for host in cluster.list_hosts().take(3) {
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(move |context, message| {
                        if context.kind == kind::LIST_GUARANTEES
                            && let Ok(mut page) = codec::decode::<ListResponse>(&message)
                        {
                            page.entries.retain(|each| each.report_hash != report_hash);
                            return Some(codec::encode(&page));
                        }
                        Some(message)
                    }));
            }
            for package in [exporter, importer] {
                let actual = follower.next_package().await.unwrap().package_hash();
                assert_eq!(actual, package.hash(), "round {round}");
            }
        }
    });
}

#[test]
fn descendant_on_another_core_does_not_count_as_an_earlier_exporter() {
    run(async |cluster| {
        let get_root = |package: &TestPackage| SegmentTreeRoot::from(package.exports.root()).into();
        let ancestor = certify_small(cluster, 1).await;
        for round in 0..16 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            // Either the last package names its parent's hash, or the first has no import.
            let is_by_hash = round % 2 == 0;
            let mut parent: Option<RootIdentifier> = is_by_hash.then(|| get_root(&ancestor));
            let mut packages = Vec::new();
            for (index, (core, state)) in [(1, 0), (0, 1), (0, 0), (1, 1)].into_iter().enumerate() {
                let work = PackageBuilder::publish(vec![round, state].into());
                let work = parent.into_iter().fold(work, |work, root| work.import(root, 0));
                let package = cluster.prepare(core, work);
                certify(cluster, &package).await;
                let is_named = is_by_hash && index == 2;
                parent = Some(if is_named { package.hash().into() } else { get_root(&package) });
                packages.push(package);
            }
            let filter = PackageFilter { cores: [0].into(), builder: None };
            let cursor =
                Cursor::new(cluster.schedule.network(), filter, packages[1].signed.anchor_slot);
            let first = resume_from(cluster, &cursor).next_package().await.unwrap();
            assert_eq!(first.package_hash(), packages[1].hash(), "round {round}");
        }
    });
}

/// Prepares a package for each core and state of `steps`. Each imports from the previous one: by hash if
/// that has one of `states_by_hash`, and otherwise by root.
fn prepare_chain(
    cluster: &mut Cluster,
    round: u8,
    steps: &[(u16, u8)],
    states_by_hash: &[u8],
) -> Vec<Arc<TestPackage>> {
    let (mut packages, mut parent) = (Vec::new(), None::<RootIdentifier>);
    for &(core, state) in steps {
        let work = PackageBuilder::publish(vec![round, state].into());
        let package =
            cluster.prepare(core, parent.into_iter().fold(work, |work, root| work.import(root, 0)));
        parent = Some(match states_by_hash.contains(&state) {
            true => package.hash().into(),
            false => SegmentTreeRoot::from(package.exports.root()).into(),
        });
        packages.push(package);
    }
    packages
}

/// Requires that a follower of core 0 starts the slot of `expected` with it, within two slots.
async fn assert_first_of_slot(cluster: &mut Cluster, expected: &TestPackage, round: u8) {
    let filter = PackageFilter { cores: [0].into(), builder: None };
    let cursor = Cursor::new(cluster.schedule.network(), filter, expected.signed.anchor_slot);
    let deadline = Instant::now() + cluster.parameters().slot_duration() * 2;
    let mut follower = resume_from(cluster, &cursor);
    let first = timeout_at(deadline, follower.next_package()).await;
    assert_eq!(first.unwrap().unwrap().package_hash(), expected.hash(), "round {round}");
    assert!(!follower.is_order_uncertain(), "round {round}");
}

#[test]
fn cycle_starts_at_the_root_that_another_core_has_exported_first() {
    run(async |cluster| {
        let direct = [(1, 1), (1, 2), (0, 3), (0, 2), (1, 3)];
        let indirect = [(1, 1), (1, 2), (0, 3), (0, 2), (2, 4), (1, 3)];
        for round in 0..24 {
            cluster.wait_for_slot(cluster.get_slot() + 2).await;
            let packages = match round % 3 {
                0 => prepare_chain(cluster, round, &direct, &[]),
                1 => prepare_chain(cluster, round, &indirect, &[]),
                _ => prepare_chain(cluster, round, &indirect, &[1, 4]),
            };
            for package in &packages {
                certify(cluster, package).await;
            }
            assert_first_of_slot(cluster, &packages[2], round).await;
        }
    });
}

#[test]
fn cycle_is_ordered_although_its_ancestry_is_long() {
    run(async |cluster| {
        let build_steps =
            |first: u8| (first..first + 9).map(|state| (1 + u16::from(state % 2), state));
        let cycle = [(2, 2), (0, 3), (0, 2)];
        let steps =
            Vec::from_iter(build_steps(10).chain(cycle).chain(build_steps(20)).chain([(2, 3)]));
        // The report hashes alone would put the importer first.
        let (round, packages) = (0..=u8::MAX)
            .map(|round| (round, prepare_chain(cluster, round, &steps, &[])))
            .find(|(_, packages)| packages[11].report.hash() < packages[10].report.hash())
            .unwrap();
        for package in &packages {
            certify(cluster, package).await;
        }
        assert_first_of_slot(cluster, &packages[10], round).await;
    });
}

#[test]
fn cycle_whose_start_is_unknown_is_returned_as_uncertain() {
    run(async |cluster| {
        // The exporter of the first root is never certified, and the last package descends from it.
        let packages = prepare_chain(cluster, 0, &[(1, 2), (0, 3), (0, 2), (1, 3)], &[]);
        let sender = ShardSender::start(cluster);
        for package in &packages[1..] {
            sender.push_to_all(cluster, package).await;
        }
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let mut follower =
            resume_from(cluster, &Cursor::new(cluster.schedule.network(), filter, 0));
        for is_uncertain in [true, false] {
            follower.next_package().await.unwrap();
            assert_eq!(follower.is_order_uncertain(), is_uncertain);
        }
    });
}

#[test]
fn importer_of_a_root_that_only_a_later_slot_exports_is_uncertain() {
    for (is_importing, wait_slots) in [(true, 0), (true, 40), (false, 0), (false, 40)] {
        run(async move |cluster| {
            let origin = certify_small(cluster, 1).await;
            cluster.wait_slots(1).await;
            let publish = |state: u8| PackageBuilder::publish(vec![state].into());
            let root = match is_importing {
                true => coreguard_client::compute_file_root(&[1]).unwrap(),
                false => origin.exports.root().into(),
            };
            let signed = cluster.sign(0, publish(2).import(root, 0));
            cluster.wait_slots(1).await;
            certify_state(cluster, 1, None).await;
            let importer = cluster.observer.register(signed);
            certify(cluster, &importer).await;
            cluster.wait_slots(wait_slots).await;
            let filter = PackageFilter { cores: [0].into(), builder: None };
            let mut follower =
                resume_from(cluster, &Cursor::new(cluster.schedule.network(), filter, 0));
            assert_eq!(follower.next_package().await.unwrap().package_hash(), importer.hash());
            assert_eq!(follower.is_order_uncertain(), is_importing, "wait_slots: {wait_slots}");
        });
    }
}

#[test]
fn importer_of_another_builders_uncertified_package_is_uncertain() {
    run_with(ClusterConfig::new(1, 18), async |cluster| {
        let key = development::get_seed(777).derive_signing_key();
        let work = PackageBuilder::publish(vec![1].into()).build().unwrap();
        let signed = work.sign(cluster.schedule.network(), 0, cluster.get_slot(), &key);
        let exporter = cluster.observer.register(signed);
        let root = SegmentTreeRoot::from(exporter.exports.root());
        let importer = cluster.prepare(0, PackageBuilder::publish(vec![2].into()).import(root, 0));
        let sender = ShardSender::start(cluster);
        sender.push_to_signers(cluster, &exporter).await;
        sender.push_to_all(cluster, &importer).await;
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(follower.next_package().await.unwrap().package_hash(), importer.hash());
        assert!(follower.is_order_uncertain());
    });
}

#[test]
fn ancestor_with_many_imports_costs_a_bounded_number_of_surveys() {
    const IMPORT_COUNT: u16 = 600;
    run(async |cluster| {
        // No package of the cycle has a proven start, since these exporters are never guaranteed.
        let mut ancestor = PackageBuilder::publish(vec![0, 2].into());
        for index in 0..IMPORT_COUNT {
            let parent = cluster.prepare(2, PackageBuilder::publish(codec::encode(&(9u8, index))));
            ancestor = ancestor.import(SegmentTreeRoot::from(parent.exports.root()), 0);
        }
        let mut packages = prepare_chain(cluster, 0, &[(1, 2), (0, 3), (0, 2)], &[]);
        packages[0] = cluster.prepare(1, ancestor);
        let (sender, survey_count) = (ShardSender::start(cluster), Arc::new(AtomicUsize::new(0)));
        for package in &packages {
            sender.push_to_all(cluster, package).await;
        }
        let (host, counter) = (cluster.list_running_hosts()[0], survey_count.clone());
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            counter.fetch_add(usize::from(context.kind == kind::SURVEY_KEY), Ordering::Relaxed);
            Some(message)
        }));
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let mut follower =
            resume_from(cluster, &Cursor::new(cluster.schedule.network(), filter, 0));
        assert_eq!(follower.next_package().await.unwrap().package_hash(), packages[1].hash());
        assert!(follower.is_order_uncertain());
        let survey_count = survey_count.load(Ordering::Relaxed);
        assert!((100..200).contains(&survey_count), "survey_count: {survey_count}");
    });
}

#[test]
fn importer_follows_the_exporter_of_another_builder_on_its_core() {
    run(async |cluster| {
        let key = development::get_seed(777).derive_signing_key();
        let work = PackageBuilder::publish(vec![1].into()).build().unwrap();
        let signed = work.sign(cluster.schedule.network(), 0, cluster.get_slot(), &key);
        let exporter = cluster.observer.register(signed);
        let root = SegmentTreeRoot::from(exporter.exports.root());
        // The report hashes alone would put the importer first.
        let importer = (2..=u8::MAX)
            .map(|state| {
                cluster.prepare(0, PackageBuilder::publish(vec![state].into()).import(root, 0))
            })
            .find(|importer| importer.report.hash() < exporter.report.hash())
            .unwrap();
        let sender = ShardSender::start(cluster);
        for package in [&exporter, &importer] {
            sender.push_to_all(cluster, package).await;
        }
        assert_first_of_slot(cluster, &exporter, 0).await;
    });
}

#[test]
fn first_slot_that_has_expired_is_an_error_also_with_a_third_down() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(70).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        for down_count in [0, 2] {
            cluster.kill(0..down_count);
            for first_slot in [0, 1, package.signed.anchor_slot] {
                let filter = create_cursor(cluster, None).filter().clone();
                let cursor = Cursor::new(cluster.schedule.network(), filter, first_slot);
                match resume_from(cluster, &cursor).next_package().await {
                    Err(Error::ExpiredCursor { first_slot: 1, next_cursor: None, .. }) => {}
                    Ok(first) if first_slot != 1 && first.package_hash() == package.hash() => {}
                    result => panic!("first_slot: {first_slot}, result: {result:?}"),
                }
            }
        }
    });
}

#[test]
fn uncertified_exporter_of_another_core_is_not_fetched() {
    run(async |cluster| {
        let steps = [(1, 1), (1, 2), (0, 3), (0, 2), (1, 3)];
        // The report hashes alone would put the importer first.
        let (round, packages) = (0..=u8::MAX)
            .map(|round| (round, prepare_chain(cluster, round, &steps, &[])))
            .find(|(_, packages)| packages[3].report.hash() < packages[2].report.hash())
            .unwrap();
        for package in &packages[..4] {
            certify(cluster, package).await;
        }
        // No validator has this package, but the surveys of its root list it.
        let guarantee = sign_guarantee(cluster, packages[4].report.clone());
        let (position, [signer, _]) = (ListPosition::from(&guarantee), cluster.get_pair(1));
        let peer = FaultyPeer::start(cluster, signer);
        peer.distribute(Route::Announcement, &[Forgery { guarantee, shards: None }]).await;
        let report_hash = packages[2].report.hash();
        for host in cluster.list_hosts() {
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    if context.kind == kind::SURVEY_KEY
                        && let Ok(mut page) = codec::decode::<Vec<ListPosition>>(&message)
                        && page.iter().any(|each| each.report_hash == report_hash)
                    {
                        page.push(position);
                        page.sort();
                        return Some(codec::encode(&page));
                    }
                    Some(message)
                }));
        }
        assert_first_of_slot(cluster, &packages[2], round).await;
    });
}

#[test]
fn package_that_arrives_during_a_poll_does_not_count_as_an_earlier_exporter() {
    run(async |cluster| {
        let get_root = |package: &TestPackage| SegmentTreeRoot::from(package.exports.root());
        for round in 0..12 {
            let (origin_core, last_core) = [(0, 0), (0, 1), (1, 0)][usize::from(round % 3)];
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let publish = |state: &[u8]| PackageBuilder::publish([&[round], state].concat().into());
            let origin = cluster.prepare(origin_core, publish(&[0]));
            certify(cluster, &origin).await;
            if origin_core == 0 {
                cluster.wait_for_slot(cluster.get_slot() + 1).await;
            }
            let exporter = cluster.prepare(0, publish(&[1]).import(get_root(&origin), 0));
            certify(cluster, &exporter).await;
            let importer = cluster.prepare(0, publish(&[0]).import(get_root(&exporter), 0));
            certify(cluster, &importer).await;
            let last = cluster.prepare(last_core, publish(&[1, 0]).import(get_root(&importer), 0));

            // The follower repeats its survey until this request is answered.
            for host in cluster.list_hosts() {
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(|context, message| {
                        (context.kind != kind::FIND_DELETED_EXPORTER).then_some(message)
                    }));
            }
            let filter = PackageFilter { cores: [0].into(), builder: None };
            let cursor =
                Cursor::new(cluster.schedule.network(), filter, exporter.signed.anchor_slot);
            let mut follower = resume_from(cluster, &cursor);
            let (first, ()) = tokio::join!(follower.next_package(), async {
                cluster.wait_slots(1).await;
                certify(cluster, &last).await;
                for host in cluster.list_hosts() {
                    cluster.get_host(host).behavior.lock().rewrite = None;
                }
            });
            assert_eq!(first.unwrap().package_hash(), exporter.hash(), "round {round}");
        }
    });
}

#[test]
fn importer_follows_an_exporter_if_a_slot_repeats_states() {
    run(async |cluster| {
        let get_root = |package: &TestPackage| SegmentTreeRoot::from(package.exports.root());
        let mut parent_roots = BTreeMap::new();
        for first_state in (0..8).map(|round| 3 * round) {
            let mut root = get_root(&*certify_state(cluster, first_state, None).await);
            cluster.wait_slots(3).await;
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            for offset in [1, 2, 1, 0] {
                let package = certify_state(cluster, first_state + offset, Some(root.into())).await;
                parent_roots.insert(package.hash(), mem::replace(&mut root, get_root(&package)));
            }
        }
        let (mut follower, mut roots) =
            (resume_from(cluster, &create_cursor(cluster, None)), Vec::new());
        for _ in 0..8 * 5 {
            let guarantee = follower.next_package().await.unwrap();
            assert!(
                parent_roots.get(&guarantee.package_hash()).is_none_or(|root| roots.contains(root))
            );
            roots.push(guarantee.segments_root());
        }
    });
}

#[test]
fn new_follower_outlasts_the_expiry_of_what_it_has_returned_in_an_outage() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(55).await;
        cluster.kill(0..2);
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 30).await, [package.hash()]);
        cluster.restart(0..2).await;
        assert_eq!(collect_hashes(cluster, &mut follower, 30).await, []);
    });
}

#[test]
fn importer_follows_its_exporter_if_it_restores_the_state_of_a_deleted_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 80;
    run_with(config, async |cluster| {
        let get_root = |package: &TestPackage| SegmentTreeRoot::from(package.exports.root()).into();
        // These exporters expire before the imports of their roots.
        for state in 1..=8 {
            certify_state(cluster, state, None).await;
        }
        cluster.wait_slots(25).await;
        let (origin, mut packages) = (certify_state(cluster, 0, None).await, Vec::new());
        cluster.wait_slots(65).await;
        for state in 1..=8 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let exporter = certify_state(cluster, state, Some(get_root(&origin))).await;
            let work = PackageBuilder::publish(vec![0].into()).import(get_root(&exporter), 0);
            let importer = cluster.prepare(0, work);
            // Without a known earlier exporter, the lower report hash would go first.
            if importer.report.hash() < exporter.report.hash() {
                certify(cluster, &importer).await;
                packages = vec![exporter, importer];
                break;
            }
        }
        cluster.wait_slots(45).await;
        assert!(!cluster.has_shards(0, &[origin]));
        let filter = create_cursor(cluster, None).filter().clone();
        let cursor =
            Cursor::new(cluster.schedule.network(), filter, packages[0].signed.anchor_slot);
        let mut follower = resume_from(cluster, &cursor);
        for package in packages {
            assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
        }
    });
}

#[test]
fn report_that_repeats_the_hash_of_another_slots_package_is_not_returned() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 80;
    run_with(config, async |cluster| {
        let package = certify_small(cluster, 0).await;
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        follower.next_package().await.unwrap();
        // The package has been deleted before the second forgery.
        for slot_count in [30, 80] {
            assert_eq!(collect_hashes(cluster, &mut follower, slot_count).await, []);
            cluster.wait_for_rotation().await;
            let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
            let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
            let forged = [forgery.guarantee.clone()];
            FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
            let results = cluster.create_client().check_certified(&forged).await;
            assert_eq!(results.unwrap(), [Some(true)]);
            cluster.restart([pair[0]]).await;
            follower = resume_from(cluster, follower.cursor());
            let later = certify_small(cluster, 1).await;
            assert_eq!(collect_hashes(cluster, &mut follower, 6).await, [later.hash()]);
        }
    });
}

#[test]
fn false_claims_of_a_repeated_hash_neither_hide_nor_dispute_a_package() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.kill([3]);
        for host in 0..3 {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_check = context.kind == kind::CHECK_REPEATED_HASHES;
                Some(if is_check { codec::encode(&vec![true]) } else { message })
            }));
        }
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
        assert!(!follower.is_disputed());
    });
}

#[test]
fn outage_of_the_repetition_check_omits_no_certified_report() {
    run(async |cluster| {
        let (template, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let forgery = cluster.forge(&template, RepeatedKey::ErasureRoot, pair, cluster.get_slot());
        let hash = forgery.guarantee.package_hash();
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
        cluster.restart([pair[0]]).await;
        (0..4).for_each(|host| cluster.stall_replies(host, &[kind::CHECK_REPEATED_HASHES]));
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 40).await, []);
        cluster.hosts.iter().for_each(|host| host.behavior.lock().rewrite = None);
        follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [hash]);
    });
}

/// Makes every validator send an undecodable reply on the streams of `kinds`.
fn corrupt_replies(cluster: &Cluster, kinds: &'static [u8]) {
    for host in 0..cluster.parameters().validator_count {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_corrupted = kinds.contains(&context.kind) && !context.is_initiator;
            Some(if is_corrupted { vec![u8::MAX].into() } else { message })
        }));
    }
}

#[test]
fn expiring_package_is_not_skipped_if_only_the_events_arrive() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        cluster.wait_slots(30).await;
        let filter = create_cursor(cluster, None).filter().clone();
        let cursor = Cursor::new(cluster.schedule.network(), filter, cluster.get_slot());
        let mut follower = resume_from(cluster, &cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
        let package = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 7).await;

        corrupt_replies(cluster, &[kind::FIND_GUARANTEES, kind::LIST_GUARANTEES]);
        let mut follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
        corrupt_replies(cluster, &[]);
        assert_eq!(collect_hashes(cluster, &mut follower, 15).await, [package.hash()]);
    });
}

/// Makes `host` add `position` to each of its listings.
fn add_to_listings(cluster: &Cluster, host: u16, position: ListPosition) {
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        if context.kind != kind::LIST_GUARANTEES || context.is_initiator {
            return Some(message);
        }
        let mut page: ListResponse = codec::decode(&message).unwrap();
        page.entries.push(position);
        page.entries.sort();
        Some(codec::encode(&page))
    }));
}

/// Resumes a follower of core 1 `remaining_slots` before a listed report expires, with one validator
/// down. The report `is_invented` by one validator, or else is of core 0 and listed by two.
fn check_follower_outlasts_report(is_invented: bool, remaining_slots: Slot) {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 60;
    run_with(config, async move |cluster| {
        cluster.wait_slots(30).await;
        let filter = PackageFilter { cores: [1].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, cluster.get_slot());
        let mut follower = resume_from(cluster, &cursor);
        assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
        let unselected = certify_small(cluster, 0).await;
        let anchor_slot = unselected.signed.anchor_slot;
        cluster.wait_slots(3).await;
        let package = certify_small(cluster, 1).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(anchor_slot);
        cluster.wait_for_slot(expiry_slot - remaining_slots).await;

        cluster.kill([5]);
        let (report_hash, lister_count) =
            if is_invented { ([7; 32].into(), 1) } else { (unselected.report.hash(), 2) };
        let position = ListPosition { anchor_slot, report_hash };
        (0..lister_count).for_each(|host| add_to_listings(cluster, host, position));
        let mut follower = resume_from(cluster, follower.cursor());
        assert_eq!(collect_hashes(cluster, &mut follower, 30).await, [package.hash()]);
    });
}

#[test]
fn invented_report_does_not_end_a_follower_that_resumes_in_its_last_slots() {
    check_follower_outlasts_report(true, 5);
}

#[test]
fn invented_report_does_not_end_a_follower_that_resumes_one_poll_before_its_last_slots() {
    check_follower_outlasts_report(true, 11);
}

#[test]
fn report_of_another_core_does_not_end_a_follower_that_resumes_in_its_last_slots() {
    check_follower_outlasts_report(false, 4);
}

#[test]
fn nearby_lister_of_invented_reports_before_the_boundary_stops_no_follower() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 40).await, []);
        for host in 1..6 {
            cluster
                .network
                .set_link(host, Link { delay: Duration::from_millis(100), ..cluster.link });
        }
        let next_index = AtomicUsize::new(1);
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            if context.kind != kind::LIST_GUARANTEES || context.is_initiator {
                return Some(message);
            }
            let entries = Vec::from_iter((0..MAX_LISTED_GUARANTEES).map(|_| {
                let mut hash = [0; 32];
                hash[..8]
                    .copy_from_slice(&next_index.fetch_add(1, Ordering::Relaxed).to_be_bytes());
                ListPosition { anchor_slot: 0, report_hash: hash.into() }
            }));
            Some(codec::encode(&ListResponse { is_synced: true, entries }))
        }));
        let next_package = tokio::spawn(async move { follower.next_package().await });
        cluster.wait_slots(2).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(6).await;
        assert!(next_package.is_finished());
        assert_eq!(next_package.await.unwrap().unwrap().package_hash(), package.hash());
    });
}

#[test]
fn new_follower_omits_the_expired_exporter_of_a_recent_package() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 16;
    run_with(config, async |cluster| {
        let parent = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(parent.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 3).await;
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        certify(cluster, &child).await;
        cluster.wait_for_slot(expiry_slot + 4).await;
        let (client, filter) =
            (cluster.create_client(), PackageFilter { cores: [0].into(), builder: None });
        let mut follower = client.follow(Cursor::new(client.network(), filter, 0)).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 6).await, [child.hash()]);
    });
}
