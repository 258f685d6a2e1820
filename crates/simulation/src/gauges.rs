//! Derives from the hosts' disks the values that a node's gauges may have.

use std::{collections::BTreeSet, ops::RangeInclusive};

use coreguard_protocol::Slot;
use coreguard_store::{Key, Stats, Store, Summary};

use crate::{Cluster, HostIndex};

pub(crate) struct DiskContent {
    pub stats: Stats,
    /// Retained guarantees without a shard, from none to all damaged shards counted: the node may
    /// not have scrubbed those yet.
    pub missing_shard_counts: RangeInclusive<u64>,
}

/// Returns the limit in `custody/quota.rs` for the rotation of `slot`.
pub(crate) fn get_group_quota(cluster: &Cluster, slot: Slot) -> usize {
    let packages_per_slot = cluster.schedule.get_last_record().roster.get_packages_per_slot();
    packages_per_slot as usize * (3 * cluster.parameters().get_rotation(slot).len() + 12)
}

impl Cluster {
    /// Returns what the gauges of host `index` must show.
    pub(crate) fn measure_disk(&self, index: HostIndex) -> DiskContent {
        let host = self.get_host(index);
        let disk = host.disk.snapshot();
        let intact_disk = host.has_unreadable_block.then(|| disk.snapshot());
        let store = self.open_disk(index, disk).expect("the node has opened the same disk");
        let stats = store.get_stats();
        let summaries = self.list_retained_reports(index, &store);
        let absent_count =
            summaries.iter().filter(|summary| summary.shard_index.is_none()).count() as u64;

        // The node's index still has a report whose unreadable head a new start does not find.
        let mut reports = BTreeSet::from_iter(summaries.iter().map(|summary| summary.report_hash));
        if let Some(disk) = intact_disk {
            disk.restore_unreadable_blocks();
            let store = self.open_disk(index, disk).expect("the node has opened the same disk");
            reports.extend(
                self.list_retained_reports(index, &store).iter().map(|each| each.report_hash),
            );
        }
        reports.retain(|&report_hash| {
            let records = store.find(Key::Report(report_hash)).unwrap_or_default();
            records.iter().all(|record| store.read_shard(record).is_err())
        });
        DiskContent { stats, missing_shard_counts: absent_count..=reports.len() as u64 }
    }

    fn list_retained_reports(&self, index: HostIndex, store: &Store) -> Vec<Summary> {
        let head = self.get_host(index).get_status().and_then(|status| status.ledger.head);
        let oldest_anchor = head.map_or(0, |head| head.retained_start);
        store.list(oldest_anchor..Slot::MAX, None, None, usize::MAX).expect("the index is readable")
    }
}
