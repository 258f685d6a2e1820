//! One QUIC connection, and its creation and removal.

use std::time::Instant;

use bytes::Bytes;
use quinn::udp::RecvMeta;
use quinn_proto::{ConnectionError, ConnectionHandle, Dir, StreamId, TransportErrorCode, VarInt};
use rustls::AlertDescription::NoApplicationProtocol;

use super::{
    ConnectionKey, Engine, StreamKey, buffers::Account, deadlines::Deadline, liveness::Liveness,
    streams::encode_varint,
};
use crate::{
    Error, PeerId,
    batch::Session,
    congestion::Path,
    reordering::{PacketFilter, ReorderBuffer},
    scheduler::NextTurn,
    tls::Handshake,
};

/// Why this endpoint closed a connection. The value is the QUIC application error code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum CloseReason {
    #[error("the endpoint is shutting down")]
    Shutdown = 1,
    #[error("another connection replaced it")]
    Replaced = 2,
    #[error("it was idle")]
    Idle = 3,
    #[error("the peer did not answer")]
    Unanswered = 4,
    #[error("a limit on connections or buffered bytes was exceeded")]
    OverLimit = 5,
    #[error("the peer sent a malformed frame")]
    Malformed = 6,
}

pub(super) struct Connection {
    pub quic: quinn_proto::Connection,
    pub handle: ConnectionHandle,
    pub path: Path,
    /// Exists from the handshake until the end, if both peers support batch streams.
    pub session: Option<Box<Session>>,
    /// The datagram size when the connection's events were last handled.
    pub previous_mtu: u16,
    pub reorder_buffer: ReorderBuffer<(RecvMeta, Vec<u8>)>,
    /// Known from the start for a dial, and after the handshake otherwise.
    pub peer: Option<PeerId>,
    pub is_established: bool,
    /// Set once the connection has ended. It stays until its streams are released.
    pub error: Option<Error>,
    pub streams: Vec<(StreamId, StreamKey)>,
    /// Streams that left the scheduler until the backlog is transmitted and `path` has room.
    pub parked_streams: Vec<StreamKey>,
    /// An estimate of the bytes that quinn has accepted but not transmitted.
    pub backlog_bytes: usize,
    pub account: Account,
    /// The streams that the peer may have open. quinn reports only how many it has allocated.
    pub stream_limit: u64,
    /// Whether quinn may hold streams that wait for a caller to release an earlier one.
    pub has_deferred_streams: bool,
    /// Whether the driver must evict the connection. A read cannot, because eviction removes
    /// streams that the read's callers still use.
    pub is_over_limit: bool,
    pub next_turn: NextTurn,
    pub liveness: Liveness,
    pub is_dirty: bool,
    /// Whether `quic` may have events or packets. Asking it costs many cache misses.
    pub is_quic_dirty: bool,
    /// This connection's entry in the engine's deadlines.
    pub deadline: Option<Deadline>,
}

impl Connection {
    pub fn find_stream(&self, id: StreamId) -> Option<StreamKey> {
        self.streams.iter().find(|(stream_id, _)| *stream_id == id).map(|(_, key)| *key)
    }

    /// Grants the peer another stream now, in the packet of the reply that ends one. quinn would
    /// wait for the reply's acknowledgement and then need a packet of its own.
    pub fn return_stream_credit(&mut self) {
        let allocated_count = self.quic.max_concurrent_streams(Dir::Bi);
        // The bound applies to a peer that acknowledges no reply.
        if allocated_count < 2 * self.stream_limit {
            for count in [allocated_count + 1, self.stream_limit] {
                self.quic.set_max_concurrent_streams(Dir::Bi, encode_varint(count));
            }
        }
    }

    /// Returns when `parked_streams` can send again, unless that depends on the peer.
    pub fn get_resume_time(&self) -> Option<Instant> {
        let is_waiting = self.backlog_bytes == 0 && !self.parked_streams.is_empty();
        is_waiting.then(|| self.path.get_resume_time()).flatten()
    }

    pub fn get_handshake(&self) -> Option<Handshake> {
        Handshake::from_session(self.quic.crypto_session())
    }

    pub fn is_dialed(&self) -> bool {
        self.quic.side().is_client()
    }
}

impl Engine {
    pub(super) fn insert_connection(
        &mut self,
        (handle, quic): (ConnectionHandle, quinn_proto::Connection),
        path: Path,
        filter: PacketFilter,
        peer: Option<PeerId>,
        now: Instant,
    ) -> ConnectionKey {
        let key = self.connections.insert(Box::new(Connection {
            liveness: Liveness::new(now),
            previous_mtu: quic.current_mtu(),
            stream_limit: quic.max_concurrent_streams(Dir::Bi),
            quic,
            handle,
            path,
            session: None,
            reorder_buffer: ReorderBuffer::new(filter, now),
            peer,
            is_established: false,
            error: None,
            streams: Vec::new(),
            parked_streams: Vec::new(),
            backlog_bytes: 0,
            account: Account::default(),
            has_deferred_streams: false,
            is_over_limit: false,
            next_turn: NextTurn::default(),
            is_dirty: false,
            is_quic_dirty: false,
            deadline: None,
        }));
        self.connection_keys.resize(self.connection_keys.len().max(handle.0 + 1), None);
        self.connection_keys[handle.0] = Some(key);
        self.mark_dirty(key);
        key
    }

    pub(super) fn find_connection(&self, handle: ConnectionHandle) -> Option<ConnectionKey> {
        *self.connection_keys.get(handle.0)?
    }

    pub(super) fn close_connection(&mut self, key: ConnectionKey, why: CloseReason, now: Instant) {
        let code = VarInt::from_u32(why as u32);
        self.connections[key].quic.close(now, code, Bytes::from(why.to_string()));
        let error = match why {
            CloseReason::Shutdown => Error::Closed,
            _ => Error::ConnectionLost(why.to_string()),
        };
        self.end_connection(key, error, why == CloseReason::Unanswered, now);
    }

    pub(super) fn handle_connection_lost(
        &mut self,
        key: ConnectionKey,
        cause: &ConnectionError,
        now: Instant,
    ) {
        if let ConnectionError::ConnectionClosed(close) = cause
            && close.error_code == TransportErrorCode::crypto(NoApplicationProtocol.into())
        {
            self.record_other_network(key);
        }
        // After these, dialing again at once would fail in the same way.
        let is_peer_unusable = match cause {
            ConnectionError::ApplicationClosed(close) => {
                close.error_code == VarInt::from_u32(CloseReason::Shutdown as u32)
            }
            _ => !self.connections[key].is_established,
        };
        self.end_connection(key, Error::ConnectionLost(cause.to_string()), is_peer_unusable, now);
    }

    /// Notes that the dial `key` was refused for its ALPN, which contains the network ID.
    fn record_other_network(&mut self, key: ConnectionKey) {
        let connection = &self.connections[key];
        if connection.is_dialed() && !connection.is_established {
            if self.stats.other_network_count == 0 {
                tracing::warn!(
                    address = %connection.quic.remote_address(),
                    "a validator's address belongs to another network; check that network.json is current"
                );
            }
            self.stats.other_network_count += 1;
        }
    }

    fn end_connection(
        &mut self,
        key: ConnectionKey,
        error: Error,
        is_peer_unusable: bool,
        now: Instant,
    ) {
        let connection = &mut self.connections[key];
        if connection.error.is_some() {
            return;
        }
        tracing::debug!(peer = ?connection.peer, %error, "connection ended");
        connection.error = Some(error.clone());
        if !connection.is_established && !connection.is_dialed() {
            self.incoming_handshake_count -= 1;
        }
        self.non_validators.remove(&key);
        self.end_session(key);
        self.clear_account(key);
        self.fail_streams(key, &error);
        self.detach_from_peer(key, is_peer_unusable, now);
        self.mark_dirty(key);
    }

    /// Files the connection under its next deadline, or removes it if nothing refers to it.
    pub(super) fn update_deadline(&mut self, key: ConnectionKey) {
        let usage = self.get_usage(key);
        let connection = &mut self.connections[key];
        let is_drained = connection.quic.is_drained();
        let deadline = if is_drained { None } else { connection.get_deadline(usage) };
        self.deadlines.replace_entry(key, &mut connection.deadline, deadline);
        if is_drained && connection.streams.is_empty() && !connection.is_dirty {
            self.connections.remove(key);
        }
    }
}
