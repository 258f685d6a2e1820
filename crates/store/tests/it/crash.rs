//! Faults at every write step, followed by a retry, a process restart or a power loss.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use coreguard_store::*;
use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const FAULT_KINDS: [FaultKind; 3] = [FaultKind::Halt, FaultKind::NoSpace, FaultKind::SyncError];
const CRASHES: [fn(&MemoryFileSystem); 2] =
    [MemoryFileSystem::crash, MemoryFileSystem::crash_with_torn_blocks];

/// Everything that the store has acknowledged, or reported as held after a restart.
#[derive(Default)]
struct Model {
    attempted: BTreeMap<Hash, Record>,
    held: BTreeMap<Hash, Record>,
    expired_slot_end: u32,
    signed: Vec<Hash>,
    log_items: Vec<[u8; 300]>,
    /// The last acknowledged state value, then the later attempts.
    state_values: Vec<Option<u8>>,
    step: u32,
}

impl Model {
    /// Attempts every kind of write once. Errors are expected.
    fn run_step(&mut self, store: &Store) {
        self.step += 1;
        let (step, slot) = (self.step, 3 * self.step);
        let mut batch: Vec<_> =
            (0..1 + step % 5).map(|n| create_record((8 * step + n).into(), slot)).collect();
        if step % 7 == 0 {
            batch[0] = add_overlap(batch[0].clone());
        }
        let by_hash = batch.iter().map(|record| (record.entry.report_hash, record.clone()));
        self.attempted.extend(by_hash.clone());
        match store.append(&batch) {
            Ok(()) => self.held.extend(by_hash),
            Err(_) => assert!(batch.iter().all(|record| find_report(store, record).is_none())),
        }
        let _ = store.maintain();
        self.expired_slot_end = slot.saturating_sub(40);
        let _ = store.expire(self.expired_slot_end);

        let package_hash = batch[0].entry.package_hash;
        if store.signing_log().record(package_hash, [1; 32], slot, 0).is_ok() {
            self.signed.push(package_hash);
        }
        let _ = store.signing_log().prune(13);
        if step % 4 == 0 {
            let item = [step as u8; 300];
            if store.files().open_log("log").and_then(|(log, _)| log.append(&[item])).is_ok() {
                self.log_items.push(item);
            }
            if store.files().write_state("state", &[step as u8; 700]).is_ok() {
                self.state_values.clear();
            }
            self.state_values.push(Some(step as u8));
        }
    }

    /// Checks the records. Whatever the store reports as held must be right, and must stay held.
    fn check_records(&mut self, store: &Store) {
        for summary in list_all(store).iter().filter(|summary| summary.shard_index.is_some()) {
            self.held.insert(summary.report_hash, self.attempted[&summary.report_hash].clone());
        }
        self.held.retain(|_, record| record.entry.anchor_slot >= self.expired_slot_end);
        assert_stored(store, self.held.values());
    }

    fn check_all(&mut self, store: &Store) {
        self.check_records(store);
        for package_hash in &self.signed {
            let result =
                store.signing_log().record(*package_hash, [2; 32], self.get_slot(package_hash), 0);
            assert!(matches!(
                result,
                Err(SigningError::Conflict { .. } | SigningError::Unrecorded)
            ));
        }
        let (_, items) = store.files().open_log("log").unwrap();
        assert!(
            self.log_items.iter().all(|expected| items.iter().any(|item| item == &expected[..]))
        );
        let state = store.files().read_state("state").unwrap();
        assert!(self.state_values.contains(&state.map(|value| value[699])));
    }

    fn get_slot(&self, package_hash: &Hash) -> u32 {
        let mut entries = self.attempted.values().map(|record| &record.entry);
        entries.find(|entry| entry.package_hash == *package_hash).unwrap().anchor_slot
    }
}

fn create_model() -> Model {
    Model { state_values: vec![None], ..Model::default() }
}

fn try_open(disk: &MemoryFileSystem, tuning: Tuning) -> Option<Store> {
    Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).ok()
}

#[test]
fn a_fault_at_every_write_step_loses_nothing_acknowledged() {
    inject_fault_at_every_step(TUNING);
}

#[test]
fn a_fault_at_every_step_of_direct_writes_loses_nothing_acknowledged() {
    inject_fault_at_every_step(DIRECT_TUNING);
}

fn inject_fault_at_every_step(tuning: Tuning) {
    const STEP_COUNT: u32 = 20;
    let run_workload = |disk: &MemoryFileSystem| {
        let mut model = create_model();
        if let Some(store) = try_open(disk, tuning) {
            (0..STEP_COUNT).for_each(|_| model.run_step(&store));
        }
        model
    };
    let healthy = MemoryFileSystem::new(0);
    run_workload(&healthy);
    assert!(healthy.get_operation_count() > 200);
    for after_operations in 0..healthy.get_operation_count() {
        for kind in FAULT_KINDS {
            for (is_restarted_first, crash) in [false, true].into_iter().cartesian_product(CRASHES)
            {
                println!("{kind:?} after {after_operations} operations, {is_restarted_first}");
                let disk = MemoryFileSystem::new(after_operations);
                disk.set_fault(Some(Fault { kind, after_operations }));
                let mut model = run_workload(&disk);
                if is_restarted_first {
                    disk.set_fault(None);
                    model.check_records(&open_store(&disk));
                }
                crash(&disk);
                model.check_all(&open_store(&disk));
            }
        }
    }
}

#[test]
fn random_sequences_of_faults_restarts_and_power_losses_lose_nothing() {
    run_random_sequences(MemoryFileSystem::crash);
}

#[test]
fn random_sequences_with_torn_blocks_lose_nothing() {
    run_random_sequences(MemoryFileSystem::crash_with_torn_blocks);
}

fn run_random_sequences(crash: fn(&MemoryFileSystem)) {
    for seed in 0..220 {
        let tuning = if seed < 150 { TUNING } else { DIRECT_TUNING };
        println!("seed {seed}");
        let (disk, rng) = (MemoryFileSystem::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut model, mut store) = (create_model(), try_open(&disk, tuning));
        for _round in 0..25 {
            let kind = FAULT_KINDS[rng.random_range(0..3)];
            disk.set_fault(Some(Fault { kind, after_operations: rng.random_range(0..25) }));
            // The fault may strike recovery itself.
            store = store.or_else(|| try_open(&disk, tuning));
            store.iter().for_each(|store| (0..2).for_each(|_| model.run_step(store)));
            if rng.random_bool(0.5) {
                disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 0 }));
                store = None;
            }
            if store.is_none() && rng.random_bool(0.5) {
                crash(&disk);
            }
            disk.set_fault(None);
            if rng.random_bool(0.5) {
                let store = store.get_or_insert_with(|| open_store(&disk));
                store.maintain().unwrap();
                model.check_records(store);
            }
        }
        crash(&disk);
        model.check_all(&open_store(&disk));
    }
}

#[test]
fn appends_resume_when_the_disk_does() {
    for kind in FAULT_KINDS {
        let disk = MemoryFileSystem::new(1);
        let (store, records) = (open_store(&disk), create_records(60, 1));
        for batch in records.chunks(3) {
            disk.set_fault(Some(Fault { kind, after_operations: 0 }));
            assert!(matches!(store.append(batch), Err(Error::Io { .. })));
            assert!(matches!(store.append(batch), Err(Error::Io { .. })));
            disk.set_fault(None);
            append_and_maintain(&store, batch);
        }
        assert!(store.get_stats().section_count <= 6);
        disk.crash();
        assert_stored(&open_store(&disk), &records);
    }
}

#[test]
fn a_shorter_append_leaves_nothing_of_a_failed_one() {
    let disk = MemoryFileSystem::new(4);
    let (store, records) = (open_store(&disk), create_records(60, 60));
    store.append(&records[..1]).unwrap();
    // The write succeeds; the sync and the truncation after it fail.
    disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 1 }));
    store.append(&records[2..]).unwrap_err();
    disk.set_fault(None);
    store.append(&records[1..2]).unwrap();
    disk.crash();
    assert_eq!(list_all(&open_store(&disk)).len(), 2);
}

/// The sync fails, and the process dies before it can truncate the unwritten bytes.
#[test]
fn a_batch_that_only_the_page_cache_holds_is_durable_once_it_is_reported() {
    let disk = ObservedFileSystem(MemoryFileSystem::new(2), Arc::default());
    let (store, records) = (open_store(&disk), create_records(4, 4));
    store.append(&records[..2]).unwrap();
    let section = disk.0.open(&list_files(&disk.0, "sections")[0], false).unwrap();
    let inner = disk.0.clone();
    *disk.1.hook.write() = Some(Box::new(move || {
        inner.set_fault(Some(Fault { kind: FaultKind::SyncError, after_operations: 0 }));
        section.sync().unwrap_err();
        inner.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 0 }));
    }));
    store.append(&records[2..]).unwrap_err();
    drop(store);
    disk.0.set_fault(None);
    assert_stored(&open_store(&disk.0), &records);
    disk.0.crash();
    assert_stored(&open_store(&disk.0), &records);
}

#[test]
fn a_store_on_a_full_disk_opens_serves_and_expires() {
    let disk = MemoryFileSystem::new(3);
    let records = create_records(90, 3);
    append_and_maintain(&open_store(&disk), &records[..87]);
    // No run has the last batch.
    open_store(&disk).append(&records[87..]).unwrap();
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    let store = open_store(&disk);
    assert!(store.is_recovered());
    assert_stored(&store, &records);
    let used_bytes = disk.get_used_bytes();
    store.expire(15).unwrap();
    assert!(disk.get_used_bytes() < used_bytes);
    disk.set_fault(None);
    store.maintain().unwrap();
    assert_stored(&store, &records[45..]);
}

/// The power fails at each step of an append, and of the next start.
#[test]
fn a_power_loss_that_destroys_the_written_blocks_loses_nothing_acknowledged() {
    let records = create_records(12, 1);
    for direct_record_bytes in [0, usize::MAX] {
        let tuning = Tuning { direct_record_bytes, ..TUNING };
        for after_operations in 0..100 {
            println!("after {after_operations} operations, {tuning:?}");
            let disk = MemoryFileSystem::new(after_operations);
            drop(try_open(&disk, tuning));
            disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations }));
            let mut acknowledged = Vec::new();
            for records in records.chunks(4) {
                let Some(store) = try_open(&disk, tuning) else { break };
                let is_stored = |record: &&Record| store.append(slice::from_ref(record)).is_ok();
                acknowledged.extend(records.iter().take_while(is_stored));
            }
            disk.crash_with_torn_blocks();
            assert_stored(&open_store(&disk), acknowledged);
        }
    }
}

#[test]
fn a_run_with_a_torn_record_is_not_rebuilt_at_each_start() {
    let (disk, records) = (MemoryFileSystem::new(5), create_records(40, 40));
    open_store(&disk).append(&records[..1]).unwrap();
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    disk.open(&path, false).unwrap().set_len(range.start).unwrap();
    append_and_maintain(&open_store(&disk), &records[1..]);
    // A rebuild would need to write.
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    let store = open_store(&disk);
    assert_stored(&store, [&strip_shard(&records[0])].into_iter().chain(&records[1..]));
}

#[test]
fn a_power_loss_drops_tears_or_keeps_unsynced_writes() {
    let mut kept_lens = Vec::new();
    for seed in 0..40 {
        let (disk, path) = (MemoryFileSystem::new(seed), std::path::Path::new("/file"));
        let file = disk.open(path, true).unwrap();
        file.write_at(&[1; 4096], 0).unwrap();
        file.sync().and_then(|()| disk.sync_directory("/".as_ref())).unwrap();
        file.write_at(&[2; 4096], 0).unwrap();
        disk.crash();
        let mut content = [0; 4096];
        file.read_at(&mut content, 0).unwrap_err();
        disk.open(path, false).unwrap().read_at(&mut content, 0).unwrap();
        assert!(!content.contains(&0));
        kept_lens.push(content.iter().filter(|&&byte| byte == 2).count());
    }
    assert!([0, 2048, 4096].iter().all(|len| kept_lens.contains(len)), "{kept_lens:?}");
}
