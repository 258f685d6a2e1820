//! What follows from the [`RepairStatus`] of many validators.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use super::{ListPosition, MAX_REQUESTED_POSITIONS, RepairStatus, merge_slot_ranges};
use crate::{Parameters, Slot};

/// The most ranges of slots in which holders are counted.
const MAX_WEAK_RANGE_COUNT: usize = 16;
/// Positions times validators. It bounds the requests of one count of holders to 2.4 MB.
const MAX_CHECK_COUNT: usize = 65_536;

/// The shards that some validators lack together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairBacklog {
    /// The sum of [`RepairStatus::missing_shard_count`].
    pub missing_shard_count: u64,
    /// The sum of [`RepairStatus::missing_bytes`].
    pub missing_bytes: u64,
    /// The time until the slowest has all its shards, at its current rate. It is `None` if one has a
    /// backlog and no progress, or has yet to find out what it lacks.
    pub remaining_time: Option<Duration>,
}

impl RepairBacklog {
    /// Returns the backlog of the validators that have these `statuses`.
    pub fn new<'a>(statuses: impl IntoIterator<Item = &'a RepairStatus>) -> Self {
        let empty =
            Self { missing_shard_count: 0, missing_bytes: 0, remaining_time: Some(Duration::ZERO) };
        statuses.into_iter().fold(empty, |sum, status| {
            let is_counted = status.missing_shard_count > 0 || status.incomplete_slots.is_empty();
            let time = status.estimate_remaining_time().filter(|_| is_counted);
            Self {
                missing_shard_count: sum
                    .missing_shard_count
                    .saturating_add(status.missing_shard_count),
                missing_bytes: sum.missing_bytes.saturating_add(status.missing_bytes),
                remaining_time: sum.remaining_time.zip(time).map(|(left, right)| left.max(right)),
            }
        })
    }
}

/// Returns disjoint ranges of anchor slots, each with the positive number of `statuses` that are
/// incomplete in it.
pub(super) fn count_incomplete<'a>(
    statuses: impl IntoIterator<Item = &'a RepairStatus>,
) -> Vec<(Range<Slot>, usize)> {
    let mut changes = BTreeMap::<Slot, isize>::new();
    for status in statuses {
        for slots in merge_slot_ranges(status.incomplete_slots.clone()) {
            *changes.entry(slots.start).or_default() += 1;
            *changes.entry(slots.end).or_default() -= 1;
        }
    }
    let counts =
        changes.iter().zip(changes.keys().skip(1)).scan(0, |count, ((&start, change), &end)| {
            *count += change;
            Some((start..end, count.unsigned_abs()))
        });
    counts.filter(|&(_, count)| count > 0).collect()
}

/// Returns the ranges of anchor slots in which most of `statuses` are incomplete. The package with
/// the fewest holders is likely there, but a validator may hold all shards of a slot that it has not
/// synced, so its holders must still be counted.
pub fn list_weakest_slots<'a>(
    statuses: impl IntoIterator<Item = &'a RepairStatus>,
) -> Vec<Range<Slot>> {
    let mut ranges = count_incomplete(statuses);
    ranges.sort_by_key(|(slots, count)| Reverse((*count, slots.len())));
    ranges.into_iter().take(MAX_WEAK_RANGE_COUNT).map(|(slots, _)| slots).collect()
}

impl Parameters {
    /// Returns the most packages whose holders one request to every validator counts.
    pub fn get_max_checked_positions(&self) -> usize {
        MAX_REQUESTED_POSITIONS.min(MAX_CHECK_COUNT / usize::from(self.validator_count))
    }

    /// Returns at most [`Self::get_max_checked_positions`] positions, spread evenly over each of `pages`.
    pub fn select_checked_positions(&self, mut pages: Vec<Vec<ListPosition>>) -> Vec<ListPosition> {
        pages.retain(|page| !page.is_empty());
        let count_per_page = (self.get_max_checked_positions() / pages.len().max(1)).max(1);
        let select = |page: Vec<ListPosition>| {
            let step = page.len().div_ceil(count_per_page);
            page.into_iter().step_by(step)
        };
        pages.into_iter().flat_map(select).collect()
    }

    /// Returns the slot from which a stored package of `anchor_slot` should have a quorum of holders.
    /// An uncertified one is excluded only some slots after it has settled.
    pub fn get_decided_slot(&self, anchor_slot: Slot) -> Slot {
        self.get_settled_slot(self.get_settled_slot(anchor_slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_status(slots: Range<Slot>, missing_shard_count: u64, rate: u64) -> RepairStatus {
        RepairStatus {
            incomplete_slots: merge_slot_ranges(vec![slots]),
            missing_shard_count,
            missing_bytes: missing_shard_count.saturating_mul(1_000),
            restored_shards_per_minute: rate,
            ..RepairStatus::default()
        }
    }

    #[test]
    fn backlog_ends_with_the_slowest_validator() {
        let known =
            [build_status(0..0, 0, 0), build_status(1..5, 30, 60), build_status(3..9, 10, 5)];
        let remaining_time = Some(Duration::from_secs(120));
        let expected =
            RepairBacklog { missing_shard_count: 40, missing_bytes: 40_000, remaining_time };
        assert_eq!(RepairBacklog::new(&known), expected);
        assert_eq!(list_weakest_slots(&known), [3..5, 5..9, 1..3]);
        for unknown in [build_status(1..2, u64::MAX, 0), build_status(1..2, 0, 0)] {
            assert_eq!(RepairBacklog::new(known.iter().chain([&unknown])).remaining_time, None);
        }
    }
}
