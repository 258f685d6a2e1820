//! The directory's identity, the signing log, named logs and state files.

use std::path::Path;
use std::sync::Arc;
use std::thread;

use coreguard_store::*;

use crate::fixture::*;

const PACKAGE: Hash = [1; 32];
const REPORT: Hash = [2; 32];
const OTHER: Hash = [3; 32];

/// Damages the byte at `offset` of the first block of a log's items, and in both tail copies.
fn flip_log_byte(disk: &MemoryFileSystem, path: &Path, offset: u64) {
    [28, 8_192 + 28, 16_384].iter().for_each(|start| flip_byte(disk, path, start + offset));
}

#[test]
fn a_foreign_directory_is_refused_unchanged() {
    let disk = MemoryFileSystem::new(1);
    let store = open_store(&disk);
    let open = |identity| {
        Store::open(Arc::new(disk.clone()), StoreConfig { identity, ..create_config() }).err()
    };
    let identity = create_config().identity;
    assert!(matches!(open(identity), Some(Error::Locked { .. })));
    drop(store);
    let operation_count = disk.get_operation_count();
    let error = open(Identity { network_id: OTHER, ..identity });
    assert!(matches!(error, Some(Error::WrongNetwork { expected: OTHER, .. })));
    let error = open(Identity { validator_key: OTHER, ..identity });
    assert!(matches!(error, Some(Error::WrongValidator { expected: OTHER, .. })));
    assert_eq!(disk.get_operation_count(), operation_count);

    let (file, mut header) = (disk.open("/data/identity".as_ref(), false).unwrap(), [0; 92]);
    file.read_at(&mut header, 0).unwrap();
    header[19] = 3;
    let checksum = twox_hash::XxHash3_64::oneshot(&header).to_be_bytes();
    file.write_at(&[&header[..], &checksum].concat(), 0).unwrap();
    assert!(matches!(open(identity), Some(Error::UnsupportedVersion { found: 3, supported: 2 })));
}

/// A failure here means that the format changed: released directories would become unreadable.
#[test]
fn format_version_1_is_stable() {
    let disk = MemoryFileSystem::new(1);
    let store = open_store(&disk);
    append_and_maintain(&store, &create_records(12, 4));
    store.signing_log().record(PACKAGE, REPORT, 5, 0).unwrap();
    store.files().open_log("log").unwrap().0.append(&[b"item"]).unwrap();
    store.files().write_state("state", b"value").unwrap();
    let mut content = Vec::new();
    for path in ["", "sections", "index", "logs", "state"].iter().flat_map(|d| list_files(&disk, d))
    {
        let file = disk.open(&path, false).unwrap();
        let mut data = vec![0; file.get_len().unwrap() as usize];
        file.read_at(&mut data, 0).unwrap();
        // Trailing zeros are prefill, not format.
        data.truncate(data.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        content.extend([path.to_str().unwrap().as_bytes(), &data].concat());
    }
    assert_eq!(twox_hash::XxHash3_64::oneshot(&content), 16_841_092_887_613_333_863);
}

#[test]
fn a_second_report_is_refused_after_a_power_loss() {
    let disk = MemoryFileSystem::new(2);
    open_store(&disk).signing_log().record(PACKAGE, REPORT, 10, 0).unwrap();
    disk.crash();
    let store = open_store(&disk);
    let log = store.signing_log();
    assert!(log.contains(&PACKAGE) && !log.contains(&OTHER));
    let result = log.record(PACKAGE, OTHER, 10, 0);
    assert!(matches!(result, Err(SigningError::Conflict { recorded: REPORT })));
    log.record(PACKAGE, REPORT, 10, 11).unwrap();
}

#[test]
fn a_deleted_or_damaged_history_is_not_permission() {
    for is_deleted in [true, false] {
        let (disk, path) = (MemoryFileSystem::new(3), Path::new("/data/signing"));
        open_store(&disk).signing_log().record(PACKAGE, REPORT, 10, 0).unwrap();
        if is_deleted {
            disk.remove(path).unwrap()
        } else {
            flip_log_byte(&disk, path, 70)
        }
        let store = open_store(&disk);
        let result = store.signing_log().record(PACKAGE, OTHER, 10, 11);
        assert!(matches!(result, Err(SigningError::Unrecorded)));
        store.signing_log().record(OTHER, REPORT, 11, 11).unwrap();
    }
}

#[test]
fn pruned_history_is_not_permission_and_the_file_stays_small() {
    let disk = MemoryFileSystem::new(4);
    let store = open_store(&disk);
    let create_hash = |slot: u32| slot.to_be_bytes().repeat(8).try_into().unwrap();
    for slot in 0..20_000 {
        store.signing_log().record(create_hash(slot), REPORT, slot, 0).unwrap();
        store.signing_log().prune(10).unwrap();
    }
    assert!(disk.get_used_bytes() < 600_000);
    disk.crash();
    let store = open_store(&disk);
    let record = |slot| store.signing_log().record(create_hash(slot), OTHER, slot, 0);
    assert!([0, 19_989].iter().all(|&slot| matches!(record(slot), Err(SigningError::Unrecorded))));
    assert!(matches!(record(19_990), Err(SigningError::Conflict { .. })));

    store.signing_log().prune(0).unwrap();
    assert!(matches!(record(19_999), Err(SigningError::Unrecorded)));
    record(20_000).unwrap();
}

#[test]
fn reports_with_future_anchors_are_pruned_last_and_block_no_slot() {
    let store = open_store(&MemoryFileSystem::new(4));
    let log = store.signing_log();
    log.record(PACKAGE, REPORT, 1_000, 0).unwrap();
    for slot in 10..200 {
        log.record([slot; 32], REPORT, slot.into(), 0).unwrap();
        log.prune(32).unwrap();
    }
    assert!(!log.contains(&[160; 32]));
    assert!(matches!(log.record(PACKAGE, OTHER, 1_000, 0), Err(SigningError::Conflict { .. })));
    log.record(OTHER, REPORT, 1_000, 0).unwrap();
}

#[test]
fn an_io_error_forbids_signing_until_the_pair_is_durable() {
    let disk = MemoryFileSystem::new(5);
    let store = open_store(&disk);
    store.signing_log().record(OTHER, REPORT, 10, 0).unwrap();
    disk.set_fault(Some(Fault { kind: FaultKind::SyncError, after_operations: 0 }));
    for _attempt in 0..2 {
        let result = store.signing_log().record(PACKAGE, REPORT, 10, 0);
        assert!(matches!(result, Err(SigningError::Store(_))));
    }
    disk.set_fault(None);
    store.signing_log().record(PACKAGE, REPORT, 10, 0).unwrap();
    disk.crash();
    assert!(open_store(&disk).signing_log().contains(&PACKAGE));
}

#[test]
fn exactly_one_of_several_concurrent_reports_is_recorded() {
    let store = open_store(&MemoryFileSystem::new(6));
    let log = store.signing_log();
    let success_count: usize = thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|report| {
            scope.spawn(move || {
                (0..=255).filter(|&n| log.record([n; 32], [report; 32], 0, 0).is_ok()).count()
            })
        });
        threads.map(|thread| thread.join().unwrap()).iter().sum()
    });
    assert_eq!(success_count, 256);
}

#[test]
fn a_log_returns_its_intact_items_in_order() {
    let disk = MemoryFileSystem::new(7);
    let store = open_store(&disk);
    let (log, items) = store.files().open_log("tickets-1").unwrap();
    assert!(items.is_empty());
    assert!(matches!(store.files().open_log("tickets-1"), Err(Error::LogInUse { .. })));
    log.append(&["first", "second", ""]).and_then(|()| log.append(&["last"])).unwrap();
    flip_log_byte(&disk, "/data/logs/tickets-1".as_ref(), 35);
    disk.crash();

    let store = open_store(&disk);
    assert_eq!(store.files().open_log("tickets-1").unwrap().1, ["first", "", "last"]);
    store.files().open_log("tickets-2").unwrap();
    store
        .files()
        .remove_log("tickets-1")
        .and_then(|()| store.files().remove_log("absent"))
        .unwrap();
    assert_eq!(store.files().list_logs().unwrap(), ["tickets-2"]);
}

#[test]
fn state_is_checksummed_and_names_are_validated() {
    let disk = MemoryFileSystem::new(8);
    let store = open_store(&disk);
    assert_eq!(store.files().read_state("schedule").unwrap(), None);
    store.files().write_state("schedule", b"a long value").unwrap();
    store.files().write_state("schedule", b"short").unwrap();
    assert_eq!(store.files().read_state("schedule").unwrap().unwrap(), "short");
    flip_byte(&disk, "/data/state/schedule".as_ref(), 22);
    assert!(matches!(store.files().read_state("schedule"), Err(Error::DamagedFile { .. })));
    for name in ["", "..", "../identity", "schedule~"] {
        assert!(matches!(store.files().write_state(name, b""), Err(Error::InvalidName { .. })));
        assert!(matches!(store.files().remove_log(name), Err(Error::InvalidName { .. })));
    }
}

#[test]
fn appended_state_is_durable_with_one_sync_per_value_in_a_bounded_file() {
    let disk = MemoryFileSystem::new(9);
    let store = open_store(&disk);
    let operation_count = disk.get_operation_count();
    for value in 0..5_000u32 {
        store.files().append_state("state", &value.to_be_bytes()).unwrap();
    }
    // Two writes and one sync per value, and five replacements of the file.
    assert!(disk.get_operation_count() - operation_count < 15_050);
    assert!(disk.get_used_bytes() < 100_000, "{} bytes", disk.get_used_bytes());
    disk.crash();
    drop(store);
    let files = open_store(&disk).files().clone();
    assert_eq!(files.read_state("state").unwrap().unwrap()[..], 4_999u32.to_be_bytes());

    files.append_state("state", b"first").unwrap();
    files.write_state("state", b"second").unwrap();
    files.append_state("state", b"third").unwrap();
    assert_eq!(files.read_state("state").unwrap().unwrap()[..], *b"third");
}

#[test]
fn a_failed_append_of_state_keeps_the_previous_value_or_the_new_one() {
    for (seed, kind) in (0..40).zip([FaultKind::SyncError, FaultKind::Halt].into_iter().cycle()) {
        let disk = MemoryFileSystem::new(seed);
        let files = open_store(&disk).files().clone();
        [b"1", b"2"].iter().for_each(|value| files.append_state("state", *value).unwrap());
        disk.set_fault(Some(Fault { kind, after_operations: seed / 2 % 2 }));
        files.append_state("state", b"3").unwrap_err();
        disk.crash();
        drop(files);
        let value = open_store(&disk).files().read_state("state").unwrap().unwrap();
        assert!(matches!(&value[..], b"2" | b"3"), "seed {seed}: {value:?}");
    }
}

#[test]
fn recycled_log_space_serves_a_full_disk_without_its_old_items() {
    let disk = MemoryFileSystem::new(1);
    let store = open_store(&disk);
    store.files().reserve_log_space(4_096).unwrap();
    disk.set_fault(Some(Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 }));
    store.files().open_reserved_log("first").unwrap().0.append(&[b"old", b"odd"]).unwrap();
    store.files().recycle_log("first").unwrap();
    store.files().open_reserved_log("second").unwrap().0.append(&[b"new"]).unwrap();
    drop(store);
    disk.crash();

    let store = open_store(&disk);
    assert_eq!(store.files().list_logs().unwrap(), ["second"]);
    let (log, items) = store.files().open_reserved_log("second").unwrap();
    assert_eq!(items, [&b"new"[..]]);
    disk.set_fault(Some(Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 }));
    log.append(&[b"kept"]).unwrap();

    // `log` could still append to the file, which therefore is not reused.
    store.files().recycle_log("second").unwrap();
    assert_eq!(disk.list("/data/logs".as_ref()).unwrap(), [""; 0]);
}

#[test]
fn appended_state_advances_across_restarts_on_a_full_disk() {
    let disk = MemoryFileSystem::new(1);
    let files = open_store(&disk).files().clone();
    [b"1", b"2"].iter().for_each(|value| files.append_state("state", *value).unwrap());
    drop(files);
    for (len, is_full) in [(10, true), (300, true), (5, true), (7, false), (1, false)] {
        let fault = Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 };
        disk.set_fault(is_full.then_some(fault));
        let store = open_store(&disk);
        (0..3).for_each(|byte| store.files().append_state("state", &vec![byte; len]).unwrap());
        assert_eq!(store.get_stats().is_failing, is_full);
        disk.crash();
        assert_eq!(open_store(&disk).files().read_state("state").unwrap().unwrap(), vec![2; len]);
    }
}

#[test]
fn a_power_loss_that_destroys_the_written_blocks_loses_no_acknowledged_item() {
    for after_operations in 0..400 {
        let disk = MemoryFileSystem::new(after_operations);
        let store = open_store(&disk);
        store.files().reserve_log_space(8_192).unwrap();
        let (log, _) = store.files().open_reserved_log("log").unwrap();
        disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
        let is_stored = |&index: &u8| {
            log.append(&[[index; 300]]).is_ok()
                && store.files().append_state("state", &[index]).is_ok()
                && store.signing_log().record([index; 32], REPORT, 0, 0).is_ok()
        };
        let acknowledged = Vec::from_iter((0..=u8::MAX).take_while(is_stored));
        disk.crash_with_torn_blocks();

        let store = open_store(&disk);
        let items = store.files().read_log("log").unwrap();
        for index in acknowledged {
            let item = items.get(usize::from(index));
            assert!(item.is_some_and(|item| item[..] == [index; 300]), "{after_operations}");
            assert!(store.files().read_state("state").unwrap().unwrap()[0] >= index);
            assert!(store.signing_log().contains(&[index; 32]));
        }
    }
}

#[test]
fn a_log_without_tail_copies_is_read_and_continued() {
    let disk = MemoryFileSystem::new(1);
    let store = open_store(&disk);
    // A state file has the layout of a log of release 0.2.0.
    store.files().write_state("log", b"old").unwrap();
    disk.rename("/data/state/log".as_ref(), "/data/logs/log".as_ref()).unwrap();
    store.files().open_reserved_log("log").unwrap().0.append(&["new"]).unwrap();
    assert_eq!(store.files().read_log("log").unwrap(), ["old", "new"]);
}

#[test]
fn destroyed_overwrite_on_a_full_disk_keeps_the_previous_value() {
    for blocks_from_end in 0..5 {
        let disk = MemoryFileSystem::new(1);
        open_store(&disk).files().append_state("time", &[0]).unwrap();
        disk.set_fault(Some(Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 }));
        let store = open_store(&disk);
        (1..=9).for_each(|value| store.files().append_state("time", &[value]).unwrap());
        disk.crash();
        // A power loss during the last write destroys its block.
        let (path, len) =
            disk.list_files().into_iter().find(|file| file.0.ends_with("time")).unwrap();
        disk.make_block_unreadable(&path, ((len - 1) / 4_096 - blocks_from_end) * 4_096);
        let value = open_store(&disk).files().read_state("time").unwrap().unwrap();
        assert!(value[0] >= 8, "the value has gone back to {}", value[0]);
    }
}
