//! Eight lanes per AVX-512 vector.

use std::arch::asm;
use std::arch::x86_64::*;

use super::assembly::apply_avx512_round;
use super::lanes::{Lanes, Pair, Quad};
use super::{Prefix, TreeStep, kernel, tree};
use crate::Hash;

pub const LANE_COUNT: usize = Pair::<Avx512>::COUNT;
/// Shuffle controls that select the even or the odd 128-bit parts of both operands.
const EVEN_PARTS: i32 = 0x88;
const ODD_PARTS: i32 = 0xdd;

/// Hashes up to [`LANE_COUNT`] inputs.
#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_batch(prefix: Prefix, inputs: &[&[u8]], digests: &mut [Hash]) {
    // SAFETY: this function enables the features of `Avx512`.
    unsafe {
        if inputs.len() <= Avx512::COUNT {
            kernel::hash_batch::<Avx512>(prefix, inputs, digests);
        } else {
            kernel::hash_batch::<Pair<Avx512>>(prefix, inputs, digests);
        }
    }
}

/// Hashes up to [`LANE_COUNT`] trees.
#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_trees(trees: &[&[u8]], program: &[TreeStep], roots: &mut [Hash]) {
    // SAFETY: this function enables the features of `Avx512`.
    unsafe { tree::hash_trees::<Pair<Avx512>>(trees, program, roots) }
}

/// Requires AVX-512F and AVX-512BW.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Avx512(pub __m512i);

// SAFETY, for every intrinsic below: the caller or `self` guarantees the CPU features.
impl Lanes for Avx512 {
    const COUNT: usize = 8;

    #[inline(always)]
    unsafe fn splat(word: u64) -> Self {
        unsafe { Self(_mm512_set1_epi64(word as i64)) }
    }

    #[inline(always)]
    unsafe fn load(words: &[u64]) -> Self {
        // SAFETY: the slice has 64 bytes.
        unsafe { Self(_mm512_loadu_si512(words[..8].as_ptr().cast())) }
    }

    #[inline(always)]
    unsafe fn load_quads<'a>(get_quad: impl Fn(usize) -> &'a Quad) -> [Self; 4] {
        unsafe {
            let mut rows = [_mm512_setzero_si512(); 4];
            for (row, lane) in rows.iter_mut().zip([0, 1, 4, 5]) {
                // SAFETY: a quad has 32 bytes.
                let low = _mm256_loadu_si256(get_quad(lane).as_ptr().cast());
                let high = _mm256_loadu_si256(get_quad(lane + 2).as_ptr().cast());
                *row = _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high);
            }
            let [a, b, c, d] = rows;
            let (even_ab, odd_ab) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
            let (even_cd, odd_cd) = (_mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d));
            [
                Self(_mm512_shuffle_i64x2::<EVEN_PARTS>(even_ab, even_cd)),
                Self(_mm512_shuffle_i64x2::<EVEN_PARTS>(odd_ab, odd_cd)),
                Self(_mm512_shuffle_i64x2::<ODD_PARTS>(even_ab, even_cd)),
                Self(_mm512_shuffle_i64x2::<ODD_PARTS>(odd_ab, odd_cd)),
            ]
        }
    }

    #[inline(always)]
    unsafe fn load_padded_blocks(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        unsafe {
            let mut words = [Self::splat(0); 16];
            for (half, words) in words.as_chunks_mut().0.iter_mut().enumerate() {
                let offset = offset + 64 * half as isize;
                if inputs[..8].iter().any(|input| input.len() as isize > offset) {
                    for lane in 0..8 {
                        words[lane] = Self(load_masked(inputs[lane], offset));
                    }
                    *words = transpose_words(*words);
                }
            }
            words
        }
    }

    #[inline(always)]
    fn store_digests([a, b, c, d]: [Self; 4], digests: &mut [Hash]) {
        unsafe {
            let rows = transpose_words([a, b, c, d, a, b, c, d]);
            for lane in 0..8 {
                // SAFETY: a digest has 32 bytes.
                let digest = digests[lane].as_mut_ptr().cast();
                _mm256_storeu_si256(digest, _mm512_castsi512_si256(rows[lane].0));
            }
        }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        unsafe { Self(_mm512_add_epi64(self.0, other.0)) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        unsafe { Self(_mm512_xor_si512(self.0, other.0)) }
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        unsafe { Self(_mm512_and_si512(self.0, other.0)) }
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Self {
        unsafe { Self(_mm512_ror_epi64::<BITS>(self.0)) }
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        unsafe { Self(_mm512_sllv_epi64(self.0, Self::splat(bits.into()).0)) }
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        unsafe { Self(_mm512_srlv_epi64(self.0, Self::splat(bits.into()).0)) }
    }

    #[inline(always)]
    fn apply_barrier(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx512f")]
        fn pass_through(mut vector: __m512i) -> __m512i {
            // SAFETY: the block has no instructions.
            unsafe {
                asm!("/* {} */", inout(zmm_reg) vector, options(nomem, nostack, preserves_flags))
            };
            vector
        }
        unsafe { Self(pass_through(self.0)) }
    }

    #[inline(always)]
    fn apply_paired_rounds<const WORD_COUNT: usize>(
        v: &mut [Pair<Self>; 16],
        block: &[Pair<Self>; WORD_COUNT],
    ) {
        kernel::mix_columns(v, block, &kernel::SIGMA[0]);
        kernel::unroll_rounds!(ROUND => unsafe { apply_avx512_round::<ROUND, WORD_COUNT>(v, block) });
        kernel::mix_diagonals(v, block, &kernel::SIGMA[11]);
    }
}

/// Loads bytes `offset..offset + 64` of `input`, with zeros for those outside it.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load_masked(input: &[u8], offset: isize) -> __m512i {
    /// Entry `n` selects the first `n` bytes.
    static MASKS: [u64; 65] = {
        let mut masks = [0; 65];
        let mut len = 1;
        while len <= 64 {
            masks[len] = u64::MAX >> (64 - len);
            len += 1;
        }
        masks
    };
    let (start, end) = ((-offset).clamp(0, 64), (input.len() as isize - offset).clamp(0, 64));
    let mask = MASKS[end as usize] & !MASKS[start as usize];
    // SAFETY: the mask selects only bytes of `input`, and masked-out bytes are not accessed.
    unsafe { _mm512_maskz_loadu_epi8(mask, input.as_ptr().wrapping_offset(offset).cast()) }
}

/// Transposes an 8 x 8 matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(rows: [Avx512; 8]) -> [Avx512; 8] {
    let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
    for i in [0, 2, 4, 6] {
        pairs[i] = Avx512(_mm512_unpacklo_epi64(rows[i].0, rows[i + 1].0));
        pairs[i + 1] = Avx512(_mm512_unpackhi_epi64(rows[i].0, rows[i + 1].0));
    }
    for i in [0, 1, 4, 5] {
        quads[i] = Avx512(_mm512_shuffle_i64x2::<EVEN_PARTS>(pairs[i].0, pairs[i + 2].0));
        quads[i + 2] = Avx512(_mm512_shuffle_i64x2::<ODD_PARTS>(pairs[i].0, pairs[i + 2].0));
    }
    for i in [0, 1, 2, 3] {
        columns[i] = Avx512(_mm512_shuffle_i64x2::<EVEN_PARTS>(quads[i].0, quads[i + 4].0));
        columns[i + 4] = Avx512(_mm512_shuffle_i64x2::<ODD_PARTS>(quads[i].0, quads[i + 4].0));
    }
    columns
}
