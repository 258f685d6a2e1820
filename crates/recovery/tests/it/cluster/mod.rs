//! Mock validators on a simulated network, and the packages that they hold.

mod packages;
mod server;

use std::{sync::Arc, time::Duration};

pub use coreguard_network::simulation::Link;
use coreguard_network::simulation::{Network, get_address};
use coreguard_network::{Endpoint, EndpointConfig, Role, TrafficClass};
use coreguard_protocol::{
    ChainView, Parameters, PeerDetails, RecordList, Schedule, ScheduleRecord, ValIndex, Validator,
    development,
};
use coreguard_recovery::{FetchOptions, LocalSource, Recovery, RecoveryConfig, Source};
use coreguard_runtime::{TokioClock, enable_inline_execution};
use futures::future::try_join_all;
pub use packages::TestPackage;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
pub use server::{Behavior, Server};
use tokio::time::{Instant, sleep};

pub const SLOT: Duration = Duration::from_secs(6);
pub const FROM_ANY: FetchOptions =
    FetchOptions { source: Source::Any, class: TrafficClass::Critical, timeout: SLOT };
pub const FROM_SHARDS: FetchOptions = FetchOptions { source: Source::Shards, ..FROM_ANY };

/// Readers' host indices and key IDs follow those of all validators.
const FIRST_READER_ID: u16 = 2_000;
pub const RETENTION_SLOTS: u32 = 10_000;
/// The epochs that the first schedule record covers.
const FIRST_EPOCH_COUNT: u32 = 1;

pub struct Cluster {
    pub chain: Arc<Schedule>,
    /// By host index, which is the validator index until a validator is replaced.
    pub servers: Vec<Arc<Server>>,
    pub rng: ChaCha8Rng,
    clock: TokioClock,
    network: Network,
    links: Vec<Link>,
    endpoints: Vec<Endpoint>,
    readers: Vec<PeerDetails>,
}

impl Cluster {
    /// Starts validators whose round-trip times to readers cycle through `round_trips_ms`.
    pub fn start(validator_count: ValIndex, round_trips_ms: &[u64]) -> Self {
        enable_inline_execution();
        let parameters = Parameters {
            retention_slots: RETENTION_SLOTS,
            ..Parameters::new(validator_count, Duration::ZERO)
        };
        let authorizers = vec![Vec::new(); parameters.core_count().into()];
        let addresses = (0..validator_count).map(get_address);
        let roster = development::build_roster(addresses, authorizers, Vec::new());
        let network = development::build_network(parameters, roster, FIRST_EPOCH_COUNT);
        let mut cluster = Self {
            chain: Arc::new(Schedule::new(network.expect("the parameters are valid"))),
            servers: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(validator_count.into()),
            clock: TokioClock::new(Duration::ZERO),
            network: Network::new(1),
            links: Vec::new(),
            endpoints: Vec::new(),
            readers: Vec::new(),
        };
        for &round_trip_ms in round_trips_ms.iter().cycle().take(validator_count.into()) {
            cluster.start_server(Duration::from_millis(round_trip_ms));
        }
        cluster
    }

    pub fn parameters(&self) -> &Parameters {
        self.chain.parameters()
    }

    /// Gives index `validator` to a new key with an empty disk from the next epoch on.
    pub fn replace_validator(&mut self, validator: ValIndex) {
        let host = self.start_server(Duration::from_millis(2));
        let mut record = self.chain.get_last_record();
        Arc::make_mut(&mut record.roster).validators[usize::from(validator)] =
            Validator::new(&development::get_seed(host.into()), get_address(host));
        let authority = development::get_authority_seed().derive_signing_key();
        let record = ScheduleRecord { first_epoch: self.chain.end_epoch(), ..record }
            .sign(&self.chain.network().id(), &authority);
        self.chain.extend(RecordList(vec![record])).expect("the record is valid");
    }

    /// Returns the endpoint of a new reader that is connected to every validator. It is part of
    /// their mesh, like a guarantor, so the connections stay open.
    pub async fn connect_reader(&mut self) -> Endpoint {
        let host = FIRST_READER_ID + self.readers.len() as u16;
        let reader = self.start_endpoint(host, Link::default());
        self.readers
            .push(Validator::new(&development::get_seed(host.into()), get_address(host)).to_peer());
        self.endpoints.iter().for_each(|endpoint| endpoint.set_validators(self.readers.clone()));
        let validators = self.get_first_validators();
        reader.set_validators(validators.clone());
        let dials = validators.iter().map(|validator| reader.connect(validator));
        try_join_all(dials).await.expect("every validator is up");
        // Connections that both sides dialed are merged in the meantime.
        sleep(Duration::from_secs(1)).await;
        reader
    }

    /// Returns a client without history that is connected to every validator.
    pub async fn create_client(&mut self) -> Recovery {
        let endpoint = self.connect_reader().await;
        self.create_recovery(endpoint, None, RecoveryConfig::default())
    }

    pub fn create_recovery(
        &self,
        endpoint: Endpoint,
        local: Option<Arc<dyn LocalSource>>,
        config: RecoveryConfig,
    ) -> Recovery {
        Recovery::new(endpoint, self.chain.clone(), Arc::new(self.clock), local, config)
    }

    /// Returns the recovery component of `validator` itself.
    pub fn create_validator_recovery(&self, validator: ValIndex) -> Recovery {
        let (index, config) = (usize::from(validator), RecoveryConfig::default());
        self.endpoints[index].set_validators(self.get_first_validators());
        self.create_recovery(
            self.endpoints[index].clone(),
            Some(self.servers[index].clone()),
            config,
        )
    }

    pub fn get_server(&self, validator: ValIndex) -> &Server {
        &self.servers[usize::from(validator)]
    }

    /// Returns all validator indices in random order.
    pub fn shuffle_validators(&mut self) -> Vec<ValIndex> {
        let mut validators = Vec::from_iter(0..self.parameters().validator_count);
        validators.shuffle(&mut self.rng);
        validators
    }

    pub fn set_behavior(&self, validators: &[ValIndex], behavior: Behavior) {
        for &validator in validators {
            self.get_server(validator).state.lock().behavior = behavior;
        }
    }

    /// Sets the link of each of `validators` to a change of its original link.
    pub fn change_links(&self, validators: &[ValIndex], change: impl Fn(Link) -> Link) {
        for &validator in validators {
            self.network.set_link(validator, change(self.links[usize::from(validator)]));
        }
    }

    pub fn set_first_reader_link(&self, link: Link) {
        self.network.set_link(FIRST_READER_ID, link);
    }

    /// Returns the bytes that all validators have declared lost.
    pub fn count_lost_bytes(&self) -> u64 {
        self.endpoints.iter().map(|endpoint| endpoint.get_stats().lost_bytes).sum()
    }

    /// Drops all datagrams from and to `validators`.
    pub fn disconnect(&self, validators: &[ValIndex]) {
        self.change_links(validators, |link| Link { loss: 1.0, ..link });
    }

    /// Returns the number of streams of `kind` that each validator has accepted.
    pub fn count_requests(&self, kind: u8) -> Vec<usize> {
        let count = |server: &Arc<Server>| {
            server.state.lock().request_kinds.iter().filter(|&&other| other == kind).count()
        };
        self.servers.iter().map(count).collect()
    }

    fn get_first_validators(&self) -> Vec<PeerDetails> {
        self.chain
            .network()
            .first_record()
            .roster
            .validators
            .iter()
            .map(Validator::to_peer)
            .collect()
    }

    fn start_server(&mut self, delay: Duration) -> u16 {
        let (host, link) = (self.servers.len() as u16, Link { delay, ..Link::default() });
        let endpoint = self.start_endpoint(host, link);
        self.servers.push(Server::spawn(host, self.chain.clone(), self.clock, endpoint.clone()));
        self.links.push(link);
        self.endpoints.push(endpoint);
        host
    }

    fn start_endpoint(&self, host: u16, link: Link) -> Endpoint {
        let secret_key = development::get_seed(host.into()).derive_signing_key().to_secret_bytes();
        let config = EndpointConfig::new(secret_key, self.chain.network().id(), Role::Validator);
        self.network.start_endpoint(host, config, link)
    }
}

/// Returns the output of `future` and the virtual time that it took.
pub async fn measure<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let started_at = Instant::now();
    (future.await, started_at.elapsed())
}
