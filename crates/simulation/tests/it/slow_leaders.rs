//! The time that blocks of the ledger take with a leader that is starved or silent, or with loss.

use std::time::Duration;

use coreguard_ledger::Height;
use coreguard_network::simulation::Link;
use coreguard_simulation::{Cluster, ClusterConfig, use_mean_job_latency};
use tokio::time::{Instant, sleep};

use crate::{ledger::set_ledger_muted, support::*};

const BLOCK_COUNT: usize = 40;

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
