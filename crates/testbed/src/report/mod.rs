//! The report of a run. It serializes to JSON, in which an infinite or absent figure is `null`,
//! and displays as text.

mod limit;
mod phases;
mod plot;
mod slots;
mod tail;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use self::tail::CriticalPaths;
pub use self::{phases::PhaseTables, plot::LatencyPlot, slots::SlotTable, tail::PathBreakdown};
use crate::{
    checker::{
        Check, MergedRun, check_expectations, check_invariants, check_restarts, get_percentile,
    },
    scenario::{Expectation, Overrides, SlotRange},
    summary::{HostDescription, PackageOutcome, Summary, Timeline},
    tickets::SlotRate,
};

/// Every figure and verdict of one run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub overrides: Overrides,
    pub is_hedging_enabled: bool,
    /// In a sample, the number of real guarantor groups. Every figure is then theirs alone.
    pub sample_groups: Option<usize>,
    pub validator_count: u16,
    pub slots: f64,
    pub slot_ms: u32,
    pub host_count: usize,
    pub hosts: Vec<HostDescription>,
    /// The validators' settings that differ from the defaults, as `key = value`, `mtu` first.
    pub settings: Vec<String>,
    pub classes: Vec<ClassReport>,
    /// Over the packages of [`ClassReport::p99_ms`].
    pub critical_paths: Vec<PathBreakdown>,
    /// One per `[[reads]]` table.
    pub reads: Vec<Distribution>,
    pub stages: Vec<StageReport>,
    /// From admission at a lead until its imports arrived, by `[[expect]]` range and class.
    pub import_times: Vec<(String, Distribution)>,
    /// Import sources, resends and ticket counts.
    pub counters: BTreeMap<String, u64>,
    /// By slot. It is empty without `[tickets]`.
    pub ticket_rates: Vec<SlotRate>,
    pub resources: Resources,
    pub validator_load: ValidatorLoad,
    pub checks: Vec<Check>,
    /// The packages that failed checks name.
    pub slowest_packages: Vec<PackageTrace>,
    /// Whether every check passed.
    pub is_passed: bool,
    /// The earliest violation of an invariant, or else the first failed check.
    pub first_violation: Option<String>,
    /// The largest [`ClassReport::p99_ms`].
    pub p99_ms: f64,
    /// The largest p99 of [`ClassReport::offered_receipt`].
    pub offered_p99_ms: f64,
}

/// One class over the whole run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClassReport {
    pub name: String,
    pub offered_count: usize,
    pub invalid_count: usize,
    pub eligible_count: usize,
    pub available_count: usize,
    /// Over eligible packages, refine included.
    pub guarantee: Distribution,
    /// Over eligible packages, refine included.
    pub receipt: Distribution,
    /// Over eligible packages that the ledger has certified, refine included.
    pub final_block: Distribution,
    /// Over all valid packages in the ranges of [`Self::p99_ms`], eligible or not, refine included.
    pub offered_receipt: Distribution,
    /// Of all offered packages.
    pub in_slot_share: f64,
    pub longest_stall: usize,
    /// Latency minus refine time, over the eligible packages in the ranges of `[[expect]]`, or in
    /// the whole run if no expectation selects the class.
    pub p99_ms: f64,
    /// As `p99_ms`, but minus the CPU time that refine took on the second signer. The difference
    /// between the two is due to slow processors.
    pub p99_minus_refine_cpu_ms: f64,
}

/// Percentiles of a duration.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Distribution {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// The time in one pipeline stage, for one class and one role.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct StageReport {
    pub class: String,
    pub is_lead: bool,
    pub stage: String,
    #[serde(flatten)]
    pub duration: Distribution,
}

/// What all validators used from the first slot to the last. `sent_bytes` includes their start.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Resources {
    pub cpu_seconds: f64,
    pub peak_mean_rss_mb: f64,
    pub sent_bytes: u64,
    pub written_bytes: u64,
}

/// Means per running validator and slot, in the ranges of `[[expect]]` or else the whole run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ValidatorLoad {
    /// By thread pool.
    pub cpu_ms: BTreeMap<String, f64>,
    pub stored_shards: f64,
    pub flushes: f64,
    pub context_switches: f64,
    pub sent_datagrams: f64,
    pub sent_bytes: f64,
    /// Of `sent_bytes`.
    pub lost_share: f64,
}

/// One package as its builder and its guarantors saw it.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct PackageTrace {
    pub outcome: PackageOutcome,
    pub timelines: Vec<Timeline>,
}

impl Distribution {
    fn new(values_ms: impl IntoIterator<Item = f64>) -> Self {
        let values_ms: Vec<f64> = values_ms.into_iter().collect();
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|fraction| get_percentile(values_ms.iter().copied(), fraction));
        Self { count: values_ms.len(), p50_ms, p99_ms, max_ms }
    }
}

impl Report {
    /// Merges the summaries of all hosts of one run and evaluates every check.
    pub fn new(summaries: Vec<Summary>) -> anyhow::Result<Self> {
        let run = MergedRun::new(summaries)?;
        let (scenario, records) = (&run.scenario, &run.records);
        let mut checks = check_invariants(&run);
        if !records.run.overrides.invariants_only {
            checks.extend(check_restarts(&run));
            checks.extend(check_expectations(&run));
        }
        let paths = CriticalPaths::new(&run);
        let classes: Vec<_> =
            (0..scenario.rollups.len()).map(|class| summarize_class(&run, &paths, class)).collect();
        let critical_paths = (classes.iter().enumerate())
            .flat_map(|(index, class)| {
                paths.summarize_bands(&class.name, list_measured_packages(&run, index))
            })
            .collect();
        let mut settings = Vec::from_iter(records.settings.clone());
        settings.sort_by_key(|setting| !is_mtu(setting));
        let summarize_reads = |table| {
            let reads = records.reads.iter().filter(|read| read.table == table);
            Distribution::new(reads.map(|read| read.result.clone().unwrap_or(f64::INFINITY)))
        };
        Ok(Self {
            scenario: scenario.name.clone(),
            seed: scenario.seed,
            overrides: records.run.overrides.clone(),
            is_hedging_enabled: records.run.is_hedging_enabled,
            sample_groups: records.run.sample_groups,
            validator_count: scenario.cluster.validators,
            slots: scenario.slots,
            slot_ms: scenario.cluster.slot_ms,
            host_count: records.run.host_count,
            hosts: run.hosts.clone(),
            p99_ms: classes.iter().map(|class| class.p99_ms).fold(f64::NAN, f64::max),
            offered_p99_ms: (classes.iter().map(|class| class.offered_receipt.p99_ms))
                .fold(f64::NAN, f64::max),
            settings,
            classes,
            critical_paths,
            reads: (0..scenario.reads.len()).map(summarize_reads).collect(),
            stages: summarize_stages(&run),
            import_times: summarize_import_times(&run),
            counters: records.counters.clone(),
            ticket_rates: records.tickets.rates.clone(),
            resources: summarize_resources(records),
            validator_load: summarize_validator_load(&run),
            slowest_packages: trace_packages(records, &checks),
            is_passed: checks.iter().all(|check| check.is_passed),
            first_violation: describe_first_violation(&checks),
            checks,
        })
    }
}

fn is_mtu(setting: &str) -> bool {
    setting.starts_with("mtu =")
}

/// Returns the ranges of the expectations that satisfy `is_selected`, or else the whole run.
fn list_measured_ranges(
    run: &MergedRun,
    is_selected: impl Fn(&Expectation) -> bool,
) -> Vec<SlotRange> {
    let selected = run.scenario.expect.iter().filter(|expectation| is_selected(expectation));
    let ranges: Vec<_> = selected.map(|expectation| expectation.slots).collect();
    if ranges.is_empty() { vec![SlotRange { start: 0.0, end: f64::INFINITY }] } else { ranges }
}

/// Returns the packages of [`ClassReport::p99_ms`].
fn list_measured_packages(run: &MergedRun, class: usize) -> Vec<&PackageOutcome> {
    let mut packages = list_valid_packages(run, class);
    packages.retain(|package| run.is_eligible(package));
    packages
}

/// Returns the packages of [`ClassReport::offered_receipt`].
fn list_valid_packages(run: &MergedRun, class: usize) -> Vec<&PackageOutcome> {
    let ranges = list_measured_ranges(run, |expectation| {
        run.scenario.select_classes(&expectation.classes).contains(&class)
    });
    (run.get_class_packages(class).filter(|package| package.defect.is_none()))
        .filter(|package| ranges.iter().any(|range| range.contains(package.due_slot)))
        .collect()
}

fn summarize_class(run: &MergedRun, paths: &CriticalPaths, class: usize) -> ClassReport {
    let offered: Vec<_> = run.get_class_packages(class).collect();
    let count = |predicate: &dyn Fn(&PackageOutcome) -> bool| {
        offered.iter().filter(|package| predicate(package)).count()
    };
    let eligible = offered.iter().filter(|package| run.is_eligible(package));
    let measured = list_measured_packages(run, class);
    let subtract_refine_cpu =
        |package: &&PackageOutcome| package.latency_ms() - paths.get_refine_cpu_ms(package);
    ClassReport {
        name: run.scenario.rollups[class].name.clone(),
        offered_count: offered.len(),
        invalid_count: count(&|package| package.defect.is_some()),
        eligible_count: eligible.clone().count(),
        available_count: count(&|package| package.receipt_ms.is_some()),
        guarantee: Distribution::new(
            eligible.clone().map(|package| package.guarantee_ms.unwrap_or(f64::INFINITY)),
        ),
        final_block: Distribution::new(eligible.clone().filter_map(|package| package.final_ms)),
        receipt: Distribution::new(eligible.map(|package| package.latency_ms())),
        offered_receipt: Distribution::new(
            list_valid_packages(run, class).into_iter().map(PackageOutcome::latency_ms),
        ),
        in_slot_share: count(&|package| run.is_in_slot(package)) as f64 / offered.len() as f64,
        longest_stall: run.get_longest_stall(&offered),
        p99_ms: get_percentile(measured.iter().map(|package| package.overhead_ms()), 0.99),
        p99_minus_refine_cpu_ms: get_percentile(measured.iter().map(subtract_refine_cpu), 0.99),
    }
}

fn summarize_stages(run: &MergedRun) -> Vec<StageReport> {
    let classes_by_hash: BTreeMap<_, _> = (run.records.packages.iter())
        .flat_map(|package| {
            package.package_hashes.iter().map(|hash| (hash, run.get_class(package)))
        })
        .collect();
    // The stages of the longest timeline come first, so that the order is the pipeline's.
    let mut timelines: Vec<_> = run.records.timelines.iter().collect();
    timelines.sort_by_key(|timeline| usize::MAX - timeline.stages.len());
    let mut stage_names: Vec<&String> = Vec::new();
    let mut durations_ms = BTreeMap::<_, Vec<f64>>::new();
    for timeline in timelines {
        let Some(&class) = classes_by_hash.get(&timeline.package_hash) else { continue };
        for (name, duration_us) in &timeline.stages {
            let stage = stage_names.iter().position(|known| *known == name).unwrap_or_else(|| {
                stage_names.push(name);
                stage_names.len() - 1
            });
            let key = (class, !timeline.is_lead, stage);
            durations_ms.entry(key).or_default().push(*duration_us as f64 / 1e3);
        }
    }
    (durations_ms.into_iter())
        .map(|((class, is_co_guarantor, stage), values_ms)| StageReport {
            class: run.scenario.rollups[class].name.clone(),
            is_lead: !is_co_guarantor,
            stage: stage_names[stage].clone(),
            duration: Distribution::new(values_ms),
        })
        .collect()
}

fn summarize_import_times(run: &MergedRun) -> Vec<(String, Distribution)> {
    let mut times_ms = BTreeMap::<_, Vec<f64>>::new();
    for timeline in &run.records.timelines {
        if let Some(time_ms) = timeline.get_elapsed_ms("imported") {
            times_ms.entry(timeline.package_hash).or_default().push(time_ms);
        }
    }
    let mut distributions = Vec::new();
    for expectation in &run.scenario.expect {
        for class in run.scenario.select_classes(&expectation.classes) {
            let values_ms = (run.get_class_packages(class))
                .filter(|package| expectation.slots.contains(package.due_slot))
                .flat_map(|package| &package.package_hashes)
                .flat_map(|hash| times_ms.get(hash).into_iter().flatten().copied());
            let name = format!("{} {}", run.scenario.rollups[class].name, expectation.slots);
            distributions.push((name, Distribution::new(values_ms)));
        }
    }
    distributions
}

fn summarize_resources(records: &Summary) -> Resources {
    let samples = &records.samples;
    let [first, last] =
        [samples.first(), samples.last()].map(|sample| sample.copied().unwrap_or_default());
    let means_mb = samples.iter().filter_map(|sample| sample.get_mean_rss_mb());
    Resources {
        cpu_seconds: last.cpu_seconds - first.cpu_seconds,
        peak_mean_rss_mb: get_percentile(means_mb, 1.0),
        sent_bytes: records.counters.get("sent_bytes").copied().unwrap_or(0),
        written_bytes: last.written_bytes.saturating_sub(first.written_bytes),
    }
}

fn summarize_validator_load(run: &MergedRun) -> ValidatorLoad {
    let usage = run.sum_usage(&list_measured_ranges(run, |_| true));
    let slot_count = usage.elapsed_us as f64 / run.records.run.timebase.slot_us() as f64;
    let get_mean = |total: u64| total as f64 / slot_count;
    ValidatorLoad {
        cpu_ms: usage.get_mean_cpu_ms(slot_count),
        stored_shards: get_mean(usage.shard_count),
        flushes: get_mean(usage.flush_count),
        context_switches: get_mean(usage.context_switch_count),
        sent_datagrams: get_mean(usage.datagram_count),
        sent_bytes: get_mean(usage.sent_bytes),
        lost_share: usage.get_lost_share(),
    }
}

fn trace_packages(records: &Summary, checks: &[Check]) -> Vec<PackageTrace> {
    let ids: BTreeSet<_> = checks.iter().flat_map(|check| &check.slowest_package_ids).collect();
    (records.packages.iter().filter(|package| ids.contains(&package.id)))
        .map(|package| PackageTrace {
            outcome: package.clone(),
            timelines: (records.timelines.iter())
                .filter(|timeline| package.package_hashes.contains(&timeline.package_hash))
                .cloned()
                .collect(),
        })
        .collect()
}

fn describe_first_violation(checks: &[Check]) -> Option<String> {
    let earliest = (checks.iter())
        .filter_map(|check| Some((check, check.tally.violations.first()?)))
        .min_by(|(_, left), (_, right)| left.run_slot.total_cmp(&right.run_slot));
    match earliest {
        Some((check, violation)) => Some(format!("{}: {violation}", check.name)),
        None => checks.iter().find(|check| !check.is_passed).map(Check::to_string),
    }
}
