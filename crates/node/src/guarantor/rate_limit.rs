//! The admission rate of each core.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::CoreIndex;
use tokio::time::Instant;

const PACKAGES_PER_SLOT: u32 = 2;
/// Packages from builders that may arrive at once, so that a backlog drains.
const SUBMISSION_BURST: u32 = 4;
/// A share has passed its lead's limit. The larger burst tolerates three leads that admit at once.
const SHARE_BURST: u32 = 3 * SUBMISSION_BURST;

/// The generic cell rate algorithm.
pub struct RateLimiter {
    interval: Duration,
    /// When each core's packages admitted so far would end if they were evenly spaced.
    backlog_ends: BTreeMap<CoreIndex, Instant>,
}

impl RateLimiter {
    pub fn new(slot_duration: Duration) -> Self {
        Self { interval: slot_duration / PACKAGES_PER_SLOT, backlog_ends: BTreeMap::new() }
    }

    /// Counts one package, or returns how long it must wait.
    pub fn admit(&mut self, core: CoreIndex, now: Instant, is_share: bool) -> Result<(), Duration> {
        let burst = if is_share { SHARE_BURST } else { SUBMISSION_BURST };
        let backlog_end =
            self.backlog_ends.get(&core).map_or(now, |&end| end.max(now)) + self.interval;
        let excess = (backlog_end - now).saturating_sub(self.interval * burst);
        if !excess.is_zero() {
            return Err(excess);
        }
        self.backlog_ends.insert(core, backlog_end);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_followed_by_two_packages_per_slot() {
        let (start, mut limiter) = (Instant::now(), RateLimiter::new(Duration::from_secs(6)));
        (0..SUBMISSION_BURST).for_each(|_| limiter.admit(0, start, false).unwrap());
        let delay = limiter.admit(0, start, false).unwrap_err();
        assert_eq!(delay, Duration::from_secs(3));
        assert_eq!(limiter.admit(0, start + delay, false), Ok(()));
        assert_eq!(limiter.admit(0, start + delay, false), Err(delay));
        assert_eq!(limiter.admit(0, start + delay, true), Ok(()));
        assert_eq!(limiter.admit(1, start + delay, false), Ok(()));
    }
}
