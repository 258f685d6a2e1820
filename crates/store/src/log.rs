//! Small durable append-only logs: files of frames that are read whole.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Log | two tail copies 8,192 each, frames (position: file offset), zeros. A file that gets no appends, or is from release 0.2.0 or earlier, has no copies. |

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;

use crate::Error;
use crate::aligned::DIRECT_ALIGNMENT;
use crate::append_file::{AppendFile, make_durable};
use crate::directory::{Directory, LOGS, NamedFile, allow_absent, join_name};
use crate::error::{WithPath, check_max_len};
use crate::frame::{self, Salt};
use crate::tail_copy::{TAIL_COPIES_LEN, TailCopy, restore_tail};

/// Holds the disk space of a future log. Its content has no meaning, and `join_name` rejects '~'.
const RESERVE_FILE: &str = "logs/~reserve";

/// An open log. Clones append to the same file.
#[derive(Clone)]
pub struct Log {
    file: Arc<Mutex<AppendFile>>,
    salt: Salt,
}

/// Checks the length of each of `items`, and returns that of their encoding.
fn measure_items(items: &[impl AsRef<[u8]>]) -> Result<usize, Error> {
    items.iter().map(|item| item.as_ref().len()).try_fold(0, |total, len| {
        check_max_len("a log item", len, frame::MAX_BODY_LEN)?;
        Ok(total + frame::HEADER_LEN + len)
    })
}

/// Appends `items` to the buffer `data`, which will be written at `offset`.
fn encode_items(salt: Salt, items: &[impl AsRef<[u8]>], data: &mut Vec<u8>, offset: u64) {
    for item in items {
        let position = offset + data.len() as u64;
        salt.encode_frame(data, position, |body| body.put_slice(item.as_ref()));
    }
}

/// Returns the intact frames of `data`, by the offset of their end.
fn decode_frames(salt: Salt, data: &Bytes) -> BTreeMap<usize, Bytes> {
    let (mut items, mut offset) = (BTreeMap::new(), 0);
    while let Some(skipped_len) = salt.find_marker(&data[offset..]) {
        offset += skipped_len;
        let item = salt.decode_frame(&data.slice(offset..), offset as u64);
        offset += item.as_ref().map_or(1, |item| frame::HEADER_LEN + item.len());
        items.extend(item.map(|item| (offset, item)));
    }
    items
}

impl Log {
    /// Appends `items` durably with one `fdatasync`. After an error the call may be retried.
    pub fn append(&self, items: &[impl AsRef<[u8]>]) -> Result<(), Error> {
        if items.is_empty() {
            return Ok(());
        }
        let encode = |data: &mut Vec<u8>, offset| encode_items(self.salt, items, data, offset);
        self.file.lock().append(measure_items(items)?, encode)
    }

    /// Returns whether the log has no items.
    pub fn is_empty(&self) -> bool {
        self.file.lock().get_len() == TAIL_COPIES_LEN as u64
    }

    /// Returns the intact items of the file `name`. They are not necessarily durable.
    pub(crate) fn read(directory: &Directory, salt: Salt, name: &str) -> Result<Vec<Bytes>, Error> {
        Ok(Self::decode_items(salt, &directory.read_file(name)?.unwrap_or_default()))
    }

    /// As [`Self::read`], and also returns whether a read error may have hidden items.
    pub(crate) fn load(
        directory: &Directory,
        salt: Salt,
        name: &str,
    ) -> Result<(Vec<Bytes>, bool), Error> {
        let Some(file) = allow_absent(directory.open(name))? else {
            return Ok((Vec::new(), false));
        };
        match file.read(0, file.get_len()? as usize) {
            Ok(data) => Ok((Self::decode_items(salt, &data), false)),
            Err(_) => Ok((Self::read(directory, salt, name)?, true)),
        }
    }

    /// Continues the file `name` after its end. A rewrite would destroy the items that a read error
    /// hides, which may be readable at the next start.
    pub(crate) fn resume(directory: &Directory, salt: Salt, name: &str) -> Result<Self, Error> {
        let file = directory.open(name)?;
        let len = file.get_len()?;
        let mut file = AppendFile::new_aligned(file, len);
        file.trim()?;
        Ok(Self { file: Arc::new(Mutex::new(file)), salt })
    }

    /// Returns the intact items of a file's `data`.
    pub(crate) fn decode_items(salt: Salt, data: &Bytes) -> Vec<Bytes> {
        let restored = restore_tail(salt, data).unwrap_or_default();
        let mut items = decode_frames(salt, &restored);
        items.append(&mut decode_frames(salt, data));
        items.into_values().collect()
    }

    /// As [`Self::create`], for a file that gets no appends, and so needs no tail copies.
    pub(crate) fn write_items(
        directory: &Directory,
        salt: Salt,
        name: &str,
        items: &[impl AsRef<[u8]>],
    ) -> Result<(), Error> {
        let mut data = Vec::with_capacity(measure_items(items)?);
        encode_items(salt, items, &mut data, 0);
        directory.replace_file(name, &data).map(drop)
    }

    /// Atomically and durably replaces the file `name` with a log of `items`.
    pub(crate) fn create(
        directory: &Directory,
        salt: Salt,
        name: &str,
        items: &[impl AsRef<[u8]>],
    ) -> Result<Self, Error> {
        Self::create_with(salt, items, 0, |data| directory.replace_file(name, data))
    }

    /// Returns a log of `items` and zeros up to `min_len`, which `write` stores durably.
    fn create_with(
        salt: Salt,
        items: &[impl AsRef<[u8]>],
        min_len: u64,
        write: impl FnOnce(&[u8]) -> Result<NamedFile, Error>,
    ) -> Result<Self, Error> {
        let mut data = vec![0; TAIL_COPIES_LEN];
        data.reserve(measure_items(items)?);
        encode_items(salt, items, &mut data, 0);
        let tail_copy = TailCopy::initialize_log(salt, &mut data);
        let len = data.len() as u64;
        data.resize(len.max(min_len) as usize, 0);
        let file = AppendFile::new_packed(write(&data)?, len, data.len() as u64, tail_copy);
        Ok(Self { file: Arc::new(Mutex::new(file)), salt })
    }
}

/// The named logs of a data directory.
pub struct Logs {
    directory: Directory,
    salt: Salt,
    open_files: Mutex<BTreeMap<String, Weak<Mutex<AppendFile>>>>,
}

impl Logs {
    pub fn new(directory: Directory, salt: Salt) -> Self {
        Self { directory, salt, open_files: Mutex::default() }
    }

    /// With `is_reserved`, a log without space takes that of `RESERVE_FILE`, and another keeps its own.
    pub fn open(&self, name: &str, is_reserved: bool) -> Result<(Log, Vec<Bytes>), Error> {
        let file_name = join_name(LOGS, name)?;
        let mut open_files = self.open_files.lock();
        open_files.retain(|_, file| file.strong_count() > 0);
        if open_files.contains_key(name) {
            return Err(Error::LogInUse { name: name.to_owned() });
        }
        // Rewriting drops a torn tail, and makes durable what only the page cache held.
        let (items, is_partly_read) = Log::load(&self.directory, self.salt, &file_name)?;
        let log = match is_reserved {
            _ if is_partly_read => Log::resume(&self.directory, self.salt, &file_name)?,
            true => self.create_reserved(&file_name, &items)?,
            false => Log::create(&self.directory, self.salt, &file_name, &items)?,
        };
        open_files.insert(name.to_owned(), Arc::downgrade(&log.file));
        Ok((log, items))
    }

    fn create_reserved(&self, file_name: &str, items: &[Bytes]) -> Result<Log, Error> {
        let (directory, len) = (&self.directory, self.get_file_len(file_name)?.unwrap_or(0));
        let (0, Some(reserved_len)) = (len, self.get_file_len(RESERVE_FILE)?) else {
            let replace = |data: &[u8]| {
                (directory.replace_file(file_name, data))
                    .or_else(|error| self.rewrite_in_place(file_name, data)?.ok_or(error))
            };
            return Log::create_with(self.salt, items, len, replace);
        };
        Log::create_with(self.salt, items, reserved_len, |data| {
            // The reserve may have the items of a removed log, so it is cleared before it is renamed.
            // A crash must not give the file its former name back after that.
            directory.sync(LOGS)?;
            let reserve = directory.open(RESERVE_FILE)?;
            reserve.write(data, 0)?;
            reserve.sync()?;
            self.rename_file(RESERVE_FILE, file_name)?;
            directory.open(file_name)
        })
    }

    /// Makes `data` durable without a free block, if the file's items already read as those of
    /// `data`. The items and the tail copies are written in turn, so a power loss spares one of them.
    fn rewrite_in_place(&self, file_name: &str, data: &[u8]) -> Result<Option<NamedFile>, Error> {
        let Some(file) = allow_absent(self.directory.open(file_name))? else { return Ok(None) };
        let (tail_copies, items) = data.split_at(TAIL_COPIES_LEN);
        let stored = file.read(TAIL_COPIES_LEN as u64, file.get_len()? as usize)?;
        if stored != items || file.get_len()? != data.len() as u64 {
            return Ok(None);
        }
        let offsets = (TAIL_COPIES_LEN as u64..).step_by(DIRECT_ALIGNMENT);
        let blocks = stored.chunks(DIRECT_ALIGNMENT).map(|block| stored.slice_ref(block));
        make_durable(&file, &Vec::from_iter(offsets.zip(blocks)))?;
        file.write(tail_copies, 0)?;
        file.sync()?;
        self.directory.sync(LOGS)?;
        Ok(Some(file))
    }

    pub fn reserve_space(&self, len: usize) -> Result<(), Error> {
        let (_open_files, len) = (self.open_files.lock(), TAIL_COPIES_LEN + len);
        if self.get_file_len(RESERVE_FILE)?.unwrap_or(0) < len as u64 {
            self.directory.replace_file(RESERVE_FILE, &vec![0; len])?;
        }
        Ok(())
    }

    pub fn recycle(&self, name: &str) -> Result<(), Error> {
        let (file_name, open_files) = (join_name(LOGS, name)?, self.open_files.lock());
        // A live `Log` would append to the file's next use.
        let is_open = open_files.get(name).is_some_and(|file| file.strong_count() > 0);
        if !is_open && self.get_file_len(&file_name)? > self.get_file_len(RESERVE_FILE)? {
            return self.rename_file(&file_name, RESERVE_FILE);
        }
        drop(open_files);
        self.remove(name)
    }

    fn get_file_len(&self, file_name: &str) -> Result<Option<u64>, Error> {
        allow_absent(self.directory.open(file_name))?.map(|file| file.get_len()).transpose()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<(), Error> {
        let [old_path, new_path] = [old_name, new_name].map(|name| self.directory.get_path(name));
        self.directory.file_system.rename(&old_path, &new_path).with_path(&old_path)?;
        self.directory.sync(LOGS)
    }

    pub fn read(&self, name: &str) -> Result<Vec<Bytes>, Error> {
        Log::read(&self.directory, self.salt, &join_name(LOGS, name)?)
    }

    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let mut open_files = self.open_files.lock();
        self.directory.remove(&join_name(LOGS, name)?)?;
        open_files.remove(name);
        self.directory.sync(LOGS)
    }

    pub fn list(&self) -> Result<Vec<String>, Error> {
        let mut names = self.directory.list(LOGS)?;
        names.retain(|name| join_name(LOGS, name).is_ok());
        Ok(names)
    }
}
