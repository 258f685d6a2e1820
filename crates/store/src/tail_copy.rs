//! Protects the acknowledged items in a log's last block, which the next append writes again.
//!
//! A log starts with two *tail copies*. Each append writes its last, partial block to the older one,
//! before the same sync. A power loss can destroy the blocks of that append, but not the other copy.

use bytes::{Buf, BufMut, Bytes};

use crate::Error;
use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment};
use crate::directory::NamedFile;
use crate::frame::Salt;

/// A frame with an offset and less than one block.
const COPY_LEN: usize = 2 * DIRECT_ALIGNMENT;
/// The offset of a log's first item.
pub const TAIL_COPIES_LEN: usize = 2 * COPY_LEN;
/// No item has this position, so a reader of items skips the copies as damage.
const FRAME_POSITION: u64 = u64::MAX;

/// The newest tail copy of a log.
pub struct TailCopy {
    salt: Salt,
    index: usize,
    /// The bytes after the log's last whole block.
    tail: Vec<u8>,
}

impl TailCopy {
    /// Encodes the first copy into the new log `data`, which starts with `TAIL_COPIES_LEN` zeros.
    pub fn initialize_log(salt: Salt, data: &mut [u8]) -> Self {
        let end = data.len() as u64;
        let copy = Self { salt, index: 0, tail: get_tail(data, end) };
        let frame = copy.encode_frame(end);
        data[..frame.len()].copy_from_slice(&frame);
        copy
    }

    /// Writes and returns the other copy, for an append of `data` that ends at `end`. It does not sync.
    pub fn write_next(&self, file: &NamedFile, data: &[u8], end: u64) -> Result<Self, Error> {
        let tail = get_tail(&[&self.tail, data].concat(), end);
        let next = Self { salt: self.salt, index: 1 - self.index, tail };
        file.write(&next.encode_frame(end), (next.index * COPY_LEN) as u64)?;
        Ok(next)
    }

    fn encode_frame(&self, end: u64) -> Vec<u8> {
        let mut frame = Vec::with_capacity(COPY_LEN);
        self.salt.encode_frame(&mut frame, FRAME_POSITION, |body| {
            body.put_u64(end - self.tail.len() as u64);
            body.put_slice(&self.tail);
        });
        // A partial write of an unreadable block would fail.
        frame.resize(frame.len().next_multiple_of(DIRECT_ALIGNMENT), 0);
        frame
    }
}

fn get_tail(data: &[u8], end: u64) -> Vec<u8> {
    data[data.len() - get_misalignment(end)..].to_vec()
}

/// Returns the log `data` with the content of its intact tail copies, if that differs from `data`.
pub fn restore_tail(salt: Salt, data: &Bytes) -> Option<Bytes> {
    let decode_copy = |start: usize| {
        let mut tail = salt.decode_frame(&data.slice(start.min(data.len())..), FRAME_POSITION)?;
        let offset = tail.try_get_u64().ok()? as usize;
        // The copy of a failed append that was truncated ends after the file.
        (data.get(offset..)?.get(..tail.len())? != tail).then_some((offset, tail))
    };
    let mut restored = None;
    for (offset, tail) in [0, COPY_LEN].into_iter().filter_map(decode_copy) {
        restored.get_or_insert_with(|| data.to_vec())[offset..][..tail.len()]
            .copy_from_slice(&tail);
    }
    restored.map(Bytes::from)
}
