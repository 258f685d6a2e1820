//! Indexing the sections that no run covers.
//!
//! A start scans only as many records as a memtable can have held. The other ranges are *gaps*, which
//! [`Index::scan_gap`] fills while appends continue. Its runs are its only saved progress.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::Index;
use super::maintenance::BACKLOG_FACTOR;
use super::memtable::Memtable;
use super::run::{Medium, Run};
use crate::Error;
use crate::sections::Location;

fn count_records_in_memory(runs: &[Arc<Run>]) -> u64 {
    runs.iter().filter(|run| run.medium == Medium::Memory).map(|run| run.footer.record_count).sum()
}

impl Index {
    /// It exceeds any normal backlog, so an ordinary start has no gap and needs no free space.
    pub(super) fn get_rebuilt_run_len(&self) -> usize {
        2 * BACKLOG_FACTOR * self.tuning.flush_records
    }

    /// Indexes the records from the last run up to `end`, or makes them a gap if they are too many.
    /// `end` is the end of a record, or the start of a section.
    pub fn replay(&mut self, end: Location) -> Result<(), Error> {
        let mut memtable = Memtable::new(self.get_end());
        let has_reached_end = self.scan_into(&mut memtable, end, self.get_rebuilt_run_len())?;
        let state = self.state.get_mut();
        if has_reached_end {
            self.sections.add_table(&memtable.sections);
            state.memtable = memtable;
        } else {
            state.gaps.push(memtable.range.start..end);
            state.memtable = Memtable::new(end);
            *self.scanned_rows.get_mut() = memtable;
        }
        Ok(())
    }

    /// Returns the ascending ranges that are still to be indexed.
    pub fn list_gaps(&self) -> Vec<Range<Location>> {
        self.state.read().gaps.clone()
    }

    /// Scans the next records of the oldest gap, and publishes them once they fill a run or the gap.
    pub fn scan_gap(&self) -> Result<(), Error> {
        let memtable = &mut *self.scanned_rows.lock();
        let Some(gap) = self.list_gaps().into_iter().next() else { return Ok(()) };
        if memtable.range.start != gap.start {
            *memtable = Memtable::new(gap.start);
        }
        let run_len = self.get_rebuilt_run_len();
        let step_end = run_len.min(memtable.slots.len() + self.tuning.flush_records);
        if self.scan_into(memtable, gap.end, step_end)? {
            memtable.range.end = gap.end;
        } else if memtable.slots.len() < run_len {
            return Ok(());
        }
        let run = self.write_rebuilt_run(&[], memtable)?;
        let memtable = mem::take(memtable);
        let mut state = self.state.write();
        self.sections.add_table(&memtable.sections);
        state.changed_slots.extend(memtable.iterate_anchor_slots().dedup());
        state.gaps[0].start = run.range.end;
        state.gaps.retain(|gap| !gap.is_empty());
        let runs = Arc::make_mut(&mut state.runs);
        runs.insert(runs.partition_point(|other| other.range.start < run.range.start), run);
        drop(state);
        if let Some(mut merges) = self.merges.try_lock() {
            // The disk may refuse it. `maintain` retries the merge, and returns its error.
            let _ = self.advance_merges(&mut merges.active);
        }
        Ok(())
    }

    /// Adds the records that follow `memtable` and start before `end`, until it has `max_len` of them.
    /// Returns whether that was all of them.
    pub(super) fn scan_into(
        &self,
        memtable: &mut Memtable,
        end: Location,
        max_len: usize,
    ) -> Result<bool, Error> {
        let mut has_reached_end = true;
        self.sections.scan_while(memtable.range.end..end, |record| {
            has_reached_end = memtable.slots.len() < max_len;
            if has_reached_end {
                memtable.insert(&self.sections, &record);
                let (section, end) = (record.location.get_section(), record.get_blocks_range().end);
                if record.shard_index().is_some() && !self.sections.reaches_offset(section, end) {
                    let position = record.entry.get_position();
                    self.sections.truncated_records.lock().push((record.location, position));
                }
            }
            Ok(has_reached_end)
        })?;
        Ok(has_reached_end)
    }

    /// A full or read-only disk must still serve its records, so a run that it refuses stays in memory.
    /// `new_runs` are not yet in the index, and count towards the limit of that memory.
    pub(super) fn write_rebuilt_run(
        &self,
        new_runs: &[Arc<Run>],
        memtable: &Memtable,
    ) -> Result<Arc<Run>, Error> {
        let record_count = count_records_in_memory(new_runs) + memtable.slots.len() as u64;
        let run = match Run::write_memtable(&self.sections, memtable, Medium::Disk) {
            Err(_) if self.has_memory_for(record_count) => {
                Run::write_memtable(&self.sections, memtable, Medium::Memory)
            }
            result => result,
        };
        run.map(Arc::new)
    }

    pub(super) fn has_memory_for(&self, record_count: u64) -> bool {
        count_records_in_memory(&self.get_runs()) + record_count <= self.tuning.max_memory_records
    }
}
