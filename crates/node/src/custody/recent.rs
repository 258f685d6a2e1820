//! Copies the guarantees that a lost push or an interruption missed, before their slots are closed.
//!
//! It asks a few random peers, so it is cheap and nothing final depends on it.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    DISTRIBUTION_SLOTS, PeerDetails, Reason, Slot,
    messages::{ListPosition, ListRequest, ListResponse, MAX_LISTED_GUARANTEES, SealScope},
};
use coreguard_request::{Decision, Fanout, methods::ListGuarantees};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::{sleep, timeout};

use super::{Origin, Synchronizer, admission::COPY_BATCH_SIZE};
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
/// The seals that show whether an interruption has missed anything. If all validators ran a round
/// after a common start, 1,023 of them would open 700,000 streams.
const GAP_SAMPLE_SIZE: usize = 48;
/// The unsettled slots of 1,023 validators fill two pages.
const MAX_PAGE_COUNT: usize = 8;

/// A peer's listing, of which every absent guarantee that may still be pushed has been copied.
struct Listing {
    is_synced: bool,
    /// Whether it has older guarantees that are absent, which only a round can admit.
    has_late_entries: bool,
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
        let mut recent = 0..0;
        loop {
            recent = self.retry(|| self.extend_recent(recent.clone())).await;
            self.wait_for_inventory().await;
            progress.set_recent(recent.clone());
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    /// Returns the slots that have been compared without a gap, which so far were `recent`.
    async fn extend_recent(&self, mut recent: Range<Slot>) -> Result<Range<Slot>, RequestError> {
        let slot = self.wait_for_agreed_slot().await;
        let (settled_limit, end) =
            (self.get_settled_limit(slot), slot.saturating_sub(self.get_recent_age()));
        // Peers on the small side of a partition miss the same guarantees.
        let check_connections =
            || self.peers.is_connected_to_two_thirds().then_some(()).ok_or(Reason::NotSynced);
        check_connections()?;
        if !(settled_limit..=slot).contains(&recent.end) {
            let gap = self.get_first_open_anchor().min(settled_limit)..settled_limit;
            let scope = SealScope::new(self.chain.parameters(), gap.clone(), [].into());
            let is_sample_cheaper = GAP_SAMPLE_SIZE < self.chain.parameters().quorum();
            // Otherwise `history` closes the gap at once.
            let is_complete = gap.is_empty()
                || is_sample_cheaper
                    && scope.anchor_slots == gap
                    && !self.find_difference(gap.clone(), GAP_SAMPLE_SIZE).await?;
            recent = if is_complete { gap } else { settled_limit..settled_limit };
        }
        let has_late_entries = recent.end < end && self.compare_listings(recent.end..end).await?;
        check_connections()?;
        // Further slots may have become late during the comparison.
        let late_end =
            end.min(slot.max(self.chain.get_current_slot()).saturating_sub(DISTRIBUTION_SLOTS));
        if has_late_entries {
            // After a short outage, one round also closes the settled slots.
            let open_start = self.get_first_open_anchor().min(recent.end);
            let scope = SealScope::new(self.chain.parameters(), open_start..late_end, [].into());
            let mut start =
                if scope.anchor_slots.end == late_end { open_start } else { recent.end };
            while start < late_end {
                let answered_end = self.run_round(start..late_end).await?;
                start = Some(answered_end).filter(|&end| end > start).ok_or(Reason::NotSynced)?;
            }
        }
        Ok(recent.start..end.max(recent.end))
    }

    /// Under load, pushes take longer. Copying their guarantees meanwhile would verify and store each
    /// twice, on every validator.
    fn get_recent_age(&self) -> Slot {
        let extra_slots = self.load.get_queueing_delay().div_duration_f64(BACKLOG_DELAY) as Slot;
        MAX_RECENT_AGE_SLOTS.min(RECENT_AGE_SLOTS + extra_slots)
    }

    /// Returns whether a listing has late entries.
    async fn compare_listings(&self, anchors: Range<Slot>) -> Result<bool, RequestError> {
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
        let (mut count, mut synced_count, mut has_late_entries) = (0, 0, false);
        let mut outcome = Err(Reason::NotSynced.into());
        let add_listing = |listing: Result<Option<Listing>, RequestError>| {
            match listing {
                Ok(None) => return Decision::Continue,
                Ok(Some(listing)) => {
                    count += 1;
                    synced_count += usize::from(listing.is_synced);
                    has_late_entries |= listing.has_late_entries;
                    if synced_count < SYNCED_LISTER_COUNT && count < max_count {
                        return Decision::Continue;
                    }
                    outcome = Ok(has_late_entries);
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
        let Some(ListResponse { is_synced, entries }) = self.list_pages(&peer, anchors).await
        else {
            return Ok(None);
        };
        // Peers list the same guarantees, so the later ones usually find them stored.
        let _turn = timeout(self.load.scale_duration(COPY_HEDGE_DELAY), copy_turn.lock()).await;
        let first_live_anchor = self.chain.get_current_slot().saturating_sub(DISTRIBUTION_SLOTS);
        let (mut live, late): (BTreeSet<_>, BTreeSet<_>) = (self.select_absent(entries).await?)
            .into_iter()
            .partition(|position| position.anchor_slot >= first_live_anchor);
        let mut unstored = live.clone();
        while let Some(&first) = live.first() {
            let hashes =
                Vec::from_iter(live.iter().take(COPY_BATCH_SIZE).map(|entry| entry.report_hash));
            let reply = self.recovery.copy_guarantees(&peer, &hashes, TrafficClass::Background);
            let mut guarantees = reply.await.unwrap_or_default();
            guarantees.retain(|guarantee| live.remove(&guarantee.into()));
            for position in self.store_guarantees(Origin::Live, guarantees).await? {
                unstored.remove(&position);
            }
            // A long reply is cut short, but never before its first guarantee.
            if live.contains(&first) {
                return Ok(None);
            }
        }
        // Ingest refuses a guarantee that has become late during the copy.
        let first_live_anchor = self.chain.get_current_slot().saturating_sub(DISTRIBUTION_SLOTS);
        let has_late_entries = !late.is_empty()
            || unstored.first().is_some_and(|first| first.anchor_slot < first_live_anchor);
        Ok(Some(Listing { is_synced, has_late_entries }))
    }

    async fn list_pages(&self, peer: &PeerDetails, anchors: Range<Slot>) -> Option<ListResponse> {
        let mut listing = ListResponse { is_synced: true, entries: Vec::new() };
        for _ in 0..MAX_PAGE_COUNT {
            let (first_slot, end_slot, after) =
                (anchors.start, anchors.end, listing.entries.last().copied());
            let request = ListRequest { first_slot, end_slot, core: None, after };
            let page = self.peers.call::<ListGuarantees>(peer, &request).await.ok()?;
            listing.is_synced &= page.is_synced;
            listing.entries.extend(&page.entries);
            if page.entries.len() < MAX_LISTED_GUARANTEES {
                break;
            }
        }
        let is_requested = |entry: &ListPosition| anchors.contains(&entry.anchor_slot);
        (listing.entries.is_sorted() && listing.entries.iter().all(is_requested)).then_some(listing)
    }

    async fn select_absent(
        &self,
        mut positions: Vec<ListPosition>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        // Without an index all count as absent, which costs only a duplicate.
        if positions.is_empty() || !self.custody.catalog.is_indexed() {
            return Ok(positions);
        }
        let catalog = self.custody.catalog.clone();
        run_blocking(Pool::Short, move || {
            let mut summaries = catalog.summarize_all(&positions)?.into_iter();
            positions.retain(|_| summaries.next().flatten().is_none());
            Ok(positions)
        })
        .await
    }
}
