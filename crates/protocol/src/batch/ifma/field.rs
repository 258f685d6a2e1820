//! Eight integers modulo `p = 2^255 - 19`, each as five limbs of radix 2^51.

use std::arch::x86_64::*;

use super::LANE_COUNT;
use crate::batch::powers;

pub const LIMB_COUNT: usize = 5;
const RADIX: u32 = 51;
const LIMB_MASK: u64 = (1 << RADIX) - 1;

/// One reduced integer.
pub type Limbs = [u64; LIMB_COUNT];

pub const ZERO: Limbs = [0; LIMB_COUNT];
pub const ONE: Limbs = [1, 0, 0, 0, 0];
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Each limb is below 2^51 + 2^18, and so fits the 52 bits that a multiplication reads.
#[derive(Clone, Copy)]
pub struct Field(pub [__m512i; LIMB_COUNT]);

/// A product or a [`Field`], whose limbs are below 2^60.1.
#[derive(Clone, Copy)]
pub struct Product([__m512i; LIMB_COUNT]);

/// A [`Product`] to which up to three others were added, or from which they were subtracted. Each
/// adds less than 2^61 to a limb.
#[derive(Clone, Copy)]
pub struct Sum([__m512i; LIMB_COUNT]);

/// As `array::from_fn`, which lacks the target feature and so does not inline its closure.
macro_rules! map_vectors {
    ($index:ident in $count:expr => $vector:expr) => {{
        let mut vectors = [_mm512_setzero_si512(); $count];
        #[allow(clippy::needless_range_loop, reason = "`$vector` indexes other arrays")]
        for $index in 0..$count {
            vectors[$index] = $vector;
        }
        vectors
    }};
}
pub(super) use map_vectors;

#[inline]
#[target_feature(enable = "avx512ifma")]
fn broadcast_limb(limb: u64) -> __m512i {
    _mm512_set1_epi64(limb.cast_signed())
}

/// Returns the low 255 bits of `bytes`, which may exceed `p`.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    [0, 1, 2, 3, 4].map(|index| {
        let first_bit = index * RADIX as usize;
        let start = (first_bit / 8).min(24);
        let word = u64::from_le_bytes(*bytes[start..].first_chunk().expect("start is at most 24"));
        word >> (first_bit - 8 * start) & LIMB_MASK
    })
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast(limbs: &Limbs) -> Self {
        Self(map_vectors!(index in LIMB_COUNT => broadcast_limb(limbs[index])))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: &[Limbs; LANE_COUNT]) -> Self {
        Self(map_vectors!(index in LIMB_COUNT => {
            let [a, b, c, d, e, f, g, h] = lanes.map(|limbs| limbs[index].cast_signed());
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    #[allow(unsafe_code, reason = "no safe intrinsic stores a vector")]
    pub fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        // SAFETY: both types are plain integers of the same total size.
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = unsafe { std::mem::transmute(self.0) };
        std::array::from_fn(|lane| limbs.map(|lanes| lanes[lane]))
    }

    #[inline]
    pub fn widen(self) -> Product {
        Product(self.0)
    }

    /// Takes the lanes that are set in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(self, mask: __mmask8, other: Self) -> Self {
        Self(
            map_vectors!(index in LIMB_COUNT => _mm512_mask_blend_epi64(mask, self.0[index], other.0[index])),
        )
    }

    /// Moves each lane `distance` lanes down, cyclically.
    #[target_feature(enable = "avx512ifma")]
    pub fn rotate_lanes(self, distance: usize) -> Self {
        let lanes = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
        let sources = _mm512_add_epi64(lanes, broadcast_limb(distance as u64));
        Self(map_vectors!(index in LIMB_COUNT => _mm512_permutexvar_epi64(sources, self.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: Self) -> Self {
        self.widen().add(other.widen()).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: Self) -> Self {
        self.widen().subtract(other.widen()).reduce()
    }

    /// The high half of a 104-bit product has the weight 2^52, so it counts twice in the next limb.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(self, other: Self) -> Product {
        let (left, right) = (self.0, other.0);
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], left[i], right[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], left[i], right[j]);
            }
        }
        fold_columns(columns)
    }

    /// As [`Self::multiply`]. It adds the terms that count four times, then twice, then once.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(self) -> Product {
        let limbs = self.0;
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in i + 1..LIMB_COUNT {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
            for j in i + 1..LIMB_COUNT {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
        }
        fold_columns(columns)
    }

    /// Returns `self^(2^square_count) * factor`.
    #[target_feature(enable = "avx512ifma")]
    fn square_and_multiply(mut self, square_count: u32, factor: Self) -> Self {
        for _ in 0..square_count {
            self = self.square().reduce();
        }
        self.multiply(factor).reduce()
    }

    /// Returns `self^((p - 5) / 8)`, where that exponent is `2^252 - 3`.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_root_exponent(self) -> Self {
        powers::raise_to_root_exponent(&self, |base, count, factor| {
            base.square_and_multiply(count, *factor)
        })
    }

    /// Returns `self^(p - 2)`.
    #[target_feature(enable = "avx512ifma")]
    pub fn invert(self) -> Self {
        powers::invert(&self, |base, count, factor| base.square_and_multiply(count, *factor))
    }

    /// Returns the limbs of the representative below `p`.
    #[target_feature(enable = "avx512ifma")]
    fn canonicalize(self) -> [__m512i; LIMB_COUNT] {
        // The value is below `2p`, and adding 19 carries into bit 255 if it is at least `p`.
        let mut quotient = broadcast_limb(19);
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<RADIX>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = multiply_by_19(quotient);
        map_vectors!(index in LIMB_COUNT => {
            let limb = _mm512_add_epi64(self.0[index], carry);
            carry = _mm512_srli_epi64::<RADIX>(limb);
            _mm512_and_si512(limb, broadcast_limb(LIMB_MASK))
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(self) -> __mmask8 {
        let mut mask = __mmask8::MAX;
        for limb in self.canonicalize() {
            mask &= _mm512_testn_epi64_mask(limb, limb);
        }
        mask
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(self) -> __mmask8 {
        _mm512_test_epi64_mask(self.canonicalize()[0], broadcast_limb(1))
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_by_19(limb: __m512i) -> __m512i {
    let triple = _mm512_add_epi64(limb, _mm512_add_epi64(limb, limb));
    // LLVM would otherwise merge the shifts into a multiplication, which takes twice as long.
    _mm512_add_epi64(triple, _mm512_rol_epi64::<4>(limb))
}

/// Uses `2^255 = 19`. Column 5 is the largest, below `14 * 2^52`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold_columns(columns: [__m512i; 2 * LIMB_COUNT]) -> Product {
    Product(map_vectors!(index in LIMB_COUNT => {
        _mm512_add_epi64(columns[index], multiply_by_19(columns[index + LIMB_COUNT]))
    }))
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: Self) -> Sum {
        Sum(self.0).add(other)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: Self) -> Sum {
        Sum(self.0).subtract(other)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Field {
        Sum(self.0).reduce()
    }
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: Product) -> Self {
        Self(map_vectors!(index in LIMB_COUNT => _mm512_add_epi64(self.0[index], other.0[index])))
    }

    /// Adds `2^10 p` first, each of whose limbs exceeds that of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: Product) -> Self {
        Self(map_vectors!(index in LIMB_COUNT => {
            let limb = _mm512_add_epi64(self.0[index], broadcast_limb(MODULUS[index] << 10));
            _mm512_sub_epi64(limb, other.0[index])
        }))
    }

    /// Carries once from each limb into the next. A carry is below 2^13.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Field {
        let carries =
            map_vectors!(index in LIMB_COUNT => _mm512_srli_epi64::<RADIX>(self.0[index]));
        Field(map_vectors!(index in LIMB_COUNT => {
            let limb = _mm512_and_si512(self.0[index], broadcast_limb(LIMB_MASK));
            match index {
                0 => _mm512_madd52lo_epu64(limb, carries[LIMB_COUNT - 1], broadcast_limb(19)),
                _ => _mm512_add_epi64(limb, carries[index - 1]),
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

    fn to_integer(limbs: Limbs) -> BigUint {
        limbs.iter().rev().fold(BigUint::ZERO, |sum, &limb| (sum << RADIX) + limb)
    }

    /// Random limbs almost never carry through a whole integer, or reach a bound.
    fn draw_lanes(rng: &mut StdRng) -> [Limbs; LANE_COUNT] {
        [(); LANE_COUNT].map(|()| {
            let patterns = [ZERO, MODULUS, [LIMB_MASK; LIMB_COUNT], [MAX_LIMB; LIMB_COUNT]];
            patterns.choose(rng).unwrap().map(|limb| match rng.random_range(0..10) {
                0 => rng.random_range(0..=MAX_LIMB),
                1 => limb.saturating_sub(1),
                2 => MAX_LIMB.min(limb + 1),
                _ => limb,
            })
        })
    }

    #[target_feature(enable = "avx512ifma")]
    fn compare_with_integers() {
        let (mut rng, modulus) = (StdRng::seed_from_u64(0), &to_integer(MODULUS));
        assert_eq!(*modulus, (BigUint::from(1u8) << 255u8) - 19u8);
        for _ in 0..500 {
            let (left_lanes, right_lanes) = (draw_lanes(&mut rng), draw_lanes(&mut rng));
            let (left, right) = (Field::from_lanes(&left_lanes), Field::from_lanes(&right_lanes));
            let check = |actual: Field, compute: &dyn Fn(&BigUint, &BigUint) -> BigUint| {
                let canonical = Field(actual.canonicalize()).to_lanes();
                assert!(actual.to_lanes().as_flattened().iter().all(|&limb| limb <= MAX_LIMB));
                for lane in 0..LANE_COUNT {
                    let [a, b] = [left_lanes[lane], right_lanes[lane]].map(to_integer);
                    let expected = compute(&a, &b) % modulus;
                    assert_eq!(to_integer(canonical[lane]), expected, "{a} and {b}");
                    assert_eq!(actual.find_zero_lanes() >> lane & 1 == 1, expected.bits() == 0);
                    assert_eq!(actual.find_odd_lanes() >> lane & 1 == 1, expected.bit(0));
                }
            };
            let (product, square) = (left.multiply(right), right.square());
            check(left, &|a, _| a.clone());
            check(left.add(right), &|a, b| a + b);
            check(left.subtract(right), &|a, b| a + modulus * 2u8 - b);
            check(product.reduce(), &|a, b| a * b);
            check(square.reduce(), &|_, b| b * b);
            check(product.add(square).add(square).add(square).reduce(), &|a, b| (a + b * 3u8) * b);
            let difference = product.subtract(square).subtract(square).subtract(square);
            check(difference.reduce(), &|a, b| (a + modulus * 6u8 - b * 3u8) * b);
            check(left.invert(), &|a, _| a.modinv(modulus).unwrap_or_default());
        }
    }

    #[test]
    #[allow(unsafe_code, reason = "a call of a function with a target feature")]
    fn extreme_limbs_give_the_results_of_integer_arithmetic() {
        if is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the CPU has the feature.
            unsafe { compare_with_integers() }
        }
    }
}
