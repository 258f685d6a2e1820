//! The reports of each recent package, for lookups that must not wait for the disk.

use std::collections::BTreeSet;

use crate::{Entry, Hash};

/// About 3 MB, and 48 s at full load.
const MAX_REPORT_COUNT: usize = 1 << 15;

/// Every stored report from one anchor slot on.
pub struct RecentPackages {
    first_slot: u32,
    /// The anchor slot, the package hash and the report hash of each.
    reports: BTreeSet<(u32, Hash, Hash)>,
}

impl RecentPackages {
    /// The store must have no record anchored from `first_slot` on.
    pub fn new(first_slot: u32) -> Self {
        Self { first_slot, reports: BTreeSet::new() }
    }

    pub fn insert(&mut self, entry: &Entry) {
        if entry.anchor_slot >= self.first_slot {
            self.reports.insert((entry.anchor_slot, entry.package_hash, entry.report_hash));
        }
        if self.reports.len() > MAX_REPORT_COUNT
            && let Some((anchor_slot, ..)) = self.reports.pop_first()
        {
            self.first_slot = anchor_slot.saturating_add(1);
        }
    }

    pub fn list_reports(&self, anchor_slot: u32, package_hash: Hash) -> Option<Vec<Hash>> {
        let [first, last] = [0, 0xff].map(|fill| (anchor_slot, package_hash, [fill; 32]));
        (self.first_slot..u32::MAX)
            .contains(&anchor_slot)
            .then(|| self.reports.range(first..=last).map(|report| report.2).collect())
    }
}
