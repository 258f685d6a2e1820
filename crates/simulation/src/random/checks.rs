//! Compares the nodes' disks with the certified packages, and their gauges with their disks.

use coreguard_protocol::Slot;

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
        [
            ("missing and unrecoverable shards", shardless_count, disk.missing_shard_counts),
            ("unsynced_slot_count", custody.unsynced_slot_count.into(), exactly(0)),
            ("is_disk_failing", custody.is_disk_failing.into(), exactly(0)),
            ("record_count", status.store.record_count, exactly(disk.stats.record_count)),
            ("section_bytes", status.store.section_bytes, exactly(disk.stats.section_bytes)),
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

/// Requires that `host`, whose disk must be undamaged, has each shard that it claims to have.
pub fn check_completeness_claim(cluster: &Cluster, workload: &Workload, host: HostIndex) {
    let Some(status) = cluster.get_host(host).get_status() else { return };
    let (end, mut packages) =
        (status.custody.complete_anchor_end, workload.list_retained(cluster, 0));
    packages.retain(|package| package.signed.anchor_slot < end);
    if let Some(missing) = cluster.find_missing_shards(host, &packages).first() {
        let cause = format!("complete_anchor_end is {end}, but {missing}");
        cluster.observer.report(Violation::FalseGauge { host, cause });
    }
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
