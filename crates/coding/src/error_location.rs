//! Finds altered shards among more than `recovery_threshold`, by syndrome decoding.
//!
//! The shards of an encoding are the values of polynomials (see `reed_solomon`), and so is any
//! linear combination of their words. One random combination therefore shows every altered shard.

use commonware_cryptography::reed_solomon::engine::{GF_MODULUS, tables};

use crate::Code;

const MODULUS: u32 = GF_MODULUS as u32;
/// Added to every point, so that none is zero. It changes no polynomial's degree.
const POINT_SHIFT: u16 = 1 << 15;

impl Code {
    /// Returns the indices of those `shards` that differ from the encoding that the others are of.
    /// The shards have distinct indices and equal lengths.
    ///
    /// It needs two shards beyond `recovery_threshold` per altered one, and otherwise returns `None`
    /// or a wrong result, so the caller verifies what it decodes. Senders must not know `seed`.
    pub fn locate_altered_shards(&self, shards: &[(u16, &[u8])], seed: u16) -> Option<Vec<u16>> {
        let (field, original_count) = (Field::new(), self.recovery_threshold());
        let mut syndromes = vec![0; shards.len().checked_sub(original_count)?];
        let zero_points = original_count as u16..original_count.next_power_of_two() as u16;
        let to_point = |index: u16| {
            if index < zero_points.start {
                index
            } else {
                index.wrapping_add(zero_points.len() as u16)
            }
        };
        let points = shards.iter().map(|&(index, _)| to_point(index));
        let points: Vec<_> =
            points.chain(zero_points.clone()).map(|point| point ^ POINT_SHIFT).collect();
        for (&(_, shard), &point) in shards.iter().zip(&points) {
            // With these weights, the sums vanish for every polynomial of the code's degree.
            let product_log: u32 = points.iter().map(|other| field.get_log(point ^ other)).sum();
            let term =
                field.scale(field.combine_words(shard, seed), MODULUS - product_log % MODULUS);
            for (syndrome, exponent) in syndromes.iter_mut().zip(0..) {
                *syndrome ^= field.scale(term, exponent * field.get_log(point));
            }
        }
        let locator = field.find_recurrence(&syndromes);
        let is_root = |point| {
            let add_term = |sum, coefficient| field.multiply(sum, point) ^ coefficient;
            locator.iter().copied().fold(0, add_term) == 0
        };
        let altered = shards.iter().zip(points).filter(|&(_, point)| is_root(point));
        let altered: Vec<_> = altered.map(|(&(index, _), _)| index).collect();
        (altered.len() + 1 == locator.len() && 2 * altered.len() <= syndromes.len())
            .then_some(altered)
    }
}

/// GF(2^16), one element at a time.
struct Field {
    exp: &'static [u16],
    log: &'static [u16],
}

impl Field {
    fn new() -> Self {
        let tables = tables::get_exp_log();
        Self { exp: &tables.exp[..], log: &tables.log[..] }
    }

    /// Returns `MODULUS` for zero, so that a sum of logarithms ignores it.
    fn get_log(&self, value: u16) -> u32 {
        self.log[usize::from(value)].into()
    }

    fn scale(&self, value: u16, factor_log: u32) -> u16 {
        if value == 0 {
            0
        } else {
            self.exp[((self.get_log(value) + factor_log) % MODULUS) as usize]
        }
    }

    fn multiply(&self, left: u16, right: u16) -> u16 {
        if right == 0 { 0 } else { self.scale(left, self.get_log(right)) }
    }

    /// Returns the sum of the words of `shard`, each times a factor that `seed` determines.
    fn combine_words(&self, shard: &[u8], seed: u16) -> u16 {
        let factor_logs = std::iter::successors(Some(0u16), |log| Some(log.wrapping_add(seed | 1)));
        let words = shard.as_chunks().0.iter().map(|&word| u16::from_le_bytes(word));
        words.zip(factor_logs).fold(0, |sum, (word, log)| sum ^ self.scale(word, log.into()))
    }

    /// Returns the coefficients of the shortest linear recurrence of `sequence`, starting with the
    /// 1 of the newest term (the Berlekamp-Massey algorithm).
    fn find_recurrence(&self, sequence: &[u16]) -> Vec<u16> {
        let (mut current, mut previous) = (vec![1], vec![1]);
        let (mut shift, mut previous_discrepancy) = (0, 1);
        for index in 0..sequence.len() {
            shift += 1;
            let terms = current.iter().zip(sequence[..=index].iter().rev());
            let discrepancy =
                terms.fold(0, |sum, (&left, &right)| sum ^ self.multiply(left, right));
            if discrepancy == 0 {
                continue;
            }
            let factor = self.scale(discrepancy, MODULUS - self.get_log(previous_discrepancy));
            let mut corrected = current.clone();
            corrected.resize(current.len().max(shift + previous.len()), 0);
            for (sum, &coefficient) in corrected[shift..].iter_mut().zip(&previous) {
                *sum ^= self.multiply(coefficient, factor);
            }
            if corrected.len() > current.len() {
                (previous, shift, previous_discrepancy) = (current, 0, discrepancy);
            }
            current = corrected;
        }
        current
    }
}
