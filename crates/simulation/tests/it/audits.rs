//! Audits, and the builder's own check, of packages that two colluding guarantors signed and scattered.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_client::{
    Audit, Client, ClientConfig, Error, Evidence, PackageBuilder, ReportCheck, SignedPackage,
    SubmitError, SubmitOptions,
};
use coreguard_coding::{EncodedPackage, Exports};
use coreguard_protocol::{
    ChainView, CodeHash, SegmentTreeRoot, VerifiedGuarantee, WorkPackageHash, WorkReport, codec,
    development,
    messages::{GuaranteeKey, Status, kind},
};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use coreguard_runtime::{Clock, FlooredClock, TokioClock};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, RepeatedKey, Route, TestPackage, get_builder_key,
};
use coreguard_store::{Fault, FaultKind};

use crate::{false_mappings::dispute_package, support::*};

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
fn dependency_that_was_never_guaranteed_leaves_the_audit_incomplete() {
    run(async |cluster| {
        let exporter = prepare_small(cluster, 0);
        let (hash, root) = (exporter.hash(), SegmentTreeRoot::from(exporter.exports.root()));
        for (work, expected) in [
            (PackageBuilder::compute(1).import(root, 0), GuaranteeKey::SegmentsRoot(root)),
            (PackageBuilder::compute(1).import(hash, 0), GuaranteeKey::Package(hash)),
            (PackageBuilder::compute(1).prerequisite(hash), GuaranteeKey::Package(hash)),
        ] {
            let package = cluster.prepare(1, work);
            let audit = scatter_and_audit(cluster, &package).await.unwrap();
            assert_eq!(audit.unverified_dependencies, [expected]);
        }
    });
}

#[test]
fn parent_with_too_few_shards_ends_the_audit_as_incomplete() {
    run_with(ClusterConfig::new(1, 9), async |cluster| {
        let (certified, parent) = (certify_small(cluster, 2).await, prepare_small(cluster, 0));
        let guarantee = sign_guarantee(cluster, parent.report.clone());
        let signer = cluster.get_pair(0)[0];
        let peer = FaultyPeer::start(cluster, signer);
        peer.distribute(Route::Announcement, &[Forgery { guarantee, shards: None }]).await;
        drop(peer);
        cluster.restart([signer]).await;
        cluster.wait_slots(2).await;
        let work = PackageBuilder::compute(1).import(parent.hash(), 0).import(certified.hash(), 0);
        let child = cluster.prepare(1, work);
        let audit = scatter_and_audit(cluster, &child).await.unwrap();
        assert_eq!(audit.unverified_dependencies, [GuaranteeKey::Package(parent.hash())]);
    });
}

#[test]
fn expired_dependency_is_verified_only_by_the_roots_of_two_thirds() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 16;
    run_with(config, async |cluster| {
        let exporter = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(exporter.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 2).await;
        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        let receipt = certify(cluster, &importer).await;
        let time = cluster.parameters().get_slot_start(cluster.get_slot());
        let clock = Arc::new(FlooredClock::new(Arc::new(TokioClock::new(time)), Duration::ZERO));
        let config =
            ClientConfig::new(cluster.schedule.clone(), cluster.network.bind(1_000, cluster.link));
        let client =
            Client::new(ClientConfig { clock: clock.clone(), seed: [1; 32].into(), ..config })
                .unwrap();
        let run_audit = async || {
            let audit = client.audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
            audit.unwrap().unverified_dependencies
        };
        assert_eq!(run_audit().await, []);
        let exporters = [exporter.clone()];
        for _ in 0..16 {
            cluster.wait_slots(1).await;
            assert_eq!(run_audit().await, []);
        }
        assert!(!cluster.has_shards(0, &exporters));
        let other_root = SegmentTreeRoot::from([7; 32]);
        let replies = [vec![], vec![other_root], vec![exporter.exports.root().into(), other_root]];
        for (host, roots) in (0..4).zip(replies.into_iter().cycle()) {
            assert_eq!(run_audit().await, []);
            let reply = codec::encode(&vec![roots]);
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    Some(if context.kind == kind::FIND_EXPIRED_ROOTS {
                        reply.clone()
                    } else {
                        message
                    })
                }));
        }
        assert_eq!(run_audit().await, [GuaranteeKey::Package(exporter.hash())]);

        // The client remembers that its clock was ahead, also once that is corrected.
        clock.set_floor(clock.now() + cluster.parameters().slot_duration() * 20);
        client.skip_expired_anchors(0).await;
        clock.set_floor(Duration::ZERO);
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

/// Has two guarantors of core 0 certify `report` of the shards that encode `exports`, and answer
/// each submission with that receipt.
async fn collude(
    cluster: &mut Cluster,
    package: &TestPackage,
    mut report: WorkReport,
    exports: &Exports,
) -> FaultyPeer {
    let shards =
        EncodedPackage::encode(cluster.parameters().code(), package.bundle.encoded(), exports);
    report.package_spec.erasure_root = shards.erasure_root().into();
    let (guarantee, [first, second]) = (sign_guarantee(cluster, report), cluster.get_pair(0));
    let peer = FaultyPeer::start(cluster, first);
    let forgery = Forgery { guarantee: guarantee.clone(), shards: Some(Arc::new(shards)) };
    peer.distribute(Route::Push, &[forgery]).await;
    let receipt = cluster.create_client().collect_receipt(&guarantee).await.unwrap().to_receipt();
    let statuses =
        [Status::Guaranteed(receipt.guarantee.into()), Status::Available(receipt.certificate)];
    cluster.get_host(second).behavior.lock().rewrite =
        Some(Box::new(move |context, _| match context.kind {
            kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT => {
                statuses.get(context.message_index).map(codec::encode)
            }
            // It does not help the third guarantor to certify the correct report.
            _ => None,
        }));
    peer
}

#[test]
fn false_result_or_invalid_encoding_gives_the_builder_a_mismatch() {
    for field in ["results", "erasure_root"] {
        run(async |cluster| {
            let builder = build_work(cluster, 1_000);
            let (package, work) = (cluster.prepare(0, builder.clone()), builder.build().unwrap());
            let (mut report, mut exports) = (package.report.clone(), package.exports.clone());
            match field {
                "results" => report.results[0].result = Ok(vec![1].into()),
                _ => exports = prepare_small(cluster, 0).exports.clone(),
            }
            let _peer = collude(cluster, &package, report, &exports).await;
            let (client, key) = (cluster.create_client(), get_builder_key());
            let error =
                client.submit_work(&work, &key, 0, &[], Default::default()).await.unwrap_err();
            let SubmitError::ReportMismatch(mismatch) = &error else { panic!("{error}") };
            assert!(
                matches!(&mismatch.evidence, Evidence::ExpectedReport(report) if **report == package.report)
            );
            assert!(error.to_string().ends_with(&format!(" in {field}")), "{error}");

            // Without the extrinsics, the builder can only audit the certified bundle.
            let incomplete = SignedPackage { extrinsics: Vec::new(), ..package.signed.clone() };
            cluster.wait_slots(cluster.parameters().window_slots()).await;
            let submit = |report_check| {
                client.submit(&incomplete, SubmitOptions { report_check, ..Default::default() })
            };
            let error = submit(ReportCheck::default()).await.unwrap_err();
            let SubmitError::ReportMismatch(mismatch) = &error else { panic!("{error}") };
            assert!(matches!(mismatch.evidence, Evidence::FailedAudit(_)));
            let result =
                submit(ReportCheck::Expect(Arc::new(move |_| package.report.clone()))).await;
            assert!(matches!(result, Err(SubmitError::ReportMismatch(_))));
            submit(ReportCheck::Skip).await.unwrap();
        });
    }
}

#[test]
fn client_computes_the_report_of_a_package_with_repeated_and_interleaved_imports() {
    run(async |cluster| {
        let [first, second] = [certify_small(cluster, 1).await, certify_small(cluster, 2).await];
        let (hash, root) = (first.hash(), SegmentTreeRoot::from(second.exports.root()));
        let work =
            build_work(cluster, 10).import(root, 2).import(hash, 1).import(root, 0).import(root, 2);
        let (package, client) = (cluster.prepare(0, work), cluster.create_client());
        let report = client.compute_report(&package.signed, Arc::new(BuiltinRefiner)).await;
        assert_eq!(report.unwrap(), package.report);
    });
}

/// Fails as a worker that was killed.
struct FailingRefiner;

impl Refiner for FailingRefiner {
    fn has_program(&self, _: &CodeHash) -> bool {
        true
    }

    fn refine(&self, _: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        Err(RefineFailure("the PVM worker was killed".into()))
    }
}

#[test]
fn audit_is_retried_after_a_local_failure_but_not_for_an_unknown_program() {
    run(async |cluster| {
        let package = prepare_small(cluster, 0);
        let (receipt, client) = (certify(cluster, &package).await, cluster.create_client());
        let error = client.audit(receipt.guarantee(), Arc::new(FailingRefiner)).await.unwrap_err();
        assert!(client.is_audit_retriable(receipt.guarantee(), &error), "{error}");

        let unknown = cluster.sign(0, PackageBuilder::new([7; 32].into()));
        let error = client.compute_report(&unknown, Arc::new(BuiltinRefiner)).await.unwrap_err();
        assert!(!client.is_audit_retriable(receipt.guarantee(), &error), "{error}");
    });
}

#[test]
fn expired_report_of_another_core_neither_verifies_nor_hides_a_parent() {
    for is_submitted in [false, true] {
        let mut config = ClusterConfig::new(1, 9);
        config.parameters.retention_slots = 40;
        run_with(config, async |cluster| {
            let (parent, pair, slot) =
                (prepare_small(cluster, 1), cluster.get_pair(0), cluster.get_slot());
            if is_submitted {
                certify(cluster, &parent).await;
            }
            let forgery = cluster.forge(&parent, RepeatedKey::PackageHash, pair, slot);
            FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
            cluster.restart([pair[0]]).await;
            cluster.wait_for_slot(slot + 30).await;

            let child = cluster.prepare(0, PackageBuilder::compute(1).prerequisite(parent.hash()));
            let code = cluster.parameters().code();
            let shards = EncodedPackage::encode(code, child.bundle.encoded(), &child.exports);
            let (guarantee, signer) =
                (sign_guarantee(cluster, child.report.clone()), cluster.get_pair(0)[0]);
            let forgery = Forgery { guarantee: guarantee.clone(), shards: Some(Arc::new(shards)) };
            FaultyPeer::start(cluster, signer).distribute(Route::Push, &[forgery]).await;
            cluster.restart([signer]).await;
            let expiry_slot = cluster.parameters().get_expiry_slot(slot);
            // The parent's reports are still stored in the first slot, and deleted in the second.
            for audit_slot in [expiry_slot, expiry_slot + 20] {
                cluster.wait_for_slot(audit_slot - 6).await;
                cluster.restart(cluster.list_hosts()).await;
                cluster.wait_for_slot(audit_slot).await;
                let audit =
                    cluster.create_client().audit(&guarantee, Arc::new(BuiltinRefiner)).await;
                assert_eq!(audit.unwrap().unverified_dependencies.is_empty(), is_submitted);
            }
        });
    }
}

#[test]
fn import_at_the_end_of_the_parents_retention_is_verified() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 40;
    run_with(config, async |cluster| {
        let parent = certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(parent.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 1).await;
        let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
        let guarantee = sign_guarantee(cluster, child.report.clone());
        // The child's shards arrive after the parent has expired.
        cluster.wait_for_slot(expiry_slot).await;
        scatter_and_audit(cluster, &child).await.unwrap();
        cluster.wait_slots(10).await;
        let audit = cluster.create_client().audit(&guarantee, Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
    });
}

#[test]
fn restart_before_the_check_for_a_second_child_keeps_the_parents_root() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 80;
    run_with(config, async |cluster| {
        cluster.wait_slots(100).await;
        let (parent, mut receipts) = (certify_small(cluster, 0).await, Vec::new());
        for age_slots in [2, 80] {
            cluster.wait_for_slot(parent.signed.anchor_slot + age_slots).await;
            let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
            receipts.push(certify(cluster, &child).await);
        }
        cluster.kill(cluster.list_hosts());
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(70).await;
        let (client, guarantee) = (cluster.create_client(), receipts[1].guarantee());
        let audit = client.audit(guarantee, Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
    });
}

#[test]
fn expired_parents_beyond_the_matching_rate_are_verified() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 40;
    run_with(config, async |cluster| {
        let parents = certify_series(cluster, 4).await;
        cluster.wait_slots(35).await;
        let import_parent =
            |work: PackageBuilder, parent: &Arc<TestPackage>| work.import(parent.hash(), 0);
        let child =
            cluster.prepare(1, parents.iter().fold(PackageBuilder::compute(1), import_parent));
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(30).await;
        let audit =
            cluster.create_client().audit(receipt.guarantee(), Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, [], "some parents are unverified");
    });
}

#[test]
fn parent_is_stored_once_for_all_its_children_and_then_removed() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 40;
    run_with(config, async |cluster| {
        let get_stored_len = |cluster: &Cluster| -> u64 {
            let mut files = Vec::from_iter(cluster.get_host(0).disk.list_files());
            files.retain(|(path, _)| path.to_string_lossy().contains("parent-packages"));
            files.iter().map(|(_, len)| len).sum()
        };
        let (parent, mut receipts) = (certify_small(cluster, 0).await, Vec::new());
        let mut stored_lens = Vec::new();
        for _ in 0..7 {
            let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
            receipts.push(certify(cluster, &child).await);
            cluster.wait_slots(6).await;
            stored_lens.push(get_stored_len(cluster));
        }
        assert!(stored_lens.iter().all(|&len| len > 0 && len == stored_lens[0]), "{stored_lens:?}");

        let guarantee = receipts.last().unwrap().guarantee();
        let expiry_slot = cluster.parameters().get_expiry_slot(guarantee.anchor_slot());
        cluster.wait_for_slot(expiry_slot - 2).await;
        let audit = cluster.create_client().audit(guarantee, Arc::new(BuiltinRefiner)).await;
        assert_eq!(audit.unwrap().unverified_dependencies, []);
        assert!(cluster.wait_until(80, |cluster| get_stored_len(cluster) == 0).await);
    });
}

/// Certifies a child with one parent by hash and one by root. Runs `scenario` with that child and hash,
/// after both parents were deleted.
fn run_after_parent_deletion(
    mut config: ClusterConfig,
    scenario: impl AsyncFnOnce(&mut Cluster, &VerifiedGuarantee, WorkPackageHash),
) {
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let parents = [certify_small(cluster, 0).await, certify_small(cluster, 0).await];
        cluster.wait_slots(90).await;
        let (hash, root) = (parents[0].hash(), SegmentTreeRoot::from(parents[1].exports.root()));
        let child = cluster.prepare(1, PackageBuilder::compute(1).import(hash, 0).import(root, 0));
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(30).await;
        assert!(!cluster.has_shards(0, &parents));
        scenario(cluster, receipt.guarantee(), hash).await;
    });
}

/// Restarts the first `refill_count` hosts with empty disks, one at a time.
async fn refill_hosts(cluster: &mut Cluster, refill_count: u16) {
    for host in 0..refill_count {
        cluster.kill([host]);
        cluster.wipe_disk(host);
        cluster.restart([host]).await;
        cluster.wait_slots(5).await;
    }
    cluster.wait_slots(10).await;
}

/// Makes `hosts` name `roots` for every key of CE 253.
fn replace_expired_roots(cluster: &Cluster, hosts: Range<u16>, roots: &[SegmentTreeRoot]) {
    for host in hosts {
        let roots = roots.to_vec();
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            if context.kind != kind::FIND_EXPIRED_ROOTS || context.is_initiator {
                return Some(message);
            }
            let reply: Vec<Vec<SegmentTreeRoot>> = codec::decode(&message).unwrap();
            Some(codec::encode(&vec![roots.clone(); reply.len()]))
        }));
    }
}

async fn list_unverified(
    cluster: &mut Cluster,
    guarantee: &VerifiedGuarantee,
) -> Vec<GuaranteeKey> {
    let audit = cluster.create_client().audit(guarantee, Arc::new(BuiltinRefiner)).await;
    audit.unwrap().unverified_dependencies
}

fn check_audit_after_refills(validator_count: u16, refill_count: u16) {
    run_after_parent_deletion(
        ClusterConfig::new(1, validator_count),
        async |cluster, guarantee, hash| {
            refill_hosts(cluster, refill_count).await;
            let audit = cluster.create_client().audit(guarantee, Arc::new(BuiltinRefiner)).await;
            assert_eq!(audit.unwrap().unverified_dependencies, [], "some parents are unverified");

            // The refilled holders have copied the package, and no other validator has fetched it.
            let holders = cluster.parameters().list_parent_holders(hash);
            let (endpoint, request) =
                (cluster.impersonate(validator_count - 1), codec::encode(&(hash, [0_u8; 32])));
            for host in 0..refill_count {
                let reply = exchange(&endpoint, host, kind::GET_PACKAGE, &[&request]).await;
                assert_eq!(reply.is_ok(), holders.contains(&host), "host {host}");
            }

            // The impersonated validator is down.
            endpoint.close().await;
            assert_eq!(list_unverified(cluster, guarantee).await, []);
        },
    );
}

#[test]
fn expired_parents_are_verified_after_refills_of_up_to_a_third() {
    check_audit_after_refills(9, 2);
    check_audit_after_refills(21, 7);
}

#[test]
fn expired_parents_are_verified_after_refills_of_over_a_third() {
    check_audit_after_refills(9, 4);
    check_audit_after_refills(9, 8);
}

#[test]
fn expired_parents_are_verified_after_replacements_of_over_a_third() {
    check_audit_after_replacements([11, 12, 13]);
}

#[test]
fn expired_parents_are_verified_if_over_a_third_are_replaced_at_once() {
    check_audit_after_replacements([13; 3]);
}

/// Replaces one of six validators in each of the epochs 11 to 13, after the parents' deletion.
fn check_audit_after_replacements(successor_start_epochs: [u32; 3]) {
    let mut config = ClusterConfig { epoch_count: 11, ..ClusterConfig::new(1, 6) };
    config.parameters.epoch_slots = 12;
    run_after_parent_deletion(config, async |cluster, guarantee, _| {
        let successors = [0, 1, 2].map(|index| cluster.replace_validator(index, 1));
        cluster.append_record(10, |_| {});
        cluster.publish_schedule().await;
        for (host, epoch) in successors.into_iter().zip(successor_start_epochs) {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch)).await;
            cluster.restart([host]).await;
        }
        cluster.wait_slots(15).await;
        assert_eq!(list_unverified(cluster, guarantee).await, [], "some parents are unverified");
    });
}

#[test]
fn refilled_validator_names_the_roots_after_an_outage_and_a_restart() {
    run_after_parent_deletion(ClusterConfig::new(1, 6), async |cluster, guarantee, _| {
        cluster.isolate(&[0]);
        refill_hosts(cluster, 1).await;
        cluster.kill([0]);
        cluster.restart([0]).await;
        cluster.wait_slots(5).await;
        cluster.isolate(&[]);
        cluster.wait_slots(20).await;

        // Host 0 is the fourth holder, and has to read its copy from the disk.
        replace_expired_roots(cluster, 4..6, &[]);
        cluster.kill([0]);
        cluster.restart([0]).await;
        cluster.wait_slots(2).await;
        assert_eq!(list_unverified(cluster, guarantee).await, []);
    });
}

#[test]
fn roots_that_full_disks_refuse_survive_a_restart() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let parents = [certify_small(cluster, 0).await, certify_small(cluster, 0).await];
        cluster.wait_slots(90).await;
        let (hash, root) = (parents[0].hash(), SegmentTreeRoot::from(parents[1].exports.root()));
        let child = cluster.prepare(1, PackageBuilder::compute(1).import(hash, 0).import(root, 0));
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(5).await;
        let fault = Fault { kind: FaultKind::NoFreeBlocks, after_operations: 0 };
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(Some(fault)));
        cluster.wait_slots(30).await;
        assert!(!cluster.has_shards(0, &parents[..1]));
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(10).await;
        assert_eq!(list_unverified(cluster, receipt.guarantee()).await, []);
    });
}

#[test]
fn audit_is_retriable_while_a_silent_validator_could_confirm_a_root() {
    run_after_parent_deletion(ClusterConfig::new(1, 21), async |cluster, guarantee, _| {
        replace_expired_roots(cluster, 0..7, &[]);
        assert_eq!(list_unverified(cluster, guarantee).await, []);
        cluster.kill([20]);
        let client = cluster.create_client();
        let error = client.audit(guarantee, Arc::new(BuiltinRefiner)).await.unwrap_err();
        assert!(client.is_audit_retriable(guarantee, &error), "{error}");
    });
}

#[test]
fn refilled_validators_do_not_confirm_one_of_two_roots() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let (parent, signer) = (certify_small(cluster, 0).await, cluster.get_pair(0)[0]);
        let false_exports = prepare_small(cluster, 0).exports.clone();
        drop(dispute_package(cluster, &parent, &false_exports).await);
        cluster.restart([signer]).await;
        cluster.wait_slots(90).await;
        let child = cluster.prepare(1, PackageBuilder::compute(1).import(parent.hash(), 0));
        let receipt = certify(cluster, &child).await;
        cluster.wait_slots(30).await;
        refill_hosts(cluster, 6).await;
        replace_expired_roots(cluster, 7..9, &[parent.exports.root().into()]);
        let unverified = list_unverified(cluster, receipt.guarantee()).await;
        assert_eq!(unverified, [GuaranteeKey::Package(parent.hash())]);
    });
}

#[test]
fn roots_that_only_a_third_name_are_not_verified() {
    run_after_parent_deletion(ClusterConfig::new(1, 9), async |cluster, guarantee, _| {
        replace_expired_roots(cluster, 0..6, &[]);
        assert_eq!(list_unverified(cluster, guarantee).await.len(), 2);
    });
}

#[test]
fn expired_parents_are_verified_after_refills_of_all_validators() {
    run_after_parent_deletion(ClusterConfig::new(1, 9), async |cluster, guarantee, _| {
        refill_hosts(cluster, 9).await;
        assert_eq!(list_unverified(cluster, guarantee).await, []);
    });
}

#[test]
fn import_by_root_is_verified_after_refills_of_over_a_third() {
    run_after_parent_deletion(ClusterConfig::new(1, 9), async |cluster, guarantee, hash| {
        refill_hosts(cluster, 5).await;
        // These are the replies before the events are fetched.
        replace_expired_roots(cluster, 0..5, &[]);
        assert_eq!(list_unverified(cluster, guarantee).await, [GuaranteeKey::Package(hash)]);
    });
}
