//! The life cycle of streams: opening, accepting, failing and releasing.

use std::{
    task::{Context, Poll, ready},
    time::Instant,
};

use quinn_proto::{Dir, StreamEvent, StreamId, VarInt};
use tokio_util::sync::CancellationToken;

use super::{
    ConnectionKey, Engine, StreamKey,
    batch_streams::is_batch_stream,
    buffers::STREAM_BYTES,
    get_now,
    receiving::{Chunks, ReceiveState},
    sending::SendState,
    wake,
};
use crate::{
    CANCELLED, Error, PeerDetails, PeerId, Result, TrafficClass, parity::is_parity_useful,
};

/// Concurrent streams that a validator may open once it has used half of the initial limit.
const MAX_VALIDATOR_STREAMS: u32 = 256;

pub(super) struct StreamState {
    pub connection: ConnectionKey,
    pub id: StreamId,
    pub send: SendState,
    pub receive: ReceiveState,
    /// Whether the peer opened the stream and its kind byte has not arrived yet.
    pub is_awaiting_kind: bool,
    /// Whether the stream's silence causes no pings.
    pub is_dormant: bool,
    /// Set while the stream awaits its kind byte, and once its caller has left it to deliver.
    pub unowned_deadline: Option<Instant>,
    /// The halves that callers have not dropped.
    pub half_count: u8,
    /// Bytes that the caller has read and still holds, which are charged to the connection.
    pub request_bytes: usize,
    /// The same for the reply that the caller is sending.
    pub reply_bytes: usize,
    /// Whether the peer has stopped the sending direction, or the connection has failed.
    is_cancelled: bool,
    cancellation: Option<CancellationToken>,
}

impl StreamState {
    fn cancel(&mut self) {
        self.is_cancelled = true;
        self.cancellation.iter().for_each(CancellationToken::cancel);
    }
}

/// A stream that waits for [`Endpoint::accept`](crate::Endpoint::accept).
pub(crate) struct Accepted {
    pub key: StreamKey,
    pub peer: PeerId,
    pub is_validator: bool,
    pub kind: u8,
}

pub(super) fn encode_varint(value: u64) -> VarInt {
    VarInt::from_u64(value).unwrap_or(VarInt::MAX)
}

impl Engine {
    pub fn poll_open(
        &mut self,
        context: &Context,
        peer: &PeerDetails,
        is_new_request: bool,
        kind: u8,
        class: TrafficClass,
        is_short: bool,
    ) -> Poll<Result<StreamKey>> {
        let key = ready!(self.poll_connect(context, peer, is_new_request))?;
        let local_id = self.settings.get_local_id();
        let is_eligible = is_short
            && peer.id != local_id
            && [peer.id, local_id].iter().all(|id| self.is_validator(id));
        let connection = &mut self.connections[key];
        let batch_id = is_eligible.then(|| connection.open_batch_stream(get_now())).flatten();
        self.stats.opened_batch_streams += u64::from(batch_id.is_some());
        let Some(id) = batch_id.or_else(|| connection.quic.streams().open(Dir::Bi)) else {
            if let Some(peer) = self.peers.get_mut(&peer.id.0) {
                peer.waiters.register(context.waker());
            }
            // No stream may be open to notice that the peer has died.
            self.connections[key].send_ping(get_now());
            self.mark_dirty(key);
            return Poll::Pending;
        };
        Poll::Ready(Ok(self.insert_stream(key, id, class, Some(kind), get_now())))
    }

    pub fn poll_accept(&mut self, context: &Context) -> Poll<Option<Accepted>> {
        if self.is_closed {
            return Poll::Ready(None);
        }
        let accepted = self.accepted_streams.pop_front();
        if accepted.is_none() {
            self.accept_wakers.register(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(accepted)
    }

    /// Waits until no finished stream has unacknowledged data.
    pub fn poll_delivered(&mut self, context: &Context) -> Poll<()> {
        if self.streams.values().any(|stream| stream.send.is_delivering()) {
            self.delivery_wakers.register(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    pub fn set_dormant(&mut self, key: StreamKey, is_dormant: bool) {
        let stream = &mut self.streams[key];
        stream.is_dormant = is_dormant;
        let connection_key = stream.connection;
        self.connections[connection_key].liveness.used_at = get_now();
        self.queue_connection(connection_key);
    }

    pub fn reset(&mut self, key: StreamKey, code: u64) {
        self.stop_receiving(key, code);
        self.reset_sending(key, code);
    }

    pub fn get_cancellation(&mut self, key: StreamKey) -> CancellationToken {
        let stream = &mut self.streams[key];
        let token = stream.cancellation.get_or_insert_default().clone();
        if stream.is_cancelled {
            token.cancel();
        }
        token
    }

    pub fn release_receive_half(&mut self, key: StreamKey) {
        self.credit_request(key);
        self.stop_receiving(key, CANCELLED);
        self.streams[key].half_count -= 1;
        self.remove_if_unused(key);
    }

    pub(super) fn insert_stream(
        &mut self,
        connection_key: ConnectionKey,
        id: StreamId,
        class: TrafficClass,
        unsent_kind: Option<u8>,
        now: Instant,
    ) -> StreamKey {
        let connection = &mut self.connections[connection_key];
        let is_batch = is_batch_stream(id);
        let has_parity = !is_batch
            && is_parity_useful(connection.path.get_min_rtt(), connection.quic.current_mtu());
        let key = self.streams.insert(StreamState {
            connection: connection_key,
            id,
            send: SendState::new(class, unsent_kind, has_parity, is_batch),
            receive: ReceiveState::new(has_parity, is_batch),
            is_awaiting_kind: id.initiator() != connection.quic.side(),
            is_dormant: false,
            unowned_deadline: None,
            half_count: 2,
            request_bytes: 0,
            reply_bytes: 0,
            is_cancelled: false,
            cancellation: None,
        });
        connection.streams.push((id, key));
        connection.liveness.used_at = now;
        key
    }

    pub(super) fn remove_if_unused(&mut self, key: StreamKey) {
        let stream = &self.streams[key];
        if stream.half_count > 0 {
            return;
        }
        let (connection_key, is_delivering) = (stream.connection, stream.send.is_delivering());
        if self.connections[connection_key].has_deferred_streams {
            self.mark_dirty(connection_key);
        }
        if is_delivering {
            return;
        }
        self.streams.remove(key);
        let connection = &mut self.connections[connection_key];
        connection.streams.retain(|(_, stream_key)| *stream_key != key);
        if !connection.streams.is_empty() || connection.has_deferred_streams {
            return;
        }
        connection.liveness.used_at = get_now();
        self.credit_unread(connection_key, usize::MAX);
        let connection = &self.connections[connection_key];
        if connection.error.is_some() {
            self.mark_dirty(connection_key);
        } else if !connection.is_dirty {
            // Cancels the ping timer, which can only move the deadline later.
            self.update_deadline(connection_key);
        }
    }

    /// Fails the connection's streams. Data that has already arrived can still be read.
    pub(super) fn fail_streams(&mut self, connection_key: ConnectionKey, error: &Error) {
        for (_, key) in self.connections[connection_key].streams.clone() {
            let stream = &mut self.streams[key];
            stream.receive.fail(error.clone());
            stream.cancel();
            if stream.is_awaiting_kind {
                self.discard_stream(key);
            } else {
                self.abort_sending(key, CANCELLED, error.clone());
                self.remove_if_unused(key);
            }
        }
    }

    /// Frees the received data of all the connection's streams.
    pub(super) fn discard_unread(&mut self, connection_key: ConnectionKey) {
        for (_, key) in self.connections[connection_key].streams.clone() {
            self.discard_received(key);
            let id = self.streams[key].id;
            if is_batch_stream(id) {
                continue;
            }
            // Fails only for a stream that holds no data any more.
            let _ = self.connections[connection_key].quic.recv_stream(id).stop(VarInt::default());
        }
    }

    /// Ends a stream that awaits its kind byte, or whose sending half was dropped undelivered.
    pub(super) fn cancel_unowned_stream(&mut self, key: StreamKey) {
        if self.streams[key].is_awaiting_kind {
            self.discard_stream(key);
        } else {
            self.reset_sending(key, CANCELLED);
            self.remove_if_unused(key);
        }
    }

    /// Releases a stream that no caller has seen.
    pub(super) fn discard_stream(&mut self, key: StreamKey) {
        self.release_receive_half(key);
        self.release_send_half(key);
    }

    pub(super) fn handle_stream_event(
        &mut self,
        connection_key: ConnectionKey,
        event: StreamEvent,
        now: Instant,
    ) {
        let id = match event {
            StreamEvent::Opened { .. } | StreamEvent::Available { .. } => {
                return self.accept_streams(connection_key, now);
            }
            StreamEvent::Readable { id }
            | StreamEvent::Writable { id }
            | StreamEvent::Finished { id }
            | StreamEvent::Stopped { id, .. } => id,
        };
        let Some(key) = self.connections[connection_key].find_stream(id) else { return };
        match event {
            StreamEvent::Readable { .. } => self.notify_reader(key),
            StreamEvent::Writable { .. } => self.resume_sending(key),
            StreamEvent::Stopped { error_code, .. } => self.handle_stop(key, error_code.into()),
            _ => {
                self.complete_sending(key, Error::StreamClosed);
                self.remove_if_unused(key);
            }
        }
    }

    /// Ends the sending direction, which the peer has stopped with `code`.
    pub(super) fn handle_stop(&mut self, key: StreamKey, code: u64) {
        self.streams[key].cancel();
        self.abort_sending(key, code, Error::Stopped(code));
        self.remove_if_unused(key);
    }

    pub(super) fn notify_reader(&mut self, key: StreamKey) {
        if self.streams[key].is_awaiting_kind {
            self.read_kind(key);
        } else {
            wake(&mut self.streams[key].receive.waker);
        }
    }

    /// Takes the peer's new streams from quinn, while callers hold fewer than the limit.
    ///
    /// quinn returns a cancelled stream's credit although a caller still holds the stream. A stream
    /// that is left in quinn keeps its credit, so the peer must wait.
    pub(super) fn accept_streams(&mut self, connection_key: ConnectionKey, now: Instant) {
        if self.connections[connection_key].error.is_some() {
            return;
        }
        let is_non_validator = self.non_validators.contains(&connection_key);
        let max_streams = match is_non_validator {
            true => self.settings.get_config().non_validator_limits.max_streams,
            false => MAX_VALIDATOR_STREAMS,
        };
        // Until quinn has no further stream, the end of one must not credit the others' data.
        self.connections[connection_key].has_deferred_streams = true;
        while !self.has_held_streams(connection_key, max_streams as usize) {
            let connection = &mut self.connections[connection_key];
            let Some(id) = connection.quic.streams().accept(Dir::Bi) else {
                connection.has_deferred_streams = false;
                break;
            };
            // The event of a deferred stream has found no stream.
            let stop_code = connection.quic.send_stream(id).stopped();
            let key = self.insert_stream(connection_key, id, TrafficClass::Reads, None, now);
            if let Ok(Some(code)) = stop_code {
                self.handle_stop(key, code.into());
            }
            self.start_unowned_timeout(key);
            if is_non_validator {
                self.charge_request(key, STREAM_BYTES);
                // The charge may have evicted the connection.
                if self.connections[connection_key].error.is_some() {
                    self.connections[connection_key].has_deferred_streams = false;
                    return;
                }
            }
            self.read_kind(key);
        }
        let connection = &mut self.connections[connection_key];
        if connection.quic.streams().remote_open_streams(Dir::Bi) > connection.stream_limit / 2 {
            connection.stream_limit = max_streams.into();
            connection.quic.set_max_concurrent_streams(Dir::Bi, max_streams.into());
        }
    }

    /// Returns whether at least `count` QUIC streams of the peer have not been released.
    fn has_held_streams(&self, connection_key: ConnectionKey, count: usize) -> bool {
        let connection = &self.connections[connection_key];
        let held_streams = connection.streams.iter().filter(|&&(id, key)| {
            id.initiator() != connection.quic.side()
                && !is_batch_stream(id)
                && self.streams[key].half_count > 0
        });
        connection.streams.len() >= count && held_streams.count() >= count
    }

    fn read_kind(&mut self, key: StreamKey) {
        let peer = self.connections[self.streams[key].connection].peer;
        let mut chunks = Chunks::new();
        match (self.try_read(key, 1, &mut chunks), peer) {
            (Poll::Pending, _) => {}
            (Poll::Ready(Ok(1)), Some(peer)) => {
                self.streams[key].is_awaiting_kind = false;
                self.streams[key].unowned_deadline = None;
                let is_validator = self.is_validator(&peer);
                self.accepted_streams.push_back(Accepted {
                    key,
                    peer,
                    is_validator,
                    kind: chunks[0][0],
                });
                self.accept_wakers.wake_all();
            }
            (Poll::Ready(_), _) => self.discard_stream(key),
        }
    }
}
