//! The signing history, which keeps a guarantor from signing two reports for one package.
//!
//! The file is a [`Log`] of two kinds of item: `anchor slot ++ package hash ++ report hash`, and a
//! lone slot, which records that the history before it was pruned.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};

use crate::directory::{Directory, SIGNING_FILE};
use crate::frame::Salt;
use crate::{Error, Hash, Log, SigningError};

/// The file is compacted once it has this many obsolete items.
const MAX_OBSOLETE_ITEMS: usize = 4096;
/// Pruning scans the whole history, so it frees this fraction of the limit at once.
const PRUNED_FRACTION_DIVISOR: usize = 16;

/// The durable map from package hash to signed report hash.
pub struct SigningLog {
    directory: Directory,
    salt: Salt,
    /// Held across each check and its write. `None` until the first write rewrites the file,
    /// which makes the loaded history durable.
    writer: Mutex<Option<Writer>>,
    history: RwLock<History>,
    /// Whether a read error at the start may have hidden items. They stay in the file until it is
    /// due for compaction.
    has_unread_items: AtomicBool,
}

struct Writer {
    log: Log,
    item_count: usize,
}

#[derive(Default)]
struct History {
    /// The report hash and anchor slot of each package.
    reports: BTreeMap<Hash, (Hash, u32)>,
    pruned_slot_end: u32,
}

fn encode_report(package_hash: &Hash, report_hash: &Hash, anchor_slot: u32) -> Vec<u8> {
    [&anchor_slot.to_be_bytes()[..], package_hash, report_hash].concat()
}

impl History {
    fn apply_item(&mut self, item: &[u8]) {
        let Some((slot, hashes)) = item.split_first_chunk() else { return };
        let slot = u32::from_be_bytes(*slot);
        if let [package_hash, report_hash] = hashes.as_chunks().0 {
            self.reports.insert(*package_hash, (*report_hash, slot));
        } else {
            self.pruned_slot_end = self.pruned_slot_end.max(slot);
            self.reports.retain(|_, (_, anchor_slot)| *anchor_slot >= slot);
        }
    }

    /// Returns the anchor slot before which to forget, if `reports` exceeds `max_report_count`.
    fn select_pruned_slot_end(&self, max_report_count: usize) -> Option<u32> {
        let last_excess_index = self.reports.len().checked_sub(max_report_count + 1)?;
        let mut slots: Vec<u32> =
            self.reports.values().map(|&(_, anchor_slot)| anchor_slot).collect();
        let index = last_excess_index + max_report_count / PRUNED_FRACTION_DIVISOR;
        Some(slots.select_nth_unstable(index).1.saturating_add(1))
    }

    fn encode_items(&self) -> Vec<Vec<u8>> {
        let reports = self.reports.iter();
        let reports =
            reports.map(|(package, (report, slot))| encode_report(package, report, *slot));
        [self.pruned_slot_end.to_be_bytes().to_vec()].into_iter().chain(reports).collect()
    }
}

impl SigningLog {
    pub(crate) fn open(directory: Directory, salt: Salt) -> Result<Self, Error> {
        let mut history = History::default();
        let (items, is_partly_read) = Log::load(&directory, salt, SIGNING_FILE)?;
        items.iter().for_each(|item| history.apply_item(item));
        let (writer, history) = (Mutex::default(), RwLock::new(history));
        Ok(Self { directory, salt, writer, history, has_unread_items: is_partly_read.into() })
    }

    /// Atomically checks and durably records that `report_hash` is signed for `package_hash`.
    /// Release a signature only after `Ok`. Recording the same pair again is `Ok`.
    ///
    /// The disk may be old, empty or damaged, so `first_new_anchor_slot` must be the first anchor
    /// that no earlier process can have signed. An unrecorded package anchored before it, or in
    /// pruned history, is refused.
    pub fn record(
        &self,
        package_hash: Hash,
        report_hash: Hash,
        anchor_slot: u32,
        first_new_anchor_slot: u32,
    ) -> Result<(), SigningError> {
        let mut writer = self.writer.lock();
        let history = self.history.read();
        let recorded = history.reports.get(&package_hash).map(|&(recorded, _)| recorded);
        let first_complete_slot = first_new_anchor_slot.max(history.pruned_slot_end);
        drop(history);
        match recorded {
            Some(recorded) if recorded != report_hash => Err(SigningError::Conflict { recorded }),
            Some(_) => Ok(self.prepare_writer(&mut writer).map(drop)?),
            None if anchor_slot < first_complete_slot => Err(SigningError::Unrecorded),
            None => {
                let item = encode_report(&package_hash, &report_hash, anchor_slot);
                Ok(self.append_item(&mut writer, &item)?)
            }
        }
    }

    /// Returns whether a report is recorded for `package_hash`. It never waits for I/O.
    pub fn contains(&self, package_hash: &Hash) -> bool {
        self.history.read().reports.contains_key(package_hash)
    }

    /// Returns the hashes of the recorded reports whose anchor slot is at least `first_anchor_slot`.
    pub fn list_reports(&self, first_anchor_slot: u32) -> Vec<Hash> {
        let history = self.history.read();
        let reports = history.reports.values().filter(|&&(_, slot)| slot >= first_anchor_slot);
        reports.map(|&(report_hash, _)| report_hash).collect()
    }

    /// Returns the anchor slot below which every unrecorded package is refused.
    pub fn get_pruned_slot_end(&self) -> u32 {
        self.history.read().pruned_slot_end
    }

    /// Forgets the lowest anchors if there are more than `max_report_count` reports, and from then on
    /// refuses every anchor up to the highest one forgotten. It also does any due compaction.
    pub fn prune(&self, max_report_count: usize) -> Result<(), Error> {
        let mut writer = self.writer.lock();
        let pruned_slot_end = self.history.read().select_pruned_slot_end(max_report_count);
        if let Some(slot) = pruned_slot_end {
            self.append_item(&mut writer, &slot.to_be_bytes())?;
        }
        self.prepare_writer(&mut writer).map(drop)
    }

    fn append_item(&self, writer: &mut Option<Writer>, item: &[u8]) -> Result<(), Error> {
        let writer = self.prepare_writer(writer)?;
        writer.log.append(&[item])?;
        writer.item_count += 1;
        self.history.write().apply_item(item);
        Ok(())
    }

    /// Returns a writer whose file durably holds the history.
    fn prepare_writer<'a>(&self, writer: &'a mut Option<Writer>) -> Result<&'a mut Writer, Error> {
        let max_item_count = self.history.read().reports.len() + MAX_OBSOLETE_ITEMS;
        let prepared = match writer.take().filter(|writer| writer.item_count <= max_item_count) {
            Some(writer) => writer,
            None if self.has_unread_items.load(Ordering::Relaxed) => {
                let log = Log::resume(&self.directory, self.salt, SIGNING_FILE)?;
                self.has_unread_items.store(false, Ordering::Relaxed);
                Writer { log, item_count: self.history.read().reports.len() }
            }
            None => {
                let items = self.history.read().encode_items();
                let log = Log::create(&self.directory, self.salt, SIGNING_FILE, &items)?;
                Writer { log, item_count: items.len() }
            }
        };
        Ok(writer.insert(prepared))
    }
}
