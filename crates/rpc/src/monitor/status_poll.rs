//! Asks the peers about their disks, clocks, queues and repair, and about the packages whose quorum
//! is not confirmed. Only guarantors receive assurances, so a validator has no other evidence for most
//! cores. One such poll is a *survey*, which is unrelated to CE 225, and [`StatusPoll`] is its result.

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use coreguard_node::{Node, Status};
use coreguard_protocol::{
    ChainView, MAX_CLOCK_SKEW, PeerDetails, Slot, ValIndex,
    messages::{FaultStatus, ListPosition, RepairStatus},
};
use coreguard_request::methods::{
    CheckShards, GetCustodyStatus, GetFaultStatus, GetNodeStatus, GetRepairStatus,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    StreamExt,
    future::{OptionFuture, ready},
    stream,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Monitor,
    history::History,
    holders::NetworkRepair,
    ledger::get_retained_start,
    overload::{Overload, list_overloads},
    package::HolderCount,
};

/// While the dashboard is open: every 0.5 s on a small network, and every 6 s at 1,023 validators.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(6);
/// While it is closed, two peers a second suffice to confirm packages before an outage hides that.
const IDLE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(500);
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
#[derive(Clone, Default)]
pub struct StatusPoll {
    pub slot: Option<Slot>,
    pub start_instant: Option<Instant>,
    pub end_instant: Option<Instant>,
    /// The peers whose confirmed clocks are behind this validator's.
    pub earlier_clock_count: usize,
    /// The peers whose own schedules have ended by their own clocks.
    pub ended_schedule_count: usize,
    pub overloads: Vec<Overload>,
    pub repair: Option<NetworkRepair>,
    /// It has the validators that answered.
    conditions: BTreeMap<ValIndex, Condition>,
}

/// One peer's answer to a survey.
struct Answer {
    condition: Condition,
    is_clock_earlier: bool,
    has_schedule_ended: bool,
    has_unrecoverable_shards: bool,
    repair: RepairStatus,
    /// Release 0.4.0 does not serve CE 243.
    faults: Option<FaultStatus>,
    /// Whether it holds its shard of each requested position.
    holdings: Vec<bool>,
}

/// Returns the time between two surveys while the dashboard is open.
pub fn get_survey_interval(validator_count: ValIndex) -> Duration {
    MIN_INTERVAL.max(INTERVAL_PER_VALIDATOR * validator_count.into())
}

/// Returns the answers to `query` that arrive in time, in any order.
pub async fn query_peers<P, T, F: Future<Output = Option<T>>>(
    peers: Vec<P>,
    query: impl Fn(P) -> F,
) -> Vec<T> {
    let requests = stream::iter(peers).map(|peer| timeout(PEER_TIMEOUT, query(peer)));
    let answers = requests.buffer_unordered(MAX_RUNNING_REQUESTS);
    answers.filter_map(|answer| ready(answer.ok().flatten())).collect().await
}

impl StatusPoll {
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
        let validator_count = node.schedule().parameters().validator_count;
        // A survey asks every validator, so those that start together must not survey together.
        let mut turn_offset = u32::from(node.get_status().validator_index.unwrap_or(0));
        loop {
            let idle_interval =
                IDLE_INTERVAL_PER_VALIDATOR * (u32::from(validator_count) + take(&mut turn_offset));
            let is_requested = timeout(idle_interval, self.survey_request.notified()).await.is_ok();
            if is_requested || !node.get_status().is_overloaded {
                self.survey_peers(&node).await;
            }
            sleep(get_survey_interval(validator_count)).await;
        }
    }

    async fn survey_peers(&self, node: &Node) {
        let (status, parameters) = (&node.get_status(), self.schedule.parameters());
        let (slot, is_assurer) = (status.slot, status.validator_index.is_some());
        let mut survey = StatusPoll {
            slot: Some(slot),
            start_instant: Some(Instant::now()),
            ..Default::default()
        };
        // If no record covers `slot`, the last validators tell whether the schedule or the clock is wrong.
        let epoch = self.schedule.get_latest_epoch(parameters.get_epoch_index(slot));
        let max_count = parameters.get_max_checked_positions();
        let oldest_anchor = get_retained_start(status);
        let select =
            move |history: &mut History| history.select_unconfirmed(slot, oldest_anchor, max_count);
        let packages = self.access_history(select).await;
        let positions = &Vec::from_iter(packages.iter().map(|&(_, position)| position));
        let peers: Vec<_> = ((0..).zip(&epoch.roster().validators))
            .filter(|(_, validator)| validator.ed25519 != self.own_key)
            .map(|(index, validator)| (index, validator.to_peer()))
            .filter(|(_, peer)| !node.get_peer_state(&peer.id).is_unreachable)
            .collect();
        let query = |(index, peer): (ValIndex, PeerDetails)| async move {
            let answer = self.survey_peer(node, status, &peer, positions).await?;
            Some((index, peer, answer))
        };
        let empty_count = HolderCount { checked_slot: slot, ..Default::default() };
        let mut counts = vec![empty_count; packages.len()];
        let own_faults = node.get_fault_status();
        let (mut overloads, mut repair_statuses) = (own_faults.overloads.clone(), Vec::new());
        let mut faults = vec![Some(own_faults)];
        for (index, peer, answer) in query_peers(peers, query).await {
            survey.conditions.insert(index, answer.condition);
            survey.earlier_clock_count += usize::from(answer.is_clock_earlier);
            survey.ended_schedule_count += usize::from(answer.has_schedule_ended);
            repair_statuses.push((peer, answer.repair));
            overloads.extend(answer.faults.iter().flat_map(|faults| &faults.overloads).copied());
            faults.extend(answer.has_unrecoverable_shards.then_some(answer.faults));
            for (count, is_held) in counts.iter_mut().zip(answer.holdings) {
                count.holder_count += ValIndex::from(is_held);
                count.denial_count += ValIndex::from(!is_held);
            }
        }
        survey.end_instant = Some(Instant::now());
        survey.overloads = list_overloads(parameters, slot, overloads);
        survey.repair = Some(NetworkRepair::measure(node, status, repair_statuses, &faults).await);
        // Holders come and go with their disks, so only the ledger knows whether a package had a quorum.
        let mut decisions = Vec::new();
        for (&position, count) in positions.iter().zip(&counts) {
            decisions.push(match usize::from(count.holder_count) < parameters.quorum() {
                true => node.find_decision(position).await.ok().flatten(),
                false => None,
            });
        }
        self.access_history(move |history| {
            history.survey = survey;
            for (((key, _), count), decision) in packages.into_iter().zip(counts).zip(decisions) {
                history.record_holders(key, count, is_assurer, decision);
            }
        })
        .await;
        self.survey_end.notify_waiters();
    }

    async fn survey_peer(
        &self,
        node: &Node,
        own_status: &Status,
        peer: &PeerDetails,
        positions: &Vec<ListPosition>,
    ) -> Option<Answer> {
        let min_time = self.clock.now().saturating_sub(MAX_CLOCK_SKEW);
        let (status, custody, repair, faults, holdings) = tokio::join!(
            node.call_peer::<GetNodeStatus>(peer, &()),
            node.call_peer::<GetCustodyStatus>(peer, &()),
            node.call_peer::<GetRepairStatus>(peer, &()),
            node.call_peer::<GetFaultStatus>(peer, &()),
            OptionFuture::from(
                (!positions.is_empty()).then(|| node.call_peer::<CheckShards>(peer, positions))
            ),
        );
        let (status, custody, parameters) = (status?, custody?, self.schedule.parameters());
        let time = Duration::from_millis(status.time_ms);
        let is_skewed = !(min_time..=self.clock.now() + MAX_CLOCK_SKEW).contains(&time);
        let condition = match status.first_signable_anchor {
            _ if custody.is_disk_failing => Condition::FailingDisk,
            Some(_) => Condition::Working,
            // An unconfirmed local clock may be the wrong one.
            None if is_skewed && !own_status.is_syncing => Condition::Skewed,
            None => Condition::Syncing,
        };
        let epoch = parameters.get_epoch_index(parameters.get_slot(time));
        Some(Answer {
            condition,
            is_clock_earlier: status.first_signable_anchor.is_some() && time < min_time,
            has_schedule_ended: epoch >= status.schedule_end_epoch,
            has_unrecoverable_shards: custody.unrecoverable_shard_count > 0,
            // Release 0.3.0 does not serve CE 217.
            repair: repair.unwrap_or_else(|| custody.into()),
            faults,
            // A failing disk may refuse reads too, which must not hide `status`.
            holdings: holdings.flatten().unwrap_or_default(),
        })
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
