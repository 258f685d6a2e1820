//! Runs the requests that a [`Hedge`] decides on.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use coreguard_protocol::{Reason, ValIndex, codec::DecodeError};
use coreguard_request::CallError;
use futures::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use tokio::{
    task::yield_now,
    time::{Instant, sleep_until},
};

use crate::{
    Recovery,
    download::Shape,
    hedge::{Hedge, Plan, Policy},
    peers::Holder,
};

/// Five attempts span 1.5 s, in which a package guaranteed moments ago reaches its assurers.
const MAX_ASSURER_ATTEMPT_COUNT: u32 = 5;
/// Shards cost hundreds of requests, so one scheduling delay must not start them.
const MIN_FALLBACK_DELAY: Duration = Duration::from_millis(200);

/// Guarantors that deliver slower than the link rate divided by this are raced with shards.
pub(crate) const MAX_GUARANTOR_SLOWDOWN: u32 = 3;

/// Why a request gave no usable reply.
#[derive(Debug)]
pub(crate) enum Failure {
    /// The peer refused or could not be reached. It may be asked again after `retry_delay`.
    Unanswered { retry_delay: Duration },
    /// The peer refused because it is overloaded.
    Busy { retry_delay: Duration },
    /// The peer sent something that no honest validator sends.
    Invalid,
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
                    _ => Self::Unanswered { retry_delay },
                }
            }
            _ => Self::Unanswered { retry_delay: Duration::ZERO },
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

    fn start_request(&self, holder: Holder) -> Self::Request;

    /// Keeps `reply`, and returns whether it had everything that was asked for.
    fn add_reply(&mut self, holder: Holder, reply: Self::Reply) -> bool;
}

/// Ranked peers, and the plan for asking them.
pub(crate) struct Candidates {
    holders: Vec<Holder>,
    plan: Plan,
    reply_len: usize,
}

impl Candidates {
    /// Returns how long these candidates may deliver nothing before shards are fetched too.
    pub fn get_fallback_delay(&self) -> Duration {
        MIN_FALLBACK_DELAY + self.plan.round_trip * 5
    }
}

impl Recovery {
    /// Plans to get `required_count` replies of `reply_len` bytes each from `holders`.
    pub(crate) fn plan_assurer_requests(
        &self,
        holders: Vec<Holder>,
        required_count: usize,
        reply_len: usize,
    ) -> Candidates {
        let mut candidates = self.plan(holders, Policy::Adaptive, required_count, reply_len);
        candidates.plan.max_attempt_count = MAX_ASSURER_ATTEMPT_COUNT;
        candidates
    }

    /// Plans to get one reply from `holders`, while `transfer_len` bytes arrive in all.
    pub(crate) fn plan_single_request(
        &self,
        holders: Vec<Holder>,
        transfer_len: usize,
    ) -> Candidates {
        self.plan(holders, Policy::Staggered, 1, transfer_len)
    }

    fn plan(
        &self,
        holders: Vec<Holder>,
        policy: Policy,
        required_count: usize,
        reply_len: usize,
    ) -> Candidates {
        // The median ignores the estimates that one pause has inflated.
        let mut round_trips: Vec<_> =
            holders.iter().take(2 * required_count - 1).map(|holder| holder.round_trip).collect();
        round_trips.sort_unstable();
        let plan = Plan {
            policy: if self.inner.config.is_hedging_enabled { policy } else { Policy::Exact },
            required_count,
            transfer_time: self.get_transfer_time(reply_len),
            round_trip: round_trips.get(round_trips.len() / 2).copied().unwrap_or_default(),
            max_attempt_count: 1,
        };
        Candidates { holders, plan, reply_len }
    }

    /// Asks `candidates` until `collector` has no deficit, nobody is left or `deadline` passes.
    pub(crate) async fn gather(
        &self,
        Candidates { holders, plan, reply_len }: Candidates,
        collector: &mut impl Collector,
        deadline: Instant,
    ) {
        let shape = Shape {
            candidate_count: holders.len(),
            required_count: plan.required_count,
            reply_len,
            round_trip: plan.round_trip,
            max_attempt_count: plan.max_attempt_count,
        };
        if let Some(link_len) = self.downloaded_len.as_ref().filter(|_| shape.is_large()) {
            return self.download(&holders, shape, link_len, collector, deadline).await;
        }
        let hedge = Hedge::new(Instant::now(), plan, holders.len());
        let mut run = Run { recovery: self, holders, hedge };
        let mut requests = FuturesUnordered::new();
        loop {
            let (now, deficit) = (Instant::now(), collector.get_deficit());
            if deficit == 0 || now >= deadline || run.hedge.is_exhausted() {
                return;
            }
            let batch = run.hedge.start_requests(now, deficit);
            for &candidate in &batch {
                let request = collector.start_request(run.holders[candidate]);
                requests.push(request.map(move |result| (candidate, result)));
            }
            self.update_stats(|stats| stats.request_count += batch.len() as u64);
            let wake_time = run.hedge.get_wake_time(now).unwrap_or(deadline).min(deadline);
            let mut next = tokio::select! {
                biased;
                Some(result) = requests.next() => Some(result),
                // The endpoint's task transmits the batch and receives before the next decision.
                () = yield_now(), if !batch.is_empty() => None,
                () = sleep_until(wake_time) => None,
            };
            // Every reply that has arrived is counted before any request is judged overdue.
            while let Some((candidate, result)) = next {
                run.record_result(collector, candidate, result);
                next = requests.next().now_or_never().flatten();
            }
        }
    }

    /// Passes a reply to `collector`, or notes a failure in the history of `holder`.
    pub(crate) fn add_result<C: Collector>(
        &self,
        collector: &mut C,
        holder: Holder,
        result: Result<C::Reply, Failure>,
    ) -> Result<(), Failure> {
        match result {
            Err(Failure::Invalid) => self.record_bad_reply(holder.id),
            Err(Failure::Busy { .. }) => {
                self.inner.state.lock().history.record_busy(Instant::now(), holder.id)
            }
            _ => {}
        }
        let is_complete = collector.add_reply(holder, result?);
        is_complete.then_some(()).ok_or(Failure::Unanswered { retry_delay: Duration::ZERO })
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

/// Returns the result of `primary` if it has one. Starts `fallback` when `primary` has failed or
/// `soft_timeout` ends, and then returns the first success, or else the fallback's error.
pub async fn race_with_fallback<T, E>(
    primary: impl Future<Output = Option<T>>,
    soft_timeout: impl Future<Output = ()>,
    fallback: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let mut primary = pin!(primary);
    tokio::select! {
        biased;
        result = &mut primary => return match result {
            Some(value) => Ok(value),
            None => fallback.await,
        },
        () = soft_timeout => {}
    }
    match select(primary, pin!(fallback)).await {
        Either::Left((Some(value), _)) | Either::Right((Ok(value), _)) => Ok(value),
        Either::Left((None, fallback)) => fallback.await,
        Either::Right((Err(error), primary)) => primary.await.ok_or(error),
    }
}

/// One call of [`Recovery::gather`]. However that ends, the peers' delays enter the history.
struct Run<'a> {
    recovery: &'a Recovery,
    holders: Vec<Holder>,
    hedge: Hedge,
}

impl Run<'_> {
    fn record_result<C: Collector>(
        &mut self,
        collector: &mut C,
        candidate: usize,
        result: Result<C::Reply, Failure>,
    ) {
        let (now, holder) = (Instant::now(), self.holders[candidate]);
        let retry_delay = match self.recovery.add_result(collector, holder, result) {
            Ok(()) => return self.hedge.record_success(now, candidate),
            Err(Failure::Unanswered { retry_delay } | Failure::Busy { retry_delay }) => {
                Some(retry_delay)
            }
            Err(Failure::Invalid) => None,
        };
        self.hedge.record_failure(now, candidate, retry_delay);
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

    fn start_request(&self, holder: Holder) -> F {
        (self.request)(holder)
    }

    fn add_reply(&mut self, holder: Holder, reply: T) -> bool {
        self.replies.insert(holder.validator, reply);
        true
    }
}
