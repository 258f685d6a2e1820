//! The bounds on the entries of the state.

/// The bounds on the entries of a [`State`](crate::State). Only tests change the defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateLimits {
    /// The most pending entries of closed slots, which the cores share equally. A core's oldest ones
    /// leave the state undecided. Unlike the other bounds, it determines which blocks are valid.
    pub max_undecided_count: usize,
    /// With more certified entries in settled slots, correct leaders list only the oldest entries.
    pub max_certified_count: usize,
    /// The most entries that correct voters let one block close, unless a single slot has more.
    pub max_closed_count: usize,
}

impl Default for StateLimits {
    fn default() -> Self {
        Self {
            max_undecided_count: 1 << 20,
            max_certified_count: 1 << 20,
            max_closed_count: 1 << 15,
        }
    }
}
