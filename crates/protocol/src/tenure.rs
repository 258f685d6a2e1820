//! Which keys have held a validator index, and so may hold its shards.

use crate::{ChainView, MAX_CLOCK_SKEW, Parameters, Slot, ValIndex, Validator, messages::TenureId};

/// One key's time at a validator index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenure {
    /// The key, with its last address.
    pub holder: Validator,
    /// The end of its last epoch so far. It was an assurer only of packages anchored earlier.
    pub end_slot: Slot,
}

impl Tenure {
    /// Returns what names this tenure in messages.
    pub fn get_id(&self) -> TenureId {
        TenureId { key: self.holder.ed25519, end_slot: self.end_slot }
    }

    /// Returns the first anchor slot of which `holder` can store no shard. It accepts pushes and
    /// repairs shards for one epoch after `end_slot`, also from signers whose clocks are ahead.
    pub fn get_stored_anchor_end(&self, parameters: &Parameters) -> Slot {
        let end_time =
            parameters.get_slot_start(self.end_slot.saturating_add(parameters.epoch_slots));
        parameters.get_slot(end_time + 2 * MAX_CLOCK_SKEW).saturating_add(1)
    }
}

/// Returns each key that has held index `validator` since the oldest anchor that is retained in
/// `slot`, newest first. The first is the holder in `slot`.
pub fn list_tenures(chain: &dyn ChainView, validator: ValIndex, slot: Slot) -> Vec<Tenure> {
    list_tenures_since(chain, validator, chain.parameters().get_oldest_retained_anchor(slot), slot)
}

/// As [`list_tenures`], since `first_slot`.
pub fn list_tenures_since(
    chain: &dyn ChainView,
    validator: ValIndex,
    first_slot: Slot,
    slot: Slot,
) -> Vec<Tenure> {
    let parameters = chain.parameters();
    let first_epoch = parameters.get_epoch_index(first_slot.min(slot));
    let end_epoch = parameters.get_epoch_index(slot).saturating_add(1);
    let mut tenures: Vec<Tenure> = Vec::new();
    for holder in chain.get_holders(validator, first_epoch..end_epoch) {
        if tenures.iter().any(|newer| newer.holder.ed25519 == holder.ed25519) {
            continue;
        }
        // `holder` has an epoch from `held` on, and none from `ended` on.
        let (mut held, mut ended) = (first_epoch, end_epoch);
        while held + 1 < ended && !tenures.is_empty() {
            let middle = held.midpoint(ended);
            let is_held = chain.get_holders(validator, middle..end_epoch).contains(&holder);
            *(if is_held { &mut held } else { &mut ended }) = middle;
        }
        tenures.push(Tenure { holder, end_slot: parameters.get_epoch_start(ended) });
    }
    tenures
}
