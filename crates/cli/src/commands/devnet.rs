//! `coreguard devnet`.

use std::path::PathBuf;

use anyhow::Result;

use crate::{
    devnet::{Devnet, DevnetOptions},
    output::{Report, print_progress, print_text},
    process::{run_until_shutdown, wait_for_signal_handlers},
};

#[derive(clap::Args)]
pub struct Args {
    /// The network's directory. An existing network in it is resumed
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    options: DevnetOptions,
}

pub fn run(args: Args) -> Result<Report> {
    run_until_shutdown(async {
        wait_for_signal_handlers().await;
        let mut devnet = Devnet::start(&args.directory, &args.options).await?;
        let (layout, parameters) = (devnet.layout(), devnet.client().parameters());
        print_text(format_args!(
            "ready: {} validators, {} cores; --network {} --key {}\n",
            parameters.validator_count,
            parameters.core_count(),
            layout.get_network_path().display(),
            layout.get_builder_key_path().display(),
        ))?;
        let address = devnet.client().network().first_record().roster.validators[0].address;
        print_progress(format_args!("dashboard and JSON-RPC: http://{address}/"));
        devnet.supervise().await
    })?;
    Ok(Report::default())
}
