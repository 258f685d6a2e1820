//! The events of each core: proofs about them, and queries of a store that may lack some.
//!
//! No inner node is stored on its own. An [`EventRange`] carries the peaks of the tree before it, from
//! which follows every complete subtree whose last leaf is in the range.

mod evm;
mod finality;
mod head;
mod proof;
mod query;
mod read;
#[cfg(test)]
mod tests;

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{
    CoreIndex,
    codec::{Decode, Encode},
};

pub use self::{
    evm::EvmVoters,
    finality::{Certification, FinalityProof, ProofError, VerifiedFinality},
    head::{CertifiedHeader, VoterKeys},
    proof::{EventProof, InvalidProof, RangeProof, SummaryProof},
    query::{CoreHistory, EventSource, Outcome, SlotEvents, Span},
    read::{
        CoreEvents, MAX_READ_ENTRIES, MAX_READ_EVENTS, MAX_READ_RANGES, MAX_READ_REPLY_LEN,
        MAX_READ_WAIT_MS, RangeAnswer, RangeQuery, RangeStart, Read, ReadAnswer, ReadQuery,
        ReadReply,
    },
};
use crate::{
    CoreSummary, Event, Header,
    tree::{
        CoreState, Frontier, append_events, compute_summaries_root, hash_leaf, iterate_siblings,
    },
};

/// A head, and the trees to which its `events_root` commits.
#[derive(Clone, Debug)]
pub struct EventTrees {
    /// The head.
    pub header: Header,
    pub(crate) cores: Vec<Arc<CoreState>>,
}

impl EventTrees {
    /// Returns empty trees, with which tests and benchmarks of a store need no blocks.
    pub fn new(core_count: CoreIndex) -> Self {
        Self { header: Header::default(), cores: vec![Arc::default(); core_count.into()] }
    }

    /// Appends `events`, closes the slots before `header.closed_end`, and adopts `header` with the
    /// resulting `events_root`. It checks none of the ledger's rules.
    pub fn advance(&mut self, header: Header, events: &[Event]) {
        append_events(&mut self.cores, events);
        for core in &mut self.cores {
            Arc::make_mut(core).summary.closed_end = header.closed_end;
        }
        self.header = Header { events_root: compute_summaries_root(&self.cores), ..header };
    }

    /// Returns the closure and the events of `core`, which must exist.
    pub fn get_summary(&self, core: CoreIndex) -> CoreSummary {
        self.cores[usize::from(core)].summary
    }

    /// Returns the empty range after the last event of `core`, which must exist.
    pub fn get_end_range(&self, core: CoreIndex) -> EventRange {
        EventRange { start: self.cores[usize::from(core)].events.clone(), events: Vec::new() }
    }

    /// Returns whether the sizes and roots alone show that `later` does not extend these trees.
    pub fn conflicts_with(&self, later: &Self) -> bool {
        self.cores.iter().zip(&later.cores).any(|(old, new)| {
            let (old, new) = (old.summary, new.summary);
            new.event_count <= old.event_count && new.root != old.root
        })
    }

    /// Proves the summary of `core`, which must exist.
    pub fn prove_summary(&self, core: CoreIndex) -> SummaryProof {
        let compute_root = |sibling: Range<u64>| {
            compute_summaries_root(&self.cores[sibling.start as usize..sibling.end as usize])
        };
        let siblings = iterate_siblings(core.into(), self.cores.len() as u64);
        SummaryProof { summary: self.get_summary(core), path: siblings.map(compute_root).collect() }
    }
}

/// Consecutive events of one core. A decoded range is unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct EventRange {
    /// The tree before the first event.
    start: Frontier,
    /// The events, by index.
    pub events: Vec<Event>,
}

impl EventRange {
    /// Returns the indices of the events.
    pub fn get_indices(&self) -> Range<u64> {
        self.start.leaf_count..self.start.leaf_count.saturating_add(self.events.len() as u64)
    }

    /// Returns the events at `indices`, which must be within [`Self::get_indices`].
    pub fn slice(&self, indices: Range<u64>) -> Self {
        let start = self.compute_frontier(indices.start);
        Self { start, events: self.get_events(indices).to_vec() }
    }

    /// Splits the range into parts of up to `max_event_count` events.
    pub fn split(&self, max_event_count: usize) -> impl Iterator<Item = Self> {
        let mut previous = Self { start: self.start.clone(), events: Vec::new() };
        self.events.chunks(max_event_count).map(move |events| {
            let start = previous.compute_frontier(previous.get_indices().end);
            previous = Self { start, events: events.to_vec() };
            previous.clone()
        })
    }

    /// Checks that the range directly precedes the trusted range `next`, which may be empty.
    pub fn verify_before(&self, next: &Self) -> Result<(), InvalidProof> {
        let end = self.verify_bounds(next.start.leaf_count)?;
        if self.compute_frontier(end) == next.start { Ok(()) } else { Err(InvalidProof) }
    }

    /// Returns the end index, if the range is well formed and fits a tree of `event_count` events.
    fn verify_bounds(&self, event_count: u64) -> Result<u64, InvalidProof> {
        let end = self.start.leaf_count.checked_add(self.events.len() as u64);
        end.filter(|&end| end <= event_count && self.start.is_well_formed()).ok_or(InvalidProof)
    }

    fn get_events(&self, indices: Range<u64>) -> &[Event] {
        let [start, end] = [indices.start, indices.end].map(|index| index - self.start.leaf_count);
        &self.events[start as usize..end as usize]
    }

    /// Returns the tree of the events before `end`.
    fn compute_frontier(&self, end: u64) -> Frontier {
        let (mut frontier, events) =
            (self.start.clone(), self.get_events(self.start.leaf_count..end));
        events.iter().for_each(|event| frontier.append(hash_leaf(event)));
        frontier
    }
}
