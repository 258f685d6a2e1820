//! Starting, inspecting and stopping a validator.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use coreguard_ledger::{CoreHistory, VoterSecret};
use coreguard_network::{Endpoint, EndpointConfig, EndpointStats, PeerState, Role};
use coreguard_protocol::{
    CoreIndex, EpochIndex, MAX_CLOCK_SKEW, Network, PeerId, Public, Refusal, Schedule, Seed, Slot,
    ValIndex, development,
    messages::{CoreQueue, CustodyStatus, LotteryStatus, NodeStatus, RepairStatus, TicketMessage},
};
use coreguard_recovery::{AddressBook, Recovery, RecoveryConfig};
use coreguard_runtime::{FlooredClock, Pool, run_blocking, start_validator_pools};
use coreguard_store::{Identity, LockWatcher, StoreConfig};
use rand::Rng;
use tokio::{sync::broadcast, time::sleep};

use crate::{
    Environment, Event, Settings, Timeline,
    addresses::Addresses,
    chain::{
        Chain, ClockChecker, Peers, SavedFloor, ScheduleFollower, ScheduleLog, TimeFloorService,
        load_earlier_retention_time,
    },
    connection_ids::record_tagged_ids,
    custody::{Backlog, Bandwidth, Custody, DataDirectory, Retirement, Synchronizer},
    distribution::{Assurer, ClaimTable, Distributor},
    events::EventSender,
    guarantor::{self, Guarantor},
    ledger::{self, Ledger, LedgerStatus},
    limits::LoadMonitor,
    reads::Reads,
    relay::Relay,
    repair::Repair,
    server::Server,
    signer::Signer,
    supervisor::{Supervisor, TaskFailure},
    tickets::{self, Tickets},
    timing::UNLOCK_POLL_INTERVAL,
};

/// A running validator. Dropping it stops its tasks without telling its peers, like a crash.
pub struct Node {
    directory: LockWatcher,
    pub(crate) server: Arc<Server>,
    pub(crate) endpoint: Endpoint,
    recovery: Recovery,
    settings: Arc<Settings>,
    load: Arc<LoadMonitor>,
    events: EventSender,
    supervisor: Supervisor,
}

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error("the key is a well-known development key; make a secret one with `coreguard keygen`")]
    DevelopmentKey,
    #[error("cannot start the validator's threads")]
    Threads(#[source] std::io::Error),
    #[error(transparent)]
    Store(#[from] coreguard_store::Error),
    #[error(transparent)]
    Network(#[from] coreguard_network::Error),
}

/// A snapshot of a node's state.
#[derive(Clone, Debug)]
pub struct Status {
    /// The current slot by the local clock.
    pub slot: Slot,
    /// The validator's index, if it is in the previous, current or next epoch.
    pub validator_index: Option<ValIndex>,
    /// Whether it signs nothing until its clock and history are checked.
    pub is_syncing: bool,
    /// Whether it counts its missing shards after a start, or rebuilds a lost index. During a rebuild, it
    /// calls no package unknown.
    pub is_checking_history: bool,
    /// Whether it sheds load, because it is short of CPU time or its disk has stalled.
    pub is_overloaded: bool,
    /// How much longer a ready task waits than on a healthy node.
    pub queueing_delay: Duration,
    /// The cores that have a package in its queue, or have had a refusal or a cancellation.
    pub core_queues: BTreeMap<CoreIndex, CoreQueue>,
    /// What it tells peers about itself.
    pub sync: NodeStatus,
    /// How complete its shards are.
    pub custody: CustodyStatus,
    /// Its backlog of missing shards, and the rate of their repair.
    pub repair: RepairStatus,
    /// As in `custody`.
    pub missing_shard_count: usize,
    /// The length of the shards and proofs that handover and repair have stored since the start.
    pub restored_bytes: u64,
    /// The ledger's head and state.
    pub ledger: LedgerStatus,
    /// Connections and traffic.
    pub network: EndpointStats,
    /// Records and bytes on disk.
    pub store: coreguard_store::Stats,
}

impl Node {
    /// Opens `data_directory` and starts the validator that has `seed`.
    pub async fn start(
        network: Network,
        seed: Seed,
        data_directory: PathBuf,
        settings: Settings,
        environment: Environment,
    ) -> Result<Self, StartError> {
        if development::is_well_known(&seed) && !network.parameters().is_development {
            return Err(StartError::DevelopmentKey);
        }
        start_validator_pools().map_err(StartError::Threads)?;
        coreguard_coding::start_helper_threads();
        // Otherwise each rotation's first-time guarantors would build them on a package's path.
        coreguard_coding::Code::initialize_tables();
        let Environment { socket, clock, raw_clock, file_system, refiner, ledger_probe, .. } =
            environment;
        let (key, network_id) = (seed.derive_signing_key(), network.id());
        let store_config = StoreConfig {
            directory: data_directory,
            identity: Identity { network_id, validator_key: key.public().to_bytes() },
            retention_slots: network.parameters().retention_slots,
        };
        let (directory, floor, retention_time, schedule_log, has_untagged_connections) =
            run_blocking(Pool::Short, move || {
                let directory = DataDirectory::open(file_system, store_config)?;
                let is_upgrade = record_tagged_ids(&directory.files);
                let floor = SavedFloor::load(
                    &directory.files,
                    &directory.signing_log,
                    network.parameters(),
                );
                let retention_time =
                    load_earlier_retention_time(&directory, &floor, network.parameters());
                let schedule_log = Arc::new(ScheduleLog::load(directory.files.clone(), network));
                Ok::<_, StartError>((directory, floor, retention_time, schedule_log, is_upgrade))
            })
            .await?;
        let clock = Arc::new(FlooredClock::new(clock, MAX_CLOCK_SKEW));

        let (schedule, chain_seed) =
            (schedule_log.schedule.clone(), seed.derive_random_seed(b"node"));
        let chain = Arc::new(Chain::new(
            schedule,
            clock.clone(),
            retention_time,
            key.public(),
            chain_seed,
            ledger_probe,
        ));
        let random_seed = chain.create_rng("transport").random();
        let defaults = EndpointConfig::new(key.to_secret_bytes(), network_id, Role::Validator);
        let endpoint_config = EndpointConfig {
            mtu: settings.mtu.unwrap_or(defaults.mtu),
            max_mtu: settings.mtu.unwrap_or(defaults.max_mtu),
            loopback_mtu: settings.mtu.unwrap_or(defaults.loopback_mtu),
            link_mbit: settings.link_mbit.get(),
            seed: random_seed,
            has_untagged_connections,
            #[cfg(feature = "fault-injection")]
            interceptor: environment.interceptor,
            ..defaults
        };
        let endpoint = Endpoint::new(endpoint_config, socket)?;

        let (settings, supervisor) =
            (Arc::new(settings), Supervisor::with_gate(environment.task_gate.clone()));
        let (load, events) = (Arc::new(LoadMonitor::new(chain.parameters())), EventSender::new());
        supervisor.spawn_service("load monitor", {
            let load = load.clone();
            async move { load.run().await }
        });
        let directory_watcher = directory.files.watch_lock();
        let (files, signing_log) = (directory.files.clone(), directory.signing_log.clone());
        let peers = Peers::new(chain.clone(), endpoint.clone());
        let time_floor_service =
            TimeFloorService::start(peers.clone(), files.clone(), floor, &supervisor);
        let bootstrap_peers = settings.bootstrap_peers.clone();
        let schedule = ScheduleFollower::start(
            peers.clone(),
            schedule_log.clone(),
            bootstrap_peers,
            time_floor_service.clone(),
            &supervisor,
        );
        ClockChecker::start(peers.clone(), &supervisor);

        let cache_bytes = (settings.cache_mib as usize) << 20;
        let custody = Custody::start(
            directory,
            cache_bytes,
            chain.clone(),
            load.clone(),
            events.clone(),
            &supervisor,
        );
        let ledger_handles = ledger::Handles {
            peers: peers.clone(),
            custody: custody.clone(),
            files: files.clone(),
            schedule_log,
            raw_clock,
            settings: settings.clone(),
            supervisor: supervisor.clone(),
        };
        let ledger = Ledger::start(ledger_handles, VoterSecret::new(&seed));
        supervisor
            .spawn_service("expired roots", custody.clone().index_expired_events(ledger.clone()));
        let signer =
            Arc::new(Signer::new(seed, signing_log, chain.clone(), &custody, ledger.clone()));
        supervisor.spawn_service("signing log", signer.clone().prune_log());
        let addresses = Arc::new(Addresses {
            book: AddressBook::new(endpoint.clone(), chain.schedule.clone(), clock.clone()),
            peers: peers.clone(),
            signer: signer.clone(),
            files: files.clone(),
            public_address: settings.public_address.clone(),
            bootstrap_peers: settings.bootstrap_peers.clone(),
        });
        supervisor.spawn_service("addresses", addresses.clone().run());
        let recovery_config = RecoveryConfig {
            is_hedging_enabled: settings.is_hedging_enabled,
            seed: random_seed,
            ..Default::default()
        };
        let recovery = Recovery::new(
            endpoint.clone(),
            chain.schedule.clone(),
            clock,
            Some(custody.clone()),
            recovery_config,
        );
        let retirement = Retirement::start(peers.clone(), &custody, &supervisor);
        let synchronizer = Synchronizer {
            custody: custody.clone(),
            ledger: ledger.clone(),
            chain: chain.clone(),
            peers: peers.clone(),
            recovery: recovery.clone(),
            load: load.clone(),
            settings: settings.clone(),
            inventory: Default::default(),
            transfers: Default::default(),
            bandwidth: Bandwidth::new(settings.repair_mbit.get()),
            is_copying_backlog: Default::default(),
        };

        let assurer = Assurer::new(chain.clone(), custody.clone(), signer.clone());
        let claim_table = Arc::new(ClaimTable::new(&endpoint));
        let distributor = Distributor {
            chain: chain.clone(),
            endpoint: endpoint.clone(),
            assurer: assurer.clone(),
            load: load.clone(),
            supervisor: supervisor.clone(),
            shard_relay: settings.shard_relay,
            link_mbit: settings.link_mbit.get(),
            silent_relays: Default::default(),
            cosigner_lateness: Default::default(),
            claim_table: claim_table.clone(),
        };
        let handles = guarantor::Handles {
            chain: chain.clone(),
            custody: custody.clone(),
            signer: signer.clone(),
            endpoint: endpoint.clone(),
            recovery: recovery.clone(),
            refiner,
            load: load.clone(),
            events: events.clone(),
            supervisor: supervisor.clone(),
        };
        let guarantor = Guarantor::start(handles, distributor, &settings)
            .inspect_err(|_| supervisor.cancel())
            .map_err(StartError::Threads)?;
        let tickets = Tickets::start(Arc::new(tickets::Handles {
            chain: chain.clone(),
            signer: signer.clone(),
            endpoint: endpoint.clone(),
            files,
            load: load.clone(),
            events: events.clone(),
            supervisor: supervisor.clone(),
            is_generation_enabled: settings.is_ticket_generation_enabled,
            start_instant: tokio::time::Instant::now(),
        }));
        let synchronizer = synchronizer.start(&supervisor);
        let backlog = Backlog(synchronizer.clone());
        let server = Arc::new(Server {
            start_instant: tokio::time::Instant::now(),
            synchronizer,
            repair: Repair::start(backlog, peers, load.clone(), settings.clone(), &supervisor),
            guarantor: Arc::new(guarantor),
            relay: Relay::start(
                chain.clone(),
                endpoint.clone(),
                load.clone(),
                supervisor.clone(),
                assurer.clone(),
            ),
            reads: Reads::new(
                chain.clone(),
                custody.clone(),
                ledger.clone(),
                signer.clone(),
                settings.link_mbit.get(),
            ),
            chain,
            custody,
            ledger,
            signer,
            assurer,
            aggregator: Arc::default(),
            claim_table,
            schedule,
            time_floor_service,
            retirement,
            tickets,
            addresses,
        });
        supervisor
            .spawn_service("server", server.clone().serve(endpoint.clone(), supervisor.clone()));
        Ok(Self {
            directory: directory_watcher,
            server,
            endpoint,
            recovery,
            settings,
            load,
            events,
            supervisor,
        })
    }

    /// Waits until a task has panicked or a service has exited. All other tasks are then cancelled,
    /// and the process should end with an error, so that its service manager restarts it.
    pub async fn wait_for_failure(&self) -> TaskFailure {
        self.supervisor.wait_for_failure().await
    }

    /// Returns the address that the node listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.endpoint.local_address()
    }

    /// Returns the schedule as far as this node knows it.
    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.server.chain.schedule
    }

    /// Returns the settings that the node was started with.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the time for a client in this process. If peers disagree with the local clock, it is
    /// the time that they last agreed with, or else the floor, which may be far behind.
    pub fn get_client_time(&self) -> std::time::Duration {
        let Server { chain, time_floor_service, .. } = &*self.server;
        match chain.agreement.get_last_confirmed_time() {
            Some(time) => time,
            None if chain.agreement.has_failed_clock_check() => {
                time_floor_service.get_proven_floor()
            }
            None => chain.now(),
        }
    }

    /// Returns the validator's Ed25519 key.
    pub fn public_key(&self) -> Public {
        self.server.chain.own_key
    }

    /// Returns a snapshot of the node's state.
    pub fn get_status(&self) -> Status {
        let Server { chain, custody, synchronizer, .. } = &*self.server;
        let (sync, custody_status) =
            (self.server.get_node_status(), synchronizer.get_custody_status());
        Status {
            slot: chain.get_current_slot(),
            validator_index: chain.get_own_index(),
            is_syncing: sync.first_signable_anchor.is_none(),
            is_checking_history: !custody.catalog.is_indexed()
                || !synchronizer.inventory.is_counted(),
            is_overloaded: self.load.is_overloaded(),
            queueing_delay: self.load.get_queueing_delay(),
            core_queues: self.server.guarantor.list_core_queues(),
            sync,
            custody: custody_status,
            repair: synchronizer.get_repair_status(),
            missing_shard_count: custody_status.missing_shard_count as usize,
            restored_bytes: synchronizer.transfers.get_restored_bytes(),
            ledger: self.server.ledger.get_status(),
            network: self.endpoint.get_stats(),
            store: custody.catalog.get_stats(),
        }
    }

    /// Runs `query` on the ledger's events of `core`, unless there is no head or no such core. It
    /// blocks on the disk.
    pub fn query_events<T>(
        &self,
        core: CoreIndex,
        query: impl FnOnce(&CoreHistory) -> T,
    ) -> Option<T> {
        self.server.ledger.query_events(core, query)
    }

    /// Returns the state of the connection to `peer`.
    pub fn get_peer_state(&self, peer: &PeerId) -> PeerState {
        self.endpoint.get_peer_state(peer)
    }

    /// Pings up to `max_count` validators with idle connections, so that [`Status::network`]
    /// counts the dead ones as unreachable.
    pub fn ping_silent_validators(&self, max_count: usize) {
        self.endpoint.ping_silent_validators(max_count);
    }

    /// Returns the timelines so far of the packages that this validator is guaranteeing. Recently
    /// finished ones may be among them.
    pub fn list_timelines(&self) -> Vec<Timeline> {
        self.server.guarantor.list_timelines()
    }

    /// Returns where imported segments came from, and which peers were slow or wrong.
    pub fn get_recovery_stats(&self) -> coreguard_recovery::Stats {
        self.recovery.get_stats()
    }

    /// Returns the pool and the validator's own tickets for `epoch`: the current epoch or, by
    /// default, the next.
    pub async fn get_lottery_status(
        &self,
        epoch: Option<EpochIndex>,
    ) -> Result<LotteryStatus, Refusal> {
        self.server.tickets.get_status(epoch).await.map_err(|error| error.0)
    }

    /// Delivers a ticket that was made elsewhere with this validator's key. Unless it is refused,
    /// an [`Event::TicketDecided`] follows by `Timing::outcome_deadline`.
    pub async fn submit_ticket(&self, message: TicketMessage) -> Result<(), Refusal> {
        self.server.tickets.submit(message).await.map_err(|error| error.0)
    }

    /// Sends a ticket to its proxy as plain JAMNP-S does: once, unchecked and without an outcome.
    pub async fn send_ticket_to_proxy(&self, message: TicketMessage) -> Result<(), Refusal> {
        self.server.tickets.send_to_proxy(message).await.map_err(|error| error.0)
    }

    /// Returns a receiver of all later events.
    pub fn subscribe(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    /// Stops all tasks, closes all connections and unlocks the data directory.
    /// Everything assured is already on disk.
    pub async fn shutdown(self) {
        self.close().await;
        let directory = self.directory.clone();
        drop(self);
        // A blocking job outlives its cancelled task, and keeps the directory locked.
        while directory.is_locked() {
            sleep(UNLOCK_POLL_INTERVAL).await;
        }
    }

    /// As [`shutdown`](Self::shutdown), for a shared node. The data directory stays locked until
    /// the node is dropped.
    pub async fn close(&self) {
        self.supervisor.stop().await;
        self.endpoint.close().await;
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.supervisor.cancel();
    }
}
