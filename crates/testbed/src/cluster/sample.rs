//! Chooses the guarantor groups that run as real processes under `--sample-groups`.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_protocol::{ChainView, Group, Schedule, Slot, ValIndex};
use rand::seq::SliceRandom;

use crate::{
    NotRunnable,
    scenario::{Rollup, Scenario},
};

/// Returns the members of `group_count` groups of the epoch that starts at `first_slot`.
///
/// Classes take turns, and each picks a group that guarantees its rollups in the most slots, so that
/// a few groups cover every class across rotations.
pub(super) fn choose_sampled_validators(
    scenario: &Scenario,
    schedule: &Schedule,
    first_slot: Slot,
    rollups: &[Rollup],
    group_count: usize,
) -> Result<BTreeSet<ValIndex>, NotRunnable> {
    let core_count = schedule.parameters().core_count();
    if group_count >= core_count.into() {
        return Err(NotRunnable(format!(
            "--sample-groups is {group_count}, but must be below the scenario's {core_count} cores"
        )));
    }
    let epoch = schedule.get_epoch_at(first_slot).expect("the schedule covers the run");
    let mut slot_counts = BTreeMap::<(Option<usize>, Option<Group>), usize>::new();
    for slot in (first_slot..).take(scenario.slots.ceil() as usize) {
        for rollup in rollups {
            let group = epoch.get_guarantors(rollup.core, slot);
            *slot_counts.entry((Some(rollup.class), group)).or_default() += 1;
        }
    }
    let mut groups: Vec<Group> =
        (0..core_count).filter_map(|core| epoch.get_guarantors(core, first_slot)).collect();
    groups.shuffle(&mut scenario.derive_rng("sample"));
    let classes: BTreeSet<usize> = rollups.iter().map(|rollup| rollup.class).collect();
    let mut classes = classes.iter().copied().cycle();
    let chosen = (0..group_count).filter_map(|_| {
        let class = classes.next();
        groups.sort_by_key(|&group| slot_counts.get(&(class, Some(group))));
        groups.pop()
    });
    Ok(chosen.flatten().collect())
}
