//! Decides which packages a repairer rebuilds next. A state machine without I/O.
//!
//! - A package waits until no further validator has asked for it for a while, so that one decoding
//!   serves all that return from the same outage.
//! - Its cost is split between the validators that asked, and the one that has been charged least
//!   goes next (start-time fair queueing). So the repairer's time is divided in proportion to the
//!   number of missing holders, and a validator that lies about what it lacks gets one share.
//! - Within a share, the order is: awaited by a builder, fewest holders, newest.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::{
    Public,
    messages::{MAX_REPAIR_DOWNLOAD_LEN, MAX_REQUESTED_POSITIONS, RepairTarget},
};
use tokio::time::Instant;

/// Twice what a correct validator has open, since its cancellations can be late.
pub const MAX_REQUESTS_PER_PEER: usize = 12;
/// However many validators keep arriving, a package waits for at most this many quiet periods.
pub const MAX_QUIET_PERIOD_COUNT: u32 = 12;

/// The sender of a request, and a serial number.
pub type RequestId = (Public, u64);

/// `T` is what the driver needs to answer a request.
pub struct Queue<T> {
    quiet_period: Duration,
    /// An awaited request goes first unless its sender is more than this far ahead of its share.
    awaited_credit: u64,
    requests: BTreeMap<RequestId, Request<T>>,
    jobs: BTreeMap<RepairTarget, Job>,
    /// What each validator has been charged, if that exceeds `virtual_time`.
    charges: BTreeMap<Public, u64>,
    /// The highest charge at which a request has started. An idle validator saves no credit below it.
    virtual_time: u64,
    next_serial: u64,
}

struct Request<T> {
    is_awaited: bool,
    targets: Vec<RepairTarget>,
    /// Those of `targets` that have not started.
    pending: BTreeSet<RepairTarget>,
    reply: T,
}

struct Job {
    waiters: BTreeSet<RequestId>,
    /// The number of distinct senders among `waiters`.
    peer_count: usize,
    /// Only a new maximum delays the job, so a sender that cancels and repeats its request does not.
    max_peer_count: usize,
    ready_time: Instant,
    max_ready_time: Instant,
    is_running: bool,
}

impl Job {
    fn has_peer(&self, peer: Public) -> bool {
        self.waiters.range((peer, 0)..=(peer, u64::MAX)).next().is_some()
    }
}

/// Packages that are rebuilt together.
#[derive(Debug, PartialEq, Eq)]
pub struct Batch {
    pub targets: Vec<RepairTarget>,
    /// The validators that have asked for any of them.
    pub peers: BTreeSet<Public>,
    /// The one whose turn it is.
    pub first_peer: Public,
    pub cost: usize,
}

impl<T> Queue<T> {
    pub fn new(quiet_period: Duration, awaited_credit: u64) -> Self {
        let (requests, jobs, charges) = Default::default();
        Self {
            quiet_period,
            awaited_credit,
            requests,
            jobs,
            charges,
            virtual_time: 0,
            next_serial: 0,
        }
    }

    /// Adds a request for distinct `targets`, unless `peer` has too many. It joins running jobs. A new
    /// job waits for at most `max_period_count` quiet periods.
    pub fn insert(
        &mut self,
        now: Instant,
        peer: Public,
        targets: Vec<RepairTarget>,
        is_awaited: bool,
        max_period_count: u32,
        reply: T,
    ) -> Option<RequestId> {
        if self.requests.range((peer, 0)..=(peer, u64::MAX)).count() >= MAX_REQUESTS_PER_PEER {
            return None;
        }
        let (id, mut pending) = ((peer, self.next_serial), BTreeSet::new());
        self.next_serial += 1;
        for &target in &targets {
            let job = self.jobs.entry(target).or_insert_with(|| Job {
                waiters: BTreeSet::new(),
                peer_count: 0,
                max_peer_count: 0,
                ready_time: now,
                max_ready_time: now + self.quiet_period * max_period_count,
                is_running: false,
            });
            job.peer_count += usize::from(!job.has_peer(peer));
            if job.peer_count > job.max_peer_count {
                job.max_peer_count = job.peer_count;
                job.ready_time = job.max_ready_time.min(now + self.quiet_period);
            }
            job.waiters.insert(id);
            pending.extend((!job.is_running).then_some(target));
        }
        self.requests.insert(id, Request { is_awaited, targets, pending, reply });
        Some(id)
    }

    /// Ends a request, whether or not it has been answered.
    pub fn remove(&mut self, id: RequestId) {
        for target in self.requests.remove(&id).into_iter().flat_map(|request| request.targets) {
            let Some(job) = self.jobs.get_mut(&target) else { continue };
            if job.waiters.remove(&id) && !job.has_peer(id.0) {
                job.peer_count -= 1;
            }
            if job.waiters.is_empty() && !job.is_running {
                self.jobs.remove(&target);
            }
        }
    }

    /// Yields the packages that wait or are being rebuilt.
    pub fn iterate_targets(&self) -> impl Iterator<Item = &RepairTarget> {
        self.jobs.keys()
    }

    /// Returns the time from which [`Self::start_batch`] has a batch.
    pub fn get_ready_time(&self, now: Instant) -> Option<Instant> {
        let requests = self.iterate_pending();
        requests
            .map(|(_, request, job)| if request.is_awaited { now } else { job.ready_time })
            .min()
    }

    /// Starts the packages of the first ready request, and others that can share its download.
    /// `get_cost` returns the cost of some targets for a number of recipients.
    pub fn start_batch(
        &mut self,
        now: Instant,
        get_cost: impl Fn(&[RepairTarget], usize) -> usize,
        get_download_len: impl Fn(&RepairTarget) -> usize,
    ) -> Option<Batch> {
        let (&(first_peer, _), request, _) = (self.iterate_pending())
            .filter(|(_, request, job)| request.is_awaited || job.ready_time <= now)
            .min_by_key(|&(&(peer, _), request, job)| {
                let delay = if request.is_awaited { 0 } else { self.awaited_credit };
                let newest = request.pending.last();
                (self.get_charge(peer) + delay, Reverse(job.peer_count), Reverse(newest))
            })?;
        let mut targets = request.pending.clone();
        if !request.is_awaited {
            self.extend_batch(&mut targets, first_peer, get_download_len);
        }
        let targets = Vec::from_iter(targets);
        let mut waiters = BTreeSet::new();
        for target in &targets {
            let job = self.jobs.get_mut(target).expect("a pending target has a job");
            job.is_running = true;
            for id in &job.waiters {
                self.requests.get_mut(id).expect("a waiter is a request").pending.remove(target);
                waiters.insert(*id);
            }
        }
        let peers = BTreeSet::from_iter(waiters.into_iter().map(|(peer, _)| peer));
        let cost = get_cost(&targets, peers.len());
        // A validator that asked for one of many targets pays only for that one.
        let mut shares = BTreeMap::<Public, f64>::new();
        let weights = Vec::from_iter(targets.iter().map(|&target| get_cost(&[target], 1) as f64));
        let cost_per_weight = cost as f64 / weights.iter().sum::<f64>();
        for (target, weight) in targets.iter().zip(weights) {
            let job = &self.jobs[target];
            let mut job_peers = Vec::from_iter(job.waiters.iter().map(|&(peer, _)| peer));
            job_peers.dedup();
            for peer in job_peers {
                *shares.entry(peer).or_default() +=
                    weight * cost_per_weight / job.peer_count as f64;
            }
        }
        self.advance_virtual_time(first_peer);
        for (peer, share) in shares {
            self.add_charge(peer, share.ceil() as usize);
        }
        Some(Batch { targets, peers, first_peer, cost })
    }

    /// Adds the pending packages of the same anchor slot to `targets`, up to the limits of one request.
    /// After late pushes each validator lacks other ones, and each download costs R streams. A sender
    /// that is far ahead of `first_peer` in its share waits for its own turn.
    fn extend_batch(
        &self,
        targets: &mut BTreeSet<RepairTarget>,
        first_peer: Public,
        get_download_len: impl Fn(&RepairTarget) -> usize,
    ) {
        let mut total_len: usize = targets.iter().map(&get_download_len).sum();
        let Some(slot) =
            targets.first().filter(|_| total_len > 0).map(|first| first.position.anchor_slot)
        else {
            return;
        };
        let max_charge = self.get_charge(first_peer) + self.awaited_credit;
        for (&(peer, _), request, _) in self.iterate_pending() {
            let same_slot =
                request.pending.iter().take_while(|each| each.position.anchor_slot == slot);
            for target in same_slot.filter(|_| self.get_charge(peer) <= max_charge) {
                if targets.contains(target) {
                    continue;
                }
                total_len += get_download_len(target);
                if targets.len() >= MAX_REQUESTED_POSITIONS || total_len > MAX_REPAIR_DOWNLOAD_LEN {
                    return;
                }
                targets.insert(*target);
            }
        }
    }

    /// Counts `cost` against the share of `peer`.
    pub fn add_charge(&mut self, peer: Public, cost: usize) {
        self.charges.insert(peer, self.get_charge(peer) + cost as u64);
    }

    /// Ends the job of `target`, and returns the requests that wait for it.
    pub fn finish_job(&mut self, target: &RepairTarget) -> impl Iterator<Item = &T> {
        let waiters = self.jobs.remove(target).into_iter().flat_map(|job| job.waiters);
        waiters.map(|id| &self.requests[&id].reply)
    }

    /// Yields each request with a pending target. The first stands for all, which are of one group.
    fn iterate_pending(&self) -> impl Iterator<Item = (&RequestId, &Request<T>, &Job)> {
        (self.requests.iter())
            .filter_map(|(id, request)| Some((id, request, &self.jobs[request.pending.first()?])))
    }

    fn get_charge(&self, peer: Public) -> u64 {
        self.charges.get(&peer).copied().unwrap_or(self.virtual_time)
    }

    /// A request that is awaited can start ahead of its turn, which must not cancel others' charges.
    fn advance_virtual_time(&mut self, first_peer: Public) {
        let charges = self.iterate_pending().map(|(&(peer, _), ..)| self.get_charge(peer));
        let virtual_time = charges.fold(self.get_charge(first_peer), u64::min);
        self.charges.retain(|_, charge| *charge > virtual_time);
        self.virtual_time = virtual_time;
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Slot;

    use super::*;
    use crate::repair::build_target;

    const QUIET_PERIOD: Duration = Duration::from_secs(1);
    const COST: usize = 1_000_000;

    /// Each request is for the package of one slot, and its reply is the number of its peer.
    struct Harness {
        queue: Queue<u8>,
        now: Instant,
    }

    impl Harness {
        fn new() -> Self {
            Self { queue: Queue::new(QUIET_PERIOD, COST as u64), now: Instant::now() }
        }

        fn request(&mut self, peer: u8, slot: Slot, is_awaited: bool) -> Option<RequestId> {
            self.queue.insert(
                self.now,
                [peer; 32].into(),
                vec![build_target(slot)],
                is_awaited,
                MAX_QUIET_PERIOD_COUNT,
                peer,
            )
        }

        fn start_next(&mut self) -> Option<Slot> {
            Some(
                self.queue.start_batch(self.now, |_, _| COST, |_| COST)?.targets[0]
                    .position
                    .anchor_slot,
            )
        }

        /// Returns the peers that got the package of `slot`, and removes their requests.
        fn finish(&mut self, slot: Slot) -> Vec<u8> {
            let target = build_target(slot);
            let ids = self.queue.jobs[&target].waiters.clone();
            let peers = self.queue.finish_job(&target).copied().collect();
            ids.into_iter().for_each(|id| self.queue.remove(id));
            peers
        }

        fn run_next(&mut self) -> Slot {
            self.now += QUIET_PERIOD;
            let slot = self.start_next().unwrap();
            self.finish(slot);
            slot
        }
    }

    #[test]
    fn one_job_serves_all_that_ask_before_it_ends() {
        let mut harness = Harness::new();
        for peer in 0..3 {
            harness.request(peer, 5, false);
            harness.now += QUIET_PERIOD / 2;
            assert_eq!(harness.start_next(), None);
        }
        harness.now = harness.queue.get_ready_time(harness.now).unwrap();
        assert_eq!(harness.start_next(), Some(5));
        harness.request(3, 5, false);
        assert_eq!(harness.queue.get_ready_time(harness.now), None);
        assert_eq!(harness.finish(5), [0, 1, 2, 3]);
        assert!(harness.queue.jobs.is_empty() && harness.queue.requests.is_empty());
    }

    #[test]
    fn requests_that_keep_arriving_delay_a_job_by_a_limited_time() {
        let (mut harness, mut peer) = (Harness::new(), 0);
        let start = harness.now;
        while harness.start_next().is_none() {
            harness.request(peer, 5, false);
            (harness.now, peer) = (harness.now + QUIET_PERIOD / 2, peer + 1);
        }
        assert_eq!(harness.now - start, QUIET_PERIOD * MAX_QUIET_PERIOD_COUNT);
    }

    #[test]
    fn packages_of_one_slot_share_a_download_unless_their_sender_is_ahead_of_its_share() {
        let mut harness = Harness::new();
        harness.queue.add_charge([3; 32].into(), 2 * COST);
        for (peer, slot) in [(0, 5), (1, 5), (2, 4), (3, 5)] {
            let targets = vec![RepairTarget { core: peer.into(), ..build_target(slot) }];
            harness.queue.insert(harness.now, [peer; 32].into(), targets, false, 1, peer);
        }
        let batch = harness.queue.start_batch(harness.now + QUIET_PERIOD, |_, _| COST, |_| COST);
        assert_eq!(Vec::from_iter(batch.unwrap().targets.iter().map(|each| each.core)), [0, 1]);
    }

    #[test]
    fn sender_that_repeats_its_request_delays_a_job_once() {
        let mut harness = Harness::new();
        harness.request(0, 5, false);
        for _ in 0..2 {
            let id = harness.request(1, 5, false).unwrap();
            harness.now += QUIET_PERIOD / 2;
            harness.queue.remove(id);
        }
        assert_eq!(harness.start_next(), Some(5));
    }

    #[test]
    fn order_is_awaited_then_fewest_holders_then_newest() {
        let mut harness = Harness::new();
        for (slot, peer_count) in [(1, 3), (2, 1), (3, 1), (4, 2)] {
            (0..peer_count).for_each(|peer| _ = harness.request(peer, slot, false));
        }
        harness.request(2, 0, true);
        assert_eq!([(); 5].map(|()| harness.run_next()), [0, 1, 4, 3, 2]);
    }

    #[test]
    fn liar_gets_one_share_however_it_asks() {
        const LIAR: u8 = 99;
        for (request_count, is_awaited) in [(1, false), (12, false), (1, true), (12, true)] {
            let (mut harness, mut slots) = (Harness::new(), (1_000..).step_by(2));
            let mut add_requests = |harness: &mut Harness, is_liar| {
                let slot = slots.next().unwrap() + Slot::from(is_liar);
                match is_liar {
                    true => _ = harness.request(LIAR, slot, is_awaited),
                    false => (0..9).for_each(|peer| _ = harness.request(peer, slot, false)),
                }
            };
            (0..request_count).for_each(|_| add_requests(&mut harness, true));
            (0..2).for_each(|_| add_requests(&mut harness, false));
            let mut liar_count = 0;
            for _ in 0..200 {
                let is_liar = harness.run_next() % 2 == 1;
                liar_count += usize::from(is_liar);
                add_requests(&mut harness, is_liar);
            }
            assert!((20..=22).contains(&liar_count), "the liar got {liar_count} of 200 jobs");
        }
    }

    #[test]
    fn requests_are_limited_per_peer_and_leave_nothing_behind() {
        let mut harness = Harness::new();
        let ids = Vec::from_iter((0..20).filter_map(|slot| harness.request(1, slot % 3, false)));
        assert_eq!(ids.len(), MAX_REQUESTS_PER_PEER);
        assert_eq!(harness.queue.jobs[&build_target(0)].peer_count, 1);
        ids.into_iter().for_each(|id| harness.queue.remove(id));
        assert!(harness.queue.jobs.is_empty() && harness.queue.requests.is_empty());
    }
}
