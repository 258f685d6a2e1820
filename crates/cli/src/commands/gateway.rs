//! `coreguard gateway`.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    num::{NonZeroU16, NonZeroUsize},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use coreguard_client::{Client, Error, SubmitOptions};
use coreguard_evm::Chain;
use coreguard_gateway::{GatewayConfig, StrictCores, serve_gateway};
use coreguard_protocol::CoreIndex;

use crate::{
    inputs::{ArchiveArg, NetworkArg, load_seed},
    output::{Report, print_text},
    process::{bind_listener, build_runtime, ignore_hangup, raise_open_file_limit, run_on_runtime},
};

/// One thread moves packets while the other copies an HTTP body.
const THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The builder's key file [default: none, so the gateway is read-only]
    #[arg(long, value_name = "FILE", requires = "cores")]
    key: Option<PathBuf>,
    /// The cores over which puts are spread
    #[arg(long = "core", value_name = "CORE", value_delimiter = ',', requires = "key")]
    cores: Vec<CoreIndex>,
    /// The TCP address to serve. Whoever can reach it can publish with --key
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:3100")]
    listen: SocketAddr,
    /// Concurrent puts; further ones get status 429 [default: 8192, with the bytes of 32 of the largest]
    #[arg(long, value_name = "COUNT")]
    max_puts: Option<NonZeroU16>,
    /// Concurrent gets; further ones get status 429
    #[arg(long, value_name = "COUNT", default_value = "64")]
    max_gets: NonZeroU16,
    /// When a put or a get gives up, with status 503
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    #[arg(default_value_t = SubmitOptions::default().timeout.as_secs())]
    timeout_secs: u64,
    /// This host's link rate, at which sending starts [default: 500, or 10000 on loopback]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
    /// The L1 time from which the strict rules skip a commitment that would stall a node. All gateways of a chain need the same value
    #[arg(long, value_name = "UNIX_SECONDS")]
    strict_from: Option<u64>,
    /// The cores, and the builder, that the chain's archive copies. The strict rules skip other packages, from the given L1 time on. All gateways of a chain need the same values
    #[arg(long, value_name = "CORE,...[:BUILDER][@UNIX_SECONDS]", requires = "strict_from")]
    strict_cores: Vec<StrictCores>,
    /// No node of the chain has --strict-from, so puts succeed even if the network's time is ahead of this clock
    #[arg(long, requires = "key", conflicts_with = "strict_from")]
    no_strict_nodes: bool,
    /// The L1 node that gives the time of a get's l1_inclusion_block_number
    #[arg(long, value_name = "URL", requires = "strict_from")]
    l1_rpc_url: Option<String>,
    #[command(flatten)]
    archive: ArchiveArg,
}

pub fn run(args: Args) -> Result<Report> {
    raise_open_file_limit();
    let task = async |client: &Client| run_gateway(&args, client).await;
    run_on_runtime(
        build_runtime(THREAD_COUNT)?,
        args.network.run_with_link_rate(args.link_mbit, task),
    )?;
    Ok(Report::default())
}

async fn run_gateway(args: &Args, client: &Client) -> Result<()> {
    ignore_hangup()?;
    let (cores, core_count) =
        (BTreeSet::from_iter(args.cores.clone()), client.parameters().core_count());
    let strict_cores = args.strict_cores.iter().flat_map(|value| &value.cores);
    if let Some(&core) = cores.iter().chain(strict_cores).max() {
        ensure!(core < core_count, Error::UnknownCore { core, core_count });
    }
    let start_times = BTreeSet::from_iter(args.strict_cores.iter().map(|value| value.start));
    ensure!(
        start_times.len() == args.strict_cores.len(),
        "two values of --strict-cores have the same time; separate the cores of one by commas"
    );
    if args.strict_from.is_some() && args.strict_cores.is_empty() {
        tracing::warn!("without --strict-cores, a package that no archive has stalls late nodes");
    }
    let config = GatewayConfig {
        key: args.key.as_deref().map(load_seed).transpose()?.map(|seed| seed.derive_signing_key()),
        cores,
        max_puts: args.max_puts.map(|count| count.get().into()),
        max_gets: args.max_gets.get().into(),
        timeout: Duration::from_secs(args.timeout_secs),
        strict_start: args.strict_from.map(Duration::from_secs),
        strict_cores: args.strict_cores.clone(),
        skips_time_check: args.no_strict_nodes,
        l1_chain: args.l1_rpc_url.as_deref().map(Chain::new).transpose()?,
    };
    let client = args.archive.extend_client(client)?;
    let listener = bind_listener(args.listen, "--listen").await?;
    print_text(format_args!("ready: http://{}\n", listener.local_addr()?))?;
    match serve_gateway(client, config, listener).await {}
}
