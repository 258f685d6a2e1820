//! Shows without a read of the index that an appended report is new, which nearly every one is.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Hash, Position};

/// A package is normally stored within a slot or two of its anchor.
const MAX_SLOT_COUNT: usize = 8;

/// A prefix of the hash of every stored report from one anchor slot on.
pub struct RecentReports {
    first_slot: u32,
    prefixes: BTreeMap<u32, BTreeSet<u64>>,
}

impl RecentReports {
    /// The store must have no record anchored from `first_slot` on.
    pub fn new(first_slot: u32) -> Self {
        Self { first_slot, prefixes: BTreeMap::new() }
    }

    pub fn insert(&mut self, (anchor_slot, report_hash): Position) {
        if anchor_slot >= self.first_slot {
            self.prefixes.entry(anchor_slot).or_default().insert(get_prefix(&report_hash));
        }
        if self.prefixes.len() > MAX_SLOT_COUNT
            && let Some((slot, _)) = self.prefixes.pop_first()
        {
            self.first_slot = slot + 1;
        }
    }

    /// Returns true only if the store has no record at the position.
    pub fn is_new(&self, (anchor_slot, report_hash): Position) -> bool {
        let prefixes = self.prefixes.get(&anchor_slot);
        (self.first_slot..u32::MAX).contains(&anchor_slot)
            && prefixes.is_none_or(|prefixes| !prefixes.contains(&get_prefix(&report_hash)))
    }
}

fn get_prefix(hash: &Hash) -> u64 {
    u64::from_be_bytes(hash.as_chunks().0[0])
}
