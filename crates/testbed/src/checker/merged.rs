//! All hosts' summaries as one run, and the facts that need all of them.

use std::{collections::BTreeMap, mem};

use anyhow::{Context, ensure};
use coreguard_protocol::ValIndex;

use crate::{
    history::ResourceSample,
    scenario::{FaultKind, Scenario, SlotRange},
    summary::{HostDescription, PackageOutcome, Summary, add_counters},
    usage::{Usage, add_slot_usage},
};

/// A whole run.
pub struct MergedRun {
    /// The scenario, with its overrides applied.
    pub scenario: Scenario,
    /// The records of all hosts. Packages are in the order in which they were due, and each sample
    /// is a total over the hosts.
    pub records: Summary,
    /// The distinct descriptions of the hosts.
    pub hosts: Vec<HostDescription>,
    rollup_classes: Vec<usize>,
    /// By package ID.
    eligibility: BTreeMap<u32, bool>,
}

impl MergedRun {
    /// Merges the summaries of all hosts of one run.
    pub fn new(mut summaries: Vec<Summary>) -> anyhow::Result<Self> {
        summaries.sort_by_key(|summary| summary.host_index);
        let run = summaries.first().context("no summary was given")?.run.clone();
        ensure!(
            summaries.iter().all(|summary| summary.run == run),
            "the summaries differ in scenario, options, start time or host count"
        );
        let host_indices: Vec<usize> = summaries.iter().map(|summary| summary.host_index).collect();
        ensure!(
            host_indices.iter().copied().eq(0..run.host_count),
            "the run had {} hosts, but the summaries are of hosts {host_indices:?}",
            run.host_count
        );
        let scenario = Scenario::parse(&run.scenario_text)?.apply_overrides(&run.overrides)?;
        let mut hosts: Vec<_> = summaries.iter().map(|summary| summary.host.clone()).collect();
        hosts.sort();
        hosts.dedup();

        let mut records = summaries.into_iter().reduce(merge_summaries).context("no summary")?;
        records.packages.sort_by(|left, right| left.due_slot.total_cmp(&right.due_slot));
        records.samples = add_up_samples(mem::take(&mut records.samples));
        let rollup_classes = scenario.list_rollups().iter().map(|rollup| rollup.class).collect();
        let mut run =
            Self { scenario, records, hosts, rollup_classes, eligibility: BTreeMap::new() };
        run.eligibility = (run.records.packages.iter())
            .map(|package| (package.id, run.compute_eligibility(package)))
            .collect();
        Ok(run)
    }

    /// Iterates over the packages of `class`.
    pub fn get_class_packages(&self, class: usize) -> impl Iterator<Item = &PackageOutcome> {
        let is_in_class = move |package: &&PackageOutcome| self.get_class(package) == class;
        self.records.packages.iter().filter(is_in_class)
    }

    /// Returns the index of the package's class.
    pub fn get_class(&self, package: &PackageOutcome) -> usize {
        self.rollup_classes[package.rollup]
    }

    /// Returns whether the bounds on latency apply to `package`.
    pub fn is_eligible(&self, package: &PackageOutcome) -> bool {
        self.eligibility[&package.id]
    }

    /// Returns whether `package` had its receipt within one slot of its due time.
    pub fn is_in_slot(&self, package: &PackageOutcome) -> bool {
        package.receipt_ms.is_some_and(|ms| ms <= self.scenario.cluster.slot_ms.into())
    }

    /// Returns the most consecutive eligible `packages` of one rollup that were not in slot.
    pub fn get_longest_stall(&self, packages: &[&PackageOutcome]) -> usize {
        let mut stalls = vec![0; self.rollup_classes.len()];
        let lengths = packages.iter().filter(|package| self.is_eligible(package)).map(|package| {
            let stall = &mut stalls[package.rollup];
            *stall = if self.is_in_slot(package) { 0 } else { *stall + 1 };
            *stall
        });
        lengths.max().unwrap_or(0)
    }

    /// Returns, in ascending order, the validators that at `run_slot` are under a fault whose kind
    /// satisfies `is_selected`.
    pub fn list_faulted(&self, run_slot: f64, is_selected: fn(FaultKind) -> bool) -> Vec<ValIndex> {
        let mut validators: Vec<ValIndex> = (self.records.injections.iter())
            .filter(|injection| injection.slots.contains(run_slot) && is_selected(injection.kind))
            .map(|injection| injection.index)
            .collect();
        validators.sort_unstable();
        validators.dedup();
        validators
    }

    /// Returns the validators' total usage in the slots that overlap any of `ranges`.
    pub fn sum_usage(&self, ranges: &[SlotRange]) -> Usage {
        let overlaps =
            |start: f64| ranges.iter().any(|range| range.start < start + 1.0 && start < range.end);
        let slots = self.records.slot_usage.iter();
        slots.filter(|&(&slot, _)| overlaps(slot.into())).map(|(_, usage)| usage).sum()
    }

    /// Returns how many validators stored `package` at `run_slot`, which is a `holders_slot`.
    pub fn count_holders(&self, package: &PackageOutcome, run_slot: f64) -> usize {
        (self.records.holder_samples.iter())
            .filter(|sample| sample.run_slot == run_slot)
            .filter_map(|sample| sample.holder_counts.get(package.receipt_hash.as_ref()?))
            .sum()
    }

    fn compute_eligibility(&self, package: &PackageOutcome) -> bool {
        let (start, next_slot) = (package.due_slot, package.due_slot.floor() + 1.0);
        // Health declines only when a fault starts or the guarantors change.
        let fault_starts = self.records.injections.iter().map(|injection| injection.slots.start);
        let mut checkpoints: Vec<f64> = (fault_starts.chain([start, next_slot]))
            .filter(|run_slot| (start..start + 1.0).contains(run_slot))
            .collect();
        checkpoints.sort_by(f64::total_cmp);
        checkpoints.dedup();
        let parameters = self.scenario.get_parameters(0);
        let is_healthy_at = |run_slot: f64| {
            let faulted =
                self.list_faulted(run_slot, |kind| !(kind.is_reachable() && kind.is_honest()));
            let group = package.guarantors[usize::from(run_slot >= next_slot)];
            usize::from(parameters.validator_count) - faulted.len() >= parameters.quorum()
                && group.iter().filter(|guarantor| faulted.contains(guarantor)).count() <= 1
        };
        let load = self.scenario.rollups[self.get_class(package)].get_load(package.due_slot);
        package.defect.is_none()
            && package.is_first
            && !load.is_overloaded
            && checkpoints.into_iter().all(is_healthy_at)
    }
}

fn merge_summaries(mut total: Summary, other: Summary) -> Summary {
    total.packages.extend(other.packages);
    total.reads.extend(other.reads);
    total.guarantees.extend(other.guarantees);
    total.signatures.extend(other.signatures);
    total.blocks.extend(other.blocks);
    total.restarts.extend(other.restarts);
    total.timelines.extend(other.timelines);
    total.injections.extend(other.injections);
    total.samples.extend(other.samples);
    total.disk_samples.extend(other.disk_samples);
    total.holder_samples.extend(other.holder_samples);
    add_counters(&mut total.counters, other.counters);
    add_slot_usage(&mut total.slot_usage, other.slot_usage);
    total.settings.extend(other.settings);
    total.tallies = total.tallies + other.tallies;
    total.tickets = total.tickets + other.tickets;
    total
}

fn add_up_samples(mut samples: Vec<ResourceSample>) -> Vec<ResourceSample> {
    samples.sort_by(|left, right| left.run_slot.total_cmp(&right.run_slot));
    samples.dedup_by(|sample, total| {
        let is_same_time = sample.run_slot == total.run_slot;
        if is_same_time {
            total.running_count += sample.running_count;
            total.rss_bytes += sample.rss_bytes;
            total.cpu_seconds += sample.cpu_seconds;
            total.written_bytes += sample.written_bytes;
            total.machine.busy_seconds += sample.machine.busy_seconds;
            total.machine.idle_seconds += sample.machine.idle_seconds;
            total.machine.stolen_seconds += sample.machine.stolen_seconds;
        }
        is_same_time
    });
    samples
}
