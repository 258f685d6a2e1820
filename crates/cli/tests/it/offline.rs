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
fn output_never_replaces_a_key_file_or_a_network_file() {
    let workspace = Workspace::new();
    let entries = (1..=6).map(|port| {
        workspace.run_text(&format!("keygen --output {port}.key --address 127.0.0.1:{port}"))
    });
    workspace.write_file("state.toml", entries.collect::<String>());
    workspace.run_text("network create --key 1.key --desired-state state.toml --output other.json");
    let package = format!("--network missing.json --package {}", "00".repeat(32));
    for (name, expected_message) in
        [("1.key", "is a key file"), ("other.json", "is a network file")]
    {
        for command in ["fetch file", "receipt"] {
            let line = format!("{command} {package} --output {name}");
            workspace.assert_failure(&line, 1, expected_message);
        }
    }
}

#[test]
fn bad_arguments_and_files_are_named() {
    let workspace = Workspace::new();
    workspace.write_file("text", "not what is expected");
    workspace.write_file("empty", "");
    workspace.write_file("development.key", "00".repeat(32));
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
        ("list --network text --core 0 --from-slot 9 --end-slot 2", 1, "--from-slot is 9"),
        (
            "network create --key development.key --desired-state text --output out",
            1,
            "development.key is a well-known development key",
        ),
    ] {
        workspace.assert_failure(line, expected_code, expected_message);
    }
}

#[test]
fn output_never_replaces_an_input_that_is_redirected_to_standard_input() {
    let workspace = Workspace::new();
    workspace.write_file("input", "block");
    for line in [
        "submit --network missing --key missing --core 0 --file - --receipt input",
        "fetch file --network missing --receipt - --output input",
        "run --program missing.jam --imports - --exports input",
    ] {
        let stdin = fs::File::open(workspace.get_path("input")).unwrap();
        let output = workspace.build_command(line).stdin(stdin).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("it is also an input"), "{line}: {message}");
    }
}

#[test]
fn journal_is_not_an_input_the_receipt_or_a_special_file() {
    let workspace = Workspace::new();
    workspace.write_file("empty", "");
    let _socket = std::os::unix::net::UnixListener::bind(workspace.get_path("socket")).unwrap();
    let submit = "submit --network missing --key missing --core 0 --file empty --receipt receipt";
    for (journal, expected_message) in [
        ("empty", "it is also an input"),
        ("./receipt", "--journal and --receipt"),
        ("socket", "not a regular file"),
        ("-", "must be a regular file"),
    ] {
        workspace.assert_failure(&format!("{submit} --journal {journal}"), 1, expected_message);
    }
}

#[test]
fn output_never_replaces_an_unreadable_key_file() {
    use std::os::unix::fs::PermissionsExt;

    use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

    let workspace = Workspace::new();
    workspace.run_text("keygen --output 1.key");
    fs::set_permissions(workspace.get_path("1.key"), fs::Permissions::from_mode(0o200)).unwrap();
    // The children of this thread then obey the file's mode.
    if rustix::process::geteuid().is_root() {
        for capability in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
            // Without the right to do so, the file is readable, and is refused too.
            let _ = remove_capability_from_bounding_set(capability);
        }
    }
    let line = format!("receipt --network missing --package {} --output 1.key", "00".repeat(32));
    workspace.assert_failure(&line, 1, "a key file");
}

#[test]
fn errors_never_quote_a_secret_key() {
    let workspace = Workspace::new();
    let entries = (1..=6).map(|port| {
        workspace.run_text(&format!("keygen --output {port}.key --address 127.0.0.1:{port}"))
    });
    workspace.write_file("state.toml", entries.collect::<String>());
    workspace.run_text("network create --key 1.key --desired-state state.toml --output net.json");
    let key = workspace.read_text("1.key").trim().to_owned();
    let assert_masked = |line: &str| {
        let output = workspace.run_command(line);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let is_quoted = text.to_lowercase().contains(&key[18..50]);
        assert!(!output.status.success() && text.contains("error") && !is_quoted, "{line}: {text}");
    };
    let authority = "network authority --network net.json --key 1.key";
    let config = "network_file = 'net.json'\ndata_directory = 'data'\n";
    for contents in [
        key.clone(),
        format!("\u{feff}{}\r\n", key[2..].to_uppercase()),
        format!("{config}key_file = '{key}'"),
        format!("{config}key_file = {key}"),
        format!("{config}key_file = '{key}"),
        format!("{config}key_file = '{}'", &key[..60]),
        format!("{config}key_file = '1.key'\nsecret = '{key}'"),
        format!("{config}key_file = '1.key'\nworker_threads = '{key}'"),
        format!("{key} = 1"),
        format!("\"{key}\""),
        format!("{{\"{key}\": 1}}"),
    ] {
        workspace.write_file("file", contents);
        for line in [
            "node --config file",
            "network create --key 1.key --desired-state file --output out",
            &format!("{authority} --desired-state file --once"),
            "network show --network file",
            "verify --network net.json file",
            "follow --network net.json --core 0 --cursor file",
            "run --program file",
        ] {
            assert_masked(line);
        }
    }
    for line in [
        "show-key --key KEY",
        "show-key --key 1.key KEY",
        "KEY",
        "node --config KEY",
        "keygen --output missing/KEY",
        "gateway --network net.json --key KEY --core 0",
        "gateway --network net.json --key 1.key --core KEY",
        "submit --network net.json --key KEY --core 0 --file net.json --receipt out",
        &format!("{authority} --desired-state KEY --once"),
    ] {
        assert_masked(&line.replace("KEY", &key));
    }
    workspace.write_file("file", &key);
    let error = coreguard_node::Config::load(&workspace.get_path("file")).unwrap_err();
    assert!(!format!("{error:?}").contains(&key[18..50]));
}

#[test]
fn path_that_needs_a_shell_is_refused_unless_it_exists() {
    let workspace = Workspace::new();
    let write_config = |data_directory: &str| {
        let config =
            format!("network_file='net.json'\nkey_file='key'\ndata_directory='{data_directory}'");
        workspace.write_file("config.toml", config);
    };
    for path in ["~/data", "~user", "$HOME/data", "${STATE_DIRECTORY}", "nodes/$NAME/data"] {
        write_config(path);
        workspace.assert_failure("node --config config.toml", 1, "invalid data_directory");
        for option in ["devnet --slot-ms 5 --dir", "node --config config.toml --records"] {
            let line = format!("{option}={path}");
            workspace.assert_failure(&line, 2, "is not expanded");
        }
    }
    // An earlier release has created this directory, and the validator's data is in it.
    fs::create_dir(workspace.get_path("~")).unwrap();
    for path in ["~/data", "data~", "nodes/~1"] {
        write_config(path);
        workspace.assert_failure("node --config config.toml", 1, "cannot read net.json");
    }
}
