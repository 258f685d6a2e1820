//! Runs the random scenario for a range of seeds, or replays one.

use std::{
    fmt,
    num::NonZeroUsize,
    panic::catch_unwind,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use clap::Parser;
use coreguard_simulation::random::{Counters, run_seed};
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing_subscriber::{
    EnvFilter,
    fmt::{format::Writer, time::FormatTime},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates validators under random faults. Set RUST_LOG=info or debug to follow a run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
}

/// Stamps log lines with the virtual time since the start of the process.
struct VirtualTime(Instant);

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

fn main() -> ExitCode {
    let Arguments { seed, count, jobs } = Arguments::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(VirtualTime(Instant::now()))
        .init();
    let seeds = Mutex::new(seed..seed.saturating_add(count));
    let (totals, failure_count) = (Mutex::new(Counters::new()), AtomicU64::new(0));
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let Ok(outcome) = catch_unwind(|| run_seed(seed)) else {
                println!("seed {seed}: panicked");
                failure_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            outcome.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
            println!("seed {seed}: digest {}", &outcome.digest.to_hex()[..16]);
            failure_count.fetch_add((!outcome.violations.is_empty()).into(), Ordering::Relaxed);
            for (name, count) in outcome.output {
                *totals.lock().entry(name).or_default() += count;
            }
        }
    };
    thread::scope(|scope| (0..jobs.get()).for_each(|_| drop(scope.spawn(run_seeds))));
    totals.lock().iter().for_each(|(name, count)| println!("{count:>8} {name}"));
    let failure_count = failure_count.into_inner();
    println!("{failure_count} of {count} seeds failed");
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
