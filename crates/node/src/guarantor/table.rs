//! The admitted jobs, where each stream finds the one that it names.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{
    Parameters, PeerId, Public, Reason, Refusal, Slot, ValIndex, WorkPackageHash,
    messages::{BudgetUse, GuarantorLoad, Stage},
};
use coreguard_refine::get_quota_len;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use super::{admission::get_data_len, handle::Job, job::JobState, scheduler::AccountKey};
use crate::{Timeline, timing::JOB_ARRIVAL_TIMEOUT};

/// Jobs by package and guarantee slot. The admission rate and their deadlines bound their number.
pub type Jobs = BTreeMap<(WorkPackageHash, Slot), Arc<Job>>;

#[derive(Default)]
pub struct JobTable {
    jobs: Mutex<Jobs>,
    job_created: Notify,
}

impl JobTable {
    /// Returns the job of `key`, unless it has failed. Otherwise inserts the one that `create`
    /// returns, which sees all the others.
    pub fn get_or_try_insert(
        &self,
        key: (WorkPackageHash, Slot),
        create: impl FnOnce(&Jobs) -> Result<Arc<Job>, Refusal>,
    ) -> Result<Arc<Job>, Refusal> {
        let (now, mut jobs) = (Instant::now(), self.jobs.lock());
        jobs.retain(|_, job| job.deadline > now && job.read(JobState::get_failure).is_none());
        if let Some(job) = jobs.get(&key) {
            return Ok(job.clone());
        }
        let job = create(&jobs)?;
        jobs.insert(key, job.clone());
        self.job_created.notify_waiters();
        Ok(job)
    }

    /// Returns the job of `package_hash` in which `peer` is a co-guarantor, and the index of `peer`.
    pub async fn find_shared_job(
        &self,
        package_hash: WorkPackageHash,
        peer: PeerId,
    ) -> Result<(Arc<Job>, ValIndex), Reason> {
        let find_peer = |job: &Job| job.assignment.find_co_guarantor(&peer.0);
        let job = self.find_job(package_hash, |job| find_peer(job).is_some()).await;
        job.and_then(|job| Some((job.clone(), find_peer(&job)?))).ok_or(Reason::NotFound)
    }

    /// Returns the newest job of `package_hash` that `is_match` accepts, waiting briefly for one.
    pub async fn find_job(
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

    /// Returns once `job` has failed and its package has a new job in the same assignment.
    pub async fn wait_until_replaced(&self, job: &Arc<Job>) {
        let key = (job.package.hash(), job.assignment.guarantee_slot());
        loop {
            let job_created = self.job_created.notified();
            if self.jobs.lock().get(&key).is_some_and(|current| !Arc::ptr_eq(current, job)) {
                return;
            }
            job_created.await;
        }
    }

    /// Returns the jobs that `is_match` accepts.
    pub fn list_jobs(&self, is_match: impl Fn(&Job) -> bool) -> Vec<Arc<Job>> {
        self.jobs.lock().values().filter(|job| is_match(job)).cloned().collect()
    }

    /// Waits until `select` returns a value for the jobs that `is_match` accepts.
    pub async fn wait_for<T>(
        &self,
        is_match: impl Fn(&Job) -> bool,
        select: impl Fn(&[Arc<Job>]) -> Option<T>,
    ) -> T {
        loop {
            let job_created = self.job_created.notified();
            let jobs = self.list_jobs(&is_match);
            let mut updates =
                FuturesUnordered::from_iter(jobs.iter().map(|job| job.watch_update()));
            if let Some(value) = select(&jobs) {
                return value;
            }
            tokio::select! {
                biased;
                () = job_created => {}
                Some(()) = updates.next() => {}
            }
        }
    }

    pub fn list_timelines(&self) -> Vec<Timeline> {
        let (now, jobs) = (Instant::now(), self.jobs.lock());
        jobs.values().filter(|job| job.deadline > now).map(|job| job.get_timeline()).collect()
    }

    /// Counts the jobs of the core of `account` that are younger than one slot.
    pub fn measure_use(&self, parameters: &Parameters, account: AccountKey) -> BudgetUse {
        let (mut total, jobs) = (BudgetUse::default(), self.jobs.lock());
        let is_counted = |job: &&Arc<Job>| {
            job.core == account.0 && !job.is_repeated && job.get_age() < parameters.slot_duration()
        };
        for job in jobs.values().filter(is_counted) {
            let (budget, data_len) =
                (job.assignment.get_budget(parameters), get_data_len(&job.package));
            let charged_len = job.read(|state| match state.guarantee() {
                Some(guarantee) => budget.measure_report(guarantee.report()),
                None => budget.get_charged_len(data_len, 0),
            });
            total.core_package_count += 1;
            total.core_bytes += charged_len as u64;
            if job.claim.account == account {
                total.builder_package_count += 1;
                total.builder_bytes += get_quota_len(&job.package, parameters.code()) as u64;
            }
        }
        total
    }

    /// Counts the unsigned jobs, and the CPU time of other builders' jobs younger than `max_age`.
    pub fn measure_load(&self, asking_builder: Public, max_age: Duration) -> GuarantorLoad {
        let (mut pending_job_count, mut compute_time) = (0, Duration::ZERO);
        for job in self.jobs.lock().values() {
            let is_idle = |state: &JobState| state.is_abandoned() || state.get_result().is_some();
            pending_job_count +=
                u32::from(!job.read(is_idle) && job.get_progress().stage < Stage::Signed);
            if job.claim.account.1 != asking_builder && job.get_age() < max_age {
                let cpu_times = job.get_timeline().cpu_times;
                compute_time += cpu_times.refine + cpu_times.encode;
            }
        }
        GuarantorLoad { pending_job_count, recent_compute_ms: compute_time.as_millis() as u32 }
    }
}
