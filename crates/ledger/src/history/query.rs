//! Answers from one core's stored events. A missing event makes an answer unknown, never negative.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use coreguard_protocol::{CoreIndex, Hash, Parameters, Slot};

use super::{EventProof, EventRange, EventTrees, RangeProof};
use crate::{
    Entry, Event, EventKind, Height,
    tree::{fold_peaks, hash_leaf, iterate_siblings, iterate_subtrees},
};

/// Most searches are for recent events, so the first probe is at most this far from the end.
const FIRST_PROBE_DISTANCE: u64 = 32;
/// The factor by which that distance grows.
const PROBE_DISTANCE_FACTOR: u64 = 8;

/// What a store has from some index on.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Span {
    /// A range that has the index.
    Stored(EventRange),
    /// No event before `end`, which exceeds the index, has the requested anchor slot.
    Skipped { end: u64 },
    /// The events before `end`, which exceeds the index, are unknown.
    Missing { end: u64 },
}

/// A store of verified events, which may also have some after the head.
pub trait EventSource {
    /// Looks up the event of `core` at `index`. Only with `anchor_slot` may it skip events.
    fn read_span(&self, core: CoreIndex, index: u64, anchor_slot: Option<Slot>) -> Span;
}

/// What the events up to a head say about an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The event at this index has certified it.
    Certified(u64),
    /// Its slot is closed, and it is never certified.
    Uncertified,
    /// Its slot has closed while it was pending, and no block has decided it since.
    Undecided,
    /// Its slot is open, or the store lacks events that may concern it.
    Unknown,
}

/// The events of some entries of one anchor slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotEvents {
    /// The last known event of each entry, with its index.
    pub events: BTreeMap<Entry, (u64, Event)>,
    /// Whether the slot is closed, and no such event up to the head is missing.
    pub is_complete: bool,
}

/// One core's events up to a head. Each method returns `None` if it needs a missing event.
pub struct CoreHistory<'a> {
    /// The store.
    pub source: &'a dyn EventSource,
    /// The network's parameters.
    pub parameters: &'a Parameters,
    /// The head.
    pub trees: &'a EventTrees,
    /// The core, which must exist.
    pub core: CoreIndex,
}

impl CoreHistory<'_> {
    /// Returns the number of events up to the head.
    pub fn get_event_count(&self) -> u64 {
        self.trees.get_summary(self.core).event_count
    }

    /// Returns a range that has `index`, or the empty one if `index` is the head's event count.
    pub(super) fn read_stored(&self, index: u64) -> Option<EventRange> {
        if index >= self.get_event_count() {
            return (index == self.get_event_count()).then(|| self.trees.get_end_range(self.core));
        }
        match self.source.read_span(self.core, index, None) {
            Span::Stored(range) => Some(range),
            _ => None,
        }
    }

    /// Returns the events at `indices`, which must not exceed the head's.
    pub fn read_range(&self, indices: Range<u64>) -> Option<EventRange> {
        if indices.is_empty() {
            return Some(self.read_stored(indices.start)?.slice(indices.start..indices.start));
        }
        self.read_suffix(indices.clone()).filter(|range| range.get_indices() == indices)
    }

    /// Returns the longest non-empty range of stored events that is within `indices` and ends with it.
    pub fn read_suffix(&self, indices: Range<u64>) -> Option<EventRange> {
        let (first_part, events) = self.read_parts(indices.clone());
        let start = indices.end - events.len() as u64;
        Some(EventRange { start: first_part?.compute_frontier(start), events })
    }

    /// Returns the events of [`Self::read_suffix`], without the cost of hashing those before them.
    pub fn read_last_events(&self, indices: Range<u64>) -> Vec<Event> {
        self.read_parts(indices).1
    }

    /// Returns the events of [`Self::read_suffix`], and the stored range that has the first of them.
    fn read_parts(&self, indices: Range<u64>) -> (Option<EventRange>, Vec<Event>) {
        let (mut first_part, mut events, mut end) = (None, Vec::new(), indices.end);
        while indices.start < end
            && end <= self.get_event_count()
            && let Some(stored) = self.read_stored(end - 1)
        {
            let start = stored.get_indices().start.max(indices.start);
            events.extend(stored.get_events(start..end).iter().rev());
            (first_part, end) = (Some(stored), start);
        }
        events.reverse();
        (first_part, events)
    }

    /// Returns the root of the complete subtree with the leaves `subtree`.
    fn compute_subtree_root(&self, subtree: Range<u64>) -> Option<Hash> {
        let head = &self.trees.cores[usize::from(self.core)].events;
        if let Some(index) = iterate_subtrees(0..head.leaf_count).position(|peak| peak == subtree) {
            return Some(head.peaks[index]);
        }
        let (last, level) = (subtree.end - 1, (subtree.end - subtree.start).ilog2() as usize);
        let range = self.read_range(last..subtree.end)?;
        let inner_peaks = &range.start.peaks[range.start.peaks.len() - level..];
        Some(fold_peaks(&[inner_peaks, &[hash_leaf(&range.events[0])]].concat()))
    }

    fn compute_subtree_roots(&self, indices: Range<u64>) -> Option<Vec<Hash>> {
        iterate_subtrees(indices).map(|subtree| self.compute_subtree_root(subtree)).collect()
    }

    /// Proves the events at `indices` against the head. Besides those, it reads one later event for
    /// each level of the tree.
    pub fn prove_range(&self, indices: Range<u64>) -> Option<RangeProof> {
        let range = self.read_range(indices)?;
        let later_indices = range.get_indices().end..self.get_event_count();
        Some(RangeProof { later_roots: self.compute_subtree_roots(later_indices)?, range })
    }

    /// Proves the event at `index` against the head.
    pub fn prove_event(&self, index: u64) -> Option<EventProof> {
        let EventRange { mut start, events } = self.read_range(index..index.checked_add(1)?)?;
        let compute_root = |sibling: Range<u64>| match sibling.start < index {
            true => start.peaks.pop(),
            false => self.compute_subtree_roots(sibling).map(|roots| fold_peaks(&roots)),
        };
        let path = iterate_siblings(index, self.get_event_count()).map(compute_root);
        let summary = self.trees.prove_summary(self.core);
        Some(EventProof { event: events[0], index, path: path.collect::<Option<_>>()?, summary })
    }

    /// Returns the missing events among which `is_reached` first holds, or the empty range at that
    /// event. `is_reached` must hold for every later event too, and holds at the head's event count.
    pub fn bracket_first(&self, is_reached: impl Fn(&Event) -> bool) -> Range<u64> {
        let mut bounds = 0..self.get_event_count();
        // The events from `probe_end` to `bounds.end` are missing.
        let (mut probe_end, mut distance) = (bounds.end, FIRST_PROBE_DISTANCE);
        while bounds.start < probe_end {
            let probe = bounds.start.midpoint(probe_end).max(probe_end.saturating_sub(distance));
            distance = distance.saturating_mul(PROBE_DISTANCE_FACTOR);
            let Some(range) = self.read_first_stored(probe..probe_end) else {
                probe_end = probe;
                continue;
            };
            let indices = range.get_indices();
            let found = indices.start + range.events.partition_point(|e| !is_reached(e)) as u64;
            if found > indices.start {
                bounds.start = found.min(bounds.end);
            } else {
                probe_end = probe;
            }
            if found < indices.end {
                bounds.end = found.min(bounds.end);
                probe_end = probe_end.min(found);
            }
        }
        bounds
    }

    fn read_first_stored(&self, mut indices: Range<u64>) -> Option<EventRange> {
        while !indices.is_empty() {
            match self.source.read_span(self.core, indices.start, None) {
                Span::Stored(range) => return Some(range),
                Span::Skipped { end } | Span::Missing { end } => indices.start = end,
            }
        }
        None
    }

    pub(super) fn find_first(&self, is_reached: impl Fn(&Event) -> bool) -> Option<u64> {
        Some(self.bracket_first(is_reached)).filter(Range::is_empty).map(|bounds| bounds.end)
    }

    /// Returns the number of events before `time_ms`, which is the index of the first later one.
    pub fn find_index_at_time(&self, time_ms: u64) -> Option<u64> {
        self.find_first(|event| event.time_ms >= time_ms)
    }

    /// Returns the number of events before the block at `height`.
    pub fn find_index_at_height(&self, height: Height) -> Option<u64> {
        self.find_first(|event| event.height >= height)
    }

    /// Finds the events of the entries of `anchor_slot` for which `is_selected` holds.
    pub fn find_slot_events(
        &self,
        anchor_slot: Slot,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> SlotEvents {
        // No block lists an entry before its slot, and only a decision follows the slot's closure.
        let has_begun = |event: &Event| event.get_slot(self.parameters) >= anchor_slot;
        let mut index = self.bracket_first(has_begun).start;
        let closure_end = self.bracket_first(|event| event.closed_end > anchor_slot).end;
        let is_closed = self.trees.get_summary(self.core).closed_end > anchor_slot;
        let mut found = SlotEvents { events: BTreeMap::new(), is_complete: is_closed };
        while index < closure_end || index < self.get_event_count() && found.has_undecided_entry() {
            index = match self.source.read_span(self.core, index, Some(anchor_slot)) {
                Span::Stored(range) => {
                    let indices = index..range.get_indices().end.min(self.get_event_count());
                    let events = indices.clone().zip(range.get_events(indices.clone()));
                    let selected = events.filter(|(_, Event { entry, .. })| {
                        entry.anchor_slot == anchor_slot && is_selected(entry)
                    });
                    found
                        .events
                        .extend(selected.map(|(index, &event)| (event.entry, (index, event))));
                    indices.end
                }
                Span::Skipped { end } => end,
                Span::Missing { end } => {
                    found.is_complete = false;
                    end
                }
            };
        }
        found
    }

    /// Returns whether `entry`, which is of this core, was certified.
    pub fn find_outcome(&self, entry: &Entry) -> Outcome {
        let found = self.find_slot_events(entry.anchor_slot, |other| other == entry);
        match found.events.get(entry).map(|(index, event)| (*index, event.kind)) {
            Some((index, EventKind::Certified)) => Outcome::Certified(index),
            Some((_, EventKind::Dropped)) => Outcome::Uncertified,
            _ if !found.is_complete => Outcome::Unknown,
            Some((_, EventKind::Undecided)) => Outcome::Undecided,
            None => Outcome::Uncertified,
        }
    }
}

impl SlotEvents {
    fn has_undecided_entry(&self) -> bool {
        self.events.values().any(|(_, event)| event.kind == EventKind::Undecided)
    }
}

impl Event {
    /// Returns the slot of the event's block, which is at least its entry's anchor slot.
    pub fn get_slot(&self, parameters: &Parameters) -> Slot {
        parameters.get_slot(Duration::from_millis(self.time_ms))
    }
}
