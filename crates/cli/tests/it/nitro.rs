//! `POST /nitro`, with the requests of Nitro's `daprovider/daclient` at b72783f.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
    time::SystemTime,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use coreguard_evm::hash_keccak;
use serde_json::{Value, json};

use crate::{
    gateway_client::{
        Gateway, MAX_INPUT_LEN, WRITER, create_content_commitment, field, flip_bit, replace_field,
    },
    harness::{Workspace, get_text, wait_until},
    http::{get_metric, read_response, start_request},
};

const INVALID_CERTIFICATE: &str = "certificate validation failed";
const FALLBACK_REQUESTED: &str = "DA provider requests fallback to next writer";
const MESSAGE_TOO_LARGE: &str = "message too large for current DA backend";

fn send_body(gateway: &Gateway, body: &str) -> Value {
    let header = format!("Content-Type: application/json\r\nContent-Length: {}\r\n", body.len());
    let mut stream = start_request(gateway.address, "POST /nitro", &header);
    stream.write_all(body.as_bytes()).unwrap();
    let response = read_response(stream);
    assert_eq!(response.status, 200);
    serde_json::from_slice(&response.body).unwrap()
}

/// Returns the result, or the error's message. Go's client omits empty parameters.
fn call_method(gateway: &Gateway, method: &str, params: &[String]) -> Result<Value, String> {
    let mut request = json!({"jsonrpc": "2.0", "id": 7, "method": format!("daprovider_{method}")});
    if !params.is_empty() {
        request["params"] = params.into();
    }
    let mut reply = send_body(gateway, &request.to_string());
    assert_eq!((&reply["jsonrpc"], &reply["id"]), (&json!("2.0"), &json!(7)));
    match reply.get("error") {
        Some(error) => Err(get_text(error, "message").into()),
        None => Ok(reply["result"].take()),
    }
}

fn store_message(gateway: &Gateway, message: &[u8]) -> Result<Vec<u8>, String> {
    let result = call_method(
        gateway,
        "store",
        &[format!("0x{}", hex::encode(message)), "0x6f000000".into()],
    )?;
    Ok(hex::decode(get_text(&result, "serialized-da-cert").strip_prefix("0x").unwrap()).unwrap())
}

fn get_unix_secs() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn create_recovery_params(certificate: &[u8], max_timestamp: u64) -> [String; 3] {
    let header = [0, max_timestamp, 2, 3, 4].map(u64::to_be_bytes).concat();
    let message = format!("0x{}{}", hex::encode(header), hex::encode(certificate));
    ["0x2a".into(), format!("0x{}", "ab".repeat(32)), message]
}

fn recover_payload(
    gateway: &Gateway,
    certificate: &[u8],
    max_timestamp: u64,
) -> Result<Value, String> {
    call_method(gateway, "recoverPayload", &create_recovery_params(certificate, max_timestamp))
}

/// Checks that `result` is an error in which Nitro finds only `expected_text`.
#[track_caller]
fn assert_error<T: std::fmt::Debug>(
    result: Result<T, String>,
    expected_text: Option<&str>,
    cause: &str,
) {
    let message = result.unwrap_err();
    let texts = [INVALID_CERTIFICATE, FALLBACK_REQUESTED, MESSAGE_TOO_LARGE];
    let found = Vec::from_iter(texts.into_iter().filter(|text| message.contains(text)));
    assert!(found == Vec::from_iter(expected_text) && message.contains(cause), "{message}");
}

#[test]
fn batch_is_stored_and_recovered() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let (writer, reader) = (Gateway::start(&workspace, WRITER), Gateway::start(&workspace, ""));
    assert_eq!(
        call_method(&reader, "getSupportedHeaderBytes", &[]),
        Ok(json!({"headerBytes": "0x01"}))
    );
    assert_eq!(
        call_method(&writer, "getMaxMessageSize", &[]),
        Ok(json!({"maxSize": MAX_INPUT_LEN}))
    );
    for message in [vec![0xfb, 0xff], workspace.generate_file("batch", MAX_INPUT_LEN)] {
        let certificate = store_message(&writer, &message).unwrap();
        assert_eq!(certificate[0], 1);
        reader.assert_input(&certificate, &message);
        let payload = BASE64_STANDARD.encode(&message);
        let preimages =
            json!({"3": {format!("0x{}", hex::encode(hash_keccak(&certificate))): payload}});
        for (method, expected) in [
            ("recoverPayload", json!({"Payload": payload})),
            ("collectPreimages", json!({"Preimages": preimages})),
            ("recoverPayloadAndPreimages", json!({"Payload": payload, "Preimages": preimages})),
        ] {
            let params = create_recovery_params(&certificate, get_unix_secs());
            assert!(call_method(&reader, method, &params).unwrap() == expected, "{method}");
        }
    }

    assert_error(
        store_message(&writer, &vec![0; MAX_INPUT_LEN + 1]),
        Some(MESSAGE_TOO_LARGE),
        "limit",
    );
    assert_error(store_message(&writer, b""), None, "empty");
    assert_error(store_message(&reader, b"batch"), None, "read-only");
    assert_error(call_method(&writer, "store", &["abcd".into()]), None, "parameter 0");
    assert_error(call_method(&reader, "recoverPayload", &[]), None, "parameter 2");
    assert_error(recover_payload(&reader, b"", 0), None, "no certificate");
    assert_error(
        call_method(&reader, "generateCertificateValidityProof", &[]),
        None,
        "fraud proofs",
    );
    for (body, code) in [("{", -32_700), ("[]", -32_600), ("7", -32_600)] {
        assert_eq!(send_body(&reader, body)["error"]["code"], code, "{body}");
    }
}

#[test]
fn only_a_final_verdict_empties_a_batch_and_only_an_outage_requests_fallback() {
    let workspace = Workspace::new();
    let options = "--slot-ms 1000 --rotation-slots 2 --epoch-slots 4 --retention-slots 12";
    let _devnet = workspace.start_devnet(options);
    let gateway = Gateway::start(&workspace, WRITER);
    let certificate = store_message(&gateway, b"batch").unwrap();
    let recover = |certificate: &[u8]| recover_payload(&gateway, certificate, get_unix_secs());
    assert_error(recover(&flip_bit(&certificate, 20)), Some(INVALID_CERTIFICATE), "checksum");
    assert_error(
        recover(&replace_field(&certificate, field::ROOT, &[0; 4])),
        Some(INVALID_CERTIFICATE),
        "root",
    );
    assert_error(recover(&replace_field(&certificate, field::NETWORK, &[0; 4])), None, "--network");
    assert_error(recover(&replace_field(&certificate, field::EVENT_INDEX, &[9])), None, "so far");
    wait_until(|| {
        recover(&certificate).is_err_and(|message| message.contains("package has ended"))
    });
    assert_error(recover(&certificate), None, "retention");

    workspace.kill_validators(0..2);
    assert_error(store_message(&gateway, b"other"), Some(FALLBACK_REQUESTED), "quorum");
}

#[test]
fn strict_rules_leave_no_certificate_without_a_verdict() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000 --retention-slots 10000");
    let certificate = store_message(&Gateway::start(&workspace, WRITER), b"batch").unwrap();
    let (now, strict_from) = (get_unix_secs(), get_unix_secs() - 1_000);
    let gateway = Gateway::start(&workspace, &format!("--strict-from {strict_from}"));
    let (content, future) = (
        create_content_commitment(&certificate, b"batch"),
        replace_field(&certificate, field::EVENT_INDEX, &[9]),
    );
    for (certificate, time) in [
        (&certificate, now),
        (&certificate, now + 4_900),
        (&certificate, strict_from - 1),
        (&content, strict_from - 1),
    ] {
        assert_eq!(
            recover_payload(&gateway, certificate, time),
            Ok(json!({"Payload": "YmF0Y2g="}))
        );
    }
    // A node that asks before the event, and one that asks after it, drop the batch alike.
    for (certificate, time, cause) in [
        (&future, now - 100, "not certified before"),
        (&certificate, now - 100, "not certified before"),
        (&certificate, now + 5_100, "retention had passed"),
        (&certificate, u64::MAX, "retention had passed"),
        (&content, strict_from, "version 0"),
        (&replace_field(&certificate, field::NETWORK, &[0; 4]), now, "--network"),
        (&vec![1; 100_000], now, "must start with"),
    ] {
        assert_error(
            recover_payload(&gateway, certificate, time),
            Some(INVALID_CERTIFICATE),
            cause,
        );
    }
    assert_error(recover_payload(&gateway, &future, now + 100), None, "so far");
    // The poster checks a new batch without a block hash, and with no bound or that of an old block.
    for time in [u64::MAX, now - 900] {
        let check_batch = |certificate| {
            let mut params = create_recovery_params(certificate, time);
            params[1] = format!("0x{}", "00".repeat(32));
            call_method(&gateway, "recoverPayload", &params)
        };
        assert_eq!(check_batch(&certificate), Ok(json!({"Payload": "YmF0Y2g="})));
        assert_error(check_batch(&content), Some(INVALID_CERTIFICATE), "version 0");
    }
    let other_core = 1 - certificate[field::CORE];
    let options = format!("{WRITER} --strict-from {strict_from} --strict-cores {other_core}@{now}");
    let limited = Gateway::start(&workspace, &options);
    assert!(recover_payload(&limited, &certificate, now - 1).is_ok());
    let result = recover_payload(&limited, &certificate, now);
    assert_error(result, Some(INVALID_CERTIFICATE), "--strict-cores");
    assert_error(store_message(&limited, b"other"), None, "--strict-cores");
    gateway.send_get(&certificate).assert_status(400, "--l1-rpc-url");
}

/// Repeats the put after status 503, as a batcher does. A busy host causes that with short slots.
fn publish_batch(gateway: &Gateway, input: &[u8]) -> Vec<u8> {
    let mut response = None;
    wait_until(|| response.insert(gateway.send_put(input)).status != 503);
    let response = response.unwrap();
    response.assert_status(200, "");
    response.body
}

#[test]
fn text_of_an_archive_reaches_no_reply() {
    let (mut workspace, listener) = (Workspace::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    workspace
        .set_variable("AWS_ENDPOINT_URL", &format!("http://{}", listener.local_addr().unwrap()));
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let header =
                format!("Connection: close\r\nContent-Length: {}", INVALID_CERTIFICATE.len());
            _ = write!(stream, "HTTP/1.1 400 Bad Request\r\n{header}\r\n\r\n{INVALID_CERTIFICATE}");
        }
    });
    let options = "--slot-ms 1000 --rotation-slots 2 --epoch-slots 4 --retention-slots 12";
    let _devnet = workspace.start_devnet(options);
    let writer = Gateway::start(&workspace, WRITER);
    let reader = Gateway::start(&workspace, "--archive s3://bucket");
    let certificate = publish_batch(&writer, b"batch");
    wait_until(|| writer.send_get(&certificate).status == 404);
    let cause = "cannot access the archive's object";
    for certificate in [create_content_commitment(&certificate, b"batch"), certificate] {
        wait_until(|| reader.send_get(&certificate).to_text().contains(cause));
        assert!(!reader.send_get(&certificate).to_text().contains(INVALID_CERTIFICATE));
        assert_error(recover_payload(&reader, &certificate, get_unix_secs()), None, cause);
    }
}

#[test]
fn unread_reply_counts_towards_max_gets() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = Gateway::start(&workspace, &format!("{WRITER} --max-gets 1"));
    let certificate = publish_batch(&gateway, &workspace.generate_file("batch", MAX_INPUT_LEN));
    let params = create_recovery_params(&certificate, get_unix_secs());
    let body =
        json!({"id": 1, "method": "daprovider_recoverPayloadAndPreimages", "params": params});
    let header = format!("Content-Length: {}\r\n", body.to_string().len());
    let mut stream = start_request(gateway.address, "POST /nitro", &header);
    stream.write_all(body.to_string().as_bytes()).unwrap();
    stream.peek(&mut [0]).unwrap();
    let result = recover_payload(&gateway, &certificate, get_unix_secs());
    assert_error(result.map(drop), None, "--max-gets");
    assert_eq!(read_response(stream).status, 200);
    wait_until(|| get_metric(gateway.address, "coreguard_gateway_get_active") == 0.0);

    // A reply repeats its request's ID without a permit.
    let body = json!({"id": "7".repeat(10_000), "method": "daprovider_getSupportedHeaderBytes"});
    let reply = send_body(&gateway, &body.to_string());
    assert_eq!((&reply["id"], &reply["error"]["code"]), (&Value::Null, &json!(-32_600)));
}

#[test]
fn only_a_store_counts_towards_max_puts() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let gateway = Gateway::start(&workspace, &format!("{WRITER} --max-puts 1 --timeout-secs 600"));
    let certificate = publish_batch(&gateway, b"batch");
    let wait_for_puts = |count| {
        wait_until(|| get_metric(gateway.address, "coreguard_gateway_put_active") == count);
    };
    wait_for_puts(0.0);
    let _incomplete_put = gateway.start_put(1);
    wait_for_puts(1.0);
    let result = recover_payload(&gateway, &certificate, get_unix_secs());
    assert_eq!(result, Ok(json!({"Payload": "YmF0Y2g="})));
    // A slow check of the quorum changes the error's text.
    assert!(store_message(&gateway, b"other").is_err());
}
