//! Messages about the shards that a validator lacks, and their repair.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::CustodyStatus;
use crate::{
    Slot,
    codec::{Decode, Encode},
};

/// The most ranges in [`RepairStatus::incomplete_slots`].
pub const MAX_INCOMPLETE_RANGE_COUNT: usize = 256;

/// A bound on an encoded [`RepairStatus`].
pub const MAX_REPAIR_STATUS_LEN: usize = 8 * MAX_INCOMPLETE_RANGE_COUNT + 64;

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
    let (mut validator_count, mut changes) = (0, BTreeMap::<Slot, isize>::new());
    for status in statuses {
        validator_count += 1;
        for slots in merge_slot_ranges(status.incomplete_slots.clone()) {
            *changes.entry(slots.start).or_default() += 1;
            *changes.entry(slots.end).or_default() -= 1;
        }
    }
    let incomplete_counts = changes.into_values().scan(0, |count, change| {
        *count += change;
        Some(count.unsigned_abs())
    });
    validator_count - incomplete_counts.max().unwrap_or(0)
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
