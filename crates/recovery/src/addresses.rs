//! The newest address announcement of each validator (CE 224), applied to an endpoint.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    AddressAnnouncement, ChainView, Hash, HostPort, PeerDetails, PeerId, Public, Schedule, Slot,
    codec::Encode, list_tenures_since, verify_signatures,
};
use coreguard_request::{call, methods::ExchangeAddresses};
use coreguard_runtime::{Clock, Pool, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

use crate::{DNS_TIMEOUT, Resolver, create_system_resolver};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Each lookup holds a thread until the name server answers or the resolver gives up.
const MAX_CONCURRENT_DNS_LOOKUPS: usize = 64;

/// Verified announcements, at most one per validator.
pub struct AddressBook {
    shared: Arc<Shared>,
    schedule: Arc<Schedule>,
    clock: Arc<dyn Clock>,
    resolver: Resolver,
    lookup_tasks: Mutex<JoinSet<()>>,
    /// See [`Self::set_stored_anchor`].
    stored_anchor: Mutex<Slot>,
}

/// The part that lookup tasks use.
struct Shared {
    endpoint: Endpoint,
    state: Mutex<State>,
    lookup_permits: Semaphore,
    lookup_ended: Notify,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Public, Entry>,
    pinned: BTreeMap<Public, SocketAddr>,
    /// The keys whose lookup is running, each with the time until which callers wait for it.
    lookups: BTreeMap<Public, Instant>,
    /// How many lookups have changed an address.
    resolved_count: u64,
}

struct Entry {
    announcement: AddressAnnouncement,
    /// The announced literal, or the result of the last successful lookup.
    address: Option<SocketAddr>,
    is_looked_up: bool,
}

impl State {
    fn get_override(&self, key: &Public) -> Option<SocketAddr> {
        self.pinned.get(key).copied().or_else(|| self.entries.get(key)?.address)
    }

    fn apply_override(&self, endpoint: &Endpoint, key: Public) {
        endpoint.override_address(PeerId(key), self.get_override(&key));
    }

    fn is_newer(&self, new: &AddressAnnouncement) -> bool {
        self.entries.get(&new.key).is_none_or(|known| known.announcement.sequence < new.sequence)
    }
}

impl Shared {
    /// Ends the lookup of `name`, whose result applies unless `key` has announced another since.
    fn finish_lookup(&self, key: Public, name: &HostPort, address: Option<SocketAddr>) {
        let state = &mut *self.state.lock();
        state.lookups.remove(&key);
        if let Some(entry) = state.entries.get_mut(&key)
            && entry.announcement.address.as_ref() == Some(name)
        {
            entry.is_looked_up = true;
            if address.is_some() && address != entry.address {
                entry.address = address;
                state.resolved_count += 1;
                state.apply_override(&self.endpoint, key);
            }
        }
        self.lookup_ended.notify_waiters();
    }
}

impl AddressBook {
    /// Creates an empty book for the validators of `schedule`.
    pub fn new(endpoint: Endpoint, schedule: Arc<Schedule>, clock: Arc<dyn Clock>) -> Self {
        let shared = Arc::new(Shared {
            endpoint,
            state: Mutex::default(),
            lookup_permits: Semaphore::new(MAX_CONCURRENT_DNS_LOOKUPS),
            lookup_ended: Notify::new(),
        });
        let resolver = create_system_resolver();
        let stored_anchor = Mutex::new(Slot::MAX);
        Self { shared, schedule, clock, resolver, lookup_tasks: Mutex::default(), stored_anchor }
    }

    /// Replaces the operating system's resolver.
    pub fn with_resolver(self, resolver: Resolver) -> Self {
        Self { resolver, ..self }
    }

    /// Makes `peer` be dialed at its given address, whatever it announces or the schedule says.
    pub fn pin_address(&self, peer: &PeerDetails) {
        let mut state = self.shared.state.lock();
        state.pinned.insert(peer.id.0, peer.addr.into());
        state.apply_override(&self.shared.endpoint, peer.id.0);
    }

    /// Sets the oldest anchor slot that validators may still store. Keys that have held an index since
    /// `anchor_slot` count as scheduled, even if a jump of the network's time has overtaken their tenure.
    pub fn set_stored_anchor(&self, anchor_slot: Slot) {
        *self.stored_anchor.lock() = anchor_slot;
    }

    /// Returns the announcement of `key`.
    pub fn get_announcement(&self, key: &Public) -> Option<AddressAnnouncement> {
        self.shared.state.lock().entries.get(key).map(|entry| entry.announcement.clone())
    }

    /// Returns all announcements, by ascending key.
    pub fn list_announcements(&self) -> Vec<AddressAnnouncement> {
        self.shared.state.lock().entries.values().map(|entry| entry.announcement.clone()).collect()
    }

    /// Returns a hash that differs between books with different announcements.
    pub fn compute_digest(&self) -> Hash {
        let get_version = |entry: &Entry| (entry.announcement.key, entry.announcement.sequence);
        let versions = Vec::from_iter(self.shared.state.lock().entries.values().map(get_version));
        coreguard_coding::hash_many(&[&versions.encode()])[0]
    }

    /// Adds each of `announcements` that a scheduled validator signed and that is newer than the
    /// known one. [`Self::resolve_names`] applies those with a DNS name.
    pub async fn add_announcements(&self, mut announcements: Vec<AddressAnnouncement>) {
        announcements.retain(|announcement| self.shared.state.lock().is_newer(announcement));
        if announcements.is_empty() {
            return;
        }
        let (keys, network_id) = (self.list_scheduled_keys(), self.schedule.network().id());
        announcements.retain(|announcement| keys.contains_key(&announcement.key));
        let claims =
            Vec::from_iter(announcements.iter().map(|each| each.to_signed_message(&network_id)));
        let validity = run_blocking(Pool::Short, move || verify_signatures(&claims)).await;
        let mut state = self.shared.state.lock();
        for (announcement, is_valid) in announcements.into_iter().zip(validity) {
            if is_valid && state.is_newer(&announcement) {
                let key = announcement.key;
                let address = announcement.address.as_ref().and_then(HostPort::to_literal);
                state.entries.insert(key, Entry { announcement, address, is_looked_up: false });
                state.apply_override(&self.shared.endpoint, key);
            }
        }
    }

    /// Removes the announcements of validators that have left the schedule.
    pub fn remove_retired(&self) {
        let keys = self.list_scheduled_keys();
        self.shared.state.lock().entries.retain(|key, _| keys.contains_key(key));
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
        let endpoint = &self.shared.endpoint;
        let reply = call::<ExchangeAddresses>(endpoint, peer, TrafficClass::Reads, &request);
        let Ok(Ok(announcements)) = timeout(REQUEST_TIMEOUT, reply).await else { return false };
        self.add_announcements(announcements).await;
        true
    }

    /// As [`Self::exchange_with`]. If `peer` is silent at the address from the mesh or from an
    /// announcement, it is dialed at its given one. A connection that results stays in use.
    pub async fn exchange_at_address(
        &self,
        peer: &PeerDetails,
        offer: Option<AddressAnnouncement>,
    ) -> bool {
        let Shared { endpoint, state, .. } = &*self.shared;
        if endpoint.is_awaiting_answer(&peer.id) {
            endpoint.override_address(peer.id, Some(peer.addr.into()));
        }
        let has_answered = self.exchange_with(peer, offer, true).await;
        state.lock().apply_override(endpoint, peer.id.0);
        has_answered
    }

    /// Starts a lookup of the DNS name of each validator that is needed but does not answer. Its
    /// result applies whenever it arrives. A name that does not resolve keeps its previous address.
    pub fn resolve_names(&self) {
        let mut tasks = self.lookup_tasks.lock();
        while tasks.try_join_next().is_some() {}
        let mut scheduled = None;
        let State { entries, pinned, lookups, .. } = &mut *self.shared.state.lock();
        for (&key, entry) in entries {
            let Some(name) = &entry.announcement.address else { continue };
            if name.to_literal().is_some()
                || key == self.shared.endpoint.local_id().0
                || pinned.contains_key(&key)
                || lookups.contains_key(&key)
                || !self.shared.endpoint.is_awaiting_answer(&PeerId(key))
            {
                continue;
            }
            // A name that never resolves must not delay every caller.
            let wait = if entry.is_looked_up { Duration::ZERO } else { DNS_TIMEOUT };
            lookups.insert(key, Instant::now() + wait);
            let scheduled = scheduled.get_or_insert_with(|| self.list_scheduled_keys());
            let scheduled = scheduled.get(&key).copied();
            let (shared, resolver, name) =
                (self.shared.clone(), self.resolver.clone(), name.clone());
            tasks.spawn(async move {
                let _permit = shared.lookup_permits.acquire().await;
                let result = (resolver(name.clone()).await)
                    .and_then(|addresses| HostPort::select_address(addresses, scheduled))
                    .inspect_err(|error| tracing::debug!(%name, %error, "cannot resolve a name"));
                shared.finish_lookup(key, &name, result.ok());
            });
        }
    }

    /// Waits until the first lookup of each name has ended or has taken [`DNS_TIMEOUT`].
    pub async fn wait_for_lookups(&self) {
        let deadlines = self.shared.state.lock().lookups.clone();
        for (key, deadline) in deadlines {
            loop {
                let lookup_ended = self.shared.lookup_ended.notified();
                let is_running = self.shared.state.lock().lookups.get(&key) == Some(&deadline);
                if !is_running || timeout_at(deadline, lookup_ended).await.is_err() {
                    break;
                }
            }
        }
    }

    /// As [`Self::wait_for_lookups`], and returns whether a name has resolved since
    /// [`Self::get_resolved_count`] returned `previous_count`. A failed request is then worth repeating.
    pub async fn has_resolved_since(&self, previous_count: u64) -> bool {
        self.wait_for_lookups().await;
        self.get_resolved_count() > previous_count
    }

    /// Returns how many lookups have changed a validator's address.
    pub fn get_resolved_count(&self) -> u64 {
        self.shared.state.lock().resolved_count
    }

    /// Returns the keys of the previous, current and next epochs and of the newest record, and the
    /// replaced ones that may still hold shards, each with its newest address in the schedule.
    fn list_scheduled_keys(&self) -> BTreeMap<Public, SocketAddr> {
        let parameters = self.schedule.parameters();
        let slot = parameters.get_slot(self.clock.now());
        let current = parameters.get_epoch_index(slot);
        let rosters = (current.saturating_sub(1)..=current.saturating_add(1))
            .map(|index| self.schedule.get_latest_epoch(index).roster().clone())
            .chain([self.schedule.get_last_record().roster]);
        let first_slot =
            parameters.get_oldest_retained_anchor(slot).min(*self.stored_anchor.lock());
        let tenures = (0..parameters.validator_count)
            .flat_map(|index| list_tenures_since(&*self.schedule, index, first_slot, slot));
        (tenures.map(|tenure| tenure.holder))
            .chain(rosters.flat_map(|roster| roster.validators.to_vec()))
            .map(|validator| (validator.ed25519, validator.address.into()))
            .collect()
    }
}
