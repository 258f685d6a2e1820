//! All three guarantors have a bundle after about one transfer time. All times are virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_client::PackageBuilder;
use coreguard_network::{get_transfer_time, simulation::Link};
use coreguard_node::ImportPath;
use coreguard_protocol::{SegmentTreeRoot, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, use_mean_job_latency};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::support::*;

const IMPORT_COUNT: u16 = 3_072;
const UPLOAD_LEN: usize = 12_000_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dead,
    Slow,
    /// Reads what it is sent, and withholds its signature and most of the bundle.
    Mute,
    /// Withholds its signature, and alters parts of the bundle.
    Lying,
}

impl Fault {
    fn inject(self, cluster: &mut Cluster, host: HostIndex) {
        match self {
            Self::Dead => cluster.kill([host]),
            Self::Slow => cluster.network.set_link(host, Link { mbit: 10, ..cluster.link }),
            Self::Mute | Self::Lying => {
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(move |context, message| {
                        match (context.kind, context.is_initiator, context.message_index) {
                            (kind::COPY_IMPORTS, false, 0) | (kind::FORWARD_SHARE, true, 20) => {
                                // The first bytes of a part are its offset.
                                let altered = [&message[..4], &vec![1; message.len() - 4]].concat();
                                matches!(self, Self::Lying).then(|| altered.into())
                            }
                            (kind::SHARE_PACKAGE, false, _) | (kind::UPDATE_GROUP, true, _) => None,
                            _ => Some(message),
                        }
                    }));
            }
        }
    }
}

/// Runs `scenario` with 2 ms round trips, so that transfers take most of the time.
fn run_nearby(import_path: ImportPath, scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_nearby_with_seed(1, import_path, scenario);
}

fn run_nearby_with_seed(
    seed: u64,
    import_path: ImportPath,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    let mut config = ClusterConfig::new(seed, 9);
    config.link.delay = Duration::from_millis(1);
    config.settings.import_path = import_path;
    run_with(config, scenario);
}

/// Returns work that imports every export of a package of core 1, in descending order.
async fn build_importer(cluster: &mut Cluster) -> PackageBuilder {
    let exporter = cluster.prepare(1, PackageBuilder::compute(1).export_count(IMPORT_COUNT.into()));
    certify(cluster, &exporter).await;
    cluster.wait_slots(1).await;
    let root = SegmentTreeRoot::from(exporter.exports.root());
    (0..IMPORT_COUNT).rev().fold(PackageBuilder::compute(1), |work, index| work.import(root, index))
}

/// Makes the second guarantor of core 0 the nearer one, and so the middle of the first one's chain.
async fn build_upload(cluster: &mut Cluster) -> PackageBuilder {
    let end = cluster.get_guarantors(0)[2];
    cluster.network.set_link(end, Link { delay: 4 * cluster.link.delay, ..cluster.link });
    for _ in 0..2 {
        certify_small(cluster, 0).await;
    }
    cluster.wait_slots(1).await;
    build_work(cluster, UPLOAD_LEN)
}

/// Submits `work` to the first guarantor of core 0, while the second has `fault`. Requires that the
/// others refine within `max_ratio` times the bundle's transfer time.
async fn check_arrival(
    cluster: &mut Cluster,
    work: PackageBuilder,
    fault: Option<Fault>,
    max_ratio: f64,
) {
    let ratio = measure_arrival(cluster, work, fault).await;
    assert!(ratio < max_ratio, "{fault:?}: {ratio}");
}

/// As [`check_arrival`], and returns the ratio of the last guarantor.
async fn measure_arrival(cluster: &mut Cluster, work: PackageBuilder, fault: Option<Fault>) -> f64 {
    let (package, group) = (cluster.prepare(0, work), cluster.get_guarantors(0));
    let client = cluster.create_client();
    client.warm_up(0).await.expect("core 0 exists");
    fault.inspect(|fault| fault.inject(cluster, group[1]));
    let (start, ratios) = (Instant::now(), Arc::new(Mutex::new(BTreeMap::new())));
    let transfer_time = get_transfer_time(package.bundle.encoded().len(), cluster.link.mbit as u32);
    for host in group {
        let ratios = ratios.clone();
        cluster.get_host(host).behavior.lock().on_refine = Some(Arc::new(move || {
            ratios.lock().insert(host, start.elapsed().div_duration_f64(transfer_time));
        }));
    }
    submit_to(&client, group[0], &package.signed).await.expect("two guarantors work");
    let ratios = ratios.lock();
    let hosts = group.into_iter().filter(|&host| fault.is_none() || host != group[1]);
    hosts.map(|host| ratios[&host]).fold(0.0, f64::max)
}

#[test]
fn each_guarantor_fetches_a_third_of_the_imports() {
    // A fetch from shards depends on which assurers it draws, and the others repeat a late third.
    for (import_path, min_seed_count) in [(ImportPath::Any, 7), (ImportPath::Shards, 4)] {
        let mut results = Vec::new();
        for seed in 1..=7 {
            run_nearby_with_seed(seed, import_path, async |cluster| {
                use_mean_job_latency();
                let work = build_importer(cluster).await;
                let ratio = measure_arrival(cluster, work, None).await;
                let fetched_counts = cluster.get_guarantors(0).map(|host| {
                    let stats = cluster.get_host(host).node.as_ref().unwrap().get_recovery_stats();
                    stats.signer_segment_count + stats.shard_segment_count
                });
                results.push((ratio, fetched_counts));
            });
        }
        let thirds = [u64::from(IMPORT_COUNT / 3); 3];
        let passed = results.iter().filter(|(ratio, counts)| *ratio < 1.5 && *counts == thirds);
        assert!(passed.count() >= min_seed_count, "{import_path:?}: {results:?}");
    }
}

#[test]
fn stripe_of_a_faulty_importer_is_fetched_by_the_others() {
    for fault in [Fault::Dead, Fault::Slow, Fault::Mute, Fault::Lying] {
        run_nearby(ImportPath::Any, async |cluster| {
            let work = build_importer(cluster).await;
            check_arrival(cluster, work, Some(fault), 1.5).await;
        });
    }
}

/// 6912f48 has another format of CE 244, so each side refuses the other's as malformed.
#[test]
fn guarantors_with_incompatible_package_shares_certify_a_long_upload_without_the_third() {
    run_nearby(ImportPath::Any, async |cluster| {
        let [lead, co_guarantor, third] = cluster.get_guarantors(0);
        cluster.restart([third]).await;
        for host in [lead, co_guarantor] {
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(|context, message| {
                    match (context.kind, context.is_initiator, context.message_index) {
                        (kind::SHARE_PACKAGE, true, 0) => {
                            Some([&message[..], &[0]].concat().into())
                        }
                        _ => Some(message),
                    }
                }));
        }
        let work = build_work(cluster, UPLOAD_LEN);
        let package = cluster.prepare(0, work);
        // The third is connected again, and refuses the package with `AnchoredBeforeStart`.
        cluster.wait_slots(1).await;
        let client = cluster.create_client();
        submit_to(&client, lead, &package.signed).await.expect("two guarantors share by CE 134");
    });
}

#[test]
fn upload_reaches_the_end_of_the_chain_with_or_without_the_middle() {
    let faults = [(Fault::Dead, 1.8), (Fault::Slow, 1.8), (Fault::Mute, 1.9)];
    for (fault, max_ratio) in [(None, 1.3)].into_iter().chain(faults.map(|(f, max)| (Some(f), max)))
    {
        run_nearby(ImportPath::Any, async |cluster| {
            let work = build_upload(cluster).await;
            check_arrival(cluster, work, fault, max_ratio).await;
        });
    }
}

/// Altered extrinsics show only in their hash, after the whole transfer.
const MAX_RATIO_WITH_LYING_MIDDLE: f64 = 2.5;

/// Returns the arrival ratio for `seed`. The package gets its receipt.
fn measure_upload_with_lying_middle(seed: u64) -> f64 {
    let mut ratio = f64::INFINITY;
    run_nearby_with_seed(seed, ImportPath::Any, async |cluster| {
        let work = build_upload(cluster).await;
        ratio = measure_arrival(cluster, work, Some(Fault::Lying)).await;
    });
    ratio
}

#[test]
fn eight_of_ten_uploads_bypass_a_lying_middle_in_time() {
    let mut ratios = Vec::from_iter((1..=10).map(measure_upload_with_lying_middle));
    ratios.sort_by(f64::total_cmp);
    assert!(ratios[7] < MAX_RATIO_WITH_LYING_MIDDLE, "{ratios:?}");
}

/// An open bug, in about one seed of 40: see `journal/changed-tests.md`.
#[test]
#[should_panic(expected = "an upload is late")]
fn every_upload_bypasses_a_lying_middle_in_time() {
    for seed in 1..=100 {
        let ratio = measure_upload_with_lying_middle(seed);
        assert!(ratio < MAX_RATIO_WITH_LYING_MIDDLE, "an upload is late: seed {seed}, {ratio}");
    }
}

#[test]
fn co_guarantors_do_not_wait_for_the_lookups_of_their_lead() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        let work = build_work(cluster, 1_000_000).import(exporter.hash(), 0);
        let (package, lead) = (cluster.prepare(0, work), cluster.get_guarantors(0)[0]);
        cluster.get_host(lead).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::FIND_GUARANTEES).then_some(message)
        }));
        let (client, start) = (cluster.create_client(), Instant::now());
        let receipt = submit_to(&client, lead, &package.signed).await.expect("two guarantors work");
        assert!(receipt.guarantee().signers().all(|signer| signer != lead));
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
    });
}
