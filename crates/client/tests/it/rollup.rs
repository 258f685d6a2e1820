//! The example rollup, interrupted at its critical points.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

#[path = "../../examples/rollup/main.rs"]
#[expect(dead_code, reason = "the example's main function is not called")]
mod example;

use std::{fs, sync::Arc, time::Duration};

use coreguard_client::{Cursor, PackageBuilder, Source, authority::ProgramId};
use coreguard_coding::hash_many;
use coreguard_protocol::{CodeHash, Parameters, Receipt, RootIdentifier, Slot, hex::to_hex};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use example::{Args, run_rollup, run_with_client, sequencer::build_block, state::SUPPLY};
use futures::future::try_join;
use tokio::time::timeout;

use crate::cluster::{Cluster, Genesis, get_builder_key, get_builder_seed, get_parameters};

fn create_sequencer_args(cluster: &Cluster) -> Args {
    let (client, root) = (&cluster.client, cluster.directory.path());
    let (network, key, directory) =
        (root.join("network.json"), root.join("builder.key"), root.join("rollup"));
    fs::write(&network, client.network().to_json()).unwrap();
    fs::write(&key, get_builder_seed().to_key_file()).unwrap();
    Args {
        bootstrap_peers: Vec::new(),
        network,
        key: Some(key),
        follow: None,
        core: 1,
        directory,
        block_count: 0,
    }
}

#[tokio::test]
async fn rollup_resumes_without_losing_or_repeating_a_block() {
    let cluster = Cluster::start(Parameters { rotation_slots: 4, ..get_parameters(6) }).await;
    let (client, root) = (&cluster.client, cluster.directory.path());
    let args = create_sequencer_args(&cluster);
    let directory = args.directory.clone();
    let run_until = async |block_count| run_rollup(Args { block_count, ..args.clone() }).await;
    let get_receipt_path = |height| directory.join(format!("block-{height}.receipt"));
    let wait_for_window_end =
        || client.wait_for_slot(client.get_current_slot() + client.parameters().window_slots() + 1);
    let read_receipt =
        |height| Receipt::from_bytes(&fs::read(get_receipt_path(height)).unwrap()).unwrap();

    // Crashes after a block was certified but before that was recorded: a short and a long one.
    run_until(1).await.unwrap();
    for height in [1, 2] {
        fs::create_dir(get_receipt_path(height)).unwrap();
        run_until(height + 1).await.expect_err("the receipt's path is a directory");
        fs::remove_dir(get_receipt_path(height)).unwrap();
        if height == 2 {
            wait_for_window_end().await;
        }
        run_until(height + 1).await.unwrap();
    }
    // A long crash after a block was anchored but before it was sent.
    let parent = read_receipt(2).guarantee.report;
    let (state, state_root) = (run_until(3).await.unwrap(), parent.package_spec.exports_root);
    let (work, _) = build_block(&get_builder_key(), &state, Some(state_root)).unwrap();
    let unsent = work.sign(client.network(), 1, parent.context.anchor_slot, &get_builder_key());
    let journal =
        format!("coreguard-journal 1\n1 {} {}\n", unsent.anchor_slot, to_hex(&unsent.hash()));
    fs::write(directory.join("block-3.journal"), journal).unwrap();
    let state = run_until(4).await.unwrap();

    let guarantees = client.list_guarantees(1, 0..Slot::MAX).await.unwrap();
    assert_eq!(guarantees.len(), 4);
    let mut parent_root = None;
    for (height, guarantee) in (0..).zip(&guarantees) {
        let receipt = read_receipt(height);
        assert_eq!(
            receipt.verify(client.network()).unwrap().guarantee().report_hash(),
            guarantee.report_hash()
        );
        let bundle = client.fetch_bundle(guarantee, Source::Any).await.unwrap();
        assert_eq!(
            bundle.package().contents().import_specs().next().map(|import| import.root),
            parent_root
        );
        parent_root = Some(RootIdentifier::Direct(guarantee.segments_root()));
    }

    // The follower stops halfway, and resumes.
    let (follow, directory) = (Some(get_builder_key().public()), root.join("follower"));
    let args = Args { key: None, follow, directory, ..args };
    assert_eq!(run_rollup(Args { block_count: 2, ..args.clone() }).await.unwrap().height, 2);
    assert_eq!(run_rollup(Args { block_count: 4, ..args.clone() }).await.unwrap(), state);
    assert_eq!(state.get_account(&state.issuer).balance, SUPPLY - 4 * 1_024);
    assert_eq!(state.accounts.values().map(|account| account.balance).sum::<u64>(), SUPPLY);

    // Core 0 has a later block without its ancestors, as after their expiry.
    let key = get_builder_key();
    let (work, _) = build_block(&key, &state, Some(guarantees[3].segments_root())).unwrap();
    client.submit_work(&work, &key, 0, &[], Default::default()).await.unwrap();
    let args = Args { core: 0, block_count: 5, directory: root.join("late-follower"), ..args };
    let result = timeout(Duration::from_secs(120), run_rollup(args)).await;
    assert!(result.unwrap().unwrap_err().to_string().contains("block 0 has expired"));
}

/// Outputs a payload of eight bytes as a block's height, without running the program.
struct FalseHeightRefiner;

impl Refiner for FalseHeightRefiner {
    fn has_program(&self, _: &CodeHash) -> bool {
        true
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let payload = input.item.payload.to_vec();
        match payload.len() {
            8 => Ok(ItemOutput { result: Ok(payload), exports: Vec::new(), gas_used: 1 }),
            _ => BuiltinRefiner.refine(input),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn follower_skips_false_reports_of_the_next_height_and_of_a_far_one() {
    let code_hash = hash_many(&[include_bytes!("../../../../programs/blobs/ledger.jam")])[0].into();
    let programs = [ProgramId::get_builtins(), vec![ProgramId(code_hash)]].concat();
    let genesis =
        Genesis::new_simulated(Parameters { rotation_slots: 4, ..get_parameters(6) }, programs);
    let cluster = Cluster::start_with_refiner(genesis, Arc::new(FalseHeightRefiner)).await;
    let (client, root, key) = (&cluster.client, cluster.directory.path(), get_builder_key());
    for height in [1_u64, 100] {
        let builder = PackageBuilder::new(code_hash).payload(&height.to_le_bytes());
        let receipt = cluster.certify(1, builder).await;
        assert!(receipt.guarantee().report().results[0].result.is_ok());
    }
    // The follower's cursor passes both reports before the first block exists.
    let (args, slot) = (create_sequencer_args(&cluster), client.get_current_slot());
    let args = Args { block_count: 2, ..args };
    let (follow, directory) = (Some(key.public()), root.join("follower"));
    let read_open_slot = || {
        let bytes = fs::read(root.join("follower/checkpoint.json")).ok()?;
        let checkpoint: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
        Some(checkpoint["cursor"].as_str()?.parse::<Cursor>().unwrap().get_first_open_slot())
    };
    let sequencer = async {
        while read_open_slot() <= Some(slot) {
            client.wait_for_slot(client.get_current_slot() + 1).await;
        }
        run_with_client(args.clone(), cluster.genesis.create_client(1)).await
    };
    let follower_args = Args { key: None, follow, directory, ..args.clone() };
    let follower = run_with_client(follower_args, cluster.genesis.create_client(2));
    let states = timeout(Duration::from_secs(300), try_join(sequencer, follower)).await;
    let (expected, actual) = states.unwrap().unwrap();
    assert_eq!(actual, expected);
}
