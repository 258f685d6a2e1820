//! The highest rate at which an endpoint has recently received. Its downlink carries at least that.

use std::time::{Duration, Instant};

/// Datagrams that waited during a pause of the process are a small part of this much.
const INTERVAL: Duration = Duration::from_millis(200);
/// A peak counts for one to two of these periods.
const PERIOD: Duration = Duration::from_secs(6);

pub(super) struct PeakRate {
    interval_start: Instant,
    interval_bytes: u64,
    period_start: Instant,
    /// The most bytes in one interval, of the previous period with traffic and of the current one.
    peak_bytes: [u64; 2],
}

impl PeakRate {
    pub fn new(now: Instant) -> Self {
        Self { interval_start: now, interval_bytes: 0, period_start: now, peak_bytes: [0; 2] }
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Instant) {
        if now >= self.interval_start + INTERVAL {
            (self.interval_start, self.interval_bytes) = (now, 0);
        }
        self.interval_bytes += byte_count as u64;
        if now >= self.period_start + PERIOD {
            (self.period_start, self.peak_bytes) = (now, [self.peak_bytes[1], 0]);
        }
        self.peak_bytes[1] = self.peak_bytes[1].max(self.interval_bytes);
    }

    pub fn get_mbit(&self) -> u32 {
        (self.peak_bytes[0].max(self.peak_bytes[1]) * 8 / INTERVAL.as_micros() as u64) as u32
    }
}
