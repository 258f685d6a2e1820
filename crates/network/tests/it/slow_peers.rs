//! Peers whose links are slower than this node's. All times are virtual.

use coreguard_network::{Endpoint, EndpointConfig, Role, TrafficClass};
use futures::future::{join, join_all};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::{
    echo::{Request, create_config, get_details, spawn_server},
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

/// As in `scenarios/rotation.toml`, only the throttled peers receive for most of each slot.
#[tokio::test(start_paused = true)]
async fn lasting_loss_at_throttled_peers_does_not_reduce_the_rate_of_the_senders() {
    let (network, mut rng) = (Network::new(1), ChaCha8Rng::seed_from_u64(1));
    let start_validator = |index| {
        let throttled_link = Link { mbit: 10, queue: millis(100), ..Link::default() };
        let link = if index < 5 { throttled_link } else { Link::default() };
        let config = EndpointConfig { mtu: 16_000, ..create_config(index, Role::Validator) };
        network.start_endpoint(index, config, link)
    };
    let validators: Vec<_> = (0..12).map(start_validator).inspect(spawn_server).collect();
    for slot in 0..6 {
        for sender in &validators {
            let delay = millis(rng.random_range(0..1_000));
            let others = validators.iter().filter(|peer| peer.local_id() != sender.local_id());
            for peer in others.choose_multiple(&mut rng, 8) {
                let (sender, peer) = (sender.clone(), get_details(peer));
                tokio::spawn(async move {
                    sleep(delay).await;
                    let shard = Request::new(TrafficClass::Shards, 1_600_000);
                    timeout(millis(12_000), shard.send(&sender, &peer)).await
                });
            }
        }
        sleep(millis(6_000)).await;
        let rates_mbit: Vec<_> = validators[5..].iter().map(Endpoint::get_send_rate_mbit).collect();
        assert!(rates_mbit.iter().all(|rate| *rate >= 400), "{rates_mbit:?} in slot {slot}");
    }
}
