//! Samples the memory, CPU time and disk use of this host's validators from outside them.

use std::{fs, ops::AddAssign};

use coreguard_protocol::ValIndex;
use rustix::process::Pid;

use super::{Layout, host::read_field};
use crate::{
    faults::{NodeId, disk::measure_tree},
    history::{DiskSample, HolderSample, MachineTimes, ResourceSample},
    scenario::Scenario,
};

/// What one or more processes use.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    rss_bytes: u64,
    cpu_ticks: u64,
    written_bytes: u64,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.rss_bytes += other.rss_bytes;
        self.cpu_ticks += other.cpu_ticks;
        self.written_bytes += other.written_bytes;
    }
}

/// Returns `None` if the process has ended.
fn read_usage(pid: Pid) -> Option<Usage> {
    let read = |name: &str| fs::read_to_string(format!("/proc/{}/{name}", pid.as_raw_pid())).ok();
    let stat = read("stat")?;
    // Field numbers are those of proc_pid_stat(5). Field 2 is the command, in parentheses.
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(Usage {
        rss_bytes: get_field(24)? * rustix::param::page_size() as u64,
        cpu_ticks: get_field(14)? + get_field(15)?,
        // `write_bytes` counts a whole folio for each small record. Datagrams are not in `wchar`.
        written_bytes: read("io").and_then(|io| read_field(&io, "wchar:")).unwrap_or(0),
    })
}

fn read_machine_times() -> Option<MachineTimes> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let fields = stat.lines().next()?.split_whitespace().skip(1).map(str::parse::<f64>);
    let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
    let seconds = Vec::from_iter(fields.flatten().map(|ticks| ticks / ticks_per_second));
    let [user, nice, system, idle, iowait, irq, softirq, steal] = *seconds.first_chunk()?;
    Some(MachineTimes {
        busy_seconds: user + nice + system + irq + softirq,
        idle_seconds: idle + iowait,
        stolen_seconds: steal,
    })
}

/// One node's current process, and the totals of its ended ones.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Meter {
    pid: Option<Pid>,
    ended: Usage,
}

impl Meter {
    /// Follows `pid` from now on. The previous process must not have been reaped yet.
    pub fn switch_to(&mut self, pid: Option<Pid>) {
        let usage = std::mem::replace(&mut self.pid, pid).and_then(read_usage);
        self.ended += Usage { rss_bytes: 0, ..usage.unwrap_or_default() };
    }
}

/// Everything sampled in a run.
#[derive(Debug, Default)]
pub(super) struct Samples {
    pub resources: Vec<ResourceSample>,
    pub disks: Vec<DiskSample>,
    pub holders: Vec<HolderSample>,
}

/// Returns each slot start, each end of an expectation's range and each `holders_slot`, in
/// ascending order.
pub(super) fn list_sample_slots(scenario: &Scenario) -> Vec<f64> {
    let range_ends =
        scenario.expect.iter().map(|expectation| expectation.slots.end.min(scenario.slots));
    let holders_slots = scenario.expect.iter().filter_map(|expectation| expectation.holders_slot);
    let mut slots: Vec<f64> =
        (0..=scenario.slots as u32).map(f64::from).chain(range_ends).chain(holders_slots).collect();
    slots.sort_by(f64::total_cmp);
    slots.dedup();
    slots
}

/// Samples `meters`, and their disks too if an expectation needs that in `run_slot`.
pub(super) fn take_samples(
    scenario: &Scenario,
    layout: &Layout,
    meters: &[(NodeId, Meter)],
    run_slot: f64,
) -> (ResourceSample, Vec<DiskSample>) {
    let needs_disks = (scenario.expect.iter()).any(|bounds| {
        bounds.disk_ratio_max.is_some() && bounds.slots.end.min(scenario.slots) == run_slot
    });
    let (mut total, mut running_count, mut disks) = (Usage::default(), 0, Vec::new());
    for &(node, meter) in meters {
        total += meter.ended;
        let Some(usage) = meter.pid.and_then(read_usage) else { continue };
        total += usage;
        running_count += 1;
        if needs_disks {
            let allocated_bytes = measure_tree(&layout.get_data_directory(node));
            disks.push(DiskSample { run_slot, validator: node as ValIndex, allocated_bytes });
        }
    }
    let cpu_seconds = total.cpu_ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
    let Usage { rss_bytes, written_bytes, .. } = total;
    let machine = read_machine_times().unwrap_or_default();
    (
        ResourceSample { run_slot, running_count, rss_bytes, cpu_seconds, written_bytes, machine },
        disks,
    )
}
