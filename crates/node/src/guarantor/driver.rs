//! Drives a job through its stages: refine, code, log, sign, form the guarantee and scatter.

use std::{convert::Infallible, future::pending, sync::Arc};

use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    Reason, Refusal, ReportGuarantee, VerifiedBundle, VerifiedGuarantee, WorkReport,
    WorkReportHash,
    hex::to_hex,
    messages::{GroupUpdate, ReportSignature, Stage},
};
use coreguard_refine::{ComputedReport, Refiner};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    Handles,
    admission::{Admission, has_stored_guarantee},
    bundle::BundleTransfer,
    compute::Computation,
    group::GroupUpdates,
    handle::Job,
    job::JobState,
    overload::OverloadCounters,
    scheduler::{GroupProgress, Reservation, Scheduler},
};
use crate::{
    Event, Milestone, chain::Chain, custody::Custody, distribution::Distributor,
    events::EventSender, limits::LoadMonitor, request::RequestError, signer::Signer,
    supervisor::Supervisor, timing::PROGRESS_INTERVAL,
};

pub struct Driver {
    chain: Arc<Chain>,
    custody: Arc<Custody>,
    signer: Arc<Signer>,
    refiner: Arc<dyn Refiner>,
    load: Arc<LoadMonitor>,
    events: EventSender,
    supervisor: Supervisor,
    admission: Arc<Admission>,
    distributor: Distributor,
    bundles: Arc<BundleTransfer>,
    scheduler: Arc<Scheduler>,
    group: Arc<GroupUpdates>,
    overload: Arc<OverloadCounters>,
}

impl Driver {
    pub fn new(
        handles: &Handles,
        admission: Arc<Admission>,
        distributor: Distributor,
        bundles: Arc<BundleTransfer>,
        scheduler: Arc<Scheduler>,
        group: Arc<GroupUpdates>,
        overload: Arc<OverloadCounters>,
    ) -> Self {
        Self {
            chain: handles.chain.clone(),
            custody: handles.custody.clone(),
            signer: handles.signer.clone(),
            refiner: handles.refiner.clone(),
            load: handles.load.clone(),
            events: handles.events.clone(),
            supervisor: handles.supervisor.clone(),
            admission,
            distributor,
            bundles,
            scheduler,
            group,
            overload,
        }
    }

    pub fn spawn_job(self: &Arc<Self>, job: Arc<Job>) {
        self.supervisor.spawn("package", self.clone().run_job(job));
    }

    pub async fn prefault_memory(self: Arc<Self>) {
        let is_idle = || self.scheduler.is_idle();
        self.custody.cache.prefault_memory(self.chain.timing.prefault_delay, is_idle).await;
    }

    async fn run_job(self: Arc<Self>, job: Arc<Job>) {
        let (package_hash, core) = (to_hex(&job.package.hash()), job.core);
        let result = tokio::select! {
            biased;
            result = self.run_stages(&job) => result.map_err(|error| error.0),
            never = self.group.audit_assurances(&job) => match never {},
            never = self.find_earlier_guarantee(&job) => match never {},
        };
        job.update(|state| state.handle_end(result));
        if let Err(refusal) = result {
            job.record_refusal(refusal);
        }
        let timeline = job.get_timeline();
        match timeline.refusal {
            Some(refusal) => {
                tracing::info!(package_hash, core, %refusal, "a package did not become available")
            }
            None => {
                let milestones = &timeline.milestones;
                tracing::debug!(package_hash, core, ?milestones, "a package is available")
            }
        }
        self.events.emit(Event::PackageFinished(Box::new(timeline)));
    }

    /// A package that is anchored before this rotation may also be with the previous group, whose
    /// guarantee reaches this validator with its shard.
    async fn find_earlier_guarantee(&self, job: &Job) -> Infallible {
        let is_inherited = job.package.anchor_slot() < job.assignment.guarantee_slot();
        while is_inherited && job.get_progress().stage < Stage::Signed {
            if has_stored_guarantee(&self.custody.catalog, &job.package).await {
                job.update(JobState::handle_earlier_guarantee);
                break;
            }
            sleep(PROGRESS_INTERVAL).await;
        }
        pending().await
    }

    async fn run_stages(&self, job: &Arc<Job>) -> Result<(), RequestError> {
        timeout_at(job.release_deadline, job.wait_until(JobState::is_verified)).await?;
        let bundle = job.update(JobState::begin_computation);
        tokio::select! {
            biased;
            never = self.bundles.serve_share_requests(job, &bundle) => match never {},
            result = self.process_bundle(job, &bundle) => result,
        }
    }

    async fn process_bundle(
        &self,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
    ) -> Result<(), RequestError> {
        let reservation = self.scheduler.reserve(job.claim, job.read(JobState::get_group_progress));
        let mut scatter_task = job.to_scatter_task(bundle);
        self.distributor.announce_claims(job.assignment.group, job.assignment.own_index);
        let computation = Computation {
            chain: &self.chain,
            refiner: &self.refiner,
            distributor: &self.distributor,
            reservation: &reservation,
        };
        let ComputedReport { report, exports, shards } = tokio::select! {
            biased;
            // The co-guarantors have made the package available.
            () = job.collector.wait_until_settled() => return Ok(()),
            refusal = self.wait_for_cancellation(job, &reservation) => {
                self.overload.record_cancellation(job.core);
                return Err(refusal.into());
            }
            computed = computation.compute_report(job, bundle, &mut scatter_task) => computed?,
        };
        reservation.finish();
        let shards: Arc<EncodedPackage> = Arc::new(shards);
        self.admission.settle_cost(job, &report)?;
        let report_hash = report.hash();
        let expiry_slot = self.chain.parameters().get_expiry_slot(job.package.anchor_slot());
        self.custody.cache.insert(bundle.encoded().clone(), exports, &shards, expiry_slot);
        job.update(|state| state.handle_exports(report.package_spec.exports_root));

        let wait_for_eviction = async || {
            reservation.wait_until_evicted().await;
            self.overload.record_cancellation(job.core);
            RequestError::from(Reason::NoCosigner.retry_after(self.chain.timing.slot))
        };
        let parents = self.bundles.verify_parents(job, bundle.mappings());
        tokio::select! {
            biased;
            result = timeout_at(job.release_deadline, parents) => {
                result.map_err(|_| Reason::NotAssigned)??;
            }
            () = job.collector.wait_until_settled() => return Ok(()),
            error = wait_for_eviction() => return Err(error),
        }
        let signed = self.sign_report(job, report_hash).await?;
        self.bundles.spawn_announcements(job);

        let guarantee_and_scatter = async {
            let signing_instant = Instant::now();
            let guarantee = tokio::select! {
                biased;
                guarantee = timeout_at(job.release_deadline, self.form_guarantee(job, report)) => {
                    guarantee.map_err(|_| Reason::NoCosigner)??
                }
                error = wait_for_eviction() => return Err(error),
                never = self.distributor.take_over_early(&mut scatter_task, &shards) => match never {},
                never = self.bundles.repeat_shares(job, bundle, &self.load) => match never {},
            };
            reservation.record_guarantee();
            if guarantee.report_hash() != report_hash {
                return Err(RequestError::from_local(
                    "both co-guarantors signed a different report",
                ));
            }
            Ok(self
                .distributor
                .scatter(scatter_task, guarantee, shards, signing_instant.elapsed())
                .await?)
        };
        self.group.inform_group_during(job, signed, guarantee_and_scatter).await
    }

    /// Applies the scheduler's decisions to `job`, until its report would be late or of no use.
    async fn wait_for_cancellation(&self, job: &Job, reservation: &Reservation<'_>) -> Refusal {
        let get_group_refusal = |state: &JobState| {
            let refusal = state.get_guarantee_outcome()?.err()?;
            matches!(refusal.reason, Reason::Overloaded | Reason::RateLimited).then_some(refusal)
        };
        let follow_group = async {
            let mut progress = GroupProgress::default();
            loop {
                job.wait_until(|state| state.get_group_progress() != progress).await;
                progress = job.read(JobState::get_group_progress);
                reservation.set_group_progress(progress);
            }
        };
        let announce_end = async {
            reservation.wait_until_running().await;
            if let Some(end) = reservation.get_announced_end() {
                let remaining_ms = (end - Instant::now()).as_millis() as u32;
                self.group.announce(job, GroupUpdate::Computing(remaining_ms)).await;
            }
            pending().await
        };
        let announce_deferral = async {
            reservation.wait_until_deferred().await;
            self.group.announce(job, GroupUpdate::Deferring).await;
            pending().await
        };
        let set_advancing = |is_advancing| job.update(|state| state.set_is_advancing(is_advancing));
        tokio::select! {
            biased;
            never = follow_group => never,
            never = announce_end => never,
            never = announce_deferral => never,
            () = sleep_until(job.release_deadline) => Reason::NotAssigned.into(),
            refusal = job.wait_for(get_group_refusal) => refusal,
            () = reservation.follow_queue(set_advancing) => {
                Reason::Overloaded.retry_after(self.chain.timing.overload_retry_delay)
            }
        }
    }

    async fn sign_report(
        &self,
        job: &Job,
        report_hash: WorkReportHash,
    ) -> Result<ReportSignature, RequestError> {
        let signed = self.signer.sign_report(&job.package, report_hash).await?;
        job.assignment.check_release(self.chain.parameters(), self.chain.now())?;
        job.record(Milestone::Signed);
        job.update(|state| state.handle_signature(job.assignment.own_index, signed));
        Ok(signed)
    }

    /// Waits for a second signature of `report`, never for the third, or for the group's guarantee.
    async fn form_guarantee(
        &self,
        job: &Job,
        report: WorkReport,
    ) -> Result<VerifiedGuarantee, RequestError> {
        let report_hash = report.hash();
        let signatures = tokio::select! {
            biased;
            guarantee = job.wait_for(|state| state.guarantee().cloned()) => return Ok(guarantee),
            signatures = job.wait_for(|state| state.select_signatures(report_hash)) => signatures,
        };
        // The guarantee may be the first message in which this validator's signature leaves.
        job.assignment.check_release(self.chain.parameters(), self.chain.now())?;
        let signatures = signatures.try_into().expect("a guarantee has room for three signatures");
        let guarantee =
            ReportGuarantee { report, slot: job.assignment.guarantee_slot(), signatures };
        Ok(job.set_guarantee(VerifiedGuarantee::verify(&*self.chain, guarantee)?))
    }
}
