//! Reads archived events, and verifies them against the present validators.
//!
//! Retired keys can sign any history. So a record's own head counts only while a quorum of its signers
//! are present validators. Any other event must be a leaf of the tree in the present head, which
//! takes at most one later event for each bit of the core's event count.

use std::ops::Range;

use coreguard_ledger::{
    Certification, CoreEvents, Entry, EventKind, EventRange, FinalityProof, InvalidProof,
};
use coreguard_protocol::{
    CoreIndex, EpochIndex, GuaranteeError, ReportGuarantee, Slot, VerifiedGuarantee,
    messages::GuaranteeKey,
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, future::join_all, stream};

use super::{
    ArchiveError, ArchiveSelection, ignore_fault,
    objects::{EventRecord, Location},
};
use crate::{Client, Error};

/// The events that are verified together. A page that ends at a multiple of it has a shorter link.
const PAGE_LEN: u64 = 64;
const MAX_CONCURRENT_READS: usize = 32;

impl Client {
    /// Returns the guarantee of the archived package that `key` names, once its certification is
    /// verified. Of several packages with one segments root, it is any one, so its file may differ from
    /// theirs. It fails with [`Error::Disputed`] for a package hash that has several certified reports.
    pub async fn find_archived_guarantee(
        &self,
        key: GuaranteeKey,
    ) -> Result<VerifiedGuarantee, Error> {
        let (locations, mut found) = (self.get_archive()?.load_locations(key).await?, Vec::new());
        let (reader, unconfirmed) = self.select_certification_reader().await?;
        for &location in locations.iter().take(2) {
            match (reader.verify_location(key, location).await, &unconfirmed) {
                (Ok(guarantee), _) => found.push(guarantee),
                (Err(error), None) => return Err(error),
                (Err(error), Some(_)) => return Err(unconfirmed.unwrap_or(error)),
            }
        }
        match (key, &found[..]) {
            (GuaranteeKey::Package(hash), [first, second])
                if first.report_hash() != second.report_hash() =>
            {
                Err(Error::Disputed(hash))
            }
            _ => Ok(found.swap_remove(0)),
        }
    }

    /// Returns the guarantee that the event at `location` has certified, if it has `key`.
    async fn verify_location(
        &self,
        key: GuaranteeKey,
        (core, index): Location,
    ) -> Result<VerifiedGuarantee, Error> {
        let archive = self.get_archive()?;
        let describe_damage = || ArchiveError::Damaged(archive.get_key_path(key));
        self.check_core(core).map_err(|_| describe_damage())?;
        let page = self.fetch_events(core, index..index.saturating_add(1)).await?;
        let event = page.range.events.first().filter(|event| event.kind == EventKind::Certified);
        let guarantee =
            self.read_archived_guarantee(index, event.ok_or_else(describe_damage)?.entry).await?;
        Ok(Some(guarantee).filter(|each| key.is_match(each)).ok_or_else(describe_damage)?)
    }

    /// Returns the archived guarantee of `entry`, which the event at `event_index` has certified.
    pub async fn read_archived_guarantee(
        &self,
        event_index: u64,
        entry: Entry,
    ) -> Result<VerifiedGuarantee, Error> {
        let (archive, location) = (self.get_archive()?, (entry.core, event_index));
        let guarantee = (archive.load_record(location).await?.guarantee)
            .ok_or(ArchiveError::NotCopied { core: entry.core, index: event_index })?;
        let epochs = self.fetch_window_epochs(entry.anchor_slot).await?;
        let schedule = self.schedule.clone();
        let verify = move || VerifiedGuarantee::verify(&*schedule, guarantee);
        match run_blocking(Pool::Short, verify).await {
            Ok(guarantee) if Entry::from(&guarantee) == entry => Ok(guarantee),
            Err(GuaranteeError::UnknownEpoch(epoch)) if epochs.contains(&epoch) => {
                Err(Error::UnknownEpoch { epoch, end_epoch: self.schedule.end_epoch() })
            }
            _ => Err(ArchiveError::Damaged(archive.get_event_path(location)).into()),
        }
    }

    /// Fetches the records of the signing window that starts at `anchor_slot`, and returns its epochs.
    pub(crate) async fn fetch_window_epochs(
        &self,
        anchor_slot: Slot,
    ) -> Result<Range<EpochIndex>, Error> {
        let window = self.parameters().get_signing_window(anchor_slot);
        let epochs = self.parameters().get_epoch_range(window.start..=window.end - 1);
        self.fetch_epochs(epochs.clone()).await.map(|()| epochs)
    }

    /// Returns the proof that was archived with `entry`. Its voters may have retired since, so its
    /// event is also verified against the present ones.
    pub(crate) async fn read_archived_proof(&self, entry: Entry) -> Result<FinalityProof, Error> {
        let (archive, key) = (self.get_archive()?, GuaranteeKey::Report(entry.report_hash.into()));
        let location @ (core, index) = (entry.core, archive.load_locations(key).await?[0].1);
        let page = self.fetch_events(core, index..index.saturating_add(1)).await?;
        let expected = page.range.events.first().copied().filter(|event| event.entry == entry);
        let (record, _) = archive.load_event(self.parameters(), location).await?;
        let (keys, voter_epoch) =
            (archive.load_voter_keys(&record.keys_hash).await?, record.head.header.voter_epoch);
        self.fetch_epochs(voter_epoch..voter_epoch.saturating_add(1)).await?;
        let schedule = self.schedule.clone();
        let verify = move || {
            let certification =
                Certification { head: record.head, event: record.proof.to_event_proof()? };
            let proof = FinalityProof {
                certification,
                keys,
                records: schedule.get_excerpt(&[voter_epoch]),
            };
            (proof.verify(&schedule).ok()?.event == expected?).then_some(proof)
        };
        let proof = run_blocking(Pool::Short, verify).await;
        Ok(proof.ok_or_else(|| ArchiveError::Damaged(archive.get_event_path(location)))?)
    }

    /// Returns `page`, unless the validators have deleted the first of `indices` and the client has an
    /// archive. Then its range is the verified start of `indices`, up to the first unreadable event.
    pub(crate) async fn restore_events(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
        page: CoreEvents,
    ) -> Result<CoreEvents, Error> {
        let page_end = (indices.start / PAGE_LEN + 1).saturating_mul(PAGE_LEN);
        let indices = indices.start..indices.end.min(page.range.get_indices().start).min(page_end);
        let Some(archive) = self.archive.as_ref().filter(|_| !indices.is_empty()) else {
            return Ok(page);
        };
        let load = |index| archive.load_event(self.parameters(), (core, index));
        let mut results = stream::iter(indices).map(load).buffered(MAX_CONCURRENT_READS);
        let (mut last_record, mut range) = results.next().await.expect("indices is not empty")?;
        while let Some(Ok((record, next))) = results.next().await
            && range.verify_before(&next).is_ok()
        {
            range.events.extend(next.events);
            last_record = record;
        }
        drop(results);
        let EventRecord { head, keys_hash, .. } = last_record;
        let load_keys = || async { archive.load_voter_keys(&keys_hash).await.ok() };
        if !self.is_signed_by_present(&head, load_keys).await? {
            let index = range.get_indices().end - 1;
            self.link_range(core, &range, page.range).await.map_err(|error| match error {
                Error::Archive(source) if !matches!(source, ArchiveError::Store { .. }) => {
                    ArchiveError::Unlinked { core, index, source: source.into() }.into()
                }
                error => error,
            })?;
        }
        Ok(CoreEvents { range, ..page })
    }

    /// Checks that the non-empty `range` is of the tree of the later range `trusted`.
    async fn link_range(
        &self,
        core: CoreIndex,
        range: &EventRange,
        mut trusted: EventRange,
    ) -> Result<(), Error> {
        let (archive, index) = (self.get_archive()?, range.get_indices().end - 1);
        let links =
            Vec::from_iter(trusted.iterate_link_indices(index).filter(|&link| link > index));
        let loads = links.iter().map(|&link| archive.load_event(self.parameters(), (core, link)));
        for (&link, loaded) in links.iter().zip(join_all(Vec::from_iter(loads)).await) {
            let loaded = loaded.map(|(_, range)| range);
            trusted = self.verify_link((core, link), loaded, &trusted).await?;
        }
        let path = archive.get_event_path((core, index));
        Ok(range.verify_peak_end(&trusted).map_err(|InvalidProof| ArchiveError::Damaged(path))?)
    }

    /// Returns the event at `location`, which ends a complete subtree before `trusted`. If `loaded` is
    /// not that event, it tries the copy in the next record, and then the validators.
    pub(super) async fn verify_link(
        &self,
        location @ (core, index): Location,
        loaded: Result<EventRange, ArchiveError>,
        trusted: &EventRange,
    ) -> Result<EventRange, Error> {
        let archive = self.get_archive()?;
        let is_valid = |range: &EventRange| {
            range.get_indices().eq([index]) && range.verify_peak_end(trusted).is_ok()
        };
        let error = match loaded {
            Ok(range) if is_valid(&range) => return Ok(range),
            Ok(_) => ArchiveError::Damaged(archive.get_event_path(location)),
            Err(error) => error,
        };
        let next = ignore_fault(archive.load_record((core, index + 1)).await)?;
        if let Some(copy) = next.and_then(|record| record.previous).filter(is_valid) {
            return Ok(copy);
        }
        let stored = self.fetch_stored_events(core, index..index + 1).await?.range;
        Ok(Some(stored).filter(is_valid).ok_or(error)?)
    }

    /// Returns the unverified slot from which the archive has the packages of `core`. It is after those
    /// that had expired when the archive was started.
    pub(crate) async fn find_first_archived_slot(&self, core: CoreIndex) -> Result<Slot, Error> {
        let (archive, parameters) = (self.get_archive()?, self.parameters());
        let progress = ignore_fault(archive.load_progress(core).await)?.unwrap_or_default();
        let (mut indices, mut has_gap, mut gap_end_slot) = (progress.indices, false, 0);
        for _ in 0..PAGE_LEN {
            if progress.lost.is_empty() || indices.is_empty() {
                break;
            }
            let gap = progress.lost.get(&indices.start);
            let start = indices.start;
            indices.start = gap.map_or(start + 1, |gap| gap.end);
            let index = match gap {
                Some(gap) => {
                    self.find_last_selected(core, start..gap.end, progress.selection).await?
                }
                None => Some(start),
            };
            let Some(index) = index else { continue };
            has_gap |= gap.is_some();
            let loaded = ignore_fault(archive.load_event(parameters, (core, index)).await)?;
            let is_copied = match &loaded {
                // Its package can expire after the record is written, and read errors can cause a gap.
                Some((_, range)) if gap.is_some() => {
                    let key = GuaranteeKey::Report(range.events[0].entry.report_hash.into());
                    ignore_fault(archive.load_locations(key).await)?.is_some()
                }
                loaded => loaded.as_ref().is_some_and(|(record, _)| record.guarantee.is_some()),
            };
            // During a verification, every event is pending.
            let is_pending = |event| {
                gap.is_none()
                    && progress.pending.contains(&index)
                    && progress.selection.has_event(event)
            };
            match &loaded {
                Some((_, range)) if is_copied || is_pending(&range.events[0]) => {
                    gap_end_slot = gap_end_slot.min(range.events[0].entry.anchor_slot);
                    break;
                }
                Some((_, range)) if has_gap => {
                    gap_end_slot = range.events[0].get_slot(parameters).saturating_add(1);
                }
                None if gap.is_none() => break,
                _ => {}
            }
        }
        let first_slot = progress.selection.first_slot.max(gap_end_slot);
        if first_slot > 0 {
            tracing::warn!(core, first_slot, "the archive has no packages of earlier slots");
        }
        Ok(first_slot)
    }

    /// Returns the last of `indices` whose package an archive with `selection` may have had to copy.
    async fn find_last_selected(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
        selection: ArchiveSelection,
    ) -> Result<Option<u64>, Error> {
        let has_builder = |guarantee: &ReportGuarantee, builder| {
            BuilderAuthorizer { core, builder }.hash() == guarantee.report.authorizer_hash
        };
        let is_selected = |(record, range): (EventRecord, EventRange)| {
            let pair = record.guarantee.as_ref().zip(selection.builder);
            selection.has_event(&range.events[0])
                && pair.is_none_or(|(guarantee, builder)| has_builder(guarantee, builder))
        };
        for index in indices.rev() {
            let loaded = self.get_archive()?.load_event(self.parameters(), (core, index)).await;
            if ignore_fault(loaded)?.is_none_or(is_selected) {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns the unverified index of the last archived event of `core` before `first_slot`, or else
    /// that of the first one.
    pub(crate) async fn find_archived_start(
        &self,
        core: CoreIndex,
        first_slot: Slot,
    ) -> Result<u64, Error> {
        let (archive, parameters) = (self.get_archive()?, self.parameters());
        let progress = ignore_fault(archive.load_progress(core).await)?.unwrap_or_default();
        let mut index = 0;
        // An unreadable event may be on either side of `first_slot`, so the search tries both.
        for is_unreadable_early in [true, false] {
            let (mut indices, mut is_start_readable) = (progress.indices.clone(), true);
            while indices.start.saturating_add(1) < indices.end {
                let middle = indices.start.midpoint(indices.end);
                let loaded = ignore_fault(archive.load_event(parameters, (core, middle)).await)?;
                let slot = loaded.map(|(_, range)| range.events[0].get_slot(parameters));
                match slot.map_or(is_unreadable_early, |slot| slot < first_slot) {
                    true => (indices.start, is_start_readable) = (middle, slot.is_some()),
                    false => indices.end = middle,
                }
            }
            index = indices.start;
            if is_start_readable {
                break;
            }
        }
        Ok(index)
    }
}
