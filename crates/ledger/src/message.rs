//! What validators send each other in the rounds. The transport authenticates the sender.

use coreguard_protocol::{
    Hash, Signature, ValIndex,
    codec::{Decode, Encode},
};

use crate::{
    Ballot, Block, Certificate, CompactBlock, Entry, KeyAnnouncement, Position, Round, Statement,
    VoterSecret, VoterSignature,
};

/// The most entries that a voter asks a leader to list.
pub(crate) const MAX_FORWARDED_ENTRIES: usize = 32;

/// A message, with its sender's head.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct Envelope {
    pub position: Position,
    pub message: Message,
}

/// A one-way message about the block after its sender's head.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Message {
    /// The sender's round, so that whichever of the two is behind catches up.
    Status(Round),
    /// From a voter that enters a round, to its leader.
    Contribution(Box<Contribution>),
    /// From a leader to all voters.
    Proposal(Box<Proposal>),
    /// From a voter to a leader, or to a candidate for the next round.
    Vote(Ballot, VoterSignature),
    /// From a leader to all voters. Anyone may pass it on.
    Certificate(Box<Certificate>),
    /// Asks for the entries at some indices of the list of the block with this hash.
    GetEntries(Hash, Vec<u16>),
    /// The reply to [`Self::GetEntries`].
    Entries(Hash, Vec<Entry>),
    /// Asks for the proposed or locked block with this hash.
    GetBlock(Hash),
    /// The reply to [`Self::GetBlock`].
    Block(Box<Block>),
    /// From a leader that has many different statements, and asks for signatures of this weaker one.
    GetSignature(Box<Statement>),
    /// The reply to [`Self::GetSignature`], from a voter whose own statement implies that one.
    Signature(VoterSignature),
    /// From a leader, which has found invalid BLS signatures of the voters at these indices.
    Suspects(Vec<ValIndex>),
    /// As [`Self::Contribution`], from a voter whose disk lacks the head's state. A leader of release
    /// 0.4.0 ignores it.
    StatelessContribution(Box<Contribution>),
}

/// A statement with two signatures, of which the leader uses the one that is cheaper to verify.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SignedStatement {
    pub statement: Statement,
    /// For a statement that many voters make.
    pub common_signature: VoterSignature,
    /// For any other statement.
    pub rare_signature: Signature,
}

impl SignedStatement {
    /// Signs `statement` on the head with `head_hash`.
    pub fn new(
        statement: Statement,
        head_hash: &Hash,
        secret: &VoterSecret,
        has_listed_key: bool,
    ) -> Self {
        let payload = statement.to_payload(head_hash);
        let (common_signature, rare_signature) =
            (secret.sign(&payload, has_listed_key), secret.sign_ed25519(&payload));
        Self { statement, common_signature, rare_signature }
    }
}

/// What a leader needs from each voter before it proposes.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Contribution {
    /// The round that the voter has entered.
    pub round: Round,
    /// Its statement on the head.
    pub statement: SignedStatement,
    /// The prevotes of the block on which it is locked.
    pub lock: Option<Certificate>,
    /// Unregistered entries that keep it from sealing their slots.
    pub entries: Vec<Entry>,
    /// Its BLS key, unless that is listed.
    pub key: Option<KeyAnnouncement>,
}

/// A leader's block.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Proposal {
    /// The round changes that name the sender, after round zero.
    pub round_certificate: Option<Certificate>,
    /// The block.
    pub block: CompactBlock,
    /// The prevotes that the block had in an earlier round.
    pub justification: Option<Certificate>,
}
