//! Fetches the imports of one job, however many sources it has.
//!
//! The imports are cut into one *stripe* per importer. Each importer fetches its own stripe from the
//! exporters or the assurers, and copies the others from its co-guarantors (CE 246). So the network
//! serves each segment once, every downlink carries it once, and no guarantor waits for a whole
//! fetch before its copy starts. A stripe whose importer fails or falls behind is fetched as well.

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    BundlePrefix, ImportBuffer, ProvenSegment, Reason, Refusal, SEGMENT_LEN, SegmentId, ValIndex,
    VerifiedBundle, messages::MAX_COPIED_IMPORTS,
};
use coreguard_recovery::{FetchOptions, Source, race_with_fallback};
use coreguard_request::{methods::CopyImports, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared, join_all, try_join_all},
    stream,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{resolution::ResolvedImports, sharing::wait_until_supplied};
use crate::{
    ImportPath, Milestone,
    guarantor::{Guarantor, handle::Job},
    request::{Call, MESSAGE_TIMEOUT, RequestError},
    timing::STRIPE_QUEUE_TIME,
};

/// Fewer imports occupy a link for under 20 ms, which does not repay two more fetches.
const MIN_STRIPED_IMPORT_COUNT: usize = 256;
/// The same per required assurer, for fetches from shards. Each asks every one of them.
const MIN_STRIPED_IMPORTS_PER_ASSURER: usize = 3;

/// The imports of one job. Its sources own them, so the fetch ends when the last source does.
pub struct Imports {
    buffer: watch::Sender<ImportBuffer>,
    fetch: Shared<BoxFuture<'static, Result<(), Reason>>>,
}

/// One run of [`Imports::fetch`].
struct Fetch {
    guarantor: Arc<Guarantor>,
    job: Arc<Job>,
    resolved: ResolvedImports,
    buffer: watch::Sender<ImportBuffer>,
    start: Instant,
    /// The time from `start` until the first segment came from the network.
    first_delay: OnceLock<Duration>,
}

/// The segments of one importer that the local cache lacks.
struct Stripe {
    importer: ValIndex,
    ids: Vec<SegmentId>,
}

impl Imports {
    /// Drives the fetch until every segment has arrived.
    pub async fn fetch(&self) -> Result<(), Reason> {
        self.fetch.clone().await
    }

    /// Returns the bundle that starts with `prefix`, once [`Self::fetch`] has succeeded.
    pub fn join(&self, prefix: BundlePrefix) -> Result<VerifiedBundle, Reason> {
        let mut result = Err(Reason::LocalFailure);
        self.buffer.send_modify(|buffer| result = buffer.join(prefix));
        result
    }
}

impl Guarantor {
    /// Returns the guarantors that fetch a stripe of the imports, in ascending order.
    pub(super) fn choose_importers(&self, job: &Job) -> Vec<ValIndex> {
        let min_striped_count = MIN_STRIPED_IMPORT_COUNT.max(match self.settings.import_path {
            ImportPath::Any => 0,
            ImportPath::Shards => {
                MIN_STRIPED_IMPORTS_PER_ASSURER * self.chain.parameters().recovery_threshold()
            }
        });
        let mut importers = match job.package.import_count() {
            0 => Vec::new(),
            count if count < min_striped_count => vec![job.term.own_index],
            _ => job.term.group.to_vec(),
        };
        importers.retain(|&index| index == job.term.own_index || self.is_reachable(job, index));
        importers.sort_unstable();
        importers
    }

    /// Returns the job's imports. If it has none, they take their part of the allocation of `prefix`.
    pub(super) fn get_or_start_imports(
        self: &Arc<Self>,
        job: &Arc<Job>,
        resolved: ResolvedImports,
        importers: &[ValIndex],
        prefix: &mut BundlePrefix,
    ) -> Result<Arc<Imports>, Reason> {
        if let Some(imports) = job.assembly.imports.borrow().upgrade() {
            return Ok(imports);
        }
        let buffer =
            watch::Sender::new(ImportBuffer::split_from(prefix, resolved.mappings.clone())?);
        let (guarantor, start) = (self.clone(), Instant::now());
        let fetch = Fetch {
            guarantor,
            job: job.clone(),
            resolved,
            buffer: buffer.clone(),
            start,
            first_delay: OnceLock::new(),
        };
        let imports =
            Arc::new(Imports { buffer, fetch: fetch.run(importers.to_vec()).boxed().shared() });
        job.assembly.imports.send_replace(Arc::downgrade(&imports));
        Ok(imports)
    }

    /// Keeps the job's imports for the co-guarantors that still copy them after its sources have ended.
    pub(super) fn retain_imports(&self, job: &Arc<Job>) {
        let Some(imports) = job.assembly.imports.borrow().upgrade() else { return };
        let (job, max_duration) = (job.clone(), self.chain.timing.slot);
        self.supervisor.spawn("import retention", async move {
            let _imports = imports;
            let waits = job.term.get_co_guarantors().map(|index| wait_until_supplied(&job, index));
            // A later request is refused, and its sender fetches the stripe itself.
            let _ = timeout(max_duration, join_all(waits)).await;
        });
    }

    /// Serves CE 246.
    pub async fn handle_import_copy(
        &self,
        mut call: Call<'_, CopyImports>,
    ) -> Result<(), RequestError> {
        let ((package_hash, ids), peer) = (call.receive().await?, call.request.peer);
        let (job, _) = self.find_shared_job(package_hash, peer).await?;
        let build_reply = async {
            let mut slot = job.assembly.imports.subscribe();
            let is_started = |imports: &Weak<Imports>| !imports.ptr_eq(&Weak::new());
            let mut buffer = slot.wait_for(is_started).await.ok()?.upgrade()?.buffer.subscribe();
            drop(buffer.wait_for(|buffer| ids.iter().all(|id| buffer.contains(id))).await.ok()?);
            let reply_len = ProvenSegment::get_max_reply_lens(ids.len()).iter().sum();
            let memory = self.state.package_memory.acquire(peer, reply_len).await;
            Some((buffer.borrow().encode_reply(&ids)?, memory))
        };
        let (reply, _memory) =
            timeout(MESSAGE_TIMEOUT, build_reply).await?.ok_or(Reason::NotFound)?;
        call.reply(&reply.map(Bytes::from).into()).await
    }
}

impl Fetch {
    async fn run(self, importers: Vec<ValIndex>) -> Result<(), Reason> {
        let ids = self.buffer.borrow().list_ids();
        let (recovery, source) = (&self.guarantor.recovery, self.get_options().source);
        self.insert(&recovery.find_cached_segments(&self.resolved.select(&ids), source));
        let stripe_len = ids.len().div_ceil(importers.len()).max(1);
        let stripes: Vec<_> = (importers.into_iter().zip(ids.chunks(stripe_len)))
            .map(|(importer, ids)| Stripe { importer, ids: self.list_missing(ids) })
            .collect();
        try_join_all(stripes.iter().map(|stripe| self.obtain_stripe(stripe, &stripes))).await?;
        self.job.record(Milestone::Imported);
        Ok(())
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
        sleep_until(self.start + STRIPE_QUEUE_TIME + transfer_time * 3 / 2 + hop_time).await;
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
        // Importers differ mostly in the time to their first segment, not in their rate.
        sleep(self.first_delay.get().map_or(Duration::ZERO, |delay| *delay * 3 / 4)).await;
        if self.list_missing(&stripe.ids).len() < len * 3 / 4 {
            sleep(self.start.elapsed()).await;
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
