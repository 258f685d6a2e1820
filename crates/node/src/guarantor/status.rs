//! What a builder is told about its package (CE 200 and 201).

use std::{sync::Arc, time::Duration};

use coreguard_network::SendHalf;
use coreguard_protocol::{
    Certificate, Reason, Refusal, VerifiedGuarantee, codec,
    messages::{Stage, Status},
};
use tokio::time::{sleep, timeout_at};

use super::{handle::Job, job::JobState};
use crate::{chain::Chain, request::RequestError, timing::PROGRESS_INTERVAL};

/// Sends statuses until the package is available or this guarantor cannot make it so.
pub async fn report_status(
    chain: &Arc<Chain>,
    job: &Job,
    sender: &mut SendHalf,
) -> Result<(), RequestError> {
    let _waiter = job.collector.register_waiter();
    let report = async {
        sender.send(codec::encode(&Status::Progress(job.get_progress()))).await?;
        let outcome = job.wait_for(JobState::get_guarantee_outcome);
        let guarantee = match report_progress_during(job, sender, outcome).await? {
            Ok(guarantee) => guarantee,
            Err(mut refusal) => {
                // The time may be a co-guarantor's, which must not keep a builder away for long.
                refusal.retry_after_ms = refusal.retry_after_ms.min(chain.parameters().slot_ms);
                return Ok(Status::Refused(refusal));
            }
        };
        sender
            .send(codec::encode(&Status::Guaranteed(Box::new(guarantee.guarantee().clone()))))
            .await?;
        let outcome = report_progress_during(job, sender, certify(chain, job, guarantee)).await?;
        Ok::<_, RequestError>(outcome.map_or_else(Status::Refused, Status::Available))
    };
    let last_status = timeout_at(job.deadline, report).await??;
    timeout_at(job.deadline, sender.send(codec::encode(&last_status))).await??;
    sender.finish();
    Ok(())
}

/// Waits for the certificate, or until this guarantor cannot complete it.
async fn certify(
    chain: &Arc<Chain>,
    job: &Job,
    guarantee: VerifiedGuarantee,
) -> Result<Certificate, Refusal> {
    // After any other failure, the co-guarantors' scatter may still reach a quorum.
    let is_scatter_result = |result: &Result<(), Refusal>| {
        result
            .err()
            .is_none_or(|failure| matches!(failure.reason, Reason::NoQuorum | Reason::DiskFull))
    };
    let scatter_failure = async {
        let result = job.wait_for(|state| state.get_result().filter(is_scatter_result)).await;
        drop(job.collector.subscribe().wait_for(|set| !set.has_quorum()).await);
        // If false assurances ended the scatter, a resubmission starts it again.
        let refusal = result.err().unwrap_or(Reason::NoQuorum.retry_after(Duration::ZERO));
        job.update(|state| state.handle_end(Err(refusal)));
        refusal
    };
    tokio::select! {
        biased;
        certificate = job.collector.certify(chain, &guarantee) => Ok(certificate),
        refusal = scatter_failure => Err(refusal),
    }
}

async fn report_progress_during<T>(
    job: &Job,
    sender: &mut SendHalf,
    work: impl Future<Output = T>,
) -> Result<T, RequestError> {
    let mut work = std::pin::pin!(work);
    loop {
        // Jobs that wait for a quorum in an outage must not multiply the number of messages. Before
        // that, silence would make the builder start the same work elsewhere.
        let is_waiting = job.get_progress().stage >= Stage::Signed;
        let backoff = if is_waiting { job.get_age() / 8 } else { Duration::ZERO };
        tokio::select! {
            biased;
            output = &mut work => return Ok(output),
            () = sleep(PROGRESS_INTERVAL.max(backoff)) => {
                sender.send(codec::encode(&Status::Progress(job.get_progress()))).await?;
            }
        }
    }
}
