//! Appending records.

use std::collections::BTreeSet;

use super::Store;
use super::read::select_current;
use super::recent_packages::RecentPackages;
use super::recent_reports::RecentReports;
use super::recovery::UnfinishedSection;
use crate::append_file::AppendFile;
use crate::directory::{IDENTITY_FILE, SECTIONS, allow_absent};
use crate::error::check_max_len;
use crate::identity::Header;
use crate::sections::{Location, SectionTotals, get_section_name};
use crate::tail_copy::SECTION_RECORDS_START;
use crate::{Error, Record, StoredRecord};

/// With the section size limit, this keeps every offset within 32 bits.
const MAX_BATCH_LEN: usize = 1 << 30;
/// Several shards of the largest package at 1,023 validators.
const PROBE_LEN: usize = 1 << 20;

/// The state of the end of the last section.
pub struct Writer {
    /// The start of the previous process's last batch, until it is recovered.
    pub unconfirmed_batch: Option<Location>,
    /// The writes that must follow the recovery of that batch, and precede any other.
    pub unfinished_section: Option<UnfinishedSection>,
    /// Each process starts a new section, so no write follows a torn one.
    active: Option<ActiveSection>,
    next_section: u32,
    /// The content of `identity`, and the start of each new section.
    header: Header,
    /// Absent until the index is complete.
    recent_reports: Option<RecentReports>,
    /// The length of the longest record that the disk has refused since the last successful probe.
    refused_len: usize,
}

struct ActiveSection {
    number: u32,
    file: AppendFile,
    /// A record with this anchor or a later one starts the next section.
    anchor_slot_end: u32,
    /// The length of its records whose anchors are much older than its first batch's.
    backfilled_len: u64,
}

/// What an append does with a record that is already stored intact.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duplicates {
    Skip,
    Keep,
}

impl Writer {
    pub fn new(last_batch: Location, header: Header) -> Self {
        let next_section = last_batch.get_section().saturating_add(1);
        Self {
            unconfirmed_batch: Some(last_batch),
            unfinished_section: None,
            active: None,
            next_section,
            header,
            recent_reports: None,
            refused_len: 0,
        }
    }

    /// Keeps new sections from taking the number of `section`, whose file may be absent for a time.
    pub fn reserve_section(&mut self, section: u32) {
        self.next_section = self.next_section.max(section.saturating_add(1));
    }

    /// Returns whether `section` has all the records that it will ever have.
    pub fn is_closed(&self, section: u32) -> bool {
        self.unconfirmed_batch.is_none()
            && self.unfinished_section.is_none()
            && self.active.as_ref().is_none_or(|active| active.number != section)
    }

    /// Recovery examines only the last section, so the active one must end cleanly before another starts.
    fn close_section(&mut self) -> Result<(), Error> {
        self.active.iter_mut().try_for_each(|active| active.file.trim())?;
        self.active = None;
        Ok(())
    }

    /// Removes what a failed append has left in the active section. If the section expires, and its
    /// removal fails, a later start would index those bytes without verifying them.
    pub fn truncate_failed_append(&mut self) -> Result<(), Error> {
        self.active.iter_mut().try_for_each(|active| active.file.truncate_failed_append())
    }

    /// Stops writing to `section`. Returns false if it may hold records that are not yet indexed.
    /// `is_truncated` is the outcome of [`Self::truncate_failed_append`].
    pub fn release_section(&mut self, section: u32, is_truncated: bool) -> bool {
        self.active.take_if(|active| active.number == section && is_truncated);
        self.active.as_ref().is_none_or(|active| active.number != section)
            && self.unconfirmed_batch.is_none_or(|start| start.get_section() != section)
    }
}

impl Store {
    /// Stores `records` durably with one `fdatasync`, skipping those already stored intact.
    ///
    /// After an error, none of the new records is visible and the call may be retried.
    pub fn append(&self, records: &[Record]) -> Result<(), Error> {
        self.append_batch(records, Duplicates::Skip)
    }

    pub(super) fn append_batch(
        &self,
        records: &[Record],
        duplicates: Duplicates,
    ) -> Result<(), Error> {
        let record_lens = records.iter().map(Record::validate).collect::<Result<Vec<_>, _>>()?;
        let batch_len = record_lens.iter().sum();
        check_max_len("a batch", batch_len, MAX_BATCH_LEN)?;
        let is_direct = record_lens.iter().any(|&len| len >= self.direct_record_bytes);
        let result = self.commit_batch(records, batch_len, is_direct, duplicates);
        result.inspect_err(|_| {
            let refused_len = &mut self.writer.lock().refused_len;
            *refused_len = record_lens.into_iter().fold(*refused_len, usize::max);
            self.write_failures.mark_failing();
        })
    }

    /// Takes every step of a commit, without a record, for at least the length of any that has failed.
    pub(super) fn probe_commit(&self) -> Result<(), Error> {
        let mut writer = self.writer.lock();
        self.finish_recovery(&mut writer)?;
        self.index.flush_backlog()?;
        let anchor_slot = self.get_anchor_slots().end.saturating_sub(1);
        let probe_len = writer.refused_len.max(PROBE_LEN);
        self.select_section(&mut writer, anchor_slot)?.file.probe_append(probe_len)?;
        writer.refused_len = 0;
        Ok(())
    }

    fn commit_batch(
        &self,
        records: &[Record],
        batch_len: usize,
        is_direct: bool,
        duplicates: Duplicates,
    ) -> Result<(), Error> {
        let mut writer = self.writer.lock();
        self.finish_recovery(&mut writer)?;

        if writer.recent_reports.is_none() && self.is_indexed() {
            let first_slot = self.get_anchor_slots().end;
            writer.recent_reports = Some(RecentReports::new(first_slot));
            *self.recent_packages.write() = Some(RecentPackages::new(first_slot));
        }
        let is_new = |record: &Record| {
            (writer.recent_reports.as_ref())
                .is_some_and(|recent| recent.is_new(record.entry.get_position()))
        };
        let (mut new_records, mut superseded) = (Vec::new(), Vec::new());
        let mut seen = BTreeSet::new();
        for record in records {
            let shard_index = record.shard.as_ref().map(|shard| shard.index);
            if seen.insert((record.entry.report_hash, shard_index))
                && (duplicates == Duplicates::Keep
                    || is_new(record)
                    || !self.is_stored(record, &mut superseded))
            {
                new_records.push(record);
            }
        }
        let anchor_slots = new_records.iter().map(|record| record.entry.anchor_slot);
        let Some(max_anchor_slot) = anchor_slots.max() else { return Ok(()) };
        self.index.flush_backlog()?;
        let version =
            new_records.iter().map(|record| record.get_format_version()).fold(0, u32::max);
        self.raise_format_version(&mut writer, version)?;

        let header = writer.header;
        let section = self.select_section(&mut writer, max_anchor_slot)?;
        let max_len =
            batch_len + if section.file.get_len() == 0 { SECTION_RECORDS_START } else { 0 };
        let mut stored = Vec::with_capacity(new_records.len());
        let encode_batch = |data: &mut Vec<u8>, start| {
            let data_start = data.len();
            if start == 0 {
                data.extend(header.encode());
                data.resize(data_start + SECTION_RECORDS_START, 0);
            }
            for record in &new_records {
                let location =
                    Location::new(section.number, start + (data.len() - data_start) as u64);
                stored.push(record.encode(data, header.salt, location, stored.is_empty()));
            }
        };
        if is_direct {
            section.file.append_direct(max_len, encode_batch)?;
            self.recent_heads.write().extend(&stored);
        } else {
            section.file.append(max_len, encode_batch)?;
        }
        let first_anchor_slot = section.anchor_slot_end.saturating_sub(self.section_slots);
        let backfilled = stored
            .iter()
            .filter(|record| self.is_backfilled(record.entry.anchor_slot, first_anchor_slot));
        section.backfilled_len += backfilled.map(StoredRecord::get_encoded_len).sum::<u64>();
        self.index.insert(&stored);
        if let Some(recent) = &mut writer.recent_reports {
            stored.iter().for_each(|record| recent.insert(record.entry.get_position()));
        }
        if let Some(recent) = &mut *self.recent_packages.write() {
            stored.iter().for_each(|record| recent.insert(&record.entry));
        }
        superseded.into_iter().for_each(|location| self.damage.lock().remove(location));
        Ok(())
    }

    /// Makes a release that lacks `version` refuse the directory, and any section of later records.
    fn raise_format_version(&self, writer: &mut Writer, version: u32) -> Result<(), Error> {
        if version > writer.header.version {
            let header = Header { version, ..writer.header };
            self.sections.directory.replace_file(IDENTITY_FILE, &header.encode())?;
            writer.close_section()?;
            writer.header = header;
        }
        Ok(())
    }

    /// Returns whether an intact copy of `record` is stored, and adds damaged ones to `superseded`.
    fn is_stored(&self, record: &Record, superseded: &mut Vec<Location>) -> bool {
        // A lookup that fails costs only a duplicate, so it does not stop the append.
        let rows = self.index.get_rows(record.entry.get_position()).unwrap_or_default();
        let shard_index = record.shard.as_ref().map(|shard| shard.index);
        if shard_index.is_none() {
            if rows.iter().any(|row| matches!(self.read_head(row.location), Ok(Some(_)))) {
                return true;
            }
        } else if let Some(row) = select_current(&rows).find(|row| row.shard_index == shard_index)
            && matches!(self.find_damage(row), Ok(None))
        {
            self.damage.lock().remove(row.location);
            return true;
        }
        let replaced = rows.iter().filter(|row| [shard_index, None].contains(&row.shard_index));
        superseded.extend(replaced.map(|row| row.location));
        false
    }

    /// Returns the section for a batch whose newest anchor is `anchor_slot`.
    fn select_section<'a>(
        &self,
        writer: &'a mut Writer,
        anchor_slot: u32,
    ) -> Result<&'a mut ActiveSection, Error> {
        if let Some(active) = &writer.active
            && active.file.get_len() > 0
            && (active.file.get_len() >= self.section_bytes.into()
                || anchor_slot >= active.anchor_slot_end
                || self.is_backfill_full(active.backfilled_len))
        {
            writer.close_section()?;
        }
        let active = match writer.active.take() {
            Some(active) => active,
            None => {
                let number = writer.next_section;
                let (directory, name) = (&self.sections.directory, get_section_name(number));
                // A failed attempt leaves an empty file. Any other was put there from outside.
                if let Some(file) = allow_absent(directory.open(&name))?
                    && file.get_len()? > 0
                {
                    self.pinned_paths.mark_displaced(&file.path);
                }
                let file = directory.create(&name)?;
                self.sections.directory.sync(SECTIONS)?;
                self.sections.table.write().insert(number, SectionTotals::default());
                writer.next_section += 1;
                let anchor_slot_end = anchor_slot.saturating_add(self.section_slots);
                ActiveSection {
                    number,
                    file: AppendFile::new_section(file, writer.header.salt),
                    anchor_slot_end,
                    backfilled_len: 0,
                }
            }
        };
        Ok(writer.active.insert(active))
    }
}
