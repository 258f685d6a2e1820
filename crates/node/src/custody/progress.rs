//! How much of its history this validator has compared with its peers.

use std::ops::Range;

use coreguard_protocol::{
    Slot,
    codec::{self, Decode, Encode},
    messages::ListPosition,
};
use coreguard_store::StateFiles;
use tokio::sync::watch;

pub const SETTLED_END_STATE: &str = "settled-end";
pub const SWEEP_STATE: &str = "sweep";
/// A node whose listings are further behind may have missed guarantees, as in a partition.
pub const MAX_RECENT_LAG_SLOTS: Slot = 6;

pub struct SyncProgress {
    progress: watch::Sender<Progress>,
    /// The last position that the previous run's sweep compared.
    pub(super) saved_sweep_cursor: Option<ListPosition>,
}

#[derive(Default)]
struct Progress {
    /// Guarantees from this anchor slot on were fetched from R peers, or from a few that had synced them.
    caught_up_from: Option<Slot>,
    /// Anchor slots below this one were compared with peers after they stopped changing.
    settled_end: Slot,
    /// Anchor slots that were compared with peers at least once since the start.
    recent: Option<Range<Slot>>,
}

impl SyncProgress {
    /// Resumes from what an earlier run saved. Without that, the whole history is compared again.
    pub(super) fn load(files: &StateFiles) -> Self {
        let progress =
            Progress { settled_end: load_cursor(files, SETTLED_END_STATE), ..Progress::default() };
        Self {
            progress: watch::Sender::new(progress),
            saved_sweep_cursor: load_cursor(files, SWEEP_STATE),
        }
    }

    pub fn get_caught_up_from(&self) -> Option<Slot> {
        self.progress.borrow().caught_up_from
    }

    pub(super) async fn wait_until_caught_up(&self) {
        // The sender is in `self`, so the channel cannot close.
        let _ =
            self.progress.subscribe().wait_for(|progress| progress.caught_up_from.is_some()).await;
    }

    /// Returns the anchor slot from which all guarantees that peers hold are stored.
    pub fn get_first_synced_anchor(&self, current_slot: Slot) -> Slot {
        let settled_end = self.get_settled_end(current_slot);
        match &self.progress.borrow().recent {
            Some(recent) if recent.end.saturating_add(MAX_RECENT_LAG_SLOTS) >= current_slot => {
                if settled_end >= recent.start {
                    0
                } else {
                    recent.start
                }
            }
            _ => Slot::MAX,
        }
    }

    /// Returns whether a guarantee anchored in `anchors` that is not stored can be called unknown.
    pub fn is_synced(&self, anchors: Range<Slot>, current_slot: Slot) -> bool {
        anchors.end <= self.get_settled_end(current_slot)
            || anchors.start >= self.get_first_synced_anchor(current_slot)
    }

    /// Returns 0 in place of a cursor that is ahead of `current_slot`.
    pub(super) fn get_settled_end(&self, current_slot: Slot) -> Slot {
        self.find_settled_end(current_slot).unwrap_or(0)
    }

    /// Returns `None` if a clock that was ahead has moved the cursor beyond `current_slot`.
    pub(super) fn find_settled_end(&self, current_slot: Slot) -> Option<Slot> {
        Some(self.progress.borrow().settled_end).filter(|&end| end <= current_slot)
    }

    pub(super) fn set_caught_up_from(&self, anchor_slot: Slot) {
        self.progress.send_modify(|progress| progress.caught_up_from = Some(anchor_slot));
    }

    pub(super) fn set_recent(&self, recent: Range<Slot>) {
        self.progress.send_modify(|progress| progress.recent = Some(recent));
    }

    pub(super) fn set_settled_end(&self, settled_end: Slot) {
        self.progress.send_modify(|progress| progress.settled_end = settled_end);
    }
}

fn load_cursor<T: Decode + Encode + Default>(files: &StateFiles, name: &str) -> T {
    let saved = (files.read_state(name))
        .inspect_err(|error| tracing::warn!(%error, name, "ignoring the stored sync progress"));
    saved.ok().flatten().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default()
}
