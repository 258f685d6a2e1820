//! What `submit`, `verify` and `audit` say about an interrupted or failed package.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Arc,
};

use coreguard_client::{Client, PackageBuilder};
use coreguard_network::bind_socket;
use coreguard_node::{Environment, Node};
use coreguard_protocol::{ChainView, CodeHash, Network, Schedule, Seed, development};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::harness::{Workspace, get_text, wait_until};

const NETWORK: &str = "--network net/network.json";

#[test]
fn submit_that_is_killed_after_the_guarantee_resumes() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000 --rotation-slots 300");
    let network = Network::from_json(&workspace.read_text("net/network.json")).unwrap();
    let other_group = Schedule::new(network).get_epoch(0).unwrap().get_guarantors(1, 0).unwrap();
    let signal_other_group = |signal| {
        other_group.map(|index| kill_process(workspace.get_validator_pid(index), signal).unwrap())
    };
    workspace.generate_file("file", 10_000);
    let submit =
        format!("submit {NETWORK} --key net/builder.key --core 0 --file file --receipt receipt");

    // Without the other group there is no quorum, so the run cannot end before it is killed.
    signal_other_group(Signal::STOP);
    let mut command = Command::new(env!("CARGO_BIN_EXE_coreguard"));
    command.args(submit.split(' ')).current_dir(workspace.get_path(".")).stderr(Stdio::piped());
    let mut process = command.spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let is_guaranteed = lines.any(|line| line.unwrap().ends_with(": guaranteed"));
    let concurrent_run = workspace.run_command(&format!("{submit} --timeout-secs 1"));
    process.kill().and_then(|()| process.wait()).unwrap();
    signal_other_group(Signal::CONT);
    assert!(is_guaranteed);

    // Other work may use the same receipt path meanwhile. It also waits for a later anchor slot.
    let list_packages =
        || workspace.run_json(&format!("list {NETWORK} --core 0"))["packages"].take();
    workspace.generate_file("other", 100);
    let submit_other = submit.replace("--core 0 --file file", "--core 1 --file other");
    // A listing may omit a package that is guaranteed but not yet certified.
    wait_until(|| list_packages() != json!([]));
    let first = list_packages()[0].take();
    while workspace.run_json(&submit_other)["anchor_slot"] == first["anchor_slot"] {}

    assert_eq!(workspace.run_json(&submit)["package_hash"], first["package_hash"]);
    assert_eq!(list_packages().as_array().unwrap().len(), 1);
    assert!(String::from_utf8_lossy(&concurrent_run.stderr).contains("is locked"));
    workspace.run_json(&format!("verify {NETWORK} receipt --file file"));
    let mut entries = fs::read_dir(workspace.get_path(".")).unwrap();
    assert!(entries.all(|entry| entry.unwrap().path().extension().is_none()));
}

#[tokio::test]
async fn verify_and_audit_show_that_the_program_failed() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let network = Network::from_json(&workspace.read_text("net/network.json")).unwrap();
    let key = workspace.read_text("net/builder.key").parse::<Seed>().unwrap().derive_signing_key();
    let work = PackageBuilder::compute(1_000).refine_gas_limit(1).build().unwrap();
    let client = Client::connect(network).unwrap();
    let receipt = client.submit_work(&work, &key, 0, &[], Default::default()).await.unwrap();
    workspace.write_file("receipt", receipt.to_receipt().to_bytes());

    let verified = workspace.run_json(&format!("verify {NETWORK} receipt"));
    let hash = get_text(&verified, "package_hash");
    for report in [&workspace.run_json(&format!("audit {NETWORK} --package {hash}")), &verified] {
        assert_eq!(report["is_successful"], false);
        assert_eq!(report["results"], json!(["OutOfGas"]));
    }
}

/// Exports zeros in place of the file.
struct CensoringRefiner;

impl Refiner for CensoringRefiner {
    fn has_program(&self, _: &CodeHash) -> bool {
        true
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let output = BuiltinRefiner.refine(input)?;
        Ok(ItemOutput { exports: vec![0; output.exports.len()], ..output })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn colluding_guarantors_give_a_mismatch_that_an_audit_confirms() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 500 --rotation-slots 600");
    let network = Network::from_json(&workspace.read_text("net/network.json")).unwrap();
    let (epoch, mut colluders) = (Schedule::new(network.clone()).get_epoch(0).unwrap(), Vec::new());
    let group = epoch.get_guarantors(0, 0).unwrap();
    workspace.kill_validators(group);
    for &index in &group[..2] {
        let socket = bind_socket(epoch.get_validator(index).address.into()).unwrap();
        let environment =
            Environment { refiner: Arc::new(CensoringRefiner), ..Environment::new(socket) };
        let (seed, directory) =
            (development::get_seed(index.into()), workspace.get_path(&format!("{index}.data")));
        let node = Node::start(network.clone(), seed, directory, Default::default(), environment);
        colluders.push(node.await.unwrap());
    }
    workspace.generate_file("file", 100);
    let files = "--key net/builder.key --file file --receipt receipt --journal block.journal";
    let submit = format!("submit {NETWORK} --core 0 {files}");
    workspace.assert_failure(&submit, 1, "in segments_root, erasure_root");
    workspace.assert_failure(&submit, 1, "ReportMismatch");
    assert!(!workspace.get_path("receipt").exists());
    workspace.assert_failure(
        &format!("audit {NETWORK} --receipt block.mismatch"),
        1,
        "but refine gives",
    );
}
