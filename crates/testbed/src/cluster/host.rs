//! What this machine can offer a run: CPUs, memory, disk space and file descriptors.

use std::{fs, io, time::Duration};

use coreguard_protocol::{ChainView, SEGMENT_LEN};
use jam_types::VALS_PER_CORE;
use rustix::{
    process::{Resource, Rlimit, getrlimit, setrlimit},
    thread::{CpuSet, sched_getaffinity},
};

use super::{Deployment, Layout};
use crate::{NotRunnable, scenario::Scenario, validator::set_process_affinity};

/// Covers process start and the nodes' first synchronization.
const MIN_STARTUP: Duration = Duration::from_secs(4);
/// Processes are spawned one at a time, which is slow on a busy host.
const STARTUP_PER_PROCESS: Duration = Duration::from_millis(20);
/// About 2.5 times the CPU time of one handshake, both sides together, and 1 ms in which each side
/// verifies the other's key and signatures for the ledger's first block.
const STARTUP_CPU_PER_CONNECTION: Duration = Duration::from_micros(3_500);
/// Lower bounds, so that only a run that cannot fit is refused.
const MEMORY_PER_NODE: u64 = 8 << 20;
const MEMORY_PER_CONNECTION: u64 = 32 << 10;
/// The guarantee, proof and history record that accompany each stored shard.
/// `full-count.toml` uses about 1,600 bytes per shard, with the shard itself.
const DISK_OVERHEAD_PER_SHARD: f64 = 1_400.0;
const DESCRIPTORS_PER_NODE: u64 = 3;

/// The CPUs that this process may use, and how validators share them.
#[derive(Debug)]
pub(super) struct CpuPlan {
    cpus: Vec<usize>,
    /// In a sample, the CPUs that no validator has. Builders and stand-ins run on them.
    runner_cpus: Vec<usize>,
    /// The scenario's `cpu_cores`.
    cap: Option<usize>,
    /// The number of validator indices on this host.
    validator_count: usize,
    is_rotated: bool,
}

impl CpuPlan {
    pub fn new(scenario: &Scenario, deployment: &Deployment) -> Result<Self, NotRunnable> {
        let validator_count = match deployment.sample_groups {
            Some(group_count) => group_count.get() * VALS_PER_CORE,
            None => {
                usize::from(scenario.cluster.validators).div_ceil(deployment.hosts.len().max(1))
            }
        };
        let allowed = sched_getaffinity(None)
            .map_err(|error| NotRunnable(format!("cannot read the CPU affinity: {error}")))?;
        let cap = scenario.cluster.cpu_cores;
        if let Some(cap) = cap.filter(|cap| cap.fract() != 0.0) {
            return Err(NotRunnable(format!("CPU affinity cannot enforce cpu_cores = {cap}")));
        }
        let cap = cap.map(|cap| cap as usize);
        let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        let runner_cpus = match cap.filter(|_| deployment.sample_groups.is_some()) {
            Some(cap) => cpus.split_off(cpus.len().min(cap * validator_count)),
            None => Vec::new(),
        };
        Ok(Self {
            cpus,
            runner_cpus,
            cap,
            validator_count,
            is_rotated: deployment.rotate_cpus && cap.is_some(),
        })
    }

    /// Returns the CPUs of this host's `ordinal`-th validator, or none if it may use all.
    pub fn get_affinity(&self, ordinal: usize) -> Vec<usize> {
        let count = self.cap.unwrap_or(0).min(self.cpus.len());
        self.cpus.iter().copied().cycle().skip(ordinal * count).take(count).collect()
    }

    /// Returns the affinities that the `ordinal`-th validator takes in turn, or none if it keeps one.
    pub fn list_affinity_cycle(&self, ordinal: usize) -> Vec<Vec<usize>> {
        let step_count = if self.is_rotated { self.cpus.len() } else { 0 };
        (0..step_count).map(|step| self.get_affinity(ordinal + step)).collect()
    }

    /// Moves every thread of this process to `runner_cpus`, if there are any.
    pub fn confine_runner(&self) {
        if !self.runner_cpus.is_empty() {
            set_process_affinity(&self.runner_cpus);
        }
    }

    /// Undoes [`Self::confine_runner`].
    pub fn release_runner(&self) {
        if !self.runner_cpus.is_empty() {
            set_process_affinity(&[&self.cpus[..], &self.runner_cpus].concat());
        }
    }

    /// Returns the number of executor threads of each validator.
    pub fn get_thread_count(&self) -> usize {
        (self.cpus.len() / self.validator_count).clamp(1, self.cap.unwrap_or(usize::MAX))
    }

    /// Returns a time in which a full mesh of `total_count` validators forms, stand-ins included.
    pub fn estimate_startup(&self, total_count: usize) -> Duration {
        let connections_per_cpu = self.validator_count * total_count / 2 / self.cpus.len();
        MIN_STARTUP
            + STARTUP_PER_PROCESS * total_count as u32
            + STARTUP_CPU_PER_CONNECTION * connections_per_cpu as u32
    }

    /// Says how `cpu_cores` is enforced.
    pub fn describe(&self) -> String {
        let (validator_count, cpu_count) = (self.validator_count, self.cpus.len());
        let mut description = match self.cap {
            None => format!("no cap; {validator_count} validators share {cpu_count} CPUs"),
            Some(cap) if cap * validator_count <= cpu_count => {
                format!("affinity to {cap} of {cpu_count} CPUs, not shared between validators")
            }
            Some(cap) => format!(
                "affinity to at most {cap} CPUs, some shared: {validator_count} validators have \
                 {cpu_count} CPUs"
            ),
        };
        if !self.runner_cpus.is_empty() {
            description +=
                &format!("; builders and stand-ins have {} others", self.runner_cpus.len());
        }
        if self.is_rotated { description + "; the CPUs rotate" } else { description }
    }
}

/// Says how the properties of the links are enforced.
pub(super) fn describe_links(scenario: &Scenario) -> String {
    let cluster = &scenario.cluster;
    let effects = [
        cluster.link_mbit.map(|rate| format!("{rate} Mbit/s each way behind a drop-tail queue")),
        (!cluster.rtt_ms.is_empty()).then(|| format!("delay of {} regions", cluster.rtt_ms.len())),
        (cluster.loss > 0.0).then(|| format!("loss of {} per datagram", cluster.loss)),
        (cluster.jitter_ms > 0.0).then(|| format!("jitter of up to {} ms", cluster.jitter_ms)),
        cluster.bottleneck.map(|spec| {
            format!("{} Mbit/s shared by each {} validators", spec.mbit, spec.validators)
        }),
    ];
    match effects.into_iter().flatten().collect::<Vec<_>>().join(", ") {
        effects if effects.is_empty() => "no cap, delay or loss".into(),
        effects => format!("emulated around each UDP socket: {effects}"),
    }
}

/// Refuses a run that this machine cannot hold, and raises the limit on open files.
pub(super) fn check_capacity(scenario: &Scenario, layout: &Layout) -> io::Result<()> {
    let validator_count = u64::from(scenario.cluster.validators);
    let stand_in_count =
        (0..layout.nodes.len()).filter(|&node| layout.is_stand_in(node)).count() as u64;
    let local_count = (validator_count - stand_in_count).div_ceil(layout.host_count as u64);
    if stand_in_count == 0 {
        check_limit("machines", scenario.vms.unwrap_or(1) as u64, layout.host_count as u64)?;
    }
    let disk_bytes = local_count * estimate_disk_bytes(scenario, layout);

    // Stand-ins keep the shards that real validators push, which are as many as those receive.
    let memory_bytes = local_count * (MEMORY_PER_NODE + validator_count * MEMORY_PER_CONNECTION)
        + disk_bytes * stand_in_count / validator_count;
    let available_kib = read_field(&fs::read_to_string("/proc/meminfo")?, "MemAvailable:");
    check_limit("MiB of memory", memory_bytes >> 20, available_kib.unwrap_or(0) >> 10)?;

    let disk = rustix::fs::statvfs(layout.get_scratch_directory())?;
    check_limit("MiB of disk space", disk_bytes >> 20, (disk.f_bavail * disk.f_frsize) >> 20)?;

    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let descriptor_count =
        DESCRIPTORS_PER_NODE * local_count + stand_in_count + layout.rollups.len() as u64 + 128;
    check_limit("open files", descriptor_count, maximum.unwrap_or(u64::MAX))?;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

fn check_limit(unit: &str, needed: u64, available: u64) -> io::Result<()> {
    if needed > available {
        return Err(io::Error::other(format!("it needs {needed} {unit}, but has {available}")));
    }
    Ok(())
}

/// Returns the number after `key` in the text of a `/proc` file.
pub(super) fn read_field(text: &str, key: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok())
}

/// Estimates what one validator stores at its peak, from one draw per rollup and slot.
fn estimate_disk_bytes(scenario: &Scenario, layout: &Layout) -> u64 {
    let parameters = layout.schedule.parameters();
    let threshold = parameters.recovery_threshold() as f64;
    let mut rng = scenario.derive_rng("disk estimate");
    let mut byte_count = 0.0;
    for (slot, rollup) in (0..scenario.slots.ceil() as u32)
        .flat_map(|slot| layout.rollups.iter().map(move |rollup| (slot, rollup)))
    {
        let load = scenario.rollups[rollup.class].get_load(slot.into());
        let segment_count = load.imports.draw(&mut rng) + load.exports.draw(&mut rng);
        let bundle_len = load.bytes.draw(&mut rng).min(jam_types::max_input().into());
        let package_len = bundle_len + segment_count * SEGMENT_LEN as f64;
        byte_count += load.get_packages_per_slot(scenario.get_written_slot_ms())
            * (package_len / threshold + DISK_OVERHEAD_PER_SHARD);
    }
    let retained_share = (f64::from(parameters.get_expiry_slot(0)) / scenario.slots).min(1.0);
    (byte_count * retained_share) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rotated_validators_visit_every_cpu_and_never_share_one() {
        let cpus = vec![1, 2, 5, 7];
        let plan = CpuPlan {
            cpus,
            runner_cpus: Vec::new(),
            cap: Some(1),
            validator_count: 2,
            is_rotated: true,
        };
        assert_eq!(plan.list_affinity_cycle(0), [[1], [2], [5], [7]]);
        assert_eq!(plan.list_affinity_cycle(1), [[2], [5], [7], [1]]);
        assert!(CpuPlan { is_rotated: false, ..plan }.list_affinity_cycle(0).is_empty());
    }
}
