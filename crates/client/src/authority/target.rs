//! What the authority moves the schedule towards, and the checks of it against the schedule.

use std::{collections::BTreeMap, fs::File, path::Path, sync::Arc};

use coreguard_protocol::{
    ChainView, EpochIndex, Public, Roster, RosterError, Schedule, Signature, SignedMessage,
    SigningKey, Validator, codec::Encode,
};
use coreguard_refine::Program;
use coreguard_runtime::read_limited_text;

use super::{
    AuthorityError, DesiredState, DesiredStateError, Removals, desired_state::ValidatorEntry,
    replacements::list_replaced, resolver::Lookup,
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
    /// What `roster` may lack of the last record.
    pub removals: Removals,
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
    DesiredState::parse(text)
        .map_err(|source| AuthorityError::DesiredState { path: path.into(), source })
}

fn has_programs(text: &str) -> bool {
    text.parse::<toml::Table>().is_ok_and(|table| table.contains_key("programs"))
}

/// Returns whether `programs` could still follow `text`, which it cannot after a table's header.
fn may_omit_programs(text: &str) -> bool {
    !has_programs(text) && has_programs(&format!("{text}\nprograms = []"))
}

impl Target {
    /// Returns the target of the file at `path`, whose `text` has parsed to `state` and whose addresses
    /// have resolved to `lookups`. It checks that the authority `own_key` can move `schedule` towards it.
    pub(super) fn build(
        path: &Path,
        text: &str,
        state: DesiredState<ValidatorEntry>,
        lookups: Vec<Lookup>,
        schedule: &Schedule,
        own_key: Public,
    ) -> Result<Self, AuthorityError> {
        let convert = || {
            let roster = schedule.get_last_record().roster;
            let mut state = state.apply_lookups(lookups, &roster.validators)?;
            state.block_ms.get_or_insert(roster.get_block_ms());
            state.packages_per_slot.get_or_insert(roster.get_packages_per_slot());
            state.bytes_per_slot = state.bytes_per_slot.or(roster.get_bytes_per_slot());
            // Validators of 0.3.0 lack that program, so an upgrade of the authority must not add it.
            let transposed = Program::PublishTransposed.code_hash();
            if !has_programs(text) && !roster.code_hashes.contains(&transposed) {
                state.programs.retain(|program| program.0 != transposed);
            }
            let mut target = state.to_target(schedule.parameters())?;
            target.removals.may_omit_programs = may_omit_programs(text);
            target.check_roster(schedule)?;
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
        Self {
            roster,
            next_authority: None,
            next_authority_proof: None,
            removals: Removals::default(),
        }
    }

    /// Checks that the roster may follow the last record of `schedule`.
    pub(super) fn check_roster(&self, schedule: &Schedule) -> Result<(), DesiredStateError> {
        self.check_indices(schedule)?;
        let old_roster = schedule.get_last_record().roster;
        let old_value = old_roster.get_packages_per_slot();
        super::desired_state::check_ledger_capacity(
            schedule.parameters(),
            &self.roster,
            old_value,
        )?;
        self.removals.check_omissions(&old_roster, &self.roster)
    }

    /// A data directory has the shards of one index, so no key may get another one, even years later.
    fn check_indices(&self, schedule: &Schedule) -> Result<(), RosterError> {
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
