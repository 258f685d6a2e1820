//! Reports a valid block certificate that conflicts with this validator's chain.
//!
//! The validator continues, because retired keys can sign such a certificate at any time. Only the recent
//! blocks can be compared here, and `events` reports an older fork that has changed any event.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use coreguard_ledger::{Header, Height};
use coreguard_network::{PeerDetails, TrafficClass};
use coreguard_protocol::{Hash, hex::to_hex};
use coreguard_recovery::ScheduleFetcher;
use coreguard_runtime::sleep_approximately;

use super::Ledger;

pub(super) const CONFLICT_MESSAGE: &str = "a quorum has signed a block that conflicts with this validator's \
    ledger; see \"A fork of the ledger\" in the operator guide";

impl Ledger {
    /// Compares the head with a peer's once per slot while the ledger is halted. Two branches that both
    /// lack a quorum exchange no blocks.
    pub(super) async fn watch_for_forks(self: Arc<Self>) {
        let (peers, chain) = (&self.handles.peers, &self.handles.peers.chain);
        let mut rng = chain.create_rng("ledger forks");
        loop {
            sleep_approximately(chain.parameters().slot_duration()).await;
            let halt_time = self.read_state(|state| state.get_halt_time());
            if chain.now() >= halt_time.unwrap_or(Duration::MAX)
                && let Some(peer) = peers.sample(&mut rng).next()
            {
                self.check_peer_head(&peer).await;
            }
        }
    }

    /// Returns whether this validator's chain has another block than `hash` at `height`. It knows only
    /// the recent ones.
    pub(super) fn has_other_block(&self, height: Height, hash: &Hash) -> bool {
        let is_other = |own: &Header| {
            own.height == height && own.compute_hash() != *hash
                || own.height == height.saturating_add(1) && own.parent_hash != *hash
        };
        height > 0
            && (self.handles.peers.chain.get_ledger_head().as_ref().is_some_and(is_other)
                || self.updates.lock().iterate_blocks().any(|own| is_other(&own.block.header)))
    }

    /// Returns the height at which `header` or its parent conflicts with this validator's chain.
    fn find_conflict(&self, header: &Header) -> Option<Height> {
        [
            (header.height.saturating_sub(1), header.parent_hash),
            (header.height, header.compute_hash()),
        ]
        .into_iter()
        .find_map(|(height, hash)| self.has_other_block(height, &hash).then_some(height))
    }

    /// Reports the head of `peer`, if it conflicts and a quorum has signed it.
    pub(super) async fn check_peer_head(&self, peer: &PeerDetails) {
        let (endpoint, chain) = (self.handles.peers.endpoint.clone(), &self.handles.peers.chain);
        let fetcher =
            ScheduleFetcher::new(endpoint, chain.schedule.clone(), TrafficClass::Background);
        let is_news = |height| self.conflict_height.load(Ordering::Relaxed) != height;
        let claimed = fetcher.fetch_claimed_header(peer).await;
        if claimed.and_then(|header| self.find_conflict(&header)).is_some_and(is_news)
            && let Some(head) = fetcher.fetch_verified_head(peer).await
            && head.has_known_signers
            && let Some(height) = self.find_conflict(&head.header)
        {
            self.conflict_height.store(height, Ordering::Relaxed);
            tracing::error!(
                height,
                peer = %peer.id,
                peer_head = to_hex(&head.header.compute_hash()),
                "{CONFLICT_MESSAGE}"
            );
        }
    }
}
