//! Drives a job through its stages: refine, code, log, sign, form the guarantee and scatter.

use std::sync::Arc;

use coreguard_coding::EncodedPackage;
use coreguard_protocol::{
    Reason, ReportGuarantee, SEGMENT_LEN, VerifiedGuarantee, WorkReport, WorkReportHash,
    hex::to_hex, messages::ReportSignature,
};
use coreguard_refine::ComputedReport;
use tokio::time::timeout_at;

use super::{Guarantor, handle::Job, job::JobState};
use crate::{Event, Milestone, request::RequestError};

impl Guarantor {
    pub(super) async fn run_job(self: Arc<Self>, job: Arc<Job>) {
        let (package_hash, core) = (to_hex(&job.package.hash()), job.core);
        let result = tokio::select! {
            biased;
            result = self.run_stages(&job) => result.map_err(|error| error.0),
            never = self.audit_assurances(&job) => match never {},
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

    async fn run_stages(self: &Arc<Self>, job: &Arc<Job>) -> Result<(), RequestError> {
        timeout_at(job.release_deadline, job.wait_until(JobState::is_verified)).await?;
        let bundle = job.update(JobState::begin_computation);

        let code = self.chain.parameters().code();
        let data_len = bundle.encoded().len() + job.package.export_count() * SEGMENT_LEN;
        let _memory = self
            .bundles
            .memory
            .acquire_local(data_len * (1 + code.shard_count().div_ceil(code.recovery_threshold())))
            .await;
        let cpu_turn = timeout_at(job.release_deadline, self.acquire_cpu(job)).await;
        let Some(cpu_turn) = cpu_turn.map_err(|_| Reason::NotAssigned)? else {
            return Ok(());
        };
        let mut scatter_task = job.to_scatter_task(&bundle);
        let ComputedReport { report, exports, shards } =
            self.compute_report(job, &bundle, &mut scatter_task).await?;
        drop(cpu_turn);
        let shards: Arc<EncodedPackage> = Arc::new(shards);
        let report_hash = report.hash();
        let signed = self.sign_report(job, report_hash).await?;
        let expiry_slot = self.chain.parameters().get_expiry_slot(job.package.anchor_slot());
        self.custody.cache.insert(bundle.encoded().clone(), exports, &shards, expiry_slot);

        let guarantee_and_scatter = async {
            let guarantee = tokio::select! {
                biased;
                guarantee = timeout_at(job.release_deadline, self.form_guarantee(job, report)) => {
                    guarantee.map_err(|_| Reason::NoCosigner)??
                }
                never = self.bundles.repeat_shares(job, &bundle, &self.load) => match never {},
            };
            if guarantee.report_hash() != report_hash {
                return Err(RequestError::from_local(
                    "both co-guarantors signed a different report",
                ));
            }
            Ok(self.distributor.scatter(scatter_task, guarantee, shards).await?)
        };
        self.inform_group_during(job, signed, guarantee_and_scatter).await
    }

    async fn sign_report(
        &self,
        job: &Job,
        report_hash: WorkReportHash,
    ) -> Result<ReportSignature, RequestError> {
        let signed = self.signer.sign_report(&job.package, report_hash).await?;
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        job.record(Milestone::Signed);
        job.update(|state| state.handle_signature(job.term.own_index, signed));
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
        job.term.check_release(self.chain.parameters(), self.chain.now())?;
        let signatures = signatures.try_into().expect("a guarantee has room for three signatures");
        let guarantee = ReportGuarantee { report, slot: job.term.guarantee_slot(), signatures };
        Ok(job.set_guarantee(VerifiedGuarantee::verify(&*self.chain, guarantee)?))
    }
}
