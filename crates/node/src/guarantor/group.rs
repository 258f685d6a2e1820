//! Signatures, the guarantee and assurances between co-guarantors (CE 203).
//!
//! Each guarantor ends up with everything, so any of them can finish the builder's receipt.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use coreguard_network::{Endpoint, SendHalf, TrafficClass};
use coreguard_protocol::{
    Reason, ValIndex, VerifiedGuarantee, codec,
    messages::{GroupUpdate, MAX_STATUS_LEN, ReportSignature, kind},
};
use coreguard_refine::is_report_of;
use coreguard_runtime::Backoff;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{Handles, handle::Job};
use crate::{
    ShardRelay,
    chain::Chain,
    distribution::{Provenance, is_relayed},
    request::{Request, RequestError},
    supervisor::Supervisor,
};

/// Of members that expect to sign within one such part of a slot, the highest index counts as the last.
const TIE_MARGINS_PER_SLOT: u32 = 32;

pub struct GroupUpdates {
    chain: Arc<Chain>,
    endpoint: Endpoint,
    supervisor: Supervisor,
    pub shard_relay: ShardRelay,
}

impl GroupUpdates {
    pub fn new(
        Handles { chain, endpoint, supervisor, .. }: &Handles,
        shard_relay: ShardRelay,
    ) -> Self {
        Self {
            chain: chain.clone(),
            endpoint: endpoint.clone(),
            supervisor: supervisor.clone(),
            shard_relay,
        }
    }

    /// Runs beside every stage, since forwarded assurances can also excuse `job` from its refine.
    pub async fn audit_assurances(&self, job: &Job) -> Infallible {
        let guarantee = job.wait_for(|state| state.guarantee().cloned()).await;
        job.collector.audit(&self.chain, &guarantee).await;
        pending().await
    }

    /// Sends `update` to both co-guarantors, once. A failure only costs time.
    pub async fn announce(&self, job: &Job, update: GroupUpdate) {
        let announce = async |receiver| {
            let peer = job.assignment.get_peer(receiver);
            let mut stream =
                self.endpoint.open(&peer, kind::UPDATE_GROUP, TrafficClass::Critical).await?;
            stream.send_all([codec::encode(&job.package.hash()), codec::encode(&update)]).await?;
            stream.finish();
            stream.receive_end().await
        };
        join_all(job.assignment.get_co_guarantors().map(announce)).await;
    }

    /// Sends `signed` and later updates to both co-guarantors until `work` ends.
    pub async fn inform_group_during<T>(
        self: &Arc<Self>,
        job: &Arc<Job>,
        signed: ReportSignature,
        work: impl Future<Output = T>,
    ) -> T {
        let finished = CancellationToken::new();
        for receiver in job.assignment.get_co_guarantors() {
            let (this, job, finished) = (self.clone(), job.clone(), finished.clone());
            self.supervisor.spawn("group updates", async move {
                let (chain, mut retry_index) = (&this.chain, 0);
                let backoff = Backoff::new(
                    chain.timing.group_retry_delay,
                    chain.parameters().slot_duration(),
                );
                while let Ok(Err(error)) =
                    timeout_at(job.deadline, this.send_updates(&job, signed, receiver, &finished))
                        .await
                {
                    tracing::debug!(receiver, %error, "a group update failed");
                    let retry_delay = backoff.get_delay(retry_index, chain.own_key);
                    if finished.run_until_cancelled(sleep(retry_delay)).await.is_none() {
                        break;
                    }
                    retry_index += 1;
                }
            });
        }
        let _guard = finished.drop_guard();
        work.await
    }

    async fn send_updates(
        &self,
        job: &Job,
        signed: ReportSignature,
        receiver: ValIndex,
        finished: &CancellationToken,
    ) -> Result<(), RequestError> {
        let mut stream = self
            .endpoint
            .open(&job.assignment.get_peer(receiver), kind::UPDATE_GROUP, TrafficClass::Critical)
            .await?;
        // It stays open for the whole scatter, so its pings would grow with a backlog.
        stream.set_dormant(true);
        let (mut sender, mut replies) = stream.split();
        // A refusal arrives on `replies`, also while there is nothing to send.
        let end = async { Ok(replies.receive_end().await?) };
        let updates = self.write_updates(job, signed, receiver, finished, &mut sender);
        tokio::try_join!(biased; end, updates).map(drop)
    }

    async fn write_updates(
        &self,
        job: &Job,
        signed: ReportSignature,
        receiver: ValIndex,
        finished: &CancellationToken,
        stream: &mut SendHalf,
    ) -> Result<(), RequestError> {
        stream.send(codec::encode(&job.package.hash())).await?;
        let is_released =
            job.assignment.check_release(self.chain.parameters(), self.chain.now()).is_ok();
        if is_released {
            stream.send(codec::encode(&GroupUpdate::Signed(signed))).await?;
        }

        if let Some(guarantee) =
            finished.run_until_cancelled(job.wait_for(|state| state.guarantee().cloned())).await
        {
            let receiver_report =
                job.read(|state| state.get_signature(receiver)).map(|other| other.report_hash);
            // A receiver that signed the same report forms the guarantee from the signature above.
            if !is_released || receiver_report != Some(signed.report_hash) {
                stream
                    .send(codec::encode(&GroupUpdate::Guaranteed(Box::new(
                        guarantee.guarantee().clone(),
                    ))))
                    .await?;
            }
        }

        let (mut assurances, mut sent_count) = (job.collector.subscribe(), 0);
        loop {
            let is_last = finished.is_cancelled();
            let batch = assurances.borrow_and_update().collected()[sent_count..].to_vec();
            sent_count += batch.len();
            if !batch.is_empty() {
                stream.send(codec::encode(&GroupUpdate::Assured(batch))).await?;
                let (parameters, timing) = (self.chain.parameters(), self.chain.timing);
                let is_relayed = job.read(|state| {
                    (state.guarantee()).is_some_and(|guarantee| {
                        is_relayed(&*self.chain, self.shard_relay, guarantee)
                    })
                });
                // Relays return their rows over a whole `relay_interval`, so a message for each
                // would gain little time.
                let (interval, batch_len) = match is_relayed {
                    true => (timing.relayed_forward_interval, parameters.validator_count / 3),
                    false => (timing.forward_interval, parameters.validator_count.isqrt()),
                };
                let full_count = sent_count + usize::from(batch_len);
                let full_batch = assurances.wait_for(|set| set.collected().len() >= full_count);
                let _ = timeout(interval, full_batch).await;
                assurances.mark_changed();
            }
            if is_last {
                stream.finish();
                return Ok(());
            }
            finished.run_until_cancelled(assurances.changed()).await;
        }
    }

    /// Applies the updates that co-guarantor `sender` sends on `request`.
    pub async fn receive_updates(
        &self,
        job: &Job,
        sender: ValIndex,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        request.receiver.set_dormant(true);
        while let Some(message) =
            timeout_at(job.deadline, request.receiver.receive_optional(MAX_STATUS_LEN)).await??
        {
            match codec::decode(&message)? {
                GroupUpdate::Signed(signed) => job.add_signature(sender, signed)?,
                GroupUpdate::Guaranteed(_) if job.read(|state| state.guarantee().is_some()) => {}
                GroupUpdate::Guaranteed(guarantee) => {
                    let guarantee = VerifiedGuarantee::verify(&*self.chain, *guarantee)?;
                    if !is_report_of(&job.package, guarantee.report()) {
                        return Err(Reason::BadGuarantee.into());
                    }
                    job.set_guarantee(guarantee);
                }
                GroupUpdate::Assured(batch) => {
                    job.collector.insert(batch, Provenance::Forwarded(sender))
                }
                GroupUpdate::Computing(remaining_ms) => {
                    let end = Instant::now() + Duration::from_millis(remaining_ms.into());
                    // Members that start together each see the others end later, by the message's
                    // delay. None would defer, and they would start the next package together too.
                    let margin = self.chain.parameters().slot_duration() / TIE_MARGINS_PER_SLOT;
                    let end = match sender < job.assignment.own_index {
                        true => end.checked_sub(margin).unwrap_or(end),
                        false => end + margin,
                    };
                    job.update(|state| state.handle_expected_end(sender, end));
                }
                GroupUpdate::Deferring => job.update(|state| state.handle_deferral(sender)),
            }
        }
        request.sender.finish();
        Ok(())
    }
}
