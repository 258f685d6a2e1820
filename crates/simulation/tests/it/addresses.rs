//! Clients and validators that move.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_network::{EndpointConfig, Role, simulation::get_address};
use coreguard_protocol::{AddressAnnouncement, ChainView, Hash, codec, messages::kind};
use coreguard_simulation::{HostIndex, get_peer};
use tokio::time::sleep;

use crate::support::*;

const NEW_HOST: HostIndex = 100;

#[test]
fn client_finds_an_address_that_is_announced_after_its_dial_has_failed() {
    run(async |cluster| {
        let (client, peer) = (cluster.create_client(), get_peer(0));
        cluster.kill([0]);
        client.endpoint().connect(&peer).await.unwrap_err();
        sleep(Duration::from_secs(40)).await;

        let (key, network_id) = (cluster.get_host(0).get_key(), cluster.schedule.network().id());
        let config = EndpointConfig::new(key.to_secret_bytes(), network_id, Role::Validator);
        let endpoint = cluster.network.start_endpoint(NEW_HOST, config, cluster.link);
        let address = get_address(NEW_HOST).to_string().parse().unwrap();
        let announcement = AddressAnnouncement::sign(&network_id, &key, 1, Some(address));
        let request = codec::encode(&(Some(announcement), None::<Hash>));
        for host in cluster.list_running_hosts() {
            exchange(&endpoint, host, kind::EXCHANGE_ADDRESSES, &[&request]).await.unwrap();
        }
        sleep(Duration::from_secs(12)).await;
        client.endpoint().connect(&peer).await.unwrap();
    });
}
