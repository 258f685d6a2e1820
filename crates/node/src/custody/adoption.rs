//! Obtains the guarantees that no push has delivered.

use std::collections::BTreeSet;

use coreguard_ledger::Entry;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_request::{Fanout, methods::AnnounceGuarantee};
use coreguard_runtime::{Pool, run_blocking};

use super::{Arrival, Origin, Synchronizer};
use crate::{
    request::{Call, RequestError},
    timing::COPY_HEDGE_DELAY,
};

/// Small enough that a busy peer answers within the request's timeout, and that live shards wait
/// for milliseconds behind the commit.
pub const COPY_BATCH_SIZE: usize = 256;
/// Copying this many guarantees takes about as much CPU time as one small request.
pub(super) const GUARANTEES_PER_REQUEST: usize = 16;
/// The peers that are asked for one batch at a time, however late their replies are.
const MAX_OPEN_SOURCE_COUNT: usize = 16;

/// Whether a copy yields to the validator's load.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pacing {
    /// It does not.
    Immediate,
    /// It waits for the turns of background work.
    Background,
}

pub fn get_position(entry: &Entry) -> ListPosition {
    ListPosition { anchor_slot: entry.anchor_slot, report_hash: entry.report_hash.into() }
}

impl Synchronizer {
    /// Serves CE 135: stores the guarantee, then pulls the shard with CE 137.
    pub async fn handle_announcement(
        &self,
        mut call: Call<'_, AnnounceGuarantee>,
    ) -> Result<(), RequestError> {
        let arrival = Arrival::from_unverified(call.receive().await?, None);
        let guarantee = self.custody.ingest.store(Origin::Live, arrival).await?.guarantee;
        let peer = call.request.peer;
        call.finish();
        // This is live traffic. After any failure the shard is missing, so repair takes over.
        self.transfers.pulls.run(peer, || self.copy_shard(&guarantee, TrafficClass::Shards)).await;
        Ok(())
    }

    /// Searches all peers for the guarantee at `position`, whose record is damaged, and stores it.
    pub(super) async fn search_guarantee(
        &self,
        position: ListPosition,
    ) -> Result<Option<VerifiedGuarantee>, RequestError> {
        let keys = [GuaranteeKey::Report(position.report_hash)];
        let found = self.recovery.find_guarantees(&keys, TrafficClass::Background).await;
        let mut guarantees = found.map_err(|_| Reason::NotSynced)?.concat();
        guarantees.truncate(1);
        // The index names it, so it was admitted before.
        self.store_guarantees(Origin::Admitted, guarantees.clone()).await?;
        Ok(guarantees.pop())
    }

    /// Returns the guarantees of `positions` that `peers` supply. They are asked in order, and a peer
    /// that supplies none is not asked again.
    pub(super) async fn copy_guarantees(
        &self,
        peers: Vec<PeerDetails>,
        positions: &[ListPosition],
    ) -> Vec<VerifiedGuarantee> {
        self.request_guarantees(peers, positions, Pacing::Background).await
    }

    pub(super) async fn pace_copy(&self, pacing: Pacing, guarantee_count: usize) {
        if pacing == Pacing::Background {
            self.load.pace_background(guarantee_count.div_ceil(GUARANTEES_PER_REQUEST)).await;
        }
    }

    /// As [`Self::copy_guarantees`], with `pacing` before each request.
    pub(super) async fn request_guarantees(
        &self,
        mut peers: Vec<PeerDetails>,
        positions: &[ListPosition],
        pacing: Pacing,
    ) -> Vec<VerifiedGuarantee> {
        let (mut absent, mut guarantees) =
            (BTreeSet::from_iter(positions.iter().copied()), Vec::new());
        while !absent.is_empty() {
            let batch = absent.iter().take(COPY_BATCH_SIZE);
            let hashes = &Vec::from_iter(batch.map(|position| position.report_hash));
            self.pace_copy(pacing, hashes.len()).await;
            let mut copies = Vec::new();
            for (index, peer) in peers.iter().enumerate() {
                let absent = &absent;
                copies.push(async move {
                    let reply =
                        self.recovery.copy_guarantees(peer, hashes, TrafficClass::Background);
                    let mut reply = reply.await.ok()?;
                    reply.retain(|guarantee| absent.contains(&guarantee.into()));
                    (!reply.is_empty()).then_some((index, reply))
                });
            }
            let copies = Fanout::new(copies, 1)
                .widen_every(self.load.scale_duration(COPY_HEDGE_DELAY))
                .limit_width(MAX_OPEN_SOURCE_COUNT);
            let Some((index, reply)) = copies.collect_answers(1).await.pop() else { break };
            // A long reply is cut short. Its sender goes last, since a faulty one may send one at a time.
            peers.drain(..index);
            peers.rotate_left(1);
            guarantees.extend(reply.into_iter().filter(|each| absent.remove(&each.into())));
        }
        guarantees
    }

    /// Returns the positions of those that `origin` lets ingest store.
    pub(super) async fn store_guarantees(
        &self,
        origin: Origin,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        if guarantees.is_empty() {
            return Ok(Vec::new());
        }
        let arrivals = guarantees.into_iter().map(|guarantee| Arrival::new(guarantee, None));
        let mut positions = Vec::new();
        for outcome in self.custody.ingest.store_all(origin, arrivals.collect()).await? {
            use Reason::{Expired, FutureAnchor, RateLimited, StaleAnchor};
            match outcome.map_err(|error| error.0.reason) {
                Ok(stored) => positions.push((&stored.guarantee).into()),
                Err(Expired | FutureAnchor | RateLimited | StaleAnchor) => {}
                Err(reason) => return Err(reason.into()),
            }
        }
        Ok(positions)
    }

    pub(super) async fn select_absent(
        &self,
        positions: BTreeSet<ListPosition>,
    ) -> Result<BTreeSet<ListPosition>, RequestError> {
        // Without an index all count as absent, which costs only a duplicate.
        if positions.is_empty() || !self.custody.catalog.is_indexed() {
            return Ok(positions);
        }
        let catalog = self.custody.catalog.clone();
        run_blocking(Pool::Short, move || catalog.select_absent(positions)).await
    }
}
