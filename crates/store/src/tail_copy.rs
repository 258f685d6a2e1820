//! Protects the acknowledged bytes in a file's last block, which the next append writes again.
//!
//! A log starts with two *tail copies*, and a section has them after its header's block. Each append
//! that ends inside a block writes that block to the older one, before the same sync. A power loss
//! can destroy the blocks of that append, but not the other copy.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Tail copy | a frame (position: 2⁶⁴ − 1) of the last block's offset 8 and its content. Appends write the two in turn. |

use bytes::{Buf, BufMut, Bytes};

use crate::Error;
use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment};
use crate::directory::NamedFile;
use crate::frame::{self, Salt};

/// A frame with an offset and less than one block.
const LOG_COPY_LEN: usize = 2 * DIRECT_ALIGNMENT;
const LOG_COPY_OFFSETS: [usize; 2] = [0, LOG_COPY_LEN];
/// The offset of a log's first item.
pub const TAIL_COPIES_LEN: usize = 2 * LOG_COPY_LEN;
/// Each copy of a section has one block, and no write of it touches the header's.
pub const SECTION_COPY_OFFSETS: [usize; 2] = [DIRECT_ALIGNMENT, 2 * DIRECT_ALIGNMENT];
/// The offset of a new section's first record.
pub const SECTION_RECORDS_START: usize = 3 * DIRECT_ALIGNMENT;
/// What a copy adds to its content. A section's tail must be that much shorter than a block.
pub const COPY_OVERHEAD_LEN: usize = frame::HEADER_LEN + size_of::<u64>();
/// No item or record has this position, so their readers skip the copies as damage.
const FRAME_POSITION: u64 = u64::MAX;

/// The newest tail copy of a file.
pub struct TailCopy {
    salt: Salt,
    /// The offsets of this copy and of the other.
    offsets: [usize; 2],
    /// The bytes after the file's last whole block, unless the file has since ended at a block's end.
    tail: Vec<u8>,
}

impl TailCopy {
    /// Returns the state of an empty section.
    pub fn for_section(salt: Salt) -> Self {
        Self { salt, offsets: SECTION_COPY_OFFSETS, tail: Vec::new() }
    }

    /// Encodes the first copy into the new log `data`, which starts with `TAIL_COPIES_LEN` zeros.
    pub fn initialize_log(salt: Salt, data: &mut [u8]) -> Self {
        let end = data.len() as u64;
        let tail = data[data.len() - get_misalignment(end)..].to_vec();
        let copy = Self { salt, offsets: LOG_COPY_OFFSETS, tail };
        let frame = copy.encode_frame(end);
        data[..frame.len()].copy_from_slice(&frame);
        copy
    }

    /// Returns the other copy, for an append of `data` that ends at `end`.
    pub fn create_next(&self, data: &[u8], end: u64) -> Self {
        let len = get_misalignment(end);
        let new_tail = &data[data.len().saturating_sub(len)..];
        let tail = [&self.tail[self.tail.len() - (len - new_tail.len())..], new_tail].concat();
        Self { salt: self.salt, offsets: [self.offsets[1], self.offsets[0]], tail }
    }

    /// Writes this copy of the block that ends at `end`, without a sync.
    pub fn write(&self, file: &NamedFile, end: u64) -> Result<(), Error> {
        file.write(&self.encode_frame(end), self.offsets[0] as u64)
    }

    /// Writes the block at `offset` that this is a copy of, without a sync.
    pub fn write_original(&self, file: &NamedFile, offset: u64) -> Result<(), Error> {
        let mut block = self.tail.clone();
        block.resize(DIRECT_ALIGNMENT, 0);
        file.write(&block, offset)
    }

    /// Erases the other copy, which may be that of a failed append, without a sync. It would otherwise
    /// replace the bytes of a later append that writes no copy.
    pub fn erase_next(&self, file: &NamedFile) -> Result<(), Error> {
        file.write(&[0; DIRECT_ALIGNMENT], self.offsets[1] as u64)
    }

    fn encode_frame(&self, end: u64) -> Vec<u8> {
        let mut frame = Vec::with_capacity(DIRECT_ALIGNMENT);
        self.salt.encode_frame(&mut frame, FRAME_POSITION, |body| {
            body.put_u64(end - self.tail.len() as u64);
            body.put_slice(&self.tail);
        });
        // A partial write of an unreadable block would fail.
        frame.resize(frame.len().next_multiple_of(DIRECT_ALIGNMENT), 0);
        frame
    }
}

/// Returns the offset and the content of the copy that `data` starts with, if it is intact.
/// The copy of a failed append that was truncated ends after `file_len`, and is ignored.
pub fn decode_copy(salt: Salt, data: &Bytes, file_len: u64) -> Option<(u64, Bytes)> {
    let mut tail = salt.decode_frame(data, FRAME_POSITION)?;
    let offset = tail.try_get_u64().ok()?;
    (offset.checked_add(tail.len() as u64)? <= file_len).then_some((offset, tail))
}

/// Returns the log `data` with the content of its intact tail copies, if that differs from `data`.
pub fn restore_tail(salt: Salt, data: &Bytes) -> Option<Bytes> {
    let decode = |start| decode_copy(salt, &data.slice(data.len().min(start)..), data.len() as u64);
    let mut restored = None;
    for (offset, tail) in LOG_COPY_OFFSETS.into_iter().filter_map(decode) {
        let range = offset as usize..offset as usize + tail.len();
        if data[range.clone()] != tail {
            restored.get_or_insert_with(|| data.to_vec())[range].copy_from_slice(&tail);
        }
    }
    restored.map(Bytes::from)
}
