//! Cores that cannot guarantee a package, because too many of their guarantors are unreachable.

use std::iter::successors;

use coreguard_node::Node;
use coreguard_protocol::{ChainView, CoreIndex, Slot, ValIndex};
use serde::Serialize;

/// A guarantee needs two of the three guarantors.
const MIN_UNREACHABLE_COUNT: usize = 2;
/// Bounds the search for `resume_slot` when most validators are unreachable.
const MAX_ROTATION_COUNT: usize = 8;

/// A stalled core, as this validator sees it.
#[derive(Clone, Serialize)]
pub struct Stall {
    pub core: CoreIndex,
    unreachable_guarantors: Vec<ValIndex>,
    /// The start of the first rotation with two reachable guarantors, if one is known.
    resume_slot: Option<Slot>,
}

/// Returns the cores that are stalled in `slot`, by the current state of the connections.
pub fn list_stalls(node: &Node, slot: Slot) -> Vec<Stall> {
    if node.get_status().network.unreachable_validators < MIN_UNREACHABLE_COUNT {
        return Vec::new();
    }
    let parameters = node.schedule().parameters();
    let list_unreachable = |core, slot| {
        let epoch = node.schedule().get_epoch_at(slot)?;
        let is_unreachable = |&index: &ValIndex| {
            node.get_peer_state(&epoch.get_validator(index).to_peer().id).is_unreachable
        };
        Some(Vec::from_iter(epoch.get_guarantors(core, slot)?.into_iter().filter(is_unreachable)))
    };
    let is_stalled = |unreachable: &Vec<ValIndex>| unreachable.len() >= MIN_UNREACHABLE_COUNT;
    let find_stall = |core| {
        let unreachable_guarantors = list_unreachable(core, slot).filter(is_stalled)?;
        let resume_slot = successors(Some(slot), |&slot| Some(parameters.get_rotation(slot).end))
            .skip(1)
            .take(MAX_ROTATION_COUNT)
            .find(|&slot| list_unreachable(core, slot).is_some_and(|list| !is_stalled(&list)));
        Some(Stall { core, unreachable_guarantors, resume_slot })
    };
    (0..parameters.core_count()).filter_map(find_stall).collect()
}
