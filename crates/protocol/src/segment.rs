//! The type of a verified segment. Only this module can construct it.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{Exports, SegmentClaim, get_segment_proof_len, verify_segments};

use crate::{Hash, SEGMENT_LEN, SegmentTreeRoot, codec, messages::MAX_REQUESTED_SEGMENTS};

/// A segments root, and an index among its exports.
pub type SegmentId = (SegmentTreeRoot, u16);

/// An exported segment that verified against its segments root. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenSegment {
    id: SegmentId,
    data: Bytes,
    proof: Arc<[Hash]>,
}

/// A segment and a proof as received or decoded.
#[allow(missing_docs)]
pub struct UnverifiedSegment {
    pub id: SegmentId,
    pub data: Bytes,
    pub proof: Vec<Hash>,
}

impl ProvenSegment {
    /// Returns the root and the index that the proof is for.
    pub fn id(&self) -> SegmentId {
        self.id
    }

    /// Returns the segment's 4,104 bytes.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// Returns the import proof: the sibling hashes from root to leaf.
    pub fn proof(&self) -> &[Hash] {
        &self.proof
    }

    /// Returns those of `candidates` whose proofs hold.
    pub fn verify_all(candidates: Vec<UnverifiedSegment>) -> Vec<Self> {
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
            .map(|(UnverifiedSegment { id, data, proof }, _)| Self {
                id,
                data,
                proof: proof.into(),
            })
            .collect()
    }

    /// Returns the longest lengths of the two messages of a CE 148 reply with `segment_count` segments.
    pub fn get_max_reply_lens(segment_count: usize) -> [usize; 2] {
        let proof_len = 1 + get_segment_proof_len(MAX_REQUESTED_SEGMENTS) * size_of::<Hash>();
        [SEGMENT_LEN, proof_len].map(|len| segment_count * len)
    }

    /// Returns the segments in the two messages of a CE 148 reply, if they prove exactly `ids`.
    pub fn verify_reply(
        ids: &[SegmentId],
        (segments, proofs): (Bytes, Bytes),
    ) -> Option<Vec<Self>> {
        let proofs: Vec<Vec<Hash>> = codec::decode_sequence(&proofs).ok()?;
        if segments.len() != ids.len() * SEGMENT_LEN || proofs.len() != ids.len() {
            return None;
        }
        let segments = segments.chunks(SEGMENT_LEN).map(|data| segments.slice_ref(data));
        let candidates = (ids.iter().zip(segments).zip(proofs))
            .map(|((&id, data), proof)| UnverifiedSegment { id, data, proof });
        Some(Self::verify_all(candidates.collect())).filter(|proven| proven.len() == ids.len())
    }

    /// Returns the segments of `exports` at `indices`, under the root that `exports` hash to.
    pub fn select(exports: &Exports, indices: &[u16]) -> impl Iterator<Item = Self> {
        indices.iter().filter_map(|&index| {
            let data = exports.get_segment(index.into())?;
            let proof = exports.get_proof(index.into())?.into();
            Some(Self { id: (exports.root().into(), index), data, proof })
        })
    }
}
