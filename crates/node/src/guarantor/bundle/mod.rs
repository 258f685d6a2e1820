//! Gets a verified bundle to all three guarantors, in about the time that it occupies one link.
//!
//! A builder sends a small package to all three. The extrinsics of a large one pass from the builder
//! through the guarantors while they arrive. Meanwhile each guarantor resolves the imports itself, so
//! none waits for another's lookups.
//!
//! | Module | Duty |
//! |---|---|
//! | `streams` | Finds or admits the job of each incoming stream |
//! | `upload` | Reads a builder's upload |
//! | `forwarding` | Passes an upload that outlasts the rotation on to the next group |
//! | `sharing` | Sends the package and that upload to the co-guarantors |
//! | `shares` | Reads such a share |
//! | `chaining` | Passes a long share from one co-guarantor to the other |
//! | `halves` | Exchanges the parts of an upload that the builder has split |
//! | `source` | Lets uploads and shares of one package race |
//! | `source_limits` | Limits their number |
//! | `buffer` | Holds the bytes of one source, which are forwarded while they arrive |
//! | `parents` | Finds the packages that the imports name, also while those are in flight |
//! | `offers` | Uses the parents' guarantees that the builder sends |
//! | `resolution` | Matches the imports to those packages |
//! | `imports` | Holds the imported segments of a job |
//! | `stripes` | Fetches them, together with the co-guarantors |

mod buffer;
mod chaining;
mod forwarding;
mod halves;
mod imports;
mod offers;
mod parents;
mod resolution;
mod shares;
mod sharing;
mod source;
mod source_limits;
mod streams;
mod stripes;
mod upload;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_network::Endpoint;
use coreguard_protocol::{ReportGuarantee, ValIndex, messages::GuaranteeKey};
use coreguard_recovery::Recovery;
use coreguard_refine::Refiner;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::{
    chaining::{DirectReader, PartReader},
    imports::Imports,
    source_limits::SourceLimits,
};
use super::{Handles, handle::Job, table::JobTable};
use crate::{
    ImportPath, Settings,
    chain::Chain,
    custody::Custody,
    limits::{EvictingBudget, MemoryBudget},
    supervisor::Supervisor,
};

/// A builder and both co-guarantors that all stall their uploads leave one share for the pipeline.
const MEMORY_SHARE_COUNT: usize = 4;
/// The forwarded parts of one co-guarantor that may wait for their sources. It exceeds a bundle.
const EARLY_PART_BYTES_PER_PEER: usize = 16 << 20;

/// Receives and sends the bundles of admitted jobs.
pub struct BundleTransfer {
    chain: Arc<Chain>,
    custody: Arc<Custody>,
    jobs: Arc<JobTable>,
    endpoint: Endpoint,
    recovery: Recovery,
    refiner: Arc<dyn Refiner>,
    supervisor: Supervisor,
    import_path: ImportPath,
    /// `package_memory_mib`, for bundles that arrive and for their computation.
    pub(super) memory: MemoryBudget,
    /// All uploads together have one share of `memory`, as their copies do at a co-guarantor.
    upload_memory: EvictingBudget,
    /// Half a share for packages of an earlier group, which anyone can fetch and upload.
    repeated_upload_memory: EvictingBudget,
    /// For forwarded parts (CE 245) that arrive before a source reads them.
    early_part_memory: MemoryBudget,
}

/// Where the streams of one job find each other. It keeps no bundle alive.
#[derive(Default)]
pub struct Assembly {
    imports: watch::Sender<Weak<Imports>>,
    /// Whether this guarantor has matched the imports and prerequisites to their parents.
    is_resolved: watch::Sender<bool>,
    /// The sources that are searching for those parents.
    parent_search_count: AtomicU32,
    /// The keys that it has matched to its own exports, and not to a guarantee.
    unverified_parents: Mutex<BTreeSet<GuaranteeKey>>,
    /// The unverified guarantees that came with the latest direct upload, until a search takes them.
    offered_parents: Mutex<Vec<ReportGuarantee>>,
    source_limits: SourceLimits,
    /// The sources that wait for a co-guarantor's forwarded parts, oldest first.
    part_readers: watch::Sender<Vec<(ValIndex, PartReader)>>,
    /// Counts the uploads that were shared. A failed share of an earlier one is ignored.
    share_generation: AtomicU32,
    /// By the co-guarantor that may ask for it.
    direct_readers: Mutex<BTreeMap<ValIndex, Weak<DirectReader>>>,
}

impl Assembly {
    /// Returns whether the job waits for a parent. It must not take the capacity that the parent needs.
    pub fn is_seeking_parents(&self) -> bool {
        self.parent_search_count.load(Relaxed) > 0 && !*self.is_resolved.borrow()
    }
}

impl BundleTransfer {
    pub fn new(handles: &Handles, jobs: Arc<JobTable>, settings: &Settings) -> Self {
        let memory_bytes = (settings.package_memory_mib.get() as usize) << 20;
        let share_bytes = memory_bytes / MEMORY_SHARE_COUNT;
        let create_budget = |len| EvictingBudget::new(MemoryBudget::new(len, len), Duration::ZERO);
        Self {
            chain: handles.chain.clone(),
            custody: handles.custody.clone(),
            jobs,
            endpoint: handles.endpoint.clone(),
            recovery: handles.recovery.clone(),
            refiner: handles.refiner.clone(),
            supervisor: handles.supervisor.clone(),
            import_path: settings.import_path,
            memory: MemoryBudget::new(memory_bytes, share_bytes),
            upload_memory: create_budget(share_bytes),
            repeated_upload_memory: create_budget(share_bytes / 2),
            early_part_memory: MemoryBudget::new(
                2 * EARLY_PART_BYTES_PER_PEER,
                EARLY_PART_BYTES_PER_PEER,
            ),
        }
    }

    /// Returns the round-trip time to a member of the job's group, or zero without a connection.
    fn get_round_trip(&self, job: &Job, index: ValIndex) -> Duration {
        self.endpoint.get_peer_state(&job.assignment.get_peer(index).id).rtt.unwrap_or_default()
    }

    fn is_reachable(&self, job: &Job, index: ValIndex) -> bool {
        !self.endpoint.get_peer_state(&job.assignment.get_peer(index).id).is_unreachable
    }
}
