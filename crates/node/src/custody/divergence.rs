//! Makes validators look again at a report that they have excluded and this one holds.
//!
//! Repair can certify a report after some validators have closed its slot without it. They may never
//! have heard of it, and their sweep takes days. So a holder announces it to them (CE 135) until they
//! store its shard. An announcement proves nothing: its recipient reads the seals itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use coreguard_protocol::{PeerDetails, Public, messages::ListPosition};
use coreguard_request::{methods::AnnounceGuarantee, seals::SealTally};
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{
    Synchronizer,
    record::decode_guarantee,
    revision::{CONCURRENT_QUERY_COUNT, MAX_AWAITED_STEP_SLOTS},
};
use crate::request::RequestError;
use coreguard_runtime::{Pool, run_blocking};

/// A liar can exclude everything, so each peer has its own limit. The sweep finds further reports.
const MAX_POSITIONS_PER_PEER: usize = 256;

/// The reports that this validator holds, by the peers that have excluded them.
pub type Divergences = BTreeMap<Public, BTreeSet<ListPosition>>;

impl Synchronizer {
    /// Notes the peers that exclude one of `positions` in `tally`.
    pub(super) fn record_divergences(&self, tally: &SealTally, positions: &[ListPosition]) {
        let mut divergences = self.transfers.divergences.lock();
        for &position in positions {
            for key in tally.list_excluders(position) {
                let positions = divergences.entry(key).or_default();
                positions.extend((positions.len() < MAX_POSITIONS_PER_PEER).then_some(position));
            }
        }
    }

    pub(super) async fn announce_divergences(self: Arc<Self>) {
        loop {
            sleep(self.get_round_interval()).await;
            let (oldest_anchor, seals) = (self.get_oldest_anchor(), &self.custody.seals);
            let divergences = {
                let mut divergences = self.transfers.divergences.lock();
                divergences.retain(|_, positions| {
                    positions.retain(|&position| {
                        position.anchor_slot >= oldest_anchor && !seals.is_withdrawn(position)
                    });
                    !positions.is_empty()
                });
                divergences.clone()
            };
            let mut announcements = Vec::new();
            for peer in self.peers.sample(&mut self.chain.create_rng("divergences")) {
                if let Some(positions) = divergences.get(&peer.id.0) {
                    announcements.push(self.announce_to(peer, Vec::from_iter(positions.clone())));
                }
            }
            // After an error, the next interval repeats the announcement.
            stream::iter(announcements).buffer_unordered(CONCURRENT_QUERY_COUNT).count().await;
        }
    }

    /// Forgets those of `positions` whose shard `peer` has, and announces one of the others.
    async fn announce_to(
        &self,
        peer: PeerDetails,
        positions: Vec<ListPosition>,
    ) -> Result<(), RequestError> {
        let is_held = self.check_shards(&peer, &positions).await?;
        let position = {
            let mut divergences = self.transfers.divergences.lock();
            let remaining = divergences.entry(peer.id.0).or_default();
            for (position, _) in positions.iter().zip(is_held).filter(|(_, is_held)| *is_held) {
                remaining.remove(position);
            }
            remaining.iter().copied().choose(&mut self.chain.create_rng("announced report"))
        };
        let (Some(position), catalog) = (position, self.custody.catalog.clone()) else {
            return Ok(());
        };
        let read = move || catalog.find_at(position)?.as_ref().map(decode_guarantee).transpose();
        match run_blocking(Pool::Short, read).await? {
            Some(guarantee) => {
                self.peers.call::<AnnounceGuarantee>(&peer, guarantee.guarantee()).await
            }
            None => Ok(()),
        }
    }

    /// Compares the closed slots of announced reports with peers, one step per round interval.
    pub(super) async fn revisit_announced_slots(self: Arc<Self>) {
        let mut rng = self.chain.create_rng("announced slots");
        loop {
            let slots = &self.custody.progress.announced_slots;
            let anchors = slots.take_range(MAX_AWAITED_STEP_SLOTS, &mut rng).await;
            // After an error, the holders announce the report again.
            if let Err(error) = self.compare_slots(anchors).await {
                tracing::debug!(%error, "cannot revisit the slots of announced reports");
            }
            sleep(self.get_round_interval()).await;
        }
    }
}
