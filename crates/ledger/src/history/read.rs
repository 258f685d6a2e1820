//! What any client may ask a validator, and the proofs with which the validator answers.

use std::ops::Range;

use coreguard_protocol::{
    ChainSuffix, CoreIndex, EpochIndex, Parameters, Slot,
    codec::{Decode, Encode},
};

use super::{CertifiedHeader, CoreHistory, EventProof, InvalidProof, RangeProof, SummaryProof};
use crate::{
    CoreSummary, Entry, Event, EventKind, EventRange, Header, KeyAnnouncement, Position,
    tree::{fold_peaks, hash_leaf, iterate_siblings, iterate_subtrees},
};

/// The most ranges of one read, with which its request is still a small message.
pub const MAX_READ_RANGES: usize = 48;
/// The most entries of one read, with which its request is still a small message.
pub const MAX_READ_ENTRIES: usize = 8;
/// The most events of the ranges of one read together.
pub const MAX_READ_EVENTS: u16 = 1_024;
/// The longest time for which a validator delays a reply.
pub const MAX_READ_WAIT_MS: u16 = 10_000;
/// It admits the keys of 1,023 validators, or the largest ranges, with a head that has no BLS signature.
pub const MAX_READ_REPLY_LEN: usize = 1 << 20;

/// Asks for a head at `min_position` or later, and for proofs against that head.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Read {
    /// The earliest head that the client accepts.
    pub min_position: Position,
    /// How long the validator waits for such a head before it refuses.
    pub wait_ms: u16,
    /// What the reply has besides the head.
    pub query: ReadQuery,
}

/// Selects the variant of [`ReadAnswer`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum ReadQuery {
    /// Nothing besides the head.
    Head,
    /// The BLS keys that verify the head.
    Keys,
    /// Consecutive events of some cores.
    Ranges(Vec<RangeQuery>),
    /// The events that have certified or dropped these entries.
    Decisions(Vec<Entry>),
    /// As [`Self::Keys`], with the hashes of the head's schedule records from this epoch on.
    Schedule(EpochIndex),
}

impl ReadQuery {
    /// Returns whether the query is within the limits, and names only cores below `core_count`.
    pub fn is_valid(&self, core_count: CoreIndex) -> bool {
        match self {
            Self::Head | Self::Keys | Self::Schedule(_) => true,
            Self::Ranges(queries) => {
                let event_count: usize =
                    queries.iter().map(|query| usize::from(query.max_count)).sum();
                queries.len() <= MAX_READ_RANGES
                    && event_count <= MAX_READ_EVENTS.into()
                    && queries.iter().all(|query| query.core < core_count)
            }
            Self::Decisions(entries) => {
                entries.len() <= MAX_READ_ENTRIES
                    && entries.iter().all(|entry| entry.core < core_count)
            }
        }
    }
}

/// The reply to a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ReadReply {
    pub head: CertifiedHeader,
    pub answer: ReadAnswer,
}

/// The answer to the [`ReadQuery`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub enum ReadAnswer {
    Head,
    Keys(Vec<KeyAnnouncement>),
    /// One for each query.
    Ranges(Vec<RangeAnswer>),
    /// Only those that the validator has. Nothing proves that there is no other.
    Decisions(Vec<EventProof>),
    Schedule(Vec<KeyAnnouncement>, ChainSuffix),
}

/// Where a range starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum RangeStart {
    /// At this index, or at the end of a shorter tree. If those events are past retention and deleted,
    /// the range starts with a later event that is past retention too.
    Index(u64),
    /// At the last event before this slot, which shows that no later one is missing, or else at zero.
    Slot(Slot),
}

/// Asks for events of `core`, up to the first of these: `max_count` events, the head, or an event
/// whose `closed_end` has reached `end_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[allow(missing_docs)]
pub struct RangeQuery {
    pub core: CoreIndex,
    pub start: RangeStart,
    pub end_slot: Slot,
    pub max_count: u16,
}

/// Proves the answer to a [`RangeQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RangeAnswer {
    summary: SummaryProof,
    range: RangeProof,
}

/// Verified consecutive events of one core.
#[derive(Clone, Debug)]
pub struct CoreEvents {
    /// The head against which they are proven.
    pub header: Header,
    /// The core's closure and tree at that head.
    pub summary: CoreSummary,
    /// The events.
    pub range: EventRange,
}

impl CoreEvents {
    /// Returns whether the head has no later event of the core.
    pub fn is_at_head(&self) -> bool {
        self.range.get_indices().end == self.summary.event_count
    }

    /// Returns whether no entry of a slot before `end_slot` has its first event after the range.
    pub fn has_passed_slot(&self, end_slot: Slot) -> bool {
        self.range.events.last().is_some_and(|event| event.closed_end >= end_slot)
    }
}

impl RangeAnswer {
    /// Returns the events, if they start and end where `query` says.
    pub fn verify(
        &self,
        header: &Header,
        parameters: &Parameters,
        query: &RangeQuery,
    ) -> Result<CoreEvents, InvalidProof> {
        let summary = self.summary.verify(header, query.core, parameters.core_count())?;
        let range = self.range.verify(&summary)?.clone();
        let start = range.get_indices().start;
        let starts_before =
            |slot| range.events.first().is_some_and(|event| event.get_slot(parameters) < slot);
        let has_valid_start = match query.start {
            RangeStart::Index(index) => {
                start == index.min(summary.event_count)
                    || start > index && starts_before(header.retained_start)
            }
            RangeStart::Slot(slot) => {
                let is_early = |event: &Event| event.get_slot(parameters) < slot;
                (start == 0 || starts_before(slot)) && !range.events.get(1).is_some_and(is_early)
            }
        };
        let events = CoreEvents { header: *header, summary, range };
        let has_valid_end = events.range.events.len() == usize::from(query.max_count)
            || events.is_at_head()
            || events.has_passed_slot(query.end_slot);
        if has_valid_start && has_valid_end { Ok(events) } else { Err(InvalidProof) }
    }

    /// Returns the same proof with audit paths, if the range has exactly one event.
    pub fn to_event_proof(&self) -> Option<EventProof> {
        let RangeProof { range: EventRange { start, events }, later_roots } = &self.range;
        let (&[event], index) = (&events[..], start.leaf_count) else { return None };
        let (mut peaks, mut later_roots) = (start.peaks.clone(), &later_roots[..]);
        let compute_root = |sibling: Range<u64>| match sibling.start < index {
            true => peaks.pop(),
            false => later_roots.split_off(..iterate_subtrees(sibling).count()).map(fold_peaks),
        };
        let path = iterate_siblings(index, self.summary.summary.event_count).map(compute_root);
        let summary = self.summary.clone();
        Some(EventProof { event, index, path: path.collect::<Option<_>>()?, summary })
    }

    /// Returns an unverified proof of the first event of `target`, against this answer's head. The answer
    /// must be the empty range at that head, and `links` must have the events at its
    /// [link indices](EventRange::iterate_link_indices).
    pub fn prove_linked_event(
        &self,
        target: &EventRange,
        links: &[EventRange],
    ) -> Option<EventProof> {
        let (&event, index) = (target.events.first()?, target.start.leaf_count);
        let mut peaks = target.start.peaks.clone();
        let compute_root = |sibling: Range<u64>| {
            if sibling.start < index {
                return peaks.pop();
            }
            // Each later sibling ends with a link, or at the head.
            let mut ranges = links.iter().chain([&self.range.range]);
            let EventRange { start, events } =
                ranges.find(|range| range.get_indices().end == sibling.end)?;
            let inner_peaks = (iterate_subtrees(0..start.leaf_count).zip(&start.peaks))
                .filter_map(|(subtree, &peak)| (subtree.start >= sibling.start).then_some(peak));
            Some(fold_peaks(&Vec::from_iter(inner_peaks.chain(events.iter().map(hash_leaf)))))
        };
        let path = iterate_siblings(index, self.summary.summary.event_count).map(compute_root);
        let summary = self.summary.clone();
        Some(EventProof { event, index, path: path.collect::<Option<_>>()?, summary })
    }
}

impl CoreHistory<'_> {
    /// Answers `query`, whose core must be this one.
    pub fn answer_range(&self, query: &RangeQuery) -> Option<RangeAnswer> {
        let event_count = self.get_event_count();
        let find_last_before = |slot| {
            let is_reached = |event: &Event| event.get_slot(self.parameters) >= slot;
            self.find_first(is_reached).map(|index| index.saturating_sub(1))
        };
        let prove_from = |start: u64| {
            let mut end = event_count.min(start + u64::from(query.max_count));
            if query.end_slot <= self.trees.get_summary(self.core).closed_end {
                let last = self.bracket_first(|event| event.closed_end >= query.end_slot).end;
                end = end.min(last.max(start) + 1);
            }
            self.prove_range(start..end)
        };
        let range = match query.start {
            RangeStart::Slot(slot) => prove_from(find_last_before(slot)?)?,
            // An expired event can be stored for longer than the later ones that its proof needs.
            RangeStart::Index(index) => prove_from(index.min(event_count)).or_else(|| {
                let last_expired = find_last_before(self.trees.header.retained_start);
                prove_from(last_expired.filter(|&last| last > index)?)
            })?,
        };
        Some(RangeAnswer { summary: self.trees.prove_summary(self.core), range })
    }

    /// Proves the event that has certified or dropped `entry`, which is of this core.
    pub fn prove_decision(&self, entry: &Entry) -> Option<EventProof> {
        let found = self.find_slot_events(entry.anchor_slot, |other| other == entry);
        let (index, event) = found.events.get(entry)?;
        (event.kind != EventKind::Undecided).then(|| self.prove_event(*index))?
    }
}
