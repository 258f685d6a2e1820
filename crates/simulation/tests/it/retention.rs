//! Data is kept for its whole retention whatever the clocks do, and is deleted afterwards.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::{Cursor, Error, Follower, PackageFilter, Source};
use coreguard_protocol::{
    Slot, WorkPackageHash, codec,
    messages::{
        GuaranteeKey, HandoverReply, HandoverStatement, ListPosition, ListRequest, ListResponse,
        SegmentsRequest, ShardRequest, kind,
    },
};
use coreguard_refine::BuiltinRefiner;
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, TestPackage,
};
use coreguard_store::{Fault, FaultKind};

use crate::support::*;

#[test]
fn signers_serve_nothing_from_their_caches_after_retention() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 4;
    run_with(config, async |cluster| {
        let (signer, sender) = (cluster.get_guarantors(0)[0], list_non_guarantors(cluster, 0)[0]);
        let package = certify_small(cluster, 0).await;
        let spec = &package.report.package_spec;
        let (erasure_root, segments_root) = (spec.erasure_root, spec.exports_root);
        let segments = SegmentsRequest { segments_root, segment_indices: vec![0] };
        // The signer's disk has only its own shard.
        let shard_index = cluster.parameters().get_shard_index(0, sender);
        let requests = [
            (kind::GET_BUNDLE, codec::encode(&erasure_root)),
            (kind::GET_SEGMENTS, codec::encode(&segments)),
            (kind::GET_SHARD, codec::encode(&ShardRequest { erasure_root, shard_index })),
        ];
        let peer = FaultyPeer::start(cluster, sender);
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        for slot in [expiry_slot - 1, expiry_slot + 4] {
            cluster.wait_for_slot(slot).await;
            for (kind, request) in requests.clone() {
                let is_served = peer.send_request(signer, kind, vec![request]).await.is_some();
                assert_eq!(is_served, slot < expiry_slot, "CE {kind} in slot {slot}");
            }
        }
    });
}

const RETENTION_SLOTS: Slot = 40;
/// A whole number of epochs.
const JUMP_SLOTS: Slot = 2_400;

fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = RETENTION_SLOTS;
    config
}

#[test]
fn downtime_of_all_validators_does_not_count_as_retention() {
    run_with(build_config(), async |cluster| {
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(2).await;
        cluster.kill(cluster.list_hosts());
        cluster.wait_slots(RETENTION_SLOTS / 2).await;
        cluster.restart(cluster.list_hosts()).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
        cluster.wait_for_slot(expiry_slot + 4).await;
        let client = cluster.create_client();
        client.fetch_bundle(&guarantee, Source::Shards).await.unwrap();
        client.collect_receipt(&guarantee).await.unwrap();
        assert_eq!(fetch_listed_hashes(cluster).await.unwrap(), [package.hash()]);

        cluster.wait_for_slot(expiry_slot + RETENTION_SLOTS / 2 + 4).await;
        let error = client.fetch_bundle(&guarantee, Source::Shards).await.unwrap_err();
        assert!(
            matches!(error, Error::Recovery(coreguard_recovery::Error::Expired { .. })),
            "{error}"
        );
        assert_eq!(fetch_listed_hashes(cluster).await.unwrap(), []);
    });
}

/// All clocks jump, so no validator can tell that the time has not passed.
#[test]
fn jump_of_the_monotonic_clocks_deletes_nothing_early() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        let expiry_slot = cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot);
        cluster.wait_slots(2).await;
        tokio::time::advance(cluster.parameters().slot_duration() * 8).await;
        // The jump does not count as retention, and deletion waits for eight more slots.
        cluster.wait_for_slot(expiry_slot + 16 - 1).await;
        assert!((0..9).all(|host| cluster.has_shards(host, &packages)), "deletion is early");
        cluster.wait_slots(8).await;
        assert!((0..9).all(|host| !cluster.has_shards(host, &packages)));
    });
}

#[test]
fn jump_of_the_monotonic_clocks_ends_no_reads_early() {
    run_with(build_config(), async |cluster| {
        let anchor_slot = certify_small(cluster, 0).await.signed.anchor_slot;
        cluster.wait_slots(2).await;
        tokio::time::advance(cluster.parameters().slot_duration() * 8).await;
        cluster.wait_for_slot(cluster.parameters().get_expiry_slot(anchor_slot) + 8 - 1).await;
        assert!(get_retained_start(cluster, 0) <= anchor_slot, "retention ends early");
    });
}

#[test]
fn full_disks_delete_expired_data() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        let fault = Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 };
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(Some(fault)));
        cluster.wait_slots(RETENTION_SLOTS / 2).await;
        cluster.restart(cluster.list_hosts()).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 1).await;
        assert!((0..9).all(|host| cluster.has_shards(host, &packages)));
        cluster.wait_slots(15).await;
        assert!((0..9).all(|host| !cluster.has_shards(host, &packages)));
    });
}

#[test]
fn validator_whose_head_is_unconfirmed_deletes_nothing() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        let backup = cluster.get_host(0).disk.snapshot();
        cluster.wait_slots(2 * RETENTION_SLOTS).await;
        cluster.replace_disk(0, backup);
        // Its five peers supply a head, but are no quorum.
        cluster.kill(6..9);
        cluster.restart([0]).await;
        cluster.wait_slots(10).await;
        assert!(get_retained_start(cluster, 0) > packages[0].signed.anchor_slot + 10);
        assert!(cluster.has_shards(0, &packages));
        cluster.restart([6]).await;
        assert!(cluster.wait_until(5, |cluster| !cluster.has_shards(0, &packages)).await);
    });
}

#[test]
fn shared_clock_jump_neither_shortens_retention_nor_prevents_expiry() {
    for is_restarted in [false, true] {
        run_with(build_config(), async |cluster| {
            let packages = [prepare_small(cluster, 0)];
            let guarantee = certify(cluster, &packages[0]).await.guarantee().clone();
            cluster.wait_slots(1).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.wait_slots(3).await;
            cluster.set_clocks_ahead(0);
            if is_restarted {
                cluster.wait_slots(2).await;
                cluster.restart(cluster.list_hosts()).await;
            }
            cluster.wait_slots(RETENTION_SLOTS).await;
            assert!((0..9).all(|host| cluster.has_shards(host, &packages)));
            let client = cluster.create_client();
            assert!(client.sync_clock().await);
            client.fetch_bundle(&guarantee, Source::Shards).await.unwrap();
            let root = GuaranteeKey::SegmentsRoot(guarantee.segments_root());
            for key in [GuaranteeKey::Package(guarantee.package_hash()), root] {
                client.fetch_segments_by_key(key, &[0]).await.unwrap();
            }

            let later = [certify_small(cluster, 0).await];
            cluster.wait_slots(20).await;
            assert!((0..9).all(|host| !cluster.has_shards(host, &packages)));
            assert!((0..9).all(|host| cluster.has_shards(host, &later)));
            let error = client.fetch_bundle(&guarantee, Source::Shards).await.unwrap_err();
            assert!(
                matches!(error, Error::Recovery(coreguard_recovery::Error::Expired { .. })),
                "{error}"
            );
            cluster.wait_slots(RETENTION_SLOTS).await;
            assert!((0..9).all(|host| !cluster.has_shards(host, &later)));
        });
    }
}

#[test]
fn old_backup_deletes_what_two_thirds_of_its_peers_have_outlasted() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        let backup = cluster.get_host(0).disk.snapshot();
        cluster.wait_slots(2 * RETENTION_SLOTS).await;
        let later = [certify_small(cluster, 0).await];
        cluster.replace_disk(0, backup);
        assert!(cluster.has_shards(0, &packages));
        cluster.restart([0]).await;
        cluster.wait_slots(RETENTION_SLOTS * 3 / 4).await;
        assert!(!cluster.has_shards(0, &packages) && cluster.has_shards(0, &later));
    });
}

#[test]
fn read_by_root_prefers_a_package_that_outlasts_it() {
    run_with(build_config(), async |cluster| {
        let (work, client) = (build_work(cluster, 100), cluster.create_client());
        let mut guarantees = Vec::new();
        for _ in 0..2 {
            let package = cluster.prepare(0, work.clone());
            guarantees.push(certify(cluster, &package).await.guarantee().clone());
            cluster.wait_slots(25).await;
        }
        let key = GuaranteeKey::SegmentsRoot(guarantees[0].segments_root());
        let found = client.find_guarantee(key).await.unwrap();
        assert_eq!(found.package_hash(), guarantees[1].package_hash());

        // Both of these have expired by the client's clock, but not by the halted ledger.
        let (work, mut expiry_slot, mut key) = (build_work(cluster, 100), 0, key);
        for core in 0..2 {
            let package = cluster.prepare(core, work.clone());
            key = GuaranteeKey::SegmentsRoot(
                certify(cluster, &package).await.guarantee().segments_root(),
            );
            expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        }
        cluster.wait_for_slot(expiry_slot - 1).await;
        cluster.kill(6..9);
        cluster.wait_for_slot(expiry_slot).await;
        client.fetch_segments_by_key(key, &[0]).await.unwrap();
    });
}

#[test]
fn fast_client_clock_hides_nothing_while_a_third_is_down() {
    run_with(build_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        cluster.kill(0..3);
        cluster.set_clocks_ahead(2 * RETENTION_SLOTS);
        cluster.hosts.iter().for_each(|host| host.set_clock_offset(0));
        cluster.follow_host_time(3);
        let client = cluster.create_client();
        client.fetch_segments_by_key(GuaranteeKey::Package(package.hash()), &[0]).await.unwrap();
        assert_eq!(client.find_first_retained_anchor(0).await.unwrap(), 0);
        let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), [package.hash()]);
    });
}

#[test]
fn fast_client_clock_gets_the_receipt_of_a_retained_package() {
    run_with(build_long_config(10_000), async |cluster| {
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(1).await;
        cluster.set_clocks_ahead(JUMP_SLOTS);
        cluster.hosts.iter().for_each(|host| host.set_clock_offset(0));
        cluster.follow_host_time(0);
        let client = cluster.create_client();
        client.collect_receipt(&guarantee).await.unwrap();
        cluster.wait_slots(LONG_RETENTION_SLOTS + 20).await;
        let error = client.collect_receipt(&guarantee).await.unwrap_err();
        assert!(
            matches!(error, Error::Recovery(coreguard_recovery::Error::Expired { .. })),
            "{error}"
        );
    });
}

#[test]
fn validator_that_starts_after_the_retention_of_the_schedule_deletes_its_data() {
    run_with(ClusterConfig { epoch_count: 2, ..build_config() }, async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        cluster.kill([0]);
        cluster.wait_slots(3 * RETENTION_SLOTS).await;
        cluster.restart([0]).await;
        assert!(
            cluster
                .wait_until(RETENTION_SLOTS + 20, |cluster| !cluster.has_shards(0, &packages))
                .await
        );
    });
}

const LONG_RETENTION_SLOTS: Slot = 150;
/// Several times the slots of one seal request, and a whole number of epochs.
const LONG_JUMP_SLOTS: Slot = 60_000;

fn build_long_config(epoch_count: u32) -> ClusterConfig {
    let mut config = ClusterConfig { epoch_count, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = LONG_RETENTION_SLOTS;
    config
}

/// Certifies a package, and then moves the network's time `jump_slots` ahead.
async fn certify_and_jump(cluster: &mut Cluster, jump_slots: Slot) -> [Arc<TestPackage>; 1] {
    let packages = [certify_small(cluster, 0).await];
    cluster.wait_slots(30).await;
    cluster.set_clocks_ahead(jump_slots);
    cluster.wait_slots(10).await;
    packages
}

fn is_complete(cluster: &Cluster, host: HostIndex) -> bool {
    !cluster.get_host(host).get_status().unwrap().custody.is_incomplete()
}

#[test]
fn lost_ledger_after_a_shared_clock_jump_deletes_nothing_early() {
    for host_count in [1, 6] {
        run_with(build_long_config(10_000), async |cluster| {
            let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
            (0..host_count).for_each(|host| remove_files(cluster, host, &["ledger/"]));
            cluster.restart(0..host_count).await;
            let is_lost = |cluster: &Cluster| !cluster.has_shards(0, &packages);
            assert!(!cluster.wait_until(LONG_RETENTION_SLOTS - 40, is_lost).await, "{host_count}");
            // A new first block starts a whole retention period.
            cluster.wait_slots(if host_count == 1 { 20 } else { 70 }).await;
            assert!(is_lost(cluster), "{host_count} hosts");
        });
    }
}

#[test]
fn empty_disks_regain_overtaken_data_and_delete_it_with_their_peers() {
    // In the second case, the network has already run for more than one retention period.
    for initial_slots in [0, 2 * LONG_RETENTION_SLOTS] {
        run_with(build_long_config(10_000), async |cluster| {
            cluster.wait_slots(initial_slots).await;
            let packages = certify_and_jump(cluster, LONG_JUMP_SLOTS).await;
            let deletion_slot = cluster.get_slot() + LONG_RETENTION_SLOTS;
            (0..2).for_each(|host| cluster.wipe_disk(host));
            cluster.restart(0..2).await;
            for host in 0..2 {
                assert!(cluster.wait_until(20, |cluster| is_complete(cluster, host)).await);
                assert!(cluster.has_shards(host, &packages), "host {host} is complete too early");
            }
            cluster.wait_for_slot(deletion_slot - 40).await;
            assert!((0..6).all(|host| cluster.has_shards(host, &packages)));
            cluster.wait_for_slot(deletion_slot).await;
            assert!((0..6).all(|host| !cluster.has_shards(host, &packages)));
        });
    }
}

#[test]
fn successors_of_all_validators_copy_overtaken_data_before_their_predecessors_may_stop() {
    let end_epoch = build_long_config(1).parameters.get_epoch_index(JUMP_SLOTS) + 6;
    let mut config = build_long_config(end_epoch);
    config.parameters.retention_slots *= 2;
    run_with(config, async |cluster| {
        let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(100, |_| ());
        cluster.publish_schedule().await;
        cluster.restart(successors.clone()).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(end_epoch + 8)).await;
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        let released = status.replaced_validators.iter().filter(|replaced| replaced.may_stop);
        assert_eq!(released.count(), 6);
        assert!(successors.iter().all(|&host| cluster.has_shards(host, &packages)));
    });
}

#[test]
fn clocksource_jump_confirms_no_handover_of_a_missing_shard() {
    run_with(build_long_config(10_000), async |cluster| {
        cluster.wait_slots(2 * LONG_RETENTION_SLOTS).await;
        let positions = vec![ListPosition::from_slot(cluster.get_slot())];
        let request = codec::encode(&HandoverStatement { validator: 0, positions });
        cluster.kill(1..6);
        // This moves its wall clock and its monotonic clock together.
        tokio::time::advance(cluster.parameters().slot_duration() * JUMP_SLOTS).await;
        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 0, kind::CONFIRM_HANDOVER, &[&request]).await;
        let reply = codec::decode::<HandoverReply>(&reply.unwrap()[0]).unwrap();
        assert_eq!(reply, HandoverReply::ShardMissing);
    });
}

#[test]
fn overtaken_package_is_listed() {
    run_with(build_long_config(10_000), async |cluster| {
        let [first] = certify_and_jump(cluster, JUMP_SLOTS).await;
        let [second] = certify_and_jump(cluster, LONG_JUMP_SLOTS).await;
        let expected = [first.hash(), second.hash(), certify_small(cluster, 0).await.hash()];
        let client = cluster.create_client();
        let list_hashes = async || {
            let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
            Vec::from_iter(listed.iter().map(|guarantee| guarantee.package_hash()))
        };
        // The empty slots of the jumps cost few requests.
        let start_time = tokio::time::Instant::now();
        assert_eq!(list_hashes().await, expected);
        assert!(start_time.elapsed() < cluster.parameters().slot_duration());
        cluster.kill(0..2);
        assert_eq!(list_hashes().await, expected);
        cluster.restart(0..2).await;
        cluster.wait_slots(LONG_RETENTION_SLOTS - 40).await;
        assert_eq!(list_hashes().await, expected[1..]);
    });
}

async fn fetch_listed_hashes(cluster: &mut Cluster) -> Result<Vec<WorkPackageHash>, Error> {
    let listed = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await?;
    Ok(listed.iter().map(|guarantee| guarantee.package_hash()).collect())
}

#[test]
fn package_is_listed_after_a_jump_while_a_third_is_down() {
    // In the last case, the open slots fill several scopes.
    for (retention_slots, jump_slots) in [(150, 60), (150, JUMP_SLOTS), (40_000, LONG_JUMP_SLOTS)] {
        let mut config = build_long_config(10_000);
        config.parameters.retention_slots = retention_slots;
        run_with(config, async |cluster| {
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(30).await;
            cluster.kill(4..6);
            cluster.set_clocks_ahead(jump_slots);
            cluster.wait_slots(30).await;
            let hashes = fetch_listed_hashes(cluster).await;
            assert_eq!(hashes.unwrap(), [package.hash()], "a jump of {jump_slots} slots");
        });
    }
}

#[test]
fn package_is_listed_after_a_jump_and_a_restart_while_a_third_is_down() {
    run_with(build_long_config(10_000), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        cluster.kill(4..6);
        cluster.set_clocks_ahead(JUMP_SLOTS);
        cluster.wait_slots(10).await;
        cluster.restart([0]).await;
        cluster.wait_slots(30).await;
        let hashes = fetch_listed_hashes(cluster).await.expect("the listing fails");
        assert_eq!(hashes, [package.hash()]);
    });
}

/// Returns whether `host` tells a client that it is synced for the retained slots.
async fn is_synced_for_listing(cluster: &mut Cluster, host: HostIndex) -> bool {
    let first_slot = cluster.get_slot() - LONG_RETENTION_SLOTS;
    let request = ListRequest { first_slot, end_slot: Slot::MAX, core: None, after: None };
    let (request, client) = (codec::encode(&request), cluster.create_client());
    let reply = exchange(client.endpoint(), host, kind::LIST_GUARANTEES, &[&request]).await;
    codec::decode::<ListResponse>(&reply.unwrap()[0]).unwrap().is_synced
}

#[test]
fn empty_disk_hides_no_package_without_a_quorum() {
    run_with(build_long_config(10_000), async |cluster| {
        let [package] = certify_and_jump(cluster, JUMP_SLOTS).await;
        cluster.kill(4..6);
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        cluster.set_clocks_ahead(2 * JUMP_SLOTS);
        cluster.wait_slots(30).await;
        assert!(is_synced_for_listing(cluster, 1).await);
        assert_eq!(fetch_listed_hashes(cluster).await.unwrap(), [package.hash()]);
    });
}

#[test]
fn validator_that_missed_a_package_during_a_jump_does_not_deny_it_without_a_quorum() {
    // In the second case, only one holder is left, and the ledger shows the package.
    for wiped_hosts in [0..0, 2..4] {
        run_with(build_long_config(10_000), async |cluster| {
            cluster.wait_slots(30).await;
            cluster.isolate(&[0]);
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.wait_slots(20).await;
            let core = u16::from(cluster.get_guarantors(0).contains(&0));
            let packages = [certify_small(cluster, core).await];
            cluster.wait_slots(30).await;
            cluster.kill(4..6);
            wiped_hosts.clone().for_each(|host| cluster.wipe_disk(host));
            cluster.restart(wiped_hosts.clone()).await;
            cluster.isolate(&[]);
            cluster.wait_slots(30).await;
            assert!(cluster.has_shards(0, &packages));
            assert!(is_synced_for_listing(cluster, 0).await);
        });
    }
}

fn create_follower(cluster: &mut Cluster) -> Follower {
    let client = cluster.create_client();
    let filter = PackageFilter { cores: [0].into(), builder: None };
    client.follow(Cursor::new(client.network(), filter, 0)).unwrap()
}

/// Returns the hashes of the next packages of `follower`, until it finds none for 10 slots.
async fn collect_hashes(cluster: &Cluster, follower: &mut Follower) -> Vec<WorkPackageHash> {
    let (timeout, mut hashes) = (cluster.parameters().slot_duration() * 10, Vec::new());
    while let Ok(result) = tokio::time::timeout(timeout, follower.next_package()).await {
        hashes.push(result.unwrap().package_hash());
    }
    hashes
}

#[test]
fn overtaken_package_is_followed() {
    run_with(build_long_config(10_000), async |cluster| {
        let [package] = certify_and_jump(cluster, JUMP_SLOTS).await;
        let mut follower = create_follower(cluster);
        let hashes = collect_hashes(cluster, &mut follower).await;
        assert_eq!(hashes, [package.hash()], "the overtaken package is not followed");
    });
}

#[test]
fn new_follower_keeps_running_after_an_outage_of_two_thirds() {
    run_with(build_long_config(10_000), async |cluster| {
        certify_series(cluster, 60).await;
        cluster.kill(2..6);
        cluster.wait_slots(50).await;
        cluster.restart(2..6).await;
        cluster.wait_for_slot(LONG_RETENTION_SLOTS + 85).await;
        let (last, mut follower) = (certify_small(cluster, 0).await, create_follower(cluster));
        assert_eq!(collect_hashes(cluster, &mut follower).await.last(), Some(&last.hash()));
        assert_eq!(collect_hashes(cluster, &mut follower).await, []);
    });
}

#[test]
fn cursor_before_deleted_packages_expires_although_two_thirds_have_lost_their_ledger() {
    run_with(build_long_config(10_000), async |cluster| {
        let (first, mut follower) = (certify_small(cluster, 0).await, create_follower(cluster));
        assert_eq!(collect_hashes(cluster, &mut follower).await, [first.hash()]);
        let cursor = follower.cursor().clone();
        drop(follower);
        let packages = certify_series(cluster, LONG_RETENTION_SLOTS as usize + 50).await;
        assert!((0..6).all(|host| !cluster.has_shards(host, &packages[..1])));
        cluster.kill(cluster.list_hosts());
        (0..4).for_each(|host| remove_files(cluster, host, &["ledger/"]));
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(30).await;
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        let result = follower.next_package().await.map(|package| package.anchor_slot());
        assert!(matches!(result, Err(Error::ExpiredCursor { .. })), "{result:?}");
    });
}

#[test]
fn receipt_of_an_overtaken_package_is_collected() {
    run_with(build_long_config(10_000), async |cluster| {
        let [package] = certify_and_jump(cluster, JUMP_SLOTS).await;
        let client = cluster.create_client();
        let guarantee = client.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
        client.collect_receipt(&guarantee).await.unwrap();
    });
}

#[test]
fn empty_disk_does_not_deny_an_overtaken_package_in_a_listing() {
    run_with(build_long_config(10_000), async |cluster| {
        certify_and_jump(cluster, LONG_JUMP_SLOTS).await;
        cluster.wipe_disk(0);
        // Each step of the search for overtaken reports waits for this validator.
        cluster.stall_replies(1, &[kind::LIST_GUARANTEES]);
        cluster.restart([0]).await;
        let request = ListRequest { first_slot: 0, end_slot: 100, core: Some(0), after: None };
        let (request, client) = (codec::encode(&request), cluster.create_client());
        for _ in 0..1_000 {
            let reply = exchange(client.endpoint(), 0, kind::LIST_GUARANTEES, &[&request]).await;
            let page = codec::decode::<ListResponse>(&reply.unwrap()[0]).unwrap();
            if page.is_synced {
                return assert_eq!(page.entries.len(), 1);
            }
            tokio::time::sleep(cluster.parameters().slot_duration() / 20).await;
        }
        panic!("host 0 never becomes synced");
    });
}

#[test]
fn status_names_a_predecessor_whose_handover_a_jump_has_interrupted() {
    run_with(build_long_config(2), async |cluster| {
        cluster.replace_validator(0, 10_000);
        cluster.publish_schedule().await;
        certify_and_jump(cluster, JUMP_SLOTS).await;
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert_eq!(status.replaced_validators.len(), 1, "the status omits the predecessor");
    });
}

#[test]
fn predecessor_whose_tenure_a_jump_has_overtaken_may_stop_only_after_its_handover() {
    run_with(build_long_config(2), async |cluster| {
        let successor = cluster.replace_validator(0, 10_000);
        cluster.publish_schedule().await;
        let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
        let client = cluster.create_client();
        let fetch_may_stop = async || {
            let status = client.fetch_network_status().await.unwrap();
            Vec::from_iter(status.replaced_validators.iter().map(|replaced| replaced.may_stop))
        };
        assert_eq!(fetch_may_stop().await, [false]);
        cluster.restart([successor]).await;
        wait_for_shards(cluster, successor, &packages, 30).await;
        assert_eq!(fetch_may_stop().await, [true]);
        cluster.wait_slots(LONG_RETENTION_SLOTS + 20).await;
        assert_eq!(fetch_may_stop().await, [false; 0]);
    });
}

#[test]
fn successor_waits_for_a_stopped_predecessor_whose_tenure_a_jump_has_overtaken() {
    run_with(build_long_config(2), async |cluster| {
        let successor = cluster.replace_validator(2, 10_000);
        cluster.publish_schedule().await;
        let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
        let is_complete = |cluster: &Cluster| {
            let custody = cluster.get_host(successor).get_status().unwrap().custody;
            custody.is_complete_before(packages[0].signed.anchor_slot + 1)
        };
        // The restart empties the signers' caches. Hosts 2, 4 and 5 remain as exactly R holders.
        cluster.kill([2]);
        cluster.restart([0, 1, 3, 4, 5]).await;
        [0, 1, 3].into_iter().for_each(|host| cluster.damage_shard(host, &packages[0]));
        cluster.restart([successor]).await;
        cluster.wait_slots(50).await;
        assert!(!is_complete(cluster));
        cluster.restart([2]).await;
        wait_for_shards(cluster, successor, &packages, 4).await;
        assert!(cluster.wait_until(2, is_complete).await);
    });
}

#[test]
fn overtaken_package_is_imported() {
    run_with(build_long_config(10_000), async |cluster| {
        let [parent] = certify_and_jump(cluster, JUMP_SLOTS).await;
        let work = build_work(cluster, 100).import(parent.hash(), 0);
        let (child, client) = (cluster.prepare(0, work), cluster.create_client());
        submit_to(&client, cluster.get_guarantors(0)[0], &child.signed).await.unwrap();

        // The parent's root outlasts it, although the two anchors are many retention periods apart.
        let guarantee = client.find_guarantee(GuaranteeKey::Package(child.hash())).await.unwrap();
        cluster.wait_slots(LONG_RETENTION_SLOTS - 5).await;
        assert!(!cluster.has_shards(0, &[parent]));
        let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await.unwrap();
        assert_eq!(audit.unverified_dependencies, []);
    });
}

#[test]
fn successors_that_start_after_a_jump_copy_from_predecessors_whose_tenures_it_has_overtaken() {
    let mut config = build_long_config(3);
    config.parameters.retention_slots *= 2;
    run_with(config, async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(10_000, |_| ());
        cluster.publish_schedule().await;
        cluster.restart(successors.clone()).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(10)).await;
        cluster.set_clocks_ahead(JUMP_SLOTS);
        cluster.wait_slots(10).await;
        successors[1..].iter().for_each(|&host| cluster.wipe_disk(host));
        cluster.restart(successors[1..].to_vec()).await;
        for host in successors {
            wait_for_shards(cluster, host, &packages, 30).await;
        }
    });
}

#[test]
fn overtaken_report_that_only_the_predecessor_holds_does_not_block_its_release() {
    let end_epoch = build_long_config(1).parameters.get_epoch_index(JUMP_SLOTS) + 6;
    run_with(build_long_config(end_epoch), async |cluster| {
        let (package, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let holder = list_non_guarantors(cluster, 0)[0];
        let forgery = cluster.forge(&package, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
        FaultyPeer::start(cluster, pair[0]).push_shard(holder, &forgery).await.unwrap();
        cluster.kill([holder]);
        cluster.restart([pair[0]]).await;
        cluster.wait_slots(30).await;
        cluster.set_clocks_ahead(JUMP_SLOTS);
        cluster.restart([holder]).await;
        cluster.wait_slots(10).await;
        let successor = cluster.replace_validator(holder, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(end_epoch + 2)).await;
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert!(status.replaced_validators[0].may_stop);
    });
}

#[test]
fn refills_in_the_first_retention_period_do_not_delay_deletion() {
    run_with(build_long_config(10_000), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(LONG_RETENTION_SLOTS / 2).await;
        for host in 0..4 {
            cluster.wipe_disk(host);
            cluster.restart([host]).await;
            assert!(cluster.wait_until(20, |cluster| is_complete(cluster, host)).await);
        }
        let expiry_slot = cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 14).await;
        assert!((0..6).all(|host| !cluster.has_shards(host, &packages)));
    });
}

#[test]
fn lost_ledger_deletes_nothing_while_a_third_is_down() {
    run_with(build_long_config(10_000), async |cluster| {
        let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
        cluster.kill(cluster.list_hosts());
        (0..2).for_each(|host| remove_files(cluster, host, &["ledger/"]));
        cluster.restart(0..4).await;
        cluster.wait_slots(20).await;
        assert!((0..4).all(|host| cluster.has_shards(host, &packages)));
    });
}

fn check_deletion_after_jump_and_refills(refilled_count: HostIndex) {
    run_with(build_long_config(10_000), async |cluster| {
        certify_and_jump(cluster, JUMP_SLOTS).await;
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(LONG_RETENTION_SLOTS / 2).await;
        for host in 0..refilled_count {
            cluster.wipe_disk(host);
            cluster.restart([host]).await;
            assert!(cluster.wait_until(20, |cluster| is_complete(cluster, host)).await);
        }
        let expiry_slot = cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 20).await;
        assert!((0..6).all(|host| !cluster.has_shards(host, &packages)), "deletion is late");
    });
}

#[test]
fn refills_after_a_jump_do_not_delay_deletion() {
    check_deletion_after_jump_and_refills(3);
}

#[test]
fn refills_of_two_thirds_after_a_jump_do_not_delay_deletion() {
    check_deletion_after_jump_and_refills(4);
}

#[test]
fn two_thirds_without_a_ledger_do_not_outvote_a_jump() {
    // In the second case, the two validators whose times show the jump are down.
    for (killed_count, lost_count) in [(4, 4), (6, 4), (6, 6)] {
        run_with(build_long_config(10_000), async |cluster| {
            let packages = certify_and_jump(cluster, JUMP_SLOTS).await;
            cluster.kill(0..killed_count);
            (0..lost_count).for_each(|host| remove_files(cluster, host, &["ledger/"]));
            cluster.restart(0..lost_count).await;
            let is_lost =
                |cluster: &Cluster| (0..4).any(|host| !cluster.has_shards(host, &packages));
            assert!(!cluster.wait_until(30, is_lost).await, "{killed_count} hosts were killed");
        });
    }
}

#[test]
fn one_new_shard_does_not_release_a_predecessor_without_its_volume() {
    check_predecessor_without_its_volume(&[]);
}

#[test]
fn refilling_peers_do_not_release_a_predecessor_without_its_volume() {
    check_predecessor_without_its_volume(&[4, 5]);
}

fn check_predecessor_without_its_volume(refilling_hosts: &[u16]) {
    run_with(ClusterConfig { epoch_count: 4, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        let successor = cluster.replace_validator(2, 100);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        let wiped_hosts = [&[2], refilling_hosts].concat();
        wiped_hosts.iter().for_each(|&host| cluster.wipe_disk(host));
        let started_hosts = [wiped_hosts, vec![successor]].concat();
        for &host in &started_hosts {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!is_shard_kind(context.kind) || !context.is_initiator).then_some(message)
            }));
        }
        cluster.restart(started_hosts).await;
        cluster.wait_slots(4).await;
        let core = u16::from(cluster.get_guarantors(0).contains(&2));
        let later = [certify_small(cluster, core).await];
        wait_for_shards(cluster, 2, &later, 4).await;
        // The successor obtains the new shard, and no other.
        let names = [packages[0].report.package_spec.erasure_root.0, packages[0].report.hash().0];
        cluster.get_host(successor).behavior.lock().rewrite =
            Some(Box::new(move |context, message| {
                let is_blocked = is_shard_kind(context.kind)
                    && message.windows(32).any(|bytes| names.iter().any(|name| name == bytes));
                (!is_blocked).then_some(message)
            }));
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(7)).await;
        let client = cluster.create_client();
        let fetch_may_stop =
            async || client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop;
        assert!(cluster.has_shards(successor, &later));
        assert!(!cluster.has_shards(successor, &packages));
        assert!(!fetch_may_stop().await, "the predecessor is released");

        cluster.get_host(successor).behavior.lock().rewrite = None;
        wait_for_shards(cluster, successor, &packages, 80).await;
        cluster.wait_slots(2).await;
        assert!(fetch_may_stop().await);
    });
}
