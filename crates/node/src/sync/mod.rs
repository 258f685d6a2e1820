//! Keeps a validator in step with its peers, whatever state its disk and clock were in.
//!
//! | Task | Duty |
//! |---|---|
//! | `clock` | Ends `Syncing` once R peers agree with the clock, and resumes it if they stop agreeing |
//! | `schedule` | Follows, stores and serves the schedule records, and keeps the mesh current |
//! | `history` | Finds the guarantees that peers hold and this validator lacks |
//! | `repair` | Regains missing and damaged shards under a bandwidth cap |
//! | `maintenance` | Flushes, scrubs and expires the store |

mod clock;
mod guarantees;
mod history;
mod maintenance;
mod peers;
mod repair;
mod schedule;
mod state;

use std::sync::Arc;

use coreguard_protocol::{
    EpochIndex, Network, Schedule, Slot,
    codec::{self, Decode, Encode},
    messages::NodeStatus,
};
use coreguard_store::Store;

use self::repair::RepairQueue;
pub use self::state::SyncState;
use crate::{
    assurer::Assurer,
    context::Context,
    request::{Request, RequestError},
};

const SCHEDULE_STATE: &str = "schedule";
const SETTLED_END_STATE: &str = "settled-end";

/// What an earlier run left in the store. Peers supply whatever is missing or damaged.
pub struct SavedState {
    pub schedule: Arc<Schedule>,
    pub settled_end: Slot,
}

impl SavedState {
    pub fn load(store: &Store, network: Network) -> Self {
        let schedule = Arc::new(Schedule::new(network));
        if let Err(error) = schedule.extend(read_state(store, SCHEDULE_STATE)) {
            tracing::warn!(%error, "ignoring part of the stored schedule");
        }
        Self { schedule, settled_end: read_state(store, SETTLED_END_STATE) }
    }
}

fn read_state<T: Decode + Encode + Default>(store: &Store, name: &str) -> T {
    let bytes = store
        .read_state(name)
        .inspect_err(|error| tracing::warn!(%error, name, "ignoring stored state"));
    bytes.ok().flatten().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default()
}

pub struct Synchronizer {
    context: Arc<Context>,
    assurer: Arc<Assurer>,
    schedule: Arc<Schedule>,
    /// Where the stored schedule ends. Held while it is written.
    saved_end_epoch: tokio::sync::Mutex<EpochIndex>,
    repairs: RepairQueue,
}

impl Synchronizer {
    pub fn start(
        context: Arc<Context>,
        schedule: Arc<Schedule>,
        assurer: Arc<Assurer>,
    ) -> Arc<Self> {
        let saved_end_epoch = schedule.end_epoch().into();
        let this = Arc::new(Self {
            context: context.clone(),
            assurer,
            schedule,
            saved_end_epoch,
            repairs: RepairQueue::default(),
        });
        this.update_mesh();
        context.spawn(this.clone().follow_epochs());
        if !context.settings.bootstrap_peers.is_empty() {
            context.spawn(this.clone().follow_bootstrap_peers());
        }
        context.spawn(this.clone().follow_peers());
        context.spawn(this.clone().follow_expiry_time());
        context.spawn(this.clone().follow_history());
        context.spawn(this.clone().repair_shards());
        context.spawn(this.clone().maintain_store());
        this
    }

    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    pub fn get_missing_shard_count(&self) -> usize {
        self.repairs.len()
    }

    pub fn get_node_status(&self) -> NodeStatus {
        let context = &self.context;
        NodeStatus {
            time_ms: context.clock.now().as_millis() as u64,
            schedule_end_epoch: self.schedule.end_epoch(),
            first_signable_anchor: context.sync.get_first_signable_anchor().ok(),
            first_synced_anchor: context.sync.get_first_synced_anchor(context.get_current_slot()),
        }
    }

    /// Serves CE 209. A syncing node answers too, so that a restart of all nodes cannot deadlock.
    pub async fn serve_status(&self, request: &mut Request) -> Result<(), RequestError> {
        request.receive_end().await?;
        request.reply(&self.get_node_status()).await
    }
}
