//! Spreads one long computation over the CPUs that the process may use.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::{iter, thread};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::SimdLevel;

/// Hashing or coding this many bytes takes several times as long as waking a thread.
const MIN_BYTES_PER_THREAD: usize = 1 << 20;
/// Constant, because 1,023 validators on one host have 32 process IDs each.
const MAX_HELPER_COUNT: usize = 4;

/// The helpers and the caller.
static CPU_COUNT: LazyLock<usize> = LazyLock::new(|| {
    thread::available_parallelism().map_or(1, NonZero::get).min(MAX_HELPER_COUNT + 1)
});
/// A computation uses only idle helpers, so a short one never waits for a long one.
static IDLE_HELPER_COUNT: LazyLock<AtomicUsize> = LazyLock::new(|| (*CPU_COUNT - 1).max(1).into());

/// `None` if its threads cannot start.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = IDLE_HELPER_COUNT.load(Relaxed);
    ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(|_| "parallel".into())
        .build()
        .ok()
});

/// Starts the helper threads now. Otherwise the first large computation does.
pub fn start_helper_threads() {
    if *CPU_COUNT > 1 {
        LazyLock::force(&POOL);
    }
}

thread_local! {
    /// Overrides [`count_threads`] on this thread.
    static FIXED_THREAD_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs `operation` so that each computation in it uses `thread_count` threads, whatever its size.
pub fn run_with_threads<T>(thread_count: usize, operation: impl FnOnce() -> T) -> T {
    let previous = FIXED_THREAD_COUNT.replace(Some(thread_count.max(1)));
    let output = operation();
    FIXED_THREAD_COUNT.set(previous);
    output
}

/// Returns the number of threads for work that costs as much as hashing `byte_count` bytes.
pub fn count_threads(byte_count: usize) -> usize {
    FIXED_THREAD_COUNT.get().unwrap_or_else(|| match byte_count / MIN_BYTES_PER_THREAD {
        0 | 1 => 1,
        _ if has_low_priority() => 1,
        // A Rayon worker that waits for `POOL` starts other jobs, until its stack overflows.
        _ if rayon_core::current_thread_index().is_some() => 1,
        useful_count => useful_count.min(*CPU_COUNT),
    })
}

/// Background work must neither run at the priority of `POOL`, nor pass its own on to it.
#[cfg(target_os = "linux")]
fn has_low_priority() -> bool {
    use rustix::process::{getpid, getpriority_process};
    // Niceness is per thread, and the process ID names the main thread.
    getpriority_process(None).ok() > getpriority_process(Some(getpid())).ok()
}

#[cfg(not(target_os = "linux"))]
fn has_low_priority() -> bool {
    false
}

/// Calls `run_worker` on up to `thread_count` threads, including the caller's. Each of `tasks` goes
/// to the first worker that asks for it, so a slow CPU gets fewer.
pub fn run_workers<Task>(
    thread_count: usize,
    mut tasks: impl ExactSizeIterator<Item = Task> + Send,
    run_worker: impl Fn(&mut dyn Iterator<Item = Task>) + Sync,
) {
    let thread_count = thread_count.min(tasks.len());
    let Some(pool) = (thread_count > 1).then(|| POOL.as_ref()).flatten() else {
        return run_worker(&mut tasks);
    };
    let (tasks, level) = (Mutex::new(tasks), SimdLevel::get_current());
    let run_thread = || {
        let mut tasks = iter::from_fn(|| tasks.lock().ok()?.next());
        level.run_with(|| run_with_threads(1, || run_worker(&mut tasks)));
    };
    pool.in_place_scope(|scope| {
        for helper in (1..thread_count).map_while(|_| HelperPermit::try_acquire()) {
            scope.spawn(|_| {
                let _helper = helper;
                run_thread();
            });
        }
        run_thread();
    });
}

/// One of `IDLE_HELPER_COUNT`, returned on drop.
struct HelperPermit;

impl HelperPermit {
    fn try_acquire() -> Option<Self> {
        IDLE_HELPER_COUNT.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).ok()?;
        Some(Self)
    }
}

impl Drop for HelperPermit {
    fn drop(&mut self) {
        IDLE_HELPER_COUNT.fetch_add(1, Relaxed);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_large_foreground_work_uses_several_threads() {
        assert_eq!(count_threads(MIN_BYTES_PER_THREAD), 1);
        assert_eq!(count_threads(usize::MAX), *CPU_COUNT);
        let other_pool = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        assert_eq!(other_pool.install(|| count_threads(usize::MAX)), 1);
        let count_in_background = || {
            let [before, after] = [0, 1].map(|increment| rustix::process::nice(increment).unwrap());
            // A process at the lowest priority has no background.
            assert_eq!(count_threads(usize::MAX), if after > before { 1 } else { *CPU_COUNT });
        };
        thread::spawn(count_in_background).join().unwrap();
    }
}
