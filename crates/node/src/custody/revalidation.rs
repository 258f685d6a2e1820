//! Finds the guarantees that were stored under a replaced schedule record, and replaces each by a
//! peer's valid guarantee of the same report. Lookups omit the invalid ones of withdrawn reports.
//! Records change only between processes, so a valid guarantee is verified again only by a
//! process with other records.
//!
//! A failed verification must withdraw nothing: the local record may be the false one, and the report
//! may have a certificate. See `journal/bugs/repaired-split-stops-listing.md`.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    EpochIndex, GuaranteeError, Reason, Schedule, Slot, VerifiedGuarantee, codec,
    messages::ListPosition,
};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use futures::future::join3;
use rand_chacha::ChaCha8Rng;
use rangemap::RangeSet;
use tokio::time::{Instant, sleep};

use super::{
    Catalog, Custody, Synchronizer,
    admission::{COPY_BATCH_SIZE, GUARANTEES_PER_REQUEST},
    catalog::to_list_position,
    decode_guarantee,
    record::build_record,
    saved_scan::{SAVE_INTERVAL_SLOTS, SavedScan},
};
use crate::request::RequestError;

/// The random peers that one attempt asks for a batch of guarantees.
const PEER_SAMPLE_SIZE: usize = 8;
/// Many reports have no valid guarantee, so the delay between attempts doubles up to this many round
/// intervals.
const MAX_RETRY_INTERVAL_COUNT: u32 = 8;
/// Its basis is the end of the schedule, and [`hash_records`] up to there.
const SAVED_SCAN: SavedScan<(EpochIndex, [u8; 32])> = SavedScan::new("revalidation");

fn hash_records(schedule: &Schedule, end_epoch: EpochIndex) -> [u8; 32] {
    let mut deltas = schedule.get_deltas(0);
    deltas.retain(|delta| delta.end_epoch() <= end_epoch);
    blake3::hash(&codec::encode(&deltas)).into()
}

impl Custody {
    /// Returns whether the report at `position` is withdrawn, and its stored guarantee is invalid.
    /// A reader would count a reply with that guarantee as no answer.
    pub fn is_invalidated(&self, position: ListPosition) -> bool {
        self.invalid_guarantees.lock().contains(&position) && self.seals.is_withdrawn(position)
    }
}

impl Catalog {
    /// Returns the start and the reports of the last slots of `anchors`. Only a single slot exceeds
    /// `COPY_BATCH_SIZE` reports.
    fn list_last_page(
        &self,
        Range { mut start, end }: Range<Slot>,
    ) -> Result<(Slot, Vec<ListPosition>), RequestError> {
        loop {
            let limit = if end - start > 1 { COPY_BATCH_SIZE + 1 } else { usize::MAX };
            let page = self.store.list_indexed(start..end, None, None, limit)?;
            if page.len() < limit {
                let positions = page.iter().map(|each| (each.anchor_slot, each.report_hash));
                return Ok((start, positions.map(to_list_position).collect()));
            }
            start = start.midpoint(end);
        }
    }
}

impl Synchronizer {
    pub(super) async fn revalidate_guarantees(self: Arc<Self>) {
        while self.custody.catalog.check_index().is_err() {
            sleep(self.chain.parameters().slot_duration()).await;
        }
        // Earlier processes stored no report outside these anchor slots.
        let anchors = self.custody.catalog.store.get_anchor_slots();
        let check_withdrawn = self.check_withdrawn(anchors.end);
        join3(check_withdrawn, self.scan_guarantees(), self.replace_invalid()).await;
    }

    /// Verifies each withdrawn report before `anchor_end`, without waiting for the scan to reach it.
    async fn check_withdrawn(&self, anchor_end: Slot) {
        let mut checked = BTreeSet::new();
        loop {
            // After an error, the next interval repeats the step.
            if let Err(error) = self.find_invalid(anchor_end, &mut checked).await {
                tracing::debug!(%error, "cannot verify the stored guarantees");
            }
            sleep(self.get_round_interval()).await;
        }
    }

    /// Verifies the withdrawn reports before `anchor_end` that `checked` lacks, and adds them to it.
    async fn find_invalid(
        &self,
        anchor_end: Slot,
        checked: &mut BTreeSet<ListPosition>,
    ) -> Result<(), RequestError> {
        let anchors = self.get_oldest_anchor()..anchor_end;
        let mut positions = &self.custody.seals.get_closure().withdrawn - checked;
        positions.retain(|each| anchors.contains(&each.anchor_slot));
        for batch in Vec::from_iter(positions).chunks(COPY_BATCH_SIZE) {
            self.verify_stored(batch.to_vec()).await?;
            checked.extend(batch);
        }
        Ok(())
    }

    /// Verifies the reports that no process with these records has found valid. The newest go first,
    /// because a validator uses a record until the restart that replaces it.
    async fn scan_guarantees(&self) {
        let (store, chain) = (&self.custody.catalog.store, self.chain.clone());
        let is_valid = move |(end_epoch, hash)| hash == hash_records(&chain.schedule, end_epoch);
        let mut unscanned = SAVED_SCAN.load_slots(store, is_valid).await;
        // A page with an invalid guarantee stays among the saved slots.
        let mut unverified = unscanned.clone();
        // A new scan replaces the saved one at once.
        for round in Slot::from(unscanned.is_empty()).. {
            if round % SAVE_INTERVAL_SLOTS == 0 {
                self.save_unverified_slots(unverified.clone()).await;
            }
            // Only an invalid page is followed by another at once.
            while let Some(mut anchors) = unscanned.last().cloned() {
                anchors.start = anchors.start.max(self.chain.get_deletable_anchor_end());
                let end = anchors.end;
                if anchors.is_empty() {
                    unscanned.clear();
                    break;
                }
                match self.scan_last_page(&mut anchors).await {
                    Ok(has_invalid) => {
                        unscanned.remove(anchors.end..end);
                        if has_invalid {
                            continue;
                        }
                        unverified.remove(anchors.end..end);
                    }
                    Err(error) => tracing::debug!(%error, "cannot verify the stored guarantees"),
                }
                break;
            }
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn save_unverified_slots(&self, mut slots: RangeSet<Slot>) {
        slots.insert(self.custody.get_growing_slots());
        let (store, schedule) = (self.custody.catalog.store.clone(), self.chain.schedule.clone());
        let save = move || {
            let end_epoch = schedule.end_epoch();
            SAVED_SCAN.save_slots(&store, (end_epoch, hash_records(&schedule, end_epoch)), &slots)
        };
        // A failure only makes the next start repeat some slots.
        let _ = run_blocking(Pool::Background, save).await;
    }

    /// Verifies the last slots of `anchors` and removes them. Returns whether any report was invalid.
    async fn scan_last_page(&self, anchors: &mut Range<Slot>) -> Result<bool, RequestError> {
        let (catalog, range) = (self.custody.catalog.clone(), anchors.clone());
        let (start, page) =
            run_blocking(Pool::Background, move || catalog.list_last_page(range)).await?;
        self.load.pace_background(page.len().div_ceil(GUARANTEES_PER_REQUEST)).await;
        self.verify_stored(page.clone()).await?;
        anchors.end = start;
        Ok(!self.select_invalid(&page).is_empty())
    }

    /// Retries the reports of `invalid_guarantees` until each has a valid guarantee and a shard. A
    /// repair in progress stores its shard with the guarantee that it has read, which may be the old one.
    async fn replace_invalid(&self) {
        let slot_duration = self.chain.parameters().slot_duration();
        let backoff =
            Backoff::new(slot_duration, self.get_round_interval() * MAX_RETRY_INTERVAL_COUNT);
        let (mut pending, mut rng) = (BTreeSet::new(), self.chain.create_rng("revalidation"));
        let (mut retry_index, mut due_time) = (0, Instant::now());
        loop {
            sleep(slot_duration).await;
            let first = ListPosition::from_slot(self.chain.get_deletable_anchor_end());
            pending = pending.split_off(&first);
            let old_count = pending.len();
            pending.extend(self.custody.invalid_guarantees.lock().range(first..));
            if pending.len() > old_count {
                retry_index = 0;
            } else if pending.is_empty() || Instant::now() < due_time {
                continue;
            }
            let positions = pending.iter().filter(|&&each| !self.custody.seals.is_withdrawn(each));
            for batch in Vec::from_iter(positions.copied()).chunks(COPY_BATCH_SIZE) {
                match self.replace_batch(batch, &mut rng).await {
                    Ok(complete) => complete.iter().for_each(|each| _ = pending.remove(each)),
                    Err(error) => tracing::debug!(%error, "cannot replace the invalid guarantees"),
                }
            }
            due_time = Instant::now() + backoff.get_delay(retry_index, self.chain.own_key);
            retry_index = retry_index.saturating_add(1);
        }
    }

    /// Stores the valid guarantees that a sample of peers has for the invalid ones of `positions`, and
    /// returns the result of [`Self::verify_stored`].
    async fn replace_batch(
        &self,
        positions: &[ListPosition],
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let mut hashes =
            Vec::from_iter(self.select_invalid(positions).iter().map(|each| each.report_hash));
        for peer in self.peers.sample(rng).take(PEER_SAMPLE_SIZE) {
            if hashes.is_empty() {
                break;
            }
            self.load.pace_background(hashes.len().div_ceil(GUARANTEES_PER_REQUEST)).await;
            let reply = self.recovery.copy_guarantees(&peer, &hashes, TrafficClass::Background);
            let mut entries = Vec::new();
            for guarantee in reply.await.unwrap_or_default() {
                hashes.retain(|&hash| hash != guarantee.report_hash());
                entries.push(build_record(self.chain.parameters(), &guarantee, None).entry);
            }
            if !entries.is_empty() {
                // The stored reports and shards stay the same, so no rule of ingest applies.
                let store = self.custody.catalog.store.clone();
                run_blocking(Pool::Background, move || store.replace_entries(&entries)).await?;
            }
        }
        self.verify_stored(positions.to_vec()).await
    }

    fn select_invalid(&self, positions: &[ListPosition]) -> Vec<ListPosition> {
        let invalid = self.custody.invalid_guarantees.lock();
        positions.iter().copied().filter(|position| invalid.contains(position)).collect()
    }

    /// Updates `invalid_guarantees` for `positions`, and returns those with a valid guarantee and a shard.
    async fn verify_stored(
        &self,
        positions: Vec<ListPosition>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let (custody, chain) = (self.custody.clone(), self.chain.clone());
        run_blocking(Pool::Background, move || {
            let mut complete = Vec::new();
            for position in positions {
                let Some(record) = custody.catalog.find_at(position)? else { continue };
                let guarantee = decode_guarantee(&record)?.guarantee().clone();
                match VerifiedGuarantee::verify(&*chain, guarantee) {
                    Ok(_) => {
                        custody.invalid_guarantees.lock().remove(&position);
                        complete.extend(record.shard_index().map(|_| position));
                    }
                    Err(GuaranteeError::UnknownEpoch(_)) => return Err(Reason::UnknownEpoch.into()),
                    Err(_) => _ = custody.invalid_guarantees.lock().insert(position),
                }
            }
            Ok(complete)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use coreguard_store::{Entry, Identity, MemoryFileSystem, Record, Store, StoreConfig};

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

        let (mut anchors, catalog) =
            (store.get_anchor_slots(), Catalog { store, unverified_checkpoint: Arc::default() });
        let mut pages = Vec::new();
        while !anchors.is_empty() {
            let (start, page) = catalog.list_last_page(anchors.clone()).unwrap();
            assert!(page.len() <= COPY_BATCH_SIZE || start + 1 == anchors.end);
            anchors.end = start;
            pages.insert(0, page);
        }
        assert!(pages.len() < 64, "{} pages", pages.len());
        let expected = records.iter().map(|each| (each.entry.anchor_slot, each.entry.report_hash));
        assert_eq!(pages.concat(), Vec::from_iter(expected.map(to_list_position)));
    }
}
