//! Compares one page of the listing with those of several peers, and copies what is absent.
//!
//! A listing is only a claim. It counts once its peer has supplied every guarantee that it lists
//! and this validator lacks. A peer that fails to, or is slow, is replaced by another, so no
//! listing decides how long a page takes or where it ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    MAX_CLOCK_SKEW, PeerDetails, Public, Reason,
    messages::{
        ListPosition, ListRequest, ListResponse, MAX_GUARANTEE_KEYS, MAX_LISTED_GUARANTEES,
    },
};
use coreguard_request::methods::ListGuarantees;
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::Synchronizer;
use crate::request::RequestError;

/// A listing from a peer that has synced the range counts as this many from peers that have not.
pub const SYNCED_WEIGHT: usize = 3;
/// How long a page waits for a peer before it asks another for the same.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const PEERS_PER_HEDGE: usize = 2;
/// Each batch costs one poll of a third of the validators, so it is as large as a lookup allows.
const COPY_BATCH_SIZE: usize = MAX_GUARANTEE_KEYS;
/// A peer's pages are followed until they have this many stored entries. Otherwise a page of
/// expired or excess guarantees would advance a pass by almost nothing.
const MIN_ADVANCE: usize = MAX_LISTED_GUARANTEES / 2;

pub struct Comparison<'a> {
    synchronizer: &'a Synchronizer,
    request: ListRequest,
    /// Whether guarantees past their distribution window are left to a later pass.
    skips_late: bool,
    tally: Mutex<Tally>,
    /// Lets the peers share the copying, and supply each guarantee once.
    copies: watch::Sender<BTreeMap<ListPosition, CopyState>>,
}

#[derive(PartialEq, Eq)]
enum CopyState {
    Requested,
    Supplied,
}

#[derive(Default)]
struct Tally {
    proven_count: usize,
    proven_weight: usize,
    /// The weight of each listing that has an entry which nobody has supplied.
    unproven_weights: BTreeMap<Public, usize>,
    /// The last position that all proven listings cover, unless they cover the whole request.
    last: Option<ListPosition>,
}

impl Tally {
    /// Unproven listings count against the others. If copying fails for a local reason, the peers
    /// that have nothing to supply are then not enough.
    fn has_weight(&self, required_weight: usize) -> bool {
        self.proven_weight >= required_weight + self.unproven_weights.values().sum::<usize>()
    }
}

impl<'a> Comparison<'a> {
    pub fn new(synchronizer: &'a Synchronizer, request: ListRequest, skips_late: bool) -> Self {
        Self {
            synchronizer,
            request,
            skips_late,
            tally: Mutex::default(),
            copies: watch::Sender::default(),
        }
    }

    /// Asks `peers` in order until listings of `required_weight` are proven. Returns the last
    /// position covered, or `None` for the whole request. Peers that were asked and did not finish
    /// are added to `slow_peers`.
    pub async fn run(
        &self,
        mut peers: impl Iterator<Item = PeerDetails>,
        required_weight: usize,
        slow_peers: &mut BTreeSet<Public>,
    ) -> Result<Option<ListPosition>, RequestError> {
        let mut hedge_delay = self.synchronizer.load.scale_duration(HEDGE_DELAY);
        let (mut hedge_time, mut is_overdue) = (Instant::now() + hedge_delay, false);
        let (mut running, mut is_exhausted) = (FuturesUnordered::new(), false);
        while !self.tally.lock().has_weight(required_weight) {
            let missing_weight = required_weight.saturating_sub(self.tally.lock().proven_weight);
            let target_count = match is_overdue {
                true => running.len() + PEERS_PER_HEDGE,
                false => missing_weight.div_ceil(SYNCED_WEIGHT).max(1),
            };
            let old_count = running.len();
            for peer in peers.by_ref().take(target_count.saturating_sub(old_count)) {
                slow_peers.insert(peer.id.0);
                running.push(async move { (peer.id.0, self.compare_with(&peer).await) });
            }
            is_exhausted |= running.len() == old_count && (is_overdue || running.is_empty());
            if is_exhausted && self.has_holder_of_everything(running.len()) {
                break;
            }
            let next = timeout_at(hedge_time, running.next()).await;
            is_overdue = next.is_err();
            match next {
                Ok(Some((key, Ok(true)))) => _ = slow_peers.remove(&key),
                Ok(Some((_, result))) => _ = result?,
                Ok(None) => return Err(Reason::NotSynced.into()),
                Err(_) => {
                    hedge_delay *= 2;
                    hedge_time = Instant::now() + hedge_delay;
                }
            }
        }
        Ok(self.tally.lock().last)
    }

    /// The condition for a page when no peer is left to ask, as after a restart of all nodes.
    fn has_holder_of_everything(&self, running_count: usize) -> bool {
        let (parameters, tally) = (self.synchronizer.chain.parameters(), self.tally.lock());
        let doubtful_count = tally.unproven_weights.len().max(running_count);
        tally.proven_count >= parameters.recovery_threshold()
            && doubtful_count <= usize::from(parameters.validator_count) / 3
    }

    /// Returns whether the listing of `peer` was proven. Only a local failure is an error.
    async fn compare_with(&self, peer: &PeerDetails) -> Result<bool, RequestError> {
        let (mut request, mut stored_count) = (self.request, 0);
        loop {
            let Some(ListResponse { is_synced, mut entries }) = self.list(peer, request).await
            else {
                return Ok(false);
            };
            let weight = if is_synced { SYNCED_WEIGHT } else { 1 };
            let last = entries.get(MAX_LISTED_GUARANTEES - 1).copied();
            let chain = &self.synchronizer.chain;
            let latest_slot = chain.parameters().get_slot(chain.now() + 2 * MAX_CLOCK_SKEW);
            let oldest_anchor = chain.parameters().get_oldest_retained_anchor(latest_slot);
            entries.retain(|entry| entry.anchor_slot >= oldest_anchor);
            stored_count += entries.len();

            let absent = self.select_absent(entries).await?;
            if !absent.is_empty() {
                self.tally.lock().unproven_weights.insert(peer.id.0, weight);
                if !self.copy_guarantees(peer, absent.clone()).await? {
                    return Ok(false);
                }
                stored_count -= self.select_absent(absent).await?.len();
            }
            if let Some(last) = last.filter(|_| stored_count < MIN_ADVANCE) {
                request = continue_after(request, last);
                continue;
            }
            let mut tally = self.tally.lock();
            tally.unproven_weights.remove(&peer.id.0);
            tally.proven_count += 1;
            tally.proven_weight += weight;
            tally.last = tally.last.into_iter().chain(last).min();
            return Ok(true);
        }
    }

    /// Returns `None` for a page outside its request, which could move a pass backwards or past
    /// unchecked slots.
    async fn list(&self, peer: &PeerDetails, request: ListRequest) -> Option<ListResponse> {
        let response = self.synchronizer.peers.call::<ListGuarantees>(peer, &request).await.ok()?;
        let is_requested = |entry: &ListPosition| {
            (request.first_slot..request.end_slot).contains(&entry.anchor_slot)
                && Some(*entry) > request.after
        };
        let entries = &response.entries;
        (entries.is_sorted_by(|left, right| left < right) && entries.iter().all(is_requested))
            .then_some(response)
    }

    async fn select_absent(
        &self,
        positions: Vec<ListPosition>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        if positions.is_empty() {
            return Ok(positions);
        }
        let catalog = self.synchronizer.custody.catalog.clone();
        run_blocking(Pool::Short, move || {
            let entries = catalog.summarize_all(&positions)?.into_iter().zip(positions);
            Ok(entries
                .filter_map(|(summary, position)| summary.is_none().then_some(position))
                .collect())
        })
        .await
    }

    /// Returns whether all of `absent` were supplied, by `peer` or meanwhile by another.
    async fn copy_guarantees(
        &self,
        peer: &PeerDetails,
        mut absent: Vec<ListPosition>,
    ) -> Result<bool, RequestError> {
        let Synchronizer { chain, recovery, load, .. } = self.synchronizer;
        let (mut changes, mut hedge_time) = (self.copies.subscribe(), None);
        loop {
            let is_overdue = hedge_time.is_some_and(|time| Instant::now() >= time);
            let batch: Vec<_> = {
                let copies = changes.borrow_and_update();
                absent.retain(|position| copies.get(position) != Some(&CopyState::Supplied));
                let due =
                    absent.iter().filter(|position| is_overdue || !copies.contains_key(position));
                due.copied().take(COPY_BATCH_SIZE).collect()
            };
            if absent.is_empty() {
                return Ok(true);
            }
            if batch.is_empty() {
                let time =
                    hedge_time.get_or_insert(Instant::now() + load.scale_duration(HEDGE_DELAY));
                let _ = timeout_at(*time, changes.changed()).await;
                continue;
            }

            let requested = batch.iter().map(|&position| (position, CopyState::Requested));
            self.copies.send_modify(|copies| copies.extend(requested));
            let hashes: Vec<_> = batch.iter().map(|position| position.report_hash).collect();
            let reply = recovery.copy_guarantees(peer, &hashes, TrafficClass::Background).await;
            let mut guarantees = reply.unwrap_or_default();
            let mut supplied: Vec<_> = guarantees.iter().map(ListPosition::from).collect();
            if self.skips_late {
                let slot = chain.get_current_slot();
                guarantees.retain(|found| slot < found.get_distribution_end(chain.parameters()));
            }
            match self.synchronizer.store_history(guarantees).await {
                // Other listings may need no confirmation.
                Err(RequestError(refusal)) if refusal.reason == Reason::NotSynced => {
                    supplied.clear()
                }
                result => _ = result?,
            }
            self.copies.send_modify(|copies| {
                copies.retain(|position, state| {
                    *state == CopyState::Supplied || batch.binary_search(position).is_err()
                });
                copies.extend(supplied.iter().map(|&position| (position, CopyState::Supplied)));
            });
            // A long reply is cut short, but never before its first guarantee.
            if !supplied.contains(&batch[0]) {
                return Ok(false);
            }
        }
    }
}

/// Returns the request for what follows `last` in `request`.
pub fn continue_after(request: ListRequest, last: ListPosition) -> ListRequest {
    ListRequest { first_slot: last.anchor_slot, after: Some(last), ..request }
}
