//! The progress of a scan of the stored reports, which the next start resumes.
//!
//! The progress is the set of anchor slots that remain. It is saved with a *basis*: the value on which
//! the results of the other slots depend. A start with another basis scans all slots again.

use std::{marker::PhantomData, ops::Range, sync::Arc};

use coreguard_protocol::{
    Slot,
    codec::{self, Decode, Encode},
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::{Error, Store};
use rangemap::RangeSet;

use super::{Custody, progress::load_state};

/// A restart repeats the work of this many slots, and a save costs two syncs.
pub const SAVE_INTERVAL_SLOTS: Slot = 64;

pub struct SavedScan<Basis> {
    state_name: &'static str,
    basis: PhantomData<fn(Basis)>,
}

impl<Basis: Decode + Encode> SavedScan<Basis> {
    pub const fn new(state_name: &'static str) -> Self {
        Self { state_name, basis: PhantomData }
    }

    /// Returns the stored anchor slots that remain to be scanned. `is_valid` may block.
    pub async fn load_slots(
        &self,
        store: &Arc<Store>,
        is_valid: impl FnOnce(Basis) -> bool + Send + 'static,
    ) -> RangeSet<Slot> {
        let (stored, store, name) = (store.get_anchor_slots(), store.clone(), self.state_name);
        if stored.is_empty() {
            return RangeSet::new();
        }
        let load = move || {
            let (basis, ranges) = load_state::<(Basis, Vec<(Slot, Slot)>)>(store.files(), name)?;
            is_valid(basis).then_some(ranges)
        };
        let ranges = run_blocking(Pool::Background, load).await;
        (ranges.unwrap_or_else(|| vec![(0, Slot::MAX)]).into_iter())
            .map(|(start, end)| start.max(stored.start)..end.min(stored.end))
            .filter(|slots| !slots.is_empty())
            .collect()
    }

    /// `slots` must include [`Custody::get_growing_slots`]. It blocks on the disk.
    pub fn save_slots(
        &self,
        store: &Store,
        basis: Basis,
        slots: &RangeSet<Slot>,
    ) -> Result<(), Error> {
        let ranges = Vec::from_iter(slots.iter().map(|range| (range.start, range.end)));
        store.files().write_state(self.state_name, &codec::encode(&(basis, ranges)))
    }
}

impl Custody {
    /// Returns the anchor slots that can gain reports after a save, which the next start must scan.
    pub(super) fn get_growing_slots(&self) -> Range<Slot> {
        let start = self.progress.get_compared_end().min(self.progress.get_synced_end());
        let candidates = self.candidates.list_sources().into_iter();
        candidates.map(|(entry, _)| entry.anchor_slot).fold(start, Slot::min)..Slot::MAX
    }
}
