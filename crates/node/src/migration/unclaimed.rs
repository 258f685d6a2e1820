//! Keeps an `Expired` of release 0.3.0 true.
//!
//! That answer rested on validators that lacked the report or had withdrawn it. If such a validator
//! now stores the shard, the report is *unclaimed*: the shard serves reads, but supports no statement,
//! assurance or confirmation unless the ledger has certified the report without it.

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
    pub fn try_add(&self, positions: &[ListPosition]) -> Result<bool, Error> {
        if self.positions.lock().len() + positions.len() > MAX_UNCLAIMED_COUNT {
            return Ok(false);
        }
        self.write_change(true, positions).map(|()| true)
    }

    /// Forgets the `certified` reports, and those that are anchored before `retained_start`.
    pub fn remove_certified(&self, mut certified: Vec<ListPosition>, retained_start: Slot) {
        let mut positions = self.positions.lock();
        *positions = positions.split_off(&ListPosition::from_slot(retained_start));
        certified.retain(|position| positions.contains(position));
        drop(positions);
        // A report that stays unclaimed only lowers the count of its holders.
        if !certified.is_empty()
            && let Err(error) = self.write_change(false, &certified)
        {
            tracing::debug!(%error, "cannot record that unclaimed reports are certified");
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

    /// Deletes the log, once the retention of every slot before the ledger's first block has ended.
    pub fn remove_log(&self) -> Result<(), Error> {
        if self.files.list_logs()?.iter().any(|name| name == LOG_NAME) {
            *self.log.lock() = None;
            self.files.remove_log(LOG_NAME)?;
        }
        Ok(())
    }
}
