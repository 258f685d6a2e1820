//! The receiving direction of streams.

use std::task::{Context, Poll, Waker};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Chunks, ReadError};

use super::{Engine, StreamKey, streams::encode_varint, wake};
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct ReceiveState {
    pub waker: Option<Waker>,
    /// How the direction ended. quinn reports that only once.
    outcome: Option<Result<()>>,
    /// The error to report once the data that has arrived is used up.
    failure: Option<Error>,
}

impl ReceiveState {
    pub fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
        wake(&mut self.waker);
    }
}

impl Engine {
    /// Reads exactly `len` bytes, collecting them in `partial` across calls. Returns `None` if the
    /// stream ends before the first of them.
    pub fn poll_read(
        &mut self,
        context: &Context,
        key: StreamKey,
        len: usize,
        partial: &mut BytesMut,
    ) -> Poll<Result<Option<Bytes>>> {
        let result = self.try_read(key, len, partial);
        if result.is_pending() {
            self.streams[key].receive.waker = Some(context.waker().clone());
            self.announce_stream(key);
        }
        result
    }

    pub(super) fn try_read(
        &mut self,
        key: StreamKey,
        len: usize,
        partial: &mut BytesMut,
    ) -> Poll<Result<Option<Bytes>>> {
        let stream = &mut self.streams[key];
        let connection_key = stream.connection;
        let mut result = Err(ReadError::Blocked);
        let (mut has_credit_to_send, mut read_len) = (false, 0);
        if stream.receive.outcome.is_none()
            && let Ok(mut chunks) =
                self.connections[connection_key].quic.recv_stream(stream.id).read(true)
        {
            let previous_len = partial.len();
            result = fill_from_chunks(&mut chunks, len, partial);
            has_credit_to_send = chunks.finalize().should_transmit();
            let filled_len = if matches!(result, Ok(Some(_))) { len } else { partial.len() };
            read_len = filled_len - previous_len;
        }
        self.credit_unread(connection_key, read_len);
        let state = &mut self.streams[key].receive;
        match result {
            Ok(None) => state.outcome = Some(Ok(())),
            Err(ReadError::Reset(code)) => state.outcome = Some(Err(Error::Reset(code.into()))),
            _ => {}
        }
        let poll = match (result, &state.outcome, &state.failure) {
            (Ok(Some(data)), ..) => Poll::Ready(Ok(Some(data))),
            (_, Some(Ok(())), _) if partial.is_empty() => Poll::Ready(Ok(None)),
            (_, Some(Ok(())), _) => Poll::Ready(Err(Error::UnexpectedEnd)),
            (_, Some(Err(error)), _) | (_, None, Some(error)) => Poll::Ready(Err(error.clone())),
            (_, None, None) => Poll::Pending,
        };
        if has_credit_to_send {
            self.mark_dirty(connection_key);
        }
        poll
    }

    pub fn stop_receiving(&mut self, key: StreamKey, code: u64) {
        // If only the end of the stream is unread, consuming it saves a STOP_SENDING packet.
        let _ = self.try_read(key, 1, &mut BytesMut::new());
        let stream = &mut self.streams[key];
        if stream.receive.outcome.is_some() {
            return;
        }
        stream.receive.outcome = Some(Err(Error::StreamClosed));
        wake(&mut stream.receive.waker);
        let connection_key = stream.connection;
        let quic = &mut self.connections[connection_key].quic;
        if quic.recv_stream(stream.id).stop(encode_varint(code)).is_ok() {
            self.mark_dirty(connection_key);
        }
    }
}

/// Returns `len` bytes, without a copy if one chunk has them all, or `None` at the end of the stream.
fn fill_from_chunks(
    chunks: &mut Chunks,
    len: usize,
    partial: &mut BytesMut,
) -> Result<Option<Bytes>, ReadError> {
    while partial.len() < len {
        let Some(chunk) = chunks.next(len - partial.len())? else { return Ok(None) };
        if chunk.bytes.len() == len {
            return Ok(Some(chunk.bytes));
        }
        partial.reserve(len - partial.len());
        partial.extend_from_slice(&chunk.bytes);
    }
    Ok(Some(std::mem::take(partial).freeze()))
}
