//! The report as text. Its last line is `p99_ms=N`.

use std::fmt::{Display, Formatter, Result};

use super::{Distribution, PackageTrace, Report};
use crate::{
    checker::{Bound, Check, Violation},
    scenario::Overrides,
};

const SHOWN_VIOLATION_COUNT: usize = 3;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.write_header(output)?;
        self.write_classes(output)?;
        self.write_stages(output)?;
        self.write_resources(output)?;
        self.write_ticket_rates(output)?;
        self.write_checks(output)?;
        match &self.first_violation {
            Some(violation) => writeln!(output, "\nFAILED: {violation}")?,
            None => writeln!(output, "\nPASSED")?,
        }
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
        if self.overrides != Overrides::default() {
            writeln!(output, "  not the scenario as written: {:?}", self.overrides)?;
        }
        if !self.is_hedging_enabled {
            writeln!(output, "  hedging is disabled")?;
        }
        for host in &self.hosts {
            writeln!(output, "  hardware: {}\n  commit: {}", host.hardware, host.commit)?;
            writeln!(output, "  CPU cap: {}", host.cpu_enforcement)?;
            writeln!(output, "  link: {}", host.link_enforcement)?;
        }
        Ok(())
    }

    fn write_classes(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "\nclass        offered invalid eligible available  in slot stall  p99 minus refine"
        )?;
        for class in &self.classes {
            writeln!(
                output,
                "{:<12} {:>7} {:>7} {:>8} {:>9} {:>7.2}% {:>5} {:>14.1} ms",
                class.name,
                class.offered_count,
                class.invalid_count,
                class.eligible_count,
                class.available_count,
                class.in_slot_share * 100.0,
                class.longest_stall,
                class.p99_ms
            )?;
        }
        write_distribution_header(output, "latency of eligible packages, and reads")?;
        for class in &self.classes {
            write_distribution(output, &format!("{} to guarantee", class.name), class.guarantee)?;
            write_distribution(output, &format!("{} to receipt", class.name), class.receipt)?;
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
                write!(output, "{observed}, expected {relation} {limit}, over {count} items")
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
