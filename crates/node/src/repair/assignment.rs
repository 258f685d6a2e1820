//! Names the validators that repair a package. All that lack it must ask the same one.
//!
//! Small packages of one anchor slot form a *group* with one repairer, which asks each holder for
//! all their shards at once. Large ones are spread over as many repairers as there are cores.

use std::collections::BTreeSet;

use coreguard_protocol::{
    Parameters, Slot, ValIndex,
    codec::Encode,
    messages::{MAX_REPAIR_DOWNLOAD_LEN, RepairTarget},
};

/// With this many draws per validator, about one in 3,000 is never named.
const DRAWS_PER_VALIDATOR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    anchor_slot: Slot,
    index: u16,
}

impl Group {
    /// A slot has enough groups that each would fit one request if every core had a package like
    /// `target`. That number is a power of two, so packages of different lengths share groups.
    pub fn new(parameters: &Parameters, target: &RepairTarget) -> Self {
        let slot_len = target.get_download_len(parameters) * usize::from(parameters.core_count());
        let group_count = slot_len.div_ceil(MAX_REPAIR_DOWNLOAD_LEN).next_power_of_two();
        let index = (usize::from(target.core) % group_count) as u16;
        Self { anchor_slot: target.position.anchor_slot, index }
    }

    /// Yields distinct validators, in the order in which they are asked.
    pub fn iterate_repairers(self, validator_count: ValIndex) -> impl Iterator<Item = ValIndex> {
        let seed = (b"coreguard_repair", self.anchor_slot, self.index).encode();
        let (mut output, mut named) =
            (blake3::Hasher::new().update(&seed).finalize_xof(), BTreeSet::new());
        let draw = move |_| {
            let mut bytes = [0; 4];
            output.fill(&mut bytes);
            (u32::from_le_bytes(bytes) % u32::from(validator_count)) as ValIndex
        };
        (0..DRAWS_PER_VALIDATOR * usize::from(validator_count))
            .map(draw)
            .filter(move |&validator| named.insert(validator))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::repair::build_target;

    fn count_repairers(bundle_len: u32) -> usize {
        let parameters = Parameters::new(1_023, Duration::ZERO);
        let get_repairer = |core| {
            let target = RepairTarget { core, bundle_len, ..build_target(7) };
            Group::new(&parameters, &target).iterate_repairers(1_023).next()
        };
        BTreeSet::from_iter((0..parameters.core_count()).map(get_repairer)).len()
    }

    #[test]
    fn small_packages_of_a_slot_share_a_few_repairers_and_large_ones_do_not() {
        assert_eq!(count_repairers(1_000), 2);
        assert!(count_repairers(13_000_000) > 200);
    }

    #[test]
    fn each_attempt_has_another_repairer() {
        let repairers = Vec::from_iter(Group { anchor_slot: 5, index: 1 }.iterate_repairers(9));
        assert_eq!((repairers.len(), BTreeSet::from_iter(&repairers).len()), (9, 9));
    }
}
