//! The rules that each validator applies to its own shards.
//!
//! A receipt's quorum shares a correct validator with the two thirds that drop an entry or close its
//! slot. These rules keep that validator's index from doing both, so a receipt's package never expires.
//! They restrict no write: a shard may be stored at any time, from a push or from repair.
//!
//! 1. **Assure.** A shard is assured only if its entry is certified, if its slot is not settled, or
//!    if it is unregistered and the statement on the head does not seal its slot.
//! 2. **Seal.** A statement seals no slot that is unsettled, or that has a held, unregistered entry.
//! 3. **Deny.** A statement denies an entry only if its slot is settled and the shard is absent.
//! 4. **Inherit.** A successor neither seals nor denies what its predecessor may have assured.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    time::Duration,
};

use coreguard_protocol::{CoreIndex, Slot};

use crate::{Claim, Entry, Height, State, Statement, Status};

/// Three minutes of the second target's load, for a halted ledger. Further entries stay on disk.
const MAX_ENTRY_COUNT: usize = 1 << 17;
/// A scan pauses at this many entries, which fill eight blocks.
const MAX_SCANNED_ENTRY_COUNT: usize = 1 << 15;

/// Whether a stored shard may be assured, or confirmed to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Permission {
    /// It may.
    Granted,
    /// The entry is dropped.
    Refused,
    /// Its slot is closed, so it may only if an event has certified it.
    IfCertified,
    /// A later head will tell.
    Unknown,
}

/// What a validator knows of the shards that its index holds, as far as the ledger has not decided them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holdings {
    /// Held entries, each with the monotonic time at which it was stored.
    entries: BTreeMap<Entry, Duration>,
    /// `entries` has every held, unregistered entry that is anchored before this slot.
    known_end: Slot,
    /// The first slot of which `entries` has refused one since the last scan began.
    overflow_start: Slot,
    /// The first slot of this key's term.
    term_start: Slot,
    /// What earlier keys of this index may have assured, or `None` until that is known.
    inherited: Option<BTreeSet<Entry>>,
    /// The head's height when a quorum had no later one, or `None` before that.
    start_height: Option<Height>,
    /// The height on which the last statement was made, and each core's first unsealed slot in it.
    seals: Option<(Height, Vec<Slot>)>,
}

/// A statement whose claims may still depend on the disk.
pub struct StatementDraft {
    statement: Statement,
    /// For each listed entry, `Ok` with its claim, or `Err` with the claim if the store lacks its shard.
    claims: Vec<(Entry, Result<Claim, Claim>)>,
}

impl Default for Holdings {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            known_end: 0,
            overflow_start: Slot::MAX,
            term_start: Slot::MAX,
            inherited: None,
            start_height: None,
            seals: None,
        }
    }
}

impl Holdings {
    /// Notes that the shard of `entry` is durable.
    pub fn add_entry(&mut self, entry: Entry, now: Duration) {
        if self.entries.len() < MAX_ENTRY_COUNT {
            self.entries.entry(entry).or_insert(now);
        } else if !self.entries.contains_key(&entry) {
            self.overflow_start = self.overflow_start.min(entry.anchor_slot);
            self.known_end = self.known_end.min(entry.anchor_slot);
        }
    }

    /// Returns the slot from which the store must be scanned for held entries, if it must be now.
    pub fn begin_scan(&mut self, state: &State) -> Option<Slot> {
        (self.known_end < Slot::MAX && self.entries.len() < MAX_SCANNED_ENTRY_COUNT).then(|| {
            self.overflow_start = Slot::MAX;
            self.known_end.max(state.header().closed_end)
        })
    }

    /// Adds the held `entries` that a scan has found before `end_slot`, which is `Slot::MAX` after
    /// the store's last record.
    pub fn finish_scan(&mut self, entries: impl IntoIterator<Item = Entry>, end_slot: Slot) {
        entries.into_iter().for_each(|entry| self.add_entry(entry, Duration::ZERO));
        self.known_end = end_slot.min(self.overflow_start);
    }

    /// Notes that this key holds its index from `term_start` on, which is zero for the first one.
    pub fn set_term_start(&mut self, term_start: Slot) {
        if std::mem::replace(&mut self.term_start, term_start) != term_start {
            self.inherited = (term_start == 0).then(BTreeSet::new);
        }
    }

    /// Takes the result of the predecessor's [`Self::list_assurable`] for the start of this key's term.
    pub fn set_inherited(&mut self, entries: BTreeSet<Entry>) {
        self.inherited = Some(entries);
    }

    /// Returns whether a statement on `state` is restricted for lack of [`Self::set_inherited`].
    pub fn needs_inherited(&self, state: &State) -> bool {
        let is_undecided = |core| {
            state.iterate_entries(Entry::get_range(core, 0..self.term_start)).next().is_some()
        };
        self.inherited.is_none()
            && (state.header().closed_end < self.term_start
                || (0..state.parameters().core_count()).any(is_undecided))
    }

    /// Notes that a quorum has no later head than `state`. An old or empty disk assures nothing before.
    pub fn confirm_head(&mut self, state: &State) {
        self.start_height.get_or_insert(state.header().height);
    }

    /// Returns whether [`Self::confirm_head`] was called.
    pub fn is_head_confirmed(&self) -> bool {
        self.start_height.is_some()
    }

    /// Forgets the entries that `state` has decided.
    pub fn prune(&mut self, state: &State) {
        self.entries.retain(|entry, _| is_undecided(state, entry));
        if let Some(inherited) = &mut self.inherited {
            inherited.retain(|entry| is_undecided(state, entry));
        }
    }

    /// Rule 1, for an entry whose shard is durable. The head must not change during the call.
    pub fn request_assurance(&mut self, state: &State, entry: Entry, now: Duration) -> Permission {
        let (parameters, height) = (state.parameters(), state.header().height);
        let status = state.get_status(&entry);
        match status {
            Status::Certified => return Permission::Granted,
            Status::Dropped => return Permission::Refused,
            Status::Closed => return Permission::IfCertified,
            Status::Unregistered | Status::Pending => self.add_entry(entry, now),
        }
        let Some(start_height) = self.start_height else { return Permission::Unknown };
        // Until this key's term starts, its predecessor makes statements on heads that may be later.
        let is_term_final = is_record_final(state, self.term_start);
        let settled_end = parameters.get_settled_anchor_end(state.get_slot().max(self.term_start));
        // An earlier process may have made another statement on the head at `start_height`.
        let is_unsealed = self.seals.as_ref().is_some_and(|(seal_height, sealed_ends)| {
            *seal_height == height
                && height > start_height
                && entry.anchor_slot >= sealed_ends[usize::from(entry.core)]
        });
        if is_term_final && entry.anchor_slot >= settled_end
            || status == Status::Unregistered && is_unsealed
        {
            Permission::Granted
        } else {
            Permission::Unknown
        }
    }

    /// Rules 2 to 4. A voter makes one statement on each head.
    pub fn draft_statement(&mut self, state: &State) -> StatementDraft {
        let (settled_end, cores) = (state.get_settled_end(), 0..state.parameters().core_count());
        let get_sealed_end = |core| {
            let is_inheritance_open = state.get_core_summary(core).closed_end < self.term_start;
            match self.iterate_unsealing(state, core).next() {
                _ if self.inherited.is_none() && is_inheritance_open => 0,
                first => first.map_or(settled_end, |entry| entry.anchor_slot).min(self.known_end),
            }
        };
        let sealed_ends = Vec::from_iter(cores.map(get_sealed_end));
        let lagging_ends = sealed_ends.iter().copied().filter(|&end| end < settled_end);
        let statement = Statement {
            claims: [].into_iter().collect(),
            lagging_cores: sealed_ends.iter().map(|&end| end < settled_end).collect(),
            sealed_end: lagging_ends.min().unwrap_or_default(),
        };
        self.seals =
            Some((state.header().height, statement.iterate_sealed_ends(settled_end).collect()));

        let is_inherited = |entry: &Entry| match &self.inherited {
            Some(inherited) => inherited.contains(entry),
            None => entry.anchor_slot < self.term_start,
        };
        let get_claim = |entry: &Entry| match entry {
            _ if self.entries.contains_key(entry) => Ok(Claim::Held),
            _ if entry.anchor_slot < settled_end && !is_inherited(entry) => Err(Claim::Denied),
            _ if entry.anchor_slot < settled_end || entry.anchor_slot >= self.known_end => {
                Err(Claim::Unknown)
            }
            _ => Ok(Claim::Unknown),
        };
        let claims = state.get_listed_entries().iter().map(|entry| (*entry, get_claim(entry)));
        StatementDraft { statement, claims: claims.collect() }
    }

    /// Iterates over the unregistered entries of settled slots, oldest first. They keep `core` from
    /// being sealed until a leader lists them.
    pub fn iterate_unsealing(&self, state: &State, core: CoreIndex) -> impl Iterator<Item = Entry> {
        let open_slots = state.get_core_summary(core).closed_end..state.get_settled_end();
        let range = Entry::get_range(core, open_slots);
        let is_unregistered = |entry: &&Entry| state.get_status(entry) == Status::Unregistered;
        let inherited = self.inherited.iter().flat_map({
            let range = range.clone();
            move |inherited| inherited.range(range.clone())
        });
        let own = self.entries.range(range).map(|(entry, _)| entry);
        itertools::merge(own.filter(is_unregistered), inherited.filter(is_unregistered)).copied()
    }

    /// Returns what this key's successor inherits, if its term starts at `term_end`: the undecided
    /// entries that this index may have assured. Returns `None` while that can still change or is
    /// unknown. `find_shard` is as in [`StatementDraft::complete`].
    pub fn list_assurable(
        &self,
        state: &State,
        term_end: Slot,
        find_shard: impl Fn(&Entry) -> Option<bool>,
    ) -> Option<BTreeSet<Entry>> {
        // Until the successor's record is final, this key votes, so its statements permit assurances.
        if !is_record_final(state, term_end)
            || state.get_settled_end() < term_end
            || self.known_end < term_end
            || !self.is_head_confirmed()
            || self.needs_inherited(state)
        {
            return None;
        }
        let pending = (state.iterate_entries(..))
            .filter(|entry| entry.anchor_slot < term_end && is_undecided(state, entry))
            .filter(|entry| find_shard(entry) != Some(false));
        let entries = self.entries.keys().chain(self.inherited.iter().flatten()).chain(pending);
        Some(entries.filter(|entry| entry.anchor_slot < term_end).copied().collect())
    }

    /// Iterates over the held entries in `range`, with the times at which they were stored.
    pub(crate) fn iterate_entries(
        &self,
        range: impl RangeBounds<Entry>,
    ) -> impl Iterator<Item = (&Entry, &Duration)> {
        self.entries.range(range)
    }
}

/// Returns whether the schedule record that covers `slot` is final.
fn is_record_final(state: &State, slot: Slot) -> bool {
    state.parameters().get_epoch_index(slot) < state.get_schedule_end_epoch()
}

fn is_undecided(state: &State, entry: &Entry) -> bool {
    matches!(state.get_status(entry), Status::Unregistered | Status::Pending)
}

impl StatementDraft {
    /// `find_shard` returns whether the store has the shard of a report that matches all fields of
    /// an entry, or `None` if it cannot tell.
    pub fn complete(self, find_shard: impl Fn(&Entry) -> Option<bool>) -> Statement {
        let claims = self.claims.into_iter().map(|(entry, claim)| {
            claim.unwrap_or_else(|absent_claim| match find_shard(&entry) {
                Some(true) => Claim::Held,
                Some(false) => absent_claim,
                None => Claim::Unknown,
            })
        });
        Statement { claims: claims.collect(), ..self.statement }
    }
}
