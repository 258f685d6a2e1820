//! The store, in the ledger's types. Every method blocks on the disk.

use coreguard_ledger::Entry;
use coreguard_protocol::{
    CoreIndex, Reason, Slot, codec,
    messages::{ListPosition, MAX_LISTED_GUARANTEES},
};
use coreguard_store::{Error, Store, StoredRecord, Summary};

use super::{Catalog, adoption::get_position};
use crate::request::RequestError;

/// The slot before which records may be lost, or `Slot::MAX` until the network's time is known.
const LOST_END_STATE: &str = "lost-end";

/// The stored reports of some whole slots.
#[derive(Default)]
pub struct EntryPage {
    pub held: Vec<Entry>,
    /// Those whose shard may be damaged, is unclaimed, or is of another index.
    pub doubtful: Vec<Entry>,
    /// Those whose head is damaged, in ascending slots. They lack the package hash and segments root.
    pub unreadable: Vec<Entry>,
    /// The slot after them, which is `Slot::MAX` after the last report.
    pub end_slot: Slot,
}

/// Lets later starts know of a loss that this one has found.
pub(super) fn record_loss(store: &Store) {
    // `Catalog::save_loss` repeats it.
    let _ = save_lost_end(store, Slot::MAX);
}

fn save_lost_end(store: &Store, lost_end: Slot) -> Result<(), Error> {
    (store.files().write_state(LOST_END_STATE, &codec::encode(&lost_end)))
        .inspect_err(|error| tracing::error!(%error, "cannot save that the store has lost records"))
}

pub(super) fn to_entry(record: &StoredRecord) -> Entry {
    let coreguard_store::Entry {
        core, anchor_slot, report_hash, package_hash, segments_root, ..
    } = record.entry;
    Entry { core, anchor_slot, report_hash, package_hash, segments_root }
}

impl Catalog {
    /// Returns a function that tells whether a core's shard index is this validator's. A key that has
    /// returned at another index still stores shards of the earlier one.
    pub fn create_index_check(&self) -> impl Fn(CoreIndex, Option<u16>) -> bool {
        let (parameters, own_index) = (self.chain.parameters(), self.chain.get_own_index());
        move |core, shard_index| {
            let expected = own_index.map(|own| parameters.get_shard_index(core, own));
            shard_index.is_some_and(|index| expected.is_none_or(|expected| index == expected))
        }
    }

    fn has_own_shard(&self, record: &StoredRecord) -> bool {
        self.create_index_check()(record.entry.core, record.shard_index())
    }

    fn is_held(&self, record: &StoredRecord) -> bool {
        self.has_own_shard(record) && !self.is_unclaimed(get_position(&to_entry(record)))
    }

    /// Returns the entry of the report at `position`, if its shard is stored.
    pub fn find_entry_at(&self, position: ListPosition) -> Result<Option<Entry>, RequestError> {
        let record = self.find_at(position)?.filter(|record| self.has_own_shard(record));
        Ok(record.as_ref().map(to_entry))
    }

    /// Returns whether the shard of a report that matches `entry` is stored. It fails if damage may
    /// hide that shard, because a local loss must not become a denial.
    pub fn find_entry(&self, entry: &Entry) -> Result<bool, RequestError> {
        self.check_index()?;
        let position = (entry.anchor_slot, entry.report_hash);
        let is_certain = match self.store.find_at(position)? {
            Some(record) if to_entry(&record) != *entry => true,
            Some(record) if self.is_held(&record) => return Ok(true),
            Some(record) if record.shard_index().is_some() => false,
            Some(_) => self.get_stats().damaged_count == 0,
            None => !self.store.has_damaged_head_at(position)?,
        };
        is_certain.then_some(false).ok_or(Reason::NotSynced.into())
    }

    /// Returns the slot before which the store has lost unknown records, or zero. Call it once after
    /// each start. `anchor_end` must exceed every anchor so far, and is needed only after a new loss.
    pub fn load_lost_end(&self, anchor_end: Option<Slot>) -> Result<Slot, RequestError> {
        self.check_index()?;
        let saved_end = match self.store.files().read_state(LOST_END_STATE) {
            Ok(None) => 0,
            Ok(Some(value)) => codec::decode(&value).unwrap_or(Slot::MAX),
            Err(_) => Slot::MAX,
        };
        if saved_end < Slot::MAX && !self.store.may_lack_records() {
            return Ok(saved_end);
        }
        let lost_end = anchor_end.ok_or(Reason::NotSynced)?;
        let mut is_saved = self.is_loss_saved.lock();
        *is_saved |= save_lost_end(&self.store, lost_end).is_ok();
        Ok(lost_end)
    }

    /// Makes a known loss durable. It must precede a new checkpoint, which no longer shows the loss.
    pub(super) fn save_loss(&self) -> Result<(), Error> {
        let mut is_saved = self.is_loss_saved.lock();
        if !*is_saved && self.store.may_lack_records() {
            save_lost_end(&self.store, Slot::MAX)?;
            *is_saved = true;
        }
        Ok(())
    }

    /// Returns the slot before which any release has deleted reports as expired, or zero.
    pub fn load_deleted_end(&self) -> Slot {
        self.store.read_expired_end()
    }

    /// Returns one page of the stored reports from `start_slot` on.
    pub fn list_entries(&self, start_slot: Slot) -> Result<EntryPage, RequestError> {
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
        let mut page = EntryPage { end_slot, ..EntryPage::default() };
        // The index does not tell a damaged shard from one that was never stored.
        let has_damage = self.get_stats().damaged_count > 0;
        for summary in
            summaries.into_iter().filter(|summary| summary.shard_index.is_some() || has_damage)
        {
            let Summary { core, anchor_slot, report_hash, .. } = summary;
            match self.store.find_at((anchor_slot, report_hash))? {
                Some(record) if self.is_held(&record) => page.held.push(to_entry(&record)),
                Some(record) => page.doubtful.push(to_entry(&record)),
                None => page.unreadable.push(Entry {
                    core,
                    anchor_slot,
                    report_hash,
                    ..Entry::default()
                }),
            }
        }
        Ok(page)
    }
}
