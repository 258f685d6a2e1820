//! Validators whose ticket traffic a test can observe and alter.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{Client, ClientConfig};
use coreguard_network::{
    Endpoint, EndpointConfig, Interceptor, MessageContext, Role,
    simulation::{Link, Network, get_address},
};
use coreguard_node::{Environment, Event, Node, Settings};
use coreguard_protocol::{
    ChainView, EpochIndex, Parameters, Schedule, SigningKey, ValIndex,
    development::get_seed,
    messages::{LotteryStatus, TicketId, TicketMessage, TicketOutcome},
};
use coreguard_refine::build_development_network;
use coreguard_runtime::{Clock, TokioClock, enable_inline_execution};
use coreguard_store::{Fault, FaultKind, MemoryFileSystem};
use coreguard_tickets::{Lottery, RingProver};
use parking_lot::Mutex;
use tokio::time::sleep;

pub const VALIDATOR_COUNT: ValIndex = 9;
const GENESIS_TIME: Duration = Duration::from_secs(1_000);
const BUILDER_ID: u16 = 100;

/// Decides what a validator sends instead of a message. `None` stalls the stream.
type Rule = Box<dyn FnMut(ValIndex, &MessageContext, Bytes) -> Option<Bytes> + Send>;

struct RuleInterceptor {
    validator: ValIndex,
    rule: Arc<Mutex<Rule>>,
}

impl Interceptor for RuleInterceptor {
    fn intercept(&self, context: &MessageContext, message: Bytes) -> Option<Bytes> {
        self.rule.lock()(self.validator, context, message)
    }
}

pub struct Cluster {
    pub clock: TokioClock,
    /// The lottery that runs in epoch 0.
    pub lottery: Lottery,
    pub disks: Vec<MemoryFileSystem>,
    schedule: Arc<Schedule>,
    network: Network,
    settings: Settings,
    nodes: Vec<Option<Node>>,
    rule: Arc<Mutex<Rule>>,
    /// Each [`Event::TicketPooled`], across restarts.
    announcements: Arc<Mutex<Vec<(ValIndex, TicketId)>>>,
}

impl Cluster {
    /// Starts validators that make no tickets of their own.
    pub async fn start() -> Self {
        Self::start_with(2, Settings { is_ticket_generation_enabled: false, ..Settings::default() })
            .await
    }

    pub async fn start_with(tickets_per_validator: u8, settings: Settings) -> Self {
        enable_inline_execution();
        let defaults = Parameters::new(VALIDATOR_COUNT, GENESIS_TIME);
        let parameters = Parameters { epoch_slots: 60, tickets_per_validator, ..defaults };
        let builder = get_builder_key().public();
        let addresses = (0..VALIDATOR_COUNT).map(get_address);
        let network = build_development_network(parameters, addresses, builder, 8)
            .expect("the roster is valid");
        let schedule = Arc::new(Schedule::new(network));
        let mut cluster = Self {
            clock: TokioClock::new(GENESIS_TIME),
            lottery: Lottery::new(&*schedule, 1).expect("the first record covers epoch 1"),
            disks: (0..VALIDATOR_COUNT.into()).map(MemoryFileSystem::new).collect(),
            schedule,
            network: Network::new(1),
            settings,
            nodes: (0..VALIDATOR_COUNT).map(|_| None).collect(),
            rule: Arc::new(Mutex::new(Box::new(|_, _, message| Some(message)))),
            announcements: Arc::default(),
        };
        for validator in 0..VALIDATOR_COUNT {
            cluster.start_node(validator).await;
        }
        cluster
    }

    pub async fn start_node(&mut self, validator: ValIndex) {
        let environment = Environment {
            clock: Arc::new(self.clock),
            file_system: Arc::new(self.disks[usize::from(validator)].clone()),
            interceptor: Some(Arc::new(RuleInterceptor { validator, rule: self.rule.clone() })),
            ..Environment::new(self.network.bind(validator, Link::default()))
        };
        let (network, seed) = (self.schedule.network().clone(), get_seed(validator.into()));
        let node = Node::start(network, seed, "/data".into(), self.settings.clone(), environment);
        let node = node.await.expect("the disk has no fault");
        let (mut events, announcements) = (node.subscribe(), self.announcements.clone());
        tokio::spawn(async move {
            while let Ok(event) = events.recv().await {
                if let Event::TicketPooled { ticket, .. } = event {
                    announcements.lock().push((validator, ticket.id));
                }
            }
        });
        self.nodes[usize::from(validator)] = Some(node);
    }

    /// Cuts the validator's power: peers are not told, and unsynced writes may be lost.
    pub fn crash_node(&mut self, validator: ValIndex) {
        self.network.unbind(validator);
        self.nodes[usize::from(validator)] = None;
        self.disks[usize::from(validator)].crash();
    }

    /// Drops all traffic between `validator` and each of `peers`.
    pub fn cut_links(&self, validator: ValIndex, peers: impl IntoIterator<Item = ValIndex>) {
        self.network
            .set_cuts(peers.into_iter().flat_map(|peer| [(validator, peer), (peer, validator)]));
    }

    pub fn set_disk_fault(&self, validator: ValIndex, kind: Option<FaultKind>) {
        let fault = kind.map(|kind| Fault { kind, after_operations: 0 });
        self.disks[usize::from(validator)].set_fault(fault);
    }

    pub fn get_node(&self, validator: ValIndex) -> &Node {
        self.nodes[usize::from(validator)].as_ref().expect("the validator is running")
    }

    pub fn set_rule(
        &self,
        rule: impl FnMut(ValIndex, &MessageContext, Bytes) -> Option<Bytes> + Send + 'static,
    ) {
        *self.rule.lock() = Box::new(rule);
    }

    /// Returns a bare endpoint on host `host` with the key of development seed `seed_id`.
    pub fn start_endpoint(&self, host: u16, seed_id: u16) -> Endpoint {
        let key = get_seed(seed_id.into()).derive_signing_key().to_secret_bytes();
        let config = EndpointConfig::new(key, self.schedule.network().id(), Role::Builder);
        self.network.start_endpoint(host, config, Link::default())
    }

    pub fn start_client(&self) -> Client {
        let socket = self.network.bind(BUILDER_ID, Link::default());
        let defaults = ClientConfig::new(self.schedule.clone(), socket);
        let (clock, seed) = (Arc::new(self.clock), get_seed(BUILDER_ID.into()));
        Client::new(ClientConfig { clock, seed, ..defaults }).expect("the configuration is valid")
    }

    pub fn get_lottery(&self, epoch: EpochIndex) -> Lottery {
        Lottery::new(&*self.schedule, epoch).expect("the first record covers the epoch")
    }

    pub async fn sleep_until(&self, time: Duration) {
        sleep(time.saturating_sub(self.clock.now())).await;
    }

    /// Waits until `percent` of the first forwarding window has passed.
    pub async fn advance_to(&self, percent: u32) {
        self.sleep_until(self.lottery.timing().get_time_at(percent)).await;
    }

    pub async fn get_status(&self, validator: ValIndex, epoch: EpochIndex) -> LotteryStatus {
        let status = self.get_node(validator).get_lottery_status(Some(epoch)).await;
        status.expect("the epoch is the current one or the next")
    }

    /// Returns the outcome of the only ticket that `sender` submitted for epoch 1.
    pub async fn get_outcome(&self, sender: ValIndex) -> Option<TicketOutcome> {
        self.get_status(sender, 1).await.own_tickets?.pop()?.outcome
    }

    /// Returns the validators that announced ticket `id`, none of which may have done so twice.
    pub fn list_announcers(&self, id: TicketId) -> BTreeSet<ValIndex> {
        let mut announcers = BTreeSet::new();
        for &(validator, _) in self.announcements.lock().iter().filter(|entry| entry.1 == id) {
            assert!(announcers.insert(validator), "validator {validator} announced a ticket twice");
        }
        announcers
    }
}

pub fn get_builder_key() -> SigningKey {
    get_seed(BUILDER_ID.into()).derive_signing_key()
}

pub fn prove_ticket(lottery: &Lottery, member: ValIndex, attempt: u8) -> TicketMessage {
    let secret = get_seed(member.into()).derive_keyset().bandersnatch;
    let prover = RingProver::new(&lottery.get_ring());
    let ticket = prover.prove(member.into(), &secret, lottery.entropy(), attempt);
    TicketMessage { epoch: lottery.epoch(), ticket }
}
