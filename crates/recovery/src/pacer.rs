//! Spaces requests so that their replies fit the local downlink.
//!
//! Each peer sends at its full rate and cannot see the others. Replies that arrive together
//! overflow the downlink's queue, and a lost last packet costs a retransmission timeout.

use std::time::Duration;

use tokio::time::Instant;

/// The replies that may be queued at the downlink, as the time that they take to pass it.
pub(crate) const BURST: Duration = Duration::from_millis(20);

/// A token bucket over the replies that have been asked for.
#[derive(Debug)]
pub(crate) struct Pacer {
    /// When those replies would end at the link rate.
    backlog_end: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { backlog_end: now }
    }

    /// Returns whether a request may start. `in_flight_time` is the transfer time of the replies
    /// still expected; it admits more on a link that is faster than configured.
    pub fn is_ready(&self, now: Instant, in_flight_time: Duration) -> bool {
        in_flight_time < BURST || self.backlog_end <= now + BURST
    }

    /// Returns the time from which [`Self::is_ready`] holds whatever is in flight.
    pub fn get_ready_time(&self, now: Instant) -> Instant {
        now + (self.backlog_end - now).saturating_sub(BURST)
    }

    /// Counts a reply that occupies the link for `transfer_time`.
    pub fn charge(&mut self, now: Instant, transfer_time: Duration) {
        self.backlog_end = self.backlog_end.clamp(now, now + BURST) + transfer_time;
    }

    /// Returns the `transfer_time` of replies that are no longer expected.
    pub fn refund(&mut self, now: Instant, transfer_time: Duration) {
        self.backlog_end = now + (self.backlog_end - now).saturating_sub(transfer_time);
    }
}
