//! Exponential backoff with jitter.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    time::Duration,
};

/// Jitter shortens a delay by up to this fraction, so the maximum stays a bound.
const JITTER: f64 = 0.25;

/// Retry delays that double up to a maximum. It has no state, so one value serves many peers.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Creates a backoff that starts at `first_delay`.
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { first_delay, max_delay }
    }

    /// Returns the delay before the retry with index `retry_index`, counted from 0.
    ///
    /// The jitter is a function of the arguments, which keeps simulations reproducible. `seed`
    /// should differ between the parties that may fail together.
    pub fn get_delay(self, retry_index: u32, seed: impl Hash) -> Duration {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((retry_index, seed));
        self.get_full_delay(retry_index).mul_f64(1.0 - JITTER * hash as f64 / u64::MAX as f64)
    }

    /// Returns that delay without jitter, for parties that are too few to need spreading.
    pub fn get_full_delay(self, retry_index: u32) -> Duration {
        self.first_delay.saturating_mul(2u32.saturating_pow(retry_index)).min(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_and_spread_over_the_jitter() {
        let backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(320));
        for (retry_index, expected_ms) in [(0, 75..=99), (1, 150..=199), (u32::MAX, 240..=319)] {
            let delays = (0..1_000).map(|seed| backoff.get_delay(retry_index, seed).as_millis());
            assert_eq!(delays.clone().min().unwrap()..=delays.max().unwrap(), expected_ms);
        }
    }
}
