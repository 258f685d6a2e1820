//! Four points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`.
//!
//! The formulas and their letters are `add-2008-hwcd-3` and `dbl-2008-hwcd` of the Explicit-Formulas
//! Database. They are complete on this curve, so no point is a special case.

use std::arch::x86_64::*;

use super::{
    LANE_COUNT,
    field::{Field, Limbs, ONE, ZERO, create_limbs, create_mask, decode_limbs},
    single_point::SingleAddend,
};

const D: Limbs = create_limbs([
    -2430626858826,
    253762649450,
    15037786634,
    521695520920,
    4396383678928,
    -1580088200869,
]);
const TWICE_D: Limbs = create_limbs([
    3934839304537,
    507525298899,
    30075573268,
    1043391041840,
    -3325664352,
    1237870109367,
]);
const INVERSE_OF_D: Limbs = create_limbs([
    2709281962070,
    -916878738402,
    390551880212,
    1188862480230,
    -2802184436344,
    -2179629412185,
]);
const ROOT_OF_MINUS_ONE: Limbs = create_limbs([
    3467281080496,
    2184244141507,
    1623912887657,
    658169911207,
    514369180480,
    1495070409342,
]);

/// Extended coordinates, all reduced: the point is `(x / z, y / z)`, and `t = x y / z`.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// Four points as `y + x`, `y - x` and `2 d t`, with at most magnitude 2.
pub struct Addends(pub [Field; 3]);

/// One lane of [`Addends`] whose `z` is one.
#[derive(Clone, Copy)]
pub struct Addend(pub [Limbs; 3]);

impl Addend {
    pub const IDENTITY: Self = Self([ONE, ONE, ZERO]);
}

impl Addends {
    /// Takes each lane from `addends`, and negates it if `is_negative` is set for that lane.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn load([a, b, c, d]: [&Addend; LANE_COUNT], is_negative: [bool; LANE_COUNT]) -> Self {
        // Negating `x` swaps the sum and the difference.
        let get_index = |lane: usize| usize::from(is_negative[lane]);
        let [e, f, g, h] = [get_index(0), get_index(1), get_index(2), get_index(3)];
        Self([
            Field::from_lanes([&a.0[e], &b.0[f], &c.0[g], &d.0[h]]),
            Field::from_lanes([&a.0[e ^ 1], &b.0[f ^ 1], &c.0[g ^ 1], &d.0[h ^ 1]]),
            Field::from_lanes([&a.0[2], &b.0[2], &c.0[2], &d.0[2]])
                .negate_lanes(create_mask(is_negative)),
        ])
    }

    /// `z` must be one.
    #[target_feature(enable = "avx2,fma")]
    pub fn split_lanes(&self) -> [Addend; LANE_COUNT] {
        let mut addends = [Addend::IDENTITY; LANE_COUNT];
        for (index, value) in self.0.iter().enumerate() {
            for (addend, limbs) in addends.iter_mut().zip(&value.to_lanes()) {
                addend.0[index] = *limbs;
            }
        }
        addends
    }
}

impl Points {
    /// The `z` of `addends` must be one, and that of the result is two.
    #[target_feature(enable = "avx2,fma")]
    pub fn from_addends(Addends([sum, difference, scaled_t]): &Addends) -> Self {
        let one = Field::broadcast(&ONE);
        Self {
            x: sum.subtract(difference).reduce(),
            y: sum.add(difference).reduce(),
            z: one.add(&one),
            t: scaled_t.multiply(&Field::broadcast(&INVERSE_OF_D)),
        }
    }

    /// Decodes up to four points, unless one is not on the curve. As ZIP 215 requires, `y` may
    /// exceed `p`, and `x = 0` may have either sign.
    #[target_feature(enable = "avx2,fma")]
    pub fn decompress(encodings: &[[u8; 32]]) -> Option<Self> {
        let (mut y_lanes, mut is_odd) = ([ONE; LANE_COUNT], [false; LANE_COUNT]);
        for (lane, encoding) in encodings.iter().enumerate() {
            (y_lanes[lane], is_odd[lane]) = (decode_limbs(encoding), encoding[31] >> 7 == 1);
        }
        let (y, one) = (Field::from_lanes(y_lanes.each_ref()).reduce(), Field::broadcast(&ONE));
        let y_squared = y.square();
        // `x^2 = u / v`.
        let u = y_squared.subtract(&one);
        let v = y_squared.multiply(&Field::broadcast(&D)).add(&one);
        let root = u.multiply(&v).raise_to_root_exponent().multiply(&u);
        let check = root.square().multiply(&v);
        let (root_mask, rotated_mask) =
            (check.subtract(&u).find_zero_lanes(), check.add(&u).find_zero_lanes());
        if !is_full(_mm256_or_pd(root_mask, rotated_mask)) {
            return None;
        }
        let x = root.multiply(&Field::broadcast(&ROOT_OF_MINUS_ONE)).blend(root_mask, &root);
        let x = x.negate_lanes(_mm256_xor_pd(x.find_odd_lanes(), create_mask(is_odd)));
        Some(Self { x, y, z: one, t: x.multiply(&y) })
    }

    /// Makes `z` one in each of `points`.
    #[target_feature(enable = "avx2,fma")]
    pub fn normalize_all(points: &mut [Self]) {
        let mut inverses = Vec::from_iter(points.iter().map(|points| points.z));
        Field::invert_all(&mut inverses);
        for (points, inverse) in points.iter_mut().zip(&inverses) {
            let (x, y) = (points.x.multiply(inverse), points.y.multiply(inverse));
            *points = Self { x, y, z: Field::broadcast(&ONE), t: x.multiply(&y) };
        }
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn compute_addends(&self) -> Addends {
        let scaled_t = self.t.multiply(&Field::broadcast(&TWICE_D));
        Addends([self.y.add(&self.x), self.y.subtract(&self.x), scaled_t])
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn add(&mut self, other: &Self) {
        // The formula has `z` only in this product.
        self.z = self.z.multiply(&other.z);
        self.add_normalized(&other.compute_addends());
    }

    /// Adds points whose `z` is one.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_normalized(&mut self, Addends([sum, difference, scaled_t]): &Addends) {
        let a = self.y.subtract(&self.x).multiply(difference);
        let b = self.y.add(&self.x).multiply(sum);
        let c = self.t.multiply(scaled_t);
        let d = self.z.add(&self.z);
        self.set_from_factors(&b.subtract(&a), &d.subtract(&c), &d.add(&c), &b.add(&a));
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn double(&mut self) {
        let (a, b, half_c) = (self.x.square(), self.y.square(), self.z.square());
        // Each of the four factors is negated, which leaves their products unchanged.
        let (g, h) = (a.subtract(&b), a.add(&b));
        let (e, f) = (h.subtract(&self.x.add(&self.y).square()), g.add(&half_c).add(&half_c));
        self.set_from_factors(&e, &f, &g, &h);
    }

    /// `f` may have magnitude 4, and the others 3.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn set_from_factors(&mut self, e: &Field, f: &Field, g: &Field, h: &Field) {
        self.x = f.multiply(e);
        self.y = g.multiply(h);
        self.z = f.multiply(g);
        self.t = e.multiply(h);
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn split_lanes(&self) -> [SingleAddend; LANE_COUNT] {
        let Addends([sum, difference, scaled_t]) = self.compute_addends();
        let [a, b, c, d] = Field::transpose([&difference, &sum, &self.z.add(&self.z), &scaled_t]);
        [SingleAddend(a), SingleAddend(b), SingleAddend(c), SingleAddend(d)]
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn is_full(mask: __m256d) -> bool {
    _mm256_movemask_pd(mask) == 0b1111
}
