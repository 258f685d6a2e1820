//! A process of its own, because the CPU count is read once.

#![cfg(target_os = "linux")]

use coreguard_runtime::{PausablePool, Pool, run_blocking};
use rustix::{
    process::nice,
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};
use tokio::sync::watch;

#[tokio::test]
async fn refine_yields_to_short_jobs_and_precedes_background_ones() -> std::io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    sched_setaffinity(None, &cpus)?;
    let (pool, is_running) = (PausablePool::start("refine", 1)?, watch::Sender::new(true));
    let get_niceness = || nice(0);
    let actual = [
        run_blocking(Pool::Short, get_niceness).await?,
        pool.run(is_running.subscribe(), get_niceness).await?,
        run_blocking(Pool::Background, get_niceness).await?,
    ];
    let own_niceness = get_niceness()?;
    assert_eq!(actual, [0, 5, 15].map(|increment| (own_niceness + increment).min(19)));
    Ok(())
}
