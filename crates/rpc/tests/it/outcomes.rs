//! What a caller is told about a failed, refused or resubmitted package.

use coreguard_client::{Client, PackageBuilder};
use coreguard_protocol::{Parameters, SegmentTreeRoot};
use jsonrpsee::core::client::ClientT;
use serde_json::{Value, json};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn submission_reports_a_failed_program_an_unknown_outcome_and_a_late_receipt() {
    let parameters = Parameters { slot_ms: 500, rotation_slots: 6, ..build_parameters() };
    let test = TestNetwork::start(parameters.clone()).await;
    let (http, client) = (connect_http(&test.servers[0]), Client::connect(test.network.clone()));
    let client = client.unwrap();
    let anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
    let submit_at = async |builder: PackageBuilder, anchor_slot| {
        let package =
            builder.build().unwrap().sign(&test.network, 0, anchor_slot, &get_builder_key());
        http.request::<Value, _>("coreguard_submitAndWait", build_submit_params(&package)).await
    };
    let submit = async |builder| submit_at(builder, anchor_slot).await;

    let out_of_gas = PackageBuilder::compute(1_000).refine_gas_limit(1).export_count(1);
    let guarantee = submit(out_of_gas.clone()).await.unwrap()["guarantee"].take();
    assert_eq!(guarantee["is_successful"], false);
    assert_eq!(guarantee["results"], json!(["OutOfGas"]));

    let root: SegmentTreeRoot = serde_json::from_value(guarantee["segments_root"].clone()).unwrap();
    let error = expect_call_error(submit(PackageBuilder::compute(1).import(root, 1)).await);
    let failure: Value = serde_json::from_str(error.data().unwrap().get()).unwrap();
    assert_eq!((&failure["outcome"], &failure["reason_code"]), (&json!("rejected"), &json!(14)));
    let unknown_root = SegmentTreeRoot::from([7; 32]);
    // The outcome is unknown only inside the signing window, which the steps above may have used up.
    let new_anchor_slot = client.wait_for_signable_slot(0).await.unwrap();
    let importer = PackageBuilder::compute(1).import(unknown_root, 0);
    let error = expect_call_error(submit_at(importer, new_anchor_slot).await);
    let failure: Value = serde_json::from_str(error.data().unwrap().get()).unwrap();
    assert_eq!((&failure["outcome"], &failure["reason_code"]), (&json!("unknown"), &json!(13)));

    client.wait_for_slot(parameters.get_signing_window(anchor_slot).end).await;
    let resubmitted = submit(out_of_gas).await.unwrap();
    assert_eq!(resubmitted["guarantee"]["report_hash"], guarantee["report_hash"]);
}
