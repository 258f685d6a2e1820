//! Who guarantees each package of a sampled run, and which packages it imports from.

use std::collections::{BTreeMap, HashMap, HashSet};

use coreguard_coding::SEGMENT_LEN;
use coreguard_protocol::{ChainView, CoreBudget, CoreIndex, Cost, Hash, SLOT_COST, ValIndex};
use jam_std_common::{GUARANTEE_MIN_SIGNATURES, hash_raw, max_import_footprint_in_bundle};
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::data::{DataGenerator, SyntheticData};
use crate::{
    NotRunnable,
    cluster::Layout,
    scenario::{FaultKind, ImportPick, Scenario},
    workload::{GIVE_UP_SLOTS, PlannedPackage, Workload, clip_input_len, list_exporters},
};

/// Every package of a sampled run. It does not depend on the run's start time.
pub struct SamplePlan {
    /// By package ID.
    pub(super) packages: Vec<SamplePackage>,
    /// The IDs of the packages of real builders, by the hash of their payload.
    pub(super) sampled_ids: HashMap<Hash, u32>,
    /// The data of the stand-ins' packages, by package ID.
    pub(super) data: HashMap<u32, SyntheticData>,
}

pub(super) struct SamplePackage {
    pub planned: PlannedPackage,
    pub class: usize,
    pub core: CoreIndex,
    pub origin: Origin,
    pub source_ids: Vec<u32>,
    /// `planned.import_count`, or fewer if `source_ids` export fewer segments.
    pub import_count: usize,
}

/// Where a package's guarantee and shards come from.
pub(super) enum Origin {
    /// A real builder submits it to real guarantors.
    Builder,
    /// The stand-ins `guarantors` admit it in the scenario's slot `start_slot`.
    StandIns { guarantors: Vec<ValIndex>, start_slot: f64 },
    /// It is invalid, or no group can admit it before its builder gives up.
    Absent,
}

impl SamplePlan {
    /// Divides `workload` between the real validators of `layout` and stand-ins. It takes about
    /// 0.2 CPU-seconds for each maximum package that a real one imports from.
    pub fn new(
        scenario: &Scenario,
        layout: &Layout,
        workload: &Workload,
    ) -> Result<Self, NotRunnable> {
        check_support(scenario)?;
        let mut admitted_costs = HashMap::new();
        let mut packages: Vec<_> = (workload.packages().iter())
            .map(|planned| SamplePackage {
                planned: planned.clone(),
                class: layout.rollups[planned.rollup].class,
                core: layout.rollups[planned.rollup].core,
                origin: find_origin(layout, planned, &mut admitted_costs),
                source_ids: Vec::new(),
                import_count: 0,
            })
            .collect();
        draw_sources(scenario, layout, &mut packages);

        let sampled = || packages.iter().filter(|entry| matches!(entry.origin, Origin::Builder));
        let sampled_ids = sampled()
            .map(|entry| (hash_raw(&workload.get_payload(&entry.planned)), entry.planned.id))
            .collect();
        let imported_ids: HashSet<_> = sampled().flat_map(|entry| &entry.source_ids).collect();
        eprintln!(
            "preparing the stand-ins' shards; the sample imports from {} packages",
            imported_ids.len()
        );
        let parameters = layout.schedule.parameters();
        let generator = DataGenerator::new(parameters.code(), &scenario.derive_seed("shards"));
        let generate_data = |package: &SamplePackage| {
            let Origin::StandIns { .. } = package.origin else { return None };
            let PlannedPackage { id, export_count, .. } = package.planned;
            let (rng, len) = (&mut scenario.derive_rng(("shards", id)), package.get_bundle_len());
            if imported_ids.contains(&id) {
                return Some((id, generator.generate_importable(len, export_count, rng)));
            }
            let shard_indices = (layout.list_local_nodes())
                .map(|node| parameters.get_shard_index(package.core, layout.nodes[node].index));
            Some((id, generator.generate_shards(len, export_count, shard_indices, rng)))
        };
        let data = packages.par_iter().filter_map(generate_data).collect();
        Ok(Self { packages, sampled_ids, data })
    }

    pub(super) fn get_package(&self, package_id: u32) -> &SamplePackage {
        &self.packages[package_id as usize]
    }
}

impl SamplePackage {
    pub fn get_bundle_len(&self) -> usize {
        get_bundle_len(&self.planned, self.import_count)
    }
}

fn get_bundle_len(planned: &PlannedPackage, import_count: usize) -> usize {
    clip_input_len(planned.program, planned.input_len, import_count)
        + import_count * max_import_footprint_in_bundle() as usize
}

/// Refuses a scenario that needs more of stand-ins than they do.
fn check_support(scenario: &Scenario) -> Result<(), NotRunnable> {
    let refuse = |feature: &str| Err(NotRunnable(format!("a sample cannot emulate {feature}")));
    if scenario.slots > scenario.cluster.epoch_slots.into() {
        return refuse(
            "a second epoch, which has other groups; set --slots to at most epoch_slots",
        );
    }
    if scenario.expect.iter().any(|expectation| expectation.holders_slot.is_some()) {
        return refuse("holders_slot, because stand-ins have no disk");
    }
    for fault in &scenario.faults {
        let is_emulated = !fault.kind.is_reachable()
            || matches!(fault.kind, FaultKind::Delay | FaultKind::Throttle | FaultKind::Mute);
        if !is_emulated {
            return refuse(&format!("the fault {:?}", fault.kind));
        }
        if fault.on.is_some() {
            return refuse("a fault with on = \"signed\"");
        }
    }
    for load in scenario.rollups.iter().flat_map(|class| class.iterate_loads()) {
        if load.fallback_cores > 0 || !load.resend.is_empty() {
            return refuse("fallback_cores or resend, because stand-ins refine nothing");
        }
        if load.is_chained && scenario.slots > scenario.cluster.rotation_slots.into() {
            return refuse(
                "import_parent across a rotation; set --slots to at most rotation_slots",
            );
        }
        if load.import_pick == ImportPick::Zipf {
            return refuse("import_pick = \"zipf\"");
        }
    }
    Ok(())
}

/// Gives `planned` to the first group of its core that is real, or that can admit and sign it.
fn find_origin(
    layout: &Layout,
    planned: &PlannedPackage,
    admitted_costs: &mut HashMap<(CoreIndex, u32), Cost>,
) -> Origin {
    let core = layout.rollups[planned.rollup].core;
    for slot in planned.due_slot as u32..(planned.due_slot + GIVE_UP_SLOTS) as u32 {
        let mut guarantors =
            layout.get_guarantors(core, layout.timebase.first_slot + slot).to_vec();
        if !guarantors.iter().any(|&index| layout.is_stand_in(index.into())) {
            return Origin::Builder;
        }
        let start_slot = planned.due_slot.max(slot.into());
        guarantors.retain(|&index| {
            layout.is_stand_in(index.into())
                && (layout.plan.get_injections(index.into()))
                    .all(|fault| fault.kind.is_reachable() || !fault.slots.contains(start_slot))
        });
        let admitted_cost = admitted_costs.entry((core, slot)).or_default();
        if planned.defect.is_some() {
            break;
        }
        // Real assurers enforce the core's budget on guarantees.
        let budget = CoreBudget::find(&*layout.schedule, layout.timebase.first_slot + slot)
            .expect("the run's schedule covers each slot in which a builder tries");
        let data_len =
            get_bundle_len(planned, planned.import_count) + planned.export_count * SEGMENT_LEN;
        let cost = budget.get_cost(budget.get_charged_len(data_len, 0));
        if guarantors.len() >= GUARANTEE_MIN_SIGNATURES && *admitted_cost + cost <= SLOT_COST {
            *admitted_cost += cost;
            return Origin::StandIns { guarantors, start_slot };
        }
    }
    Origin::Absent
}

/// Sets `source_ids` as a builder would: at the preferred age, or else at the nearest ages.
fn draw_sources(scenario: &Scenario, layout: &Layout, packages: &mut [SamplePackage]) {
    let mut exporters_by_slot = BTreeMap::<u32, Vec<PlannedPackage>>::new();
    for SamplePackage { planned, origin, .. } in &*packages {
        let slot = match *origin {
            _ if planned.export_count == 0 => continue,
            Origin::Absent => continue,
            Origin::Builder => planned.due_slot,
            Origin::StandIns { start_slot, .. } => start_slot,
        };
        exporters_by_slot.entry(slot as u32).or_default().push(planned.clone());
    }
    packages.par_iter_mut().for_each(|package| {
        let PlannedPackage { id, rollup, slot, import_count, import_age, source_count, .. } =
            package.planned;
        let load = scenario.rollups[package.class].get_load(slot.into());
        if load.is_chained {
            // The parent's guarantors are the child's, so they ask no other validator.
            package.import_count = import_count;
            return;
        }
        let rollups = list_exporters(scenario, &layout.rollups, rollup, load);
        let mut rng = scenario.derive_rng(("sources", id));
        let mut slots: Vec<_> = exporters_by_slot.range(..slot).collect();
        slots.sort_by_key(|(other, _)| other.abs_diff(slot.saturating_sub(import_age as u32)));
        let candidates = slots.into_iter().flat_map(|(_, exporters)| {
            let mut exporters: Vec<_> = exporters.iter().collect();
            exporters.retain(|exporter| rollups.binary_search(&exporter.rollup).is_ok());
            exporters.shuffle(&mut rng);
            exporters
        });
        for source in candidates {
            let has_enough_sources = package.source_ids.len() >= source_count.min(import_count);
            if has_enough_sources && package.import_count == import_count {
                break;
            }
            package.source_ids.push(source.id);
            package.import_count = import_count.min(package.import_count + source.export_count);
        }
    });
}
