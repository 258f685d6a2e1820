//! Named values and logs, for state other than guarantees and shards.

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;

use crate::directory::{Directory, STATE, join_name};
use crate::error::check_max_len;
use crate::frame::{self, Salt};
use crate::log::Logs;
use crate::{Error, Log};

/// The `state` and `logs` subdirectories of a data directory.
pub struct StateFiles {
    directory: Directory,
    salt: Salt,
    state_lock: Mutex<()>,
    logs: Logs,
}

impl StateFiles {
    /// Returns an observer of the lock that every part of the store shares.
    pub fn watch_lock(&self) -> crate::LockWatcher {
        self.directory.watch_lock()
    }

    pub(crate) fn new(directory: Directory, salt: Salt) -> Self {
        let logs = Logs::new(directory.clone(), salt);
        Self { directory, salt, state_lock: Mutex::default(), logs }
    }

    /// Returns the value last written under `name`, or [`Error::DamagedFile`].
    pub fn read_state(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let (directory, name) = (&self.directory, join_name(STATE, name)?);
        let Some(data) = directory.read_file(&name)? else { return Ok(None) };
        let value = self.salt.decode_frame(&data, 0);
        value.map(Some).ok_or_else(|| Error::DamagedFile { path: directory.get_path(&name) })
    }

    /// Atomically and durably replaces the value under `name`, at the cost of two syncs.
    pub fn write_state(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        check_max_len("a state value", value.len(), frame::MAX_BODY_LEN)?;
        let mut data = Vec::new();
        self.salt.encode_frame(&mut data, 0, |body| body.put_slice(value));
        let _state_lock = self.state_lock.lock();
        self.directory.replace_file(&join_name(STATE, name)?, &data).map(drop)
    }

    /// Opens or creates the log `name`, and returns it with its intact items, all durable.
    /// Only one [`Log`] per name may be alive.
    pub fn open_log(&self, name: &str) -> Result<(Log, Vec<Bytes>), Error> {
        self.logs.open(name)
    }

    /// Returns the intact items of the log `name`, which may be open. They are not necessarily durable.
    pub fn read_log(&self, name: &str) -> Result<Vec<Bytes>, Error> {
        self.logs.read(name)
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
