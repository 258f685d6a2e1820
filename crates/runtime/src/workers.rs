//! Thread pools for work that must stay off the async executor.

use std::{
    cell::Cell,
    future::pending,
    io,
    num::NonZero,
    panic::resume_unwind,
    sync::{LazyLock, OnceLock},
    thread,
    time::Duration,
};

use tokio::{
    sync::{Semaphore, watch},
    task::JoinError,
    time::{Instant, timeout},
};

use crate::thread_pool::ThreadPool;

/// Each pool has its own threads, so a long job never queues ahead of a short one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Disk access, proofs, signatures and decoding: milliseconds each, on a package's critical path.
    Short,
    /// Refine and erasure encoding: up to seconds each.
    Long,
    /// Single tickets, repair and scrubbing, at a low scheduling priority.
    Background,
    /// Batches of tickets. A busy CPU starves its jobs, which therefore must hold no lock.
    Idle,
}

/// Threads in [`Pool::Short`] mostly wait for the disk, so their count is independent of the CPUs.
const SHORT_THREAD_COUNT: usize = 8;
/// A validator refines and encodes on a [`PausablePool`]. It uses [`Pool::Long`] only to verify what
/// its RPC server fetches.
const VALIDATOR_LONG_THREAD_COUNT: usize = 1;
/// A stalled disk blocks these and at most four other writers, which leaves two threads for reads.
const MAX_DURABLE_WRITE_COUNT: usize = 2;
const BACKGROUND_THREAD_COUNT: usize = 2;
/// It is added to that of a [`PausablePool`].
const BACKGROUND_NICENESS: i32 = 10;
/// On a single CPU, a [`PausablePool`] gets a third of the executor's weight, because other
/// validators wait for this one's transfers and assurances. See `journal/saturation.md`.
const SINGLE_CPU_NICENESS: i32 = 5;

static POOLS: [OnceLock<ThreadPool>; 4] = [const { OnceLock::new() }; 4];
static DURABLE_WRITES: Semaphore = Semaphore::const_new(MAX_DURABLE_WRITE_COUNT);

impl Pool {
    /// `long_thread_count` applies to [`Pool::Long`], unless that pool exists.
    fn get_or_create(self, long_thread_count: usize) -> &'static ThreadPool {
        POOLS[self as usize].get_or_init(|| match self {
            Self::Short => ThreadPool::new("short", SHORT_THREAD_COUNT, || ()),
            Self::Long => ThreadPool::new("long", long_thread_count, || ()),
            Self::Background => ThreadPool::new("background", BACKGROUND_THREAD_COUNT, || {
                lower_thread_priority(BACKGROUND_NICENESS)
            }),
            Self::Idle => ThreadPool::new("idle", 1, set_idle_policy),
        })
    }
}

/// Starts every pool with a validator's thread counts, so that [`run_blocking`] creates no thread
/// later. Without this call, threads start on demand, and [`Pool::Long`] has up to one per CPU.
pub fn start_validator_pools() -> io::Result<()> {
    if INLINE_LATENCY.get().is_none() {
        for pool in [Pool::Short, Pool::Long, Pool::Background, Pool::Idle] {
            pool.get_or_create(VALIDATOR_LONG_THREAD_COUNT).start_threads(usize::MAX)?;
        }
    }
    Ok(())
}

/// Returns the simulated duration of the job that has just run on a pool.
pub type LatencyModel = fn(Pool) -> Duration;

thread_local! {
    /// Present if jobs run on the calling thread.
    static INLINE_LATENCY: Cell<Option<LatencyModel>> = const { Cell::new(None) };
}

/// Runs `job` on `pool` and returns its result. A panic in `job` resumes in the caller.
///
/// The job runs to completion even if the returned future is dropped after its first poll.
pub async fn run_blocking<T: Send + 'static>(
    pool: Pool,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    if let Some(get_latency) = INLINE_LATENCY.get() {
        let (output, latency) = (job(), get_latency(pool));
        if !latency.is_zero() {
            // Boxed, so that the timer does not enlarge every caller's future.
            Box::pin(tokio::time::sleep(latency)).await;
        }
        return output;
    }
    let threads = pool.get_or_create(get_cpu_count());
    threads.run(matches!(pool, Pool::Short | Pool::Long), job).await
}

/// As [`run_blocking`] on [`Pool::Short`], for a job that waits for a sync. Few run at once,
/// because a stalled disk blocks each such job, also a cancelled one, and reads must continue.
pub async fn run_durable_write<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    if INLINE_LATENCY.get().is_some() {
        return run_blocking(Pool::Short, job).await;
    }
    // As a task, the job keeps its position in the queue if the caller is cancelled.
    let write = tokio::spawn(async {
        let permit = DURABLE_WRITES.acquire().await;
        run_blocking(Pool::Short, move || (job(), permit)).await.0
    });
    match write.await.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(payload)) => resume_unwind(payload),
        // The runtime is shutting down, and drops the caller too.
        Err(Err(_)) => pending().await,
    }
}

/// Returns the C allocator's free pages to the kernel. Each thread's arena would otherwise stay at
/// its own peak. It does nothing under inline execution, where many nodes share one process.
pub async fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if INLINE_LATENCY.get().is_none() {
        // It holds the arenas' locks, so it must not run at a low priority.
        // SAFETY: `malloc_trim` has no preconditions, and changes no allocated block.
        #[allow(unsafe_code, reason = "only libc has this call")]
        run_blocking(Pool::Short, || unsafe { libc::malloc_trim(0) }).await;
    }
}

/// Threads for long jobs that block while their caller has paused them. Each caller needs its own
/// pool, since a paused job keeps its thread.
pub struct PausablePool {
    /// Absent under inline execution.
    threads: Option<ThreadPool>,
}

impl PausablePool {
    /// Starts `thread_count` threads called `name`.
    pub fn start(name: &str, thread_count: usize) -> io::Result<Self> {
        if INLINE_LATENCY.get().is_some() {
            return Ok(Self { threads: None });
        }
        let threads = ThreadPool::new(name, thread_count, || lower_thread_priority(0));
        threads.start_threads(usize::MAX)?;
        Ok(Self { threads: Some(threads) })
    }

    /// As [`run_blocking`], once `is_running` is true. The caller must pause `job` itself. Under inline
    /// execution, the latency of [`Pool::Long`] passes only while `is_running` is true.
    pub async fn run<T: Send + 'static>(
        &self,
        mut is_running: watch::Receiver<bool>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let mut wait_until = async |expected: bool| {
            drop(is_running.wait_for(|&is_running| is_running == expected).await);
        };
        wait_until(true).await;
        if let Some(threads) = &self.threads {
            return threads.run(true, job).await;
        }
        let output = job();
        let mut latency = INLINE_LATENCY.get().map_or(Duration::ZERO, |model| model(Pool::Long));
        while !latency.is_zero() {
            wait_until(true).await;
            let start = Instant::now();
            let _ = timeout(latency, wait_until(false)).await;
            latency = latency.saturating_sub(start.elapsed());
        }
        output
    }
}

/// Returns the number of CPUs that this process may use. It is 1 under inline execution, so that a
/// simulation does not depend on its host.
pub fn get_cpu_count() -> usize {
    static CPU_COUNT: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));
    if INLINE_LATENCY.get().is_some() { 1 } else { *CPU_COUNT }
}

/// Makes [`run_blocking`] run jobs on the calling thread, which deterministic simulation requires.
pub fn enable_inline_execution() {
    enable_inline_execution_with_latency(|_| Duration::ZERO);
}

/// As [`enable_inline_execution`], and delays each result, so that other tasks run meanwhile.
pub fn enable_inline_execution_with_latency(model: LatencyModel) {
    INLINE_LATENCY.set(Some(model));
}

/// Makes this thread `extra_niceness` nicer than a [`PausablePool`]. Niceness is per thread on Linux
/// only; elsewhere it would slow the whole process.
fn lower_thread_priority(extra_niceness: i32) {
    let niceness = extra_niceness + if get_cpu_count() == 1 { SINGLE_CPU_NICENESS } else { 0 };
    if cfg!(target_os = "linux") {
        // A failure costs latency only.
        let _ = rustix::process::nice(niceness);
    }
}

/// Every other thread preempts one under `SCHED_IDLE` at once, which no niceness ensures.
fn set_idle_policy() {
    // It remains in effect if the policy is refused.
    lower_thread_priority(BACKGROUND_NICENESS);
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "rustix does not wrap sched_setscheduler")]
    // SAFETY: `sched_param` consists of integers, and the call only reads it. ID 0 is this thread.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn short_job_runs_while_long_job_blocks() {
        let (sender, receiver) = mpsc::channel();
        let long_job = run_blocking(Pool::Long, move || receiver.recv().unwrap());
        let short_job = run_blocking(Pool::Short, move || sender.send(7).unwrap());
        assert_eq!(tokio::join!(long_job, short_job).0, 7);
    }

    #[tokio::test]
    #[should_panic(expected = "job failed")]
    async fn panic_of_a_job_resumes_in_the_caller() {
        run_blocking(Pool::Short, || panic!("job failed")).await
    }

    #[tokio::test]
    async fn inline_execution_stays_on_the_calling_thread() {
        let get_thread_id = || thread::current().id();
        assert_ne!(run_blocking(Pool::Short, get_thread_id).await, get_thread_id());
        enable_inline_execution();
        assert_eq!(run_blocking(Pool::Short, get_thread_id).await, get_thread_id());
    }
}
