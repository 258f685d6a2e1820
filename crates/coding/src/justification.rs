//! JAMNP-S justifications: Merkle co-paths from root to leaf, as
//! `[0 ++ Hash OR 1 ++ Hash ++ Hash OR 2 ++ Segment Shard]`.

use crate::blake2b::{NODE_PREFIX, hash_one};
use crate::merkle::walk_path;
use crate::{Error, HASH_LEN, Hash};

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
        let mut children = Vec::with_capacity(2 * leaf.len().max(HASH_LEN));
        let mut digest: Option<Hash> = None;
        for &(sibling, is_sibling_left) in self.siblings.iter().rev() {
            let node = digest.as_ref().map_or(leaf, |digest| digest);
            let (left, right) = if is_sibling_left { (sibling, node) } else { (node, sibling) };
            children.clear();
            children.extend_from_slice(left);
            children.extend_from_slice(right);
            digest = Some(hash_one(Some(NODE_PREFIX), &children));
        }
        digest.expect("a tree of two or more leaves has no empty co-path")
    }
}
