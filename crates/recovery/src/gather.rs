//! Runs [`gather()`] on ranked holders, and keeps what it shows about each of them.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use coreguard_protocol::ValIndex;
use coreguard_request::gather::{Collector, Failure, Hedge, Plan, Policy, gather};
use tokio::time::{Instant, sleep};

use crate::{Recovery, deadline::Deadline, peers::Holder};

/// Below these lengths, of all replies and of each, duplicates cost less than measuring the link.
const MIN_MEASURED_TOTAL_LEN: usize = 32 << 10;
const MIN_MEASURED_REPLY_LEN: usize = 512;
/// A download that has no usable reply for this long may need a holder that seems unreachable.
const STALL_INTERVAL: Duration = Duration::from_millis(750);

/// Ranked peers, and the plan for asking them.
pub(crate) struct Candidates {
    pub holders: Vec<Holder>,
    pub plan: Plan,
    /// The length of each reply, if the fetch follows the measured downlink.
    measured_len: Option<usize>,
}

impl Recovery {
    /// Plans to get `required_count` replies of `reply_len` bytes each from `holders`.
    pub(crate) fn plan_assurer_requests(
        &self,
        holders: Vec<Holder>,
        required_count: usize,
        reply_len: usize,
    ) -> Candidates {
        self.plan_download(holders, Policy::Adaptive, required_count, reply_len)
    }

    /// Plans to get one reply from `holders`, while `transfer_len` bytes arrive in all. The caller
    /// has another source, so each is asked once.
    pub(crate) fn plan_single_request(
        &self,
        holders: Vec<Holder>,
        transfer_len: usize,
    ) -> Candidates {
        let mut candidates = self.plan_download(holders, Policy::Staggered, 1, transfer_len);
        candidates.plan.is_retried = false;
        candidates
    }

    fn plan_download(
        &self,
        holders: Vec<Holder>,
        policy: Policy,
        required_count: usize,
        reply_len: usize,
    ) -> Candidates {
        let policy = if self.inner.config.is_hedging_enabled { policy } else { Policy::Exact };
        let is_large = reply_len >= MIN_MEASURED_REPLY_LEN
            && reply_len * required_count >= MIN_MEASURED_TOTAL_LEN;
        let candidates = self.plan(holders, policy, required_count, reply_len);
        Candidates { measured_len: is_large.then_some(reply_len), ..candidates }
    }

    pub(crate) fn plan(
        &self,
        holders: Vec<Holder>,
        policy: Policy,
        required_count: usize,
        reply_len: usize,
    ) -> Candidates {
        // The median ignores the estimates that one pause has inflated.
        let best = &holders[..holders.len().min((2 * required_count).saturating_sub(1))];
        let plan = Plan {
            policy,
            required_count,
            transfer_time: self.get_transfer_time(reply_len),
            round_trip: get_round_trip_percentile(best, 50),
            is_retried: true,
        };
        Candidates { holders, plan, measured_len: None }
    }

    /// Asks `candidates` until `collector` has enough, the rest cannot suffice or `deadline` passes.
    pub(crate) async fn gather(
        &self,
        Candidates { holders, mut plan, measured_len }: Candidates,
        collector: &mut impl Collector<Holder>,
        deadline: impl Into<Deadline>,
    ) {
        plan.round_trip += self.get_load_allowance();
        let mut hedge = Hedge::new(Instant::now(), plan, holders.len());
        if let Some((downlink, reply_len)) = self.downlink.clone().zip(measured_len) {
            hedge.follow_downlink(downlink, reply_len);
        }
        let mut run = Run { recovery: self, holders, hedge, deadline: deadline.into() };
        let has_reply = AtomicBool::new(false);
        let record_result = |holder: Holder, result: Result<(), Failure>| {
            has_reply.fetch_or(result.is_ok(), Relaxed);
            self.record_result(holder, result);
        };
        let probes = async {
            match plan.is_retried && plan.policy == Policy::Adaptive {
                true => self.probe_while_stalled(&has_reply).await,
                false => pending().await,
            }
        };
        tokio::select! {
            biased;
            () = gather(&mut run.hedge, &run.holders, collector, run.deadline.get(), record_result) => {}
            never = probes => match never {},
        }
    }

    /// With exactly R holders, one lost datagram must not leave a holder waiting for its probe behind
    /// hundreds of dead validators.
    async fn probe_while_stalled(&self, has_reply: &AtomicBool) -> Infallible {
        loop {
            sleep(STALL_INTERVAL + 2 * self.get_load_allowance()).await;
            if !has_reply.swap(false, Relaxed) {
                self.inner.endpoint.raise_probe_limit();
            }
        }
    }

    fn record_result(&self, holder: Holder, result: Result<(), Failure>) {
        let (now, peer) = (Instant::now(), holder.id);
        if !holder.is_connected
            && let Some(rtt) = self.inner.endpoint.get_peer_state(&peer).rtt
        {
            self.inner.state.lock().history.record_connection(rtt);
        }
        match result {
            Err(Failure::Invalid) => self.record_bad_reply(peer),
            Err(Failure::Busy { .. }) => self.inner.state.lock().history.record_busy(now, peer),
            Ok(()) | Err(Failure::Unanswered { .. } | Failure::Skipped | Failure::Denied) => {}
        }
    }

    /// Returns the replies to `request` of up to the planned number of distinct validator indices.
    pub(crate) async fn collect<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        candidates: Candidates,
        deadline: impl Into<Deadline>,
        request: impl Fn(Holder) -> F,
    ) -> BTreeMap<ValIndex, T> {
        let required_count = candidates.plan.required_count;
        let mut collector = ReplySet { required_count, request, replies: BTreeMap::new() };
        self.gather(candidates, &mut collector, deadline).await;
        collector.replies
    }
}

pub(crate) fn get_round_trip_percentile(holders: &[Holder], percent: usize) -> Duration {
    let mut round_trips = Vec::from_iter(holders.iter().map(|holder| holder.round_trip));
    round_trips.sort_unstable();
    round_trips.get(round_trips.len() * percent / 100).copied().unwrap_or_default()
}

/// One call of [`Recovery::gather`]. However that ends, the peers' delays enter the history.
struct Run<'a> {
    recovery: &'a Recovery,
    holders: Vec<Holder>,
    hedge: Hedge,
    deadline: Deadline,
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        self.deadline.postpone(self.hedge.extend_deadline(self.deadline.get()));
        let now = Instant::now();
        let state = &mut *self.recovery.inner.state.lock();
        state.stats.request_count += self.hedge.get_request_count() as u64;
        for (candidate, delay) in self.hedge.get_delays(now) {
            state.history.record_delay(now, self.holders[candidate].id, delay);
        }
    }
}

struct ReplySet<T, R> {
    required_count: usize,
    request: R,
    replies: BTreeMap<ValIndex, T>,
}

impl<T, R: Fn(Holder) -> F, F: Future<Output = Result<T, Failure>>> Collector<Holder>
    for ReplySet<T, R>
{
    type Reply = T;
    type Request = F;

    fn get_deficit(&self) -> usize {
        self.required_count.saturating_sub(self.replies.len())
    }

    fn start_request(&mut self, holder: Holder) -> F {
        (self.request)(holder)
    }

    async fn add_reply(&mut self, holder: Holder, reply: T) -> Result<(), Failure> {
        self.replies.insert(holder.validator, reply);
        Ok(())
    }
}
