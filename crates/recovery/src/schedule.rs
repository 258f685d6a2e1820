//! Requests schedule records from peers (CE 233).

mod updates;

use std::{cmp::Ordering, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::VoterKeys;
use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, Schedule, Slot,
    messages::{GuaranteeLookup, ScheduleRequest},
};
use coreguard_request::{CallError, call, methods::GetScheduleRange};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::timeout,
};

use crate::Recovery;

pub(crate) const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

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

/// What a search needs to add peers' final records to `schedule`.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct ScheduleFetcher {
    pub endpoint: Endpoint,
    pub schedule: Arc<Schedule>,
    pub class: TrafficClass,
    /// The BLS keys of the last verified head.
    pub(crate) voter_keys: Arc<parking_lot::Mutex<Option<VoterKeys>>>,
    /// The first epoch of the last signed record that its senders could not prove to be final.
    pub(crate) unproven_epoch: Arc<parking_lot::Mutex<Option<EpochIndex>>>,
    /// Lets the concurrent replies of a lookup share one search.
    pub(crate) search_lock: Arc<RecordSearchLock>,
}

impl ScheduleFetcher {
    /// Creates a fetcher whose requests have traffic class `class`.
    pub fn new(endpoint: Endpoint, schedule: Arc<Schedule>, class: TrafficClass) -> Self {
        let (voter_keys, unproven_epoch, search_lock) = Default::default();
        Self { endpoint, schedule, class, voter_keys, unproven_epoch, search_lock }
    }

    /// Returns a missing epoch for which a peer has sent a signed record without a proof.
    pub fn get_unproven_epoch(&self) -> Option<EpochIndex> {
        self.unproven_epoch.lock().filter(|&epoch| self.schedule.get_epoch(epoch).is_none())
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
