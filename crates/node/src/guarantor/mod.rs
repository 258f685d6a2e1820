//! The guarantor: takes a package from its builder to its certificate.
//!
//! All work on one package in one rotation belongs to a `Job`, however often the package arrives.
//! Each component owns its state, and [`Guarantor`] connects them to the incoming streams.
//!
//! | Step | Component | Modules |
//! |---|---|---|
//! | Check the package and find or create its job | `Admission` | `admission`, `assignment`, `rate_limit`, `report_budget` |
//! | Hold the jobs | `JobTable` | `table`, `job`, `handle` |
//! | Receive the bundle, fetch its imports and share it | `BundleTransfer` | `bundle` |
//! | Order the jobs' use of CPUs and memory | `Scheduler` | `scheduler` |
//! | Refine, code, log, sign, and start the distribution | `Driver` | `driver`, `compute` |
//! | Exchange signatures and assurances | `GroupUpdates` | `group` |
//! | Report to the builder and the operator | `OverloadCounters` | `status`, `overload` |

mod admission;
mod assignment;
mod bundle;
mod compute;
mod driver;
mod group;
mod handle;
mod job;
mod overload;
mod rate_limit;
mod report_budget;
mod scheduler;
mod status;
mod table;

use std::{collections::BTreeMap, io, sync::Arc};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    CoreIndex, Package, Reason, Refusal,
    messages::{CoreQueue, MAX_SMALL_MESSAGE_LEN},
};
use coreguard_recovery::Recovery;
use coreguard_refine::Refiner;
use coreguard_request::methods::{GetBudgetUse, GetCoreQueue, GetGuarantorLoad};

use self::{
    admission::{Admission, Origin},
    bundle::BundleTransfer,
    driver::Driver,
    group::GroupUpdates,
    handle::Job,
    overload::OverloadCounters,
    scheduler::Scheduler,
    status::{Assembler, report_status},
    table::JobTable,
};
use crate::{
    Settings, Timeline,
    chain::Chain,
    custody::Custody,
    distribution::Distributor,
    events::EventSender,
    limits::LoadMonitor,
    request::{Call, Request, RequestError},
    signer::Signer,
    supervisor::Supervisor,
};

/// The age, in slots, up to which a job counts in CE 250. It always includes a finished job of a
/// builder that submits in every slot.
const RECENT_SLOTS: f64 = 1.5;

/// The parts of the node that the guarantor's components use.
pub struct Handles {
    pub chain: Arc<Chain>,
    pub custody: Arc<Custody>,
    pub signer: Arc<Signer>,
    pub endpoint: Endpoint,
    pub recovery: Recovery,
    pub refiner: Arc<dyn Refiner>,
    pub load: Arc<LoadMonitor>,
    pub events: EventSender,
    pub supervisor: Supervisor,
}

pub struct Guarantor {
    chain: Arc<Chain>,
    admission: Arc<Admission>,
    jobs: Arc<JobTable>,
    bundles: Arc<BundleTransfer>,
    scheduler: Arc<Scheduler>,
    driver: Arc<Driver>,
    group: Arc<GroupUpdates>,
    overload: Arc<OverloadCounters>,
}

impl Guarantor {
    /// Fails if the scheduler's threads cannot start.
    pub fn start(
        handles: Handles,
        distributor: Distributor,
        settings: &Settings,
    ) -> io::Result<Self> {
        let Handles { chain, supervisor, .. } = &handles;
        let jobs = Arc::new(JobTable::default());
        let bundles = Arc::new(BundleTransfer::new(&handles, jobs.clone(), settings));
        let scheduler = Arc::new(Scheduler::start(chain.clone(), bundles.memory.get_total())?);
        let group = Arc::new(GroupUpdates::new(&handles, settings.shard_relay));
        let overload = Arc::new(OverloadCounters::new(chain.clone()));
        let admission =
            Arc::new(Admission::new(&handles, settings, scheduler.clone(), overload.clone()));
        let driver = Arc::new(Driver::new(
            &handles,
            admission.clone(),
            distributor,
            bundles.clone(),
            scheduler.clone(),
            group.clone(),
            overload.clone(),
        ));
        supervisor.spawn_service("prefault", driver.clone().prefault_memory());
        let chain = handles.chain;
        Ok(Self { chain, admission, jobs, bundles, scheduler, driver, group, overload })
    }

    pub fn list_timelines(&self) -> Vec<Timeline> {
        self.jobs.list_timelines()
    }

    /// Returns the cores that have a package in the queue, or have had a refusal or a cancellation.
    pub fn list_core_queues(&self) -> BTreeMap<CoreIndex, CoreQueue> {
        self.overload.list_queues(self.scheduler.list_phases())
    }

    /// Serves CE 201.
    pub async fn handle_watch(&self, request: &mut Request) -> Result<(), RequestError> {
        let package_hash = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let job = self.jobs.find_job(package_hash, |_| true).await.ok_or(Reason::NotFound)?;
        request.sender.set_class(TrafficClass::Critical);
        report_status(&self.chain, &job, &mut request.sender, Assembler::Guarantor).await
    }

    /// Serves CE 203.
    pub async fn handle_group_updates(&self, request: &mut Request) -> Result<(), RequestError> {
        let package_hash = request.receive(MAX_SMALL_MESSAGE_LEN).await?;
        let (job, sender) = self.jobs.find_shared_job(package_hash, request.peer).await?;
        tokio::select! {
            biased;
            result = self.group.receive_updates(&job, sender, request) => result,
            // The sender then repeats its updates, which the new job lacks.
            () = self.jobs.wait_until_replaced(&job) => Err(Reason::NotFound.into()),
        }
    }

    /// Serves CE 242.
    pub async fn serve_queue(&self, mut call: Call<'_, GetCoreQueue>) -> Result<(), RequestError> {
        let core = call.receive().await?;
        call.reply(&self.list_core_queues().remove(&core).unwrap_or_default()).await
    }

    /// Serves CE 240.
    pub async fn serve_budget_use(
        &self,
        mut call: Call<'_, GetBudgetUse>,
    ) -> Result<(), RequestError> {
        let account = call.receive().await?;
        call.reply(&self.jobs.measure_use(self.chain.parameters(), account)).await
    }

    /// Serves CE 250.
    pub async fn serve_load(
        &self,
        mut call: Call<'_, GetGuarantorLoad>,
    ) -> Result<(), RequestError> {
        let builder = call.receive().await?;
        let max_age = self.chain.timing.slot.mul_f64(RECENT_SLOTS);
        call.reply(&self.jobs.measure_load(builder, max_age)).await
    }

    /// Checks `package` and returns its job. Admitting the same package again costs nothing, and does
    /// not call `on_creation`.
    async fn admit(
        &self,
        core: CoreIndex,
        package: Package,
        origin: Origin,
        on_creation: impl FnOnce(),
    ) -> Result<Arc<Job>, Refusal> {
        let checked = self.admission.check_package(core, package, origin).await?;
        self.jobs.get_or_try_insert(checked.get_job_key(), |jobs| {
            let job = Arc::new(self.admission.create_job(checked, jobs)?);
            self.driver.spawn_job(job.clone());
            on_creation();
            Ok(job)
        })
    }
}
