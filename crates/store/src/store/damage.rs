//! The records known to be damaged. The scrub saves their positions with its own.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crate::sections::Location;
use crate::{Hash, Position};

/// The unreadable part of a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    /// The head, and with it the whole record.
    Head,
    /// A block. The guarantee is intact.
    Shard,
}

/// It forgets no record, since listings take any other for intact. The scrub limits its size.
#[derive(Default)]
pub struct DamageSet {
    locations: BTreeMap<Location, (Position, Damage)>,
    changed_slots: BTreeSet<u32>,
    unreported: BTreeSet<Hash>,
}

impl DamageSet {
    pub fn insert(&mut self, location: Location, position: Position, damage: Damage) {
        let (anchor_slot, report_hash) = position;
        self.locations.insert(location, (position, damage));
        self.changed_slots.insert(anchor_slot);
        self.report(report_hash);
    }

    /// Queues `report_hash` for [`Self::take_unreported`].
    pub fn report(&mut self, report_hash: Hash) {
        self.unreported.insert(report_hash);
    }

    pub fn get(&self, location: Location) -> Option<Damage> {
        self.locations.get(&location).map(|&(_, damage)| damage)
    }

    pub fn remove(&mut self, location: Location) {
        if let Some(((anchor_slot, _), _)) = self.locations.remove(&location) {
            self.changed_slots.insert(anchor_slot);
        }
    }

    pub fn retain_locations(&mut self, mut is_retained: impl FnMut(Location) -> bool) {
        self.locations.retain(|&location, _| is_retained(location));
    }

    pub fn get_count(&self) -> usize {
        self.locations.len()
    }

    /// Returns the first `max_count` positions, and the location of the next record, if there is one.
    pub fn list_positions(&self, max_count: usize) -> (Vec<Position>, Option<Location>) {
        let positions = self.locations.values().take(max_count).map(|&(position, _)| position);
        (positions.collect(), self.locations.keys().nth(max_count).copied())
    }

    pub fn take_changed_slots(&mut self) -> BTreeSet<u32> {
        mem::take(&mut self.changed_slots)
    }

    pub fn take_unreported(&mut self) -> Vec<Hash> {
        mem::take(&mut self.unreported).into_iter().collect()
    }
}
