//! The one loop that asks peers until enough have answered. A [`Hedge`] decides whom and when.
//!
//! A peer that does not answer has said nothing. A fetch therefore gives up only at its deadline, or
//! once so many peers have given a definite answer that the others cannot complete it.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{Reason, ValIndex, codec::DecodeError};
use coreguard_request::{CallError, observe_progress};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Either, abortable},
    stream::FuturesUnordered,
};
use tokio::{
    task::yield_now,
    time::{Instant, sleep_until},
};

use crate::{
    Recovery,
    hedge::{Hedge, Plan, Policy},
    peers::Holder,
};

/// Below these lengths, of all replies and of each, duplicates cost less than measuring the link.
const MIN_MEASURED_TOTAL_LEN: usize = 32 << 10;
const MIN_MEASURED_REPLY_LEN: usize = 512;

/// Why a request gave no usable reply.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Failure {
    /// The peer could not be reached, or cannot tell yet. It may be asked again after `retry_delay`.
    Unanswered { retry_delay: Duration },
    /// The peer refused because it is overloaded.
    Busy { retry_delay: Duration },
    /// The peer could not be reached, and the caller can do without it.
    Skipped,
    /// The peer says that it lacks the data.
    Denied,
    /// The peer sent something that no honest validator sends.
    Invalid,
}

impl Failure {
    pub const UNANSWERED: Self = Self::Unanswered { retry_delay: Duration::ZERO };
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        use coreguard_network::Error::{MessageTooLarge, UnexpectedData, UnexpectedEnd};
        match error {
            CallError::Transport(MessageTooLarge { .. } | UnexpectedData | UnexpectedEnd)
            | CallError::Decode(_) => Self::Invalid,
            CallError::Refused(refusal) => {
                let retry_delay = Duration::from_millis(refusal.retry_after_ms.into());
                match refusal.reason {
                    Reason::Overloaded => Self::Busy { retry_delay },
                    Reason::NotSynced | Reason::Timeout | Reason::LocalFailure => {
                        Self::Unanswered { retry_delay }
                    }
                    _ => Self::Denied,
                }
            }
            CallError::Transport(_) | CallError::Timeout => Self::UNANSWERED,
        }
    }
}

impl From<coreguard_network::Error> for Failure {
    fn from(error: coreguard_network::Error) -> Self {
        CallError::from(error).into()
    }
}

impl From<coreguard_coding::Error> for Failure {
    fn from(_: coreguard_coding::Error) -> Self {
        Self::Invalid
    }
}

impl From<DecodeError> for Failure {
    fn from(_: DecodeError) -> Self {
        Self::Invalid
    }
}

/// What a fetch asks each peer for, and what it has received.
pub(crate) trait Collector {
    type Reply;
    type Request: Future<Output = Result<Self::Reply, Failure>>;

    /// Returns the number of complete replies that are still required.
    fn get_deficit(&self) -> usize;

    /// Notes that the first `len` candidates are all going to be asked.
    fn set_wave_len(&mut self, _len: usize) {}

    /// Returns the time from which the replies so far are enough, despite the deficit.
    fn get_settle_time(&self) -> Option<Instant> {
        None
    }

    fn start_request(&mut self, holder: Holder) -> Self::Request;

    /// Keeps `reply`, and fails unless it had everything that was asked for.
    async fn add_reply(&mut self, holder: Holder, reply: Self::Reply) -> Result<(), Failure>;
}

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
        collector: &mut impl Collector,
        deadline: Instant,
    ) {
        plan.round_trip += self.get_load_allowance();
        let mut hedge = Hedge::new(Instant::now(), plan, holders.len());
        if let Some((downlink, reply_len)) = self.downlink.clone().zip(measured_len) {
            hedge.follow_downlink(downlink, reply_len);
        }
        let mut run = Run { recovery: self, holders, hedge };
        let (mut requests, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let (now, deficit) = (Instant::now(), collector.get_deficit());
            let deadline = run.hedge.extend_deadline(deadline);
            let deadline = collector.get_settle_time().map_or(deadline, |time| time.min(deadline));
            if deficit == 0 || now >= deadline || run.hedge.is_exhausted(deficit) {
                return;
            }
            for candidate in run.hedge.cancel_surplus(now, deficit) {
                AbortHandle::abort(&abort_handles[&candidate]);
            }
            let batch = run.hedge.start_requests(now, deficit);
            collector.set_wave_len(run.hedge.get_wave_len());
            for &candidate in &batch {
                let request = collector.start_request(run.holders[candidate]);
                let request = request.map(move |result| (candidate, result));
                requests.push(match run.hedge.create_observer(candidate) {
                    Some(observer) => {
                        let (request, handle) = abortable(observe_progress(request, observer));
                        abort_handles.insert(candidate, handle);
                        Either::Left(request.map(Result::ok))
                    }
                    None => Either::Right(request.map(Some)),
                });
            }
            self.update_stats(|stats| stats.request_count += batch.len() as u64);
            let wake_time = run.hedge.get_wake_time(now).unwrap_or(deadline).min(deadline);
            let mut next = tokio::select! {
                biased;
                Some(outcome) = requests.next() => Some(outcome),
                // The endpoint's task transmits the batch and receives before the next decision.
                () = yield_now(), if !batch.is_empty() => None,
                () = sleep_until(wake_time) => None,
            };
            // Every reply that has arrived is counted before any request is judged overdue.
            while let Some(outcome) = next {
                if let Some((candidate, result)) = outcome {
                    let result = match result {
                        Ok(reply) => collector.add_reply(run.holders[candidate], reply).await,
                        Err(failure) => Err(failure),
                    };
                    run.record_result(candidate, result);
                }
                next = requests.next().now_or_never().flatten();
            }
        }
    }

    /// Returns the replies to `request` of up to the planned number of distinct validator indices.
    pub(crate) async fn collect<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        candidates: Candidates,
        deadline: Instant,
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
}

impl Run<'_> {
    fn record_result(&mut self, candidate: usize, result: Result<(), Failure>) {
        let (now, Holder { id: peer, is_connected, .. }) =
            (Instant::now(), self.holders[candidate]);
        if !is_connected && let Some(rtt) = self.recovery.inner.endpoint.get_peer_state(&peer).rtt {
            self.recovery.inner.state.lock().history.record_connection(rtt);
        }
        let Err(failure) = result else { return self.hedge.record_success(now, candidate) };
        match failure {
            Failure::Invalid => self.recovery.record_bad_reply(peer),
            Failure::Busy { .. } => self.recovery.inner.state.lock().history.record_busy(now, peer),
            Failure::Unanswered { .. } | Failure::Skipped | Failure::Denied => {}
        }
        self.hedge.record_failure(now, candidate, failure);
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let history = &mut self.recovery.inner.state.lock().history;
        for (candidate, delay) in self.hedge.get_delays(now) {
            history.record_delay(now, self.holders[candidate].id, delay);
        }
    }
}

struct ReplySet<T, R> {
    required_count: usize,
    request: R,
    replies: BTreeMap<ValIndex, T>,
}

impl<T, R: Fn(Holder) -> F, F: Future<Output = Result<T, Failure>>> Collector for ReplySet<T, R> {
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
