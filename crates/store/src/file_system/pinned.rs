//! Confines writes to the directory that was locked.
//!
//! A path can come to name another file at any time, by a deletion, a mount or a changed symbolic
//! link. A write would then destroy foreign data, or be absent at the next start.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};

use super::{FileId, FileSystem};

/// The files that the paths of one data directory must keep naming.
pub struct PinnedPaths {
    file_system: Arc<dyn FileSystem>,
    /// The lock file and the subdirectories. `None` is a subdirectory that the disk refused to create.
    layout: RwLock<BTreeMap<PathBuf, Option<FileId>>>,
    /// The files that the store has opened, and has neither removed nor replaced.
    files: Mutex<BTreeMap<PathBuf, FileId>>,
    displaced_path: OnceLock<PathBuf>,
}

impl PinnedPaths {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        let (layout, files, displaced_path) = Default::default();
        Self { file_system, layout, files, displaced_path }
    }

    pub fn pin_layout(&self, path: &Path) -> io::Result<()> {
        let id = self.file_system.get_file_id(path)?;
        self.layout.write().entry(path.to_owned()).or_default().get_or_insert(id);
        Ok(())
    }

    /// The store takes `directory` to be empty, so it must have no entry until [`Self::pin_layout`].
    pub fn pin_missing(&self, directory: &Path) {
        self.layout.write().insert(directory.to_owned(), None);
    }

    pub fn is_missing(&self, directory: &Path) -> bool {
        self.layout.read().get(directory) == Some(&None)
    }

    pub fn pin_file(&self, path: &Path) -> io::Result<FileId> {
        let id = self.file_system.get_file_id(path)?;
        self.files.lock().entry(path.to_owned()).or_insert(id);
        Ok(id)
    }

    /// Precedes the store's own removal or replacement of `path`.
    pub fn unpin_file(&self, path: &Path) {
        self.files.lock().remove(path);
    }

    pub fn get_displaced_path(&self) -> Option<&Path> {
        self.displaced_path.get().map(PathBuf::as_path)
    }

    /// Makes every later check fail.
    pub fn mark_displaced(&self, path: &Path) {
        self.displaced_path.get_or_init(|| path.to_owned());
    }

    pub fn check_layout(&self) -> io::Result<()> {
        for (path, id) in self.layout.read().iter() {
            if !id.map_or_else(|| self.is_empty(path), |id| self.has_id(path, id))? {
                self.mark_displaced(path);
            }
        }
        self.check_displacement()
    }

    /// Fails unless the next start would find the open file `id` at `path`.
    pub fn check_file(&self, path: &Path, id: FileId) -> io::Result<()> {
        if !self.has_id(path, id)? && self.files.lock().get(path) == Some(&id) {
            self.mark_displaced(path);
        }
        self.check_displacement()
    }

    fn has_id(&self, path: &Path, id: FileId) -> io::Result<bool> {
        match self.file_system.get_file_id(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => Ok(result? == id),
        }
    }

    fn is_empty(&self, directory: &Path) -> io::Result<bool> {
        match self.file_system.list(directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
            result => Ok(result?.is_empty()),
        }
    }

    fn check_displacement(&self) -> io::Result<()> {
        let Some(path) = self.get_displaced_path() else { return Ok(()) };
        Err(io::Error::other(format!("{} was deleted or replaced while in use", path.display())))
    }
}
