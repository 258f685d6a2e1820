//! Submits the blocks on its standard input as a chain, for `python/benchmark_chain.py`. It prints the
//! milliseconds from each block's due time to its checked receipt, and that receipt in hexadecimal.

use std::{
    fs,
    io::{Read, stdin},
    num::NonZero,
    path::PathBuf,
    time::Duration,
};

use bytes::Bytes;
use clap::Parser;
use coreguard_client::{ChainOptions, ChainSubmitter, Client, PackageBuilder, SubmitOptions};
use coreguard_protocol::{CoreIndex, Network, Seed};
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Args {
    /// The directory of a running devnet
    devnet: PathBuf,
    core: CoreIndex,
    /// The bytes of each block
    block_len: NonZero<usize>,
    /// The time between two blocks
    interval_ms: u64,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { devnet, core, block_len, interval_ms } = Args::parse();
    let network = Network::from_json(&fs::read_to_string(devnet.join("network.json"))?)?;
    let key = fs::read_to_string(devnet.join("builder.key"))?.parse::<Seed>()?.derive_signing_key();
    let mut input = Vec::new();
    stdin().read_to_end(&mut input)?;
    let client = Client::connect(network)?;
    let mut chain = ChainSubmitter::start(&client, key, core, ChainOptions::default()).await?;

    let (start, mut confirmations) = (Instant::now(), Vec::new());
    for (index, data) in (0..).zip(input.chunks(block_len.get())) {
        let due_time = start + Duration::from_millis(index * interval_ms);
        sleep_until(due_time).await;
        let block = PackageBuilder::publish(Bytes::copy_from_slice(data));
        let block = if index > 0 { block.import_parent(0) } else { block };
        let pending = chain.submit_block(block.build()?, SubmitOptions::default()).await?;
        confirmations.push(tokio::spawn(async move { (pending.await, due_time.elapsed()) }));
    }
    for confirmation in confirmations {
        let (receipt, latency) = confirmation.await?;
        let receipt_file = Bytes::from(receipt?.to_receipt().to_bytes());
        println!("{} {receipt_file:x}", latency.as_secs_f64() * 1e3);
    }
    chain.close().await;
    client.close().await;
    Ok(())
}
