//! Random loss on long paths. All times are virtual.

use std::time::Duration;

use bytes::Bytes;
use coreguard_network::{Endpoint, Role, TrafficClass};
use futures::future::{join, join3};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    echo::{KIND, MAX_LEN, get_details},
    fixtures::*,
    simulation::{Link, Network},
};

/// Sends `content` as messages of `message_len` bytes, and checks what arrives. Returns the time
/// until the receiver has the end of the stream.
async fn measure_transfer(
    [sender, receiver]: &[Endpoint; 2],
    content: &Bytes,
    message_len: usize,
) -> Duration {
    let stream = sender.open(&get_details(receiver), KIND, TrafficClass::Critical).await;
    let mut stream = stream.expect("the receiver is reachable");
    let start = Instant::now();
    let send_messages = async {
        for message in content.chunks(message_len) {
            stream.send(content.slice_ref(message)).await.expect("the receiver reads to the end");
        }
        stream.finish();
    };
    let receive_messages = async {
        let mut stream = receiver.accept().await.expect("the receiver is open").stream;
        for message in content.chunks(message_len) {
            assert!(stream.receive(MAX_LEN).await.is_ok_and(|received| received == message));
        }
        assert_eq!(stream.receive_end().await, Ok(()));
    };
    join(send_messages, receive_messages).await;
    start.elapsed()
}

async fn start_distant_pair(network: &Network, loss: f64) -> [Endpoint; 2] {
    let pair = [0, 1].map(|index| start_host(network, index, Role::Validator));
    network.set_link(1, Link { delay: millis(170), ..Link::default() });
    pair[0].connect(&get_details(&pair[1])).await.expect("the receiver is reachable");
    sleep(millis(3_000)).await;
    network.set_link(1, Link { delay: millis(170), loss, ..Link::default() });
    pair
}

fn generate_content(len: usize) -> Bytes {
    let mut content = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    content.into()
}

#[tokio::test(start_paused = true)]
async fn isolated_lost_packets_cost_no_round_trip() {
    let pair = start_distant_pair(&Network::new(1), 0.0003).await;
    let content = generate_content(2_000_000);
    let mut delayed_count = 0;
    for message_len in [2_000_000, 65_536, 999].into_iter().cycle().take(60) {
        // 34 ms on the link and 10 ms to the receiver. A retransmission takes 180 ms more.
        delayed_count +=
            usize::from(measure_transfer(&pair, &content, message_len).await > millis(60));
        sleep(millis(1_000)).await;
    }
    let lost_count = pair[0].get_stats().lost_bytes / 1_452;
    assert!(lost_count >= 15 && delayed_count <= 1, "{lost_count} lost, {delayed_count} delayed");
}

#[tokio::test(start_paused = true)]
async fn lost_tail_of_a_transfer_costs_one_round_trip() {
    for (outage_ms, max_ms) in [(10, 270), (40, 310)] {
        let network = Network::new(1);
        let pair = start_distant_pair(&network, 0.0).await;
        let content = generate_content(2_000_000);
        // The last packet leaves after 28 ms.
        let drop_tail = async {
            sleep(millis(22)).await;
            network.set_cuts([(0, 1)]);
            sleep(millis(outage_ms)).await;
            network.set_cuts([]);
        };
        let (elapsed, ()) = join(measure_transfer(&pair, &content, 2_000_000), drop_tail).await;
        assert!(pair[0].get_stats().lost_bytes > 100_000);
        assert!(elapsed < millis(max_ms), "{elapsed:?} with an outage of {outage_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn lookahead_shows_the_rest_of_a_message_behind_a_gap_and_nothing_of_the_next() {
    let network = Network::new(1);
    let [sender, receiver] = start_distant_pair(&network, 0.0).await;
    let content = generate_content(2_000_000);
    let stream = sender.open(&get_details(&receiver), KIND, TrafficClass::Critical).await;
    let mut stream = stream.unwrap();
    let send_messages = stream.send_all([content.clone(), vec![0; 500_000].into()]);
    let drop_burst = async {
        sleep(millis(2)).await;
        network.set_cuts([(0, 1)]);
        sleep(millis(4)).await;
        network.set_cuts([]);
    };
    let receive_message = async {
        let (_sender, mut stream) = receiver.accept().await.unwrap().stream.split();
        let (start, mut lookahead_len) = (Instant::now(), 0);
        assert_eq!(stream.receive_len(MAX_LEN).await, Ok(content.len()));
        for offset in (0..content.len()).step_by(50_000) {
            let part = stream.read_with_lookahead(50_000, |distance, bytes| {
                assert!(bytes == &content[offset + distance..][..bytes.len()]);
                assert!(start.elapsed() < millis(60), "the gap lasts a round trip of 180 ms");
                lookahead_len += bytes.len();
            });
            assert!(part.await.unwrap() == content[offset..][..50_000]);
        }
        assert!((1_000_000..1_800_000).contains(&lookahead_len), "{lookahead_len}");
    };
    join3(send_messages, drop_burst, receive_message).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn largest_bundle_waits_for_no_acknowledgement_on_a_long_path() {
    let network = Network::new(1);
    let pair = [0, 1].map(|index| start_host(&network, index, Role::Validator));
    network.set_link(1, Link { delay: millis(240), ..Link::default() });
    pair[0].connect(&get_details(&pair[1])).await.expect("the receiver is reachable");
    sleep(millis(4_000)).await;
    // 235 ms on the link and 10 ms to the receiver.
    let elapsed = measure_transfer(&pair, &generate_content(13_800_000), 1 << 20).await;
    assert!(elapsed < millis(255), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn recovered_and_retransmitted_bytes_arrive_once_and_streams_are_released() {
    for (seed, loss) in [(1, 0.003), (2, 0.01), (3, 0.05)] {
        let pair = start_distant_pair(&Network::new(seed), loss).await;
        let content = generate_content(400_000);
        // More streams than the receiver allows at once.
        for index in 0..60 {
            let content = content.slice(index * 4_999..);
            measure_transfer(&pair, &content, [400_000, 3_001, 100][index % 3]).await;
        }
        wait_until(millis(5_000), || pair.iter().all(|host| host.get_stats().stream_count == 0))
            .await;
    }
}

/// quinn would return the duplicates again if the stream became unordered while it holds them.
#[tokio::test(start_paused = true)]
async fn duplicates_of_read_bytes_do_not_hide_the_end_of_a_stream() {
    let network = Network::new(1);
    let [sender, receiver] = start_distant_pair(&network, 0.0).await;
    let content = generate_content(200_000);
    let stream = sender.open(&get_details(&receiver), KIND, TrafficClass::Critical).await;
    let mut outgoing = stream.expect("the receiver is reachable");

    // The first packet is overtaken and retransmitted, so it arrives twice before it is read.
    let messages = [0..500, 500..1_000, 0..20_000, 0..200_000].map(|range| content.slice(range));
    network.set_path_delay(0, 1, millis(1_000));
    outgoing.send_all(messages[..2].to_vec()).await.expect("the stream is open");
    sleep(millis(10)).await;
    network.set_path_delay(0, 1, Duration::ZERO);
    outgoing.send(messages[2].clone()).await.expect("the stream is open");
    sleep(millis(2_000)).await;
    let mut incoming = receiver.accept().await.expect("the receiver is open").stream;
    assert_eq!(incoming.receive(MAX_LEN).await.as_ref(), Ok(&messages[0]));

    // It is long enough for parity frames.
    outgoing.send(messages[3].clone()).await.expect("the stream is open");
    sleep(millis(3_000)).await;
    for message in &messages[1..] {
        assert!(incoming.receive(MAX_LEN).await.is_ok_and(|received| received == message));
    }

    // QUIC's own end of the stream arrives, but not the final parity frames.
    network.set_cuts([(0, 1)]);
    outgoing.finish();
    sleep(millis(100)).await;
    network.set_cuts([]);
    assert_eq!(timeout(millis(5_000), incoming.receive_end()).await, Ok(Ok(())));
}
