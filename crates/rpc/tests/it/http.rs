//! Routes, origin checks, limits and the choice of port.

use std::net::TcpListener;

use coreguard_client::Client;
use coreguard_node::RpcSettings;
use coreguard_rpc::{Server, StartError};
use jam_std_common::RpcClient;
use jsonrpsee::{
    types::error::SERVER_IS_BUSY_CODE,
    ws_client::{HeaderMap, WsClientBuilder},
};

use crate::fixture::*;

fn start_server(test: &TestNetwork, settings: RpcSettings) -> Result<Option<Server>, StartError> {
    Server::start_configured(test.nodes[0].clone(), test.directory.path().into(), settings)
}

fn build_post(headers: &str, body: &str, content_len: usize) -> String {
    format!(
        "POST / HTTP/1.1\r\n{headers}\r\nContent-Type: application/json\r\n\
         Content-Length: {content_len}\r\nConnection: close\r\n\r\n{body}"
    )
}

#[tokio::test]
async fn validator_without_peers_is_healthy_but_not_ready() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let server = &test.servers[0];
    assert_eq!(send_get(server, "/health").await, (200, "ok\n".into()));
    let (status, body) = send_get(server, "/ready").await;
    assert_eq!((status, &body[..7]), (503, "syncing"));
    assert!(send_get(server, "/metrics").await.1.contains("\ncoreguard_ready 0\n"));
    assert_eq!(send_get(server, "/missing").await.0, 404);
}

#[tokio::test]
async fn other_origins_are_refused() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let (server, body) = (&test.servers[0], r#"{"jsonrpc":"2.0","id":1,"method":"syncState"}"#);
    for (headers, expected) in [
        ("Host: localhost:1\r\nOrigin: http://localhost:1", 200),
        ("Host: localhost:1\r\nOrigin: http://other.test", 403),
        ("Host: other.test", 403),
    ] {
        let (status, _) = send_request(server, &build_post(headers, body, body.len())).await;
        assert_eq!(status, expected, "{headers}");
    }
    let address = server.local_address();
    for (origin, expected) in
        [(format!("http://{address}"), true), ("http://other.test".into(), false)]
    {
        let headers = HeaderMap::from_iter([(hyper::header::ORIGIN, origin.parse().unwrap())]);
        let result =
            WsClientBuilder::new().set_headers(headers).build(format!("ws://{address}")).await;
        assert_eq!(result.is_ok(), expected, "{origin}");
    }
}

#[tokio::test]
async fn oversize_request_is_refused_before_its_body() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let request = build_post("Host: localhost", "", (20 << 20) + 1);
    assert_eq!(send_request(&test.servers[0], &request).await.0, 413);
}

#[tokio::test]
async fn refusal_reaches_a_client_that_writes_its_whole_body_first() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let body = " ".repeat(60 << 20);
    for (headers, expected) in [("Host: localhost", 413), ("Host: other.test", 403)] {
        let request = build_post(headers, &body, body.len());
        assert_eq!(send_request(&test.servers[0], &request).await.0, expected);
    }
}

#[tokio::test]
async fn calls_and_sessions_are_limited_but_health_checks_are_not() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let max_calls_per_second = 1.try_into().unwrap();
    let settings = RpcSettings {
        listen_address: Some(ANY_ADDRESS),
        max_calls_per_second,
        ..Default::default()
    };
    let server = start_server(&test, settings).unwrap().unwrap();
    let mut clients = Vec::new();
    for _ in 0..32 {
        clients.push(connect_websocket(&server).await);
    }
    assert!(
        WsClientBuilder::new().build(format!("ws://{}", server.local_address())).await.is_err()
    );

    let results = futures::future::join_all(clients.iter().map(RpcClient::sync_state)).await;
    assert!(results.iter().any(Result::is_ok));
    let refusal = results.into_iter().find(Result::is_err).unwrap();
    assert_eq!(expect_call_error(refusal).code(), SERVER_IS_BUSY_CODE);
    assert_eq!(send_get(&server, "/health").await.0, 200);
}

#[tokio::test]
async fn only_a_configured_address_in_use_is_an_error() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let default_address = test.nodes[0].local_address();
    // If this fails, the port is in use already.
    let _listener = TcpListener::bind(default_address);
    assert!(start_server(&test, RpcSettings::default()).unwrap().is_none());
    let settings = RpcSettings { listen_address: Some(default_address), ..Default::default() };
    assert!(matches!(start_server(&test, settings), Err(StartError::Bind { .. })));
}

#[tokio::test]
async fn alert_rules_name_only_exported_metrics() {
    let test = TestNetwork::start(build_parameters()).await;
    // The holders of a package are exported once a survey has counted them.
    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    let builder = Client::connect(test.network.clone()).unwrap();
    builder.submit(&package, Default::default()).await.unwrap();
    let mut metrics = String::new();
    wait_until(async || {
        metrics = send_get(&test.servers[0], "/metrics").await.1;
        ["\ncoreguard_fewest_holders 6\n", "\ncoreguard_repair_remaining_seconds 0\n"]
            .iter()
            .all(|line| metrics.contains(line))
    })
    .await;
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
    let rules = std::fs::read_to_string(path).unwrap();
    let names: Vec<_> = (rules.lines().filter(|line| line.contains("expr:")))
        .flat_map(|line| line.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_'))
        .filter(|word| word.starts_with("coreguard_"))
        .collect();
    assert!(!names.is_empty());
    // A family has no line until its first label value occurs.
    for name in names.into_iter().filter(|&name| name != "coreguard_package_failures_total") {
        assert!(metrics.contains(&format!("\n{name} ")), "{name} is not exported");
    }
}
