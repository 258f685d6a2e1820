//! A restarted validator soon signs and assures, and until then denies no shard.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use coreguard_client::SubmitOptions;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, codec,
    messages::{GuaranteeKey, ListPosition, kind},
};
use coreguard_simulation::{
    Cluster, ClusterConfig, FaultyPeer, Forgery, HostIndex, RepeatedKey, TestPackage, get_peer,
};
use futures::future::join_all;
use tokio::{task::JoinHandle, time::sleep};

use crate::support::*;

const PACKAGES_PER_CORE: usize = 20;

fn create_config() -> ClusterConfig {
    ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 45) }
}

/// Certifies 300 packages in about a slot, which is more than one request copies.
async fn certify_burst(cluster: &mut Cluster) -> Vec<Arc<TestPackage>> {
    let (client, mut packages) = (cluster.create_client(), Vec::new());
    for _ in 0..PACKAGES_PER_CORE {
        let cores = 0..cluster.parameters().core_count();
        let batch = Vec::from_iter(cores.map(|core| prepare_small(cluster, core)));
        let submit = async |package: &Arc<TestPackage>| {
            client.submit(&package.signed, SubmitOptions::default()).await.unwrap()
        };
        join_all(batch.iter().map(submit)).await;
        packages.extend(batch);
    }
    packages
}

/// Returns a new report of `core` that its guarantors have signed.
fn forge_report(cluster: &mut Cluster, core: CoreIndex) -> Forgery {
    let (template, pair) = (prepare_small(cluster, core), cluster.get_pair(core));
    cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, cluster.get_slot())
}

/// Has the last host push 300 reports to all but host 0. Unlike a guarantor, it repeats no push.
async fn push_to_other_hosts(cluster: &mut Cluster) -> Vec<Forgery> {
    let (core_count, last_host) = (cluster.parameters().core_count(), cluster.list_hosts().end - 1);
    let cores = (0..PACKAGES_PER_CORE).flat_map(|_| 0..core_count);
    let forgeries = Vec::from_iter(cores.map(|core| forge_report(cluster, core)));
    let peer = FaultyPeer::start(cluster, last_host);
    for batch in forgeries.chunks(30) {
        let pushes = batch.iter().flat_map(|each| (1..last_host).map(move |host| (host, each)));
        join_all(pushes.map(|(host, forgery)| peer.push_shard(host, forgery))).await;
    }
    forgeries
}

/// Gives `host` a queueing delay of about 20 ms.
fn delay_timers(cluster: &Cluster, host: HostIndex) -> JoinHandle<()> {
    let cpus = cluster.cpus.clone();
    tokio::spawn(async move {
        loop {
            cpus.stall_host(host, Duration::from_millis(64));
            sleep(Duration::from_millis(71)).await;
        }
    })
}

/// Restarts host 0 under load, and returns the kind and the keys of each request that it sends.
async fn restart_busy_host(cluster: &mut Cluster) -> mpsc::Receiver<(u8, Vec<GuaranteeKey>)> {
    let (sender, requests) = mpsc::channel();
    cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        if context.is_initiator {
            let is_copy = context.kind == kind::FIND_GUARANTEES;
            let keys = is_copy.then(|| codec::decode_sequence(&message).unwrap());
            let _ = sender.send((context.kind, keys.unwrap_or_default()));
        }
        Some(message)
    }));
    delay_timers(cluster, 0);
    cluster.restart([0]).await;
    requests
}

fn has_synced(cluster: &Cluster) -> bool {
    !cluster.get_host(0).get_status().unwrap().is_syncing
}

#[test]
fn busy_validator_signs_and_assures_within_two_slots_and_copies_each_guarantee_once() {
    run_with(create_config(), async |cluster| {
        // The validator measures its load before it reaches a peer.
        cluster.isolate(&[0]);
        let requests = restart_busy_host(cluster).await;
        sleep(Duration::from_secs(3)).await;
        let forgeries = push_to_other_hosts(cluster).await;
        cluster.isolate(&[]);
        let has_quorum = |cluster: &Cluster| {
            let node = cluster.get_host(0).node.as_ref().unwrap();
            node.count_connections().live_count >= cluster.parameters().quorum()
        };
        assert!(cluster.wait_until(1, has_quorum).await);
        assert!(cluster.wait_until(2, has_synced).await);

        let requests = Vec::from_iter(requests.try_iter());
        let listing_count = requests.iter().filter(|each| each.0 == kind::LIST_GUARANTEES).count();
        let key_count: usize = requests.iter().map(|(_, keys)| keys.len()).sum();
        assert!(listing_count <= 12, "{listing_count} listings");
        assert_eq!(key_count, forgeries.len());

        let package = certify_small(cluster, 0).await;
        sleep(Duration::from_secs(1)).await;
        let assured = cluster.observer.list_assured(0);
        assert!(assured.iter().any(|other| other.hash() == package.hash()));
    });
}

#[test]
fn silent_third_does_not_delay_the_first_sync() {
    let silent_kinds: [&'static [u8]; 2] = [&[kind::LIST_GUARANTEES], &[kind::FIND_GUARANTEES]];
    for kinds in silent_kinds {
        run_with(create_config(), async |cluster| {
            cluster.kill([0]);
            push_to_other_hosts(cluster).await;
            (1..=14).for_each(|host| cluster.stall_replies(host, kinds));
            for _ in 0..3 {
                cluster.wipe_disk(0);
                cluster.restart([0]).await;
                assert!(cluster.wait_until(2, has_synced).await);
            }
        });
    }
}

/// Without a ledger, only the listings of 29 peers show the missed reports.
#[test]
fn busy_validator_copies_the_guarantees_of_open_slots_once_for_all_listers() {
    run_with(create_config(), async |cluster| {
        cluster.kill([0]);
        (1..45).for_each(|host| cluster.stall_replies(host, &[kind::LEDGER]));
        let packages = certify_burst(cluster).await;
        cluster.wait_slots(12).await;
        let requests = restart_busy_host(cluster).await;
        let has_guarantees = |cluster: &Cluster| {
            cluster.get_host(0).get_status().unwrap().store.record_count >= packages.len() as u64
        };
        assert!(cluster.wait_until(20, has_guarantees).await);
        // The comparison copies each guarantee, and then the admission of the candidates.
        let key_count: usize = requests.try_iter().map(|(_, keys)| keys.len()).sum();
        assert!(key_count <= 2 * packages.len(), "{key_count} keys for {}", packages.len());
    });
}

/// The replay of the ledger's log races with the start of the holdings, so one restart shows little.
#[test]
fn restarted_validator_denies_no_shard_and_assures_once_it_signs() {
    run(async |cluster| {
        // Only host 0 holds these reports, so the ledger certifies none.
        let (peer, client) = (FaultyPeer::start(cluster, 8), cluster.create_client());
        for _ in 0..100 {
            let forgery = forge_report(cluster, 0);
            assert!(peer.push_shard(0, &forgery).await.is_some(), "host 0 does not assure");
            sleep(Duration::from_secs(1)).await;
            cluster.restart([0]).await;
            let position = codec::encode(&ListPosition::from(&forgery.guarantee));
            let mut is_synced = false;
            while !is_synced {
                sleep(Duration::from_millis(100)).await;
                is_synced = has_synced(cluster);
                let check = async {
                    let host = get_peer(0);
                    let stream =
                        client.endpoint().open(&host, kind::CHECK_SHARDS, TrafficClass::Reads);
                    let mut stream = stream.await.ok()?;
                    stream.send(position.clone()).await.ok()?;
                    stream.finish();
                    codec::decode::<Vec<bool>>(&stream.receive(100).await.ok()?).ok()
                };
                assert_ne!(check.await, Some(vec![false]));
            }
        }
    });
}
