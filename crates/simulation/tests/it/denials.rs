//! No local fault makes a validator deny a certified package, or assure an expired one.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc, time::Duration};

use coreguard_client::{SubmitError, SubmitOptions};
use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    codec,
    messages::{GuaranteeKey, GuaranteeLookup, kind},
};
use coreguard_simulation::{ClusterConfig, FaultyPeer, Forgery, Route};
use coreguard_store::{Fault, FaultKind};

use crate::support::*;

#[test]
fn certified_packages_are_listed_after_old_disks_return_one_at_a_time() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let packages = certify_series(cluster, 3).await;
        cluster.wait_slots(30).await;
        let disks = Vec::from_iter((0..4).map(|host| cluster.get_host(host).disk.clone()));
        (0..4).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(0..4).await;
        cluster.wait_slots(24).await;
        for (host, disk) in (0..).zip(disks) {
            cluster.replace_disk(host, disk);
            cluster.restart([host]).await;
            cluster.wait_slots(12).await;
        }
        let listed = cluster.create_client().list_guarantees(0, 0..u32::MAX).await.unwrap();
        assert_eq!(listed.len(), packages.len());
        certify(cluster, &packages[0]).await;
    });
}

#[test]
fn restart_on_full_disks_denies_no_certified_package() {
    for kind in [FaultKind::NoSpace, FaultKind::SyncError] {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(30).await;
            let fault = Fault { kind, after_operations: 0 };
            cluster.hosts.iter().for_each(|host| host.disk.set_fault(Some(fault)));
            cluster.restart(cluster.list_hosts()).await;
            cluster.wait_slots(8).await;
            let client = cluster.create_client();
            let listed = client.list_guarantees(0, 0..20).await;
            assert!(!listed.is_ok_and(|guarantees| guarantees.is_empty()));
            let status = client.fetch_network_status().await.unwrap();
            assert_eq!((status.count_live(), status.count_assuring()), (6, 0));
            // Without a sync, nothing shows that the last batch is durable.
            if kind == FaultKind::NoSpace {
                check_readable(cluster, &[package]).await;
            }
            cluster.hosts.iter().for_each(|host| host.disk.set_fault(None));
            cluster.wait_slots(20).await;
            assert_eq!(client.list_guarantees(0, 0..20).await.unwrap().len(), 1);
        });
    }
}

#[test]
fn read_errors_deny_no_certified_package() {
    for is_device_failing in [false, true] {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            let key = GuaranteeKey::Package(certify_small(cluster, 0).await.hash());
            cluster.wait_slots(30).await;
            for host in &cluster.hosts {
                for (path, _) in host.disk.list_files() {
                    if path.starts_with("/data/sections")
                        || is_device_failing && path.ends_with("identity")
                    {
                        host.disk.make_block_unreadable(&path, 0);
                    }
                }
            }
            cluster.wait_slots(4).await;
            let client = cluster.create_client();
            for host in cluster.list_hosts() {
                let request = codec::encode(&key);
                let reply =
                    exchange(client.endpoint(), host, kind::FIND_GUARANTEES, &[&request]).await;
                assert_ne!(reply, Ok(vec![codec::encode(&GuaranteeLookup::Unknown)]));
                let status = cluster.get_host(host).get_status().unwrap();
                assert_eq!(status.custody.is_disk_failing, is_device_failing);
            }
            let listed = client.list_guarantees(0, 0..20).await;
            assert!(!listed.is_ok_and(|guarantees| guarantees.is_empty()));
        });
    }
}

#[test]
fn successor_assures_no_report_that_has_expired_before_its_term() {
    let mut config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) };
    config.parameters.epoch_slots = 120;
    run_with(config, async |cluster| {
        let (pair, index) = (cluster.get_pair(0), list_non_guarantors(cluster, 0)[0]);
        let package = prepare_small(cluster, 0);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let successor = cluster.replace_validator(index, 10);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let peer = FaultyPeer::start(cluster, pair[0]);
        cluster.wait_slots(2).await;
        let forgery = Forgery { guarantee, shards: None };
        peer.distribute(Route::Announcement, from_ref(&forgery)).await;
        drop(peer);
        cluster.restart([pair[0]]).await;
        cluster.wait_slots(32).await;
        cluster.kill([successor]);
        let options = SubmitOptions { timeout: Duration::from_secs(300), ..Default::default() };
        let result = cluster.create_client().submit(&package.signed, options).await;
        assert!(matches!(result, Err(SubmitError::Expired(_))), "{result:?}");

        // The successor now finds the ledger halted, and is offered its shard.
        cluster.wait_for_slot(116).await;
        cluster.kill(cluster.list_hosts().find(|host| !pair.contains(host) && *host != index));
        let shards = EncodedPackage::encode(
            cluster.parameters().code(),
            package.bundle.encoded(),
            &package.exports,
        );
        let forgery = Forgery { shards: Some(Arc::new(shards)), ..forgery };
        let peers = pair.map(|host| FaultyPeer::start(cluster, host));
        for peer in &peers {
            peer.distribute(Route::Listing, from_ref(&forgery)).await;
        }
        cluster.restart([successor]).await;
        wait_for_shards(cluster, successor, from_ref(&package), 3).await;
        let (client, request) = (cluster.create_client(), codec::encode(&package.report.hash()));
        for slot in [119, 124, 140] {
            cluster.wait_for_slot(slot).await;
            let reply =
                exchange(client.endpoint(), successor, kind::GET_ASSURANCE, &[&request]).await;
            assert!(reply.is_err(), "the successor assured an expired package in slot {slot}");
            cluster.restart([successor]).await;
        }
    });
}
