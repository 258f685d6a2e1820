//! `coreguard node`.

use std::{
    convert::Infallible, future::pending, io, net::SocketAddr, os::fd::AsFd, path::PathBuf,
    sync::Arc, time::Duration,
};

use anyhow::{Context, Result};
use coreguard_node::{Config, Environment, Node};
use coreguard_protocol::{Network, Seed, hex::to_hex};
use coreguard_rpc::Server;
use coreguard_runtime::{Pool, run_blocking};
use tokio::{net::unix::pipe, time::sleep};

use crate::{
    inputs::{load_network, load_records, load_seed},
    output::Report,
    process::{build_runtime, ignore_hangup, listen_for_shutdown, raise_open_file_limit},
};
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Restore the schedule from the authority's records file, if no validator has it any more
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    /// Shut down when standard input, which must be a pipe, is closed by the parent process
    #[arg(long)]
    exit_on_stdin_close: bool,
}

pub fn run(args: Args) -> Result<Report> {
    let config = Config::load(&args.config)?;
    raise_open_file_limit();
    let thread_count = config.worker_threads.unwrap_or_else(Config::get_default_worker_threads);
    let runtime = build_runtime(thread_count)?;
    runtime.block_on(run_node(config, args))?;
    Ok(Report::default())
}

async fn run_node(config: Config, args: Args) -> Result<()> {
    let Args { records, exit_on_stdin_close, .. } = args;
    ignore_hangup()?;
    let shutdown_signal = listen_for_shutdown()?;
    let (network, seed) = (load_network(&config.network_file)?, load_seed(&config.key_file)?);
    let environment = bind_environment(&config, &network, &seed)?;
    let data_directory = config.data_directory;
    if !data_directory.exists() {
        let path = std::path::absolute(&data_directory)?;
        tracing::info!(path = %path.display(), "creating an empty data directory");
    }
    let node = Arc::new(
        Node::start(network, seed, data_directory.clone(), config.settings, environment).await?,
    );
    if let Some(path) = records {
        // The node saves the new records and dials their validators in its next slot.
        let schedule = node.schedule().clone();
        if let Err(error) = run_blocking(Pool::Long, move || load_records(&schedule, &path)).await {
            node.close().await;
            return Err(error);
        }
    }
    let server = Server::start_configured(node.clone(), data_directory, config.rpc)?;
    tracing::info!(address = %node.local_address(), "listening");
    let shutdown = async {
        tokio::select! {
            biased;
            () = shutdown_signal => Ok(()),
            result = wait_for_stdin_close(), if exit_on_stdin_close => {
                result.context("cannot watch standard input")
            }
        }
    };
    serve_until(shutdown, &node, server).await
}

/// Returns an error if a task fails before `shutdown`, so that a service manager restarts the process.
async fn serve_until(
    shutdown: impl Future<Output = Result<()>>,
    node: &Node,
    server: Option<Server>,
) -> Result<()> {
    let server_failure = async {
        match &server {
            Some(server) => server.wait_for_failure().await,
            None => pending().await,
        }
    };
    let result = tokio::select! {
        biased;
        failure = node.wait_for_failure() => Err(failure.into()),
        failure = server_failure => Err(failure.into()),
        result = shutdown => result,
        never = log_health_changes(node) => match never {},
    };
    tracing::info!("shutting down");
    drop(server);
    node.close().await;
    result
}

async fn log_health_changes(node: &Node) -> Infallible {
    let (mut was_overloaded, mut was_disk_failing) = (false, false);
    loop {
        let status = node.get_status();
        match (was_overloaded, status.is_overloaded) {
            (false, true) => {
                tracing::warn!("overloaded: short of CPU time, or the disk has stalled")
            }
            (true, false) => tracing::info!("no longer overloaded"),
            _ => {}
        }
        match (was_disk_failing, status.store.is_failing) {
            (false, true) => tracing::error!("writes to the data directory fail"),
            (true, false) => tracing::info!("writes to the data directory succeed again"),
            _ => {}
        }
        (was_overloaded, was_disk_failing) = (status.is_overloaded, status.store.is_failing);
        sleep(HEALTH_CHECK_INTERVAL).await;
    }
}

fn bind_environment(config: &Config, network: &Network, seed: &Seed) -> Result<Environment> {
    let (result, description) = match (config.listen_address, &config.settings.public_address) {
        // Behind NAT, `public_address` itself belongs to no local interface.
        (None, Some(public_address)) => {
            let port = public_address.get_port();
            (Environment::bind_wildcard(port), format!("port {port}"))
        }
        (listen_address, _) => {
            let address = listen_address.map_or_else(|| find_address(network, seed), Ok)?;
            (Environment::bind(address), address.to_string())
        }
    };
    result.with_context(|| {
        format!(
            "cannot listen on {description} (stop the process that uses the port, or set \
             listen_address)"
        )
    })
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

#[cfg(test)]
mod tests {
    use std::thread::{self, ThreadId};

    use coreguard_protocol::{Parameters, development};
    use coreguard_refine::build_development_network;
    use coreguard_runtime::{Clock, SystemClock};

    use super::*;

    /// Panics in every spawned task that reads it on the given thread.
    struct PanickingClock(ThreadId);

    impl Clock for PanickingClock {
        fn now(&self) -> Duration {
            let is_on_executor =
                tokio::task::try_id().is_some() && thread::current().id() == self.0;
            assert!(!is_on_executor, "injected");
            SystemClock.now()
        }
    }

    #[tokio::test]
    async fn panic_of_a_task_ends_the_command_with_an_error() -> Result<()> {
        let environments = [(); 6].map(|()| Environment::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = environments.iter().map(|entry| entry.socket.local_addr().unwrap());
        let (seed, directory) = (development::get_seed(0), tempfile::tempdir()?);
        let parameters =
            Parameters { tickets_per_validator: 0, ..Parameters::new(6, SystemClock.now()) };
        let builder = seed.derive_signing_key().public();
        let network = build_development_network(parameters, addresses, builder, 1)?;
        let [mut environment, ..] = environments;
        environment.clock = Arc::new(PanickingClock(thread::current().id()));
        let node =
            Node::start(network, seed, directory.path().into(), Default::default(), environment)
                .await?;

        let timeout = async {
            sleep(Duration::from_secs(60)).await;
            Ok(())
        };
        let error = serve_until(timeout, &node, None).await.unwrap_err();
        assert!(error.to_string().ends_with("panicked: injected"), "{error}");
        Ok(())
    }
}
