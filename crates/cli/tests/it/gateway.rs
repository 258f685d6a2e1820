//! `coreguard gateway` in front of a devnet.

use std::{
    io::Write,
    net::TcpListener,
    net::TcpStream,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use coreguard_protocol::{ChainView, Network, Schedule};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde_json::Value;

use crate::{
    gateway_client::{
        GATEWAY, Gateway, MAX_INPUT_LEN, WRITER, create_content_commitment, field, flip_bit,
        replace_field,
    },
    harness::{Workspace, wait_until},
    http::{get_metric, get_path, read_response, start_request},
};

/// The offsets of the fields of a commitment of version 0.
const NETWORK_OFFSET: usize = 3;
const LEN_OFFSET: usize = 7;
const ROOT_OFFSET: usize = 11;
const HASH_OFFSET: usize = 43;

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
fn every_gateway_gives_the_input_or_a_final_refusal_or_no_verdict() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let writer = Gateway::start(&workspace, "--key net/builder.key --core 0");
    let reader = Gateway::start(&workspace, "");
    let inputs = [vec![7], workspace.generate_file("input", MAX_INPUT_LEN), vec![7, 0]];
    let commitments = inputs.each_ref().map(|input| writer.put_input(input));
    workspace.kill_validators([0]);
    for (commitment, input) in commitments.iter().zip(&inputs) {
        assert_eq!((commitment.len(), &commitment[..3]), (65, &[1, 0x4a, 1][..]));
        reader.assert_input(commitment, input);
    }

    let commitment = &commitments[0];
    let send_get =
        |offset, value: &[u8]| reader.send_get(&replace_field(commitment, offset, value));
    for index in field::NETWORK..commitment.len() {
        reader.send_get(&flip_bit(commitment, index)).assert_status(418, "checksum");
    }
    let response = reader.send_get(&commitment[..64]);
    let body: Value = serde_json::from_slice(&response.body).unwrap();
    assert!(response.status == 418 && body["StatusCode"] == 3 && body["Msg"].is_string(), "{body}");
    send_get(field::ROOT, &[0; 4]).assert_status(418, "certified no package");
    send_get(field::EVENT_INDEX, &[1]).assert_status(418, "certified no package");
    send_get(field::CORE, &[2]).assert_status(418, "must be below 2");
    send_get(field::LEN, &[0]).assert_status(418, "input length is 0");
    send_get(field::OFFSET, &[0xff; 4]).assert_status(418, "input length");
    send_get(field::OFFSET, &4_104u32.to_le_bytes())
        .assert_status(418, "beyond the package's 1 segments");
    // A node with the wrong network file, or with an old release, must not skip the chain's batches.
    send_get(field::NETWORK, &[0; 4]).assert_status(400, "--network");
    send_get(2, &[2]).assert_status(400, "must start with");

    // Both name the core's next event, and only one of them will match it.
    let early = [&commitments[0], &commitments[1]]
        .map(|each| replace_field(each, field::EVENT_INDEX, &[3]));
    thread::scope(|scope| {
        for commitment in
            [&early[0], &early[1], &replace_field(commitment, field::EVENT_INDEX, &[0xff; 8])]
        {
            let (reader, commitment) = (&reader, commitment.clone());
            scope.spawn(move || {
                reader.send_get(&commitment).assert_status(503, "has only 3 so far")
            });
        }
    });
    assert_eq!(
        Gateway::start(&workspace, "--key net/builder.key --core 0").put_input(&inputs[0]),
        early[0]
    );
    reader.assert_input(&early[0], &inputs[0]);
    reader.send_get(&early[1]).assert_status(418, "certified no package");
}

#[test]
fn get_returns_one_range() {
    const LEN: usize = 20_000;
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let (gateway, file) =
        (Gateway::start(&workspace, WRITER), workspace.generate_file("file", LEN + 5_000));
    let whole = gateway.put_input(&file);
    let fields = [5_000, LEN as u32].map(u32::to_le_bytes).concat();
    for (commitment, input) in [
        (replace_field(&whole, field::OFFSET, &fields), &file[5_000..]),
        (create_content_commitment(&whole, &file), &file[..]),
    ] {
        let (target, len) = (format!("GET /get/0x{}", hex::encode(commitment)), input.len());
        let send_get = |value: &str| {
            read_response(start_request(gateway.address, &target, &format!("Range: {value}\r\n")))
        };
        for (value, expected) in [
            ("bytes=0-0", 0..1),
            ("bytes=3207-3208", 3_207..3_209),
            ("bytes=4104-12311", 4_104..12_312),
            ("bytes=19999-", 19_999..len),
            ("bytes=-7", len - 7..len),
            ("bytes=-99999", 0..len),
            ("bytes=10-99999", 10..len),
        ] {
            let response = send_get(value);
            let header =
                format!("content-range: bytes {}-{}/{len}\r\n", expected.start, expected.end - 1);
            assert!(
                response.status == 206 && response.header.contains(&header),
                "{}",
                response.header
            );
            assert!(response.body == input[expected], "{value}");
        }
        for value in ["bytes=0-1,5-6", "bytes=9-3", "items=0-1", "bytes=0-1\r\nIf-Range: \"tag\""] {
            let response = send_get(value);
            assert!(response.status == 200 && response.body == input, "{value}");
        }
        let response = send_get(&format!("bytes={len}-"));
        assert!(response.status == 416 && response.header.contains(&format!("bytes */{len}")));
    }
}

#[test]
fn commitment_of_version_0_resolves_and_only_absent_ones_are_not_found() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let (writer, reader) = (Gateway::start(&workspace, WRITER), Gateway::start(&workspace, ""));
    // The first two have one segments root.
    let inputs = [vec![7], vec![7, 0], workspace.generate_file("input", MAX_INPUT_LEN)];
    let commitments =
        inputs.each_ref().map(|input| create_content_commitment(&writer.put_input(input), input));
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
    let certified = gateway.put_input(b"batch");
    let commitment = create_content_commitment(&certified, b"batch");
    get_path(gateway.address, "/ready").assert_status(200, "ready");
    // Validators that have just started give another reason for 503, until they have synced.
    wait_until(|| gateway.send_get(&flip_bit(&commitment, ROOT_OFFSET)).status == 404);

    // The other three suffice for a read, but not for a denial.
    workspace.kill_validators(0..3);
    gateway.assert_input(&commitment, b"batch");
    Gateway::start(&workspace, "").assert_input(&certified, b"batch");
    thread::scope(|scope| {
        let unknown = replace_field(&certified, field::EVENT_INDEX, &[1]);
        let gateway = &gateway;
        scope.spawn(move || gateway.send_get(&unknown).assert_status(503, "so far"));
        scope.spawn(|| gateway.send_put(b"other batch").assert_status(503, "the quorum is 5"));
        gateway.send_get(&flip_bit(&commitment, ROOT_OFFSET)).assert_status(503, "may exist");
    });
    get_path(gateway.address, "/ready").assert_status(503, "the quorum is 5");
    get_path(gateway.address, "/health").assert_status(200, "ok");

    workspace.kill_validators(3..6);
    thread::scope(|scope| {
        scope.spawn(|| gateway.send_get(&certified).assert_status(503, ""));
        gateway.send_get(&commitment).assert_status(503, "");
    });
}

#[test]
fn guaranteed_input_is_served_only_once_it_is_certified() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000 --rotation-slots 600");
    let writer = Gateway::start(&workspace, "--key net/builder.key --core 0");
    let (reader, input) = (Gateway::start(&workspace, ""), b"batch");
    let commitment = create_content_commitment(&writer.put_input(b"other"), input);
    let root = &commitment[ROOT_OFFSET..HASH_OFFSET];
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
fn waiting_puts_share_packages_and_a_retry_joins_its_put() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 3000 --packages-per-slot 2");
    let gateway = &Gateway::start(&workspace, WRITER);
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    // Each input is put twice.
    let inputs = Vec::from_iter((0..1_200u16).map(|index| (index / 2).to_le_bytes().repeat(500)));
    let send_input = |input: &Vec<u8>| {
        let mut stream = gateway.start_put(input.len());
        stream.write_all(input).unwrap();
        stream
    };
    let streams = Vec::from_iter(inputs.iter().map(send_input));
    let responses = Vec::from_iter(streams.into_iter().map(read_response));
    for (pair, input) in responses.chunks(2).zip(inputs.iter().step_by(2)) {
        pair[0].assert_status(200, "");
        assert_eq!(pair[0].body, pair[1].body);
        if input[0] % 16 == 0 {
            gateway.assert_input(&pair[0].body, input);
        }
    }
    assert_eq!(gateway.put_input(&inputs[0]), responses[0].body);
    gateway.put_input(b"later");
    let package_counts = [0, 1].map(|core| count_packages(&workspace, core));
    assert!(package_counts.iter().all(|count| (1..20).contains(count)), "{package_counts:?}");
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
fn expired_input_is_not_found_and_never_invalid() {
    let workspace = Workspace::new();
    let options = "--slot-ms 1000 --rotation-slots 2 --epoch-slots 4 --retention-slots 4";
    let _devnet = workspace.start_devnet(options);
    let gateway = Gateway::start(&workspace, "--key net/builder.key --core 0");
    let commitment = gateway.put_input(b"batch");
    let content = create_content_commitment(&commitment, b"batch");
    gateway.assert_input(&commitment, b"batch");
    wait_until(|| {
        let status = gateway.send_get(&commitment).status;
        assert!([200, 404, 503].contains(&status), "{status}");
        status == 404
    });
    wait_until(|| gateway.send_get(&content).status == 404);
    let renewed = gateway.put_input(b"batch");
    gateway.assert_input(&renewed, b"batch");
    gateway.assert_input(&content, b"batch");
    gateway.send_get(&commitment).assert_status(404, "retention");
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

#[test]
fn connections_wait_while_the_gateway_is_paused() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = Gateway::start(&workspace, "");
    kill_process(Pid::from_child(&gateway.process.0), Signal::STOP).unwrap();
    let connect = |_| TcpStream::connect_timeout(&gateway.address, Duration::from_secs(10));
    assert_eq!((0..500).map_while(|index| connect(index).ok()).collect::<Vec<_>>().len(), 500);
}

#[test]
fn silent_l1_node_fails_a_get_at_its_timeout() {
    let (workspace, l1_node) = (Workspace::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let url = format!("http://{}", l1_node.local_addr().unwrap());
    let options = format!("--strict-from 1 --l1-rpc-url {url} --timeout-secs 1");
    let gateway = Gateway::start(&workspace, &options);
    get_path(gateway.address, "/get/0x01?l1_inclusion_block_number=7")
        .assert_status(503, "within 1s");
}
