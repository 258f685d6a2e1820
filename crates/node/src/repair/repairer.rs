//! Rebuilds packages for the validators that ask (CE 216), in the order that `queue` decides.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_coding::{EncodedPackage, run_with_threads};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Public, Reason, ValIndex,
    codec::Encode,
    messages::{RepairReply, RepairRequest, RepairTarget},
};
use coreguard_request::methods::RepairShards;
use coreguard_runtime::run_blocking;
use futures::{StreamExt, stream};
use tokio::{
    sync::mpsc,
    task::yield_now,
    time::{Instant, timeout_at},
};

use super::{
    Repair,
    cache::{MAX_CACHE_LEN, get_rebuilt_len},
    collection::rebuild_package,
    holders::get_request_cost,
    queue::{Batch, MAX_QUIET_PERIOD_COUNT},
    select_pool,
};
use crate::{
    custody::Beneficiary,
    request::{Call, RequestError},
};

/// One batch downloads while another is decoded. Each takes up to five times its download in memory.
const CONCURRENT_BATCH_COUNT: usize = 2;
/// This many bytes of a batch's cost are one step of `LoadMonitor::pace_repair`.
const COST_PER_REPAIR_STEP: usize = 512 << 10;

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
        let (replies, _entry) = self.wait_for_shards(call.request.peer.0, request).await?;
        // `MAX_REQUESTS_PER_PEER` bounds the replies in memory, so each part has its own timeout.
        call.request.is_reply_reserved = true;
        call.request.sender.set_class(TrafficClass::Background);
        call.send_all(&replies).await?;
        call.finish();
        Ok(())
    }

    /// Queues the `request` of `peer`, and returns one reply for each of its targets. The request
    /// counts against `peer` until the guard is dropped.
    pub(super) async fn wait_for_shards(
        &self,
        peer: Public,
        request: RepairRequest,
    ) -> Result<(Vec<RepairReply>, impl Send), RequestError> {
        request.validate(self.chain.parameters())?;
        let RepairRequest { validator, is_awaited, targets } = request;
        let ((sender, mut receiver), target_count) = (mpsc::unbounded_channel(), targets.len());
        let waiter = Waiter { validator, replies: sender };
        let (now, period_count) = (Instant::now(), self.get_max_period_count(&targets));
        let id = self.queue.lock().insert(now, peer, targets, is_awaited, period_count, waiter);
        let entry =
            scopeguard::guard(id.ok_or(Reason::Overloaded)?, |id| self.queue.lock().remove(id));
        self.request_queued.notify_one();
        let mut replies = BTreeMap::new();
        while replies.len() < target_count {
            replies.extend(receiver.recv().await);
        }
        Ok((replies.into_values().collect(), entry))
    }

    /// Returns for how many quiet periods `targets` wait. While the cache can keep all queued packages,
    /// a later request costs no second download, and one period only collects the parts of a group.
    fn get_max_period_count(&self, targets: &[RepairTarget]) -> u32 {
        if self.list_uncached(targets).is_empty() {
            return 0;
        }
        let (queue, mut total_len) = (self.queue.lock(), 0);
        let exceeds_cache = targets.iter().chain(queue.iterate_targets()).any(|target| {
            total_len += get_rebuilt_len(self.chain.parameters(), target);
            total_len > MAX_CACHE_LEN
        });
        if exceeds_cache { MAX_QUIET_PERIOD_COUNT } else { 1 }
    }

    fn list_uncached(&self, targets: &[RepairTarget]) -> Vec<RepairTarget> {
        let cache = self.cache.lock();
        targets.iter().copied().filter(|target| !cache.contains(target)).collect()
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
        self.load.pace_repair(previous_cost.div_ceil(COST_PER_REPAIR_STEP)).await;
        let bandwidth = self.backlog.get_bandwidth();
        loop {
            bandwidth.acquire(Beneficiary::Peers, 0).await;
            let now = Instant::now();
            let (batch, ready_time) = {
                let mut queue = self.queue.lock();
                let get_cost = |targets: &[_], recipient_count: usize| {
                    let download_cost = match &self.list_uncached(targets)[..] {
                        [] => 0,
                        uncached => {
                            self.get_cost(uncached) * self.chain.parameters().recovery_threshold()
                        }
                    };
                    download_cost.max(self.get_cost(targets) * recipient_count)
                };
                let get_download_len =
                    |target: &RepairTarget| match self.cache.lock().contains(target) {
                        true => 0,
                        false => target.get_download_len(self.chain.parameters()),
                    };
                (queue.start_batch(now, get_cost, get_download_len), queue.get_ready_time(now))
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
        let (mut uncached, mut upload_len, mut download_cost) = (Vec::new(), 0, 0);
        for &target in &batch.targets {
            let package = self.cache.lock().get(&target);
            match package {
                Some(package) => {
                    upload_len += self.finish_job(target, Ok(package));
                    yield_now().await;
                }
                None => uncached.push(target),
            }
        }
        // One false target would fail the download of all others.
        let true_targets = self.backlog.select_possible(uncached.clone()).await;
        for target in uncached.extract_if(.., |target| true_targets.binary_search(target).is_err())
        {
            upload_len += self.finish_job(target, Err(RepairReply::Unavailable));
        }
        if !uncached.is_empty() {
            let collection;
            (collection, download_cost) = self.download_packages(&uncached, &batch.peers).await;
            for (&target, shards) in uncached.iter().zip(collection.into_packages()) {
                let (commitment, root) = (target.get_commitment(parameters), target.segments_root);
                let rebuild = move || {
                    let shards = shards.ok_or(RepairReply::Unavailable)?;
                    let package =
                        run_with_threads(1, || rebuild_package(&commitment, root, shards));
                    package.map(Arc::new).map_err(|_| RepairReply::InvalidEncoding)
                };
                upload_len +=
                    self.finish_job(target, run_blocking(select_pool(start), rebuild).await);
            }
        }
        let bandwidth = self.backlog.get_bandwidth();
        bandwidth.charge(Beneficiary::Peers, download_cost.max(upload_len));
        bandwidth.refund(Beneficiary::Peers, batch.cost);
        self.queue.lock().add_charge(batch.first_peer, download_cost.saturating_sub(batch.cost));
        tracing::debug!(
            package_count = batch.targets.len(),
            downloaded_count = uncached.len(),
            recipient_count = batch.peers.len(),
            download_cost,
            upload_len,
            elapsed = ?start.elapsed(),
            "rebuilt packages"
        );
    }

    /// Answers the requests for `target` from its package, or else with the reply that `result` has
    /// in its place. Returns the length of those answers.
    fn finish_job(
        &self,
        target: RepairTarget,
        result: Result<Arc<EncodedPackage>, RepairReply>,
    ) -> usize {
        let (parameters, mut upload_len) = (self.chain.parameters(), 0);
        for Waiter { validator, replies } in self.queue.lock().finish_job(&target) {
            let index = parameters.get_shard_index(target.core, *validator);
            let reply = match &result {
                Ok(package) => package.copy_shard(index).map(Into::into).into(),
                Err(reply) => reply.clone(),
            };
            upload_len += reply.encoded_size();
            // A request leaves the queue before its receiver is dropped.
            let _ = replies.send((target, reply));
        }
        if let Ok(package) = result {
            let len = get_rebuilt_len(parameters, &target);
            self.cache.lock().insert(Instant::now(), target, package, len);
        }
        upload_len
    }
}
