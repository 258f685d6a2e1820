//! Asks the peers about their disks and clocks, and about the packages whose quorum is not confirmed.
//! Only guarantors receive assurances, so a validator has no other evidence for most cores.

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use coreguard_node::Node;
use coreguard_protocol::{
    ChainView, MAX_CLOCK_SKEW, PeerDetails, Slot, ValIndex,
    messages::{ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::{Monitor, history::History, package::HolderCount};

/// While the dashboard is open: every 0.5 s on a small network, and every 6 s at 1,023 validators.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(6);
/// While it is closed, two peers a second suffice to confirm packages before an outage hides that.
const IDLE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(500);
/// Positions times validators. It bounds one survey's requests to 2.4 MB.
const MAX_CHECK_COUNT: usize = 65_536;
const MAX_RUNNING_REQUESTS: usize = 64;
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// Syncing normally ends within seconds, while a closed dashboard's surveys can be minutes apart. It
/// exceeds the time between two surveys of an open one.
const MAX_SYNCING_AGE: Duration = Duration::from_secs(15);

/// What a validator says about its ability to sign and to assure.
#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Working,
    FailingDisk,
    /// It signs and assures nothing until peers confirm its clock and history.
    Syncing,
    /// As `Syncing`, and its clock differs from this validator's confirmed one.
    Skewed,
}

/// What the peers last said about themselves, unverified.
#[derive(Default)]
pub struct Survey {
    pub slot: Option<Slot>,
    pub end_instant: Option<Instant>,
    /// It has the validators that answered.
    conditions: BTreeMap<ValIndex, Condition>,
}

impl Survey {
    /// Returns `None` if validator `index` did not answer, or if its answer is outdated.
    pub fn get_condition(&self, index: ValIndex) -> Option<Condition> {
        let is_recent = self.end_instant?.elapsed() < MAX_SYNCING_AGE;
        self.conditions
            .get(&index)
            .copied()
            .filter(|&found| found != Condition::Syncing || is_recent)
    }
}

impl Monitor {
    /// Must run on the node's executor.
    pub async fn run_surveys(self, node: Arc<Node>) {
        let validator_count = u32::from(node.schedule().parameters().validator_count);
        // A survey asks every validator, so those that start together must not survey together.
        let mut turn_offset = u32::from(node.get_status().validator_index.unwrap_or(0));
        loop {
            let idle_interval =
                IDLE_INTERVAL_PER_VALIDATOR * (validator_count + take(&mut turn_offset));
            let is_requested = timeout(idle_interval, self.survey_request.notified()).await.is_ok();
            if is_requested || !node.get_status().is_overloaded {
                self.survey_peers(&node).await;
            }
            sleep(MIN_INTERVAL.max(INTERVAL_PER_VALIDATOR * validator_count)).await;
        }
    }

    async fn survey_peers(&self, node: &Node) {
        let status = node.get_status();
        let Some(epoch) = node.schedule().get_epoch_at(status.slot) else { return };
        let validators = &epoch.roster().validators;
        let max_count = MAX_REQUESTED_POSITIONS.min(MAX_CHECK_COUNT / validators.len());
        let (slot, is_assurer) = (status.slot, status.validator_index.is_some());
        let packages =
            self.access_history(move |history| history.select_unconfirmed(slot, max_count)).await;
        let positions: Vec<ListPosition> = packages.iter().map(|&(_, position)| position).collect();
        let peers: Vec<_> = ((0..).zip(validators))
            .map(|(index, validator)| (index, validator.to_peer()))
            .filter(|(index, peer)| {
                status.validator_index != Some(*index)
                    && !node.get_peer_state(&peer.id).is_unreachable
            })
            .collect();
        let positions = &positions;
        let mut answers = stream::iter(peers)
            .map(|(index, peer)| async move {
                let answer = self.survey_peer(node, &peer, positions, status.is_syncing);
                Some((index, timeout(PEER_TIMEOUT, answer).await.ok()??))
            })
            .buffer_unordered(MAX_RUNNING_REQUESTS);
        let mut survey = Survey { slot: Some(status.slot), ..Default::default() };
        let empty_count = HolderCount { checked_slot: status.slot, ..Default::default() };
        let mut counts = vec![empty_count; packages.len()];
        while let Some(answer) = answers.next().await {
            let Some((index, (condition, holdings))) = answer else { continue };
            survey.conditions.insert(index, condition);
            for (count, is_held) in counts.iter_mut().zip(holdings) {
                count.holder_count += usize::from(is_held);
                count.denial_count += usize::from(!is_held);
            }
        }
        survey.end_instant = Some(Instant::now());
        self.access_history(move |history| {
            history.survey = survey;
            for ((key, _), count) in packages.into_iter().zip(counts) {
                history.record_holders(key, count, is_assurer);
            }
        })
        .await
    }

    /// Returns the condition of `peer`, and whether it holds its shard of each of `positions`.
    async fn survey_peer(
        &self,
        node: &Node,
        peer: &PeerDetails,
        positions: &Vec<ListPosition>,
        is_local_syncing: bool,
    ) -> Option<(Condition, Vec<bool>)> {
        let min_time = self.clock.now().saturating_sub(MAX_CLOCK_SKEW);
        let (status, custody) =
            tokio::join!(node.fetch_peer_status(peer), node.fetch_peer_custody(peer, positions));
        let (status, (custody, holdings)) = (status?, custody?);
        let is_skewed = !(min_time..=self.clock.now() + MAX_CLOCK_SKEW)
            .contains(&Duration::from_millis(status.time_ms));
        let condition = match status.first_signable_anchor {
            _ if custody.is_disk_failing => Condition::FailingDisk,
            Some(_) => Condition::Working,
            // An unconfirmed local clock may be the wrong one.
            None if is_skewed && !is_local_syncing => Condition::Skewed,
            None => Condition::Syncing,
        };
        Some((condition, holdings))
    }

    /// The node's executor must not wait for the lock while a request builds the grid.
    async fn access_history<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut History) -> T + Send + 'static,
    ) -> T {
        let monitor = self.clone();
        run_blocking(Pool::Short, move || access(&mut monitor.update_history())).await
    }
}
