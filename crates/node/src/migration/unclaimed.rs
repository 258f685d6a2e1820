//! Keeps an `Expired` of release 0.3.0 true.
//!
//! That answer rested on validators that lacked the report or had withdrawn it. If such a validator
//! now stores the shard, the report is *unclaimed*: the shard serves reads, but supports no statement,
//! assurance or confirmation unless the ledger has certified the report without it.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_protocol::{Slot, codec, messages::ListPosition};
use coreguard_store::{Error, Log, StateFiles};
use parking_lot::Mutex;

/// Each item is a list of positions.
const LOG_NAME: &str = "unclaimed-reports";
/// Five hours at full load. Further reports are repaired once the ledger has certified them.
const MAX_UNCLAIMED_COUNT: usize = 1 << 20;

pub struct UnclaimedReports {
    files: Arc<StateFiles>,
    positions: Mutex<BTreeSet<ListPosition>>,
    /// Opened by the first write, and locked during each.
    log: Mutex<Option<Log>>,
}

impl UnclaimedReports {
    pub fn load(files: Arc<StateFiles>) -> Result<Self, Error> {
        let mut positions = super::load_unclaimed(&files)?;
        for item in files.read_log(LOG_NAME)? {
            positions.extend(codec::decode::<Vec<ListPosition>>(&item).unwrap_or_default());
        }
        Ok(Self { files, positions: Mutex::new(positions), log: Mutex::default() })
    }

    /// It does not block.
    pub fn contains(&self, position: ListPosition) -> bool {
        self.positions.lock().contains(&position)
    }

    /// Durably adds `positions`, before their guarantees are stored. Returns false if they do not fit.
    pub fn try_add(&self, positions: &Vec<ListPosition>) -> Result<bool, Error> {
        let mut log = self.log.lock();
        if self.positions.lock().len() + positions.len() > MAX_UNCLAIMED_COUNT {
            return Ok(false);
        }
        let log = match &mut *log {
            Some(log) => log,
            closed => closed.insert(self.files.open_log(LOG_NAME)?.0),
        };
        log.append(&[codec::encode(positions)])?;
        self.positions.lock().extend(positions);
        Ok(true)
    }

    /// Forgets all reports, once none is anchored from `retained_start` on.
    pub fn expire(&self, retained_start: Slot) -> Result<(), Error> {
        let mut log = self.log.lock();
        if self.positions.lock().last().is_some_and(|last| last.anchor_slot < retained_start) {
            *log = None;
            self.files.remove_log(LOG_NAME)?;
            self.positions.lock().clear();
        }
        Ok(())
    }
}
