//! The file of `follow --cursor`: one cursor per line, of which the last intact one counts.
//!
//! Appending costs one system call per package, where an atomic replacement would cost two fsyncs.

use std::{
    fs::{File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Result, bail};
use coreguard_client::{Error, files};
use coreguard_runtime::read_limited;

/// A longer file is replaced by its last line.
const COMPACTION_LEN: usize = 1 << 20;
const MAX_FILE_LEN: usize = 64 << 20;

/// An open cursor file. No other process can open it.
pub struct CursorFile {
    path: PathBuf,
    /// The file and its length, or `None` if the next cursor replaces the file.
    log: Option<(File, usize)>,
    _lock: File,
}

impl CursorFile {
    /// Returns the file at `path`, and its cursor unless it is absent or empty.
    pub fn open<C: FromStr<Err = Error>>(path: &Path) -> Result<(Self, Option<C>)> {
        // Compaction replaces the file, so it cannot carry the lock itself.
        let path = &files::resolve_target(path)?;
        let lock =
            File::options().create(true).append(true).open(path.with_added_extension("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("it is locked by another process"),
            result => result?,
        }
        let contents = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            file => read_limited(file?, 0, MAX_FILE_LEN)?,
        };
        let text = String::from_utf8_lossy(&contents).replace('\u{feff}', "");
        let cursor = match text.lines().rev().find_map(|line| line.parse().ok()) {
            None if !contents.is_empty() => Some(text.parse()?),
            cursor => cursor,
        };
        Ok((Self { path: path.into(), log: None, _lock: lock }, cursor))
    }

    /// Saves `cursor`. After a power loss, the file may hold an earlier one.
    pub fn save(&mut self, cursor: &str) -> io::Result<()> {
        let line = format!("{cursor}\n");
        match &mut self.log {
            Some((file, len)) if *len < COMPACTION_LEN => {
                *len += line.len();
                file.write_all(line.as_bytes())
            }
            log => {
                files::replace_file(&self.path, line.as_bytes())?;
                *log = Some((File::options().append(true).open(&self.path)?, line.len()));
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Cursor(u32);

    impl FromStr for Cursor {
        type Err = Error;

        fn from_str(text: &str) -> Result<Self, Error> {
            text.parse().map(Self).map_err(|_| Error::InvalidCursor)
        }
    }

    #[test]
    fn file_may_have_a_byte_order_mark_and_crlf() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cursor");
        std::fs::write(&path, "\u{feff}7\r\n").unwrap();
        assert_eq!(CursorFile::open::<Cursor>(&path).unwrap().1.unwrap().0, 7);
    }
}
