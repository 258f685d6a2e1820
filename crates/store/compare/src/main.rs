//! Compares storage designs. Usage: ENGINE DIRECTORY STORES THREADS RECORDS RECORD_BYTES MAX_BATCH
//!
//! Every engine stores a record under four keys and a slot key, checks for a duplicate first, and
//! makes each batch durable. The `file-*` engines write the bytes only, to bound the others.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use coreguard_store::*;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use rustix::time::{ClockId, clock_gettime};

trait Engine: Send {
    fn append(&mut self, records: &[Record]);
    /// Returns the first 12 bytes of the bundle shard of the record with `erasure_root`.
    fn read(&self, _erasure_root: &Hash) -> Option<Vec<u8>> {
        None
    }
}

fn encode_value(record: &Record) -> Vec<u8> {
    let (e, s) = (&record.entry, record.shard.as_ref().unwrap());
    let keys = [e.report_hash, e.package_hash, e.erasure_root, e.segments_root].concat();
    [&s.bundle_shard[..], &keys, &e.guarantee, &s.proof, &s.segment_shards].concat()
}

/// Hashes are cut to 8 bytes, as the sorted runs do.
fn encode_key(kind: u8, hash: &Hash) -> Vec<u8> {
    [&[kind], &hash[..8]].concat()
}

fn encode_keys(e: &Entry) -> [Vec<u8>; 5] {
    let slot_key = [&[4][..], &e.anchor_slot.to_be_bytes(), &e.report_hash].concat();
    let [a, b, c, d] = [&e.report_hash, &e.package_hash, &e.erasure_root, &e.segments_root];
    [encode_key(0, a), encode_key(1, b), encode_key(2, c), encode_key(3, d), slot_key]
}

impl Engine for Store {
    fn append(&mut self, records: &[Record]) {
        Store::append(self, records).unwrap();
        self.maintain().unwrap();
    }
    fn read(&self, root: &Hash) -> Option<Vec<u8>> {
        let found = self.find(Key::ErasureRoot(*root)).unwrap().pop().unwrap();
        self.read_segment_shards(&found, &[0]).ok()
    }
}

struct Fjall(fjall::Database, fjall::Keyspace, fjall::Keyspace, u64);

impl Engine for Fjall {
    fn append(&mut self, records: &[Record]) {
        let mut batch = self.0.batch().durability(Some(fjall::PersistMode::SyncData));
        for record in records {
            let keys = encode_keys(&record.entry);
            assert!(!self.2.contains_key(&keys[4]).unwrap());
            self.3 += 1;
            batch.insert(&self.1, self.3.to_be_bytes(), encode_value(record));
            keys.into_iter().for_each(|key| batch.insert(&self.2, key, self.3.to_be_bytes()));
        }
        batch.commit().unwrap();
    }
    fn read(&self, root: &Hash) -> Option<Vec<u8>> {
        let number = self.2.get(encode_key(2, root)).unwrap().unwrap();
        Some(self.1.get(number).unwrap().unwrap()[..12].to_vec())
    }
}

const VALUES: TableDefinition<u64, &[u8]> = TableDefinition::new("values");
const KEYS: TableDefinition<&[u8], u64> = TableDefinition::new("keys");

struct Redb(redb::Database, u64);

impl Engine for Redb {
    fn append(&mut self, records: &[Record]) {
        let transaction = self.0.begin_write().unwrap();
        {
            let mut values = transaction.open_table(VALUES).unwrap();
            let mut index = transaction.open_table(KEYS).unwrap();
            for record in records {
                let keys = encode_keys(&record.entry);
                assert!(index.get(&keys[4][..]).unwrap().is_none());
                self.1 += 1;
                values.insert(self.1, &encode_value(record)[..]).unwrap();
                keys.iter().for_each(|key| drop(index.insert(&key[..], self.1).unwrap()));
            }
        }
        transaction.commit().unwrap();
    }
    fn read(&self, root: &Hash) -> Option<Vec<u8>> {
        let transaction = self.0.begin_read().unwrap();
        let (keys, values) =
            (transaction.open_table(KEYS).unwrap(), transaction.open_table(VALUES).unwrap());
        let number = keys.get(&encode_key(2, root)[..]).unwrap();
        let value = values.get(number.unwrap().value()).unwrap();
        Some(value.unwrap().value()[..12].to_vec())
    }
}

/// A prefilled section, indexed by redb in batches of 4,096 records.
struct SectionsRedb(RawFile, redb::Database, HashMap<Vec<u8>, u64>);

impl Engine for SectionsRedb {
    fn append(&mut self, records: &[Record]) {
        let mut offset = self.0.len;
        self.0.append(records);
        for record in records {
            self.2.extend(encode_keys(&record.entry).map(|key| (key, offset)));
            offset += encode_value(record).len() as u64;
        }
        if self.2.len() >= 5 * 4096 {
            let mut rows: Vec<_> = self.2.drain().collect();
            rows.sort();
            let transaction = self.1.begin_write().unwrap();
            let mut index = transaction.open_table(KEYS).unwrap();
            rows.iter().for_each(|(key, offset)| drop(index.insert(&key[..], offset).unwrap()));
            drop(index);
            transaction.commit().unwrap();
        }
    }
    fn read(&self, root: &Hash) -> Option<Vec<u8>> {
        let key = encode_key(2, root);
        let offset = self.2.get(&key).copied().unwrap_or_else(|| {
            let table = self.1.begin_read().unwrap().open_table(KEYS).unwrap();
            table.get(&key[..]).unwrap().unwrap().value()
        });
        let mut data = vec![0; 12];
        self.0.file.read_exact_at(&mut data, offset).unwrap();
        Some(data)
    }
}

struct RawFile {
    file: File,
    mode: String,
    len: u64,
    allocated_len: u64,
    /// For O_DIRECT: the content of the last partial block.
    tail: Vec<u8>,
}

impl RawFile {
    fn new(path: &Path, mode: &str) -> Self {
        let flags = if mode == "direct" { rustix::fs::OFlags::DIRECT.bits() as i32 } else { 0 };
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).custom_flags(flags).open(path).unwrap();
        Self { file, mode: mode.into(), len: 0, allocated_len: 0, tail: Vec::new() }
    }
}

impl Engine for RawFile {
    fn append(&mut self, records: &[Record]) {
        let mut data = records.iter().map(encode_value).collect::<Vec<_>>().concat();
        let (mut start, end) = (self.len, self.len + data.len() as u64);
        if self.mode == "direct" {
            start -= self.tail.len() as u64;
            data.splice(0..0, self.tail.drain(..));
            self.tail = data[data.len() / 4096 * 4096..].to_vec();
        }
        if end > self.allocated_len {
            match &self.mode[..] {
                "extend" => {}
                "fallocate" => {
                    self.allocated_len = end + (4 << 20);
                    let flags = rustix::fs::FallocateFlags::empty();
                    rustix::fs::fallocate(&self.file, flags, 0, self.allocated_len).unwrap();
                }
                "pages" => {
                    self.allocated_len = (end + (256 << 10)).next_multiple_of(4096);
                    for offset in (end.next_multiple_of(4096)..self.allocated_len).step_by(4096) {
                        self.file.write_all_at(&[0; 4096], offset).unwrap();
                    }
                }
                mode => {
                    let len = mode.parse().unwrap_or(256) << 10;
                    data.resize(data.len() + len, 0);
                    self.allocated_len = end + len as u64;
                }
            }
        }
        if self.mode == "direct" {
            let len = data.len().next_multiple_of(4096);
            let mut buffer = vec![0_u8; len + 4096];
            let padding = buffer.as_ptr().align_offset(4096);
            buffer[padding..][..data.len()].copy_from_slice(&data);
            self.file.write_all_at(&buffer[padding..][..len], start).unwrap();
        } else {
            self.file.write_all_at(&data, start).unwrap();
        }
        self.file.sync_data().unwrap();
        self.len = end;
    }
}

fn open_engine(name: &str, directory: &Path, record_bytes: usize) -> Box<dyn Engine> {
    fs::create_dir_all(directory).unwrap();
    let open_redb =
        || redb::Builder::new().set_cache_size(2 << 20).create(directory.join("db")).unwrap();
    match name {
        "store" => {
            let identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
            let config =
                StoreConfig { directory: directory.into(), identity, retention_slots: 403_200 };
            Box::new(Store::open(Arc::new(OsFileSystem), config).unwrap())
        }
        "fjall" => {
            let database = fjall::Database::builder(directory)
                .cache_size(2 << 20)
                .worker_threads(1)
                .open()
                .unwrap();
            let is_large = record_bytes > 4096;
            let create_options = || {
                fjall::KeyspaceCreateOptions::default().max_memtable_size(if is_large {
                    64 << 20
                } else {
                    1 << 20
                })
            };
            let separation = is_large.then(fjall::KvSeparationOptions::default);
            let values = database
                .keyspace("values", || create_options().with_kv_separation(separation))
                .unwrap();
            let keys = database.keyspace("keys", create_options).unwrap();
            Box::new(Fjall(database, values, keys, 0))
        }
        "redb" => Box::new(Redb(open_redb(), 0)),
        "sections+redb" => {
            let mode = if record_bytes > 4096 { "extend" } else { "256" };
            Box::new(SectionsRedb(
                RawFile::new(&directory.join("data"), mode),
                open_redb(),
                HashMap::new(),
            ))
        }
        _ => Box::new(RawFile::new(&directory.join("data"), name.strip_prefix("file-").unwrap())),
    }
}

fn create_record(noise: &Bytes, number: u64, record_bytes: usize) -> Record {
    let rng = &mut ChaCha8Rng::seed_from_u64(number);
    let mut create_bytes = |len| noise.slice(rng.random_range(0..1 << 20)..).slice(..len);
    let half = create_bytes((record_bytes - 900).div_ceil(24) * 12);
    let rest = create_bytes(half.len());
    let segment_shards = [&half[..12], &rest[12..]].concat().into();
    let shard = ShardData {
        index: 0,
        bundle_shard: half,
        segment_shards,
        segment_shard_len: 12,
        proof: create_bytes(320),
    };
    let guarantee = create_bytes(400);
    let [report_hash, package_hash, erasure_root, segments_root] = rng.random();
    let (core, anchor_slot) = ((number % 340) as u16, (number / 340) as u32);
    let entry = Entry {
        report_hash,
        package_hash,
        erasure_root,
        segments_root,
        core,
        anchor_slot,
        guarantee,
    };
    Record { entry, shard: Some(shard) }
}

fn read_counter(file: &str, name: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap().parse().unwrap()
}

fn get_p99(mut latencies: Vec<Duration>) -> Duration {
    latencies.sort();
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (name, directory) = (&arguments[1], Path::new(&arguments[2]));
    let [store_count, thread_count, record_count, record_bytes, max_batch] =
        [3, 4, 5, 6, 7].map(|index| arguments[index].parse::<usize>().unwrap());
    let mut noise = vec![0; record_bytes + (1 << 20)];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut noise);
    let noise = &Bytes::from(noise);
    let open = |index: usize| open_engine(name, &directory.join(index.to_string()), record_bytes);
    let mut engines: Vec<_> = (0..store_count).map(open).collect();
    let get_cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, start_cpu, start_written) =
        (Instant::now(), get_cpu(), read_counter("io", "write_bytes:"));
    let appends: Vec<_> = std::thread::scope(|scope| {
        let fill = |part: &mut [Box<dyn Engine>]| {
            let (mut rng, mut next, mut latencies) = (ChaCha8Rng::seed_from_u64(1), 0, Vec::new());
            while next < record_count {
                let end = record_count.min(next + rng.random_range(1..=max_batch));
                let batch: Vec<_> =
                    (next..end).map(|n| create_record(noise, n as u64, record_bytes)).collect();
                for engine in part.iter_mut() {
                    let start = Instant::now();
                    engine.append(&batch);
                    latencies.push(start.elapsed());
                }
                next = end;
            }
            latencies
        };
        let parts = engines.chunks_mut(store_count.div_ceil(thread_count));
        let handles: Vec<_> = parts.map(|part| scope.spawn(move || fill(part))).collect();
        handles.into_iter().flat_map(|handle| handle.join().unwrap()).collect()
    });
    let (seconds, cpu) = (start.elapsed().as_secs_f64(), get_cpu() - start_cpu);
    let total = (store_count * record_count) as f64;
    let written = (read_counter("io", "write_bytes:") - start_written) / total;
    let memory = read_counter("status", "VmHWM:") / 1024.0 / store_count as f64;
    let reads = (0..2000).filter_map(|sample| {
        let record = create_record(noise, (sample * 7919 % record_count) as u64, record_bytes);
        let start = Instant::now();
        let data = engines[0].read(&record.entry.erasure_root)?;
        let elapsed = start.elapsed();
        assert_eq!(data, record.shard.unwrap().bundle_shard[..12]);
        Some(elapsed)
    });
    let read_p99 = get_p99(reads.collect());
    println!(
        "{name:14} {:7.0} records/s {:6.0} syncs/s  cpu/record {:7.1?}  dirtied/record {written:7.0}  {memory:6.2} MiB/store  append p99 {:8.1?}  read p99 {read_p99:.1?}",
        total / seconds,
        appends.len() as f64 / seconds,
        cpu.div_f64(total),
        get_p99(appends),
    );
    std::process::exit(0);
}
