//! Makes the transport find out which recipients answer in the window's last tenth. An idle
//! connection shows neither that nor the opposite.
//!
//! A sender needs this only for the recipients that lack its ticket. Probing only those would tell
//! them who made it, so every member probes on a schedule that is independent of its own tickets.
//! Under load, the schedule is postponed. See [`Session::may_be_reachable`] for those that it omits.

use std::{sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::ValIndex;
use coreguard_request::{call, methods::GetNodeStatus};
use tokio::time::timeout;

use super::session::Session;

impl Session {
    /// Probes each recipient that has not answered other traffic by its `Timing::get_probe_time`.
    pub async fn probe_recipients(self: Arc<Self>) {
        let Some(own_index) = self.member_index else { return };
        let (timing, count) = (self.lottery.timing(), self.lottery.parameters().validator_count);
        let mut schedule: Vec<_> = (0..count)
            .map(|offset| (timing.get_probe_time(offset, count), (own_index + offset) % count))
            .collect();
        schedule.sort_unstable();
        self.handles.wait_for_clock_check().await;
        // The postponement never shrinks, so that the end of an overload releases no burst.
        let (mut postponement, mut earliest_time) = (Duration::ZERO, Duration::ZERO);
        for (time, index) in schedule {
            postponement = postponement.max(earliest_time.saturating_sub(time));
            self.sleep_until(time + postponement).await;
            if self.now() >= timing.window_end {
                return;
            }
            if self.is_local(&self.get_recipient(index)) || self.has_answered(index) {
                continue;
            }
            // The probe of an unreachable recipient fails without sending anything.
            if !self.is_unreachable(index) {
                let interval =
                    timing.get_min_probe_interval(self.handles.load.get_queueing_delay());
                earliest_time = time + postponement + interval;
            }
            self.handles.supervisor.spawn("ticket probe", self.clone().send_probe(index));
        }
    }

    async fn send_probe(self: Arc<Self>, index: ValIndex) {
        let (endpoint, peer) = (&self.handles.endpoint, self.get_recipient(index));
        let probe = call::<GetNodeStatus>(endpoint, &peer, TrafficClass::Background, &());
        // The result is in the transport's `PeerState`.
        let _ = timeout(self.lottery.timing().request_timeout(), probe).await;
    }
}
