//! SHA-256 Merkle trees with the shape and the prefixes of RFC 6962.

use std::{iter, ops::Range, sync::Arc};

use coreguard_protocol::{
    Hash,
    codec::{Decode, Encode},
};
use sha2::{Digest, Sha256};

use crate::Event;

/// Returns the SHA-256 hash of the encoding of `value`.
pub(crate) fn hash_value(value: &impl Encode) -> Hash {
    value.using_encoded(|bytes| Sha256::digest(bytes).into())
}

pub(crate) fn hash_leaf(leaf: &impl Encode) -> Hash {
    hash_value(&(0u8, leaf))
}

pub(crate) fn hash_node(left: &Hash, right: &Hash) -> Hash {
    Sha256::new().chain_update([1]).chain_update(left).chain_update(right).finalize().into()
}

/// Returns the root above consecutive complete subtrees, largest first, or zero without any.
pub(crate) fn fold_peaks(peaks: &[Hash]) -> Hash {
    let peaks = peaks.iter().rev().copied();
    peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or_default()
}

/// Splits the leaves `indices` into the fewest complete subtrees.
pub(crate) fn iterate_subtrees(mut indices: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    iter::from_fn(move || {
        let max_level = indices.end.checked_sub(indices.start)?.checked_ilog2()?;
        let start = indices.start;
        indices.start += 1 << start.trailing_zeros().min(max_level);
        Some(start..indices.start)
    })
}

/// Iterates over the leaves below each node of the audit path of `index`, from the leaf to the root.
pub(crate) fn iterate_siblings(index: u64, leaf_count: u64) -> impl Iterator<Item = Range<u64>> {
    let siblings = (0..u64::BITS).map(move |level| {
        let start = (index >> level ^ 1) << level;
        start..start.saturating_add(1 << level).min(leaf_count)
    });
    siblings.filter(|sibling| !sibling.is_empty())
}

/// The part of an append-only tree that suffices to extend it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Frontier {
    pub leaf_count: u64,
    /// The roots of the complete subtrees, largest first: one for each set bit of `leaf_count`.
    pub peaks: Vec<Hash>,
}

impl Frontier {
    pub fn append(&mut self, leaf_hash: Hash) {
        self.append_subtree(leaf_hash, 1);
    }

    /// `leaf_count` must be a power of two that divides the present count.
    pub fn append_subtree(&mut self, root: Hash, leaf_count: u64) {
        let start = self.peaks.len() - (self.leaf_count / leaf_count).trailing_ones() as usize;
        self.peaks.push(root);
        self.peaks[start] = fold_peaks(&self.peaks[start..]);
        self.peaks.truncate(start + 1);
        self.leaf_count += leaf_count;
    }

    /// Returns zero for an empty tree.
    pub fn compute_root(&self) -> Hash {
        fold_peaks(&self.peaks)
    }

    pub fn is_well_formed(&self) -> bool {
        self.peaks.len() == self.leaf_count.count_ones() as usize
    }
}

impl FromIterator<Hash> for Frontier {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaf_hashes: I) -> Self {
        let mut frontier = Self::default();
        leaf_hashes.into_iter().for_each(|hash| frontier.append(hash));
        frontier
    }
}

/// One core's leaf of the tree whose root is a header's `events_root`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct CoreSummary {
    /// The core's first open slot.
    pub closed_end: coreguard_protocol::Slot,
    /// The number of its events.
    pub event_count: u64,
    /// The root of their tree.
    pub root: Hash,
}

/// One core's closure and events.
#[derive(Clone, Debug, Default)]
pub(crate) struct CoreState {
    pub summary: CoreSummary,
    pub events: Frontier,
}

/// Appends each of `events` to the tree of its core.
pub(crate) fn append_events(cores: &mut [Arc<CoreState>], events: &[Event]) {
    for event in events {
        Arc::make_mut(&mut cores[usize::from(event.entry.core)]).events.append(hash_leaf(event));
    }
    for core in cores.iter_mut().filter(|core| core.summary.event_count != core.events.leaf_count) {
        let core = Arc::make_mut(core);
        core.summary.event_count = core.events.leaf_count;
        core.summary.root = core.events.compute_root();
    }
}

/// Returns the root of the tree whose leaves are the summaries of `cores`.
pub(crate) fn compute_summaries_root(cores: &[Arc<CoreState>]) -> Hash {
    Frontier::from_iter(cores.iter().map(|core| hash_leaf(&core.summary))).compute_root()
}
