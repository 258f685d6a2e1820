//! The second target at a small scale: three regions, a fifth of the validators down, and a rotation.

use coreguard_client::Client;
use coreguard_simulation::{HostIndex, simulate};
use futures::future::join_all;
use rand::{Rng, seq::IteratorRandom};

use super::*;

const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[15, 85, 180], [85, 30, 130], [180, 130, 50]];
const REGION_DRAWS: [usize; 10] = [0, 0, 0, 0, 0, 1, 1, 1, 2, 2];
const VALIDATOR_COUNT: ValIndex = 30;
const INTERVAL: Duration = Duration::from_millis(500);
const DEADLINE: Duration = Duration::from_secs(1);
/// From the first block. The rotation is at 12 s.
const CRASH_TIME: Duration = Duration::from_millis(3_100);
/// As in `target-cadence.toml`.
const RECOVERY_TIME: Duration = Duration::from_millis(2_400);
const BLOCK_COUNT: u32 = 30;

/// How a rollup submits its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Method {
    Chain,
    /// One `submit_work` for each, which imports by hash from the last block with a receipt.
    Work,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    home_core: CoreIndex,
    core: CoreIndex,
    due_time: Duration,
    latency: Duration,
}

impl Sample {
    fn is_during_recovery(&self) -> bool {
        (CRASH_TIME - DEADLINE..CRASH_TIME + RECOVERY_TIME).contains(&self.due_time)
    }
}

/// Returns a client for each core. All hosts are in random regions.
async fn create_regions(cluster: &mut Cluster) -> Vec<Client> {
    let clients = Vec::from_iter((0..VALIDATOR_COUNT / 3).map(|_| cluster.create_client()));
    let hosts = Vec::from_iter(cluster.list_hosts().chain(cluster.list_clients()));
    let draw_region = |host| (host, REGION_DRAWS[cluster.rng.random_range(0..REGION_DRAWS.len())]);
    let regions: Vec<(HostIndex, usize)> = hosts.into_iter().map(draw_region).collect();
    for &(from, from_region) in &regions {
        for &(to, to_region) in &regions {
            let delay = Duration::from_millis(ROUND_TRIPS_MS[from_region][to_region]) / 2;
            cluster.network.set_path_delay(from, to, delay);
        }
    }
    // The paths' estimates must forget the handshakes, which had no delay.
    cluster.restart(cluster.list_hosts()).await;
    assert!(cluster.wait_until_signing(3).await);
    clients
}

async fn run_rollup(
    client: Client,
    log: Arc<Mutex<Log>>,
    home_core: CoreIndex,
    method: Method,
    start: Instant,
) -> Vec<Sample> {
    let fallback_cores = [3, 5, 7].map(|offset| (home_core + offset) % (VALIDATOR_COUNT / 3));
    let on_event = move |event: SubmitEvent<'_>| log.lock().add_package(0, event.package);
    let options = SubmitOptions {
        on_event: Some(Arc::new(on_event)),
        report_check: ReportCheck::Skip,
        ..Default::default()
    };
    let mut chain = None;
    if method == Method::Chain {
        let options = ChainOptions { fallback_cores: fallback_cores.into(), ..Default::default() };
        chain = ChainSubmitter::start(&client, get_builder_key(), home_core, options).await.ok();
    }
    client.warm_up(home_core).await.unwrap();
    let (last_hash, mut samples) = (Arc::new(Mutex::new(None::<WorkPackageHash>)), Vec::new());
    for index in 0..BLOCK_COUNT {
        let due_time =
            INTERVAL * index + INTERVAL * u32::from(home_core) / u32::from(VALIDATOR_COUNT / 3);
        sleep_until(start + due_time).await;
        let extrinsic = [index, home_core.into()].map(u32::to_le_bytes).concat().repeat(12_500);
        let block = PackageBuilder::compute(1).extrinsic(extrinsic.into()).export_count(8);
        let to_sample = move |receipt: VerifiedReceipt| {
            let (core, latency) = (receipt.guarantee().core(), start.elapsed() - due_time);
            Sample { home_core, core, due_time, latency }
        };
        if let Some(chain) = &mut chain {
            let block = (0..4).filter(|_| index > 0).fold(block, PackageBuilder::import_parent);
            let pending = chain.submit_block(block.build().unwrap(), options.clone()).await;
            samples.push(tokio::spawn(async move { to_sample(pending.unwrap().await.unwrap()) }));
        } else {
            let block = last_hash.lock().iter().fold(block, |block, &hash| block.import(hash, 0));
            let (client, options, last_hash) = (client.clone(), options.clone(), last_hash.clone());
            samples.push(tokio::spawn(async move {
                let (work, key) = (block.build().unwrap(), get_builder_key());
                let submission =
                    client.submit_work(&work, &key, home_core, &fallback_cores, options);
                let receipt = submission.await.unwrap();
                *last_hash.lock() = Some(receipt.guarantee().package_hash());
                to_sample(receipt)
            }));
        }
    }
    join_all(samples).await.into_iter().map(Result::unwrap).collect()
}

/// Crashes two guarantors of core 0 and four other validators. Each refine takes `REFINE_TIME`.
fn measure_latencies(seed: u64, method: Method) -> Vec<Sample> {
    let mut config = ClusterConfig::new(seed, VALIDATOR_COUNT);
    (config.link.delay, config.packages_per_slot) = (Duration::ZERO, DEFAULT_PACKAGES_PER_SLOT);
    let outcome = simulate(config, async |cluster| {
        let clients = create_regions(cluster).await;
        cluster.wait_for_rotation().await;
        wait_before_rotation(cluster, Duration::from_secs(14)).await;
        let start = Instant::now() + Duration::from_secs(2);
        let rollups = Vec::from_iter((0..).zip(clients).map(|(core, client)| {
            let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
            tokio::spawn(run_rollup(client, log, core, method, start))
        }));
        sleep_until(start + CRASH_TIME).await;
        let others =
            list_non_guarantors(cluster, 0).into_iter().choose_multiple(&mut cluster.rng, 4);
        cluster.kill(others.into_iter().chain(cluster.get_pair(0)));
        join_all(rollups).await.into_iter().flat_map(Result::unwrap).collect()
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

fn check_deadlines(method: Method) {
    let samples = measure_latencies(1, method);
    assert!(samples.iter().any(|sample| sample.core != sample.home_core));
    let is_late = |sample: &&Sample| match sample.is_during_recovery() {
        true => sample.latency > RECOVERY_TIME + DEADLINE,
        false => sample.latency > DEADLINE,
    };
    let late_samples = Vec::from_iter(samples.iter().filter(is_late));
    assert!(late_samples.is_empty(), "{late_samples:#?}");
}

#[test]
fn chains_are_on_time_with_a_fifth_down_and_across_a_rotation() {
    check_deadlines(Method::Chain);
}

#[test]
fn single_submissions_are_on_time_with_a_fifth_down_and_across_a_rotation() {
    check_deadlines(Method::Work);
}

#[test]
#[ignore = "prints the figures of journal/direct-path.md"]
fn print_latencies() {
    for method in [Method::Chain, Method::Work] {
        let samples: Vec<_> = std::thread::scope(|scope| {
            let threads =
                [1, 2, 3, 4].map(|seed| scope.spawn(move || measure_latencies(seed, method)));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        let (recovery_end, rotation_time) =
            (CRASH_TIME + RECOVERY_TIME, Duration::from_millis(11_800));
        for (name, due_times) in [
            ("healthy", Duration::ZERO..CRASH_TIME - DEADLINE),
            ("crash", CRASH_TIME - DEADLINE..recovery_end),
            ("a fifth down", recovery_end..rotation_time),
            ("rotation", rotation_time..rotation_time + DEADLINE),
            ("all after the crash", recovery_end..Duration::MAX),
        ] {
            let mut phase = Vec::from_iter(
                samples.iter().filter(|sample| due_times.contains(&sample.due_time)),
            );
            phase.sort_by_key(|sample| sample.latency);
            let [p50, p99, max] =
                [50, 99, 100].map(|rank| phase[(phase.len() - 1) * rank / 100].latency);
            let late_count = phase.iter().filter(|sample| sample.latency > DEADLINE).count();
            println!(
                "{method:?}, {name}: p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}, {late_count} of {} late",
                phase.len()
            );
        }
    }
}
