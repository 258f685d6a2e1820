//! `EventStore`, fed with blocks that need no consensus.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_ledger::{Entry, Event, EventKind, EventRange, EventTrees, Header, Outcome};
use coreguard_node::{EventStore, Gap};
use coreguard_protocol::{CoreIndex, Parameters, Slot};
use coreguard_store::{Fault, FaultKind, Identity, MemoryFileSystem, Store, StoreConfig};

const RETENTION_SLOTS: Slot = 40;
const FULL_DISK: Option<Fault> = Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 });

fn create_parameters() -> Parameters {
    Parameters { retention_slots: RETENTION_SLOTS, ..Parameters::new(9, Duration::from_secs(1)) }
}

fn open_events(disk: &MemoryFileSystem) -> EventStore {
    let identity = Identity { network_id: [1; 32], validator_key: [2; 32] };
    let config = StoreConfig { directory: "/data".into(), identity, retention_slots: 80 };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    EventStore::open(store.files(), &create_parameters()).unwrap()
}

/// A ledger with one block in each slot, which closes the slots before it.
#[derive(Clone)]
struct Chain {
    trees: EventTrees,
    events: [Vec<Event>; 3],
    /// Makes the entries differ from those of another branch.
    branch: u8,
}

impl Chain {
    fn new() -> Self {
        Self { trees: EventTrees::new(3), events: Default::default(), branch: 0 }
    }

    fn get_slot(&self) -> Slot {
        self.trees.header.height as Slot
    }

    /// Adds `block_count` blocks with `event_counts` events for each core, and passes them to `stores`.
    fn add_blocks(&mut self, block_count: usize, event_counts: [u32; 3], stores: &[&EventStore]) {
        for _ in 0..block_count {
            let (slot, parent) = (self.get_slot() + 1, self.trees.clone());
            let (height, closed_end) = (slot.into(), parent.header.closed_end);
            let time_ms = create_parameters().get_slot_start(slot).as_millis() as u64;
            let cores =
                (0..).zip(event_counts).flat_map(|(core, count)| (0..count).map(move |_| core));
            let events = Vec::from_iter((0u32..).zip(cores).map(|(index, core)| {
                let mut report_hash = [self.branch; 32];
                report_hash[..4].copy_from_slice(&index.to_be_bytes());
                let entry = Entry { core, anchor_slot: slot, report_hash, ..Entry::default() };
                Event { kind: EventKind::Certified, entry, height, index, time_ms, closed_end }
            }));
            let retained_start = slot.saturating_sub(RETENTION_SLOTS);
            let history_start = slot.saturating_sub(2 * RETENTION_SLOTS);
            let header = Header {
                height,
                time_ms,
                closed_end: slot,
                retained_start,
                history_start,
                ..parent.header
            };
            self.trees.advance(header, &events);
            events.iter().for_each(|event| self.events[usize::from(event.entry.core)].push(*event));
            for store in stores {
                store.append_block(&parent, &events);
                store.set_head(self.trees.clone());
            }
        }
    }

    /// Asserts that `store` proves all events.
    #[track_caller]
    fn assert_stored(&self, store: &EventStore) {
        assert_eq!(store.list_gaps(), []);
        for (core, events) in (0..).zip(&self.events) {
            let proof =
                store.query_core(core, |history| history.prove_range(0..events.len() as u64));
            assert!(
                proof.unwrap().unwrap().verify(&self.trees.get_summary(core)).unwrap().events
                    == *events
            );
        }
    }
}

fn read_suffix(store: &EventStore, core: CoreIndex, indices: Range<u64>) -> Option<EventRange> {
    store.query_core(core, |history| history.read_suffix(indices)).flatten()
}

/// Copies up to 100 events of each gap at a time, until `target` has no gap.
fn fill_gaps(target: &EventStore, source: &EventStore) {
    while let gaps @ [_, ..] = &target.list_gaps()[..] {
        let ranges = gaps.iter().map(|Gap { core, indices }| {
            let start = indices.start.max(indices.end.saturating_sub(100));
            read_suffix(source, *core, start..indices.end).unwrap()
        });
        target.write_ranges(&Vec::from_iter(ranges)).unwrap();
    }
}

fn find_outcome(store: &EventStore, entry: &Entry) -> Outcome {
    store.query_core(entry.core, |history| history.find_outcome(entry)).unwrap()
}

#[test]
fn checkpoint_copy_and_replayed_blocks_restore_every_event_once() {
    let disk = MemoryFileSystem::new(0);
    let (store, mut chain) = (open_events(&disk), Chain::new());
    chain.add_blocks(10, [1, 30, 200], &[&store]);
    store.flush().unwrap();
    chain.add_blocks(10, [1, 30, 200], &[&store]);
    let (checkpoint, mut replayed) = (store.list_buffered(), chain.clone());
    chain.add_blocks(2, [1, 30, 200], &[&store]);
    for is_flushed in [false, true] {
        if is_flushed {
            store.flush().unwrap();
        }
        let restarted = open_events(&disk.snapshot());
        restarted.buffer_ranges(checkpoint.clone());
        replayed.clone().add_blocks(2, [1, 30, 200], &[&restarted]);
        chain.assert_stored(&restarted);
        let buffered_count: usize = restarted.list_buffered().iter().map(|r| r.events.len()).sum();
        assert_eq!(buffered_count, if is_flushed { 0 } else { 12 * 231 });
    }
    replayed.add_blocks(2, [1, 30, 200], &[]);
    replayed.assert_stored(&store);
}

#[test]
fn full_disk_bounds_the_buffer_and_leaves_a_gap_that_is_unknown_until_it_is_filled() {
    let disk = MemoryFileSystem::new(0);
    let (store, peer) = (open_events(&disk), open_events(&MemoryFileSystem::new(1)));
    let mut chain = Chain::new();
    disk.set_fault(FULL_DISK);
    for _ in 0..20 {
        chain.add_blocks(1, [0, 1, 9_999], &[&store, &peer]);
        assert!(store.flush().is_err());
        peer.flush().unwrap();
    }
    assert_eq!(store.list_gaps()[0], Gap { core: 1, indices: 16..20 });
    let entries = [3, 17].map(|index| chain.events[1][index].entry);
    let outcomes = entries.map(|entry| find_outcome(&store, &entry));
    assert_eq!(outcomes, [Outcome::Certified(3), Outcome::Unknown]);

    disk.set_fault(None);
    store.flush().unwrap();
    assert_eq!(store.list_buffered(), []);
    fill_gaps(&store, &peer);
    chain.assert_stored(&store);
    assert_eq!(find_outcome(&store, &entries[1]), Outcome::Certified(17));
}

#[test]
fn expiry_keeps_two_retention_periods_and_the_answers_of_an_idle_core() {
    for is_disk_full in [false, true] {
        let disk = MemoryFileSystem::new(0);
        let (store, mut chain) = (open_events(&disk), Chain::new());
        chain.add_blocks(5, [50, 50, 0], &[&store]);
        let mut used_bytes = Vec::new();
        for round in 0..100 {
            chain.add_blocks(5, [50, 0, 0], &[&store]);
            // The events of the idle core expire in round 16.
            disk.set_fault(FULL_DISK.filter(|_| is_disk_full && (14..19).contains(&round)));
            let _ = store.flush();
            assert_eq!(store.list_gaps(), []);
            used_bytes.push(disk.get_used_bytes());
        }
        assert!(used_bytes[99] <= used_bytes[49] * 11 / 10, "{used_bytes:?}");

        let [restarted, wiped] =
            [disk.snapshot(), MemoryFileSystem::new(1)].map(|disk| open_events(&disk));
        [&restarted, &wiped].iter().for_each(|store| store.set_head(chain.trees.clone()));
        assert_eq!(restarted.list_gaps(), []);
        fill_gaps(&wiped, &restarted);
        let kept_start = chain.get_slot() - 2 * RETENTION_SLOTS;
        for store in [&restarted, &wiped] {
            store.flush().unwrap();
            let index = 50 * (kept_start as usize - 1);
            let kept = chain.events[0][index].entry;
            assert_eq!(kept.anchor_slot, kept_start);
            assert_eq!(find_outcome(store, &kept), Outcome::Certified(index as u64));
            for core in 0..3 {
                let absent = Entry { core, report_hash: [9; 32], ..kept };
                assert_eq!(find_outcome(store, &absent), Outcome::Uncertified);
            }
            assert_eq!(find_outcome(store, &chain.events[1][0].entry), Outcome::Unknown);
        }
    }
}

#[test]
fn snapshot_of_another_branch_replaces_the_events() {
    for block_count in [3, 5, 8] {
        let [store, peer] = [0, 1].map(|seed| open_events(&MemoryFileSystem::new(seed)));
        let mut chain = Chain::new();
        chain.add_blocks(5, [1, 30, 0], &[&store, &peer]);
        chain.clone().add_blocks(5, [1, 30, 0], &[&store]);
        store.flush().unwrap();
        chain.branch = 1;
        chain.add_blocks(block_count, [1, 30, 0], &[&peer]);
        chain.add_blocks(1, [1, 30, 0], &[&store, &peer]);
        fill_gaps(&store, &peer);
        chain.assert_stored(&store);
    }
}
