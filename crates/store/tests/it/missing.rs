//! Which shards are missing, and whether the disk accepts writes.

use coreguard_store::*;

use crate::fixture::*;

fn get_position(record: &Record) -> Position {
    (record.entry.anchor_slot, record.entry.report_hash)
}

fn list_missing(store: &Store) -> Vec<Position> {
    store.list_missing(store.get_anchor_slots(), |_, shard_index| shard_index == 7).unwrap()
}

#[test]
fn absent_damaged_and_unexpected_shards_are_missing_also_after_a_power_loss() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(40, 1));
    let mut written = records.clone();
    written[0].shard = None;
    written[39].shard = None;
    written[20].shard.as_mut().unwrap().index = 8;
    let store = open_store(&disk);
    append_and_maintain(&store, &written);
    assert!(store.take_changed_slots().into_iter().eq(0..40));
    for (index, offset) in [(10, 0), (11, 1)] {
        let ShardLocation { path, range, .. } = locate_shard(&disk, &records[index]);
        flip_byte(&disk, &path, range.start - offset);
    }
    store.scrub(usize::MAX).unwrap();
    assert!(store.take_changed_slots().into_iter().eq([10, 11]));
    let expected = [39, 20, 11, 10, 0].map(|index| get_position(&records[index]));
    assert_eq!(list_missing(&store), expected);

    store.save_scrub_state().unwrap();
    disk.crash();
    let store = open_store(&disk);
    assert_eq!(list_missing(&store), expected);
    assert_eq!(store.take_damaged().len(), 2);
    store.append(&records).unwrap();
    assert!(store.take_changed_slots().into_iter().eq([0, 10, 11, 20, 39]));
    assert_eq!(list_missing(&store), []);

    // The saved state still names the two records, which have been repaired since.
    disk.crash();
    let store = open_store(&disk);
    assert_eq!((list_missing(&store), store.get_stats().damaged_count), (vec![], 0));
}

#[test]
fn positions_are_looked_up_in_any_order() {
    let (store, records) = (open_store(&MemoryFileSystem::new(2)), create_records(30, 10));
    append_and_maintain(&store, &records[2..]);
    store.append(&[strip_shard(&records[1])]).unwrap();
    let positions = [25, 1, 0, 2].map(|index| get_position(&records[index]));
    let expected = [Some(true), Some(false), None, Some(true)];
    let summaries = store.summarize_all(&positions).unwrap();
    assert!(
        summaries
            .iter()
            .map(|summary| summary.map(|found| found.shard_index.is_some()))
            .eq(expected)
    );
    let found = positions.map(|position| store.find_at(position).unwrap());
    assert_eq!(found.map(|record| record.map(|found| found.shard_index().is_some())), expected);
}

#[test]
fn the_scrub_completes_a_cycle_across_restarts() {
    let disk = MemoryFileSystem::new(3);
    append_and_maintain(&open_store(&disk), &create_records(50, 10));
    let (mut record_count, mut report) = (0, ScrubReport::default());
    while !report.is_cycle_complete && record_count <= 50 {
        disk.crash();
        let store = open_store(&disk);
        report = store.scrub(20_000).unwrap();
        store.save_scrub_state().unwrap();
        record_count += report.record_count;
    }
    assert_eq!(record_count, 50);
}

#[test]
fn a_disk_is_failing_from_any_failed_write_until_maintenance_can_write() {
    let writes: [fn(&Store) -> bool; 2] = [
        |store| store.append(&create_records(1, 1)).is_ok(),
        |store| store.files().write_state("value", b"1").is_ok(),
    ];
    for (kind, write) in itertools::iproduct!([FaultKind::NoSpace, FaultKind::SyncError], writes) {
        let disk = MemoryFileSystem::new(4);
        let store = open_store(&disk);
        let Stats { failed_write_count, is_failing, .. } = store.get_stats();
        assert_eq!((failed_write_count, is_failing), (0, false));
        disk.set_fault(Some(Fault { kind, after_operations: 0 }));
        assert!(!write(&store));
        assert!(store.maintain().is_err());
        assert!(store.get_stats().is_failing);

        disk.set_fault(None);
        store.maintain().unwrap();
        let stats = store.get_stats();
        assert!(stats.failed_write_count >= 2 && !stats.is_failing, "{stats:?}");
        assert!(disk.get_used_bytes() < 1 << 20, "the probe was not removed");
    }
}

#[test]
fn a_disk_stays_failing_until_it_has_room_for_the_record_that_failed() {
    let disk = MemoryFileSystem::new(4);
    let (store, mut record) = (open_store(&disk), create_record(0, 0));
    record.shard.as_mut().unwrap().bundle_shard = vec![1; 4 << 20].into();
    disk.set_max_file_len(3 << 20);
    assert!(store.append(&[record]).is_err());
    assert!(store.maintain().is_err() && store.get_stats().is_failing);

    disk.set_max_file_len(5 << 20);
    store.maintain().unwrap();
    assert!(!store.get_stats().is_failing);
}
