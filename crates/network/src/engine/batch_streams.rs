//! Connects each connection's [`Session`] to its streams, congestion state and liveness.
//!
//! Batch streams take the IDs of QUIC's unidirectional streams, which no peer may open.

use std::{collections::hash_map::Entry, time::Instant};

use bytes::Bytes;
use quinn_proto::{Dir, Side, StreamId, Transmit};

use super::{
    ConnectionKey, Engine, StreamKey,
    connection::{CloseReason, Connection},
    deadlines::Deadline,
    get_now,
};
use crate::{
    CallOutcome, Error, TrafficClass,
    batch::{Abort, Ack, BlockInfo, Frame, Header, Session, is_call_payload},
    tls::Handshake,
};

/// With this many batch streams of its own on a connection, an endpoint opens QUIC streams.
const MAX_LOCAL_STREAMS: usize = 8;
/// The same for the peer's, whose datagrams are then dropped. It exceeds `MAX_LOCAL_STREAMS`,
/// because a handler may outlast the sender's end of its stream.
const MAX_REMOTE_STREAMS: u64 = 32;

pub(super) fn is_batch_stream(id: StreamId) -> bool {
    id.dir() == Dir::Uni
}

impl Connection {
    /// Returns the ID of a new batch stream, unless QUIC must carry the stream.
    pub fn open_batch_stream(&mut self, now: Instant) -> Option<StreamId> {
        let side = self.quic.side();
        let has_capacity = self.count_batch_streams(side) < MAX_LOCAL_STREAMS;
        let session = self.get_usable_session(now)?;
        has_capacity.then(|| {
            session.opened_counts[side as usize] += 1;
            StreamId::new(side, Dir::Uni, session.opened_counts[side as usize] - 1)
        })
    }

    /// Returns the session, if the peer has it too and the path carries its datagrams.
    pub fn get_usable_session(&mut self, now: Instant) -> Option<&mut Session> {
        let session = self.session.as_deref_mut()?;
        session.is_confirmed =
            session.is_confirmed || self.quic.stats().frame_rx.handshake_done > 0;
        (session.is_confirmed && !session.suspects_black_hole(now)).then_some(session)
    }

    /// Describes the session's datagrams of `datagram_len` bytes in `buffer`.
    pub fn describe_datagrams(&self, buffer: &[u8], datagram_len: usize) -> Transmit {
        Transmit {
            destination: self.quic.remote_address(),
            ecn: None,
            size: buffer.len(),
            segment_size: (buffer.len() > datagram_len).then_some(datagram_len),
            src_ip: self.quic.local_ip(),
        }
    }

    /// Counts the streams of `initiator`. An abort counts until it is acknowledged, which bounds
    /// the state that a peer leaves behind if it acknowledges nothing.
    fn count_batch_streams(&self, initiator: Side) -> usize {
        let ids = self.streams.iter().map(|(id, _)| *id);
        ids.filter(|id| is_batch_stream(*id) && id.initiator() == initiator).count()
            + self.session.as_ref().map_or(0, |session| session.count_pending_aborts())
    }

    /// Returns when the session must send an acknowledgement or a query.
    pub fn get_batch_deadline(&self) -> Option<Deadline> {
        let session = self.session.as_ref()?;
        // The prober pings an unreachable peer, and its answer makes the queries due.
        let should_query = session.has_batches_in_flight() && self.liveness.is_reachable();
        let query_time =
            should_query.then(|| session.get_query_time(self.get_query_rtt())).flatten();
        (session.list_ack_times().chain(query_time.map(|time| (time, false))))
            .map(|(due_at, is_deferrable)| Deadline { due_at, is_deferrable })
            .min_by_key(Deadline::get_wake_time)
    }

    /// Queues the queries that are due.
    pub fn handle_batch_timeout(&mut self, now: Instant) {
        let rtt = self.get_query_rtt();
        if self.liveness.is_reachable()
            && self.session.as_mut().is_some_and(|session| session.queue_queries(rtt, now))
        {
            // Only a QUIC packet reveals that the peer has restarted, or that an address has changed.
            self.send_ping(now);
        }
    }

    /// Writes the next batch of at most `max_count` datagrams to the empty `buffer`.
    pub fn poll_batch_transmit(
        &mut self,
        max_count: usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<Transmit> {
        let max_count = if self.path.is_blocked() { 0 } else { max_count };
        let (datagram_len, is_acknowledged) =
            self.session.as_mut()?.poll_transmit(self.previous_mtu, max_count, buffer, now)?;
        if is_acknowledged {
            self.path.record_batch(buffer.len() as u64, now);
            self.liveness.expect_batch_acknowledgement(now);
        }
        Some(self.describe_datagrams(buffer, datagram_len))
    }
}

impl Engine {
    /// Creates the session of a connection whose handshake has agreed on one.
    pub(super) fn start_session(&mut self, key: ConnectionKey, now: Instant) {
        let connection = &mut self.connections[key];
        let Some(Handshake { batch_secrets: Some(secrets), has_calls, .. }) =
            connection.get_handshake().filter(|_| connection.error.is_none())
        else {
            return;
        };
        if let Some(session) = Session::new(&secrets, connection.quic.side(), has_calls)
            && let Entry::Vacant(entry) = self.session_keys.entry(session.local_id)
        {
            entry.insert(key);
            connection.session = Some(Box::new(session));
        } else {
            self.close_connection(key, CloseReason::Replaced, now);
        }
    }

    pub(super) fn end_session(&mut self, key: ConnectionKey) {
        if let Some(session) = self.connections[key].session.take() {
            self.session_keys.remove(&session.local_id);
        }
    }

    pub(super) fn queue_abort(&mut self, key: ConnectionKey, abort: Abort) {
        if let Some(session) = &mut self.connections[key].session {
            session.queue_abort(abort);
            self.queue_connection(key);
        }
    }

    /// Decrypts and processes one datagram of a batch. `None` means that it was dropped.
    pub(super) fn handle_batch_datagram(
        &mut self,
        datagram: &mut [u8],
        now: Instant,
    ) -> Option<()> {
        self.finish_reception(now);
        let header = Header::decode(datagram)?;
        let key = *self.session_keys.get(&header.session_id)?;
        let mut frames = self.connections[key].session.as_mut()?.open_datagram(header, datagram)?;
        self.record_reception(key, None, now);
        // A call changes no timer and needs no acknowledgement, so the driver need not visit.
        let is_call = header.count == 0 && is_call_payload(frames);
        if !is_call || !self.connections[key].liveness.is_reachable() {
            self.queue_connection(key);
        }
        while !frames.is_empty() {
            match Frame::decode(&mut frames) {
                Some(Frame::Request { request, offset, content }) => {
                    self.handle_request_part(key, header.batch_number, request, offset, content)?
                }
                Some(Frame::Reply { call_id, content }) => {
                    let reply = CallOutcome::Reply(Bytes::copy_from_slice(content));
                    self.handle_call_end(key, call_id, reply, now)?
                }
                Some(Frame::Refusal { call_id, code }) => {
                    self.handle_call_end(key, call_id, CallOutcome::Refused(code), now)?
                }
                Some(Frame::Data { block, offset, content }) => {
                    self.handle_data(key, block, offset, content, now)?
                }
                Some(Frame::Ack(ack)) => self.handle_ack(key, ack, now),
                Some(Frame::Query(number)) => {
                    self.connections[key].session.as_mut()?.handle_query(number, now)
                }
                Some(Frame::Abort(abort)) => self.handle_abort(key, abort, now)?,
                None => {
                    self.close_connection(key, CloseReason::Malformed, now);
                    return None;
                }
            }
        }
        if !is_call {
            self.connections[key].session.as_mut()?.record_datagram(header, now);
        }
        Some(())
    }

    /// Returns the stream `id`, which is `None` once it has ended. A new ID of the peer opens all
    /// streams up to it. The outer `None` means that those are too many.
    fn find_batch_stream(
        &mut self,
        key: ConnectionKey,
        id: StreamId,
        now: Instant,
    ) -> Option<Option<StreamKey>> {
        let connection = &mut self.connections[key];
        let (side, session) = (id.initiator(), connection.session.as_ref()?);
        let new_indices = session.opened_counts[side as usize]..id.index() + 1;
        if !is_batch_stream(id) {
            return None;
        }
        if !new_indices.is_empty() && side != connection.quic.side() {
            let count = connection.count_batch_streams(side) as u64;
            if count + (new_indices.end - new_indices.start) > MAX_REMOTE_STREAMS {
                return None;
            }
            connection.session.as_mut()?.opened_counts[side as usize] = new_indices.end;
            for id in new_indices.map(|index| StreamId::new(side, Dir::Uni, index)) {
                let stream_key = self.insert_stream(key, id, TrafficClass::Reads, None, now);
                // Batches lack the limits on non-validators, and QUIC's limit toward an unproven address.
                match self.non_validators.contains(&key) {
                    true => self.discard_stream(stream_key),
                    false => self.start_unowned_timeout(stream_key),
                }
            }
        }
        Some(self.connections[key].find_stream(id))
    }

    fn handle_data(
        &mut self,
        key: ConnectionKey,
        block: BlockInfo,
        offset: usize,
        content: &[u8],
        now: Instant,
    ) -> Option<()> {
        let Some(stream_key) = self.find_batch_stream(key, block.stream_id, now)? else {
            return Some(());
        };
        let reader = self.streams[stream_key].receive.blocks.as_mut()?;
        let old_len = reader.get_held_len();
        let Some(is_complete) = reader.insert_data(block, offset, content) else {
            self.evict_connection(key, now);
            return None;
        };
        let added_len = reader.get_held_len() - old_len;
        if added_len > 0 {
            self.charge_blocks(key, added_len, now);
        }
        // The charge may have ended the connection.
        if is_complete && self.streams.contains_key(stream_key) {
            self.notify_reader(stream_key);
        }
        Some(())
    }

    fn handle_abort(&mut self, key: ConnectionKey, abort: Abort, now: Instant) -> Option<()> {
        let code = abort.code.into();
        match self.find_batch_stream(key, abort.stream_id, now)? {
            Some(stream_key) if abort.is_stop => self.handle_stop(stream_key, code),
            Some(stream_key) => {
                self.end_receiving(stream_key, Err(Error::Reset(code)));
                self.notify_reader(stream_key);
            }
            None => {}
        }
        Some(())
    }

    fn handle_ack(&mut self, key: ConnectionKey, ack: Ack, now: Instant) {
        let connection = &mut *self.connections[key];
        let Some(session) = &mut connection.session else { return };
        let Some((outcome, stream_id)) = session.handle_ack(ack, now) else { return };
        let delivered_id = stream_id.filter(|id| !session.has_pending_data(*id));
        session.latest_rtt = connection.path.record_batch_outcome(&outcome, now);
        self.process_feedback(key, now);
        self.record_answer(key, now);
        if let Some(stream_key) = delivered_id.and_then(|id| self.connections[key].find_stream(id))
            && self.streams[stream_key].send.has_released_end()
        {
            self.complete_sending(stream_key, Error::StreamClosed);
            self.remove_if_unused(stream_key);
        }
    }

    #[cfg(feature = "fault-injection")]
    pub fn inject_frames(&mut self, peer: &crate::PeerId, frames: Vec<u8>) -> Option<()> {
        let key = self.peers.get(&peer.0)?.connection?;
        self.connections[key].session.as_mut()?.injected_frames.push_back(frames);
        self.queue_connection(key);
        Some(())
    }

    /// Closes the connection if its session cannot number further batches.
    pub(super) fn check_session(&mut self, key: ConnectionKey) {
        if self.connections[key].session.as_ref().is_some_and(|session| session.is_exhausted()) {
            self.close_connection(key, CloseReason::Replaced, get_now());
        }
    }
}
