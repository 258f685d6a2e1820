//! Access by position: listings, and which shards are missing.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use super::Store;
use super::damage::Damage;
use super::read::select_current;
use crate::index::SlotRow;
use crate::{Error, Key, Position, StoredRecord, Summary};

impl Store {
    /// Returns the first `limit` reports in `anchor_slots` that follow `after`, ordered by anchor
    /// slot and report hash. The `core` filter still scans the other cores' index rows, so bound
    /// `anchor_slots` when it comes from an untrusted request.
    pub fn list(
        &self,
        anchor_slots: Range<u32>,
        core: Option<u16>,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Summary>, Error> {
        self.list_summaries(anchor_slots, core, after, limit, |rows| self.summarize(rows))
    }

    /// As [`Self::list`], with the reports whose guarantee is damaged.
    pub fn list_indexed(
        &self,
        anchor_slots: Range<u32>,
        core: Option<u16>,
        after: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Summary>, Error> {
        self.list_summaries(anchor_slots, core, after, limit, |rows| {
            let SlotRow { anchor_slot, report_hash, core, .. } = rows[0];
            Some(Summary {
                anchor_slot,
                report_hash,
                core,
                shard_index: self.iterate_shard_indices(rows).next(),
            })
        })
    }

    fn list_summaries(
        &self,
        anchor_slots: Range<u32>,
        core: Option<u16>,
        after: Option<Position>,
        limit: usize,
        summarize: impl Fn(&[SlotRow]) -> Option<Summary>,
    ) -> Result<Vec<Summary>, Error> {
        let mut summaries = Vec::new();
        self.visit_slots(anchor_slots, after, |rows| {
            if summaries.len() == limit {
                return ControlFlow::Break(());
            }
            if core.is_none_or(|core| core == rows[0].core) {
                summaries.extend(summarize(rows));
            }
            ControlFlow::Continue(())
        })?;
        Ok(summaries)
    }

    /// Returns the reports in `anchor_slots` that lack an intact shard for which
    /// `is_expected(core, shard_index)` holds, newest first. It reads only the index.
    pub fn list_missing(
        &self,
        anchor_slots: Range<u32>,
        is_expected: impl Fn(u16, u16) -> bool,
    ) -> Result<Vec<Position>, Error> {
        let mut positions = Vec::new();
        self.visit_slots(anchor_slots, None, |rows| {
            if !self.has_shard(rows, |shard_index| is_expected(rows[0].core, shard_index)) {
                positions.push(rows[0].get_position());
            }
            ControlFlow::Continue(())
        })?;
        positions.reverse();
        Ok(positions)
    }

    /// Returns the first `limit` reports in `anchor_slots` that follow `after` and that
    /// [`Self::list_missing`] omits, oldest first.
    pub fn list_held(
        &self,
        anchor_slots: Range<u32>,
        after: Option<Position>,
        limit: usize,
        is_expected: impl Fn(u16, u16) -> bool,
    ) -> Result<Vec<Position>, Error> {
        let mut positions = Vec::new();
        self.visit_slots(anchor_slots, after, |rows| {
            if positions.len() == limit {
                return ControlFlow::Break(());
            }
            if self.has_shard(rows, |shard_index| is_expected(rows[0].core, shard_index)) {
                positions.push(rows[0].get_position());
            }
            ControlFlow::Continue(())
        })?;
        Ok(positions)
    }

    /// Returns a range that contains the anchor slot of every indexed record.
    pub fn get_anchor_slots(&self) -> Range<u32> {
        self.index.get_anchor_slots()
    }

    /// Returns the anchor slots in which a record was added, found damaged or found intact again
    /// since the last call. For other retained slots, [`Self::list_missing`] has not changed.
    pub fn take_changed_slots(&self) -> BTreeSet<u32> {
        let mut slots = self.index.take_changed_slots();
        slots.append(&mut self.damage.lock().take_changed_slots());
        slots
    }

    /// Returns what [`Self::list`] has at each of `positions`. Adjacent positions of one anchor
    /// slot share one scan of the index.
    pub fn summarize_all(&self, positions: &[Position]) -> Result<Vec<Option<Summary>>, Error> {
        let mut summaries = Vec::with_capacity(positions.len());
        for group in positions.chunk_by(|left, right| left.0 == right.0) {
            let slot = group[0].0;
            let listed = self.list(slot..slot.saturating_add(1), None, None, usize::MAX)?;
            summaries.extend(group.iter().map(|(_, report_hash)| {
                let index = listed.binary_search_by_key(report_hash, |entry| entry.report_hash);
                index.ok().map(|index| listed[index])
            }));
        }
        Ok(summaries)
    }

    /// Returns the newest current record at `position`. Unlike [`Self::find`], it reads only the
    /// runs that cover the anchor slot.
    pub fn find_at(&self, position: Position) -> Result<Option<StoredRecord>, Error> {
        let indexed = self.check_indexed();
        let rows = self.index.get_rows(position)?;
        let Some(row) = select_current(&rows).next() else { return indexed.map(|()| None) };
        let Some(mut record) = self.read_head(row.location)? else {
            // `find` reports the damage, and returns any other record of the report.
            let mut other = self.find(Key::Report(position.1))?.into_iter().next();
            // An older copy of the same shard may have been superseded because it is damaged.
            if let Some(other) =
                other.as_mut().filter(|other| other.shard_index() == row.shard_index)
            {
                other.layout.shard_index = None;
            }
            return Ok(other);
        };
        if self.damage.lock().get(row.location).is_some() {
            record.layout.shard_index = None;
        }
        Ok(Some(record))
    }

    /// Returns whether the head of a record at `position` is unreadable, so that [`Self::find_at`] may
    /// have missed it. It too reads only the runs that cover the anchor slot.
    pub fn has_damaged_head_at(&self, position: Position) -> Result<bool, Error> {
        self.check_indexed()?;
        for SlotRow { location, .. } in self.index.get_rows(position)? {
            if self.read_head(location)?.is_none() && self.sections.is_retained(location) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn visit_slots(
        &self,
        anchor_slots: Range<u32>,
        after: Option<Position>,
        mut visit: impl FnMut(&[SlotRow]) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        self.check_indexed()?;
        if anchor_slots.is_empty() {
            return Ok(());
        }
        let start = SlotRow::encode_bound((anchor_slots.start, [0; 32]), 0);
        let first = after.map_or(start, |after| start.max(SlotRow::encode_bound(after, 0xff)));
        let last = SlotRow::encode_bound((anchor_slots.end - 1, [0xff; 32]), 0xff);
        self.index.visit_reports(first, last, |rows| Ok(visit(rows)))
    }

    /// Returns `None` if the guarantee is known to be lost, so that it is fetched again.
    fn summarize(&self, rows: &[SlotRow]) -> Option<Summary> {
        let &SlotRow { anchor_slot, report_hash, core, .. } =
            rows.iter().find(|row| self.damage.lock().get(row.location) != Some(Damage::Head))?;
        Some(Summary {
            anchor_slot,
            report_hash,
            core,
            shard_index: self.iterate_shard_indices(rows).next(),
        })
    }

    fn has_shard(&self, rows: &[SlotRow], is_expected: impl Fn(u16) -> bool) -> bool {
        self.iterate_shard_indices(rows).any(is_expected)
    }

    /// Yields the indices of the shards in `rows` that are not known to be damaged, newest first.
    fn iterate_shard_indices(&self, rows: &[SlotRow]) -> impl Iterator<Item = u16> {
        select_current(rows).filter_map(|row| {
            row.shard_index.filter(|_| self.damage.lock().get(row.location).is_none())
        })
    }
}
