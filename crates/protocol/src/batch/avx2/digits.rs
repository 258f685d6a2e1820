//! Scalars as sums of few signed digits, each of which costs one addition of points.

use curve25519_dalek::Scalar;
use rand::Rng;

/// The bit positions that a digit can have.
pub const POSITION_COUNT: usize = 254;
/// A key's digits are odd, and their absolute values are below `2^(KEY_DIGIT_WIDTH - 1)`.
pub const KEY_DIGIT_WIDTH: usize = 5;
/// With 23 digits, there would be fewer than `2^128` weights.
pub const WEIGHT_DIGIT_COUNT: usize = 24;
/// Two weights then differ by less than the group's order.
const WEIGHT_POSITION_COUNT: usize = 251;
/// The choices for a digit's position, before a gap is inserted after each but the last.
const WEIGHT_CHOICE_COUNT: usize = WEIGHT_POSITION_COUNT - (WEIGHT_DIGIT_COUNT - 1);

/// The integer `value * 2^position`.
#[derive(Clone, Copy, Default)]
pub struct Digit {
    pub position: usize,
    pub value: i32,
}

/// Draws one of `2^131` weights uniformly. Its digits are 1 or -1, and no two are adjacent. An integer
/// has only one such form, so all weights differ modulo the group's order.
pub fn draw_weight(rng: &mut impl Rng) -> [Digit; WEIGHT_DIGIT_COUNT] {
    let (mut choices, mut choice_count) = ([0u64; 4], 0);
    while choice_count < WEIGHT_DIGIT_COUNT {
        for choice in rng.next_u64().to_le_bytes().map(usize::from) {
            let (word, bit) = (&mut choices[choice / 64], 1 << (choice % 64));
            let is_accepted = (choice < WEIGHT_CHOICE_COUNT)
                & (*word & bit == 0)
                & (choice_count < WEIGHT_DIGIT_COUNT);
            *word |= bit * u64::from(is_accepted);
            choice_count += usize::from(is_accepted);
        }
    }
    let (signs, mut word_index) = (rng.next_u32(), 0);
    std::array::from_fn(|index| {
        while choices[word_index] == 0 {
            word_index += 1;
        }
        let word = &mut choices[word_index];
        let choice = 64 * word_index + word.trailing_zeros() as usize;
        *word &= *word - 1;
        Digit { position: choice + index, value: 1 - 2 * (signs >> index & 1).cast_signed() }
    })
}

/// Returns the sum of the digits of `weight`.
pub fn evaluate_weight(weight: &[Digit; WEIGHT_DIGIT_COUNT]) -> Scalar {
    let mut sums = [[0; 32]; 2];
    for Digit { position, value } in weight {
        sums[usize::from(*value < 0)][position / 8] |= 1 << (position % 8);
    }
    let [positive, negative] = sums.map(Scalar::from_bytes_mod_order);
    positive - negative
}

/// Iterates over the non-adjacent form of `scalar` with [`KEY_DIGIT_WIDTH`].
pub fn iterate_key_digits(scalar: &Scalar) -> impl Iterator<Item = Digit> + use<> {
    let mut bytes = [0; 40];
    bytes[..32].copy_from_slice(scalar.as_bytes());
    // What remains of `scalar` is `(scalar >> position) + carry`.
    let (mut position, mut carry) = (0, 0);
    std::iter::from_fn(move || {
        while position < POSITION_COUNT {
            let word = u64::from_le_bytes(*bytes[position / 8..].first_chunk()?) >> (position % 8);
            let bits = word.wrapping_add(carry);
            // At least 57 bits of `word` are valid. Those that equal `carry` give no digit.
            let zero_count = bits.trailing_zeros() as usize;
            if zero_count > 48 {
                position += 48;
                continue;
            }
            // The shift extends the sign.
            let value = ((bits >> zero_count) as i32) << (32 - KEY_DIGIT_WIDTH);
            let digit =
                Digit { position: position + zero_count, value: value >> (32 - KEY_DIGIT_WIDTH) };
            (position, carry) = (digit.position + KEY_DIGIT_WIDTH, u64::from(value < 0));
            return Some(digit);
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    fn sum_digits(digits: impl IntoIterator<Item = Digit>) -> Scalar {
        let to_term = |Digit { position, value }| {
            let mut power = [0; 32];
            power[position / 8] = 1 << (position % 8);
            let term = Scalar::from_bytes_mod_order(power) * Scalar::from(value.unsigned_abs());
            if value < 0 { -term } else { term }
        };
        digits.into_iter().map(to_term).sum()
    }

    #[test]
    fn more_than_2_to_the_128_weights_differ_modulo_the_order() {
        let choice_count = (0..WEIGHT_DIGIT_COUNT).fold(BigUint::from(1u8), |count, index| {
            count * (WEIGHT_CHOICE_COUNT - index) / (index + 1)
        });
        assert!(choice_count << WEIGHT_DIGIT_COUNT >= BigUint::from(1u8) << 131u8);
        let positions = (0..WEIGHT_POSITION_COUNT).rev().step_by(2);
        let max_weight: BigUint = positions.map(|position| BigUint::from(1u8) << position).sum();
        assert!(max_weight * 2u8 <= BigUint::from_bytes_le((-Scalar::ONE).as_bytes()));
    }

    #[test]
    fn weights_are_non_adjacent_and_use_all_choices_and_signs_equally() {
        const WEIGHT_COUNT: usize = 20_000;
        let (mut rng, mut counts) = (StdRng::seed_from_u64(0), [[0usize; 2]; WEIGHT_CHOICE_COUNT]);
        let mut equal_sign_counts = [0usize; WEIGHT_DIGIT_COUNT - 1];
        for _ in 0..WEIGHT_COUNT {
            let weight = draw_weight(&mut rng);
            assert_eq!(evaluate_weight(&weight), sum_digits(weight));
            for (pair, count) in weight.windows(2).zip(&mut equal_sign_counts) {
                assert!(pair[0].position + 1 < pair[1].position);
                *count += usize::from(pair[0].value == pair[1].value);
            }
            for (index, digit) in weight.iter().enumerate() {
                counts[digit.position - index][usize::from(digit.value < 0)] += 1;
            }
        }
        let is_near = |count: &usize, mean: usize| count.abs_diff(mean) < 5 * mean.isqrt();
        let mean = WEIGHT_COUNT * WEIGHT_DIGIT_COUNT / (2 * WEIGHT_CHOICE_COUNT);
        assert!(counts.as_flattened().iter().all(|count| is_near(count, mean)), "{counts:?}");
        assert!(equal_sign_counts.iter().all(|count| is_near(count, WEIGHT_COUNT / 2)));
    }

    #[test]
    fn key_digits_sum_to_their_scalar_across_long_runs_of_equal_bits() {
        let mut rng = StdRng::seed_from_u64(0);
        let power = |position| sum_digits([Digit { position, value: 1 }]);
        let runs = (0..253).flat_map(|end| (0..=end).map(move |start| power(end) - power(start)));
        let random = (0..1_000).map(|_| Scalar::from_bytes_mod_order(rng.random()));
        for scalar in runs.chain(random).flat_map(|scalar| [scalar, -scalar]) {
            let digits = Vec::from_iter(iterate_key_digits(&scalar));
            assert!(digits.iter().all(|digit| {
                digit.position < POSITION_COUNT
                    && digit.value % 2 != 0
                    && digit.value.abs() < 1 << (KEY_DIGIT_WIDTH - 1)
            }));
            assert_eq!(sum_digits(digits), scalar);
        }
    }
}
