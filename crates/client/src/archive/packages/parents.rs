//! Verifies a dependency of an audited package against the archived events.
//!
//! Colluding guarantors can have two reports of one package certified, and the store could name only
//! the false one. So a package hash counts only if the events of its whole anchor slot have one root.

use std::sync::Arc;

use coreguard_ledger::{CoreEvents, Entry, Event, EventKind};
use coreguard_protocol::{CoreIndex, SegmentTreeRoot, messages::GuaranteeKey};
use coreguard_refine::BuilderAuthorizer;

use crate::{ArchiveError, Client, Error, archive::ignore_fault};

/// The events that one read of the archive verifies.
const PAGE_LEN: u64 = 64;
/// A slot is open for about 20 slots, in each of which a core can have a few pages.
const MAX_CACHED_PAGE_COUNT: usize = 256;

impl Client {
    /// Returns the only certified segments root of `key`, or `None` if the archive does not prove one.
    pub(crate) async fn find_archived_root(
        &self,
        key: GuaranteeKey,
    ) -> Result<Option<SegmentTreeRoot>, Error> {
        let result = match key {
            GuaranteeKey::Package(_) => self.find_package_root(key).await,
            _ => self.find_archived_guarantee(key).await.map(|found| Some(found.segments_root())),
        };
        Ok(ignore_fault(result)?.flatten())
    }

    async fn find_package_root(&self, key: GuaranteeKey) -> Result<Option<SegmentTreeRoot>, Error> {
        let (core, index) = self.get_archive()?.load_locations(key).await?[0];
        if self.check_core(core).is_err() {
            return Ok(None);
        }
        let page = self.fetch_cached_page(core, index / PAGE_LEN).await?;
        let Some(&Event { kind: EventKind::Certified, entry, .. }) =
            page.range.events.get((index % PAGE_LEN) as usize)
        else {
            return Ok(None);
        };
        // Any guarantors can repeat a package hash for another core or slot.
        let guarantee = self.read_archived_guarantee(index, entry).await?;
        let package = self.read_archived_header(&guarantee).await?;
        let is_authentic = key.is_match(&guarantee)
            && package.anchor_slot() == entry.anchor_slot
            && BuilderAuthorizer::parse(package.contents()).is_ok_and(|parsed| parsed.core == core);
        let is_verified = is_authentic && self.is_sole_root(entry, index / PAGE_LEN).await?;
        Ok(is_verified.then(|| guarantee.segments_root()))
    }

    /// Returns whether the slot of `entry`, which page `page_index` has, is closed, and no report of its
    /// package with another root is or can become certified.
    async fn is_sole_root(&self, entry: Entry, page_index: u64) -> Result<bool, Error> {
        let is_conflicting = |Event { kind, entry: other, .. }: &Event| {
            *kind != EventKind::Dropped
                && (other.anchor_slot, other.package_hash)
                    == (entry.anchor_slot, entry.package_hash)
                && other.segments_root != entry.segments_root
        };
        for page_index in (0..=page_index).rev() {
            let events = &self.fetch_cached_page(entry.core, page_index).await?.range.events;
            if events.iter().any(is_conflicting) {
                return Ok(false);
            }
            if events
                .first()
                .is_some_and(|first| first.get_slot(self.parameters()) < entry.anchor_slot)
            {
                break;
            }
        }
        for page_index in page_index.. {
            let page = self.fetch_cached_page(entry.core, page_index).await?;
            let events = &page.range.events;
            if events.iter().any(is_conflicting) {
                break;
            }
            if events.last().is_some_and(|last| last.closed_end > entry.anchor_slot) {
                return Ok(true);
            }
            if page.is_at_head() {
                return Ok(page.summary.closed_end > entry.anchor_slot);
            }
        }
        Ok(false)
    }

    /// Returns `PAGE_LEN` verified events, or those up to a head that retains what the client's does.
    async fn fetch_cached_page(
        &self,
        core: CoreIndex,
        page_index: u64,
    ) -> Result<Arc<CoreEvents>, Error> {
        let start = page_index * PAGE_LEN;
        let (end, mut pages) =
            (start.saturating_add(PAGE_LEN), self.parent_cache.pages.lock().await);
        let retained_start = self.get_ledger_head().map(|head| head.retained_start);
        let is_usable = |page: &&Arc<CoreEvents>| {
            let indices = page.range.get_indices();
            page.range.events.first().is_some_and(|first| first.entry.core == core)
                && indices.start == start
                && (indices.end == end && !page.is_at_head()
                    || Some(page.header.retained_start) == retained_start)
        };
        if let Some(page) = pages.iter().find(is_usable) {
            return Ok(page.clone());
        }
        let (mut events, mut index) = (Vec::new(), start);
        let mut first_range = None;
        let page = loop {
            let page = Box::pin(self.fetch_events(core, index..end)).await?;
            let indices = page.range.get_indices();
            if indices.start != index || indices.is_empty() && !page.is_at_head() {
                return Err(ArchiveError::NotCopied { core, index }.into());
            }
            index = indices.end;
            events.extend(&page.range.events);
            let range = first_range.get_or_insert_with(|| page.range.clone());
            if index >= end || page.is_at_head() {
                range.events = events;
                break Arc::new(CoreEvents { range: range.clone(), ..page });
            }
        };
        pages.truncate(MAX_CACHED_PAGE_COUNT - 1);
        pages.push_front(page.clone());
        Ok(page)
    }
}
