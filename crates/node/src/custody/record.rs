//! What a stored record holds, in the protocol's types.

use bytes::Bytes;
use coreguard_coding::{Shard, ShardDigest};
use coreguard_protocol::{
    Parameters, VerifiedGuarantee,
    codec::{self, Encode},
};
use coreguard_refine::Program;
use coreguard_store::{Entry, Record, ShardData, StoredRecord};

use crate::request::RequestError;

/// A shard that verified against its erasure root.
pub struct VerifiedShard {
    pub index: u16,
    pub shard: Shard,
    pub digest: ShardDigest,
}

/// A verified and durable shard. Only `custody` can construct one, and only one gets an assurance.
pub struct AssurableShard {
    pub(super) guarantee: VerifiedGuarantee,
    pub(super) index: u16,
}

impl AssurableShard {
    pub fn guarantee(&self) -> &VerifiedGuarantee {
        &self.guarantee
    }

    pub fn index(&self) -> u16 {
        self.index
    }
}

pub fn build_record(
    parameters: &Parameters,
    guarantee: &VerifiedGuarantee,
    shard: Option<VerifiedShard>,
) -> Record {
    let entry = Entry {
        report_hash: guarantee.report_hash().0,
        package_hash: guarantee.package_hash().0,
        erasure_root: guarantee.erasure_root().0,
        segments_root: guarantee.segments_root().0,
        core: guarantee.core(),
        anchor_slot: guarantee.anchor_slot(),
        guarantee: guarantee.encode(),
    };
    let shard = shard.map(|VerifiedShard { index, shard, digest }| {
        // The digest is stored so that CE 138 need not hash the segment shards again.
        let mut proof = (digest.bundle_shard_hash, digest.segment_shards_root).encode();
        proof.extend_from_slice(&shard.justification);
        ShardData {
            index,
            overlap_len: measure_stored_overlap(parameters, guarantee, &shard),
            bundle_shard: shard.bundle_shard,
            segment_shards: shard.segment_shards,
            segment_shard_len: parameters.code().segment_shard_len(),
            proof: proof.into(),
        }
    });
    Record { entry, shard }
}

/// An overlap ends rollbacks to 0.3.0, so one that arises by chance, as in a file of zeros, is not used.
fn measure_stored_overlap(
    parameters: &Parameters,
    guarantee: &VerifiedGuarantee,
    shard: &Shard,
) -> usize {
    let len = parameters.code().measure_overlap(&shard.bundle_shard, &shard.segment_shards);
    let is_transposed = || {
        let code_hash = Program::PublishTransposed.code_hash();
        guarantee.report().results.iter().any(|digest| digest.code_hash == code_hash)
    };
    if len > 0 && is_transposed() { len } else { 0 }
}

pub fn decode_guarantee(record: &StoredRecord) -> Result<VerifiedGuarantee, RequestError> {
    VerifiedGuarantee::decode_trusted(&record.entry.guarantee).map_err(RequestError::from_local)
}

/// Splits a record's proof into the digest and the justification.
pub fn decode_proof(proof: Bytes) -> Result<(ShardDigest, Bytes), RequestError> {
    let mut justification = &proof[..];
    let (bundle_shard_hash, segment_shards_root) =
        codec::decode_prefix(&mut justification).map_err(RequestError::from_local)?;
    Ok((ShardDigest { bundle_shard_hash, segment_shards_root }, proof.slice_ref(justification)))
}
