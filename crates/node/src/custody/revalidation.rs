//! Finds the withdrawn reports whose guarantee was stored under a replaced schedule record, so that
//! lookups omit them. Records change only between processes, so each process verifies a guarantee once.
//!
//! A failed verification must withdraw nothing: the local record may be the false one, and the report
//! may have a certificate. See `journal/bug-repaired-split-stops-listing.md`.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_protocol::{GuaranteeError, Reason, Slot, VerifiedGuarantee, messages::ListPosition};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::sleep;

use super::{Custody, Synchronizer, admission::COPY_BATCH_SIZE, decode_guarantee};
use crate::request::RequestError;

impl Custody {
    /// Returns whether the report at `position` is withdrawn, and its stored guarantee is invalid.
    /// A reader would count a reply with that guarantee as no answer.
    pub fn is_invalidated(&self, position: ListPosition) -> bool {
        self.invalid_guarantees.lock().contains(&position) && self.seals.is_withdrawn(position)
    }
}

impl Synchronizer {
    pub(super) async fn revalidate_guarantees(self: Arc<Self>) {
        // Earlier processes stored no report from this anchor slot on.
        let anchor_end = self.custody.catalog.store.get_anchor_slots().end;
        let mut checked = BTreeSet::new();
        loop {
            // After an error, the next interval repeats the step.
            if let Err(error) = self.find_invalid(anchor_end, &mut checked).await {
                tracing::debug!(%error, "cannot verify the stored guarantees");
            }
            sleep(self.get_round_interval()).await;
        }
    }

    /// Verifies the withdrawn reports before `anchor_end` that `checked` lacks, and adds them to it.
    async fn find_invalid(
        &self,
        anchor_end: Slot,
        checked: &mut BTreeSet<ListPosition>,
    ) -> Result<(), RequestError> {
        let anchors = self.get_oldest_anchor()..anchor_end;
        let mut positions = &self.custody.seals.get_closure().withdrawn - checked;
        positions.retain(|each| anchors.contains(&each.anchor_slot));
        for batch in Vec::from_iter(positions).chunks(COPY_BATCH_SIZE) {
            self.verify_stored(batch.to_vec()).await?;
            checked.extend(batch);
        }
        Ok(())
    }

    /// Adds those of `positions` whose guarantee does not verify to `invalid_guarantees`.
    async fn verify_stored(&self, positions: Vec<ListPosition>) -> Result<(), RequestError> {
        let (custody, chain) = (self.custody.clone(), self.chain.clone());
        run_blocking(Pool::Background, move || {
            for position in positions {
                let Some(record) = custody.catalog.find_at(position)? else { continue };
                let guarantee = decode_guarantee(&record)?.guarantee().clone();
                match VerifiedGuarantee::verify(&*chain, guarantee) {
                    Ok(_) => {}
                    Err(GuaranteeError::UnknownEpoch(_)) => return Err(Reason::UnknownEpoch.into()),
                    Err(_) => _ = custody.invalid_guarantees.lock().insert(position),
                }
            }
            Ok(())
        })
        .await
    }
}
