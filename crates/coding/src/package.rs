//! Encodes a bundle and its exports into all shards and the erasure root.

use bytes::Bytes;

use crate::blake2b::hash_into;
use crate::code::transpose_cells;
use crate::justification::append_entry;
use crate::merkle::{Tree, compute_roots};
use crate::reed_solomon::encode_parity;
use crate::shard::ERASURE_LEAF_LEN;
use crate::{
    Code, Commitment, Error, Exports, HASH_LEN, Hash, SEGMENT_LEN, Shard, ShardDigest, ZERO_HASH,
};

/// Every shard of one package, with the erasure tree.
pub struct EncodedPackage {
    code: Code,
    bundle_shards: ShardMatrix,
    segment_shards: ShardMatrix,
    erasure_tree: ErasureTree,
}

/// The Merkle tree over the digests of a package's shards.
pub struct ErasureTree(Tree<Vec<u8>>);

impl ErasureTree {
    /// Builds the tree over two or more `digests`, which are in the order of their shard indices.
    pub fn new(digests: impl IntoIterator<Item = ShardDigest>) -> Self {
        let leaves: Vec<[Hash; 2]> = (digests.into_iter())
            .map(|digest| [digest.bundle_shard_hash, digest.segment_shards_root])
            .collect();
        Self(Tree::new(leaves.into_flattened().into_flattened(), ERASURE_LEAF_LEN))
    }

    /// The erasure root.
    pub fn root(&self) -> Hash {
        self.0.root()
    }

    /// Returns the CE 137 justification of shard `index`, which must be below the shard count.
    pub fn get_justification(&self, index: usize) -> Bytes {
        let max_entry_count = (self.0.leaves().len() / ERASURE_LEAF_LEN).ilog2() as usize + 1;
        let mut justification = Vec::with_capacity(max_entry_count * (1 + HASH_LEN) + HASH_LEN);
        for sibling in self.0.get_co_path(index) {
            append_entry(&mut justification, sibling);
        }
        justification.into()
    }
}

impl EncodedPackage {
    /// Encodes `bundle`, `exports` and their proof pages. Keeps a reference to `bundle`.
    pub fn encode(code: Code, bundle: &Bytes, exports: &Exports) -> Self {
        let bundle_shards = encode_bundle(code, bundle);
        let mut bundle_hashes = vec![ZERO_HASH; code.shard_count()];
        let shards = (0..code.shard_count()).map(|index| bundle_shards.get_row(index));
        hash_into(None, shards, &mut bundle_hashes);

        let segment_shards = encode_segments(code, exports);
        let leaf_len = code.segment_shard_len();
        let segment_roots = match segment_shards.row_len / leaf_len {
            0 => vec![ZERO_HASH; code.shard_count()],
            leaf_count => compute_roots(&segment_shards.tail, leaf_len, leaf_count),
        };

        let to_digest = |(bundle_shard_hash, segment_shards_root)| ShardDigest {
            bundle_shard_hash,
            segment_shards_root,
        };
        let erasure_tree =
            ErasureTree::new(bundle_hashes.into_iter().zip(segment_roots).map(to_digest));
        Self { code, bundle_shards, segment_shards, erasure_tree }
    }

    /// The root that the work report commits to.
    pub fn erasure_root(&self) -> Hash {
        self.erasure_tree.root()
    }

    /// Returns shard `index`. Its data is not copied, so it keeps the package's buffers allocated.
    pub fn get_shard(&self, index: u16) -> Option<Shard> {
        let index = self.code.check_index(index).ok()?;
        Some(Shard {
            bundle_shard: self.bundle_shards.share_row(index),
            segment_shards: self.segment_shards.share_row(index),
            justification: self.erasure_tree.get_justification(index),
        })
    }

    /// As [`Self::get_shard`], but copies the data, so that the package's buffers can be freed.
    pub fn copy_shard(&self, index: u16) -> Option<Shard> {
        let Shard { bundle_shard, segment_shards, justification } = self.get_shard(index)?;
        let [bundle_shard, segment_shards] =
            [bundle_shard, segment_shards].map(|data| Bytes::copy_from_slice(&data));
        Some(Shard { bundle_shard, segment_shards, justification })
    }
}

/// Checks that rebuilt data re-encodes to the erasure root, and returns the shards. `bundle`
/// excludes its padding.
///
/// Guarantors can commit to shards that are not a codeword, so that different subsets of verified
/// shards decode to different bundles. All readers get the same bytes, or all get
/// [`Error::InvalidEncoding`], if each follows this rule:
///
/// 1. Decode the bundle from shards that passed [`verify_bundle_shard`](crate::verify_bundle_shard).
/// 2. Obtain all exports, from any source, and check them against the report's segments root.
///    If *verified* segment shards do not decode to that root, the result is `InvalidEncoding`.
/// 3. Return the bundle only if this function accepts it.
///
/// If it accepts for one reader, every committed shard belongs to that one codeword, so it accepts
/// for all. A package without exports needs no download in step 2.
///
/// The segment-shard roots in CE 138 justifications cannot replace the exports, even when they
/// cover every leaf. With a valid bundle and invalid segment shards, a reader that reached every
/// validator would accept, while one that had to re-encode the exports would reject.
pub fn verify_encoding(
    commitment: &Commitment,
    bundle: &Bytes,
    exports: &Exports,
) -> Result<EncodedPackage, Error> {
    if bundle.len() != commitment.bundle_len || exports.count() != commitment.export_count {
        return Err(Error::InvalidEncoding);
    }
    let package = EncodedPackage::encode(commitment.code, bundle, exports);
    if package.erasure_root() != commitment.erasure_root {
        return Err(Error::InvalidEncoding);
    }
    Ok(package)
}

/// One row per shard index, stored as `head ++ tail` so that `head` can share the input.
struct ShardMatrix {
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
        Self { head, tail: tail.into(), row_len }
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

    fn share_row(&self, index: usize) -> Bytes {
        let (buffer, row) = self.locate_row(index);
        buffer.slice_ref(row)
    }
}

fn encode_bundle(code: Code, bundle: &Bytes) -> ShardMatrix {
    let row_len = code.bundle_shard_len(bundle.len());
    let head_len = bundle.len() - bundle.len().checked_rem(row_len).unwrap_or(0);
    let remainder = &bundle[head_len..];
    ShardMatrix::encode(code, row_len, bundle.slice(..head_len), |originals| {
        originals[..remainder.len()].copy_from_slice(remainder);
    })
}

/// Encodes all segments in one pass: original row `i` concatenates shard `i` of every segment.
fn encode_segments(code: Code, exports: &Exports) -> ShardMatrix {
    let pages = exports.encode_proof_pages();
    let segments: Vec<_> =
        exports.data().chunks(SEGMENT_LEN).chain(pages.chunks(SEGMENT_LEN)).collect();
    let shard_len = code.segment_shard_len();
    ShardMatrix::encode(code, segments.len() * shard_len, Bytes::new(), |originals| {
        transpose_cells(&segments, shard_len, originals);
    })
}
