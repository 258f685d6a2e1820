//! `coreguard receipt`.

use std::path::PathBuf;

use anyhow::Result;

use crate::{
    inputs::PackageArgs,
    output::{Report, check_output, write_output},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    package: PackageArgs,
    /// Where to write the receipt [default: verify it and print a summary only]
    #[arg(long, value_name = "FILE", visible_alias = "receipt")]
    output: Option<PathBuf>,
}

pub async fn run(Args { package, output }: Args) -> Result<Report> {
    output.iter().try_for_each(|path| check_output(path, &[&package.network.network_file.path]))?;
    package
        .run_with_guarantee(async |client, guarantee| {
            let receipt = client.collect_receipt(&guarantee).await?;
            output
                .iter()
                .try_for_each(|path| write_output(path, &receipt.to_receipt().to_bytes()))?;
            Ok(Report::from_receipt(client.parameters(), &receipt))
        })
        .await
}
