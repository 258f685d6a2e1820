//! Eight lanes per AVX-512 vector.

use std::arch::x86_64::*;

use super::lanes::{Lanes, Pair};
use super::{Prefix, kernel};
use crate::Hash;

pub const LANE_COUNT: usize = Pair::<Avx512>::COUNT;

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

/// Requires AVX-512F and AVX-512BW.
#[derive(Clone, Copy)]
struct Avx512(__m512i);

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
    unsafe fn load_block(inputs: &[&[u8]], offset: isize) -> [Self; 16] {
        unsafe {
            let mut words = [Self::splat(0); 16];
            for half in 0..2 {
                let mut rows = [_mm512_setzero_si512(); 8];
                for lane in 0..8 {
                    rows[lane] = load_masked(inputs[lane], offset + 64 * half as isize);
                }
                let columns = transpose_words(rows);
                for index in 0..8 {
                    words[8 * half + index] = Self(columns[index]);
                }
            }
            words
        }
    }

    #[inline(always)]
    fn store_digests([a, b, c, d]: [Self; 4], digests: &mut [Hash]) {
        unsafe {
            let rows = transpose_words([a.0, b.0, c.0, d.0, a.0, b.0, c.0, d.0]);
            for lane in 0..8 {
                // SAFETY: a digest has 32 bytes.
                let digest = digests[lane].as_mut_ptr().cast();
                _mm256_storeu_si256(digest, _mm512_castsi512_si256(rows[lane]));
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
    fn rotate_right<const BITS: i32>(self) -> Self {
        unsafe { Self(_mm512_ror_epi64::<BITS>(self.0)) }
    }
}

/// Loads bytes `offset..offset + 64` of `input`, with zeros for those outside it.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load_masked(input: &[u8], offset: isize) -> __m512i {
    let mask_below = |end: isize| u64::MAX.unbounded_shr((64 - end.clamp(0, 64)) as u32);
    let mask = mask_below(input.len() as isize - offset) & !mask_below(-offset);
    // SAFETY: the mask selects only bytes of `input`, and masked-out bytes are not accessed.
    unsafe { _mm512_maskz_loadu_epi8(mask, input.as_ptr().wrapping_offset(offset).cast()) }
}

/// Transposes an 8 x 8 matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(rows: [__m512i; 8]) -> [__m512i; 8] {
    let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
    for i in [0, 2, 4, 6] {
        pairs[i] = _mm512_unpacklo_epi64(rows[i], rows[i + 1]);
        pairs[i + 1] = _mm512_unpackhi_epi64(rows[i], rows[i + 1]);
    }
    // 0x88 selects the even 128-bit lanes of both operands, and 0xdd the odd ones.
    for i in [0, 1, 4, 5] {
        quads[i] = _mm512_shuffle_i64x2::<0x88>(pairs[i], pairs[i + 2]);
        quads[i + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[i], pairs[i + 2]);
    }
    for i in [0, 1, 2, 3] {
        columns[i] = _mm512_shuffle_i64x2::<0x88>(quads[i], quads[i + 4]);
        columns[i + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[i], quads[i + 4]);
    }
    columns
}
