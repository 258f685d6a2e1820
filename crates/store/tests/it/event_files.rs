//! `EventFiles`, compared with a model of the stored chunks.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use coreguard_store::*;
use itertools::Itertools;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const LIMITS: EventFileLimits = EventFileLimits { chunk_count: 12, slot_count: 1_000 };
const CORE_COUNT: u16 = 3;
const CHUNK_COUNT: u64 = 20;
const EVENTS_PER_CHUNK: u64 = 10;

/// A core and the number of one of its chunks, which is also the chunk's slot.
type ChunkId = (u16, u64);

fn open_files(disk: &MemoryFileSystem) -> EventFiles {
    open_store(disk).files().open_event_files(LIMITS).unwrap()
}

fn create_chunk((core, number): ChunkId) -> EventChunk {
    let content = Bytes::from(format!("core {core}, chunk {number};").repeat(50));
    let indices = number * EVENTS_PER_CHUNK..(number + 1) * EVENTS_PER_CHUNK;
    EventChunk { core, indices, slots: number as u32..=number as u32, content }
}

fn list_ids(numbers: Range<u64>) -> Vec<ChunkId> {
    numbers.cartesian_product(0..CORE_COUNT).map(|(number, core)| (core, number)).collect()
}

fn write_ids(files: &EventFiles, age: EventAge, ids: &[ChunkId]) -> Result<(), Error> {
    files.write_chunks(age, &Vec::from_iter(ids.iter().copied().map(create_chunk)))
}

/// Writes all chunks in order, which seals four files and leaves a fifth one open.
fn create_full_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(0);
    let files = open_files(&disk);
    for ids in list_ids(0..CHUNK_COUNT).chunks(CORE_COUNT.into()) {
        write_ids(&files, EventAge::Recent, ids).unwrap();
    }
    assert_eq!(list_files(&disk, "ledger").len(), 5);
    disk
}

/// Returns the chunks that read back unchanged, and asserts that the others are listed as missing.
fn read_ids(files: &EventFiles) -> BTreeSet<ChunkId> {
    let is_stored = |&(core, number): &ChunkId| {
        let EventChunk { indices, content, .. } = create_chunk((core, number));
        let span = files.read_span(core, indices.start + number % EVENTS_PER_CHUNK, None);
        let is_stored = span == EventSpan::Stored(content);
        assert!(is_stored || matches!(span, EventSpan::Missing { end } if end >= indices.end));
        let expected = Vec::from_iter((!is_stored).then(|| indices.clone()));
        assert_eq!(files.list_missing(core, indices), expected);
        is_stored
    };
    list_ids(0..CHUNK_COUNT).into_iter().filter(is_stored).collect()
}

#[test]
fn chunks_written_in_any_order_survive_faults_and_power_loss() {
    use FaultKind::*;
    for seed in 0..200 {
        let (disk, rng) = (MemoryFileSystem::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut ids, mut acknowledged) = (list_ids(0..CHUNK_COUNT), BTreeSet::new());
        ids.shuffle(rng);
        let mut files = open_files(&disk);
        for ids in ids.chunks(4) {
            let kind = [NoSpace, NoFreeBlocks, SyncError, Halt][rng.random_range(0..4)];
            let fault = Fault { kind, after_operations: rng.random_range(0..8) };
            disk.set_fault(rng.random_bool(0.4).then_some(fault));
            let age = if rng.random() { EventAge::Recent } else { EventAge::Old };
            if write_ids(&files, age, ids).is_ok() {
                acknowledged.extend(ids);
            }
            if rng.random_bool(0.2) {
                drop(files);
                match rng.random_range(0..3) {
                    0 => disk.crash(),
                    1 => disk.crash_with_torn_blocks(),
                    _ => {}
                }
                files = open_files(&disk);
            }
            assert!(read_ids(&files).is_superset(&acknowledged), "seed {seed}");
        }
    }
}

#[test]
fn damage_hides_few_chunks_and_a_rewrite_restores_them() {
    let original = create_full_disk();
    let mut lossy_case_count = 0;
    for path in list_files(&original, "ledger") {
        let len = original.open(&path, false).unwrap().get_len().unwrap();
        for (offset, is_unreadable) in
            (0..len).step_by(97).chain([len - 1]).zip([false, true].into_iter().cycle())
        {
            let disk = original.snapshot();
            match is_unreadable {
                true => disk.make_block_unreadable(&path, offset),
                false => flip_byte(&disk, &path, offset),
            }
            let files = open_files(&disk);
            let mut lost_ids = list_ids(0..CHUNK_COUNT);
            let stored_ids = read_ids(&files);
            lost_ids.retain(|id| !stored_ids.contains(id));
            assert!(lost_ids.len() <= 4, "{path:?} at {offset}: {lost_ids:?}");
            lossy_case_count += usize::from(!lost_ids.is_empty());
            write_ids(&files, EventAge::Old, &lost_ids).unwrap();
            assert_eq!(read_ids(&files).len(), 60);
            drop(files);
            assert_eq!(read_ids(&open_files(&disk)).len(), 60);
        }
    }
    assert!(lossy_case_count > 100);
}

#[test]
fn search_by_anchor_slot_skips_only_other_chunks_and_reports_gaps() {
    let disk = create_full_disk();
    disk.remove(&list_files(&disk, "ledger")[1]).unwrap();
    let files = open_files(&disk);
    for slot in 0..CHUNK_COUNT {
        let (mut index, mut contents, mut gaps) = (0, Vec::new(), Vec::new());
        while index < CHUNK_COUNT * EVENTS_PER_CHUNK {
            index = match files.read_span(1, index, Some(slot as u32)) {
                EventSpan::Stored(content) => {
                    contents.push(content);
                    index + EVENTS_PER_CHUNK
                }
                EventSpan::Skipped { end } => end,
                EventSpan::Missing { end } => {
                    gaps.push((index, end));
                    end
                }
            };
        }
        let expected = (!(4..8).contains(&slot)).then(|| create_chunk((1, slot)).content);
        assert_eq!((contents, gaps), (Vec::from_iter(expected), vec![(40, 80)]));
    }
}

#[test]
fn expiry_removes_whole_files_on_a_full_disk() {
    let disk = create_full_disk();
    let files = open_files(&disk);
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    assert!(!files.has_expired_files(3) && files.has_expired_files(4));
    assert!(files.is_expired(0, 79, 10) && !files.is_expired(0, 80, 10));
    files.remove_expired(10).unwrap();
    assert_eq!(read_ids(&files), BTreeSet::from_iter(list_ids(8..CHUNK_COUNT)));
    assert_eq!(list_files(&disk, "ledger").len(), 3);
}

#[test]
fn old_events_and_slow_cores_delay_no_deletion() {
    let disk = MemoryFileSystem::new(0);
    let files = open_files(&disk);
    for (age, number) in [(EventAge::Recent, 5), (EventAge::Old, 1), (EventAge::Recent, 1_005)] {
        write_ids(&files, age, &[(0, number)]).unwrap();
    }
    for (slot_end, expected) in [(2, vec![(0, 5)]), (6, vec![])] {
        files.remove_expired(slot_end).unwrap();
        assert_eq!(Vec::from_iter(read_ids(&files)), expected);
    }
    write_ids(&files, EventAge::Old, &[(0, 7)]).unwrap();
    drop(files);
    assert_eq!(Vec::from_iter(read_ids(&open_files(&disk))), [(0, 7)]);
}

#[test]
fn scan_finds_chunks_across_its_windows() {
    let disk = MemoryFileSystem::new(0);
    let enlarge = |chunk: EventChunk| EventChunk { content: vec![7; 1 << 20].into(), ..chunk };
    let chunks = Vec::from_iter((0..10).map(|number| enlarge(create_chunk((0, number)))));
    open_files(&disk).write_chunks(EventAge::Recent, &chunks).unwrap();
    assert_eq!(open_files(&disk).list_missing(0, 0..100), []);
}
