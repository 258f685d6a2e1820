//! One validator's shard, and the proofs of CE 137, 138 and 140 against the erasure root.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::blake2b::{hash_many, hash_one};
use crate::error::{check_len, count_items};
use crate::justification::{CoPath, Reader, append_entry, compute_path_roots};
use crate::merkle::{Tree, compute_roots};
use crate::{Code, Error, HASH_LEN, Hash, count_proof_pages};

/// The length of an erasure-tree leaf: the two hashes of a [`ShardDigest`].
pub(crate) const ERASURE_LEAF_LEN: usize = 2 * HASH_LEN;

/// What a work report states about its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    /// The network's code.
    pub code: Code,
    /// The root of the tree over all [`ShardDigest`]s.
    pub erasure_root: Hash,
    /// The bundle's length in bytes, without padding.
    pub bundle_len: usize,
    /// The number of exported segments, without proof pages.
    pub export_count: usize,
}

impl Commitment {
    /// Returns the number of coded segments: exports and proof pages.
    pub fn count_segments(&self) -> usize {
        self.export_count.saturating_add(count_proof_pages(self.export_count))
    }

    /// Returns the length of one validator's segment shards together.
    pub fn get_segment_shards_len(&self) -> usize {
        self.count_segments().saturating_mul(self.code.segment_shard_len())
    }

    /// Returns the length of one validator's bundle shard and segment shards together.
    pub fn get_shard_len(&self) -> usize {
        self.code.bundle_shard_len(self.bundle_len).saturating_add(self.get_segment_shards_len())
    }

    /// Reads the co-path in the erasure tree, with which every justification starts.
    fn read_erasure_path<'a>(
        &self,
        index: u16,
        justification: &'a [u8],
    ) -> Result<(CoPath<'a>, Reader<'a>), Error> {
        let mut reader = Reader::new(justification, index);
        let leaf = self.code.check_index(index)?;
        Ok((reader.read_co_path(ERASURE_LEAF_LEN, self.code.shard_count(), leaf)?, reader))
    }

    fn hash_bundle_shard(&self, bundle_shard: &[u8]) -> Result<Hash, Error> {
        check_len("bundle shard", bundle_shard, self.code.bundle_shard_len(self.bundle_len))?;
        Ok(hash_one(None, bundle_shard))
    }

    fn check_root(
        &self,
        index: u16,
        path: &CoPath,
        digest: ShardDigest,
    ) -> Result<ShardDigest, Error> {
        let root = path.compute_root(digest.to_leaf().as_flattened());
        self.compare_root(index, root).map(|()| digest)
    }

    fn compare_root(&self, index: u16, root: Hash) -> Result<(), Error> {
        if root == self.erasure_root { Ok(()) } else { Err(Error::RootMismatch { index }) }
    }
}

/// One leaf of the erasure tree. An assurer keeps it to justify a shard's parts separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardDigest {
    /// The hash of the bundle shard.
    pub bundle_shard_hash: Hash,
    /// The root of the tree over the segment shards, which is zero without exports.
    pub segment_shards_root: Hash,
}

impl ShardDigest {
    fn to_leaf(self) -> [Hash; 2] {
        [self.bundle_shard_hash, self.segment_shards_root]
    }
}

/// One validator's part of a package: the three messages of a CE 137 response, in wire form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// The shard of the bundle.
    pub bundle_shard: Bytes,
    /// The concatenated shards of every export and then of every proof page.
    pub segment_shards: Bytes,
    /// The co-path from the erasure root to this shard's leaf.
    pub justification: Bytes,
}

impl Shard {
    /// Checks all lengths, and that this is shard `index` of `commitment`.
    pub fn verify(&self, commitment: &Commitment, index: u16) -> Result<ShardDigest, Error> {
        let path = self.parse(commitment, index)?;
        commitment.check_root(index, &path, self.compute_digest(commitment.code))
    }

    /// Checks all lengths, and returns the co-path.
    fn parse(&self, commitment: &Commitment, index: u16) -> Result<CoPath<'_>, Error> {
        let (path, reader) = commitment.read_erasure_path(index, &self.justification)?;
        reader.finish()?;
        let bundle_shard_len = commitment.code.bundle_shard_len(commitment.bundle_len);
        check_len("segment shards", &self.segment_shards, commitment.get_segment_shards_len())?;
        check_len("bundle shard", &self.bundle_shard, bundle_shard_len)?;
        Ok(path)
    }

    /// Hashes the shard without verifying it.
    ///
    /// # Panics
    /// Unless `segment_shards` is empty or holds two or more whole segment shards of `code`.
    pub fn compute_digest(&self, code: Code) -> ShardDigest {
        let roots = compute_roots(&[&self.segment_shards], code.segment_shard_len());
        let bundle_shard_hash = hash_one(None, &self.bundle_shard);
        ShardDigest { bundle_shard_hash, segment_shards_root: roots[0] }
    }
}

/// A bundle shard with its hash, which can be computed before the rest of the shard arrives.
#[derive(Clone, Debug)]
pub struct HashedBundleShard {
    data: Bytes,
    hash: Hash,
}

impl HashedBundleShard {
    /// Hashes `data`.
    pub fn new(data: Bytes) -> Self {
        Self { hash: hash_one(None, &data), data }
    }
}

/// The claim that `shard` is shard `index` of `commitment`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct ShardClaim<'a> {
    pub commitment: Commitment,
    pub index: u16,
    pub shard: &'a Shard,
    /// Ignored unless it was made from a clone of `shard.bundle_shard`.
    pub hashed: Option<&'a HashedBundleShard>,
}

impl ShardClaim<'_> {
    fn get_known_hash(&self) -> Option<Hash> {
        let HashedBundleShard { data, hash } = self.hashed?;
        std::ptr::eq(&data[..], &self.shard.bundle_shard[..]).then_some(*hash)
    }

    fn get_leaf_len(&self) -> usize {
        self.commitment.code.segment_shard_len()
    }
}

/// Returns the result of [`Shard::verify`] for each claim. The shards share the SIMD lanes.
pub fn verify_shards(claims: &[ShardClaim]) -> Vec<Result<ShardDigest, Error>> {
    let paths = Vec::from_iter(
        claims.iter().map(|claim| claim.shard.parse(&claim.commitment, claim.index)),
    );
    let (well_formed, valid_paths): (Vec<_>, Vec<_>) = (claims.iter().zip(&paths))
        .filter_map(|(claim, path)| Some((claim, path.as_ref().ok()?)))
        .unzip();
    let digests = compute_digests(&well_formed);
    let leaves = Vec::from_iter(digests.iter().copied().map(ShardDigest::to_leaf));
    let leaves = leaves.iter().map(|leaf| leaf.as_flattened());
    let roots = compute_path_roots(&Vec::from_iter(valid_paths.into_iter().zip(leaves)));
    let mut results = digests.into_iter().zip(roots);
    let verify_claim = |(claim, path): (&ShardClaim, Result<CoPath, Error>)| {
        path?;
        let (digest, root) = results.next().expect("each well-formed claim has a digest");
        claim.commitment.compare_root(claim.index, root).map(|()| digest)
    };
    claims.iter().zip(paths).map(verify_claim).collect()
}

/// As [`Shard::compute_digest`], for the shard of each of `claims`.
fn compute_digests(claims: &[&ShardClaim]) -> Vec<ShardDigest> {
    let unhashed = (claims.iter())
        .filter(|claim| claim.get_known_hash().is_none())
        .map(|claim| &claim.shard.bundle_shard[..]);
    let mut hashes = hash_many(&Vec::from_iter(unhashed)).into_iter();

    let mut trees_by_leaf_len = BTreeMap::<_, Vec<&[u8]>>::new();
    for claim in claims {
        trees_by_leaf_len
            .entry(claim.get_leaf_len())
            .or_default()
            .push(&claim.shard.segment_shards);
    }
    let mut roots_by_leaf_len: BTreeMap<_, _> = (trees_by_leaf_len.into_iter())
        .map(|(leaf_len, trees)| (leaf_len, compute_roots(&trees, leaf_len).into_iter()))
        .collect();

    let to_digest = |claim: &&ShardClaim| {
        Some(ShardDigest {
            bundle_shard_hash: claim.get_known_hash().or_else(|| hashes.next())?,
            segment_shards_root: roots_by_leaf_len.get_mut(&claim.get_leaf_len())?.next()?,
        })
    };
    claims.iter().map(to_digest).collect::<Option<_>>().expect("every shard was hashed")
}

/// Extends a CE 137 `justification` to that of a CE 138 response.
pub fn justify_bundle_shard(justification: &[u8], digest: &ShardDigest) -> Bytes {
    let mut extended = Vec::with_capacity(justification.len() + 1 + HASH_LEN);
    extended.extend_from_slice(justification);
    append_entry(&mut extended, &digest.segment_shards_root);
    extended.into()
}

/// Checks a CE 138 response for shard `index`.
pub fn verify_bundle_shard(
    commitment: &Commitment,
    index: u16,
    bundle_shard: &[u8],
    justification: &[u8],
) -> Result<ShardDigest, Error> {
    let (path, mut reader) = commitment.read_erasure_path(index, justification)?;
    let segment_shards_root = reader.read_hash()?;
    reader.finish()?;
    let bundle_shard_hash = commitment.hash_bundle_shard(bundle_shard)?;
    commitment.check_root(index, &path, ShardDigest { bundle_shard_hash, segment_shards_root })
}

/// Extends a CE 137 `justification` to one CE 140 justification for each of `segment_indices`.
/// Every call hashes all of `segment_shards`, so pass a request's indices together.
pub fn justify_segment_shards(
    code: Code,
    justification: &[u8],
    digest: &ShardDigest,
    segment_shards: &[u8],
    segment_indices: &[u16],
) -> Result<Vec<Bytes>, Error> {
    let segment_count = count_items("segment shards", segment_shards, code.segment_shard_len())?;
    segment_indices.iter().try_for_each(|&index| check_segment_index(index, segment_count))?;
    if segment_indices.is_empty() {
        return Ok(Vec::new());
    }
    let tree = Tree::new(segment_shards, code.segment_shard_len());
    let justify_segment = |&segment_index: &u16| {
        let mut extended = justification.to_vec();
        append_entry(&mut extended, &digest.bundle_shard_hash);
        for sibling in tree.get_co_path(segment_index.into()) {
            append_entry(&mut extended, sibling);
        }
        Bytes::from(extended)
    };
    Ok(segment_indices.iter().map(justify_segment).collect())
}

/// Checks one segment shard of a CE 140 response for shard `index`. Proof pages have the segment
/// indices that follow the exports.
pub fn verify_segment_shard(
    commitment: &Commitment,
    index: u16,
    segment_index: u16,
    segment_shard: &[u8],
    justification: &[u8],
) -> Result<(), Error> {
    let (shard_len, segment_count) =
        (commitment.code.segment_shard_len(), commitment.count_segments());
    check_segment_index(segment_index, segment_count)?;
    check_len("segment shard", segment_shard, shard_len)?;
    let (path, mut reader) = commitment.read_erasure_path(index, justification)?;
    let bundle_shard_hash = reader.read_hash()?;
    let segment_path = reader.read_co_path(shard_len, segment_count, segment_index.into())?;
    reader.finish()?;
    let segment_shards_root = segment_path.compute_root(segment_shard);
    commitment.check_root(index, &path, ShardDigest { bundle_shard_hash, segment_shards_root })?;
    Ok(())
}

fn check_segment_index(index: u16, segment_count: usize) -> Result<(), Error> {
    if usize::from(index) >= segment_count {
        return Err(Error::SegmentIndexOutOfRange { index, segment_count });
    }
    Ok(())
}
