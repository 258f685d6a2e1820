//! The admission rate of each core.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::{CoreIndex, Slot};
use tokio::time::Instant;

use super::admission::Origin;

const PACKAGES_PER_SLOT: u32 = 2;
/// Packages from builders that may arrive at once, so that a backlog drains.
const SUBMISSION_BURST: u32 = 4;
/// A share has passed its lead's limit. The larger burst tolerates three leads that admit at once.
const SHARE_BURST: u32 = 3 * SUBMISSION_BURST;

/// The generic cell rate algorithm, with one exemption per slot and origin, so that a rollup's
/// backlog or excess never delays its newest package.
pub struct RateLimiter {
    interval: Duration,
    backlogs: BTreeMap<CoreIndex, Backlog>,
    /// The recent anchor slots whose exemption is used.
    exemptions: BTreeSet<(Slot, CoreIndex, Origin)>,
}

/// When one core's admitted packages would end if they were evenly spaced.
struct Backlog {
    /// Limits builders. It counts every package, but only up to `SUBMISSION_BURST`, so that a
    /// refused package waits for one `interval` at most.
    submission_end: Instant,
    /// Limits shares. It omits exempt packages, or it would refuse what a lead has admitted.
    share_end: Instant,
}

/// A package that asks for admission.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub core: CoreIndex,
    pub origin: Origin,
    pub anchor_slot: Slot,
    pub current_slot: Slot,
}

impl Arrival {
    /// The previous slot counts, because a package sent at its end arrives in the current one.
    pub fn is_recent(self) -> bool {
        self.anchor_slot.saturating_add(1) >= self.current_slot
    }
}

impl RateLimiter {
    pub fn new(slot_duration: Duration) -> Self {
        Self {
            interval: slot_duration / PACKAGES_PER_SLOT,
            backlogs: BTreeMap::new(),
            exemptions: BTreeSet::new(),
        }
    }

    /// Counts one package, or returns how long it must wait.
    pub fn admit(&mut self, arrival: Arrival, now: Instant) -> Result<(), Duration> {
        let Arrival { core, origin, anchor_slot, .. } = arrival;
        self.exemptions.retain(|&(anchor_slot, ..)| Arrival { anchor_slot, ..arrival }.is_recent());
        let is_exempt = arrival.is_recent() && self.exemptions.insert((anchor_slot, core, origin));

        let backlog =
            self.backlogs.entry(core).or_insert(Backlog { submission_end: now, share_end: now });
        let add_package = |end: Instant, burst: u32| {
            let (end, max_end) = (end.max(now) + self.interval, now + self.interval * burst);
            (end.min(max_end), end.saturating_duration_since(max_end))
        };
        let (submission_end, submission_delay) =
            add_package(backlog.submission_end, SUBMISSION_BURST);
        let (share_end, share_delay) = add_package(backlog.share_end, SHARE_BURST);
        if !is_exempt {
            let delay = if origin == Origin::Builder { submission_delay } else { share_delay };
            if !delay.is_zero() {
                return Err(delay);
            }
            backlog.share_end = share_end;
        }
        backlog.submission_end = submission_end;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Arrival =
        Arrival { core: 0, origin: Origin::Builder, anchor_slot: 5, current_slot: 10 };

    fn exhaust_burst(now: Instant) -> RateLimiter {
        let mut limiter = RateLimiter::new(Duration::from_secs(6));
        (0..SUBMISSION_BURST).for_each(|_| limiter.admit(OLD, now).unwrap());
        limiter
    }

    #[test]
    fn burst_is_followed_by_two_packages_per_slot() {
        let start = Instant::now();
        let mut limiter = exhaust_burst(start);
        let delay = limiter.admit(OLD, start).unwrap_err();
        assert_eq!(delay, Duration::from_secs(3));
        assert_eq!(limiter.admit(OLD, start + delay), Ok(()));
        assert_eq!(limiter.admit(OLD, start + delay), Err(delay));
        let share = Arrival { origin: Origin::CoGuarantor([1; 32].into()), ..OLD };
        assert_eq!(limiter.admit(share, start + delay), Ok(()));
        assert_eq!(limiter.admit(Arrival { core: 1, ..OLD }, start + delay), Ok(()));
    }

    #[test]
    fn only_the_first_package_of_a_recent_anchor_passes_a_backlog() {
        let now = Instant::now();
        let mut limiter = exhaust_burst(now);
        let results = [8, 9, 9, 10, 10]
            .map(|anchor_slot| limiter.admit(Arrival { anchor_slot, ..OLD }, now).is_ok());
        assert_eq!(results, [false, true, false, true, false]);
    }
}
