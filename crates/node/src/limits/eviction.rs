//! A memory budget that evicts its slowest holders when another request needs their memory.
//!
//! A limit per peer does not protect a budget from clients, because a key costs nothing.

use std::{
    cmp::Reverse,
    sync::{Arc, Weak},
    time::Duration,
};

use coreguard_protocol::PeerId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{MemoryBudget, MemoryPermit};

/// A holder that transfers as many bytes as it holds in each such period is not evicted.
const MAX_MEMORY_TURNOVER_TIME: Duration = Duration::from_secs(30);
/// How long a new holder is safe from eviction, because it needs round trips to show progress. A
/// burst earns no longer, or a holder could transfer most of its bytes at once and then stall.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const EVICTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The progress of one request, and the signal that it must end.
#[derive(Default)]
pub struct Transfer {
    pace: Mutex<Option<Pace>>,
    eviction: CancellationToken,
}

/// Compares a transfer with the rate that protects its `held_len` bytes from eviction.
struct Pace {
    held_len: usize,
    transferred_len: usize,
    protected_until: Instant,
}

impl Transfer {
    pub fn record_progress(&self, len: usize) {
        if let Some(Pace { held_len, transferred_len, protected_until }) = &mut *self.pace.lock() {
            *transferred_len += len;
            let earned = MAX_MEMORY_TURNOVER_TIME.mul_f64(len as f64 / (*held_len).max(1) as f64);
            *protected_until =
                (*protected_until + earned).min(Instant::now() + earned.max(GRACE_PERIOD));
        }
    }

    /// Returns the bytes that an eviction would waste, if the transfer is behind its [`Pace`].
    fn get_eviction_cost(&self) -> Option<usize> {
        let pace = self.pace.lock();
        let pace = pace.as_ref().filter(|pace| pace.protected_until < Instant::now())?;
        (!self.eviction.is_cancelled()).then_some(pace.transferred_len)
    }

    /// Returns the bytes that were transferred since the request got its memory.
    pub fn get_transferred_len(&self) -> usize {
        self.pace.lock().as_ref().map_or(0, |pace| pace.transferred_len)
    }

    /// Makes the request end as `Overloaded`.
    pub fn evict(&self) {
        self.eviction.cancel();
    }

    /// Returns when the request must drop its [`EvictablePermit`].
    pub async fn wait_for_eviction(&self) {
        self.eviction.cancelled().await;
    }
}

pub struct EvictingBudget {
    memory: MemoryBudget,
    /// How long a request waits for other peers before it evicts any.
    eviction_delay: Duration,
    /// Only the first waiter scans `holders`, however many wait.
    eviction_turn: tokio::sync::Mutex<()>,
    holders: Mutex<Vec<Weak<Holder>>>,
}

/// Bytes taken from an [`EvictingBudget`] and returned on drop.
#[must_use]
pub struct EvictablePermit {
    _holder: Arc<Holder>,
    _memory: MemoryPermit,
}

struct Holder {
    len: usize,
    transfer: Arc<Transfer>,
}

impl EvictingBudget {
    pub fn new(memory: MemoryBudget, eviction_delay: Duration) -> Self {
        Self {
            memory,
            eviction_delay,
            eviction_turn: Default::default(),
            holders: Mutex::default(),
        }
    }

    /// Waits for `len` bytes, and evicts slow holders if the total lacks them.
    pub async fn acquire(
        &self,
        peer: PeerId,
        len: usize,
        transfer: &Arc<Transfer>,
    ) -> EvictablePermit {
        let evict = async {
            sleep(self.eviction_delay).await;
            let _turn = self.eviction_turn.lock().await;
            loop {
                self.evict_slowest(len);
                sleep(EVICTION_CHECK_INTERVAL).await;
            }
        };
        self.register_holder(self.memory.acquire_during(peer, len, evict).await, len, transfer)
    }

    /// See [`MemoryBudget::acquire_unless_full`].
    pub async fn acquire_unless_full(
        &self,
        peer: PeerId,
        len: usize,
        transfer: &Arc<Transfer>,
    ) -> Option<EvictablePermit> {
        Some(self.register_holder(self.memory.acquire_unless_full(peer, len).await?, len, transfer))
    }

    fn register_holder(
        &self,
        memory: MemoryPermit,
        len: usize,
        transfer: &Arc<Transfer>,
    ) -> EvictablePermit {
        let protected_until = Instant::now() + GRACE_PERIOD;
        *transfer.pace.lock() = Some(Pace { held_len: len, transferred_len: 0, protected_until });
        let holder = Arc::new(Holder { len, transfer: transfer.clone() });
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.strong_count() > 0);
        holders.push(Arc::downgrade(&holder));
        EvictablePermit { _holder: holder, _memory: memory }
    }

    /// Evicts slow holders until those have `len` bytes in total. The least advanced go first: an
    /// evicted transfer starts again, so slow peers would otherwise keep each other from finishing.
    fn evict_slowest(&self, mut len: usize) {
        let holders = Vec::from_iter(self.holders.lock().iter().filter_map(Weak::upgrade));
        let get_cost =
            |holder: &Arc<Holder>| Some((holder.transfer.get_eviction_cost()?, holder.clone()));
        let mut candidates = Vec::from_iter(holders.iter().filter_map(get_cost));
        candidates.sort_by_key(|(cost, holder)| (*cost, Reverse(holder.len)));
        for (_, holder) in candidates {
            if len == 0 {
                break;
            }
            holder.transfer.evict();
            len = len.saturating_sub(holder.len);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LEN: usize = 30 << 20;

    /// Returns whether a holder is evicted after it has transferred `lens`, one per second.
    async fn is_evicted_after(lens: &[usize]) -> bool {
        let budget = EvictingBudget::new(MemoryBudget::new(LEN, LEN), Duration::ZERO);
        let transfer = Arc::default();
        let _permit = budget.acquire(PeerId([0; 32].into()), LEN, &transfer).await;
        for &len in lens {
            transfer.record_progress(len);
            sleep(Duration::from_secs(1)).await;
        }
        budget.evict_slowest(1);
        transfer.wait_for_eviction().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn steady_progress_protects_a_holder_but_an_earlier_burst_does_not() {
        assert!(!is_evicted_after(&[1 << 20; 10]).await);
        assert!(is_evicted_after(&[LEN - 1, 0, 0]).await);
    }
}
