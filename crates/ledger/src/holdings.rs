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
//! 5. **Loss.** Nor does a validator deny what it may have lost. It seals such a slot only once no
//!    validator at all holds an unregistered report of it.
//! 6. **Deletion.** Nor does it deny what an earlier release may have deleted. It seals such a slot only
//!    once the head no longer calls it complete.
//!
//! `closure.rs` withholds further seals, which is always safe.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    time::Duration,
};

use coreguard_protocol::{CoreIndex, Slot};
use itertools::Itertools;

use crate::{Claim, Entry, Height, Inherited, State, Statement, Status, closure::ClosureLimiter};

/// Three minutes of the second target's load, for a halted ledger. Further entries stay on disk.
const MAX_ENTRY_COUNT: usize = 1 << 17;
/// The most entries that a successor accepts. Its predecessor answers once it has no more.
pub const MAX_INHERITED_COUNT: usize = 1 << 17;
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

impl Permission {
    /// Returns what follows from `status` alone, if the ledger has decided the entry.
    pub fn from_status(status: Status) -> Option<Self> {
        match status {
            Status::Certified => Some(Self::Granted),
            Status::Dropped => Some(Self::Refused),
            Status::Closed => Some(Self::IfCertified),
            Status::Unregistered | Status::Pending => None,
        }
    }
}

/// What a validator knows of the shards that its index holds, as far as the ledger has not decided them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holdings {
    /// Held entries, each with the monotonic time at which it was stored.
    entries: BTreeMap<Entry, Duration>,
    /// `entries` has every held, unregistered entry that is anchored before this slot.
    known_end: Slot,
    /// Whether the first scan has begun to report, so that any loss is known.
    is_scanned: bool,
    /// The first slot of which `entries` has refused one since the last scan began.
    overflow_start: Slot,
    /// The first slot of this key's term.
    term_start: Slot,
    /// What earlier keys of this index may have assured, or `None` until that is known.
    inherited: Option<BTreeSet<Entry>>,
    /// Entries that this key may have assured, and whose shards it cannot count as held.
    doubtful: BTreeSet<Entry>,
    /// The store may have lost unknown reports that are anchored before this slot.
    lost_end: Slot,
    /// No validator holds an unregistered report that is anchored before this slot.
    registered_end: Slot,
    /// The store has deleted reports that are anchored before this slot, as expired.
    deleted_end: Slot,
    /// The head's height when a quorum had no later one, or `None` before that.
    start_height: Option<Height>,
    /// A slot that had begun before that poll ended.
    start_slot: Slot,
    /// The height on which the last statement was made, and each core's first unsealed slot in it.
    seals: Option<(Height, Vec<Slot>)>,
    closure_limiter: ClosureLimiter,
}

/// A statement whose claims may still depend on the disk.
pub struct StatementDraft {
    statement: Statement,
    /// For each listed entry, `Ok` with its claim, or `Err` with the claim if the store lacks its shard.
    claims: Vec<(Entry, Result<Claim, Claim>)>,
}

/// What a successor inherits, as far as that is known without the disk.
pub struct InheritedDraft {
    entries: Inherited,
    /// Pending entries, which it inherits unless the store certainly lacks their shards.
    candidates: Vec<Entry>,
}

impl Default for Holdings {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            known_end: 0,
            is_scanned: false,
            overflow_start: Slot::MAX,
            term_start: Slot::MAX,
            inherited: None,
            doubtful: BTreeSet::new(),
            lost_end: 0,
            registered_end: 0,
            deleted_end: 0,
            start_height: None,
            start_slot: 0,
            seals: None,
            closure_limiter: ClosureLimiter::default(),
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
        let is_known = |entry: &Entry| entry.anchor_slot < self.known_end;
        let count_known = || self.entries.keys().filter(|entry| is_known(entry)).count();
        (self.known_end < Slot::MAX && count_known() < MAX_SCANNED_ENTRY_COUNT).then(|| {
            // Leaders may list later entries only after the scanned ones, which thus need their room.
            if self.entries.len() > MAX_ENTRY_COUNT / 2 {
                self.entries.retain(|entry, _| entry.anchor_slot < self.known_end);
            }
            self.overflow_start = Slot::MAX;
            self.known_end.max(state.header().closed_end)
        })
    }

    /// Adds the held `entries` that a scan has found before `end_slot`, which is `Slot::MAX` after
    /// the store's last record.
    pub fn finish_scan(&mut self, entries: impl IntoIterator<Item = Entry>, end_slot: Slot) {
        entries.into_iter().for_each(|entry| self.add_entry(entry, Duration::ZERO));
        (self.known_end, self.is_scanned) = (end_slot.min(self.overflow_start), true);
    }

    /// Requires a new scan and the inherited entries again. A snapshot may be of another branch, which
    /// has not decided the entries that [`Self::prune`] has forgotten.
    pub(crate) fn forget_scan(&mut self) {
        // The overflow voids a scan that is in progress.
        (self.known_end, self.overflow_start) = (0, 0);
        self.inherited = (self.term_start == 0).then(BTreeSet::new);
    }

    /// Notes that this key now has another index, whose shards a new scan must find.
    pub fn forget_shards(&mut self) {
        self.entries.clear();
        (self.known_end, self.overflow_start) = (0, 0);
    }

    /// Notes `entries` whose shards may have been assured, and are damaged. It must precede the
    /// [`Self::finish_scan`] of their slots.
    pub fn add_doubtful(&mut self, entries: impl IntoIterator<Item = Entry>) {
        self.doubtful.extend(entries);
    }

    /// Notes that unknown reports before `lost_end` may be lost, with the same order.
    pub fn add_loss(&mut self, lost_end: Slot) {
        self.lost_end = self.lost_end.max(lost_end);
    }

    /// Notes that the store has deleted the reports before `deleted_end`, with the same order.
    pub fn set_deleted_end(&mut self, deleted_end: Slot) {
        self.deleted_end = deleted_end;
    }

    /// Returns whether slots that `state` calls complete were deleted. Only an earlier release does that.
    fn has_deleted(&self, state: &State) -> bool {
        self.deleted_end > state.header().get_complete_start()
    }

    fn has_deleted_open_slot(&self, state: &State) -> bool {
        self.has_deleted(state) && self.deleted_end > state.header().closed_end
    }

    /// Returns the end of the slots that a loss keeps this validator from sealing on `state`, if any.
    pub fn get_unsealable_end(&self, state: &State) -> Option<Slot> {
        Some(self.lost_end).filter(|&end| end > state.header().closed_end.max(self.registered_end))
    }

    /// Returns whether this index has no unregistered report before `end_slot` that it knows of, and
    /// will assure none.
    pub fn is_registered(&self, state: &State, end_slot: Slot) -> bool {
        let is_core_registered = |core| {
            self.iterate_unsealing(state, core).next().is_none_or(|e| e.anchor_slot >= end_slot)
        };
        self.is_head_confirmed()
            && !self.has_deleted_open_slot(state)
            && end_slot <= state.get_settled_end().min(self.known_end)
            && !self.needs_inherited(state)
            && (0..state.parameters().core_count()).all(is_core_registered)
    }

    /// Notes that [`Self::is_registered`] holds for `end_slot` on every other validator.
    pub fn set_registered_end(&mut self, end_slot: Slot) {
        self.registered_end = end_slot;
    }

    /// Notes that this key holds its index from `term_start` on, which is zero for the first one.
    pub fn set_term_start(&mut self, term_start: Slot) {
        if std::mem::replace(&mut self.term_start, term_start) != term_start {
            self.inherited = (term_start == 0).then(BTreeSet::new);
        }
    }

    /// Takes the result of the predecessor's [`Self::list_assurable`] for the start of this key's term.
    pub fn set_inherited(&mut self, mut entries: Inherited) {
        entries.retain(|entry| entry.anchor_slot < self.term_start);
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

    /// Notes a slot that has begun before [`Self::confirm_head`].
    pub fn set_start_slot(&mut self, slot: Slot) {
        self.start_slot = slot;
    }

    /// Returns whether [`Self::confirm_head`] was called.
    pub fn is_head_confirmed(&self) -> bool {
        self.start_height.is_some()
    }

    /// Forgets the entries that `state` has decided.
    pub fn prune(&mut self, state: &State) {
        self.entries.retain(|entry, _| is_undecided(state, entry));
        for entries in self.inherited.iter_mut().chain([&mut self.doubtful]) {
            entries.retain(|entry| is_undecided(state, entry));
        }
    }

    /// Rule 1, for an entry whose shard is durable. The head must not change during the call.
    pub fn request_assurance(&mut self, state: &State, entry: Entry, now: Duration) -> Permission {
        let (parameters, height) = (state.parameters(), state.header().height);
        let status = state.get_status(&entry);
        if let Some(permission) = Permission::from_status(status) {
            return permission;
        }
        self.add_entry(entry, now);
        let Some(start_height) = self.start_height else { return Permission::Unknown };
        // A quorum had no block after this key's term had begun, as during an upgrade. Its predecessor
        // can then have voted only in the first blocks, which counts as a fault of this index.
        if height == 0 && self.term_start <= self.start_slot {
            return Permission::Granted;
        }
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

    /// Rules 2 to 6. A voter makes one statement on each head.
    pub fn draft_statement(&mut self, state: &State) -> StatementDraft {
        let (settled_end, cores) = (state.get_settled_end(), 0..state.parameters().core_count());
        let uninherited_end = if self.inherited.is_none() { self.term_start } else { 0 };
        let has_deleted = self.has_deleted(state);
        let unknown_end = uninherited_end.max(self.get_unsealable_end(state).unwrap_or(0));
        let unknown_end = if has_deleted { unknown_end.max(self.deleted_end) } else { unknown_end };
        let get_sealed_end = |core| {
            let is_unknown_open = state.get_core_summary(core).closed_end < unknown_end;
            match self.iterate_unsealing(state, core).next() {
                _ if is_unknown_open => 0,
                first => first.map_or(settled_end, |entry| entry.anchor_slot).min(self.known_end),
            }
        };
        let mut sealed_ends = Vec::from_iter(cores.map(get_sealed_end));
        let max_ends = self.closure_limiter.compute_max_ends(state);
        sealed_ends.iter_mut().zip(max_ends).for_each(|(end, max_end)| *end = max_end.min(*end));
        let lagging_ends = sealed_ends.iter().copied().filter(|&end| end < settled_end);
        let statement = Statement {
            claims: [].into_iter().collect(),
            lagging_cores: sealed_ends.iter().map(|&end| end < settled_end).collect(),
            sealed_end: lagging_ends.min().unwrap_or_default(),
            has_deleted,
        };
        self.seals =
            Some((state.header().height, statement.iterate_sealed_ends(settled_end).collect()));

        let is_deniable = |entry: &Entry| {
            (uninherited_end.max(self.lost_end)..settled_end).contains(&entry.anchor_slot)
                && entry.anchor_slot >= self.deleted_end
                && self.is_scanned
                && !self.doubtful.contains(entry)
                && !self.inherited.as_ref().is_some_and(|inherited| inherited.contains(entry))
        };
        let get_claim = |entry: &Entry| match entry {
            _ if self.entries.contains_key(entry) => Ok(Claim::Held),
            _ if is_deniable(entry) => Err(Claim::Denied),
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
        let inherited = self.inherited.iter().flat_map({
            let range = range.clone();
            move |inherited| inherited.range(range.clone())
        });
        let own = self.entries.range(range.clone()).map(|(entry, _)| entry);
        (own.merge(inherited).merge(self.doubtful.range(range)))
            .filter(|entry| state.get_status(entry) == Status::Unregistered)
            .copied()
    }

    /// Returns what this key's successor inherits, if its term starts at `term_end`: the undecided
    /// entries that this index may have assured. Returns `None` while that can still change or is
    /// unknown. The result may be sent only once `state` is durable.
    pub fn list_assurable(&self, state: &State, term_end: Slot) -> Option<InheritedDraft> {
        // Until the successor's record is final, this key votes, so its statements permit assurances.
        if !is_record_final(state, term_end)
            || state.get_settled_end() < term_end
            || self.known_end < term_end
            || !self.is_head_confirmed()
            || self.needs_inherited(state)
            || self.get_unsealable_end(state).is_some() && state.header().closed_end < term_end
            || self.has_deleted_open_slot(state)
        {
            return None;
        }
        let is_earlier = |entry: &&Entry| entry.anchor_slot < term_end;
        let (lost, candidates): (Vec<_>, Vec<_>) = (state.iterate_entries(..).filter(is_earlier))
            .filter(|entry| is_undecided(state, entry))
            .partition(|entry| entry.anchor_slot < self.lost_end.max(self.deleted_end));
        let known =
            self.entries.keys().chain(self.inherited.iter().flatten()).chain(&self.doubtful);
        let entries = known.filter(is_earlier).copied().chain(lost).collect();
        Some(InheritedDraft { entries, candidates })
    }

    /// Returns the number of held entries.
    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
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

impl InheritedDraft {
    /// Returns `None` for more than [`MAX_INHERITED_COUNT`] entries. `find_shard` is as in
    /// [`StatementDraft::complete`].
    pub fn complete(mut self, find_shard: impl Fn(&Entry) -> Option<bool>) -> Option<Inherited> {
        let candidates = self.candidates.into_iter();
        self.entries.extend(candidates.filter(|entry| find_shard(entry) != Some(false)));
        Some(self.entries).filter(|entries| entries.len() <= MAX_INHERITED_COUNT)
    }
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
