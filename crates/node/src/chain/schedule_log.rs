//! The schedule on disk: a log with one [`RecordDelta`] per record, and the latest [`Proposal`].

use std::{fmt::Display, sync::Arc};

use bytes::Bytes;
use coreguard_protocol::{
    ChainView, EpochIndex, Network, Proposal, Schedule, ScheduleError, codec, messages::RecordDelta,
};
use coreguard_store::{Error, Log, StateFiles};
use parking_lot::Mutex;

const LOG_NAME: &str = "schedule";
/// Release 0.1.0 kept all records in this one value.
const LEGACY_STATE_NAME: &str = "schedule";
const PROPOSAL_STATE_NAME: &str = "proposal";
const CONFIRMED_END_STATE_NAME: &str = "confirmed-schedule-end";

/// Every method blocks.
pub struct ScheduleLog {
    pub schedule: Arc<Schedule>,
    /// The epoch that an earlier run passed to [`Self::save_confirmed_end`].
    pub loaded_confirmed_end: EpochIndex,
    files: Arc<StateFiles>,
    writer: Mutex<Writer>,
    proposal: Mutex<Option<Proposal>>,
}

struct Writer {
    /// Opening rewrites the file, so it waits for the first `save`: a node starts on a full disk.
    log: Option<Log>,
    end_epoch: EpochIndex,
    has_legacy_state: bool,
    /// Whether the file may have other records than `schedule`, so that nothing may be appended.
    is_replaced: bool,
}

impl ScheduleLog {
    /// Loads the records that earlier runs saved. Peers supply whatever is missing or damaged.
    pub fn load(files: Arc<StateFiles>, network: Network) -> Self {
        let schedule = Arc::new(Schedule::new(network));
        // The items after a damaged one are skipped, up to the copy of it that a later run appended.
        for item in ignore_error(files.read_log(LOG_NAME)) {
            let delta = codec::decode::<RecordDelta>(&item).map_err(ScheduleError::from);
            ignore_error(delta.and_then(|delta| schedule.append_delta(delta)));
        }
        let end_epoch = schedule.end_epoch();
        let legacy_state = ignore_error(files.read_state(LEGACY_STATE_NAME)).unwrap_or_default();
        let has_legacy_state = !legacy_state.is_empty();
        if has_legacy_state {
            ignore_error(schedule.load_records_file(&legacy_state));
        }
        let writer =
            Mutex::new(Writer { log: None, end_epoch, has_legacy_state, is_replaced: false });
        let proposal = ignore_error(files.read_state(PROPOSAL_STATE_NAME))
            .filter(|value| !value.is_empty())
            .and_then(|value| ignore_error(codec::decode(&value).map(Some)));
        let loaded_confirmed_end = ignore_error(files.read_state(CONFIRMED_END_STATE_NAME))
            .and_then(|value| ignore_error(codec::decode(&value).map(Some)))
            .unwrap_or(schedule.network().first_record().epochs().end);
        Self { schedule, loaded_confirmed_end, files, writer, proposal: Mutex::new(proposal) }
    }

    /// Appends the new records of `schedule`, and returns the epoch at which the durable ones end.
    pub fn save(&self) -> Result<EpochIndex, Error> {
        let Writer { log, end_epoch, has_legacy_state, is_replaced } = &mut *self.writer.lock();
        if *is_replaced {
            return Ok(*end_epoch);
        }
        let log = match log {
            Some(log) => log,
            None => log.insert(self.files.open_log(LOG_NAME)?.0),
        };
        let deltas = self.schedule.get_deltas(*end_epoch);
        log.append(&deltas.iter().map(codec::encode).collect::<Vec<_>>())?;
        *end_epoch = deltas.last().map_or(*end_epoch, RecordDelta::end_epoch);
        if *has_legacy_state {
            self.files.write_state(LEGACY_STATE_NAME, &[])?;
            *has_legacy_state = false;
        }
        Ok(*end_epoch)
    }

    /// Stores the epoch before which two thirds of the validators have shown the same records.
    pub fn save_confirmed_end(&self, end_epoch: EpochIndex) -> Result<(), Error> {
        self.files.write_state(CONFIRMED_END_STATE_NAME, &codec::encode(&end_epoch))
    }

    /// Atomically replaces the stored records by those of `replacement`, for the next process.
    pub fn replace_records(&self, replacement: &Schedule) -> Result<(), Error> {
        // This removes the legacy value, whose records would be loaded again.
        self.save()?;
        let (_proposal, mut writer) = (self.proposal.lock(), self.writer.lock());
        (writer.log, writer.is_replaced) = (None, true);
        // A proposal for the end of a false schedule could supersede every true one.
        self.files.write_state(PROPOSAL_STATE_NAME, &[])?;
        let items = Vec::from_iter(replacement.get_deltas(0).iter().map(codec::encode));
        self.files.replace_log(LOG_NAME, &items)
    }

    /// Returns the stored proposal if its record starts at `first_epoch`, and otherwise no bytes.
    pub fn encode_proposal(&self, first_epoch: EpochIndex) -> Bytes {
        let stored = self.proposal.lock();
        let proposal = stored.as_ref().filter(|stored| stored.record.first_epoch == first_epoch);
        proposal.map(codec::encode).unwrap_or_default()
    }

    /// Makes the verified `proposal` durable, or returns `false` if the stored one supersedes it.
    pub fn save_proposal(&self, proposal: Proposal) -> Result<bool, Error> {
        let get_rank = |proposal: &Proposal| (proposal.record.first_epoch, proposal.sequence);
        let mut stored = self.proposal.lock();
        if self.writer.lock().is_replaced {
            return Ok(false);
        }
        if let Some(stored) = stored.as_ref().filter(|old| get_rank(old) >= get_rank(&proposal)) {
            return Ok(*stored == proposal);
        }
        // The stored proposal may be the only durable trace of the last record.
        self.save()?;
        self.files.write_state(PROPOSAL_STATE_NAME, &codec::encode(&proposal))?;
        *stored = Some(proposal);
        Ok(true)
    }
}

fn ignore_error<T: Default>(result: Result<T, impl Display>) -> T {
    result.unwrap_or_else(|error| {
        tracing::warn!(%error, "ignoring part of the stored schedule");
        T::default()
    })
}
