//! Incoming datagrams and timeouts, and the events that they cause.

use std::{net::SocketAddr, time::Instant};

use bytes::BytesMut;
use quinn::udp::RecvMeta;
use quinn_proto::{
    ConnectionEvent, DatagramEvent, EcnCodepoint, Event, Incoming, StreamEvent, Transmit,
};

use super::{ConnectionKey, Engine, connection::CloseReason};
use crate::{congestion::Path, reordering::PacketFilter};

/// Past this many pending handshakes, initiators must first prove that they own their address.
const RETRY_THRESHOLD: usize = 256;
/// Past this many, Initial packets are ignored and their senders retransmit later.
const MAX_INCOMING_HANDSHAKES: usize = 1_024;

/// A received UDP payload. quinn decrypts `copy` in place, so a second attempt needs `original`.
pub(super) struct Datagram<'a> {
    pub meta: &'a RecvMeta,
    pub original: &'a [u8],
    pub copy: BytesMut,
}

/// Consecutive datagrams that one connection has processed. Their bookkeeping is done once.
pub(super) struct Reception {
    key: ConnectionKey,
    previous_address: SocketAddr,
    byte_count: usize,
}

impl Engine {
    /// Processes one datagram. Returns a reply that belongs to no connection, written to `buffer`.
    ///
    /// [`Self::finish_reception`] must follow before the engine is used otherwise.
    pub(super) fn handle_datagram(
        &mut self,
        datagram: Datagram,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<Transmit> {
        let Datagram { meta, original, .. } = datagram;
        match self.route_datagram(datagram, buffer, now)? {
            DatagramEvent::Response(transmit) => self
                .reset_limiter
                .admit_reply(buffer, transmit.destination, now)
                .then_some(transmit),
            DatagramEvent::NewConnection(incoming) => self.handle_initial(incoming, buffer, now),
            DatagramEvent::ConnectionEvent(handle, event) => {
                let key = self.find_connection(handle)?;
                self.deliver_datagram(key, event, meta, original, now);
                self.deliver_buffered_datagrams(key, now);
                None
            }
        }
    }

    fn route_datagram(
        &mut self,
        Datagram { meta, original, copy }: Datagram,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<DatagramEvent> {
        let ecn = meta.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
        let event = self.quic.handle(now, meta.addr, meta.dst_ip, ecn, copy, buffer)?;
        match self.find_dialed_address(&event).filter(|&dialed| dialed != meta.addr) {
            Some(dialed) => {
                self.quic.handle(now, dialed, meta.dst_ip, ecn, original.into(), buffer)
            }
            None => Some(event),
        }
    }

    /// Passes `event` to its connection, or buffers `original` until earlier packets have arrived.
    fn deliver_datagram(
        &mut self,
        key: ConnectionKey,
        event: ConnectionEvent,
        meta: &RecvMeta,
        original: &[u8],
        now: Instant,
    ) {
        if self.reception.as_ref().is_some_and(|reception| reception.key != key) {
            self.finish_reception(now);
        }
        self.mark_dirty(key);
        let connection = &mut *self.connections[key];
        let previous_address = connection.quic.remote_address();
        let process_datagram = || connection.quic.handle_event(event);
        let copy_datagram = || (*meta, original.to_vec());
        if connection.reorder_buffer.filter_datagram(process_datagram, copy_datagram, now) {
            let reception = Reception { key, previous_address, byte_count: 0 };
            self.reception.get_or_insert(reception).byte_count += original.len();
        }
    }

    /// Updates congestion, liveness and buffer state for the datagrams since the last call.
    pub(super) fn finish_reception(&mut self, now: Instant) {
        let Some(Reception { key, previous_address, byte_count }) = self.reception.take() else {
            return;
        };
        let feedback = self.process_feedback(key, now).filter(|feedback| feedback.acked_bytes > 0);
        self.record_reception(key, feedback.as_ref(), now);
        self.check_migration(key, previous_address, now);
        self.charge_unread(key, byte_count, now);
    }

    fn deliver_buffered_datagrams(&mut self, key: ConnectionKey, now: Instant) {
        while let Some((meta, original)) = self.connections[key].reorder_buffer.pop_datagram(now) {
            let datagram = Datagram { meta: &meta, original: &original, copy: original[..].into() };
            // Any other result means that the datagram's connection ID was retired meanwhile.
            if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                self.route_datagram(datagram, &mut Vec::new(), now)
            {
                self.deliver_datagram(key, event, &meta, &original, now);
            }
        }
    }

    fn handle_initial(
        &mut self,
        incoming: Incoming,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<Transmit> {
        if self.is_closed || self.incoming_handshake_count >= MAX_INCOMING_HANDSHAKES {
            self.quic.ignore(incoming);
            return None;
        }
        if self.incoming_handshake_count >= RETRY_THRESHOLD && incoming.may_retry() {
            return self.quic.retry(incoming, buffer).ok();
        }
        let path = Path::new(self.uplink.get_link_rate(), now);
        let filter = PacketFilter::default();
        let config = self.settings.build_server(incoming.remote_address(), &path, &filter);
        match self.quic.accept(incoming, now, buffer, Some(config)) {
            Ok(accepted) => {
                self.incoming_handshake_count += 1;
                self.insert_connection(accepted, path, filter, None, now);
                None
            }
            Err(error) => error.response,
        }
    }

    /// Runs the timers of every connection whose deadline has passed.
    pub(super) fn handle_deadlines(&mut self, now: Instant) {
        self.expire_unowned_streams(now);
        while let Some(key) = self.deadlines.find_due_connection(now) {
            let connection = &mut self.connections[key];
            let is_batch_deadline = connection.deadline == connection.get_batch_deadline();
            self.deadlines.replace_entry(key, &mut connection.deadline, None);
            connection.handle_batch_timeout(now);
            // Any other deadline that has passed is entered again, and handled next.
            if is_batch_deadline {
                self.queue_connection(key);
                continue;
            }
            let previous_address = connection.quic.remote_address();
            connection.quic.handle_timeout(now);
            self.process_feedback(key, now);
            self.check_migration(key, previous_address, now);
            self.deliver_buffered_datagrams(key, now);
            self.finish_reception(now);
            self.check_liveness(key, now);
            self.mark_dirty(key);
        }
    }

    /// Handles everything that the connection has to report.
    pub(super) fn handle_events(&mut self, key: ConnectionKey, now: Instant) {
        while let Some(event) = self.connections[key].quic.poll() {
            match event {
                Event::Connected => self.handle_connected(key, now),
                Event::ConnectionLost { reason } => self.handle_connection_lost(key, &reason, now),
                Event::Stream(StreamEvent::Available { .. }) => self.wake_peer_waiters(key),
                Event::Stream(event) => self.handle_stream_event(key, event, now),
                Event::HandshakeDataReady | Event::DatagramReceived | Event::DatagramsUnblocked => {
                }
            }
        }
        if self.connections[key].has_deferred_streams {
            self.accept_streams(key, now);
        }
        // After the events, which have accepted the streams that the frames refer to.
        while let Some(datagram) = self.connections[key].quic.datagrams().recv() {
            self.handle_parity_frame(key, &datagram);
        }
        if std::mem::take(&mut self.connections[key].is_over_limit) {
            self.evict_connection(key, now);
        }
        let connection = &mut self.connections[key];
        let mtu = connection.quic.current_mtu();
        if std::mem::replace(&mut connection.previous_mtu, mtu) != mtu {
            self.settings.mtu_cache.record_mtu(connection.quic.remote_address(), mtu);
        }
        while let Some(event) = connection.quic.poll_endpoint_events() {
            // quinn reuses the handle of a drained connection, so it must be released only once.
            if self.connection_keys[connection.handle.0] != Some(key) {
                continue;
            }
            if event.is_drained() {
                self.connection_keys[connection.handle.0] = None;
            }
            if let Some(reply) = self.quic.handle_event(connection.handle, event) {
                connection.quic.handle_event(reply);
            }
        }
    }

    fn handle_connected(&mut self, key: ConnectionKey, now: Instant) {
        let connection = &mut self.connections[key];
        if connection.error.is_some() {
            return;
        }
        connection.peer = connection.peer.or_else(|| Some(connection.get_handshake()?.peer));
        if connection.peer.is_none() {
            return self.close_connection(key, CloseReason::Unanswered, now);
        }
        connection.is_established = true;
        if connection.is_dialed() {
            self.handle_dial_complete(key, now);
        } else {
            self.incoming_handshake_count -= 1;
            self.classify_accepted(key, now);
        }
        self.start_session(key, now);
    }
}
