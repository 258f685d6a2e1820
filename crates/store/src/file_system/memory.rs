//! An in-memory file system that models power loss and I/O errors.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{File, FileId, FileLock, FileSystem};

/// The unit that a power loss keeps or drops atomically.
const SECTOR_LEN: usize = 512;
/// The unit that becomes unreadable: a page, and the physical sector of current disks.
const BLOCK_LEN: usize = 4096;

/// The operations that an injected [`Fault`] fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// Creating a file fails, and a write fails after storing half of its bytes.
    NoSpace,
    /// Only a write beyond the last block of its file fails, as on a full disk that overwrites in place.
    NoFreeBlocks,
    /// Syncs fail. As on Linux, the unwritten data stays readable and no later sync writes it.
    SyncError,
    /// Every mutating operation fails without effect, as if the process had been killed.
    Halt,
}

/// An injected failure. It lasts until it is cleared or the file system crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    /// The number of mutating operations that succeed before the fault starts.
    pub after_operations: u64,
}

/// A deterministic [`FileSystem`] for tests and simulation. Clones share one disk.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

type Namespace = BTreeMap<PathBuf, Arc<Mutex<Inode>>>;

struct Disk {
    files: Namespace,
    /// For each directory with unsynced changes, its entries before each of those changes.
    unsynced: BTreeMap<PathBuf, Vec<Namespace>>,
    locks: BTreeMap<PathBuf, Weak<()>>,
    fault: Option<Fault>,
    max_file_len: usize,
    removal_hook: fn(),
    sync_hook: Arc<dyn Fn() + Send + Sync>,
    operation_count: u64,
    discarded_bytes: u64,
    read_count: u64,
    /// Handles that were opened before the latest crash fail.
    crash_count: u64,
    rng: ChaCha8Rng,
}

#[derive(Default)]
struct Inode {
    data: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    /// The sectors whose write failed in a sync. Only the page cache has their `data`.
    failed_sectors: BTreeSet<usize>,
    /// The lowest length that the file was set to since the last successful sync.
    truncated_len: Option<usize>,
    unreadable_blocks: BTreeSet<usize>,
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: Arc<Mutex<Inode>>,
    crash_count: u64,
}

impl MemoryFileSystem {
    /// Creates an empty disk. `seed` determines the outcome of every crash.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Disk {
            files: Namespace::new(),
            unsynced: BTreeMap::new(),
            locks: BTreeMap::new(),
            fault: None,
            max_file_len: usize::MAX,
            removal_hook: || (),
            sync_hook: Arc::new(|| ()),
            operation_count: 0,
            discarded_bytes: 0,
            read_count: 0,
            crash_count: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        })))
    }

    /// Simulates a power loss. Each file keeps none, some or all of its unsynced sectors, and each
    /// directory a prefix of its unsynced changes. Handles, locks and the fault are invalidated.
    pub fn crash(&self) {
        let disk = &mut *self.0.lock();
        for (directory, mut states) in mem::take(&mut disk.unsynced) {
            let index = disk.rng.random_range(0..=states.len());
            if index < states.len() {
                disk.files.retain(|path, _| get_parent(path) != directory);
                disk.files.append(&mut states[index]);
            }
        }
        for inode in disk.files.values() {
            let mut inode = inode.lock();
            let probability = [0.0, 0.5, 0.9, 1.0][disk.rng.random_range(0..4)];
            inode.write_back(|| disk.rng.random_bool(probability));
            inode.data = inode.durable.clone();
            inode.failed_sectors.clear();
        }
        disk.locks.clear();
        disk.fault = None;
        disk.crash_count += 1;
    }

    /// As [`Self::crash`], on a device that destroys each 4 KiB block that it was writing.
    pub fn crash_with_torn_blocks(&self) {
        for inode in self.0.lock().files.values() {
            let inode = &mut *inode.lock();
            for sector in mem::take(&mut inode.dirty_sectors) {
                let start = sector * SECTOR_LEN / BLOCK_LEN * BLOCK_LEN;
                inode.durable.iter_mut().skip(start).take(BLOCK_LEN).for_each(|byte| *byte = 0xa5);
            }
        }
        self.crash();
    }

    /// Injects `fault`, or clears the current one.
    pub fn set_fault(&self, fault: Option<Fault>) {
        self.0.lock().fault = fault;
    }

    /// Refuses writes beyond `max_file_len`, as a disk with that much free space does for one new file.
    pub fn set_max_file_len(&self, max_file_len: usize) {
        self.0.lock().max_file_len = max_file_len;
    }

    /// Makes the 4 KiB block of `path` that contains `offset` unreadable. As on Linux, a write or
    /// truncation of a part of it fails too, and one of the whole block ends the fault.
    pub fn make_block_unreadable(&self, path: &Path, offset: u64) {
        self.0.lock().files[path].lock().unreadable_blocks.insert(offset as usize / BLOCK_LEN);
    }

    /// Returns the path and the length of each file.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let disk = self.0.lock();
        disk.files
            .iter()
            .map(|(path, inode)| (path.clone(), inode.lock().data.len() as u64))
            .collect()
    }

    /// Calls `hook` in each removal of a file, so that a simulation can give removals a duration.
    pub fn set_removal_hook(&self, hook: fn()) {
        self.0.lock().removal_hook = hook;
    }

    /// Calls `hook` before each sync of a file. It may block without delaying other operations.
    pub fn set_sync_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        self.0.lock().sync_hook = Arc::new(hook);
    }

    /// Returns an independent disk that durably holds the current content of this one.
    pub fn snapshot(&self) -> Self {
        let mut disk = self.0.lock();
        let snapshot = Self::new(disk.rng.random());
        for (path, inode) in &disk.files {
            let inode = inode.lock();
            let (data, unreadable_blocks) = (inode.data.clone(), inode.unreadable_blocks.clone());
            let inode =
                Inode { durable: data.clone(), data, unreadable_blocks, ..Inode::default() };
            snapshot.0.lock().files.insert(path.clone(), Arc::new(Mutex::new(inode)));
        }
        snapshot
    }

    /// Makes every unreadable block readable again, with its former content.
    pub fn restore_unreadable_blocks(&self) {
        self.0.lock().files.values().for_each(|inode| inode.lock().unreadable_blocks.clear());
    }

    /// Returns the number of mutating operations attempted so far, syncs included.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Returns the number of reads attempted so far.
    pub fn get_read_count(&self) -> u64 {
        self.0.lock().read_count
    }

    /// Returns the total length of all ranges passed to [`File::discard_range`].
    pub fn get_discarded_bytes(&self) -> u64 {
        self.0.lock().discarded_bytes
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().files.values().map(|inode| inode.lock().data.len() as u64).sum()
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

impl Disk {
    /// Counts a mutating operation, and fails it under `Halt` or a fault of kind `failed_by`.
    fn begin_operation(&mut self, failed_by: FaultKind) -> io::Result<()> {
        self.operation_count += 1;
        let Some(fault) = &mut self.fault else { return Ok(()) };
        if fault.after_operations > 0 {
            fault.after_operations -= 1;
            return Ok(());
        }
        match fault.kind {
            FaultKind::Halt => Err(ErrorKind::ReadOnlyFilesystem.into()),
            kind if kind != failed_by => Ok(()),
            FaultKind::NoSpace | FaultKind::NoFreeBlocks => Err(ErrorKind::StorageFull.into()),
            FaultKind::SyncError => Err(io::Error::other("injected sync error")),
        }
    }

    fn iterate_directory(
        &self,
        directory: &Path,
    ) -> impl Iterator<Item = (&PathBuf, &Arc<Mutex<Inode>>)> {
        self.files.iter().filter(move |(path, _)| get_parent(path) == directory)
    }

    /// Saves the state that a crash may restore. Call it before changing the entry `path`.
    fn save_directory(&mut self, path: &Path) {
        let directory = get_parent(path);
        let entries = self.iterate_directory(directory);
        let state = entries.map(|(path, inode)| (path.clone(), inode.clone())).collect();
        self.unsynced.entry(directory.to_owned()).or_default().push(state);
    }

    fn unlink(&mut self, path: &Path) -> io::Result<Arc<Mutex<Inode>>> {
        self.begin_operation(FaultKind::Halt)?;
        self.save_directory(path);
        self.files.remove(path).ok_or(ErrorKind::NotFound.into())
    }
}

impl Inode {
    fn check_readable(&self, range: Range<usize>) -> io::Result<()> {
        let mut blocks = range.start / BLOCK_LEN..range.end.div_ceil(BLOCK_LEN);
        match !range.is_empty() && blocks.any(|block| self.unreadable_blocks.contains(&block)) {
            true => Err(io::Error::other("injected read error")),
            false => Ok(()),
        }
    }

    /// Fails if a change that starts or ends at `offset` would have to read an unreadable block.
    fn check_boundary(&self, offset: usize) -> io::Result<()> {
        self.check_readable(offset / BLOCK_LEN * BLOCK_LEN..offset)
    }

    fn write(&mut self, data: &[u8], offset: usize) {
        let end = offset + data.len();
        let overwritten = offset.div_ceil(BLOCK_LEN)..end / BLOCK_LEN;
        self.unreadable_blocks.retain(|block| !overwritten.contains(block));
        self.data.resize(end.max(self.data.len()), 0);
        self.data[offset..end].copy_from_slice(data);
        let sectors = offset / SECTOR_LEN..end.div_ceil(SECTOR_LEN);
        self.failed_sectors.retain(|sector| !sectors.contains(sector));
        self.dirty_sectors.extend(sectors);
    }

    /// Makes each pending change durable if `is_written` says so, and drops it otherwise.
    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        if let Some(len) = self.truncated_len.take().filter(|_| is_written()) {
            self.durable.truncate(len);
        }
        if self.data.len() > self.durable.len() && is_written() {
            self.durable.resize(self.data.len(), 0);
        }
        let len = self.data.len().min(self.durable.len());
        for sector in mem::take(&mut self.dirty_sectors) {
            let range = (sector * SECTOR_LEN).min(len)..((sector + 1) * SECTOR_LEN).min(len);
            if is_written() {
                self.durable[range.clone()].copy_from_slice(&self.data[range]);
            }
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        let mut disk = self.0.lock();
        if create && !disk.files.contains_key(path) {
            disk.begin_operation(FaultKind::NoSpace)?;
            disk.save_directory(path);
            disk.files.insert(path.to_owned(), Arc::default());
        }
        let inode = disk.files.get(path).ok_or(ErrorKind::NotFound)?.clone();
        Ok(Arc::new(MemoryFile { disk: self.0.clone(), inode, crash_count: disk.crash_count }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.0.lock();
        let inode = disk.unlink(from)?;
        disk.files.insert(to.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.0.lock();
        (disk.removal_hook)();
        disk.unlink(path).map(drop)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let disk = self.0.lock();
        let names = disk.iterate_directory(directory).filter_map(|(path, _)| path.file_name());
        Ok(names.map(|name| name.to_string_lossy().into_owned()).collect())
    }

    /// Directories are implicit: every path exists and starts empty.
    fn create_directory(&self, _directory: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let mut disk = self.0.lock();
        disk.begin_operation(FaultKind::SyncError)?;
        disk.unsynced.remove(directory);
        Ok(())
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        // Every path that is not a file is an implicit directory.
        Ok((0, self.0.lock().files.get(path).map_or(0, |inode| Arc::as_ptr(inode).addr() as u64)))
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        let mut disk = self.0.lock();
        let holder = disk.locks.entry(path.to_owned()).or_default();
        if holder.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        *holder = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().rng.random()
    }
}

impl MemoryFile {
    fn access<T>(
        &self,
        operation: impl FnOnce(&mut Disk, &mut Inode) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut disk = self.disk.lock();
        if disk.crash_count != self.crash_count {
            return Err(ErrorKind::StaleNetworkFileHandle.into());
        }
        operation(&mut disk, &mut self.inode.lock())
    }
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.access(|disk, inode| {
            disk.read_count += 1;
            let start = offset as usize;
            inode
                .check_readable(start..inode.data.len().min(start.saturating_add(buffer.len())))?;
            io::Read::read(&mut inode.data.get(offset as usize..).unwrap_or_default(), buffer)
        })
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.access(|disk, inode| {
            inode.check_boundary(offset as usize)?;
            inode.check_boundary(offset as usize + data.len())?;
            if offset as usize + data.len() > disk.max_file_len {
                return Err(ErrorKind::StorageFull.into());
            }
            let lacks_blocks = offset as usize + data.len()
                > inode.data.len().next_multiple_of(BLOCK_LEN)
                && disk.fault.is_some_and(|fault| fault.kind == FaultKind::NoFreeBlocks);
            let result = disk.begin_operation(if lacks_blocks {
                FaultKind::NoFreeBlocks
            } else {
                FaultKind::NoSpace
            });
            match result.as_ref().map_err(io::Error::kind) {
                Ok(()) => inode.write(data, offset as usize),
                Err(ErrorKind::StorageFull) => {
                    inode.write(&data[..data.len() / 2], offset as usize)
                }
                Err(_) => {}
            }
            result
        })
    }

    fn get_len(&self) -> io::Result<u64> {
        self.access(|_, inode| Ok(inode.data.len() as u64))
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.access(|disk, inode| {
            disk.begin_operation(FaultKind::Halt)?;
            let len = len as usize;
            inode.check_boundary(len)?;
            inode.unreadable_blocks.retain(|block| block * BLOCK_LEN < len);
            inode.data.resize(len, 0);
            inode.truncated_len = Some(inode.truncated_len.unwrap_or(len).min(len));
            Ok(())
        })
    }

    fn discard_range(&self, range: Range<u64>) -> io::Result<()> {
        self.access(|disk, inode| {
            disk.begin_operation(FaultKind::Halt)?;
            inode.write(&vec![0; (range.end - range.start) as usize], range.start as usize);
            disk.discarded_bytes += range.end - range.start;
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        let hook = self.disk.lock().sync_hook.clone();
        hook();
        self.access(|disk, inode| {
            let result = disk.begin_operation(FaultKind::SyncError);
            match result.as_ref().map_err(io::Error::kind) {
                Ok(()) => inode.write_back(|| true),
                Err(ErrorKind::Other) => inode.failed_sectors.append(&mut inode.dirty_sectors),
                Err(_) => {}
            }
            result
        })
    }

    fn evict_range(&self, range: Range<u64>) {
        let Inode { data, durable, failed_sectors, .. } = &mut *self.inode.lock();
        let sectors = range.start as usize / SECTOR_LEN..range.end as usize / SECTOR_LEN;
        for sector in failed_sectors.extract_if(sectors, |_| true) {
            for (offset, byte) in
                data.iter_mut().enumerate().skip(sector * SECTOR_LEN).take(SECTOR_LEN)
            {
                *byte = durable.get(offset).copied().unwrap_or(0);
            }
        }
    }
}
