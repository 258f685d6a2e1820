//! The network's authority, which keeps the schedule signed ahead.
//!
//! It saves each signed record, offers it to the validators, and signs the next once a block of the
//! ledger has made it final. If it has signed two records for one epoch, as after the loss of its file,
//! the first one in a block counts.

mod desired_state;
mod exchange;
mod loader;
mod plan;
mod preview;
mod records_file;
mod recovery;
mod removals;
mod replacements;
mod resolver;
mod target;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{
    EpochIndex, MAX_CLOCK_SKEW, Public, RecordList, Roster, RosterError, Schedule, ScheduleError,
    ScheduleRecord, SigningKey, codec::DecodeError, hex::to_hex,
};
pub use coreguard_recovery::Resolver;
use coreguard_recovery::create_system_resolver;
use coreguard_runtime::{Clock, TokioClock, format_error};
pub use desired_state::{DesiredState, DesiredStateError, ProgramId, Rollup};
pub use exchange::Exchange;
use exchange::{Answer, count_indices, get_median_time};
use loader::{LoadedState, Loader};
pub use plan::Planner;
pub use preview::Change;
use records_file::RecordsFile;
pub use recovery::{RecoveryError, RecoveryOutcome};
pub use removals::{Removals, UNLIMITED};
use replacements::{Holders, list_replaced};
pub use target::{Target, prove_possession};
use tokio::{sync::watch, time::sleep};

use crate::Client;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The clock may be wrong by an epoch, or by this if epochs are shorter. It exceeds the duration of
/// a status request plus the validators' skew.
const MIN_CLOCK_TOLERANCE: Duration = Duration::from_secs(10);

/// Why the authority could not extend the schedule.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AuthorityError {
    #[error("cannot access {}", coreguard_runtime::format_unreadable_path(path))]
    File { path: PathBuf, source: io::Error },
    #[error("another authority process is using {0}; stop it first")]
    Locked(PathBuf),
    #[error("{path} is damaged; move it away, and the records are fetched from the validators")]
    DamagedRecords { path: PathBuf, source: DecodeError },
    #[error("{path} holds records that are not valid for this network")]
    ForeignRecords { path: PathBuf, source: ScheduleError },
    #[error("{path} is invalid")]
    DesiredState { path: PathBuf, source: DesiredStateError },
    #[error("the desired state cannot follow the last record")]
    Target(#[from] DesiredStateError),
    #[error("the target roster is invalid: {0}")]
    Roster(#[from] RosterError),
    #[error("the network's authority is {}, but this key is {}; use the current authority's key", to_hex(.expected), to_hex(.actual))]
    WrongKey { expected: Public, actual: Public },
    #[error(
        "{actual} validators confirmed the schedule, but the quorum is {quorum}; start more \
         validators, correct their addresses in the desired state, or run `coreguard network \
         recover` if their keys are lost"
    )]
    BelowQuorum { quorum: usize, actual: usize },
    #[error("the local clock differs from the validators' by {offset_secs:+} s; correct it")]
    Clock { offset_secs: i64 },
    #[error(
        "next_authority_proof is missing, or is not made by next_authority {}; copy both from \
         `coreguard show-key --key NEW_KEY --next-authority`",
        to_hex(.0)
    )]
    UnprovenKey(Public),
    #[error("next_authority {} is a retired authority key; remove it or use a new key", to_hex(.0))]
    RetiredKey(Public),
    #[error(
        "no block has made the record for epoch {0} final, so the ledger is halted or has not \
         started; further records and all replacements wait for it"
    )]
    NotFinal(EpochIndex),
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
}

/// What a running [`Authority`] reports about itself.
#[derive(Clone, Debug, Default)]
pub struct AuthorityStatus {
    /// The epoch at which the records end that a quorum of validators is known to hold.
    pub published_end_epoch: Option<EpochIndex>,
    /// Why the desired-state file is unusable, so that its last valid version is followed.
    pub desired_state_error: Option<String>,
    /// Why the latest attempt to sign or publish records failed.
    pub publication_error: Option<String>,
    /// How far the network's time is ahead of the local clock.
    pub clock_offset: Duration,
}

/// Signs schedule records and hands them to the validators.
pub struct Authority {
    client: Client,
    planner: Planner,
    key: SigningKey,
    file: RecordsFile,
    resolver: Resolver,
    /// Whether a quorum is known to hold every record.
    is_published: bool,
    ignores_incomplete_successors: bool,
    status: watch::Sender<AuthorityStatus>,
}

impl Authority {
    /// Loads the records that were signed before from `records_path`, if it exists, and locks it.
    pub fn open(
        client: Client,
        planner: Planner,
        records_path: PathBuf,
    ) -> Result<Self, AuthorityError> {
        Ok(Self {
            key: planner.seed.derive_signing_key(),
            file: RecordsFile::open(client.network(), &records_path)?,
            client,
            planner,
            resolver: create_system_resolver(),
            is_published: false,
            ignores_incomplete_successors: false,
            status: watch::Sender::default(),
        })
    }

    /// Stops holding back replacements while other validators are down or lack their shards. Data is
    /// then safe only as long as the replaced validators keep running.
    pub fn ignore_incomplete_successors(&mut self) {
        self.ignores_incomplete_successors = true;
    }

    /// Returns a receiver of the status that [`Self::run`] keeps current.
    pub fn watch_status(&self) -> watch::Receiver<AuthorityStatus> {
        self.status.subscribe()
    }

    /// Replaces the operating system's resolver of DNS names.
    pub fn set_resolver(&mut self, resolver: Resolver) {
        self.resolver = resolver;
    }

    /// Reads a desired-state file, and checks it against the records that are known so far. It asks
    /// no validator, and blocks while it resolves DNS names.
    pub fn load_target(&self, path: &Path) -> Result<Target, AuthorityError> {
        let text = target::read_state_file(path)?;
        let state = target::parse_state(path, &text)?;
        let lookups = state.resolve_blocking();
        let is_file_newer = self.file.has_pending_records(&self.client.schedule);
        let schedule = if is_file_newer { &self.file.schedule } else { &self.client.schedule };
        Target::build(path, &text, state, lookups, schedule, self.key.public())
    }

    /// Calls [`Self::advance`] for the file at `desired_state_path`.
    pub async fn run_once(&mut self, desired_state_path: &Path) -> Result<(), AuthorityError> {
        let target = self.create_loader(desired_state_path).load_file().await?;
        self.advance(&target).await
    }

    /// Follows the file at `desired_state_path` until the authority is handed to another key.
    ///
    /// An invalid edit is logged and the last valid state is kept, so that a typing error does not
    /// stop the network.
    pub async fn run(&mut self, desired_state_path: &Path) -> Result<(), AuthorityError> {
        let mut loader = self.create_loader(desired_state_path);
        let state = watch::Sender::new(match loader.load_file().await {
            Ok(target) => LoadedState::from_target(target),
            Err(error) if error.is_transient() => {
                let mut state = LoadedState::default();
                state.set_error(&error);
                state
            }
            Err(error) => return Err(error),
        });
        tokio::select! {
            biased;
            never = loader.follow_file(&state) => match never {},
            result = self.follow_state(&state) => result,
        }
    }

    fn create_loader<'a>(&self, path: &'a Path) -> Loader<'a> {
        let saved_roster = self.file.schedule.get_last_record().roster;
        Loader::new(
            self.client.clone(),
            path,
            self.key.public(),
            self.resolver.clone(),
            saved_roster,
        )
    }

    async fn follow_state(
        &mut self,
        state: &watch::Sender<LoadedState>,
    ) -> Result<(), AuthorityError> {
        loop {
            // By a clock that is behind, no record would be due.
            self.client.sync_clock().await;
            let LoadedState { target, error: desired_state_error, is_awaiting_quorum } =
                state.borrow().clone().revalidate_target(&self.client.schedule);
            let clock_offset = self.client.clock.get_offset();
            let mut status =
                AuthorityStatus { desired_state_error, clock_offset, ..Default::default() };
            if is_awaiting_quorum {
                // A repeated record would defer the file's edits by a whole horizon.
                status.publication_error = status.desired_state_error.take();
            } else {
                match self.advance_or_repeat(target.as_ref()).await {
                    Ok(()) if check_key(&self.client.schedule, self.key.public()).is_err() => {
                        return Ok(());
                    }
                    Ok(()) => status.published_end_epoch = Some(self.client.schedule.end_epoch()),
                    Err(error @ AuthorityError::WrongKey { .. }) => return Err(error),
                    Err(error) => status.publication_error = Some(format_error(&error)),
                }
            }
            self.report_status(status);
            sleep(self.client.get_authority_poll_interval()).await;
        }
    }

    /// Replaces the status, and logs its errors that are new.
    fn report_status(&self, mut status: AuthorityStatus) {
        let old = self.status.borrow().clone();
        for (error, old_error) in [
            (&status.desired_state_error, old.desired_state_error),
            (&status.publication_error, old.publication_error),
        ] {
            if let Some(message) = error
                && *error != old_error
            {
                tracing::warn!("{message}; retrying");
            }
        }
        status.published_end_epoch = status.published_end_epoch.or(old.published_end_epoch);
        self.status.send_replace(status);
    }

    /// Signs the records that are due, and returns once a quorum of validators holds all records.
    /// It sends nothing if both already hold.
    pub async fn advance(&mut self, target: &Target) -> Result<(), AuthorityError> {
        self.advance_or_repeat(Some(target)).await
    }

    /// As [`Self::advance`]. Without a `target`, new records repeat the last one.
    async fn advance_or_repeat(&mut self, target: Option<&Target>) -> Result<(), AuthorityError> {
        let (client, own_key) = (self.client.clone(), self.key.public());
        let schedule = &client.schedule;
        let get_target = || target.cloned().unwrap_or_else(|| Target::from_schedule(schedule));
        let planner = self.planner.clone();
        let is_due = |epoch| {
            planner.plan_record(schedule, epoch, &get_target()).map(|record| record.is_some())
        };
        get_target().roster.validate(client.parameters())?;
        if self.is_published && !is_due(client.get_current_epoch_index())? {
            return Ok(());
        }
        self.is_published = false;
        let saved_roster = self.file.schedule.get_last_record().roster;
        let mut answers = client.pull_from_all(&[&get_target().roster, &saved_roster]).await;
        client.sync_clock_with_answers(&answers).await;
        let current_epoch = check_answers(&client, &answers)?;
        self.publish_saved_records(&get_target().roster, &mut answers).await?;
        // The exchange may have added records.
        let target = get_target();
        check_target(schedule, own_key, &target)?;
        if is_due(current_epoch)? {
            check_key(schedule, own_key)?;
        }
        self.sign_due_records(current_epoch, &target, &mut answers).await?;
        check_quorum(&client, client.offer_to_all(schedule, &mut answers).await)?;
        self.is_published = true;
        Ok(())
    }

    /// Returns once the file has no record that is not final.
    async fn publish_saved_records(
        &mut self,
        target: &Roster,
        answers: &mut [Answer],
    ) -> Result<(), AuthorityError> {
        let schedule = &self.client.schedule;
        self.file.drop_contradicted(schedule).await?;
        if self.file.has_pending_records(schedule) {
            self.client.offer_to_all(&self.file.schedule, answers).await;
            self.file.drop_contradicted(schedule).await?;
        }
        if !self.file.has_pending_records(schedule) {
            return Ok(());
        }
        // Wrong addresses can halt the ledger, and only the offer of their correction then resumes it.
        // Empty disks start a ledger only for a record that reaches the present.
        let (pending, end_epoch) = (self.file.schedule.get_last_record(), schedule.end_epoch());
        let mut pairs = pending.roster.validators.iter().zip(&target.validators);
        if pending.first_epoch == end_epoch
            && (pending.epochs().end <= self.client.get_current_epoch_index()
                || pairs.any(|(old, new)| old.ed25519 == new.ed25519 && old.address != new.address))
        {
            return self.file.save_records(Schedule::clone(schedule)).await;
        }
        Err(AuthorityError::NotFinal(end_epoch))
    }

    /// Signs one record at a time, and returns once the last is final.
    async fn sign_due_records(
        &mut self,
        current_epoch: EpochIndex,
        target: &Target,
        answers: &mut [Answer],
    ) -> Result<(), AuthorityError> {
        let (client, schedule) = (self.client.clone(), self.client.schedule.clone());
        let mut holders = Holders::fetch(&client, answers).await;
        while check_key(&schedule, self.key.public()).is_ok() {
            let incomplete_successors = holders.list_incomplete();
            if self.ignores_incomplete_successors {
                incomplete_successors.iter().for_each(|&index| holders.assume_complete(index));
            }
            let previous = schedule.get_last_record().roster;
            let mut limited = holders.limit_target(
                &previous,
                target,
                client.parameters(),
                self.ignores_incomplete_successors,
            );
            if self.planner.plan_record(&schedule, current_epoch, &limited)?.is_none() {
                break;
            }
            // Voters that are replaced and stopped during a halt could never end it.
            let replaced_indices = list_replaced(&previous, &limited.roster);
            let is_ledger_halted =
                !replaced_indices.is_empty() && client.is_ledger_halted(answers).await;
            for index in replaced_indices.into_iter().filter(|_| is_ledger_halted) {
                Arc::make_mut(&mut limited.roster).validators[index] =
                    previous.validators[index].clone();
            }
            let Some(record) = self.planner.plan_record(&schedule, current_epoch, &limited)? else {
                break;
            };
            // Another record than the previous iteration's may have become final.
            target.check_roster(&schedule)?;
            let deferred_indices = list_replaced(&record.roster, &target.roster);
            if !deferred_indices.is_empty() {
                let fewest_holders = holders.count_fewest_holders();
                tracing::info!(
                    ?deferred_indices,
                    is_ledger_halted,
                    ?incomplete_successors,
                    fewest_holders,
                    "deferred replacements"
                );
            }
            self.save_record(record).await?;
            self.publish_saved_records(&target.roster, answers).await?;
            holders.add_successors(&previous, &schedule.get_last_record().roster);
        }
        Ok(())
    }

    /// Only the file's records are ever offered, so a restarted process offers the same one.
    async fn save_record(&mut self, record: ScheduleRecord) -> Result<(), AuthorityError> {
        let (epochs, extended) = (record.epochs(), Schedule::clone(&self.client.schedule));
        extended.extend(RecordList(vec![record.sign(&self.client.network().id(), &self.key)]))?;
        self.file.save_records(extended).await?;
        tracing::info!(
            first_epoch = epochs.start,
            end_epoch = epochs.end,
            "signed a schedule record"
        );
        Ok(())
    }
}

impl Client {
    /// As [`Self::sync_clock`], which reaches nobody if all validators of the local clock's epoch
    /// have been replaced. The time of a quorum of `answers` then selects the roster to ask.
    ///
    /// It also gives up an offset that the network has lost in an outage.
    async fn sync_clock_with_answers(&self, answers: &[Answer]) {
        let median_time = get_median_time(answers);
        let has_quorum = count_indices(answers) >= self.parameters().quorum();
        let (time, has_offset) = (self.clock.now(), !self.clock.get_offset().is_zero());
        if has_quorum && median_time > time + MAX_CLOCK_SKEW {
            self.follow_claimed_times(&[TokioClock::new(median_time)]).await;
        } else if has_quorum && has_offset && median_time + MAX_CLOCK_SKEW < time {
            self.confirm_clock_offset().await;
        } else {
            self.sync_clock().await;
        }
    }

    fn get_authority_poll_interval(&self) -> Duration {
        self.parameters().slot_duration().clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }
}

/// Returns the current epoch, if `answers` are a quorum that confirms the clock.
fn check_answers(client: &Client, answers: &[Answer]) -> Result<EpochIndex, AuthorityError> {
    check_quorum(client, count_indices(answers))?;
    check_clock(client, answers)
}

/// Returns the current epoch, by a reading of the clock that `answers` confirm.
fn check_clock(client: &Client, answers: &[Answer]) -> Result<EpochIndex, AuthorityError> {
    let (parameters, time) = (client.parameters(), client.clock.now());
    let median_time = get_median_time(answers);
    let tolerance = MIN_CLOCK_TOLERANCE.max(parameters.slot_duration() * parameters.epoch_slots);
    if median_time.abs_diff(time) > tolerance {
        let offset_secs = time.as_secs().cast_signed() - median_time.as_secs().cast_signed();
        return Err(AuthorityError::Clock { offset_secs });
    }
    Ok(parameters.get_epoch_index(parameters.get_slot(time)))
}

/// Checks that `own_key` may move `schedule` towards `target`.
fn check_target(
    schedule: &Schedule,
    own_key: Public,
    target: &Target,
) -> Result<(), AuthorityError> {
    // The key that has just handed over may still have to publish that record.
    let is_handing_over = target.next_authority == Some(schedule.get_authority())
        && schedule.get_signer(schedule.get_last_record().first_epoch) == own_key;
    if !is_handing_over {
        check_key(schedule, own_key)?;
    }
    target.check_roster(schedule)?;
    target.check_next_authority(schedule, own_key)
}

fn check_key(schedule: &Schedule, actual: Public) -> Result<(), AuthorityError> {
    let expected = schedule.get_authority();
    if expected == actual { Ok(()) } else { Err(AuthorityError::WrongKey { expected, actual }) }
}

fn check_quorum(client: &Client, actual: usize) -> Result<(), AuthorityError> {
    let quorum = client.parameters().quorum();
    if actual >= quorum { Ok(()) } else { Err(AuthorityError::BelowQuorum { quorum, actual }) }
}
