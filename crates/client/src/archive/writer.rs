//! Copies the events and the certified packages of one core.
//!
//! The progress is written after all objects of a batch, and every other object has the same meaning
//! whoever writes it. So a crash repeats one batch, and several writers may share a store.
//!
//! The store may not be the one that the writer has opened. So before each write of the progress, it
//! confirms that the batch's objects exist, and continues from the stored progress if that has changed.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_ledger::{CoreEvents, Entry, Event, EventRange, MAX_READ_RANGES, RangeStart};
use coreguard_protocol::{
    CoreIndex, Hash, SEGMENT_LEN, Slot, VerifiedGuarantee, codec, messages::GuaranteeKey,
};
use coreguard_recovery::{Error::InvalidEncoding, SegmentSelection};
use coreguard_runtime::{ByteBudget, Pool, run_blocking};
use futures::future::try_join_all;
use rangemap::RangeSet;
use tokio::time::timeout;

use super::{
    ArchiveError, ArchiveProgress, ArchiveSelection, ArchiveStore,
    checked_store::CheckedStore,
    contents::encode_contents,
    ignore_fault,
    locations::save_package_locations,
    objects::{EventRecord, Location},
    progress::{clip_indices, subtract_indices},
    proofs::ProofVerifier,
};
use crate::{Client, Error, PackageFilter, Source, ledger::ProvenEvents};

/// The bundles and exports that are in progress. It admits three of the largest packages.
const MAX_ACTIVE_LEN: usize = 80 << 20;
/// The records that one step of the search for a gap's end reads.
const GAP_SAMPLE_COUNT: u64 = 128;
/// The validator that answers may be behind the one that has supplied the archive's last event.
const MAX_AWAITED_HEAD_COUNT: usize = 4;
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Complete,
    Copied,
    Pending,
    Lost,
}

/// The events of one step, and what the validators have supplied for them.
struct Batch {
    page: CoreEvents,
    guarantees: BTreeMap<Entry, VerifiedGuarantee>,
}

/// Copies one core's certified packages and their proofs to an [`ArchiveStore`].
pub struct ArchiveWriter {
    base_client: Client,
    /// The same client, or its [reader](Client::select_certification_reader) for the present call.
    client: Client,
    store: Arc<CheckedStore>,
    core: CoreIndex,
    progress: ArchiveProgress,
    /// What the store had at the last read or write, unless that was missing or damaged.
    saved_progress: Option<ArchiveProgress>,
    /// The events whose packages were unavailable in the present call.
    unavailable: RangeSet<u64>,
    proof_verifier: ProofVerifier,
    saved_keys_hash: Option<Hash>,
    budget: ByteBudget,
    copied_count: u64,
    lost_count: u64,
}

impl ArchiveWriter {
    /// Resumes the archive of `core` in `store`, which must have the same `selection`, or starts one.
    pub async fn open(
        client: &Client,
        store: Arc<dyn ArchiveStore>,
        core: CoreIndex,
        selection: ArchiveSelection,
    ) -> Result<Self, Error> {
        client.check_core(core)?;
        let store = Arc::new(CheckedStore::new(store, client.network().id()));
        let client = client.with_archive(store.clone());
        let saved_progress = match load_progress(&client, core, selection).await {
            Err(ArchiveError::Damaged(path)) => {
                tracing::warn!(path, "the archive's progress is damaged; checking every event");
                None
            }
            result => result?,
        };
        let progress = resume_or_start(&client, core, selection, &saved_progress).await?;
        Ok(Self {
            base_client: client.clone(),
            client,
            store,
            core,
            progress,
            saved_progress,
            unavailable: RangeSet::new(),
            proof_verifier: ProofVerifier::default(),
            saved_keys_hash: None,
            budget: ByteBudget::new(MAX_ACTIVE_LEN),
            copied_count: 0,
            lost_count: 0,
        })
    }

    /// Returns the core that it copies.
    pub fn core(&self) -> CoreIndex {
        self.core
    }

    /// Returns the state after the last batch.
    pub fn progress(&self) -> &ArchiveProgress {
        &self.progress
    }

    /// Returns the number of packages whose data this writer has stored.
    pub fn copied_count(&self) -> u64 {
        self.copied_count
    }

    /// Returns the number of events that [`ArchiveProgress::lost`] has gained since [`Self::open`].
    pub fn lost_count(&self) -> u64 {
        self.lost_count
    }

    /// Makes every passed event pending, so that its objects are verified, and copied again if needed.
    /// A gap stays lost until then, since followers start after it.
    pub fn schedule_verification(&mut self) {
        if !self.progress.indices.is_empty() {
            self.progress.pending.insert(self.progress.indices.clone());
        }
    }

    /// Copies the events up to the ledger's head, and then tries each earlier pending one once. An
    /// unavailable package becomes pending, and an expired one is logged and becomes lost. After an
    /// error or a cancellation, the next call continues.
    ///
    /// If the validators that answer may be behind the ledger, it copies what they have, and then fails
    /// with [`Error::TooFewAnswers`].
    pub async fn copy_to_head(&mut self) -> Result<(), Error> {
        let unconfirmed;
        (self.client, unconfirmed) = self.base_client.select_certification_reader().await?;
        (self.unavailable, self.proof_verifier) = Default::default();
        self.merge_stored_progress().await?;
        self.check_last_batch().await?;
        let mut remaining = self.progress.pending.clone();
        let mut head_confirmation = match (self.copy_new_events().await, unconfirmed) {
            // Validators that may have been replaced prove no fork, and replace no record.
            (Err(Error::LedgerFork { .. }), Some(error)) => return Err(error),
            (Ok(_), Some(error)) if !remaining.is_empty() => return Err(error),
            (result, Some(_)) => return result?,
            (result, None) => result?,
        };
        loop {
            // Another writer may have added some.
            remaining.extend(subtract_indices(&self.progress.pending, &self.unavailable));
            remaining = clip_indices(&remaining, &self.progress.indices);
            let Some(indices) = remaining.first().cloned() else { return head_confirmation };
            remaining.remove(indices.start..Box::pin(self.copy_batch(indices)).await?);
            // A verification can take longer than the retention.
            head_confirmation = self.copy_new_events().await?;
        }
    }

    /// The inner result is an error if the ledger may have a much later head.
    async fn copy_new_events(&mut self) -> Result<Result<(), Error>, Error> {
        let (_, head_confirmation) = Box::pin(self.client.poll_ledger_head()).await?;
        let end = Box::pin(self.fetch_event_count()).await?;
        loop {
            if self.progress.indices.end < end {
                let indices = self.progress.indices.end..end;
                self.progress.indices.end = Box::pin(self.copy_batch(indices)).await?;
            }
            self.save_progress().await?;
            if self.progress.indices.end >= end {
                return Ok(head_confirmation);
            }
        }
    }

    /// Returns the core's number of events, at a head that is not behind the archive.
    async fn fetch_event_count(&self) -> Result<u64, Error> {
        let (client, core) = (&self.client, self.core);
        for _ in 0..MAX_AWAITED_HEAD_COUNT {
            let CoreEvents { header, summary, .. } =
                client.fetch_stored_events(core, u64::MAX..u64::MAX).await?;
            if summary.event_count >= self.progress.indices.end {
                return Ok(summary.event_count);
            }
            let last = self.load_last_event().await?;
            let last = last.filter(|range| range.get_indices().start >= summary.event_count);
            if last.is_some_and(|range| range.events[0].height <= header.height) {
                return Err(Error::LedgerFork { core, height: header.height });
            }
            let _ = timeout(HEAD_TIMEOUT, client.wait_for_ledger_head(header.get_position())).await;
        }
        Err(Error::LedgerUnavailable)
    }

    /// Returns the last readable one of the events of the last batch.
    async fn load_last_event(&self) -> Result<Option<EventRange>, Error> {
        let (archive, parameters) = (self.client.get_archive()?, self.client.parameters());
        for index in self.progress.indices.clone().rev().take(MAX_READ_RANGES) {
            let loaded = ignore_fault(archive.load_event(parameters, (self.core, index)).await)?;
            if let Some((_, range)) = loaded {
                return Ok(Some(range));
            }
        }
        Ok(None)
    }

    /// Fails if the ledger of `page` lacks the archive's events, whose records it would then overwrite.
    async fn check_fork(&self, page: &CoreEvents) -> Result<(), Error> {
        let Some(last) = self.load_last_event().await? else { return Ok(()) };
        let (core, indices) = (self.core, last.get_indices());
        let has_forked = if indices.end == page.range.get_indices().start {
            last.verify_before(&page.range).is_err()
        } else {
            let stored = self.client.fetch_stored_events(core, indices.clone()).await?.range;
            stored.get_indices() == indices && stored != last
        };
        if has_forked {
            Err(Error::LedgerFork { core, height: page.header.height })
        } else {
            Ok(())
        }
    }

    /// Makes the last batch pending if the store lacks its last record. The store may have been replaced
    /// just before the write of the progress. An unreadable record does not show that.
    async fn check_last_batch(&mut self) -> Result<(), Error> {
        let Range { start, end } = self.progress.indices;
        let ArchiveProgress { pending, lost, .. } = &self.progress;
        if start >= end || [pending, lost].iter().any(|indices| indices.contains(&(end - 1))) {
            return Ok(());
        }
        match self.client.get_archive()?.load_record((self.core, end - 1)).await {
            Err(ArchiveError::Missing(_)) => {
                let indices = start.max(end.saturating_sub(MAX_READ_RANGES as u64))..end;
                self.progress.pending.extend(self.progress.lost.gaps(&indices));
            }
            result => drop(ignore_fault(result)?),
        }
        Ok(())
    }

    /// Returns the progress from which the unsaved changes have started.
    fn get_base_progress(&self) -> ArchiveProgress {
        let (selection, start) = (self.progress.selection, self.progress.indices.start);
        let empty = ArchiveProgress { selection, indices: start..start, ..Default::default() };
        self.saved_progress.clone().unwrap_or(empty)
    }

    /// Discards the unsaved results if the store lacks their objects, and otherwise applies them to the
    /// stored progress.
    async fn merge_stored_progress(&mut self) -> Result<(), Error> {
        let (core, selection) = (self.core, self.progress.selection);
        // This is first, so that the objects are confirmed for the store that has this progress.
        let loaded = load_progress(&self.client, core, selection).await;
        if let Err(error) = self.store.confirm_puts().await {
            let mut base = self.get_base_progress();
            base.pending.extend(clip_indices(&self.progress.pending, &base.indices));
            self.progress = base;
            return Err(error.into());
        }
        let stored = match loaded {
            Err(ArchiveError::Damaged(_)) if self.saved_progress.is_none() => None,
            Err(error @ ArchiveError::Damaged(_)) => {
                self.saved_progress = None;
                self.schedule_verification();
                return Err(error.into());
            }
            result => result?,
        };
        if stored == self.saved_progress {
            return Ok(());
        }
        let base = self.get_base_progress();
        let mut merged = resume_or_start(&self.client, core, selection, &stored).await?;
        if stored.is_none() || merged.indices.end < base.indices.end {
            let (expected, actual) = (base.indices.end, merged.indices.end);
            tracing::warn!(
                core,
                expected,
                actual,
                "the store has fewer events than before; copying again"
            );
        }
        merged.apply_changes(&base, &self.progress);
        let new_gaps = subtract_indices(&merged.lost, &self.progress.lost);
        self.lost_count += new_gaps.iter().map(|range| range.end - range.start).sum::<u64>();
        (self.progress, self.saved_progress) = (merged, stored);
        Ok(())
    }

    async fn save_progress(&mut self) -> Result<(), Error> {
        if self.saved_progress.as_ref() != Some(&self.progress) {
            Box::pin(self.merge_stored_progress()).await?;
        }
        if self.saved_progress.as_ref() != Some(&self.progress) {
            self.client.get_archive()?.save_progress(self.core, &self.progress).await?;
            self.saved_progress = Some(self.progress.clone());
            self.store.confirm_puts().await?;
        }
        Ok(())
    }

    /// Handles some of the first `indices`, and returns their end.
    async fn copy_batch(&mut self, indices: Range<u64>) -> Result<u64, Error> {
        let (client, core, start) = (&self.client.clone(), self.core, indices.start);
        let page = client.fetch_stored_events(core, start..start + 1).await?;
        let deleted = start..indices.end.min(page.range.get_indices().start);
        let is_new = start >= self.progress.indices.end;
        // One validator's word makes no gap, which would also unlink the earlier events.
        let proven = if deleted.is_empty() || is_new {
            let end = indices.end.min(start + MAX_READ_RANGES as u64);
            match client.fetch_event_proofs(core, start..end).await {
                Err(Error::LedgerUnavailable) if !deleted.is_empty() => None,
                // Validators can keep an expired event for longer than the next ones.
                Err(Error::LedgerUnavailable) if end > start + 1 => {
                    Some(client.fetch_event_proofs(core, start..start + 1).await?)
                }
                result => Some(result?),
            }
        } else {
            None
        };
        if let Some(ProvenEvents { page, .. }) = &proven {
            self.check_fork(page).await?;
        }
        let mut damaged = Vec::new();
        let batch = match proven {
            Some(proven) => self.copy_events(proven).await?,
            None => match client.restore_events(core, deleted.clone(), page).await {
                Ok(page) => {
                    damaged = self.proof_verifier.list_damaged_records(client, core, &page).await?;
                    Batch { page, guarantees: BTreeMap::new() }
                }
                Err(error) if error.is_archive_fault() => {
                    let is_missing = matches!(error, Error::Archive(ArchiveError::Missing(_)));
                    let end = match is_new && is_missing {
                        true => self.find_gap_end(deleted).await?,
                        false => start + 1,
                    };
                    self.record_loss(start..end, Some(error));
                    return Ok(end);
                }
                Err(error) => return Err(error),
            },
        };
        let indices = batch.page.range.get_indices();
        let events = indices.clone().zip(&batch.page.range.events);
        let copies = events.map(|(index, event)| self.copy_package(&batch, index, event));
        let mut outcomes = try_join_all(Vec::from_iter(copies)).await?;
        for index in damaged {
            outcomes[(index - indices.start) as usize] = Outcome::Lost;
        }
        let mut start = indices.start;
        for run in outcomes.chunk_by(PartialEq::eq) {
            let indices = start..start + run.len() as u64;
            start = indices.end;
            self.progress.pending.remove(indices.clone());
            self.progress.lost.remove(indices.clone());
            match run[0] {
                Outcome::Complete => {}
                Outcome::Copied => self.copied_count += run.len() as u64,
                Outcome::Pending => {
                    self.progress.pending.insert(indices.clone());
                    self.unavailable.insert(indices);
                }
                Outcome::Lost => self.record_loss(indices, None),
            }
        }
        Ok(indices.end)
    }

    /// Returns the first of `indices` that has a record, or their end. The first one must have none.
    /// They can be millions, so it reads a sample of each level, which can miss a short run of records.
    async fn find_gap_end(&self, mut indices: Range<u64>) -> Result<u64, Error> {
        let (archive, core) = (self.client.get_archive()?, self.core);
        while indices.end - indices.start > 1 {
            let step = (indices.end - indices.start).div_ceil(GAP_SAMPLE_COUNT);
            let sample = (indices.start + 1..indices.end).rev().step_by(step as usize);
            let reads = sample.map(|index| async move {
                match archive.load_record((core, index)).await {
                    Err(ArchiveError::Missing(_)) => Ok(None),
                    result => ignore_fault(result).map(|_| Some(index)),
                }
            });
            let first = try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten().min();
            let Some(first) = first else { break };
            indices = indices.start.max(first.saturating_sub(step))..first;
        }
        Ok(indices.end)
    }

    fn record_loss(&mut self, indices: Range<u64>, cause: Option<Error>) {
        tracing::error!(
            "the archive has a gap: events {} to {} of core {} have expired, and it has no intact \
             copy of their packages or proofs{}",
            indices.start,
            indices.end - 1,
            self.core,
            cause.map(|error| format!(": {error}")).unwrap_or_default()
        );
        self.lost_count += indices.end - indices.start;
        self.progress.pending.remove(indices.clone());
        self.progress.lost.insert(indices);
    }

    fn is_selected(&self, event: &Event) -> bool {
        self.progress.selection.has_event(event)
    }

    /// Writes the record of each of the `proven` events, unless a retry may still find its report.
    async fn copy_events(&mut self, proven: ProvenEvents) -> Result<Batch, Error> {
        let ProvenEvents { page, head, keys, proofs } = proven;
        let (client, core, indices) = (&self.client.clone(), self.core, page.range.get_indices());
        let (archive, keys) = (client.get_archive()?, keys.iterate_announcements().cloned());
        let keys_hash = archive.save_voter_keys(keys.collect(), self.saved_keys_hash).await?;
        self.saved_keys_hash = Some(keys_hash);

        let before = indices.start.saturating_sub(1)..indices.start;
        let previous = client.fetch_stored_events(core, before.clone()).await?.range;
        let previous =
            Some(previous).filter(|range| range.get_indices() == before && !before.is_empty());
        let previous_events = [previous].into_iter().chain(page.range.split(1).map(Some));
        let guarantees = self.fetch_guarantees(&page).await?;
        let events = indices.zip(&page.range.events).zip(proofs).zip(previous_events);
        let writes = events.map(|(((index, event), proof), previous)| {
            let is_selected = self.is_selected(event);
            let guarantee = guarantees.get(&event.entry).filter(|_| is_selected);
            let guarantee = guarantee.map(|guarantee| guarantee.guarantee().clone());
            let record = EventRecord { head: head.clone(), keys_hash, proof, previous, guarantee };
            let is_retained = event.entry.anchor_slot >= page.header.retained_start;
            async move {
                if is_selected && record.guarantee.is_none() {
                    // The put could replace the complete record that another writer is about to store.
                    if is_retained {
                        return Ok(());
                    }
                    // Even a damaged record may have the last copy of its report.
                    match archive.load_record((core, index)).await {
                        Err(ArchiveError::Missing(_)) | Ok(EventRecord { guarantee: None, .. }) => {
                        }
                        Err(ArchiveError::Damaged(_)) | Ok(_) => return Ok(()),
                        Err(error) => return Err(error),
                    }
                }
                let path = archive.get_event_path((core, index));
                archive.put_value(&path, codec::encode(&record)).await
            }
        });
        try_join_all(Vec::from_iter(writes)).await?;
        Ok(Batch { page, guarantees })
    }

    /// Returns the guarantees of the selected events that the validators or the archive have.
    async fn fetch_guarantees(
        &self,
        page: &CoreEvents,
    ) -> Result<BTreeMap<Entry, VerifiedGuarantee>, Error> {
        let (client, events) = (&self.client, page.range.get_indices().zip(&page.range.events));
        let selected = Vec::from_iter(events.filter(|(_, event)| self.is_selected(event)));
        let is_retained = |entry: &Entry| entry.anchor_slot >= page.header.retained_start;
        let entries = selected.iter().map(|(_, event)| event.entry);
        let found = match &Vec::from_iter(entries.filter(is_retained))[..] {
            [] => &Vec::new(),
            entries => &client.request_guarantees(entries).await.unwrap_or_default(),
        };
        let lookups = selected.iter().map(|&(index, &Event { entry, .. })| async move {
            let has_entry = |guarantee: &VerifiedGuarantee| Entry::from(guarantee) == entry;
            let mut guarantee = found.iter().find(|each| has_entry(each)).cloned();
            if guarantee.is_none() {
                guarantee = ignore_fault(client.read_archived_guarantee(index, entry).await)?;
            }
            if guarantee.is_none() && is_retained(&entry) {
                let lookup = client.find_guarantee(GuaranteeKey::Report(entry.report_hash.into()));
                guarantee = Box::pin(lookup).await.ok().filter(has_entry);
            }
            Ok::<_, Error>(guarantee.map(|guarantee| (entry, guarantee)))
        });
        Ok(try_join_all(Vec::from_iter(lookups)).await?.into_iter().flatten().collect())
    }

    /// Stores the package of `event` unless the archive has it. It fails only if a retry may succeed.
    async fn copy_package(
        &self,
        batch: &Batch,
        index: u64,
        event: &Event,
    ) -> Result<Outcome, Error> {
        if !self.is_selected(event) {
            return Ok(Outcome::Complete);
        }
        let (client, location, entry) = (&self.client, (self.core, index), event.entry);
        let is_expired = entry.anchor_slot < batch.page.header.retained_start;
        let failure = if is_expired { Outcome::Lost } else { Outcome::Pending };
        let guarantee = match batch.guarantees.get(&entry) {
            Some(guarantee) => Some(guarantee.clone()),
            None => ignore_fault(client.read_archived_guarantee(index, entry).await)?,
        };
        let Some(guarantee) = &guarantee else { return Ok(failure) };
        let filter = PackageFilter { cores: [].into(), builder: self.progress.selection.builder };
        if !filter.is_match(guarantee) {
            return Ok(Outcome::Complete);
        }
        let outcome = self.copy_contents(location, guarantee, is_expired).await?;
        save_package_locations(client, &batch.page.range, location, entry).await?;
        // Of several packages with one root, a lookup needs one whose contents are stored.
        if matches!(outcome, Outcome::Complete | Outcome::Copied) && guarantee.export_count() > 0 {
            let archive = client.get_archive()?;
            let path = archive.get_key_path(GuaranteeKey::SegmentsRoot(guarantee.segments_root()));
            archive.put_value(&path, codec::encode(&vec![location])).await?;
        }
        Ok(outcome)
    }

    async fn copy_contents(
        &self,
        location @ (core, index): Location,
        guarantee: &VerifiedGuarantee,
        is_expired: bool,
    ) -> Result<Outcome, Error> {
        let client = &self.client;
        let exports_len = usize::from(guarantee.export_count()) * SEGMENT_LEN;
        let bundle_len = guarantee.report().package_spec.len as usize;
        let _permit = self.budget.acquire(bundle_len + exports_len).await;
        if (is_expired || index < self.progress.indices.end)
            && Box::pin(self.is_stored(location, guarantee)).await?
        {
            return Ok(Outcome::Complete);
        }
        if is_expired {
            return Ok(Outcome::Lost);
        }
        let (bundle, exports) = match Box::pin(self.fetch_contents(guarantee)).await {
            Ok(contents) => contents,
            Err(error) => {
                tracing::warn!(core, index, %error, "cannot copy a package; retrying");
                return Ok(Outcome::Pending);
            }
        };
        let (code, owned, archive) =
            (client.parameters().code(), guarantee.clone(), client.get_archive()?);
        let encode = move || encode_contents(code, (location, &owned), bundle, &exports);
        let path = archive.get_key_path(GuaranteeKey::Report(guarantee.report_hash()));
        archive.put_parts(&path, run_blocking(Pool::Short, encode).await).await?;
        Ok(Outcome::Copied)
    }

    /// Returns whether the archive has the intact contents of `guarantee`.
    async fn is_stored(
        &self,
        location: Location,
        guarantee: &VerifiedGuarantee,
    ) -> Result<bool, Error> {
        let key = GuaranteeKey::Report(guarantee.report_hash());
        let saved = ignore_fault(self.client.get_archive()?.load_locations(key).await)?;
        Ok(saved == Some(vec![location])
            && ignore_fault(self.client.read_archived_package(guarantee).await)?.is_some())
    }

    /// Returns the bundle and the exports. The bundle is empty if only the exports can be rebuilt.
    async fn fetch_contents(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<(Bytes, Exports), Error> {
        let client = &self.client;
        let fetch = || async move {
            let options = client.prepare_read([guarantee], Source::Any).await?;
            Ok(client.recovery.fetch_package(guarantee, options).await?)
        };
        match client.run_with_clock_sync(fetch).await {
            Err(Error::Recovery(InvalidEncoding { .. })) => {}
            result => return result,
        }
        let indices = (0..guarantee.export_count()).collect();
        let selection = SegmentSelection { guarantees: vec![guarantee.clone()], indices };
        let segments = client.fetch_selection(selection, Source::Any).await?;
        let exports = run_blocking(Pool::Short, || Exports::new(segments)).await;
        Ok((Bytes::new(), exports.expect("a guarantee's export count is within the limit")))
    }
}

/// Returns the stored progress of `core`, which must have `selection`, or `None` if it is missing.
async fn load_progress(
    client: &Client,
    core: CoreIndex,
    selection: ArchiveSelection,
) -> Result<Option<ArchiveProgress>, ArchiveError> {
    match client.get_archive()?.load_progress(core).await {
        Ok(ArchiveProgress { selection: saved, .. }) if saved != selection => {
            Err(ArchiveError::OtherSelection { core, saved })
        }
        Err(ArchiveError::Missing(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `stored`, or else the progress of a new archive.
async fn resume_or_start(
    client: &Client,
    core: CoreIndex,
    selection: ArchiveSelection,
    stored: &Option<ArchiveProgress>,
) -> Result<ArchiveProgress, Error> {
    if let Some(progress) = stored {
        return Ok(progress.clone());
    }
    let (reader, _) = client.select_certification_reader().await?;
    let index = find_start(&reader, core, selection.first_slot).await?;
    Ok(ArchiveProgress { selection, indices: index..index, ..Default::default() })
}

/// Returns the index of an event of `core` before `first_slot`, or else zero.
async fn find_start(client: &Client, core: CoreIndex, first_slot: Slot) -> Result<u64, Error> {
    let head = client.refresh_ledger_head().await?;
    let start = match first_slot < head.retained_start {
        true => RangeStart::Index(0),
        false => RangeStart::Slot(first_slot),
    };
    let page = client.fetch_event_pages(head.get_position(), &[(core, start)], Slot::MAX).await?;
    let is_early = |event: &Event| event.get_slot(client.parameters()) < first_slot;
    let range = &page[0].range;
    Ok(if range.events.first().is_some_and(is_early) { range.get_indices().start } else { 0 })
}
