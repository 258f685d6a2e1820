//! Downloads the shards from which a repairer rebuilds a batch (CE 231).

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use coreguard_coding::{Shard, ShardClaim, run_with_threads, verify_shards};
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ChainView, PeerDetails, Reason, ValIndex,
    codec::Encode,
    messages::{ListPosition, MAX_JUSTIFICATION_LEN, RepairReply, RepairTarget},
};
use coreguard_request::{
    Method, RequestOf,
    format::Format,
    gather::{Collector, Failure, Hedge, Plan, Policy, gather},
    methods::CopyShards,
    start_call,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::BoxFuture};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use super::{Repair, collection::Collection, queue::Batch};
use crate::{
    request::RequestError,
    timing::{MESSAGE_TIMEOUT, REPAIR_DOWNLOAD_TIMEOUT},
};

/// A batch arrives at `repair_mbit`, or at this fraction of `link_mbit` if that is more. At the full
/// rate, it would queue in front of new bundles.
const LINK_RATE_DIVISOR: u32 = 8;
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
    cost: &'a AtomicUsize,
}

impl<'a> Collector<usize> for Download<'a> {
    type Reply = Vec<(usize, u16, Shard)>;
    type Request = BoxFuture<'a, Result<Self::Reply, Failure>>;

    fn get_deficit(&self) -> usize {
        self.collection.get_deficit()
    }

    fn start_request(&mut self, holder: usize) -> Self::Request {
        let packages = self.collection.list_incomplete();
        let targets = packages.into_iter().map(|package| (package, self.targets[package]));
        // The collection counts a failure like a reply without shards.
        (self.repair.request_held_shards(&self.holders[holder], targets.collect(), self.cost))
            .map(|result| Ok(result.unwrap_or_default()))
            .boxed()
    }

    async fn add_reply(&mut self, _: usize, shards: Self::Reply) -> Result<(), Failure> {
        self.collection.add_reply(shards);
        Ok(())
    }
}

impl Repair {
    /// Returns the shards of `batch`, and what their download has cost.
    pub(super) async fn download_batch(&self, batch: &Batch) -> (Collection, usize) {
        let (parameters, holders) = (self.chain.parameters(), self.list_holders(batch));
        let required_count = parameters.recovery_threshold();
        let download_len: usize =
            batch.targets.iter().map(|target| target.get_download_len(parameters)).sum();
        let rate_mbit =
            self.settings.repair_mbit.get().max(self.settings.link_mbit.get() / LINK_RATE_DIVISOR);
        let plan = Plan {
            policy: Policy::Exact,
            required_count,
            transfer_time: get_transfer_time(download_len / required_count, rate_mbit),
            round_trip: Default::default(),
            is_retried: false,
        };
        let collection = Collection::new(batch.targets.len(), required_count, holders.len());
        let cost = &AtomicUsize::new(0);
        let mut download =
            Download { repair: self, holders: &holders, targets: &batch.targets, collection, cost };
        let (now, candidates) = (Instant::now(), Vec::from_iter(0..holders.len()));
        let mut hedge = Hedge::new(now, plan, holders.len());
        let deadline = now + REPAIR_DOWNLOAD_TIMEOUT;
        gather(&mut hedge, &candidates, &mut download, deadline, |_, _| {}).await;
        (download.collection, cost.load(Ordering::Relaxed))
    }

    /// Returns every key that may hold shards of `batch`. The likely ones come first, in random order.
    fn list_holders(&self, batch: &Batch) -> Vec<Holder> {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let latest = self.get_current_epoch();
        let first_anchor = batch.targets[0].position.anchor_slot;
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
        holders.sort_by_cached_key(|(validator, peer)| {
            let is_local = peer.id.0 == chain.own_key;
            (
                !is_local && !self.endpoint.get_peer_state(&peer.id).is_connected,
                batch.peers.contains(&peer.id.0),
                self.failed_holders.contains(peer),
                peer.id.0 != latest.get_validator(*validator).ed25519,
            )
        });
        holders
    }

    /// Returns the valid shards that `holder` has of `targets`, each with its package and its index.
    async fn request_held_shards(
        &self,
        (validator, peer): &Holder,
        targets: Vec<(usize, RepairTarget)>,
        cost: &AtomicUsize,
    ) -> Result<Vec<(usize, u16, Shard)>, RequestError> {
        let (packages, targets): (Vec<_>, Vec<_>) = targets.into_iter().unzip();
        // The request is dropped if it is still unanswered when the download ends.
        let failure = scopeguard::guard((), |()| self.failed_holders.insert(peer));
        cost.fetch_add(get_request_cost(targets.len()), Ordering::Relaxed);
        let replies = self.copy_shards(peer, &targets).await?;
        cost.fetch_add(replies.iter().map(Encode::encoded_size).sum(), Ordering::Relaxed);
        let parameters = self.chain.parameters();
        let mut received = Vec::new();
        for ((package, target), reply) in packages.into_iter().zip(targets).zip(replies) {
            let RepairReply::Shard(parts) = reply else { continue };
            let index = parameters.get_shard_index(target.core, *validator);
            received.push((package, index, Shard::from(parts), target.get_commitment(parameters)));
        }
        let received_count = received.len();
        let select_valid = move || {
            let claims = Vec::from_iter(received.iter().map(|(_, index, shard, commitment)| {
                ShardClaim { commitment: *commitment, index: *index, shard, hashed: None }
            }));
            let results = run_with_threads(1, || verify_shards(&claims));
            let valid = received.into_iter().zip(results).filter(|(_, result)| result.is_ok());
            Vec::from_iter(valid.map(|((package, index, shard, _), _)| (package, index, shard)))
        };
        let shards = run_blocking(Pool::Background, select_valid).await;
        if shards.len() == received_count {
            scopeguard::ScopeGuard::into_inner(failure);
        }
        Ok(shards)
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
        timeout(MESSAGE_TIMEOUT, replies).await.map_err(|_| Reason::Timeout)?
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
