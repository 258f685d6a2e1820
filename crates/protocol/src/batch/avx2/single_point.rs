//! One point, whose four coordinates share the lanes. The formulas are those of [`super::point`].

use std::arch::x86_64::_mm256_movemask_pd;

use super::field::{Field, LaneMatrix, ONE, ZERO};

/// The lanes are `x`, `y`, `z` and `t`, and are reduced.
pub struct SinglePoint(Field);

/// The lanes are `y - x`, `y + x`, `2 z` and `2 d t`, with at most magnitude 2.
#[derive(Clone, Copy)]
pub struct SingleAddend(pub Field);

impl SinglePoint {
    #[target_feature(enable = "avx2,fma")]
    pub fn create_identity() -> Self {
        Self(Field::from_lanes([&ZERO, &ONE, &ONE, &ZERO]))
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn add(&mut self, SingleAddend(addend): &SingleAddend) {
        const INPUTS: LaneMatrix = [[-1, 1, 0, 0], [1, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 1]];
        // The lanes are `a`, `b`, `d` and `c`.
        let products = self.0.combine_lanes(INPUTS).multiply(addend);
        self.set_from_factors(
            &products,
            [[-1, 1, 0, 0], [0, 0, 1, -1], [0, 0, 1, 1], [1, 1, 0, 0]],
        );
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn double(&mut self) {
        const INPUTS: LaneMatrix = [[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0], [1, 1, 0, 0]];
        // The lanes are `a`, `b`, `c / 2` and `(x + y)^2`.
        let squares = self.0.combine_lanes(INPUTS).square();
        self.set_from_factors(
            &squares,
            [[1, 1, 0, -1], [1, -1, 2, 0], [1, -1, 0, 0], [1, 1, 0, 0]],
        );
    }

    /// Each factor is a row of coefficients for the lanes of `terms`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn set_from_factors(&mut self, terms: &Field, [e, f, g, h]: LaneMatrix) {
        self.0 = terms.combine_lanes([e, g, f, e]).multiply(&terms.combine_lanes([f, h, g, h]));
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn is_identity(&self) -> bool {
        let differences = self.0.combine_lanes([[1, 0, 0, 0], [0, 1, -1, 0], [0; 4], [0; 4]]);
        _mm256_movemask_pd(differences.find_zero_lanes()) == 0b1111
    }
}
