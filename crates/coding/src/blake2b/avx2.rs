//! Four lanes per AVX2 vector. CPUs without AVX-512 have a vector latency of one cycle, so a second
//! interleaved vector would only add spills.

use std::arch::x86_64::*;

use super::assembly::apply_avx2_round;
use super::lanes::{Lanes, QUAD_LEN, Quad, copy_padded_blocks};
use super::{Prefix, TreeStep, kernel, tree};
use crate::Hash;

pub const LANE_COUNT: usize = Avx2::COUNT;

/// Hashes up to [`LANE_COUNT`] inputs.
#[target_feature(enable = "avx2")]
pub fn hash_batch(prefix: Prefix, inputs: &[&[u8]], digests: &mut [Hash]) {
    // SAFETY: this function enables the features of `Avx2`.
    unsafe { kernel::hash_batch::<Avx2>(prefix, inputs, digests) }
}

/// Hashes up to [`LANE_COUNT`] trees.
#[target_feature(enable = "avx2")]
pub fn hash_trees(trees: &[&[u8]], program: &[TreeStep], roots: &mut [Hash]) {
    // SAFETY: this function enables the features of `Avx2`.
    unsafe { tree::hash_trees::<Avx2>(trees, program, roots) }
}

/// Requires AVX2.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Avx2(pub __m256i);

// SAFETY, for every intrinsic below: the caller or `self` guarantees the CPU feature.
impl Lanes for Avx2 {
    const COUNT: usize = 4;

    #[inline(always)]
    unsafe fn splat(word: u64) -> Self {
        unsafe { Self(_mm256_set1_epi64x(word as i64)) }
    }

    #[inline(always)]
    unsafe fn load(words: &[u64]) -> Self {
        // SAFETY: the slice has 32 bytes.
        unsafe { Self(_mm256_loadu_si256(words[..4].as_ptr().cast())) }
    }

    #[inline(always)]
    unsafe fn load_quads<'a>(get_quad: impl Fn(usize) -> &'a Quad) -> [Self; 4] {
        unsafe {
            let mut rows = [_mm256_setzero_si256(); 4];
            for lane in 0..4 {
                // SAFETY: a quad has 32 bytes.
                rows[lane] = _mm256_loadu_si256(get_quad(lane).as_ptr().cast());
            }
            transpose_words(rows)
        }
    }

    #[inline(always)]
    unsafe fn load_padded_blocks(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        let lens = [inputs[0].len(), inputs[1].len(), inputs[2].len(), inputs[3].len()];
        // A mask selects four bytes at a time, which suits the nodes of a tree.
        if !(lens[0] | lens[1] | lens[2] | lens[3] | offset.unsigned_abs()).is_multiple_of(4) {
            return unsafe { copy_padded_blocks(inputs, offset) };
        }
        let max_len = lens[0].max(lens[1]).max(lens[2]).max(lens[3]);
        unsafe {
            let mut words = [Self::splat(0); 16];
            for (index, words) in words.as_chunks_mut().0.iter_mut().enumerate() {
                let offset = offset + (index * QUAD_LEN) as isize;
                if max_len as isize > offset {
                    let mut rows = [_mm256_setzero_si256(); 4];
                    for lane in 0..4 {
                        rows[lane] = load_masked(inputs[lane], offset);
                    }
                    *words = transpose_words(rows);
                }
            }
            words
        }
    }

    #[inline(always)]
    fn store_digests([a, b, c, d]: [Self; 4], digests: &mut [Hash]) {
        unsafe {
            let rows = transpose_words([a.0, b.0, c.0, d.0]);
            for lane in 0..4 {
                // SAFETY: a digest has 32 bytes.
                _mm256_storeu_si256(digests[lane].as_mut_ptr().cast(), rows[lane].0);
            }
        }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        unsafe { Self(_mm256_add_epi64(self.0, other.0)) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        unsafe { Self(_mm256_xor_si256(self.0, other.0)) }
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        unsafe { Self(_mm256_and_si256(self.0, other.0)) }
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Self {
        // The compiler turns a rotation by whole bytes into one shuffle.
        unsafe {
            let left = _mm256_sllv_epi64(self.0, _mm256_set1_epi64x((64 - BITS).into()));
            Self(_mm256_or_si256(_mm256_srli_epi64::<BITS>(self.0), left))
        }
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        unsafe { Self(_mm256_sllv_epi64(self.0, Self::splat(bits.into()).0)) }
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        unsafe { Self(_mm256_srlv_epi64(self.0, Self::splat(bits.into()).0)) }
    }

    #[inline(always)]
    fn apply_rounds<const WORD_COUNT: usize>(v: &mut [Self; 16], block: &[Self; WORD_COUNT]) {
        kernel::mix_columns(v, block, &kernel::SIGMA[0]);
        kernel::unroll_rounds!(ROUND => unsafe { apply_avx2_round::<ROUND, WORD_COUNT>(v, block) });
        kernel::mix_diagonals(v, block, &kernel::SIGMA[11]);
    }
}

/// Returns the 32 bytes at `offset`, with zeros for each four that are not all inside `input`.
#[inline]
#[target_feature(enable = "avx2")]
fn load_masked(input: &[u8], offset: isize) -> __m256i {
    let clamp = |position: isize| _mm256_set1_epi32(position.clamp(0, QUAD_LEN as isize) as i32);
    let (start, end) = (clamp(-offset), clamp(input.len() as isize - offset));
    let first_bytes = _mm256_setr_epi32(0, 4, 8, 12, 16, 20, 24, 28);
    let last_bytes = _mm256_add_epi32(first_bytes, _mm256_set1_epi32(3));
    let mask = _mm256_andnot_si256(
        _mm256_cmpgt_epi32(start, first_bytes),
        _mm256_cmpgt_epi32(end, last_bytes),
    );
    // SAFETY: the mask selects only bytes of `input`, and no others are accessed.
    unsafe { _mm256_maskload_epi32(input.as_ptr().wrapping_offset(offset).cast(), mask) }
}

/// Transposes a 4 x 4 matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose_words([a, b, c, d]: [__m256i; 4]) -> [Avx2; 4] {
    let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        Avx2(_mm256_permute2x128_si256::<0x20>(even_ab, even_cd)),
        Avx2(_mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd)),
        Avx2(_mm256_permute2x128_si256::<0x31>(even_ab, even_cd)),
        Avx2(_mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd)),
    ]
}
