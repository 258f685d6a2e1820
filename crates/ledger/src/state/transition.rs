//! The rules by which a block changes the state.
//!
//! 1. **Certify.** A pending entry that the parent lists is certified if a quorum holds it.
//! 2. **Drop.** It is dropped if its slot is settled at the parent and two thirds deny it.
//! 3. **Close.** A core's slot closes if two thirds seal it, or if its retention ends.
//! 4. **Register.** A block may list any pending entry, and a new one whose slot is open and has begun.
//! 5. **Deletion.** If more than a third state that an earlier release has deleted data of complete
//!    slots, `complete_start` advances to the oldest slot that the block's time retains.
//!
//! The thresholds of rules 1, 2, 3 and 5 are in `Tally::new`, of `statement.rs`. What a validator may
//! state is in `holdings.rs`, whose rules have their own numbers.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::Duration};

use coreguard_protocol::{CoreIndex, Parameters, Slot, codec::Encode};

use super::{
    Overview, State,
    entries::{Changes, MAX_RETRY_COUNT, Registration},
    retention::get_running_steps,
};
use crate::{
    Block, BlockError, Body, Claim, Entry, Event, EventKind, Header, KeyAnnouncement,
    MAX_AGGREGATED_STATEMENTS, MAX_BLOCK_RECORDS, MAX_LISTED_ENTRIES, MAX_STATEMENTS_LEN,
    StatementGroup, Status, Voters,
    statement::Tally,
    tree::{append_events, hash_value},
    voters::KeyTable,
};

/// At 341 cores, it exceeds the packages that one core admits in a slot.
const MIN_CORE_LIST_LIMIT: usize = 64;

/// The effect of a block on the state before it.
#[derive(Clone, Debug)]
pub struct Transition {
    pub(super) overview: Overview,
    pub(super) changes: Changes,
    /// The block's events, by index.
    pub events: Vec<Event>,
}

/// A block whose statements have been applied, and whose list may depend on the result.
pub struct Draft<'a> {
    parent: &'a State,
    transition: Transition,
    body: Body,
}

impl State {
    /// Checks `block` against the head, and returns its effect. It needs no clock and no shard.
    pub fn apply_block(&self, block: &Block) -> Result<Transition, BlockError> {
        let transition = self.apply_certified_block(block)?;
        self.verify_signatures(&block.body.statements)?;
        Ok(transition)
    }

    /// As [`Self::apply_block`], for a block whose statements a quorum has verified.
    pub fn apply_certified_block(&self, block: &Block) -> Result<Transition, BlockError> {
        let Block { header, body } = block;
        if header.parent_hash != self.hash() {
            return Err(BlockError::Parent);
        }
        let origin_state;
        let parent = match (&body.origin, self.header().height) {
            (Some(origin), 0) => {
                origin_state = Self::from_origin(self.network.clone(), origin)?;
                &origin_state
            }
            (None, 1..) => self,
            _ => return Err(BlockError::Origin),
        };
        // The first block's parent hash names its voters.
        if parent.hash() != self.hash() {
            return Err(BlockError::Origin);
        }
        parent.check_statement_limits(&body.statements)?;
        let draft = parent.draft_block(header.time_ms, header.running_ms, body.clone())?;
        let (expected, transition) = draft.finish()?;
        if expected.header == *header { Ok(transition) } else { Err(BlockError::Header) }
    }

    /// Returns the values of `running_ms` that the next block may have at `time_ms`.
    pub fn get_running_range(&self, time_ms: u64) -> RangeInclusive<u64> {
        let header = self.header();
        let step_ms = if header.height == 0 { 0 } else { time_ms.saturating_sub(header.time_ms) };
        let steps = get_running_steps(self.parameters(), self.get_block_interval(), step_ms);
        header.running_ms + steps.start()..=header.running_ms + steps.end()
    }

    /// Returns the most new entries, and the most pending ones, that a block may list for one core.
    /// Faulty leaders thus invent entries no faster than correct ones drop them.
    pub fn get_core_list_limit(&self) -> usize {
        let share = MAX_LISTED_ENTRIES / usize::from(self.parameters().core_count());
        share.max(MIN_CORE_LIST_LIMIT)
    }

    /// Starts the next block. The signatures of the statements of `body` must be valid, and at height
    /// zero the state must be that of its origin.
    pub fn draft_block(
        &self,
        time_ms: u64,
        running_ms: u64,
        body: Body,
    ) -> Result<Draft<'_>, BlockError> {
        let (parent, parameters) = (self.header(), self.parameters());
        if time_ms < parent.time_ms || !self.get_running_range(time_ms).contains(&running_ms) {
            return Err(BlockError::Time);
        }
        let mut overview = self.overview.clone();
        let [retained_start, history_start] =
            overview.marks.advance(parameters, running_ms, time_ms);
        overview.header = Header {
            height: parent.height + 1,
            parent_hash: self.hash(),
            time_ms,
            running_ms,
            retained_start: retained_start.max(parent.retained_start),
            history_start: history_start.max(parent.history_start),
            voter_epoch: self.overview.get_next_voter_epoch(parameters),
            ..*parent
        };
        let slot = parameters.get_slot(Duration::from_millis(time_ms));
        overview.first_slot = overview.first_slot.min(slot);
        let tally = self.tally_statements(&body.statements);
        if tally.has_deleted {
            overview.header.complete_start =
                parent.complete_start.max(parameters.get_oldest_retained_anchor(slot));
        }
        let transition = Transition { overview, changes: Changes::new(), events: Vec::new() };
        let mut draft = Draft { parent: self, transition, body };
        draft.decide_entries(&tally.claims);
        for (core, sealed_end) in (0..).zip(tally.sealed_ends) {
            draft.close_slots(core, sealed_end);
        }
        Ok(draft)
    }

    pub(crate) fn tally_statements(&self, groups: &[StatementGroup]) -> Tally {
        let statements = groups
            .iter()
            .map(|group| (&group.statement, group.signatures.iterate_signers().count()));
        Tally::new(
            statements,
            self.parameters(),
            self.overview.listed.len(),
            self.get_settled_end(),
        )
    }

    fn check_statement_limits(&self, groups: &[StatementGroup]) -> Result<(), BlockError> {
        let (entry_count, core_count) =
            (self.overview.listed.len(), self.parameters().core_count());
        let is_well_formed = |group: &StatementGroup| {
            group.statement.is_well_formed(entry_count, core_count)
                && group.signatures.iterate_signers().next().is_some()
        };
        let aggregate_count =
            groups.iter().filter(|group| group.signatures.aggregate.is_some()).count();
        if aggregate_count > MAX_AGGREGATED_STATEMENTS
            || groups.iter().map(Encode::encoded_size).sum::<usize>() > MAX_STATEMENTS_LEN
            || !groups.iter().all(is_well_formed)
        {
            return Err(BlockError::Statements);
        }
        Ok(())
    }

    fn verify_signatures(&self, groups: &[StatementGroup]) -> Result<(), BlockError> {
        let payloads =
            Vec::from_iter(groups.iter().map(|group| group.statement.to_payload(&self.hash())));
        let signed =
            Vec::from_iter(payloads.iter().zip(groups.iter().map(|group| &group.signatures)));
        self.voters().are_signatures_valid(&signed).then_some(()).ok_or(BlockError::Statements)
    }
}

impl Draft<'_> {
    /// Returns the state on which the block builds.
    pub fn parent(&self) -> &State {
        self.parent
    }

    /// Returns the slot of the block's time.
    pub fn get_slot(&self) -> Slot {
        self.parameters().get_slot(Duration::from_millis(self.transition.overview.header.time_ms))
    }

    /// Returns the status of `entry` after the statements.
    pub fn get_status(&self, entry: &Entry) -> Status {
        self.transition.overview.get_status(entry, self.get_registration(entry))
    }

    /// Iterates over the pending entries of `core` that are due to be listed again.
    pub fn iterate_due_entries(&self, core: CoreIndex) -> impl Iterator<Item = &Entry> {
        let due = self.parent.entries.iterate_due(core, self.transition.overview.header.height);
        due.filter(|entry| self.get_status(entry) == Status::Pending)
    }

    /// Replaces the body's list.
    pub fn set_entries(&mut self, entries: Vec<Entry>) {
        self.body.entries = entries;
    }

    /// Applies the rest of the body, and computes the header.
    pub fn finish(mut self) -> Result<(Block, Transition), BlockError> {
        self.register_entries()?;
        self.append_records()?;
        self.update_voters()?;
        let Self { parent, mut transition, body } = self;
        let Transition { overview, changes, events } = &mut transition;
        append_events(&mut overview.cores, events);
        overview.entries_hash = parent.entries.update_hash(overview.entries_hash.clone(), changes);
        overview.listed = body.entries[..].into();
        overview.header.body_hash = hash_value(&body);
        overview.complete_header();
        Ok((Block { header: overview.header, body }, transition))
    }

    fn parameters(&self) -> &Parameters {
        self.parent.parameters()
    }

    fn get_registration(&self, entry: &Entry) -> Option<Registration> {
        let change = self.transition.changes.get(entry).copied();
        change.unwrap_or_else(|| self.parent.entries.registrations.get(entry).copied())
    }

    fn add_event(&mut self, kind: EventKind, entry: Entry) {
        let Transition { overview, events, .. } = &mut self.transition;
        let Header { height, time_ms, .. } = overview.header;
        let closed_end = self.parent.get_core_summary(entry.core).closed_end;
        events.push(Event { kind, entry, height, index: events.len() as u32, time_ms, closed_end });
    }

    /// Rules 1 and 2. `claims` has the tally's result for each entry that the parent lists, all of which
    /// are pending. A decided entry stays in the state while its slot is open. Otherwise it leaves the
    /// state, and only its event records the decision.
    fn decide_entries(&mut self, claims: &[Claim]) {
        let (parent, settled_end) = (self.parent, self.parent.get_settled_end());
        for (decision, registration) in
            [(Claim::Held, Registration::Certified), (Claim::Denied, Registration::Dropped)]
        {
            let listed = parent.overview.listed.iter().zip(claims);
            for (&entry, _) in listed.filter(|(_, claim)| **claim == decision) {
                let is_open = entry.anchor_slot >= parent.get_core_summary(entry.core).closed_end;
                match decision {
                    Claim::Held => self.add_event(EventKind::Certified, entry),
                    _ if entry.anchor_slot >= settled_end => continue,
                    _ if is_open => {}
                    _ => self.add_event(EventKind::Dropped, entry),
                }
                self.transition.changes.insert(entry, is_open.then_some(registration));
            }
        }
    }

    /// Rule 3. Of the closed slots, only retained pending entries stay in the state.
    fn close_slots(&mut self, core: CoreIndex, sealed_end: Slot) {
        let (parent, overview) = (self.parent, &mut self.transition.overview);
        let (old_end, retained_start) =
            (parent.get_core_summary(core).closed_end, overview.header.retained_start);
        let closed_end = old_end.max(sealed_end).max(retained_start);
        if closed_end == old_end && retained_start == parent.header().retained_start {
            return;
        }
        Arc::make_mut(&mut overview.cores[usize::from(core)]).summary.closed_end = closed_end;
        let mut capacity = parent.get_undecided_capacity();
        for (&entry, _) in
            parent.entries.registrations.range(Entry::get_range(core, 0..closed_end)).rev()
        {
            let is_pending = self.get_status(&entry) == Status::Pending;
            if is_pending && entry.anchor_slot >= old_end {
                self.add_event(EventKind::Undecided, entry);
            }
            if is_pending && entry.anchor_slot >= retained_start && capacity > 0 {
                capacity -= 1;
            } else {
                self.transition.changes.insert(entry, None);
            }
        }
    }

    /// Rule 4.
    fn register_entries(&mut self) -> Result<(), BlockError> {
        let entries = &self.body.entries;
        if entries.len() > MAX_LISTED_ENTRIES || BTreeSet::from_iter(entries).len() < entries.len()
        {
            return Err(BlockError::Entry);
        }
        let (height, slot) = (self.transition.overview.header.height, self.get_slot());
        let mut counts = vec![[0; 2]; self.parameters().core_count().into()];
        for entry in entries {
            let retry_count = match (self.get_status(entry), self.get_registration(entry)) {
                (Status::Unregistered, _) if entry.anchor_slot <= slot => 0,
                (_, Some(Registration::Pending { retry_count, .. })) => {
                    (retry_count + 1).min(MAX_RETRY_COUNT)
                }
                _ => return Err(BlockError::Entry),
            };
            let count = &mut counts[usize::from(entry.core)][usize::from(retry_count > 0)];
            *count += 1;
            if *count > self.parent.get_core_list_limit() {
                return Err(BlockError::Entry);
            }
            let pending =
                Registration::Pending { due_height: height + (1 << retry_count), retry_count };
            self.transition.changes.insert(*entry, Some(pending));
        }
        Ok(())
    }

    fn append_records(&mut self) -> Result<(), BlockError> {
        let (records, overview) = (&self.body.records.0, &mut self.transition.overview);
        if records.len() > MAX_BLOCK_RECORDS {
            return Err(BlockError::Record);
        }
        overview.schedule.prune(overview.header.voter_epoch);
        records.iter().try_for_each(|signed| overview.schedule.append(&self.parent.network, signed))
    }

    /// Lists the announced keys, and forgets those that sign neither this block nor the next.
    fn update_voters(&mut self) -> Result<(), BlockError> {
        let (parent, overview) = (self.parent, &mut self.transition.overview);
        let signers = parent.voters();
        let next_epoch = overview.get_next_voter_epoch(parent.parameters());
        let next_roster = overview.schedule.get_record(next_epoch).roster.clone();
        let has_retired_keys = overview.keys.len() > signers.count_listed_keys();
        if !has_retired_keys && self.body.keys.is_empty() && next_roster == *signers.roster() {
            return Ok(());
        }
        let mut keys = KeyTable::clone(&overview.keys);
        keys.retain(|validator, _| signers.find_index(validator).is_some());
        for announcement @ KeyAnnouncement { validator, .. } in &self.body.keys {
            if signers.find_index(validator).is_none() || keys.contains_key(validator) {
                return Err(BlockError::Key);
            }
            let key = announcement.clone().verify(&parent.network.id()).ok_or(BlockError::Key)?;
            keys.insert(*validator, key);
        }
        overview.voters = Arc::new(Voters::new(next_roster, &keys));
        overview.set_keys(keys);
        Ok(())
    }
}
