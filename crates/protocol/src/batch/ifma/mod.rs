//! The batch equation in eight lanes of AVX-512 IFMA, which is three times as fast as
//! `curve25519-dalek`. It handles only public data. See `journal/package-cost.md`.
//!
//! Eight nonces are decompressed at once. The sum uses Pippenger's buckets, and each lane takes 16 bits
//! of every scalar, so two lanes never share a bucket. A key is cached with its multiple by 2^128,
//! which makes all scalars 128 bits long.

mod field;
mod point;

use std::arch::x86_64::_mm512_setzero_si512;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use self::point::{Addend, Points};
use super::{Equation, key_cache::KeyCache};

const LANE_COUNT: usize = 8;
const BITS_PER_LANE: u32 = u128::BITS / LANE_COUNT as u32;

/// Each key, and its multiple by 2^128.
static KEYS: KeyCache<[Addend; 2]> = KeyCache::new();

/// The widths of the signed digits into which a lane's bits are divided, most significant first.
#[derive(Clone, Copy)]
struct Windows(&'static [u32]);

impl Windows {
    /// Minimizes the additions: one for each term and digit, and two for each bucket.
    fn select(term_count: usize) -> Self {
        let count_additions = |Self(widths): &Self| -> usize {
            widths.iter().map(|width| term_count + (1 << width)).sum()
        };
        let candidates = [Self(&[4, 4, 4, 4]), Self(&[6, 5, 5]), Self(&[8, 8])];
        candidates.into_iter().min_by_key(count_additions).expect("there are candidates")
    }

    /// Returns the integer whose digits have only their highest bit set. Subtracting that bit from each
    /// digit of `x + bias` gives signed digits of `x`.
    fn get_bias(self) -> u128 {
        let lane_bias = self.0.iter().fold(0, |bias, width| bias << width | 1 << (width - 1));
        lane_bias * (u128::MAX / ((1 << BITS_PER_LANE) - 1))
    }
}

/// A point, and its scalar plus [`Windows::get_bias`].
type Term = (Addend, u128);

/// Returns whether all of `equations` hold, or `None` if the CPU lacks the instructions.
#[allow(unsafe_code, reason = "a call of a function with a target feature")]
pub fn check_equations(equations: &[Equation]) -> Option<bool> {
    // SAFETY: the CPU has the feature.
    is_x86_feature_detected!("avx512ifma").then(|| unsafe { check_sum(equations) } == Some(true))
}

/// Returns `None` if a point does not decode.
#[target_feature(enable = "avx512ifma")]
fn check_sum(equations: &[Equation]) -> Option<bool> {
    let term_count = 3 * equations.len() + 2;
    let (windows, mut terms) = (Windows::select(term_count), Vec::with_capacity(term_count));
    let bias = windows.get_bias();
    let mut key_scalars = Vec::with_capacity(equations.len() + 1);
    let mut base_scalar = Scalar::ZERO;
    for group in equations.chunks(LANE_COUNT) {
        let nonces = Vec::from_iter(group.iter().map(|equation| equation.nonce));
        for (equation, nonce) in group.iter().zip(Points::decompress(&nonces)?.to_addends()) {
            let biased_weight: u128 = rand::random();
            let weight = Scalar::from(biased_weight) - Scalar::from(bias);
            terms.push((nonce, biased_weight));
            key_scalars.push(weight * equation.challenge);
            base_scalar -= weight * equation.response;
        }
    }
    key_scalars.push(base_scalar);
    let keys = equations.iter().map(|equation| equation.key);
    let keys = Vec::from_iter(keys.chain([ED25519_BASEPOINT_COMPRESSED.0]));
    for (addends, scalar) in
        KEYS.get_all(&keys, |keys| decode_keys(keys))?.into_iter().zip(key_scalars)
    {
        terms.extend((*addends).into_iter().zip(split_scalar(&scalar, bias)));
    }
    let sum = sum_terms(&terms, windows);
    // The cofactor is 8.
    Some(sum.double_repeatedly(3).find_identity_lanes() & 1 == 1)
}

/// Returns the low and the high half of `scalar`, each with `bias`.
fn split_scalar(scalar: &Scalar, bias: u128) -> [u128; 2] {
    let halves = scalar.as_bytes().as_chunks().0;
    let (low, carry) = u128::from_le_bytes(halves[0]).overflowing_add(bias);
    // The high half is below 2^125, and `bias` is below 0.54 * 2^128.
    [low, u128::from_le_bytes(halves[1]) + bias + u128::from(carry)]
}

#[target_feature(enable = "avx512ifma")]
fn decode_keys(keys: &[[u8; 32]]) -> Option<Vec<[Addend; 2]>> {
    let mut decoded = Vec::with_capacity(keys.len());
    for group in keys.chunks(LANE_COUNT) {
        let points = Points::decompress(group)?;
        let multiples = points.double_repeatedly(u128::BITS).normalize().to_addends();
        let pairs = points.to_addends().into_iter().zip(multiples).map(<[_; 2]>::from);
        decoded.extend(pairs.take(group.len()));
    }
    Some(decoded)
}

/// Returns the sum of `terms` in lane zero.
#[target_feature(enable = "avx512ifma")]
fn sum_terms(terms: &[Term], Windows(widths): Windows) -> Points {
    let mut shift = BITS_PER_LANE - widths[0];
    let mut sums = sum_window(terms, shift, widths[0]);
    for &width in &widths[1..] {
        shift -= width;
        sums = sums.double_repeatedly(width).add(&sum_window(terms, shift, width));
    }
    for distance in [1, 2, 4] {
        let higher = sums.rotate_lanes(distance).double_repeatedly(BITS_PER_LANE * distance as u32);
        sums = sums.add(&higher);
    }
    sums
}

/// Returns for each lane the sum of the points, times the digits of `width` bits at `shift` in it.
#[target_feature(enable = "avx512ifma")]
fn sum_window(terms: &[Term], shift: u32, width: u32) -> Points {
    let max_digit = 1 << (width - 1);
    let mut first_row = [[[_mm512_setzero_si512(); 3]; LANE_COUNT]];
    Points::create_identity().store(&mut first_row, [0; LANE_COUNT]);
    // By the digit's absolute value. The buckets of zero are never summed.
    let mut buckets = first_row.repeat(max_digit + 1);
    for (addend, scalar) in terms {
        let (mut indices, mut sign_mask) = ([0; LANE_COUNT], 0);
        for (lane, &bits) in scalar.to_le_bytes().as_chunks().0.iter().enumerate() {
            let biased_digit = usize::from(u16::from_le_bytes(bits) >> shift) & (2 * max_digit - 1);
            indices[lane] = biased_digit.abs_diff(max_digit);
            sign_mask |= u8::from(biased_digit < max_digit) << lane;
        }
        Points::load(&buckets, indices).add_signed(addend, sign_mask).store(&mut buckets, indices);
    }
    let mut suffix_sum = Points::load(&buckets, [max_digit; LANE_COUNT]);
    let mut weighted_sum = suffix_sum;
    for digit in (1..max_digit).rev() {
        suffix_sum = suffix_sum.add(&Points::load(&buckets, [digit; LANE_COUNT]));
        weighted_sum = weighted_sum.add(&suffix_sum);
    }
    weighted_sum
}
