//! Commands that need no network.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::harness::Workspace;

#[test]
fn keygen_writes_a_private_file_and_never_overwrites_it() {
    let workspace = Workspace::new();
    let public_keys = workspace.run_json("keygen --output secret.key");
    let secret = workspace.read_text("secret.key");
    assert_eq!(
        fs::metadata(workspace.get_path("secret.key")).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert!(!public_keys.to_string().contains(secret.trim()));

    workspace.assert_failure("keygen --output secret.key", 1, "cannot create secret.key");
    workspace.write_file("windows.key", format!("\u{feff}{}\r\n", secret.trim().to_uppercase()));
    for name in ["secret.key", "windows.key"] {
        assert_eq!(workspace.run_json(&format!("show-key --key {name}")), public_keys);
    }
    assert_ne!(workspace.run_json("keygen --output other.key"), public_keys);
}

#[test]
fn bad_arguments_and_files_are_named() {
    let workspace = Workspace::new();
    workspace.write_file("text", "not what is expected");
    workspace.write_file("empty", "");
    for (line, expected_code, expected_message) in [
        ("devnet --dir net --validators 7", 2, "multiple of 3"),
        ("devnet --dir net --slot-ms 5", 1, "slot_ms is 5"),
        ("devnet --dir net --base-port 65533", 1, "fewer than 6 ports"),
        ("commit --validators 6 --bundle text --exports text", 1, "invalid --exports"),
        ("commit --validators 6 --bundle empty", 1, "is empty"),
        ("verify --network text text", 1, "text is not a valid network file"),
        ("show-key --key text", 1, "text is not a key file"),
        ("node --config missing.toml", 1, "cannot read missing.toml"),
        ("fetch segments --network text --package 0x00 --output out", 2, "64 hexadecimal digits"),
    ] {
        workspace.assert_failure(line, expected_code, expected_message);
    }
}
