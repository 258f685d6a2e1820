//! Standard streams, size limits on inputs, resource limits and health checks.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use rustix::{
    io::ioctl_fionbio,
    process::{Pid, Signal, kill_process},
};
use serde_json::Value;

use crate::{
    harness::{Process, Workspace, get_text, wait_until},
    http::{read_response, start_request},
    operator::reserve_address,
};

/// Writes `0.toml` to `5.toml` for a new network, and returns the validators' addresses. Its slots
/// are so long that no periodic request is sent during a test.
fn configure_nodes(workspace: &Workspace) -> [SocketAddr; 6] {
    let addresses = [(); 6].map(|()| reserve_address());
    let entries = addresses.iter().enumerate().map(|(index, address)| {
        let config =
            format!("network_file='net.json'\nkey_file='{index}.key'\ndata_directory='{index}'");
        workspace.write_file(&format!("{index}.toml"), config);
        workspace.run_text(&format!("keygen --output {index}.key --address {address}"))
    });
    workspace.write_file("state.toml", entries.collect::<String>());
    workspace.run_text(
        "network create --key 1.key --desired-state state.toml --output net.json \
         --slot-ms 600000 --tickets-per-validator 0",
    );
    addresses
}

fn wait_for_response(address: SocketAddr, path: &str, expected: &str) {
    let send_get = || {
        let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
        write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n")?;
        stream.read_to_string(&mut response).map(|_| response)
    };
    wait_until(|| send_get().is_ok_and(|response| response.contains(expected)));
}

#[test]
fn idle_validators_detect_the_loss_of_the_quorum() {
    let workspace = Workspace::new();
    let addresses = configure_nodes(&workspace);
    let spawn_node = |index| workspace.spawn_command(&format!("node --config {index}.toml"));
    let mut nodes: Vec<_> = (0..6).map(spawn_node).collect();
    for address in addresses {
        wait_for_response(address, "/metrics", "\ncoreguard_connected_validators 5\n");
        wait_for_response(address, "/metrics", "\ncoreguard_syncing 0\n");
    }
    // Requests that follow a start would reveal the dead validators too.
    sleep(Duration::from_secs(3));
    nodes.truncate(3);
    for &address in &addresses[..3] {
        wait_for_response(address, "/ready", "3 validators are connected");
    }
}

#[test]
fn failure_mode_18_node_serves_and_stops_with_a_closed_or_full_log_stream() {
    let workspace = Workspace::new();
    let address = configure_nodes(&workspace)[0];
    let ((_, closed_pipe), (_reader, mut full_pipe)) = (io::pipe().unwrap(), io::pipe().unwrap());
    ioctl_fionbio(&full_pipe, true).unwrap();
    while full_pipe.write(&[0; 512]).is_ok() {}
    ioctl_fionbio(&full_pipe, false).unwrap();
    let full_device = File::options().write(true).open("/dev/full").map(Stdio::from);
    for log_stream in [closed_pipe.into(), full_pipe.into()].into_iter().chain(full_device) {
        let mut command = workspace.build_command("node --config 0.toml");
        let node = Process(command.env("RUST_LOG", "trace").stderr(log_stream).spawn().unwrap());
        wait_for_response(address, "/health", "200 OK");
        assert!(node.stop(Signal::TERM));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn node_raises_its_soft_limit_on_open_files() {
    let workspace = Workspace::new();
    let address = configure_nodes(&workspace)[0];
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -S -n 64 && exec "$0" node --config "$1" 2>/dev/null"#]);
    command.arg(env!("CARGO_BIN_EXE_coreguard")).arg(workspace.get_path("0.toml"));
    let node = Process(command.spawn().unwrap());
    wait_for_response(address, "/health", "200 OK");
    let limits = fs::read_to_string(format!("/proc/{}/limits", node.0.id())).unwrap();
    let line = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    let values: Vec<_> = line.split_whitespace().collect();
    assert_eq!(values[0], values[1]);
}

#[test]
fn oversize_key_network_and_configuration_files_are_refused() {
    let workspace = Workspace::new();
    workspace.run_text("keygen --output key");
    File::create(workspace.get_path("large")).unwrap().set_len((16 << 20) + 1).unwrap();
    for line in [
        "show-key --key large",
        "network show --network large",
        "node --config large",
        "network create --key key --desired-state large --output out",
    ] {
        workspace.assert_failure(line, 1, "exceeds the limit of 16777216 bytes");
    }
}

#[test]
fn file_is_piped_through_submit_verify_and_fetch() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 500");
    let file = workspace.generate_file("file", 10_000);
    let run_command = |line: &str, input_name: &str, stdout: Stdio| {
        let input = File::open(workspace.get_path(input_name)).unwrap();
        let mut command = workspace.build_command(&format!("{line} --network net/network.json"));
        let output = command.stdin(input).stdout(stdout).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output
    };
    let submit = "submit --key net/builder.key --core 0 --file - --receipt -";
    workspace.write_file("receipt", run_command(submit, "file", Stdio::piped()).stdout);
    let output = run_command("verify - --file file --json", "receipt", Stdio::piped());
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    let hash = get_text(&summary, "package_hash");

    let fetch = format!("fetch file --package {hash} --output");
    let output = run_command(&format!("{fetch} -"), "file", Stdio::piped());
    assert!(output.stdout == file && String::from_utf8_lossy(&output.stderr).contains(hash));
    for path in ["-", "/dev/stdout", "/dev/fd/1"] {
        workspace.write_file("log", "earlier line\n");
        let log = File::options().append(true).open(workspace.get_path("log")).unwrap();
        run_command(&format!("{fetch} {path}"), "file", log.into());
        assert!(workspace.read_file("log") == [b"earlier line\n", &file[..]].concat(), "{path}");
    }
    assert!(!workspace.get_path("-").exists());

    let mut command = workspace.build_command("verify - --file - --network net/network.json");
    let output =
        command.stdin(File::open(workspace.get_path("receipt")).unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("only one argument may be -"));
}

#[test]
fn services_answer_head_requests_and_outlive_sighup() {
    let workspace = Workspace::new();
    let node_address = configure_nodes(&workspace)[0];
    let mut services = vec![(workspace.spawn_command("node --config 0.toml"), node_address)];
    for command in ["gateway", "network authority --key 1.key --desired-state state.toml"] {
        let (process, line) =
            workspace.start_service(&format!("{command} --network net.json --listen 127.0.0.1:0"));
        services.push((process, line.trim().split_once("http://").unwrap().1.parse().unwrap()));
    }
    for (process, address) in services {
        wait_for_response(address, "/health", "200 OK");
        kill_process(Pid::from_child(&process.0), Signal::HUP).unwrap();
        for (path, expected_status) in [("/health", 200), ("/metrics", 200), ("/ready", 503)] {
            let response = read_response(start_request(address, &format!("HEAD {path}"), ""));
            assert_eq!((response.status, response.body.len()), (expected_status, 0), "{path}");
        }
        assert!(process.stop(Signal::TERM));
    }
}

#[test]
fn file_of_another_network_is_named_as_the_cause() {
    let workspace = Workspace::new();
    let addresses = configure_nodes(&workspace);
    workspace.run_text("network create --key 1.key --desired-state state.toml --output other.json");
    let _nodes = Vec::from_iter(
        (1..6).map(|index| workspace.spawn_command(&format!("node --config {index}.toml"))),
    );
    addresses[1..].iter().for_each(|&address| wait_for_response(address, "/health", "200 OK"));
    for command in
        ["status", "network peers", "submit --key 1.key --core 0 --file 0.toml --receipt out"]
    {
        let line = format!("{command} --network other.json");
        workspace.assert_failure(
            &line,
            1,
            "error: no validator answered, and some of their addresses",
        );
    }
    workspace.write_file("0.toml", workspace.read_text("0.toml").replace("net.json", "other.json"));
    for command in [
        "node --config 0.toml",
        "gateway --network other.json --key 1.key --core 0 --listen 127.0.0.1:0",
        "network authority --network other.json --key 1.key --desired-state state.toml",
        "follow --network other.json --core 0",
    ] {
        let log = File::create(workspace.get_path("log")).unwrap();
        let _process = Process(workspace.build_command(command).stderr(log).spawn().unwrap());
        wait_until(|| workspace.read_text("log").contains("another network"));
    }
}
