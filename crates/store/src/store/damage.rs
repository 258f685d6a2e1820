//! The records known to be damaged. The set is not persisted: reads and the scrub rediscover it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crate::Hash;
use crate::sections::Location;

/// Bounds memory when a whole section is destroyed. Checksums protect reads beyond the bound.
const MAX_TRACKED_RECORDS: usize = 16_384;

/// The unreadable part of a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    /// The head, and with it the whole record.
    Head,
    /// A block. The guarantee is intact.
    Shard,
}

#[derive(Default)]
pub struct DamageSet {
    locations: BTreeMap<Location, Damage>,
    unreported: BTreeSet<Hash>,
}

impl DamageSet {
    pub fn insert(&mut self, location: Location, report_hash: Hash, damage: Damage) {
        self.locations.insert(location, damage);
        if self.locations.len() > MAX_TRACKED_RECORDS {
            self.locations.pop_first();
        }
        self.report(report_hash);
    }

    /// Queues `report_hash` for [`Self::take_unreported`].
    pub fn report(&mut self, report_hash: Hash) {
        if self.unreported.len() < MAX_TRACKED_RECORDS {
            self.unreported.insert(report_hash);
        }
    }

    pub fn get(&self, location: Location) -> Option<Damage> {
        self.locations.get(&location).copied()
    }

    pub fn remove(&mut self, location: Location) {
        self.locations.remove(&location);
    }

    pub fn retain_locations(&mut self, mut is_retained: impl FnMut(Location) -> bool) {
        self.locations.retain(|&location, _| is_retained(location));
    }

    pub fn get_count(&self) -> usize {
        self.locations.len()
    }

    pub fn take_unreported(&mut self) -> Vec<Hash> {
        mem::take(&mut self.unreported).into_iter().collect()
    }
}
