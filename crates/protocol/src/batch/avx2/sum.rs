//! A sum of many points times scalars, by Straus's method.

use super::{
    LANE_COUNT,
    digits::{Digit, POSITION_COUNT},
    point::{Addend, Addends, Points},
    single_point::SinglePoint,
};

/// A sum of signed points times powers of two. The terms of each power are a linked list.
pub struct Sum<'a> {
    addends: Vec<&'a Addend>,
    /// Term zero is the identity, and ends each list by linking to itself.
    terms: Vec<Term>,
    heads: [u16; POSITION_COUNT],
    lens: [u16; POSITION_COUNT],
}

#[derive(Clone, Copy, Default)]
struct Term {
    /// An index of [`Sum::addends`], or its negative to subtract that point.
    signed_index: i16,
    next: u16,
}

impl<'a> Sum<'a> {
    /// Both counts are capacities, and must be below `2^15`.
    pub fn new(addend_count: usize, term_count: usize) -> Self {
        let mut addends = Vec::with_capacity(addend_count + 1);
        let mut terms = Vec::with_capacity(term_count + 1);
        addends.push(&Addend::IDENTITY);
        terms.push(Term::default());
        Self { addends, terms, heads: [0; POSITION_COUNT], lens: [0; POSITION_COUNT] }
    }

    /// Adds the point that has the odd `multiples`, times the sum of `digits`.
    pub fn add_product(&mut self, multiples: &'a [Addend], digits: impl Iterator<Item = Digit>) {
        let start = self.addends.len() as i32;
        self.addends.extend(multiples);
        for Digit { position, value } in digits {
            let signed_index = ((start + value.abs() / 2) * value.signum()) as i16;
            let next = std::mem::replace(&mut self.heads[position], self.terms.len() as u16);
            self.terms.push(Term { signed_index, next });
            self.lens[position] += 1;
        }
    }

    /// Each lane sums the terms of one position, and Horner's rule combines the positions.
    #[target_feature(enable = "avx2,fma")]
    pub fn evaluate(&self) -> SinglePoint {
        let mut positions = Vec::from_iter((0..POSITION_COUNT).filter(|&i| self.heads[i] != 0));
        // The lists of a group then end at about the same time.
        positions.sort_unstable_by_key(|&position| self.lens[position]);
        let (mut sums, mut sum_indices) =
            (Vec::with_capacity(POSITION_COUNT + LANE_COUNT), [None; POSITION_COUNT]);
        for group in positions.chunks(LANE_COUNT) {
            let mut cursors = [0; LANE_COUNT];
            for (lane, &position) in group.iter().enumerate() {
                (cursors[lane], sum_indices[position]) =
                    (self.heads[position], Some(sums.len() + lane));
            }
            let mut points = Points::from_addends(&self.read_terms(&mut cursors));
            while cursors != [0; LANE_COUNT] {
                points.add_normalized(&self.read_terms(&mut cursors));
            }
            sums.extend(points.split_lanes());
        }
        let mut total = SinglePoint::create_identity();
        for sum_index in sum_indices.into_iter().rev() {
            total.double();
            if let Some(index) = sum_index {
                total.add(&sums[index]);
            }
        }
        total
    }

    /// Returns the terms at `cursors`, and advances those.
    #[target_feature(enable = "avx2,fma")]
    fn read_terms(&self, cursors: &mut [u16; LANE_COUNT]) -> Addends {
        let mut addends = [&Addend::IDENTITY; LANE_COUNT];
        let mut is_negative = [false; LANE_COUNT];
        for (lane, cursor) in cursors.iter_mut().enumerate() {
            let Term { signed_index, next } = self.terms[usize::from(*cursor)];
            addends[lane] = self.addends[usize::from(signed_index.unsigned_abs())];
            (is_negative[lane], *cursor) = (signed_index < 0, next);
        }
        Addends::load(addends, is_negative)
    }
}
