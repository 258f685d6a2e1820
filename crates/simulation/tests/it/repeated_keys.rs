//! No number of other records changes what a read of a certified package returns.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Error, PackageBuilder, Source, SubmitOptions};
use coreguard_protocol::{
    Reason, RootIdentifier, SegmentTreeRoot, Slot, ValIndex, VerifiedGuarantee,
    messages::GuaranteeKey,
};
use coreguard_refine::BuiltinRefiner;
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, Pair, RepeatedKey, Route, TestPackage, get_peer,
};
use coreguard_store::{Fault, FaultKind};
use tokio::time::sleep;

use crate::support::*;

/// Within a core's admission burst, so that no budget has a reason to refuse them.
const FORGERIES_PER_SLOT: usize = 4;
const FORGERY_COUNT: usize = 200;
const MAX_BACKFILL_SLOTS: Slot = 40;

/// A certified package of core 0, and the guarantees of it and of its importers.
pub struct Exporter {
    pub package: Arc<TestPackage>,
    guarantees: Vec<VerifiedGuarantee>,
}

impl Exporter {
    pub async fn certify(cluster: &mut Cluster) -> Self {
        let package = cluster.prepare(0, build_publication());
        let guarantees = vec![certify(cluster, &package).await.guarantee().clone()];
        let mut exporter = Self { package, guarantees };
        assert_eq!(exporter.import(cluster).await, [""; 0]);
        exporter
    }

    /// Requires that every read, import and audit succeeds.
    pub async fn check_usable(&mut self, cluster: &mut Cluster) {
        let (client, mut failures) = (cluster.create_client(), self.import(cluster).await);
        for key in self.package.list_keys() {
            match self.package.read_by_key(&client, key, Source::Shards).await {
                Ok(true) => {}
                Ok(false) => failures.push(format!("read by {key}: wrong data")),
                Err(error) => failures.push(format!("read by {key}: {error}")),
            }
        }
        let root = GuaranteeKey::SegmentsRoot(self.package.exports.root().into());
        let segment = client.fetch_durable_segments(root, &[0]).await;
        failures.extend(segment.err().map(|error| format!("durable read by {root}: {error}")));
        for guarantee in &self.guarantees {
            let audit = client.audit(guarantee, Arc::new(BuiltinRefiner)).await;
            failures.extend(audit.err().map(|error| format!("audit: {error}")));
        }
        let receipt = client.collect_receipt(&self.guarantees[0]).await;
        failures.extend(receipt.err().map(|error| format!("new receipt: {error}")));
        let listed = client.list_guarantees(0, 0..Slot::MAX).await.unwrap();
        assert!(listed.iter().any(|guarantee| *guarantee.report() == self.package.report));
        assert!(failures.is_empty(), "{failures:#?}");
    }

    /// As [`Self::check_usable`], and again without the signers' caches and after a backfill.
    async fn check_usable_across_restart(&mut self, cluster: &mut Cluster) {
        assert!(cluster.wait_until_signing(4).await);
        self.check_usable(cluster).await;
        cluster.wipe_disk(0);
        cluster.restart(cluster.list_hosts()).await;
        assert!(cluster.wait_until_signing(4).await);
        let end_slot = cluster.get_slot() + MAX_BACKFILL_SLOTS;
        while !cluster.has_shards(0, std::slice::from_ref(&self.package)) {
            assert!(cluster.get_slot() < end_slot, "host 0 does not regain its shard");
            cluster.wait_slots(2).await;
        }
        self.check_usable(cluster).await;
    }

    /// Imports a segment by package hash and by segments root, and returns the failures.
    async fn import(&mut self, cluster: &mut Cluster) -> Vec<String> {
        let (client, mut failures) = (cluster.create_client(), Vec::new());
        let roots: [(_, RootIdentifier); 2] = [
            ("package hash", self.package.hash().into()),
            ("segments root", SegmentTreeRoot::from(self.package.exports.root()).into()),
        ];
        for (core, (name, root)) in (0..cluster.parameters().core_count()).rev().zip(roots) {
            let importer = cluster.prepare(core, PackageBuilder::compute(1).import(root, 0));
            match client.submit(&importer.signed, SubmitOptions::default()).await {
                Ok(receipt) => self.guarantees.push(receipt.guarantee().clone()),
                Err(error) => failures.push(format!("import by {name}: {error}")),
            }
        }
        failures
    }
}

fn build_publication() -> PackageBuilder {
    PackageBuilder::publish("state".into())
}

/// Returns a configuration with one long epoch, in which a pair stays in one group.
fn build_config(validator_count: ValIndex) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, validator_count);
    config.parameters.epoch_slots = 600;
    config
}

/// Distributes `FORGERY_COUNT` results of `forge` over all routes in turn, in the slots in which
/// `pair` is not assigned to core 0.
async fn distribute_from_other_cores(
    cluster: &mut Cluster,
    pair: Pair,
    forge: impl Fn(&mut Cluster, Slot) -> Forgery,
) {
    let peer = FaultyPeer::start(cluster, pair[0]);
    for route in Route::ALL.into_iter().cycle().take(FORGERY_COUNT / FORGERIES_PER_SLOT) {
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
        if cluster.find_core(pair, cluster.get_slot()) == Some(0) {
            cluster.wait_for_rotation().await;
        }
        let slot = cluster.get_slot();
        let forgeries = [(); FORGERIES_PER_SLOT].map(|()| forge(cluster, slot));
        if peer.distribute(route, &forgeries).await.is_empty() && route != Route::Listing {
            peer.distribute(Route::Announcement, &forgeries).await;
        }
    }
    cluster.wait_slots(20).await;
    cluster.restart([pair[0]]).await;
}

fn check_repeated_key(key: RepeatedKey, edit: fn(Forgery) -> Forgery) {
    run_with(build_config(9), async |cluster| {
        let (mut exporter, pair) = (Exporter::certify(cluster).await, cluster.get_pair(1));
        let forge =
            |cluster: &mut Cluster, slot| edit(cluster.forge(&exporter.package, key, pair, slot));
        distribute_from_other_cores(cluster, pair, forge).await;
        exporter.check_usable_across_restart(cluster).await;
    });
}

#[test]
fn uncertified_reports_with_its_erasure_root_do_not_hide_a_package() {
    check_repeated_key(RepeatedKey::ErasureRootWithWrongLength, Forgery::withhold_shards);
}

#[test]
fn certified_reports_with_its_erasure_root_do_not_hide_a_package() {
    check_repeated_key(RepeatedKey::ErasureRoot, |forgery| forgery);
}

#[test]
fn uncertified_reports_with_its_segments_root_do_not_hide_a_package() {
    check_repeated_key(RepeatedKey::SegmentsRoot, Forgery::withhold_shards);
}

#[test]
fn certified_reports_with_its_segments_root_do_not_hide_a_package() {
    check_repeated_key(RepeatedKey::SegmentsRoot, |forgery| forgery);
}

#[test]
fn uncertified_reports_from_other_cores_do_not_dispute_a_package() {
    check_repeated_key(RepeatedKey::PackageHash, Forgery::withhold_shards);
}

#[test]
fn certified_reports_from_other_cores_do_not_dispute_a_package() {
    check_repeated_key(RepeatedKey::PackageHash, |forgery| forgery);
}

/// The guarantors that core 0 has after `delay_slots` sign a second report for its package.
fn check_second_report(delay_slots: Slot, route: Route, edit: fn(Forgery) -> Forgery) {
    run_with(build_config(9), async |cluster| {
        let mut exporter = Exporter::certify(cluster).await;
        cluster.wait_slots(delay_slots).await;
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let forgery = cluster.forge(&exporter.package, RepeatedKey::PackageHash, pair, slot);
        let peer = FaultyPeer::start(cluster, pair[0]);
        peer.distribute(route, &[edit(forgery)]).await;
        exporter.check_usable(cluster).await;
        cluster.wait_slots(20).await;
        exporter.check_usable_across_restart(cluster).await;
    });
}

#[test]
fn uncertified_report_from_its_own_guarantors_does_not_dispute_a_package() {
    check_second_report(0, Route::Announcement, Forgery::withhold_shards);
}

/// One validator holds a second report, which the silent third might hold too.
#[test]
fn lookup_that_silent_validators_leave_undecided_succeeds_once_they_answer() {
    run_with(build_config(9), async |cluster| {
        let package = cluster.prepare(0, build_publication());
        certify(cluster, &package).await;
        let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
        let others = Vec::from_iter(cluster.list_hosts().filter(|host| !pair.contains(host)));
        cluster.kill(others.iter().copied());
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &[forgery]).await;
        cluster.restart(others.iter().copied().chain([pair[0]])).await;
        assert!(cluster.wait_until_signing(4).await);

        let (client, key) = (cluster.create_client(), GuaranteeKey::Package(package.hash()));
        cluster.isolate(&others[..3]);
        let end_outage = async {
            sleep(Duration::from_secs(8)).await;
            cluster.isolate(&[]);
        };
        let (is_equal, ()) =
            tokio::join!(package.read_by_key(&client, key, Source::Shards), end_outage);
        assert!(is_equal.unwrap());
    });
}

#[test]
fn certified_report_with_a_later_anchor_does_not_dispute_a_package() {
    check_second_report(20, Route::Push, |forgery| forgery);
}

#[test]
fn sole_report_of_a_package_hash_is_not_believed_if_another_core_signed_it() {
    run_with(build_config(9), async |cluster| {
        let (package, pair) = (prepare_small(cluster, 0), cluster.get_pair(1));
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        assert_eq!(peer.distribute(Route::Push, &[forgery]).await.len(), 8);

        let (client, key) = (cluster.create_client(), GuaranteeKey::Package(package.hash()));
        let result = client.fetch_segments_by_key(key, &[0]).await.map(|data| data.len());
        assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
        let importer = cluster.prepare(2, PackageBuilder::compute(1).import(package.hash(), 0));
        let lead = cluster.get_guarantors(2)[0];
        expect_refusal(Reason::UnknownRoot, submit_to(&client, lead, &importer.signed)).await;
    });
}

/// The observer reports a refine of the forged exports.
#[test]
fn guarantor_that_has_only_the_forged_report_does_not_import_from_it() {
    run_with(build_config(9), async |cluster| {
        let (lead, pair) = (cluster.get_guarantors(1)[0], cluster.get_pair(2));
        let disk = cluster.get_host(lead).disk.clone();
        disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
        let exporter = certify_small(cluster, 0).await;
        // Its guarantors would push again.
        cluster.restart(cluster.get_guarantors(0)).await;
        disk.set_fault(None);
        let forgery = cluster.forge(&exporter, RepeatedKey::PackageHash, pair, cluster.get_slot());
        let peer = FaultyPeer::start(cluster, pair[0]);
        assert!(peer.distribute(Route::Push, &[forgery]).await.contains(&lead));
        assert!(!cluster.has_shards(lead, std::slice::from_ref(&exporter)));

        let importer = cluster.prepare(1, PackageBuilder::compute(1).import(exporter.hash(), 0));
        submit_to(&cluster.create_client(), lead, &importer.signed).await.unwrap();
    });
}

/// An idle rollup exports the same state again while it and its guarantors are partitioned.
#[test]
fn uncertified_honest_copies_of_its_segments_root_do_not_hide_a_package() {
    // With twelve validators, the three shards of one group do not rebuild a package.
    let mut config = build_config(12);
    config.parameters.rotation_slots = 12;
    run_with(config, async |cluster| {
        let mut exporter = Exporter::certify(cluster).await;
        cluster.wait_slots(1).await;
        let (builder, group) = (cluster.create_client(), cluster.get_guarantors(0));
        // A group that is cut off refuses packages, and so does one that waits for its assurers' replies.
        // Its messages to the others are therefore emptied, so that they are refused at once.
        for host in group {
            let others = list_non_guarantors(cluster, 0);
            let other_ids = Vec::from_iter(others.into_iter().map(|other| get_peer(other).id));
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    Some(if other_ids.contains(&context.peer) {
                        Default::default()
                    } else {
                        message
                    })
                }));
        }
        let timeout = cluster.parameters().slot_duration() / 2;
        for index in 0..20 {
            let copy = cluster.prepare(0, build_publication().refine_gas_limit((1 << 30) + index));
            let options = SubmitOptions { timeout, ..SubmitOptions::default() };
            builder.submit(&copy.signed, options).await.unwrap_err();
            assert!(group.iter().all(|&host| cluster.observer.has_signed(host, &copy)));
        }
        cluster.restart(group).await;
        group.iter().for_each(|&host| cluster.get_host(host).behavior.lock().rewrite = None);
        cluster.wait_slots(60).await;
        exporter.check_usable_across_restart(cluster).await;
    });
}

#[test]
fn expired_package_does_not_hide_an_undecided_one_with_its_root() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 200;
    run_with(config, async |cluster| {
        let expired = cluster.prepare(0, build_publication());
        certify(cluster, &expired).await;
        // A later package in the same file delays the deletion.
        cluster.wait_slots(6).await;
        certify_small(cluster, 0).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(expired.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot + 3).await;
        let package = cluster.prepare(0, build_publication());
        certify(cluster, &package).await;
        cluster.kill(4..6);
        let root = GuaranteeKey::SegmentsRoot(package.exports.root().into());
        let found = cluster.create_client().find_durable_guarantee(root).await.unwrap();
        assert_eq!(found.package_hash(), package.hash());
    });
}
