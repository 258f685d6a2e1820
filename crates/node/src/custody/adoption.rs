//! Obtains single guarantees that no listing leads to.

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_request::methods::AnnounceGuarantee;

use super::{Arrival, Origin, Synchronizer};
use crate::request::{Call, RequestError};

impl Synchronizer {
    /// Serves CE 135: stores the guarantee, then pulls the shard with CE 137. A guarantee of a
    /// closed slot is refused, and only makes this validator compare that slot with its peers.
    pub async fn handle_announcement(
        &self,
        mut call: Call<'_, AnnounceGuarantee>,
    ) -> Result<(), RequestError> {
        let guarantee = call.receive().await?;
        let anchor_slot = guarantee.report.context.anchor_slot;
        let arrival = Arrival::from_unverified(guarantee, None);
        let outcome = self.custody.ingest.store(Origin::Live, arrival).await;
        if outcome.as_ref().is_err_and(|error| error.0.reason == Reason::StaleAnchor)
            && anchor_slot < self.get_first_open_anchor()
        {
            self.custody.progress.announced_slots.insert(anchor_slot);
        }
        let guarantee = outcome?.guarantee;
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
}
