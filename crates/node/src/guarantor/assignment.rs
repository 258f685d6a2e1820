//! The rule of who is current: one group's time on one core, as it applies to one package.

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{
    ChainView, CoreBudget, CoreIndex, Epoch, Group, Parameters, PeerDetails, Public, Reason, Slot,
    ValIndex,
};

use crate::timing::RELEASE_MARGIN;

/// The slots in which this validator and two others are the guarantors of one package.
#[derive(Clone, Debug)]
pub struct Assignment {
    pub epoch: Arc<Epoch>,
    pub group: Group,
    pub own_index: ValIndex,
    /// The part of the rotation that lies in the package's signing window.
    slots: Range<Slot>,
}

impl Assignment {
    /// Returns the assignment of the validator with `key` that contains `slot`.
    pub fn find(
        chain: &dyn ChainView,
        key: &Public,
        core: CoreIndex,
        anchor_slot: Slot,
        slot: Slot,
    ) -> Result<Self, Reason> {
        let parameters = chain.parameters();
        let (window, rotation) =
            (parameters.get_signing_window(anchor_slot), parameters.get_rotation(slot));
        if !window.contains(&slot) {
            return Err(if slot < anchor_slot {
                Reason::FutureAnchor
            } else {
                Reason::StaleAnchor
            });
        }
        let epoch = chain.get_epoch_at(slot).ok_or(Reason::UnknownEpoch)?;
        let group = epoch.get_guarantors(core, slot).ok_or(Reason::WrongCore)?;
        let own_index = (epoch.find_validator(key).filter(|index| group.contains(index)))
            .ok_or(Reason::NotAssigned)?;
        let slots = rotation.start.max(window.start)..rotation.end.min(window.end);
        Ok(Self { epoch, group, own_index, slots })
    }

    /// Returns the slot of this assignment's guarantee. All three guarantors derive the same one.
    pub fn guarantee_slot(&self) -> Slot {
        self.slots.start
    }

    pub fn get_budget(&self, parameters: &Parameters) -> CoreBudget {
        CoreBudget::new(parameters, self.epoch.roster())
    }

    /// Returns the first slot after this assignment.
    pub fn end_slot(&self) -> Slot {
        self.slots.end
    }

    /// Returns the first slot in which a signature may no longer leave: the assignment gets one slot of grace.
    pub fn release_end_slot(&self) -> Slot {
        self.slots.end.saturating_add(1)
    }

    /// Checks that a signature may leave at `time`. Call it just before sending.
    pub fn check_release(&self, parameters: &Parameters, time: Duration) -> Result<(), Reason> {
        let is_current = parameters.get_slot(time) >= self.slots.start
            && parameters.get_slot(time + RELEASE_MARGIN) < self.release_end_slot();
        if is_current { Ok(()) } else { Err(Reason::NotAssigned) }
    }

    pub fn get_co_guarantors(&self) -> [ValIndex; 2] {
        match self.group {
            [own, first, second] | [first, own, second] if own == self.own_index => [first, second],
            [first, second, _] => [first, second],
        }
    }

    pub fn find_co_guarantor(&self, key: &Public) -> Option<ValIndex> {
        self.get_co_guarantors()
            .into_iter()
            .find(|&index| self.epoch.get_validator(index).ed25519 == *key)
    }

    pub fn get_peer(&self, index: ValIndex) -> PeerDetails {
        self.epoch.get_validator(index).to_peer()
    }
}
