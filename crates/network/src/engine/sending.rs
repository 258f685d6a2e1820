//! The sending direction of streams.
//!
//! Data waits in a queue of its stream. The driver hands it to quinn one batch at a time, in the
//! scheduler's order, and only while the connection transmits what it is given. A dead or slow
//! peer therefore holds nothing that other peers need.

use std::{
    collections::VecDeque,
    num::NonZero,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use quinn_proto::{Transmit, WriteError};

use super::{
    CallSetKey, ConnectionKey, Engine, StreamKey, batch_streams::is_batch_stream,
    streams::encode_varint, wake,
};
use crate::{
    CANCELLED, Error, Result, TrafficClass,
    batch::{Abort, BlockWriter},
    congestion::{Feedback, MIN_DATA_BYTES},
    parity::{PARITY_LEN, ParityEncoder},
    scheduler::Position,
};

/// A queue of at most this many bytes bypasses the scheduler and the pacer.
const MAX_BYPASS_BYTES: usize = 4 << 10;
/// Reads, background traffic and non-validators bypass with at most one part in this many of the uplink.
const BYPASS_RATE_DIVISOR: f64 = 4.0;
/// The burst of those, at their part of the uplink.
pub(super) const MAX_BYPASS_BACKLOG: Duration = Duration::from_millis(500);
/// A writer resumes when its queue is this short. That is before the queue runs empty, so the next
/// part keeps the stream's position and the end of the stream shares the last packet.
pub const SHORT_QUEUE_BYTES: usize = 512 << 10;
/// An upper estimate of the QUIC header, STREAM frame header and authentication tag.
const PACKET_OVERHEAD: usize = 48;
/// The IPv4 and UDP headers.
const UDP_OVERHEAD: usize = 28;

/// What waits for the uplink.
pub(super) enum Sender {
    Stream(StreamKey),
    Calls(CallSetKey),
}

pub(super) struct SendState {
    class: TrafficClass,
    /// The kind byte, until there is something to send it with.
    unsent_kind: Option<u8>,
    /// The number of peers that send to the receiver at once, if there are several.
    fan_in: Option<NonZero<usize>>,
    has_started: bool,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// The bytes charged to the connection when the caller dropped the stream.
    charged_bytes: usize,
    phase: Phase,
    parity: Option<ParityEncoder>,
    /// Replaces quinn in a batch stream.
    blocks: Option<BlockWriter>,
    /// Set while the stream is in the scheduler or blocked.
    position: Option<Position>,
    /// Whether the stream is among the engine's written streams.
    is_written: bool,
    waker: Option<Waker>,
}

enum Phase {
    Open,
    /// The end of the stream follows the queue, and is not acknowledged yet.
    Finished,
    /// Nothing is left to do. Further writes fail with this error.
    Ended(Error),
}

impl SendState {
    pub fn new(
        class: TrafficClass,
        unsent_kind: Option<u8>,
        has_parity: bool,
        is_batch: bool,
    ) -> Self {
        Self {
            class,
            unsent_kind,
            fan_in: None,
            has_started: false,
            queue: VecDeque::new(),
            queued_bytes: 0,
            charged_bytes: 0,
            phase: Phase::Open,
            parity: has_parity.then(ParityEncoder::default),
            blocks: is_batch.then(BlockWriter::default),
            position: None,
            is_written: false,
            waker: None,
        }
    }

    pub fn is_delivering(&self) -> bool {
        matches!(self.phase, Phase::Finished)
    }

    /// Returns whether a batch stream has passed all its data and its end to the session.
    pub fn has_released_end(&self) -> bool {
        self.is_delivering()
            && self.blocks.as_ref().is_some_and(|blocks| blocks.is_drained(&self.queue, true))
    }

    /// Returns whether the writer may continue without waiting.
    fn is_queue_short(&self) -> Result<bool> {
        match &self.phase {
            Phase::Open => Ok(self.queued_bytes <= SHORT_QUEUE_BYTES),
            Phase::Finished => Err(Error::StreamClosed),
            Phase::Ended(error) => Err(error.clone()),
        }
    }
}

impl Engine {
    pub fn set_class(&mut self, key: StreamKey, class: TrafficClass) {
        let state = &mut self.streams[key].send;
        if let Some(position) = state.position.filter(|_| state.class != class) {
            self.scheduler.remove(state.class, position);
            state.position = Some(self.scheduler.allocate_position(class));
        }
        state.class = class;
        self.resume_sending(key);
    }

    pub fn set_fan_in(&mut self, key: StreamKey, sender_count: usize) {
        self.streams[key].send.fan_in = NonZero::new(sender_count).filter(|count| count.get() > 1);
    }

    /// Queues `chunks` and returns whether the writer may continue without waiting.
    pub fn enqueue(
        &mut self,
        key: StreamKey,
        chunks: impl IntoIterator<Item = Bytes>,
    ) -> Result<bool> {
        let state = &mut self.streams[key].send;
        state.is_queue_short()?;
        let kind = state.unsent_kind.take().map(|kind| Bytes::copy_from_slice(&[kind]));
        let old_len = state.queued_bytes;
        for chunk in kind.into_iter().chain(chunks).filter(|chunk| !chunk.is_empty()) {
            state.queued_bytes += chunk.len();
            state.queue.push_back(chunk);
        }
        if let Some(blocks) = &mut state.blocks
            && let Err(error) = blocks.record_write(state.queued_bytes - old_len)
        {
            self.abort_sending(key, CANCELLED, error.clone());
            return Err(error);
        }
        if state.position.is_none() && !std::mem::replace(&mut state.is_written, true) {
            self.written_streams.push(key);
            self.wake_driver();
        }
        self.streams[key].send.is_queue_short()
    }

    pub fn poll_queue_short(&mut self, context: &Context, key: StreamKey) -> Poll<Result<()>> {
        let state = &mut self.streams[key].send;
        if state.is_queue_short()? {
            return Poll::Ready(Ok(()));
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Sends the kind byte alone, for a caller that waits for the peer to speak first.
    pub(super) fn announce_stream(&mut self, key: StreamKey) {
        if self.streams[key].send.unsent_kind.is_some() {
            // An error belongs to the sending direction, which reports it on its next use.
            let _ = self.enqueue(key, []);
        }
    }

    pub fn finish(&mut self, key: StreamKey) {
        if self.enqueue(key, []).is_ok() {
            self.streams[key].send.phase = Phase::Finished;
        }
    }

    pub fn release_send_half(&mut self, key: StreamKey) {
        self.charge_reply(key, 0);
        let stream = &mut self.streams[key];
        if stream.send.is_delivering() {
            stream.send.charged_bytes = stream.send.queued_bytes;
            let (connection_key, len) = (stream.connection, stream.send.charged_bytes);
            self.start_unowned_timeout(key);
            self.charge_undelivered(connection_key, len);
        } else {
            self.reset_sending(key, CANCELLED);
        }
        self.streams[key].half_count -= 1;
        self.remove_if_unused(key);
    }

    pub fn reset_sending(&mut self, key: StreamKey, code: u64) {
        self.abort_sending(key, code, Error::StreamClosed);
    }

    /// Discards unsent data, tells the peer `code` and makes further writes fail with `error`.
    pub(super) fn abort_sending(&mut self, key: StreamKey, code: u64, error: Error) {
        let stream = &self.streams[key];
        if matches!(stream.send.phase, Phase::Ended(_)) {
            return;
        }
        let (connection_key, stream_id, code) = (stream.connection, stream.id, encode_varint(code));
        let connection = &mut self.connections[connection_key];
        if is_batch_stream(stream_id) || connection.quic.send_stream(stream_id).reset(code).is_ok()
        {
            // The backlog may have been this stream's, and then it will never be transmitted.
            connection.backlog_bytes = 0;
            match is_batch_stream(stream_id) {
                true => self.queue_abort(connection_key, Abort { stream_id, is_stop: false, code }),
                false => self.mark_dirty(connection_key),
            }
        }
        self.complete_sending(key, error);
    }

    pub(super) fn complete_sending(&mut self, key: StreamKey, error: Error) {
        let stream = &mut self.streams[key];
        let state = &mut stream.send;
        if let Some(position) = state.position.take() {
            self.scheduler.remove(state.class, position);
            self.connections[stream.connection].parked_streams.retain(|parked| *parked != key);
        }
        let (connection_key, charged_bytes) = (stream.connection, state.charged_bytes);
        (state.queue, state.queued_bytes, state.charged_bytes) = Default::default();
        (state.phase, state.blocks) = (Phase::Ended(error), None);
        wake(&mut state.waker);
        self.credit_undelivered(connection_key, charged_bytes);
        self.delivery_wakers.wake_all();
    }

    /// Returns a blocked stream to its position in the scheduler.
    pub(super) fn resume_sending(&mut self, key: StreamKey) {
        let stream = &mut self.streams[key];
        if let Some(position) = &mut stream.send.position {
            let connection = &mut self.connections[stream.connection];
            connection.parked_streams.retain(|parked| *parked != key);
            let queued_bytes = connection.path.estimate_queued_bytes();
            self.scheduler.update_position(stream.send.class, position, queued_bytes);
            self.scheduler.insert(stream.send.class, *position, Sender::Stream(key));
            self.wake_driver();
        }
    }

    /// Hands small queues to quinn, and enters the others into the scheduler.
    pub(super) fn admit_written_streams(&mut self, now: Instant) {
        let mut keys = std::mem::take(&mut self.written_streams);
        for key in keys.drain(..) {
            let Some(stream) = self.streams.get_mut(key) else { continue };
            let state = &mut stream.send;
            state.is_written = false;
            if matches!(state.phase, Phase::Ended(_)) {
                continue;
            }
            state.position = Some(self.scheduler.allocate_position(state.class));
            if state.queued_bytes <= MAX_BYPASS_BYTES && self.admit_bypass(key, now) {
                self.feed_connection(key, MAX_BYPASS_BYTES, now);
            } else {
                self.resume_sending(key);
            }
        }
        self.written_streams = keys;
    }

    /// Returns whether a small queue may bypass the scheduler. Bypassing bytes delay all scheduled
    /// ones, so without a limit small reads would starve the higher classes.
    fn admit_bypass(&mut self, key: StreamKey, now: Instant) -> bool {
        let stream = &self.streams[key];
        if stream.send.class < TrafficClass::Reads
            && !self.non_validators.contains(&stream.connection)
        {
            return true;
        }
        let wire_bytes = stream.send.queued_bytes + PACKET_OVERHEAD + UDP_OVERHEAD;
        let seconds = BYPASS_RATE_DIVISOR * wire_bytes as f64 / self.uplink.get_link_rate();
        self.bypass_limiter.try_charge(now.into(), Duration::from_secs_f64(seconds)).is_ok()
    }

    /// Hands quinn the next batch of at most `get_batch_packets(mtu)` packets in the scheduler's order.
    /// If that is a call, writes it to the empty `buffer` instead.
    pub(super) fn feed_next_batch(
        &mut self,
        get_batch_packets: impl Fn(u16) -> usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<Transmit> {
        loop {
            let key = match self.scheduler.pop()? {
                Sender::Stream(key) => key,
                Sender::Calls(key) => {
                    return self.write_request(key, get_batch_packets, buffer, now);
                }
            };
            let stream = &mut self.streams[key];
            let connection = &mut self.connections[stream.connection];
            let (class, Some(position)) = (stream.send.class, &mut stream.send.position) else {
                continue;
            };
            if connection.backlog_bytes > 0 {
                self.park_stream(key);
                continue;
            }
            if !self.scheduler.take_turn(class, position, &mut connection.next_turn) {
                self.scheduler.insert(class, *position, Sender::Stream(key));
                continue;
            }
            let has_started = std::mem::replace(&mut stream.send.has_started, true);
            match stream.send.fan_in {
                Some(sender_count) if !has_started => {
                    connection.path.enter_slow_start(sender_count)
                }
                Some(_) => {}
                None => connection.path.leave_slow_start(),
            }
            let mtu = connection.previous_mtu;
            let max_packets = connection.path.prepare_batch(self.uplink.get_link_rate(), now);
            if max_packets == 0 {
                self.park_stream(key);
                continue;
            }
            let packet_count = get_batch_packets(mtu).min(max_packets);
            let max_len = packet_count * (usize::from(mtu) - PACKET_OVERHEAD);
            let len = self.feed_connection(key, max_len, now);
            self.scheduler.record_sent(class, len);
            return None;
        }
    }

    /// Keeps a popped stream out of the scheduler until its connection can send again.
    fn park_stream(&mut self, key: StreamKey) {
        let connection_key = self.streams[key].connection;
        self.connections[connection_key].parked_streams.push(key);
        self.update_deadline(connection_key);
    }

    /// Moves up to `max_len` bytes from the stream's queue to its connection and returns their count.
    fn feed_connection(&mut self, key: StreamKey, max_len: usize, now: Instant) -> usize {
        let len = match is_batch_stream(self.streams[key].id) {
            true => self.feed_session(key, max_len),
            false => self.feed_quic(key, max_len, now),
        };
        if len > 0 {
            self.extend_unowned_timeout(key, now);
        }
        len
    }

    fn feed_session(&mut self, key: StreamKey, max_len: usize) -> usize {
        let stream = &mut self.streams[key];
        let (state, connection_key) = (&mut stream.send, stream.connection);
        let (connection, is_finished) =
            (&mut *self.connections[connection_key], state.is_delivering());
        let (Some(blocks), Some(session)) = (&mut state.blocks, &mut connection.session) else {
            return 0;
        };
        let mut len = 0;
        if let Some(range) = blocks.take_range(stream.id, &mut state.queue, is_finished, max_len) {
            len = range.range.len();
            session.queue_data(range);
        }
        state.queued_bytes -= len;
        connection.backlog_bytes += len;
        match blocks.is_drained(&state.queue, is_finished) {
            true => state.position = None,
            false => self.resume_sending(key),
        }
        self.queue_connection(connection_key);
        len
    }

    fn feed_quic(&mut self, key: StreamKey, mut max_len: usize, now: Instant) -> usize {
        let stream = &mut self.streams[key];
        let (state, connection_key) = (&mut stream.send, stream.connection);
        let connection = &mut self.connections[connection_key];
        if state.parity.as_ref().is_some_and(|parity| parity.is_due(max_len, false, false)) {
            // The parity then fits the same system call.
            max_len -= PARITY_LEN.min(max_len / 2);
        }
        let mut quic_stream = connection.quic.send_stream(stream.id);
        // Errors here and below mean that the stream was stopped, which arrives as an event.
        let _ = quic_stream.set_priority(-(state.class as i32));
        let mut len = 0;
        let mut result = Ok::<_, WriteError>(());
        while let Some(chunk) = state.queue.front_mut().filter(|_| len < max_len && result.is_ok())
        {
            let mut part = [chunk.slice(..chunk.len().min(max_len - len))];
            result = quic_stream.write_chunks(&mut part).map(|written| {
                if let Some(parity) = &mut state.parity {
                    parity.append(&chunk[..written.bytes]);
                }
                chunk.advance(written.bytes);
                len += written.bytes;
            });
            state.queue.pop_front_if(|chunk| chunk.is_empty());
        }
        state.queued_bytes -= len;
        let is_complete = state.queue.is_empty();
        let has_sent_end = is_complete && state.is_delivering() && quic_stream.finish().is_ok();
        if has_sent_end && stream.id.initiator() != connection.quic.side() {
            connection.return_stream_credit();
        }
        if len > 0 || has_sent_end {
            if let Some(parity) = &mut state.parity
                && parity.is_due(0, is_complete, has_sent_end)
            {
                for frame in parity.encode_frames(stream.id, has_sent_end) {
                    // Fails if the peer accepts no DATAGRAM frames.
                    let _ = connection.quic.datagrams().send(frame, true);
                }
            }
            connection.backlog_bytes += len;
            connection.liveness.expect_acknowledgement(len, now);
        }
        if state.queued_bytes <= SHORT_QUEUE_BYTES {
            wake(&mut state.waker);
        }
        if is_complete {
            state.position = None;
        } else if result.is_ok() {
            self.resume_sending(key);
        }
        self.mark_dirty(connection_key);
        len
    }

    /// Accounts for a batch of datagrams that the connection transmitted.
    pub(super) fn record_transmission(
        &mut self,
        key: ConnectionKey,
        batch: &Transmit,
        now: Instant,
    ) {
        let wire_bytes = self.count_transmission(batch);
        let connection = &mut self.connections[key];
        if batch.size as u64 >= MIN_DATA_BYTES {
            connection.liveness.record_data_transmission(now);
        }
        self.uplink.record_sent(key, connection.path.get_min_rtt(), wire_bytes, now);
        connection.backlog_bytes = connection.backlog_bytes.saturating_sub(batch.size);
    }

    /// Adds `batch` to the statistics, and returns its length with IP and UDP headers.
    pub(super) fn count_transmission(&mut self, batch: &Transmit) -> usize {
        let datagram_count = batch.size.div_ceil(batch.segment_size.unwrap_or(batch.size));
        self.stats.sent_datagrams += datagram_count as u64;
        self.stats.sent_bytes += batch.size as u64;
        batch.size + datagram_count * UDP_OVERHEAD
    }

    /// Accounts for acknowledged and lost packets of the connection.
    pub(super) fn process_feedback(
        &mut self,
        key: ConnectionKey,
        now: Instant,
    ) -> Option<Feedback> {
        let feedback = self.connections[key].path.take_feedback(now)?;
        self.stats.lost_bytes += feedback.lost_bytes;
        self.uplink.record_feedback(key, self.non_validators.contains(&key), &feedback, now);
        // The position of a shard depends on its connection's bytes in flight.
        for index in 0..self.connections[key].streams.len() {
            let (_, stream_key) = self.connections[key].streams[index];
            if self.streams[stream_key].send.class == TrafficClass::Shards {
                self.resume_sending(stream_key);
            }
        }
        Some(feedback)
    }

    pub(super) fn resume_parked_streams(&mut self, key: ConnectionKey, now: Instant) {
        if self.connections[key].get_resume_time().is_some_and(|resume_at| resume_at <= now) {
            for stream_key in std::mem::take(&mut self.connections[key].parked_streams) {
                self.resume_sending(stream_key);
            }
        }
    }
}
