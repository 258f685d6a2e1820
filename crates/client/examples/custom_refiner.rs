//! Plugs a program of one's own into validators: `cargo run -p coreguard-client --example custom_refiner`.
//!
//! It starts six validators in this process, each with a [`Refiner`] that adds a word counter to
//! the built-in programs, submits a package for that program, and audits the result.
//!
//! In a real network, every validator runs a binary with the new `Refiner` first. Only then is the
//! code hash added to `programs` in the authority's desired state.

use std::{net::Ipv4Addr, sync::Arc};

use anyhow::{Result, anyhow, ensure};
use coreguard_client::{Client, PackageBuilder, ReportCheck, SubmitOptions};
use coreguard_node::{Environment, Node, Settings};
use coreguard_protocol::{CodeHash, Parameters, Seed, development, hex::to_hex};
use coreguard_refine::{
    BuilderAuthorizer, BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner, WorkError,
};
use coreguard_runtime::{Clock, SystemClock};
use tempfile::TempDir;

const VALIDATOR_COUNT: u16 = 6;
/// A program's behavior must never change. A new version gets a new code hash.
const WORD_COUNT_PROGRAM: CodeHash = CodeHash(*b"example/program/word-count/00001");

struct WordCountRefiner;

impl Refiner for WordCountRefiner {
    fn has_program(&self, code_hash: &CodeHash) -> bool {
        *code_hash == WORD_COUNT_PROGRAM || BuiltinRefiner.has_program(code_hash)
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        if input.item.code_hash == WORD_COUNT_PROGRAM {
            Ok(count_words(input))
        } else {
            BuiltinRefiner.refine(input)
        }
    }
}

/// Uses nothing but `input`, because three guarantors and any auditor must get the same output.
/// An error that the package caused is an output too; only a local fault is a `RefineFailure`.
fn count_words(input: &ItemInput<'_>) -> ItemOutput {
    let (gas_used, gas_limit) =
        (u64::from(input.item.extrinsic_size()), input.item.refine_gas_limit);
    if gas_used > gas_limit {
        return ItemOutput::from_error(WorkError::OutOfGas, gas_limit);
    }
    let words = input.extrinsics.iter().flat_map(|text| text.split(u8::is_ascii_whitespace));
    let word_count = words.filter(|word| !word.is_empty()).count() as u64;
    ItemOutput { result: Ok(word_count.to_le_bytes().into()), exports: Vec::new(), gas_used }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let refiner: Arc<dyn Refiner> = Arc::new(WordCountRefiner);
    let (mut environments, mut addresses) = (Vec::new(), Vec::new());
    for _ in 0..VALIDATOR_COUNT {
        let defaults = Environment::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        addresses.push(defaults.socket.local_addr()?);
        environments.push(Environment { refiner: refiner.clone(), ..defaults });
    }

    // The schedule authorizes one builder on each core, and activates the program.
    let key = Seed::generate().derive_signing_key();
    let defaults = Parameters::new(VALIDATOR_COUNT, SystemClock.now());
    let parameters = Parameters { slot_ms: 1_000, tickets_per_validator: 0, ..defaults };
    let authorizers = (0..parameters.core_count())
        .map(|core| vec![BuilderAuthorizer { core, builder: key.public() }.hash()]);
    let roster =
        development::build_roster(addresses, authorizers.collect(), vec![WORD_COUNT_PROGRAM]);
    let network = development::build_network(parameters, roster, 1)?;

    let (directory, mut nodes) = (TempDir::new()?, Vec::new());
    for (index, environment) in (0..).zip(environments) {
        let (seed, path) = (development::get_seed(index), directory.path().join(index.to_string()));
        nodes.push(
            Node::start(network.clone(), seed, path, Settings::default(), environment).await?,
        );
    }

    // A validator signs nothing that is anchored at the slot in which it started.
    let client = Client::connect(network)?;
    client.wait_for_slot(client.get_current_slot() + 2).await;
    let text = "three guarantors recompute every package";
    let work = PackageBuilder::new(WORD_COUNT_PROGRAM).extrinsic(text.into()).build()?;
    let options =
        SubmitOptions { report_check: ReportCheck::Compute(refiner.clone()), ..Default::default() };
    let receipt = client.submit_work(&work, &key, 0, &[], options).await?;
    let guarantee = receipt.guarantee();
    let result = guarantee.report().results[0].result.as_ref();
    let output = result.map_err(|error| anyhow!("the program failed: {error:?}"))?;
    let word_count = u64::from_le_bytes(output[..].try_into()?);
    ensure!(word_count == 5, "word_count is {word_count}, expected 5");
    println!("package {} is certified: {word_count} words", to_hex(&guarantee.package_hash()));

    client.audit(guarantee, refiner).await?;
    println!("an audit rebuilt the package from shards and computed the same report");
    for node in nodes {
        node.shutdown().await;
    }
    Ok(())
}
