//! Clients and validators that move.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Client, ClientConfig};
use coreguard_network::{Endpoint, EndpointConfig, Role, simulation::get_address};
use coreguard_protocol::{
    AddressAnnouncement, ChainView, Hash, PeerDetails, codec,
    messages::{GuaranteeKey, kind},
};
use coreguard_runtime::{Clock, TokioClock};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, get_peer};
use futures::FutureExt;
use tokio::time::sleep;

use crate::support::*;

const NEW_HOST: HostIndex = 100;

/// Starts an endpoint with the key of the stopped `host` at `NEW_HOST`, and announces that address.
async fn announce_move(cluster: &Cluster, host: HostIndex) -> Endpoint {
    let (key, network_id) = (cluster.get_host(host).get_key(), cluster.schedule.network().id());
    let config = EndpointConfig::new(key.to_secret_bytes(), network_id, Role::Validator);
    let endpoint = cluster.network.start_endpoint(NEW_HOST, config, cluster.link);
    let address = get_address(NEW_HOST).to_string().parse().unwrap();
    let announcement = AddressAnnouncement::sign(&network_id, &key, 1, Some(address));
    let request = codec::encode(&(Some(announcement), None::<Hash>));
    for other in cluster.list_running_hosts() {
        exchange(&endpoint, other, kind::EXCHANGE_ADDRESSES, &[&request]).await.unwrap();
    }
    endpoint
}

#[test]
fn client_finds_an_address_that_is_announced_after_its_dial_has_failed() {
    run(async |cluster| {
        let (client, peer) = (cluster.create_client(), get_peer(0));
        cluster.kill([0]);
        client.endpoint().connect(&peer).await.unwrap_err();
        sleep(Duration::from_secs(40)).await;

        let _endpoint = announce_move(cluster, 0).await;
        sleep(Duration::from_secs(12)).await;
        client.endpoint().connect(&peer).await.unwrap();
    });
}

/// As [`announce_move`]. The endpoint answers status requests as host 1 does.
async fn start_moved_validator(cluster: &mut Cluster, host: HostIndex) {
    cluster.kill([host]);
    let endpoint = announce_move(cluster, host).await;
    let status = cluster.get_host(1).get_status().unwrap().sync;
    tokio::spawn(async move {
        while let Some(mut incoming) = endpoint.accept().await {
            let reply = match incoming.kind {
                kind::GET_NODE_STATUS => codec::encode(&status),
                kind::CHECK_MAY_STOP => codec::encode(&true),
                _ => continue,
            };
            incoming.stream.send(reply).await.unwrap();
            incoming.stream.finish();
        }
    });
}

#[test]
fn status_reaches_a_moved_validator_whose_old_address_has_another_key() {
    run(async |cluster| {
        start_moved_validator(cluster, 0).await;
        let config = EndpointConfig::new([9; 32], cluster.schedule.network().id(), Role::Validator);
        let _other = cluster.network.start_endpoint(0, config, cluster.link);
        let client = cluster.create_client();
        let status = client.fetch_network_status().await.unwrap();
        assert!(status.validators[0].is_ok(), "{:?}", status.validators[0]);
        let peer = client.get_reached_peer(status.epoch.get_validator(0));
        assert_eq!(peer.addr, get_address(NEW_HOST).into());
    });
}

#[test]
fn status_reaches_a_replaced_validator_at_its_announced_address() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let successor = cluster.replace_validator(0, 10);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
        start_moved_validator(cluster, 0).await;
        // The first request for records dials the validators of `network.json`.
        let client = cluster.create_client();
        client.schedule().extend(cluster.schedule.get_records(0, usize::MAX)).unwrap();
        let status = client.fetch_network_status().await.unwrap();
        assert!(status.replaced_validators[0].may_stop, "{:?}", status.replaced_validators);
    });
}

#[test]
fn status_reaches_a_moved_predecessor_whose_tenure_a_jump_has_overtaken() {
    let mut config = ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = 150;
    run_with(config, async |cluster| {
        let successor = cluster.replace_validator(0, 10_000);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        certify_small(cluster, 0).await;
        move_host(cluster, 0, get_address(NEW_HOST).to_string()).await;
        cluster.wait_slots(30).await;
        cluster.set_clocks_ahead(2_400);
        // In the second case, the validators load the announcement from their disks.
        for restarted_hosts in [vec![], vec![1, 2, 3, 4, 5, successor]] {
            cluster.restart(restarted_hosts).await;
            cluster.wait_slots(30).await;
            let status = cluster.create_client().fetch_network_status().await.unwrap();
            assert!(status.replaced_validators[0].may_stop, "{:?}", status.replaced_validators);
        }

        // The announcement is removed after retention has ended by the running time.
        cluster.wait_slots(150).await;
        let request = codec::encode(&(None::<AddressAnnouncement>, Some(Hash::default())));
        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 1, kind::EXCHANGE_ADDRESSES, &[&request]).await;
        assert_eq!(codec::decode::<Vec<AddressAnnouncement>>(&reply.unwrap()[0]).unwrap(), []);
    });
}

fn get_moved_peer(host: HostIndex) -> PeerDetails {
    PeerDetails { addr: get_address(NEW_HOST + host).into(), ..get_peer(host) }
}

/// Restarts `host` at the address of [`get_moved_peer`], and announces `public_address`.
async fn move_host(cluster: &mut Cluster, host: HostIndex, public_address: String) {
    cluster.hosts[usize::from(host)].settings.public_address = public_address.parse().ok();
    cluster.start_node_at(host, NEW_HOST + host).await.unwrap();
}

fn get_client_config(cluster: &Cluster) -> ClientConfig {
    let time_ms = cluster.get_host(5).get_status().unwrap().sync.time_ms;
    let clock: Arc<dyn Clock> = Arc::new(TokioClock::new(Duration::from_millis(time_ms)));
    let socket = cluster.network.bind(1_000, cluster.link);
    ClientConfig {
        clock,
        seed: [1; 32].into(),
        ..ClientConfig::new(cluster.schedule.clone(), socket)
    }
}

#[test]
fn validators_that_all_move_at_once_connect_through_one_bootstrap_peer() {
    run(async |cluster| {
        // In the second move, every stored announcement is stale.
        for first_host in [NEW_HOST, 2 * NEW_HOST] {
            cluster.kill(0..9);
            let peer = PeerDetails { addr: get_address(first_host).into(), ..get_peer(0) };
            for host in 0..9 {
                let settings = &mut cluster.hosts[usize::from(host)].settings;
                settings.public_address = get_address(first_host + host).to_string().parse().ok();
                settings.bootstrap_peers = vec![peer.clone()];
                cluster.start_node_at(host, first_host + host).await.unwrap();
            }
            sleep(Duration::from_secs(30)).await;
            for host in 0..9 {
                let status = cluster.get_host(host).get_status().unwrap();
                assert_eq!(status.network.connected_validators, 8, "host {host}");
            }
            certify_small(cluster, 0).await;
        }
    });
}

#[test]
fn status_asks_every_bootstrap_peer_that_is_silent_at_its_scheduled_address() {
    run(async |cluster| {
        cluster.kill(0..9);
        for host in 0..9 {
            move_host(cluster, host, get_address(NEW_HOST + host).to_string()).await;
        }
        let bootstrap_peers = (0..9).map(get_moved_peer).collect();
        let client = Client::new(ClientConfig { bootstrap_peers, ..get_client_config(cluster) });
        let status = client.unwrap().fetch_network_status().await.unwrap();
        assert!(status.validators.iter().all(Result::is_ok), "{:?}", status.validators);
    });
}

#[test]
fn one_shot_calls_wait_for_a_slow_name_server() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let key = GuaranteeKey::Package(certify_small(cluster, 0).await.signed.hash());
        let guarantee = cluster.create_client().find_guarantee(key).await.unwrap();
        // The validators look nothing up, because host 0 dials them.
        move_host(cluster, 0, "localhost:9000".into()).await;
        sleep(Duration::from_secs(30)).await;
        // The quorum now needs host 0.
        cluster.kill([1]);
        let create_client = || {
            let resolver = Arc::new(|_| {
                sleep(Duration::from_secs(10)).map(|()| Ok(vec![get_address(NEW_HOST)])).boxed()
            });
            Client::new(ClientConfig { resolver, ..get_client_config(cluster) }).unwrap()
        };
        let status = create_client().fetch_network_status().await.unwrap();
        assert!(status.validators[0].is_ok(), "{:?}", status.validators[0]);
        create_client().collect_receipt(&guarantee).await.unwrap();
        assert_eq!(create_client().list_guarantees(0, 0..u32::MAX).await.unwrap().len(), 1);
    });
}

#[test]
fn replaced_validator_is_released_after_its_successor_has_moved() {
    for is_down_during_move in [false, true] {
        run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
            let successor = cluster.replace_validator(0, 20);
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
            cluster.kill(is_down_during_move.then_some(0));
            move_host(cluster, successor, get_address(NEW_HOST + successor).to_string()).await;
            sleep(Duration::from_secs(30)).await;
            cluster.restart(is_down_during_move.then_some(0)).await;
            sleep(Duration::from_secs(40)).await;
            let status = cluster.create_client().fetch_network_status().await.unwrap();
            assert!(status.replaced_validators[0].may_stop, "{:?}", status.replaced_validators);
        });
    }
}
