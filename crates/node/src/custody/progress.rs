//! How much of its history this validator has compared with its peers.

use std::{collections::BTreeSet, ops::Range};

use coreguard_protocol::{
    Slot,
    codec::{self, Decode, Encode},
};
use coreguard_store::StateFiles;
use parking_lot::Mutex;
use rand::{Rng, seq::IteratorRandom};
use tokio::sync::{Notify, watch};

pub const SWEEP_STATE: &str = "sweep-slot";
pub const ROOT_REPAIR_STATE: &str = "root-repair-pending";
/// A node whose listings are further behind may have missed guarantees, as in a partition.
const MAX_RECENT_LAG_SLOTS: Slot = 6;
/// Builders repeat their requests, so further ones are only delayed.
const MAX_AWAITED_SLOT_COUNT: usize = 4_096;

pub struct SyncProgress {
    progress: watch::Sender<Progress>,
    /// The closed slots in which a client waits for an outcome.
    pub(super) awaited_slots: SlotQueue,
    /// The closed slots of which a peer has announced a report.
    pub(super) announced_slots: SlotQueue,
    /// Where the previous run's sweep would have continued.
    pub(super) saved_sweep_cursor: Slot,
    /// Whether the previous run ended before its repair of expired roots did.
    pub(super) is_root_repair_pending: bool,
}

#[derive(Default)]
struct Progress {
    /// Whether the guarantees from the previous slot on were fetched from peers after the start.
    is_caught_up: bool,
    /// Anchor slots below this one are closed, and their missing shards are counted.
    settled_end: Slot,
    /// Whether a client has waited for a later slot since `settled_end` was last set.
    is_closing_requested: bool,
    /// Whether the sweep of the slots that no checkpoint covers waits for a silent validator.
    is_check_blocked: bool,
    /// Whether too few validators answered the last reading of the seals, although a quorum was
    /// connected. Releases before 5c6e8ca serve no seals.
    are_seals_unavailable: bool,
    /// The newest anchor slots that were compared with peers without a gap.
    recent: Option<Range<Slot>>,
    /// Whether all slots have been synced since they were last reopened, unlike on an empty disk.
    was_synced: bool,
    /// Slots before `recent`, in which two thirds held no report that is absent here while they were open.
    compared: Range<Slot>,
}

impl Progress {
    /// Follows each change of `settled_end`, `recent` or `compared`.
    fn update_comparison(&mut self) {
        let Some(Range { start, .. }) = self.recent else { return };
        self.was_synced |= self.settled_end >= start;
        // After a step back of the clock, the later slots can gain reports again.
        self.compared.end = self.compared.end.min(start);
    }
}

/// Closed slots to revisit.
#[derive(Default)]
pub(super) struct SlotQueue {
    slots: Mutex<BTreeSet<Slot>>,
    slot_inserted: Notify,
}

impl SlotQueue {
    pub fn insert(&self, slot: Slot) {
        let mut slots = self.slots.lock();
        if slots.len() < MAX_AWAITED_SLOT_COUNT {
            slots.insert(slot);
            self.slot_inserted.notify_one();
        }
    }

    /// Waits for slots to revisit, and removes a range of at most `max_len` of them.
    pub async fn take_range(&self, max_len: Slot, rng: &mut impl Rng) -> Range<Slot> {
        loop {
            {
                let mut slots = self.slots.lock();
                // With a random choice, no client can starve another.
                if let Some(&start) = slots.iter().choose(rng) {
                    let range = start..start.saturating_add(max_len);
                    return start..slots.extract_if(range, |_| true).last().unwrap_or(start) + 1;
                }
            }
            self.slot_inserted.notified().await;
        }
    }
}

impl SyncProgress {
    pub(super) fn load(files: &StateFiles, settled_end: Slot) -> Self {
        Self {
            progress: watch::Sender::new(Progress { settled_end, ..Progress::default() }),
            awaited_slots: SlotQueue::default(),
            announced_slots: SlotQueue::default(),
            saved_sweep_cursor: load_state(files, SWEEP_STATE).unwrap_or(0),
            is_root_repair_pending: load_state(files, ROOT_REPAIR_STATE).unwrap_or(false),
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.progress.borrow().is_caught_up
    }

    /// Asks for the slots up to `anchor_slot` to be closed before their turn, or for a closed
    /// `anchor_slot` to be revisited.
    pub fn request_outcome(&self, anchor_slot: Slot) {
        let is_open = self.progress.send_if_modified(|progress| {
            let is_open = anchor_slot >= progress.settled_end;
            progress.is_closing_requested |= is_open;
            is_open
        });
        if !is_open {
            self.awaited_slots.insert(anchor_slot);
        }
    }

    /// Waits for a request to close slots, or for slots that are neither closed nor recent, as after an outage.
    pub(super) async fn wait_for_demand(&self) {
        let has_demand = |Progress { settled_end, recent, is_closing_requested, .. }: &Progress| {
            *is_closing_requested
                || recent.as_ref().is_some_and(|recent| *settled_end < recent.start)
        };
        // The sender is in `self`, so the channel cannot close.
        let _ = self.progress.subscribe().wait_for(has_demand).await;
    }

    /// Returns the anchor slot from which all guarantees that peers hold are stored.
    pub fn get_first_synced_anchor(&self, current_slot: Slot) -> Slot {
        let Progress { settled_end, recent, .. } = &*self.progress.borrow();
        match recent {
            Some(recent) if recent.end.saturating_add(MAX_RECENT_LAG_SLOTS) >= current_slot => {
                if *settled_end >= recent.start {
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
        // An earlier release may have saved a cursor by a clock that was ahead.
        (anchors.end..=current_slot).contains(&self.get_settled_end())
            || anchors.start >= self.get_first_synced_anchor(current_slot)
    }

    /// Returns the first of the compared slots, if they fill a gap between the settled and the recent
    /// ones. That suffices for a client's listing, which merges two thirds of the validators.
    pub fn get_compared_start(&self, current_slot: Slot) -> Option<Slot> {
        let first_synced = self.get_first_synced_anchor(current_slot);
        let Progress { settled_end, compared, .. } = &*self.progress.borrow();
        (compared.contains(settled_end) && (1..=compared.end).contains(&first_synced))
            .then_some(compared.start)
    }

    /// Returns the slots of that gap which are still to be compared, if it starts at `first_open_anchor`.
    pub(super) fn get_uncompared_slots(&self, first_open_anchor: Slot) -> Option<Range<Slot>> {
        let Progress { settled_end, recent, was_synced, compared, .. } = &*self.progress.borrow();
        let start = if compared.contains(settled_end) { compared.end } else { *settled_end };
        let slots = start..recent.as_ref()?.start;
        (*was_synced && *settled_end >= first_open_anchor && !slots.is_empty()).then_some(slots)
    }

    pub(super) fn add_compared_slots(&self, slots: Range<Slot>) {
        self.progress.send_modify(|progress| {
            let Range { start, end } = progress.compared;
            progress.compared = if end == slots.start { start.min(end)..slots.end } else { slots };
            progress.update_comparison();
        });
    }

    pub(super) fn get_settled_end(&self) -> Slot {
        self.progress.borrow().settled_end
    }

    pub(super) fn is_check_blocked(&self) -> bool {
        self.progress.borrow().is_check_blocked
    }

    pub(super) fn set_check_blocked(&self, is_blocked: bool) {
        self.progress.send_modify(|progress| progress.is_check_blocked = is_blocked);
    }

    pub(super) fn are_seals_unavailable(&self) -> bool {
        self.progress.borrow().are_seals_unavailable
    }

    pub(super) fn set_seals_unavailable(&self, are_unavailable: bool) {
        self.progress.send_modify(|progress| progress.are_seals_unavailable = are_unavailable);
    }

    pub(super) fn set_caught_up(&self) {
        self.progress.send_modify(|progress| progress.is_caught_up = true);
    }

    pub(super) fn set_recent(&self, recent: Range<Slot>) {
        self.progress.send_modify(|progress| {
            progress.recent = Some(recent);
            progress.update_comparison();
        });
    }

    pub(super) fn set_settled_end(&self, settled_end: Slot) {
        self.progress.send_modify(|progress| {
            if settled_end < progress.settled_end {
                (progress.was_synced, progress.compared) = (false, 0..0);
            }
            (progress.settled_end, progress.is_closing_requested) = (settled_end, false);
            progress.update_comparison();
        });
    }
}

/// Returns the value under `name`, unless it is absent or damaged.
pub fn load_state<T: Decode + Encode>(files: &StateFiles, name: &str) -> Option<T> {
    let saved = (files.read_state(name))
        .inspect_err(|error| tracing::warn!(%error, name, "ignoring the stored sync progress"));
    codec::decode(&saved.ok()??).ok()
}
