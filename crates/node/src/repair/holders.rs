//! Downloads the shards from which a repairer rebuilds a batch (CE 231).

use std::{
    collections::BTreeSet,
    mem,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use coreguard_coding::{Shard, ShardClaim, run_with_threads, verify_shards};
use coreguard_network::{SHORT_QUEUE_BYTES, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ChainView, PeerDetails, Public, Reason, Slot, ValIndex,
    codec::Encode,
    messages::{
        ListPosition, MAX_JUSTIFICATION_LEN, MAX_REPAIR_DOWNLOAD_LEN, RepairReply, RepairTarget,
    },
};
use coreguard_request::{
    Method, RequestOf,
    format::Format,
    gather::{Collector, Failure, Hedge, Plan, Policy, gather},
    methods::CopyShards,
    start_call,
};
use coreguard_runtime::run_blocking;
use futures::{FutureExt, future::BoxFuture};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::{
    Repair,
    collection::{Collection, ReceivedShard},
    select_pool,
};
use crate::{
    request::RequestError,
    timing::{MESSAGE_TIMEOUT, REPAIR_DOWNLOAD_TIMEOUT},
};

/// A batch arrives at `repair_mbit`, or at this fraction of `link_mbit` if that is more. At the full
/// rate, it would queue in front of new bundles.
const LINK_RATE_DIVISOR: u32 = 8;
/// The replies that are requested at a time. More would wait in a busy repairer's queue, and look late.
const MAX_OPEN_LEN: usize = 8 << 20;
/// A stream and a read from the disk count as this many bytes, so `repair_mbit` also limits their rate.
const STREAM_COST: usize = 4 << 10;
const READ_COST: usize = 512;

type Holder = (ValIndex, PeerDetails);

/// Returns the cost of a request for `shard_count` shards, without their length.
pub fn get_request_cost(shard_count: usize) -> usize {
    STREAM_COST + shard_count * READ_COST
}

struct Download<'a> {
    repair: &'a Repair,
    holders: &'a [Holder],
    targets: &'a [RepairTarget],
    collection: Collection,
    /// Each with its holder. They are verified together, because a job for each reply would wait for
    /// the CPU, and make the holders look late.
    unverified: Vec<(usize, ReceivedShard)>,
    /// The holders whose first request has failed.
    retried_holders: BTreeSet<usize>,
    /// The holders whose shard was longer than its target states. Either may be false.
    oversize_holders: Vec<usize>,
    max_open_count: usize,
    start_time: Instant,
    cost: &'a AtomicUsize,
}

impl<'a> Collector<usize> for Download<'a> {
    type Reply = Result<Vec<ReceivedShard>, RequestError>;
    type Request = BoxFuture<'a, Result<Self::Reply, Failure>>;

    fn get_deficit(&self) -> usize {
        if self.has_false_target() {
            0
        } else {
            self.collection.get_deficit().min(self.max_open_count)
        }
    }

    fn start_request(&mut self, holder: usize) -> Self::Request {
        let packages = self.collection.list_incomplete();
        let targets = packages.into_iter().map(|package| (package, self.targets[package]));
        (self.repair.request_held_shards(&self.holders[holder], targets.collect(), self.cost))
            .map(Ok)
            .boxed()
    }

    async fn add_reply(&mut self, holder: usize, reply: Self::Reply) -> Result<(), Failure> {
        // Only R holders may be left, so each gets a second request if no other remains.
        if let Err(RequestError(refusal)) = reply
            && !matches!(refusal.reason, Reason::Malformed | Reason::Oversize)
            && self.retried_holders.insert(holder)
        {
            let retry_delay = Duration::from_millis(refusal.retry_after_ms.into());
            return Err(Failure::Unanswered { retry_delay });
        }
        if reply.as_ref().is_err_and(|error| error.0.reason == Reason::Oversize) {
            self.oversize_holders.push(holder);
        }
        // The collection counts a final failure like a reply without shards.
        let shards = reply.unwrap_or_default();
        let completes_package = self.collection.count_reply(&shards);
        self.unverified.extend(shards.into_iter().map(|shard| (holder, shard)));
        if completes_package {
            self.verify_received().await;
        }
        Ok(())
    }
}

impl Download<'_> {
    /// Returns whether a correct holder has sent a longer shard than a target states.
    fn has_false_target(&self) -> bool {
        self.oversize_holders.len() >= self.repair.chain.parameters().confirmation_threshold()
    }

    async fn verify_received(&mut self) {
        let (received, parameters) =
            (mem::take(&mut self.unverified), self.repair.chain.parameters());
        let commitments =
            Vec::from_iter(self.targets.iter().map(|each| each.get_commitment(parameters)));
        let verify = move || {
            let claims = Vec::from_iter(received.iter().map(|(_, (package, index, shard))| {
                ShardClaim { commitment: commitments[*package], index: *index, shard, hashed: None }
            }));
            let results = run_with_threads(1, || verify_shards(&claims));
            (received, results)
        };
        let (received, results) = run_blocking(select_pool(self.start_time), verify).await;
        let (mut valid, mut invalid) = (Vec::new(), Vec::new());
        for ((holder, shard), result) in received.into_iter().zip(results) {
            match result {
                Ok(_) => valid.push(shard),
                Err(_) => invalid.push((holder, shard.0)),
            }
        }
        // Without a valid shard, the target may be false.
        let valid_packages = BTreeSet::from_iter(valid.iter().map(|&(package, ..)| package));
        for (holder, _) in invalid.iter().filter(|(_, package)| valid_packages.contains(package)) {
            self.repair.failed_holders.insert(&self.holders[*holder].1);
        }
        self.collection.add_verified(valid);
    }
}

impl Repair {
    /// Returns the shards of `targets`, which `recipients` lack, and what their download has cost.
    pub(super) async fn download_packages(
        &self,
        targets: &[RepairTarget],
        recipients: &BTreeSet<Public>,
    ) -> (Collection, usize) {
        let parameters = self.chain.parameters();
        let holders = self.list_holders(targets[0].position.anchor_slot, recipients);
        let required_count = parameters.recovery_threshold();
        let download_len: usize =
            targets.iter().map(|target| target.get_download_len(parameters)).sum();
        let rate_mbit =
            self.settings.repair_mbit.get().max(self.settings.link_mbit.get() / LINK_RATE_DIVISOR);
        let plan = Plan {
            policy: Policy::Exact,
            required_count,
            transfer_time: get_transfer_time(download_len / required_count, rate_mbit),
            round_trip: Default::default(),
            is_retried: true,
        };
        let collection = Collection::new(targets.len(), required_count, holders.len());
        let cost = &AtomicUsize::new(0);
        let mut download = Download {
            repair: self,
            holders: &holders,
            targets,
            collection,
            unverified: Vec::new(),
            retried_holders: BTreeSet::new(),
            oversize_holders: Vec::new(),
            max_open_count: (MAX_OPEN_LEN * required_count / download_len).max(2),
            start_time: Instant::now(),
            cost,
        };
        let (now, candidates) = (Instant::now(), Vec::from_iter(0..holders.len()));
        let mut hedge = Hedge::new(now, plan, holders.len());
        let deadline = now + REPAIR_DOWNLOAD_TIMEOUT;
        gather(&mut hedge, &candidates, &mut download, deadline, |_, _| {}).await;
        if !download.has_false_target() {
            let liars = download.oversize_holders.iter();
            liars.for_each(|&holder| self.failed_holders.insert(&holders[holder].1));
        }
        (download.collection, cost.load(Ordering::Relaxed))
    }

    /// Extends the outage of each unreachable validator to the present slot.
    pub(super) fn record_outages(&self) {
        let (slot, peers) = (self.chain.get_current_slot(), self.endpoint.list_unreachable_peers());
        let (retained_start, mut outages) = (self.chain.get_retained_start(), self.outages.lock());
        outages.retain(|_, slots| slots.end > retained_start);
        for (peer, start_time) in peers {
            let slot_count = start_time.elapsed().div_duration_f64(self.chain.timing.slot) as Slot;
            // Shards of the previous slot are still being pushed, and a failure takes time to notice.
            outages.insert(peer.0, slot.saturating_sub(slot_count + 2)..slot.saturating_add(1));
        }
    }

    /// Returns every key that may hold shards of `first_anchor`. The likely ones come first, in random
    /// order.
    fn list_holders(&self, first_anchor: Slot, recipients: &BTreeSet<Public>) -> Vec<Holder> {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let latest = self.get_current_epoch();
        let first_epoch = parameters.get_epoch_index(first_anchor.max(chain.get_retained_start()));
        let mut holders = Vec::new();
        for validator in 0..parameters.validator_count {
            // A key that has moved is asked at its newest address only.
            let mut keys = BTreeSet::new();
            let all_holders = std::iter::once(latest.get_validator(validator).clone())
                .chain(chain.get_holders(validator, first_epoch..latest.index()));
            let peers = all_holders.filter(|holder| keys.insert(holder.ed25519));
            holders.extend(peers.map(|holder| (validator, holder.to_peer())));
        }
        holders.shuffle(&mut chain.create_rng("repair"));
        let outages = self.outages.lock();
        holders.sort_by_cached_key(|(validator, peer)| {
            let is_local = peer.id.0 == chain.own_key;
            (
                !is_local && !self.endpoint.get_peer_state(&peer.id).is_connected,
                recipients.contains(&peer.id.0),
                self.failed_holders.contains(peer),
                outages.get(&peer.id.0).is_some_and(|slots| slots.contains(&first_anchor)),
                peer.id.0 != latest.get_validator(*validator).ed25519,
            )
        });
        holders
    }

    /// Returns the shards that `holder` has of `targets`, unverified.
    async fn request_held_shards(
        &self,
        (validator, peer): &Holder,
        targets: Vec<(usize, RepairTarget)>,
        cost: &AtomicUsize,
    ) -> Result<Vec<ReceivedShard>, RequestError> {
        let (packages, targets): (Vec<_>, Vec<_>) = targets.into_iter().unzip();
        // The request is dropped if it is still unanswered when the download ends.
        let failure = scopeguard::guard((), |()| self.failed_holders.insert(peer));
        cost.fetch_add(get_request_cost(targets.len()), Ordering::Relaxed);
        let replies = match self.copy_shards(peer, &targets).await {
            Err(error) if error.0.reason == Reason::Oversize => {
                // The holder sends a whole shard, or a queue of short ones, before it is stopped.
                let max_len =
                    MAX_REPAIR_DOWNLOAD_LEN / self.chain.parameters().recovery_threshold();
                cost.fetch_add(max_len.max(SHORT_QUEUE_BYTES), Ordering::Relaxed);
                scopeguard::ScopeGuard::into_inner(failure);
                return Err(error);
            }
            replies => replies?,
        };
        cost.fetch_add(replies.iter().map(Encode::encoded_size).sum(), Ordering::Relaxed);
        scopeguard::ScopeGuard::into_inner(failure);
        let mut received = Vec::new();
        for ((package, target), reply) in packages.into_iter().zip(targets).zip(replies) {
            let RepairReply::Shard(parts) = reply else { continue };
            let index = self.chain.parameters().get_shard_index(target.core, *validator);
            received.push((package, index, Shard::from(parts)));
        }
        Ok(received)
    }

    /// Returns the shards that `peer` stores of `targets`, unverified.
    pub(super) async fn copy_shards(
        &self,
        peer: &PeerDetails,
        targets: &[RepairTarget],
    ) -> Result<Vec<RepairReply>, RequestError> {
        let positions: Vec<ListPosition> = targets.iter().map(|target| target.position).collect();
        if peer.id.0 == self.chain.own_key {
            let shards = self.backlog.read_shards(positions).await?;
            return Ok(shards.into_iter().map(RepairReply::from).collect());
        }
        let replies = self.request_shards::<CopyShards>(peer, &positions, targets);
        self.downloads.run_request(peer.id.0, Instant::now() + MESSAGE_TIMEOUT, replies).await
    }

    /// Sends `request`, and returns one reply for each of `targets`.
    pub(super) async fn request_shards<M: Method<Reply: Format<Value: Into<RepairReply>>>>(
        &self,
        peer: &PeerDetails,
        request: &RequestOf<M>,
        targets: &[RepairTarget],
    ) -> Result<Vec<RepairReply>, RequestError> {
        let mut call =
            start_call::<M>(&self.endpoint, peer, TrafficClass::Background, request).await?;
        let mut replies = Vec::new();
        for target in targets {
            let shard_len = target.get_commitment(self.chain.parameters()).get_shard_len();
            replies.push(call.receive(shard_len + MAX_JUSTIFICATION_LEN).await?.into());
        }
        call.receive_end().await?;
        Ok(replies)
    }
}
