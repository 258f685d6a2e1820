//! Messages about the shards that a validator lacks, and their repair.

use std::{ops::Range, time::Duration};

use coreguard_coding::Commitment;
use jam_std_common::max_bundle_size;

use super::{CoreQueue, CustodyStatus, ListPosition, MAX_REQUESTED_POSITIONS, ShardParts};
use crate::{
    CoreIndex, Hash, Parameters, Reason, Slot, ValIndex, VerifiedGuarantee,
    codec::{Decode, Encode},
};

/// The most that a repairer downloads for one [`RepairRequest`]. The largest package fits.
pub const MAX_REPAIR_DOWNLOAD_LEN: usize = 32 << 20;

/// A bound on an encoded [`RepairRequest`].
pub const MAX_REPAIR_REQUEST_LEN: usize = 108 * MAX_REQUESTED_POSITIONS + 8;

/// The most ranges in [`RepairStatus::incomplete_slots`].
pub const MAX_INCOMPLETE_RANGE_COUNT: usize = 256;

/// A bound on an encoded [`RepairStatus`].
pub const MAX_REPAIR_STATUS_LEN: usize = 8 * MAX_INCOMPLETE_RANGE_COUNT + 64;

/// A package whose shard a validator lacks. It has all that a repairer needs, so the repairer may
/// lack the guarantee. Shards of a false target fail to verify, and only its sender is charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[allow(missing_docs)]
pub struct RepairTarget {
    pub position: ListPosition,
    pub core: CoreIndex,
    pub erasure_root: Hash,
    pub segments_root: Hash,
    pub bundle_len: u32,
    pub export_count: u16,
}

impl RepairTarget {
    /// Returns what the target states about its shards.
    pub fn get_commitment(&self, parameters: &Parameters) -> Commitment {
        Commitment {
            code: parameters.code(),
            erasure_root: self.erasure_root,
            bundle_len: self.bundle_len as usize,
            export_count: self.export_count.into(),
        }
    }

    /// Returns the length of one shard with the longest justification.
    pub fn get_transfer_len(&self, parameters: &Parameters) -> usize {
        let depth = parameters.validator_count.next_power_of_two().ilog2() as usize;
        let justification_len = depth * (1 + size_of::<Hash>()) + size_of::<Hash>();
        self.get_commitment(parameters).get_shard_len() + justification_len
    }

    /// Returns the length of the R shards from which the package is rebuilt.
    pub fn get_download_len(&self, parameters: &Parameters) -> usize {
        self.get_transfer_len(parameters) * parameters.recovery_threshold()
    }
}

impl From<&VerifiedGuarantee> for RepairTarget {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        let spec = &guarantee.report().package_spec;
        Self {
            position: guarantee.into(),
            core: guarantee.core(),
            erasure_root: spec.erasure_root.0,
            segments_root: guarantee.segments_root().0,
            bundle_len: spec.len,
            export_count: spec.exports_count,
        }
    }
}

/// Asks a repairer for the shards of index `validator`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RepairRequest {
    /// The sender's index.
    pub validator: ValIndex,
    /// Whether a client waits for the assurances of these shards.
    pub is_awaited: bool,
    /// In strictly ascending order.
    pub targets: Vec<RepairTarget>,
}

impl RepairRequest {
    /// Checks that each target could be that of a valid report, and that together they fit one request.
    pub fn validate(&self, parameters: &Parameters) -> Result<(), Reason> {
        let is_valid = |target: &RepairTarget| {
            target.core < parameters.core_count()
                && (1..=max_bundle_size()).contains(&(target.bundle_len as usize))
                && u32::from(target.export_count) <= jam_types::max_exports()
        };
        if self.validator >= parameters.validator_count
            || !self.targets.iter().all(is_valid)
            || !self.targets.is_sorted_by(|left, right| left < right)
        {
            return Err(Reason::Malformed);
        }
        let lens = self.targets.iter().map(|target| target.get_download_len(parameters));
        let is_within_limit = self.targets.len() <= MAX_REQUESTED_POSITIONS
            && lens.sum::<usize>() <= MAX_REPAIR_DOWNLOAD_LEN;
        is_within_limit.then_some(()).ok_or(Reason::Oversize)
    }
}

/// A repairer's answer for one [`RepairTarget`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum RepairReply {
    /// Fewer than R holders supplied a valid shard.
    Unavailable,
    /// The requested shard.
    Shard(ShardParts),
    /// The holders' shards are not one encoding of a bundle and of exports with the segments root.
    InvalidEncoding,
}

impl From<Option<ShardParts>> for RepairReply {
    fn from(shard: Option<ShardParts>) -> Self {
        shard.map_or(Self::Unavailable, Self::Shard)
    }
}

/// The packages and cores that a validator names to monitors. [`CustodyStatus`] only counts the
/// former, and [`CoreQueue`] has no time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct FaultStatus {
    /// The newest reports whose shard it lacks because too few validators hold theirs, apart from
    /// those that the ledger has dropped or left pending.
    pub unrecoverable_positions: Vec<ListPosition>,
    /// The cores on which it has last refused or cancelled a package, each with the slot of that.
    pub overloads: Vec<(CoreIndex, Slot, CoreQueue)>,
}

impl FaultStatus {
    /// The most `unrecoverable_positions`.
    pub const MAX_POSITION_COUNT: usize = 16;
    /// The most `overloads`.
    pub const MAX_OVERLOAD_COUNT: usize = 8;
}

/// What a validator says about its backlog of missing shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RepairStatus {
    /// Disjoint ranges in ascending order. They cover every retained anchor slot in which it may lack
    /// a recoverable shard, except the newest, whose shards are still being pushed.
    pub incomplete_slots: Vec<Range<Slot>>,
    /// As in [`CustodyStatus`].
    pub missing_shard_count: u64,
    /// The length of those shards, estimated from the mean of the missing ones that it has looked up.
    pub missing_bytes: u64,
    /// The rate at which it has regained shards during the last minute.
    pub restored_shards_per_minute: u64,
    /// The same rate, by the length of the shards and their proofs.
    pub restored_bytes_per_second: u64,
}

impl RepairStatus {
    /// Returns the time that the missing shards take at the current rate, or `None` if some are
    /// missing and that rate is zero.
    pub fn estimate_remaining_time(&self) -> Option<Duration> {
        if self.missing_shard_count == 0 {
            return Some(Duration::ZERO);
        }
        let rate = Some(self.restored_shards_per_minute).filter(|&rate| rate > 0)?;
        Some(Duration::from_secs(self.missing_shard_count.saturating_mul(60).div_ceil(rate)))
    }
}

/// What follows from the status of a validator that does not serve CE 217.
impl From<CustodyStatus> for RepairStatus {
    fn from(status: CustodyStatus) -> Self {
        let slots = status.is_incomplete().then_some(status.complete_anchor_end..Slot::MAX);
        Self {
            incomplete_slots: Vec::from_iter(slots),
            missing_shard_count: status.missing_shard_count,
            ..Self::default()
        }
    }
}

/// Returns a lower bound on the number of these validators that hold their shard of any one retained,
/// recoverable package. A false status changes the result by at most one.
pub fn count_fewest_holders<'a>(statuses: impl IntoIterator<Item = &'a RepairStatus>) -> usize {
    let statuses = Vec::from_iter(statuses);
    let ranges = super::repair_summary::count_incomplete(statuses.iter().copied());
    statuses.len() - ranges.into_iter().map(|(_, count)| count).max().unwrap_or(0)
}

/// Returns the fewest disjoint ranges that cover the same slots as `ranges`, in ascending order.
pub fn merge_slot_ranges(mut ranges: Vec<Range<Slot>>) -> Vec<Range<Slot>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let is_adjacent = next.start <= merged.end;
        merged.end = if is_adjacent { merged.end.max(next.end) } else { merged.end };
        is_adjacent
    });
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_holders(validators: &[&[(Slot, Slot)]]) -> usize {
        let statuses = Vec::from_iter(validators.iter().map(|ranges| RepairStatus {
            incomplete_slots: ranges.iter().map(|&(start, end)| start..end).collect(),
            ..RepairStatus::default()
        }));
        count_fewest_holders(&statuses)
    }

    #[test]
    fn only_validators_that_are_incomplete_in_one_slot_add_up() {
        assert_eq!(count_holders(&[&[], &[], &[]]), 3);
        assert_eq!(count_holders(&[&[(1, 3)], &[(3, 5)], &[(0, 1), (5, 9)]]), 2);
        assert_eq!(count_holders(&[&[(1, 4)], &[(3, 5)], &[(0, 1), (5, 9)]]), 1);
    }

    #[test]
    fn overlapping_or_reversed_ranges_of_one_validator_count_once() {
        assert_eq!(count_holders(&[&[(1, 9), (2, 8), (1, 9)], &[], &[]]), 2);
        assert_eq!(count_holders(&[&[(9, 1)], &[(2, 3)], &[(2, 3)]]), 1);
    }

    #[test]
    fn largest_package_fits_a_request_in_every_network_and_two_do_not() {
        let targets = [0, 1].map(|slot| RepairTarget {
            position: ListPosition::from_slot(slot),
            core: 0,
            erasure_root: [0; 32],
            segments_root: [0; 32],
            bundle_len: max_bundle_size() as u32,
            export_count: jam_types::max_exports() as u16,
        });
        for validator_count in (6..=1_023).step_by(3) {
            let validate = |targets: &[RepairTarget]| {
                RepairRequest { validator: 0, is_awaited: false, targets: targets.into() }
                    .validate(&Parameters::new(validator_count, Duration::ZERO))
            };
            assert_eq!(validate(&targets[..1]), Ok(()));
            assert_eq!(validate(&targets), Err(Reason::Oversize));
            assert_eq!(validate(&[targets[0]; 2]), Err(Reason::Malformed));
        }
    }

    #[test]
    fn remaining_time_is_unknown_without_progress() {
        let estimate = |missing_shard_count, restored_shards_per_minute| {
            RepairStatus { missing_shard_count, restored_shards_per_minute, ..Default::default() }
                .estimate_remaining_time()
        };
        assert_eq!(estimate(0, 0), Some(Duration::ZERO));
        assert_eq!(estimate(5, 0), None);
        assert_eq!(estimate(50, 100), Some(Duration::from_secs(30)));
    }
}
