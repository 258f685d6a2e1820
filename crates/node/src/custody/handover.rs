//! Copies missing shards in bulk from the earlier holders of this validator's index (CE 231).
//!
//! It loads no other validator, so only `repair_mbit` limits it. The newest shards go first,
//! because the oldest expire in the meantime. See `journal/handover.md`.

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    PeerDetails, Slot, Tenure, VerifiedGuarantee, list_tenures_since,
    messages::{ListPosition, MAX_JUSTIFICATION_LEN, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::{methods::CopyShards, start_call};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Synchronizer,
    inventory::Queue,
    transfers::{Claim, Lookup},
};
use crate::{
    request::RequestError,
    timing::{HANDOVER_BATCH_DURATION, MESSAGE_TIMEOUT},
};

const MAX_BATCH_BYTES: usize = 2 << 20;
/// The full rate needs a batch to be requested, received and stored within this many durations.
const CONCURRENT_BATCH_COUNT: usize = 12;
const ROUNDS_PER_SLOT: u32 = 4;
/// A round that copies nothing is followed by a pause of this many times its duration.
const IDLE_FACTOR: u32 = 4;

#[derive(Default)]
struct Batch<'a> {
    guarantees: Vec<VerifiedGuarantee>,
    shard_bytes: usize,
    claims: Vec<Claim<'a>>,
}

impl Synchronizer {
    pub(super) async fn copy_from_predecessors(self: Arc<Self>) {
        loop {
            let mut pause = self.chain.parameters().slot_duration() / ROUNDS_PER_SLOT;
            let mut copied_count = 0;
            for tenure in self.list_storing_predecessors() {
                let (peer, anchor_end) = (tenure.holder.to_peer(), self.get_handover_end(&tenure));
                // The empty request keeps a holder that is down from claiming shards.
                if !self.inventory.has_missing_before(anchor_end)
                    || self.check_shards(&peer, &[]).await.is_err()
                {
                    continue;
                }
                let (start, mut results) = (Instant::now(), self.copy_missing(&peer, anchor_end));
                let log_error = |error| {
                    tracing::warn!(peer = %peer.id, %error, "a handover was interrupted");
                    None
                };
                while let Some(count) = results.try_next().await.unwrap_or_else(log_error) {
                    copied_count += count;
                }
                pause += start.elapsed() * IDLE_FACTOR;
            }
            if copied_count == 0 {
                sleep(pause).await;
            }
        }
    }

    /// Returns the first anchor slot whose shards the holder of `tenure` is not asked for. Those
    /// anchored after its tenure wait until they have settled, because pushes usually deliver them.
    fn get_handover_end(&self, tenure: &Tenure) -> Slot {
        let settled_end = self.get_settled_limit(self.chain.get_current_slot());
        tenure.get_stored_anchor_end(self.chain.parameters()).min(settled_end).max(tenure.end_slot)
    }

    /// Asks `peer` once for each missing shard anchored before `anchor_end`, and yields the number
    /// stored of each batch.
    fn copy_missing<'a>(
        &'a self,
        peer: &'a PeerDetails,
        anchor_end: Slot,
    ) -> BoxStream<'a, Result<usize, RequestError>> {
        self.inventory.refill(Queue::Handover);
        (self.drain_missing(Queue::Handover, anchor_end))
            .chunks(MAX_REQUESTED_POSITIONS)
            .then(|positions| self.build_batches(positions))
            .flat_map(stream::iter)
            .map(|batch| self.copy_batch(peer, batch))
            .buffer_unordered(CONCURRENT_BATCH_COUNT)
            .boxed()
    }

    /// Returns the other keys that held this validator's index during retention, newest first.
    pub(super) fn list_predecessors(&self) -> Vec<Tenure> {
        self.list_predecessors_since(self.get_oldest_anchor())
    }

    /// As [`Self::list_predecessors`], with the tenures that a jump of the network's time has overtaken.
    pub(super) fn list_storing_predecessors(&self) -> Vec<Tenure> {
        self.list_predecessors_since(self.get_first_repaired_anchor())
    }

    fn list_predecessors_since(&self, first_slot: Slot) -> Vec<Tenure> {
        let Some(own_index) = self.chain.get_own_index() else { return Vec::new() };
        let mut tenures =
            list_tenures_since(&*self.chain, own_index, first_slot, self.chain.get_current_slot());
        tenures.retain(|tenure| tenure.holder.ed25519 != self.chain.own_key);
        tenures
    }

    /// Claims those of `positions` that are still missing, and splits them into batches.
    async fn build_batches(&self, positions: Vec<ListPosition>) -> Vec<Batch<'_>> {
        let (positions, claims): (Vec<_>, Vec<_>) = (positions.into_iter())
            .filter_map(|position| Some((position, self.transfers.claims.try_claim(position)?)))
            .unzip();
        let has_room = |batch: &mut Batch| {
            let duration = get_transfer_time(batch.shard_bytes, self.settings.repair_mbit.get());
            duration < HANDOVER_BATCH_DURATION && batch.shard_bytes < MAX_BATCH_BYTES
        };
        let mut batches = Vec::new();
        for (lookup, claim) in self.look_up(positions).await.into_iter().flatten().zip(claims) {
            let Lookup::ShardMissing(guarantee) = lookup else { continue };
            let mut batch = batches.pop_if(has_room).unwrap_or_default();
            batch.shard_bytes += guarantee.get_commitment(self.chain.parameters()).get_shard_len();
            batch.guarantees.push(guarantee);
            batch.claims.push(claim);
            batches.push(batch);
        }
        batches
    }

    /// Returns the number of shards stored.
    async fn copy_batch(
        &self,
        peer: &PeerDetails,
        batch: Batch<'_>,
    ) -> Result<usize, RequestError> {
        let Batch { guarantees, shard_bytes, claims: _claims } = batch;
        self.load.pace_background(1).await;
        let download =
            async { timeout(MESSAGE_TIMEOUT, self.request_shards(peer, guarantees)).await? };
        let shards = self.download_paced(shard_bytes, download).await?;
        let shard_count = shards.len();
        self.store_shards(shards).await?;
        Ok(shard_count)
    }

    /// Returns the shards that `peer` has of `guarantees`, unverified.
    async fn request_shards(
        &self,
        peer: &PeerDetails,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<(VerifiedGuarantee, Shard)>, RequestError> {
        let request = Vec::from_iter(guarantees.iter().map(ListPosition::from));
        let (endpoint, class) = (&self.peers.endpoint, TrafficClass::Background);
        let mut replies = start_call::<CopyShards>(endpoint, peer, class, &request).await?;
        let mut shards = Vec::new();
        for guarantee in guarantees {
            let shard_len = guarantee.get_commitment(self.chain.parameters()).get_shard_len();
            let parts = replies.receive(shard_len + MAX_JUSTIFICATION_LEN).await?;
            shards.extend(parts.map(|parts| (guarantee, parts.into())));
        }
        replies.receive_end().await?;
        Ok(shards)
    }
}
