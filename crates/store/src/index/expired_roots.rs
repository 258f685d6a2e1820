//! The segments roots of deleted records, which audits of the packages that imported them need.
//!
//! Each file is one sorted table and its row count. Its name has its highest anchor slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Buf;
use itertools::Itertools;
use parking_lot::Mutex;

use super::table::{PageFile, PageWriter, Table, merge_rows};
use crate::directory::STATE;
use crate::frame::compute_checksum;
use crate::sections::{Location, Sections};
use crate::{Error, Hash, Key};

const NAME_PREFIX: &str = "expired-roots-";
/// A key's fingerprint and a segments root. If the key is that root, its first four bytes are replaced by
/// the complement of the anchor slot, so that the newest row comes first.
const ROW_LEN: usize = 8 + 32;
const FOOTER_LEN: usize = 16;
/// A merge delays the store's other maintenance, so it writes at most 1 GB.
const MAX_MERGED_ROW_COUNT: u64 = 24 << 20;
/// The rows that wait in memory for a full disk take at most 160 MiB, and one section's more.
const MAX_UNSAVED_ROW_COUNT: usize = 4 << 20;
/// The section number in the name of a file of matched roots.
const NO_SECTION: u32 = u32::MAX;

type Row = [u8; ROW_LEN];

struct RootsFile {
    table: Table<ROW_LEN>,
    row_count: u64,
}

/// The package hashes and segments roots of the shards that expiry has deleted.
pub struct ExpiredRoots {
    sections: Arc<Sections>,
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
        let (files, unsaved_rows, saved_counts) = Default::default();
        let roots = Self { sections, span_slots, files, unsaved_rows, saved_counts };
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
                        unsaved_rows.insert(format_name(section, totals.max_anchor_slot), rows);
                        saved_counts.insert(section, totals.record_count);
                    }
                });
                result = result.and(read).and(self.write_unsaved_rows());
            }
        }
        result.and_then(|()| self.write_unsaved_rows())
    }

    fn write_unsaved_rows(&self) -> Result<(), Error> {
        let unsaved_rows = self.unsaved_rows.lock().clone();
        let mut result = Ok(());
        for (name, rows) in unsaved_rows {
            let write = self.write_rows(&name, &rows);
            if write.is_ok() {
                // `add_matched_roots` may have replaced the entry meanwhile.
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
            &format_name(section, max_anchor_slot),
            &self.read_rows(section, max_anchor_slot)?,
        )
    }

    /// Removes the files whose anchors are all before `anchor_slot_end`, and opens any other that
    /// could not be read so far.
    pub fn remove_before(&self, anchor_slot_end: u32) -> Result<(), Error> {
        let _writing = self.saved_counts.lock();
        self.unsaved_rows.lock().retain(|name, _| parse_anchor_slot(name) >= Some(anchor_slot_end));
        for name in self.sections.directory.list(STATE)? {
            let Some(anchor_slot) = parse_anchor_slot(&name) else { continue };
            if anchor_slot < anchor_slot_end {
                self.remove_file(&name)?;
            } else if !name.ends_with('~') && !self.files.lock().contains_key(&name) {
                let _ = self.open_file(&name);
            }
        }
        Ok(())
    }

    /// Records the `roots` of the reports that match the package with `package_hash`, for as long as the
    /// roots of `anchor_slot`. It does no I/O: the next [`Self::save_expiring`] writes them.
    pub fn add_matched_roots(&self, package_hash: Hash, roots: &[Hash], anchor_slot: u32) {
        let added = roots.iter().map(|&root| self.encode_row(to_matched_key(package_hash), root));
        let mut unsaved_rows = self.unsaved_rows.lock();
        if count_rows(&unsaved_rows) < MAX_UNSAVED_ROW_COUNT {
            // One name holds them all, so that a full disk is not asked for a file per slot.
            let is_matched =
                |name: &String, _: &mut _| name.ends_with(&format!("-{NO_SECTION:08x}"));
            let old_rows =
                unsaved_rows.extract_if(.., is_matched).flat_map(|(_, rows)| rows.to_vec());
            let rows = old_rows.chain(added).sorted().dedup().collect();
            unsaved_rows.insert(format_name(NO_SECTION, anchor_slot), rows);
        }
    }

    /// Returns up to two of the roots that [`Self::add_matched_roots`] has recorded for `package_hash`.
    pub fn find_matched_roots(&self, package_hash: Hash) -> Result<BTreeSet<Hash>, Error> {
        Ok(self.find_roots(&[to_matched_key(package_hash)])?.remove(0))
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
        let unsaved = unsaved_rows.iter().flat_map(|rows| {
            let start = rows.partition_point(|row| *row < first);
            rows[start..].iter().copied().take_while(|row| *row <= last).take(2)
        });
        rows.chain(unsaved.map(Ok))
            .map_ok(|row| *row.last_chunk().expect("a row ends with its value"))
            .collect()
    }

    /// Returns the sorted rows of the shards in `section` that are anchored up to `max_anchor_slot`.
    fn read_rows(&self, section: u32, max_anchor_slot: u32) -> Result<Arc<[Row]>, Error> {
        let mut rows = BTreeSet::new();
        let range = Location::new(section, 0)..Location::new(section.saturating_add(1), 0);
        self.sections.scan(range, |record| {
            let (package_hash, root) = (record.entry.package_hash, record.entry.segments_root);
            // A relocated section also has retained records.
            if record.shard_index().is_some() && record.entry.anchor_slot <= max_anchor_slot {
                let mut dated_root = root;
                dated_root[..4].copy_from_slice(&(!record.entry.anchor_slot).to_be_bytes());
                rows.insert(self.encode_row(Key::Package(package_hash), root));
                rows.insert(self.encode_row(Key::SegmentsRoot(root), dated_root));
            }
            Ok(())
        })?;
        Ok(rows.into_iter().collect())
    }

    /// Writes the sorted `rows` to the file `name`, together with those of the preceding files that are
    /// not much larger. That keeps the number of files logarithmic.
    fn write_rows(&self, name: &str, rows: &[Row]) -> Result<(), Error> {
        let get_span = |name: &str| parse_anchor_slot(name).map(|slot| slot / self.span_slots);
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
        let table =
            Table::open(Arc::new(PageFile::new(file, self.compute_seed(name))), 0, row_count)?;
        self.files.lock().insert(name.into(), Arc::new(RootsFile { table, row_count }));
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

/// The files have no report hashes, so that kind of key is free for matched packages.
fn to_matched_key(package_hash: Hash) -> Key {
    Key::Report(package_hash)
}

fn count_rows(rows_by_name: &BTreeMap<String, Arc<[Row]>>) -> usize {
    rows_by_name.values().map(|rows| rows.len()).sum()
}

fn format_name(section: u32, max_anchor_slot: u32) -> String {
    format!("{NAME_PREFIX}{max_anchor_slot:08x}-{section:08x}")
}

fn parse_anchor_slot(name: &str) -> Option<u32> {
    u32::from_str_radix(name.strip_prefix(NAME_PREFIX)?.split_once('-')?.0, 16).ok()
}
