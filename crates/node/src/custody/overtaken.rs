//! Copies the guarantees that a jump of the network's time has *overtaken*: they have expired by their
//! slot, but not by the running time. Handover and repair then supply their shards.
//!
//! `admission` *skips* the slots that expire before it has closed them, as on an empty disk. Nobody
//! states an exclusion of an expired slot or assures its reports, so this takes no part in a vote. See
//! `journal/bugs/overtaken-data-not-copied.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Parameters, Reason, Slot, Statement, Tenure, Votes, codec, list_tenures_since,
    messages::{ListPosition, ListRequest, SealBounds, SealScope, SlotList},
};
use coreguard_request::{
    Fanout,
    methods::ListGuarantees,
    seals::{SealReader, SealTally},
};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use coreguard_store::StateFiles;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use super::{
    Custody, Origin, Synchronizer, admission::COPY_BATCH_SIZE, progress::load_state,
    revision::CONCURRENT_QUERY_COUNT, seals::Closure,
};
use crate::{chain::Peers, request::RequestError};

/// The start and the end of [`State::pending`].
const SKIPPED_STATE: &str = "skipped-slots";
/// A pass that silent validators leave undecided is repeated at least once in this many round intervals.
const MAX_RETRY_INTERVAL_COUNT: u32 = 16;

pub struct SkippedSlots {
    state: Mutex<State>,
    slots_added: Notify,
}

struct State {
    /// The first anchor slot that the closure had not decided at the last look.
    first_undecided: Slot,
    /// Every earlier slot was decided by the closure, or added to `pending`.
    examined_end: Slot,
    /// Contains every skipped slot that may lack a report.
    pending: Range<Slot>,
    /// Two thirds have answered for the slots of `pending` before this one.
    answered_end: Slot,
}

impl SkippedSlots {
    pub fn load(files: &StateFiles, closure: &Closure) -> Self {
        let (start, end) = load_state(files, SKIPPED_STATE).unwrap_or_default();
        let first_undecided = get_first_undecided(closure);
        let state = State {
            first_undecided,
            examined_end: first_undecided,
            pending: start..end,
            answered_end: start,
        };
        Self { state: Mutex::new(state), slots_added: Notify::new() }
    }
}

pub(super) fn get_first_undecided(closure: &Closure) -> Slot {
    let first_unsure = closure.unsure.first().map(|position| position.anchor_slot);
    first_unsure.into_iter().chain(closure.unswept_start).fold(closure.closed_end, Slot::min)
}

/// Returns whether more than a third of the indices hold a report if all silent keys do.
fn may_have_enough_holders(parameters: &Parameters, votes: Votes) -> bool {
    usize::from(parameters.validator_count) - votes.get_count(Statement::Absent)
        >= parameters.confirmation_threshold()
}

/// How far one step of a pass has come.
struct Step {
    answered_end: Slot,
    /// No silent validator can make a difference before this slot.
    decided_end: Slot,
}

impl Custody {
    /// Returns the pending slots.
    fn update_skipped_slots(&self) -> Range<Slot> {
        let state = &mut *self.skipped_slots.state.lock();
        let first_undecided = get_first_undecided(&self.seals.get_closure());
        let is_confirmed = self.chain.agreement.get_expiry_time().is_some();
        let expired_end = self.chain.get_expired_anchor_end();
        // Without a confirmed time, a closure that has advanced may still have skipped slots.
        if !is_confirmed {
            return state.pending.clone();
        }
        // A jump of the clocksource may have added slots that have not expired.
        state.pending.end = state.pending.end.min(expired_end);
        // Each slot is added once, unless the closure has gone back.
        let has_reopened =
            first_undecided < mem::replace(&mut state.first_undecided, first_undecided);
        let start = if has_reopened { first_undecided } else { state.examined_end };
        state.examined_end = first_undecided.max(expired_end);
        if start < expired_end {
            if state.pending.is_empty() {
                (state.pending, state.answered_end) = (start..start, start);
            }
            state.pending = state.pending.start.min(start)..state.pending.end.max(expired_end);
            state.answered_end = state.answered_end.min(start);
            self.skipped_slots.slots_added.notify_one();
        }
        state.pending.clone()
    }

    /// Returns the undeletable, skipped slots for which two thirds have yet to answer.
    pub(super) fn get_unanswered_slots(&self) -> Range<Slot> {
        let end = self.update_skipped_slots().end;
        let start = self.skipped_slots.state.lock().answered_end;
        start.max(self.chain.get_deletable_anchor_end())..end
    }

    /// Returns whether any of `anchors` is in [`Self::get_unanswered_slots`].
    pub fn has_unanswered_slots(&self, anchors: &Range<Slot>) -> bool {
        let slots = self.get_unanswered_slots();
        slots.start.max(anchors.start) < slots.end.min(anchors.end)
    }
}

impl Synchronizer {
    /// Adds the slots that have expired undecided to the pending ones, and saves those.
    pub(super) async fn record_skipped_slots(self: Arc<Self>) {
        let mut saved = self.custody.skipped_slots.state.lock().pending.clone();
        loop {
            self.chain.agreement.wait_for_expiry_time().await;
            let pending = self.custody.update_skipped_slots();
            let slot = self.chain.get_current_slot();
            if pending.is_empty()
                && self.custody.progress.get_first_synced_anchor(slot) == 0
                && !self.custody.seals.has_unsure(0..Slot::MAX)
                && self.custody.catalog.check_index().is_ok()
            {
                self.chain.drop_unused_mark(self.custody.catalog.store.get_anchor_slots());
            }
            if pending != saved {
                let files = self.custody.catalog.store.files().clone();
                let value = codec::encode(&(pending.start, pending.end));
                let save = move || files.write_state(SKIPPED_STATE, &value);
                if run_blocking(Pool::Background, save).await.is_ok() {
                    saved = pending;
                }
            }
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    pub(super) async fn copy_overtaken_reports(self: Arc<Self>) {
        let skipped = &self.custody.skipped_slots;
        let max_delay = self.get_round_interval() * MAX_RETRY_INTERVAL_COUNT;
        let backoff = Backoff::new(self.get_min_round_interval(), max_delay);
        loop {
            let mut retry_index = 0;
            while !skipped.state.lock().pending.is_empty() {
                self.compare_pending_slots().await;
                sleep(backoff.get_delay(retry_index, self.chain.own_key)).await;
                retry_index = retry_index.saturating_add(1);
            }
            skipped.slots_added.notified().await;
        }
    }

    /// Runs one pass over the pending slots.
    async fn compare_pending_slots(&self) {
        let state = &self.custody.skipped_slots.state;
        let (Range { start: mut cursor, end }, mut may_be_empty) =
            (state.lock().pending.clone(), true);
        while cursor < end {
            let take_step = || async {
                self.chain.agreement.wait_for_expiry_time().await;
                let anchors = cursor.max(self.chain.get_deletable_anchor_end())
                    ..end.min(self.chain.get_expired_anchor_end());
                let scope =
                    SealScope::new(self.chain.parameters(), anchors.clone(), BTreeSet::new());
                if anchors.is_empty() {
                    Ok((Step { answered_end: end, decided_end: end }, false))
                } else if !self.peers.is_connected_to_two_thirds() {
                    Err(Reason::NotSynced.into())
                } else if may_be_empty && scope.anchor_slots != anchors {
                    Ok((self.skip_empty_slots(anchors).await?, false))
                } else {
                    self.copy_scope(scope).await
                }
            };
            let step;
            (step, may_be_empty) = self.retry(take_step).await;
            let mut state = state.lock();
            // Earlier slots may be undecided, or may have been added meanwhile.
            if state.pending.start == cursor {
                state.pending.start = step.decided_end;
            }
            if state.answered_end >= cursor {
                state.answered_end = state.answered_end.max(step.answered_end);
            }
            cursor = step.answered_end;
        }
    }

    /// Finds the first of `anchors` in which more than a third hold a report. The slots that a jump
    /// leaves out have none, and may be millions.
    async fn skip_empty_slots(&self, anchors: Range<Slot>) -> Result<Step, RequestError> {
        let (parameters, limiter) = (self.chain.parameters(), &tokio::sync::Mutex::default());
        let Range { start: first_slot, end: end_slot } = anchors;
        let request = &ListRequest { first_slot, end_slot, core: None, after: None };
        let fetch_first_anchor = &move |tenure: Tenure| async move {
            if tenure.holder.ed25519 == self.chain.own_key {
                return Some(end_slot);
            }
            self.wait_for_query_turn(limiter).await;
            let page =
                self.peers.call::<ListGuarantees>(&tenure.holder.to_peer(), request).await.ok()?;
            Some(
                page.entries
                    .first()
                    .map_or(end_slot, |first| first.anchor_slot.clamp(first_slot, end_slot)),
            )
        };
        // Each result is an index's first anchor slot, and whether all its keys have answered.
        let queries =
            self.peers.list_holders_since(first_slot).into_iter().map(|tenures| async move {
                // An index can have many retired keys, and each of them takes a timeout.
                let answers = join_all(tenures.into_iter().map(fetch_first_anchor)).await;
                Some((*answers.iter().flatten().min()?, !answers.contains(&None)))
            });
        let mut answers =
            Fanout::new(queries, CONCURRENT_QUERY_COUNT).collect_answers(usize::MAX).await;
        if answers.len() < parameters.two_thirds() {
            return Err(Reason::NotSynced.into());
        }
        answers.sort_unstable();
        let (answered_end, _) = answers[parameters.confirmation_threshold() - 1];
        answers.retain(|&(_, is_complete)| is_complete);
        let silent_count = usize::from(parameters.validator_count) - answers.len();
        let index = (parameters.confirmation_threshold() - 1).checked_sub(silent_count);
        Ok(Step { answered_end, decided_end: index.map_or(first_slot, |index| answers[index].0) })
    }

    /// Stores the reports of `scope` that more than a third hold. Also returns whether there are none.
    async fn copy_scope(&self, scope: SealScope) -> Result<(Step, bool), RequestError> {
        let (parameters, limiter) = (self.chain.parameters(), &tokio::sync::Mutex::default());
        let (seals, own_scope) = (self.custody.seals.clone(), scope.clone());
        let own_seal = run_blocking(Pool::Short, move || seals.read_lists(&own_scope)).await?;
        let wait_for_turn = || self.wait_for_query_turn(limiter);
        let (tally, anchors) =
            self.peers.read_expired_seals(scope, Some(&own_seal), wait_for_turn).await;
        let mut step = Step { answered_end: anchors.start, decided_end: anchors.start };
        let (mut missing, mut is_empty) = (Vec::new(), true);
        for anchor_slot in anchors.clone() {
            let votes = tally.count_votes(anchor_slot);
            if votes.unlisted.count_all() < parameters.two_thirds() {
                break;
            }
            let mut is_decided = !may_have_enough_holders(parameters, votes.unlisted);
            for (report_hash, votes) in votes.listed {
                let is_admitted =
                    votes.get_count(Statement::Held) >= parameters.confirmation_threshold();
                is_empty &= !is_admitted;
                if own_seal.1.get(&anchor_slot).is_none_or(|list| !list.held.contains(&report_hash))
                {
                    missing
                        .extend(is_admitted.then_some(ListPosition { anchor_slot, report_hash }));
                    is_decided &= is_admitted || !may_have_enough_holders(parameters, votes);
                }
            }
            step.answered_end += 1;
            step.decided_end += Slot::from(is_decided && step.decided_end == anchor_slot);
        }
        if step.answered_end == anchors.start {
            return Err(Reason::NotSynced.into());
        }
        for batch in missing.chunks(COPY_BATCH_SIZE) {
            let guarantees = self.copy_from_holders(&tally, batch.to_vec()).await?;
            self.store_guarantees(Origin::Admitted, guarantees).await?;
        }
        self.wait_for_inventory().await;
        Ok((step, is_empty))
    }
}

impl Peers {
    /// Returns whether `position` has expired, and too few hold it for a successor to copy it.
    pub(super) async fn has_expired_without_holders(&self, position: ListPosition) -> bool {
        let (parameters, slot) = (self.chain.parameters(), position.anchor_slot);
        if slot >= self.chain.get_expired_anchor_end() {
            return false;
        }
        let scope = SealScope::new(parameters, slot..slot + 1, BTreeSet::new());
        let (tally, anchors) = self.read_expired_seals(scope, None, || async {}).await;
        let votes = tally.count_votes(slot);
        let votes = *votes.listed.get(&position.report_hash).unwrap_or(&votes.unlisted);
        anchors.contains(&slot) && !may_have_enough_holders(parameters, votes)
    }

    /// Asks every key that may hold a report of `scope`, each index after `wait_for_turn`. Also returns the
    /// slots of `scope` that have expired by the time of an honest validator.
    async fn read_expired_seals<F: Future<Output = ()>>(
        &self,
        scope: SealScope,
        own_seal: Option<&(SealBounds, BTreeMap<Slot, SlotList>)>,
        wait_for_turn: impl Fn() -> F,
    ) -> (SealTally, Range<Slot>) {
        let (parameters, Range { start, end }) =
            (self.chain.parameters(), scope.anchor_slots.clone());
        let mut reader =
            SealReader::new(&self.endpoint, TrafficClass::Background, parameters, scope)
                .without_closures();
        if let Some((bounds, lists)) = own_seal {
            reader = reader.with_own_seal(SealBounds { closed_end: 0, ..*bounds }, lists);
        }
        let mut queries = Vec::new();
        for tenures in self.list_holders_since(start) {
            let (reader, wait_for_turn) = (&reader, &wait_for_turn);
            queries.push(async move {
                if let Some((current, predecessors)) = tenures.split_first() {
                    wait_for_turn().await;
                    reader.query_index(current.holder.to_peer(), predecessors).await;
                }
            });
        }
        reader.run(queries, usize::MAX, |_| false).await;
        let tally = reader.into_tally();
        let expired_end = tally
            .get_confirmed_slot()
            .map_or(0, |slot| parameters.get_oldest_retained_anchor(slot));
        (tally, start..end.min(expired_end))
    }

    /// Returns the tenures of each index since `first_slot`, newest first.
    fn list_holders_since(&self, first_slot: Slot) -> Vec<Vec<Tenure>> {
        let (chain, slot) = (&*self.chain, self.chain.get_current_slot());
        let indices = 0..chain.parameters().validator_count;
        indices.map(|index| list_tenures_since(chain, index, first_slot, slot)).collect()
    }
}
