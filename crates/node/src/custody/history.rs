//! Schedules the rounds of `admission`.
//!
//! At each interval, one round closes the slots that have settled since; after an outage or on an
//! empty disk, those rounds are the backfill. A second looks again at unsure reports, if there are
//! any. Then the *sweep* takes one step through the closed slots, and finds what a disk has lost.

use std::sync::Arc;

use coreguard_protocol::{Reason, Slot, codec};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::{Synchronizer, progress::SWEEP_STATE};
use crate::{request::RequestError, timing::SYNC_RETRY_DELAY};

const MIN_INTERVAL_SLOTS: Slot = 4;
/// A round asks two thirds of the validators, so the interval grows with their number. At 1,023 it
/// is 63 slots, and the sweep covers 28 days in 9.
const VALIDATORS_PER_INTERVAL_SLOT: Slot = 16;

impl Synchronizer {
    pub(super) async fn follow_history(self: Arc<Self>) {
        let (parameters, progress) = (self.chain.parameters(), &self.custody.progress);
        let interval_slots = Slot::from(parameters.validator_count) / VALIDATORS_PER_INTERVAL_SLOT;
        let interval = parameters.slot_duration() * interval_slots.max(MIN_INTERVAL_SLOTS);
        let mut rng = self.chain.create_rng("history");
        let (mut unsure_cursor, mut sweep_cursor) = (0, progress.saved_sweep_cursor);
        // Validators that start together must not run their rounds together.
        let mut delay = interval.mul_f64(rng.random());
        loop {
            let _ = timeout(delay, progress.wait_for_gap()).await;
            delay = interval.mul_f64(rng.random_range(0.5..1.5));
            while !self.retry(|| self.close_slots()).await {}
            // After an error, these two continue at the next interval.
            unsure_cursor = self.revisit_unsure(unsure_cursor).await.unwrap_or(unsure_cursor);
            sweep_cursor = self.sweep(sweep_cursor).await.unwrap_or(sweep_cursor);
            // After the time has gone back, a gap remains until `recent` notices.
            sleep(SYNC_RETRY_DELAY).await;
        }
    }

    /// Closes one or more of the settled slots, and returns whether that was all of them.
    async fn close_slots(&self) -> Result<bool, RequestError> {
        let end = self.get_settled_limit(self.wait_for_agreed_slot().await);
        if self.custody.seals.is_ahead_of_network() {
            let (seals, _round) =
                (self.custody.seals.clone(), self.transfers.round_lock.lock().await);
            self.custody.progress.set_settled_end(0);
            run_blocking(Pool::Short, move || seals.reopen()).await?;
        }
        let get_open_start =
            || self.custody.seals.get_closure().closed_end.max(self.chain.get_expired_anchor_end());
        let start = get_open_start();
        if start < end {
            self.run_round(start..end).await?;
        }
        let closed_end = get_open_start();
        if closed_end == start && start < end {
            return Err(Reason::NotSynced.into());
        }
        self.wait_for_inventory().await;
        self.custody.progress.set_settled_end(closed_end);
        Ok(closed_end >= end)
    }

    /// Runs a round from the first unsure report at or after `cursor`, cyclically. Returns its end.
    async fn revisit_unsure(&self, cursor: Slot) -> Result<Slot, RequestError> {
        let closure = self.custody.seals.get_closure();
        let first = closure.list_unsure(cursor..Slot::MAX).next().or(closure.unsure.first());
        let Some((first, last)) = first.zip(closure.unsure.last()) else { return Ok(0) };
        self.run_round(first.anchor_slot..last.anchor_slot + 1).await
    }

    /// Sweeps closed slots from `cursor` on, and returns the next cursor, which survives a restart.
    async fn sweep(&self, cursor: Slot) -> Result<Slot, RequestError> {
        let closed_end = self.custody.seals.get_closure().closed_end;
        let anchors = cursor.max(self.chain.get_expired_anchor_end())..closed_end;
        let end = if anchors.is_empty() { closed_end } else { self.sweep_slots(anchors).await? };
        let next_cursor = if end < closed_end { end } else { 0 };
        if next_cursor != cursor {
            let files = self.custody.catalog.store.files().clone();
            let save = move || files.write_state(SWEEP_STATE, &codec::encode(&next_cursor));
            // A failure only makes the next start repeat some slots.
            let _ = run_blocking(Pool::Background, save).await;
        }
        Ok(next_cursor)
    }

    /// Repeats `attempt` with backoff until it succeeds.
    pub(super) async fn retry<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let backoff = Backoff::new(SYNC_RETRY_DELAY, self.chain.parameters().slot_duration());
        let mut retry_index = 0;
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => tracing::debug!(%error, "cannot compare the history with peers"),
            }
            sleep(backoff.get_delay(retry_index, self.chain.own_key)).await;
            retry_index += 1;
        }
    }

    /// Precedes each advance of the progress, so that no slot is synced while a missing shard of it
    /// is uncounted.
    pub(super) async fn wait_for_inventory(&self) {
        while self.refresh_inventory().await.is_err() {
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    pub(super) async fn wait_for_agreed_slot(&self) -> Slot {
        self.chain.parameters().get_slot(self.chain.agreement.wait_for_agreed_time().await)
    }

    /// Returns the first anchor slot that a peer, whose clock may be behind, has not sealed in `slot`.
    pub(super) fn get_settled_limit(&self, slot: Slot) -> Slot {
        self.chain.parameters().get_settled_anchor_end(slot.saturating_sub(1))
    }
}
