//! Exclusive locks on files that end with their owner.
//!
//! A lock of `flock` belongs to the open file description, which a child process shares until its
//! `exec`, or for good after a plain `fork`. So closing the file does not release it.

use std::{
    borrow::Borrow,
    collections::BTreeSet,
    fs::{File, TryLockError},
    ops::Deref,
    os::{
        fd::{AsRawFd, RawFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    process,
};

use parking_lot::Mutex;

static LOCKED_DESCRIPTORS: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

/// A file that is unlocked when this is dropped.
#[derive(Debug)]
pub(crate) struct LockedFile {
    file: File,
    process_id: u32,
}

impl LockedFile {
    /// Locks `file` without waiting.
    pub fn new(file: File) -> Result<Self, TryLockError> {
        file.try_lock()?;
        LOCKED_DESCRIPTORS.lock().insert(file.as_raw_fd());
        Ok(Self { file, process_id: process::id() })
    }

    /// Opens or creates the file at `path` for reading and writing, and locks it without waiting.
    pub fn open(path: &Path) -> Result<Self, TryLockError> {
        use TryLockError::{Error, WouldBlock};
        let mut options = File::options();
        let file =
            Self::new(options.read(true).write(true).create(true).open(path).map_err(Error)?)?;
        // The previous holder of the lock may have removed the file after it was opened here.
        if file.metadata().map_err(Error)?.nlink() == 0 { Err(WouldBlock) } else { Ok(file) }
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl Borrow<File> for LockedFile {
    fn borrow(&self) -> &File {
        &self.file
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // The copy in a forked child must not release its parent's lock.
        if self.process_id == process::id() {
            LOCKED_DESCRIPTORS.lock().remove(&self.file.as_raw_fd());
            // After an error, the lock ends with the file's last descriptor.
            let _ = self.file.unlock();
        }
    }
}

/// Returns the descriptors of the journals that were open at a `fork`, once. It is only for the child,
/// which must replace them, or it keeps those journals locked after its parent's death.
#[doc(hidden)]
pub fn take_inherited_descriptors() -> BTreeSet<RawFd> {
    // A thread that held the mutex at the fork does not exist in the child.
    LOCKED_DESCRIPTORS.try_lock().map(|mut set| std::mem::take(&mut *set)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inherited_descriptor_does_not_prolong_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let file = LockedFile::open(&path).unwrap();
        let _inherited = file.try_clone().unwrap();
        assert!(matches!(LockedFile::open(&path), Err(TryLockError::WouldBlock)));
        drop(file);
        LockedFile::open(&path).unwrap();
    }
}
