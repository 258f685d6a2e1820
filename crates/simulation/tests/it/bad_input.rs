//! Bad input gets its reason code promptly, and the validator carries on.

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SignedPackage};
use coreguard_protocol::{
    CoreIndex, MAX_PACKAGE_LEN, Reason, SegmentTreeRoot, SigningKey, WorkPackage, WorkPackageHash,
    codec::{self, Encode},
    messages::kind,
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_simulation::{Cluster, ClusterConfig, get_builder_key};
use futures::future::join_all;
use tokio::time::sleep;

use crate::support::*;

/// Requires that a guarantor of core 0 refuses `package`, and then certifies a valid one.
async fn check_refused(cluster: &mut Cluster, reason: Reason, package: &SignedPackage) {
    let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
    expect_refusal(reason, submit_to(&client, lead, package)).await;
    let valid = prepare_small(cluster, 0);
    submit_to(&client, lead, &valid.signed).await.expect("the guarantor carries on");
}

/// Returns a package of core 0 that `key` authorized for `core` after `edit` changed it.
fn build_edited(
    cluster: &mut Cluster,
    core: CoreIndex,
    key: &SigningKey,
    edit: impl FnOnce(&mut WorkPackage),
) -> SignedPackage {
    let valid = prepare_small(cluster, 0);
    let mut contents = valid.bundle.package().contents().clone();
    edit(&mut contents);
    BuilderAuthorizer::sign(&mut contents, core, key);
    SignedPackage { encoded: codec::encode(&contents), ..valid.signed.clone() }
}

async fn check_edit_refused(
    cluster: &mut Cluster,
    reason: Reason,
    edit: impl FnOnce(&mut WorkPackage),
) {
    let package = build_edited(cluster, 0, &get_builder_key(), edit);
    check_refused(cluster, reason, &package).await;
}

async fn check_work_refused(cluster: &mut Cluster, reason: Reason, builder: PackageBuilder) {
    let package = cluster.sign(0, builder);
    check_refused(cluster, reason, &package).await;
}

#[test]
fn oversize_package_is_refused() {
    run(async |cluster| {
        let edits: [fn(&mut WorkPackage); 4] = [
            |package| package.items[0].payload = vec![0; MAX_PACKAGE_LEN].into(),
            |package| package.items[0].extrinsics[0].len = 13_791_361,
            |package| package.items[0].export_count = 3_073,
            |package| package.items[0].refine_gas_limit = u64::MAX,
        ];
        for edit in edits {
            check_edit_refused(cluster, Reason::Oversize, edit).await;
        }
    });
}

#[test]
fn unauthorized_builder_and_false_token_are_refused() {
    run(async |cluster| {
        let package = build_edited(cluster, 0, &SigningKey::new([9; 32]), |_| {});
        check_refused(cluster, Reason::Unauthorized, &package).await;

        let valid = prepare_small(cluster, 0);
        let mut contents = valid.bundle.package().contents().clone();
        contents.items[0].export_count += 1;
        let package = SignedPackage { encoded: codec::encode(&contents), ..valid.signed.clone() };
        check_refused(cluster, Reason::Unauthorized, &package).await;
    });
}

#[test]
fn denied_builder_is_refused_by_that_validator_only() {
    run(async |cluster| {
        let [denier, other, _] = cluster.get_guarantors(0);
        cluster.hosts[usize::from(denier)].settings.denied_builders =
            vec![get_builder_key().public()];
        cluster.restart([denier]).await;
        assert!(cluster.wait_until_signing(2).await);
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        expect_refusal(Reason::Unauthorized, submit_to(&client, denier, &package.signed)).await;
        submit_to(&client, other, &package.signed).await.unwrap();
        assert_eq!(cluster.observer.count_refines(denier, &package), 0);
    });
}

#[test]
fn wrong_network_core_and_guarantor_are_refused() {
    run(async |cluster| {
        let edit = |package: &mut WorkPackage| package.context.anchor = [1; 32].into();
        check_edit_refused(cluster, Reason::WrongNetwork, edit).await;
        let for_core_1 = build_edited(cluster, 1, &get_builder_key(), |_| {});
        check_refused(cluster, Reason::WrongCore, &for_core_1).await;
        let for_absent_core = build_edited(cluster, 3, &get_builder_key(), |_| {});
        check_refused(cluster, Reason::WrongCore, &SignedPackage { core: 3, ..for_absent_core })
            .await;

        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        let validator = list_non_guarantors(cluster, 0)[0];
        expect_refusal(Reason::NotAssigned, submit_to(&client, validator, &package.signed)).await;
    });
}

#[test]
fn stale_and_future_anchors_are_refused() {
    run(async |cluster| {
        let package = prepare_small(cluster, 0);
        cluster.wait_slots(cluster.parameters().window_slots()).await;
        check_refused(cluster, Reason::StaleAnchor, &package.signed).await;
        for slot in [cluster.get_slot() + 1, u32::MAX] {
            let edit = |package: &mut WorkPackage| package.context.anchor_slot = slot;
            check_edit_refused(cluster, Reason::FutureAnchor, edit).await;
        }
    });
}

#[test]
fn package_that_is_early_by_less_than_the_clock_skew_is_held() {
    run(async |cluster| {
        let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        cluster.get_host(lead).set_clock_offset(-400);
        cluster.wait_slots(1).await;
        let package = prepare_small(cluster, 0);
        submit_to(&client, lead, &package.signed).await.unwrap();
    });
}

#[test]
fn unknown_code_is_refused() {
    run(async |cluster| {
        check_work_refused(cluster, Reason::UnknownCode, PackageBuilder::new([7; 32].into())).await;
    });
}

#[test]
fn non_canonical_encoding_is_refused() {
    run(async |cluster| {
        let valid = prepare_small(cluster, 0);
        let (encoded, contents) = (&valid.signed.encoded, valid.bundle.package().contents());
        // The item count, 1, is written in two bytes.
        let (head, items) = encoded.split_at(encoded.len() - contents.items.encode().len());
        let long_count = [head, &[0x80, 1], &items[1..]].concat();
        for encoded in [long_count, [encoded, &[0][..]].concat()] {
            let package = SignedPackage { encoded: encoded.into(), ..valid.signed.clone() };
            check_refused(cluster, Reason::Malformed, &package).await;
        }
    });
}

#[test]
fn wrong_extrinsic_is_refused_and_does_not_block_the_package() {
    run(async |cluster| {
        let valid = prepare_small(cluster, 0);
        for len in [999, 1_000, 1_001] {
            let extrinsics = vec![Bytes::from(vec![0; len])];
            let package = SignedPackage { extrinsics, ..valid.signed.clone() };
            check_refused(cluster, Reason::BadExtrinsic, &package).await;
        }
        let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        submit_to(&client, lead, &valid.signed).await.unwrap();
    });
}

#[test]
fn unknown_root_package_and_prerequisite_are_refused() {
    run(async |cluster| {
        let (work, hash) = (PackageBuilder::compute(1), WorkPackageHash::from([7; 32]));
        let root = SegmentTreeRoot::from([7; 32]);
        for builder in
            [work.clone().import(root, 0), work.clone().import(hash, 0), work.prerequisite(hash)]
        {
            check_work_refused(cluster, Reason::UnknownRoot, builder).await;
            cluster.wait_slots(1).await;
        }
    });
}

#[test]
fn import_index_out_of_range_is_refused() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        let builder = PackageBuilder::compute(1).import(exporter.hash(), 3);
        check_work_refused(cluster, Reason::IndexOutOfRange, builder).await;
    });
}

#[test]
fn expired_import_is_refused() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 4;
    run_with(config, async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        cluster
            .wait_for_slot(cluster.parameters().get_expiry_slot(exporter.signed.anchor_slot))
            .await;
        let has_ended = |cluster: &Cluster| {
            (0..9).all(|host| get_retained_start(cluster, host) > exporter.signed.anchor_slot)
        };
        assert!(cluster.wait_until(2, has_ended).await);
        let builder = PackageBuilder::compute(1).import(exporter.hash(), 0);
        check_work_refused(cluster, Reason::Expired, builder.clone()).await;
        // Once the record is deleted, nothing tells it from one that never existed.
        cluster.wait_slots(16).await;
        check_work_refused(cluster, Reason::UnknownRoot, builder).await;
    });
}

#[test]
fn malformed_frames_are_refused_on_every_stream_kind() {
    run(async |cluster| {
        let [target, sender, _] = cluster.get_guarantors(0);
        let endpoint = cluster.impersonate(sender);
        let kinds = (133..=140).chain(146..=148).chain(200..=208).chain(210..=213);
        let inputs: [(Reason, &[u8]); 5] = [
            (Reason::Malformed, &[]),
            (Reason::Malformed, &[1, 0]),
            (Reason::Malformed, &[9, 0, 0, 0, 1]),
            (Reason::Malformed, &[3, 0, 0, 0, 0xff, 0xff, 0xff]),
            (Reason::Oversize, &[0xff; 4]),
        ];
        for (kind, (reason, bytes)) in kinds.flat_map(|kind| inputs.map(|input| (kind, input))) {
            expect_refusal(reason, exchange_unframed(&endpoint, target, kind, bytes.into())).await;
        }
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        submit_to(&client, target, &package.signed).await.unwrap();
    });
}

#[test]
fn unknown_stream_kind_and_wrong_role_are_refused() {
    run(async |cluster| {
        let (target, sender) = (cluster.get_guarantors(0)[0], list_non_guarantors(cluster, 0)[0]);
        let validator = cluster.impersonate(sender);
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        for endpoint in [&validator, client.endpoint()] {
            for kind in [0, 128, 141, 199, 239] {
                expect_refusal(Reason::Unsupported, exchange(endpoint, target, kind, &[])).await;
            }
            expect_refusal(Reason::Forbidden, share(endpoint, target, &package, |_| {})).await;
        }
        let validator_kinds = [
            131, 132, 135, 137, 202, 203, 204, 212, 213, 220, 221, 223, 231, 241, 244, 245, 246,
            254,
        ];
        for kind in validator_kinds {
            expect_refusal(Reason::Forbidden, exchange(client.endpoint(), target, kind, &[])).await;
        }
        submit_to(&client, target, &package.signed).await.unwrap();
    });
}

#[test]
fn false_guarantee_and_wrong_shard_are_not_assured() {
    run(async |cluster| {
        let (package, target) = (prepare_small(cluster, 0), list_non_guarantors(cluster, 0)[0]);
        let endpoint = cluster.impersonate(cluster.get_guarantors(0)[0]);
        let genuine = sign_guarantee(cluster, package.report.clone()).guarantee().clone();
        let mut altered = genuine.clone();
        altered.report.auth_gas_used += 1;
        for (reason, guarantee, holder) in
            [(Reason::BadGuarantee, altered, target), (Reason::BadShard, genuine, target ^ 1)]
        {
            let shard = package.shards.get_shard(holder).unwrap();
            let messages: [&[u8]; 4] = [
                &guarantee.encode(),
                &shard.bundle_shard,
                &shard.segment_shards,
                &shard.justification,
            ];
            let push = exchange(&endpoint, target, kind::PUSH_SHARD, &messages);
            expect_refusal(reason, push).await;
        }
        assert_eq!(cluster.get_host(target).get_status().unwrap().store.record_count, 0);
    });
}

#[test]
fn package_past_the_admission_rate_is_refused_with_a_retry_time() {
    run(async |cluster| {
        let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        let [burst @ .., excess] = &[(); 5].map(|()| prepare_small(cluster, 0));
        let submissions = burst.iter().map(|package| submit_to(&client, lead, &package.signed));
        assert!(join_all(submissions).await.iter().all(Result::is_ok));
        let submit_excess = || submit_to(&client, lead, &excess.signed);
        let refusal = expect_refusal(Reason::RateLimited, submit_excess()).await;
        assert!((2_000..=3_000).contains(&refusal.retry_after_ms), "{refusal}");
        submit_to(&client, lead, &burst[0].signed).await.expect("a duplicate is not counted");
        sleep(Duration::from_millis(refusal.retry_after_ms.into())).await;
        submit_excess().await.unwrap();
    });
}
