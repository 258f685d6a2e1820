//! Chained, striped and early-pushed packages, while one guarantor fails at a random point.

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SubmitOptions};
use coreguard_node::ImportPath;
use coreguard_protocol::{SegmentTreeRoot, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use futures::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::support::*;

const BUILDER_LOSS: f64 = 0.01;
const ALTERED_KINDS: [u8; 7] = [
    kind::SHARE_PACKAGE,
    kind::FORWARD_SHARE,
    kind::RESUME_SHARE,
    kind::COPY_IMPORTS,
    kind::PUSH_SHARD_EARLY,
    kind::PUSH_SHARD,
    kind::UPDATE_GROUP,
];

/// Makes `host` drop, shorten, extend or alter some messages of some `ALTERED_KINDS`.
fn alter_messages(cluster: &mut Cluster, host: HostIndex) {
    let mut rng = ChaCha8Rng::seed_from_u64(cluster.rng.random());
    let kinds = Vec::from_iter(ALTERED_KINDS.into_iter().filter(|_| rng.random()));
    let probability = [0.02, 0.2, 1.0][rng.random_range(0..3)];
    let first_index = rng.random_range(0..4);
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        let is_selected = kinds.contains(&context.kind) && context.message_index >= first_index;
        if !is_selected || message.is_empty() || !rng.random_bool(probability) {
            return Some(message);
        }
        let (offset, mut bytes) = (rng.random_range(0..message.len()), message.to_vec());
        match rng.random_range(0..6) {
            0 => return None,
            1 => bytes.truncate(offset),
            2 => bytes.extend_from_within(offset..),
            _ => bytes[offset] ^= 1 << rng.random_range(0..8),
        }
        Some(Bytes::from(bytes))
    }));
}

/// The builder loses the share `loss` of its packets, so that its uploads have gaps.
fn check_seed(seed: u64, loss: f64) {
    let mut config = ClusterConfig::new(seed, 9);
    config.settings.import_path = [ImportPath::Any, ImportPath::Shards][seed as usize % 2];
    run_with(config, async |cluster| {
        let exporter = cluster.prepare(1, PackageBuilder::compute(1).export_count(400));
        certify(cluster, &exporter).await;
        let root = SegmentTreeRoot::from(exporter.exports.root());
        let idle_task_count = count_idle_tasks(cluster).await;

        // Half of the runs start just before a rotation, which a slow upload outlasts.
        let start_range = if cluster.rng.random() { 0..20_000 } else { 22_500..24_000 };
        sleep(Duration::from_millis(cluster.rng.random_range(start_range))).await;
        let packages = [(); 2].map(|()| {
            let imports = 0..[0, 100, 400][cluster.rng.random_range(0..3)];
            let work = build_work(cluster, 3_000_000);
            cluster.prepare(0, imports.fold(work, |work, index| work.import(root, index)))
        });
        let (faulty, link) =
            (cluster.get_guarantors(0)[cluster.rng.random_range(0..3)], cluster.link);
        cluster.link.mbit = [4, 50, 500][cluster.rng.random_range(0..3)];
        cluster.link.loss = loss;
        let client = cluster.create_client();
        cluster.link = link;
        let inject_fault = async {
            if cluster.rng.random_bool(0.7) {
                return alter_messages(cluster, faulty);
            }
            sleep(Duration::from_millis(cluster.rng.random_range(50..500))).await;
            cluster.kill([faulty]);
        };
        let submissions = (packages.iter())
            .map(|package| client.submit(&package.signed, SubmitOptions::default()));
        let ((), receipts) = tokio::join!(biased; inject_fault, join_all(submissions));
        for (receipt, package) in receipts.into_iter().zip(&packages) {
            let receipt = receipt.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            assert_eq!(*receipt.guarantee().report(), package.report, "seed {seed}");
        }
        check_readable(cluster, &packages).await;
        drop(client);
        let task_count = count_idle_tasks(cluster).await;
        assert!(
            task_count <= idle_task_count,
            "seed {seed}: {idle_task_count} tasks grew to {task_count}"
        );
    });
}

#[test]
fn large_packages_are_certified_with_one_faulty_guarantor() {
    (4..6).for_each(|seed| check_seed(seed, 0.0));
}

#[test]
fn lossy_uploads_are_certified_with_one_faulty_guarantor() {
    // These seeds have a fast builder, which sends enough past a gap for the lead to forward it.
    (1..3).for_each(|seed| check_seed(seed, BUILDER_LOSS));
}

#[test]
#[ignore = "takes four minutes of CPU time"]
fn large_packages_are_certified_for_many_seeds() {
    const THREAD_COUNT: usize = 8;
    std::thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT as u64 {
            scope.spawn(move || {
                for seed in (first_seed..128).step_by(THREAD_COUNT) {
                    check_seed(seed, 0.0);
                    check_seed(seed, BUILDER_LOSS);
                }
            });
        }
    });
}
