//! `coreguard gateway`.

use std::{
    collections::BTreeSet,
    future::pending,
    net::SocketAddr,
    num::{NonZeroU16, NonZeroUsize},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use coreguard_client::{Client, Error, SubmitOptions};
use coreguard_evm::Chain;
use coreguard_protocol::CoreIndex;
use coreguard_runtime::SystemClock;

use crate::{
    gateway::{Batcher, Gateway, Operation, Publisher, Readiness},
    http::{bind_listener, serve_requests},
    inputs::{NetworkArg, load_seed},
    output::{Report, print_text},
    process::{build_runtime, ignore_hangup, raise_open_file_limit, run_on_runtime},
};

/// One thread moves packets while the other copies an HTTP body.
const THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();

/// A put waits for about three blocks, so 1,000 per second need some thousands.
const DEFAULT_MAX_PUTS: usize = 8_192;
const DEFAULT_MAX_LARGE_PUTS: usize = 32;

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
    /// The L1 time from which no commitment can stall a node. All gateways of a chain need the same value
    #[arg(long, value_name = "UNIX_SECONDS")]
    strict_from: Option<u64>,
    /// The L1 node that gives the time of a get's l1_inclusion_block_number
    #[arg(long, value_name = "URL", requires = "strict_from")]
    l1_rpc_url: Option<String>,
}

pub fn run(args: Args) -> Result<Report> {
    raise_open_file_limit();
    let task = async |client: &Client| serve_gateway(&args, client).await;
    run_on_runtime(
        build_runtime(THREAD_COUNT)?,
        args.network.run_with_link_rate(args.link_mbit, task),
    )?;
    Ok(Report::default())
}

async fn serve_gateway(args: &Args, client: &Client) -> Result<()> {
    ignore_hangup()?;
    let (cores, core_count) =
        (BTreeSet::from_iter(args.cores.clone()), client.parameters().core_count());
    if let Some(&core) = cores.last() {
        ensure!(core < core_count, Error::UnknownCore { core, core_count });
    }
    let timeout = Duration::from_secs(args.timeout_secs);
    let readiness = Arc::new(Readiness::new(client.clone()));
    let publisher = args.key.as_deref().map(load_seed).transpose()?.map(|seed| {
        let key = seed.derive_signing_key();
        let publisher = Publisher::new(client.clone(), key, cores, timeout);
        Arc::new(match args.strict_from {
            Some(_) => publisher.with_l1_clock(SystemClock),
            None => publisher,
        })
    });
    let (max_puts, max_gets) =
        (args.max_puts.map(|count| count.get().into()), args.max_gets.get().into());
    let max_large_puts = max_puts.unwrap_or(DEFAULT_MAX_LARGE_PUTS);
    let max_puts = max_puts.unwrap_or(DEFAULT_MAX_PUTS);
    let gateway = Arc::new(Gateway {
        client: client.clone(),
        batcher: publisher.clone().map(|publisher| Batcher::start(publisher, readiness.clone())),
        readiness,
        timeout,
        puts: Operation::new("put", max_puts, max_large_puts),
        gets: Operation::new("get", max_gets, max_gets),
        strict_start: args.strict_from.map(Duration::from_secs),
        l1_chain: args.l1_rpc_url.as_deref().map(Chain::new).transpose()?,
    });
    let listener = bind_listener(args.listen, "--listen").await?;
    print_text(format_args!("ready: http://{}\n", listener.local_addr()?))?;
    let keep_connections_warm = async {
        match publisher {
            Some(publisher) => publisher.keep_connections_warm().await,
            None => pending().await,
        }
    };
    let handle_request = move |request| gateway.clone().handle_request(request);
    tokio::select! {
        never = serve_requests(listener, max_puts + max_gets, handle_request) => match never {},
        never = keep_connections_warm => match never {},
    }
}
