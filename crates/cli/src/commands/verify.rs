//! `coreguard verify`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, PackageBuilder, is_published_file};
use coreguard_protocol::{ChainView, Schedule};
use coreguard_runtime::{Clock, SystemClock};

use crate::{
    inputs::{NetworkArg, load_receipt, read_bytes},
    output::Report,
};

/// About 10,000 changes of the roster at 1,023 validators, in the format of release 0.1.0.
const MAX_RECORDS_FILE_LEN: usize = 1 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The receipt file
    receipt: PathBuf,
    /// Also check that the package published this file
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Also check it against a copy of the authority's records file, which rejects retired keys
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    /// Also check it against the validators' schedule records, which rejects retired keys
    #[arg(long)]
    online: bool,
}

/// Returns the records that the receipt's must agree with.
async fn load_schedule(args: &Args) -> Result<Arc<Schedule>> {
    let extend = |schedule: &Schedule| -> Result<()> {
        let Some(path) = &args.records else { return Ok(()) };
        let describe_error = || format!("{} is not this network's records file", path.display());
        let contents = read_bytes(path, MAX_RECORDS_FILE_LEN)?;
        schedule.load_records_file(&contents).with_context(describe_error)
    };
    if !args.online {
        let schedule = Schedule::new(args.network.network_file.load()?);
        extend(&schedule)?;
        return Ok(Arc::new(schedule));
    }
    let fetch = async |client: &Client| {
        // The file comes first, so that validators that a retired key controls cannot replace it.
        extend(client.schedule())?;
        client.fetch_schedule().await?;
        Ok(client.schedule().clone())
    };
    args.network.run_with_client(fetch).await
}

pub async fn run(args: Args) -> Result<Report> {
    let schedule = load_schedule(&args).await?;
    let receipt = load_receipt(&args.receipt, &schedule)?;
    if let Some(path) = &args.file {
        let file = read_bytes(path, PackageBuilder::max_file_len())?;
        ensure!(
            is_published_file(receipt.guarantee(), &file),
            "the receipt is valid, but its package did not publish {}",
            path.display()
        );
    }
    let parameters = schedule.parameters();
    let is_expired =
        receipt.guarantee().is_expired(parameters, parameters.get_slot(SystemClock.now()));
    Ok(Report::from_receipt(parameters, &receipt)
        .with("is_valid", true)
        .with("is_expired", is_expired))
}
