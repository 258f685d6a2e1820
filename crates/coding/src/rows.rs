//! The two erasure-coded halves of a package, which can be sent before either is hashed.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::blake2b::hash_all;
use crate::merkle::compute_roots;
use crate::reed_solomon::encode_rows;
use crate::simd::prefetch_bytes;
use crate::{Code, Exports, Hash, SEGMENT_LEN};

/// Every validator's shard of a bundle. Clones share the data and the hashes.
#[derive(Clone)]
pub struct BundleShards {
    matrix: ShardMatrix,
    hashes: Arc<OnceLock<Vec<Hash>>>,
}

impl BundleShards {
    /// Erasure-codes `bundle` without hashing it. Keeps a reference to `bundle`.
    pub fn encode(code: Code, bundle: &Bytes) -> Self {
        let row_len = code.bundle_shard_len(bundle.len());
        let shared_count = bundle.len().checked_div(row_len).unwrap_or(0);
        let (coded, coded_stride) =
            encode_rows(code, row_len, shared_count, |row, columns, buffer| {
                let data = bundle.get(row * row_len + columns.start..).unwrap_or_default();
                prefetch_bytes(data.as_ptr().wrapping_add(2 * row_len), columns.len());
                let (copied, padding) = buffer.split_at_mut(data.len().min(columns.len()));
                copied.copy_from_slice(&data[..copied.len()]);
                padding.fill(0);
            });
        let shared = bundle.clone();
        let matrix = ShardMatrix { code, row_len, shared, shared_count, coded, coded_stride };
        Self { matrix, hashes: Arc::default() }
    }

    /// Returns [`Shard::bundle_shard`](crate::Shard::bundle_shard) of `index` without copying it.
    pub fn get_row(&self, index: u16) -> Option<Bytes> {
        self.matrix.share_row(index)
    }

    /// Returns the hash of every row, which only the first call computes. Calling it before the
    /// exports exist shortens [`EncodedPackage::commit`](crate::EncodedPackage::commit).
    pub fn hash_rows(&self) -> &[Hash] {
        self.hashes.get_or_init(|| hash_all(None, &self.matrix.list_rows()))
    }

    pub(crate) fn code(&self) -> Code {
        self.matrix.code
    }
}

/// Every validator's shards of a package's exports and proof pages. Clones share the data.
#[derive(Clone)]
pub struct SegmentShards(ShardMatrix);

impl SegmentShards {
    /// Erasure-codes `exports` and their proof pages without hashing the shards.
    pub fn encode(code: Code, exports: &Exports) -> Self {
        let pages = exports.encode_proof_pages();
        let segments: Vec<_> =
            exports.data().chunks(SEGMENT_LEN).chain(pages.chunks(SEGMENT_LEN)).collect();
        let shard_len = code.segment_shard_len();
        // Original row `i` concatenates shard `i` of every segment, so one pass encodes them all.
        let row_len = segments.len() * shard_len;
        let (coded, coded_stride) = encode_rows(code, row_len, 0, |row, columns, buffer| {
            // The next block reads the segments after these. Each row prefetches an equal part.
            let next_offset = columns.end * code.recovery_threshold() + row * columns.len();
            prefetch_bytes(exports.data().as_ptr().wrapping_add(next_offset), columns.len());
            // A constant length replaces a million `memcpy` calls with moves for the shortest shards.
            match shard_len {
                12 => gather_shards(&segments, 12, row, columns, buffer),
                _ => gather_shards(&segments, shard_len, row, columns, buffer),
            }
        });
        Self(ShardMatrix {
            code,
            row_len,
            shared: Bytes::new(),
            shared_count: 0,
            coded,
            coded_stride,
        })
    }

    /// Returns [`Shard::segment_shards`](crate::Shard::segment_shards) of `index` without copying
    /// them. A row is empty without exports.
    pub fn get_row(&self, index: u16) -> Option<Bytes> {
        self.0.share_row(index)
    }

    /// Returns the root of the tree over each row's segment shards.
    pub(crate) fn compute_roots(&self) -> Vec<Hash> {
        compute_roots(&self.0.list_rows(), self.code().segment_shard_len())
    }

    pub(crate) fn code(&self) -> Code {
        self.0.code
    }
}

/// Writes `columns` of the concatenation of shard `index` of all `segments` to `output`.
#[inline(always)]
fn gather_shards(
    segments: &[&[u8]],
    shard_len: usize,
    index: usize,
    columns: Range<usize>,
    output: &mut [u8],
) {
    let first_whole = columns.start.div_ceil(shard_len);
    let (head, output) =
        output.split_at_mut(columns.len().min(first_whole * shard_len - columns.start));
    if !head.is_empty() {
        let offset = index * shard_len + columns.start % shard_len;
        head.copy_from_slice(&segments[first_whole - 1][offset..][..head.len()]);
    }
    let mut cells = output.chunks_exact_mut(shard_len);
    for (cell, segment) in cells.by_ref().zip(&segments[first_whole..]) {
        cell.copy_from_slice(&segment[index * shard_len..(index + 1) * shard_len]);
    }
    let tail = cells.into_remainder();
    if !tail.is_empty() {
        tail.copy_from_slice(&segments[columns.end / shard_len][index * shard_len..][..tail.len()]);
    }
}

/// One row per shard index. The first `shared_count` rows are slices of the input, `shared`.
#[derive(Clone)]
struct ShardMatrix {
    code: Code,
    row_len: usize,
    shared: Bytes,
    shared_count: usize,
    coded: Bytes,
    coded_stride: usize,
}

impl ShardMatrix {
    /// Returns the buffer that holds row `index`, and the row.
    fn locate_row(&self, index: usize) -> (&Bytes, &[u8]) {
        let (buffer, offset) = match index.checked_sub(self.shared_count) {
            None => (&self.shared, index * self.row_len),
            Some(index) => (&self.coded, index * self.coded_stride),
        };
        (buffer, &buffer[offset..][..self.row_len])
    }

    fn list_rows(&self) -> Vec<&[u8]> {
        (0..self.code.shard_count()).map(|index| self.locate_row(index).1).collect()
    }

    fn share_row(&self, index: u16) -> Option<Bytes> {
        let (buffer, row) = self.locate_row(self.code.check_index(index).ok()?);
        Some(buffer.slice_ref(row))
    }
}
