//! The order in which packages get a CPU.
//!
//! Refines that share a CPU all finish late, so each runs to completion. A guarantee needs two of
//! three validators, so all three must choose the same package next.

use std::cmp::Reverse;

use coreguard_protocol::{Slot, WorkPackageHash};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::timing::Timing;

pub struct CpuQueue {
    queue: watch::Sender<Queue>,
}

/// A package's request for one CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CpuClaim {
    pub anchor_slot: Slot,
    pub package_hash: WorkPackageHash,
    pub admission_instant: Instant,
}

impl CpuQueue {
    pub fn new(cpu_count: usize, timing: Timing) -> Self {
        Self { queue: watch::Sender::new(Queue::new(cpu_count, timing)) }
    }

    /// Waits for a CPU, and holds it until the guard is dropped or `max_cpu_turn` has passed.
    pub async fn acquire(&self, claim: CpuClaim) -> impl Drop + use<'_> {
        self.queue.send_modify(|queue| queue.waiting.push(claim));
        let guard = scopeguard::guard(&self.queue, move |sender| {
            sender.send_modify(|queue| queue.remove(claim))
        });
        let mut receiver = self.queue.subscribe();
        loop {
            self.queue.send_if_modified(|queue| queue.advance(Instant::now()));
            let Some(expiry) = receiver.borrow_and_update().get_timeout(claim) else {
                return guard;
            };
            let _ = timeout_at(expiry, receiver.changed()).await;
        }
    }

    /// Returns whether some CPU computes no package.
    pub fn has_spare_cpu(&self) -> bool {
        let queue = self.queue.borrow();
        queue.running.len() < queue.cpu_count
    }
}

struct Queue {
    cpu_count: usize,
    timing: Timing,
    waiting: Vec<CpuClaim>,
    /// With the end of each turn, in ascending order of that.
    running: Vec<(CpuClaim, Instant)>,
    was_last_turn_starved: bool,
}

impl Queue {
    fn new(cpu_count: usize, timing: Timing) -> Self {
        let (waiting, running) = Default::default();
        Self { cpu_count, timing, waiting, running, was_last_turn_starved: false }
    }

    /// Ends the expired turns and starts new ones. Returns whether any started.
    fn advance(&mut self, now: Instant) -> bool {
        self.running.retain(|&(_, end)| now < end);
        let previous_count = self.running.len();
        while self.running.len() < self.cpu_count
            && let Some(claim) = self.pop_next(now)
        {
            self.running.push((claim, now + self.timing.max_cpu_turn));
        }
        self.running.len() > previous_count
    }

    /// The newest anchor goes first, since a backlog has missed its slots already. A package that
    /// has waited for `max_cpu_wait` gets every second turn.
    fn pop_next(&mut self, now: Instant) -> Option<CpuClaim> {
        let claims = self.waiting.iter().zip(0..);
        let get_rank =
            |(claim, _): &(&CpuClaim, _)| (Reverse(claim.anchor_slot), claim.package_hash);
        let starved = (claims.clone())
            .filter(|(claim, _)| now >= claim.admission_instant + self.timing.max_cpu_wait)
            .max_by_key(get_rank)
            .filter(|_| !self.was_last_turn_starved);
        let (_, index) = starved.or(claims.min_by_key(get_rank))?;
        self.was_last_turn_starved = starved.is_some();
        Some(self.waiting.swap_remove(index))
    }

    /// Returns when the next turn expires, or `None` if `claim` is not waiting.
    fn get_timeout(&self, claim: CpuClaim) -> Option<Instant> {
        self.running.first().map(|&(_, end)| end).filter(|_| self.waiting.contains(&claim))
    }

    fn remove(&mut self, claim: CpuClaim) {
        self.waiting.retain(|&other| other != claim);
        self.running.retain(|&(other, _)| other != claim);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use coreguard_protocol::Parameters;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn get_timing() -> Timing {
        Timing::new(&Parameters::new(6, Duration::ZERO))
    }

    fn build_claim(anchor_slot: Slot, hash_byte: u8) -> CpuClaim {
        let package_hash = [hash_byte; 32].into();
        CpuClaim { anchor_slot, package_hash, admission_instant: Instant::now() }
    }

    /// Runs packages given as `(arrival_ms, anchor_slot, refine_seconds)`, whose hashes descend.
    /// Returns the second in which each starts.
    async fn list_starts(cpu_count: usize, packages: &[(u64, Slot, u32)]) -> Vec<u64> {
        let (queue, start) = (&CpuQueue::new(cpu_count, get_timing()), Instant::now());
        let run_package = async |(&(arrival_ms, anchor_slot, refine_seconds), hash_byte)| {
            sleep(Duration::from_millis(arrival_ms)).await;
            let _turn = queue.acquire(build_claim(anchor_slot, hash_byte)).await;
            let start_second = start.elapsed().as_secs();
            sleep(SECOND * refine_seconds).await;
            start_second
        };
        join_all(packages.iter().zip((0..u8::MAX).rev()).map(run_package)).await
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_packages_run_by_newest_anchor_and_then_by_hash() {
        let packages = [(0, 5, 1), (1, 3, 1), (2, 5, 1), (3, 5, 1)];
        assert_eq!(list_starts(1, &packages).await, [0, 3, 2, 1]);
        assert_eq!(list_starts(3, &packages).await, [0, 0, 0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn endless_refine_keeps_its_cpu_for_one_turn() {
        let turn_seconds = get_timing().max_cpu_turn.as_secs();
        assert_eq!(list_starts(1, &[(0, 5, 1_000), (1, 5, 1)]).await, [0, turn_seconds]);
    }

    #[tokio::test(start_paused = true)]
    async fn starved_packages_alternate_with_new_ones() {
        let mut packages = vec![(1, 0, 1), (1, 1, 1)];
        packages.extend((0..40).map(|index| (u64::from(index) * 500, 2 + index, 1)));
        let wait_seconds = get_timing().max_cpu_wait.as_secs();
        assert_eq!(list_starts(1, &packages).await[..2], [wait_seconds + 1, wait_seconds + 3]);
    }
}
