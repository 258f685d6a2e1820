//! What the ledger knows of a report.

use std::ops::{Range, RangeInclusive};

use coreguard_protocol::{
    CoreIndex, Hash, Slot, VerifiedGuarantee,
    codec::{Decode, Encode},
};

/// The fields by which a report is found. A faulty leader can list any values, so two entries are
/// equal only if all five fields are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[allow(missing_docs)]
pub struct Entry {
    pub core: CoreIndex,
    pub anchor_slot: Slot,
    pub report_hash: Hash,
    pub package_hash: Hash,
    pub segments_root: Hash,
}

impl Entry {
    /// Returns the bounds of the entries of `core` that are anchored in `anchor_slots`.
    pub(crate) fn get_range(core: CoreIndex, anchor_slots: Range<Slot>) -> Range<Self> {
        let get_first = |anchor_slot| Self { core, anchor_slot, ..Self::default() };
        get_first(anchor_slots.start.min(anchor_slots.end))..get_first(anchor_slots.end)
    }

    /// Returns the bounds of the entries whose report hash starts with `prefix`.
    pub(crate) fn get_prefix_range(
        core: CoreIndex,
        anchor_slot: Slot,
        prefix: &[u8],
    ) -> RangeInclusive<Self> {
        let [first, last] = [0, u8::MAX].map(|byte| {
            let mut report_hash = [byte; 32];
            report_hash[..prefix.len()].copy_from_slice(prefix);
            let (package_hash, segments_root) = ([byte; 32], [byte; 32]);
            Self { core, anchor_slot, report_hash, package_hash, segments_root }
        });
        first..=last
    }
}

impl From<&VerifiedGuarantee> for Entry {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        Self {
            core: guarantee.core(),
            anchor_slot: guarantee.anchor_slot(),
            report_hash: guarantee.report_hash().0,
            package_hash: guarantee.package_hash().0,
            segments_root: guarantee.segments_root().0,
        }
    }
}

/// What a state says about an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Status {
    /// Its slot is open, and no block has listed it.
    Unregistered,
    /// A block has listed it, and none has decided it.
    Pending,
    /// Its slot is open, and a quorum has stated that it holds the entry.
    Certified,
    /// Its slot is open, and two thirds have denied it. It never gets a receipt.
    Dropped,
    /// Its slot is closed, and it is not pending. The events say whether it was certified.
    Closed,
}
