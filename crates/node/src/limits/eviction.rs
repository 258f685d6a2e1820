//! A memory budget that evicts its slowest holders when another request needs their memory.
//!
//! A limit per peer does not protect a budget from clients, because a key costs nothing.

use std::{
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
    protected_until: Instant,
}

impl Transfer {
    pub fn record_progress(&self, len: usize) {
        if let Some(Pace { held_len, protected_until }) = &mut *self.pace.lock() {
            let earned = MAX_MEMORY_TURNOVER_TIME.mul_f64(len as f64 / (*held_len).max(1) as f64);
            *protected_until =
                (*protected_until + earned).min(Instant::now() + earned.max(GRACE_PERIOD));
        }
    }

    /// Returns how many bytes the transfer is behind its [`Pace`].
    fn get_deficit(&self) -> usize {
        let pace = self.pace.lock();
        pace.as_ref().filter(|_| !self.eviction.is_cancelled()).map_or(0, |pace| {
            let delay = pace.protected_until.elapsed();
            (pace.held_len as f64 * delay.div_duration_f64(MAX_MEMORY_TURNOVER_TIME)) as usize
        })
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
        *transfer.pace.lock() =
            Some(Pace { held_len: len, protected_until: Instant::now() + GRACE_PERIOD });
        let holder = Arc::new(Holder { len, transfer: transfer.clone() });
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.strong_count() > 0);
        holders.push(Arc::downgrade(&holder));
        EvictablePermit { _holder: holder, _memory: memory }
    }

    /// Evicts the holders with the largest deficits, until those have `len` bytes in total.
    fn evict_slowest(&self, mut len: usize) {
        let holders = self.holders.lock();
        while len > 0
            && let Some(holder) = holders
                .iter()
                .filter_map(Weak::upgrade)
                .max_by_key(|holder| holder.transfer.get_deficit())
            && holder.transfer.get_deficit() > 0
        {
            holder.transfer.eviction.cancel();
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
