//! What happened on each core in recent slots, as this validator saw it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use coreguard_node::{EventKind, Milestone, Timeline};
use coreguard_protocol::{
    CoreIndex, Parameters, Slot, ValIndex, VerifiedGuarantee, WorkPackageHash,
    messages::ListPosition,
};

use super::{
    health::Health,
    package::{Arrival, Evidence, HolderCount},
    status_poll::StatusPoll,
};
use crate::views::to_ms;

/// The anchor slots of the grid, counting the current one.
pub const SLOT_COUNT: Slot = 32;
const MAX_TIMELINE_COUNT: usize = 256;
/// Beyond this count, packages that are older than the grid are dropped. The node's quota of stored
/// reports per guarantor group bounds the rest.
const MAX_PACKAGE_COUNT: usize = 16_384;
/// The heartbeat updates the history at least every 1.6 s, so a longer gap is a pause of the process.
const MIN_PAUSE: Duration = Duration::from_secs(3);
/// How long the connections to live peers may take to recover from a pause or a cut.
const MAX_RECONNECTION_TIME: Duration = Duration::from_secs(10);

/// The anchor slot, the core and the hash.
pub type PackageKey = (Slot, CoreIndex, WorkPackageHash);

pub struct History {
    parameters: Parameters,
    /// The slot after the last one in which this validator was down, interrupted, syncing or unable to
    /// store.
    pub first_observed_slot: Slot,
    /// The slot after the last pause or cut and the reconnection. Until then, delays and unreachable
    /// peers may be this validator's own fault.
    interruption_end_slot: Slot,
    /// Whether a quorum was unreachable, and the reachable validators have not been a quorum since.
    is_isolated: bool,
    update_instant: Instant,
    /// The values are boxed because a third of a tree's capacity is unused.
    packages: BTreeMap<PackageKey, Box<Evidence>>,
    /// The worst assessment of each of the grid's slots.
    health_by_slot: BTreeMap<Slot, Health>,
    is_in_outage: bool,
    /// Finished work as a guarantor, oldest first.
    timelines: VecDeque<Timeline>,
    pub survey: StatusPoll,
}

impl History {
    pub fn new(parameters: Parameters, start_slot: Slot) -> Self {
        Self {
            parameters,
            first_observed_slot: start_slot + 1,
            interruption_end_slot: 0,
            is_isolated: false,
            update_instant: Instant::now(),
            packages: BTreeMap::new(),
            health_by_slot: BTreeMap::new(),
            is_in_outage: false,
            timelines: VecDeque::new(),
            survey: StatusPoll::default(),
        }
    }

    /// Records that this validator may have missed packages up to `slot`.
    pub fn mark_unobserved(&mut self, slot: Slot) {
        self.first_observed_slot = self.first_observed_slot.max(slot + 1);
    }

    /// Records an interruption if the process was paused since the last call.
    pub fn detect_pause(&mut self, slot: Slot) {
        let gap = std::mem::replace(&mut self.update_instant, Instant::now()).elapsed();
        if gap >= MIN_PAUSE {
            self.record_interruption(slot, gap.min(MAX_RECONNECTION_TIME));
        }
    }

    fn record_interruption(&mut self, slot: Slot, reconnection_time: Duration) {
        let slot_count = reconnection_time.div_duration_f64(self.parameters.slot_duration()).ceil();
        let end_slot = slot.saturating_add(slot_count as Slot + 1);
        self.interruption_end_slot = self.interruption_end_slot.max(end_slot);
        self.mark_unobserved(end_slot - 1);
        self.is_in_outage = false;
    }

    /// Records an interruption while the unreachable validators could be a quorum that works.
    fn detect_isolation(&mut self, health: &Health) {
        let (count, quorum) = (health.unreachable.len(), self.parameters.quorum());
        let can_reach_quorum = count + quorum <= self.parameters.validator_count.into();
        self.is_isolated = count >= quorum || (self.is_isolated && !can_reach_quorum);
        if self.is_isolated {
            self.record_interruption(health.slot, MAX_RECONNECTION_TIME);
            // A cut is detected peer by peer, so it first looks like an outage of a few.
            while let Some(last) = self.health_by_slot.last_entry()
                && !last.get().unreachable.is_empty()
            {
                last.remove();
            }
        }
    }

    /// Records the network's current state, and drops what is too old.
    pub fn record_health(&mut self, health: Health) {
        let (slot, first_slot) = (health.slot, get_first_grid_slot(health.slot));
        self.detect_isolation(&health);
        let is_reliable = slot >= self.interruption_end_slot || health.unreachable.is_empty();
        self.is_in_outage = is_reliable && health.is_outage();
        self.health_by_slot = self.health_by_slot.split_off(&first_slot);
        let worst = self.health_by_slot.get(&slot);
        if is_reliable && worst.is_none_or(|worst| worst.get_severity() <= health.get_severity()) {
            self.health_by_slot.insert(slot, health);
        }
        if self.packages.len() > MAX_PACKAGE_COUNT {
            self.packages.retain(|key, evidence| is_visible(key, evidence, slot));
        }
    }

    /// Returns the first assessment in `slots` by which `core` could not get a certificate.
    pub fn find_outage(&self, core: CoreIndex, slots: RangeInclusive<Slot>) -> Option<&Health> {
        let mut assessments = self.health_by_slot.range(slots).map(|(_, health)| health);
        assessments.find(|health| health.is_blocking(core))
    }

    /// Records that the store has `guarantee`.
    pub fn add_stored(&mut self, guarantee: &VerifiedGuarantee, has_shard: bool) -> &mut Evidence {
        let key = (guarantee.anchor_slot(), guarantee.core(), guarantee.package_hash());
        let evidence = self.packages.entry(key).or_default();
        evidence.guarantee.get_or_insert_with(|| guarantee.into());
        evidence.has_shard |= has_shard;
        evidence
    }

    /// Records that the store no longer has the shard of `key`.
    pub fn remove_shard(&mut self, key: PackageKey) {
        self.packages.entry(key).and_modify(|evidence| evidence.has_shard = false);
    }

    /// Returns the arrival if it is new and anchored in the last `SLOT_COUNT` slots.
    pub fn add_arrival(
        &mut self,
        now: Duration,
        guarantee: &VerifiedGuarantee,
        has_shard: bool,
    ) -> Option<Arrival> {
        let (slot, current_slot) = (guarantee.anchor_slot(), self.parameters.get_slot(now));
        if slot < get_first_grid_slot(current_slot) {
            return None;
        }
        let elapsed = now.saturating_sub(self.parameters.get_slot_start(slot));
        let is_after_slot = elapsed > self.parameters.slot_duration();
        // After its distribution window, a guarantee can only have come from the history sync.
        let was_missed = guarantee.slot() < self.first_observed_slot
            || current_slot >= guarantee.get_distribution_end(&self.parameters);
        let is_in_outage = self.is_in_outage;
        let evidence = self.add_stored(guarantee, has_shard);
        if evidence.arrival.is_some() {
            return None;
        }
        let is_backfilled = is_after_slot && was_missed;
        let is_late = is_after_slot && !was_missed;
        evidence.has_arrived_in_outage = is_in_outage && !is_backfilled;
        evidence.arrival = Some(Arrival { arrival_ms: to_ms(elapsed), is_late, is_backfilled });
        evidence.arrival
    }

    pub fn record_timeline(&mut self, timeline: &Timeline, is_finished: bool) {
        let key = (timeline.anchor_slot, timeline.core, timeline.package_hash);
        self.packages.entry(key).or_default().record_timeline(
            &self.parameters,
            timeline,
            is_finished,
            timeline.anchor_slot < self.interruption_end_slot,
        );
    }

    pub fn add_finished_timeline(&mut self, timeline: Timeline) {
        self.record_timeline(&timeline, true);
        if self.timelines.len() == MAX_TIMELINE_COUNT {
            self.timelines.pop_front();
        }
        self.timelines.push_back(timeline);
    }

    pub fn timelines(&self) -> &VecDeque<Timeline> {
        &self.timelines
    }

    /// Returns up to `max_count` packages to survey: those whose details are shown, then those that
    /// were late or are undecided after a survey, then the newest.
    pub fn select_unconfirmed(
        &self,
        slot: Slot,
        oldest_anchor: Slot,
        max_count: usize,
    ) -> Vec<(PackageKey, ListPosition)> {
        // Peers deny holding what they have deleted, which is no evidence against its quorum.
        let mut candidates: Vec<_> = (self.packages.iter())
            .filter(|(key, evidence)| key.0 >= oldest_anchor && is_visible(key, evidence, slot))
            .filter_map(|(key, evidence)| Some((key, evidence, evidence.get_unconfirmed_report()?)))
            .collect();
        candidates.sort_by_key(|&(key, evidence, _)| {
            let checked_slot = evidence.holders.map(|count| count.checked_slot);
            let is_suspect =
                checked_slot.is_some() || evidence.arrival.is_some_and(|arrival| arrival.is_late);
            (Reverse(evidence.viewed_slot), !is_suspect, checked_slot, Reverse(key.0))
        });
        (candidates.into_iter().take(max_count))
            .map(|(&key, _, report_hash)| (key, ListPosition { anchor_slot: key.0, report_hash }))
            .collect()
    }

    /// Records the peers' `count`, to which it adds this validator if it `is_assurer`, and the ledger's
    /// `decision`.
    pub fn record_holders(
        &mut self,
        key: PackageKey,
        mut count: HolderCount,
        is_assurer: bool,
        decision: Option<EventKind>,
    ) {
        if let Some(evidence) = self.packages.get_mut(&key) {
            count.holder_count += ValIndex::from(is_assurer && evidence.has_shard);
            count.denial_count += ValIndex::from(is_assurer && !evidence.has_shard);
            evidence.record_holders(&self.parameters, key.0, count, decision);
        }
    }

    pub fn iterate_packages(
        &self,
        core: CoreIndex,
        slot: Slot,
    ) -> impl Iterator<Item = (WorkPackageHash, &Evidence)> {
        let range = (slot, core, [0; 32].into())..=(slot, core, [u8::MAX; 32].into());
        self.packages.range(range).map(|(key, evidence)| (key.2, &**evidence))
    }

    pub fn find_package(&self, hash: WorkPackageHash) -> Option<PackageKey> {
        self.packages.keys().find(|key| key.2 == hash).copied()
    }
}

pub fn get_first_grid_slot(current_slot: Slot) -> Slot {
    current_slot.saturating_sub(SLOT_COUNT - 1)
}

/// Returns whether a package is in the grid, or was selected within the grid's slots.
fn is_visible(&(anchor_slot, ..): &PackageKey, evidence: &Evidence, current_slot: Slot) -> bool {
    anchor_slot.max(evidence.viewed_slot.unwrap_or(0)) >= get_first_grid_slot(current_slot)
}

/// Iterates over the milestones, each with the time since the one before it.
pub fn iterate_stages(timeline: &Timeline) -> impl Iterator<Item = (Milestone, Duration)> {
    timeline.milestones.iter().scan(Duration::ZERO, |previous, &(milestone, elapsed)| {
        Some((milestone, elapsed.saturating_sub(std::mem::replace(previous, elapsed))))
    })
}
