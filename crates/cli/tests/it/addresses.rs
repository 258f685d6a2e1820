//! Validators that move, DNS names, and the authority's metrics and pending changes.

use std::{
    fs,
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
};

use coreguard_client::Client;
use coreguard_protocol::{AddressAnnouncement, Network, PeerDetails, Seed, SigningKey};
use coreguard_recovery::AddressBook;
use coreguard_runtime::SystemClock;
use serde_json::json;

use crate::{
    harness::{Process, Workspace, wait_until},
    http::{get_metric, get_path},
    operator::{format_config, reserve_address},
};

const PLAN: &str = "--key authority.key --desired-state desired.toml";

/// Creates a network whose desired state has DNS names.
fn create_network(workspace: &Workspace) {
    let ports = [(); 6].map(|()| reserve_address().port());
    let mut state = workspace.run_text("keygen --output builder.key --cores 0");
    for (index, port) in ports.iter().enumerate() {
        state +=
            &workspace.run_text(&format!("keygen --output {index}.key --address localhost:{port}"));
    }
    workspace.write_file("desired.toml", state);
    workspace.run_text("keygen --output authority.key");
    let parameters = "--slot-ms 500 --tickets-per-validator 0";
    workspace.run_text(&format!("network create {PLAN} --output network.json {parameters}"));
}

fn start_node(workspace: &Workspace, index: usize, extra_config: &str) -> Process {
    workspace.write_file(&format!("{index}.toml"), format_config(index) + extra_config);
    workspace.spawn_command(&format!("node --config {index}.toml"))
}

/// Starts validator `index` on a new port, and returns the address that it announces.
fn move_node(workspace: &Workspace, index: usize, host: &str) -> (Process, String) {
    let port = reserve_address().port();
    let config =
        format!("listen_address = '127.0.0.1:{port}'\nsettings.public_address = '{host}:{port}'");
    (start_node(workspace, index, &config), format!("{host}:{port}"))
}

fn wait_until_all_answer(workspace: &Workspace) {
    wait_until(|| {
        let output = workspace.run_command("status --network network.json --samples 0 --json");
        let status = serde_json::from_slice(&output.stdout).unwrap_or(json!({}));
        status["unreachable_validators"] == json!([])
    });
}

/// Sends `offers` to validator 5, and returns its announcements, or `None` if it does not answer.
#[tokio::main(flavor = "current_thread")]
async fn exchange_addresses(
    network: &Network,
    offers: &[AddressAnnouncement],
) -> Option<Vec<AddressAnnouncement>> {
    let client = Client::connect(network.clone()).unwrap();
    let book = AddressBook::new(
        client.endpoint().clone(),
        client.schedule().clone(),
        Arc::new(SystemClock),
    );
    let peer = network.first_record().roster.validators[5].to_peer();
    for offer in offers {
        book.exchange_with(&peer, Some(offer.clone()), false).await.then_some(())?;
    }
    book.exchange_with(&peer, None, true).await.then(|| book.list_announcements())
}

#[test]
fn moved_validators_are_reached_at_their_announced_addresses() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let network = Network::from_json(&workspace.read_text("network.json")).unwrap();
    let [first, second, third, fourth, fifth, last] =
        [0, 1, 2, 3, 4, 5].map(|index| start_node(&workspace, index, ""));
    wait_until_all_answer(&workspace);
    drop((first, second));
    let (first, _) = move_node(&workspace, 0, "127.0.0.1");
    let (second, second_address) = move_node(&workspace, 1, "localhost");
    wait_until_all_answer(&workspace);
    // The quorum is five, and every client starts with the old addresses.
    workspace.generate_file("file", 1_000);
    workspace.run_json(
        "submit --network network.json --key builder.key --core 0 --file file --receipt receipt",
    );
    let package_hash =
        workspace.run_json("verify --network network.json receipt")["package_hash"].take();
    workspace.run_json(&format!(
        "receipt --network network.json --package {}",
        package_hash.as_str().unwrap()
    ));

    wait_until(|| exchange_addresses(&network, &[]).unwrap().len() == 2);
    let mut offers = exchange_addresses(&network, &[]).unwrap();
    drop(first);
    let (first, first_address) = move_node(&workspace, 0, "localhost");
    wait_until(|| {
        let state = fs::read(workspace.get_path("5.data/state/addresses")).unwrap_or_default();
        let text = String::from_utf8_lossy(&state);
        text.contains(&first_address) && text.contains(&second_address)
    });
    let expected = exchange_addresses(&network, &[]).unwrap();
    assert_ne!(expected, offers);

    // Validator 5 restarts alone, and gets the old announcement, an altered one and a stranger's.
    drop((first, second, third, fourth, fifth, last));
    let _last = start_node(&workspace, 5, "");
    wait_until(|| exchange_addresses(&network, &[]).as_ref() == Some(&expected));
    offers.push(AddressAnnouncement { sequence: u64::MAX, ..offers[0].clone() });
    offers.push(AddressAnnouncement::sign(&network.id(), &SigningKey::new([1; 32]), 1, None));
    assert_eq!(exchange_addresses(&network, &offers).unwrap(), expected);

    // Validator 0 returns to the schedule's address with an empty disk, after its clock was ahead.
    let key = workspace.read_text("0.key").parse::<Seed>().unwrap().derive_signing_key();
    let from_future =
        AddressAnnouncement::sign(&network.id(), &key, 1 << 60, first_address.parse().ok());
    assert!(exchange_addresses(&network, &[from_future]).unwrap() != expected);
    fs::remove_dir_all(workspace.get_path("0.data")).unwrap();
    let _first = start_node(&workspace, 0, "");
    let withdrawal = AddressAnnouncement::sign(&network.id(), &key, (1 << 60) + 1, None);
    wait_until(|| exchange_addresses(&network, &[]).unwrap().contains(&withdrawal));
}

#[test]
fn authority_reports_why_it_is_not_ready() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let (_authority, line) = workspace.start_service(&format!(
        "network authority --network network.json {PLAN} --listen 127.0.0.1:0"
    ));
    let address: SocketAddr = line.trim().split_once("http://").unwrap().1.parse().unwrap();
    let get_gauge = |name| get_metric(address, &format!("coreguard_authority_{name}"));
    wait_until(|| get_gauge("publication_failing") == 1.0);
    get_path(address, "/ready").assert_status(503, "the quorum is 5");
    get_path(address, "/health").assert_status(200, "ok");

    let _nodes = [0, 1, 2, 3, 4].map(|index| start_node(&workspace, index, ""));
    wait_until(|| get_gauge("ready") == 1.0);
    assert!(get_gauge("remaining_seconds") > 300.0);
    workspace.write_file("desired.toml", "validators = 1");
    wait_until(|| get_gauge("desired_state_invalid") == 1.0);
    get_path(address, "/ready").assert_status(503, "desired.toml is invalid");
}

#[test]
fn status_shows_a_signed_change_of_the_rollups_before_it_takes_effect() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let _nodes = [0, 1, 2, 3, 4, 5].map(|index| start_node(&workspace, index, ""));
    let status = "status --network network.json --samples 0";
    wait_until_all_answer(&workspace);
    let before = workspace.run_json(status);
    assert_eq!(before["pending_rollups"], json!([]));

    let state = fs::read_to_string(workspace.get_path("desired.toml")).unwrap();
    let revoked = &workspace.run_json("show-key --key builder.key --cores 0")["authorizer_hashes"];
    let state = state.replace("cores = [0]", "cores = [1]");
    workspace.write_file("desired.toml", format!("revoked = {revoked}\n{state}"));
    let sign =
        format!("network authority --network network.json {PLAN} --once --horizon-epochs 99");
    wait_until(|| workspace.run_command(&sign).status.success());
    let after = workspace.run_json(status);
    for (field, core, epoch) in [("rollups", 0, "end_epoch"), ("pending_rollups", 1, "start_epoch")]
    {
        let [rollup] = &after[field].as_array().unwrap()[..] else { panic!("{after}") };
        assert_eq!(
            [&rollup["core"], &rollup[epoch]],
            [&json!(core), &before["schedule_end_epoch"]]
        );
    }
}

#[test]
fn network_that_was_created_on_ipv4_is_reached_after_a_move_to_ipv6() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let _others = [1, 2, 3, 4, 5].map(|index| start_node(&workspace, index, ""));
    let port = reserve_address().port();
    let _moved = start_node(&workspace, 0, &format!("settings.public_address = '[::1]:{port}'"));
    wait_until_all_answer(&workspace);
}

#[test]
fn validator_that_announces_a_name_listens_on_ipv6() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let network = Network::from_json(&workspace.read_text("network.json")).unwrap();
    let port = reserve_address().port();
    let _node = start_node(&workspace, 0, &format!("settings.public_address = 'localhost:{port}'"));
    let id = network.first_record().roster.validators[0].to_peer().id;
    let peer = PeerDetails { id, addr: SocketAddr::from((Ipv6Addr::LOCALHOST, port)).into() };
    wait_until(|| is_reachable(&network, &peer));
}

#[tokio::main(flavor = "current_thread")]
async fn is_reachable(network: &Network, peer: &PeerDetails) -> bool {
    Client::connect(network.clone()).unwrap().endpoint().connect(peer).await.is_ok()
}
