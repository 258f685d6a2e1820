//! The two erasure-coded halves of a package, which can be sent before either is hashed.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::blake2b::hash_into;
use crate::code::transpose_cells;
use crate::merkle::compute_roots;
use crate::reed_solomon::encode_parity;
use crate::{Code, Exports, Hash, SEGMENT_LEN, ZERO_HASH};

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
        let head_len = bundle.len() - bundle.len().checked_rem(row_len).unwrap_or(0);
        let remainder = &bundle[head_len..];
        let matrix = ShardMatrix::encode(code, row_len, bundle.slice(..head_len), |originals| {
            originals[..remainder.len()].copy_from_slice(remainder);
        });
        Self { matrix, hashes: Arc::default() }
    }

    /// Returns [`Shard::bundle_shard`](crate::Shard::bundle_shard) of `index` without copying it.
    pub fn get_row(&self, index: u16) -> Option<Bytes> {
        self.matrix.share_row(index)
    }

    /// Returns the hash of every row, which only the first call computes. Calling it before the
    /// exports exist shortens [`EncodedPackage::commit`](crate::EncodedPackage::commit).
    pub fn hash_rows(&self) -> &[Hash] {
        self.hashes.get_or_init(|| {
            let mut hashes = vec![ZERO_HASH; self.code().shard_count()];
            hash_into(None, (0..hashes.len()).map(|index| self.matrix.get_row(index)), &mut hashes);
            hashes
        })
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
        Self(ShardMatrix::encode(code, segments.len() * shard_len, Bytes::new(), |originals| {
            transpose_cells(&segments, shard_len, originals);
        }))
    }

    /// Returns [`Shard::segment_shards`](crate::Shard::segment_shards) of `index` without copying
    /// them. A row is empty without exports.
    pub fn get_row(&self, index: u16) -> Option<Bytes> {
        self.0.share_row(index)
    }

    /// Returns the root of the tree over each row's segment shards.
    pub(crate) fn compute_roots(&self) -> Vec<Hash> {
        let leaf_len = self.code().segment_shard_len();
        match self.0.row_len / leaf_len {
            0 => vec![ZERO_HASH; self.code().shard_count()],
            leaf_count => compute_roots(&self.0.tail, leaf_len, leaf_count),
        }
    }

    pub(crate) fn code(&self) -> Code {
        self.0.code
    }
}

/// One row per shard index, stored as `head ++ tail` so that `head` can share the input.
#[derive(Clone)]
struct ShardMatrix {
    code: Code,
    head: Bytes,
    tail: Bytes,
    row_len: usize,
}

impl ShardMatrix {
    /// Appends the parity rows. `write_originals` fills in the zeroed original rows after `head`.
    fn encode(
        code: Code,
        row_len: usize,
        head: Bytes,
        write_originals: impl FnOnce(&mut [u8]),
    ) -> Self {
        let mut tail = vec![0; code.shard_count() * row_len - head.len()];
        if row_len > 0 {
            let (originals, parity) =
                tail.split_at_mut(code.recovery_threshold() * row_len - head.len());
            write_originals(originals);
            let rows: Vec<_> = head.chunks(row_len).chain(originals.chunks(row_len)).collect();
            encode_parity(code, &rows, parity);
        }
        Self { code, head, tail: tail.into(), row_len }
    }

    /// Returns the buffer that holds row `index`, and the row.
    fn locate_row(&self, index: usize) -> (&Bytes, &[u8]) {
        let offset = index * self.row_len;
        match offset.checked_sub(self.head.len()) {
            None => (&self.head, &self.head[offset..][..self.row_len]),
            Some(offset) => (&self.tail, &self.tail[offset..][..self.row_len]),
        }
    }

    fn get_row(&self, index: usize) -> &[u8] {
        self.locate_row(index).1
    }

    fn share_row(&self, index: u16) -> Option<Bytes> {
        let (buffer, row) = self.locate_row(self.code.check_index(index).ok()?);
        Some(buffer.slice_ref(row))
    }
}
