//! Anti-entropy: compares listings with random peers and fetches the guarantees that are missing.
//!
//! Each anchor slot is compared three times over. The *recent* pass sees it soon after it begins.
//! The *settled* pass sees it once it can no longer change; after an outage or on an empty disk,
//! that pass is the backfill. The *sweep* cycles slowly through the whole retention window and
//! finds what both missed. The last two resume after a restart where they were.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use coreguard_protocol::{
    Parameters, PeerDetails, Public, Reason, SCATTER_SLOTS, Slot,
    codec::{self, Encode},
    messages::{ListPosition, ListRequest, MAX_LISTED_GUARANTEES},
};
use coreguard_runtime::Backoff;
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Synchronizer,
    comparison::{Comparison, SYNCED_WEIGHT, continue_after},
    progress::{MAX_RECENT_LAG_SLOTS, SETTLED_END_STATE, SWEEP_STATE},
};
use crate::{
    request::RequestError,
    timing::{PAGE_RETRY_DELAY, PAGE_TIMEOUT},
};

/// The shards of younger anchor slots are normally still being pushed.
const RECENT_AGE_SLOTS: Slot = 1;
const MIN_SETTLE_INTERVAL_SLOTS: Slot = 4;
/// It takes 14 synced peers. If a third are faulty, all 14 are in one of five million samples.
const MAX_SETTLED_WEIGHT: usize = 40;
const SAVE_INTERVAL_SLOTS: Slot = 32;
/// A restart repeats at most a few of these chunks of a backfill.
const MAX_CHUNK_COUNT: usize = 1_024;
/// A page is mostly round trips. One at a time supplies too few guarantees for a handover of small
/// shards, and more than two would occupy all of `Pool::Short` with signatures.
const CONCURRENT_CHUNK_COUNT: usize = 2;
/// One page per interval sweeps a full 28-day window in about 19 days.
const SWEEP_INTERVAL_SLOTS: Slot = 8;

/// What a pass requires before it moves on from a page.
#[derive(Clone, Copy)]
struct PageRequirements {
    /// The total weight of the listings. It exceeds that of any one listing.
    weight: usize,
    /// Peers on one side of a partition miss the same guarantees. So a pass whose result lets this
    /// node call a guarantee unknown repeats its page until two thirds of the validators are connected.
    needs_two_thirds: bool,
    /// Whether so many peers are asked that equal pages are compared by their digests.
    uses_digests: bool,
}

impl PageRequirements {
    const STARTUP: Self =
        Self { weight: 2 * SYNCED_WEIGHT, needs_two_thirds: false, uses_digests: false };
    const RECENT: Self =
        Self { weight: SYNCED_WEIGHT + 1, needs_two_thirds: true, uses_digests: false };
    const RESUMED: Self = Self { weight: 3 * SYNCED_WEIGHT, ..Self::RECENT };
    const SWEEP: Self = Self { needs_two_thirds: false, ..Self::RECENT };

    /// Outweighs a faulty third that claims to be synced, together with the unsynced validators
    /// outside a quorum, up to `MAX_SETTLED_WEIGHT`.
    fn for_settled_pass(parameters: &Parameters) -> Self {
        let weight = usize::from(parameters.validator_count) / 3 * (SYNCED_WEIGHT + 1);
        Self { weight: weight.min(MAX_SETTLED_WEIGHT), needs_two_thirds: true, uses_digests: true }
    }
}

/// The order in which a pass asks peers.
struct PeerOrder {
    rng: ChaCha8Rng,
    /// The peers that did not finish an earlier page of the current range. They are asked last.
    slow_peers: BTreeSet<Public>,
}

impl PeerOrder {
    fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, slow_peers: BTreeSet::new() }
    }
}

impl Synchronizer {
    pub(super) async fn follow_history(self: Arc<Self>) {
        tokio::join!(biased; self.follow_recent(), self.follow_settled(), self.sweep());
    }

    async fn follow_recent(&self) {
        let mut order = PeerOrder::new(self.chain.create_rng("recent"));
        loop {
            self.follow_recent_until_time_reverts(&mut order).await;
        }
    }

    /// Catches up, runs the recent pass, and returns once the time is before what it caught up on.
    async fn follow_recent_until_time_reverts(&self, order: &mut PeerOrder) {
        let slot = self.wait_for_agreed_slot().await;
        // `Signer` signs no anchor before `first_slot`, so older history can wait for spare time.
        // Future anchors exist if the network's time was ahead.
        let first_slot = slot.saturating_sub(RECENT_AGE_SLOTS);
        self.reconcile(first_slot..Slot::MAX, PageRequirements::STARTUP, order).await;
        self.custody.progress.set_caught_up_from(first_slot);
        tracing::info!(slot, "synced with peers");
        let start = self.get_settled_limit(slot);
        let mut end = start;
        while let slot = self.wait_for_agreed_slot().await
            && slot >= first_slot
        {
            let new_end = slot.saturating_sub(RECENT_AGE_SLOTS);
            // After an interruption, two peers may have been on the same side of a partition.
            let is_resumed = new_end > end.saturating_add(2);
            let requirements =
                if is_resumed { PageRequirements::RESUMED } else { PageRequirements::RECENT };
            self.reconcile(end..new_end, requirements, order).await;
            // If the network's time went back, `end` follows it.
            end = new_end;
            self.wait_for_inventory().await;
            self.custody.progress.set_recent(start..end);
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn follow_settled(&self) {
        let mut order = PeerOrder::new(self.chain.create_rng("settled"));
        let requirements = PageRequirements::for_settled_pass(self.chain.parameters());
        // More peers are asked less often, which keeps the number of requests per slot.
        let interval_slots = (requirements.weight / (SYNCED_WEIGHT + 1)) as Slot;
        let mut saved_end = self.custody.progress.get_settled_end(Slot::MAX);
        let mut pass_start: Option<Instant> = None;
        self.custody.progress.wait_until_caught_up().await;
        loop {
            let slot = self.wait_for_agreed_slot().await;
            let (oldest, limit) = (
                self.chain.parameters().get_oldest_retained_anchor(slot),
                self.get_settled_limit(slot),
            );
            // Where the previous pass would have ended by the corrected clock. A restart loses that.
            let previous_limit = pass_start.replace(Instant::now()).map_or(0, |instant| {
                let time = self.chain.now().saturating_sub(instant.elapsed());
                self.get_settled_limit(self.chain.parameters().get_slot(time))
            });
            let cursor = self.custody.progress.find_settled_end(slot).unwrap_or(previous_limit);
            let start = cursor.min(limit).max(oldest);
            let end = limit.max(start);
            // A sparse history fits one page, however many slots it has.
            let rest =
                self.reconcile_page(build_request(start..end), requirements, &mut order).await;
            let rest = rest.map_or(end, |request| request.first_slot)..end;
            let mut ends = self.reconcile_chunks(rest, requirements, &mut order.rng);
            while let Some(end) = ends.next().await {
                self.wait_for_inventory().await;
                self.custody.progress.set_settled_end(end);
                if end.abs_diff(saved_end) >= SAVE_INTERVAL_SLOTS {
                    self.save_cursor(SETTLED_END_STATE, end).await;
                    saved_end = end;
                }
            }
            sleep(self.chain.timing.slot * interval_slots.max(MIN_SETTLE_INTERVAL_SLOTS)).await;
        }
    }

    /// Reconciles `anchors` in concurrent chunks, and yields how far it has come after each.
    fn reconcile_chunks<'a>(
        &'a self,
        anchors: Range<Slot>,
        requirements: PageRequirements,
        rng: &'a mut ChaCha8Rng,
    ) -> BoxStream<'a, Slot> {
        let page_slots = MAX_LISTED_GUARANTEES / usize::from(self.chain.parameters().core_count());
        let chunk_slots = page_slots.max(anchors.len() / MAX_CHUNK_COUNT);
        // An empty range has one chunk, so that its end is yielded too.
        let chunks = (anchors.start..=anchors.end).step_by(chunk_slots).map(move |start| {
            let end = anchors.end.min(start.saturating_add(chunk_slots as Slot));
            let mut order = PeerOrder::new(ChaCha8Rng::from_rng(rng));
            async move {
                self.reconcile(start..end, requirements, &mut order).await;
                end
            }
        });
        stream::iter(chunks).buffered(CONCURRENT_CHUNK_COUNT).boxed()
    }

    async fn sweep(&self) {
        let (parameters, progress) = (self.chain.parameters(), &self.custody.progress);
        let (mut order, mut cursor) =
            (PeerOrder::new(self.chain.create_rng("sweep")), progress.saved_sweep_cursor);
        progress.wait_until_caught_up().await;
        loop {
            let slot = self.wait_for_agreed_slot().await;
            let oldest = parameters.get_oldest_retained_anchor(slot);
            let whole = build_request(oldest..progress.get_settled_end(slot));
            let request = (cursor.filter(|last| last.anchor_slot >= oldest))
                .map_or(whole, |last| continue_after(whole, last));
            let remaining = self.reconcile_page(request, PageRequirements::SWEEP, &mut order).await;
            let next_cursor = remaining.and_then(|request| request.after);
            if std::mem::replace(&mut cursor, next_cursor) != next_cursor {
                self.save_cursor(SWEEP_STATE, cursor).await;
            }
            let interval = parameters.slot_duration() * SWEEP_INTERVAL_SLOTS;
            sleep(interval.mul_f64(order.rng.random_range(0.5..1.5))).await;
        }
    }

    async fn save_cursor(&self, name: &'static str, cursor: impl Encode) {
        let (files, value) = (self.custody.catalog.store.files().clone(), codec::encode(&cursor));
        // A failure only makes the next start compare more slots.
        let _ = run_blocking(Pool::Background, move || files.write_state(name, &value)).await;
    }

    /// Precedes each advance of the progress, so that no slot is synced while a missing shard of it
    /// is uncounted.
    pub(super) async fn wait_for_inventory(&self) {
        while self.refresh_inventory().await.is_err() {
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn wait_for_agreed_slot(&self) -> Slot {
        self.chain.parameters().get_slot(self.chain.agreement.wait_for_agreed_time().await)
    }

    /// Returns the first anchor slot that can still gain guarantees or shards in `slot`.
    pub(super) fn get_settled_limit(&self, slot: Slot) -> Slot {
        slot.saturating_sub(self.chain.parameters().window_slots() + SCATTER_SLOTS + 1)
    }

    async fn reconcile(
        &self,
        anchors: Range<Slot>,
        requirements: PageRequirements,
        order: &mut PeerOrder,
    ) {
        let mut remaining = Some(build_request(anchors));
        while let Some(request) = remaining {
            remaining = self.reconcile_page(request, requirements, order).await;
        }
    }

    /// Reconciles the first page of `request`, and returns the request for the rest.
    async fn reconcile_page(
        &self,
        request: ListRequest,
        requirements: PageRequirements,
        order: &mut PeerOrder,
    ) -> Option<ListRequest> {
        if request.first_slot >= request.end_slot {
            return None;
        }
        if request.after.is_none() {
            order.slow_peers.clear();
        }
        let backoff = Backoff::new(PAGE_RETRY_DELAY, self.chain.parameters().slot_duration());
        let mut retry_index = 0;
        loop {
            match self.try_reconcile_page(request, requirements, order).await {
                Ok(last) => return last.map(|last| continue_after(request, last)),
                Err(error) => tracing::debug!(%error, ?request, "cannot compare listings"),
            }
            sleep(backoff.get_delay(retry_index, self.chain.own_key)).await;
            retry_index += 1;
        }
    }

    /// Returns the last position covered, or `None` if the page covers all of `request`.
    async fn try_reconcile_page(
        &self,
        request: ListRequest,
        requirements: PageRequirements,
        order: &mut PeerOrder,
    ) -> Result<Option<ListPosition>, RequestError> {
        // Deferring the newest slots would delay signing after a start. Later it would make this
        // node unsynced, and each of its imports would have to ask peers.
        let age_slots = self.chain.get_current_slot().saturating_sub(request.first_slot);
        let is_backfill = age_slots > MAX_RECENT_LAG_SLOTS
            && self.custody.progress.get_caught_up_from().is_some();
        if is_backfill {
            self.load.pace_background(requirements.weight).await;
        }
        let was_connected = self.peers.is_connected_to_two_thirds();
        let peers = self.rank_peers(request, order.slow_peers.clone(), &mut order.rng);
        let mut comparison = Comparison::new(self, request, is_backfill);
        if requirements.uses_digests {
            comparison.enable_digests().await?;
        }
        let run = comparison.run(peers, requirements.weight, &mut order.slow_peers);
        let result = timeout(self.load.scale_duration(PAGE_TIMEOUT), run).await;
        let last = result.ok().transpose()?;
        comparison.confirm_late().await?;
        let last = last.ok_or(Reason::Timeout)?;
        if requirements.needs_two_thirds
            && !(was_connected && self.peers.is_connected_to_two_thirds())
        {
            return Err(Reason::NotSynced.into());
        }
        Ok(last)
    }

    /// Yields each peer once. After `None`, it continues with peers that have connected since.
    /// Predecessors go first, because they stop once this validator claims to have their shards.
    fn rank_peers(
        &self,
        request: ListRequest,
        slow_peers: BTreeSet<Public>,
        rng: &mut ChaCha8Rng,
    ) -> impl Iterator<Item = PeerDetails> + Send {
        let predecessors = (self.list_predecessors().into_iter())
            .filter(move |tenure| request.first_slot < tenure.end_slot)
            .map(|tenure| tenure.holder.to_peer());
        let mut preferred = (predecessors.chain(self.peers.sample(rng)))
            .filter(move |peer| !slow_peers.contains(&peer.id.0));
        let mut yielded_keys = BTreeSet::new();
        std::iter::from_fn(move || {
            let mut is_new = |peer: &PeerDetails| yielded_keys.insert(peer.id.0);
            preferred.find(&mut is_new).or_else(|| self.peers.sample(rng).find(is_new))
        })
    }
}

fn build_request(anchors: Range<Slot>) -> ListRequest {
    ListRequest { first_slot: anchors.start, end_slot: anchors.end, core: None, after: None }
}
