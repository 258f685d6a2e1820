//! A builder that checks the report accepts no mapping on its guarantors' word alone.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Cursor, Error, PackageBuilder, PackageFilter, SubmitOptions};
use coreguard_coding::{EncodedPackage, Exports};
use coreguard_protocol::{
    ChainView, Mappings, Package, SegmentTreeRoot, VerifiedBundle, WorkPackageHash,
    codec::{self, Encode},
    messages::{GuaranteeKey, GuaranteeLookup, Status, kind},
};
use coreguard_refine::{BuiltinRefiner, compute_report};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, Forgery, Route, TestPackage};

use crate::{follow::collect_hashes, support::*};

/// The limit in `docs/cli.md`.
const MAX_PARENT_AUDIT_COUNT: usize = 8;
/// The parent and eight more, as in `docs/guarantees.md`.
const MAX_REFINED_ANCESTOR_COUNT: usize = 9;

/// Has the first two guarantors of core 0 certify a report of `child`, which imports segment 0 of
/// `parent_hash`, with that segment taken from `false_exports`. `peer` replaces the first of them.
/// The second answers each submission with the receipt.
async fn certify_false_import(
    cluster: &mut Cluster,
    peer: &FaultyPeer,
    child: &TestPackage,
    parent_hash: WorkPackageHash,
    false_exports: &Exports,
) {
    let mut encoded = [&child.signed.encoded[..], &false_exports.get_segment(0).unwrap()].concat();
    false_exports.get_proof(0).unwrap().encode_to(&mut encoded);
    let mut mappings = Mappings::new();
    mappings.insert(parent_hash, false_exports.root().into());
    let package = Package::decode(&child.signed.encoded).unwrap();
    let bundle = VerifiedBundle::verify(package, mappings, encoded.into()).unwrap();
    let computed = compute_report(&BuiltinRefiner, cluster.parameters().code(), &bundle).unwrap();
    assert_ne!(computed.report.results, child.report.results);

    let guarantee = sign_guarantee(cluster, computed.report);
    let forgery = Forgery { guarantee: guarantee.clone(), shards: Some(Arc::new(computed.shards)) };
    peer.distribute(Route::Push, &[forgery]).await;
    let receipt = cluster.create_client().collect_receipt(&guarantee).await.unwrap().to_receipt();
    let statuses =
        [Status::Guaranteed(receipt.guarantee.into()), Status::Available(receipt.certificate)];
    cluster.get_host(cluster.get_pair(0)[1]).behavior.lock().rewrite =
        Some(Box::new(move |context, message| match context.kind {
            kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT => {
                statuses.get(context.message_index).map(codec::encode)
            }
            _ => Some(message),
        }));
}

/// Submits `package` with the default `report_check`, and requires an error or its correct report.
async fn check_no_false_receipt(cluster: &mut Cluster, package: &TestPackage) {
    let result = cluster.create_client().submit(&package.signed, SubmitOptions::default()).await;
    if let Ok(receipt) = result {
        assert!(
            *receipt.guarantee().report() == package.report,
            "submit returned a receipt for report {}, but the correct report is {}",
            receipt.guarantee().report_hash(),
            package.report.hash(),
        );
    }
}

#[test]
fn false_mapping_of_an_unknown_parent_gives_no_receipt() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 16;
    run_with(config, async |cluster| {
        cluster.wait_for_slot(cluster.parameters().get_expiry_slot(0)).await;
        let (parent, false_exports) =
            (prepare_small(cluster, 1), prepare_small(cluster, 1).exports.clone());
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        check_no_false_receipt(cluster, &child).await;
    });
}

/// Distributes a second report of `parent`, with `false_exports`, and returns its first signer.
pub async fn dispute_package(
    cluster: &mut Cluster,
    parent: &TestPackage,
    false_exports: &Exports,
) -> FaultyPeer {
    let code = cluster.parameters().code();
    let shards = EncodedPackage::encode(code, parent.bundle.encoded(), false_exports);
    let mut report = parent.report.clone();
    report.package_spec.exports_root = false_exports.root().into();
    report.package_spec.erasure_root = shards.erasure_root().into();
    let forgery =
        Forgery { guarantee: sign_guarantee(cluster, report), shards: Some(Arc::new(shards)) };
    let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
    peer.distribute(Route::Push, &[forgery]).await;
    peer
}

#[test]
fn false_mapping_of_a_disputed_parent_gives_no_receipt() {
    run(async |cluster| {
        let (parent, false_exports) =
            (certify_small(cluster, 0).await, prepare_small(cluster, 0).exports.clone());
        let peer = dispute_package(cluster, &parent, &false_exports).await;

        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        check_no_false_receipt(cluster, &child).await;
    });
}

#[test]
fn audit_verifies_only_the_correct_mapping_of_a_disputed_parent() {
    run(async |cluster| {
        let (parent, false_exports) =
            (certify_small(cluster, 0).await, prepare_small(cluster, 0).exports.clone());
        let [honest_child, child] = [1, 0]
            .map(|core| cluster.prepare(core, PackageBuilder::compute(1).import(parent.hash(), 0)));
        certify(cluster, &honest_child).await;
        let peer = dispute_package(cluster, &parent, &false_exports).await;
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;

        let client = cluster.create_client();
        for (package, expected) in [(&honest_child, None), (&child, Some(parent.hash()))] {
            let guarantee =
                client.find_guarantee(GuaranteeKey::Package(package.hash())).await.unwrap();
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await.unwrap();
            assert_eq!(audit.find_unverified_mapping(), expected);
        }
        certify(cluster, &honest_child).await;
    });
}

#[test]
fn audit_of_a_chain_of_disputed_parents_ends_at_its_limit() {
    run(async |cluster| {
        let false_exports = prepare_small(cluster, 0).exports.clone();
        let mut packages = vec![certify_small(cluster, 0).await];
        for index in 0..=MAX_PARENT_AUDIT_COUNT {
            let work = build_work(cluster, 100).import(packages[index].hash(), 0);
            let child = cluster.prepare(0, work);
            certify(cluster, &child).await;
            let signer = cluster.get_pair(0)[0];
            drop(dispute_package(cluster, &packages[index], &false_exports).await);
            cluster.restart([signer]).await;
            cluster.wait_slots(1).await;
            packages.push(child);
        }

        let client = cluster.create_client();
        let last_parent = packages[MAX_PARENT_AUDIT_COUNT].hash();
        for (package, expected) in
            packages[MAX_PARENT_AUDIT_COUNT..].iter().zip([None, Some(last_parent)])
        {
            let key = GuaranteeKey::Report(package.report.hash());
            let guarantee = client.find_guarantee(key).await.unwrap();
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await.unwrap();
            assert_eq!(audit.find_unverified_mapping(), expected);
        }
    });
}

#[test]
fn expired_report_that_claims_a_package_hash_does_not_bound_its_exports() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 16;
    run_with(config, async |cluster| {
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let mut report = cluster.prepare(0, PackageBuilder::compute(1)).report.clone();
        cluster.wait_for_slot(cluster.parameters().get_expiry_slot(slot) + 1).await;
        let parent = prepare_small(cluster, 1);
        report.package_spec.hash = parent.hash();
        let forged = cluster.sign_report(report, pair, slot).guarantee().clone();
        let reply = codec::encode(&GuaranteeLookup::Found(vec![forged]));
        for host in pair {
            let reply = reply.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    Some(if context.kind == kind::FIND_GUARANTEES {
                        reply.clone()
                    } else {
                        message
                    })
                }));
        }

        let (client, key) = (cluster.create_client(), GuaranteeKey::Package(parent.hash()));
        let result = client.is_beyond_exports(key, 0).await;
        assert!(!matches!(result, Ok(true)), "{result:?}");

        pair.into_iter().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
        certify(cluster, &parent).await;
        assert!(!client.is_beyond_exports(key, 2).await.unwrap());
        assert!(client.is_beyond_exports(key, 3).await.unwrap());
    });
}

#[test]
fn follower_keeps_both_reports_if_no_audit_verifies_their_mappings() {
    run(async |cluster| {
        let (parent, false_exports) =
            (certify_small(cluster, 1).await, prepare_small(cluster, 1).exports.clone());
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        certify(cluster, &child).await;
        let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        // No lookup finds the parent, as after its expiry.
        for host in cluster.list_hosts() {
            let (hash, unknown) = (parent.hash(), codec::encode(&GuaranteeLookup::Unknown));
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_parent = context.kind == kind::FIND_GUARANTEES
                        && matches!(codec::decode(&message), Ok(GuaranteeLookup::Found(found))
                        if found[0].report.package_spec.hash == hash);
                    Some(if is_parent { unknown.clone() } else { message })
                }));
        }
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [child.hash(); 2]);
    });
}

#[test]
fn builder_checks_its_report_after_the_parents_have_been_deleted() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 80;
    run_with(config, async |cluster| {
        let (parent, false_exports) =
            (certify_small(cluster, 1).await, prepare_small(cluster, 1).exports.clone());
        cluster.wait_slots(70).await;
        cluster.wait_for_rotation().await;
        let root = SegmentTreeRoot::from(parent.exports.root());
        let work = PackageBuilder::compute(1).import(parent.hash(), 0);
        let (honest_child, child) =
            (cluster.prepare(1, work.clone().import(root, 1)), cluster.prepare(0, work));
        let receipt = certify(cluster, &honest_child).await;
        let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        cluster.wait_slots(30).await;
        assert!(!cluster.has_shards(cluster.list_running_hosts()[0], &[parent]));

        certify(cluster, &honest_child).await;
        let audit =
            cluster.create_client().audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
        check_no_false_receipt(cluster, &child).await;
    });
}

/// Looks up a package with a correct report and one with a false mapping. It is the end of a chain
/// of `ancestor_count` imports by hash. With `is_expired`, the first of those is deleted by then.
fn check_lookup_beside_false_mapping(ancestor_count: usize, is_expired: bool) {
    let mut config = ClusterConfig::new(1, 9);
    if is_expired {
        config.parameters.retention_slots = 80;
    }
    run_with(config, async |cluster| {
        let mut parent = certify_small(cluster, 1).await;
        if is_expired {
            cluster.wait_slots(60).await;
            cluster.wait_for_rotation().await;
        }
        for _ in 1..ancestor_count {
            let work = build_work(cluster, 100).import(parent.hash(), 0);
            parent = cluster.prepare(1, work);
            certify(cluster, &parent).await;
        }
        let false_exports = prepare_small(cluster, 1).exports.clone();
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        certify(cluster, &child).await;
        let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
        certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        if is_expired {
            cluster.wait_slots(40).await;
        }
        let found =
            cluster.create_client().find_guarantee(GuaranteeKey::Package(child.hash())).await;
        match ancestor_count <= MAX_REFINED_ANCESTOR_COUNT {
            true => assert_eq!(*found.unwrap().report(), child.report),
            false => assert!(matches!(found, Err(Error::Disputed(_))), "{found:?}"),
        }
    });
}

#[test]
fn dispute_over_a_mapping_is_resolved_by_refining_the_ancestors() {
    check_lookup_beside_false_mapping(8, false);
    check_lookup_beside_false_mapping(9, false);
}

/// The sole report of an ancestor that is not refined may be false.
#[test]
fn dispute_over_a_mapping_stays_unresolved_after_a_long_chain() {
    check_lookup_beside_false_mapping(10, false);
    check_lookup_beside_false_mapping(100, false);
}

#[test]
fn dispute_over_a_mapping_is_resolved_after_an_ancestor_has_expired() {
    check_lookup_beside_false_mapping(1, true);
    check_lookup_beside_false_mapping(2, true);
}

#[test]
fn signer_that_withholds_an_expired_parent_does_not_stall_an_audit() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 80;
    run_with(config, async |cluster| {
        let (parent, signer) = (prepare_small(cluster, 0), cluster.get_pair(0)[0]);
        let guarantee = certify(cluster, &parent).await.guarantee().guarantee().clone();
        cluster.wait_slots(70).await;
        let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(40).await;
        let reply = codec::encode(&GuaranteeLookup::Found(vec![guarantee]));
        cluster.get_host(signer).behavior.lock().rewrite =
            Some(Box::new(move |context, message| match context.kind {
                kind::FIND_GUARANTEES => Some(reply.clone()),
                kind::GET_PACKAGE => None,
                _ => Some(message),
            }));
        let (client, start) = (cluster.create_client(), tokio::time::Instant::now());
        let audit = client.audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
        assert!(
            start.elapsed() < Duration::from_secs(5),
            "{:?} of simulated time",
            start.elapsed()
        );
    });
}

#[test]
fn reports_with_false_mappings_are_not_fetched_before_the_correct_one() {
    run(async |cluster| {
        let parent = certify_small(cluster, 1).await;
        let child = cluster.prepare(0, PackageBuilder::compute(1).import(parent.hash(), 0));
        certify(cluster, &child).await;
        let peer = FaultyPeer::start(cluster, cluster.get_pair(0)[0]);
        for _ in 0..8 {
            let false_exports = prepare_small(cluster, 1).exports.clone();
            certify_false_import(cluster, &peer, &child, parent.hash(), &false_exports).await;
        }
        // Only the bundles of the correct reports can be read.
        let roots = [&parent, &child].map(|each| Some(each.report.package_spec.erasure_root.0));
        for host in cluster.list_hosts() {
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_bundle =
                        [kind::GET_BUNDLE, kind::GET_BUNDLE_SHARD].contains(&context.kind);
                    (!is_bundle || roots.contains(&context.subject)).then_some(message)
                }));
        }
        let found =
            cluster.create_client().find_guarantee(GuaranteeKey::Package(child.hash())).await;
        assert_eq!(*found.unwrap().report(), child.report);
    });
}
