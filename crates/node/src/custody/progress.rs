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
const MAX_RECENT_LAG_SLOTS: Slot = 6;

pub struct SyncProgress {
    progress: watch::Sender<Progress>,
    /// The last position that the previous run's sweep compared.
    pub(super) saved_sweep_cursor: Option<ListPosition>,
}

#[derive(Default)]
struct Progress {
    /// Whether recent guarantees were fetched from R peers, or from a few that had synced them.
    is_caught_up: bool,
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

    pub fn is_caught_up(&self) -> bool {
        self.progress.borrow().is_caught_up
    }

    /// Returns the anchor slot from which all guarantees that peers hold are stored.
    pub fn get_first_synced_anchor(&self, current_slot: Slot) -> Slot {
        let progress = self.progress.borrow();
        match &progress.recent {
            Some(recent) if recent.end.saturating_add(MAX_RECENT_LAG_SLOTS) >= current_slot => {
                if progress.settled_end >= recent.start {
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
        anchors.end <= self.get_settled_end()
            || anchors.start >= self.get_first_synced_anchor(current_slot)
    }

    pub(super) fn get_settled_end(&self) -> Slot {
        self.progress.borrow().settled_end
    }

    pub(super) fn set_caught_up(&self) {
        self.progress.send_modify(|progress| progress.is_caught_up = true);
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
