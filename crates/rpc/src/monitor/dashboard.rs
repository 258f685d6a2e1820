//! The data that the dashboard shows.

use std::{cmp::Reverse, collections::BTreeMap, net::SocketAddr, time::Duration};

use coreguard_node::{Milestone, Timeline};
use coreguard_protocol::{ChainView, CoreIndex, Epoch, EpochIndex, Parameters, Slot, ValIndex};
use coreguard_runtime::{Clock, Pool, SystemClock, run_blocking};
use coreguard_tickets::Timing;
use jam_types::AnyHash;
use serde::Serialize;

use super::{
    history::{Arrival, CellState, SLOT_COUNT, iterate_stages},
    stalls::{Stall, list_stalls},
};
use crate::{
    backend::Backend,
    error::Error,
    views::{OwnTicketView, TimelineView, to_ms},
};

const SLOW_PEER_COUNT: usize = 8;

#[derive(Clone, Serialize)]
pub struct Dashboard {
    network_id: AnyHash,
    parameters: Parameters,
    quorum: usize,
    time_ms: u64,
    slot: Slot,
    validator_index: Option<ValIndex>,
    readiness_error: Option<String>,
    connected_count: usize,
    unreachable_count: usize,
    schedule_end_slot: Slot,
    unsynced_slot_count: Slot,
    missing_shard_count: usize,
    damaged_record_count: u64,
    store_bytes: u64,
    disk: Option<Disk>,
    /// Newest first.
    slots: Vec<SlotRow>,
    stages: Vec<StageLatency>,
    stalls: Vec<Stall>,
    /// Every faulty peer, and then the `SLOW_PEER_COUNT` slowest of the others.
    slowest_peers: Vec<Peer>,
    lottery: Option<Lottery>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Disk {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Serialize)]
struct SlotRow {
    slot: Slot,
    /// By core: its state, and the milliseconds from the slot's start.
    cells: Vec<Option<(CellState, u32)>>,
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

/// Everything that this validator knows about one core in one anchor slot.
#[derive(Clone, Serialize)]
pub struct CoreDetails {
    core: CoreIndex,
    slot: Slot,
    /// Whether `arrivals` has every package that this validator stored.
    is_observed: bool,
    stall: Option<Stall>,
    guarantors: Vec<Peer>,
    arrivals: Vec<Arrival>,
    timelines: Vec<TimelineView>,
}

impl Backend {
    pub async fn build_dashboard(&self) -> Dashboard {
        let (disk, lottery) = (self.measure_disk().await, self.build_lottery().await);
        let (parameters, status) = (self.parameters(), self.node.get_status());
        Dashboard {
            network_id: self.node.schedule().network().id().into(),
            parameters: parameters.clone(),
            quorum: parameters.quorum(),
            time_ms: SystemClock.now().as_millis() as u64,
            slot: status.slot,
            validator_index: status.validator_index,
            readiness_error: self.check_readiness(&status).err().map(|error| error.to_string()),
            connected_count: status.network.connected_validators,
            unreachable_count: status.network.unreachable_validators,
            schedule_end_slot: parameters.get_epoch_start(status.sync.schedule_end_epoch),
            unsynced_slot_count: status.custody.unsynced_slot_count,
            missing_shard_count: status.missing_shard_count,
            damaged_record_count: status.store.damaged_count,
            store_bytes: status.store.section_bytes + status.store.index_bytes,
            disk,
            slots: self.build_slot_rows(status.slot),
            stages: self.build_stage_latencies(status.slot),
            stalls: list_stalls(&self.node, status.slot),
            slowest_peers: self.list_slowest_peers(status.slot),
            lottery,
        }
    }

    pub fn build_core_details(&self, core: CoreIndex, slot: Slot) -> Result<CoreDetails, Error> {
        let guarantors = self.list_guarantors(core, slot)?;
        let timelines =
            self.list_timelines(|timeline| (timeline.core, timeline.anchor_slot) == (core, slot));
        let is_recent = self.node.get_status().slot.saturating_sub(slot) < SLOT_COUNT;
        let history = self.monitor.update_history();
        let arrivals =
            if is_recent { history.get_arrivals(core, slot).to_vec() } else { Vec::new() };
        let is_observed = is_recent && history.is_observed(slot);
        let stall = history.get_stall(core, slot).cloned();
        Ok(CoreDetails { core, slot, is_observed, stall, guarantors, arrivals, timelines })
    }

    pub fn list_guarantors(&self, core: CoreIndex, slot: Slot) -> Result<Vec<Peer>, Error> {
        self.check_core(core)?;
        let epoch = self.node.schedule().get_epoch_at(slot).ok_or(Error::UnknownSlot(slot))?;
        Ok(self.list_peers(&epoch, epoch.get_guarantors(core, slot).into_iter().flatten()))
    }

    /// Returns the finished and then the running timelines that `is_match` accepts.
    pub fn list_timelines(&self, is_match: impl Fn(&Timeline) -> bool) -> Vec<TimelineView> {
        let get_key = |timeline: &Timeline| (timeline.package_hash, timeline.admission_time);
        let mut running = self.node.list_timelines();
        let history = self.monitor.update_history();
        let finished = history.timelines();
        running.retain(|timeline| finished.iter().all(|other| get_key(other) != get_key(timeline)));
        (finished.iter().map(|timeline| (timeline, true)))
            .chain(running.iter().map(|timeline| (timeline, false)))
            .filter(|(timeline, _)| is_match(timeline))
            .map(|(timeline, is_finished)| {
                TimelineView::new(self.parameters(), timeline, is_finished)
            })
            .collect()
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

    fn build_slot_rows(&self, current_slot: Slot) -> Vec<SlotRow> {
        let running = self.node.list_timelines();
        let mut history = self.monitor.update_history();
        // A timeline finishes long after its quorum if a validator is down.
        running.iter().for_each(|timeline| history.record_quorum(timeline));
        let (cells, cores) = (history.build_cells(), 0..self.parameters().core_count());
        let build_row = |slot| {
            let default = (!history.is_observed(slot)).then_some((CellState::Unobserved, 0));
            let get_cell = |core| cells.get(&(slot, core)).copied().or(default);
            SlotRow { slot, cells: cores.clone().map(get_cell).collect() }
        };
        (0..=current_slot).rev().take(SLOT_COUNT as usize).map(build_row).collect()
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

    fn list_slowest_peers(&self, slot: Slot) -> Vec<Peer> {
        let Some(epoch) = self.node.schedule().get_epoch_at(slot) else { return Vec::new() };
        let mut peers = self.list_peers(&epoch, 0..self.parameters().validator_count);
        peers.retain(|peer| peer.connection != Connection::Local);
        peers.sort_by_key(|peer| {
            let delay_ms: f64 = [peer.round_trip_ms, peer.reply_delay_ms].iter().flatten().sum();
            Reverse((peer.connection, peer.has_sent_bad_reply, (delay_ms * 1_000.0) as u64))
        });
        let is_faulty =
            |peer: &Peer| peer.connection != Connection::Connected || peer.has_sent_bad_reply;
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
