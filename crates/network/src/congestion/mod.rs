//! Congestion control for traffic that comes in bursts.
//!
//! Connections are idle between slots and a transfer lasts a round trip or two, so there is no time
//! for slow start. Three limits apply instead, and each is remembered between bursts.
//!
//! | Limit | Scope | Follows |
//! |---|---|---|
//! | The rate of `pacer` | The node | The queueing delay that all connections have in common |
//! | The window of [`Uplink`] | The node | Loss at a queue that the connections share |
//! | The window of a [`Path`] | One connection | Loss on that connection |
//!
//! Delay alone never reduces a window, because a peer that waits for its CPU looks like a queue.
//! `journal/measured-paths.md` has the alternatives and the measurements.

mod burst;
mod min_rtt;
mod pacer;
mod path;
mod round;
mod uplink;
mod window;

use std::time::{Duration, Instant};

pub(crate) use path::{BatchOutcome, MIN_DATA_BYTES, Path};
pub(crate) use uplink::Uplink;

/// The acknowledgements and losses that a connection has reported since its previous feedback.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feedback {
    /// When the newest acknowledged packet was sent.
    sent_at: Instant,
    /// That packet's round-trip time above the path's minimum.
    queue_delay: Duration,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
    /// When the newest lost packet was sent.
    lost_sent_at: Option<Instant>,
    /// The unacknowledged bytes in QUIC packets.
    pub in_flight_bytes: u64,
    mtu: u64,
    /// Whether earlier loss has limited the connection to a small fraction of the node's link rate.
    is_path_slow: bool,
}
