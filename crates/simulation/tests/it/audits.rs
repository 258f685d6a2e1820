//! Audits of packages that two colluding guarantors signed and scattered.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::{Audit, Error, PackageBuilder};
use coreguard_protocol::{
    ChainView, SegmentTreeRoot, development,
    messages::{GuaranteeKey, kind},
};
use coreguard_refine::BuiltinRefiner;
use coreguard_simulation::{Cluster, ClusterConfig, TestPackage};

use crate::support::*;

/// Guarantees `package` without the checks of admission, scatters its shards and audits it.
async fn scatter_and_audit(cluster: &mut Cluster, package: &TestPackage) -> Result<Audit, Error> {
    let guarantee = sign_guarantee(cluster, package.report.clone());
    let endpoint = cluster.impersonate(0);
    for host in cluster.list_hosts().skip(1) {
        let shard_index = cluster.parameters().get_shard_index(guarantee.core(), host);
        let shard = package.shards.get_shard(shard_index).unwrap();
        let messages: [&[u8]; 4] =
            [&guarantee.encode(), &shard.bundle_shard, &shard.segment_shards, &shard.justification];
        exchange(&endpoint, host, kind::PUSH_SHARD, &messages).await.unwrap();
    }
    endpoint.close().await;
    cluster.create_client().audit(&guarantee, Arc::new(BuiltinRefiner)).await
}

#[test]
fn dependency_that_was_never_guaranteed_fails_the_audit() {
    run(async |cluster| {
        let exporter = prepare_small(cluster, 0);
        let (hash, root) = (exporter.hash(), SegmentTreeRoot::from(exporter.exports.root()));
        for (work, expected) in [
            (PackageBuilder::compute(1).import(root, 0), GuaranteeKey::SegmentsRoot(root)),
            (PackageBuilder::compute(1).import(hash, 0), GuaranteeKey::Package(hash)),
            (PackageBuilder::compute(1).prerequisite(hash), GuaranteeKey::Package(hash)),
        ] {
            let package = cluster.prepare(1, work);
            let error = scatter_and_audit(cluster, &package).await.unwrap_err();
            assert!(matches!(error, Error::UnknownDependency(key) if key == expected), "{error}");
        }
    });
}

#[test]
fn dependency_that_has_expired_is_reported_as_unverified() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 16;
    run_with(config, async |cluster| {
        let exporter = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(exporter.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 2).await;
        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        let (receipt, client) = (certify(cluster, &importer).await, cluster.create_client());
        let run_audit = async || {
            let audit = client.audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
            audit.unwrap().unverified_dependencies
        };
        assert_eq!(run_audit().await, []);
        cluster.wait_slots(8).await;
        assert_eq!(run_audit().await, [GuaranteeKey::Package(exporter.hash())]);
    });
}

#[test]
fn builder_that_the_schedule_does_not_list_fails_the_audit() {
    run(async |cluster| {
        let (work, key) =
            (PackageBuilder::compute(1), development::get_seed(777).derive_signing_key());
        let signed =
            work.build().unwrap().sign(cluster.schedule.network(), 1, cluster.get_slot(), &key);
        let package = cluster.observer.register(signed);
        let error = scatter_and_audit(cluster, &package).await.unwrap_err();
        assert!(matches!(error, Error::Unauthorized(_)), "{error}");
    });
}
