//! The fault plan: which validator suffers what and when. Every host derives the same plan.

pub mod disk;
mod picks;
pub mod power_loss;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::Range};

use coreguard_protocol::{MAX_CLOCK_SKEW, ValIndex};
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

impl Injection {
    fn overlaps(&self, slots: &Range<f64>) -> bool {
        self.slots.start < slots.end && slots.start < self.slots.end
    }

    /// A clock beyond the tolerated skew is outside the protocol's definition of honest.
    fn is_honest(&self) -> bool {
        self.kind.is_honest()
            && (self.kind != FaultKind::ClockSkew
                || self.value.abs() <= MAX_CLOCK_SKEW.as_millis() as f64)
    }

    fn is_healthy(&self) -> bool {
        self.kind.is_reachable() && self.is_honest()
    }
}

/// Every injection of a run. Times are the scenario's slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultPlan {
    validator_count: ValIndex,
    /// In order of their planned start.
    pub injections: Vec<Injection>,
}

impl FaultPlan {
    /// Returns whether the run has no faults.
    pub fn is_empty(&self) -> bool {
        self.injections.is_empty()
    }

    /// Iterates over the `replace` injections. The `k`-th one's successor is node V + `k`.
    pub fn replacements(&self) -> impl Iterator<Item = &Injection> {
        self.injections.iter().filter(|injection| injection.kind == FaultKind::Replace)
    }

    /// Iterates over the injections that hit `node`.
    pub fn get_injections(&self, node: NodeId) -> impl Iterator<Item = &Injection> {
        self.injections.iter().filter(move |injection| injection.node == node)
    }

    /// Returns the node that holds `index` in `run_slot`.
    pub fn get_holder(&self, index: ValIndex, run_slot: f64) -> NodeId {
        (self.replacements().zip(self.validator_count.into()..))
            .filter(|(injection, _)| injection.index == index && injection.slots.start <= run_slot)
            .last()
            .map_or(index.into(), |(_, successor)| successor)
    }

    /// Returns the slots in which `node` holds its index. Either bound may be infinite.
    pub fn get_tenure(&self, node: NodeId) -> Range<f64> {
        let ordinal = node.checked_sub(self.validator_count.into());
        let arrival = ordinal.and_then(|ordinal| self.replacements().nth(ordinal));
        let departure = self.replacements().find(|injection| injection.node == node);
        arrival.map_or(f64::NEG_INFINITY, |injection| injection.slots.start)
            ..departure.map_or(f64::INFINITY, |injection| injection.slots.start)
    }

    /// Returns the slots in which `node` runs, apart from its other faults.
    pub fn get_lifetime(&self, node: NodeId) -> Range<f64> {
        let tenure = self.get_tenure(node);
        tenure.start - SUCCESSOR_LEAD_SLOTS..tenure.end
    }

    /// Returns whether the holder of `index` is up, reachable and honest throughout `slots`.
    pub fn is_healthy(&self, index: ValIndex, slots: Range<f64>) -> bool {
        !self.list_unhealthy(slots).any(|unhealthy| unhealthy == index)
    }

    /// Returns the number of indices for which [`Self::is_healthy`] holds.
    pub fn count_healthy(&self, slots: Range<f64>) -> usize {
        usize::from(self.validator_count)
            - self.list_unhealthy(slots).collect::<BTreeSet<_>>().len()
    }

    fn list_unhealthy(&self, slots: Range<f64>) -> impl Iterator<Item = ValIndex> {
        (self.injections.iter())
            .filter(move |injection| !injection.is_healthy() && injection.overlaps(&slots))
            .map(|injection| injection.index)
    }

    /// Returns whether `node` is honest in `run_slot`.
    pub fn is_honest(&self, node: NodeId, run_slot: f64) -> bool {
        (self.get_injections(node))
            .all(|injection| injection.is_honest() || !injection.slots.contains(run_slot))
    }

    /// Returns whether the disk of `node` is never wiped, rolled back, corrupted or replaced.
    pub fn has_intact_disk(&self, node: NodeId) -> bool {
        use FaultKind::{CorruptDisk, Replace, Rollback, Wipe};
        !(self.get_injections(node))
            .any(|injection| matches!(injection.kind, Wipe | Rollback | CorruptDisk | Replace))
    }

    /// Returns each restart's node and slot.
    pub fn list_restarts(&self) -> Vec<(NodeId, f64)> {
        let stays_down = |node: NodeId, run_slot: f64| {
            !self.get_tenure(node).contains(&run_slot)
                || self.get_injections(node).any(|other| {
                    other.kind.causes_restart()
                        && !other.awaits_signature
                        && other.slots.contains(run_slot)
                })
        };
        (self.injections.iter())
            .filter(|injection| injection.kind.causes_restart())
            .map(|injection| (injection.node, injection.slots.end))
            .filter(|&(node, run_slot)| !stays_down(node, run_slot))
            .collect()
    }
}
