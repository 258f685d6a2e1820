//! The network's authority, which keeps the schedule signed ahead.
//!
//! It must never sign two different records for one epoch. Three rules each prevent that:
//! a record is on disk before it leaves the process; a quorum of validators is asked for its newest
//! records before each signature; and planning is deterministic.

mod desired_state;
mod exchange;
mod plan;

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{
    Public, Record, RecordList, RosterError, ScheduleError, SigningKey,
    codec::{self, DecodeError},
    hex::to_hex,
};
use coreguard_runtime::{Pool, run_blocking};
pub use desired_state::{DesiredState, DesiredStateError, ProgramId, Rollup};
pub use exchange::Exchange;
pub use plan::{Planner, Target};
use tokio::time::sleep;

use crate::{Client, files};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Why the authority could not extend the schedule.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AuthorityError {
    #[error("cannot access {path}")]
    File { path: PathBuf, source: io::Error },
    #[error("another authority process is using {0}; stop it first")]
    Locked(PathBuf),
    #[error("{path} is damaged; move it away, and the records are fetched from the validators")]
    DamagedRecords { path: PathBuf, source: DecodeError },
    #[error("{path} holds records that are not valid for this network")]
    ForeignRecords { path: PathBuf, source: ScheduleError },
    #[error("{path} is invalid")]
    DesiredState { path: PathBuf, source: DesiredStateError },
    #[error("the target roster is invalid: {0}")]
    Roster(#[from] RosterError),
    #[error("the network's authority is {}, but this key is {}; use the current authority's key", to_hex(.expected), to_hex(.actual))]
    WrongKey { expected: Public, actual: Public },
    #[error(
        "{actual} validators confirmed the schedule, but the quorum is {quorum}; start more validators"
    )]
    BelowQuorum { quorum: usize, actual: usize },
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
    #[error(transparent)]
    Client(#[from] crate::Error),
}

/// Signs schedule records and hands them to the validators.
pub struct Authority {
    client: Client,
    planner: Planner,
    key: SigningKey,
    records_path: PathBuf,
    /// Whether a quorum is known to hold every record.
    is_published: bool,
    _lock: File,
}

impl Authority {
    /// Loads the records that were signed before from `records_path`, if it exists, and locks it.
    pub fn open(
        client: Client,
        planner: Planner,
        records_path: PathBuf,
    ) -> Result<Self, AuthorityError> {
        let path = || records_path.clone();
        let to_file_error = |source| AuthorityError::File { path: path(), source };
        // The records file is replaced on each write, so it cannot carry the lock itself.
        let lock =
            File::create(records_path.with_added_extension("lock")).map_err(to_file_error)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => AuthorityError::Locked(path()),
            TryLockError::Error(source) => to_file_error(source),
        })?;
        let records = match fs::read(&records_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => RecordList::default(),
            result => codec::decode(&result.map_err(to_file_error)?)
                .map_err(|source| AuthorityError::DamagedRecords { path: path(), source })?,
        };
        (client.schedule.extend(records))
            .map_err(|source| AuthorityError::ForeignRecords { path: path(), source })?;
        let key = planner.seed.derive_signing_key();
        Ok(Self { client, planner, key, records_path, is_published: false, _lock: lock })
    }

    /// Reads a desired-state file, and checks that the schedule can move towards it.
    pub fn load_target(&self, path: &Path) -> Result<Target, AuthorityError> {
        let text = fs::read_to_string(path)
            .map_err(|source| AuthorityError::File { path: path.into(), source })?;
        let parse = || {
            let state = DesiredState::from_toml(&text)?;
            let roster = Arc::new(state.to_roster(self.client.parameters())?);
            plan::step_roster(&self.client.schedule.get_last_record().roster, &roster)?;
            Ok(Target { roster, next_authority: state.next_authority })
        };
        parse().map_err(|source| AuthorityError::DesiredState { path: path.into(), source })
    }

    /// Follows the file at `desired_state_path` until the authority is handed to another key.
    ///
    /// An invalid edit is logged and the last valid state is kept, so that a typing error does not
    /// stop the network.
    pub async fn run(&mut self, desired_state_path: &Path) -> Result<(), AuthorityError> {
        let mut target = self.load_target(desired_state_path)?;
        let slot_duration = self.client.parameters().slot_duration();
        let mut logged_errors = Vec::new();
        loop {
            let mut errors = Vec::new();
            match self.load_target(desired_state_path) {
                Ok(new_target) if new_target != target => {
                    let first_epoch = self.client.schedule.end_epoch();
                    tracing::info!(first_epoch, "the desired state changed");
                    target = new_target;
                }
                Ok(_) => {}
                Err(error) => errors.push(format_error(&error)),
            }
            match self.advance(&target).await {
                Ok(()) if self.check_key().is_err() => return Ok(()),
                Ok(()) => {}
                Err(error @ AuthorityError::WrongKey { .. }) => return Err(error),
                Err(error) => errors.push(format_error(&error)),
            }
            for error in errors.iter().filter(|error| !logged_errors.contains(*error)) {
                tracing::warn!("{error}; retrying");
            }
            logged_errors = errors;
            sleep(slot_duration.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    /// Signs the records that are due, and returns once a quorum of validators holds all records.
    /// It sends nothing if both already hold.
    pub async fn advance(&mut self, target: &Target) -> Result<(), AuthorityError> {
        target.roster.validate(self.client.parameters())?;
        if self.is_published && self.plan_record(target)?.is_none() {
            return Ok(());
        }
        self.is_published = false;
        let mut exchange = self.client.exchange_records().await?;
        self.check_quorum(exchange.answer_count)?;
        if target.next_authority != Some(self.client.schedule.get_authority()) {
            self.check_key()?;
        }
        let old_end_epoch = self.client.schedule.end_epoch();
        while self.check_key().is_ok()
            && let Some(record) = self.plan_record(target)?
        {
            self.append_record(record).await?;
        }
        if self.client.schedule.end_epoch() > old_end_epoch {
            exchange = self.client.exchange_records().await?;
        }
        self.check_quorum(exchange.holder_count)?;
        self.is_published = true;
        Ok(())
    }

    fn plan_record(&self, target: &Target) -> Result<Option<Record>, RosterError> {
        let current_epoch =
            self.client.parameters().get_epoch_index(self.client.get_current_slot());
        self.planner.plan_record(&self.client.schedule, current_epoch, target)
    }

    /// Only records in the client's schedule are ever sent, so the file is written first.
    async fn append_record(&self, record: Record) -> Result<(), AuthorityError> {
        let (epochs, path) = (record.epochs(), self.records_path.clone());
        let signed = record.sign(&self.client.network().id(), &self.key);
        let mut records = self.client.schedule.get_records(0, usize::MAX);
        records.0.push(signed.clone());
        run_blocking(Pool::Short, move || {
            files::replace_file(&path, &codec::encode(&records))
                .map_err(|source| AuthorityError::File { path, source })
        })
        .await?;
        self.client.schedule.extend(RecordList(vec![signed]))?;
        tracing::info!(
            first_epoch = epochs.start,
            end_epoch = epochs.end,
            "signed a schedule record"
        );
        Ok(())
    }

    fn check_key(&self) -> Result<(), AuthorityError> {
        let (expected, actual) = (self.client.schedule.get_authority(), self.key.public());
        if expected == actual { Ok(()) } else { Err(AuthorityError::WrongKey { expected, actual }) }
    }

    fn check_quorum(&self, actual: usize) -> Result<(), AuthorityError> {
        let quorum = self.client.parameters().quorum();
        if actual >= quorum { Ok(()) } else { Err(AuthorityError::BelowQuorum { quorum, actual }) }
    }
}

fn format_error(error: &AuthorityError) -> String {
    match std::error::Error::source(error) {
        Some(source) => format!("{error}: {source}"),
        None => error.to_string(),
    }
}
