//! The simulated hosts, their network and the operations on them.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use coreguard_client::{Client, ClientConfig, PackageBuilder, SignedPackage};
use coreguard_ledger::StateLimits;
use coreguard_network::{
    Endpoint, EndpointConfig, PeerDetails, Role,
    simulation::{Link, Network, get_address},
};
use coreguard_node::{Environment, Node, Settings, StartError};
use coreguard_protocol::{
    ChainView, CoreIndex, Group, Parameters, RecordList, Roster, Schedule, ScheduleRecord,
    SigningKey, Slot, ValIndex, Validator, development,
};
use coreguard_refine::build_development_network;
use coreguard_runtime::{Clock, TokioClock};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::{
    Host, HostIndex, Observer, SharedCpus, TestPackage, disks::DATA_DIRECTORY, host::SkewedClock,
    observer::Probe,
};

const GENESIS_TIME: Duration = Duration::from_secs(1_800_000_000);
const BUILDER_KEY_ID: u32 = 1_000_000;
const FIRST_CLIENT_INDEX: HostIndex = 2_000;
/// The time between the end of a process and the start of the next.
const RESTART_DELAY: Duration = Duration::from_millis(10);
const POLLS_PER_SLOT: u32 = 20;

/// Returns the builder key that every core authorizes.
pub fn get_builder_key() -> SigningKey {
    development::get_seed(BUILDER_KEY_ID).derive_signing_key()
}

/// Returns what is needed to connect to host `index`.
pub fn get_peer(index: HostIndex) -> PeerDetails {
    // Deriving a validator's keys costs more than most requests.
    static PEERS: Mutex<BTreeMap<HostIndex, PeerDetails>> = Mutex::new(BTreeMap::new());
    let derive_peer =
        || Validator::new(&development::get_seed(index.into()), get_address(index)).to_peer();
    PEERS.lock().entry(index).or_insert_with(derive_peer).clone()
}

/// What a [`Cluster`] starts from.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// Determines every random choice.
    pub seed: u64,
    /// The network's parameters.
    pub parameters: Parameters,
    /// The epochs that the first schedule record covers.
    pub epoch_count: u32,
    /// The ledger's interval, if it is not one slot.
    pub block_ms: Option<u32>,
    /// The packages that a core admits per slot. The default is 2, as in an upgraded network.
    pub packages_per_slot: u32,
    /// Whether validators announce BLS keys. Without them, a block takes a tenth of the real time.
    pub uses_bls_keys: bool,
    /// The bounds of the ledger's state.
    pub state_limits: StateLimits,
    /// Every host's link.
    pub link: Link,
    /// Every host's settings.
    pub settings: Settings,
}

impl ClusterConfig {
    /// Returns JAM's slots, with short rotations and epochs, no tickets and a 20 ms round trip.
    pub fn new(seed: u64, validator_count: ValIndex) -> Self {
        let parameters = Parameters {
            rotation_slots: 4,
            epoch_slots: 12,
            tickets_per_validator: 0,
            ..Parameters::new(validator_count, GENESIS_TIME)
        };
        let link = Link { delay: Duration::from_millis(10), ..Link::default() };
        Self {
            seed,
            parameters,
            epoch_count: 1_000,
            block_ms: None,
            packages_per_slot: 2,
            uses_bls_keys: false,
            state_limits: StateLimits::default(),
            link,
            settings: Settings::default(),
        }
    }
}

/// Validators and clients on one simulated network.
pub struct Cluster {
    /// The V first validators, then their successors.
    pub hosts: Vec<Host>,
    /// Carries all traffic.
    pub network: Network,
    /// Runs all validators.
    pub cpus: SharedCpus,
    /// Every record that the authority has signed. Nodes and clients have their own copies.
    pub schedule: Arc<Schedule>,
    /// Checks every process.
    pub observer: Arc<Observer>,
    /// The source of a scenario's random choices.
    pub rng: ChaCha8Rng,
    /// The link of a new process or client.
    pub link: Link,
    uses_bls_keys: bool,
    clock: TokioClock,
    /// Ahead of `clock` by the largest error that all hosts have shared.
    pub(crate) network_clock: Arc<SkewedClock>,
    /// The wall clock of all clients.
    client_clock: Arc<SkewedClock>,
    next_client_index: HostIndex,
}

impl Cluster {
    /// Starts all validators, and returns once they sign packages of the current slot.
    pub async fn start(config: ClusterConfig) -> Self {
        let ClusterConfig {
            seed,
            parameters,
            epoch_count,
            block_ms,
            packages_per_slot,
            uses_bls_keys,
            state_limits,
            link,
            settings,
        } = config;
        let (validator_count, builder) = (parameters.validator_count, get_builder_key().public());
        let addresses = (0..validator_count).map(get_address);
        // The genesis time is part of the network ID, and thus of every hash.
        let genesis_time_ms = parameters.genesis_time_ms + seed % (1 << 32);
        let parameters = Parameters { genesis_time_ms, ..parameters };
        let defaults =
            build_development_network(parameters.clone(), addresses, builder, epoch_count);
        let mut roster =
            Roster::clone(&defaults.expect("the parameters are valid").first_record().roster);
        roster.set_block_ms(block_ms.unwrap_or(parameters.slot_ms));
        roster.set_packages_per_slot(packages_per_slot);
        let specification = development::build_network(parameters, roster, epoch_count);
        let schedule = Arc::new(Schedule::new(specification.expect("the parameters are valid")));
        let clock = TokioClock::new(Duration::from_millis(genesis_time_ms));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let hosts = (0..validator_count)
            .map(|index| Host::new(index, index, settings.clone(), clock, rng.random()));
        let mut cluster = Self {
            hosts: hosts.collect(),
            cpus: SharedCpus::default(),
            network: Network::new(rng.random()),
            observer: Arc::new(Observer::new(schedule.clone())),
            next_client_index: FIRST_CLIENT_INDEX,
            schedule,
            rng,
            link,
            uses_bls_keys,
            clock,
            network_clock: Arc::new(SkewedClock::new(clock)),
            client_clock: Arc::new(SkewedClock::new(clock)),
        };
        cluster.observer.ledger.lock().limits = state_limits;
        cluster.restart(0..validator_count).await;
        assert!(cluster.wait_until_signing(100).await, "a new network does not start signing");
        cluster
    }

    /// Returns the network's parameters.
    pub fn parameters(&self) -> &Parameters {
        self.schedule.parameters()
    }

    /// Returns host `index`.
    pub fn get_host(&self, index: HostIndex) -> &Host {
        &self.hosts[usize::from(index)]
    }

    /// Returns the indices of all hosts.
    pub fn list_hosts(&self) -> std::ops::Range<HostIndex> {
        0..self.hosts.len() as HostIndex
    }

    /// Returns the hosts that have a process.
    pub fn list_running_hosts(&self) -> Vec<HostIndex> {
        self.list_hosts().filter(|&host| self.get_host(host).node.is_some()).collect()
    }

    /// Returns the host whose key has index `validator` in `slot`.
    pub fn get_holder(&self, validator: ValIndex, slot: Slot) -> HostIndex {
        let epoch = self.schedule.get_epoch_at(slot).expect("the schedule covers `slot`");
        let key = epoch.get_validator(validator).ed25519;
        (self.list_hosts().find(|&host| self.get_host(host).public_key == key))
            .expect("every validator has a host")
    }

    /// Returns the slot that the network must be in.
    pub fn get_slot(&self) -> Slot {
        self.parameters().get_slot(self.network_clock.now())
    }

    /// Sets the clocks of all hosts and clients `slot_count` slots ahead of the true time. The network's slots
    /// then follow, and do not go back with a later call.
    pub fn set_clocks_ahead(&self, slot_count: Slot) {
        let offset = self.parameters().slot_duration() * slot_count;
        let network_offset = self.network_clock.now().saturating_sub(self.clock.now()).max(offset);
        self.observer.ledger.lock().clock_step_count += 1;
        self.network_clock.set_offset(network_offset.as_millis() as i64);
        self.client_clock.set_offset(offset.as_millis() as i64);
        self.hosts.iter().for_each(|host| host.set_clock_offset(offset.as_millis() as i64));
    }

    /// Takes the network's slot from host `index`. Floors do not advance while all hosts are down.
    pub fn follow_host_time(&self, index: HostIndex) {
        let time_ms = self.get_host(index).get_status().expect("the host runs").sync.time_ms;
        self.network_clock.set_offset(time_ms as i64 - self.clock.now().as_millis() as i64);
    }

    fn count_slow_clocks(&self) -> usize {
        self.hosts.iter().filter(|host| host.clock.now() < self.network_clock.now()).count()
    }

    /// Tells the observer whether the network may lose time now. A validator supplies its time if it signs
    /// and `is_reachable`.
    pub(crate) fn record_outage(&self, is_reachable: impl Fn(HostIndex) -> bool) {
        let (parameters, slot) = (self.parameters(), self.get_slot());
        let hosts = (0..parameters.validator_count).map(|index| self.get_holder(index, slot));
        let statuses = hosts
            .filter(|&host| is_reachable(host))
            .filter_map(|host| self.get_host(host).get_status());
        let signing = statuses.filter(|status| status.sync.first_signable_anchor.is_some());
        let get_lag =
            |time_ms| self.network_clock.now().saturating_sub(Duration::from_millis(time_ms));
        let lags = Vec::from_iter(signing.map(|status| get_lag(status.sync.time_ms)));
        let is_outage = usize::from(parameters.validator_count) - lags.len()
            > parameters.two_thirds()
            && self.count_slow_clocks() >= parameters.confirmation_threshold();
        let time_lag = lags.iter().copied().max().filter(|_| lags.len() >= parameters.quorum());
        self.observer.record_outage(is_outage, time_lag);
    }

    /// Returns the current guarantors of `core`.
    pub fn get_guarantors(&self, core: CoreIndex) -> Group {
        let slot = self.get_slot();
        (self.schedule.get_epoch_at(slot).and_then(|epoch| epoch.get_guarantors(core, slot)))
            .expect("the core exists and the schedule covers the slot")
    }

    /// Returns a package of `core` that is anchored at the current slot.
    pub fn sign(&self, core: CoreIndex, builder: PackageBuilder) -> SignedPackage {
        let (work, key) = (builder.build().expect("the work is within limits"), get_builder_key());
        work.sign(self.schedule.network(), core, self.get_slot(), &key)
    }

    /// As [`Self::sign`], for a valid package, which validators may then refine and sign.
    pub fn prepare(&self, core: CoreIndex, builder: PackageBuilder) -> Arc<TestPackage> {
        self.observer.register(self.sign(core, builder))
    }

    /// Returns a client that knows only `network.json`, and any bootstrap peers of host 0.
    pub fn create_client(&mut self) -> Client {
        self.next_client_index += 1;
        let schedule = Arc::new(Schedule::new(self.schedule.network().clone()));
        let socket = self.network.bind(self.next_client_index, self.link);
        let socket = self.cpus.get_client_process(self.next_client_index).wrap_socket(socket);
        let config = ClientConfig {
            clock: self.client_clock.clone(),
            seed: self.rng.random::<[u8; 32]>().into(),
            link_mbit: self.link.mbit as u32,
            bootstrap_peers: self.get_host(0).settings.bootstrap_peers.clone(),
            ..ClientConfig::new(schedule, socket)
        };
        Client::new(config).expect("the configuration is valid")
    }

    /// Returns the hosts of all clients so far.
    pub fn list_clients(&self) -> std::ops::RangeInclusive<HostIndex> {
        FIRST_CLIENT_INDEX + 1..=self.next_client_index
    }

    /// Starts a process on host `index`, after killing any earlier one.
    pub async fn start_node(&mut self, index: HostIndex) -> Result<(), StartError> {
        self.start_node_at(index, index).await
    }

    /// As [`Self::start_node`], but the process has the address of host `address_index`.
    pub async fn start_node_at(
        &mut self,
        index: HostIndex,
        address_index: HostIndex,
    ) -> Result<(), StartError> {
        self.kill([index]);
        sleep(RESTART_DELAY).await;
        let behind_count = self.count_slow_clocks();
        if behind_count == 0 || behind_count >= self.parameters().confirmation_threshold() {
            self.observer.set_old_floors(behind_count > 0);
        }
        let host = &mut self.hosts[usize::from(index)];
        host.start_count += 1;
        host.is_killed = Arc::default();
        let probe = Arc::new(Probe {
            observer: self.observer.clone(),
            host: index,
            validator: host.validator,
            key: host.get_key().public(),
            process_number: host.start_count,
            uses_bls_key: self.uses_bls_keys,
            is_killed: host.is_killed.clone(),
            clock: host.clock.clone(),
            network_clock: self.network_clock.clone(),
            behavior: host.behavior.clone(),
        });
        let process = self.cpus.get_process(index);
        let environment = Environment {
            socket: process.wrap_socket(self.network.bind(address_index, self.link)),
            task_gate: Some(Arc::new(process)),
            clock: host.clock.clone(),
            raw_clock: Arc::new(TokioClock::new(Duration::ZERO)),
            file_system: Arc::new(host.disk.clone()),
            refiner: probe.clone(),
            ledger_probe: Some(probe.clone()),
            interceptor: Some(probe),
        };
        let (network, settings) = (self.schedule.network().clone(), host.settings.clone());
        let start =
            Node::start(network, host.seed.clone(), DATA_DIRECTORY.into(), settings, environment);
        let clock = host.node.insert(start.await?).get_clock();
        // A process that starts behind its floor adds its saved offset to the wall clock, and so
        // shows the network's time plus any step of that clock.
        let (step, network_time) = (host.clock.take_forward_step(), self.network_clock.now());
        if host.clock.now() < network_time {
            let time = clock.now().min(network_time + step);
            self.observer.ledger.lock().record_clock(host.validator, time);
        }
        Ok(())
    }

    /// Calls [`Self::start_node`] for each of `hosts`, whose disks must work.
    pub async fn restart(&mut self, hosts: impl IntoIterator<Item = HostIndex>) {
        for index in hosts {
            self.start_node(index).await.expect("a node starts on a working disk");
        }
    }

    /// Ends the processes of `hosts` without notice to their peers. Unsynced writes survive.
    pub fn kill(&mut self, hosts: impl IntoIterator<Item = HostIndex>) {
        for index in hosts {
            self.network.unbind(index);
            self.get_host(index).is_killed.store(true, Ordering::Relaxed);
            self.hosts[usize::from(index)].node = None;
        }
    }

    /// Kills host `index`, and returns a bare endpoint with its key and address.
    pub fn impersonate(&mut self, index: HostIndex) -> Endpoint {
        self.kill([index]);
        let secret_key = self.get_host(index).get_key().to_secret_bytes();
        let config = EndpointConfig::new(secret_key, self.schedule.network().id(), Role::Validator);
        let endpoint = self.network.start_endpoint(index, config, self.link);
        endpoint.set_validators(self.list_hosts().map(get_peer).collect());
        endpoint
    }

    /// Cuts `hosts` off from all others and from existing clients, and ends earlier cuts.
    pub fn isolate(&self, hosts: &[HostIndex]) {
        let others = self.list_hosts().chain(self.list_clients());
        self.network.set_cuts(
            others.filter(|other| !hosts.contains(other)).flat_map(|other| {
                hosts.iter().flat_map(move |&host| [(host, other), (other, host)])
            }),
        );
    }

    /// Stalls the replies of host `index` on the streams of `kinds`.
    pub fn stall_replies(&self, index: HostIndex, kinds: &'static [u8]) {
        self.get_host(index).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            (!kinds.contains(&context.kind) || context.is_initiator).then_some(message)
        }));
    }

    /// Returns a new host for index `validator`. No record names it yet.
    pub fn add_host(&mut self, validator: ValIndex) -> HostIndex {
        let index = self.list_hosts().end;
        let settings = self.get_host(validator).settings.clone();
        self.hosts.push(Host::new(index, validator, settings, self.clock, self.rng.random()));
        index
    }

    /// Signs a record of `epoch_count` epochs in which a new host holds index `validator`, and
    /// returns that host. Nobody knows the record yet.
    pub fn replace_validator(&mut self, validator: ValIndex, epoch_count: u32) -> HostIndex {
        let index = self.add_host(validator);
        let entry = Validator::new(&self.get_host(index).seed, get_address(index));
        self.append_record(epoch_count, |roster| roster.validators[usize::from(validator)] = entry);
        index
    }

    /// Signs a record of `epoch_count` epochs with the last roster, as `edit` changes it.
    pub fn append_record(&mut self, epoch_count: u32, edit: impl FnOnce(&mut Roster)) {
        let mut roster = Roster::clone(&self.schedule.get_last_record().roster);
        edit(&mut roster);
        let record = ScheduleRecord {
            first_epoch: self.schedule.end_epoch(),
            epoch_count,
            seed: self.rng.random(),
            next_authority: None,
            roster: Arc::new(roster),
        };
        let authority = development::get_authority_seed().derive_signing_key();
        let signed = record.sign(&self.schedule.network().id(), &authority);
        self.schedule.extend(RecordList(vec![signed])).expect("the record follows the last one");
    }

    /// Offers the authority's records to the validators that are up, as the authority does.
    pub async fn publish_schedule(&mut self) {
        let client = self.create_client();
        let records = self.schedule.get_records(0, usize::MAX);
        client.schedule().extend(records).expect("the records are valid");
        client.exchange_records().await.expect("the schedule has an epoch");
    }

    /// Waits for `slot_count` slot durations.
    pub async fn wait_slots(&self, slot_count: Slot) {
        sleep(self.parameters().slot_duration() * slot_count).await;
    }

    /// Waits until `slot` starts.
    pub async fn wait_for_slot(&self, slot: Slot) {
        sleep(self.parameters().get_slot_start(slot).saturating_sub(self.network_clock.now()))
            .await;
    }

    /// Waits until the next rotation starts.
    pub async fn wait_for_rotation(&self) {
        self.wait_for_slot(self.parameters().get_rotation(self.get_slot()).end).await;
    }

    /// Polls `condition` for at most `max_slots`, and returns whether it became true.
    #[must_use]
    pub async fn wait_until(&self, max_slots: Slot, condition: impl Fn(&Self) -> bool) -> bool {
        let slot_duration = self.parameters().slot_duration();
        let deadline = Instant::now() + slot_duration * max_slots;
        while !condition(self) {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(slot_duration / POLLS_PER_SLOT).await;
        }
        true
    }

    /// Waits until every running node signs packages of the current slot.
    #[must_use]
    pub async fn wait_until_signing(&self, max_slots: Slot) -> bool {
        self.wait_until(max_slots, |cluster| {
            cluster.hosts.iter().filter_map(Host::get_status).all(|status| {
                status.sync.first_signable_anchor.is_some_and(|slot| slot <= cluster.get_slot())
            })
        })
        .await
    }
}
