//! What a caller is told about a failed, refused or resubmitted package.

use coreguard_client::{Client, PackageBuilder};
use coreguard_protocol::{Parameters, SegmentTreeRoot, Slot};
use jsonrpsee::core::{ClientError, client::ClientT};
use serde_json::{Value, json};

use crate::fixture::*;

async fn submit_and_wait(
    test: &TestNetwork,
    builder: PackageBuilder,
    anchor_slot: Slot,
) -> Result<Value, ClientError> {
    let package = builder.build().unwrap().sign(&test.network, 0, anchor_slot, &get_builder_key());
    let params = build_submit_params(&package);
    connect_http(&test.servers[0]).request("coreguard_submitAndWait", params).await
}

fn build_out_of_gas() -> PackageBuilder {
    PackageBuilder::compute(1_000).refine_gas_limit(1).export_count(1)
}

/// Each guarantor searches a second for an unknown root, so the test needs a long signing window.
#[tokio::test(flavor = "multi_thread")]
async fn submission_reports_a_failed_program_a_rejection_and_an_unknown_outcome() {
    let test = TestNetwork::start(build_parameters()).await;
    let client = Client::connect(test.network.clone()).unwrap();
    let anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
    let mut result = submit_and_wait(&test, build_out_of_gas(), anchor_slot).await.unwrap();
    let guarantee = result["guarantee"].take();
    assert_eq!(guarantee["is_successful"], false);
    assert_eq!(guarantee["results"], json!(["OutOfGas"]));

    let root: SegmentTreeRoot = serde_json::from_value(guarantee["segments_root"].clone()).unwrap();
    for (root, index, expected) in [
        (root, 1, (&json!("rejected"), &json!(14))),
        ([7; 32].into(), 0, (&json!("unknown"), &json!(13))),
    ] {
        let importer = PackageBuilder::compute(1).import(root, index);
        let error = expect_call_error(submit_and_wait(&test, importer, anchor_slot).await);
        let failure: Value = serde_json::from_str(error.data().unwrap().get()).unwrap();
        assert_eq!((&failure["outcome"], &failure["reason_code"]), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_after_the_signing_window_returns_the_earlier_report() {
    let parameters = Parameters { slot_ms: 500, rotation_slots: 6, ..build_parameters() };
    let test = TestNetwork::start(parameters.clone()).await;
    let client = Client::connect(test.network.clone()).unwrap();
    let anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
    let first = submit_and_wait(&test, build_out_of_gas(), anchor_slot).await.unwrap();
    assert_eq!(first["guarantee"]["results"], json!(["OutOfGas"]));
    client.wait_for_slot(parameters.get_signing_window(anchor_slot).end).await;
    let second = submit_and_wait(&test, build_out_of_gas(), anchor_slot).await.unwrap();
    assert_eq!(second["guarantee"]["report_hash"], first["guarantee"]["report_hash"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn descendants_that_overtake_their_parent_wait_for_it() {
    let (test, key) = (TestNetwork::start(build_parameters()).await, get_builder_key());
    let client = Client::connect(test.network.clone()).unwrap();
    let anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
    let build_block = |round_count| PackageBuilder::compute(round_count).export_count(1);
    let get_hash = |block: &PackageBuilder| {
        block.clone().build().unwrap().sign(&test.network, 0, anchor_slot, &key).hash()
    };
    let parent = build_block(1);
    let child = build_block(2).import(get_hash(&parent), 0);
    let grandchild = build_block(3).import(get_hash(&child), 0);
    let submit_parent = async {
        // Each guarantor has given up on the child by then. The test passes with any delay.
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        submit_and_wait(&test, parent, anchor_slot).await
    };
    let [child, grandchild] =
        [child, grandchild].map(|block| submit_and_wait(&test, block, anchor_slot));
    tokio::try_join!(child, grandchild, submit_parent).unwrap();
}
