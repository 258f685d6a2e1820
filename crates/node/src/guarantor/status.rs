//! What a builder is told about its package (CE 200, 201 and 252).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_network::SendHalf;
use coreguard_protocol::{
    Certificate, Reason, Refusal, VerifiedGuarantee, codec,
    messages::{Stage, Status},
};
use tokio::time::{sleep, timeout_at};

use super::{handle::Job, job::JobState};
use crate::{
    chain::Chain,
    request::RequestError,
    timing::{ASSURANCE_STREAM_INTERVAL, BUILDER_VERIFICATION_TIMEOUT, PROGRESS_INTERVAL},
};

/// Who verifies the assurances and assembles the certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Assembler {
    Guarantor,
    /// The guarantor also does, if the builder is still waiting after it was sent a quorum.
    Builder,
}

/// Sends statuses until the package is available or this guarantor cannot make it so.
pub async fn report_status(
    chain: &Arc<Chain>,
    job: &Job,
    sender: &mut SendHalf,
    assembler: Assembler,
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
        if assembler == Assembler::Builder {
            stream_assurances(job, sender).await?;
            report_progress_during(job, sender, sleep(BUILDER_VERIFICATION_TIMEOUT)).await?;
        }
        let outcome = report_progress_during(job, sender, certify(chain, job, guarantee)).await?;
        Ok::<_, RequestError>(outcome.map_or_else(Status::Refused, Status::Available))
    };
    let last_status = timeout_at(job.deadline, report).await??;
    timeout_at(job.deadline, sender.send(codec::encode(&last_status))).await??;
    sender.finish();
    Ok(())
}

/// Sends the assurances that this guarantor collects, until it knows a quorum or its scatter has ended.
/// It then adds those of the co-guarantors, which the builder may not reach.
async fn stream_assurances(job: &Job, sender: &mut SendHalf) -> Result<(), RequestError> {
    let (mut assurances, mut sent_count) = (job.collector.subscribe(), 0);
    loop {
        let next_batch = async {
            tokio::select! {
                biased;
                _ = assurances.wait_for(|set| set.has_quorum() || set.collected().len() > sent_count) => false,
                _ = job.wait_for(find_scatter_result) => true,
            }
        };
        let has_ended = report_progress_during(job, sender, next_batch).await?;
        let (batch, is_last) = {
            let set = job.collector.borrow();
            let (sent, unsent) = set.collected().split_at(sent_count);
            sent_count += unsent.len();
            match has_ended || set.has_quorum() {
                false => (unsent.to_vec(), false),
                true => {
                    let sent =
                        BTreeSet::from_iter(sent.iter().map(|assurance| assurance.validator));
                    let known = set.list().map(|(assurance, _)| assurance);
                    (known.filter(|assurance| !sent.contains(&assurance.validator)).collect(), true)
                }
            }
        };
        sender.send(codec::encode(&Status::Assured(batch))).await?;
        if is_last {
            return Ok(());
        }
        sleep(ASSURANCE_STREAM_INTERVAL).await;
    }
}

/// After any other failure of the job, the co-guarantors' scatter may still reach a quorum.
fn find_scatter_result(state: &JobState) -> Option<Result<(), Refusal>> {
    state.get_result().filter(|result| {
        result
            .err()
            .is_none_or(|failure| matches!(failure.reason, Reason::NoQuorum | Reason::DiskFull))
    })
}

/// Waits for the certificate, or until this guarantor cannot complete it.
async fn certify(
    chain: &Arc<Chain>,
    job: &Job,
    guarantee: VerifiedGuarantee,
) -> Result<Certificate, Refusal> {
    let scatter_failure = async {
        let result = job.wait_for(find_scatter_result).await;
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
