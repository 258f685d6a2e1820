//! What a node takes from its host. Tests replace or wrap each part.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
};

use coreguard_ledger::{Entry, FinalBlock, StateLimits};
use coreguard_network::{bind_socket, bind_wildcard_socket, quinn::AsyncUdpSocket};
use coreguard_refine::{BuiltinRefiner, Refiner};
use coreguard_runtime::{Clock, RawClock, SystemClock};
use coreguard_store::{FileSystem, OsFileSystem};

/// A node's socket, clock, disk and programs.
#[derive(Clone)]
pub struct Environment {
    /// Carries all QUIC traffic.
    pub socket: Arc<dyn AsyncUdpSocket>,
    /// Determines the current slot.
    pub clock: Arc<dyn Clock>,
    /// Measures the running time, without which no data is deleted.
    pub raw_clock: Arc<dyn Clock>,
    /// Holds the data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Runs work items.
    pub refiner: Arc<dyn Refiner>,
    /// Observes or alters outgoing messages.
    #[cfg(feature = "fault-injection")]
    pub interceptor: Option<Arc<dyn coreguard_network::Interceptor>>,
    /// Delays the node's tasks, as a busy CPU would.
    pub task_gate: Option<Arc<dyn TaskGate>>,
    /// Observes the ledger.
    pub ledger_probe: Option<Arc<dyn LedgerProbe>>,
}

/// Lets a simulation decide when a node has a CPU.
pub trait TaskGate: Send + Sync {
    /// Called before each poll of a task, which happens only once this is ready.
    fn poll_ready(&self, context: &mut Context) -> Poll<()>;
}

/// Lets a test check the ledger's invariants.
pub trait LedgerProbe: Send + Sync {
    /// Returns whether the validator announces a BLS key. Without one it signs with Ed25519, which
    /// takes a small network less time.
    fn uses_bls_key(&self) -> bool;

    /// Returns the bounds of the state, which a test can lower on all validators alike.
    fn get_state_limits(&self) -> StateLimits;

    /// Called for each block that becomes the head, also when the log is replayed.
    fn observe_block(&self, block: &FinalBlock);

    /// Called when the shard of `entry` has become durable, and when a scan finds it in the store. An
    /// append that a power loss interrupts can be durable although it has failed.
    fn observe_shard(&self, entry: Entry);

    /// Called before the shard of `entry` is assured or confirmed, unless it is certified.
    fn observe_assurance(&self, entry: Entry);
}

impl Environment {
    /// Returns the operating system's clock and files, the built-in programs and `socket`.
    pub fn new(socket: Arc<dyn AsyncUdpSocket>) -> Self {
        Self {
            socket,
            clock: Arc::new(SystemClock),
            raw_clock: Arc::new(RawClock),
            file_system: Arc::new(OsFileSystem),
            refiner: Arc::new(BuiltinRefiner),
            #[cfg(feature = "fault-injection")]
            interceptor: None,
            task_gate: None,
            ledger_probe: None,
        }
    }

    /// Returns [`Environment::new`] with a socket bound to `address`. It needs a Tokio runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        bind_socket(address).map(Self::new)
    }

    /// As [`Environment::bind`], for `port` of all local addresses.
    pub fn bind_wildcard(port: u16) -> io::Result<Self> {
        bind_wildcard_socket(port).map(Self::new)
    }
}
