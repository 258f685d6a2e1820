//! Proven events: by index, by anchor slot, and of one package.

use std::{collections::BTreeMap, ops::Range};

use coreguard_ledger::{
    CoreEvents, Entry, Event, EventKind, EventProof, Header, MAX_READ_ENTRIES, MAX_READ_EVENTS,
    MAX_READ_RANGES, Position, RangeQuery, RangeStart, ReadAnswer, ReadQuery,
};
use coreguard_protocol::{CoreIndex, PeerDetails, Slot, WorkPackageHash};
use futures::future::try_join_all;

use super::request::CATCH_UP_WAIT;
use crate::{Client, Error};

/// Nothing proves that an entry is still undecided, so this many validators are asked for its decision.
pub(super) const DECISION_SAMPLE_SIZE: usize = 3;

/// The events of one core's entries in a range of anchor slots.
#[derive(Clone, Debug)]
pub struct ProvenSlots {
    /// The core.
    pub core: CoreIndex,
    /// The head against which the events are proven.
    pub header: Header,
    /// The core's first open slot at that head. Every entry of an earlier slot of the range that is
    /// ever certified has an event here.
    pub closed_end: Slot,
    /// The last known event of each entry, in the ledger's order.
    pub events: Vec<Event>,
}

/// What the ledger has decided about a package.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This is the first event that has certified a report of it.
    Certified(Event),
    /// Its slot is open, or one of its entries is undecided.
    Pending,
    /// It has no receipt, and never gets one.
    Expired,
    /// The retention of its anchor slot has ended.
    PastRetention,
}

/// Returns queries for `starts`, in batches that share the limit of one read.
pub(super) fn create_batches(
    starts: &[(CoreIndex, RangeStart)],
    end_slot: Slot,
) -> Vec<Vec<RangeQuery>> {
    let create_batch = |starts: &[(CoreIndex, RangeStart)]| {
        let max_count = MAX_READ_EVENTS / starts.len() as u16;
        Vec::from_iter(starts.iter().map(|&(core, start)| RangeQuery {
            core,
            start,
            end_slot,
            max_count,
        }))
    };
    starts.chunks(MAX_READ_RANGES).map(create_batch).collect()
}

impl Client {
    /// Returns up to 1,024 events of `core` from `indices.start`, as far as the head has them. If they
    /// are deleted, the range starts later, with an event that is past retention too.
    ///
    /// With an [archive](Self::with_archive), deleted events come from that, at most 64 at a time.
    pub async fn fetch_events(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
    ) -> Result<CoreEvents, Error> {
        let page = self.fetch_stored_events(core, indices.clone()).await?;
        Box::pin(self.restore_events(core, indices, page)).await
    }

    /// As [`Self::fetch_events`], from the validators alone.
    pub async fn fetch_stored_events(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
    ) -> Result<CoreEvents, Error> {
        self.check_core(core)?;
        self.refresh_ledger_head().await?;
        let max_count =
            indices.end.saturating_sub(indices.start).min(MAX_READ_EVENTS.into()) as u16;
        let start = RangeStart::Index(indices.start);
        let query = RangeQuery { core, start, end_slot: Slot::MAX, max_count };
        Ok(self.fetch_ranges(Position::default(), vec![query]).await?.remove(0))
    }

    /// Returns the events of the entries of `anchor_slots`, for each of `cores`. Validators keep them
    /// for two retention periods.
    pub async fn fetch_slot_events(
        &self,
        cores: &[CoreIndex],
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<ProvenSlots>, Error> {
        let mut found = self.scan_slots(cores, anchor_slots).await?;
        for slots in &mut found {
            self.fetch_late_decisions(&mut slots.events).await?;
        }
        Ok(found)
    }

    /// Returns what the ledger has decided about the package `package_hash` of `core` and `anchor_slot`.
    /// An error means that the verdict is unknown.
    pub async fn fetch_verdict(
        &self,
        core: CoreIndex,
        anchor_slot: Slot,
        package_hash: WorkPackageHash,
    ) -> Result<Verdict, Error> {
        if anchor_slot < self.refresh_ledger_head().await?.get_complete_start() {
            return Ok(Verdict::PastRetention);
        }
        let mut slots =
            self.scan_slots(&[core], anchor_slot..anchor_slot.saturating_add(1)).await?;
        let ProvenSlots { header, closed_end, mut events, .. } = slots.remove(0);
        events.retain(|event| event.entry.package_hash == package_hash.0);
        self.fetch_late_decisions(&mut events).await?;
        let find_event = |kind| events.iter().find(|event| event.kind == kind);
        Ok(match find_event(EventKind::Certified) {
            Some(&event) => Verdict::Certified(event),
            None if anchor_slot < header.get_complete_start() => Verdict::PastRetention,
            None if anchor_slot >= closed_end || find_event(EventKind::Undecided).is_some() => {
                Verdict::Pending
            }
            None => Verdict::Expired,
        })
    }

    /// Reads each core's events from the start of `anchor_slots` until their closure or the head.
    async fn scan_slots(
        &self,
        cores: &[CoreIndex],
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<ProvenSlots>, Error> {
        cores.iter().try_for_each(|&core| self.check_core(core))?;
        self.refresh_ledger_head().await?;
        let end_slot = anchor_slots.end;
        let fetch_pages = |starts: Vec<_>| async move {
            self.fetch_event_pages(Position::default(), &starts, end_slot).await
        };
        self.ledger.scanner.scan_slots(self.parameters(), cores, anchor_slots, fetch_pages).await
    }

    /// Replaces each undecided one of `events` by the event that has decided its entry, if there is one.
    async fn fetch_late_decisions(&self, events: &mut [Event]) -> Result<(), Error> {
        let Some(&last_event) = events.last() else { return Ok(()) };
        let undecided = events.iter_mut().filter(|event| event.kind == EventKind::Undecided);
        let mut undecided = BTreeMap::from_iter(undecided.map(|event| (event.entry, event)));
        self.scan_late_decisions(&last_event, &mut undecided).await?;
        for batch in Vec::from_iter(undecided.into_values()).chunks_mut(MAX_READ_ENTRIES) {
            let entries = Vec::from_iter(batch.iter().map(|event| event.entry));
            for decision in self.fetch_decisions(entries).await? {
                let events = batch.iter_mut().filter(|event| event.entry == decision.entry);
                events.for_each(|event| **event = decision);
            }
        }
        events.sort_by_key(|event| (event.height, event.index));
        Ok(())
    }

    /// Reads the events after `last_event`, and replaces and removes those of `undecided` that they
    /// decide. At the head it removes all. Faulty leaders can leave thousands of entries undecided, so it
    /// continues while that has taken fewer requests than a lookup of the remaining ones would.
    async fn scan_late_decisions(
        &self,
        last_event: &Event,
        undecided: &mut BTreeMap<Entry, &mut Event>,
    ) -> Result<(), Error> {
        let mut start = RangeStart::Slot(last_event.get_slot(self.parameters()));
        let mut page_count = 1;
        while undecided.len() > page_count * MAX_READ_ENTRIES {
            let starts = [(last_event.entry.core, start)];
            let page =
                self.fetch_event_pages(Position::default(), &starts, Slot::MAX).await?.remove(0);
            let indices = page.range.get_indices();
            if matches!(start, RangeStart::Index(index) if index != indices.start) {
                // The events in between are deleted.
                break;
            }
            for decision in
                page.range.events.iter().filter(|event| event.kind != EventKind::Undecided)
            {
                if let Some(event) = undecided.remove(&decision.entry) {
                    *event = *decision;
                }
            }
            if page.is_at_head() {
                undecided.clear();
            }
            (start, page_count) = (RangeStart::Index(indices.end), page_count + 1);
        }
        Ok(())
    }

    /// Returns the events that have certified or dropped any of `entries`, with repetitions.
    async fn fetch_decisions(&self, entries: Vec<Entry>) -> Result<Vec<Event>, Error> {
        let (present, entry_count) = (&self.fetch_present_epoch().await?, entries.len());
        let (query, core_count) =
            (&ReadQuery::Decisions(entries.clone()), self.parameters().core_count());
        let (bounds, entries) = ((self.ledger.get_position(), CATCH_UP_WAIT), &entries);
        let request = |peer: PeerDetails| async move {
            let (header, answer) = self.request_trusted(present, &peer, bounds, query).await?;
            let proofs =
                if let ReadAnswer::Decisions(proofs) = answer { proofs } else { Vec::new() };
            let verify = |proof: &EventProof| Some(proof.verify(&header, core_count).ok()?.1);
            let events = Vec::from_iter(proofs.iter().take(entry_count).filter_map(verify));
            let find_decision = |entry: &Entry| {
                let is_decision = |event: &&Event| event.kind != EventKind::Undecided;
                events.iter().filter(is_decision).find(|event| event.entry == *entry).copied()
            };
            Ok(Vec::from_iter(entries.iter().filter_map(find_decision)))
        };
        let is_enough = |answers: &[Vec<Event>]| {
            answers.len() >= DECISION_SAMPLE_SIZE
                || answers.iter().any(|events| events.len() == entry_count)
        };
        Ok(self.ask_sample(present, request, is_enough).await?.concat())
    }

    /// Returns one page for each of `starts`. They may have different heads.
    pub(crate) async fn fetch_event_pages(
        &self,
        min_position: Position,
        starts: &[(CoreIndex, RangeStart)],
        end_slot: Slot,
    ) -> Result<Vec<CoreEvents>, Error> {
        let batches = create_batches(starts, end_slot).into_iter();
        let pages = try_join_all(batches.map(|queries| self.fetch_ranges(min_position, queries)));
        Ok(pages.await?.into_iter().flatten().collect())
    }

    async fn fetch_ranges(
        &self,
        min_position: Position,
        queries: Vec<RangeQuery>,
    ) -> Result<Vec<CoreEvents>, Error> {
        let verify = |header: &Header, answer| self.verify_ranges(header, &queries, answer);
        self.read_ledger(min_position, ReadQuery::Ranges(queries.clone()), verify).await
    }

    /// Returns one page for each of `queries`, if `answer` proves them all.
    pub(super) fn verify_ranges(
        &self,
        header: &Header,
        queries: &[RangeQuery],
        answer: ReadAnswer,
    ) -> Option<Vec<CoreEvents>> {
        let ReadAnswer::Ranges(answers) = answer else { return None };
        let pages = answers.iter().zip(queries);
        let pages =
            pages.map(|(answer, query)| answer.verify(header, self.parameters(), query).ok());
        pages.collect::<Option<Vec<_>>>().filter(|pages| pages.len() == queries.len())
    }
}
