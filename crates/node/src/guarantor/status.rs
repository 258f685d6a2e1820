//! What a builder is told about its package (CE 200, 201 and 252).

use std::{collections::BTreeSet, mem::replace, pin::pin, sync::Arc, time::Duration};

use coreguard_network::SendHalf;
use coreguard_protocol::{
    Certificate, Reason, Refusal, VerifiedGuarantee, codec,
    messages::{Stage, Status},
};
use futures::FutureExt;
use tokio::time::{sleep, timeout_at};

use super::{handle::Job, job::JobState};
use crate::{
    ShardRelay,
    chain::Chain,
    distribution::is_relayed,
    request::RequestError,
    timing::{ASSURANCE_STREAM_INTERVAL, BUILDER_VERIFICATION_TIMEOUT, PROGRESS_INTERVAL},
};

/// Who verifies the assurances and assembles the certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Assembler {
    Guarantor,
    /// The guarantor also does, if the builder is still waiting after it was sent a quorum.
    Builder(ShardRelay),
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
        let certification = certify(chain, job, &guarantee);
        let outcome = match assembler {
            Assembler::Guarantor => report_progress_during(job, sender, certification).await?,
            Assembler::Builder(shard_relay) => {
                // Relays serve hosts that are short of CPU time, where each message costs a wake-up.
                // The last quarter covers what the co-guarantors have yet to forward.
                if is_relayed(&**chain, shard_relay, &guarantee) {
                    let near_quorum = wait_for_assurances(job, chain.parameters().quorum() * 3 / 4);
                    report_progress_during(job, sender, near_quorum).await?;
                }
                let fallback = wait_for_builder(chain, job, &guarantee).then(|()| certification);
                stream_assurances_during(job, sender, fallback).await?
            }
        };
        Ok::<_, RequestError>(outcome.map_or_else(Status::Refused, Status::Available))
    };
    let last_status = timeout_at(job.deadline, report).await??;
    timeout_at(job.deadline, sender.send(codec::encode(&last_status))).await??;
    sender.finish();
    Ok(())
}

/// Sends the assurances that this guarantor collects, until `work` ends. At the first quorum it adds those
/// of the co-guarantors, which the builder may not reach.
async fn stream_assurances_during<T>(
    job: &Job,
    sender: &mut SendHalf,
    work: impl Future<Output = T>,
) -> Result<T, RequestError> {
    let (mut work, mut assurances) = (pin!(work), job.collector.subscribe());
    let (mut sent_count, mut is_quorum_sent) = (0, false);
    loop {
        let next_batch = async {
            tokio::select! {
                biased;
                output = &mut work => Some(output),
                _ = assurances.wait_for(|set| set.has_quorum() && !is_quorum_sent || set.collected().len() > sent_count) => None,
            }
        };
        if let Some(output) = report_progress_during(job, sender, next_batch).await? {
            return Ok(output);
        }
        let batch = {
            let set = job.collector.borrow();
            let (sent, unsent) = set.collected().split_at(sent_count);
            sent_count += unsent.len();
            if set.has_quorum() && !replace(&mut is_quorum_sent, true) {
                let sent = BTreeSet::from_iter(sent.iter().map(|assurance| assurance.validator));
                let known = set.list().map(|(assurance, _)| assurance);
                known.filter(|assurance| !sent.contains(&assurance.validator)).collect()
            } else {
                unsent.to_vec()
            }
        };
        sender.send(codec::encode(&Status::Assured(batch))).await?;
        sleep(ASSURANCE_STREAM_INTERVAL).await;
    }
}

/// Returns once the builder should have verified a quorum, or cannot. False assurances from a
/// co-guarantor suppress pushes until they are verified here, so a sample of those is at once.
async fn wait_for_builder(chain: &Arc<Chain>, job: &Job, guarantee: &VerifiedGuarantee) {
    if wait_for_assurances(job, chain.parameters().quorum()).await
        && job.collector.verify_forwarded_sample(chain, guarantee).await
    {
        sleep(BUILDER_VERIFICATION_TIMEOUT).await;
    }
}

/// Returns true once this guarantor knows `min_count` assurances, or false if its scatter ends first.
async fn wait_for_assurances(job: &Job, min_count: usize) -> bool {
    let mut assurances = job.collector.subscribe();
    tokio::select! {
        biased;
        _ = assurances.wait_for(|set| set.len() >= min_count) => true,
        _ = job.wait_for(find_scatter_result) => false,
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
    guarantee: &VerifiedGuarantee,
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
        certificate = job.collector.certify(chain, guarantee) => Ok(certificate),
        refusal = scatter_failure => Err(refusal),
    }
}

async fn report_progress_during<T>(
    job: &Job,
    sender: &mut SendHalf,
    work: impl Future<Output = T>,
) -> Result<T, RequestError> {
    let mut work = pin!(work);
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
