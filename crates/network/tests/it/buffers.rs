//! Limits on the stream data that validators make an endpoint hold.

use coreguard_network::{CANCELLED, Endpoint, EndpointConfig, Error, Role, Stream, TrafficClass};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::{
    echo::{KIND, MAX_LEN, Request, create_config, get_details, get_payload},
    fixtures::*,
    simulation::{Link, Network},
};

async fn upload_message(from: &Endpoint, to: &Endpoint, len: usize) -> Stream {
    let stream = from.open(&get_details(to), KIND, TrafficClass::Critical).await;
    let mut stream = stream.expect("the server is reachable");
    stream.send(get_payload(len)).await.expect("the message fits the stream's window");
    stream
}

#[tokio::test(start_paused = true)]
async fn stalled_validators_are_evicted_before_a_larger_upload_in_progress() {
    let network = Network::new(1);
    let config = EndpointConfig {
        max_validator_buffered_bytes: 10_000_000,
        ..create_config(0, Role::Validator)
    };
    let server = network.start_endpoint(0, config, create_link());
    let peers: Vec<_> = (1..=9).map(|index| start_host(&network, index, Role::Validator)).collect();
    server.set_validators(peers.iter().map(get_details).collect());
    sleep(millis(2_000)).await;
    let mut streams = Vec::new();
    for peer in &peers[1..] {
        let sender = upload_message(peer, &server, 1_000_000).await;
        streams.push((sender, server.accept().await.unwrap().stream));
    }
    sleep(millis(5_000)).await;
    let _sender = upload_message(&peers[0], &server, 4_000_000).await;
    sleep(millis(200)).await;

    let mut upload = server.accept().await.unwrap().stream;
    assert_eq!(upload.receive(MAX_LEN).await.unwrap().len(), 4_000_000);
    let mut evicted_count = 0;
    for (_, stream) in &mut streams {
        evicted_count += usize::from(stream.receive(MAX_LEN).await.is_err());
    }
    assert_eq!(evicted_count, 3);
}

#[tokio::test(start_paused = true)]
async fn dropped_reply_that_the_peer_does_not_read_is_reset() {
    let network = Network::new(1);
    let [server, client] = [0, 1].map(|index| start_host(&network, index, Role::Validator));
    let mut request = upload_message(&client, &server, 10).await;
    let mut reply = server.accept().await.unwrap().stream;
    // With its length prefix, the message exceeds the stream's window.
    reply.send(get_payload(MAX_LEN)).await.unwrap();
    reply.finish();
    drop(reply);

    sleep(millis(25_000)).await;
    assert_eq!(server.get_stats().stream_count, 1);
    sleep(millis(10_000)).await;
    assert_eq!(server.get_stats().stream_count, 0);
    assert!(matches!(request.receive(MAX_LEN).await, Err(Error::Reset(CANCELLED))));
}

#[tokio::test(start_paused = true)]
async fn stream_without_a_kind_byte_is_reset() {
    let network = Network::new(1);
    let [server, client] = [0, 1].map(|index| start_host(&network, index, Role::Validator));
    let _unused = client.open(&get_details(&server), KIND, TrafficClass::Reads).await.unwrap();
    // Using a stream also opens those with lower IDs.
    let _used = upload_message(&client, &server, 10).await;

    sleep(millis(25_000)).await;
    assert_eq!(server.get_stats().stream_count, 2);
    sleep(millis(10_000)).await;
    assert_eq!(server.get_stats().stream_count, 1);
}

#[tokio::test(start_paused = true)]
async fn dropped_replies_that_arrive_slowly_are_delivered() {
    let network = Network::new(1);
    let (client, servers) = start_star(&network, 12).await;
    network.set_link(0, Link { mbit: 1, queue: millis(300), ..create_link() });
    // Together, the replies take 48 s.
    let read = Request { reply_len: 500_000, fan_in: 256, ..Request::new(TrafficClass::Reads, 10) };
    let reads = servers.iter().map(async |server| read.send(&client, &get_details(server)).await);
    try_join_all(reads).await.unwrap();
}
