//! Loading, flushing, merging and expiring runs.
//!
//! There is no manifest. A run's name is its range, a new run is durable before those that it
//! replaces are removed, and any range that no run covers is scanned again.

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::Index;
use super::memtable::Memtable;
use super::merge::Merge;
use super::run::{Medium, Run, get_run_name, parse_run_name};
use crate::directory::INDEX;
use crate::section_files::save_salts;
use crate::sections::{Location, Sections};
use crate::{Error, Tuning};

/// A run is merged with the newer runs once together they are this many times its size.
const MERGE_RATIO: u64 = 3;
/// At this multiple of the flush threshold, an append flushes instead of waiting for `maintain`.
pub(super) const BACKLOG_FACTOR: usize = 4;

/// Returns the indices of the oldest runs that are due for a merge. A provisional run stays small,
/// because each start rebuilds it.
pub(super) fn select_merge(runs: &[Arc<Run>], max_run_records: u64) -> Option<Range<usize>> {
    let get_size = |run: &Run| run.footer.record_count.max(1);
    (0..runs.len()).find_map(|start| {
        let totals =
            runs[start..].iter().take_while(|run| !run.is_provisional).scan(0, |total, run| {
                *total += get_size(run);
                (*total <= max_run_records).then_some(*total)
            });
        let (last, total) = totals.enumerate().last()?;
        (total >= (MERGE_RATIO + 1) * get_size(&runs[start])).then_some(start..start + last + 1)
    })
}

pub(super) fn contains_run(runs: &[Arc<Run>], run: &Arc<Run>) -> bool {
    runs.iter().any(|other| Arc::ptr_eq(other, run))
}

impl Index {
    /// Loads the runs, and notes the gaps between them. [`Self::replay`] must follow.
    pub fn open(sections: Arc<Sections>, mut tuning: Tuning) -> Result<Self, Error> {
        // All validators store the same records. Varying the threshold by 25% either way keeps
        // them from flushing and merging in the same slot.
        let mean = tuning.flush_records.max(1);
        tuning.flush_records = mean - mean / 4 + sections.salt.0 as usize % (mean / 2 + 1);
        let (state, flush_lock, merges, scanned_rows) = Default::default();
        let mut index = Self { sections, tuning, state, flush_lock, merges, scanned_rows };

        for run in index.load_runs()? {
            let state = index.state.get_mut();
            let gap = state.memtable.range.end..run.range.start;
            state.gaps.extend(index.sections.has_retained_part(&gap).then_some(gap));
            index.sections.add_table(&run.footer.sections);
            state.memtable = Memtable::new(run.range.end);
            Arc::make_mut(&mut state.runs).push(Arc::new(run));
        }
        Ok(index)
    }

    /// Opens the usable runs in order, and removes the other runs and their temporary files.
    fn load_runs(&self) -> Result<Vec<Run>, Error> {
        let directory = &self.sections.directory;
        let mut names = directory.list(INDEX)?;
        names.retain(|name| parse_run_name(name.trim_end_matches('~')).is_some());
        let files = names.into_iter().map(|name| (parse_run_name(&name), name));
        let widest_first = files.sorted_by_key(|(range, _)| {
            range.as_ref().map(|range| (range.start, Reverse(range.end)))
        });
        let mut runs: Vec<Run> = Vec::new();
        for (range, name) in widest_first {
            let name = format!("{INDEX}/{name}");
            let end = runs.last().map_or(Location(0), |run| run.range.end);
            let run = match range.filter(|range| range.start >= end) {
                Some(range) => Run::open(directory.open(&name)?, self.sections.salt, range).ok(),
                None => None,
            };
            match run {
                Some(run) if run.matches_sections(&self.sections)? => runs.push(run),
                _ => match directory.remove(&name) {
                    // A later start rejects the file again.
                    Err(Error::Io { source, .. })
                        if source.kind() == ErrorKind::ReadOnlyFilesystem => {}
                    result => result?,
                },
            }
        }
        if self.sections.initial_files.values().any(|file| file.is_replaced) {
            directory.sync(INDEX)?;
            save_salts(directory, self.sections.salt, &self.sections.initial_files)?;
        }
        Ok(runs)
    }

    /// Bounds the memtable when `maintain` is late or busy with a long merge.
    pub fn flush_backlog(&self) -> Result<(), Error> {
        let limit = BACKLOG_FACTOR * self.tuning.flush_records;
        let is_over_limit = self.state.read().memtable.slots.len() >= limit;
        if is_over_limit { self.flush() } else { Ok(()) }
    }

    /// Writes the memtable as a run if it has reached the threshold.
    fn flush(&self) -> Result<(), Error> {
        let _flush_lock = self.flush_lock.lock();
        let mut state = self.state.write();
        if state.flushing.is_none() && state.memtable.slots.len() >= self.tuning.flush_records {
            let next = Memtable::new(state.memtable.range.end);
            state.flushing = Some(Arc::new(mem::replace(&mut state.memtable, next)));
        }
        let Some(memtable) = state.flushing.clone() else { return Ok(()) };
        drop(state);

        let run = Arc::new(Run::write_memtable(&self.sections, &memtable, Medium::Disk)?);
        let mut state = self.state.write();
        Arc::make_mut(&mut state.runs).push(run);
        state.flushing = None;
        Ok(())
    }

    /// Flushes the memtable and writes the runs in memory to the disk. The replacement of damaged runs
    /// and the merges each advance by `merge_step_rows` rows.
    pub fn maintain(&self) -> Result<(), Error> {
        let flush_result = self.flush();
        let Some(mut merges) = self.merges.try_lock() else { return flush_result };
        self.replace_damaged_runs(&mut merges.replacement)?;
        flush_result?;
        self.persist_runs()?;
        self.advance_merges(&mut merges.active)
    }

    /// Continues `merges` and starts those that are due, smallest first, for `merge_step_rows` rows.
    pub(super) fn advance_merges(&self, merges: &mut Vec<Merge>) -> Result<(), Error> {
        let runs = self.get_runs();
        let is_usable = |run: &Arc<Run>| contains_run(&runs, run) && !run.is_damaged();
        let is_obsolete = |merge: &mut Merge| !merge.runs.iter().all(is_usable);
        merges.extract_if(.., is_obsolete).for_each(|merge| merge.discard(&self.sections));
        let mut row_budget = self.tuning.merge_step_rows;
        while row_budget > 0 {
            while let Some(runs) = self.find_due_runs(merges) {
                merges.push(Merge::new(&self.sections, runs)?);
            }
            merges.sort_by_key(|merge| Reverse(merge.count_records()));
            let Some(mut merge) = merges.pop() else { break };
            match merge.advance(&self.sections, &mut row_budget)? {
                Some(run) => self.replace_runs(&merge.runs, vec![run])?,
                None => merges.push(merge),
            }
        }
        Ok(())
    }

    /// Returns the oldest runs that are due for a merge, and are neither damaged nor in `merges`.
    fn find_due_runs(&self, merges: &[Merge]) -> Option<Vec<Arc<Run>>> {
        let state = self.state.read();
        let is_idle = |run: &Arc<Run>| {
            !run.is_damaged() && merges.iter().all(|merge| !contains_run(&merge.runs, run))
        };
        // The name of a merged run would claim the records of a gap between its parts.
        let may_join = |older: &Arc<Run>, newer: &Arc<Run>| {
            is_idle(older) && is_idle(newer) && !state.has_gap(older, newer)
        };
        state
            .runs
            .chunk_by(may_join)
            .find_map(|runs| Some(runs[select_merge(runs, self.tuning.max_run_records)?].to_vec()))
    }

    /// Moves the runs that are in memory to the disk. The caller holds the lock of `merges`.
    pub(super) fn persist_runs(&self) -> Result<(), Error> {
        for run in self.get_runs().iter().filter(|run| run.medium == Medium::Memory) {
            let old = std::slice::from_ref(run);
            self.replace_runs(old, vec![Merge::write_run(&self.sections, old)?])?;
        }
        Ok(())
    }

    /// Removes the runs whose sections have all expired. During a step of a merge, a later call does it.
    pub fn remove_expired_runs(&self) -> Result<(), Error> {
        let Some(_merges) = self.merges.try_lock() else { return Ok(()) };
        let runs = self.get_runs();
        let expired = runs.iter().filter(|run| self.sections.list_range(&run.range).is_empty());
        let expired = expired.cloned().collect_vec();
        if expired.is_empty() { Ok(()) } else { self.replace_runs(&expired, Vec::new()) }
    }

    pub(super) fn get_runs(&self) -> Arc<Vec<Arc<Run>>> {
        self.state.read().runs.clone()
    }

    pub(super) fn replace_runs(&self, old: &[Arc<Run>], new: Vec<Arc<Run>>) -> Result<(), Error> {
        // A rebuilt run may have replaced the file of the same name.
        let obsolete = old.iter().filter(|old| new.iter().all(|new| new.range != old.range));
        let obsolete = obsolete.cloned().collect_vec();
        let mut state = self.state.write();
        let runs = Arc::make_mut(&mut state.runs);
        runs.retain(|run| !contains_run(old, run));
        runs.extend(new);
        runs.sort_by_key(|run| run.range.start);
        drop(state);
        self.remove_files(&obsolete)
    }

    pub(super) fn remove_files(&self, runs: &[Arc<Run>]) -> Result<(), Error> {
        runs.iter().try_for_each(|run| self.sections.directory.remove(&get_run_name(&run.range)))
    }
}
