//! The server of a validator whose clock is wrong.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_client::Client;
use coreguard_protocol::Parameters;
use coreguard_runtime::{Clock, SystemClock};
use jsonrpsee::core::client::ClientT;
use serde_json::Value;

use crate::fixture::*;

const CLOCK_ERROR: Duration = Duration::from_secs(3_600);

struct SteppedClock {
    is_ahead: AtomicBool,
}

impl Clock for SteppedClock {
    fn now(&self) -> Duration {
        SystemClock.now() + CLOCK_ERROR * self.is_ahead.load(Relaxed).into()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn validator_whose_clock_is_ahead_submits_at_the_networks_time() {
    for is_ahead_at_start in [false, true] {
        let clock = Arc::new(SteppedClock { is_ahead: is_ahead_at_start.into() });
        let mut environments = bind_environments();
        environments[0].clock = clock.clone();
        let test = TestNetwork::start_nodes(build_parameters(), environments, 6).await;
        for server in &test.servers[is_ahead_at_start.into()..] {
            wait_until(async || send_get(server, "/ready").await.0 == 200).await;
        }
        clock.is_ahead.store(true, Relaxed);
        let node = &test.nodes[0];
        wait_until(async || node.get_client_time() < SystemClock.now() + CLOCK_ERROR / 2).await;
        Client::connect(test.network.clone()).unwrap().wait_for_signable_slot(0).await.unwrap();
        let package = test.sign_package(0, &build_file(100), &get_builder_key());
        let result: Value = connect_http(&test.servers[0])
            .request("coreguard_submitAndWait", build_submit_params(&package))
            .await
            .unwrap();
        assert_eq!(result["guarantee"]["anchor_slot"], package.anchor_slot);

        let client = connect_http(&test.servers[0]);
        let fetch_guarantors = async |slot: Option<u32>| {
            let peers: Vec<Value> =
                client.request("coreguard_guarantors", (0, slot)).await.unwrap();
            Vec::from_iter(peers.iter().map(|peer| peer["index"].clone()))
        };
        let get_slot = || test.network.parameters().get_slot(node.get_client_time());
        let (first_slot, actual, last_slot) =
            (get_slot(), fetch_guarantors(None).await, get_slot());
        let mut expected = Vec::new();
        for slot in first_slot.saturating_sub(1)..=last_slot + 1 {
            expected.push(fetch_guarantors(Some(slot)).await);
        }
        assert!(expected.contains(&actual), "{actual:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn overtaken_package_is_not_denied() {
    let clock = Arc::new(SteppedClock { is_ahead: false.into() });
    let mut environments = bind_environments();
    environments.iter_mut().for_each(|environment| environment.clock = clock.clone());
    let parameters = Parameters { retention_slots: 1_200, ..build_parameters() };
    let test = TestNetwork::start_in(parameters, environments).await;
    let client = Client::connect(test.network.clone()).unwrap();
    client.wait_for_signable_slot(0).await.unwrap();
    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    let _: Value = connect_http(&test.servers[0])
        .request("coreguard_submitAndWait", build_submit_params(&package))
        .await
        .unwrap();

    clock.is_ahead.store(true, Relaxed);
    let expiry_slot = client.parameters().get_expiry_slot(package.anchor_slot);
    wait_until(async || {
        client.sync_clock().await;
        client.get_current_slot() >= expiry_slot
    })
    .await;
    let server = connect_http(&test.servers[1]);
    let query_package = async |method| server.request::<Value, _>(method, (package.hash(),)).await;
    // A lookup may fail while validators resynchronize, but must never deny the package.
    wait_until(async || {
        let result = query_package("coreguard_packageStatus").await;
        result.map(|status| assert_eq!(status["status"], "guaranteed")).is_ok()
    })
    .await;
    wait_until(async || query_package("coreguard_receipt").await.is_ok()).await;
}
