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

use super::{Synchronizer, adoption::Pacing, listings::ListedCopies};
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
/// With a third faulty, this many listers precede `MAX_LISTER_COUNT` correct ones once in 18 million.
const MAX_OPEN_LISTER_COUNT: usize = 24;
/// Bounds the entries in memory. One slot of 1,023 validators fills four pages at the default budget.
const MAX_PAGE_COUNT: usize = 8;

impl Synchronizer {
    pub(super) async fn follow_recent(self: Arc<Self>) {
        let (progress, slot) = (&self.custody.progress, self.wait_for_agreed_slot().await);
        // `Signer` signs no anchor before `first_slot`, so older history can wait for spare time.
        let first_slot = slot.saturating_sub(RECENT_AGE_SLOTS);
        // This comparison does not yield to load, because a validator that is syncing adds to the load.
        self.retry(|| self.compare_listings(first_slot..Slot::MAX, Pacing::Immediate)).await;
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
        let late_end = if anchors.is_empty() {
            0
        } else {
            self.compare_listings(anchors, Pacing::Background).await?
        };
        check_connections()?;
        Ok(recent.start.max(late_end)..end.max(recent.end).max(late_end))
    }

    /// Under load, pushes take longer. Copying their guarantees meanwhile would verify and store each
    /// twice, on every validator.
    pub(super) fn get_recent_age(&self) -> Slot {
        let extra_slots = self.load.get_queueing_delay().div_duration_f64(BACKLOG_DELAY) as Slot;
        MAX_RECENT_AGE_SLOTS.min(RECENT_AGE_SLOTS + extra_slots)
    }

    /// Copies the absent guarantees of `anchors` that may still be pushed. Returns the end of the slots
    /// in which peers have guarantees that are absent and can no longer be pushed.
    async fn compare_listings(
        &self,
        anchors: Range<Slot>,
        pacing: Pacing,
    ) -> Result<Slot, RequestError> {
        let (copies, mut rng) = (&ListedCopies::new(pacing), self.chain.create_rng("recent"));
        let comparisons = self.peers.sample(&mut rng).enumerate().map(|(index, peer)| {
            let anchors = anchors.clone();
            async move {
                // Under load every listing is late, and their number would double at each interval.
                if pacing == Pacing::Background && index >= SYNCED_LISTER_COUNT {
                    self.load.pace_poll(1).await;
                }
                self.compare_listing(peer, anchors, copies).await
            }
        });
        let listings = Fanout::new(comparisons, SYNCED_LISTER_COUNT)
            .widen_every(self.load.scale_duration(COPY_HEDGE_DELAY))
            .limit_width(MAX_OPEN_LISTER_COUNT);
        let max_count = MAX_LISTER_COUNT.min(self.chain.parameters().recovery_threshold());
        let (mut count, mut synced_count) = (0, 0);
        let mut outcome = Err(Reason::NotSynced.into());
        let add_listing = |listing: Result<Option<bool>, RequestError>| {
            match listing {
                Ok(None) => return Decision::Continue,
                Ok(Some(is_synced)) => {
                    count += 1;
                    synced_count += usize::from(is_synced);
                    if synced_count < SYNCED_LISTER_COUNT && count < max_count {
                        return Decision::Continue;
                    }
                    outcome = Ok(());
                }
                Err(error) => outcome = Err(error),
            }
            Decision::Stop
        };
        listings.run(add_listing).await;
        outcome?;
        // Ingest refuses a guarantee that has become late during the copy.
        let first_live_anchor = self.chain.get_current_slot().saturating_sub(DISTRIBUTION_SLOTS);
        let refused_slots = copies.list_refused().into_iter().map(|entry| entry.anchor_slot);
        Ok(refused_slots.filter(|&slot| slot < first_live_anchor).max().map_or(0, |slot| slot + 1))
    }

    /// Returns whether `peer` is synced, or `None` if it fails to supply what it lists. Only a local
    /// failure is an error.
    async fn compare_listing(
        &self,
        peer: PeerDetails,
        anchors: Range<Slot>,
        copies: &ListedCopies,
    ) -> Result<Option<bool>, RequestError> {
        let (mut is_synced, mut after) = (true, None);
        loop {
            let Some((pages, next)) = self.list_pages(&peer, anchors.clone(), after).await else {
                return Ok(None);
            };
            if !self.copy_listed(&peer, pages.entries, copies).await? {
                return Ok(None);
            }
            is_synced &= pages.is_synced;
            if next.is_none() {
                return Ok(Some(is_synced));
            }
            after = next;
        }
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
