//! The ledger: one chain of final blocks that decides availability, expiry, retention and the
//! schedule. This crate does no I/O. `docs/ledger.md` explains the design.
//!
//! | Type | Job |
//! |---|---|
//! | [`State`] | The rules by which a [`Block`] registers, certifies and drops entries, and closes slots |
//! | [`Holdings`] | The rules by which one validator assures shards and makes its [`Statement`] |
//! | [`Replica`] | The rounds in which validators agree on each block |
//! | [`Snapshot`] | A whole state, and its verification |
//! | [`CoreHistory`] | Queries and proofs of one core's events |

mod authority_block;
mod block;
mod bls;
mod closure;
mod collector;
mod common;
mod compact;
mod entry;
mod event;
mod history;
mod holdings;
mod keys;
mod listing;
mod message;
mod request;
mod rounds;
mod state;
mod statement;
mod tree;
mod vote;
mod voters;

pub use authority_block::{AuthorityUpdate, VoterLock};
pub use block::{
    Block, BlockError, Body, CertifiedBlock, Header, MAX_AGGREGATED_STATEMENTS, MAX_BLOCK_RECORDS,
    MAX_LISTED_ENTRIES, MAX_STATEMENTS_LEN, Origin, Position,
};
pub use compact::CompactBlock;
pub use entry::{Entry, Status};
pub use event::{Event, EventKind};
pub use history::{
    Certification, CertifiedHeader, CoreEvents, CoreHistory, EventProof, EventRange, EventSource,
    EventTrees, EvmVoters, FinalityProof, InvalidProof, MAX_READ_ENTRIES, MAX_READ_EVENTS,
    MAX_READ_RANGES, MAX_READ_REPLY_LEN, MAX_READ_WAIT_MS, Outcome, ProofError, RangeAnswer,
    RangeProof, RangeQuery, RangeStart, Read, ReadAnswer, ReadQuery, ReadReply, SlotEvents, Span,
    SummaryProof, VerifiedFinality, VoterKeys,
};
pub use holdings::{Holdings, InheritedDraft, MAX_INHERITED_COUNT, Permission, StatementDraft};
pub use keys::{KeyAnnouncement, VoterSecret, VoterSignature};
pub use message::{Contribution, Envelope, Message, Proposal, SignedStatement};
pub use request::{
    EventQuery, Inherited, MAX_EVENT_QUERIES, MAX_EVENTS_REPLY_LEN, MAX_QUERIED_EVENTS,
    MAX_REPLY_LEN, MAX_REQUEST_LEN, Request, Update,
};
pub use rounds::{Effects, FinalBlock, Host, Recipient, Record, Replica, View};
pub use state::{Draft, Snapshot, State, StateLimits, Transition};
pub use statement::{Claim, Runs, Statement, StatementGroup};
pub use tree::CoreSummary;
pub use vote::{Ballot, Certificate, Subject};
pub use voters::{Signatures, Voters};

/// The number of blocks up to and including one.
pub type Height = u64;
/// The number of earlier attempts to agree on a block at one height.
pub type Round = u32;
