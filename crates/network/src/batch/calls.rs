//! One connection's part of [calls](crate::CallSet): their datagrams, and the state that matches a
//! reply to its request.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::{
    MIN_DATAGRAM_LEN, Session,
    cipher::TAG_LEN,
    wire::{Frame, HEADER_LEN, REQUEST_PREFIX_LEN, RequestInfo},
};
use crate::engine::CallSetKey;

/// A longer request is likely to lose one of its datagrams, and gains little over a stream.
pub(crate) const MAX_REQUEST_LEN: usize = 12 << 10;
/// The bytes of a datagram that are not part of the request.
const REQUEST_OVERHEAD: usize = HEADER_LEN + REQUEST_PREFIX_LEN + TAG_LEN;
/// A reply is one datagram on every path.
pub(crate) const MAX_REPLY_LEN: usize = MIN_DATAGRAM_LEN - REQUEST_OVERHEAD;
/// The peer's calls that may await a reply. Further requests are dropped.
const MAX_SERVED_COUNT: usize = 16;
/// The most recent calls whose replies are recognized.
const MAX_SENT_COUNT: usize = 32;
/// The requests that may be incomplete. A further one replaces the oldest.
const MAX_PARTIAL_COUNT: usize = 4;
/// Added to one and a quarter of the expected reply time, for the peer's disk.
const REPLY_MARGIN: Duration = Duration::from_millis(60);
/// One pause of the peer must not delay the recovery of many later losses.
const MAX_REPLY_TIME: Duration = Duration::from_secs(3);

/// A call that awaits its reply.
pub(crate) struct SentCall {
    pub id: u32,
    pub set: CallSetKey,
    pub tag: u16,
    pub sent_at: Instant,
    pub overdue_at: Instant,
}

struct PartialRequest {
    info: RequestInfo,
    buffer: Vec<u8>,
    received_len: usize,
}

#[derive(Default)]
pub(crate) struct Calls {
    next_id: u32,
    sent: VecDeque<SentCall>,
    /// The peak of the recent times from a request to its reply.
    reply_time: Duration,
    partial_requests: VecDeque<PartialRequest>,
    served_count: usize,
    /// One more than the highest batch number of a request's datagram.
    number_end: u64,
    /// Bit `i` is set if the datagram `i + 1` before `number_end` has arrived.
    number_mask: u128,
}

impl Calls {
    pub fn allocate_id(&mut self) -> u32 {
        self.next_id = self.next_id.wrapping_add(1);
        self.next_id
    }

    /// Returns how long a reply may take on a path with `min_rtt`.
    pub fn get_timeout(&self, min_rtt: Duration) -> Duration {
        self.reply_time.max(min_rtt) * 5 / 4 + REPLY_MARGIN
    }

    pub fn insert_sent(&mut self, call: SentCall) {
        if self.sent.len() == MAX_SENT_COUNT {
            self.sent.pop_front();
        }
        self.sent.push_back(call);
    }

    /// Returns the call that a reply with `call_id` ends.
    pub fn remove_sent(&mut self, call_id: u32, now: Instant) -> Option<SentCall> {
        let call = self.sent.remove(self.sent.iter().rposition(|call| call.id == call_id)?)?;
        self.reply_time = (self.reply_time * 3 / 4).max(now - call.sent_at).min(MAX_REPLY_TIME);
        Some(call)
    }

    /// Stores `content` from the datagram with `batch_number`, and returns the request if that
    /// completes it. [`Self::end_serving`] must then follow.
    pub fn insert_request_part(
        &mut self,
        batch_number: u32,
        info: RequestInfo,
        offset: usize,
        content: &[u8],
    ) -> Option<Bytes> {
        let len = usize::from(info.len);
        if len > MAX_REQUEST_LEN || !self.record_number(batch_number) {
            return None;
        }
        let position = self.partial_requests.iter().position(|request| request.info == info);
        let mut request = (position.and_then(|position| self.partial_requests.remove(position)))
            .unwrap_or_else(|| PartialRequest { info, buffer: vec![0; len], received_len: 0 });
        request.buffer[offset..][..content.len()].copy_from_slice(content);
        request.received_len += content.len();
        if request.received_len < len {
            if self.partial_requests.len() == MAX_PARTIAL_COUNT {
                self.partial_requests.pop_front();
            }
            self.partial_requests.push_back(request);
            return None;
        }
        (self.served_count < MAX_SERVED_COUNT).then(|| {
            self.served_count += 1;
            request.buffer.into()
        })
    }

    pub fn end_serving(&mut self) {
        self.served_count -= 1;
    }

    /// Returns `false` if the datagram with `batch_number` is a duplicate, or too old to tell.
    fn record_number(&mut self, batch_number: u32) -> bool {
        let new_end = self.number_end.max(u64::from(batch_number) + 1);
        let shift = u32::try_from(new_end - self.number_end).unwrap_or(u32::MAX);
        let mask = self.number_mask.unbounded_shl(shift);
        let bit = 1u128.unbounded_shl((new_end - 1) as u32 - batch_number);
        (self.number_end, self.number_mask) = (new_end, mask | bit);
        bit & !mask != 0
    }
}

impl Session {
    /// Appends at most `max_count` datagrams of `datagram_len` bytes to `buffer`, with `request`
    /// from `offset` on. Returns the offset of the rest.
    pub fn write_request(
        &mut self,
        (info, request): (RequestInfo, &[u8]),
        mut offset: usize,
        (datagram_len, max_count): (usize, usize),
        buffer: &mut Vec<u8>,
    ) -> usize {
        for content in request[offset..].chunks(datagram_len - REQUEST_OVERHEAD).take(max_count) {
            self.write_unacknowledged(Frame::Request { request: info, offset, content }, buffer);
            offset += content.len();
        }
        offset
    }

    /// Appends a datagram with only `frame` to `buffer`.
    pub fn write_unacknowledged(&mut self, frame: Frame, buffer: &mut Vec<u8>) {
        let header = self.create_header(0, 0);
        self.sealer.seal_datagram(header, buffer, |buffer| frame.encode(buffer));
        self.next_number += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_and_very_old_datagrams_are_dropped() {
        let mut calls = Calls::default();
        let numbers = [0, 0, 5, 3, 3, 5, 131, 4, 3, u32::MAX, 131];
        let expected = [true, false, true, true, false, false, true, true, false, true, false];
        assert_eq!(numbers.map(|number| calls.record_number(number)), expected);
    }
}
