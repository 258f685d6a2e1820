//! The newest address announcement of each validator (CE 224), applied to an endpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    AddressAnnouncement, ChainView, Hash, HostPort, PeerDetails, PeerId, Public, Schedule,
    codec::Encode, list_tenures, verify_signatures,
};
use coreguard_request::{call, methods::ExchangeAddresses};
use coreguard_runtime::{Clock, Pool, run_blocking};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_DNS_LOOKUPS: usize = 16;
/// After this time, a name server that does not answer stops delaying other names.
const DNS_TIMEOUT: Duration = Duration::from_secs(2);

/// Verified announcements, at most one per validator.
pub struct AddressBook {
    endpoint: Endpoint,
    schedule: Arc<Schedule>,
    clock: Arc<dyn Clock>,
    entries: Mutex<BTreeMap<Public, AddressAnnouncement>>,
}

impl AddressBook {
    /// Creates an empty book for the validators of `schedule`.
    pub fn new(endpoint: Endpoint, schedule: Arc<Schedule>, clock: Arc<dyn Clock>) -> Self {
        Self { endpoint, schedule, clock, entries: Mutex::default() }
    }

    /// Returns the announcement of `key`.
    pub fn get_announcement(&self, key: &Public) -> Option<AddressAnnouncement> {
        self.entries.lock().get(key).cloned()
    }

    /// Returns all announcements, by ascending key.
    pub fn list_announcements(&self) -> Vec<AddressAnnouncement> {
        self.entries.lock().values().cloned().collect()
    }

    /// Returns a hash that differs between books with different announcements.
    pub fn compute_digest(&self) -> Hash {
        let versions =
            Vec::from_iter(self.entries.lock().values().map(|entry| (entry.key, entry.sequence)));
        coreguard_coding::hash_many(&[&versions.encode()])[0]
    }

    /// Adds each of `announcements` that a scheduled validator signed and that is newer than the
    /// known one. [`Self::resolve_names`] applies those with a DNS name.
    pub async fn add_announcements(&self, mut announcements: Vec<AddressAnnouncement>) {
        let is_newer = |entries: &BTreeMap<Public, AddressAnnouncement>,
                        new: &AddressAnnouncement| {
            entries.get(&new.key).is_none_or(|known| known.sequence < new.sequence)
        };
        announcements.retain(|announcement| is_newer(&self.entries.lock(), announcement));
        if announcements.is_empty() {
            return;
        }
        let (keys, network_id) = (self.list_scheduled_keys(), self.schedule.network().id());
        announcements.retain(|announcement| keys.contains(&announcement.key));
        let claims =
            Vec::from_iter(announcements.iter().map(|each| each.to_signed_message(&network_id)));
        let validity = run_blocking(Pool::Short, move || verify_signatures(&claims)).await;
        let mut entries = self.entries.lock();
        for (announcement, is_valid) in announcements.into_iter().zip(validity) {
            if is_valid && is_newer(&entries, &announcement) {
                let address = announcement.address.as_ref().and_then(HostPort::to_literal);
                self.endpoint.override_address(PeerId(announcement.key), address);
                entries.insert(announcement.key, announcement);
            }
        }
    }

    /// Removes the announcements of validators that have left the schedule.
    pub fn remove_retired(&self) {
        let keys = self.list_scheduled_keys();
        self.entries.lock().retain(|key, _| keys.contains(key));
    }

    /// Sends `offer` to `peer`, and fetches its announcements if `should_fetch`. Returns whether
    /// `peer` answered.
    pub async fn exchange_with(
        &self,
        peer: &PeerDetails,
        offer: Option<AddressAnnouncement>,
        should_fetch: bool,
    ) -> bool {
        let request = (offer, should_fetch.then(|| self.compute_digest()));
        let reply = call::<ExchangeAddresses>(&self.endpoint, peer, TrafficClass::Reads, &request);
        let Ok(Ok(announcements)) = timeout(REQUEST_TIMEOUT, reply).await else { return false };
        self.add_announcements(announcements).await;
        true
    }

    /// Looks up the DNS name of each validator that is needed but does not answer. A name that
    /// does not resolve keeps its previous address.
    pub async fn resolve_names(&self) {
        let unanswered = (self.list_announcements().into_iter())
            .filter(|announcement| self.endpoint.is_awaiting_answer(&PeerId(announcement.key)));
        let resolve_name = |AddressAnnouncement { key, sequence, address, .. }| async move {
            let Some(name) = address.filter(|address| address.to_literal().is_none()) else {
                return;
            };
            // A lookup can block for seconds, which no thread of a `Pool` may.
            if let Ok(Ok(Ok(address))) =
                timeout(DNS_TIMEOUT, spawn_blocking(move || name.resolve())).await
                && self.get_announcement(&key).is_some_and(|known| known.sequence == sequence)
            {
                self.endpoint.override_address(PeerId(key), Some(address));
            }
        };
        stream::iter(unanswered)
            .for_each_concurrent(MAX_CONCURRENT_DNS_LOOKUPS, resolve_name)
            .await;
    }

    /// Returns the keys of the previous, current and next epochs and of the newest record, and the
    /// replaced ones that may still hold shards.
    fn list_scheduled_keys(&self) -> BTreeSet<Public> {
        let parameters = self.schedule.parameters();
        let slot = parameters.get_slot(self.clock.now());
        let current = parameters.get_epoch_index(slot);
        let rosters = (current.saturating_sub(1)..=current.saturating_add(1))
            .map(|index| self.schedule.get_latest_epoch(index).roster().clone())
            .chain([self.schedule.get_last_record().roster]);
        let tenures = (0..parameters.validator_count)
            .flat_map(|index| list_tenures(&*self.schedule, index, slot));
        rosters
            .flat_map(|roster| Vec::from_iter(roster.validators.iter().map(|each| each.ed25519)))
            .chain(tenures.map(|tenure| tenure.holder.ed25519))
            .collect()
    }
}
