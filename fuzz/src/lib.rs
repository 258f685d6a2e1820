//! What the fuzz targets share: valid inputs from a simulated network, and the mutator.

pub mod ledger;

use std::{
    sync::{Arc, LazyLock, Mutex, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SubmitOptions};
use coreguard_network::simulation::get_address;
use coreguard_protocol::{
    AddressAnnouncement, ChainView, Schedule, VerifiedReceipt,
    codec::{self, Decode, Encode},
    development,
};
use coreguard_simulation::{Cluster, ClusterConfig, TestPackage, simulate};
use coreguard_store::{
    Entry, Identity, MemoryFileSystem, Record, ShardData, Store, StoreConfig, Tuning,
};

/// One mutation in this many starts over from a valid input.
const SEED_INTERVAL: u32 = 64;

/// Defines a target from `fn check(&[u8])` and `fn build_seeds() -> Vec<Vec<u8>>`. The mutator
/// supplies the seeds, so no corpus is needed to get past hashes and signatures.
#[macro_export]
macro_rules! define_target {
    ($check:path, $build_seeds:path) => {
        static SEEDS: std::sync::LazyLock<Vec<Vec<u8>>> = std::sync::LazyLock::new($build_seeds);
        libfuzzer_sys::fuzz_target!(|data: &[u8]| {
            $check(data);
        });
        libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], len: usize, max_len: usize, draw: u32| {
            $crate::mutate(&SEEDS, data, len, max_len, draw)
        });
    };
}

/// Mutates `data[..len]` or replaces it by one of `seeds`, and returns the new length.
pub fn mutate(seeds: &[Vec<u8>], data: &mut [u8], len: usize, max_len: usize, draw: u32) -> usize {
    let seed = &seeds[(draw / SEED_INTERVAL) as usize % seeds.len()];
    if !draw.is_multiple_of(SEED_INTERVAL) || seed.len() > max_len {
        return libfuzzer_sys::fuzzer_mutate(data, len, max_len);
    }
    data[..seed.len()].copy_from_slice(seed);
    seed.len()
}

/// Decodes `data`, and checks that it is the only encoding of that value, or of a sequence of them.
pub fn decode_canonical<T: Decode + Encode>(data: &[u8]) -> Option<T> {
    if let Ok(values) = codec::decode_sequence::<T>(data) {
        assert_eq!(codec::encode_sequence(values), data);
    }
    codec::decode(data).ok().inspect(|value: &T| assert_eq!(value.encode(), data))
}

/// A certified package that imports from another.
pub struct Fixture {
    pub schedule: Arc<Schedule>,
    pub package: Arc<TestPackage>,
    pub receipt: VerifiedReceipt,
}

pub static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| simulate(build_config(), Fixture::create).output);

/// Slots are long, so that a package stays signable for many inputs.
pub fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(0, 6);
    config.parameters.slot_ms = 600_000;
    config.link.delay = Duration::ZERO;
    config.epoch_count = 1;
    config
}

impl Fixture {
    pub async fn create(cluster: &mut Cluster) -> Self {
        // The receipt embeds this record.
        let successor = cluster.replace_validator(5, 1_000_000);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let client = cluster.create_client();
        client.fetch_epoch(1).await.expect("the record is published");
        let exporter = cluster.prepare(0, PackageBuilder::compute(1).export_count(3));
        let importer = PackageBuilder::compute(1)
            .refine_gas_limit(100_000)
            .extrinsic(Bytes::from_static(b"extrinsic"))
            .import(exporter.hash(), 2)
            .export_count(2);
        let package = cluster.prepare(1, importer);
        client.submit(&exporter.signed, SubmitOptions::default()).await.expect("it is valid");
        let receipt = client.submit(&package.signed, SubmitOptions::default()).await;
        Self { schedule: cluster.schedule.clone(), package, receipt: receipt.expect("it is valid") }
    }
}

/// Runs a scenario on its own thread, so that many inputs share the start-up of one cluster.
pub struct ClusterThread(Mutex<(mpsc::Sender<Bytes>, mpsc::Receiver<()>)>);

/// The inputs of a [`ClusterThread`]. Taking one completes the previous one.
pub struct Inputs {
    receiver: mpsc::Receiver<Bytes>,
    completions: mpsc::Sender<()>,
    is_input_pending: bool,
}

impl Iterator for Inputs {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        if std::mem::replace(&mut self.is_input_pending, true) {
            self.completions.send(()).ok()?;
        }
        self.receiver.recv().ok()
    }
}

impl ClusterThread {
    /// Runs `scenario` on a new cluster whenever it has returned.
    pub fn spawn(
        config: ClusterConfig,
        scenario: impl AsyncFn(&mut Cluster, &mut Inputs) + Send + 'static,
    ) -> Self {
        let ((sender, receiver), (completions, completion_receiver)) =
            (mpsc::channel(), mpsc::channel());
        let mut inputs = Inputs { receiver, completions, is_input_pending: false };
        thread::spawn(move || {
            loop {
                let outcome =
                    simulate(config.clone(), async |cluster| scenario(cluster, &mut inputs).await);
                assert!(outcome.violations.is_empty(), "{:?}", outcome.violations);
            }
        });
        Self(Mutex::new((sender, completion_receiver)))
    }

    /// Returns once the scenario has handled `input`.
    pub fn run_input(&self, input: &[u8]) {
        let (sender, completions) = &*self.0.lock().unwrap();
        sender.send(Bytes::copy_from_slice(input)).unwrap();
        completions.recv().unwrap();
    }
}

/// Returns `messages`, each after its length.
pub fn encode_frames(messages: &[&[u8]]) -> Vec<u8> {
    let encode = |message: &&[u8]| [&(message.len() as u32).to_le_bytes(), *message].concat();
    messages.iter().flat_map(encode).collect()
}

/// Returns the complete messages of up to `max_len` bytes, and whether `data` ends after them.
pub fn split_frames(mut data: &[u8], max_len: usize) -> (Vec<&[u8]>, bool) {
    let mut messages = Vec::new();
    while let Some((prefix, rest)) = data.split_first_chunk()
        && let len = u32::from_le_bytes(*prefix) as usize
        && let Some((message, rest)) = rest.split_at_checked(len).filter(|_| len <= max_len)
    {
        messages.push(message);
        data = rest;
    }
    (messages, data.is_empty())
}

/// Returns host 0's announcement of the address that it has anyway.
pub fn build_announcement() -> AddressAnnouncement {
    let (key, address) = (development::get_seed(0).derive_signing_key(), get_address(0));
    let network_id = FIXTURE.schedule.network().id();
    AddressAnnouncement::sign(&network_id, &key, 1, address.to_string().parse().ok())
}

/// Opens a store that flushes its index after a few records.
pub fn open_store(disk: &MemoryFileSystem) -> Result<Store, coreguard_store::Error> {
    let identity = Identity { network_id: [1; 32], validator_key: [2; 32] };
    let config = StoreConfig { directory: "/data".into(), identity, retention_slots: 32 };
    Store::open_tuned(
        Arc::new(disk.clone()),
        config,
        Tuning { flush_records: 4, ..Tuning::default() },
    )
}

/// Returns a small record that `id` determines.
pub fn build_record(id: u8) -> Record {
    let (hash, bytes) = ([id; 32], Bytes::from(vec![id; 12]));
    let entry = Entry {
        report_hash: hash,
        package_hash: hash,
        erasure_root: hash,
        segments_root: hash,
        core: 0,
        anchor_slot: id.into(),
        guarantee: bytes.clone(),
    };
    let shard = ShardData {
        overlap_len: 0,
        index: 1,
        bundle_shard: bytes.clone(),
        segment_shards: bytes.clone(),
        segment_shard_len: 4,
        proof: bytes,
    };
    Record { entry, shard: Some(shard) }
}
