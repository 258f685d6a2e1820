//! The operating system's file system.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use super::{File, FileId, FileLock, FileSystem};

/// The [`FileSystem`] of a real node.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

struct OsFile {
    file: fs::File,
    /// The same file with `O_DIRECT`, opened on first use. `None` if it cannot be opened so.
    direct_file: OnceLock<Option<fs::File>>,
}

impl OsFile {
    /// Returns `None` if the file system has no direct I/O, or needs a larger alignment.
    fn try_direct<T>(
        &self,
        operation: impl FnOnce(&fs::File) -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        let file = self.direct_file.get_or_init(|| reopen_direct(&self.file)).as_ref()?;
        match operation(file) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidInput | io::ErrorKind::Interrupted
                ) =>
            {
                None
            }
            result => Some(result),
        }
    }
}

#[cfg(target_os = "linux")]
fn reopen_direct(file: &fs::File) -> Option<fs::File> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{Mode, OFlags, open};
    // A duplicated descriptor would share its flags, and the file's own path may have changed.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    open(path, OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok().map(Into::into)
}

#[cfg(not(target_os = "linux"))]
fn reopen_direct(_file: &fs::File) -> Option<fs::File> {
    None
}

fn open_file(path: &Path, create: bool) -> io::Result<fs::File> {
    let result =
        fs::File::options().read(true).write(true).create(create).truncate(false).open(path);
    result.or_else(|error| open_read_only(path, error))
}

/// Opens `path` if `error` came from a read-only file system, whose data can still be served. Every
/// write to the file then fails.
fn open_read_only(path: &Path, error: io::Error) -> io::Result<fs::File> {
    if error.kind() == io::ErrorKind::ReadOnlyFilesystem {
        fs::File::open(path)
    } else {
        Err(error)
    }
}

impl FileSystem for OsFileSystem {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OsFile { file: open_file(path, create)?, direct_file: OnceLock::new() }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&directory)?;
        let mut parents = directory.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| self.sync_directory(parent))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        fs::File::open(directory)?.sync_all()
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        let file = open_file(path, true)?;
        file.try_lock()?;
        Ok(Box::new(LockedFile(file)))
    }
}

/// Closing alone would leave the lock with a child process that is between `fork` and `exec`.
struct LockedFile(fs::File);

impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl File for OsFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut len = 0;
        while len < buffer.len() {
            match self.file.read_at(&mut buffer[len..], offset + len as u64) {
                Ok(0) => break,
                Ok(count) => len += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(len)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let len = self.try_direct(|file| file.read_at(buffer, offset)).unwrap_or(Ok(0))?;
        // A short read leaves the rest unaligned.
        Ok(len + self.read_at(&mut buffer[len..], offset + len as u64)?)
    }

    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.try_direct(|file| file.write_all_at(data, offset))
            .unwrap_or_else(|| self.write_at(data, offset))
    }

    fn get_len(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn discard_range(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match fallocate(&self.file, flags, range.start, range.end - range.start) {
            Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        advise_range(&self.file, range, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict_range(&self, range: std::ops::Range<u64>) {
        advise_range(&self.file, range, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(target_os = "linux")]
fn advise_range(file: &fs::File, range: std::ops::Range<u64>, advice: rustix::fs::Advice) {
    if let Some(len) = std::num::NonZero::new(range.end - range.start) {
        // A failure only leaves the page cache as it is.
        let _ = rustix::fs::fadvise(file, range.start, Some(len), advice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_of_a_read_only_file_system_is_readable_and_lockable() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("file");
        fs::write(&path, b"content")?;
        assert!(open_read_only(&path, io::ErrorKind::PermissionDenied.into()).is_err());
        let file = open_read_only(&path, io::ErrorKind::ReadOnlyFilesystem.into())?;
        file.try_lock()?;
        assert!(OsFileSystem.lock(&path).is_err());
        let (file, mut buffer) = (OsFile { file, direct_file: OnceLock::new() }, [0; 7]);
        file.read_at(&mut buffer, 0)?;
        assert_eq!(&buffer, b"content");
        assert!(file.write_at(b"new", 0).is_err());
        Ok(())
    }

    #[test]
    fn lock_is_released_while_a_copy_of_its_descriptor_is_open() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("lock");
        let lock = OsFileSystem.lock(&path)?;
        let _copy = lock.downcast_ref::<LockedFile>().expect("the lock's type").0.try_clone()?;
        assert!(OsFileSystem.lock(&path).is_err());
        drop(lock);
        OsFileSystem.lock(&path).map(drop)
    }
}
