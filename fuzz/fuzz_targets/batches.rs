//! An endpoint survives any frames of a validator's batch streams and calls, and holds a bounded
//! number of streams. The input is a sequence of datagram payloads, each after a length byte.
#![no_main]

use std::time::Duration;

use coreguard_fuzz::define_target;
use coreguard_network::{
    Endpoint, EndpointConfig, Incoming, PeerDetails, Role, TrafficClass,
    simulation::{Link, Network, get_address},
};
use tokio::time::sleep;

/// The peer's streams, and one of the endpoint's own.
const MAX_STREAM_COUNT: usize = 33;

async fn echo_messages(Incoming { mut stream, .. }: Incoming) -> coreguard_network::Result<()> {
    while let Some(message) = stream.receive_optional(1 << 20).await? {
        stream.send(message).await?;
    }
    stream.finish();
    Ok(())
}

async fn echo_calls(endpoint: Endpoint) {
    while let Some(calls) = endpoint.accept_calls().await {
        for call in calls {
            _ = call.split_messages().map(|[message]| call.reply(message));
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check(mut data: &[u8]) {
    let network = Network::new(0);
    let [client, server] = [0, 1].map(|index| {
        let config = EndpointConfig::new([index as u8; 32], [0; 32], Role::Validator);
        network.start_endpoint(index, config, Link::default())
    });
    let peers = [(&client, 0), (&server, 1)].map(|(endpoint, index)| PeerDetails {
        id: endpoint.local_id(),
        addr: get_address(index).into(),
    });
    client.connect(&peers[1]).await.unwrap();
    sleep(Duration::from_millis(10)).await;
    server.set_validators(peers.to_vec());
    sleep(Duration::from_millis(10)).await;
    // The input alone answers this stream, since the client receives nothing.
    network.set_cuts([(1, 0)]);
    let mut stream = server.open_short(&peers[0], 1, TrafficClass::Shards, 9_000).await.unwrap();
    stream.send(vec![7; 9_000]).await.unwrap();
    let calls = server.create_call_set(1);
    assert!(calls.send(0, &peers[0].id, TrafficClass::Shards, &[vec![7; 10].into()]));
    tokio::spawn(echo_calls(server.clone()));
    let acceptor = server.clone();
    tokio::spawn(async move {
        while let Some(incoming) = acceptor.accept().await {
            tokio::spawn(echo_messages(incoming));
        }
    });
    while let Some((&len, rest)) = data.split_first() {
        let frames;
        (frames, data) = rest.split_at(rest.len().min(len.into()));
        client.send_batch_frames(&server.local_id(), frames.into());
        sleep(Duration::from_millis(5)).await;
        assert!(server.get_stats().stream_count <= MAX_STREAM_COUNT);
    }
}

fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |id: u8| {
        let payloads: [&[u8]; _] = [
            &[1, 0, 0, 0, id, 0, 0, 0, 7, 0, 0, 5, 8, 9],
            &[1, 0, 0, 0, id, 0, 0, 0, 7, 0, 0, 0, 200, 2, 0, 0, 0],
            &[2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0b1011, 0, 0, 0, 9],
            &[3, 0, 0, 0, 0],
            &[4, 0, 0, 0, id + 4, 0, 0, 0, 0, 0, 0, 0, 1],
            &[5, 0, 0, 0, id ^ 1, 0, 0, 0, 0, 0, 0, 0, 1],
            &[6, 0, 0, 0, id, 1, 0, 6, 0, 4, 8, 9],
            &[6, 0, 0, 0, id, 1, 0, 6, 0, 0, 2, 0, 0, 0],
            &[7, 0, 0, 0, id - 1, 8, 9],
            &[8, 0, 0, 0, id - 2, 0, 0, 0, 0, 0, 0, 0, 1],
        ];
        payloads.map(|payload| [&[payload.len() as u8], payload].concat()).concat()
    };
    vec![build_seed(2), build_seed(3)]
}

define_target!(check, build_seeds);
