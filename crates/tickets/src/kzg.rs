//! The ring proof's polynomial commitment scheme, with its verifier on `blst`.
//!
//! Encodings and the pairing equation are those of `w3f-pcs`'s KZG. Two things make it faster:
//! `blst`'s assembly, and commitments that stay unevaluated sums until the pairing, so that a proof
//! costs one multi-scalar multiplication instead of five. See `journal/tickets.md`.

use std::{
    iter::Sum,
    ops::{Add, Mul, Sub},
    sync::LazyLock,
};

use ark_vrf::{
    reexports::{
        ark_ff::{Field, PrimeField},
        ark_serialize::{
            CanonicalDeserialize, CanonicalSerialize, Compress, Read, SerializationError, Valid,
            Validate, Write,
        },
        ark_std::rand::Rng,
    },
    suites::bandersnatch::{BandersnatchSha512Ell2, BaseField as Fr},
};
use blstrs::{Bls12, G1Affine, G1Projective, G2Affine, G2Prepared, Scalar};
use jam_std_common::bandersnatch::ring_vrf::RingContext;
use pairing::{MillerLoopResult, MultiMillerLoop, group::Group};
use w3f_pcs::{
    Poly,
    pcs::{Commitment, PCS},
};

type ReferenceKzg = ark_vrf::ring::Kzg<BandersnatchSha512Ell2>;

/// The generator of G2 and its multiple by the trapdoor, from JAM's reference string.
static G2_POWERS: LazyLock<[G2Prepared; 2]> = LazyLock::new(|| {
    [0, 1].map(|power| {
        let bytes = encode_compressed(&RingContext::params().pcs.powers_in_g2[power]);
        let point = bytes.try_into().ok().and_then(|b| G2Affine::from_compressed(&b).into_option());
        point.expect("the reference string has valid points").into()
    })
});

fn encode_compressed(value: &impl CanonicalSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.serialize_compressed(&mut bytes).expect("a vector accepts every write");
    bytes
}

/// Converts a valid value to a type that has the same encoding.
pub(crate) fn transcode<T: CanonicalDeserialize>(value: &impl CanonicalSerialize) -> T {
    T::deserialize_compressed(encode_compressed(value).as_slice()).expect("the value is valid")
}

/// A point of G1's prime-order subgroup, as a sum of points with coefficients.
#[derive(Clone, Debug)]
pub(crate) struct Combination(Vec<(G1Affine, Fr)>);

impl Combination {
    fn evaluate(&self) -> G1Affine {
        let convert = |scalar: Fr| {
            Scalar::from_u64s_le(&scalar.into_bigint().0).expect("both types have the same modulus")
        };
        match self.0[..] {
            [] => G1Affine::default(),
            [(point, coefficient)] if coefficient == Fr::ONE => point,
            _ => {
                let terms = self
                    .0
                    .iter()
                    .map(|&(point, scalar)| (G1Projective::from(point), convert(scalar)));
                let (points, scalars): (Vec<_>, Vec<_>) = terms.unzip();
                G1Projective::multi_exp(&points, &scalars).into()
            }
        }
    }
}

impl PartialEq for Combination {
    fn eq(&self, other: &Self) -> bool {
        self.evaluate() == other.evaluate()
    }
}

impl Eq for Combination {}

impl Sum for Combination {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        Self(parts.flat_map(|part| part.0).collect())
    }
}

impl Add for Combination {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        [self, other].into_iter().sum()
    }
}

impl Sub for Combination {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other * -Fr::ONE
    }
}

impl Mul<Fr> for Combination {
    type Output = Self;

    fn mul(mut self, factor: Fr) -> Self {
        self.0.iter_mut().for_each(|(_, coefficient)| *coefficient *= factor);
        self
    }
}

impl Commitment<Fr> for Combination {
    fn mul(&self, factor: Fr) -> Self {
        self.clone() * factor
    }

    fn combine(factors: &[Fr], parts: &[Self]) -> Self {
        parts.iter().zip(factors).map(|(part, &factor)| part.clone() * factor).sum()
    }
}

impl CanonicalSerialize for Combination {
    fn serialize_with_mode<W: Write>(
        &self,
        mut writer: W,
        mode: Compress,
    ) -> Result<(), SerializationError> {
        Ok(match mode {
            Compress::Yes => writer.write_all(&self.evaluate().to_compressed()),
            Compress::No => writer.write_all(&self.evaluate().to_uncompressed()),
        }?)
    }

    fn serialized_size(&self, mode: Compress) -> usize {
        match mode {
            Compress::Yes => G1Affine::compressed_size(),
            Compress::No => G1Affine::uncompressed_size(),
        }
    }
}

impl CanonicalDeserialize for Combination {
    /// Always checks the subgroup.
    fn deserialize_with_mode<R: Read>(
        mut reader: R,
        mode: Compress,
        _: Validate,
    ) -> Result<Self, SerializationError> {
        let point = match mode {
            Compress::Yes => G1Affine::from_compressed(
                &CanonicalDeserialize::deserialize_compressed(&mut reader)?,
            ),
            Compress::No => G1Affine::from_uncompressed(
                &CanonicalDeserialize::deserialize_compressed(&mut reader)?,
            ),
        };
        Ok(Self(vec![(point.into_option().ok_or(SerializationError::InvalidData)?, Fr::ONE)]))
    }
}

impl Valid for Combination {
    fn check(&self) -> Result<(), SerializationError> {
        Ok(())
    }
}

/// KZG over JAM's reference string.
#[derive(Clone)]
pub(crate) struct Kzg;

impl PCS<Fr> for Kzg {
    type C = Combination;
    type Proof = Combination;
    type CK = <ReferenceKzg as PCS<Fr>>::CK;
    type VK = <ReferenceKzg as PCS<Fr>>::VK;
    type Params = <ReferenceKzg as PCS<Fr>>::Params;

    fn setup<R: Rng>(_max_degree: usize, _: &mut R) -> Self::Params {
        RingContext::params().pcs.clone()
    }

    fn commit(key: &Self::CK, polynomial: &Poly<Fr>) -> Result<Combination, ()> {
        ReferenceKzg::commit(key, polynomial).map(|commitment| transcode(&commitment))
    }

    fn open(key: &Self::CK, polynomial: &Poly<Fr>, x: Fr) -> Result<Combination, ()> {
        ReferenceKzg::open(key, polynomial, x).map(|proof| transcode(&proof))
    }

    fn verify(
        _: &Self::VK,
        commitment: Combination,
        x: Fr,
        y: Fr,
        proof: Combination,
    ) -> Result<(), ()> {
        check_pairing(get_residue(commitment, x, y, &proof), proof)
    }

    /// Checks the openings of one ring proof. `rng` is its transcript, which has absorbed them all.
    fn batch_verify<R: Rng>(
        _: &Self::VK,
        commitments: Vec<Combination>,
        xs: Vec<Fr>,
        ys: Vec<Fr>,
        proofs: Vec<Combination>,
        rng: &mut R,
    ) -> Result<(), ()> {
        let residues: Vec<_> = (commitments.into_iter().enumerate())
            .map(|(index, commitment)| {
                get_residue(commitment, xs[index], ys[index], &proofs[index])
            })
            .collect();
        let draw_weight = |index| if index == 0 { Fr::ONE } else { rng.r#gen::<u128>().into() };
        let weights: Vec<_> = (0..residues.len()).map(draw_weight).collect();
        check_pairing(
            Combination::combine(&weights, &residues),
            Combination::combine(&weights, &proofs),
        )
    }
}

/// Returns `y G - commitment - x proof`, which is `-trapdoor proof` if the polynomial maps `x` to `y`.
fn get_residue(commitment: Combination, x: Fr, y: Fr, proof: &Combination) -> Combination {
    static GENERATOR: LazyLock<Combination> =
        LazyLock::new(|| transcode(&RingContext::params().pcs.powers_in_g1[0]));
    GENERATOR.clone() * y - commitment - proof.clone() * x
}

fn check_pairing(residue: Combination, proof: Combination) -> Result<(), ()> {
    let [generator, trapdoor] = &*G2_POWERS;
    let terms = [(&residue.evaluate(), generator), (&proof.evaluate(), trapdoor)];
    let product = Bls12::multi_miller_loop(&terms).final_exponentiation();
    bool::from(product.is_identity()).then_some(()).ok_or(())
}
