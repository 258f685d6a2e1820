//! Regains missing and damaged shards, slowly enough to protect live traffic.
//!
//! A copy from a signer or from the index's previous holder costs one shard of bandwidth, so every
//! package is tried that way first. Reconstruction costs R shards, so it comes last, and starts
//! with the packages that have the fewest holders.

use std::{collections::BTreeSet, num::NonZero, sync::Arc, time::Duration};

use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    Assurance, Reason, VerifiedGuarantee, codec,
    messages::{ListPosition, MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{Arrival, Origin, Synchronizer, record::decode_guarantee};
use crate::request::RequestError;

/// Shards past this are dropped from the queue, and found again by the sweep.
const MAX_QUEUE_LEN: usize = 65_536;
const CONCURRENT_REPAIR_COUNT: usize = 4;
/// The default for all validators together. When a third of 1,023 repair at once, their requests
/// then stay below the number that live packages cause.
const NETWORK_REQUESTS_PER_SLOT: u32 = 49_152;
const HOLDER_SAMPLE_SIZE: usize = 8;
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Method {
    Copy,
    Reconstruct { sampled_holder_count: usize },
}

#[derive(Default)]
pub struct RepairQueue {
    state: Mutex<QueueState>,
    task_added: Notify,
}

#[derive(Default)]
struct QueueState {
    /// Queued or in progress.
    pending: BTreeSet<ListPosition>,
    /// Oldest first: those are the first to leave the signers' caches.
    tasks: BTreeSet<(Method, ListPosition)>,
}

impl RepairQueue {
    pub fn len(&self) -> usize {
        self.state.lock().pending.len()
    }

    pub fn extend(&self, positions: impl IntoIterator<Item = ListPosition>) {
        let mut state = self.state.lock();
        for position in positions {
            if state.pending.len() < MAX_QUEUE_LEN && state.pending.insert(position) {
                state.tasks.insert((Method::Copy, position));
                self.task_added.notify_one();
            }
        }
    }

    async fn pop(&self) -> (Method, ListPosition) {
        loop {
            if let Some(task) = self.state.lock().tasks.pop_first() {
                return task;
            }
            self.task_added.notified().await;
        }
    }

    /// Ends a task that `pop` returned, and queues the shard again if there is a `next_method`.
    fn complete(&self, position: ListPosition, next_method: Option<Method>) {
        let mut state = self.state.lock();
        match next_method {
            Some(method) => _ = state.tasks.insert((method, position)),
            None => _ = state.pending.remove(&position),
        }
    }
}

impl Synchronizer {
    pub(super) async fn repair_shards(self: Arc<Self>) {
        let next_start = Mutex::new(Instant::now());
        let workers: FuturesUnordered<_> =
            (0..CONCURRENT_REPAIR_COUNT).map(|_| self.run_repair_worker(&next_start)).collect();
        workers.collect::<()>().await;
    }

    async fn run_repair_worker(&self, next_start: &Mutex<Instant>) {
        loop {
            let (method, position) = self.repairs.pop().await;
            self.load.defer(self.chain.parameters().slot_duration()).await;
            let next_method =
                self.repair(position, method, next_start).await.unwrap_or_else(|error| {
                    tracing::debug!(%error, ?position, "a repair failed; the sweep retries it");
                    None
                });
            self.repairs.complete(position, next_method);
        }
    }

    /// Pulls the shard of a guarantee that a standard peer announced. It is live traffic, not repair.
    pub(super) async fn pull_announced_shard(&self, guarantee: VerifiedGuarantee) {
        let position = ListPosition::from(&guarantee);
        if let Ok(Some(guarantee)) = self.find_missing(position).await
            && self.restore(guarantee, Method::Copy, TrafficClass::Shards).await.is_err()
        {
            self.repairs.extend([position]);
        }
    }

    /// Returns the method to try next, if `method` failed and another remains.
    async fn repair(
        &self,
        position: ListPosition,
        method: Method,
        next_start: &Mutex<Instant>,
    ) -> Result<Option<Method>, RequestError> {
        let Some(guarantee) = self.find_missing(position).await? else { return Ok(None) };
        let parameters = self.chain.parameters();
        let shard_count = if method == Method::Copy { 1 } else { parameters.recovery_threshold() };
        let (settings, validator_count) = (&self.settings, u32::from(parameters.validator_count));
        let shard_len = guarantee.get_commitment(parameters).get_shard_len();
        let transfer_time = get_transfer_time(shard_len, settings.repair_mbit.get());
        let requests_per_slot = settings
            .repair_requests_per_slot
            .map_or(NETWORK_REQUESTS_PER_SLOT / validator_count, NonZero::get);
        let cost =
            transfer_time.max(parameters.slot_duration() / requests_per_slot) * shard_count as u32;
        let start = {
            let mut next_start = next_start.lock();
            let start = Instant::now().max(*next_start);
            *next_start = start + cost;
            start
        };
        sleep_until(start).await;
        match (self.restore(guarantee, method, TrafficClass::Background).await, method) {
            (Err(RequestError(refusal)), Method::Copy) if refusal.reason == Reason::NotFound => {
                Ok(Some(Method::Reconstruct {
                    sampled_holder_count: self.sample_holders(position).await,
                }))
            }
            (result, _) => result.map(|()| None),
        }
    }

    /// Returns the guarantee at `position` if its shard is missing and should be held.
    async fn find_missing(
        &self,
        position: ListPosition,
    ) -> Result<Option<VerifiedGuarantee>, RequestError> {
        let catalog = self.custody.catalog.clone();
        let record =
            run_blocking(Pool::Short, move || catalog.find_record(position.report_hash)).await?;
        let guarantee = record
            .filter(|record| record.shard_index().is_none())
            .as_ref()
            .map(decode_guarantee)
            .transpose()?;
        Ok(guarantee.filter(|guarantee| {
            !guarantee.is_expired(self.chain.parameters(), self.chain.get_current_slot())
        }))
    }

    async fn restore(
        &self,
        guarantee: VerifiedGuarantee,
        method: Method,
        class: TrafficClass,
    ) -> Result<(), RequestError> {
        let own_index = self.chain.get_own_index().ok_or(Reason::NotAssigned)?;
        let shard_index = self.chain.parameters().get_shard_index(guarantee.core(), own_index);
        let options = FetchOptions { source: Source::Any, class, timeout: FETCH_TIMEOUT };
        let shard = match method {
            Method::Copy => self.recovery.copy_shard(&guarantee, shard_index, options).await,
            Method::Reconstruct { .. } => {
                self.recovery.reconstruct_shard(&guarantee, shard_index, options).await
            }
        };
        let arrival = Arrival::new(guarantee, Some(shard.map_err(|_| Reason::NotFound)?));
        self.custody.ingest.store(Origin::History, arrival).await.map(drop)
    }

    async fn sample_holders(&self, position: ListPosition) -> usize {
        let peers =
            self.peers.sample(&mut self.chain.create_rng("holders")).take(HOLDER_SAMPLE_SIZE);
        let queries = peers.map(|peer| async move {
            let message = Some(codec::encode(&position.report_hash));
            self.peers
                .query::<Assurance>(&peer, kind::GET_ASSURANCE, message, MAX_SMALL_MESSAGE_LEN)
                .await
        });
        join_all(queries).await.iter().flatten().count()
    }
}
