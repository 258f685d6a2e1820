//! The transport splits any bytes into the same messages as a reference parser.
#![no_main]

use bytes::Bytes;
use coreguard_fuzz::{define_target, encode_frames, split_frames};
use coreguard_network::{
    EndpointConfig, PeerDetails, Role, TrafficClass,
    simulation::{Link, Network, get_address},
};

const MAX_MESSAGE_LEN: usize = 3_000;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check(data: &[u8]) {
    // A slow link delivers a frame in several parts.
    let (network, link) = (Network::new(0), Link { mbit: 5, ..Link::default() });
    let [client, server] = [(0, Role::Builder), (1, Role::Validator)].map(|(index, role)| {
        network.start_endpoint(index, EndpointConfig::new([index as u8; 32], [0; 32], role), link)
    });
    let peer = PeerDetails { id: server.local_id(), addr: get_address(1).into() };
    let (mut sender, _replies) = client.open(&peer, 1, TrafficClass::Reads).await.unwrap().split();
    sender.write_unframed(Bytes::copy_from_slice(data)).await.unwrap();
    sender.finish();
    let mut stream = server.accept().await.unwrap().stream;
    let (messages, is_complete) = split_frames(data, MAX_MESSAGE_LEN);
    for expected in messages {
        assert_eq!(stream.receive(MAX_MESSAGE_LEN).await.unwrap(), expected);
    }
    assert_eq!(stream.receive_optional(MAX_MESSAGE_LEN).await.ok(), is_complete.then_some(None));
}

fn build_seeds() -> Vec<Vec<u8>> {
    vec![encode_frames(&[b"one", b"", &[7; MAX_MESSAGE_LEN], &[8; 1_100]])]
}

define_target!(check, build_seeds);
