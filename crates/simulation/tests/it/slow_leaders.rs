//! The time that blocks of the ledger take with a leader that is dead, starved or silent, or with loss.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_client::SubmitOptions;
use coreguard_ledger::{Height, Position, Request, Update};
use coreguard_network::simulation::Link;
use coreguard_protocol::{codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, use_mean_job_latency};
use tokio::time::{Instant, sleep};

use crate::{ledger::set_ledger_muted, support::*};

const BLOCK_COUNT: usize = 40;
/// The round trips between the regions of `target-cadence`.
const RTT_MS: [[u64; 3]; 3] = [[15, 85, 180], [85, 30, 130], [180, 130, 50]];

fn get_height(cluster: &Cluster) -> Height {
    cluster.observer.get_ledger_state().header().height
}

/// Returns the times between blocks in ascending order, with a round trip of 100 ms and `inject_fault`.
fn measure_intervals(
    validator_count: u16,
    inject_fault: impl FnOnce(&mut Cluster),
) -> Vec<Duration> {
    let defaults = ClusterConfig::new(1, validator_count);
    let mut config = ClusterConfig { block_ms: Some(1_000), uses_bls_keys: true, ..defaults };
    config.link.delay = Duration::from_millis(50);
    let mut intervals = Vec::new();
    run_with(config, async |cluster| {
        use_mean_job_latency();
        assert!(cluster.wait_until(3, |cluster| get_height(cluster) > 3).await);
        inject_fault(cluster);
        for _ in 0..BLOCK_COUNT {
            let (height, start) = (get_height(cluster), Instant::now());
            while get_height(cluster) == height {
                assert!(start.elapsed() < Duration::from_secs(20), "the ledger has halted");
                sleep(Duration::from_millis(10)).await;
            }
            intervals.push(start.elapsed());
        }
    });
    intervals.sort();
    println!("{intervals:?}");
    intervals
}

/// The median leaves out a block whose next candidate is the same silent validator.
#[test]
fn silent_leader_delays_its_block_by_one_and_a_half_intervals() {
    let mut intervals = measure_intervals(12, |cluster| set_ledger_muted(cluster, 0..1, true));
    intervals.retain(|&interval| interval > Duration::from_millis(1_500));
    assert!(intervals[intervals.len() / 2] <= Duration::from_millis(2_500), "{intervals:?}");
}

/// The factor gives a leader of 29 voters the work of one that has 1,022 and half of a CPU.
#[test]
fn starved_leader_delays_its_block_by_less_than_one_interval() {
    let intervals = measure_intervals(30, |cluster| {
        (0..3).for_each(|host| cluster.cpus.set_cost_factor(host, 70));
    });
    assert!(intervals[BLOCK_COUNT - 1] < Duration::from_millis(2_000), "{intervals:?}");
}

/// Returns the times of the next `block_count` blocks.
async fn measure_next_blocks(cluster: &Cluster, block_count: usize) -> Vec<Duration> {
    let mut intervals = Vec::new();
    for _ in 0..block_count {
        let (height, start) = (get_height(cluster), Instant::now());
        while get_height(cluster) == height {
            assert!(start.elapsed() < Duration::from_secs(600), "the ledger has halted");
            sleep(Duration::from_millis(50)).await;
        }
        intervals.push(start.elapsed());
    }
    println!("{intervals:?}");
    intervals
}

/// A round has six messages in a row, or four syncs.
#[test]
fn timeouts_adapt_to_slow_disks_and_links_and_return_to_normal() {
    for (sync_ms, delay_ms) in [(1_500, 10), (3_000, 10), (0, 1_500), (1_000, 1_000)] {
        let config = ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, 12) };
        run_with(config, async |cluster| {
            let set_delays = |sync_ms, delay_ms| {
                let link = Link { delay: Duration::from_millis(delay_ms), ..cluster.link };
                for host in cluster.list_hosts() {
                    cluster.set_sync_delay(host, Duration::from_millis(sync_ms));
                    cluster.network.set_link(host, link);
                }
            };
            cluster.wait_slots(1).await;
            set_delays(sync_ms, delay_ms);
            let intervals = measure_next_blocks(cluster, 12).await;
            let round_time = Duration::from_millis(4 * sync_ms + 6 * delay_ms);
            let mean = intervals[2..].iter().sum::<Duration>() / 10;
            assert!(intervals.iter().all(|&interval| interval < 5 * round_time), "{intervals:?}");
            assert!(mean < round_time * 3 / 2, "{intervals:?}");

            set_delays(0, 10);
            measure_next_blocks(cluster, 4).await;
            set_ledger_muted(cluster, 0..1, true);
            let intervals = measure_next_blocks(cluster, BLOCK_COUNT).await;
            assert!(intervals.iter().all(|interval| interval.as_secs() < 4), "{intervals:?}");
        });
    }
}

#[test]
fn rounds_open_no_streams() {
    run_with(
        ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, 9) },
        async |cluster| {
            let count_streams = |cluster: &Cluster| {
                let statuses = cluster.hosts.iter().filter_map(|host| host.get_status());
                statuses.map(|status| status.network.opened_batch_streams).sum::<u64>()
            };
            let (start_height, start_count) = (get_height(cluster), count_streams(cluster));
            cluster.wait_slots(3).await;
            // A block has 48 messages, and the validators' other requests are rare.
            let stream_count = count_streams(cluster) - start_count;
            assert!(
                stream_count < 8 * (get_height(cluster) - start_height),
                "{stream_count} streams"
            );
        },
    );
}

/// Each block needs every message of the nine voters that run.
#[test]
fn lost_calls_cost_a_bare_quorum_no_round() {
    let intervals = measure_intervals(12, |cluster| {
        let link = Link { loss: 0.05, ..cluster.link };
        cluster.list_hosts().for_each(|host| cluster.network.set_link(host, link));
        cluster.kill(0..3);
    });
    assert!(intervals[BLOCK_COUNT * 9 / 10] < Duration::from_millis(2_000), "{intervals:?}");
}

/// Returns the time from each submission to its certification, in ascending order. The validators are
/// in three regions, and `down_count` of them have crashed two slots before the first submission.
fn measure_finality(validator_count: u16, down_count: u16, package_count: u32) -> Vec<Duration> {
    let defaults = ClusterConfig::new(1, validator_count);
    let mut config = ClusterConfig { block_ms: Some(1_000), uses_bls_keys: true, ..defaults };
    config.link.delay = Duration::ZERO;
    config.packages_per_slot = 48;
    let mut times = Vec::new();
    run_with(config, async |cluster| {
        use_mean_job_latency();
        let get_region = |host: u16| [0, 0, 0, 0, 0, 1, 1, 1, 2, 2][usize::from(host % 10)];
        for (from, to) in
            cluster.list_hosts().flat_map(|from| cluster.list_hosts().map(move |to| (from, to)))
        {
            let rtt = Duration::from_millis(RTT_MS[get_region(from)][get_region(to)]);
            cluster.network.set_path_delay(from, to, rtt / 2);
        }
        cluster.wait_slots(2).await;
        cluster.kill(0..down_count);
        cluster.wait_slots(2).await;
        let (client, start) = (cluster.create_client(), Instant::now());
        let (mut pending, mut submitted_count) = (Vec::new(), 0);
        while submitted_count < package_count || !pending.is_empty() {
            // The period shares no factor with the block interval.
            if submitted_count < package_count
                && start.elapsed() >= Duration::from_millis(370) * submitted_count
            {
                let is_whole = |&core: &u16| {
                    cluster.get_guarantors(core).iter().all(|&host| host >= down_count)
                };
                let core = (0..cluster.parameters().core_count()).find(is_whole).unwrap();
                let (package, client) = (prepare_small(cluster, core), client.clone());
                pending.push((package.clone(), Instant::now()));
                tokio::spawn(async move {
                    client.submit(&package.signed, SubmitOptions::default()).await
                });
                submitted_count += 1;
            }
            sleep(Duration::from_millis(10)).await;
            let certified =
                pending.extract_if(.., |(package, _)| cluster.observer.is_certified(package));
            times.extend(certified.map(|(_, time)| time.elapsed()));
            assert!(pending.iter().all(|(_, time)| time.elapsed() < Duration::from_secs(30)));
        }
    });
    times.sort();
    let [median, p90, p99] = [50, 90, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{down_count} of {validator_count} down: median {median:?}, p90 {p90:?}, p99 {p99:?}");
    times
}

/// Two intervals, the listing delay and the rounds of one block take 3.1 s.
#[test]
fn dead_leaders_do_not_delay_finality() {
    let times = measure_finality(30, 9, 80);
    assert!(times[times.len() - 1] < Duration::from_millis(3_500), "{times:?}");
}

#[test]
#[ignore = "a benchmark that takes minutes"]
fn print_finality_with_dead_validators() {
    std::thread::scope(|scope| {
        for down_count in [0, 21, 34] {
            scope.spawn(move || measure_finality(105, down_count, 200));
        }
    });
}

#[test]
fn validator_that_is_one_block_behind_gets_no_snapshot() {
    run_with(
        ClusterConfig { block_ms: Some(1_000), ..ClusterConfig::new(1, 9) },
        async |cluster| {
            let endpoint = cluster.impersonate(0);
            cluster.set_sync_delay(1, Duration::from_millis(100));
            let head = cluster.get_host(1).get_status().unwrap().ledger.head.unwrap();
            let (mut position, mut hash): (Position, _) =
                (head.get_position(), head.compute_hash());
            while position.height < head.height + 10 {
                let request = codec::encode(&Request::GetUpdate(position, hash));
                let reply = exchange(&endpoint, 1, kind::LEDGER, &[&request]).await.unwrap();
                let Update::Blocks(blocks) = codec::decode(&reply[0]).unwrap() else {
                    panic!("the reply for height {} is a snapshot", position.height);
                };
                if let Some(last) = blocks.last() {
                    (position, hash) =
                        (last.block.header.get_position(), last.block.header.compute_hash());
                }
            }
        },
    );
}
