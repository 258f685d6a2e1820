//! Wall-clock time, behind a trait so that tests can skew or simulate it, and CPU time.

use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use parking_lot::RwLock;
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

/// The time since boot by the hardware's counter, which no time source steps or slews. Only the
/// differences between its readings have a meaning.
#[derive(Clone, Copy, Debug, Default)]
pub struct RawClock;

impl Clock for RawClock {
    fn now(&self) -> Duration {
        clock_gettime(ClockId::MonotonicRaw).try_into().expect("the uptime is not negative")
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

/// A wall clock with a lower bound, its *floor*, which advances with the monotonic clock.
pub struct FlooredClock {
    wall_clock: Arc<dyn Clock>,
    /// The wall clock is used while it is at most this far below the floor, so that errors of
    /// measurement do not accumulate in the floor.
    tolerance: Duration,
    floor: RwLock<TokioClock>,
}

impl FlooredClock {
    /// Creates a clock whose floor is the Unix epoch.
    pub fn new(wall_clock: Arc<dyn Clock>, tolerance: Duration) -> Self {
        Self { wall_clock, tolerance, floor: RwLock::new(TokioClock::new(Duration::ZERO)) }
    }

    /// Replaces the floor's present value.
    pub fn set_floor(&self, floor: Duration) {
        *self.floor.write() = TokioClock::new(floor);
    }

    /// As [`Self::set_floor`], unless the floor is already later.
    pub fn raise_floor(&self, floor: Duration) {
        let mut current = self.floor.write();
        if floor > current.now() {
            *current = TokioClock::new(floor);
        }
    }

    /// Returns how far this clock is ahead of the wall clock.
    pub fn get_offset(&self) -> Duration {
        self.get_offset_from(self.wall_clock.now())
    }

    fn get_offset_from(&self, wall_time: Duration) -> Duration {
        let offset = self.floor.read().now().saturating_sub(wall_time);
        if offset > self.tolerance { offset } else { Duration::ZERO }
    }
}

impl Clock for FlooredClock {
    fn now(&self) -> Duration {
        let wall_time = self.wall_clock.now();
        wall_time + self.get_offset_from(wall_time)
    }
}

/// Returns the CPU time that the calling thread has used. It is not simulated, so it must serve
/// measurements only.
pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
