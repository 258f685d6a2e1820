//! The fault plan: which validator suffers what and when. Every host derives the same plan.

pub mod disk;
mod picks;
pub mod power_loss;
#[cfg(test)]
mod tests;

use std::ops::Range;

use coreguard_protocol::ValIndex;
use serde::{Deserialize, Serialize};

use crate::scenario::{FaultKind, SlotRange};

/// Identifies a key and its disk. Node `i` first holds index `i`; successors follow from V on.
pub type NodeId = usize;

/// A successor starts this many slots before it takes its index.
const SUCCESSOR_LEAD_SLOTS: f64 = 3.0;

/// One fault on one node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Injection {
    /// The affected node. For `replace`, it is the one that leaves.
    pub node: NodeId,
    /// The node's validator index.
    pub index: ValIndex,
    /// The effect.
    pub kind: FaultKind,
    /// When it is in effect.
    pub slots: SlotRange,
    /// The parameter of `kind`, or zero.
    pub value: f64,
    /// Whether it only starts with the node's first report signature in `slots`.
    pub awaits_signature: bool,
}

/// Every injection of a run. Times are the scenario's slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultPlan {
    validator_count: ValIndex,
    /// In order of their planned start.
    pub injections: Vec<Injection>,
}

impl FaultPlan {
    /// Iterates over the `replace` injections. The `k`-th one's successor is node V + `k`.
    pub fn list_replacements(&self) -> impl Iterator<Item = &Injection> {
        self.injections.iter().filter(|injection| injection.kind == FaultKind::Replace)
    }

    /// Iterates over the injections that hit `node`.
    pub fn get_injections(&self, node: NodeId) -> impl Iterator<Item = &Injection> {
        self.injections.iter().filter(move |injection| injection.node == node)
    }

    /// Returns the node that holds `index` in `run_slot`.
    pub fn get_holder(&self, index: ValIndex, run_slot: f64) -> NodeId {
        (self.list_replacements().zip(self.validator_count.into()..))
            .filter(|(injection, _)| injection.index == index && injection.slots.start <= run_slot)
            .last()
            .map_or(index.into(), |(_, successor)| successor)
    }

    /// Returns the slots in which `node` holds its index. Either bound may be infinite.
    pub fn get_tenure(&self, node: NodeId) -> Range<f64> {
        let ordinal = node.checked_sub(self.validator_count.into());
        let arrival = ordinal.and_then(|ordinal| self.list_replacements().nth(ordinal));
        let departure = self.list_replacements().find(|injection| injection.node == node);
        arrival.map_or(f64::NEG_INFINITY, |injection| injection.slots.start)
            ..departure.map_or(f64::INFINITY, |injection| injection.slots.start)
    }

    /// Returns the slots in which `node` runs, apart from its other faults.
    pub fn get_lifetime(&self, node: NodeId) -> Range<f64> {
        let tenure = self.get_tenure(node);
        tenure.start - SUCCESSOR_LEAD_SLOTS..tenure.end
    }

    /// Returns whether the disk of `node` is never wiped, rolled back, corrupted or replaced.
    pub fn has_intact_disk(&self, node: NodeId) -> bool {
        use FaultKind::{CorruptDisk, Replace, Rollback, Wipe};
        !(self.get_injections(node))
            .any(|injection| matches!(injection.kind, Wipe | Rollback | CorruptDisk | Replace))
    }
}
