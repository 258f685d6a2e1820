//! The store's periodic work: index flushes, expiry and scrubbing.

use std::sync::Arc;

use coreguard_protocol::WorkReportHash;
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::Store;
use rand::Rng;
use tokio::time::sleep;

use super::Synchronizer;
use crate::chain::Chain;

/// Reads 10.7 TB, a full retention window at full load, in about 15 days.
const MAX_SCRUB_BYTES_PER_SECOND: f64 = 8e6;
/// A small store is scrubbed no more often than this.
const MIN_SCRUB_CYCLE_SLOTS: u64 = 64;

impl Synchronizer {
    pub(super) async fn maintain_store(self: Arc<Self>) {
        let slot_duration = self.chain.parameters().slot_duration();
        sleep(slot_duration.mul_f64(self.chain.create_rng("maintenance").random())).await;
        loop {
            sleep(slot_duration).await;
            self.custody.cache.release_encoding();
            let (store, chain) = (self.custody.catalog.store.clone(), self.chain.clone());
            let damaged = run_blocking(Pool::Background, move || maintain(&store, &chain)).await;
            if !damaged.is_empty() {
                tracing::warn!(count = damaged.len(), "repairing damaged records");
                // The damage may include the guarantee, which peers then supply.
                let _ = self.fetch_guarantees(&damaged).await;
            }
        }
    }
}

/// Returns the reports whose records were found damaged.
fn maintain(store: &Store, chain: &Chain) -> Vec<WorkReportHash> {
    let max_scrub_bytes =
        chain.parameters().slot_duration().as_secs_f64() * MAX_SCRUB_BYTES_PER_SECOND;
    let scrub_bytes =
        (store.get_stats().section_bytes / MIN_SCRUB_CYCLE_SLOTS).min(max_scrub_bytes as u64);
    let results = [
        expire_shards(store, chain),
        store.maintain(),
        store.scrub(scrub_bytes as usize).map(drop),
    ];
    for error in results.into_iter().filter_map(Result::err) {
        tracing::error!(%error, "store maintenance failed");
    }
    store.take_damaged().into_iter().map(Into::into).collect()
}

fn expire_shards(store: &Store, chain: &Chain) -> Result<(), coreguard_store::Error> {
    let Some(time) = chain.agreement.get_expiry_time() else { return Ok(()) };
    let slot = chain.get_earliest_slot(time);
    store.expire(chain.parameters().get_oldest_retained_anchor(slot))
}
