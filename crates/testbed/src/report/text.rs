//! The report as text. Its last line is `p99_ms=N`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{Display, Formatter, Result},
};

use jam_types::VALS_PER_CORE;

use super::{Distribution, PackageTrace, Report, is_mtu};
use crate::{
    checker::{Bound, Check, Violation},
    scenario::Overrides,
    summary::HostDescription,
};

const SHOWN_VIOLATION_COUNT: usize = 3;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.write_header(output)?;
        self.write_classes(output)?;
        self.write_stages(output)?;
        self.write_critical_paths(output)?;
        self.write_validator_load(output)?;
        self.write_resources(output)?;
        self.write_ticket_rates(output)?;
        self.write_checks(output)?;
        match &self.first_violation {
            Some(violation) => writeln!(output, "\nFAILED: {violation}")?,
            None => writeln!(output, "\nPASSED")?,
        }
        writeln!(output, "offered_p99_ms={:.0}", self.offered_p99_ms.ceil())?;
        write!(output, "p99_ms={:.0}", self.p99_ms.ceil())
    }
}

impl Report {
    fn write_header(&self, output: &mut Formatter<'_>) -> Result {
        let Self { scenario, seed, validator_count, slots, slot_ms, host_count, .. } = self;
        writeln!(
            output,
            "scenario {scenario}, seed {seed}: {validator_count} validators, {slots} slots of \
             {slot_ms} ms, {host_count} host(s)"
        )?;
        if let Some(group_count) = self.sample_groups {
            let real_count = group_count * VALS_PER_CORE;
            writeln!(
                output,
                "  SAMPLE: {real_count} of the {validator_count} validators are real, and the rest \
                 are stand-ins. These are not the full network's figures."
            )?;
        }
        if self.overrides != Overrides::default() {
            writeln!(output, "  not the scenario as written: {:?}", self.overrides)?;
        }
        if !self.settings.iter().any(|setting| is_mtu(setting)) {
            writeln!(output, "  default MTU: 16000 on loopback, discovered elsewhere")?;
        }
        let settings =
            if self.settings.is_empty() { "none".into() } else { self.settings.join(", ") };
        writeln!(output, "  settings that differ from the defaults: {settings}")?;
        let mut write_distinct = |label: &str, select: fn(&HostDescription) -> &String| {
            let values: BTreeSet<_> = self.hosts.iter().map(select).collect();
            values.iter().try_for_each(|value| writeln!(output, "  {label}: {value}"))
        };
        write_distinct("hardware", |host| &host.hardware)?;
        write_distinct("commit", |host| &host.commit)?;
        write_distinct("block_ms", |host| &host.block_ms)?;
        write_distinct("CPU cap", |host| &host.cpu_enforcement)?;
        write_distinct("link", |host| &host.link_enforcement)
    }

    fn write_classes(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "\nclass        offered invalid eligible available  in slot stall  p99 minus refine  \
             minus its CPU time"
        )?;
        for class in &self.classes {
            writeln!(
                output,
                "{:<12} {:>7} {:>7} {:>8} {:>9} {:>7.2}% {:>5} {:>14.1} ms {:>16.1} ms",
                class.name,
                class.offered_count,
                class.invalid_count,
                class.eligible_count,
                class.available_count,
                class.in_slot_share * 100.0,
                class.longest_stall,
                class.p99_ms,
                class.p99_minus_refine_cpu_ms
            )?;
        }
        write_distribution_header(output, "latency of all valid packages")?;
        for class in &self.classes {
            write_distribution(output, &class.name, class.offered_receipt)?;
        }
        write_distribution_header(output, "latency of eligible packages, and reads")?;
        for class in &self.classes {
            write_distribution(output, &format!("{} to guarantee", class.name), class.guarantee)?;
            write_distribution(output, &format!("{} to receipt", class.name), class.receipt)?;
            write_distribution(
                output,
                &format!("{} to final block", class.name),
                class.final_block,
            )?;
        }
        (self.reads.iter().enumerate()).try_for_each(|(table, &reads)| {
            write_distribution(output, &format!("reads[{table}]"), reads)
        })
    }

    /// Co-guarantors' stages are in the JSON report only.
    fn write_stages(&self, output: &mut Formatter<'_>) -> Result {
        write_distribution_header(output, "admission to imports at the lead")?;
        for (name, times) in &self.import_times {
            write_distribution(output, name, *times)?;
        }
        write_distribution_header(output, "stages at the lead guarantor")?;
        self.stages.iter().filter(|stage| stage.is_lead).try_for_each(|stage| {
            write_distribution(output, &format!("{} {}", stage.class, stage.stage), stage.duration)
        })
    }

    fn write_critical_paths(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "\n{:<45} |    transfer     |    CPU time     |  wait for CPU   |\n\
             {:<24}      traced  latency |  bundle  shards |  refine  encode |  refine  encode |    sign",
            "critical path through the second signer", "mean ms"
        )?;
        for path in &self.critical_paths {
            let name = format!("{} {}", path.class, path.band);
            let counts = format!("{}/{}", path.traced_count, path.package_count);
            write!(output, "{name:<24} {counts:>11} {:>8.1}", path.latency_ms)?;
            for (left_ms, right_ms) in [
                (path.bundle_transfer_ms, path.shard_transfer_ms),
                (path.refine_cpu_ms, path.encode_cpu_ms),
                (path.refine_wait_ms, path.encode_wait_ms),
            ] {
                write!(output, " | {left_ms:>7.1} {right_ms:>7.1}")?;
            }
            writeln!(output, " | {:>7.1}", path.sign_ms)?;
        }
        writeln!(output, "\nthe second signer's process during that refine")?;
        self.critical_paths.iter().filter(|path| path.traced_count > 0).try_for_each(|path| {
            let name = format!("{} {}", path.class, path.band);
            let (shards, pools) =
                (path.shards_during_refine, format_pools(&path.cpu_ms_during_refine));
            writeln!(output, "{name:<24} {shards:>6.1} shards stored; CPU ms: {pools}")
        })
    }

    fn write_validator_load(&self, output: &mut Formatter<'_>) -> Result {
        let load = &self.validator_load;
        writeln!(output, "\nper validator and slot\n  CPU ms: {}", format_pools(&load.cpu_ms))?;
        writeln!(
            output,
            "  {:.1} shards stored, {:.1} flushes, {:.0} context switches",
            load.stored_shards, load.flushes, load.context_switches
        )?;
        writeln!(
            output,
            "  {:.0} datagrams sent with {:.2} MB, of which {:.2}% were lost",
            load.sent_datagrams,
            load.sent_bytes / 1e6,
            load.lost_share * 100.0
        )
    }

    fn write_resources(&self, output: &mut Formatter<'_>) -> Result {
        let resources = self.resources;
        writeln!(
            output,
            "\nvalidators: {:.1} CPU seconds ({:.1} per slot), peak mean memory {:.1} MB, \
             {:.1} MB sent, {:.1} MB written",
            resources.cpu_seconds,
            resources.cpu_seconds / self.slots,
            resources.peak_mean_rss_mb,
            resources.sent_bytes as f64 / 1e6,
            resources.written_bytes as f64 / 1e6
        )?;
        self.counters.iter().try_for_each(|(name, value)| writeln!(output, "  {name}: {value}"))
    }

    /// The rates of each slot are in the JSON report only.
    fn write_ticket_rates(&self, output: &mut Formatter<'_>) -> Result {
        let rates = || self.ticket_rates.iter();
        let Some(peak_sent) = rates().map(|rate| rate.sent_count).max() else { return Ok(()) };
        writeln!(
            output,
            "ticket forwards: {} sent, {} pooled; at most {peak_sent} sent in a slot, and {} by one validator",
            rates().map(|rate| rate.sent_count).sum::<u64>(),
            rates().map(|rate| rate.pooled_count).sum::<u64>(),
            rates().map(|rate| rate.max_sent_count).max().unwrap_or(0)
        )
    }

    fn write_checks(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(output)?;
        for check in &self.checks {
            writeln!(output, "{} {check}", if check.is_passed { "pass" } else { "FAIL" })?;
            for violation in check.tally.violations.iter().take(SHOWN_VIOLATION_COUNT) {
                writeln!(output, "       {violation}")?;
            }
            if !check.slowest_package_ids.is_empty() {
                writeln!(output, "       slowest packages: {:?}", check.slowest_package_ids)?;
            }
        }
        self.slowest_packages.iter().try_for_each(|trace| write!(output, "\n{trace}"))
    }
}

fn format_pools(cpu_ms: &BTreeMap<String, f64>) -> String {
    let pools: Vec<_> =
        cpu_ms.iter().map(|(pool, time_ms)| format!("{pool} {time_ms:.1}")).collect();
    pools.join(", ")
}

fn write_distribution_header(output: &mut Formatter<'_>, title: &str) -> Result {
    writeln!(output, "\n{title:<40}   count    p50 ms    p99 ms    max ms")
}

fn write_distribution(output: &mut Formatter<'_>, name: &str, values: Distribution) -> Result {
    let Distribution { count, p50_ms, p99_ms, max_ms } = values;
    writeln!(output, "{name:<40} {count:>7} {p50_ms:>9.1} {p99_ms:>9.1} {max_ms:>9.1}")
}

impl Display for Check {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        write!(output, "{}: ", self.name)?;
        match (self.tally.item_count, self.observed.zip(self.bound)) {
            (0, _) => write!(output, "no items to check"),
            (count, None) => {
                write!(output, "{} violations in {count} items", self.tally.violation_count)
            }
            (count, Some((observed, bound))) => {
                let (relation, limit) = match bound {
                    Bound::Min(min) => ("at least", min),
                    Bound::Max(max) => ("at most", max),
                };
                let observed = (observed * 1e4).round() / 1e4;
                write!(output, "{observed}, expected {relation} {limit}, over {count} items")?;
                self.p99_ms.map_or(Ok(()), |p99_ms| write!(output, " with a p99 of {p99_ms:.0} ms"))
            }
        }
    }
}

impl Display for Violation {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        write!(output, "slot {:.3}: {}", self.run_slot, self.message)
    }
}

impl Display for PackageTrace {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let package = &self.outcome;
        writeln!(
            output,
            "package {} of rollup {}, due in slot {:.3}: {} bytes, {} imports, {} exports, refine \
             {:.0} ms, guarantors {:?}, receipt after {:.0} ms",
            package.id,
            package.rollup,
            package.due_slot,
            package.input_len,
            package.import_count,
            package.export_count,
            package.refine_ms,
            package.guarantors[0],
            package.latency_ms()
        )?;
        for (elapsed_ms, event) in &package.events {
            writeln!(output, "  {elapsed_ms:>8.1} ms  {event}")?;
        }
        for timeline in &self.timelines {
            let role = if timeline.is_lead { "lead" } else { "co-guarantor" };
            write!(output, "  {role} {}:", timeline.validator)?;
            for (stage, duration_us) in &timeline.stages {
                write!(output, " {stage} {:.1}", *duration_us as f64 / 1e3)?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}
