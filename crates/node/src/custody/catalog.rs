//! The store, in the protocol's types. Every method blocks on the disk.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_coding::{Shard, ShardDigest};
use coreguard_protocol::{
    Reason, VerifiedGuarantee, WorkReportHash,
    messages::{GuaranteeKey, ListPosition, ListRequest, MAX_LISTED_GUARANTEES, ShardRequest},
};
use coreguard_store::{Key, ShardData, Store, StoredRecord, Summary};

use super::record::{AssurableShard, VerifiedShard, decode_guarantee, decode_proof};
use crate::request::RequestError;

#[derive(Clone)]
pub struct Catalog {
    pub(super) store: Arc<Store>,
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

    /// Reads the shard of `report_hash`, to check that it is still intact.
    pub fn check_shard(&self, report_hash: WorkReportHash) -> Result<AssurableShard, RequestError> {
        let record = self.find_record(report_hash)?.ok_or(Reason::NotFound)?;
        let index = self.read_shard(&record)?.index;
        Ok(AssurableShard { guarantee: decode_guarantee(&record)?, index })
    }

    /// Concatenates the segment shards at `indices`.
    pub fn read_segment_shards(
        &self,
        record: &StoredRecord,
        indices: &[u16],
    ) -> Result<Vec<u8>, RequestError> {
        Ok(self.store.read_segment_shards(record, indices)?)
    }

    /// Returns the store's counters. It does not block.
    pub fn get_stats(&self) -> coreguard_store::Stats {
        self.store.get_stats()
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
