//! Asks peers until enough have answered.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, Stream, StreamExt, stream::FuturesUnordered};
use tokio::time::{Sleep, sleep};

/// Starts requests in order, a limited number at a time, and yields their results as they arrive.
/// The caller stops polling once it has enough, and dropping the stream cancels the rest.
#[must_use]
pub struct Fanout<F> {
    requests: std::vec::IntoIter<F>,
    running: FuturesUnordered<F>,
    width: usize,
    widening_interval: Option<Duration>,
    widening_timer: Option<Pin<Box<Sleep>>>,
}

// A request is pinned only once it is in `running`.
impl<F> Unpin for Fanout<F> {}

impl<F: Future> Fanout<F> {
    /// Keeps `width` of `requests` in flight.
    pub fn new(requests: impl IntoIterator<Item = F>, width: usize) -> Self {
        Self {
            requests: Vec::from_iter(requests).into_iter(),
            running: FuturesUnordered::new(),
            width: width.max(1),
            widening_interval: None,
            widening_timer: None,
        }
    }

    /// Starts all `requests` at once.
    pub fn all(requests: impl IntoIterator<Item = F>) -> Self {
        Self::new(requests, usize::MAX)
    }

    /// Doubles the width at each `interval`, so that any number of peers that are silent, or fail
    /// slowly, costs a logarithmic number of intervals.
    pub fn widen_every(self, interval: Duration) -> Self {
        Self { widening_interval: Some(interval), ..self }
    }
}

impl<F: Future<Output = Option<T>>, T> Fanout<F> {
    /// Returns the first `count` results that are `Some`, or fewer if the requests run out.
    pub async fn collect_answers(mut self, count: usize) -> Vec<T> {
        let mut answers = Vec::new();
        while answers.len() < count
            && let Some(answer) = self.next().await
        {
            answers.extend(answer);
        }
        answers
    }
}

impl<F: Future> Stream for Fanout<F> {
    type Item = F::Output;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<F::Output>> {
        let this = self.get_mut();
        loop {
            let free_count = this.width - this.running.len();
            this.running.extend(this.requests.by_ref().take(free_count));
            if let Poll::Ready(result) = this.running.poll_next_unpin(context) {
                return Poll::Ready(result);
            }
            let is_full = this.running.len() == this.width;
            let Some(interval) = this.widening_interval.filter(|_| is_full) else {
                return Poll::Pending;
            };
            let timer = this.widening_timer.get_or_insert_with(|| Box::pin(sleep(interval)));
            ready!(timer.poll_unpin(context));
            (this.width, this.widening_timer) = (this.width.saturating_mul(2), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::time::Instant;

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
    async fn failures_are_replaced_and_later_peers_are_not_asked() {
        let request_count = Cell::new(0);
        let requests = (0..1_000).map(async |peer| {
            request_count.set(request_count.get() + 1);
            (peer % 2 == 1).then_some(peer)
        });
        assert_eq!(Fanout::new(requests, 1).collect_answers(3).await, [1, 3, 5]);
        assert_eq!(request_count.get(), 6);
    }
}
