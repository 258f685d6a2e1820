//! The index over the sections: a memtable in front of immutable sorted runs.
//!
//! Runs cover disjoint ranges of locations, so they are ordered by age, expire whole, and can be
//! rebuilt one at a time. Readers lock only to copy memtable rows and the list of runs.

mod buffer_file;
mod expired_roots;
mod maintenance;
mod memtable;
mod merge;
mod parent_packages;
mod rebuild;
mod replacement;
mod rows;
mod run;
mod table;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::{iter, mem};

use itertools::{Either, Itertools};
use parking_lot::{Mutex, RwLock};

pub use self::expired_roots::ExpiredRoots;
use self::memtable::Memtable;
use self::merge::Merge;
pub use self::parent_packages::ParentPackages;
use self::replacement::Replacement;
use self::rows::{KEY_ROW_LEN, SLOT_ROW_LEN};
pub use self::rows::{KeyRow, SlotRow};
use self::run::Run;
use self::table::{OrderedRow, merge_rows};
use crate::sections::{Location, SectionTotals, Sections};
use crate::{Error, Key, Position, Stats, StoredRecord, Tuning};

/// An inclusive range of encoded key rows.
type KeyBounds = [[u8; KEY_ROW_LEN]; 2];

pub struct Index {
    sections: Arc<Sections>,
    tuning: Tuning,
    state: RwLock<State>,
    flush_lock: Mutex<()>,
    /// Its lock serializes the operations that remove runs.
    merges: Mutex<Merges>,
    /// The first rows of a gap, which are in no run yet. Held during each scan of a gap.
    scanned_rows: Mutex<Memtable>,
}

/// The unfinished work that replaces runs.
#[derive(Default)]
struct Merges {
    /// Largest first.
    active: Vec<Merge>,
    replacement: Option<Replacement>,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    runs: Arc<Vec<Arc<Run>>>,
    /// The ranges before `memtable` that no run covers yet, oldest first.
    gaps: Vec<Range<Location>>,
    /// The previous memtable, until its run is durable.
    flushing: Option<Arc<Memtable>>,
    memtable: Memtable,
    /// The anchor slots of the records inserted since [`Index::take_changed_slots`].
    changed_slots: BTreeSet<u32>,
}

impl State {
    fn has_gap(&self, older: &Run, newer: &Run) -> bool {
        self.gaps.iter().any(|gap| (older.range.end..newer.range.start).contains(&gap.start))
    }

    /// Newest first.
    fn get_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [Some(&self.memtable), self.flushing.as_deref()].into_iter().flatten()
    }
}

impl Index {
    /// Publishes durable records that follow all others.
    pub fn insert(&self, records: &[StoredRecord]) {
        let mut state = self.state.write();
        for record in records {
            let totals = state.memtable.insert(&self.sections, record);
            self.sections.add_totals(record.location.get_section(), totals);
            state.changed_slots.insert(record.entry.anchor_slot);
        }
    }

    pub fn take_changed_slots(&self) -> BTreeSet<u32> {
        mem::take(&mut self.state.write().changed_slots)
    }

    /// Returns the smallest range that contains the anchor slot of every row.
    pub fn get_anchor_slots(&self) -> Range<u32> {
        let state = self.state.read();
        let recent = (state.get_memtables())
            .flat_map(|table| table.slots.first().into_iter().chain(table.slots.last()))
            .map(|row| SlotRow::decode(&row.0).anchor_slot);
        let flushed = (state.runs.iter().map(|run| &run.footer.anchor_slots))
            .filter(|slots| !slots.is_empty())
            .flat_map(|slots| [*slots.start(), *slots.end()]);
        let bounds = recent.chain(flushed).minmax().into_option();
        bounds.map_or(0..0, |(min, max)| min..max.saturating_add(1))
    }

    /// Returns the retained rows of the report at `position`, newest first.
    pub fn get_rows(&self, position: Position) -> Result<Vec<SlotRow>, Error> {
        let [first, last] = [0, 0xff].map(|fill| SlotRow::encode_bound(position, fill));
        let mut found = Vec::new();
        self.visit_reports(first, last, |rows| {
            found = rows.to_vec();
            Ok(ControlFlow::Break(()))
        })?;
        Ok(found)
    }

    /// Returns the end of the indexed locations.
    pub fn get_end(&self) -> Location {
        self.state.read().memtable.range.end
    }

    /// Returns the first retained section that does not end before `location`, its totals, and the end
    /// of the locations that those count.
    pub fn find_section(&self, location: Location) -> Option<(u32, SectionTotals, Location)> {
        let (state, table) = (self.state.read(), self.sections.table.read());
        let (&section, &totals) = table.range(location.get_section()..).next()?;
        let end = state.memtable.range.end.min(Location::new(section, u64::MAX));
        (end.get_section() == section).then_some((section, totals, end))
    }

    /// Returns the rows of the records in `section`. It searches ever older anchor slots until it has
    /// them all, since the run that covers a section may have gigabytes of other rows.
    pub fn list_section_rows(&self, section: u32) -> Result<Vec<SlotRow>, Error> {
        let totals = self.sections.table.read().get(&section).copied().unwrap_or_default();
        let (mut found, mut last_slot, mut slot_count) = (Vec::new(), totals.max_anchor_slot, 1);
        loop {
            let first_slot = last_slot.saturating_sub(slot_count);
            let first = SlotRow::encode_bound((first_slot, [0; 32]), 0);
            let last = SlotRow::encode_bound((last_slot, [0xff; 32]), 0xff);
            let covers_section = |run: &Run| run.footer.sections.contains_key(&section);
            self.visit_runs(covers_section, first, last, |rows| {
                found.extend(rows.iter().filter(|row| row.location.get_section() == section));
                Ok(ControlFlow::Continue(()))
            })?;
            if first_slot == 0 || found.len() >= totals.record_count as usize {
                return Ok(found);
            }
            (last_slot, slot_count) = (first_slot - 1, slot_count.saturating_mul(2));
        }
    }

    /// Returns the retained rows with the fingerprint of `key`, newest first.
    pub fn find_key(&self, key: Key) -> Result<Vec<KeyRow>, Error> {
        self.iterate_key(key, usize::MAX).collect()
    }

    /// As [`Self::find_key`], but it returns at most `max_count` rows, and reads each run only when it
    /// is reached.
    pub fn iterate_key(
        &self,
        key: Key,
        max_count: usize,
    ) -> impl Iterator<Item = Result<KeyRow, Error>> {
        let bounds = self.get_key_bounds(key);
        let (recent, runs) = self.copy_key_sources(bounds, max_count);
        let flushed = (0..runs.len())
            .rev()
            .flat_map(move |index| self.read_key_rows(&runs[index], bounds, max_count));
        recent.into_iter().map(Ok).chain(flushed).take(max_count)
    }

    /// Iterates over the anchor slots of `key` from `first_anchor_slot` on, and yields the retained rows
    /// of each, newest first. It reads a run only once its lowest anchor slot is reached.
    pub fn iterate_key_groups(
        &self,
        key: Key,
        first_anchor_slot: u32,
    ) -> impl Iterator<Item = Result<Vec<KeyRow>, Error>> {
        let bounds = self.get_key_bounds(key);
        let (mut new_rows, runs) = self.copy_key_sources(bounds, usize::MAX);
        let get_start = |run: &Arc<Run>| *run.footer.anchor_slots.start();
        let runs = runs.iter().filter(|run| *run.footer.anchor_slots.end() >= first_anchor_slot);
        let mut unread_runs = runs.cloned().sorted_by_key(get_start).peekable();
        let mut groups = BTreeMap::<u32, Vec<KeyRow>>::new();
        iter::from_fn(move || {
            loop {
                for row in new_rows.drain(..).filter(|row| row.anchor_slot >= first_anchor_slot) {
                    groups.entry(row.anchor_slot).or_default().push(row);
                }
                let next_slot = groups.keys().next().copied().unwrap_or(u32::MAX);
                let Some(run) = unread_runs.next_if(|run| get_start(run) <= next_slot) else {
                    let (_, mut rows) = groups.pop_first()?;
                    rows.sort_by_key(|row| Reverse(row.location));
                    return Some(Ok(rows));
                };
                match self.read_key_rows(&run, bounds, usize::MAX).into_iter().collect() {
                    Ok(rows) => new_rows = rows,
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }

    /// Returns the first and the last possible row of `key`.
    fn get_key_bounds(&self, key: Key) -> KeyBounds {
        let fingerprint = key.compute_fingerprint(self.sections.salt);
        [(Location::MAX, 0), (Location(0), u32::MAX)]
            .map(|(location, anchor_slot)| KeyRow { fingerprint, location, anchor_slot }.encode())
    }

    /// Returns the newest `max_count` retained rows of the memtables, and the runs that precede those.
    fn copy_key_sources(
        &self,
        [first, last]: KeyBounds,
        max_count: usize,
    ) -> (Vec<KeyRow>, Arc<Vec<Arc<Run>>>) {
        let state = self.state.read();
        let rows = (state.get_memtables())
            .flat_map(|table| table.keys.range(OrderedRow(first)..=OrderedRow(last)))
            .map(|row| KeyRow::decode(&row.0))
            .filter(|row| self.sections.is_retained(row.location));
        (rows.take(max_count).collect(), state.runs.clone())
    }

    /// Returns the newest `max_count` retained rows of `run`. An error is the last item.
    fn read_key_rows(
        &self,
        run: &Run,
        [first, last]: KeyBounds,
        max_count: usize,
    ) -> Vec<Result<KeyRow, Error>> {
        let rows = run.keys.iterate(first, last).map_ok(|row| KeyRow::decode(&row));
        rows.filter_ok(|row| self.sections.is_retained(row.location)).take(max_count).collect()
    }

    /// Visits, in listing order, each report with rows in `first..=last`. `visit` receives the
    /// report's retained rows, newest first, and at least one.
    pub fn visit_reports(
        &self,
        first: [u8; SLOT_ROW_LEN],
        last: [u8; SLOT_ROW_LEN],
        visit: impl FnMut(&[SlotRow]) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        self.visit_runs(|_| true, first, last, visit)
    }

    /// As [`Self::visit_reports`], for the memtables and the runs that `is_selected` accepts.
    fn visit_runs(
        &self,
        is_selected: impl Fn(&Run) -> bool,
        first: [u8; SLOT_ROW_LEN],
        last: [u8; SLOT_ROW_LEN],
        mut visit: impl FnMut(&[SlotRow]) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        if first > last {
            return Ok(());
        }
        let state = self.state.read();
        let recent = state
            .get_memtables()
            .map(|table| table.slots.range(OrderedRow(first)..=OrderedRow(last)))
            .kmerge();
        let (recent, runs) = (recent.map(|row| row.0).collect_vec(), state.runs.clone());
        drop(state);

        let [min_slot, max_slot] = [first, last].map(|row| SlotRow::decode(&row).anchor_slot);
        let overlapping = runs.iter().filter(|run| {
            let slots = &run.footer.anchor_slots;
            *slots.start() <= max_slot && min_slot <= *slots.end() && is_selected(run)
        });
        let sources = overlapping
            .map(|run| Either::Left(run.slots.iterate(first, last)))
            .chain([Either::Right(recent.into_iter().map(Ok))]);
        let mut group: Vec<SlotRow> = Vec::new();
        for row in merge_rows(sources) {
            let row = SlotRow::decode(&row?);
            if group.first().is_some_and(|other| other.get_position() != row.get_position()) {
                if visit(&group)?.is_break() {
                    return Ok(());
                }
                group.clear();
            }
            if self.sections.is_retained(row.location) {
                group.push(row);
            }
        }
        if group.is_empty() { Ok(()) } else { visit(&group).map(drop) }
    }

    /// Returns the counters of the index. The other fields are zero.
    pub fn get_stats(&self) -> Stats {
        let state = self.state.read();
        Stats {
            run_count: state.runs.len() as u64,
            index_bytes: state.runs.iter().map(|run| run.file_len).sum(),
            unflushed_count: state.get_memtables().map(|table| table.slots.len() as u64).sum(),
            ..Stats::default()
        }
    }
}
