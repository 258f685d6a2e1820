//! Headers and bodies.

use std::time::Duration;

use coreguard_protocol::{
    EpochIndex, Hash, NetworkId, Parameters, Public, RecordList, Schedule, ScheduleRecord, Slot,
    codec::{Decode, Encode},
};

use crate::{Certificate, Entry, Height, KeyAnnouncement, StatementGroup, tree::hash_value};

/// The most entries that a block lists.
pub const MAX_LISTED_ENTRIES: usize = 4_096;
/// The most bytes of statements in a block. The leader sends them to every voter.
pub const MAX_STATEMENTS_LEN: usize = 256 << 10;
/// The most statements of a block that have a BLS aggregate, each of which costs a pairing check.
pub const MAX_AGGREGATED_STATEMENTS: usize = 5;
/// The most schedule records in a block.
pub const MAX_BLOCK_RECORDS: usize = 8;

/// What voters sign. Every field has a fixed length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Header {
    /// The network.
    pub network_id: NetworkId,
    /// One for the first block.
    pub height: Height,
    /// The hash of the previous header.
    pub parent_hash: Hash,
    /// Milliseconds since the Unix epoch, which a correct voter's clock has reached. It never falls.
    pub time_ms: u64,
    /// How long the ledger has run, without halts and jumps of the clocks.
    pub running_ms: u64,
    /// The first slot that is open on any core.
    pub closed_end: Slot,
    /// The first slot whose retention has not ended.
    pub retained_start: Slot,
    /// The first slot whose second retention period has not ended. No retained package imports from
    /// an earlier one.
    pub history_start: Slot,
    /// As in the [`Origin`]. It advances after a rollback to an earlier release that has deleted data.
    pub complete_start: Slot,
    /// The epoch whose roster signs this block: that of its parent's time, or the schedule's last.
    pub voter_epoch: EpochIndex,
    /// The hash of the voters of the next block.
    pub next_voters_hash: Hash,
    /// The epoch after the last final schedule record.
    pub schedule_end_epoch: EpochIndex,
    /// The hash chain of all final schedule records.
    pub schedule_hash: Hash,
    /// The hash of the rest of the state.
    pub state_root: Hash,
    /// The root of the tree of each core's [`CoreSummary`](crate::CoreSummary).
    pub events_root: Hash,
    /// The hash of the [`Body`].
    pub body_hash: Hash,
}

impl Header {
    /// Returns the SHA-256 hash that identifies the block. It has two levels, so that a contract needs
    /// only three of the fields.
    pub fn compute_hash(&self) -> Hash {
        hash_value(&(self.network_id, self.voter_epoch, self.events_root, hash_value(self)))
    }

    /// Returns the first retained slot of which no earlier release has deleted a package. Only from
    /// there on does the lack of an event show that a package never had a receipt.
    pub fn get_complete_start(&self) -> Slot {
        self.retained_start.max(self.complete_start)
    }

    /// Returns the latest slot up to the block's own in which `retained_start` is the oldest retained
    /// anchor. Halts and jumps of the clocks put it behind the block's time.
    pub fn get_retention_slot(&self, parameters: &Parameters) -> Slot {
        let slot = parameters.get_slot(Duration::from_millis(self.time_ms));
        slot.min(parameters.get_expiry_slot(self.retained_start) - 1)
    }

    /// Returns the block's time, but at most the end of its voters' epoch. Retired keys can sign any
    /// time, and that end is then in the past.
    pub fn get_proven_time(&self, parameters: &Parameters) -> Duration {
        let end_slot = parameters.get_epoch_start(self.voter_epoch.saturating_add(1));
        Duration::from_millis(self.time_ms).min(parameters.get_slot_start(end_slot))
    }

    /// Returns whether the final records are those with which `schedule` starts.
    pub fn has_records_of(&self, schedule: &Schedule) -> bool {
        schedule.compute_chain_hash(self.schedule_end_epoch) == Some(self.schedule_hash)
    }

    /// Returns the key by which heads are compared.
    pub fn get_position(&self) -> Position {
        Position { voter_epoch: self.voter_epoch, height: self.height }
    }
}

/// How new a head is. The epoch comes first, because retired keys can sign any height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[allow(missing_docs)]
pub struct Position {
    pub voter_epoch: EpochIndex,
    pub height: Height,
}

/// What the first block takes over from the time before the ledger. Each voter compares it with
/// its own knowledge.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Origin {
    /// The record of the present epoch, or the last one. Its validators sign the first block.
    pub record: ScheduleRecord,
    /// The hash chain of the records before it.
    pub base_hash: Hash,
    /// The key that signs the record after it.
    pub authority: Public,
    /// The time up to which retention has elapsed.
    pub retention_time_ms: u64,
    /// An earlier release may have deleted the packages before this slot, although they are retained.
    pub complete_start: Slot,
}

/// What a leader chooses, apart from the times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Body {
    /// Present in exactly the first block.
    pub origin: Option<Origin>,
    /// Statements on the parent.
    pub statements: Vec<StatementGroup>,
    /// BLS keys of voters that have none listed.
    pub keys: Vec<KeyAnnouncement>,
    /// The next schedule records.
    pub records: RecordList,
    /// New and pending entries, on which voters make their next statements.
    pub entries: Vec<Entry>,
}

/// A header and its body.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

/// A block with a certificate of prevotes, which makes it a lock, or of precommits, which makes it final.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct CertifiedBlock {
    pub block: Block,
    pub certificate: Certificate,
}

/// Why a block, a snapshot or a certificate is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BlockError {
    #[error("the block does not extend the head")]
    Parent,
    #[error("the origin is missing, unexpected or invalid")]
    Origin,
    #[error("time_ms or running_ms is out of range")]
    Time,
    #[error("the statements are malformed, too long or not signed by distinct voters")]
    Statements,
    #[error("a key announcement is invalid, repeated or not that of a voter")]
    Key,
    #[error("a schedule record is invalid or does not follow the last one")]
    Record,
    #[error("an entry is repeated, is neither new nor pending, or exceeds a limit of the list")]
    Entry,
    #[error("the header does not match the state")]
    Header,
    #[error("the certificate is not that of a quorum of the block's voters")]
    Certificate,
    #[error("the snapshot's voters or records are not those of the schedule")]
    UnknownVoters,
}
