//! What the dashboard has to ask other validators. A lookup may contact most of them, so it runs
//! only at an operator's request.

use coreguard_protocol::{CoreIndex, Slot, WorkPackageHash, messages::GuaranteeKey};
use serde::Serialize;

use crate::{backend::Backend, error::Error, views::GuaranteeView};

/// Further lookups wait. The client's timeouts end each one.
pub const MAX_RUNNING_LOOKUPS: usize = 2;

/// Whether a quorum assures a guaranteed package now.
#[derive(Clone, Serialize)]
pub struct QuorumCheck {
    checked_slot: Slot,
    /// Why no certificate was collected, or `None` if the package is certified.
    error: Option<String>,
}

impl Backend {
    /// Returns `None` if the package has no guarantee.
    pub async fn check_quorum(&self, hash: WorkPackageHash) -> Result<Option<QuorumCheck>, Error> {
        let _permit = self.monitor.lookup_permits.acquire().await.map_err(|_| Error::Cancelled)?;
        let Some(guarantee) = self.find_guarantee(GuaranteeKey::Package(hash)).await? else {
            return Ok(None);
        };
        let result = self.get_client().await?.collect_receipt(&guarantee).await;
        if result.is_ok() {
            let mut history = self.monitor.update_history();
            history.mark_certified(guarantee.core(), guarantee.anchor_slot(), hash);
        }
        let error = result.err().map(|error| error.to_string());
        Ok(Some(QuorumCheck { checked_slot: self.node.get_status().slot, error }))
    }

    /// Returns the retained guarantees of `core` that are anchored at `slot`.
    pub async fn list_cell_guarantees(
        &self,
        core: CoreIndex,
        slot: Slot,
    ) -> Result<Vec<GuaranteeView>, Error> {
        self.check_core(core)?;
        let _permit = self.monitor.lookup_permits.acquire().await.map_err(|_| Error::Cancelled)?;
        let anchor_slots = slot..slot.saturating_add(1);
        let guarantees = self.get_client().await?.list_guarantees(core, anchor_slots).await?;
        self.describe_guarantees(&guarantees).await
    }
}
