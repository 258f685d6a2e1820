//! Wall-clock time, behind a trait so that tests can skew or simulate it, and CPU time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// A source of wall-clock time. It may jump in either direction.
pub trait Clock: Send + Sync + 'static {
    /// Returns the time since the Unix epoch.
    fn now(&self) -> Duration;
}

/// The operating system's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Duration {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

/// A clock that follows `tokio::time`, so that it advances with a paused or simulated runtime.
#[derive(Clone, Copy, Debug)]
pub struct TokioClock {
    start_time: Duration,
    start_instant: Instant,
}

impl TokioClock {
    /// Creates a clock that reads `start_time` now.
    pub fn new(start_time: Duration) -> Self {
        Self { start_time, start_instant: Instant::now() }
    }
}

impl Clock for TokioClock {
    fn now(&self) -> Duration {
        self.start_time + self.start_instant.elapsed()
    }
}

/// Returns the CPU time that the calling thread has used. It is not simulated, so it must serve
/// measurements only.
pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
