//! The earlier holders of this validator's index. `repair` copies shards from them before it has any
//! rebuilt. See `journal/handover.md`.

use coreguard_protocol::{Slot, Tenure, list_tenures_since};

use super::Synchronizer;

impl Synchronizer {
    /// Returns the first anchor slot whose shards the holder of `tenure` is not asked for. Those
    /// anchored after its tenure wait until they have settled, because pushes usually deliver them.
    pub(super) fn get_handover_end(&self, tenure: &Tenure) -> Slot {
        let settled_end = self.get_settled_limit(self.chain.get_current_slot());
        tenure.get_stored_anchor_end(self.chain.parameters()).min(settled_end).max(tenure.end_slot)
    }

    /// Returns the other keys that held this validator's index during retention, newest first.
    pub(super) fn list_predecessors(&self) -> Vec<Tenure> {
        self.list_predecessors_since(self.get_oldest_anchor())
    }

    /// As [`Self::list_predecessors`], with the tenures that a jump of the network's time has overtaken.
    pub(super) fn list_storing_predecessors(&self) -> Vec<Tenure> {
        self.list_predecessors_since(self.get_first_repaired_anchor())
    }

    fn list_predecessors_since(&self, first_slot: Slot) -> Vec<Tenure> {
        let Some(own_index) = self.chain.get_own_index() else { return Vec::new() };
        let mut tenures =
            list_tenures_since(&*self.chain, own_index, first_slot, self.chain.get_current_slot());
        tenures.retain(|tenure| tenure.holder.ed25519 != self.chain.own_key);
        tenures
    }
}
