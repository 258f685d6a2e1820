//! The replacement of a damaged run by runs that are rebuilt from its sections, in steps.
//!
//! The damaged run serves its intact pages until then. A restart discards the progress.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::Index;
use super::maintenance::{contains_run, select_merge};
use super::memtable::Memtable;
use super::merge::Merge;
use super::run::Run;
use crate::Error;
use crate::directory::INDEX;

/// A scanned record counts as this many merged rows, because it can cost a read of its own.
const ROWS_PER_SCANNED_RECORD: u64 = 32;

pub struct Replacement {
    damaged: Arc<Run>,
    /// They cover a prefix of the range of `damaged`, and are not yet in the index.
    runs: Vec<Arc<Run>>,
    /// The unfinished merge of some of `runs`, with their indices.
    merge: Option<(Range<usize>, Merge)>,
}

impl Index {
    /// Rebuilds damaged runs for about `merge_step_rows` rows. An error keeps the progress.
    pub(super) fn replace_damaged_runs(
        &self,
        progress: &mut Option<Replacement>,
    ) -> Result<(), Error> {
        let runs = self.get_runs();
        if let Some(expired) = progress.take_if(|each| !contains_run(&runs, &each.damaged)) {
            expired.merge.iter().for_each(|(_, merge)| merge.discard(&self.sections));
            self.remove_files(&expired.runs)?;
        }
        let mut row_budget = self.tuning.merge_step_rows;
        loop {
            let Some(replacement) = progress else {
                let runs = self.get_runs();
                let Some(damaged) = runs.iter().find(|run| run.is_damaged()).cloned() else {
                    return Ok(());
                };
                // The runs in memory would otherwise leave no room for the rebuilt ones.
                if !self.has_memory_for(damaged.footer.record_count) {
                    self.persist_runs()?;
                }
                *progress = Some(Replacement { damaged, runs: Vec::new(), merge: None });
                continue;
            };
            if !replacement.advance(self, &mut row_budget)? {
                return Ok(());
            }
            let Replacement { damaged, runs, .. } = progress.take().expect("it has just advanced");
            self.replace_runs(&[damaged], runs)?;
            // After a power loss, a start would prefer the damaged run to its shorter replacements.
            self.sections.directory.sync(INDEX)?;
        }
    }
}

impl Replacement {
    /// Subtracts its work from `row_budget`, and returns whether `runs` are complete.
    fn advance(&mut self, index: &Index, row_budget: &mut u64) -> Result<bool, Error> {
        loop {
            // The disk may refuse a merge. `maintain` retries it later, and returns its error.
            let is_merging = self.advance_merges(index, row_budget).unwrap_or(false);
            let start = self.runs.last().map_or(self.damaged.range.start, |run| run.range.end);
            let range = start..self.damaged.range.end;
            if !is_merging && !index.sections.has_retained_part(&range) {
                return Ok(true);
            }
            if *row_budget == 0 {
                return Ok(false);
            }
            let (mut memtable, run_len) = (Memtable::new(start), index.get_rebuilt_run_len());
            if index.scan_into(&mut memtable, range.end, run_len)? {
                memtable.range.end = range.end;
            }
            self.runs.push(index.write_rebuilt_run(&self.runs, &memtable)?);
            *row_budget = row_budget.saturating_sub(run_len as u64 * ROWS_PER_SCANNED_RECORD);
        }
    }

    /// Merges `runs` while that is due, and returns whether `row_budget` has ended before a merge.
    fn advance_merges(&mut self, index: &Index, row_budget: &mut u64) -> Result<bool, Error> {
        loop {
            let (indices, mut merge) = match self.merge.take() {
                Some(unfinished) => unfinished,
                None => {
                    let Some(indices) = select_merge(&self.runs, index.tuning.max_run_records)
                    else {
                        return Ok(false);
                    };
                    (indices.clone(), Merge::new(&index.sections, self.runs[indices].to_vec())?)
                }
            };
            let Some(merged) = merge.advance(&index.sections, row_budget)? else {
                self.merge = Some((indices, merge));
                return Ok(true);
            };
            index.remove_files(&self.runs.splice(indices, [merged]).collect_vec())?;
        }
    }
}
