//! `CheckpointLog` under power loss, write faults, damage and read errors.

use std::path::PathBuf;

use bytes::Bytes;
use coreguard_store::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

fn open_log(disk: &MemoryFileSystem) -> Result<(CheckpointLog, Vec<Bytes>), Error> {
    open_store(disk).files().open_checkpoint_log("votes", UnreadableBlocks::Keep)
}

fn create_item(byte: u8, len: usize) -> Bytes {
    vec![byte; len].into()
}

fn get_path(file_index: usize) -> PathBuf {
    format!("{DIRECTORY}/ledger/votes.{file_index}").into()
}

fn start_fault(disk: &MemoryFileSystem, kind: FaultKind, after_operations: u64) {
    disk.set_fault(Some(Fault { kind, after_operations }));
}

/// Writes the items 1 and 2 to file 0, and then the checkpoint 3 and the items 4 and 5 to file 1.
fn create_two_generations() -> (MemoryFileSystem, [Bytes; 5]) {
    let (disk, items) = (MemoryFileSystem::new(0), [1, 2, 3, 4, 5].map(|n| create_item(n, 100)));
    let (mut log, _) = open_log(&disk).unwrap();
    log.replace(&items[..1]).unwrap();
    log.append(&items[1..2]).unwrap();
    log.replace(&items[2..3]).unwrap();
    log.append(&items[3..4]).unwrap();
    log.append(&items[4..]).unwrap();
    (disk, items)
}

#[test]
fn acknowledged_items_survive_faults_restarts_and_power_loss() {
    use FaultKind::*;
    for seed in 0..400 {
        let (disk, rng) = (MemoryFileSystem::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        // The acknowledged items, and the outcome of each call that has failed since.
        let mut allowed: Vec<Vec<Bytes>> = vec![Vec::new()];
        for _ in 0..12 {
            let store = open_store(&disk);
            let start_random_fault = |rng: &mut ChaCha8Rng| {
                let kind = [NoSpace, NoFreeBlocks, SyncError, Halt][rng.random_range(0..4)];
                let fault = Fault { kind, after_operations: rng.random_range(0..4) };
                disk.set_fault(rng.random_bool(0.4).then_some(fault));
            };
            start_random_fault(rng);
            let (mut log, mut items) =
                store.files().open_checkpoint_log("votes", UnreadableBlocks::Keep).unwrap();
            assert!(allowed.contains(&items), "seed {seed}");
            if !log.needs_checkpoint() {
                allowed = vec![items.clone()];
            }
            for _ in 0..rng.random_range(0..5) {
                start_random_fault(rng);
                let lens = [0, 1].map(|_| rng.random_range(0..6000));
                let batch = lens.map(|len| create_bytes(rng, len));
                let (result, outcome) = match log.needs_checkpoint() || rng.random_bool(0.3) {
                    true => (log.replace(&batch), batch.to_vec()),
                    false => (log.append(&batch), [&items[..], &batch].concat()),
                };
                assert_eq!(log.needs_checkpoint(), result.is_err());
                if result.is_ok() {
                    (items, allowed) = (outcome.clone(), Vec::new());
                } else {
                    assert!(matches!(log.append(&batch), Err(Error::CheckpointNeeded { .. })));
                }
                allowed.push(outcome);
            }
            match rng.random_range(0..3) {
                0 => disk.crash(),
                1 => disk.crash_with_torn_blocks(),
                _ => disk.set_fault(None),
            }
        }
    }
}

#[test]
fn full_disk_accepts_writes_across_restarts_while_sizes_grow_by_a_third() {
    for checkpoint_len in [1_000, 3_000_000] {
        let disk = MemoryFileSystem::new(0);
        let mut expected = vec![create_item(0, checkpoint_len)];
        open_log(&disk).unwrap().0.replace(&expected).unwrap();
        assert!(disk.get_used_bytes() < (1100 << 10) + 6 * checkpoint_len as u64);
        let mut checkpoint_count = 0;
        for round in 0..8 {
            start_fault(&disk, FaultKind::NoFreeBlocks, 0);
            let (mut log, items) = open_log(&disk).unwrap();
            assert!(items == expected);
            for _ in 0..25 {
                if log.needs_checkpoint() {
                    expected = vec![create_item(round, checkpoint_len * 4 / 3)];
                    log.replace(&expected).unwrap();
                    checkpoint_count += 1;
                }
                expected.push(create_item(round, 100_000));
                log.append(&expected[expected.len() - 1..]).unwrap();
            }
            disk.crash();
        }
        assert!((4..70).contains(&checkpoint_count), "{checkpoint_count}");
    }
}

#[test]
fn append_costs_one_write_and_one_sync() {
    let disk = MemoryFileSystem::new(0);
    let (mut log, _) = open_log(&disk).unwrap();
    let operation_count = disk.get_operation_count();
    log.append(&[create_item(1, 10), create_item(2, 100_000)]).unwrap();
    assert_eq!(disk.get_operation_count() - operation_count, 2);
}

#[test]
fn checkpoint_exceeds_the_frame_limit_and_its_space_is_freed() {
    let (disk, items) = (MemoryFileSystem::new(0), [create_item(1, 65 << 20), Bytes::new()]);
    open_log(&disk).unwrap().0.replace(&items).unwrap();
    let (mut log, read_items) = open_log(&disk).unwrap();
    assert!(read_items == items);
    (0..2).for_each(|_| log.replace(&items[1..]).unwrap());
    assert!(disk.get_used_bytes() < 1100 << 10);
}

#[test]
fn damage_gives_a_prefix_or_the_older_generation_and_later_items_never_return() {
    for (offset, range) in [(0, 0..2), (100, 0..2), (4096, 2..3), (4200, 2..3), (8200, 2..4)] {
        let (disk, items) = create_two_generations();
        flip_byte(&disk, &get_path(1), offset);
        let (mut log, read_items) = open_log(&disk).unwrap();
        assert_eq!(read_items, items[range.clone()]);
        // The same content at the same offset must not make the batches after it valid again.
        let next_item = &items[range.end..=range.end];
        if range.start == 0 { log.replace(next_item) } else { log.append(next_item) }.unwrap();
        drop(log);
        assert_eq!(open_log(&disk).unwrap().1, items[2..=range.end]);
    }
}

#[test]
fn discarded_block_shortens_the_log_and_never_hides_later_items() {
    for (blocks, range) in [
        (&[(1, 0)][..], 0..2),
        (&[(1, 4096)], 2..3),
        (&[(1, 8192)], 2..4),
        (&[(0, 4096)], 2..5),
        (&[(0, 0), (1, 0)], 0..0),
    ] {
        let (disk, items) = create_two_generations();
        for &(file_index, offset) in blocks {
            disk.make_block_unreadable(&get_path(file_index), offset);
        }
        let (mut log, mut expected) = (open_store(&disk).files())
            .open_checkpoint_log("votes", UnreadableBlocks::Discard)
            .unwrap();
        assert_eq!(expected, items[range]);
        expected.push(Bytes::from_static(b"later"));
        match log.needs_checkpoint() {
            true => log.replace(&expected).unwrap(),
            false => log.append(&expected[expected.len() - 1..]).unwrap(),
        }
        drop(log);
        disk.restore_unreadable_blocks();
        assert_eq!(open_log(&disk).unwrap().1, expected);
    }
}

#[test]
fn read_only_disk_opens_and_accepts_a_checkpoint_once_it_is_writable() {
    let (written_disk, items) = create_two_generations();
    let new_disk = MemoryFileSystem::new(0);
    drop(open_store(&new_disk));
    for (disk, expected) in [(written_disk, &items[2..]), (new_disk, &[])] {
        start_fault(&disk, FaultKind::Halt, 0);
        let (mut log, read_items) = open_log(&disk).unwrap();
        assert_eq!(read_items, expected);
        assert!(log.append(&items).is_err() && log.replace(&items).is_err());
        disk.set_fault(None);
        log.replace(&items).unwrap();
        disk.crash();
        assert_eq!(open_log(&disk).unwrap().1, items);
    }
}

#[test]
fn unsynced_checkpoint_does_not_free_the_file_of_the_durable_one() {
    for after_operations in 0..6 {
        let (disk, items) = create_two_generations();
        let (mut log, _) = open_log(&disk).unwrap();
        start_fault(&disk, FaultKind::Halt, 1);
        assert!(log.replace(&items[..1]).is_err());
        drop(log);
        // Only the page cache has the new checkpoint.
        let (mut log, _) = open_log(&disk).unwrap();
        start_fault(&disk, FaultKind::Halt, after_operations);
        assert!(log.append(&items).is_err());
        let _ = log.replace(&items[1..2]);
        disk.crash_with_torn_blocks();
        let read_items = open_log(&disk).unwrap().1;
        assert!([&items[2..], &items[..1], &items[1..2]].contains(&&read_items[..]));
    }
}

#[test]
fn unreadable_block_is_an_error_and_loses_no_item() {
    for (file_index, offset) in [(0, 0), (1, 0), (1, 4096), (1, 8192)] {
        let (disk, items) = create_two_generations();
        disk.make_block_unreadable(&get_path(file_index), offset);
        assert!(matches!(open_log(&disk), Err(Error::Io { .. })));
        disk.restore_unreadable_blocks();
        assert_eq!(open_log(&disk).unwrap().1, items[2..]);
    }
}
