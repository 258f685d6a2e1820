//! Seals: what a validator holds of a range of anchor slots, and how far that is final.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use jam_std_common::hash_raw;

use super::ListPosition;
use crate::{
    CoreIndex, Hash, Parameters, Slot, Statement, VerifiedGuarantee, WorkReportHash,
    codec::{Decode, Encode},
};

/// The most anchor slots in one [`SealScope`].
const MAX_SCOPE_SLOTS: Slot = 4_096;
/// The most pairs of a slot and a core that one [`SealScope`] selects.
const MAX_SELECTED_CORE_SLOTS: Slot = 1 << 18;
/// The most pairs of a slot and a core whose index rows one request may make a validator scan.
pub(super) const MAX_SCANNED_CORE_SLOTS: Slot = 1 << 20;

/// A bound on an encoded [`SealRequest`] or [`SlotListsRequest`].
pub const MAX_SEAL_REQUEST_LEN: usize = MAX_SCOPE_SLOTS as usize * 4 + 1_024;
/// A bound on an encoded [`Seal`].
pub const MAX_SEAL_LEN: usize = MAX_SCOPE_SLOTS as usize * 36 + 16;
/// A bound on the reply to a [`SlotListsRequest`]. The groups of a faulty third of 1,023 validators
/// can fill two thirds of it in one slot.
pub const MAX_SLOT_LISTS_LEN: usize = 2 << 20;

/// The reports that a [`Seal`] is about.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SealScope {
    /// At most [`Self::get_max_slots`].
    pub anchor_slots: Range<Slot>,
    /// An empty set selects every core.
    pub cores: BTreeSet<CoreIndex>,
}

impl SealScope {
    /// Returns the longest valid scope at the start of `anchor_slots`.
    pub fn new(
        parameters: &Parameters,
        anchor_slots: Range<Slot>,
        cores: BTreeSet<CoreIndex>,
    ) -> Self {
        let mut scope = Self { anchor_slots, cores };
        let max_end = scope.anchor_slots.start.saturating_add(scope.get_max_slots(parameters));
        scope.anchor_slots.end = scope.anchor_slots.end.min(max_end);
        scope
    }

    /// Returns the number of selected cores.
    pub fn count_cores(&self, parameters: &Parameters) -> Slot {
        if self.cores.is_empty() {
            parameters.core_count().into()
        } else {
            self.cores.len() as Slot
        }
    }

    /// Returns the limit on `anchor_slots`, which bounds the work and the memory of both sides.
    pub fn get_max_slots(&self, parameters: &Parameters) -> Slot {
        MAX_SCOPE_SLOTS
            .min(MAX_SELECTED_CORE_SLOTS / self.count_cores(parameters))
            .min(MAX_SCANNED_CORE_SLOTS / Slot::from(parameters.core_count()))
    }

    /// Returns whether a validator answers for this scope.
    pub fn is_within_limit(&self, parameters: &Parameters) -> bool {
        self.anchor_slots.len() <= self.get_max_slots(parameters) as usize
    }

    /// Returns the lists of a validator that holds `guarantees`, and is unsure of nothing.
    pub fn build_lists<'a>(
        &self,
        guarantees: impl IntoIterator<Item = &'a VerifiedGuarantee>,
    ) -> BTreeMap<Slot, SlotList> {
        let selected = guarantees.into_iter().filter(|guarantee| {
            self.anchor_slots.contains(&guarantee.anchor_slot())
                && (self.cores.is_empty() || self.cores.contains(&guarantee.core()))
        });
        build_slot_lists(selected.map(ListPosition::from))
    }
}

/// The reports of one anchor slot that a validator has not excluded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SlotList {
    /// It stores their guarantees.
    pub held: BTreeSet<WorkReportHash>,
    /// It has closed the slot without a decision on these. They are listed whatever their core.
    pub unsure: BTreeSet<WorkReportHash>,
}

/// The digest of the [`SlotList`] of each anchor slot whose list is not empty.
pub type SlotDigests = BTreeMap<Slot, Hash>;

/// Returns the digest of a [`SlotList`] or of [`SlotDigests`].
pub fn compute_digest(value: &impl Encode) -> Hash {
    value.using_encoded(hash_raw)
}

/// How final a validator's lists are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct SealBounds {
    /// Its current slot. It may have deleted the reports that have expired by then.
    pub current_slot: Slot,
    /// It refuses every push that is anchored before this slot.
    pub sealed_end: Slot,
    /// It has durably excluded every unlisted report that is anchored before this slot.
    pub closed_end: Slot,
}

impl SealBounds {
    /// Returns what the validator states about an unlisted report of `anchor_slot`.
    pub fn get_statement(&self, parameters: &Parameters, anchor_slot: Slot) -> Statement {
        let oldest_anchor = parameters.get_oldest_retained_anchor(self.current_slot);
        if (oldest_anchor..self.closed_end).contains(&anchor_slot) {
            Statement::Excluded
        } else if anchor_slot < self.sealed_end {
            Statement::Absent
        } else {
            Statement::Open
        }
    }
}

/// Asks for a [`Seal`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SealRequest {
    pub scope: SealScope,
    /// The digest of [`SlotDigests`] that the initiator has.
    pub known_digest: Hash,
}

/// A validator's statement about a [`SealScope`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct Seal {
    pub bounds: SealBounds,
    /// `None` if they have the request's `known_digest`, which is the usual case.
    pub digests: Option<SlotDigests>,
}

impl Seal {
    /// Returns the reply to `request`.
    pub fn new(request: &SealRequest, bounds: SealBounds, digests: SlotDigests) -> Self {
        let is_known = compute_digest(&digests) == request.known_digest;
        Self { bounds, digests: (!is_known).then_some(digests) }
    }
}

/// Asks for the [`SlotList`] of each of `slots`. The reply omits the empty ones, and may stop early.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SlotListsRequest {
    /// As in [`SealScope`].
    pub cores: BTreeSet<CoreIndex>,
    /// The first and the last are within the limit of a [`SealScope`].
    pub slots: BTreeSet<Slot>,
}

impl SlotListsRequest {
    /// Returns the shortest scope that has all of `slots`.
    pub fn get_scope(&self) -> SealScope {
        let (first, last) = (self.slots.first(), self.slots.last());
        let anchor_slots = first.zip(last).map(|(&first, last)| first..last.saturating_add(1));
        SealScope { anchor_slots: anchor_slots.unwrap_or_default(), cores: self.cores.clone() }
    }

    /// Returns the reply of a validator that has `lists`.
    pub fn select_lists(&self, mut lists: BTreeMap<Slot, SlotList>) -> Vec<SlotList> {
        let (requested, mut reply_len) =
            (self.slots.iter().filter_map(|slot| lists.remove(slot)), 0);
        let is_within_limit = |list: &SlotList| {
            reply_len += list.encoded_size();
            reply_len <= MAX_SLOT_LISTS_LEN
        };
        requested.take_while(is_within_limit).collect()
    }
}

/// Returns the nonempty [`SlotList`]s of `held`.
pub fn build_slot_lists(held: impl IntoIterator<Item = ListPosition>) -> BTreeMap<Slot, SlotList> {
    let mut lists = BTreeMap::<Slot, SlotList>::new();
    for position in held {
        lists.entry(position.anchor_slot).or_default().held.insert(position.report_hash);
    }
    lists
}

/// Returns the digests of `lists`.
pub fn compute_slot_digests(lists: &BTreeMap<Slot, SlotList>) -> SlotDigests {
    lists.iter().map(|(&slot, list)| (slot, compute_digest(list))).collect()
}
