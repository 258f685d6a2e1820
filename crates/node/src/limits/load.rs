//! Measures the node's queueing delay, from late timers, long commits and slow replies, and derives
//! limits from it.
//!
//! As the delay grows, background work slows down first. Timeouts then lengthen, and a lead admits
//! fewer packages at a time. No limit has a threshold at which all validators would change their
//! behavior together. `journal/overload.md` has the measurements.

use std::time::Duration;

use coreguard_protocol::Parameters;
use coreguard_runtime::get_approximate_deadline;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Urgency, reply_delay::ReplyDelay, retry::RetryBudget};
use crate::timing::{
    BACKLOG_DELAY, COMMIT_TIME_PER_DELAY, HEALTHY_COMMIT_TIME, HEALTHY_LAG, LAG_SAMPLE_INTERVAL,
    MAX_SAMPLED_LAG, OVERLOAD_DELAY, RETRY_COST_DELAY, STALLED_COMMIT_AGE, Timing,
};

/// The moving average forgets a sample after about this many.
const SMOOTHING: u32 = 4;
/// As `SMOOTHING`, for the delay that paces background work: about 13 s.
const BACKGROUND_SMOOTHING: u32 = 32;
/// Background requests start this many queueing delays apart: 12 in 6 s at `OVERLOAD_DELAY`.
const BACKGROUND_INTERVAL_FACTOR: u32 = 20;
/// A step of repair takes about 10 ms of CPU time, so it keeps 4% of a CPU however long the delay is.
const MAX_REPAIR_INTERVAL: Duration = Duration::from_millis(250);

pub struct LoadMonitor {
    retries: RetryBudget,
    mean_lag: Mutex<Duration>,
    /// The moving average of the queueing delay, over `BACKGROUND_SMOOTHING` samples.
    long_term_delay: Mutex<Duration>,
    commit_start: Mutex<Option<Instant>>,
    /// The end of the last commit, and its duration.
    last_commit: Mutex<Option<(Instant, Duration)>>,
    pub replies: ReplyDelay,
    /// Relays mean that validators share CPUs, so that late timers are everybody's queue.
    uses_relays: Mutex<Option<bool>>,
    background_queue: tokio::sync::Mutex<()>,
    /// Admits one poll or scan at a time to `background_queue`.
    poll_queue: tokio::sync::Mutex<()>,
}

impl LoadMonitor {
    pub fn new(parameters: &Parameters) -> Self {
        let (mean_lag, commit_start, last_commit, background_queue, poll_queue) =
            Default::default();
        Self {
            retries: RetryBudget::new(parameters),
            mean_lag,
            long_term_delay: Mutex::default(),
            commit_start,
            last_commit,
            replies: ReplyDelay::new(Timing::new(parameters)),
            uses_relays: Mutex::new(None),
            background_queue,
            poll_queue,
        }
    }

    pub async fn run(&self) {
        loop {
            let deadline = get_approximate_deadline(LAG_SAMPLE_INTERVAL);
            sleep_until(deadline).await;
            let is_stalled = self.is_commit_stalled();
            let lag =
                if is_stalled { MAX_SAMPLED_LAG } else { deadline.elapsed().min(MAX_SAMPLED_LAG) };
            add_sample(&self.mean_lag, lag, SMOOTHING);
            add_sample(&self.long_term_delay, self.get_queueing_delay(), BACKGROUND_SMOOTHING);
        }
    }

    fn is_commit_stalled(&self) -> bool {
        self.commit_start.lock().is_some_and(|start| start.elapsed() > STALLED_COMMIT_AGE)
    }

    /// Records whether the latest scatter of small shards uses relays.
    pub fn set_uses_relays(&self, uses_relays: bool) {
        *self.uses_relays.lock() = Some(uses_relays);
    }

    /// Returns whether the assurers' answers show that late timers are no queue. A hypervisor delays
    /// the wake-ups of a machine that is half idle. See `journal/timer-lag.md`.
    pub fn are_assurers_prompt(&self) -> bool {
        *self.uses_relays.lock() == Some(false)
            && self.replies.get_delay() < BACKLOG_DELAY
            && !self.is_commit_stalled()
    }

    /// Runs one of the assurer's commits, which never overlap.
    pub async fn monitor_commit<T>(&self, commit: impl Future<Output = T>) -> T {
        let start = Instant::now();
        *self.commit_start.lock() = Some(start);
        let output = commit.await;
        *self.commit_start.lock() = None;
        *self.last_commit.lock() = Some((Instant::now(), start.elapsed()));
        output
    }

    /// Returns how much longer a ready task waits than on a healthy node, here or at the assurers.
    pub fn get_queueing_delay(&self) -> Duration {
        self.get_local_delay().max(self.replies.get_delay())
    }

    /// Returns the mean of [`Self::get_queueing_delay`] over about 13 s.
    pub fn get_long_term_delay(&self) -> Duration {
        *self.long_term_delay.lock()
    }

    fn get_local_delay(&self) -> Duration {
        self.mean_lag.lock().saturating_sub(HEALTHY_LAG)
    }

    /// Returns whether this machine is overloaded. Slow relays must not make every validator unready.
    pub fn is_overloaded(&self) -> bool {
        self.get_local_delay() >= OVERLOAD_DELAY
    }

    /// Returns the delay to which work that can wait yields. A live shard waits for several commits,
    /// so slow ones count although timers are punctual.
    fn get_background_delay(&self) -> Duration {
        let recent_commit =
            self.last_commit.lock().filter(|(end, _)| end.elapsed() < STALLED_COMMIT_AGE);
        let commit_time = recent_commit.map_or(Duration::ZERO, |(_, duration)| duration);
        let excess_time = commit_time.min(STALLED_COMMIT_AGE).saturating_sub(HEALTHY_COMMIT_TIME);
        self.get_queueing_delay().max(excess_time / COMMIT_TIME_PER_DELAY)
    }

    /// Returns whether a lead may start a package beside `package_count` others.
    pub fn has_capacity(&self, package_count: usize) -> bool {
        self.get_queueing_delay() * (package_count as u32) < OVERLOAD_DELAY
    }

    /// Returns whether work that can wait, such as a late package, would delay no other.
    pub fn has_spare_capacity(&self) -> bool {
        self.get_background_delay() < BACKLOG_DELAY
    }

    /// Lengthens a timeout or a batching interval in proportion to the queueing delay.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        duration + duration.mul_f64(self.get_queueing_delay().div_duration_f64(OVERLOAD_DELAY))
    }

    /// Charges the repetition of `count` shards or requests, unless the retry budget is too low.
    pub fn try_retry(&self, count: usize, urgency: Urgency) -> bool {
        self.retries.try_withdraw(count * self.get_retry_cost(), urgency)
    }

    /// Returns what the retry budget charges for one shard or request.
    fn get_retry_cost(&self) -> usize {
        1 + self.get_queueing_delay().div_duration_f64(RETRY_COST_DELAY) as usize
    }

    /// Refills the retry budget.
    pub fn record_successes(&self, count: usize) {
        self.retries.deposit(count);
    }

    /// Returns the time between two background requests.
    fn get_background_interval(&self) -> Duration {
        // After an overload all validators have a backlog, and together it would cause the next.
        let past_delay = self.long_term_delay.lock().saturating_sub(BACKLOG_DELAY);
        self.get_background_delay().max(past_delay) * BACKGROUND_INTERVAL_FACTOR
    }

    /// Precedes `step_count` steps of the work that restores certified packages. It takes no turns with
    /// other background work, so only a fixed number of callers may use it.
    pub async fn pace_repair(&self, step_count: usize) {
        for _ in 0..step_count {
            match self.get_background_interval() {
                Duration::ZERO => return,
                interval => sleep(interval.min(MAX_REPAIR_INTERVAL)).await,
            }
        }
    }

    /// Precedes background work that costs as much as `request_count` small requests. Callers
    /// take turns for each of those, so none starves.
    pub async fn pace_background(&self, request_count: usize) {
        for _ in 0..request_count {
            let _turn = self.background_queue.lock().await;
            match self.get_background_interval() {
                Duration::ZERO => return,
                interval => sleep(interval).await,
            }
        }
    }

    /// As [`Self::pace_background`], for work that restores no shard. However many of its requests
    /// wait, they together get the turns of one caller.
    pub async fn pace_poll(&self, request_count: usize) {
        for _ in 0..request_count {
            let _turn = self.poll_queue.lock().await;
            self.pace_background(1).await;
        }
    }
}

fn add_sample(mean: &Mutex<Duration>, sample: Duration, smoothing: u32) {
    let mut mean = mean.lock();
    *mean = (*mean * (smoothing - 1) + sample) / smoothing;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::future::join_all;
    use tokio::{task::yield_now, time::advance};

    use super::*;

    fn start_monitor() -> Arc<LoadMonitor> {
        let monitor = Arc::new(LoadMonitor::new(&Parameters::new(6, Duration::ZERO)));
        let task_monitor = monitor.clone();
        tokio::spawn(async move { task_monitor.run().await });
        monitor
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_lag_is_overload_and_one_pause_is_not() {
        let monitor = start_monitor();
        let sample = async |lag: Duration| {
            yield_now().await;
            advance(LAG_SAMPLE_INTERVAL + lag).await;
            yield_now().await;
            monitor.has_capacity(1)
        };
        assert!(sample(Duration::from_secs(60)).await);
        assert!(!sample(MAX_SAMPLED_LAG).await);
        assert!(monitor.has_capacity(0));
        assert!(!monitor.try_retry(500, Urgency::Critical));
        sleep(12 * LAG_SAMPLE_INTERVAL).await;
        assert_eq!(monitor.get_queueing_delay(), Duration::ZERO);
        assert!(monitor.try_retry(500, Urgency::Critical));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_commit_is_overload_and_a_series_of_slow_ones_is_not() {
        let monitor = start_monitor();
        for _ in 0..10 {
            monitor.monitor_commit(sleep(STALLED_COMMIT_AGE)).await;
            assert!(monitor.has_capacity(1));
        }
        monitor.monitor_commit(sleep(3 * STALLED_COMMIT_AGE)).await;
        assert!(!monitor.has_capacity(1));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_commit_delays_only_work_that_can_wait() {
        let monitor = start_monitor();
        monitor.monitor_commit(sleep(HEALTHY_COMMIT_TIME)).await;
        assert!(monitor.has_spare_capacity());
        monitor.monitor_commit(sleep(Duration::from_millis(750))).await;
        assert!(!monitor.has_spare_capacity() && monitor.has_capacity(4));
        let start = Instant::now();
        monitor.pace_background(100).await;
        // Without further commits, it stops yielding after two turns.
        assert_eq!(start.elapsed().as_millis(), 1_200);
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_polls_leave_every_second_turn_to_repair() {
        let monitor = LoadMonitor::new(&Parameters::new(6, Duration::ZERO));
        *monitor.mean_lag.lock() = HEALTHY_LAG + Duration::from_millis(5);
        let start = Instant::now();
        let polls = join_all((0..32).map(|_| monitor.pace_poll(10)));
        let repair = async {
            monitor.pace_background(10).await;
            start.elapsed().as_millis()
        };
        assert_eq!(tokio::join!(biased; polls, repair).1, 2_000);
    }

    #[tokio::test(start_paused = true)]
    async fn background_work_slows_down_before_a_package_is_refused() {
        let monitor = LoadMonitor::new(&Parameters::new(6, Duration::ZERO));
        for (delay_ms, expected_ms) in [(0, 0), (1, 200), (5, 1_000)] {
            *monitor.mean_lag.lock() = HEALTHY_LAG + Duration::from_millis(delay_ms);
            let start = Instant::now();
            join_all((0..10).map(|_| monitor.pace_background(1))).await;
            assert_eq!(start.elapsed().as_millis(), expected_ms);
            // A core's burst is four packages.
            assert!(monitor.has_capacity(4));
        }
    }
}
