//! The one loop that asks peers until enough have answered.
//!
//! A [`Hedge`] decides whom to ask and when, and a [`Collector`] what to ask and what is enough.
//! [`Fanout`] is the collector for small queries that are asked once.
//!
//! A peer that does not answer has said nothing. A fetch therefore gives up only at its deadline, or
//! once so many peers have given a definite answer that the others cannot complete it.

mod downlink;
mod failure;
mod fanout;
mod hedge;
mod pacer;

use std::collections::BTreeMap;

use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Either, abortable},
    stream::FuturesUnordered,
};
use tokio::{
    task::yield_now,
    time::{Instant, sleep_until},
};

pub use self::{
    downlink::Downlink,
    failure::Failure,
    fanout::{Decision, Fanout},
    hedge::{BACKOFF, Hedge, Plan, Policy},
    pacer::BURST,
};

use crate::progress::observe_progress;

/// What a fetch asks each peer of type `P` for, and what it has received.
pub trait Collector<P> {
    /// What one peer sends.
    type Reply;
    /// One request to one peer.
    type Request: Future<Output = Result<Self::Reply, Failure>>;

    /// Returns the number of complete replies that are still required.
    fn get_deficit(&self) -> usize;

    /// Notes that the first `len` candidates are all going to be asked.
    fn set_wave_len(&mut self, _len: usize) {}

    /// Returns the time from which the replies so far are enough, despite the deficit.
    fn get_settle_time(&self) -> Option<Instant> {
        None
    }

    /// Returns the request to `peer`.
    fn start_request(&mut self, peer: P) -> Self::Request;

    /// Keeps `reply`, and fails unless it had everything that was asked for.
    #[allow(async_fn_in_trait, reason = "no caller is generic over a collector that must be Send")]
    async fn add_reply(&mut self, peer: P, reply: Self::Reply) -> Result<(), Failure>;
}

/// Asks `peers`, the candidates of `hedge`, until `collector` has enough, the rest cannot suffice or
/// `deadline` passes. `record_result` sees the result of each request that ends.
pub async fn gather<P: Copy>(
    hedge: &mut Hedge,
    peers: &[P],
    collector: &mut impl Collector<P>,
    deadline: Instant,
    record_result: impl Fn(P, Result<(), Failure>),
) {
    let (mut requests, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        let (now, deficit) = (Instant::now(), collector.get_deficit());
        let deadline = hedge.extend_deadline(deadline);
        let deadline = collector.get_settle_time().map_or(deadline, |time| time.min(deadline));
        if deficit == 0 || now >= deadline || hedge.is_exhausted(deficit) {
            return;
        }
        for candidate in hedge.cancel_surplus(now, deficit) {
            AbortHandle::abort(&abort_handles[&candidate]);
        }
        let batch = hedge.start_requests(now, deficit);
        collector.set_wave_len(hedge.get_wave_len());
        for &candidate in &batch {
            let request = collector.start_request(peers[candidate]);
            let request = request.map(move |result| (candidate, result));
            requests.push(match hedge.create_observer(candidate) {
                Some(observer) => {
                    let (request, handle) = abortable(observe_progress(request, observer));
                    abort_handles.insert(candidate, handle);
                    Either::Left(request.map(Result::ok))
                }
                None => Either::Right(request.map(Some)),
            });
        }
        let wake_time = hedge.get_wake_time(now).unwrap_or(deadline).min(deadline);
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
                    Ok(reply) => collector.add_reply(peers[candidate], reply).await,
                    Err(failure) => Err(failure),
                };
                record_result(peers[candidate], result);
                match result {
                    Ok(()) => hedge.record_success(Instant::now(), candidate),
                    Err(failure) => hedge.record_failure(Instant::now(), candidate, failure),
                }
            }
            next = requests.next().now_or_never().flatten();
        }
    }
}
