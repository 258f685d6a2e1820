//! The limit on the CPU time that a peer can waste with invalid proofs.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{Reason, Refusal, ValIndex};
use coreguard_runtime::RateLimiter;
use tokio::time::Instant;

use crate::Timing;

/// Invalid proofs in a row that a peer may send before it is limited.
const MAX_CONSECUTIVE_FAILURES: u32 = 4;
/// Further invalid proofs that it may send per forwarding window.
const FAILURES_PER_WINDOW: u32 = 20;

/// A rate limit on invalid proofs for each peer. Valid proofs cost nothing.
#[derive(Debug)]
pub struct Penalties {
    cost: Duration,
    limiters: BTreeMap<ValIndex, RateLimiter>,
}

impl Penalties {
    /// Creates the limits for the lottery of `timing`.
    pub fn new(timing: &Timing) -> Self {
        Self { cost: timing.window() / FAILURES_PER_WINDOW, limiters: BTreeMap::new() }
    }

    /// Checks that a proof from `peer` may be verified.
    pub fn check(&self, peer: ValIndex, now: Instant) -> Result<(), Refusal> {
        match self.limiters.get(&peer).map(|limiter| limiter.get_delay(now)) {
            None | Some(Duration::ZERO) => Ok(()),
            Some(delay) => Err(Reason::TooManyBadTickets.retry_after(delay)),
        }
    }

    /// Records an invalid proof from `peer`, or a request that costs as much.
    pub fn charge(&mut self, peer: ValIndex, now: Instant) {
        let limiter = RateLimiter::new(self.cost * (MAX_CONSECUTIVE_FAILURES - 1));
        self.limiters.entry(peer).or_insert(limiter).reserve(now, self.cost);
    }
}
