//! `follow`, and what a follower then does with a package.

use std::{
    io::{BufRead, BufReader, Read, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    thread,
    time::Duration,
};

use rustix::{
    io::ioctl_fionread,
    process::{Pid, Signal, kill_process},
};
use serde_json::{Value, json};

use crate::harness::{Process, Workspace, get_text, wait_until};

const NETWORK: &str = "--network net/network.json";

#[test]
fn follow_resumes_from_its_cursor_and_each_key_of_a_package_reads_it() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let submit = |len, options: &str| {
        workspace.generate_file("file", len);
        let arguments = "--key net/builder.key --file file --receipt receipt";
        workspace.run_json(&format!("submit {NETWORK} {arguments} {options}"))
    };
    let follow = format!("follow {NETWORK} --cursor cursor --audit --json --core 0");
    let start_follower = || {
        let mut process = workspace.spawn_command(&format!("{follow},1"));
        let lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
        (process, lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()))
    };

    let past = submit(9_000, "--core 0");
    let (process, mut packages) = start_follower();
    assert_eq!(packages.next().unwrap()["package_hash"], past["package_hash"]);
    workspace.assert_failure(&format!("{follow},1"), 1, "locked");
    let live = submit(1, "--core 1 --skip-report-check");
    assert_eq!(packages.next().unwrap()["package_hash"], live["package_hash"]);
    assert!(process.stop(Signal::TERM) && packages.next().is_none());
    workspace.assert_failure(&follow, 1, "another --core");
    workspace.assert_failure(&follow.replace("cursor cursor", "cursor receipt"), 1, "damaged");

    // A power loss may leave half a line.
    workspace.write_file("cursor", workspace.read_text("cursor") + "0x01");
    let root = get_text(&past, "segments_root");
    let importer = submit(2, &format!("--core 0 --import {root}:0-1"));
    let (_process, mut packages) = start_follower();
    let (followed, key) =
        (packages.next().unwrap(), workspace.run_json("show-key --key net/builder.key --cores 0"));
    for (field, expected) in [
        ("package_hash", importer["package_hash"].clone()),
        ("builder", key["ed25519"].clone()),
        ("authorizer_hash", key["authorizer_hashes"][0].clone()),
        ("programs", json!(["publish"])),
        ("outputs", json!(["0x02000000"])),
        ("import_count", json!(2)),
        ("imports", json!([{ "segments_root": root, "first_index": 0, "count": 2 }])),
    ] {
        assert_eq!([&followed[field], &importer[field]], [&expected; 2], "{field}");
    }

    for key in [
        "--receipt receipt".into(),
        format!("--report {}", get_text(&importer, "report_hash")),
        format!("--segments-root {}", get_text(&importer, "segments_root")),
    ] {
        let audit = workspace.run_json(&format!("audit {NETWORK} {key}"));
        assert_eq!(audit["package_hash"], importer["package_hash"]);
        let fetched = workspace.run_json(&format!("fetch file {NETWORK} {key} --output copy"));
        assert_eq!(fetched["imports"], importer["imports"]);
        assert_eq!(workspace.read_file("copy"), workspace.read_file("file"));
    }
    let listing = workspace.run_json(&format!("list {NETWORK} --core 1"));
    assert_eq!(listing["packages"][0]["is_certified"], true);
    assert_eq!(listing["packages"][0]["builder"], key["ed25519"]);
    let status = workspace.run_json(&format!("status {NETWORK}"));
    assert_eq!(status["versions"], json!({ env!("CARGO_PKG_VERSION"): [0, 1, 2, 3, 4, 5] }));
    assert_eq!(
        status["rollups"][0],
        json!({ "core": 0, "authorizer_hash": past["authorizer_hash"] })
    );
}

#[test]
fn unread_pipe_neither_moves_the_cursor_nor_blocks_signals() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.generate_file("file", 2_000_000);
    let arguments = "--key net/builder.key --file file --receipt receipt --core 0";
    let submitted = workspace.run_json(&format!("submit {NETWORK} {arguments}"));
    let stop_unread = |line: &str| {
        let mut process = workspace.spawn_command(line);
        let stdout = process.0.stdout.take().unwrap();
        wait_until(|| ioctl_fionread(&stdout).unwrap() > 0);
        kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
        wait_until(|| process.0.try_wait().unwrap().is_some());
    };

    let follow = format!("follow {NETWORK} --cursor cursor --json --core 0");
    workspace.write_file("cursor.lock", "other data");
    stop_unread(&follow);
    workspace.generate_file("file", 1);
    workspace.run_json(&format!(
        "submit {NETWORK} {arguments} --import {}:0",
        get_text(&submitted, "segments_root")
    ));
    let mut process = workspace.spawn_command(&follow);
    let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let followed: Value = serde_json::from_str(&line).unwrap();
    assert_eq!(followed["package_hash"], submitted["package_hash"]);
    get_text(&followed, "cursor").parse::<coreguard_client::Cursor>().unwrap();
    assert_eq!(workspace.read_text("cursor.lock"), "other data");

    let package_hash = get_text(&submitted, "package_hash");
    stop_unread(&format!("fetch file {NETWORK} --package {package_hash} --output -"));
}

#[test]
fn cursor_stays_before_the_lines_that_a_socket_discards() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let submit_file = |len| {
        workspace.generate_file("file", len);
        let arguments = "--key net/builder.key --file file --receipt receipt --core 0";
        workspace.run_json(&format!("submit {NETWORK} {arguments}"))["package_hash"].clone()
    };
    let expected_hashes = [1, 2, 3].map(submit_file);
    let (reader, writer) = UnixStream::pair().unwrap();
    let follow = format!("follow {NETWORK} --cursor cursor --json --core 0");
    let process =
        Process(workspace.build_command(&follow).stdout(OwnedFd::from(writer)).spawn().unwrap());
    let line = BufReader::with_capacity(1, &reader).lines().next().unwrap().unwrap();
    wait_until(|| ioctl_fionread(&reader).unwrap() > 0);
    drop(reader);
    assert!(process.stop(Signal::TERM));

    // With these packages of a later slot, the next run prints two lines even after a skip.
    thread::sleep(Duration::from_secs(1));
    _ = [4, 5].map(submit_file);
    let mut process = workspace.spawn_command(&follow);
    let lines = BufReader::new(process.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let parse_hash = |line: String| line.parse::<Value>().unwrap()["package_hash"].clone();
    let hashes = Vec::from_iter(lines.take(2).chain([line]).map(parse_hash));
    assert!(expected_hashes.iter().all(|hash| hashes.contains(hash)), "a package was skipped");
}

#[test]
fn result_that_waits_for_a_full_pipe_does_not_block_signals() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.generate_file("file", 1);
    let (_reader, writer) = std::io::pipe().unwrap();
    let mut filler = writer.try_clone().unwrap();
    thread::spawn(move || filler.write_all(&vec![0; 2 << 20]));
    let arguments = "--key net/builder.key --file file --receipt receipt --core 0";
    let mut command = workspace.build_command(&format!("submit {NETWORK} {arguments}"));
    let mut process = Process(command.stdout(writer).spawn().unwrap());
    wait_until(|| workspace.get_path("receipt").exists());
    // An earlier signal would only interrupt the submission.
    thread::sleep(Duration::from_secs(1));
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    wait_until(|| process.0.try_wait().unwrap().is_some());
}

#[test]
fn exit_waits_for_a_slow_reader_and_fails_if_lines_stay_unread() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let arguments = "--key net/builder.key --file file --receipt receipt --core 0";
    workspace.generate_file("file", 1);
    workspace.run_json(&format!("submit {NETWORK} {arguments}"));
    let start_follower = || {
        let mut process =
            workspace.spawn_command(&format!("follow {NETWORK} --cursor cursor --json --core 0"));
        let stdout = process.0.stdout.take().unwrap();
        wait_until(|| ioctl_fionread(&stdout).unwrap() > 0);
        (process, stdout)
    };
    let (process, _stdout) = start_follower();
    assert!(!process.stop(Signal::TERM));

    let (mut process, mut stdout) = start_follower();
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    // The line takes longer than any single timeout of the exit.
    let mut line = vec![0; 120];
    for byte in line.chunks_mut(1) {
        stdout.read_exact(byte).unwrap();
        thread::sleep(Duration::from_millis(50));
    }
    stdout.read_to_end(&mut line).unwrap();
    assert!(process.0.wait().unwrap().success());
    let followed: Value = serde_json::from_slice(&line).unwrap();
    assert!(workspace.read_text("cursor").contains(get_text(&followed, "cursor")));
}

#[test]
fn expired_from_slot_is_an_error() {
    let workspace = Workspace::new();
    let options = "--slot-ms 500 --rotation-slots 2 --epoch-slots 4 --retention-slots 4";
    let _devnet = workspace.start_devnet(options);
    // Retention starts at the end of the signing window.
    wait_until(|| workspace.run_json(&format!("status {NETWORK}"))["slot"].as_u64() > Some(24));
    let follow = format!("follow {NETWORK} --core 0 --from-slot 1");
    workspace.assert_failure(&follow, 1, "anchor slot 1, but retention starts");
}

#[test]
fn final_order_resumes_and_its_proof_verifies_offline() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet("--slot-ms 1000");
    let submit = |len, core| {
        workspace.generate_file("file", len);
        let arguments = "--key net/builder.key --file file --receipt receipt";
        workspace.run_json(&format!("submit {NETWORK} {arguments} --core {core}"))
    };
    let follow = format!("follow {NETWORK} --cursor cursor --json --core 0,1");
    let mut line = Value::Null;
    for (len, core) in [(1, 1), (2, 0)] {
        let package = submit(len, core);
        let mut process = workspace.spawn_command(&format!("{follow} --final"));
        let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
        line = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["package_hash"], package["package_hash"]);
        assert!(process.stop(Signal::TERM) && lines.next().is_none());
    }
    workspace.assert_failure(&follow, 1, "not a follower's cursor");

    let package = submit(3, 0);
    let proof = workspace.run_json(&format!("proof {NETWORK} --receipt receipt --output proof"));
    assert_eq!(proof["report_hash"], package["report_hash"]);
    assert!(proof["height"].as_u64() > line["height"].as_u64() && line["index"] == 0);
    assert!(proof["certification_len"].as_u64().unwrap() <= 1_500);
    let status = workspace.run_json(&format!("status {NETWORK}"));
    assert!(status["ledger_height"].as_u64() >= proof["height"].as_u64());

    let verified = workspace.run_json(&format!("verify {NETWORK} proof --online"));
    assert_eq!(verified["is_event_confirmed"], true);

    assert!(devnet.stop(Signal::TERM));
    let verified = workspace.run_json(&format!("verify {NETWORK} proof"));
    assert_eq!(verified["is_event_confirmed"], false);
    for field in ["package_hash", "height", "index"] {
        assert_eq!(verified[field], proof[field]);
    }
    assert_eq!(verified["is_authority_confirmed"], true);
    workspace.assert_failure(&format!("verify {NETWORK} proof --file file"), 1, "need a receipt");
    let mut contents = workspace.read_file("proof");
    contents[50] ^= 1;
    workspace.write_file("proof", contents);
    workspace.assert_failure(&format!("verify {NETWORK} proof"), 1, "not a valid finality proof");
}

#[test]
fn follower_of_an_idle_core_exits_once_its_reader_has_left() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    for options in ["", "--final --cursor cursor"] {
        let (socket_reader, socket) = UnixStream::pair().unwrap();
        let (pipe_reader, pipe) = std::io::pipe().unwrap();
        drop((socket_reader, pipe_reader));
        for output in [OwnedFd::from(socket), pipe.into()] {
            let mut command =
                workspace.build_command(&format!("follow {NETWORK} --core 0 {options}"));
            let mut process = Process(command.stdout(output).spawn().unwrap());
            wait_until(|| process.0.try_wait().unwrap().is_some());
            assert!(process.0.wait().unwrap().success());
        }
    }
}
