//! Where the time goes in each `[[expect]]` range: when packages end each phase, what they and the
//! machines do meanwhile, and what the slowest packages have in common.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::{Display, Formatter, Result},
};

use super::{
    limit::{Limit, Topology},
    list_measured_ranges,
    tail::{CriticalPath, CriticalPaths},
};
use crate::{
    checker::{MergedRun, get_percentile},
    history::ResourceSample,
    scenario::SlotRange,
    summary::{PackageOutcome, Summary},
};

type PathTime = fn(&CriticalPath) -> f64;
type LimitTime = fn(&Limit) -> f64;
type Predicate<'a> = &'a dyn Fn(&TracedPackage) -> bool;

/// A block that is confirmed this soon after its parent has waited for it.
const SAME_CONFIRMATION_MS: f64 = 2.0;
/// Packages that are due this near to a rotation or to the start of a fault can meet it.
const EVENT_WINDOW_MS: f64 = 1_000.0;
/// A machine whose CPUs are idle for less than this share of a range is saturated.
const MIN_IDLE_SHARE: f64 = 0.2;

/// Displays the tables of each range.
pub struct PhaseTables {
    run: MergedRun,
    /// By host index.
    host_samples: Vec<Vec<ResourceSample>>,
}

struct TracedPackage<'a> {
    outcome: &'a PackageOutcome,
    path: Option<&'a CriticalPath<'a>>,
    limit: Option<Limit>,
    has_waited_for_parent: bool,
}

/// The shares of one machine's CPU time in a range.
struct MachineShares {
    busy: f64,
    stolen: f64,
}

impl PhaseTables {
    /// Merges the summaries of all hosts of one run.
    pub fn new(mut summaries: Vec<Summary>) -> anyhow::Result<Self> {
        summaries.sort_by_key(|summary| summary.host_index);
        let host_samples = summaries.iter().map(|summary| summary.samples.clone()).collect();
        Ok(Self { run: MergedRun::new(summaries)?, host_samples })
    }

    fn trace_packages<'a>(&'a self, paths: &'a CriticalPaths<'a>) -> Vec<TracedPackage<'a>> {
        let (run, topology) = (&self.run, Topology::new(&self.run));
        let mut confirmations_ms = HashMap::new();
        let trace_package = |outcome: &'a PackageOutcome| {
            let load = run.scenario.rollups[run.get_class(outcome)].get_load(outcome.due_slot);
            let end_ms = outcome.due_slot * self.get_slot_ms() + outcome.latency_ms();
            let parent_end_ms = confirmations_ms.insert(outcome.rollup, end_ms);
            TracedPackage {
                outcome,
                path: paths.find(outcome),
                limit: topology.compute_limit(outcome),
                has_waited_for_parent: load.is_chained
                    && parent_end_ms
                        .is_some_and(|time_ms| end_ms <= time_ms + SAME_CONFIRMATION_MS),
            }
        };
        run.records
            .packages
            .iter()
            .filter(|outcome| outcome.defect.is_none())
            .map(trace_package)
            .collect()
    }

    fn get_slot_ms(&self) -> f64 {
        self.run.scenario.cluster.slot_ms.into()
    }

    fn list_machine_shares(&self, range: SlotRange) -> Vec<MachineShares> {
        let compute_shares = |samples: &Vec<ResourceSample>| {
            let get_times = |run_slot: f64| {
                let sample = samples.iter().rfind(|sample| sample.run_slot <= run_slot);
                sample.map(|sample| sample.machine).unwrap_or_default()
            };
            let (first, last) = (get_times(range.start), get_times(range.end));
            let busy = last.busy_seconds - first.busy_seconds;
            let stolen = last.stolen_seconds - first.stolen_seconds;
            let total = busy + stolen + last.idle_seconds - first.idle_seconds;
            MachineShares { busy: busy / total, stolen: stolen / total }
        };
        self.host_samples.iter().map(compute_shares).collect()
    }

    fn write_machine_use(
        &self,
        output: &mut Formatter<'_>,
        range: SlotRange,
        machines: &[MachineShares],
    ) -> Result {
        let usage = self.run.sum_usage(&[range]);
        let get_rate = |time_us: u64| time_us as f64 * 1e3 / usage.elapsed_us as f64;
        let format_pools = |times_us: &BTreeMap<String, u64>| {
            let pools =
                times_us.iter().map(|(pool, &time_us)| format!("{pool} {:.0}", get_rate(time_us)));
            format!(
                "{:.0} ({})",
                get_rate(times_us.values().sum()),
                Vec::from_iter(pools).join(", ")
            )
        };
        writeln!(output, "\nmean ms per second and running validator")?;
        writeln!(output, "  computing: {}", format_pools(&usage.cpu_us))?;
        writeln!(output, "  waiting for a CPU: {}", format_pools(&usage.run_queue_us))?;
        let flush_ms = usage.flush_us as f64 / 1e3 / usage.flush_count as f64;
        writeln!(output, "  on disk: {:.0} (syncs of {flush_ms:.2} ms)", get_rate(usage.flush_us))?;
        if let Some(link_mbit) = self.run.scenario.cluster.link_mbit {
            let sending_us = usage.sent_bytes as f64 * 8.0 / link_mbit;
            let pacer_mbit = usage.pacer_bits / usage.elapsed_us.max(1);
            writeln!(
                output,
                "  sending: {:.0} (paced at {pacer_mbit} Mbit/s)",
                get_rate(sending_us as u64)
            )?;
        }
        write_percentile_header(output, "% of a machine's CPU time")?;
        write_percentiles(output, "busy", machines.iter().map(|shares| shares.busy * 100.0))?;
        write_percentiles(
            output,
            "waiting for the hypervisor",
            machines.iter().map(|shares| shares.stolen * 100.0),
        )
    }

    /// A package can have several causes, and a cause that is as frequent among all is none.
    fn write_causes(
        &self,
        output: &mut Formatter<'_>,
        bands: [&[&TracedPackage]; 2],
        machines: &[MachineShares],
    ) -> Result {
        let run = &self.run;
        let is_near = |package: &TracedPackage, run_slot: f64| {
            (package.outcome.due_slot - run_slot).abs() * self.get_slot_ms() < EVENT_WINDOW_MS
        };
        let count_faulted_guarantors = |package: &TracedPackage| {
            let faulted = run.list_faulted(package.outcome.due_slot, |_| true);
            package.outcome.guarantors[0].iter().filter(|index| faulted.contains(index)).count()
        };
        let is_saturated = |index: usize| {
            let shares = &machines[index % machines.len()];
            shares.busy + shares.stolen > 1.0 - MIN_IDLE_SHARE
        };
        let rotation_slots = f64::from(run.scenario.cluster.rotation_slots);
        let causes: [(&str, Predicate); 8] = [
            ("no receipt", &|package| package.outcome.receipt_ms.is_none()),
            ("waited for its parent's receipt", &|package| package.has_waited_for_parent),
            ("sent as several packages", &|package| package.outcome.package_hashes.len() > 1),
            ("due within 1 s of a rotation", &|package| {
                is_near(
                    package,
                    (package.outcome.due_slot / rotation_slots).round() * rotation_slots,
                )
            }),
            ("due within 1 s of a fault's start", &|package| {
                run.records.injections.iter().any(|fault| is_near(package, fault.slots.start))
            }),
            ("one faulty guarantor on its core", &|package| count_faulted_guarantors(package) == 1),
            ("two or three", &|package| count_faulted_guarantors(package) > 1),
            ("builder or signer on a saturated machine", &|package| {
                is_saturated(package.outcome.rollup)
                    || package.path.is_some_and(|path| is_saturated(path.signer.into()))
            }),
        ];
        write_band_header(output, "% of packages")?;
        causes.into_iter().try_for_each(|(name, has_cause)| {
            write_means(output, name, bands, |package| {
                Some(if has_cause(package) { 100.0 } else { 0.0 })
            })
        })
    }
}

impl Display for PhaseTables {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let paths = CriticalPaths::new(&self.run);
        let packages = self.trace_packages(&paths);
        for range in list_measured_ranges(&self.run, |_| true) {
            let mut due = Vec::from_iter(
                packages.iter().filter(|package| range.contains(package.outcome.due_slot)),
            );
            due.sort_by(|left, right| {
                left.outcome.latency_ms().total_cmp(&right.outcome.latency_ms())
            });
            let traced_count = due.iter().filter(|package| package.path.is_some()).count();
            writeln!(
                output,
                "==== slots {range}: {} valid packages, {traced_count} of them traced",
                due.len()
            )?;
            let bands = [&due[..due.len() * 9 / 10], &due[due.len() * 99 / 100..]];
            let machines = self.list_machine_shares(range);
            write_phase_ends(output, &due)?;
            write_phase_durations(output, bands)?;
            self.write_causes(output, bands, &machines)?;
            self.write_machine_use(output, range, &machines)?;
            writeln!(output)?;
        }
        Ok(())
    }
}

fn write_phase_ends(output: &mut Formatter<'_>, packages: &[&TracedPackage]) -> Result {
    let phases: [(&str, PathTime, Option<LimitTime>); 6] = [
        (
            "the second signer has admitted it",
            |path| path.admitted_ms,
            Some(|limit| limit.admitted_ms),
        ),
        ("has its bundle", |path| path.verified_ms, Some(|limit| limit.verified_ms)),
        ("has refined it", |path| path.refined_ms, Some(|limit| limit.refined_ms)),
        ("has coded it", |path| path.encoded_ms, None),
        ("has signed", |path| path.signed_ms, None),
        ("the builder has the receipt", |path| path.receipt_ms, Some(|limit| limit.receipt_ms)),
    ];
    write_percentile_header(output, "ms from the due time until")?;
    for (name, get_end_ms, get_limit_ms) in phases {
        write_percentiles(
            output,
            name,
            packages.iter().filter_map(|package| package.path).map(get_end_ms),
        )?;
        if let Some(get_limit_ms) = get_limit_ms {
            let limits = packages.iter().filter_map(|package| package.limit.as_ref());
            write_percentiles(output, "  limit", limits.map(get_limit_ms))?;
        }
    }
    write_percentiles(
        output,
        "the same, traced or not",
        packages.iter().map(|package| package.outcome.latency_ms()),
    )
}

fn write_phase_durations(output: &mut Formatter<'_>, bands: [&[&TracedPackage]; 2]) -> Result {
    let activities: [(&str, PathTime); 7] = [
        ("sending, or retrying: until admission", |path| path.admitted_ms),
        ("sending: input, parent and imports", |path| path.verified_ms - path.admitted_ms),
        ("computing: refine", |path| path.refine_cpu_ms),
        ("computing: coding", |path| path.encode_cpu_ms),
        ("waiting for a CPU", |path| {
            path.encoded_ms - path.verified_ms - path.refine_cpu_ms - path.encode_cpu_ms
        }),
        ("signing log, and the parent's guarantee", |path| path.signed_ms - path.encoded_ms),
        ("signatures, shards, disks and assurances", |path| path.receipt_ms - path.signed_ms),
    ];
    write_band_header(output, "mean ms of the traced packages")?;
    activities.into_iter().try_for_each(|(name, get_duration_ms)| {
        write_means(output, name, bands, |package| package.path.map(get_duration_ms))
    })
}

fn write_percentile_header(output: &mut Formatter<'_>, title: &str) -> Result {
    writeln!(output, "\n{title:<44}     p50     p90     p99    last")
}

fn write_percentiles(
    output: &mut Formatter<'_>,
    name: &str,
    values: impl Iterator<Item = f64> + Clone,
) -> Result {
    write!(output, "  {name:<42}")?;
    for fraction in [0.5, 0.9, 0.99, 1.0] {
        write!(output, " {:>7.0}", get_percentile(values.clone(), fraction))?;
    }
    writeln!(output)
}

fn write_band_header(output: &mut Formatter<'_>, title: &str) -> Result {
    writeln!(output, "\n{title:<44} fastest 90%  slowest 1%")
}

fn write_means(
    output: &mut Formatter<'_>,
    name: &str,
    bands: [&[&TracedPackage]; 2],
    select: impl Fn(&TracedPackage) -> Option<f64>,
) -> Result {
    let [fast_mean, slow_mean] = bands.map(|band| {
        let values = Vec::from_iter(band.iter().filter_map(|package| select(package)));
        values.iter().sum::<f64>() / values.len() as f64
    });
    writeln!(output, "  {name:<42} {fast_mean:>11.1} {slow_mean:>11.1}")
}
