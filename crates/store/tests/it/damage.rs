//! Detection and repair of damaged records and index files.

use std::path::Path;
use std::slice;
use std::sync::Arc;

use coreguard_store::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

fn create_filled_disk(seed: u64, count: u32) -> (MemoryFileSystem, Store, Vec<Record>) {
    let disk = MemoryFileSystem::new(seed);
    let (store, records) = (open_store(&disk), create_records(count, 10));
    append_and_maintain(&store, &records);
    (disk, store, records)
}

fn remove_index(disk: &MemoryFileSystem) {
    list_files(disk, "index").iter().for_each(|path| disk.remove(path).unwrap());
}

fn scrub_all(store: &Store) -> ScrubReport {
    store.scrub(usize::MAX).unwrap()
}

#[test]
fn a_damaged_shard_is_never_served_and_an_append_repairs_it() {
    let (disk, store, records) = create_filled_disk(1, 60);
    for (index, record) in records.iter().enumerate() {
        let ShardLocation { path, range, .. } = locate_shard(&disk, record);
        flip_byte(&disk, &path, range.start + (range.end - 1 - range.start) * index as u64 / 59);
        let result = store.read_shard(&find_report(&store, record).unwrap());
        assert!(matches!(result, Err(Error::Damaged { .. })));
        assert_eq!(store.take_damaged(), [record.entry.report_hash]);
        assert_stored(&store, [&strip_shard(record)]);
        store.append(slice::from_ref(record)).unwrap();
    }
    assert_eq!(store.get_stats().damaged_count, 0);
    disk.crash();
    let store = open_store(&disk);
    assert_stored(&store, &records);
    assert_eq!((scrub_all(&store).record_count, store.take_damaged()), (60, vec![]));
}

#[test]
fn an_append_repairs_damage_that_no_read_has_found() {
    let (disk, store, records) = create_filled_disk(2, 20);
    let location = locate_shard(&disk, &records[4]);
    flip_byte(&disk, &location.path, location.range.start);
    store.append(&records).unwrap();
    assert_eq!(store.get_stats().record_count, 21);
    assert_stored(&store, &records);
}

#[test]
fn a_damaged_head_is_reported_through_any_key_and_unlisted() {
    let (disk, store, records) = create_filled_disk(3, 30);
    let location = locate_shard(&disk, &records[4]);
    flip_byte(&disk, &location.path, location.range.start - 1);
    assert!(store.find(Key::ErasureRoot(records[4].entry.erasure_root)).unwrap().is_empty());
    assert_eq!(store.take_damaged(), [records[4].entry.report_hash]);
    assert_eq!(list_all(&store).len(), 29);

    store.append(&[strip_shard(&records[4])]).unwrap();
    assert_stored(&store, [&strip_shard(&records[4])]);
    store.take_damaged();
    store.append(&records[4..5]).unwrap();
    assert_stored(&store, &records);
    assert_eq!((store.take_damaged(), store.get_stats().damaged_count), (vec![], 0));
}

#[test]
fn a_superseded_shard_does_not_replace_a_repair_whose_head_is_damaged() {
    let (disk, store, records) = create_filled_disk(3, 30);
    let (record, position) =
        (&records[4], (records[4].entry.anchor_slot, records[4].entry.report_hash));
    let original = locate_shard(&disk, record);
    flip_byte(&disk, &original.path, original.range.start);
    store.append(&records[4..5]).unwrap();
    let repair = locate_shard(&disk, record);
    assert_ne!((&repair.path, &repair.range), (&original.path, &original.range));
    flip_byte(&disk, &repair.path, repair.range.start - 1);

    let get_shard_index = || store.find_at(position).unwrap().unwrap().shard_index();
    assert_eq!(get_shard_index(), None);
    store.append(&records[4..5]).unwrap();
    assert_eq!(get_shard_index(), record.shard.as_ref().map(|shard| shard.index));
    assert_stored(&store, &records);
}

#[test]
fn the_scrub_visits_each_record_once_per_cycle_and_names_destroyed_ones() {
    let (disk, store, records) = create_filled_disk(4, 200);
    let location = locate_shard(&disk, &records[150]);
    flip_byte(&disk, &location.path, location.range.end - 1);
    let last = locate_shard(&disk, &records[199]);
    disk.open(&last.path, false)
        .unwrap()
        .set_len(locate_shard(&disk, &records[197]).range.end)
        .unwrap();
    let mut expected = [150, 198, 199].map(|index| records[index].entry.report_hash);
    expected.sort();
    for _cycle in 0..2 {
        let (mut record_count, mut report) = (0, ScrubReport::default());
        while !report.is_cycle_complete {
            report = store.scrub(20_000).unwrap();
            assert!(report.byte_count < 26_000);
            record_count += report.record_count;
        }
        assert_eq!((record_count, store.take_damaged()), (200, expected.to_vec()));
    }
}

#[test]
fn no_damaged_byte_hides_another_record_from_replay_or_rebuild() {
    let (disk, _store, records) = create_filled_disk(5, 5);
    let previous_end = locate_shard(&disk, &records[0]).range.end;
    let location = locate_shard(&disk, &records[1]);
    for offset in (previous_end..previous_end + 200).chain(location.range.step_by(50)) {
        let disk = disk.snapshot();
        flip_byte(&disk, &location.path, offset);
        let store = open_store(&disk);
        assert_stored(&store, records.iter().filter(|record| **record != records[1]));
        assert!(find_report(&store, &records[1]).is_none_or(|f| store.read_shard(&f).is_err()));
    }
}

#[test]
fn a_record_inside_a_shard_is_not_mistaken_for_one_after_damage() {
    let (source, _store, inner) = create_filled_disk(6, 3);
    let mut section = vec![0; 20_000];
    source
        .open(&list_files(&source, "sections")[0], false)
        .unwrap()
        .read_at(&mut section, 0)
        .unwrap();
    let disk = MemoryFileSystem::new(7);
    let mut outer = [100, 101].map(|seed| create_record(seed, 0));
    outer[0].shard.as_mut().unwrap().bundle_shard = section.into();
    open_store(&disk).append(&outer).unwrap();
    let location = locate_shard(&disk, &outer[0]);
    flip_byte(&disk, &location.path, location.range.start - 1);
    let store = open_store(&disk);
    assert!(inner.iter().all(|record| find_report(&store, record).is_none()));
    assert_stored(&store, &outer[1..]);
}

#[test]
fn damage_in_the_last_batch_keeps_the_guarantee_across_restarts() {
    let (disk, store, records) = create_filled_disk(8, 3);
    drop(store);
    let location = locate_shard(&disk, &records[1]);
    flip_byte(&disk, &location.path, location.range.start);
    let store = open_store(&disk);
    assert_eq!(store.take_damaged(), [records[1].entry.report_hash]);
    append_and_maintain(&store, &create_records(30, 10)[3..]);
    disk.crash();
    let store = open_store(&disk);
    assert_eq!(find_report(&store, &records[1]).unwrap().shard_index(), None);
    assert_stored(&store, [&records[0], &strip_shard(&records[1]), &records[2]]);
}

#[test]
fn a_lost_index_is_rebuilt_at_start_up() {
    let (disk, store, records) = create_filled_disk(9, 400);
    let section_bytes = store.get_stats().section_bytes;
    let runs = list_files(&disk, "index");
    assert!(runs.len() > 2);
    for (index, path) in runs.iter().enumerate() {
        let disk = disk.snapshot();
        match index % 3 {
            0 => disk.remove(path).unwrap(),
            1 => disk.open(path, false).unwrap().set_len(5000).unwrap(),
            _ => remove_index(&disk),
        }
        let store = open_store(&disk);
        assert_stored(&store, &records);
        assert_eq!(store.get_stats().section_bytes, section_bytes);
    }
}

#[test]
fn a_damaged_index_page_is_an_error_until_maintenance_rebuilds_it() {
    let (disk, store, records) = create_filled_disk(10, 400);
    flip_byte(&disk, &list_files(&disk, "index")[0], 100);
    let results = records.iter().map(|record| store.find(Key::Report(record.entry.report_hash)));
    let failures = results.filter(|result| result.as_ref().map(Vec::len).ok() != Some(1));
    let is_index_error = |result| matches!(result, Err(Error::DamagedIndex { page: 0, .. }));
    let failures: Vec<_> = failures.map(is_index_error).collect();
    assert!(!failures.is_empty() && !failures.contains(&false));
    store.maintain().unwrap();
    assert_stored(&store, &records);
    disk.crash();
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn a_lost_index_is_rebuilt_in_memory_until_the_disk_is_writable() {
    let (disk, store, records) = create_filled_disk(9, 400);
    let section_bytes = store.get_stats().section_bytes;
    for kind in [FaultKind::Halt, FaultKind::NoSpace, FaultKind::NoFreeBlocks] {
        for is_whole_index_lost in [false, true] {
            let disk = disk.snapshot();
            let path = &list_files(&disk, "index")[0];
            flip_byte(&disk, path, disk.open(path, false).unwrap().get_len().unwrap() - 30);
            if is_whole_index_lost {
                remove_index(&disk);
            }
            disk.set_fault(Some(Fault { kind, after_operations: 0 }));
            let store = open_store(&disk);
            assert!(store.maintain().is_err() && store.get_stats().is_failing);
            // The last batch, which is one record, is hidden while syncs fail.
            assert_stored(&store, &records[..399]);

            disk.set_fault(None);
            store.maintain().unwrap();
            let files = list_files(&disk, "index").into_iter();
            let lens = files.map(|path| disk.open(&path, false).unwrap().get_len().unwrap());
            assert!(lens.sum::<u64>() >= store.get_stats().index_bytes);
            assert_eq!(store.get_stats().section_bytes, section_bytes);
            disk.crash();
            assert_stored(&open_store(&disk), &records);
        }
    }
}

#[test]
fn a_damaged_index_page_is_rebuilt_on_a_read_only_disk() {
    let (disk, store, records) = create_filled_disk(10, 400);
    flip_byte(&disk, &list_files(&disk, "index")[0], 100);
    disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 0 }));
    assert!(
        records.iter().any(|record| store.find(Key::Report(record.entry.report_hash)).is_err())
    );
    assert!(store.maintain().is_err());
    assert_stored(&store, &records);
    disk.set_fault(None);
    store.maintain().unwrap();
    disk.crash();
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn an_index_beyond_the_memory_limit_needs_a_writable_disk() {
    let disk = create_filled_disk(9, 400).0.snapshot();
    remove_index(&disk);
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    let open_with_limit = |max_memory_records| {
        let tuning = Tuning { max_memory_records, ..TUNING };
        Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning)
    };
    assert!(matches!(open_with_limit(200), Err(Error::Io { .. })));
    assert!(open_with_limit(400).is_ok());
}

#[test]
fn a_section_that_was_absent_during_a_merge_is_indexed_when_it_returns() {
    let (disk, store, records) = create_filled_disk(11, 300);
    drop(store);
    let (section, moved) = (list_files(&disk, "sections").remove(1), Path::new("/data/sections/x"));
    disk.rename(&section, moved).unwrap();
    remove_index(&disk);
    assert!(list_all(&open_store(&disk)).len() < 300);
    disk.rename(moved, &section).unwrap();
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn a_damaged_identity_file_is_restored_from_a_section() {
    let (disk, store, records) = create_filled_disk(12, 30);
    drop(store);
    flip_byte(&disk, Path::new("/data/identity"), 90);
    assert_stored(&open_store(&disk), &records);
    flip_byte(&disk, &list_files(&disk, "sections")[0], 90);
    remove_index(&disk);
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn the_record_parser_accepts_arbitrary_lengths_without_panicking() {
    let rng = &mut ChaCha8Rng::seed_from_u64(13);
    let mut record_count = 0;
    for _ in 0..5000 {
        // Mostly zero bytes give length fields that are small enough to pass validation.
        let mut data: Vec<u8> = (0..rng.random_range(1..600))
            .map(|_| if rng.random_bool(0.15) { rng.random() } else { 0 })
            .collect();
        data[0] = rng.random_range(140..180);
        record_count += parse_untrusted_record(&data).unwrap();
    }
    assert!((100..4900).contains(&record_count), "{record_count} inputs parsed");
}

#[test]
fn the_scrub_reads_each_section_in_file_order_with_long_reads() {
    let observer = Arc::<Observer>::default();
    let store = open_store(&ObservedFileSystem(MemoryFileSystem::new(14), observer.clone()));
    append_and_maintain(&store, &create_records(200, 200));
    observer.read_ranges.write().clear();
    let mut record_count = 0;
    for _ in 0..5 {
        record_count += store.scrub(100_000).unwrap().record_count;
    }
    let ranges = observer.read_ranges.read();
    assert!(ranges.is_sorted_by_key(|range| range.start), "{ranges:?}");
    assert!(record_count > 100 && ranges.len() <= 10, "{ranges:?}");
}

#[test]
fn the_scrub_names_a_destroyed_head_that_it_passed_before_a_restart() {
    let (disk, store, records) = create_filled_disk(15, 200);
    let location = locate_shard(&disk, &records[2]);
    flip_byte(&disk, &location.path, location.range.start - 1);
    assert!(store.scrub(30_000).unwrap().record_count > 3);
    store.save_scrub_state().unwrap();
    disk.crash();
    let store = open_store(&disk);
    assert!(scrub_all(&store).record_count < 198);
    assert_eq!(store.take_damaged(), [records[2].entry.report_hash]);
}

#[test]
fn the_scrub_keeps_the_damage_that_release_0_3_0_has_saved() {
    let (disk, store, records) = create_filled_disk(16, 50);
    let location = locate_shard(&disk, &records[7]);
    flip_byte(&disk, &location.path, location.range.start);
    let encode_position = |Record { entry, .. }: &Record| {
        [&entry.anchor_slot.to_be_bytes()[..], &entry.report_hash].concat()
    };
    let state = [&records[40], &records[7]].map(encode_position).concat();
    store.files().write_state("scrub", &state).unwrap();
    disk.crash();
    let store = open_store(&disk);
    assert_eq!(store.take_damaged(), [records[7].entry.report_hash]);
    assert_eq!(scrub_all(&store).record_count, 50);
}

#[test]
fn all_of_20_000_destroyed_records_stay_missing_also_after_a_restart() {
    let disk = MemoryFileSystem::new(0);
    let open = || Store::open(Arc::new(disk.clone()), create_config()).unwrap();
    let (store, records) = (open(), create_records(20_002, 20_002));
    store.append(&records[..20_001]).unwrap();
    store.maintain().unwrap();
    store.append(&records[20_001..]).unwrap();
    let [first, last] = [0, 20_000].map(|index| locate_shard(&disk, &records[index]));
    let zeros = vec![0; (last.range.end - first.range.end) as usize];
    disk.open(&first.path, false).unwrap().write_at(&zeros, first.range.end).unwrap();
    let count_missing = |store: &Store| store.list_missing(0..u32::MAX, |_, _| true).unwrap().len();

    scrub_all(&store);
    assert_eq!(count_missing(&store), 20_000);
    assert_eq!(store.take_damaged().len(), 20_000);
    store.save_scrub_state().unwrap();
    // The start examines only the last section for holes.
    store.append(&[create_record(u64::MAX, 1_000)]).unwrap();
    drop(store);
    assert_eq!(count_missing(&open()), 20_000);
}
