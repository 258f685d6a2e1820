//! Which cores refuse or cancel packages, from the counters of their current guarantors.

use std::collections::BTreeMap;

use coreguard_protocol::{CoreIndex, Slot, ValIndex, messages::CoreQueue};
use serde::Serialize;

/// A core counts as overloaded for this many slots after its last refusal.
const OVERLOAD_SLOT_COUNT: Slot = 10;

/// A core that has refused or cancelled a package. Each count is the largest of one guarantor, from
/// that guarantor's start.
#[derive(Clone, Serialize)]
pub struct Overload {
    core: CoreIndex,
    /// Whether a count has risen in the last `OVERLOAD_SLOT_COUNT` slots.
    pub is_recent: bool,
    waiting_count: u32,
    cancelled_count: u64,
    overloaded_count: u64,
    rate_limited_count: u64,
}

#[derive(Default)]
pub struct OverloadTracker {
    /// The answers to the last survey.
    queues: BTreeMap<(CoreIndex, ValIndex), CoreQueue>,
    /// The last slot in which a count of each core was seen to rise.
    refusal_slots: BTreeMap<CoreIndex, Slot>,
}

impl OverloadTracker {
    /// Records the `queues` of a survey in `slot`, and returns the cores that have a count.
    pub fn record_queues(
        &mut self,
        slot: Slot,
        queues: BTreeMap<(CoreIndex, ValIndex), CoreQueue>,
    ) -> Vec<Overload> {
        let mut core_queues = BTreeMap::<CoreIndex, CoreQueue>::new();
        for (key @ &(core, _), &queue) in &queues {
            // After a rotation, a guarantor's first answer has the counts of its earlier terms too.
            if self.queues.get(key).is_some_and(|old| count_refusals(old) < count_refusals(&queue))
            {
                self.refusal_slots.insert(core, slot);
            }
            core_queues.entry(core).and_modify(|sum| *sum = sum.merge(queue)).or_insert(queue);
        }
        self.queues = queues;
        let describe = |(core, queue): (CoreIndex, CoreQueue)| Overload {
            core,
            is_recent: (self.refusal_slots.get(&core))
                .is_some_and(|&last| slot.saturating_sub(last) < OVERLOAD_SLOT_COUNT),
            waiting_count: queue.waiting_count,
            cancelled_count: queue.cancelled_count,
            overloaded_count: queue.overloaded_count,
            rate_limited_count: queue.rate_limited_count,
        };
        core_queues
            .into_iter()
            .filter(|(_, queue)| count_refusals(queue) > 0)
            .map(describe)
            .collect()
    }
}

fn count_refusals(queue: &CoreQueue) -> u128 {
    let counts = [queue.cancelled_count, queue.overloaded_count, queue.rate_limited_count];
    counts.into_iter().map(u128::from).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn core_is_overloaded_only_after_a_count_of_the_same_guarantor_has_risen() {
        let mut tracker = OverloadTracker::default();
        for (slot, guarantor, rate_limited_count, expected) in [
            (0, 0, 0, None),
            (1, 1, 5, Some(false)),
            (2, 1, 6, Some(true)),
            (11, 1, 6, Some(true)),
            (12, 1, 6, Some(false)),
        ] {
            let queue = CoreQueue { rate_limited_count, ..CoreQueue::default() };
            let overloads = tracker.record_queues(slot, [((0, guarantor), queue)].into());
            assert_eq!(overloads.first().map(|overload| overload.is_recent), expected, "{slot}");
        }
    }
}
