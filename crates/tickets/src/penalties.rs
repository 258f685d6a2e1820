//! The limit on the CPU time that a peer can waste with invalid proofs.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{Reason, Refusal, ValIndex};

use crate::Timing;

/// Invalid proofs in a row that a peer may send before it is limited.
const BURST: u32 = 4;
/// Further invalid proofs that it may send per forwarding window.
const FAILURES_PER_WINDOW: u32 = 20;

/// A leaky bucket of invalid proofs for each peer. Valid proofs cost nothing.
#[derive(Debug)]
pub struct Penalties {
    cost: Duration,
    /// When each peer's bucket is empty again.
    expiry_times: BTreeMap<ValIndex, Duration>,
}

impl Penalties {
    /// Creates empty buckets for the lottery of `timing`.
    pub fn new(timing: &Timing) -> Self {
        Self { cost: timing.window() / FAILURES_PER_WINDOW, expiry_times: BTreeMap::new() }
    }

    /// Checks that a proof from `peer` may be verified.
    pub fn check(&self, peer: ValIndex, now: Duration) -> Result<(), Refusal> {
        let limit = now + self.cost * (BURST - 1);
        match self.expiry_times.get(&peer) {
            Some(&expiry) if expiry > limit => {
                Err(Reason::TooManyBadTickets.retry_after(expiry - limit))
            }
            _ => Ok(()),
        }
    }

    /// Records an invalid proof from `peer`, or a request that costs as much.
    pub fn charge(&mut self, peer: ValIndex, now: Duration) {
        let expiry = self.expiry_times.entry(peer).or_default();
        *expiry = now.max(*expiry) + self.cost;
    }
}
