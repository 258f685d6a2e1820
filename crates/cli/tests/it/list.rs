//! `coreguard list` over a history of several windows, and after a clock jump.

#[path = "../../examples/history/mod.rs"]
#[allow(dead_code)]
mod history;

use std::{collections::BTreeSet, io::Read, path::Path, time::Duration};

use coreguard_client::Client;
use coreguard_protocol::codec;
use coreguard_runtime::{Clock, SystemClock};
use history::*;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    harness::{Workspace, get_text, wait_until},
    operator::reserve_address,
};

/// More than the 2,048 slots of one window.
const SLOT_COUNT: u32 = 2_100;

#[tokio::test]
async fn each_window_is_printed_before_the_next_is_listed() -> anyhow::Result<()> {
    let (workspace, addresses) =
        (Workspace::new(), [(); VALIDATOR_COUNT as usize].map(|()| reserve_address()));
    let (directory, package_count) =
        (workspace.get_path(""), SLOT_COUNT * HISTORY_PACKAGES_PER_SLOT);
    let client = Client::connect(create_network(package_count, &addresses)?)?;
    workspace.write_file("network.json", client.network().to_json());
    write_history(&directory, client.schedule(), package_count, 0)?;
    append_record(client.schedule(), |_| ())?;
    let binary = Path::new(env!("CARGO_BIN_EXE_coreguard"));
    let nodes = (0..VALIDATOR_COUNT)
        .zip(addresses)
        .map(|(key, address)| start_node(&directory, key, address, binary, 100))
        .collect::<anyhow::Result<Vec<_>>>()?;
    wait_until_synced(&client).await?;

    let line = "list --network network.json --core 0";
    let listing = workspace.run_json(line);
    let packages = listing["packages"].as_array().unwrap();
    let hashes =
        BTreeSet::from_iter(packages.iter().map(|package| get_text(package, "package_hash")));
    assert_eq!([packages.len(), hashes.len()], [package_count as usize / 2; 2]);
    assert!(packages.is_sorted_by_key(|package: &Value| package["anchor_slot"].as_u64()));

    // The pipe is full before the second window is listed, so the outage affects that one.
    let mut process = workspace.spawn_command(line);
    let mut stdout = process.0.stdout.take().unwrap();
    stdout.read_exact(&mut [0])?;
    drop(nodes);
    let mut text = String::new();
    stdout.read_to_string(&mut text)?;
    assert!(!process.0.wait()?.success());
    assert!((2..packages.len()).contains(&text.lines().count()));
    Ok(())
}

#[test]
fn overtaken_package_is_printed() {
    let workspace = Workspace::new();
    let devnet = workspace.start_devnet(
        "--validators 6 --slot-ms 1000 --epoch-slots 600 --retention-slots 600 \
         --tickets-per-validator 0",
    );
    workspace.generate_file("file", 100);
    let options = "--network net/network.json --core 0";
    let files = "--key net/builder.key --file file --receipt receipt";
    let package = workspace.run_json(&format!("submit {options} {files}"));
    assert!(devnet.stop(Signal::TERM));
    let floor_ms = (SystemClock.now() + Duration::from_secs(2 * 600)).as_millis() as u64;
    for store in workspace.open_stores() {
        store.files().append_state("time-floor", &codec::encode(&[floor_ms, 0])).unwrap();
    }
    let _devnet = workspace.start_devnet("");
    // A listing fails until two thirds of the validators have compared the overtaken slots.
    let mut listing = Value::Null;
    wait_until(|| {
        let output = workspace.run_command(&format!("list {options} --json"));
        listing = serde_json::from_slice(&output.stdout).unwrap_or_default();
        output.status.success()
    });
    let packages = listing["packages"].as_array().unwrap();
    let hashes = Vec::from_iter(packages.iter().map(|each| get_text(each, "package_hash")));
    assert_eq!(hashes, [get_text(&package, "package_hash")]);
}
