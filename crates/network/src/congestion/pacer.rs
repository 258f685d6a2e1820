//! The node-wide send rate.
//!
//! The uplink is shared by all connections, and none of them sends for long enough to measure it.
//! A queue at the uplink delays every connection, whereas a slow peer delays only its own, so the
//! rate follows the *minimum* queueing delay across connections.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use coreguard_runtime::RateLimiter;

use super::{
    Feedback,
    round::{ROUND_SPAN, Round},
};

/// Sending time that may be saved up. Covers timer granularity and late wake-ups.
const BURST: Duration = Duration::from_millis(6);
/// Sending time that is saved up before a wake-up, so that each one sends several batches.
const RESUME_BURST: Duration = Duration::from_millis(3);
/// Further sending time that is saved up while data waits for the CPU. A starved host would otherwise
/// send only `BURST` per wake-up. Both together fill less than half of a queue of 50 ms.
const MAX_CATCH_UP: Duration = Duration::from_millis(18);
/// Acknowledgements and resets are charged but never delayed. This limits how long a flood of them
/// delays data after it has ended.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// Packets sent this soon after a pause or a rate change have not met the resulting queue yet.
const WARM_UP: Duration = Duration::from_millis(10);
/// Relative increase per round. It starts small, since the rate is usually right already, and
/// doubles with each round that finds no queue.
const MIN_STEP: f64 = 0.03;
const MAX_STEP: f64 = 1.0;
/// The queueing delay that a step beyond the link's rate may cause before its feedback arrives.
const MAX_STEP_DELAY: Duration = Duration::from_millis(12);
/// The rate falls while the queueing delay grows above this.
const HIGH_DELAY: Duration = Duration::from_millis(10);
/// Leaves the queue a share of the link in which to drain.
const DRAIN_FACTOR: f64 = 0.95;
/// 2.5 s of sending in rounds of `ROUND_SPAN`. That spans several slots, so some rounds are free of
/// other nodes' traffic.
const DELIVERY_RATE_COUNT: usize = 128;
/// The fraction of the true rate that a measured delivery rate may be, for headers and noise.
const DELIVERY_MARGIN: f64 = 0.9;
/// 1 Mbit/s.
pub(super) const MIN_RATE: f64 = 125_000.0;

/// A [`RateLimiter`] that saves up `BURST` of sending time, on quinn's clock.
pub(super) struct TokenBucket(RateLimiter);

impl TokenBucket {
    pub fn new(now: Instant) -> Self {
        let mut bucket = Self(RateLimiter::new(BURST));
        bucket.consume_time(Duration::ZERO, now);
        bucket
    }

    pub fn consume_time(&mut self, duration: Duration, now: Instant) {
        if self.0.get_delay(now.into()) < MAX_DEBT {
            self.0.reserve(now.into(), duration);
        }
    }

    pub fn is_empty(&self, now: Instant) -> bool {
        !self.0.get_delay(now.into()).is_zero()
    }

    pub fn get_resume_time(&self) -> Instant {
        let backlog_end = self.0.get_backlog_end().expect("`new` has counted an operation");
        backlog_end.into_std() - (BURST - RESUME_BURST)
    }
}

/// The latest period in which data was held back.
pub(super) struct LimitedPeriod {
    start: Instant,
    pub end: Instant,
}

impl LimitedPeriod {
    pub fn new(now: Instant) -> Self {
        Self { start: now, end: now }
    }

    /// Returns `false` if the period ended over `max_pause` ago, so that a new one starts.
    pub fn extend_until(&mut self, end: Instant, max_pause: Duration, now: Instant) -> bool {
        let is_continued = now <= self.end + max_pause;
        *self = Self { start: if is_continued { self.start } else { now }, end };
        is_continued
    }

    pub fn contains(&self, time: Instant) -> bool {
        (self.start..=self.end).contains(&time)
    }
}

/// A token bucket whose rate adapts to the uplink.
pub(super) struct Pacer {
    /// Bytes per second.
    rate: f64,
    /// A busy CPU looks like a queue, so delay alone does not take `rate` below this.
    min_rate: f64,
    /// The configured rate.
    initial_rate: f64,
    /// The part of `rate` that has met no queue. A burst may end before it has tested the rest.
    proven_rate: f64,
    bucket: TokenBucket,
    /// Whether data has been waiting since the last [`Self::record_idle`].
    has_waiting_data: bool,
    /// Whether `rate`, and not a window, has spaced the last transmission.
    pub is_limiting: bool,
    /// The latest period in which the pacer held data back. Only its packets test the rate.
    limited_period: LimitedPeriod,
    rate_changed_at: Instant,
    /// The sending time and queueing delay of the previous round.
    previous_sample: (Instant, Duration),
    step: f64,
    round: Option<Round>,
    delivery_rates: VecDeque<f64>,
}

impl Pacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            rate,
            min_rate: rate,
            initial_rate: rate,
            proven_rate: rate,
            bucket: TokenBucket::new(now),
            has_waiting_data: false,
            is_limiting: true,
            limited_period: LimitedPeriod::new(now),
            rate_changed_at: now,
            previous_sample: (now, BURST),
            // The configured rate is only a hint.
            step: MAX_STEP,
            round: None,
            delivery_rates: VecDeque::new(),
        }
    }

    /// Returns the rate in bytes per second.
    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns the bytes per second that the link is known to carry.
    pub fn get_min_rate(&self) -> f64 {
        self.min_rate
    }

    /// Returns the most that may be sent if a queue shows only after `feedback_delay`.
    fn get_max_rate(&self, feedback_delay: Duration) -> f64 {
        let max_step = MAX_STEP_DELAY.div_duration_f64(feedback_delay);
        // A link that has recovered regains `initial_rate` without that limit.
        self.initial_rate.max(self.proven_rate * (1.0 + max_step))
    }

    /// Charges `byte_count` bytes on a path with `min_rtt`, and at least `min_duration`.
    pub fn record_sent(
        &mut self,
        byte_count: usize,
        min_rtt: Duration,
        min_duration: Duration,
        now: Instant,
    ) {
        let rate = self.rate.min(self.get_max_rate(min_rtt));
        let duration = Duration::from_secs_f64(byte_count as f64 / rate);
        self.is_limiting = duration >= min_duration;
        // An uplink that has dropped packets may have a short queue.
        let may_catch_up =
            self.has_waiting_data && min_duration.is_zero() && self.min_rate >= self.initial_rate;
        let start = now.checked_sub(MAX_CATCH_UP).filter(|_| may_catch_up).unwrap_or(now);
        self.bucket.consume_time(duration.max(min_duration), start);
    }

    /// Notes that no data is waiting.
    pub fn record_idle(&mut self) {
        self.has_waiting_data = false;
    }

    /// Returns when to try again, or `None` if waiting data may be sent now.
    pub fn poll_delay(&mut self, now: Instant) -> Option<Instant> {
        if !std::mem::replace(&mut self.has_waiting_data, true) {
            self.bucket.consume_time(Duration::ZERO, now);
        }
        if !self.bucket.is_empty(now) {
            return None;
        }
        let resume_at = self.bucket.get_resume_time();
        if self.is_limiting && !self.limited_period.extend_until(resume_at, ROUND_SPAN, now) {
            self.previous_sample = (now, BURST);
            self.round = None;
        }
        Some(resume_at)
    }

    /// Notes the bytes per second that a round delivered while data was waiting.
    pub fn record_delivery_rate(&mut self, delivery_rate: f64) {
        if self.delivery_rates.len() == DELIVERY_RATE_COUNT {
            self.delivery_rates.pop_front();
        }
        self.delivery_rates.push_back(delivery_rate);
    }

    /// Notes that the uplink has dropped packets, so that only rates that it has delivered count.
    pub fn record_congestion(&mut self, now: Instant) {
        let mut delivery_rates = Vec::from(self.delivery_rates.clone());
        delivery_rates.sort_unstable_by(|left, right| right.total_cmp(left));
        // The highest fifth may have been inflated by acknowledgements that arrived together.
        let Some(link_rate) = delivery_rates.get(delivery_rates.len() / 5) else {
            return;
        };
        self.min_rate = MIN_RATE.max(DELIVERY_MARGIN * link_rate);
        self.rate = self.rate.min(*link_rate).max(self.min_rate);
        self.proven_rate = self.proven_rate.min(self.rate);
        (self.rate_changed_at, self.step, self.round) = (now, MIN_STEP, None);
    }

    pub fn record_feedback(&mut self, feedback: &Feedback, now: Instant) {
        let LimitedPeriod { start, end } = self.limited_period;
        if feedback.sent_at < start.max(self.rate_changed_at) + WARM_UP || feedback.sent_at > end {
            return;
        }
        Round::add_feedback(&mut self.round, feedback, now);
        if let Some(round) = self.round.take_if(|round| round.is_complete()) {
            self.adjust_rate(&round);
        }
    }

    fn adjust_rate(&mut self, round: &Round) {
        let sample = (round.min_delay_sent_at, round.min_delay);
        let (previous_sent_at, previous_delay) =
            std::mem::replace(&mut self.previous_sample, sample);
        let step = std::mem::replace(&mut self.step, MIN_STEP);
        let proven_rate =
            self.rate.min(round.get_delivery_rate().unwrap_or_default() / DELIVERY_MARGIN);
        // Below `initial_rate`, the delays of busy hosts must not keep the rate down.
        let is_reduced = self.rate < self.initial_rate;
        let has_queue = if is_reduced { round.has_long_queue() } else { round.has_queue() };
        let rate = if has_queue && round.min_delay > previous_delay.max(HIGH_DELAY) {
            // A queue grows by the fraction of the link's rate that is sent in excess.
            let span = (round.min_delay_sent_at - previous_sent_at).max(ROUND_SPAN);
            let excess = (round.min_delay - previous_delay).div_duration_f64(span).min(1.0);
            (self.rate * DRAIN_FACTOR / (1.0 + excess)).max(self.min_rate)
        } else if !has_queue {
            self.min_rate = self.min_rate.max(DELIVERY_MARGIN.powi(2) * proven_rate);
            let step = if round.has_queue() { MIN_STEP } else { step };
            self.step = (2.0 * step).min(MAX_STEP);
            self.proven_rate = self.proven_rate.max(proven_rate);
            let max_rate = self.get_max_rate(round.get_feedback_delay());
            self.rate.max(max_rate.min(proven_rate * (1.0 + step)))
        } else if is_reduced {
            self.rate.max(proven_rate * (1.0 + MIN_STEP))
        } else {
            self.rate
        };
        self.proven_rate = self.proven_rate.min(rate);
        if std::mem::replace(&mut self.rate, rate) != rate {
            self.rate_changed_at = round.ended_at;
        }
    }
}
