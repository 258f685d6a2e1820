//! One client cannot use up what all share.

use coreguard_client::Client;
use coreguard_node::RpcSettings;
use coreguard_protocol::{SEGMENT_LEN, SegmentTreeRoot};
use coreguard_rpc::Server;
use futures::future::{join_all, try_join_all};
use jam_std_common::RpcClient;
use jsonrpsee::{types::error::SERVER_IS_BUSY_CODE, ws_client::WsClientBuilder};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::*;

const FULL_READ_INDICES: [u16; 3_072] = [0; 3_072];

async fn publish_segment(test: &TestNetwork) -> SegmentTreeRoot {
    let package = test.sign_package(0, &build_file(SEGMENT_LEN), &get_builder_key());
    let client = Client::connect(test.network.clone()).unwrap();
    client.submit(&package, Default::default()).await.unwrap().guarantee().segments_root()
}

/// Pipelines 16 full reads on a new WebSocket, and returns it with the start of its first message.
async fn start_stalled_reader(server: &Server, root: SegmentTreeRoot) -> (TcpStream, String) {
    let mut stream = TcpStream::connect(server.local_address()).await.unwrap();
    let handshake = "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n\
        Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    stream.write_all(handshake.as_bytes()).await.unwrap();
    let mut header = Vec::new();
    while !header.ends_with(b"\r\n\r\n") {
        header.push(stream.read_u8().await.unwrap());
    }
    let params = json!([root, FULL_READ_INDICES[..]]);
    let call = json!({"jsonrpc": "2.0", "id": 1, "method": "fetchSegments", "params": params});
    let call = call.to_string().into_bytes();
    // A final text frame with a 16-bit length and a mask of zero.
    let frame = [&[0x81, 0xfe], &(call.len() as u16).to_be_bytes()[..], &[0; 4], &call].concat();
    stream.write_all(&frame.repeat(16)).await.unwrap();
    let mut start = [0; 64];
    stream.read_exact(&mut start).await.unwrap();
    (stream, String::from_utf8_lossy(&start).into())
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_reader_holds_one_full_response_until_it_disconnects() {
    let test = TestNetwork::start(build_parameters()).await;
    let (server, root) = (&test.servers[0], publish_segment(&test).await);
    // 256 MiB hold 15 responses of 16.8 MB.
    let mut readers = Vec::new();
    for index in 0..16 {
        let (stream, message) = start_stalled_reader(server, root).await;
        let expected = if index < 15 { "result".into() } else { SERVER_IS_BUSY_CODE.to_string() };
        assert!(message.contains(&expected), "reader {index}: {message}");
        readers.push(stream);
    }
    let client = connect_http(server);
    let package = test.sign_package(1, &build_file(1_000_000), &get_builder_key());
    let (encoded, extrinsics) = (package.encoded.clone().into(), encode_extrinsics(&package));
    client.submit_work_package(1, encoded, extrinsics).await.unwrap();
    readers.clear();
    wait_until(async || client.fetch_segments(root, FULL_READ_INDICES.into()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelined_reads_beyond_the_share_wait_and_succeed() {
    let test = TestNetwork::start(build_parameters()).await;
    let root = publish_segment(&test).await;
    let url = format!("ws://{}", test.servers[0].local_address());
    let client = WsClientBuilder::new().max_response_size(32 << 20).build(url).await.unwrap();
    let reads = (0..4).map(|_| client.fetch_segments(root, FULL_READ_INDICES.into()));
    for segments in try_join_all(reads).await.unwrap() {
        assert_eq!(segments[3_071][..], build_file(SEGMENT_LEN));
    }
}

#[tokio::test]
async fn client_over_its_call_rate_leaves_calls_for_another() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let settings = RpcSettings {
        listen_address: Some(ANY_ADDRESS),
        max_calls_per_second: 2.try_into().unwrap(),
        ..Default::default()
    };
    let server =
        Server::start(test.nodes[0].clone(), test.directory.path().into(), settings).unwrap();
    let clients = [connect_websocket(&server).await, connect_websocket(&server).await];
    let results = join_all((0..16).map(|_| clients[0].sync_state())).await;
    assert!(results.iter().any(Result::is_err));
    clients[1].sync_state().await.unwrap();
}
