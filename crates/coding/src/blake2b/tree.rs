//! Hashes one Merkle tree per lane. Digests stay in their lanes from one level to the next.
//!
//! A vector store costs as much as four instructions of a round, so each word of a message is
//! stored once, into a block that is reused.
//!
//! # Safety
//! Every `unsafe` function here requires the CPU features of its `L`, and nothing else.
#![allow(unsafe_op_in_unsafe_fn, reason = "callers and callees share that one requirement")]

use super::NODE_PREFIX;
use super::kernel::{PREFETCH_DISTANCE, compress, initialize_state, splat_counter, truncate_state};
use super::lanes::{BLOCK_LEN, Lanes, MAX_LANE_COUNT, QUAD_LEN};
use crate::simd::prefetch_bytes;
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
    let lane_trees = std::array::from_fn(|lane| trees[lane.min(trees.len() - 1)]);
    // The tree is balanced, and the stack holds at most one digest per level.
    let mut stack = vec![[L::splat(0); 4]; program.len().ilog2() as usize + 2];
    let (mut block, mut stack_len, mut offset) = ([L::splat(0); 16], 0, 0);
    for &TreeStep { digest_count, leaves_len } in program {
        stack_len -= digest_count;
        let mut message = MessageReader {
            digests: &stack[stack_len..][..digest_count],
            trees: &lane_trees,
            offset,
            end: offset + leaves_len,
            carry: L::splat(u32::from_le_bytes(NODE_PREFIX).into()),
        };
        let len = NODE_PREFIX.len() + digest_count * HASH_LEN + leaves_len;
        if len <= LEAF_PAIR_WORD_COUNT * WORD_LEN {
            stack[stack_len] = hash_short::<L, LEAF_PAIR_WORD_COUNT>(&mut message, &mut block, len);
        } else if len <= NODE_PREFIX.len() + 2 * HASH_LEN {
            stack[stack_len] = hash_short::<L, NODE_WORD_COUNT>(&mut message, &mut block, len);
        } else {
            let mut state = initialize_state::<L>();
            for start in (0..len).step_by(BLOCK_LEN) {
                let (counter, final_flag) = splat_counter(start + BLOCK_LEN, len);
                message.read_words(&mut block);
                compress(&mut state, &block, counter, final_flag);
            }
            stack[stack_len] = truncate_state(&state);
        }
        (stack_len, offset) = (stack_len + 1, offset + leaves_len);
    }
    let mut lane_roots = [ZERO_HASH; MAX_LANE_COUNT];
    L::store_digests(stack[0], &mut lane_roots);
    roots.copy_from_slice(&lane_roots[..trees.len()]);
}

/// Returns the digest of a `message` of `len` bytes, which one `read_words` of `WORD_COUNT` returns.
#[inline(always)]
unsafe fn hash_short<L: Lanes, const WORD_COUNT: usize>(
    message: &mut MessageReader<L>,
    block: &mut [L; 16],
    len: usize,
) -> [L; 4] {
    let block = block.first_chunk_mut::<WORD_COUNT>().expect("`WORD_COUNT` is at most 16");
    message.read_words(block);
    let mut state = initialize_state::<L>();
    compress(&mut state, block, L::splat(len as u64), L::splat(u64::MAX));
    truncate_state(&state)
}

/// Reads `"node" ++ digests ++ trees[offset..end]` of all lanes, followed by zeros.
struct MessageReader<'a, L> {
    digests: &'a [[L; 4]],
    trees: &'a [&'a [u8]; MAX_LANE_COUNT],
    offset: usize,
    end: usize,
    /// The next four bytes. The prefix offsets all that follows it by half a word.
    carry: L,
}

impl<L: Lanes> MessageReader<'_, L> {
    /// Reads whole quads, and then a word with only `carry` if `WORD_COUNT` leaves one over.
    #[inline(always)]
    unsafe fn read_words<const WORD_COUNT: usize>(&mut self, words: &mut [L; WORD_COUNT]) {
        let (quads, remainder) = words.as_chunks_mut::<4>();
        for words in quads {
            let quad = self.read_quad();
            for index in 0..4 {
                words[index] = self.carry.xor(quad[index].shift_left(32));
                self.carry = quad[index].shift_right(32);
            }
        }
        remainder.fill(self.carry);
    }

    #[inline(always)]
    unsafe fn read_quad(&mut self) -> [L; 4] {
        if let Some(digest) = self.digests.split_off_first() {
            return *digest;
        }
        let (trees, start) = (self.trees, self.offset);
        let len = QUAD_LEN.min(self.end - start);
        if len == 0 {
            return [L::splat(0); 4];
        }
        self.offset += len;
        if trees[0].len() < start + QUAD_LEN {
            let mut quads = [[0; QUAD_LEN]; MAX_LANE_COUNT];
            for lane in 0..L::COUNT {
                quads[lane][..len].copy_from_slice(&trees[lane][start..][..len]);
            }
            return L::load_quads(|lane| &quads[lane]);
        }
        let mut words = L::load_quads(|lane| {
            prefetch_bytes(trees[lane].as_ptr().wrapping_add(start + PREFETCH_DISTANCE), 1);
            trees[lane][start..].first_chunk().expect("the trees have equal lengths")
        });
        let masks = LEN_MASKS[QUAD_LEN - len..][..QUAD_LEN].as_chunks().0;
        for index in 0..4 {
            words[index] = words[index].and(L::splat(u64::from_le_bytes(masks[index])));
        }
        words
    }
}

/// The quad at `QUAD_LEN - len` selects the first `len` bytes.
static LEN_MASKS: &[u8] = [[u8::MAX; QUAD_LEN], [0; QUAD_LEN]].as_flattened();
