//! Prints the milliseconds of one write and one read, for `python/benchmark.py`.

use std::{fs, path::PathBuf, time::Duration};

use bytes::Bytes;
use clap::Parser;
use coreguard_client::{Client, PackageBuilder, Source, SubmitOptions};
use coreguard_protocol::{CoreIndex, Network, Seed};
use rand::RngCore;
use tokio::time::{Instant, sleep};

/// It lets the last scatter finish.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Args {
    /// The directory of a running devnet
    devnet: PathBuf,
    core: CoreIndex,
    /// The number of bytes to publish
    size: usize,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { devnet, core, size } = Args::parse();
    let network = Network::from_json(&fs::read_to_string(devnet.join("network.json"))?)?;
    let key = fs::read_to_string(devnet.join("builder.key"))?.parse::<Seed>()?.derive_signing_key();
    let mut data = vec![0; size];
    rand::rng().fill_bytes(&mut data);
    let data = Bytes::from(data);
    let (writer, reader) = (Client::connect(network.clone())?, Client::connect(network.clone())?);

    let start = Instant::now();
    let work = PackageBuilder::publish(data.clone()).build()?;
    let package = work.sign(&network, core, writer.get_current_slot(), &key);
    let receipt = writer.submit(&package, SubmitOptions::default()).await?;
    let write_time = start.elapsed();
    sleep(PAUSE).await;
    let start = Instant::now();
    let file = reader.fetch_file(receipt.guarantee(), Source::Any).await?;
    let read_time = start.elapsed();

    anyhow::ensure!(file == data, "fetch_file returned other data");
    tokio::join!(writer.close(), reader.close());
    println!("{} {}", write_time.as_secs_f64() * 1e3, read_time.as_secs_f64() * 1e3);
    Ok(())
}
