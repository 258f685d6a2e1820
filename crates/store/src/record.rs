//! The encoding of one record in a section.
//!
//! A record is a *head* frame (keys, lengths and guarantee) followed by *blocks*, each with its own
//! 4-byte checksum: block 0 is the proof and the bundle shard, and the others are the segment
//! shards in pieces of [`SEGMENT_BLOCK_LEN`] bytes. Block 0 omits the *overlap*: the end of the bundle
//! shard with which the segment shards start.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Entry | head frame (position: its location), blocks |
//! | Head body | report hash, package hash, erasure root, segments root 32 each; anchor slot 4; core 2; shard index 2 (`0xffff`: none); flags 1 (1: first of its batch, 2: has an overlap); lengths of the proof, bundle shard, all segment shards, one segment shard and any overlap 4 each; guarantee |
//! | Block | content, low half of its checksum 4. Block 0 is the proof and the bundle shard without its overlap; the others are 1,024 bytes of segment shards each, the last one possibly fewer. |
//!
//! The seed of block N is (checksum of the report hash with seed salt XOR location) XOR (shard
//! index × 2³²), plus N.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use itertools::Itertools;

use crate::directory::NamedFile;
use crate::error::check_max_len;
use crate::frame::{self, Salt, compute_checksum};
use crate::sections::{Location, Sections};
use crate::{Entry, Error, Hash, Record, ShardData, StoredRecord};

/// The encoded shard index of a record without a shard.
pub const NO_SHARD: u16 = u16::MAX;
const SEGMENT_BLOCK_LEN: usize = 1024;
/// Prefetching this many unused blocks costs less than another request to the disk.
const MAX_PREFETCHED_GAP: usize = 64;
pub const CHECKSUM_LEN: usize = 4;
const FIXED_FIELDS_LEN: usize = 4 * 32 + 4 + 2 + 2 + 1 + 4 * 4;
const STARTS_BATCH_FLAG: u8 = 1;
/// The overlap's length follows the fixed fields. Only format version 2 has this flag.
const OVERLAP_FLAG: u8 = 2;
const MAX_RECORD_LEN: usize = frame::MAX_BODY_LEN;
/// Enough for most heads, so that one read returns them.
const HEAD_READ_LEN: usize = 1536;

/// The fields of a head that describe the blocks after it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    pub shard_index: Option<u16>,
    /// Whether this is the first record of one durable write.
    pub starts_batch: bool,
    pub proof_len: usize,
    pub bundle_len: usize,
    pub segments_len: usize,
    pub segment_shard_len: usize,
    pub overlap_len: usize,
}

impl Layout {
    fn get_head_len(&self, entry: &Entry) -> usize {
        let overlap_field_len = if self.overlap_len > 0 { size_of::<u32>() } else { 0 };
        frame::HEADER_LEN + FIXED_FIELDS_LEN + overlap_field_len + entry.guarantee.len()
    }

    fn get_first_block_len(&self) -> usize {
        self.proof_len + self.bundle_len - self.overlap_len + CHECKSUM_LEN
    }

    fn get_segment_block_count(&self) -> usize {
        self.segments_len.div_ceil(SEGMENT_BLOCK_LEN)
    }

    /// Returns the encoded length of the first `count` segment blocks.
    fn get_segment_blocks_len(&self, count: usize) -> usize {
        self.segments_len.min(count * SEGMENT_BLOCK_LEN) + count * CHECKSUM_LEN
    }

    fn get_blocks_len(&self) -> usize {
        self.get_first_block_len() + self.get_segment_blocks_len(self.get_segment_block_count())
    }

    fn has_whole_segment_shards(&self) -> bool {
        self.segments_len.is_multiple_of(self.segment_shard_len)
    }
}

impl Record {
    fn get_layout(&self, starts_batch: bool) -> Layout {
        let Some(shard) = &self.shard else { return Layout { starts_batch, ..Layout::default() } };
        Layout {
            shard_index: Some(shard.index),
            starts_batch,
            proof_len: shard.proof.len(),
            bundle_len: shard.bundle_shard.len(),
            segments_len: shard.segment_shards.len(),
            segment_shard_len: shard.segment_shard_len,
            overlap_len: shard.overlap_len,
        }
    }

    /// Returns the oldest format version that can hold the record.
    pub(crate) fn get_format_version(&self) -> u32 {
        if self.get_layout(false).overlap_len > 0 { 2 } else { 1 }
    }

    /// Checks that the record can be encoded, and returns its encoded length.
    pub(crate) fn validate(&self) -> Result<usize, Error> {
        let (layout, report_hash) = (self.get_layout(false), self.entry.report_hash);
        if let Some(ShardData { bundle_shard, segment_shards, overlap_len, .. }) = &self.shard
            && !segment_shards
                .get(..*overlap_len)
                .is_some_and(|start| bundle_shard.ends_with(start))
        {
            let reason = format!(
                "bundle_shard does not end with the first {overlap_len} bytes of segment_shards"
            );
            return Err(Error::InvalidRecord { report_hash, reason });
        }
        let len = layout.get_head_len(&self.entry) + layout.get_blocks_len();
        check_max_len("a record", len, MAX_RECORD_LEN)?;
        check_max_len("a segment shard", layout.segment_shard_len, MAX_RECORD_LEN)?;
        let reason = if layout.shard_index == Some(NO_SHARD) {
            format!("shard index {NO_SHARD} is reserved")
        } else if !layout.has_whole_segment_shards() {
            let Layout { segments_len, segment_shard_len: shard_len, .. } = layout;
            format!("segment_shards has {segments_len} bytes, not a multiple of {shard_len}")
        } else {
            return Ok(len);
        };
        Err(Error::InvalidRecord { report_hash, reason })
    }

    /// Appends the encoding of a validated record that will be written at `location`.
    pub(crate) fn encode(
        &self,
        output: &mut Vec<u8>,
        salt: Salt,
        location: Location,
        starts_batch: bool,
    ) -> StoredRecord {
        let layout = self.get_layout(starts_batch);
        let stored = StoredRecord { entry: self.entry.clone(), location, layout };
        stored.encode_head(output, salt);
        let seed = stored.get_block_seed(salt);
        let start = output.len();
        if let Some(shard) = &self.shard {
            output.put_slice(&shard.proof);
            output.put_slice(&shard.bundle_shard[..layout.bundle_len - layout.overlap_len]);
        }
        output.put_u32(compute_block_checksum(seed, 0, &output[start..]));
        let segments = self.shard.as_ref().map_or(&[][..], |shard| &shard.segment_shards);
        for (block, number) in segments.chunks(SEGMENT_BLOCK_LEN).zip(1..) {
            output.put_slice(block);
            output.put_u32(compute_block_checksum(seed, number, block));
        }
        stored
    }
}

fn compute_block_checksum(seed: u64, number: usize, content: &[u8]) -> u32 {
    compute_checksum(seed.wrapping_add(number as u64), content) as u32
}

/// Returns the content of `block` if its checksum matches.
fn verify_block(seed: u64, number: usize, block: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = block.split_last_chunk()?;
    (compute_block_checksum(seed, number, content).to_be_bytes() == *checksum).then_some(content)
}

fn get_hash(data: &mut Bytes) -> Hash {
    let mut hash = [0; 32];
    data.copy_to_slice(&mut hash);
    hash
}

impl StoredRecord {
    pub(crate) fn encode_head(&self, output: &mut Vec<u8>, salt: Salt) {
        let (entry, layout) = (&self.entry, &self.layout);
        salt.encode_frame(output, self.location.0, |body| {
            body.put_slice(&entry.report_hash);
            body.put_slice(&entry.package_hash);
            body.put_slice(&entry.erasure_root);
            body.put_slice(&entry.segments_root);
            body.put_u32(entry.anchor_slot);
            body.put_u16(entry.core);
            body.put_u16(layout.shard_index.unwrap_or(NO_SHARD));
            let get_flag = |flag, is_set| if is_set { flag } else { 0 };
            body.put_u8(
                get_flag(STARTS_BATCH_FLAG, layout.starts_batch)
                    | get_flag(OVERLAP_FLAG, layout.overlap_len > 0),
            );
            body.put_u32(layout.proof_len as u32);
            body.put_u32(layout.bundle_len as u32);
            body.put_u32(layout.segments_len as u32);
            body.put_u32(layout.segment_shard_len as u32);
            if layout.overlap_len > 0 {
                body.put_u32(layout.overlap_len as u32);
            }
            body.put_slice(&entry.guarantee);
        });
    }

    fn decode_head(mut body: Bytes, location: Location) -> Option<Self> {
        if body.len() < FIXED_FIELDS_LEN {
            return None;
        }
        let mut entry = Entry {
            guarantee: body.split_off(FIXED_FIELDS_LEN),
            report_hash: get_hash(&mut body),
            package_hash: get_hash(&mut body),
            erasure_root: get_hash(&mut body),
            segments_root: get_hash(&mut body),
            anchor_slot: body.get_u32(),
            core: body.get_u16(),
        };
        let (shard_index, flags) = (body.get_u16(), body.get_u8());
        let layout = Layout {
            shard_index: Some(shard_index).filter(|&index| index != NO_SHARD),
            starts_batch: flags & STARTS_BATCH_FLAG != 0,
            proof_len: body.get_u32() as usize,
            bundle_len: body.get_u32() as usize,
            segments_len: body.get_u32() as usize,
            segment_shard_len: body.get_u32() as usize,
            overlap_len: match flags & OVERLAP_FLAG {
                0 => 0,
                _ => entry.guarantee.try_get_u32().ok().filter(|&len| len > 0)? as usize,
            },
        };
        let is_valid = layout.overlap_len <= layout.bundle_len.min(layout.segments_len)
            && layout.get_blocks_len() <= MAX_RECORD_LEN
            && layout.has_whole_segment_shards();
        is_valid.then_some(Self { entry, location, layout })
    }

    /// Reads the head at `location`, or returns `None` if there is no intact one.
    pub(crate) fn read_head(
        sections: &Sections,
        file: &NamedFile,
        location: Location,
    ) -> Result<Option<Self>, Error> {
        let read = |offset, len| sections.directory.salvage_range(file, offset, len);
        Self::read_head_with(read, sections.get_salt(location), location)
    }

    /// As [`Self::read_head`]. `read` takes an offset and a length.
    pub(crate) fn read_head_with(
        read: impl Fn(u64, usize) -> Result<Bytes, Error>,
        salt: Salt,
        location: Location,
    ) -> Result<Option<Self>, Error> {
        let mut data = read(location.get_offset(), HEAD_READ_LEN)?;
        if let Some(len) = salt.peek_frame_len(&data).filter(|&len| len > data.len()) {
            data = read(location.get_offset(), len)?;
        }
        Ok(salt.decode_frame(&data, location.0).and_then(|body| Self::decode_head(body, location)))
    }

    /// Returns the offsets of the blocks in the section.
    pub(crate) fn get_blocks_range(&self) -> Range<u64> {
        let start = self.location.get_offset() + self.layout.get_head_len(&self.entry) as u64;
        start..start + self.layout.get_blocks_len() as u64
    }

    pub(crate) fn get_encoded_len(&self) -> u64 {
        self.get_blocks_range().end - self.location.get_offset()
    }

    /// Returns whether `blocks`, read from [`Self::get_blocks_range`], hold an intact shard.
    pub(crate) fn verify_blocks(&self, salt: Salt, blocks: &[u8]) -> bool {
        if self.layout.shard_index.is_none() || blocks.len() != self.layout.get_blocks_len() {
            return false;
        }
        let seed = self.get_block_seed(salt);
        let (first, others) = blocks.split_at(self.layout.get_first_block_len());
        let blocks = [first].into_iter().chain(others.chunks(SEGMENT_BLOCK_LEN + CHECKSUM_LEN));
        blocks.enumerate().all(|(number, block)| verify_block(seed, number, block).is_some())
    }

    /// Binds blocks to their head: a torn write may pair it with the blocks of a failed append.
    fn get_block_seed(&self, salt: Salt) -> u64 {
        let shard_index = u64::from(self.layout.shard_index.unwrap_or(NO_SHARD));
        compute_checksum(salt.0 ^ self.location.0, &self.entry.report_hash) ^ (shard_index << 32)
    }
}

/// Reads the blocks of one record. Each method returns `None` if a block that it needs is damaged.
pub struct BlockReader<'a> {
    file: &'a NamedFile,
    layout: Layout,
    offset: u64,
    seed: u64,
}

impl<'a> BlockReader<'a> {
    pub fn new(file: &'a NamedFile, salt: Salt, record: &StoredRecord) -> Self {
        let (offset, seed) = (record.get_blocks_range().start, record.get_block_seed(salt));
        Self { file, layout: record.layout, offset, seed }
    }

    /// An unreadable sector is damage like any other: the record must be fetched again.
    fn read(&self, start: usize, len: usize) -> Option<Bytes> {
        self.file.read(self.offset + start as u64, len).ok().filter(|data| data.len() == len)
    }

    /// Returns the bundle shard and the proof.
    pub fn read_bundle_shard(&self) -> Option<(Bytes, Bytes)> {
        let mut segment_shards = Vec::with_capacity(self.layout.overlap_len + SEGMENT_BLOCK_LEN);
        let block_count = self.layout.overlap_len.div_ceil(SEGMENT_BLOCK_LEN);
        if block_count > 0 {
            self.read_segment_blocks(0..block_count, &mut segment_shards)?;
        }
        self.read_first_block(&segment_shards)
    }

    /// Returns the bundle shard, with its overlap from `segment_shards`, and the proof.
    fn read_first_block(&self, segment_shards: &[u8]) -> Option<(Bytes, Bytes)> {
        let block = self.read(0, self.layout.get_first_block_len())?;
        let (proof, shard) = verify_block(self.seed, 0, &block)?.split_at(self.layout.proof_len);
        let shard = match &segment_shards[..self.layout.overlap_len] {
            [] => block.slice_ref(shard),
            overlap => [shard, overlap].concat().into(),
        };
        Some((shard, block.slice_ref(proof)))
    }

    /// Appends the content of the segment blocks `blocks` to `output`.
    fn read_segment_blocks(&self, blocks: Range<usize>, output: &mut Vec<u8>) -> Option<()> {
        let start = self.layout.get_segment_blocks_len(blocks.start);
        let len = self.layout.get_segment_blocks_len(blocks.end) - start;
        let data = self.read(self.layout.get_first_block_len() + start, len)?;
        for (block, index) in data.chunks(SEGMENT_BLOCK_LEN + CHECKSUM_LEN).zip(blocks) {
            output.put_slice(verify_block(self.seed, index + 1, block)?);
        }
        Some(())
    }

    pub fn read_shard(&self) -> Option<ShardData> {
        let mut segment_shards = Vec::with_capacity(self.layout.segments_len);
        self.read_segment_blocks(0..self.layout.get_segment_block_count(), &mut segment_shards)?;
        let (bundle_shard, proof) = self.read_first_block(&segment_shards)?;
        Some(ShardData {
            index: self.layout.shard_index?,
            bundle_shard,
            segment_shards: segment_shards.into(),
            segment_shard_len: self.layout.segment_shard_len,
            overlap_len: self.layout.overlap_len,
            proof,
        })
    }

    /// Returns the blocks of the segment shards at `indices`, joined across up to `max_gap` others.
    fn list_block_ranges(
        &self,
        indices: &[u16],
        max_gap: usize,
    ) -> impl Iterator<Item = Range<usize>> {
        let shard_len = self.layout.segment_shard_len;
        (indices.iter().map(move |&index| usize::from(index) * shard_len).sorted_unstable())
            .map(move |start| {
                start / SEGMENT_BLOCK_LEN..(start + shard_len).div_ceil(SEGMENT_BLOCK_LEN)
            })
            .coalesce(
                move |a, b| {
                    if b.start <= a.end + max_gap { Ok(a.start..b.end) } else { Err((a, b)) }
                },
            )
    }

    /// Starts the disk reads that [`Self::read_segment_shards`] would wait for one by one.
    pub fn prefetch_segment_shards(&self, indices: &[u16]) {
        let get_offset = |count| {
            self.offset
                + (self.layout.get_first_block_len() + self.layout.get_segment_blocks_len(count))
                    as u64
        };
        for blocks in self.list_block_ranges(indices, MAX_PREFETCHED_GAP) {
            self.file.prefetch_range(get_offset(blocks.start)..get_offset(blocks.end));
        }
    }

    /// Concatenates the segment shards at `indices`, which are in range, with one read for each
    /// sequence of adjacent blocks.
    pub fn read_segment_shards(&self, indices: &[u16]) -> Option<Vec<u8>> {
        let shard_len = self.layout.segment_shard_len;
        let starts = indices.iter().map(|&index| usize::from(index) * shard_len);
        let mut content = Vec::new();
        // For each read: its offset among the segment shards, and its offset in `content`.
        let mut extents = Vec::new();
        for blocks in self.list_block_ranges(indices, 0) {
            extents.push((blocks.start * SEGMENT_BLOCK_LEN, content.len()));
            self.read_segment_blocks(blocks, &mut content)?;
        }
        let mut output = Vec::with_capacity(indices.len() * shard_len);
        for start in starts {
            let (source, target) = extents[extents.partition_point(|extent| extent.0 <= start) - 1];
            output.put_slice(&content[target + start - source..][..shard_len]);
        }
        Some(output)
    }
}
