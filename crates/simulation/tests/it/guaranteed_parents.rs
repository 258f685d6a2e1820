//! Importers that are certified while their parents are only guaranteed.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Cursor, Follower, PackageBuilder, PackageFilter};
use coreguard_network::{Endpoint, simulation::Link};
use coreguard_protocol::{
    ChainView, CoreIndex, RootIdentifier, SegmentTreeRoot, development, messages::kind,
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};

use crate::{follow::collect_hashes, support::*};

/// Replaces a validator that guarantees neither core 0 nor core 1, and pushes shards in its name.
pub struct ShardSender {
    host: HostIndex,
    endpoint: Endpoint,
}

impl ShardSender {
    pub fn start(cluster: &mut Cluster) -> Self {
        let host = cluster.get_guarantors(2)[0];
        Self { host, endpoint: cluster.impersonate(host) }
    }

    async fn push_shards(&self, cluster: &Cluster, package: &TestPackage, hosts: &[HostIndex]) {
        let guarantee = sign_guarantee(cluster, package.report.clone());
        for &host in hosts.iter().filter(|&&host| host != self.host) {
            let shard_index = cluster.parameters().get_shard_index(guarantee.core(), host);
            let shard = package.shards.get_shard(shard_index).unwrap();
            let messages: [&[u8]; 4] = [
                &guarantee.encode(),
                &shard.bundle_shard,
                &shard.segment_shards,
                &shard.justification,
            ];
            exchange(&self.endpoint, host, kind::PUSH_SHARD, &messages).await.unwrap();
        }
    }

    pub async fn push_to_signers(&self, cluster: &Cluster, package: &TestPackage) {
        self.push_shards(cluster, package, &cluster.get_pair(package.signed.core)).await;
    }

    pub async fn push_to_all(&self, cluster: &Cluster, package: &TestPackage) {
        self.push_shards(cluster, package, &Vec::from_iter(cluster.list_hosts())).await;
    }
}

fn prepare_importer(
    cluster: &mut Cluster,
    core: CoreIndex,
    parent: impl Into<RootIdentifier>,
) -> Arc<TestPackage> {
    let work = build_work(cluster, 10).import(parent.into(), 0);
    cluster.prepare(core, work)
}

fn start_follower(cluster: &mut Cluster) -> Follower {
    let filter = PackageFilter { cores: [0, 1].into(), builder: None };
    cluster.create_client().follow(Cursor::new(cluster.schedule.network(), filter, 0)).unwrap()
}

#[test]
fn importer_and_its_descendant_wait_for_an_exporter_that_only_its_signers_hold() {
    for (core, is_by_hash) in [(0, true), (0, false), (1, true), (1, false)] {
        run_with(ClusterConfig::new(1, 18), async |cluster| {
            let (sender, exporter) = (ShardSender::start(cluster), prepare_small(cluster, 0));
            let importer = match is_by_hash {
                true => prepare_importer(cluster, core, exporter.hash()),
                false => {
                    prepare_importer(cluster, core, SegmentTreeRoot::from(exporter.exports.root()))
                }
            };
            sender.push_to_signers(cluster, &exporter).await;
            sender.push_to_all(cluster, &importer).await;
            cluster.wait_slots(1).await;
            let descendant = prepare_importer(cluster, 0, importer.hash());
            let unrelated = prepare_small(cluster, 0);
            sender.push_to_all(cluster, &descendant).await;
            sender.push_to_all(cluster, &unrelated).await;
            // A listing of two thirds ends before the signers answer.
            for host in cluster.get_pair(0) {
                let delay = Duration::from_millis(100);
                cluster.network.set_link(host, Link { delay, ..cluster.link });
            }
            let mut follower = start_follower(cluster);
            assert_eq!(collect_hashes(cluster, &mut follower, 1).await, [unrelated.hash()]);
            sender.push_to_all(cluster, &exporter).await;
            for package in [exporter, importer, descendant] {
                assert_eq!(follower.next_package().await.unwrap().package_hash(), package.hash());
            }
        });
    }
}

#[test]
fn importer_waits_only_for_its_own_builder_and_until_its_slot_is_settled() {
    run_with(ClusterConfig::new(1, 18), async |cluster| {
        let (sender, own) = (ShardSender::start(cluster), prepare_small(cluster, 0));
        let key = development::get_seed(777).derive_signing_key();
        let work = PackageBuilder::publish(vec![1].into()).build().unwrap();
        let signed = work.sign(cluster.schedule.network(), 1, cluster.get_slot(), &key);
        let (foreign, mut hashes) = (cluster.observer.register(signed), Vec::new());
        for exporter in [foreign, own] {
            let importer = prepare_importer(cluster, 0, exporter.hash());
            sender.push_to_signers(cluster, &exporter).await;
            sender.push_to_all(cluster, &importer).await;
            hashes.push(importer.hash());
        }
        let mut follower = start_follower(cluster);
        assert_eq!(collect_hashes(cluster, &mut follower, 2).await, hashes[..1]);
        assert!(follower.is_order_uncertain());
        let slot_count = cluster.parameters().get_settled_slot(0);
        assert_eq!(collect_hashes(cluster, &mut follower, slot_count).await, hashes[1..]);
        assert!(follower.is_order_uncertain());
    });
}

#[test]
fn importer_by_root_waits_for_an_exporter_of_an_earlier_slot_or_is_uncertain() {
    for is_scattered in [true, false] {
        run_with(ClusterConfig::new(1, 18), async |cluster| {
            let (sender, exporter) = (ShardSender::start(cluster), prepare_small(cluster, 0));
            sender.push_to_signers(cluster, &exporter).await;
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
            let importer =
                prepare_importer(cluster, 0, SegmentTreeRoot::from(exporter.exports.root()));
            sender.push_to_all(cluster, &importer).await;
            let mut follower = start_follower(cluster);
            assert_eq!(collect_hashes(cluster, &mut follower, 2).await, []);
            if is_scattered {
                sender.push_to_all(cluster, &exporter).await;
                assert_eq!(follower.next_package().await.unwrap().package_hash(), exporter.hash());
            }
            assert_eq!(follower.next_package().await.unwrap().package_hash(), importer.hash());
            assert_eq!(follower.is_order_uncertain(), !is_scattered);
        });
    }
}

#[test]
fn audit_waits_for_a_parent_until_its_slot_is_settled() {
    for is_scattered in [true, false] {
        run(async |cluster| {
            let (sender, parent) = (ShardSender::start(cluster), prepare_small(cluster, 0));
            let child = prepare_importer(cluster, 1, parent.hash());
            sender.push_to_all(cluster, &child).await;
            let (client, guarantee) =
                (cluster.create_client(), sign_guarantee(cluster, child.report.clone()));
            let audit =
                client.audit_until_settled(&guarantee, Arc::new(coreguard_refine::BuiltinRefiner));
            let (audit, ()) = tokio::join!(Box::pin(audit), async {
                cluster.wait_slots(3).await;
                if is_scattered {
                    sender.push_to_all(cluster, &parent).await;
                }
            });
            assert_eq!(audit.unwrap().unverified_dependencies.is_empty(), is_scattered);
        });
    }
}

/// With relayed shards, the signers of an exporter can be the last validators that store it.
#[test]
fn importer_waits_for_an_exporter_that_no_guarantor_lists_or_is_uncertain() {
    for (is_by_hash, has_holder) in [(true, true), (true, false), (false, true), (false, false)] {
        run_with(ClusterConfig::new(1, 18), async |cluster| {
            let (sender, exporter) = (ShardSender::start(cluster), prepare_small(cluster, 0));
            let importer = match is_by_hash {
                true => prepare_importer(cluster, 0, exporter.hash()),
                false => {
                    prepare_importer(cluster, 0, SegmentTreeRoot::from(exporter.exports.root()))
                }
            };
            sender.push_to_all(cluster, &importer).await;
            if has_holder {
                let holder = cluster.get_guarantors(3)[0];
                sender.push_shards(cluster, &exporter, &[holder]).await;
                // A listing of two thirds ends before the holder answers.
                let delay = Duration::from_millis(100);
                cluster.network.set_link(holder, Link { delay, ..cluster.link });
            }
            let mut follower = start_follower(cluster);
            if has_holder {
                assert_eq!(collect_hashes(cluster, &mut follower, 1).await, []);
                sender.push_to_all(cluster, &exporter).await;
                assert_eq!(follower.next_package().await.unwrap().package_hash(), exporter.hash());
            }
            assert_eq!(follower.next_package().await.unwrap().package_hash(), importer.hash());
            assert_eq!(follower.is_order_uncertain(), !has_holder);
        });
    }
}
