//! Forward error correction for long streams, so that a single lost packet costs no round trip.
//!
//! Both ends cut a stream into rows of [`WIDTH`] bytes and keep the XOR of all rows so far. The sender
//! transmits its sum now and then in QUIC DATAGRAM frames (RFC 9221). A packet carries less than a
//! row, so its bytes are the difference of the two sums. QUIC still retransmits them, and congestion
//! control still sees the loss. See `journal/stream-parity.md`.

use std::{ops::Range, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use quinn_proto::{StreamId, VarInt, coding::Codec};

use crate::mtu::ETHERNET_MTU;

const WIDTH: usize = ETHERNET_MTU as usize;
/// A row exceeds a packet's payload, so a sum travels as two [`ParityFrame`]s.
const HALF_WIDTH: usize = WIDTH / 2;
/// An upper bound on the bytes that the two frames take in packets.
pub(crate) const PARITY_LEN: usize = WIDTH + 48;
/// The least data between two sums while more is queued, and before the first. It exceeds a shard
/// of the full network, whose quorum does not wait for a retransmission.
const INTERVAL_BYTES: u64 = 96 << 10;
/// The same once the queue is empty, since the writer may now wait for an answer.
const MIN_FLUSH_BYTES: u64 = 16 << 10;
/// On a shorter path, retransmission costs little more than the sums' share of the link.
const MIN_RTT: Duration = Duration::from_millis(20);

/// Returns whether the streams of a path keep sums. If its ends disagree, they recover nothing.
pub(crate) fn is_parity_useful(min_rtt: Duration, mtu: u16) -> bool {
    min_rtt >= MIN_RTT && mtu <= ETHERNET_MTU
}

/// The XOR of a stream's rows up to `end`.
#[derive(Default)]
pub(crate) struct RowSum {
    /// As long as the stream, up to `WIDTH`.
    columns: Vec<u8>,
    end: u64,
}

impl RowSum {
    /// Adds the stream's next bytes.
    pub fn append(&mut self, data: &[u8]) {
        let column = get_column(self.end);
        self.end += data.len() as u64;
        self.columns.resize(self.end.min(WIDTH as u64) as usize, 0);
        let (head, rows) = data.split_at(data.len().min(WIDTH - column));
        xor_into(&mut self.columns[column..], head);
        rows.chunks(WIDTH).for_each(|row| xor_into(&mut self.columns, row));
    }

    /// Returns missing bytes that start at `self.end`, if `frame` and the `later_chunks` determine
    /// them. The chunks are disjoint, and sorted by their stream offsets.
    pub fn recover_bytes<'a>(
        &self,
        frame: &ParityFrame,
        later_chunks: impl Iterator<Item = (u64, &'a [u8])> + Clone,
    ) -> Option<Bytes> {
        let (column, columns) = (get_column(self.end), frame.get_columns());
        if self.end >= frame.end || !columns.contains(&column) {
            return None;
        }
        let later_chunks = later_chunks.take_while(|(offset, _)| *offset < frame.end);
        let gap_end = later_chunks.clone().next().map_or(frame.end, |(offset, _)| offset);
        // Within one row of `self.end`, no other byte shares a column with the missing ones.
        let mut sum = Self { columns: self.columns.clone(), end: self.end + WIDTH as u64 };
        for (offset, chunk) in later_chunks {
            let start = sum.end.checked_sub(offset)? as usize;
            let end = chunk.len().min((frame.end - offset) as usize);
            sum.append(chunk.get(start..end).unwrap_or_default());
        }
        if sum.end < frame.end {
            return None;
        }
        let len = (columns.end - column).min((gap_end - self.end) as usize);
        let mut bytes = frame.sum[column - columns.start..][..len].to_vec();
        xor_into(&mut bytes, sum.columns.get(column..).unwrap_or_default());
        Some(bytes.into())
    }
}

fn get_column(offset: u64) -> usize {
    (offset % WIDTH as u64) as usize
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Half of the columns of a sender's [`RowSum`].
pub(crate) struct ParityFrame {
    pub end: u64,
    /// Whether the stream ends at `end`.
    pub is_final: bool,
    half_index: usize,
    sum: Box<[u8; HALF_WIDTH]>,
}

impl ParityFrame {
    /// Returns `None` for a malformed frame.
    pub fn decode(mut datagram: &[u8]) -> Option<(StreamId, Self)> {
        let id = StreamId::decode(&mut datagram).ok()?;
        let end = VarInt::decode(&mut datagram).ok()?.into_inner();
        let flags = datagram.try_get_u8().ok().filter(|flags| *flags < 4)?;
        let sum = Box::new(datagram.try_into().ok()?);
        Some((id, Self { end, is_final: flags & 2 != 0, half_index: usize::from(flags & 1), sum }))
    }

    fn get_columns(&self) -> Range<usize> {
        self.half_index * HALF_WIDTH..(self.half_index + 1) * HALF_WIDTH
    }
}

/// The sending side of one stream.
#[derive(Default)]
pub(crate) struct ParityEncoder {
    sum: RowSum,
    /// The `end` of the latest frames.
    sent_end: u64,
}

impl ParityEncoder {
    pub fn append(&mut self, data: &[u8]) {
        self.sum.append(data);
    }

    /// Returns whether a sum is due after `len` further bytes, which may empty the queue and end the
    /// stream.
    pub fn is_due(&self, len: usize, is_queue_empty: bool, is_final: bool) -> bool {
        let min_len = match (self.sent_end > 0 && is_queue_empty, is_final) {
            (false, _) => INTERVAL_BYTES,
            (true, false) => MIN_FLUSH_BYTES,
            (true, true) => 0,
        };
        self.sum.end + len as u64 - self.sent_end >= min_len
    }

    /// Returns the frames of the current sum.
    pub fn encode_frames(&mut self, id: StreamId, is_final: bool) -> impl Iterator<Item = Bytes> {
        self.sent_end = self.sum.end;
        let end = VarInt::from_u64(self.sum.end).expect("quinn has accepted the bytes up to end");
        (0..).zip(self.sum.columns.chunks(HALF_WIDTH)).map(move |(half_index, half)| {
            let mut frame = Vec::with_capacity(PARITY_LEN / 2);
            id.encode(&mut frame);
            end.encode(&mut frame);
            frame.put_u8(u8::from(is_final) << 1 | half_index);
            frame.put_slice(half);
            frame.into()
        })
    }
}

#[cfg(test)]
mod tests {
    use quinn_proto::{Dir, Side};

    use super::*;

    const LEN: usize = 20_000;

    /// Returns whether the bytes of `gaps[0]` are recovered, and checks all that are.
    fn recover_first_gap(gaps: &[Range<usize>]) -> bool {
        let mut content = vec![0; LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        let mut encoder = ParityEncoder::default();
        content.chunks(7_001).for_each(|chunk| encoder.append(chunk));
        let frames: Vec<_> = (encoder.encode_frames(StreamId::new(Side::Client, Dir::Bi, 0), true))
            .map(|datagram| ParityFrame::decode(&datagram).unwrap().1)
            .collect();
        let ends = gaps[1..].iter().map(|gap| gap.start).chain([LEN]);
        let chunks =
            gaps.iter().zip(ends).map(|(gap, end)| (gap.end as u64, &content[gap.end..end]));
        let mut sum = RowSum::default();
        sum.append(&content[..gaps[0].start]);
        while let Some(bytes) =
            frames.iter().find_map(|frame| sum.recover_bytes(frame, chunks.clone()))
        {
            assert!(bytes == content[sum.end as usize..][..bytes.len()], "{gaps:?}");
            sum.append(&bytes);
            if sum.end == gaps[0].end as u64 {
                return true;
            }
        }
        false
    }

    #[test]
    fn gap_is_recovered_only_if_no_other_missing_byte_shares_its_columns() {
        for start in (0..LEN - 2 * WIDTH).step_by(97) {
            let create_gap = |offset, len| start + offset..start + offset + len;
            assert!(recover_first_gap(&[create_gap(0, 1)]));
            assert!(recover_first_gap(&[create_gap(0, WIDTH)]));
            assert!(recover_first_gap(&[create_gap(0, 100), create_gap(200, 100)]));
            assert!(!recover_first_gap(&[create_gap(0, WIDTH + 1)]));
            assert!(!recover_first_gap(&[create_gap(0, 100), create_gap(WIDTH, 100)]));
        }
        assert!(recover_first_gap(&[LEN - WIDTH..LEN - 100, LEN - 1..LEN]));
    }

    #[test]
    fn frame_needs_known_flags_and_exactly_half_a_row() {
        let decode = |flags, len| ParityFrame::decode(&[vec![0, 9, flags], vec![7; len]].concat());
        assert!(decode(3, HALF_WIDTH).is_some_and(|(_, frame)| frame.end == 9 && frame.is_final));
        for (flags, len) in [(4, HALF_WIDTH), (0, HALF_WIDTH - 1), (0, HALF_WIDTH + 1), (0, 0)] {
            assert!(decode(flags, len).is_none());
        }
    }
}
