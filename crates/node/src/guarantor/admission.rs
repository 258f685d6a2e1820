//! Admission: every check that needs only the package, made before any bulk data is read.

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, CoreIndex, MAX_CLOCK_SKEW, Package, Public, Reason, Refusal, Slot,
};
use coreguard_refine::{BuilderAuthorizer, can_refine};
use tokio::time::{Instant, sleep};

use super::{Guarantor, handle::Job, job::JobState, rate_limit::Arrival, term::Term};

/// An overloaded lead admits an old package only if no other has arrived for this long.
const BACKLOG_IDLE_SLOTS: Slot = 2;

/// Who sent a package.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Builder,
    CoGuarantor(Public),
}

impl Guarantor {
    /// Checks `package` and returns its job. Admitting the same package again costs nothing.
    pub(super) async fn admit(
        self: &Arc<Self>,
        core: CoreIndex,
        package: Package,
        origin: Origin,
    ) -> Result<Arc<Job>, Refusal> {
        if package.contents().context.anchor.0 != self.chain.network().id() {
            return Err(Reason::WrongNetwork.into());
        }
        let authorizer = BuilderAuthorizer::parse(package.contents())?;
        if authorizer.core != core {
            return Err(Reason::WrongCore.into());
        }
        let first_signable_anchor = self.signer.get_first_signable_anchor()?;
        let term = self.await_term(core, package.anchor_slot(), origin).await?;
        self.check_authorization(&term, authorizer, &package)?;
        if package.anchor_slot() < first_signable_anchor && !self.signer.has_signed(&package) {
            return Err(Reason::AnchoredBeforeStart.into());
        }
        self.get_or_create_job(core, package, term, origin)
    }

    /// Finds the term. A package that is early by less than the allowed skew is held, not refused.
    async fn await_term(
        &self,
        core: CoreIndex,
        anchor_slot: Slot,
        origin: Origin,
    ) -> Result<Term, Reason> {
        let find_term = |slot| {
            let term = Term::find(&*self.chain, &self.chain.own_key, core, anchor_slot, slot)?;
            match origin {
                Origin::CoGuarantor(key) if term.find_co_guarantor(&key).is_none() => {
                    Err(Reason::Forbidden)
                }
                _ => Ok(term),
            }
        };
        let slot = self.chain.get_current_slot();
        let reason = match find_term(slot) {
            Ok(term) => return Ok(term),
            Err(reason) => reason,
        };
        // A share may have been sent just before the rotation.
        if let (Origin::CoGuarantor(_), Ok(term)) = (origin, find_term(slot.saturating_sub(1))) {
            return Ok(term);
        }
        let latest_slot = self.chain.parameters().get_slot(self.chain.now() + MAX_CLOCK_SKEW);
        let (slot, term) = (slot.saturating_add(1)..=latest_slot)
            .find_map(|slot| Some((slot, find_term(slot).ok()?)))
            .ok_or(reason)?;
        sleep(self.chain.get_time_until(slot)).await;
        Ok(term)
    }

    fn check_authorization(
        &self,
        term: &Term,
        authorizer: BuilderAuthorizer,
        package: &Package,
    ) -> Result<(), Reason> {
        if self.settings.denied_builders.contains(&authorizer.builder) {
            return Err(Reason::Unauthorized);
        }
        let contents = package.contents();
        authorizer.check_roster(term.epoch.roster(), contents)?;
        authorizer.verify_token(contents)?;
        if !can_refine(&*self.refiner, contents) {
            return Err(Reason::UnknownCode);
        }
        Ok(())
    }

    fn get_or_create_job(
        self: &Arc<Self>,
        core: CoreIndex,
        package: Package,
        term: Term,
        origin: Origin,
    ) -> Result<Arc<Job>, Refusal> {
        let (now, key) = (Instant::now(), (package.hash(), term.guarantee_slot()));
        let mut jobs = self.state.jobs.lock();
        jobs.retain(|_, job| job.deadline > now && job.read(JobState::get_failure).is_none());
        if let Some(job) = jobs.get(&key) {
            return Ok(job.clone());
        }
        let is_lead = origin == Origin::Builder;
        let (anchor_slot, current_slot) = (package.anchor_slot(), self.chain.get_current_slot());
        let arrival = Arrival { core, origin, anchor_slot, current_slot };
        if is_lead {
            self.check_load(arrival, jobs.values())?;
        }
        self.state
            .rate_limiter
            .lock()
            .admit(arrival, now)
            .map_err(|delay| Reason::RateLimited.retry_after(delay))?;
        let was_signed = self.signer.has_signed(&package);
        let job = Arc::new(Job::new(&self.chain, core, package, term, is_lead, was_signed));
        jobs.insert(key, job.clone());
        self.state.job_created.notify_waiters();
        self.supervisor.spawn("package", self.clone().run_job(job.clone()));
        Ok(job)
    }

    /// The queueing delay limits the packages in progress, and old ones the most. Serving a backlog
    /// first would make every new package late too.
    fn check_load<'a>(
        &self,
        arrival: Arrival,
        mut jobs: impl Iterator<Item = &'a Arc<Job>>,
    ) -> Result<(), Refusal> {
        let timing = &self.chain.timing;
        let is_idle = |job: &Arc<Job>| {
            !job.is_in_progress() && job.get_age() >= timing.slot * BACKLOG_IDLE_SLOTS
        };
        let is_admitted = match arrival.is_recent() {
            true => self.load.has_capacity(jobs.filter(|job| job.is_in_progress()).count()),
            false => self.load.has_spare_capacity() || jobs.all(is_idle),
        };
        if !is_admitted {
            return Err(Reason::Overloaded.retry_after(timing.overload_retry_delay));
        }
        Ok(())
    }
}
