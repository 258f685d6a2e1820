//! A checkpoint shows every lost record, and nothing else.

use coreguard_store::*;

use crate::fixture::*;

#[test]
fn expiry_a_full_disk_and_a_lost_index_are_no_loss() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(50, 1));
    let store = open_store(&disk);
    append_and_maintain(&store, &records);
    let checkpoint = store.encode_checkpoint().unwrap();
    store.expire(25).unwrap();
    disk.crash();
    list_files(&disk, "index").iter().for_each(|path| disk.remove(path).unwrap());
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    assert!(!open_store(&disk).has_lost_records(&checkpoint).unwrap());
    disk.remove(&list_files(&disk, "sections")[0]).unwrap();
    assert!(open_store(&disk).has_lost_records(&checkpoint).unwrap());
}

#[test]
fn later_records_do_not_offset_a_damaged_head() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(6, 6));
    let store = open_store(&disk);
    store.append(&records[..3]).unwrap();
    let checkpoint = store.encode_checkpoint().unwrap();
    store.append(&records[3..]).unwrap();
    drop(store);
    assert!(!open_store(&disk).has_lost_records(&checkpoint).unwrap());
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[1]);
    flip_byte(&disk, &path, range.start - 1);
    assert!(open_store(&disk).has_lost_records(&checkpoint).unwrap());
}
