//! The single-threaded runtime, in virtual time.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    panic,
    pin::pin,
    sync::Once,
    time::Duration,
};

use coreguard_protocol::memo::start_memoized_run;
use coreguard_runtime::{Pool, enable_inline_execution_with_latency};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Builder;

use crate::{Cluster, ClusterConfig, Violation, cpus::Process};

/// The longest delay of the result of a job on `Pool::Short`.
pub(crate) const MAX_SHORT_JOB_MS: u64 = 3;

thread_local! {
    static LATENCY_RNG: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(0));
    static EXTRA_LATENCY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static HAS_MEAN_LATENCY: Cell<bool> = const { Cell::new(false) };
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// The result of one run.
#[derive(Debug)]
pub struct Outcome<T> {
    /// What the scenario returned.
    pub output: T,
    /// Every broken promise, in order of detection.
    pub violations: Vec<Violation>,
    /// Covers the time, sender, recipient and content of every message that a validator sent,
    /// except the content of ticket streams.
    pub digest: blake3::Hash,
}

/// Starts a cluster and runs `scenario` on it. From then on, the calling thread runs blocking jobs
/// inline.
///
/// # Panics
/// If the scenario or any task of a node or client panics. A test injects a panic that is
/// exempt with [`panic::resume_unwind`].
pub fn simulate<T>(
    config: ClusterConfig,
    scenario: impl AsyncFnOnce(&mut Cluster) -> T,
) -> Outcome<T> {
    LATENCY_RNG.set(ChaCha8Rng::seed_from_u64(config.seed));
    HAS_MEAN_LATENCY.set(false);
    enable_inline_execution_with_latency(draw_latency);
    start_memoized_run();
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&config.seed.to_le_bytes()));
    let runtime = builder.build().expect("a runtime without I/O needs no resources");
    runtime.block_on(propagate_task_panics(async {
        let mut cluster = Cluster::start(config).await;
        let output = scenario(&mut cluster).await;
        let (violations, digest) = cluster.observer.get_results();
        Outcome { output, violations, digest }
    }))
}

/// Runs `future`, and panics once any task on this thread has panicked. Tokio and a node's
/// supervisor both catch panics, so only the panic hook sees all of them.
async fn propagate_task_panics<T>(future: impl Future<Output = T>) -> T {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            HAS_PANICKED.set(true);
            previous_hook(info);
        }));
    });
    HAS_PANICKED.set(false);
    let mut future = pin!(future);
    poll_fn(|context| {
        let poll = future.as_mut().poll(context);
        assert!(!HAS_PANICKED.get(), "a task panicked");
        poll
    })
    .await
}

/// Makes the blocking job that calls it take `duration` longer in virtual time.
pub fn delay_current_job(duration: Duration) {
    EXTRA_LATENCY.set(EXTRA_LATENCY.get() + duration);
}

/// Makes each later job of this run take the mean time of its pool, so that no host is late by chance.
pub fn use_mean_job_latency() {
    HAS_MEAN_LATENCY.set(true);
}

/// Jobs take random times, so that different seeds interleave them differently.
fn draw_latency(pool: Pool) -> Duration {
    Process::charge_current_job();
    let max_ms = if pool == Pool::Short { MAX_SHORT_JOB_MS } else { 30 };
    let latency_ms = match HAS_MEAN_LATENCY.get() {
        true => max_ms.div_ceil(2),
        false => LATENCY_RNG.with_borrow_mut(|rng| rng.random_range(0..=max_ms)),
    };
    Duration::from_millis(latency_ms) + EXTRA_LATENCY.take()
}
