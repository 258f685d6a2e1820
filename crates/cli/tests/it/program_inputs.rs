//! Reading and verifying the input of a PVM program, and imports that cannot exist.

use std::fs;

use coreguard_protocol::Receipt;
use serde_json::json;

use crate::harness::{Workspace, get_text, wait_until};

const NETWORK: &str = "--network net/network.json";

#[test]
fn program_input_is_fetched_verified_and_described() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/blobs/hello.jam");
    fs::copy(program, workspace.get_path("hello.jam")).unwrap();
    let mut input = workspace.generate_file("input", 10_000);
    input[9_999] ^= 1;
    workspace.write_file("other", &input);
    input[9_999] ^= 1;
    let submit = format!("submit {NETWORK} --key net/builder.key");
    let exporter =
        workspace.run_json(&format!("{submit} --core 0 --file input --receipt exporter"));
    let (root, hash) = (get_text(&exporter, "segments_root"), get_text(&exporter, "package_hash"));
    let run = format!("{submit} --core 1 --program hello.jam --export-count 0");
    let submitted =
        workspace.run_json(&format!("{run} --file input --import {root}:1-2 --receipt receipt"));
    assert_eq!(
        submitted["imports"],
        json!([{ "segments_root": root, "first_index": 1, "count": 2 }])
    );

    let fetch = |what| format!("fetch {what} {NETWORK} --receipt receipt --output fetched.{what}");
    workspace.run_json(&format!("{} --from-shards", fetch("file")));
    assert!(workspace.read_file("fetched.file") == input);
    let verify = format!("verify {NETWORK} receipt");
    let descriptions = [
        workspace.run_json(&fetch("bundle")),
        workspace.run_json(&format!("{verify} --file input")),
        workspace.run_json(&format!("list {NETWORK} --core 1"))["packages"][0].take(),
    ];
    for field in ["builder", "programs", "results", "imports"] {
        assert!(descriptions.iter().all(|each| each[field] == submitted[field]), "{field}");
    }
    assert!(
        workspace
            .run_text(&format!("list {NETWORK} --core 1"))
            .contains(get_text(&submitted, "builder"))
    );
    workspace.run_json(&format!("{run} --receipt no-input"));
    workspace.assert_failure(&fetch("file").replace("t receipt", "t no-input"), 1, "nor gave one");

    for import in [format!("--import {root}:3"), format!("--import-package {hash}:3")] {
        let line = format!("{submit} --core 0 --file input {import} --receipt rejected");
        workspace.assert_failure(&line, 1, "rejected the package: a segment index is not below");
    }

    workspace.kill_validators(0..6);
    workspace.run_json(&format!("{verify} --file input --bundle fetched.bundle"));
    for file in ["other", "hello.jam"] {
        let line = format!("{verify} --file {file} --bundle fetched.bundle");
        workspace.assert_failure(&line, 1, "is not the input of its program");
    }
    workspace.assert_failure(&format!("{verify} --bundle input"), 1, "is not the bundle");
    workspace.assert_failure(&format!("{verify} --file input"), 1, "pass --bundle");
}

#[test]
fn program_resumes_from_its_journal_after_an_import_has_expired() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 500 --retention-slots 60");
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/blobs/publish.jam");
    fs::copy(program, workspace.get_path("publish.jam")).unwrap();
    workspace.generate_file("input", 5_000);
    let submit = format!("submit {NETWORK} --key net/builder.key --core 0 --file input");
    let parent = workspace.run_json(&format!("{submit} --receipt parent"));
    let end_slot = parent["retention_end_slot"].as_u64().unwrap();
    let wait_for_slot = |slot| {
        let line = format!("status {NETWORK} --samples 0");
        wait_until(|| workspace.run_json(&line)["slot"].as_u64().unwrap() >= slot);
    };
    wait_for_slot(end_slot - 36);
    workspace.generate_file("input", 6_000);
    let import = format!("--import {}:0", get_text(&parent, "segments_root"));
    let line = format!("{submit} --program publish.jam {import} --receipt -");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let first = workspace.build_command(&line).stdout(writer).output().unwrap();
    assert!(String::from_utf8_lossy(&first.stderr).contains("the package is certified"));

    // An expired package stays readable until it is deleted.
    wait_for_slot(end_slot);
    let fetch = format!("fetch file {NETWORK} --receipt parent --output copy");
    wait_until(|| !workspace.run_command(&fetch).status.success());
    let resumed = workspace.run_command(&line);
    assert!(resumed.status.success(), "{}", String::from_utf8_lossy(&resumed.stderr));
    let receipt = Receipt::from_bytes(&resumed.stdout).unwrap();
    assert_eq!(receipt.guarantee.report.package_spec.exports_count, 2);
}
