//! Looks up the DNS names of a desired state, concurrently and with a deadline.

use std::{io, net::SocketAddr};

use coreguard_protocol::HostPort;
use coreguard_recovery::{DNS_TIMEOUT, Resolver};
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

const MAX_CONCURRENT_LOOKUPS: usize = 256;

/// The addresses of one validator's host.
pub(super) type Lookup = io::Result<Vec<SocketAddr>>;

/// Returns the result for each of `addresses`, in order.
pub(super) async fn resolve_addresses(
    resolver: &Resolver,
    addresses: Vec<HostPort>,
) -> Vec<Lookup> {
    let deadline = Instant::now() + DNS_TIMEOUT;
    let resolve_address = |(index, address): (usize, HostPort)| async move {
        let result = match address.to_literal() {
            Some(literal) => Ok(vec![literal]),
            None if Instant::now() >= deadline => Err(io::ErrorKind::TimedOut.into()),
            None => timeout_at(deadline, resolver(address)).await.unwrap_or_else(|e| Err(e.into())),
        };
        (index, result)
    };
    // In order, one silent name would hold back the later ones.
    let lookups = stream::iter(addresses.into_iter().enumerate()).map(resolve_address);
    let mut results: Vec<_> = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS).collect().await;
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
