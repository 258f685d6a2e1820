//! Decides whether a shard that repair could not get is recoverable at all.
//!
//! A guarantee that was never certified may have fewer than R shards in the whole network. Repair
//! must not download those again and again, and they must not keep this validator incomplete. So
//! after a failure it backs off, and asks the ledger. If the report is certified or its slot is open, a
//! poll asks every holder, for many shards at once, only whether it has its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::{CoreHistory, Entry, EventKind};
use coreguard_protocol::{
    CoreIndex, PeerDetails, Slot, ValIndex, list_tenures_since,
    messages::{FaultStatus, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::methods::CheckShards;
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Catalog, Synchronizer, synchronizer::CONCURRENT_QUERY_COUNT};
use crate::{ledger::Ledger, request::RequestError};

/// Further shards stay missing, and repair tries them again.
const MAX_VERDICT_COUNT: usize = 65_536;
/// Polls cover few shards, so repair also tries an undecided one again. The delay doubles up to
/// `MAX_RETRY_SLOTS`.
const FIRST_RETRY_SLOTS: Slot = 4;
const MAX_RETRY_SLOTS: Slot = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Not yet polled, or the validators that did not answer could make the difference.
    Undecided,
    Recoverable,
    /// Only unreachable former holders could make the difference. They may have stopped for good,
    /// so the shard counts as unrecoverable, or be in an outage, so its slot is not complete.
    NeedsFormerHolders,
    /// Fewer than R validators can hold a shard, and no former holder has this one.
    TooFewHolders,
    /// Fewer than R validators can hold a shard, but another key of this index may have this one. That
    /// key may lie, so the shard counts as unrecoverable, and only handover still asks for it.
    HandoverOnly,
    /// The shards are not one encoding, so the others do not determine this one.
    InvalidEncoding,
    /// The slot is closed, and the ledger has not decided the report. Liars may claim its shards, so it
    /// does not count as missing, but repair continues.
    Pending,
    /// The report never gets a receipt, so nobody needs the shard.
    Uncertified,
}

impl Verdict {
    /// Returns the slots after which the poll is repeated. An old disk may have come back.
    fn get_validity_slots(self) -> Option<Slot> {
        match self {
            Self::Undecided | Self::Pending => Some(4),
            Self::NeedsFormerHolders | Self::TooFewHolders | Self::HandoverOnly => Some(32),
            Self::Recoverable | Self::InvalidEncoding | Self::Uncertified => None,
        }
    }

    pub fn is_unrecoverable(self) -> bool {
        self == Self::NeedsFormerHolders || self.is_proven_unrecoverable()
    }

    /// Returns whether the shard's slot is complete without it. A pending report may have a receipt.
    pub fn allows_completeness(self) -> bool {
        self != Self::Pending && self.is_proven_unrecoverable()
    }

    /// Returns whether the shard is no backlog, even if every former holder returns.
    pub fn is_proven_unrecoverable(self) -> bool {
        matches!(self, Self::InvalidEncoding | Self::HandoverOnly | Self::Pending)
            || self.rules_out_handover()
    }

    /// Returns whether no predecessor is asked for the shard. One that cannot be reconstructed can
    /// still be copied, and its holder may not stop until it is.
    pub fn rules_out_handover(self) -> bool {
        matches!(self, Self::TooFewHolders | Self::Uncertified)
    }
}

/// The missing shards whose repair has failed.
#[derive(Default)]
pub struct Verdicts {
    /// Each verdict, with the time at which its next poll is due.
    entries: BTreeMap<ListPosition, (Verdict, Option<Instant>)>,
    /// When repair may try each of `entries` again if it is undecided, and that delay in slots.
    retries: BTreeMap<ListPosition, (Instant, Slot)>,
    /// The anchor slots of new entries. The inventory recounts them, in case a push has won a race.
    pub new_slots: BTreeSet<Slot>,
}

impl Verdicts {
    pub fn get(&self, position: ListPosition) -> Option<Verdict> {
        self.entries.get(&position).map(|&(verdict, _)| verdict)
    }

    /// Records the `verdict` of a failed repair. An undecided shard is polled at once.
    pub fn insert(&mut self, position: ListPosition, verdict: Verdict, slot_duration: Duration) {
        let has_capacity = self.entries.len() < MAX_VERDICT_COUNT;
        let old_verdict = self.get(position);
        if old_verdict.is_some() || has_capacity {
            // A poll or the ledger knows more than the failure of an attempt.
            if !old_verdict.is_some_and(Verdict::is_unrecoverable) {
                let due_time = (verdict == Verdict::Undecided).then(Instant::now);
                self.entries.insert(position, (verdict, due_time));
            }
            self.new_slots.insert(position.anchor_slot);
            let delay_slots = (self.retries.get(&position))
                .map_or(FIRST_RETRY_SLOTS, |&(_, slots)| MAX_RETRY_SLOTS.min(2 * slots));
            self.retries
                .insert(position, (Instant::now() + slot_duration * delay_slots, delay_slots));
        }
    }

    /// Returns whether repair may have the shard at `position` rebuilt now.
    pub fn may_rebuild(&self, position: ListPosition) -> bool {
        match self.get(position) {
            None | Some(Verdict::Recoverable) => true,
            Some(Verdict::Undecided | Verdict::Pending) => {
                self.retries.get(&position).is_none_or(|&(time, _)| time <= Instant::now())
            }
            Some(_) => false,
        }
    }

    /// Removes the verdicts in `anchors` that are not in `missing`, which is in descending order.
    pub fn retain_missing(&mut self, anchors: Range<Slot>, missing: &[ListPosition]) {
        let is_held = |position: &ListPosition, _: &mut _| {
            missing.binary_search_by(|other| position.cmp(other)).is_err()
        };
        for (position, _) in self.entries.extract_if(to_positions(anchors), is_held) {
            self.retries.remove(&position);
        }
    }

    /// Forgets the verdicts that were reached before a quorum held the `certified` reports.
    pub fn remove_certified(&mut self, certified: &[ListPosition]) {
        for position in certified {
            self.entries.remove(position);
            self.retries.remove(position);
        }
    }

    pub fn count_matching(&self, anchors: Range<Slot>, predicate: fn(Verdict) -> bool) -> usize {
        let verdicts = self.entries.range(to_positions(anchors));
        verdicts.filter(|(_, (verdict, _))| predicate(*verdict)).count()
    }

    /// Returns the most overdue positions, in ascending order.
    fn select_due(&self) -> Vec<ListPosition> {
        let now = Instant::now();
        let due: BTreeSet<_> = (self.entries.iter())
            .filter_map(|(&position, &(_, due_time))| Some((due_time?, position)))
            .filter(|&(due_time, _)| due_time <= now)
            .collect();
        let positions = due.into_iter().take(MAX_REQUESTED_POSITIONS).map(|(_, position)| position);
        Vec::from_iter(BTreeSet::from_iter(positions))
    }

    fn update(&mut self, position: ListPosition, verdict: Verdict, slot_duration: Duration) {
        let due_time =
            verdict.get_validity_slots().map(|count| Instant::now() + slot_duration * count);
        if self.get(position).is_some() {
            self.entries.insert(position, (verdict, due_time));
        }
    }
}

/// Whether any key of one validator index holds a shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Presence {
    No,
    /// Only a former holder that is unreachable may hold it.
    FormerHolderUnreachable,
    Unknown,
    Yes,
}

impl Catalog {
    /// Returns [`Verdict::Pending`] or [`Verdict::Uncertified`] if the events show that the slot of the
    /// stored report at `position` has closed without its certification. It blocks on the disk.
    pub(super) fn find_outcome(&self, ledger: &Ledger, position: ListPosition) -> Option<Verdict> {
        let core = self.find_at(position).ok()??.entry.core;
        match find_decision(ledger, core, position)? {
            EventKind::Certified => None,
            EventKind::Undecided => Some(Verdict::Pending),
            EventKind::Dropped => Some(Verdict::Uncertified),
        }
    }
}

/// Returns what the stored events say about the report of `core` at `position`. One without an event in
/// a closed slot is [`EventKind::Dropped`]. It blocks on the disk.
pub fn find_decision(
    ledger: &Ledger,
    core: CoreIndex,
    position: ListPosition,
) -> Option<EventKind> {
    let is_selected = |entry: &Entry| entry.report_hash == position.report_hash.0;
    let find = |history: &CoreHistory| history.find_slot_events(position.anchor_slot, is_selected);
    let found = ledger.query_events(core, find)?;
    // A faulty leader can list a report hash with other fields too.
    let has_kind = |kind| found.events.values().any(|(_, event)| event.kind == kind);
    match () {
        () if has_kind(EventKind::Certified) => Some(EventKind::Certified),
        () if !found.is_complete => None,
        () if has_kind(EventKind::Undecided) => Some(EventKind::Undecided),
        () => Some(EventKind::Dropped),
    }
}

impl Synchronizer {
    /// Returns [`FaultStatus::unrecoverable_positions`].
    pub fn list_unrecoverable(&self) -> Vec<ListPosition> {
        use Verdict::{HandoverOnly, NeedsFormerHolders, TooFewHolders};
        (self.inventory.verdicts.lock().entries.iter().rev())
            .filter(|(_, entry)| {
                matches!(entry.0, NeedsFormerHolders | TooFewHolders | HandoverOnly)
            })
            .map(|(&position, _)| position)
            .take(FaultStatus::MAX_POSITION_COUNT)
            .collect()
    }

    pub(super) async fn poll_holders(self: Arc<Self>) {
        let parameters = self.chain.parameters();
        let pause = self.chain.timing.poll_query_interval * parameters.validator_count.into();
        loop {
            sleep_approximately(parameters.slot_duration()).await;
            let slot = self.chain.get_current_slot();
            let (this, due) = (self.clone(), self.inventory.verdicts.lock().select_due());
            if due.is_empty() {
                continue;
            }
            let positions = run_blocking(Pool::Background, move || this.apply_outcomes(due)).await;
            if let Some(own_index) = self.chain.get_own_index().filter(|_| !positions.is_empty()) {
                self.update_verdicts(&positions, own_index, slot).await;
                sleep(pause).await;
            }
        }
    }

    /// Gives the uncertified reports of closed slots their verdicts, and returns the other `positions`.
    /// It blocks on the disk.
    fn apply_outcomes(&self, mut positions: Vec<ListPosition>) -> Vec<ListPosition> {
        positions.retain(|&position| {
            let Some(verdict) = self.custody.catalog.find_outcome(&self.ledger, position) else {
                return true;
            };
            self.inventory.verdicts.lock().update(position, verdict, self.chain.timing.slot);
            // `certified` may have passed the certification of a pending report since the lookup.
            if self.custody.catalog.find_outcome(&self.ledger, position).is_none() {
                self.inventory.verdicts.lock().remove_certified(&[position]);
            }
            false
        });
        positions
    }

    async fn update_verdicts(&self, positions: &[ListPosition], own_index: ValIndex, slot: Slot) {
        let parameters = self.chain.parameters();
        let presences = self.poll_indices(positions, slot).await;
        let mut verdicts = self.inventory.verdicts.lock();
        for (column, &position) in positions.iter().enumerate() {
            let reaches_threshold =
                |least| count_indices(&presences, column, least) >= parameters.recovery_threshold();
            let is_sufficient =
                |least| reaches_threshold(least) || presences[&own_index][column] >= least;
            let may_gain_holders = position.anchor_slot >= self.get_settled_limit(slot);
            let verdict =
                if !may_gain_holders && !reaches_threshold(Presence::FormerHolderUnreachable) {
                    match is_sufficient(Presence::Unknown) {
                        true => Verdict::HandoverOnly,
                        false => Verdict::TooFewHolders,
                    }
                } else if is_sufficient(Presence::Yes) {
                    Verdict::Recoverable
                } else if is_sufficient(Presence::Unknown) || may_gain_holders {
                    Verdict::Undecided
                } else {
                    Verdict::NeedsFormerHolders
                };
            verdicts.update(position, verdict, parameters.slot_duration());
        }
    }

    async fn poll_indices(
        &self,
        positions: &[ListPosition],
        slot: Slot,
    ) -> BTreeMap<ValIndex, Vec<Presence>> {
        let polls = (0..self.chain.parameters().validator_count)
            .map(|index| async move { (index, self.poll_index(index, positions, slot).await) });
        stream::iter(polls).buffer_unordered(CONCURRENT_QUERY_COUNT).collect().await
    }

    async fn poll_index(
        &self,
        validator: ValIndex,
        positions: &[ListPosition],
        slot: Slot,
    ) -> Vec<Presence> {
        let mut presences = vec![Presence::No; positions.len()];
        // A jump of the network's time may have overtaken `positions` and the tenures of their holders.
        let first_slot = (positions.iter().map(|position| position.anchor_slot))
            .fold(self.chain.parameters().get_oldest_retained_anchor(slot), Slot::min);
        let tenures = list_tenures_since(&*self.chain, validator, first_slot, slot);
        for tenure in &tenures {
            if tenure.holder.ed25519 == self.chain.own_key {
                continue;
            }
            let peer = tenure.holder.to_peer();
            let reply = self.check_shards(&peer, positions).await;
            let anchor_end = tenure.get_stored_anchor_end(self.chain.parameters());
            let may_have_stopped = tenure.end_slot <= slot
                && !self.peers.endpoint.get_peer_state(&peer.id).is_connected;
            if reply.is_err() && may_have_stopped && self.is_dispensable(&tenures[0], tenure).await
            {
                continue;
            }
            for (column, presence) in presences.iter_mut().enumerate() {
                *presence = (*presence).max(match &reply {
                    Ok(is_held) if is_held.get(column) == Some(&true) => Presence::Yes,
                    Err(_) if !may_have_stopped => Presence::Unknown,
                    Err(_) if positions[column].anchor_slot < anchor_end => {
                        Presence::FormerHolderUnreachable
                    }
                    _ => Presence::No,
                });
            }
        }
        presences
    }

    /// Asks `peer` whether it holds its shard of each of `positions`.
    pub(super) async fn check_shards(
        &self,
        peer: &PeerDetails,
        positions: &[ListPosition],
    ) -> Result<Vec<bool>, RequestError> {
        self.load.pace_poll(1).await;
        self.peers.call::<CheckShards>(peer, &positions.to_vec()).await
    }
}

fn count_indices(
    presences: &BTreeMap<ValIndex, Vec<Presence>>,
    column: usize,
    least: Presence,
) -> usize {
    presences.values().filter(|row| row[column] >= least).count()
}

fn to_positions(anchors: Range<Slot>) -> Range<ListPosition> {
    let get_first = |anchor_slot| ListPosition { anchor_slot, report_hash: [0; 32].into() };
    get_first(anchors.start)..get_first(anchors.end)
}
