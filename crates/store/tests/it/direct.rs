//! Large records, which bypass the page cache.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use coreguard_store::*;

use crate::fixture::*;

/// Returns 120 records, of which every `period`-th has a 77 KB bundle shard.
fn create_mixed_records(period: usize) -> Vec<Record> {
    let mut records = create_records(120, 120);
    for record in records.iter_mut().step_by(period) {
        record.shard.as_mut().unwrap().bundle_shard = record.entry.report_hash.repeat(2407).into();
    }
    records
}

#[test]
fn mixed_appends_write_little_twice_and_lookups_of_large_records_read_nothing() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(1), Arc::default());
    let store = Store::open(Arc::new(disk.clone()), create_config()).unwrap();
    let records = create_mixed_records(5);
    disk.1.buffered_write_bytes.store(0, Relaxed);
    records.chunks(1).for_each(|batch| store.append(batch).unwrap());
    let written_bytes =
        disk.1.direct_write_bytes.load(Relaxed) + disk.1.buffered_write_bytes.load(Relaxed);
    let excess_bytes = written_bytes - store.get_stats().section_bytes;
    assert!(excess_bytes <= 4096 * 121, "{excess_bytes} bytes");

    let mut large_records = records.iter().step_by(5);
    let find_all = || assert!(large_records.all(|record| find_report(&store, record).is_some()));
    assert_eq!(disk.1.count_read_bytes(find_all), 0);
    store.expire(1).unwrap();
    assert!(find_report(&store, &records[0]).is_none());
}

#[test]
fn only_appends_with_a_large_record_are_direct() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(1), Arc::default());
    let store = Store::open(Arc::new(disk.clone()), create_config()).unwrap();
    create_mixed_records(30).chunks(1).for_each(|batch| store.append(batch).unwrap());
    let direct_bytes = disk.1.direct_write_bytes.load(Relaxed);
    assert!((4 * 77_000..4 * 90_000).contains(&direct_bytes), "{direct_bytes} bytes");
}

#[test]
fn the_scrub_finds_damage_in_records_whose_heads_are_cached() {
    let disk = MemoryFileSystem::new(2);
    let (store, records) = (open_store(&disk), &create_mixed_records(1)[..3]);
    store.append(records).unwrap();
    // The first head, and the bundle shard of the second record.
    for offset in [12_400, 132_000] {
        flip_byte(&disk, &list_files(&disk, "sections")[0], offset);
    }
    assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 2);
    assert!(find_report(&store, &records[0]).is_none());
    assert_eq!(find_report(&store, &records[1]).unwrap().shard_index(), None);
    store.append(records).unwrap();
    assert_stored(&store, records);
    assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 0);
}

/// Each read caches the page that the next direct append rewrites.
#[test]
fn direct_and_buffered_access_agree_on_a_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let config = StoreConfig { directory: directory.path().into(), ..create_config() };
    let open = || Store::open(Arc::new(OsFileSystem), config.clone()).unwrap();
    let (store, records) = (open(), &create_mixed_records(40)[35..]);
    for batch in records.chunks(1) {
        store.append(batch).unwrap();
        assert_stored(&store, batch);
    }
    assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 0);
    store.append(&create_mixed_records(1)[..1]).unwrap();
    drop(store);

    // Recovery truncates the padding, so the scrub's last direct read ends beyond the file.
    let store = open();
    assert_stored(&store, records);
    let report = store.scrub(usize::MAX).unwrap();
    assert_eq!((report.record_count, report.damaged_count), (86, 0));
}

/// Found by seed 4150 of the random simulation. A direct append rewrote the last block from memory,
/// which hid its damage from the read before an assurance, although the sync had failed.
#[test]
fn a_failed_direct_append_does_not_hide_damage_in_the_last_block() {
    let disk = MemoryFileSystem::new(3);
    let (store, records) = (open_store(&disk), &create_mixed_records(1)[..2]);
    store.append(&records[..1]).unwrap();
    let location = locate_shard(&disk, &records[0]);
    assert_ne!(location.range.end % 4096, 0);
    flip_byte(&disk, &location.path, location.range.end - 1);
    disk.set_fault(Some(Fault { kind: FaultKind::SyncError, after_operations: 0 }));
    store.append(&records[1..]).unwrap_err();
    let result = store.read_shard(&find_report(&store, &records[0]).unwrap());
    assert!(matches!(result, Err(Error::Damaged { .. })));
}
