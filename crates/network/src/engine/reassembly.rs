//! Stream data that follows a gap.
//!
//! quinn closes a connection once a stream buffers data behind more than 1,024 gaps. The first
//! bundle to a distant peer with a slower link causes more, because that link drops every other
//! packet for a round trip. Such data therefore leaves quinn unordered, and waits here, until the gap
//! is retransmitted or recovered from parity.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quinn_proto::{Chunk, ReadError};

use crate::{
    parity::{ParityFrame, RowSum},
    quic::STREAM_WINDOW_BYTES,
};

/// The least mean length of held chunks. Shorter ones would use more memory than is charged.
const MIN_MEAN_CHUNK_LEN: usize = 256;
/// Chunks that may be held whatever their length, as in quinn.
const MIN_CHUNK_LIMIT: usize = 2_048;
/// Covers the data of a long round trip, which may wait behind a gap that parity cannot fill.
const MAX_PARITY_FRAMES: usize = 256;
/// Bounds the work of one attempt at recovery.
const MAX_RECOVERY_SPAN: u64 = 384 << 10;
/// With fewer bytes behind it, a gap is probably reordering, or a loss that parity recovers.
const MIN_PEEKED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Reassembly {
    /// Whether the stream is read unordered, which quinn cannot revert. Set it only after an ordered
    /// read has blocked. Earlier, quinn may hold duplicates of bytes that were read. It would count
    /// those twice, and then report the end of the stream too early or never.
    pub is_enabled: bool,
    /// The stream offset of the next byte for the reader.
    offset: u64,
    /// Covers the bytes before `offset`, if the stream uses parity.
    read_sum: Option<RowSum>,
    /// In the order of arrival.
    parity_frames: VecDeque<ParityFrame>,
    /// The length of the stream, if a parity frame has stated it.
    final_offset: Option<u64>,
    /// By stream offset. quinn returns each byte once.
    chunks: BTreeMap<u64, Bytes>,
    held_bytes: usize,
    /// The stream offset up to which [`Self::peek_chunks`] has returned `chunks`.
    peeked_offset: u64,
    /// Whether quinn has reported the end of the stream, and thereby forgotten it.
    is_finished: bool,
}

impl Reassembly {
    pub fn new(has_parity: bool) -> Self {
        Self { read_sum: has_parity.then(RowSum::default), ..Self::default() }
    }

    /// Returns whether the peer has sent more behind a gap than flow control would have allowed, or
    /// has sent it in tiny frames.
    pub fn is_over_limit(&self) -> bool {
        self.held_bytes > 2 * STREAM_WINDOW_BYTES as usize
            || self.chunks.len() > MIN_CHUNK_LIMIT + self.held_bytes / MIN_MEAN_CHUNK_LEN
    }

    /// Returns whether quinn has yet to report the end of the stream.
    pub fn is_ahead_of_quic(&self) -> bool {
        !self.is_finished
    }

    pub fn has_parity_frames(&self) -> bool {
        !self.parity_frames.is_empty()
    }

    pub fn insert_parity(&mut self, frame: ParityFrame) {
        if self.read_sum.is_none() {
            return;
        }
        if frame.is_final {
            self.final_offset = Some(frame.end);
        }
        if self.parity_frames.len() == MAX_PARITY_FRAMES {
            self.parity_frames.pop_front();
        }
        self.parity_frames.push_back(frame);
    }

    /// Returns the next 1 to `max_len` bytes, or `None` at the end of the stream.
    pub fn read_chunk(
        &mut self,
        mut read_quic: impl FnMut(usize) -> Result<Option<Chunk>, ReadError>,
        max_len: usize,
    ) -> Result<Option<Bytes>, ReadError> {
        let offset = self.offset;
        let bytes = loop {
            if let Some(mut bytes) = self.chunks.remove(&offset) {
                if bytes.len() > max_len {
                    self.chunks.insert(offset + max_len as u64, bytes.split_off(max_len));
                }
                self.held_bytes -= bytes.len();
                break bytes;
            }
            if self.is_finished {
                return Ok(None);
            }
            match read_quic(if self.is_enabled { usize::MAX } else { max_len }) {
                Ok(Some(Chunk { offset: chunk_offset, bytes })) => {
                    // The retransmission of recovered bytes is skipped.
                    let skipped_len = offset.saturating_sub(chunk_offset);
                    match bytes.get(skipped_len as usize..).unwrap_or_default() {
                        [] => {}
                        _ if chunk_offset == offset && bytes.len() <= max_len => break bytes,
                        // The copy frees the buffer that the packet shares with others.
                        new_bytes => self.hold_chunk(chunk_offset + skipped_len, new_bytes),
                    }
                }
                Ok(None) => self.is_finished = true,
                Err(ReadError::Blocked) if self.final_offset == Some(offset) => return Ok(None),
                Err(ReadError::Blocked) if self.is_enabled => {
                    let mut bytes = self.recover_bytes().ok_or(ReadError::Blocked)?;
                    // Holding the rest would overlap its retransmission.
                    bytes.truncate(max_len);
                    break bytes;
                }
                Err(error) => return Err(error),
            }
        };
        self.offset += bytes.len() as u64;
        if let Some(sum) = &mut self.read_sum {
            sum.append(&bytes);
        }
        Ok(Some(bytes))
    }

    /// Returns the held chunks that follow those of earlier calls, each with its distance from the
    /// next byte for the reader. They stay held.
    pub fn peek_chunks(&mut self) -> Vec<(usize, Bytes)> {
        let mut chunks = Vec::new();
        if self.held_bytes >= MIN_PEEKED_BYTES {
            for (offset, bytes) in self.chunks.range(self.peeked_offset..) {
                self.peeked_offset = offset + bytes.len() as u64;
                chunks.push(((offset - self.offset) as usize, bytes.clone()));
            }
        }
        chunks
    }

    fn hold_chunk(&mut self, offset: u64, bytes: &[u8]) {
        self.held_bytes += bytes.len();
        self.chunks.insert(offset, Bytes::copy_from_slice(bytes));
    }

    /// Returns the first missing bytes, if one of the two nearest sums determines them.
    fn recover_bytes(&mut self) -> Option<Bytes> {
        let offset = self.offset;
        self.parity_frames.retain(|frame| frame.end > offset);
        let chunks = self.chunks.iter().map(|(offset, bytes)| (*offset, &bytes[..]));
        (self.parity_frames.iter().take(4))
            .filter(|frame| frame.end - offset <= MAX_RECOVERY_SPAN)
            .find_map(|frame| self.read_sum.as_ref()?.recover_bytes(frame, chunks.clone()))
    }

    /// Frees the held data. The stream can no longer reach its end.
    pub fn discard_chunks(&mut self) {
        self.is_finished &= self.chunks.is_empty();
        (self.chunks, self.held_bytes, self.parity_frames) = Default::default();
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
