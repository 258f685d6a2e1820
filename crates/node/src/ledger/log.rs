//! Makes the head and the votes durable.
//!
//! The *state log* has a checkpoint of the state, and the records after it. The state can outgrow the
//! space of a full disk, which only later blocks free. The validator then writes to the *vote log*,
//! whose space is fixed: its position, its votes and one block. It proposes no block meanwhile, and
//! tells each leader, who proposes only once more than a third have stored the state. After a restart it
//! fetches that state, and signs nothing until it has reached the logged position again.
//!
//! The vote log's first item is an optional [`SavedVotes`]. Any further ones are schedule records that
//! a full disk has refused, and whose blocks a checkpoint has discarded.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::{CertifiedBlock, Effects, Host, Position, Record, Replica};
use coreguard_protocol::{
    Hash,
    codec::{self, Decode, Encode},
};
use coreguard_store::{CheckpointLog, Error, UnreadableBlocks};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{EventStore, Ledger};
use crate::chain::ScheduleLog;

const STATE_LOG_NAME: &str = "ledger";
const VOTE_LOG_NAME: &str = "votes";
/// A block with a full list, the most statements and a roster of 1,023 validators.
const VOTE_LOG_LEN: u64 = 768 << 10;
/// About 1,500 records without changes. It leaves room for a block with a full list.
const MAX_SCHEDULE_LEN: usize = 256 << 10;
/// All validators append the same blocks, so their checkpoints become due together. Each defers its
/// own by up to this many appends, or 21 blocks, so that they neither all vote late nor stall a disk
/// that they share.
const MAX_DEFERRED_APPEND_COUNT: u32 = 64;
/// A checkpoint encodes the whole state, so one that did not fit is not repeated for each vote.
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_secs(5);

/// What the vote log has while the state log is behind.
#[derive(Clone, Encode, Decode)]
struct SavedVotes {
    position: Position,
    head_hash: Hash,
    /// The head, until `votes` has a lock. A lock shows that others have stored the head's state.
    head_block: Option<Arc<CertifiedBlock>>,
    votes: Vec<Record>,
}

/// What the disk has of the replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// The state and the votes.
    Complete,
    /// The position and the votes, so the validator must not propose.
    Votes,
    /// It may lack a record, as after a failed write, so the validator must not vote.
    Behind,
}

/// Every method that has a `ledger` parameter blocks on the disk.
pub struct LedgerLog {
    state_log: CheckpointLog,
    vote_log: CheckpointLog,
    pub durability: Durability,
    /// Whether the state log had any item at the start, even an undecodable one.
    pub has_items: bool,
    /// What the vote log may have. At its position, it takes precedence over the state log.
    saved_votes: Option<SavedVotes>,
    schedule_items: Vec<Bytes>,
    /// Whether `saved_votes` are of an earlier process, and the replica has yet to reach their position.
    is_restoring: bool,
    last_block: Option<Arc<CertifiedBlock>>,
    /// The monotonic time before which no checkpoint is tried, after one has found no space.
    checkpoint_retry_time: Duration,
    /// The appends that may still precede a checkpoint that is due.
    deferred_append_count: u32,
    rng: ChaCha8Rng,
}

impl LedgerLog {
    /// Returns the log and the records to replay.
    pub fn open(
        ledger: &Ledger,
        unreadable_blocks: UnreadableBlocks,
    ) -> Result<(Self, Vec<Record>), Error> {
        let open_log = |name| ledger.handles.files.open_checkpoint_log(name, unreadable_blocks);
        let (state_log, items) = open_log(STATE_LOG_NAME)?;
        let (vote_log, vote_items) = open_log(VOTE_LOG_NAME)?;
        // Each checkpoint repeats this.
        let _ = vote_log.reserve_checkpoint(VOTE_LOG_LEN);
        let records = Vec::from_iter(items.iter().map_while(|item| codec::decode(item).ok()));
        // A later start would not replay what is appended after an item that it cannot decode.
        let mut is_behind = state_log.needs_checkpoint() || records.len() < items.len();
        let (votes_item, schedule_items) = vote_items.split_at(vote_items.len().min(1));
        let saved_votes = votes_item.first().and_then(|item| codec::decode(item).ok()).flatten();
        ledger.handles.schedule_log.restore_unsaved(schedule_items);
        // The next checkpoint removes them if they are saved, or replaced by others.
        is_behind |= !schedule_items.is_empty();
        let log = Self {
            state_log,
            vote_log,
            durability: if is_behind { Durability::Behind } else { Durability::Complete },
            has_items: !items.is_empty(),
            is_restoring: Option::is_some(&saved_votes),
            saved_votes,
            schedule_items: schedule_items.to_vec(),
            last_block: None,
            checkpoint_retry_time: Duration::ZERO,
            deferred_append_count: 0,
            rng: ledger.handles.peers.chain.create_rng("ledger checkpoints"),
        };
        Ok((log, records))
    }

    /// Gives `replica` the content of the vote log once it fits its head. Returns whether the replica
    /// now has the last head and every vote of the earlier processes.
    pub fn restore_votes(&mut self, ledger: &Ledger, replica: &mut Replica) -> bool {
        let Some(saved) = self.saved_votes.as_ref().filter(|_| self.is_restoring) else {
            return true;
        };
        if let Some(block) = &saved.head_block {
            // It fails unless the head is the block's parent.
            let _ = replica.import_block(block.clone());
        }
        let (position, head_hash) = ledger.get_head_id();
        if position < saved.position {
            return false;
        }
        if saved.head_hash == head_hash {
            replica.restore_votes(saved.votes.clone());
            self.last_block = saved.head_block.clone().or(self.last_block.take());
        }
        (self.is_restoring, self.durability) = (false, Durability::Behind);
        true
    }

    /// Makes `effects` durable, and sets `durability`.
    pub fn write_effects(
        &mut self,
        ledger: &Ledger,
        replica: &Replica,
        events: &EventStore,
        effects: &Effects,
    ) {
        if let Some(last) = effects.blocks.last() {
            self.last_block = Some(last.block.clone());
        }
        let may_append = self.durability == Durability::Complete && !effects.needs_checkpoint;
        if may_append && self.try_append(&effects.records) {
            return;
        }
        let now = ledger.get_monotonic_time();
        let result = match self.durability {
            Durability::Votes if now < self.checkpoint_retry_time => {
                self.write_votes(ledger, replica)
            }
            _ => match self.write_checkpoint(ledger, replica, events) {
                Err(error)
                    if error.is_disk_full()
                        && !self.is_restoring
                        && self.vote_log.reserve_checkpoint(VOTE_LOG_LEN).is_ok() =>
                {
                    self.checkpoint_retry_time = now + CHECKPOINT_RETRY_DELAY;
                    self.write_votes(ledger, replica)
                }
                result => result,
            },
        };
        match &result {
            Ok(Durability::Votes) if self.durability != Durability::Votes => tracing::warn!(
                "the disk has no space for the ledger's state, so this validator votes but proposes no block"
            ),
            Err(error) if self.durability != Durability::Behind => {
                tracing::error!(%error, "cannot write the ledger's log, so this validator does not vote");
            }
            _ => {}
        }
        self.durability = result.unwrap_or(Durability::Behind);
    }

    /// On a full disk, an append fails once it exceeds the log's reserve.
    fn try_append(&mut self, records: &[Record]) -> bool {
        let is_checkpoint_due = self.state_log.needs_checkpoint();
        let is_appended = (!is_checkpoint_due || self.deferred_append_count > 0)
            && self.state_log.append(&encode_records(records)).is_ok();
        self.deferred_append_count -= u32::from(is_appended && is_checkpoint_due);
        is_appended
    }

    fn write_checkpoint(
        &mut self,
        ledger: &Ledger,
        replica: &Replica,
        events: &EventStore,
    ) -> Result<Durability, Error> {
        self.deferred_append_count = self.rng.random_range(0..=MAX_DEFERRED_APPEND_COUNT);
        self.keep_unsaved_records(&ledger.handles.schedule_log)?;
        let mut records = replica.create_checkpoint();
        records.push(Record::Events(events.list_buffered()));
        let items = encode_records(&records);
        // On a full disk, voting takes precedence over events that peers can supply.
        (self.state_log.replace(&items))
            .or_else(|_| self.state_log.replace(&items[..items.len() - 1]))?;
        if self.saved_votes.is_some() && !self.is_restoring {
            self.write_vote_log(None, self.schedule_items.clone())?;
        }
        // Without the reserve, the validator votes as long as its state fits.
        let _ = self.vote_log.reserve_checkpoint(VOTE_LOG_LEN);
        Ok(Durability::Complete)
    }

    fn write_votes(&mut self, ledger: &Ledger, replica: &Replica) -> Result<Durability, Error> {
        let ((position, head_hash), votes) = (ledger.get_head_id(), replica.list_votes());
        let has_lock = votes.iter().any(|record| matches!(record, Record::Lock(_)));
        let head_block = (self.last_block.clone())
            .filter(|last| !has_lock && last.block.header.compute_hash() == head_hash);
        let saved = SavedVotes { position, head_hash, head_block, votes };
        self.write_vote_log(Some(saved), self.schedule_items.clone()).map(|()| Durability::Votes)
    }

    /// A checkpoint discards the blocks, and the state has no signed schedule record.
    fn keep_unsaved_records(&mut self, schedule_log: &ScheduleLog) -> Result<(), Error> {
        let mut items = schedule_log.list_unsaved();
        if !items.is_empty() {
            match schedule_log.save() {
                Ok(_) => items.clear(),
                Err(error) if items.iter().map(Bytes::len).sum::<usize>() > MAX_SCHEDULE_LEN => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        if items != self.schedule_items {
            self.write_vote_log(self.saved_votes.clone(), items)?;
        }
        Ok(())
    }

    fn write_vote_log(
        &mut self,
        saved_votes: Option<SavedVotes>,
        schedule_items: Vec<Bytes>,
    ) -> Result<(), Error> {
        let result =
            self.vote_log.replace(&[&[codec::encode(&saved_votes)], &schedule_items[..]].concat());
        // A write that has failed may still be durable.
        if result.is_ok() || saved_votes.is_some() {
            self.saved_votes = saved_votes;
        }
        result.map(|()| self.schedule_items = schedule_items)
    }
}

fn encode_records(records: &[Record]) -> Vec<Bytes> {
    records.iter().map(codec::encode).collect()
}
