//! What the authority moves the schedule towards, and the checks of it against the schedule.

use std::{fs::File, path::Path, sync::Arc};

use coreguard_protocol::{
    ChainView, Public, Roster, Schedule, Signature, SignedMessage, SigningKey, codec::Encode,
};
use coreguard_runtime::read_limited_text;

use super::{AuthorityError, DesiredState, plan::step_roster};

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

impl Target {
    /// Reads a desired-state file, and checks that the authority `own_key` can move `schedule`
    /// towards it.
    pub(super) fn load(
        path: &Path,
        schedule: &Schedule,
        own_key: Public,
    ) -> Result<Self, AuthorityError> {
        let text = File::open(path)
            .and_then(read_limited_text)
            .map_err(|source| AuthorityError::File { path: path.into(), source })?;
        let parse = || {
            let roster = schedule.get_last_record().roster;
            let state = DesiredState::from_toml_with_fallback(&text, &roster.validators)?;
            let target = state.to_target(schedule.parameters())?;
            step_roster(&roster, &target.roster)?;
            Ok(target)
        };
        let target =
            parse().map_err(|source| AuthorityError::DesiredState { path: path.into(), source })?;
        target.check_next_authority(schedule, own_key)?;
        Ok(target)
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
