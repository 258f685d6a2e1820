//! The example rollup, interrupted at its critical points.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

#[path = "../../examples/rollup/main.rs"]
#[expect(dead_code, reason = "the example's main function is not called")]
mod example;

use std::{fs, num::NonZero, sync::Arc, time::Duration};

use coreguard_client::{PackageBuilder, Source, authority::ProgramId};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    CodeHash, Parameters, Receipt, RootIdentifier, Slot, codec::Encode, hex::to_hex,
};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use example::{
    Args, run_rollup, run_with_client,
    sequencer::build_block,
    state::{SUPPLY, SignedTransfer},
};
use futures::future::{join, try_join, try_join_all};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::cluster::{
    Cluster, Genesis, get_builder_key, get_builder_seed, get_parameters, wait_until,
};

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
        first_slot: NonZero::<Slot>::MIN,
        archive_url: None,
        directory,
        seed: 0,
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
    let (work, _) = build_block(&get_builder_key(), 0, &state, Some(state_root)).unwrap();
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
    assert_eq!(run_rollup(Args { block_count: 4, ..args }).await.unwrap(), state);
    assert_eq!(state.get_account(&state.issuer).balance, SUPPLY - 4 * 1_024);
    assert_eq!(state.accounts.values().map(|account| account.balance).sum::<u64>(), SUPPLY);
}

fn get_code_hash() -> CodeHash {
    hash_many(&[include_bytes!("../../../../programs/blobs/ledger.jam")])[0].into()
}

async fn start_simulated(retention_slots: Slot, refiner: Arc<dyn Refiner>) -> Cluster {
    let programs = [ProgramId::get_builtins(), vec![ProgramId(get_code_hash())]].concat();
    let parameters = Parameters { rotation_slots: 4, retention_slots, ..get_parameters(6) };
    Cluster::start_with_refiner(Genesis::new_simulated(parameters, programs), refiner).await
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
    let cluster = start_simulated(100_000, Arc::new(FalseHeightRefiner)).await;
    let (client, root, key) = (&cluster.client, cluster.directory.path(), get_builder_key());
    for height in [1_u64, 100] {
        let builder = PackageBuilder::new(get_code_hash()).payload(&height.to_le_bytes());
        let receipt = cluster.certify(1, builder).await;
        assert!(receipt.guarantee().report().results[0].result.is_ok());
    }
    // The follower's cursor passes both reports before the first block exists.
    let args = Args { block_count: 2, ..create_sequencer_args(&cluster) };
    let (follow, directory) = (Some(key.public()), root.join("follower"));
    let sequencer = async {
        client.wait_for_slot(client.get_current_slot() + 40).await;
        run_with_client(args.clone(), cluster.genesis.create_client(1)).await
    };
    let follower_args = Args { key: None, follow, directory, ..args.clone() };
    let follower = run_with_client(follower_args, cluster.genesis.create_client(2));
    let states = timeout(Duration::from_secs(300), try_join(sequencer, follower)).await;
    let (expected, actual) = states.unwrap().unwrap();
    assert_eq!(actual, expected);
}

#[tokio::test(start_paused = true)]
async fn racing_sequencers_and_all_followers_reach_one_state_while_validators_crash() {
    const RACE_COUNT: u64 = 100;
    let mut cluster = start_simulated(100_000, Arc::new(BuiltinRefiner)).await;
    let args = Args { block_count: RACE_COUNT, ..create_sequencer_args(&cluster) };
    let root = cluster.directory.path().to_owned();
    let start_process = |cluster: &Cluster, index: u8| {
        let args = Args { seed: index, directory: root.join(index.to_string()), ..args.clone() };
        let follow = Some(get_builder_key().public());
        let args = if index <= 2 { args } else { Args { key: None, follow, ..args } };
        run_with_client(args, cluster.genesis.create_client(index))
    };
    // Two sequencers and two live followers.
    let live = try_join_all(Vec::from_iter((1..=4).map(|index| start_process(&cluster, index))));
    let (mut rng, mut crash_count) = (ChaCha8Rng::seed_from_u64(1), 0);
    let crash_validators = async {
        loop {
            // With two of six down, the ledger halts.
            let first = rng.random_range(0..6);
            let crashed =
                Vec::from_iter((0..rng.random_range(1..=2)).map(|step| (first + step) % 6));
            crashed.iter().for_each(|&index| cluster.nodes[usize::from(index)] = None);
            crash_count += crashed.len();
            sleep(Duration::from_millis(rng.random_range(1_000..4_000))).await;
            for index in crashed {
                cluster.start_node(index).await;
            }
            sleep(Duration::from_millis(rng.random_range(4_000..12_000))).await;
        }
    };
    let mut states = tokio::select! {
        states = timeout(Duration::from_secs(3_600), live) => states.unwrap().unwrap(),
        never = crash_validators => never,
    };
    for index in 0..6 {
        if cluster.nodes[usize::from(index)].is_none() {
            cluster.start_node(index).await;
        }
    }
    states.push(start_process(&cluster, 5).await.unwrap());
    assert!(states.iter().all(|state| *state == states[0] && state.height == RACE_COUNT));

    // Each parent had two different certified children, and each sequencer has won some races.
    let read_root = |index: u8, height| {
        let bytes = fs::read(root.join(format!("{index}/block-{height}.receipt"))).unwrap();
        Receipt::from_bytes(&bytes).unwrap().guarantee.report.package_spec.exports_root
    };
    assert!((0..RACE_COUNT).all(|height| read_root(1, height) != read_root(2, height)));
    for seed in [1, 2] {
        let mut state = example::state::State::new(states[0].issuer);
        while state.height < RACE_COUNT {
            state = build_block(&get_builder_key(), seed, &state, None).unwrap().1;
        }
        assert_ne!(state, states[0]);
    }
    assert!(crash_count >= 20, "{crash_count}");
}

/// Runs a sequencer or a follower with a new client.
async fn run_process(
    cluster: &Cluster,
    seed: u8,
    args: Args,
) -> anyhow::Result<example::state::State> {
    let process = run_with_client(args, cluster.genesis.create_client(seed));
    timeout(Duration::from_secs(120), process).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn empty_directory_starts_no_second_chain_after_the_first_block_has_expired() {
    let cluster = start_simulated(40, Arc::new(BuiltinRefiner)).await;
    let (client, root) = (&cluster.client, cluster.directory.path());
    let args = Args { block_count: 2, ..create_sequencer_args(&cluster) };
    run_process(&cluster, 1, args.clone()).await.unwrap();
    client.wait_for_slot(client.get_current_slot() + 100).await;

    let standby = Args { seed: 1, directory: root.join("standby"), ..args };
    let (follow, directory) = (Some(get_builder_key().public()), root.join("follower"));
    let follower = Args { key: None, follow, directory, ..standby.clone() };
    for args in [&standby, &follower] {
        let error = run_process(&cluster, 2, args.clone()).await.unwrap_err();
        assert!(error.to_string().contains("block 0 may have expired"), "{error}");
    }
    assert!(client.list_guarantees(1, 0..Slot::MAX).await.unwrap().is_empty());

    let first_slot = NonZero::new(client.get_current_slot() + 10).unwrap();
    let state = run_process(&cluster, 3, Args { first_slot, ..standby }).await.unwrap();
    assert_eq!(run_process(&cluster, 4, Args { first_slot, ..follower }).await.unwrap(), state);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_is_behind_publishes_no_block_of_a_decided_height() {
    let cluster = start_simulated(100_000, Arc::new(BuiltinRefiner)).await;
    let primary = Args { block_count: 6, ..create_sequencer_args(&cluster) };
    let directory = cluster.directory.path().join("standby");
    let standby = Args { seed: 1, directory, block_count: 10, ..primary.clone() };
    run_process(&cluster, 1, primary.clone()).await.unwrap();
    run_process(&cluster, 2, standby).await.unwrap();
    // The primary has crashed before it sent block 6.
    let (slot, hash) = (cluster.client.get_current_slot(), to_hex(&[7_u8; 32]));
    let journal_path = primary.directory.join("block-6.journal");
    fs::write(&journal_path, format!("coreguard-journal 1\n1 {slot} {hash}\n")).unwrap();
    assert_eq!(cluster.client.list_guarantees(1, 0..Slot::MAX).await.unwrap().len(), 10);
    run_process(&cluster, 3, Args { block_count: 11, ..primary }).await.unwrap();
    assert_eq!(cluster.client.list_guarantees(1, 0..Slot::MAX).await.unwrap().len(), 11);
    assert!(!journal_path.exists());
}

#[tokio::test(start_paused = true)]
async fn child_that_imports_by_package_hash_is_no_block() {
    let cluster = start_simulated(100_000, Arc::new(BuiltinRefiner)).await;
    let args = Args { block_count: 1, ..create_sequencer_args(&cluster) };
    let parent = run_process(&cluster, 1, args.clone()).await.unwrap();
    let guarantee = cluster.client.list_guarantees(1, 0..Slot::MAX).await.unwrap().remove(0);
    let child =
        PackageBuilder::pvm(include_bytes!("../../../../programs/blobs/ledger.jam")[..].into())
            .extrinsic(Vec::<SignedTransfer>::new().encode().into())
            .import(RootIdentifier::Indirect(guarantee.package_hash()), 0)
            .export_count(1);
    assert!(cluster.certify(1, child).await.guarantee().report().results[0].result.is_ok());
    sleep(Duration::from_secs(5)).await;

    let expected = build_block(&get_builder_key(), 0, &parent, None).unwrap().1;
    assert_eq!(run_process(&cluster, 2, Args { block_count: 2, ..args }).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn sequencer_repeats_a_block_that_has_a_receipt_and_is_never_certified() {
    let mut cluster = start_simulated(100_000, Arc::new(BuiltinRefiner)).await;
    let args = Args { block_count: 1, ..create_sequencer_args(&cluster) };
    let receipt_path = args.directory.join("block-0.receipt");
    let sequencer = run_with_client(args, cluster.genesis.create_client(1));
    let lose_shards = async {
        wait_until(|| receipt_path.exists()).await;
        let receipt = fs::read(&receipt_path).unwrap();
        cluster.nodes.fill_with(|| None);
        for index in 0..6 {
            let directory = cluster.directory.path().join(format!("validator-{index}"));
            let moved = directory.with_extension("old");
            fs::rename(&directory, &moved).unwrap();
            fs::create_dir(&directory).unwrap();
            fs::rename(moved.join("ledger"), directory.join("ledger")).unwrap();
            cluster.start_node(index).await;
        }
        receipt
    };
    let (state, first_receipt) =
        join(timeout(Duration::from_secs(120), sequencer), lose_shards).await;
    assert_eq!(state.unwrap().unwrap().height, 1);
    assert_ne!(fs::read(&receipt_path).unwrap(), first_receipt);
}
