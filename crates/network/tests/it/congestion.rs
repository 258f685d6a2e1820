//! Links that differ from the default `link_mbit` of 500. All times are virtual.

use std::time::Duration;

use coreguard_network::{Endpoint, Role, TrafficClass, get_transfer_time};
use futures::future::{join, join_all};
use tokio::time::{advance, sleep, timeout};

use crate::{
    echo::{KIND, MAX_LEN, Request, create_config, get_details, spawn_server},
    fixtures::*,
    simulation::{Link, Network},
    stalls::StallingSocket,
    validators::declare_validators,
};

/// After a slot without traffic, each of `senders` sends `len` bytes to each of `peers`. Returns
/// the time until the last reply, and the share of lost bytes.
async fn measure_slot(senders: &[Endpoint], peers: &[Endpoint], len: usize) -> (Duration, f64) {
    sleep(millis(6_000)).await;
    let count_lost_bytes = || senders.iter().map(|s| s.get_stats().lost_bytes).sum::<u64>();
    let initial_lost_bytes = count_lost_bytes();
    let request = Request::new(TrafficClass::Shards, len);
    let send_requests = |from| peers.iter().map(move |to| measure_request(from, to, request));
    let times = join_all(senders.iter().flat_map(send_requests)).await;
    let lost_share = (count_lost_bytes() - initial_lost_bytes) as f64 / (times.len() * len) as f64;
    (times.into_iter().max().expect("there are senders and peers"), lost_share)
}

#[tokio::test(start_paused = true)]
async fn first_upload_fills_a_slow_link() {
    for (mbit, queue_ms, delay_ms) in [(2, 500, 0), (3, 20, 10), (5, 50, 170), (20, 50, 40)] {
        let network = Network::new(mbit);
        let [senders, peers] = [0, 1].map(|index| [start_server(&network, index)]);
        let (queue, delay) = (millis(queue_ms), millis(delay_ms));
        network.set_link(0, Link { mbit, queue, delay, loss: 0.002, ..Link::default() });
        let len = 450_000 * mbit as usize;
        let (time, _) = measure_slot(&senders, &peers, len).await;
        let max_time = get_transfer_time(len, mbit as u32).mul_f64(1.2) + 3 * delay;
        assert!(time < max_time, "{time:?} at {mbit} Mbit/s");
    }
}

#[tokio::test(start_paused = true)]
async fn rate_of_a_slow_path_is_remembered_until_the_path_improves() {
    let network = Network::new(1);
    let link = Link { mbit: 100, delay: millis(80), ..Link::default() };
    let [senders, peers] = [0, 1].map(|index| [start_server(&network, index)]);
    network.set_link(1, link);
    measure_slot(&senders, &peers, 4_000_000).await;
    for _ in 0..3 {
        // 340 ms on the link and a round trip of 90 ms.
        let (time, lost_share) = measure_slot(&senders, &peers, 4_000_000).await;
        assert!(time < millis(550) && lost_share < 0.02, "{time:?}, lost {lost_share}");
    }

    network.set_link(1, Link { mbit: 500, ..link });

    for _ in 0..3 {
        measure_slot(&senders, &peers, 12_000_000).await;
    }
    let (time, _) = measure_slot(&senders, &peers, 12_000_000).await;
    assert!(time < millis(350), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn upload_regains_its_rate_after_a_burst_of_loss() {
    for (loss, delay_ms) in [(1.0, 2), (0.9, 2), (0.9, 40), (0.5, 40)] {
        let network = Network::new(1);
        let link = Link { delay: millis(delay_ms), ..Link::default() };
        let [senders, peers] = [0, 1].map(|index| [start_server(&network, index)]);
        network.set_link(1, link);
        send_small_request(&senders[0], &peers[0]).await.unwrap();
        let impair_link = async {
            sleep(millis(6_030)).await;
            network.set_link(1, Link { loss, ..link });
            sleep(millis(100)).await;
            // As at a tunnel whose CPU stays busy.
            network.set_link(1, Link { delay: link.delay + millis(30), ..link });
        };
        let ((time, _), ()) = tokio::join!(measure_slot(&senders, &peers, 12_000_000), impair_link);
        let (next_time, _) = measure_slot(&senders, &peers, 12_000_000).await;
        assert!(
            time < millis(1_000) && next_time < millis(450),
            "{time:?} and then {next_time:?}, for a loss of {loss} and a delay of {delay_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_find_a_link_that_is_ten_times_faster() {
    let network = Network::new(1);
    let [senders, peers] = [0, 1].map(|index| [start_server(&network, index)]);
    let link = Link { mbit: 5_000, delay: millis(1), ..Link::default() };
    (0..2).for_each(|index| network.set_link(index, link));
    // 200 ms at 500 Mbit/s.
    for max_time_ms in [140, 80, 50] {
        let (time, _) = measure_slot(&senders, &peers, 12_000_000).await;
        assert!(time < millis(max_time_ms), "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn senders_of_small_shards_back_off_at_a_shared_bottleneck() {
    for uses_batches in [false, true] {
        let network = Network::new(1);
        let endpoints: Vec<_> = (0..64).map(|index| start_server(&network, index)).collect();
        let (senders, peers) = endpoints.split_at(4);
        network.share_link(0..4, Link { mbit: 200, ..Link::default() });
        if uses_batches {
            declare_validators(senders, peers);
        }
        for len in [0, 77_000, 77_000] {
            measure_slot(senders, peers, len).await;
        }
        // 780 ms on the shared link.
        let (time, lost_share) = measure_slot(senders, peers, 77_000).await;
        assert!(time < millis(1_000) && lost_share < 0.02, "{time:?}, lost {lost_share}");
        assert_eq!(senders[0].get_stats().opened_batch_streams > 0, uses_batches);
    }
}

#[tokio::test(start_paused = true)]
async fn large_shards_of_several_senders_do_not_overflow_a_receiver() {
    let network = Network::new(1);
    let endpoints: Vec<_> = (0..8).map(|index| start_server(&network, index)).collect();
    let (senders, peers) = endpoints.split_at(4);
    (0..8).for_each(|index| network.set_link(index, Link { delay: millis(2), ..Link::default() }));
    measure_slot(senders, peers, 3_000_000).await;
    // 200 ms on each uplink. All senders start with the same peer.
    let (time, lost_share) = measure_slot(senders, peers, 3_000_000).await;
    assert!(time < millis(350) && lost_share < 0.02, "{time:?}, lost {lost_share}");
}

#[tokio::test(start_paused = true)]
async fn stalling_peers_and_random_loss_do_not_reduce_the_rate() {
    for uses_batches in [false, true] {
        let network = Network::new(1);
        let senders = [start_server(&network, 0)];
        let start_peer = |index| {
            let socket = network.bind(index, Link { loss: 0.01, ..create_link() });
            let socket = StallingSocket::new(socket, index.into());
            Endpoint::new(create_config(index, Role::Validator), socket).unwrap()
        };
        let peers: Vec<_> = (1..=100).map(start_peer).inspect(spawn_server).collect();
        if uses_batches {
            declare_validators(&senders, &peers);
        }
        for len in [0, 77_000, 77_000, 77_000] {
            let (time, _) = measure_slot(&senders, &peers, len).await;
            let rate_mbit = senders[0].get_stats().send_rate_mbit;
            assert!(
                rate_mbit >= 500 && (len == 0 || time < millis(1_000)),
                "{time:?} at {rate_mbit}"
            );
        }
        assert_eq!(senders[0].get_stats().opened_batch_streams > 0, uses_batches);
    }
}

#[tokio::test(start_paused = true)]
async fn sender_that_wakes_up_late_catches_up() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 3).await;
    let stalls = tokio::spawn(async {
        loop {
            sleep(millis(1)).await;
            advance(millis(20)).await;
        }
    });
    // 41 ms on the link. With 6 ms for each wake-up, they take 168 ms.
    let (time, lost_share) = measure_slot(&[sender], &peers, 850_000).await;
    assert!(time < millis(130) && lost_share == 0.0, "{time:?}, lost {lost_share}");
    stalls.abort();
}

#[tokio::test(start_paused = true)]
async fn window_grows_when_the_path_becomes_longer() {
    let network = Network::new(1);
    let [senders, peers] = [0, 1].map(|index| [start_server(&network, index)]);
    measure_slot(&senders, &peers, 0).await;
    network.set_link(1, Link { delay: millis(200), ..Link::default() });
    for _ in 0..2 {
        measure_slot(&senders, &peers, 12_000_000).await;
    }
    // The initial window needs five round trips.
    let (time, _) = measure_slot(&senders, &peers, 12_000_000).await;
    assert!(time < millis(800), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn node_regains_its_rate_when_a_throttle_ends() {
    let network = Network::new(1);
    let (sender, peers) = start_star(&network, 20).await;
    let senders = [sender];
    network.set_link(0, Link { mbit: 10, ..create_link() });
    for _ in 0..2 {
        measure_slot(&senders, &peers, 77_000).await;
    }
    assert!((5..20).contains(&senders[0].get_send_rate_mbit()));

    network.set_link(0, create_link());

    // 10 s at the throttled rate.
    for max_time_ms in [1_200, 260] {
        let (time, _) = measure_slot(&senders, &peers[..1], 12_000_000).await;
        assert!(time < millis(max_time_ms), "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_non_validators_do_not_reduce_the_rate_of_the_node() {
    let network = Network::new(1);
    let [servers, peers] = [0, 1].map(|index| [start_server(&network, index)]);
    let link = Link { mbit: 10, ..create_link() };
    let start_reader =
        |index| network.start_endpoint(index, create_config(index, Role::Builder), link);
    let readers: Vec<_> = (2..10).map(start_reader).collect();
    let read = Request { reply_len: 1_000_000, ..Request::new(TrafficClass::Reads, 10) };
    let times = join_all(readers.iter().map(|reader| measure_request(reader, &servers[0], read)));
    assert!(times.await.iter().all(|time| *time < millis(1_100)));
    let (time, _) = measure_slot(&servers, &peers, 6_000_000).await;
    // A handshake, a round trip, and 100 ms on the link.
    assert!(time < millis(160), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn upload_survives_the_loss_of_every_other_packet_at_a_distant_receiver() {
    let network = Network::new(1);
    let [sender, receiver] = [0, 1].map(|index| start_host(&network, index, Role::Validator));
    network.set_link(1, Link { mbit: 250, delay: millis(190), ..Link::default() });
    let mut message = vec![0; 12_000_000];
    blake3::Hasher::new().finalize_xof().fill(&mut message);
    let mut stream =
        sender.open(&get_details(&receiver), KIND, TrafficClass::Critical).await.unwrap();
    let send_message = async {
        stream.send(message.clone()).await.unwrap();
        stream.finish();
    };
    let receive_message = async {
        let mut stream = receiver.accept().await.unwrap().stream;
        assert!(stream.receive(MAX_LEN).await.unwrap() == message);
        stream.receive_end().await.unwrap();
    };
    // 400 ms on the link, and a round trip of 200 ms.
    timeout(millis(900), join(send_message, receive_message)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rate_probed_on_a_short_path_does_not_overflow_the_uplink_on_a_long_one() {
    for (near_rtt_ms, far_rtt_ms) in [(0, 85), (0, 130), (15, 130)] {
        let network = Network::new(1);
        let senders = [start_server(&network, 0)];
        let peers = [1, 2].map(|index| start_server(&network, index));
        for (index, delay_ms) in [(0, 0), (1, near_rtt_ms), (2, far_rtt_ms)] {
            network.set_link(index, Link { delay: millis(delay_ms), ..Link::default() });
        }
        measure_slot(&senders, &peers, 0).await;
        // This transfer ends between a step of the rate and its feedback.
        measure_slot(&senders, &peers[..1], 4_000_000).await;
        assert!(senders[0].get_send_rate_mbit() > 600);
        let (time, lost_share) = measure_slot(&senders, &peers[1..], 12_000_000).await;
        assert!(
            time < millis(210 + far_rtt_ms) && lost_share == 0.0,
            "{time:?}, lost {lost_share}"
        );
    }
}
