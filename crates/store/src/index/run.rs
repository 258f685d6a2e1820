//! A run: the immutable index file for one range of locations.
//!
//! The file is the key table, the slot table, a footer frame, and the length of that frame.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Footer body | key row count 8, slot row count 8, lowest and highest anchor slot 4 each; per section: number, highest anchor slot, entry count, byte count with padding 4 each |
//!
//! The run seed is the checksum of `index/START-END` with the salt as seed. It is also the footer's
//! position.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use itertools::Itertools;

use super::buffer_file::BufferFile;
use super::memtable::Memtable;
use super::rows::{KEY_ROW_LEN, KeyRow, SLOT_ROW_LEN, SlotRow};
use super::table::{PageFile, PageWriter, Table};
use crate::directory::{INDEX, NamedFile};
use crate::frame::{self, Salt, compute_checksum};
use crate::identity::HEADER_LEN;
use crate::sections::{Location, SectionTable, SectionTotals, Sections};
use crate::{Error, StoredRecord};

/// Two files that a start wrote under one number can begin with the same guarantee.
const SAMPLED_RECORD_COUNT: usize = 2;

/// Where the pages of a run are stored.
#[derive(Clone, Copy, PartialEq)]
pub enum Medium {
    Disk,
    /// Until the disk accepts the run. A restart before that scans its range again.
    Memory,
}

pub struct Run {
    pub medium: Medium,
    pub range: Range<Location>,
    pub footer: Footer,
    pub file_len: u64,
    /// Whether it covers a partly scanned section. The footer on disk omits such a section, so the
    /// next start scans the range again.
    pub is_provisional: bool,
    pub keys: Table<KEY_ROW_LEN>,
    pub slots: Table<SLOT_ROW_LEN>,
    pages: Arc<PageFile>,
}

pub struct Footer {
    key_count: u64,
    pub record_count: u64,
    pub anchor_slots: RangeInclusive<u32>,
    /// The totals of this run's records, for every section of its range that was retained.
    pub sections: SectionTable,
}

impl Footer {
    fn encode(&self, body: &mut Vec<u8>) {
        body.put_u64(self.key_count);
        body.put_u64(self.record_count);
        body.put_u32(*self.anchor_slots.start());
        body.put_u32(*self.anchor_slots.end());
        for (&section, totals) in &self.sections {
            for field in [section, totals.max_anchor_slot, totals.record_count, totals.byte_count] {
                body.put_u32(field);
            }
        }
    }

    fn decode(mut body: Bytes) -> Option<Self> {
        let (key_count, record_count) = (body.try_get_u64().ok()?, body.try_get_u64().ok()?);
        let anchor_slots = body.try_get_u32().ok()?..=body.try_get_u32().ok()?;
        let fields = body.as_chunks().0.iter().map(|field| u32::from_be_bytes(*field));
        let sections =
            fields.tuples().map(|(section, max_anchor_slot, record_count, byte_count)| {
                (section, SectionTotals { max_anchor_slot, record_count, byte_count })
            });
        Some(Self { key_count, record_count, anchor_slots, sections: sections.collect() })
    }

    fn read(file: &NamedFile, file_len: u64, salt: Salt, seed: u64) -> Option<Self> {
        let end = file_len.checked_sub(8)?;
        let len = file.read(end, 8).ok()?.try_get_u64().ok()?;
        let start = end.checked_sub(len).filter(|_| len <= frame::MAX_BODY_LEN as u64)?;
        Self::decode(salt.decode_frame(&file.read(start, len as usize).ok()?, seed)?)
    }
}

pub fn get_run_name(range: &Range<Location>) -> String {
    format!("{INDEX}/{:016x}-{:016x}", range.start.0, range.end.0)
}

pub fn parse_run_name(name: &str) -> Option<Range<Location>> {
    let (start, end) = name.split_once('-')?;
    let parse = |text| u64::from_str_radix(text, 16).ok().map(Location);
    Some(parse(start)?..parse(end)?).filter(|range| !range.is_empty())
}

/// Binds the checksums of a run to its name.
fn compute_seed(salt: Salt, range: &Range<Location>) -> u64 {
    compute_checksum(salt.0, get_run_name(range).as_bytes())
}

impl Run {
    pub fn open(file: NamedFile, salt: Salt, range: Range<Location>) -> Result<Self, Error> {
        let (file_len, seed) = (file.get_len()?, compute_seed(salt, &range));
        let footer = Footer::read(&file, file_len, salt, seed)
            .ok_or_else(|| Error::DamagedFile { path: file.path.clone() })?;
        let pages = Arc::new(PageFile::new(file, seed));
        let keys = Table::open(pages.clone(), 0, footer.key_count)?;
        let slots = Table::open(pages.clone(), keys.end_page, footer.record_count)?;
        let medium = Medium::Disk;
        Ok(Self { medium, range, footer, file_len, is_provisional: false, keys, slots, pages })
    }

    /// Returns whether the run describes the section files that exist. One may have been absent when
    /// the run was written, or have been replaced since by an older or a newer copy, or by the
    /// section that a restored directory wrote under the same number.
    pub fn matches_sections(&self, sections: &Sections) -> Result<bool, Error> {
        for section in sections.list_range(&self.range) {
            let Some(totals) = self.footer.sections.get(&section) else { return Ok(false) };
            let start = self.range.start.max(Location::new(section, HEADER_LEN as u64));
            let end_offset = start.get_offset() + u64::from(totals.byte_count);
            if sections.initial_files.get(&section).is_some_and(|file| file.is_replaced)
                || totals.record_count > 0 && !sections.reaches_offset(section, end_offset)
            {
                return Ok(false);
            }
            let end = self.range.end.min(Location::new(section, u64::MAX));
            let mut samples = sections.read_first_records(start..end, SAMPLED_RECORD_COUNT)?;
            if sections.has_content_from(section, end_offset) {
                samples.extend(
                    sections.read_first_records(Location::new(section, end_offset)..end, 1)?,
                );
            }
            if samples.iter().any(|record| self.lacks_record(record)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A damaged page proves nothing, and the next maintenance rebuilds its run.
    fn lacks_record(&self, record: &StoredRecord) -> bool {
        let position = SlotRow::from_record(record).get_position();
        let [first, last] = [0, 0xff].map(|fill| SlotRow::encode_bound(position, fill));
        let mut rows = self.slots.iterate(first, last);
        rows.all(|row| row.is_ok_and(|row| SlotRow::decode(&row).location != record.location))
    }

    pub fn is_damaged(&self) -> bool {
        self.pages.is_damaged()
    }

    /// Writes the content of `memtable` as a run.
    pub fn write_memtable(
        sections: &Sections,
        memtable: &Memtable,
        medium: Medium,
    ) -> Result<Self, Error> {
        let mut writer =
            RunWriter::new(sections, medium, memtable.range.clone(), &memtable.sections)?;
        let mut write_rows = || {
            memtable.keys.iter().try_for_each(|row| writer.add_key_row(&row.0))?;
            writer.finish_keys()?;
            memtable.slots.iter().try_for_each(|row| writer.add_slot_row(&row.0))?;
            writer.finish(sections)
        };
        write_rows().inspect_err(|_| writer.discard(sections))
    }
}

/// Writes a run from its sorted key rows and then its sorted slot rows, less those of expired sections.
pub struct RunWriter {
    medium: Medium,
    range: Range<Location>,
    file: NamedFile,
    pages: PageWriter,
    /// With the totals of all sections that were retained at the start.
    footer: Footer,
}

impl RunWriter {
    pub fn new<'a>(
        sections: &Sections,
        medium: Medium,
        range: Range<Location>,
        totals: impl IntoIterator<Item = (&'a u32, &'a SectionTotals)>,
    ) -> Result<Self, Error> {
        let numbers = sections.list_range(&range).into_iter();
        let mut retained: SectionTable = numbers.map(|n| (n, SectionTotals::default())).collect();
        for (&section, &totals) in totals {
            retained.entry(section).and_modify(|existing| existing.add(totals));
        }
        let name = get_run_name(&range);
        let file = match medium {
            Medium::Disk => sections.directory.create_replacement(&name)?,
            Medium::Memory => {
                let path = sections.directory.get_path(&name);
                NamedFile { file: Arc::new(BufferFile::default()), path }
            }
        };
        let pages = PageWriter::new(&file, compute_seed(sections.salt, &range));
        let anchor_slots = RangeInclusive::new(u32::MAX, 0);
        let footer = Footer { key_count: 0, record_count: 0, anchor_slots, sections: retained };
        Ok(Self { medium, range, file, pages, footer })
    }

    fn is_retained(&self, location: Location) -> bool {
        self.footer.sections.contains_key(&location.get_section())
    }

    pub fn add_key_row(&mut self, row: &[u8; KEY_ROW_LEN]) -> Result<(), Error> {
        if self.is_retained(KeyRow::decode(row).location) {
            self.pages.add_row(row)
        } else {
            Ok(())
        }
    }

    pub fn finish_keys(&mut self) -> Result<(), Error> {
        self.footer.key_count = self.pages.finish_table::<KEY_ROW_LEN>()?;
        Ok(())
    }

    pub fn add_slot_row(&mut self, row: &[u8; SLOT_ROW_LEN]) -> Result<(), Error> {
        let SlotRow { anchor_slot, location, .. } = SlotRow::decode(row);
        if self.is_retained(location) {
            self.footer.anchor_slots =
                anchor_slot.min(*self.footer.anchor_slots.start())..=anchor_slot;
            self.pages.add_row(row)?;
        }
        Ok(())
    }

    /// Completes the run, durably if its medium is the disk.
    pub fn finish(&mut self, sections: &Sections) -> Result<Run, Error> {
        self.footer.record_count = self.pages.finish_table::<SLOT_ROW_LEN>()?;
        let retained = self.footer.sections.clone();
        self.footer.sections.retain(|&section, _| !sections.is_partly_scanned(section));
        let (mut encoded, seed) = (Vec::new(), compute_seed(sections.salt, &self.range));
        sections.salt.encode_frame(&mut encoded, seed, |body| self.footer.encode(body));
        encoded.put_u64(encoded.len() as u64);
        self.pages.finish(&encoded)?;
        let file = match self.medium {
            Medium::Disk => {
                sections.directory.commit_replacement(&get_run_name(&self.range), &self.file)?
            }
            Medium::Memory => self.file.sync().map(|()| self.file.clone())?,
        };
        let mut run = Run::open(file, sections.salt, self.range.clone())?;
        run.medium = self.medium;
        run.is_provisional = run.footer.sections.len() < retained.len();
        run.footer.sections = retained;
        Ok(run)
    }

    /// Frees the space of an unfinished run.
    pub fn discard(&self, sections: &Sections) {
        if self.medium == Medium::Disk {
            sections.directory.discard_replacement(&get_run_name(&self.range));
        }
    }
}
