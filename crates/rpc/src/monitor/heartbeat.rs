//! Keeps the count of connected validators current on an idle network, and follows the sync status
//! and the network's health.

use std::{sync::Arc, time::Duration};

use coreguard_node::Node;
use coreguard_protocol::ChainView;
use tokio::time::sleep;

use super::{Monitor, health::Health};

const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// `Node::get_status` visits every peer.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(1_500);
/// A quorum is lost only with a third of the validators, so a few pings hit one at any size.
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(250);
/// Finds the rest of an outage in a small network in one round, while one failure stays cheap.
const PINGS_PER_LOST_VALIDATOR: usize = 32;
/// The pings of all validators in one round. They all notice an outage at once, and 700,000 pings
/// would then delay the packages of a bare quorum.
const MAX_NETWORK_PING_COUNT: usize = 16_384;

/// Spreads the pings that follow failures over as many rounds as `MAX_NETWORK_PING_COUNT` needs.
struct PingQueue {
    validator_count: usize,
    pending_count: usize,
}

impl PingQueue {
    /// Adds `count` pings, and returns how many to send in this round.
    fn take_pings(&mut self, count: usize, queueing_delay: Duration) -> usize {
        self.pending_count = (self.pending_count + count).min(self.validator_count);
        // Late acknowledgements look like failures, and each would cause more pings.
        let divisor = self.validator_count * (1 + queueing_delay.as_millis() as usize);
        let ping_count = self.pending_count.min(MAX_NETWORK_PING_COUNT / divisor);
        self.pending_count -= ping_count;
        ping_count
    }
}

impl Monitor {
    pub async fn run_heartbeat(self, node: Arc<Node>) {
        let validator_count = node.schedule().parameters().validator_count;
        let interval = MIN_INTERVAL.max(INTERVAL_PER_VALIDATOR * validator_count.into());
        let idle_ping_count = interval.div_duration_f32(IDLE_PING_INTERVAL) as usize;
        let mut pings = PingQueue { validator_count: validator_count.into(), pending_count: 0 };
        let (mut previous_count, mut previous_record_count) = (0_usize, 0);
        let mut previous_health_inputs = None;
        loop {
            let status = node.get_status();
            let connected_count = status.network.connected_validators;
            let lost_count = previous_count.saturating_sub(connected_count);
            previous_count = connected_count;
            // While packages arrive, the node's own traffic finds the first dead validator.
            let record_count = status.store.record_count;
            let is_idle =
                std::mem::replace(&mut previous_record_count, record_count) == record_count;
            let ping_count =
                usize::from(is_idle) * idle_ping_count + lost_count * PINGS_PER_LOST_VALIDATOR;
            node.ping_silent_validators(pings.take_pings(ping_count, status.queueing_delay));
            {
                let mut history = self.update_history();
                if status.is_syncing || status.store.is_failing {
                    history.mark_unobserved(status.slot);
                }
                // An assessment visits every validator.
                let unreachable_count = status.network.unreachable_validators;
                let inputs = Some((status.slot, history.survey.end_instant, unreachable_count));
                if std::mem::replace(&mut previous_health_inputs, inputs) != inputs {
                    let health = Health::assess(&node, &status, &history.survey);
                    history.record_health(health);
                }
            }
            self.is_syncing.send_replace(status.is_syncing);
            sleep(interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_network_pings_every_validator_in_many_small_rounds() {
        let mut pings = PingQueue { validator_count: 1_023, pending_count: 0 };
        assert_eq!(pings.take_pings(100 * PINGS_PER_LOST_VALIDATOR, Duration::from_millis(25)), 0);
        let counts = Vec::from_iter((0..100).map(|_| pings.take_pings(0, Duration::ZERO)));
        assert_eq!((counts.iter().max(), counts.iter().sum()), (Some(&16), 1_023));
        let mut pings = PingQueue { validator_count: 18, pending_count: 0 };
        assert_eq!(pings.take_pings(PINGS_PER_LOST_VALIDATOR, Duration::ZERO), 18);
    }
}
