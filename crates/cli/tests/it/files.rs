//! `submit`, `fetch file` and `verify` of a file that exceeds one package.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Process, Workspace};

const NETWORK: &str = "--network net/network.json";
const SUBMIT: &str = "submit --network net/network.json --key net/builder.key --core 0";
const PART_LEN: usize = 12_607_488;

fn list_names(workspace: &Workspace) -> Vec<String> {
    let entries = fs::read_dir(workspace.get_path(".")).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn killed_submission_resumes_and_its_file_outlasts_a_third_of_the_validators() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet("");
    let file = workspace.generate_file("file", 2 * PART_LEN + 1);
    let submit = format!("{SUBMIT} --file file --receipt receipt");
    // One core takes its parts in sequence, so two are missing at the first line.
    let mut command = workspace.build_command(&format!("{submit} --fallback-core 0"));
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(process.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == "certified 12607488 of 25214977 bytes (49%)"));
    assert!(!process.stop(Signal::KILL) && !workspace.get_path("receipt").exists());
    let first_part = workspace.run_json(&format!("list {NETWORK} --core 0"));

    let result = workspace.run_json(&submit);
    assert_eq!(list_names(&workspace), ["file", "net", "receipt"]);
    assert_eq!((&result["part_count"], &result["cores"]), (&json!(3), &json!([0, 1])));
    let packages = first_part["packages"].as_array().unwrap();
    assert!(packages.iter().any(|package| package["package_hash"] == result["package_hashes"][0]));

    workspace.kill_validators([0, 3]);
    let fetch = format!("fetch file {NETWORK} --receipt receipt");
    assert_eq!(workspace.run_json(&format!("{fetch} --output copy"))["byte_count"], file.len());
    assert!(workspace.read_file("copy") == file);
    let range = format!("--offset {} --length 9 --from-shards", PART_LEN - 4);
    assert_eq!(
        workspace.run_command(&format!("{fetch} {range} --output -")).stdout,
        file[PART_LEN - 4..][..9]
    );

    // Each part is also an ordinary package.
    let hash = result["package_hashes"][1].as_str().unwrap();
    workspace.run_json(&format!(
        "fetch file {NETWORK} --package {hash} --offset 5000 --length 9 --output copy"
    ));
    assert_eq!(workspace.read_file("copy"), file[PART_LEN + 5_000..][..9]);

    assert!(devnet.stop(Signal::INT));
    let verified = workspace.run_json(&format!("verify {NETWORK} receipt --file file"));
    assert_eq!((&verified["is_valid"], &verified["is_expired"]), (&json!(true), &json!(false)));
    assert_eq!(verified["package_hashes"], result["package_hashes"]);
}

#[test]
fn bad_input_fails_with_its_cause_and_leaves_no_file() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("");
    let file = workspace.generate_file("file", PART_LEN + 1);
    workspace.run_json(&format!("{SUBMIT} --file file --receipt receipt"));
    workspace.run_json("keygen --output other.key");
    let receipt = workspace.read_file("receipt");
    let (&last, prefix) = receipt.split_last().unwrap();
    workspace.write_file("truncated", prefix);
    workspace.write_file("altered", [prefix, &[!last]].concat());
    workspace.write_file("longer", [&file[..], &[0]].concat());
    workspace.write_file("copy", "old");
    let names = list_names(&workspace);

    let fetch = format!("fetch file {NETWORK} --output copy --receipt");
    let submit = format!("{SUBMIT} --file file --receipt copy");
    for (line, expected_message) in [
        (format!("{fetch} truncated"), "but its table requires"),
        (format!("{fetch} altered"), "part 1 is not accepted: the receipt's checksum"),
        (format!("{fetch} receipt --offset 12607490"), "not within the file's 12607489 bytes"),
        (format!("{fetch} receipt --offset 1 --length 18446744073709551615"), "not within"),
        (format!("fetch file {NETWORK} --receipt receipt --output receipt"), "also an input"),
        (format!("fetch bundle {NETWORK} --output copy --receipt receipt"), "several packages"),
        (format!("verify {NETWORK} altered"), "part 1 is not accepted"),
        (format!("verify {NETWORK} receipt --file longer"), "starts at offset 12607488"),
        (format!("verify {NETWORK} receipt --bundle file"), "receipt of one package"),
        (submit.replace("net/builder.key", "other.key"), "not authorized on core 0"),
        (submit.replace("--core 0", "--core 2"), "core is 2"),
        (format!("{submit} --journal receipt"), "is not a submission journal"),
        (format!("{submit} --import {}:0", "ab".repeat(32)), "limit of 12607488 bytes"),
    ] {
        workspace.assert_failure(&line, 1, expected_message);
    }
    let mut command = workspace.build_command(&format!("{SUBMIT} --file - --receipt copy"));
    let output = command.stdin(File::open(workspace.get_path("file")).unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("limit of 12607488 bytes"));
    assert_eq!(list_names(&workspace), names);
    assert!(workspace.read_text("copy") == "old" && workspace.read_file("receipt") == receipt);
}
