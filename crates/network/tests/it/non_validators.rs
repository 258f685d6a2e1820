//! Limits on peers that are not validators.

use coreguard_network::{Endpoint, EndpointConfig, Error, NonValidatorLimits, Role, TrafficClass};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::{
    echo::{KIND, Request, create_config, get_details, get_payload, spawn_server},
    fixtures::*,
    simulation::{Link, Network},
};

fn start_limited_host(network: &Network) -> Endpoint {
    let non_validator_limits =
        NonValidatorLimits { max_connections: 3, max_streams: 5, max_buffered_bytes: 1_000_000 };
    let config = EndpointConfig { non_validator_limits, ..create_config(0, Role::Validator) };
    network.start_endpoint(0, config, create_link())
}

#[tokio::test(start_paused = true)]
async fn least_recently_used_non_validator_is_evicted_and_validators_are_not() {
    let network = Network::new(1);
    let server = start_limited_host(&network);
    spawn_server(&server);
    let peers: Vec<_> = (1..=6).map(|index| start_host(&network, index, Role::Validator)).collect();
    // The first peer connects as a non-validator and becomes a validator afterwards.
    send_small_request(&peers[0], &server).await.unwrap();
    server.set_validators(vec![get_details(&peers[0])]);
    for peer in &peers[1..] {
        send_small_request(peer, &server).await.unwrap();
        sleep(millis(100)).await;
    }
    let is_connected = |peer: &Endpoint| peer.get_peer_state(&server.local_id()).is_connected;
    assert!(peers.iter().map(is_connected).eq([true, false, false, true, true, true]));
    send_small_request(&peers[1], &server).await.unwrap();
    assert_eq!(server.get_stats().non_validator_connections, 3);

    sleep(millis(400_000)).await;
    assert_eq!(server.get_stats().non_validator_connections, 0);
}

#[tokio::test(start_paused = true)]
async fn only_the_latest_reservations_outlast_newer_connections() {
    let network = Network::new(1);
    let server = start_limited_host(&network);
    spawn_server(&server);
    let peers: Vec<_> = (1..=6).map(|index| start_host(&network, index, Role::Builder)).collect();
    for (index, peer) in peers.iter().enumerate() {
        send_small_request(peer, &server).await.unwrap();
        if index < 2 {
            server.reserve_connection(peer.local_id());
        }
        sleep(millis(100)).await;
    }
    let is_connected = |peer: &Endpoint| peer.get_peer_state(&server.local_id()).is_connected;
    assert!(peers.iter().map(is_connected).eq([false, true, false, false, true, true]));
}

#[tokio::test(start_paused = true)]
async fn builders_may_share_a_key() {
    let network = Network::new(1);
    let server = start_server(&network, 0);
    let start_builder =
        |i| network.start_endpoint(i, create_config(9, Role::Builder), create_link());
    let builders = [1, 2].map(start_builder);
    for builder in builders.iter().chain(&builders) {
        send_small_request(builder, &server).await.unwrap();
        assert_eq!(builder.get_stats().dial_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn non_validator_streams_are_limited() {
    let network = Network::new(1);
    let (server, client) = (start_limited_host(&network), start_host(&network, 1, Role::Builder));
    let (details, mut streams) = (get_details(&server), Vec::new());
    while let Ok(opened) =
        timeout(millis(500), client.open(&details, KIND, TrafficClass::Reads)).await
    {
        let mut stream = opened.unwrap();
        stream.send("hello").await.unwrap();
        streams.push(stream);
    }
    assert_eq!(streams.len(), 5);
    assert!(client.get_stats().sent_datagrams < 20, "waiting for credit must be quiet");
}

#[tokio::test(start_paused = true)]
async fn overlapping_replies_do_not_raise_the_stream_limit() {
    let network = Network::new(1);
    let (server, client) = (start_limited_host(&network), start_host(&network, 1, Role::Builder));
    spawn_server(&server);
    for _ in 0..20 {
        try_join_all((0..2).map(|_| send_small_request(&client, &server))).await.unwrap();
        sleep(millis(1_000)).await;
    }
    let (details, mut streams) = (get_details(&server), Vec::new());
    while let Ok(opened) =
        timeout(millis(500), client.open(&details, KIND, TrafficClass::Reads)).await
    {
        streams.push(opened.unwrap());
    }
    assert_eq!(streams.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn unread_bytes_are_limited_and_read_bytes_are_not() {
    let network = Network::new(1);
    let (server, client) = (start_limited_host(&network), start_host(&network, 1, Role::Builder));
    let details = get_details(&server);
    let mut stream = client.open(&details, KIND, TrafficClass::Reads).await.unwrap();
    let result = stream.send(get_payload(12_000_000)).await;
    assert!(matches!(result, Err(Error::ConnectionLost(_))), "{result:?}");

    spawn_server(&server);
    Request::new(TrafficClass::Reads, 12_000_000).send(&client, &details).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn undelivered_replies_are_limited_and_delivered_ones_are_not() {
    let network = Network::new(1);
    let (server, client) = (start_limited_host(&network), start_host(&network, 1, Role::Builder));
    spawn_server(&server);
    let read = Request { reply_len: 400_000, ..Request::new(TrafficClass::Reads, 10) };
    let details = get_details(&server);
    for _ in 0..10 {
        read.send(&client, &details).await.unwrap();
        sleep(millis(500)).await;
    }
    let result = try_join_all((0..3).map(|_| read.send(&client, &details))).await;
    assert!(matches!(result, Err(Error::ConnectionLost(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn cancelled_streams_count_against_the_limit_until_their_caller_drops_them() {
    let network = Network::new(1);
    let (server, client) = (start_limited_host(&network), start_host(&network, 1, Role::Builder));
    let (details, sender) = (get_details(&server), client.clone());
    tokio::spawn(async move {
        for _ in 0..20 {
            let mut stream = sender.open(&details, KIND, TrafficClass::Reads).await.unwrap();
            stream.finish();
            sleep(millis(50)).await;
        }
    });
    for _ in 0..4 {
        let mut streams = Vec::new();
        while let Ok(Some(mut incoming)) = timeout(millis(2_000), server.accept()).await {
            incoming.stream.receive_end().await.unwrap();
            streams.push(incoming.stream);
        }
        assert_eq!(streams.len(), 5);
        for mut stream in streams {
            assert_eq!(stream.send("reply").await, Err(Error::Stopped(0)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_replies_that_fill_the_uplink_do_not_starve_a_higher_class() {
    let network = Network::new(1);
    let config = EndpointConfig { link_mbit: 5, ..create_config(0, Role::Validator) };
    let link = Link { mbit: 5, queue: millis(100), ..create_link() };
    let (server, peer) = (network.start_endpoint(0, config, link), start_server(&network, 1));
    spawn_server(&server);
    send_small_request(&server, &peer).await.unwrap();
    let read = Request { reply_len: 2_700, ..Request::new(TrafficClass::Reads, 10) };
    for index in 2..10 {
        for reader in vec![start_host(&network, index, Role::Builder); 16] {
            let details = get_details(&server);
            tokio::spawn(async move { while read.send(&reader, &details).await.is_ok() {} });
        }
    }
    sleep(millis(10_000)).await;
    assert!(server.get_stats().sent_bytes > 4_000_000, "the readers do not fill the uplink");
    let elapsed =
        measure_request(&server, &peer, Request::new(TrafficClass::Critical, 100_000)).await;
    assert!(elapsed < millis(1_000), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn open_streams_count_against_the_buffer_limit() {
    let network = Network::new(1);
    let non_validator_limits =
        NonValidatorLimits { max_buffered_bytes: 300_000, ..Default::default() };
    let config = EndpointConfig { non_validator_limits, ..create_config(0, Role::Validator) };
    let server = network.start_endpoint(0, config, create_link());
    let (client, mut streams) = (start_host(&network, 1, Role::Builder), Vec::new());
    // Each stream is charged 16 KiB.
    for (stream_count, connection_count) in [(15, 1), (19, 0)] {
        while streams.len() < stream_count {
            let stream = client.open(&get_details(&server), KIND, TrafficClass::Reads).await;
            let mut stream = stream.unwrap();
            stream.send("hello").await.unwrap();
            streams.push(stream);
        }
        sleep(millis(500)).await;
        assert_eq!(server.get_stats().non_validator_connections, connection_count);
    }
}
