//! PVM programs on a stock devnet.

use std::fs;

use coreguard_protocol::hex::to_hex;
use serde_json::json;

use crate::harness::Workspace;

const NETWORK: &str = "--network net/network.json";

/// Returns a blob without metadata, data or stack, whose code is the one `instruction`.
fn build_blob(instruction: &[u8]) -> Vec<u8> {
    let code = [&[0, 0, instruction.len() as u8], instruction, &[1]].concat();
    [&[0; 12][..], &(code.len() as u32).to_le_bytes(), &code].concat()
}

#[test]
fn programs_and_their_errors_are_certified_and_audited() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    for name in ["hello.jam", "publish.jam"] {
        let path = format!("{}/../../programs/blobs/{name}", env!("CARGO_MANIFEST_DIR"));
        fs::copy(path, workspace.get_path(name)).unwrap();
    }
    let submit = format!("submit {NETWORK} --key net/builder.key --receipt receipt");
    let run_program = |options: &str| {
        let report = workspace.run_json(&format!("{submit} {options}"));
        let mut audit = workspace.build_command(&format!("audit {NETWORK} --receipt receipt"));
        let output = audit.env("POLKAVM_BACKEND", "interpreter").output().unwrap();
        assert!(output.status.success(), "{options}: {output:?}");
        report
    };

    for (core, blob, expected) in [
        (0, build_blob(&[40]), "OutOfGas"),
        (1, build_blob(&[0]), "Panic"),
        (0, b"not a program".into(), "BadCode"),
        (1, vec![0; 4_000_001], "CodeOversize"),
    ] {
        workspace.write_file("faulty.jam", blob);
        let report = run_program(&format!("--core {core} --program faulty.jam --export-count 1"));
        assert_eq!(report["results"], json!([expected]));
    }

    workspace.write_file("payload", "world");
    let report = run_program("--core 0 --program hello.jam --payload payload --export-count 0");
    assert_eq!(report["outputs"], json!([to_hex(b"Hello world")]));

    workspace.generate_file("file", 100_000);
    let report = run_program("--core 1 --program publish.jam --file file --export-count 25");
    assert_eq!(report["segments_root"], run_program("--core 0 --file file")["segments_root"]);

    for (options, code, message) in [
        ("--program hello.jam", 2, "--export-count"),
        ("--file file --payload payload", 2, "--program"),
        ("--program hello.jam --export-count 3073", 1, "the limit is 3072"),
    ] {
        workspace.assert_failure(&format!("{submit} --core 0 {options}"), code, message);
    }
}
