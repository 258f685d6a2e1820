//! Four integers modulo `p = 2^255 - 19`, each as the sum of six doubles.
//!
//! Limb `i` is a signed multiple of `2^FIRST_BITS[i]`. A value has *magnitude* `m` if each limb is at
//! most `0.501 m` times the unit of the next one. Products are *reduced*, which is magnitude 1, and the
//! magnitudes of a sum or difference add up.
//!
//! All results are exact. The only rounding adds a [`get_rounding_bias`], and its error is kept. No
//! limb is ever subnormal, and no operation on vectors branches on a value or indexes memory by it.

use std::arch::x86_64::*;

use super::LANE_COUNT;
use crate::batch::powers;

pub const LIMB_COUNT: usize = 6;
const FIRST_BITS: [i32; LIMB_COUNT + 1] = [0, 43, 85, 128, 170, 213, 255];
/// Multiplying by it leaves a value unchanged modulo `p`.
const WRAP_FACTOR: f64 = 19.0 * get_power_of_two(-255);

/// One integer.
pub type Limbs = [f64; LIMB_COUNT];

/// The coefficients of [`Field::combine_lanes`].
pub type LaneMatrix = [[i8; LANE_COUNT]; LANE_COUNT];

pub const ZERO: Limbs = [0.0; LIMB_COUNT];
pub const ONE: Limbs = create_limbs([1, 0, 0, 0, 0, 0]);

#[derive(Clone, Copy)]
pub struct Field(pub [__m256d; LIMB_COUNT]);

/// Runs `$body` for each limb. A loop would unroll only at the highest optimization level.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => {
        for_each_limb!($index in [0 1 2 3 4 5] => $body)
    };
    ($index:ident in [$($value:literal)*] => $body:expr) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}

/// Returns the [`Field`] whose limb `$index` is `$limb`.
macro_rules! map_limbs {
    ($index:ident => $limb:expr) => {{
        let mut limbs = [_mm256_setzero_pd(); LIMB_COUNT];
        for_each_limb!($index => limbs[$index] = $limb);
        Field(limbs)
    }};
}

const fn get_power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

/// Adding it to a value of at most `2^(bit + 51)` rounds that value to a multiple of `2^bit`.
const fn get_rounding_bias(bit: i32) -> f64 {
    3.0 * get_power_of_two(bit + 51)
}

/// Each of `digits` counts the unit of its limb.
pub const fn create_limbs(digits: [i64; LIMB_COUNT]) -> Limbs {
    let mut limbs = ZERO;
    for_each_limb!(i => limbs[i] = digits[i] as f64 * get_power_of_two(FIRST_BITS[i]));
    limbs
}

/// Returns the low 255 bits of `bytes`, which may exceed `p`, with magnitude 2.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    create_limbs(std::array::from_fn(|index| {
        let [first_bit, end_bit] = [index, index + 1].map(|index| FIRST_BITS[index] as usize);
        let start = (first_bit / 8).min(24);
        let word = i64::from_le_bytes(*bytes[start..].first_chunk().expect("start is at most 24"));
        word >> (first_bit - 8 * start) & ((1 << (end_bit - first_bit)) - 1)
    }))
}

/// A sum of products, split at the unit of the next limb.
#[derive(Clone, Copy)]
struct Column {
    /// Includes the rounding bias of that unit.
    high: __m256d,
    low: __m256d,
}

impl Column {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn new(index: usize) -> Self {
        // The compiler omits the addition of a negative zero.
        Self { high: get_carry_bias(index), low: _mm256_set1_pd(-0.0) }
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, left: __m256d, right: __m256d) {
        let high = _mm256_fmadd_pd(left, right, self.high);
        let error = _mm256_fmadd_pd(left, right, _mm256_sub_pd(self.high, high));
        *self = Self { high, low: _mm256_add_pd(self.low, error) };
        // The compiler would otherwise compute all high parts first and spill them, which takes 30% longer.
        #[allow(unsafe_code, reason = "a barrier for the instruction scheduler")]
        // SAFETY: the template has no instruction.
        unsafe {
            std::arch::asm!(
                "/* {} {} */",
                inout(ymm_reg) self.high,
                inout(ymm_reg) self.low,
                options(nomem, nostack, preserves_flags),
            );
        }
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn get_carry_bias(index: usize) -> __m256d {
    _mm256_set1_pd(get_rounding_bias(FIRST_BITS[index + 1]))
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn broadcast(limbs: &Limbs) -> Self {
        map_limbs!(index => _mm256_set1_pd(limbs[index]))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn from_lanes([a, b, c, d]: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm256_setzero_pd(); LIMB_COUNT];
        for_each_limb!(i in [0 2 4] => {
            let first = _mm256_setr_pd(a[i], a[i + 1], c[i], c[i + 1]);
            let second = _mm256_setr_pd(b[i], b[i + 1], d[i], d[i + 1]);
            limbs[i] = _mm256_unpacklo_pd(first, second);
            limbs[i + 1] = _mm256_unpackhi_pd(first, second);
        });
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    #[allow(unsafe_code, reason = "no safe intrinsic stores a vector")]
    pub fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        // SAFETY: both types are plain doubles of the same total size.
        let limbs: [[f64; LANE_COUNT]; LIMB_COUNT] = unsafe { std::mem::transmute(self.0) };
        let mut lanes = [ZERO; LANE_COUNT];
        for_each_limb!(lane in [0 1 2 3] => for_each_limb!(index => lanes[lane][index] = limbs[index][lane]));
        lanes
    }

    /// Takes the lanes in which the sign bit of `mask` is set from `other`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn blend(&self, mask: __m256d, other: &Self) -> Self {
        map_limbs!(index => _mm256_blendv_pd(self.0[index], other.0[index], mask))
    }

    /// Negates the lanes in which the sign bit of `mask` is set.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn negate_lanes(&self, mask: __m256d) -> Self {
        let signs = _mm256_and_pd(mask, _mm256_set1_pd(-0.0));
        map_limbs!(index => _mm256_xor_pd(self.0[index], signs))
    }

    /// Sets lane `i` to the sum of each lane `j` times `matrix[i][j]`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn combine_lanes(&self, [a, b, c, d]: LaneMatrix) -> Self {
        let get_column =
            |j: usize| _mm256_setr_pd(a[j].into(), b[j].into(), c[j].into(), d[j].into());
        map_limbs!(index => {
            let limb = self.0[index];
            let (low, high) =
                (_mm256_permute2f128_pd::<0x00>(limb, limb), _mm256_permute2f128_pd::<0x11>(limb, limb));
            let sum = _mm256_mul_pd(_mm256_unpacklo_pd(low, low), get_column(0));
            let sum = _mm256_fmadd_pd(_mm256_unpackhi_pd(low, low), get_column(1), sum);
            let sum = _mm256_fmadd_pd(_mm256_unpacklo_pd(high, high), get_column(2), sum);
            _mm256_fmadd_pd(_mm256_unpackhi_pd(high, high), get_column(3), sum)
        })
    }

    /// Moves lane `j` of value `i` to lane `i` of value `j`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn transpose([a, b, c, d]: [&Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        let even = [
            map_limbs!(i => _mm256_unpacklo_pd(a.0[i], b.0[i])),
            map_limbs!(i => _mm256_unpacklo_pd(c.0[i], d.0[i])),
        ];
        let odd = [
            map_limbs!(i => _mm256_unpackhi_pd(a.0[i], b.0[i])),
            map_limbs!(i => _mm256_unpackhi_pd(c.0[i], d.0[i])),
        ];
        [
            map_limbs!(i => _mm256_permute2f128_pd::<0x20>(even[0].0[i], even[1].0[i])),
            map_limbs!(i => _mm256_permute2f128_pd::<0x20>(odd[0].0[i], odd[1].0[i])),
            map_limbs!(i => _mm256_permute2f128_pd::<0x31>(even[0].0[i], even[1].0[i])),
            map_limbs!(i => _mm256_permute2f128_pd::<0x31>(odd[0].0[i], odd[1].0[i])),
        ]
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, other: &Self) -> Self {
        map_limbs!(index => _mm256_add_pd(self.0[index], other.0[index]))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn subtract(&self, other: &Self) -> Self {
        map_limbs!(index => _mm256_sub_pd(self.0[index], other.0[index]))
    }

    /// The product of the magnitudes may be 12. Column 1 is the largest: it has two products and four
    /// wrapped ones, so it is below `12.1 * 78 * 2^126`, and its bias allows `2^136`.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let wrapped = other.wrap();
        let mut columns = [Column::new(0); LIMB_COUNT];
        for_each_limb!(index => columns[index] = Column::new(index));
        // Three columns at a time hide each other's latency, and fit the registers.
        for_each_limb!(first in [0 3] => for_each_limb!(i => for_each_limb!(offset in [0 1 2] => {
            let index = first + offset;
            let right = if i <= index { other } else { &wrapped };
            columns[index].add_product(self.0[i], right.0[(LIMB_COUNT + index - i) % LIMB_COUNT]);
        })));
        Self::from_columns(&columns)
    }

    /// As [`Self::multiply`] with itself.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn square(&self) -> Self {
        self.square_repeatedly(1)
    }

    /// Returns `self^(2^count)`.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn square_repeatedly(&self, count: u32) -> Self {
        let mut power = *self;
        for _ in 0..count {
            let (doubled, wrapped) = (power.add(&power), power.wrap());
            let mut columns = [Column::new(0); LIMB_COUNT];
            for_each_limb!(index => {
                columns[index] = Column::new(index);
                for_each_limb!(i => {
                    let j = (LIMB_COUNT + index - i) % LIMB_COUNT;
                    let left = if i == j { &power } else { &doubled };
                    let right = if i <= index { &power } else { &wrapped };
                    if i <= j {
                        columns[index].add_product(left.0[i], right.0[j]);
                    }
                });
            });
            power = Self::from_columns(&columns);
        }
        power
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn wrap(&self) -> Self {
        map_limbs!(index => _mm256_mul_pd(self.0[index], _mm256_set1_pd(WRAP_FACTOR)))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn from_columns(columns: &[Column; LIMB_COUNT]) -> Self {
        let carries =
            map_limbs!(index => _mm256_sub_pd(columns[index].high, get_carry_bias(index)));
        map_limbs!(index => columns[index].low).add_carries(&carries).reduce()
    }

    /// Adds each limb of `carries` to the next limb.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_carries(&self, carries: &Self) -> Self {
        map_limbs!(index => match index.checked_sub(1) {
            Some(previous) => _mm256_add_pd(self.0[index], carries.0[previous]),
            None => _mm256_fmadd_pd(carries.0[LIMB_COUNT - 1], _mm256_set1_pd(WRAP_FACTOR), self.0[0]),
        })
    }

    /// Carries once from each limb into the next. A limb has 53 bits, so a carry has at most 12.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn reduce(&self) -> Self {
        let biases = map_limbs!(index => get_carry_bias(index));
        let carries = self.add(&biases).subtract(&biases);
        self.subtract(&carries).add_carries(&carries)
    }

    /// Returns `self^(2^square_count) * factor`.
    #[target_feature(enable = "avx2,fma")]
    fn square_and_multiply(&self, square_count: u32, factor: &Self) -> Self {
        self.square_repeatedly(square_count).multiply(factor)
    }

    /// Returns `self^((p - 5) / 8)`, where that exponent is `2^252 - 3`.
    #[target_feature(enable = "avx2,fma")]
    pub fn raise_to_root_exponent(&self) -> Self {
        powers::raise_to_root_exponent(self, |base, count, factor| {
            base.square_and_multiply(count, factor)
        })
    }

    /// Returns `self^(p - 2)`.
    #[target_feature(enable = "avx2,fma")]
    pub fn invert(&self) -> Self {
        powers::invert(self, |base, count, factor| base.square_and_multiply(count, factor))
    }

    /// Inverts each of `values`, none of which may be zero, with one exponentiation.
    #[target_feature(enable = "avx2,fma")]
    pub fn invert_all(values: &mut [Self]) {
        let (mut product, mut prefixes) = (Self::broadcast(&ONE), Vec::with_capacity(values.len()));
        for value in &*values {
            prefixes.push(product);
            product = product.multiply(value);
        }
        let mut inverse = product.invert();
        for (value, prefix) in values.iter_mut().zip(prefixes).rev() {
            (*value, inverse) = (inverse.multiply(&prefix), inverse.multiply(value));
        }
    }

    /// Returns the sum of the reduced limbs, rounded. That sum lies between `-p` and `p`, and its highest
    /// non-zero limb exceeds all lower ones together, so the rounding keeps its sign.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn approximate(&self) -> __m256d {
        let mut sum = _mm256_setzero_pd();
        for_each_limb!(index => sum = _mm256_add_pd(sum, self.0[index]));
        sum
    }

    /// Returns a mask for [`Self::blend`].
    #[target_feature(enable = "avx2,fma")]
    pub fn find_zero_lanes(&self) -> __m256d {
        _mm256_cmp_pd::<_CMP_EQ_OQ>(self.reduce().approximate(), _mm256_setzero_pd())
    }

    /// Returns a mask of the lanes whose representative in `0..p` is odd.
    #[target_feature(enable = "avx2,fma")]
    pub fn find_odd_lanes(&self) -> __m256d {
        let reduced = self.reduce();
        // Adding `p` to a negative value changes its parity.
        let negative_mask = _mm256_cmp_pd::<_CMP_LT_OQ>(reduced.approximate(), _mm256_setzero_pd());
        let integer = _mm256_add_pd(reduced.0[0], _mm256_set1_pd(get_rounding_bias(0)));
        let odd_mask = _mm256_slli_epi64::<63>(_mm256_castpd_si256(integer));
        _mm256_xor_pd(_mm256_castsi256_pd(odd_mask), negative_mask)
    }
}

/// Returns a mask for [`Field::blend`].
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn create_mask([a, b, c, d]: [bool; LANE_COUNT]) -> __m256d {
    let lanes = _mm256_setr_epi64x(-i64::from(a), -i64::from(b), -i64::from(c), -i64::from(d));
    _mm256_castsi256_pd(lanes)
}

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::{super::run_if_supported, *};

    fn get_max_digit(index: usize, magnitude: i64) -> i64 {
        (501 << (FIRST_BITS[index + 1] - FIRST_BITS[index])) * magnitude / 1000
    }

    /// Also checks that `limbs` have at most `magnitude`.
    fn to_integer(limbs: Limbs, magnitude: i64) -> BigInt {
        let to_term = |index: usize| {
            let digit = limbs[index] * get_power_of_two(-FIRST_BITS[index]);
            assert!(digit.fract() == 0.0 && digit.abs() as i64 <= get_max_digit(index, magnitude));
            BigInt::from(digit as i64) << FIRST_BITS[index]
        };
        (0..LIMB_COUNT).map(to_term).sum()
    }

    /// Random limbs almost never fill a column, or are near a multiple of `p`.
    fn draw_limbs(rng: &mut StdRng, magnitude: i64) -> Limbs {
        let (pattern, sign) = (rng.random_range(0..5), [1, -1][rng.random_range(0..2)]);
        create_limbs(std::array::from_fn(|index| {
            let (max_digit, offset) = (get_max_digit(index, magnitude), rng.random_range(0..3));
            sign * match (pattern, index) {
                (0, _) => rng.random_range(-max_digit..=max_digit),
                (1, _) => max_digit - offset,
                (2, _) => (max_digit - offset) * [1, -1][rng.random_range(0..2)],
                (3, 0) => offset - 20,
                (3, 5) if magnitude > 1 => 1 << 42,
                (_, 0) => offset - 1,
                _ => 0,
            }
        }))
    }

    #[test]
    fn extreme_limbs_give_the_results_of_integer_arithmetic() {
        let (mut rng, modulus) = (StdRng::seed_from_u64(0), &((BigInt::from(1) << 255u8) - 19));
        let to_canonical = |value: BigInt| (value % modulus + modulus) % modulus;
        run_if_supported!(for magnitudes in [[1, 1], [3, 4], [4, 3], [1, 12]].repeat(500) {
            let lanes = magnitudes
                .map(|magnitude| [(); LANE_COUNT].map(|()| draw_limbs(&mut rng, magnitude)));
            let [left, right] = lanes.map(|lanes| Field::from_lanes(lanes.each_ref()));
            let check = |actual: Field, compute: &dyn Fn(BigInt, BigInt) -> BigInt| {
                let [zero_bits, odd_bits] = [actual.find_zero_lanes(), actual.find_odd_lanes()]
                    .map(|mask| _mm256_movemask_pd(mask));
                for (lane, limbs) in actual.to_lanes().into_iter().enumerate() {
                    let [a, b] = [0, 1].map(|side| to_integer(lanes[side][lane], magnitudes[side]));
                    let expected: BigInt = to_canonical(compute(a, b));
                    assert_eq!(to_canonical(to_integer(limbs, 1)), expected, "{lanes:?}");
                    assert_eq!(zero_bits >> lane & 1 == 1, expected.bits() == 0);
                    assert_eq!(odd_bits >> lane & 1 == 1, expected.bit(0));
                }
            };
            check(left.reduce(), &|a, _| a);
            check(left.add(&right).reduce(), &|a, b| a + b);
            check(left.subtract(&right).reduce(), &|a, b| a - b);
            check(left.multiply(&right), &|a, b| a * b);
            if magnitudes[0] <= 3 {
                check(left.square(), &|a, _| a.pow(2));
                check(left.invert(), &|a, _| a.modinv(modulus).unwrap_or_default());
            }
        });
    }
}
