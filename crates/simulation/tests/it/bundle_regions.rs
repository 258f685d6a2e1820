//! Bundles across the three regions of `target-internet.toml`. All times are virtual.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{PackageBuilder, SubmitEvent, SubmitOptions};
use coreguard_node::ImportPath;
use coreguard_protocol::SegmentTreeRoot;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, simulate};
use futures::{FutureExt, future::join};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::support::*;

const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[15, 85, 180], [85, 30, 130], [180, 130, 50]];
const IMPORT_COUNT: u16 = 3_072;

/// The region of each participant. All other validators are in region 0.
#[derive(Clone, Copy, Debug)]
struct Placement {
    builder: usize,
    guarantors: [usize; 3],
    exporters: [usize; 3],
}

#[derive(Clone, Copy, Debug)]
enum Load {
    Extrinsic,
    /// The builder's packets are dropped for 4 ms, early in its upload to a lead.
    ExtrinsicWithBurstLoss,
    Imports(ImportPath),
}

fn apply_placement(cluster: &Cluster, placement: Placement, builder_host: HostIndex) {
    let regions = Vec::from_iter(
        (cluster.get_guarantors(0).into_iter().zip(placement.guarantors))
            .chain(cluster.get_guarantors(1).into_iter().zip(placement.exporters))
            .chain(cluster.get_guarantors(2).map(|host| (host, 0)))
            .chain([(builder_host, placement.builder)]),
    );
    for (from, from_region) in &regions {
        for (to, to_region) in &regions {
            let delay = Duration::from_millis(ROUND_TRIPS_MS[*from_region][*to_region]) / 2;
            cluster.network.set_path_delay(*from, *to, delay);
        }
    }
}

/// Returns the milliseconds from a submission until each guarantor refines, in ascending order.
fn measure_arrivals(seed: u64, placement: Placement, load: Load) -> Vec<u128> {
    let mut config = ClusterConfig::new(seed, 9);
    (config.link.delay, config.parameters.rotation_slots) = (Duration::ZERO, 12);
    if let Load::Imports(import_path) = load {
        config.settings.import_path = import_path;
    }
    let outcome = simulate(config, async |cluster| {
        let client = cluster.create_client();
        apply_placement(cluster, placement, *cluster.list_clients().end());
        // The paths' estimates must forget the handshakes, which had no delay.
        cluster.restart(cluster.list_hosts()).await;
        assert!(cluster.wait_until_signing(3).await);
        let work = match load {
            Load::Extrinsic | Load::ExtrinsicWithBurstLoss => build_work(cluster, 12_000_000),
            Load::Imports(_) => {
                let exports = PackageBuilder::compute(1).export_count(IMPORT_COUNT.into());
                let exporter = cluster.prepare(1, exports);
                certify(cluster, &exporter).await;
                let root = SegmentTreeRoot::from(exporter.exports.root());
                (0..IMPORT_COUNT).fold(PackageBuilder::compute(1), |work, i| work.import(root, i))
            }
        };
        client.warm_up(0).await.unwrap();
        cluster.wait_slots(1).await;
        let (package, start, arrivals) =
            (cluster.prepare(0, work), Instant::now(), Arc::new(Mutex::new(Vec::new())));
        for host in cluster.get_guarantors(0) {
            let arrivals = arrivals.clone();
            cluster.get_host(host).behavior.lock().on_refine =
                Some(Arc::new(move || arrivals.lock().push(start.elapsed().as_millis())));
        }
        let drop_burst = async {
            if let Load::ExtrinsicWithBurstLoss = load {
                sleep(Duration::from_millis(10)).await;
                let builder = *cluster.list_clients().end();
                cluster.network.set_cuts(cluster.list_hosts().map(|host| (builder, host)));
                sleep(Duration::from_millis(4)).await;
                cluster.network.set_cuts([]);
            }
        };
        let (signed, options) = (&package.signed, SubmitOptions::default());
        let submission = match load {
            Load::ExtrinsicWithBurstLoss => {
                client.submit_to(cluster.get_guarantors(0)[0], signed, options).left_future()
            }
            _ => client.submit(signed, options).right_future(),
        };
        join(submission, drop_burst).await.0.unwrap();
        arrivals.lock().clone()
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

#[test]
#[ignore = "prints the figures of journal/bundles-across-regions.md"]
fn print_arrivals_of_random_placements() {
    for load in [Load::Extrinsic, Load::Imports(ImportPath::Any), Load::Imports(ImportPath::Shards)]
    {
        let measure_seed = |seed| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut draw = || [0, 0, 0, 0, 0, 1, 1, 1, 2, 2][rng.random_range(0..10)];
            let placement = Placement {
                builder: draw(),
                guarantors: [(); 3].map(|()| draw()),
                exporters: [(); 3].map(|()| draw()),
            };
            (measure_arrivals(seed, placement, load), placement)
        };
        let mut results: Vec<_> = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..24).map(|seed| scope.spawn(move || measure_seed(seed))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        for rank in [2, 1] {
            results.sort_by_key(|(arrivals, _)| arrivals.get(rank).copied().unwrap_or(u128::MAX));
            let [median, worst] = [12, 23].map(|index| results[index].0.get(rank));
            println!("{load:?}, guarantor {}: median {median:?}, worst {worst:?}", rank + 1);
        }
        results[19..].iter().for_each(|result| println!("    {result:?}"));
    }
}

/// Returns the milliseconds until the receipt of 12 MB, if each path of the builder and the group has
/// 100 to 260 Mbit/s with the probability `slow_share`.
fn measure_receipt(seed: u64, slow_share: f64, is_split: bool) -> u128 {
    let mut config = ClusterConfig::new(seed, 9);
    (config.link.delay, config.parameters.rotation_slots) = (Duration::ZERO, 12);
    let (mut rng, regions) = (ChaCha8Rng::seed_from_u64(seed), [0, 0, 0, 0, 0, 1, 1, 1, 2, 2]);
    let outcome = simulate(config, async |cluster| {
        let (client, mut draw) = (cluster.create_client(), || regions[rng.random_range(0..10)]);
        let (builder, group) = (*cluster.list_clients().end(), cluster.get_guarantors(0));
        let placement = Placement {
            builder: draw(),
            guarantors: [(); 3].map(|()| draw()),
            exporters: [(); 3].map(|()| draw()),
        };
        apply_placement(cluster, placement, builder);
        for (from, to) in
            group.into_iter().chain([builder]).flat_map(|from| group.map(|to| (from, to)))
        {
            if rng.random_bool(slow_share) {
                cluster.network.set_path_rate(from, to, rng.random_range(100..260));
            }
        }
        cluster.restart(cluster.list_hosts()).await;
        assert!(cluster.wait_until_signing(3).await);
        client.warm_up(0).await.unwrap();
        cluster.wait_slots(1).await;
        let work = build_work(cluster, 12_000_000);
        let (package, start) = (cluster.prepare(0, work), Instant::now());
        cluster.observer.set_refine_time(&package, Duration::from_secs(1));
        let options = SubmitOptions {
            report_check: coreguard_client::ReportCheck::Skip,
            ..Default::default()
        };
        let get_round_trip =
            |&position: &usize| ROUND_TRIPS_MS[placement.builder][placement.guarantors[position]];
        let nearest = group[(0..3).min_by_key(get_round_trip).unwrap()];
        match is_split {
            true => client.submit(&package.signed, options).await.unwrap(),
            false => client.submit_to(nearest, &package.signed, options).await.unwrap(),
        };
        start.elapsed().as_millis() - 1_000
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

#[test]
#[ignore = "prints the figures of journal/direct-path.md"]
fn print_receipts_of_split_uploads() {
    std::thread::scope(|scope| {
        for (slow_share, is_split) in [(0.0, false), (0.0, true), (0.25, false), (0.25, true)] {
            scope.spawn(move || {
                let mut latencies =
                    Vec::from_iter((0..30).map(|seed| measure_receipt(seed, slow_share, is_split)));
                latencies.sort();
                println!("slow_share {slow_share}, is_split {is_split}: {latencies:?}");
            });
        }
    });
}

#[test]
fn builder_uploads_to_the_two_nearest_guarantors() {
    // The third is 90 ms from the builder, and the upload takes 200 ms.
    let placement = Placement { builder: 0, guarantors: [0, 2, 0], exporters: [0; 3] };
    for seed in 0..3 {
        let arrivals = measure_arrivals(seed, placement, Load::Extrinsic);
        assert!(arrivals[1] < 250, "seed {seed}: {arrivals:?}");
    }
}

#[test]
fn lead_forwards_past_a_gap_in_the_upload() {
    // The retransmission takes 130 ms, and the two further hops 25 ms each.
    let placement = Placement { builder: 1, guarantors: [2; 3], exporters: [0; 3] };
    let arrivals = measure_arrivals(0, placement, Load::ExtrinsicWithBurstLoss);
    assert!(arrivals[1] < arrivals[0] + 45 && arrivals[2] < arrivals[1] + 45, "{arrivals:?}");
}

#[test]
fn builder_without_connections_uploads_to_the_nearest_guarantor() {
    run(async |cluster| {
        for nearest in cluster.get_guarantors(0) {
            let (client, work) = (cluster.create_client(), build_work(cluster, LEAD_UPLOAD_LEN));
            let package = cluster.prepare(0, work);
            let builder = *cluster.list_clients().end();
            for host in cluster.get_guarantors(0).into_iter().filter(|&host| host != nearest) {
                cluster.network.set_path_delay(builder, host, Duration::from_millis(100));
            }
            let on_event = move |event: SubmitEvent<'_>| assert_eq!(event.validator, nearest);
            let options =
                SubmitOptions { on_event: Some(Arc::new(on_event)), ..Default::default() };
            client.submit(&package.signed, options).await.unwrap();
        }
    });
}

#[test]
fn distant_guarantor_does_not_delay_the_imports_of_the_others() {
    // Its stripe would arrive two round trips of 180 ms after the package.
    let placement = Placement { builder: 0, guarantors: [0, 2, 0], exporters: [0; 3] };
    let arrivals = measure_arrivals(0, placement, Load::Imports(ImportPath::Any));
    assert!(arrivals[1] < 360, "{arrivals:?}");
}
