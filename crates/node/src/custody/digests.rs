//! The digests of each anchor slot's list for all cores, which every other validator asks for.
//!
//! Slots that are not yet sealed are cached too: after an outage, a third of the validators ask for
//! those, and each answer would otherwise scan them.

use std::{collections::BTreeMap, ops::Range};

use coreguard_protocol::{Hash, Slot, messages::SlotDigests};

/// The newest slots are kept.
const MAX_SLOT_COUNT: usize = 4_096;

#[derive(Default)]
pub struct DigestCache {
    /// An empty list has no digest.
    digests: BTreeMap<Slot, Option<Hash>>,
    /// Increases whenever a list changes.
    generation: u64,
}

/// What the cache has of a range of slots.
pub struct CachedDigests {
    pub digests: SlotDigests,
    /// The other slots, in ascending order.
    pub uncached: Vec<Range<Slot>>,
}

impl DigestCache {
    pub fn get_range(&self, slots: Range<Slot>) -> CachedDigests {
        let (mut digests, mut uncached, mut next_slot) = (Vec::new(), Vec::new(), slots.start);
        for (&slot, digest) in self.digests.range(slots.start..slots.end.max(slots.start)) {
            uncached.extend((next_slot < slot).then_some(next_slot..slot));
            digests.extend(digest.map(|digest| (slot, digest)));
            next_slot = slot + 1;
        }
        uncached.extend((next_slot < slots.end).then_some(next_slot..slots.end));
        CachedDigests { digests: digests.into_iter().collect(), uncached }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// Caches `slots` as `digests` has them, unless a list has changed since `generation`.
    pub fn insert(
        &mut self,
        generation: u64,
        slots: impl Iterator<Item = Slot>,
        digests: &SlotDigests,
    ) {
        if generation == self.generation {
            self.digests.extend(slots.map(|slot| (slot, digests.get(&slot).copied())));
            while self.digests.len() > MAX_SLOT_COUNT {
                self.digests.pop_first();
            }
        }
    }

    pub fn invalidate(&mut self, slots: impl IntoIterator<Item = Slot>) {
        for slot in slots {
            self.digests.remove(&slot);
            self.generation += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_and_unknown_slots_are_uncached() {
        let (mut cache, digests) = (DigestCache::default(), [(3, [3; 32]), (6, [6; 32])].into());
        cache.insert(cache.get_generation(), 2..9, &digests);
        cache.invalidate([3, 7]);
        let cached = cache.get_range(0..10);
        assert_eq!(cached.uncached, [0..2, 3..4, 7..8, 9..10]);
        assert_eq!(cached.digests, [(6, [6; 32])].into());
        assert!(cache.get_range(Range { start: 5, end: 4 }).uncached.is_empty());
    }

    #[test]
    fn digests_that_were_read_during_a_change_are_not_cached() {
        let mut cache = DigestCache::default();
        let generation = cache.get_generation();
        cache.invalidate([1]);
        cache.insert(generation, 0..2, &[(1, [1; 32])].into());
        assert!(cache.get_range(0..2).digests.is_empty());
    }
}
