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

use crate::views::to_ms;

/// The anchor slots that are kept, counting the current one.
pub const SLOT_COUNT: Slot = 32;
/// A core's admission burst is four packages.
const MAX_ARRIVALS_PER_CELL: usize = 4;
const MAX_TIMELINE_COUNT: usize = 256;

/// The state of one core in one anchor slot. Of several packages, the last variant counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// The guarantee and this validator's shard were stored within the slot.
    Stored,
    /// The guarantee was stored within the slot, and the shard is missing.
    Guaranteed,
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
    has_shard: bool,
}

pub struct History {
    parameters: Parameters,
    arrivals: BTreeMap<(Slot, CoreIndex), Vec<Arrival>>,
    /// Finished work as a guarantor, oldest first.
    timelines: VecDeque<Timeline>,
}

impl History {
    pub fn new(parameters: Parameters) -> Self {
        Self { parameters, arrivals: BTreeMap::new(), timelines: VecDeque::new() }
    }

    /// Returns the arrival if it is new. Backfilled history is older than the kept slots.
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
        if cell.len() == MAX_ARRIVALS_PER_CELL {
            return None;
        }
        let elapsed = now.saturating_sub(self.parameters.get_slot_start(slot));
        // Most cells never get a second entry.
        cell.reserve_exact(1);
        cell.push(Arrival {
            package_hash,
            signers: guarantee.signers().collect(),
            bundle_len: guarantee.report().package_spec.len,
            arrival_ms: to_ms(elapsed),
            is_late: elapsed > self.parameters.slot_duration(),
            has_shard,
        });
        cell.last()
    }

    pub fn add_timeline(&mut self, timeline: Timeline) {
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
        for (&key, arrivals) in &self.arrivals {
            for arrival in arrivals {
                let state = match arrival {
                    Arrival { is_late: true, .. } => CellState::Late,
                    Arrival { has_shard: true, .. } => CellState::Stored,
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
