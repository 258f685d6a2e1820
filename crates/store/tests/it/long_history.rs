//! The work of one call, which must not grow with the number of records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use coreguard_store::*;

use crate::fixture::*;

const STEP_TUNING: Tuning = Tuning { merge_step_rows: 400, ..TUNING };

fn open_observed(seed: u64, tuning: Tuning) -> (ObservedFileSystem, Store) {
    let disk = ObservedFileSystem(MemoryFileSystem::new(seed), Arc::default());
    let store = Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).unwrap();
    (disk, store)
}

fn has_unfinished_merge(disk: &MemoryFileSystem) -> bool {
    list_files(disk, "index").iter().any(|path| path.to_str().unwrap().ends_with('~'))
}

#[test]
fn large_merges_proceed_in_steps_and_do_not_stop_small_ones() {
    let ((disk, store), records) = (open_observed(1, STEP_TUNING), create_records(3000, 100));
    let mut max_run_count = 0;
    for batch in records.chunks(3) {
        store.append(batch).unwrap();
        disk.1.buffered_write_bytes.store(0, Relaxed);
        store.maintain().unwrap();
        // The largest run has over 260 KB, and a writer buffers 128 KiB.
        assert!(disk.1.buffered_write_bytes.load(Relaxed) < 200_000);
        max_run_count = max_run_count.max(store.get_stats().run_count);
        assert_stored(&store, batch.iter().chain(&records[..1]));
    }
    assert!(max_run_count <= 20, "{max_run_count} runs");
    let get_len = |path: &std::path::PathBuf| disk.open(path, false).unwrap().get_len().unwrap();
    assert!(list_files(&disk.0, "index").iter().map(get_len).max() > Some(260_000));
    assert_stored(&store, &records);
    assert_eq!(list_all(&store).len(), records.len());
}

#[test]
fn an_unfinished_merge_survives_the_expiry_of_its_runs() {
    let tuning = Tuning { merge_step_rows: 30, ..TUNING };
    for expired_end in [12, 24, 36, 48] {
        let ((disk, store), records) = (open_observed(2, tuning), create_records(240, 4));
        append_and_maintain(&store, &records);
        assert!(has_unfinished_merge(&disk.0));
        store.expire(expired_end).unwrap();
        (0..200).for_each(|_| store.maintain().unwrap());
        assert!(!has_unfinished_merge(&disk.0));
        let retained = &records[4 * expired_end as usize..];
        assert_stored(&store, retained);
        disk.0.crash();
        let store = open_store(&disk.0);
        assert_stored(&store, retained);
        assert_eq!(store.get_stats().record_count, list_all(&store).len() as u64);
    }
}

/// Damages the oldest run, and lets a lookup find that.
fn damage_oldest_run(disk: &MemoryFileSystem, store: &Store, records: &[Record]) {
    flip_byte(disk, &list_files(disk, "index")[0], 100);
    assert!(has_failing_lookup(store, records));
}

fn has_failing_lookup(store: &Store, records: &[Record]) -> bool {
    records.iter().any(|record| store.find(Key::Report(record.entry.report_hash)).is_err())
}

fn finish_merges(store: &Store) {
    (0..300).for_each(|_| store.maintain().unwrap());
}

#[test]
fn a_damaged_run_is_rebuilt_in_steps_and_does_not_stop_merges() {
    let ((disk, store), records) = (open_observed(5, STEP_TUNING), create_records(4000, 100));
    let (old_records, new_records) = records.split_at(3000);
    append_and_maintain(&store, old_records);
    finish_merges(&store);
    damage_oldest_run(&disk.0, &store, old_records);
    let section_bytes = store.get_stats().section_bytes;
    for (step, batch) in new_records.chunks(3).enumerate() {
        store.append(batch).unwrap();
        let read_bytes = disk.1.count_read_bytes(|| store.maintain().unwrap());
        assert!(read_bytes < section_bytes / 4, "step {step} read {read_bytes} of {section_bytes}");
        assert!(store.get_stats().run_count <= 20);
    }
    assert_stored(&store, &records);
    finish_merges(&store);
    assert_eq!(list_files(&disk.0, "index").len() as u64, store.get_stats().run_count);
    disk.0.crash();
    assert_stored(&open_store(&disk.0), &records);
}

#[test]
fn an_unfinished_rebuild_survives_a_crash_and_the_expiry_of_its_run() {
    for (step_count, expired_end) in [(3, 0), (9, 0), (3, 2), (9, 4), (3, 10), (9, 10)] {
        let ((disk, mut store), records) =
            (open_observed(6, STEP_TUNING), create_records(1200, 100));
        append_and_maintain(&store, &records);
        finish_merges(&store);
        damage_oldest_run(&disk.0, &store, &records);
        (0..step_count).for_each(|_| store.maintain().unwrap());
        assert!(has_failing_lookup(&store, &records));
        if expired_end == 0 {
            disk.0.crash();
            store = open_store(&disk.0);
            assert!(has_failing_lookup(&store, &records));
        }
        store.expire(expired_end).unwrap();
        finish_merges(&store);
        assert_stored(&store, &records[100 * expired_end as usize..]);
        assert_eq!(list_files(&disk.0, "index").len() as u64, store.get_stats().run_count);
    }
}

#[test]
fn lookups_of_recent_records_read_no_old_run() {
    let (disk, store) =
        open_observed(3, Tuning { flush_records: 100, max_run_records: 1, ..TUNING });
    let records = create_records(3000, 10);
    append_and_maintain(&store, &records);
    let count_reads = |lookup: &dyn Fn() -> bool| {
        let start_count = disk.0.get_read_count();
        assert!(lookup());
        disk.0.get_read_count() - start_count
    };
    let has_shard = |record: &Record, index| {
        let found = store.find_shard(Key::ErasureRoot(record.entry.erasure_root), index).unwrap();
        found.is_some_and(|found| found.entry == record.entry)
    };
    let (recent, run_count) = (&records[2850], store.get_stats().run_count);
    assert!(count_reads(&|| has_shard(&records[0], 7)) >= run_count && run_count > 20);
    assert!(count_reads(&|| has_shard(recent, 7)) <= 6);
    assert!(!has_shard(recent, 8));
    let key = Key::Package(recent.entry.package_hash);
    assert!(count_reads(&|| store.iterate_matches(key, 285).unwrap().count() == 1) <= 6);
}

#[test]
fn denial_at_a_position_reads_no_other_run_and_sees_a_damaged_head() {
    let (disk, store) =
        open_observed(3, Tuning { flush_records: 100, max_run_records: 1, ..TUNING });
    let records = create_records(3000, 10);
    append_and_maintain(&store, &records);
    let start_count = disk.0.get_read_count();
    assert!(!store.has_damaged_head_at((155, [1; 32])).unwrap());
    let (read_count, run_count) =
        (disk.0.get_read_count() - start_count, store.get_stats().run_count);
    assert!(read_count <= 3 && run_count > 20, "{read_count} reads of {run_count} runs");

    let Entry { anchor_slot, report_hash, .. } = records[0].entry;
    assert!(!store.has_damaged_head_at((anchor_slot, report_hash)).unwrap());
    let location = locate_shard(&disk.0, &records[0]);
    flip_byte(&disk.0, &location.path, location.range.start - 1);
    assert!(store.has_damaged_head_at((anchor_slot, report_hash)).unwrap());
}

/// Returns `count` guarantees with one segments root, two in each slot.
fn create_repeated_records(count: u32) -> Vec<Record> {
    let mut records = Vec::from_iter(create_records(count, 2).iter().map(strip_shard));
    records.iter_mut().for_each(|record| record.entry.segments_root = [1; 32]);
    records
}

#[test]
fn a_lookup_of_a_repeated_key_reads_few_of_its_rows() {
    let (disk, store) = open_observed(7, Tuning { flush_records: 500, ..TUNING });
    let (records, key) = (create_repeated_records(20_000), Key::SegmentsRoot([1; 32]));
    append_and_maintain(&store, &records);
    let start_count = disk.0.get_read_count();
    let newest = store.find_newest(key, 0, 4).unwrap();
    let expected = records.iter().rev().take(4).map(|record| record.entry.anchor_slot);
    assert!(newest.iter().map(|found| found.entry.anchor_slot).eq(expected));
    let lookup_count = disk.0.get_read_count() - start_count;
    assert_eq!(store.iterate_matches(key, 0).unwrap().take(4).count(), 4);
    let page_count = disk.0.get_read_count() - start_count - lookup_count;
    // The key's rows fill 100 pages, of which at most 21 are in one run.
    assert!(lookup_count <= 16 && page_count <= 40, "{lookup_count} and {page_count} reads");
}

#[test]
fn backfilled_records_do_not_hide_a_retained_one_with_their_key() {
    let (_, store) = open_observed(8, TUNING);
    let mut records = create_repeated_records(400);
    records.reverse();
    append_and_maintain(&store, &records);
    let newest = store.find_newest(Key::SegmentsRoot([1; 32]), 199, 4).unwrap();
    assert_eq!(
        Vec::from_iter(newest.iter().map(|each| each.entry.anchor_slot)),
        [199, 199, 198, 198]
    );
}

#[test]
fn reports_of_a_package_are_listed_from_memory_only_if_all_are_known() {
    let (disk, store) = open_observed(9, TUNING);
    let mut records = [(0, 5), (1, 5), (2, 6)].map(|(seed, slot)| create_record(seed, slot));
    let package_hash = records[0].entry.package_hash;
    records.iter_mut().for_each(|record| record.entry.package_hash = package_hash);
    let count_reports =
        |store: &Store, slot| store.list_recent_reports(slot, package_hash).map(|each| each.len());
    store.append(&records[..2]).unwrap();
    assert_eq!([5, 6].map(|slot| count_reports(&store, slot)), [Some(2), Some(0)]);
    drop(store);
    let store = open_store(&disk);
    store.append(&records[2..]).unwrap();
    assert_eq!([5, 6].map(|slot| count_reports(&store, slot)), [None, Some(1)]);
}

#[test]
fn a_new_report_is_appended_without_a_read_and_a_repeated_one_is_skipped() {
    let (disk, store) = open_observed(4, Tuning { flush_records: 100, ..TUNING });
    let records = create_records(4000, 200);
    for batch in records.chunks(5) {
        let section_count = store.get_stats().section_count;
        let read_bytes = disk.1.count_read_bytes(|| store.append(batch).unwrap());
        // Closing a section reads its last block.
        assert!(read_bytes == 0 || store.get_stats().section_count > section_count);
        store.maintain().unwrap();
    }
    store.append(&records).unwrap();
    assert_eq!(store.get_stats().record_count, 4000);
    drop(store);
    let store = open_store(&disk);
    store.append(&records).unwrap();
    assert_eq!(store.get_stats().record_count, 4000);
}
