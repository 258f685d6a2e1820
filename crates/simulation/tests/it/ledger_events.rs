//! Each validator ends with all events of the ledger.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use coreguard_ledger::{CoreHistory, Entry, EventKind, EventRange};
use coreguard_protocol::{codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use coreguard_store::{Fault, FaultKind};

use crate::support::*;

/// A validator that is 32 blocks behind gets a snapshot, and a checkpoint follows about 22 blocks.
fn run_ledger(scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_with(ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, 9) }, scenario);
}

/// Returns whether `host` proves, against its head, that core 0 has certified exactly `packages`.
fn has_events(cluster: &Cluster, host: HostIndex, packages: &[Arc<TestPackage>]) -> bool {
    let list_certified = |history: &CoreHistory| {
        let proof = history.prove_range(0..history.get_event_count())?;
        let events = &proof.verify(&history.trees.get_summary(0)).unwrap().events;
        let certified = events.iter().filter(|event| event.kind == EventKind::Certified);
        Some(Vec::from_iter(certified.map(|event| event.entry.package_hash)))
    };
    let found = cluster.get_host(host).node.as_ref().unwrap().query_events(0, list_certified);
    found.flatten()
        == Some(packages.iter().map(|package| package.report.package_spec.hash.0).collect())
}

async fn wait_for_events(cluster: &Cluster, packages: &[Arc<TestPackage>]) {
    let is_complete = |cluster: &Cluster, host| {
        has_events(cluster, host, packages)
            && cluster.get_host(host).get_status().unwrap().ledger.missing_event_count == 0
    };
    let are_complete =
        |cluster: &Cluster| cluster.list_hosts().all(|host| is_complete(cluster, host));
    assert!(cluster.wait_until(20, are_complete).await);
}

#[test]
fn restarted_and_wiped_validators_fetch_their_events_although_peers_lie() {
    run_ledger(async |cluster| {
        let mut packages = certify_series(cluster, 3).await;
        cluster.cut_power(0);
        cluster.wipe_disk(1);
        packages.extend(certify_series(cluster, 10).await);
        let lie_count = Arc::new(AtomicUsize::new(0));
        for host in 2..9 {
            let lie_count = lie_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_reply = context.kind == kind::LEDGER && !context.is_initiator;
                    match codec::decode::<Vec<Option<EventRange>>>(&message).as_deref_mut() {
                        Ok([Some(range)]) if is_reply => {
                            range.events[0].entry.package_hash[0] ^= 1;
                            lie_count.fetch_add(1, Ordering::Relaxed);
                            Some(codec::encode(&vec![Some(range.clone())]))
                        }
                        _ => Some(message),
                    }
                }));
        }
        cluster.restart([0, 1]).await;
        assert!(cluster.wait_until(20, |_| lie_count.load(Ordering::Relaxed) >= 6).await);
        let get_count =
            |host| cluster.get_host(host).get_status().unwrap().ledger.missing_event_count;
        assert!(get_count(0) >= 10 && get_count(1) == 13);

        (4..9).for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        packages.extend(certify_series(cluster, 1).await);
        wait_for_events(cluster, &packages).await;
    });
}

#[test]
fn formerly_full_validators_end_with_all_events() {
    run_ledger(async |cluster| {
        let mut packages = certify_series(cluster, 2).await;
        for (host, kind) in [(0, FaultKind::NoSpace), (1, FaultKind::NoFreeBlocks)] {
            cluster.get_host(host).disk.set_fault(Some(Fault { kind, after_operations: 0 }));
        }
        packages.extend(certify_series(cluster, 12).await);
        // Host 0 loses the events that only its memory has.
        cluster.cut_power(0);
        cluster.restart([0]).await;
        cluster.get_host(1).disk.set_fault(None);
        wait_for_events(cluster, &packages).await;

        cluster.wait_slots(21).await;
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        cluster.restart([0, 1]).await;
        let have_events =
            |cluster: &Cluster| (0..2).all(|host| has_events(cluster, host, &packages));
        assert!(cluster.wait_until(1, have_events).await);
    });
}

/// A faulty leader causes events also while no disk takes a package.
#[test]
fn full_disks_of_all_validators_lose_no_event() {
    run_ledger(async |cluster| {
        let packages = certify_series(cluster, 2).await;
        let set_fault = async |fault, event_count| {
            for host in &cluster.hosts {
                host.disk.set_fault(fault);
                host.node.as_ref().unwrap().set_event_capacity(event_count).await;
            }
        };
        set_fault(Some(Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 }), 4).await;
        let liar = cluster.get_host(0).node.as_ref().unwrap();
        for number in 0..30 {
            let (anchor_slot, report_hash) = (cluster.get_slot(), [number; 32]);
            liar.invent_ledger_entry(Entry { anchor_slot, report_hash, ..Entry::default() });
            cluster.wait_slots(1).await;
        }
        assert!(crate::ledger::count_new_blocks(cluster, 20).await > 100);
        set_fault(None, usize::MAX).await;
        cluster.wait_slots(20).await;
        let event_count = liar.query_events(0, |history| history.get_event_count());
        assert!(event_count >= Some(6), "the buffers were not full: {event_count:?}");
        wait_for_events(cluster, &packages).await;
    });
}

#[test]
fn power_loss_of_all_validators_loses_no_event() {
    run_ledger(async |cluster| {
        let mut packages = Vec::new();
        for slot_count in [6, 9, 12] {
            packages.extend(certify_series(cluster, slot_count).await);
            cluster.list_hosts().for_each(|host| cluster.cut_power(host));
            cluster.restart(cluster.list_hosts()).await;
            wait_for_events(cluster, &packages).await;
            assert!(cluster.wait_until_signing(20).await);
        }
    });
}
