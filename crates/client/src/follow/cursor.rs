//! Which packages a follower selects, and which of them it has returned.
//!
//! ```text
//! Cursor      = "0x" ++ hex of (version (u8, 1) ++ Cursor Body ++ H(Cursor Body))
//! Cursor Body = Network ID ++ len++[Core Index] ++ Option<Builder Key> ++ Has Advanced (u8)
//!               ++ Boundary (a Position) ++ len++[Position] (finished) ++ len++[Position] (undecided)
//! ```
//!
//! A cursor records which positions are *done*: all those before its boundary, and the *finished*
//! ones after it. The exceptions are the *undecided* ones, which may yet be certified. Each list is
//! ascending. A new cursor's boundary is the first slot with a zero hash, and Has Advanced becomes
//! 1 in the first pass, which raises the boundary to a retained slot.

use std::{collections::BTreeSet, fmt, str::FromStr};

use coreguard_coding::hash_many;
use coreguard_protocol::{
    CoreIndex, Hash, Network, NetworkId, Public, Slot, VerifiedGuarantee,
    codec::{Decode, Encode},
    hex::{parse_hex, to_hex},
    messages::ListPosition,
};
use coreguard_refine::BuilderAuthorizer;

use crate::Error;

const FORMAT_VERSION: u8 = 1;

/// The packages to follow.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PackageFilter {
    /// Their cores.
    pub cores: BTreeSet<CoreIndex>,
    /// Their builder, or `None` for every builder.
    pub builder: Option<Public>,
}

impl PackageFilter {
    pub(crate) fn is_match(&self, guarantee: &VerifiedGuarantee) -> bool {
        self.builder.is_none_or(|builder| has_builder(guarantee, builder))
    }
}

pub(super) fn has_builder(guarantee: &VerifiedGuarantee, builder: Public) -> bool {
    let authorizer = BuilderAuthorizer { core: guarantee.core(), builder };
    authorizer.hash() == guarantee.report().authorizer_hash
}

/// A follower's position, which converts to and from text.
///
/// Packages are not certified in the order of their anchors, so one slot cannot describe it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    pub(super) network_id: NetworkId,
    filter: PackageFilter,
    /// Whether a follower has seen `boundary` retained.
    pub(super) has_advanced: bool,
    /// Every position before this one is finished, unless it is in `undecided`.
    pub(super) boundary: ListPosition,
    /// The finished positions from `boundary` on.
    pub(super) finished: BTreeSet<ListPosition>,
    /// Reports before `boundary` that were not returned, and that the ledger has not dropped.
    pub(super) undecided: BTreeSet<ListPosition>,
}

impl Cursor {
    /// Returns a cursor before the packages that are anchored from `first_slot` on. Its follower fails
    /// with [`Error::ExpiredCursor`] if that slot has expired. Slot 0 stands for the oldest retained one.
    pub fn new(network: &Network, filter: PackageFilter, first_slot: Slot) -> Self {
        Self {
            network_id: network.id(),
            filter,
            has_advanced: false,
            boundary: ListPosition::from_slot(first_slot),
            finished: BTreeSet::new(),
            undecided: BTreeSet::new(),
        }
    }

    /// Returns the packages that the cursor selects.
    pub fn filter(&self) -> &PackageFilter {
        &self.filter
    }

    /// Returns the oldest anchor slot of any package that a follower can still return.
    pub fn get_first_open_slot(&self) -> Slot {
        self.undecided.first().unwrap_or(&self.boundary).anchor_slot.min(self.boundary.anchor_slot)
    }

    /// Returns whether the package at `position` was returned, or never will be.
    pub(super) fn is_finished(&self, position: &ListPosition) -> bool {
        (*position < self.boundary || self.finished.contains(position))
            && !self.undecided.contains(position)
    }

    /// Returns whether `boundary` stands for the oldest retained slot, which no poll has determined yet.
    pub(super) fn is_start_open(&self) -> bool {
        !self.has_advanced && self.boundary.anchor_slot == 0
    }

    /// Returns the anchor slot whose expiry makes the cursor expire.
    pub(super) fn get_required_slot(&self) -> Option<Slot> {
        let position =
            if self.is_start_open() { self.finished.first() } else { Some(&self.boundary) };
        position.map(|position| position.anchor_slot)
    }

    /// Returns the cursor without its expired undecided reports, unless it has expired too.
    pub(super) fn skip_expired_reports(&self, oldest_retained: Slot) -> Option<Self> {
        let mut cursor = self.clone();
        cursor.undecided.retain(|position| position.anchor_slot >= oldest_retained);
        self.get_required_slot().is_none_or(|slot| slot >= oldest_retained).then_some(cursor)
    }

    pub(super) fn mark_finished(&mut self, position: ListPosition) {
        self.undecided.remove(&position);
        self.finished.extend((position >= self.boundary).then_some(position));
    }

    pub(super) fn advance_to(&mut self, boundary: ListPosition) {
        if boundary > self.boundary {
            (self.boundary, self.has_advanced) = (boundary, true);
            self.finished = self.finished.split_off(&boundary);
        }
    }

    fn compute_checksum(&self) -> Hash {
        hash_many(&[&self.encode()])[0]
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&to_hex(&(FORMAT_VERSION, self, self.compute_checksum())))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match parse_hex::<(u8, Self, Hash)>(text.trim()) {
            Ok((FORMAT_VERSION, cursor, checksum)) if cursor.compute_checksum() == checksum => {
                Ok(cursor)
            }
            _ => Err(Error::InvalidCursor),
        }
    }
}
