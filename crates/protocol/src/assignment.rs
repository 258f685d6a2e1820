//! The Gray Paper's assignment of guarantors to cores.

use jam_std_common::hash_encoded;
use jam_types::VALS_PER_CORE;

use crate::{CoreIndex, Hash, Parameters, Slot, ValIndex};

/// The guarantors of one core, in ascending order.
pub type Group = [ValIndex; VALS_PER_CORE];

/// The Gray Paper's Fisher-Yates shuffle of `items` by `entropy`.
pub fn shuffle<T>(mut items: Vec<T>, entropy: &Hash) -> Vec<T> {
    let draws = (0u32..).flat_map(|block_index| {
        let block = hash_encoded(&(entropy, block_index));
        let words = block.as_chunks().0;
        std::array::from_fn::<_, 8, _>(|index| u32::from_le_bytes(words[index]) as usize)
    });
    draws.take(items.len()).map(|draw| items.swap_remove(draw % items.len())).collect()
}

/// One epoch's groups. A rotation moves each group, unchanged, to the next core.
#[derive(Debug)]
pub(crate) struct Assignment {
    first_rotation_groups: Vec<Group>,
    epoch_slots: Slot,
    rotation_slots: Slot,
}

impl Assignment {
    pub(crate) fn new(parameters: &Parameters, entropy: &Hash) -> Self {
        let cores = (0..parameters.core_count()).flat_map(|core| [core; VALS_PER_CORE]).collect();
        let mut pairs: Vec<(CoreIndex, ValIndex)> =
            shuffle(cores, entropy).into_iter().zip(0..).collect();
        pairs.sort_unstable();
        let groups = pairs.as_chunks().0.iter().map(|group| group.map(|(_, validator)| validator));
        Self {
            first_rotation_groups: groups.collect(),
            epoch_slots: parameters.epoch_slots,
            rotation_slots: parameters.rotation_slots,
        }
    }

    pub(crate) fn get_group(&self, core: CoreIndex, slot: Slot) -> Option<Group> {
        let (core, core_count) = (usize::from(core), self.first_rotation_groups.len());
        let shift = (slot % self.epoch_slots / self.rotation_slots) as usize % core_count;
        (core < core_count)
            .then(|| self.first_rotation_groups[(core + core_count - shift) % core_count])
    }
}
