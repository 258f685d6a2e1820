//! What a builder is told about its package (CE 200 and 201).

use std::time::Duration;

use coreguard_network::{SendHalf, TrafficClass};
use coreguard_protocol::{
    Assurance, Certificate, Reason, Refusal, VerifiedGuarantee, codec,
    messages::{MAX_SMALL_MESSAGE_LEN, Status},
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::{sleep, timeout_at};

use super::{
    Guarantor,
    assurances::Provenance,
    job::{Job, JobState, ShareState},
};
use crate::request::{Request, RequestError};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

impl Guarantor {
    pub async fn handle_watch(&self, request: &mut Request) -> Result<(), RequestError> {
        let package_hash = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let job = self.find_job(package_hash, |_| true).await.ok_or(Reason::NotFound)?;
        request.sender.set_class(TrafficClass::Critical);
        self.report_status(&job, &mut request.sender).await
    }

    /// Sends statuses until the package is available or this guarantor cannot make it so.
    pub(super) async fn report_status(
        &self,
        job: &Job,
        sender: &mut SendHalf,
    ) -> Result<(), RequestError> {
        let _watcher = job.count(|state| &mut state.watcher_count);
        let report = async {
            sender.send(codec::encode(&Status::Progress(job.get_progress()))).await?;
            let outcome = job.wait_for(|state| get_guarantee_outcome(job, state));
            let guarantee = match report_progress_during(job, sender, outcome).await? {
                Ok(guarantee) => guarantee,
                Err(refusal) => return Ok(Status::Refused(refusal)),
            };
            sender
                .send(codec::encode(&Status::Guaranteed(Box::new(guarantee.guarantee().clone()))))
                .await?;
            let outcome = report_progress_during(job, sender, self.certify(job, guarantee)).await?;
            Ok::<_, RequestError>(outcome.map_or_else(Status::Refused, Status::Available))
        };
        let last_status = timeout_at(job.deadline, report).await??;
        timeout_at(job.deadline, sender.send(codec::encode(&last_status))).await??;
        sender.finish();
        Ok(())
    }

    /// Waits for a quorum of assurances that verify.
    async fn certify(
        &self,
        job: &Job,
        guarantee: VerifiedGuarantee,
    ) -> Result<Certificate, Refusal> {
        let parameters = self.chain.parameters();
        let (quorum, epoch) = (parameters.quorum(), parameters.get_epoch_index(guarantee.slot()));
        let mut assurances = job.assurances.subscribe();
        loop {
            // After any other failure, the co-guarantors' scatter may still reach a quorum.
            let scatter_failure = job.wait_for(|state| {
                state
                    .failure
                    .filter(|failure| matches!(failure.reason, Reason::NoQuorum | Reason::DiskFull))
            });
            tokio::select! {
                biased;
                _ = async { drop(assurances.wait_for(|set| set.len() >= quorum).await) } => {}
                refusal = scatter_failure => return Err(refusal),
                // False assurances ended the scatter. A resubmission starts it again.
                () = job.wait_for(|state| state.is_finished.then_some(())) => {
                    let refusal = Reason::NoQuorum.retry_after(Duration::ZERO);
                    job.state.send_modify(|state| state.failure = Some(refusal));
                    return Err(refusal);
                }
            }
            let mut selected = assurances.borrow().select(quorum);
            if selected.len() == quorum
                && selected.iter().all(|&(_, provenance)| provenance == Provenance::Verified)
            {
                job.state.send_modify(|state| state.is_certified = true);
                return Ok(Certificate {
                    epoch,
                    assurances: selected.into_iter().map(|(assurance, _)| assurance).collect(),
                });
            }
            selected.retain(|&(_, provenance)| provenance != Provenance::Verified);
            let unverified: Vec<Assurance> =
                selected.iter().map(|&(assurance, _)| assurance).collect();
            let (chain, guarantee) = (self.chain.clone(), guarantee.clone());
            let validity = run_blocking(Pool::Short, move || {
                Assurance::verify_all(&*chain, &guarantee, epoch, &unverified)
            })
            .await;
            job.assurances.send_modify(|set| {
                for ((assurance, provenance), is_valid) in selected.into_iter().zip(validity) {
                    set.resolve(assurance, provenance, is_valid);
                }
            });
        }
    }
}

/// Returns the guarantee, or why the builder should not wait for one here.
fn get_guarantee_outcome(
    job: &Job,
    state: &JobState,
) -> Option<Result<VerifiedGuarantee, Refusal>> {
    if let Some(guarantee) = &state.guarantee {
        return Some(Ok(guarantee.clone()));
    }
    let get_refusal = |index| match state.shares.get(&index) {
        Some(&ShareState::Failed(refusal)) if !state.signatures.contains_key(&index) => {
            Some(refusal)
        }
        _ => None,
    };
    // A conflict with the signing log is the more useful answer, so a rerun reports its own outcome first.
    let is_rerunning = job.was_signed && !state.signatures.contains_key(&job.term.own_index);
    match job.term.get_co_guarantors().map(get_refusal) {
        [Some(first), Some(second)] if !is_rerunning && state.failure.is_none() => {
            Some(Err(explain_missing_cosigner([first, second]).into()))
        }
        _ => state.failure.map(Err),
    }
}

/// Only a transient reason is passed on, so that a co-guarantor cannot end a builder's retries.
fn explain_missing_cosigner(refusals: [Refusal; 2]) -> Reason {
    use Reason::{DiskFull, NoCosigner, Overloaded, RateLimited};
    let mut reasons = refusals.into_iter().map(|refusal| refusal.reason);
    reasons
        .find(|reason| matches!(reason, DiskFull | Overloaded | RateLimited))
        .unwrap_or(NoCosigner)
}

async fn report_progress_during<T>(
    job: &Job,
    sender: &mut SendHalf,
    work: impl Future<Output = T>,
) -> Result<T, RequestError> {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            biased;
            output = &mut work => return Ok(output),
            // A backlog of old jobs must not multiply the number of messages.
            () = sleep(PROGRESS_INTERVAL.max(job.get_age() / 8)) => {
                sender.send(codec::encode(&Status::Progress(job.get_progress()))).await?;
            }
        }
    }
}
