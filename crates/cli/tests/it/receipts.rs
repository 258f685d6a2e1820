//! What `verify` and `fetch` accept as evidence of a package.

use std::{fs::File, sync::Arc};

use coreguard_protocol::{
    Assurance, ChainView, Network, Receipt, RecordList, Schedule, ScheduleRecord, development,
};
use rustix::process::Signal;

use crate::harness::{Workspace, get_text};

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
