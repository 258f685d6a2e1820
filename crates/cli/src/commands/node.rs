//! `coreguard node`.

use std::{io, net::SocketAddr, os::fd::AsFd, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use coreguard_node::{Config, Environment, Node};
use coreguard_protocol::{Network, Seed, hex::to_hex};
use coreguard_rpc::Server;
use tokio::net::unix::pipe;

use crate::{
    inputs::{load_network, load_seed},
    output::Report,
    process::{build_runtime, listen_for_shutdown},
};

#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Shut down when standard input, which must be a pipe, is closed by the parent process
    #[arg(long)]
    exit_on_stdin_close: bool,
}

pub fn run(args: Args) -> Result<Report> {
    let config = Config::load(&args.config)?;
    let thread_count = config.worker_threads.unwrap_or_else(Config::get_default_worker_threads);
    let runtime = build_runtime(thread_count)?;
    runtime.block_on(run_node(config, args.exit_on_stdin_close))?;
    Ok(Report::default())
}

async fn run_node(config: Config, exit_on_stdin_close: bool) -> Result<()> {
    let shutdown_signal = listen_for_shutdown()?;
    let (network, seed) = (load_network(&config.network_file)?, load_seed(&config.key_file)?);
    let address = config.listen_address.map_or_else(|| find_address(&network, &seed), Ok)?;
    let environment = Environment::bind(address).with_context(|| {
        format!("cannot listen on {address} (stop the process that uses the port, or set listen_address)")
    })?;
    let data_directory = config.data_directory;
    let node = Arc::new(
        Node::start(network, seed, data_directory.clone(), config.settings, environment).await?,
    );
    let server = Server::start_configured(node.clone(), data_directory, config.rpc)?;
    tracing::info!(%address, "listening");
    let result = tokio::select! {
        biased;
        () = shutdown_signal => Ok(()),
        result = wait_for_stdin_close(), if exit_on_stdin_close => result,
    };
    tracing::info!("shutting down");
    drop(server);
    node.close().await;
    result.context("cannot watch standard input")
}

fn find_address(network: &Network, seed: &Seed) -> Result<SocketAddr> {
    let (key, validators) =
        (seed.derive_signing_key().public(), &network.first_record().roster.validators);
    let validator =
        validators.iter().find(|validator| validator.ed25519 == key).with_context(|| {
            format!(
                "key {} is not among the network's first validators; check key_file and \
                 network_file, or set listen_address if this validator joins later",
                to_hex(&key)
            )
        })?;
    Ok(validator.address.into())
}

/// Unlike `tokio::io::stdin`, this needs no thread.
async fn wait_for_stdin_close() -> io::Result<()> {
    let receiver = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    loop {
        receiver.readable().await?;
        match receiver.try_read(&mut [0; 64]) {
            Ok(0) => return Ok(()),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
}
