//! Measures `coreguard follow` from a cold start over a prepared history of both cores, and the
//! peak memory of `coreguard list`.

mod history;

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use coreguard_client::Client;
use history::*;
use tokio::time::timeout;

const REPAIR_MBIT: u32 = 100;
const SYNC_TIMEOUT: Duration = Duration::from_secs(600);
const RUN_COUNT: usize = 3;

#[derive(Parser)]
struct Args {
    /// The `coreguard` binary
    binary: PathBuf,
    /// The packages in the history
    #[arg(long, default_value_t = 100_000)]
    packages: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (Args { binary, packages }, directory) = (Args::parse(), tempfile::tempdir()?);
    let (directory, binary, addresses) =
        (directory.path(), binary.canonicalize()?, find_free_addresses()?);
    let client = Client::connect(create_network(packages, &addresses)?)?;
    fs::write(directory.join("network.json"), client.network().to_json())?;
    write_history(directory, client.schedule(), packages, 0)?;
    append_record(client.schedule(), |_| ())?;
    let nodes = (0..VALIDATOR_COUNT)
        .zip(addresses)
        .map(|(key, address)| start_node(directory, key, address, &binary, REPAIR_MBIT));
    let _nodes = nodes.collect::<Result<Vec<_>>>()?;
    timeout(SYNC_TIMEOUT, wait_until_synced(&client)).await??;

    for run_index in 0..RUN_COUNT {
        let line =
            format!("follow --network network.json --core 0,1 --json --cursor {run_index}.cursor");
        let (mut command, start_time) = (Command::new(&binary), Instant::now());
        command.args(line.split(' ')).current_dir(directory).stdout(Stdio::piped());
        let mut follower = Process(command.spawn()?);
        let lines = BufReader::new(follower.0.stdout.take().context("stdout is piped")?).lines();
        let lines = lines.take(packages as usize).collect::<Result<BTreeSet<_>, _>>()?;
        ensure!(lines.len() == packages as usize, "only {} lines are distinct", lines.len());
        println!("{packages} packages in {:.1} s", start_time.elapsed().as_secs_f64());
    }
    let mut command = Command::new("time");
    command.args(["--format=list of one core: %e s, %M KiB", "--"]).arg(&binary);
    command.args("list --network network.json --core 0 --json".split(' '));
    ensure!(command.current_dir(directory).stdout(Stdio::null()).status()?.success());
    Ok(())
}
