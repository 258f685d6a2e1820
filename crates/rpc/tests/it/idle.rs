//! What a validator says about slots without a package.

use coreguard_protocol::Parameters;
use jsonrpsee::{
    core::client::{ClientT, SubscriptionClientT},
    rpc_params,
};
use serde_json::{Value, json};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn cursor_of_an_idle_core_reaches_the_subscriber() {
    let test =
        TestNetwork::start(Parameters { slot_ms: 500, rotation_slots: 10, ..build_parameters() })
            .await;
    let client = connect_websocket(&test.servers[0]).await;
    let params = rpc_params![json!({ "cores": [0], "include_idle_cursors": true })];
    let subscribe = client.subscribe::<Value, _>(
        "coreguard_subscribePackages",
        params,
        "coreguard_unsubscribePackages",
    );
    let (mut items, start_slot) = (subscribe.await.unwrap(), test.get_current_slot());
    wait_until(async || {
        let item = items.next().await.unwrap().unwrap();
        let cursor: coreguard_client::Cursor = item["cursor"].as_str().unwrap().parse().unwrap();
        cursor.get_first_open_slot() > start_slot
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn syncing_validator_calls_no_cell_empty() {
    let test = TestNetwork::start_first(
        Parameters { slot_ms: 500, rotation_slots: 10, ..build_parameters() },
        1,
    )
    .await;
    let (client, end_slot) = (connect_http(&test.servers[0]), test.get_current_slot() + 6);
    while test.get_current_slot() < end_slot {
        let dashboard: Value = client.request("coreguard_dashboard", rpc_params![]).await.unwrap();
        assert!(!dashboard.to_string().contains("\"empty\""), "{dashboard}");
        // The server admits 100 calls per second.
        tokio::time::sleep(std::time::Duration::from_millis(15)).await;
    }
}
