//! What a stored record holds, in the protocol's types.

use bytes::Bytes;
use coreguard_coding::{Shard, ShardDigest};
use coreguard_protocol::{
    Parameters, ReportGuarantee, VerifiedGuarantee,
    codec::{self, Encode},
};
use coreguard_store::{Entry, Record, ShardData, StoredRecord};

use crate::request::RequestError;

/// Follows the guarantee in the record of a report that this validator did not witness.
const UNWITNESSED_SUFFIX: u8 = 0;

/// A shard that verified against its erasure root.
pub struct VerifiedShard {
    pub index: u16,
    pub shard: Shard,
    pub digest: ShardDigest,
}

/// A verified, durable shard of a guarantee that some honest validator witnessed.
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

/// A guarantee as this validator stores it.
pub struct HeldGuarantee {
    pub guarantee: VerifiedGuarantee,
    /// Whether it first arrived in its distribution window. A signature carries no time, so nothing
    /// else shows that its guarantors were current when they signed.
    pub is_witnessed: bool,
}

impl HeldGuarantee {
    pub fn decode(record: &StoredRecord) -> Result<Self, RequestError> {
        let bytes = &record.entry.guarantee[..];
        let mut suffix = bytes;
        codec::decode_prefix::<ReportGuarantee>(&mut suffix).map_err(RequestError::from_local)?;
        let guarantee = VerifiedGuarantee::decode_trusted(&bytes[..bytes.len() - suffix.len()])
            .map_err(RequestError::from_local)?;
        Ok(Self { guarantee, is_witnessed: suffix.is_empty() })
    }

    pub fn to_record(&self, parameters: &Parameters, shard: Option<VerifiedShard>) -> Record {
        let guarantee = &self.guarantee;
        let mut encoded_guarantee = guarantee.guarantee().encode();
        encoded_guarantee.extend((!self.is_witnessed).then_some(UNWITNESSED_SUFFIX));
        let entry = Entry {
            report_hash: guarantee.report_hash().0,
            package_hash: guarantee.package_hash().0,
            erasure_root: guarantee.erasure_root().0,
            segments_root: guarantee.segments_root().0,
            core: guarantee.core(),
            anchor_slot: guarantee.anchor_slot(),
            guarantee: encoded_guarantee.into(),
        };
        let shard = shard.map(|VerifiedShard { index, shard, digest }| {
            // The digest is stored so that CE 138 need not hash the segment shards again.
            let mut proof = (digest.bundle_shard_hash, digest.segment_shards_root).encode();
            proof.extend_from_slice(&shard.justification);
            ShardData {
                index,
                bundle_shard: shard.bundle_shard,
                segment_shards: shard.segment_shards,
                segment_shard_len: parameters.code().segment_shard_len(),
                proof: proof.into(),
            }
        });
        Record { entry, shard }
    }
}

pub fn decode_guarantee(record: &StoredRecord) -> Result<VerifiedGuarantee, RequestError> {
    Ok(HeldGuarantee::decode(record)?.guarantee)
}

/// Splits a record's proof into the digest and the justification.
pub fn decode_proof(proof: Bytes) -> Result<(ShardDigest, Bytes), RequestError> {
    let mut justification = &proof[..];
    let (bundle_shard_hash, segment_shards_root) =
        codec::decode_prefix(&mut justification).map_err(RequestError::from_local)?;
    Ok((ShardDigest { bundle_shard_hash, segment_shards_root }, proof.slice_ref(justification)))
}
