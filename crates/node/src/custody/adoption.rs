//! Obtains the guarantees that this validator lacks, stores them and queues their shards.

use std::collections::BTreeSet;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, ReportGuarantee, VerifiedGuarantee, WorkReportHash,
    messages::{GuaranteeKey, ListPosition, MAX_GUARANTEE_KEYS, MAX_GUARANTEE_LEN},
};

use super::{Arrival, Origin, Synchronizer};
use crate::request::{Request, RequestError};

/// A peer, and guarantees that it claims to hold.
pub(super) type Listing = (PeerDetails, Vec<ListPosition>);

/// Small enough that a busy peer answers within the request's timeout.
const COPY_BATCH_SIZE: usize = 256;

impl Synchronizer {
    /// Serves CE 135: stores the guarantee, then pulls the shard with CE 137.
    pub async fn handle_announcement(&self, request: &mut Request) -> Result<(), RequestError> {
        let guarantee: ReportGuarantee = request.receive_last(MAX_GUARANTEE_LEN).await?;
        let arrival = Arrival::from_unverified(guarantee, None);
        let guarantee = self.custody.ingest.store(Origin::Live, arrival).await?.guarantee;
        request.sender.finish();
        self.pull_announced_shard(guarantee).await;
        Ok(())
    }

    /// Copies each guarantee from one peer that listed it, and searches only for what remains.
    pub(super) async fn fetch_listed_guarantees(
        &self,
        listings: &[Listing],
    ) -> Result<(), RequestError> {
        let list_hashes =
            |(_, page): &Listing| Vec::from_iter(page.iter().map(|entry| entry.report_hash));
        let mut missing: BTreeSet<WorkReportHash> = listings.iter().flat_map(list_hashes).collect();
        for listing @ (peer, _) in listings {
            let mut report_hashes = list_hashes(listing);
            report_hashes.retain(|hash| missing.contains(hash));
            for batch in report_hashes.chunks(COPY_BATCH_SIZE) {
                let copy = self.recovery.copy_guarantees(peer, batch, TrafficClass::Background);
                let Ok(guarantees) = copy.await else { break };
                for guarantee in &guarantees {
                    missing.remove(&guarantee.report_hash());
                }
                self.adopt_guarantees(guarantees).await?;
            }
        }
        self.fetch_guarantees(&Vec::from_iter(missing)).await
    }

    /// Searches all peers for the guarantees of `report_hashes`.
    pub(super) async fn fetch_guarantees(
        &self,
        report_hashes: &[WorkReportHash],
    ) -> Result<(), RequestError> {
        for report_hashes in report_hashes.chunks(MAX_GUARANTEE_KEYS) {
            let keys: Vec<_> = report_hashes.iter().copied().map(GuaranteeKey::Report).collect();
            let found = self.recovery.find_guarantees(&keys, TrafficClass::Background).await;
            // A listed hash that nobody can back with a guarantee was a lie.
            self.adopt_guarantees(found.map_err(|_| Reason::NotSynced)?.concat()).await?;
        }
        Ok(())
    }

    /// Stores the acceptable ones of `guarantees`, and queues their shards for repair.
    async fn adopt_guarantees(
        &self,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<(), RequestError> {
        let arrivals = guarantees.into_iter().map(|guarantee| Arrival::new(guarantee, None));
        let stored = self.store_history(arrivals.collect()).await?;
        self.repairs.extend(stored.iter().map(ListPosition::from));
        Ok(())
    }
}
