//! Spreads one long computation over the CPUs that the process may use.
//!
//! Each call starts its own scoped threads. Unlike those of a shared pool, they inherit the caller's
//! scheduling priority, never queue behind another job, and do not exist while packages are small.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::{LazyLock, Mutex};
use std::{iter, thread};

use crate::SimdLevel;

/// Hashing or coding this many bytes takes several times as long as starting a thread.
const MIN_BYTES_PER_THREAD: usize = 1 << 20;
/// The cores of JAM's reference validator. Beyond them, starting threads costs more than it gains.
const MAX_THREAD_COUNT: usize = 16;

static CPU_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));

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
        useful_count => useful_count.min(*CPU_COUNT).min(MAX_THREAD_COUNT),
    })
}

/// Calls `run_worker` on up to `thread_count` threads, including the caller's. Each of `tasks` goes
/// to the first worker that asks for it, so a slow CPU gets fewer.
pub fn run_workers<Task>(
    thread_count: usize,
    mut tasks: impl ExactSizeIterator<Item = Task> + Send,
    run_worker: impl Fn(&mut dyn Iterator<Item = Task>) + Sync,
) {
    let thread_count = thread_count.min(tasks.len());
    if thread_count <= 1 {
        return run_worker(&mut tasks);
    }
    let (tasks, level) = (Mutex::new(tasks), SimdLevel::get_current());
    let run_thread = || {
        let mut tasks = iter::from_fn(|| tasks.lock().ok()?.next());
        level.run_with(|| run_with_threads(1, || run_worker(&mut tasks)));
    };
    thread::scope(|scope| {
        for _ in 1..thread_count {
            // If a thread cannot start, the others take its tasks.
            let _ = thread::Builder::new().spawn_scoped(scope, run_thread);
        }
        run_thread();
    });
}
