//! Draws the latency of each offered package against its due time, as SVG.

use std::{
    collections::BTreeMap,
    fmt::{Display, Formatter, Result},
};

use crate::{
    checker::{MergedRun, get_percentile},
    summary::PackageOutcome,
};

/// The edges of the plot area, in pixels.
const LEFT: f64 = 56.0;
const RIGHT: f64 = 700.0;
const TOP: f64 = 64.0;
const BOTTOM: f64 = 330.0;
const MAX_TICK_COUNT: f64 = 16.0;
/// The vertical axis ends at this multiple of the highest value.
const HEADROOM: f64 = 1.1;
const PACKAGE_STYLE: &str = r##"stroke="#7d8b99" stroke-width="2.4" stroke-linecap="round""##;
const MISSING_STYLE: &str = r##"stroke="#c0262d" stroke-width="1.5""##;
/// Path data that starts at the symbol's center.
const DOT: &str = "h0";
const CROSS: &str = "m-3-3l6 6m0-6l-6 6";
/// The name, fraction and color of each percentile that is drawn per slot.
const PERCENTILES: [(&str, f64, &str); 2] = [("median", 0.5, "#1f5fa8"), ("p99", 0.99, "#d9730d")];

/// The plot of one run. It displays as an SVG document.
pub struct LatencyPlot<'a> {
    run: &'a MergedRun,
    /// The valid packages, in the order in which they were due.
    packages: Vec<&'a PackageOutcome>,
    max_latency_ms: f64,
}

impl<'a> LatencyPlot<'a> {
    /// Creates a plot whose vertical axis covers the slot length and every receipt.
    pub fn new(run: &'a MergedRun) -> Self {
        let packages = run.records.packages.iter().filter(|package| package.defect.is_none());
        let latencies_ms = packages.clone().filter_map(|package| package.receipt_ms);
        let highest_ms = latencies_ms.fold(run.scenario.cluster.slot_ms.into(), f64::max);
        Self { run, packages: packages.collect(), max_latency_ms: HEADROOM * highest_ms }
    }

    fn to_x(&self, run_slot: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (run_slot / self.run.scenario.slots).min(1.0)
    }

    /// An infinite latency is drawn at the upper edge.
    fn to_y(&self, latency_ms: f64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * (latency_ms / self.max_latency_ms).min(1.0)
    }

    fn write_title(&self, output: &mut Formatter<'_>) -> Result {
        let in_slot = self.packages.iter().filter(|package| self.run.is_in_slot(package));
        let identity = &self.run.records.run;
        let title = format!(
            "{}{} on {}: {} of {} inside their slot",
            if identity.sample_groups.is_some() { "A sample of " } else { "" },
            describe_count(self.run.scenario.cluster.validators.into(), "validator"),
            describe_count(identity.host_count, "machine"),
            group_digits(in_slot.count()),
            describe_count(self.packages.len(), "package"),
        );
        writeln!(output, "<title>{title}</title>")?;
        writeln!(output, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
        writeln!(output, r#"<text x="{LEFT}" y="22" font-size="14">{title}</text>"#)
    }

    /// Shades the duration of each fault, and names the validators that it hit.
    fn write_faults(&self, output: &mut Formatter<'_>) -> Result {
        let mut counts = BTreeMap::<_, usize>::new();
        for injection in &self.run.records.injections {
            let edges = [injection.slots.start, injection.slots.end].map(|slot| self.to_x(slot));
            *counts.entry((edges.map(|x| x.round() as u32), injection.kind)).or_default() += 1;
        }
        for (row, (([start, end], kind), count)) in counts.into_iter().enumerate() {
            let validators = describe_count(count, "validator");
            let (x, y) = (start + 5, TOP + 15.0 * (row % 4 + 1) as f64);
            writeln!(
                output,
                r##"<path d="M{start} {TOP}H{end}V{BOTTOM}H{start}" fill="#c0262d" opacity=".06"/>
<path d="M{start} {TOP}V{BOTTOM}" stroke="#c0262d"/>
<text x="{x}" y="{y}" fill="#c0262d">{kind:?} of {validators}</text>"##
            )?;
        }
        Ok(())
    }

    fn write_axes(&self, output: &mut Formatter<'_>) -> Result {
        for seconds in list_ticks(self.max_latency_ms / 1e3) {
            let y = self.to_y(seconds * 1e3);
            writeln!(
                output,
                r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#e4e4e4"/><text x="{LEFT}" y="{y:.1}" dx="-8" dy="4" text-anchor="end">{seconds}</text>"##
            )?;
        }
        for slot in list_ticks(self.run.scenario.slots) {
            let x = self.to_x(slot);
            writeln!(
                output,
                r#"<text x="{x:.1}" y="{BOTTOM}" dy="18" text-anchor="middle">{slot}</text>"#
            )?;
        }
        let (center_x, center_y) = ((LEFT + RIGHT) / 2.0, (TOP + BOTTOM) / 2.0);
        let y = self.to_y(self.run.scenario.cluster.slot_ms.into());
        writeln!(
            output,
            r##"<text x="{center_x}" y="{BOTTOM}" dy="38" text-anchor="middle">Due time, in slots</text>
<text transform="translate(18 {center_y}) rotate(-90)" text-anchor="middle">Seconds to the receipt, including refine</text>
<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#333" stroke-dasharray="6 4"/>
<text x="{RIGHT}" y="{y:.1}" dx="-4" dy="-5" text-anchor="end">Slot length</text>"##
        )
    }

    fn write_packages(&self, output: &mut Formatter<'_>) -> Result {
        let (mut dots, mut crosses) = (String::new(), String::new());
        for package in &self.packages {
            let (x, y) = (self.to_x(package.due_slot), self.to_y(package.latency_ms()));
            match package.receipt_ms {
                Some(_) => dots += &format!("M{x:.1} {y:.0}{DOT}"),
                None => crosses += &format!("M{x:.1} {y:.0}{CROSS}"),
            }
        }
        writeln!(output, r#"<path {PACKAGE_STYLE} d="{dots}"/>"#)?;
        write_legend_entry(output, 0, PACKAGE_STYLE, DOT, "one package")?;
        if !crosses.is_empty() {
            writeln!(output, r#"<path {MISSING_STYLE} d="{crosses}"/>"#)?;
            let column = PERCENTILES.len() + 1;
            write_legend_entry(output, column, MISSING_STYLE, CROSS, "no receipt")?;
        }
        Ok(())
    }

    /// Draws each percentile as one level per slot, over the packages that were due in it.
    fn write_percentiles(&self, output: &mut Formatter<'_>) -> Result {
        let get_slot = |package: &PackageOutcome| package.due_slot.floor();
        for (column, (name, fraction, color)) in (1..).zip(PERCENTILES) {
            let style = format!(r#"stroke="{color}" stroke-width="2" fill="none""#);
            write!(output, r#"<polyline {style} points=""#)?;
            for packages in self.packages.chunk_by(|left, right| get_slot(left) == get_slot(right))
            {
                let latencies_ms = packages.iter().map(|package| package.latency_ms());
                let (slot, y) =
                    (get_slot(packages[0]), self.to_y(get_percentile(latencies_ms, fraction)));
                write!(
                    output,
                    "{:.1},{y:.1} {:.1},{y:.1} ",
                    self.to_x(slot),
                    self.to_x(slot + 1.0)
                )?;
            }
            writeln!(output, r#""/>"#)?;
            write_legend_entry(output, column, &style, "m-8 0h16", &format!("{name} of a slot"))?;
        }
        Ok(())
    }
}

impl Display for LatencyPlot<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 380" font-family="sans-serif" font-size="12">"#
        )?;
        self.write_title(output)?;
        self.write_axes(output)?;
        self.write_faults(output)?;
        self.write_packages(output)?;
        self.write_percentiles(output)?;
        writeln!(output, "</svg>")
    }
}

fn describe_count(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", group_digits(count), if count == 1 { "" } else { "s" })
}

fn group_digits(count: usize) -> String {
    match count / 1_000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", group_digits(thousands), count % 1_000),
    }
}

/// `symbol` is path data that starts at the symbol's center.
fn write_legend_entry(
    output: &mut Formatter<'_>,
    column: usize,
    style: &str,
    symbol: &str,
    label: &str,
) -> Result {
    let x = LEFT + 8.0 + 150.0 * column as f64;
    writeln!(
        output,
        r#"<path {style} d="M{x} 43{symbol}"/><text x="{x}" y="47" dx="14">{label}</text>"#
    )
}

/// Returns at most `MAX_TICK_COUNT` multiples of a power of two after 0, up to `max_value`.
fn list_ticks(max_value: f64) -> impl Iterator<Item = f64> {
    let step = (max_value / MAX_TICK_COUNT).log2().ceil().exp2().max(1.0);
    (0..).map(move |index| f64::from(index) * step).take_while(move |&tick| tick <= max_value)
}
