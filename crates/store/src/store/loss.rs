//! Detects records that have left the directory otherwise than by expiry.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;

use bytes::{Buf, BufMut};

use super::Store;
use super::damage::Damage;
use crate::Error;
use crate::directory::SECTIONS;
use crate::error::WithPath;
use crate::sections::{Location, get_section_name};

/// The state file with the `anchor_slot_end` of the last expiry that removed a section or a shard.
const EXPIRED_END_STATE: &str = "expired-end";
const CHECKPOINT_ROW_LEN: usize = 4 + 8 + 4 + 4;

impl Store {
    /// Describes the acknowledged records, for [`Self::has_lost_records`] after a restart.
    pub fn encode_checkpoint(&self) -> Result<Vec<u8>, Error> {
        self.check_indexed()?;
        // The copies precede this call, so the counts below include them.
        let copied_sections = self.list_copied_sections();
        let mut writer = self.writer.lock();
        self.finish_recovery(&mut writer)?;
        let mut checkpoint = self.index.get_end().0.to_be_bytes().to_vec();
        let table = self.sections.table.read();
        for (&section, totals) in
            table.iter().filter(|(section, _)| !copied_sections.contains(section))
        {
            checkpoint.put_u32(section);
            checkpoint.put_u64(self.sections.get_salt(Location::new(section, 0)).0);
            checkpoint.put_u32(totals.max_anchor_slot);
            checkpoint.put_u32(totals.record_count);
        }
        Ok(checkpoint)
    }

    /// Notes that `checkpoint` is durable. The next [`Self::expire`] then removes the relocated sections
    /// that it omits, whose absence a start would otherwise take for a loss.
    pub fn confirm_checkpoint(&self, checkpoint: &[u8]) {
        let Some((end, rows)) = checkpoint.split_first_chunk() else { return };
        let last_section = Location(u64::from_be_bytes(*end)).get_section();
        let counted =
            Vec::from_iter(rows.chunks_exact(CHECKPOINT_ROW_LEN).map(|mut row| row.get_u32()));
        let mut sections = self.list_copied_sections();
        sections.retain(|section| *section <= last_section && !counted.contains(section));
        if !sections.is_empty() {
            let mut pending_removals = self.pending_removals.lock();
            self.sections.table.write().retain(|section, _| !sections.contains(section));
            pending_removals.extend(sections);
        }
    }

    /// Returns whether the index lacks an unexpired record that it had at `checkpoint`. Call it
    /// before the first append, and after [`Error::IndexIncomplete`] again once the index is rebuilt.
    pub fn has_lost_records(&self, mut checkpoint: &[u8]) -> Result<bool, Error> {
        let Ok(end) = checkpoint.try_get_u64().map(Location) else { return Ok(true) };
        let mut writer = self.writer.lock();
        for mut row in checkpoint.chunks_exact(CHECKPOINT_ROW_LEN) {
            writer.reserve_section(row.get_u32());
        }
        self.check_indexed()?;
        let record_counts = self.count_records_before(end, writer.unconfirmed_batch)?;
        let expired_end = self.read_expired_end();
        let mut has_lost = false;
        for mut row in checkpoint.chunks_exact(CHECKPOINT_ROW_LEN) {
            let (section, salt) = (row.get_u32(), row.get_u64());
            let (max_anchor_slot, expected_count) = (row.get_u32(), row.get_u32());
            let is_same_file = self.sections.get_salt(Location::new(section, 0)).0 == salt;
            let record_count = *record_counts.get(&section).filter(|_| is_same_file).unwrap_or(&0);
            has_lost |= record_count < expected_count && max_anchor_slot >= expired_end;
        }
        self.has_found_loss.fetch_or(has_lost, Ordering::SeqCst);
        Ok(has_lost)
    }

    /// Returns whether [`Self::has_lost_records`] has found a loss since the start, or a read error
    /// has hidden a part of a section from a scan.
    pub fn may_lack_records(&self) -> bool {
        self.has_found_loss.load(Ordering::SeqCst) || self.sections.has_partly_scanned_section()
    }

    /// Returns the counts of the sections up to that of `end`. Later records must not offset a loss.
    fn count_records_before(
        &self,
        end: Location,
        unconfirmed_batch: Option<Location>,
    ) -> Result<BTreeMap<u32, u32>, Error> {
        let mut counts: BTreeMap<_, _> = (self.sections.table.read().iter())
            .map(|(&section, totals)| (section, totals.record_count))
            .collect();
        // A disk that refuses syncs still has its last batch.
        self.sections.scan(
            unconfirmed_batch.unwrap_or(Location::MAX)..Location::MAX,
            |record| {
                *counts.entry(record.location.get_section()).or_default() += 1;
                Ok(())
            },
        )?;
        let count = counts.entry(end.get_section()).or_default();
        self.sections.scan(end..Location::new(end.get_section(), u64::MAX), |_| {
            *count = count.saturating_sub(1);
            Ok(())
        })?;
        Ok(counts)
    }

    /// Marks the records of the last section that a run has, and the file lacks. `indexed_end` is the
    /// end of the runs that the start loaded.
    ///
    /// A copy of a running store may have read zeros that appends overwrote later. Only the section
    /// that was the last when the copy listed them can have such a hole.
    pub(super) fn find_holes(&self, indexed_end: Location) -> Result<(), Error> {
        let Some(&section) = self.sections.initial_files.keys().next_back() else { return Ok(()) };
        let range = Location::new(section, 0)..indexed_end;
        if range.is_empty() {
            return Ok(());
        }
        // An unconfirmed batch is not counted yet, and must not offset a hole. Nor must a gap.
        let counted_end = self.writer.lock().unconfirmed_batch.unwrap_or(Location::MAX);
        let (gaps, mut head_count) = (self.index.list_gaps(), 0);
        self.sections.scan(range.start..counted_end, |record| {
            head_count += u32::from(!gaps.iter().any(|gap| gap.contains(&record.location)));
            Ok(())
        })?;
        if head_count >= self.sections.table.read()[&section].record_count {
            return Ok(());
        }
        // A damaged run is rebuilt from the sections, which drops the rows of the hole.
        let section_end = Location::new(section, u64::MAX);
        for row in self.list_lost_heads(range.start..range.end.min(section_end)).unwrap_or_default()
        {
            self.damage.lock().insert(row.location, row.get_position(), Damage::Head);
        }
        // The next start may have a later last section. A full disk creates none.
        let _ = self.save_scrub_state();
        Ok(())
    }

    /// Returns the slot before which any release has removed records by expiry, or 0 if that is unknown.
    pub fn read_expired_end(&self) -> u32 {
        let saved_end = self.files.read_state(EXPIRED_END_STATE).ok().flatten();
        saved_end.and_then(|mut value| value.try_get_u32().ok()).unwrap_or(0)
    }

    /// Tells the next start that sections before `anchor_slot_end` are absent by expiry.
    pub(super) fn save_expired_end(&self, anchor_slot_end: u32) -> Result<(), Error> {
        self.files.write_state(EXPIRED_END_STATE, &anchor_slot_end.to_be_bytes())
    }

    /// Returns a path of the directory that was deleted or replaced from outside. From then on every
    /// write fails, and the store must be opened again. It does no I/O.
    pub fn get_displaced_path(&self) -> Option<&Path> {
        self.pinned_paths.get_displaced_path()
    }

    /// Finds a displaced directory or section that no write has touched.
    pub(super) fn check_paths(&self) -> Result<(), Error> {
        let directory = &self.sections.directory;
        let sections = self.sections.list_range(&(Location(0)..Location::MAX));
        let names = directory.list(SECTIONS)?;
        let names = Vec::from_iter(names.iter().map(|name| format!("{SECTIONS}/{name}")));
        for section in sections {
            let name = get_section_name(section);
            if names.binary_search(&name).is_err()
                && self.sections.is_retained(Location::new(section, 0))
            {
                self.pinned_paths.mark_displaced(&directory.get_path(&name));
            }
        }
        self.pinned_paths.check_layout().with_path(&directory.root)
    }
}
