//! A network of real nodes on loopback or on simulated links, inside the test process.
#![allow(clippy::unwrap_used)]

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{
    Client, ClientConfig, EventKind, PackageBuilder, SubmitOptions,
    authority::{DesiredState, Planner, ProgramId, Rollup},
};
use coreguard_network::{
    bind_socket,
    quinn::AsyncUdpSocket,
    simulation::{self, Link},
};
use coreguard_node::{Environment, Node, Settings};
use coreguard_protocol::{
    ChainView, CodeHash, CoreIndex, Group, Network, Parameters, Schedule, Seed, SigningKey,
    ValIndex, Validator, VerifiedReceipt, development,
};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use coreguard_runtime::{Clock, SystemClock, TokioClock, enable_inline_execution};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const SIMULATED_GENESIS_TIME: Duration = Duration::from_secs(1_000);

pub type Socket = Arc<dyn AsyncUdpSocket>;
pub type EventLog = Arc<Mutex<Vec<(ValIndex, EventKind)>>>;

/// A network and its validators' sockets, before any node runs.
pub struct Genesis {
    pub network: Network,
    pub state: DesiredState,
    pub sockets: Vec<Socket>,
    simulation: Option<Simulation>,
}

/// Replaces loopback and the system's clocks.
struct Simulation {
    links: simulation::Network,
    clock: Arc<TokioClock>,
    host_count: AtomicU16,
}

pub struct Cluster {
    pub nodes: Vec<Option<Node>>,
    pub client: Client,
    pub genesis: Genesis,
    pub directory: TempDir,
}

/// Gives another report than the built-in refiner.
pub struct AlteredRefiner;

impl Refiner for AlteredRefiner {
    fn has_program(&self, _: &CodeHash) -> bool {
        true
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        Ok(ItemOutput { gas_used: 1, ..BuiltinRefiner.refine(input)? })
    }
}

pub fn get_builder_seed() -> Seed {
    development::get_seed(10_000)
}

pub fn get_builder_key() -> SigningKey {
    get_builder_seed().derive_signing_key()
}

pub fn get_planner() -> Planner {
    Planner { seed: development::get_authority_seed(), horizon_epochs: NonZeroU32::new(8).unwrap() }
}

/// Returns parameters with short slots and no rotation within a test.
pub fn get_parameters(validator_count: ValIndex) -> Parameters {
    Parameters {
        slot_ms: 500,
        rotation_slots: 600,
        tickets_per_validator: 0,
        is_development: true,
        ..Parameters::new(validator_count, SystemClock.now())
    }
}

pub fn generate_file(len: usize) -> Bytes {
    let mut file = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut file);
    file.into()
}

pub fn record_events() -> (SubmitOptions, EventLog) {
    let (log, mut options) = (EventLog::default(), SubmitOptions::default());
    let events = log.clone();
    options.on_event =
        Some(Arc::new(move |event| events.lock().push((event.validator, event.kind))));
    (options, log)
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(WAIT_TIMEOUT, poll).await.expect("the condition did not hold within WAIT_TIMEOUT");
}

pub fn bind_loopback() -> Socket {
    bind_socket(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).unwrap()
}

impl Simulation {
    fn bind_socket(&self) -> Socket {
        self.links.bind(self.host_count.fetch_add(1, Relaxed), Link::default())
    }
}

impl Genesis {
    pub fn new(parameters: Parameters) -> Self {
        Self::with_programs(parameters, ProgramId::get_builtins())
    }

    pub fn with_programs(parameters: Parameters, programs: Vec<ProgramId>) -> Self {
        Self::with_simulation(parameters, programs, None)
    }

    /// As [`Self::with_programs`], in virtual time. The test's runtime must start paused.
    pub fn new_simulated(parameters: Parameters, programs: Vec<ProgramId>) -> Self {
        enable_inline_execution();
        let simulation = Simulation {
            links: simulation::Network::new(1),
            clock: Arc::new(TokioClock::new(SIMULATED_GENESIS_TIME)),
            host_count: AtomicU16::new(0),
        };
        let genesis_time_ms = SIMULATED_GENESIS_TIME.as_millis() as u64;
        let parameters = Parameters { genesis_time_ms, ..parameters };
        Self::with_simulation(parameters, programs, Some(simulation))
    }

    fn with_simulation(
        parameters: Parameters,
        programs: Vec<ProgramId>,
        simulation: Option<Simulation>,
    ) -> Self {
        let bind_host = |_| simulation.as_ref().map_or_else(bind_loopback, Simulation::bind_socket);
        let sockets: Vec<_> = (0..parameters.validator_count).map(bind_host).collect();
        let validators = (0..).zip(&sockets).map(|(id, socket)| {
            Validator::new(&development::get_seed(id), socket.local_addr().unwrap())
        });
        let rollup = Rollup {
            quota: None,
            builder: get_builder_key().public(),
            cores: (0..parameters.core_count()).collect(),
        };
        let state = DesiredState {
            block_ms: None,
            packages_per_slot: None,
            bytes_per_slot: None,
            programs,
            next_authority: None,
            next_authority_proof: None,
            revoked: Vec::new(),
            rollups: vec![rollup],
            validators: validators.collect(),
        };
        let roster = state.to_roster(&parameters).unwrap();
        let epoch_count = get_planner().horizon_epochs.get() + 1;
        let network = development::build_network(parameters, roster, epoch_count).unwrap();
        Self { network, state, sockets, simulation }
    }

    /// Returns a client that knows only the first record.
    pub fn create_client(&self, seed: u8) -> Client {
        let socket = self.simulation.as_ref().map_or_else(bind_loopback, Simulation::bind_socket);
        let mut config = ClientConfig::new(Arc::new(Schedule::new(self.network.clone())), socket);
        if let Some(simulation) = &self.simulation {
            config.clock = simulation.clock.clone();
        }
        Client::new(ClientConfig { seed: [seed; 32].into(), ..config }).unwrap()
    }
}

pub fn get_group(client: &Client, core: CoreIndex) -> Group {
    let slot = client.get_current_slot();
    client.schedule().get_epoch_at(slot).unwrap().get_guarantors(core, slot).unwrap()
}

impl Cluster {
    /// Starts every node, and waits until all sign packages of the current slot.
    pub async fn start(parameters: Parameters) -> Self {
        Self::start_with_refiner(Genesis::new(parameters), Arc::new(BuiltinRefiner)).await
    }

    /// As [`Self::start`], in virtual time, for a test whose steps must fall into certain slots. The
    /// test's runtime must start paused.
    pub async fn start_simulated(parameters: Parameters) -> Self {
        let genesis = Genesis::new_simulated(parameters, ProgramId::get_builtins());
        Self::start_with_refiner(genesis, Arc::new(BuiltinRefiner)).await
    }

    pub async fn start_with_refiner(genesis: Genesis, refiner: Arc<dyn Refiner>) -> Self {
        let directory = TempDir::new().unwrap();
        let nodes = genesis.sockets.iter().map(|_| None).collect();
        let mut cluster = Self { nodes, client: genesis.create_client(0), genesis, directory };
        for index in 0..cluster.client.parameters().validator_count {
            cluster.start_node_with_refiner(index, refiner.clone()).await;
        }
        wait_until(|| {
            cluster.nodes.iter().flatten().map(Node::get_status).all(|status| {
                status.sync.first_signable_anchor.is_some_and(|anchor| anchor <= status.slot)
            })
        })
        .await;
        cluster
    }

    pub async fn start_node(&mut self, index: ValIndex) {
        self.start_node_with_refiner(index, Arc::new(BuiltinRefiner)).await;
    }

    pub async fn start_node_with_refiner(&mut self, index: ValIndex, refiner: Arc<dyn Refiner>) {
        let socket = self.genesis.sockets[usize::from(index)].clone();
        let mut environment = Environment { refiner, ..Environment::new(socket) };
        if let Some(simulation) = &self.genesis.simulation {
            environment.clock = simulation.clock.clone();
            environment.raw_clock = simulation.clock.clone();
        }
        let node = Node::start(
            self.genesis.network.clone(),
            development::get_seed(index.into()),
            self.directory.path().join(format!("validator-{index}")),
            Settings::default(),
            environment,
        );
        self.nodes[usize::from(index)] = Some(node.await.unwrap());
    }

    /// Stops a node. Its socket stays bound, so it answers nothing from then on.
    pub async fn stop_node(&mut self, index: ValIndex) {
        self.nodes[usize::from(index)].take().unwrap().shutdown().await;
    }

    pub async fn certify(&self, core: CoreIndex, builder: PackageBuilder) -> VerifiedReceipt {
        let (work, key) = (builder.build().unwrap(), get_builder_key());
        self.client.submit_work(&work, &key, core, &[], SubmitOptions::default()).await.unwrap()
    }
}
