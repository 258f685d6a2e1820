//! `coreguard verify`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use coreguard_client::{PackageBuilder, is_published_file};
use coreguard_protocol::{Receipt, messages::MAX_RECORD_LIST_LEN};
use coreguard_runtime::{Clock, SystemClock};

use crate::{
    inputs::{NetworkFileArg, read_bytes},
    output::Report,
};

/// Its schedule records are all of a receipt that can be large.
const MAX_RECEIPT_LEN: usize = 2 * MAX_RECORD_LIST_LEN;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkFileArg,
    /// The receipt file
    receipt: PathBuf,
    /// Also check that the package published this file
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<Report> {
    let network = args.network.load()?;
    let receipt = Receipt::from_bytes(&read_bytes(&args.receipt, MAX_RECEIPT_LEN)?)
        .and_then(|receipt| receipt.verify(&network))
        .with_context(|| format!("{} is not a valid receipt", args.receipt.display()))?;
    if let Some(path) = &args.file {
        let file = read_bytes(path, PackageBuilder::max_file_len())?;
        ensure!(
            is_published_file(receipt.guarantee(), &file),
            "the receipt is valid, but its package did not publish {}",
            path.display()
        );
    }
    let parameters = network.parameters();
    let is_expired =
        receipt.guarantee().is_expired(parameters, parameters.get_slot(SystemClock.now()));
    Ok(Report::from_receipt(parameters, &receipt)
        .with("is_valid", true)
        .with("is_expired", is_expired))
}
