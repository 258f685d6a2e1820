//! The status of a package outside its first submission.

use std::sync::Arc;

use coreguard_client::{Client, SignedPackage};
use coreguard_network::{Endpoint, EndpointConfig, Role};
use coreguard_node::{Event, Node};
use coreguard_protocol::{Parameters, Validator, WorkPackageHash, development};
use coreguard_rpc::Server;
use jsonrpsee::{
    core::{
        ClientError,
        client::{ClientT, SubscriptionClientT},
    },
    rpc_params,
};
use serde_json::Value;
use tokio::time::timeout;

use crate::fixture::*;

fn build_fast_parameters() -> Parameters {
    Parameters { slot_ms: 500, rotation_slots: 10, epoch_slots: 10, ..build_parameters() }
}

async fn sign_new_package(test: &TestNetwork) -> (Client, SignedPackage) {
    let client = Client::connect(test.network.clone()).unwrap();
    client.wait_for_signable_slot(0).await.unwrap();
    (client, test.sign_package(0, &build_file(100), &get_builder_key()))
}

async fn submit_package(server: &Server, package: &SignedPackage) -> Result<Value, ClientError> {
    connect_http(server).request("coreguard_submitAndWait", build_submit_params(package)).await
}

async fn query_package(server: &Server, method: &str, package: &SignedPackage) -> Value {
    connect_http(server).request(method, rpc_params![package.hash()]).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn resubmission_hides_neither_the_receipt_nor_the_guarantee() {
    let test = TestNetwork::start(build_fast_parameters()).await;
    let (client, package) = sign_new_package(&test).await;
    let [first, second] = [&test.servers[0], &test.servers[1]];
    submit_package(first, &package).await.unwrap();
    client.wait_for_slot(client.parameters().get_signing_window(package.anchor_slot).end + 1).await;
    // Without a quorum, the resubmissions keep running.
    for node in &test.nodes[4..] {
        node.close().await;
    }
    let check_answers = async {
        client.wait_for_slot(test.get_current_slot() + 3).await;
        assert!(query_package(first, "coreguard_receipt", &package).await.is_object());
        let status = query_package(second, "coreguard_packageStatus", &package).await;
        assert_eq!(status["status"], "guaranteed");
    };
    tokio::select! {
        biased;
        result = submit_package(first, &package) => panic!("{result:?}"),
        result = submit_package(second, &package) => panic!("{result:?}"),
        () = check_answers => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn package_is_not_available_after_its_retention() {
    let parameters = Parameters { retention_slots: 10, ..build_fast_parameters() };
    let test = TestNetwork::start(parameters.clone()).await;
    let ((client, package), server) = (sign_new_package(&test).await, &test.servers[0]);
    submit_package(server, &package).await.unwrap();
    client.wait_for_slot(parameters.get_expiry_slot(package.anchor_slot)).await;
    wait_until(async || query_package(server, "coreguard_receipt", &package).await.is_null()).await;
    let status = query_package(server, "coreguard_packageStatus", &package).await;
    assert_eq!(status["status"], "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_package_is_not_available_while_too_few_validators_confirm_the_time() {
    let parameters = Parameters { retention_slots: 20, ..build_fast_parameters() };
    let test = TestNetwork::start(parameters.clone()).await;
    let ((client, package), server) = (sign_new_package(&test).await, &test.servers[0]);
    submit_package(server, &package).await.unwrap();
    for node in &test.nodes[2..] {
        node.close().await;
    }
    client.wait_for_slot(parameters.get_expiry_slot(package.anchor_slot) + 2).await;
    for method in ["coreguard_packageStatus", "coreguard_receipt"] {
        let result = connect_http(server).request(method, rpc_params![package.hash()]).await;
        let error = expect_call_error::<Value>(result);
        assert!(error.message().contains("the quorum is 5"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn guaranteed_package_that_a_quorum_excludes_ends_as_expired() {
    // The sockets of stopped nodes stay bound, or another test could get their ephemeral ports.
    let environments = bind_environments();
    let mut test = TestNetwork::start_in(build_fast_parameters(), environments.clone()).await;
    let (client, first) = sign_new_package(&test).await;
    let slot = client.parameters().get_rotation(first.anchor_slot).end;
    let epoch = client.fetch_epoch(client.parameters().get_epoch_index(slot)).await.unwrap();
    let [submitter, cosigner, _] = epoch.get_guarantors(0, slot).unwrap().map(usize::from);
    let others = Vec::from_iter((0..6).filter(|index| ![submitter, cosigner].contains(index)));
    client.wait_for_slot(slot).await;
    let mut servers = Vec::from_iter(test.servers.drain(..).map(Some));
    let mut nodes = Vec::from_iter(test.nodes.drain(..).map(Some));
    for &index in &others {
        servers[index] = None;
        let node = nodes[index].take().unwrap();
        wait_until(async || Arc::strong_count(&node) == 1).await;
        Arc::into_inner(node).unwrap().shutdown().await;
    }
    // The pair signs only while the others are reachable. These endpoints serve no stream.
    let start_endpoint = |&index: &usize| {
        let secret_key = development::get_seed(index as u32).derive_signing_key().to_secret_bytes();
        let config = EndpointConfig::new(secret_key, test.network.id(), Role::Validator);
        let endpoint = Endpoint::new(config, environments[index].socket.clone()).unwrap();
        endpoint.set_validators(epoch.roster().validators.iter().map(Validator::to_peer).collect());
        endpoint
    };
    let endpoints = Vec::from_iter(others.iter().map(start_endpoint));
    let is_connected = |node: &Arc<Node>| node.count_connections().unreachable_count == 0;
    wait_until(async || nodes.iter().flatten().all(is_connected)).await;
    let mut events = nodes[cosigner].as_ref().unwrap().subscribe();
    let submitter = servers[submitter].as_ref().unwrap();
    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    let restart_others = async {
        client.wait_for_slot(client.parameters().get_settled_slot(package.anchor_slot)).await;
        for (&index, endpoint) in others.iter().zip(endpoints) {
            endpoint.close().await;
            nodes[index] = Some(test.start_node(index as u32, environments[index].clone()).await);
        }
    };
    let follow_statuses = async {
        let socket = connect_websocket(submitter).await;
        let (method, params) = ("coreguard_subscribePackageStatus", rpc_params![package.hash()]);
        let subscription = socket.subscribe(method, params, "coreguard_unsubscribePackageStatus");
        let (mut subscription, mut statuses) = (subscription.await.unwrap(), Vec::new());
        while statuses.last().is_none_or(|status| status != "failed") {
            let mut item: Value = subscription.next().await.unwrap().unwrap();
            statuses.push(item["status"].take());
        }
        statuses
    };
    let follow_statuses = timeout(TEST_TIMEOUT, follow_statuses);
    let (result, (), statuses) =
        tokio::join!(submit_package(submitter, &package), restart_others, follow_statuses);
    assert!(expect_call_error(result).message().contains("expired"));
    assert!(statuses.unwrap().contains(&"guaranteed".into()));
    let status = query_package(submitter, "coreguard_packageStatus", &package).await;
    assert_eq!([&status["status"], &status["outcome"]], ["failed", "expired"]);
    let guarantee = loop {
        if let Event::Stored { guarantee, .. } = events.try_recv().unwrap() {
            break guarantee;
        }
    };
    wait_until(async || matches!(client.is_package_excluded(&guarantee).await, Ok(true))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subscription_outlasts_lookups_that_fail() {
    // The sockets of stopped nodes stay bound, or another test could get their ephemeral ports.
    let environments = bind_environments();
    let mut test = TestNetwork::start_in(build_fast_parameters(), environments.clone()).await;
    test.servers.truncate(3);
    for node in test.nodes.drain(3..) {
        wait_until(async || Arc::strong_count(&node) == 1).await;
        Arc::into_inner(node).unwrap().shutdown().await;
    }
    let socket = connect_websocket(&test.servers[0]).await;
    let params = || rpc_params![WorkPackageHash::from([7; 32])];
    let (method, unsubscribe) =
        ("coreguard_subscribePackageStatus", "coreguard_unsubscribePackageStatus");
    let mut subscription = socket.subscribe(method, params(), unsubscribe).await.unwrap();
    // The subscription's first lookup starts earlier than these, and fails alike.
    for _ in 0..2 {
        let result = socket.request::<Value, _>("coreguard_packageStatus", params()).await;
        expect_call_error(result);
    }
    for (index, environment) in (0..).zip(environments).skip(3) {
        test.nodes.push(test.start_node(index, environment).await);
    }
    let item = timeout(TEST_TIMEOUT, subscription.next()).await.unwrap();
    let item: Value = item.expect("the subscription continues").unwrap();
    assert_eq!(item["status"], "unknown");
}
