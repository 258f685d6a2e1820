//! Fetches the imports of a package together with the co-guarantors.
//!
//! The imports are cut into one *stripe* per importer. Each importer fetches its own stripe from the
//! exporters or the assurers, and copies the others from its co-guarantors (CE 246). So the network
//! serves each segment once, every downlink carries it once, and no guarantor waits for a whole
//! fetch before its copy starts. A stripe whose importer fails or falls behind is fetched as well.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ImportBuffer, ProvenSegment, Reason, Refusal, SEGMENT_LEN, SegmentId, ValIndex,
    messages::MAX_COPIED_IMPORTS,
};
use coreguard_recovery::{FetchOptions, Source, race_with_fallback};
use coreguard_request::{methods::CopyImports, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::{
    sync::{Mutex, watch},
    task::yield_now,
    time::{Instant, sleep, sleep_until},
};

use super::resolution::ResolvedImports;
use crate::{
    ImportPath, Milestone,
    guarantor::{Guarantor, handle::Job},
    request::RequestError,
    timing::{MIN_STRIPE_TIMEOUT, STRIPE_QUEUE_TIME},
};

/// Fills one `ImportBuffer`.
pub struct StripedFetch {
    guarantor: Arc<Guarantor>,
    job: Arc<Job>,
    resolved: ResolvedImports,
    buffer: watch::Sender<ImportBuffer>,
    start: Instant,
    /// The time from `start` until the first segment came from the network.
    first_delay: OnceLock<Duration>,
    /// Each download fills the downlink, and two would overflow its queue.
    download_lock: Mutex<()>,
}

/// The segments of one importer that the local cache lacks.
struct Stripe {
    importer: ValIndex,
    ids: Vec<SegmentId>,
}

impl StripedFetch {
    pub fn new(
        guarantor: Arc<Guarantor>,
        job: Arc<Job>,
        resolved: ResolvedImports,
        buffer: watch::Sender<ImportBuffer>,
    ) -> Self {
        Self {
            guarantor,
            job,
            resolved,
            buffer,
            start: Instant::now(),
            first_delay: OnceLock::new(),
            download_lock: Mutex::default(),
        }
    }

    pub async fn run(self, importers: Vec<ValIndex>) -> Result<(), Reason> {
        let ids = self.buffer.borrow().list_ids();
        let mut cached_roots = BTreeSet::new();
        for ids in ids.chunk_by(|left, right| left.0 == right.0) {
            cached_roots.extend(self.find_cached(&ids[..1]).iter().map(|segment| segment.id().0));
        }
        let stripe_len = ids.len().div_ceil(importers.len()).max(1);
        let (mut stripes, mut cached_ids) = (Vec::new(), Vec::new());
        for (importer, ids) in importers.into_iter().zip(ids.chunks(stripe_len)) {
            let (cached, ids): (Vec<_>, _) =
                ids.iter().partition(|(root, _)| cached_roots.contains(root));
            stripes.push(Stripe { importer, ids });
            // The co-guarantors may be waiting for the own stripe.
            let index = if importer == self.job.term.own_index { 0 } else { cached_ids.len() };
            cached_ids.splice(index..index, cached);
        }
        let transfers =
            try_join_all(stripes.iter().map(|stripe| self.obtain_stripe(stripe, &stripes)));
        tokio::try_join!(biased; transfers, self.copy_cached(&cached_ids))?;
        self.job.record(Milestone::Imported);
        Ok(())
    }

    /// Yields between chunks, so that the requests for the other segments leave first.
    async fn copy_cached(&self, ids: &[SegmentId]) -> Result<(), Reason> {
        for (index, ids) in ids.chunks(MAX_COPIED_IMPORTS).enumerate() {
            if index > 0 {
                yield_now().await;
            }
            self.insert(&self.find_cached(ids));
        }
        // The cache may have evicted some meanwhile.
        self.download(ids).await
    }

    fn find_cached(&self, ids: &[SegmentId]) -> Vec<ProvenSegment> {
        self.guarantor
            .recovery
            .find_cached_segments(&self.resolved.select(ids), self.get_options().source)
    }

    async fn obtain_stripe(&self, stripe: &Stripe, stripes: &[Stripe]) -> Result<(), Reason> {
        if stripe.importer == self.job.term.own_index {
            return self.download(&stripe.ids).await;
        }
        let takeover = async {
            tracing::debug!(stripe.importer, "fetching the stripe of another importer");
            self.download(&stripe.ids).await
        };
        let copy = self.copy_stripe(stripe).map(Result::ok);
        race_with_fallback(copy, self.wait_until_late(stripe, stripes), takeover).await
    }

    /// Fetches those of `ids` that are missing from the exporters or the assurers.
    async fn download(&self, ids: &[SegmentId]) -> Result<(), Reason> {
        let _guard = self.download_lock.lock().await;
        let (selections, sink) =
            (self.resolved.select(&self.list_missing(ids)), |batch: &[_]| {
                self.insert_received(batch)
            });
        let download =
            self.guarantor.recovery.stream_segments(&selections, self.get_options(), &sink);
        download.await.map_err(|error| {
            tracing::warn!(%error, "cannot fetch a package's imports");
            Refusal::from(error).reason
        })
    }

    /// Keeps enough requests open to fill half of the downlink. The importer answers each when it
    /// has the segments.
    async fn copy_stripe(&self, stripe: &Stripe) -> Result<(), RequestError> {
        let window =
            STRIPE_QUEUE_TIME + self.guarantor.get_round_trip(&self.job, stripe.importer) / 2;
        let request_count = window.div_duration_f64(self.get_transfer_time(MAX_COPIED_IMPORTS));
        (stream::iter(stripe.ids.chunks(MAX_COPIED_IMPORTS).map(<[_]>::to_vec).collect::<Vec<_>>())
            .map(Ok))
        .try_for_each_concurrent((request_count as usize).max(2), |ids| {
            self.copy_segments(stripe.importer, ids)
        })
        .await
    }

    async fn copy_segments(
        &self,
        importer: ValIndex,
        ids: Vec<SegmentId>,
    ) -> Result<(), RequestError> {
        let (endpoint, peer) = (&self.guarantor.endpoint, self.job.term.get_peer(importer));
        let request = (self.job.package.hash(), ids.clone());
        let replies =
            start_call::<CopyImports>(endpoint, &peer, TrafficClass::Critical, &request).await?;
        let reply = replies.receive_last(ids.len() * SEGMENT_LEN).await?;
        let segments = run_blocking(Pool::Short, move || ProvenSegment::verify_reply(&ids, reply));
        self.insert_received(&segments.await.ok_or(Reason::BadImportProof)?);
        Ok(())
    }

    /// Returns when `stripe` is late, by the measure of the other `stripes`: what delays them all,
    /// such as a fetch from assurers or a slow downlink, is no reason to fetch one twice.
    async fn wait_until_late(&self, stripe: &Stripe, stripes: &[Stripe]) {
        let others = || stripes.iter().filter(|other| other.importer != stripe.importer);
        let (len, own_index) = (stripe.ids.len(), self.job.term.own_index);
        let transfer_time = self.get_transfer_time(len);
        let round_trip = self.guarantor.get_round_trip(&self.job, stripe.importer);
        // A short stripe is sooner fetched again than copied from a distant importer.
        let hop_time = (2 * round_trip).min(4 * transfer_time);
        sleep_until(self.start + MIN_STRIPE_TIMEOUT.max(transfer_time * 3 / 2) + hop_time).await;
        // Both co-guarantors may be late.
        let own_timeout = async {
            self.wait_for_stripes(others().filter(|own| own.importer == own_index), 0).await;
            sleep(self.start.elapsed()).await;
        };
        tokio::select! {
            biased;
            () = self.wait_for_stripes(others(), len / 2) => {}
            () = own_timeout => {}
        }
        // Live importers differ mostly in the time to their first segment, not in their rate.
        let first_delay = self.first_delay.get().copied().unwrap_or_default();
        let importer = self.job.term.get_peer(stripe.importer).id;
        if self.guarantor.endpoint.get_peer_state(&importer).answered_at > Some(self.start) {
            sleep(2 * first_delay).await;
        }
        let mut missing_count = self.list_missing(&stripe.ids).len();
        if missing_count >= len * 3 / 4 {
            return;
        }
        // A copy that has begun is kept while it would end within two more such intervals.
        loop {
            sleep(first_delay.max(STRIPE_QUEUE_TIME + transfer_time / 2)).await;
            let previous_count =
                std::mem::replace(&mut missing_count, self.list_missing(&stripe.ids).len());
            if missing_count > 2 * (previous_count - missing_count) {
                return;
            }
        }
    }

    /// Waits until at most `max_missing_count` segments of `stripes` are missing.
    async fn wait_for_stripes(
        &self,
        stripes: impl Iterator<Item = &Stripe>,
        max_missing_count: usize,
    ) {
        let mut missing: Vec<_> =
            stripes.flat_map(|stripe| stripe.ids.chunks(MAX_COPIED_IMPORTS)).collect();
        let has_enough = |buffer: &ImportBuffer| {
            missing.retain(|ids| !ids.iter().all(|id| buffer.contains(id)));
            missing.iter().map(|ids| ids.len()).sum::<usize>() <= max_missing_count
        };
        drop(self.buffer.subscribe().wait_for(has_enough).await);
    }

    fn insert(&self, segments: &[ProvenSegment]) {
        self.buffer
            .send_modify(|buffer| segments.iter().for_each(|segment| buffer.insert(segment)));
    }

    fn insert_received(&self, segments: &[ProvenSegment]) {
        self.first_delay.get_or_init(|| self.start.elapsed());
        self.insert(segments);
    }

    fn list_missing(&self, ids: &[SegmentId]) -> Vec<SegmentId> {
        let buffer = self.buffer.borrow();
        ids.iter().copied().filter(|id| !buffer.contains(id)).collect()
    }

    fn get_transfer_time(&self, segment_count: usize) -> Duration {
        let len = ProvenSegment::get_max_reply_lens(segment_count).iter().sum();
        get_transfer_time(len, self.guarantor.endpoint.get_send_rate_mbit())
    }

    fn get_options(&self) -> FetchOptions {
        FetchOptions {
            source: match self.guarantor.settings.import_path {
                ImportPath::Any => Source::Any,
                ImportPath::Shards => Source::Shards,
            },
            class: TrafficClass::Critical,
            timeout: self.guarantor.chain.timing.import_timeout,
        }
    }
}
