//! Joining a network of which no address in `network.json` answers any more.
#![allow(clippy::unwrap_used)]

use std::{sync::Arc, time::Duration};

use coreguard_client::{Client, ClientConfig, Error};
use coreguard_node::{Environment, Node, Settings};
use coreguard_protocol::{Parameters, RecordList, Schedule, Validator, development};
use coreguard_runtime::{Clock, SystemClock};
use futures::future::join_all;
use tempfile::TempDir;

use crate::cluster::{Genesis, bind_loopback, get_parameters, get_planner, wait_until};

/// The first record covers nine epochs of 300 s.
const NETWORK_AGE: Duration = Duration::from_secs(3_600);
const CURRENT_EPOCH: u32 = 12;

#[tokio::test]
async fn client_and_node_get_the_schedule_from_a_bootstrap_peer() {
    let genesis_time_ms = (SystemClock.now() - NETWORK_AGE).as_millis() as u64;
    let mut genesis = Genesis::new(Parameters { genesis_time_ms, ..get_parameters(6) });
    let (network, directory) = (genesis.network.clone(), TempDir::new().unwrap());
    let start_node = async |key_id: u32, bootstrap_peers| {
        let (seed, path) =
            (development::get_seed(key_id), directory.path().join(key_id.to_string()));
        let settings = Settings { bootstrap_peers, ..Settings::default() };
        let environment = Environment::new(bind_loopback());
        Node::start(network.clone(), seed, path, settings, environment).await.unwrap()
    };

    // Half of the validators run, at addresses that only the second record names. They have no ledger.
    let moved_nodes = join_all((0..3).map(|key_id| start_node(key_id, Vec::new()))).await;
    for (validator, node) in genesis.state.validators.iter_mut().zip(&moved_nodes) {
        validator.address = node.local_address().into();
    }
    let bootstrap_peers =
        Vec::from_iter(genesis.state.validators[..3].iter().map(Validator::to_peer));
    let (planner, target) = (get_planner(), genesis.state.to_target(network.parameters()).unwrap());
    let record = planner.plan_record(moved_nodes[0].schedule(), CURRENT_EPOCH, &target).unwrap();
    let signed = record.unwrap().sign(&network.id(), &planner.seed.derive_signing_key());
    for node in &moved_nodes {
        node.schedule().extend(RecordList(vec![signed.clone()])).unwrap();
    }

    let result = genesis.create_client(1).fetch_epoch(CURRENT_EPOCH).await;
    assert!(matches!(result, Err(Error::NoValidatorAnswered)));
    let config = ClientConfig::new(Arc::new(Schedule::new(network.clone())), bind_loopback());
    let client =
        Client::new(ClientConfig { bootstrap_peers: bootstrap_peers[..1].to_vec(), ..config });
    let epoch = client.unwrap().fetch_epoch(CURRENT_EPOCH).await.unwrap();
    assert_eq!(epoch.roster(), &target.roster);

    // No record names this key, so no validator dials it.
    let new_node = start_node(100, bootstrap_peers).await;
    wait_until(|| new_node.schedule().end_epoch() > CURRENT_EPOCH).await;
}
