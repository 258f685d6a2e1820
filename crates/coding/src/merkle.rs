//! The Gray Paper's binary Merkle tree `N` and its trace `T`.
//!
//! A node over `n > 1` leaves is `hash("node" ++ left ++ right)`, where `left` covers the first
//! `ceil(n / 2)`. A node over one leaf is that leaf, unhashed. Every level is therefore complete
//! down to the *bottom* level, whose nodes cover one or two leaves each.

use std::{cmp::Reverse, ops::Range};

use crate::blake2b::{NODE_PREFIX, TreeStep, hash_all, hash_into, hash_trees};
use crate::{HASH_LEN, Hash, ZERO_HASH};

/// [`compute_equal_roots`] splits fewer trees into this many subtrees, so that few SIMD lanes are idle.
const MIN_SUBTREE_COUNT: usize = 128;

/// One edge of the path from the root to a leaf.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// The sibling's index in a binary heap whose root has index 1.
    sibling_node: usize,
    /// The sibling's leaf index, if the sibling is a leaf.
    pub sibling_leaf: Option<usize>,
}

impl Step {
    pub fn is_sibling_left(&self) -> bool {
        self.sibling_node.is_multiple_of(2)
    }
}

/// Returns the edges from the root to leaf `index`, which must be below `leaf_count`.
pub(crate) fn walk_path(leaf_count: usize, index: usize) -> impl Iterator<Item = Step> {
    let (mut leaves, mut node) = (0..leaf_count, 1);
    std::iter::from_fn(move || {
        if leaves.len() < 2 {
            return None;
        }
        let [left, right] = split_leaves(&leaves);
        let is_right = index >= right.start;
        let sibling;
        (leaves, sibling) = if is_right { (right, left) } else { (left, right) };
        node = 2 * node + usize::from(is_right);
        let sibling_leaf = (sibling.len() == 1).then_some(sibling.start);
        Some(Step { sibling_node: node ^ 1, sibling_leaf })
    })
}

fn split_leaves(leaves: &Range<usize>) -> [Range<usize>; 2] {
    let middle = leaves.start + leaves.len().div_ceil(2);
    [leaves.start..middle, middle..leaves.end]
}

/// A tree over equal-length leaves that keeps its nodes, to produce co-paths.
pub(crate) struct Tree<Leaves> {
    leaves: Leaves,
    leaf_len: usize,
    /// Digests in heap order. The entries of leaves, and entry 0, are unused.
    nodes: Vec<Hash>,
}

impl<Leaves: AsRef<[u8]>> Tree<Leaves> {
    /// Builds the tree over one or more concatenated leaves.
    pub fn new(leaves: Leaves, leaf_len: usize) -> Self {
        let leaf_count = leaves.as_ref().len() / leaf_len;
        let nodes = match leaf_count {
            1 => Vec::new(),
            _ => hash_levels(leaves.as_ref(), leaf_len, leaf_count),
        };
        Self { leaves, leaf_len, nodes }
    }

    /// # Panics
    /// If the tree's only node is a leaf that is not a hash.
    pub fn root(&self) -> Hash {
        let root = self.nodes.get(1).map_or(self.leaves.as_ref(), |root| root);
        root.try_into().expect("only trees over hashes can have a single leaf")
    }

    pub fn leaves(&self) -> &[u8] {
        self.leaves.as_ref()
    }

    /// Returns the siblings on the path from the root to leaf `index`.
    pub fn get_co_path(&self, index: usize) -> impl Iterator<Item = &[u8]> {
        walk_path(self.leaves().len() / self.leaf_len, index).map(|step| match step.sibling_leaf {
            Some(leaf) => &self.leaves()[leaf * self.leaf_len..][..self.leaf_len],
            None => &self.nodes[step.sibling_node],
        })
    }
}

/// Returns the root of each of `trees`, which have two or more leaves, or none for a zero root.
pub(crate) fn compute_roots(trees: &[&[u8]], leaf_len: usize) -> Vec<Hash> {
    let mut order = Vec::from_iter((0..trees.len()).filter(|&index| !trees[index].is_empty()));
    order.sort_by_key(|&index| Reverse(trees[index].len()));
    let (mut roots, mut small_indices) = (vec![ZERO_HASH; trees.len()], Vec::new());
    let mut set_roots = |indices: &[usize], compute: fn(&[&[u8]], usize) -> Vec<Hash>| {
        let selected = Vec::from_iter(indices.iter().map(|&index| trees[index]));
        indices.iter().zip(compute(&selected, leaf_len)).for_each(|(&i, root)| roots[i] = root);
    };
    for group in order.chunk_by(|&left, &right| trees[left].len() == trees[right].len()) {
        if group.len() * trees[group[0]].len() < 2 * MIN_SUBTREE_COUNT * leaf_len {
            small_indices.extend(group);
        } else {
            set_roots(group, compute_equal_roots);
        }
    }
    set_roots(&small_indices, compute_small_roots);
    roots
}

/// Hashes `trees`, which are in descending order of length, level by level from the bottom. The nodes
/// of all trees share the lanes.
fn compute_small_roots(trees: &[&[u8]], leaf_len: usize) -> Vec<Hash> {
    let get_width = |tree: &[u8]| ((tree.len() / leaf_len).next_power_of_two() / 2).max(2);
    let mut bottom_leaves = Vec::with_capacity(trees.iter().map(|tree| get_width(tree)).sum());
    for tree in trees {
        bottom_leaves.extend(slice_level(tree, leaf_len, get_width(tree)));
    }
    let mut bottom = vec![ZERO_HASH; bottom_leaves.len()];
    let mut nodes = vec![ZERO_HASH; bottom.len() / 2];
    hash_uneven_levels(&bottom_leaves, leaf_len, &mut bottom, &mut nodes);
    let (mut roots, mut parents, mut hashed_width) = (vec![ZERO_HASH; trees.len()], bottom, 2);
    for (tree, root) in trees.iter().zip(&mut roots).rev() {
        // Each remaining tree has an even number of nodes, until the last one has only its root.
        while hashed_width < get_width(tree) {
            parents.truncate(nodes.len() / 2);
            hash_pairs(&nodes, &mut parents);
            (nodes, parents, hashed_width) = (parents, nodes, 2 * hashed_width);
        }
        *root = nodes.pop().expect("each remaining tree has a node");
    }
    roots
}

/// Hashes one or more `trees` of equal length, with one subtree in each lane.
fn compute_equal_roots(trees: &[&[u8]], leaf_len: usize) -> Vec<Hash> {
    let leaf_count = trees[0].len() / leaf_len;
    // Each subtree keeps two or more leaves, so that its root is a digest.
    let max_width = 1 << (leaf_count / 2).ilog2();
    let width = MIN_SUBTREE_COUNT.div_ceil(trees.len()).next_power_of_two().min(max_width);
    let subtrees = Vec::from_iter(trees.iter().flat_map(|tree| slice_level(tree, leaf_len, width)));

    // All lanes run one program, and the subtrees of a level have at most two sizes.
    let mut nodes = vec![ZERO_HASH; subtrees.len()];
    for subtree_leaf_count in leaf_count / width..=leaf_count.div_ceil(width) {
        let mut program = Vec::with_capacity(subtree_leaf_count - 1);
        append_tree_steps(&mut program, 0..subtree_leaf_count, leaf_len);
        let (inputs, outputs): (Vec<&[u8]>, Vec<_>) = (subtrees.iter().zip(&mut nodes))
            .filter(|(subtree, _)| subtree.len() == subtree_leaf_count * leaf_len)
            .unzip();
        outputs
            .into_iter()
            .zip(hash_trees(&inputs, &program))
            .for_each(|(node, root)| *node = root);
    }
    while nodes.len() > trees.len() {
        let pairs = Vec::from_iter(nodes.as_flattened().chunks_exact(2 * HASH_LEN));
        nodes = hash_all(Some(NODE_PREFIX), &pairs);
    }
    nodes
}

/// Iterates over the leaves under each node of the level that has `width` nodes, a power of two.
fn slice_level(mut leaves: &[u8], leaf_len: usize, width: usize) -> impl Iterator<Item = &[u8]> {
    let (leaf_count, depth) = (leaves.len() / leaf_len, width.ilog2());
    (0..width).map(move |index| {
        // Each split gives its odd leaf to the left, so the nodes get theirs in bit-reversed order.
        let rank = index.reverse_bits().unbounded_shr(usize::BITS - depth);
        let len = ((leaf_count + width - 1 - rank) >> depth) * leaf_len;
        leaves.split_off(..len).expect("the nodes' lengths add up to that of `leaves`")
    })
}

fn hash_pairs(children: &[Hash], parents: &mut [Hash]) {
    hash_into(Some(NODE_PREFIX), children.as_flattened().chunks_exact(2 * HASH_LEN), parents);
}

/// Appends the nodes over two or more `leaves` in post-order.
fn append_tree_steps(program: &mut Vec<TreeStep>, leaves: Range<usize>, leaf_len: usize) {
    let mut step = TreeStep { digest_count: 0, leaves_len: 0 };
    // The left child is never smaller than the right, so unhashed leaves end the preimage.
    for child in split_leaves(&leaves) {
        if child.len() == 1 {
            step.leaves_len += leaf_len;
        } else {
            append_tree_steps(program, child, leaf_len);
            step.digest_count += 1;
        }
    }
    program.push(step);
}

/// Hashes one tree of `leaf_count >= 2` leaves level by level, and returns its nodes in heap order.
fn hash_levels(leaves: &[u8], leaf_len: usize, leaf_count: usize) -> Vec<Hash> {
    let mut width = leaf_count.next_power_of_two() / 2;
    let bottom_leaves = Vec::from_iter(slice_level(leaves, leaf_len, width));
    let mut nodes = vec![ZERO_HASH; 2 * width];

    if leaf_count.is_power_of_two() {
        hash_into(Some(NODE_PREFIX), bottom_leaves, &mut nodes[width..]);
    } else {
        let (parents, bottom) = nodes[width / 2..].split_at_mut(width / 2);
        hash_uneven_levels(&bottom_leaves, leaf_len, bottom, parents);
        width /= 2;
    }
    while width > 1 {
        let (parents, children) = nodes[width / 2..2 * width].split_at_mut(width / 2);
        hash_pairs(children, parents);
        width /= 2;
    }
    nodes
}

/// Hashes a bottom level that contains single leaves, and the level above it.
fn hash_uneven_levels(
    bottom_leaves: &[&[u8]],
    leaf_len: usize,
    bottom: &mut [Hash],
    parents: &mut [Hash],
) {
    let (width, mut pairs) = (bottom_leaves.len(), Vec::with_capacity(bottom_leaves.len()));
    pairs.extend(bottom_leaves.iter().copied().filter(|node| node.len() > leaf_len));
    let mut pair_digests = vec![ZERO_HASH; pairs.len()];
    hash_into(Some(NODE_PREFIX), pairs, &mut pair_digests);

    let single_count = width - pair_digests.len();
    let mut messages = Vec::with_capacity(single_count * leaf_len + pair_digests.len() * HASH_LEN);
    let mut offsets = Vec::with_capacity(width + 1);
    let mut pair_digests = pair_digests.iter();
    for (leaves, node) in bottom_leaves.iter().zip(bottom) {
        offsets.push(messages.len());
        if leaves.len() == leaf_len {
            messages.extend_from_slice(leaves);
        } else {
            *node = *pair_digests.next().expect("every pair was hashed");
            messages.extend_from_slice(node);
        }
    }
    offsets.push(messages.len());
    let siblings = offsets.windows(3).step_by(2).map(|bounds| &messages[bounds[0]..bounds[2]]);
    hash_into(Some(NODE_PREFIX), siblings, parents);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SimdLevel, blake2b::hash_one};

    /// The Gray Paper's definition.
    fn compute_node(leaves: &[u8], leaf_len: usize) -> Vec<u8> {
        if leaves.len() == leaf_len {
            return leaves.to_vec();
        }
        let (left, right) = leaves.split_at((leaves.len() / leaf_len).div_ceil(2) * leaf_len);
        let children = [left, right].map(|child| compute_node(child, leaf_len));
        hash_one(Some(NODE_PREFIX), &children.concat()).to_vec()
    }

    #[test]
    fn trees_of_mixed_lengths_get_their_own_roots() {
        let mut bytes = Vec::new();
        (0..1_000u32).for_each(|index| bytes.extend(hash_one(None, &index.to_le_bytes())));
        let all_counts = Vec::from_iter((2..300).map(|count| count * 7 % 298 + 2));
        let mixed_counts = [vec![], vec![0], vec![2, 0, 130, 3, 130, 2, 33, 0, 5], all_counts];
        for (leaf_counts, leaf_len) in mixed_counts.iter().flat_map(|c| [(c, 12), (c, 76)]) {
            let trees = (leaf_counts.iter().enumerate())
                .map(|(offset, leaf_count)| &bytes[offset..][..leaf_count * leaf_len]);
            let trees = Vec::from_iter(trees);
            let expected = Vec::from_iter(trees.iter().map(|tree| match tree {
                [] => ZERO_HASH,
                _ => compute_node(tree, leaf_len).try_into().unwrap(),
            }));
            for level in SimdLevel::list_supported() {
                assert_eq!(level.run_with(|| compute_roots(&trees, leaf_len)), expected);
            }
        }
    }
}
