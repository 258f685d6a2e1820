//! Exported segments, from the cheapest source that has them.

mod arrivals;
mod assurers;
mod correction;
mod decoding;
mod guarantors;

mod round;
mod sharing;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ProvenSegment, SEGMENT_LEN, SegmentId, SegmentTreeRoot, VerifiedGuarantee,
    messages::MAX_REQUESTED_SEGMENTS,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;
use guarantors::GuarantorDownload;
use parking_lot::Mutex;

pub(crate) use sharing::SharedDownloads;
use tokio::time::timeout_at;

use crate::{Error, FetchOptions, Recovery, Source, recovery::Fetch};

/// The segments from guarantors, the decoder's input and output, and the proof pages.
const COPY_COUNT: usize = 4;

/// Some exports of one segments root.
#[derive(Clone, Debug)]
pub struct SegmentSelection {
    /// At least one guarantee with that root. Two or more mean that any package with the root may
    /// be used, including those that only a survey of the validators finds.
    pub guarantees: Vec<VerifiedGuarantee>,
    /// The indices among the exports, in any order and possibly repeated.
    pub indices: Vec<u16>,
}

impl SegmentSelection {
    /// The selection must have a guarantee.
    fn root(&self) -> SegmentTreeRoot {
        self.guarantees[0].segments_root()
    }
}

/// Receives the segments of a fetch as they verify.
pub type SegmentSink<'a> = dyn Fn(&[ProvenSegment]) + Sync + 'a;
type Segments = BTreeMap<SegmentId, ProvenSegment>;

/// Selections with distinct roots, ascending indices, and their newest usable guarantee first.
#[derive(Clone)]
struct Selections(Vec<SegmentSelection>);

impl Selections {
    fn filter(&self, mut is_kept: impl FnMut(SegmentId) -> bool) -> Self {
        let mut selections = self.0.clone();
        selections.retain_mut(|selection| {
            let root = selection.root();
            selection.indices.retain(|&index| is_kept((root, index)));
            !selection.indices.is_empty()
        });
        Self(selections)
    }

    fn subtract(&self, segments: &Segments) -> Self {
        self.filter(|id| !segments.contains_key(&id))
    }

    fn count_segments(&self) -> usize {
        self.0.iter().map(|selection| selection.indices.len()).sum()
    }
}

impl Recovery {
    /// Returns the segments of each of `selections` in the order of its indices, with their proofs.
    /// It takes at most 3,072 distinct segments.
    pub async fn fetch_segments(
        &self,
        selections: &[SegmentSelection],
        options: FetchOptions,
    ) -> Result<Vec<Vec<ProvenSegment>>, Error> {
        let fetch = &Fetch::start(options);
        let mut missing = self.normalize_selections(selections, fetch)?;
        let cached = self.find_cached_segments(&missing.0, fetch.source).into_iter();
        let mut segments: Segments = cached.map(|segment| (segment.id(), segment)).collect();

        // A further pass takes over the segments of a concurrent fetch that failed.
        loop {
            missing = missing.subtract(&segments);
            if missing.0.is_empty() {
                break;
            }
            let (claim, other_downloads) = self.inner.downloads.claim(&missing, fetch);
            if !claim.selections.0.is_empty() {
                let data_len = claim.selections.count_segments() * SEGMENT_LEN;
                let _permit = self.reserve_memory(data_len, COPY_COUNT, fetch).await?;
                let downloaded = self.collect_segments(&claim.selections, fetch).await?;
                claim.publish(&downloaded);
                segments.extend(downloaded);
            }
            let shared = timeout_at(fetch.deadline.get(), join_all(other_downloads)).await;
            let shared = shared.map_err(|_| Error::Overloaded(fetch.timeout))?;
            for downloaded in shared.iter().flatten() {
                segments.extend(downloaded.iter().map(|(id, segment)| (*id, segment.clone())));
            }
        }
        let select = |selection: &SegmentSelection| {
            let get_segment = |&index| segments[&(selection.root(), index)].clone();
            selection.indices.iter().map(get_segment).collect()
        };
        Ok(selections.iter().map(select).collect())
    }

    /// Downloads `selections`, and passes each segment to `sink` at least once. It retains none, so
    /// their memory is reused during the fetch. It uses neither the local cache nor other fetches.
    pub async fn stream_segments(
        &self,
        selections: &[SegmentSelection],
        options: FetchOptions,
        sink: &SegmentSink<'_>,
    ) -> Result<(), Error> {
        let fetch = &Fetch::start(options);
        let missing = self.normalize_selections(selections, fetch)?;
        if missing.0.is_empty() {
            return Ok(());
        }
        let data_len = missing.count_segments() * SEGMENT_LEN;
        let _permit = self.reserve_memory(data_len, COPY_COUNT, fetch).await?;
        self.download_segments(&missing, fetch, sink).await
    }

    /// Returns all exports of `guarantee`. The caller has reserved the memory.
    pub(crate) async fn download_exports(
        &self,
        guarantee: &VerifiedGuarantee,
        fetch: &Fetch,
    ) -> Result<Exports, Error> {
        let (root, export_count) = (guarantee.segments_root(), guarantee.export_count());
        let exports = match self.get_cached_exports(root, fetch.source) {
            Some(exports) => exports,
            None => {
                let (guarantees, indices) = (vec![guarantee.clone()], (0..export_count).collect());
                let selections =
                    self.normalize_selections(&[SegmentSelection { guarantees, indices }], fetch)?;
                let segments = self.collect_segments(&selections, fetch).await?;
                run_blocking(fetch.select_pool(Pool::Short), move || {
                    let parts: Vec<&[u8]> = segments.values().map(|s| &s.data()[..]).collect();
                    Exports::new(Bytes::from(parts.concat())).expect("the segments are verified")
                })
                .await
            }
        };
        // The report may understate the number of leaves under its root.
        if exports.root() != root.0 || exports.count() != usize::from(export_count) {
            return Err(Error::InvalidEncoding { package: guarantee.package_hash() });
        }
        Ok(exports)
    }

    fn get_cached_exports(&self, root: SegmentTreeRoot, source: Source) -> Option<Exports> {
        self.inner.local.as_ref().filter(|_| source == Source::Any)?.get_exports(&root)
    }

    /// Returns the segments of `selections` that the local cache has, if `source` allows it.
    pub fn find_cached_segments(
        &self,
        selections: &[SegmentSelection],
        source: Source,
    ) -> Vec<ProvenSegment> {
        let mut segments = Vec::new();
        for selection in selections.iter().filter(|selection| !selection.guarantees.is_empty()) {
            if let Some(exports) = self.get_cached_exports(selection.root(), source) {
                segments.extend(self.select_cached(&exports, &selection.indices));
            }
        }
        segments
    }

    /// Returns the segments at `indices` of `exports`, which came from the local cache.
    pub fn select_cached(&self, exports: &Exports, indices: &[u16]) -> Vec<ProvenSegment> {
        let segments = Vec::from_iter(ProvenSegment::select(exports, indices));
        self.update_stats(|stats| stats.cache_segment_count += segments.len() as u64);
        segments
    }

    async fn collect_segments(
        &self,
        selections: &Selections,
        fetch: &Fetch,
    ) -> Result<Segments, Error> {
        let segments = Mutex::new(Segments::new());
        let sink = |batch: &[ProvenSegment]| {
            segments.lock().extend(batch.iter().map(|segment| (segment.id(), segment.clone())))
        };
        self.download_segments(selections, fetch, &sink).await?;
        Ok(segments.into_inner())
    }

    async fn download_segments(
        &self,
        selections: &Selections,
        fetch: &Fetch,
        sink: &SegmentSink<'_>,
    ) -> Result<(), Error> {
        let decode = async |missing| {
            sink(&Vec::from_iter(self.decode_from_assurers(missing, fetch).await?.into_values()));
            Ok(())
        };
        if fetch.source == Source::Shards {
            return decode(selections.clone()).await;
        }
        let download = GuarantorDownload::new(self, selections, fetch);
        let from_guarantors = async { download.run(sink).await.then_some(()) };
        let from_assurers =
            async { decode(selections.filter(|id| !download.has_received(id))).await };
        let (data_len, late) =
            (selections.count_segments() * SEGMENT_LEN, download.wait_until_behind());
        self.race_sources(data_len, from_guarantors, late, from_assurers).await
    }

    /// Checks that `guarantee` may be read and has the exports at `indices`.
    fn check_exporter(
        &self,
        guarantee: &VerifiedGuarantee,
        indices: &[u16],
        fetch: &Fetch,
    ) -> Result<(), Error> {
        let export_count = guarantee.export_count();
        match indices.iter().max() {
            Some(&index) if index >= export_count => {
                Err(Error::SegmentIndexOutOfRange { index, export_count })
            }
            // Repair continues until deletion, which can be long after the slot of expiry.
            _ if fetch.class == TrafficClass::Background => Ok(()),
            _ => self.check_readable(guarantee),
        }
    }

    /// Checks `selections`, and merges those with the same root.
    fn normalize_selections(
        &self,
        selections: &[SegmentSelection],
        fetch: &Fetch,
    ) -> Result<Selections, Error> {
        let mut by_root = BTreeMap::<_, (Vec<VerifiedGuarantee>, BTreeSet<u16>)>::new();
        for selection in selections.iter().filter(|selection| !selection.indices.is_empty()) {
            let root = selection.guarantees.first().ok_or(Error::NoGuarantee)?.segments_root();
            let (guarantees, indices) = by_root.entry(root).or_default();
            let matching = selection.guarantees.iter().filter(|g| g.segments_root() == root);
            guarantees.extend(matching.cloned());
            indices.extend(&selection.indices);
        }
        let normalize = |(mut guarantees, indices): (Vec<VerifiedGuarantee>, BTreeSet<u16>)| {
            let indices = Vec::from_iter(indices);
            guarantees.sort_by_key(|g| (Reverse(g.anchor_slot()), g.report_hash()));
            guarantees.dedup_by_key(|guarantee| guarantee.report_hash());
            guarantees
                .sort_by_key(|guarantee| self.check_exporter(guarantee, &indices, fetch).is_err());
            if let [only] = &guarantees[..] {
                self.check_exporter(only, &indices, fetch)?;
            }
            Ok(SegmentSelection { guarantees, indices })
        };
        let in_order = (selections.iter())
            .filter_map(|selection| by_root.remove(&selection.guarantees.first()?.segments_root()));
        let selections = Selections(in_order.map(normalize).collect::<Result<_, Error>>()?);
        match selections.count_segments() {
            count if count > MAX_REQUESTED_SEGMENTS => Err(Error::TooManySegments(count)),
            _ => Ok(selections),
        }
    }
}
