//! The admission rate of each core, shared equally by its builders.
//!
//! Each builder has a backlog of admitted packages. A core drains one slot of its budget per slot,
//! split between the builders that have a backlog, so a flood takes only what the others leave.
//! All three guarantors count the same packages, because one that gets neither a copy nor a share of a
//! signed package gets an announcement.
//! A package with a reservation in the `ReportBudget` adds to the backlog, but never waits for it.
//! A builder with a `Quota` must also stay within that.

use std::{collections::BTreeMap, num::NonZeroU32, time::Duration};

use coreguard_protocol::{CoreIndex, Cost, Public, Quota, SLOT_COST, Slot};
use coreguard_runtime::RateLimiter;
use tokio::time::Instant;

use super::scheduler::AccountKey;

/// The backlog up to which a builder's packages are admitted, so that a few may arrive at once.
const SUBMISSION_BURST_SLOTS: u32 = 2;
/// For the first package of a recent anchor slot, if other builders have taken its reservations.
const FIRST_PACKAGE_BURST_SLOTS: u32 = 2 * SUBMISSION_BURST_SLOTS;
/// Three leads that admit at once have not seen each other's packages, and a refused share wastes
/// what its lead has counted.
const SHARE_BURST_SLOTS: u32 = 3 * SUBMISSION_BURST_SLOTS;
/// Reserved packages can exceed the core's budget, and must not build a backlog that never drains.
const MAX_BACKLOG_SLOTS: u32 = SHARE_BURST_SLOTS + SUBMISSION_BURST_SLOTS;
/// The slots of its quota that a builder may use in advance, and three times that for shares.
const QUOTA_BURST_SLOTS: u32 = 2;

pub struct AdmissionRates {
    slot_duration: Duration,
    /// The builders whose quota has yet to pay for their admitted packages.
    quotas: BTreeMap<AccountKey, RateLimiter>,
    update_instant: Instant,
    cores: BTreeMap<CoreIndex, BTreeMap<Public, Backlog>>,
}

#[derive(Default)]
struct Backlog {
    /// The time in which it would drain if its builder had the core to itself.
    drain_time: Duration,
    newest_anchor_slot: Slot,
}

/// A package that asks for admission.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub account: AccountKey,
    pub is_share: bool,
    /// Whether the `ReportBudget` has a reservation for it, or has released one that it did not use.
    pub is_reserved: bool,
    pub anchor_slot: Slot,
    pub current_slot: Slot,
    /// The length of its bundle and exports.
    pub data_len: usize,
    /// Without its outputs, which [`AdmissionRates::add_backlog`] counts later.
    pub cost: Cost,
    pub quota: Quota,
}

impl Arrival {
    /// The previous slot counts, because a package sent at its end arrives in the current one.
    pub fn is_recent(self) -> bool {
        self.anchor_slot.saturating_add(1) >= self.current_slot
    }

    /// Returns the slots of its quota that it uses.
    fn get_quota_cost(self) -> f64 {
        let get_cost = |amount: usize, limit: Option<NonZeroU32>| {
            limit.map_or(0.0, |limit| amount as f64 / f64::from(limit.get()))
        };
        get_cost(1, self.quota.packages_per_slot)
            .max(get_cost(self.data_len, self.quota.bytes_per_slot))
    }
}

impl AdmissionRates {
    pub fn new(slot_duration: Duration, now: Instant) -> Self {
        Self { slot_duration, quotas: BTreeMap::new(), update_instant: now, cores: BTreeMap::new() }
    }

    /// Returns how long a package must wait, unless it may be admitted now.
    pub fn check(&mut self, arrival: Arrival, now: Instant) -> Result<(), Duration> {
        self.drain_backlogs(now);
        self.quotas.retain(|_, quota| !quota.get_delay(now).is_zero());
        match self.get_core_delay(arrival).max(self.get_quota_delay(arrival, now)) {
            Duration::ZERO => Ok(()),
            delay => Err(delay),
        }
    }

    /// Counts a package that has just passed [`Self::check`].
    pub fn charge(&mut self, arrival: Arrival) {
        let backlog = self.extend_backlog(arrival.account, arrival.cost);
        backlog.newest_anchor_slot = backlog.newest_anchor_slot.max(arrival.anchor_slot);
        let cost = self.slot_duration.mul_f64(arrival.get_quota_cost());
        self.quotas.entry(arrival.account).or_default().reserve(self.update_instant, cost);
    }

    /// Counts `cost` for a package of `account` that has been admitted.
    pub fn add_backlog(&mut self, account: AccountKey, cost: Cost, now: Instant) {
        self.drain_backlogs(now);
        self.extend_backlog(account, cost);
    }

    fn extend_backlog(&mut self, (core, builder): AccountKey, cost: Cost) -> &mut Backlog {
        let (time, max_time) = (self.get_drain_time(cost), self.slot_duration * MAX_BACKLOG_SLOTS);
        let backlog = self.cores.entry(core).or_default().entry(builder).or_default();
        backlog.drain_time = (backlog.drain_time + time).min(max_time);
        backlog
    }

    fn get_drain_time(&self, cost: Cost) -> Duration {
        let nanos = self.slot_duration.as_nanos() * u128::from(cost) / u128::from(SLOT_COST);
        Duration::from_nanos(nanos as u64)
    }

    fn get_core_delay(&self, arrival: Arrival) -> Duration {
        if arrival.is_reserved {
            return Duration::ZERO;
        }
        let (core, builder) = arrival.account;
        let Some(backlogs) = self.cores.get(&core) else { return Duration::ZERO };
        let Some(backlog) = backlogs.get(&builder) else { return Duration::ZERO };
        let is_first = arrival.is_recent() && arrival.anchor_slot > backlog.newest_anchor_slot;
        let burst = match (arrival.is_share, is_first) {
            (true, _) => SHARE_BURST_SLOTS,
            (false, true) => FIRST_PACKAGE_BURST_SLOTS,
            (false, false) => SUBMISSION_BURST_SLOTS,
        };
        let drain_time = backlog.drain_time + self.get_drain_time(arrival.cost);
        drain_time.saturating_sub(self.slot_duration * burst) * backlogs.len() as u32
    }

    fn get_quota_delay(&self, arrival: Arrival, now: Instant) -> Duration {
        let burst = self.slot_duration * QUOTA_BURST_SLOTS * if arrival.is_share { 3 } else { 1 };
        self.quotas
            .get(&arrival.account)
            .map_or(Duration::ZERO, |quota| quota.get_delay(now + burst))
    }

    fn drain_backlogs(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_instant, now);
        self.cores.retain(|_, backlogs| {
            let mut remaining_time = elapsed;
            while let Some(shortest) = backlogs.values().map(|backlog| backlog.drain_time).min() {
                let builder_count = backlogs.len() as u32;
                let step = shortest.min(remaining_time / builder_count);
                remaining_time -= step * builder_count;
                backlogs.values_mut().for_each(|backlog| backlog.drain_time -= step);
                backlogs.retain(|_, backlog| !backlog.drain_time.is_zero());
                if step < shortest {
                    return true;
                }
            }
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(6);

    impl AdmissionRates {
        fn admit(&mut self, arrival: Arrival, now: Instant) -> Result<(), Duration> {
            self.check(arrival, now).map(|()| self.charge(arrival))
        }
    }

    fn build_arrival(builder_byte: u8, anchor_slot: Slot, current_slot: Slot) -> Arrival {
        let account = (0, [builder_byte; 32].into());
        Arrival {
            account,
            is_share: false,
            is_reserved: false,
            anchor_slot,
            current_slot,
            data_len: 1_000,
            cost: SLOT_COST / 2,
            quota: Quota::default(),
        }
    }

    fn exhaust_burst(now: Instant) -> AdmissionRates {
        let mut limiter = AdmissionRates::new(SLOT, now);
        (0..2 * SUBMISSION_BURST_SLOTS)
            .for_each(|_| limiter.admit(build_arrival(1, 5, 10), now).unwrap());
        limiter
    }

    /// Returns the packages admitted in 100 slots, if builder `i` offers `offered_counts[i]` in each.
    fn count_admitted<const N: usize>(offered_counts: [u32; N]) -> [u32; N] {
        let start = Instant::now();
        let (mut limiter, mut admitted_counts) = (AdmissionRates::new(SLOT, start), [0; N]);
        for (slot, step) in (0..100).flat_map(|slot| (0..20).map(move |step| (slot, step))) {
            let now = start + SLOT * slot + SLOT * step / 20;
            for builder in (0..N).filter(|&builder| step % (20 / offered_counts[builder]) == 0) {
                let result = limiter.admit(build_arrival(builder as u8, slot, slot), now);
                admitted_counts[builder] += u32::from(result.is_ok());
            }
        }
        admitted_counts
    }

    #[test]
    fn burst_is_followed_by_two_packages_per_slot() {
        let (start, old) = (Instant::now(), build_arrival(1, 5, 10));
        let mut limiter = exhaust_burst(start);
        let delay = limiter.admit(old, start).unwrap_err();
        assert_eq!(delay, Duration::from_secs(3));
        assert_eq!(limiter.admit(old, start + delay), Ok(()));
        assert_eq!(limiter.admit(old, start + delay), Err(delay));
        assert_eq!(limiter.admit(Arrival { is_share: true, ..old }, start + delay), Ok(()));
        let other_core = Arrival { account: (1, old.account.1), ..old };
        assert_eq!(limiter.admit(other_core, start + delay), Ok(()));
    }

    #[test]
    fn only_the_first_package_of_a_recent_anchor_passes_a_backlog() {
        let now = Instant::now();
        let mut limiter = exhaust_burst(now);
        let results = [8, 9, 9, 10, 10]
            .map(|anchor| limiter.admit(build_arrival(1, anchor, 10), now).is_ok());
        assert_eq!(results, [false, true, false, true, false]);
    }

    #[test]
    fn a_full_backlog_of_shares_delays_a_first_package_only_without_a_reservation() {
        for (builder_count, is_reserved) in [(1, true), (2, true), (3, true), (3, false)] {
            let now = Instant::now();
            let mut limiter = AdmissionRates::new(SLOT, now);
            for builder in 0..builder_count {
                let share = Arrival { is_share: true, ..build_arrival(builder, 5, 10) };
                (0..2 * SHARE_BURST_SLOTS).for_each(|_| limiter.admit(share, now).unwrap());
            }
            for is_share in [false, true] {
                let first = Arrival { is_share, is_reserved, ..build_arrival(0, 10, 10) };
                assert_eq!(limiter.check(first, now).is_ok(), is_reserved, "{builder_count}");
            }
        }
    }

    #[test]
    fn first_packages_cannot_raise_a_backlog_without_limit() {
        let now = Instant::now();
        let mut limiter = AdmissionRates::new(SLOT, now);
        let admitted =
            (0..100).filter(|&slot| limiter.admit(build_arrival(1, slot, slot), now).is_ok());
        assert_eq!(admitted.count(), 8);
        let reserved = Arrival { is_reserved: true, ..build_arrival(1, 100, 100) };
        (0..100).for_each(|_| limiter.admit(reserved, now).unwrap());
        // The backlog is 16 packages, and must drain to three.
        assert_eq!(limiter.check(build_arrival(1, 100, 100), now), Err(SLOT * 13 / 2));
    }

    #[test]
    fn quota_charges_the_larger_of_packages_and_bytes() {
        for (limits, expected_count) in
            [([1, 0], 3), ([0, 1_000], 3), ([2, 1_000], 3), ([2, 9_000], 5)]
        {
            let [packages_per_slot, bytes_per_slot] = limits.map(NonZeroU32::new);
            let quota = Quota { packages_per_slot, bytes_per_slot };
            let (start, arrival) = (Instant::now(), Arrival { quota, ..build_arrival(1, 5, 10) });
            let mut limiter = AdmissionRates::new(SLOT, start);
            let admitted =
                (0..10).filter(|&step| limiter.admit(arrival, start + SLOT * step / 12).is_ok());
            assert_eq!(admitted.count(), expected_count, "{limits:?}");
        }
    }

    #[test]
    fn builders_share_the_rate_of_their_core_equally() {
        assert_eq!(count_admitted([20]), [203]);
        assert_eq!(count_admitted([20, 1]), [103, 100]);
        let counts = count_admitted([20, 10, 2, 1]);
        assert!(
            counts.iter().all(|count| (50..=50 + 2 * FIRST_PACKAGE_BURST_SLOTS).contains(count))
        );
    }
}
