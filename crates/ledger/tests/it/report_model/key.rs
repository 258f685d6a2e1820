//! One correct validator key: its real `Holdings`, its disk, and every step that it can take.

use std::{collections::BTreeSet, time::Duration};

use coreguard_ledger::{Claim, Entry, Holdings, Permission, State, Statement};
use coreguard_protocol::Slot;

use super::TERM_START;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Role {
    /// It has its index in all epochs.
    Permanent,
    /// As `Permanent`, but it can lose its disk at any time, so it counts as a fault.
    Lossy,
    /// It has index zero before [`TERM_START`].
    Predecessor,
    /// It has that index afterwards.
    Successor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub role: Role,
    /// The index of its head in the chain.
    pub head_index: usize,
    pub holdings: Holdings,
    pub has_shard: bool,
    pub has_assured: bool,
    /// Whether this process has made its statement on the head.
    has_stated: bool,
    /// A statement on the chain's last block that is on its way to a leader.
    pub statement: Option<Statement>,
    /// Whether the predecessor's reply to its successor has the entry, once there is a reply.
    pub handover: Option<bool>,
}

/// What the steps of a key depend on.
pub struct Environment<'a> {
    pub chain: &'a [State],
    pub entry: Entry,
    /// Whether the ledger has decided the entry, after which any number of disks may be lost.
    pub is_decided: bool,
}

impl Key {
    pub fn new(role: Role) -> Self {
        let mut holdings = Holdings::default();
        holdings.set_term_start(if role == Role::Successor { TERM_START } else { 0 });
        Self {
            role,
            head_index: 0,
            holdings,
            has_shard: false,
            has_assured: false,
            has_stated: false,
            statement: None,
            handover: None,
        }
    }

    pub fn is_voter(&self, head: &State) -> bool {
        let is_replaced = head.get_voter_record().first_epoch > 0;
        self.role != if is_replaced { Role::Predecessor } else { Role::Successor }
    }

    pub fn set_head(&mut self, chain: &[State], head_index: usize) {
        (self.head_index, self.has_stated) = (head_index, false);
        self.holdings.prune(&chain[head_index]);
    }

    pub fn scan_store(&mut self, head: &State, entry: Entry) {
        if let Some(start_slot) = self.holdings.begin_scan(head) {
            let is_found = self.has_shard && entry.anchor_slot >= start_slot;
            self.holdings.finish_scan(is_found.then_some(entry), Slot::MAX);
        }
    }

    pub fn store_shard(&mut self, entry: Entry) {
        self.has_shard = true;
        self.holdings.add_entry(entry, Duration::ZERO);
    }

    /// `is_readable` says whether the store answers.
    pub fn make_statement(&mut self, head: &State, is_readable: bool) -> Statement {
        let draft = self.holdings.draft_statement(head);
        let statement = draft.complete(|_| is_readable.then_some(self.has_shard));
        let is_held = statement.claims.iterate_values().any(|claim| claim == Claim::Held);
        assert!(self.has_shard || !is_held, "a key claims a shard that it lacks: {self:?}");
        statement
    }

    pub fn compute_handover(&self, head: &State, is_readable: bool) -> Option<bool> {
        let find_shard = |_: &Entry| is_readable.then_some(self.has_shard);
        Some(!self.holdings.list_assurable(head, TERM_START)?.complete(find_shard)?.is_empty())
    }

    pub fn inherit_entry(&mut self, entry: Entry, has_entry: bool) {
        self.handover = Some(has_entry);
        self.holdings.set_inherited(BTreeSet::from_iter(has_entry.then_some(entry)));
    }

    fn restart_process(&mut self) {
        (self.holdings, self.has_stated) = (Self::new(self.role).holdings, false);
    }

    /// Returns the result of each possible step.
    pub fn list_steps(&self, environment: &Environment) -> Vec<Self> {
        let Environment { chain, entry, is_decided } = *environment;
        let (head, last_index) = (&chain[self.head_index], chain.len() - 1);
        let mut results = Vec::new();
        let mut add_step = |is_enabled: bool, step: &dyn Fn(&mut Self)| {
            if is_enabled {
                let mut key = self.clone();
                step(&mut key);
                results.extend((key != *self).then_some(key));
            }
        };
        add_step(self.head_index < last_index, &|key| key.set_head(chain, key.head_index + 1));
        // A push or a repair. The holdings learn of it in a later step.
        add_step(!self.has_shard, &|key| key.has_shard = true);
        add_step(self.has_shard, &|key| key.store_shard(entry));
        add_step(self.has_shard, &|key| {
            let permission = key.holdings.request_assurance(head, entry, Duration::ZERO);
            key.has_assured |= permission == Permission::Granted;
        });
        add_step(true, &|key| key.scan_store(head, entry));
        add_step(true, &Self::restart_process);
        // The start poll shows at least the parent of the last block.
        add_step(self.head_index + 1 >= last_index, &|key| key.holdings.confirm_head(head));
        add_step(self.role == Role::Lossy || is_decided, &|key| {
            key.restart_process();
            (key.head_index, key.has_shard) = (0, false);
        });
        let is_confirmed = self.holdings.is_head_confirmed();
        for is_readable in [true, false] {
            add_step(is_confirmed && !self.has_stated && self.is_voter(head), &|key| {
                let statement = key.make_statement(head, is_readable);
                key.has_stated = true;
                if key.head_index == last_index && !is_decided {
                    key.statement.get_or_insert(statement);
                }
            });
            add_step(self.role == Role::Predecessor && self.handover.is_none(), &|key| {
                key.handover = key.compute_handover(head, is_readable);
            });
        }
        // The successor takes either reply, and the search keeps the predecessors that agree.
        for has_entry in [true, false] {
            let is_possible = self.role == Role::Successor && self.handover != Some(!has_entry);
            add_step(is_possible, &|key| key.inherit_entry(entry, has_entry));
        }
        results
    }
}
