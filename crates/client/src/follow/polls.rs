//! Finds a follower's candidates, and which of them are certified.
//!
//! A *complete* poll reads the events of closed slots, and merges two thirds of the validators' listings
//! of open slots. Only it moves the cursor's boundary. In between, *sampled* polls ask a few validators,
//! to find new packages early. A candidate is certified by an event or by a quorum of holders, so a
//! follower continues while the ledger is halted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
    time::Duration,
};

use coreguard_ledger::{Header, Height};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, Epoch, Parameters, Slot, VerifiedGuarantee,
    messages::{ListPosition, MAX_GUARANTEE_KEYS},
};
use futures::{FutureExt, future::join_all};
use tokio::time::Instant;

use super::{Cursor, Follower};
use crate::{
    Error,
    decisions::{Decision, Decisions},
    holders::PollMode,
    listing::Listing,
};

const COMPLETE_POLL_INTERVAL_SLOTS: Slot = 4;
const SAMPLED_LISTER_COUNT: usize = 3;
/// The pairs of a core and an anchor slot in a new follower's first poll, and in any listing of open slots.
const CORE_SLOTS_PER_POLL: Slot = 4_096;
/// Failed polls halve their scope down to this many anchor slots, which exceed the usual open ones.
const MIN_SLOTS_PER_POLL: Slot = 48;
/// The anchor slots whose undecided positions one poll looks up in the ledger.
const MAX_REVISITED_SLOT_COUNT: usize = 8;
/// Faulty leaders can register reports that do not exist, so one poll searches for at most this many.
const MAX_SEARCHED_COUNT: usize = 4_096;
/// A cursor with an open start has no claim to the packages that expire within this many slots.
const START_MARGIN_SLOTS: Slot = 2 * COMPLETE_POLL_INTERVAL_SLOTS;

/// How far a follower has read. Each end is an anchor slot.
pub(super) struct Progress {
    /// Every earlier position is finished, undecided in the cursor, or about to be returned.
    pub closed_end: Slot,
    /// The ledger decides the candidates before this slot, so their holders are not counted.
    decided_end: Slot,
    /// Two thirds have listed the earlier slots after those were settled, so they are not listed again.
    settled_end: Slot,
    /// Where the next listing of open slots starts, if the last one has not reached the present.
    next_open_slot: Option<Slot>,
    /// This follower has seen the reports of the earlier slots, so it knows what expires with them.
    scanned_end: Slot,
    /// Where the next lookup of undecided positions starts.
    next_revisited_slot: Slot,
    /// The most anchor slots in the next complete poll.
    scope_slots: Slot,
    /// The client's slot at the last complete poll.
    poll_slot: Option<Slot>,
    /// How far the client's clock is ahead of the validators'.
    pub clock_lead_slots: Slot,
    /// The highest anchor slot of the importers that sampled polls have found since they last had a
    /// listing of two thirds.
    last_importer_slot: Option<Slot>,
    /// Unfinished positions that an event has certified, with its height.
    pub heights: BTreeMap<ListPosition, Height>,
    /// The candidates without an event whose shards two thirds denied in the last complete poll. They
    /// also deny a pending entry of a settled slot, which may have a receipt.
    denied: BTreeSet<ListPosition>,
}

impl Progress {
    pub fn new(cursor: &Cursor) -> Self {
        Self {
            closed_end: cursor.boundary.anchor_slot,
            decided_end: 0,
            settled_end: 0,
            next_open_slot: None,
            scanned_end: 0,
            next_revisited_slot: 0,
            scope_slots: get_base_scope(cursor),
            poll_slot: None,
            clock_lead_slots: 0,
            last_importer_slot: None,
            heights: BTreeMap::new(),
            denied: BTreeSet::new(),
        }
    }

    /// Halves the next poll, for the sake of a slow link.
    pub fn shrink_scope(&mut self) {
        self.scope_slots = (self.scope_slots / 2).max(MIN_SLOTS_PER_POLL);
    }
}

fn get_base_scope(cursor: &Cursor) -> Slot {
    (CORE_SLOTS_PER_POLL / cursor.filter().cores.len().max(1) as Slot).max(MIN_SLOTS_PER_POLL)
}

fn get_head_slot(parameters: &Parameters, head: &Header) -> Slot {
    parameters.get_slot(Duration::from_millis(head.time_ms))
}

/// What one poll has read of the closed slots.
#[derive(Default)]
struct ClosedSlots {
    end_slot: Slot,
    /// The first open slot.
    decided_end: Slot,
    /// Earlier slots may lack events. The events' head may be later than the poll's first.
    complete_start: Slot,
    /// The unfinished positions before `end_slot` that the ledger has not dropped.
    positions: BTreeSet<ListPosition>,
}

impl Follower {
    pub(super) async fn run_sampled_poll(&mut self) -> Result<(), Error> {
        let (client, progress) = (self.client.clone(), &self.progress);
        let elapsed_slots = client.get_current_slot().abs_diff(progress.poll_slot.unwrap_or(0));
        if elapsed_slots > 2 * COMPLETE_POLL_INTERVAL_SLOTS {
            // The host may have been suspended. Only a complete poll can tell what has expired.
            self.next_complete_poll = Instant::now();
            return Ok(());
        }
        let first_slot = progress.closed_end.max(progress.settled_end);
        let importer_slot =
            self.list_candidates(first_slot..Slot::MAX, SAMPLED_LISTER_COUNT).await?;
        self.progress.last_importer_slot = self.progress.last_importer_slot.max(importer_slot);
        // An exporter may arrive after its core was listed, and later still at the sampled listers.
        while let Some(slot) = self.progress.last_importer_slot {
            let anchor_slots = first_slot..slot.saturating_add(1);
            self.progress.last_importer_slot =
                self.list_candidates(anchor_slots, usize::MAX).await?;
        }
        if Instant::now() < self.scatter_deadline {
            let unconfirmed = self.list_unconfirmed(Slot::MAX);
            let held = client.poll_holders(unconfirmed, PollMode::Repeated).boxed().await?;
            let held =
                held.into_iter().filter_map(|(position, is_held)| is_held.then_some(position));
            self.select_candidates(held.chain(self.progress.heights.keys().copied()).collect())
                .await?;
        }
        Ok(())
    }

    /// Returns the highest anchor slot of a new package that has imports.
    async fn list_candidates(
        &mut self,
        anchor_slots: Range<Slot>,
        max_lister_count: usize,
    ) -> Result<Option<Slot>, Error> {
        let epoch = self.client.fetch_latest_epoch().await?;
        let is_known = &|position: &_| self.is_known(position);
        let listing = self.create_listing(&epoch, max_lister_count, is_known);
        let guarantees = listing.run(anchor_slots).await?;
        let importers = guarantees.iter().filter(|guarantee| guarantee.count_imports() > 0);
        let importer_slot = importers.map(VerifiedGuarantee::anchor_slot).max();
        self.add_candidates(guarantees);
        Ok(importer_slot)
    }

    pub(super) async fn run_complete_poll(&mut self) -> Result<(), Error> {
        let client = self.client.clone();
        if self.progress.poll_slot.is_none() {
            // By a slow clock, an old head would count as recent.
            client.sync_clock().boxed().await;
        }
        let head = self.fetch_head().await?;
        let (epoch, parameters) = (client.fetch_latest_epoch().await?, client.parameters());
        let slot = self.estimate_slot(&epoch, head).await;
        let retained_start = self.find_retained_start(&epoch, head).await?;
        self.check_expiry(self.get_required_slot(), retained_start)?;

        let (is_start_open, required_slot) =
            (self.cursor.is_start_open(), self.get_required_slot());
        let start = self.progress.closed_end.max(if is_start_open { retained_start } else { 0 });
        let mut closed = None;
        if head.is_some() {
            self.revisit_undecided(retained_start).await;
            closed = self.read_closed_slots(&epoch, start).await?;
        } else {
            self.remove_denied(..ListPosition::from_slot(retained_start));
        }
        // Without events, every slot counts as open, and the boundary stays.
        let has_events = closed.is_some();
        let closed = closed.unwrap_or(ClosedSlots { end_slot: start, ..ClosedSlots::default() });
        self.progress.decided_end = closed.decided_end;
        self.check_expiry(required_slot, closed.complete_start)?;
        self.check_waiting(&closed.positions, retained_start)?;
        self.search_guarantees(self.cursor.undecided.clone()).await;

        let listed_end = match closed.end_slot < closed.decided_end {
            true => Ok(closed.end_slot),
            false => self.list_open_slots(&epoch, closed.end_slot.max(retained_start), slot).await,
        };
        let end_slot = *listed_end.as_ref().unwrap_or(&closed.end_slot);
        if let Some(slot) = required_slot.filter(|_| end_slot > closed.end_slot) {
            self.check_listed_slot(&epoch, head, slot.max(closed.end_slot)).await?;
        }
        // If too few validators list the open slots, events still show what the ledger has certified.
        let is_near_head = head.is_some_and(|head| {
            get_head_slot(parameters, &head) < closed.end_slot.saturating_add(MIN_SLOTS_PER_POLL)
        });
        let is_unlimited = listed_end.is_err() && is_near_head;
        let certified =
            self.confirm_candidates(if is_unlimited { Slot::MAX } else { end_slot }).await?;
        self.select_candidates(certified).await?;

        // Nothing below is asynchronous, so a cancelled poll leaves the cursor consistent.
        if has_events {
            let first_slot = if is_start_open { retained_start + START_MARGIN_SLOTS } else { 0 };
            let candidates = self.candidates.range(..ListPosition::from_slot(closed.end_slot));
            let waiting = closed.positions.iter().chain(candidates.map(|(position, _)| position));
            let waiting = Vec::from_iter(waiting.copied().filter(|position| {
                (position.anchor_slot >= first_slot || self.candidates.contains_key(position))
                    && !self.cursor.is_finished(position)
                    && !self.certified.contains(position)
            }));
            self.cursor.undecided.extend(waiting);
            self.cursor.advance_to(ListPosition::from_slot(start));
            self.cursor.has_advanced = true;
            self.progress.closed_end = closed.end_slot;
        }
        self.progress.heights.retain(|position, _| !self.cursor.is_finished(position));
        // Only an event would show a package that is certified later in an unsettled slot.
        let scanned_end = if has_events { end_slot.min(slot) } else { self.progress.settled_end };
        self.progress.scanned_end = scanned_end.max(self.progress.closed_end);
        self.progress.poll_slot = Some(client.get_current_slot());
        self.returned.remove_finished_slots(&self.cursor);
        self.warn_of_waiting_packages();
        if listed_end? == Slot::MAX {
            self.next_complete_poll =
                Instant::now() + parameters.slot_duration() * COMPLETE_POLL_INTERVAL_SLOTS;
        }
        Ok(())
    }

    /// Returns `None` if the validators have no ledger, as before its first block or after a rollback,
    /// and while it is unknown whether the schedule has ended, since they may have been replaced.
    async fn fetch_head(&self) -> Result<Option<Header>, Error> {
        match self.client.fetch_ledger_head().boxed().await {
            Err(Error::UnknownEpoch { .. } | Error::LedgerUnavailable) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns a slot that the validators have reached, and notes how far the local clock is ahead.
    async fn estimate_slot(&mut self, epoch: &Epoch, head: Option<Header>) -> Slot {
        let (client, parameters) = (&self.client, self.client.parameters());
        let head_slot = head.map_or(0, |head| get_head_slot(parameters, &head));
        if head_slot > client.get_current_slot() {
            client.sync_clock().boxed().await;
        }
        let local_slot = client.get_current_slot();
        if head.is_some() && local_slot <= head_slot.saturating_add(COMPLETE_POLL_INTERVAL_SLOTS) {
            self.progress.clock_lead_slots = 0;
            return head_slot;
        }
        let Ok(slot) = client.limit_to_floors_of(epoch, local_slot).boxed().await else {
            return head_slot;
        };
        self.progress.clock_lead_slots = local_slot - slot;
        slot
    }

    /// Returns the first retained anchor slot, or zero if no slot of the cursor can have expired.
    async fn find_retained_start(
        &self,
        epoch: &Epoch,
        head: Option<Header>,
    ) -> Result<Slot, Error> {
        if let Some(head) = head {
            return Ok(head.get_complete_start());
        }
        let (parameters, slot) = (self.client.parameters(), self.client.get_current_slot());
        let waiting = [self.cursor.undecided.first(), self.candidates.keys().next()];
        let waiting_slots = waiting.into_iter().flatten().map(|position| position.anchor_slot);
        let first_slot = waiting_slots.chain(self.get_required_slot()).min();
        if first_slot.is_none_or(|first| first >= parameters.get_oldest_retained_anchor(slot)) {
            return Ok(0);
        }
        let slot =
            self.client.limit_to_retention(epoch, slot, Header::get_complete_start).boxed().await?;
        Ok(parameters.get_oldest_retained_anchor(slot))
    }

    /// Returns the first anchor slot whose reports the follower owes and has not seen.
    fn get_required_slot(&self) -> Option<Slot> {
        self.cursor.get_required_slot().map(|slot| slot.max(self.progress.scanned_end))
    }

    /// Fails if `first_slot` has expired during its listing, in which validators then omit its reports.
    async fn check_listed_slot(
        &self,
        epoch: &Epoch,
        head: Option<Header>,
        first_slot: Slot,
    ) -> Result<(), Error> {
        let (client, parameters) = (&self.client, self.client.parameters());
        if first_slot >= parameters.get_oldest_retained_anchor(client.get_current_slot() + 1) {
            return Ok(());
        }
        let Some(head) = head else {
            return self
                .check_expiry(Some(first_slot), self.find_retained_start(epoch, None).await?);
        };
        // One validator's recent head may still be older than those of the listers.
        let (head, recency) = client.poll_all_heads(head).boxed().await?;
        // An old head still proves an expiry.
        self.check_expiry(Some(first_slot), head.get_complete_start())?;
        recency
    }

    /// Removes the denied positions of `range`, for which the ledger has no entry.
    fn remove_denied(&mut self, range: impl RangeBounds<ListPosition>) {
        for position in self.progress.denied.range(range) {
            self.candidates.remove(position);
            self.cursor.undecided.remove(position);
        }
    }

    /// Fails if a report that may be certified has expired: one of `positions`, an undecided one or
    /// a candidate.
    fn check_waiting(
        &self,
        positions: &BTreeSet<ListPosition>,
        retained_start: Slot,
    ) -> Result<(), Error> {
        let first =
            [positions.first(), self.cursor.undecided.first(), self.candidates.keys().next()];
        let first_slot = first.into_iter().flatten().map(|position| position.anchor_slot).min();
        self.check_expiry(first_slot, retained_start)
    }

    fn check_expiry(&self, first_slot: Option<Slot>, oldest_retained: Slot) -> Result<(), Error> {
        let Some(first_slot) = first_slot.filter(|&slot| slot < oldest_retained) else {
            return Ok(());
        };
        let next_cursor = self.cursor.skip_expired_reports(oldest_retained).map(Box::new);
        Err(Error::ExpiredCursor { first_slot, oldest_retained, next_cursor })
    }

    /// Reads one page of the closed slots from `start` on. Its guarantees become candidates, and so do
    /// the certified ones of the next slots.
    /// Returns `None` if the validators lack its events.
    async fn read_closed_slots(
        &mut self,
        epoch: &Epoch,
        start: Slot,
    ) -> Result<Option<ClosedSlots>, Error> {
        let (client, cores) = (self.client.clone(), self.list_cores());
        let end = start.saturating_add(self.progress.scope_slots);
        // A package can import from one with a later anchor slot in its signing window.
        let get_window_end = |slot| client.parameters().get_signing_window(slot).end;
        let decisions = match client.fetch_decisions_of(&cores, start..get_window_end(end)).await {
            Err(Error::LedgerUnavailable) => return Ok(None),
            result => result?,
        };
        let end_slot = decisions.find_page_end(start..end, |each| self.is_known(each));
        self.apply_decisions(&decisions, start..get_window_end(end));
        let has_more = end_slot < decisions.closed_end;
        let last_slot =
            if has_more { end_slot } else { end_slot.saturating_add(MIN_SLOTS_PER_POLL) };
        let mut positions =
            decisions.list_undropped(..ListPosition::from_slot(get_window_end(last_slot)));
        positions.retain(|position| !self.cursor.is_finished(position));
        self.record_heights(
            positions.iter().filter_map(|&each| Some((each, decisions.get(&each)?))),
        );
        let (certified, pending): (BTreeSet<_>, BTreeSet<_>) = (positions.iter())
            .filter(|position| !self.candidates.contains_key(position))
            .partition(|position| self.progress.heights.contains_key(position));
        self.add_candidates(client.copy_registered(epoch, certified).boxed().await?);
        self.search_guarantees(pending).await;

        self.progress.scope_slots = match end_slot - start {
            slot_count if has_more && end_slot < end => slot_count.max(MIN_SLOTS_PER_POLL),
            slot_count if has_more => slot_count.saturating_mul(2),
            _ => get_base_scope(&self.cursor),
        };
        positions.retain(|each| each.anchor_slot < end_slot && !self.cursor.is_finished(each));
        let Decisions { closed_end: decided_end, complete_start, .. } = decisions;
        Ok(Some(ClosedSlots { end_slot, decided_end, complete_start, positions }))
    }

    /// Looks up the undecided positions of a few slots: the expired ones, and then the others in turn.
    async fn revisit_undecided(&mut self, retained_start: Slot) {
        let (client, cores) = (self.client.clone(), self.list_cores());
        let slots = BTreeSet::from_iter(self.cursor.undecided.iter().map(|each| each.anchor_slot));
        let next_slot = self.progress.next_revisited_slot.max(retained_start);
        let slots = (slots.range(..retained_start).chain(slots.range(next_slot..)))
            .chain(slots.range(retained_start..next_slot));
        let slots =
            Vec::from_iter(slots.take(MAX_REVISITED_SLOT_COUNT).map(|&slot| slot..slot + 1));
        let fetches = slots.iter().map(|slots| client.fetch_decisions_of(&cores, slots.clone()));
        for (decisions, slots) in join_all(fetches).boxed().await.into_iter().zip(slots) {
            self.progress.next_revisited_slot = slots.end;
            // After a failure the positions stay undecided.
            self.apply_decisions(&decisions.unwrap_or_default(), slots);
        }
    }

    /// Applies `decisions`, which cover `anchor_slots`, to the candidates and the undecided positions.
    fn apply_decisions(&mut self, decisions: &Decisions, anchor_slots: Range<Slot>) {
        let range =
            ListPosition::from_slot(anchor_slots.start)..ListPosition::from_slot(anchor_slots.end);
        let candidates = self.candidates.range(range.clone()).map(|(position, _)| position);
        let waiting = candidates.chain(self.cursor.undecided.range(range.clone()));
        for position in Vec::from_iter(waiting.copied()) {
            let Some(decision) = decisions.get(&position) else { continue };
            self.progress.denied.remove(&position);
            self.record_heights([(position, decision)]);
            if decision == Decision::Dropped {
                self.candidates.remove(&position);
                self.cursor.undecided.remove(&position);
            }
        }
        // What is still denied in a closed slot was never registered before that slot expired.
        let closed_end = ListPosition::from_slot(decisions.closed_end);
        self.remove_denied(range.start..closed_end.clamp(range.start, range.end));
    }

    fn record_heights(&mut self, decisions: impl IntoIterator<Item = (ListPosition, Decision)>) {
        for (position, decision) in decisions {
            self.progress
                .heights
                .extend(decision.get_certified_height().map(|each| (position, each)));
        }
    }

    /// Makes each of `positions` a candidate, if its guarantee is found.
    async fn search_guarantees(&mut self, positions: BTreeSet<ListPosition>) {
        let mut unknown = Vec::from_iter(positions.iter().filter(|each| !self.is_known(each)));
        unknown.sort_by_key(|position| !self.progress.heights.contains_key(position));
        // An invented report, about which validators are unsure, must not hide the others.
        let hashes = unknown.iter().take(MAX_SEARCHED_COUNT).map(|position| position.report_hash);
        let hashes = Vec::from_iter(hashes);
        // Each chunk with such a report takes a timeout.
        let searches = (hashes.chunks(MAX_GUARANTEE_KEYS))
            .map(|chunk| self.client.recovery.find_known_reports(chunk, TrafficClass::Reads));
        let found = join_all(searches).boxed().await.into_iter().flatten().flatten();
        self.add_candidates(found.filter(|each| positions.contains(&each.into())).collect());
    }

    /// Lists one page of the open slots, which start at `open_start`. Returns the end of the slots that
    /// are listed, or `Slot::MAX` at the present. The validators have reached `slot`.
    async fn list_open_slots(
        &mut self,
        epoch: &Epoch,
        open_start: Slot,
        slot: Slot,
    ) -> Result<Slot, Error> {
        let first_slot = open_start.max(self.progress.settled_end);
        let start = self.progress.next_open_slot.unwrap_or(0).max(first_slot);
        let is_known = &|position: &_| self.is_known(position);
        let listing = self.create_listing(epoch, usize::MAX, is_known);
        let slot_count = self.progress.scope_slots.min(get_base_scope(&self.cursor));
        let page = listing.run_page(start..Slot::MAX, slot_count).boxed().await?;
        self.add_candidates(page.guarantees);
        self.progress.next_open_slot = page.remaining_slots.map(|slots| slots.start);
        let end_slot = self.progress.next_open_slot.unwrap_or(Slot::MAX);
        if start == first_slot {
            let settled_end = self.client.parameters().get_settled_anchor_end(slot);
            self.progress.settled_end = first_slot.max(end_slot.min(settled_end));
        }
        Ok(end_slot)
    }

    /// Returns the positions of the candidates before `end_slot` that are certified.
    async fn confirm_candidates(
        &mut self,
        end_slot: Slot,
    ) -> Result<BTreeSet<ListPosition>, Error> {
        let client = self.client.clone();
        self.record_heights(client.look_up_decisions(&self.list_unconfirmed(end_slot)).await);
        let held = client.poll_holders(self.list_unconfirmed(end_slot), PollMode::Complete);
        let held = held.boxed().await?;
        let (mut certified, denied): (BTreeSet<_>, _) = held.keys().partition(|each| held[each]);
        self.progress.denied = denied;
        let heights = self.progress.heights.range(..ListPosition::from_slot(end_slot));
        certified.extend(heights.map(|(position, _)| position));
        Ok(certified)
    }

    /// Returns the candidates of open slots before `end_slot` that no known event has certified.
    fn list_unconfirmed(&self, end_slot: Slot) -> Vec<VerifiedGuarantee> {
        let Progress { decided_end, heights, .. } = &self.progress;
        let open = self.candidates.range(ListPosition::from_slot(*decided_end)..);
        (open.take_while(|(position, _)| position.anchor_slot < end_slot))
            .filter(|(position, _)| !heights.contains_key(position))
            .map(|(_, guarantee)| guarantee.clone())
            .collect()
    }

    fn create_listing<'a>(
        &'a self,
        epoch: &'a Epoch,
        max_lister_count: usize,
        is_known: &'a (dyn Fn(&ListPosition) -> bool + Sync),
    ) -> Listing<'a> {
        let (client, cores) = (&self.client, &self.cursor.filter().cores);
        Listing { client, epoch, cores, max_lister_count, is_known }
    }

    fn list_cores(&self) -> Vec<CoreIndex> {
        self.cursor.filter().cores.iter().copied().collect()
    }

    fn warn_of_waiting_packages(&self) {
        let mut waiting =
            self.cursor.undecided.iter().filter(|position| self.candidates.contains_key(position));
        if let Some(first) = waiting.next() {
            tracing::warn!(
                "waiting for a quorum to confirm {} packages, the oldest of anchor slot {}",
                1 + waiting.count(),
                first.anchor_slot
            );
        }
    }
}
