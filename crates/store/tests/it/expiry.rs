//! Expiry: never early, not much late, and never in the way of reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{slice, thread};

use coreguard_store::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[test]
fn expiry_keeps_every_retained_anchor_despite_backfill_and_restarts() {
    let (disk, rng) = (MemoryFileSystem::new(1), &mut ChaCha8Rng::seed_from_u64(1));
    let (mut store, mut records) = (open_store(&disk), Vec::new());
    for slot in 0..300_u32 {
        let backfilled = slot.saturating_sub(rng.random_range(0..80));
        let batch =
            [(0, slot), (1, backfilled)].map(|(n, a)| create_record((2 * slot + n).into(), a));
        batch.iter().for_each(|record| append_and_maintain(&store, slice::from_ref(record)));
        records.extend(batch);
        let end = slot.saturating_sub(80);
        store.expire(end).unwrap();
        if slot % 37 == 0 {
            disk.crash();
            store = open_store(&disk);
            store.expire(end).unwrap();
            assert_stored(&store, records.iter().filter(|record| record.entry.anchor_slot >= end));
        }
    }
    assert!(records[..400].iter().all(|record| find_report(&store, record).is_none()));
}

#[test]
fn a_section_expires_exactly_after_its_newest_anchor() {
    let store = open_store(&MemoryFileSystem::new(6));
    let records = create_records(30, 1);
    records.chunks(1).for_each(|batch| append_and_maintain(&store, batch));
    for end in [9, 19, 29, 30] {
        store.expire(end).unwrap();
        // A retention of 80 slots gives sections of 10.
        assert_eq!(list_all(&store).len() as u32, 30 - end / 10 * 10);
        assert_stored(&store, &records[end as usize..]);
    }
}

#[test]
fn disk_usage_follows_the_retention_window() {
    let (disk, rng) = (MemoryFileSystem::new(2), &mut ChaCha8Rng::seed_from_u64(2));
    let store = Store::open(Arc::new(disk.clone()), create_config()).unwrap();
    let bundle_shard = create_bytes(rng, 40_000);
    for slot in 0..240_u32 {
        for index in 0..8 {
            let mut record = create_record((8 * slot + index).into(), slot);
            record.shard.as_mut().unwrap().bundle_shard = bundle_shard.clone();
            append_and_maintain(&store, &[record]);
        }
        store.expire(slot.saturating_sub(79)).unwrap();
        assert!(disk.get_used_bytes() < 80 * 8 * 40_000 * 13 / 10, "slot {slot}");
    }
}

#[test]
fn expiring_everything_leaves_no_file_and_the_store_continues() {
    let disk = MemoryFileSystem::new(3);
    let (store, records) = (open_store(&disk), create_records(200, 4));
    append_and_maintain(&store, &records);
    let found = find_report(&store, &records[0]).unwrap();
    store.expire(50).unwrap();
    assert!(matches!(store.read_shard(&found), Err(Error::Expired { .. })));
    assert_eq!((list_all(&store), store.take_damaged()), (vec![], vec![]));
    assert_eq!((list_files(&disk, "sections"), list_files(&disk, "index")), (vec![], vec![]));

    let newer: Vec<_> = (0..30).map(|index| create_record(1000 + index, 60)).collect();
    for batch in newer.chunks(10) {
        disk.crash();
        append_and_maintain(&open_store(&disk), batch);
    }
    let store = open_store(&disk);
    assert_stored(&store, &newer);
    assert_eq!(list_all(&store).len(), 30);
}

/// Runs `operation` on another thread while the caller is inside a sync or a removal. If the
/// store held a lock that `operation` needs, the test would deadlock.
fn run_during_io(
    disk: &ObservedFileSystem,
    operation: impl Fn() + Send + Sync + 'static,
    slow_operation: impl FnOnce(),
) -> u32 {
    let (run_count, caller) = (Arc::new(AtomicU32::new(0)), thread::current().id());
    let hook_count = run_count.clone();
    *disk.1.hook.write() = Some(Box::new(move || {
        if thread::current().id() == caller {
            thread::scope(|scope| drop(scope.spawn(&operation)));
            hook_count.fetch_add(1, Ordering::Relaxed);
        }
    }));
    slow_operation();
    *disk.1.hook.write() = None;
    run_count.load(Ordering::Relaxed)
}

#[test]
fn reads_proceed_during_appends_flushes_merges_and_expiry() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(4), Arc::default());
    let (store, records) = (Arc::new(open_store(&disk)), create_records(200, 4));
    append_and_maintain(&store, &records[..100]);
    let (reader, retained) = (store.clone(), records[99].clone());
    let read = move || {
        assert_stored(&reader, [&retained]);
        assert!(reader.get_stats().record_count > 0 && !reader.signing_log().contains(&[0; 32]));
    };
    let run_count = run_during_io(&disk, read, || {
        append_and_maintain(&store, &records[100..]);
        store.signing_log().record([1; 32], [1; 32], 0, 0).unwrap();
        store.expire(24).unwrap();
    });
    assert!(run_count > 50 && find_report(&store, &records[0]).is_none());
}

#[test]
fn appends_proceed_during_the_expiry_of_a_backlog() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(5), Arc::default());
    let store = Arc::new(open_store(&disk));
    append_and_maintain(&store, &create_records(200, 1));
    let (writer, seed) = (store.clone(), AtomicU32::new(1000));
    let append = move || {
        let record = create_record(seed.fetch_add(1, Ordering::Relaxed).into(), 200);
        writer.append(&[record]).unwrap();
    };
    let run_count = run_during_io(&disk, append, || store.expire(200).unwrap());
    assert!(run_count > 15);
    assert_eq!(store.list(200..201, None, None, 1000).unwrap().len(), run_count as usize);
}

#[test]
fn a_disk_is_failing_while_a_sync_is_stalled() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(6), Arc::default());
    let tuning = Tuning { max_write_duration: Duration::ZERO, ..TUNING };
    let store =
        Arc::new(Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).unwrap());
    let observer = store.clone();
    let check_failing = move || assert!(observer.get_stats().is_failing);
    let sign = || store.signing_log().record([1; 32], [1; 32], 0, 0).unwrap();
    assert!(run_during_io(&disk, check_failing, sign) > 0);
    assert!(!store.get_stats().is_failing);
}

/// Returns record `index` of `slot`, of about 23 KB.
fn create_sized_record(slot: u32, index: u32) -> Record {
    let mut record = create_record((4 * slot + index).into(), slot);
    record.shard.as_mut().unwrap().bundle_shard = vec![7; 20_000].into();
    record
}

/// Stores four records per slot from slot 80 on, and those of the 80 slots before during the first
/// eight. Calls `check` after each slot with its oldest retained anchor and the saved checkpoint.
fn run_refill(is_ascending: bool, mut check: impl FnMut(&MemoryFileSystem, u32, &[u8])) {
    let disk = MemoryFileSystem::new(1);
    let store = Store::open(Arc::new(disk.clone()), create_config()).unwrap();
    let mut old_slots = (0..80).map(|slot| if is_ascending { slot } else { 79 - slot });
    let mut checkpoint = store.encode_checkpoint().unwrap();
    for slot in 80..200 {
        for slot in [slot].into_iter().chain(old_slots.by_ref().take(10)) {
            store.append(&[0, 1, 2, 3].map(|index| create_sized_record(slot, index))).unwrap();
        }
        store.relocate_records(slot - 79).unwrap();
        if slot % 3 == 0 {
            checkpoint = store.encode_checkpoint().unwrap();
            store.confirm_checkpoint(&checkpoint);
        }
        store.expire(slot - 79).unwrap();
        check(&disk, slot - 79, &checkpoint);
    }
}

#[test]
fn a_refilled_disk_needs_little_more_than_the_retention_window() {
    for is_ascending in [false, true] {
        run_refill(is_ascending, |disk, first_slot, _| {
            let ratio = disk.get_used_bytes() as f64 / f64::from(80 * 4 * 23_500);
            assert!(ratio < 1.3, "{ratio} times the retained bytes from slot {first_slot}");
        });
    }
}

#[test]
fn relocation_keeps_every_retained_record_and_is_no_loss() {
    run_refill(false, |disk, first_slot, checkpoint| {
        if first_slot > 8 && first_slot % 4 == 0 {
            let store = Store::open(Arc::new(disk.snapshot()), create_config()).unwrap();
            assert!(!store.has_lost_records(checkpoint).unwrap(), "from slot {first_slot}");
            let slots = first_slot..first_slot + 80;
            let records = slots.flat_map(|slot| (0..4).map(move |n| create_sized_record(slot, n)));
            assert_stored(&store, &Vec::from_iter(records));
        }
    });
}

#[test]
fn a_section_with_a_record_that_cannot_be_copied_is_kept() {
    for damaged_offset in [None, Some(-1), Some(0)] {
        let disk = MemoryFileSystem::new(1);
        let store = open_store(&disk);
        let records = [80, 0, 1, 100].map(|slot| create_sized_record(slot, 0));
        records.chunks(1).for_each(|batch| store.append(batch).unwrap());
        let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
        if let Some(offset) = damaged_offset {
            flip_byte(&disk, &path, range.start.saturating_add_signed(offset));
        }
        store.relocate_records(21).unwrap();
        store.confirm_checkpoint(&store.encode_checkpoint().unwrap());
        store.expire(21).unwrap();
        assert_eq!(list_files(&disk, "sections").contains(&path), damaged_offset.is_some());
        let roots =
            store.expired_roots().find_roots(&[Key::Package(records[1].entry.package_hash)]);
        assert_eq!(
            roots.unwrap()[0].contains(&records[1].entry.segments_root),
            damaged_offset.is_none()
        );
    }
}

/// Returns a store whose first section is due for relocation in slot 21, and its records.
fn create_backfilled_store(disk: &MemoryFileSystem) -> (Store, [Record; 4]) {
    let (store, records) =
        (open_store(disk), [80, 0, 1, 100].map(|slot| create_sized_record(slot, 0)));
    records.chunks(1).for_each(|batch| store.append(batch).unwrap());
    (store, records)
}

fn finish_relocation(store: &Store) {
    store.relocate_records(21).unwrap();
    store.confirm_checkpoint(&store.encode_checkpoint().unwrap());
    store.expire(21).unwrap();
    assert_eq!(list_all(store).len(), 2);
}

#[test]
fn a_read_continues_after_the_relocation_of_its_record() {
    let (store, records) = create_backfilled_store(&MemoryFileSystem::new(1));
    let [retained, expired] = [0, 1].map(|index| find_report(&store, &records[index]).unwrap());
    finish_relocation(&store);
    assert_eq!(store.read_shard(&retained).ok(), records[0].shard);
    assert!(matches!(store.read_shard(&expired), Err(Error::Expired { .. })));
}

#[test]
fn a_lookup_continues_after_the_relocation_of_its_record() {
    let (store, records) = create_backfilled_store(&MemoryFileSystem::new(1));
    let mut matches = store.iterate_matches(Key::Report(records[0].entry.report_hash), 0).unwrap();
    finish_relocation(&store);
    assert_eq!(matches.next().unwrap().unwrap().entry, records[0].entry);
}

#[test]
fn a_full_disk_frees_the_space_that_a_relocation_needs() {
    let disk = MemoryFileSystem::new(1);
    let (store, records) = create_backfilled_store(&disk);
    let checkpoint = store.encode_checkpoint().unwrap();
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    store.relocate_records(21).unwrap_err();
    // The store counts as failing until `maintain` has probed it.
    disk.set_fault(None);
    store.relocate_records(21).unwrap();
    let copied_range = locate_shard(&disk, &records[0]).range;
    assert!(disk.get_discarded_bytes() > copied_range.end - copied_range.start);

    for store in [&open_store(&disk.snapshot()), &store] {
        assert!(!store.has_lost_records(&checkpoint).unwrap());
        let expired = find_report(store, &records[1]).unwrap();
        assert!(matches!(store.read_shard(&expired), Err(Error::Expired { .. })));
        assert_eq!(store.scrub(usize::MAX).unwrap().damaged_count, 0);
        finish_relocation(store);
        assert_stored(store, [&records[0], &records[3]]);
    }
}
