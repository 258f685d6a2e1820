//! The memory file through which a worker gets its bundle and returns its exports.
//!
//! The file is reused, so the part before the bundle has an earlier package's exports. A worker can
//! only write to that part, and its parent reads no more than it wrote.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    sync::Mutex,
};

use memmap2::{Mmap, MmapOptions};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    process::{Resource, getrlimit},
};

use super::PROCESS_NAME;

/// Above the most exports, and a multiple of every page size.
pub const BUNDLE_OFFSET: u64 = 16 << 20;

/// The file of the last package. Allocating its pages again would be most of a worker's overhead
/// (`journal/pvm-workers.md`).
static SPARE_FILE: Mutex<Option<File>> = Mutex::new(None);

/// The exports and then the bundle. No worker may be running when it is dropped.
pub struct SharedMemory {
    file: File,
}

impl SharedMemory {
    /// The exports take memory only once they are written.
    pub fn new(bundle: &[u8]) -> io::Result<Self> {
        // The limit also applies to a memory file, and SIGXFSZ would end this process.
        let file_len = BUNDLE_OFFSET + bundle.len() as u64;
        if let Some(limit) = getrlimit(Resource::Fsize).current.filter(|&limit| limit < file_len) {
            return Err(io::Error::other(format!(
                "its memory file needs {file_len} bytes, but the file size limit (ulimit -f) is {limit} bytes"
            )));
        }
        let file = match SPARE_FILE.lock().ok().and_then(|mut spare| spare.take()) {
            Some(file) => file,
            None => memfd_create(PROCESS_NAME, MemfdFlags::CLOEXEC)?.into(),
        };
        // This also discards the rest of a longer bundle.
        file.set_len(file_len)?;
        file.write_all_at(bundle, BUNDLE_OFFSET)?;
        Ok(Self { file })
    }

    /// Returns a handle for the next worker, which shares this one's position.
    pub fn rewind_file(&self) -> io::Result<File> {
        (&self.file).rewind()?;
        self.file.try_clone()
    }

    /// Returns the first `len` bytes that the last worker wrote.
    pub fn read_exports(&self, len: usize) -> io::Result<Vec<u8>> {
        let mut file = &self.file;
        if file.stream_position()? < len as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.rewind()?;
        // Unlike `read_exact`, this does not zero the buffer first.
        let mut exports = Vec::with_capacity(len);
        file.take(len as u64).read_to_end(&mut exports)?;
        Ok(exports)
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        if let Ok(mut spare) = SPARE_FILE.lock() {
            *spare = self.file.try_clone().ok();
        }
    }
}

/// Maps the bundle in a worker's `file`. The mapping is private, so no write to it reaches the file.
pub fn map_bundle(file: &File) -> io::Result<Mmap> {
    // SAFETY: the parent uses the file only before this process starts and after it ends.
    unsafe { MmapOptions::new().offset(BUNDLE_OFFSET).map_copy_read_only(file) }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::fs::MetadataExt};

    use super::*;

    #[test]
    fn file_serves_one_package_after_another_and_shows_nothing_of_the_last() -> io::Result<()> {
        let get_inode = |memory: &SharedMemory| memory.file.metadata().map(|file| file.ino());
        let first = SharedMemory::new(&[1; 10_000])?;
        let first_inode = get_inode(&first)?;
        first.rewind_file()?.write_all(&[1; 100])?;
        assert_eq!(first.read_exports(100)?, [1; 100]);
        drop(first);

        let (second, third) = (SharedMemory::new(&[2; 10])?, SharedMemory::new(b"third")?);
        assert_eq!(get_inode(&second)?, first_inode);
        assert_ne!(get_inode(&third)?, first_inode);
        let mut file = second.rewind_file()?;
        let bundle = map_bundle(&file)?;
        // SAFETY: a mapping covers whole pages.
        let page = unsafe { std::slice::from_raw_parts(bundle.as_ptr(), 4_096) };
        assert!(bundle[..] == [2; 10] && !page.contains(&1));
        file.write_all(&[2; 10])?;
        assert!(second.read_exports(100).is_err());
        Ok(())
    }
}
