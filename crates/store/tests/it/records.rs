//! Appending, lookups and listing on a healthy disk.

use std::sync::Arc;
use std::{slice, thread};

use coreguard_store::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[test]
fn records_survive_flushes_merges_and_a_restart() {
    let disk = MemoryFileSystem::new(1);
    let (store, records) = (open_store(&disk), create_records(1500, 20));
    append_and_maintain(&store, &records);
    let stats = store.get_stats();
    assert_eq!(stats.record_count, 1500);
    assert!((1..=12).contains(&stats.run_count), "{stats:?}");
    assert_stored(&store, &records);
    assert!(find_report(&store, &create_record(9999, 0)).is_none());

    disk.crash();
    let store = open_store(&disk);
    assert_eq!(store.get_stats(), stats);
    assert_stored(&store, &records);
}

#[test]
fn a_run_with_three_levels_finds_every_record() {
    let tuning = Tuning { flush_records: 1000, ..Tuning::default() };
    let store = Store::open_tuned(Arc::new(MemoryFileSystem::new(2)), create_config(), tuning);
    let store = store.unwrap();
    let records: Vec<_> = create_records(12_000, 50).iter().map(strip_shard).collect();
    store.append(&records).unwrap();
    store.maintain().unwrap();
    assert_eq!((store.get_stats().run_count, store.get_stats().unflushed_count), (1, 0));
    assert_stored(&store, &records);
}

#[test]
fn an_append_is_one_write_one_tail_copy_and_one_sync_and_a_repeat_is_free() {
    let disk = MemoryFileSystem::new(3);
    let (store, records) = (open_store(&disk), create_records(5, 5));
    store.append(&records[..1]).unwrap();
    let operation_count = disk.get_operation_count();
    store.append(&[&records[..], &records[..]].concat()).unwrap();
    store.append(&records).unwrap();
    store.append(&[strip_shard(&records[2])]).unwrap();
    store.maintain().unwrap();
    store.expire(0).unwrap();
    assert_eq!(disk.get_operation_count(), operation_count + 3);
    assert_eq!(store.get_stats().record_count, 5);
}

#[test]
fn commits_of_any_size_add_little_padding() {
    let records = create_records(600, 600);
    let measure_sections = |batch_len| {
        let store = Store::open(Arc::new(MemoryFileSystem::new(3)), create_config()).unwrap();
        records.chunks(batch_len).for_each(|batch| store.append(batch).unwrap());
        store.get_stats().section_bytes
    };
    let unpadded_bytes = measure_sections(records.len());
    for batch_len in [1, 2, 5, 10, 20, 40, 80] {
        let padding_len = (measure_sections(batch_len) - unpadded_bytes) / 600;
        let max_len = if batch_len <= 5 { 10 } else { 60 };
        assert!(padding_len <= max_len, "{padding_len} bytes per record in batches of {batch_len}");
    }
}

#[test]
fn a_later_record_adds_the_shard_and_never_removes_one() {
    let store = open_store(&MemoryFileSystem::new(4));
    let [first, second] = [0, 1].map(|seed| create_record(seed, 0));
    store.append(&[strip_shard(&first), second.clone(), strip_shard(&second)]).unwrap();
    assert_stored(&store, [&strip_shard(&first), &second]);
    let found = find_report(&store, &first).unwrap();
    assert!(matches!(store.read_segment_shards(&found, &[0]), Err(Error::NoShard { .. })));

    store.append(slice::from_ref(&first)).unwrap();
    assert_stored(&store, [&first, &second]);
    assert_eq!(list_all(&store).len(), 2);
}

#[test]
fn shards_with_different_indices_are_both_kept() {
    let store = open_store(&MemoryFileSystem::new(5));
    let first = create_record(0, 0);
    let second = create_record(1, 0).shard.map(|shard| ShardData { index: 8, ..shard });
    store.append(slice::from_ref(&first)).unwrap();
    store.append(&[Record { entry: first.entry.clone(), shard: second.clone() }]).unwrap();
    let matches = store.find(Key::Report(first.entry.report_hash)).unwrap();
    let shards: Vec<_> = matches.iter().map(|found| store.read_shard(found).ok()).collect();
    assert_eq!(shards, [second, first.shard]);
}

#[test]
fn a_popular_root_returns_every_match_and_the_zero_root_none() {
    let store = open_store(&MemoryFileSystem::new(6));
    let mut records = create_records(600, 10);
    for (index, record) in records.iter_mut().enumerate() {
        record.entry.segments_root = [index as u8 % 2; 32];
    }
    append_and_maintain(&store, &records);
    let matches = store.find(Key::SegmentsRoot([1; 32])).unwrap();
    let expected = records.iter().rev().step_by(2).map(|record| &record.entry);
    assert!(matches.iter().map(|found| &found.entry).eq(expected));
    let get_position = |entry: &Entry| (entry.anchor_slot, entry.report_hash);
    let mut expected = Vec::from_iter(
        matches.iter().map(|found| get_position(&found.entry)).filter(|position| position.0 >= 3),
    );
    expected.sort();
    let ordered = store.iterate_matches(Key::SegmentsRoot([1; 32]), 3).unwrap();
    assert!(ordered.map(|found| get_position(&found.unwrap().entry)).eq(expected));
    assert!(store.find(Key::SegmentsRoot([0; 32])).unwrap().is_empty());
    assert!(store.find(Key::Package(records[0].entry.report_hash)).unwrap().is_empty());
}

#[test]
fn listing_pages_in_order_whatever_the_append_order() {
    let (store, rng) = (open_store(&MemoryFileSystem::new(7)), &mut ChaCha8Rng::seed_from_u64(7));
    let records: Vec<_> =
        (0..500).map(|seed| create_record(seed, rng.random_range(0..30))).collect();
    append_and_maintain(&store, &records);
    for core in [None, Some(2)] {
        let mut expected: Vec<_> = (records.iter().map(|record| &record.entry))
            .filter(|e| (5..20).contains(&e.anchor_slot) && core.is_none_or(|core| core == e.core))
            .map(|entry| (entry.anchor_slot, entry.report_hash))
            .collect();
        expected.sort();
        let mut after = None;
        for expected_page in expected.chunks(7).chain([&[][..]]) {
            let page = store.list(5..20, core, after, 7).unwrap();
            let page: Vec<_> = page.iter().map(|row| (row.anchor_slot, row.report_hash)).collect();
            assert_eq!(page, expected_page);
            after = page.last().copied();
        }
    }
    assert_eq!(store.list(5..20, None, Some((25, [0; 32])), 7).unwrap(), []);
    assert_eq!(store.list(0..0, None, None, 7).unwrap(), []);
}

#[test]
fn segment_reads_touch_only_the_blocks_that_they_need() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(8), Arc::default());
    let (store, rng) = (open_store(&disk), &mut ChaCha8Rng::seed_from_u64(8));
    for (seed, shard_len) in [(0, 12), (1, 514), (2, 2052)] {
        let mut record = create_record(seed, 0);
        let shard = record.shard.as_mut().unwrap();
        shard.segment_shards = create_bytes(rng, 3120 * shard_len);
        shard.segment_shard_len = shard_len;
        let shard = shard.clone();
        store.append(slice::from_ref(&record)).unwrap();
        let found = find_report(&store, &record).unwrap();
        assert_eq!(store.read_bundle_shard(&found).unwrap(), (shard.bundle_shard, shard.proof));
        for count in [0, 1, 5, 4000] {
            let mut indices: Vec<u16> = (0..count).map(|_| rng.random_range(0..3120)).collect();
            indices.extend([3119, 0]);
            let expected: Vec<_> = (indices.iter().map(|&index| usize::from(index) * shard_len))
                .map(|start| &shard.segment_shards[start..start + shard_len])
                .collect();
            let read_bytes = disk.1.count_read_bytes(|| {
                assert!(store.read_segment_shards(&found, &indices).unwrap() == expected.concat());
            });
            assert!(read_bytes as usize <= indices.len() * (shard_len + 2100));
        }
        let error = store.read_segment_shards(&found, &[0, 3120]).unwrap_err();
        assert!(matches!(error, Error::SegmentOutOfRange { index: 3120, count: 3120 }));
    }
}

#[test]
fn two_prefetches_cover_the_reads_of_scattered_segment_shards() {
    let (disk, mut record) =
        (ObservedFileSystem(MemoryFileSystem::new(8), Arc::default()), create_record(0, 0));
    let shard = record.shard.as_mut().unwrap();
    (shard.segment_shards, shard.segment_shard_len) = (vec![7; 3120 * 12].into(), 12);
    open_store(&disk).append(slice::from_ref(&record)).unwrap();
    let (store, indices) = (open_store(&disk), [3119, 85, 1500]);
    store.prefetch_matches(Key::Report(record.entry.report_hash));
    let found = find_report(&store, &record).unwrap();
    store.prefetch_segment_shards(&found, &indices);
    disk.1.read_ranges.write().clear();
    store.read_segment_shards(&found, &indices).unwrap();
    let [head, blocks] = disk.1.prefetched_ranges.read().clone().try_into().unwrap();
    let reads = disk.1.read_ranges.read();
    assert_eq!((reads.len(), reads[0].start..reads[2].end), (3, blocks.clone()));
    assert!(head.start < blocks.start);
}

#[test]
fn a_malformed_record_fails_its_whole_batch() {
    let store = open_store(&MemoryFileSystem::new(9));
    let changes: [fn(&mut ShardData); 4] = [
        |shard| shard.index = u16::MAX,
        |shard| shard.segment_shards = vec![0; 13].into(),
        |shard| (shard.segment_shards, shard.segment_shard_len) = (vec![0; 12].into(), 0),
        |shard| shard.bundle_shard = vec![0; 64 << 20].into(),
    ];
    for change in changes {
        let mut records = create_records(2, 2);
        change(records[1].shard.as_mut().unwrap());
        let error = store.append(&records).unwrap_err();
        assert!(matches!(error, Error::InvalidRecord { .. } | Error::TooLarge { .. }), "{error}");
    }
    assert_eq!(list_all(&store), []);
}

#[test]
fn start_up_reads_and_the_memtable_do_not_grow_with_history() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(10), Arc::default());
    let (store, records) = (open_store(&disk), create_records(3000, 100));
    for batch in records.chunks(3) {
        store.append(batch).unwrap();
        assert!(store.get_stats().unflushed_count < 6 * TUNING.flush_records as u64);
    }
    store.maintain().unwrap();
    let stored_bytes = store.get_stats().section_bytes;
    drop(store);
    let read_bytes = disk.1.count_read_bytes(|| drop(open_store(&disk)));
    assert!(read_bytes < stored_bytes / 8, "read {read_bytes} of {stored_bytes} bytes");
}

#[test]
fn concurrent_writers_readers_and_maintenance_agree_on_a_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let config = StoreConfig { directory: directory.path().join("a/b"), ..create_config() };
    let open = || Store::open_tuned(Arc::new(OsFileSystem), config.clone(), TUNING);
    let (store, records) = (open().unwrap(), create_records(300, 10));
    assert!(matches!(open(), Err(Error::Locked { .. })));
    thread::scope(|scope| {
        for part in records.chunks(100) {
            scope.spawn(|| {
                for batch in part.chunks(5) {
                    append_and_maintain(&store, batch);
                    assert_stored(&store, batch);
                }
            });
        }
    });
    drop(store);
    assert_stored(&open().unwrap(), &records);
}

#[test]
fn only_the_end_of_a_large_section_stays_in_the_page_cache() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(1), Arc::default());
    let tuning = Tuning { direct_record_bytes: usize::MAX, ..Tuning::default() };
    let store = Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).unwrap();
    let mut records = create_records(23, 23);
    for record in &mut records {
        record.shard.as_mut().unwrap().bundle_shard = vec![7; 3 << 20].into();
        store.append(slice::from_ref(record)).unwrap();
    }
    // The section has a little over 69 MiB, of which at least 64 MiB stay.
    assert_eq!(*disk.1.evicted_ranges.read(), [0..2 << 20, 2 << 20..4 << 20]);
    assert_stored(&store, &records[..2]);
}

#[test]
fn replaced_entries_keep_their_shards_and_add_no_report() {
    let disk = MemoryFileSystem::new(5);
    let (store, mut records) = (open_store(&disk), create_records(4, 2));
    records[1].shard = None;
    store.append(&records[..3]).unwrap();
    let location = locate_shard(&disk, &records[2]);
    flip_byte(&disk, &location.path, location.range.start);
    let old_entry = records[2].entry.clone();

    records.iter_mut().for_each(|record| record.entry.guarantee = vec![9; 100].into());
    store.replace_entries(&Vec::from_iter(records.iter().map(|each| each.entry.clone()))).unwrap();
    assert_stored(&store, &records[..2]);
    assert_eq!(find_report(&store, &records[2]).unwrap().entry, old_entry);
    assert_eq!(list_all(&store).len(), 3);

    disk.crash();
    assert_stored(&open_store(&disk), &records[..2]);
}
