//! Reads the events of a range of anchor slots.
//!
//! A scan starts at the first block of its first slot. All slots before the ledger's first block thus
//! start at a core's first event, and each page of a listing would read that backlog again. So a scan
//! that has skipped many events is kept, and one of the same or later slots continues it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use coreguard_ledger::{CoreEvents, Entry, Event, MAX_READ_EVENTS, RangeStart};
use coreguard_protocol::{CoreIndex, Hash, Parameters, Slot};
use parking_lot::Mutex;

use super::ProvenSlots;
use crate::Error;

/// The kept scans have at most this many events together, or 18 MB.
const MAX_KEPT_EVENT_COUNT: usize = 1 << 17;
const MAX_KEPT_SCAN_COUNT: usize = 1_024;

/// One core's events from the first block of `first_slot` on.
#[derive(Default)]
struct Scan {
    core: CoreIndex,
    first_slot: Slot,
    /// Those whose anchor slot is at least `first_slot`, by index.
    events: Vec<Event>,
    /// The number of the others.
    skipped_count: usize,
    /// The slot of the last event's block.
    last_slot: Slot,
    /// The index of the next event, after the first page.
    end_index: Option<u64>,
    /// The root of the tree before that index, from when the scan is kept until its next page.
    end_root: Option<Hash>,
}

impl Scan {
    fn new(core: CoreIndex, first_slot: Slot) -> Self {
        Self { core, first_slot, ..Self::default() }
    }

    fn get_start(&self) -> RangeStart {
        // No block lists an entry before its anchor slot.
        self.end_index.map_or(RangeStart::Slot(self.first_slot), RangeStart::Index)
    }

    /// A page does not continue the scan if the events before it are deleted or of another branch.
    fn is_continued_by(&self, CoreEvents { range, .. }: &CoreEvents) -> bool {
        self.end_index.is_none_or(|index| index == range.get_indices().start)
            && self.end_root.is_none_or(|root| root == range.compute_start_root())
    }

    fn add_page(&mut self, parameters: &Parameters, CoreEvents { range, .. }: &CoreEvents) {
        (self.end_index, self.end_root) = (Some(range.get_indices().end), None);
        for event in &range.events {
            self.last_slot = event.get_slot(parameters);
            match event.entry.anchor_slot >= self.first_slot {
                true => self.events.push(*event),
                false => self.skipped_count += 1,
            }
        }
    }

    /// Returns the last event of each entry before `end_slot`, in the ledger's order.
    fn list_last_events(&self, end_slot: Slot) -> Vec<Event> {
        let selected = self.events.iter().filter(|event| event.entry.anchor_slot < end_slot);
        let by_entry: BTreeMap<Entry, Event> =
            selected.map(|event| (event.entry, *event)).collect();
        let mut events = Vec::from_iter(by_entry.into_values());
        events.sort_by_key(|event| (event.height, event.index));
        events
    }
}

/// The kept scans, oldest first.
#[derive(Default)]
pub(super) struct Scanner(Mutex<VecDeque<Scan>>);

impl Scanner {
    /// Reads each core's events from the start of `anchor_slots` until their closure or the head.
    /// `fetch_pages` returns one verified page for each start.
    pub async fn scan_slots<F: Future<Output = Result<Vec<CoreEvents>, Error>>>(
        &self,
        parameters: &Parameters,
        cores: &[CoreIndex],
        Range { start: first_slot, end: end_slot }: Range<Slot>,
        fetch_pages: impl Fn(Vec<(CoreIndex, RangeStart)>) -> F,
    ) -> Result<Vec<ProvenSlots>, Error> {
        let distinct_cores = BTreeSet::from_iter(cores);
        let mut scans = Vec::from_iter(
            distinct_cores.into_iter().map(|&core| self.take_scan(core, first_slot)),
        );
        let mut found = BTreeMap::new();
        while !scans.is_empty() {
            let starts = scans.iter().map(|scan| (scan.core, scan.get_start())).collect();
            let pages = fetch_pages(starts).await?;
            for (mut scan, page) in std::mem::take(&mut scans).into_iter().zip(pages) {
                let core = scan.core;
                if !scan.is_continued_by(&page) {
                    // Only a kept scan starts again.
                    scan.end_root.ok_or(Error::LedgerUnavailable)?;
                    scans.push(Scan::new(core, first_slot));
                    continue;
                }
                scan.add_page(parameters, &page);
                if !page.is_at_head() && !page.has_passed_slot(end_slot) {
                    scans.push(scan);
                    continue;
                }
                let (header, closed_end) = (page.header, page.summary.closed_end);
                let events = scan.list_last_events(end_slot);
                found.insert(core, ProvenSlots { core, header, closed_end, events });
                if scan.skipped_count >= MAX_READ_EVENTS.into() {
                    self.keep_scan(Scan { end_root: Some(page.range.compute_end_root()), ..scan });
                }
            }
        }
        Ok(cores.iter().map(|core| found[core].clone()).collect())
    }

    /// Returns the kept scan that has read the most events from `first_slot` on, or else a new one.
    fn take_scan(&self, core: CoreIndex, first_slot: Slot) -> Scan {
        let mut scans = self.0.lock();
        let usable = scans.iter().enumerate().filter(|(_, scan)| {
            scan.core == core && (scan.first_slot..=scan.last_slot).contains(&first_slot)
        });
        let index = usable.max_by_key(|(_, scan)| scan.end_index).map(|(index, _)| index);
        let Some(mut scan) = index.and_then(|index| scans.remove(index)) else {
            return Scan::new(core, first_slot);
        };
        let old_count = scan.events.len();
        scan.events.retain(|event| event.entry.anchor_slot >= first_slot);
        let skipped_count = scan.skipped_count + old_count - scan.events.len();
        Scan { first_slot, skipped_count, ..scan }
    }

    fn keep_scan(&self, mut scan: Scan) {
        scan.events.shrink_to_fit();
        let mut scans = self.0.lock();
        scans.push_back(scan);
        let mut event_count: usize = scans.iter().map(|scan| scan.events.len()).sum();
        while event_count > MAX_KEPT_EVENT_COUNT || scans.len() > MAX_KEPT_SCAN_COUNT {
            event_count -= scans.pop_front().map_or(0, |scan| scan.events.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready, time::Duration};

    use coreguard_ledger::{CoreSummary, EventKind, EventRange, Header};
    use futures::FutureExt;

    use super::*;

    const BACKLOG_SLOT_COUNT: Slot = 10_000;
    const PAGE_SLOTS: Slot = 500;

    /// A core whose first blocks have certified one package of each earlier slot.
    struct Backlog {
        parameters: Parameters,
        range: EventRange,
        sent_count: Cell<usize>,
    }

    impl Backlog {
        /// `branch` distinguishes the entries. The first event is of the last slot, as a recent one is.
        fn new(branch: u8) -> Self {
            let (parameters, mut range) =
                (Parameters::new(6, Duration::ZERO), EventRange::default());
            let time_ms = parameters.get_slot_start(BACKLOG_SLOT_COUNT).as_millis() as u64;
            for index in 0..BACKLOG_SLOT_COUNT {
                let anchor_slot = index.checked_sub(1).unwrap_or(BACKLOG_SLOT_COUNT - 1);
                let entry = Entry { anchor_slot, report_hash: [branch; 32], ..Entry::default() };
                let (kind, closed_end) = (EventKind::Certified, index.saturating_sub(100));
                range.events.push(Event { kind, entry, height: 1, index, time_ms, closed_end });
            }
            Self { parameters, range, sent_count: Cell::new(0) }
        }

        fn get_page(&self, start: RangeStart, end_slot: Slot) -> CoreEvents {
            let start = if let RangeStart::Index(index) = start { index as usize } else { 0 };
            let later = &self.range.events[start..];
            let count = later.partition_point(|event| event.closed_end < end_slot) + 1;
            let count = count.min(later.len()).min(MAX_READ_EVENTS.into());
            self.sent_count.set(self.sent_count.get() + count);
            let (closed_end, event_count) = (BACKLOG_SLOT_COUNT, BACKLOG_SLOT_COUNT.into());
            CoreEvents {
                header: Header::default(),
                summary: CoreSummary { closed_end, event_count, root: [0; 32] },
                range: self.range.slice(start as u64..(start + count) as u64),
            }
        }

        fn assert_scan(&self, scanner: &Scanner, first_slot: Slot) {
            let slots = first_slot..first_slot + PAGE_SLOTS;
            let fetch =
                |starts: Vec<(_, _)>| ready(Ok(vec![self.get_page(starts[0].1, slots.end)]));
            let found = scanner.scan_slots(&self.parameters, &[0], slots.clone(), fetch);
            let mut expected = self.range.events.clone();
            expected.retain(|event| slots.contains(&event.entry.anchor_slot));
            assert_eq!(found.now_or_never().unwrap().unwrap()[0].events, expected);
        }
    }

    #[test]
    fn consecutive_pages_read_a_backlog_about_once() {
        let (backlog, scanner) = (Backlog::new(0), Scanner::default());
        for first_slot in (0..BACKLOG_SLOT_COUNT).step_by(PAGE_SLOTS as usize) {
            backlog.assert_scan(&scanner, first_slot);
        }
        let sent_count = backlog.sent_count.get();
        assert!(sent_count < BACKLOG_SLOT_COUNT as usize * 3 / 2, "{sent_count} events were sent");
    }

    #[test]
    fn kept_scan_serves_neither_earlier_slots_nor_another_branch() {
        let (backlog, scanner) = (Backlog::new(0), Scanner::default());
        for first_slot in [5_000, 4_999, 5_200, 0] {
            backlog.assert_scan(&scanner, first_slot);
        }
        Backlog::new(1).assert_scan(&scanner, 5_300);
    }
}
