//! Tendermint's lock rules, from Malachite's round state machine.
//!
//! Votes go only to the leader, so nil votes are never sent, and a certificate of round changes takes
//! the part of the timeouts. The machine reads few of the types that its `Context` requires.

use std::{convert::Infallible, fmt, time::Duration};

use coreguard_protocol::{Hash, hex::to_hex};
use malachite_state_machine::{
    input::Input,
    output::Output,
    state::{RoundValue, State, Step},
    state_machine::Info,
};
use malachite_types::{self as types, NilOrVal, SignedExtension, Timeout, VoteType};

use crate::Round;

/// One voter's step and lock at one height.
#[derive(Clone, Debug)]
pub struct LockRules(State<Context>);

impl LockRules {
    /// Starts in round zero.
    pub fn new() -> Self {
        let mut rules = Self(State::new(Unused, types::Round::Nil));
        rules.apply_input(Input::NewRound(types::Round::ZERO));
        rules
    }

    /// Moves to `round`, if that is later.
    pub fn enter_round(&mut self, round: Round) {
        self.apply_input(Input::SkipRound(round.into()));
        self.apply_input(Input::NewRound(round.into()));
    }

    /// Returns whether to prevote the valid block with `hash`, which a quorum has prevoted in
    /// `justified_round`. Only a round's first call can return true.
    pub fn try_prevote(&mut self, hash: Hash, justified_round: Option<Round>) -> bool {
        let proposal = self.create_proposal(hash, justified_round);
        self.apply_input(match justified_round {
            Some(_) => Input::ProposalAndPolkaPrevious(proposal),
            None => Input::Proposal(proposal),
        })
    }

    /// Returns whether to lock and precommit the block with `hash`, which a quorum has prevoted in
    /// this round.
    pub fn try_precommit(&mut self, hash: Hash) -> bool {
        self.apply_input(Input::ProposalAndPolkaCurrent(self.create_proposal(hash, None)))
    }

    /// Replays a logged prevote of this round.
    pub fn restore_prevote(&mut self) {
        self.apply_input(Input::TimeoutPropose);
    }

    /// Replays a logged precommit of `round`, which is not after this one.
    pub fn restore_lock(&mut self, round: Round, hash: Hash) {
        self.0.locked = Some(RoundValue::new(BlockHash(hash), round.into()));
        if self.0.round == round.into() {
            self.0.step = Step::Precommit;
        }
    }

    /// Returns whether this round's prevote has been decided.
    pub fn has_prevoted(&self) -> bool {
        self.0.step > Step::Propose
    }

    fn create_proposal(&self, hash: Hash, justified_round: Option<Round>) -> Proposal {
        let pol_round = justified_round.map_or(types::Round::Nil, Into::into);
        Proposal { round: self.0.round, value: BlockHash(hash), pol_round }
    }

    /// Returns whether `input` leads to a vote for a block.
    fn apply_input(&mut self, input: Input<Context>) -> bool {
        // The leader chooses its block itself, so the machine never has the proposer's role.
        let info = Info::new(self.0.round, &Role::Voter, &Role::Leader);
        let transition = self.0.clone().apply(&Context, &info, input);
        self.0 = transition.next_state;
        matches!(transition.output, Some(Output::Vote(Vote { value: NilOrVal::Val(_), .. })))
    }
}

#[derive(Clone, Debug)]
struct Context;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Unused;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Voter,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct BlockHash(Hash);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Proposal {
    round: types::Round,
    value: BlockHash,
    pol_round: types::Round,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Vote {
    round: types::Round,
    value: NilOrVal<BlockHash>,
    kind: VoteType,
}

impl fmt::Display for Unused {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl fmt::Display for BlockHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&to_hex(&self.0))
    }
}

impl types::Address for Role {}

impl types::Value for BlockHash {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

#[rustfmt::skip]
impl types::Height for Unused {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;
    fn increment_by(&self, _: u64) -> Self { Self }
    fn decrement_by(&self, _: u64) -> Option<Self> { None }
    fn as_u64(&self) -> u64 { 0 }
}

#[rustfmt::skip]
impl types::Proposal<Context> for Proposal {
    fn height(&self) -> Unused { Unused }
    fn round(&self) -> types::Round { self.round }
    fn value(&self) -> &BlockHash { &self.value }
    fn take_value(self) -> BlockHash { self.value }
    fn pol_round(&self) -> types::Round { self.pol_round }
    fn validator_address(&self) -> &Role { &Role::Leader }
}

#[rustfmt::skip]
impl types::Vote<Context> for Vote {
    fn height(&self) -> Unused { Unused }
    fn round(&self) -> types::Round { self.round }
    fn value(&self) -> &NilOrVal<BlockHash> { &self.value }
    fn take_value(self) -> NilOrVal<BlockHash> { self.value }
    fn vote_type(&self) -> VoteType { self.kind }
    fn validator_address(&self) -> &Role { &Role::Voter }
    fn extension(&self) -> Option<&SignedExtension<Context>> { None }
    fn take_extension(&mut self) -> Option<SignedExtension<Context>> { None }
    fn extend(self, _: SignedExtension<Context>) -> Self { self }
}

#[rustfmt::skip]
impl types::ProposalPart<Context> for Unused {
    fn is_first(&self) -> bool { true }
    fn is_last(&self) -> bool { true }
}

#[rustfmt::skip]
impl types::Validator<Context> for Unused {
    fn address(&self) -> &Role { &Role::Leader }
    fn public_key(&self) -> &() { &() }
    fn voting_power(&self) -> u64 { 1 }
}

#[rustfmt::skip]
impl types::ValidatorSet<Context> for Unused {
    fn count(&self) -> usize { 0 }
    fn total_voting_power(&self) -> u64 { 0 }
    fn get_by_address(&self, _: &Role) -> Option<&Unused> { None }
    fn get_by_index(&self, _: usize) -> Option<&Unused> { None }
}

#[rustfmt::skip]
impl types::Timeouts<Context> for Unused {
    fn duration_for(&self, _: Timeout) -> Duration { Duration::MAX }
}

#[rustfmt::skip]
impl types::SigningScheme for Unused {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();
    fn decode_signature(_: &[u8]) -> Result<(), Infallible> { Ok(()) }
    fn encode_signature((): &()) -> Vec<u8> { Vec::new() }
    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> { Ok(()) }
    fn encode_public_key((): &()) -> Vec<u8> { Vec::new() }
}

#[rustfmt::skip]
impl types::Context for Context {
    type Address = Role;
    type Height = Unused;
    type ProposalPart = Unused;
    type Proposal = Proposal;
    type Validator = Unused;
    type ValidatorSet = Unused;
    type Timeouts = Unused;
    type Value = BlockHash;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Unused;
    fn select_proposer<'a>(&self, set: &'a Unused, _: Unused, _: types::Round) -> &'a Unused { set }
    fn new_proposal(&self, _: Unused, round: types::Round, value: BlockHash, pol_round: types::Round, _: Role) -> Proposal {
        Proposal { round, value, pol_round }
    }
    fn new_prevote(&self, _: Unused, round: types::Round, value: NilOrVal<BlockHash>, _: Role) -> Vote {
        Vote { round, value, kind: VoteType::Prevote }
    }
    fn new_precommit(&self, _: Unused, round: types::Round, value: NilOrVal<BlockHash>, _: Role) -> Vote {
        Vote { round, value, kind: VoteType::Precommit }
    }
}
