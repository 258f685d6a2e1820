//! The authority's copy of the schedule, which may end with a record that is not final yet.
//!
//! The ledger decides which records are final, so a file that is lost, old or contradicted is rebuilt
//! from the validators.

use std::{
    fs::{self, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_ledger::CertifiedBlock;
use coreguard_protocol::{Network, Schedule, ScheduleError, codec};
use coreguard_runtime::{Pool, run_blocking};

use super::AuthorityError;
use crate::{file_lock::LockedFile, files};

/// A records file that this process has locked.
pub(super) struct RecordsFile {
    path: PathBuf,
    /// Its contents.
    pub schedule: Arc<Schedule>,
    _lock: LockedFile,
}

impl RecordsFile {
    /// Locks and reads the file at `path`, which need not exist.
    pub fn open(network: &Network, path: &Path) -> Result<Self, AuthorityError> {
        let to_file_error = |source| AuthorityError::File { path: path.into(), source };
        // The file is replaced on each write, so it cannot carry the lock itself.
        let resolved_path = files::resolve_target(path).map_err(to_file_error)?;
        let lock =
            LockedFile::open(&resolved_path.with_added_extension("lock")).map_err(|error| {
                match error {
                    TryLockError::WouldBlock => AuthorityError::Locked(path.into()),
                    TryLockError::Error(source) => to_file_error(source),
                }
            })?;
        Ok(Self { path: resolved_path, schedule: read_records(network, path)?.into(), _lock: lock })
    }

    /// Replaces the contents by `schedule`.
    pub async fn save_records(&mut self, schedule: Schedule) -> Result<(), AuthorityError> {
        let path = self.path.clone();
        self.schedule = run_blocking(Pool::Short, move || {
            files::replace_file(&path, &schedule.encode_records_file())
                .map(|()| Arc::new(schedule))
                .map_err(|source| AuthorityError::File { path, source })
        })
        .await?;
        Ok(())
    }

    /// Returns the path of the blocks that the last recovery of the ledger has signed.
    pub fn get_blocks_path(&self) -> PathBuf {
        self.path.with_added_extension("blocks")
    }

    /// Returns the blocks of the last [`Self::save_blocks`].
    pub fn read_blocks(&self) -> Result<Vec<Arc<CertifiedBlock>>, AuthorityError> {
        let path = self.get_blocks_path();
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result.and_then(|bytes| codec::decode(&bytes).map_err(io::Error::other)),
        }
        .map_err(|source| AuthorityError::File { path, source })
    }

    /// Makes `blocks` durable beside the records.
    pub async fn save_blocks(
        &self,
        blocks: &Vec<Arc<CertifiedBlock>>,
    ) -> Result<(), AuthorityError> {
        let (path, bytes) = (self.get_blocks_path(), codec::encode(blocks));
        run_blocking(Pool::Short, move || {
            files::replace_file(&path, &bytes)
                .map_err(|source| AuthorityError::File { path, source })
        })
        .await
    }

    /// Replaces the contents by the `final_records`, if those contradict them.
    pub async fn drop_contradicted(
        &mut self,
        final_records: &Schedule,
    ) -> Result<(), AuthorityError> {
        if let Some(first_epoch) = self.schedule.find_difference(final_records) {
            tracing::warn!(
                first_epoch,
                "the ledger has made another record final than the saved one"
            );
            self.save_records(final_records.clone()).await?;
        }
        Ok(())
    }

    /// Returns whether the file has records after all of `final_records`.
    pub fn has_pending_records(&self, final_records: &Schedule) -> bool {
        self.schedule.end_epoch() > final_records.end_epoch()
    }
}

/// Returns the records of the file at `path`, or only the first record if there is no such file.
pub(super) fn read_records(network: &Network, path: &Path) -> Result<Schedule, AuthorityError> {
    let schedule = Schedule::new(network.clone());
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(schedule),
        result => result.map_err(|source| AuthorityError::File { path: path.into(), source })?,
    };
    schedule.load_records_file(&contents).map_err(|error| match error {
        ScheduleError::Decode(source) => {
            AuthorityError::DamagedRecords { path: path.into(), source }
        }
        source => AuthorityError::ForeignRecords { path: path.into(), source },
    })?;
    Ok(schedule)
}
