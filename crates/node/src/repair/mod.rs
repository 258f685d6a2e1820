//! Restores missing shards. The network decodes a package once for all validators that lack it.
//!
//! Each of them sends a request to the package's *repairer*, which downloads R shards, checks the
//! encoding and answers all open requests. A recipient verifies its shard like any other, so a
//! repairer that is silent or lies costs one attempt. See `journal/repair.md`.
//!
//! | Module | Duty |
//! |---|---|
//! | `recipient` | Requests this validator's missing shards |
//! | `commits` | Stores them in batches |
//! | `assignment` | Names each package's repairers |
//! | `repairer` | Serves the requests of others |
//! | `queue` | Orders those requests |
//! | `cache` | Keeps rebuilt packages for later requests |
//! | `holders` | Downloads the shards for them |
//! | `downloads` | Adapts the requests of both roles to a slow downlink |
//! | `collection` | Counts those shards, and rebuilds the packages |
//!
//! [`Backlog`] decides which reports may be repaired and which shards are stored.

mod assignment;
mod cache;
mod collection;
mod commits;
mod downloads;
mod holders;
mod queue;
mod recipient;
mod repairer;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use coreguard_network::Endpoint;
use coreguard_protocol::{ChainView, Epoch, PeerDetails, Public, Slot};
use coreguard_runtime::{Pool, sleep_approximately};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use self::{
    cache::RebuiltPackages,
    downloads::Downloads,
    queue::{MAX_QUIET_PERIOD_COUNT, Queue},
    repairer::Waiter,
};
use crate::{
    Settings,
    chain::{Chain, Peers},
    custody::Backlog,
    limits::LoadMonitor,
    supervisor::Supervisor,
    timing::{REPAIR_LOW_PRIORITY_DURATION, REPAIR_PEER_PENALTY},
};

pub struct Repair {
    backlog: Backlog,
    chain: Arc<Chain>,
    endpoint: Endpoint,
    load: Arc<LoadMonitor>,
    settings: Arc<Settings>,
    queue: Mutex<Queue<Waiter>>,
    request_queued: Notify,
    cache: Mutex<RebuiltPackages>,
    downloads: Downloads,
    /// The slots in which each validator was last unreachable. It is asked last for their packages.
    outages: Mutex<BTreeMap<Public, Range<Slot>>>,
    /// They were late or sent a false shard, and are asked last.
    failed_holders: RecentPeers,
    /// They are asked only for the shards that cannot be rebuilt.
    silent_predecessors: RecentPeers,
    /// They run a release without CE 216.
    unsupporting_peers: RecentPeers,
}

impl Repair {
    pub fn start(
        backlog: Backlog,
        Peers { chain, endpoint, .. }: Peers,
        load: Arc<LoadMonitor>,
        settings: Arc<Settings>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        // A validator that calls all its requests awaited gains one second of this repairer's time.
        let awaited_credit = u64::from(settings.repair_mbit.get()) * 1_000_000 / 8;
        let this = Arc::new(Self {
            queue: Mutex::new(Queue::new(chain.timing.repair_quiet_period, awaited_credit)),
            backlog,
            chain,
            endpoint,
            load,
            settings,
            request_queued: Notify::new(),
            cache: Mutex::default(),
            downloads: Downloads::default(),
            outages: Mutex::default(),
            failed_holders: RecentPeers::default(),
            silent_predecessors: RecentPeers::default(),
            unsupporting_peers: RecentPeers::default(),
        });
        supervisor.spawn_service("repair recipient", this.clone().regain_shards());
        supervisor.spawn_service("repairer", this.clone().rebuild_packages());
        supervisor.spawn_service("repair maintenance", this.clone().run_maintenance());
        this
    }

    async fn run_maintenance(self: Arc<Self>) {
        loop {
            sleep_approximately(self.chain.timing.slot).await;
            self.cache.lock().expire(Instant::now());
            self.record_outages();
        }
    }

    /// Custody outlasts the schedule, so the last known epoch stands for all later ones.
    fn get_current_epoch(&self) -> Arc<Epoch> {
        let chain = &self.chain;
        chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()))
    }

    /// Returns the longest time for which an idle repairer waits for further requests.
    fn get_max_queue_delay(&self) -> Duration {
        self.chain.timing.repair_quiet_period * MAX_QUIET_PERIOD_COUNT
    }
}

/// Returns the pool for the next job of a batch that began at `start_time`.
fn select_pool(start_time: Instant) -> Pool {
    if start_time.elapsed() < REPAIR_LOW_PRIORITY_DURATION { Pool::Background } else { Pool::Long }
}

/// The peers that were inserted during the last `REPAIR_PEER_PENALTY`.
#[derive(Default)]
struct RecentPeers(Mutex<BTreeMap<Public, Instant>>);

impl RecentPeers {
    fn insert(&self, peer: &PeerDetails) {
        self.0.lock().insert(peer.id.0, Instant::now() + REPAIR_PEER_PENALTY);
    }

    fn contains(&self, peer: &PeerDetails) -> bool {
        self.0.lock().get(&peer.id.0).is_some_and(|&end| Instant::now() < end)
    }
}

/// Returns a small package of core 0.
#[cfg(test)]
fn build_target(anchor_slot: u32) -> coreguard_protocol::messages::RepairTarget {
    use coreguard_protocol::messages::{ListPosition, RepairTarget};
    let position = ListPosition::from_slot(anchor_slot);
    RepairTarget {
        position,
        core: 0,
        erasure_root: [0; 32],
        segments_root: [0; 32],
        bundle_len: 100,
        export_count: 0,
    }
}
