//! Helpers that the tests share.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{fmt::Debug, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{Client, PackageBuilder, SignedPackage, Source, SubmitOptions};
use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    Assurance, CoreIndex, Reason, Refusal, Slot, VerifiedGuarantee, VerifiedReceipt, WorkReport,
    codec,
    messages::{GuaranteeKey, ShareHeader, kind},
};
use coreguard_request::find_refusal;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage, get_peer, simulate};
use rand::Rng;
use tokio::time::Instant;

/// An unknown root takes the longest: peers are asked for a second.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(1_500);

/// An extrinsic of this length is too long for the direct path, so it goes to a lead.
pub const LEAD_UPLOAD_LEN: usize = 1_500_000;

/// Runs `scenario` on nine validators.
pub fn run(scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_with(ClusterConfig::new(1, 9), scenario);
}

/// Runs `scenario` from the start of a rotation, and requires that no promise is broken.
pub fn run_with(config: ClusterConfig, scenario: impl AsyncFnOnce(&mut Cluster)) {
    let outcome = simulate(config, async |cluster| {
        cluster.wait_for_rotation().await;
        scenario(cluster).await;
    });
    assert_eq!(outcome.violations, []);
}

/// Returns work with an extrinsic of `len` random bytes and three exports.
pub fn build_work(cluster: &mut Cluster, len: usize) -> PackageBuilder {
    let mut extrinsic = vec![0; len];
    cluster.rng.fill(&mut extrinsic[..]);
    PackageBuilder::compute(1).extrinsic(extrinsic.into()).export_count(3)
}

pub fn prepare_small(cluster: &mut Cluster, core: CoreIndex) -> Arc<TestPackage> {
    let work = build_work(cluster, 1_000);
    cluster.prepare(core, work)
}

/// Submits `package` with failover, and checks its report.
pub async fn certify(cluster: &mut Cluster, package: &TestPackage) -> VerifiedReceipt {
    let client = cluster.create_client();
    let receipt = client.submit(&package.signed, SubmitOptions::default()).await.unwrap();
    assert_eq!(*receipt.guarantee().report(), package.report);
    receipt
}

pub async fn certify_small(cluster: &mut Cluster, core: CoreIndex) -> Arc<TestPackage> {
    let package = prepare_small(cluster, core);
    certify(cluster, &package).await;
    package
}

/// Certifies one package of core 0 in each of `slot_count` slots.
pub async fn certify_series(cluster: &mut Cluster, slot_count: usize) -> Vec<Arc<TestPackage>> {
    let mut packages = Vec::new();
    for _ in 0..slot_count {
        packages.push(certify_small(cluster, 0).await);
        cluster.wait_slots(1).await;
    }
    packages
}

/// Submits `package` to one validator.
pub async fn submit_to(
    client: &Client,
    validator: HostIndex,
    package: &SignedPackage,
) -> Result<VerifiedReceipt, Refusal> {
    client.submit_to(validator, package, SubmitOptions::default()).await.map_err(|error| {
        error.get_refusal().unwrap_or_else(|| panic!("expected a refusal: {error}"))
    })
}

/// Requires that `request` is promptly refused for `reason`.
pub async fn expect_refusal<T: Debug>(
    reason: Reason,
    request: impl Future<Output = Result<T, Refusal>>,
) -> Refusal {
    let start = Instant::now();
    let refusal = request.await.expect_err(&format!("expected {reason:?}"));
    assert_eq!(refusal.reason, reason);
    assert!(start.elapsed() <= MAX_REFUSAL_DELAY, "{reason:?} took {:?}", start.elapsed());
    refusal
}

/// Sends `messages` on a new stream, and returns all replies.
pub async fn exchange(
    endpoint: &Endpoint,
    host: HostIndex,
    kind: u8,
    messages: &[&[u8]],
) -> Result<Vec<Bytes>, Refusal> {
    let frames = messages.iter().flat_map(|message| {
        (message.len() as u32).to_le_bytes().into_iter().chain(message.iter().copied())
    });
    exchange_unframed(endpoint, host, kind, frames.collect()).await
}

pub async fn exchange_unframed(
    endpoint: &Endpoint,
    host: HostIndex,
    kind: u8,
    bytes: Vec<u8>,
) -> Result<Vec<Bytes>, Refusal> {
    let stream = endpoint.open(&get_peer(host), kind, TrafficClass::Critical).await.unwrap();
    let (mut sender, mut receiver) = stream.split();
    // A refusal that stops the upload also resets the other direction.
    let _ = sender.write_unframed(bytes.into()).await;
    sender.finish();
    let mut replies = Vec::new();
    loop {
        match receiver.receive_optional(usize::MAX).await {
            Ok(Some(reply)) => replies.push(reply),
            Ok(None) => return Ok(replies),
            Err(error) => return Err(find_refusal(&error).unwrap_or_else(|| panic!("{error}"))),
        }
    }
}

/// Sends the bundle of `package` over CE 134, after the header that `edit_header` leaves.
pub async fn share(
    endpoint: &Endpoint,
    host: HostIndex,
    package: &TestPackage,
    edit_header: impl FnOnce(&mut ShareHeader),
) -> Result<Vec<Bytes>, Refusal> {
    let mut header = ShareHeader {
        core: package.signed.core,
        shard_count: package.report.package_spec.erasure_shards,
        mappings: package.bundle.mappings().clone(),
    };
    edit_header(&mut header);
    let messages: [&[u8]; 2] = [&codec::encode(&header), package.bundle.encoded()];
    exchange(endpoint, host, kind::SHARE_BUNDLE, &messages).await
}

/// Signs `report` with the keys of the first two current guarantors of its core.
pub fn sign_guarantee(cluster: &Cluster, report: WorkReport) -> VerifiedGuarantee {
    let pair = cluster.get_pair(report.core_index);
    cluster.sign_report(report, pair, cluster.get_slot())
}

/// Requires that `reply` is one valid assurance of `guarantee` by `validator`.
pub fn check_assurance(
    cluster: &Cluster,
    guarantee: &VerifiedGuarantee,
    validator: HostIndex,
    reply: &[Bytes],
) {
    let assurance: Assurance = codec::decode(&reply.concat()).unwrap();
    let epoch = cluster.parameters().get_epoch_index(cluster.get_slot());
    assert_eq!(assurance.validator, validator);
    assert_eq!(Assurance::verify_all(&*cluster.schedule, guarantee, epoch, &[assurance]), [true]);
}

/// Returns the hosts that are not current guarantors of `core`.
pub fn list_non_guarantors(cluster: &Cluster, core: CoreIndex) -> Vec<HostIndex> {
    cluster.list_hosts().filter(|host| !cluster.get_guarantors(core).contains(host)).collect()
}

/// Requires that a new client rebuilds each of `packages` from shards.
pub async fn check_readable(cluster: &mut Cluster, packages: &[Arc<TestPackage>]) {
    let client = cluster.create_client();
    for package in packages {
        assert!(package.read_back(&client, Source::Shards).await.unwrap());
    }
}

/// Requires that `host` has its shards of `packages` within `max_slots`.
pub async fn wait_for_shards(
    cluster: &Cluster,
    host: HostIndex,
    packages: &[Arc<TestPackage>],
    max_slots: u32,
) {
    let is_complete = cluster.wait_until(max_slots, |cluster| cluster.has_shards(host, packages));
    assert!(is_complete.await, "host {host} lacks shards after {max_slots} slots");
}

/// Returns whether a validator can request its shard on a stream of `stream_kind`.
/// Returns the `retained_start` of the head of `host`.
pub fn get_retained_start(cluster: &Cluster, host: HostIndex) -> Slot {
    let head = cluster.get_host(host).get_status().and_then(|status| status.ledger.head);
    head.map_or(0, |head| head.retained_start)
}

/// Kills `host`, and removes the files of its data directory whose paths start with one of `prefixes`.
pub fn remove_files(cluster: &mut Cluster, host: HostIndex, prefixes: &[&str]) {
    let disk = cluster.get_host(host).disk.clone();
    cluster.replace_disk(host, disk.clone());
    for (path, _) in disk.list_files() {
        let name = path.to_str().unwrap().strip_prefix("/data/").unwrap();
        if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
            coreguard_store::FileSystem::remove(&disk, &path).unwrap();
        }
    }
}

/// Returns whether the disk of `host` has a shard of `guarantee`, which it may be forbidden to assure.
pub fn has_stored_shard(cluster: &Cluster, host: HostIndex, guarantee: &VerifiedGuarantee) -> bool {
    let disk = Arc::new(cluster.get_host(host).disk.clone());
    let locations = coreguard_store::locate_shards(disk, "/data".as_ref()).unwrap();
    locations.iter().any(|location| location.entry.report_hash == guarantee.report_hash().0)
}

/// The requests from which a validator learns of the reports that it lacks.
pub const HISTORY_KINDS: &[u8] = &[kind::LEDGER, kind::LIST_GUARANTEES, kind::CHECK_SHARDS];

pub fn is_shard_kind(stream_kind: u8) -> bool {
    stream_kind < 200 || [kind::COPY_SHARDS, kind::REPAIR_SHARDS].contains(&stream_kind)
}

pub fn encode_key(package: &TestPackage) -> Bytes {
    codec::encode(&GuaranteeKey::Package(package.hash()))
}

/// Returns the number of tasks at the first rotation after every job has ended.
pub async fn count_idle_tasks(cluster: &Cluster) -> usize {
    let count_tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    cluster.wait_slots(24).await;
    cluster.wait_for_rotation().await;
    // A periodic request may be in flight at one instant. A leaked task is in both counts.
    let earlier_count = count_tasks();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    count_tasks().min(earlier_count)
}

/// Returns whether a stock client submits packages on streams of `stream_kind`.
pub fn is_submission_kind(stream_kind: u8) -> bool {
    [kind::SUBMIT_AND_WATCH, kind::SUBMIT_DIRECT].contains(&stream_kind)
}
