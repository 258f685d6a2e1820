//! Counts the writes that the disk refuses, whichever part of the store made them.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::{File, FileLock, FileSystem};

/// The failed writes to one data directory.
#[derive(Default)]
pub struct WriteFailures {
    count: AtomicU64,
    /// The value of `count` before the last successful probe. A small write can succeed on a full
    /// disk, so only a probe shows that it works again.
    resolved_count: AtomicU64,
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

    fn record<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| _ = self.count.fetch_add(1, Ordering::Relaxed))
    }
}

/// A [`FileSystem`] or a [`File`] that adds to `failures`.
pub struct Monitored<T: ?Sized> {
    pub inner: Arc<T>,
    pub failures: Arc<WriteFailures>,
}

impl FileSystem for Monitored<dyn FileSystem> {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        let result = self.inner.open(path, create);
        let inner = if create { self.failures.record(result) } else { result }?;
        Ok(Arc::new(Monitored { inner, failures: self.failures.clone() }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.failures.record(self.inner.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.failures.record(self.inner.create_directory(directory))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.failures.record(self.inner.sync_directory(directory))
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        self.inner.lock(path)
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }
}

impl File for Monitored<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.failures.record(self.inner.write_at(data, offset))
    }

    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.inner.read_direct(buffer, offset)
    }

    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.failures.record(self.inner.write_direct(data, offset))
    }

    fn get_len(&self) -> io::Result<u64> {
        self.inner.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.failures.record(self.inner.set_len(len))
    }

    fn sync(&self) -> io::Result<()> {
        self.failures.record(self.inner.sync())
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.inner.prefetch_range(range);
    }

    fn evict_range(&self, range: Range<u64>) {
        self.inner.evict_range(range);
    }
}
