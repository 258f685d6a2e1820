//! The limits on sizes, connections, memory and the call rate: in total, and for each client.
//!
//! A client is a remote host, or one connection from this host, where the clients of a tunnel or
//! proxy share an address.

mod batch;
mod body;
mod call;
mod running_calls;
mod socket;

use std::{
    collections::HashMap,
    net::IpAddr,
    num::NonZeroU32,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_runtime::{ByteBudget, BytePermit, RateLimiter};
use jsonrpsee::server::{BatchRequestConfig, PingConfig, ServerConfig};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

pub use self::{
    batch::Deadline,
    body::{discard_input, receive_body, wait_for_eviction},
    call::{Admission, Call},
    running_calls::RunningCalls,
    socket::{MeteredSocket, UnsentResponses},
};
use crate::error::Error;

const SECOND: Duration = Duration::from_secs(1);
/// Open HTTP connections. Further ones wait in the kernel's accept queue.
pub const MAX_HTTP_CONNECTIONS: usize = 64;
/// WebSocket connections and running HTTP calls together.
const MAX_RPC_SESSIONS: u32 = 32;
const MAX_CONNECTIONS_PER_HOST: usize = MAX_RPC_SESSIONS as usize / 2;
/// The largest bundle, or 3,072 segments, in Base64.
const MAX_MESSAGE_LEN: usize = 20 << 20;
const MAX_BATCH_LEN: u32 = 16;
const MAX_SUBSCRIPTIONS_PER_CONNECTION: u32 = 64;
/// A chain of the default depth, and a fallback for each of its blocks.
const MAX_RUNNING_CALLS: usize = 32;
/// The messages that wait for a WebSocket's reader. `jsonrpsee` reads no frame while as many calls run.
const MESSAGE_QUEUE_LEN: u32 = MAX_RUNNING_CALLS as u32 + 1;
/// `jsonrpsee` counts only a complete message or a pong as activity, and neither a ping nor a pong
/// can pass a message in transfer. So this covers one message, and a ping interval on either side.
const WEBSOCKET_TIMEOUT: Duration = socket::WRITE_TIMEOUT.saturating_add(Duration::from_secs(60));

const REQUESTS: MemoryLimit =
    MemoryLimit { quantity: "bytes of unanswered requests", total: 256 << 20, share: 64 << 20 };
/// The part of `REQUESTS` that incomplete bodies may hold, so that they never block complete calls.
const UPLOADS: MemoryLimit =
    MemoryLimit { quantity: "bytes of incomplete requests", total: 192 << 20, share: 64 << 20 };
const SUBMISSIONS: MemoryLimit =
    MemoryLimit { quantity: "bytes of running submissions", total: 256 << 20, share: 64 << 20 };
const READS: MemoryLimit =
    MemoryLimit { quantity: "bytes of undelivered reads", total: 256 << 20, share: 32 << 20 };
const FOLLOWERS: MemoryLimit =
    MemoryLimit { quantity: "package subscriptions", total: 16, share: 4 };

pub fn build_server_config() -> ServerConfig {
    ServerConfig::builder()
        .max_connections(MAX_RPC_SESSIONS)
        .max_request_body_size(MAX_MESSAGE_LEN as u32)
        .max_response_body_size(MAX_MESSAGE_LEN as u32)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_LEN))
        .max_subscriptions_per_connection(MAX_SUBSCRIPTIONS_PER_CONNECTION)
        .set_message_buffer_capacity(MESSAGE_QUEUE_LEN)
        .enable_ws_ping(PingConfig::new().inactive_limit(WEBSOCKET_TIMEOUT))
        .build()
}

#[derive(Clone, Copy)]
struct MemoryLimit {
    quantity: &'static str,
    total: usize,
    share: usize,
}

/// One of each budget: the totals, or a client's shares of them.
struct Budgets {
    max_calls_per_second: NonZeroU32,
    calls: Mutex<RateLimiter>,
    requests: MemoryBudget,
    uploads: MemoryBudget,
    submissions: MemoryBudget,
    reads: MemoryBudget,
    followers: MemoryBudget,
    refused_read_count: AtomicU64,
    refused_upload_count: AtomicU64,
}

impl Budgets {
    fn new(max_calls_per_second: NonZeroU32, get_capacity: fn(MemoryLimit) -> usize) -> Self {
        let [requests, uploads, submissions, reads, followers] =
            [REQUESTS, UPLOADS, SUBMISSIONS, READS, FOLLOWERS].map(|limit| {
                let capacity = get_capacity(limit);
                MemoryBudget {
                    quantity: limit.quantity,
                    capacity,
                    bytes: ByteBudget::new(capacity),
                }
            });
        // One second of calls may arrive at once.
        let calls = Mutex::new(RateLimiter::new(SECOND - SECOND / max_calls_per_second.get()));
        Self {
            max_calls_per_second,
            calls,
            requests,
            uploads,
            submissions,
            reads,
            followers,
            refused_read_count: AtomicU64::new(0),
            refused_upload_count: AtomicU64::new(0),
        }
    }

    fn admit_call(&self) -> Result<(), Error> {
        let limit = self.max_calls_per_second.get() as usize;
        self.calls
            .lock()
            .try_charge(Instant::now(), SECOND / self.max_calls_per_second.get())
            .map_err(|_| Error::Busy { quantity: "calls per second", limit })
    }
}

struct MemoryBudget {
    quantity: &'static str,
    capacity: usize,
    bytes: ByteBudget,
}

impl MemoryBudget {
    fn try_acquire(&self, byte_count: usize) -> Result<BytePermit, Error> {
        let error = Error::Busy { quantity: self.quantity, limit: self.capacity };
        self.bytes.try_acquire(byte_count).ok_or(error)
    }
}

/// Bytes taken from a client's share and from the total, and returned on drop.
pub struct Reservation {
    _permits: [BytePermit; 2],
    /// Keeps the account, so that a host gets no new share by reconnecting.
    _account: Arc<Account>,
}

/// The clients that have a connection or a reservation.
pub struct Clients {
    totals: Arc<Budgets>,
    hosts: HashMap<IpAddr, Weak<Account>>,
}

impl Clients {
    pub fn new(max_calls_per_second: NonZeroU32) -> Self {
        let totals = Arc::new(Budgets::new(max_calls_per_second, |limit| limit.total));
        Self { totals, hosts: HashMap::new() }
    }

    /// Returns the account of a connection from `address`, and a permit to hold while it is open.
    /// Returns `None` if the host has too many connections.
    pub fn admit_connection(
        &mut self,
        address: IpAddr,
    ) -> Option<(Arc<Account>, OwnedSemaphorePermit)> {
        self.hosts.retain(|_, account| account.strong_count() > 0);
        let host = identify_remote_host(address);
        let account = host.and_then(|host| self.hosts.get(&host)?.upgrade());
        let account = account.unwrap_or_else(|| Arc::new(Account::new(self.totals.clone())));
        self.hosts.extend(host.map(|host| (host, Arc::downgrade(&account))));
        let permit = account.connections.clone().try_acquire_owned().ok()?;
        Some((account, permit))
    }
}

fn identify_remote_host(address: IpAddr) -> Option<IpAddr> {
    Some(address.to_canonical()).filter(|address| !address.is_loopback())
}

/// What one client uses. Its share is charged first, so that its refusals cost the others nothing.
pub struct Account {
    shares: Budgets,
    totals: Arc<Budgets>,
    connections: Arc<Semaphore>,
}

impl Account {
    fn new(totals: Arc<Budgets>) -> Self {
        let call_rate = NonZeroU32::new(totals.max_calls_per_second.get() / 2);
        let shares = Budgets::new(call_rate.unwrap_or(NonZeroU32::MIN), |limit| limit.share);
        Self { shares, totals, connections: Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_HOST)) }
    }

    fn admit_call(&self) -> Result<(), Error> {
        self.shares.admit_call().and_then(|()| self.totals.admit_call())
    }

    fn try_reserve(
        self: &Arc<Self>,
        select: fn(&Budgets) -> &MemoryBudget,
        byte_count: usize,
    ) -> Result<Reservation, Error> {
        let permits = [
            select(&self.shares).try_acquire(byte_count)?,
            select(&self.totals).try_acquire(byte_count)?,
        ];
        Ok(Reservation { _permits: permits, _account: self.clone() })
    }

    fn reserve_request(self: &Arc<Self>, byte_count: usize) -> Result<Reservation, Error> {
        self.try_reserve(|budgets| &budgets.requests, byte_count)
    }

    /// Reserves a part of a body that is still arriving.
    fn reserve_upload(self: &Arc<Self>, byte_count: usize) -> Result<[Reservation; 2], Error> {
        let request = self.reserve_request(byte_count)?;
        let upload = (self.try_reserve(|budgets| &budgets.uploads, byte_count))
            .inspect_err(|_| _ = self.totals.refused_upload_count.fetch_add(1, Relaxed))?;
        Ok([request, upload])
    }

    /// Returns how many bodies of all clients have found the total of `UPLOADS` exhausted.
    fn count_refused_uploads(&self) -> u64 {
        self.totals.refused_upload_count.load(Relaxed)
    }

    /// Returns how many reads of all clients have found the total exhausted.
    fn count_refused_reads(&self) -> u64 {
        self.totals.refused_read_count.load(Relaxed)
    }

    /// Waits for the client to receive its earlier reads, but never for another client.
    async fn reserve_read(self: &Arc<Self>, byte_count: usize) -> Result<Reservation, Error> {
        let permits = [
            self.shares.reads.bytes.acquire(byte_count).await,
            (self.totals.reads.try_acquire(byte_count))
                .inspect_err(|_| _ = self.totals.refused_read_count.fetch_add(1, Relaxed))?,
        ];
        Ok(Reservation { _permits: permits, _account: self.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_of_a_remote_host_share_one_account() {
        let mut clients = Clients::new(NonZeroU32::MAX);
        let mut admit = |address: &str| clients.admit_connection(address.parse().unwrap());
        let reserve_share = |account: &Arc<Account>| {
            account.try_reserve(|budgets| &budgets.submissions, SUBMISSIONS.share)
        };
        let mut connections: Vec<_> = (0..20).filter_map(|_| admit("192.0.2.1")).collect();
        assert_eq!(connections.len(), MAX_CONNECTIONS_PER_HOST);
        let _reservation = reserve_share(&connections[0].0).unwrap();
        assert!(reserve_share(&connections[1].0).is_err());
        assert!(reserve_share(&admit("192.0.2.2").unwrap().0).is_ok());

        connections.clear();
        assert!(reserve_share(&admit("::ffff:192.0.2.1").unwrap().0).is_err());
    }
}
