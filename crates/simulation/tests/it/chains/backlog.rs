//! A builder that can send only a fraction of its rate, and then has half of that rate to spare.

use std::fs;

use coreguard_client::{FileError, FileJournal, FileOptions};
use coreguard_network::get_transfer_time;

use super::*;

const INTERVAL: Duration = Duration::from_millis(500);
const SLOW_START: Duration = Duration::from_secs(6);
const SLOW_END: Duration = Duration::from_secs(106);
const DRAIN_END: Duration = Duration::from_secs(136);
const STALL_PERIOD: Duration = Duration::from_secs(1);

/// What keeps the builder from its rate.
#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    Uplink,
    /// The uplink has the builder's rate, but the builder runs only in a part of each `STALL_PERIOD`.
    Cpu,
}

/// The utilizations are the confirmed bytes, as a fraction of what the builder can send.
#[derive(Debug)]
struct Measurement {
    utilization: f64,
    /// With 50% to spare, until the backlog has drained or `DRAIN_END`.
    drain_utilization: f64,
    packages_per_block: f64,
}

fn build_config(seed: u64) -> ClusterConfig {
    let defaults = ClusterConfig::new(seed, 12);
    let link = Link { delay: LINK_DELAY, ..defaults.link };
    ClusterConfig { packages_per_slot: DEFAULT_PACKAGES_PER_SLOT, link, ..defaults }
}

fn set_uplink(cluster: &Cluster, mbit: u64) {
    let link = Link { mbit, queue: Duration::from_millis(100), ..cluster.link };
    cluster.network.set_link(*cluster.list_clients().end(), link);
}

/// Lets the last client send `slow_mbit` until `end`. Its rate is `mbit`.
async fn throttle_builder(
    cluster: &Cluster,
    bottleneck: Bottleneck,
    [slow_mbit, mbit]: [u64; 2],
    end: Instant,
) {
    match bottleneck {
        Bottleneck::Uplink => set_uplink(cluster, slow_mbit),
        Bottleneck::Cpu => {
            set_uplink(cluster, mbit);
            let stall_time = STALL_PERIOD * (mbit - slow_mbit) as u32 / mbit as u32;
            while Instant::now() < end {
                cluster.cpus.stall_host(*cluster.list_clients().end(), stall_time);
                sleep(STALL_PERIOD).await;
            }
        }
    }
    sleep_until(end).await;
}

/// Offers blocks at `mbit`, each at its due time or as soon after it as the chain takes one.
fn measure_chain(seed: u64, bottleneck: Bottleneck, [slow_mbit, mbit]: [u64; 2]) -> Measurement {
    let (block_len, drain_mbit) = (mbit as usize * 62_500, mbit * 3 / 2);
    let outcome = coreguard_simulation::simulate(build_config(seed), async |cluster| {
        let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
        let mut rollup =
            Rollup { report_check: ReportCheck::default(), log, confirmations: Vec::new() };
        let options = ChainOptions { fallback_cores: vec![1, 2, 3], ..Default::default() };
        let (mut chain, start) = (start_chain(cluster, options).await, Instant::now());
        let change_rate = async {
            sleep(SLOW_START).await;
            throttle_builder(cluster, bottleneck, [slow_mbit, mbit], start + SLOW_END).await;
            set_uplink(cluster, drain_mbit);
        };
        let mut submit_times = Vec::new();
        let submit_blocks = async {
            while start.elapsed() < DRAIN_END {
                let block =
                    build_block(chain.next_index()).extrinsic(vec![1; block_len - 16_000].into());
                submit_times.push(start.elapsed());
                rollup.submit_work(&mut chain, block.build().unwrap()).await.unwrap();
                sleep_until(start + INTERVAL * chain.next_index() as u32).await;
            }
        };
        tokio::join!(biased; change_rate, submit_blocks);
        let latencies = rollup.expect_chain(0..chain.next_index()).await.1;
        let times = submit_times.iter().zip(latencies).map(|(&time, latency)| time + latency);
        let times = Vec::from_iter(times);
        let get_utilization = |range: Range<Duration>, mbit| {
            let len = times.iter().filter(|&time| range.contains(time)).count() * block_len;
            get_transfer_time(len, mbit as u32).div_duration_f64(range.end - range.start)
        };
        let prompt = (0..).zip(&times).find(|&(index, &time)| {
            time > SLOW_END && time - INTERVAL * index < Duration::from_secs(2)
        });
        let drain_end = prompt.map_or(DRAIN_END, |(_, &time)| time.min(DRAIN_END));
        Measurement {
            utilization: get_utilization(SLOW_START..SLOW_END, slow_mbit),
            drain_utilization: get_utilization(SLOW_END..drain_end, drain_mbit),
            packages_per_block: rollup.count_packages() as f64 / times.len() as f64,
        }
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

/// Returns the utilization and the packages per part of a file of four parts.
fn measure_file(
    seed: u64,
    bottleneck: Bottleneck,
    [slow_mbit, mbit]: [u64; 2],
) -> Result<[f64; 2], FileError> {
    let (part_count, len) = (4, 4 * PackageBuilder::max_file_len());
    let outcome = coreguard_simulation::simulate(build_config(seed), async |cluster| {
        let (client, directory) = (cluster.create_client(), tempfile::tempdir().unwrap());
        let path = directory.path().join("file");
        fs::write(&path, Vec::from_iter((0..len).map(|offset| (offset >> 20) as u8))).unwrap();
        let journal = FileJournal::open(directory.path().join("journal")).unwrap();
        let (observer, mut options) = (cluster.observer.clone(), FileOptions::default());
        let hashes = Arc::new(Mutex::new(BTreeSet::new()));
        let sent_hashes = hashes.clone();
        options.submit_options.on_event = Some(Arc::new(move |event: SubmitEvent<'_>| {
            if sent_hashes.lock().insert(event.package.hash()) {
                observer.register(event.package.clone());
            }
        }));
        let (key, start) = (get_builder_key(), Instant::now());
        tokio::select! {
            biased;
            () = throttle_builder(cluster, bottleneck, [slow_mbit, mbit], start + 10 * SLOW_END) => {
                panic!("the upload has not ended")
            }
            result = client.submit_file(&path, &key, &journal, options, drop) => drop(result?),
        }
        let package_count = hashes.lock().len();
        let utilization =
            get_transfer_time(len, slow_mbit as u32).div_duration_f64(start.elapsed());
        Ok([utilization, package_count as f64 / f64::from(part_count)])
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

fn check_chain(rates: [u64; 2]) {
    let measurement = measure_chain(1, Bottleneck::Uplink, rates);
    let Measurement { utilization, drain_utilization, packages_per_block } = measurement;
    assert!(utilization.min(drain_utilization) >= 0.8, "the link is wasted: {measurement:.2?}");
    assert!(packages_per_block <= 1.1, "{measurement:.2?}");
}

#[test]
fn chain_fills_an_uplink_that_has_a_tenth_of_its_rate_and_then_drains_its_backlog() {
    check_chain([2, 20]);
}

#[test]
#[ignore = "prints the figures of journal/flow-control.md"]
fn print_backlog_throughputs() {
    std::thread::scope(|scope| {
        for bottleneck in [Bottleneck::Uplink, Bottleneck::Cpu] {
            for rates in [[1, 10], [3, 10], [9, 10], [3, 30], [10, 30], [27, 30]] {
                scope.spawn(move || {
                    let measurement = measure_chain(1, bottleneck, rates);
                    println!("chain, {bottleneck:?}, {rates:?} Mbit/s: {measurement:.2?}");
                    if rates[1] == 30 {
                        let measurement = measure_file(1, bottleneck, rates);
                        println!("file, {bottleneck:?}, {rates:?} Mbit/s: {measurement:.2?}");
                    }
                });
            }
        }
    });
}
