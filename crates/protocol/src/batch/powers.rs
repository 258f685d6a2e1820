//! The exponentiations modulo `p = 2^255 - 19`, for any representation of the field.
//!
//! `step(base, count, factor)` must return `base^(2^count) * factor`.

/// Returns `base^((p - 5) / 8)`, where that exponent is `2^252 - 3`.
#[inline]
pub fn raise_to_root_exponent<F>(base: &F, step: impl Fn(&F, u32, &F) -> F) -> F {
    // The exponent of `ones_N` is `2^N - 1`.
    let ones_2 = step(base, 1, base);
    let ones_5 = step(&step(&ones_2, 2, &ones_2), 1, base);
    let ones_10 = step(&ones_5, 5, &ones_5);
    let ones_25 = step(&step(&ones_10, 10, &ones_10), 5, &ones_5);
    let ones_50 = step(&ones_25, 25, &ones_25);
    let ones_100 = step(&ones_50, 50, &ones_50);
    let ones_200 = step(&ones_100, 100, &ones_100);
    step(&step(&ones_200, 50, &ones_50), 2, base)
}

/// Returns `base^(p - 2)`.
#[inline]
pub fn invert<F>(base: &F, step: impl Fn(&F, u32, &F) -> F) -> F {
    step(&raise_to_root_exponent(base, &step), 3, &step(base, 1, base))
}
