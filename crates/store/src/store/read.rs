//! Lookups, listing and shard reads.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::vec::IntoIter;

use bytes::Bytes;
use itertools::Itertools;

use super::Store;
use super::damage::Damage;
use crate::directory::{NamedFile, allow_absent};
use crate::index::{KeyRow, SlotRow};
use crate::record::BlockReader;
use crate::sections::Location;
use crate::{Error, Hash, Key, ShardData, StoredRecord};

/// A shorter record is prefetched whole with its head, and is in the page cache while it is recent.
const HEAD_PREFETCH_LEN: u64 = 8 << 10;
/// [`Store::find_newest`] first reads this many rows for each record that it may return.
const ROWS_PER_NEWEST_RECORD: usize = 8;

/// Returns those of one report's `rows` (newest first) that no other supersedes: the newest for
/// each shard index, or the newest of all if none has a shard.
pub(super) fn select_current(rows: &[SlotRow]) -> impl Iterator<Item = &SlotRow> {
    let has_shard = rows.iter().any(|row| row.shard_index.is_some());
    rows.iter().enumerate().filter_map(move |(index, row)| {
        let is_newest = rows[..index].iter().all(|newer| newer.shard_index != row.shard_index);
        (is_newest && row.shard_index.is_some() == has_shard).then_some(row)
    })
}

impl Store {
    /// Returns all records with `key`, most recently appended first. A report appears once, unless
    /// shards with several indices were stored for it.
    pub fn find(&self, key: Key) -> Result<Vec<StoredRecord>, Error> {
        self.read_matches(key, self.find_rows(key, usize::MAX)?)
    }

    /// Returns up to `max_count` records with `key`, in descending order of anchor slot and report hash.
    ///
    /// They are the last in that order among the most recently appended, so the cost does not grow
    /// with the number of records. One from `first_preferred_slot` on is included if there is any.
    pub fn find_newest(
        &self,
        key: Key,
        first_preferred_slot: u32,
        max_count: usize,
    ) -> Result<Vec<StoredRecord>, Error> {
        let mut max_row_count = ROWS_PER_NEWEST_RECORD * max_count;
        loop {
            let mut rows = self.find_rows(key, max_row_count)?;
            rows.sort_by_key(|row| Reverse(row.anchor_slot));
            let groups = rows.chunk_by(|left, right| left.anchor_slot == right.anchor_slot);
            let groups = groups.map(|rows| self.read_group(key, rows.to_vec()).map(Iterator::rev));
            let records: Vec<_> = groups.flatten_ok().take(max_count).try_collect()?;
            let is_preferred =
                |record: &StoredRecord| record.entry.anchor_slot >= first_preferred_slot;
            if rows.len() < max_row_count
                || records.len() == max_count && records.first().is_none_or(is_preferred)
            {
                return Ok(records);
            }
            max_row_count *= ROWS_PER_NEWEST_RECORD;
        }
    }

    /// Iterates over the records with `key` from `first_anchor_slot` on, ordered by anchor slot and
    /// report hash. It reads one anchor slot's records at a time, which suits a key that has many.
    pub fn iterate_matches(
        &self,
        key: Key,
        first_anchor_slot: u32,
    ) -> Result<impl Iterator<Item = Result<StoredRecord, Error>>, Error> {
        // The rebuild may end during the lookup.
        let indexed = self.check_indexed();
        let mut groups = self.index.iterate_key_groups(key, first_anchor_slot).peekable();
        if groups.peek().is_none() {
            indexed?;
        }
        Ok(groups.map(move |rows| self.read_group(key, rows?)).flatten_ok())
    }

    /// Returns the records of `rows`, which have one anchor slot, in order of their report hashes.
    fn read_group(&self, key: Key, rows: Vec<KeyRow>) -> Result<IntoIter<StoredRecord>, Error> {
        let records = self.read_matches(key, rows)?;
        Ok(records.into_iter().sorted_by_key(|record| record.entry.report_hash))
    }

    /// Returns the hash of each stored report with `anchor_slot` and `package_hash`, or `None` if only
    /// the index can tell. It does not block.
    pub fn list_recent_reports(&self, anchor_slot: u32, package_hash: Hash) -> Option<Vec<Hash>> {
        self.recent_packages.read().as_ref()?.list_reports(anchor_slot, package_hash)
    }

    /// Returns whether a shard with `key` has an anchor other than `anchor_slot`. It reads no record
    /// of that slot.
    pub fn has_shard_in_other_slot(&self, key: Key, anchor_slot: u32) -> Result<bool, Error> {
        self.check_indexed()?;
        for row in self.index.find_key(key)? {
            if row.anchor_slot != anchor_slot
                && self
                    .read_matches(key, vec![row])?
                    .iter()
                    .any(|each| each.shard_index().is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the most recently appended record with `key` that has shard `shard_index` and no known damage.
    /// It reads no older run than that record's, so its cost does not grow with the history.
    pub fn find_shard(&self, key: Key, shard_index: u16) -> Result<Option<StoredRecord>, Error> {
        let indexed = self.check_indexed();
        for row in self.index.iterate_key(key, usize::MAX) {
            let mut records = self.read_matches(key, vec![row?])?.into_iter();
            if let Some(record) = records.find(|record| record.shard_index() == Some(shard_index)) {
                return Ok(Some(record));
            }
        }
        indexed.map(|()| None)
    }

    /// Returns the last `max_count` appended rows of `key`, newest first. Their absence is an error
    /// while the index is incomplete.
    fn find_rows(&self, key: Key, max_count: usize) -> Result<Vec<KeyRow>, Error> {
        // The rebuild may end during the lookup.
        let indexed = self.check_indexed();
        let rows: Vec<_> = self.index.iterate_key(key, max_count).try_collect()?;
        if rows.is_empty() { indexed.map(|()| rows) } else { Ok(rows) }
    }

    fn read_matches(&self, key: Key, rows: Vec<KeyRow>) -> Result<Vec<StoredRecord>, Error> {
        let mut matches: Vec<StoredRecord> = Vec::new();
        for &row in &rows {
            match self.get_head(row.location)? {
                Some(record) if record.entry.get_keys().any(|other| other == key) => {
                    add_match(&mut matches, record);
                }
                Some(_fingerprint_collision) => {}
                None if self.sections.is_retained(row.location) => self.report_damaged_head(row)?,
                // A relocation may have copied the record since `rows` were read.
                None => {
                    let mut new_rows = self.index.find_key(key)?;
                    let slots = BTreeSet::from_iter(rows.iter().map(|row| row.anchor_slot));
                    new_rows.retain(|row| slots.contains(&row.anchor_slot));
                    return self.read_matches(key, new_rows);
                }
            }
        }
        let damage = self.damage.lock();
        for record in matches.iter_mut().filter(|record| damage.get(record.location).is_some()) {
            record.layout.shard_index = None;
        }
        Ok(matches)
    }

    /// Reads and verifies the whole shard.
    pub fn read_shard(&self, record: &StoredRecord) -> Result<ShardData, Error> {
        self.read_blocks(record, |reader| reader.read_shard())
    }

    /// Reads and verifies the bundle shard and the proof, and returns them in that order.
    pub fn read_bundle_shard(&self, record: &StoredRecord) -> Result<(Bytes, Bytes), Error> {
        self.read_blocks(record, |reader| reader.read_bundle_shard())
    }

    /// Concatenates the segment shards at `indices`, reading only the blocks that hold them.
    pub fn read_segment_shards(
        &self,
        record: &StoredRecord,
        indices: &[u16],
    ) -> Result<Vec<u8>, Error> {
        let count = record.get_segment_count();
        match indices.iter().find(|&&index| usize::from(index) >= count) {
            Some(&index) if record.shard_index().is_some() => {
                Err(Error::SegmentOutOfRange { index, count })
            }
            _ => self.read_blocks(record, |reader| reader.read_segment_shards(indices)),
        }
    }

    /// Starts the disk reads of a later lookup of `key`, which also reports any error.
    pub fn prefetch_matches(&self, key: Key) {
        for KeyRow { location, .. } in self.index.find_key(key).unwrap_or_default() {
            let is_in_memory = self.recent_heads.read().get(location).is_some();
            if !is_in_memory && let Ok(Some(file)) = self.open_section(location) {
                let offset = location.get_offset();
                file.prefetch_range(offset..offset + HEAD_PREFETCH_LEN);
            }
        }
    }

    /// The same for a later call of [`Self::read_segment_shards`].
    pub fn prefetch_segment_shards(&self, record: &StoredRecord, indices: &[u16]) {
        if record.get_encoded_len() > HEAD_PREFETCH_LEN
            && let Ok(Some(file)) = self.open_section(record.location)
        {
            BlockReader::new(&file, self.sections.get_salt(record.location), record)
                .prefetch_segment_shards(indices);
        }
    }

    /// Returns the reports found damaged since the last call. Appending them again repairs them.
    pub fn take_damaged(&self) -> Vec<Hash> {
        self.damage.lock().take_unreported()
    }

    pub(super) fn open_section(&self, location: Location) -> Result<Option<Arc<NamedFile>>, Error> {
        allow_absent(self.sections.get_file(location.get_section()))
    }

    /// As [`Self::read_head`], but from memory if the record is recent and has no known damage.
    fn get_head(&self, location: Location) -> Result<Option<StoredRecord>, Error> {
        let recent = self.recent_heads.read().get(location);
        if recent.is_some()
            && self.sections.is_retained(location)
            && self.damage.lock().get(location).is_none()
        {
            return Ok(recent);
        }
        self.read_head(location)
    }

    /// Returns `None` if the head is unreadable, or its section is gone.
    pub(super) fn read_head(&self, location: Location) -> Result<Option<StoredRecord>, Error> {
        let Some(file) = self.open_section(location)? else { return Ok(None) };
        let read = || StoredRecord::read_head(&self.sections, &file, location);
        read().or_else(|_| self.check_device().and_then(|()| read()))
    }

    /// Returns whether the index has a retained record that may have `key` and cannot be read.
    pub fn has_damaged_head(&self, key: Key) -> Result<bool, Error> {
        self.check_indexed()?;
        for KeyRow { location, .. } in self.index.find_key(key)? {
            if self.get_head(location)?.is_none() && self.sections.is_retained(location) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks up the report of an unreadable record, and marks it unless it was superseded.
    fn report_damaged_head(&self, key_row: KeyRow) -> Result<(), Error> {
        let first = SlotRow::encode_bound((key_row.anchor_slot, [0; 32]), 0);
        let last = SlotRow::encode_bound((key_row.anchor_slot, [0xff; 32]), 0xff);
        self.index.visit_reports(first, last, |rows| {
            if let Some(row) = select_current(rows).find(|row| row.location == key_row.location) {
                self.damage.lock().insert(row.location, row.get_position(), Damage::Head);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    fn read_blocks<T>(
        &self,
        record: &StoredRecord,
        read: impl Fn(BlockReader) -> Option<T>,
    ) -> Result<T, Error> {
        let report_hash = record.entry.report_hash;
        let position = (record.entry.anchor_slot, report_hash);
        record.shard_index().ok_or(Error::NoShard { report_hash })?;
        let file = self.open_section(record.location)?;
        match file.and_then(|file| {
            read(BlockReader::new(&file, self.sections.get_salt(record.location), record))
        }) {
            Some(value) => Ok(value),
            None if self.may_be_discarded(position.0) => Err(Error::Expired { report_hash }),
            None if self.sections.is_retained(record.location) => {
                self.check_device()?;
                self.damage.lock().insert(record.location, position, Damage::Shard);
                Err(Error::Damaged { report_hash })
            }
            // A relocation may have copied the record since its lookup.
            None => {
                let rows = self.index.get_rows(position)?;
                let row = rows.iter().find(|row| row.shard_index == record.shard_index());
                let location = row.ok_or(Error::Expired { report_hash })?.location;
                let copy = self.read_head(location)?.ok_or(Error::Damaged { report_hash })?;
                self.read_blocks(&copy, read)
            }
        }
    }
}

/// Adds `record`, which is older than all `matches`, under the rule of [`select_current`].
fn add_match(matches: &mut Vec<StoredRecord>, record: StoredRecord) {
    for newer in matches.iter_mut().filter(|m| m.entry.report_hash == record.entry.report_hash) {
        if record.shard_index().is_none_or(|index| newer.shard_index() == Some(index)) {
            return;
        }
        if newer.shard_index().is_none() {
            *newer = record;
            return;
        }
    }
    matches.push(record);
}
