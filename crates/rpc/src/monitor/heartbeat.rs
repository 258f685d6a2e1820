//! Keeps the count of connected validators current on an idle network, and follows the sync status
//! and the stalled cores.

use std::{sync::Arc, time::Duration};

use coreguard_node::Node;
use coreguard_protocol::ChainView;
use tokio::time::sleep;

use super::{Monitor, stalls::list_stalls};

const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// `Node::get_status` visits every connection.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(1_500);
/// A quorum is lost only with a third of the validators, so a few pings hit one at any size.
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(250);
/// Finds the rest of a large outage in two or three rounds, while one failure stays cheap.
const PINGS_PER_LOST_VALIDATOR: usize = 32;

impl Monitor {
    pub async fn run_heartbeat(self, node: Arc<Node>) {
        let validator_count = node.schedule().parameters().validator_count;
        let interval = MIN_INTERVAL.max(INTERVAL_PER_VALIDATOR * validator_count.into());
        let idle_ping_count = interval.div_duration_f32(IDLE_PING_INTERVAL) as usize;
        let (mut previous_count, mut previous_record_count) = (0_usize, 0);
        let mut previous_stall_inputs = None;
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
            // Late acknowledgements look like failures, and each would cause more pings.
            node.ping_silent_validators(
                ping_count / (1 + status.queueing_delay.as_millis() as usize),
            );
            drop(self.update_history());
            let stall_inputs = Some((status.slot, status.network.unreachable_validators));
            if status.is_syncing {
                self.history.lock().mark_unobserved(status.slot);
            } else if stall_inputs != previous_stall_inputs {
                previous_stall_inputs = stall_inputs;
                let stalls = list_stalls(&node, status.slot);
                self.history.lock().add_stalls(status.slot, stalls);
            }
            self.is_syncing.send_replace(status.is_syncing);
            sleep(interval).await;
        }
    }
}
