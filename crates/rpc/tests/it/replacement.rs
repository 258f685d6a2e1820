//! The metrics of a successor that runs before its term.

use std::sync::Arc;

use coreguard_client::Client;
use coreguard_node::{Environment, Node, RpcSettings, Settings};
use coreguard_protocol::{Parameters, PeerId, RecordList, Validator, development};
use coreguard_rpc::Server;

use crate::fixture::*;

/// Starts six validators, and a successor of validator 0 whose term starts with the next epoch.
async fn start_with_successor() -> (TestNetwork, Arc<Node>, Server) {
    // The test runs in the last of the 100 epochs that the first record covers.
    let mut parameters =
        Parameters { rotation_slots: 10, retention_slots: 50, ..build_parameters() };
    parameters.genesis_time_ms -= u64::from(parameters.get_epoch_start(99) * parameters.slot_ms);
    let test = TestNetwork::start(parameters).await;
    let (seed, environment) = (development::get_seed(6), Environment::bind(ANY_ADDRESS).unwrap());
    let mut record = test.network.first_record().clone();
    record.first_epoch = record.epochs().end;
    Arc::make_mut(&mut record.roster).validators[0] =
        Validator::new(&seed, environment.socket.local_addr().unwrap());
    let authority = development::get_authority_seed().derive_signing_key();
    let records = RecordList(vec![record.sign(&test.network.id(), &authority)]);
    let path = test.directory.path().join("successor");
    let node =
        Node::start(test.network.clone(), seed, path.clone(), Settings::default(), environment);
    let successor = Arc::new(node.await.unwrap());
    let settings = RpcSettings { listen_address: Some(ANY_ADDRESS), ..Default::default() };
    let server = Server::start(successor.clone(), path, settings).unwrap();
    for node in test.nodes.iter().chain([&successor]) {
        node.schedule().extend(records.clone()).unwrap();
    }
    wait_until(async || !successor.get_status().is_syncing).await;
    (test, successor, server)
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_does_not_count_towards_the_quorum_before_its_term() {
    let (test, successor, _server) = start_with_successor().await;
    let successor_id = PeerId(successor.public_key());
    wait_until(async || test.nodes[1].get_peer_state(&successor_id).is_connected).await;
    for node in &test.nodes[4..] {
        node.close().await;
        let id = PeerId(node.public_key());
        wait_until(async || !test.nodes[1].get_peer_state(&id).is_connected).await;
    }
    let server = &test.servers[1];
    wait_until(async || send_get(server, "/ready").await.1.contains("4 validators are connected"))
        .await;
    let expected = "\ncoreguard_connected_validators 3\n";
    wait_until(async || send_get(server, "/metrics").await.1.contains(expected)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_counts_no_guarantee_before_its_term_as_late() {
    let (test, successor, server) = start_with_successor().await;
    let builder = Client::connect(test.network.clone()).unwrap();
    builder.wait_for_slot(test.get_current_slot() + 2).await;
    let package = test.sign_package(0, &build_file(100), &get_builder_key());
    builder.submit(&package, Default::default()).await.unwrap();
    wait_until(async || successor.get_status().store.record_count > 0).await;
    let (_, metrics) = send_get(&server, "/metrics").await;
    assert!(metrics.contains("\ncoreguard_late_guarantees_total 0\n"), "{metrics}");
}
