//! Promise P2 against failing disks and clocks, and the end of retention.

use std::time::Duration;

use coreguard_client::{Error, Source};
use coreguard_protocol::{Reason, messages::kind};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, RepeatedKey, Route, delay_current_job,
};
use coreguard_store::{Fault, FaultKind};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn count_records(cluster: &Cluster) -> Vec<u64> {
    cluster.hosts.iter().filter_map(|host| Some(host.get_status()?.store.record_count)).collect()
}

fn build_config(retention_slots: u32) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = retention_slots;
    config
}

#[test]
fn package_that_only_a_quorum_holds_is_rebuilt_after_a_third_more_die() {
    run(async |cluster| {
        cluster.kill(list_non_guarantors(cluster, 0).into_iter().take(2));
        let package = certify_small(cluster, 0).await;
        cluster.kill(cluster.get_guarantors(0));
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn damaged_shard_is_never_served_and_is_repaired() {
    run(async |cluster| {
        let (client, packages) = (cluster.create_client(), certify_series(cluster, 1).await);
        cluster.wait_slots(40).await;
        // A read finds the damage on one host, and the scrub on the other.
        for host in [0, 1] {
            cluster.damage_shard(host, &packages[0]);
            assert!(!cluster.has_shards(host, &packages));
        }
        let messages: [&[u8]; 1] = [&packages[0].report.hash().0];
        let request = exchange(client.endpoint(), 0, kind::GET_ASSURANCE, &messages);
        expect_refusal(Reason::NotFound, request).await;
        for host in [0, 1] {
            wait_for_shards(cluster, host, &packages, 4).await;
        }
    });
}

#[test]
fn failing_disk_stops_assurances_loses_nothing_and_recovers() {
    for (kind, outage_slots) in
        [(FaultKind::NoSpace, 1), (FaultKind::NoSpace, 30), (FaultKind::SyncError, 5)]
    {
        run(async |cluster| {
            let mut packages = certify_series(cluster, 2).await;
            cluster.hosts[0].disk.set_fault(Some(Fault { kind, after_operations: 0 }));
            let new_packages = certify_series(cluster, 2).await;
            cluster.wait_slots(outage_slots).await;
            assert_eq!(cluster.observer.list_assured(0).len(), packages.len());
            assert!(cluster.has_shards(0, &packages));
            cluster.hosts[0].disk.set_fault(None);
            packages.extend(new_packages);
            packages.extend(certify_series(cluster, 1).await);
            wait_for_shards(cluster, 0, &packages, 4).await;
            cluster.cut_power(0);
        });
    }
}

#[test]
fn clock_that_jumps_forward_deletes_nothing() {
    run_with(build_config(100), async |cluster| {
        let packages = certify_series(cluster, 2).await;
        let year_ms = 365 * 24 * 3_600_000;
        (0..2).for_each(|host| cluster.get_host(host).set_clock_offset(year_ms));
        cluster.restart([1]).await;
        cluster.wait_slots(20).await;
        for host in [0, 1] {
            assert!(cluster.get_host(host).get_status().unwrap().is_syncing);
            assert!(cluster.has_shards(host, &packages));
        }
        cluster.kill(2..5);
        check_readable(cluster, &packages).await;
        (0..2).for_each(|host| cluster.get_host(host).set_clock_offset(0));
        cluster.restart(2..5).await;
        assert!(cluster.wait_until_signing(4).await);
        certify_small(cluster, 0).await;
    });
}

#[test]
fn minority_whose_clocks_jump_together_deletes_nothing() {
    // A shared time source can give the same wrong time to more than R validators.
    let mut config = ClusterConfig::new(1, 15);
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let packages = certify_series(cluster, 1).await;
        (0..7).for_each(|host| cluster.get_host(host).set_clock_offset(86_400_000));
        cluster.wait_slots(20).await;
        assert!(cluster.list_hosts().all(|host| cluster.has_shards(host, &packages)));
    });
}

#[test]
fn partition_that_confirms_its_own_wrong_clock_deletes_nothing() {
    let mut config = ClusterConfig::new(1, 15);
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let packages = certify_series(cluster, 1).await;
        // One short of two thirds. Six shards are needed, and the other side has only those.
        let hosts = Vec::from_iter(0..9);
        cluster.isolate(&hosts);
        hosts.iter().for_each(|&host| cluster.get_host(host).set_clock_offset(86_400_000));
        cluster.wait_slots(20).await;
        assert!(cluster.list_hosts().all(|host| cluster.has_shards(host, &packages)));
    });
}

#[test]
fn data_expires_while_a_quorum_is_up() {
    run_with(build_config(16), async |cluster| {
        let packages = certify_series(cluster, 1).await;
        cluster.kill([5]);
        cluster.restart(0..5).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(packages[0].signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 11).await;
        assert!((0..5).all(|host| !cluster.has_shards(host, &packages)));
    });
}

#[test]
fn halted_ledger_deletes_nothing() {
    run_with(build_config(16), async |cluster| {
        let packages = certify_series(cluster, 2).await;
        cluster.kill(4..6);
        cluster.wait_slots(60).await;
        check_readable(cluster, &packages).await;
        cluster.restart([4]).await;
        let is_deleted = |cluster: &Cluster| count_records(cluster) == [0; 5];
        assert!(cluster.wait_until(cluster.parameters().get_expiry_slot(0) + 8, is_deleted).await);
    });
}

#[test]
fn data_expires_at_the_end_of_retention_and_not_before() {
    run_with(build_config(16), async |cluster| {
        let (client, packages) = (cluster.create_client(), [prepare_small(cluster, 0)]);
        let guarantee = certify(cluster, &packages[0]).await.guarantee().clone();
        let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
        cluster.wait_for_slot(expiry_slot - 1).await;
        check_readable(cluster, &packages).await;
        cluster.wait_for_slot(expiry_slot).await;
        assert_eq!(count_records(cluster), [1; 6]);
        let has_ended = |cluster: &Cluster| {
            (0..6).all(|host| get_retained_start(cluster, host) > guarantee.anchor_slot())
        };
        assert!(cluster.wait_until(2, has_ended).await);
        let assert_expired = |error: Error| {
            assert!(
                matches!(error, Error::Recovery(coreguard_recovery::Error::Expired { .. })),
                "{error}"
            )
        };
        assert_expired(client.collect_receipt(&guarantee).await.unwrap_err());
        assert!(cluster.wait_until(11, |cluster| count_records(cluster) == [0; 6]).await);
        assert_expired(client.fetch_bundle(&guarantee, Source::Shards).await.unwrap_err());
        cluster.wait_slots(20).await;
        assert_eq!(count_records(cluster), [0; 6]);
    });
}

/// A section spans 20 anchor slots with this retention.
const LONG_RETENTION_SLOTS: u32 = 160;

#[test]
fn expired_package_is_refused_although_a_later_one_keeps_its_section() {
    run_with(build_config(LONG_RETENTION_SLOTS), async |cluster| {
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        cluster.wait_slots(10).await;
        let later = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
        cluster.wait_for_slot(expiry_slot - 1).await;
        check_readable(cluster, &[package]).await;
        cluster.wait_for_slot(expiry_slot + 3).await;
        assert_eq!(count_records(cluster), [2; 6]);
        let bundle_error = client.fetch_bundle(&guarantee, Source::Shards).await.err();
        let segments_error = client.fetch_segments(&guarantee, &[0], Source::Shards).await.err();
        for error in [bundle_error, segments_error] {
            assert!(
                matches!(error, Some(Error::Recovery(coreguard_recovery::Error::Expired { .. }))),
                "the read of an expired package gave the error {error:?}"
            );
        }
        check_readable(cluster, &[later]).await;
    });
}

#[test]
fn expired_report_does_not_hide_the_shards_of_a_later_one_with_its_erasure_root() {
    run_with(build_config(LONG_RETENTION_SLOTS), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(10).await;
        let (pair, slot) = (cluster.get_pair(1), cluster.get_slot());
        let later = [cluster.forge(&package, RepeatedKey::ErasureRoot, pair, slot)];
        let peer = FaultyPeer::start(cluster, pair[0]);
        peer.distribute(Route::Push, &later).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 3).await;
        let client = cluster.create_client();
        client.fetch_segments(&later[0].guarantee, &[0], Source::Shards).await.unwrap();
    });
}

#[test]
fn failure_mode_10_expiry_under_load_delays_no_assurance() {
    run_with(build_config(8), async |cluster| {
        // A job's virtual duration is otherwise independent of its work. A removal that takes over a
        // slot overlaps a submission, and delays it if anything on its path waits for expiry.
        let delay_removal = || delay_current_job(Duration::from_secs(7));
        let client = cluster.create_client();
        for slot_index in 0..60 {
            let hook = if (20..40).contains(&slot_index) { delay_removal } else { || () };
            cluster.hosts.iter().for_each(|host| host.disk.set_removal_hook(hook));
            let (packages, start) = ([prepare_small(cluster, 0)], Instant::now());
            submit_to(&client, cluster.get_guarantors(0)[0], &packages[0].signed).await.unwrap();
            assert!(start.elapsed() < Duration::from_millis(300), "{:?}", start.elapsed());
            sleep(Duration::from_millis(100)).await;
            assert!(cluster.list_hosts().all(|host| cluster.has_shards(host, &packages)));
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
        assert!(count_records(cluster).iter().all(|count| (23..=27).contains(count)));
    });
}

#[test]
fn failure_mode_11_every_assured_shard_survives_an_interruption_of_each_write_step() {
    run_with(build_config(8), async |cluster| {
        // Each process recovers, creates a section and appends to it, and may expire another.
        for after_operations in 0..16 {
            let disk = cluster.hosts[0].disk.clone();
            disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
            certify_series(cluster, 2).await;
            match after_operations % 3 {
                0 => cluster.hosts[0].node.take().unwrap().shutdown().await,
                1 => cluster.kill([0]),
                _ => cluster.cut_power(0),
            }
            disk.set_fault(None);
            cluster.restart([0]).await;
            // What a process assures from the page cache of its predecessor must be durable too.
            cluster.wait_slots(1).await;
            cluster.cut_power(0);
            cluster.restart([0]).await;
            assert!(cluster.wait_until_signing(2).await);
        }
        assert!(cluster.observer.list_assured(0).len() >= 8);
    });
}
