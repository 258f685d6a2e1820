//! Spaces requests so that their replies fit the local downlink.
//!
//! Each peer sends at its full rate and cannot see the others. Replies that arrive together
//! overflow the downlink's queue, and a lost last packet costs a retransmission timeout.

use std::time::Duration;

use coreguard_runtime::RateLimiter;
use tokio::time::Instant;

/// The replies that may be queued at the downlink, as the time that they take to pass it.
pub const BURST: Duration = Duration::from_millis(20);

/// A token bucket over the replies that have been asked for.
#[derive(Debug)]
pub(super) struct Pacer(RateLimiter);

impl Pacer {
    pub fn new() -> Self {
        Self(RateLimiter::new(BURST))
    }

    /// Returns whether a request may start. `in_flight_time` is the transfer time of the replies
    /// still expected; it admits more on a link that is faster than configured.
    pub fn is_ready(&self, now: Instant, in_flight_time: Duration) -> bool {
        in_flight_time < BURST || self.0.get_delay(now).is_zero()
    }

    /// Returns the time from which [`Self::is_ready`] holds whatever is in flight.
    pub fn get_ready_time(&self, now: Instant) -> Instant {
        now + self.0.get_delay(now)
    }

    /// Counts a reply that occupies the link for `transfer_time`.
    pub fn charge(&mut self, now: Instant, transfer_time: Duration) {
        self.0.force_charge(now, transfer_time);
    }

    /// Returns the `transfer_time` of replies that are no longer expected.
    pub fn refund(&mut self, now: Instant, transfer_time: Duration) {
        self.0.refund(now, transfer_time);
    }
}
