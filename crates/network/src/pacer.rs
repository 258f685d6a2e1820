//! The node-wide send rate.
//!
//! The uplink is shared by all connections, and none of them sends for long enough to measure it.
//! A queue at the uplink delays every connection, whereas a slow peer delays only its own, so the
//! rate follows the *minimum* queueing delay across connections.

use std::time::{Duration, Instant};

use crate::{congestion::Feedback, engine::ConnectionKey};

/// Sending time that may be saved up. Covers timer granularity and late wake-ups.
const BURST: Duration = Duration::from_millis(6);
/// Feedback of this duration goes into each rate decision.
const ROUND_SPAN: Duration = Duration::from_millis(20);
/// Packets sent this soon after a pause or a rate change have not met the resulting queue yet.
const WARM_UP: Duration = Duration::from_millis(10);
/// Relative increase per round. It starts small, since the rate is usually right already, and
/// doubles with each round that finds no queue.
const MIN_STEP: f64 = 0.03;
const MAX_STEP: f64 = 0.25;
/// The rate rises while the queueing delay is below this, and falls while it grows above `HIGH_DELAY`.
const LOW_DELAY: Duration = Duration::from_millis(4);
const HIGH_DELAY: Duration = Duration::from_millis(10);
const LOSS_FACTOR: f64 = 0.75;
/// Leaves the queue a share of the link in which to drain.
const DRAIN_FACTOR: f64 = 0.95;
/// Loss never takes the rate below the configured one divided by this.
const MAX_SLOWDOWN: f64 = 16.0;

/// A token bucket whose rate adapts to the uplink.
pub(crate) struct Pacer {
    /// Bytes per second.
    rate: f64,
    link_rate: f64,
    /// When the bytes sent so far will have left at `rate`.
    idle_at: Instant,
    /// The latest period in which the pacer held data back. Only its packets test the rate.
    limited_period: (Instant, Instant),
    rate_changed_at: Instant,
    /// The sending time and queueing delay of the previous round.
    previous_sample: (Instant, Duration),
    step: f64,
    round: Option<Round>,
}

struct Round {
    started_at: Instant,
    first_connection: ConnectionKey,
    has_several_connections: bool,
    min_delay: Duration,
    /// When the packet with the minimum delay was sent.
    sent_at: Instant,
    acked_bytes: u64,
    /// The part of `acked_bytes` that came with heavy loss. Slow peers acknowledge little.
    lossy_bytes: u64,
}

impl Pacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            rate,
            link_rate: rate,
            idle_at: now,
            limited_period: (now, now),
            rate_changed_at: now,
            previous_sample: (now, BURST),
            step: MIN_STEP,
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
            self.previous_sample = (now, BURST);
            self.round = None;
        }
        self.limited_period.1 = now;
        // Resuming with a third of the burst free sends several batches per wake-up.
        Some(self.idle_at - BURST * 2 / 3)
    }

    pub fn record_feedback(&mut self, connection: ConnectionKey, sample: &Feedback, now: Instant) {
        let (start, end) = self.limited_period;
        if sample.sent_at < start.max(self.rate_changed_at) + WARM_UP || sample.sent_at > end {
            return;
        }
        let round = self.round.get_or_insert(Round {
            started_at: now,
            first_connection: connection,
            has_several_connections: false,
            min_delay: Duration::MAX,
            sent_at: sample.sent_at,
            acked_bytes: 0,
            lossy_bytes: 0,
        });
        round.has_several_connections |= connection != round.first_connection;
        (round.min_delay, round.sent_at) =
            (round.min_delay, round.sent_at).min((sample.queue_delay, sample.sent_at));
        round.acked_bytes += sample.acked_bytes;
        if sample.lost_bytes * 10 > sample.acked_bytes {
            round.lossy_bytes += sample.acked_bytes;
        }
        if let Some(round) = self.round.take_if(|round| now >= round.started_at + ROUND_SPAN) {
            self.adjust_rate(&round, now);
        }
    }

    fn adjust_rate(&mut self, round: &Round, now: Instant) {
        let sample = (round.sent_at, round.min_delay);
        let (previous_sent_at, previous_delay) =
            std::mem::replace(&mut self.previous_sample, sample);
        let step = std::mem::replace(&mut self.step, MIN_STEP);
        let rate = if round.lossy_bytes * 4 > round.acked_bytes {
            // With one connection the bottleneck may be that peer's, which its own controller handles.
            let factor = if round.has_several_connections { LOSS_FACTOR } else { 1.0 };
            (self.rate * factor).max(self.link_rate / MAX_SLOWDOWN)
        } else if round.min_delay > previous_delay.max(HIGH_DELAY) {
            // A queue grows by the fraction of the link's rate that is sent in excess.
            let span = (round.sent_at - previous_sent_at).max(ROUND_SPAN);
            let excess = (round.min_delay - previous_delay).div_duration_f64(span).min(1.0);
            // A busy CPU looks like a queue too, so delay alone cannot refute the configured rate.
            (self.rate * DRAIN_FACTOR / (1.0 + excess)).max(self.link_rate.min(self.rate))
        } else if round.min_delay < LOW_DELAY {
            self.step = (2.0 * step).min(MAX_STEP);
            self.rate * (1.0 + step)
        } else {
            self.rate
        };
        if std::mem::replace(&mut self.rate, rate) != rate {
            self.rate_changed_at = now;
        }
    }
}
