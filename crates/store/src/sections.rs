//! The section files: which exist, what they hold, and how to scan them without an index.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Section | header, zeros up to 4,096, two tail copies 4,096 each, and batches of entries, each of which may be followed by zeros up to a multiple of 4,096. Release 0.3.0 and earlier wrote their first entry right after the header. Readers skip whatever is not an entry. |
//!
//! An append is padded instead of written to a tail copy if that adds at most 1/32 of it, or if it
//! has an entry of 32 KiB or more.
//!
//! Recovery truncates only zeros. A section that a scan could not read completely, or whose content
//! has no entry, is scanned again at the next start, and is kept until a retention window has
//! passed since the last start. A run is rebuilt if it names more bytes than its section has, or
//! lacks the section's first entries or one after its last. Each start also compares the heads of
//! the last section with the index, because a copy of a running validator can have a hole there.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment};
use crate::directory::{Directory, NamedFile, SECTIONS};
use crate::frame::Salt;
use crate::identity::{HEADER_LEN, Header};
use crate::read_window::ReadWindow;
use crate::section_files::{SectionFile, SectionFiles, examine_sections};
use crate::{Error, Position, StoredRecord};

const MAX_OPEN_FILES: usize = 32;
const MAX_MARKER_SEARCH_LEN: usize = 64 << 10;
/// One read of a scan covers the padding of a batch and the next head.
const SCAN_READ_LEN: usize = 6 << 10;

/// A section number (high 32 bits) and an offset in that section. Later records compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location(pub u64);

impl Location {
    pub const MAX: Self = Self(u64::MAX);

    pub fn new(section: u32, offset: u64) -> Self {
        Self((u64::from(section) << 32) | offset.min(u32::MAX.into()))
    }

    pub fn get_section(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn get_offset(self) -> u64 {
        self.0 & u64::from(u32::MAX)
    }
}

/// The totals of some or all of the records in one section.
#[derive(Clone, Copy, Debug, Default)]
pub struct SectionTotals {
    pub max_anchor_slot: u32,
    pub record_count: u32,
    /// Includes the padding and the damage before each record.
    pub byte_count: u32,
}

impl SectionTotals {
    pub fn add(&mut self, other: Self) {
        self.max_anchor_slot = self.max_anchor_slot.max(other.max_anchor_slot);
        self.record_count = self.record_count.saturating_add(other.record_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
    }
}

/// Totals by section number.
pub type SectionTable = BTreeMap<u32, SectionTotals>;

/// The retained sections of a data directory.
pub struct Sections {
    pub directory: Directory,
    pub salt: Salt,
    /// An index entry whose section is absent from this table has expired.
    pub table: RwLock<SectionTable>,
    /// The sections that existed at start-up.
    pub initial_files: SectionFiles,
    /// The records that were indexed although their file ends before they do.
    pub truncated_records: Mutex<Vec<(Location, Position)>>,
    /// The sections in which a read error may have hidden a record from a scan.
    partly_scanned: Mutex<BTreeSet<u32>>,
    /// Least recently used first.
    open_files: Mutex<VecDeque<(u32, Arc<NamedFile>)>>,
}

pub fn get_section_name(section: u32) -> String {
    format!("{SECTIONS}/{section:08x}")
}

/// Returns the ascending numbers of the section files. Other names, such as `lost+found`, are ignored.
pub fn list_sections(directory: &Directory) -> Result<Vec<u32>, Error> {
    let names = directory.list(SECTIONS)?.into_iter();
    Ok(names.filter_map(|name| u32::from_str_radix(&name, 16).ok()).collect())
}

impl Sections {
    /// Lists the sections. Their totals start at zero.
    pub fn open(directory: Directory, header: Header) -> Result<Self, Error> {
        let initial_files = examine_sections(&directory, header)?;
        let table = initial_files.keys().map(|&number| (number, SectionTotals::default()));
        let partly_read =
            initial_files.iter().filter(|(_, file)| file.restored_tails.has_unreadable_block);
        let partly_scanned = Mutex::new(partly_read.map(|(&number, _)| number).collect());
        Ok(Self {
            directory,
            salt: header.salt,
            table: RwLock::new(table.collect()),
            initial_files,
            truncated_records: Mutex::default(),
            partly_scanned,
            open_files: Mutex::default(),
        })
    }

    /// Returns the salt of the record at `location`.
    pub fn get_salt(&self, location: Location) -> Salt {
        self.initial_files.get(&location.get_section()).map_or(self.salt, |file| file.salt)
    }

    /// Returns false if `section` was too short at start-up for a record that ends at `offset`.
    pub fn reaches_offset(&self, section: u32, offset: u64) -> bool {
        self.initial_files.get(&section).is_none_or(|file| offset <= file.get_max_end())
    }

    /// Returns the totals of `record`, whose predecessor in the index ends at `previous_end`.
    pub fn measure_record(&self, record: &StoredRecord, previous_end: Location) -> SectionTotals {
        let section = record.location.get_section();
        let start = previous_end.max(Location::new(section, HEADER_LEN as u64)).get_offset();
        // A run that counted the missing end of a torn record would be rebuilt at every start.
        let max_end = self.initial_files.get(&section).map_or(u64::MAX, SectionFile::get_max_end);
        let byte_count = record.get_blocks_range().end.min(max_end).saturating_sub(start) as u32;
        SectionTotals { max_anchor_slot: record.entry.anchor_slot, record_count: 1, byte_count }
    }

    /// Returns whether `section` had anything but readable zeros from `offset` on at start-up.
    pub fn has_content_from(&self, section: u32, offset: u64) -> bool {
        self.initial_files.get(&section).is_some_and(|file| file.content_len > offset)
    }

    pub fn has_partly_scanned_section(&self) -> bool {
        !self.partly_scanned.lock().is_empty()
    }

    pub fn is_partly_scanned(&self, section: u32) -> bool {
        self.partly_scanned.lock().contains(&section)
    }

    /// Returns whether `section` may hold intact records that `totals` omits.
    pub fn has_unknown_content(&self, section: u32, totals: &SectionTotals) -> bool {
        self.is_partly_scanned(section)
            || totals.record_count == 0 && self.has_content_from(section, HEADER_LEN as u64)
    }

    pub fn is_retained(&self, location: Location) -> bool {
        self.table.read().contains_key(&location.get_section())
    }

    /// Returns the numbers of the retained sections that `range` touches.
    pub fn list_range(&self, range: &Range<Location>) -> Vec<u32> {
        let numbers = range.start.get_section()..=range.end.get_section();
        self.table.read().range(numbers).map(|(&number, _)| number).collect()
    }

    /// Returns whether `range` is not empty, and touches a retained section.
    pub fn has_retained_part(&self, range: &Range<Location>) -> bool {
        !range.is_empty() && !self.list_range(range).is_empty()
    }

    pub fn add_table(&self, table: &SectionTable) {
        table.iter().for_each(|(&section, &totals)| self.add_totals(section, totals));
    }

    pub fn add_totals(&self, section: u32, totals: SectionTotals) {
        self.table.write().entry(section).and_modify(|existing| existing.add(totals));
    }

    /// Returns a new handle. A cached one may date from a time when the file system was read-only.
    pub fn open_file(&self, section: u32) -> Result<NamedFile, Error> {
        let file = self.directory.open(&get_section_name(section))?;
        Ok(match self.initial_files.get(&section) {
            Some(initial) => initial.restored_tails.apply(file),
            None => file,
        })
    }

    pub fn get_file(&self, section: u32) -> Result<Arc<NamedFile>, Error> {
        let mut open_files = self.open_files.lock();
        let index = open_files.iter().rposition(|(number, _)| *number == section);
        if let Some((_, file)) = index.and_then(|index| open_files.remove(index)) {
            open_files.push_back((section, file.clone()));
            return Ok(file);
        }
        drop(open_files);

        let file = Arc::new(self.open_file(section)?);
        let mut open_files = self.open_files.lock();
        // A cached handle would keep the space of an expired section allocated.
        if self.is_retained(Location::new(section, 0)) {
            open_files.push_back((section, file.clone()));
        }
        if open_files.len() > MAX_OPEN_FILES {
            open_files.pop_front();
        }
        Ok(file)
    }

    /// Deletes the file of a section that is no longer in the table.
    pub fn remove_file(&self, section: u32) -> Result<(), Error> {
        self.open_files.lock().retain(|(number, _)| *number != section);
        self.directory.remove(&get_section_name(section))
    }

    /// Visits, in order, every record with an intact head that starts in `range`.
    pub fn scan(
        &self,
        range: Range<Location>,
        mut visit: impl FnMut(StoredRecord) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.scan_while(range, |record| visit(record).map(|()| true))
    }

    /// Returns the first `max_count` records that [`Self::scan`] would visit. `max_count` is positive.
    pub fn read_first_records(
        &self,
        range: Range<Location>,
        max_count: usize,
    ) -> Result<Vec<StoredRecord>, Error> {
        let mut records = Vec::new();
        self.scan_while(range, |record| {
            records.push(record);
            Ok(records.len() < max_count)
        })?;
        Ok(records)
    }

    /// As [`Self::scan`], until `visit` returns false.
    pub fn scan_while(
        &self,
        range: Range<Location>,
        mut visit: impl FnMut(StoredRecord) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        for section in self.list_range(&range) {
            let file = self.get_file(section)?;
            let end = range.end.min(Location::new(section, file.get_len()?));
            let start = range.start.max(Location::new(section, 0));
            let window = ReadWindow::new(&file, NamedFile::read, SCAN_READ_LEN);
            let has_read_failed = Cell::new(false);
            let read = |offset, len| {
                window.read(offset, len).or_else(|_| {
                    has_read_failed.set(true);
                    self.directory.salvage_range(&file, offset, len)
                })
            };
            let skip_to = |offset| {
                if has_read_failed.take() && offset > HEADER_LEN as u64 {
                    self.partly_scanned.lock().insert(section);
                }
            };
            let visit_record = |record| {
                has_read_failed.set(false);
                Ok(if visit(record)? { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            let salt = self.get_salt(start);
            if scan_section(read, salt, start..end, skip_to, visit_record)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

/// Visits every record with an intact head that starts in `range`, which is in one section. `read`
/// takes an offset and a length. `skip_to` gets the offset after each stretch without such a head.
pub fn scan_section(
    read: impl Fn(u64, usize) -> Result<Bytes, Error>,
    salt: Salt,
    Range { start: mut location, end }: Range<Location>,
    skip_to: impl Fn(u64),
    mut visit: impl FnMut(StoredRecord) -> Result<ControlFlow<()>, Error>,
) -> Result<ControlFlow<()>, Error> {
    while location < end {
        let next_offset = match StoredRecord::read_head_with(&read, salt, location)? {
            Some(record) => {
                let record_end = record.get_blocks_range().end;
                if visit(record)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                record_end
            }
            None => {
                let offset = find_next_marker(&read, salt, location.get_offset() + 1)?;
                skip_to(offset);
                offset
            }
        };
        location = Location::new(location.get_section(), next_offset);
    }
    Ok(ControlFlow::Continue(()))
}

/// Returns the offset of the first frame marker from `offset` on, or `u64::MAX`.
fn find_next_marker(
    read: impl Fn(u64, usize) -> Result<Bytes, Error>,
    salt: Salt,
    mut offset: u64,
) -> Result<u64, Error> {
    // After the padding of a batch, the marker starts the next block.
    let mut len = DIRECT_ALIGNMENT - get_misalignment(offset) + size_of::<Salt>();
    loop {
        let data = read(offset, len)?;
        match salt.find_marker(&data) {
            Some(index) => return Ok(offset + index as u64),
            None if data.len() < len => return Ok(u64::MAX),
            // The reads overlap, because a marker may straddle them.
            None => offset += (len - size_of::<Salt>()) as u64,
        }
        len = MAX_MARKER_SEARCH_LEN.min(len + DIRECT_ALIGNMENT);
    }
}
