//! Repair does not wait for the ledger, and makes no `Expired` of release 0.3.0 false.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc};

use coreguard_ledger::Request;
use coreguard_protocol::{
    codec,
    messages::{GuaranteeLookup, ListPosition, ListResponse, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};

use crate::{support::*, sync::look_up, uncertified::guarantee_in_minority};

fn build_config(validator_count: HostIndex) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, validator_count);
    config.settings.cache_mib = 0;
    config
}

/// Drops the messages of the rounds. Heads are still served.
pub fn halt_ledger(cluster: &Cluster) {
    for host in &cluster.hosts {
        host.behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_delivery = (context.kind, context.is_initiator) == (kind::LEDGER, true)
                && matches!(codec::decode(&message), Ok(Request::Deliver(_)));
            (!is_delivery).then_some(message)
        }));
    }
}

pub fn resume_ledger(cluster: &Cluster) {
    cluster.hosts.iter().for_each(|host| host.behavior.lock().rewrite = None);
}

/// Leaves the validators as in an upgrade, before the ledger's first block.
pub async fn remove_ledger(cluster: &mut Cluster) {
    cluster.list_hosts().for_each(|host| cluster.wipe_disk(host));
    halt_ledger(cluster);
    cluster.restart(cluster.list_hosts()).await;
    assert!(cluster.wait_until_signing(4).await);
    cluster.wait_for_rotation().await;
    assert_eq!(cluster.hosts[0].get_status().unwrap().ledger.head, None);
}

/// Each package ends up only on validators that have missed it.
async fn check_successive_outages(cluster: &mut Cluster) {
    cluster.kill(0..3);
    let packages = certify_series(cluster, 3).await;
    cluster.wait_slots(30).await;
    cluster.wipe_disk(3);
    cluster.restart(0..4).await;
    for host in 0..4 {
        wait_for_shards(cluster, host, &packages, 4).await;
        let custody = cluster.get_host(host).get_status().unwrap().custody;
        assert!(!custody.is_complete_before(packages[0].signed.anchor_slot + 1), "{custody:?}");
    }
    cluster.kill(4..12);
    check_readable(cluster, &packages).await;
}

#[test]
fn outages_do_not_add_up_during_a_halt() {
    run_with(build_config(12), async |cluster| {
        halt_ledger(cluster);
        check_successive_outages(cluster).await;
    });
}

#[test]
fn outages_do_not_add_up_before_the_first_block() {
    run_with(build_config(12), async |cluster| {
        remove_ledger(cluster).await;
        check_successive_outages(cluster).await;
    });
}

/// Two of the seven assurers never state that they hold the package.
#[test]
fn receipt_whose_assurers_never_state_is_certified_through_repair() {
    for has_listings in [true, false] {
        run_with(build_config(9), async |cluster| {
            let others = list_non_guarantors(cluster, 0);
            halt_ledger(cluster);
            cluster.kill(others[..2].to_vec());
            let package = certify_small(cluster, 0).await;
            cluster.kill(others[2..4].to_vec());
            cluster.wait_slots(20).await;
            resume_ledger(cluster);
            // The entry is then found only by the event that its slot has closed.
            for host in cluster.list_hosts().filter(|_| !has_listings) {
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(|context, message| {
                        let is_listing =
                            context.kind == kind::LIST_GUARANTEES && !context.is_initiator;
                        let empty = ListResponse { is_synced: true, entries: Vec::new() };
                        Some(if is_listing { codec::encode(&empty) } else { message })
                    }));
            }
            cluster.restart(others[..2].to_vec()).await;
            let is_certified = |cluster: &Cluster| cluster.observer.is_certified(&package);
            assert!(cluster.wait_until(40, is_certified).await, "has_listings = {has_listings}");
        });
    }
}

/// Two thirds answer, of which two hold the package. The silent ones may hold it too.
#[test]
fn validator_that_cannot_decide_a_report_calls_only_other_packages_unknown() {
    run_with(build_config(6), async |cluster| {
        let (package, others) = guarantee_in_minority(cluster, 3).await;
        let (holder, host) = (cluster.list_hosts().find(|host| !others.contains(host)), others[0]);
        cluster.kill([holder.unwrap(), others[2]]);
        cluster.wait_slots(4).await;
        let unsent = encode_key(&prepare_small(cluster, 1));
        assert_eq!(look_up(cluster, host, &encode_key(&package)).await, GuaranteeLookup::NotSynced);
        assert_eq!(look_up(cluster, host, &unsent).await, GuaranteeLookup::Unknown);
        let listed = cluster.create_client().list_guarantees(1, 0..u32::MAX).await;
        assert!(listed.unwrap().is_empty());
        cluster.restart([holder.unwrap()]).await;
        wait_for_shards(cluster, host, &[package], 12).await;
    });
}

/// The receipt has seven assurers. Two stop, and the others do not say that they hold it.
#[test]
fn validator_is_not_complete_while_it_may_lack_a_pending_package() {
    run_with(build_config(9), async |cluster| {
        let others = list_non_guarantors(cluster, 0);
        halt_ledger(cluster);
        cluster.kill(others[..2].to_vec());
        let package = certify_small(cluster, 0).await;
        cluster.kill(others[2..4].to_vec());
        cluster.wait_slots(20).await;
        cluster.list_hosts().for_each(|host| cluster.stall_replies(host, &[kind::CHECK_SHARDS]));
        cluster.restart(others[..2].to_vec()).await;
        cluster.wait_slots(30).await;
        let (status, slot) =
            (cluster.get_host(others[0]).get_status().unwrap(), package.signed.anchor_slot);
        assert!(status.ledger.head.unwrap().closed_end > slot);
        assert_eq!(status.custody.complete_anchor_end, slot);
    });
}

/// Starts the ledger, and requires that `hosts` serve the shards of `package` but support no receipt.
async fn check_unclaimed(cluster: &mut Cluster, hosts: &[HostIndex], package: &Arc<TestPackage>) {
    resume_ledger(cluster);
    let report_hash = package.report.hash();
    for _ in 0..2 {
        for &host in hosts {
            wait_for_shards(cluster, host, from_ref(package), 4).await;
        }
        cluster.wait_slots(40).await;
        let ledger = cluster.hosts[0].get_status().unwrap().ledger;
        assert!(ledger.head.unwrap().closed_end > package.signed.anchor_slot);
        assert_eq!(ledger.pending_count, 1);
        let client = cluster.create_client();
        for &host in hosts {
            let reply =
                exchange(client.endpoint(), host, kind::GET_ASSURANCE, &[&report_hash.0]).await;
            assert!(reply.is_err(), "host {host} has assured the package");
        }
        cluster.restart(hosts.to_vec()).await;
    }
    cluster.kill(cluster.list_hosts().filter(|host| !hosts.contains(host)));
    let client = cluster.create_client();
    let guarantee = client.find_guarantee(package.list_keys()[0]).await.unwrap();
    client.fetch_bundle(&guarantee, coreguard_client::Source::Shards).await.unwrap();
}

/// Release 0.3.0 has called the package expired if two of its four holders lied.
#[test]
fn package_of_an_earlier_release_is_not_certified_through_repair() {
    run_with(build_config(9), async |cluster| {
        remove_ledger(cluster).await;
        let (package, others) = guarantee_in_minority(cluster, 4).await;
        check_unclaimed(cluster, &others, &package).await;
    });
}

/// Six of nine hold it, so no quorum can have excluded it.
#[test]
fn package_of_an_earlier_release_that_two_thirds_hold_is_certified_through_repair() {
    run_with(build_config(9), async |cluster| {
        remove_ledger(cluster).await;
        let (package, others) = guarantee_in_minority(cluster, 6).await;
        wait_for_shards(cluster, others[0], from_ref(&package), 4).await;
        resume_ledger(cluster);
        cluster.wait_slots(30).await;
        certify(cluster, &package).await;
    });
}

#[test]
fn shards_that_an_earlier_release_has_withdrawn_or_quarantined_are_not_held() {
    run_with(build_config(9), async |cluster| {
        remove_ledger(cluster).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(20).await;
        cluster.kill(0..4);
        cluster.wait_slots(1).await;
        let (anchor_slot, report_hash) = (package.signed.anchor_slot, package.report.hash());
        let positions = vec![ListPosition { anchor_slot, report_hash }];
        let closure = (anchor_slot + 1, Vec::<ListPosition>::new(), &positions);
        for (host, name, value) in [
            (0, "closed-slots", codec::encode(&closure)),
            (1, "checkpoint", codec::encode(&(&closure, None::<u32>, Vec::<u8>::new()))),
            (2, "quarantined-reports", codec::encode(&positions)),
            (3, "quarantined-reports", codec::encode(&positions)),
        ] {
            cluster.open_store(host).files().write_state(name, &value).unwrap();
        }
        cluster.restart(0..4).await;
        check_unclaimed(cluster, &[0, 1, 2, 3], &package).await;
    });
}
