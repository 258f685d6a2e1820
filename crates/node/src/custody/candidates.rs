//! Admits uncertified reports to the store, so that their shards are repaired.
//!
//! A *candidate* is an absent report that may have a receipt: a pending entry of a closed slot, or a
//! report that a peer lists in an open one. A past group can sign at any time, so it is stored only
//! if more than a third hold it, of which one is correct, and only within its group's quota. A
//! client's receipt lifts the quota: a third are correct and have assured it within theirs. A pending
//! report stays a candidate while it is stored but unclaimed.
//!
//! Faulty leaders can invent pending entries. Candidates are polled in the order in which they become
//! due, so a real one waits only for earlier ones, which the ledger drops meanwhile. An entry that the
//! ledger's state has evicted undecided may have a receipt too, and stays a candidate.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::{Entry, Status};
use coreguard_protocol::{
    ChainView, Parameters, PeerDetails, Reason, Slot, Tenure, VerifiedGuarantee,
    list_tenures_since,
    messages::{GuaranteeKey, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::{Decision, Fanout};
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Origin, Synchronizer, adoption::get_position, synchronizer::CONCURRENT_QUERY_COUNT};
use crate::request::RequestError;

/// The most candidates that only a listing has shown. A further one is of an open slot, which is
/// incomplete anyway, and gets an event by its closure. The ledger's state bounds the pending ones with an
/// event. In a larger table, an evicted one gets one poll for each sweep of the events.
const MAX_LISTED_COUNT: usize = 65_536;
/// The delay between the polls for one candidate doubles from one slot to this many.
const MAX_RETRY_SLOTS: Slot = 16;
/// Faulty leaders can add candidates to every block. So a poll that admits none is followed by a pause
/// of one sweep interval over this divisor, which is 16 slots at 1,023 validators.
const PAUSE_DIVISOR: u32 = 8;

#[derive(Default)]
pub struct Candidates(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: BTreeMap<Entry, Candidate>,
    /// The number of `entries` with each key.
    key_counts: BTreeMap<GuaranteeKey, usize>,
    /// The number of `entries` without an event.
    listed_count: usize,
    /// The slot in which this process has started, once that is known.
    start_slot: Option<Slot>,
}

struct Candidate {
    /// The event that has left it pending, unless a listing has shown it.
    event_index: Option<u64>,
    /// The time of its next poll.
    due_time: Instant,
    /// The slots between its last poll and the next, or zero before the first.
    delay_slots: Slot,
    /// Whether its group's quota has refused it although a predecessor holds it.
    is_over_quota: bool,
    /// Whether its slot is complete without it, because two thirds deny it or the quota refuses it.
    is_dispensable: bool,
    /// Whether a client has shown its receipt.
    has_receipt: bool,
}

impl Candidate {
    fn new(event_index: Option<u64>) -> Self {
        Self {
            event_index,
            due_time: Instant::now(),
            delay_slots: 0,
            is_over_quota: false,
            is_dispensable: false,
            has_receipt: false,
        }
    }
}

fn list_keys(entry: &Entry) -> [GuaranteeKey; 3] {
    [
        GuaranteeKey::Report(entry.report_hash.into()),
        GuaranteeKey::Package(entry.package_hash.into()),
        GuaranteeKey::SegmentsRoot(entry.segments_root.into()),
    ]
}

impl Candidates {
    /// Returns whether a candidate has `key`, which then must not be called unknown.
    pub fn has_key(&self, key: GuaranteeKey) -> bool {
        self.0.lock().key_counts.contains_key(&key)
    }

    /// Exempts `entry`, whose receipt is verified, from its group's quota. Returns whether it is a candidate.
    pub fn record_receipt(&self, entry: &Entry) -> bool {
        let mut table = self.0.lock();
        let Some(candidate) = table.entries.get_mut(entry) else { return false };
        // Only the first offer makes it due, because each poll costs a request to most validators.
        if !candidate.has_receipt {
            *candidate = Candidate { has_receipt: true, ..Candidate::new(candidate.event_index) };
        }
        true
    }

    fn has_receipt(&self, entry: &Entry) -> bool {
        self.0.lock().entries.get(entry).is_some_and(|candidate| candidate.has_receipt)
    }

    /// Returns whether `position` is a candidate that the quota has not refused.
    pub(super) fn is_within_quota(&self, position: ListPosition) -> bool {
        let table = self.0.lock();
        let is_match = |(entry, each): (&Entry, &Candidate)| {
            get_position(entry) == position && !each.is_over_quota
        };
        table.key_counts.contains_key(&GuaranteeKey::Report(position.report_hash))
            && table.entries.iter().any(is_match)
    }

    /// Returns the first anchor slot with a candidate that may still have to be stored.
    pub(super) fn find_first_needed(&self) -> Option<Slot> {
        let table = self.0.lock();
        let needed = table.entries.iter().filter(|(_, each)| !each.is_dispensable);
        needed.map(|(entry, _)| entry.anchor_slot).min()
    }

    /// Returns whether a candidate from before this process's start has not had its first poll. An
    /// earlier disk may have had its shard. Faulty leaders can add none once those slots are closed.
    pub(super) fn has_unpolled_backlog(&self) -> bool {
        let table = self.0.lock();
        let start_slot = table.start_slot.unwrap_or(Slot::MAX);
        table
            .entries
            .iter()
            .any(|(entry, each)| each.delay_slots == 0 && entry.anchor_slot <= start_slot)
    }

    pub(super) fn list_sources(&self) -> Vec<(Entry, Option<u64>)> {
        self.0.lock().entries.iter().map(|(&entry, each)| (entry, each.event_index)).collect()
    }

    pub(super) fn insert(&self, entry: Entry, event_index: Option<u64>) {
        let Table { entries, key_counts, listed_count, .. } = &mut *self.0.lock();
        if let Some(candidate) = entries.get_mut(&entry) {
            *listed_count -= usize::from(candidate.event_index.is_none() && event_index.is_some());
            candidate.event_index = event_index.or(candidate.event_index);
        } else if event_index.is_some() || *listed_count < MAX_LISTED_COUNT {
            entries.insert(entry, Candidate::new(event_index));
            *listed_count += usize::from(event_index.is_none());
            list_keys(&entry).into_iter().for_each(|key| *key_counts.entry(key).or_default() += 1);
        }
    }

    /// Removes `entry` unless it has an event, which only a later event decides.
    pub(super) fn remove_listed(&self, entry: &Entry) {
        if self.0.lock().entries.get(entry).is_some_and(|each| each.event_index.is_none()) {
            self.remove(entry);
        }
    }

    fn is_full(&self) -> bool {
        self.0.lock().entries.len() > MAX_LISTED_COUNT
    }

    pub(super) fn remove(&self, entry: &Entry) {
        let Table { entries, key_counts, listed_count, .. } = &mut *self.0.lock();
        let Some(candidate) = entries.remove(entry) else { return };
        *listed_count -= usize::from(candidate.event_index.is_none());
        for key in list_keys(entry) {
            if let Some(count) = key_counts.remove(&key).filter(|&count| count > 1) {
                key_counts.insert(key, count - 1);
            }
        }
    }

    /// Returns as many due candidates as one poll covers: those with a receipt, and then the most overdue.
    fn select_due(&self) -> Vec<Entry> {
        let (table, now) = (self.0.lock(), Instant::now());
        let due = table.entries.iter().filter(|(_, each)| each.due_time <= now);
        let due = BTreeSet::from_iter(
            due.map(|(&entry, each)| (!each.has_receipt, each.due_time, entry)),
        );
        due.into_iter().take(MAX_REQUESTED_POSITIONS).map(|(.., entry)| entry).collect()
    }

    fn defer(
        &self,
        entry: &Entry,
        slot_duration: Duration,
        is_over_quota: bool,
        is_dispensable: bool,
    ) {
        if let Some(candidate) = self.0.lock().entries.get_mut(entry) {
            candidate.is_over_quota |= is_over_quota;
            candidate.is_dispensable = is_dispensable;
            candidate.delay_slots = (2 * candidate.delay_slots).clamp(1, MAX_RETRY_SLOTS);
            candidate.due_time = Instant::now() + slot_duration * candidate.delay_slots;
        }
    }
}

/// The answers about one report.
#[derive(Clone, Default)]
struct Tally {
    /// Whether it is stored already, and two thirds must hold it to show that it has not expired.
    is_unclaimed: bool,
    /// Up to as many as decide it.
    holders: Vec<usize>,
    /// The indices of which no key has the shard, including this validator's own.
    denial_count: usize,
    /// Whether an earlier holder of this validator's index has its shard.
    is_inherited: bool,
    /// Whether the report is also anchored in that holder's term, so that it may have assured it.
    has_own_quota: bool,
}

impl Tally {
    fn get_threshold(&self, parameters: &Parameters) -> usize {
        if self.is_unclaimed {
            parameters.two_thirds()
        } else {
            parameters.confirmation_threshold()
        }
    }

    fn has_enough_holders(&self, parameters: &Parameters) -> bool {
        self.holders.len() >= self.get_threshold(parameters)
            || self.is_inherited && !self.is_unclaimed
    }

    fn is_refuted(&self, parameters: &Parameters) -> bool {
        self.denial_count + self.get_threshold(parameters) > parameters.validator_count.into()
    }
}

impl Synchronizer {
    pub(super) async fn follow_candidates(self: Arc<Self>) {
        let (candidates, start_slot) =
            (&self.custody.candidates, self.wait_for_agreed_slot().await);
        candidates.0.lock().start_slot = Some(start_slot);
        loop {
            sleep_approximately(self.chain.parameters().slot_duration() / 4).await;
            let due = candidates.select_due();
            if !due.is_empty() && !self.admit_candidates(due).await.unwrap_or(false) {
                sleep(self.get_sweep_interval() / PAUSE_DIVISOR).await;
            }
        }
    }

    /// Returns whether `entry` is retained, and may still be certified.
    pub(super) fn is_undecided(&self, entry: &Entry) -> bool {
        let status = self.read_ledger(|state| state.get_status(entry));
        matches!(status, None | Some(Status::Unregistered | Status::Pending))
            && entry.anchor_slot >= self.chain.get_retained_start()
    }

    /// Polls the holders of `entries`, and returns whether it has stored or claimed any. There are at most
    /// `MAX_REQUESTED_POSITIONS`. Those that may have a receipt and are not stored stay candidates.
    pub(super) async fn admit_candidates(&self, entries: Vec<Entry>) -> Result<bool, RequestError> {
        let (parameters, candidates) = (self.chain.parameters(), &self.custody.candidates);
        let (catalog, listed) =
            (&self.custody.catalog, BTreeSet::from_iter(entries.iter().map(get_position)));
        let mut absent = listed.clone();
        let (mut inherited, mut refuted, mut refused) =
            (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let result = async {
            absent = self.select_absent(listed.clone()).await?;
            let mut tallies = BTreeMap::new();
            for position in listed {
                let is_unclaimed = !absent.contains(&position);
                if !is_unclaimed || catalog.is_unclaimed(position) {
                    tallies.insert(position, Tally { is_unclaimed, ..Tally::default() });
                }
            }
            // Release 0.3.0 claims withdrawn shards too, but after the first block fewer than a third run it.
            let may_claim = self.chain.get_ledger_head().is_some();
            let peers = self.count_holders(&mut tallies).await;
            let (mut admitted, mut claimed, mut sources) =
                (Vec::new(), Vec::new(), BTreeSet::new());
            for (position, tally) in tallies {
                if !tally.has_enough_holders(parameters) {
                    refuted.extend(tally.is_refuted(parameters).then_some(position));
                } else if tally.is_unclaimed {
                    claimed.push(position);
                } else {
                    admitted.push(position);
                    inherited.extend(tally.is_inherited.then_some((position, tally.has_own_quota)));
                    sources.extend(tally.holders);
                }
            }
            let has_claimed = may_claim && !claimed.is_empty();
            if has_claimed {
                let unclaimed = catalog.unclaimed.clone();
                run_blocking(Pool::Short, move || unclaimed.remove_reports(claimed)).await;
            }
            let mut sources = Vec::from_iter(sources.into_iter().map(|index| peers[index].clone()));
            let predecessors = self.list_unreleased_predecessors();
            sources.extend(predecessors.iter().map(|tenure| tenure.holder.to_peer()));
            let guarantees = self.copy_guarantees(sources, &admitted).await;
            let supplied = BTreeSet::from_iter(guarantees.iter().map(ListPosition::from));
            let guarantees = self.select_storable(guarantees, inherited.clone()).await?;
            refused = supplied;
            guarantees.iter().for_each(|guarantee| _ = refused.remove(&guarantee.into()));
            let stored = self.store_guarantees(Origin::Admitted, guarantees).await?;
            self.refresh_inventory().await?;
            stored.iter().for_each(|position| _ = absent.remove(position));
            Ok(has_claimed || !stored.is_empty())
        }
        .await;
        for entry in entries {
            let position = get_position(&entry);
            let is_pending =
                self.read_ledger(|state| state.get_status(&entry)) == Some(Status::Pending);
            let is_absent = absent.contains(&position);
            let is_needed = match is_absent {
                true if candidates.is_full() && !self.is_undecided(&entry) => false,
                true => is_pending || !refuted.contains(&position),
                false => is_pending && catalog.is_unclaimed(position),
            };
            if !is_needed {
                candidates.remove(&entry);
            } else {
                candidates.insert(entry, None);
                let is_refused = refused.contains(&position);
                candidates.defer(
                    &entry,
                    parameters.slot_duration(),
                    is_refused && inherited.contains_key(&position),
                    is_refused || refuted.contains(&position) || !is_absent,
                );
            }
        }
        result
    }

    /// Returns the earlier holders of this validator's index that still wait to hand over their shards.
    pub(super) fn list_unreleased_predecessors(&self) -> Vec<Tenure> {
        let mut tenures = self.list_storing_predecessors();
        // A replaced validator inherits nothing from its successors.
        tenures.retain(|tenure| {
            !self.custody.is_released(tenure) && self.chain.has_term_since(tenure.end_slot)
        });
        tenures
    }

    /// Asks validators until each of `tallies` is decided. They name holders by their index in the
    /// returned peers.
    async fn count_holders(&self, tallies: &mut BTreeMap<ListPosition, Tally>) -> Vec<PeerDetails> {
        let (parameters, positions) =
            (self.chain.parameters(), &Vec::from_iter(tallies.keys().copied()));
        if positions.is_empty() {
            return Vec::new();
        }
        for Tenure { holder, end_slot } in self.list_unreleased_predecessors() {
            let reply = self.check_shards(&holder.to_peer(), positions).await.unwrap_or_default();
            for ((position, tally), is_held) in tallies.iter_mut().zip(reply) {
                tally.is_inherited |= is_held;
                tally.has_own_quota |= is_held && position.anchor_slot < end_slot;
            }
        }
        let peers = Vec::from_iter(self.peers.sample(&mut self.chain.create_rng("holders")));
        let queries =
            [None].into_iter().chain(peers.iter().enumerate().map(Some)).map(|peer| async move {
                (
                    peer.map(|(index, _)| index),
                    self.ask_index(peer.map(|(_, peer)| peer), positions).await,
                )
            });
        let queries = Vec::from_iter(queries);
        let add_reply = |(index, answers): (Option<usize>, Vec<Option<bool>>)| {
            for (tally, answer) in tallies.values_mut().zip(answers) {
                let is_counted = tally.holders.len() < tally.get_threshold(parameters);
                tally.holders.extend(index.filter(|_| is_counted && answer == Some(true)));
                tally.denial_count += usize::from(answer == Some(false));
            }
            let is_decided = |tally: &Tally| {
                tally.has_enough_holders(parameters) || tally.is_refuted(parameters)
            };
            if tallies.values().all(is_decided) { Decision::Stop } else { Decision::Continue }
        };
        Fanout::new(queries, CONCURRENT_QUERY_COUNT).run(add_reply).await;
        peers
    }

    /// Returns whether `peer`, or else this validator, holds each of the ascending `positions`. A denial
    /// is `None` if an earlier key of the same index may have assured that report and is still needed.
    async fn ask_index(
        &self,
        peer: Option<&PeerDetails>,
        positions: &[ListPosition],
    ) -> Vec<Option<bool>> {
        let (key, reply) = match peer {
            Some(peer) => (peer.id.0, self.check_shards(peer, positions).await.unwrap_or_default()),
            None => (self.chain.own_key, vec![false; positions.len()]),
        };
        let slot = self.chain.get_current_slot();
        let epoch = self.chain.get_latest_epoch(self.chain.parameters().get_epoch_index(slot));
        let Some(index) = epoch.find_validator(&key) else { return Vec::new() };
        let mut answers = Vec::from_iter(reply.into_iter().map(Some));
        let tenures = list_tenures_since(&*self.chain, index, positions[0].anchor_slot, slot);
        for tenure in
            tenures.iter().skip(1).filter(|each| each.holder.ed25519 != self.chain.own_key)
        {
            if !answers.contains(&Some(false)) || self.is_dispensable(&tenures[0], tenure).await {
                continue;
            }
            let reply = self.check_shards(&tenure.holder.to_peer(), positions).await;
            let reply = reply.unwrap_or_default();
            for (column, (answer, position)) in answers.iter_mut().zip(positions).enumerate() {
                let may_hold =
                    position.anchor_slot < tenure.end_slot && reply.get(column) != Some(&false);
                answer.take_if(|is_held| !*is_held && may_hold);
            }
        }
        answers
    }

    /// Keeps the `guarantees` that their group's quota or a receipt allows, and marks those that an earlier release
    /// may have called expired. `inherited` has [`Tally::has_own_quota`] of those that a predecessor holds.
    async fn select_storable(
        &self,
        mut guarantees: Vec<VerifiedGuarantee>,
        inherited: BTreeMap<ListPosition, bool>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (catalog, chain) = (self.custody.catalog.clone(), self.chain.clone());
        let custody = self.custody.clone();
        guarantees.sort_by_key(|guarantee| !inherited.contains_key(&guarantee.into()));
        run_blocking(Pool::Background, move || {
            let (parameters, mut costs) = (chain.parameters(), BTreeMap::new());
            let (mut selected, mut unclaimed) = (Vec::new(), Vec::new());
            for guarantee in guarantees {
                let (position, core) = (ListPosition::from(&guarantee), guarantee.core());
                let (rotation, is_inherited) =
                    (parameters.get_rotation(guarantee.slot()), inherited.contains_key(&position));
                let quota_count = 1 + u64::from(inherited.get(&position) == Some(&true));
                let stored_cost = match costs.get(&(rotation.start, core)) {
                    Some(&cost) => cost,
                    None => catalog.sum_group_costs(&*chain, core, rotation.clone())?,
                };
                let total_cost =
                    stored_cost + guarantee.get_cost(&*chain).ok_or(Reason::UnknownEpoch)?;
                let quota = guarantee.get_group_quota(&*chain).ok_or(Reason::UnknownEpoch)?;
                let is_storable = total_cost <= quota * quota_count
                    || custody.candidates.has_receipt(&Entry::from(&guarantee));
                costs.insert(
                    (rotation.start, core),
                    if is_storable { total_cost } else { stored_cost },
                );
                if is_storable {
                    let slot = position.anchor_slot;
                    let may_be_excluded = slot < catalog.unclaimed.excluded_end
                        || !is_inherited && slot < chain.ledger.get_first_block_slot();
                    unclaimed.extend(may_be_excluded.then_some(position));
                    selected.push(guarantee);
                }
            }
            let may_roll_back = chain.get_ledger_head().is_none();
            if !unclaimed.is_empty() && !catalog.unclaimed.try_add(&unclaimed, may_roll_back)? {
                selected.retain(|guarantee| !unclaimed.contains(&guarantee.into()));
            }
            Ok(selected)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_DURATION: Duration = Duration::from_secs(6);

    fn create_entry(core: u16, anchor_slot: Slot, number: usize) -> Entry {
        let mut report_hash = [0; 32];
        report_hash[..8].copy_from_slice(&(number as u64).to_le_bytes());
        Entry { core, anchor_slot, report_hash, ..Entry::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn later_candidates_delay_neither_the_first_poll_nor_a_retry() {
        let (candidates, real_entry) = (Candidates::default(), create_entry(1, 0, 0));
        candidates.insert(real_entry, Some(0));
        let mut poll_count = 0;
        for slot in 1..10 {
            sleep(SLOT_DURATION).await;
            for number in 0..MAX_REQUESTED_POSITIONS {
                candidates.insert(create_entry(0, slot, number), Some(1));
            }
            for entry in candidates.select_due() {
                poll_count += usize::from(entry == real_entry);
                candidates.defer(&entry, SLOT_DURATION, false, false);
            }
        }
        assert!(poll_count >= 2, "the entry was polled {poll_count} times");
    }

    #[tokio::test(start_paused = true)]
    async fn full_table_omits_no_pending_entry_and_leaves_no_trace() {
        let (candidates, pending_entry) = (Candidates::default(), create_entry(1, 5, 0));
        (0..=MAX_LISTED_COUNT)
            .for_each(|number| candidates.insert(create_entry(0, 1, number), None));
        candidates.insert(pending_entry, Some(7));
        let sources = candidates.list_sources();
        assert_eq!(
            (sources.len(), sources.last()),
            (MAX_LISTED_COUNT + 1, Some(&(pending_entry, Some(7))))
        );

        sources.iter().for_each(|(entry, _)| candidates.remove(entry));
        assert_eq!(candidates.find_first_needed(), None);
        assert!(!candidates.is_within_quota(get_position(&pending_entry)));
        candidates.insert(pending_entry, None);
        assert_eq!(candidates.find_first_needed(), Some(5));
    }

    #[tokio::test(start_paused = true)]
    async fn only_unpolled_candidates_from_before_the_start_are_a_backlog() {
        let (candidates, old_entry) = (Candidates::default(), create_entry(0, 5, 0));
        candidates.0.lock().start_slot = Some(5);
        candidates.insert(old_entry, Some(0));
        candidates.insert(create_entry(0, 6, 0), Some(1));
        assert!(candidates.has_unpolled_backlog());
        candidates.defer(&old_entry, SLOT_DURATION, false, false);
        assert!(!candidates.has_unpolled_backlog());
    }
}
