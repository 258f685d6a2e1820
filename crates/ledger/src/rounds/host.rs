//! What a replica reads from its validator, and what it asks it to do.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    EpochIndex, Public, RecordList, ScheduleRecord, Slot,
    codec::{Decode, Encode},
};
use parking_lot::{Mutex, RwLock};

use crate::{
    AuthorityUpdate, Certificate, CertifiedBlock, Entry, Envelope, Event, EventRange, EventTrees,
    Holdings, Message, Origin, Permission, Snapshot, State, StateLimits, Subject, Voters,
};

/// The validator around a [`Replica`](crate::Replica).
pub trait Host {
    /// Returns the monotonic clock, from any start.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns a monotonic clock that NTP does not slew, from any start.
    fn get_raw_time(&self) -> Duration;

    /// Returns the network's time since the Unix epoch, or `None` while it is not confirmed.
    fn get_network_time(&self) -> Option<Duration>;

    /// Returns what this validator would put in the first block, once it knows that.
    fn get_origin(&self) -> Option<Origin>;

    /// Returns up to `max_count` schedule records, from the one that covers `first_epoch`. They include
    /// those that the authority has offered, which are not final yet.
    fn get_records(&self, first_epoch: EpochIndex, max_count: usize) -> RecordList;

    /// Returns whether the validator already uses a different record for the first epoch of `record`.
    /// It has that one from before the first block, and may have signed by it.
    fn has_other_record(&self, record: &ScheduleRecord) -> bool;

    /// Returns whether the store has the shard of a report that matches all fields of `entry`, or
    /// `None` if it cannot tell.
    fn find_shard(&self, entry: &Entry) -> Option<bool>;

    /// Returns whether the validator will keep the events of the next block. Otherwise it claims and
    /// seals nothing, so that most validators have each event.
    fn can_store_events(&self) -> bool {
        true
    }

    /// Returns whether `validator` is known to be down. A wrong answer costs only time.
    fn is_unreachable(&self, validator: &Public) -> bool;
}

/// The head and the holdings, which a replica shares with the rest of its validator.
///
/// Only the replica writes `state`, and never while it has `holdings`. It does lock `holdings` while it
/// reads `state`, so any other thread must use `read_recursive`, as the methods do.
#[derive(Debug, Default)]
pub struct View {
    /// `None` until the origin or a snapshot is known.
    pub state: RwLock<Option<State>>,
    /// The validator adds the shards that it stores.
    pub holdings: Mutex<Holdings>,
    /// The replica gives them to each state.
    pub limits: StateLimits,
}

impl View {
    /// Calls `call` with the holdings and the head, unless there is no state yet.
    pub fn with_holdings<T>(&self, call: impl FnOnce(&mut Holdings, &State) -> T) -> Option<T> {
        let mut holdings = self.holdings.lock();
        self.state.read_recursive().as_ref().map(|state| call(&mut holdings, state))
    }

    /// See [`Holdings::request_assurance`].
    pub fn request_assurance(&self, entry: Entry, now: Duration) -> Permission {
        self.with_holdings(|holdings, state| holdings.request_assurance(state, entry, now))
            .unwrap_or(Permission::Unknown)
    }

    /// See [`State::get_first_block_slot`].
    pub fn get_first_block_slot(&self) -> Slot {
        self.state.read_recursive().as_ref().map_or(Slot::MAX, State::get_first_block_slot)
    }

    /// Returns whether the voters of `epoch` or a later one have signed the head. Until then a halted
    /// ledger may need the votes of earlier keys, which therefore must not stop.
    pub fn has_reached_voter_epoch(&self, epoch: EpochIndex) -> bool {
        let state = self.state.read_recursive();
        state.as_ref().is_some_and(|state| state.header().voter_epoch >= epoch)
    }
}

/// One item of a validator's log, which starts with an origin or a snapshot.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Record {
    /// The state before the first block.
    Origin(Box<Origin>),
    /// The state at a later height.
    Snapshot(Box<Snapshot>),
    /// The state after an authority block.
    Authority(Arc<AuthorityUpdate>),
    /// The validator has entered the round of these round changes.
    Round(Box<Certificate>),
    /// It has decided its prevote of that round.
    Prevote,
    /// It has precommitted this block, which has these prevotes.
    Lock(Arc<CertifiedBlock>),
    /// This block, with these precommits, is its head.
    Final(Arc<CertifiedBlock>),
    /// Earlier events that the validator's event files lacked at a checkpoint. A replica ignores them.
    Events(Vec<EventRange>),
}

/// Who gets a message.
#[derive(Clone, Debug)]
pub enum Recipient {
    /// The validator with this key.
    One(Public),
    /// Each of these voters, apart from the sender.
    All(Arc<Voters>),
}

/// A new head.
#[derive(Clone, Debug)]
pub struct FinalBlock {
    /// The block and its precommits.
    pub block: Arc<CertifiedBlock>,
    /// Its events, by index.
    pub events: Vec<Event>,
    /// The trees that they extend.
    pub parent_trees: EventTrees,
}

/// What the validator must do after some calls of its replica.
#[derive(Debug, Default)]
pub struct Effects {
    /// To be appended to the log.
    pub records: Vec<Record>,
    /// Whether the log must instead be replaced by [`Replica::create_checkpoint`](crate::Replica::create_checkpoint).
    pub needs_checkpoint: bool,
    /// To be sent once the log is durable. A `Status` may be sent even if it cannot be written.
    pub messages: Vec<(Recipient, Envelope)>,
    /// Validators that claim a later head, whose blocks or snapshot should be fetched.
    pub sync_peers: Vec<Public>,
    /// Validators to ping, so that [`Host::is_unreachable`] is current when they are to lead.
    pub probed_peers: Vec<Public>,
    /// The blocks that have become final, in order. A snapshot leaves a gap.
    pub blocks: Vec<FinalBlock>,
}

impl Effects {
    /// Removes the messages that need not wait for `records`, provided that all earlier records are
    /// durable. Anyone may pass on a certificate, so it only waits for this validator's own vote in it.
    pub fn take_early_messages(&mut self) -> Vec<(Recipient, Envelope)> {
        let is_vote_for = |record: &Record, subject| {
            matches!(
                (record, subject),
                (Record::Prevote, Subject::Prevote(_)) | (Record::Lock(_), Subject::Precommit(_))
            )
        };
        let is_early = |(_, envelope): &mut (Recipient, Envelope)| {
            matches!(&envelope.message, Message::Certificate(certificate)
                if !self.records.iter().any(|record| is_vote_for(record, certificate.ballot.subject)))
        };
        self.messages.extract_if(.., is_early).collect()
    }
}
