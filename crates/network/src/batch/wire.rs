//! The format of a batch's datagrams.
//!
//! If the ALPN ends in `/batch` or `/batch/2`, either validator may carry a short stream in
//! datagrams of its own, beside the QUIC packets. The stream's bytes are unchanged. Those of any
//! other peer are reset. Integers in this section are big-endian.
//!
//! Each direction exports 40 bytes from TLS, with the label `EXPORTER-coreguard-batch` and a
//! context byte that is 0 if the sender dialed, and otherwise 1. The low 46 bits of the first 8
//! bytes are the *session ID*, and the rest is the secret. A datagram therefore starts with two
//! zero bits, which no QUIC packet does.
//!
//! A *batch* is up to 64 datagrams with consecutive data. Each starts with the session ID in 6
//! bytes, the batch number in 4, its index and the batch's datagram count. These 12 bytes are the
//! nonce with which AES-128-GCM seals the frames, without associated data. The key is the first
//! half of the secret's keyed BLAKE3 hash of the batch number divided by 65,536, as 4 bytes. A
//! count of 0 marks one datagram that is not acknowledged.
//!
//! | Type | Frame | Fields and their lengths in bytes |
//! |---|---|---|
//! | 0, 1 | Data; 1 if the stream ends with the block | Stream ID 4, block index 1, block length 3, offset 3, and content up to the end |
//! | 2 | Acknowledgement | Batch number 4, mask 8 (bit i, of value 2^i, is datagram i), delay in microseconds 4 |
//! | 3 | Query, which asks for an acknowledgement | Batch number 4 |
//! | 4, 5 | Reset, stop | Stream ID 4, code 8 |
//!
//! Both directions of a stream use the ID of a unidirectional QUIC stream of its opener. Each
//! carries at most 512 KiB in 32 *blocks*, which follow each other by index. A peer may have 32
//! streams open. A batch is acknowledged once its last datagram, a later batch or a query has
//! arrived. The sender repeats in a new batch whatever an acknowledgement lacks.
//!
//! # Calls
//!
//! With `/batch/2`, a validator may also send a request of up to 12 KiB as a *call*, without a
//! stream. Each of its datagrams has a count of 0, its own batch number and one of these frames:
//!
//! | Type | Frame | Fields and their lengths in bytes |
//! |---|---|---|
//! | 6 | Request | Call ID 4, stream kind 1, request length 2, offset 2, and content up to the end |
//! | 7 | Reply | Call ID 4, and one message up to the end |
//! | 8 | Refusal | Call ID 4, code 8 |
//!
//! A request consists of length-prefixed messages, as on a stream. Nothing is acknowledged or
//! repeated, so a caller that gets no reply uses a stream. A receiver drops duplicate datagrams,
//! and the requests of a peer that has 16 unanswered.
//!
//! A call of CE 204 has the messages of that stream and then the aggregator's `Option<Validator
//! Index>`. A call of CE 255 has one message, `Work-Package Hash ++ Assurance`, and no reply. A
//! call of CE 226 has one message of the ledger's rounds, and an empty reply. A call of CE 239 has
//! one message, `ShardClaims`, and no reply.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quinn_proto::{StreamId, VarInt};

pub(super) const HEADER_LEN: usize = 12;
const SESSION_ID_LEN: usize = 6;
/// Clears the two highest bits of a datagram, of which every QUIC packet sets one (RFC 9443).
pub(super) const SESSION_ID_MASK: u64 = u64::MAX >> (66 - 8 * SESSION_ID_LEN);
/// The bytes of a [`Frame::Data`] that precede its content.
pub(super) const DATA_PREFIX_LEN: usize = 12;
/// The longest encoding of any other frame.
pub(super) const MAX_CONTROL_FRAME_LEN: usize = 17;
/// The bits of [`Ack::received_mask`].
pub(super) const MAX_DATAGRAM_COUNT: usize = 64;
/// The bytes of a [`Frame::Request`] that precede its content.
pub(super) const REQUEST_PREFIX_LEN: usize = 10;
const OFFSET_LEN: usize = 3;

const DATA: u8 = 0;
const FINAL_DATA: u8 = 1;
const ACK: u8 = 2;
const QUERY: u8 = 3;
const RESET: u8 = 4;
const STOP: u8 = 5;
const REQUEST: u8 = 6;
const REPLY: u8 = 7;
const REFUSAL: u8 = 8;

/// Returns whether `datagram` belongs to a batch, and not to QUIC.
pub(crate) fn is_batch_datagram(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|byte| byte >> 6 == 0)
}

/// Returns whether `frames` is a single frame of a call.
pub(crate) fn is_call_payload(mut frames: &[u8]) -> bool {
    matches!(frames.first(), Some(&(REQUEST | REPLY | REFUSAL)))
        && Frame::decode(&mut frames).is_some()
        && frames.is_empty()
}

/// The cleartext start of a datagram, which is also its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub session_id: u64,
    pub batch_number: u32,
    pub index: u8,
    /// The batch's datagrams, or 0 for a single one that is not acknowledged.
    pub count: u8,
}

impl Header {
    pub fn decode(mut datagram: &[u8]) -> Option<Self> {
        let header = Self {
            session_id: datagram.try_get_uint(SESSION_ID_LEN).ok()?,
            batch_number: datagram.try_get_u32().ok()?,
            index: datagram.try_get_u8().ok()?,
            count: datagram.try_get_u8().ok()?,
        };
        (header.index < header.count.max(1) && usize::from(header.count) <= MAX_DATAGRAM_COUNT)
            .then_some(header)
    }

    pub(super) fn encode(&self) -> [u8; HEADER_LEN] {
        let mut bytes = [0; HEADER_LEN];
        let mut output = &mut bytes[..];
        output.put_uint(self.session_id, SESSION_ID_LEN);
        output.put_u32(self.batch_number);
        output.put_slice(&[self.index, self.count]);
        bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// Part of a block. It extends to the end of the datagram.
    Data {
        block: BlockInfo,
        offset: usize,
        content: &'a [u8],
    },
    Ack(Ack),
    /// Asks for the [`Ack`] of the batch with this number.
    Query(u32),
    Abort(Abort),
    /// Part of a call's request. It extends to the end of the datagram.
    Request {
        request: RequestInfo,
        offset: usize,
        content: &'a [u8],
    },
    /// The whole reply to a call. It extends to the end of the datagram.
    Reply {
        call_id: u32,
        content: &'a [u8],
    },
    Refusal {
        call_id: u32,
        code: u64,
    },
}

/// What every datagram of a request repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestInfo {
    pub call_id: u32,
    pub kind: u8,
    pub len: u16,
}

/// What every datagram of a block repeats, so that any of them can arrive first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockInfo {
    pub stream_id: StreamId,
    pub index: u8,
    pub len: usize,
    /// Whether the stream ends with this block.
    pub is_final: bool,
}

/// The receiver's only report on a batch. The sender treats the other datagrams as lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ack {
    pub batch_number: u32,
    /// One bit per datagram index.
    pub received_mask: u64,
    /// The time since the last of them arrived.
    pub delay: Duration,
}

/// Ends one direction of a stream, as QUIC's RESET_STREAM or STOP_SENDING does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Abort {
    pub stream_id: StreamId,
    pub is_stop: bool,
    pub code: VarInt,
}

impl<'a> Frame<'a> {
    /// Consumes one frame of `input`. Returns `None` if it is empty or malformed.
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let (kind, subject) = (input.try_get_u8().ok()?, input.try_get_u32().ok()?);
        let stream_id = VarInt::from_u32(subject).into();
        Some(match kind {
            DATA | FINAL_DATA => {
                let index = input.try_get_u8().ok()?;
                let len = input.try_get_uint(OFFSET_LEN).ok()? as usize;
                let offset = input.try_get_uint(OFFSET_LEN).ok()? as usize;
                let block = BlockInfo { stream_id, index, len, is_final: kind == FINAL_DATA };
                let content = std::mem::take(input);
                (offset + content.len() <= len).then_some(Self::Data { block, offset, content })?
            }
            ACK => Self::Ack(Ack {
                batch_number: subject,
                received_mask: input.try_get_u64().ok()?,
                delay: Duration::from_micros(input.try_get_u32().ok()?.into()),
            }),
            QUERY => Self::Query(subject),
            RESET | STOP => {
                let code = VarInt::from_u64(input.try_get_u64().ok()?).ok()?;
                Self::Abort(Abort { stream_id, is_stop: kind == STOP, code })
            }
            REQUEST => {
                let (kind, len) = (input.try_get_u8().ok()?, input.try_get_u16().ok()?);
                let request = RequestInfo { call_id: subject, kind, len };
                let offset = usize::from(input.try_get_u16().ok()?);
                let content = std::mem::take(input);
                let is_within_request = offset + content.len() <= len.into();
                is_within_request.then_some(Self::Request { request, offset, content })?
            }
            REPLY => Self::Reply { call_id: subject, content: std::mem::take(input) },
            REFUSAL => Self::Refusal { call_id: subject, code: input.try_get_u64().ok()? },
            _ => return None,
        })
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let mut put_start = |kind, subject: u64| {
            output.put_u8(kind);
            output.put_u32(subject as u32);
        };
        match *self {
            Self::Data { block, offset, content } => {
                put_start(if block.is_final { FINAL_DATA } else { DATA }, block.stream_id.into());
                output.put_u8(block.index);
                output.put_uint(block.len as u64, OFFSET_LEN);
                output.put_uint(offset as u64, OFFSET_LEN);
                output.put_slice(content);
            }
            Self::Ack(Ack { batch_number, received_mask, delay }) => {
                put_start(ACK, batch_number.into());
                output.put_u64(received_mask);
                output.put_u32(delay.as_micros().try_into().unwrap_or(u32::MAX));
            }
            Self::Query(batch_number) => put_start(QUERY, batch_number.into()),
            Self::Abort(Abort { stream_id, is_stop, code }) => {
                put_start(if is_stop { STOP } else { RESET }, stream_id.into());
                output.put_u64(code.into());
            }
            Self::Request { request, offset, content } => {
                put_start(REQUEST, request.call_id.into());
                output.put_u8(request.kind);
                output.put_u16(request.len);
                output.put_u16(offset as u16);
                output.put_slice(content);
            }
            Self::Reply { call_id, content } => {
                put_start(REPLY, call_id.into());
                output.put_slice(content);
            }
            Self::Refusal { call_id, code } => {
                put_start(REFUSAL, call_id.into());
                output.put_u64(code);
            }
        }
    }
}
