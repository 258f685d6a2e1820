//! The server's client, when validators are not at their scheduled addresses.

use std::{net::UdpSocket, sync::Arc};

use coreguard_node::{Environment, Node, RpcSettings, Settings};
use coreguard_protocol::{PeerDetails, PeerId, development};
use coreguard_refine::build_development_network;
use coreguard_rpc::Server;
use jsonrpsee::core::client::ClientT;
use serde_json::Value;
use tempfile::TempDir;

use crate::fixture::*;

/// Starts five of six validators, and returns once a package has a receipt through the server of
/// validator 0. The first `moved_count` do not answer at their scheduled addresses. With
/// `is_behind_nat`, neither does validator 0 at the address that it announces.
async fn certify_after_move(moved_count: usize, is_behind_nat: bool) {
    let silent_sockets = [(); 6].map(|()| UdpSocket::bind(ANY_ADDRESS).unwrap());
    let environments = bind_environments();
    let get_local = |environment: &Environment| environment.socket.local_addr().unwrap();
    let local_addresses = environments.each_ref().map(get_local);
    let scheduled = (0..6).map(|index| match index < moved_count {
        true => silent_sockets[index].local_addr().unwrap(),
        false => local_addresses[index],
    });
    let builder = get_builder_key().public();
    let network = build_development_network(build_parameters(), scheduled, builder, 100).unwrap();
    let bootstrap_peer = PeerDetails {
        id: PeerId(network.first_record().roster.validators[1].ed25519),
        addr: local_addresses[1].into(),
    };
    let directory = TempDir::new().unwrap();
    let mut test = TestNetwork { network, servers: Vec::new(), nodes: Vec::new(), directory };
    for (index, environment) in environments.into_iter().enumerate().take(5) {
        let public_address = match is_behind_nat && index == 0 {
            true => silent_sockets[0].local_addr().unwrap(),
            false => local_addresses[index],
        };
        let settings = Settings {
            public_address: Some(public_address.to_string().parse().unwrap()),
            bootstrap_peers: vec![bootstrap_peer.clone()],
            ..Settings::default()
        };
        let seed = development::get_seed(index as u32);
        let path = test.directory.path().join(index.to_string());
        let node = Node::start(test.network.clone(), seed, path.clone(), settings, environment);
        let node = Arc::new(node.await.unwrap());
        let settings = RpcSettings { listen_address: Some(ANY_ADDRESS), ..Default::default() };
        test.servers.push(Server::start(node.clone(), path, settings).unwrap());
        test.nodes.push(node);
    }
    for (node, server) in test.nodes.iter().zip(&test.servers) {
        wait_until(async || node.get_status().network.connected_validators == 4).await;
        wait_until(async || send_get(server, "/ready").await.0 == 200).await;
    }
    let first_slot = test.get_current_slot() + 2;
    wait_until(async || test.get_current_slot() >= first_slot).await;

    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    // The server that submits keeps the receipt, so it is not the one that is asked for it.
    let [rpc, other_rpc] = [0, 1].map(|index| connect_http(&test.servers[index]));
    let _: Value =
        other_rpc.request("coreguard_submitAndWait", build_submit_params(&package)).await.unwrap();
    // This needs the assurances of all five, and so that of the server's own validator.
    let params = jsonrpsee::rpc_params![jam_types::AnyBytes(package.hash().0.to_vec().into())];
    wait_until(async || {
        let receipt = rpc.request::<Value, _>("coreguard_receipt", params.clone()).await;
        receipt.is_ok_and(|receipt| !receipt.is_null())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn server_works_after_all_validators_have_moved() {
    certify_after_move(6, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn server_reaches_its_own_validator_behind_a_nat_without_hairpinning() {
    certify_after_move(1, true).await;
}
