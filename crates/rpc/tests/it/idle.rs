//! What a validator does and says in slots without a package.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use coreguard_network::{Interceptor, MessageContext};
use coreguard_node::Environment;
use coreguard_protocol::{Parameters, Public, messages::kind};
use jsonrpsee::{
    core::client::{ClientT, SubscriptionClientT},
    rpc_params,
};
use parking_lot::Mutex;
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

/// Records when each validator first gets a peer's custody status.
#[derive(Default)]
struct SurveyRecorder(Mutex<BTreeMap<Public, Instant>>);

impl Interceptor for SurveyRecorder {
    fn intercept(&self, context: &MessageContext, message: Bytes) -> Option<Bytes> {
        if context.kind == kind::GET_CUSTODY_STATUS && !context.is_initiator {
            self.0.lock().entry(context.peer.0).or_insert_with(Instant::now);
        }
        Some(message)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_start_together_survey_in_turn() {
    let (start, recorder) = (Instant::now(), Arc::new(SurveyRecorder::default()));
    let environments = bind_environments()
        .map(|environment| Environment { interceptor: Some(recorder.clone()), ..environment });
    let test = TestNetwork::start_nodes(build_parameters(), environments, 6).await;
    wait_until(async || recorder.0.lock().len() == test.nodes.len()).await;
    for (turn, node) in (6..).zip(&test.nodes) {
        // A slow machine only delays a survey, so the lower bound always holds.
        let delay = recorder.0.lock()[&node.public_key()] - start;
        assert!(delay >= Duration::from_millis(500) * turn, "{turn}: {delay:?}");
    }
}
