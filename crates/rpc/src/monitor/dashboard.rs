//! The data that the dashboard shows.

use std::{cmp::Reverse, collections::BTreeMap, net::SocketAddr, time::Duration};

use coreguard_node::{Milestone, Timeline};
use coreguard_protocol::{
    ChainView, CoreIndex, Epoch, EpochIndex, Parameters, Slot, ValIndex, WorkPackageHash,
    messages::RepairBacklog,
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_tickets::Timing;
use jam_types::AnyHash;
use parking_lot::MutexGuard;
use serde::Serialize;
use tokio::time::{Instant, timeout};

use super::{
    cells::{Grid, Position},
    health::Health,
    history::{History, SLOT_COUNT, iterate_stages},
    holders::NetworkRepair,
    ledger::LedgerHealth,
    overload::Overload,
    status_poll::{StatusPoll, get_survey_interval},
};
use crate::{
    backend::Backend,
    error::Error,
    views::{OwnTicketView, TimelineView, to_ms},
};

const SLOW_PEER_COUNT: usize = 8;
/// An open page asks every second, so after a longer gap it was closed or hidden, or this process paused.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(2);
/// How long the first request after such a gap waits for a new survey.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize)]
pub struct Dashboard {
    network_id: AnyHash,
    parameters: Parameters,
    quorum: usize,
    time_ms: u64,
    slot: Slot,
    validator_index: Option<ValIndex>,
    readiness_error: Option<String>,
    health: Health,
    ledger: LedgerHealth,
    overloads: Vec<Overload>,
    repair: Option<Repair>,
    recovery_threshold: usize,
    start_slot: Slot,
    schedule_end_slot: Slot,
    unsynced_slot_count: Slot,
    missing_shard_count: usize,
    damaged_record_count: u64,
    store_bytes: u64,
    disk: Option<Disk>,
    #[serde(flatten)]
    grid: Grid,
    stages: Vec<StageLatency>,
    /// Every faulty peer, and then the `SLOW_PEER_COUNT` slowest of the others.
    slowest_peers: Vec<Peer>,
    lottery: Option<Lottery>,
}

/// The state of repair at the validators that have answered.
#[derive(Clone, Serialize)]
struct Repair {
    checked_slot: Slot,
    fewest_holders: Option<usize>,
    missing_shard_count: u64,
    missing_bytes: u64,
    remaining_ms: Option<f64>,
}

impl From<NetworkRepair> for Repair {
    fn from(NetworkRepair { checked_slot, fewest_holders, backlog }: NetworkRepair) -> Self {
        let RepairBacklog { missing_shard_count, missing_bytes, remaining_time } = backlog;
        let remaining_ms = remaining_time.map(to_ms);
        Self { checked_slot, fewest_holders, missing_shard_count, missing_bytes, remaining_ms }
    }
}

/// A series of requests for the dashboard without a gap.
#[derive(Clone, Copy)]
pub struct Viewing {
    start_instant: Instant,
    last_request_instant: Instant,
}

#[derive(Clone, Copy, Serialize)]
pub struct Disk {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Serialize)]
struct StageLatency {
    milestone: Milestone,
    sample_count: usize,
    median_ms: f64,
    max_ms: f64,
}

#[derive(Clone, Serialize)]
struct Lottery {
    epoch: EpochIndex,
    pooled_count: usize,
    window_start_ms: u64,
    window_end_ms: u64,
    own_tickets: Vec<OwnTicketView>,
}

/// A validator, and this validator's connection to it.
#[derive(Clone, Serialize)]
pub struct Peer {
    index: ValIndex,
    ed25519: AnyHash,
    address: SocketAddr,
    connection: Connection,
    round_trip_ms: Option<f64>,
    /// How much later than the median its recent replies to fetches were.
    reply_delay_ms: Option<f64>,
    has_sent_bad_reply: bool,
}

/// From the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Connection {
    Local,
    Connected,
    Disconnected,
    Unreachable,
}

impl Backend {
    pub async fn build_dashboard(&self, selection: Option<Position>) -> Dashboard {
        let survey = self.fetch_current_survey().await;
        let (disk, lottery) = (self.measure_disk().await, self.build_lottery().await);
        let (parameters, status) = (self.parameters(), self.node.get_status());
        let health = Health::assess(&self.node, &status, &survey);
        if survey.slot.is_some() {
            self.monitor.update_history().record_health(health.clone());
        }
        // With a wrong clock or after the schedule's end, no record covers `status.slot`.
        let epoch = self.node.schedule().get_latest_epoch(parameters.get_epoch_index(status.slot));
        let grid = self.build_grid(&status, selection).await;
        Dashboard {
            network_id: self.node.schedule().network().id().into(),
            parameters: parameters.clone(),
            quorum: parameters.quorum(),
            time_ms: self.node.get_clock().now().as_millis() as u64,
            slot: status.slot,
            validator_index: epoch.find_validator(&self.monitor.own_key),
            readiness_error: self.check_readiness(&status).err().map(|error| error.to_string()),
            ledger: self.assess_ledger(&status),
            overloads: survey.overloads,
            repair: survey.repair.map(Into::into),
            recovery_threshold: parameters.recovery_threshold(),
            start_slot: self.monitor.start_slot,
            schedule_end_slot: parameters.get_epoch_start(status.sync.schedule_end_epoch),
            unsynced_slot_count: status.custody.unsynced_slot_count,
            missing_shard_count: status.missing_shard_count,
            damaged_record_count: status.store.damaged_count,
            store_bytes: status.store.section_bytes + status.store.index_bytes,
            disk,
            grid,
            stages: self.build_stage_latencies(status.slot),
            slowest_peers: self.list_slowest_peers(status.slot, &health),
            health,
            lottery,
        }
    }

    /// Returns the last survey, or an empty one if that is older than those of an open page.
    async fn fetch_current_survey(&self) -> StatusPoll {
        let (monitor, now) = (&self.monitor, Instant::now());
        let start_instant = {
            let mut viewing = monitor.viewing.lock();
            let start_instant = viewing
                .filter(|viewing| now - viewing.last_request_instant <= MAX_REQUEST_GAP)
                .map_or(now, |viewing| viewing.start_instant);
            *viewing = Some(Viewing { start_instant, last_request_instant: now });
            start_instant
        };
        let interval = get_survey_interval(self.parameters().validator_count);
        let get_current = || {
            let survey = &monitor.history.lock().survey;
            (survey.start_instant? + interval >= start_instant).then(|| survey.clone())
        };
        let survey_end = monitor.survey_end.notified();
        monitor.survey_request.notify_one();
        if get_current().is_none() {
            let _ = timeout(SURVEY_TIMEOUT, survey_end).await;
        }
        get_current().unwrap_or_default()
    }

    pub fn list_guarantors(&self, core: CoreIndex, slot: Slot) -> Result<Vec<Peer>, Error> {
        self.check_core(core)?;
        let epoch = self.node.schedule().get_epoch_at(slot).ok_or(Error::UnknownSlot(slot))?;
        Ok(self.list_peers(&epoch, epoch.get_guarantors(core, slot).into_iter().flatten()))
    }

    /// Returns the finished and running timelines of a package, oldest first.
    pub fn list_timelines(&self, hash: WorkPackageHash) -> Vec<TimelineView> {
        let history = self.monitor.update_history();
        let running = self.list_running_timelines(&history);
        let mut timelines: Vec<_> = (history.timelines().iter().map(|timeline| (timeline, true)))
            .chain(running.iter().map(|timeline| (timeline, false)))
            .filter(|(timeline, _)| timeline.package_hash == hash)
            .collect();
        timelines.sort_by_key(|(timeline, _)| timeline.admission_time);
        (timelines.into_iter())
            .map(|(timeline, is_finished)| {
                TimelineView::new(self.parameters(), timeline, is_finished)
            })
            .collect()
    }

    /// Returns the history with the running timelines too. A timeline finishes long after its
    /// quorum if a validator is down.
    pub(super) fn update_history(&self) -> MutexGuard<'_, History> {
        let mut history = self.monitor.update_history();
        for timeline in self.list_running_timelines(&history) {
            history.record_timeline(&timeline, false);
        }
        history
    }

    fn list_running_timelines(&self, history: &History) -> Vec<Timeline> {
        let get_key = |timeline: &Timeline| (timeline.package_hash, timeline.admission_time);
        let (mut running, finished) = (self.node.list_timelines(), history.timelines());
        running.retain(|timeline| finished.iter().all(|other| get_key(other) != get_key(timeline)));
        running
    }

    pub(super) async fn measure_disk(&self) -> Option<Disk> {
        let directory = self.data_directory.clone();
        let stats = run_blocking(Pool::Short, move || rustix::fs::statvfs(directory)).await.ok()?;
        let to_bytes = |block_count| block_count * stats.f_frsize;
        Some(Disk {
            available_bytes: to_bytes(stats.f_bavail),
            total_bytes: to_bytes(stats.f_blocks),
        })
    }

    fn build_stage_latencies(&self, current_slot: Slot) -> Vec<StageLatency> {
        let mut samples: BTreeMap<Milestone, Vec<Duration>> = BTreeMap::new();
        let history = self.monitor.update_history();
        let recent = (history.timelines().iter())
            .filter(|timeline| current_slot.saturating_sub(timeline.anchor_slot) < SLOT_COUNT);
        for (milestone, duration) in recent.flat_map(iterate_stages) {
            samples.entry(milestone).or_default().push(duration);
        }
        (samples.into_iter())
            .map(|(milestone, mut durations)| {
                durations.sort_unstable();
                let sample_count = durations.len();
                let [median_ms, max_ms] =
                    [sample_count / 2, sample_count - 1].map(|index| to_ms(durations[index]));
                StageLatency { milestone, sample_count, median_ms, max_ms }
            })
            .collect()
    }

    fn list_slowest_peers(&self, slot: Slot, health: &Health) -> Vec<Peer> {
        let Some(epoch) = self.node.schedule().get_epoch_at(slot) else { return Vec::new() };
        let mut peers = self.list_peers(&epoch, 0..self.parameters().validator_count);
        peers.retain(|peer| peer.connection != Connection::Local);
        let is_faulty = |peer: &Peer| {
            peer.connection != Connection::Connected
                || peer.has_sent_bad_reply
                || health.is_faulty(peer.index)
                || health.silent.contains(&peer.index)
        };
        peers.sort_by_cached_key(|peer| {
            let delay_ms: f64 = [peer.round_trip_ms, peer.reply_delay_ms].iter().flatten().sum();
            Reverse((peer.connection, is_faulty(peer), (delay_ms * 1_000.0) as u64))
        });
        peers.truncate(peers.partition_point(is_faulty) + SLOW_PEER_COUNT);
        peers
    }

    fn list_peers(&self, epoch: &Epoch, indices: impl Iterator<Item = ValIndex>) -> Vec<Peer> {
        let (own_index, stats) =
            (self.node.get_status().validator_index, self.node.get_recovery_stats());
        let build_peer = |index| {
            let peer = epoch.get_validator(index).to_peer();
            let state = self.node.get_peer_state(&peer.id);
            let connection = match (state.is_connected, state.is_unreachable) {
                _ if own_index == Some(index) => Connection::Local,
                (_, true) => Connection::Unreachable,
                (true, _) => Connection::Connected,
                _ => Connection::Disconnected,
            };
            let reply_delay = stats.slowest_peers.iter().find(|(id, _)| *id == peer.id);
            Peer {
                index,
                ed25519: peer.id.0.to_bytes().into(),
                address: peer.addr.into(),
                connection,
                round_trip_ms: state.rtt.map(to_ms),
                reply_delay_ms: reply_delay.map(|&(_, delay)| to_ms(delay)),
                has_sent_bad_reply: stats.bad_responders.contains(&peer.id),
            }
        };
        indices.map(build_peer).collect()
    }

    async fn build_lottery(&self) -> Option<Lottery> {
        let status = self.get_lottery_status(None).await.ok()?;
        let timing = Timing::new(self.parameters(), status.epoch);
        Some(Lottery {
            epoch: status.epoch,
            pooled_count: status.pool.len(),
            window_start_ms: timing.window_start.as_millis() as u64,
            window_end_ms: timing.window_end.as_millis() as u64,
            own_tickets: status.own_tickets.iter().flatten().map(Into::into).collect(),
        })
    }
}
