//! The last block of a section, which an append writes again while it has acknowledged records.

use std::slice;

use coreguard_store::*;

use crate::fixture::*;

/// Returns a record whose encoding has `len` bytes.
fn create_sized_record(seed: u64, len: usize) -> Record {
    let mut record = create_record(seed, 0);
    record.entry.guarantee = vec![seed as u8; 100].into();
    let shard = record.shard.as_mut().unwrap();
    (shard.proof, shard.segment_shards) = Default::default();
    shard.bundle_shard = vec![seed as u8; len - 277].into();
    record
}

fn halt_after(disk: &MemoryFileSystem, after_operations: u64) {
    disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
}

/// Stores three records in one block, which a power loss during the fourth append destroys.
fn tear_shared_block(disk: &MemoryFileSystem) -> Vec<Record> {
    let (store, records) = (open_store(disk), [1, 2, 3].map(|seed| create_sized_record(seed, 900)));
    records.chunks(1).for_each(|batch| store.append(batch).unwrap());
    halt_after(disk, 2);
    store.append(&[create_sized_record(4, 900)]).unwrap_err();
    disk.crash_with_torn_blocks();
    records.into()
}

#[test]
fn a_destroyed_block_is_served_from_a_read_only_disk_and_after_later_sections() {
    let disk = MemoryFileSystem::new(1);
    let records = tear_shared_block(&disk);
    let mut byte = [0];
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    disk.open(&path, false).unwrap().read_at(&mut byte, range.start).unwrap();
    assert_eq!(byte, [0xa5]);

    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    assert_stored(&open_store(&disk), &records);
    disk.set_fault(None);
    append_and_maintain(&open_store(&disk), &create_records(50, 50)[10..]);
    // Release 0.3.0 reads only the block itself.
    disk.open(&path, false).unwrap().read_at(&mut byte, range.start).unwrap();
    assert_eq!(byte, [1]);
    for has_index in [true, false] {
        if !has_index {
            list_files(&disk, "index").iter().for_each(|path| disk.remove(path).unwrap());
        }
        disk.crash();
        let store = open_store(&disk);
        assert_stored(&store, &records);
        assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 0);
        assert!(!store.may_lack_records());
    }
}

#[test]
fn a_destroyed_block_may_also_be_unreadable() {
    let disk = MemoryFileSystem::new(2);
    let records = tear_shared_block(&disk);
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    disk.make_block_unreadable(&path, range.start);
    let store = open_store(&disk);
    assert_stored(&store, &records);
    // Another record may follow the copied bytes.
    assert!(store.may_lack_records());
}

/// The older copy ends inside a block that a later append has filled.
#[test]
fn records_after_a_copied_tail_return_with_their_block() {
    let disk = MemoryFileSystem::new(3);
    let records = [(1, 900), (2, 900), (3, 3000)].map(|(seed, len)| create_sized_record(seed, len));
    let store = open_store(&disk);
    store.append(&records[..1]).and_then(|()| store.append(&records[1..])).unwrap();
    drop(store);
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    disk.make_block_unreadable(&path, range.start);
    let store = open_store(&disk);
    assert_stored(&store, &records[..1]);
    append_and_maintain(&store, &create_records(50, 50)[10..]);
    drop(store);
    disk.restore_unreadable_blocks();
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn the_copy_of_a_failed_append_does_not_replace_a_padded_one() {
    let disk = MemoryFileSystem::new(4);
    let (store, first) = (open_store(&disk), create_sized_record(1, 900));
    store.append(slice::from_ref(&first)).unwrap();
    // Both writes succeed, and the sync fails.
    halt_after(&disk, 2);
    store.append(&[create_sized_record(2, 900)]).unwrap_err();
    disk.set_fault(None);
    let padded = create_sized_record(3, 4096 - 900 - 20);
    store.append(slice::from_ref(&padded)).unwrap();
    disk.crash();
    let store = open_store(&disk);
    assert_stored(&store, [&first, &padded]);
    assert_eq!(list_all(&store).len(), 2);
}

/// The longest tails do not fit a copy, and are padded.
#[test]
fn a_tail_of_any_length_survives_the_next_append() {
    for len in (300..4200).step_by(97).chain(4060..4100) {
        let disk = MemoryFileSystem::new(len as u64);
        let records = [create_sized_record(1, len.max(600) - 300), create_sized_record(2, 300)];
        let store = open_store(&disk);
        records.chunks(1).for_each(|batch| store.append(batch).unwrap());
        halt_after(&disk, 2);
        store.append(&[create_sized_record(3, 900)]).unwrap_err();
        disk.crash_with_torn_blocks();
        assert_stored(&open_store(&disk), &records);
    }
}

/// The section has no record, so it counts as expired.
#[test]
fn a_failed_append_does_not_return_with_a_section_whose_removal_failed() {
    for seed in 0..20 {
        let disk = MemoryFileSystem::new(seed);
        let store = open_store(&disk);
        // The creation of the section and the write succeed.
        halt_after(&disk, 4);
        store.append(&create_records(6, 6)).unwrap_err();
        let _ = store.expire(1);
        disk.set_fault(None);
        store.append(&[create_record(9, 1)]).unwrap();
        disk.crash();
        assert_eq!(list_all(&open_store(&disk)).len(), 1, "seed {seed}");
    }
}

#[test]
fn a_write_that_a_kill_has_cut_short_is_a_missing_shard_and_no_damage() {
    let disk = MemoryFileSystem::new(5);
    let records = [create_sized_record(1, 900), create_sized_record(2, 9000)];
    let store = open_store(&disk);
    store.append(&records[..1]).unwrap();
    halt_after(&disk, 1);
    store.append(&records[1..]).unwrap_err();
    drop(store);
    disk.set_fault(None);
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[1]);
    disk.open(&path, false)
        .unwrap()
        .write_at(&[0; 8192], range.start.next_multiple_of(4096))
        .unwrap();
    let store = open_store(&disk);
    assert_stored(&store, [&records[0], &strip_shard(&records[1])]);
    assert_eq!(store.list_missing(0..1, |_, _| true).unwrap(), [(0, records[1].entry.report_hash)]);
    assert_eq!((store.take_damaged(), store.may_lack_records()), (Vec::new(), false));
}

/// The device fails reads and writes for a moment, and the failed write has destroyed the block.
#[test]
fn a_failed_append_after_an_unreadable_tail_leaves_nothing_and_loses_nothing() {
    let disk = MemoryFileSystem::new(6);
    let (store, first) = (open_store(&disk), create_sized_record(1, 900));
    store.append(slice::from_ref(&first)).unwrap();
    let ShardLocation { path, range, .. } = locate_shard(&disk, &first);
    halt_after(&disk, 2);
    store.append(&[2, 3, 4].map(|seed| create_sized_record(seed, 4000))).unwrap_err();
    disk.make_block_unreadable(&path, range.start);
    disk.set_fault(None);
    let later = [5, 6, 7].map(|seed| create_sized_record(seed, 3500));
    later.chunks(1).for_each(|batch| store.append(batch).unwrap());
    disk.crash();
    let store = open_store(&disk);
    assert_stored(&store, later.iter().chain([&first]));
    assert_eq!(list_all(&store).len(), 4);
}
