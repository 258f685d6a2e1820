//! Keeps the store in step with those of peers, whatever state the disk was in.
//!
//! | Module | Duty |
//! |---|---|
//! | `recent` | Copies the newest guarantees from a few peers |
//! | `admission` | Stores the older ones that the validators' seals admit, and closes their slots |
//! | `history` | Schedules that |
//! | `overtaken` | Stores those of slots that expired before they closed, but are not deletable yet |
//! | `revision` | Withdraws a report that can get no certificate, or reverses an exclusion |
//! | `restoration` | Reverses the withdrawal of a report whose shards a quorum stores |
//! | `revalidation` | Replaces the guarantees that were stored under a replaced schedule record |
//! | `inheritance` | Takes over the exclusions of the index's previous holder |
//! | `quarantine` | Stores that holder's undecided reports, without a statement about them |
//! | `divergence` | Announces held reports to the validators that have excluded them |
//! | `certification` | Records which reports had a quorum of holders |
//! | `adoption` | Obtains announced and damaged guarantees |
//! | `inventory` | Counts the stored guarantees that lack their shard |
//! | `handover` | Lists the index's earlier holders, from which `repair` copies those shards |
//! | `transfers` | Looks missing shards up and stores them, and measures their `throughput` |
//! | `bandwidth` | Enforces `repair_mbit` |
//! | `recoverability` | Finds the shards that nobody can supply |
//! | `parents` | Keeps some of the packages whose hashes stored reports name |
//! | `root_repair` | Copies the missing roots of expired packages on which stored ones depend |
//! | `maintenance` | Flushes, scrubs and expires the store |

use std::sync::Arc;

use coreguard_recovery::Recovery;

use super::{Bandwidth, Custody, inventory::Inventory, transfers::Transfers};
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
    pub inventory: Inventory,
    pub transfers: Transfers,
    pub bandwidth: Bandwidth,
}

impl Synchronizer {
    pub fn start(self, supervisor: &Supervisor) -> Arc<Self> {
        let this = Arc::new(self);
        supervisor.spawn_service("recent", this.clone().follow_recent());
        supervisor.spawn_service("history", this.clone().follow_history());
        supervisor.spawn_service("skipped slots", this.clone().record_skipped_slots());
        supervisor.spawn_service("overtaken reports", this.clone().copy_overtaken_reports());
        supervisor.spawn_service("awaited slots", this.clone().serve_awaited_slots());
        supervisor.spawn_service("restoration", this.clone().poll_withdrawn());
        supervisor.spawn_service("inheritance", this.clone().follow_takeovers());
        supervisor.spawn_service("quarantine", this.clone().copy_undecided_reports());
        supervisor.spawn_service("divergences", this.clone().announce_divergences());
        supervisor.spawn_service("announced slots", this.clone().revisit_announced_slots());
        supervisor.spawn_service("certification", this.clone().count_certified());
        supervisor.spawn_service("recoverability", this.clone().poll_holders());
        supervisor.spawn_service("parents", this.clone().keep_parents());
        supervisor.spawn_service("root repair", this.clone().repair_expired_roots());
        supervisor.spawn_service("revalidation", this.clone().revalidate_guarantees());
        supervisor.spawn_service("store maintenance", this.clone().maintain_store());
        this
    }
}
