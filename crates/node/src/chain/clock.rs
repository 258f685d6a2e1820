//! Compares the clock and the schedule with those of peers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_protocol::{ChainView, MAX_CLOCK_SKEW, PeerDetails, Public};
use coreguard_request::{Decision, Fanout, methods::GetNodeStatus};
use coreguard_runtime::{Backoff, TokioClock, sleep_approximately};
use rand::Rng;
use tokio::time::{Instant, sleep};

use super::{Chain, Peers, agreement::has_jumped};
use crate::{
    supervisor::Supervisor,
    timing::{MAX_CLOCK_RETRY_DELAY, MIN_CLOCK_POLL_DURATION},
};

/// A restarted validator signs nothing until a quorum has answered: six round trips at most.
pub(super) const CONCURRENT_QUERY_COUNT: usize = 128;
pub(super) const BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), MAX_CLOCK_RETRY_DELAY);
/// This many disagreeing peers in a row suggest that the local clock has drifted.
const MAX_CONSECUTIVE_DISAGREEMENTS: usize = 3;

pub struct ClockChecker {
    chain: Arc<Chain>,
    peers: Peers,
}

impl ClockChecker {
    pub fn start(peers: Peers, supervisor: &Supervisor) {
        let this = Arc::new(Self { chain: peers.chain.clone(), peers });
        supervisor.spawn_service("clock agreement", this.follow_peers());
    }

    async fn follow_peers(self: Arc<Self>) {
        let mut rng = self.chain.create_rng("clock");
        let mut disagreement_count = 0;
        loop {
            if self.chain.agreement.get_agreed_time().is_none()
                || disagreement_count >= MAX_CONSECUTIVE_DISAGREEMENTS
            {
                self.confirm_clock(&mut rng).await;
                disagreement_count = 0;
            }
            // Polling one peer per slot also spreads schedule records in a logarithmic number of slots.
            let interval = self.chain.parameters().slot_duration();
            let is_schedule_behind =
                self.chain.get_epoch_at(self.chain.get_current_slot().saturating_add(1)).is_none();
            sleep_approximately(if is_schedule_behind {
                interval.min(MAX_CLOCK_RETRY_DELAY)
            } else {
                interval
            })
            .await;
            if let Some(peer) = self.peers.sample(&mut rng).next() {
                match self.compare_with(&peer).await {
                    Some(true) => disagreement_count = 0,
                    Some(false) => disagreement_count += 1,
                    None => {}
                }
            }
        }
    }

    /// Returns once R peers agree with the clock and no more disagree. Meanwhile it records a failed
    /// check if R peers disagree.
    async fn confirm_clock(&self, rng: &mut impl Rng) {
        let parameters = self.chain.parameters();
        let required_count = parameters.recovery_threshold();
        let mut reading = TokioClock::new(self.chain.now());
        let mut agreeing: BTreeSet<Public> = BTreeSet::new();
        for retry_index in 0.. {
            let mut retry_delay = BACKOFF.get_delay(retry_index, self.chain.own_key);
            let peers: Vec<_> =
                self.peers.sample(rng).filter(|peer| !agreeing.contains(&peer.id.0)).collect();
            let comparisons = peers
                .into_iter()
                .map(|peer| async move { (peer.id.0, self.compare_with(&peer).await) });
            let mut disagreeing_count = 0;
            let earliest_end = Instant::now() + MIN_CLOCK_POLL_DURATION;
            let add_comparison = |(key, comparison): (Public, Option<bool>)| {
                agreeing.extend((comparison == Some(true)).then_some(key));
                disagreeing_count += usize::from(comparison == Some(false));
                // A shared time source can mislead R peers, so each disagreement widens the poll.
                let is_decided = agreeing.len() >= required_count + disagreeing_count
                    || disagreeing_count >= parameters.quorum();
                if is_decided { Decision::StopAt(earliest_end) } else { Decision::Continue }
            };
            Fanout::new(comparisons, CONCURRENT_QUERY_COUNT).run(add_comparison).await;

            if has_jumped(&self.chain.clock, reading) {
                // The clock jumped, so the peers so far agreed with another one.
                reading = TokioClock::new(self.chain.now());
                agreeing.clear();
            } else if agreeing.len() >= required_count.max(disagreeing_count) {
                self.chain.agreement.confirm_clock(reading);
                return;
            } else if disagreeing_count >= required_count {
                tracing::warn!(
                    disagreeing_count,
                    "peers disagree with the local clock; signing is suspended"
                );
                self.chain.agreement.record_failed_clock_check();
                agreeing.clear();
                retry_delay = MAX_CLOCK_RETRY_DELAY.max(parameters.slot_duration() / 2);
            }
            sleep(retry_delay).await;
        }
    }

    /// Notes any records that `peer` has in addition, and returns whether its clock agrees.
    async fn compare_with(&self, peer: &PeerDetails) -> Option<bool> {
        let send_time = self.chain.now();
        let status = self.peers.call::<GetNodeStatus>(peer, &()).await.ok()?;
        let plausible_times =
            send_time.saturating_sub(MAX_CLOCK_SKEW)..=self.chain.now() + MAX_CLOCK_SKEW;
        self.chain.note_claim(peer, status.schedule_end_epoch);
        Some(plausible_times.contains(&Duration::from_millis(status.time_ms)))
    }
}
