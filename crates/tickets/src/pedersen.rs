//! The first part of a ticket: the VRF output, and the proof that a committed key computed it.
//!
//! The encoding and both equations are those of `ark_vrf::pedersen`, whose fields are private.

use std::{collections::HashMap, sync::LazyLock};

use ark_vrf::{
    Suite,
    pedersen::PedersenSuite,
    reexports::{
        ark_ec::{AffineRepr, VariableBaseMSM, twisted_edwards::MontCurveConfig},
        ark_ff::{BigInteger, Field, PrimeField, Zero},
        ark_serialize::CanonicalDeserialize,
    },
    suites::bandersnatch::{AffinePoint, BandersnatchSha512Ell2, BaseField, ScalarField},
};
use crypto_bigint::{Odd, U256};

pub(crate) type Curve = ark_vrf::CurveConfig<BandersnatchSha512Ell2>;

/// The claim that a sum of prime-order points with coefficients is the identity.
pub(crate) type Equation = Vec<(AffinePoint, ScalarField)>;

/// Consumes an output and its proof from `bytes`. Returns the key commitment, and the equations
/// that hold if the committed key maps `input` to that output.
pub(crate) fn decode_equations(
    input: AffinePoint,
    bytes: &mut &[u8],
) -> Option<(AffinePoint, [Equation; 2])> {
    let (output, key) = (decode_point(bytes)?, decode_point(bytes)?);
    let (key_nonce, output_nonce) = (decode_point(bytes)?, decode_point(bytes)?);
    let (secret_response, blinding_response) =
        <(ScalarField, ScalarField)>::deserialize_compressed(bytes).ok()?;
    let challenge =
        BandersnatchSha512Ell2::challenge(&[&key, &input, &output, &key_nonce, &output_nonce], &[]);
    let output_equation =
        vec![(output, challenge), (output_nonce, ScalarField::ONE), (input, -secret_response)];
    let key_equation = vec![
        (key, challenge),
        (key_nonce, ScalarField::ONE),
        (BandersnatchSha512Ell2::generator(), -secret_response),
        (BandersnatchSha512Ell2::BLINDING_BASE, -blinding_response),
    ];
    Some((key, [output_equation, key_equation]))
}

/// Returns whether all `equations` hold. Each has a fresh random weight of 128 bits.
pub(crate) fn verify_equations<'a>(equations: impl Iterator<Item = &'a Equation>) -> bool {
    let mut terms = HashMap::<AffinePoint, ScalarField>::new();
    for equation in equations {
        let weight = ScalarField::from(rand::random::<u128>());
        for &(point, coefficient) in equation {
            *terms.entry(point).or_default() += coefficient * weight;
        }
    }
    let (points, scalars): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
    <AffinePoint as AffineRepr>::Group::msm_unchecked(&points, &scalars).is_zero()
}

/// Consumes a compressed point of the prime-order subgroup from `bytes`.
pub(crate) fn decode_point(bytes: &mut &[u8]) -> Option<AffinePoint> {
    AffinePoint::deserialize_compressed_unchecked(bytes).ok().filter(is_in_subgroup)
}

/// Returns whether `point`, which is on the curve, is in the subgroup of prime order `r`.
///
/// The curve's group is `Z2 x Z2 x Zr`, so that subgroup consists of the doubles. By 2-descent, a
/// point of the Montgomery form `B v^2 = u (u - root) (u - 1 / root)` is a double exactly if `B u`
/// and `B (u - root)` are squares. Two Legendre symbols cost less than a multiplication by `r`.
fn is_in_subgroup(point: &AffinePoint) -> bool {
    static ROOT: LazyLock<BaseField> = LazyLock::new(|| {
        let half_a = <Curve as MontCurveConfig>::COEFF_A / BaseField::from(2);
        (half_a.square() - BaseField::ONE).sqrt().expect("three points have order 2") - half_a
    });
    // `u` is their quotient, which is a square if their product is.
    let (numerator, denominator) = (BaseField::ONE + point.y, BaseField::ONE - point.y);
    let factor = <Curve as MontCurveConfig>::COEFF_B * denominator;
    point.is_zero()
        || is_nonzero_square(factor * numerator)
            && is_nonzero_square(factor * (numerator - *ROOT * denominator))
}

/// `Field::legendre` exponentiates, which is slower than this binary GCD.
fn is_nonzero_square(value: BaseField) -> bool {
    let [value, modulus] = [value.into_bigint(), BaseField::MODULUS]
        .map(|integer| U256::from_le_slice(&integer.to_bytes_le()));
    value
        .jacobi_symbol_vartime(&Odd::new(modulus).expect("the modulus is an odd prime"))
        .is_one()
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subgroup_check_agrees_with_multiplication_by_the_order() {
        // The range has the identity (y = 1) and the affine point of order 2 (y = -1).
        let points = (-500..500i64)
            .filter_map(|y| AffinePoint::get_point_from_y_unchecked(y.into(), y % 2 == 0));
        let mut counts = [0; 2];
        for point in points {
            let expected = point.is_in_correct_subgroup_assuming_on_curve();
            assert_eq!(is_in_subgroup(&point), expected, "{point}");
            counts[usize::from(expected)] += 1;
        }
        assert!(counts[0] > 300 && counts[1] > 100, "{counts:?}");
    }
}
