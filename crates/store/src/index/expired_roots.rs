//! The segments roots of deleted records, which audits of the packages that imported them need.
//!
//! Each file is one sorted table and its row count. Its name has its highest anchor slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Buf, BufMut};
use itertools::Itertools;
use parking_lot::Mutex;

use super::table::{PageFile, PageWriter, Table, merge_rows};
use crate::directory::STATE;
use crate::frame::compute_checksum;
use crate::sections::{Location, Sections};
use crate::{Entry, Error, Hash, Key};

const NAME_PREFIX: &str = "expired-roots-";
/// A key's fingerprint and a segments root. If the key is that root, its first four bytes are replaced by
/// the complement of the anchor slot, so that the newest row comes first.
const ROW_LEN: usize = 8 + 32;
const FOOTER_LEN: usize = 16;
/// A merge delays the store's other maintenance, so it writes at most 1 GB.
const MAX_MERGED_ROW_COUNT: u64 = 24 << 20;
/// The rows that wait in memory for a full disk take at most 160 MiB, and one section's more.
const MAX_UNSAVED_ROW_COUNT: usize = 4 << 20;
/// The section number in the name of a file whose rows come from no section.
const NO_SECTION: u32 = u32::MAX;

type Row = [u8; ROW_LEN];

struct RootsFile {
    table: Table<ROW_LEN>,
    pages: Arc<PageFile>,
    row_count: u64,
}

/// The package hashes and segments roots of the shards that expiry has deleted.
pub struct ExpiredRoots {
    sections: Arc<Sections>,
    name_prefix: &'static str,
    /// Only files whose anchors are in the same span of this many slots are merged.
    span_slots: u32,
    /// The readable files, by name. The others count as lost.
    files: Mutex<BTreeMap<String, Arc<RootsFile>>>,
    /// The sorted rows of the files that are not written yet, by name.
    unsaved_rows: Mutex<BTreeMap<String, Arc<[Row]>>>,
    /// The record counts of the sections that were read and still exist. Held during every write.
    saved_counts: Mutex<BTreeMap<u32, u32>>,
}

impl ExpiredRoots {
    pub(crate) fn open(sections: Arc<Sections>, span_slots: u32) -> Self {
        Self::open_with_prefix(sections, span_slots, NAME_PREFIX)
    }

    pub(super) fn open_with_prefix(
        sections: Arc<Sections>,
        span_slots: u32,
        name_prefix: &'static str,
    ) -> Self {
        let (files, unsaved_rows, saved_counts) = Default::default();
        let roots = Self { sections, name_prefix, span_slots, files, unsaved_rows, saved_counts };
        // Every later call tries again, and returns the error.
        let _ = roots.remove_before(0);
        roots
    }

    /// Saves the roots of the shards that `Store::expire(anchor_slot_end)` would delete.
    /// After a failed write they are served from memory, and the next call writes them.
    pub fn save_expiring(&self, anchor_slot_end: u32) -> Result<(), Error> {
        let mut saved_counts = self.saved_counts.lock();
        let mut expiring = self.sections.table.read().clone();
        saved_counts.retain(|section, _| expiring.contains_key(section));
        expiring.retain(|_, totals| totals.max_anchor_slot < anchor_slot_end);
        let mut result = Ok(());
        for (section, totals) in expiring {
            if saved_counts.get(&section).unwrap_or(&0) != &totals.record_count {
                let read = self.read_rows(section, totals.max_anchor_slot).map(|rows| {
                    let mut unsaved_rows = self.unsaved_rows.lock();
                    if count_rows(&unsaved_rows) < MAX_UNSAVED_ROW_COUNT {
                        unsaved_rows
                            .insert(self.format_name(section, totals.max_anchor_slot), rows);
                        saved_counts.insert(section, totals.record_count);
                    }
                });
                result = result.and(read).and(self.write_unsaved_rows());
            }
        }
        result.and_then(|()| self.write_unsaved_rows())
    }

    /// Writes the rows of [`Self::add_values`].
    pub(super) fn save_values(&self) -> Result<(), Error> {
        let _writing = self.saved_counts.lock();
        self.write_unsaved_rows()
    }

    fn write_unsaved_rows(&self) -> Result<(), Error> {
        let unsaved_rows = self.unsaved_rows.lock().clone();
        let mut result = Ok(());
        for (name, rows) in unsaved_rows {
            let write = self.write_rows(&name, &rows);
            if write.is_ok() {
                // `add_values` may have replaced the entry meanwhile.
                self.unsaved_rows.lock().retain(|_, other| !Arc::ptr_eq(other, &rows));
            }
            result = result.and(write);
        }
        result
    }

    /// Saves the roots of a relocated `section`, whose records before `anchor_slot_end` have no copy.
    pub(crate) fn save_relocated(&self, section: u32, anchor_slot_end: u32) -> Result<(), Error> {
        let _writing = self.saved_counts.lock();
        let max_anchor_slot = anchor_slot_end.saturating_sub(1);
        self.write_rows(
            &self.format_name(section, max_anchor_slot),
            &self.read_rows(section, max_anchor_slot)?,
        )
    }

    /// Saves `roots` of expired packages, each with its anchor slot, whether or not their shards were held.
    pub fn save_certified(&self, roots: &[(Hash, u32)]) -> Result<(), Error> {
        let Some(max_anchor_slot) = roots.iter().map(|&(_, anchor_slot)| anchor_slot).max() else {
            return Ok(());
        };
        let rows = roots.iter().map(|&(root, anchor_slot)| self.encode_root_row(root, anchor_slot));
        let rows = BTreeSet::from_iter(rows);
        let _writing = self.saved_counts.lock();
        self.write_rows(&self.format_name(NO_SECTION, max_anchor_slot), &Vec::from_iter(rows))
    }

    /// Removes the files whose anchors are all before `anchor_slot_end`, and opens any other that
    /// could not be read so far.
    pub fn remove_before(&self, anchor_slot_end: u32) -> Result<(), Error> {
        let _writing = self.saved_counts.lock();
        self.unsaved_rows
            .lock()
            .retain(|name, _| self.parse_anchor_slot(name) >= Some(anchor_slot_end));
        for name in self.sections.directory.list(STATE)? {
            let Some(anchor_slot) = self.parse_anchor_slot(&name) else { continue };
            if anchor_slot < anchor_slot_end {
                self.remove_file(&name)?;
            } else if !name.ends_with('~') && !self.files.lock().contains_key(&name) {
                let _ = self.open_file(&name);
            }
        }
        Ok(())
    }

    /// Returns the rows of the readable files, or `None` if a read has found damage.
    pub(super) fn count_saved_rows(&self) -> Option<u64> {
        let files = self.files.lock();
        files.values().map(|file| (!file.pages.is_damaged()).then_some(file.row_count)).sum()
    }

    /// Adds a row for `key` and each of `values` to the file of `anchor_slot`. It does no I/O.
    pub(super) fn add_values(
        &self,
        key: Key,
        values: impl Iterator<Item = Hash>,
        anchor_slot: u32,
    ) {
        let added = values.map(|value| self.encode_row(key, value));
        let mut unsaved_rows = self.unsaved_rows.lock();
        if count_rows(&unsaved_rows) < MAX_UNSAVED_ROW_COUNT {
            // One name holds them all, so that a full disk is not asked for a file per slot.
            let (old_name, old_rows) = unsaved_rows.pop_last().unwrap_or_default();
            let rows = old_rows.iter().copied().merge(added.sorted()).dedup().collect();
            unsaved_rows.insert(old_name.max(self.format_name(NO_SECTION, anchor_slot)), rows);
        }
    }

    /// Returns the ascending values of `key` in the newest file that has any, and that file's anchor slot.
    pub(super) fn read_newest_values(&self, key: Key) -> Result<Option<(u32, Vec<Hash>)>, Error> {
        let (unsaved_rows, files) = (self.unsaved_rows.lock().clone(), self.files.lock().clone());
        let [first, last] = [0, 0xff].map(|fill| self.encode_row(key, [fill; 32]));
        let unsaved = unsaved_rows
            .iter()
            .map(|(name, rows)| (name, Ok(select_rows(rows, first, last).collect())));
        let saved =
            files.iter().map(|(name, file)| (name, file.table.iterate(first, last).collect()));
        let mut result = Ok(None);
        for (name, rows) in saved.chain(unsaved).rev() {
            let rows: Result<Vec<Row>, Error> = rows;
            match rows {
                Ok(rows) if rows.is_empty() => {}
                Ok(rows) => {
                    let values = rows.into_iter().dedup().map(get_value).collect();
                    return Ok(self.parse_anchor_slot(name).zip(Some(values)));
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Returns up to two distinct roots of the reports with `package_hash`, `core` and `anchor_slot`.
    pub fn find_matching_roots(
        &self,
        package_hash: Hash,
        core: u16,
        anchor_slot: u32,
    ) -> Result<BTreeSet<Hash>, Error> {
        Ok(self.find_roots(&[self.to_matching_key(package_hash, core, anchor_slot)])?.remove(0))
    }

    /// Returns up to two distinct roots for each of `keys`, which are package hashes or roots.
    pub fn find_roots(&self, keys: &[Key]) -> Result<Vec<BTreeSet<Hash>>, Error> {
        let find_key = |&key: &Key| match key {
            Key::SegmentsRoot(root) => {
                Ok(self.find_last_anchor(root)?.map(|_| root).into_iter().collect())
            }
            _ => Ok(self.read_first_values(key)?.into_iter().take(2).collect()),
        };
        keys.iter().map(find_key).collect()
    }

    /// Returns the highest anchor slot of a deleted shard with segments root `root`.
    pub fn find_last_anchor(&self, root: Hash) -> Result<Option<u32>, Error> {
        let mut values = self.read_first_values(Key::SegmentsRoot(root))?.into_iter();
        Ok(values.find(|value| value[4..] == root[4..]).map(|value| !(&value[..]).get_u32()))
    }

    /// Returns the values of the first two rows of `key` in each file.
    fn read_first_values(&self, key: Key) -> Result<BTreeSet<Hash>, Error> {
        // Rows move from `unsaved_rows` to `files`, so they are read in that order.
        let unsaved_rows = self.unsaved_rows.lock().values().cloned().collect_vec();
        let files = self.files.lock().values().cloned().collect_vec();
        let [first, last] = [0, 0xff].map(|fill| self.encode_row(key, [fill; 32]));
        let rows = files.iter().flat_map(|file| {
            let rows = file.table.iterate(first, last);
            rows.dedup_by(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a == b)).take(2)
        });
        let unsaved = unsaved_rows.iter().flat_map(|rows| select_rows(rows, first, last));
        rows.chain(unsaved.map(Ok)).map_ok(get_value).collect()
    }

    /// Returns the sorted rows of the shards in `section` that are anchored up to `max_anchor_slot`.
    fn read_rows(&self, section: u32, max_anchor_slot: u32) -> Result<Arc<[Row]>, Error> {
        let mut rows = BTreeSet::new();
        let range = Location::new(section, 0)..Location::new(section.saturating_add(1), 0);
        self.sections.scan(range, |record| {
            let Entry { package_hash, segments_root: root, core, anchor_slot, .. } = record.entry;
            // A relocated section also has retained records.
            if record.shard_index().is_some() && anchor_slot <= max_anchor_slot {
                rows.extend([
                    self.encode_root_row(root, anchor_slot),
                    self.encode_row(self.to_matching_key(package_hash, core, anchor_slot), root),
                    self.encode_row(Key::Package(package_hash), root),
                ]);
            }
            Ok(())
        })?;
        Ok(rows.into_iter().collect())
    }

    fn encode_root_row(&self, root: Hash, anchor_slot: u32) -> Row {
        let mut dated_root = root;
        dated_root[..4].copy_from_slice(&(!anchor_slot).to_be_bytes());
        self.encode_row(Key::SegmentsRoot(root), dated_root)
    }

    /// Writes the sorted `rows` to the file `name`, together with those of the preceding files that are
    /// not much larger. That keeps the number of files logarithmic.
    fn write_rows(&self, name: &str, rows: &[Row]) -> Result<(), Error> {
        let get_span = |name: &str| self.parse_anchor_slot(name).map(|slot| slot / self.span_slots);
        let (mut merged, mut row_count) = (self.files.lock().clone(), rows.len() as u64);
        merged.retain(|other, _| other.as_str() <= name && get_span(other) == get_span(name));
        let merged = Vec::from_iter(merged.into_iter().rev().take_while(|(other, file)| {
            let is_small = file.row_count <= 2 * row_count;
            row_count += file.row_count;
            // After a restart, `name` may already hold the rows of other sections.
            other == name || is_small && row_count <= MAX_MERGED_ROW_COUNT && file.is_intact()
        }));
        let old_rows = merged.iter().map(|(_, file)| file.table.iterate([0; _], [0xff; _]));
        let rows = merge_rows(old_rows)
            .merge_by(rows.iter().copied().map(Ok), |a, b| a.as_ref().ok() < b.as_ref().ok());
        self.sections.directory.replace_file_with(&format!("{STATE}/{name}"), |file| {
            let mut writer = PageWriter::new(file, self.compute_seed(name));
            let row_count = writer.write_table(rows)?;
            writer.finish(&self.encode_footer(name, row_count))
        })?;
        self.open_file(name)?;
        let mut replaced = merged.iter().filter(|(other, _)| other != name);
        replaced.try_for_each(|(other, _)| self.remove_file(other))
    }

    fn open_file(&self, name: &str) -> Result<(), Error> {
        let file = self.sections.directory.open(&format!("{STATE}/{name}"))?;
        let footer = file.read(file.get_len()?.saturating_sub(FOOTER_LEN as u64), FOOTER_LEN)?;
        let row_count = footer.clone().try_get_u64().unwrap_or_default();
        if footer != self.encode_footer(name, row_count) {
            return Err(Error::DamagedFile { path: file.path });
        }
        let pages = Arc::new(PageFile::new(file, self.compute_seed(name)));
        let table = Table::open(pages.clone(), 0, row_count)?;
        self.files.lock().insert(name.into(), Arc::new(RootsFile { table, pages, row_count }));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> Result<(), Error> {
        let _removed = self.files.lock().remove(name);
        self.sections.directory.remove(&format!("{STATE}/{name}"))
    }

    fn encode_row(&self, key: Key, root: Hash) -> Row {
        let mut row = [0; ROW_LEN];
        row[..8].copy_from_slice(&key.compute_fingerprint(self.sections.salt).to_be_bytes());
        row[8..].copy_from_slice(&root);
        row
    }

    /// The files have no report hashes, so that kind of key is free. The fingerprint's salt keeps
    /// guarantors from choosing a hash whose key collides.
    fn to_matching_key(&self, package_hash: Hash, core: u16, anchor_slot: u32) -> Key {
        let mut key = [0; 32];
        let mut fields = &mut key[..];
        fields.put_u64(Key::Package(package_hash).compute_fingerprint(self.sections.salt));
        fields.put_u16(core);
        fields.put_u32(anchor_slot);
        Key::Report(key)
    }

    fn format_name(&self, section: u32, max_anchor_slot: u32) -> String {
        format!("{}{max_anchor_slot:08x}-{section:08x}", self.name_prefix)
    }

    fn parse_anchor_slot(&self, name: &str) -> Option<u32> {
        u32::from_str_radix(name.strip_prefix(self.name_prefix)?.split_once('-')?.0, 16).ok()
    }

    fn encode_footer(&self, name: &str, row_count: u64) -> Vec<u8> {
        let checksum = compute_checksum(self.compute_seed(name), &row_count.to_be_bytes());
        [row_count, checksum].map(u64::to_be_bytes).concat()
    }

    fn compute_seed(&self, name: &str) -> u64 {
        compute_checksum(self.sections.salt.0, name.as_bytes())
    }
}

impl RootsFile {
    /// A damaged file must not fail the merge that saves another section.
    fn is_intact(&self) -> bool {
        self.table.iterate([0; _], [0xff; _]).all(|row| row.is_ok())
    }
}

fn select_rows(rows: &[Row], first: Row, last: Row) -> impl Iterator<Item = Row> {
    let start = rows.partition_point(|row| *row < first);
    rows[start..].iter().copied().take_while(move |row| *row <= last)
}

fn get_value(row: Row) -> Hash {
    *row.last_chunk().expect("a row ends with its value")
}

fn count_rows(rows_by_name: &BTreeMap<String, Arc<[Row]>>) -> usize {
    rows_by_name.values().map(|rows| rows.len()).sum()
}
