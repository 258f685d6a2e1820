//! The requests that an import by package hash costs. All times are virtual.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{PackageBuilder, ReportCheck, SubmitOptions};
use coreguard_protocol::{CoreIndex, ValIndex, messages::kind};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, Route, TestPackage,
};
use coreguard_store::{Fault, FaultKind};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::support::*;

/// The three guarantors' samples.
const MAX_LOOKUP_COUNT: usize = 3 * 80;
/// A stream may repeat each call, and the builder may repeat a package that was refused.
const MAX_OVERLOADED_LOOKUP_COUNT: usize = 4 * MAX_LOOKUP_COUNT;

/// The requests of validators for one package hash.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct RequestCounts {
    lookup_count: usize,
    survey_count: usize,
}

/// Certifies one importer of `parent` on each of `cores` at once. Returns the requests per importer.
async fn count_requests(
    cluster: &mut Cluster,
    parent: &TestPackage,
    cores: Range<CoreIndex>,
) -> RequestCounts {
    let counts = Arc::new(Mutex::new(RequestCounts::default()));
    let key = encode_key(parent);
    for host in cluster.list_hosts() {
        let (counts, key) = (counts.clone(), key.clone());
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            if context.is_initiator && message.starts_with(&key) {
                let counts = &mut *counts.lock();
                counts.lookup_count += usize::from(context.kind == kind::FIND_GUARANTEES);
                counts.survey_count += usize::from(context.kind == kind::SURVEY_KEY);
            }
            Some(message)
        }));
    }
    let importers = Vec::from_iter(cores.map(|core| {
        let work = PackageBuilder::compute(1).import(parent.hash(), 0);
        (cluster.create_client(), cluster.prepare(core, work))
    }));
    let submissions = importers.iter().map(|(client, importer)| {
        let options = SubmitOptions { report_check: ReportCheck::Skip, ..Default::default() };
        client.submit(&importer.signed, options)
    });
    join_all(submissions).await.into_iter().for_each(|receipt| drop(receipt.unwrap()));
    let RequestCounts { lookup_count, survey_count } = *counts.lock();
    RequestCounts {
        lookup_count: lookup_count.div_ceil(importers.len()),
        survey_count: survey_count.div_ceil(importers.len()),
    }
}

fn build_large_config(validator_count: ValIndex) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, validator_count);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (10, 600);
    config.block_ms = Some(6_000);
    config
}

fn check_lookups_per_import(validator_count: ValIndex) {
    run_with(build_large_config(validator_count), async |cluster| {
        let parent = certify_small(cluster, 0).await;
        let healthy = count_requests(cluster, &parent, 1..3).await;
        assert_eq!(healthy, RequestCounts { lookup_count: MAX_LOOKUP_COUNT, survey_count: 0 });

        cluster.cpus.set_count(1.0);
        let start = Instant::now();
        let overloaded = count_requests(cluster, &parent, 3..13).await;
        assert!(start.elapsed() > Duration::from_secs(2), "no overload: {:?}", start.elapsed());
        assert!(
            overloaded.lookup_count <= MAX_OVERLOADED_LOOKUP_COUNT && overloaded.survey_count == 0,
            "{overloaded:?}"
        );
    });
}

#[test]
fn lookups_per_import_are_bounded_among_90_validators() {
    check_lookups_per_import(90);
}

#[test]
fn lookups_per_import_are_bounded_among_135_validators() {
    check_lookups_per_import(135);
}

/// Returns one slot after the ledger has closed the anchor slot of `package`.
async fn wait_until_closed(cluster: &Cluster, package: &TestPackage) {
    let is_closed = |cluster: &Cluster| {
        cluster.observer.get_ledger_state().header().closed_end > package.signed.anchor_slot
    };
    assert!(cluster.wait_until(30, is_closed).await);
    cluster.wait_slots(1).await;
}

/// Returns a core whose guarantors are not `group`.
fn find_other_core(cluster: &Cluster, group: [HostIndex; 3]) -> CoreIndex {
    let is_other =
        |&core: &CoreIndex| cluster.get_guarantors(core).iter().all(|host| !group.contains(host));
    (0..cluster.parameters().core_count()).find(is_other).unwrap()
}

fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.epoch_slots = 600;
    config
}

#[test]
fn parent_of_a_closed_slot_needs_no_lookup() {
    run_with(build_config(), async |cluster| {
        let (parent, group) = (certify_small(cluster, 0).await, cluster.get_guarantors(0));
        assert_eq!(count_requests(cluster, &parent, 1..2).await.lookup_count, 3 * 8);
        wait_until_closed(cluster, &parent).await;
        let core = find_other_core(cluster, group);
        assert_eq!(
            count_requests(cluster, &parent, core..core + 1).await,
            RequestCounts::default()
        );
    });
}

/// Certifies a package of core 0. The returned host has only a forged report of it, and cannot copy the other.
async fn certify_with_misled_lead(cluster: &mut Cluster) -> (HostIndex, Arc<TestPackage>) {
    let (lead, pair) = (cluster.get_guarantors(1)[0], cluster.get_pair(0));
    let (parent, disk) = (prepare_small(cluster, 0), cluster.get_host(lead).disk.clone());
    let report_hash = parent.report.hash().0;
    cluster.get_host(lead).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        let is_copy = context.is_initiator
            && context.kind != kind::LEDGER
            && message.windows(report_hash.len()).any(|window| window == report_hash);
        Some(if is_copy { Bytes::new() } else { message })
    }));
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    let guarantee = certify(cluster, &parent).await.guarantee().clone();
    // Its guarantors would push again.
    cluster.restart(cluster.get_guarantors(0)).await;
    disk.set_fault(None);
    let forgery = cluster.forge(&parent, RepeatedKey::PackageHash, pair, guarantee.slot());
    let peer = FaultyPeer::start(cluster, pair[0]);
    assert!(peer.distribute(Route::Push, &[forgery]).await.contains(&lead));
    drop(peer);
    cluster.restart([pair[0]]).await;
    assert!(!has_stored_shard(cluster, lead, &guarantee));
    (lead, parent)
}

/// The observer reports a refine of the forged exports.
async fn check_import(cluster: &mut Cluster, lead: HostIndex, parent: &TestPackage) {
    let core = (0..cluster.parameters().core_count())
        .find(|&core| cluster.get_guarantors(core).contains(&lead))
        .unwrap();
    let importer = cluster.prepare(core, PackageBuilder::compute(1).import(parent.hash(), 0));
    submit_to(&cluster.create_client(), lead, &importer.signed).await.unwrap();
    cluster.wait_slots(1).await;
}

#[test]
fn guarantor_that_lacks_a_certified_report_of_a_closed_slot_does_not_import_from_the_other() {
    run_with(build_config(), async |cluster| {
        let (lead, parent) = certify_with_misled_lead(cluster).await;
        wait_until_closed(cluster, &parent).await;
        check_import(cluster, lead, &parent).await;
    });
}

/// The slot is open, and the lead asks a sample by calls.
#[test]
fn sample_shows_a_guarantor_the_certified_report_that_it_lacks() {
    run_with(build_large_config(84), async |cluster| {
        let (lead, parent) = certify_with_misled_lead(cluster).await;
        check_import(cluster, lead, &parent).await;
    });
}
