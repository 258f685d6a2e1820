//! Rebuilds packages for the validators that ask (CE 216), in the order that `queue` decides.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_coding::run_with_threads;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Public, Reason, ValIndex,
    codec::Encode,
    messages::{RepairReply, RepairRequest, RepairTarget},
};
use coreguard_request::methods::RepairShards;
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::{Repair, collection::rebuild_package, holders::get_request_cost, queue::Batch};
use crate::{
    custody::Beneficiary,
    request::{Call, RequestError},
};

/// One batch downloads while another is decoded. Each takes up to five times its download in memory.
const CONCURRENT_BATCH_COUNT: usize = 2;
/// Under load, a batch yields like one small request for each this many bytes of its cost.
const COST_PER_BACKGROUND_REQUEST: usize = 512 << 10;

/// Where the shards of one request go.
pub struct Waiter {
    validator: ValIndex,
    replies: mpsc::UnboundedSender<(RepairTarget, RepairReply)>,
}

impl Repair {
    /// Serves CE 216.
    pub async fn serve_request(
        &self,
        mut call: Call<'_, RepairShards>,
    ) -> Result<(), RequestError> {
        let request = call.receive().await?;
        let replies = self.wait_for_shards(call.request.peer.0, request).await?;
        call.request.sender.set_class(TrafficClass::Background);
        call.send_all(&replies).await?;
        call.finish();
        Ok(())
    }

    /// Queues the `request` of `peer`, and returns one reply for each of its targets.
    pub(super) async fn wait_for_shards(
        &self,
        peer: Public,
        request: RepairRequest,
    ) -> Result<Vec<RepairReply>, RequestError> {
        request.validate(self.chain.parameters())?;
        let RepairRequest { validator, is_awaited, targets } = request;
        let ((sender, mut receiver), target_count) = (mpsc::unbounded_channel(), targets.len());
        let waiter = Waiter { validator, replies: sender };
        let id = self.queue.lock().insert(Instant::now(), peer, targets, is_awaited, waiter);
        let _id =
            scopeguard::guard(id.ok_or(Reason::Overloaded)?, |id| self.queue.lock().remove(id));
        self.request_queued.notify_one();
        let mut replies = BTreeMap::new();
        while replies.len() < target_count {
            replies.extend(receiver.recv().await);
        }
        Ok(replies.into_values().collect())
    }

    pub(super) async fn rebuild_packages(self: Arc<Self>) {
        let this = &*self;
        let batches = stream::unfold(0, |previous_cost| async move {
            let batch = this.wait_for_batch(previous_cost).await;
            let cost = batch.cost;
            Some((batch, cost))
        });
        batches.for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| this.run_batch(batch)).await;
    }

    /// The batch is chosen after all waiting, so that it serves the requests that arrive meanwhile.
    async fn wait_for_batch(&self, previous_cost: usize) -> Batch {
        self.load.pace_background(previous_cost.div_ceil(COST_PER_BACKGROUND_REQUEST)).await;
        let bandwidth = self.backlog.get_bandwidth();
        loop {
            bandwidth.acquire(Beneficiary::Peers, 0).await;
            let now = Instant::now();
            let (batch, ready_time) = {
                let mut queue = self.queue.lock();
                let get_cost = |targets: &[_], recipient_count: usize| {
                    let holder_count = self.chain.parameters().recovery_threshold();
                    self.get_cost(targets) * recipient_count.max(holder_count)
                };
                (queue.start_batch(now, get_cost), queue.get_ready_time(now))
            };
            match (batch, ready_time) {
                (Some(batch), _) => {
                    bandwidth.charge(Beneficiary::Peers, batch.cost);
                    return batch;
                }
                (None, Some(time)) => _ = timeout_at(time, self.request_queued.notified()).await,
                (None, None) => self.request_queued.notified().await,
            }
        }
    }

    /// Returns the cost of one validator's shards of `targets`.
    fn get_cost(&self, targets: &[RepairTarget]) -> usize {
        let get_len = |target: &RepairTarget| target.get_transfer_len(self.chain.parameters());
        get_request_cost(targets.len()) + targets.iter().map(get_len).sum::<usize>()
    }

    async fn run_batch(&self, batch: Batch) {
        let (parameters, start) = (self.chain.parameters(), Instant::now());
        let (collection, download_cost) = self.download_batch(&batch).await;
        let mut upload_len = 0;
        for (target, shards) in batch.targets.iter().zip(collection.into_packages()) {
            let (commitment, root) = (target.get_commitment(parameters), target.segments_root);
            let rebuild = move || {
                shards.map(|shards| {
                    run_with_threads(1, || rebuild_package(&commitment, root, shards))
                })
            };
            let result = run_blocking(Pool::Background, rebuild).await;
            for Waiter { validator, replies } in self.queue.lock().finish_job(target) {
                let reply = match &result {
                    None => RepairReply::Unavailable,
                    Some(Err(_)) => RepairReply::InvalidEncoding,
                    Some(Ok(package)) => {
                        let index = parameters.get_shard_index(target.core, *validator);
                        package.copy_shard(index).map(Into::into).into()
                    }
                };
                upload_len += reply.encoded_size();
                // A request leaves the queue before its receiver is dropped.
                let _ = replies.send((*target, reply));
            }
        }
        let bandwidth = self.backlog.get_bandwidth();
        bandwidth.charge(Beneficiary::Peers, download_cost.max(upload_len));
        bandwidth.refund(Beneficiary::Peers, batch.cost);
        tracing::debug!(
            package_count = batch.targets.len(),
            recipient_count = batch.peers.len(),
            download_cost,
            upload_len,
            elapsed = ?start.elapsed(),
            "rebuilt packages"
        );
    }
}
