//! The reports that this validator may sign for one core in one rotation.
//!
//! Assurers store reports of a group up to a cost of its quota. Each report needs two of the three
//! guarantors, so the group stays within that if each admits at most two thirds of it.
//!
//! Part of the budget is reserved: for each anchor slot, one of the `Reservations` for each of up to
//! `CORE_BUILDER_CAPACITY` builders. A reservation that is unused when its anchor stops being recent
//! serves a late package of its builder. Each builder keeps one of those, and any further one joins the
//! unreserved part, which all other packages share.
//!
//! A package's outputs are unknown at admission, so its cost is settled before its report is signed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
};

use coreguard_protocol::{
    CORE_BUILDER_CAPACITY, Cost, Public, RESERVED_EARLIER_SLOTS, Reservations, Slot,
    WorkPackageHash,
};

pub struct ReportBudget {
    rotation: Range<Slot>,
    reservations: Reservations,
    /// The anchor slots and builders of the admitted packages, unless the core has too many builders.
    admitted_anchors: Option<BTreeSet<(Slot, Public)>>,
    /// An upper bound on what an earlier run of this validator signed in `rotation`.
    inherited_cost: Cost,
    /// What is set aside for each admitted package.
    admitted_costs: BTreeMap<WorkPackageHash, Cost>,
    /// The admitted packages that a co-guarantor has only announced, and that have no job.
    announced_hashes: BTreeSet<WorkPackageHash>,
    /// The sum of `admitted_costs`.
    admitted_cost: Cost,
    repeated_cost: Cost,
    /// It never decreases, so that a clock step cannot restore a released reservation.
    current_slot: Slot,
    /// The builders that have used a reservation, for each anchor slot that still has some.
    reserved_builders: BTreeMap<Slot, BTreeSet<Public>>,
    /// The unreserved packages that this validator has admitted as their lead in `current_slot`.
    led_cost: Cost,
}

/// A package that asks for a part of the budget.
#[derive(Clone, Copy)]
pub struct BudgetRequest {
    pub package_hash: WorkPackageHash,
    pub builder: Public,
    pub anchor_slot: Slot,
    /// Its cost without outputs.
    pub cost: Cost,
    pub is_share: bool,
    pub is_repeated: bool,
}

/// The part of the budget that pays for a package.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allocation {
    Reserved,
    Unreserved,
    /// An earlier job of the package has paid.
    Existing,
}

impl ReportBudget {
    pub fn new(rotation: Range<Slot>, reservations: Reservations, inherited_cost: Cost) -> Self {
        Self {
            reservations,
            announced_hashes: BTreeSet::new(),
            admitted_anchors: (reservations.builder_count <= CORE_BUILDER_CAPACITY)
                .then(BTreeSet::new),
            inherited_cost,
            admitted_costs: BTreeMap::new(),
            admitted_cost: 0,
            repeated_cost: 0,
            current_slot: rotation.start,
            reserved_builders: BTreeMap::new(),
            led_cost: 0,
            rotation,
        }
    }

    /// Returns what would pay for `request` in `current_slot`, or `None` if it must wait for a later slot.
    pub fn check(&mut self, request: BudgetRequest, current_slot: Slot) -> Option<Allocation> {
        if current_slot > self.current_slot {
            self.advance_slot(current_slot);
        }
        if self.admitted_costs.contains_key(&request.package_hash) {
            return Some(Allocation::Existing);
        }
        if self.find_reservation(request).is_some() {
            let excess_cost = request.cost.saturating_sub(self.reservations.cost);
            return (excess_cost <= self.get_unreserved_cost()).then_some(Allocation::Reserved);
        }
        // The other two leads may be admitting as many at this moment, and this one must accept their shares.
        // Nothing is released in the first slot, so a burst of four needs its lead's third rounded up.
        // If all three leads do that at once, each refuses one share, and a builder may have to retry.
        let own_share_count = if self.current_slot == self.rotation.start { 1 } else { 2 };
        let share_margin =
            if request.is_share { 0 } else { 2 * self.led_cost + own_share_count * request.cost };
        // Anyone can repeat a package, so repetitions take at most half of the unreserved part.
        let repetition_margin = if request.is_repeated { self.repeated_cost } else { 0 };
        (self.get_unreserved_cost() >= request.cost + share_margin.max(repetition_margin))
            .then_some(Allocation::Unreserved)
    }

    /// Returns whether `request` is its builder's first package of an anchor slot of this rotation, on
    /// a core that reserves one for every builder. That reservation may have been released.
    pub fn is_first_package(&self, request: BudgetRequest) -> bool {
        let key = (request.anchor_slot, request.builder);
        !request.is_repeated
            && self.rotation.contains(&request.anchor_slot)
            && self.admitted_anchors.as_ref().is_some_and(|anchors| !anchors.contains(&key))
    }

    /// Counts a package for which [`Self::check`] has just returned `allocation`.
    pub fn charge(&mut self, request: BudgetRequest, allocation: Allocation) {
        // A reserved package keeps all of its reservation until its outputs are known.
        let min_cost = if allocation == Allocation::Reserved { self.reservations.cost } else { 0 };
        if allocation != Allocation::Existing {
            self.set_cost(request.package_hash, request.cost.max(min_cost));
        }
        if let Some(anchors) = self.admitted_anchors.as_mut().filter(|_| !request.is_repeated) {
            anchors.insert((request.anchor_slot, request.builder));
        }
        match allocation {
            Allocation::Reserved => {
                if let Some(slot) = self.find_reservation(request) {
                    self.reserved_builders.entry(slot).or_default().insert(request.builder);
                }
            }
            Allocation::Unreserved => {
                self.led_cost += request.cost * Cost::from(!request.is_share);
                self.repeated_cost += request.cost * Cost::from(request.is_repeated);
            }
            Allocation::Existing => {}
        }
    }

    /// Notes that the package `package_hash`, which has just been charged, has no job.
    pub fn add_announcement(&mut self, package_hash: WorkPackageHash) {
        self.announced_hashes.insert(package_hash);
    }

    /// Returns whether an announcement has paid for the first job of `package_hash`.
    pub fn take_announcement(&mut self, package_hash: WorkPackageHash) -> bool {
        self.announced_hashes.remove(&package_hash)
    }

    /// Replaces what is set aside for an admitted package by the `cost` of its report. Returns whether
    /// the budget covers that, as it must before the report is signed.
    pub fn try_settle(&mut self, package_hash: WorkPackageHash, cost: Cost) -> bool {
        let is_covered = (self.admitted_costs.get(&package_hash))
            .is_some_and(|admitted_cost| cost <= admitted_cost + self.get_unreserved_cost());
        if is_covered {
            self.set_cost(package_hash, cost);
        }
        is_covered
    }

    fn set_cost(&mut self, package_hash: WorkPackageHash, cost: Cost) {
        let old_cost = self.admitted_costs.insert(package_hash, cost).unwrap_or(0);
        self.admitted_cost = self.admitted_cost + cost - old_cost;
    }

    /// Releases the reservations of past slots, except one for each builder that has no other late one.
    fn advance_slot(&mut self, current_slot: Slot) {
        let (old_start, old_cost) = (self.get_reserved_anchors().start, self.get_unreserved_cost());
        (self.current_slot, self.led_cost) = (current_slot, 0);
        let late_slot = self.get_reserved_anchors().start;
        let retained = self.reserved_builders.split_off(&late_slot);
        let past_builders = mem::replace(&mut self.reserved_builders, retained);
        // It excludes the reservations that other builders or an earlier run have used.
        let released_count =
            ((self.get_unreserved_cost() - old_cost) / self.reservations.cost) as usize;
        let has_unused_reservation = |builder: &Public| {
            let used_count = past_builders.values().filter(|used| used.contains(builder)).count();
            used_count < (old_start..late_slot).len()
        };
        if self.rotation.contains(&current_slot)
            && let Some(builders) = self.reserved_builders.get_mut(&late_slot)
        {
            builders.extract_if(.., has_unused_reservation).take(released_count).for_each(drop);
        }
    }

    /// The previous slot counts, because a package sent at its end arrives in the current one. The slot
    /// before that is for late packages, which thus take no reservation from a recent one.
    fn get_reserved_anchors(&self) -> Range<Slot> {
        self.current_slot.saturating_sub(RESERVED_EARLIER_SLOTS)..self.rotation.end
    }

    /// Returns the anchor slot whose reservation can pay for `request`.
    fn find_reservation(&self, request: BudgetRequest) -> Option<Slot> {
        let anchors = self.get_reserved_anchors();
        // No package uses a slot before its anchor, which an earlier run may have used.
        let slot = request.anchor_slot.max(anchors.start);
        let is_unused = self.reserved_builders.get(&slot).is_none_or(|builders| {
            builders.len() < self.reservations.count() && !builders.contains(&request.builder)
        });
        (!request.is_repeated && anchors.contains(&slot) && is_unused).then_some(slot)
    }

    /// Returns what is left beside the unused reservations.
    fn get_unreserved_cost(&self) -> Cost {
        let limit = self.reservations.get_group_quota(&self.rotation) * 2 / 3;
        let used_count: usize = self.reserved_builders.values().map(BTreeSet::len).sum();
        let unused_count =
            self.get_reserved_anchors().len() * self.reservations.count() - used_count;
        let reserved_cost = unused_count as Cost * self.reservations.cost;
        limit.saturating_sub(self.inherited_cost + self.admitted_cost + reserved_cost)
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::{RESERVATION_COST, get_group_quota};

    use super::*;

    const ROTATION: Range<Slot> = 10..20;
    /// Two thirds of the group quota of `ROTATION`.
    const LIMIT: usize = 56;

    impl ReportBudget {
        fn admit(&mut self, request: BudgetRequest, current_slot: Slot) -> Option<Allocation> {
            self.check(request, current_slot)
                .inspect(|&allocation| self.charge(request, allocation))
        }

        /// Offers 100 new packages like `template`, and returns the number admitted.
        fn count_admitted(&mut self, template: BudgetRequest, current_slot: Slot) -> usize {
            let admit_next = |_: &_| {
                let package_hash = [self.admitted_costs.len() as u8; 32].into();
                self.admit(BudgetRequest { package_hash, ..template }, current_slot).is_some()
            };
            (0..100).filter(admit_next).count()
        }
    }

    fn create_budget(
        rotation: Range<Slot>,
        builder_count: usize,
        inherited_cost: Cost,
    ) -> ReportBudget {
        let reservations = Reservations { builder_count, cost: RESERVATION_COST };
        ReportBudget::new(rotation, reservations, inherited_cost)
    }

    fn build_share(builder_byte: u8, anchor_slot: Slot) -> BudgetRequest {
        let mut package_hash = [0xff; 32];
        package_hash[..2].copy_from_slice(&[builder_byte, anchor_slot as u8]);
        BudgetRequest {
            package_hash: package_hash.into(),
            builder: [builder_byte; 32].into(),
            anchor_slot,
            cost: RESERVATION_COST,
            is_share: true,
            is_repeated: false,
        }
    }

    #[test]
    fn flood_reaches_the_limit_and_leaves_each_builder_one_package_per_anchor() {
        for rotation in [10..11, ROTATION, 10..40] {
            let mut budget = create_budget(rotation.clone(), 30, 0);
            // Each package arrives as late as it can.
            for slot in rotation.start..=rotation.end {
                budget.count_admitted(build_share(0, 0), slot);
                for builder in 0..CORE_BUILDER_CAPACITY as u8 {
                    let request =
                        BudgetRequest { is_share: false, ..build_share(builder, slot - 1) };
                    assert_eq!(budget.admit(request, slot), Some(Allocation::Reserved));
                }
                assert_eq!(budget.admit(build_share(9, slot - 1), slot), None);
            }
            assert_eq!(budget.admitted_cost * 3, get_group_quota(&rotation) * 2);
        }
    }

    #[test]
    fn unused_reservations_are_released_once() {
        let mut budget = create_budget(ROTATION, 2, 0);
        assert_eq!(budget.count_admitted(build_share(0, 0), 10), LIMIT - 2 * 12 + 1);
        assert_eq!(budget.count_admitted(build_share(0, 0), 12), 2 * 2);
        assert_eq!(budget.admit(build_share(0, 10), 10), None);
        assert_eq!(budget.count_admitted(build_share(0, 12), 12), 1);
    }

    #[test]
    fn second_job_of_a_package_costs_nothing() {
        let mut budget = create_budget(ROTATION, 1, 0);
        assert_eq!(budget.admit(build_share(0, 1), 10), Some(Allocation::Reserved));
        assert_eq!(budget.admit(build_share(0, 0), 10), Some(Allocation::Unreserved));
        budget.count_admitted(build_share(0, 0), 10);
        assert_eq!(budget.admit(build_share(0, 0), 10), Some(Allocation::Existing));
    }

    #[test]
    fn lead_takes_a_third_and_repetitions_take_half_of_the_unreserved_part() {
        let share = build_share(0, 0);
        for (request, expected_count) in [
            (share, 1 + 8),
            (BudgetRequest { is_share: false, ..share }, 1 + 3),
            (BudgetRequest { is_share: false, anchor_slot: 10, ..share }, 4),
            (BudgetRequest { is_repeated: true, anchor_slot: 9, ..share }, 4),
        ] {
            let mut budget = create_budget(ROTATION, 4, 0);
            assert_eq!(budget.count_admitted(request, 10), expected_count);
        }
    }

    #[test]
    fn third_of_a_lead_is_rounded_down_after_the_first_slot() {
        let mut budget = create_budget(ROTATION, 4, 4 * RESERVATION_COST);
        budget.advance_slot(11);
        assert_eq!(budget.get_unreserved_cost(), 8 * RESERVATION_COST);
        let request = BudgetRequest { is_share: false, ..build_share(0, 0) };
        assert_eq!(budget.count_admitted(request, 11), 1 + 2);
    }

    #[test]
    fn outputs_use_their_own_reservation_and_then_the_unreserved_part() {
        let mut budget = create_budget(ROTATION, 4, 0);
        let [first, second] =
            [10, 0].map(|slot| BudgetRequest { cost: 1_000, ..build_share(0, slot) });
        budget.admit(first, 10).unwrap();
        budget.admit(build_share(0, 1), 10).unwrap();
        assert_eq!(budget.admit(second, 10), Some(Allocation::Unreserved));
        let max_cost = budget.get_unreserved_cost() + second.cost;
        assert!(!budget.try_settle(second.package_hash, max_cost + 1));
        assert!(budget.try_settle(second.package_hash, max_cost));
        assert!(!budget.try_settle(first.package_hash, RESERVATION_COST + 1));
        assert!(budget.try_settle(first.package_hash, first.cost));
        assert_eq!(budget.get_unreserved_cost(), RESERVATION_COST - first.cost);
    }

    #[test]
    fn reports_of_an_earlier_run_use_only_the_unreserved_part() {
        let mut budget = create_budget(ROTATION, 1, get_group_quota(&ROTATION));
        assert_eq!(budget.count_admitted(build_share(0, 15), 15), 1);
    }
}
