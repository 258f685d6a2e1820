//! A client's large reads, over a link whose rate is not known.
//!
//! Hedging by elapsed time suits a guarantor, which knows its link and spends bytes to save
//! milliseconds. On a slow link it multiplies the transfer. See `journal/slow-and-crowded-reads.md`.

mod plan;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_request::observe_progress;
use futures::{FutureExt, StreamExt, future::abortable, stream::FuturesUnordered};
use rand::Rng;
use tokio::time::{Instant, sleep_until};

use self::plan::Plan;
pub(crate) use self::plan::Shape;
use crate::{Error, FetchOptions, Recovery, Source, gather::Collector, peers::Holder};

/// A download outlasts its fetch's timeout until it has received nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Below these lengths, of all replies and of each, duplicates cost less than waiting for a sample.
const MIN_TOTAL_LEN: usize = 32 << 10;
const MIN_REPLY_LEN: usize = 512;
/// From this length per shard on, the bytes outweigh the handshakes with R validators.
const MIN_PREFERRED_SHARD_LEN: usize = 16 << 10;

impl Shape {
    pub fn is_large(self) -> bool {
        self.reply_len >= MIN_REPLY_LEN && self.reply_len * self.required_count >= MIN_TOTAL_LEN
    }
}

impl Recovery {
    /// Makes large fetches follow the bytes that arrive, instead of `link_mbit`.
    pub fn with_measured_downlink(self) -> Self {
        Self { downloaded_len: Some(Arc::default()), ..self }
    }

    /// Runs a client's `fetch` of `data_len` bytes, and tells busy validators from absent data.
    ///
    /// A large read tries shards first. They are as many bytes as a guarantor's copy, but come from R
    /// validators, so a low total rate is the link's and needs no second source to find out.
    pub async fn run_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        data_len: usize,
        options: FetchOptions,
        fetch: impl Fn(FetchOptions) -> F,
    ) -> Result<T, Error> {
        let is_large = data_len / self.parameters().recovery_threshold() >= MIN_PREFERRED_SHARD_LEN;
        let source = if is_large { Source::Shards } else { options.source };
        let fetch = |source| {
            fetch(FetchOptions { source, ..options })
                .map(|result| result.map_err(|error| self.explain(error)))
        };
        match fetch(source).await {
            Err(
                Error::Unavailable { .. }
                | Error::RootUnavailable(_)
                | Error::InvalidEncoding { .. },
            ) if source != options.source => fetch(options.source).await,
            result => result,
        }
    }

    fn explain(&self, error: Error) -> Error {
        let busy_count = self.inner.state.lock().history.count_busy(Instant::now());
        match error {
            Error::Unavailable { package, actual, required } if actual + busy_count >= required => {
                Error::Busy { package, busy_count }
            }
            error => error,
        }
    }

    /// As [`Self::gather`]. `link_len` counts the bytes of all downloads.
    pub(crate) async fn download(
        &self,
        holders: &[Holder],
        shape: Shape,
        link_len: &Arc<AtomicUsize>,
        collector: &mut impl Collector,
        mut deadline: Instant,
    ) {
        let seed = self.inner.state.lock().rng.random();
        let mut plan = Plan::new(Instant::now(), shape, link_len.load(Relaxed), seed);
        let (mut requests, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
        let received_lens: Arc<[_]> = holders.iter().map(|_| AtomicUsize::new(0)).collect();
        loop {
            let (now, deficit) = (Instant::now(), collector.get_deficit());
            let get_received_len = |candidate: usize| received_lens[candidate].load(Relaxed);
            if plan.sample_rates(now, link_len.load(Relaxed), get_received_len)
                || abort_handles.is_empty()
            {
                deadline = deadline.max(now + STALL_TIMEOUT);
            }
            if deficit == 0 || now >= deadline {
                return;
            }
            for candidate in plan.start_transfers(now, deficit) {
                received_lens[candidate].store(0, Relaxed);
                let (received_lens, link_len) = (received_lens.clone(), link_len.clone());
                let request =
                    observe_progress(collector.start_request(holders[candidate]), move |len| {
                        received_lens[candidate].fetch_add(len, Relaxed);
                        link_len.fetch_add(len, Relaxed);
                    });
                let (request, handle) = abortable(request.map(move |result| (candidate, result)));
                requests.push(request);
                abort_handles.insert(candidate, handle);
                self.update_stats(|stats| stats.request_count += 1);
            }
            for candidate in plan.cancel_surplus(now, deficit) {
                abort_handles[&candidate].abort();
            }
            let Some(wake_time) = plan.get_wake_time(now) else { return };
            let outcome = tokio::select! {
                biased;
                Some(outcome) = requests.next() => outcome,
                () = sleep_until(wake_time) => continue,
            };
            let Ok((candidate, result)) = outcome else { continue };
            let (now, holder) = (Instant::now(), holders[candidate]);
            match self.add_result(collector, holder, result) {
                Ok(()) => {
                    plan.record_success(now, candidate);
                    deadline = deadline.max(now + STALL_TIMEOUT);
                }
                Err(failure) => plan.record_failure(now, candidate, &failure),
            }
        }
    }
}
