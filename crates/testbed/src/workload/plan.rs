//! Every package and read of a run, drawn from the seed. All hosts derive the same plan.

use rand::{Rng, seq::IndexedRandom};

use crate::scenario::{Defect, Load, ProgramKind, Reads, Resend, Rollup, Scenario};

/// The draws for one package. Its imports are chosen later, among the packages that exist then.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct PlannedPackage {
    pub id: u32,
    pub rollup: usize,
    /// The slot whose load it was drawn from.
    pub slot: u32,
    pub due_slot: f64,
    /// Whether it is its rollup's first in the slot in which it is due.
    pub is_first: bool,
    pub input_len: usize,
    pub import_count: usize,
    pub import_age: usize,
    pub source_count: usize,
    pub export_count: usize,
    pub program: ProgramKind,
    pub refine_ms: f64,
    pub defect: Option<Defect>,
    pub resends: Vec<Resend>,
}

/// The draws for one read, which takes the nearest available package.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct PlannedRead {
    pub id: u32,
    /// The index of its `[[reads]]` table.
    pub table: usize,
    pub due_slot: f64,
    pub rollup: usize,
    pub written_slot: f64,
}

/// Returns the packages of all `rollups`, rollup by rollup.
pub fn plan_packages(scenario: &Scenario, rollups: &[Rollup]) -> Vec<PlannedPackage> {
    let mut plan = Vec::new();
    for (rollup, spec) in rollups.iter().enumerate() {
        let mut rng = scenario.derive_rng(("packages", rollup as u32));
        let mut packages = Vec::new();
        let phase_share: f64 = scenario.derive_rng(("phase", rollup as u32)).random();
        for slot in 0..scenario.slots.ceil() as u32 {
            let load = scenario.rollups[spec.class].get_load(slot.into());
            if let Some(interval_ms) = load.interval_ms {
                let interval_slots = interval_ms / scenario.get_written_slot_ms();
                for due_slot in list_periodic_slots(slot, interval_slots, phase_share) {
                    let package = draw_package(scenario, load, rollup, slot, &mut rng);
                    packages.push(PlannedPackage { due_slot, ..package });
                }
                continue;
            }
            for _ in 0..draw_arrival_count(load.per_slot, &mut rng) {
                packages.push(draw_package(scenario, load, rollup, slot, &mut rng));
            }
        }
        packages.retain(|package| package.due_slot < scenario.slots);
        packages.sort_by(|left, right| left.due_slot.total_cmp(&right.due_slot));
        let mut previous_slot = None;
        for package in packages {
            let slot = Some(package.due_slot as u32);
            let is_first = std::mem::replace(&mut previous_slot, slot) != slot;
            plan.push(PlannedPackage { id: plan.len() as u32, is_first, ..package });
        }
    }
    plan
}

/// Iterates over the times within `slot` that are `phase_share` into a period of `interval_slots`.
fn list_periodic_slots(
    slot: u32,
    interval_slots: f64,
    phase_share: f64,
) -> impl Iterator<Item = f64> {
    let count_before = |slot: u32| (f64::from(slot) / interval_slots - phase_share).ceil() as u64;
    (count_before(slot)..count_before(slot + 1))
        .map(move |index| (index as f64 + phase_share) * interval_slots)
}

fn draw_package(
    scenario: &Scenario,
    load: &Load,
    rollup: usize,
    slot: u32,
    rng: &mut impl Rng,
) -> PlannedPackage {
    let mut defect_draw: f64 = rng.random();
    let defect = load.invalid.iter().find_map(|(&defect, probability)| {
        defect_draw -= probability;
        (defect_draw < 0.0).then_some(defect)
    });
    let resends = (load.resend.iter())
        .filter_map(|(&resend, &probability)| rng.random_bool(probability).then_some(resend))
        .collect();
    PlannedPackage {
        id: 0,
        rollup,
        slot,
        due_slot: f64::from(slot) + load.offset_ms.draw(rng) / scenario.get_written_slot_ms(),
        is_first: false,
        input_len: load.bytes.draw_count(rng),
        import_count: load.imports.draw_count(rng).min(jam_types::max_imports() as usize),
        import_age: load.import_age.draw_count(rng),
        source_count: load.import_sources.draw_count(rng),
        export_count: load.exports.draw_count(rng).min(jam_types::max_exports() as usize),
        program: load.program,
        refine_ms: load.refine_ms.draw(rng),
        defect,
        resends,
    }
}

/// Returns the reads of all `[[reads]]` tables.
pub fn plan_reads(scenario: &Scenario, rollups: &[Rollup]) -> Vec<PlannedRead> {
    let mut plan = Vec::new();
    for (table, spec) in scenario.reads.iter().enumerate() {
        let mut rng = scenario.derive_rng(("reads", table as u32));
        // The class is drawn first, so that a class of few rollups is read as often as the others.
        let rollups_by_class: Vec<Vec<usize>> = (scenario
            .select_classes(&spec.classes)
            .into_iter())
        .map(|class| (0..rollups.len()).filter(|&index| rollups[index].class == class).collect())
        .collect();
        let end_slot = spec.slots.end.min(scenario.slots);
        for slot in spec.slots.start as u32..end_slot.ceil() as u32 {
            let start = spec.slots.start.max(slot.into());
            let end = end_slot.min(f64::from(slot) + 1.0);
            for _ in 0..draw_arrival_count(spec.per_slot * (end - start), &mut rng) {
                let due_slot = rng.random_range(start..end);
                let written_slot = draw_written_slot(spec, due_slot, &mut rng);
                let class = rollups_by_class.choose(&mut rng);
                if let Some(&rollup) = class.and_then(|class| class.choose(&mut rng)) {
                    let id = plan.len() as u32;
                    plan.push(PlannedRead { id, table, due_slot, rollup, written_slot });
                }
            }
        }
    }
    plan
}

fn draw_written_slot(spec: &Reads, due_slot: f64, rng: &mut impl Rng) -> f64 {
    match spec.written {
        Some(range) => rng.random_range(range.start..range.end),
        None => due_slot - spec.age.as_ref().map_or(0.0, |age| age.draw(rng)),
    }
}

/// Returns one of the two integers next to `mean`, with that mean.
fn draw_arrival_count(mean: f64, rng: &mut impl Rng) -> usize {
    (mean + rng.random::<f64>()) as usize
}
