//! Anti-entropy: compares listings with random peers and fetches the guarantees that are missing.
//!
//! Each anchor slot is compared three times over. The *recent* pass sees it soon after it begins.
//! The *settled* pass sees it once it can no longer change; after an outage or on an empty disk,
//! that pass is the backfill. The *sweep* cycles slowly through the whole retention window and
//! finds what both missed, including shards whose repair a restart interrupted.

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{
    Reason, SCATTER_SLOTS, Slot, codec,
    messages::{
        ListPosition, ListRequest, ListResponse, MAX_LIST_RESPONSE_LEN, MAX_LISTED_GUARANTEES, kind,
    },
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::Rng;
use tokio::time::sleep;

use super::{Synchronizer, adoption::Listing, progress::SETTLED_END_STATE};
use crate::request::RequestError;

/// The shards of younger anchor slots are normally still being pushed.
const RECENT_AGE_SLOTS: Slot = 1;
const SETTLE_INTERVAL_SLOTS: Slot = 4;
const SAVE_INTERVAL_SLOTS: Slot = 32;
/// One page per interval sweeps a full 28-day window in about 19 days.
const SWEEP_INTERVAL_SLOTS: Slot = 8;
const MAX_DEFERRAL_SLOTS: Slot = 3;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A listing from a peer that has synced the range counts as this many from peers that have not.
const SYNCED_WEIGHT: usize = 3;

/// What a pass requires before it moves on from a page.
#[derive(Clone, Copy)]
struct PageRequirements {
    /// The total weight of the listings.
    weight: usize,
    /// Peers on one side of a partition miss the same guarantees. So a pass whose result lets this
    /// node call a guarantee unknown repeats its page until two thirds of the validators are connected.
    needs_two_thirds: bool,
}

impl PageRequirements {
    const STARTUP: Self = Self { weight: 2 * SYNCED_WEIGHT, needs_two_thirds: false };
    const RECENT: Self = Self { weight: 1, needs_two_thirds: true };
    const SETTLED: Self = Self { weight: 3 * SYNCED_WEIGHT, needs_two_thirds: true };
    const SWEEP: Self = Self { weight: 1, needs_two_thirds: false };
}

impl Synchronizer {
    pub(super) async fn follow_history(self: Arc<Self>) {
        tokio::join!(biased; self.follow_recent(), self.follow_settled(), self.sweep());
    }

    async fn follow_recent(&self) {
        let mut rng = self.chain.create_rng("recent");
        let slot = self.wait_for_agreed_slot().await;
        // Only packages in the signing window can still be signed. Older ones can wait for spare time.
        let window =
            slot.saturating_sub(self.chain.parameters().window_slots())..slot.saturating_add(1);
        self.reconcile(window, PageRequirements::STARTUP, &mut rng).await;
        self.custody.progress.set_caught_up();
        tracing::info!(slot, "synced with peers");
        let start = self.get_settled_limit(slot);
        let mut end = start;
        loop {
            let new_end = self.wait_for_agreed_slot().await.saturating_sub(RECENT_AGE_SLOTS);
            // After an interruption, one peer may have been on the same side of a partition.
            let is_resumed = new_end > end.saturating_add(2);
            let requirements =
                if is_resumed { PageRequirements::SETTLED } else { PageRequirements::RECENT };
            self.reconcile(end..new_end, requirements, &mut rng).await;
            // If the network's time went back, `end` follows it.
            end = new_end;
            self.custody.progress.set_recent(start..end);
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn follow_settled(&self) {
        let mut rng = self.chain.create_rng("settled");
        let mut saved_end = self.custody.progress.get_settled_end();
        loop {
            let slot = self.wait_for_agreed_slot().await;
            let (oldest, limit) = (
                self.chain.parameters().get_oldest_retained_anchor(slot),
                self.get_settled_limit(slot),
            );
            let start = self.custody.progress.get_settled_end().min(limit).max(oldest);
            let mut remaining = Some(build_request(start..limit.max(start)));
            while let Some(request) = remaining {
                remaining = self.reconcile_page(request, PageRequirements::SETTLED, &mut rng).await;
                let end = remaining.map_or(request.end_slot, |next| next.first_slot);
                self.custody.progress.set_settled_end(end);
                if end.abs_diff(saved_end) >= SAVE_INTERVAL_SLOTS {
                    let store = self.custody.catalog.store.clone();
                    let save =
                        move || store.files().write_state(SETTLED_END_STATE, &codec::encode(&end));
                    // A failure only makes the next start compare more slots.
                    saved_end =
                        run_blocking(Pool::Background, save).await.map_or(saved_end, |()| end);
                }
            }
            sleep(self.chain.parameters().slot_duration() * SETTLE_INTERVAL_SLOTS).await;
        }
    }

    async fn sweep(&self) {
        let mut rng = self.chain.create_rng("sweep");
        let mut remaining = None;
        loop {
            let oldest = self
                .chain
                .parameters()
                .get_oldest_retained_anchor(self.wait_for_agreed_slot().await);
            let request = remaining.unwrap_or(build_request(
                oldest..self.custody.progress.get_settled_end().max(oldest),
            ));
            remaining = self.reconcile_page(request, PageRequirements::SWEEP, &mut rng).await;
            let interval = self.chain.parameters().slot_duration() * SWEEP_INTERVAL_SLOTS;
            sleep(interval.mul_f64(rng.random_range(0.5..1.5))).await;
        }
    }

    async fn wait_for_agreed_slot(&self) -> Slot {
        self.chain.parameters().get_slot(self.chain.agreement.wait_for_agreed_time().await)
    }

    /// Returns the first anchor slot that can still gain guarantees or shards in `slot`.
    fn get_settled_limit(&self, slot: Slot) -> Slot {
        slot.saturating_sub(self.chain.parameters().window_slots() + SCATTER_SLOTS + 1)
    }

    async fn reconcile(
        &self,
        anchors: Range<Slot>,
        requirements: PageRequirements,
        rng: &mut impl Rng,
    ) {
        let mut remaining = Some(build_request(anchors));
        while let Some(request) = remaining {
            remaining = self.reconcile_page(request, requirements, rng).await;
        }
    }

    /// Reconciles the first page of `request`, and returns the request for the rest.
    async fn reconcile_page(
        &self,
        request: ListRequest,
        requirements: PageRequirements,
        rng: &mut impl Rng,
    ) -> Option<ListRequest> {
        if request.first_slot >= request.end_slot {
            return None;
        }
        // A node signs nothing until its first pass has ended, so that one is not deferred.
        if self.custody.progress.is_caught_up() {
            self.load.defer(self.chain.parameters().slot_duration() * MAX_DEFERRAL_SLOTS).await;
        }
        let mut retry_delay = RETRY_DELAY;
        loop {
            match self.try_reconcile_page(request, requirements, rng).await {
                Ok(last) => {
                    return last.map(|last| ListRequest {
                        first_slot: last.anchor_slot,
                        after: Some(last),
                        ..request
                    });
                }
                Err(error) => tracing::debug!(%error, ?request, "cannot compare listings"),
            }
            sleep(retry_delay).await;
            retry_delay = self.chain.parameters().slot_duration().min(retry_delay * 2);
        }
    }

    /// Returns the last position covered, or `None` if the page covers all of `request`.
    async fn try_reconcile_page(
        &self,
        request: ListRequest,
        requirements: PageRequirements,
        rng: &mut impl Rng,
    ) -> Result<Option<ListPosition>, RequestError> {
        let was_connected = self.peers.is_connected_to_two_thirds();
        let mut remote_pages = self.list_peers(request, requirements.weight, rng).await?;
        let catalog = self.custody.catalog.clone();
        let local_entries = run_blocking(Pool::Short, move || catalog.list(request)).await?;
        let local_page: Vec<ListPosition> =
            local_entries.iter().map(|&(position, _)| position).collect();
        let last = (remote_pages.iter().map(|(_, page)| page).chain([&local_page]))
            .filter_map(|page| page.get(MAX_LISTED_GUARANTEES - 1).copied())
            .min();
        for (_, page) in &mut remote_pages {
            page.retain(|position| {
                last.is_none_or(|last| *position <= last)
                    && local_page.binary_search(position).is_err()
            });
        }
        self.fetch_listed_guarantees(&remote_pages).await?;
        self.repairs.extend(
            local_entries
                .into_iter()
                .filter(|&(_, has_shard)| !has_shard)
                .map(|(position, _)| position),
        );
        if requirements.needs_two_thirds
            && !(was_connected && self.peers.is_connected_to_two_thirds())
        {
            return Err(Reason::NotSynced.into());
        }
        Ok(last)
    }

    /// Returns pages from enough peers, or from all that answer if there are few.
    async fn list_peers(
        &self,
        request: ListRequest,
        mut missing_weight: usize,
        rng: &mut impl Rng,
    ) -> Result<Vec<Listing>, Reason> {
        let query = |peer| async move {
            let message = Some(codec::encode(&request));
            let response: ListResponse = self
                .peers
                .query(&peer, kind::LIST_GUARANTEES, message, MAX_LIST_RESPONSE_LEN)
                .await
                .ok()?;
            is_valid_page(&request, &response.entries).then_some((peer, response))
        };
        let (mut peers, mut queries) = (self.peers.sample(rng), FuturesUnordered::new());
        let mut pages = Vec::new();
        while missing_weight > 0 {
            let query_count = missing_weight.div_ceil(SYNCED_WEIGHT).saturating_sub(queries.len());
            queries.extend(peers.by_ref().take(query_count).map(query));
            match queries.next().await {
                Some(Some((peer, ListResponse { is_synced, entries }))) => {
                    missing_weight =
                        missing_weight.saturating_sub(if is_synced { SYNCED_WEIGHT } else { 1 });
                    pages.push((peer, entries));
                }
                Some(None) => {}
                // After a restart of all nodes, none has synced.
                None if pages.len() >= self.chain.parameters().recovery_threshold() => break,
                None => return Err(Reason::NotSynced),
            }
        }
        Ok(pages)
    }
}

fn build_request(anchors: Range<Slot>) -> ListRequest {
    ListRequest { first_slot: anchors.start, end_slot: anchors.end, core: None, after: None }
}

/// A page outside its request could move a pass backwards or past unchecked slots.
fn is_valid_page(request: &ListRequest, entries: &[ListPosition]) -> bool {
    let anchors = request.first_slot..request.end_slot;
    entries.is_sorted_by(|left, right| left < right)
        && entries
            .iter()
            .all(|entry| anchors.contains(&entry.anchor_slot) && Some(*entry) > request.after)
}
