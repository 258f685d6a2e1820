//! A table with one row per slot, which shows when a run saturates its hosts, and with what.

use std::{
    cmp::Reverse,
    fmt::{Display, Formatter, Result},
};

use crate::checker::{MergedRun, get_percentile};

/// The stream kinds of a row are its most frequent ones.
const SHOWN_KIND_COUNT: usize = 6;

/// Displays the packages that were due in each slot, and the totals of all validators in it.
pub struct SlotTable<'a>(pub &'a MergedRun);

impl Display for SlotTable<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let Self(run) = self;
        writeln!(
            output,
            "slot offered receipts in_slot  p50_ms   cpu_s   shards flushes datagrams   dials  \
             streams by kind"
        )?;
        for (&run_slot, usage) in &run.records.slot_usage {
            let packages = run.records.packages.iter();
            let due = Vec::from_iter(packages.filter(|due| due.due_slot as u32 == run_slot));
            write!(
                output,
                "{run_slot:>4} {:>7} {:>8} {:>7} {:>7.0} {:>7.1} {:>8} {:>7} {:>9} {:>7} ",
                due.len(),
                due.iter().filter(|package| package.receipt_ms.is_some()).count(),
                due.iter().filter(|package| run.is_in_slot(package)).count(),
                get_percentile(due.iter().map(|package| package.latency_ms()), 0.5),
                usage.cpu_us.values().sum::<u64>() as f64 / 1e6,
                usage.shard_count,
                usage.flush_count,
                usage.datagram_count,
                usage.dial_count,
            )?;
            let mut stream_counts = Vec::from_iter(&usage.stream_counts);
            stream_counts.retain(|&(_, &count)| count > 0);
            stream_counts.sort_by_key(|&(_, count)| Reverse(count));
            for (kind, count) in stream_counts.into_iter().take(SHOWN_KIND_COUNT) {
                write!(output, " {kind}:{count}")?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}
