//! How much of its history this validator has compared with its peers.

use std::ops::Range;

use coreguard_protocol::{Slot, codec};
use coreguard_store::StateFiles;
use tokio::sync::watch;

pub const SETTLED_END_STATE: &str = "settled-end";
/// A node whose listings are further behind may have missed guarantees, as in a partition.
const MAX_RECENT_LAG_SLOTS: Slot = 6;

pub struct SyncProgress {
    progress: watch::Sender<Progress>,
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
        let saved = (files.read_state(SETTLED_END_STATE))
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored sync progress"));
        let settled_end = saved.ok().flatten().and_then(|bytes| codec::decode(&bytes).ok());
        let progress = Progress { settled_end: settled_end.unwrap_or(0), ..Progress::default() };
        Self { progress: watch::Sender::new(progress) }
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
