//! Times reads of a 12 MB file on slow links and in a crowd, against a running devnet.
//!
//! ```sh
//! coreguard devnet --dir devnet &
//! cargo run --release -p coreguard-testbed --example reads -- devnet
//! ```
//!
//! Each reader is a new client with the default settings. It fails if any target is missed.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coreguard_client::{Client, ClientConfig, PackageBuilder, Source};
use coreguard_network::get_transfer_time;
use coreguard_protocol::{Network, Seed, WorkPackageHash, messages::GuaranteeKey};
use coreguard_testbed::link::{Link, LinkProfile};
use rand::RngCore;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

const MAX_SLOWDOWN: f64 = 1.3;
const CROWD_MBIT: u32 = 20;

#[derive(Parser)]
struct Args {
    /// The directory of a running devnet
    directory: PathBuf,
    /// The link rates of the single readers
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "20,5,2")]
    rates_mbit: Vec<u32>,
    /// Readers in the crowd, at 20 Mbit/s each
    #[arg(long, default_value_t = 300)]
    reader_count: usize,
    /// The length of the file
    #[arg(long, default_value_t = 12_000_000)]
    file_len: usize,
}

#[derive(Clone)]
struct Publication {
    network: Network,
    package_hash: WorkPackageHash,
    file: Bytes,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (publication, _) = publish_file(&args).await?;
    let mut is_on_target = true;
    for &mbit in &args.rates_mbit {
        let elapsed = publication.clone().time_read(Some(mbit)).await?;
        let ratio = elapsed.div_duration_f64(get_transfer_time(args.file_len, mbit));
        println!("{mbit} Mbit/s: {elapsed:.2?}, {ratio:.2} times the transfer time");
        is_on_target &= ratio <= MAX_SLOWDOWN;
    }

    let crowd: JoinSet<_> =
        (0..args.reader_count).map(|_| publication.clone().time_read(Some(CROWD_MBIT))).collect();
    sleep(Duration::from_secs(1)).await;
    let (submission, read) = tokio::join!(publish_file(&args), publication.clone().time_read(None));
    let mut times = Vec::new();
    for result in crowd.join_all().await {
        times.extend(result.inspect_err(|error| eprintln!("a reader failed: {error}")));
    }
    times.sort();
    println!("{} of {} readers succeeded", times.len(), args.reader_count);
    if let Some(max_time) = times.last() {
        println!("median {:.2?}, maximum {max_time:.2?}", times[times.len() / 2]);
    }
    let (read_time, (_, submit_time)) = (read?, submission?);
    println!("beside them: an unlimited read in {read_time:.2?}, a receipt in {submit_time:.2?}");
    is_on_target &= times.len() == args.reader_count
        && submit_time <= publication.network.parameters().slot_duration();
    ensure!(is_on_target, "a target was missed");
    Ok(())
}

/// Publishes random bytes, and returns the time until their receipt.
async fn publish_file(args: &Args) -> Result<(Publication, Duration)> {
    let network = Network::from_json(&fs::read_to_string(args.directory.join("network.json"))?)?;
    let seed: Seed = fs::read_to_string(args.directory.join("builder.key"))?.parse()?;
    let mut file = vec![0; args.file_len];
    rand::rng().fill_bytes(&mut file);
    let (file, start, client) =
        (Bytes::from(file), Instant::now(), Client::connect(network.clone())?);
    let work = PackageBuilder::publish(file.clone()).build()?;
    let package = work.sign(&network, 0, client.get_current_slot(), &seed.derive_signing_key());
    client.submit(&package, Default::default()).await?;
    Ok((Publication { network, package_hash: package.hash(), file }, start.elapsed()))
}

impl Publication {
    /// Returns how long a new client takes to find and fetch the file.
    async fn time_read(self, rate_mbit: Option<u32>) -> Result<Duration> {
        let (start, mut config) = (Instant::now(), ClientConfig::bind(self.network)?);
        let profile = LinkProfile { rate_mbit: rate_mbit.map(f64::from), ..Default::default() };
        if !profile.is_transparent() {
            config.socket = Link::new(config.socket, profile)?;
        }
        let client = Client::new(config)?;
        let guarantee = client.find_guarantee(GuaranteeKey::Package(self.package_hash)).await?;
        let file = client.fetch_file(&guarantee, Source::Any).await?;
        let elapsed = start.elapsed();
        client.close().await;
        ensure!(file == self.file, "the fetched file differs from the published one");
        Ok(elapsed)
    }
}
