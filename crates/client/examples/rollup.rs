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
//! Two rules prevent a lost or forked block:
//!
//! 1. The anchor slot is on disk before the package is sent. After a crash the same bytes are built
//!    again, and the same bytes can only have one report.
//! 2. A block is anchored again only after its signing window has ended without a certificate. Its
//!    exports do not depend on the anchor, so even a late certificate is for the same state.

use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use coreguard_client::{
    Client, ClientConfig, Error, PackageBuilder, SignedPackage, SubmitError, SubmitOptions, files,
};
use coreguard_protocol::{
    CoreIndex, Network, NetworkId, PeerDetails, Reason, Seed, SegmentTreeRoot, Slot,
    VerifiedReceipt,
    hex::{Hex, to_hex},
    messages::GuaranteeKey,
};
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

const ROUNDS_PER_BLOCK: u64 = 1_000_000;
/// Guarantors may release a signature one slot after the window, and then scatter its shards.
const SETTLE_SLOTS: Slot = 3;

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

/// Everything that determines the bytes of the next package, apart from the key.
#[serde_as]
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    #[serde_as(as = "Hex")]
    network_id: NetworkId,
    core: CoreIndex,
    height: u64,
    #[serde_as(as = "Option<Hex>")]
    parent_root: Option<SegmentTreeRoot>,
    /// Set once a package of this height may have been sent.
    anchor_slot: Option<Slot>,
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
            Checkpoint { network_id, core, height: 0, parent_root: None, anchor_slot: None }
        }
        result => serde_json::from_slice(&result?).context("checkpoint.json is invalid")?,
    };
    ensure!(
        (checkpoint.network_id, checkpoint.core) == (network_id, core),
        "--dir belongs to another network or core"
    );

    let save_checkpoint = |checkpoint: &Checkpoint| {
        files::replace_file(&checkpoint_path, &serde_json::to_vec_pretty(checkpoint)?)
    };

    while checkpoint.height < args.block_count {
        let Checkpoint { height, parent_root, anchor_slot, .. } = checkpoint;
        let anchor_slot = match anchor_slot {
            Some(slot) => slot,
            None => client.wait_for_signable_slot(core).await?,
        };
        checkpoint.anchor_slot = Some(anchor_slot);
        save_checkpoint(&checkpoint)?;

        let mut builder = PackageBuilder::compute(ROUNDS_PER_BLOCK)
            .payload(&height.to_le_bytes())
            .export_count(1);
        if let Some(root) = parent_root {
            builder = builder.import(root, 0);
        }
        let package = builder.build()?.sign(client.network(), core, anchor_slot, &key);

        if let Some(receipt) = settle_package(&client, &package).await? {
            let receipt_path = args.directory.join(format!("block-{height}.receipt"));
            files::replace_file(&receipt_path, &receipt.to_receipt().to_bytes())?;
            let state_root = receipt.guarantee().segments_root();
            println!(
                "block {height}: package {}, state {}",
                to_hex(&package.hash()),
                to_hex(&state_root)
            );
            (checkpoint.height, checkpoint.parent_root) = (height + 1, Some(state_root));
        }
        checkpoint.anchor_slot = None;
        save_checkpoint(&checkpoint)?;
        client.wait_for_slot(anchor_slot + 1).await;
    }
    client.close().await;
    Ok(())
}

/// Returns the receipt of `package`, or `None` once its window has ended without a certificate.
async fn settle_package(
    client: &Client,
    package: &SignedPackage,
) -> Result<Option<VerifiedReceipt>> {
    let parameters = client.parameters();
    let window = parameters.get_signing_window(package.anchor_slot);
    let options = SubmitOptions {
        timeout: parameters.slot_duration() * parameters.window_slots(),
        on_event: None,
    };
    loop {
        match client.submit(package, options.clone()).await {
            Ok(receipt) => return Ok(Some(receipt)),
            Err(SubmitError::Rejected(refusal)) if refusal.reason == Reason::StaleAnchor => {}
            Err(
                error @ (SubmitError::Rejected(_) | SubmitError::Client(Error::UnknownCore { .. })),
            ) => {
                return Err(error.into());
            }
            Err(error) => eprintln!("retrying: {error}"),
        }
        // The package may have been certified while this process was down or cut off.
        let slot = client.get_current_slot();
        let collect_receipt = async {
            client
                .collect_receipt(
                    &client.find_guarantee(GuaranteeKey::Package(package.hash())).await?,
                )
                .await
        };
        match collect_receipt.await {
            Ok(receipt) => return Ok(Some(receipt)),
            Err(
                Error::NotFound(_) | Error::Recovery(coreguard_recovery::Error::NoQuorum { .. }),
            ) if slot >= window.end + SETTLE_SLOTS => {
                return Ok(None);
            }
            Err(error) => eprintln!("retrying: {error}"),
        }
        client.wait_for_slot(slot + 1).await;
    }
}
