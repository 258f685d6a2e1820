//! The process's CPUs: a fixed set, or a cycle of sets that all validators step through together.

use std::{
    fs, io, thread,
    time::{Duration, UNIX_EPOCH},
};

use rustix::thread::{CpuSet, Pid, sched_setaffinity};

/// Short against a refine, and long against refilling a core's caches.
const ROTATION_INTERVAL_MS: u64 = 100;

/// Restricts `thread_id`, or else the calling thread and its future children, to `cpus`.
pub(super) fn set_affinity(thread_id: Option<Pid>, cpus: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(thread_id, &set)?)
}

/// Restricts every thread of this process to `cpus`.
pub(crate) fn set_process_affinity(cpus: &[usize]) {
    let tasks = fs::read_dir("/proc/self/task").expect("the testbed needs /proc");
    let mut thread_ids: Vec<Pid> = (tasks.flatten())
        .filter_map(|task| Pid::from_raw(task.file_name().to_str()?.parse().ok()?))
        .collect();
    // This thread moves last, because it may have to wait for its new CPU.
    thread_ids.sort_by_key(|&thread_id| thread_id == rustix::thread::gettid());
    for thread_id in thread_ids {
        // The thread may have ended.
        let _ = set_affinity(Some(thread_id), cpus);
    }
}

/// Starts a thread that moves the process to the next set of `cycle` in each interval. The system
/// clock selects the set, so validators with disjoint cycles stay on different CPUs.
pub(super) fn spawn_rotation(cycle: Vec<Vec<usize>>) {
    let get_time_ms = || UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    thread::spawn(move || {
        loop {
            let step = get_time_ms() / ROTATION_INTERVAL_MS;
            set_process_affinity(&cycle[step as usize % cycle.len()]);
            let next_step_ms = (step + 1) * ROTATION_INTERVAL_MS;
            thread::sleep(Duration::from_millis(next_step_ms.saturating_sub(get_time_ms())));
        }
    });
}
