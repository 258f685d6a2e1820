//! Which cores refuse or cancel packages, from the counters of their current and earlier guarantors.

use std::collections::BTreeMap;

use coreguard_protocol::{CoreIndex, Parameters, Slot, messages::CoreQueue};
use serde::Serialize;

use super::history::SLOT_COUNT;

/// A core counts as overloaded for this many slots after its last refusal.
const OVERLOAD_SLOT_COUNT: Slot = 10;

/// A core that has refused or cancelled a package in the grid's slots. Each count is the largest of one
/// guarantor, from that guarantor's start.
#[derive(Clone, Serialize)]
pub struct Overload {
    core: CoreIndex,
    /// Whether it has done so in the last `OVERLOAD_SLOT_COUNT` slots.
    pub is_recent: bool,
    waiting_count: u32,
    cancelled_count: u64,
    overloaded_count: u64,
    rate_limited_count: u64,
}

/// Merges the `reports` of all validators in `slot`. Each has the slot of its last refusal, so it needs
/// no earlier survey, and outlasts a rotation.
pub fn list_overloads(
    parameters: &Parameters,
    slot: Slot,
    reports: Vec<(CoreIndex, Slot, CoreQueue)>,
) -> Vec<Overload> {
    let mut cores = BTreeMap::<CoreIndex, (Slot, CoreQueue)>::new();
    for (core, refusal_slot, queue) in reports {
        let age = slot.abs_diff(refusal_slot);
        if core < parameters.core_count() && age < SLOT_COUNT {
            let (min_age, merged) = cores.entry(core).or_insert((age, queue));
            (*min_age, *merged) = (age.min(*min_age), merged.merge(queue));
        }
    }
    let describe = |(core, (age, queue)): (CoreIndex, (Slot, CoreQueue))| Overload {
        core,
        is_recent: age < OVERLOAD_SLOT_COUNT,
        waiting_count: queue.waiting_count,
        cancelled_count: queue.cancelled_count,
        overloaded_count: queue.overloaded_count,
        rate_limited_count: queue.rate_limited_count,
    };
    cores.into_iter().map(describe).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn core_is_overloaded_and_then_listed_only_for_some_slots_after_its_last_refusal() {
        let parameters = Parameters::new(6, Duration::ZERO);
        let queue = CoreQueue { rate_limited_count: 5, ..CoreQueue::default() };
        for (slot, expected) in
            [(100, Some(true)), (109, Some(true)), (110, Some(false)), (132, None)]
        {
            let reports = vec![(0, 3, queue), (1, 90, queue), (1, 100, queue), (2, slot, queue)];
            let overloads = list_overloads(&parameters, slot, reports);
            let actual = Vec::from_iter(overloads.iter().map(|each| (each.core, each.is_recent)));
            assert_eq!(actual, Vec::from_iter(expected.map(|is_recent| (1, is_recent))), "{slot}");
        }
    }
}
