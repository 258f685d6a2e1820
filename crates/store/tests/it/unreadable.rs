//! An unreadable sector loses only the data in it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use coreguard_store::*;
use parking_lot::Mutex;

use crate::fixture::*;

const SECTOR_LEN: u64 = 4_096;

/// A [`FileSystem`] or a [`File`] with at most one unreadable sector.
struct SectorFault<T: ?Sized> {
    inner: Arc<T>,
    /// Whether the sector is in this file. It is false for the file system.
    is_affected: bool,
    /// The sector's offsets in the first section. A write that covers it remaps it.
    sector: Arc<Mutex<Option<Range<u64>>>>,
}

impl FileSystem for SectorFault<MemoryFileSystem> {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        let inner = self.inner.open(path, create)?;
        let first_name = self.inner.list(Path::new("/data/sections"))?.into_iter().min();
        let is_affected = first_name.is_some_and(|name| path.ends_with(format!("sections/{name}")));
        Ok(Arc::new(SectorFault { inner, is_affected, sector: self.sector.clone() }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.inner.create_directory(directory)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.inner.sync_directory(directory)
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        self.inner.get_file_id(path)
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        self.inner.lock(path)
    }
}

impl File for SectorFault<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let end = offset + buffer.len() as u64;
        match &*self.sector.lock() {
            Some(sector) if self.is_affected && offset < sector.end && sector.start < end => {
                Err(io::Error::other("unreadable sector"))
            }
            _ => self.inner.read_at(buffer, offset),
        }
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + data.len() as u64;
        (self.sector.lock())
            .take_if(|sector| self.is_affected && offset <= sector.start && sector.end <= end);
        self.inner.write_at(data, offset)
    }

    fn get_len(&self) -> io::Result<u64> {
        self.inner.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.inner.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

/// Returns a record that is long enough for a direct append.
fn build_large_record(anchor_slot: u8) -> Record {
    let hash = [anchor_slot; 32];
    let entry = Entry {
        report_hash: hash,
        package_hash: hash,
        erasure_root: hash,
        segments_root: hash,
        core: 0,
        anchor_slot: anchor_slot.into(),
        guarantee: Bytes::new(),
    };
    let [segment_shards, proof] = Default::default();
    let bundle_shard = vec![anchor_slot; 40_000].into();
    let shard = ShardData {
        overlap_len: 0,
        index: 0,
        bundle_shard,
        segment_shards,
        segment_shard_len: 0,
        proof,
    };
    Record { entry, shard: Some(shard) }
}

#[test]
fn unreadable_last_sector_fails_at_most_one_append() {
    let (disk, sector) = (Arc::new(MemoryFileSystem::new(1)), Arc::default());
    let file_system =
        SectorFault { inner: disk.clone(), is_affected: false, sector: Arc::clone(&sector) };
    let config = StoreConfig {
        directory: "/data".into(),
        identity: Identity { network_id: [1; 32], validator_key: [2; 32] },
        retention_slots: 403_200,
    };
    let store = Store::open(Arc::new(file_system), config).unwrap();
    store.append(&[build_large_record(0)]).unwrap();
    let directory = Path::new("/data/sections");
    let section = disk.open(&directory.join(&disk.list(directory).unwrap()[0]), false).unwrap();
    let sector_start = (section.get_len().unwrap() - 1) / SECTOR_LEN * SECTOR_LEN;
    *sector.lock() = Some(sector_start..sector_start + SECTOR_LEN);

    let append_record = |anchor_slot| {
        let _ = store.maintain();
        store.append(&[build_large_record(anchor_slot)]).err()
    };
    let errors = Vec::from_iter((1..=100).filter_map(append_record));
    assert!(
        errors.len() <= 1,
        "{} of 100 appends failed, with is_failing = {}: {}",
        errors.len(),
        store.get_stats().is_failing,
        errors[0]
    );
}

/// Returns a store with an index, a signing log, a log and a state value, and its records.
fn create_filled_store(disk: &MemoryFileSystem, tuning: Tuning) -> (Store, Log, Vec<Record>) {
    let store = Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).unwrap();
    let records = create_records(24, 2);
    append_and_maintain(&store, &records);
    store.signing_log().record([1; 32], [2; 32], 5, 0).unwrap();
    store.files().write_state("value", &[1; 100]).unwrap();
    let (log, _) = store.files().open_log("items").unwrap();
    log.append(&[[1; 3_000]; 3]).unwrap();
    (store, log, records)
}

/// Calls `operation` again if it fails once.
fn retry_once<E: std::fmt::Debug>(operation: impl Fn() -> Result<(), E>) {
    operation().or_else(|_| operation()).unwrap();
}

#[test]
fn any_unreadable_block_of_any_file_loses_only_the_records_in_it() {
    for tuning in [TUNING, Tuning { direct_record_bytes: 0, ..TUNING }] {
        let template = MemoryFileSystem::new(1);
        let _open_files = create_filled_store(&template, tuning);
        for (path, len) in template.list_files() {
            for offset in (0..len).step_by(SECTOR_LEN as usize) {
                for is_restarted in [false, true] {
                    println!("{path:?} at {offset}, is_restarted = {is_restarted}, {tuning:?}");
                    check_unreadable_block(tuning, &path, offset, is_restarted);
                }
            }
        }
    }
}

fn check_unreadable_block(tuning: Tuning, path: &Path, offset: u64, is_restarted: bool) {
    let disk = MemoryFileSystem::new(1);
    let (mut store, mut log, records) = create_filled_store(&disk, tuning);
    let mut record_ends = BTreeMap::new();
    let (lost, intact): (Vec<_>, Vec<_>) = records.iter().cloned().partition(|record| {
        let ShardLocation { path: section, range, .. } = locate_shard(&disk, record);
        let start = record_ends.insert(section.clone(), range.end).unwrap_or(0);
        section == path && start < offset + SECTOR_LEN && offset < range.end
    });
    disk.make_block_unreadable(path, offset);
    let reopen = |store: Store, log: Log| {
        drop((store, log));
        let store = Store::open_tuned(Arc::new(disk.clone()), create_config(), tuning).unwrap();
        let (log, items) = store.files().open_log("items").unwrap();
        (store, log, items)
    };
    if is_restarted {
        // Without the index, the start scans every record.
        list_files(&disk, "index").iter().for_each(|run| disk.remove(run).unwrap());
        (store, log, _) = reopen(store, log);
    }

    let new_record = [create_record(100, 11)];
    retry_once(|| store.append(&new_record));
    retry_once(|| store.signing_log().record([3; 32], [4; 32], 6, 6));
    retry_once(|| log.append(&[b"new"]));
    // A lookup finds a damaged index page, and maintenance then rebuilds its run.
    let _ = store.scrub(usize::MAX);
    records.iter().for_each(|record| _ = store.find(Key::Report(record.entry.report_hash)));
    retry_once(|| store.maintain());
    assert!(!store.get_stats().is_failing);
    assert_stored(&store, intact.iter().chain(&new_record));
    store.append(&lost).unwrap();

    let (store, _, items) = reopen(store, log);
    assert_stored(&store, records.iter().chain(&new_record));
    assert_eq!(items.last().unwrap(), &b"new"[..]);
    assert!(store.signing_log().contains(&[3; 32]));
}

#[test]
fn a_device_that_reads_nothing_is_failing_and_loses_no_record() {
    let disk = MemoryFileSystem::new(1);
    let (store, log, records) = create_filled_store(&disk, TUNING);
    drop((store, log));
    // The failed sync postpones the recovery of the last batch to the first append.
    disk.set_fault(Some(Fault { kind: FaultKind::SyncError, after_operations: 0 }));
    let store = open_store(&disk);
    disk.set_fault(None);
    let mut contents = Vec::new();
    for (path, len) in disk.list_files() {
        let mut data = vec![0; len.next_multiple_of(SECTOR_LEN) as usize];
        disk.open(&path, false).unwrap().read_at(&mut data, 0).unwrap();
        (0..len).step_by(SECTOR_LEN as usize).for_each(|at| disk.make_block_unreadable(&path, at));
        contents.push((path, data, len));
    }
    let new_record = [create_record(100, 11)];
    for _ in 0..2 {
        store.append(&new_record).unwrap_err();
        store.maintain().unwrap_err();
        assert!(store.get_stats().is_failing);
    }

    for (path, data, len) in contents {
        let file = disk.open(&path, false).unwrap();
        file.write_at(&data, 0).and_then(|()| file.set_len(len)).unwrap();
    }
    store.maintain().unwrap();
    assert!(!store.get_stats().is_failing);
    assert_stored(&store, &records);
}

/// The block that cannot be read has the head of the failed record, which is readable later.
#[test]
fn a_failed_append_in_an_unreadable_block_hides_no_later_record() {
    let disk = MemoryFileSystem::new(1);
    let (store, records) = (open_store(&disk), [1, 3].map(build_large_record));
    store.append(&records[..1]).unwrap();
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    // The write succeeds, but neither the sync nor the truncation.
    disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 1 }));
    store.append(&[build_large_record(2)]).unwrap_err();
    disk.set_fault(None);

    let (file, mut block) = (disk.open(&path, false).unwrap(), [0; SECTOR_LEN as usize]);
    let block_start = range.end.next_multiple_of(SECTOR_LEN);
    file.read_at(&mut block, block_start).unwrap();
    assert!(block.iter().any(|&byte| byte != 0));
    for offset in [range.end, block_start] {
        disk.make_block_unreadable(&path, offset);
    }
    store.append(&records[1..]).unwrap();
    disk.restore_unreadable_blocks();

    drop(store);
    let store = open_store(&disk);
    assert_stored(&store, &records);
    assert_eq!(list_all(&store).len(), 2);
}
