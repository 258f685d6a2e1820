//! Requests that every peer can answer alike, of which the caller needs many or all.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{Epoch, PeerDetails, ValIndex, VerifiedGuarantee};
use coreguard_request::gather::{Collector, Failure, Policy};
use futures::FutureExt;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::{Recovery, peers::Holder, recovery::MAX_TIMEOUT};

/// The validators that a client dials before a read, besides the package's guarantors.
pub(crate) const DIALED_SAMPLE_SIZE: usize = 12;
/// A read starts after this time even if more than a third of them have not answered.
const DIAL_TIMEOUT: Duration = Duration::from_millis(500);

impl Recovery {
    /// Asks `peers` in random order until `answer_count` have answered, or each has failed once.
    /// Returns the answers. `request` must have a timeout.
    pub async fn ask_sample<T, F: Future<Output = Option<T>>>(
        &self,
        peers: Vec<PeerDetails>,
        answer_count: usize,
        request: impl Fn(PeerDetails) -> F,
    ) -> Vec<T> {
        let mut holders = self.rank_peers((0..).zip(peers));
        holders.shuffle(&mut self.inner.state.lock().rng);
        let mut candidates = self.plan(holders, Policy::Staggered, answer_count, 0);
        candidates.plan.is_retried = false;
        let ask = |holder: Holder| {
            request(holder.to_peer()).map(|answer| answer.ok_or(Failure::UNANSWERED))
        };
        self.collect(candidates, Instant::now() + MAX_TIMEOUT, ask).await.into_values().collect()
    }

    /// Runs `request` for every validator of `epoch`, and returns the results that have arrived, by
    /// index. Once two thirds have succeeded, the rest get twice as long again plus `min_wait`.
    pub async fn query_all_validators<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        epoch: &Epoch,
        min_wait: Duration,
        deadline: Instant,
        request: impl Fn(ValIndex, PeerDetails) -> F,
    ) -> Vec<Option<Result<T, E>>> {
        let validator_count = self.parameters().validator_count;
        let results = parking_lot::Mutex::new(Vec::from_iter((0..validator_count).map(|_| None)));
        let ask = |holder: Holder| {
            let results = &results;
            request(holder.validator, holder.to_peer()).map(move |result| {
                let outcome = if result.is_ok() { Ok(()) } else { Err(Failure::UNANSWERED) };
                results.lock()[usize::from(holder.validator)] = Some(result);
                outcome
            })
        };
        let get_wait = |answer_count: usize, elapsed: Duration| {
            (3 * answer_count >= 2 * usize::from(validator_count)).then(|| 2 * elapsed + min_wait)
        };
        let holders = self.rank_validators(epoch, 0..validator_count);
        self.collect_responses(holders, false, deadline, get_wait, ask).await;
        results.into_inner()
    }

    /// Dials the guarantors of `guarantee` and a sample of the validators, until two thirds are
    /// connected. A client's first fetch then knows whom to ask, and when an answer is overdue.
    pub async fn connect_to_holders(&self, guarantee: &VerifiedGuarantee) {
        let Ok(epoch) = self.get_latest_epoch() else { return };
        let mut holders = self.rank_validators(&epoch, 0..self.parameters().validator_count);
        holders.truncate(DIALED_SAMPLE_SIZE);
        let min_count = (2 * holders.len()).div_ceil(3);
        if holders[..min_count].iter().all(|holder| holder.is_connected) {
            return;
        }
        holders.splice(0..0, self.rank_guarantors(guarantee));
        let get_wait = |answer_count, _| (answer_count >= min_count).then_some(Duration::ZERO);
        let connect = |holder: Holder| async move {
            Ok(self.inner.endpoint.connect(&holder.to_peer()).await?)
        };
        self.collect_responses(holders, false, Instant::now() + DIAL_TIMEOUT, get_wait, connect)
            .await;
    }

    /// Returns the replies of all `holders` to `request`. `get_wait` says how much longer to wait,
    /// given the number of indices that have answered and the time so far.
    pub(crate) async fn collect_responses<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        holders: Vec<Holder>,
        is_retried: bool,
        deadline: Instant,
        get_wait: impl Fn(usize, Duration) -> Option<Duration>,
        request: impl Fn(Holder) -> F,
    ) -> Vec<(ValIndex, T)> {
        let mut collector = ResponseCollector {
            holder_count: holders.len(),
            started_at: Instant::now(),
            settle_time: None,
            responders: BTreeSet::new(),
            replies: Vec::new(),
            get_wait,
            request,
        };
        let mut candidates = self.plan(holders, Policy::Staggered, collector.holder_count, 0);
        candidates.plan.is_retried = is_retried;
        self.gather(candidates, &mut collector, deadline).await;
        collector.replies
    }
}

struct ResponseCollector<T, W, R> {
    holder_count: usize,
    started_at: Instant,
    settle_time: Option<Instant>,
    responders: BTreeSet<ValIndex>,
    replies: Vec<(ValIndex, T)>,
    get_wait: W,
    request: R,
}

impl<T, W, R, F> Collector<Holder> for ResponseCollector<T, W, R>
where
    W: Fn(usize, Duration) -> Option<Duration>,
    R: Fn(Holder) -> F,
    F: Future<Output = Result<T, Failure>>,
{
    type Reply = T;
    type Request = F;

    fn get_deficit(&self) -> usize {
        self.holder_count - self.replies.len()
    }

    fn get_settle_time(&self) -> Option<Instant> {
        self.settle_time
    }

    fn start_request(&mut self, holder: Holder) -> F {
        (self.request)(holder)
    }

    async fn add_reply(&mut self, holder: Holder, reply: T) -> Result<(), Failure> {
        self.responders.insert(holder.validator);
        self.replies.push((holder.validator, reply));
        let now = Instant::now();
        let wait = (self.get_wait)(self.responders.len(), now - self.started_at);
        self.settle_time = self.settle_time.into_iter().chain(wait.map(|wait| now + wait)).min();
        Ok(())
    }
}
