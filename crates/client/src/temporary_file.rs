//! A file that has no name while it is written, so that no signal leaves it behind.

use std::{
    fs::{File, Permissions},
    io,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::{Builder, NamedTempFile, TempPath};

/// Dropping it removes what was written.
#[derive(Debug)]
pub(crate) struct TemporaryFile {
    pub file: File,
    directory: PathBuf,
    /// Present if the file system has no unnamed files, as NFS and macOS.
    path: Option<TempPath>,
}

impl TemporaryFile {
    /// Creates an empty file of `mode` in `directory`.
    pub fn create(directory: &Path, mode: u32) -> io::Result<Self> {
        let (file, path) = match create_unnamed_file(directory, mode) {
            Some(file) => (file, None),
            None => {
                let permissions = Permissions::from_mode(mode);
                let (file, path) =
                    Builder::new().permissions(permissions).tempfile_in(directory)?.into_parts();
                (file, Some(path))
            }
        };
        Ok(Self { file, directory: directory.into(), path })
    }

    /// Makes the contents durable, and gives the file a temporary name from which it can be renamed.
    pub fn finish(self) -> io::Result<NamedTempFile> {
        self.file.sync_all()?;
        let source = get_descriptor_path(&self.file);
        let link = |path: &Path| Ok(linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
        let path = match self.path {
            Some(path) => path,
            None => Builder::new().make_in(&self.directory, link)?.into_temp_path(),
        };
        Ok(NamedTempFile::from_parts(self.file, path))
    }
}

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Returns `None` unless the file can get a name later, which needs `/proc`.
#[cfg(target_os = "linux")]
fn create_unnamed_file(directory: &Path, mode: u32) -> Option<File> {
    use rustix::fs::{Mode, OFlags, open};
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let file = File::from(open(directory, flags, Mode::from_raw_mode(mode)).ok()?);
    get_descriptor_path(&file).exists().then_some(file)
}

#[cfg(not(target_os = "linux"))]
fn create_unnamed_file(_directory: &Path, _mode: u32) -> Option<File> {
    None
}
