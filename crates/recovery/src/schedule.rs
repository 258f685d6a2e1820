//! Fetches schedule records from peers (CE 233, or CE 210 from release 0.1.0).

use std::{cmp::Ordering, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, RecordList, Schedule, ScheduleError, Slot, codec,
    messages::{GuaranteeLookup, ScheduleRequest},
};
use coreguard_request::{
    CallError, call,
    methods::{GetSchedule, GetScheduleRange},
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::timeout,
};

use crate::Recovery;

const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a peer supplied no records.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScheduleFetchError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Invalid(#[from] ScheduleError),
}

/// Lets concurrent calls share one search for records.
///
/// A search for a record that does not exist waits `PAGE_TIMEOUT` for a silent validator, and a liar
/// can name any epoch. So searches are queued by the evidence that their record exists.
#[derive(Default)]
pub struct RecordSearchLock {
    /// For epochs before the end of the known records, all of which have a record.
    earlier_epochs: Mutex<()>,
    /// For the epoch at that end, which may have just begun.
    next_epoch: Mutex<()>,
    later_epochs: Mutex<()>,
}

impl RecordSearchLock {
    /// Waits for the turn of a search that extends `schedule` up to `last_epoch`.
    pub async fn lock(&self, schedule: &Schedule, last_epoch: EpochIndex) -> MutexGuard<'_, ()> {
        let mutex = match last_epoch.cmp(&schedule.end_epoch()) {
            Ordering::Less => &self.earlier_epochs,
            Ordering::Equal => &self.next_epoch,
            Ordering::Greater => &self.later_epochs,
        };
        mutex.lock().await
    }
}

/// Adds peers' records to `schedule`.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct ScheduleFetcher {
    pub endpoint: Endpoint,
    pub schedule: Arc<Schedule>,
    pub class: TrafficClass,
    /// Lets the concurrent replies of a lookup share one search.
    pub(crate) search_lock: Arc<RecordSearchLock>,
}

impl ScheduleFetcher {
    /// Creates a fetcher whose requests have traffic class `class`.
    pub fn new(endpoint: Endpoint, schedule: Arc<Schedule>, class: TrafficClass) -> Self {
        Self { endpoint, schedule, class, search_lock: Arc::default() }
    }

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
        match timeout(PAGE_TIMEOUT, reply).await? {
            Err(error) if error.is_unsupported() => self.request_list_as_page(peer, request).await,
            result => result,
        }
    }

    /// As [`Self::request_page`], over CE 210. That cannot select the changes of authority, so the
    /// page has every record from `request.gap_start` on.
    async fn request_list_as_page(
        &self,
        peer: &PeerDetails,
        request: ScheduleRequest,
    ) -> Result<Bytes, CallError> {
        let reply = call::<GetSchedule>(&self.endpoint, peer, self.class, &request.gap_start);
        let (message, schedule) = (timeout(PAGE_TIMEOUT, reply).await??, self.schedule.clone());
        run_blocking(Pool::Short, move || {
            let RecordList(records) = codec::decode(&message)?;
            Ok(schedule.encode_records(&request, records.into_iter()))
        })
        .await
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

    /// Fetches the records that verify the guarantees in `lookup`, which `peer` has sent.
    /// After a failure, their epochs are reported as unknown.
    pub(crate) async fn fetch_signer_records(&self, peer: &PeerDetails, lookup: &GuaranteeLookup) {
        if let (Some(fetcher), GuaranteeLookup::Found(guarantees)) =
            (&self.schedule_fetcher, lookup)
        {
            for guarantee in guarantees {
                let epochs = self.parameters().get_epoch_range(guarantee.slot..=guarantee.slot);
                self.fetch_named_records(fetcher, peer, epochs.clone()).await;
                // A liar chooses the number of guarantees whose epochs have no record.
                if fetcher.schedule.find_missing(epochs).is_some() {
                    return;
                }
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
        while fetcher.schedule.find_missing(epochs.clone()).is_some()
            && self.search_records(fetcher, &[], epochs.clone()).await == Some(true)
        {}
    }
}
