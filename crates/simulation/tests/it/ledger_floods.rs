//! Invented entries harm no package that has a receipt but is still pending.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{ops::Range, slice::from_ref, sync::Arc};

use coreguard_ledger::{Entry, StateLimits, Status};
use coreguard_protocol::{
    Slot, codec,
    messages::{ListPosition, ListResponse, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, get_peer};

use crate::{
    ledger_halts::{halt_ledger, resume_ledger},
    support::*,
};

/// The pending entries of closed slots that the state keeps for each of the two cores.
const CAPACITY: usize = 16;
const SHARD_LEN: usize = 50_000;

fn run_with_small_capacity(scenario: impl AsyncFnOnce(&mut Cluster)) {
    let state_limits = StateLimits { max_undecided_count: 2 * CAPACITY, ..StateLimits::default() };
    let mut config =
        ClusterConfig { block_ms: Some(1_000), state_limits, ..ClusterConfig::new(1, 6) };
    config.settings.cache_mib = 0;
    run_with(config, scenario);
}

/// Gives a package a receipt of five assurers, one of which then loses its disk. Returns it with its
/// entry and the two hosts that lack it, which get no shard until [`resume_ledger`].
async fn create_pending_receipt(
    cluster: &mut Cluster,
) -> (Arc<TestPackage>, Entry, [HostIndex; 2]) {
    let (work, others) = (build_work(cluster, 2 * SHARD_LEN), list_non_guarantors(cluster, 0));
    let (package, lacking_hosts) = (cluster.prepare(0, work), [others[0], others[1]]);
    halt_ledger(cluster);
    cluster.kill([others[0]]);
    let entry = Entry::from(certify(cluster, &package).await.guarantee());
    cluster.wipe_disk(others[1]);
    for host in &cluster.hosts {
        let peers = lacking_hosts.map(|host| get_peer(host).id);
        host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_shard = context.kind != kind::LEDGER && message.len() >= SHARD_LEN / 5;
            (!is_shard || !peers.contains(&context.peer)).then_some(message)
        }));
    }
    cluster.restart(lacking_hosts).await;
    cluster.wait_slots(2).await;
    (package, entry, lacking_hosts)
}

fn create_entry(anchor_slot: Slot, number: u32) -> Entry {
    let mut report_hash = [0; 32];
    report_hash[..4].copy_from_slice(&number.to_le_bytes());
    Entry { anchor_slot, report_hash, ..Entry::default() }
}

/// Makes `hosts` list and claim `numbers` in `anchor_slot`.
fn invent_entries(cluster: &Cluster, hosts: &[HostIndex], anchor_slot: Slot, numbers: Range<u32>) {
    for &host in hosts {
        let node = cluster.get_host(host).node.as_ref().unwrap();
        numbers
            .clone()
            .for_each(|number| node.invent_ledger_entry(create_entry(anchor_slot, number)));
    }
}

async fn wait_for_closure(cluster: &Cluster, anchor_slot: Slot) {
    let is_closed = |cluster: &Cluster| {
        let head = cluster.hosts[0].get_status().unwrap().ledger.head;
        head.is_some_and(|head| head.closed_end > anchor_slot)
    };
    assert!(cluster.wait_until(40, is_closed).await, "slot {anchor_slot} does not close");
}

#[test]
fn lying_leader_does_not_evict_a_package_with_a_receipt() {
    run_with_small_capacity(async |cluster| {
        let (package, entry, [_, liar]) = create_pending_receipt(cluster).await;
        invent_entries(cluster, &[liar], entry.anchor_slot + 1, 0..7_000);
        wait_for_closure(cluster, entry.anchor_slot + 1).await;
        assert_eq!(cluster.observer.get_ledger_state().get_status(&entry), Status::Pending);
        resume_ledger(cluster);
        assert!(cluster.wait_until(80, |cluster| cluster.observer.is_certified(&package)).await);
    });
}

/// Entries that half of the voters claim are never decided, as those with invalid shards.
#[test]
fn slots_close_despite_undecidable_entries_and_an_evicted_package_is_still_repaired() {
    run_with_small_capacity(async |cluster| {
        let (package, entry, _) = create_pending_receipt(cluster).await;
        invent_entries(cluster, &[0, 1, 2], entry.anchor_slot + 1, 0..2 * CAPACITY as u32);
        wait_for_closure(cluster, entry.anchor_slot + 1).await;
        assert_eq!(cluster.observer.get_ledger_state().get_status(&entry), Status::Closed);
        resume_ledger(cluster);
        for host in cluster.list_hosts() {
            cluster.wipe_disk(host);
            cluster.restart([host]).await;
            wait_for_shards(cluster, host, from_ref(&package), 20).await;
        }
        check_readable(cluster, from_ref(&package)).await;
    });
}

#[test]
fn pending_invented_entry_does_not_fail_a_listing() {
    run_with_small_capacity(async |cluster| {
        let (package, entry, [_, liar]) = create_pending_receipt(cluster).await;
        invent_entries(cluster, &[0, 1, 2], entry.anchor_slot, 0..1);
        wait_for_closure(cluster, entry.anchor_slot).await;
        cluster.wait_slots(1).await;
        let report_hash = create_entry(entry.anchor_slot, 0).report_hash.into();
        let entries = vec![ListPosition { anchor_slot: entry.anchor_slot, report_hash }];
        let listing = codec::encode(&ListResponse { is_synced: true, entries });
        cluster.get_host(liar).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_listing = context.kind == kind::LIST_GUARANTEES && !context.is_initiator;
            Some(if is_listing { listing.clone() } else { message })
        }));
        for _ in 0..4 {
            let listed = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await.unwrap();
            let hashes = Vec::from_iter(listed.iter().map(|guarantee| guarantee.package_hash()));
            assert_eq!(hashes, [package.hash()]);
        }
    });
}
