//! A limit on unacknowledged bytes that follows loss, for one connection or for the whole node.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use super::round::Round;

/// The queueing delay at which a window that equals the delivery rate is full.
const SLACK: Duration = Duration::from_millis(25);
/// The fraction of lost bytes that counts as random loss while there is a queue.
const TOLERATED_LOSS: f64 = 0.02;
/// The same without a queue. A policer exceeds it.
const TOLERATED_LOSS_WITHOUT_QUEUE: f64 = 0.05;
/// The packets that must be lost beyond the tolerated fraction.
const MIN_EXCESS_LOSS_PACKETS: u64 = 4;
pub(super) const DECREASE_FACTOR: f64 = 0.8;
/// The relative increase per round trip. It doubles with each round whose delay has not changed.
const MIN_STEP: f64 = 0.05;
const MAX_STEP: f64 = 1.0;
/// A smaller change of the delay is noise.
pub(super) const DELAY_TOLERANCE: Duration = Duration::from_millis(2);
/// A probe that lengthens a queue of this delay is reverted.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The rounds over which the peak delivery rate is taken. A stall or a burst of loss spoils two.
const DELIVERY_ROUND_COUNTS: RangeInclusive<usize> = 3..=8;

/// Returns the seconds of sending that a window covers on a path with `min_rtt`.
pub(super) fn get_window_seconds(min_rtt: Duration) -> f64 {
    min_rtt.as_secs_f64() + SLACK.as_secs_f64()
}

/// The window is kept as a rate, so that it applies to paths of any length: its bytes are the rate
/// times [`get_window_seconds`].
pub(super) struct Window {
    changed_at: Instant,
    decreased_at: Instant,
    /// Whether the window has held data back since `changed_at`.
    pub is_limiting: bool,
    excess_lost_bytes: f64,
    step: f64,
    /// The queueing delay before the current series of steps.
    probe_delay: Option<Duration>,
    delivery_rates: VecDeque<f64>,
}

/// A new rate for a window.
pub(super) enum Adjustment {
    Decrease(f64),
    Probe(f64),
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            changed_at: now,
            decreased_at: now,
            is_limiting: false,
            excess_lost_bytes: 0.0,
            step: MIN_STEP,
            probe_delay: None,
            delivery_rates: VecDeque::new(),
        }
    }

    /// Returns the highest delivery rate of the latest rounds, if there are enough of them.
    pub fn get_peak_delivery_rate(&self) -> Option<f64> {
        let peak_rate = self.delivery_rates.iter().copied().reduce(f64::max);
        peak_rate.filter(|_| DELIVERY_ROUND_COUNTS.contains(&self.delivery_rates.len()))
    }

    /// Returns how `round` changes the window's current `rate`.
    pub fn record_round(&mut self, round: &Round, rate: f64) -> Option<Adjustment> {
        self.delivery_rates.extend(round.get_delivery_rate());
        if self.delivery_rates.len() > *DELIVERY_ROUND_COUNTS.end() {
            self.delivery_rates.pop_front();
        }
        let tolerated_loss =
            if round.has_queue() { TOLERATED_LOSS } else { TOLERATED_LOSS_WITHOUT_QUEUE };
        let excess_bytes = round.lost_bytes as f64 - tolerated_loss * round.acked_bytes as f64;
        // The last decrease has already answered the loss of packets that preceded it.
        if excess_bytes < 0.0 || round.lost_sent_at > Some(self.decreased_at) {
            self.excess_lost_bytes = (self.excess_lost_bytes + excess_bytes).max(0.0);
        }
        let adjustment = if self.excess_lost_bytes > (MIN_EXCESS_LOSS_PACKETS * round.mtu) as f64 {
            (self.decreased_at, self.excess_lost_bytes, self.step) =
                (round.ended_at, 0.0, MIN_STEP);
            let peak_rate = self.get_peak_delivery_rate().unwrap_or(rate);
            Adjustment::Decrease(peak_rate.min(DECREASE_FACTOR * rate))
        } else if self.is_limiting
            && excess_bytes < 0.0
            && round.min_delay_sent_at >= self.changed_at + round.get_feedback_delay() / 4
        {
            Adjustment::Probe(rate * self.choose_probe_factor(round))
        } else {
            return None;
        };
        (self.changed_at, self.is_limiting) = (round.ended_at, false);
        Some(adjustment)
    }

    fn choose_probe_factor(&mut self, round: &Round) -> f64 {
        let probe_delay = *self.probe_delay.get_or_insert(round.min_delay);
        // A delay that does not grow with the window is not caused by it.
        if !round.has_long_queue() || round.min_delay.abs_diff(probe_delay) <= DELAY_TOLERANCE {
            let step = self.step;
            self.step = MAX_STEP.min(2.0 * step);
            return 1.0 + if round.has_queue() { step } else { self.step };
        }
        (self.step, self.probe_delay) = (MIN_STEP, None);
        if round.min_delay < MAX_QUEUE_DELAY { 1.0 } else { 1.0 - MIN_STEP }
    }
}
