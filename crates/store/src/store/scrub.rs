//! The cyclic verification of stored records.
//!
//! The scrub reads the sections in file order, with long reads that bypass the page cache. A record
//! whose head is gone shows as a shortfall against its section's count, and only the index can name it.

use std::ops::{ControlFlow, Range};

use bytes::{Buf, BufMut};

use super::Store;
use super::damage::Damage;
use super::read::select_current;
use crate::directory::NamedFile;
use crate::index::SlotRow;
use crate::read_window::ReadWindow;
use crate::sections::{Location, scan_section};
use crate::{Error, Position, ScrubReport, StoredRecord};

/// A hard disk spends more time on such a read than on the seek before it.
const MAX_READ_LEN: usize = 4 << 20;
const MIN_READ_LEN: usize = 16 << 10;
/// The state file: the scrub's cursor, then the positions of the damaged records.
const SCRUB_STATE: &str = "scrub";
const POSITION_LEN: usize = 4 + 32;
/// With this many damaged records, which take about 25 MB, the scrub waits for their repair.
const MAX_UNREPAIRED_COUNT: usize = 1 << 18;
/// They take 54 MiB of the 64 MiB that a state file can have.
const MAX_SAVED_COUNT: usize = 3 << 19;
/// It starts a cursor. Release 0.3.0 saved a position there, and takes this one for the end of a cycle.
const CURSOR_TAG: u32 = u32::MAX;

#[derive(Default)]
pub struct ScrubState {
    cursor: Cursor,
    /// The content of the state file.
    saved: (Cursor, Vec<Position>),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Cursor {
    /// The end of the last record that was checked, or the start of a section.
    location: Location,
    /// The intact heads that precede `location` in its section.
    head_count: u32,
}

impl Cursor {
    fn at_section(section: u32) -> Self {
        Self { location: Location::new(section, 0), head_count: 0 }
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        (bytes.get_u32() == CURSOR_TAG)
            .then(|| Self { location: Location(bytes.get_u64()), head_count: bytes.get_u32() })
    }
}

impl ScrubState {
    /// Without a readable `data`, a new cycle starts and finds the damage again.
    fn decode(data: &[u8]) -> Self {
        let mut items = data.as_chunks::<POSITION_LEN>().0.iter();
        let cursor = items.next().and_then(|bytes| Cursor::decode(bytes)).unwrap_or_default();
        Self { cursor, saved: (cursor, items.map(decode_position).collect()) }
    }
}

impl Store {
    /// Verifies the next records in file order, until `byte_limit` bytes are read or the cycle ends.
    /// Every cycle reports the records that are still damaged to [`Self::take_damaged`]. It does nothing
    /// while 262,144 records are known to be damaged.
    pub fn scrub(&self, byte_limit: usize) -> Result<ScrubReport, Error> {
        self.check_indexed()?;
        let (cursor, mut report) = (&mut self.scrub_state.lock().cursor, ScrubReport::default());
        while self.damage.lock().get_count() < MAX_UNREPAIRED_COUNT {
            let Some((section, totals, end)) = self.index.find_section(cursor.location) else {
                *cursor = Cursor::default();
                return Ok(ScrubReport { is_cycle_complete: true, ..report });
            };
            if section != cursor.location.get_section() {
                *cursor = Cursor::at_section(section);
            }
            if self.scrub_section(cursor, end, byte_limit as u64, &mut report)?.is_break() {
                return Ok(report);
            }
            // Heads that a partial scan has missed are in no count, and could offset lost ones.
            let may_lack_heads =
                cursor.head_count < totals.record_count || self.sections.is_partly_scanned(section);
            // A damaged run must not stop the cycle, and its rebuild drops the rows of lost heads.
            *cursor = Cursor::at_section(section.saturating_add(1));
            if may_lack_heads {
                for row in self.list_lost_heads(Location::new(section, 0)..end)? {
                    self.verify_row(&row, &mut report)?;
                }
            }
        }
        Ok(report)
    }

    /// Verifies the records from `cursor` to `end`, which are in one section. Breaks at `byte_limit`.
    fn scrub_section(
        &self,
        cursor: &mut Cursor,
        end: Location,
        byte_limit: u64,
        report: &mut ScrubReport,
    ) -> Result<ControlFlow<()>, Error> {
        let Some(file) = self.open_section(cursor.location)? else {
            return Ok(ControlFlow::Continue(()));
        };
        let remaining_len = end.get_offset().saturating_sub(cursor.location.get_offset());
        let step_len = byte_limit.saturating_sub(report.byte_count).min(remaining_len) as usize;
        let read_len = step_len.clamp(MIN_READ_LEN, MAX_READ_LEN);
        let window = ReadWindow::new(&file, NamedFile::read_direct, read_len);
        let read = |offset, len| {
            let salvage = |_| self.check_device().and_then(|()| self.salvage(&file, offset, len));
            window.read(offset, len).or_else(salvage)
        };
        let (range, salt) = (cursor.location..end, self.sections.get_salt(end));
        let verify = |record: StoredRecord| {
            if report.byte_count >= byte_limit {
                return Ok(ControlFlow::Break(()));
            }
            let range = record.get_blocks_range();
            let has_intact_shard = || {
                let blocks = window.read(range.start, (range.end - range.start) as usize);
                blocks.is_ok_and(|blocks| record.verify_blocks(salt, &blocks))
            };
            if record.shard_index().is_none() || has_intact_shard() {
                self.damage.lock().remove(record.location);
                report.record_count += 1;
            } else {
                let rows = self.index.get_rows(SlotRow::from_record(&record).get_position())?;
                match select_current(&rows).find(|row| row.location == record.location) {
                    Some(row) => self.verify_row(row, report)?,
                    None => self.damage.lock().remove(record.location),
                }
            }
            report.byte_count += record.get_encoded_len();
            let location = Location::new(end.get_section(), range.end);
            *cursor = Cursor { location, head_count: cursor.head_count + 1 };
            Ok(ControlFlow::Continue(()))
        };
        scan_section(read, salt, range, |_| (), verify)
    }

    fn salvage(&self, file: &NamedFile, offset: u64, len: usize) -> Result<bytes::Bytes, Error> {
        self.sections.directory.salvage_range(file, offset, len)
    }

    /// Returns the current rows in `range`, which is in one section, whose heads a scan does not find.
    pub(super) fn list_lost_heads(&self, range: Range<Location>) -> Result<Vec<SlotRow>, Error> {
        let mut locations = Vec::new();
        if let Some(file) = self.open_section(range.start)? {
            let (salt, read) = (self.sections.get_salt(range.start), |offset, len| {
                self.salvage(&file, offset, len)
            });
            let add_location = |record: StoredRecord| {
                locations.push(record.location);
                Ok(ControlFlow::Continue(()))
            };
            let _ = scan_section(read, salt, range.clone(), |_| (), add_location)?;
        }
        let mut lost_rows = Vec::new();
        for row in self.index.list_section_rows(range.start.get_section())? {
            if range.contains(&row.location)
                && locations.binary_search(&row.location).is_err()
                && select_current(&self.index.get_rows(row.get_position())?)
                    .any(|current| current.location == row.location)
            {
                lost_rows.push(row);
            }
        }
        Ok(lost_rows)
    }

    /// Saves the scrub's cursor and the known damage for the next start, if either has changed.
    pub fn save_scrub_state(&self) -> Result<(), Error> {
        let mut state = self.scrub_state.lock();
        let (mut positions, first_unsaved) = self.damage.lock().list_positions(MAX_SAVED_COUNT);
        // The next start finds any further damage again, before it scrubs anything else.
        let cursor =
            first_unsaved.map_or(state.cursor, |next| Cursor::at_section(next.get_section()));
        if !self.is_indexed() {
            // `verify_saved_damage` has yet to examine these.
            positions.extend(&state.saved.1);
            positions.sort();
            positions.dedup();
        }
        if (cursor, &positions) != (state.saved.0, &state.saved.1) {
            let mut data = CURSOR_TAG.to_be_bytes().to_vec();
            data.put_u64(cursor.location.0);
            data.put_u32(cursor.head_count);
            data.resize(POSITION_LEN, 0);
            for (anchor_slot, report_hash) in &positions {
                data.put_u32(*anchor_slot);
                data.put_slice(report_hash);
            }
            self.files.write_state(SCRUB_STATE, &data)?;
            state.saved = (cursor, positions);
        }
        Ok(())
    }

    pub(super) fn load_scrub_state(&self) {
        let data = self.files.read_state(SCRUB_STATE).ok().flatten().unwrap_or_default();
        *self.scrub_state.lock() = ScrubState::decode(&data);
    }

    /// Verifies the records that were damaged at the last save: they may have been repaired.
    pub(super) fn verify_saved_damage(&self) -> Result<(), Error> {
        let positions = self.scrub_state.lock().saved.1.clone();
        for position in positions {
            for row in select_current(&self.index.get_rows(position)?) {
                self.verify_row(row, &mut ScrubReport::default())?;
            }
        }
        Ok(())
    }

    /// Verifies the record of the current `row`, and updates the known damage.
    fn verify_row(&self, row: &SlotRow, report: &mut ScrubReport) -> Result<(), Error> {
        report.record_count += 1;
        match self.find_damage(row)? {
            None => self.damage.lock().remove(row.location),
            Some(Damage::Shard) if self.may_be_discarded(row.anchor_slot) => {}
            Some(damage) if self.sections.is_retained(row.location) => {
                self.damage.lock().insert(row.location, row.get_position(), damage);
                report.damaged_count += 1;
            }
            Some(_expired_meanwhile) => {}
        }
        Ok(())
    }

    /// Reads the whole record of `row`, and returns any damage.
    pub(super) fn find_damage(&self, row: &SlotRow) -> Result<Option<Damage>, Error> {
        let Some(record) = self.read_head(row.location)? else { return Ok(Some(Damage::Head)) };
        let is_intact = row.shard_index.is_none() || self.has_intact_shard(&record)?;
        Ok((!is_intact).then_some(Damage::Shard))
    }

    fn has_intact_shard(&self, record: &StoredRecord) -> Result<bool, Error> {
        let Some(file) = self.open_section(record.location)? else { return Ok(false) };
        let range = record.get_blocks_range();
        let blocks = match (range.end - range.start) as usize {
            len if len < self.direct_record_bytes => file.read(range.start, len),
            len => file.read_direct(range.start, len),
        };
        if blocks.is_err() {
            self.check_device()?;
        }
        Ok(blocks.is_ok_and(|blocks| {
            record.verify_blocks(self.sections.get_salt(record.location), &blocks)
        }))
    }
}

fn decode_position(bytes: &[u8; POSITION_LEN]) -> Position {
    let (mut input, mut report_hash) = (&bytes[..], [0; 32]);
    let anchor_slot = input.get_u32();
    input.copy_to_slice(&mut report_hash);
    (anchor_slot, report_hash)
}
