//! What the authority moves the schedule towards, and the checks of it against the schedule.

use std::{collections::BTreeMap, fs::File, path::Path, sync::Arc};

use coreguard_protocol::{
    ChainView, EpochIndex, Public, Roster, RosterError, Schedule, Signature, SignedMessage,
    SigningKey, Validator, codec::Encode,
};
use coreguard_runtime::read_limited_text;

use super::{
    AuthorityError, DesiredState, desired_state::ValidatorEntry, replacements::list_replaced,
    resolver::Lookup,
};

/// What the authority moves the schedule towards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// Validators, authorizers and programs.
    pub roster: Arc<Roster>,
    /// The key that should sign further records.
    pub next_authority: Option<Public>,
    /// The result of [`prove_possession`] for that key.
    pub next_authority_proof: Option<Signature>,
}

/// Returns the proof that someone holds `key`, without which it cannot become the authority.
pub fn prove_possession(key: &SigningKey) -> Signature {
    key.sign(&get_possession_message(key.public()))
}

fn get_possession_message(key: Public) -> Vec<u8> {
    (b"coreguard_next_authority", key).encode()
}

pub(super) fn read_state_file(path: &Path) -> Result<String, AuthorityError> {
    (File::open(path).and_then(read_limited_text))
        .map_err(|source| AuthorityError::File { path: path.into(), source })
}

pub(super) fn parse_state(
    path: &Path,
    text: &str,
) -> Result<DesiredState<ValidatorEntry>, AuthorityError> {
    toml::from_str(text)
        .map_err(|error| AuthorityError::DesiredState { path: path.into(), source: error.into() })
}

impl Target {
    /// Returns the target of the file at `path`, whose addresses have resolved to `lookups`. It checks
    /// that the authority `own_key` can move `schedule` towards it.
    pub(super) fn build(
        path: &Path,
        state: DesiredState<ValidatorEntry>,
        lookups: Vec<Lookup>,
        schedule: &Schedule,
        own_key: Public,
    ) -> Result<Self, AuthorityError> {
        let convert = || {
            let roster = schedule.get_last_record().roster;
            let state = state.apply_lookups(lookups, &roster.validators)?;
            let target = state.to_target(schedule.parameters())?;
            target.check_indices(schedule)?;
            Ok(target)
        };
        let target = convert()
            .map_err(|source| AuthorityError::DesiredState { path: path.into(), source })?;
        target.check_next_authority(schedule, own_key)?;
        Ok(target)
    }

    /// Returns the target that repeats the last record of `schedule`.
    pub(super) fn from_schedule(schedule: &Schedule) -> Self {
        let roster = schedule.get_last_record().roster;
        Self { roster, next_authority: None, next_authority_proof: None }
    }

    /// Returns whether the last record of `schedule` has made every change.
    pub(super) fn is_reached(&self, schedule: &Schedule) -> bool {
        self.roster == schedule.get_last_record().roster
            && self.next_authority.is_none_or(|key| key == schedule.get_authority())
    }

    /// Returns whether the last record of `schedule` has a rollup or a quota that this target lacks.
    pub(super) fn has_removals(&self, schedule: &Schedule) -> bool {
        (schedule.get_last_record().roster.authorizers.iter().zip(&self.roster.authorizers))
            .any(|(old, new)| old.iter().any(|entry| new.binary_search(entry).is_err()))
    }

    /// A data directory has the shards of one index, so no key may get another one, even years later.
    pub(super) fn check_indices(&self, schedule: &Schedule) -> Result<(), RosterError> {
        let replaced = list_replaced(&schedule.get_last_record().roster, &self.roster);
        let new_indices = BTreeMap::from_iter(
            replaced.into_iter().map(|index| (self.roster.validators[index].ed25519, index)),
        );
        for index in 0..schedule.parameters().validator_count {
            for Validator { ed25519: key, .. } in schedule.get_holders(index, 0..EpochIndex::MAX) {
                if new_indices.get(&key).is_some_and(|&new_index| new_index != usize::from(index)) {
                    return Err(RosterError::MovedKey(key));
                }
            }
        }
        Ok(())
    }

    /// A change of authority cannot be undone, so it must go to a key that someone still holds.
    pub(super) fn check_next_authority(
        &self,
        schedule: &Schedule,
        own_key: Public,
    ) -> Result<(), AuthorityError> {
        let is_pending = |key: &Public| ![own_key, schedule.get_authority()].contains(key);
        let Some(key) = self.next_authority.filter(is_pending) else { return Ok(()) };
        if schedule.has_been_authority(key) {
            return Err(AuthorityError::RetiredKey(key));
        }
        let is_proven = self.next_authority_proof.is_some_and(|signature| {
            SignedMessage { signer: key, message: get_possession_message(key), signature }
                .is_valid()
        });
        if is_proven { Ok(()) } else { Err(AuthorityError::UnprovenKey(key)) }
    }
}
