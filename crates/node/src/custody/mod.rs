//! The only owner of the stored guarantees and shards.
//!
//! | Module | Duty |
//! |---|---|
//! | `ingest` | The one path into the store: batches, appends and syncs |
//! | `verifier` | Checks what ingest stores, and applies the `quota` |
//! | `catalog` | Looks records up, and `record` defines what they hold |
//! | `cursor` | Saves the progress, and discards it if the store has lost records |
//! | `index_rebuild` | Rebuilds a lost index in the background |
//! | `saved_scan` | Lets a start resume a scan of the stored reports |
//! | `cache` | Keeps the whole data of packages that this validator signed |
//! | `synchronizer` | Runs the tasks that compare the store with the ledger and with peers, and mend it |
//! | `backlog` | Tells `repair` which shards are missing, and which are `awaited`, and stores them |
//! | `expired_roots` | Finds the segments roots of expired packages, in the ledger's events and the store |
//! | `retirement` | Decides whether this validator may stop after its replacement |
//! | `release` | Records which of its own predecessors have stopped or are lost |
//! | `progress` | Records how far those tasks have come |

mod adoption;
mod awaited;
mod backlog;
mod bandwidth;
mod cache;
mod candidates;
mod catalog;
mod certified;
mod cursor;
mod entries;
mod expired_roots;
mod handover;
mod index_rebuild;
mod ingest;
mod inventory;
mod listings;
mod maintenance;
mod open_slots;
mod parents;
mod progress;
mod quota;
mod recent;
mod record;
mod recoverability;
mod release;
mod retirement;
mod revalidation;
mod saved_scan;
mod synchronizer;
mod throughput;
mod transfers;
mod verifier;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_protocol::{
    SegmentTreeRoot, Slot, Tenure, VerifiedGuarantee, WorkPackageHash,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_recovery::{LocalSource, RefinedPackage};
use coreguard_store::{FileSystem, SigningLog, StateFiles, Store, StoreConfig, Tuning};
use parking_lot::Mutex;
use tokio::time::sleep;

use self::{
    awaited::AwaitedShards, cache::PackageCache, candidates::Candidates, cursor::Cursor,
    ingest::Ingest, release::Releases,
};
pub use self::{
    backlog::{Backlog, MissingShard, RepairFailure},
    bandwidth::{Bandwidth, Beneficiary},
    catalog::Catalog,
    handover::VerifiedHandover,
    progress::{SyncProgress, load_state},
    record::{AssurableShard, decode_guarantee},
    recoverability::find_decision,
    retirement::Retirement,
    synchronizer::Synchronizer,
    transfers::{Claim, Claims, get_total_len},
    verifier::{Arrival, Origin},
};
use crate::{
    chain::Chain, events::EventSender, limits::LoadMonitor, migration::UnclaimedReports,
    supervisor::Supervisor,
};

/// An open data directory, split between the owners of its parts.
pub struct DataDirectory {
    pub files: Arc<StateFiles>,
    pub signing_log: Arc<SigningLog>,
    store: Arc<Store>,
    unclaimed: UnclaimedReports,
    cursor: Cursor,
    unverified_checkpoint: Option<Bytes>,
}

impl DataDirectory {
    /// Locks and recovers the directory. It blocks on the disk.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        config: StoreConfig,
    ) -> Result<Self, coreguard_store::Error> {
        let store = Arc::new(Store::open_without_rebuild(file_system, config, Tuning::default())?);
        let (files, signing_log) = (store.files().clone(), store.signing_log().clone());
        let unclaimed = UnclaimedReports::load(files.clone())?;
        let (cursor, unverified_checkpoint) = Cursor::recover(&store)?;
        Ok(Self { unclaimed, cursor, unverified_checkpoint, files, signing_log, store })
    }
}

pub struct Custody {
    pub ingest: Ingest,
    pub catalog: Catalog,
    pub candidates: Candidates,
    pub cache: PackageCache,
    pub awaited_shards: AwaitedShards,
    pub progress: Arc<SyncProgress>,
    releases: Releases,
    /// Where the last run stopped, until `certified` takes it.
    saved_cursor: Mutex<Cursor>,
    /// The stored guarantees that `revalidation` has found invalid, each with whether it has expired.
    invalid_guarantees: Mutex<BTreeMap<ListPosition, bool>>,
    chain: Arc<Chain>,
    load: Arc<LoadMonitor>,
}

impl Custody {
    pub fn start(
        DataDirectory { store, unclaimed, cursor, unverified_checkpoint, .. }: DataDirectory,
        cache_bytes: usize,
        chain: Arc<Chain>,
        load: Arc<LoadMonitor>,
        events: EventSender,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let unverified_checkpoint = Arc::new(unverified_checkpoint.into());
        let catalog = Catalog {
            store,
            chain: chain.clone(),
            unclaimed: unclaimed.into(),
            unverified_checkpoint,
            is_loss_saved: Arc::default(),
        };
        let this = Arc::new(Self {
            ingest: Ingest::start(catalog.clone(), chain.clone(), load.clone(), events, supervisor),
            releases: Releases::load(catalog.store.files().clone()),
            saved_cursor: cursor.into(),
            invalid_guarantees: Mutex::default(),
            catalog,
            candidates: Candidates::default(),
            cache: PackageCache::new(cache_bytes),
            awaited_shards: AwaitedShards::default(),
            progress: Arc::default(),
            chain,
            load,
        });
        supervisor.spawn_service("cache expiry", this.clone().expire_cache());
        supervisor.spawn_service("data directory", this.clone().watch_directory());
        this
    }

    /// Returns whether `predecessor` has been told that it may stop.
    pub fn is_released(&self, predecessor: &Tenure) -> bool {
        self.releases.list_tenures().contains(&predecessor.get_id())
    }

    async fn expire_cache(self: Arc<Self>) {
        loop {
            self.cache.expire(self.chain.get_current_slot());
            sleep(self.chain.get_time_until_next_slot(Duration::ZERO)).await;
        }
    }
}

/// The cheapest source of a fetch.
impl LocalSource for Custody {
    fn is_synced(&self) -> bool {
        self.progress.get_first_synced_anchor(self.chain.get_current_slot()) == 0
            && self.catalog.check_index().is_ok()
    }

    fn get_retention_slot(&self) -> Slot {
        self.chain.get_retention_slot()
    }

    fn get_queueing_delay(&self) -> Duration {
        self.load.get_queueing_delay()
    }

    fn find_guarantees(&self, key: GuaranteeKey) -> Vec<VerifiedGuarantee> {
        // After a disk error, peers answer instead.
        self.catalog.find_guarantees(key).unwrap_or_default()
    }

    fn get_complete_end(&self, hash: WorkPackageHash) -> Slot {
        // A walk adds its candidates before it advances, and removes them only after it has recorded
        // their guarantees as absent. So the progress is read both before and after them.
        let (key, closed_end) = (GuaranteeKey::Package(hash), self.progress.get_closed_end());
        let is_complete = !self.candidates.has_key(key)
            && self.catalog.check_index().is_ok()
            && self.catalog.can_deny(key).unwrap_or(false);
        let needed_start = self.candidates.find_first_needed().unwrap_or(Slot::MAX);
        let end = closed_end.min(needed_start).min(self.progress.get_closed_end());
        if is_complete { end } else { 0 }
    }

    fn get_refined_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage> {
        self.cache.get_package(hash)
    }

    fn get_exports(&self, root: &SegmentTreeRoot) -> Option<Exports> {
        self.cache.get_exports(root)
    }
}
