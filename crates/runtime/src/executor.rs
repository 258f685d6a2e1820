//! The async executor.
//!
//! On a single CPU, each wake-up of the executor preempts a computation and starts with cold caches.
//! A busy process therefore limits their rate, as a network adapter moderates its interrupts, and
//! handles more datagrams, timers and finished jobs per wake-up. See `journal/network-cpu.md`.

use std::{fs, io, num::NonZero, sync::Mutex, thread, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::{Builder, Runtime},
    time::Instant,
};

use crate::{RateLimiter, ticks::start_ticks};

/// The name of the executor's worker threads.
pub const EXECUTOR_THREAD_NAME: &str = "executor";

/// Must stay below the burst of the network's pacer, or the uplink would idle between wake-ups.
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(4);
/// The interval is proportional to the process's CPU utilization, and is largest from this value up.
const BUSY_UTILIZATION: f64 = 0.5;
/// Lets the wake-ups of a small package pass without delay during a long computation.
const WAKE_BURST: Duration = Duration::from_millis(32);
const WAKE_UPS_PER_SAMPLE: usize = 16;
/// The rate in bytes per second at which datagrams must fit the socket's buffer during an interval.
const MAX_ARRIVAL_RATE: f64 = 250e6;

/// Builds an executor. With one thread it has no scheduler threads, and limits its wake-up rate.
pub fn build_executor(thread_count: NonZero<usize>) -> io::Result<Runtime> {
    if thread_count.get() > 1 {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count.get()).thread_name(EXECUTOR_THREAD_NAME);
        return builder.enable_all().build().inspect(|_| start_ticks());
    }
    let limiter = Mutex::new(WakeLimiter::new(get_max_wake_interval()));
    // Sleeping outside `epoll` keeps events from waking the thread, unless they unpark it.
    let sleep_before_parking = move || {
        let mut limiter = limiter.lock().expect("record_wake_up does not panic");
        let delay = limiter.record_wake_up(Instant::now(), get_process_cpu_time);
        if !delay.is_zero() {
            thread::park_timeout(delay);
        }
    };
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(sleep_before_parking).enable_all().build().inspect(|_| start_ticks())
}

/// Builds a single-threaded executor for a client whose work is in the future of `block_on`.
pub fn build_client_executor() -> io::Result<Runtime> {
    // By default that future waits for 61 polls of the network's task, which buffers megabytes meanwhile.
    Builder::new_current_thread().event_interval(1).enable_all().build()
}

/// Shortens [`MAX_WAKE_INTERVAL`] if the kernel limits sockets to small receive buffers.
fn get_max_wake_interval() -> Duration {
    let limit = fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap_or_default();
    let Ok(buffer_bytes) = limit.trim().parse::<u32>() else { return MAX_WAKE_INTERVAL };
    MAX_WAKE_INTERVAL.min(Duration::from_secs_f64(f64::from(buffer_bytes) / MAX_ARRIVAL_RATE))
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

struct WakeLimiter {
    rate_limiter: RateLimiter,
    max_interval: Duration,
    interval: Duration,
    wake_up_count: usize,
    /// When the process's CPU time was last read, and its value.
    cpu_sample: Option<(Instant, Duration)>,
}

impl WakeLimiter {
    fn new(max_interval: Duration) -> Self {
        let (rate_limiter, interval) = (RateLimiter::new(WAKE_BURST), Duration::ZERO);
        Self { rate_limiter, max_interval, interval, wake_up_count: 0, cpu_sample: None }
    }

    /// Counts a wake-up that ends at `now`, and returns the minimum time until the next one.
    fn record_wake_up(&mut self, now: Instant, get_cpu_time: impl Fn() -> Duration) -> Duration {
        if self.wake_up_count.is_multiple_of(WAKE_UPS_PER_SAMPLE) {
            self.update_interval(now, get_cpu_time());
        }
        self.wake_up_count += 1;
        // A sleep that ended early must not lengthen the next one.
        let delay = self.rate_limiter.get_delay(now).min(self.interval);
        self.rate_limiter.force_charge(now + delay, self.interval);
        delay
    }

    fn update_interval(&mut self, now: Instant, cpu_time: Duration) {
        let previous = self.cpu_sample.replace((now, cpu_time));
        if let Some((start, start_cpu_time)) = previous.filter(|(start, _)| *start < now) {
            let utilization = cpu_time.saturating_sub(start_cpu_time).div_duration_f64(now - start);
            self.interval = self.max_interval.mul_f64((utilization / BUSY_UTILIZATION).min(1.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the longest delay in microseconds, if the next event follows `gap_us` after a sleep.
    fn get_max_delay_us(gap_us: u64, utilization: f64) -> u128 {
        let (mut limiter, start) = (WakeLimiter::new(MAX_WAKE_INTERVAL), Instant::now());
        let (mut now, mut max_delay) = (start, Duration::ZERO);
        for _ in 0..1_000 {
            let delay = limiter.record_wake_up(now, || (now - start).mul_f64(utilization));
            max_delay = max_delay.max(delay);
            now += delay + Duration::from_micros(gap_us);
        }
        max_delay.as_micros()
    }

    #[test]
    fn client_future_alternates_with_a_busy_task() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let executor = build_client_executor().unwrap();
        executor.spawn(std::future::poll_fn(move |context| {
            sender.send(()).unwrap();
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        }));
        assert_eq!(executor.block_on(receiver.recv_many(&mut Vec::new(), 100)), 1);
    }

    #[test]
    fn interval_follows_the_cpu_utilization() {
        let delays = [0.01, 0.25, 0.5, 1.0].map(|utilization| get_max_delay_us(100, utilization));
        assert_eq!(delays, [0, 1_900, 3_900, 3_900]);
    }

    #[test]
    fn interrupted_sleeps_do_not_accumulate() {
        let (mut limiter, start) = (WakeLimiter::new(MAX_WAKE_INTERVAL), Instant::now());
        let delays = (0..1_000)
            .map(Duration::from_micros)
            .map(|elapsed| limiter.record_wake_up(start + elapsed, || elapsed));
        assert_eq!(delays.max(), Some(MAX_WAKE_INTERVAL));
    }

    #[test]
    fn infrequent_events_are_not_delayed() {
        assert_eq!(get_max_delay_us(4_000, 1.0), 0);
    }
}
