//! Detects a shortage of CPU time from late timers, and a stalled disk from long commits.
//!
//! Without it overload sustains itself: late replies look like failures, and failures cause
//! retries. An overloaded node leads one package at a time, lengthens its timeouts and defers
//! repair. `journal/overload.md` has the run that showed the need.

use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// A healthy executor is late by a millisecond or two, even beside a refine on the same CPU.
const OVERLOAD_LAG: Duration = Duration::from_millis(30);
/// One long pause, such as a stopped process, must not count as lasting overload.
const MAX_SAMPLED_LAG: Duration = Duration::from_millis(100);
/// A sample during a commit older than this counts as the longest lag.
const STALLED_COMMIT_AGE: Duration = Duration::from_secs(1);
/// The moving average forgets a sample after about this many.
const SMOOTHING: u32 = 4;
const OVERLOAD_SLOWDOWN: u32 = 4;
/// Background work stays deferred for this many samples after an overload, so that the backlog of
/// packages gets the first spare time.
const RECOVERY_SAMPLE_COUNT: u32 = 25;

#[derive(Default)]
pub struct LoadMonitor {
    /// Above [`RECOVERY_SAMPLE_COUNT`] while overloaded; afterwards it counts down to zero.
    remaining_sample_count: AtomicU32,
    commit_start: Mutex<Option<Instant>>,
}

impl LoadMonitor {
    pub async fn run(&self) {
        let mut mean_lag = Duration::ZERO;
        loop {
            let deadline = Instant::now() + SAMPLE_INTERVAL;
            sleep_until(deadline).await;
            let is_stalled =
                self.commit_start.lock().is_some_and(|start| start.elapsed() > STALLED_COMMIT_AGE);
            let lag =
                if is_stalled { MAX_SAMPLED_LAG } else { deadline.elapsed().min(MAX_SAMPLED_LAG) };
            mean_lag = (mean_lag * (SMOOTHING - 1) + lag) / SMOOTHING;
            // The lower threshold keeps the state from flapping.
            let threshold = if self.is_overloaded() { OVERLOAD_LAG / 2 } else { OVERLOAD_LAG };
            let count = match mean_lag > threshold {
                true => RECOVERY_SAMPLE_COUNT + 1,
                false => self.get_remaining_sample_count().saturating_sub(1),
            };
            self.remaining_sample_count.store(count, Ordering::Relaxed);
        }
    }

    /// Runs one of the assurer's commits, which never overlap.
    pub async fn monitor_commit<T>(&self, commit: impl Future<Output = T>) -> T {
        *self.commit_start.lock() = Some(Instant::now());
        let output = commit.await;
        *self.commit_start.lock() = None;
        output
    }

    pub fn is_overloaded(&self) -> bool {
        self.get_remaining_sample_count() > RECOVERY_SAMPLE_COUNT
    }

    fn get_remaining_sample_count(&self) -> u32 {
        self.remaining_sample_count.load(Ordering::Relaxed)
    }

    /// Returns `duration`, or a multiple of it under overload.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        if self.is_overloaded() { duration * OVERLOAD_SLOWDOWN } else { duration }
    }

    /// Delays background work until well after an overload, but for no longer than `limit`.
    pub async fn defer(&self, limit: Duration) {
        let deadline = Instant::now() + limit;
        while self.get_remaining_sample_count() > 0 && Instant::now() < deadline {
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{task::yield_now, time::advance};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repeated_lag_is_overload_and_one_pause_is_not() {
        let monitor = Arc::new(LoadMonitor::default());
        tokio::spawn({
            let monitor = monitor.clone();
            async move { monitor.run().await }
        });
        let sample = async |lag: Duration| {
            yield_now().await;
            advance(SAMPLE_INTERVAL + lag).await;
            yield_now().await;
            monitor.is_overloaded()
        };
        assert!(!sample(Duration::from_secs(60)).await);
        assert!(sample(MAX_SAMPLED_LAG).await);
        let start = Instant::now();
        monitor.defer(Duration::from_secs(60)).await;
        assert!(!monitor.is_overloaded());
        assert!(
            (SAMPLE_INTERVAL * RECOVERY_SAMPLE_COUNT..Duration::from_secs(60))
                .contains(&start.elapsed())
        );
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_commit_is_overload_and_a_series_of_slow_ones_is_not() {
        let monitor = LoadMonitor::default();
        let commits = async {
            for _ in 0..10 {
                monitor.monitor_commit(sleep(STALLED_COMMIT_AGE)).await;
                assert!(!monitor.is_overloaded());
            }
            monitor.monitor_commit(sleep(3 * STALLED_COMMIT_AGE)).await;
            assert!(monitor.is_overloaded());
        };
        tokio::select! { biased; () = commits => {}, () = monitor.run() => {} }
    }
}
