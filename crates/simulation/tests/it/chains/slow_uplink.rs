//! A chain whose builder's uplink is slower than its blocks.

use super::*;

const INTERVAL: Duration = Duration::from_millis(500);

/// What a chain achieves while its uplink is slow, and afterwards.
#[derive(Debug)]
struct Throughput {
    /// The confirmed bytes, as a fraction of what the slow link carries.
    utilization: f64,
    packages_per_block: f64,
    /// From the return of the fast link until a new block is confirmed within `MAX_LATENCY`.
    recovery_time: Duration,
}

/// Offers a block of `block_len` bytes every `INTERVAL`. After 6 s, the uplink has `mbit` for 100 s.
fn measure_throughput(seed: u64, block_len: usize, mbit: u64) -> Throughput {
    let (slow_start, slow_time) = (Duration::from_secs(6), Duration::from_secs(100));
    let defaults = ClusterConfig::new(seed, 12);
    let link = Link { delay: LINK_DELAY, ..defaults.link };
    let config = ClusterConfig { packages_per_slot: DEFAULT_PACKAGES_PER_SLOT, link, ..defaults };
    let outcome = coreguard_simulation::simulate(config, async |cluster| {
        let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
        let mut rollup =
            Rollup { report_check: ReportCheck::default(), log, confirmations: Vec::new() };
        let options = ChainOptions { fallback_cores: vec![1, 2, 3], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        let (builder, start) = (*cluster.list_clients().end(), Instant::now());
        let change_link = async {
            sleep(slow_start).await;
            cluster
                .network
                .set_link(builder, Link { mbit, queue: Duration::from_millis(100), ..link });
            sleep(slow_time).await;
            cluster.network.set_link(builder, link);
        };
        let mut submit_times = Vec::new();
        let submit_blocks = async {
            while start.elapsed() < slow_start + slow_time + Duration::from_secs(15) {
                let block =
                    build_block(chain.next_index()).extrinsic(vec![1; block_len - 16_000].into());
                submit_times.push(start.elapsed());
                rollup.submit_work(&mut chain, block.build().unwrap()).await.unwrap();
                sleep(INTERVAL).await;
            }
        };
        tokio::join!(biased; change_link, submit_blocks);
        let latencies = rollup.expect_chain(0..chain.next_index()).await.1;
        let (slow_end, blocks) = (slow_start + slow_time, submit_times.into_iter().zip(latencies));
        let confirmed = (blocks.clone())
            .filter(|&(time, latency)| (slow_start..slow_end).contains(&(time + latency)));
        let recovered =
            blocks.clone().find(|&(time, latency)| time > slow_end && latency <= MAX_LATENCY);
        Throughput {
            utilization: (confirmed.count() * block_len) as f64
                / (mbit * 125_000 * slow_time.as_secs()) as f64,
            packages_per_block: rollup.count_packages() as f64 / blocks.len() as f64,
            recovery_time: recovered.map_or(Duration::MAX, |(time, _)| time - slow_end),
        }
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

fn check_throughput(block_len: usize, mbit: u64) {
    let throughput = measure_throughput(1, block_len, mbit);
    assert!(throughput.recovery_time < Duration::from_secs(8), "{throughput:.2?}");
    assert!(throughput.utilization > 0.65, "the link is wasted: {throughput:.2?}");
    assert!(throughput.packages_per_block < 1.05, "{throughput:.2?}");
}

#[test]
fn chain_fills_an_uplink_that_has_a_third_of_its_rate() {
    check_throughput(375_000, 2);
}

#[test]
fn backlog_that_outlasts_the_timeout_does_not_stop_a_chain() {
    // 16 blocks take 128 s.
    let throughput = measure_throughput(1, 1_000_000, 1);
    assert!(throughput.recovery_time < Duration::from_secs(8), "{throughput:.2?}");
}

#[test]
fn chain_fills_an_uplink_that_needs_eight_seconds_for_a_block() {
    check_throughput(1_000_000, 1);
}

#[test]
#[ignore = "prints the figures of journal/flow-control.md"]
fn print_throughputs() {
    std::thread::scope(|scope| {
        for (block_len, mbit) in
            [(100_000, 1), (375_000, 2), (375_000, 5), (1_000_000, 1), (1_000_000, 10)]
        {
            scope.spawn(move || {
                for seed in 1..=3 {
                    let throughput = measure_throughput(seed, block_len, mbit);
                    println!("{block_len} bytes, {mbit} Mbit/s, seed {seed}: {throughput:.2?}");
                }
            });
        }
    });
}
