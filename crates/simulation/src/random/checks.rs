//! Compares the nodes' disks with the certified packages, the delivered tickets and the gauges.

use coreguard_protocol::{Slot, messages::TicketOutcome};

use super::workload::Workload;
use crate::{Cluster, HostIndex, Violation};

/// Covers a package's signing window and scatter, the settled pass and two sweeps.
const MAX_REPAIR_SLOTS: Slot = 100;
/// A gauge may lag, and differs from the disk while a write is in progress.
const MAX_GAUGE_LAG_SLOTS: Slot = 8;
const POLL_INTERVAL_SLOTS: Slot = 2;

/// Requires that every current validator regains its shard of every certified package.
pub async fn wait_for_repair(cluster: &Cluster, workload: &Workload) {
    wait_until_satisfied(cluster, MAX_REPAIR_SLOTS, |host| {
        cluster.find_missing_shards(host, &workload.list_retained(cluster, 0))
    })
    .await;
}

/// Requires that the gauges of every current validator match its disk.
pub async fn check_gauges(cluster: &Cluster) {
    wait_until_satisfied(cluster, MAX_GAUGE_LAG_SLOTS, |host| {
        let Some(status) = cluster.get_host(host).get_status() else { return Vec::new() };
        let disk = cluster.measure_disk(host);
        let custody = status.custody;
        let shardless_count = custody.missing_shard_count + custody.unrecoverable_shard_count;
        let exactly = |value| value..=value;
        // The node still counts a record whose head a new start would not find.
        let is_intact = !cluster.get_host(host).has_unreadable_block;
        let counted = |value| value..=if is_intact { value } else { u64::MAX };
        [
            ("missing and unrecoverable shards", shardless_count, disk.missing_shard_counts),
            ("unsynced_slot_count", custody.unsynced_slot_count.into(), exactly(0)),
            ("is_disk_failing", custody.is_disk_failing.into(), exactly(0)),
            ("record_count", status.store.record_count, counted(disk.stats.record_count)),
            ("section_bytes", status.store.section_bytes, counted(disk.stats.section_bytes)),
        ]
        .into_iter()
        .filter(|(_, actual, expected)| !expected.contains(actual))
        .map(|(gauge, actual, expected)| Violation::FalseGauge {
            host,
            cause: format!("{gauge} is {actual}, but the disk gives {expected:?}"),
        })
        .collect()
    })
    .await;
}

/// Requires that `host`, whose disk must be undamaged, has each shard that it claims to have. The
/// claim does not cover a package that was first certified after its slot was sealed.
pub fn check_completeness_claim(cluster: &Cluster, workload: &Workload, host: HostIndex) {
    let Some(status) = cluster.get_host(host).get_status() else { return };
    let (end, mut packages) = (status.custody.complete_anchor_end, workload.list_timely(cluster));
    packages.retain(|package| package.signed.anchor_slot < end);
    if let Some(missing) = cluster.find_missing_shards(host, &packages).first() {
        let cause = format!("complete_anchor_end is {end}, but {missing}");
        cluster.observer.report(Violation::FalseGauge { host, cause });
    }
}

/// Requires that each of `hosts` has the tickets that another reports as delivered to it, and
/// returns the number of such deliveries.
pub async fn check_ticket_deliveries(cluster: &Cluster, hosts: &[HostIndex]) -> u64 {
    let slot = cluster.get_slot();
    let (epoch, mut statuses) = (cluster.parameters().get_epoch_index(slot) + 1, Vec::new());
    for validator in 0..cluster.parameters().validator_count {
        let host = cluster.get_holder(validator, slot);
        if hosts.contains(&host)
            && let Some(node) = &cluster.get_host(host).node
            && let Ok(status) = node.get_lottery_status(Some(epoch)).await
        {
            statuses.push((validator, host, status));
        }
    }
    let mut delivery_count = 0;
    for &(_, sender, ref status) in &statuses {
        for ticket in status.own_tickets.iter().flatten() {
            let Some(TicketOutcome::Delivered { missing }) = &ticket.outcome else { continue };
            for &(_, host, ref status) in
                statuses.iter().filter(|(validator, ..)| !missing.contains(validator))
            {
                delivery_count += 1;
                if !status.pool.contains(&ticket.body) {
                    cluster.observer.report(Violation::MissingTicket { sender, host });
                }
            }
        }
    }
    delivery_count
}

/// Polls each current validator until `find_violations` is empty for it, and reports the violations
/// that remain after `max_slots`.
async fn wait_until_satisfied(
    cluster: &Cluster,
    max_slots: Slot,
    find_violations: impl Fn(HostIndex) -> Vec<Violation>,
) {
    let end_slot = cluster.get_slot() + max_slots;
    let check = |validator| find_violations(cluster.get_holder(validator, cluster.get_slot()));
    let mut validators = Vec::from_iter(0..cluster.parameters().validator_count);
    while cluster.get_slot() < end_slot {
        validators.retain(|&validator| !check(validator).is_empty());
        if validators.is_empty() {
            return;
        }
        cluster.wait_slots(POLL_INTERVAL_SLOTS).await;
    }
    validators.into_iter().flat_map(check).for_each(|violation| cluster.observer.report(violation));
}
