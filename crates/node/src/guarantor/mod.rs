//! The guarantor: takes a package from its builder to its certificate.
//!
//! All work on one package in one rotation belongs to a `Job`, however often the package arrives.
//!
//! | Step | Module |
//! |---|---|
//! | Check the package and find or create its job | `admission`, `term`, `rate_limit` |
//! | Build the bundle from a builder's upload and the imports | `submission`, `imports` |
//! | Stream the bundle to the co-guarantors, or receive it | `sharing`, `feed` |
//! | Refine, code, log and sign | `pipeline` |
//! | Exchange signatures and assurances | `group`, `assurances` |
//! | Push the shards | `scatter`, `scatter_plan`, `push` |
//! | Report to the builder | `status` |

mod admission;
mod assurances;
mod feed;
mod group;
mod imports;
mod job;
mod pipeline;
mod push;
mod rate_limit;
mod scatter;
mod scatter_plan;
mod sharing;
mod status;
mod submission;
mod term;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{Slot, WorkPackageHash};
use coreguard_runtime::ByteBudget;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

pub use self::job::SCATTER_SLOTS;
use self::{job::Job, rate_limit::RateLimiter};
use crate::{Timeline, assurer::Assurer, context::Context};

/// How long a stream waits for the job that it names, which another stream may be about to create.
const JOB_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Guarantor {
    context: Arc<Context>,
    assurer: Arc<Assurer>,
    /// Jobs by package and guarantee slot. The admission rate and their deadlines bound their number.
    jobs: Mutex<BTreeMap<(WorkPackageHash, Slot), Arc<Job>>>,
    job_created: Notify,
    rate_limiter: Mutex<RateLimiter>,
    package_memory: ByteBudget,
}

impl Guarantor {
    pub fn new(context: Arc<Context>, assurer: Arc<Assurer>) -> Arc<Self> {
        Arc::new(Self {
            jobs: Mutex::default(),
            job_created: Notify::new(),
            rate_limiter: Mutex::new(RateLimiter::new(context.parameters().slot_duration())),
            package_memory: ByteBudget::new(
                (context.settings.package_memory_mib.get() as usize) << 20,
            ),
            context,
            assurer,
        })
    }

    pub fn list_timelines(&self) -> Vec<Timeline> {
        let now = Instant::now();
        let jobs = self.jobs.lock();
        jobs.values().filter(|job| job.deadline > now).map(|job| job.get_timeline()).collect()
    }

    /// Returns the newest job of `package_hash` that `is_match` accepts, waiting briefly for one.
    async fn find_job(
        &self,
        package_hash: WorkPackageHash,
        is_match: impl Fn(&Job) -> bool,
    ) -> Option<Arc<Job>> {
        let search = async {
            loop {
                let job_created = self.job_created.notified();
                let key_range = (package_hash, 0)..=(package_hash, Slot::MAX);
                if let Some((_, job)) =
                    self.jobs.lock().range(key_range).rfind(|(_, job)| is_match(job))
                {
                    return job.clone();
                }
                job_created.await;
            }
        };
        timeout(JOB_ARRIVAL_TIMEOUT, search).await.ok()
    }
}
