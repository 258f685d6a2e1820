//! Unkeyed Blake2b-256 (RFC 7693) over any [`Lanes`] type.
//!
//! # Safety
//! Every `unsafe` function here requires the CPU features of its `L`, and nothing else.
#![allow(unsafe_op_in_unsafe_fn, reason = "callers and callees share that one requirement")]

use super::Prefix;
use super::lanes::{BLOCK_LEN, Lanes, MAX_LANE_COUNT, ZERO_BLOCK};
use crate::simd::prefetch_bytes;
use crate::{HASH_LEN, Hash, ZERO_HASH};

const IV: [u64; 8] = [
    0x6a09_e667_f3bc_c908,
    0xbb67_ae85_84ca_a73b,
    0x3c6e_f372_fe94_f82b,
    0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1,
    0x9b05_688c_2b3e_6c1f,
    0x1f83_d9ab_fb41_bd6b,
    0x5be0_cd19_137e_2179,
];
/// The first parameter word: depth 1, fanout 1, no key, and the digest length.
const PARAMETERS: u64 = 0x0101_0000 | HASH_LEN as u64;
pub const SIGMA: [[u8; 16]; 12] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
    [14, 10, 4, 8, 9, 15, 13, 6, 1, 12, 0, 2, 11, 7, 5, 3],
    [11, 8, 12, 0, 5, 2, 15, 13, 10, 14, 3, 6, 7, 1, 9, 4],
    [7, 9, 3, 1, 13, 12, 11, 14, 2, 6, 5, 10, 4, 0, 15, 8],
    [9, 0, 5, 7, 2, 4, 10, 15, 14, 1, 11, 12, 6, 8, 3, 13],
    [2, 12, 6, 10, 0, 11, 8, 3, 4, 13, 7, 5, 15, 14, 1, 9],
    [12, 5, 1, 15, 14, 13, 4, 10, 0, 7, 6, 3, 9, 2, 8, 11],
    [13, 11, 7, 14, 12, 1, 3, 9, 5, 0, 15, 4, 8, 6, 2, 10],
    [6, 15, 14, 9, 11, 3, 0, 8, 12, 2, 13, 7, 1, 4, 10, 5],
    [10, 2, 8, 4, 7, 6, 1, 5, 15, 11, 9, 14, 3, 12, 13, 0],
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
    [14, 10, 4, 8, 9, 15, 13, 6, 1, 12, 0, 2, 11, 7, 5, 3],
];

/// The hardware does not prefetch 16 interleaved streams across page boundaries.
pub const PREFETCH_DISTANCE: usize = 2 * BLOCK_LEN;

/// Evaluates `$body` with the constant `$round` set to each round's index.
macro_rules! unroll_rounds {
    ($round:ident => $body:expr) => {
        $crate::blake2b::kernel::unroll_rounds!($round => $body; 0 1 2 3 4 5 6 7 8 9 10 11)
    };
    ($round:ident => $body:expr; $($index:literal)*) => {{
        $({ const $round: usize = $index; $body; })*
    }};
}
pub(super) use unroll_rounds;

/// Hashes `prefix ++ input` for up to `L::COUNT` inputs. All lanes run until the longest input
/// ends, and each digest is read after its own final block.
#[inline(always)]
pub unsafe fn hash_batch<L: Lanes>(prefix: Prefix, inputs: &[&[u8]], digests: &mut [Hash]) {
    let prefix_len = prefix.map_or(0, |prefix| prefix.len());
    let mut lane_inputs = [inputs[0]; MAX_LANE_COUNT];
    let (mut min_len, mut max_len) = (usize::MAX, 1);
    for lane in 0..L::COUNT {
        lane_inputs[lane] = inputs[lane.min(inputs.len() - 1)];
        let len = prefix_len + lane_inputs[lane].len();
        (min_len, max_len) = (min_len.min(len), max_len.max(len));
    }

    let mut state = initialize_state::<L>();
    for start in (0..max_len).step_by(BLOCK_LEN) {
        let end = start + BLOCK_LEN;
        let mut block = load_message::<L>(&lane_inputs, prefix_len, start, min_len);
        if let (0, Some(prefix)) = (start, prefix) {
            block[0] = block[0].xor(L::splat(u32::from_le_bytes(prefix).into()));
        }
        let (counter, final_flag) = if end < min_len || min_len == max_len {
            splat_counter(end, max_len)
        } else {
            let (mut counters, mut final_flags) = ([0; MAX_LANE_COUNT], [0; MAX_LANE_COUNT]);
            for lane in 0..L::COUNT {
                (counters[lane], final_flags[lane]) =
                    splat_counter::<u64>(end, prefix_len + lane_inputs[lane].len());
            }
            (L::load(&counters), L::load(&final_flags))
        };
        compress(&mut state, &block, counter, final_flag);

        // A full batch of equal lengths, the common case, needs no per-lane selection.
        if min_len == max_len && min_len <= end && digests.len() == L::COUNT {
            L::store_digests(truncate_state(&state), digests);
        } else if min_len <= end {
            let mut lane_digests = [ZERO_HASH; MAX_LANE_COUNT];
            L::store_digests(truncate_state(&state), &mut lane_digests);
            for (lane, digest) in digests.iter_mut().enumerate() {
                if start == 0 || start < prefix_len + lane_inputs[lane].len() {
                    *digest = lane_digests[lane];
                }
            }
        }
    }
}

/// Loads the block at `start` of each message `header ++ input`, with zeros for the header.
/// Every message has at least `min_len` bytes.
#[inline(always)]
unsafe fn load_message<L: Lanes>(
    inputs: &[&[u8]; MAX_LANE_COUNT],
    header_len: usize,
    start: usize,
    min_len: usize,
) -> [L; 16] {
    for lane in 0..L::COUNT {
        prefetch_bytes(inputs[lane].as_ptr().wrapping_add(start + PREFETCH_DISTANCE), BLOCK_LEN);
    }
    if start < header_len || min_len < start + BLOCK_LEN {
        return L::load_padded_blocks(inputs, start as isize - header_len as isize);
    }
    let mut blocks = [&ZERO_BLOCK; MAX_LANE_COUNT];
    for lane in 0..L::COUNT {
        blocks[lane] = inputs[lane][start - header_len..]
            .first_chunk()
            .expect("the block ends before `min_len`");
    }
    L::load_blocks(&blocks)
}

/// Returns the byte counter and the final-block flag for the block that ends at `end`.
#[inline(always)]
pub unsafe fn splat_counter<L: Lanes>(end: usize, message_len: usize) -> (L, L) {
    (L::splat(end.min(message_len) as u64), L::splat(if message_len <= end { u64::MAX } else { 0 }))
}

#[inline(always)]
pub fn truncate_state<L: Lanes>(state: &[L; 8]) -> [L; 4] {
    [state[0], state[1], state[2], state[3]]
}

#[inline(always)]
pub unsafe fn initialize_state<L: Lanes>() -> [L; 8] {
    let mut state = [L::splat(IV[0] ^ PARAMETERS); 8];
    for index in 1..8 {
        state[index] = L::splat(IV[index]);
    }
    state
}

/// The compression function `F`. `counter` is the number of bytes so far, including `block`'s.
#[inline(always)]
pub unsafe fn compress<L: Lanes, const WORD_COUNT: usize>(
    state: &mut [L; 8],
    block: &[L; WORD_COUNT],
    counter: L,
    final_flag: L,
) {
    let mut v = [state[0]; 16];
    for index in 0..8 {
        v[index] = state[index];
        v[index + 8] = L::splat(IV[index]);
    }
    v[12] = v[12].xor(counter);
    v[14] = v[14].xor(final_flag);
    L::apply_rounds(&mut v, block);
    for index in 0..8 {
        state[index] = state[index].xor(v[index]).xor(v[index + 8]);
    }
}

/// The default for [`Lanes::apply_rounds`].
#[inline(always)]
pub fn apply_rounds<L: Lanes>(v: &mut [L; 16], block: &[L]) {
    if L::COUNT == 1 {
        // Constant message indices free scalar registers, and remove the additions of zeros.
        unroll_rounds!(ROUND => apply_round(v, block, &SIGMA[ROUND]));
    } else {
        // `black_box` keeps this a loop: 20 KB of unrolled vector code runs slower.
        for sigma in std::hint::black_box(&SIGMA[..]) {
            apply_round(v, block, sigma);
        }
    }
}

#[inline(always)]
fn apply_round<L: Lanes>(v: &mut [L; 16], block: &[L], sigma: &[u8; 16]) {
    mix_columns(v, block, sigma);
    mix_diagonals(v, block, sigma);
}

/// The first half of a round.
#[inline(always)]
pub fn mix_columns<L: Lanes>(v: &mut [L; 16], block: &[L], sigma: &[u8; 16]) {
    const COLUMNS: [[usize; 4]; 4] = [[0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15]];
    mix_words::<L, 32, 24>(v, COLUMNS, block, &sigma[0..]);
    mix_words::<L, 16, 63>(v, COLUMNS, block, &sigma[1..]);
}

/// The second half of a round.
#[inline(always)]
pub fn mix_diagonals<L: Lanes>(v: &mut [L; 16], block: &[L], sigma: &[u8; 16]) {
    const DIAGONALS: [[usize; 4]; 4] =
        [[0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14]];
    mix_words::<L, 32, 24>(v, DIAGONALS, block, &sigma[8..]);
    mix_words::<L, 16, 63>(v, DIAGONALS, block, &sigma[9..]);
}

/// One half of the mixing function `G`, on four independent groups of words.
#[inline(always)]
fn mix_words<L: Lanes, const D_BITS: i32, const B_BITS: i32>(
    v: &mut [L; 16],
    groups: [[usize; 4]; 4],
    block: &[L],
    sigma: &[u8],
) {
    // The compiler does not always unroll a loop here, and `v` then stays in memory.
    let get_word = |group: usize| block.get(usize::from(sigma[2 * group]) % 16);
    mix_half::<L, D_BITS, B_BITS>(v, groups[0], get_word(0));
    mix_half::<L, D_BITS, B_BITS>(v, groups[1], get_word(1));
    mix_half::<L, D_BITS, B_BITS>(v, groups[2], get_word(2));
    mix_half::<L, D_BITS, B_BITS>(v, groups[3], get_word(3));
}

#[inline(always)]
fn mix_half<L: Lanes, const D_BITS: i32, const B_BITS: i32>(
    v: &mut [L; 16],
    [a, b, c, d]: [usize; 4],
    word: Option<&L>,
) {
    if let Some(&word) = word {
        // The barrier stops the compiler from adding `word` last, on the critical path.
        v[a] = v[a].add(word).apply_barrier();
    }
    v[a] = v[a].add(v[b]);
    v[d] = v[d].xor(v[a]).rotate_right::<D_BITS>();
    v[c] = v[c].add(v[d]);
    v[b] = v[b].xor(v[c]).rotate_right::<B_BITS>();
}
