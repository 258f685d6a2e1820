//! Admission: every check that needs only the package, made before any bulk data is read.

use std::sync::Arc;

use coreguard_protocol::{CoreIndex, MAX_CLOCK_SKEW, Package, Public, Reason, Refusal, Slot};
use coreguard_refine::BuilderAuthorizer;
use coreguard_runtime::BytePermit;
use tokio::time::{Instant, sleep};

use super::{Guarantor, job::Job, rate_limit::Arrival, term::Term};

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
        let context = &self.context;
        if package.contents().context.anchor.0 != context.chain.network().id() {
            return Err(Reason::WrongNetwork.into());
        }
        let authorizer = BuilderAuthorizer::parse(package.contents())?;
        if authorizer.core != core {
            return Err(Reason::WrongCore.into());
        }
        let first_signable_anchor = context.sync.get_first_signable_anchor()?;
        let term = self.await_term(core, package.anchor_slot(), origin).await?;
        self.check_authorization(&term, authorizer, &package)?;
        if package.anchor_slot() < first_signable_anchor
            && !context.catalog.store.signing_log().contains(&package.hash().0)
        {
            return Err(Reason::AnchoredBeforeStart.into());
        }
        self.get_or_create_job(core, package, term, origin)
    }

    /// Reserves memory for one copy of the job's bundle in parts and one in a single piece.
    pub(super) fn reserve_bundle_memory(&self, job: &Job) -> Result<BytePermit, Refusal> {
        let retry_delay = self.context.parameters().slot_duration() / 4;
        (self.package_memory.try_acquire(2 * job.package.max_bundle_len()))
            .ok_or(Reason::Overloaded.retry_after(retry_delay))
    }

    /// Finds the term. A package that is early by less than the allowed skew is held, not refused.
    async fn await_term(
        &self,
        core: CoreIndex,
        anchor_slot: Slot,
        origin: Origin,
    ) -> Result<Term, Reason> {
        let context = &self.context;
        let find_term = |slot| {
            let term = Term::find(&*context.chain, &context.key.public(), core, anchor_slot, slot)?;
            match origin {
                Origin::CoGuarantor(key) if term.find_co_guarantor(&key).is_none() => {
                    Err(Reason::Forbidden)
                }
                _ => Ok(term),
            }
        };
        let slot = context.get_current_slot();
        let reason = match find_term(slot) {
            Ok(term) => return Ok(term),
            Err(reason) => reason,
        };
        // A share may have been sent just before the rotation.
        if let (Origin::CoGuarantor(_), Ok(term)) = (origin, find_term(slot.saturating_sub(1))) {
            return Ok(term);
        }
        let latest_slot = context.parameters().get_slot(context.clock.now() + MAX_CLOCK_SKEW);
        let (slot, term) = (slot.saturating_add(1)..=latest_slot)
            .find_map(|slot| Some((slot, find_term(slot).ok()?)))
            .ok_or(reason)?;
        sleep(context.get_time_until(slot)).await;
        Ok(term)
    }

    fn check_authorization(
        &self,
        term: &Term,
        authorizer: BuilderAuthorizer,
        package: &Package,
    ) -> Result<(), Reason> {
        let (context, roster) = (&self.context, term.epoch.roster());
        if !roster.authorizers[usize::from(authorizer.core)].contains(&authorizer.hash())
            || context.settings.denied_builders.contains(&authorizer.builder)
        {
            return Err(Reason::Unauthorized);
        }
        authorizer.verify_token(package.contents())?;
        let is_runnable = |code_hash| {
            roster.code_hashes.contains(code_hash) && context.refiner.has_program(code_hash)
        };
        if !package.contents().items.iter().all(|item| is_runnable(&item.code_hash)) {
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
        let mut jobs = self.jobs.lock();
        jobs.retain(|_, job| job.deadline > now && !job.has_failed());
        if let Some(job) = jobs.get(&key) {
            return Ok(job.clone());
        }
        let is_lead = origin == Origin::Builder;
        let (anchor_slot, current_slot) = (package.anchor_slot(), self.context.get_current_slot());
        let arrival = Arrival { core, origin, anchor_slot, current_slot };
        if is_lead {
            self.check_load(arrival, jobs.values())?;
        }
        self.rate_limiter
            .lock()
            .admit(arrival, now)
            .map_err(|delay| Reason::RateLimited.retry_after(delay))?;
        let job = Arc::new(Job::new(&self.context, core, package, term, is_lead));
        jobs.insert(key, job.clone());
        self.job_created.notify_waiters();
        self.context.spawn(self.clone().run_job(job.clone()));
        Ok(job)
    }

    /// Under overload, a lead works on one package at a time and prefers recent ones. Serving its
    /// backlog first would make every new package late too.
    fn check_load<'a>(
        &self,
        arrival: Arrival,
        mut jobs: impl Iterator<Item = &'a Arc<Job>>,
    ) -> Result<(), Refusal> {
        let parameters = self.context.parameters();
        let required_idle_time =
            parameters.slot_duration() * if arrival.is_recent() { 0 } else { BACKLOG_IDLE_SLOTS };
        if self.context.load.is_overloaded()
            && jobs.any(|job| job.is_in_progress(parameters) || job.get_age() < required_idle_time)
        {
            return Err(Reason::Overloaded.retry_after(parameters.slot_duration() / 4));
        }
        Ok(())
    }
}
