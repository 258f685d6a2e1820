//! Counts the writes that the disk refuses, whichever part of the store made them, and
//! applies [`PinnedPaths`] to them.
//!
//! A full or read-only disk must serve its records, so a subdirectory that it refuses to create
//! reads as empty, and is created with its first file.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::{File, FileId, FileLock, FileSystem, PinnedPaths};

/// The failed writes to one data directory.
#[derive(Default)]
pub struct WriteFailures {
    count: AtomicU64,
    /// The value of `count` before the last successful probe. A small write can succeed on a full
    /// disk, so only a probe shows that it works again.
    resolved_count: AtomicU64,
    /// The start of each operation that has not returned, in ascending order.
    pending_starts: Mutex<Vec<Instant>>,
}

impl WriteFailures {
    pub fn get_count(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }

    pub fn is_failing(&self) -> bool {
        self.resolved_count.load(Ordering::Relaxed) < self.get_count()
    }

    /// Counts a failed commit, unless one of its writes was counted: it may have failed in a read.
    pub fn mark_failing(&self) {
        if !self.is_failing() {
            self.count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Runs `probe` if the disk is failing. Its success resolves all earlier failures.
    pub fn try_resolve<E>(&self, probe: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        if self.is_failing() {
            let count = self.get_count();
            probe()?;
            self.resolved_count.fetch_max(count, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether an operation has been blocked for at least `max_duration`.
    pub fn is_stalled(&self, max_duration: Duration) -> bool {
        self.pending_starts.lock().first().is_some_and(|start| start.elapsed() >= max_duration)
    }

    /// Runs `operation`, which changes the disk, and counts its failure.
    fn monitor<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut starts = self.pending_starts.lock();
        let start = Instant::now();
        starts.push(start);
        let result = MutexGuard::unlocked(&mut starts, operation);
        let index = starts.partition_point(|&other| other < start);
        starts.remove(index);
        self.record(result)
    }

    fn record<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| _ = self.count.fetch_add(1, Ordering::Relaxed))
    }
}

/// A [`FileSystem`] that adds to `failures`, and checks `paths`.
pub struct Monitored {
    pub inner: Arc<dyn FileSystem>,
    pub failures: Arc<WriteFailures>,
    pub paths: Arc<PinnedPaths>,
}

struct MonitoredFile {
    inner: Arc<dyn File>,
    failures: Arc<WriteFailures>,
    paths: Arc<PinnedPaths>,
    path: PathBuf,
    id: FileId,
}

impl Monitored {
    /// Returns whether `error` means that the disk had no room or no write access for `directory`
    /// alone. Any other error may hide its content, as that of a dangling symbolic link does.
    fn is_creation_refused(&self, directory: &Path, error: &io::Error) -> bool {
        use ErrorKind::{NotFound, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        matches!(error.kind(), ReadOnlyFilesystem | StorageFull | QuotaExceeded)
            && self.inner.get_file_id(directory).is_err_and(|error| error.kind() == NotFound)
            && directory.parent().is_some_and(|root| self.inner.get_file_id(root).is_ok())
    }

    /// Durably creates the directory of the file `path`, if the disk has refused it so far.
    fn create_missing_parent(&self, path: &Path) -> io::Result<()> {
        let Some(directory) = path.parent().filter(|parent| self.paths.is_missing(parent)) else {
            return Ok(());
        };
        // A data directory that was deleted meanwhile must not be created again.
        self.paths.check_layout()?;
        self.inner.create_directory(directory)?;
        // An earlier attempt may have created `directory` without making it durable.
        directory.parent().map_or(Ok(()), |root| self.inner.sync_directory(root))?;
        self.paths.check_layout()?;
        self.paths.pin_layout(directory)
    }
}

impl FileSystem for Monitored {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        if create {
            self.failures.monitor(|| self.create_missing_parent(path))?;
        }
        let open = || self.paths.check_layout().and_then(|()| self.inner.open(path, create));
        let inner = if create { self.failures.monitor(open) } else { open() }?;
        let (failures, paths) = (self.failures.clone(), self.paths.clone());
        let id = paths.pin_file(path)?;
        Ok(Arc::new(MonitoredFile { inner, failures, paths, path: path.to_owned(), id }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.failures.record(self.paths.check_layout())?;
        self.paths.unpin_file(from);
        self.paths.unpin_file(to);
        self.failures.monitor(|| self.inner.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.paths.check_layout()?;
        self.paths.unpin_file(path);
        self.inner.remove(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.paths.check_layout()?;
        if self.paths.is_missing(directory) { Ok(Vec::new()) } else { self.inner.list(directory) }
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        match self.failures.monitor(|| self.inner.create_directory(directory)) {
            Err(error) if self.is_creation_refused(directory, &error) => {
                self.paths.pin_missing(directory);
                Ok(())
            }
            result => result.and_then(|()| self.paths.pin_layout(directory)),
        }
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        if self.paths.is_missing(directory) {
            return Ok(());
        }
        self.failures.monitor(|| self.inner.sync_directory(directory))
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        self.inner.get_file_id(path)
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        let lock = self.inner.lock(path)?;
        self.paths.pin_layout(path)?;
        Ok(lock)
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }
}

impl File for MonitoredFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.failures.monitor(|| self.inner.write_at(data, offset))
    }

    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_direct(buffer, offset)
    }

    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.failures.monitor(|| self.inner.write_direct(data, offset))
    }

    fn get_len(&self) -> io::Result<u64> {
        self.inner.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.failures.monitor(|| self.inner.set_len(len))
    }

    fn sync(&self) -> io::Result<()> {
        self.failures
            .monitor(|| self.inner.sync().and_then(|()| self.paths.check_file(&self.path, self.id)))
    }

    fn discard_range(&self, range: Range<u64>) -> io::Result<()> {
        self.failures.monitor(|| self.inner.discard_range(range))
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.inner.prefetch_range(range);
    }

    fn evict_range(&self, range: Range<u64>) {
        self.inner.evict_range(range);
    }
}
