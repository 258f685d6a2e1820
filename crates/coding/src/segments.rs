//! The segments tree, its paged proofs and import proofs.
//!
//! The leaves are `hash("leaf" ++ segment)`, padded with zero hashes to a power of two.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::blake2b::{NODE_PREFIX, hash_all, hash_into};
use crate::error::{check_len, count_items};
use crate::merkle::Tree;
use crate::parallel::{count_threads, run_workers};
use crate::{Error, HASH_LEN, Hash, SEGMENT_LEN, ZERO_HASH};

/// The number of exports that one proof page covers.
pub const SEGMENTS_PER_PAGE: usize = 1 << PAGE_DEPTH;

const PAGE_DEPTH: usize = 6;
/// An import names its segment with 15 bits.
const MAX_DEPTH: usize = 15;
const LEAF_PREFIX: [u8; 4] = *b"leaf";

/// Returns the number of proof pages. Page `p` is coded as segment `export_count + p`.
pub fn count_proof_pages(export_count: usize) -> usize {
    export_count.div_ceil(SEGMENTS_PER_PAGE)
}

/// Returns the number of hashes in the import proof of one of `export_count` segments.
pub fn get_segment_proof_len(export_count: usize) -> usize {
    (usize::BITS - export_count.saturating_sub(1).leading_zeros()) as usize
}

/// A package's exported segments with their Merkle tree. Clones share both.
#[derive(Clone)]
pub struct Exports {
    segments: Bytes,
    tree: Arc<Tree<Vec<u8>>>,
}

impl Exports {
    /// Hashes the concatenated `segments`.
    pub fn new(segments: Bytes) -> Result<Self, Error> {
        let count = count_items("exports", &segments, SEGMENT_LEN)?;
        if count > 1 << MAX_DEPTH {
            return Err(Error::TooManyExports { actual: count, limit: 1 << MAX_DEPTH });
        }
        let mut leaves = hash_all(Some(LEAF_PREFIX), &Vec::from_iter(segments.chunks(SEGMENT_LEN)));
        leaves.resize(count.next_power_of_two(), ZERO_HASH);
        Ok(Self { segments, tree: Arc::new(Tree::new(leaves.into_flattened(), HASH_LEN)) })
    }

    /// The segments root, which is zero without exports.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The number of segments.
    pub fn count(&self) -> usize {
        self.segments.len() / SEGMENT_LEN
    }

    /// The concatenated segments.
    pub fn data(&self) -> &Bytes {
        &self.segments
    }

    /// Returns segment `index` without copying it.
    pub fn get_segment(&self, index: usize) -> Option<Bytes> {
        (index < self.count())
            .then(|| self.segments.slice(index * SEGMENT_LEN..(index + 1) * SEGMENT_LEN))
    }

    /// Returns the import proof of segment `index` (the Gray Paper's `J_0`), from root to leaf.
    pub fn get_proof(&self, index: usize) -> Option<Vec<Hash>> {
        (index < self.count()).then(|| get_sibling_hashes(&self.tree, index).collect())
    }

    /// Returns the concatenated proof pages: `len ++ path ++ len ++ leaves`, zero-padded.
    pub fn encode_proof_pages(&self) -> Vec<u8> {
        let path_len = get_segment_proof_len(self.count()).saturating_sub(PAGE_DEPTH);
        let leaves = &self.tree.leaves()[..self.count() * HASH_LEN];
        let mut pages = Vec::with_capacity(count_proof_pages(self.count()) * SEGMENT_LEN);
        for (page, leaves) in leaves.chunks(SEGMENTS_PER_PAGE * HASH_LEN).enumerate() {
            // JAM encodes a length below 128 as one byte.
            pages.push(path_len as u8);
            pages.extend(self.tree.get_co_path(page * SEGMENTS_PER_PAGE).take(path_len).flatten());
            pages.push((leaves.len() / HASH_LEN) as u8);
            pages.extend_from_slice(leaves);
            pages.resize((page + 1) * SEGMENT_LEN, 0);
        }
        pages
    }
}

impl fmt::Debug for Exports {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Exports").field("count", &self.count()).finish_non_exhaustive()
    }
}

fn get_sibling_hashes(tree: &Tree<Vec<u8>>, index: usize) -> impl Iterator<Item = Hash> {
    tree.get_co_path(index).map(|node| node.try_into().expect("the tree's leaves are hashes"))
}

/// A decoded proof page. Its proofs are untrusted until [`verify_segments`] accepts them.
pub struct ProofPage {
    path: Vec<Hash>,
    leaf_count: usize,
    subtree: Tree<Vec<u8>>,
}

impl ProofPage {
    /// Parses one [`SEGMENT_LEN`]-byte page and hashes its subtree.
    pub fn parse(page: &[u8]) -> Result<Self, Error> {
        check_len("proof page", page, SEGMENT_LEN)?;
        let path_len = usize::from(page[0]);
        let leaf_count = page.get(1 + path_len * HASH_LEN).map_or(0, |&count| usize::from(count));
        if path_len > MAX_DEPTH - PAGE_DEPTH || !(1..=SEGMENTS_PER_PAGE).contains(&leaf_count) {
            return Err(Error::MalformedProofPage { path_len, leaf_count });
        }
        let (path, remainder) = page[1..].split_at(path_len * HASH_LEN);
        let mut leaves = remainder[1..][..leaf_count * HASH_LEN].to_vec();
        // A page without a path is the whole tree, which can be smaller than a full page.
        let width = if path_len == 0 { leaf_count.next_power_of_two() } else { SEGMENTS_PER_PAGE };
        leaves.resize(width * HASH_LEN, 0);
        let subtree = Tree::new(leaves, HASH_LEN);
        Ok(Self { path: path.as_chunks().0.to_vec(), leaf_count, subtree })
    }

    /// Returns the import proof of the page's segment `index_in_page`, from root to leaf.
    pub fn get_proof(&self, index_in_page: usize) -> Option<Vec<Hash>> {
        let subtree_path = get_sibling_hashes(&self.subtree, index_in_page);
        (index_in_page < self.leaf_count)
            .then(|| self.path.iter().copied().chain(subtree_path).collect())
    }
}

/// The claim that `segment` is export `index` of the segments tree with `root`.
#[derive(Clone, Copy, Debug)]
pub struct SegmentClaim<'a> {
    /// The segments root.
    pub root: Hash,
    /// The segment's index among the exports.
    pub index: u16,
    /// The segment's content.
    pub segment: &'a [u8],
    /// The sibling hashes, from root to leaf.
    pub proof: &'a [Hash],
}

impl SegmentClaim<'_> {
    fn is_well_formed(&self) -> bool {
        self.segment.len() == SEGMENT_LEN
            && self.proof.len() <= MAX_DEPTH
            && self.index >> self.proof.len() == 0
    }
}

/// Returns whether each claim holds.
pub fn verify_segments(claims: &[SegmentClaim]) -> Vec<bool> {
    const CLAIMS_PER_TASK: usize = 128;
    let mut results = vec![false; claims.len()];
    let tasks = claims.chunks(CLAIMS_PER_TASK).zip(results.chunks_mut(CLAIMS_PER_TASK));
    run_workers(count_threads(claims.len() * SEGMENT_LEN), tasks, |tasks| {
        tasks.for_each(|(claims, results)| mark_valid_claims(claims, results));
    });
    results
}

/// Hashes all `claims` together, level by level.
fn mark_valid_claims(claims: &[SegmentClaim], results: &mut [bool]) {
    // With the longest proofs first, the claims that reach a given height are a prefix.
    let mut pending: Vec<_> =
        claims.iter().enumerate().filter(|(_, claim)| claim.is_well_formed()).collect();
    pending.sort_by_key(|(_, claim)| std::cmp::Reverse(claim.proof.len()));
    let mut nodes = vec![ZERO_HASH; pending.len()];
    hash_into(Some(LEAF_PREFIX), pending.iter().map(|(_, claim)| claim.segment), &mut nodes);

    let mut children = Vec::with_capacity(pending.len());
    for height in 0..pending.first().map_or(0, |(_, claim)| claim.proof.len()) {
        children.clear();
        children.extend(pending.iter().zip(&nodes).map_while(|((_, claim), &node)| {
            let sibling = *claim.proof.iter().nth_back(height)?;
            Some(if claim.index >> height & 1 == 0 { [node, sibling] } else { [sibling, node] })
        }));
        let parents = &mut nodes[..children.len()];
        hash_into(Some(NODE_PREFIX), children.iter().map(|pair| pair.as_flattened()), parents);
    }

    for ((claim_index, claim), root) in pending.into_iter().zip(nodes) {
        results[claim_index] = root == claim.root;
    }
}
