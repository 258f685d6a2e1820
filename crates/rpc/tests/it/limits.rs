//! One client cannot use up what all share.

use std::{iter::repeat_n, time::Duration};

use coreguard_client::{Client, SignedPackage};
use coreguard_node::RpcSettings;
use coreguard_protocol::{Parameters, SEGMENT_LEN, SegmentTreeRoot};
use coreguard_rpc::Server;
use futures::future::{join_all, try_join_all};
use jam_std_common::RpcClient;
use jam_types::AnyBytes;
use jsonrpsee::{
    types::error::{OVERSIZED_RESPONSE_CODE, SERVER_IS_BUSY_CODE},
    ws_client::WsClientBuilder,
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::fixture::*;

const FULL_READ_INDICES: [u16; 3_072] = [0; 3_072];

async fn publish_segment(test: &TestNetwork) -> SegmentTreeRoot {
    let package = test.sign_package(0, &build_file(SEGMENT_LEN), &get_builder_key());
    let client = Client::connect(test.network.clone()).unwrap();
    client.submit(&package, Default::default()).await.unwrap().guarantee().segments_root()
}

async fn open_websocket(server: &Server) -> TcpStream {
    let mut stream = TcpStream::connect(server.local_address()).await.unwrap();
    let handshake = "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n\
        Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    stream.write_all(handshake.as_bytes()).await.unwrap();
    let mut header = Vec::new();
    while !header.ends_with(b"\r\n\r\n") {
        header.push(stream.read_u8().await.unwrap());
    }
    stream
}

/// Returns a final text frame with a 16-bit length and a mask of zero.
fn encode_frame(text: &str) -> Vec<u8> {
    [&[0x81, 0xfe], &(text.len() as u16).to_be_bytes()[..], &[0; 4], text.as_bytes()].concat()
}

async fn read_until(stream: &mut TcpStream, expected: &str) {
    let mut received = Vec::new();
    while !received.ends_with(expected.as_bytes()) {
        received.push(timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap().unwrap());
    }
}

fn build_call(method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
}

/// Pipelines 16 full reads on a new WebSocket, and returns it with the start of its first message.
async fn start_stalled_reader(server: &Server, root: SegmentTreeRoot) -> (TcpStream, String) {
    let mut stream = open_websocket(server).await;
    let call = build_call("fetchSegments", json!([root, FULL_READ_INDICES[..]]));
    let frame = encode_frame(&call.to_string());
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

#[tokio::test(flavor = "multi_thread")]
async fn subscription_does_not_keep_the_read_budget_of_its_batch() {
    let test = TestNetwork::start(build_parameters()).await;
    let (root, mut stream) = (publish_segment(&test).await, open_websocket(&test.servers[0]).await);
    let batch = json!([
        build_call("coreguard_subscribePackages", json!([{"cores": [1]}])),
        build_call("fetchSegments", json!([root, [0]])),
    ]);
    stream.write_all(&encode_frame(&batch.to_string())).await.unwrap();
    read_until(&mut stream, "]}]").await;
    let call = build_call("fetchSegments", json!([root, FULL_READ_INDICES[..]]));
    stream.write_all(&encode_frame(&call.to_string())).await.unwrap();
    timeout(TEST_TIMEOUT, read_until(&mut stream, r#""result":["#)).await.unwrap();
}

/// `jsonrpsee` measures inactivity by the real clock, and checks it every 30 s.
#[tokio::test]
async fn websocket_stays_open_during_a_slow_upload() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let mut stream = open_websocket(&test.servers[0]).await;
    let frame = encode_frame(&format!("{:200}", build_call("syncState", json!([])).to_string()));
    for byte in &frame {
        sleep(Duration::from_secs(62) / frame.len() as u32).await;
        stream.write_u8(*byte).await.unwrap();
    }
    read_until(&mut stream, "result").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subscription_from_an_expired_slot_ends_with_an_error() {
    let parameters = Parameters {
        slot_ms: 500,
        epoch_slots: 4,
        rotation_slots: 2,
        retention_slots: 4,
        ..build_parameters()
    };
    let test = TestNetwork::start(parameters).await;
    // The ledger ends retention, and its running time omits any delay of a block beyond eight intervals.
    let is_expired_on = |node: &coreguard_node::Node| {
        node.get_status().ledger.head.is_some_and(|head| head.retained_start > 1)
    };
    wait_until(async || test.nodes.iter().all(|node| is_expired_on(node))).await;
    let mut stream = open_websocket(&test.servers[0]).await;
    let call = build_call("coreguard_subscribePackages", json!([{"cores": [0], "from_slot": 1}]));
    stream.write_all(&encode_frame(&format!("{:126}", call.to_string()))).await.unwrap();
    read_until(&mut stream, r#""error":"the cursor is at anchor slot 1, but retention"#).await;
}

/// Returns the frame of a submission that stays pending, with `padding_len` spaces after the call.
fn encode_pending_call(test: &TestNetwork, padding_len: usize) -> Vec<u8> {
    let package = test.sign_package(0, &build_file(1), &get_builder_key());
    let params = json!([0, AnyBytes(package.encoded.clone()), encode_extrinsics(&package)]);
    let text = build_call("coreguard_submitAndWait", params).to_string() + &" ".repeat(padding_len);
    [&[0x81, 0xff], &(text.len() as u64).to_be_bytes()[..], &[0; 4], text.as_bytes()].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn call_beyond_the_running_ones_of_a_websocket_is_refused() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let mut stream = open_websocket(&test.servers[0]).await;
    stream.write_all(&encode_pending_call(&test, 1 << 16).repeat(33)).await.unwrap();
    read_until(&mut stream, "the limit of 32 running calls").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whitespace_of_running_calls_counts_as_request_bytes() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let mut stream = open_websocket(&test.servers[0]).await;
    stream.write_all(&encode_pending_call(&test, 19 << 20).repeat(5)).await.unwrap();
    read_until(&mut stream, "bytes of unanswered requests").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn call_without_an_id_is_refused_also_in_a_batch() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let mut stream = open_websocket(&test.servers[0]).await;
    let notification = json!({"jsonrpc": "2.0", "method": "syncState"});
    for message in [notification.clone(), json!([notification])] {
        stream.write_all(&encode_frame(&format!("{:200}", message.to_string()))).await.unwrap();
        read_until(&mut stream, "the call has no valid id").await;
    }
}

/// Sends `calls` as one batch over HTTP, and returns the error code of each in the order of their IDs.
async fn send_batch(server: &Server, mut calls: Vec<Value>) -> Vec<Value> {
    calls.iter_mut().enumerate().for_each(|(id, call)| call["id"] = id.into());
    let body = Value::from(calls).to_string();
    let request = format!(
        "POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let responses: Vec<Value> =
        serde_json::from_str(&send_request(server, &request).await.1).expect("it is an array");
    assert!(responses.iter().enumerate().all(|(id, response)| response["id"] == id));
    responses.iter().map(|response| response["error"]["code"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_batch_loses_only_the_result_that_does_not_fit() {
    let test = TestNetwork::start(build_parameters()).await;
    let read =
        build_call("fetchSegments", json!([publish_segment(&test).await, FULL_READ_INDICES[..]]));
    let small = build_call("syncState", json!([]));
    let codes = send_batch(&test.servers[0], vec![small.clone(), read.clone(), read, small]).await;
    assert_eq!(Value::from(codes), json!([null, null, OVERSIZED_RESPONSE_CODE, null]));
}

#[tokio::test]
async fn batch_over_the_call_rate_runs_its_first_call_and_answers_every_id() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let settings = RpcSettings {
        listen_address: Some(ANY_ADDRESS),
        max_calls_per_second: 2.try_into().unwrap(),
        ..Default::default()
    };
    let server =
        Server::start(test.nodes[0].clone(), test.directory.path().into(), settings).unwrap();
    let codes = send_batch(&server, vec![build_call("syncState", json!([])); 16]).await;
    assert_eq!((codes.len(), &codes[0]), (16, &Value::Null));
    assert!(codes.contains(&SERVER_IS_BUSY_CODE.into()));
}

/// Only one validator runs, so no submission ends. The server has 256 permits.
#[tokio::test(flavor = "multi_thread")]
async fn retries_of_one_package_leave_submissions_for_another() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let settings = RpcSettings {
        listen_address: Some(ANY_ADDRESS),
        max_calls_per_second: 100_000.try_into().unwrap(),
        ..Default::default()
    };
    let server =
        Server::start(test.nodes[0].clone(), test.directory.path().into(), settings).unwrap();
    let [retried, other] =
        [1, 2].map(|len| test.sign_package(0, &build_file(len), &get_builder_key()));
    let encode_call = |package: &SignedPackage| {
        let params = json!([0, AnyBytes(package.encoded.clone()), encode_extrinsics(package)]);
        encode_frame(&build_call("coreguard_submitAndWait", params).to_string())
    };
    let mut streams = Vec::new();
    for frames in repeat_n(encode_call(&retried).repeat(30), 10).chain([encode_call(&other)]) {
        let mut stream = open_websocket(&server).await;
        let last = format!("{:200}", build_call("syncState", json!([])).to_string());
        stream.write_all(&[frames, encode_frame(&last)].concat()).await.unwrap();
        let mut start = [0; 64];
        stream.read_exact(&mut start).await.unwrap();
        let message = String::from_utf8_lossy(&start);
        assert!(message.contains("result"), "{message}");
        streams.push(stream);
    }
}
