//! When a guarantee may be distributed.
//!
//! A guarantor's signature names no slot, so a past group can sign at any later time. What makes a
//! guarantee current is that validators *witness* it: they receive it in its distribution window.

use crate::{MAX_CLOCK_SKEW, Parameters, Slot, VerifiedGuarantee};

/// How long scattering may continue without a quorum. Builders give up sooner.
pub const SCATTER_SLOTS: Slot = 6;

/// How long a distribution window outlasts its group's term: one slot to sign, and the scatter.
pub const DISTRIBUTION_SLOTS: Slot = 1 + SCATTER_SLOTS;

impl VerifiedGuarantee {
    /// Returns the first slot after the distribution window.
    pub fn get_distribution_end(&self, parameters: &Parameters) -> Slot {
        let signing_window = parameters.get_signing_window(self.anchor_slot());
        let term_end = parameters.get_rotation(self.slot()).end.min(signing_window.end);
        term_end.saturating_add(DISTRIBUTION_SLOTS)
    }
}

impl Parameters {
    /// Returns the first slot in which assurers refuse every push of a package anchored at `anchor_slot`.
    pub fn get_settled_slot(&self, anchor_slot: Slot) -> Slot {
        let end_slot = self.get_signing_window(anchor_slot).end.saturating_add(DISTRIBUTION_SLOTS);
        self.get_slot(self.get_slot_start(end_slot) + 2 * MAX_CLOCK_SKEW).saturating_add(1)
    }

    /// Returns the first anchor slot that is not settled in `slot`.
    pub fn get_settled_anchor_end(&self, slot: Slot) -> Slot {
        slot.saturating_add(1).saturating_sub(self.get_settled_slot(0))
    }

    /// Returns whether, in `slot`, a package may be retained that was anchored before `end_epoch`.
    /// Otherwise the validators of a schedule that ends there have nothing to testify to.
    pub fn has_retained_epoch(&self, end_epoch: crate::EpochIndex, slot: Slot) -> bool {
        self.get_epoch_index(self.get_oldest_retained_anchor(slot)) < end_epoch
    }

    /// Returns the fewest validators that must include an honest member of any quorum.
    pub fn two_thirds(&self) -> usize {
        self.quorum() - 1
    }

    /// Returns the fewest validators that must include an honest one: more than a third.
    pub fn confirmation_threshold(&self) -> usize {
        usize::from(self.validator_count) / 3 + 1
    }
}
