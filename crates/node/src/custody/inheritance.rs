//! Makes a successor exclude what its predecessor has excluded.
//!
//! Final answers count indices, not keys. A successor that ran before its term may hold a report
//! that its index has excluded, so it states and assures nothing about the predecessor's slots until
//! it has read that key's seal. If the predecessor is silent, the other validators' seals must show
//! that no quorum has excluded a report before the successor claims or assures its shard. Other
//! successors in that state count as silent. A report that is known to be certified needs no such
//! verification, since it cannot have expired.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    MAX_CLOCK_SKEW, PeerDetails, Reason, Slot, Statement, Tenure, codec, list_tenures,
    messages::{ListPosition, SealScope},
};
use coreguard_request::seals::{SealReader, SealTally};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Synchronizer,
    admission::{MAX_UNSURE_COUNT, OwnSeal},
    progress::load_state,
    seals::{Closure, SETTLED_END_STATE},
};
use crate::{chain::Chain, request::RequestError};

const INHERITANCE_STATE: &str = "inherited-exclusions";
const UNCHECKED_CLOSED_END_STATE: &str = "unchecked-closed-end";
/// A predecessor counts as silent after this many failed readings.
const MAX_FAILURE_COUNT: u32 = 4;
/// So it does for the slots that remain after this time, since it may reveal one slot per reading.
const MAX_READING_DURATION: Duration = Duration::from_secs(15);
/// A reading blocks the rounds, so it is repeated no sooner than this after its end.
const READING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Inheritance {
    /// The start of the last term whose exclusions were inherited.
    term_start: Slot,
    /// The reports that were withdrawn then.
    pub positions: BTreeSet<ListPosition>,
    /// Those for which only the predecessor's word is known.
    pub unconfirmed: BTreeSet<ListPosition>,
    /// The anchor slots for which the predecessor was silent, and that await the others' seals.
    pub unverified_slots: Range<Slot>,
    /// The end of the slots that an earlier release closed.
    pub unchecked_closed_end: Slot,
    /// Whether the last step of the verification has failed.
    pub is_blocked: bool,
    /// The `term_start` of the last save, if that failed.
    pub unsaved_term_start: Option<Slot>,
}

impl Inheritance {
    pub fn load(files: &StateFiles, closure: &Closure) -> Mutex<Self> {
        let (term_start, positions): (Slot, _) =
            load_state(files, INHERITANCE_STATE).unwrap_or_default();
        // A takeover under a release without seals left no exclusions to inherit.
        let term_start = term_start.max(load_state(files, SETTLED_END_STATE).unwrap_or(0));
        let unconfirmed = &closure.withdrawn & &positions;
        let unchecked_closed_end = if closure.unswept_start == Some(0) {
            closure.closed_end
        } else {
            load_state(files, UNCHECKED_CLOSED_END_STATE).unwrap_or(0)
        };
        Mutex::new(Self {
            term_start,
            unconfirmed,
            positions,
            unverified_slots: 0..0,
            unchecked_closed_end,
            is_blocked: false,
            unsaved_term_start: None,
        })
    }

    /// Returns the predecessor whose exclusions are still to be inherited, from one epoch before
    /// this validator's term.
    pub fn find_pending_predecessor(&self, chain: &Chain) -> Option<Tenure> {
        let slot = chain.get_current_slot();
        let predecessor = [slot, slot.saturating_add(chain.parameters().epoch_slots)]
            .into_iter()
            .find_map(|slot| find_predecessor(chain, slot));
        predecessor.filter(|predecessor| predecessor.end_slot > self.term_start)
    }
}

/// Records that an earlier release closed `slots`, which the next checkpoint hides. It blocks on the disk.
pub fn save_unchecked_closed_end(files: &StateFiles, slots: Range<Slot>) {
    if !slots.is_empty()
        && let Err(error) =
            files.write_state(UNCHECKED_CLOSED_END_STATE, &codec::encode(&slots.end))
    {
        tracing::warn!(%error, "cannot record which slots an earlier release closed");
    }
}

/// Returns the previous holder of the index that this validator holds in `slot`.
pub fn find_predecessor(chain: &Chain, slot: Slot) -> Option<Tenure> {
    let mut tenures = list_tenures(chain, chain.get_own_index()?, slot).into_iter();
    tenures.next().filter(|last| last.holder.ed25519 == chain.own_key).and(tenures.next())
}

/// Returns the end of the anchor slots that `predecessor` can have closed in its term.
pub fn get_inherited_end(chain: &Chain, predecessor: &Tenure) -> Slot {
    chain.parameters().get_settled_anchor_end(predecessor.end_slot)
}

impl Synchronizer {
    pub(super) async fn follow_takeovers(self: Arc<Self>) {
        let inheritance = &self.custody.seals.inheritance;
        loop {
            let slot = self.wait_for_agreed_slot().await;
            let predecessor = inheritance.lock().find_pending_predecessor(&self.chain);
            if let Some(predecessor) = predecessor.filter(|tenure| tenure.end_slot <= slot) {
                inheritance.lock().unverified_slots =
                    0..get_inherited_end(&self.chain, &predecessor);
                self.wait_for_inventory().await;
                // A client whose clock is behind still asks the predecessor.
                sleep(2 * MAX_CLOCK_SKEW).await;
                self.retry(|| self.inherit_exclusions(&predecessor, 0)).await;
                if !inheritance.lock().unverified_slots.is_empty() {
                    self.verify_slots(&predecessor).await;
                    self.retry(|| self.save_inheritance(predecessor.end_slot)).await;
                }
                self.wait_for_inventory().await;
            }
            let unsaved_term_start = inheritance.lock().unsaved_term_start;
            if let Some(term_start) = unsaved_term_start {
                // After an error, the next slot tries again.
                let _ = self.save_inheritance(term_start).await;
            }
            if !inheritance.lock().unconfirmed.is_empty() {
                // After an error, the reports stay unconfirmed.
                let _ = self.confirm_inherited().await;
                sleep(self.get_round_interval()).await;
            }
            sleep(self.chain.get_time_until_next_slot(Default::default())).await;
        }
    }

    /// Returns once all slots are verified. If over a third of the validators are in this state, that
    /// takes a predecessor that returns or is declared lost.
    async fn verify_slots(&self, predecessor: &Tenure) {
        let reading_time = Mutex::new(Instant::now());
        let verify_next_slots = || async {
            let result = self.verify_held_reports().await;
            self.custody.seals.inheritance.lock().is_blocked = result.is_err();
            let is_due = result.is_err() && *reading_time.lock() <= Instant::now();
            if is_due && self.check_shards(&predecessor.holder.to_peer(), &[]).await.is_ok() {
                let first_anchor = self.custody.seals.inheritance.lock().unverified_slots.start;
                self.inherit_exclusions(predecessor, first_anchor).await?;
                *reading_time.lock() = Instant::now() + READING_INTERVAL;
            }
            result
        };
        while !self.retry(verify_next_slots).await {}
    }

    async fn inherit_exclusions(
        &self,
        predecessor: &Tenure,
        first_anchor: Slot,
    ) -> Result<(), RequestError> {
        let (peer, term_start) = (predecessor.holder.to_peer(), predecessor.end_slot);
        let inherited_end = get_inherited_end(&self.chain, predecessor);
        let mut anchors =
            first_anchor.max(self.get_oldest_anchor()).min(inherited_end)..inherited_end;
        let seals = self.custody.seals.clone();
        // No report is admitted between the reading and its commit.
        let _round = self.transfers.round_lock.lock().await;
        let room = seals.get_closure().count_withdrawal_room();
        let (mut excluded, mut failure_count) = (Vec::new(), 0);
        let deadline = Instant::now() + MAX_READING_DURATION;
        while !anchors.is_empty()
            && Instant::now() < deadline
            && failure_count < MAX_FAILURE_COUNT
            && excluded.len() < room
        {
            let end = self.read_exclusions(&peer, anchors.clone(), &mut excluded).await?;
            if end == anchors.start {
                failure_count += 1;
                sleep(MAX_CLOCK_SKEW).await;
            }
            anchors.start = end;
        }
        if !anchors.is_empty() {
            tracing::warn!(peer = %peer.id, ?anchors, "cannot inherit the predecessor's exclusions");
        }
        excluded.truncate(room);
        let saved_term_start = {
            let mut inheritance = seals.inheritance.lock();
            inheritance.unconfirmed.extend(&excluded);
            inheritance.positions.extend(&excluded);
            // A restart before the verification has ended must repeat it.
            if anchors.is_empty() { term_start } else { inheritance.term_start }
        };
        self.commit_withdrawals(excluded, Vec::new()).await?;
        self.save_inheritance(saved_term_start).await?;
        let mut inheritance = seals.inheritance.lock();
        (inheritance.term_start, inheritance.unverified_slots) = (term_start, anchors);
        Ok(())
    }

    async fn save_inheritance(&self, term_start: Slot) -> Result<(), RequestError> {
        let positions = self.custody.seals.inheritance.lock().positions.clone();
        let (files, is_empty) = (self.custody.catalog.store.files().clone(), positions.is_empty());
        let save =
            move || files.write_state(INHERITANCE_STATE, &codec::encode(&(term_start, positions)));
        let result = run_blocking(Pool::Short, save).await;
        self.custody.seals.inheritance.lock().unsaved_term_start =
            result.is_err().then_some(term_start);
        // A full disk must not silence a validator that has inherited nothing.
        result.or_else(|error| is_empty.then_some(()).ok_or(error.into()))
    }

    /// Quarantines the held reports of the first unverified slots that a quorum may have excluded, and
    /// so leaves them to later rounds. Returns whether all slots are verified.
    async fn verify_held_reports(&self) -> Result<bool, RequestError> {
        let (parameters, seals) = (self.chain.parameters(), self.custody.seals.clone());
        let _round = self.transfers.round_lock.lock().await;
        let unverified_slots = seals.inheritance.lock().unverified_slots.clone();
        let scope = SealScope::new(parameters, unverified_slots.clone(), BTreeSet::new());
        let (anchors, reader) = (scope.anchor_slots.clone(), seals.clone());
        let (_, lists) = run_blocking(Pool::Short, move || reader.read_lists(&scope)).await?;
        let mut doubtful = Vec::new();
        for (&anchor_slot, list) in &lists {
            let held =
                list.held.iter().map(|&report_hash| ListPosition { anchor_slot, report_hash });
            doubtful.extend(held.filter(|&position| !seals.certifications.is_confirmed(position)));
        }
        if !doubtful.is_empty() {
            let is_verified = |tally: &SealTally, position| {
                tally.count_verified_votes(position).is_unexcluded_by_two_thirds(parameters)
            };
            let are_all_verified = |_: &OwnSeal, tally: &SealTally| {
                doubtful.iter().all(|&position| is_verified(tally, position))
            };
            let (_, tally) = self
                .read_seals(anchors.clone(), usize::MAX, parameters.quorum(), are_all_verified)
                .await?;
            doubtful.retain(|&position| !is_verified(&tally, position));
            let confirmed = self.select_confirmed(&tally, &doubtful).await;
            doubtful.retain(|position| !confirmed.contains(position));
            let lacks_answers = |&position: &ListPosition| {
                tally.count_verified_votes(position).count_all() < parameters.two_thirds()
            };
            let mut closure = Closure::clone(&seals.get_closure());
            let room = MAX_UNSURE_COUNT.saturating_sub(closure.unsure.len());
            if doubtful.iter().any(lacks_answers)
                || doubtful.len() > room.min(seals.quarantine.count_room())
            {
                return Err(Reason::NotSynced.into());
            }
            // A quarantined report of a closed slot would otherwise count as excluded.
            let closed_end = closure.closed_end;
            closure.unsure.extend(doubtful.iter().filter(|each| each.anchor_slot < closed_end));
            let publisher = seals.clone();
            run_blocking(Pool::Short, move || publisher.publish(closure)).await?;
            self.update_quarantine(&doubtful, &[]).await?;
        }
        seals.inheritance.lock().unverified_slots.start = anchors.end;
        self.refresh_inventory().await?;
        Ok(anchors.end >= unverified_slots.end)
    }

    /// Adds to `excluded` the reports of the first slots of `anchors` that this validator knows and
    /// `peer` has excluded. Returns the end of the slots for which `peer` answered.
    async fn read_exclusions(
        &self,
        peer: &PeerDetails,
        anchors: Range<Slot>,
        excluded: &mut Vec<ListPosition>,
    ) -> Result<Slot, RequestError> {
        let (parameters, seals) = (self.chain.parameters(), self.custody.seals.clone());
        let scope = SealScope::new(parameters, anchors, BTreeSet::new());
        let (own_scope, anchors) = (scope.clone(), scope.anchor_slots.clone());
        let mut positions = seals.get_closure().withdrawn.clone();
        let (bounds, lists) =
            run_blocking(Pool::Short, move || seals.read_lists(&own_scope)).await?;
        let reader =
            SealReader::new(&self.peers.endpoint, TrafficClass::Background, parameters, scope)
                .with_own_seal(bounds, &lists)
                .with_inheritance_check(true);
        let mut earlier_tenures = self.list_predecessors().into_iter();
        earlier_tenures.find(|tenure| tenure.holder.ed25519 == peer.id.0);
        reader.query_index(peer.clone(), earlier_tenures.as_slice()).await;
        let tally = reader.into_tally();
        // `peer` may lack the exclusions of its own predecessor.
        let is_unanswered = |&anchor_slot: &Slot| {
            let mut held = lists.get(&anchor_slot).into_iter().flat_map(|list| &list.held);
            tally.count_votes(anchor_slot).unlisted.count_all() == 0
                || held.any(|&report_hash| {
                    let position = ListPosition { anchor_slot, report_hash };
                    tally.count_verified_votes(position).count_all() == 0
                })
        };
        let end = anchors.clone().find(is_unanswered).unwrap_or(anchors.end);
        for (&anchor_slot, list) in &lists {
            let hashes = list.held.union(&list.unsure);
            positions.extend(hashes.map(|&report_hash| ListPosition { anchor_slot, report_hash }));
        }
        for slot in anchors.start..end {
            let votes = tally.count_votes(slot);
            let known =
                positions.range(ListPosition::from_slot(slot)..ListPosition::from_slot(slot + 1));
            excluded.extend(known.filter(|position| {
                let votes = votes.listed.get(&position.report_hash).unwrap_or(&votes.unlisted);
                votes.get_count(Statement::Excluded) > 0
            }));
        }
        Ok(end)
    }

    /// Restores each unconfirmed report, or finds that an honest validator has excluded it too, or that
    /// it has too few shard holders for a certificate.
    async fn confirm_inherited(&self) -> Result<(), RequestError> {
        let (parameters, seals) = (self.chain.parameters(), &self.custody.seals);
        let mut remaining = seals.inheritance.lock().unconfirmed.clone();
        while let Some((first, last)) = remaining.first().zip(remaining.last()) {
            let anchors = first.anchor_slot..last.anchor_slot + 1;
            self.run_round(anchors.clone()).await?;
            let (_, tally) = self.read_seals(anchors, usize::MAX, usize::MAX, |_, _| false).await?;
            let later = remaining.split_off(&ListPosition::from_slot(tally.anchor_slots().end));
            let mut undecided = Vec::new();
            for position in std::mem::replace(&mut remaining, later) {
                let votes = tally.count_votes(position.anchor_slot);
                let votes = votes.listed.get(&position.report_hash).unwrap_or(&votes.unlisted);
                if votes.has_honest_exclusion(parameters) || !seals.is_withdrawn(position) {
                    seals.inheritance.lock().unconfirmed.remove(&position);
                } else {
                    undecided.push(position);
                }
            }
            // Peers withdraw such a report only if a client asks for its outcome.
            for position in self.select_with_too_few_holders(&undecided).await {
                seals.inheritance.lock().unconfirmed.remove(&position);
            }
        }
        self.refresh_inventory().await
    }
}
