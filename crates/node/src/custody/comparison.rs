//! Compares one page of the listing with those of several peers, and copies what is absent.
//!
//! A listing is only a claim. It counts once its peer has supplied every guarantee that it lists
//! and this validator lacks. A peer that fails to, or is slow, is replaced by another, so no
//! listing decides how long a page takes or where it ends.
//!
//! A poll costs hundreds of requests, so the page's late guarantees are confirmed together.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Hash, MAX_CLOCK_SKEW, PeerDetails, Public, Reason, VerifiedGuarantee,
    codec::Encode,
    messages::{ListPosition, ListRequest, ListResponse, MAX_LISTED_GUARANTEES, hash_positions},
};
use coreguard_request::methods::{CompareListing, ListGuarantees};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{Origin, Synchronizer};
use crate::{limits::Urgency, request::RequestError, timing::PAGE_HEDGE_DELAY};

/// A listing from a peer that has synced the range counts as this many from peers that have not.
pub const SYNCED_WEIGHT: usize = 3;
const PEERS_PER_HEDGE: usize = 2;
/// Small enough that a busy peer answers within the request's timeout.
const COPY_BATCH_SIZE: usize = 256;
/// Copying this many guarantees takes about as much CPU time as one small request.
const GUARANTEES_PER_REQUEST: usize = 16;
/// One peer's share of the unconfirmed guarantees in memory. An ordinary page has 2.5 MB.
const MAX_LATE_BYTES: usize = 4 << 20;
/// A peer's pages are followed until they have this many stored entries. Otherwise a page of
/// expired or excess guarantees would advance a pass by almost nothing.
const MIN_ADVANCE: usize = MAX_LISTED_GUARANTEES / 2;

pub struct Comparison<'a> {
    synchronizer: &'a Synchronizer,
    request: ListRequest,
    /// Whether copies are paced as background work.
    is_backfill: bool,
    /// This validator's own page, if peers are first asked whether theirs is the same.
    own_page: Option<PageSummary>,
    tally: Mutex<Tally>,
    /// Lets the peers share the copying, and supply each guarantee once.
    copies: watch::Sender<BTreeMap<ListPosition, CopyState>>,
    /// The supplied guarantees that await their confirmation.
    late: Mutex<Vec<VerifiedGuarantee>>,
    /// Held during a confirmation.
    poll_turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
struct PageSummary {
    digest: Hash,
    /// The last entry of a full page.
    last: Option<ListPosition>,
}

#[derive(PartialEq, Eq)]
enum CopyState {
    /// No other peer is asked for it until this time.
    Requested(Instant),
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
    fn add_proven(&mut self, peer: &PeerDetails, is_synced: bool, last: Option<ListPosition>) {
        self.unproven_weights.remove(&peer.id.0);
        self.proven_count += 1;
        self.proven_weight += get_weight(is_synced);
        self.last = self.last.into_iter().chain(last).min();
    }

    /// Unproven listings count against the others. If copying fails for a local reason, the peers
    /// that have nothing to supply are then not enough.
    fn has_weight(&self, required_weight: usize) -> bool {
        self.proven_weight >= required_weight + self.unproven_weights.values().sum::<usize>()
    }
}

impl<'a> Comparison<'a> {
    pub fn new(synchronizer: &'a Synchronizer, request: ListRequest, is_backfill: bool) -> Self {
        Self {
            synchronizer,
            request,
            is_backfill,
            own_page: None,
            tally: Mutex::default(),
            copies: watch::Sender::default(),
            late: Mutex::default(),
            poll_turn: tokio::sync::Mutex::default(),
        }
    }

    /// Lets a peer whose page equals this validator's say so, instead of sending it (CE 252).
    pub async fn enable_digests(&mut self) -> Result<(), RequestError> {
        let (catalog, request) = (self.synchronizer.custody.catalog.clone(), self.request);
        let summarize = move || {
            catalog.list(request).map(|entries| PageSummary {
                digest: hash_positions(&entries),
                last: entries.get(MAX_LISTED_GUARANTEES - 1).copied(),
            })
        };
        self.own_page = Some(run_blocking(Pool::Short, summarize).await?);
        Ok(())
    }

    /// Stores those of the late guarantees so far that enough validators hold. It must follow `run`.
    pub async fn confirm_late(&self) -> Result<(), RequestError> {
        let _turn = self.poll_turn.lock().await;
        // They stay in `late` meanwhile, because `run` may drop this future.
        let late = self.late.lock().clone();
        let late_count = late.len();
        if late_count > 0 {
            self.synchronizer.store_confirmed(late).await?;
            self.late.lock().drain(..late_count);
        }
        Ok(())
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
        let load = &self.synchronizer.load;
        let mut hedge_delay = load.scale_duration(PAGE_HEDGE_DELAY);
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
            is_overdue = next.is_err() && load.try_retry(PEERS_PER_HEDGE, Urgency::Critical);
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
        // R can be a third or less, and so suffices only while few validators are up.
        let required_count = match self.synchronizer.peers.is_connected_to_two_thirds() {
            true => parameters.confirmation_threshold(),
            false => parameters.recovery_threshold(),
        };
        tally.proven_count >= required_count
            && doubtful_count <= usize::from(parameters.validator_count) / 3
    }

    /// Returns whether the listing of `peer` was proven. Only a local failure is an error.
    async fn compare_with(&self, peer: &PeerDetails) -> Result<bool, RequestError> {
        if let Some(PageSummary { digest, last }) = self.own_page
            && let Ok(Some(is_synced)) =
                self.synchronizer.peers.call::<CompareListing>(peer, &(self.request, digest)).await
        {
            self.tally.lock().add_proven(peer, is_synced, last);
            return Ok(true);
        }
        let (mut request, mut stored_count, mut late_bytes) = (self.request, 0, 0);
        loop {
            let Some(ListResponse { is_synced, mut entries }) = self.list(peer, request).await
            else {
                return Ok(false);
            };

            let last = entries.get(MAX_LISTED_GUARANTEES - 1).copied();
            let chain = &self.synchronizer.chain;
            let latest_slot = chain.parameters().get_slot(chain.now() + 2 * MAX_CLOCK_SKEW);
            let oldest_anchor = chain.parameters().get_oldest_retained_anchor(latest_slot);
            entries.retain(|entry| entry.anchor_slot >= oldest_anchor);
            stored_count += entries.len();

            let absent = self.select_absent(entries).await?;
            if !absent.is_empty() {
                self.tally.lock().unproven_weights.insert(peer.id.0, get_weight(is_synced));
                if !self.copy_guarantees(peer, absent.clone(), &mut late_bytes).await? {
                    return Ok(false);
                }
                if last.is_some() && stored_count - absent.len() < MIN_ADVANCE {
                    self.confirm_late().await?;
                    stored_count -= self.select_absent(absent).await?.len();
                }
            }
            if let Some(last) = last.filter(|_| stored_count < MIN_ADVANCE) {
                request = continue_after(request, last);
                continue;
            }
            self.tally.lock().add_proven(peer, is_synced, last);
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
        late_bytes: &mut usize,
    ) -> Result<bool, RequestError> {
        let recovery = &self.synchronizer.recovery;

        loop {
            if *late_bytes > MAX_LATE_BYTES {
                self.confirm_late().await?;
                *late_bytes = 0;
            }
            let Some(batch) = self.claim_batch(&mut absent).await else {
                return Ok(true);
            };
            let hashes: Vec<_> = batch.iter().map(|position| position.report_hash).collect();
            let reply = recovery.copy_guarantees(peer, &hashes, TrafficClass::Background).await;
            let guarantees = reply.unwrap_or_default();
            let supplied: Vec<_> = guarantees.iter().map(ListPosition::from).collect();
            let (_, late) = self.synchronizer.store_guarantees(Origin::Live, guarantees).await?;
            *late_bytes += late.iter().map(|late| late.guarantee().encoded_size()).sum::<usize>();
            self.late.lock().extend(late);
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

    /// Waits for entries of `absent` that no other peer is about to supply. Returns `None` once all
    /// are supplied.
    async fn claim_batch(&self, absent: &mut Vec<ListPosition>) -> Option<Vec<ListPosition>> {
        let (load, mut changes) = (&self.synchronizer.load, self.copies.subscribe());
        let mut needs_turn = self.is_backfill;
        loop {
            let (now, mut batch) = (Instant::now(), Vec::new());
            let hedge_time = now + load.scale_duration(PAGE_HEDGE_DELAY);
            let mut wake_time = hedge_time;
            {
                let copies = changes.borrow_and_update();
                absent.retain(|position| copies.get(position) != Some(&CopyState::Supplied));
                for &position in absent.iter() {
                    match copies.get(&position) {
                        Some(&CopyState::Requested(end)) if end > now => {
                            wake_time = wake_time.min(end)
                        }
                        _ if batch.len() < COPY_BATCH_SIZE => batch.push(position),
                        _ => break,
                    }
                }
            }
            if absent.is_empty() {
                return None;
            } else if batch.is_empty() {
                let _ = timeout_at(wake_time, changes.changed()).await;
            } else if std::mem::take(&mut needs_turn) {
                load.pace_background(batch.len().div_ceil(GUARANTEES_PER_REQUEST)).await;
            } else {
                let claims =
                    batch.iter().map(|&position| (position, CopyState::Requested(hedge_time)));
                self.copies.send_modify(|copies| copies.extend(claims));
                return Some(batch);
            }
        }
    }
}

fn get_weight(is_synced: bool) -> usize {
    if is_synced { SYNCED_WEIGHT } else { 1 }
}

/// Returns the request for what follows `last` in `request`.
pub fn continue_after(request: ListRequest, last: ListPosition) -> ListRequest {
    ListRequest { first_slot: last.anchor_slot, after: Some(last), ..request }
}
