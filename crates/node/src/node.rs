//! Starting, inspecting and stopping a validator.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use coreguard_coding::Exports;
use coreguard_network::{Endpoint, EndpointConfig, EndpointStats, PeerState, Role};
use coreguard_protocol::{
    EpochIndex, Network, PeerId, Refusal, Schedule, Seed, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, development,
    messages::{GuaranteeKey, LotteryStatus, NodeStatus, TicketMessage},
};
use coreguard_recovery::{LocalSource, Recovery, RecoveryConfig};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::{Identity, Store, StoreConfig};
use tokio::sync::broadcast;

use crate::{
    Environment, Event, Settings, Timeline,
    assurer::Assurer,
    cache::PackageCache,
    catalog::Catalog,
    context::Context,
    dispatch::Services,
    guarantor::Guarantor,
    reads::Reads,
    relay::Relay,
    sync::{SavedState, SyncState, Synchronizer},
    tickets::Tickets,
};

/// A subscriber that falls further behind loses events, and is told so.
const EVENT_CAPACITY: usize = 1_024;

/// A running validator. Dropping it stops its tasks without telling its peers, like a crash.
pub struct Node {
    services: Arc<Services>,
}

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error("the key is a well-known development key; make a secret one with `coreguard keygen`")]
    DevelopmentKey,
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
    /// What it tells peers about itself.
    pub sync: NodeStatus,
    /// Shards that are queued for repair.
    pub missing_shard_count: usize,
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
        let Environment { socket, clock, file_system, refiner, interceptor } = environment;
        let (key, network_id) = (seed.derive_signing_key(), network.id());
        let store_config = StoreConfig {
            directory: data_directory,
            identity: Identity { network_id, validator_key: key.public().to_bytes() },
            retention_slots: network.parameters().retention_slots,
        };
        let (store, saved) = run_blocking(Pool::Short, move || {
            let store = Store::open(file_system, store_config)?;
            let saved = SavedState::load(&store, network);
            Ok::<_, StartError>((Arc::new(store), saved))
        })
        .await?;

        let schedule = saved.schedule.clone();
        let random_seed = seed.derive_random_seed(&clock.now().as_millis().to_le_bytes());
        let random_seed = u64::from_le_bytes(random_seed.as_chunks().0[0]);
        let defaults = EndpointConfig::new(key.to_secret_bytes(), network_id, Role::Validator);
        let endpoint_config = EndpointConfig {
            mtu: settings.mtu.unwrap_or(defaults.mtu),
            loopback_mtu: settings.mtu.unwrap_or(defaults.loopback_mtu),
            link_mbit: settings.link_mbit.get(),
            seed: random_seed,
            interceptor,
            ..defaults
        };
        let endpoint = Endpoint::new(endpoint_config, socket)?;
        let catalog = Catalog { store };
        let cache = Arc::new(PackageCache::new((settings.cache_mib as usize) << 20));
        let recovery = Recovery::new(
            endpoint.clone(),
            schedule.clone(),
            clock.clone(),
            Some(Arc::new(LocalData { catalog: catalog.clone(), cache: cache.clone() })),
            RecoveryConfig {
                is_hedging_enabled: settings.is_hedging_enabled,
                seed: random_seed,
                ..Default::default()
            },
        );
        let context = Arc::new(Context {
            chain: schedule,
            sync: SyncState::new(clock.clone(), saved.settled_end),
            events: broadcast::Sender::new(EVENT_CAPACITY),
            load: Default::default(),
            tasks: Default::default(),
            shutdown: Default::default(),
            seed,
            key,
            settings,
            clock,
            refiner,
            endpoint,
            recovery,
            catalog,
            cache,
            offers: Default::default(),
        });
        context.spawn({
            let context = context.clone();
            async move { context.load.run().await }
        });
        let assurer = Assurer::start(context.clone());
        let services = Arc::new(Services {
            synchronizer: Synchronizer::start(context.clone(), saved.schedule, assurer.clone()),
            guarantor: Guarantor::new(context.clone(), assurer.clone()),
            relay: Relay::start(context.clone(), assurer.clone()),
            reads: Reads::new(context.clone()),
            tickets: Tickets::start(context.clone()),
            assurer,
            context,
        });
        services.context.spawn(services.clone().serve());
        Ok(Self { services })
    }

    /// Returns the address that the node listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.services.context.endpoint.local_address()
    }

    /// Returns the schedule as far as this node knows it.
    pub fn schedule(&self) -> &Arc<Schedule> {
        self.services.synchronizer.schedule()
    }

    /// Returns a snapshot of the node's state.
    pub fn get_status(&self) -> Status {
        let Services { context, synchronizer, .. } = &*self.services;
        let sync = synchronizer.get_node_status();
        Status {
            slot: context.get_current_slot(),
            validator_index: context.get_own_index(),
            is_syncing: sync.first_signable_anchor.is_none(),
            sync,
            missing_shard_count: synchronizer.get_missing_shard_count(),
            network: context.endpoint.get_stats(),
            store: context.catalog.store.get_stats(),
        }
    }

    /// Returns the state of the connection to `peer`.
    pub fn get_peer_state(&self, peer: &PeerId) -> PeerState {
        self.services.context.endpoint.get_peer_state(peer)
    }

    /// Returns the timelines so far of the packages that this validator is guaranteeing. Recently
    /// finished ones may be among them.
    pub fn list_timelines(&self) -> Vec<Timeline> {
        self.services.guarantor.list_timelines()
    }

    /// Returns where imported segments came from, and which peers were slow or wrong.
    pub fn get_recovery_stats(&self) -> coreguard_recovery::Stats {
        self.services.context.recovery.get_stats()
    }

    /// Returns the pool and the validator's own tickets for `epoch`: the current epoch or, by
    /// default, the next.
    pub async fn get_lottery_status(
        &self,
        epoch: Option<EpochIndex>,
    ) -> Result<LotteryStatus, Refusal> {
        self.services.tickets.get_status(epoch).await.map_err(|error| error.0)
    }

    /// Delivers a ticket that was made elsewhere with this validator's key. Unless it is refused,
    /// an [`Event::TicketDecided`] follows by the half-lottery point.
    pub async fn submit_ticket(&self, message: TicketMessage) -> Result<(), Refusal> {
        self.services.tickets.submit(message).await.map_err(|error| error.0)
    }

    /// Sends a ticket to its proxy as plain JAMNP-S does: once, unchecked and without an outcome.
    pub async fn send_ticket_to_proxy(&self, message: TicketMessage) -> Result<(), Refusal> {
        self.services.tickets.send_to_proxy(message).await.map_err(|error| error.0)
    }

    /// Returns a receiver of all later events.
    pub fn subscribe(&self) -> broadcast::Receiver<Event> {
        self.services.context.events.subscribe()
    }

    /// Stops all tasks and closes all connections. Everything assured is already on disk.
    pub async fn shutdown(self) {
        self.close().await;
    }

    /// As [`shutdown`](Self::shutdown), for a shared node. The data directory stays locked until
    /// the node is dropped.
    pub async fn close(&self) {
        let context = &self.services.context;
        context.shutdown.cancel();
        context.tasks.close();
        context.tasks.wait().await;
        context.endpoint.close().await;
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.services.context.shutdown.cancel();
    }
}

/// The cheapest source of a fetch.
struct LocalData {
    catalog: Catalog,
    cache: Arc<PackageCache>,
}

impl LocalSource for LocalData {
    fn find_guarantees(&self, key: GuaranteeKey) -> Vec<VerifiedGuarantee> {
        // After a disk error, peers answer instead.
        self.catalog.find_guarantees(key).unwrap_or_default()
    }

    fn get_exports(&self, root: &SegmentTreeRoot) -> Option<Exports> {
        self.cache.get_exports(root)
    }
}
