//! The memory file through which a worker gets its bundle and returns its exports.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Mutex};

use rustix::fs::{MemfdFlags, memfd_create};

use super::PROCESS_NAME;
use crate::pvm::{PvmRun, get_max_exports_len};

/// The file of the last package, with at most one bundle and its exports, which are public. Allocating
/// those pages again would be most of a worker's overhead (`journal/pvm-workers.md`).
static SPARE_FILE: Mutex<Option<File>> = Mutex::new(None);

/// The exports and then the bundle. No worker may be running when it is dropped.
pub struct SharedMemory {
    file: File,
}

impl SharedMemory {
    /// The exports take memory only once they are written.
    pub fn new(bundle: &[u8]) -> io::Result<Self> {
        let file = match SPARE_FILE.lock().ok().and_then(|mut spare| spare.take()) {
            Some(file) => file,
            None => memfd_create(PROCESS_NAME, MemfdFlags::CLOEXEC)?.into(),
        };
        file.write_all_at(bundle, get_max_exports_len() as u64)?;
        Ok(Self { file })
    }

    pub fn clone_file(&self) -> io::Result<File> {
        self.file.try_clone()
    }

    pub fn read_exports(&self, run: &PvmRun) -> io::Result<Vec<u8>> {
        let mut exports = vec![0; run.get_exports_len().min(get_max_exports_len())];
        self.file.read_exact_at(&mut exports, 0)?;
        Ok(exports)
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        if let Ok(mut spare) = SPARE_FILE.lock() {
            *spare = self.clone_file().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn file_serves_the_next_package_but_never_two_at_once() -> io::Result<()> {
        let get_inode = |memory: &SharedMemory| memory.file.metadata().map(|file| file.ino());
        let first_inode = get_inode(&SharedMemory::new(b"first")?)?;
        let (second, third) = (SharedMemory::new(b"second")?, SharedMemory::new(b"third")?);
        assert_eq!(get_inode(&second)?, first_inode);
        assert_ne!(get_inode(&third)?, first_inode);
        Ok(())
    }
}
