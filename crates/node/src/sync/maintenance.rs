//! The store's periodic work: index flushes, expiry and scrubbing.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{MAX_CLOCK_SKEW, Slot, WorkReportHash};
use coreguard_runtime::{Pool, run_blocking};
use rand::Rng;
use tokio::time::sleep;

use super::{Synchronizer, peers::REQUEST_TIMEOUT};
use crate::context::Context;

/// Reads 10.7 TB, a full retention window at full load, in about 15 days.
const MAX_SCRUB_BYTES_PER_SECOND: f64 = 8e6;
/// A small store is scrubbed no more often than this.
const MIN_SCRUB_CYCLE_SLOTS: u64 = 64;

impl Synchronizer {
    pub(super) async fn maintain_store(self: Arc<Self>) {
        let slot_duration = self.context.parameters().slot_duration();
        sleep(slot_duration.mul_f64(self.context.create_rng("maintenance").random())).await;
        loop {
            sleep(slot_duration).await;
            self.context.cache.release_encoding();
            // Failures are logged where they occur, and the next round tries again.
            let _ = self.save_schedule().await;
            let context = self.context.clone();
            let damaged = run_blocking(Pool::Background, move || maintain(&context)).await;
            if !damaged.is_empty() {
                tracing::warn!(count = damaged.len(), "repairing damaged records");
                // The damage may include the guarantee, which peers then supply.
                let _ = self.fetch_guarantees(&damaged).await;
            }
        }
    }
}

/// Returns the reports whose records were found damaged.
fn maintain(context: &Context) -> Vec<WorkReportHash> {
    let store = &context.catalog.store;
    let max_scrub_bytes =
        context.parameters().slot_duration().as_secs_f64() * MAX_SCRUB_BYTES_PER_SECOND;
    let scrub_bytes =
        (store.get_stats().section_bytes / MIN_SCRUB_CYCLE_SLOTS).min(max_scrub_bytes as u64);
    let results = [
        expire_shards(context),
        prune_signing_log(context),
        store.maintain(),
        store.scrub(scrub_bytes as usize).map(drop),
    ];
    for error in results.into_iter().filter_map(Result::err) {
        tracing::error!(%error, "store maintenance failed");
    }
    store.take_damaged().into_iter().map(Into::into).collect()
}

fn expire_shards(context: &Context) -> Result<(), coreguard_store::Error> {
    let Some(time) = context.sync.get_expiry_time() else { return Ok(()) };
    let slot = get_earliest_slot(context, time);
    context.catalog.store.expire(context.parameters().get_oldest_retained_anchor(slot))
}

/// A wrong time only makes the log refuse more, so the agreement of R peers suffices.
fn prune_signing_log(context: &Context) -> Result<(), coreguard_store::Error> {
    let Some(time) = context.sync.get_agreed_time() else { return Ok(()) };
    let (slot, window_slots) =
        (get_earliest_slot(context, time), context.parameters().window_slots());
    context.catalog.store.signing_log().prune(slot.saturating_sub(window_slots + 1))
}

/// A confirmed `time` can still be ahead by the allowed skew plus the confirmation's round trip.
fn get_earliest_slot(context: &Context, time: Duration) -> Slot {
    context.parameters().get_slot(time.saturating_sub(REQUEST_TIMEOUT + MAX_CLOCK_SKEW))
}
