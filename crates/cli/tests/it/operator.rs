//! A network made by hand from secret keys, as an operator would make it.

use std::{
    io::{self, Write},
    iter::repeat_with,
    net::{SocketAddr, TcpListener, UdpSocket},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self as unix, UnixListener},
    },
    sync::{Arc, Mutex},
};

use coreguard_protocol::{
    ChainView, Network, RecordList, Schedule, ScheduleRecord, Seed, hex::to_hex,
};
use coreguard_runtime::{Clock, SystemClock};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Process, Workspace, get_text, wait_until};

#[test]
fn core_with_more_than_four_builders_is_reported() {
    let workspace = Workspace::new();
    workspace.run_json("keygen --output authority.key");
    let generate_entry = |index| {
        workspace.run_text(&format!("keygen --output {index}.key --address 127.0.0.1:1{index}"))
    };
    let mut desired_state: String = (0..6).map(generate_entry).collect();
    for count in 1..=5 {
        desired_state += &workspace.run_text(&format!("keygen --output b{count}.key --cores 1"));
        desired_state += "quota = { packages_per_slot = 1 }\n";
        workspace.write_file("desired.toml", &desired_state);
        let output = workspace.run_command(&format!(
            "network create --key authority.key --desired-state desired.toml --output {count}.json"
        ));
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{log}");
        assert_eq!(log.contains("core 1 has 5"), count == 5, "{log}");
        assert_eq!(log.contains("builders"), count == 5, "{log}");
    }
}

#[test]
fn block_ms_comes_from_the_option_or_the_desired_state() {
    let workspace = Workspace::new();
    workspace.run_json("keygen --output authority.key");
    let generate_entry = |index| {
        workspace.run_text(&format!("keygen --output {index}.key --address 127.0.0.1:1{index}"))
    };
    let validators: String = (0..6).map(generate_entry).collect();
    let cases = [
        ("", "", Ok(1_000)),
        ("", "--block-ms 250", Ok(250)),
        ("block_ms = 500", "", Ok(500)),
        (
            "block_ms = 500",
            "--block-ms 250",
            Err("--block-ms is 250, but desired.toml has block_ms = 500"),
        ),
        ("block_ms = 5", "", Err("block_ms is 5, but must be from 100 to 60000")),
    ];
    for (index, (line, option, expected)) in cases.into_iter().enumerate() {
        workspace.write_file("desired.toml", format!("{line}\n{validators}"));
        let command = format!(
            "network create --key authority.key --desired-state desired.toml --output {index}.json {option}"
        );
        match expected {
            Ok(block_ms) => {
                assert_eq!(workspace.run_json(command.trim_end())["first_block_ms"], block_ms)
            }
            Err(message) => {
                let log =
                    String::from_utf8(workspace.run_command(command.trim_end()).stderr).unwrap();
                assert!(log.contains(message), "{log}");
            }
        }
    }
}

#[test]
fn network_from_keygen_accepts_a_new_rollup_and_a_new_validator() {
    let workspace = Workspace::new();
    let mut entries = Vec::new();
    let addresses = [(); 6].map(|()| reserve_address());
    for (index, address) in addresses.iter().enumerate() {
        entries
            .push(workspace.run_text(&format!("keygen --output {index}.key --address {address}")));
        workspace.write_file(&format!("{index}.toml"), format_config(index));
    }
    let mut desired_state = entries.concat();
    workspace.write_file("desired.toml", &desired_state);
    workspace.run_json("keygen --output authority.key");
    let plan = "--key authority.key --desired-state desired.toml --horizon-epochs 4";
    let create = format!(
        "network create {plan} --output network.json --slot-ms 500 --epoch-slots 2 --rotation-slots 2 --tickets-per-validator 0"
    );
    assert_eq!(
        workspace.run_json(&create),
        workspace.run_json("network show --network network.json")
    );
    workspace.assert_failure(&create, 1, "cannot create network.json");

    let last_address = addresses[5];
    let nodes = [0, 1, 2, 3, 4, 5]
        .map(|index| workspace.spawn_command(&format!("node --config {index}.toml")));
    let authority =
        workspace.spawn_command(&format!("network authority --network network.json {plan}"));
    desired_state += &workspace.run_text("keygen --output builder.key --cores 1");
    desired_state += "quota = { bytes_per_slot = 100000 }\n";
    let handover = workspace.run_text("keygen --output next.key --next-authority");
    workspace.write_file("edited.toml", handover + &desired_state);
    let dry_run = format!("network authority --network network.json {plan} --dry-run");
    let preview_edit = dry_run.replace("desired.toml", "edited.toml");
    wait_until(|| workspace.run_command(&preview_edit).status.success());
    let changes = workspace.run_text(&preview_edit);
    assert!(
        changes.contains("authorize builder") && changes.contains("records are signed by"),
        "{changes}"
    );
    assert!(changes.contains("to any packages and 100000 bytes per slot"), "{changes}");
    let (reader, mut writer) = io::pipe().unwrap();
    writer.write_all(&workspace.read_file("edited.toml")).unwrap();
    drop(writer);
    let mut preview_pipe = workspace.build_command(&dry_run.replace("desired.toml", "/dev/stdin"));
    let output = preview_pipe.stdin(reader).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("authorize builder"), "{output:?}");
    assert_eq!(workspace.run_json(&dry_run)["changes"], json!([]));
    workspace.write_file("desired.toml", &desired_state);

    workspace.generate_file("file", 1_000);
    let submit = "submit --network network.json --key builder.key --file file --receipt receipt";
    wait_until(|| workspace.run_command(&format!("{submit} --core 1")).status.success());
    workspace.generate_file("long", 60_000);
    let refused =
        workspace.run_command(&format!("{} --core 1", submit.replace("file file", "file long")));
    let log = String::from_utf8_lossy(&refused.stderr);
    assert!(
        log.contains("core 1 admits 48 packages") && log.contains("any packages and 100000 bytes"),
        "{log}"
    );
    let builder = desired_state.split("builder = \"").nth(1).unwrap().split('"').next().unwrap();
    let status = workspace.run_json(&format!("status --network network.json --builder {builder}"));
    assert_eq!(status["packages_per_slot"], 48);
    assert_eq!(status["admission"][0]["quota_bytes_per_slot"], 100_000);
    // The first record lacks the rollup, so this needs the later one that the receipt embeds.
    workspace.run_json("verify --network network.json receipt --file file");
    assert!(authority.stop(Signal::TERM));
    let advanced =
        workspace.run_json(&format!("network authority --network network.json {plan} --once"));
    assert!(advanced["schedule_end_epoch"].as_u64().unwrap() > 9);
    let (reader, mut writer) = io::pipe().unwrap();
    writer.write_all(b"piped_field = 1").unwrap();
    drop(writer);
    let once = dry_run.replace("desired.toml", "-").replace("--dry-run", "--once");
    let output = workspace.build_command(&once).stdin(reader).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("piped_field"), "{output:?}");
    workspace.assert_failure(&format!("{submit} --core 0"), 1, "not authorized");
    workspace.generate_file("large", 100_000);
    let submit_large = submit.replace("--file file", "--file large");
    workspace.assert_failure(&format!("{submit_large} --core 1"), 1, "exceeds a size");
    let status = workspace.run_json("status --network network.json");
    assert_eq!(status["rollups"].as_array().unwrap().len(), 1, "a quota is not a rollup");
    for field in ["unreachable_validators", "failing_disk_validators", "replaced_may_stop"] {
        assert_eq!(status[field], json!([]), "{field}");
    }
    let peer = &workspace.run_json("network peers --network network.json")["peers"][5];
    assert_eq!(
        *peer,
        workspace.run_json(&format!("show-key --key 5.key --address {last_address}"))["peer"]
    );

    let successor = replace_last_validator(&workspace, &desired_state, &entries[5]);
    let authority =
        workspace.spawn_command(&format!("network authority --network network.json {plan}"));
    let status = "status --network network.json --samples 0";
    wait_until(|| workspace.run_json(status)["replaced_may_stop"] == json!([peer]));
    assert!(nodes.into_iter().chain([successor, authority]).all(|node| node.stop(Signal::TERM)));
    workspace.assert_failure(&format!("{submit} --core 1"), 1, "no validator answered");
}

/// No validator of `network.json` is left, so none accepts an offer of the lost records.
#[test]
fn schedule_that_every_validator_has_lost_is_restored_from_the_records_file() {
    let workspace = Workspace::new();
    let generate_entry = |index, address| {
        workspace.run_text(&format!("keygen --output {index}.key --address {address}"))
    };
    let addresses = [(); 12].map(|()| reserve_address());
    let entries = Vec::from_iter((0..12).map(|index| generate_entry(index, addresses[index])));
    workspace.run_json("keygen --output authority.key");
    let [network, successor_network] = [("network", 0..6), ("other", 6..12)].map(|(name, range)| {
        workspace.write_file("desired.toml", entries[range].concat());
        workspace.run_json(&format!(
            "network create --key authority.key --desired-state desired.toml --horizon-epochs 2 --output {name}.json --slot-ms 500 --epoch-slots 2 --rotation-slots 2 --tickets-per-validator 0"
        ));
        Network::from_json(&workspace.read_text(&format!("{name}.json"))).unwrap()
    });
    let schedule = Schedule::new(network);
    let seed: Seed = workspace.read_text("authority.key").trim().parse().unwrap();
    for (index, successor) in successor_network.first_record().roster.validators.iter().enumerate()
    {
        let (first_epoch, epoch_count) = (schedule.end_epoch(), if index < 5 { 1 } else { 1_000 });
        let mut record = ScheduleRecord { first_epoch, epoch_count, ..schedule.get_last_record() };
        Arc::make_mut(&mut record.roster).validators[index] = successor.clone();
        let signed = record.sign(&schedule.network().id(), &seed.derive_signing_key());
        schedule.extend(RecordList(vec![signed])).unwrap();
    }
    workspace.write_file("records", schedule.encode_records_file());

    let peer = workspace.run_json(&format!("show-key --key 6.key --address {}", addresses[6]));
    let peer = get_text(&peer, "peer");
    for (index, address) in addresses.iter().enumerate().skip(6) {
        let predecessor = schedule.network().first_record().roster.validators[index - 6].ed25519;
        let lines = format!(
            "listen_address = '{address}'\n[settings]\nbootstrap_peers = ['{peer}']\n\
             lost_predecessor = '{}'",
            to_hex(&predecessor)
        );
        workspace.write_file(&format!("{index}.toml"), format_config(index) + &lines);
    }
    workspace.assert_failure("node --config 6.toml --records other.json", 1, "records file");
    // The validators start after all takeovers, so they would otherwise ask their predecessors for a head.
    let parameters = schedule.parameters();
    let takeover_slot = parameters.get_epoch_start(schedule.get_last_record().first_epoch);
    wait_until(|| parameters.get_slot(SystemClock.now()) > takeover_slot);
    // Without a ledger, only more than a third of the validators prove a record.
    let _first = [6, 7, 8].map(|index| {
        workspace.spawn_command(&format!("node --config {index}.toml --records records"))
    });
    let _others =
        [9, 10, 11].map(|index| workspace.spawn_command(&format!("node --config {index}.toml")));
    let status =
        format!("status --network network.json --samples 0 --bootstrap-peer {peer} --json");
    wait_until(|| {
        let output = workspace.run_command(&status);
        serde_json::from_slice(&output.stdout)
            .is_ok_and(|status: Value| status["assuring_count"] == 6)
    });
}

/// Puts a new key at index 5 of the desired state, and starts its node.
fn replace_last_validator(workspace: &Workspace, desired_state: &str, old_entry: &str) -> Process {
    let address = reserve_address();
    let entry = workspace.run_text(&format!("keygen --output 6.key --address {address}"));
    workspace.write_file("desired.toml", desired_state.replace(old_entry, &entry));
    workspace.write_file("6.toml", format!("{}listen_address = '{address}'", format_config(6)));
    workspace.spawn_command("node --config 6.toml")
}

/// Returns a loopback address that no other test gets until this process ends, also while its node is
/// stopped. The port is below the ephemeral range, from which any client could take it.
pub fn reserve_address() -> SocketAddr {
    static LOCKS: Mutex<Vec<UnixListener>> = Mutex::new(Vec::new());
    let try_reserve = |port| -> io::Result<SocketAddr> {
        let name = unix::SocketAddr::from_abstract_name(format!("coreguard-test-port-{port}"))?;
        let lock = UnixListener::bind_addr(&name)?;
        // A node binds the port for both QUIC and HTTP.
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        let _sockets = (UdpSocket::bind(address)?, TcpListener::bind(address)?);
        LOCKS.lock().unwrap().push(lock);
        Ok(address)
    };
    let mut ports = repeat_with(|| rand::random_range(2_000..10_000)).take(100);
    ports.find_map(|port| try_reserve(port).ok()).unwrap()
}

pub fn format_config(index: usize) -> String {
    format!(
        "network_file = 'network.json'\nkey_file = '{index}.key'\ndata_directory = '{index}.data'\n"
    )
}
