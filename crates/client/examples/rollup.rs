//! A rollup that carries its state from slot to slot, and resumes after its own crash.
//!
//! Block `n` is a `compute` package that imports the segment exported by block `n - 1`. Run it
//! against `coreguard devnet --dir devnet`, and kill it at any time:
//!
//! ```sh
//! cargo run -p coreguard-client --example rollup -- \
//!     --network devnet/network.json --key devnet/builder.key --core 0 --dir rollup --blocks 20
//! ```
//!
//! Each block has a [`Journal`], which is removed only after the checkpoint has passed the block.
//! A restart therefore resumes the same package, and no block is lost or published twice.

use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use coreguard_client::{
    Client, ClientConfig, Error, Journal, PackageBuilder, SubmitError, SubmitOptions, Work, files,
};
use coreguard_protocol::{
    CoreIndex, Network, NetworkId, PeerDetails, Seed, SegmentTreeRoot,
    hex::{Hex, to_hex},
};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

const ROUNDS_PER_BLOCK: u64 = 1_000_000;

/// A rollup whose state passes from block to block through exports and imports.
#[derive(Clone, Parser)]
pub struct Args {
    /// The network's network.json
    #[arg(long)]
    pub network: PathBuf,
    /// A current validator, if those in network.json were replaced
    #[arg(long = "bootstrap-peer", value_name = "ID@IP:PORT")]
    pub bootstrap_peers: Vec<PeerDetails>,
    /// The builder's key file
    #[arg(long)]
    pub key: PathBuf,
    /// The rollup's core
    #[arg(long)]
    pub core: CoreIndex,
    /// Where the checkpoint and the receipts are kept
    #[arg(long = "dir")]
    pub directory: PathBuf,
    /// Stop once this many blocks are certified, counting earlier runs
    #[arg(long = "blocks", default_value_t = u64::MAX)]
    pub block_count: u64,
}

/// Everything that determines the work of the next block.
#[serde_as]
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    #[serde_as(as = "Hex")]
    network_id: NetworkId,
    core: CoreIndex,
    height: u64,
    #[serde_as(as = "Option<Hex>")]
    parent_root: Option<SegmentTreeRoot>,
}

#[tokio::main]
async fn main() -> Result<()> {
    run_rollup(Args::parse()).await
}

/// Certifies one block per slot until there are `args.block_count`.
pub async fn run_rollup(args: Args) -> Result<()> {
    let network_json = fs::read_to_string(&args.network).context("cannot read --network")?;
    let seed: Seed = fs::read_to_string(&args.key).context("cannot read --key")?.parse()?;
    let config = ClientConfig::bind(Network::from_json(&network_json)?)?;
    let client = Client::new(ClientConfig { bootstrap_peers: args.bootstrap_peers, ..config })?;
    let key = seed.derive_signing_key();
    let (network_id, core) = (client.network().id(), args.core);

    fs::create_dir_all(&args.directory)?;
    let lock = fs::File::open(&args.directory)?;
    lock.try_lock().context("another process is using --dir")?;
    let checkpoint_path = args.directory.join("checkpoint.json");
    let mut checkpoint = match fs::read(&checkpoint_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Checkpoint { network_id, core, height: 0, parent_root: None }
        }
        result => serde_json::from_slice(&result?).context("checkpoint.json is invalid")?,
    };
    ensure!(
        (checkpoint.network_id, checkpoint.core) == (network_id, core),
        "--dir belongs to another network or core"
    );

    while checkpoint.height < args.block_count {
        let height = checkpoint.height;
        let work = build_block(height, checkpoint.parent_root)?;
        let journal = Journal::open(args.directory.join(format!("block-{height}.journal")))?;
        let receipt = loop {
            let options = SubmitOptions::default();
            match client.submit_resumable(&work, &key, core, &[], &journal, options).await {
                Ok(receipt) => break receipt,
                Err(
                    error @ (SubmitError::Rejected(_)
                    | SubmitError::ReportMismatch(_)
                    | SubmitError::Journal(_)
                    | SubmitError::Client(Error::UnknownCore { .. })),
                ) => return Err(error.into()),
                Err(error) => eprintln!("retrying: {error}"),
            }
            client.wait_for_slot(client.get_current_slot() + 1).await;
        };
        let receipt_path = args.directory.join(format!("block-{height}.receipt"));
        files::replace_file(&receipt_path, &receipt.to_receipt().to_bytes())?;
        let guarantee = receipt.guarantee();
        let (package_hash, state_root) = (guarantee.package_hash(), guarantee.segments_root());
        println!(
            "block {height}: package {}, state {}",
            to_hex(&package_hash),
            to_hex(&state_root)
        );

        (checkpoint.height, checkpoint.parent_root) = (height + 1, Some(state_root));
        files::replace_file(&checkpoint_path, &serde_json::to_vec_pretty(&checkpoint)?)?;
        journal.remove()?;
        client.wait_for_slot(guarantee.anchor_slot() + 1).await;
    }
    client.close().await;
    Ok(())
}

/// Returns the work of block `height`.
pub fn build_block(height: u64, parent_root: Option<SegmentTreeRoot>) -> Result<Work> {
    let mut builder =
        PackageBuilder::compute(ROUNDS_PER_BLOCK).payload(&height.to_le_bytes()).export_count(1);
    if let Some(root) = parent_root {
        builder = builder.import(root, 0);
    }
    Ok(builder.build()?)
}
