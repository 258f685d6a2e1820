//! Admission: every check that needs only the package, made before any bulk data is read.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{
    ChainView, CoreBudget, CoreIndex, Cost, MAX_CLOCK_SKEW, Package, Public, Quota, Reason,
    Refusal, Reservations, SEGMENT_LEN, Slot, WorkPackageHash, WorkReport, WorkReportHash,
    messages::GuaranteeKey,
};
use coreguard_refine::{BuilderAuthorizer, Refiner, can_refine, get_quota_len, is_report_of};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use super::{
    Handles,
    assignment::Assignment,
    handle::Job,
    job::JobState,
    overload::OverloadCounters,
    rate_limit::{AdmissionRates, Arrival},
    report_budget::{Allocation, BudgetRequest, ReportBudget},
    scheduler::{CATCH_UP_SLOTS, Claim, Scheduler},
    table::Jobs,
};
use crate::{
    Settings,
    chain::{Chain, Peers},
    custody::Catalog,
    limits::LoadMonitor,
    signer::Signer,
    timing::PROMPT_PACKAGE_TIME,
};

/// A moderately loaded lead admits an old package only if no other has arrived for this long.
const BACKLOG_IDLE_SLOTS: Slot = 2;
/// The packages in progress that prompt assurers allow. A chain needs them to catch up.
const MAX_PROMPT_PACKAGE_COUNT: usize = 8;
/// Several such uploads delay a newer package by less than a long round trip.
const MAX_BRIEF_UPLOAD_LEN: usize = 2 << 20;

/// A package in progress waits in about this many queues, after which it makes room for the next.
const QUEUEING_DELAYS_PER_PACKAGE: u32 = 10;

/// Who sent a package.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Builder,
    CoGuarantor(Public),
}

pub struct Admission {
    chain: Arc<Chain>,
    peers: Peers,
    signer: Arc<Signer>,
    refiner: Arc<dyn Refiner>,
    load: Arc<LoadMonitor>,
    scheduler: Arc<Scheduler>,
    overload: Arc<OverloadCounters>,
    denied_builders: BTreeSet<Public>,
    rates: Mutex<AdmissionRates>,
    /// Anyone can repeat a package of an earlier group, so that must not use its builder's rate.
    repetition_rates: Mutex<AdmissionRates>,
    /// By the end of their rotation, and their core.
    budgets: Mutex<BTreeMap<(Slot, CoreIndex), ReportBudget>>,
    /// Locked during a lookup, so that repetitions occupy at most one thread.
    catalog: tokio::sync::Mutex<Catalog>,
}

/// A package that this validator may sign, if it has the capacity.
pub struct CheckedPackage {
    package: Package,
    authorizer: BuilderAuthorizer,
    quota: Quota,
    /// Its cost without outputs.
    cost: Cost,
    assignment: Assignment,
    origin: Origin,
    is_repeated: bool,
    /// What an earlier run has used of its budget. It is 0 if that budget exists already.
    inherited_cost: Cost,
}

impl CheckedPackage {
    pub fn get_job_key(&self) -> (WorkPackageHash, Slot) {
        (self.package.hash(), self.assignment.guarantee_slot())
    }
}

impl Admission {
    pub fn new(
        handles: &Handles,
        settings: &Settings,
        scheduler: Arc<Scheduler>,
        overload: Arc<OverloadCounters>,
    ) -> Self {
        let create_rates =
            || Mutex::new(AdmissionRates::new(handles.chain.timing.slot, Instant::now()));
        Self {
            chain: handles.chain.clone(),
            peers: Peers::new(handles.chain.clone(), handles.endpoint.clone()),
            signer: handles.signer.clone(),
            refiner: handles.refiner.clone(),
            load: handles.load.clone(),
            scheduler,
            overload,
            denied_builders: settings.denied_builders.iter().copied().collect(),
            rates: create_rates(),
            repetition_rates: create_rates(),
            budgets: Mutex::default(),
            catalog: handles.custody.catalog.clone().into(),
        }
    }

    /// Makes the checks that do not depend on the load.
    pub async fn check_package(
        &self,
        core: CoreIndex,
        package: Package,
        origin: Origin,
    ) -> Result<CheckedPackage, Refusal> {
        if package.contents().context.anchor.0 != self.chain.network().id() {
            return Err(Reason::WrongNetwork.into());
        }
        let authorizer = BuilderAuthorizer::parse(package.contents())?;
        if authorizer.core != core {
            return Err(Reason::WrongCore.into());
        }
        let first_signable_anchor = self.signer.get_first_signable_anchor()?;
        let assignment = self.await_assignment(core, package.anchor_slot(), origin).await?;
        self.check_authorization(&assignment, authorizer, &package)?;
        if package.anchor_slot() < first_signable_anchor && !self.signer.has_signed(&package) {
            return Err(Reason::AnchoredBeforeStart.into());
        }
        let quota = assignment.epoch.roster().get_quota(core, authorizer.hash());
        // Each rotation's guarantors would admit one such package, however small the quota.
        if get_quota_len(&package, self.chain.parameters().code()) > quota.get_max_len() {
            return Err(Reason::Oversize.into());
        }
        let budget = assignment.get_budget(self.chain.parameters());
        let charged_len = budget.get_charged_len(get_data_len(&package), 0);
        if charged_len > budget.bytes_per_slot as usize {
            return Err(Reason::Oversize.into());
        }
        let inherited_cost =
            self.find_inherited_cost(core, &assignment, first_signable_anchor).await;
        let is_repeated = package.anchor_slot() < assignment.guarantee_slot()
            && has_stored_guarantee(&*self.catalog.lock().await, &package).await;
        Ok(CheckedPackage {
            package,
            authorizer,
            quota,
            cost: budget.get_cost(charged_len),
            assignment,
            origin,
            is_repeated,
            inherited_cost,
        })
    }

    /// Charges the outputs in `report`, the result of `job`. It must succeed before that is signed.
    pub fn settle_cost(&self, job: &Job, report: &WorkReport) -> Result<(), Refusal> {
        let budget = job.assignment.get_budget(self.chain.parameters());
        let charged_len = budget.measure_report(report);
        if charged_len > budget.bytes_per_slot as usize {
            return Err(Reason::Oversize.into());
        }
        let cost = budget.get_cost(charged_len);
        let admitted_cost = budget.get_cost(budget.get_charged_len(get_data_len(&job.package), 0));
        if cost > admitted_cost {
            let mut rates = self.get_rates(job.is_repeated).lock();
            rates.add_backlog(job.claim.account, cost - admitted_cost, Instant::now());
        }
        let key =
            (self.chain.parameters().get_rotation(job.assignment.guarantee_slot()).end, job.core);
        let is_covered = match self.budgets.lock().get_mut(&key) {
            Some(budget) => budget.try_settle(job.package.hash(), cost),
            None => return Err(Reason::NotAssigned.into()),
        };
        if !is_covered {
            let refusal = Reason::RateLimited.retry_after(self.chain.timing.slot);
            self.overload.record_refusal(job.core, refusal);
            return Err(refusal);
        }
        Ok(())
    }

    fn get_rates(&self, is_repeated: bool) -> &Mutex<AdmissionRates> {
        if is_repeated { &self.repetition_rates } else { &self.rates }
    }

    /// Returns an upper bound on what an earlier run signed for `core` during `assignment`. The
    /// signing log has neither cores nor lengths, so the stored guarantees supply those.
    async fn find_inherited_cost(
        &self,
        core: CoreIndex,
        assignment: &Assignment,
        first_signable_anchor: Slot,
    ) -> Cost {
        let parameters = self.chain.parameters();
        let rotation = parameters.get_rotation(assignment.guarantee_slot());
        if rotation.start > first_signable_anchor
            || self.budgets.lock().contains_key(&(rotation.end, core))
        {
            return 0;
        }
        let first_anchor_slot =
            rotation.start.saturating_add(1).saturating_sub(parameters.window_slots());
        let report_hashes = self.signer.list_signed(first_anchor_slot);
        if report_hashes.is_empty() {
            return 0;
        }
        let (guard, budget) = (self.catalog.lock().await, assignment.get_budget(parameters));
        let catalog = guard.clone();
        let get_cost = move |report_hash| find_report_cost(&catalog, budget, core, report_hash);
        run_blocking(Pool::Short, || report_hashes.into_iter().map(get_cost).sum()).await
    }

    /// Returns a job for `checked`, if there is capacity for it beside `jobs`.
    pub fn create_job(&self, checked: CheckedPackage, jobs: &Jobs) -> Result<Job, Refusal> {
        let (claim, is_lead) = (self.build_claim(&checked), checked.origin == Origin::Builder);
        if is_lead {
            self.check_quorum()?;
        }
        let allocation = self
            .check_capacity(&checked, &claim, Some(jobs))
            .inspect_err(|&refusal| self.overload.record_refusal(claim.account.0, refusal))?;
        let was_signed = self.signer.has_signed(&checked.package);
        Ok(Job::new(
            &self.chain,
            claim,
            checked.package,
            checked.assignment,
            is_lead,
            was_signed,
            checked.is_repeated,
            allocation == Allocation::Existing,
        ))
    }

    /// Charges a package that a co-guarantor has signed without this validator, and creates no job.
    pub fn charge_announcement(&self, checked: &CheckedPackage) -> Result<(), Refusal> {
        self.check_capacity(checked, &self.build_claim(checked), None).map(drop)
    }

    /// A report that is signed without a quorum gets neither a receipt nor an exclusion until repair
    /// has reached it. Only unanswered traffic counts, so a validator that is still dialing admits.
    fn check_quorum(&self) -> Result<(), Refusal> {
        let parameters = self.chain.parameters();
        let max_unreachable_count = usize::from(parameters.validator_count) - parameters.quorum();
        if self.peers.count_connections().unreachable_count > max_unreachable_count {
            return Err(Reason::NoQuorum.retry_after(self.chain.timing.overload_retry_delay));
        }
        Ok(())
    }

    /// A package that is early by less than the allowed skew is held, not refused.
    async fn await_assignment(
        &self,
        core: CoreIndex,
        anchor_slot: Slot,
        origin: Origin,
    ) -> Result<Assignment, Reason> {
        let find_assignment = |slot| {
            let assignment =
                Assignment::find(&*self.chain, &self.chain.own_key, core, anchor_slot, slot)?;
            match origin {
                Origin::CoGuarantor(key) if assignment.find_co_guarantor(&key).is_none() => {
                    Err(Reason::Forbidden)
                }
                _ => Ok(assignment),
            }
        };
        let slot = self.chain.get_current_slot();
        let reason = match find_assignment(slot) {
            Ok(assignment) => return Ok(assignment),
            Err(reason) => reason,
        };
        // A share may have been sent just before the rotation.
        if let (Origin::CoGuarantor(_), Ok(assignment)) =
            (origin, find_assignment(slot.saturating_sub(1)))
        {
            return Ok(assignment);
        }
        let latest_slot = self.chain.parameters().get_slot(self.chain.now() + MAX_CLOCK_SKEW);
        let (slot, assignment) = (slot.saturating_add(1)..=latest_slot)
            .find_map(|slot| Some((slot, find_assignment(slot).ok()?)))
            .ok_or(reason)?;
        sleep(self.chain.get_time_until(slot)).await;
        Ok(assignment)
    }

    fn check_authorization(
        &self,
        assignment: &Assignment,
        authorizer: BuilderAuthorizer,
        package: &Package,
    ) -> Result<(), Reason> {
        if self.denied_builders.contains(&authorizer.builder) {
            return Err(Reason::Unauthorized);
        }
        let contents = package.contents();
        authorizer.check_roster(assignment.epoch.roster(), contents)?;
        authorizer.verify_token(contents)?;
        if !can_refine(&*self.refiner, contents) {
            return Err(Reason::UnknownCode);
        }
        Ok(())
    }

    fn build_claim(&self, checked: &CheckedPackage) -> Claim {
        let CheckedPackage { package, authorizer, assignment, .. } = checked;
        let code = self.chain.parameters().code();
        let data_len = get_data_len(package);
        Claim {
            account: (authorizer.core, authorizer.builder),
            anchor_slot: package.anchor_slot(),
            package_hash: package.hash(),
            assignment_end_slot: assignment.end_slot(),
            release_deadline: self.chain.get_instant(assignment.release_end_slot()),
            catch_up_deadline: self
                .chain
                .get_instant(package.anchor_slot().saturating_add(CATCH_UP_SLOTS)),
            memory_len: data_len * (1 + code.shard_count().div_ceil(code.recovery_threshold())),
        }
    }

    /// Only a builder's package is refused for the load. A share is not, so that the three guarantors have
    /// each package that one of them admits. `jobs` is `None` for an announcement.
    fn check_capacity(
        &self,
        checked: &CheckedPackage,
        claim: &Claim,
        jobs: Option<&Jobs>,
    ) -> Result<Allocation, Refusal> {
        let Claim { account, anchor_slot, .. } = *claim;
        let current_slot = self.chain.get_current_slot();
        let (is_share, data_len) = (
            checked.origin != Origin::Builder,
            get_quota_len(&checked.package, self.chain.parameters().code()),
        );
        let request = BudgetRequest {
            package_hash: claim.package_hash,
            builder: account.1,
            anchor_slot,
            cost: checked.cost,
            is_share,
            is_repeated: checked.is_repeated,
        };
        let mut budget = self.lock_budget(checked, current_slot);
        let allocation = budget.check(request, current_slot);
        let is_announcement = jobs.is_none();
        if allocation == Some(Allocation::Existing)
            && (is_announcement || budget.take_announcement(claim.package_hash))
        {
            return Ok(Allocation::Existing);
        }
        let arrival = Arrival {
            account,
            is_share,
            is_reserved: allocation == Some(Allocation::Reserved)
                || budget.is_first_package(request),
            anchor_slot,
            current_slot,
            data_len,
            cost: checked.cost,
            quota: checked.quota,
        };
        let mut rates = self.get_rates(checked.is_repeated).lock();
        let jobs = (jobs.into_iter().flat_map(Jobs::values))
            .filter(|job| checked.is_repeated || !job.is_repeated);
        (rates.check(arrival, Instant::now()))
            .map_err(|delay| Reason::RateLimited.retry_after(delay))?;
        let allocation = allocation.ok_or_else(|| {
            Reason::RateLimited
                .retry_after(self.chain.get_time_until(current_slot.saturating_add(1)))
        })?;
        if !is_share {
            // A transfer from a slow peer leaves the link free, and may never reach the CPU.
            let receiving_jobs: Vec<_> = (jobs.clone())
                .filter(|job| {
                    job.claim.account == account
                        && job.read(JobState::get_source_count) > 0
                        && !job.assembly.is_seeking_parents()
                        && job.get_age() < self.chain.timing.overload_retry_delay
                })
                .collect();
            // The queue orders no transfers, so a backlog would take the link from the newest package.
            let is_brief = data_len <= MAX_BRIEF_UPLOAD_LEN
                && receiving_jobs.len() < MAX_PROMPT_PACKAGE_COUNT / 2
                && self.load.are_assurers_prompt();
            if !arrival.is_recent() && !receiving_jobs.is_empty() && !is_brief {
                return Err(Reason::Overloaded.retry_after(self.chain.timing.overload_retry_delay));
            }
            let preceding =
                receiving_jobs.iter().filter(|job| job.claim.anchor_slot >= anchor_slot);
            self.scheduler.check_admission(claim, preceding.count() as u32)?;
            self.check_load(arrival, jobs)?;
        }
        rates.charge(arrival);
        budget.charge(request, allocation);
        if is_announcement {
            budget.add_announcement(claim.package_hash);
        }
        Ok(allocation)
    }

    /// Returns the budget of the core and rotation of `checked`.
    fn lock_budget(
        &self,
        checked: &CheckedPackage,
        current_slot: Slot,
    ) -> MappedMutexGuard<'_, ReportBudget> {
        let (parameters, core) = (self.chain.parameters(), checked.authorizer.core);
        let rotation = parameters.get_rotation(checked.assignment.guarantee_slot());
        let key = (rotation.end, core);
        let create_budget = || {
            let reservations =
                Reservations::new(parameters, checked.assignment.epoch.roster(), core);
            ReportBudget::new(rotation, reservations, checked.inherited_cost)
        };
        MutexGuard::map(self.budgets.lock(), |budgets| {
            // A share is still admitted in the slot after its rotation.
            budgets.retain(|&(end_slot, _), _| end_slot >= current_slot);
            budgets.entry(key).or_insert_with(create_budget)
        })
    }

    /// The queueing delay limits the packages in progress, and old ones the most. Serving a backlog
    /// first would make every new package late too. While packages finish promptly, a few are
    /// admitted whatever the timers say.
    fn check_load<'a>(
        &self,
        arrival: Arrival,
        mut jobs: impl Iterator<Item = &'a Arc<Job>> + Clone,
    ) -> Result<(), Refusal> {
        let timing = &self.chain.timing;
        let is_idle = |job: &Arc<Job>| {
            !job.is_in_progress() && job.get_age() >= timing.slot * BACKLOG_IDLE_SLOTS
        };
        let ages: Vec<_> =
            jobs.clone().filter(|job| job.is_in_progress()).map(|job| job.get_age()).collect();
        let is_prompt = self.load.are_assurers_prompt()
            && ages.len() < MAX_PROMPT_PACKAGE_COUNT
            && ages.iter().all(|&age| age < PROMPT_PACKAGE_TIME);
        let is_admitted = match arrival.is_recent() {
            _ if is_prompt => true,
            true => self.load.has_capacity(ages.len()),
            false => {
                self.load.has_spare_capacity() || self.load.has_capacity(2) && jobs.all(is_idle)
            }
        };
        // A chain that waited for a part of the slot would fall behind by more blocks than are then admitted.
        let retry_delay = match arrival.is_recent() {
            true => self.load.get_queueing_delay() * QUEUEING_DELAYS_PER_PACKAGE,
            false => Duration::MAX,
        };
        is_admitted
            .then_some(())
            .ok_or(Reason::Overloaded.retry_after(retry_delay.min(timing.overload_retry_delay)))
    }
}

/// Returns whether a guarantee of `package` was found. After a failed lookup it counts as new.
pub async fn has_stored_guarantee(catalog: &Catalog, package: &Package) -> bool {
    let (catalog, key) = (catalog.clone(), GuaranteeKey::Package(package.hash()));
    let guarantees = run_blocking(Pool::Short, move || catalog.find_guarantees(key)).await;
    // Another core's group can sign a report that repeats the package's hash.
    guarantees.into_iter().flatten().any(|guarantee| is_report_of(package, guarantee.report()))
}

/// Returns what a signed report costs `core`. Without a stored guarantee, it may be the largest.
fn find_report_cost(
    catalog: &Catalog,
    budget: CoreBudget,
    core: CoreIndex,
    report_hash: WorkReportHash,
) -> Cost {
    match catalog.find_guarantees(GuaranteeKey::Report(report_hash)).into_iter().flatten().next() {
        Some(guarantee) if guarantee.core() != core => 0,
        Some(guarantee) => budget.get_cost(budget.measure_report(guarantee.report())),
        None => budget.get_max_cost(),
    }
}

/// Returns a bound on the bytes that are erasure-coded for `package`.
pub fn get_data_len(package: &Package) -> usize {
    package.max_bundle_len() + package.export_count() * SEGMENT_LEN
}
