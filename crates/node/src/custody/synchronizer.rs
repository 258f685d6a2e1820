//! Keeps the store in step with those of peers, whatever state the disk was in.
//!
//! | Module | Duty |
//! |---|---|
//! | `history` | Finds the guarantees that peers hold and this validator lacks |
//! | `adoption` | Obtains and stores those guarantees |
//! | `repair` | Regains missing and damaged shards under a bandwidth cap |
//! | `maintenance` | Flushes, scrubs and expires the store |

use std::sync::Arc;

use coreguard_recovery::Recovery;

use super::{Custody, repair::RepairQueue};
use crate::{
    Settings,
    chain::{Chain, Peers},
    limits::LoadMonitor,
    supervisor::Supervisor,
};

pub struct Synchronizer {
    pub custody: Arc<Custody>,
    pub chain: Arc<Chain>,
    pub peers: Peers,
    pub recovery: Recovery,
    pub load: Arc<LoadMonitor>,
    pub settings: Arc<Settings>,
    pub repairs: RepairQueue,
}

impl Synchronizer {
    pub fn start(self, supervisor: &Supervisor) -> Arc<Self> {
        let this = Arc::new(self);
        supervisor.spawn_service("history", this.clone().follow_history());
        supervisor.spawn_service("repair", this.clone().repair_shards());
        supervisor.spawn_service("store maintenance", this.clone().maintain_store());
        this
    }

    pub fn get_missing_shard_count(&self) -> usize {
        self.repairs.len()
    }
}
