//! Finds the certifications that repeat the core, anchor slot and package hash of an earlier one.
//!
//! That depends only on the events before it, so live, late and resumed followers agree.

use std::collections::BTreeSet;

use coreguard_ledger::{Entry, Event, EventKind, Position, RangeStart};
use coreguard_protocol::{CoreIndex, Hash, Slot};

use crate::{Client, Error};

/// The certified packages of one core, in the anchor slots that can still gain a certification.
#[derive(Default)]
pub(super) struct CertifiedPackages {
    /// Events of earlier anchor slots may not have been added.
    first_slot: Slot,
    /// That of the last event.
    closed_end: Slot,
    packages: BTreeSet<(Slot, Hash)>,
    undecided: BTreeSet<Entry>,
}

impl CertifiedPackages {
    /// Returns an empty set that is given every event of the anchor slots from `first_slot` on.
    pub fn new(first_slot: Slot) -> Self {
        Self { first_slot, ..Self::default() }
    }

    /// Returns whether the package of `entry` has been certified, or `None` if that is unknown.
    pub fn contains(&self, entry: &Entry) -> Option<bool> {
        let package = (entry.anchor_slot, entry.package_hash);
        (entry.anchor_slot >= self.first_slot).then(|| self.packages.contains(&package))
    }

    pub fn add_event(&mut self, &Event { kind, entry, closed_end, .. }: &Event) {
        match kind {
            EventKind::Undecided => self.undecided.insert(entry),
            EventKind::Certified | EventKind::Dropped => self.undecided.remove(&entry),
        };
        if kind == EventKind::Certified {
            self.packages.insert((entry.anchor_slot, entry.package_hash));
        }
        if closed_end > self.closed_end {
            self.closed_end = closed_end;
            let slots = BTreeSet::from_iter(self.undecided.iter().map(|each| each.anchor_slot));
            self.packages.retain(|(slot, _)| *slot >= closed_end || slots.contains(slot));
        }
    }
}

impl Client {
    /// Reads the events of `core` from the first block of `first_slot` up to `end_index`, which a head
    /// at `position` has.
    pub(super) async fn fetch_certified_packages(
        &self,
        core: CoreIndex,
        first_slot: Slot,
        (end_index, position): (u64, Position),
    ) -> Result<CertifiedPackages, Error> {
        let is_deleted = first_slot < self.refresh_ledger_head().await?.history_start;
        let mut index = if is_deleted && self.archive.is_some() {
            self.find_archived_start(core, first_slot).await?
        } else {
            let starts = [(core, RangeStart::Slot(first_slot))];
            self.fetch_event_pages(position, &starts, Slot::MAX).await?[0].range.get_indices().start
        };
        let mut packages = CertifiedPackages::new(first_slot);
        while index < end_index {
            let range = self.fetch_events(core, index..end_index).await?.range;
            let indices = range.get_indices();
            if indices.start != index || indices.is_empty() {
                return Err(Error::LedgerUnavailable);
            }
            index = indices.end;
            let events = (indices.start..end_index).zip(&range.events);
            events.for_each(|(_, event)| packages.add_event(event));
        }
        Ok(packages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_slot_is_kept_only_while_it_has_an_undecided_entry() {
        let create_entry = |anchor_slot, report_index| Entry {
            anchor_slot,
            report_hash: [report_index; 32],
            ..Entry::default()
        };
        let mut packages = CertifiedPackages::new(1);
        for (kind, entry, closed_end) in [
            (EventKind::Certified, create_entry(1, 0), 0),
            (EventKind::Certified, create_entry(2, 0), 0),
            (EventKind::Undecided, create_entry(2, 1), 0),
            (EventKind::Certified, create_entry(9, 0), 5),
        ] {
            packages.add_event(&Event { kind, entry, height: 1, index: 0, time_ms: 0, closed_end });
        }
        let results = [0, 1, 2, 9].map(|slot| packages.contains(&create_entry(slot, 1)));
        assert_eq!(results, [None, Some(false), Some(true), Some(true)]);
    }
}
