//! The batch equation in four lanes of AVX2 with FMA, which is about twice as fast as
//! `curve25519-dalek`. See `journal/package-cost.md`.
//!
//! Four nonces are decompressed at once. A key is cached with its odd multiples. A nonce needs no
//! multiples, because its weight is sparse.

mod digits;
mod field;
mod point;
mod single_point;
mod sum;

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use self::{
    digits::{
        KEY_DIGIT_WIDTH, POSITION_COUNT, WEIGHT_DIGIT_COUNT, draw_weight, evaluate_weight,
        iterate_key_digits,
    },
    point::{Addend, Points},
    sum::Sum,
};
use super::{Equation, key_cache::KeyCache};

const LANE_COUNT: usize = 4;
const MULTIPLE_COUNT: usize = 1 << (KEY_DIGIT_WIDTH - 2);
/// The points of one sum stay in the L2 cache, and its terms have 16-bit indices.
const MAX_EQUATIONS_PER_SUM: usize = 256;
const MAX_TERMS_PER_EQUATION: usize = WEIGHT_DIGIT_COUNT + POSITION_COUNT.div_ceil(KEY_DIGIT_WIDTH);
const _: () = assert!((MAX_EQUATIONS_PER_SUM + 1) * MAX_TERMS_PER_EQUATION < 1 << 15);

/// 1, 3, 5 and so on times a key.
type Multiples = [Addend; MULTIPLE_COUNT];

static KEYS: KeyCache<Multiples> = KeyCache::new();

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

/// Returns the value of `$body`, which may use this module's target features, or `None` without them.
macro_rules! run_if_supported {
    ($body:expr) => {{
        #[allow(unsafe_code, reason = "calls of functions with a target feature")]
        #[allow(clippy::macro_metavars_in_unsafe, reason = "the macro is private")]
        // SAFETY: the CPU has the features.
        let result = $crate::batch::avx2::is_supported().then(|| unsafe { $body });
        result
    }};
}
#[cfg(test)]
use run_if_supported;

/// Returns whether all of `equations` hold, or `None` if the CPU lacks the instructions.
pub fn check_equations(equations: &[Equation]) -> Option<bool> {
    let sum_count = equations.len().div_ceil(MAX_EQUATIONS_PER_SUM).max(1);
    let mut chunks = equations.chunks(equations.len().div_ceil(sum_count).max(1));
    run_if_supported!(chunks.all(|chunk| check_sum(chunk) == Some(true)))
}

/// Returns `None` if a point does not decode.
#[target_feature(enable = "avx2,fma")]
fn check_sum(equations: &[Equation]) -> Option<bool> {
    let keys = equations.iter().map(|equation| equation.key);
    let keys = Vec::from_iter(keys.chain([ED25519_BASEPOINT_COMPRESSED.0]));
    let keys = KEYS.get_all(&keys, |keys| decode_odd_multiples(keys))?;
    let mut nonces = Vec::with_capacity(equations.len() + LANE_COUNT);
    for group in equations.chunks(LANE_COUNT) {
        let encodings = Vec::from_iter(group.iter().map(|equation| equation.nonce));
        nonces.extend(Points::decompress(&encodings)?.compute_addends().split_lanes());
    }
    let mut sum = Sum::new(keys.len() * (MULTIPLE_COUNT + 1), keys.len() * MAX_TERMS_PER_EQUATION);
    let (mut rng, mut base_scalar) = (rand::rng(), Scalar::ZERO);
    for ((equation, nonce), multiples) in equations.iter().zip(&nonces).zip(&keys) {
        // A key was last used a slot ago.
        for offset in (0..size_of::<Multiples>()).step_by(64) {
            _mm_prefetch::<_MM_HINT_T1>(multiples.as_ptr().wrapping_byte_add(offset).cast());
        }
        let digits = draw_weight(&mut rng);
        let weight = evaluate_weight(&digits);
        sum.add_product(std::slice::from_ref(nonce), digits.into_iter());
        sum.add_product(&multiples[..], iterate_key_digits(&(weight * equation.challenge)));
        base_scalar -= weight * equation.response;
    }
    sum.add_product(&keys[equations.len()][..], iterate_key_digits(&base_scalar));
    let mut total = sum.evaluate();
    // The cofactor is 8.
    for _ in 0..3 {
        total.double();
    }
    Some(total.is_identity())
}

/// Returns the first `COUNT` odd multiples of each point, unless one does not decode.
#[target_feature(enable = "avx2,fma")]
fn decode_odd_multiples<const COUNT: usize>(
    encodings: &[[u8; 32]],
) -> Option<Vec<[Addend; COUNT]>> {
    let mut decoded = Vec::with_capacity(encodings.len());
    for group in encodings.chunks(LANE_COUNT) {
        let mut multiples = [Points::decompress(group)?; COUNT];
        let mut doubled = multiples[0];
        doubled.double();
        for index in 1..COUNT {
            multiples[index] = multiples[index - 1];
            multiples[index].add(&doubled);
        }
        Points::normalize_all(&mut multiples);
        let lanes = multiples.map(|points| points.compute_addends().split_lanes());
        decoded.extend((0..group.len()).map(|lane| lanes.map(|addends| addends[lane])));
    }
    Some(decoded)
}
