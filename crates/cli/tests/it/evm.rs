//! A contract on anvil with the proofs of a running network.

#[path = "../../../evm/tests/it/anvil.rs"]
mod anvil;

use std::time::{Duration, SystemTime};

use coreguard_evm::Chain;
use rustix::process::Signal;
use serde_json::Value;

use self::anvil::{ACCOUNT_KEY, Anvil};
use crate::{
    gateway_client::{Gateway, WRITER, create_content_commitment, field, replace_field},
    harness::{Process, Workspace, get_text, wait_until},
    http::get_path,
    operator::{format_config, reserve_address},
};

const NETWORK: &str = "--network net/network.json";

/// Publishes a file, writes its proof for the contract to `name`, and returns what `proof` prints.
fn prove_package(workspace: &Workspace, name: &str) -> Value {
    workspace.write_file("file", name);
    workspace.run_json(&format!(
        "submit {NETWORK} --key net/builder.key --core 1 --file file --receipt receipt"
    ));
    workspace.run_json(&format!("proof {NETWORK} --receipt receipt --output {name} --evm"))
}

/// Puts a new key at `index` of the devnet's desired state, and starts its node.
fn replace_validator(workspace: &Workspace, index: usize) -> Process {
    let address = reserve_address();
    let entry = workspace.run_text(&format!("keygen --output net/{index}.key --address {address}"));
    let state = workspace.read_text("net/desired-state.toml");
    let mut parts = Vec::from_iter(state.split("[[validators]]"));
    parts[index + 1] = entry.split_once("[[validators]]").unwrap().1;
    workspace.write_file("edited.toml", parts.join("[[validators]]"));
    let [edited, path] =
        ["edited.toml", "net/desired-state.toml"].map(|name| workspace.get_path(name));
    std::fs::rename(edited, path).unwrap();
    let config = format!("{}listen_address = '{address}'", format_config(index));
    workspace.write_file(&format!("net/{index}.toml"), config);
    workspace.spawn_command(&format!("node --config net/{index}.toml"))
}

#[test]
#[ignore = "needs anvil"]
fn contract_verifies_proofs_across_replacements() {
    let (workspace, anvil) = (Workspace::new(), Anvil::start("osaka"));
    let _devnet = workspace.start_devnet(
        "--slot-ms 500 --epoch-slots 2 --rotation-slots 2 --tickets-per-validator 0 --block-ms 250",
    );
    workspace.write_file("account.key", ACCOUNT_KEY);
    let chain = format!("--rpc-url {}", anvil.url);
    let deploy = format!("evm deploy {NETWORK} {chain} --account-key account.key");
    let [fed, unfed] = [(); 2].map(|()| {
        format!("{chain} --contract {}", get_text(&workspace.run_json(&deploy), "contract"))
    });
    let assert_verified = |contract: &str, name: &str, expected: &Value| {
        let report = workspace.run_json(&format!("evm verify {contract} {name}"));
        for field in [
            "package_hash",
            "report_hash",
            "segments_root",
            "core",
            "anchor_slot",
            "height",
            "index",
        ] {
            assert_eq!(report[field], expected[field], "{field}");
        }
    };
    let old_report = prove_package(&workspace, "old.proof");
    assert_verified(&fed, "old.proof", &old_report);
    let feed = |contract| format!("evm feed {NETWORK} {contract} --account-key account.key");
    let (feeder, _) = workspace.start_service(&format!("{} --interval-secs 1", feed(&fed)));

    // Every quorum of five then has a new key, and the old proof has a retired one.
    let _successors = [4, 5].map(|index| replace_validator(&workspace, index));
    let status = format!("status {NETWORK} --samples 0");
    wait_until(|| workspace.run_json(&status)["replaced_may_stop"][0].is_string());
    wait_until(|| workspace.run_json(&status)["replaced_may_stop"][1].is_string());
    workspace.kill_validators([4, 5]);
    let new_report = prove_package(&workspace, "new.proof");
    wait_until(|| workspace.run_command(&format!("evm verify {fed} new.proof")).status.success());
    assert_verified(&fed, "new.proof", &new_report);
    workspace.assert_failure(&format!("evm verify {fed} old.proof"), 1, "InvalidSignature");
    workspace.assert_failure(&format!("evm verify {unfed} new.proof"), 1, "feed the contract");
    assert!(feeder.stop(Signal::TERM));
    assert_eq!(workspace.run_json(&format!("{} --once", feed(&fed)))["gas_used"], 0);

    // With two of six replaced, only a head that all four others have signed is accepted.
    wait_until(|| workspace.run_command(&format!("{} --once", feed(&unfed))).status.success());
    assert_verified(&unfed, "new.proof", &new_report);
}

#[test]
#[ignore = "needs anvil"]
fn commands_name_their_invalid_argument() {
    let (workspace, anvil) = (Workspace::new(), Anvil::start("osaka"));
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    let chain = format!("--rpc-url {}", anvil.url);
    let deploy = format!("evm deploy {NETWORK} {chain} --account-key account.key");
    workspace.write_file("account.key", &ACCOUNT_KEY[..60]);
    workspace.assert_failure(&deploy, 1, "cannot use account.key");
    workspace.write_file("account.key", "11".repeat(32));
    workspace.assert_failure(&deploy, 1, "Insufficient funds");
    workspace.write_file("account.key", ACCOUNT_KEY);
    workspace.assert_failure(&deploy.replace("http://", ""), 1, "must start with http://");
    let contract =
        format!("{chain} --contract {}", get_text(&workspace.run_json(&deploy), "contract"));

    prove_package(&workspace, "proof");
    let no_contract = format!("evm verify {chain} --contract 0x{} proof", "ab".repeat(20));
    workspace.assert_failure(&no_contract, 1, "there is no coreguard verifier at 0xabab");
    workspace.run_json(&format!("proof {NETWORK} --receipt receipt --output long"));
    workspace.assert_failure(&format!("evm verify {contract} long"), 1, "`coreguard proof --evm`");
    workspace.write_file("short", &workspace.read_file("proof")[..300]);
    workspace.assert_failure(&format!("evm verify {contract} short"), 1, "InvalidLength");

    let (_other, _) = workspace.start_service("devnet --dir other --slot-ms 1000");
    let feed =
        format!("evm feed --network other/network.json {contract} --account-key account.key");
    workspace.assert_failure(&feed, 1, "is for another network");
}

#[test]
#[ignore = "needs anvil"]
fn contract_accepts_the_proof_of_a_commitment() {
    let (workspace, anvil) = (Workspace::new(), Anvil::start("osaka"));
    let _devnet = workspace.start_devnet("--slot-ms 1000");
    workspace.write_file("account.key", ACCOUNT_KEY);
    let chain = format!("--rpc-url {}", anvil.url);
    let deployed =
        workspace.run_json(&format!("evm deploy {NETWORK} {chain} --account-key account.key"));
    let commitment = Gateway::start(&workspace, WRITER).put_input(b"batch");
    let reader = Gateway::start(&workspace, "");
    let get_proof =
        |commitment| get_path(reader.address, &format!("/proof/0x{}", hex::encode(commitment)));
    workspace.write_file("proof", get_proof(commitment.clone()).body);
    let contract = get_text(&deployed, "contract");
    let report = workspace.run_json(&format!("evm verify {chain} --contract {contract} proof"));
    assert_eq!(
        get_text(&report, "segments_root")[2..],
        hex::encode(&commitment[field::ROOT..field::OFFSET])
    );
    get_proof(replace_field(&commitment, field::ROOT, &[0; 4])).assert_status(418, "no package");
    get_proof(create_content_commitment(&commitment, b"batch")).assert_status(400, "version 0");
}

#[test]
#[ignore = "needs anvil"]
fn strict_gateway_judges_by_the_time_of_the_l1_block() {
    let (workspace, anvil) = (Workspace::new(), Anvil::start("osaka"));
    let _devnet = workspace.start_devnet("--slot-ms 1000 --retention-slots 10000");
    let commitment = Gateway::start(&workspace, WRITER).put_input(b"batch");
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    // Blocks 1 and 2 are before and after --strict-from, and in block 3 the package is too old.
    let (chain, runtime) =
        (Chain::new(&anvil.url).unwrap(), tokio::runtime::Runtime::new().unwrap());
    for delay_secs in [10, 30, 5_100] {
        let time = now + Duration::from_secs(delay_secs);
        runtime.block_on(chain.send_request("evm_mine", &[time.as_secs().into()])).unwrap();
    }
    let options = format!("--strict-from {} --l1-rpc-url {}", now.as_secs() + 20, anvil.url);
    let gateway = Gateway::start(&workspace, &options);
    let send_get = |commitment: &[u8], number: u64| {
        let path = format!("/get/0x{}?l1_inclusion_block_number={number}", hex::encode(commitment));
        get_path(gateway.address, &path)
    };
    let content = create_content_commitment(&commitment, b"batch");
    send_get(&content, 1).assert_status(200, "batch");
    send_get(&content, 2).assert_status(418, "version 0");
    send_get(&commitment, 2).assert_status(200, "batch");
    send_get(&commitment, 3).assert_status(418, "retention had passed");
    send_get(&commitment, 4).assert_status(503, "no block 4");
    send_get(&commitment, 0).assert_status(400, "above 0");
    gateway.send_get(&commitment).assert_status(400, "l1_inclusion_block_number");
    drop(anvil);
    send_get(&commitment, 2).assert_status(503, "cannot read a block from --l1-rpc-url");
}
