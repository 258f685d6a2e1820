//! Proofs of events, relative to a header that the verifier trusts.

use std::iter;

use coreguard_protocol::{
    CoreIndex, Hash,
    codec::{Decode, Encode},
};

use super::EventRange;
use crate::{
    CoreSummary, Event, Header,
    tree::{hash_leaf, hash_node, iterate_siblings, iterate_subtrees},
};

/// A proof is malformed, or does not lead to the trusted root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof of events does not match the trusted root")]
pub struct InvalidProof;

/// Checks the audit path of RFC 6962 from the leaf at `index` to the root of `leaf_count` leaves.
fn verify_path(
    leaf: &impl Encode,
    (index, leaf_count): (u64, u64),
    path: &[Hash],
    root: &Hash,
) -> Result<(), InvalidProof> {
    let siblings = || iterate_siblings(index, leaf_count);
    if index >= leaf_count || path.len() != siblings().count() {
        return Err(InvalidProof);
    }
    let found = siblings().zip(path).fold(hash_leaf(leaf), |hash, (sibling, sibling_hash)| {
        match sibling.start < index {
            true => hash_node(sibling_hash, &hash),
            false => hash_node(&hash, sibling_hash),
        }
    });
    if found == *root { Ok(()) } else { Err(InvalidProof) }
}

/// Proves one core's leaf of `events_root`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SummaryProof {
    pub(super) summary: CoreSummary,
    pub(super) path: Vec<Hash>,
}

impl SummaryProof {
    /// Returns the summary of `core` at `header`, in a network of `core_count` cores.
    pub fn verify(
        &self,
        header: &Header,
        core: CoreIndex,
        core_count: CoreIndex,
    ) -> Result<CoreSummary, InvalidProof> {
        let position = (core.into(), core_count.into());
        verify_path(&self.summary, position, &self.path, &header.events_root).map(|()| self.summary)
    }
}

/// Proves one event by two audit paths, so that a contract needs only one loop.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct EventProof {
    pub(super) event: Event,
    pub(super) index: u64,
    pub(super) path: Vec<Hash>,
    pub(super) summary: SummaryProof,
}

impl EventProof {
    /// Returns an event of the chain of `header`, and its index among those of its core.
    pub fn verify(
        &self,
        header: &Header,
        core_count: CoreIndex,
    ) -> Result<(u64, Event), InvalidProof> {
        let summary = self.summary.verify(header, self.event.entry.core, core_count)?;
        verify_path(&self.event, (self.index, summary.event_count), &self.path, &summary.root)?;
        Ok((self.index, self.event))
    }
}

/// Proves that a range has all events of a core between two indices. With an empty range, it proves
/// only that the tree extends the one that ends at that index.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RangeProof {
    pub(super) range: EventRange,
    /// The roots of the largest complete subtrees that cover the later events, in order.
    pub(super) later_roots: Vec<Hash>,
}

impl RangeProof {
    /// Returns a range of the tree of `summary`. The caller checks that it has the expected indices.
    pub fn verify(&self, summary: &CoreSummary) -> Result<&EventRange, InvalidProof> {
        let end = self.range.verify_bounds(summary.event_count)?;
        let subtrees = || iterate_subtrees(end..summary.event_count);
        if self.later_roots.len() != subtrees().count() {
            return Err(InvalidProof);
        }
        let mut frontier = self.range.compute_frontier(end);
        for (subtree, &root) in subtrees().zip(&self.later_roots) {
            frontier.append_subtree(root, subtree.end - subtree.start);
        }
        if frontier.compute_root() == summary.root { Ok(&self.range) } else { Err(InvalidProof) }
    }
}

impl EventRange {
    /// Returns the root of the tree before the first event. If a verified range starts at an earlier
    /// tree's size with that tree's root, the later tree extends it. With another root, they have forked.
    pub fn compute_start_root(&self) -> Hash {
        self.start.compute_root()
    }

    /// Iterates over the events that lead from this range to the earlier event at `index`, which is last.
    /// Each ends the largest complete subtree that has `index` and precedes the event before it.
    pub fn iterate_link_indices(&self, index: u64) -> impl Iterator<Item = u64> + use<> {
        let find_next = move |&leaf_count: &u64| {
            iterate_subtrees(0..leaf_count).map(|peak| peak.end - 1).find(|&last| index <= last)
        };
        iter::successors(find_next(&self.start.leaf_count), find_next)
    }

    /// Checks that the range is of the tree of the trusted range `later`, and that its last event ends
    /// one of the largest complete subtrees before that.
    pub fn verify_peak_end(&self, later: &Self) -> Result<(), InvalidProof> {
        let end = self.verify_bounds(later.start.leaf_count)?;
        let is_valid = iterate_subtrees(0..later.start.leaf_count).any(|peak| peak.end == end)
            && later.start.peaks.starts_with(&self.compute_frontier(end).peaks);
        is_valid.then_some(()).ok_or(InvalidProof)
    }

    /// Returns the root of the tree up to the last event, for a verified range.
    pub fn compute_end_root(&self) -> Hash {
        self.compute_frontier(self.get_indices().end).compute_root()
    }
}
