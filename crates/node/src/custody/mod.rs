//! The only owner of the stored guarantees and shards.
//!
//! | Module | Duty |
//! |---|---|
//! | `ingest` | The one path into the store: batches, appends and syncs |
//! | `verifier` | Checks what ingest stores, and applies the `quota` |
//! | `catalog` | Looks records up, and `record` defines what they hold |
//! | `seals` | States what is held of each anchor slot, and how far that is final, with a cache of `digests` |
//! | `checkpoint` | Reopens those slots if the store has lost entries |
//! | `index_rebuild` | Rebuilds a lost index in the background |
//! | `saved_scan` | Lets a start resume a scan of the stored reports |
//! | `cache` | Keeps the whole data of packages that this validator signed |
//! | `synchronizer` | Runs the tasks that compare the store with those of peers, and mend it |
//! | `backlog` | Tells `repair` which shards are missing, and which are `awaited`, and stores them |
//! | `retirement` | Decides whether this validator may stop after its replacement |
//! | `release` | Records which of its own predecessors have stopped or are lost |
//! | `progress` | Records how far those tasks have come |

mod admission;
mod adoption;
mod awaited;
mod backlog;
mod bandwidth;
mod cache;
mod catalog;
mod certification;
mod checkpoint;
mod digests;
mod divergence;
mod entries;
mod handover;
mod history;
mod index_rebuild;
mod ingest;
mod inheritance;
mod inventory;
mod maintenance;
mod overtaken;
mod parents;
mod progress;
mod quarantine;
mod quota;
mod recent;
mod record;
mod recoverability;
mod release;
mod restoration;
mod retirement;
mod revalidation;
mod revision;
mod root_repair;
mod saved_scan;
mod seals;
mod synchronizer;
mod throughput;
mod transfers;
mod verifier;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_protocol::{
    SegmentTreeRoot, Tenure, VerifiedGuarantee, WorkPackageHash,
    messages::{GuaranteeKey, ListPosition},
};
use coreguard_recovery::{LocalSource, RefinedPackage};
use coreguard_store::{FileSystem, SigningLog, StateFiles, Store, StoreConfig, Tuning};
use parking_lot::Mutex;
use tokio::time::sleep;

use self::{
    awaited::AwaitedShards, cache::PackageCache, ingest::Ingest, overtaken::SkippedSlots,
    release::Releases, seals::Closure,
};
pub use self::{
    backlog::{Backlog, MissingShard, RepairFailure},
    bandwidth::{Bandwidth, Beneficiary},
    catalog::Catalog,
    progress::SyncProgress,
    record::{AssurableShard, decode_guarantee},
    retirement::{Retirement, VerifiedHandover},
    seals::Seals,
    synchronizer::Synchronizer,
    transfers::{Claim, Claims, get_total_len},
    verifier::{Arrival, Origin},
};
use crate::{chain::Chain, events::EventSender, limits::LoadMonitor, supervisor::Supervisor};

/// An open data directory, split between the owners of its parts.
pub struct DataDirectory {
    pub files: Arc<StateFiles>,
    pub signing_log: Arc<SigningLog>,
    store: Arc<Store>,
    progress: SyncProgress,
    closure: Closure,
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
        let (closure, unverified_checkpoint) = Closure::recover(&store)?;
        let settled_end = closure.unswept_start.unwrap_or(closure.closed_end);
        let progress = SyncProgress::load(&files, if store.is_indexed() { settled_end } else { 0 });
        Ok(Self { progress, closure, unverified_checkpoint, files, signing_log, store })
    }

    pub fn has_records(&self) -> bool {
        !self.store.get_anchor_slots().is_empty() || !self.store.is_indexed()
    }
}

pub struct Custody {
    pub ingest: Ingest,
    pub catalog: Catalog,
    pub seals: Arc<Seals>,
    pub cache: PackageCache,
    pub awaited_shards: AwaitedShards,
    pub progress: Arc<SyncProgress>,
    releases: Releases,
    skipped_slots: SkippedSlots,
    /// The stored guarantees that `revalidation` has found invalid under the current schedule.
    invalid_guarantees: Mutex<BTreeSet<ListPosition>>,
    chain: Arc<Chain>,
    load: Arc<LoadMonitor>,
}

impl Custody {
    pub fn start(
        DataDirectory { store, progress, closure, unverified_checkpoint, .. }: DataDirectory,
        cache_bytes: usize,
        chain: Arc<Chain>,
        load: Arc<LoadMonitor>,
        events: EventSender,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let catalog =
            Catalog { store, unverified_checkpoint: Arc::new(unverified_checkpoint.into()) };
        let seals = Arc::new(Seals::new(chain.clone(), catalog.clone(), closure));
        let this = Arc::new(Self {
            ingest: Ingest::start(
                catalog.clone(),
                seals.clone(),
                chain.clone(),
                load.clone(),
                events,
                supervisor,
            ),
            releases: Releases::load(catalog.store.files().clone()),
            skipped_slots: SkippedSlots::load(catalog.store.files(), &seals.get_closure()),
            invalid_guarantees: Mutex::default(),
            catalog,
            seals,
            cache: PackageCache::new(cache_bytes),
            awaited_shards: AwaitedShards::default(),
            progress: Arc::new(progress),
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

    fn get_queueing_delay(&self) -> Duration {
        self.load.get_queueing_delay()
    }

    fn find_guarantees(&self, key: GuaranteeKey) -> Vec<VerifiedGuarantee> {
        // After a disk error, peers answer instead.
        self.catalog.find_guarantees(key).unwrap_or_default()
    }

    fn get_refined_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage> {
        self.cache.get_package(hash)
    }

    fn get_exports(&self, root: &SegmentTreeRoot) -> Option<Exports> {
        self.cache.get_exports(root)
    }
}
