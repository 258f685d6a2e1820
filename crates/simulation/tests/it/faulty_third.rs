//! The promises hold while a whole third of the validators lies, however fast it answers.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc, time::Duration};

use coreguard_client::{Error, PackageBuilder, Source, SubmitError, SubmitOptions};
use coreguard_coding::EncodedPackage;
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    ChainView, CoreIndex, Reason, SegmentTreeRoot, Slot, codec,
    messages::{MAX_GUARANTEES_PER_KEY, ShareHeader, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, Route,
};
use coreguard_store::{Fault, FaultKind};
use futures::future::join_all;

use crate::{outcomes::SEGMENT_KINDS, support::*};

/// Long enough for every validator's sweep to ask a given peer.
const SYNC_SLOTS: Slot = 120;

/// Replaces `hosts` with peers that each distribute `forgeries` over `route`.
async fn start_faulty_peers(
    cluster: &mut Cluster,
    hosts: &[HostIndex],
    route: Route,
    forgeries: &[Forgery],
) -> Vec<FaultyPeer> {
    let peers = Vec::from_iter(hosts.iter().map(|&host| FaultyPeer::start(cluster, host)));
    for peer in &peers {
        peer.distribute(route, forgeries).await;
    }
    peers
}

/// Pushes the shard of `host` alone. `peer` does not list or serve `forgery` afterwards.
pub async fn push_shard(cluster: &Cluster, peer: &FaultyPeer, host: HostIndex, forgery: &Forgery) {
    let index = cluster.parameters().get_shard_index(forgery.guarantee.core(), host);
    let shard = forgery.shards.as_ref().unwrap().get_shard(index).unwrap();
    let messages =
        [forgery.guarantee.encode(), shard.bundle_shard, shard.segment_shards, shard.justification];
    peer.send_request(host, kind::PUSH_SHARD, messages.into()).await.unwrap();
}

fn set_link_delay(cluster: &Cluster, hosts: &[HostIndex], delay_ms: u64) {
    let link = Link { delay: Duration::from_millis(delay_ms), ..cluster.link };
    hosts.iter().for_each(|&host| cluster.network.set_link(host, link));
}

#[test]
fn faulty_third_cannot_confirm_a_late_guarantee() {
    for validator_count in [9, 6] {
        run_with(ClusterConfig::new(1, validator_count), async |cluster| {
            let (group, pair) = (cluster.get_guarantors(0), cluster.get_pair(0));
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(40).await;
            let slot = package.signed.anchor_slot;
            let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
            let hosts = &group[..usize::from(validator_count / 3)];
            let _peers =
                start_faulty_peers(cluster, hosts, Route::Listing, from_ref(&forgery)).await;
            cluster.wait_slots(SYNC_SLOTS).await;
            let receipt = cluster.create_client().collect_receipt(&forgery.guarantee).await;
            assert!(receipt.is_err(), "{validator_count} validators certified a late guarantee");
            check_readable(cluster, &[package]).await;
        });
    }
}

#[test]
fn first_responders_cannot_substitute_a_report_of_another_core() {
    run(async |cluster| {
        let (package, pair) = (certify_small(cluster, 0).await, cluster.get_pair(1));
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, cluster.get_slot());
        let hosts = cluster.get_guarantors(1);
        let _peers = start_faulty_peers(cluster, &hosts, Route::Listing, &[forgery]).await;
        set_link_delay(cluster, &list_non_guarantors(cluster, 1), 100);
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn one_faulty_peer_and_two_non_assurers_cannot_substitute_a_report() {
    run(async |cluster| {
        let ([faulty, non_assurers @ ..], pair) = (cluster.get_guarantors(1), cluster.get_pair(1));
        cluster.isolate(&non_assurers);
        let package = certify_small(cluster, 0).await;
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, cluster.get_slot());
        let _peers = start_faulty_peers(cluster, &[faulty], Route::Listing, &[forgery]).await;
        set_link_delay(cluster, &list_non_guarantors(cluster, 1), 100);
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn slow_holders_do_not_make_a_certified_package_unknown() {
    run(async |cluster| {
        let (package, pair) = (certify_small(cluster, 0).await, cluster.get_pair(1));
        let forgeries = [(); MAX_GUARANTEES_PER_KEY].map(|()| {
            cluster.forge(&package, RepeatedKey::PackageHash, pair, cluster.get_slot() + 1)
        });
        cluster.wait_slots(1).await;
        let hosts = cluster.get_guarantors(1);
        let _peers = start_faulty_peers(cluster, &hosts, Route::Push, &forgeries).await;
        set_link_delay(cluster, &cluster.get_guarantors(2), 1_000);
        check_readable(cluster, &[package]).await;
    });
}

/// The pair denies holding the first report, whose certificate has exactly a quorum.
#[test]
fn second_certified_report_disputes_a_package_and_does_not_replace_it() {
    run(async |cluster| {
        let pair = cluster.get_pair(0);
        cluster.isolate(&cluster.get_guarantors(1)[..2]);
        let package = certify_small(cluster, 0).await;
        let slot = package.signed.anchor_slot;
        let forgery = cluster.forge(&package, RepeatedKey::PackageHash, pair, slot);
        let _peers = start_faulty_peers(cluster, &pair, Route::Push, &[forgery]).await;
        let result = package.read_back(&cluster.create_client(), Source::Shards).await;
        assert!(matches!(result, Ok(true) | Err(Error::Disputed(_))), "{result:?}");
    });
}

/// Checks the result of an import by hash at a lead that, like its 16 nearest peers, has only a
/// report that the guarantors of `forging_core` forged. The certified package is of core 0.
fn check_import_beside_misled_peers(forging_core: CoreIndex) {
    run_with(ClusterConfig::new(1, 27), async |cluster| {
        let pair = cluster.get_pair(forging_core);
        let hosts = Vec::from_iter((0..9).flat_map(|core| cluster.get_guarantors(core)));
        let (faulty, non_assurers, holders) = (&hosts[..9], &hosts[9..17], &hosts[17..]);
        set_link_delay(cluster, holders, 100);
        // The round-trip times must reflect the delay.
        cluster.wait_slots(1).await;
        let disks =
            Vec::from_iter(non_assurers.iter().map(|&host| cluster.get_host(host).disk.clone()));
        let fault = Fault { kind: FaultKind::NoSpace, after_operations: 0 };
        disks.iter().for_each(|disk| disk.set_fault(Some(fault)));
        let exporter = certify_small(cluster, 0).await;
        let peers = start_faulty_peers(cluster, faulty, Route::Listing, &[]).await;
        disks.iter().for_each(|disk| disk.set_fault(None));

        let forgery =
            cluster.forge(&exporter, RepeatedKey::PackageHash, pair, exporter.signed.anchor_slot);
        join_all(peers.iter().map(|peer| peer.distribute(Route::Push, from_ref(&forgery)))).await;

        let importer = cluster.prepare(3, PackageBuilder::compute(1).import(exporter.hash(), 0));
        let result = submit_to(&cluster.create_client(), non_assurers[0], &importer.signed).await;
        // The importer is guaranteed, but the faulty third does not assure it.
        assert_eq!(result.unwrap_err().reason, Reason::NoQuorum);
        // The observer reports a refine of the forged exports.
        assert!(cluster.observer.has_signed(non_assurers[0], &importer));
    });
}

#[test]
fn nearest_peers_cannot_make_a_guarantor_import_from_another_cores_report() {
    check_import_beside_misled_peers(1);
}

#[test]
fn nearest_peers_cannot_hide_a_dispute_from_an_importing_guarantor() {
    check_import_beside_misled_peers(0);
}

/// The survey lists the forgeries first, and each has R holders, of which one never answers.
#[test]
fn backdated_reports_with_a_stalling_holder_do_not_prevent_an_import() {
    let mut config = ClusterConfig::new(1, 9);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (10, 600);
    run_with(config, async |cluster| {
        let (pair, slot) = (cluster.get_pair(1), cluster.get_slot());
        cluster.wait_for_slot(slot + 1).await;
        let exporter = certify_small(cluster, 0).await;
        cluster.wait_for_slot(slot + 2).await;

        let peer = FaultyPeer::start(cluster, pair[0]);
        cluster.get_host(pair[1]).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (!SEGMENT_KINDS.contains(&context.kind)).then_some(message)
        }));
        let [first, second] = cluster.get_pair(0);
        for anchor_slot in [[slot; 30].as_slice(), &[slot + 2; MAX_GUARANTEES_PER_KEY]].concat() {
            let forgery = cluster.forge(&exporter, RepeatedKey::SegmentsRoot, pair, anchor_slot);
            for host in [pair[1], first, second] {
                push_shard(cluster, &peer, host, &forgery).await;
            }
            peer.distribute(Route::Announcement, &[forgery.withhold_shards()]).await;
        }

        let root = SegmentTreeRoot::from(exporter.exports.root());
        let importer = cluster.prepare(2, PackageBuilder::compute(1).import(root, 0));
        let lead = cluster.get_guarantors(2)[0];
        submit_to(&cluster.create_client(), lead, &importer.signed).await.unwrap();
    });
}

/// A faulty lead obtains an honest signature, pushes to two validators that are then cut off, and
/// denies the guarantee.
#[test]
fn expired_package_gets_no_receipt_from_a_faulty_lead() {
    run(async |cluster| {
        let (package, [lead, cosigner]) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let third = cluster.get_guarantors(0)[2];
        cluster.kill([third]);
        let (peer, bundle) = (FaultyPeer::start(cluster, lead), package.bundle.encoded());
        let header = ShareHeader { core: 0, shard_count: 9, mappings: Default::default() };
        let messages = vec![codec::encode(&header), bundle.clone()];
        peer.send_request(cosigner, kind::SHARE_BUNDLE, messages).await.unwrap();
        assert!(cluster.observer.has_signed(cosigner, &package));
        let shards = EncodedPackage::encode(cluster.parameters().code(), bundle, &package.exports);
        let guarantee = sign_guarantee(cluster, package.report.clone());
        let withheld = Forgery { guarantee, shards: Some(Arc::new(shards)) };

        let mut holders = Vec::from_iter(cluster.list_hosts());
        for slot in cluster.parameters().get_signing_window(package.signed.anchor_slot) {
            let group = cluster.schedule.get_epoch_at(slot).unwrap().get_guarantors(0, slot);
            holders.retain(|host| !group.unwrap().contains(host));
        }
        for &host in &holders[..2] {
            push_shard(cluster, &peer, host, &withheld).await;
        }
        let builder = cluster.create_client();
        cluster.isolate(&holders[..2]);
        cluster.wait_slots(20).await;
        cluster.restart([third]).await;
        let result = builder.submit(&package.signed, SubmitOptions::default()).await;

        cluster.isolate(&[]);
        peer.distribute(Route::Listing, from_ref(&withheld)).await;
        cluster.wait_slots(SYNC_SLOTS).await;
        let has_receipt = builder.collect_receipt(&withheld.guarantee).await.is_ok();
        let is_expired = matches!(result, Err(SubmitError::Expired(_)));
        assert!(!(is_expired && has_receipt), "the package has a receipt after {result:?}");
    });
}
