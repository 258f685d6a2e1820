//! The state of an endpoint: all connections, peers and streams behind one lock.
//!
//! The engine performs no I/O. Callers' tasks change it through streams and wake the driver, which
//! moves datagrams and timeouts in and out. Compared with one task per connection, this needs one
//! send buffer and one timer in total, and lets the scheduler choose every packet that leaves.

mod batch_streams;
mod buffers;
mod calls;
mod connection;
mod deadlines;
mod dialer;
mod driver;
mod events;
mod liveness;
mod non_validators;
mod peak_rate;
mod peer_table;
mod peers;
mod reassembly;
mod rebinding;
mod receiving;
mod sending;
mod shared_buffers;
mod streams;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    net::SocketAddr,
    sync::Arc,
    task::Waker,
    time::Instant,
};

use coreguard_runtime::RateLimiter;
use jam_std_common::ed25519;
use parking_lot::{Mutex, MutexGuard};
use quinn::AsyncUdpSocket;
use slotmap::SlotMap;

pub use self::sending::SHORT_QUEUE_BYTES;
use self::{
    calls::CallState,
    connection::{CloseReason, Connection},
    deadlines::Deadlines,
    dialer::Dialer,
    events::Reception,
    liveness::Prober,
    peak_rate::PeakRate,
    peer_table::PeerTable,
    sending::Sender,
    streams::{Accepted, StreamState},
};
pub(crate) use self::{
    calls::{AcceptedCall, Responder},
    driver::run_driver,
    receiving::Chunks,
};
use crate::{
    EndpointStats, congestion::Uplink, quic::QuicSettings, resets::ResetLimiter,
    scheduler::Scheduler, socket,
};

slotmap::new_key_type! {
    pub(crate) struct ConnectionKey;
    pub(crate) struct StreamKey;
    pub(crate) struct CallSetKey;
}

pub(crate) struct Engine {
    settings: QuicSettings,
    quic: quinn_proto::Endpoint,
    is_ipv6: bool,
    connections: SlotMap<ConnectionKey, Box<Connection>>,
    /// By quinn's `ConnectionHandle`, which is an index into a slab.
    connection_keys: Vec<Option<ConnectionKey>>,
    /// By the session ID in the datagrams of a batch.
    session_keys: HashMap<u64, ConnectionKey>,
    reception: Option<Reception>,
    /// Accepted connections that are still handshaking.
    incoming_handshake_count: usize,
    /// Whether the socket was not empty when the driver last stopped reading it.
    has_unread_datagrams: bool,
    /// Connections that may have events, packets or a new deadline.
    dirty_connections: VecDeque<ConnectionKey>,
    deadlines: Deadlines,
    peers: PeerTable,
    /// Addresses that are dialed in place of those in `peers`.
    address_overrides: BTreeMap<ed25519::Public, SocketAddr>,
    /// Holds a permit from the start of any dial.
    pub dial_started: Arc<tokio::sync::Notify>,
    dialer: Dialer,
    prober: Prober,
    reset_limiter: ResetLimiter,
    non_validators: BTreeSet<ConnectionKey>,
    /// The non-validators whose connections are closed last, and when each was last named.
    reserved_peers: BTreeMap<ed25519::Public, Instant>,
    /// The sums of the connections' accounts: of validators, then of non-validators.
    buffered_bytes: [usize; 2],
    /// The deadlines of streams that no caller holds. An entry may precede its stream's deadline.
    unowned_streams: BTreeSet<(Instant, StreamKey)>,
    streams: SlotMap<StreamKey, StreamState>,
    /// Streams with new data that the driver has not classified as small or scheduled yet.
    written_streams: Vec<StreamKey>,
    /// Bounded by the stream limits, against which a stream counts until its caller drops it.
    accepted_streams: VecDeque<Accepted>,
    calls: CallState,
    scheduler: Scheduler<Sender>,
    /// Limits the small writes of low priority that bypass `scheduler`.
    bypass_limiter: RateLimiter,
    uplink: Uplink,
    receive_rate: PeakRate,
    stats: EndpointStats,
    driver_waker: Option<Waker>,
    accept_wakers: Wakers,
    delivery_wakers: Wakers,
    is_closed: bool,
}

impl Engine {
    pub fn new(settings: QuicSettings, address: SocketAddr, socket: &dyn AsyncUdpSocket) -> Self {
        let now = get_now();
        Self {
            quic: settings.build_endpoint(!socket.may_fragment()),
            is_ipv6: address.is_ipv6(),
            connections: SlotMap::default(),
            connection_keys: Vec::new(),
            session_keys: HashMap::new(),
            reception: None,
            incoming_handshake_count: 0,
            has_unread_datagrams: false,
            dirty_connections: VecDeque::new(),
            deadlines: Deadlines::default(),
            peers: PeerTable::default(),
            address_overrides: BTreeMap::new(),
            dial_started: Arc::default(),
            dialer: Dialer::new(settings.derive_seed("coreguard dial order")),
            prober: Prober::new(settings.get_local_id(), now),
            reset_limiter: ResetLimiter::default(),
            non_validators: BTreeSet::new(),
            reserved_peers: BTreeMap::new(),
            buffered_bytes: [0; 2],
            unowned_streams: BTreeSet::new(),
            streams: SlotMap::default(),
            written_streams: Vec::new(),
            accepted_streams: VecDeque::new(),
            calls: CallState::default(),
            scheduler: Scheduler::new(),
            bypass_limiter: RateLimiter::new(sending::MAX_BYPASS_BACKLOG),
            uplink: Uplink::new(settings.get_config().get_link_rate(), now),
            receive_rate: PeakRate::new(now),
            stats: EndpointStats::default(),
            driver_waker: None,
            accept_wakers: Wakers::default(),
            delivery_wakers: Wakers::default(),
            is_closed: false,
            settings,
        }
    }

    /// Closes every connection and fails every waiter. The driver ends once it has told the peers.
    pub fn close(&mut self) {
        if std::mem::replace(&mut self.is_closed, true) {
            return;
        }
        let now = get_now();
        for key in self.connections.keys().collect::<Vec<_>>() {
            self.close_connection(key, CloseReason::Shutdown, now);
        }
        self.peers.wake_waiters();
        self.accept_wakers.wake_all();
        self.calls.accept_wakers.wake_all();
        self.wake_driver();
    }

    pub fn get_stats(&self) -> EndpointStats {
        let (connected_validators, unreachable_validators) =
            self.peers.count_validators(&self.settings.get_local_id().0);
        EndpointStats {
            connected_validators,
            unreachable_validators,
            non_validator_connections: self.non_validators.len(),
            connection_count: self.connections.len(),
            stream_count: self.streams.len(),
            send_rate_mbit: self.get_send_rate_mbit().into(),
            receive_buffer_bytes: socket::get_receive_buffer_bytes(),
            ..self.stats
        }
    }

    pub fn get_send_rate_mbit(&self) -> u32 {
        (self.uplink.get_link_rate() / 125_000.0).ceil() as u32
    }

    pub fn has_queued_data(&self) -> bool {
        !self.scheduler.is_empty()
    }

    pub fn get_peak_receive_rate_mbit(&self) -> u32 {
        self.receive_rate.get_mbit()
    }

    fn mark_dirty(&mut self, key: ConnectionKey) {
        self.connections[key].is_quic_dirty = true;
        self.queue_connection(key);
    }

    /// As [`Self::mark_dirty`], after a change that does not concern quinn.
    fn queue_connection(&mut self, key: ConnectionKey) {
        if !std::mem::replace(&mut self.connections[key].is_dirty, true) {
            self.dirty_connections.push_back(key);
            self.wake_driver();
        }
    }

    fn wake_driver(&mut self) {
        wake(&mut self.driver_waker);
    }
}

/// The callers' reference to the engine, which closes it when the last of them is gone.
pub(crate) struct EngineHandle(Arc<Mutex<Engine>>);

impl EngineHandle {
    pub fn new(engine: Engine) -> Arc<Self> {
        Arc::new(Self(Arc::new(Mutex::new(engine))))
    }

    pub fn lock(&self) -> MutexGuard<'_, Engine> {
        self.0.lock()
    }
}

impl Drop for EngineHandle {
    fn drop(&mut self) {
        self.lock().close();
    }
}

/// Tasks that wait for the same condition.
#[derive(Default)]
struct Wakers(Vec<Waker>);

impl Wakers {
    fn register(&mut self, waker: &Waker) {
        if !self.0.iter().any(|registered| registered.will_wake(waker)) {
            self.0.push(waker.clone());
        }
    }

    fn wake_all(&mut self) {
        self.0.drain(..).for_each(Waker::wake);
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

/// Returns Tokio's time, which a simulation controls.
pub(crate) fn get_now() -> Instant {
    tokio::time::Instant::now().into_std()
}
