//! A validator that is syncing or slow costs a scatter few pushes, and still gets its shard.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::messages::kind;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 45;

fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(1, VALIDATOR_COUNT);
    config.parameters.rotation_slots = 12;
    config
}

/// Restarts `hosts`, which stay syncing while they get no listing.
async fn restart_as_syncing(cluster: &mut Cluster, hosts: &[HostIndex]) {
    for &host in hosts {
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            (context.kind != kind::LIST_GUARANTEES || !context.is_initiator).then_some(message)
        }));
    }
    cluster.restart(hosts.iter().copied()).await;
    cluster.wait_slots(1).await;
}

/// Returns the number of shards that the guarantors of core 0 push from now on.
fn count_pushes(cluster: &Cluster) -> Arc<Mutex<usize>> {
    let push_count = Arc::new(Mutex::new(0));
    for host in cluster.get_guarantors(0) {
        let count = push_count.clone();
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let key = (context.kind, context.is_initiator, context.message_index);
            *count.lock() += usize::from(key == (kind::PUSH_SHARD, true, 0));
            Some(message)
        }));
    }
    push_count
}

#[test]
fn stored_shard_is_not_pushed_again_after_the_quorum() {
    for absent_count in [0, 1] {
        run_with(create_config(), async |cluster| {
            let syncing_hosts = list_non_guarantors(cluster, 0)[..13].to_vec();
            cluster.kill(cluster.get_guarantors(0).into_iter().take(absent_count));
            restart_as_syncing(cluster, &syncing_hosts).await;
            // Its pushes reveal the absent guarantor.
            certify_small(cluster, 0).await;
            cluster.wait_slots(3).await;
            let (push_count, package) = (count_pushes(cluster), prepare_small(cluster, 0));
            let receipt = certify(cluster, &package).await;
            cluster.wait_slots(3).await;
            assert_eq!(*push_count.lock(), usize::from(VALIDATOR_COUNT) - 3);
            for host in syncing_hosts {
                assert!(has_stored_shard(cluster, host, receipt.guarantee()));
                assert!(cluster.observer.list_assured(host).is_empty());
            }
        });
    }
}

#[test]
fn shard_that_an_unconfirmed_clock_has_refused_is_pushed_again() {
    run_with(create_config(), async |cluster| {
        let syncing_hosts = list_non_guarantors(cluster, 0)[..13].to_vec();
        syncing_hosts.iter().for_each(|&host| cluster.get_host(host).set_clock_offset(5_000));
        cluster.restart(syncing_hosts.iter().copied()).await;
        cluster.wait_slots(1).await;
        let (push_count, package) = (count_pushes(cluster), prepare_small(cluster, 0));
        let receipt = certify(cluster, &package).await;
        let has_shard = |host| has_stored_shard(cluster, host, receipt.guarantee());
        assert!(!syncing_hosts.iter().copied().any(has_shard));
        syncing_hosts.iter().for_each(|&host| cluster.get_host(host).set_clock_offset(0));
        sleep(cluster.parameters().slot_duration() * 2).await;
        assert!(syncing_hosts.iter().copied().all(has_shard));
        let retry_count = *push_count.lock() - (usize::from(VALIDATOR_COUNT) - 3);
        let expected_counts = syncing_hosts.len()..=3 * syncing_hosts.len();
        assert!(expected_counts.contains(&retry_count), "{retry_count} retries");
    });
}

#[test]
fn quorum_that_needs_a_syncing_validator_follows_its_sync() {
    run_with(create_config(), async |cluster| {
        let syncing_hosts = list_non_guarantors(cluster, 0)[..18].to_vec();
        restart_as_syncing(cluster, &syncing_hosts).await;
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        let submit = async {
            client.submit(&package.signed, Default::default()).await.expect("all finish syncing");
            Instant::now()
        };
        let finish_sync = async {
            sleep(Duration::from_secs(1)).await;
            syncing_hosts
                .iter()
                .for_each(|&host| cluster.get_host(host).behavior.lock().rewrite = None);
            assert!(cluster.wait_until_signing(2).await);
            Instant::now()
        };
        let (receipt_instant, sync_instant) = tokio::join!(submit, finish_sync);
        assert!(receipt_instant <= sync_instant + cluster.parameters().slot_duration() * 2 / 3);
    });
}

#[test]
fn slow_validators_get_no_push_from_a_backup() {
    run_with(create_config(), async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        // The quorum needs them, and the transport does not yet call them unreachable.
        let slow_hosts = list_non_guarantors(cluster, 0)[..18].to_vec();
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        client.warm_up(0).await.expect("core 0 exists");
        let push_count = count_pushes(cluster);
        slow_hosts.iter().for_each(|&host| cluster.cpus.stall_host(host, Duration::from_secs(1)));
        client.submit(&package.signed, Default::default()).await.expect("all hosts resume");
        cluster.wait_slots(3).await;
        let retry_count = *push_count.lock() - (usize::from(VALIDATOR_COUNT) - 3);
        assert!(retry_count <= slow_hosts.len(), "{retry_count} retries");
    });
}
