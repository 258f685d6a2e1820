//! When a guarantee may be distributed.
//!
//! A guarantor's signature names no slot, so a past group can sign at any later time. What makes a
//! guarantee current is that validators *witness* it: they receive it in its distribution window.

use crate::{
    Assurance, ChainView, EpochIndex, Parameters, Slot, VerifiedGuarantee,
    codec::{Decode, Encode},
};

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
    /// Returns the fewest validators that must include an honest one.
    pub fn endorsement_threshold(&self) -> usize {
        usize::from(self.validator_count) - self.quorum() + 1
    }
}

/// Proof that an honest validator witnessed a guarantee, for a holder that did not.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Endorsement {
    /// The signers hold their indices in this epoch or the next.
    pub epoch: EpochIndex,
    /// Exactly [`Parameters::endorsement_threshold`], in ascending order of validator index.
    pub assurances: Vec<Assurance>,
}

impl Endorsement {
    /// Returns whether this endorses `guarantee`.
    pub fn is_valid(&self, chain: &dyn ChainView, guarantee: &VerifiedGuarantee) -> bool {
        let (Self { epoch, assurances }, parameters) = (self, chain.parameters());
        *epoch >= parameters.get_epoch_index(guarantee.slot())
            && assurances.len() == parameters.endorsement_threshold()
            && assurances.is_sorted_by(|left, right| left.validator < right.validator)
            && !Assurance::verify_all(chain, guarantee, *epoch, assurances).contains(&false)
    }
}
