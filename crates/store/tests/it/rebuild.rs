//! A store whose index is being rebuilt.

use std::sync::Arc;

use coreguard_store::*;

use crate::fixture::*;

/// Returns a disk with `records` and no index, and a checkpoint of them.
fn create_disk_without_index(seed: u64, records: &[Record]) -> (MemoryFileSystem, Vec<u8>) {
    let disk = MemoryFileSystem::new(seed);
    let store = open_store(&disk);
    append_and_maintain(&store, records);
    let checkpoint = store.encode_checkpoint().unwrap();
    list_files(&disk, "index").iter().for_each(|path| disk.remove(path).unwrap());
    (disk.snapshot(), checkpoint)
}

fn open_without_rebuild(disk: &MemoryFileSystem) -> Store {
    Store::open_without_rebuild(Arc::new(disk.clone()), create_config(), TUNING).unwrap()
}

fn finish_rebuild(store: &Store) {
    while !store.is_indexed() {
        store.rebuild_index().unwrap();
    }
}

fn is_incomplete<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::IndexIncomplete))
}

#[test]
fn appends_are_served_during_a_rebuild_and_no_record_is_denied_or_deleted() {
    let records = create_records(600, 10);
    let (old_records, new_records) = records.split_at(400);
    let (disk, checkpoint) = create_disk_without_index(1, old_records);
    let (store, sections) = (open_without_rebuild(&disk), list_files(&disk, "sections"));
    let (mut new_batches, unindexed) = (new_records.chunks(4), &old_records[390].entry);
    assert!(is_incomplete(store.find(Key::Report(unindexed.report_hash))));
    assert!(is_incomplete(store.find_at((unindexed.anchor_slot, unindexed.report_hash))));
    while !store.is_indexed() {
        let batch = new_batches.next().unwrap();
        store.append(batch).unwrap();
        store.maintain().unwrap();
        let found = find_report(&store, &batch[0]).unwrap();
        assert_eq!(store.read_shard(&found).ok(), batch[0].shard);
        assert!(!store.is_recovered());
        assert!(is_incomplete(store.list(0..100, None, None, 1)));
        assert!(is_incomplete(store.list_missing(0..100, |_, _| true)));
        assert!(is_incomplete(store.encode_checkpoint()));
        assert!(is_incomplete(store.has_lost_records(&checkpoint)));
        assert!(is_incomplete(store.expire(u32::MAX)));
        store.rebuild_index().unwrap();
    }
    assert!(new_batches.len() < 25 && store.is_recovered());
    new_batches.for_each(|batch| store.append(batch).unwrap());
    assert!(sections.iter().all(|path| list_files(&disk, "sections").contains(path)));
    assert!(!store.has_lost_records(&checkpoint).unwrap());
    assert!(store.take_changed_slots().into_iter().eq(0..60));
    assert_eq!(store.get_stats().record_count, 600);
    assert_stored(&store, &records);
    disk.crash();
    let store = open_without_rebuild(&disk);
    assert!(store.is_indexed());
    assert_stored(&store, &records);
}

#[test]
fn a_rebuild_loses_nothing_if_any_operation_is_its_last() {
    let records = create_records(340, 10);
    let (original, checkpoint) = create_disk_without_index(2, &records[..260]);
    for after_operations in 0.. {
        let disk = original.snapshot();
        let (store, mut stored_count) = (open_without_rebuild(&disk), 260);
        disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
        for batch in records[260..].chunks(2) {
            stored_count += store.append(batch).map_or(0, |()| batch.len());
            let _ = (store.rebuild_index(), store.maintain());
        }
        disk.crash();
        let store = open_store(&disk);
        assert_stored(&store, &records[..stored_count]);
        assert_eq!(store.get_stats().record_count, list_all(&store).len() as u64);
        assert!(!store.has_lost_records(&checkpoint).unwrap());
        if stored_count == records.len() {
            break;
        }
    }
}

#[test]
fn a_start_resumes_a_rebuild_and_reads_a_bounded_part_of_the_sections() {
    let records = create_records(1_200, 10);
    let (disk, _) = create_disk_without_index(3, &records);
    let count_reads = |operation: &dyn Fn(&MemoryFileSystem), disk: &MemoryFileSystem| {
        let start_count = disk.get_read_count();
        operation(disk);
        disk.get_read_count() - start_count
    };
    let full_count = count_reads(&|disk| drop(open_store(disk)), &disk.snapshot());
    let start_count = count_reads(&|disk| drop(open_without_rebuild(disk)), &disk);
    assert!(start_count < full_count / 5, "{start_count} of {full_count} reads");
    let store = open_without_rebuild(&disk);
    while store.get_stats().record_count < 1_000 {
        store.rebuild_index().unwrap();
    }
    disk.crash();
    assert!(count_reads(&|disk| drop(open_store(disk)), &disk) < full_count / 2);
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn a_section_that_was_lost_with_the_index_is_a_loss_after_the_rebuild() {
    let records = create_records(400, 10);
    let (disk, checkpoint) = create_disk_without_index(4, &records[..300]);
    let lost_section = list_files(&disk, "sections").pop().unwrap();
    disk.remove(&lost_section).unwrap();
    let store = open_without_rebuild(&disk);
    assert!(is_incomplete(store.has_lost_records(&checkpoint)));
    append_and_maintain(&store, &records[300..]);
    assert!(!list_files(&disk, "sections").contains(&lost_section));
    finish_rebuild(&store);
    assert!(store.has_lost_records(&checkpoint).unwrap());
}

#[test]
fn saved_damage_outlasts_a_rebuild() {
    let records = create_records(400, 10);
    let (disk, _) = create_disk_without_index(5, &records);
    let location = locate_shard(&disk, &records[300]);
    flip_byte(&disk, &location.path, location.range.start);
    let store = open_store(&disk);
    store.scrub(usize::MAX).unwrap();
    store.save_scrub_state().unwrap();
    list_files(&disk, "index").iter().for_each(|path| disk.remove(path).unwrap());
    let disk = disk.snapshot();
    open_without_rebuild(&disk).save_scrub_state().unwrap();
    assert_eq!(open_store(&disk).take_damaged(), [records[300].entry.report_hash]);
}
