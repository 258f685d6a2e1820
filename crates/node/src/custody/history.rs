//! Schedules the rounds of `admission`.
//!
//! At each interval, one round closes the slots that have settled since; after an outage or on an
//! empty disk, those rounds are the backfill. A second looks again at unsure reports, if there are
//! any. Then the *sweep* takes one step through the closed slots, and finds what a disk has lost.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use coreguard_protocol::{ChainView, Reason, Slot, codec, messages::SealScope};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Synchronizer, progress::SWEEP_STATE};
use crate::{request::RequestError, timing::SYNC_RETRY_DELAY};

const MIN_INTERVAL_SLOTS: Slot = 4;
/// A round asks two thirds of the validators, so the interval grows with their number. At 1,023 it
/// is 127 slots.
const VALIDATORS_PER_INTERVAL_SLOT: Slot = 8;
/// Anyone can ask for a round, so demand raises their rate by at most this factor.
const MAX_ROUNDS_PER_INTERVAL: u32 = 8;
/// The pairs of a slot and a core in one step. At 1,023 validators, 28 days take 9 to sweep.
const CORE_SLOTS_PER_SWEEP_STEP: Slot = 1 << 17;
pub(super) const SWEEP_SAMPLE_SIZE: usize = 6;

impl Synchronizer {
    pub(super) async fn follow_history(self: Arc<Self>) {
        self.wait_for_index().await;
        let (interval, progress) = (self.get_round_interval(), &self.custody.progress);
        let mut rng = self.chain.create_rng("history");
        let (unsure_cursor, mut sweep_cursor) = (&AtomicU32::new(0), progress.saved_sweep_cursor);
        // Validators that start together must not run their rounds together.
        let mut due_time = Instant::now() + interval.mul_f64(rng.random());
        let copy_cursor = &AtomicU32::new(0);
        loop {
            // An unsure report whose keys are not known keeps every package from being unknown.
            if !self.custody.seals.has_unidentified() {
                let _ = timeout_at(due_time, progress.wait_for_demand()).await;
            }
            while !self.retry(|| self.close_slots(unsure_cursor, copy_cursor)).await {}
            // After an error, these continue at the next interval.
            let _ = self.revisit_unsure(unsure_cursor).await;
            let _ = self.sweep_unchecked(interval).await;
            sweep_cursor = self.sweep(sweep_cursor).await.unwrap_or(sweep_cursor);
            due_time = Instant::now() + interval.mul_f64(rng.random_range(0.5..1.5));
            sleep(self.get_min_round_interval()).await;
        }
    }

    pub(super) fn get_round_interval(&self) -> Duration {
        let parameters = self.chain.parameters();
        let interval_slots = Slot::from(parameters.validator_count) / VALIDATORS_PER_INTERVAL_SLOT;
        parameters.slot_duration() * interval_slots.max(MIN_INTERVAL_SLOTS)
    }

    pub(super) fn get_min_round_interval(&self) -> Duration {
        self.get_round_interval() / MAX_ROUNDS_PER_INTERVAL
    }

    /// Closes one or more of the settled slots, and returns whether that was all of them.
    async fn close_slots(
        &self,
        unsure_cursor: &AtomicU32,
        copy_cursor: &AtomicU32,
    ) -> Result<bool, RequestError> {
        let end = self.get_settled_limit(self.wait_for_agreed_slot().await);
        if self.custody.seals.is_ahead_of_network() {
            let (seals, _round) =
                (self.custody.seals.clone(), self.transfers.round_lock.lock().await);
            self.custody.progress.set_settled_end(0);
            run_blocking(Pool::Short, move || seals.reopen()).await?;
        }
        let start = self.get_first_open_anchor();
        if start >= end {
            self.publish_progress().await;
            return Ok(true);
        }
        if let Err(error) = self.run_round(start..end).await {
            // After the schedule has ended, one silent validator prevents closing, but not repair.
            let uncopied = start.max(copy_cursor.load(Ordering::Relaxed))..end;
            if error.0.reason == Reason::UnknownEpoch
                && self.peers.is_connected_to_two_thirds()
                && self.chain.get_epoch_at(uncopied.start).is_some()
                && !uncopied.is_empty()
            {
                copy_cursor.store(self.copy_history(uncopied).await?, Ordering::Relaxed);
            }
            return Err(error);
        }
        let closed_end = self.get_first_open_anchor();
        if closed_end > start {
            return Ok(closed_end >= end);
        }
        let uncopied = start.max(copy_cursor.load(Ordering::Relaxed))..end;
        if self.custody.seals.is_awaiting_quorum() && !uncopied.is_empty() {
            copy_cursor.store(self.copy_history(uncopied).await?, Ordering::Relaxed);
        }
        if self.custody.seals.is_awaiting_quorum() {
            self.compare_open_slots(start).await?;
        }
        // The slot may be waiting for room among the unsure reports.
        self.revisit_unsure(unsure_cursor).await?;
        Err(Reason::NotSynced.into())
    }

    /// Compares one scope of the slots that a jump of the clock has left between `first_open_anchor`
    /// and the recent ones. They cannot close without a quorum, and every listing covers them.
    async fn compare_open_slots(&self, first_open_anchor: Slot) -> Result<(), RequestError> {
        let (parameters, progress) = (self.chain.parameters(), &self.custody.progress);
        let Some(slots) = progress.get_uncompared_slots(first_open_anchor) else { return Ok(()) };
        let anchors = SealScope::new(parameters, slots, [].into()).anchor_slots;
        if !self.find_difference(anchors.clone(), parameters.validator_count.into()).await? {
            progress.add_compared_slots(anchors);
        }
        Ok(())
    }

    pub(super) fn get_first_open_anchor(&self) -> Slot {
        self.custody.seals.get_closure().closed_end.max(self.chain.get_expired_anchor_end())
    }

    /// Reports the closed slots as settled, once their missing shards are counted.
    pub(super) async fn publish_progress(&self) {
        let unswept_start = self.custody.seals.get_closure().unswept_start;
        let closed_end = unswept_start.unwrap_or_else(|| self.get_first_open_anchor());
        self.wait_for_inventory().await;
        self.custody.progress.set_settled_end(closed_end);
    }

    /// Runs a round from the first unsure report at or after `cursor`, cyclically, and advances it.
    async fn revisit_unsure(&self, cursor: &AtomicU32) -> Result<(), RequestError> {
        let (closure, start) = (self.custody.seals.get_closure(), cursor.load(Ordering::Relaxed));
        let first = closure.list_unsure(start..Slot::MAX).next().or(closure.unsure.first());
        let Some((first, last)) = first.zip(closure.unsure.last()) else { return Ok(()) };
        let end = self.run_round(first.anchor_slot..last.anchor_slot + 1).await?;
        cursor.store(end, Ordering::Relaxed);
        Ok(())
    }

    /// Sweeps closed slots from `cursor` on, and returns the next cursor, which survives a restart.
    async fn sweep(&self, cursor: Slot) -> Result<Slot, RequestError> {
        let closed_end = self.custody.seals.get_closure().closed_end;
        let anchors = self.get_sweep_step(cursor);
        let end = anchors.end;
        if !anchors.is_empty() && self.find_difference(anchors.clone(), SWEEP_SAMPLE_SIZE).await? {
            self.run_round(anchors).await?;
        }
        let next_cursor = if end < closed_end { end } else { 0 };
        if next_cursor != cursor {
            let files = self.custody.catalog.store.files().clone();
            let save = move || files.write_state(SWEEP_STATE, &codec::encode(&next_cursor));
            // A failure only makes the next start repeat some slots.
            let _ = run_blocking(Pool::Background, save).await;
        }
        Ok(next_cursor)
    }

    /// Returns the closed slots from `cursor` on that one step compares with peers.
    pub(super) fn get_sweep_step(&self, cursor: Slot) -> Range<Slot> {
        let closed_end = self.custody.seals.get_closure().closed_end;
        let start = cursor.max(self.chain.get_expired_anchor_end());
        let step_slots =
            CORE_SLOTS_PER_SWEEP_STEP / Slot::from(self.chain.parameters().core_count());
        let step = start..closed_end.min(start.saturating_add(step_slots));
        start..SealScope::new(self.chain.parameters(), step, [].into()).anchor_slots.end.max(start)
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
        self.wait_for_index().await;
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
