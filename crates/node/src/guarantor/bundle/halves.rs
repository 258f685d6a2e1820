//! A split upload (CE 252): the builder sends half of the parts to each of two guarantors, and each
//! forwards its parts to the other two (CE 245). No path then carries more than half of the bundle.
//!
//! There is no repair. After any failure, the builder sends the package to a lead.

use std::{future::pending, sync::Arc};

use bytes::Bytes;
use coreguard_network::{ReceiveHalf, TrafficClass};
use coreguard_protocol::{Reason, ValIndex, codec, messages::kind};
use futures::future::join_all;
use tokio::{
    sync::mpsc,
    time::{timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use super::{
    BundleTransfer,
    buffer::{BundleWriter, MIN_PART_COST, detach_part, receive_part},
    chaining::receive_from_middle,
    sharing::{CHAIN_CLASS, wait_until_supplied},
    source::ImportOrigin,
};
use crate::{
    Milestone, guarantor::handle::Job, limits::Transfer, request::RequestError,
    timing::MESSAGE_TIMEOUT,
};

impl BundleTransfer {
    /// Builds the bundle from the parts on `receiver`, and those that the co-guarantors forward.
    pub(super) async fn build_split_bundle(
        self: &Arc<Self>,
        job: &Arc<Job>,
        transfer: &Transfer,
        receiver: &mut ReceiveHalf,
    ) -> Result<(), RequestError> {
        let (writer, completion) = self.open_source(job, ImportOrigin::Network);
        let failure = CancellationToken::new();
        let failure_guard = failure.clone().drop_guard();
        let receive_forwarded = async {
            let co_guarantors = job.assignment.get_co_guarantors();
            join_all(co_guarantors.map(|index| receive_from_middle(job, index, &writer))).await;
            pending().await
        };
        let receive_extrinsics = async {
            tokio::select! {
                biased;
                Err(error) = self.receive_own_parts(job, &writer, receiver, &failure) => return Err(error),
                result = wait_until_filled(&writer, transfer) => result?,
                never = receive_forwarded => never,
            }
            job.record(Milestone::Received);
            job.update_reception(|reception| reception.has_extrinsics = true);
            Ok(())
        };
        let (completion, ()) = tokio::try_join!(biased; completion, receive_extrinsics)?;
        // A co-guarantor may have altered the bytes, so the refusal must not be final.
        let bundle = completion.finish(writer).await.map_err(|_| Reason::NoCosigner)?;
        failure_guard.disarm();
        self.retain_imports(job);
        job.set_bundle(bundle);
        Ok(())
    }

    async fn receive_own_parts(
        self: &Arc<Self>,
        job: &Arc<Job>,
        writer: &BundleWriter<'_>,
        receiver: &mut ReceiveHalf,
        failure: &CancellationToken,
    ) -> Result<(), RequestError> {
        // The source's memory covers the queues only up to this length. It allows one short part for
        // each extrinsic.
        let mut remaining_len =
            job.package.extrinsics_len() + MIN_PART_COST * job.package.extrinsic_specs().count();
        let mut queues = None;
        while let Some((part, cost)) = receive_part(receiver).await?.map(detach_part) {
            remaining_len = remaining_len.checked_sub(cost).ok_or(Reason::Oversize)?;
            if writer.insert_part(part.clone())? {
                let spawn = |index| self.spawn_part_forwarding(job, index, failure.clone());
                for queue in
                    queues.get_or_insert_with(|| job.assignment.get_co_guarantors().map(spawn))
                {
                    // The builder notices a co-guarantor that lacks parts.
                    let _ = queue.send(part.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns the queue of the parts for `receiver`.
    fn spawn_part_forwarding(
        self: &Arc<Self>,
        job: &Arc<Job>,
        receiver: ValIndex,
        failure: CancellationToken,
    ) -> mpsc::UnboundedSender<Bytes> {
        let (queue, mut parts) = mpsc::unbounded_channel::<Bytes>();
        let (endpoint, job) = (self.endpoint.clone(), job.clone());
        self.supervisor.spawn("part forwarding", async move {
            let forward = async {
                let peer = job.assignment.get_peer(receiver);
                let stream = endpoint.open(&peer, kind::FORWARD_SHARE, CHAIN_CLASS).await?;
                let (mut sender, _replies) = stream.split();
                sender.send(codec::encode(&job.package.hash())).await?;
                while let Some(part) = parts.recv().await {
                    // The rest passes the shards of its own package.
                    if parts.is_closed() {
                        sender.set_class(TrafficClass::Critical);
                    }
                    sender.send(part).await?;
                }
                sender.finish();
                Ok::<_, RequestError>(())
            };
            tokio::select! {
                biased;
                () = failure.cancelled() => {}
                () = wait_until_supplied(&job, receiver) => {}
                _ = timeout_at(job.release_deadline, forward) => {}
            }
        });
        queue
    }
}

async fn wait_until_filled(
    writer: &BundleWriter<'_>,
    transfer: &Transfer,
) -> Result<(), RequestError> {
    let mut reader = writer.subscribe(writer.max_len);
    let mut position = reader.position;
    while let Some(end) = timeout(MESSAGE_TIMEOUT, reader.skip_arrived()).await?? {
        transfer.record_progress(end - position);
        position = end;
    }
    Ok(())
}
