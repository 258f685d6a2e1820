//! One budget for all the traffic that a node repeats.
//!
//! Late replies look like failures, so retries that only timers limit can sustain an overload after
//! its cause has gone. Here they are paid for by successes. See `journal/overload.md`.

use std::time::Duration;

use coreguard_protocol::Parameters;
use coreguard_runtime::RateLimiter;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Without any success, an empty budget is full again after this many slots.
const REFILL_SLOTS: u32 = 12;
/// The capacity, in requests per validator: all shards of two packages.
const CAPACITY_PER_VALIDATOR: u32 = 2;
/// Retries at this rate overload no network, however small.
const MIN_CAPACITY: u32 = 1_024;
const SUCCESSES_PER_RETRY: u32 = 2;

/// Whether a package waits for a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Critical,
    /// It leaves half of the capacity to `Critical` retries.
    Deferrable,
}

pub struct RetryBudget {
    /// Its backlog is the time that the spent part of the budget needs to refill.
    spent: Mutex<RateLimiter>,
    refill_duration: Duration,
    retry_cost: Duration,
}

impl RetryBudget {
    pub fn new(parameters: &Parameters) -> Self {
        let capacity = CAPACITY_PER_VALIDATOR * u32::from(parameters.validator_count);
        let refill_duration = parameters.slot_duration() * REFILL_SLOTS;
        let retry_cost = refill_duration / capacity.max(MIN_CAPACITY);
        Self { spent: Mutex::default(), refill_duration, retry_cost }
    }

    /// Charges the repetition of `count` shards or requests, unless the budget is too low.
    pub fn try_withdraw(&self, count: usize, urgency: Urgency) -> bool {
        let limit = match urgency {
            Urgency::Critical => self.refill_duration,
            Urgency::Deferrable => self.refill_duration / 2,
        };
        let (now, cost) = (Instant::now(), self.retry_cost * count as u32);
        let mut spent = self.spent.lock();
        let is_allowed = spent.get_delay(now) + cost <= limit;
        if is_allowed {
            spent.reserve(now, cost);
        }
        is_allowed
    }

    pub fn deposit(&self, success_count: usize) {
        let refund = self.retry_cost * success_count as u32 / SUCCESSES_PER_RETRY;
        self.spent.lock().refund(Instant::now(), refund);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn retries_are_limited_by_successes_and_a_minimum_rate() {
        let parameters = Parameters::new(600, Duration::ZERO);
        let budget = RetryBudget::new(&parameters);
        let drain = |urgency| (0..).take_while(|_| budget.try_withdraw(1, urgency)).count();
        assert_eq!([Urgency::Deferrable, Urgency::Critical].map(drain), [600, 600]);
        budget.deposit(40);
        assert_eq!([Urgency::Deferrable, Urgency::Critical].map(drain), [0, 20]);
        tokio::time::sleep(parameters.slot_duration()).await;
        assert_eq!(drain(Urgency::Critical), 100);
        budget.deposit(1_000_000);
        assert_eq!(drain(Urgency::Critical), 1_200);
    }
}
