//! The feedback that goes into one decision.

use std::time::{Duration, Instant};

use super::Feedback;

/// The least time that a round's acknowledgements span.
pub(super) const ROUND_SPAN: Duration = Duration::from_millis(20);
/// A smaller `min_delay` is explained by timers and delayed acknowledgements.
pub(super) const QUEUE_THRESHOLD: Duration = Duration::from_millis(5);

/// A smaller `min_delay` may be explained by hosts whose CPUs are busy.
pub(super) const LONG_QUEUE_THRESHOLD: Duration = Duration::from_millis(15);

/// The sum of consecutive [`Feedback`].
#[derive(Debug)]
pub(super) struct Round {
    started_at: Instant,
    pub ended_at: Instant,
    /// The part of `acked_bytes` that was delivered before `started_at`.
    first_acked_bytes: u64,
    first_delay: Duration,
    last_delay: Duration,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
    /// When the newest lost packet was sent.
    pub lost_sent_at: Option<Instant>,
    pub min_delay: Duration,
    /// When the packet with `min_delay` was sent.
    pub min_delay_sent_at: Instant,
    pub mtu: u64,
}

impl Round {
    /// Adds `feedback` to `round`, which it starts if necessary.
    pub fn add_feedback(round: &mut Option<Self>, feedback: &Feedback, now: Instant) {
        let round = round.get_or_insert(Self {
            started_at: now,
            ended_at: now,
            first_acked_bytes: feedback.acked_bytes,
            first_delay: feedback.queue_delay,
            last_delay: feedback.queue_delay,
            acked_bytes: 0,
            lost_bytes: 0,
            lost_sent_at: None,
            min_delay: feedback.queue_delay,
            min_delay_sent_at: feedback.sent_at,
            mtu: feedback.mtu,
        });
        (round.ended_at, round.last_delay) = (now, feedback.queue_delay);
        round.acked_bytes += feedback.acked_bytes;
        round.lost_bytes += feedback.lost_bytes;
        round.lost_sent_at = round.lost_sent_at.max(feedback.lost_sent_at);
        if feedback.queue_delay < round.min_delay {
            (round.min_delay, round.min_delay_sent_at) = (feedback.queue_delay, feedback.sent_at);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.ended_at >= self.started_at + ROUND_SPAN
    }

    /// Returns how long the effect of a change takes to show in a round.
    pub fn get_feedback_delay(&self) -> Duration {
        self.ended_at - self.min_delay_sent_at
    }

    /// Returns whether every acknowledged packet was delayed.
    pub fn has_queue(&self) -> bool {
        self.min_delay > QUEUE_THRESHOLD
    }

    /// As [`Self::has_queue`], but also beyond the delays of busy hosts.
    pub fn has_long_queue(&self) -> bool {
        self.min_delay > LONG_QUEUE_THRESHOLD
    }

    /// Returns the acknowledged bytes per second, if the round is long enough to tell.
    pub fn get_delivery_rate(&self) -> Option<f64> {
        // Acknowledgements that a stall has delayed arrive faster than their packets were sent.
        let compression = self.first_delay.saturating_sub(self.last_delay);
        let span = (self.ended_at - self.started_at + compression).as_secs_f64();
        self.is_complete().then(|| (self.acked_bytes - self.first_acked_bytes) as f64 / span)
    }
}
