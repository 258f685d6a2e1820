//! Which settled slots a correct voter leaves unsealed although its holdings permit the seal.
//!
//! A slot closes only with the seals of correct voters, so these limits also bind faulty leaders. They
//! depend on the head and not on the holdings, so that voters agree on them.

use std::collections::BTreeMap;

use coreguard_protocol::{CoreIndex, Slot};
use itertools::Itertools;

use crate::{Height, State};

/// The blocks for which a closure waits, for each full list of pending entries. With a third of the
/// leaders faulty, 4 in 9 blocks drop a list and 3 in 9 invent one, so 9 suffice on average.
const DELAY_BLOCKS_PER_LIST: Height = 32;

/// Computes the limits for each head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ClosureLimiter {
    /// For each core whose settled slots fill its capacity for pending entries, the height from which
    /// a closure may evict some.
    eviction_heights: BTreeMap<CoreIndex, Height>,
}

impl ClosureLimiter {
    /// Returns for each core the first slot that a statement on `state` must not seal.
    pub fn compute_max_ends(&mut self, state: &State) -> Vec<Slot> {
        let mut ends = compute_closable_ends(state);
        if state.count_pending_entries() < state.get_undecided_capacity() {
            self.eviction_heights.clear();
            return ends;
        }
        for (core, end) in (0..).zip(&mut ends) {
            *end = self.find_evicting_slot(state, core).map_or(*end, |slot| slot.min(*end));
        }
        ends
    }

    /// Returns the first slot of `core` whose closure would evict a pending entry, which may have a
    /// receipt. Faulty guarantors can cause entries that are never decided, so it returns `None` once
    /// correct leaders have had the time to drop all invented ones.
    fn find_evicting_slot(&mut self, state: &State, core: CoreIndex) -> Option<Slot> {
        let (capacity, height) = (state.get_undecided_capacity(), state.header().height);
        let mut slots =
            Vec::from_iter(state.iterate_pending_entries(core).map(|entry| entry.anchor_slot));
        let list_count = slots.len().div_ceil(state.get_core_list_limit()) as Height;
        let settled_end = state.get_settled_end();
        slots.retain(|&slot| slot < settled_end);
        if slots.len() < capacity {
            self.eviction_heights.remove(&core);
        }
        if slots.len() <= capacity {
            return None;
        }
        let eviction_height = self
            .eviction_heights
            .entry(core)
            .or_insert(height + DELAY_BLOCKS_PER_LIST * list_count);
        (height < *eviction_height).then(|| *slots.select_nth_unstable(capacity).1)
    }
}

/// Returns for each core the end of the slots that the next block can close within its round's timeout.
///
/// A statement has one end for all of its lagging cores. So half of the limit goes to the cores with the
/// fewest entries, which close all settled slots, and the other half to the oldest slots of the rest.
fn compute_closable_ends(state: &State) -> Vec<Slot> {
    let (core_count, max_count) =
        (state.parameters().core_count(), state.get_limits().max_closed_count / 2);
    let mut ends = vec![state.get_settled_end(); core_count.into()];
    if state.count_entries() <= max_count {
        return ends;
    }
    let iterate_slots = |core| state.iterate_settled_anchors(core).map(|(slot, _)| slot);
    let counts =
        (0..core_count).map(|core| (iterate_slots(core).take(max_count + 1).count(), core));
    let mut total_count = 0;
    let lagging = counts.sorted().skip_while(|(count, _)| {
        total_count += count;
        total_count <= max_count
    });
    let lagging_cores = Vec::from_iter(lagging.map(|(_, core)| core));
    let mut slots = lagging_cores.iter().map(|&core| iterate_slots(core)).kmerge().peekable();
    if let Some((first_slot, excess_slot)) = slots.peek().copied().zip(slots.nth(max_count)) {
        let end = excess_slot.max(first_slot + 1);
        lagging_cores.iter().for_each(|&core| ends[usize::from(core)] = end);
    }
    ends
}
