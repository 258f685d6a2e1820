//! Keeps an `Expired` of release 0.3.0 true.
//!
//! That answer rested on validators that lacked the report or had withdrawn it. If such a validator
//! now stores the shard, the report is *unclaimed*: the shard serves reads, but supports no statement,
//! assurance or confirmation until the ledger has certified the report without it, or two thirds hold
//! it. An expired report has fewer holders, even if a third lie.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_protocol::{Slot, codec, messages::ListPosition};
use coreguard_store::{Error, Log, StateFiles};
use parking_lot::Mutex;

/// Each item is whether some reports are unclaimed from then on, and their positions.
const LOG_NAME: &str = "unclaimed-reports";
/// Five hours at full load. Further reports are repaired once the ledger has certified them.
const MAX_UNCLAIMED_COUNT: usize = 1 << 20;

pub struct UnclaimedReports {
    files: Arc<StateFiles>,
    /// An earlier release has excluded the absent reports before this anchor slot.
    pub excluded_end: Slot,
    positions: Mutex<BTreeSet<ListPosition>>,
    /// Opened by the first write, and locked during each.
    log: Mutex<Option<Log>>,
}

impl UnclaimedReports {
    pub fn load(files: Arc<StateFiles>) -> Result<Self, Error> {
        let (excluded_end, positions) = super::load_exclusions(&files)?;
        let this = Self { files, excluded_end, positions: positions.into(), log: Mutex::default() };
        for item in this.files.read_log(LOG_NAME)? {
            let (is_unclaimed, positions): (_, Vec<_>) = codec::decode(&item).unwrap_or_default();
            this.apply_change(is_unclaimed, &positions);
        }
        Ok(this)
    }

    /// It does not block.
    pub fn contains(&self, position: ListPosition) -> bool {
        self.positions.lock().contains(&position)
    }

    /// Durably adds `positions`, before their guarantees are stored. Returns false if they do not fit.
    /// With `may_roll_back`, they also become quarantined for release 0.3.0, which does not read the log.
    pub fn try_add(&self, positions: &[ListPosition], may_roll_back: bool) -> Result<bool, Error> {
        if self.positions.lock().len() + positions.len() > MAX_UNCLAIMED_COUNT {
            return Ok(false);
        }
        self.write_change(true, positions)?;
        if may_roll_back {
            let _log = self.log.lock();
            let all_positions = self.positions.lock().clone();
            self.files.write_state(super::QUARANTINE_STATE, &codec::encode(&all_positions))?;
        }
        Ok(true)
    }

    /// Forgets the `reports`, which the ledger has certified or two thirds hold.
    pub fn remove_reports(&self, mut reports: Vec<ListPosition>) {
        reports.retain(|&position| self.contains(position));
        // It is always safe for a report to stay unclaimed.
        if !reports.is_empty()
            && let Err(error) = self.write_change(false, &reports)
        {
            tracing::debug!(%error, "cannot remove unclaimed reports");
        }
    }

    fn write_change(&self, is_unclaimed: bool, positions: &[ListPosition]) -> Result<(), Error> {
        let mut log = self.log.lock();
        let log = match &mut *log {
            Some(log) => log,
            closed => closed.insert(self.files.open_log(LOG_NAME)?.0),
        };
        log.append(&[codec::encode(&(is_unclaimed, positions))])?;
        self.apply_change(is_unclaimed, positions);
        Ok(())
    }

    fn apply_change(&self, is_unclaimed: bool, changed: &[ListPosition]) {
        let mut positions = self.positions.lock();
        match is_unclaimed {
            true => positions.extend(changed),
            false => changed.iter().for_each(|position| _ = positions.remove(position)),
        }
    }

    /// Forgets all reports, once the retention of every slot before the ledger's first block has ended.
    pub fn remove_all(&self) -> Result<(), Error> {
        self.positions.lock().clear();
        if self.files.list_logs()?.iter().any(|name| name == LOG_NAME) {
            *self.log.lock() = None;
            self.files.remove_log(LOG_NAME)?;
        }
        Ok(())
    }
}
