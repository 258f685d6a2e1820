//! The [`Client`]: its configuration, its clock and its requests.

use std::{net::SocketAddr, ops::RangeInclusive, sync::Arc, time::Duration};

use coreguard_network::{
    Endpoint, EndpointConfig, Role, TrafficClass, bind_wildcard_socket, quinn::AsyncUdpSocket,
};
use coreguard_protocol::{
    ChainView, MAX_CLOCK_SKEW, Network, Parameters, PeerDetails, Schedule, Seed, SigningKey, Slot,
    ValIndex,
};
use coreguard_recovery::{
    AddressBook, RecordSearchLock, Recovery, RecoveryConfig, Resolver, ScheduleFetcher,
    create_system_resolver,
};
use coreguard_request::{Method, ReplyOf, RequestOf, call};
use coreguard_runtime::{Clock, FlooredClock, SystemClock};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Error, RequestError,
    addresses::AddressFetcher,
    builders::BuilderCache,
    certification::CertifiedReports,
    parent_cache::ParentCache,
    read_retries::ReadRetries,
    submit::{AggregatorSearch, GroupMonitor, RecentFailures, RecentGuarantees, RunningPackages},
};

/// The limit on one small request, including its handshake.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The link rate in Mbit/s to validators on this host. At the default rate, a new client would
/// pace a 12 MB upload to a devnet over about 200 ms (`journal/rpc.md`).
pub const LOOPBACK_MBIT: u32 = 10_000;

/// What a [`Client`] takes from its environment.
pub struct ClientConfig {
    /// The network and its known records. Clients may share one, and each of them extends it.
    pub schedule: Arc<Schedule>,
    /// The socket of all connections.
    pub socket: Arc<dyn AsyncUdpSocket>,
    /// Decides the current slot. It must not be more than 500 ms ahead of the validators' clocks.
    pub clock: Arc<dyn Clock>,
    /// Derives the connection key and every random choice. It is unrelated to the builder key.
    pub seed: Seed,
    /// Replaces the derived connection key. A validator shows its own tickets to its own key only.
    pub connection_key: Option<SigningKey>,
    /// The expected link rate in Mbit/s. The send rate starts here and then adapts.
    pub link_mbit: u32,
    /// Validators to ask for schedule records besides those of the newest known record, which may
    /// all have been replaced. They are not trusted: the authority's signatures are verified.
    pub bootstrap_peers: Vec<PeerDetails>,
    /// Looks up the DNS names that validators announce.
    pub resolver: Resolver,
}

impl ClientConfig {
    /// Returns a configuration with the system clock and a random seed.
    pub fn new(schedule: Arc<Schedule>, socket: Arc<dyn AsyncUdpSocket>) -> Self {
        let (clock, seed) = (Arc::new(SystemClock), Seed::generate());
        Self {
            schedule,
            socket,
            clock,
            seed,
            connection_key: None,
            link_mbit: 500,
            bootstrap_peers: Vec::new(),
            resolver: create_system_resolver(),
        }
    }

    /// Returns [`ClientConfig::new`] for `network` on a free UDP port. It needs a Tokio runtime.
    pub fn bind(network: Network) -> Result<Self, Error> {
        let validators = &network.first_record().roster.validators;
        let socket = bind_wildcard_socket(0).map_err(Error::Socket)?;
        let is_local =
            validators.iter().all(|entry| SocketAddr::from(entry.address).ip().is_loopback());
        let defaults = Self::new(Arc::new(Schedule::new(network)), socket);
        Ok(if is_local { Self { link_mbit: LOOPBACK_MBIT, ..defaults } } else { defaults })
    }
}

/// Submits packages and reads data. It verifies everything that it returns. Cloning is cheap.
#[derive(Clone)]
pub struct Client {
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) endpoint: Endpoint,
    pub(crate) recovery: Recovery,
    pub(crate) schedule_fetcher: ScheduleFetcher,
    pub(crate) address_book: Arc<AddressBook>,
    pub(crate) clock: Arc<FlooredClock>,
    pub(crate) slow_guarantors: Arc<RecentFailures>,
    /// The guarantors that have refused CE 252, which release 0.3.0 lacks.
    pub(crate) outdated_guarantors: Arc<RecentFailures>,
    pub(crate) running_packages: Arc<RunningPackages>,
    pub(crate) recent_guarantees: Arc<RecentGuarantees>,
    pub(crate) aggregator_search: Arc<AggregatorSearch>,
    pub(crate) group_monitor: Arc<GroupMonitor>,
    pub(crate) builders: Arc<BuilderCache>,
    pub(crate) read_retries: Arc<ReadRetries>,
    pub(crate) certified_reports: Arc<CertifiedReports>,
    pub(crate) parent_cache: Arc<ParentCache>,
    pub(crate) ledger: Arc<crate::ledger::LedgerCache>,
    pub(crate) archive: Option<Arc<crate::archive::Archive>>,
    pub(crate) bootstrap_peers: Arc<[PeerDetails]>,
    rng: Arc<Mutex<ChaCha8Rng>>,
    /// Held while records are fetched, so that concurrent calls share one search.
    pub(crate) schedule_fetch_lock: Arc<RecordSearchLock>,
    _address_fetcher: Arc<AbortOnDropHandle<()>>,
}

impl Client {
    /// Creates a client of `network` on a free UDP port. Validators are dialed on first use.
    /// Must be called inside a Tokio runtime.
    pub fn connect(network: Network) -> Result<Self, Error> {
        Self::new(ClientConfig::bind(network)?)
    }

    /// Creates a client from `config`. Must be called inside a Tokio runtime.
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        let ClientConfig {
            schedule,
            socket,
            clock,
            seed,
            connection_key,
            link_mbit,
            bootstrap_peers,
            resolver,
        } = config;
        let clock = Arc::new(FlooredClock::new(clock, MAX_CLOCK_SKEW));
        let mut rng = ChaCha8Rng::from_seed(seed.derive_random_seed(b"client"));
        let secret_key = connection_key.map_or_else(
            || seed.derive_random_seed(b"client connection key"),
            |key| key.to_secret_bytes(),
        );
        let defaults = EndpointConfig::new(secret_key, schedule.network().id(), Role::Builder);
        let endpoint =
            Endpoint::new(EndpointConfig { link_mbit, seed: rng.random(), ..defaults }, socket)?;
        let recovery_config =
            RecoveryConfig { link_mbit, seed: rng.random(), ..Default::default() };
        let schedule_fetcher =
            ScheduleFetcher::new(endpoint.clone(), schedule.clone(), TrafficClass::Critical);
        let address_book = Arc::new(
            AddressBook::new(endpoint.clone(), schedule.clone(), clock.clone())
                .with_resolver(resolver),
        );
        let address_fetcher = AddressFetcher {
            book: address_book.clone(),
            endpoint: endpoint.clone(),
            schedule: schedule.clone(),
            clock: clock.clone(),
            bootstrap_peers: bootstrap_peers.clone(),
            rng: ChaCha8Rng::from_seed(seed.derive_random_seed(b"addresses")),
        };
        let recovery =
            Recovery::new(endpoint.clone(), schedule.clone(), clock.clone(), None, recovery_config)
                .with_schedule_fetcher(schedule_fetcher.clone())
                .with_measured_downlink();
        recovery.set_proven_slot(0);
        Ok(Self {
            _address_fetcher: Arc::new(AbortOnDropHandle::new(tokio::spawn(address_fetcher.run()))),
            address_book,
            recovery,
            schedule_fetcher,
            schedule,
            endpoint,
            clock,
            slow_guarantors: Arc::default(),
            outdated_guarantors: Arc::default(),
            running_packages: Arc::default(),
            recent_guarantees: Arc::default(),
            aggregator_search: Arc::default(),
            group_monitor: Arc::default(),
            builders: Arc::default(),
            read_retries: Arc::default(),
            certified_reports: Arc::default(),
            parent_cache: Arc::default(),
            ledger: Arc::default(),
            archive: None,
            bootstrap_peers: bootstrap_peers.into(),
            rng: Arc::new(Mutex::new(rng)),
            schedule_fetch_lock: Arc::default(),
        })
    }

    /// Closes all connections, which frees their memory on the validators at once.
    pub async fn close(&self) {
        self.group_monitor.stop();
        self.endpoint.close().await;
    }

    /// Returns the network's specification.
    pub fn network(&self) -> &Network {
        self.schedule.network()
    }

    /// Returns the network's fixed parameters.
    pub fn parameters(&self) -> &Parameters {
        self.schedule.parameters()
    }

    /// Returns the records known so far.
    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    /// Returns the transport, for streams that this library does not open itself.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Returns the client's clock, which follows the network's time after [`Self::sync_clock`].
    pub fn clock(&self) -> Arc<dyn Clock> {
        self.clock.clone()
    }

    /// Returns the slot that the client's clock is in.
    pub fn get_current_slot(&self) -> Slot {
        self.parameters().get_slot(self.clock.now())
    }

    /// Waits until `slot` has started.
    pub async fn wait_for_slot(&self, slot: Slot) {
        let start_time = self.parameters().get_slot_start(slot);
        // The wall clock may be set while the timer runs, so it is read again at least once a slot.
        while let Some(remaining) = start_time.checked_sub(self.clock.now())
            && !remaining.is_zero()
        {
            tokio::time::sleep(remaining.min(self.parameters().slot_duration())).await;
        }
    }

    /// Sends a small `request` to `peer`, and returns the only reply.
    pub(crate) async fn call<M: Method>(
        &self,
        peer: PeerDetails,
        request: &RequestOf<M>,
    ) -> Result<ReplyOf<M>, RequestError> {
        timeout(REQUEST_TIMEOUT, call::<M>(&self.endpoint, &peer, TrafficClass::Critical, request))
            .await?
    }

    /// Runs `operation`, which asks every validator, once the client's earlier requests leave room.
    pub(crate) async fn run_queued<T>(&self, operation: impl Future<Output = T> + Send) -> T {
        let (operation, count) = (operation.boxed(), self.parameters().validator_count.into());
        self.recovery.acquire_request_permit(count).await.run_operation(operation).await
    }

    pub(crate) fn with_group_monitor(&self, group_monitor: Arc<GroupMonitor>) -> Self {
        Self { group_monitor, ..self.clone() }
    }

    /// Returns all validator indices in random order.
    pub(crate) fn shuffle_validators(&self) -> Vec<ValIndex> {
        let mut indices: Vec<_> = (0..self.parameters().validator_count).collect();
        self.shuffle(&mut indices);
        indices
    }

    pub(crate) fn draw_duration(&self, range: RangeInclusive<Duration>) -> Duration {
        self.rng.lock().random_range(range)
    }

    pub(crate) fn shuffle<T>(&self, items: &mut [T]) {
        items.shuffle(&mut *self.rng.lock());
    }
}
