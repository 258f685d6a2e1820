//! The bounds of `[[expect]]` and `[[reads]]`.

use super::{Bound, Check, MergedRun, Tally, get_percentile};
use crate::{
    scenario::{Expectation, SlotRange},
    summary::PackageOutcome,
    tickets,
};

const SLOWEST_PACKAGE_COUNT: usize = 5;

/// Returns the result of each bound in the scenario.
pub fn check_expectations(run: &MergedRun) -> Vec<Check> {
    let mut checks = Vec::new();
    for expectation in &run.scenario.expect {
        let by_class: Vec<Vec<Check>> =
            (run.scenario.select_classes(&expectation.classes).into_iter())
                .map(|class| check_class(run, expectation, class))
                .collect();
        // The seed may put every rollup of a small class on a dead core. A bound fails for lack of
        // items only if none of its classes has any.
        let has_items =
            |position: usize| by_class.iter().any(|bounds| bounds[position].tally.item_count > 0);
        for (position, check) in by_class.iter().flat_map(|bounds| bounds.iter().enumerate()) {
            let is_excused = check.tally.item_count == 0 && has_items(position);
            checks.push(Check { is_passed: check.is_passed || is_excused, ..check.clone() });
        }
        let slots = expectation.slots;
        checks.extend(expectation.lost_share_max.map(|max| check_lost_share(run, slots, max)));
        checks.extend(expectation.rss_mb_max.map(|max| check_memory(run, slots, max)));
        checks.extend(expectation.disk_ratio_max.map(|max| check_disk_ratio(run, slots, max)));
        checks.extend(expectation.ticket_peak_max.map(|max| tickets::check_peak(run, slots, max)));
    }
    checks.extend((0..run.scenario.reads.len()).flat_map(|table| check_reads(run, table)));
    checks
}

fn check_class(run: &MergedRun, expectation: &Expectation, class: usize) -> Vec<Check> {
    let slots = expectation.slots;
    let offered: Vec<_> =
        run.get_class_packages(class).filter(|package| slots.contains(package.due_slot)).collect();
    let select = |predicate: &dyn Fn(&PackageOutcome) -> bool| -> Vec<&PackageOutcome> {
        offered.iter().copied().filter(|package| predicate(package)).collect()
    };
    let valid = select(&|package| package.defect.is_none());
    let eligible = select(&|package| run.is_eligible(package));
    let get_in_slot_share = |packages: &[&PackageOutcome]| {
        packages.iter().filter(|package| run.is_in_slot(package)).count() as f64
            / packages.len() as f64
    };
    let p99_ms = get_percentile(eligible.iter().map(|package| package.overhead_ms()), 0.99);
    let available = select(&|package| package.receipt_ms.is_some());
    let available_share = available.len() as f64 / offered.len() as f64;
    let stall = run.get_longest_stall(&eligible) as f64;
    let offered_in_slot_min = expectation.offered_in_slot_min.map(Bound::Min);
    let offered_in_deadline_min = expectation.offered_in_deadline_min.map(Bound::Min);
    let valid_latencies_ms = || valid.iter().map(|package| package.latency_ms());
    let in_deadline_count =
        valid_latencies_ms().filter(|&ms| Some(ms) <= expectation.deadline_ms).count();
    let in_deadline_share = in_deadline_count as f64 / valid.len() as f64;
    let in_slot_min = expectation.in_slot_min.map(Bound::Min);
    [
        ("p99_ms", expectation.p99_ms.map(Bound::Max), &eligible, p99_ms),
        ("in_slot_min", in_slot_min, &eligible, get_in_slot_share(&eligible)),
        ("offered_in_slot_min", offered_in_slot_min, &valid, get_in_slot_share(&valid)),
        ("offered_in_deadline_min", offered_in_deadline_min, &valid, in_deadline_share),
        ("stall_max", expectation.stall_max.map(Bound::Max), &eligible, stall),
        ("available_min", expectation.available_min.map(Bound::Min), &offered, available_share),
        ("available_max", expectation.available_max.map(Bound::Max), &offered, available_share),
    ]
    .into_iter()
    .filter_map(|(key, bound, packages, observed)| {
        let name = format!("{key} {slots} {}", run.scenario.rollups[class].name);
        let mut check = Check::from_bound(name, packages.len(), observed, bound?);
        check.p99_ms =
            (key == "offered_in_deadline_min").then(|| get_percentile(valid_latencies_ms(), 0.99));
        if !check.is_passed && key != "available_max" {
            let mut packages = packages.clone();
            packages.sort_by(|left, right| right.overhead_ms().total_cmp(&left.overhead_ms()));
            check.slowest_package_ids =
                packages.iter().take(SLOWEST_PACKAGE_COUNT).map(|package| package.id).collect();
        }
        Some(check)
    })
    .chain(check_finality(run, expectation, class, &available))
    .chain(check_holders(run, expectation, class, &available))
    .collect()
}

fn check_finality(
    run: &MergedRun,
    expectation: &Expectation,
    class: usize,
    packages: &[&PackageOutcome],
) -> Option<Check> {
    let bound = Bound::Max(expectation.final_p99_ms?);
    let times_ms = packages.iter().map(|package| package.followed_ms.unwrap_or(f64::INFINITY));
    let name = format!("final_p99_ms {} {}", expectation.slots, run.scenario.rollups[class].name);
    Some(Check::from_bound(name, packages.len(), get_percentile(times_ms, 0.99), bound))
}

fn check_holders(
    run: &MergedRun,
    expectation: &Expectation,
    class: usize,
    packages: &[&PackageOutcome],
) -> Option<Check> {
    let (run_slot, min_count) = expectation.holders_slot.zip(expectation.holders_min)?;
    let counts = packages.iter().map(|package| run.count_holders(package, run_slot) as f64);
    let name = format!("holders_min {} {}", expectation.slots, run.scenario.rollups[class].name);
    let bound = Bound::Min(min_count.into());
    Some(Check::from_bound(name, packages.len(), get_percentile(counts, 0.0), bound))
}

fn check_lost_share(run: &MergedRun, slots: SlotRange, max_share: f64) -> Check {
    let usage = run.sum_usage(&[slots]);
    let (name, share) = (format!("lost_share_max {slots}"), usage.get_lost_share());
    Check::from_bound(name, usage.datagram_count as usize, share, Bound::Max(max_share))
}

fn check_memory(run: &MergedRun, slots: SlotRange, max_mb: f64) -> Check {
    let means_mb: Vec<f64> = (run.records.samples.iter())
        .filter(|sample| slots.contains(sample.run_slot) || sample.run_slot == slots.end)
        .filter_map(|sample| sample.get_mean_rss_mb())
        .collect();
    let peak_mb = get_percentile(means_mb.iter().copied(), 1.0);
    Check::from_bound(format!("rss_mb_max {slots}"), means_mb.len(), peak_mb, Bound::Max(max_mb))
}

fn check_disk_ratio(run: &MergedRun, slots: SlotRange, max_ratio: f64) -> Check {
    let end_slot = slots.end.min(run.scenario.slots);
    let disk_lens: Vec<u64> = (run.records.disk_samples.iter())
        .filter(|sample| sample.run_slot == end_slot)
        .map(|sample| sample.allocated_bytes)
        .collect();
    let retained_len: usize = (run.records.packages.iter())
        .filter(|package| package.due_slot < end_slot)
        .filter_map(|package| package.custody.filter(|custody| end_slot < custody.expiry_slot))
        .map(|custody| custody.shard_len)
        .sum();
    let ratio = disk_lens.iter().sum::<u64>() as f64 / (retained_len * disk_lens.len()) as f64;
    let name = format!("disk_ratio_max {slots}");
    Check::from_bound(name, disk_lens.len(), ratio, Bound::Max(max_ratio))
}

fn check_reads(run: &MergedRun, table: usize) -> Vec<Check> {
    let spec = &run.scenario.reads[table];
    let (mut tally, mut latencies_ms) = (Tally::default(), Vec::new());
    for read in run.records.reads.iter().filter(|read| read.table == table) {
        let describe = |error| format!("reading package {} failed: {error}", read.package_id);
        tally.record(read.due_slot, read.result.as_ref().map(drop).map_err(describe));
        latencies_ms.push(read.result.clone().unwrap_or(f64::INFINITY));
    }
    let latency_check = spec.p99_ms.map(|max| {
        let p99_ms = get_percentile(latencies_ms.iter().copied(), 0.99);
        let name = format!("reads p99_ms {}", spec.slots);
        Check::from_bound(name, latencies_ms.len(), p99_ms, Bound::Max(max))
    });
    let success_check = Check::from_tally(format!("reads succeed {}", spec.slots), tally);
    [success_check].into_iter().chain(latency_check).collect()
}
