//! The cyclic verification of stored records.
//!
//! The scrub follows the index rather than the sections, so it can name a record whose bytes are
//! gone, and it skips records that a repair has superseded.

use std::ops::ControlFlow;

use bytes::{Buf, BufMut};

use super::Store;
use super::damage::Damage;
use super::read::select_current;
use crate::index::SlotRow;
use crate::{Error, Position, ScrubReport, StoredRecord};

/// What an unreadable head counts against the byte limit, because its length is unknown.
const DAMAGED_HEAD_LEN: u64 = 4096;
/// The state file: the scrub's position, then the positions of the damaged records.
const SCRUB_STATE: &str = "scrub";
const POSITION_LEN: usize = 4 + 32;

#[derive(Default)]
pub struct ScrubState {
    /// The last report checked, or all zeros at the start of a cycle.
    position: Position,
    /// The content of the state file.
    saved_positions: Vec<Position>,
}

impl Store {
    /// Verifies the next records in listing order, until `byte_limit` bytes are read or the cycle
    /// ends. Every cycle reports the records that are still damaged to [`Self::take_damaged`].
    pub fn scrub(&self, byte_limit: usize) -> Result<ScrubReport, Error> {
        let position = &mut self.scrub_state.lock().position;
        let first = SlotRow::encode_bound(*position, 0xff);
        let mut report = ScrubReport { is_cycle_complete: true, ..ScrubReport::default() };
        self.index.visit_reports(first, [0xff; _], |rows| {
            if report.byte_count >= byte_limit as u64 {
                report.is_cycle_complete = false;
                return Ok(ControlFlow::Break(()));
            }
            self.verify_report(rows, &mut report)?;
            *position = rows[0].get_position();
            Ok(ControlFlow::Continue(()))
        })?;
        if report.is_cycle_complete {
            *position = Position::default();
        }
        Ok(report)
    }

    /// Saves the scrub's position and the known damage for the next start, if either has changed.
    pub fn save_scrub_state(&self) -> Result<(), Error> {
        let mut state = self.scrub_state.lock();
        let positions = [vec![state.position], self.damage.lock().list_positions()].concat();
        if positions != state.saved_positions {
            let mut data = Vec::new();
            for (anchor_slot, report_hash) in &positions {
                data.put_u32(*anchor_slot);
                data.put_slice(report_hash);
            }
            self.files.write_state(SCRUB_STATE, &data)?;
            state.saved_positions = positions;
        }
        Ok(())
    }

    /// Resumes the scrub, and verifies the records that were damaged: they may have been repaired.
    pub(super) fn load_scrub_state(&self) -> Result<(), Error> {
        let data = self.files.read_state(SCRUB_STATE)?.unwrap_or_default();
        let positions: Vec<_> = data.as_chunks().0.iter().map(decode_position).collect();
        let Some((&position, damaged)) = positions.split_first() else { return Ok(()) };
        *self.scrub_state.lock() = ScrubState { position, saved_positions: positions.clone() };
        damaged.iter().try_for_each(|&position| {
            self.verify_report(&self.index.get_rows(position)?, &mut ScrubReport::default())
        })
    }

    /// Verifies the current ones of one report's `rows`, and updates the known damage.
    fn verify_report(&self, rows: &[SlotRow], report: &mut ScrubReport) -> Result<(), Error> {
        for row in select_current(rows) {
            let (len, damage) = self.verify_record(row)?;
            report.record_count += 1;
            report.byte_count += len;
            match damage {
                None => self.damage.lock().remove(row.location),
                Some(Damage::Shard) if self.may_be_discarded(row.anchor_slot) => {}
                Some(damage) if self.sections.is_retained(row.location) => {
                    self.damage.lock().insert(row.location, row.get_position(), damage);
                    report.damaged_count += 1;
                }
                Some(_expired_meanwhile) => {}
            }
        }
        Ok(())
    }

    /// Reads the whole record of `row`, and returns its length and any damage.
    pub(super) fn verify_record(&self, row: &SlotRow) -> Result<(u64, Option<Damage>), Error> {
        let Some(record) = self.read_head(row.location)? else {
            return Ok((DAMAGED_HEAD_LEN, Some(Damage::Head)));
        };
        let is_intact = row.shard_index.is_none() || self.has_intact_shard(&record)?;
        Ok((record.get_encoded_len(), (!is_intact).then_some(Damage::Shard)))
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
