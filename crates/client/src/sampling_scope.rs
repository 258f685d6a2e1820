//! Decides which packages count for the fewest holders. `status`, the metrics and the dashboard share
//! this, and differ only in where they get listings and the ledger's decisions.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use coreguard_ledger::{EventKind, Header};
use coreguard_protocol::{
    Epoch, MAX_CLOCK_SKEW, Parameters, Slot,
    messages::{FaultStatus, ListPosition, RepairStatus, list_weakest_slots},
};

/// The packages whose holders show whether certified data is at risk, at one time.
pub struct SamplingScope<'a> {
    parameters: &'a Parameters,
    /// From the oldest anchor slot that no validator has deleted, to the current slot.
    pub(crate) anchor_slots: Range<Slot>,
    /// Without a head, earlier slots may be retained too: nothing expires before the ledger's first block.
    pub(crate) has_head: bool,
}

impl<'a> SamplingScope<'a> {
    /// Takes the retention from the ledger's `head`. Only without one does it follow from `now`.
    pub fn new(
        parameters: &'a Parameters,
        epoch: &Epoch,
        head: Option<Header>,
        now: Duration,
    ) -> Self {
        let latest_slot = parameters.get_slot(now + MAX_CLOCK_SKEW);
        let head = head.filter(|head| head.height > 0);
        let first_slot = match head {
            None => parameters.get_oldest_retained_anchor(latest_slot),
            Some(head) if head.is_halted(now, epoch.roster().get_block_interval()) => {
                head.retained_start
            }
            // Other validators may have later blocks, which expire more slots.
            Some(head) => {
                let head_slot = parameters.get_slot(Duration::from_millis(head.time_ms));
                let slot_count = latest_slot.saturating_sub(head_slot);
                let retention_slot = head.get_retention_slot(parameters).saturating_add(slot_count);
                parameters.get_oldest_retained_anchor(retention_slot)
            }
        };
        let slot = parameters.get_slot(now);
        Self { parameters, anchor_slots: first_slot.min(slot)..slot, has_head: head.is_some() }
    }

    /// Returns the ranges of anchor slots to list: those in which most of `statuses` are incomplete.
    /// `faults` has the answer of each validator with unrecoverable shards. An earlier release gives
    /// none, so then all retained slots are a range too.
    pub fn list_slots<'s>(
        &self,
        statuses: impl IntoIterator<Item = &'s RepairStatus>,
        faults: &[Option<FaultStatus>],
    ) -> Vec<Range<Slot>> {
        let mut ranges = list_weakest_slots(statuses);
        ranges.extend(faults.contains(&None).then(|| self.anchor_slots.clone()));
        (ranges.into_iter().map(|slots| slots.start.max(self.anchor_slots.start)..slots.end))
            .filter(|slots| !slots.is_empty())
            .collect()
    }

    /// Returns the positions whose holders to count: those that most of `faults` call unrecoverable,
    /// and a sample of the `pages` of [`Self::list_slots`].
    pub fn select_positions(
        &self,
        mut pages: Vec<Vec<ListPosition>>,
        faults: &[Option<FaultStatus>],
    ) -> Vec<ListPosition> {
        let mut counts = BTreeMap::<ListPosition, usize>::new();
        for status in faults.iter().flatten() {
            let mut positions = status.unrecoverable_positions.clone();
            positions.sort_unstable();
            positions.dedup();
            positions.into_iter().for_each(|position| *counts.entry(position).or_default() += 1);
        }
        let mut named = Vec::from_iter(counts.keys().copied());
        named.retain(|position| self.anchor_slots.contains(&position.anchor_slot));
        named.sort_by_key(|position| Reverse(counts[position]));
        named.truncate(FaultStatus::MAX_POSITION_COUNT);
        pages.push(named);
        self.parameters.select_checked_positions(pages)
    }

    /// Returns whether the `holder_count` of `position`, from `answer_count` validators, counts. It
    /// awaits the ledger's `decision` only for a package below a quorum. One without a decision may have
    /// a receipt, so it counts.
    pub async fn is_counted(
        &self,
        position: ListPosition,
        holder_count: usize,
        answer_count: usize,
        decision: impl Future<Output = Option<EventKind>>,
    ) -> bool {
        if answer_count == 0 {
            return false;
        }
        if position.anchor_slot < self.anchor_slots.start {
            // Release 0.3.0 deletes by its clock, so a denial is no evidence of a lost shard.
            return !self.has_head && holder_count == answer_count;
        }
        // A recent package may still be on its way to its holders, and those of a pending one are silent.
        holder_count >= self.parameters.quorum().min(answer_count)
            || self.anchor_slots.end >= self.parameters.get_decided_slot(position.anchor_slot)
                && decision.await.is_none_or(|kind| kind == EventKind::Certified)
    }
}
