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
use coreguard_protocol::CoreIndex;

use crate::{
    gateway::{Gateway, Operation, Publisher, Readiness},
    http::{bind_listener, serve_requests},
    inputs::{NetworkArg, load_seed},
    output::{Report, print_text},
    process::{build_runtime, ignore_hangup, raise_open_file_limit, run_on_runtime},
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
    /// Concurrent puts; further ones get status 429
    #[arg(long, value_name = "COUNT", default_value = "32")]
    max_puts: NonZeroU16,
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
        Arc::new(Publisher::new(client.clone(), key, cores, timeout, readiness.clone()))
    });
    let gateway = Arc::new(Gateway {
        client: client.clone(),
        publisher: publisher.clone(),
        readiness,
        timeout,
        puts: Operation::new("put", args.max_puts.get().into()),
        gets: Operation::new("get", args.max_gets.get().into()),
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
        never = serve_requests(listener, handle_request) => match never {},
        never = keep_connections_warm => match never {},
        error = client.wait_for_contradiction() => Err(error.into()),
    }
}
