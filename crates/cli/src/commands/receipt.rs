//! `coreguard receipt`.

use std::path::PathBuf;

use anyhow::Result;
use coreguard_protocol::{WorkPackageHash, hex::parse_hex, messages::GuaranteeKey};

use crate::{
    inputs::NetworkArg,
    output::{Report, check_output, write_output},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The package hash
    #[arg(long, value_name = "HASH", value_parser = parse_hex::<WorkPackageHash>)]
    package: WorkPackageHash,
    /// Where to write the receipt [default: verify it and print a summary only]
    #[arg(long, value_name = "FILE", visible_alias = "receipt")]
    output: Option<PathBuf>,
}

pub async fn run(Args { network, package, output }: Args) -> Result<Report> {
    output.iter().try_for_each(|path| check_output(path, &[&network.network_file.path]))?;
    network
        .run_with_client(async |client| {
            let guarantee = client.find_guarantee(GuaranteeKey::Package(package)).await?;
            let receipt = client.collect_receipt(&guarantee).await?;
            output
                .iter()
                .try_for_each(|path| write_output(path, &receipt.to_receipt().to_bytes()))?;
            let package = client.find_package(&guarantee).await;
            Ok(Report::from_receipt(client.parameters(), &receipt).with_package(package.as_ref()))
        })
        .await
}
