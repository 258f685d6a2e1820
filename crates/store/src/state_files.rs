//! Named values and logs, for state other than guarantees and shards.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | State file | a log whose last intact frame is the value |
//! | `expired-end` value | the anchor slot before which sections last expired 4 |
//! | `section-salts` item | number 4 and salt 8 of an indexed section whose salt is not the directory's |

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, LOGS, STATE, join_name};
use crate::frame::{self, Salt};
use crate::log::Logs;
use crate::tail_copy::TAIL_COPIES_LEN;
use crate::{CheckpointLog, Error, EventFileLimits, EventFiles, Log, UnreadableBlocks};

/// [`StateFiles::append_state`] replaces a file that has this many values.
const MAX_APPENDED_VALUE_COUNT: usize = 1_024;
/// An overwritten value has a spare copy in the unused end of the tail copies.
const MAX_SPARE_COPY_LEN: usize = DIRECT_ALIGNMENT / 2;
const SPARE_COPY_OFFSET: u64 = (TAIL_COPIES_LEN - MAX_SPARE_COPY_LEN) as u64;

/// Returns the offset at which the frame of `value` ends with the last block of `file_len` bytes.
fn get_overwrite_offset(file_len: u64, value: &[u8]) -> u64 {
    let end = file_len.next_multiple_of(DIRECT_ALIGNMENT as u64);
    end.saturating_sub((frame::HEADER_LEN + value.len()) as u64)
}

/// The `state` and `logs` subdirectories of a data directory.
pub struct StateFiles {
    directory: Directory,
    salt: Salt,
    /// The files that values are appended to, with their value counts. Held during every write.
    appended_files: Mutex<BTreeMap<String, (Log, usize)>>,
    logs: Logs,
}

impl StateFiles {
    /// Returns an observer of the lock that every part of the store shares.
    pub fn watch_lock(&self) -> crate::LockWatcher {
        self.directory.watch_lock()
    }

    pub(crate) fn new(directory: Directory, salt: Salt) -> Self {
        let logs = Logs::new(directory.clone(), salt);
        Self { directory, salt, appended_files: Mutex::default(), logs }
    }

    /// Returns the value last written under `name`. A file without an intact value gives
    /// [`Error::DamagedFile`], or [`Error::Io`] if a read error may hide one.
    pub fn read_state(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let (directory, name) = (&self.directory, join_name(STATE, name)?);
        let Some(data) = directory.read_file(&name)? else { return Ok(None) };
        let mut value = self.decode_value(&data);
        if value.is_none() {
            value = self.decode_value(&directory.open(&name)?.read(0, data.len())?);
        }
        value.map(Some).ok_or_else(|| Error::DamagedFile { path: directory.get_path(&name) })
    }

    /// No append follows an overwrite, so either copy of that is newer than all appended values.
    fn decode_value(&self, data: &Bytes) -> Option<Bytes> {
        let last = Log::decode_items(self.salt, data).pop();
        let is_overwritten = last.as_ref().is_some_and(|value| {
            let offset = get_overwrite_offset(data.len() as u64, value);
            data.ends_with(&self.encode_value(offset, value))
        });
        let spare = data.slice(data.len().min(SPARE_COPY_OFFSET as usize)..);
        self.salt.decode_frame(&spare, SPARE_COPY_OFFSET).filter(|_| !is_overwritten).or(last)
    }

    fn encode_value(&self, offset: u64, value: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        self.salt.encode_frame(&mut data, offset, |body| body.extend_from_slice(value));
        data
    }

    /// Returns whether `name` starts with a value and not with tail copies. A file of
    /// [`Self::append_state`] does so only if release 0.2.0 created it.
    pub fn starts_with_value(&self, name: &str) -> Result<bool, Error> {
        let data = self.directory.read_file(&join_name(STATE, name)?)?;
        Ok(data.is_some_and(|data| self.salt.decode_frame(&data, 0).is_some()))
    }

    /// Atomically and durably replaces the value under `name`, at the cost of two syncs.
    pub fn write_state(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        let mut appended_files = self.appended_files.lock();
        appended_files.remove(name);
        Log::write_items(&self.directory, self.salt, &join_name(STATE, name)?, &[value])
    }

    /// As [`Self::write_state`], for a small value that changes often. It usually costs one sync, and
    /// neither creates nor frees a file. Damage may make [`Self::read_state`] return an earlier value.
    /// It succeeds on a full disk that overwrites in place, if `name` has a value.
    pub fn append_state(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        let mut appended_files = self.appended_files.lock();
        let entry = match appended_files.remove(name) {
            Some((log, value_count)) if value_count < MAX_APPENDED_VALUE_COUNT => {
                log.append(&[value]).map(|()| (log, value_count + 1))
            }
            _ => self.replace_state(name, value).map(|log| (log, 1)),
        };
        match entry {
            Ok(entry) => _ = appended_files.insert(name.to_owned(), entry),
            // The next call replaces the file, so no append lands before the overwritten end.
            Err(error) => self.overwrite_state(name, value).map_err(|_| error)?,
        }
        Ok(())
    }

    /// Writes `value` at the end of the last block of the existing file, which needs no free block.
    /// A power loss can destroy that block, so a spare copy is synced first.
    fn overwrite_state(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        let file = self.directory.open(&join_name(STATE, name)?)?;
        let (len, spare) = (file.get_len()?, self.encode_value(SPARE_COPY_OFFSET, value));
        if len > TAIL_COPIES_LEN as u64
            && spare.len() <= MAX_SPARE_COPY_LEN
            && !self.starts_with_value(name)?
        {
            file.write(&spare, SPARE_COPY_OFFSET)?;
            file.sync()?;
        }
        let offset = get_overwrite_offset(len, value);
        file.write(&self.encode_value(offset, value), offset)?;
        file.sync()?;
        // A failed replacement may have left the file's name unsynced.
        self.directory.sync(STATE)
    }

    fn replace_state(&self, name: &str, value: &[u8]) -> Result<Log, Error> {
        Log::create(&self.directory, self.salt, &join_name(STATE, name)?, &[value])
    }

    /// Opens or creates the log `name`, and returns it with its intact items, all durable.
    /// Only one [`Log`] per name may be alive.
    pub fn open_log(&self, name: &str) -> Result<(Log, Vec<Bytes>), Error> {
        self.logs.open(name, false)
    }

    /// Opens or creates the checkpointed log `name`, and returns it with its last checkpoint and the
    /// items after it. They are durable, unless the disk refuses to sync, in which case appends fail.
    /// Damage shortens the result for good. A device that reads nothing is an error.
    /// Only one [`CheckpointLog`] per name may be alive.
    pub fn open_checkpoint_log(
        &self,
        name: &str,
        unreadable_blocks: UnreadableBlocks,
    ) -> Result<(CheckpointLog, Vec<Bytes>), Error> {
        CheckpointLog::open(self.directory.clone(), self.salt, name, unreadable_blocks)
    }

    /// Opens the files of the ledger's events. Only one [`EventFiles`] may be alive.
    pub fn open_event_files(&self, limits: EventFileLimits) -> Result<EventFiles, Error> {
        EventFiles::open(self.directory.clone(), self.salt, limits)
    }

    /// Sets `len` bytes of the disk aside for the next [`Self::open_reserved_log`], unless they are.
    pub fn reserve_log_space(&self, len: usize) -> Result<(), Error> {
        self.logs.reserve_space(len)
    }

    /// As [`Self::open_log`], but an empty log takes the reserved space if there is any. Appends within
    /// that space succeed on a full disk, unless its file system copies on write.
    pub fn open_reserved_log(&self, name: &str) -> Result<(Log, Vec<Bytes>), Error> {
        self.logs.open(name, true)
    }

    /// As [`Self::remove_log`], but the log's space becomes the reserved space if it is larger.
    pub fn recycle_log(&self, name: &str) -> Result<(), Error> {
        self.logs.recycle(name)
    }

    /// Returns the intact items of the log `name`, which may be open. They are not necessarily durable.
    pub fn read_log(&self, name: &str) -> Result<Vec<Bytes>, Error> {
        self.logs.read(name)
    }

    /// Atomically and durably replaces the items of the log `name`, which must not be open.
    pub fn replace_log(&self, name: &str, items: &[Bytes]) -> Result<(), Error> {
        Log::create(&self.directory, self.salt, &join_name(LOGS, name)?, items).map(drop)
    }

    /// Removes the log `name` if it exists.
    pub fn remove_log(&self, name: &str) -> Result<(), Error> {
        self.logs.remove(name)
    }

    /// Returns the sorted names of the logs.
    pub fn list_logs(&self) -> Result<Vec<String>, Error> {
        self.logs.list()
    }
}
