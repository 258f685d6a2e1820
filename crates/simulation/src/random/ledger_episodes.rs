//! Faults that hit the ledger on many hosts at once, under load. The scenario's later checks require
//! that it recovers.

use std::time::Duration;

use coreguard_ledger::Entry;
use coreguard_store::{Fault, FaultKind};
use rand::{Rng, seq::IteratorRandom};

use super::{faults::FaultInjector, workload::Workload};
use crate::{Cluster, HostIndex};

/// More than a list of one core has, whatever the number of cores.
const MAX_INVENTED_COUNT: usize = 2_500;

/// Runs each episode with a probability of one third. No host may have a fault.
pub async fn run_episodes(
    cluster: &mut Cluster,
    workload: &mut Workload,
    injector: &FaultInjector,
) {
    if cluster.rng.random_ratio(1, 3) {
        invent_entries(cluster, workload, injector);
    }
    if cluster.rng.random_ratio(1, 3) {
        fill_disks(cluster, workload).await;
    }
    if cluster.rng.random_ratio(1, 3) {
        delay_syncs(cluster, workload).await;
    }
}

/// Returns from a third to all of the running hosts.
fn draw_hosts(cluster: &mut Cluster) -> Vec<HostIndex> {
    let hosts = cluster.list_running_hosts();
    let count = cluster.rng.random_range(hosts.len() / 3..=hosts.len());
    hosts.into_iter().choose_multiple(&mut cluster.rng, count)
}

async fn run_load(cluster: &mut Cluster, workload: &mut Workload) {
    let slot_count = cluster.rng.random_range(2.0..8.0);
    workload.run(cluster, slot_count).await;
}

/// The unreliable hosts list invented entries of open slots as leaders, and forward them as voters.
fn invent_entries(cluster: &mut Cluster, workload: &mut Workload, injector: &FaultInjector) {
    let (slot, parameters) = (cluster.get_slot(), cluster.parameters().clone());
    let (core, count) = (
        cluster.rng.random_range(0..parameters.core_count()),
        cluster.rng.random_range(1..=MAX_INVENTED_COUNT),
    );
    tracing::info!(core, count, "inventing entries");
    *workload.counters.entry("invented entries").or_default() += count as u64;
    for _ in 0..count {
        let anchor_slot = cluster.rng.random_range(parameters.get_settled_anchor_end(slot)..=slot);
        let entry =
            Entry { core, anchor_slot, report_hash: cluster.rng.random(), ..Entry::default() };
        for host in injector.list_unreliable_hosts() {
            cluster.get_host(host).node.iter().for_each(|node| node.invent_ledger_entry(entry));
        }
    }
}

async fn fill_disks(cluster: &mut Cluster, workload: &mut Workload) {
    let hosts = draw_hosts(cluster);
    tracing::info!(?hosts, "filling disks");
    *workload.counters.entry("disks that fill together").or_default() += hosts.len() as u64;
    for &host in &hosts {
        let after_operations = cluster.rng.random_range(0..40);
        let fault = Fault { kind: FaultKind::NoFreeBlocks, after_operations };
        cluster.get_host(host).disk.set_fault(Some(fault));
    }
    run_load(cluster, workload).await;
    hosts.iter().for_each(|&host| cluster.get_host(host).disk.set_fault(None));
}

async fn delay_syncs(cluster: &mut Cluster, workload: &mut Workload) {
    let hosts = draw_hosts(cluster);
    let delay = Duration::from_millis(cluster.rng.random_range(100..=2_000));
    tracing::info!(?hosts, ?delay, "delaying syncs");
    *workload.counters.entry("disks with slow syncs under load").or_default() += hosts.len() as u64;
    hosts.iter().for_each(|&host| cluster.set_sync_delay(host, delay));
    run_load(cluster, workload).await;
    hosts.iter().for_each(|&host| cluster.set_sync_delay(host, Duration::ZERO));
}
