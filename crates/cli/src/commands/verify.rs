//! `coreguard verify`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use coreguard_client::{
    Client, PackageBuilder, is_program_input, is_published_file, may_have_program_input,
};
use coreguard_protocol::{ChainView, Package, Schedule, VerifiedGuarantee};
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
    /// Also check that the package published this file. For the input of a PVM program, that needs
    /// --bundle or a connection to the validators
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The package's bundle from `fetch bundle`, which has its builder, imports and extrinsics
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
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

/// Returns the receipt's package from `--bundle`, or else from validators if they may be asked.
async fn find_package(args: &Args, guarantee: &VerifiedGuarantee) -> Result<Option<Package>> {
    if let Some(path) = &args.bundle {
        let bundle = read_bytes(path, jam_std_common::max_bundle_size())?;
        let package = Package::decode_from_bundle(&bundle).ok();
        let package = package.filter(|package| package.hash() == guarantee.package_hash());
        ensure!(package.is_some(), "{} is not the bundle of the receipt's package", path.display());
        return Ok(package);
    }
    if !(args.online || args.file.is_some() && may_have_program_input(guarantee)) {
        return Ok(None);
    }
    args.network.run_with_client(async |client| Ok(client.find_package(guarantee).await)).await
}

pub async fn run(args: Args) -> Result<Report> {
    let schedule = load_schedule(&args).await?;
    let receipt = load_receipt(&args.receipt, &schedule)?;
    let package = find_package(&args, receipt.guarantee()).await?;
    if let Some(path) = &args.file
        && may_have_program_input(receipt.guarantee())
    {
        let package = package.as_ref().context(
            "the receipt is valid, but no validator sent its package, which has the hash of the \
             program's input; retry, or pass --bundle",
        )?;
        ensure!(
            is_program_input(package, &read_bytes(path, PackageBuilder::max_input_len())?),
            "the receipt is valid, but {} is not the input of its program",
            path.display()
        );
    } else if let Some(path) = &args.file {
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
        .with_package(package.as_ref())
        .with("is_valid", true)
        .with("is_expired", is_expired))
}
