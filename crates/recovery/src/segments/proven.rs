//! The type of a verified segment. Only this module can construct it.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{Exports, SegmentClaim, verify_segments};
use coreguard_protocol::Hash;

use super::SegmentId;

/// An exported segment that verified against its segments root. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenSegment {
    data: Bytes,
    proof: Arc<[Hash]>,
}

/// A segment and a proof as received or decoded.
pub(super) struct UnverifiedSegment {
    pub id: SegmentId,
    pub data: Bytes,
    pub proof: Vec<Hash>,
}

impl ProvenSegment {
    /// Returns the segment's 4,104 bytes.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// Returns the import proof: the sibling hashes from root to leaf.
    pub fn proof(&self) -> &[Hash] {
        &self.proof
    }

    /// Returns those of `candidates` whose proofs hold.
    pub(super) fn verify_all(candidates: Vec<UnverifiedSegment>) -> Vec<(SegmentId, Self)> {
        let claims: Vec<_> = (candidates.iter())
            .map(|UnverifiedSegment { id: (root, index), data, proof }| SegmentClaim {
                root: root.0,
                index: *index,
                segment: data,
                proof,
            })
            .collect();
        let validity = verify_segments(&claims);
        (candidates.into_iter().zip(validity))
            .filter(|(_, is_valid)| *is_valid)
            .map(|(UnverifiedSegment { id, data, proof }, _)| {
                (id, Self { data, proof: proof.into() })
            })
            .collect()
    }

    /// Returns the segments of `exports` at `indices`, under the root that `exports` hash to.
    pub(super) fn select(
        exports: &Exports,
        indices: &[u16],
    ) -> impl Iterator<Item = (SegmentId, Self)> {
        indices.iter().filter_map(|&index| {
            let data = exports.get_segment(index.into())?;
            let proof = exports.get_proof(index.into())?.into();
            Some(((exports.root().into(), index), Self { data, proof }))
        })
    }
}
