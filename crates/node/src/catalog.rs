//! The store, in the protocol's types. Every method blocks on the disk.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{Shard, ShardDigest};
use coreguard_protocol::{
    Parameters, Reason, VerifiedGuarantee, WorkReportHash,
    codec::{self, Encode},
    messages::{GuaranteeKey, ListPosition, ListRequest, MAX_LISTED_GUARANTEES, ShardRequest},
};
use coreguard_store::{Entry, Key, Record, ShardData, Store, StoredRecord, Summary};

use crate::request::RequestError;

/// A shard that verified against its erasure root.
pub struct VerifiedShard {
    pub index: u16,
    pub shard: Shard,
    pub digest: ShardDigest,
}

#[derive(Clone)]
pub struct Catalog {
    pub store: Arc<Store>,
}

impl Catalog {
    /// Returns the stored guarantees that match `key`, newest first.
    pub fn find_guarantees(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let key = match key {
            GuaranteeKey::Report(hash) => Key::Report(hash.0),
            GuaranteeKey::Package(hash) => Key::Package(hash.0),
            GuaranteeKey::SegmentsRoot(root) => Key::SegmentsRoot(root.0),
        };
        self.store.find(key)?.iter().map(decode_guarantee).collect()
    }

    pub fn find_record(
        &self,
        report_hash: WorkReportHash,
    ) -> Result<Option<StoredRecord>, RequestError> {
        Ok(self.store.find(Key::Report(report_hash.0))?.into_iter().next())
    }

    /// Returns the record that holds the requested shard.
    pub fn find_shard(&self, request: ShardRequest) -> Result<StoredRecord, RequestError> {
        (self.store.find(Key::ErasureRoot(request.erasure_root.0))?.into_iter())
            .find(|record| record.shard_index() == Some(request.shard_index))
            .ok_or(Reason::NotFound.into())
    }

    /// Returns one page of the listing, and for each entry whether its shard is held.
    pub fn list(&self, request: ListRequest) -> Result<Vec<(ListPosition, bool)>, RequestError> {
        let ListRequest { first_slot, end_slot, core, after } = request;
        let after = after.map(|position| (position.anchor_slot, position.report_hash.0));
        let summaries =
            self.store.list(first_slot..end_slot, core, after, MAX_LISTED_GUARANTEES)?;
        let entries =
            summaries.into_iter().map(|Summary { anchor_slot, report_hash, has_shard, .. }| {
                (ListPosition { anchor_slot, report_hash: report_hash.into() }, has_shard)
            });
        Ok(entries.collect())
    }

    pub fn read_shard(&self, record: &StoredRecord) -> Result<VerifiedShard, RequestError> {
        let ShardData { index, bundle_shard, segment_shards, proof, .. } =
            self.store.read_shard(record)?;
        let (digest, justification) = decode_proof(proof)?;
        Ok(VerifiedShard {
            index,
            shard: Shard { bundle_shard, segment_shards, justification },
            digest,
        })
    }

    /// Returns the bundle shard, the digest and the justification, without reading segment shards.
    pub fn read_bundle_shard(
        &self,
        record: &StoredRecord,
    ) -> Result<(Bytes, ShardDigest, Bytes), RequestError> {
        let (bundle_shard, proof) = self.store.read_bundle_shard(record)?;
        let (digest, justification) = decode_proof(proof)?;
        Ok((bundle_shard, digest, justification))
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
            bundle_shard: shard.bundle_shard,
            segment_shards: shard.segment_shards,
            segment_shard_len: parameters.code().segment_shard_len(),
            proof: proof.into(),
        }
    });
    Record { entry, shard }
}

pub fn decode_guarantee(record: &StoredRecord) -> Result<VerifiedGuarantee, RequestError> {
    VerifiedGuarantee::decode_trusted(&record.entry.guarantee).map_err(RequestError::from_local)
}

fn decode_proof(proof: Bytes) -> Result<(ShardDigest, Bytes), RequestError> {
    let mut justification = &proof[..];
    let (bundle_shard_hash, segment_shards_root) =
        codec::decode_prefix(&mut justification).map_err(RequestError::from_local)?;
    Ok((ShardDigest { bundle_shard_hash, segment_shards_root }, proof.slice_ref(justification)))
}
