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
