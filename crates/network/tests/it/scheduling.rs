//! The order and rate in which a node sends. All times are virtual.

use std::time::Duration;

use coreguard_network::{Role, TrafficClass};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    echo::{Request, get_details},
    fixtures::*,
    simulation::{Link, Network},
};

#[tokio::test(start_paused = true)]
async fn shards_finish_in_order_at_the_link_rate_despite_dead_and_slow_peers() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 25).await;
    (1..=3).for_each(|index| network.set_link(index, create_dead_link()));
    (4..=5).for_each(|index| network.set_link(index, Link { mbit: 10, ..create_link() }));
    let shard = Request::new(TrafficClass::Shards, 1_000_000);
    let times = join_all(peers.iter().map(|peer| measure_request(&sender, peer, shard))).await;
    assert!(times[3..5].iter().all(|time| *time < millis(3_000)), "{times:?}");
    // Each shard takes 17 ms of the link.
    assert!(
        times[5..].is_sorted() && times[5] < millis(150) && times[24] < millis(490),
        "{times:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn higher_classes_go_first_and_lower_ones_keep_a_floor() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 4).await;
    let requests = [
        Request::new(TrafficClass::Shards, 6_000_000),
        Request::new(TrafficClass::Critical, 12_000_000),
        Request::new(TrafficClass::Background, 200_000),
        Request::new(TrafficClass::Background, 1_000),
    ];
    let transfers = peers.iter().zip(requests).map(|(peer, r)| measure_request(&sender, peer, r));
    let times = join_all(transfers).await;
    assert!(times.iter().rev().is_sorted(), "{times:?}");
    assert!(times[3] < millis(30) && times[1] < millis(250), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_share_the_link_equally_however_many_streams_they_open() {
    let network = Network::new(1);
    let server = start_server(&network, 0);
    let [greedy, modest] = [1, 2].map(|index| start_host(&network, index, Role::Builder));
    let read = Request { reply_len: 3_000_000, ..Request::new(TrafficClass::Reads, 10) };
    let greedy_reads = join_all((0..10).map(|_| measure_request(&greedy, &server, read)));
    let modest_read = async {
        sleep(millis(100)).await;
        measure_request(&modest, &server, read).await
    };
    let (greedy_times, modest_time) = tokio::join!(greedy_reads, modest_read);
    assert!(greedy_times.iter().all(|time| *time < millis(700)), "{greedy_times:?}");
    // A handshake, a round trip, and 3 MB at half of the link rate.
    assert!(modest_time < millis(190), "{modest_time:?}");
}

#[tokio::test(start_paused = true)]
async fn send_rate_adapts_to_slower_and_faster_uplinks() {
    for mbit in [150, 2_000] {
        let network = Network::new(1);
        let (sender, peers) = start_star(&network, 40).await;
        network.set_link(0, Link { mbit, ..create_link() });
        let shard = Request::new(TrafficClass::Shards, 300_000);
        for _ in 0..8 {
            join_all(peers.iter().map(|peer| measure_request(&sender, peer, shard))).await;
            sleep(millis(6_000)).await;
        }
        let rate_mbit = sender.get_stats().send_rate_mbit;
        assert!((mbit / 2..mbit * 3 / 2).contains(&rate_mbit), "{rate_mbit} for {mbit} Mbit/s");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_connection_sends_a_bundle_at_the_link_rate() {
    let network = Network::new(1);
    let (sender, peer) = (start_host(&network, 0, Role::Builder), start_server(&network, 1));
    network.set_link(1, Link { delay: millis(170), ..create_link() });
    sender.connect(&get_details(&peer)).await.unwrap();
    sleep(millis(6_000)).await;
    let bundle = Request::new(TrafficClass::Critical, 12_000_000);
    // 200 ms on the link and one round trip of 180 ms.
    assert!(measure_request(&sender, &peer, bundle).await < millis(420));
}

#[tokio::test(start_paused = true)]
async fn declared_fan_in_reduces_loss_at_the_requester() {
    let mut lost_bytes = Vec::new();
    for fan_in in [1, 200] {
        let (requester, peers) = start_star(&Network::new(1), 200).await;
        let fetch = Request { reply_len: 40_000, fan_in, ..Request::new(TrafficClass::Shards, 10) };
        let times =
            join_all(peers.iter().map(|peer| measure_request(&requester, peer, fetch))).await;
        assert!(!times.contains(&Duration::MAX));
        lost_bytes.push(peers.iter().map(|peer| peer.get_stats().lost_bytes).sum::<u64>());
    }
    assert!(lost_bytes[1] < lost_bytes[0] / 2, "{lost_bytes:?}");
}
