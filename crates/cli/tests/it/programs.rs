//! PVM programs on a stock devnet.

use std::fs;

use coreguard_protocol::hex::to_hex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Workspace, get_text, wait_until};

const NETWORK: &str = "--network net/network.json";

/// Returns a blob without metadata, data or stack, whose code is the one `instruction`.
fn build_blob(instruction: &[u8]) -> Vec<u8> {
    let code = [&[0, 0, instruction.len() as u8], instruction, &[1]].concat();
    [&[0; 12][..], &(code.len() as u32).to_le_bytes(), &code].concat()
}

fn copy_programs(workspace: &Workspace) {
    for name in ["compute.jam", "hello.jam", "ledger.jam", "mistakes.jam", "publish.jam"] {
        let path = format!("{}/../../programs/blobs/{name}", env!("CARGO_MANIFEST_DIR"));
        fs::copy(path, workspace.get_path(name)).unwrap();
    }
}

#[test]
fn run_shows_output_exports_gas_and_log() {
    let workspace = Workspace::new();
    copy_programs(&workspace);
    workspace.write_file("payload", "text");
    let command = "run --program mistakes.jam --payload payload";
    let report = workspace.run_json(command);
    assert_eq!((&report["result"], &report["output"]), (&json!("Ok"), &json!(to_hex(b"text"))));
    assert_eq!(report["log"], json!([{ "level": "info", "text": "payload of 4 bytes\x1b[2J" }]));
    assert!(report["gas_used"].as_u64().unwrap() > 1_000 && report["elapsed_ms"].is_u64());
    let text = workspace.run_text(command);
    assert!(
        text.contains(r#"info   "payload of 4 bytes\u{1b}[2J""#) && text.contains(r#""text""#),
        "{text}"
    );

    let mut file = workspace.generate_file("file", 5_000);
    let report = workspace.run_json("run --program publish.jam --file file --exports exports");
    file.resize(2 * 4_104, 0);
    assert!(report["export_count"] == 2 && workspace.read_file("exports") == file);
    workspace.assert_failure("run --program publish.jam --imports file", 1, "invalid --imports");
    workspace.assert_failure(
        "run --program publish.jam --file file --exports file",
        1,
        "also an input",
    );

    // The ledger's output is its height, which the imported state holds.
    workspace.write_file("issuer", [7; 32]);
    workspace.write_file("block", [0]);
    let ledger = "run --program ledger.jam --payload issuer --file block";
    let outputs = ["--exports state", "--imports state"]
        .map(|option| workspace.run_json(&format!("{ledger} {option}"))["output"].clone());
    assert_eq!(outputs, [1_u64, 2].map(|height| json!(to_hex(&height))));
}

#[test]
fn run_diagnoses_each_mistake_on_both_backends() {
    let workspace = Workspace::new();
    copy_programs(&workspace);
    workspace.write_file("text.jam", "not a program");
    for (program, payload, result, cause, message) in [
        ("mistakes", "index", "Panic", "panic", "mistakes/src/lib.rs:25:37: index out of bounds"),
        ("mistakes", "recursion", "Panic", "stack", "the stack has 8192 bytes"),
        ("mistakes", "allocation", "Panic", "memory", "out of memory"),
        ("mistakes", "pointer", "Panic", "memory", "read of address 0x70000000 (at code offset"),
        ("mistakes", "output", "OutputOversize", "output", "exceeds 49152 bytes"),
        ("ledger", "", "Panic", "trap", "`immediate-abort = false`"),
        ("text", "", "BadCode", "code", "not a `.jam` program"),
    ] {
        workspace.write_file("payload", payload);
        for backend in ["compiler", "interpreter"] {
            let line = format!("run --program {program}.jam --payload payload --json");
            let output =
                workspace.build_command(&line).env("POLKAVM_BACKEND", backend).output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            assert!(
                report["result"] == result && report["diagnosis"]["cause"] == cause,
                "{report}"
            );
            assert!(get_text(&report["diagnosis"], "message").contains(message), "{report}");
            assert_eq!(output.status.code(), Some(1));
        }
    }
}

#[test]
fn programs_and_their_errors_are_certified_and_audited() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    copy_programs(&workspace);
    let submit = format!("submit {NETWORK} --key net/builder.key --receipt receipt");
    let audit_receipt = |options: &str| {
        let mut audit = workspace.build_command(&format!("audit {NETWORK} --receipt receipt"));
        let output = audit.env("POLKAVM_BACKEND", "interpreter").output().unwrap();
        assert!(output.status.success(), "{options}: {output:?}");
    };
    let run_program = |options: &str| {
        let report = workspace.run_json(&format!("{submit} {options}"));
        audit_receipt(options);
        report
    };

    for (core, blob, expected) in [
        (0, build_blob(&[40]), "OutOfGas"),
        (1, build_blob(&[0]), "Panic"),
        (0, b"not a program".into(), "BadCode"),
        (1, vec![0; 4_000_001], "CodeOversize"),
    ] {
        workspace.write_file("faulty.jam", blob);
        let options = format!("--core {core} --program faulty.jam --export-count 1");
        let output = workspace.run_command(&format!("{submit} {options} --json"));
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{message}");
        assert!(message.contains(&format!("the program failed with {expected}")), "{message}");
        let printed = serde_json::from_slice(&output.stdout).unwrap();
        for report in [printed, workspace.run_json(&format!("verify {NETWORK} receipt"))] {
            assert_eq!(report["results"], json!([expected]));
        }
        audit_receipt(&options);
    }

    workspace.write_file("payload", "world");
    let report = run_program("--core 0 --program hello.jam --payload payload --export-count 0");
    assert_eq!(report["outputs"], json!([to_hex(b"Hello world")]));

    workspace.generate_file("file", 100_000);
    let report = run_program("--core 1 --program publish.jam --file file");
    assert_eq!(report["segments_root"], run_program("--core 0 --file file")["segments_root"]);

    // The local run that finds the export count needs the imports.
    workspace.write_file("issuer", [7; 32]);
    workspace.write_file("block", [0]);
    let parent = run_program("--core 0 --program ledger.jam --payload issuer --file block");
    let root = get_text(&parent, "segments_root");
    let child =
        run_program(&format!("--core 1 --program ledger.jam --file block --import {root}:0"));
    assert_eq!((&child["outputs"], &child["export_count"]), (&json!([to_hex(&2_u64)]), &json!(1)));

    for (options, code, message) in [
        ("--program ledger.jam", 1, "failed in a local run, so nothing was submitted: trap"),
        ("--file file --payload payload", 2, "--program"),
        ("--program hello.jam --export-count 3073", 1, "the limit is 3072"),
    ] {
        workspace.assert_failure(&format!("{submit} --core 0 {options}"), code, message);
    }
}

/// Returns the child processes of `parents` that have used 30 ms of CPU time in user mode.
fn list_busy_children(parents: &[Pid]) -> Vec<Pid> {
    let parse_stat = |stat: String| {
        let fields = Vec::from_iter(stat.split(' ').map(|field| field.parse::<i32>().unwrap_or(0)));
        let is_match = parents.contains(&Pid::from_raw(fields[3])?) && fields[13] >= 3;
        Pid::from_raw(fields[0]).filter(|_| is_match)
    };
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let stats = processes.filter_map(|entry| fs::read_to_string(entry.path().join("stat")).ok());
    stats.filter(|stat| stat.contains("(coreguard-pvm)")).filter_map(parse_stat).collect()
}

#[test]
fn killed_workers_sign_nothing_and_the_validators_go_on() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    copy_programs(&workspace);
    // The rounds of `compute.jam` would use all gas, in over a second.
    workspace.write_file("payload", u64::MAX.to_le_bytes());
    let submit = format!("submit {NETWORK} --key net/builder.key --core 0 --receipt receipt");
    let mut builder = workspace.spawn_command(&format!(
        "{submit} --program compute.jam --payload payload --export-count 0 --skip-report-check --timeout-secs 3"
    ));
    let validators = Vec::from_iter((0..6).map(|index| workspace.get_validator_pid(index)));
    let mut signals = [Signal::SEGV, Signal::ILL, Signal::KILL].into_iter().cycle();
    let mut kill_count = 0;
    wait_until(|| {
        for (worker, signal) in list_busy_children(&validators).into_iter().zip(&mut signals) {
            kill_count += usize::from(kill_process(worker, signal).is_ok());
        }
        builder.0.try_wait().unwrap().is_some()
    });
    assert!(kill_count >= 2 && !workspace.get_path("receipt").exists(), "{kill_count} kills");

    let report = workspace.run_json(&format!("{submit} --program hello.jam"));
    assert_eq!(report["results"], json!(["Ok"]));
}

#[test]
fn run_names_a_file_size_limit_that_is_too_low() {
    let workspace = Workspace::new();
    copy_programs(&workspace);
    let script = r#"ulimit -f 1024; exec "$0" run --program "$1""#;
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", script, env!("CARGO_BIN_EXE_coreguard")])
        .arg(workspace.get_path("hello.jam"));
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains("ulimit -f"), "{output:?}");
}
