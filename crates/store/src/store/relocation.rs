//! Frees sections that hold mostly expired records, by copying the others.
//!
//! A validator that refills its disk appends old and new anchors to the same sections. Waiting for
//! their newest anchors to expire would keep each old shard for a second retention period.
//!
//! During a refill, a section also closes when its old entries are a sixteenth of the store. If
//! they are at least half of the section, their expiry moves the other entries to the newest
//! section, and the section is deleted after the next checkpoint. A full disk first frees the whole
//! blocks of the expired shards.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering;

use super::Store;
use super::read::select_current;
use super::write::Duplicates;
use crate::aligned::DIRECT_ALIGNMENT;
use crate::index::SlotRow;
use crate::record::CHECKSUM_LEN;
use crate::sections::Location;
use crate::{Entry, Error, Record, StoredRecord};

/// A section closes once its backfilled records are this fraction of the store. They arrive in the
/// order of their anchors, and so expire at about the same time.
const BACKFILL_FRACTION_DIVISOR: u64 = 16;
const MIN_BACKFILL_LEN: u64 = 128 << 10;
/// One step reads this many heads, and a live append waits for one batch.
const MAX_STEP_RECORD_COUNT: usize = 512;
const MAX_BATCH_LEN: u64 = 4 << 20;
/// The batches of one call. At one call per slot, they exceed the full load's rate.
const MAX_BATCH_COUNT: usize = 16;
/// One call searches the index rows of this part of a section's span, or of this many slots.
const SEARCH_STEPS_PER_SECTION_SPAN: u32 = 128;
const MIN_SEARCH_STEP_SLOTS: u32 = 256;

#[derive(Default)]
pub struct Relocations {
    /// The index rows before this anchor slot have been searched for candidates.
    searched_slot_end: u32,
    /// The sections with an expired backfilled record.
    sections: BTreeMap<u32, Stage>,
    /// Those of them whose expired shards were discarded.
    discarded_sections: BTreeSet<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unexamined,
    /// It expires as any other section.
    Kept,
    /// Once `due_slot` is the oldest retained anchor, the records from `offset` on are copied.
    /// `record_count` heads precede `offset`.
    Copying {
        due_slot: u32,
        offset: u64,
        record_count: u32,
    },
    /// It stays until a saved checkpoint counts the copies instead.
    Copied,
}

impl Store {
    /// Copies some of the records from `anchor_slot_end` on out of sections whose backfilled records
    /// have expired. Call it about once per slot. [`Self::confirm_checkpoint`] completes the work.
    pub fn relocate_records(&self, anchor_slot_end: u32) -> Result<(), Error> {
        self.check_indexed()?;
        self.find_backfilled_sections(anchor_slot_end)?;
        let stages = self.relocations.lock().sections.clone();
        let mut discard_result = Ok(());
        for (section, mut stage) in stages {
            if stage == Stage::Unexamined && self.writer.lock().is_closed(section) {
                stage = self.examine_section(section)?;
                self.relocations.lock().sections.insert(section, stage);
            }
            let is_due =
                matches!(stage, Stage::Copying { due_slot, .. } if due_slot <= anchor_slot_end);
            if (is_due || stage == Stage::Copied) && self.write_failures.is_failing() {
                discard_result =
                    discard_result.and(self.discard_expired_shards(section, anchor_slot_end));
            }
        }
        let stages = self.relocations.lock().sections.clone();
        let mut remaining_batch_count = MAX_BATCH_COUNT;
        for (section, mut stage) in stages {
            while let Stage::Copying { due_slot, .. } = stage
                && due_slot <= anchor_slot_end
                && remaining_batch_count > 0
            {
                remaining_batch_count -= 1;
                stage = self.copy_batch(section, stage, anchor_slot_end)?;
                self.relocations.lock().sections.insert(section, stage);
            }
        }
        discard_result
    }

    /// Frees the whole disk blocks of the shards in `section` that are anchored before `anchor_slot_end`,
    /// so that a full disk has room for the copies and the checkpoint. The heads stay, because the
    /// checkpoint counts them.
    fn discard_expired_shards(&self, section: u32, anchor_slot_end: u32) -> Result<(), Error> {
        if self.relocations.lock().discarded_sections.contains(&section) {
            return Ok(());
        }
        self.discarded_anchor_end.fetch_max(anchor_slot_end, Ordering::SeqCst);
        let (file, block_len) = (self.sections.open_file(section)?, DIRECT_ALIGNMENT as u64);
        self.sections.scan(get_range_from(Location::new(section, 0)), |record| {
            let range = record.get_blocks_range();
            // Without its last checksum, a section would look truncated.
            let end = range.end.saturating_sub(CHECKSUM_LEN as u64) / block_len * block_len;
            let range = range.start.next_multiple_of(block_len)..end;
            if record.entry.anchor_slot < anchor_slot_end && !range.is_empty() {
                file.discard_range(range)?;
            }
            Ok(())
        })?;
        self.relocations.lock().discarded_sections.insert(section);
        self.save_expired_end(anchor_slot_end)
    }

    /// Returns whether a shard of `anchor_slot` that fails its checksum has expired, and is no damage.
    pub(super) fn may_be_discarded(&self, anchor_slot: u32) -> bool {
        anchor_slot < self.discarded_anchor_end.load(Ordering::SeqCst)
    }

    /// Returns the sections whose unexpired records all have a durable copy in a later one.
    pub(super) fn list_copied_sections(&self) -> BTreeSet<u32> {
        let sections = &self.relocations.lock().sections;
        sections.iter().filter(|(_, stage)| **stage == Stage::Copied).map(|(&n, _)| n).collect()
    }

    /// A record is *backfilled* if it is older than its section's newest by more than a section's span.
    pub(super) fn is_backfilled(&self, anchor_slot: u32, newest_anchor_slot: u32) -> bool {
        newest_anchor_slot.saturating_sub(anchor_slot) > self.section_slots
    }

    /// Returns whether a section with `backfilled_len` bytes of backfilled records must close.
    pub(super) fn is_backfill_full(&self, backfilled_len: u64) -> bool {
        backfilled_len >= MIN_BACKFILL_LEN
            && backfilled_len >= self.get_stats().section_bytes / BACKFILL_FRACTION_DIVISOR
    }

    fn find_backfilled_sections(&self, anchor_slot_end: u32) -> Result<(), Error> {
        let start = self.relocations.lock().searched_slot_end;
        let start = start.max(self.get_anchor_slots().start.min(anchor_slot_end));
        // After a start, the oldest run may have gigabytes of expired rows.
        let step_slots =
            MIN_SEARCH_STEP_SLOTS.max(self.section_slots / SEARCH_STEPS_PER_SECTION_SPAN);
        let (end, mut found) =
            (anchor_slot_end.min(start.saturating_add(step_slots)), BTreeSet::new());
        let first = SlotRow::encode_bound((start, [0; 32]), 0);
        let last = SlotRow::encode_bound((end, [0; 32]), 0);
        self.index.visit_reports(first, last, |rows| {
            found.extend(rows.iter().map(|row| row.location.get_section()));
            Ok(ControlFlow::Continue(()))
        })?;
        let table = self.sections.table.read().clone();
        let mut relocations = self.relocations.lock();
        for section in found {
            let newest = table.get(&section).map_or(0, |totals| totals.max_anchor_slot);
            if self.is_backfilled(anchor_slot_end.saturating_sub(1), newest) {
                relocations.sections.entry(section).or_insert(Stage::Unexamined);
            }
        }
        relocations.sections.retain(|section, _| table.contains_key(section));
        relocations.discarded_sections.retain(|section| table.contains_key(section));
        relocations.searched_slot_end = end;
        Ok(())
    }

    /// A relocation copies no more than it frees. Otherwise the copies, which are backfilled in their
    /// new section, could cause ever larger ones.
    fn examine_section(&self, section: u32) -> Result<Stage, Error> {
        let totals = self.sections.table.read().get(&section).copied().unwrap_or_default();
        let (mut backfilled_len, mut other_len, mut due_slot) = (0, 0, 0);
        self.sections.scan(get_range_from(Location::new(section, 0)), |record| {
            if self.is_backfilled(record.entry.anchor_slot, totals.max_anchor_slot) {
                backfilled_len += record.get_encoded_len();
                due_slot = due_slot.max(record.entry.anchor_slot + 1);
            } else {
                other_len += record.get_encoded_len();
            }
            Ok(())
        })?;
        let is_worthwhile = backfilled_len >= other_len;
        Ok(if is_worthwhile {
            Stage::Copying { due_slot, offset: 0, record_count: 0 }
        } else {
            Stage::Kept
        })
    }

    /// Copies the next current, unexpired records of `section`, and returns the stage after `stage`.
    fn copy_batch(&self, section: u32, stage: Stage, anchor_slot_end: u32) -> Result<Stage, Error> {
        let Stage::Copying { due_slot, mut offset, mut record_count } = stage else {
            return Ok(stage);
        };
        let range = get_range_from(Location::new(section, offset));
        let records = self.sections.read_first_records(range, MAX_STEP_RECORD_COUNT)?;
        if records.is_empty() {
            // A damaged or unreadable head may belong to a record that has no copy.
            let totals = self.sections.table.read().get(&section).copied().unwrap_or_default();
            let is_complete =
                record_count == totals.record_count && !self.sections.is_partly_scanned(section);
            if !is_complete {
                return Ok(Stage::Kept);
            }
            self.expired_roots.save_relocated(section, anchor_slot_end)?;
            return Ok(Stage::Copied);
        }
        let (mut copies, mut batch_len) = (Vec::new(), 0);
        for record in records {
            (offset, record_count) = (record.get_blocks_range().end, record_count + 1);
            if record.entry.anchor_slot >= anchor_slot_end && self.is_current(&record)? {
                let shard = match record.shard_index().map(|_| self.read_shard(&record)).transpose()
                {
                    Err(Error::Damaged { .. }) => return Ok(Stage::Kept),
                    result => result?,
                };
                batch_len += record.get_encoded_len();
                copies.push(Record { entry: record.entry, shard });
            }
            if batch_len >= MAX_BATCH_LEN {
                break;
            }
        }
        self.append_batch(&copies, Duplicates::Keep)?;
        Ok(Stage::Copying { due_slot, offset, record_count })
    }

    /// Appends a copy of each current record of the report of each of `entries`, with that entry. It
    /// adds no report, and skips one with a damaged record, which a copy could not supersede.
    pub fn replace_entries(&self, entries: &[Entry]) -> Result<(), Error> {
        self.check_indexed()?;
        let (mut copies, mut batch_len) = (Vec::new(), 0);
        for entry in entries {
            let rows = self.index.get_rows((entry.anchor_slot, entry.report_hash))?;
            let read_copy = |row: &SlotRow| {
                let damaged = Error::Damaged { report_hash: entry.report_hash };
                let record = self.read_head(row.location)?.ok_or(damaged)?;
                let shard = row.shard_index.map(|_| self.read_shard(&record)).transpose()?;
                Ok((Record { entry: entry.clone(), shard }, record.get_encoded_len()))
            };
            let records: Vec<_> = match select_current(&rows).map(read_copy).collect() {
                Err(Error::Damaged { .. } | Error::Expired { .. } | Error::NoShard { .. }) => {
                    continue;
                }
                result => result?,
            };
            // Rows are newest first, and the copies keep that order.
            for (record, len) in records.into_iter().rev() {
                copies.push(record);
                batch_len += len;
            }
            if batch_len >= MAX_BATCH_LEN {
                self.append_batch(&mem::take(&mut copies), Duplicates::Keep)?;
                batch_len = 0;
            }
        }
        self.append_batch(&copies, Duplicates::Keep)
    }

    fn is_current(&self, record: &StoredRecord) -> Result<bool, Error> {
        let rows = self.index.get_rows(record.entry.get_position())?;
        Ok(select_current(&rows).any(|row| row.location == record.location))
    }
}

/// Returns the rest of the section of `start`.
fn get_range_from(start: Location) -> Range<Location> {
    start..Location::new(start.get_section(), u64::MAX)
}
