//! The history that outlasts the state.

use coreguard_protocol::{
    Slot,
    codec::{Decode, Encode},
};

use crate::{Entry, Height};

/// What happened to an entry. An entry that is dropped while its slot is open has no event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum EventKind {
    /// A quorum holds it. These events, by height and index, are the final order.
    Certified,
    /// Its slot closed while it was pending. One event of another kind may follow.
    Undecided,
    /// Two thirds have denied it, after it was [`Self::Undecided`].
    Dropped,
}

/// One leaf of the tree of its entry's core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// The entry to which it happened.
    pub entry: Entry,
    /// The block in which it happened.
    pub height: Height,
    /// Its index among that block's events of all cores, in which the certifications come first.
    pub index: u32,
    /// That block's time.
    pub time_ms: u64,
    /// The core's first open slot before that block. Every entry of an earlier slot that is ever
    /// certified has an earlier event.
    pub closed_end: Slot,
}
