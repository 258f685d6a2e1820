//! The collector for small queries, which are asked once and in order.

use std::{iter::Fuse, time::Duration};

use futures::{
    FutureExt,
    future::{Map, OptionFuture},
};
use tokio::time::Instant;

use super::{Collector, Failure, Hedge, Plan, Policy, gather};

/// [`gather`] needs a deadline, but each request of a [`Fanout`] has a timeout of its own.
const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);

/// What the replies so far mean for the remaining requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// More replies are needed.
    Continue,
    /// The requests are cancelled at this time, unless another reply changes the decision.
    StopAt(Instant),
    /// The requests are cancelled.
    Stop,
}

impl Decision {
    /// Returns `Stop` if `is_enough`, and otherwise `Continue`.
    pub fn stop_if(is_enough: bool) -> Self {
        if is_enough { Self::Stop } else { Self::Continue }
    }
}

/// Requests that [`gather`] starts in order, by [`Policy::Window`].
///
/// A request is created when it starts. Most callers need a few of a thousand, each of kilobytes.
#[must_use]
pub struct Fanout<I> {
    requests: I,
    width: usize,
    widening_interval: Option<Duration>,
    max_width: usize,
    first_decision: Decision,
}

impl<F: Future, I: Iterator<Item = F>> Fanout<I> {
    /// Keeps `width` of `requests` in flight. Their `size_hint` must have an upper bound.
    pub fn new(requests: impl IntoIterator<IntoIter = I>, width: usize) -> Self {
        Self {
            requests: requests.into_iter(),
            width: width.max(1),
            widening_interval: None,
            max_width: usize::MAX,
            first_decision: Decision::Continue,
        }
    }

    /// Doubles the width at each `interval`, which must not be zero.
    pub fn widen_every(self, interval: Duration) -> Self {
        Self { widening_interval: Some(interval), ..self }
    }

    /// Ends the doubling at `max_width`. Requests that share a local queue need this, because each
    /// further one delays the others.
    pub fn limit_width(self, max_width: usize) -> Self {
        Self { max_width: max_width.max(self.width), ..self }
    }

    /// Sets the decision that holds until the first reply.
    pub fn with_first_decision(self, first_decision: Decision) -> Self {
        Self { first_decision, ..self }
    }

    /// Passes each reply to `decide`, until that stops the requests or none is left.
    pub async fn run(self, decide: impl FnMut(F::Output) -> Decision) {
        let Self { requests, width, widening_interval, max_width, first_decision } = self;
        let plan = Plan {
            policy: Policy::Window { widening_interval, max_width },
            required_count: width,
            transfer_time: Duration::ZERO,
            round_trip: Duration::ZERO,
            is_retried: false,
        };
        let max_count = requests.size_hint().1.expect("the number of requests is bounded");
        let (now, peers) = (Instant::now(), vec![(); max_count]);
        let mut hedge = Hedge::new(now, plan, peers.len());
        let mut run = Run { requests: requests.fuse(), decide, decision: first_decision };
        gather(&mut hedge, &peers, &mut run, now + MAX_DURATION, |(), _| {}).await;
    }
}

impl<F: Future> Fanout<std::vec::IntoIter<F>> {
    /// Starts all `requests` at once.
    pub fn all(requests: impl IntoIterator<Item = F>) -> Self {
        let requests = Vec::from_iter(requests);
        let width = requests.len();
        Self::new(requests, width)
    }
}

impl<F: Future<Output = Option<T>>, I: Iterator<Item = F>, T> Fanout<I> {
    /// Returns the first `count` results that are `Some`, or fewer if the requests run out.
    pub async fn collect_answers(self, count: usize) -> Vec<T> {
        let mut answers = Vec::new();
        let add_answer = |answer: Option<T>| {
            answers.extend(answer);
            Decision::stop_if(answers.len() == count)
        };
        self.with_first_decision(Decision::stop_if(count == 0)).run(add_answer).await;
        answers
    }
}

struct Run<I, D> {
    requests: Fuse<I>,
    decide: D,
    decision: Decision,
}

impl<F: Future, I: Iterator<Item = F>, D: FnMut(F::Output) -> Decision> Collector<()>
    for Run<I, D>
{
    type Reply = F::Output;
    type Request = Map<OptionFuture<F>, fn(Option<F::Output>) -> Result<F::Output, Failure>>;

    fn get_deficit(&self) -> usize {
        usize::from(self.decision != Decision::Stop)
    }

    fn get_settle_time(&self) -> Option<Instant> {
        if let Decision::StopAt(time) = self.decision { Some(time) } else { None }
    }

    fn start_request(&mut self, (): ()) -> Self::Request {
        OptionFuture::from(self.requests.next()).map(|reply| reply.ok_or(Failure::Skipped))
    }

    async fn add_reply(&mut self, (): (), reply: F::Output) -> Result<(), Failure> {
        if self.decision != Decision::Stop {
            self.decision = (self.decide)(reply);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::time::sleep;

    use super::*;

    const INTERVAL: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn silent_peers_cost_a_logarithmic_number_of_intervals() {
        let start = Instant::now();
        let requests =
            (0..1_000).map(async |peer| if peer < 100 { pending().await } else { Some(peer) });
        let answers = Fanout::new(requests, 1).widen_every(INTERVAL).collect_answers(2).await;
        assert_eq!((answers, start.elapsed()), (vec![100, 101], 7 * INTERVAL));
    }

    #[tokio::test(start_paused = true)]
    async fn widening_ends_at_the_limit() {
        let request_count = Cell::new(0);
        let requests = (0..1_000).map(async |_| {
            request_count.set(request_count.get() + 1);
            pending::<Option<()>>().await
        });
        let fanout = Fanout::new(requests, 2).widen_every(INTERVAL).limit_width(5);
        tokio::time::timeout(20 * INTERVAL, fanout.collect_answers(1)).await.unwrap_err();
        assert_eq!(request_count.get(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn failures_are_replaced_and_later_peers_are_not_asked() {
        let request_count = Cell::new(0);
        let requests = (0..1_000).map(async |peer| {
            request_count.set(request_count.get() + 1);
            (peer % 2 == 1).then_some(peer)
        });
        assert_eq!(Fanout::new(requests, 1).collect_answers(3).await, [1, 3, 5]);
        assert_eq!(request_count.get(), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_are_created_when_they_start_and_may_be_fewer_than_their_bound() {
        let created_count = Cell::new(0);
        let create_requests = || {
            (0..1_000).filter(|peer| peer % 100 == 0).map(|peer| {
                created_count.set(created_count.get() + 1);
                async move { Some(peer) }
            })
        };
        assert_eq!(Fanout::new(create_requests(), 1).collect_answers(2).await, [0, 100]);
        assert_eq!(created_count.get(), 2);
        assert_eq!(Fanout::new(create_requests(), 4).collect_answers(11).await.len(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn width_is_kept_however_late_the_replies_are() {
        let start = Instant::now();
        let requests = (0..6).map(async |peer| {
            sleep(60 * INTERVAL).await;
            Some(peer)
        });
        assert_eq!(Fanout::new(requests, 2).collect_answers(7).await.len(), 6);
        assert_eq!(start.elapsed(), 180 * INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn each_reply_replaces_the_stop_time() {
        let (start, mut reply_count) = (Instant::now(), 0);
        let decide = || Decision::StopAt(Instant::now() + 2 * INTERVAL);
        let fanout = Fanout::all([1, 2, 3, 10].map(|count| sleep(count * INTERVAL)));
        let count_reply = |()| {
            reply_count += 1;
            decide()
        };
        fanout.with_first_decision(decide()).run(count_reply).await;
        assert_eq!((reply_count, start.elapsed()), (3, 5 * INTERVAL));
    }
}
