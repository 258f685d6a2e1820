//! Measures a handover between `coreguard node` processes on loopback, under load.
//!
//! It writes a history into the data directories of six validators, starts them, and replaces one.
//! The time runs from the start of the successor's process until `status` lets its predecessor stop.

mod history;

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coreguard_client::{Client, PackageBuilder, ReportCheck, SubmitOptions};
use coreguard_protocol::{Validator, development};
use history::*;
use tokio::time::{sleep, timeout};

/// Two of these in each 2 s slot bring a validator 32 Mbit/s of shards, as full load does at 1,023.
const LOAD_PACKAGE_LEN: usize = 12_000_000;
const BASELINE_SLOTS: u32 = 8;
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Args {
    /// The `coreguard` binary
    binary: PathBuf,
    /// The least length of a shard, without its proof
    #[arg(long)]
    shard_bytes: usize,
    /// The packages in the history
    #[arg(long)]
    packages: u32,
    /// The successor's `repair_mbit`
    #[arg(long, default_value_t = 100)]
    repair_mbit: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, directory) = (Args::parse(), tempfile::tempdir()?);
    let addresses = find_free_addresses()?;
    let network = create_network(args.packages, &addresses)?;
    fs::write(directory.path().join("network.json"), network.to_json())?;
    let client = Client::connect(network)?;
    let (shard_bytes, proof_bytes) =
        write_history(directory.path(), client.schedule(), args.packages, args.shard_bytes)?;
    let entry =
        Validator::new(&development::get_seed(SUCCESSOR.into()), addresses[usize::from(SUCCESSOR)]);
    append_record(client.schedule(), |roster| roster.validators[0] = entry)?;

    let start = |key: u16| {
        start_node(
            directory.path(),
            key,
            addresses[usize::from(key)],
            &args.binary,
            args.repair_mbit,
        )
    };
    let _validators = (0..VALIDATOR_COUNT).map(start).collect::<Result<Vec<_>>>()?;
    timeout(TIMEOUT, wait_until_synced(&client)).await??;
    let (mut baseline_ms, mut handover_ms) = (Vec::new(), Vec::new());
    let (start_time, successor) = (Instant::now(), start(SUCCESSOR)?);
    tokio::select! {
        result = submit_load(&client, &mut handover_ms) => result?,
        result = timeout(TIMEOUT, wait_until_handed_over(&client)) => result??,
    }
    let seconds = start_time.elapsed().as_secs_f64();
    tokio::select! {
        result = submit_load(&client, &mut baseline_ms) => result?,
        () = sleep(client.parameters().slot_duration() * BASELINE_SLOTS) => {}
    }

    drop(successor);
    let store = open_store(directory.path(), client.network(), SUCCESSOR)?;
    let anchors = 0..args.packages.div_ceil(HISTORY_PACKAGES_PER_SLOT);
    let summaries = store.list(anchors, None, None, usize::MAX)?;
    let held_count = summaries.iter().filter(|summary| summary.shard_index.is_some()).count();
    ensure!(held_count == args.packages as usize, "the successor holds only {held_count} shards");
    println!("{held_count} shards of {} bytes in {seconds:.1} s", shard_bytes / held_count);
    let [net_mbit, gross_mbit] =
        [shard_bytes, shard_bytes + proof_bytes].map(|len| len as f64 * 8e-6 / seconds);
    println!("{gross_mbit:.1} Mbit/s of shards and proofs, {net_mbit:.1} Mbit/s of shards alone");
    for (phase, mut latencies) in [("during", handover_ms), ("after", baseline_ms)] {
        latencies.sort_unstable();
        println!("receipt latencies in ms {phase} the handover: {latencies:?}");
    }
    Ok(())
}

async fn wait_until_handed_over(client: &Client) -> Result<()> {
    loop {
        sleep(Duration::from_millis(100)).await;
        let status = client.fetch_network_status().await?;
        if status.replaced_validators.iter().any(|replaced| replaced.may_stop) {
            return Ok(());
        }
    }
}

/// Submits one package to each of the two cores in every slot, until an error.
async fn submit_load(client: &Client, latencies_ms: &mut Vec<u128>) -> Result<()> {
    let extrinsic = Bytes::from(vec![2; LOAD_PACKAGE_LEN]);
    let (work, key) = (PackageBuilder::compute(1).extrinsic(extrinsic).build()?, get_key(BUILDER));
    let submit = async |core| -> Result<u128> {
        let start_time = Instant::now();
        let options = SubmitOptions { report_check: ReportCheck::Skip, ..Default::default() };
        client.submit_work(&work, key, core, &[], options).await?;
        Ok(start_time.elapsed().as_millis())
    };
    loop {
        client.wait_for_slot(client.get_current_slot() + 1).await;
        latencies_ms.extend(<[_; 2]>::from(tokio::try_join!(submit(0), submit(1))?));
    }
}
