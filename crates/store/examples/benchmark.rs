//! Measures the store on a real disk. `docs/performance.md` lists commands and results.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coreguard_store::{
    Entry, Identity, Key, OsFileSystem, Record, ShardData, Store, StoreConfig, StoredRecord, Tuning,
};
use itertools::Itertools;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};

const CORE_COUNT: u64 = 340;
const RETENTION_SLOTS: u32 = 403_200;
/// Most imports are younger than this.
const RECENT_SLOTS: u64 = 4;
const SCRUB_BYTES_PER_SLOT: usize = 48_000_000;

#[derive(Parser)]
struct Arguments {
    /// The parent of the data directories. It is not deleted afterwards.
    directory: PathBuf,
    /// The number of records in each store.
    #[arg(long)]
    records: u64,
    /// The approximate size of a record.
    #[arg(long, default_value_t = 1000)]
    record_bytes: usize,
    /// The number of records with one anchor slot.
    #[arg(long, default_value_t = CORE_COUNT)]
    records_per_slot: u64,
    /// The size at which a section is closed. Lower it with `--record-bytes` to keep the section count.
    #[arg(long, default_value_t = Tuning::default().section_bytes)]
    section_bytes: u32,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Fills the stores up to `--records` as fast as possible, with maintenance once per slot.
    Append {
        #[arg(long, default_value_t = 1)]
        stores: usize,
        #[arg(long, default_value_t = 1)]
        threads: usize,
        /// Batch sizes are uniform from 1 to this.
        #[arg(long, default_value_t = 10)]
        max_batch: u64,
    },
    /// Opens the first store that `append` filled, and reads and checks random records.
    Read {
        #[arg(long, default_value_t = 20_000)]
        samples: usize,
        /// Evicts the store's files from the page cache before opening and before every read.
        #[arg(long)]
        cold: bool,
    },
    /// Deletes the index of the first store that `append` filled, and rebuilds it with a cold cache.
    Rebuild,
    /// Scrubs that store once, with a cold cache and in the steps of a validator.
    Scrub,
}

/// Generates records whose content follows from their number.
struct Workload {
    record_bytes: usize,
    records_per_slot: u64,
    noise: Bytes,
}

impl Workload {
    fn new(&Arguments { record_bytes, records_per_slot, .. }: &Arguments) -> Self {
        let mut noise = vec![0; record_bytes + (1 << 20)];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut noise);
        Self { record_bytes, records_per_slot, noise: noise.into() }
    }

    fn create_record(&self, number: u64) -> Record {
        let rng = &mut ChaCha8Rng::seed_from_u64(number);
        let mut create_bytes = |len| self.noise.slice(rng.random_range(0..1 << 20)..).slice(..len);
        let half_len = self.record_bytes.saturating_sub(900).div_ceil(24).max(1) * 12;
        let metadata_len = self.record_bytes.clamp(200, 920) - 200;
        let shard = ShardData {
            index: 0,
            bundle_shard: create_bytes(half_len),
            segment_shards: create_bytes(half_len),
            segment_shard_len: 12,
            overlap_len: 0,
            proof: create_bytes(metadata_len * 4 / 9),
        };
        let entry = Entry {
            guarantee: create_bytes(metadata_len * 5 / 9),
            report_hash: rng.random(),
            package_hash: rng.random(),
            erasure_root: rng.random(),
            segments_root: rng.random(),
            core: (number % CORE_COUNT) as u16,
            anchor_slot: (number / self.records_per_slot) as u32,
        };
        Record { entry, shard: Some(shard) }
    }
}

fn build_config(directory: &Path, index: usize) -> StoreConfig {
    let identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
    let directory = directory.join(index.to_string());
    StoreConfig { directory, identity, retention_slots: RETENTION_SLOTS }
}

fn open_store(arguments: &Arguments, index: usize) -> Result<Store> {
    let tuning = Tuning { section_bytes: arguments.section_bytes, ..Tuning::default() };
    Ok(Store::open_tuned(
        Arc::new(OsFileSystem),
        build_config(&arguments.directory, index),
        tuning,
    )?)
}

/// Returns the number after `name` in the file `/proc/self/{file}`.
fn read_process_counter(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let value = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(value.with_context(|| format!("/proc/self/{file} has no field {name}"))?.parse()?)
}

fn measure<T>(latencies: &mut Vec<Duration>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    latencies.push(start.elapsed());
    result
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?} ({} calls)", latencies.len());
}

/// Returns the latencies of `append` and of `maintain`.
fn fill_stores(
    stores: &[Store],
    workload: &Workload,
    record_count: u64,
    max_batch: u64,
) -> Result<(Vec<Duration>, Vec<Duration>)> {
    let (mut appends, mut maintenance) = (Vec::new(), Vec::new());
    let (mut rng, mut start) = (ChaCha8Rng::seed_from_u64(1), stores[0].get_stats().record_count);
    while start < record_count {
        let end = record_count.min(start + rng.random_range(1..=max_batch));
        let batch = (start..end).map(|number| workload.create_record(number)).collect_vec();
        for store in stores {
            measure(&mut appends, || store.append(&batch))?;
            if end == record_count
                || start / workload.records_per_slot != end / workload.records_per_slot
            {
                measure(&mut maintenance, || store.maintain())?;
            }
        }
        start = end;
    }
    Ok((appends, maintenance))
}

fn run_append(arguments: &Arguments, stores: usize, threads: usize, max_batch: u64) -> Result<()> {
    let workload = Workload::new(arguments);
    let stores: Vec<_> = (0..stores).map(|i| open_store(arguments, i)).try_collect()?;
    let initial_count = stores[0].get_stats().record_count;
    ensure!(
        initial_count < arguments.records,
        "the first store has {initial_count} records already"
    );
    let start_read_count = read_process_counter("io", "syscr:")?;
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start, start_cpu_time) = (Instant::now(), get_cpu_time()?);
    let results: Vec<_> = thread::scope(|scope| {
        let parts = stores.chunks(stores.len().div_ceil(threads));
        let fill = |part| fill_stores(part, &workload, arguments.records, max_batch);
        let handles = parts.map(|part| scope.spawn(move || fill(part))).collect_vec();
        handles.into_iter().map(|handle| handle.join().expect("no thread panics")).try_collect()
    })?;
    let (seconds, cpu_time) = (start.elapsed().as_secs_f64(), get_cpu_time()? - start_cpu_time);
    let record_count = ((arguments.records - initial_count) * stores.len() as u64) as f64;
    println!(
        "{seconds:.1} s, {:.0} records/s, per record {:.1?} of CPU and {:.2} reads",
        record_count / seconds,
        cpu_time.div_f64(record_count),
        (read_process_counter("io", "syscr:")? - start_read_count) / record_count,
    );
    let peak_kib = read_process_counter("status", "VmHWM:")?;
    println!("peak memory {:.2} MiB per store", peak_kib / 1024.0 / stores.len() as f64);
    let (appends, maintenance): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    print_latencies("append", appends.concat());
    print_latencies("maintain", maintenance.concat());
    println!("{:?}", stores[0].get_stats());
    Ok(())
}

fn evict_files(directory: &Path) -> Result<()> {
    for subdirectory in ["0/sections", "0/index"] {
        for entry in fs::read_dir(directory.join(subdirectory))? {
            fadvise(fs::File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn run_read(arguments: &Arguments, samples: usize, is_cold: bool) -> Result<()> {
    let workload = Workload::new(arguments);
    let prepare_cache = || if is_cold { evict_files(&arguments.directory) } else { Ok(()) };
    prepare_cache()?;
    let (start_kib, start) = (read_process_counter("status", "RssAnon:")?, Instant::now());
    let store = open_store(arguments, 0)?;
    let elapsed = start.elapsed();
    let heap_kib = read_process_counter("status", "RssAnon:")? - start_kib;
    println!("start-up {elapsed:.1?}, {:.2} MiB; {:?}", heap_kib / 1024.0, store.get_stats());

    let [mut reads, mut listings, mut recent_reads, mut misses] = Default::default();
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..samples {
        let Record { entry, shard } =
            workload.create_record(rng.random_range(0..arguments.records));
        prepare_cache()?;
        let (found, segment_shard) = measure(&mut reads, || -> Result<(StoredRecord, _)> {
            let found = store.find(Key::ErasureRoot(entry.erasure_root))?.pop().context("lost")?;
            let segment_shard = store.read_segment_shards(&found, &[0])?;
            Ok((found, segment_shard))
        })?;
        let expected = shard.map(|shard| shard.segment_shards.slice(..12));
        ensure!(found.entry == entry && expected == Some(segment_shard.into()), "wrong content");
        let slots = entry.anchor_slot..entry.anchor_slot + 1;
        let listed = measure(&mut listings, || store.list(slots, None, None, usize::MAX))?;
        ensure!(listed.iter().any(|row| row.report_hash == entry.report_hash), "not listed");

        prepare_cache()?;
        let age =
            rng.random_range(0..arguments.records.min(RECENT_SLOTS * workload.records_per_slot));
        let entry = workload.create_record(arguments.records - 1 - age).entry;
        let find_shard = || store.find_shard(Key::ErasureRoot(entry.erasure_root), 0);
        let found = measure(&mut recent_reads, find_shard)?;
        ensure!(found.is_some_and(|found| found.entry == entry), "a recent record is lost");
        let found = measure(&mut misses, || store.find(Key::Package(rng.random())))?;
        ensure!(found.is_empty(), "an absent key was found");
    }
    print_latencies("find and read one segment shard", reads);
    print_latencies("find a recent shard", recent_reads);
    print_latencies("find an absent key", misses);
    print_latencies("list one slot", listings);
    Ok(())
}

/// Runs `operation` with a cold cache, and prints its rate and its reads.
fn measure_scan(arguments: &Arguments, operation: impl FnOnce() -> Result<u64>) -> Result<()> {
    evict_files(&arguments.directory)?;
    let read_counters = || -> Result<_> {
        Ok((read_process_counter("io", "syscr:")?, read_process_counter("io", "read_bytes:")?))
    };
    let ((start_read_count, start_bytes), start) = (read_counters()?, Instant::now());
    let record_count = operation()?;
    let (seconds, (read_count, byte_count)) = (start.elapsed().as_secs_f64(), read_counters()?);
    ensure!(record_count == arguments.records, "the scan found {record_count} records");
    println!(
        "{seconds:.2} s, {:.0} records/s, per record {:.3} reads and {:.0} bytes from the disk",
        record_count as f64 / seconds,
        (read_count - start_read_count) / record_count as f64,
        (byte_count - start_bytes) / record_count as f64,
    );
    Ok(())
}

fn run_rebuild(arguments: &Arguments) -> Result<()> {
    for entry in fs::read_dir(arguments.directory.join("0/index"))? {
        fs::remove_file(entry?.path())?;
    }
    measure_scan(arguments, || {
        let start = Instant::now();
        let config = build_config(&arguments.directory, 0);
        let store = Store::open_without_rebuild(Arc::new(OsFileSystem), config, Tuning::default())?;
        println!("appends are possible after {:.2?}", start.elapsed());
        while !store.is_indexed() {
            store.rebuild_index()?;
        }
        Ok(store.get_stats().record_count)
    })
}

fn run_scrub(arguments: &Arguments) -> Result<()> {
    let store = open_store(arguments, 0)?;
    measure_scan(arguments, || {
        let mut record_count = 0;
        loop {
            let report = store.scrub(SCRUB_BYTES_PER_SLOT)?;
            ensure!(report.damaged_count == 0, "the scrub found damage");
            record_count += report.record_count;
            if report.is_cycle_complete {
                return Ok(record_count);
            }
        }
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.command {
        Command::Append { stores, threads, max_batch } => {
            run_append(&arguments, stores, threads, max_batch)
        }
        Command::Read { samples, cold } => run_read(&arguments, samples, cold),
        Command::Rebuild => run_rebuild(&arguments),
        Command::Scrub => run_scrub(&arguments),
    }
}
