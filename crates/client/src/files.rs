//! Files that are durable once written, and never seen half-written. Every function blocks.

use std::{
    fs::File,
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use coreguard_protocol::{Network, Seed};
use coreguard_runtime::read_limited_text;
use tempfile::NamedTempFile;

pub use crate::file_lock::take_inherited_descriptors;
use crate::temporary_file::TemporaryFile;

/// The mode of a file that anyone may read, before the umask.
pub const PUBLIC_MODE: u32 = 0o666;
/// The mode of a key file.
pub const SECRET_MODE: u32 = 0o600;
const SNIFFED_LEN: u64 = 4_096;

/// Checks that [`AtomicFile`] could write `path`, and leaves nothing behind.
pub fn check_writable(path: &Path) -> io::Result<()> {
    AtomicFile::create(path).map(drop)
}

/// Writes `contents` to `path`, atomically replacing any regular file there.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = resolve_target(path)?;
    write_temporary_file(&path, contents, PUBLIC_MODE)?.persist(&path)?;
    File::open(get_directory(&path))?.sync_all()
}

/// The replacement of a file that is too large for [`replace_file`]. Dropping it removes what was written.
#[derive(Debug)]
pub struct AtomicFile {
    path: PathBuf,
    temporary_file: TemporaryFile,
}

impl AtomicFile {
    /// Creates an empty temporary file beside `path`. It fails with [`ErrorKind::AlreadyExists`] if
    /// `path` is a key file or a network file.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = resolve_target(path)?;
        let temporary_file = create_temporary_file(&path, PUBLIC_MODE)?;
        check_unprotected(&path).map(|()| Self { temporary_file, path })
    }

    /// Returns a handle that appends to the temporary file.
    pub fn open_writer(&self) -> io::Result<File> {
        self.temporary_file.file.try_clone()
    }

    /// Atomically replaces any regular file at the path.
    pub fn commit(self) -> io::Result<()> {
        self.temporary_file.finish()?.persist(&self.path)?;
        File::open(get_directory(&self.path))?.sync_all()
    }
}

/// Writes `contents` to a new file of `mode`, and fails if `path` exists.
pub fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    write_temporary_file(&path, contents, mode)?.persist_noclobber(&path)?;
    File::open(get_directory(&path))?.sync_all()
}

/// Returns whether writing either of two paths, which need not exist, would replace the other.
pub fn is_same_target(first: &Path, second: &Path) -> io::Result<bool> {
    let (first, second) = (resolve_target(first)?, resolve_target(second)?);
    Ok(first.file_name() == second.file_name()
        && get_directory(&first).canonicalize()? == get_directory(&second).canonicalize()?)
}

/// Follows symbolic links, also to a file that does not exist yet, and refuses to replace or remove
/// a directory or a device.
pub fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match path.metadata() {
        Ok(metadata) if metadata.is_file() => path.canonicalize(),
        // A cycle of links is another error, so the recursion ends.
        Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => {
            resolve_target(&get_directory(&path).join(path.read_link()?))
        }
        Err(error) if !path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
            if error.kind() == ErrorKind::NotFound { Ok(path) } else { Err(error) }
        }
        _ => Err(io::Error::new(ErrorKind::InvalidInput, "the path is not a regular file")),
    }
}

fn check_unprotected(path: &Path) -> io::Result<()> {
    let kind = identify_protected_file(path).map_err(|error| {
        io::Error::new(error.kind(), format!("it is unreadable, so it may be a key file: {error}"))
    })?;
    kind.map_or(Ok(()), |kind| {
        let message = format!("it is a {kind}, which is never overwritten; choose another path");
        Err(io::Error::new(ErrorKind::AlreadyExists, message))
    })
}

fn identify_protected_file(path: &Path) -> io::Result<Option<&'static str>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // Both kinds are text, so the start of an earlier output usually spares reading its megabytes.
    let mut start = Vec::new();
    (&mut file).take(SNIFFED_LEN).read_to_end(&mut start)?;
    if str::from_utf8(&start).is_err_and(|error| error.error_len().is_some()) {
        return Ok(None);
    }
    match read_limited_text(start.chain(file)) {
        Ok(text) if text.parse::<Seed>().is_ok() => Ok(Some("key file")),
        Ok(text) => Ok(Network::from_json(&text).is_ok().then_some("network file")),
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::FileTooLarge) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

/// The file permits nothing that an existing file at `path` denies.
fn create_temporary_file(path: &Path, mode: u32) -> io::Result<TemporaryFile> {
    let mode = path.metadata().map_or(mode, |existing| mode & existing.permissions().mode());
    // The original error names the temporary file, which would confuse the caller's message.
    TemporaryFile::create(get_directory(path), mode).map_err(|error| match error.kind() {
        kind @ ErrorKind::NotFound => io::Error::new(kind, "its directory does not exist"),
        kind => kind.into(),
    })
}

pub(crate) fn write_temporary_file(
    path: &Path,
    contents: &[u8],
    mode: u32,
) -> io::Result<NamedTempFile> {
    let mut temporary_file = create_temporary_file(path, mode)?;
    let direct_len = write_direct(&temporary_file.file, contents)?;
    temporary_file.file.write_all(&contents[direct_len..])?;
    temporary_file.finish()
}

/// Writes a prefix of `contents` with direct I/O, and returns its length. The file is synced anyway,
/// and allocating page cache for it can take longer than the disk does.
#[cfg(target_os = "linux")]
fn write_direct(mut file: &File, contents: &[u8]) -> io::Result<usize> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
    const MIN_DIRECT_LEN: usize = 1 << 20;
    const DIRECT_ALIGNMENT: usize = 4096;

    if contents.len() < MIN_DIRECT_LEN {
        return Ok(0);
    }
    let flags = fcntl_getfl(file)?;
    if fcntl_setfl(file, flags | OFlags::DIRECT).is_err() {
        return Ok(0);
    }
    let aligned_len = contents.len() - contents.len() % DIRECT_ALIGNMENT;
    // It fails if the address is not aligned. The buffered write then repeats any real error.
    let written_len = file.write(&contents[..aligned_len]).unwrap_or(0);
    fcntl_setfl(file, flags)?;
    Ok(written_len)
}

#[cfg(not(target_os = "linux"))]
fn write_direct(_file: &File, _contents: &[u8]) -> io::Result<usize> {
    Ok(0)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn link_to_an_absent_file_is_followed_and_kept() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let [first, second, cycle] =
            ["first", "second", "cycle"].map(|name| directory.path().join(name));
        symlink("second", &first)?;
        symlink("target", &second)?;
        replace_file(&first, b"contents")?;
        assert!(first.is_symlink() && second.is_symlink());
        assert_eq!(std::fs::read(directory.path().join("target"))?, b"contents");
        symlink("cycle", &cycle)?;
        assert!(replace_file(&cycle, b"contents").is_err());
        Ok(())
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn killed_writer_leaves_no_file() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output");
        let output = AtomicFile::create(&path)?;
        output.open_writer()?.write_all(b"contents")?;
        assert_eq!(directory.path().read_dir()?.count(), 0);
        output.commit()?;
        assert_eq!(directory.path().read_dir()?.count(), 1);
        assert_eq!(std::fs::read(&path)?, b"contents");
        Ok(())
    }

    #[test]
    fn replacement_of_a_private_file_stays_private() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output");
        create_file(&path, b"first", SECRET_MODE)?;
        replace_file(&path, b"second")?;
        AtomicFile::create(&path)?.commit()?;
        assert_eq!(path.metadata()?.permissions().mode() & 0o777, SECRET_MODE);
        Ok(())
    }

    #[test]
    fn large_file_is_complete_at_any_alignment_of_its_address_and_length() -> io::Result<()> {
        let (directory, min_len) = (tempfile::tempdir()?, 1 << 20);
        let path = directory.path().join("output");
        let buffer = Vec::from_iter((0..=250).cycle().take(2 * min_len));
        let aligned = &buffer[buffer.as_ptr().align_offset(4096)..];
        for (offset, len) in [(0, min_len + 4097), (0, min_len), (1, min_len + 1), (1, min_len)] {
            let contents = &aligned[offset..][..len];
            replace_file(&path, contents)?;
            assert!(std::fs::read(&path)? == contents, "offset {offset}, length {len}");
        }
        Ok(())
    }
}
