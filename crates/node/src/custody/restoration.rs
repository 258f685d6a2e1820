//! Reverses a withdrawal once a quorum stores the report's shards, whatever the seals say.
//!
//! Such a report has a certificate. It is withdrawn only after more than a third of the validators
//! have run without their disks, and nobody lists it then, so no round would find it.

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{
    ChainView, Slot,
    messages::{ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{Synchronizer, revision::CONCURRENT_QUERY_COUNT};
use crate::request::RequestError;

impl Synchronizer {
    pub(super) async fn poll_withdrawn(self: Arc<Self>) {
        loop {
            sleep(self.get_round_interval()).await;
            if let Err(error) = self.restore_certified(0..Slot::MAX).await {
                tracing::debug!(%error, "cannot poll the holders of withdrawn reports");
            }
        }
    }

    /// Restores the withdrawn reports of `anchors` whose shards a quorum with this validator stores.
    pub(super) async fn restore_certified(&self, anchors: Range<Slot>) -> Result<(), RequestError> {
        let mut withdrawn = Vec::from_iter(self.custody.seals.get_closure().withdrawn.clone());
        withdrawn.retain(|position| anchors.contains(&position.anchor_slot));
        for page in withdrawn.chunks(MAX_REQUESTED_POSITIONS) {
            let restored = self.select_certified(page).await?;
            if !restored.is_empty() && self.peers.is_roster_current().await {
                let _round = self.transfers.round_lock.lock().await;
                self.commit_withdrawals(Vec::new(), restored).await?;
            }
        }
        Ok(())
    }

    /// Keeps those of `page` whose shards a quorum with this validator stores.
    pub(super) async fn select_certified(
        &self,
        page: &[ListPosition],
    ) -> Result<Vec<ListPosition>, RequestError> {
        let (seals, mut positions) = (self.custody.seals.clone(), page.to_vec());
        let select_own = move || {
            let mut is_held = seals.check_shards(&positions)?.into_iter();
            positions.retain(|_| is_held.next() == Some(true));
            Ok::<_, RequestError>(positions)
        };
        let positions = &run_blocking(Pool::Short, select_own).await?;
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let epoch = chain.get_latest_epoch(parameters.get_epoch_index(chain.get_current_slot()));
        let mut queries = Vec::new();
        for validator in &epoch.roster().validators {
            if validator.ed25519 != chain.own_key {
                let peer = validator.to_peer();
                queries.push(async move { self.check_shards(&peer, positions).await });
            }
        }
        // Each count is of the validators that may still store their shard.
        let mut counts = vec![usize::from(parameters.validator_count); positions.len()];
        let mut replies = stream::iter(queries).buffer_unordered(CONCURRENT_QUERY_COUNT);
        while counts.iter().any(|&count| count >= parameters.quorum())
            && let Some(reply) = replies.next().await
        {
            let is_held = reply.unwrap_or_default();
            for (column, count) in counts.iter_mut().enumerate() {
                *count -= usize::from(is_held.get(column) != Some(&true));
            }
        }
        let certified =
            positions.iter().zip(counts).filter(|&(_, count)| count >= parameters.quorum());
        Ok(certified.map(|(&position, _)| position).collect())
    }
}
