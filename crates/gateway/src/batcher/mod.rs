//! Joins waiting puts into packages, at the rate that the cores admit.
//!
//! A package's inputs are concatenated, so each commitment has its own offset.
//!
//! Puts that wait share a package of up to 4 MiB, and a longer input has its own. The gateway
//! starts packages a little below the rate that its cores admit, and at most ten small ones per
//! second. Each goes to the authorized core of `--core` with the fewest in progress, and the others
//! are its fallback cores. Puts wait in order while the uplink is full or a core refuses a package
//! for lack of capacity. A package that has started gets the whole timeout, so it may continue
//! after its puts' 503, and is anchored again whenever its signing window ends.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::EventHandler;
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::Shared};
use hyper::StatusCode;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use super::{
    Failure, Permit, Publisher, Readiness, commitment::CertifiedCommitment, queue::PutQueue,
};

/// A request outlasts its timeout by this much, so that a put that started at once reports its cause.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
/// A longer package would fail all of its puts on an uplink that could carry each alone. Two of these
/// in a slot of 6 s still carry 1,000 puts of 1 KB per second.
const MAX_SHARED_LEN: usize = 4 << 20;
/// Each package costs every validator a write, so one that is shorter than this delays the next by
/// at least `SMALL_PACKAGE_INTERVAL`, however many cores there are.
const SMALL_PACKAGE_LEN: usize = 1 << 20;
const SMALL_PACKAGE_INTERVAL: Duration = Duration::from_millis(100);

type PutResult = Result<CertifiedCommitment, Failure>;
/// The results of waiting, running and recently certified puts, by the hashes of their inputs.
type Results = Mutex<HashMap<blake3::Hash, Shared<oneshot::Receiver<PutResult>>>>;

pub struct Batcher {
    pub publisher: Arc<Publisher>,
    readiness: Arc<Readiness>,
    results: Arc<Results>,
    sender: mpsc::UnboundedSender<Put>,
}

/// The permits bound the number of these.
struct Put {
    input: Bytes,
    hash: blake3::Hash,
    arrival_time: Instant,
    sender: oneshot::Sender<PutResult>,
    _permit: Permit,
}

impl Put {
    /// A retry then starts another put.
    fn send_failure(self, results: &Results, failure: Failure) {
        results.lock().remove(&self.hash);
        _ = self.sender.send(Err(failure));
    }
}

impl Batcher {
    /// Starts a task, which ends with the batcher.
    pub fn start(publisher: Arc<Publisher>, readiness: Arc<Readiness>) -> Self {
        let (results, (sender, receiver)) = (Arc::<Results>::default(), mpsc::unbounded_channel());
        tokio::spawn(start_batches(publisher.clone(), results.clone(), receiver));
        Self { publisher, readiness, results, sender }
    }

    /// Returns the commitment of `input` once the ledger has certified its package.
    ///
    /// The put holds `permit` and outlives this call, so that a retry after a client's timeout or an
    /// outage joins it instead of starting over.
    pub async fn publish_input(&self, input: Bytes, permit: Permit) -> PutResult {
        let (hash, input) = run_blocking(Pool::Short, || (blake3::hash(&input), input)).await;
        let start_put = || {
            let (sender, receiver) = oneshot::channel();
            _ = self.sender.send(Put {
                input,
                hash,
                arrival_time: Instant::now(),
                sender,
                _permit: permit,
            });
            receiver.shared()
        };
        let result = self.results.lock().entry(hash).or_insert_with(start_put).clone();
        let timeout = self.publisher.get_put_timeout();
        tokio::select! {
            biased;
            result = result => result.unwrap_or_else(|_| {
                self.results.lock().remove(&hash);
                Err(Failure::new(StatusCode::INTERNAL_SERVER_ERROR, "the put's task has failed"))
            }),
            failure = self.readiness.wait_for_outage() => Err(failure),
            () = sleep(timeout + TIMEOUT_MARGIN) => Err(describe_timeout(timeout)),
        }
    }
}

fn describe_timeout(timeout: Duration) -> Failure {
    Failure::from_outage(format_args!(
        "no certification within {timeout:?}, because the put waited for this gateway's uplink, its \
         cores' admission rate or the ledger"
    ))
}

/// Starts puts in order of arrival. A package takes all that wait at the moment when it may start.
async fn start_batches(
    publisher: Arc<Publisher>,
    results: Arc<Results>,
    mut receiver: mpsc::UnboundedReceiver<Put>,
) -> Option<()> {
    let (mut queue, mut start_time, mut next_put) = (PutQueue::default(), Instant::now(), None);
    loop {
        let first = match next_put.take() {
            Some(put) => put,
            None => receiver.recv().await?,
        };
        sleep_until(start_time).await;
        queue.wait_for_capacity(first.input.len()).await;
        if first.arrival_time.elapsed() > publisher.timeout {
            first.send_failure(&results, describe_timeout(publisher.timeout));
            continue;
        }
        let limits = publisher.get_limits();
        let (mut len, mut puts) = (first.input.len(), vec![first]);
        while let Ok(put) = receiver.try_recv() {
            if len + put.input.len() > MAX_SHARED_LEN.min(limits.max_input_len) {
                next_put = Some(put);
                break;
            }
            len += put.input.len();
            puts.push(put);
        }
        let is_small = len < SMALL_PACKAGE_LEN && next_put.is_none();
        start_time = Instant::now() + limits.interval.max(SMALL_PACKAGE_INTERVAL * is_small.into());
        tokio::spawn(publish_batch(
            publisher.clone(),
            results.clone(),
            puts,
            queue.start_upload(len),
        ));
    }
}

async fn publish_batch(
    publisher: Arc<Publisher>,
    results: Arc<Results>,
    puts: Vec<Put>,
    update_queue: EventHandler,
) {
    let file = match &puts[..] {
        [put] => put.input.clone(),
        _ => Vec::from_iter(puts.iter().map(|put| &put.input[..])).concat().into(),
    };
    let package = match publisher.publish_file(file, update_queue).await {
        Ok(package) => package,
        Err(mut failure) => {
            // The quota has just fallen, and each input alone may fit.
            if failure.status == StatusCode::PAYLOAD_TOO_LARGE && puts.len() > 1 {
                failure =
                    Failure::from_outage("the put's shared package exceeds the rollup's quota");
            }
            return puts.into_iter().for_each(|put| put.send_failure(&results, failure.clone()));
        }
    };
    let (mut hashes, mut offset) = (Vec::new(), 0);
    for put in puts {
        let input_len = put.input.len() as u32;
        _ = put.sender.send(Ok(CertifiedCommitment { offset, input_len, ..package.commitment }));
        hashes.push(put.hash);
        offset += input_len;
    }
    // Retention starts after the signing window, so until then a repeated put is owed no more.
    publisher.wait_for_window_end(package.window).await;
    let mut results = results.lock();
    hashes.iter().for_each(|hash| _ = results.remove(hash));
}

#[cfg(test)]
mod tests;
