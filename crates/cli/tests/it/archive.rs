//! `coreguard archive`, and the commands that fall back to its store.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    gateway_client::{Gateway, WRITER, create_content_commitment, field, replace_field},
    harness::{Process, Workspace, get_text, wait_until},
    http::{get_path, read_response, start_request},
    s3::{BUCKET, S3Server},
};

const NETWORK: &str = "--network net/network.json";

/// Its packages are retained for about 25 s.
fn start_devnet(workspace: &Workspace) -> Process {
    workspace.start_devnet(
        "--slot-ms 500 --epoch-slots 10 --rotation-slots 2 --retention-slots 45 \
         --tickets-per-validator 0 --block-ms 250",
    )
}

/// Publishes `len` bytes as the file `name`, with the receipt `name.receipt`.
fn publish_file(workspace: &Workspace, name: &str, len: usize) -> Value {
    workspace.generate_file(name, len);
    workspace.run_json(&format!(
        "submit {NETWORK} --key net/builder.key --core 0 --file {name} --receipt {name}.receipt"
    ))
}

/// Waits until the ledger has certified the package of `name.receipt`.
fn wait_for_proof(workspace: &Workspace, name: &str) {
    workspace.run_json(&format!("proof {NETWORK} --receipt {name}.receipt --output proof"));
}

fn wait_for_expiry(workspace: &Workspace, name: &str) {
    let fetch = format!("fetch file {NETWORK} --receipt {name}.receipt --output copy");
    wait_until(|| {
        String::from_utf8_lossy(&workspace.run_command(&fetch).stderr).contains("has expired")
    });
}

/// Returns the file with the contents of the package that `submit` has described as `report`.
fn find_contents(workspace: &Workspace, report: &Value) -> PathBuf {
    let root = fs::read_dir(workspace.get_path("store")).unwrap().next().unwrap().unwrap().path();
    let hash = get_text(report, "report_hash");
    root.join("reports").join(&hash[2..4]).join(&hash[4..])
}

/// Archives both cores through a crash of the writer, and reads everything after retention.
fn check_reads_after_retention(workspace: &Workspace, url: &str, mut on_crash: impl FnMut()) {
    let _devnet = start_devnet(workspace);
    let archive = format!("archive {NETWORK} --core 0,1 --store {url}");
    let (writer, _) = workspace.start_service(&archive);
    let small = publish_file(workspace, "small", 1_000);
    let input = workspace.generate_file("input", 300_000);
    let commitment = Gateway::start(workspace, WRITER).put_input(&input);
    publish_file(workspace, "large", 13_000_000);
    drop(writer);
    let (writer, _) = workspace.start_service(&archive);
    on_crash();
    let last = publish_file(workspace, "last", 2_000);
    wait_for_proof(workspace, "last");
    wait_for_expiry(workspace, "last");
    assert!(writer.stop(Signal::TERM));
    let report = workspace.run_json(&format!("{archive} --once --verify"));
    assert_eq!(
        (&report["copied_count"], &report["cores"][0]["lost_events"]),
        (&json!(0), &json!([]))
    );

    let fetch = |arguments: &str| {
        let line = format!("fetch {arguments} {NETWORK} --archive {url} --output copy");
        (workspace.run_json(&line), workspace.read_file("copy"))
    };
    let large = workspace.read_file("large");
    assert!(fetch("file --receipt large.receipt").1 == large);
    assert!(fetch("file --receipt large.receipt --offset 12000000").1 == large[12_000_000..]);
    for (option, name) in [("package", "package_hash"), ("report", "report_hash")] {
        let (report, file) = fetch(&format!("file --{option} {}", get_text(&small, name)));
        assert_eq!(file, workspace.read_file("small"));
        assert_eq!(
            (&report["is_certified"], &report["builder"]),
            (&json!(true), &small["builder"])
        );
    }
    let root = format!("--segments-root {}", get_text(&small, "segments_root"));
    assert!(fetch(&format!("segments {root}")).1.starts_with(&workspace.read_file("small")));
    assert!(fetch("bundle --receipt small.receipt").1.ends_with(&workspace.read_file("small")));
    let unknown = format!("fetch file --package 0x{} {NETWORK} --output copy", "11".repeat(32));
    workspace.assert_failure(&format!("{unknown} --archive {url}"), 1, "the archive has no object");

    let plain = Gateway::start(workspace, "");
    plain.send_get(&commitment).assert_status(404, "retention");
    let gateway = Gateway::start(workspace, &format!("--archive {url}"));
    // The validators delete an event one retention period after its package.
    let wrong_root = replace_field(&commitment, field::ROOT, &[0; 4]);
    for is_event_deleted in [false, true] {
        wait_until(|| !is_event_deleted || plain.send_get(&wrong_root).status == 404);
        gateway.assert_input(&commitment, &input);
        gateway.assert_input(&create_content_commitment(&commitment, &input), &input);
        gateway.send_get(&wrong_root).assert_status(418, "no package");
        let path = format!("GET /get/0x{}", hex::encode(&commitment));
        let response = read_response(start_request(gateway.address, &path, "Range: bytes=-9\r\n"));
        assert_eq!((response.status, &response.body[..]), (206, &input[input.len() - 9..]));
        let path = format!("/proof/0x{}", hex::encode(&commitment));
        get_path(gateway.address, &path).assert_status(200, "");
    }
    workspace.run_json(&format!(
        "proof {NETWORK} --receipt small.receipt --archive {url} --output proof"
    ));
    let verified = workspace.run_json(&format!("verify {NETWORK} proof"));
    assert_eq!(verified["package_hash"], small["package_hash"]);

    let mut follower = workspace.spawn_command(&format!(
        "follow {NETWORK} --core 0,1 --final --from-slot 1 --archive {url} --json"
    ));
    let lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().take(5);
    let hashes =
        Vec::from_iter(lines.map(|line| {
            serde_json::from_str::<Value>(&line.unwrap()).unwrap()["package_hash"].take()
        }));
    assert!(hashes.len() == 5 && hashes.contains(&small["package_hash"]));
    assert!(hashes.contains(&last["package_hash"]));
}

#[test]
fn directory_serves_every_read_after_retention() {
    check_reads_after_retention(&Workspace::new(), "store", || {});
}

#[test]
#[ignore = "needs MinIO"]
fn s3_serves_every_read_after_retention_and_a_restart_of_its_server() {
    let mut workspace = Workspace::new();
    let (mut server, url) = (Some(S3Server::start(&mut workspace)), format!("s3://{BUCKET}/a/b"));
    check_reads_after_retention(&workspace, &url, || {
        let address = server.take().unwrap().address;
        server = Some(S3Server::start_at(&workspace, address));
    });
}

#[test]
#[ignore = "needs MinIO"]
fn s3_errors_name_their_cause() {
    let mut workspace = Workspace::new();
    let (server, _devnet) = (S3Server::start(&mut workspace), start_devnet(&workspace));
    let archive = format!("archive {NETWORK} --core 0 --once --store s3://{BUCKET}");
    workspace.assert_failure(&format!("{archive}-other"), 1, "NoSuchBucket");
    workspace.run_json(&archive);
    workspace.set_variable("AWS_SECRET_ACCESS_KEY", "wrong");
    workspace.assert_failure(&archive, 1, "SignatureDoesNotMatch");
    drop(server);
    workspace.assert_failure(&archive, 1, "cannot access the archive's object");
}

#[test]
fn gap_and_damage_are_reported_and_lose_nothing_else() {
    let workspace = Workspace::new();
    let _devnet = start_devnet(&workspace);
    let archive = format!("archive {NETWORK} --core 0 --store store --once");
    workspace.assert_failure(&archive.replace("core 0", "core 2"), 1, "core is 2");
    workspace.assert_failure(&archive.replace("store store", "store gs://a"), 1, "s3://BUCKET");
    let fetch = |name| {
        format!("fetch file {NETWORK} --receipt {name}.receipt --archive store --output copy")
    };
    publish_file(&workspace, "missed", 100);
    workspace.assert_failure(&fetch("missed"), 1, "cannot open the archive's directory store");
    wait_for_expiry(&workspace, "missed");

    let [damaged, _] = [("damaged", 50_000), ("intact", 200)].map(|(name, len)| {
        let report = publish_file(&workspace, name, len);
        wait_for_proof(&workspace, name);
        report
    });
    let commitment =
        Gateway::start(&workspace, "--key net/builder.key --core 0").put_input(b"batch");
    workspace.assert_failure(&archive, 1, "has a gap: the events {0..1} of core 0 expired");
    let report = workspace.run_json(&archive);
    assert_eq!(report["cores"], json!([{"core": 0, "events": [0, 4], "lost_events": [[0, 1]]}]));
    workspace.assert_failure(&format!("{archive} --from-slot 5"), 1, "every builder from slot 0");
    let (path, contents) = (find_contents(&workspace, &damaged), |path| fs::read(path).unwrap());
    let original = contents(&path);
    fs::write(&path, &original[..30_000]).unwrap();
    workspace.assert_failure(&format!("{archive} --verify"), 1, "the events {0..1} of core 0");
    assert!(contents(&path) == original);

    let plain = Gateway::start(&workspace, "");
    wait_until(|| plain.send_get(&commitment).status == 404);
    wait_for_expiry(&workspace, "intact");
    fs::write(&path, &original[..30_000]).unwrap();
    workspace.write_file("copy", "earlier");
    workspace.assert_failure(&fetch("damaged"), 1, "is damaged");
    workspace.assert_failure(&fetch("missed"), 1, "the archive has no object");
    assert_eq!(workspace.read_file("copy"), b"earlier");
    workspace.run_json(&fetch("intact"));
    assert_eq!(workspace.read_file("copy"), workspace.read_file("intact"));
    workspace.assert_failure(&format!("{archive} --verify"), 1, "the events {0..2} of core 0");
    assert!(contents(&path) == original[..30_000]);

    let gateway = Gateway::start(&workspace, "--archive store");
    gateway.assert_input(&commitment, b"batch");
    let record = path.ancestors().nth(3).unwrap().join("cores/0/events/0/3");
    fs::write(&record, "").unwrap();
    gateway.send_get(&commitment).assert_status(503, "events/0/3 is damaged");
    fs::remove_file(&record).unwrap();
    gateway.send_get(&commitment).assert_status(404, "the archive has no object");
}

#[test]
#[ignore = "needs anvil"]
fn example_settles_on_a_contract_and_syncs_after_retention() {
    let (workspace, binary) = (Workspace::new(), Path::new(env!("CARGO_BIN_EXE_coreguard")));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../client/examples/rollup/settle");
    let mut command = Command::new(script);
    command.arg(workspace.get_path("run")).env("BINARY_DIRECTORY", binary.parent().unwrap());
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(text.matches("the contract accepts block").count(), 5, "{text}");
    let [sequencer, node] = ["sequencer", "node"].map(|name| {
        let text = workspace.read_text(&format!("run/{name}/checkpoint.json"));
        serde_json::from_str::<Value>(&text).unwrap()["state"].take()
    });
    assert!(node.is_string() && node == sequencer);
}
