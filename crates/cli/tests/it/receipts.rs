//! What `verify` and `fetch` accept as evidence of a package.

use std::{fs::File, sync::Arc};

use coreguard_protocol::{
    Assurance, ChainView, Network, Receipt, RecordList, Schedule, ScheduleRecord, Seed, Validator,
    development, hex::to_hex,
};
use coreguard_runtime::{Clock, SystemClock};
use rustix::process::Signal;

use crate::{
    harness::{Workspace, get_text, wait_until},
    operator::{format_config, reserve_address},
};

const NETWORK: &str = "--network net/network.json";
const SUBMIT: &str = "submit --network net/network.json --key net/builder.key";

#[test]
fn verify_checks_the_whole_bundle() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.generate_file("file", 10_000);
    workspace.run_json(&format!("{SUBMIT} --core 0 --file file --receipt receipt"));
    workspace.run_json(&format!("fetch bundle {NETWORK} --receipt receipt --output bundle"));
    let verify = format!("verify {NETWORK} receipt --bundle bundle");
    workspace.run_json(&verify);
    let bundle = workspace.read_file("bundle");
    let (&last, prefix) = bundle.split_last().unwrap();
    for suffix in [&[][..], &[!last], &[last, 0]] {
        workspace.write_file("bundle", [prefix, suffix].concat());
        workspace.assert_failure(&verify, 1, "is not the bundle");
    }
}

#[test]
fn verify_reads_the_network_from_standard_input_once() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.write_file("file", "block");
    workspace.run_json(&format!("{SUBMIT} --core 0 --file file --receipt receipt"));
    let stdin = File::open(workspace.get_path("net/network.json")).unwrap();
    let mut command = workspace.build_command("verify --network - --online receipt");
    let output = command.stdin(stdin).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn receipt_with_validators_that_only_its_own_record_names_is_not_accepted_by_default() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.write_file("file", "block");
    workspace.run_json(&format!("{SUBMIT} --core 0 --file file --receipt receipt"));
    let network = Network::from_json(&workspace.read_text("net/network.json")).unwrap();
    let mut receipt = Receipt::from_bytes(&workspace.read_file("receipt")).unwrap();
    let guarantee = receipt.clone().verify(&network).unwrap().guarantee().clone();

    // An authority key appoints invented validators, in a record that no validator holds.
    let schedule = Schedule::new(network);
    let get_key = |index: u16| development::get_seed(700 + u32::from(index)).derive_signing_key();
    let first_epoch = schedule.end_epoch() + 100;
    let mut record = ScheduleRecord { first_epoch, ..schedule.get_last_record() };
    for (validator, index) in Arc::make_mut(&mut record.roster).validators.iter_mut().zip(0..) {
        validator.ed25519 = get_key(index).public();
    }
    let authority = development::get_authority_seed().derive_signing_key();
    receipt.records = RecordList(vec![record.sign(&schedule.network().id(), &authority)]);
    receipt.certificate.epoch = first_epoch;
    for assurance in &mut receipt.certificate.assurances {
        let index = assurance.validator;
        *assurance = Assurance::sign(schedule.network(), &guarantee, index, &get_key(index));
    }
    workspace.write_file("forged", receipt.to_bytes());

    let verify = format!("verify {NETWORK} forged");
    let fetch = format!("fetch file {NETWORK} --receipt forged --output copy");
    for line in [&verify, &format!("{verify} --online"), &fetch] {
        workspace.assert_failure(line, 1, "a retired authority key could have signed");
    }
    assert!(devnet.stop(Signal::INT));
    assert_eq!(workspace.run_json(&format!("{verify} --offline"))["is_authority_confirmed"], false);
    let genuine = workspace.run_json(&format!("verify {NETWORK} receipt"));
    assert_eq!(genuine["is_authority_confirmed"], true);
}

#[test]
fn segments_root_selects_a_file_only_if_all_its_packages_have_the_same_one() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.write_file("file", "block");
    workspace.write_file("padded", "block\0");
    let submit_file = |name, core| {
        workspace.run_json(&format!("{SUBMIT} --core {core} --file {name} --receipt receipt"))
    };
    let [first, _] = [0, 1].map(|core| submit_file("file", core));
    let root = get_text(&first, "segments_root");
    let fetch = format!("fetch file {NETWORK} --segments-root {root} --output copy");
    workspace.run_json(&fetch);
    assert_eq!(workspace.read_file("copy"), b"block");
    assert_eq!(submit_file("padded", 0)["segments_root"], root);
    workspace.assert_failure(&fetch, 1, "does not identify one file");
}

/// The first roster certifies a package on a ledger that its successors do not have.
#[test]
fn receipt_and_proof_of_a_retired_roster_fail_if_the_current_validators_deny_them() {
    let workspace = Workspace::new();
    let addresses = [(); 12].map(|()| reserve_address());
    let entries = Vec::from_iter(addresses.iter().enumerate().map(|(index, address)| {
        workspace.write_file(&format!("{index}.toml"), format_config(index));
        workspace.run_text(&format!("keygen --output {index}.key --address {address}"))
    }));
    let builder = workspace.run_text("keygen --output builder.key --cores 0");
    workspace.write_file("desired.toml", entries[..6].concat() + &builder);
    workspace.run_json("keygen --output authority.key");
    // A busy host needs many seconds to start the validators and to finalize a further record.
    let plan = "--key authority.key --desired-state desired.toml --horizon-epochs 40";
    workspace.run_json(&format!(
        "network create {plan} --output network.json --slot-ms 500 --epoch-slots 2 --rotation-slots 2 --tickets-per-validator 0"
    ));
    let network = "--network network.json";
    let mut processes = Vec::from_iter(
        (0..6).map(|index| workspace.spawn_command(&format!("node --config {index}.toml"))),
    );
    processes.push(workspace.spawn_command(&format!("network authority {network} {plan}")));
    workspace.write_file("file", "block");
    let submit =
        format!("submit {network} --key builder.key --core 0 --file file --receipt receipt");
    wait_until(|| workspace.run_command(&submit).status.success());
    // A receipt can precede the ledger's first block.
    let prove = format!("proof {network} --receipt receipt --output proof");
    wait_until(|| workspace.run_command(&prove).status.success());
    for name in ["receipt", "proof"] {
        let verified = workspace.run_json(&format!("verify {network} {name}"));
        assert_eq!(verified["are_signers_confirmed"], true, "{name}");
    }
    assert!(processes.into_iter().rev().all(|process| process.stop(Signal::TERM)));

    let schedule = Schedule::new(Network::from_json(&workspace.read_text("network.json")).unwrap());
    schedule.load_records_file(&workspace.read_file("authority.key.records")).unwrap();
    let load_seed = |name: &str| workspace.read_text(name).trim().parse::<Seed>().unwrap();
    let peer = workspace.run_json(&format!("show-key --key 6.key --address {}", addresses[6]));
    let peer = get_text(&peer, "peer");
    for (index, address) in addresses.into_iter().enumerate().skip(6) {
        let (first_epoch, epoch_count) = (schedule.end_epoch(), if index < 11 { 1 } else { 1_000 });
        let mut record = ScheduleRecord { first_epoch, epoch_count, ..schedule.get_last_record() };
        let validator = &mut Arc::make_mut(&mut record.roster).validators[index - 6];
        let settings = format!(
            "listen_address = '{address}'\n[settings]\nbootstrap_peers = ['{peer}']\n\
             lost_predecessor = '{}'",
            to_hex(&validator.ed25519)
        );
        workspace.write_file(&format!("{index}.toml"), format_config(index) + &settings);
        *validator = Validator::new(&load_seed(&format!("{index}.key")), address);
        let key = load_seed("authority.key").derive_signing_key();
        schedule.extend(RecordList(vec![record.sign(&schedule.network().id(), &key)])).unwrap();
    }
    workspace.write_file("records", schedule.encode_records_file());
    let parameters = schedule.parameters();
    let takeover_slot = parameters.get_epoch_start(schedule.get_last_record().first_epoch);
    wait_until(|| parameters.get_slot(SystemClock.now()) > takeover_slot);
    let _successors = Vec::from_iter((6..12).map(|index| {
        workspace.spawn_command(&format!("node --config {index}.toml --records records"))
    }));
    for name in ["receipt", "proof"] {
        let verify = format!("verify {network} {name} --bootstrap-peer {peer}");
        // Until a successor sends the records, the signers are only unconfirmed.
        wait_until(|| {
            let output = workspace.run_command(&format!("{verify} --json"));
            let fields = serde_json::from_slice::<serde_json::Value>(&output.stdout);
            assert!(!fields.is_ok_and(|fields| fields["are_signers_confirmed"] == true), "{name}");
            !output.status.success()
                && String::from_utf8_lossy(&output.stderr).contains("may have forged it")
        });
        let verified = workspace.run_json(&format!("{verify} --offline --records records"));
        assert_eq!(verified["are_signers_confirmed"], false, "{name}");
    }
}
