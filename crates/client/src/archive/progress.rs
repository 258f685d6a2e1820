//! Combines a writer's progress with the store's. It does no I/O.

use std::ops::Range;

use rangemap::RangeSet;

use super::ArchiveProgress;

/// Returns the indices of `set` that `removed` lacks.
pub(super) fn subtract_indices(set: &RangeSet<u64>, removed: &RangeSet<u64>) -> RangeSet<u64> {
    set.iter().flat_map(|range| removed.gaps(range)).collect()
}

/// Returns the indices of `set` that are within `bounds`.
pub(super) fn clip_indices(set: &RangeSet<u64>, bounds: &Range<u64>) -> RangeSet<u64> {
    let clip = |range: &Range<u64>| range.start.max(bounds.start)..range.end.min(bounds.end);
    set.iter().map(clip).filter(|range| !range.is_empty()).collect()
}

impl ArchiveProgress {
    /// Applies the changes from `base` to `changed`, for the events that this progress has passed.
    /// A loss of an event after `base` is omitted, since it may be that of another store.
    pub(super) fn apply_changes(&mut self, base: &Self, changed: &Self) {
        let lost = clip_indices(&changed.lost, &base.indices);
        for (set, before, after) in [
            (&mut self.pending, &base.pending, &changed.pending),
            (&mut self.lost, &base.lost, &lost),
        ] {
            *set = subtract_indices(set, &subtract_indices(before, after));
            set.extend(clip_indices(&subtract_indices(after, before), &self.indices));
        }
    }
}
