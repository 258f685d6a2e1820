//! Which validators the transport knows to be unreachable, as one scatter sees them.

use std::time::Duration;

use coreguard_network::Endpoint;
use coreguard_protocol::{Epoch, ValIndex};
use tokio::time::Instant;

/// A copy of the endpoint's state, which is too costly to read at each poll of a plan.
#[derive(Default)]
pub struct Reachability {
    /// By validator: since when it is unreachable.
    outage_starts: Vec<Option<Instant>>,
}

impl Reachability {
    pub fn read(endpoint: &Endpoint, holders: &Epoch) -> Self {
        let mut outage_starts = vec![None; holders.roster().validators.len()];
        for (peer, start) in endpoint.list_unreachable_peers() {
            if let Some(index) = holders.find_validator(&peer.0) {
                outage_starts[usize::from(index)] = Some(start);
            }
        }
        Self { outage_starts }
    }

    pub fn is_reachable(&self, validator: ValIndex) -> bool {
        self.get_outage_start(validator).is_none()
    }

    pub fn count_unreachable(&self) -> usize {
        self.outage_starts.iter().flatten().count()
    }

    /// Returns whether `validator` has been unreachable for at least `min_duration` at `now`.
    pub fn is_down(&self, validator: ValIndex, min_duration: Duration, now: Instant) -> bool {
        self.get_outage_start(validator).is_some_and(|start| start + min_duration <= now)
    }

    fn get_outage_start(&self, validator: ValIndex) -> Option<Instant> {
        *self.outage_starts.get(usize::from(validator))?
    }
}
