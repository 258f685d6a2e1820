//! A token ledger on stock validators: a sequencer, and a follower that needs only its public key.
//!
//! Each block is a package that runs `programs/ledger`, imports its parent's state and exports the
//! new one. Run both against `coreguard devnet --dir devnet`, and kill them at any time:
//!
//! ```sh
//! cargo run -p coreguard-client --example rollup -- \
//!     --network devnet/network.json --key devnet/builder.key --core 0 --dir rollup --blocks 20
//! cargo run -p coreguard-client --example rollup -- \
//!     --network devnet/network.json --follow PUBLIC_KEY --core 0 --dir follower --blocks 20
//! ```

mod checkpoint;
mod follower;
pub mod sequencer;
#[path = "../../../../programs/ledger/src/state.rs"]
pub mod state;

use std::{fs, num::NonZero, path::PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use coreguard_client::{Client, ClientConfig};
use coreguard_protocol::{CoreIndex, Network, PeerDetails, Public, Seed, Slot, hex::parse_hex};

use self::{
    checkpoint::Checkpoint,
    follower::{Chain, run_follower},
    sequencer::run_sequencer,
    state::State,
};

/// `programs/build` writes this file.
const LEDGER_PROGRAM: &[u8] = include_bytes!("../../../../programs/blobs/ledger.jam");

/// A token ledger whose state passes from block to block through exports and imports.
#[derive(Clone, Parser)]
pub struct Args {
    /// The network's network.json
    #[arg(long)]
    pub network: PathBuf,
    /// A current validator, if those in network.json were replaced
    #[arg(long = "bootstrap-peer", value_name = "ID@IP:PORT")]
    pub bootstrap_peers: Vec<PeerDetails>,
    /// Run the sequencer, with this builder key file
    #[arg(long, required_unless_present = "follow", conflicts_with = "follow")]
    pub key: Option<PathBuf>,
    /// Run a follower of the sequencer that has this Ed25519 public key
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_hex::<Public>)]
    pub follow: Option<Public>,
    /// The rollup's core
    #[arg(long)]
    pub core: CoreIndex,
    /// The slot from which the rollup's blocks count, which all its sequencers and followers share.
    /// An empty --dir needs it to be retained, or an --archive
    #[arg(long = "from-slot", value_name = "SLOT", default_value = "1")]
    pub first_slot: NonZero<Slot>,
    /// The store of `coreguard archive`, which supplies the blocks that have expired
    #[arg(long = "archive", value_name = "URL")]
    pub archive_url: Option<String>,
    /// Where the checkpoint and the receipts are kept
    #[arg(long = "dir")]
    pub directory: PathBuf,
    /// Selects the simulated transfers, so that two sequencers make different blocks
    #[arg(long, default_value_t = 0)]
    pub seed: u8,
    /// Stop once the ledger has this many blocks, counting earlier runs
    #[arg(long = "blocks", default_value_t = u64::MAX)]
    pub block_count: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    run_rollup(Args::parse()).await.map(drop)
}

/// Returns the state after `args.block_count` blocks.
pub async fn run_rollup(args: Args) -> Result<State> {
    let network_json = fs::read_to_string(&args.network).context("cannot read --network")?;
    let config = ClientConfig::bind(Network::from_json(&network_json)?)?;
    let bootstrap_peers = args.bootstrap_peers.clone();
    run_with_client(args, Client::new(ClientConfig { bootstrap_peers, ..config })?).await
}

/// As [`run_rollup`], with a `client` of the network that `args` names.
pub async fn run_with_client(args: Args, client: Client) -> Result<State> {
    let client = match &args.archive_url {
        Some(url) => client.with_archive(coreguard_archive::open_store(url)?),
        None => client,
    };
    fs::create_dir_all(&args.directory)?;
    let lock = fs::File::open(&args.directory)?;
    lock.try_lock().context("another process is using --dir")?;
    let open_chain =
        async |issuer| Chain::open(&args, &client, Checkpoint::load(&args, &client, issuer)?).await;
    let result = if let Some(path) = &args.key {
        let seed: Seed = fs::read_to_string(path).context("cannot read --key")?.parse()?;
        let key = seed.derive_signing_key();
        run_sequencer(&args, &client, &key, open_chain(key.public()).await?).await
    } else {
        run_follower(&args, open_chain(args.follow.context("pass --key or --follow")?).await?).await
    };
    client.close().await;
    result
}
