//! Directories whose files are old, missing, foreign or unreadable, or change under a running store.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use coreguard_store::*;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

/// The network is older than its retention, so a section without a known anchor looks expired.
const FIRST_ANCHOR: u32 = 1_000;

fn create_retained_records(count: u32) -> Vec<Record> {
    (0..count).map(|index| create_record(index.into(), FIRST_ANCHOR + index)).collect()
}

fn read_file(disk: &MemoryFileSystem, path: &Path) -> Vec<u8> {
    let file = disk.open(path, false).unwrap();
    let mut data = vec![0; file.get_len().unwrap() as usize];
    file.read_at(&mut data, 0).unwrap();
    data
}

fn copy_file(source: &MemoryFileSystem, target: &MemoryFileSystem, path: &Path) {
    let file = target.open(path, true).unwrap();
    file.set_len(0).and_then(|()| file.write_at(&read_file(source, path), 0)).unwrap();
}

#[test]
fn a_mixture_of_old_missing_and_unreadable_files_holds_exactly_its_intact_records() {
    let (source, records) = (MemoryFileSystem::new(1), create_retained_records(48));
    let store = open_store(&source);
    let snapshots = Vec::from_iter(records.chunks(4).map(|batch| {
        append_and_maintain(&store, batch);
        source.snapshot()
    }));
    let other_directory = MemoryFileSystem::new(2);
    drop(open_store(&other_directory));
    for seed in 0..100 {
        println!("seed {seed}");
        let (disk, rng) = (MemoryFileSystem::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        for snapshot in &snapshots {
            for (path, _) in snapshot.list_files().into_iter().filter(|_| rng.random_bool(0.2)) {
                copy_file(snapshot, &disk, &path);
            }
        }
        let shards = locate_shards(Arc::new(disk.clone()), Path::new(DIRECTORY)).unwrap();
        let identity_source = if rng.random() { &source } else { &other_directory };
        copy_file(identity_source, &disk, Path::new("/data/identity"));
        for (path, len) in disk.list_files() {
            let probability = [0.0, 0.0, 0.3, 1.0][rng.random_range(0..4)];
            for offset in (0..len).step_by(4096).filter(|_| !path.ends_with("identity")) {
                if rng.random_bool(probability) {
                    disk.make_block_unreadable(&path, offset);
                }
            }
        }
        let store = open_store(&disk);
        store.expire(FIRST_ANCHOR).unwrap();
        // An unreadable index page fails a merge.
        let _ = store.maintain();
        drop(store);
        disk.restore_unreadable_blocks();

        let store = open_store(&disk);
        let is_intact = |record: &&Record| shards.iter().any(|shard| shard.entry == record.entry);
        assert_stored(&store, records.iter().filter(is_intact));
        assert_eq!(list_all(&store).len(), shards.len());
    }
}

#[test]
fn sections_of_an_earlier_directory_replace_indexed_ones_of_the_same_numbers() {
    let ([old_disk, disk], records) = ([1, 2].map(MemoryFileSystem::new), create_records(60, 60));
    append_and_maintain(&open_store(&old_disk), &records[..45]);
    append_and_maintain(&open_store(&disk), &records[45..]);
    list_files(&old_disk, "sections").iter().for_each(|path| copy_file(&old_disk, &disk, path));
    for _start in 0..2 {
        let store = open_store(&disk);
        assert_stored(&store, &records[..45]);
        assert_eq!(
            (list_all(&store).len(), store.scrub(usize::MAX).unwrap().damaged_count),
            (45, 0)
        );
    }
}

#[test]
fn a_section_of_another_validator_is_refused_unchanged() {
    let [foreign_disk, disk] = [1, 2].map(MemoryFileSystem::new);
    let mut config = create_config();
    config.identity.validator_key = [9; 32];
    let foreign_store = Store::open(Arc::new(foreign_disk.clone()), config).unwrap();
    foreign_store.append(&create_records(2, 2)).unwrap();
    drop(open_store(&disk));
    let path = &list_files(&foreign_disk, "sections")[0];
    copy_file(&foreign_disk, &disk, path);
    let error = Store::open(Arc::new(disk.clone()), create_config()).err().unwrap().to_string();
    assert!(
        error.contains(path.to_str().unwrap()) && error.contains("validator 0x0909"),
        "{error}"
    );
    assert_eq!(read_file(&disk, path), read_file(&foreign_disk, path));
}

#[test]
fn a_section_that_stays_unreadable_expires_after_a_whole_retention_window() {
    let disk = MemoryFileSystem::new(1);
    open_store(&disk).append(&create_retained_records(1)).unwrap();
    disk.make_block_unreadable(&list_files(&disk, "sections")[0], 0);
    let store = open_store(&disk);
    for (elapsed_slots, section_count) in [(0, 1), (80, 1), (91, 0)] {
        store.expire(FIRST_ANCHOR + elapsed_slots).unwrap();
        assert_eq!(list_files(&disk, "sections").len(), section_count);
    }
}

#[test]
fn a_shard_that_a_copy_cut_short_is_missing_at_once() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(2, 2));
    records.chunks(1).for_each(|batch| open_store(&disk).append(batch).unwrap());
    let ShardLocation { path, range, .. } = locate_shard(&disk, &records[0]);
    disk.open(&path, false).unwrap().set_len(range.end - 10).unwrap();
    let missing = open_store(&disk).list_missing(0..1, |_, _| true).unwrap();
    assert_eq!(missing, [(0, records[0].entry.report_hash)]);
}

/// The copy read the zeros after the second batch, paused, and took the index last.
#[test]
fn records_in_a_hole_under_a_later_run_are_missing_at_once_and_after_a_restart() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(60, 60));
    append_and_maintain(&open_store(&disk), &records);
    let [before, last] = [5, 11].map(|index| locate_shard(&disk, &records[index]));
    let zeros = vec![0; (last.range.end - before.range.end) as usize];
    disk.open(&last.path, false).unwrap().write_at(&zeros, before.range.end).unwrap();
    let expected = BTreeSet::from_iter(records[6..12].iter().map(|r| (0, r.entry.report_hash)));
    for seed in [100, 101] {
        let store = open_store(&disk);
        assert_eq!(BTreeSet::from_iter(store.list_missing(0..1, |_, _| true).unwrap()), expected);
        store.append(&[create_record(seed, 0)]).unwrap();
    }
    open_store(&disk).append(&records[6..12]).unwrap();
    assert_stored(&open_store(&disk), &records);
}

#[test]
fn log_items_that_are_unreadable_for_one_start_return() {
    for (offset, is_readable_before_write) in
        [0, 4096, 8192].into_iter().cartesian_product([false, true])
    {
        let (disk, items) = (MemoryFileSystem::new(1), Vec::from_iter((0..100).map(|n| [n; 80])));
        let store = open_store(&disk);
        store.files().open_log("items").unwrap().0.append(&items).unwrap();
        (0..100).for_each(|n| store.signing_log().record([n; 32], [n; 32], 0, 0).unwrap());
        drop(store);
        for path in ["/data/logs/items", "/data/signing"] {
            disk.make_block_unreadable(Path::new(path), offset);
        }
        let store = open_store(&disk);
        let (log, _) = store.files().open_log("items").unwrap();
        if is_readable_before_write {
            disk.restore_unreadable_blocks();
        }
        log.append(&[[100; 80]]).unwrap();
        store.signing_log().record([100; 32], [100; 32], 1, 1).unwrap();
        drop((store, log));
        disk.restore_unreadable_blocks();
        disk.crash();

        let store = open_store(&disk);
        let expected = Vec::from_iter((0..=100).map(|n| vec![n; 80]));
        assert_eq!(store.files().open_log("items").unwrap().1, expected);
        assert!((0..=100).all(|n| store.signing_log().contains(&[n; 32])));
    }
}

#[test]
fn an_unreadable_state_file_is_not_called_damaged() {
    let disk = MemoryFileSystem::new(1);
    let files = open_store(&disk).files().clone();
    files.write_state("value", b"content").unwrap();
    disk.make_block_unreadable(Path::new("/data/state/value"), 0);
    assert!(matches!(files.read_state("value"), Err(Error::Io { .. })));
}

#[test]
fn a_lost_identity_is_restored_with_the_salt_of_the_newest_section() {
    let ([old_disk, disk], records) = ([1, 2].map(MemoryFileSystem::new), create_records(2, 2));
    open_store(&old_disk).append(&records[..1]).unwrap();
    drop(open_store(&disk));
    copy_file(&old_disk, &disk, &list_files(&old_disk, "sections")[0]);
    open_store(&disk).append(&records[1..]).unwrap();
    open_store(&disk).files().write_state("value", b"content").unwrap();
    disk.make_block_unreadable(Path::new("/data/identity"), 0);
    let store = open_store(&disk);
    assert_eq!(store.files().read_state("value").unwrap().unwrap(), "content");
    assert_stored(&store, &records);
}

fn open_os_store(directory: &Path) -> Store {
    let config = StoreConfig { directory: directory.to_owned(), ..create_config() };
    Store::open(Arc::new(OsFileSystem), config).unwrap()
}

#[test]
fn a_volume_that_appears_under_a_running_store_is_left_unchanged() {
    for mount_point in ["", "sections"] {
        let (root, records) = (tempfile::tempdir().unwrap(), create_records(4, 4));
        let [volume, directory] = ["volume", "data"].map(|name| root.path().join(name));
        open_os_store(&volume).append(&records[..2]).unwrap();
        let store = open_os_store(&directory);
        fs::rename(directory.join(mount_point), root.path().join("hidden")).unwrap();
        fs::rename(volume.join(mount_point), directory.join(mount_point)).unwrap();
        store.append(&records[2..]).unwrap_err();
        store.files().write_state("value", b"new").unwrap_err();
        drop(store);
        assert_stored(&open_os_store(&directory), &records[..2]);
    }
}

#[test]
fn no_write_to_a_deleted_file_is_acknowledged() {
    for name in ["sections/00000001", "signing", "logs/items", "state/value"] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_os_store(directory.path());
        let (log, _) = store.files().open_log("items").unwrap();
        let write_all = |seed: u8| {
            store.append(&[create_record(seed.into(), 0)]).is_ok()
                && store.signing_log().record([seed; 32], [seed; 32], 0, 0).is_ok()
                && log.append(&[[seed]]).is_ok()
                && store.files().append_state("value", &[seed]).is_ok()
        };
        assert!(write_all(1));
        fs::remove_file(directory.path().join(name)).unwrap();
        assert!(!write_all(2), "{name}");
        store.maintain().unwrap_err();
        assert!(store.get_stats().is_failing);
    }
}

#[test]
fn unknown_names_in_the_subdirectories_are_kept() {
    for subdirectory in ["index", "sections", "logs", "state"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(subdirectory).join("lost+found");
        fs::create_dir_all(&path).unwrap();
        open_os_store(directory.path());
        assert!(path.exists());
    }
}

#[test]
fn a_read_only_directory_with_an_unfinished_run_serves_its_records() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(30, 30));
    append_and_maintain(&open_store(&disk), &records);
    disk.open(Path::new("/data/index/0000000000000000-0000000200000000~"), true).unwrap();
    disk.set_fault(Some(Fault { kind: FaultKind::Halt, after_operations: 0 }));
    let store = open_store(&disk);
    // This fault fails syncs too, so the last batch is in doubt.
    assert_stored(&store, &records[..27]);
    assert!(store.get_stats().is_failing);
}

/// Creates no file or directory while it has an error. [`MemoryFileSystem`] has no directories.
struct RefusingFileSystem(Mutex<Option<ErrorKind>>);

impl RefusingFileSystem {
    fn check_creation(&self, path: &Path) -> io::Result<()> {
        self.0.lock().filter(|_| !path.exists()).map_or(Ok(()), |kind| Err(kind.into()))
    }
}

impl FileSystem for RefusingFileSystem {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        if create {
            self.check_creation(path)?;
        }
        OsFileSystem.open(path, create)
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsFileSystem.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove(path)
    }
    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list(directory)
    }
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.check_creation(directory)?;
        OsFileSystem.create_directory(directory)
    }
    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        OsFileSystem.sync_directory(directory)
    }
    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        OsFileSystem.get_file_id(path)
    }
    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        OsFileSystem.lock(path)
    }
    fn generate_salt(&self) -> u64 {
        1
    }
}

/// Stores `records` and a value in `root/data`, moves `subdirectory` to `root/moved`, and opens the
/// store on a disk that fails with `kind`.
fn open_without_subdirectory(
    root: &Path,
    subdirectory: &str,
    kind: ErrorKind,
    records: &[Record],
) -> (Arc<RefusingFileSystem>, Result<Store, Error>) {
    let (disk, directory) = (Arc::new(RefusingFileSystem(Mutex::default())), root.join("data"));
    let config = || StoreConfig { directory: directory.clone(), ..create_config() };
    let store = Store::open_tuned(disk.clone(), config(), TUNING).unwrap();
    append_and_maintain(&store, records);
    store.files().write_state("value", b"old").unwrap();
    drop(store);
    fs::rename(directory.join(subdirectory), root.join("moved")).unwrap();
    *disk.0.lock() = Some(kind);
    (disk.clone(), Store::open_tuned(disk, config(), TUNING))
}

#[test]
fn a_lost_subdirectory_is_created_once_the_disk_is_writable() {
    let kinds = [ErrorKind::ReadOnlyFilesystem, ErrorKind::StorageFull];
    for (name, kind) in ["index", "sections", "logs", "state"].into_iter().cartesian_product(kinds)
    {
        let (root, records) = (tempfile::tempdir().unwrap(), create_records(110, 110));
        let (disk, store) = open_without_subdirectory(root.path(), name, kind, &records[..90]);
        let (store, lost_count) = (store.unwrap(), if name == "sections" { 90 } else { 0 });
        assert_stored(&store, &records[lost_count..90]);
        assert!(store.is_recovered() && store.files().list_logs().unwrap().is_empty());
        assert!(store.maintain().is_err() && store.get_stats().is_failing);
        store.append(&records[90..]).unwrap_err();

        *disk.0.lock() = None;
        append_and_maintain(&store, &records[90..]);
        store.files().write_state("value", b"new").unwrap();
        store.files().open_log("items").unwrap().0.append(&[b"item"]).unwrap();
        assert!(!store.get_stats().is_failing);
        let directory = root.path().join("data");
        assert!(fs::read_dir(directory.join(name)).unwrap().count() > 0, "{name}");
        drop(store);

        let store = open_os_store(&directory);
        assert_stored(&store, &records[lost_count..]);
        assert_eq!(store.files().read_state("value").unwrap().unwrap(), "new");
        assert_eq!(store.files().read_log("items").unwrap(), ["item"]);
    }
}

#[test]
fn a_lost_subdirectory_that_returns_under_a_running_store_is_left_unchanged() {
    let (root, kind) = (tempfile::tempdir().unwrap(), ErrorKind::ReadOnlyFilesystem);
    let (disk, store) = open_without_subdirectory(root.path(), "state", kind, &[]);
    let (store, directory) = (store.unwrap(), root.path().join("data"));
    *disk.0.lock() = None;
    fs::rename(root.path().join("moved"), directory.join("state")).unwrap();
    store.files().append_state("value", b"new").unwrap_err();
    assert_eq!(store.get_displaced_path(), Some(&*directory.join("state")));
    drop(store);
    assert_eq!(open_os_store(&directory).files().read_state("value").unwrap().unwrap(), "old");
}

#[test]
fn a_lost_subdirectory_does_not_recreate_a_deleted_data_directory() {
    let (root, kind) = (tempfile::tempdir().unwrap(), ErrorKind::ReadOnlyFilesystem);
    let (disk, store) = open_without_subdirectory(root.path(), "state", kind, &[]);
    *disk.0.lock() = None;
    fs::remove_dir_all(root.path().join("data")).unwrap();
    store.unwrap().files().write_state("value", b"new").unwrap_err();
    assert!(!root.path().join("data").exists());
}

/// That is the error of a symbolic link to a volume that is not mounted.
#[test]
fn a_subdirectory_whose_name_is_taken_fails_the_start() {
    let (root, kind) = (tempfile::tempdir().unwrap(), ErrorKind::AlreadyExists);
    assert!(open_without_subdirectory(root.path(), "sections", kind, &[]).1.is_err());
}

/// The directory ran on a backup, and so reused the number and the salt of the old disk's section.
#[test]
fn a_run_of_another_section_with_the_same_number_and_salt_is_rebuilt() {
    let (old_disk, records) = (MemoryFileSystem::new(1), create_records(90, 90));
    drop(open_store(&old_disk));
    let disk = old_disk.snapshot();
    append_and_maintain(&open_store(&old_disk), &records[..60]);
    append_and_maintain(&open_store(&disk), &records[60..]);
    list_files(&old_disk, "sections").iter().for_each(|path| copy_file(&old_disk, &disk, path));
    let store = open_store(&disk);
    assert_stored(&store, &records[..60]);
    assert_eq!(list_all(&store).len(), 60);
}

#[test]
fn a_run_of_a_shorter_copy_of_a_section_is_rebuilt() {
    let (old_disk, records) = (MemoryFileSystem::new(1), create_records(60, 60));
    let old_store = open_store(&old_disk);
    append_and_maintain(&old_store, &records[..15]);
    let disk = old_disk.snapshot();
    append_and_maintain(&old_store, &records[15..30]);
    append_and_maintain(&open_store(&disk), &records[30..]);
    copy_file(&old_disk, &disk, &list_files(&old_disk, "sections")[0]);
    assert_stored(&open_store(&disk), &records);
}
