//! The schedule on disk: a log with one [`RecordDelta`] per record.

use std::{fmt::Display, sync::Arc};

use bytes::Bytes;
use coreguard_protocol::{
    EpochIndex, Network, Schedule, ScheduleError, codec, messages::RecordDelta,
};
use coreguard_store::{Error, Log, StateFiles};
use parking_lot::Mutex;

const LOG_NAME: &str = "schedule";
/// Release 0.1.0 kept all records in this one value.
const LEGACY_STATE_NAME: &str = "schedule";

/// Every method blocks.
pub struct ScheduleLog {
    pub schedule: Arc<Schedule>,
    files: Arc<StateFiles>,
    writer: Mutex<Writer>,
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
        append_items(&schedule, &ignore_error(files.read_log(LOG_NAME)));
        let end_epoch = schedule.end_epoch();
        let legacy_state = ignore_error(files.read_state(LEGACY_STATE_NAME)).unwrap_or_default();
        let has_legacy_state = !legacy_state.is_empty();
        if has_legacy_state {
            ignore_error(schedule.load_records_file(&legacy_state));
        }
        let writer =
            Mutex::new(Writer { log: None, end_epoch, has_legacy_state, is_replaced: false });
        Self { schedule, files, writer }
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

    /// Returns the encodings of the records that [`Self::save`] has yet to store.
    pub fn list_unsaved(&self) -> Vec<Bytes> {
        let end_epoch = self.writer.lock().end_epoch;
        if self.schedule.end_epoch() <= end_epoch {
            return Vec::new();
        }
        self.schedule.get_deltas(end_epoch).iter().map(codec::encode).collect()
    }

    /// Adds the records that [`Self::list_unsaved`] has returned to an earlier process.
    pub fn restore_unsaved(&self, items: &[Bytes]) {
        append_items(&self.schedule, items);
    }

    /// Atomically replaces the stored records by those of `replacement`, for the next process.
    pub fn replace_records(&self, replacement: &Schedule) -> Result<(), Error> {
        // This removes the legacy value, whose records would be loaded again.
        self.save()?;
        let mut writer = self.writer.lock();
        (writer.log, writer.is_replaced) = (None, true);
        let items = Vec::from_iter(replacement.get_deltas(0).iter().map(codec::encode));
        self.files.replace_log(LOG_NAME, &items)
    }
}

fn append_items(schedule: &Schedule, items: &[Bytes]) {
    for item in items {
        let delta = codec::decode::<RecordDelta>(item).map_err(ScheduleError::from);
        ignore_error(delta.and_then(|delta| schedule.append_delta(delta)));
    }
}

fn ignore_error<T: Default>(result: Result<T, impl Display>) -> T {
    result.unwrap_or_else(|error| {
        tracing::warn!(%error, "ignoring part of the stored schedule");
        T::default()
    })
}
