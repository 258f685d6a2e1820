//! With every validator honest and up, each package ends in a receipt or as expired.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc, time::Duration};

use coreguard_client::{Cursor, PackageFilter, SubmitError, SubmitOptions};
use coreguard_protocol::{
    ChainView, VerifiedReceipt,
    messages::{GuaranteeKey, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, Route, TestPackage,
};

use crate::{follow::collect_hashes, support::*};

async fn resume(
    cluster: &mut Cluster,
    package: &TestPackage,
) -> Result<VerifiedReceipt, SubmitError> {
    let options = SubmitOptions { timeout: Duration::from_secs(300), ..Default::default() };
    cluster.create_client().submit(&package.signed, options).await
}

/// Has a package guaranteed while only `holder_count` validators run. Returns it and the others,
/// which start again after its distribution window.
pub async fn guarantee_in_minority(
    cluster: &mut Cluster,
    holder_count: usize,
) -> (Arc<TestPackage>, Vec<HostIndex>) {
    let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
    let others = [&group[..], &list_non_guarantors(cluster, 0)].concat().split_off(holder_count);
    cluster.kill(others.clone());
    submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
    let settled_slot = cluster.parameters().get_settled_slot(package.signed.anchor_slot);
    cluster.wait_for_slot(settled_slot + 1).await;
    cluster.restart(others.clone()).await;
    (package, others)
}

/// Sends no shards from the guarantors of core 0 until the package's slot is settled. All other
/// validators copy its guarantee.
async fn guarantee_without_shards(cluster: &mut Cluster) -> Arc<TestPackage> {
    const SHARD_KINDS: [u8; 3] = [kind::PUSH_SHARD, kind::PUSH_SHARD_EARLY, kind::GET_SHARD];
    let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
    for host in group {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (!SHARD_KINDS.contains(&context.kind)).then_some(message)
        }));
    }
    submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
    cluster.wait_slots(32).await;
    group.into_iter().for_each(|host| cluster.get_host(host).behavior.lock().rewrite = None);
    package
}

#[test]
fn package_gets_a_final_answer_with_each_number_of_holders() {
    for validator_count in [6, 9, 12] {
        let fault_count = usize::from(validator_count / 3);
        for holder_count in 2..=2 * fault_count {
            run_with(ClusterConfig::new(1, validator_count), async |cluster| {
                let (package, _) = guarantee_in_minority(cluster, holder_count).await;
                let result = resume(cluster, &package).await;
                let is_expected = match result {
                    Err(SubmitError::Expired(_)) => holder_count <= fault_count,
                    _ => result.is_ok() && holder_count > fault_count,
                };
                assert!(is_expected, "{holder_count} of {validator_count} holders: {result:?}");
            });
        }
    }
}

#[test]
fn package_stays_expired_after_restarts_and_disk_wipes() {
    run(async |cluster| {
        let (package, others) = guarantee_in_minority(cluster, 3).await;
        assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));
        cluster.kill(cluster.list_hosts());
        others[..3].iter().for_each(|&host| cluster.wipe_disk(host));
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(20).await;
        assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));
        assert!(others.iter().all(|&host| !cluster.has_shards(host, from_ref(&package))));
    });
}

#[test]
fn package_whose_guarantee_spread_without_its_shards_expires() {
    run(async |cluster| {
        let group = cluster.get_guarantors(0);
        let package = guarantee_without_shards(cluster).await;
        cluster.restart(group).await;
        assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));

        let client = cluster.create_client();
        let key = GuaranteeKey::Report(package.report.hash());
        let guarantee = client.find_guarantee(key).await.unwrap();
        cluster.wait_slots(40).await;
        client.collect_receipt(&guarantee).await.unwrap_err();
    });
}

/// Six of nine deny the shard once its slot is settled, so it is too late for the signers to supply it.
#[test]
fn expired_package_gets_no_receipt_although_its_signers_can_still_supply_it() {
    run(async |cluster| {
        let package = guarantee_without_shards(cluster).await;
        for _ in 0..2 {
            assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));
            cluster.restart(list_non_guarantors(cluster, 0)).await;
            cluster.wait_slots(20).await;
        }
        assert!(!cluster.observer.is_certified(&package));
    });
}

#[test]
fn expired_report_stays_uncertified_after_disks_return() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let others = list_non_guarantors(cluster, 0);
        cluster.kill(others.clone());
        submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
        let disks = [group[1], group[2]].map(|host| (host, cluster.get_host(host).disk.snapshot()));
        disks.iter().for_each(|&(host, _)| cluster.wipe_disk(host));
        cluster.wait_slots(20).await;
        cluster.restart([&group[1..], &others].concat()).await;
        assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));

        for (host, disk) in disks {
            cluster.replace_disk(host, disk);
            cluster.restart([host]).await;
        }
        for host in others {
            cluster.wait_slots(20).await;
            cluster.wipe_disk(host);
            cluster.restart([host]).await;
        }
        cluster.wait_slots(40).await;
        assert!(matches!(resume(cluster, &package).await, Err(SubmitError::Expired(_))));
        assert!(!cluster.observer.is_certified(&package));
    });
}

#[test]
fn follower_passes_an_abandoned_report_before_it_expires() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 120;
    run_with(config, async |cluster| {
        let (package, pair) = (prepare_small(cluster, 0), cluster.get_pair(0));
        let anchor_slot = package.signed.anchor_slot;
        let forgery =
            Forgery { guarantee: sign_guarantee(cluster, package.report.clone()), shards: None };
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Announcement, &[forgery]).await;
        cluster.restart([pair[0]]).await;
        let filter = PackageFilter { cores: [0].into(), builder: None };
        let cursor = Cursor::new(cluster.schedule.network(), filter, 0);
        let mut follower = cluster.create_client().follow(cursor).unwrap();
        assert_eq!(collect_hashes(cluster, &mut follower, 28).await, []);
        assert!(follower.cursor().get_first_open_slot() > anchor_slot);
    });
}

/// Three of six hold the package, of which one is down and one is replaced.
#[test]
fn predecessor_is_needed_until_its_successor_has_a_package_with_few_holders() {
    run_with(ClusterConfig { epoch_count: 3, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(2, 100);
        cluster.publish_schedule().await;
        cluster.kill([5]);
        let package = certify_small(cluster, 0).await;
        cluster.wait_for_slot(40).await;
        cluster.kill([0]);
        [3, 4].into_iter().for_each(|host| cluster.wipe_disk(host));
        cluster.restart([3, 4, 5, successor]).await;
        let client = cluster.create_client();
        let fetch_may_stop =
            async || client.fetch_network_status().await.unwrap().replaced_validators[0].may_stop;
        for _ in 0..40 {
            assert!(!fetch_may_stop().await || cluster.has_shards(successor, from_ref(&package)));
            cluster.wait_slots(1).await;
        }
        assert!(fetch_may_stop().await);
        for host in [3, 4, 5, successor] {
            assert!(cluster.has_shards(host, from_ref(&package)), "host {host} lacks its shard");
        }
    });
}

/// With 12 validators, R is only a third, so the other two thirds can let a readable package expire.
#[test]
fn side_of_a_partition_serves_a_package_only_if_it_cannot_expire() {
    for holder_count in [4, 5] {
        run_with(ClusterConfig::new(1, 12), async |cluster| {
            let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
            let others =
                [&group[..], &list_non_guarantors(cluster, 0)].concat().split_off(holder_count);
            cluster.kill(others.clone());
            let client = cluster.create_client();
            submit_to(&client, group[0], &package.signed).await.unwrap_err();
            let found = client.find_durable_guarantee(GuaranteeKey::Package(package.hash())).await;
            let settled_slot = cluster.parameters().get_settled_slot(package.signed.anchor_slot);
            cluster.wait_for_slot(settled_slot + 1).await;
            cluster.restart(others).await;
            let result = resume(cluster, &package).await;
            assert_eq!(result.is_ok(), holder_count == 5, "{result:?}");
            assert_eq!(found.is_ok(), result.is_ok(), "{holder_count} holders: {found:?}");
        });
    }
}
