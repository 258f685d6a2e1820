//! The main job on a devnet: submit, kill, rebuild, verify and restart.

use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    os::unix::fs::PermissionsExt,
};

use coreguard_protocol::{
    ChainView, Network, Receipt, RecordList, SEGMENT_LEN, Schedule, ScheduleRecord, codec,
    development,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Workspace, get_text, wait_until};

const NETWORK: &str = "--network net/network.json";
const SUBMIT: &str = "submit --network net/network.json --key net/builder.key";

fn load_network(workspace: &Workspace) -> Network {
    Network::from_json(&workspace.read_text("net/network.json")).unwrap()
}

fn fetch_from_shards(workspace: &Workspace, kind: &str, package: &Value) -> Vec<u8> {
    let hash = get_text(package, "package_hash");
    workspace.run_json(&format!(
        "fetch {kind} {NETWORK} --package {hash} --output fetched --from-shards"
    ));
    workspace.read_file("fetched")
}

/// Returns the bundle of a transposed file as `docs/protocol.md` has it, with zeros for the package.
fn transpose_segments(segments: &[u8], row_count: usize, package_len: usize) -> Vec<u8> {
    let (mut bundle, cell_len) = (Vec::new(), SEGMENT_LEN / row_count);
    for row in 0..row_count {
        bundle.resize(bundle.len() + package_len.next_multiple_of(2), 0);
        for segment in segments.chunks(SEGMENT_LEN) {
            bundle.extend_from_slice(&segment[row * cell_len..][..cell_len]);
        }
    }
    bundle
}

/// Checks the file, the segments and the bundle against the submitted bytes and the signed roots.
fn assert_rebuilds(
    workspace: &Workspace,
    package: &Value,
    file: &[u8],
    imports: &[u8],
    validator_count: u16,
) {
    assert!(fetch_from_shards(workspace, "file", package) == file);
    let mut expected_segments = file.to_vec();
    expected_segments.resize(file.len().next_multiple_of(SEGMENT_LEN), 0);
    assert!(fetch_from_shards(workspace, "segments", package) == expected_segments);

    let bundle = fetch_from_shards(workspace, "bundle", package);
    let package_len =
        coreguard_protocol::Package::decode_from_bundle(&bundle).unwrap().encoded().len();
    if file.len() < 1 << 20 {
        assert!(bundle[package_len..].starts_with(&[file, imports].concat()));
    } else {
        let row_count = usize::from(validator_count / 3 + 1);
        let expected = transpose_segments(&expected_segments, row_count, package_len);
        assert!(bundle[package_len..] == expected[package_len..]);
    }
    workspace.write_file("exports", expected_segments);
    let roots = workspace.run_json(&format!(
        "commit --validators {validator_count} --bundle fetched --exports exports"
    ));
    assert_eq!(
        [&roots["erasure_root"], &roots["segments_root"]],
        [&package["erasure_root"], &package["segments_root"]]
    );
}

#[test]
fn packages_are_rebuilt_after_a_third_of_the_validators_is_killed() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--validators 24");
    let (first_file, second_file) =
        (workspace.generate_file("first", 12_000_000), workspace.generate_file("second", 5_000));
    let first =
        workspace.run_json(&format!("{SUBMIT} --core 0 --file first --receipt first.receipt"));
    assert_eq!((&first["export_count"], &first["assurance_count"]), (&json!(2_924), &json!(17)));
    let (root, hash) = (get_text(&first, "segments_root"), get_text(&first, "package_hash"));
    let imports = format!("--import {root}:7 --import-package {hash}:0-1");
    let second = workspace
        .run_json(&format!("{SUBMIT} --core 5 --file second {imports} --receipt second.receipt"));

    let slot = Receipt::from_bytes(&workspace.read_file("first.receipt")).unwrap().guarantee.slot;
    let group = Schedule::new(load_network(&workspace))
        .get_epoch_at(slot)
        .unwrap()
        .get_guarantors(0, slot)
        .unwrap();
    workspace.kill_validators(
        group.into_iter().chain((0..).filter(|index| !group.contains(index)).take(5)),
    );

    assert_rebuilds(&workspace, &first, &first_file, &[], 24);
    let imported =
        [&first_file[7 * SEGMENT_LEN..8 * SEGMENT_LEN], &first_file[..2 * SEGMENT_LEN]].concat();
    assert_rebuilds(&workspace, &second, &second_file, &imported, 24);
    assert!(fetch_from_shards(&workspace, "segments --index 7,0-1", &first) == imported);
    let audit = workspace
        .run_json(&format!("audit {NETWORK} --package {}", get_text(&second, "package_hash")));
    assert_eq!(audit["report_hash"], second["report_hash"]);
}

#[test]
fn verify_rejects_every_altered_receipt() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet("");
    let file = workspace.generate_file("file", 10_000);
    let package = workspace.run_json(&format!("{SUBMIT} --core 1 --file file --receipt receipt"));
    workspace.run_json(&format!("verify {NETWORK} receipt --online"));
    assert!(devnet.stop(Signal::INT));

    let verified = workspace.run_json(&format!("verify {NETWORK} receipt --file file"));
    assert_eq!(
        (&verified["report_hash"], &verified["is_expired"]),
        (&package["report_hash"], &json!(false))
    );
    workspace.write_file("longer", [&file[..], &[0]].concat());
    workspace.assert_failure(
        &format!("verify {NETWORK} receipt --file longer"),
        1,
        "did not publish longer",
    );

    let bytes = workspace.read_file("receipt");
    let assert_rejected = |altered: Vec<u8>, expected_message| {
        workspace.write_file("altered", altered);
        workspace.assert_failure(&format!("verify {NETWORK} altered"), 1, expected_message);
    };
    for index in (0..bytes.len()).step_by(41) {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert_rejected(altered, "not a valid receipt");
    }
    // These have a correct checksum, so only the cryptographic checks can reject them.
    let alter = |change: fn(&mut Receipt)| {
        let mut receipt = Receipt::from_bytes(&bytes).unwrap();
        change(&mut receipt);
        receipt.to_bytes()
    };
    assert_rejected(
        alter(|receipt| receipt.guarantee.report.package_spec.len += 1),
        "signature is invalid",
    );
    assert_rejected(
        alter(|receipt| receipt.certificate.assurances.truncate(4)),
        "4 assurances, but the quorum is 5",
    );
    assert_rejected(
        alter(|receipt| receipt.certificate.assurances[1] = receipt.certificate.assurances[0]),
        "repeated",
    );

    // The authority signs a handover, and then another record for the same epochs.
    let schedule = Schedule::new(load_network(&workspace));
    let authority = development::get_authority_seed().derive_signing_key();
    let sign_record = |next_authority| {
        let first_epoch = schedule.end_epoch();
        let record = ScheduleRecord { first_epoch, next_authority, ..schedule.get_last_record() };
        RecordList(vec![record.sign(&schedule.network().id(), &authority)])
    };
    let successor = development::get_seed(500).derive_signing_key().public();
    workspace.write_file("records", codec::encode(&sign_record(Some(successor))));
    let forged = Receipt { records: sign_record(None), ..Receipt::from_bytes(&bytes).unwrap() };
    workspace.write_file("forged", forged.to_bytes());
    workspace.run_json(&format!("verify {NETWORK} receipt --records records"));
    workspace.run_json(&format!("verify {NETWORK} forged"));
    workspace.assert_failure(
        &format!("verify {NETWORK} forged --records records"),
        1,
        "not signed by the current authority",
    );
}

#[test]
fn network_restarts_from_its_disks_after_every_process_is_killed() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet("--validators 9 --slot-ms 1000");
    let file = workspace.generate_file("file", 300_000);
    let first = workspace.run_json(&format!("{SUBMIT} --core 2 --file file --receipt receipt"));
    workspace.kill_validators(0..9);
    devnet.stop(Signal::KILL);

    workspace.assert_failure("devnet --dir net --validators 6", 1, "--validators 9");
    let _devnet = workspace.start_devnet("--validators 9");
    workspace.assert_failure("devnet --dir net", 1, "another devnet is running");
    assert_rebuilds(&workspace, &first, &file, &[], 9);
    let hash = get_text(&first, "package_hash");
    workspace.run_json(&format!("receipt {NETWORK} --package {hash} --output fresh"));
    assert_eq!(
        workspace.run_json(&format!("verify {NETWORK} fresh --file file"))["package_hash"],
        hash
    );

    let second = workspace.run_json(&format!(
        "{SUBMIT} --core 2 --file file --import-package {hash}:0 --receipt receipt"
    ));
    let listing = workspace.run_json(&format!("list {NETWORK} --core 2"));
    let listed: Vec<_> = listing["packages"]
        .as_array()
        .unwrap()
        .iter()
        .map(|package| get_text(package, "package_hash"))
        .collect();
    assert_eq!(listed, [hash, get_text(&second, "package_hash")]);

    workspace.kill_validators([4]);
    let status = workspace.run_json(&format!("status {NETWORK}"));
    assert_eq!(
        (&status["unreachable_validators"], &status["has_quorum"]),
        (&json!([4]), &json!(true))
    );
    assert!((6..=8).contains(&status["fewest_holders"].as_u64().unwrap()), "{status}");
}

#[test]
fn validators_end_however_the_devnet_ends() {
    for signal in [Signal::TERM, Signal::KILL] {
        let workspace = Workspace::new();
        let devnet = workspace.start_devnet("");
        let mode =
            fs::metadata(workspace.get_path("net/builder.key")).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
        assert_eq!(devnet.stop(signal), signal == Signal::TERM);
        for validator in &load_network(&workspace).first_record().roster.validators {
            wait_until(|| UdpSocket::bind(SocketAddr::from(validator.address)).is_ok());
        }
    }
}

#[test]
fn bad_submissions_fail_with_their_cause_and_submit_nothing() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("");
    workspace.generate_file("file", 100);
    workspace.run_json("keygen --output other.key");
    let unknown_hash = "ab".repeat(32);
    for (arguments, expected_code, expected_message) in [
        ("--core 0 --file file --receipt missing/receipt", 1, "cannot write missing/receipt"),
        ("--core 0 --file file --receipt net", 1, "not a regular file"),
        ("--core 0 --file file --receipt net/builder.key", 1, "also an input"),
        ("--core 0 --file /dev/zero --receipt receipt", 1, "limit of 12607488 bytes"),
        ("--core 2 --file file --receipt receipt", 1, "core is 2"),
        (
            "--core 0 --file file --receipt receipt --import 0x12:0",
            2,
            "expected 64 hexadecimal digits",
        ),
        (
            &format!("--core 0 --file file --receipt receipt --import {unknown_hash}:0"),
            1,
            "reason code 13",
        ),
    ] {
        workspace.assert_failure(&format!("{SUBMIT} {arguments}"), expected_code, expected_message);
    }
    let unauthorized =
        format!("submit {NETWORK} --key other.key --core 0 --file file --receipt receipt");
    workspace.assert_failure(&unauthorized, 1, "not authorized");
    workspace.assert_failure(
        &format!("fetch file {NETWORK} --package {unknown_hash} --output receipt"),
        1,
        "no validator knows",
    );
    assert!(!workspace.get_path("receipt").exists());
    assert_eq!(workspace.run_json(&format!("list {NETWORK} --core 0"))["packages"], json!([]));
}

#[test]
fn demo_does_the_main_job_and_removes_its_files() {
    let workspace = Workspace::new();
    let result = workspace.run_json("demo --validators 9");
    assert_eq!(result["killed_validators"].as_array().unwrap().len(), 3);
    assert_eq!(result["packages"][0]["export_count"], 2_924);
    assert_eq!(fs::read_dir(workspace.get_path(".")).unwrap().count(), 0);
}
