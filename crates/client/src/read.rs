//! Reading packages back: guarantees, bundles, segments, files and fresh receipts.

use std::{
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Package, Refusal, SEGMENT_LEN, SegmentTreeRoot, VerifiedBundle, VerifiedGuarantee,
    VerifiedReceipt, WorkReport, messages::GuaranteeKey,
};
use coreguard_recovery::{
    Error::{RootUnavailable, Unavailable},
    FetchOptions, SegmentSelection, Source,
};
use coreguard_refine::{BuiltinRefiner, Program, Refiner};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::BoxFuture};

use crate::{
    Client, Error,
    program_input::{locate_program_input, may_have_program_input},
};

/// A fetch lasts longer while bytes arrive, and ends sooner once too many peers have denied the data.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const COLLECT_TIMEOUT: Duration = Duration::from_secs(15);

impl Client {
    /// Returns the guarantee that `key` names. Of several with one segments root, it is any one
    /// whose data can be rebuilt. Of several reports of one package, it is the one that refine gives.
    /// The package need not be certified: see [`Self::find_certified_guarantee`].
    pub async fn find_guarantee(&self, key: GuaranteeKey) -> Result<VerifiedGuarantee, Error> {
        let guarantees = self.find_guarantees(key).await?;
        let is_repeated = guarantees.len() > 1;
        let newest = guarantees.into_iter().max_by_key(VerifiedGuarantee::anchor_slot);
        let newest = newest.expect("there is at least one");
        match key {
            GuaranteeKey::SegmentsRoot(root) if is_repeated => {
                let options = self.prepare_read([&newest], Source::Any).await?;
                let exporter = self.recovery.find_exporter(root, options).await;
                if let Err(RootUnavailable(_)) = exporter {
                    self.recovery.check_retention(&newest)?;
                }
                Ok(exporter?)
            }
            _ => Ok(newest),
        }
    }

    /// Returns the one or more guarantees that `key` names.
    pub(crate) async fn find_guarantees(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let look_up = || async move {
            let guarantees = self.look_up_keys(&[key]).await?.concat();
            match (key, guarantees.len()) {
                (_, 0) => Err(Error::NotFound(key)),
                (GuaranteeKey::Package(package_hash), 2..) => {
                    let refiner: Arc<dyn Refiner> = Arc::new(BuiltinRefiner);
                    let correct = self.recovery.resolve_dispute(&guarantees, &refiner).await;
                    Ok(vec![correct.ok_or(Error::Disputed(package_hash))?])
                }
                _ => Ok(guarantees),
            }
        };
        self.run_with_clock_sync(look_up).await
    }

    /// Returns the guarantees that match each of `keys`. Only the current validators can deny a key.
    pub(crate) async fn look_up_keys(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        self.look_up_with(|| self.recovery.find_guarantees(keys, TrafficClass::Reads).boxed()).await
    }

    /// As [`Self::look_up_keys`], with the lookup `find`.
    pub(crate) async fn look_up_with<'a>(
        &self,
        find: impl Fn() -> BoxFuture<'a, Result<Vec<Vec<VerifiedGuarantee>>, coreguard_recovery::Error>>,
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        let mut has_checked_clock = false;
        loop {
            let epoch = self.fetch_latest_epoch().await?;
            let is_current = epoch.index() == self.get_current_epoch_index();
            let found = find().await;
            // Some validators keep a guarantee after the others have deleted their shards.
            if matches!(found, Err(Unavailable { .. }))
                && !std::mem::replace(&mut has_checked_clock, true)
                && self.skip_expired_anchors(0).await > 0
            {
                continue;
            }
            let found = found?;
            let is_retained =
                |guarantee: &VerifiedGuarantee| !self.recovery.may_be_expired(guarantee);
            let newest = found.iter().filter_map(|guarantees| {
                guarantees.iter().max_by_key(|guarantee| guarantee.anchor_slot())
            });
            // By a clock that is ahead, a lookup skips former holders of retained packages.
            if let Some(oldest) = newest.min_by_key(|guarantee| guarantee.anchor_slot())
                && !is_retained(oldest)
                && !std::mem::replace(&mut has_checked_clock, true)
                && self.skip_expired_anchors(oldest.anchor_slot()).await == oldest.anchor_slot()
            {
                continue;
            }
            if is_current
                || found.iter().all(|guarantees| guarantees.iter().any(is_retained))
                || Box::pin(self.fetch_confirmed_epoch()).await?.index() == epoch.index()
            {
                return Ok(found);
            }
        }
    }

    /// Returns the bundle of `guarantee`, checked against its erasure root and its package hash.
    pub async fn fetch_bundle(
        &self,
        guarantee: &VerifiedGuarantee,
        source: Source,
    ) -> Result<VerifiedBundle, Error> {
        let fetch = || async move {
            let options = self.prepare_read([guarantee], source).await?;
            Ok(self.recovery.fetch_bundle(guarantee, options).await?)
        };
        let from_archive = async { Ok(self.read_archived_package(guarantee).await?.0) };
        let encoded = self
            .read_with_archive(guarantee, self.run_with_clock_sync(fetch), from_archive)
            .await?;
        let (package_hash, mappings) =
            (guarantee.package_hash(), guarantee.report().sr_lookup.clone());
        run_blocking(Pool::Long, move || {
            let to_error = |refusal: Refusal| Error::InvalidBundle(package_hash, refusal.reason);
            let package =
                Package::decode_from_bundle(&encoded).map_err(|error| to_error(error.into()))?;
            if package.hash() != package_hash {
                return Err(Error::WrongPackage { expected: package_hash, actual: package.hash() });
            }
            VerifiedBundle::verify(package, mappings, encoded).map_err(to_error)
        })
        .await
    }

    /// Returns the exports of `guarantee` at `indices`, concatenated, each checked against the
    /// segments root.
    pub async fn fetch_segments(
        &self,
        guarantee: &VerifiedGuarantee,
        indices: &[u16],
        source: Source,
    ) -> Result<Bytes, Error> {
        let selection =
            SegmentSelection { guarantees: vec![guarantee.clone()], indices: indices.into() };
        let from_archive = self.read_archived_segments(guarantee, indices);
        self.read_with_archive(guarantee, self.fetch_selection(selection, source), from_archive)
            .await
    }

    /// As [`Self::fetch_segments`], for the package that `key` names. Several packages may have one
    /// segments root, and the newest need not be available, so each is tried.
    pub async fn fetch_segments_by_key(
        &self,
        key: GuaranteeKey,
        indices: &[u16],
    ) -> Result<Bytes, Error> {
        let guarantees = self.find_guarantees(key).await?;
        self.fetch_selection(SegmentSelection { guarantees, indices: indices.into() }, Source::Any)
            .await
    }

    pub(crate) async fn fetch_selection(
        &self,
        selection: SegmentSelection,
        source: Source,
    ) -> Result<Bytes, Error> {
        let selections = &[selection];
        let fetch = || async move {
            let options = self.prepare_read(&selections[0].guarantees, source).await?;
            Ok(self.recovery.fetch_segments(selections, options).await?)
        };
        let segments = self.run_with_clock_sync(fetch).await?;
        let parts: Vec<&[u8]> =
            segments.iter().flatten().map(|segment| &segment.data()[..]).collect();
        Ok(parts.concat().into())
    }

    /// Returns the file that a package from [`PackageBuilder::publish`](crate::PackageBuilder::publish)
    /// exported, or the input of a PVM program: its extrinsics before the program, concatenated.
    pub async fn fetch_file(
        &self,
        guarantee: &VerifiedGuarantee,
        source: Source,
    ) -> Result<Bytes, Error> {
        self.fetch_file_range(guarantee, .., source).await
    }

    /// As [`Self::fetch_file`], for the bytes in `range`. Of a published file, it fetches only the
    /// segments that have those.
    pub async fn fetch_file_range(
        &self,
        guarantee: &VerifiedGuarantee,
        range: impl RangeBounds<u64>,
        source: Source,
    ) -> Result<Bytes, Error> {
        let resolve = |file_len: usize| {
            resolve_range(range, file_len as u64)
                .map(|range| (range.start as usize, range.end as usize))
        };
        let not_a_file = || Error::NotAFile(guarantee.package_hash());
        if may_have_program_input(guarantee) {
            let bundle = self.fetch_bundle(guarantee, source).await?;
            let input = locate_program_input(bundle.package()).ok_or_else(not_a_file)?;
            let (start, end) = resolve(input.len())?;
            return Ok(bundle.encoded().slice(input).slice(start..end));
        }
        let (start, end) = resolve(get_file_len(guarantee).ok_or_else(not_a_file)?)?;
        let indices =
            Vec::from_iter((start / SEGMENT_LEN) as u16..end.div_ceil(SEGMENT_LEN) as u16);
        let segments = self.fetch_segments(guarantee, &indices, source).await?;
        Ok(segments.slice(start % SEGMENT_LEN..).slice(..end - start))
    }

    /// Asks the validators that now hold the shards of `guarantee` for a fresh receipt.
    pub async fn collect_receipt(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<VerifiedReceipt, Error> {
        let collect = || async move {
            // Validators sign no assurance once the schedule has ended.
            self.fetch_epoch(self.get_current_epoch_index()).await?;
            self.fetch_epochs_since(guarantee.slot()).await?;
            self.skip_expired_anchors(guarantee.anchor_slot()).await;
            Ok(self
                .run_queued(self.recovery.collect_certificate(guarantee, COLLECT_TIMEOUT))
                .await?)
        };
        let certificate = self.run_with_clock_sync(collect).await?;
        let schedule = self.schedule.clone();
        let guarantee = guarantee.clone();
        Ok(run_blocking(Pool::Short, move || {
            VerifiedReceipt::new(&schedule, guarantee, certificate)
        })
        .await?)
    }

    /// Fetches the records that name the holders of `guarantees`, and connects to some of them.
    pub(crate) async fn prepare_read(
        &self,
        guarantees: impl IntoIterator<Item = &VerifiedGuarantee>,
        source: Source,
    ) -> Result<FetchOptions, Error> {
        let guarantees = Vec::from_iter(guarantees);
        if let Some(anchor_slot) = guarantees.iter().map(|each| each.anchor_slot()).max() {
            self.skip_expired_anchors(anchor_slot).await;
        }
        let oldest = guarantees.into_iter().min_by_key(|guarantee| guarantee.anchor_slot());
        // By a clock that is this far behind, the schedule could name replaced holders.
        if oldest
            .is_some_and(|oldest| oldest.anchor_slot() > self.get_current_slot().saturating_add(1))
        {
            Box::pin(self.sync_clock()).await;
        }
        let first_slot = oldest.map_or(self.get_current_slot(), VerifiedGuarantee::anchor_slot);
        self.fetch_epochs_since(first_slot).await?;
        if let Some(guarantee) = oldest {
            self.recovery.connect_to_holders(guarantee).await;
        }
        Ok(FetchOptions { source, class: TrafficClass::Reads, timeout: READ_TIMEOUT })
    }
}

/// Returns whether the package of `guarantee` published exactly `file`.
pub fn is_published_file(guarantee: &VerifiedGuarantee, file: &[u8]) -> bool {
    get_file_len(guarantee) == Some(file.len())
        && compute_file_root(file) == Some(guarantee.segments_root())
}

/// Returns the segments root of a package that publishes `file`, unless that is too long for one.
pub fn compute_file_root(file: &[u8]) -> Option<SegmentTreeRoot> {
    let mut segments = file.to_vec();
    segments.resize(file.len().next_multiple_of(SEGMENT_LEN), 0);
    Exports::new(segments.into()).ok().map(|exports| exports.root().into())
}

/// Returns the output of the package's only work item, if that is a successful `publish`.
pub(crate) fn get_file_len(guarantee: &VerifiedGuarantee) -> Option<usize> {
    get_output_len(guarantee.report())
}

/// As [`get_file_len`], for a report that need not be verified.
pub(crate) fn get_output_len(report: &WorkReport) -> Option<usize> {
    let [digest] = &report.results[..] else { return None };
    let file_len = u32::from_le_bytes(digest.result.as_ref().ok()?[..].try_into().ok()?) as usize;
    let is_file = Program::from_code_hash(&digest.code_hash).is_some_and(Program::is_publishing)
        && file_len.div_ceil(SEGMENT_LEN) == usize::from(report.package_spec.exports_count);
    is_file.then_some(file_len)
}

/// Returns the offsets of `range`, if it is within a file of `file_len` bytes.
pub(crate) fn resolve_range(
    range: impl RangeBounds<u64>,
    file_len: u64,
) -> Result<Range<u64>, Error> {
    let start = match range.start_bound() {
        Bound::Included(&start) => start,
        Bound::Excluded(start) => start.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(end) => end.saturating_add(1),
        Bound::Excluded(&end) => end,
        Bound::Unbounded => file_len.max(start),
    };
    let is_valid = start <= end && end <= file_len;
    is_valid.then_some(start..end).ok_or(Error::InvalidRange { start, end, file_len })
}
