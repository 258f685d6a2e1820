//! Measures the store of the ledger's events on a real disk, with 341 cores and one block per second.
//!
//! Usage: `event_store NEW_DIRECTORY BLOCK_COUNT EVENTS_PER_BLOCK`

use std::{
    env,
    error::Error,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use coreguard_ledger::{CoreHistory, Entry, Event, EventKind, EventTrees, Header, Outcome};
use coreguard_node::EventStore;
use coreguard_protocol::{CoreIndex, Parameters, codec::Encode};
use coreguard_store::{Identity, OsFileSystem, Store, StoreConfig};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CORE_COUNT: CoreIndex = 341;
const OPEN_SLOT_COUNT: u32 = 24;
/// A node flushes at least once in ten slots.
const FLUSH_INTERVAL: u64 = 60;
const QUERY_COUNT: usize = 2_000;

fn open_events(directory: &Path, parameters: &Parameters) -> Result<EventStore, Box<dyn Error>> {
    let identity = Identity { network_id: [1; 32], validator_key: [2; 32] };
    let retention_slots = parameters.retention_slots;
    let config = StoreConfig { directory: directory.into(), identity, retention_slots };
    Ok(EventStore::open(Store::open(Arc::new(OsFileSystem), config)?.files(), parameters)?)
}

/// Prints the mean time of `query` for each of `samples`, and the mean of the lengths that it returns.
fn measure_query(
    name: &str,
    (store, samples): (&EventStore, &[(u64, Event)]),
    query: impl Fn(&CoreHistory, u64, &Event) -> Option<usize>,
) -> Result<(), Box<dyn Error>> {
    let (start, mut total_len) = (Instant::now(), 0);
    for (index, event) in samples {
        let len = store.query_core(event.entry.core, |history| query(history, *index, event));
        total_len += len.flatten().ok_or_else(|| format!("{name} is wrong for {event:?}"))?;
    }
    let duration = start.elapsed() / samples.len() as u32;
    println!("{name}: {duration:?}, {} bytes", total_len / samples.len());
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, block_count, events_per_block] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: event_store NEW_DIRECTORY BLOCK_COUNT EVENTS_PER_BLOCK".into());
    };
    let (block_count, events_per_block): (u64, u32) =
        (block_count.parse()?, events_per_block.parse()?);
    let (directory, event_count) =
        (Path::new(directory), block_count * u64::from(events_per_block));
    fs::create_dir(directory)?;
    let parameters = Parameters::new(3 * CORE_COUNT, Duration::ZERO);
    let (store, mut trees) = (open_events(directory, &parameters)?, EventTrees::new(CORE_COUNT));
    let (rng, mut samples) = (&mut ChaCha8Rng::seed_from_u64(0), Vec::new());
    let (mut append_time, mut flush_time, mut last_flush_height) =
        (Duration::ZERO, Duration::ZERO, 0);
    for height in 1..=block_count {
        let (time_ms, parent) = (height * 1_000, trees.clone());
        let (slot, closed_end) =
            (parameters.get_slot(Duration::from_millis(time_ms)), parent.header.closed_end);
        let events = Vec::from_iter((0..events_per_block).map(|index| {
            let (core, report_hash) = (rng.random_range(0..CORE_COUNT), rng.random());
            let entry = Entry { core, anchor_slot: slot, report_hash, ..Entry::default() };
            Event { kind: EventKind::Certified, entry, height, index, time_ms, closed_end }
        }));
        if rng.random_range(0..block_count) < QUERY_COUNT as u64 {
            samples.push((parent.get_summary(events[0].entry.core).event_count, events[0]));
        }
        let closed_end = slot.saturating_sub(OPEN_SLOT_COUNT);
        trees.advance(Header { height, time_ms, closed_end, ..parent.header }, &events);

        let start = Instant::now();
        store.append_block(&parent, &events);
        store.set_head(trees.clone());
        append_time += start.elapsed();
        if store.needs_flush()
            || height - last_flush_height == FLUSH_INTERVAL
            || height == block_count
        {
            let start = Instant::now();
            store.flush()?;
            (flush_time, last_flush_height) = (flush_time + start.elapsed(), height);
        }
    }
    let mut byte_count = 0;
    for file in fs::read_dir(directory.join("ledger"))? {
        byte_count += file?.metadata()?.len();
    }
    let [append_ns, flush_ns] =
        [append_time, flush_time].map(|time| time.as_nanos() as u64 / event_count);
    let event_len = byte_count as f64 / event_count as f64;
    println!("per event: append {append_ns} ns, flush {flush_ns} ns, {event_len:.1} bytes");
    let status = fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));

    drop(store);
    let start = Instant::now();
    let store = open_events(directory, &parameters)?;
    println!("open: {:?}", start.elapsed());
    store.set_head(trees.clone());
    let input = (&store, &samples[..]);
    measure_query("event proof", input, |history, index, event| {
        let proof = history.prove_event(index)?;
        (proof.verify(&trees.header, CORE_COUNT) == Ok((index, *event)))
            .then(|| proof.encoded_size())
    })?;
    measure_query("range of 100", input, |history, index, event| {
        let proof = history.prove_range(index.saturating_sub(100)..index)?;
        proof.verify(&trees.get_summary(event.entry.core)).ok().map(|_| proof.encoded_size())
    })?;
    measure_query("index at height", input, |history, index, event| {
        (history.find_index_at_height(event.height)? == index).then_some(0)
    })?;
    measure_query("outcome", input, |history, index, event| {
        (history.find_outcome(&event.entry) == Outcome::Certified(index)).then_some(0)
    })
}
