//! The frames of an event file: chunks and, once it is sealed, an index of two levels.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Event file | batches of chunk frames, each padded to a multiple of 4,096. A sealed file ends with extent frames, a footer frame, zeros, and the footer's offset and length 4 each. A frame's position is its location XOR 2⁶² × its kind: 0 chunk, 1 extent, 2 footer. |
//! | Chunk body | bounds: core 2, first and end index 8 each, first and last slot 4 each; in the JAM codec: the first index, the tree's peaks before it, and the events |
//! | Extent or footer body | for each adjacent chunk of one core, or for each extent: its bounds, and its frame's offset and length 4 each |

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use super::EventChunk;
use crate::Error;
use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, LEDGER, NamedFile};
use crate::frame::{self, Salt};

pub const MAX_CONTENT_LEN: usize = 1 << 20;
const BOUNDS_LEN: usize = 26;
const ROW_LEN: usize = BOUNDS_LEN + 8;
/// What a chunk's frame adds to its content.
pub const CHUNK_OVERHEAD_LEN: usize = frame::HEADER_LEN + BOUNDS_LEN;
const FILE_PREFIX: &str = "events-";

/// What a frame contains. It is a part of the frame's position, so no kind passes for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// The bounds of a chunk, and its content.
    Chunk,
    /// The rows of consecutive chunks of one core.
    Extent,
    /// The rows of the file's extents.
    Footer,
}

/// The address of a frame, and the slots of the events below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pointer {
    pub kind: FrameKind,
    pub file_number: u32,
    pub offset: u32,
    pub len: u32,
    pub first_slot: u32,
    pub last_slot: u32,
}

/// The events that are found through one frame.
#[derive(Clone, Debug)]
pub struct Row {
    pub core: u16,
    pub indices: Range<u64>,
    pub pointer: Pointer,
}

pub fn get_file_name(file_number: u32) -> String {
    format!("{LEDGER}/{FILE_PREFIX}{file_number:08x}")
}

pub fn parse_file_name(name: &str) -> Option<u32> {
    u32::from_str_radix(name.strip_prefix(FILE_PREFIX)?, 16).ok()
}

/// Encodes and decodes the frames of one file.
#[derive(Clone, Copy)]
pub struct FileCodec {
    pub salt: Salt,
    pub file_number: u32,
}

impl Row {
    fn encode_bounds(&self, output: &mut Vec<u8>) {
        output.put_u16(self.core);
        output.put_u64(self.indices.start);
        output.put_u64(self.indices.end);
        output.put_u32(self.pointer.first_slot);
        output.put_u32(self.pointer.last_slot);
    }

    fn encode_all(rows: &[Self], output: &mut Vec<u8>) {
        for row in rows {
            row.encode_bounds(output);
            output.put_u32(row.pointer.offset);
            output.put_u32(row.pointer.len);
        }
    }
}

impl FileCodec {
    fn get_position(self, kind: FrameKind, offset: u32) -> u64 {
        (kind as u64) << 62 ^ u64::from(self.file_number) << 32 ^ u64::from(offset)
    }

    /// Appends a frame to `output`, which will be written at `start`. The result has no slots.
    fn encode_frame(
        self,
        kind: FrameKind,
        (output, start): (&mut Vec<u8>, u64),
        write_body: impl FnOnce(&mut Vec<u8>),
    ) -> Pointer {
        let (old_len, offset) = (output.len(), (start + output.len() as u64) as u32);
        self.salt.encode_frame(output, self.get_position(kind, offset), write_body);
        let (file_number, len) = (self.file_number, (output.len() - old_len) as u32);
        Pointer { kind, file_number, offset, len, first_slot: 0, last_slot: 0 }
    }

    /// Appends `chunk` to `output`, which will be written at `start`.
    pub fn encode_chunk(self, chunk: &EventChunk, output: &mut Vec<u8>, start: u64) -> Row {
        let pointer = Pointer {
            kind: FrameKind::Chunk,
            file_number: self.file_number,
            offset: (start + output.len() as u64) as u32,
            len: (CHUNK_OVERHEAD_LEN + chunk.content.len()) as u32,
            first_slot: *chunk.slots.start(),
            last_slot: *chunk.slots.end(),
        };
        let row = Row { core: chunk.core, indices: chunk.indices.clone(), pointer };
        self.encode_frame(FrameKind::Chunk, (output, start), |body| {
            row.encode_bounds(body);
            body.put_slice(&chunk.content);
        });
        row
    }

    /// Appends the index of the sorted `chunk_rows` up to the end of a block, and returns its extents.
    pub fn encode_index(self, chunk_rows: &[Row], output: &mut Vec<u8>, start: u64) -> Vec<Row> {
        let is_adjacent = |a: &Row, b: &Row| a.core == b.core && a.indices.end == b.indices.start;
        let extents = Vec::from_iter(chunk_rows.chunk_by(is_adjacent).map(|rows| {
            let write_body = |body: &mut _| Row::encode_all(rows, body);
            let pointer = Pointer {
                first_slot: rows.iter().map(|row| row.pointer.first_slot).fold(u32::MAX, u32::min),
                last_slot: rows.iter().map(|row| row.pointer.last_slot).fold(0, u32::max),
                ..self.encode_frame(FrameKind::Extent, (output, start), write_body)
            };
            let indices = rows[0].indices.start..rows[rows.len() - 1].indices.end;
            Row { core: rows[0].core, indices, pointer }
        }));
        let write_body = |body: &mut _| Row::encode_all(&extents, body);
        let footer = self.encode_frame(FrameKind::Footer, (output, start), write_body);
        output.resize((output.len() + 8).next_multiple_of(DIRECT_ALIGNMENT) - 8, 0);
        output.put_u32(footer.offset);
        output.put_u32(footer.len);
        extents
    }

    /// Decodes a row's bounds, and takes its frame's offset and length from `get_address`.
    fn decode_row(
        self,
        mut data: &[u8],
        kind: FrameKind,
        get_address: impl FnOnce(&[u8]) -> (u32, u32),
    ) -> Row {
        let (core, indices) = (data.get_u16(), data.get_u64()..data.get_u64());
        let (first_slot, last_slot) = (data.get_u32(), data.get_u32());
        let (file_number, (offset, len)) = (self.file_number, get_address(data));
        let pointer = Pointer { kind, file_number, offset, len, first_slot, last_slot };
        Row { core, indices, pointer }
    }

    /// Decodes rows that point to frames of `kind`.
    fn decode_rows(self, body: &[u8], kind: FrameKind) -> Vec<Row> {
        let decode = |data: &[u8; ROW_LEN]| {
            self.decode_row(data, kind, |mut address| (address.get_u32(), address.get_u32()))
        };
        body.as_chunks().0.iter().map(decode).collect()
    }

    fn read_body(self, file: &NamedFile, kind: FrameKind, offset: u32, len: u32) -> Option<Bytes> {
        let data = file.read(offset.into(), (len as usize).min(frame::MAX_BODY_LEN)).ok()?;
        self.salt.decode_frame(&data, self.get_position(kind, offset))
    }

    /// Returns the content of a chunk, unless it is damaged or unreadable.
    pub fn read_content(self, file: &NamedFile, chunk: Pointer) -> Option<Bytes> {
        Some(self.read_body(file, FrameKind::Chunk, chunk.offset, chunk.len)?.slice(BOUNDS_LEN..))
    }

    /// Returns the rows of an extent's chunks, unless they are damaged or unreadable.
    pub fn read_extent(self, file: &NamedFile, extent: Pointer) -> Option<Vec<Row>> {
        let body = self.read_body(file, FrameKind::Extent, extent.offset, extent.len)?;
        Some(self.decode_rows(&body, FrameKind::Chunk))
    }

    /// Returns the rows of the extents, if the file ends with an intact footer.
    pub fn read_footer(self, file: &NamedFile) -> Option<Vec<Row>> {
        let mut address = file.read(file.get_len().ok()?.checked_sub(8)?, 8).ok()?;
        let (offset, len) = (address.try_get_u32().ok()?, address.try_get_u32().ok()?);
        let body = self.read_body(file, FrameKind::Footer, offset, len)?;
        Some(self.decode_rows(&body, FrameKind::Extent))
    }

    /// Returns the rows of the intact chunks, by reading the whole file.
    pub fn scan_chunks(self, directory: &Directory, file: &NamedFile) -> Result<Vec<Row>, Error> {
        const WINDOW_LEN: usize = 8 << 20;
        let (mut rows, file_len) = (Vec::new(), file.get_len()?);
        for start in (0..file_len).step_by(WINDOW_LEN) {
            // The overlap completes each frame that starts in this window.
            let len = (WINDOW_LEN + CHUNK_OVERHEAD_LEN + MAX_CONTENT_LEN) as u64;
            let data = directory.salvage_range(file, start, len.min(file_len - start) as usize)?;
            let mut cursor = 0;
            while let Some(skipped_len) = self.salt.find_marker(&data[cursor..])
                && cursor + skipped_len < WINDOW_LEN
            {
                cursor += skipped_len;
                let offset = (start + cursor as u64) as u32;
                let position = self.get_position(FrameKind::Chunk, offset);
                let body = self.salt.decode_frame(&data.slice(cursor..), position);
                let len = body.as_ref().map_or(1, |body| frame::HEADER_LEN + body.len());
                let address = (offset, len as u32);
                rows.extend(body.map(|body| self.decode_row(&body, FrameKind::Chunk, |_| address)));
                cursor += len;
            }
        }
        Ok(rows)
    }
}
