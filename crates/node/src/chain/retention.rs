//! When retention ends. The ledger decides that, and its first block continues from the time that an
//! earlier release saved. See `journal/retention.md`.

use std::{sync::Arc, time::Duration};

use coreguard_ledger::Header;
use coreguard_protocol::{ChainView, Parameters, Slot, Validator, codec};

use super::{Chain, SavedFloor, floor::to_milliseconds};
use crate::custody::DataDirectory;

const RUNNING_TIME_STATE: &str = "running-time";

/// The value of release 0.3.0, in milliseconds: its running time, the running time and confirmed time
/// of each mark, and whether the first mark only stood in until peers had confirmed an upgrade.
type RunningTime = (u64, Vec<[u64; 2]>, bool);

/// Returns the time up to which an earlier release has counted retention on `directory`, or zero if
/// that is unknown. It blocks on the disk.
pub fn load_earlier_retention_time(
    directory: &DataDirectory,
    saved_floor: &SavedFloor,
    parameters: &Parameters,
) -> Duration {
    // Releases before 0.3.0 deleted by their clock. After a rollback to one, the stored value is older.
    let last_run_time = match saved_floor.floor.is_zero() {
        true => (crate::migration::load_slot_before_seals(&directory.files, parameters))
            .map(|slot| parameters.get_slot_start(slot)),
        false => saved_floor.is_of_earlier_release.then_some(saved_floor.floor),
    };
    if let Some(time) = last_run_time {
        // This run overwrites the files that show that time.
        let value: RunningTime = (0, vec![[0, to_milliseconds(time)]], false);
        if let Err(error) = directory.files.write_state(RUNNING_TIME_STATE, &codec::encode(&value))
        {
            tracing::warn!(%error, "cannot save the retention time of the earlier release");
        }
        return time;
    }
    let saved = (directory.files.read_state(RUNNING_TIME_STATE))
        .inspect_err(|error| tracing::warn!(%error, "ignoring the stored running time"));
    saved.ok().flatten().and_then(|bytes| decode_retention_time(&bytes)).unwrap_or_default()
}

fn decode_retention_time(bytes: &[u8]) -> Option<Duration> {
    let (running_ms, marks, is_upgrade) = codec::decode::<RunningTime>(bytes).ok()?;
    let [mark_running_ms, mark_time_ms] = *marks.get(usize::from(is_upgrade))?;
    let elapsed_ms = running_ms.saturating_sub(mark_running_ms);
    Some(Duration::from_millis(mark_time_ms.saturating_add(elapsed_ms)))
}

impl Chain {
    /// Returns the ledger's head, unless it has no block yet.
    pub fn get_ledger_head(&self) -> Option<Header> {
        let state = self.ledger.state.read_recursive();
        state.as_ref().map(|state| *state.header()).filter(|header| header.height > 0)
    }

    /// Returns whether the head, if there is one, may have lasting effects. Retired keys can sign a false
    /// one, so unless a quorum has confirmed it, too few of its voters must be retired for that.
    pub fn is_head_trusted(&self) -> bool {
        if self.ledger.holdings.lock().is_head_confirmed() {
            return true;
        }
        let Some(head) = self.get_ledger_head() else { return true };
        let present = self.get_epoch_at(self.get_current_slot());
        let Some((present, signing)) = present.zip(self.get_epoch(head.voter_epoch)) else {
            return false;
        };
        let is_retired = |voter: &&Validator| present.find_validator(&voter.ed25519).is_none();
        Arc::ptr_eq(present.roster(), signing.roster())
            || signing.roster().validators.iter().filter(is_retired).count()
                < self.parameters().confirmation_threshold()
    }

    /// Returns the first anchor slot whose retention has not ended. Before the ledger's first block, it
    /// is the one at which an earlier release has stopped.
    pub fn get_retained_start(&self) -> Slot {
        self.parameters().get_oldest_retained_anchor(self.get_retention_slot())
    }

    /// Returns a slot in which [`Self::get_retained_start`] is the oldest retained anchor.
    pub fn get_retention_slot(&self) -> Slot {
        match self.get_ledger_head() {
            Some(head) => head.get_retention_slot(self.parameters()),
            None => self.parameters().get_slot(self.earlier_retention_time),
        }
    }

    /// Returns the head if it may delete data. Retired keys can sign a false head until a quorum has
    /// confirmed it, and the head of another branch can have expired slots that this one reuses.
    pub fn get_deleting_head(&self) -> Option<Header> {
        let is_confirmed = self.ledger.holdings.lock().is_head_confirmed();
        let (parameters, time) = (self.parameters(), self.agreement.get_last_confirmed_time()?);
        // The leader's clock may already be in the next slot.
        let max_start =
            parameters.get_oldest_retained_anchor(parameters.get_slot(time).saturating_add(1));
        let max_history_start = parameters.get_oldest_retained_anchor(max_start);
        self.get_ledger_head().filter(|head| {
            is_confirmed
                && head.retained_start <= max_start
                && head.history_start <= max_history_start
        })
    }

    /// Returns the most slots that one block can add to the running time. A jump of the monotonic
    /// clocks can advance `retained_start` by that much, and no validator can detect it.
    pub fn get_max_jump_slots(&self) -> Slot {
        let step_ms =
            self.ledger.state.read_recursive().as_ref().map_or(0, |state| {
                state.get_running_range(u64::MAX).end() - state.header().running_ms
            });
        step_ms.div_ceil(self.parameters().slot_ms.into()) as Slot
    }

    /// Returns the latest retention time for the ledger's first block that shortens the retention of
    /// nothing from `first_stored_anchor` on. `time` may contain a jump of the clocks.
    pub fn get_origin_retention_time(
        &self,
        time: Duration,
        first_stored_anchor: Option<Slot>,
    ) -> Duration {
        let stored_time = first_stored_anchor.map(|slot| self.parameters().get_slot_start(slot));
        stored_time.map_or(time, |stored| stored.max(self.earlier_retention_time).min(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_time_excludes_a_jump_and_an_unconfirmed_first_mark() {
        let decode = |value: RunningTime| decode_retention_time(&codec::encode(&value));
        let marks = vec![[100, 5_000], [300, 900_000]];
        assert_eq!(decode((400, marks, false)), Some(Duration::from_millis(5_300)));
        let marks = vec![[0, 0], [0, 5_000]];
        assert_eq!(decode((400, marks, true)), Some(Duration::from_millis(5_400)));
        assert_eq!(decode((400, Vec::new(), false)), None);
    }
}
