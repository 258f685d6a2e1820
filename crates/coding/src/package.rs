//! Encodes a bundle and its exports into all shards and the erasure root.

use bytes::Bytes;

use crate::justification::append_entry;
use crate::merkle::Tree;
use crate::shard::ERASURE_LEAF_LEN;
use crate::{
    BundleShards, Code, Commitment, Error, Exports, HASH_LEN, Hash, SegmentShards, Shard,
    ShardDigest,
};

/// Every shard of one package, with the erasure tree.
pub struct EncodedPackage {
    bundle_shards: BundleShards,
    segment_shards: SegmentShards,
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
        Self::commit(BundleShards::encode(code, bundle), SegmentShards::encode(code, exports))
    }

    /// Hashes the shards into the erasure tree, which is most of the cost of [`Self::encode`].
    ///
    /// # Panics
    /// If `bundle_shards` and `segment_shards` have different codes.
    pub fn commit(bundle_shards: BundleShards, segment_shards: SegmentShards) -> Self {
        assert_eq!(bundle_shards.code(), segment_shards.code());
        let to_digest = |(&bundle_shard_hash, segment_shards_root)| ShardDigest {
            bundle_shard_hash,
            segment_shards_root,
        };
        let segment_roots = segment_shards.compute_roots();
        let digests = bundle_shards.hash_rows().iter().zip(segment_roots).map(to_digest);
        Self { erasure_tree: ErasureTree::new(digests), bundle_shards, segment_shards }
    }

    /// The code of the shards.
    pub fn code(&self) -> Code {
        self.bundle_shards.code()
    }

    /// The root that the work report commits to.
    pub fn erasure_root(&self) -> Hash {
        self.erasure_tree.root()
    }

    /// Returns shard `index`. Its data is not copied, so it keeps the package's buffers allocated.
    pub fn get_shard(&self, index: u16) -> Option<Shard> {
        Some(Shard {
            bundle_shard: self.bundle_shards.get_row(index)?,
            segment_shards: self.segment_shards.get_row(index)?,
            justification: self.erasure_tree.get_justification(index.into()),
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
