//! Bounds the threads, memory and bandwidth that reads take, and shares them between peers.

use std::{sync::Arc, time::Duration};

use coreguard_network::get_transfer_time;
use coreguard_protocol::{PeerId, Reason, Refusal};
use coreguard_runtime::{Pool, RateLimiter, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    limits::{EvictablePermit, EvictingBudget, MemoryBudget, PerPeerMutex, Transfer},
    timing::{MAX_READ_QUEUE_TIME, READ_RETRY_DELAY},
};

/// The replies of one lane that are being built or sent, for validators and again for clients.
const LANE_MEMORY_BYTES: usize = 128 << 20;
/// One peer's part of that. It fits the largest reply.
const PEER_MEMORY_BYTES: usize = 16 << 20;
/// Shorter replies are not counted, so peers that read large ones slowly cannot block them.
const MIN_COUNTED_REPLY_LEN: usize = 64 << 10;
/// Replies from the cache get one part in this many of the uplink in the long run.
const CACHE_RATE_DIVISOR: u32 = 2;

/// The resources of one class of reads.
pub struct Lane {
    threads: Arc<Semaphore>,
    /// Keeps the jobs of clients, however many keys they have, out of the queue of `threads`.
    client_jobs: Semaphore,
    validator_memory: EvictingBudget,
    client_memory: EvictingBudget,
    peer_mutex: PerPeerMutex,
    link_mbit: u32,
    cache_rate: Mutex<RateLimiter>,
}

/// One request's access to its [`Lane`].
pub struct Quota<'a> {
    lane: &'a Lane,
    peer: PeerId,
    is_validator: bool,
    transfer: Arc<Transfer>,
    memory: Option<EvictablePermit>,
}

impl Lane {
    pub fn new(thread_count: usize, link_mbit: u32, max_cache_backlog: Duration) -> Self {
        let create_budget = |eviction_delay| {
            EvictingBudget::new(
                MemoryBudget::new(LANE_MEMORY_BYTES, PEER_MEMORY_BYTES),
                eviction_delay,
            )
        };
        Self {
            threads: Arc::new(Semaphore::new(thread_count)),
            client_jobs: Semaphore::new(thread_count),
            validator_memory: create_budget(Duration::ZERO),
            // An eviction wastes a partial reply, so a burst of readers first gets time to pass.
            client_memory: create_budget(MAX_READ_QUEUE_TIME / 2),
            peer_mutex: PerPeerMutex::default(),
            link_mbit,
            cache_rate: Mutex::new(RateLimiter::new(max_cache_backlog)),
        }
    }

    pub fn enter(&self, peer: PeerId, is_validator: bool, transfer: Arc<Transfer>) -> Quota<'_> {
        Quota { lane: self, peer, is_validator, transfer, memory: None }
    }
}

impl Quota<'_> {
    /// Runs `job` off the executor, after at most one job of each other peer.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let run = async || {
            let _client_job = match self.is_validator {
                true => None,
                false => Some(self.lane.client_jobs.acquire().await),
            };
            // The job holds the permit, because it outlasts a cancelled handler.
            let thread = self.lane.threads.clone().acquire_owned().await;
            run_blocking(Pool::Short, move || (job(), thread)).await.0
        };
        self.lane.peer_mutex.run(self.peer, run).await
    }

    /// Holds the memory for a reply of `len` bytes, in place of the previous reservation. It waits
    /// for the peer's own earlier replies, but not for those of other peers.
    pub async fn reserve_memory(&mut self, len: usize) -> Result<(), Refusal> {
        self.memory = None;
        if len >= MIN_COUNTED_REPLY_LEN {
            let permit =
                self.get_budget().acquire_unless_full(self.peer, len, &self.transfer).await;
            self.memory = Some(permit.ok_or(Reason::Overloaded.retry_after(READ_RETRY_DELAY))?);
        }
        Ok(())
    }

    /// As [`Self::reserve_memory`], but waits in line and evicts slow readers. It is for a reader
    /// that has no other source.
    pub async fn queue_for_memory(&mut self, len: usize) -> Result<(), Refusal> {
        self.memory = None;
        if len >= MIN_COUNTED_REPLY_LEN {
            let permit = timeout(
                MAX_READ_QUEUE_TIME,
                self.get_budget().acquire(self.peer, len, &self.transfer),
            )
            .await;
            self.memory = Some(permit.map_err(|_| Reason::Overloaded)?);
        }
        Ok(())
    }

    fn get_budget(&self) -> &EvictingBudget {
        if self.is_validator { &self.lane.validator_memory } else { &self.lane.client_memory }
    }

    /// Counts `len` bytes from the cache, or refuses them if the backlog exceeds `max_cache_backlog`.
    /// The reader then turns to the shards, whose load falls on all validators instead of three.
    pub fn admit_cached_reply(&self, len: usize) -> Result<(), Refusal> {
        let cost = get_transfer_time(len, self.lane.link_mbit) * CACHE_RATE_DIVISOR;
        let result = self.lane.cache_rate.lock().try_charge(Instant::now(), cost);
        result.map_err(|delay| Reason::Overloaded.retry_after(delay))
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    const MAX_BACKLOG: Duration = Duration::from_millis(500);

    fn create_quota(lane: &Lane, id: u8) -> Quota<'_> {
        lane.enter(PeerId([id; 32].into()), false, Arc::default())
    }

    #[tokio::test]
    async fn a_peer_with_many_jobs_delays_another_by_one() {
        let lane = Lane::new(1, 500, MAX_BACKLOG);
        let order = Arc::new(Mutex::new(Vec::new()));
        let all_queued = lane.threads.acquire().await;
        let jobs = [1, 1, 1, 1, 2].map(async |id| {
            let order = order.clone();
            create_quota(&lane, id).run_job(move || order.lock().push(id)).await;
        });
        tokio::join!(biased; join_all(jobs), async { drop(all_queued) });
        assert_eq!(*order.lock(), [1, 2, 1, 1, 1]);
    }

    #[tokio::test]
    async fn large_replies_are_limited_per_peer_and_in_total() {
        let lane = Lane::new(1, 500, MAX_BACKLOG);
        let mut quotas: Vec<_> = (0..8).map(|id| create_quota(&lane, id)).collect();
        for quota in &mut quotas {
            quota.reserve_memory(PEER_MEMORY_BYTES).await.unwrap();
        }
        let (mut same_peer, mut other_peer) = (create_quota(&lane, 0), create_quota(&lane, 8));
        assert_eq!(same_peer.reserve_memory(1 << 20).now_or_never(), None);
        assert_eq!(
            other_peer.reserve_memory(1 << 20).await.unwrap_err().reason,
            Reason::Overloaded
        );
        assert_eq!(other_peer.reserve_memory(40_000).await, Ok(()));
        quotas.pop();
        assert_eq!(other_peer.reserve_memory(1 << 20).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hundred_readers_get_small_cached_replies_but_not_large_ones() {
        let lane = Lane::new(1, 500, MAX_BACKLOG);
        let count_admitted = |len| {
            (0..100).filter(|&id| create_quota(&lane, id).admit_cached_reply(len).is_ok()).count()
        };
        assert_eq!(count_admitted(40_000), 100);
        assert_eq!(count_admitted(1_000_000), 12);
        let refusal = create_quota(&lane, 0).admit_cached_reply(1).unwrap_err();
        tokio::time::sleep(Duration::from_millis(refusal.retry_after_ms.into())).await;
        assert_eq!(count_admitted(1_000_000), 1);
    }
}
