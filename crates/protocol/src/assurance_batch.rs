//! The Merkle tree over the assurances of one group commit, whose root the assurer signs once.
//!
//! Each level pairs adjacent nodes. The last node of an odd level moves up unchanged.

use std::collections::HashSet;

use jam_codec::{Error, Input, Output};
use jam_std_common::hash_raw_concat;
use parking_lot::Mutex;

use crate::{
    Hash, SignedMessage,
    codec::{Decode, Encode},
};

const MAX_PATH_LEN: usize = 6;
/// The most assurances under one signature. A larger group commit signs several roots.
pub(crate) const MAX_LEAF_COUNT: usize = 1 << MAX_PATH_LEN;
const MAX_CACHED_ROOT_COUNT: usize = 1 << 20;

/// The path from one assurance to the signed root. Its encoding omits unused siblings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchPath {
    leaf_index: u8,
    leaf_count: u8,
    /// By level; zero where the node has no sibling.
    siblings: [Hash; MAX_PATH_LEN],
}

impl BatchPath {
    /// The path in a batch of one assurance.
    pub const SINGLE: Self =
        Self { leaf_index: 0, leaf_count: 1, siblings: [[0; 32]; MAX_PATH_LEN] };

    /// Returns the root and each leaf's path, for 1 to `MAX_LEAF_COUNT` leaves.
    pub(crate) fn build_all(mut nodes: Vec<Hash>) -> (Hash, Vec<Self>) {
        let leaf_count = nodes.len() as u8;
        let mut paths: Vec<Self> = (0..leaf_count)
            .map(|leaf_index| Self { leaf_index, leaf_count, ..Self::SINGLE })
            .collect();
        for level in 0..MAX_PATH_LEN {
            for (leaf_index, path) in paths.iter_mut().enumerate() {
                let sibling = nodes.get((leaf_index >> level) ^ 1);
                path.siblings[level] = sibling.copied().unwrap_or_default();
            }
            let to_parent = |pair: &[Hash]| match pair {
                [left, right] => hash_node(left, right),
                _ => pair[0],
            };
            nodes = nodes.chunks(2).map(to_parent).collect();
        }
        (nodes[0], paths)
    }

    /// Returns the number of assurances in the batch.
    pub fn leaf_count(&self) -> u8 {
        self.leaf_count
    }

    pub(crate) fn compute_root(&self, leaf: Hash) -> Hash {
        self.list_levels().fold(leaf, |node, level| match (self.leaf_index >> level) & 1 {
            0 => hash_node(&node, &self.siblings[level]),
            _ => hash_node(&self.siblings[level], &node),
        })
    }

    /// Lists the levels at which the path has a sibling.
    fn list_levels(&self) -> impl Iterator<Item = usize> + use<> {
        let (leaf_index, last_index) = (self.leaf_index, self.leaf_count - 1);
        (0..MAX_PATH_LEN).filter(move |level| (leaf_index >> level) ^ 1 <= last_index >> level)
    }
}

fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_raw_concat([b"node".as_slice(), left, right])
}

impl Encode for BatchPath {
    fn encode_to<T: Output + ?Sized>(&self, output: &mut T) {
        output.write(&[self.leaf_index, self.leaf_count]);
        self.list_levels().for_each(|level| output.write(&self.siblings[level]));
    }
}

impl Decode for BatchPath {
    fn decode<I: Input>(input: &mut I) -> Result<Self, Error> {
        let [leaf_index, leaf_count] = <[u8; 2]>::decode(input)?;
        if leaf_index >= leaf_count || usize::from(leaf_count) > MAX_LEAF_COUNT {
            return Err("expected leaf_index < leaf_count <= 64".into());
        }
        let mut path = Self { leaf_index, leaf_count, ..Self::SINGLE };
        for level in path.list_levels() {
            input.read(&mut path.siblings[level])?;
        }
        Ok(path)
    }
}

/// Signed roots that have verified. It helps only a verifier of many cores' receipts, because the
/// leaves of one batch belong to different cores.
#[derive(Debug, Default)]
pub struct RootCache(Mutex<HashSet<Hash>>);

impl RootCache {
    pub(crate) fn contains(&self, claim: &SignedMessage) -> bool {
        let key = hash_claim(claim);
        self.0.lock().contains(&key)
    }

    pub(crate) fn insert(&self, claim: &SignedMessage) {
        let (key, mut keys) = (hash_claim(claim), self.0.lock());
        if keys.len() == MAX_CACHED_ROOT_COUNT {
            keys.clear();
        }
        keys.insert(key);
    }
}

fn hash_claim(SignedMessage { signer, message, signature }: &SignedMessage) -> Hash {
    hash_raw_concat([signer.to_bytes().as_slice(), &signature.to_bytes(), message])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn each_decoded_path_proves_only_its_own_leaf() {
        for leaf_count in 1..=MAX_LEAF_COUNT as u8 {
            let (root, paths) = BatchPath::build_all((0..leaf_count).map(|i| [i; 32]).collect());
            for (index, path) in (0..).zip(paths) {
                assert_eq!(codec::decode::<BatchPath>(&path.encode()).unwrap(), path);
                assert_eq!(path.compute_root([index; 32]), root);
                assert_ne!(path.compute_root([index + 1; 32]), root);
            }
        }
    }

    #[test]
    fn leaf_index_and_leaf_count_are_bounded() {
        for header in [[0, 0], [2, 2], [0, 65]] {
            assert!(BatchPath::decode(&mut &[&header[..], &[0; 256]].concat()[..]).is_err());
        }
    }
}
