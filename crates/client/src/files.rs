//! Files that are durable once written, and never seen half-written. Every function blocks.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

/// The mode of a file that anyone may read, before the umask.
pub const PUBLIC_MODE: u32 = 0o666;
/// The mode of a key file.
pub const SECRET_MODE: u32 = 0o600;

/// Checks that [`replace_file`] could write `path`, and leaves nothing behind.
pub fn check_writable(path: &Path) -> io::Result<()> {
    create_temporary_file(&resolve_target(path)?, PUBLIC_MODE).map(drop)
}

/// Writes `contents` to `path`, atomically replacing any regular file there.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = resolve_target(path)?;
    write_temporary_file(&path, contents, PUBLIC_MODE)?.persist(&path)?;
    File::open(get_directory(&path))?.sync_all()
}

/// Writes `contents` to a new file of `mode`, and fails if `path` exists.
pub fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    write_temporary_file(&path, contents, mode)?.persist_noclobber(&path)?;
    File::open(get_directory(&path))?.sync_all()
}

/// Follows symbolic links, and refuses to rename over a directory or a device.
fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let is_special = path.metadata().is_ok_and(|metadata| !metadata.is_file());
    if is_special || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "the path is not a regular file"));
    }
    Ok(path)
}

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    (tempfile::Builder::new().permissions(Permissions::from_mode(mode)))
        .tempfile_in(get_directory(path))
        // The original error names the temporary file, which would confuse the caller's message.
        .map_err(|error| match error.kind() {
            kind @ io::ErrorKind::NotFound => io::Error::new(kind, "its directory does not exist"),
            kind => kind.into(),
        })
}

fn write_temporary_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}
