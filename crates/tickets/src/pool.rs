//! What a validator keeps on disk about one lottery: one log per epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use coreguard_protocol::{
    EpochIndex, Parameters, ValIndex,
    codec::{self, Decode, Encode},
    messages::{OwnTicket, TicketBody, TicketEnvelope, TicketId},
};
use coreguard_store::{Error, Log, StateFiles};
use parking_lot::Mutex;

use crate::{VerifiedTicket, lottery::PROXY_COUNT};

const LOG_PREFIX: &str = "tickets-";
/// A bound on a stored item with its frame, apart from its validator indices. A ticket has 785 bytes.
const MAX_ITEM_LEN: usize = 1 << 10;

/// A ticket that a proxy has agreed to forward.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assignment {
    /// The ticket, which the proxy has verified.
    pub ticket: TicketEnvelope,
    /// When the proxy accepted it. The schedule follows from this time.
    pub accepted_at: Duration,
    /// The validators to forward it to.
    pub recipients: BTreeSet<ValIndex>,
}

/// An input of [`TicketPool::commit`].
#[derive(Clone, Debug)]
pub enum Entry {
    /// The validator received this ticket.
    Received(VerifiedTicket),
    /// The validator is a proxy for this ticket.
    Assigned(Assignment),
    /// The validator sends this ticket as its own.
    Submitted(VerifiedTicket),
    /// One of the validator's own tickets has its outcome.
    Decided(OwnTicket),
}

/// An [`Entry`] as it is stored.
#[derive(Encode, Decode)]
enum LogItem {
    Received(TicketEnvelope),
    Assigned(Assignment),
    Submitted(TicketEnvelope),
    Decided(OwnTicket),
}

/// The duties that a validator had when it stopped.
#[derive(Debug, Default)]
pub struct Recovered {
    /// The tickets that it forwards.
    pub assignments: Vec<Assignment>,
    /// Its own tickets that have no outcome.
    pub undecided: BTreeMap<TicketId, TicketEnvelope>,
    /// Its own tickets that have one.
    pub decided: Vec<OwnTicket>,
}

/// The durable set of one epoch's tickets. Proofs stay on disk, and only IDs are in memory.
pub struct TicketPool {
    files: Arc<StateFiles>,
    log_name: String,
    /// `None` until the disk accepts the log. Held for the whole of a commit, so that each ticket
    /// is new in one commit only.
    log: Mutex<Option<Log>>,
    /// Whether `log` is open, for readers that must not wait for a commit.
    is_durable: AtomicBool,
    attempts: Mutex<BTreeMap<TicketId, u8>>,
}

impl TicketPool {
    /// Opens the pool of `epoch`, which is empty if `files` has none. If the disk accepts no writes,
    /// the pool is only read, and each [`Self::commit`] tries to open its log.
    pub fn open(files: &Arc<StateFiles>, epoch: EpochIndex) -> Result<(Self, Recovered), Error> {
        let log_name = format_log_name(epoch);
        let (log, items) = match files.open_reserved_log(&log_name) {
            Ok((log, items)) => (Some(log), items),
            Err(Error::Io { .. }) => (None, files.read_log(&log_name)?),
            Err(error) => return Err(error),
        };
        let (attempts, recovered) = replay_items(&items);
        let (files, is_durable) = (files.clone(), log.is_some().into());
        Ok((
            Self { files, log_name, log: log.into(), is_durable, attempts: attempts.into() },
            recovered,
        ))
    }

    /// Sets disk space aside for the next new pool. One validator that cannot store tickets would
    /// fail those of all senders.
    pub fn reserve_space(files: &StateFiles, parameters: &Parameters) -> Result<(), Error> {
        let validator_count = usize::from(parameters.validator_count);
        // Per attempt, a validator is asked to forward `PROXY_COUNT` tickets at most on average.
        // Twice that covers the variance, and its own ticket with the outcome.
        let duty_len = 2 * PROXY_COUNT * (MAX_ITEM_LEN + validator_count * size_of::<ValIndex>());
        let attempt_len = validator_count * MAX_ITEM_LEN + duty_len;
        files.reserve_log_space(attempt_len * usize::from(parameters.tickets_per_validator))
    }

    /// Returns whether the pool's tickets are known to be durable.
    pub fn is_durable(&self) -> bool {
        self.is_durable.load(Ordering::Acquire)
    }

    /// Returns the epochs of the pools in `files`.
    pub fn list_epochs(files: &StateFiles) -> Result<BTreeSet<EpochIndex>, Error> {
        let parse_epoch = |name: String| name.strip_prefix(LOG_PREFIX)?.parse().ok();
        Ok(files.list_logs()?.into_iter().filter_map(parse_epoch).collect())
    }

    /// Removes the pools of all epochs before `first_kept_epoch`.
    pub fn expire(files: &StateFiles, first_kept_epoch: EpochIndex) -> Result<(), Error> {
        (Self::list_epochs(files)?.range(..first_kept_epoch))
            .try_for_each(|epoch| files.recycle_log(&format_log_name(*epoch)))
    }

    /// Stores `entries` with one sync, and returns the received tickets that are new to the pool.
    pub fn commit(&self, entries: Vec<Entry>) -> Result<Vec<TicketBody>, Error> {
        let mut open_log = self.log.lock();
        let log = match &mut *open_log {
            Some(log) => log,
            None => {
                let (opened, items) = self.files.open_reserved_log(&self.log_name)?;
                let stored = replay_items(&items).0;
                self.attempts.lock().retain(|id, _| stored.contains_key(id));
                self.is_durable.store(true, Ordering::Release);
                open_log.insert(opened)
            }
        };
        let mut new_tickets = BTreeSet::new();
        let to_log_item = |entry| match entry {
            Entry::Received(ticket) => {
                let is_new = !self.contains(ticket.body().id) && new_tickets.insert(ticket.body());
                is_new.then(|| LogItem::Received(ticket.envelope().clone()))
            }
            Entry::Assigned(assignment) => Some(LogItem::Assigned(assignment)),
            Entry::Submitted(ticket) => Some(LogItem::Submitted(ticket.envelope().clone())),
            Entry::Decided(own_ticket) => Some(LogItem::Decided(own_ticket)),
        };
        let items: Vec<_> =
            entries.into_iter().filter_map(to_log_item).map(|item| item.encode()).collect();
        if let Err(error) = log.append(&items) {
            // An expired pool may have left its space since an empty log was opened.
            open_log.take_if(|log| log.is_empty());
            return Err(error);
        }
        self.attempts.lock().extend(new_tickets.iter().map(|body| (body.id, body.attempt)));
        Ok(new_tickets.into_iter().collect())
    }

    /// Returns whether ticket `id` is in the pool. See [`Self::is_durable`].
    pub fn contains(&self, id: TicketId) -> bool {
        self.attempts.lock().contains_key(&id)
    }

    /// Reads the tickets, with their proofs.
    pub fn read_tickets(&self) -> Result<Vec<TicketEnvelope>, Error> {
        let decode = |item: &[u8]| match codec::decode(item) {
            Ok(LogItem::Received(ticket)) => Some(ticket),
            _ => None,
        };
        Ok(self.files.read_log(&self.log_name)?.iter().filter_map(|item| decode(item)).collect())
    }

    /// Returns the tickets in ascending order of ID.
    pub fn list_tickets(&self) -> Vec<TicketBody> {
        self.attempts.lock().iter().map(|(&id, &attempt)| TicketBody { id, attempt }).collect()
    }
}

/// Returns the attempt of each pooled ticket, and the duties.
fn replay_items(items: &[impl AsRef<[u8]>]) -> (BTreeMap<TicketId, u8>, Recovered) {
    let (mut attempts, mut recovered) = (BTreeMap::new(), Recovered::default());
    for log_item in items.iter().filter_map(|item| codec::decode(item.as_ref()).ok()) {
        match log_item {
            LogItem::Received(ticket) => _ = attempts.insert(ticket.id(), ticket.attempt),
            LogItem::Assigned(assignment) => recovered.assignments.push(assignment),
            LogItem::Submitted(ticket) => _ = recovered.undecided.insert(ticket.id(), ticket),
            LogItem::Decided(own_ticket) => {
                recovered.undecided.remove(&own_ticket.body.id);
                recovered.decided.push(own_ticket);
            }
        }
    }
    (attempts, recovered)
}

fn format_log_name(epoch: EpochIndex) -> String {
    format!("{LOG_PREFIX}{epoch}")
}
