//! The store, in the protocol's types. Every method blocks on the disk.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use coreguard_coding::{Shard, ShardDigest};
use coreguard_protocol::{
    CoreIndex, Reason, SegmentTreeRoot, Slot, VerifiedGuarantee, WorkPackageHash, WorkReportHash,
    messages::{
        GuaranteeKey, HoldingsRequest, ListPosition, ListRequest, MAX_GUARANTEES_PER_KEY,
        MAX_HOLDINGS, MAX_LISTED_GUARANTEES, MAX_REQUESTED_POSITIONS, SegmentShardsRequest,
        ShardParts, ShardRequest, SurveyRequest,
    },
};
use coreguard_store::{Key, Position, ShardData, Store, StoredRecord, Summary};
use parking_lot::Mutex;

use super::record::{AssurableShard, VerifiedShard, decode_guarantee, decode_proof};
use crate::{chain::Chain, migration::UnclaimedReports, request::RequestError};

#[derive(Clone)]
pub struct Catalog {
    pub(super) store: Arc<Store>,
    pub(super) chain: Arc<Chain>,
    pub(super) unclaimed: Arc<UnclaimedReports>,
    /// The checkpoint of the saved cursor, if only the rebuilt index can show whether entries are lost.
    pub(super) unverified_checkpoint: Arc<Mutex<Option<Bytes>>>,
    /// Whether this process has made a loss of records durable. Held during that write.
    pub(super) is_loss_saved: Arc<Mutex<bool>>,
}

impl Catalog {
    /// Fails while the index lacks acknowledged records, whose absence must not become a statement.
    /// It does not block.
    pub fn check_index(&self) -> Result<(), Reason> {
        (self.is_indexed() && self.store.is_recovered()).then_some(()).ok_or(Reason::NotSynced)
    }

    /// Returns false until a lost index is rebuilt and compared with its checkpoint. It does not block.
    pub fn is_indexed(&self) -> bool {
        self.store.is_indexed() && self.unverified_checkpoint.lock().is_none()
    }

    /// Returns whether the shard at `position` counts only if the ledger has certified its report. It
    /// does not block.
    pub fn is_unclaimed(&self, position: ListPosition) -> bool {
        self.unclaimed.contains(position)
    }

    /// Returns whether the store can tell that it has no other record with `key` than those it finds.
    pub fn can_deny(&self, key: GuaranteeKey) -> Result<bool, RequestError> {
        Ok(!self.store.has_damaged_head(to_store_key(key))?)
    }

    /// Returns the newest few guarantees that match `key`. A reader that gets several surveys the
    /// validators for the rest.
    pub fn find_guarantees(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (key, retained_start) = (to_store_key(key), self.chain.get_retained_start());
        let newest = self.store.find_newest(key, retained_start, MAX_GUARANTEES_PER_KEY)?;
        newest.iter().map(decode_guarantee).collect()
    }

    /// See [`Store::list_recent_reports`]. It does not block.
    pub fn list_recent_reports(
        &self,
        anchor_slot: Slot,
        hash: WorkPackageHash,
    ) -> Option<Vec<WorkReportHash>> {
        let reports = self.store.list_recent_reports(anchor_slot, hash.0)?;
        Some(reports.into_iter().map(WorkReportHash::from).collect())
    }

    /// Returns the highest anchor slot of a deleted shard with segments root `root`.
    pub fn find_deleted_exporter(
        &self,
        root: SegmentTreeRoot,
    ) -> Result<Option<Slot>, RequestError> {
        Ok(self.store.expired_roots().find_last_anchor(root.0)?)
    }

    /// Returns whether each of `packages` has a shard with another anchor slot. A deleted one counts
    /// only if the package's own slot is at least `oldest_retained`, since it could be its own.
    pub fn check_repeated_hashes(
        &self,
        packages: &[(Slot, WorkPackageHash)],
        oldest_retained: Slot,
    ) -> Result<Vec<bool>, RequestError> {
        self.check_index()?;
        let is_repeated = |&(anchor_slot, hash): &(Slot, WorkPackageHash)| {
            let key = Key::Package(hash.0);
            Ok(self.store.has_shard_in_other_slot(key, anchor_slot)?
                || anchor_slot >= oldest_retained
                    && !self.store.expired_roots().find_roots(&[key])?[0].is_empty())
        };
        packages.iter().map(is_repeated).collect()
    }

    /// Returns one page of the reports whose shard is stored.
    pub fn list_holdings(
        &self,
        SurveyRequest { key, mut after }: SurveyRequest,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let mut records = self.store.iterate_matches(to_store_key(key), after.anchor_slot)?;
        let mut page = Vec::new();
        while page.len() < MAX_HOLDINGS
            && let Some(record) = records.next().transpose()?
        {
            let position = to_list_position((record.entry.anchor_slot, record.entry.report_hash));
            if record.shard_index().is_some() && position > after {
                page.push(position);
                after = position;
            }
        }
        Ok(page)
    }

    pub fn find_at(&self, position: ListPosition) -> Result<Option<StoredRecord>, RequestError> {
        Ok(self.store.find_at(to_store_position(position))?)
    }

    /// Returns what the index has at each of `positions`.
    pub fn summarize_all(
        &self,
        positions: &[ListPosition],
    ) -> Result<Vec<Option<Summary>>, RequestError> {
        let positions: Vec<_> = positions.iter().copied().map(to_store_position).collect();
        Ok(self.store.summarize_all(&positions)?)
    }

    /// Returns whether the shard of each of `positions` is stored, and its report is not unclaimed.
    pub fn check_shards(&self, positions: &[ListPosition]) -> Result<Vec<bool>, RequestError> {
        self.check_index()?;
        let claims =
            positions.iter().zip(self.summarize_all(positions)?).map(|(&position, summary)| {
                summary.is_some_and(|found| found.shard_index.is_some())
                    && !self.is_unclaimed(position)
            });
        Ok(claims.collect())
    }

    /// Keeps the `positions` that the index lacks. Repair replaces a damaged guarantee, which it has.
    pub(super) fn select_absent(
        &self,
        mut positions: BTreeSet<ListPosition>,
    ) -> Result<BTreeSet<ListPosition>, RequestError> {
        self.check_index()?;
        for slot in BTreeSet::from_iter(positions.iter().map(|position| position.anchor_slot)) {
            self.visit_summaries(slot..slot.saturating_add(1), &BTreeSet::new(), |entry| {
                positions.remove(&to_list_position((entry.anchor_slot, entry.report_hash)));
                true
            })?;
        }
        Ok(positions)
    }

    /// Returns the record that holds the requested shard.
    pub fn find_shard(&self, request: ShardRequest) -> Result<StoredRecord, RequestError> {
        let key = Key::ErasureRoot(request.erasure_root.0);
        Ok(self.store.find_shard(key, request.shard_index)?.ok_or(Reason::NotFound)?)
    }

    /// Returns the record of each of `parts`, and starts to read their segment shards. After a record
    /// anchored before `first_recent_anchor`, it also starts to read the remaining heads. The disk
    /// thus serves them all at once.
    pub fn find_segment_shards(
        &self,
        parts: &[SegmentShardsRequest],
        first_recent_anchor: Slot,
    ) -> Vec<Result<StoredRecord, RequestError>> {
        let mut unread_parts = parts.iter();
        let find = |part: &SegmentShardsRequest| {
            unread_parts.next();
            let record = self.find_shard(part.shard)?;
            if record.entry.anchor_slot < first_recent_anchor {
                for part in &mut unread_parts {
                    self.store.prefetch_matches(Key::ErasureRoot(part.shard.erasure_root.0));
                }
            }
            self.store.prefetch_segment_shards(&record, &part.segment_indices);
            Ok(record)
        };
        parts.iter().map(find).collect()
    }

    /// Returns one page of the listing.
    pub fn list(&self, request: ListRequest) -> Result<Vec<ListPosition>, RequestError> {
        let ListRequest { first_slot, end_slot, core, after } = request;
        let after = after.map(to_store_position);
        let page =
            self.store.list_indexed(first_slot..end_slot, core, after, MAX_LISTED_GUARANTEES)?;
        Ok(page
            .iter()
            .map(|entry| to_list_position((entry.anchor_slot, entry.report_hash)))
            .collect())
    }

    /// Returns the whole listing of `core` in `anchor_slots`. Damage excludes no report.
    pub(super) fn list_core(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        self.check_index()?;
        let mut positions = Vec::new();
        self.visit_summaries(anchor_slots, &[core].into(), |entry| {
            positions.push(to_list_position((entry.anchor_slot, entry.report_hash)));
            true
        })?;
        Ok(positions)
    }

    /// Visits the reports of `cores`, or of all if that is empty, while `visit` returns true.
    fn visit_summaries(
        &self,
        anchor_slots: Range<Slot>,
        cores: &BTreeSet<CoreIndex>,
        mut visit: impl FnMut(&Summary) -> bool,
    ) -> Result<(), RequestError> {
        let (only_core, mut after) = (cores.first().copied().filter(|_| cores.len() == 1), None);
        loop {
            let page = self.store.list_indexed(
                anchor_slots.clone(),
                only_core,
                after,
                MAX_LISTED_GUARANTEES,
            )?;
            let is_selected = |entry: &&Summary| cores.is_empty() || cores.contains(&entry.core);
            let continues = page.iter().filter(is_selected).all(&mut visit);
            match page.get(MAX_LISTED_GUARANTEES - 1) {
                Some(last) if continues => after = Some((last.anchor_slot, last.report_hash)),
                _ => return Ok(()),
            }
        }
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

    /// Returns the shard at `position`, unless it is absent or damaged.
    pub fn read_shard_at(
        &self,
        position: ListPosition,
    ) -> Result<Option<ShardParts>, RequestError> {
        match self.find_at(position)?.map(|record| self.read_shard(&record)) {
            Some(Ok(stored)) => Ok(Some(stored.shard.into())),
            Some(Err(error)) if error.0.reason == Reason::LocalFailure => Err(error),
            Some(Err(_)) | None => Ok(None),
        }
    }

    /// Reads the shard of `report_hash`, to check that it is still intact.
    pub fn check_shard(&self, report_hash: WorkReportHash) -> Result<AssurableShard, RequestError> {
        let record = self
            .store
            .find(Key::Report(report_hash.0))?
            .into_iter()
            .next()
            .ok_or(Reason::NotFound)?;
        Ok(AssurableShard {
            index: self.read_shard(&record)?.index,
            guarantee: decode_guarantee(&record)?,
        })
    }

    /// Returns whether the held shards in the range of `request` are exactly those that it names, and
    /// all pass `confirm_shard`.
    pub fn check_holdings(
        &self,
        request: &HoldingsRequest,
        mut confirm_shard: impl FnMut(CoreIndex, ListPosition) -> Result<bool, RequestError>,
    ) -> Result<bool, RequestError> {
        let HoldingsRequest { first, last, cores, .. } = request;
        let anchor_slots = first.anchor_slot..last.anchor_slot.saturating_add(1);
        let (mut held, is_own_index) = (Vec::new(), self.create_index_check());
        self.visit_summaries(anchor_slots, cores, |entry| {
            let position = to_list_position((entry.anchor_slot, entry.report_hash));
            held.extend(
                (is_own_index(entry.core, entry.shard_index)
                    && (first..=last).contains(&&position))
                .then_some((position, entry.core)),
            );
            held.len() <= MAX_REQUESTED_POSITIONS
        })?;
        let positions = Vec::from_iter(held.iter().map(|&(position, _)| position));
        let mut is_match = held.len() <= MAX_REQUESTED_POSITIONS && request.is_match(&positions);
        for (position, core) in held {
            is_match = is_match && confirm_shard(core, position)?;
        }
        Ok(is_match)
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

pub(super) fn to_store_key(key: GuaranteeKey) -> Key {
    match key {
        GuaranteeKey::Report(hash) => Key::Report(hash.0),
        GuaranteeKey::Package(hash) => Key::Package(hash.0),
        GuaranteeKey::SegmentsRoot(root) => Key::SegmentsRoot(root.0),
    }
}

fn to_store_position(position: ListPosition) -> Position {
    (position.anchor_slot, position.report_hash.0)
}

pub(super) fn to_list_position((anchor_slot, report_hash): Position) -> ListPosition {
    ListPosition { anchor_slot, report_hash: report_hash.into() }
}
