//! `jam-std-common`'s own client calls each JIP-2 method that is served.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{Client, PackageBuilder, SignedPackage};
use coreguard_protocol::{
    SEGMENT_LEN, SigningKey, VerifiedGuarantee, codec, messages::GuaranteeKey,
};
use coreguard_runtime::{Clock, SystemClock};
use jam_std_common::{NodeError, RpcClient, SyncStatus, VersionedParameters};
use jam_types::AnyBytes;
use jsonrpsee::{core::client::ClientT, rpc_params, types::error::INVALID_PARAMS_CODE};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::fixture::*;

async fn wait_for_guarantee(test: &TestNetwork, package: &SignedPackage) -> VerifiedGuarantee {
    let (client, key) =
        (Client::connect(test.network.clone()).unwrap(), GuaranteeKey::Package(package.hash()));
    wait_until(async || client.find_guarantee(key).await.is_ok()).await;
    let guarantee = client.find_guarantee(key).await.unwrap();
    wait_until(async || client.collect_receipt(&guarantee).await.is_ok()).await;
    guarantee
}

fn build_bundle(package: &SignedPackage) -> Bytes {
    [std::slice::from_ref(&package.encoded), &package.extrinsics].concat().concat().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn reference_client_calls_every_served_method() {
    let test = TestNetwork::start(build_parameters()).await;
    let client = connect_websocket(&test.servers[0]).await;
    let VersionedParameters::V1(parameters) = client.parameters().await.unwrap();
    parameters.validate().unwrap();
    assert_eq!(
        (parameters.core_count, parameters.slot_period_sec, parameters.rotation_period),
        (2, 1, 600)
    );
    wait_until(async || client.sync_state().await.unwrap().num_peers == 5).await;
    assert_eq!(client.sync_state().await.unwrap().status, SyncStatus::Completed);

    // Validator 0 guarantees only one of the two cores.
    let files = [build_file(10 * SEGMENT_LEN), build_file(11 * SEGMENT_LEN)];
    let packages =
        [0, 1].map(|core| test.sign_package(core, &files[usize::from(core)], &get_builder_key()));
    let (encoded, extrinsics) =
        (packages[0].encoded.clone().into(), encode_extrinsics(&packages[0]));
    client.submit_work_package(0, encoded, extrinsics).await.unwrap();
    client.submit_work_package_bundle(1, build_bundle(&packages[1]).into()).await.unwrap();

    for (package, file) in packages.iter().zip(&files) {
        let guarantee = wait_for_guarantee(&test, package).await;
        let expected = [9, 0, 9].map(|index| &file[index * SEGMENT_LEN..][..SEGMENT_LEN]);
        for server in &test.servers {
            let client = connect_http(server);
            let report = client.work_report(guarantee.report_hash()).await.unwrap();
            assert_eq!(report.0, codec::encode(guarantee.report()));
            // `jam-std-common` 0.1.29 has no function for this method.
            let bundle = client.request("fetchWorkPackageBundle", rpc_params![package.hash()]);
            assert_eq!(bundle.await.map(|AnyBytes(bytes)| bytes).unwrap(), build_bundle(package));
            let by_root =
                client.fetch_segments(guarantee.segments_root(), vec![9, 0, 9]).await.unwrap();
            let by_hash =
                client.fetch_work_package_segments(package.hash(), vec![9, 0, 9]).await.unwrap();
            for segments in [by_root, by_hash] {
                assert!(segments.iter().map(|segment| &segment[..]).eq(expected));
            }
        }
        assert!(client.fetch_segments(guarantee.segments_root(), vec![]).await.unwrap().is_empty());
        let error = client.fetch_segments(guarantee.segments_root(), vec![11]).await.unwrap_err();
        assert!(matches!(error.into(), NodeError::SegmentUnavailable));
    }
    let error = client.work_report([9; 32].into()).await.unwrap_err();
    assert!(matches!(error.into(), NodeError::WorkReportUnavailable(hash) if hash.0 == [9; 32]));
    let bundle =
        client.request("fetchWorkPackageBundle", rpc_params![AnyBytes(vec![9; 32].into())]);
    assert_eq!(expect_call_error::<AnyBytes>(bundle.await).code(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_status_subscription_follows_a_clock_error_and_its_correction() {
    #[derive(Default)]
    struct OffsetClock(Mutex<Duration>);
    impl Clock for OffsetClock {
        fn now(&self) -> Duration {
            SystemClock.now() + *self.0.lock()
        }
    }
    let (mut environments, clock) = (bind_environments(), Arc::new(OffsetClock::default()));
    environments[0].clock = clock.clone();
    let test = TestNetwork::start_in(build_parameters(), environments).await;
    let client = connect_websocket(&test.servers[0]).await;
    let mut statuses = client.subscribe_sync_status().await.unwrap();
    for (offset_secs, expected) in
        [(0, SyncStatus::Completed), (2, SyncStatus::InProgress), (0, SyncStatus::Completed)]
    {
        *clock.0.lock() = Duration::from_secs(offset_secs);
        let status = timeout(TEST_TIMEOUT, statuses.next()).await.unwrap();
        assert_eq!(status.unwrap().unwrap(), expected);
    }
    statuses.unsubscribe().await.unwrap();
}

#[tokio::test]
async fn error_for_a_hexadecimal_hash_names_the_expected_encoding() {
    let test = TestNetwork::start_first(build_parameters(), 1).await;
    let (client, hash) = (connect_http(&test.servers[0]), format!("0x{}", "ab".repeat(32)));
    for method in
        ["workReport", "fetchSegments", "fetchWorkPackageSegments", "fetchWorkPackageBundle"]
    {
        let error = expect_call_error::<()>(client.request(method, rpc_params![&hash, [0]]).await);
        assert_eq!(error.code(), INVALID_PARAMS_CODE);
        assert!(error.data().unwrap().get().contains("Base64, not in hexadecimal"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_file_is_submitted_and_fetched() {
    let test = TestNetwork::start(build_parameters()).await;
    let (client, file) =
        (connect_http(&test.servers[0]), build_file(PackageBuilder::max_file_len()));
    let package = test.sign_package(0, &file, &get_builder_key());
    client.submit_work_package_bundle(0, build_bundle(&package).into()).await.unwrap();
    let root = wait_for_guarantee(&test, &package).await.segments_root();
    let segments = client.fetch_segments(root, (0..3_072).collect()).await.unwrap();
    assert!(segments.iter().map(|segment| &segment[..]).eq(file.chunks(SEGMENT_LEN)));
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_requests_get_specific_errors() {
    let test = TestNetwork::start(build_parameters()).await;
    let (client, file) = (connect_http(&test.servers[0]), build_file(100));
    let package = test.sign_package(0, &file, &get_builder_key());
    let (encoded, bundle) = (|| package.encoded.clone().into(), build_bundle(&package));
    let cases = [
        (client.submit_work_package(2, encoded(), encode_extrinsics(&package)).await, "core is 2"),
        (client.submit_work_package(0, encoded(), vec![]).await, "extrinsics has 0 entries"),
        (
            client.submit_work_package(0, encoded(), vec![file.slice(1..).into()]).await,
            "has 99 bytes",
        ),
        (client.submit_work_package_bundle(0, bundle.slice(..10).into()).await, "invalid package"),
        (client.submit_work_package_bundle(0, encoded()).await, "the bundle has"),
        (client.fetch_segments([0; 32].into(), vec![0; 3_073]).await.map(drop), "limit is 3072"),
    ];
    for (result, expected) in cases {
        let error = expect_call_error(result);
        assert_eq!(error.code(), INVALID_PARAMS_CODE);
        assert!(error.message().contains(expected), "{error} lacks {expected:?}");
    }

    let unauthorized = test.sign_package(0, &file, &SigningKey::new([8; 32]));
    let error = expect_call_error(
        client.submit_work_package_bundle(0, build_bundle(&unauthorized).into()).await,
    );
    assert!(error.data().unwrap().get().contains(r#""reason_code":6"#), "{error}");
}
