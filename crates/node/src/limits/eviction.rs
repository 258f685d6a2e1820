//! A memory budget that evicts its slowest holders when another request needs their memory.
//!
//! A limit per peer does not protect a budget from clients, because a key costs nothing.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use coreguard_protocol::PeerId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{MemoryBudget, MemoryPermit};

/// A holder that transfers as many bytes as it holds in each such period is not evicted.
const MAX_MEMORY_TURNOVER_TIME: Duration = Duration::from_secs(30);
/// A younger holder may not have had the round trips to show progress.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);
const EVICTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The progress of one request, and the signal that it must end.
#[derive(Default)]
pub struct Transfer {
    transferred_len: AtomicUsize,
    eviction: CancellationToken,
}

impl Transfer {
    pub fn record_progress(&self, len: usize) {
        self.transferred_len.fetch_add(len, Ordering::Relaxed);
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
    acquired_at: Instant,
    transfer: Arc<Transfer>,
}

impl Holder {
    /// Returns how many bytes the transfer is behind the rate that protects it from eviction.
    fn get_deficit(&self) -> usize {
        let age = self.acquired_at.elapsed();
        if age < MIN_EVICTION_AGE || self.transfer.eviction.is_cancelled() {
            return 0;
        }
        let expected_len = self.len as f64 * age.div_duration_f64(MAX_MEMORY_TURNOVER_TIME);
        (expected_len as usize)
            .saturating_sub(self.transfer.transferred_len.load(Ordering::Relaxed))
    }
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
        transfer.transferred_len.store(0, Ordering::Relaxed);
        let holder =
            Arc::new(Holder { len, acquired_at: Instant::now(), transfer: transfer.clone() });
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.strong_count() > 0);
        holders.push(Arc::downgrade(&holder));
        EvictablePermit { _holder: holder, _memory: memory }
    }

    /// Evicts the holders with the largest deficits, until those have `len` bytes in total.
    fn evict_slowest(&self, mut len: usize) {
        let holders = self.holders.lock();
        while len > 0
            && let Some(holder) =
                holders.iter().filter_map(Weak::upgrade).max_by_key(|holder| holder.get_deficit())
            && holder.get_deficit() > 0
        {
            holder.transfer.eviction.cancel();
            len = len.saturating_sub(holder.len);
        }
    }
}
