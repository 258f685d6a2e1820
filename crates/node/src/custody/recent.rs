//! Copies the guarantees that a lost push or an interruption missed, while they may still be pushed.
//!
//! It asks a few random peers, so it is cheap and nothing final depends on it.

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{
    DISTRIBUTION_SLOTS, PeerDetails, Reason, Slot,
    messages::{ListPosition, ListRequest, ListResponse, MAX_LISTED_GUARANTEES},
};
use coreguard_request::{Decision, Fanout, methods::ListGuarantees};
use coreguard_runtime::sleep_approximately;
use tokio::time::timeout;

use super::{Origin, Synchronizer, adoption::COPY_BATCH_SIZE};
use crate::{
    request::RequestError,
    timing::{BACKLOG_DELAY, COPY_HEDGE_DELAY},
};

/// The shards of younger anchor slots are normally still being pushed.
const RECENT_AGE_SLOTS: Slot = 1;
/// The same under load. It is well below the lag at which a validator counts as unsynced.
const MAX_RECENT_AGE_SLOTS: Slot = 3;
/// The listings of synced peers that one comparison needs.
const SYNCED_LISTER_COUNT: usize = 2;
/// The listings that suffice otherwise, as after a restart of all validators.
const MAX_LISTER_COUNT: usize = 6;
/// Bounds the entries in memory. One slot of 1,023 validators fills four pages at the default budget.
const MAX_PAGE_COUNT: usize = 8;

/// A peer's listing, of which every absent guarantee that may still be pushed has been copied.
struct Listing {
    is_synced: bool,
    /// The end of the slots in which it has guarantees that are absent and can no longer be pushed.
    late_end: Slot,
}

impl Synchronizer {
    pub(super) async fn follow_recent(self: Arc<Self>) {
        let (progress, slot) = (&self.custody.progress, self.wait_for_agreed_slot().await);
        // `Signer` signs no anchor before `first_slot`, so older history can wait for spare time.
        let first_slot = slot.saturating_sub(RECENT_AGE_SLOTS);
        self.retry(|| self.compare_listings(first_slot..Slot::MAX)).await;
        progress.set_caught_up();
        tracing::info!(slot, "synced with peers");
        self.wait_for_index().await;
        let mut recent = None;
        loop {
            let slots = self.retry(|| self.extend_recent(recent.clone())).await;
            self.wait_for_inventory().await;
            progress.set_recent(recent.insert(slots).clone());
            sleep_approximately(self.chain.parameters().slot_duration()).await;
        }
    }

    /// Returns the slots that have been compared without a gap, which so far were `recent`.
    async fn extend_recent(
        &self,
        recent: Option<Range<Slot>>,
    ) -> Result<Range<Slot>, RequestError> {
        let slot = self.wait_for_agreed_slot().await;
        let (first_live_anchor, end) =
            (slot.saturating_sub(DISTRIBUTION_SLOTS), slot.saturating_sub(self.get_recent_age()));
        // Peers on the small side of a partition miss the same guarantees.
        let check_connections =
            || self.peers.is_connected_to_two_thirds().then_some(()).ok_or(Reason::NotSynced);
        check_connections()?;
        // After an interruption the youngest slots have missed pushes too, and are about to count as synced.
        let (recent, anchors) = match recent {
            Some(recent) if (first_live_anchor..=slot).contains(&recent.end) => {
                (recent.clone(), recent.end..end)
            }
            _ => (first_live_anchor..first_live_anchor, first_live_anchor..Slot::MAX),
        };
        let late_end = if anchors.is_empty() { 0 } else { self.compare_listings(anchors).await? };
        check_connections()?;
        Ok(recent.start.max(late_end)..end.max(recent.end).max(late_end))
    }

    /// Under load, pushes take longer. Copying their guarantees meanwhile would verify and store each
    /// twice, on every validator.
    pub(super) fn get_recent_age(&self) -> Slot {
        let extra_slots = self.load.get_queueing_delay().div_duration_f64(BACKLOG_DELAY) as Slot;
        MAX_RECENT_AGE_SLOTS.min(RECENT_AGE_SLOTS + extra_slots)
    }

    /// Returns the highest [`Listing::late_end`].
    async fn compare_listings(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let (copy_turn, mut rng) =
            (&tokio::sync::Mutex::default(), self.chain.create_rng("recent"));
        let comparisons = self.peers.sample(&mut rng).enumerate().map(|(index, peer)| {
            let anchors = anchors.clone();
            async move {
                // Under load every listing is late, and their number would double at each interval.
                self.load.pace_background(usize::from(index >= SYNCED_LISTER_COUNT)).await;
                self.compare_listing(peer, anchors, copy_turn).await
            }
        });
        let listings = Fanout::new(comparisons, SYNCED_LISTER_COUNT)
            .widen_every(self.load.scale_duration(COPY_HEDGE_DELAY));
        let max_count = MAX_LISTER_COUNT.min(self.chain.parameters().recovery_threshold());
        let (mut count, mut synced_count, mut late_end) = (0, 0, 0);
        let mut outcome = Err(Reason::NotSynced.into());
        let add_listing = |listing: Result<Option<Listing>, RequestError>| {
            match listing {
                Ok(None) => return Decision::Continue,
                Ok(Some(listing)) => {
                    count += 1;
                    synced_count += usize::from(listing.is_synced);
                    late_end = late_end.max(listing.late_end);
                    if synced_count < SYNCED_LISTER_COUNT && count < max_count {
                        return Decision::Continue;
                    }
                    outcome = Ok(late_end);
                }
                Err(error) => outcome = Err(error),
            }
            Decision::Stop
        };
        listings.run(add_listing).await;
        outcome
    }

    /// Returns `None` if `peer` fails to supply what it lists. Only a local failure is an error.
    async fn compare_listing(
        &self,
        peer: PeerDetails,
        anchors: Range<Slot>,
        copy_turn: &tokio::sync::Mutex<()>,
    ) -> Result<Option<Listing>, RequestError> {
        let (mut listing, mut after) = (Listing { is_synced: true, late_end: 0 }, None);
        loop {
            let Some((pages, next)) = self.list_pages(&peer, anchors.clone(), after).await else {
                return Ok(None);
            };
            let Some(late_end) = self.copy_listed(&peer, pages.entries, copy_turn).await? else {
                return Ok(None);
            };
            listing.is_synced &= pages.is_synced;
            listing.late_end = listing.late_end.max(late_end);
            if next.is_none() {
                return Ok(Some(listing));
            }
            after = next;
        }
    }

    /// Returns the [`Listing::late_end`] of `entries`, or `None` if `peer` fails to supply them.
    async fn copy_listed(
        &self,
        peer: &PeerDetails,
        entries: Vec<ListPosition>,
        copy_turn: &tokio::sync::Mutex<()>,
    ) -> Result<Option<Slot>, RequestError> {
        // Peers list the same guarantees, so the later ones usually find them stored.
        let _turn = timeout(self.load.scale_duration(COPY_HEDGE_DELAY), copy_turn.lock()).await;
        let mut absent = self.select_absent(entries.into_iter().collect()).await?;
        for batch in Vec::from_iter(absent.clone()).chunks(COPY_BATCH_SIZE) {
            let guarantees = self.copy_guarantees(vec![peer.clone()], batch).await;
            let is_supplied = guarantees.len() == batch.len();
            for position in self.store_guarantees(Origin::Live, guarantees).await? {
                absent.remove(&position);
            }
            if !is_supplied {
                return Ok(None);
            }
        }
        // Ingest refuses a guarantee that has become late during the copy.
        let first_live_anchor = self.chain.get_current_slot().saturating_sub(DISTRIBUTION_SLOTS);
        let last_late = absent.range(..ListPosition::from_slot(first_live_anchor)).next_back();
        Ok(Some(last_late.map_or(0, |last| last.anchor_slot + 1)))
    }

    /// Returns the first pages that `peer` lists of `anchors` after `after`. If it may have further ones,
    /// it also returns their last entry.
    pub(super) async fn list_pages(
        &self,
        peer: &PeerDetails,
        anchors: Range<Slot>,
        after: Option<ListPosition>,
    ) -> Option<(ListResponse, Option<ListPosition>)> {
        let (mut listing, mut next) =
            (ListResponse { is_synced: true, entries: Vec::new() }, after);
        for _ in 0..MAX_PAGE_COUNT {
            let (first_slot, end_slot) = (anchors.start, anchors.end);
            let request = ListRequest { first_slot, end_slot, core: None, after: next };
            let page = self.peers.call::<ListGuarantees>(peer, &request).await.ok()?;
            listing.is_synced &= page.is_synced;
            listing.entries.extend(&page.entries);
            next = page.entries.get(MAX_LISTED_GUARANTEES - 1).copied();
            if next.is_none() {
                break;
            }
        }
        let is_requested =
            |&entry: &ListPosition| anchors.contains(&entry.anchor_slot) && Some(entry) > after;
        (listing.entries.is_sorted() && listing.entries.iter().all(is_requested))
            .then_some((listing, next))
    }
}
