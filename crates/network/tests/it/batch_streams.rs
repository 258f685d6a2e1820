//! Short streams between validators, which travel in batches beside QUIC.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::{
    CANCELLED, Endpoint, EndpointConfig, Error, Result, Role, Stream, TrafficClass,
};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    echo::{KIND, MAX_LEN, Request, create_config, get_details, get_payload, spawn_server},
    fixtures::*,
    simulation::{Link, Network},
    tampering::TamperingSocket,
    validators::declare_validators,
};

const SHARD_LEN: usize = 77_000;
const MAX_STREAM_LEN: usize = 512 << 10;

/// Two connected validators. Host 0 is the client.
struct Pair {
    network: Network,
    client: Endpoint,
    server: Endpoint,
    sockets: [Arc<TamperingSocket>; 2],
}

impl Pair {
    async fn start(seed: u64) -> Self {
        Self::start_with(seed, |config| config).await
    }

    async fn start_with(seed: u64, configure: impl Fn(EndpointConfig) -> EndpointConfig) -> Self {
        let network = Network::new(seed);
        let sockets = [0, 1].map(|index| TamperingSocket::new(network.bind(index, create_link())));
        let [client, server] = [0, 1].map(|index| {
            let config = EndpointConfig { mtu: 1_452, ..create_config(index, Role::Validator) };
            let socket = sockets[usize::from(index)].clone();
            Endpoint::new(configure(config), socket).expect("the configuration is valid")
        });
        for endpoint in [&client, &server] {
            endpoint.set_validators([&client, &server].map(get_details).into());
        }
        sleep(millis(2_000)).await;
        Self { network, client, server, sockets }
    }

    async fn open(&self) -> Stream {
        let peer = get_details(&self.server);
        let stream = self.client.open_short(&peer, KIND, TrafficClass::Shards, SHARD_LEN).await;
        stream.expect("the server is reachable")
    }

    async fn accept(&self) -> Stream {
        self.server.accept().await.expect("the server is open").stream
    }

    /// Sends each of `messages` in a write of its own, and checks that the server returns them.
    async fn echo_messages(&self, messages: &[Bytes]) -> Result<()> {
        let mut stream = self.open().await;
        for message in messages {
            stream.send(message.clone()).await?;
            sleep(millis(1)).await;
        }
        stream.finish();
        for message in messages {
            assert!(stream.receive(MAX_LEN).await? == message, "{} bytes differ", message.len());
        }
        stream.receive_end().await
    }

    fn spawn_echo_server(&self) {
        let server = self.server.clone();
        tokio::spawn(async move {
            while let Some(mut incoming) = server.accept().await {
                tokio::spawn(async move {
                    while let Some(message) = incoming.stream.receive_optional(MAX_LEN).await? {
                        incoming.stream.send(message).await?;
                    }
                    incoming.stream.finish();
                    Result::<()>::Ok(())
                });
            }
        });
    }

    async fn wait_until_released(&self) {
        let count_streams = |endpoint: &Endpoint| endpoint.get_stats().stream_count;
        wait_until(millis(20_000), || {
            count_streams(&self.client) + count_streams(&self.server) == 0
        })
        .await;
    }

    /// Sends raw frames to the server, and waits until they have arrived.
    async fn send_frames(&self, frames: Vec<u8>) {
        assert!(self.client.send_batch_frames(&self.server.local_id(), frames));
        sleep(millis(15)).await;
    }

    /// Returns the ID of the client's first batch stream. Each further one is 4 higher.
    fn get_first_stream_id(&self) -> u32 {
        2 + u32::from(self.client.get_stats().dial_count == 0)
    }
}

fn create_messages(rng: &mut ChaCha8Rng) -> Vec<Bytes> {
    let create_message = |_| {
        let max_len = [10, 1_500, 120_000][rng.random_range(0..3)];
        let mut message = vec![0; rng.random_range(0..max_len)];
        rng.fill_bytes(&mut message);
        message.into()
    };
    (0..4).map(create_message).collect()
}

fn encode_data_frame(stream_id: u32, block: (u8, u32), offset: u32, content: &[u8]) -> Vec<u8> {
    let (len, offset) = (block.1.to_be_bytes(), offset.to_be_bytes());
    [&[0], &stream_id.to_be_bytes()[..], &[block.0], &len[1..], &offset[1..], content].concat()
}

fn create_shard_request() -> Request {
    Request::new(TrafficClass::Shards, SHARD_LEN)
}

#[tokio::test(start_paused = true)]
async fn shard_takes_one_round_trip_and_at_most_three_datagrams_of_its_receiver() {
    let pair = Pair::start(1).await;
    spawn_server(&pair.server);
    let initial_count = pair.server.get_stats().sent_datagrams;

    let time = measure_request(&pair.client, &pair.server, create_shard_request()).await;

    assert!(time < millis(25), "{time:?}");
    pair.wait_until_released().await;
    sleep(millis(5_000)).await;
    assert!(pair.server.get_stats().sent_datagrams - initial_count <= 3);
    assert_eq!(pair.client.get_stats().opened_batch_streams, 1);
}

#[tokio::test(start_paused = true)]
async fn messages_of_one_write_are_slices_of_one_buffer() {
    let pair = Pair::start(1).await;
    let mut stream = pair.open().await;
    stream.send_all([get_payload(40_000), get_payload(37_000)]).await.unwrap();

    let mut incoming = pair.accept().await;
    let first = incoming.receive(MAX_LEN).await.unwrap();
    let second = incoming.receive(MAX_LEN).await.unwrap();

    assert_eq!(first.as_ptr_range().end.wrapping_add(4), second.as_ptr());
}

#[tokio::test(start_paused = true)]
async fn builders_long_requests_and_a_ninth_stream_use_quic() {
    let pair = Pair::start(1).await;
    spawn_server(&pair.server);
    let (builder, peer) = (start_host(&pair.network, 2, Role::Builder), get_details(&pair.server));
    for _ in 0..2 {
        create_shard_request().send(&builder, &peer).await.unwrap();
    }
    Request::new(TrafficClass::Shards, MAX_STREAM_LEN).send(&pair.client, &peer).await.unwrap();
    assert_eq!(builder.get_stats().opened_batch_streams, 0);
    assert_eq!(pair.client.get_stats().opened_batch_streams, 0);

    let request = Request { reply_delay: millis(100), ..create_shard_request() };
    try_join_all((0..20).map(|_| request.send(&pair.client, &peer))).await.unwrap();
    assert_eq!(pair.client.get_stats().opened_batch_streams, 8);
}

#[tokio::test(start_paused = true)]
async fn request_right_after_the_handshake_is_not_lost() {
    let network = Network::new(1);
    let (client, server) = (start_server(&network, 0), start_server(&network, 1));
    declare_validators(std::slice::from_ref(&client), std::slice::from_ref(&server));
    let (dialer, acceptor) = loop {
        sleep(millis(1)).await;
        match [&client, &server].map(|endpoint| endpoint.get_stats().connected_validators) {
            [1, 0] => break (&client, &server),
            [0, 1] => break (&server, &client),
            counts => assert_eq!(counts, [0, 0]),
        }
    };

    let time = measure_request(dialer, acceptor, create_shard_request()).await;

    assert!(time < millis(25), "{time:?}");
    assert_eq!(dialer.get_stats().opened_batch_streams, 0);
}

#[tokio::test(start_paused = true)]
async fn stream_of_a_non_validator_is_cancelled_unread() {
    let network = Network::new(1);
    let [client, server] = [0, 1].map(|index| start_server(&network, index));
    client.set_validators([&client, &server].map(get_details).into());
    sleep(millis(8_000)).await;

    let result = create_shard_request().send(&client, &get_details(&server)).await;

    assert_eq!(result, Err(Error::Reset(CANCELLED)));
    assert_eq!(
        (server.get_stats().stream_count, server.get_stats().non_validator_connections),
        (0, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn content_survives_loss_reordering_and_duplicates() {
    for seed in 0..24 {
        let pair = Pair::start(seed).await;
        pair.spawn_echo_server();
        let (loss, jitter) = ([0.0, 0.02, 0.2][seed as usize % 3], millis(seed % 4 * 15));
        for (index, socket) in (0..).zip(&pair.sockets) {
            pair.network.set_link(index, Link { loss, jitter, ..create_link() });
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            socket.set_rewrite(move |datagram| vec![datagram.into(); rng.random_range(1..=2)]);
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let requests = Vec::from_iter((0..6).map(|_| create_messages(&mut rng)));

        try_join_all(requests.iter().map(|messages| pair.echo_messages(messages))).await.unwrap();

        assert_eq!(pair.client.get_stats().opened_batch_streams, 6);
        pair.wait_until_released().await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_one_lost_datagram_costs_a_bounded_time_and_only_itself() {
    // The request has 55 datagrams and one acknowledgement, and the reply follows another.
    for (host_index, lost_index) in (0..56).map(|index| (0, index)).chain((0..2).map(|i| (1, i))) {
        let pair = Pair::start(1).await;
        spawn_server(&pair.server);
        let mut indices = 0..;
        pair.sockets[host_index].set_rewrite(move |datagram| {
            Vec::from_iter((indices.next() != Some(lost_index)).then(|| datagram.into()))
        });
        let request = Request { reply_delay: millis(5), ..create_shard_request() };

        let time = measure_request(&pair.client, &pair.server, request).await;

        let max_time = millis(match (host_index, lost_index) {
            // A missing end needs a query, and a lone datagram's acknowledgement may be deferred.
            (0, 54) => 110,
            (1, 1) => 450,
            _ => 70,
        });
        assert!(time < max_time, "{time:?} without datagram {lost_index} of host {host_index}");
        pair.wait_until_released().await;
        assert!(pair.client.get_stats().lost_bytes + pair.server.get_stats().lost_bytes <= 1_452);
    }
}

#[tokio::test(start_paused = true)]
async fn late_acknowledgement_costs_one_query() {
    let count_datagrams = async |delay_ms| {
        let pair = Pair::start(1).await;
        spawn_server(&pair.server);
        pair.network.set_link(1, Link { delay: millis(delay_ms), ..create_link() });
        let initial_count = pair.client.get_stats().sent_datagrams;
        create_shard_request().send(&pair.client, &get_details(&pair.server)).await.unwrap();
        assert_eq!(pair.client.get_stats().lost_bytes, 0);
        pair.client.get_stats().sent_datagrams - initial_count
    };
    assert_eq!(count_datagrams(80).await, count_datagrams(10).await + 1);
}

#[tokio::test(start_paused = true)]
async fn jitter_causes_no_retransmission() {
    let pair = Pair::start(1).await;
    spawn_server(&pair.server);
    pair.network.set_link(0, Link { jitter: millis(25), ..create_link() });
    for _ in 0..50 {
        create_shard_request().send(&pair.client, &get_details(&pair.server)).await.unwrap();
    }
    assert_eq!(pair.client.get_stats().lost_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn altered_truncated_and_replayed_datagrams_have_no_effect() {
    let pair = Pair::start(1).await;
    let history = Arc::new(Mutex::new(Vec::<Vec<u8>>::new()));
    let (recorded, mut rng) = (history.clone(), ChaCha8Rng::seed_from_u64(1));
    pair.sockets[0].set_rewrite(move |datagram| {
        recorded.lock().push(datagram.into());
        let [mut bad_header, mut bad_payload] = [(); 2].map(|()| datagram.to_vec());
        bad_header[rng.random_range(1..12)] ^= 1 << rng.random_range(0..8);
        bad_payload[rng.random_range(12..datagram.len())] ^= 1;
        let truncated = [12, datagram.len()].map(|len| datagram[..rng.random_range(1..len)].into());
        [[bad_header, bad_payload], truncated]
            .concat()
            .into_iter()
            .chain([datagram.into()])
            .collect()
    });
    let messages = create_messages(&mut ChaCha8Rng::seed_from_u64(2));
    let mut stream = pair.open().await;
    stream.send_all(messages.clone()).await.unwrap();
    stream.finish();
    let mut incoming = pair.accept().await;
    for message in messages {
        assert!(incoming.receive(MAX_LEN).await.unwrap() == message);
    }
    drop((stream, incoming));
    pair.wait_until_released().await;

    pair.sockets[0].set_rewrite(move |_| std::mem::take(&mut history.lock()));
    pair.send_frames(Vec::new()).await;

    assert!(timeout(millis(1_000), pair.server.accept()).await.is_err());
    assert_eq!(pair.server.get_stats().connected_validators, 1);
}

#[tokio::test(start_paused = true)]
async fn refusal_and_cancellation_arrive_despite_loss() {
    for seed in 0..8 {
        let pair = Pair::start(seed).await;
        pair.network.set_link(0, Link { loss: 0.15, ..create_link() });
        let (mut refused, mut cancelled) = (pair.open().await, pair.open().await);
        refused.send(get_payload(SHARD_LEN)).await.unwrap();
        pair.accept().await.reset(7);
        assert_eq!(refused.receive(MAX_LEN).await, Err(Error::Reset(7)));
        assert_eq!(refused.send(get_payload(1)).await, Err(Error::Stopped(7)));

        cancelled.send(get_payload(10)).await.unwrap();
        let mut incoming = pair.accept().await;
        assert_eq!(incoming.receive(MAX_LEN).await.unwrap().len(), 10);
        drop((refused, cancelled));
        assert_eq!(incoming.receive(MAX_LEN).await, Err(Error::Reset(CANCELLED)));
        drop(incoming);
        pair.wait_until_released().await;
    }
}

#[tokio::test(start_paused = true)]
async fn writer_fails_beyond_the_length_or_the_number_of_writes() {
    let pair = Pair::start(1).await;
    let result = pair.open().await.send(get_payload(MAX_STREAM_LEN)).await;
    assert!(matches!(result, Err(Error::StreamTooLong { write_count: 1, .. })));

    pair.spawn_echo_server();
    pair.echo_messages(&vec![get_payload(16_000); 31]).await.unwrap();
    let result = pair.echo_messages(&vec![get_payload(1); 33]).await;
    assert!(matches!(result, Err(Error::StreamTooLong { write_count: 33, .. })));
}

#[tokio::test(start_paused = true)]
async fn black_hole_is_survived_and_then_found_by_quic() {
    let pair = Pair::start_with(1, |config| EndpointConfig { mtu: 8_900, ..config }).await;
    spawn_server(&pair.server);
    pair.network.set_mtu(1_452);
    let mut times = Vec::new();
    for _ in 0..5 {
        times.push(measure_request(&pair.client, &pair.server, create_shard_request()).await);
        sleep(millis(6_000)).await;
    }
    assert!(times[0] < millis(500) && times[1] < millis(2_000), "{times:?}");
    assert!(times[2..].iter().all(|time| *time < millis(100)), "{times:?}");
    assert_eq!(pair.client.get_stats().opened_batch_streams, 4);
}

#[tokio::test(start_paused = true)]
async fn restart_of_either_end_fails_the_stream_and_the_next_one_works() {
    let pair = Pair::start(1).await;
    // Without validators, a restarted endpoint does not dial.
    let server = start_server(&pair.network, 1);
    let start = Instant::now();
    let result = create_shard_request().send(&pair.client, &get_details(&server)).await;
    assert!(matches!(result, Err(Error::ConnectionLost(_))), "{result:?}");
    assert!(start.elapsed() < millis(200), "{:?}", start.elapsed());
    server.set_validators(vec![get_details(&pair.client)]);
    sleep(millis(2_000)).await;
    create_shard_request().send(&pair.client, &get_details(&server)).await.unwrap();
    assert_eq!(pair.client.get_stats().opened_batch_streams, 2);

    let pair = Pair::start(1).await;
    let mut stream = pair.open().await;
    stream.send(get_payload(SHARD_LEN)).await.unwrap();
    let mut incoming = pair.accept().await;
    let client = start_host(&pair.network, 0, Role::Validator);
    assert_eq!(incoming.receive(MAX_LEN).await.unwrap().len(), SHARD_LEN);
    assert!(matches!(incoming.receive(MAX_LEN).await, Err(Error::ConnectionLost(_))));
    spawn_server(&pair.server);
    client.set_validators([&client, &pair.server].map(get_details).into());
    for _ in 0..2 {
        create_shard_request().send(&client, &get_details(&pair.server)).await.unwrap();
    }
    assert!(client.get_stats().opened_batch_streams > 0);
}

#[tokio::test(start_paused = true)]
async fn silent_peer_becomes_unreachable_and_the_stream_resumes_when_it_returns() {
    let pair = Pair::start(1).await;
    spawn_server(&pair.server);
    pair.network.set_link(1, create_dead_link());
    let heal = async {
        let detection = pair.client.wait_until_unreachable(&get_details(&pair.server).id).await;
        sleep(millis(2_000)).await;
        pair.network.set_link(1, create_link());
        detection
    };
    let (time, ()) =
        tokio::join!(measure_request(&pair.client, &pair.server, create_shard_request()), heal);
    assert!((millis(3_200)..millis(4_500)).contains(&time), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn stream_follows_a_rebound_address_of_either_end() {
    for index in [0, 1] {
        let pair = Pair::start(1).await;
        spawn_server(&pair.server);
        pair.network.rebind_flows(index);
        let time = measure_request(&pair.client, &pair.server, create_shard_request()).await;
        assert!(time < millis(1_000), "{time:?} after host {index} was rebound");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_opens_streams_without_end_holds_32() {
    let pair = Pair::start(1).await;
    // The client neither acknowledges the refusals nor queries anything.
    pair.network.set_cuts([(1, 0)]);
    let (first_id, mut accepted_count) = (pair.get_first_stream_id(), 0);
    for index in (0..40).chain([1 << 29]) {
        pair.send_frames(encode_data_frame(first_id + 4 * index, (0, 1), 0, &[KIND])).await;
    }
    assert_eq!(pair.server.get_stats().stream_count, 32);

    for index in 32..60 {
        while timeout(Duration::ZERO, pair.server.accept()).await.is_ok() {
            accepted_count += 1;
        }
        pair.send_frames(encode_data_frame(first_id + 4 * index, (0, 1), 0, &[KIND])).await;
    }
    assert_eq!((accepted_count, pair.server.get_stats().stream_count), (32, 0));
}

#[tokio::test(start_paused = true)]
async fn peer_that_exceeds_a_limit_loses_its_connection() {
    let max_len = MAX_STREAM_LEN as u32;
    let id = Pair::start(1).await.get_first_stream_id();
    let announce_block = |id, index, len| encode_data_frame(id, (index, len), 1, &[0]);
    let scatter_byte = |index: u32| encode_data_frame(id, (0, max_len), 2 * index + 1, &[0]);
    for (case, datagrams) in [
        ("stream length", vec![announce_block(id, 0, max_len), announce_block(id, 1, 2)]),
        ("block index", vec![announce_block(id, 31, 2), announce_block(id, 32, 2)]),
        ("changed block", vec![announce_block(id, 0, 5), announce_block(id, 0, 6)]),
        ("content beyond the block", vec![announce_block(id, 0, 1)]),
        ("gaps", (0..513).map(scatter_byte).collect()),
        ("buffers", (0..4).map(|index| announce_block(id + 4 * index, 0, max_len)).collect()),
        ("frame type", vec![vec![6; 20]]),
    ] {
        let limit_buffers =
            |config| EndpointConfig { max_validator_buffered_bytes: 3 * MAX_STREAM_LEN, ..config };
        let pair = Pair::start_with(1, limit_buffers).await;
        for frames in datagrams {
            assert_eq!(pair.server.get_stats().connected_validators, 1, "{case}");
            pair.send_frames(frames).await;
        }
        let stats = pair.server.get_stats();
        assert_eq!((stats.connected_validators, stats.stream_count), (0, 0), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn read_and_refused_blocks_no_longer_count_against_the_buffer_limit() {
    let limit_buffers = |config| EndpointConfig { max_validator_buffered_bytes: 200_000, ..config };
    let pair = Pair::start_with(1, limit_buffers).await;
    for index in 0..10 {
        let mut stream = pair.open().await;
        stream.send(get_payload(SHARD_LEN)).await.unwrap();
        let mut incoming = pair.accept().await;
        if index % 2 == 0 {
            assert_eq!(incoming.receive(MAX_LEN).await.unwrap().len(), SHARD_LEN);
        }
        incoming.reset(7);
        assert_eq!(stream.receive(MAX_LEN).await, Err(Error::Reset(7)));
    }
}
