//! The store's periodic work: index flushes, expiry and scrubbing.

use std::sync::Arc;

use coreguard_protocol::{Reason, Slot};
use coreguard_runtime::{Pool, release_free_memory, run_blocking, sleep_approximately};
use coreguard_store::{Error, Key, Store, StoredRecord};
use rand::Rng;
use tokio::time::sleep;

use super::{Catalog, Synchronizer, parents::get_deletion_delay};
use crate::{chain::Chain, request::RequestError};

/// Reads 10.7 TB, a full retention window at full load, in about 15 days.
const MAX_SCRUB_BYTES_PER_SECOND: f64 = 8e6;
/// A small store is scrubbed no more often than this.
const MIN_SCRUB_CYCLE_SLOTS: u64 = 64;
/// Some released pages are needed again, and each then costs a page fault.
const MEMORY_RELEASE_INTERVAL_SLOTS: u64 = 8;
const SCRUB_SAVE_INTERVAL_SLOTS: u64 = 16;

impl Catalog {
    /// Returns a slot before which no report is stored, or `None` if there is none. It does not block.
    pub fn get_first_stored_anchor(&self) -> Option<Slot> {
        if self.store.is_indexed() { self.store.get_anchor_slots().next() } else { Some(0) }
    }

    /// Returns `record`, unless each report with its erasure root is anchored before `first_anchor`.
    pub fn check_retained(
        &self,
        record: StoredRecord,
        first_anchor: Slot,
    ) -> Result<StoredRecord, RequestError> {
        let key = Key::ErasureRoot(record.entry.erasure_root);
        let is_retained = record.entry.anchor_slot >= first_anchor
            || self.store.iterate_matches(key, first_anchor)?.next().is_some();
        Ok(is_retained.then_some(record).ok_or(Reason::NotFound)?)
    }
}

impl Synchronizer {
    pub(super) async fn maintain_store(self: Arc<Self>) {
        tokio::join!(biased; self.rebuild_index(), self.run_maintenance_rounds());
    }

    async fn run_maintenance_rounds(&self) {
        let slot_duration = self.chain.parameters().slot_duration();
        let mut rng = self.chain.create_rng("maintenance");
        sleep(slot_duration.mul_f64(rng.random())).await;
        // Validators that start together on one host must not reach their peak of memory together.
        let release_phase = rng.random_range(0..MEMORY_RELEASE_INTERVAL_SLOTS);
        for round in 1u64.. {
            sleep_approximately(slot_duration).await;
            self.custody.cache.release_encoding();
            if round % MEMORY_RELEASE_INTERVAL_SLOTS == release_phase {
                release_free_memory().await;
            }
            let (store, chain) = (self.custody.catalog.store.clone(), self.chain.clone());
            let is_save_due = round % SCRUB_SAVE_INTERVAL_SLOTS == 0;
            let job = move || maintain(&store, &chain, is_save_due);
            run_blocking(Pool::Background, job).await;
            // This starts the repair of any damage. An error is logged, and the next round retries.
            let _ = self.refresh_inventory().await;
        }
    }
}

fn maintain(store: &Store, chain: &Chain, is_save_due: bool) {
    if !store.is_indexed() {
        return log_errors([store.maintain()]);
    }
    let max_scrub_bytes =
        chain.parameters().slot_duration().as_secs_f64() * MAX_SCRUB_BYTES_PER_SECOND;
    let scrub_bytes =
        (store.get_stats().section_bytes / MIN_SCRUB_CYCLE_SLOTS).min(max_scrub_bytes as u64);
    let head = chain.get_deleting_head().unwrap_or_default();
    let delay_slots = get_deletion_delay(chain.parameters()).max(chain.get_max_jump_slots());
    let [expired_anchor_end, oldest_parent_anchor] =
        [head.retained_start, head.history_start].map(|slot| slot.saturating_sub(delay_slots));
    let mut results = vec![
        // A disk that is too full for the roots must still be emptied.
        store.expired_roots().save_expiring(expired_anchor_end),
        store.expire(expired_anchor_end),
        // It has room for them now.
        store.expired_roots().save_expiring(expired_anchor_end),
        store.expired_roots().remove_before(oldest_parent_anchor),
        store.parent_packages().maintain(oldest_parent_anchor),
        store.maintain(),
        store.relocate_records(expired_anchor_end),
        store.scrub(scrub_bytes as usize).map(drop),
    ];
    let damaged_count = store.take_damaged().len();
    if damaged_count > 0 {
        tracing::warn!(count = damaged_count, "repairing damaged records");
    }
    if is_save_due || damaged_count > 0 {
        results.push(store.save_scrub_state());
    }
    log_errors(results);
}

fn log_errors(results: impl IntoIterator<Item = Result<(), Error>>) {
    for error in results.into_iter().filter_map(Result::err) {
        tracing::error!(%error, "store maintenance failed");
    }
}
