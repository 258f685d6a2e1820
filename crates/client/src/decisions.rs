//! What the ledger has decided about reports, by their positions in a listing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
};

use coreguard_ledger::{EventKind, Height};
use coreguard_protocol::{CoreIndex, Slot, VerifiedGuarantee, messages::ListPosition};
use futures::{FutureExt, StreamExt, stream};

use crate::{
    Client, Error,
    listing::{MAX_CONCURRENT_LISTINGS, MAX_PAGE_LEN},
};

/// Reports of one core whose anchor slots are further apart than this get separate requests.
const MAX_GAP_SLOTS: Slot = 256;

/// The state of a report. A faulty leader can register several entries with one report hash, of which
/// the highest state counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Decision {
    /// It has no receipt, and never gets one.
    Dropped,
    /// Its slot has closed, and it may still be certified.
    Pending,
    /// The block at this height has certified it.
    Certified(Height),
}

impl Decision {
    pub fn get_certified_height(self) -> Option<Height> {
        if let Self::Certified(height) = self { Some(height) } else { None }
    }
}

/// The decisions about the reports of some cores and anchor slots.
#[derive(Default)]
pub(crate) struct Decisions {
    /// The first slot that is open on one of the cores.
    pub closed_end: Slot,
    /// Earlier slots may have closed by their expiry, before all their reports were registered.
    pub complete_start: Slot,
    by_position: BTreeMap<ListPosition, Decision>,
}

impl Decisions {
    /// Returns `None` if the ledger says nothing about `position`, which must be in a requested slot.
    pub fn get(&self, position: &ListPosition) -> Option<Decision> {
        let is_complete = (self.complete_start..self.closed_end).contains(&position.anchor_slot);
        self.by_position.get(position).copied().or(is_complete.then_some(Decision::Dropped))
    }

    /// Returns the certified and the pending positions in `range`.
    pub fn list_undropped(&self, range: impl RangeBounds<ListPosition>) -> BTreeSet<ListPosition> {
        let undropped =
            self.by_position.range(range).filter(|&(_, &each)| each > Decision::Dropped);
        undropped.map(|(&position, _)| position).collect()
    }

    /// Returns the end of the first closed `anchor_slots` that have [`MAX_PAGE_LEN`] unknown reports,
    /// without the dropped ones.
    pub fn find_page_end(
        &self,
        anchor_slots: Range<Slot>,
        is_known: impl Fn(&ListPosition) -> bool,
    ) -> Slot {
        let mut unknown =
            self.list_undropped(..).into_iter().filter(|position| !is_known(position));
        let page_end = unknown.nth(MAX_PAGE_LEN - 1).map(|last| last.anchor_slot.saturating_add(1));
        page_end
            .unwrap_or(Slot::MAX)
            .min(anchor_slots.end)
            .min(self.closed_end)
            .max(anchor_slots.start)
    }
}

impl Client {
    /// Returns the decisions about `anchor_slots` on `cores`, from proven events.
    pub(crate) async fn fetch_decisions_of(
        &self,
        cores: &[CoreIndex],
        anchor_slots: Range<Slot>,
    ) -> Result<Decisions, Error> {
        let mut decisions = Decisions { closed_end: Slot::MAX, ..Decisions::default() };
        for slots in self.fetch_slot_events(cores, anchor_slots).boxed().await? {
            decisions.closed_end = decisions.closed_end.min(slots.closed_end);
            decisions.complete_start =
                decisions.complete_start.max(slots.header.get_complete_start());
            for event in slots.events {
                let (anchor_slot, report_hash) =
                    (event.entry.anchor_slot, event.entry.report_hash.into());
                let decision = match event.kind {
                    EventKind::Certified => Decision::Certified(event.height),
                    EventKind::Undecided => Decision::Pending,
                    EventKind::Dropped => Decision::Dropped,
                };
                let position = ListPosition { anchor_slot, report_hash };
                let known = decisions.by_position.entry(position).or_insert(decision);
                *known = decision.max(*known);
            }
        }
        Ok(decisions)
    }

    /// Returns the decision about each of `guarantees` that has one. A failed request gives none.
    ///
    /// Like a count of holders, it relies on the last known validators after the schedule has ended.
    pub(crate) async fn look_up_decisions(
        &self,
        guarantees: &[VerifiedGuarantee],
    ) -> BTreeMap<ListPosition, Decision> {
        let mut positions =
            Vec::from_iter(guarantees.iter().map(|each| (each.core(), ListPosition::from(each))));
        positions.sort_unstable();
        let groups = positions.chunk_by(|(left_core, left), (right_core, right)| {
            left_core == right_core && right.anchor_slot - left.anchor_slot <= MAX_GAP_SLOTS
        });
        let lookups = Vec::from_iter(groups.map(|group| {
            let lookup = async move {
                let ((core, first), (_, last)) = (group[0], group[group.len() - 1]);
                let slots = first.anchor_slot..last.anchor_slot.saturating_add(1);
                let mut result = self.fetch_decisions_of(&[core], slots.clone()).await;
                if let Err(Error::UnknownEpoch { .. }) = result {
                    result =
                        self.trust_last_known_roster().fetch_decisions_of(&[core], slots).await;
                }
                let decisions = result.unwrap_or_default();
                let decide = |(_, position): &_| Some((*position, decisions.get(position)?));
                Vec::from_iter(group.iter().filter_map(decide))
            };
            lookup.boxed()
        }));
        let found = stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_LISTINGS).concat();
        found.boxed().await.into_iter().collect()
    }
}
