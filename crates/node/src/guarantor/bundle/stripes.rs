//! Fetches the imports of a package together with the co-guarantors.
//!
//! Many imports are cut into one *stripe* per guarantor. Each downloads its own stripe from the
//! exporters or the assurers, and copies the others from its co-guarantors (CE 246), so that the
//! network serves each segment once. The stripes arrive one after the other, because two at the link
//! rate would overflow the downlink's queue. A guarantor downloads another's stripe too if that
//! co-guarantor is distant or unreachable, or if the copy fails or lags.

use std::{collections::BTreeSet, mem::replace, sync::OnceLock, time::Duration};

use coreguard_network::{TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ImportBuffer, ProvenSegment, Reason, Refusal, SEGMENT_LEN, SegmentId, ValIndex,
    messages::MAX_COPIED_IMPORTS,
};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_request::{methods::CopyImports, start_call};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::{try_join, try_join_all};
use tokio::{
    sync::watch,
    task::yield_now,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{BundleTransfer, resolution::ResolvedImports};
use crate::{
    ImportPath, Milestone,
    guarantor::handle::Job,
    request::RequestError,
    timing::{MIN_COPY_LAG, STRIPE_OVERLAP},
};

/// Fewer imports occupy a link for under 20 ms, which does not repay the extra hop of a copy.
const MIN_STRIPED_IMPORT_COUNT: usize = 256;
/// The same per required assurer, for fetches from shards. Each asks every one of them.
const MIN_STRIPED_IMPORTS_PER_ASSURER: usize = 3;
/// The copies lag if the imports arrive at less than the link rate divided by this. Both co-guarantors may be
/// copying from one uplink.
const MAX_COPY_SLOWDOWN: u32 = 3;

impl BundleTransfer {
    pub(super) fn get_fetch_options(&self) -> FetchOptions {
        FetchOptions {
            source: match self.import_path {
                ImportPath::Any => Source::Any,
                ImportPath::Shards => Source::Shards,
            },
            class: TrafficClass::Critical,
            timeout: self.chain.timing.import_timeout,
        }
    }

    pub(super) fn is_striped(&self, job: &Job) -> bool {
        job.package.import_count() >= MIN_STRIPED_IMPORT_COUNT
            && !self.is_imported_by_lead_alone(job)
    }

    /// Returns whether a lead sends the imports in its shares, to save two fetches from all assurers.
    pub(super) fn is_imported_by_lead_alone(&self, job: &Job) -> bool {
        let min_striped_count = MIN_STRIPED_IMPORT_COUNT
            .max(MIN_STRIPED_IMPORTS_PER_ASSURER * self.chain.parameters().recovery_threshold());
        self.import_path == ImportPath::Shards && job.package.import_count() < min_striped_count
    }
}

/// Fills one `ImportBuffer`.
pub struct StripedFetch<'a> {
    transfer: &'a BundleTransfer,
    job: &'a Job,
    resolved: ResolvedImports,
    buffer: watch::Sender<ImportBuffer>,
    start: Instant,
    /// The time that the first download took to deliver a segment, and that another would take.
    download_delay: OnceLock<Duration>,
}

/// The segments of one co-guarantor that the local cache lacks.
struct Stripe {
    importer: ValIndex,
    ids: Vec<SegmentId>,
}

impl<'a> StripedFetch<'a> {
    pub fn new(
        transfer: &'a BundleTransfer,
        job: &'a Job,
        resolved: ResolvedImports,
        buffer: watch::Sender<ImportBuffer>,
    ) -> Self {
        Self {
            transfer,
            job,
            resolved,
            buffer,
            start: Instant::now(),
            download_delay: OnceLock::new(),
        }
    }

    pub async fn run(self) -> Result<(), Reason> {
        let ids = self.buffer.borrow().list_ids();
        let mut cached_roots = BTreeSet::new();
        for ids in ids.chunk_by(|left, right| left.0 == right.0) {
            cached_roots.extend(self.find_cached(&ids[..1]).iter().map(|segment| segment.id().0));
        }
        let (mut cached_ids, mut own_ids, mut stripes) = (Vec::new(), Vec::new(), Vec::new());
        for (importer, ids) in self.cut_stripes(&ids) {
            let (cached, ids): (Vec<_>, Vec<_>) =
                ids.iter().partition(|(root, _)| cached_roots.contains(root));
            cached_ids.extend(cached);
            match !ids.is_empty() && self.is_worth_copying(importer) {
                true => stripes.push(Stripe { importer, ids }),
                false => own_ids.extend(ids),
            }
        }
        let copies = (0..stripes.len()).map(|index| {
            let previous_ids = stripes[..index].last().map_or(&own_ids, |previous| &previous.ids);
            self.receive_stripe(previous_ids.len(), &stripes[index..])
        });
        tokio::try_join!(
            biased;
            self.download(&own_ids),
            try_join_all(copies),
            self.copy_cached(&cached_ids),
        )?;
        self.job.record(Milestone::Imported);
        Ok(())
    }

    /// Returns each guarantor's stripe. The own one is first, since the co-guarantors wait for it.
    /// The order is cyclic, so that each uplink serves one copy at a time.
    fn cut_stripes<'b>(&self, ids: &'b [SegmentId]) -> Vec<(ValIndex, &'b [SegmentId])> {
        let assignment = &self.job.assignment;
        let stripe_len = ids.len().div_ceil(assignment.group.len());
        let mut stripes = Vec::from_iter(assignment.group.into_iter().zip(ids.chunks(stripe_len)));
        let own_position =
            stripes.iter().position(|&(importer, _)| importer == assignment.own_index);
        stripes.rotate_left(own_position.unwrap_or_default());
        stripes
    }

    /// A co-guarantor's stripe is available up to a round trip after the own one. That costs nothing
    /// while the own stripe occupies the downlink.
    fn is_worth_copying(&self, importer: ValIndex) -> bool {
        let Self { transfer, job, .. } = self;
        importer != job.assignment.own_index
            && transfer.is_striped(job)
            && transfer.is_reachable(job, importer)
            && transfer.get_round_trip(job, importer)
                < self.get_transfer_time(job.package.import_count() / job.assignment.group.len())
    }

    /// Copies the first of `stripes`, or else downloads it. It follows `previous_count` segments.
    async fn receive_stripe(
        &self,
        previous_count: usize,
        stripes: &[Stripe],
    ) -> Result<(), Reason> {
        let Stripe { importer, ids } = &stripes[0];
        // The first requests leave a round trip before the previous segments have arrived.
        let round_trip = self.transfer.get_round_trip(self.job, *importer);
        let in_flight_count =
            (round_trip + STRIPE_OVERLAP).div_duration_f64(self.get_transfer_time(1)) as usize;
        let max_missing_count = stripes.iter().map(|stripe| stripe.ids.len()).sum::<usize>()
            + in_flight_count.min(previous_count.saturating_sub(1));
        let wait_until_due = async || {
            let is_due = |buffer: &ImportBuffer| buffer.missing_count() <= max_missing_count;
            drop(self.buffer.subscribe().wait_for(is_due).await);
        };
        // The first chunk is requested at once. An importer that fails it has then cost no time.
        let (first_ids, other_ids) = ids.split_at(ids.len().min(MAX_COPIED_IMPORTS));
        let copy = try_join(self.copy_chunk(*importer, first_ids), async {
            wait_until_due().await;
            let chunks = other_ids.chunks(MAX_COPIED_IMPORTS);
            try_join_all(chunks.map(|ids| self.copy_chunk(*importer, ids))).await
        });
        let lag = async {
            wait_until_due().await;
            // The importer's chunks arrive in any order, so the first one may end its download.
            let max_lag = self.get_max_lag().max(self.get_transfer_time(ids.len()));
            sleep_until(self.start + self.get_download_delay() + max_lag).await;
            if self.list_missing(first_ids).is_empty() {
                self.wait_until_lagging(round_trip).await;
            }
        };
        tokio::select! {
            biased;
            _ = copy => wait_until_due().await,
            () = lag => tracing::debug!(importer, "the stripe of a co-guarantor lags"),
        }
        self.download(ids).await
    }

    fn get_download_delay(&self) -> Duration {
        self.download_delay.get().copied().unwrap_or_default()
    }

    /// A copy may lose as much time as a download would before its first segment.
    fn get_max_lag(&self) -> Duration {
        self.get_download_delay().max(MIN_COPY_LAG)
    }

    /// Returns when the imports are `get_max_lag` behind the slowest tolerated rate. Arriving early
    /// earns no more than that.
    async fn wait_until_lagging(&self, round_trip: Duration) {
        let max_lag = self.get_max_lag();
        sleep(round_trip).await;
        let (mut deadline, mut buffer) = (Instant::now() + max_lag, self.buffer.subscribe());
        let mut missing_count = buffer.borrow().missing_count();
        while timeout_at(deadline, buffer.changed()).await.is_ok() {
            let previous_count = replace(&mut missing_count, buffer.borrow().missing_count());
            let earned = self.get_transfer_time(previous_count - missing_count) * MAX_COPY_SLOWDOWN;
            deadline = (deadline + earned).min(Instant::now() + max_lag);
        }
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
        let (recovery, source) =
            (&self.transfer.recovery, self.transfer.get_fetch_options().source);
        let find = |ids: &[SegmentId]| match self.resolved.own_exports.get(&ids[0].0) {
            Some(exports) => {
                recovery.select_cached(exports, &Vec::from_iter(ids.iter().map(|id| id.1)))
            }
            None => recovery.find_cached_segments(&self.resolved.select(ids), source),
        };
        ids.chunk_by(|left, right| left.0 == right.0).flat_map(find).collect()
    }

    /// Fetches those of `ids` that are missing from the exporters or the assurers.
    async fn download(&self, ids: &[SegmentId]) -> Result<(), Reason> {
        let (selections, start) = (self.resolved.select(&self.list_missing(ids)), Instant::now());
        let sink = |batch: &[_]| {
            self.download_delay.get_or_init(|| start.elapsed());
            self.insert(batch);
        };
        let download = self.transfer.recovery.stream_segments(
            &selections,
            self.transfer.get_fetch_options(),
            &sink,
        );
        download.await.map_err(|error| {
            tracing::warn!(%error, "cannot fetch a package's imports");
            Refusal::from(error).reason
        })
    }

    /// The importer answers when it has the segments.
    async fn copy_chunk(&self, importer: ValIndex, ids: &[SegmentId]) -> Result<(), RequestError> {
        let ids = ids.to_vec();
        let (endpoint, peer) = (&self.transfer.endpoint, self.job.assignment.get_peer(importer));
        let request = (self.job.package.hash(), ids.clone());
        let replies =
            start_call::<CopyImports>(endpoint, &peer, TrafficClass::Critical, &request).await?;
        let reply = replies.receive_last(ids.len() * SEGMENT_LEN).await?;
        let segments = run_blocking(Pool::Short, move || ProvenSegment::verify_reply(&ids, reply));
        self.insert(&segments.await.ok_or(Reason::BadImportProof)?);
        Ok(())
    }

    fn insert(&self, segments: &[ProvenSegment]) {
        self.buffer
            .send_modify(|buffer| segments.iter().for_each(|segment| buffer.insert(segment)));
    }

    fn list_missing(&self, ids: &[SegmentId]) -> Vec<SegmentId> {
        let buffer = self.buffer.borrow();
        ids.iter().copied().filter(|id| !buffer.contains(id)).collect()
    }

    fn get_transfer_time(&self, segment_count: usize) -> Duration {
        let len = ProvenSegment::get_max_reply_lens(segment_count).iter().sum();
        get_transfer_time(len, self.transfer.endpoint.get_send_rate_mbit())
    }
}
