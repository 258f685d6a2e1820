//! Finds the guarantees that were stored under a dropped schedule record, and replaces each by a
//! peer's valid guarantee of the same report. A reader counts an invalid guarantee as no answer, so
//! lookups omit those of expired reports. Records are dropped only between processes.
//!
//! A failed verification must deny nothing, because the report may have a receipt. See
//! `journal/bugs/package-of-both-sides-is-unreadable.md`.

use std::{ops::Range, sync::Arc};

use coreguard_ledger::Status;
use coreguard_protocol::{
    EpochIndex, GuaranteeError, Hash, Reason, Slot, VerifiedGuarantee, messages::ListPosition,
};
use coreguard_runtime::{Backoff, Pool, run_blocking, sleep_approximately};
use coreguard_store::Store;
use rangemap::RangeSet;
use tokio::time::Instant;

use super::{
    Custody, Synchronizer,
    adoption::{COPY_BATCH_SIZE, GUARANTEES_PER_REQUEST},
    catalog::to_list_position,
    decode_guarantee,
    entries::to_entry,
    record::build_record,
    saved_scan::{SAVE_INTERVAL_SLOTS, SavedScan},
};
use crate::request::RequestError;

/// The random peers that one attempt asks for a batch of guarantees.
const PEER_SAMPLE_SIZE: usize = 8;
/// Many reports have no valid guarantee, so the delay between attempts doubles up to this many sweep
/// intervals.
const MAX_RETRY_INTERVAL_COUNT: u32 = 8;
/// Its basis is the end of the schedule, and the hash chain of the records up to there.
const SAVED_SCAN: SavedScan<(EpochIndex, Option<Hash>)> = SavedScan::new("revalidation");

impl Custody {
    /// Returns whether the report at `position` has expired, and its stored guarantee is invalid.
    pub fn is_invalidated(&self, position: ListPosition) -> bool {
        self.invalid_guarantees.lock().get(&position) == Some(&true)
    }
}

/// Returns the start and the reports of the last slots of a range. Only a single slot exceeds
/// `COPY_BATCH_SIZE` reports.
fn list_last_page(
    store: &Store,
    Range { mut start, end }: Range<Slot>,
) -> Result<(Slot, Vec<ListPosition>), RequestError> {
    loop {
        let limit = if end - start > 1 { COPY_BATCH_SIZE + 1 } else { usize::MAX };
        let page = store.list_indexed(start..end, None, None, limit)?;
        if page.len() < limit {
            let positions = page.iter().map(|each| (each.anchor_slot, each.report_hash));
            return Ok((start, positions.map(to_list_position).collect()));
        }
        start = start.midpoint(end);
    }
}

impl Synchronizer {
    pub(super) async fn revalidate_guarantees(self: Arc<Self>) {
        self.wait_for_index().await;
        tokio::join!(biased; self.scan_guarantees(), self.replace_invalid());
    }

    /// Verifies the reports that no process with these records has found valid. The newest go first,
    /// because a validator uses a record until the restart that drops it.
    async fn scan_guarantees(self: &Arc<Self>) {
        let (store, schedule) = (&self.custody.catalog.store, self.chain.schedule.clone());
        let is_valid = move |(end_epoch, hash): (_, Option<_>)| {
            hash.is_some() && hash == schedule.compute_chain_hash(end_epoch)
        };
        let mut unscanned = SAVED_SCAN.load_slots(store, is_valid).await;
        // A page with an invalid guarantee stays among the saved slots.
        let mut unverified = unscanned.clone();
        // A new scan replaces the saved one at once.
        for round in Slot::from(unscanned.is_empty()).. {
            if round % SAVE_INTERVAL_SLOTS == 0 {
                self.save_unverified_slots(unverified.clone()).await;
            }
            // Only an invalid page is followed by another at once.
            while let Some(Range { start, end }) = unscanned.last().cloned() {
                let anchors = start.max(self.chain.get_retained_start())..end;
                if anchors.is_empty() {
                    unscanned.clear();
                    break;
                }
                match self.scan_last_page(anchors).await {
                    Ok((page_start, has_invalid)) => {
                        unscanned.remove(page_start..end);
                        if has_invalid {
                            continue;
                        }
                        unverified.remove(page_start..end);
                    }
                    Err(error) => tracing::debug!(%error, "cannot verify the stored guarantees"),
                }
                break;
            }
            sleep_approximately(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn save_unverified_slots(&self, mut slots: RangeSet<Slot>) {
        slots.insert(self.custody.get_growing_slots());
        let (store, schedule) = (self.custody.catalog.store.clone(), self.chain.schedule.clone());
        let save = move || {
            let end_epoch = schedule.end_epoch();
            SAVED_SCAN.save_slots(
                &store,
                (end_epoch, schedule.compute_chain_hash(end_epoch)),
                &slots,
            )
        };
        // A failure only makes the next start repeat some slots.
        let _ = run_blocking(Pool::Background, save).await;
    }

    /// Verifies the last slots of `anchors`. Returns their start, and whether any report was invalid.
    async fn scan_last_page(
        self: &Arc<Self>,
        anchors: Range<Slot>,
    ) -> Result<(Slot, bool), RequestError> {
        let store = self.custody.catalog.store.clone();
        let (start, page) =
            run_blocking(Pool::Background, move || list_last_page(&store, anchors)).await?;
        self.load.pace_poll(page.len().div_ceil(GUARANTEES_PER_REQUEST)).await;
        Ok((start, !self.select_invalid(page).await?.is_empty()))
    }

    /// Retries each report of `invalid_guarantees` that has not expired.
    async fn replace_invalid(self: &Arc<Self>) {
        let slot_duration = self.chain.parameters().slot_duration();
        let backoff =
            Backoff::new(slot_duration, self.get_sweep_interval() * MAX_RETRY_INTERVAL_COUNT);
        let (mut retry_index, mut due_time, mut last_count) = (0, Instant::now(), 0);
        loop {
            sleep_approximately(slot_duration).await;
            let first = ListPosition::from_slot(self.chain.get_retained_start());
            let positions = {
                let mut invalid = self.custody.invalid_guarantees.lock();
                *invalid = invalid.split_off(&first);
                Vec::from_iter(invalid.iter().filter(|each| !each.1).map(|each| *each.0))
            };
            if std::mem::replace(&mut last_count, positions.len()) < positions.len() {
                retry_index = 0;
            } else if positions.is_empty() || Instant::now() < due_time {
                continue;
            }
            for batch in positions.chunks(COPY_BATCH_SIZE) {
                if let Err(error) = self.replace_batch(batch.to_vec()).await {
                    tracing::debug!(%error, "cannot replace the invalid guarantees");
                }
            }
            due_time = Instant::now() + backoff.get_delay(retry_index, self.chain.own_key);
            retry_index = retry_index.saturating_add(1);
        }
    }

    /// Stores the valid guarantees that a sample of peers has for the invalid ones of `positions`.
    async fn replace_batch(
        self: &Arc<Self>,
        positions: Vec<ListPosition>,
    ) -> Result<(), RequestError> {
        let mut rng = self.chain.create_rng("revalidation");
        let peers = self.peers.sample(&mut rng).take(PEER_SAMPLE_SIZE).collect();
        let copies = self.copy_guarantees(peers, &self.select_invalid(positions).await?).await;
        let build_entry = |guarantee| build_record(self.chain.parameters(), guarantee, None).entry;
        let entries = Vec::from_iter(copies.iter().map(build_entry));
        if !entries.is_empty() {
            // The stored reports and shards stay the same, so no rule of ingest applies.
            let store = self.custody.catalog.store.clone();
            run_blocking(Pool::Background, move || store.replace_entries(&entries)).await?;
        }
        Ok(())
    }

    /// Returns those of `positions` whose stored guarantees are invalid, and updates
    /// `invalid_guarantees`. A report stays there until it has its shard too, because a repair in
    /// progress stores the guarantee that it has read, which may be the old one.
    async fn select_invalid(
        self: &Arc<Self>,
        positions: Vec<ListPosition>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let this = self.clone();
        run_blocking(Pool::Background, move || {
            let (custody, mut invalid) = (&this.custody, Vec::new());
            for position in positions {
                let Some(record) = custody.catalog.find_at(position)? else { continue };
                let guarantee = decode_guarantee(&record)?.guarantee().clone();
                match VerifiedGuarantee::verify(&*this.chain, guarantee) {
                    Ok(_) if record.shard_index().is_none() => {}
                    Ok(_) => _ = custody.invalid_guarantees.lock().remove(&position),
                    Err(GuaranteeError::UnknownEpoch(_)) => return Err(Reason::UnknownEpoch.into()),
                    Err(_) => {
                        let entry = to_entry(&record);
                        let status = this.read_ledger(|state| state.get_status(&entry));
                        let mut confirmer = this.ledger.create_confirmer();
                        let is_expired = matches!(status, Some(Status::Dropped | Status::Closed))
                            && this.ledger.is_head_confirmed()
                            && matches!(confirmer.confirm_shard(entry.core, position), Ok(false));
                        custody.invalid_guarantees.lock().insert(position, is_expired);
                        invalid.push(position);
                    }
                }
            }
            Ok(invalid)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use coreguard_store::{Entry, Identity, MemoryFileSystem, Record, StoreConfig};

    use super::*;

    #[test]
    fn pages_cover_each_report_once_from_the_newest_slot_on() {
        let identity = Identity { network_id: [1; 32], validator_key: [2; 32] };
        let config = StoreConfig { directory: "/data".into(), identity, retention_slots: 80 };
        let store = Arc::new(Store::open(Arc::new(MemoryFileSystem::new(1)), config).unwrap());
        // Sparse slots, one slot that exceeds a page, and the slots after a jump of the time.
        let slots = (0..700).chain([700; 300]).chain(9_000_000..9_000_300);
        let records = Vec::from_iter(slots.zip(0u32..).map(|(anchor_slot, index)| {
            let mut hash = [0; 32];
            hash[..4].copy_from_slice(&index.to_be_bytes());
            let entry = Entry {
                report_hash: hash,
                package_hash: hash,
                erasure_root: hash,
                segments_root: hash,
                core: 0,
                anchor_slot,
                guarantee: vec![0].into(),
            };
            Record { entry, shard: None }
        }));
        store.append(&records).unwrap();

        let mut anchors = store.get_anchor_slots();
        let mut pages = Vec::new();
        while !anchors.is_empty() {
            let (start, page) = list_last_page(&store, anchors.clone()).unwrap();
            assert!(page.len() <= COPY_BATCH_SIZE || start + 1 == anchors.end);
            anchors.end = start;
            pages.insert(0, page);
        }
        assert!(pages.len() < 64, "{} pages", pages.len());
        let expected = records.iter().map(|each| (each.entry.anchor_slot, each.entry.report_hash));
        assert_eq!(pages.concat(), Vec::from_iter(expected.map(to_list_position)));
    }
}
