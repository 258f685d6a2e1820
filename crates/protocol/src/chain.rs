//! What the system needs from a chain, without the chain.

use std::{ops::Range, sync::Arc};

use crate::{
    CoreIndex, EpochIndex, Group, Hash, Network, Parameters, Public, Roster, Slot, ValIndex,
    Validator, assignment::Assignment,
};

/// Supplies what JAM reads from its chain. An answer, once given, never changes.
pub trait ChainView: Send + Sync + 'static {
    /// Returns the network's specification.
    fn network(&self) -> &Network;

    /// Returns epoch `index`, or `None` while it is unknown. Nothing is signed for an unknown epoch.
    fn get_epoch(&self, index: EpochIndex) -> Option<Arc<Epoch>>;

    /// Returns the newest known epoch whose index is at most `max_index`.
    fn get_latest_epoch(&self, max_index: EpochIndex) -> Arc<Epoch>;

    /// Returns each key and address that index `validator` has in `epochs`, newest first. An
    /// unknown epoch counts as the latest known one before it.
    ///
    /// # Panics
    /// If `validator` is not below the validator count.
    fn get_holders(&self, validator: ValIndex, epochs: Range<EpochIndex>) -> Vec<Validator>;

    /// Returns the network's fixed parameters.
    fn parameters(&self) -> &Parameters {
        self.network().parameters()
    }

    /// Returns the epoch that contains `slot`.
    fn get_epoch_at(&self, slot: Slot) -> Option<Arc<Epoch>> {
        self.get_epoch(self.parameters().get_epoch_index(slot))
    }
}

/// One epoch's validators, entropy, authorizers and programs.
#[derive(Debug)]
pub struct Epoch {
    index: EpochIndex,
    entropy: Hash,
    roster: Arc<Roster>,
    assignment: Assignment,
    indices_by_key: Vec<ValIndex>,
    validators_per_host: usize,
}

impl Epoch {
    /// Creates epoch `index`. `roster` must be valid for `parameters`.
    pub fn new(
        parameters: &Parameters,
        index: EpochIndex,
        entropy: Hash,
        roster: Arc<Roster>,
    ) -> Self {
        let mut indices_by_key: Vec<ValIndex> = (0..parameters.validator_count).collect();
        indices_by_key.sort_unstable_by_key(|&index| roster.validators[usize::from(index)].ed25519);
        let assignment = Assignment::new(parameters, &entropy);
        let validators_per_host = count_validators_per_host(&roster.validators);
        Self { index, entropy, roster, assignment, indices_by_key, validators_per_host }
    }

    /// Returns the epoch index.
    pub fn index(&self) -> EpochIndex {
        self.index
    }

    /// Returns the entropy behind this epoch's assignment and tickets.
    pub fn entropy(&self) -> Hash {
        self.entropy
    }

    /// Returns the validators, authorizers and programs.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Returns the validator at `index`.
    ///
    /// # Panics
    /// If `index` is not below the validator count.
    pub fn get_validator(&self, index: ValIndex) -> &Validator {
        &self.roster.validators[usize::from(index)]
    }

    /// Returns the index of the validator that has `key`.
    pub fn find_validator(&self, key: &Public) -> Option<ValIndex> {
        let get_key = |&index: &ValIndex| self.get_validator(index).ed25519;
        let position = self.indices_by_key.binary_search_by_key(key, get_key).ok()?;
        Some(self.indices_by_key[position])
    }

    /// Returns how many validators have the same IP address, as the median over the validators.
    pub fn validators_per_host(&self) -> usize {
        self.validators_per_host
    }

    /// Returns the guarantors of `core` in `slot` of this epoch, or `None` if there is no such core.
    pub fn get_guarantors(&self, core: CoreIndex, slot: Slot) -> Option<Group> {
        self.assignment.get_group(core, slot)
    }
}

fn count_validators_per_host(validators: &[Validator]) -> usize {
    let mut addresses = Vec::from_iter(validators.iter().map(|validator| validator.address.ip));
    addresses.sort_unstable();
    let mut counts: Vec<_> = (addresses.chunk_by(PartialEq::eq))
        .flat_map(|host| std::iter::repeat_n(host.len(), host.len()))
        .collect();
    counts.sort_unstable();
    counts.get(counts.len() / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::development::get_seed;

    #[test]
    fn a_minority_on_one_host_does_not_change_the_validators_per_host() {
        let count_with_hosts = |hosts: [u8; 7]| {
            let to_validator = |host| Validator::new(&get_seed(0), ([10, 0, 0, host], 1).into());
            count_validators_per_host(&hosts.map(to_validator))
        };
        let layouts = [[1, 2, 3, 4, 5, 6, 7], [1, 2, 1, 3, 1, 4, 5], [1, 2, 1, 3, 1, 4, 1]];
        assert_eq!(layouts.map(count_with_hosts), [1, 1, 4]);
    }
}
