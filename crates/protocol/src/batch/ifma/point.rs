//! Eight points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`.
//!
//! The formulas and their letters are `add-2008-hwcd-3` and `dbl-2008-hwcd` of the Explicit-Formulas
//! Database. They are complete on this curve, so no point is a special case.

use std::arch::x86_64::*;

use super::{
    LANE_COUNT,
    field::{Field, Limbs, ONE, Product, ZERO, decode_limbs, map_vectors},
};

const D: Limbs =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const TWICE_D: Limbs =
    [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
const ROOT_OF_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// Extended coordinates: the point is `(x / z, y / z)`, and `t = x y / z`.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// One point, as `y + x`, `y - x` and `2 d x y`, which saves two multiplications in each addition.
#[derive(Clone, Copy)]
pub struct Addend([Limbs; 3]);

/// The 20 limbs of one lane of [`Points`]. Transposing is faster than a gather and a scatter.
pub type StoredPoint = [__m512i; 3];

impl Points {
    #[target_feature(enable = "avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::broadcast(&ZERO), Field::broadcast(&ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Decodes up to eight points, unless one is not on the curve. As ZIP 215 requires, `y` may
    /// exceed `p`, and `x = 0` may have either sign.
    #[target_feature(enable = "avx512ifma")]
    pub fn decompress(encodings: &[[u8; 32]]) -> Option<Self> {
        let (mut y_lanes, mut sign_mask) = ([ONE; LANE_COUNT], 0);
        for (lane, encoding) in encodings.iter().enumerate() {
            y_lanes[lane] = decode_limbs(encoding);
            sign_mask |= (encoding[31] >> 7) << lane;
        }
        let (y, one) = (Field::from_lanes(&y_lanes), Field::broadcast(&ONE));
        let y_squared = y.square().reduce();
        // `x^2 = u / v`.
        let u = y_squared.subtract(one);
        let v = y_squared.multiply(Field::broadcast(&D)).add(one.widen()).reduce();
        let root = u.multiply(v).reduce().raise_to_root_exponent().multiply(u).reduce();
        let check = root.square().reduce().multiply(v).reduce();
        let (root_mask, rotated_mask) =
            (check.subtract(u).find_zero_lanes(), check.add(u).find_zero_lanes());
        if root_mask | rotated_mask != __mmask8::MAX {
            return None;
        }
        let rotated = root.multiply(Field::broadcast(&ROOT_OF_MINUS_ONE)).reduce();
        let x = rotated.blend(root_mask, root);
        let x = x.blend(x.find_odd_lanes() ^ sign_mask, Field::broadcast(&ZERO).subtract(x));
        Some(Self { x, y, z: one, t: x.multiply(y).reduce() })
    }

    /// Makes `z` one.
    #[target_feature(enable = "avx512ifma")]
    pub fn normalize(self) -> Self {
        let inverse = self.z.invert();
        let (x, y) = (self.x.multiply(inverse).reduce(), self.y.multiply(inverse).reduce());
        Self { x, y, z: Field::broadcast(&ONE), t: x.multiply(y).reduce() }
    }

    /// `z` must be one.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_addends(self) -> [Addend; LANE_COUNT] {
        let scaled_ts = self.t.multiply(Field::broadcast(&TWICE_D)).reduce().to_lanes();
        let (sums, differences) =
            (self.y.add(self.x).to_lanes(), self.y.subtract(self.x).to_lanes());
        std::array::from_fn(|lane| Addend([sums[lane], differences[lane], scaled_ts[lane]]))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let a = self.y.subtract(self.x).multiply(other.y.subtract(other.x));
        let b = self.y.add(self.x).multiply(other.y.add(other.x));
        let c = self.t.multiply(other.t).reduce().multiply(Field::broadcast(&TWICE_D));
        Self::complete_addition(a, b, c, self.z.multiply(other.z), 0)
    }

    /// Subtracts `addend` from the lanes that are set in `sign_mask`, and adds it to the others.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_signed(&self, Addend(addend): &Addend, sign_mask: __mmask8) -> Self {
        let (sum, difference) = (Field::broadcast(&addend[0]), Field::broadcast(&addend[1]));
        let a = self.y.subtract(self.x).multiply(difference.blend(sign_mask, sum));
        let b = self.y.add(self.x).multiply(sum.blend(sign_mask, difference));
        let c = self.t.multiply(Field::broadcast(&addend[2]));
        Self::complete_addition(a, b, c, self.z.widen(), sign_mask)
    }

    /// Negates `c` in the lanes of `sign_mask`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn complete_addition(
        a: Product,
        b: Product,
        c: Product,
        half_d: Product,
        sign_mask: __mmask8,
    ) -> Self {
        let d = half_d.add(half_d);
        let (f, g) = (d.subtract(c).reduce(), d.add(c).reduce());
        let (f, g) = (f.blend(sign_mask, g), g.blend(sign_mask, f));
        Self::from_factors(b.subtract(a).reduce(), f, g, b.add(a).reduce())
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_factors(e: Field, f: Field, g: Field, h: Field) -> Self {
        Self {
            x: e.multiply(f).reduce(),
            y: g.multiply(h).reduce(),
            z: f.multiply(g).reduce(),
            t: e.multiply(h).reduce(),
        }
    }

    /// Multiplies by `2^count`, where `count` is at least one.
    #[target_feature(enable = "avx512ifma")]
    pub fn double_repeatedly(&self, mut count: u32) -> Self {
        let Self { mut x, mut y, mut z, .. } = *self;
        loop {
            let (a, b, half_c) = (x.square(), y.square(), z.square());
            // Each of the four factors is negated, which leaves their products unchanged.
            let (g, h) = (a.subtract(b), a.add(b));
            let (e, f) = (h.subtract(x.add(y).square()), g.add(half_c).add(half_c));
            let (e, f, g, h) = (e.reduce(), f.reduce(), g.reduce(), h.reduce());
            count -= 1;
            if count == 0 {
                return Self::from_factors(e, f, g, h);
            }
            (x, y, z) = (e.multiply(f).reduce(), g.multiply(h).reduce(), f.multiply(g).reduce());
        }
    }

    /// Moves each lane `distance` lanes down, cyclically.
    #[target_feature(enable = "avx512ifma")]
    pub fn rotate_lanes(&self, distance: usize) -> Self {
        let rotate = |coordinate: Field| coordinate.rotate_lanes(distance);
        Self { x: rotate(self.x), y: rotate(self.y), z: rotate(self.z), t: rotate(self.t) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_identity_lanes(&self) -> __mmask8 {
        self.x.find_zero_lanes() & self.y.subtract(self.z).find_zero_lanes()
    }

    /// Takes lane `i` from `table[indices[i]][i]`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn load(table: &[[StoredPoint; LANE_COUNT]], indices: [usize; LANE_COUNT]) -> Self {
        let points = map_vectors!(lane in LANE_COUNT => table[indices[lane]][lane][0]);
        let [x0, x1, x2, x3, x4, y0, y1, y2] = transpose(points);
        let points = map_vectors!(lane in LANE_COUNT => table[indices[lane]][lane][1]);
        let [y3, y4, z0, z1, z2, z3, z4, t0] = transpose(points);
        let points = map_vectors!(lane in LANE_COUNT => table[indices[lane]][lane][2]);
        let [t1, t2, t3, t4, ..] = transpose(points);
        Self {
            x: Field([x0, x1, x2, x3, x4]),
            y: Field([y0, y1, y2, y3, y4]),
            z: Field([z0, z1, z2, z3, z4]),
            t: Field([t0, t1, t2, t3, t4]),
        }
    }

    /// The inverse of [`Self::load`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn store(&self, table: &mut [[StoredPoint; LANE_COUNT]], indices: [usize; LANE_COUNT]) {
        let Self { x: Field(x), y: Field(y), z: Field(z), t: Field(t) } = self;
        let first = transpose([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]);
        let second = transpose([y[3], y[4], z[0], z[1], z[2], z[3], z[4], t[0]]);
        let third = transpose([t[1], t[2], t[3], t[4], t[1], t[2], t[3], t[4]]);
        for lane in 0..LANE_COUNT {
            table[indices[lane]][lane] = [first[lane], second[lane], third[lane]];
        }
    }
}

/// Transposes a matrix of 8 by 8 words, by three perfect shuffles.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low_sources = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
    let high_sources = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
    for _ in 0..LANE_COUNT.ilog2() {
        let previous = rows;
        for index in 0..LANE_COUNT / 2 {
            let (upper, lower) = (previous[index], previous[index + LANE_COUNT / 2]);
            rows[2 * index] = _mm512_permutex2var_epi64(upper, low_sources, lower);
            rows[2 * index + 1] = _mm512_permutex2var_epi64(upper, high_sources, lower);
        }
    }
    rows
}
