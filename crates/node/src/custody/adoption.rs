//! Obtains single guarantees that no listing leads to.

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, ReportGuarantee, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, MAX_GUARANTEE_LEN},
};

use super::{Arrival, Origin, Synchronizer};
use crate::request::{Request, RequestError};

impl Synchronizer {
    /// Serves CE 135: stores the guarantee, then pulls the shard with CE 137.
    pub async fn handle_announcement(&self, request: &mut Request) -> Result<(), RequestError> {
        let guarantee: ReportGuarantee = request.receive_last(MAX_GUARANTEE_LEN).await?;
        let arrival = Arrival::from_unverified(guarantee, None);
        let guarantee = self.custody.ingest.store(Origin::Live, arrival).await?.guarantee;
        request.sender.finish();
        self.transfers.pulls.run(request.peer, || self.pull_announced_shard(guarantee)).await;
        Ok(())
    }

    /// Searches all peers for the guarantee at `position`, whose record is damaged, and stores it.
    pub(super) async fn search_guarantee(
        &self,
        position: ListPosition,
    ) -> Result<Option<VerifiedGuarantee>, RequestError> {
        let keys = [GuaranteeKey::Report(position.report_hash)];
        let found = self.recovery.find_guarantees(&keys, TrafficClass::Background).await;
        let guarantees = found.map_err(|_| Reason::NotSynced)?.concat();
        Ok(self.store_history(guarantees).await?.pop())
    }
}
