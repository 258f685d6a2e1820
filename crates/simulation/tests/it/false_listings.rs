//! No listing stalls, skips or slows a sync pass.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_protocol::{
    codec,
    messages::{ListPosition, ListResponse, MAX_LISTED_GUARANTEES, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey};

use crate::support::*;

/// Makes `host` answer every listing request with `listing`, and never answer a lookup if `is_mute`.
fn falsify_listings(cluster: &Cluster, host: HostIndex, listing: ListResponse, is_mute: bool) {
    cluster.get_host(host).behavior.lock().rewrite =
        Some(Box::new(move |context, message| match (context.kind, context.is_initiator) {
            (kind::LIST_GUARANTEES, false) => Some(codec::encode(&listing)),
            (kind::FIND_GUARANTEES, false) if is_mute => None,
            _ => Some(message),
        }));
}

fn is_synced(cluster: &Cluster, host: HostIndex) -> bool {
    let status = cluster.get_host(host).get_status().unwrap();
    !status.is_syncing && status.sync.first_synced_anchor == 0
}

#[test]
fn false_entries_do_not_keep_validators_syncing_after_a_restart_of_all() {
    for (entry_count, is_mute) in [(1, false), (1, true), (MAX_LISTED_GUARANTEES as u16, false)] {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            cluster.wait_slots(30).await;
            let entries = (0..entry_count).map(|index| {
                let mut report_hash = [0; 32];
                report_hash[30..].copy_from_slice(&index.to_be_bytes());
                ListPosition {
                    anchor_slot: cluster.get_slot() - 3,
                    report_hash: report_hash.into(),
                }
            });
            let listing = ListResponse { is_synced: false, entries: entries.collect() };
            falsify_listings(cluster, 0, listing, is_mute);
            cluster.kill(0..6);
            cluster.restart(0..6).await;
            cluster.wait_slots(1).await;
            let unsynced: Vec<_> = (1..6).filter(|&host| !is_synced(cluster, host)).collect();
            assert!(unsynced.is_empty(), "{unsynced:?} with {entry_count} false entries");
        });
    }
}

#[test]
fn one_empty_listing_does_not_hide_a_recent_guarantee() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let honest = certify_small(cluster, 0).await;
        // It claims to be synced, and lists nothing.
        let faulty_peer = FaultyPeer::start(cluster, 0);
        let count_records =
            |cluster: &Cluster| cluster.hosts[1].get_status().unwrap().store.record_count;
        for _ in 0..12 {
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let (pair, old_count) = (cluster.get_pair(0), count_records(cluster));
            let forgery =
                cluster.forge(&honest, RepeatedKey::SegmentsRoot, pair, cluster.get_slot());
            for host in 2..6 {
                let messages = vec![forgery.guarantee.encode()];
                faulty_peer.send_request(host, kind::ANNOUNCE_GUARANTEE, messages).await;
            }
            assert!(cluster.wait_until(4, |cluster| count_records(cluster) > old_count).await);
        }
    });
}

#[test]
fn empty_listings_of_a_third_do_not_make_a_backfill_skip_a_page() {
    run(async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        let peers = [6, 7, 8].map(|host| FaultyPeer::start(cluster, host));
        // This counts as a claim that the ledger has not started.
        peers.iter().for_each(|peer| peer.set_unsupported_kinds(&[kind::LEDGER]));
        // The honest replies time out, so the three faulty ones are the only answers.
        (1..6).for_each(|host| cluster.stall_replies(host, &[kind::LIST_GUARANTEES, kind::LEDGER]));
        cluster.wipe_disk(0);
        cluster.restart([0]).await;
        assert!(!cluster.wait_until(6, |cluster| is_synced(cluster, 0)).await);
        // One honest validator does not show that its head is the latest.
        cluster.get_host(1).behavior.lock().rewrite = None;
        assert!(!cluster.wait_until(6, |cluster| is_synced(cluster, 0)).await);
        (2..6).for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        assert!(cluster.wait_until(6, |cluster| is_synced(cluster, 0)).await);
        assert!(cluster.get_host(0).get_status().unwrap().store.record_count > 0);
    });
}
