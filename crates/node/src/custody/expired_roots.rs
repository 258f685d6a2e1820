//! The segments roots of expired packages, which audits of their importers need.
//!
//! The ledger's events have those of certified packages, whatever this validator has stored. The store
//! also keeps the roots of the shards that it deletes. Those cover the packages that expired before
//! the ledger's first block, and the parents that were only guaranteed.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_ledger::{CoreHistory, Entry, Event, EventKind, Header};
use coreguard_protocol::{
    Hash, Reason, SegmentTreeRoot, Slot, codec,
    messages::{ExpiredKey, MAX_HOLDINGS},
};
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use coreguard_store::Key;

use super::{Catalog, Custody, progress::load_state};
use crate::{ledger::Ledger, request::RequestError};

/// For each core, the index of the first event whose root is not indexed.
const INDEXED_STATE: &str = "indexed-events";
/// A step that has found events costs two synced writes.
const INDEX_INTERVAL_SLOTS: u32 = 4;
/// The events of all cores that one step reads. At full load, that is those of 16 intervals.
const MAX_STEP_EVENT_COUNT: usize = 1 << 18;
const PAGE_EVENT_COUNT: u64 = 64;
/// A reader's `retained_start` may be ahead of this validator's by this much.
const HEAD_LEAD_SLOTS: Slot = 1;

impl Custody {
    /// Returns up to two distinct segments roots of the expired reports that match `key`. It blocks on
    /// the disk.
    pub fn find_expired_roots(
        &self,
        ledger: &Ledger,
        key: ExpiredKey,
    ) -> Result<Vec<SegmentTreeRoot>, RequestError> {
        let anchor_end = self.chain.get_retained_start().saturating_add(HEAD_LEAD_SLOTS);
        let head = self.chain.get_ledger_head();
        let certified = match (key, head) {
            (ExpiredKey::Package { hash, core, anchor_slot }, Some(head))
                if (head.history_start.max(head.complete_start)
                    ..anchor_end.min(head.closed_end))
                    .contains(&anchor_slot) =>
            {
                let find =
                    |history: &CoreHistory| find_certified_roots(history, anchor_slot, hash.0);
                ledger.query_events(core, find).flatten()
            }
            _ => Some(BTreeSet::new()),
        };
        let roots = match certified {
            Some(roots) if !roots.is_empty() => roots,
            Some(_) => self.catalog.find_stored_roots(key, anchor_end)?,
            // An empty reply would count as an answer.
            None => Some(self.catalog.find_stored_roots(key, anchor_end)?)
                .filter(|roots| !roots.is_empty())
                .ok_or(Reason::NotSynced)?,
        };
        Ok(roots.into_iter().take(2).map(Into::into).collect())
    }

    /// Adds the roots of expired events to the store, since no query finds an event by its root.
    pub async fn index_expired_events(self: Arc<Self>, ledger: Arc<Ledger>) {
        let parameters = self.chain.parameters();
        let files = self.catalog.store.files().clone();
        let load = move || load_state::<Vec<u64>>(&files, INDEXED_STATE);
        let mut cursors = run_blocking(Pool::Background, load).await.unwrap_or_default();
        cursors.resize(parameters.core_count().into(), 0);
        loop {
            sleep_approximately(parameters.slot_duration() * INDEX_INTERVAL_SLOTS).await;
            let head = self.chain.is_head_trusted().then(|| self.chain.get_ledger_head()).flatten();
            let Some(head) = head.filter(|head| head.retained_start > 0) else {
                continue;
            };
            let (catalog, ledger, start) = (self.catalog.clone(), ledger.clone(), cursors.clone());
            let index = move || catalog.index_events(&ledger, &head, &start);
            match run_blocking(Pool::Background, index).await {
                Ok(end) => cursors = end,
                Err(error) => tracing::debug!(%error, "cannot index the roots of expired events"),
            }
        }
    }
}

/// Returns the roots of the package's certified entries, or `None` if an event may be missing.
fn find_certified_roots(
    history: &CoreHistory,
    anchor_slot: Slot,
    package_hash: Hash,
) -> Option<BTreeSet<Hash>> {
    let found = history.find_slot_events(anchor_slot, |entry| entry.package_hash == package_hash);
    let events = || found.events.values().map(|(_, event)| event);
    let has_certified = events().any(|event| event.kind == EventKind::Certified);
    // An undecided entry may have a receipt, so it contradicts a certified one.
    let counted = events().filter(|event| has_certified && event.kind != EventKind::Dropped);
    found.is_complete.then(|| counted.map(|event| event.entry.segments_root).collect())
}

/// Returns up to about `max_count` certified entries that have expired, from the event at `cursor` on,
/// which it advances. It stops at a missing event that peers can still supply.
fn read_expired_entries(
    history: &CoreHistory,
    head: &Header,
    cursor: &mut u64,
    max_count: usize,
) -> Vec<Entry> {
    let is_kept = |event: &Event| event.get_slot(history.parameters) >= head.history_start;
    let (mut entries, event_count) = (Vec::new(), history.get_event_count());
    // After a fork, the tree may be shorter.
    *cursor = event_count.min(*cursor);
    while *cursor < event_count && entries.len() < max_count {
        let Some(page) = history.read_range(*cursor..event_count.min(*cursor + PAGE_EVENT_COUNT))
        else {
            let first_kept = history.bracket_first(is_kept).start;
            if first_kept <= *cursor {
                break;
            }
            *cursor = first_kept;
            continue;
        };
        for event in page.events {
            if event.entry.anchor_slot >= head.retained_start {
                return entries;
            }
            entries.extend((event.kind == EventKind::Certified).then_some(event.entry));
            *cursor += 1;
        }
    }
    entries
}

impl Catalog {
    /// Saves the roots of some expired events from `start` on, and returns the cursors after them.
    fn index_events(
        &self,
        ledger: &Ledger,
        head: &Header,
        start: &[u64],
    ) -> Result<Vec<u64>, RequestError> {
        let (mut cursors, max_count) = (start.to_vec(), MAX_STEP_EVENT_COUNT / start.len());
        let mut roots = Vec::new();
        for (core, cursor) in (0..).zip(&mut cursors) {
            let read =
                |history: &CoreHistory| read_expired_entries(history, head, cursor, max_count);
            let entries = ledger.query_events(core, read).into_iter().flatten();
            roots.extend(entries.map(|entry| (entry.segments_root, entry.anchor_slot)));
        }
        if cursors != start {
            self.store.expired_roots().save_certified(&roots)?;
            self.store.files().write_state(INDEXED_STATE, &codec::encode(&cursors))?;
        }
        Ok(cursors)
    }

    /// Returns the roots that match `key` among the indexed events, and among the reports before
    /// `anchor_end` whose shard is or was held.
    fn find_stored_roots(
        &self,
        key: ExpiredKey,
        anchor_end: Slot,
    ) -> Result<BTreeSet<Hash>, RequestError> {
        self.check_index()?;
        let (store_key, core, anchors) = match key {
            ExpiredKey::Package { hash, core, anchor_slot } => {
                let end = anchor_end.min(anchor_slot.saturating_add(1));
                (Key::Package(hash.0), Some(core), anchor_slot..end)
            }
            ExpiredKey::SegmentsRoot(root) => (Key::SegmentsRoot(root.0), None, 0..anchor_end),
        };
        let mut roots = BTreeSet::new();
        // Records come first, because their roots are saved before they are deleted.
        for (index, record) in self.store.iterate_matches(store_key, anchors.start)?.enumerate() {
            let record = record?;
            if record.entry.anchor_slot >= anchors.end {
                break;
            }
            if core.is_none_or(|core| core == record.entry.core) {
                roots.extend(record.shard_index().map(|_| record.entry.segments_root));
            }
            if core.is_none() && !roots.is_empty() {
                break;
            }
            // Only colluding guarantors repeat a package hash this often.
            if index == MAX_HOLDINGS {
                return Err(Reason::Oversize.into());
            }
        }
        let deleted = self.store.expired_roots();
        roots.extend(match key {
            ExpiredKey::Package { hash, core, anchor_slot } => {
                deleted.find_matching_roots(hash.0, core, anchor_slot)?
            }
            ExpiredKey::SegmentsRoot(_) => deleted.find_roots(&[store_key])?.remove(0),
        });
        Ok(roots)
    }
}
