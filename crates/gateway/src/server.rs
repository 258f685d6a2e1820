//! Starts a gateway.

use std::{collections::BTreeSet, convert::Infallible, future::pending, sync::Arc, time::Duration};

use coreguard_client::Client;
use coreguard_evm::Chain;
use coreguard_protocol::{CoreIndex, SigningKey};
use coreguard_rpc::http::serve_requests;
use coreguard_runtime::SystemClock;
use tokio::net::TcpListener;

use crate::{Batcher, Gateway, Operation, Publisher, Readiness, StrictCores, StrictRules};

/// A put waits for about three blocks, so 1,000 per second need some thousands.
const DEFAULT_MAX_PUTS: usize = 8_192;
const DEFAULT_MAX_LARGE_PUTS: usize = 32;

/// The settings of a gateway.
pub struct GatewayConfig {
    /// The builder's key. `None` makes the gateway read-only.
    pub key: Option<SigningKey>,
    /// The cores over which puts are spread. With a `key`, it must not be empty.
    pub cores: BTreeSet<CoreIndex>,
    /// The limit on concurrent puts. `None` allows 8,192, with the bytes of 32 of the largest.
    pub max_puts: Option<usize>,
    /// The limit on concurrent gets.
    pub max_gets: usize,
    /// The time after which a put or a get fails with status 503.
    pub timeout: Duration,
    /// The L1 time, since the Unix epoch, from which the strict rules of `docs/gateway.md` apply.
    pub strict_start: Option<Duration>,
    /// The packages that those rules admit. Their start times must differ.
    pub strict_cores: Vec<StrictCores>,
    /// Whether a put succeeds although nodes with the strict rules could skip its commitment.
    pub skips_time_check: bool,
    /// The L1 that gives the time of a get's inclusion block.
    pub l1_chain: Option<Chain>,
}

/// Answers the requests that arrive on `listener`, until the future is dropped.
pub async fn serve_gateway(
    client: Client,
    config: GatewayConfig,
    listener: TcpListener,
) -> Infallible {
    let GatewayConfig {
        key,
        cores,
        max_puts,
        max_gets,
        timeout,
        strict_start,
        strict_cores,
        skips_time_check,
        l1_chain,
    } = config;
    let readiness = Arc::new(Readiness::new(client.clone()));
    let writer = key.as_ref().map(|key| (key.public(), cores.clone()));
    let publisher = key.map(|key| {
        let publisher = Publisher::new(client.clone(), key, cores, timeout);
        // The chain's nodes may have the strict rules although this gateway has no `strict_start`.
        Arc::new(match skips_time_check {
            false => publisher.with_l1_clock(SystemClock),
            true => publisher,
        })
    });
    let max_large_puts = max_puts.unwrap_or(DEFAULT_MAX_LARGE_PUTS);
    let max_puts = max_puts.unwrap_or(DEFAULT_MAX_PUTS);
    let gateway = Arc::new(Gateway {
        client,
        batcher: publisher.clone().map(|publisher| Batcher::start(publisher, readiness.clone())),
        readiness,
        timeout,
        puts: Operation::new("put", max_puts, max_large_puts),
        gets: Operation::new("get", max_gets, max_gets),
        strict_rules: StrictRules { start: strict_start, cores: strict_cores },
        writer,
        l1_chain,
    });
    let keep_connections_warm = async {
        match publisher {
            Some(publisher) => publisher.keep_connections_warm().await,
            None => pending().await,
        }
    };
    let handle_request = move |request| gateway.clone().handle_request(request);
    tokio::select! {
        never = serve_requests(listener, max_puts + max_gets, handle_request) => never,
        never = keep_connections_warm => never,
    }
}
