//! Transfers on links that reorder datagrams. All times are virtual.

use std::time::Duration;

use coreguard_network::TrafficClass;
use tokio::time::{Instant, sleep};

use crate::{
    echo::{Request, get_details},
    fixtures::*,
    simulation::{Link, Network},
};

/// Sends three bundles on a new connection. Returns the longest time and the share of lost bytes.
async fn measure_bundles(seed: u64, link: Link) -> (Duration, f64) {
    let network = Network::new(seed);
    let [sender, receiver] = [0, 1].map(|index| start_server(&network, index));
    (0..2).for_each(|index| network.set_link(index, link));
    let peer = get_details(&receiver);
    sender.connect(&peer).await.expect("the peer is reachable");
    let mut max_time = Duration::ZERO;
    for _ in 0..3 {
        let start = Instant::now();
        let bundle = Request::new(TrafficClass::Critical, 12_000_000);
        bundle.send(&sender, &peer).await.expect("the peer replies");
        max_time = max_time.max(start.elapsed());
        sleep(millis(6_000)).await;
    }
    let stats = sender.get_stats();
    (max_time, stats.lost_bytes as f64 / stats.sent_bytes as f64)
}

#[tokio::test(start_paused = true)]
async fn reordered_packets_are_not_declared_lost() {
    for (seed, delay_ms) in [(1, 0), (2, 10), (3, 90)] {
        let link = Link { delay: millis(delay_ms), jitter: millis(10), ..Link::default() };
        let (max_time, lost_share) = measure_bundles(seed, link).await;
        // A bundle takes 200 ms of the link.
        assert!(
            max_time < millis(400 + 4 * delay_ms) && lost_share < 0.02,
            "{max_time:?} and a lost share of {lost_share} with a delay of {delay_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lost_packets_are_retransmitted_on_a_reordering_link() {
    let link = Link { jitter: millis(10), loss: 0.005, ..create_link() };
    let (max_time, lost_share) = measure_bundles(1, link).await;
    assert!(
        max_time < millis(700) && (0.003..0.02).contains(&lost_share),
        "{max_time:?} and a lost share of {lost_share}"
    );
}
