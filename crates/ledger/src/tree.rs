//! SHA-256 Merkle trees with the shape and the prefixes of RFC 6962.

use coreguard_protocol::{
    Hash,
    codec::{Decode, Encode},
};
use sha2::{Digest, Sha256};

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

/// The part of an append-only tree that suffices to extend it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Frontier {
    pub leaf_count: u64,
    /// The roots of the complete subtrees, largest first: one for each set bit of `leaf_count`.
    pub peaks: Vec<Hash>,
}

impl Frontier {
    pub fn append(&mut self, leaf_hash: Hash) {
        let start = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        let peak =
            self.peaks.drain(start..).rfold(leaf_hash, |right, left| hash_node(&left, &right));
        self.peaks.push(peak);
        self.leaf_count += 1;
    }

    /// Returns zero for an empty tree.
    pub fn compute_root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or_default()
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
