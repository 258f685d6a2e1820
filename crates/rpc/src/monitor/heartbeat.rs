//! Keeps the count of connected validators current on an idle network, and follows the sync status
//! and the network's health.

use std::{sync::Arc, time::Duration};

use coreguard_node::Node;
use coreguard_protocol::ChainView;
use tokio::time::sleep;

use super::{Monitor, health::Health, survey::Survey};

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
            // Late acknowledgements look like failures, and each would cause more pings.
            node.ping_silent_validators(
                ping_count / (1 + status.queueing_delay.as_millis() as usize),
            );
            {
                let mut history = self.update_history();
                if status.is_syncing || status.store.is_failing {
                    history.mark_unobserved(status.slot);
                }
                // An assessment visits every connection.
                let Survey { slot: survey_slot, is_disk_failing } = &history.survey;
                let failing_count = is_disk_failing.values().filter(|&&flag| flag).count();
                let unreachable_count = status.network.unreachable_validators;
                let inputs = Some((status.slot, *survey_slot, failing_count, unreachable_count));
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
