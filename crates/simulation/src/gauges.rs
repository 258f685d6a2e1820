//! Derives from the hosts' disks the values that a node's gauges may have.
//!
//! It does not call the voting rules of the node, so that a fault in them cannot excuse itself.

use std::{collections::BTreeSet, ops::RangeInclusive};

use coreguard_protocol::{
    Parameters, Slot, Statement, VerifiedGuarantee, codec, messages::ListPosition,
};
use coreguard_store::{Key, Stats, Store, StoredRecord, Summary};

use crate::{Cluster, HostIndex};

pub(crate) struct DiskContent {
    pub stats: Stats,
    /// Retained guarantees without a shard, from none to all damaged shards counted: the node may
    /// not have scrubbed those yet.
    pub missing_shard_counts: RangeInclusive<u64>,
    /// Retained anchor slots with an unsure report that only its group's quota keeps off the disk.
    pub over_quota_slot_count: u64,
}

/// The content of the state file `closed-slots`.
#[derive(Default)]
struct Closure {
    closed_end: Slot,
    unsure: BTreeSet<ListPosition>,
    withdrawn: BTreeSet<ListPosition>,
}

impl Closure {
    fn load(store: &Store) -> Self {
        let saved = store.files().read_state("closed-slots").ok().flatten();
        let (closed_end, unsure, withdrawn) =
            saved.and_then(|saved| codec::decode(&saved).ok()).unwrap_or_default();
        Self { closed_end, unsure, withdrawn }
    }
}

/// Returns the limit in `custody/quota.rs` for the rotation of `slot`.
pub(crate) fn get_group_quota(parameters: &Parameters, slot: Slot) -> usize {
    6 * parameters.get_rotation(slot).len() + 24
}

/// Returns whether `store` has a whole quota of reports from the group that signed `record`.
fn has_used_group_quota(parameters: &Parameters, store: &Store, record: &StoredRecord) -> bool {
    let get_signing_slot = |record: &StoredRecord| {
        VerifiedGuarantee::decode_trusted(&record.entry.guarantee).expect("a node stored it").slot()
    };
    let rotation = parameters.get_rotation(get_signing_slot(record));
    let stored = store.list(0..rotation.end, Some(record.entry.core), None, usize::MAX);
    let slots = stored.expect("the index is readable").into_iter().map(|summary| {
        let records = store.find(Key::Report(summary.report_hash)).unwrap_or_default();
        records.first().map_or(summary.anchor_slot, get_signing_slot)
    });
    slots.filter(|slot| rotation.contains(slot)).count()
        >= get_group_quota(parameters, rotation.start)
}

impl Cluster {
    /// Returns what the gauges of host `index` must show.
    pub(crate) fn measure_disk(&self, index: HostIndex) -> DiskContent {
        let host = self.get_host(index);
        let disk = host.disk.snapshot();
        let intact_disk = host.has_unreadable_block.then(|| disk.snapshot());
        let store = self.open_disk(index, disk).expect("the node has opened the same disk");
        let stats = store.get_stats();
        let summaries = self.list_retained_reports(&store);
        let absent_count = summaries.iter().filter(|summary| !summary.has_shard).count() as u64;

        // The node's index still has a report whose unreadable head a new start does not find.
        let mut reports = BTreeSet::from_iter(summaries.iter().map(|summary| summary.report_hash));
        if let Some(disk) = intact_disk {
            disk.restore_unreadable_blocks();
            let store = self.open_disk(index, disk).expect("the node has opened the same disk");
            reports.extend(self.list_retained_reports(&store).iter().map(|each| each.report_hash));
        }
        reports.retain(|&report_hash| {
            let records = store.find(Key::Report(report_hash)).unwrap_or_default();
            records.iter().all(|record| store.read_shard(record).is_err())
        });
        DiskContent {
            stats,
            missing_shard_counts: absent_count..=reports.len() as u64,
            over_quota_slot_count: self.count_over_quota_slots(&store),
        }
    }

    fn list_retained_reports(&self, store: &Store) -> Vec<Summary> {
        let oldest_anchor = self.parameters().get_oldest_retained_anchor(self.get_slot());
        store.list(oldest_anchor..Slot::MAX, None, None, usize::MAX).expect("the index is readable")
    }

    /// Counts the slots with an unsure report for which `store` has no quota left, that more than a
    /// third but fewer than two thirds hold, and that at most a third have excluded. The expected
    /// failure `history_becomes_complete_after_a_group_has_exceeded_its_quota` shows that state.
    fn count_over_quota_slots(&self, store: &Store) -> u64 {
        let (parameters, slot) = (self.parameters(), self.get_slot());
        let mut unsure = Closure::load(store).unsure;
        unsure.retain(|each| each.anchor_slot >= parameters.get_oldest_retained_anchor(slot));
        if unsure.is_empty() {
            return 0;
        }
        let disks = self.open_current_disks();
        unsure.retain(|position| {
            let [holder_count, excluder_count] = [Statement::Held, Statement::Excluded]
                .map(|statement| count_statements(&disks, position, statement));
            let mut records = disks.iter().flat_map(|(_, store)| find_records(store, position));
            is_split(holder_count, disks.len())
                && 3 * excluder_count <= disks.len()
                && records.any(|record| has_used_group_quota(parameters, store, &record))
        });
        BTreeSet::from_iter(unsure.iter().map(|position| position.anchor_slot)).len() as u64
    }

    /// Returns a copy of each current validator's disk, by index.
    fn open_current_disks(&self) -> Vec<(Closure, Store)> {
        Vec::from_iter((0..self.parameters().validator_count).map(|validator| {
            let store = self.open_disk_copy(self.get_holder(validator, self.get_slot()));
            let store = store.expect("the node has opened the same disk");
            (Closure::load(&store), store)
        }))
    }
}

fn find_records(store: &Store, position: &ListPosition) -> Vec<StoredRecord> {
    store.find(Key::Report(position.report_hash.0)).unwrap_or_default()
}

fn get_statement((closure, store): &(Closure, Store), position: &ListPosition) -> Statement {
    if closure.withdrawn.contains(position) {
        Statement::Excluded
    } else if !find_records(store, position).is_empty() {
        Statement::Held
    } else if position.anchor_slot < closure.closed_end && !closure.unsure.contains(position) {
        Statement::Excluded
    } else {
        Statement::Absent
    }
}

fn count_statements(
    disks: &[(Closure, Store)],
    position: &ListPosition,
    statement: Statement,
) -> usize {
    disks.iter().filter(|disk| get_statement(disk, position) == statement).count()
}

/// Returns whether `holder_count` is above a third and below two thirds of `validator_count`.
fn is_split(holder_count: usize, validator_count: usize) -> bool {
    (validator_count + 1..2 * validator_count).contains(&(3 * holder_count))
}
