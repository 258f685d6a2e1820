//! Messages about the shards that a validator holds.

use crate::{
    Slot,
    codec::{Decode, Encode},
};

/// The most positions in one CE 231 or CE 232 request.
pub const MAX_REQUESTED_POSITIONS: usize = 512;

/// A bound on an encoded CE 231 or CE 232 request.
pub const MAX_POSITIONS_LEN: usize = MAX_REQUESTED_POSITIONS * 36;

/// What a validator says about its shards and its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CustodyStatus {
    /// It holds its shard of every retained, recoverable package anchored before this slot.
    pub complete_anchor_end: Slot,
    /// Retained anchor slots whose guarantees it has not yet fetched. Their shards are not counted.
    pub unsynced_slot_count: Slot,
    /// Retained guarantees whose shard is absent or damaged, other than the unrecoverable ones.
    pub missing_shard_count: u64,
    /// Retained guarantees whose shard is absent, and which too few validators hold to rebuild it.
    pub unrecoverable_shard_count: u64,
    /// Whether writes to its disk fail, so that it assures nothing new.
    pub is_disk_failing: bool,
}

impl CustodyStatus {
    /// Returns whether it needs nothing from a former holder whose term ended before `slot`.
    pub fn is_complete_before(&self, slot: Slot) -> bool {
        self.complete_anchor_end >= slot
    }
}
