//! The file system interface. Fault injection wraps it and simulation replaces it.

#[cfg(feature = "fault-injection")]
mod memory;
mod monitored;
mod os;
mod pinned;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

#[cfg(feature = "fault-injection")]
pub use memory::{Fault, FaultKind, MemoryFileSystem};
pub(crate) use monitored::{Monitored, WriteFailures};
pub use os::OsFileSystem;
pub(crate) use pinned::PinnedPaths;

/// A device number and an inode number.
pub type FileId = (u64, u64);

/// Holds a lock until it is dropped.
pub type FileLock = Box<dyn Any + Send + Sync>;

/// A namespace of files. Creating, renaming or removing a file is durable only after
/// [`sync_directory`](Self::sync_directory) on its parent.
pub trait FileSystem: Send + Sync {
    /// Opens `path` for reading and writing. With `create`, an absent file is created empty.
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>>;

    /// Atomically replaces `to` with `from`, which is in the same directory.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file. Open handles stay readable.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Returns the names of the entries of `directory`, in any order.
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;

    /// Durably creates `directory` and its ancestors, unless they exist.
    fn create_directory(&self, directory: &Path) -> io::Result<()>;

    /// Makes the entries of `directory` durable.
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;

    /// Identifies the file or directory that `path` resolves to.
    fn get_file_id(&self, path: &Path) -> io::Result<FileId>;

    /// Takes an exclusive lock on `path`, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock(&self, path: &Path) -> io::Result<FileLock>;

    /// Returns the secret salt for a new data directory. Simulation derives it from its seed.
    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}

/// An open file. Writes and length changes are durable only after [`sync`](Self::sync).
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset` and returns the byte count, which is short only at the end
    /// of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes all of `data` at `offset`, extending the file if necessary.
    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()>;

    /// As [`Self::read_at`], but may bypass the page cache. The address and the length of `buffer`
    /// are multiples of 4,096, as is `offset`.
    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.read_at(buffer, offset)
    }

    /// As [`Self::write_at`], with the effect and the alignment of [`Self::read_direct`].
    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(data, offset)
    }

    /// Returns the length in bytes.
    fn get_len(&self) -> io::Result<u64>;

    /// Truncates the file, or extends it with zeros.
    fn set_len(&self, len: u64) -> io::Result<()>;

    /// Makes the content and length durable (`fdatasync`).
    fn sync(&self) -> io::Result<()>;

    /// Frees the disk blocks of `range`, which then reads as zeros. Its bounds are multiples of 4,096.
    /// A file system without holes does nothing.
    fn discard_range(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// Starts to read `range` into the page cache, without waiting for it.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Advises that `range`, which is durable, may leave the page cache.
    fn evict_range(&self, _range: Range<u64>) {}
}
