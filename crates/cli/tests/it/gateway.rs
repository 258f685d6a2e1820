//! `coreguard gateway` in front of a devnet.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use coreguard_client::compute_file_root;
use coreguard_protocol::{ChainView, Network, Schedule};
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::{
    harness::{Process, Workspace, wait_until},
    http::{Response, get_metric, get_path, read_response, start_request},
};

const GATEWAY: &str = "gateway --network net/network.json";
const WRITER: &str = "--key net/builder.key --core 0,1";
const MAX_INPUT_LEN: usize = 12_607_488;
/// The offsets of a commitment's fields.
const NETWORK_OFFSET: usize = 3;
const LEN_OFFSET: usize = 7;
const ROOT_OFFSET: usize = 11;
const HASH_OFFSET: usize = 43;

struct Gateway {
    process: Process,
    address: SocketAddr,
}

impl Gateway {
    fn start(workspace: &Workspace, options: &str) -> Self {
        let (process, line) =
            workspace.start_service(&format!("{GATEWAY} --listen 127.0.0.1:0 {options}"));
        Self { process, address: line.trim().split_once("http://").unwrap().1.parse().unwrap() }
    }

    fn start_put(&self, input_len: usize) -> TcpStream {
        start_request(self.address, "POST /put", &format!("Content-Length: {input_len}\r\n"))
    }

    fn send_put(&self, input: &[u8]) -> Response {
        let mut stream = self.start_put(input.len());
        stream.write_all(input).unwrap();
        read_response(stream)
    }

    fn put_input(&self, input: &[u8]) -> Vec<u8> {
        let response = self.send_put(input);
        response.assert_status(200, "");
        response.body
    }

    fn send_get(&self, commitment: &[u8]) -> Response {
        get_path(self.address, &format!("/get/0x{}", hex::encode(commitment)))
    }

    #[track_caller]
    fn assert_input(&self, commitment: &[u8], expected: &[u8]) {
        let response = self.send_get(commitment);
        assert_eq!(response.status, 200, "{}", response.to_text());
        assert!(response.body == expected, "the input of {} bytes differs", expected.len());
    }
}

fn flip_bit(commitment: &[u8], index: usize) -> Vec<u8> {
    let mut changed = commitment.to_vec();
    changed[index] ^= 0x40;
    changed
}

fn count_packages(workspace: &Workspace, core: u16) -> usize {
    let listing = workspace.run_json(&format!("list --network net/network.json --core {core}"));
    listing["packages"].as_array().unwrap().len()
}

/// Signals two validators that are not the first guarantors of core 0. The other four are no quorum.
fn signal_two_assurers(workspace: &Workspace, signal: Signal) {
    let network = Network::from_json(&workspace.read_text("net/network.json")).unwrap();
    let group = Schedule::new(network).get_epoch(0).unwrap().get_guarantors(0, 0).unwrap();
    for index in (0..6).filter(|index| !group.contains(index)).take(2) {
        let pid = workspace.get_validator_pid(index);
        kill_process(pid, signal).unwrap();
        // The other threads run on until the kernel has scheduled the one that takes the signal.
        let status_path = format!("/proc/{}/status", pid.as_raw_nonzero());
        wait_until(|| {
            let is_stopped = std::fs::read_to_string(&status_path).unwrap().contains("State:\tT");
            is_stopped == (signal == Signal::STOP)
        });
    }
}

#[test]
fn any_gateway_reads_an_input_and_only_absent_ones_are_not_found() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let (writer, reader) = (Gateway::start(&workspace, WRITER), Gateway::start(&workspace, ""));
    // The first two have one segments root.
    let inputs = [vec![7], vec![7, 0], workspace.generate_file("input", MAX_INPUT_LEN)];
    let commitments = inputs.each_ref().map(|input| writer.put_input(input));
    assert!(commitments.iter().all(|commitment| commitment.len() == 75 && commitment[0] == 1));
    assert_eq!(commitments[2][HASH_OFFSET..], *blake3::hash(&inputs[2]).as_bytes());
    assert_eq!(Gateway::start(&workspace, WRITER).put_input(&inputs[0]), commitments[0]);
    drop(writer);
    workspace.kill_validators([0]);
    for (commitment, input) in commitments.iter().zip(&inputs) {
        reader.assert_input(commitment, input);
    }

    let commitment = &commitments[0];
    let with_query = format!("/get/{}?l1_inclusion_block_number=1", hex::encode(commitment));
    assert_eq!(get_path(reader.address, &with_query).body, inputs[0]);
    // The second length exceeds the root's segments.
    for index in [LEN_OFFSET, LEN_OFFSET + 1, ROOT_OFFSET, HASH_OFFSET] {
        reader.send_get(&flip_bit(commitment, index)).assert_status(404, "no input");
    }
    let mut prefix_commitment = commitments[2].clone();
    prefix_commitment[LEN_OFFSET..ROOT_OFFSET].copy_from_slice(&100u32.to_le_bytes());
    prefix_commitment[HASH_OFFSET..].copy_from_slice(blake3::hash(&inputs[2][..100]).as_bytes());
    reader.send_get(&prefix_commitment).assert_status(404, "no input");
    reader.send_get(&flip_bit(commitment, 0)).assert_status(400, "must start with 0x014a00");
    reader.send_get(&flip_bit(commitment, NETWORK_OFFSET)).assert_status(400, "--network");
    reader.send_get(&flip_bit(commitment, LEN_OFFSET + 3)).assert_status(400, "input length");
    reader.send_get(&commitment[..74]).assert_status(400, "74 bytes, but must have 75");
    get_path(reader.address, "/get/0xzz").assert_status(400, "hexadecimal");
    get_path(reader.address, "/prefix/get/0x01").assert_status(400, "GET /get/");
    reader.send_put(b"").assert_status(403, "read-only");
    let name = "coreguard_gateway_get_responses_total{status=\"404\"}";
    assert_eq!(get_metric(reader.address, name), 5.0);
    assert!(reader.process.stop(Signal::TERM));
}

#[test]
fn an_outage_gives_503_and_never_404() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = Gateway::start(&workspace, WRITER);
    let commitment = gateway.put_input(b"batch");
    get_path(gateway.address, "/ready").assert_status(200, "ready");
    // Validators that have just started give another reason for 503, until they have synced.
    wait_until(|| gateway.send_get(&flip_bit(&commitment, ROOT_OFFSET)).status == 404);

    // The other three suffice for a read, but not for a denial.
    workspace.kill_validators(0..3);
    gateway.assert_input(&commitment, b"batch");
    thread::scope(|scope| {
        scope.spawn(|| gateway.send_put(b"other batch").assert_status(503, "the quorum is 5"));
        gateway.send_get(&flip_bit(&commitment, ROOT_OFFSET)).assert_status(503, "may exist");
    });
    get_path(gateway.address, "/ready").assert_status(503, "the quorum is 5");
    get_path(gateway.address, "/health").assert_status(200, "ok");

    workspace.kill_validators(3..6);
    gateway.send_get(&commitment).assert_status(503, "");
}

#[test]
fn guaranteed_input_is_served_only_once_it_is_certified() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000 --rotation-slots 600");
    let writer = Gateway::start(&workspace, "--key net/builder.key --core 0");
    let (reader, input) = (Gateway::start(&workspace, ""), b"batch");
    let root = compute_file_root(input).unwrap().0;
    let commitment = [
        &writer.put_input(b"other")[..ROOT_OFFSET],
        root.as_slice(),
        blake3::hash(input).as_bytes(),
    ]
    .concat();
    let fetch = format!(
        "fetch file --network net/network.json --segments-root {} --output copy",
        hex::encode(root)
    );

    signal_two_assurers(&workspace, Signal::STOP);
    let put_response = writer.send_put(input);
    let (get_response, report) = (reader.send_get(&commitment), workspace.run_json(&fetch));
    signal_two_assurers(&workspace, Signal::CONT);
    put_response.assert_status(503, "");
    get_response.assert_status(503, "no quorum of validators confirms");
    assert_eq!(report.get("is_certified"), Some(&Value::Null));

    wait_until(|| writer.send_put(input).status == 200);
    reader.assert_input(&commitment, input);
    assert_eq!(workspace.run_json(&fetch)["is_certified"], true);
}

#[test]
fn puts_spread_over_the_cores_and_a_retry_joins_its_submission() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = &Gateway::start(&workspace, WRITER);
    let commitments = thread::scope(|scope| {
        let threads =
            [1, 1, 1, 2, 3, 4].map(|byte| scope.spawn(move || gateway.put_input(&[byte])));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(commitments[..3], [(); 3].map(|()| gateway.put_input(&[1])));
    let package_counts = [0, 1].map(|core| count_packages(&workspace, core));
    assert!(package_counts.iter().sum::<usize>() == 4 && !package_counts.contains(&0));
}

#[test]
fn later_puts_do_not_starve_one_that_was_rate_limited() {
    const CONCURRENCY: usize = 8;
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 500 --rotation-slots 600");
    let gateway = Gateway::start(&workspace, "--key net/builder.key --core 0");
    let started_count = AtomicUsize::new(0);
    let send_puts = || {
        let indices = std::iter::repeat_with(|| started_count.fetch_add(1, Relaxed));
        for index in indices.take_while(|&index| index < 10 * CONCURRENCY) {
            gateway.put_input(&index.to_le_bytes());
            // It waits for the puts that were refused before it, and then competes with as many.
            let later_count = started_count.load(Relaxed) - index - 1;
            assert!(later_count <= 3 * CONCURRENCY, "{later_count} puts passed put {index}");
        }
    };
    thread::scope(|scope| (0..CONCURRENCY).for_each(|_| _ = scope.spawn(send_puts)));
}

#[test]
fn an_expired_input_is_not_found_until_it_is_put_again() {
    let workspace = Workspace::new();
    let options = "--slot-ms 1000 --rotation-slots 2 --epoch-slots 4 --retention-slots 4";
    let _devnet = workspace.start_devnet(options);
    let gateway = Gateway::start(&workspace, WRITER);
    let commitment = gateway.put_input(b"batch");
    gateway.assert_input(&commitment, b"batch");
    wait_until(|| gateway.send_get(&commitment).status == 404);
    assert_eq!(gateway.put_input(b"batch"), commitment);
    gateway.assert_input(&commitment, b"batch");
}

#[test]
fn requests_beyond_a_limit_are_refused() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.run_text("keygen --output other.key");
    let gateway = Gateway::start(&workspace, "--key other.key --core 0 --max-puts 1");
    let address = gateway.address;
    gateway.send_put(b"batch").assert_status(500, "check --key and --core");
    gateway.send_put(b"").assert_status(400, "empty");
    read_response(gateway.start_put(MAX_INPUT_LEN + 1)).assert_status(413, "limit is 12607488");
    let mut chunked = start_request(address, "POST /put", "Transfer-Encoding: chunked\r\n");
    write!(chunked, "{:x}\r\n", MAX_INPUT_LEN + 1).unwrap();
    chunked.write_all(&vec![0; MAX_INPUT_LEN + 1]).unwrap();
    read_response(chunked).assert_status(413, "limit is 12607488");
    read_response(start_request(address, "POST /put/0x00", "")).assert_status(400, "da-service");
    read_response(start_request(address, "POST /put", "Origin: http://page.test\r\n"))
        .assert_status(403, "Origin");

    let incomplete_put = gateway.start_put(1);
    wait_until(|| get_metric(address, "coreguard_gateway_put_active") == 1.0);
    gateway.send_put(b"").assert_status(429, "--max-puts");
    drop(incomplete_put);
    wait_until(|| get_metric(address, "coreguard_gateway_put_active") == 0.0);

    workspace.assert_failure(&format!("{GATEWAY} --listen {address}"), 1, "--listen");
    let writer = format!("{GATEWAY} --listen 127.0.0.1:0 --key other.key");
    workspace.assert_failure(&writer, 2, "--core");
    workspace.assert_failure(&format!("{writer} --core 2"), 1, "core count");
}

#[test]
fn client_that_writes_its_whole_body_first_gets_the_refusal() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let input = vec![0; 3 * MAX_INPUT_LEN];
    Gateway::start(&workspace, "").send_put(&input).assert_status(403, "read-only");
    Gateway::start(&workspace, WRITER).send_put(&input).assert_status(413, "the limit is");
}

#[test]
fn stalled_put_gives_its_permit_to_a_put_that_was_refused() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = Gateway::start(&workspace, &format!("{WRITER} --max-puts 1 --timeout-secs 600"));
    let stalled = gateway.start_put(1);
    wait_until(|| get_metric(gateway.address, "coreguard_gateway_put_active") == 1.0);
    wait_until(|| gateway.send_put(b"").status == 400);
    read_response(stalled).assert_status(408, "other puts");
}

#[test]
fn puts_that_wait_beyond_their_signing_window_are_anchored_again() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 500 --rotation-slots 6");
    let options = "--key net/builder.key --core 0 --max-puts 64 --timeout-secs 300";
    let gateway = &Gateway::start(&workspace, options);
    thread::scope(|scope| {
        (0..64).for_each(|byte| _ = scope.spawn(move || gateway.put_input(&[byte])))
    });
}

#[test]
fn retry_after_an_outage_joins_its_submission() {
    check_retry_after_pause("", "the quorum is 5");
}

#[test]
fn retry_after_a_timeout_submits_the_same_package() {
    check_retry_after_pause("--timeout-secs 2", "no receipt within");
}

/// Fails a put with `expected_message` while two validators are paused, and then retries it.
fn check_retry_after_pause(options: &str, expected_message: &str) {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000 --rotation-slots 600");
    let gateway = Gateway::start(&workspace, &format!("--key net/builder.key --core 0 {options}"));
    signal_two_assurers(&workspace, Signal::STOP);
    let response = gateway.send_put(b"batch");
    signal_two_assurers(&workspace, Signal::CONT);
    response.assert_status(503, expected_message);
    wait_until(|| get_path(gateway.address, "/ready").status == 200);
    wait_until(|| gateway.send_put(b"batch").status == 200);
    assert_eq!(count_packages(&workspace, 0), 1);
}
