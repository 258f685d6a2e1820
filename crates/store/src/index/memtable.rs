//! The in-memory index of the records after the last run.

use std::collections::BTreeSet;
use std::ops::Range;

use super::rows::{KEY_ROW_LEN, KeyRow, SLOT_ROW_LEN, SlotRow};
use super::table::OrderedRow;
use crate::StoredRecord;
use crate::sections::{Location, SectionTable, SectionTotals, Sections};

#[derive(Default)]
pub struct Memtable {
    pub range: Range<Location>,
    pub keys: BTreeSet<OrderedRow<KEY_ROW_LEN>>,
    pub slots: BTreeSet<OrderedRow<SLOT_ROW_LEN>>,
    pub sections: SectionTable,
}

impl Memtable {
    pub fn new(start: Location) -> Self {
        Self { range: start..start, ..Self::default() }
    }

    /// Iterates over the anchor slots of the records, in ascending order.
    pub fn iterate_anchor_slots(&self) -> impl Iterator<Item = u32> {
        self.slots.iter().map(|row| SlotRow::decode(&row.0).anchor_slot)
    }

    /// Adds a record that follows all others, and returns its totals.
    pub fn insert(&mut self, sections: &Sections, record: &StoredRecord) -> SectionTotals {
        let (location, anchor_slot) = (record.location, record.entry.anchor_slot);
        for key in record.entry.get_keys() {
            let fingerprint = key.compute_fingerprint(sections.salt);
            self.keys.insert(OrderedRow(KeyRow { fingerprint, location, anchor_slot }.encode()));
        }
        self.slots.insert(OrderedRow(SlotRow::from_record(record).encode()));
        let section = location.get_section();
        let totals = sections.measure_record(record, self.range.end);
        self.sections.entry(section).or_default().add(totals);
        self.range.end = Location::new(section, record.get_blocks_range().end);
        totals
    }
}
