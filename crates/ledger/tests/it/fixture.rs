//! A small network with all of its secret keys.

use std::{net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use coreguard_ledger::{
    Ballot, Block, Body, Certificate, CertifiedBlock, Entry, Origin, Signatures, State,
    StateLimits, Subject, Transition, VoterSecret,
};
use coreguard_protocol::{
    CoreIndex, EpochIndex, Network, Parameters, Roster, ScheduleRecord, Seed, SignedRecord, Slot,
    ValIndex, Validator, codec::Encode,
};

pub const SLOT_MS: u64 = 1_000;
pub const EPOCH_SLOTS: Slot = 1_000;

pub struct Fixture {
    pub network: Arc<Network>,
    pub origin: Origin,
    pub secrets: Vec<VoterSecret>,
    /// Those of each `Node`.
    pub limits: StateLimits,
}

pub fn create_seed(number: u16) -> Seed {
    let mut bytes = [7; 32];
    bytes[..2].copy_from_slice(&number.to_le_bytes());
    bytes.into()
}

fn create_validator(number: u16) -> Validator {
    Validator::new(&create_seed(number), SocketAddr::from(([127, 0, 0, 1], number)))
}

pub fn create_entry(core: CoreIndex, anchor_slot: Slot, number: u32) -> Entry {
    let mut report_hash = [0; 32];
    report_hash[..4].copy_from_slice(&number.to_le_bytes());
    Entry { core, anchor_slot, report_hash, ..Entry::default() }
}

impl Fixture {
    /// The first record covers epoch zero, and slot zero starts at the time zero.
    pub fn new(validator_count: ValIndex, retention_slots: Slot) -> Self {
        let parameters = Parameters {
            slot_ms: SLOT_MS as u32,
            epoch_slots: EPOCH_SLOTS,
            retention_slots,
            ..Parameters::new(validator_count, Duration::ZERO)
        };
        let roster = Arc::new(Roster {
            validators: (0..validator_count).map(create_validator).collect(),
            authorizers: vec![Vec::new(); parameters.core_count().into()],
            code_hashes: Vec::new(),
        });
        let record = ScheduleRecord {
            first_epoch: 0,
            epoch_count: 1,
            seed: [1; 32],
            next_authority: None,
            roster,
        };
        let authority = create_seed(u16::MAX).derive_signing_key().public();
        Self {
            network: Network::new(parameters, authority, record.clone()).unwrap().into(),
            origin: Origin {
                record,
                base_hash: [0; 32],
                authority,
                retention_time_ms: 0,
                complete_start: 0,
            },
            limits: StateLimits::default(),
            secrets: Vec::from_iter(
                (0..validator_count).map(|index| VoterSecret::new(&create_seed(index))),
            ),
        }
    }

    /// Returns a record that replaces the key at index zero.
    pub fn create_replacement(&self, first_epoch: EpochIndex) -> SignedRecord {
        let mut roster = Roster::clone(&self.origin.record.roster);
        roster.validators[0] = create_validator(self.secrets.len() as u16);
        ScheduleRecord { first_epoch, roster: roster.into(), ..self.origin.record.clone() }
            .sign(&self.network.id(), &create_seed(u16::MAX).derive_signing_key())
    }

    /// Returns the state after a first block at the start of `slot`.
    pub fn create_state(&self, slot: Slot, body: Body) -> State {
        let state = State::from_origin(self.network.clone(), &self.origin).unwrap();
        extend_state(&state, slot, Body { origin: Some(self.origin.clone()), ..body }).unwrap()
    }
}

pub fn commit_transition(state: &State, transition: &Transition) -> State {
    let mut child = state.clone();
    child.commit(transition);
    child
}

/// Returns the state after a block at the start of `slot`, without a check of any signature.
pub fn extend_state(state: &State, slot: Slot, body: Body) -> Option<State> {
    let time_ms = u64::from(slot) * SLOT_MS;
    let draft = state.draft_block(time_ms, *state.get_running_range(time_ms).end(), body).ok()?;
    Some(commit_transition(state, &draft.finish().ok()?.1))
}

/// Returns the Ed25519 signatures of `message` by the validators at `indices`.
pub fn sign_message(message: &[u8], indices: Range<ValIndex>) -> Signatures {
    let sign = |index| (index, create_seed(index).derive_signing_key().sign(message));
    Signatures { aggregate: None, individual: indices.map(sign).collect() }
}

/// Returns `ballot` with the signatures of the first `signer_count` validators.
pub fn certify_ballot(ballot: Ballot, signer_count: ValIndex) -> Certificate {
    let message = (b"coreguard_ledger_ballot", ballot).encode();
    Certificate { ballot, signatures: sign_message(&message, 0..signer_count) }
}

/// Returns `block` with the precommits of the first `signer_count` validators.
pub fn finalize_block(block: Block, signer_count: ValIndex) -> Arc<CertifiedBlock> {
    let subject = Subject::Precommit(block.header.compute_hash());
    let ballot = Ballot { parent_hash: block.header.parent_hash, round: 0, subject };
    CertifiedBlock { block, certificate: certify_ballot(ballot, signer_count) }.into()
}

/// Returns a block on `state` at `time_ms`.
pub fn create_block(state: &State, time_ms: u64, body: Body) -> Block {
    let draft = state.draft_block(time_ms, *state.get_running_range(time_ms).end(), body);
    draft.unwrap().finish().unwrap().0
}
