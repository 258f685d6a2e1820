//! Finds the reports of open slots that this validator has missed, so that repair never waits for the
//! ledger. It runs once after each interruption, and regularly during a halt or a backlog.

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{
    ChainView, DISTRIBUTION_SLOTS, PeerDetails, Reason, Slot, messages::MAX_REQUESTED_POSITIONS,
};
use coreguard_request::Fanout;
use coreguard_runtime::sleep_approximately;
use futures::FutureExt;
use tokio::time::{Instant, timeout};

use super::{Synchronizer, adoption::Pacing, listings::ListedCopies};
use crate::{
    request::RequestError,
    timing::{COPY_HEDGE_DELAY, REPAIR_TIMEOUT},
};

/// Any two thirds include a correct holder of a receipt's package. A sample of this size lacks one
/// with a probability of 4 in a billion.
const MAX_LISTER_COUNT: usize = 48;
/// The first listers supply the absent guarantees, which the later ones then need not.
const CONCURRENT_LISTER_COUNT: usize = 4;
/// Faulty listers can stay open, and about half as many as correct ones are asked.
const MAX_OPEN_LISTER_COUNT: usize = 2 * MAX_LISTER_COUNT;
/// After an interruption, a running ledger supplies its head and events within this many slots.
const LEDGER_WAIT_SLOTS: u32 = 2;

impl Synchronizer {
    pub(super) async fn follow_open_slots(self: Arc<Self>) {
        let (progress, parameters) = (&self.custody.progress, self.chain.parameters());
        let is_ledger_current = || self.read_head().is_some_and(|head| head.current_slot.is_some());
        let (mut listed_end, mut due_time, mut gap_time) = (0, Instant::now(), None);
        let start_slot = self.wait_for_agreed_slot().await;
        loop {
            sleep_approximately(parameters.slot_duration() / 4).await;
            let Some(recent_start) = progress.get_recent_start() else { continue };
            if listed_end < recent_start {
                let wait_end = *gap_time.get_or_insert(Instant::now())
                    + parameters.slot_duration() * LEDGER_WAIT_SLOTS;
                let is_confirmed = self.chain.ledger.holdings.lock().is_head_confirmed();
                if progress.get_synced_end() < recent_start
                    && (is_ledger_current() || !is_confirmed)
                    && (self.peers.count_connections().live_count >= parameters.quorum()
                        || self.chain.get_ledger_head().is_none())
                    // Guarantees would take most of a slow link from the snapshot.
                    && (Instant::now() < wait_end || !is_confirmed && self.ledger.is_fetching_state())
                {
                    continue;
                }
            } else if is_ledger_current() {
                due_time = Instant::now() + self.get_sweep_interval();
                continue;
            } else if Instant::now() < due_time {
                continue;
            }
            // After the end of its last record, an empty disk cannot tell an idle network from one whose
            // validators were all replaced.
            if self.chain.get_epoch_at(start_slot).is_none()
                && progress.get_compared_end() == 0
                && self.custody.catalog.store.get_anchor_slots().is_empty()
            {
                continue;
            }
            let slot = self.wait_for_agreed_slot().await;
            let end = slot.saturating_sub(DISTRIBUTION_SLOTS).max(recent_start);
            let mut start = progress.get_compared_end();
            while start < end {
                start = self.retry(|| self.compare_after_backlog(start..end)).await;
                progress.extend_coverage(start, self.get_settled_limit(slot));
            }
            (listed_end, gap_time) = (end, None);
            due_time = Instant::now() + self.get_sweep_interval();
        }
    }

    /// As [`Self::compare_open_slots`], but it starts again after each backlog of certified reports.
    /// An old head calls their slots open, and a poll for them costs a request to most validators.
    async fn compare_after_backlog(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let mut is_copying = self.is_copying_backlog.subscribe();
        loop {
            _ = is_copying.wait_for(|is_copying| !is_copying).await;
            tokio::select! {
                biased;
                result = self.compare_open_slots(anchors.clone()) => return result,
                () = is_copying.wait_for(|&is_copying| is_copying).map(drop) => {}
            }
        }
    }

    /// Admits what peers list of the first open slots of `anchors`, and returns the end of those slots.
    async fn compare_open_slots(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let closed_end = self.read_head().ok_or(Reason::NotSynced)?.closed_end;
        let start = anchors.start.max(closed_end).max(self.chain.get_retained_start());
        if start >= anchors.end {
            return Ok(anchors.end);
        }
        if !self.peers.is_connected_to_two_thirds() {
            return Err(Reason::NotSynced.into());
        }
        let (anchors, copies) = (&(start..anchors.end), &ListedCopies::new(Pacing::Background));
        let own_count = usize::from(self.chain.get_own_index().is_some());
        let lister_count = MAX_LISTER_COUNT.min(self.chain.parameters().two_thirds() - own_count);
        let mut rng = self.chain.create_rng("open slots");
        let comparisons = (self.peers.sample(&mut rng))
            .map(|peer| async move { self.collect_late_entries(&peer, anchors, copies).await });
        let ends = Fanout::new(comparisons, CONCURRENT_LISTER_COUNT)
            .widen_every(self.load.scale_duration(COPY_HEDGE_DELAY))
            .limit_width(MAX_OPEN_LISTER_COUNT)
            .collect_answers(lister_count)
            .await;
        if ends.len() < lister_count {
            return Err(Reason::NotSynced.into());
        }
        for tenure in self.list_unreleased_predecessors() {
            // No other lister replaces a predecessor, and a faulty one can list without end.
            let duration = self.load.scale_duration(REPAIR_TIMEOUT).max(self.get_sweep_interval());
            let peer = tenure.holder.to_peer();
            let _ = timeout(duration, self.collect_late_entries(&peer, anchors, copies)).await;
        }
        let mut entries = copies.list_refused();
        entries.retain(|entry| self.is_undecided(entry));
        for batch in entries.rchunks(MAX_REQUESTED_POSITIONS) {
            self.admit_candidates(batch.to_vec()).await?;
        }
        self.wait_for_inventory().await;
        Ok(ends.into_iter().fold(anchors.end, Slot::min))
    }

    /// Runs [`Self::copy_listed`] on the listing of at least one whole slot of `anchors`. Returns
    /// the end of those slots, unless `peer` fails to supply what it lists.
    async fn collect_late_entries(
        &self,
        peer: &PeerDetails,
        anchors: &Range<Slot>,
        copies: &ListedCopies,
    ) -> Option<Slot> {
        let mut after = None;
        loop {
            self.load.pace_poll(1).await;
            let listing;
            (listing, after) = self.list_pages(peer, anchors.clone(), after).await?;
            self.copy_listed(peer, listing.entries, copies).await.ok()?.then_some(())?;
            let end = after.map_or(anchors.end, |last| last.anchor_slot);
            if end > anchors.start {
                return Some(end);
            }
        }
    }
}
