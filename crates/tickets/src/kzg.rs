//! The ring proof's polynomial commitment scheme, with its verifier on `blst`.
//!
//! Encodings and the pairing equation are those of `w3f-pcs`'s KZG. Commitments stay unevaluated
//! sums and openings are deferred, so that any number of proofs costs two multi-scalar
//! multiplications and one pairing check. See `journal/ticket-batches.md`.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    iter::Sum,
    ops::{Add, Mul, Sub},
    sync::LazyLock,
};

use ark_vrf::{
    Suite,
    reexports::{
        ark_ff::{Field, PrimeField},
        ark_serialize::{
            CanonicalDeserialize, CanonicalSerialize, Compress, Read, SerializationError, Valid,
            Validate, Write,
        },
        ark_std::rand::Rng,
    },
    suites::bandersnatch::{AffinePoint, BandersnatchSha512Ell2, BaseField as Fr, RingProofParams},
};
use blst::MultiPoint;
use blstrs::{Bls12, G1Affine, G1Projective, G2Affine, G2Prepared, Scalar};
use jam_std_common::bandersnatch::ring_vrf::RingContext;
use pairing::{MillerLoopResult, MultiMillerLoop, group::Group};
use w3f_pcs::{
    Poly,
    pcs::{Commitment, PCS},
};
use w3f_ring_proof::{ArkTranscript, RingProof, ring_verifier::RingVerifier};

use crate::pedersen::Curve;

type ReferenceKzg = ark_vrf::ring::Kzg<BandersnatchSha512Ell2>;

/// A batch with a point outside the subgroup passes [`are_in_subgroup`] once in 2^64 attempts. The
/// subsets are drawn after the points are known, so no attempt can be made offline.
const SUBSET_COUNT: u32 = u64::BITS;
/// Below this many points, checking each costs less than checking the subsets.
const MIN_POINTS_FOR_SUBSETS: usize = 100;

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
fn transcode<T: CanonicalDeserialize>(value: &impl CanonicalSerialize) -> T {
    T::deserialize_compressed(encode_compressed(value).as_slice()).expect("the value is valid")
}

/// A point of G1's curve, as a sum of points with coefficients.
#[derive(Clone, Debug)]
struct Combination(Vec<(G1Affine, Fr)>);

impl Combination {
    /// Returns each point once. The proofs of a batch share the generator and the ring's commitments.
    fn merge_terms(&self) -> impl Iterator<Item = (G1Affine, Fr)> {
        let mut terms = BTreeMap::new();
        for &(point, scalar) in &self.0 {
            terms.entry(point.to_compressed()).or_insert((point, Fr::from(0))).1 += scalar;
        }
        terms.into_values()
    }

    fn evaluate(&self) -> G1Affine {
        let convert = |scalar: Fr| {
            Scalar::from_u64s_le(&scalar.into_bigint().0).expect("both types have the same modulus")
        };
        match self.0[..] {
            [] => G1Affine::default(),
            [(point, coefficient)] if coefficient == Fr::ONE => point,
            _ => {
                let terms = self
                    .merge_terms()
                    .map(|(point, scalar)| (G1Projective::from(point), convert(scalar)));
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
    /// Checks that the point is on the curve. [`verify_openings`] checks its subgroup.
    fn deserialize_with_mode<R: Read>(
        mut reader: R,
        mode: Compress,
        _: Validate,
    ) -> Result<Self, SerializationError> {
        let point = match mode {
            Compress::Yes => G1Affine::from_compressed_unchecked(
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

/// KZG over JAM's reference string. It is private because its `verify` only defers the opening.
#[derive(Clone)]
struct Kzg;

impl PCS<Fr> for Kzg {
    type C = Combination;
    type Proof = Combination;
    type CK = <ReferenceKzg as PCS<Fr>>::CK;
    type VK = <ReferenceKzg as PCS<Fr>>::VK;
    type Params = <ReferenceKzg as PCS<Fr>>::Params;

    fn setup<R: Rng>(_max_degree: usize, _: &mut R) -> Self::Params {
        RingContext::params().pcs.clone()
    }

    /// Every key is a prefix of the reference string, but keeps its points private.
    fn commit(_: &Self::CK, polynomial: &Poly<Fr>) -> Result<Combination, ()> {
        let powers = RingContext::params().pcs.powers_in_g1.get(..polynomial.len()).ok_or(())?;
        let convert = |power| {
            let mut bytes = [0; G1Affine::uncompressed_size()];
            CanonicalSerialize::serialize_uncompressed(power, bytes.as_mut_slice())
                .expect("both types have the same encoding");
            G1Affine::from_uncompressed_unchecked(&bytes)
                .expect("the reference string has valid points")
        };
        let sum = Combination(powers.iter().map(convert).zip(polynomial.iter().copied()).collect());
        Ok(Combination(vec![(sum.evaluate(), Fr::ONE)]))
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
        static GENERATOR: LazyLock<Combination> =
            LazyLock::new(|| transcode(&RingContext::params().pcs.powers_in_g1[0]));
        let residue = GENERATOR.clone() * y - commitment - proof.clone() * x;
        DEFERRED_OPENINGS.with_borrow_mut(|openings| openings.push(Opening { residue, proof }));
        Ok(())
    }
}

thread_local! {
    /// The output of [`Kzg::verify`], to which the `PCS` trait gives neither state nor a return value.
    static DEFERRED_OPENINGS: RefCell<Vec<Opening>> = const { RefCell::new(Vec::new()) };
}

/// The claim that a committed polynomial maps `x` to `y`.
pub(crate) struct Opening {
    /// `y G - commitment - x proof`, which is `-trapdoor proof` if the claim is true.
    residue: Combination,
    proof: Combination,
}

/// Reduces proofs of membership in one ring to their openings.
pub(crate) struct MembershipDecoder(RingVerifier<Fr, Kzg, Curve>);

impl MembershipDecoder {
    pub fn new(parameters: RingProofParams, ring: &[AffinePoint]) -> Self {
        let (_, key) = w3f_ring_proof::index(&parameters.pcs, &parameters.piop, ring);
        let transcript = ArkTranscript::new(BandersnatchSha512Ell2::SUITE_ID);
        Self(RingVerifier::init(key, parameters.piop, transcript))
    }

    /// Returns the openings that hold if `bytes` prove that `key_commitment` hides a key of the ring.
    pub fn decode_openings(
        &self,
        key_commitment: AffinePoint,
        bytes: &[u8],
    ) -> Option<[Opening; 2]> {
        let proof = RingProof::<Fr, Kzg>::deserialize_compressed(bytes).ok()?;
        let is_well_formed = self.0.verify(proof, key_commitment);
        DEFERRED_OPENINGS.take().try_into().ok().filter(|_| is_well_formed)
    }
}

/// Returns whether all `openings` hold. Each has a fresh random weight of 128 bits.
pub(crate) fn verify_openings<'a>(openings: impl Iterator<Item = &'a Opening>) -> bool {
    let apply_weight = |opening: &Opening| {
        let weight = Fr::from(rand::random::<u128>());
        (opening.residue.clone() * weight, opening.proof.clone() * weight)
    };
    let (residues, proofs): (Vec<_>, Vec<_>) = openings.map(apply_weight).unzip();
    let [residue, proof] = [residues, proofs].map(|parts| Combination::sum(parts.into_iter()));
    let [generator, trapdoor] = &*G2_POWERS;
    let terms = [(&residue.evaluate(), generator), (&proof.evaluate(), trapdoor)];
    let product = Bls12::multi_miller_loop(&terms).final_exponentiation();
    // `residue` has a term for every point of every proof.
    let points: Vec<_> = residue.merge_terms().map(|(point, _)| point).collect();
    product.is_identity().into() && are_in_subgroup(&points)
}

/// Returns whether all `points` are in the prime-order subgroup, which the pairing does not show.
///
/// One weighted sum would not do, because the cofactor has the factor 3. A sum over a random subset
/// is outside the subgroup with a probability of at least 1/2 if any of `points` is.
fn are_in_subgroup(points: &[G1Affine]) -> bool {
    let is_in_subgroup = |point: G1Affine| point.is_torsion_free().into();
    if points.len() < MIN_POINTS_FOR_SUBSETS {
        return points.iter().copied().all(is_in_subgroup);
    }
    let masks: Vec<u64> = rand::random_iter().take(points.len()).collect();
    let sum_subset = |bit: u32| {
        let subset = points.iter().zip(&masks).filter(|&(_, mask)| mask >> bit & 1 == 1);
        // The identity keeps the slice from being empty, on which `blst` panics.
        let mut terms = vec![*G1Affine::default().as_ref()];
        terms.extend(subset.map(|(point, _)| *point.as_ref()));
        let mut sum = G1Projective::identity();
        *sum.as_mut() = MultiPoint::add(terms.as_slice());
        G1Affine::from(sum)
    };
    (0..SUBSET_COUNT).map(sum_subset).all(is_in_subgroup)
}
