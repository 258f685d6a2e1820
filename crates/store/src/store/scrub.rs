//! The cyclic verification of stored records.
//!
//! The scrub follows the index rather than the sections, so it can name a record whose bytes are
//! gone, and it skips records that a repair has superseded.

use std::ops::ControlFlow;

use super::Store;
use super::damage::Damage;
use super::read::select_current;
use crate::index::SlotRow;
use crate::{Error, ScrubReport};

/// What an unreadable head counts against the byte limit, because its length is unknown.
const DAMAGED_HEAD_LEN: u64 = 4096;

impl Store {
    /// Verifies the next records in listing order, until `byte_limit` bytes are read or the cycle
    /// ends. Every cycle reports the records that are still damaged to [`Self::take_damaged`].
    pub fn scrub(&self, byte_limit: usize) -> Result<ScrubReport, Error> {
        let mut position = self.scrub_position.lock();
        let first = position.map_or([0; _], |position| SlotRow::encode_bound(position, 0xff));
        let mut report = ScrubReport { is_cycle_complete: true, ..ScrubReport::default() };
        self.index.visit_reports(first, [0xff; _], |rows| {
            if report.byte_count >= byte_limit as u64 {
                report.is_cycle_complete = false;
                return Ok(ControlFlow::Break(()));
            }
            for row in select_current(rows) {
                let (len, damage) = self.verify_record(row)?;
                report.record_count += 1;
                report.byte_count += len;
                match damage {
                    None => self.damage.lock().remove(row.location),
                    Some(damage) if self.sections.is_retained(row.location) => {
                        self.damage.lock().insert(row.location, row.report_hash, damage);
                        report.damaged_count += 1;
                    }
                    Some(_expired_meanwhile) => {}
                }
            }
            *position = Some(rows[0].get_position());
            Ok(ControlFlow::Continue(()))
        })?;
        if report.is_cycle_complete {
            *position = None;
        }
        Ok(report)
    }

    /// Reads the whole record of `row`, and returns its length and any damage.
    pub(super) fn verify_record(&self, row: &SlotRow) -> Result<(u64, Option<Damage>), Error> {
        let Some(record) = self.read_head(row.location)? else {
            return Ok((DAMAGED_HEAD_LEN, Some(Damage::Head)));
        };
        let is_intact = row.shard_index.is_none() || self.has_intact_shard(&record)?;
        Ok((record.get_encoded_len(), (!is_intact).then_some(Damage::Shard)))
    }
}
