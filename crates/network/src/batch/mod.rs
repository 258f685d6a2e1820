//! A cheaper carrier for short streams between validators, beside the QUIC packets of a connection.
//!
//! A validator exchanges hundreds of shards per slot, each with a connection whose state has left
//! the CPU's caches. QUIC keeps state per packet and visits much of its connection for each. Here
//! the unit is a *batch*: the up to 64 datagrams of one system call, with one record at each end and
//! one acknowledgement. The connection still supplies the keys, the path, the datagram size, failure
//! detection and congestion control. See `journal/batch-streams.md`.

mod blocks;
mod calls;
mod cipher;
mod received;
mod wire;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use quinn_proto::{Side, StreamId};

pub(crate) use self::{
    blocks::{BlockRange, BlockReader, BlockWriter, MAX_STREAM_LEN},
    calls::{MAX_REPLY_LEN, MAX_REQUEST_LEN, SentCall},
    wire::{Abort, Ack, BlockInfo, Frame, Header, RequestInfo, is_batch_datagram, is_call_payload},
};
use self::{
    calls::Calls,
    cipher::{Cipher, TAG_LEN},
    received::ReceivedBatches,
    wire::{
        DATA_PREFIX_LEN, HEADER_LEN, MAX_CONTROL_FRAME_LEN, MAX_DATAGRAM_COUNT, SESSION_ID_MASK,
    },
};
use crate::{
    ack_delay::MAX_ACK_DELAY, congestion::BatchOutcome, mtu::MTU_RANGE, tls::BatchSecrets,
};

/// The bytes of a datagram that are not stream data.
const DATA_OVERHEAD: usize = HEADER_LEN + DATA_PREFIX_LEN + TAG_LEN;
/// Retransmissions and control frames have the size that every path carries.
const MIN_DATAGRAM_LEN: usize = *MTU_RANGE.start() as usize;
/// Added to one and a quarter round trips before a query. Only a query reveals that a full queue
/// has dropped the end of a batch, and a needless one costs two small datagrams.
const QUERY_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_BACKOFF_SHIFT: u32 = 4;
/// After a batch has lost all its long datagrams, new streams use QUIC for this long, which finds
/// out whether the path's MTU has fallen.
const BLACK_HOLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps nonces unique, and stream IDs within their 32 bits.
const MAX_BATCH_NUMBER: u32 = 1 << 29;

/// What a batch carries, and what is sent again if it is lost.
enum Content {
    Data(BlockRange),
    Aborts(Vec<Abort>),
    /// Data of a stream that has been reset since.
    Discarded,
}

struct SentBatch {
    number: u32,
    content: Content,
    /// The UDP payload bytes of all datagrams, and of each but the last.
    len: usize,
    datagram_len: usize,
    sent_at: Instant,
    /// Equals `sent_at` before the first query.
    queried_at: Instant,
    query_count: u32,
}

impl SentBatch {
    fn get_query_time(&self, rtt: Duration) -> Instant {
        let may_be_deferred = self.len <= self.datagram_len && self.query_count == 0;
        let timeout = rtt * 5 / 4 + if may_be_deferred { MAX_ACK_DELAY } else { QUERY_TIMEOUT };
        self.queried_at + timeout * (1 << self.query_count.min(MAX_BACKOFF_SHIFT))
    }
}

/// One connection's batches, in both directions.
pub(crate) struct Session {
    /// The ID in the peer's datagrams.
    pub local_id: u64,
    remote_id: u64,
    sealer: Cipher,
    opener: Cipher,
    next_number: u32,
    /// Data that the scheduler has released.
    unsent_ranges: VecDeque<BlockRange>,
    lost_ranges: VecDeque<BlockRange>,
    unsent_aborts: Vec<Abort>,
    unsent_queries: Vec<u32>,
    sent: VecDeque<SentBatch>,
    received: ReceivedBatches,
    black_hole_at: Option<Instant>,
    /// Present if both ends support calls.
    pub calls: Option<Calls>,
    /// The round-trip time of the latest batch. quinn's estimate has no samples of those.
    pub latest_rtt: Duration,
    /// Whether the peer is known to have completed the handshake, and so has the session too.
    pub is_confirmed: bool,
    /// The number of streams that each [`Side`] has opened.
    pub opened_counts: [u64; 2],
    /// Payloads that a test sends as they are.
    #[cfg(feature = "fault-injection")]
    pub injected_frames: VecDeque<Vec<u8>>,
}

impl Session {
    /// Derives the IDs and keys from a completed handshake.
    pub fn new(secrets: &BatchSecrets, side: Side, has_calls: bool) -> Option<Self> {
        let split_secret = |sender: Side| {
            let material = &secrets[sender as usize];
            let id = u64::from_be_bytes(*material.first_chunk()?) & SESSION_ID_MASK;
            Some((id, Cipher::new(*material.last_chunk()?)))
        };
        let ((remote_id, sealer), (local_id, opener)) = (split_secret(side)?, split_secret(!side)?);
        Some(Self {
            local_id,
            remote_id,
            sealer,
            opener,
            next_number: 0,
            unsent_ranges: VecDeque::new(),
            lost_ranges: VecDeque::new(),
            unsent_aborts: Vec::new(),
            unsent_queries: Vec::new(),
            sent: VecDeque::new(),
            received: ReceivedBatches::default(),
            black_hole_at: None,
            calls: has_calls.then(Calls::default),
            latest_rtt: Duration::ZERO,
            is_confirmed: side.is_server(),
            opened_counts: [0; 2],
            #[cfg(feature = "fault-injection")]
            injected_frames: VecDeque::new(),
        })
    }

    /// Returns whether the connection must be replaced, because its batch numbers are used up.
    pub fn is_exhausted(&self) -> bool {
        self.next_number >= MAX_BATCH_NUMBER
    }

    pub fn suspects_black_hole(&self, now: Instant) -> bool {
        self.black_hole_at.is_some_and(|time| now < time + BLACK_HOLE_TIMEOUT)
    }

    pub fn has_batches_in_flight(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Counts the aborts that the peer has not acknowledged.
    pub fn count_pending_aborts(&self) -> usize {
        let count_aborts = |batch: &SentBatch| match &batch.content {
            Content::Aborts(aborts) => aborts.len(),
            _ => 0,
        };
        self.unsent_aborts.len() + self.sent.iter().map(count_aborts).sum::<usize>()
    }

    /// Returns whether any released data of the stream is unacknowledged.
    pub fn has_pending_data(&self, stream_id: StreamId) -> bool {
        let in_flight = self.sent.iter().filter_map(|batch| match &batch.content {
            Content::Data(range) => Some(range),
            _ => None,
        });
        (in_flight.chain(&self.unsent_ranges).chain(&self.lost_ranges))
            .any(|range| range.get_info().stream_id == stream_id)
    }

    pub fn queue_data(&mut self, range: BlockRange) {
        self.unsent_ranges.push_back(range);
    }

    /// Queues `abort`. A reset also frees the stream's data.
    pub fn queue_abort(&mut self, abort: Abort) {
        self.unsent_aborts.push(abort);
        let is_reset =
            |range: &BlockRange| !abort.is_stop && range.get_info().stream_id == abort.stream_id;
        self.unsent_ranges.retain(|range| !is_reset(range));
        self.lost_ranges.retain(|range| !is_reset(range));
        for batch in &mut self.sent {
            if matches!(&batch.content, Content::Data(range) if is_reset(range)) {
                batch.content = Content::Discarded;
            }
        }
    }

    /// Returns when a batch's acknowledgement is overdue on a path with `rtt`.
    pub fn get_query_time(&self, rtt: Duration) -> Option<Instant> {
        self.sent.iter().map(|batch| batch.get_query_time(rtt)).min()
    }

    /// Queues a query for each overdue batch. Returns whether one repeats an unanswered query.
    pub fn queue_queries(&mut self, rtt: Duration, now: Instant) -> bool {
        self.unsent_queries.clear();
        let mut is_repeated = false;
        for batch in self.sent.iter_mut().filter(|batch| batch.get_query_time(rtt) <= now) {
            is_repeated |= batch.query_count > 0;
            (batch.queried_at, batch.query_count) = (now, batch.query_count + 1);
            self.unsent_queries.push(batch.number);
        }
        is_repeated
    }

    /// Iterates over the due times of acknowledgements, each with whether it is deferrable.
    pub fn list_ack_times(&self) -> impl Iterator<Item = (Instant, bool)> {
        self.received.list_due_times()
    }

    /// Writes the next batch to the empty `buffer`. Data is sent only if `max_count` is above 0.
    /// Returns the length of its datagrams, and whether it will be acknowledged.
    pub fn poll_transmit(
        &mut self,
        mtu: u16,
        max_count: usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<(usize, bool)> {
        #[cfg(feature = "fault-injection")]
        if let Some(frames) = self.injected_frames.pop_front() {
            let header = self.create_header(0, 1);
            self.sealer.seal_datagram(header, buffer, |buffer| buffer.extend(frames));
            self.next_number += 1;
            return Some((buffer.len(), false));
        }
        let (ranges, datagram_len) = match self.lost_ranges.is_empty() {
            true => (&mut self.unsent_ranges, usize::from(mtu)),
            false => (&mut self.lost_ranges, MIN_DATAGRAM_LEN),
        };
        let content = if let Some(front) = ranges.front_mut().filter(|_| max_count > 0) {
            let max_len = max_count.min(MAX_DATAGRAM_COUNT) * (datagram_len - DATA_OVERHEAD);
            let range = front.split_to(max_len);
            ranges.pop_front_if(|front| front.range.is_empty());
            self.write_data(&range, datagram_len, buffer, now);
            Some(Content::Data(range))
        } else if !self.unsent_aborts.is_empty()
            || !self.unsent_queries.is_empty()
            || self.list_ack_times().any(|(due_at, _)| due_at <= now)
        {
            let aborts = self.write_control(buffer, now);
            (!aborts.is_empty()).then_some(Content::Aborts(aborts))
        } else {
            return None;
        };
        let (number, is_acknowledged) = (self.next_number, content.is_some());
        self.next_number += 1;
        self.sent.extend(content.map(|content| SentBatch {
            number,
            content,
            len: buffer.len(),
            datagram_len,
            sent_at: now,
            queried_at: now,
            query_count: 0,
        }));
        Some((datagram_len, is_acknowledged))
    }

    fn write_data(
        &mut self,
        range: &BlockRange,
        datagram_len: usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) {
        let (content_len, end) = (datagram_len - DATA_OVERHEAD, range.range.end);
        let count = range.range.len().div_ceil(content_len).max(1) as u8;
        for index in 0..count {
            let offset = range.range.start + usize::from(index) * content_len;
            let header = self.create_header(index, count);
            self.sealer.seal_datagram(header, buffer, |buffer| {
                if count == 1 {
                    let max_count = (content_len - range.range.len()) / MAX_CONTROL_FRAME_LEN;
                    let acks = std::iter::from_fn(|| self.received.pop_ack(now)).take(max_count);
                    acks.for_each(|ack| Frame::Ack(ack).encode(buffer));
                }
                Frame::Data { block: range.get_info(), offset, content: &[] }.encode(buffer);
                range.copy_bytes(offset..end.min(offset + content_len), buffer);
            });
        }
    }

    /// Writes one datagram without data, and returns the aborts in it.
    fn write_control(&mut self, buffer: &mut Vec<u8>, now: Instant) -> Vec<Abort> {
        const MAX_FRAME_COUNT: usize = (MIN_DATAGRAM_LEN - DATA_OVERHEAD) / MAX_CONTROL_FRAME_LEN;
        let abort_count = self.unsent_aborts.len().min(MAX_FRAME_COUNT / 2);
        let aborts = Vec::from_iter(self.unsent_aborts.drain(..abort_count));
        let header = self.create_header(0, u8::from(abort_count > 0));
        // Aborts come last, since a receiver at its stream limit drops the rest of the datagram.
        let frames = std::iter::from_fn(|| self.received.pop_ack(now).map(Frame::Ack))
            .chain(std::iter::from_fn(|| self.unsent_queries.pop().map(Frame::Query)))
            .take(MAX_FRAME_COUNT - abort_count)
            .chain(aborts.iter().copied().map(Frame::Abort));
        self.sealer.seal_datagram(header, buffer, |buffer| {
            frames.for_each(|frame| frame.encode(buffer));
        });
        aborts
    }

    fn create_header(&self, index: u8, count: u8) -> Header {
        Header { session_id: self.remote_id, batch_number: self.next_number, index, count }
    }

    /// Decrypts `datagram`, which starts with `header`, and returns its frames if it is authentic.
    pub fn open_datagram<'a>(
        &mut self,
        header: Header,
        datagram: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        self.opener.open_datagram(header, datagram)
    }

    /// Notes that all frames of the datagram with `header` have been processed.
    pub fn record_datagram(&mut self, header: Header, now: Instant) {
        self.received.record_datagram(header, now);
    }

    pub fn handle_query(&mut self, batch_number: u32, now: Instant) {
        self.received.record_query(batch_number, now);
    }

    /// Ends a batch and queues what it has lost. Returns its outcome and the stream of its data, or
    /// `None` if it is not in flight.
    pub fn handle_ack(
        &mut self,
        ack: Ack,
        now: Instant,
    ) -> Option<(BatchOutcome, Option<StreamId>)> {
        let position = self.sent.iter().position(|batch| batch.number == ack.batch_number)?;
        let SentBatch { content, len, datagram_len, sent_at, queried_at, .. } =
            self.sent.remove(position)?;
        let lost_indices =
            (0..len.div_ceil(datagram_len)).filter(|index| ack.received_mask >> index & 1 == 0);
        let get_len = |index| datagram_len.min(len - index * datagram_len);
        let lost_len: usize = lost_indices.clone().map(get_len).sum();
        if get_len(0) > MIN_DATAGRAM_LEN && len - lost_len < get_len(0) {
            self.black_hole_at = Some(now);
        }
        let mut stream_id = None;
        match content {
            Content::Data(range) => {
                stream_id = Some(range.get_info().stream_id);
                let content_len = datagram_len - DATA_OVERHEAD;
                let mut previous_index = None;
                for index in lost_indices {
                    let start = range.range.start + index * content_len;
                    let end = range.range.end.min(start + content_len);
                    let is_adjacent = previous_index.replace(index) == Some(index.wrapping_sub(1));
                    match self.lost_ranges.back_mut().filter(|_| is_adjacent) {
                        Some(previous) => previous.range.end = end,
                        None => self.lost_ranges.push_back(range.with_range(start..end)),
                    }
                }
            }
            Content::Aborts(aborts) if lost_len > 0 => self.unsent_aborts.extend(aborts),
            Content::Aborts(_) | Content::Discarded => {}
        }
        let outcome = BatchOutcome {
            sent_at,
            answered_sent_at: if lost_len == len { queried_at } else { sent_at },
            ack_delay: ack.delay,
            acked_bytes: (len - lost_len) as u64,
            lost_bytes: lost_len as u64,
        };
        Some((outcome, stream_id))
    }
}
