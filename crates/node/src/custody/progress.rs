//! For which anchor slots this validator has every guarantee that may have a receipt.
//!
//! | Slots | Source | Module |
//! |---|---|---|
//! | Closed, and open ones while the ledger is current | The ledger's events | `certified` |
//! | Open ones during a halt or a backlog | The listings of many peers | `open_slots` |
//! | Those whose shards are still pushed | The listings of two peers | `recent` |
//!
//! The history is *complete* up to a slot if that slot is closed, and it has all events and all
//! recoverable shards of certified reports before it. A pending report that it lacks limits that
//! slot, unless two thirds deny the report or its group is over the quota. A successor's denial
//! counts only with that of any predecessor that is still needed. An uncertified report puts a
//! validator among the `incomplete_validators` only if it precedes its start, and only until its first
//! poll. Until it is synced, it answers `NotSynced` and never calls a package unknown.

use std::ops::Range;

use coreguard_protocol::{
    Slot,
    codec::{self, Decode, Encode},
};
use coreguard_store::StateFiles;
use parking_lot::Mutex;

/// A node whose listings or head are further behind may have missed guarantees, as in a partition.
pub(super) const MAX_LAG_SLOTS: Slot = 6;

#[derive(Default)]
pub struct SyncProgress(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    /// Whether the guarantees from the previous slot on were fetched from peers after the start.
    is_caught_up: bool,
    /// `None` while a retained event is missing or unread.
    walk: Option<Walk>,
    /// The events or many listings have shown the reports before this slot.
    covered_end: Slot,
    /// The part of `covered_end` that can gain no report.
    compared_end: Slot,
    /// The newest anchor slots that were compared with peers without a gap.
    recent: Option<Range<Slot>>,
}

/// The result of comparing all retained events up to some head with the store.
#[derive(Clone)]
pub(super) struct Walk {
    /// The first open slot of that head.
    pub closed_end: Slot,
    /// Contains the anchor slots of the certified reports whose guarantee is absent.
    pub absent_slots: Option<Range<Slot>>,
}

impl Progress {
    fn get_synced_end(&self) -> Slot {
        self.walk.as_ref().map_or(0, |walk| {
            walk.absent_slots.iter().map(|slots| slots.start).fold(self.covered_end, Slot::min)
        })
    }
}

impl SyncProgress {
    pub fn is_caught_up(&self) -> bool {
        self.0.lock().is_caught_up
    }

    /// Returns the anchor slot from which all guarantees that may have a receipt are stored.
    pub fn get_first_synced_anchor(&self, current_slot: Slot) -> Slot {
        let Progress { walk, covered_end, recent, .. } = &*self.0.lock();
        let is_fresh =
            |recent: &&Range<_>| recent.end >= current_slot.saturating_sub(MAX_LAG_SLOTS);
        let Some(recent) = recent.as_ref().filter(is_fresh) else { return Slot::MAX };
        let has_gap = walk.is_none() || *covered_end < recent.start;
        let absent_slots = walk.as_ref().and_then(|walk| walk.absent_slots.clone());
        absent_slots.unwrap_or_default().end.max(if has_gap { recent.start } else { 0 })
    }

    /// Returns whether a guarantee anchored in `anchors` that is not stored can be called unknown.
    pub fn is_synced(&self, anchors: Range<Slot>, current_slot: Slot) -> bool {
        anchors.end <= self.get_synced_end()
            || anchors.start >= self.get_first_synced_anchor(current_slot)
    }

    /// Returns the anchor slot before which all guarantees that may have a receipt are stored.
    pub(super) fn get_synced_end(&self) -> Slot {
        self.0.lock().get_synced_end()
    }

    /// Returns the slot before which all slots are closed, and their certified guarantees stored.
    pub(super) fn get_closed_end(&self) -> Slot {
        let progress = self.0.lock();
        progress.walk.as_ref().map_or(0, |walk| walk.closed_end).min(progress.get_synced_end())
    }

    pub(super) fn get_compared_end(&self) -> Slot {
        self.0.lock().compared_end
    }

    pub(super) fn get_recent_start(&self) -> Option<Slot> {
        self.0.lock().recent.as_ref().map(|recent| recent.start)
    }

    pub(super) fn set_caught_up(&self) {
        self.0.lock().is_caught_up = true;
    }

    pub(super) fn set_recent(&self, recent: Range<Slot>) {
        self.0.lock().recent = Some(recent);
    }

    pub(super) fn set_walk(&self, walk: Option<Walk>) {
        self.0.lock().walk = walk;
    }

    /// Notes that the reports before `covered_end` are known, and that the slots before `settled_end`
    /// can gain no more.
    pub(super) fn extend_coverage(&self, covered_end: Slot, settled_end: Slot) {
        let mut progress = self.0.lock();
        progress.covered_end = progress.covered_end.max(covered_end);
        progress.compared_end = progress.compared_end.max(covered_end.min(settled_end));
    }
}

/// Returns the value under `name`, unless it is absent or damaged.
pub fn load_state<T: Decode + Encode>(files: &StateFiles, name: &str) -> Option<T> {
    let saved = (files.read_state(name))
        .inspect_err(|error| tracing::warn!(%error, name, "ignoring the stored sync progress"));
    codec::decode(&saved.ok()??).ok()
}
