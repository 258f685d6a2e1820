//! Votes, and the certificates that a quorum of them makes.

use coreguard_protocol::{
    Hash, ValIndex,
    codec::{Decode, Encode},
};

use crate::{Round, Signatures, Voters, keys::Payload};

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Subject {
    /// The block with this hash is valid, and the voter's lock allows it.
    Prevote(Hash),
    /// The voter has locked the block with this hash. A certificate of these makes it final.
    Precommit(Hash),
    /// The previous round has timed out, and the voter at this index may lead this one.
    RoundChange(ValIndex),
}

/// What a voter signs in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Ballot {
    /// The hash of the head on which the round builds. It covers the network ID and the height.
    pub parent_hash: Hash,
    /// The round.
    pub round: Round,
    /// What the vote is for.
    pub subject: Subject,
}

impl Ballot {
    pub(crate) fn to_payload(self) -> Payload {
        Payload::new(&(b"coreguard_ledger_ballot", self))
    }
}

/// A quorum's signatures of one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct Certificate {
    pub ballot: Ballot,
    pub signatures: Signatures,
}

impl Certificate {
    /// Returns whether more than two thirds of `voters` have signed the ballot.
    pub fn is_valid(&self, voters: &Voters) -> bool {
        3 * self.signatures.iterate_signers().count() > 2 * voters.get_count()
            && voters.are_signatures_valid(&[(&self.ballot.to_payload(), &self.signatures)])
    }
}
