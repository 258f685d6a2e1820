//! The public face of the transport.

use std::{
    future::{pending, poll_fn},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use quinn::AsyncUdpSocket;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{
    CallSet, EndpointConfig, Error, IncomingCall, PeerDetails, PeerId, Result, Stream,
    TrafficClass,
    batch::MAX_STREAM_LEN,
    engine::{Engine, EngineHandle, StreamKey, run_driver},
    interceptor::{Interception, Interceptor},
    quic::QuicSettings,
};

/// How long [`Endpoint::close`] waits for finished streams to be acknowledged.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Room for the kind byte and the length prefixes of a short request.
const MAX_FRAMING_LEN: usize = 4 << 10;

/// A peer's socket and connections. Dropping the last clone and the last stream closes them.
#[derive(Clone)]
pub struct Endpoint {
    engine: Arc<EngineHandle>,
    interceptor: Option<Arc<dyn Interceptor>>,
    local_id: PeerId,
    local_address: SocketAddr,
    /// Cancelled once the driver has released the socket.
    driver_ended: CancellationToken,
}

/// A stream that a peer opened.
pub struct Incoming {
    /// The authenticated initiator.
    pub peer: PeerId,
    /// Whether `peer` is in the set given to [`Endpoint::set_validators`].
    pub is_validator: bool,
    /// The stream kind.
    pub kind: u8,
    /// The stream, after its kind byte. Its class is [`TrafficClass::Reads`] until changed.
    pub stream: Stream,
}

/// What an endpoint knows about a validator or a peer that it dialed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerState {
    /// A connection is established and the peer is not unreachable.
    pub is_connected: bool,
    /// Traffic to the peer went unanswered, so [`Endpoint::open`] fails at once.
    pub is_unreachable: bool,
    /// The smoothed round-trip time of the established connection.
    pub rtt: Option<Duration>,
    /// When the peer last acknowledged a packet or connected, on Tokio's clock.
    pub answered_at: Option<tokio::time::Instant>,
}

/// Counters and gauges of an endpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EndpointStats {
    /// Other validators that are connected.
    pub connected_validators: usize,
    /// Other validators that are unreachable.
    pub unreachable_validators: usize,
    /// Connections accepted from peers that are not validators.
    pub non_validator_connections: usize,
    /// Connections in any state.
    pub connection_count: usize,
    /// Streams that are in use or still delivering.
    pub stream_count: usize,
    /// Streams that this endpoint has opened in batches, beside QUIC.
    pub opened_batch_streams: u64,
    /// Handshakes started by this endpoint.
    pub dial_count: u64,
    /// Those of them that the peer refused because it has another network ID.
    pub other_network_count: u64,
    /// UDP payload bytes sent.
    pub sent_bytes: u64,
    /// UDP payload bytes received.
    pub received_bytes: u64,
    /// Datagrams sent.
    pub sent_datagrams: u64,
    /// Bytes that were sent and declared lost.
    pub lost_bytes: u64,
    /// The current node-wide send rate in Mbit/s.
    pub send_rate_mbit: u64,
    /// The receive buffer size that the kernel granted to [`bind_socket`](crate::bind_socket).
    pub receive_buffer_bytes: Option<usize>,
}

impl Endpoint {
    /// Creates an endpoint on `socket` and spawns its task on the current Tokio runtime.
    pub fn new(config: EndpointConfig, socket: Arc<dyn AsyncUdpSocket>) -> Result<Self> {
        #[cfg(feature = "fault-injection")]
        let interceptor = config.interceptor.clone();
        #[cfg(not(feature = "fault-injection"))]
        let interceptor = None;
        let local_address = socket.local_addr().map_err(Error::from_setup)?;
        let settings = QuicSettings::new(config)?;
        let local_id = settings.get_local_id();
        let engine = EngineHandle::new(Engine::new(settings, local_address, &*socket));
        let driver_ended = CancellationToken::new();
        tokio::spawn(run_driver(&engine, socket, driver_ended.clone().drop_guard()));
        Ok(Self { engine, interceptor, local_id, local_address, driver_ended })
    }

    /// Returns this endpoint's identity.
    pub fn local_id(&self) -> PeerId {
        self.local_id
    }

    /// Returns the socket's address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Gives finished streams a second to deliver, closes all connections and releases the socket.
    pub async fn close(&self) {
        let delivery = poll_fn(|context| self.engine.lock().poll_delivered(context));
        // On timeout, the undelivered data is discarded.
        let _ = timeout(CLOSE_TIMEOUT, delivery).await;
        self.engine.lock().close();
        self.driver_ended.cancelled().await;
    }

    /// Sets the peers to keep connected, which may include this one. All others are non-validators.
    pub fn set_validators(&self, validators: Vec<PeerDetails>) {
        self.engine.lock().set_validators(validators);
    }

    /// Makes the connections of the non-validator `peer` the last to be closed for new ones.
    /// That holds for the peers of the latest calls, up to half of
    /// [`NonValidatorLimits::max_connections`](crate::NonValidatorLimits).
    pub fn reserve_connection(&self, peer: PeerId) {
        self.engine.lock().reserve_connection(peer);
    }

    /// Makes `peer` be dialed at `address`, whichever address a caller gives. `None` undoes that.
    pub fn override_address(&self, peer: PeerId, address: Option<SocketAddr>) {
        self.engine.lock().override_address(peer, address);
    }

    /// Returns whether a connection to `peer` is needed, but `peer` has not answered or is unreachable.
    pub fn is_awaiting_answer(&self, peer: &PeerId) -> bool {
        self.engine.lock().is_awaiting_answer(peer)
    }

    /// Returns once a dial has started since the previous call returned.
    pub async fn wait_for_dial(&self) {
        let dial_started = self.engine.lock().dial_started.clone();
        dial_started.notified().await;
    }

    /// Waits until `peer` is connected, dialing it if necessary.
    pub async fn connect(&self, peer: &PeerDetails) -> Result<()> {
        let mut is_first_poll = true;
        poll_fn(|context| {
            let is_new = std::mem::take(&mut is_first_poll);
            self.engine.lock().poll_connect(context, peer, is_new).map_ok(drop)
        })
        .await
    }

    /// Opens a stream of `kind`, dialing `peer` if necessary. Fails at once if `peer` is known to be
    /// unreachable. Nothing is transmitted before the stream's first use.
    pub async fn open(&self, peer: &PeerDetails, kind: u8, class: TrafficClass) -> Result<Stream> {
        self.open_stream(peer, kind, class, false).await
    }

    /// As [`Self::open`], for a request whose messages have `len` bytes in all.
    ///
    /// Between validators, a request of up to 512 KiB then takes less CPU time. Its reply must keep
    /// to that length too, and each direction to 32 writes, of which `finish` is one. A peer that does
    /// not know this endpoint as a validator cancels it.
    pub async fn open_short(
        &self,
        peer: &PeerDetails,
        kind: u8,
        class: TrafficClass,
        len: usize,
    ) -> Result<Stream> {
        self.open_stream(peer, kind, class, len <= MAX_STREAM_LEN - MAX_FRAMING_LEN).await
    }

    async fn open_stream(
        &self,
        peer: &PeerDetails,
        kind: u8,
        class: TrafficClass,
        is_short: bool,
    ) -> Result<Stream> {
        let mut is_first_poll = true;
        let key = poll_fn(|context| {
            let is_new = std::mem::take(&mut is_first_poll);
            self.engine.lock().poll_open(context, peer, is_new, kind, class, is_short)
        })
        .await?;
        Ok(self.wrap_stream(key, peer.id, kind, true))
    }

    /// Returns the next stream that a peer opened, or `None` once the endpoint is closed.
    pub async fn accept(&self) -> Option<Incoming> {
        let accepted = poll_fn(|context| self.engine.lock().poll_accept(context)).await?;
        let (peer, kind) = (accepted.peer, accepted.kind);
        let stream = self.wrap_stream(accepted.key, peer, kind, false);
        Some(Incoming { peer, is_validator: accepted.is_validator, kind, stream })
    }

    /// Returns an empty set of calls of the stream kind `kind`.
    pub fn create_call_set(&self, kind: u8) -> CallSet {
        CallSet::new(self.engine.clone(), self.interceptor.clone(), kind)
    }

    /// Waits for at least one call and returns all, or `None` once the endpoint is closed. Only
    /// validators can call, and each can have 16 calls unanswered.
    pub async fn accept_calls(&self) -> Option<Vec<IncomingCall>> {
        let calls = poll_fn(|context| self.engine.lock().poll_accept_calls(context)).await?;
        let wrap = |call| IncomingCall::new(self.engine.clone(), self.interceptor.clone(), call);
        Some(calls.into_iter().map(wrap).collect())
    }

    /// Returns whether the validator `peer` is connected, and runs a later release than 0.3.0.
    pub fn is_current_release(&self, peer: &PeerId) -> bool {
        self.engine.lock().has_calls(peer)
    }

    /// Returns the state of the connection that [`Endpoint::open`] would use for `peer`.
    pub fn get_peer_state(&self, peer: &PeerId) -> PeerState {
        self.engine.lock().get_peer_state(peer)
    }

    /// Returns [`Self::get_peer_state`] for each of `peers`, and locks the endpoint only once.
    pub fn list_peer_states(&self, peers: &[PeerId]) -> Vec<PeerState> {
        let engine = self.engine.lock();
        peers.iter().map(|peer| engine.get_peer_state(peer)).collect()
    }

    /// Returns the round-trip time without queues to each of `peers` that is connected.
    pub fn list_min_round_trips(&self, peers: &[PeerId]) -> Vec<Option<Duration>> {
        let engine = self.engine.lock();
        peers.iter().map(|peer| Some(engine.find_path(peer)?.get_min_rtt())).collect()
    }

    /// Returns a number that grows whenever any peer's [`PeerState::is_connected`] or
    /// [`PeerState::is_unreachable`] changes.
    pub fn get_connectivity_version(&self) -> u64 {
        self.engine.lock().get_connectivity_version()
    }

    /// Returns the rate at which data can be sent to all of `peers` together. Only their paths show a
    /// slow uplink to an endpoint that sends to few peers.
    pub fn estimate_rate_mbit(&self, peers: impl IntoIterator<Item = PeerId>) -> u32 {
        let (send_rate_mbit, engine) = (self.get_send_rate_mbit(), self.engine.lock());
        let rates = peers.into_iter().filter_map(|peer| Some(engine.find_path(&peer)?.get_rate()));
        let total_rate = rates.reduce(|total, rate| total + rate);
        total_rate
            .map_or(send_rate_mbit, |rate| send_rate_mbit.min((rate / 125_000.0).ceil() as u32))
    }

    /// Lists the peers that are unreachable, each with the time at which it became so.
    pub fn list_unreachable_peers(&self) -> Vec<(PeerId, tokio::time::Instant)> {
        self.engine.lock().list_unreachable_peers()
    }

    /// Returns the address at which `peer` is connected, or else the one that overrides its callers'.
    pub fn get_peer_address(&self, peer: &PeerId) -> Option<SocketAddr> {
        self.engine.lock().get_peer_address(peer)
    }

    /// Waits until `peer` is unreachable. It sends nothing, and never returns for a peer that is
    /// neither a validator nor dialed.
    pub async fn wait_until_unreachable(&self, peer: &PeerId) {
        let Some(notification) = self.engine.lock().watch_unreachable(peer) else {
            return pending().await;
        };
        if !self.get_peer_state(peer).is_unreachable {
            notification.await;
        }
    }

    /// Returns the measured rate of the uplink in Mbit/s, which is at least 1.
    pub fn get_send_rate_mbit(&self) -> u32 {
        self.engine.lock().get_send_rate_mbit()
    }

    /// Returns whether any stream has data that waits for the uplink.
    pub fn has_queued_data(&self) -> bool {
        self.engine.lock().has_queued_data()
    }

    /// Returns the highest recent rate of received bytes in Mbit/s. Unless the downlink was full, it
    /// is only a lower bound of its rate.
    pub fn get_peak_receive_rate_mbit(&self) -> u32 {
        self.engine.lock().get_peak_receive_rate_mbit()
    }

    /// Pings up to `max_count` validators with idle connections, others on each call. Those that do
    /// not answer become unreachable. Without this, only traffic reveals a validator's death.
    pub fn ping_silent_validators(&self, max_count: usize) {
        self.engine.lock().ping_silent_validators(max_count);
    }

    /// Pings `id` if its connection has been silent for a second, so that it becomes unreachable if
    /// it is down.
    pub fn ping_if_silent(&self, id: &PeerId) {
        self.engine.lock().ping_if_silent(id);
    }

    /// Lets the next round of probes reach many more of the unreachable peers. It is for a caller that
    /// cannot do without them. The limit is the same for any number of callers.
    pub fn raise_probe_limit(&self) {
        self.engine.lock().raise_probe_limit();
    }

    /// Sends `frames` as the payload of one batch, so that a test can send malformed ones. Returns
    /// whether a connection to `peer` supports batches.
    #[cfg(feature = "fault-injection")]
    pub fn send_batch_frames(&self, peer: &PeerId, frames: Vec<u8>) -> bool {
        self.engine.lock().inject_frames(peer, frames).is_some()
    }

    /// Returns the current counters.
    pub fn get_stats(&self) -> EndpointStats {
        self.engine.lock().get_stats()
    }

    fn wrap_stream(&self, key: StreamKey, peer: PeerId, kind: u8, is_initiator: bool) -> Stream {
        let attach =
            |interceptor| Arc::new(Interception::new(interceptor, peer, kind, is_initiator));
        Stream::new(self.engine.clone(), key, self.interceptor.clone().map(attach))
    }
}
