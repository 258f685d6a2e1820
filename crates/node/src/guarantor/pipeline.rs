//! A job's main task: refine, code, log, sign, form the guarantee and scatter.

use std::{convert::Infallible, sync::Arc};

use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    Reason, ReportGuarantee, SEGMENT_LEN, ValSignature, VerifiedBundle, VerifiedGuarantee,
    WorkReport, WorkReportHash, hex::to_hex,
};
use coreguard_refine::{ComputedReport, refine_bundle};
use coreguard_runtime::{Pool, get_thread_cpu_time, run_blocking};
use tokio::time::{sleep, timeout_at};

use super::{
    Guarantor,
    feed::Feed,
    job::{Job, ShareState},
};
use crate::{CpuTimes, Event, Milestone, request::RequestError};

impl Guarantor {
    pub(super) async fn run_job(self: Arc<Self>, job: Arc<Job>) {
        let (package_hash, core) = (to_hex(&job.package.hash()), job.core);
        if let Err(RequestError(refusal)) = self.run_pipeline(&job).await {
            job.record_refusal(refusal);
            job.state.send_modify(|state| state.failure = Some(refusal));
        }
        job.state.send_modify(|state| state.is_finished = state.failure.is_none());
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

    async fn run_pipeline(self: &Arc<Self>, job: &Arc<Job>) -> Result<(), RequestError> {
        timeout_at(job.release_deadline, job.wait_until_started()).await?;
        let mut bundle = None;
        job.update_silently(|state| bundle = state.bundle.take());
        let bundle = bundle.expect("a started job has a bundle, and only this task takes it");

        let code = self.chain.parameters().code();
        let data_len = bundle.encoded().len() + job.package.export_count() * SEGMENT_LEN;
        let _memory = self
            .state
            .package_memory
            .acquire_local(data_len * (1 + code.shard_count().div_ceil(code.recovery_threshold())))
            .await;
        let ComputedReport { report, exports, shards } =
            self.compute_report(job, bundle.clone()).await?;
        let shards: Arc<EncodedPackage> = Arc::new(shards);
        let report_hash = report.hash();
        self.sign_report(job, report_hash).await?;
        let expiry_slot = self.chain.parameters().get_expiry_slot(job.package.anchor_slot());
        self.custody.cache.insert(bundle.encoded().clone(), exports, &shards, expiry_slot);

        let guarantee_and_scatter = async {
            let guarantee = tokio::select! {
                biased;
                guarantee = timeout_at(job.release_deadline, self.form_guarantee(job, report)) => {
                    guarantee.map_err(|_| Reason::NoCosigner)??
                }
                never = self.repeat_shares(job, &bundle) => match never {},
            };
            if guarantee.report_hash() != report_hash {
                return Err(RequestError::from_local(
                    "both co-guarantors signed a different report",
                ));
            }
            self.scatter(job, guarantee, shards.clone()).await
        };
        self.inform_group_during(job, guarantee_and_scatter).await?;
        // While `shards` is allocated, so that its memory is not the memory touched.
        self.custody.cache.prefault_growth().await;
        Ok(())
    }

    async fn compute_report(
        &self,
        job: &Arc<Job>,
        bundle: VerifiedBundle,
    ) -> Result<ComputedReport, RequestError> {
        let (refiner, job) = (self.refiner.clone(), job.clone());
        let code = self.chain.parameters().code();
        run_blocking(Pool::Long, move || {
            let start = get_thread_cpu_time();
            let refined = refine_bundle(&*refiner, &bundle).map_err(RequestError::from_local)?;
            let refine = get_thread_cpu_time() - start;
            job.record(Milestone::Refined);
            let computed = refined.encode(code);
            let encode = get_thread_cpu_time() - start - refine;
            job.record_cpu_times(CpuTimes { refine, encode });
            job.record(Milestone::Encoded);
            Ok(computed)
        })
        .await
    }

    async fn sign_report(
        &self,
        job: &Job,
        report_hash: WorkReportHash,
    ) -> Result<(), RequestError> {
        let signed = self.signer.sign_report(&job.package, report_hash).await?;
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        job.record(Milestone::Signed);
        job.state.send_modify(|state| _ = state.signatures.insert(job.term.own_index, signed));
        Ok(())
    }

    /// Waits for a second signature of `report`, never for the third, or for the group's guarantee.
    async fn form_guarantee(
        &self,
        job: &Job,
        report: WorkReport,
    ) -> Result<VerifiedGuarantee, RequestError> {
        let report_hash = report.hash();
        let (existing, signatures) = job
            .wait_for(|state| {
                let signatures: Vec<ValSignature> = (state.signatures.iter())
                    .filter(|(_, signed)| signed.report_hash == report_hash)
                    .map(|(&val_index, signed)| ValSignature {
                        val_index,
                        signature: signed.signature,
                    })
                    .take(2)
                    .collect();
                (state.guarantee.is_some() || signatures.len() == 2)
                    .then(|| (state.guarantee.clone(), signatures))
            })
            .await;
        if let Some(guarantee) = existing {
            return Ok(guarantee);
        }
        // The guarantee may be the first message in which this validator's signature leaves.
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        let signatures = signatures.try_into().expect("a guarantee has room for three signatures");
        let guarantee = ReportGuarantee { report, slot: job.term.guarantee_slot(), signatures };
        Ok(job.set_guarantee(VerifiedGuarantee::verify(&*self.chain, guarantee)?))
    }

    /// Keeps offering the bundle to co-guarantors that have not signed, since its lead may have died.
    async fn repeat_shares(
        self: &Arc<Self>,
        job: &Arc<Job>,
        bundle: &VerifiedBundle,
    ) -> Infallible {
        let slot_duration = self.chain.parameters().slot_duration();
        let mut delay = slot_duration / 12;
        loop {
            sleep(delay).await;
            delay = slot_duration.min(delay * 2);
            for index in job.term.get_co_guarantors() {
                let needs_share = {
                    let state = job.state.borrow();
                    !state.signatures.contains_key(&index)
                        && state.shares.get(&index) != Some(&ShareState::Active)
                };
                if needs_share {
                    self.spawn_share(job, index, Feed::from_bundle(bundle));
                }
            }
        }
    }
}
