//! A merge of runs, in steps. The largest has over a billion rows, and must not stop other maintenance.

use std::sync::Arc;

use super::rows::{KEY_ROW_LEN, SLOT_ROW_LEN};
use super::run::{Medium, Run, RunWriter};
use super::table::{Table, merge_rows};
use crate::Error;
use crate::sections::Sections;

/// The progress of writing one run that replaces others. A restart discards it.
pub struct Merge {
    /// Consecutive, and at least one.
    pub runs: Vec<Arc<Run>>,
    writer: RunWriter,
    cursor: Cursor,
}

/// The next row to copy, or a lower bound of it.
enum Cursor {
    Keys([u8; KEY_ROW_LEN]),
    Slots([u8; SLOT_ROW_LEN]),
}

impl Merge {
    pub fn new(sections: &Sections, runs: Vec<Arc<Run>>) -> Result<Self, Error> {
        let range = runs[0].range.start..runs[runs.len() - 1].range.end;
        let totals = runs.iter().flat_map(|run| &run.footer.sections);
        let writer = RunWriter::new(sections, Medium::Disk, range, totals)?;
        Ok(Self { runs, writer, cursor: Cursor::Keys([0; _]) })
    }

    /// Durably writes the run that replaces `runs`, in one step.
    pub fn write_run(sections: &Sections, runs: &[Arc<Run>]) -> Result<Arc<Run>, Error> {
        let run = Self::new(sections, runs.to_vec())?.advance(sections, &mut { u64::MAX })?;
        Ok(run.expect("no merge has 2^64 rows"))
    }

    pub fn count_records(&self) -> u64 {
        self.runs.iter().map(|run| run.footer.record_count).sum()
    }

    /// Copies up to `row_budget` rows, and subtracts them from it. Returns the run once it is durable.
    /// An error ends the merge.
    pub fn advance(
        &mut self,
        sections: &Sections,
        row_budget: &mut u64,
    ) -> Result<Option<Arc<Run>>, Error> {
        let Self { runs, writer, cursor } = self;
        let mut copy_tables = || {
            if let Cursor::Keys(next) = cursor {
                let tables = runs.iter().map(|run| &run.keys);
                if copy_rows(tables, next, row_budget, |row| writer.add_key_row(row))? {
                    writer.finish_keys()?;
                    *cursor = Cursor::Slots([0; _]);
                }
            }
            let Cursor::Slots(next) = cursor else { return Ok(None) };
            let tables = runs.iter().map(|run| &run.slots);
            let is_complete = copy_rows(tables, next, row_budget, |row| writer.add_slot_row(row))?;
            is_complete.then(|| writer.finish(sections).map(Arc::new)).transpose()
        };
        copy_tables().inspect_err(|_| self.discard(sections))
    }

    /// Frees the space of the unfinished run.
    pub fn discard(&self, sections: &Sections) {
        self.writer.discard(sections);
    }
}

/// Passes the rows of `tables` from `next` on to `add_row`, in order. Returns whether that was all.
fn copy_rows<'a, const N: usize>(
    tables: impl Iterator<Item = &'a Table<N>>,
    next: &mut [u8; N],
    row_budget: &mut u64,
    mut add_row: impl FnMut(&[u8; N]) -> Result<(), Error>,
) -> Result<bool, Error> {
    let first = *next;
    for row in merge_rows(tables.map(|table| table.iterate(first, [0xff; N]))) {
        if *row_budget == 0 {
            *next = row?;
            return Ok(false);
        }
        *row_budget -= 1;
        add_row(&row?)?;
    }
    Ok(true)
}
