//! Messages about the shards that a validator holds.

use std::collections::BTreeSet;

use jam_std_common::hash_raw_concat;

use super::{ListPosition, ListRequest};
use crate::{
    CoreIndex, Hash, Parameters, Slot, VerifiedGuarantee,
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
    /// Returns whether it has guarantees or shards left to fetch.
    pub fn is_incomplete(self) -> bool {
        self.unsynced_slot_count > 0 || self.missing_shard_count > 0
    }

    /// Returns whether it needs nothing from a former holder whose term ended before `slot`.
    pub fn is_complete_before(&self, slot: Slot) -> bool {
        self.complete_anchor_end >= slot
    }
}

/// Asks whether the shards that a validator holds of `cores`, from `first` to `last` inclusive, are
/// exactly those of `digest`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct HoldingsRequest {
    pub first: ListPosition,
    pub last: ListPosition,
    pub cores: BTreeSet<CoreIndex>,
    digest: Hash,
}

impl HoldingsRequest {
    /// Returns the request for `guarantees`, which are in the order of listing, unless there are none.
    pub fn new(guarantees: &[VerifiedGuarantee]) -> Option<Self> {
        let positions = Vec::from_iter(guarantees.iter().map(ListPosition::from));
        Some(Self {
            first: *positions.first()?,
            last: *positions.last()?,
            cores: guarantees.iter().map(VerifiedGuarantee::core).collect(),
            digest: hash_positions(&positions),
        })
    }

    /// Returns whether it spans at most as many slots as a [`ListRequest`] for one core.
    pub fn is_within_limit(&self, parameters: &Parameters) -> bool {
        self.last.anchor_slot.saturating_sub(self.first.anchor_slot)
            < ListRequest::get_max_core_slots(parameters)
    }

    /// Returns whether it names exactly `positions`, which are in ascending order.
    pub fn is_match(&self, positions: &[ListPosition]) -> bool {
        hash_positions(positions) == self.digest
    }
}

/// Returns the hash of the report hashes of `positions`.
fn hash_positions(positions: &[ListPosition]) -> Hash {
    hash_raw_concat(positions.iter().map(|position| &position.report_hash.0[..]))
}
