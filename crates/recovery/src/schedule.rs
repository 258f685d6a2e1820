//! Fetches schedule records from peers (CE 233).

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, Schedule, ScheduleError, Slot,
    messages::{GuaranteeLookup, ScheduleRequest},
};
use coreguard_request::{CallError, call, gather::Failure, methods::GetScheduleRange};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::{Instant, timeout};

use crate::{Recovery, peers::Holder};

const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The first peers in the order of latency have just answered a lookup.
const MAX_HISTORY_PEER_COUNT: usize = 6;

/// Why a peer supplied no records.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScheduleFetchError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Invalid(#[from] ScheduleError),
}

/// Adds peers' records to `schedule`.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct ScheduleFetcher {
    pub endpoint: Endpoint,
    pub schedule: Arc<Schedule>,
    pub class: TrafficClass,
}

impl ScheduleFetcher {
    /// Fetches the missing records of `epochs`, until none is missing or `peer` has no more.
    pub async fn fetch_epochs(
        &self,
        peer: &PeerDetails,
        epochs: Range<EpochIndex>,
    ) -> Result<(), ScheduleFetchError> {
        let mut last_request = None;
        while let Some(request) = self.schedule.find_missing(epochs.clone())
            && last_request.replace(request) != Some(request)
        {
            self.fetch_page(peer, request).await?;
        }
        Ok(())
    }

    /// Sends `request` to `peer`, and inserts the records of its reply.
    pub async fn fetch_page(
        &self,
        peer: &PeerDetails,
        request: ScheduleRequest,
    ) -> Result<(), ScheduleFetchError> {
        self.insert_page(request, self.request_page(peer, request).await?).await
    }

    /// Returns the unverified reply of `peer` to `request`.
    pub async fn request_page(
        &self,
        peer: &PeerDetails,
        request: ScheduleRequest,
    ) -> Result<Bytes, CallError> {
        let reply = call::<GetScheduleRange>(&self.endpoint, peer, self.class, &request);
        timeout(PAGE_TIMEOUT, reply).await?
    }

    /// Verifies and inserts the records of `page`, which is a reply to `request`.
    pub async fn insert_page(
        &self,
        request: ScheduleRequest,
        page: Bytes,
    ) -> Result<(), ScheduleFetchError> {
        let schedule = self.schedule.clone();
        Ok(run_blocking(Pool::Short, move || schedule.insert_page(&request, &page)).await?)
    }
}

impl Recovery {
    /// Makes lookups fill the gaps of a client's schedule, which must be the chain view as well.
    pub fn with_schedule_fetcher(self, fetcher: ScheduleFetcher) -> Self {
        Self { schedule_fetcher: Some(fetcher), ..self }
    }

    /// Fetches the records that verify the guarantees in `lookup` from `peer`, which has sent it.
    /// After a failure, their epochs are reported as unknown.
    pub(crate) async fn fetch_signer_records(&self, peer: &PeerDetails, lookup: &GuaranteeLookup) {
        if let (Some(fetcher), GuaranteeLookup::Found(guarantees)) =
            (&self.schedule_fetcher, lookup)
        {
            for guarantee in guarantees {
                let epochs = self.parameters().get_epoch_range(guarantee.slot..=guarantee.slot);
                let _ = fetcher.fetch_epochs(peer, epochs).await;
            }
        }
    }

    /// Fetches the records that name the holders since `first_slot`. Without them, only the
    /// current holders are asked.
    pub(crate) async fn fetch_holder_records(&self, first_slot: Slot) {
        let (Some(fetcher), parameters) = (&self.schedule_fetcher, self.parameters()) else {
            return;
        };
        let epochs = parameters.get_epoch_range(first_slot..=self.get_slot());
        let latest = fetcher.schedule.get_latest_epoch(epochs.end - 1);
        let epochs = epochs.start..latest.index();
        if fetcher.schedule.find_missing(epochs.clone()).is_none() {
            return;
        }
        let mut peers = self.rank_validators(&latest, 0..parameters.validator_count);
        peers.truncate(MAX_HISTORY_PEER_COUNT);
        let epochs = &epochs;
        let fetch_records = |peer: Holder| async move {
            let _ = fetcher.fetch_epochs(&peer.to_peer(), epochs.clone()).await;
            fetcher.schedule.find_missing(epochs.clone()).map_or(Ok(()), |_| Err(Failure::Denied))
        };
        let deadline = Instant::now() + PAGE_TIMEOUT * MAX_HISTORY_PEER_COUNT as u32;
        self.collect(self.plan_single_request(peers, 0), deadline, fetch_records).await;
    }
}
