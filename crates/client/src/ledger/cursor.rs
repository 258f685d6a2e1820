//! The position of a follower of the final order.

use std::{collections::BTreeMap, fmt, str::FromStr};

use coreguard_coding::hash_many;
use coreguard_ledger::Position;
use coreguard_protocol::{
    CoreIndex, Hash, Network, NetworkId, Slot,
    codec::{Decode, Encode},
    hex::{parse_hex, to_hex},
};

use crate::{Error, PackageFilter};

/// The versions below 128 are those of [`Cursor`](crate::Cursor).
const FORMAT_VERSION: u8 = 128;

/// A prefix of one core's events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct Tree {
    pub event_count: u64,
    pub root: Hash,
}

/// The position of a [`LedgerFollower`](crate::LedgerFollower), which converts to and from text.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LedgerCursor {
    pub(super) network_id: NetworkId,
    filter: PackageFilter,
    /// Packages of earlier anchor slots are not selected.
    pub(super) first_slot: Slot,
    /// Whether `first_slot` rises with retention, until the follower has a package or is at the head.
    pub(super) is_start_open: bool,
    /// A head that has all of `trees`.
    pub(super) position: Position,
    /// The events that the follower has passed, for each core whose start it has found.
    pub(super) trees: BTreeMap<CoreIndex, Tree>,
}

impl LedgerCursor {
    /// Returns a cursor before the packages that are anchored from `first_slot` on. Its follower fails
    /// with [`Error::ExpiredLedgerCursor`] if that slot has expired. Slot 0 stands for the oldest
    /// retained one, or for the first one of the follower's [archive](crate::Client::with_archive).
    pub fn new(network: &Network, filter: PackageFilter, first_slot: Slot) -> Self {
        Self {
            network_id: network.id(),
            filter,
            first_slot,
            is_start_open: first_slot == 0,
            position: Position::default(),
            trees: BTreeMap::new(),
        }
    }

    /// Returns the packages that the cursor selects.
    pub fn filter(&self) -> &PackageFilter {
        &self.filter
    }

    /// Returns how many events of `core` precede the cursor, or 0 until it has found its start there.
    /// Compare it with the `summary` of [`fetch_events`](crate::Client::fetch_events).
    pub fn get_event_count(&self, core: CoreIndex) -> u64 {
        self.trees.get(&core).map_or(0, |tree| tree.event_count)
    }

    fn compute_checksum(&self) -> Hash {
        hash_many(&[&self.encode()])[0]
    }
}

impl fmt::Display for LedgerCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&to_hex(&(FORMAT_VERSION, self, self.compute_checksum())))
    }
}

impl FromStr for LedgerCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match parse_hex::<(u8, Self, Hash)>(text.trim()) {
            Ok((FORMAT_VERSION, cursor, checksum)) if cursor.compute_checksum() == checksum => {
                Ok(cursor)
            }
            _ => Err(Error::InvalidLedgerCursor),
        }
    }
}
