//! All knowledge of the state files of earlier releases. A rollback finds them unchanged, apart from
//! further quarantined reports. Every function blocks on the disk.

mod unclaimed;

use std::collections::BTreeSet;

use bytes::Bytes;
use coreguard_protocol::{Parameters, Slot, messages::ListPosition};
use coreguard_store::{Error, StateFiles};

pub use self::unclaimed::UnclaimedReports;
use crate::custody::load_state;

/// Releases 0.2.0 and 0.3.0 saved a [`Closure`] here.
const CLOSURE_STATE: &str = "closed-slots";
/// Release 0.3.0 saved a [`Checkpoint`] here.
const CHECKPOINT_STATE: &str = "checkpoint";
/// Release 0.3.0 saved the reports that it stored without a statement here.
const QUARANTINE_STATE: &str = "quarantined-reports";
/// Releases before 0.2.0 saved how far they had compared their history here.
const SETTLED_END_STATE: &str = "settled-end";
/// They kept it at least a signing window and this many slots behind the confirmed slot.
const SETTLE_DELAY_SLOTS: Slot = 7;

type Positions = BTreeSet<ListPosition>;
/// The end of the compared anchor slots, their undecided reports, and their withdrawn reports.
type Closure = (Slot, Positions, Positions);
/// A closure, the first slot that may have lost reports, and the store's checkpoint.
type Checkpoint = (Closure, Option<Slot>, Bytes);

/// Returns the anchor slot before which release 0.3.0 had every report that may have a receipt, and
/// the store's checkpoint on which that rests.
pub fn load_compared_end(files: &StateFiles) -> Option<(Slot, Bytes)> {
    let ((closed_end, undecided, _), unswept_start, checkpoint) =
        load_state::<Checkpoint>(files, CHECKPOINT_STATE)?;
    let first_undecided = undecided.first().map(|position| position.anchor_slot);
    Some((first_undecided.into_iter().chain(unswept_start).fold(closed_end, Slot::min), checkpoint))
}

/// Returns the end of the anchor slots that an earlier release has closed, and the stored reports that
/// it has withdrawn or quarantined.
fn load_exclusions(files: &StateFiles) -> Result<(Slot, Positions), Error> {
    if let (Err(error @ Error::Io { .. }), Ok(None) | Err(_))
    | (Ok(None) | Err(_), Err(error @ Error::Io { .. })) =
        (files.read_state(CLOSURE_STATE), files.read_state(CHECKPOINT_STATE))
    {
        tracing::error!(
            "the withdrawn reports are unreadable; if the error stays, delete the file"
        );
        return Err(error);
    }
    let closure = load_state::<Closure>(files, CLOSURE_STATE)
        .or_else(|| Some(load_state::<Checkpoint>(files, CHECKPOINT_STATE)?.0));
    let mut positions: Positions = load_state(files, QUARANTINE_STATE).unwrap_or_default();
    let (closed_end, _, withdrawn) = closure.unwrap_or_default();
    positions.extend(withdrawn);
    Ok((closed_end, positions))
}

/// Returns a slot that the last run has reached, if only releases before 0.2.0, which saved no time
/// floor, have left their state in `files`.
pub fn load_slot_before_seals(files: &StateFiles, parameters: &Parameters) -> Option<Slot> {
    let is_missing = |name| matches!(files.read_state(name), Ok(None));
    let settled_end = load_state::<Slot>(files, SETTLED_END_STATE)
        .filter(|_| is_missing(CLOSURE_STATE) && is_missing(CHECKPOINT_STATE))?;
    Some(settled_end.saturating_add(parameters.window_slots() + SETTLE_DELAY_SLOTS))
}
