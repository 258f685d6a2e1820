//! The data of a batch stream, as a sequence of blocks.
//!
//! A block is all that was queued when its transmission began. The receiver assembles it in one
//! buffer and wakes its reader once, and the reader's messages are slices of that buffer.

use std::{collections::VecDeque, ops::Range, sync::Arc, task::Poll};

use bytes::Bytes;
use quinn_proto::StreamId;

use super::wire::BlockInfo;
use crate::{Error, Result};

/// The bytes that each direction of a batch stream can carry. This limit replaces flow control.
pub(crate) const MAX_STREAM_LEN: usize = 512 << 10;
/// Each write may become a block.
const MAX_WRITE_COUNT: usize = 32;
/// Exceeds the datagrams of the longest block.
const MAX_GAP_COUNT: usize = 512;

struct Block {
    info: BlockInfo,
    chunks: VecDeque<Bytes>,
}

/// A range of a block that is to be sent or is in flight.
#[derive(Clone)]
pub(crate) struct BlockRange {
    block: Arc<Block>,
    pub range: Range<usize>,
}

impl BlockRange {
    pub fn get_info(&self) -> BlockInfo {
        self.block.info
    }

    /// Removes and returns the first `max_len` bytes, or all if there are fewer.
    pub fn split_to(&mut self, max_len: usize) -> Self {
        let range = self.range.start..self.range.end.min(self.range.start + max_len);
        self.range.start = range.end;
        self.with_range(range)
    }

    pub fn with_range(&self, range: Range<usize>) -> Self {
        Self { block: self.block.clone(), range }
    }

    /// Appends the bytes at the block's offsets `range` to `output`.
    pub fn copy_bytes(&self, Range { mut start, mut end }: Range<usize>, output: &mut Vec<u8>) {
        for chunk in &self.block.chunks {
            if start < chunk.len() {
                output.extend_from_slice(&chunk[start..end.min(chunk.len())]);
            }
            if end <= chunk.len() {
                return;
            }
            (start, end) = (start.saturating_sub(chunk.len()), end - chunk.len());
        }
    }
}

/// The sending side of one stream.
#[derive(Default)]
pub(crate) struct BlockWriter {
    /// The rest of the current block.
    remainder: Option<BlockRange>,
    block_count: u8,
    has_final_block: bool,
    written_len: usize,
    write_count: usize,
}

impl BlockWriter {
    /// Counts a write of `len` bytes, and fails if it exceeds the stream's limits.
    pub fn record_write(&mut self, len: usize) -> Result<()> {
        self.written_len += len;
        self.write_count += 1;
        let is_valid = self.written_len <= MAX_STREAM_LEN && self.write_count <= MAX_WRITE_COUNT;
        let (len, write_count) = (self.written_len, self.write_count);
        is_valid.then_some(()).ok_or(Error::StreamTooLong { len, write_count })
    }

    /// Returns up to `max_len` further bytes. A new block takes all of `queue`, and is the last
    /// one if `is_finished`.
    pub fn take_range(
        &mut self,
        stream_id: StreamId,
        queue: &mut VecDeque<Bytes>,
        is_finished: bool,
        max_len: usize,
    ) -> Option<BlockRange> {
        if self.is_drained(queue, is_finished) {
            return None;
        }
        let remainder = self.remainder.get_or_insert_with(|| {
            let (chunks, index) = (std::mem::take(queue), self.block_count);
            let len = chunks.iter().map(Bytes::len).sum();
            (self.block_count, self.has_final_block) = (index + 1, is_finished);
            let info = BlockInfo { stream_id, index, len, is_final: is_finished };
            BlockRange { block: Arc::new(Block { info, chunks }), range: 0..len }
        });
        let range = remainder.split_to(max_len);
        self.remainder.take_if(|remainder| remainder.range.is_empty());
        Some(range)
    }

    /// Returns whether [`Self::take_range`] has nothing to return.
    pub fn is_drained(&self, queue: &VecDeque<Bytes>, is_finished: bool) -> bool {
        self.remainder.is_none() && queue.is_empty() && is_finished == self.has_final_block
    }
}

struct PartialBlock {
    info: BlockInfo,
    /// Ends with the highest offset that has arrived, so that in-order data is written only once.
    buffer: Vec<u8>,
    /// The missing ranges of `buffer`.
    gaps: Vec<Range<usize>>,
}

impl PartialBlock {
    fn is_complete(&self) -> bool {
        self.buffer.len() == self.info.len && self.gaps.is_empty()
    }

    fn insert_bytes(&mut self, offset: usize, content: &[u8]) {
        let (old_len, end) = (self.buffer.len(), offset + content.len());
        if offset > old_len {
            self.gaps.push(old_len..offset);
            self.buffer.resize(offset, 0);
        } else if offset < old_len {
            for gap in std::mem::take(&mut self.gaps) {
                let filled = gap.start.max(offset)..gap.end.min(end);
                if filled.is_empty() {
                    self.gaps.push(gap);
                    continue;
                }
                self.buffer[filled.clone()]
                    .copy_from_slice(&content[filled.start - offset..filled.end - offset]);
                let rest = [gap.start..filled.start, filled.end..gap.end];
                self.gaps.extend(rest.into_iter().filter(|gap| !gap.is_empty()));
            }
        }
        self.buffer
            .extend_from_slice(content.get(self.buffer.len() - offset..).unwrap_or_default());
    }
}

/// The receiving side of one stream.
#[derive(Default)]
pub(crate) struct BlockReader {
    /// The unread part of the block before `next_index`.
    current: Bytes,
    is_current_final: bool,
    next_index: u8,
    later_blocks: Vec<PartialBlock>,
    /// The length of all blocks so far.
    total_len: usize,
}

impl BlockReader {
    /// Returns the bytes that unread blocks occupy or have reserved.
    pub fn get_held_len(&self) -> usize {
        self.current.len() + self.later_blocks.iter().map(|block| block.info.len).sum::<usize>()
    }

    /// Stores `content`, which lies within its block, and returns whether that is now complete.
    /// Returns `None` if the peer has exceeded a limit or changed the block's description.
    pub fn insert_data(&mut self, info: BlockInfo, offset: usize, content: &[u8]) -> Option<bool> {
        if info.index < self.next_index {
            return Some(false);
        }
        let position = self.later_blocks.iter().position(|block| block.info.index == info.index);
        if position.is_none() {
            self.total_len += info.len;
            if self.total_len > MAX_STREAM_LEN || usize::from(info.index) >= MAX_WRITE_COUNT {
                return None;
            }
            let buffer = Vec::with_capacity(info.len);
            self.later_blocks.push(PartialBlock { info, buffer, gaps: Vec::new() });
        }
        let position = position.unwrap_or(self.later_blocks.len() - 1);
        let block = &mut self.later_blocks[position];
        (block.info == info && block.gaps.len() < MAX_GAP_COUNT).then(|| {
            block.insert_bytes(offset, content);
            block.is_complete()
        })
    }

    /// Returns the next 1 to `max_len` bytes, or `None` at the end of the stream.
    pub fn read_chunk(&mut self, max_len: usize) -> Poll<Option<Bytes>> {
        while self.current.is_empty() {
            if self.is_current_final {
                return Poll::Ready(None);
            }
            let is_next =
                |block: &PartialBlock| block.info.index == self.next_index && block.is_complete();
            let Some(position) = self.later_blocks.iter().position(is_next) else {
                return Poll::Pending;
            };
            let PartialBlock { info, buffer, .. } = self.later_blocks.swap_remove(position);
            (self.current, self.is_current_final) = (buffer.into(), info.is_final);
            self.next_index += 1;
        }
        Poll::Ready(Some(self.current.split_to(max_len.min(self.current.len()))))
    }

    /// Frees the unread data. The stream can no longer reach its end.
    pub fn discard_blocks(&mut self) {
        *self = Self { next_index: u8::MAX, ..Self::default() };
    }
}
