//! The store, in the ledger's types. Every method blocks on the disk.

use coreguard_ledger::Entry;
use coreguard_protocol::{Reason, Slot, messages::MAX_LISTED_GUARANTEES};
use coreguard_store::{Key, StoredRecord};

use super::Catalog;
use crate::request::RequestError;

fn to_entry(record: &StoredRecord) -> Entry {
    let coreguard_store::Entry {
        core, anchor_slot, report_hash, package_hash, segments_root, ..
    } = record.entry;
    Entry { core, anchor_slot, report_hash, package_hash, segments_root }
}

impl Catalog {
    /// Returns whether the shard of a report that matches `entry` is stored. It fails if damage may
    /// hide that shard, because a local loss must not become a denial.
    pub fn find_entry(&self, entry: &Entry) -> Result<bool, RequestError> {
        self.check_index()?;
        let is_certain = match self.store.find_at((entry.anchor_slot, entry.report_hash))? {
            Some(record) if to_entry(&record) != *entry => true,
            Some(record) if record.shard_index().is_some() => return Ok(true),
            Some(_) => self.get_stats().damaged_count == 0,
            None => !self.store.has_damaged_head(Key::Report(entry.report_hash))?,
        };
        is_certain.then_some(false).ok_or(Reason::NotSynced.into())
    }

    /// Returns the entries of the stored reports of some whole slots from `start_slot` on, and the slot
    /// after them, which is `Slot::MAX` after the last report.
    pub fn list_entries(&self, start_slot: Slot) -> Result<(Vec<Entry>, Slot), RequestError> {
        self.check_index()?;
        let first_page =
            self.store.list_indexed(start_slot..Slot::MAX, None, None, MAX_LISTED_GUARANTEES)?;
        let (summaries, end_slot) = match first_page.get(MAX_LISTED_GUARANTEES - 1) {
            Some(last) => {
                let end_slot = last.anchor_slot.saturating_add(1);
                (self.store.list_indexed(start_slot..end_slot, None, None, usize::MAX)?, end_slot)
            }
            None => (first_page, Slot::MAX),
        };
        let mut entries = Vec::new();
        for summary in summaries.iter().filter(|summary| summary.has_shard) {
            entries.extend(
                self.store
                    .find_at((summary.anchor_slot, summary.report_hash))?
                    .as_ref()
                    .map(to_entry),
            );
        }
        Ok((entries, end_slot))
    }
}
