//! What happened on each core in recent slots, as this validator saw it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use coreguard_node::{Milestone, Timeline};
use coreguard_protocol::{
    CoreIndex, Parameters, Slot, ValIndex, VerifiedGuarantee, WorkPackageHash,
};
use serde::Serialize;

use super::stalls::Stall;
use crate::views::to_ms;

/// The anchor slots that are kept, counting the current one.
pub const SLOT_COUNT: Slot = 32;
const MAX_TIMELINE_COUNT: usize = 256;

/// The state of one core in one anchor slot. Of several packages, the last variant counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// No package is known, but this validator was down or syncing.
    Unobserved,
    /// No package is known, and two of the core's guarantors were unreachable.
    Stalled,
    /// The guarantee was stored after an absence of this validator, so its timing is unknown.
    Backfilled,
    /// As `Guaranteed`, and this validator has seen a quorum of assurances.
    Certified,
    /// The guarantee was stored within the slot, and the shard is held. A quorum is not confirmed.
    Guaranteed,
    /// The guarantee was stored within the slot, and the shard is missing.
    NoShard,
    /// The guarantee was stored, or this guarantor had a quorum, only after the slot.
    Late,
    /// This validator was a guarantor, and its attempt ended without a quorum.
    Failed,
}

/// A guarantee that this validator stored.
#[derive(Clone, Debug, Serialize)]
pub struct Arrival {
    package_hash: WorkPackageHash,
    signers: Vec<ValIndex>,
    bundle_len: u32,
    /// From the start of the anchor slot.
    pub arrival_ms: f64,
    pub is_late: bool,
    pub is_backfilled: bool,
    is_certified: bool,
    has_shard: bool,
}

pub struct History {
    parameters: Parameters,
    /// The slot after the last one in which this validator was down or syncing.
    first_observed_slot: Slot,
    /// The node's quota of stored reports per guarantor group bounds a cell's length.
    arrivals: BTreeMap<(Slot, CoreIndex), Vec<Arrival>>,
    stalls: BTreeMap<(Slot, CoreIndex), Stall>,
    /// Finished work as a guarantor, oldest first.
    timelines: VecDeque<Timeline>,
}

impl History {
    pub fn new(parameters: Parameters, start_slot: Slot) -> Self {
        Self {
            parameters,
            first_observed_slot: start_slot + 1,
            arrivals: BTreeMap::new(),
            stalls: BTreeMap::new(),
            timelines: VecDeque::new(),
        }
    }

    /// Records that this validator may have missed packages up to `slot`.
    pub fn mark_unobserved(&mut self, slot: Slot) {
        self.first_observed_slot = self.first_observed_slot.max(slot + 1);
    }

    pub fn is_observed(&self, slot: Slot) -> bool {
        slot >= self.first_observed_slot
    }

    pub fn add_stalls(&mut self, slot: Slot, stalls: Vec<Stall>) {
        self.stalls = self.stalls.split_off(&(slot.saturating_sub(SLOT_COUNT - 1), 0));
        self.stalls.extend(stalls.into_iter().map(|stall| ((slot, stall.core), stall)));
    }

    pub fn get_stall(&self, core: CoreIndex, slot: Slot) -> Option<&Stall> {
        self.stalls.get(&(slot, core))
    }

    /// Returns the arrival if it is new and anchored in the last `SLOT_COUNT` slots.
    pub fn add_arrival(
        &mut self,
        now: Duration,
        guarantee: &VerifiedGuarantee,
        has_shard: bool,
    ) -> Option<&Arrival> {
        let first_slot = self.parameters.get_slot(now).saturating_sub(SLOT_COUNT - 1);
        while self.arrivals.first_key_value().is_some_and(|(&(slot, _), _)| slot < first_slot) {
            self.arrivals.pop_first();
        }
        let (slot, package_hash) = (guarantee.anchor_slot(), guarantee.package_hash());
        if slot < first_slot {
            return None;
        }
        let cell = self.arrivals.entry((slot, guarantee.core())).or_default();
        if let Some(arrival) = cell.iter_mut().find(|entry| entry.package_hash == package_hash) {
            arrival.has_shard |= has_shard;
            return None;
        }
        let elapsed = now.saturating_sub(self.parameters.get_slot_start(slot));
        let is_after_slot = elapsed > self.parameters.slot_duration();
        // After its distribution window, a guarantee can only have come from the history sync.
        let was_missed = guarantee.slot() < self.first_observed_slot
            || self.parameters.get_slot(now) >= guarantee.get_distribution_end(&self.parameters);
        // Most cells never get a second entry.
        cell.reserve_exact(1);
        cell.push(Arrival {
            package_hash,
            signers: guarantee.signers().collect(),
            bundle_len: guarantee.report().package_spec.len,
            arrival_ms: to_ms(elapsed),
            is_late: is_after_slot && !was_missed,
            is_backfilled: is_after_slot && was_missed,
            is_certified: false,
            has_shard,
        });
        cell.last()
    }

    pub fn mark_certified(&mut self, core: CoreIndex, slot: Slot, hash: WorkPackageHash) {
        let mut arrivals = self.arrivals.get_mut(&(slot, core)).into_iter().flatten();
        if let Some(arrival) = arrivals.find(|arrival| arrival.package_hash == hash) {
            arrival.is_certified = true;
        }
    }

    /// Marks the package of `timeline` as certified if it has reached a quorum.
    pub fn record_quorum(&mut self, timeline: &Timeline) {
        if find_milestone(timeline, Milestone::Assured).is_some() {
            self.mark_certified(timeline.core, timeline.anchor_slot, timeline.package_hash);
        }
    }

    pub fn add_timeline(&mut self, timeline: Timeline) {
        self.record_quorum(&timeline);
        if self.timelines.len() == MAX_TIMELINE_COUNT {
            self.timelines.pop_front();
        }
        self.timelines.push_back(timeline);
    }

    pub fn get_arrivals(&self, core: CoreIndex, slot: Slot) -> &[Arrival] {
        self.arrivals.get(&(slot, core)).map_or(&[], Vec::as_slice)
    }

    pub fn timelines(&self) -> &VecDeque<Timeline> {
        &self.timelines
    }

    /// Returns each nonempty cell's state, and its time in milliseconds from the slot's start.
    pub fn build_cells(&self) -> BTreeMap<(Slot, CoreIndex), (CellState, u32)> {
        let mut cells = BTreeMap::new();
        let mut merge = |key, cell: (CellState, u32)| {
            let entry = cells.entry(key).or_insert(cell);
            *entry = cell.max(*entry);
        };
        for &key in self.stalls.keys() {
            merge(key, (CellState::Stalled, 0));
        }
        for (&key, arrivals) in &self.arrivals {
            for arrival in arrivals {
                let state = match arrival {
                    Arrival { is_late: true, .. } => CellState::Late,
                    Arrival { is_backfilled: true, .. } => CellState::Backfilled,
                    Arrival { has_shard: false, .. } => CellState::NoShard,
                    Arrival { is_certified: true, .. } => CellState::Certified,
                    _ => CellState::Guaranteed,
                };
                merge(key, (state, arrival.arrival_ms as u32));
            }
        }
        for timeline in &self.timelines {
            if let Some(cell) = self.find_problem(timeline) {
                merge((timeline.anchor_slot, timeline.core), cell);
            }
        }
        cells
    }

    /// Returns the cell for a timeline that failed or was late, which only a guarantor can know.
    fn find_problem(&self, timeline: &Timeline) -> Option<(CellState, u32)> {
        let Timeline { core, anchor_slot, package_hash, .. } = *timeline;
        let slot_start = self.parameters.get_slot_start(anchor_slot);
        let admission = timeline.admission_time.saturating_sub(slot_start);
        if let Some(elapsed) = find_milestone(timeline, Milestone::Assured) {
            let total = admission + elapsed;
            let is_late = total > self.parameters.slot_duration();
            return is_late.then_some((CellState::Late, total.as_millis() as u32));
        }
        // If it failed before the guarantee, its co-guarantors may have succeeded without it.
        let is_completed_by_others = find_milestone(timeline, Milestone::Guaranteed).is_none()
            && self
                .get_arrivals(core, anchor_slot)
                .iter()
                .any(|entry| entry.package_hash == package_hash);
        (timeline.refusal.is_some() && !is_completed_by_others)
            .then_some((CellState::Failed, admission.as_millis() as u32))
    }
}

/// Returns the time from admission to `milestone`.
pub fn find_milestone(timeline: &Timeline, milestone: Milestone) -> Option<Duration> {
    timeline.milestones.iter().find(|entry| entry.0 == milestone).map(|entry| entry.1)
}

/// Iterates over the milestones, each with the time since the one before it.
pub fn iterate_stages(timeline: &Timeline) -> impl Iterator<Item = (Milestone, Duration)> {
    timeline.milestones.iter().scan(Duration::ZERO, |previous, &(milestone, elapsed)| {
        Some((milestone, elapsed.saturating_sub(std::mem::replace(previous, elapsed))))
    })
}
