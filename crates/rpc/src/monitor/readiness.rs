//! Whether a validator can do its duties now.

use coreguard_node::Status;
use coreguard_protocol::{EpochIndex, Slot};

use crate::backend::Backend;

#[derive(Debug, thiserror::Error)]
pub enum NotReady {
    #[error("syncing: the validator signs nothing until peers confirm its clock and history")]
    Syncing,
    #[error("no schedule record covers epoch {0}; check the network's authority")]
    ScheduleEnded(EpochIndex),
    #[error("the validator's key is not in the schedule")]
    NotScheduled,
    #[error("{actual} validators are connected, counting this one, but the quorum is {quorum}")]
    NoQuorum { actual: usize, quorum: usize },
    #[error("the validator has just started, and signs packages from slot {0} on")]
    Starting(Slot),
    #[error("the validator is counting its stored shards after a start, or rebuilding its index")]
    CheckingHistory,
    #[error("writes to the data directory fail; check the disk and its free space")]
    DiskFailing,
    #[error("overloaded: the validator is short of CPU time, or its disk has stalled")]
    Overloaded,
}

impl Backend {
    pub fn check_readiness(&self, status: &Status) -> Result<(), NotReady> {
        // First, because it can also be why syncing does not end.
        if status.store.is_failing {
            return Err(NotReady::DiskFailing);
        }
        let first_anchor = status.sync.first_signable_anchor.ok_or(NotReady::Syncing)?;
        let epoch = self.parameters().get_epoch_index(status.slot);
        let (actual, quorum) =
            (self.node.count_connections().live_count, self.parameters().quorum());
        if epoch >= status.sync.schedule_end_epoch {
            Err(NotReady::ScheduleEnded(epoch))
        } else if status.validator_index.is_none() {
            Err(NotReady::NotScheduled)
        } else if actual < quorum {
            Err(NotReady::NoQuorum { actual, quorum })
        } else if first_anchor > status.slot {
            Err(NotReady::Starting(first_anchor))
        } else if status.is_checking_history {
            Err(NotReady::CheckingHistory)
        } else if status.is_overloaded {
            Err(NotReady::Overloaded)
        } else {
            Ok(())
        }
    }
}
