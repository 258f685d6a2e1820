//! What a connection observes between two pauses, and what it remembers of that.

use std::time::{Duration, Instant};

/// A longer pause between transmissions ends a burst.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// A remembered rate doubles in this much idle time.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(180);
/// The lost fraction of a window from which the measured rate replaces the remembered one entirely.
const CONCLUSIVE_LOSS: f64 = 0.5;

pub(super) struct Burst {
    /// The bytes per second that earlier bursts have shown, if that is below the link rate.
    pub path_rate: Option<f64>,
    pub last_used_at: Instant,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
    /// Whether loss has reduced the window while the delivery rate was known.
    pub has_congestion: bool,
    pub min_rtt: Option<Duration>,
    pub peak_delivery_rate: f64,
}

impl Burst {
    pub fn new(path_rate: Option<f64>, now: Instant) -> Self {
        Self {
            path_rate,
            last_used_at: now,
            acked_bytes: 0,
            lost_bytes: 0,
            has_congestion: false,
            min_rtt: None,
            peak_delivery_rate: 0.0,
        }
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        now > self.last_used_at + IDLE_TIMEOUT
    }

    /// Returns the burst that follows this one, on a path whose window covers `window_seconds`.
    pub fn create_successor(&self, link_rate: f64, window_seconds: f64, now: Instant) -> Self {
        let mut path_rate = self.path_rate.unwrap_or(link_rate);
        if self.has_congestion {
            // A small loss may have been a collision with other senders.
            let window_bytes = (path_rate * window_seconds).min(self.acked_bytes as f64);
            let confidence = (self.lost_bytes as f64 / window_bytes / CONCLUSIVE_LOSS).min(1.0);
            path_rate *= 1.0 - confidence.powi(2);
        }
        let recovery = (now - self.last_used_at).div_duration_f64(RECOVERY_INTERVAL).exp2();
        path_rate = path_rate.max(self.peak_delivery_rate) * recovery;
        Self::new((path_rate < link_rate).then_some(path_rate), now)
    }
}
