//! Times a 1 KB and a 12 MB package through the CLI, the Rust client and JSON-RPC, alternately.
//!
//! Each time runs from a file of new random bytes to a verified receipt. The CLI is a new process
//! each time; the other two keep their connections.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use coreguard_client::{Client, PackageBuilder, SignedPackage, is_published_file};
use coreguard_protocol::{CoreIndex, Network, Receipt, Seed, SigningKey, VerifiedReceipt};
use jam_types::AnyBytes;
use jsonrpsee::{core::client::ClientT, http_client::HttpClient, rpc_params};
use rand::RngCore;
use tempfile::TempDir;

const FILE_LENS: [usize; 2] = [1_000, 12_000_000];
/// Lets the previous package's last shards arrive.
const PAUSE: Duration = Duration::from_millis(700);

#[derive(Parser)]
struct Args {
    /// The directory of a running devnet
    directory: PathBuf,
    /// The coreguard binary
    #[arg(long, default_value = "target/release/coreguard")]
    binary: PathBuf,
    /// Timed rounds. An untimed one precedes them
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
}

#[derive(Clone, Copy, Debug)]
enum Interface {
    Cli,
    Rust,
    Rpc,
}

#[derive(serde::Deserialize)]
struct RpcReceipt {
    receipt: AnyBytes,
}

struct Benchmark {
    args: Args,
    key: SigningKey,
    client: Client,
    rpc_client: HttpClient,
    file_path: PathBuf,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, scratch_directory) = (Args::parse(), TempDir::new()?);
    let network = Network::from_json(&fs::read_to_string(args.directory.join("network.json"))?)?;
    let seed: Seed = fs::read_to_string(args.directory.join("builder.key"))?.parse()?;
    let url = format!("http://{}", network.first_record().roster.validators[0].address);
    let mut cores = (0..network.parameters().core_count()).cycle();
    let benchmark = Benchmark {
        args,
        key: seed.derive_signing_key(),
        client: Client::connect(network)?,
        rpc_client: HttpClient::builder().max_request_size(20 << 20).build(url)?,
        file_path: scratch_directory.path().join("file"),
    };
    for file_len in FILE_LENS {
        let mut results =
            [Interface::Cli, Interface::Rust, Interface::Rpc].map(|key| (key, vec![]));
        for _ in 0..=benchmark.args.rounds {
            for ((interface, times), core) in results.iter_mut().zip(&mut cores) {
                times.push(benchmark.time_submission(*interface, core, file_len).await?);
                tokio::time::sleep(PAUSE).await;
            }
        }
        for (interface, mut times) in results {
            times.remove(0);
            times.sort();
            let [min, median, max] =
                [0, times.len() / 2, times.len() - 1].map(|index| times[index]);
            println!(
                "{file_len} bytes, {interface:?}: median {median:.1?}, {min:.1?} to {max:.1?}"
            );
        }
    }
    Ok(())
}

impl Benchmark {
    async fn time_submission(
        &self,
        interface: Interface,
        core: CoreIndex,
        file_len: usize,
    ) -> Result<Duration> {
        let mut file = vec![0; file_len];
        rand::rng().fill_bytes(&mut file);
        fs::write(&self.file_path, &file)?;
        let start_time = Instant::now();
        let receipt = match interface {
            Interface::Cli => self.submit_by_cli(core)?,
            Interface::Rust => {
                self.client.submit(&self.sign_file(core)?, Default::default()).await?
            }
            Interface::Rpc => self.submit_by_rpc(self.sign_file(core)?).await?,
        };
        let elapsed = start_time.elapsed();
        ensure!(is_published_file(receipt.guarantee(), &file), "the receipt is for another file");
        Ok(elapsed)
    }

    fn sign_file(&self, core: CoreIndex) -> Result<SignedPackage> {
        let work = PackageBuilder::publish(fs::read(&self.file_path)?.into()).build()?;
        Ok(work.sign(self.client.network(), core, self.client.get_current_slot(), &self.key))
    }

    fn submit_by_cli(&self, core: CoreIndex) -> Result<VerifiedReceipt> {
        let receipt_path = self.file_path.with_extension("receipt");
        let output =
            (Command::new(&self.args.binary).args(["submit", "--core", &core.to_string()]))
                .arg("--network")
                .arg(self.args.directory.join("network.json"))
                .arg("--key")
                .arg(self.args.directory.join("builder.key"))
                .arg("--file")
                .arg(&self.file_path)
                .arg("--receipt")
                .arg(&receipt_path)
                .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(Receipt::from_bytes(&fs::read(receipt_path)?)?.verify(self.client.network())?)
    }

    async fn submit_by_rpc(&self, package: SignedPackage) -> Result<VerifiedReceipt> {
        let extrinsics: Vec<_> = package.extrinsics.into_iter().map(AnyBytes).collect();
        let params = rpc_params![package.core, AnyBytes(package.encoded), extrinsics];
        let RpcReceipt { receipt } =
            self.rpc_client.request("coreguard_submitAndWait", params).await?;
        Ok(Receipt::from_bytes(&receipt)?.verify(self.client.network())?)
    }
}
