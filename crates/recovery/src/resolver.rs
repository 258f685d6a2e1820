//! DNS lookups that do not block the executor.

use std::{io, net::SocketAddr, sync::Arc, thread, time::Duration};

use coreguard_protocol::HostPort;
use futures::{FutureExt, future::BoxFuture};
use tokio::sync::oneshot;

/// How long a caller waits for lookups. One lookup takes 5 s more for each silent name server.
pub const DNS_TIMEOUT: Duration = Duration::from_secs(20);

/// Looks up the addresses of one DNS name.
pub type Resolver =
    Arc<dyn Fn(HostPort) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

/// Returns the operating system's resolver.
///
/// Each lookup has a thread of its own. Tokio's blocking pool would panic at a thread limit, and
/// the process could not exit while a name server is silent.
pub fn create_system_resolver() -> Resolver {
    Arc::new(|name| {
        let lookup = async move {
            let (sender, receiver) = oneshot::channel();
            thread::Builder::new().spawn(move || sender.send(name.resolve()))?;
            receiver.await.map_err(io::Error::other)?
        };
        lookup.boxed()
    })
}
