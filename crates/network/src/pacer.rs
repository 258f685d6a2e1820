//! The node-wide send rate.
//!
//! The uplink is shared by all connections, and none of them sends for long enough to measure it.
//! A queue at the uplink delays every connection, whereas a slow peer delays only its own, so the
//! rate follows the *minimum* queueing delay across connections.

use std::time::{Duration, Instant};

use crate::{congestion::Feedback, engine::ConnectionKey};

/// Sending time that may be saved up. Covers timer granularity and late wake-ups.
const BURST: Duration = Duration::from_millis(6);
/// Feedback on this much sending time goes into each rate decision.
const ROUND_SPAN: Duration = Duration::from_millis(20);
const LOW_DELAY: Duration = Duration::from_millis(4);
const HIGH_DELAY: Duration = Duration::from_millis(15);
/// The rate never falls below the configured one divided by this.
const MAX_SLOWDOWN: f64 = 8.0;

/// A token bucket whose rate adapts to the uplink.
pub(crate) struct Pacer {
    /// Bytes per second.
    rate: f64,
    min_rate: f64,
    /// When the bytes sent so far will have left at `rate`.
    idle_at: Instant,
    /// The latest period in which the pacer held data back. Only its packets test the rate.
    limited_period: (Instant, Instant),
    rate_changed_at: Instant,
    previous_delay: Duration,
    has_found_limit: bool,
    round: Option<Round>,
}

struct Round {
    first_sent_at: Instant,
    first_connection: ConnectionKey,
    has_several_connections: bool,
    min_delay: Duration,
    sample_count: u32,
    lossy_sample_count: u32,
}

impl Pacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            rate,
            min_rate: rate / MAX_SLOWDOWN,
            idle_at: now,
            limited_period: (now, now),
            rate_changed_at: now,
            previous_delay: Duration::ZERO,
            has_found_limit: false,
            round: None,
        }
    }

    /// Returns the rate in bytes per second.
    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Charges transmitted bytes, including those that bypassed the scheduler.
    pub fn record_sent(&mut self, byte_count: usize, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.rate);
        self.idle_at = self.idle_at.max(now) + duration;
    }

    /// Returns when to try again, or `None` if waiting data may be sent now.
    pub fn poll_delay(&mut self, now: Instant) -> Option<Instant> {
        if self.idle_at <= now + BURST {
            return None;
        }
        if now > self.limited_period.1 + ROUND_SPAN {
            self.limited_period.0 = now;
            self.previous_delay = Duration::ZERO;
            self.round = None;
        }
        self.limited_period.1 = now;
        // Resuming with a third of the burst free sends several batches per wake-up.
        Some(self.idle_at - BURST * 2 / 3)
    }

    pub fn record_feedback(&mut self, connection: ConnectionKey, sample: &Feedback, now: Instant) {
        let (start, end) = self.limited_period;
        if sample.sent_at < start.max(self.rate_changed_at) || sample.sent_at > end {
            return;
        }
        let round = self.round.get_or_insert(Round {
            first_sent_at: sample.sent_at,
            first_connection: connection,
            has_several_connections: false,
            min_delay: Duration::MAX,
            sample_count: 0,
            lossy_sample_count: 0,
        });
        round.has_several_connections |= connection != round.first_connection;
        round.min_delay = round.min_delay.min(sample.queue_delay);
        round.sample_count += 1;
        round.lossy_sample_count += u32::from(sample.lost_bytes * 10 > sample.acked_bytes);
        if let Some(round) = self.round.take_if(|r| sample.sent_at >= r.first_sent_at + ROUND_SPAN)
        {
            self.adjust_rate(&round, now);
        }
    }

    fn adjust_rate(&mut self, round: &Round, now: Instant) {
        let is_lossy = round.lossy_sample_count * 4 > round.sample_count;
        let is_queue_growing = round.min_delay > self.previous_delay.max(HIGH_DELAY);
        self.previous_delay = round.min_delay;
        let factor = if is_lossy || is_queue_growing {
            self.has_found_limit = true;
            if !round.has_several_connections {
                // The bottleneck may be that peer's, which its own controller handles.
                return;
            }
            0.85
        } else if round.min_delay < LOW_DELAY {
            if self.has_found_limit { 1.1 } else { 1.25 }
        } else {
            return;
        };
        self.rate = (self.rate * factor).max(self.min_rate);
        self.rate_changed_at = now;
    }
}
