//! Peers whose links are slower than this node's. All times are virtual.

use coreguard_network::{Endpoint, TrafficClass};
use futures::future::{join, join_all};
use tokio::time::sleep;

use crate::{
    echo::Request,
    fixtures::*,
    simulation::{Link, Network},
};

#[tokio::test(start_paused = true)]
async fn throttled_peers_slow_neither_the_uplink_estimate_nor_other_transfers() {
    for throttled_count in [2, 3, 5, 8] {
        let network = Network::new(1);
        let (sender, peers) = start_star(&network, 9).await;
        let throttled_link = Link { mbit: 10, queue: millis(100), ..Link::default() };
        for index in 0..=9 {
            let is_throttled = (1..=throttled_count).contains(&index);
            network.set_link(index, if is_throttled { throttled_link } else { Link::default() });
        }
        let shard = Request::new(TrafficClass::Shards, 1_500_000);
        let push_shard = async |peer: &Endpoint| measure_request(&sender, peer, shard).await;
        let send_bundle = async {
            sleep(millis(900)).await;
            let bundle = Request::new(TrafficClass::Critical, 12_000_000);
            (sender.get_send_rate_mbit(), measure_request(&sender, &peers[8], bundle).await)
        };
        let (_, (rate_mbit, time)) =
            join(join_all(peers[..8].iter().map(push_shard)), send_bundle).await;
        // 200 ms on the link, of which the throttled peers use up to a sixth.
        assert!(
            rate_mbit >= 500 && time < millis(245),
            "{time:?} at {rate_mbit} Mbit/s beside {throttled_count} throttled peers"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_restarts_slowly_after_persistent_congestion() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 1).await;
    let reroute = async {
        sleep(millis(30)).await;
        network.set_link(1, create_dead_link());
        sleep(millis(3_000)).await;
        network.set_link(1, Link { mbit: 50, queue: millis(10), ..create_link() });
        wait_until(millis(2_000), || sender.get_stats().lost_bytes > 1_900_000).await;
        sender.get_stats().lost_bytes
    };
    let upload =
        measure_request(&sender, &peers[0], Request::new(TrafficClass::Critical, 4_000_000));
    let (time, outage_lost_bytes) = join(upload, reroute).await;
    let lost_bytes = sender.get_stats().lost_bytes - outage_lost_bytes;
    // The former window would lose 2 MB.
    assert!(time < millis(5_000) && lost_bytes < 700_000, "{time:?}, lost {lost_bytes} bytes");
}
