//! Multiples of the base point by secret scalars. No branch or memory address depends on a scalar.
//!
//! A digit of five bits, less 15.5, is never zero and has one of 16 absolute values. The table has
//! each of those for each digit, so a product takes 51 additions and no doubling.

use std::{arch::x86_64::*, sync::OnceLock};

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_POINT};

use super::{
    LANE_COUNT, decode_odd_multiples,
    field::{Field, LIMB_COUNT, for_each_limb, map_limbs},
    point::{Addends, Points},
};

const DIGIT_WIDTH: usize = 5;
const DIGIT_COUNT: usize = 51;
const ENTRY_COUNT: usize = 1 << (DIGIT_WIDTH - 1);

/// The points of one digit. Lane `j` of group `i` is `4 i + j + 0.5` times the digit's unit.
type Row = [Addends; ENTRY_COUNT / LANE_COUNT];

struct Table {
    rows: Vec<Row>,
    /// The integer whose digits are all 15.5.
    bias: Scalar,
}

impl Table {
    #[target_feature(enable = "avx2,fma")]
    fn new() -> Self {
        let half = Scalar::from(2u8).invert();
        let half_units = std::iter::successors(Some(ED25519_BASEPOINT_POINT * half), |&point| {
            Some((0..DIGIT_WIDTH).fold(point, |point, _| point + point))
        });
        let encodings = Vec::from_iter(half_units.take(DIGIT_COUNT).map(|unit| unit.compress().0));
        let multiples = decode_odd_multiples::<ENTRY_COUNT>(&encodings).expect("they are points");
        let rows = multiples.iter().map(|entries| {
            let groups = entries.as_chunks::<LANE_COUNT>().0;
            std::array::from_fn(|index| {
                Addends::load(groups[index].each_ref(), [false; LANE_COUNT])
            })
        });
        // `2^255 - 1`, whose digits are all 31.
        let mut ones = [0xff; 32];
        ones[31] = 0x7f;
        Self { rows: rows.collect(), bias: Scalar::from_bytes_mod_order(ones) * half }
    }
}

/// Returns the encoding of each of `scalars` times the base point.
///
/// Two signatures with one nonce and different points reveal the key. So this returns `None` if a
/// result is not on the curve, as after an inexact product or a damaged row of the table. As in other
/// implementations, a hardware fault that changes a scalar or a digit is not detected.
#[target_feature(enable = "avx2,fma")]
pub fn multiply_base(scalars: &[Scalar]) -> Option<Vec<[u8; 32]>> {
    static TABLE: OnceLock<Table> = OnceLock::new();
    multiply_with_table(TABLE.get_or_init(|| Table::new()), scalars)
}

#[target_feature(enable = "avx2,fma")]
fn multiply_with_table(table: &Table, scalars: &[Scalar]) -> Option<Vec<[u8; 32]>> {
    let mut groups = vec![[[0; 33]; LANE_COUNT]; scalars.len().div_ceil(LANE_COUNT)];
    for (bytes, scalar) in groups.as_flattened_mut().iter_mut().zip(scalars) {
        bytes[..32].copy_from_slice((scalar + table.bias).as_bytes());
    }
    let mut products = vec![Points::create_identity(); groups.len()];
    // The table exceeds the L1 cache, so each row serves all groups at once.
    for (index, row) in table.rows.iter().enumerate() {
        let (start, shift) = (index * DIGIT_WIDTH / 8, index * DIGIT_WIDTH % 8);
        let read_digit = |bytes: &[u8; 33]| {
            i64::from(u16::from_le_bytes([bytes[start], bytes[start + 1]]) >> shift)
        };
        for (product, [a, b, c, d]) in products.iter_mut().zip(&groups) {
            let digits =
                _mm256_setr_epi64x(read_digit(a), read_digit(b), read_digit(c), read_digit(d));
            product.add_normalized(&select_entries(row, digits));
        }
    }
    Points::normalize_all(&mut products);
    let mut encodings = Vec::with_capacity(groups.len() * LANE_COUNT);
    for product in &products {
        encodings.extend(product.compress()?);
    }
    encodings.truncate(scalars.len());
    Some(encodings)
}

/// Reads all of `row`, and returns the points of the digits in the low five bits of `digits`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn select_entries(row: &Row, digits: __m256i) -> Addends {
    let (zero, one) = (_mm256_setzero_si256(), _mm256_set1_epi64x(1));
    let high_bits = _mm256_and_si256(digits, _mm256_set1_epi64x(ENTRY_COUNT as i64));
    let negative_mask = _mm256_cmpeq_epi64(high_bits, zero);
    let indices = _mm256_xor_si256(digits, negative_mask);
    // A lane is two words of 32 bits, and `vpermps` reads three bits of each source.
    let low_sources = _mm256_and_si256(_mm256_slli_epi64::<1>(indices), _mm256_set1_epi64x(6));
    let high_sources = _mm256_slli_epi64::<32>(_mm256_or_si256(low_sources, one));
    let sources = _mm256_or_si256(low_sources, high_sources);
    let odd_mask = _mm256_castsi256_pd(_mm256_slli_epi64::<61>(indices));
    let upper_mask = _mm256_castsi256_pd(_mm256_slli_epi64::<60>(indices));
    let select = |coordinate: usize| {
        let permute = |group: usize| {
            map_limbs!(index => {
                let words = _mm256_castpd_ps(row[group].0[coordinate].0[index]);
                _mm256_castps_pd(_mm256_permutevar8x32_ps(words, sources))
            })
        };
        let lower = permute(0).blend(odd_mask, &permute(1));
        lower.blend(upper_mask, &permute(2).blend(odd_mask, &permute(3)))
    };
    let (sum, difference, mask) = (select(0), select(1), _mm256_castsi256_pd(negative_mask));
    let scaled_t = select(2).negate_lanes(mask);
    Addends([sum.blend(mask, &difference), difference.blend(mask, &sum), scaled_t])
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;

    use super::{
        super::{field::ONE, run_if_supported},
        *,
    };

    #[test]
    fn every_entry_of_the_table_gives_the_library_product() {
        run_if_supported!({
            let (bias, one) = (Table::new().bias, Scalar::ONE);
            let mut scalars = vec![Scalar::ZERO, one, -one, -bias, -bias - one];
            let mut unit = one;
            for _ in 0..DIGIT_COUNT {
                scalars.extend((0..32u8).map(|digit| unit * Scalar::from(digit) - bias));
                unit *= Scalar::from(32u8);
            }
            let expected = scalars.iter().map(|scalar| EdwardsPoint::mul_base(scalar).compress().0);
            assert_eq!(multiply_base(&scalars), Some(expected.collect()));
        });
    }

    #[test]
    fn damaged_table_gives_no_product() {
        run_if_supported!(for (row_index, coordinate) in [(0, 0), (25, 1), (50, 2)] {
            let (mut table, scalars) = (Table::new(), [Scalar::from(7u8).invert()]);
            assert!(multiply_with_table(&table, &scalars).is_some());
            for Addends(values) in &mut table.rows[row_index] {
                values[coordinate] = values[coordinate].add(&Field::broadcast(&ONE));
            }
            assert_eq!(multiply_with_table(&table, &scalars), None);
        });
    }
}
