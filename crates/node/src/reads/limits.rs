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
    limits::{MemoryBudget, MemoryPermit, PeerTurns},
    timing::{MAX_READ_QUEUE_TIME, READ_RETRY_DELAY},
};

/// The replies of one lane that are being built or sent.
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
    memory: MemoryBudget,
    turns: PeerTurns,
    link_mbit: u32,
    cache_rate: Mutex<RateLimiter>,
}

/// One request's access to its [`Lane`].
pub struct Quota<'a> {
    lane: &'a Lane,
    peer: PeerId,
    memory: Option<MemoryPermit>,
}

impl Lane {
    pub fn new(thread_count: usize, link_mbit: u32, max_cache_backlog: Duration) -> Self {
        Self {
            threads: Arc::new(Semaphore::new(thread_count)),
            memory: MemoryBudget::new(LANE_MEMORY_BYTES, PEER_MEMORY_BYTES),
            turns: PeerTurns::default(),
            link_mbit,
            cache_rate: Mutex::new(RateLimiter::new(max_cache_backlog)),
        }
    }

    pub fn enter(&self, peer: PeerId) -> Quota<'_> {
        Quota { lane: self, peer, memory: None }
    }
}

impl Quota<'_> {
    /// Runs `job` off the executor, after at most one job of each other peer.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let run = async || {
            // The job holds the permit, because it outlasts a cancelled handler.
            let thread = self.lane.threads.clone().acquire_owned().await;
            run_blocking(Pool::Short, move || (job(), thread)).await.0
        };
        self.lane.turns.run(self.peer, run).await
    }

    /// Holds the memory for a reply of `len` bytes, in place of the previous reservation. It waits
    /// for the peer's own earlier replies, but not for those of other peers.
    pub async fn reserve_memory(&mut self, len: usize) -> Result<(), Refusal> {
        self.memory = None;
        if len >= MIN_COUNTED_REPLY_LEN {
            let permit = self.lane.memory.acquire_unless_full(self.peer, len).await;
            self.memory = Some(permit.ok_or(Reason::Overloaded.retry_after(READ_RETRY_DELAY))?);
        }
        Ok(())
    }

    /// As [`Self::reserve_memory`], but waits in line, for a reader that has no other source.
    pub async fn queue_for_memory(&mut self, len: usize) -> Result<(), Refusal> {
        self.memory = None;
        if len >= MIN_COUNTED_REPLY_LEN {
            let permit =
                timeout(MAX_READ_QUEUE_TIME, self.lane.memory.acquire(self.peer, len)).await;
            self.memory = Some(permit.map_err(|_| Reason::Overloaded)?);
        }
        Ok(())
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

    fn get_peer(id: u8) -> PeerId {
        PeerId([id; 32].into())
    }

    #[tokio::test]
    async fn a_peer_with_many_jobs_delays_another_by_one() {
        let lane = Lane::new(1, 500, MAX_BACKLOG);
        let order = Arc::new(Mutex::new(Vec::new()));
        let all_queued = lane.threads.acquire().await;
        let jobs = [1, 1, 1, 1, 2].map(async |id| {
            let order = order.clone();
            lane.enter(get_peer(id)).run_job(move || order.lock().push(id)).await;
        });
        tokio::join!(biased; join_all(jobs), async { drop(all_queued) });
        assert_eq!(*order.lock(), [1, 2, 1, 1, 1]);
    }

    #[tokio::test]
    async fn large_replies_are_limited_per_peer_and_in_total() {
        let lane = Lane::new(1, 500, MAX_BACKLOG);
        let mut quotas: Vec<_> = (0..8).map(|id| lane.enter(get_peer(id))).collect();
        for quota in &mut quotas {
            quota.reserve_memory(PEER_MEMORY_BYTES).await.unwrap();
        }
        let (mut same_peer, mut other_peer) = (lane.enter(get_peer(0)), lane.enter(get_peer(8)));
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
            (0..100).filter(|&id| lane.enter(get_peer(id)).admit_cached_reply(len).is_ok()).count()
        };
        assert_eq!(count_admitted(40_000), 100);
        assert_eq!(count_admitted(1_000_000), 12);
        let refusal = lane.enter(get_peer(0)).admit_cached_reply(1).unwrap_err();
        tokio::time::sleep(Duration::from_millis(refusal.retry_after_ms.into())).await;
        assert_eq!(count_admitted(1_000_000), 1);
    }
}
