//! Keeps the store in step with the ledger and with peers, whatever state the disk was in.
//!
//! | Module | Duty |
//! |---|---|
//! | `recent` | Copies the newest guarantees from a few peers |
//! | `listings` | Copies what several peers list, once |
//! | `certified` | Copies the guarantees that the ledger's events name, from a saved `cursor` |
//! | `open_slots` | Finds the missed reports of open slots in the listings of peers |
//! | `candidates` | Stores uncertified reports that enough validators hold |
//! | `adoption` | Obtains and stores guarantees for those tasks |
//! | `inventory` | Counts the stored guarantees that lack their shard |
//! | `handover` | Lists the index's earlier holders, from which `repair` copies those shards |
//! | `transfers` | Looks missing shards up and stores them, and measures their `throughput` |
//! | `bandwidth` | Enforces `repair_mbit` |
//! | `recoverability` | Finds the shards that nobody can supply |
//! | `parents` | Keeps some of the packages whose hashes stored reports name |
//! | `revalidation` | Replaces the guarantees that were stored under a dropped schedule record |
//! | `maintenance` | Flushes, scrubs and expires the store |

use std::{sync::Arc, time::Duration};

use coreguard_protocol::Slot;
use coreguard_recovery::Recovery;
use coreguard_runtime::Backoff;
use tokio::{sync::watch, time::sleep};

use super::{Bandwidth, Custody, inventory::Inventory, transfers::Transfers};
use crate::{
    Settings,
    chain::{Chain, Peers},
    ledger::Ledger,
    limits::LoadMonitor,
    request::RequestError,
    supervisor::Supervisor,
    timing::SYNC_RETRY_DELAY,
};

/// The open requests of one poll of all validators.
pub(super) const CONCURRENT_QUERY_COUNT: usize = 32;
const MIN_SWEEP_INTERVAL_SLOTS: Slot = 4;
/// The sweep interval grows with the number of validators. At 1,023 it is 127 slots.
const VALIDATORS_PER_INTERVAL_SLOT: Slot = 8;

pub struct Synchronizer {
    pub custody: Arc<Custody>,
    pub chain: Arc<Chain>,
    pub ledger: Arc<Ledger>,
    pub peers: Peers,
    pub recovery: Recovery,
    pub load: Arc<LoadMonitor>,
    pub settings: Arc<Settings>,
    pub inventory: Inventory,
    pub transfers: Transfers,
    pub bandwidth: Bandwidth,
    /// Whether `certified` has copied a batch of guarantees, and has a further one.
    pub is_copying_backlog: watch::Sender<bool>,
}

impl Synchronizer {
    pub fn start(self, supervisor: &Supervisor) -> Arc<Self> {
        let this = Arc::new(self);
        supervisor.spawn_service("recent", this.clone().follow_recent());
        supervisor.spawn_service("certified reports", this.clone().walk_events());
        supervisor.spawn_service("open slots", this.clone().follow_open_slots());
        supervisor.spawn_service("candidates", this.clone().follow_candidates());
        supervisor.spawn_service("recoverability", this.clone().poll_holders());
        supervisor.spawn_service("backlog estimate", this.clone().estimate_backlog());
        supervisor.spawn_service("inventory", this.clone().count_history());
        supervisor.spawn_service("parents", this.clone().keep_parents());
        supervisor.spawn_service("revalidation", this.clone().revalidate_guarantees());
        supervisor.spawn_service("store maintenance", this.clone().maintain_store());
        this
    }

    pub(super) fn get_sweep_interval(&self) -> Duration {
        let parameters = self.chain.parameters();
        let interval_slots = Slot::from(parameters.validator_count) / VALIDATORS_PER_INTERVAL_SLOT;
        parameters.slot_duration() * interval_slots.max(MIN_SWEEP_INTERVAL_SLOTS)
    }

    /// Repeats `attempt` with backoff until it succeeds.
    pub(super) async fn retry<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let backoff = Backoff::new(SYNC_RETRY_DELAY, self.chain.parameters().slot_duration());
        let mut retry_index = 0;
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => tracing::debug!(%error, "cannot compare the history with peers"),
            }
            sleep(backoff.get_delay(retry_index, self.chain.own_key)).await;
            retry_index += 1;
        }
    }

    /// Precedes each advance of the progress, so that the status calls no slot complete while a
    /// missing shard of it is uncounted.
    pub(super) async fn wait_for_inventory(&self) {
        self.wait_for_index().await;
        while self.refresh_inventory().await.is_err() {
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    pub(super) async fn wait_for_agreed_slot(&self) -> Slot {
        self.chain.parameters().get_slot(self.chain.agreement.wait_for_agreed_time().await)
    }

    /// Returns the first anchor slot of which a peer, whose clock may be behind, takes pushes in `slot`.
    pub(super) fn get_settled_limit(&self, slot: Slot) -> Slot {
        self.chain.parameters().get_settled_anchor_end(slot.saturating_sub(1))
    }
}
