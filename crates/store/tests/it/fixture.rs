//! Seeded records, and a data directory on a memory file system.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coreguard_store::*;
use parking_lot::RwLock;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const DIRECTORY: &str = "/data";
pub const TUNING: Tuning = Tuning {
    flush_records: 8,
    max_run_records: 4096,
    merge_step_rows: 1 << 20,
    max_memory_records: 4096,
    section_bytes: 1 << 20,
    direct_record_bytes: 32 << 10,
    max_write_duration: Duration::MAX,
};

/// Makes about one in ten records of [`create_record`] large, so that both kinds of append occur.
/// Each merge takes several steps.
pub const DIRECT_TUNING: Tuning =
    Tuning { direct_record_bytes: 4500, merge_step_rows: 70, ..TUNING };

pub fn create_config() -> StoreConfig {
    let identity = Identity { network_id: [1; 32], validator_key: [2; 32] };
    StoreConfig { directory: DIRECTORY.into(), identity, retention_slots: 80 }
}

pub fn open_store(disk: &(impl FileSystem + Clone + 'static)) -> Store {
    Store::open_tuned(Arc::new(disk.clone()), create_config(), TUNING).unwrap()
}

pub fn create_bytes(rng: &mut ChaCha8Rng, len: usize) -> Bytes {
    let mut data = vec![0; len];
    rng.fill_bytes(&mut data);
    data.into()
}

/// Returns a record of up to 6 KB that `seed` determines.
pub fn create_record(seed: u64, anchor_slot: u32) -> Record {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let [guarantee_len, bundle_len, segment_count] =
        [2000, 1000, 200].map(|n| rng.random_range(0..n));
    let entry = Entry {
        report_hash: rng.random(),
        package_hash: rng.random(),
        erasure_root: rng.random(),
        segments_root: rng.random(),
        core: rng.random_range(0..4),
        anchor_slot,
        guarantee: create_bytes(rng, guarantee_len),
    };
    let shard = ShardData {
        index: 7,
        bundle_shard: create_bytes(rng, bundle_len),
        segment_shards: create_bytes(rng, 12 * segment_count),
        segment_shard_len: 12,
        overlap_len: 0,
        proof: create_bytes(rng, 320),
    };
    Record { entry, shard: Some(shard) }
}

/// Makes the bundle shard of `record` end with three quarters of its segment shards.
pub fn add_overlap(mut record: Record) -> Record {
    let shard = record.shard.as_mut().unwrap();
    shard.overlap_len = shard.segment_shards.len() / 4 * 3;
    shard.bundle_shard =
        [&shard.bundle_shard[..], &shard.segment_shards[..shard.overlap_len]].concat().into();
    record
}

/// Returns `count` records, `per_slot` of them for each anchor slot from 0 on.
pub fn create_records(count: u32, per_slot: u32) -> Vec<Record> {
    (0..count).map(|index| create_record(index.into(), index / per_slot)).collect()
}

pub fn strip_shard(record: &Record) -> Record {
    Record { entry: record.entry.clone(), shard: None }
}

pub fn append_and_maintain(store: &Store, records: &[Record]) {
    for batch in records.chunks(3) {
        store.append(batch).unwrap();
        store.maintain().unwrap();
    }
}

pub fn find_report(store: &Store, record: &Record) -> Option<StoredRecord> {
    let mut matches = store.find(Key::Report(record.entry.report_hash)).unwrap();
    assert!(matches.len() <= 1);
    matches.pop()
}

pub fn list_all(store: &Store) -> Vec<Summary> {
    store.list(0..u32::MAX, None, None, usize::MAX).unwrap()
}

/// Asserts that each of `records` is listed, is found by every key, and reads back unchanged.
#[track_caller]
pub fn assert_stored<'a>(store: &Store, records: impl IntoIterator<Item = &'a Record>) {
    for Record { entry, shard } in records {
        for key in [
            Key::Report(entry.report_hash),
            Key::Package(entry.package_hash),
            Key::ErasureRoot(entry.erasure_root),
            Key::SegmentsRoot(entry.segments_root),
        ] {
            let matches = store.find(key).unwrap();
            assert_eq!(matches.iter().map(|found| &found.entry).collect::<Vec<_>>(), [entry]);
            assert_eq!(store.read_shard(&matches[0]).ok(), *shard);
        }
        let Entry { anchor_slot, report_hash, core, .. } = *entry;
        let expected = Summary {
            anchor_slot,
            report_hash,
            core,
            shard_index: shard.as_ref().map(|shard| shard.index),
        };
        let listed = store.list(anchor_slot..anchor_slot + 1, Some(core), None, usize::MAX);
        assert!(listed.unwrap().contains(&expected));
    }
}

pub fn list_files(disk: &MemoryFileSystem, subdirectory: &str) -> Vec<PathBuf> {
    let directory = Path::new(DIRECTORY).join(subdirectory);
    disk.list(&directory).unwrap().iter().map(|name| directory.join(name)).collect()
}

pub fn flip_byte(disk: &MemoryFileSystem, path: &Path, offset: u64) {
    if path.starts_with(Path::new(DIRECTORY).join("sections")) {
        assert!(offset < disk.open(path, false).unwrap().get_len().unwrap());
        return invert_section_byte(disk, path, offset).unwrap();
    }
    let (file, mut byte) = (disk.open(path, false).unwrap(), [0]);
    assert_eq!(file.read_at(&mut byte, offset).unwrap(), 1);
    file.write_at(&[!byte[0]], offset).unwrap();
    file.sync().unwrap();
}

/// Returns the location of the newest shard of `record`.
pub fn locate_shard(disk: &MemoryFileSystem, record: &Record) -> ShardLocation {
    let locations = locate_shards(Arc::new(disk.clone()), Path::new(DIRECTORY)).unwrap();
    locations.into_iter().rfind(|location| location.entry == record.entry).unwrap()
}

type Hook = Box<dyn Fn() + Send + Sync>;

/// What an [`ObservedFileSystem`] records and calls.
#[derive(Default)]
pub struct Observer {
    pub read_bytes: AtomicU64,
    pub buffered_write_bytes: AtomicU64,
    pub direct_write_bytes: AtomicU64,
    pub prefetched_ranges: RwLock<Vec<Range<u64>>>,
    pub read_ranges: RwLock<Vec<Range<u64>>>,
    pub evicted_ranges: RwLock<Vec<Range<u64>>>,
    /// Called before each sync and each removal.
    pub hook: RwLock<Option<Hook>>,
}

impl Observer {
    fn call_hook(&self) {
        self.hook.read().iter().for_each(|hook| hook());
    }

    pub fn count_read_bytes(&self, operation: impl FnOnce()) -> u64 {
        self.read_bytes.store(0, Ordering::Relaxed);
        operation();
        self.read_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct ObservedFileSystem(pub MemoryFileSystem, pub Arc<Observer>);

struct ObservedFile(Arc<dyn File>, Arc<Observer>);

impl FileSystem for ObservedFileSystem {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ObservedFile(self.0.open(path, create)?, self.1.clone())))
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        self.1.call_hook();
        self.0.remove(path)
    }
    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.0.create_directory(directory)
    }
    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.1.call_hook();
        self.0.sync_directory(directory)
    }
    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        self.0.get_file_id(path)
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        self.0.lock(path)
    }
    fn generate_salt(&self) -> u64 {
        self.0.generate_salt()
    }
}

impl File for ObservedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.1.read_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        self.1.read_ranges.write().push(offset..offset + buffer.len() as u64);
        self.0.read_at(buffer, offset)
    }
    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.1.buffered_write_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.0.write_at(data, offset)
    }
    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        assert_eq!([data.as_ptr().addr(), data.len(), offset as usize].map(|n| n % 4096), [0; 3]);
        self.1.direct_write_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.0.write_at(data, offset)
    }
    fn get_len(&self) -> io::Result<u64> {
        self.0.get_len()
    }
    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }
    fn sync(&self) -> io::Result<()> {
        self.1.call_hook();
        self.0.sync()
    }
    fn prefetch_range(&self, range: Range<u64>) {
        self.1.prefetched_ranges.write().push(range);
    }
    fn evict_range(&self, range: Range<u64>) {
        self.0.evict_range(range.clone());
        self.1.evicted_ranges.write().push(range);
    }
}
