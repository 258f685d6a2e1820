//! Measures this process's [`Usage`].

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    mem::replace,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use coreguard_runtime::EXECUTOR_THREAD_NAME;
use parking_lot::Mutex;

use crate::usage::Usage;

pub(super) struct Meter {
    start: Instant,
    flush_count: AtomicU64,
    flush_us: AtomicU64,
    shard_count: AtomicU64,
    stream_counts: Mutex<BTreeMap<u8, u64>>,
    threads: Mutex<Threads>,
}

#[derive(Default)]
struct Threads {
    /// The last sample of each thread, by its directory in `/proc`.
    samples: HashMap<PathBuf, ThreadSample>,
    /// Includes ended threads. A pool ends a thread after 10 s of idleness, so nothing is missed
    /// while samples are closer together than that.
    total: Usage,
}

struct ThreadSample {
    /// Kept open: opening it for each of a slot's samples cost a validator 4% of its CPU time.
    schedstat: File,
    pool: String,
    counters: SchedulerCounters,
}

/// The fields of a thread's `schedstat`.
#[derive(Clone, Copy, Default)]
struct SchedulerCounters {
    cpu_us: u64,
    run_queue_us: u64,
    context_switch_count: u64,
}

impl Meter {
    pub fn new() -> Self {
        let (flush_count, flush_us, shard_count, stream_counts, threads) = Default::default();
        Self { start: Instant::now(), flush_count, flush_us, shard_count, stream_counts, threads }
    }

    /// Counts and times `flush`.
    pub fn measure_flush<T>(&self, flush: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = flush();
        self.flush_count.fetch_add(1, Relaxed);
        self.flush_us.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
        result
    }

    pub fn count_shard(&self) {
        self.shard_count.fetch_add(1, Relaxed);
    }

    pub fn count_stream(&self, stream_kind: u8) {
        *self.stream_counts.lock().entry(stream_kind).or_default() += 1;
    }

    pub fn get_stream_counts(&self) -> BTreeMap<u8, u64> {
        self.stream_counts.lock().clone()
    }

    /// Returns the usage since the process started, without the network's counters.
    pub fn measure_usage(&self) -> Usage {
        let Threads { samples, total } = &mut *self.threads.lock();
        let mut previous_samples = std::mem::take(samples);
        let tasks = fs::read_dir("/proc/self/task").expect("the testbed needs /proc");
        for directory in tasks.flatten().map(|task| task.path()) {
            let sample = previous_samples.remove(&directory).or_else(|| open_thread(&directory));
            let Some(mut sample) = sample else { continue };
            let Some(current) = read_schedstat(&sample.schedstat) else { continue };
            let previous = replace(&mut sample.counters, current);
            *total.cpu_us.entry(sample.pool.clone()).or_default() +=
                current.cpu_us.saturating_sub(previous.cpu_us);
            *total.run_queue_us.entry(sample.pool.clone()).or_default() +=
                current.run_queue_us.saturating_sub(previous.run_queue_us);
            total.context_switch_count +=
                current.context_switch_count.saturating_sub(previous.context_switch_count);
            samples.insert(directory, sample);
        }
        if let Some(cpu_us) = measure_child_cpu_us().filter(|&cpu_us| cpu_us > 0) {
            total.cpu_us.insert("pvm workers".into(), cpu_us);
        }
        Usage {
            elapsed_us: self.start.elapsed().as_micros() as u64,
            flush_count: self.flush_count.load(Relaxed),
            flush_us: self.flush_us.load(Relaxed),
            shard_count: self.shard_count.load(Relaxed),
            ..total.clone()
        }
    }
}

/// Returns the CPU time of the child processes that have exited.
fn measure_child_cpu_us() -> Option<u64> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    // `cutime` and `cstime` are the 14th and 15th fields after the command's name.
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
    let tick_count: Option<u64> = fields.map(|field| field.parse::<u64>().ok()).sum();
    Some(tick_count? * 1_000_000 / rustix::param::clock_ticks_per_second())
}

/// Returns `None` if the thread has ended, or the kernel lacks `CONFIG_SCHED_INFO`.
fn open_thread(directory: &Path) -> Option<ThreadSample> {
    let pool = if directory.ends_with(std::process::id().to_string()) {
        EXECUTOR_THREAD_NAME.into()
    } else {
        fs::read_to_string(directory.join("comm")).ok()?.trim_end().into()
    };
    let schedstat = File::open(directory.join("schedstat")).ok()?;
    Some(ThreadSample { schedstat, pool, counters: SchedulerCounters::default() })
}

/// Returns `None` if the thread has ended.
fn read_schedstat(file: &File) -> Option<SchedulerCounters> {
    let mut buffer = [0; 64];
    let len = file.read_at(&mut buffer, 0).ok()?;
    // The fields are nanoseconds on a CPU, nanoseconds in a run queue, and time slices.
    let fields = str::from_utf8(&buffer[..len]).ok()?.split_whitespace();
    let parse_field = |index| fields.clone().nth(index)?.parse::<u64>().ok();
    Some(SchedulerCounters {
        cpu_us: parse_field(0)? / 1_000,
        run_queue_us: parse_field(1)? / 1_000,
        context_switch_count: parse_field(2)?,
    })
}
