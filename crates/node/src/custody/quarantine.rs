//! Stores a report without making a statement about it.
//!
//! A successor must take over the shard of an undecided report, but may neither list that report as
//! held nor exclude it. A quarantined report is served to readers. Seals, shard checks and assurances
//! treat it as not stored, until a round admits or restores it.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_network::TrafficClass;
use coreguard_protocol::{PeerDetails, Slot, codec, messages::ListPosition};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Origin, Synchronizer, admission::COPY_BATCH_SIZE, progress::load_state};
use crate::request::RequestError;

const QUARANTINE_STATE: &str = "quarantined-reports";
const MAX_QUARANTINED_COUNT: usize = 65_536;

/// The positions of the quarantined reports. Only the holder of the round lock changes them.
pub struct Quarantine(Mutex<Arc<BTreeSet<ListPosition>>>);

impl Quarantine {
    pub fn load(files: &StateFiles) -> Self {
        Self(Mutex::new(Arc::new(load_state(files, QUARANTINE_STATE).unwrap_or_default())))
    }

    pub fn get_positions(&self) -> Arc<BTreeSet<ListPosition>> {
        self.0.lock().clone()
    }

    pub fn count_room(&self) -> usize {
        MAX_QUARANTINED_COUNT.saturating_sub(self.0.lock().len())
    }
}

impl Synchronizer {
    /// Durably adds `added` and removes `removed`. The caller holds the round lock.
    pub(super) async fn update_quarantine(
        &self,
        added: &[ListPosition],
        removed: &[ListPosition],
    ) -> Result<(), RequestError> {
        let old_positions = self.custody.seals.quarantine.get_positions();
        if added.is_empty() && !removed.iter().any(|each| old_positions.contains(each)) {
            return Ok(());
        }
        let first_position = ListPosition::from_slot(self.chain.get_deletable_anchor_end());
        let mut positions = BTreeSet::from_iter(old_positions.range(first_position..).copied());
        positions.extend(added);
        removed.iter().for_each(|position| _ = positions.remove(position));
        let (seals, store) = (self.custody.seals.clone(), self.custody.catalog.store.clone());
        run_blocking(Pool::Short, move || {
            store.files().write_state(QUARANTINE_STATE, &codec::encode(&positions))?;
            let changed = &positions ^ &old_positions;

            *seals.quarantine.0.lock() = Arc::new(positions);
            seals.invalidate_digests(changed.iter().map(|position| position.anchor_slot));
            Ok(())
        })
        .await
    }

    pub(super) async fn copy_undecided_reports(self: Arc<Self>) {
        loop {
            sleep(self.get_round_interval()).await;
            for tenure in self.list_predecessors() {
                let anchor_end = tenure.get_stored_anchor_end(self.chain.parameters());
                if let Err(error) = self.copy_unsure(&tenure.holder.to_peer(), anchor_end).await {
                    tracing::debug!(%error, "cannot copy undecided reports from a predecessor");
                }
            }
        }
    }

    /// Quarantines the guarantees that `peer` has of the unsure reports anchored before `anchor_end`.
    /// Handover then copies their shards.
    async fn copy_unsure(&self, peer: &PeerDetails, anchor_end: Slot) -> Result<(), RequestError> {
        let seals = &self.custody.seals;
        let mut unsure = Vec::from_iter(seals.get_closure().list_unsure(0..anchor_end).copied());
        // A copy releases `peer`, whose statement may be needed to admit a report that was certified in
        // time. It would also let `peer` bypass the quota that keeps a report unsure.
        let incomplete_slots = seals.list_incomplete_slots(0);
        unsure.retain(|position| !incomplete_slots.contains(&position.anchor_slot));
        for batch in unsure.chunks(COPY_BATCH_SIZE) {
            let (catalog, positions) = (self.custody.catalog.clone(), batch.to_vec());
            let summaries =
                run_blocking(Pool::Short, move || catalog.summarize_all(&positions)).await?;
            let missing = batch.iter().zip(summaries).filter(|(_, summary)| summary.is_none());
            let hashes = Vec::from_iter(missing.map(|(position, _)| position.report_hash));
            if hashes.is_empty() {
                continue;
            }
            self.load.pace_background(1).await;
            let reply = self.recovery.copy_guarantees(peer, &hashes, TrafficClass::Background);
            let Ok(mut guarantees) = reply.await else { break };
            let _round = self.transfers.round_lock.lock().await;
            let closure = seals.get_closure();
            guarantees.retain(|guarantee| closure.unsure.contains(&guarantee.into()));
            guarantees.truncate(seals.quarantine.count_room());
            let positions = Vec::from_iter(guarantees.iter().map(ListPosition::from));
            self.update_quarantine(&positions, &[]).await?;
            self.store_guarantees(Origin::Admitted, guarantees).await?;
        }
        Ok(())
    }
}
