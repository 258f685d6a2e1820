//! The requests of the ledger's stream kind. The first byte of each is its method ID.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_protocol::{
    CoreIndex, EpochIndex, Hash, Slot,
    codec::{Decode, Encode},
};

use crate::{AuthorityUpdate, CertifiedBlock, Entry, Envelope, Position, Read, Snapshot};

/// The longest request, which is a whole block with the record of its origin.
pub const MAX_REQUEST_LEN: usize = 4 << 20;
/// The longest reply in one message. Only [`Request::GetUpdatePart`] transfers a longer snapshot.
pub const MAX_REPLY_LEN: usize = 256 << 20;
/// The most queries of [`Request::GetEvents`], with which it is still a small message.
pub const MAX_EVENT_QUERIES: usize = 64;
/// The most events of those queries together.
pub const MAX_QUERIED_EVENTS: u16 = 8_192;
/// An event has 127 bytes, and a range up to 64 peaks.
pub const MAX_EVENTS_REPLY_LEN: usize =
    128 * MAX_QUERIED_EVENTS as usize + 2_100 * MAX_EVENT_QUERIES;

/// What one validator asks another.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Request {
    /// A message of the rounds. It has no reply.
    Deliver(Envelope),
    /// The reply is the acceptor's [`Position`].
    GetHead,
    /// Names the initiator's head and its hash. The reply is an [`Update`].
    GetUpdate(Position, Hash),
    /// Names the first slot of a successor's term. The reply is [`Inherited`].
    GetInherited(Slot),
    /// The reply is that of [`Holdings::is_registered`](crate::Holdings::is_registered) for this slot.
    CheckRegistered(Slot),
    /// The reply has an optional [`EventRange`](crate::EventRange) for each query.
    GetEvents(Vec<EventQuery>),
    /// From anyone. The reply is a [`ReadReply`](crate::ReadReply).
    Read(Read),
    /// From the authority. The reply is a [`VoterLock`](crate::VoterLock).
    GetLock,
    /// From the authority: its blocks after the head. The reply is empty.
    Recover(Vec<Arc<CertifiedBlock>>),
    /// The reply is the acceptor's [`Position`] and the hash of its head.
    GetHeadHash,
    /// As [`Self::GetUpdate`], for an update of any length. The reply has the update's ID and length,
    /// and then a message with its next bytes. Release 0.4.0 refuses this and the later requests as malformed.
    GetUpdatePart {
        /// The position and the hash of the initiator's head.
        head: (Position, Hash),
        /// A longer update is refused as oversize.
        max_len: u64,
        /// The ID and the offset at which an earlier reply is continued.
        start: Option<(Hash, u64)>,
    },
    /// The reply is the acceptor's [`Position`], and about the length of its snapshot as a `u64`.
    GetSnapshotLen,
    /// From anyone. The reply is that to [`ReadQuery::Schedule`](crate::ReadQuery::Schedule), of an
    /// earlier head that has later records than this epoch's, and more than a third of its signers.
    GetRosterProof(EpochIndex),
}

/// Asks for up to `max_count` events of `core` that directly precede the index `end`.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[allow(missing_docs)]
pub struct EventQuery {
    pub core: CoreIndex,
    pub end: u64,
    pub max_count: u16,
}

/// What brings a validator's head up to that of a peer.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Update {
    /// The blocks after that head, in order. There are none if the peer has no later head.
    Blocks(Vec<Arc<CertifiedBlock>>),
    /// The peer no longer has those blocks, or its chain does not have that head.
    Snapshot(Box<Snapshot>),
    /// As `Snapshot`, while the head is an authority block.
    Authority(Arc<AuthorityUpdate>),
}

impl Update {
    /// The length of each part of an encoded snapshot but the last.
    pub const PART_LEN: usize = 1 << 20;
}

/// The result of [`Holdings::list_assurable`](crate::Holdings::list_assurable).
pub type Inherited = BTreeSet<Entry>;
