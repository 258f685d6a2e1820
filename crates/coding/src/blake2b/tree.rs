//! Hashes one Merkle tree per lane. Digests stay in their lanes from one level to the next, and
//! the leaves are transposed once, in whole blocks.
//!
//! # Safety
//! Every `unsafe` function here requires the CPU features of its `L`, and nothing else.
#![allow(unsafe_op_in_unsafe_fn, reason = "callers and callees share that one requirement")]

use super::NODE_PREFIX;
use super::kernel::{compress, initialize_state, load_message, splat_counter, truncate_state};
use super::lanes::{BLOCK_LEN, Lanes, MAX_LANE_COUNT};
use crate::{HASH_LEN, Hash, ZERO_HASH};

const WORD_LEN: usize = 8;
/// The words of `"node" ++ digest ++ digest`. Skipping the other seven saves 6% of a compression.
const NODE_WORD_COUNT: usize = 9;
/// The words of `"node" ++ leaf ++ leaf` at 1,023 validators.
const LEAF_PAIR_WORD_COUNT: usize = 4;

/// One instruction of a stack machine that hashes a tree: pops `digest_count` digests, reads the
/// next `leaves_len` bytes, and pushes `hash("node" ++ digests ++ leaves)`.
pub(crate) struct TreeStep {
    pub digest_count: usize,
    pub leaves_len: usize,
}

/// Runs `program` on up to `L::COUNT` trees of equal length.
#[inline(always)]
pub unsafe fn hash_trees<L: Lanes>(trees: &[&[u8]], program: &[TreeStep], roots: &mut [Hash]) {
    let zero = L::splat(0);
    let mut leaves = LeafReader::<L>::new(trees);
    let mut stack: Vec<[L; 4]> = Vec::with_capacity(16);
    for step in program {
        let children_start = stack.len() - step.digest_count;
        let children = &stack[children_start..];
        let len = NODE_PREFIX.len() + step.digest_count * HASH_LEN + step.leaves_len;
        let mut state = initialize_state::<L>();
        if len <= LEAF_PAIR_WORD_COUNT * WORD_LEN {
            compress_short::<L, LEAF_PAIR_WORD_COUNT>(&mut state, children, &mut leaves, len);
        } else if len <= NODE_WORD_COUNT * WORD_LEN {
            compress_short::<L, NODE_WORD_COUNT>(&mut state, children, &mut leaves, len);
        } else {
            for start in (0..len).step_by(BLOCK_LEN) {
                let (mut block, block_len) = ([zero; 16], BLOCK_LEN.min(len - start));
                match start {
                    0 => start_message(&mut block, children, &mut leaves, block_len),
                    _ => leaves.read_words(&mut block, block_len),
                }
                let (counter, final_flag) = splat_counter(start + BLOCK_LEN, len);
                compress(&mut state, &block, counter, final_flag);
            }
        }
        stack.truncate(children_start);
        stack.push(truncate_state(&state));
    }
    let mut lane_roots = [ZERO_HASH; MAX_LANE_COUNT];
    L::store_digests(stack[0], &mut lane_roots);
    roots.copy_from_slice(&lane_roots[..trees.len()]);
}

/// Compresses a whole message of `len` bytes, which fit in `WORD_COUNT` words.
#[inline(always)]
unsafe fn compress_short<L: Lanes, const WORD_COUNT: usize>(
    state: &mut [L; 8],
    children: &[[L; 4]],
    leaves: &mut LeafReader<L>,
    len: usize,
) {
    let mut block = [L::splat(0); WORD_COUNT];
    start_message(&mut block, children, leaves, len);
    compress(state, &block, L::splat(len as u64), L::splat(u64::MAX));
}

/// Writes the first `len` bytes of `"node" ++ children ++ leaves` to the zeroed `block`.
#[inline(always)]
unsafe fn start_message<L: Lanes>(
    block: &mut [L],
    children: &[[L; 4]],
    leaves: &mut LeafReader<L>,
    len: usize,
) {
    // The 4-byte prefix offsets every digest word by half a message word.
    let mut carry = L::splat(u32::from_le_bytes(NODE_PREFIX).into());
    for (words, child) in block.as_chunks_mut::<4>().0.iter_mut().zip(children) {
        for index in 0..4 {
            words[index] = carry.xor(child[index].shift_left(32));
            carry = child[index].shift_right(32);
        }
    }
    let words = &mut block[4 * children.len()..];
    let leaves_len = len - NODE_PREFIX.len() - children.len() * HASH_LEN;
    if leaves_len > 0 {
        let first_len = leaves_len.min(WORD_LEN - NODE_PREFIX.len());
        leaves.read_words(words, first_len);
        carry = carry.xor(words[0].shift_left(32));
        leaves.read_words(&mut words[1..], leaves_len - first_len);
    }
    words[0] = carry;
}

/// Reads the leaves of all lanes in order.
struct LeafReader<'a, L> {
    trees: [&'a [u8]; MAX_LANE_COUNT],
    /// A ring buffer with the last two blocks before `loaded_len`.
    blocks: [[L; 16]; 2],
    loaded_len: usize,
    offset: usize,
}

impl<'a, L: Lanes> LeafReader<'a, L> {
    #[inline(always)]
    unsafe fn new(trees: &[&'a [u8]]) -> Self {
        let trees = std::array::from_fn(|lane| trees[lane.min(trees.len() - 1)]);
        Self { trees, blocks: [[L::splat(0); 16]; 2], loaded_len: 0, offset: 0 }
    }

    /// Writes the next `len <= BLOCK_LEN` bytes to `words`, and pads the last word with zeros.
    #[inline(always)]
    unsafe fn read_words(&mut self, words: &mut [L], len: usize) {
        if self.loaded_len < self.offset + len {
            self.blocks[self.loaded_len / BLOCK_LEN % 2] =
                load_message(&self.trees, 0, self.loaded_len, self.trees[0].len());
            self.loaded_len += BLOCK_LEN;
        }
        let ring = self.blocks.as_flattened();
        let (first, shift) = (self.offset / WORD_LEN, (self.offset % WORD_LEN * 8) as u32);
        for index in 0..len.div_ceil(WORD_LEN) {
            let low = ring[(first + index) % ring.len()].shift_right(shift);
            words[index] = low.xor(ring[(first + index + 1) % ring.len()].shift_left(64 - shift));
        }
        if !len.is_multiple_of(WORD_LEN) {
            let (last, padding_bits) =
                (&mut words[len / WORD_LEN], (64 - len % WORD_LEN * 8) as u32);
            *last = last.shift_left(padding_bits).shift_right(padding_bits);
        }
        self.offset += len;
    }
}
