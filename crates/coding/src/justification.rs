//! JAMNP-S justifications: Merkle co-paths from root to leaf, as
//! `[0 ++ Hash OR 1 ++ Hash ++ Hash OR 2 ++ Segment Shard]`.

use crate::blake2b::{NODE_PREFIX, hash_into};
use crate::merkle::walk_path;
use crate::{Error, HASH_LEN, Hash, ZERO_HASH};

/// An entry's length determines its discriminator: a segment shard's length divides 4104, so it
/// is never 32 or 64.
fn get_discriminator(entry_len: usize) -> u8 {
    match entry_len {
        32 => 0,
        64 => 1,
        _ => 2,
    }
}

pub(crate) fn append_entry(justification: &mut Vec<u8>, entry: &[u8]) {
    justification.push(get_discriminator(entry.len()));
    justification.extend_from_slice(entry);
}

/// Reads a justification. The verifier derives every entry's length from the tree's shape, since
/// a sender that chose the lengths could move bytes between a leaf and its sibling.
pub(crate) struct Reader<'a> {
    remainder: &'a [u8],
    shard_index: u16,
}

impl<'a> Reader<'a> {
    pub fn new(justification: &'a [u8], shard_index: u16) -> Self {
        Self { remainder: justification, shard_index }
    }

    pub fn read_hash(&mut self) -> Result<Hash, Error> {
        Ok(self.read_entry(HASH_LEN)?.try_into().expect("the entry has the requested length"))
    }

    /// Reads the co-path of leaf `index` in a tree of `leaf_count >= 2` leaves.
    pub fn read_co_path(
        &mut self,
        leaf_len: usize,
        leaf_count: usize,
        index: usize,
    ) -> Result<CoPath<'a>, Error> {
        let mut siblings = Vec::with_capacity(leaf_count.ilog2() as usize + 1);
        for step in walk_path(leaf_count, index) {
            let entry_len = if step.sibling_leaf.is_some() { leaf_len } else { HASH_LEN };
            siblings.push((self.read_entry(entry_len)?, step.is_sibling_left()));
        }
        Ok(CoPath { siblings })
    }

    /// Rejects trailing bytes.
    pub fn finish(self) -> Result<(), Error> {
        match self.remainder {
            [] => Ok(()),
            _ => Err(Error::MalformedJustification { index: self.shard_index }),
        }
    }

    fn read_entry(&mut self, entry_len: usize) -> Result<&'a [u8], Error> {
        let (entry, remainder) = self
            .remainder
            .strip_prefix(&[get_discriminator(entry_len)])
            .and_then(|entries| entries.split_at_checked(entry_len))
            .ok_or(Error::MalformedJustification { index: self.shard_index })?;
        self.remainder = remainder;
        Ok(entry)
    }
}

/// One or more siblings from root to leaf, each with whether it is the left child.
pub(crate) struct CoPath<'a> {
    siblings: Vec<(&'a [u8], bool)>,
}

impl CoPath<'_> {
    pub fn compute_root(&self, leaf: &[u8]) -> Hash {
        compute_path_roots(&[(self, leaf)])[0]
    }
}

/// Returns the root of each co-path with its leaf. The nodes of one level share the SIMD lanes.
pub(crate) fn compute_path_roots(paths: &[(&CoPath, &[u8])]) -> Vec<Hash> {
    let depth = paths.iter().map(|(path, _)| path.siblings.len()).max().unwrap_or(0);
    let (mut nodes, mut digests) = (vec![ZERO_HASH; paths.len()], Vec::new());
    let (mut children, mut ranges) = (Vec::new(), Vec::with_capacity(paths.len()));
    for level in (0..depth).rev() {
        children.clear();
        ranges.clear();
        for (index, &(path, leaf)) in paths.iter().enumerate() {
            let Some(&(sibling, is_sibling_left)) = path.siblings.get(level) else { continue };
            let node = if level + 1 == path.siblings.len() { leaf } else { &nodes[index] };
            let (left, right) = if is_sibling_left { (sibling, node) } else { (node, sibling) };
            let start = children.len();
            children.extend_from_slice(left);
            children.extend_from_slice(right);
            ranges.push((index, start..children.len()));
        }
        digests.resize(ranges.len(), ZERO_HASH);
        let inputs = ranges.iter().map(|(_, range)| &children[range.clone()]);
        hash_into(Some(NODE_PREFIX), inputs, &mut digests);
        ranges.iter().zip(&digests).for_each(|(&(index, _), &digest)| nodes[index] = digest);
    }
    nodes
}
