//! Looks up the DNS names of a desired state, concurrently and with a deadline.

use std::{io, net::SocketAddr, sync::Arc, thread, time::Duration};

use coreguard_protocol::HostPort;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};

const MAX_CONCURRENT_LOOKUPS: usize = 256;
/// The limit on all lookups of one file. One lookup takes 5 s more for each silent name server.
const DNS_TIMEOUT: Duration = Duration::from_secs(20);

/// Looks up one DNS name.
pub type Resolver =
    Arc<dyn Fn(HostPort) -> BoxFuture<'static, io::Result<SocketAddr>> + Send + Sync>;

/// Returns the operating system's resolver. Each lookup has a thread of its own, because a runtime
/// waits for its blocking jobs before the process can exit.
pub(super) fn create_system_resolver() -> Resolver {
    Arc::new(|name| {
        let lookup = async move {
            let (sender, receiver) = oneshot::channel();
            thread::Builder::new().spawn(move || sender.send(name.resolve()))?;
            receiver.await.map_err(io::Error::other)?
        };
        lookup.boxed()
    })
}

/// Returns the result for each of `addresses`, in order.
pub(super) async fn resolve_addresses(
    resolver: &Resolver,
    addresses: Vec<HostPort>,
) -> Vec<io::Result<SocketAddr>> {
    let deadline = Instant::now() + DNS_TIMEOUT;
    let resolve_address = |(index, address): (usize, HostPort)| async move {
        let result = match address.to_literal() {
            Some(literal) => Ok(literal),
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
