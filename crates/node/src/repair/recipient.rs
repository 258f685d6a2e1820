//! Regains this validator's missing shards from the cheapest source that has them.
//!
//! | Source | The network moves | Stream |
//! |---|---|---|
//! | Earlier holders of this index | One shard | CE 231 |
//! | The repairers of the package's group, in turn | R shards, once for all that lack theirs | CE 216 |
//! | The package's signers, while their caches have it | One shard. It needs no holders. | CE 137 |

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use coreguard_network::get_transfer_time;
use coreguard_protocol::{
    PeerDetails, Reason, ValIndex,
    messages::{
        ListPosition, MAX_REPAIR_DOWNLOAD_LEN, MAX_REQUESTED_POSITIONS, RepairReply, RepairRequest,
        RepairTarget,
    },
};
use coreguard_request::methods::RepairShards;
use futures::{FutureExt, Stream, StreamExt, future::join, stream};
use tokio::{
    sync::{Mutex, Semaphore, SemaphorePermit, mpsc},
    time::Instant,
};

use super::{Repair, assignment::Group, commits::Committer};
use crate::{
    custody::{Beneficiary, Claim, Claims, MissingShard, RepairFailure},
    request::RequestError,
    timing::{HANDOVER_BATCH_DURATION, REPAIR_SERVICE_TIMEOUT},
};

/// The order of the shards in one list is fixed, so it takes only about this long at `repair_mbit`.
const LIST_DURATION: Duration = Duration::from_millis(500);
const MAX_COPY_LEN: usize = 2 << 20;
/// The full rate needs a copy to be requested, received and stored within this many durations.
const CONCURRENT_COPY_COUNT: usize = 12;
/// The shards that wait for repairers, each with its guarantee in memory.
const MAX_REQUESTED_SHARD_COUNT: usize = 32_768;
/// Enough requests are open to keep every repairer busy, although they are assigned at random.
const REQUESTS_PER_VALIDATOR: usize = 8;
const MIN_REQUEST_LIMIT: usize = 256;
/// With a third of the validators faulty, one group in 6,500 has only faulty repairers.
const MAX_ATTEMPT_COUNT: usize = 8;
/// Each timeout doubles the next, in case the repairers are slow and not faulty.
const MAX_TIMEOUT_FACTOR: u32 = 8;

/// One order in which shards are regained, with its own limits.
pub struct Lane {
    is_awaited: bool,
    claims: Claims,
    /// The number of shards that take `LIST_DURATION`, by the lengths in the last list.
    list_len: AtomicUsize,
    requested_shards: Semaphore,
    /// Held during a wait for bandwidth, so that the other lane waits for one download at most.
    bandwidth_queue: Mutex<()>,
    /// Limits the open requests to each repairer. They share a connection with new shards.
    open_requests: Vec<Semaphore>,
}

impl Lane {
    pub fn new(validator_count: ValIndex, is_awaited: bool) -> Self {
        let request_limit = if is_awaited { 2 } else { 4 };
        Self {
            is_awaited,
            claims: Claims::default(),
            list_len: AtomicUsize::new(1),
            bandwidth_queue: Mutex::default(),
            requested_shards: Semaphore::new(MAX_REQUESTED_SHARD_COUNT),
            open_requests: (0..validator_count).map(|_| Semaphore::new(request_limit)).collect(),
        }
    }
}

/// A shard that is being regained.
struct Item<'a> {
    shard: MissingShard,
    target: RepairTarget,
    failure: RepairFailure,
    _claim: Claim<'a>,
}

/// Runs one [`Lane`].
pub struct Recipient<'a> {
    pub repair: &'a Repair,
    pub committer: &'a Committer,
    pub lane: Lane,
}

impl Recipient<'_> {
    /// Regains the shards of each list in `positions`.
    pub async fn run(&self, positions: impl Stream<Item = Vec<ListPosition>> + Send) {
        let (sender, mut receiver) = mpsc::channel(1);
        let sender = &sender;
        let copy = |items| async move {
            let items = self.copy_from_predecessors(items).await;
            for (group, items) in self.split_requests(items) {
                let permit = self.acquire_request_permit(&items).await;
                // The receiver lives as long as this future.
                let _ = sender.send((group, items, permit)).await;
            }
        };
        let copies = (positions.then(|positions| self.look_up(positions)))
            .flat_map(|items| stream::iter(self.split_copies(items)))
            .then(|items| self.repair.load.pace_repair(1).map(|()| items))
            .for_each_concurrent(CONCURRENT_COPY_COUNT, copy);
        let requests = stream::poll_fn(|context| receiver.poll_recv(context))
            .for_each_concurrent(None, |(group, items, permit)| {
                self.restore_group(group, items).map(|()| drop(permit))
            });
        join(copies.boxed(), requests.boxed()).await;
    }

    /// Claims those of `positions` that are still missing. The slots keep their order, and the items of
    /// one group are adjacent.
    async fn look_up(&self, positions: Vec<ListPosition>) -> Vec<Item<'_>> {
        let slots = positions.iter().map(|position| position.anchor_slot);
        let slot_ranks = BTreeMap::from_iter(slots.zip(0..));
        let mut claims = BTreeMap::from_iter(
            (positions.into_iter())
                .filter_map(|position| Some((position, self.lane.claims.try_claim(position)?))),
        );
        let mut shards = Vec::new();
        for positions in Vec::from_iter(claims.keys().copied()).chunks(MAX_REQUESTED_POSITIONS) {
            shards.extend(self.repair.backlog.look_up(positions.to_vec()).await);
        }
        let mut items = Vec::from_iter(shards.into_iter().filter_map(|shard| {
            let target = RepairTarget::from(&shard.guarantee);
            let _claim = claims.remove(&target.position)?;
            Some(Item { shard, target, failure: RepairFailure::Unavailable, _claim })
        }));
        items.sort_by_cached_key(|item| {
            (slot_ranks[&item.target.position.anchor_slot], Reverse(self.get_group(item)))
        });
        if let Some(mean_len) = self.get_total_len(&items).checked_div(items.len()) {
            let mean_time = get_transfer_time(mean_len, self.repair.settings.repair_mbit.get());
            let list_len = LIST_DURATION.div_duration_f64(mean_time) as usize;
            self.lane.list_len.store(list_len.clamp(1, MAX_REQUESTED_POSITIONS), Ordering::Relaxed);
        }
        items
    }

    /// Splits `items` into the parts that are copied with one request. A group that no predecessor is
    /// asked for stays whole, up to `LIST_DURATION`.
    fn split_copies<'a>(&self, items: Vec<Item<'a>>) -> Vec<Vec<Item<'a>>> {
        let rate_mbit = self.repair.settings.repair_mbit.get();
        let copied_end = self.repair.backlog.get_copied_end();
        let (mut parts, mut len) = (Vec::<Vec<Item>>::new(), 0);
        for item in items {
            let is_full = parts.last().is_none_or(|part| {
                let duration = get_transfer_time(len, rate_mbit);
                let may_split = item.target.position.anchor_slot < copied_end
                    || duration >= LIST_DURATION
                    || part.last().map(|last| self.get_group(last)) != Some(self.get_group(&item));
                let is_long = len >= MAX_COPY_LEN || duration >= HANDOVER_BATCH_DURATION;
                may_split && (is_long || part.len() >= MAX_REQUESTED_POSITIONS)
            });
            if is_full {
                parts.push(Vec::new());
                len = 0;
            }
            len += self.get_transfer_len(&item);
            parts.last_mut().expect("parts is not empty").push(item);
        }
        parts
    }

    /// Splits those of `items` that may be rebuilt into requests to repairers, newest first.
    fn split_requests<'a>(&self, items: Vec<Item<'a>>) -> Vec<(Group, Vec<Item<'a>>)> {
        let (mut requests, mut len) = (Vec::<(Group, Vec<_>)>::new(), 0);
        for item in items.into_iter().filter(|item| item.shard.may_rebuild) {
            let group = self.get_group(&item);
            let item_len = item.target.get_download_len(self.repair.chain.parameters());
            match requests.last_mut() {
                Some((last_group, items))
                    if *last_group == group
                        && items.len() < MAX_REQUESTED_POSITIONS
                        && len + item_len <= MAX_REPAIR_DOWNLOAD_LEN =>
                {
                    items.push(item);
                    len += item_len;
                }
                _ => {
                    requests.push((group, vec![item]));
                    len = item_len;
                }
            }
        }
        requests
    }

    /// Returns the `items` that no earlier holder of this validator's index has supplied.
    async fn copy_from_predecessors<'a>(&self, mut items: Vec<Item<'a>>) -> Vec<Item<'a>> {
        let Repair { backlog, silent_predecessors, .. } = self.repair;
        for (peer, anchor_end) in backlog.list_predecessors() {
            let is_silent = silent_predecessors.contains(&peer);
            let is_asked = |item: &mut Item| {
                item.target.position.anchor_slot < anchor_end
                    && !(is_silent && item.shard.may_rebuild)
            };
            let asked = Vec::from_iter(items.extract_if(.., is_asked));
            if asked.is_empty() {
                continue;
            }
            self.acquire_bandwidth(&asked).await;
            let targets = Vec::from_iter(asked.iter().map(|item| item.target));
            let result = self.repair.copy_shards(&peer, &targets).await;
            if result.as_ref().is_err_and(|error| error.0.reason == Reason::Timeout) {
                silent_predecessors.insert(&peer);
            }
            let remaining = self.store_replies(asked, result.unwrap_or_default()).await;
            backlog.get_bandwidth().refund(Beneficiary::Own, self.get_total_len(&remaining));
            items.extend(remaining);
        }
        items.sort_by_cached_key(|item| Reverse(self.get_group(item)));
        items
    }

    /// Waits until the limits on open requests and `repair_mbit` allow a request for `items`.
    async fn acquire_request_permit(&self, items: &[Item<'_>]) -> SemaphorePermit<'_> {
        let validator_count = self.lane.open_requests.len();
        let request_limit = MIN_REQUEST_LIMIT.max(REQUESTS_PER_VALIDATOR * validator_count);
        let permit_count = items.len().max(MAX_REQUESTED_SHARD_COUNT / request_limit);
        let permit = self.lane.requested_shards.acquire_many(permit_count as u32).await;
        self.acquire_bandwidth(items).await;
        permit.expect("the semaphore is never closed")
    }

    async fn acquire_bandwidth(&self, items: &[Item<'_>]) {
        let _first = self.lane.bandwidth_queue.lock().await;
        let peer_count = self.repair.chain.parameters().confirmation_threshold();
        self.repair.downloads.wait_for_capacity(peer_count).await;
        let bandwidth = self.repair.backlog.get_bandwidth();
        bandwidth.acquire(Beneficiary::Own, self.get_total_len(items)).await;
    }

    async fn restore_group<'a>(&self, group: Group, mut items: Vec<Item<'a>>) {
        items.sort_by_key(|item| item.target);
        let backlog = &self.repair.backlog;
        let copy = |item: Item<'a>| async move {
            if !backlog.copy_from_signers(&item.shard.guarantee).await {
                backlog.get_bandwidth().refund(Beneficiary::Own, self.get_transfer_len(&item));
                backlog.record_failure(item.target.position, item.failure);
            }
            drop(item);
        };
        stream::iter(self.request_from_repairers(group, items).await)
            .for_each_concurrent(CONCURRENT_COPY_COUNT, copy)
            .await;
    }

    /// Returns the `items` that no repairer of `group` has supplied.
    async fn request_from_repairers<'a>(
        &self,
        group: Group,
        mut items: Vec<Item<'a>>,
    ) -> Vec<Item<'a>> {
        let Repair { chain, downloads, endpoint, unsupporting_peers, .. } = self.repair;
        let epoch = self.repair.get_current_epoch();
        let (mut attempt_count, mut timeout_factor, mut has_tried_locally) = (0, 1, false);
        for repairer in group.iterate_repairers(chain.parameters().validator_count) {
            if items.is_empty() || attempt_count == MAX_ATTEMPT_COUNT {
                break;
            }
            let peer = epoch.get_validator(repairer).to_peer();
            if unsupporting_peers.contains(&peer)
                || endpoint.get_peer_state(&peer.id).is_unreachable
            {
                continue;
            }
            let is_local = peer.id.0 == chain.own_key;
            let attempt = self.request_rebuilding((!is_local).then_some((repairer, &peer)), &items);
            let deadline = Instant::now() + self.get_attempt_timeout() * timeout_factor;
            match downloads.run_request(peer.id.0, deadline, attempt).await {
                Ok(replies) => {
                    has_tried_locally |= is_local;
                    items = self.store_rebuilt(items, replies, is_local).await;
                }
                Err(error) if error.0.reason == Reason::Unsupported => {
                    unsupporting_peers.insert(&peer);
                    continue;
                }
                Err(_) if Instant::now() < deadline => {}
                Err(_) => timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * timeout_factor),
            }
            attempt_count += 1;
        }
        // Only a validator's own attempt is certainly correct. It costs R shards for one, so it needs
        // evidence that the package has enough holders, or else that no other repairer is left.
        let is_needed = |item: &mut Item| {
            !has_tried_locally && (item.shard.is_recoverable || attempt_count < MAX_ATTEMPT_COUNT)
        };
        let local_items = Vec::from_iter(items.extract_if(.., is_needed));
        if !local_items.is_empty() {
            let replies = self.request_rebuilding(None, &local_items).await.unwrap_or_default();
            items.extend(self.store_rebuilt(local_items, replies, true).await);
        }
        items
    }

    /// Asks `repairer`, or else this validator, for the shards of `items`.
    async fn request_rebuilding(
        &self,
        repairer: Option<(ValIndex, &PeerDetails)>,
        items: &[Item<'_>],
    ) -> Result<Vec<RepairReply>, RequestError> {
        let chain = &self.repair.chain;
        let request = RepairRequest {
            validator: chain.get_own_index().ok_or(Reason::NotAssigned)?,
            is_awaited: self.lane.is_awaited,
            targets: items.iter().map(|item| item.target).collect(),
        };
        let index = repairer.map_or(request.validator, |(index, _)| index);
        let _permit = self.lane.open_requests[usize::from(index)].acquire().await;
        match repairer {
            Some((_, peer)) => {
                self.repair.request_shards::<RepairShards>(peer, &request, &request.targets).await
            }
            None => Ok(self.repair.wait_for_shards(chain.own_key, request).await?.0),
        }
    }

    /// As [`Self::store_replies`]. Another validator's claim of an invalid encoding proves nothing.
    async fn store_rebuilt<'a>(
        &self,
        mut items: Vec<Item<'a>>,
        replies: Vec<RepairReply>,
        is_local: bool,
    ) -> Vec<Item<'a>> {
        for (item, reply) in items.iter_mut().zip(&replies) {
            if is_local && *reply == RepairReply::InvalidEncoding {
                item.failure = RepairFailure::InvalidEncoding;
            }
        }
        self.store_replies(items, replies).await
    }

    /// Stores the shards among `replies`, and returns the `items` that got none or a false one.
    async fn store_replies<'a>(
        &self,
        items: Vec<Item<'a>>,
        replies: Vec<RepairReply>,
    ) -> Vec<Item<'a>> {
        let (mut replies, mut shards) = (replies.into_iter(), Vec::new());
        let has_shard = Vec::from_iter(items.iter().map(|item| {
            let Some(RepairReply::Shard(parts)) = replies.next() else { return false };
            shards.push((item.shard.guarantee.clone(), parts.into()));
            true
        }));
        let mut is_false = self.committer.store(shards, self.lane.is_awaited).await.into_iter();
        (items.into_iter().zip(has_shard))
            .filter(|&(_, has_shard)| !has_shard || is_false.next() == Some(true))
            .map(|(item, _)| item)
            .collect()
    }

    fn get_attempt_timeout(&self) -> Duration {
        self.repair.get_max_queue_delay() + REPAIR_SERVICE_TIMEOUT
    }

    fn get_group(&self, item: &Item) -> Group {
        Group::new(self.repair.chain.parameters(), &item.target)
    }

    fn get_transfer_len(&self, item: &Item) -> usize {
        item.target.get_transfer_len(self.repair.chain.parameters())
    }

    fn get_total_len(&self, items: &[Item]) -> usize {
        items.iter().map(|item| self.get_transfer_len(item)).sum()
    }
}

impl Repair {
    pub(super) async fn regain_shards(self: Arc<Self>) {
        let (committer, commits) = Committer::new(&self.backlog, self.chain.timing);
        let create_recipient = |is_awaited| Recipient {
            repair: &self,
            committer: &committer,
            lane: Lane::new(self.chain.parameters().validator_count, is_awaited),
        };
        let (ordinary, awaited) = (create_recipient(false), create_recipient(true));
        let get_min_len = || ordinary.lane.list_len.load(Ordering::Relaxed);
        let lanes = join(
            ordinary.run(self.backlog.follow_missing(get_min_len)),
            awaited.run(self.backlog.follow_awaited(MAX_REQUESTED_POSITIONS)),
        );
        join(lanes, commits).await;
    }
}
