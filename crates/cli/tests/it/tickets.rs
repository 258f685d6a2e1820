//! `coreguard tickets` on a devnet.

use std::time::Duration;

use coreguard_protocol::codec;
use coreguard_runtime::{Clock, SystemClock};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Workspace, wait_until};

const TICKETS: &str = "tickets --network net/network.json";

#[test]
fn validator_shows_its_pool_to_anyone_and_its_own_tickets_to_its_key() {
    let workspace = Workspace::new();
    let _devnet = workspace
        .start_devnet("--validators 6 --slot-ms 500 --epoch-slots 24 --tickets-per-validator 1");
    let mut own = Value::Null;
    wait_until(|| {
        own = workspace.run_json(&format!("{TICKETS} --key net/validator-2/validator.key"));
        own["own_tickets"][0]["outcome"] == "delivered"
    });
    assert_eq!(own["validator"], 2);

    let public = workspace.run_json(&format!("{TICKETS} --validator 2 --epoch {}", own["epoch"]));
    let ticket = json!({ "id": own["own_tickets"][0]["id"], "attempt": 0 });
    assert!(public["pool"].as_array().unwrap().contains(&ticket));
    assert_eq!(public["own_tickets"], Value::Null);

    workspace.assert_failure(&format!("{TICKETS} --validator 6"), 1, "must be below");
    workspace.assert_failure(&format!("{TICKETS} --key net/builder.key"), 1, "not a validator's");
    workspace.assert_failure(&format!("{TICKETS} --epoch 9999"), 1, "--epoch is 9999");
}

#[test]
fn epoch_option_follows_a_network_that_is_ahead_of_the_local_clock() {
    let workspace = Workspace::new();
    let devnet = workspace
        .start_devnet("--validators 6 --slot-ms 1000 --epoch-slots 600 --tickets-per-validator 1");
    assert!(devnet.stop(Signal::TERM));
    let floor_ms = (SystemClock.now() + Duration::from_secs(2 * 600)).as_millis() as u64;
    for store in workspace.open_stores() {
        store.files().write_state("time-floor", &codec::encode(&[floor_ms, 0])).unwrap();
    }
    let _devnet = workspace.start_devnet("");
    assert_eq!(workspace.run_json(TICKETS)["epoch"], 3);
    assert_eq!(workspace.run_json(&format!("{TICKETS} --epoch 3"))["epoch"], 3);
}
