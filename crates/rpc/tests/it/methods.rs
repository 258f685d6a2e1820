//! The `coreguard_*` methods and subscriptions.

use coreguard_client::{Client, PackageBuilder};
use coreguard_protocol::{Parameters, Receipt, SigningKey, Slot, hex::to_hex};
use jam_types::AnyBytes;
use jsonrpsee::{
    core::{
        client::{ClientT, Subscription, SubscriptionClientT},
        params::ArrayParams,
    },
    rpc_params,
    ws_client::WsClient,
};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::fixture::*;

async fn call_method(client: &WsClient, name: &str, params: ArrayParams) -> Value {
    client.request(&format!("coreguard_{name}"), params).await.unwrap()
}

async fn open_subscription(
    client: &WsClient,
    name: &str,
    params: ArrayParams,
) -> Subscription<Value> {
    let [subscribe, unsubscribe] =
        ["", "un"].map(|prefix| format!("coreguard_{prefix}subscribe{name}"));
    client.subscribe(&subscribe, params, &unsubscribe).await.unwrap()
}

async fn receive_match(
    subscription: &mut Subscription<Value>,
    is_match: impl Fn(&Value) -> bool,
) -> Value {
    loop {
        let item = timeout(TEST_TIMEOUT, subscription.next()).await.unwrap().unwrap().unwrap();
        if is_match(&item) {
            return item;
        }
    }
}

fn verify_receipt(test: &TestNetwork, view: &Value) -> Value {
    let bytes: AnyBytes = serde_json::from_value(view["receipt"].clone()).unwrap();
    json!(
        Receipt::from_bytes(&bytes)
            .unwrap()
            .verify(&test.network)
            .unwrap()
            .guarantee()
            .package_hash()
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn package_is_followed_on_the_submitting_validator_and_on_another() {
    let test = TestNetwork::start(build_parameters()).await;
    let clients =
        [connect_websocket(&test.servers[0]).await, connect_websocket(&test.servers[5]).await];
    let package = test.sign_package(1, &build_file(5_000), &get_builder_key());
    let hash = json!(package.hash());
    let mut guarantees = open_subscription(&clients[1], "Guarantees", rpc_params![1]).await;
    let mut subscriptions = Vec::new();
    for client in &clients {
        assert_eq!(call_method(client, "receipt", rpc_params![&hash]).await, Value::Null);
        let mut statuses = open_subscription(client, "PackageStatus", rpc_params![&hash]).await;
        assert_eq!(receive_match(&mut statuses, |_| true).await, json!({"status": "unknown"}));
        subscriptions.push(statuses);
    }

    let receipt = call_method(&clients[0], "submitAndWait", build_submit_params(&package)).await;
    assert_eq!(verify_receipt(&test, &receipt), hash);
    assert_eq!(receive_match(&mut guarantees, |_| true).await["package_hash"], hash);
    for ((client, statuses), expected) in
        clients.iter().zip(&mut subscriptions).zip(["available", "guaranteed"])
    {
        let status = receive_match(statuses, |item| item["status"] == "available").await;
        assert_eq!(verify_receipt(&test, &status), hash);
        assert_eq!(
            verify_receipt(&test, &call_method(client, "receipt", rpc_params![&hash]).await),
            hash
        );
        let status =
            call_method(client, "packageStatus", rpc_params![to_hex(&package.hash())]).await;
        assert_eq!(status["status"], expected);
    }

    let signer = &receipt["guarantee"]["signers"][0];
    let guarantors = call_method(&clients[0], "guarantors", rpc_params![1]).await;
    assert!(guarantors.as_array().unwrap().iter().any(|guarantor| guarantor["index"] == *signer));
    let server = &test.servers[signer.as_u64().unwrap() as usize];
    wait_until(async || {
        send_get(server, "/metrics").await.1.contains("\ncoreguard_packages_total 1\n")
    })
    .await;
    let timelines =
        call_method(&connect_websocket(server).await, "timelines", rpc_params![&hash]).await;
    let [timeline] = &timelines.as_array().unwrap()[..] else { panic!("{timelines}") };
    assert!(timeline["milestones"].as_array().unwrap().iter().any(|entry| entry[0] == "assured"));
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_of_a_flood_are_in_the_metrics_of_their_core() {
    let test = TestNetwork::start(build_parameters()).await;
    let builder = Client::connect(test.network.clone()).unwrap();
    let lead = builder.fetch_network_status().await.unwrap().get_groups().nth(1).unwrap()[0];
    let submit = async |package| builder.submit_to(lead, &package, Default::default()).await;
    let (mut file_lens, mut refusal_count) = (100.., 0);
    // While the lead's timers lag, it refuses packages as `Overloaded` before its rate limit applies.
    wait_until(async || {
        let sign_package = |len| test.sign_package(1, &build_file(len), &get_builder_key());
        let packages = file_lens.by_ref().take(16).map(sign_package);
        refusal_count = (futures::future::join_all(packages.map(submit)).await.into_iter())
            .filter_map(|result| result.err()?.get_refusal())
            .filter(|refusal| refusal.reason == coreguard_protocol::Reason::RateLimited)
            .count();
        refusal_count > 0
    })
    .await;
    let metrics = send_get(&test.servers[usize::from(lead)], "/metrics").await.1;
    let expected = format!("coreguard_rate_limited_packages_total{{core=\"1\"}} {refusal_count}\n");
    assert!(metrics.contains(&expected), "{expected}: {metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_package_has_failed_status() {
    let test = TestNetwork::start(build_parameters()).await;
    let client = connect_websocket(&test.servers[0]).await;
    let package = test.sign_package(0, &build_file(100), &SigningKey::new([8; 32]));
    expect_call_error::<Value>(
        client.request("coreguard_submitAndWait", build_submit_params(&package)).await,
    );
    let status = call_method(&client, "packageStatus", rpc_params![package.hash()]).await;
    assert_eq!((&status["status"], &status["reason_code"]), (&json!("failed"), &json!(6)));
    assert_eq!(status["outcome"], "rejected");
}

#[tokio::test(flavor = "multi_thread")]
async fn package_sent_after_its_slot_is_late_on_the_dashboard_and_in_metrics() {
    let test = TestNetwork::start(build_parameters()).await;
    let (server, ready_slot) = (&test.servers[0], test.get_current_slot());
    let client = connect_websocket(server).await;
    let fetch_dashboard = || call_method(&client, "dashboard", rpc_params![]);
    // After a slow start, cells are stalled until the next survey finds the peers synced.
    let mut slot = 0;
    wait_until(async || {
        let previous_row = fetch_dashboard().await["slots"][1].take();
        slot = previous_row["slot"].as_u64().unwrap_or(0) as Slot;
        slot >= ready_slot && previous_row["cells"] == json!(["empty", "empty"])
    })
    .await;
    let work = PackageBuilder::publish(build_file(100)).build().unwrap();
    let package = work.sign(&test.network, 1, slot, &get_builder_key());
    let builder = Client::connect(test.network.clone()).unwrap();
    builder.submit(&package, Default::default()).await.unwrap();

    wait_until(async || {
        send_get(server, "/metrics").await.1.contains("\ncoreguard_late_guarantees_total 1\n")
    })
    .await;
    wait_until(async || fetch_dashboard().await["details"]["state"] == "late").await;
    let dashboard = fetch_dashboard().await;
    let row =
        dashboard["slots"].as_array().unwrap().iter().find(|row| row["slot"] == slot).unwrap();
    assert_eq!(row["cells"], json!(["empty", "late"]));
    assert_eq!(dashboard["details"]["packages"][0]["package_hash"], json!(package.hash()));
}

#[tokio::test(flavor = "multi_thread")]
async fn core_details_list_every_package_of_a_cell() {
    const PACKAGE_COUNT: usize = 5;
    let test = TestNetwork::start(build_parameters()).await;
    let builder = Client::connect(test.network.clone()).unwrap();
    let slot = builder.get_current_slot();
    for file_len in 1..=PACKAGE_COUNT {
        let work = PackageBuilder::publish(build_file(file_len)).build().unwrap();
        let package = work.sign(&test.network, 1, slot, &get_builder_key());
        builder.submit(&package, Default::default()).await.unwrap();
    }
    let client = connect_websocket(&test.servers[0]).await;
    wait_until(async || {
        let params = rpc_params![json!({ "core": 1, "slot": slot })];
        let dashboard = call_method(&client, "dashboard", params).await;
        dashboard["details"]["packages"].as_array().unwrap().len() == PACKAGE_COUNT
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pooled_ticket_is_announced_and_listed() {
    let parameters = Parameters {
        epoch_slots: 12,
        rotation_slots: 12,
        tickets_per_validator: 1,
        ..build_parameters()
    };
    let test = TestNetwork::start_first(parameters, 6).await;
    let client = connect_websocket(&test.servers[0]).await;
    let mut events = open_subscription(&client, "Tickets", rpc_params![]).await;
    let event = receive_match(&mut events, |item| item["event"] == "pooled").await;
    let lottery = call_method(&client, "tickets", rpc_params![&event["epoch"]]).await;
    assert!(lottery["pool"].as_array().unwrap().contains(&event["ticket"]));
    let event = receive_match(&mut events, |item| item["event"] == "decided").await;
    assert_eq!((&event["ticket"]["attempt"], event["ticket"].get("id")), (&json!(0), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn final_order_resumes_from_its_cursor_on_another_validator() {
    let test = TestNetwork::start(build_parameters()).await;
    let (mut start, mut height) = (json!({ "cores": [0, 1] }), 0);
    for (core, server) in (0..2).zip(&test.servers) {
        let client = connect_websocket(server).await;
        let package = test.sign_package(core, &build_file(1), &get_builder_key());
        call_method(&client, "submitAndWait", build_submit_params(&package)).await;
        let mut packages = open_subscription(&client, "FinalPackages", rpc_params![start]).await;
        let item = receive_match(&mut packages, |_| true).await;
        assert_eq!(item["guarantee"]["package_hash"], json!(package.hash()));
        assert!(item["height"].as_u64().unwrap() > height && item["index"] == 0);
        (start, height) = (json!({ "cursor": item["cursor"] }), item["height"].as_u64().unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn package_subscription_resumes_from_its_cursor_on_another_validator() {
    let test = TestNetwork::start(build_parameters()).await;
    let clients =
        [connect_websocket(&test.servers[0]).await, connect_websocket(&test.servers[1]).await];
    let mut start = json!({ "cores": [0], "builder": to_hex(&get_builder_key().public()) });
    for (file_len, client) in (1..).zip(&clients) {
        let package = test.sign_package(0, &build_file(file_len), &get_builder_key());
        call_method(&clients[0], "submitAndWait", build_submit_params(&package)).await;
        let mut packages = open_subscription(client, "Packages", rpc_params![start]).await;
        let item = receive_match(&mut packages, |_| true).await;
        assert_eq!(item["guarantee"]["package_hash"], json!(package.hash()));
        let status = call_method(client, "packageStatus", rpc_params![package.hash()]).await;
        assert_eq!(status["guarantee"]["report_hash"], item["guarantee"]["report_hash"]);
        assert_eq!(status["guarantee"]["is_certified"], true);
        assert_eq!(status["guarantee"]["builder"], to_hex(&get_builder_key().public()));
        start = json!({ "cursor": item["cursor"] });
    }
    for (start, message) in [
        (json!({ "cores": [] }), "cores has 0"),
        (json!({ "cores": [2] }), "core is 2"),
        (json!({ "cursor": "0x01" }), "damaged"),
    ] {
        let [subscribe, unsubscribe] =
            ["coreguard_subscribePackages", "coreguard_unsubscribePackages"];
        let result = clients[0].subscribe::<Value, _>(subscribe, rpc_params![start], unsubscribe);
        assert!(result.await.unwrap_err().to_string().contains(message), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_of_a_chain_are_submitted_without_waiting_for_their_parents() {
    let test = TestNetwork::start(build_parameters()).await;
    let (client, key) = (connect_websocket(&test.servers[0]).await, get_builder_key());
    let mut packages = vec![test.sign_package(1, &build_file(100), &key)];
    for len in 101..104 {
        let parent_hash = packages.last().unwrap().hash();
        let work = PackageBuilder::publish(build_file(len)).import(parent_hash, 0).build().unwrap();
        packages.push(work.sign(&test.network, 1, test.get_current_slot(), &key));
    }
    let calls = (packages.iter())
        .map(|package| call_method(&client, "submitAndWait", build_submit_params(package)));
    for (package, receipt) in packages.iter().zip(futures::future::join_all(calls).await) {
        assert_eq!(verify_receipt(&test, &receipt), json!(package.hash()));
    }
}
