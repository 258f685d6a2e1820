//! Records whose bundle shard ends with the start of their segment shards.

use std::path::Path;
use std::slice;

use coreguard_store::*;

use crate::fixture::*;

fn create_overlapping_records(count: u32) -> Vec<Record> {
    create_records(count, count).into_iter().map(add_overlap).collect()
}

fn read_format_version(disk: &MemoryFileSystem, path: &Path) -> u32 {
    let mut version = [0; 4];
    disk.open(path, false).unwrap().read_at(&mut version, 16).unwrap();
    u32::from_be_bytes(version)
}

#[test]
fn the_overlap_is_stored_once_and_every_read_has_it() {
    let measure_sections = |records: &[Record]| {
        let store = open_store(&MemoryFileSystem::new(1));
        store.append(records).unwrap();
        store.get_stats().section_bytes
    };
    let records = create_overlapping_records(40);
    assert!(measure_sections(&records) <= measure_sections(&create_records(40, 40)) + 4 * 40);

    let disk = MemoryFileSystem::new(1);
    append_and_maintain(&open_store(&disk), &records);
    let store = open_store(&disk);
    assert_stored(&store, &records);
    assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 0);
    for record in &records {
        let (stored, shard) = (find_report(&store, record).unwrap(), record.shard.clone().unwrap());
        assert_eq!(stored.get_bundle_shard_len(), shard.bundle_shard.len());
        assert_eq!(store.read_bundle_shard(&stored).unwrap(), (shard.bundle_shard, shard.proof));
        let indices = Vec::from_iter(0..stored.get_segment_count() as u16);
        assert_eq!(store.read_segment_shards(&stored, &indices).unwrap(), shard.segment_shards);
    }
}

#[test]
fn damage_in_the_overlap_fails_the_read_of_the_bundle_shard() {
    let disk = MemoryFileSystem::new(2);
    let records = create_overlapping_records(10);
    let record = records.iter().max_by_key(|record| record.shard.as_ref().unwrap().overlap_len);
    let (store, record) = (open_store(&disk), record.unwrap());
    store.append(slice::from_ref(record)).unwrap();
    let (location, shard) = (locate_shard(&disk, record), record.shard.as_ref().unwrap());
    flip_byte(&disk, &location.path, location.range.end - shard.segment_shards.len() as u64 / 2);
    let result = store.read_bundle_shard(&find_report(&store, record).unwrap());
    assert!(matches!(result, Err(Error::Damaged { .. })));
    store.append(slice::from_ref(record)).unwrap();
    assert_stored(&store, [record]);
}

#[test]
fn a_false_overlap_is_refused() {
    let store = open_store(&MemoryFileSystem::new(3));
    for excess_len in [1, 1 << 20] {
        let mut records = create_overlapping_records(1);
        records[0].shard.as_mut().unwrap().overlap_len += excess_len;
        assert!(matches!(store.append(&records), Err(Error::InvalidRecord { .. })));
    }
}

/// Release 0.3.0 refuses a header of version 2, and would take such a record for damage.
#[test]
fn the_format_version_rises_before_the_first_overlap_is_durable() {
    let identity = Path::new(DIRECTORY).join("identity");
    let (plain, overlapping) = (create_record(100, 0), add_overlap(create_record(101, 0)));
    for after_operations in 0.. {
        let disk = MemoryFileSystem::new(after_operations);
        let store = open_store(&disk);
        store.append(slice::from_ref(&plain)).unwrap();
        assert_eq!(read_format_version(&disk, &identity), 1);
        disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
        let is_acknowledged = store.append(slice::from_ref(&overlapping)).is_ok();
        disk.crash();
        let store = open_store(&disk);
        assert_stored(&store, [&plain]);
        if find_report(&store, &overlapping).is_some() {
            let section = list_files(&disk, "sections").pop().unwrap();
            assert_eq!([&identity, &section].map(|path| read_format_version(&disk, path)), [2; 2]);
        }
        if is_acknowledged {
            drop(store);
            disk.remove(&identity).unwrap();
            assert_stored(&open_store(&disk), [&plain, &overlapping]);
            assert_eq!(read_format_version(&disk, &identity), 2);
            break;
        }
    }
}
