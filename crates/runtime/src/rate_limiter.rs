//! Rate limits, by the generic cell rate algorithm.

use std::time::Duration;

use tokio::time::Instant;

/// A token bucket in units of time: an operation's *cost* is how long it takes at the allowed rate.
/// An operation of any cost may start while the backlog of earlier ones is at most the burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter {
    burst: Duration,
    /// When the operations so far would end at the allowed rate.
    backlog_end: Option<Instant>,
}

impl RateLimiter {
    /// Creates a limiter without a backlog.
    pub const fn new(burst: Duration) -> Self {
        Self { burst, backlog_end: None }
    }

    /// Returns how long the next operation must wait.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.get_backlog(now).saturating_sub(self.burst)
    }

    /// Counts an operation if it may start now, or else returns how long it must wait.
    pub fn try_charge(&mut self, now: Instant, cost: Duration) -> Result<(), Duration> {
        match self.get_delay(now) {
            Duration::ZERO => {
                self.reserve(now, cost);
                Ok(())
            }
            delay => Err(delay),
        }
    }

    /// Counts an operation that queues behind all earlier ones, and returns when it may start.
    pub fn reserve(&mut self, now: Instant, cost: Duration) -> Instant {
        let start = now + self.get_delay(now);
        self.backlog_end = Some(now + self.get_backlog(now) + cost);
        start
    }

    /// Counts an operation that starts regardless of the limit. The next waits for `cost` at most.
    pub fn force_charge(&mut self, now: Instant, cost: Duration) {
        self.backlog_end = Some(now + self.get_backlog(now).min(self.burst) + cost);
    }

    /// Subtracts a `cost` that was counted but not incurred.
    pub fn refund(&mut self, now: Instant, cost: Duration) {
        self.backlog_end = Some(now + self.get_backlog(now).saturating_sub(cost));
    }

    /// Returns when the operations so far would end at the allowed rate, if there were any.
    pub fn get_backlog_end(&self) -> Option<Instant> {
        self.backlog_end
    }

    fn get_backlog(&self, now: Instant) -> Duration {
        self.backlog_end.map_or(Duration::ZERO, |end| end.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_secs(1);

    #[test]
    fn burst_is_followed_by_the_allowed_rate() {
        let (mut limiter, now) = (RateLimiter::new(COST), Instant::now());
        assert_eq!([(); 3].map(|()| limiter.try_charge(now, COST)), [Ok(()), Ok(()), Err(COST)]);
        assert_eq!([(); 2].map(|()| limiter.reserve(now, COST) - now), [COST, 2 * COST]);
        limiter.refund(now, COST);
        assert_eq!(limiter.get_delay(now), 2 * COST);
        // An idle period saves no more than the burst.
        let later = now + 100 * COST;
        assert_eq!([(); 3].map(|()| limiter.try_charge(later, COST).is_ok()), [true, true, false]);
    }

    #[test]
    fn forced_operations_delay_the_next_by_one_cost() {
        let (mut limiter, now) = (RateLimiter::new(COST), Instant::now());
        (0..10).for_each(|_| limiter.force_charge(now, COST));
        assert_eq!(limiter.get_delay(now), COST);
    }
}
