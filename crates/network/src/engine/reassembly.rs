//! Stream data that follows a gap.
//!
//! quinn closes a connection once a stream buffers data behind more than 1,024 gaps. The first
//! bundle to a distant peer with a slower link causes more, because that link drops every other
//! packet for a round trip. Such data therefore leaves quinn unordered, and waits here.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::{Chunk, ReadError};

use crate::quic::STREAM_WINDOW_BYTES;

/// The least mean length of held chunks. Shorter ones would use more memory than is charged.
const MIN_MEAN_CHUNK_LEN: usize = 256;
/// Chunks that may be held whatever their length, as in quinn.
const MIN_CHUNK_LIMIT: usize = 2_048;

#[derive(Default)]
pub(super) struct Reassembly {
    /// Whether the stream is read unordered, which quinn cannot revert.
    pub is_enabled: bool,
    /// The stream offset of the next byte for the reader.
    offset: u64,
    /// By stream offset. quinn returns each byte once.
    chunks: BTreeMap<u64, Bytes>,
    held_bytes: usize,
    /// Whether quinn has reported the end of the stream, and thereby forgotten it.
    is_finished: bool,
}

impl Reassembly {
    /// Returns whether the peer has sent more behind a gap than flow control would have allowed, or
    /// has sent it in tiny frames.
    pub fn is_over_limit(&self) -> bool {
        self.held_bytes > 2 * STREAM_WINDOW_BYTES as usize
            || self.chunks.len() > MIN_CHUNK_LIMIT + self.held_bytes / MIN_MEAN_CHUNK_LEN
    }

    /// Returns the next 1 to `max_len` bytes, or `None` at the end of the stream.
    pub fn read_chunk(
        &mut self,
        mut read_quic: impl FnMut(usize) -> Result<Option<Chunk>, ReadError>,
        max_len: usize,
    ) -> Result<Option<Bytes>, ReadError> {
        let bytes = loop {
            if let Some(mut bytes) = self.chunks.remove(&self.offset) {
                if bytes.len() > max_len {
                    self.chunks.insert(self.offset + max_len as u64, bytes.split_off(max_len));
                }
                self.held_bytes -= bytes.len();
                break bytes;
            }
            if self.is_finished {
                return Ok(None);
            }
            match read_quic(if self.is_enabled { usize::MAX } else { max_len })? {
                Some(chunk) if chunk.offset == self.offset && chunk.bytes.len() <= max_len => {
                    break chunk.bytes;
                }
                Some(chunk) => {
                    self.held_bytes += chunk.bytes.len();
                    // The copy frees the buffer that the packet shares with others.
                    self.chunks.insert(chunk.offset, Bytes::copy_from_slice(&chunk.bytes));
                }
                None => self.is_finished = true,
            }
        };
        self.offset += bytes.len() as u64;
        Ok(Some(bytes))
    }

    /// Frees the held data. The stream can no longer reach its end.
    pub fn discard_chunks(&mut self) {
        self.is_finished &= self.chunks.is_empty();
        (self.chunks, self.held_bytes) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_behind_a_gap_is_limited_in_bytes_and_in_chunks() {
        for (chunk_len, chunk_count, is_over_limit) in
            [(1_200, 10_000, false), (1 << 20, 33, true), (1, 2_000, false), (1, 3_000, true)]
        {
            let bytes = Bytes::from(vec![0; chunk_len as usize]);
            let mut chunks = (1..=chunk_count)
                .map(|index| Chunk { offset: index * chunk_len, bytes: bytes.clone() });
            let mut reassembly = Reassembly { is_enabled: true, ..Default::default() };
            let read_quic = |_| chunks.next().map(Some).ok_or(ReadError::Blocked);
            assert_eq!(reassembly.read_chunk(read_quic, 100), Err(ReadError::Blocked));
            assert_eq!(reassembly.is_over_limit(), is_over_limit, "{chunk_count} of {chunk_len}");
        }
    }
}
