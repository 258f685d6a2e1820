//! What a core may admit in each slot, and what a package costs.
//!
//! A package has one [`Cost`]: the larger of its shares of `packages_per_slot` and `bytes_per_slot`.
//! Every limit is a number of slots of that budget, so it follows both values. A report is charged by
//! the roster of the epoch in which it was signed, so a change affects no earlier report.

use std::ops::{Range, RangeInclusive};

use jam_std_common::max_bundle_size;

use crate::{
    ChainView, CoreIndex, Parameters, Roster, SEGMENT_LEN, Slot, VerifiedGuarantee, WorkReport,
    codec::Encode, messages::MAX_GUARANTEE_LEN, quota::KEY_LEN,
};

/// A part of a core's budget, of which each slot supplies [`SLOT_COST`].
pub type Cost = u64;
/// The budget of one slot.
pub const SLOT_COST: Cost = 1 << 32;

/// The values that `packages_per_slot` may have.
pub const PACKAGES_PER_SLOT_RANGE: RangeInclusive<u32> = 1..=512;
/// The values that `bytes_per_slot` may have.
pub const BYTES_PER_SLOT_RANGE: RangeInclusive<u32> = 100_000..=u32::MAX;
/// The value of `packages_per_slot` in a new network.
pub const DEFAULT_PACKAGES_PER_SLOT: u32 = 48;
/// The value of `packages_per_slot` in a roster that has none, as in those of earlier releases. The
/// default of `bytes_per_slot` is this many of the largest packages.
const BASE_PACKAGES_PER_SLOT: u32 = 2;
/// The builders of one core that can each have a package admitted in every slot. It is what two thirds
/// of [`get_group_quota`] allow.
pub const CORE_BUILDER_CAPACITY: usize = 4;
/// The least that each of those builders has reserved in every slot. By default, no package costs more.
pub const RESERVATION_COST: Cost = SLOT_COST / BASE_PACKAGES_PER_SLOT as Cost;

const GROUP_SLOTS_PER_SLOT: Cost = 3;
const GROUP_BURST_SLOTS: Cost = 12;
/// What a validator stores beside a report and its shard: signatures, a proof, index rows and padding.
const RECORD_OVERHEAD_LEN: usize = 4 << 10;

const PACKAGES_KEY: &[u8; KEY_LEN] = b"quota/01network/packages";
const BYTES_KEY: &[u8; KEY_LEN] = b"quota/01network/bytes\0\0\0";

/// The anchor slots before a rotation that have reservations in it.
pub const RESERVED_EARLIER_SLOTS: Slot = 2;

/// What one core reserves in each anchor slot for the first packages of its builders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservations {
    /// The builders that the core accepts.
    pub builder_count: usize,
    /// The cost of one reservation.
    pub cost: Cost,
}

impl Reservations {
    /// Returns the reservations of `core` under `roster`.
    pub fn new(parameters: &Parameters, roster: &Roster, core: CoreIndex) -> Self {
        CoreBudget::new(parameters, roster)
            .get_reservations(roster.iterate_authorizers(core).count())
    }

    /// Returns their number in each anchor slot.
    pub fn count(self) -> usize {
        self.builder_count.min(CORE_BUILDER_CAPACITY)
    }

    /// Returns the total cost of the reports of the core's group in `rotation` that an assurer stores.
    /// Two thirds of it cover the reservations, and leave at least as much as by default.
    pub fn get_group_quota(self, rotation: &Range<Slot>) -> Cost {
        let excess_cost = (self.count() as Cost * self.cost)
            .saturating_sub(CORE_BUILDER_CAPACITY as Cost * RESERVATION_COST);
        let anchor_count = rotation.len() as Cost + Cost::from(RESERVED_EARLIER_SLOTS);
        get_group_quota(rotation) + (excess_cost * anchor_count * 3).div_ceil(2)
    }
}

/// Returns the least value of [`Reservations::get_group_quota`], which a default budget has.
pub fn get_group_quota(rotation: &Range<Slot>) -> Cost {
    (GROUP_SLOTS_PER_SLOT * rotation.len() as Cost + GROUP_BURST_SLOTS) * SLOT_COST
}

/// What each core admits per slot during one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreBudget {
    /// The mean number of packages.
    pub packages_per_slot: u32,
    /// The mean of their [charged lengths](Self::get_charged_len). It also limits each package.
    pub bytes_per_slot: u32,
    recovery_threshold: usize,
}

impl CoreBudget {
    /// Returns the budget that `roster` sets.
    pub fn new(parameters: &Parameters, roster: &Roster) -> Self {
        let recovery_threshold = parameters.recovery_threshold();
        let max_len = get_max_charged_len(recovery_threshold);
        let bytes_per_slot = roster.get_bytes_per_slot();
        Self {
            packages_per_slot: roster.get_packages_per_slot(),
            bytes_per_slot: bytes_per_slot.unwrap_or(max_len as u32 * BASE_PACKAGES_PER_SLOT),
            recovery_threshold,
        }
    }

    /// Returns the budget in `slot`, or `None` while its epoch is unknown.
    pub fn find(chain: &impl ChainView, slot: Slot) -> Option<Self> {
        Some(Self::new(chain.parameters(), chain.get_epoch_at(slot)?.roster()))
    }

    /// Returns the bytes that count towards `bytes_per_slot`, for `data_len` bytes of bundle and
    /// exports and a report of `report_len` bytes. A validator stores one R-th of the data but the
    /// whole report, so that counts R times.
    pub fn get_charged_len(self, data_len: usize, report_len: usize) -> usize {
        get_charged_len(self.recovery_threshold, data_len, report_len)
    }

    /// Returns the charged length of the package of `report`.
    pub fn measure_report(self, report: &WorkReport) -> usize {
        self.get_charged_len(get_data_len(report), report.encoded_size())
    }

    /// Returns the cost of a package whose charged length is `charged_len`.
    pub fn get_cost(self, charged_len: usize) -> Cost {
        let byte_cost = (charged_len as Cost).saturating_mul(SLOT_COST);
        (SLOT_COST / Cost::from(self.packages_per_slot))
            .max(byte_cost / Cost::from(self.bytes_per_slot))
    }

    /// Returns the cost of the largest package with the longest outputs.
    pub fn get_max_cost(self) -> Cost {
        self.get_cost(get_max_charged_len(self.recovery_threshold))
    }

    /// Returns the most reports of any one group in `rotation` that an assurer stores.
    pub fn get_group_report_limit(self, rotation: &Range<Slot>) -> usize {
        let reservations = self.get_reservations(CORE_BUILDER_CAPACITY);
        (reservations.get_group_quota(rotation) / self.get_cost(0)) as usize
    }

    /// Up to [`CORE_BUILDER_CAPACITY`] builders each have one that covers the largest admitted package.
    fn get_reservations(self, builder_count: usize) -> Reservations {
        let cost = match builder_count <= CORE_BUILDER_CAPACITY {
            true => self.get_max_cost().clamp(RESERVATION_COST, SLOT_COST),
            false => RESERVATION_COST,
        };
        Reservations { builder_count, cost }
    }
}

/// Returns the bytes of the bundle and the exports of `report`.
fn get_data_len(report: &WorkReport) -> usize {
    let spec = &report.package_spec;
    spec.len as usize + usize::from(spec.exports_count) * SEGMENT_LEN
}

fn get_charged_len(recovery_threshold: usize, data_len: usize, report_len: usize) -> usize {
    data_len + recovery_threshold * (report_len + RECORD_OVERHEAD_LEN)
}

fn get_max_charged_len(recovery_threshold: usize) -> usize {
    let data_len = max_bundle_size() + jam_types::max_exports() as usize * SEGMENT_LEN;
    get_charged_len(recovery_threshold, data_len, MAX_GUARANTEE_LEN)
}

impl VerifiedGuarantee {
    /// Returns its group's quota, or `None` while the epoch of its slot is unknown.
    pub fn get_group_quota(&self, chain: &impl ChainView) -> Option<Cost> {
        let (parameters, epoch) = (chain.parameters(), chain.get_epoch_at(self.slot())?);
        let reservations = Reservations::new(parameters, epoch.roster(), self.core());
        Some(reservations.get_group_quota(&parameters.get_rotation(self.slot())))
    }

    /// Returns its part of its group's quota, or `None` while the epoch of its slot is unknown.
    pub fn get_cost(&self, chain: &impl ChainView) -> Option<Cost> {
        let budget = CoreBudget::find(chain, self.slot())?;
        let charged_len =
            budget.get_charged_len(get_data_len(self.report()), self.get_report_len());
        Some(budget.get_cost(charged_len))
    }
}

impl Roster {
    /// Returns the mean number of packages that a core admits in a slot.
    pub fn get_packages_per_slot(&self) -> u32 {
        self.get_value(PACKAGES_KEY, PACKAGES_PER_SLOT_RANGE).unwrap_or(BASE_PACKAGES_PER_SLOT)
    }

    /// Sets `packages_per_slot`, which must be in [`PACKAGES_PER_SLOT_RANGE`].
    pub fn set_packages_per_slot(&mut self, count: u32) {
        self.set_value(PACKAGES_KEY, Some(count).filter(|&count| count != BASE_PACKAGES_PER_SLOT));
    }

    /// Returns `bytes_per_slot`, if the roster has it. [`CoreBudget`] has the effective value.
    pub fn get_bytes_per_slot(&self) -> Option<u32> {
        self.get_value(BYTES_KEY, BYTES_PER_SLOT_RANGE)
    }

    /// Sets `bytes_per_slot`, which must be in [`BYTES_PER_SLOT_RANGE`], or restores its default.
    pub fn set_bytes_per_slot(&mut self, len: Option<u32>) {
        self.set_value(BYTES_KEY, len);
    }
}
