//! The guarantor: takes a package from its builder to its certificate.
//!
//! All work on one package in one rotation belongs to a `Job`, however often the package arrives.
//!
//! | Step | Module |
//! |---|---|
//! | Check the package and find or create its job | `admission`, `term`, `rate_limit` |
//! | Hold the job's state | `job`, `handle` |
//! | Receive the bundle, fetch its imports and share it | `bundle` |
//! | Refine, code, log, sign, and start the distribution | `driver`, `compute` |
//! | Exchange signatures and assurances | `group` |
//! | Report to the builder | `status`, `backlog` |

mod admission;
mod backlog;
mod bundle;
mod compute;
mod driver;
mod group;
mod handle;
mod job;
mod rate_limit;
mod status;
mod term;

use std::{collections::BTreeMap, sync::Arc};

use coreguard_network::Endpoint;
use coreguard_protocol::{Parameters, PeerId, Reason, Slot, ValIndex, WorkPackageHash};
use coreguard_refine::Refiner;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

pub use self::bundle::BundleTransfer;
use self::{handle::Job, rate_limit::RateLimiter};
use crate::{
    Settings, Timeline,
    chain::Chain,
    custody::Custody,
    distribution::Distributor,
    events::EventSender,
    limits::{CpuQueue, LoadMonitor},
    signer::Signer,
    supervisor::Supervisor,
    timing::JOB_ARRIVAL_TIMEOUT,
};

pub struct Guarantor {
    pub chain: Arc<Chain>,
    pub custody: Arc<Custody>,
    pub signer: Arc<Signer>,
    pub distributor: Distributor,
    pub endpoint: Endpoint,
    pub bundles: Arc<BundleTransfer>,
    pub refiner: Arc<dyn Refiner>,
    pub cpu_queue: CpuQueue,
    pub load: Arc<LoadMonitor>,
    pub settings: Arc<Settings>,
    pub events: EventSender,
    pub supervisor: Supervisor,
    pub state: GuarantorState,
}

/// The admitted jobs, and the limits on more.
pub struct GuarantorState {
    /// Jobs by package and guarantee slot. The admission rate and their deadlines bound their number.
    jobs: Mutex<BTreeMap<(WorkPackageHash, Slot), Arc<Job>>>,
    job_created: Notify,
    rate_limiter: Mutex<RateLimiter>,
}

impl GuarantorState {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            jobs: Mutex::default(),
            job_created: Notify::new(),
            rate_limiter: Mutex::new(RateLimiter::new(parameters.slot_duration())),
        }
    }
}

impl Guarantor {
    pub fn list_timelines(&self) -> Vec<Timeline> {
        let now = Instant::now();
        let jobs = self.state.jobs.lock();
        jobs.values().filter(|job| job.deadline > now).map(|job| job.get_timeline()).collect()
    }

    /// Returns the job of `package_hash` in which `peer` is a co-guarantor, and the index of `peer`.
    async fn find_shared_job(
        &self,
        package_hash: WorkPackageHash,
        peer: PeerId,
    ) -> Result<(Arc<Job>, ValIndex), Reason> {
        let find_peer = |job: &Job| job.term.find_co_guarantor(&peer.0);
        let job = self.find_job(package_hash, |job| find_peer(job).is_some()).await;
        job.and_then(|job| Some((job.clone(), find_peer(&job)?))).ok_or(Reason::NotFound)
    }

    /// Returns the newest job of `package_hash` that `is_match` accepts, waiting briefly for one.
    async fn find_job(
        &self,
        package_hash: WorkPackageHash,
        is_match: impl Fn(&Job) -> bool,
    ) -> Option<Arc<Job>> {
        let search = async {
            loop {
                let job_created = self.state.job_created.notified();
                let key_range = (package_hash, 0)..=(package_hash, Slot::MAX);
                if let Some((_, job)) =
                    self.state.jobs.lock().range(key_range).rfind(|(_, job)| is_match(job))
                {
                    return job.clone();
                }
                job_created.await;
            }
        };
        timeout(JOB_ARRIVAL_TIMEOUT, search).await.ok()
    }
}
