//! BLS signatures on BLS12-381, with keys in G1 and signatures in G2.
//!
//! Keys are summed, so a key counts only with a proof that its owner knows the secret. Otherwise one
//! validator could choose a key that cancels those of the others.

use std::sync::LazyLock;

use blst::{Pairing, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use coreguard_protocol::{Seed, codec::Encode, memo::Memo};
use group::{Curve, CurveAffine, Group};
use sha2::{Digest, Sha512};

use crate::tree::hash_value;

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A compressed public key.
pub type EncodedKey = [u8; 48];
/// A compressed sum of signatures.
pub type EncodedAggregate = [u8; 96];
/// One voter's signature. It is uncompressed, because a square root per vote would cost a leader
/// 50 ms for each certificate of 1,023.
pub type EncodedVote = [u8; 192];
/// The challenge and the response of a Schnorr proof, which takes a sixth of the time of a pairing check.
pub type KeyProof = [[u8; 32]; 2];

fn hash_to_scalar(value: &impl Encode) -> Scalar {
    Scalar::from_be_bytes_mod_order(&Sha512::digest(value.encode()))
}

fn compute_challenge(context: &[u8], key: &EncodedKey, commitment: G1Projective) -> Scalar {
    hash_to_scalar(&(b"coreguard_bls_proof", context, key, commitment.to_compressed()))
}

#[derive(Clone)]
pub struct SecretKey(Scalar);

impl SecretKey {
    pub fn derive(seed: &Seed) -> Self {
        Self(hash_to_scalar(&seed.derive_random_seed(b"ledger_bls_key")))
    }

    /// Returns the public key, and the proof of its secret. The proof is valid only for `context`.
    pub fn prove_key(&self, context: &[u8]) -> (EncodedKey, KeyProof) {
        let key = (G1Projective::generator() * self.0).to_compressed();
        let nonce = hash_to_scalar(&(b"coreguard_bls_nonce", self.0.to_bytes_be(), context));
        let challenge = compute_challenge(context, &key, G1Projective::generator() * nonce);
        (key, [challenge, nonce + challenge * self.0].map(|scalar| scalar.to_bytes_be()))
    }

    pub fn sign(&self, message: &HashedMessage) -> EncodedVote {
        (message.point * self.0).to_uncompressed()
    }
}

/// Returns the point of a key whose proof has been checked before.
pub fn decode_trusted_key(key: &EncodedKey) -> Option<G1Affine> {
    G1Affine::from_compressed_unchecked(key).into()
}

/// Returns the point of `key`, if it is a non-zero member of G1 and `proof` is valid for `context`.
pub fn verify_key(key: &EncodedKey, proof: &KeyProof, context: &[u8]) -> Option<G1Affine> {
    let point = Option::<G1Affine>::from(G1Affine::from_compressed(key))?;
    let [challenge, response] = proof.map(|bytes| Scalar::from_bytes_be(&bytes).into_option());
    let commitment = G1Projective::generator() * response? - point * challenge?;
    let is_zero = bool::from(G1Projective::from(point).is_identity());
    (!is_zero && compute_challenge(context, key, commitment) == challenge?).then_some(point)
}

/// Returns a point of the curve. [`HashedMessage::is_signed`] checks the subgroup, once for a whole sum.
pub fn decode_vote(vote: &EncodedVote) -> Option<G2Affine> {
    let point = G2Affine::from_uncompressed_unchecked(vote).into_option()?;
    bool::from(point.is_on_curve()).then_some(point)
}

/// As [`decode_vote`].
pub fn decode_aggregate(aggregate: &EncodedAggregate) -> Option<G2Affine> {
    G2Affine::from_compressed_unchecked(aggregate).into()
}

/// A message that has been mapped to G2. A voter signs and later verifies each message.
pub struct HashedMessage {
    point: G2Affine,
}

impl HashedMessage {
    pub fn new(message: &[u8]) -> Self {
        static POINTS: Memo<G2Affine> = Memo::new(1 << 12);
        let hash = || G2Projective::hash_to_curve(message, CIPHERSUITE, &[]).to_affine();
        Self { point: POINTS.get_pure(|| hash_value(&message), hash) }
    }

    /// Returns whether `signature` is that of the message by `key`. Both may be sums.
    pub fn is_signed(&self, key: G1Projective, signature: G2Affine) -> bool {
        static VALIDITY: Memo<bool> = Memo::new(1 << 14);
        static NEGATED_GENERATOR: LazyLock<G1Affine> =
            LazyLock::new(|| (-G1Projective::generator()).to_affine());
        let key = key.to_affine();
        let hash_inputs = || {
            let [point, signature] = [self.point, signature].map(|point| point.to_compressed());
            hash_value(&(point, key.to_compressed(), signature))
        };
        VALIDITY.get_pure(hash_inputs, || {
            // The Miller loop is undefined for the identity.
            let [is_key_zero, is_signature_zero] =
                [key.is_identity(), signature.is_identity()].map(bool::from);
            if is_key_zero || is_signature_zero {
                return is_key_zero && is_signature_zero;
            }
            // `blstrs` would run one loop for each pair, where `blst` shares their squarings.
            let mut product = Pairing::new(true, CIPHERSUITE);
            product.raw_aggregate(self.point.as_ref(), key.as_ref());
            product.raw_aggregate(signature.as_ref(), NEGATED_GENERATOR.as_ref());
            bool::from(signature.is_torsion_free())
                && product.as_fp12().final_exp() == blst_fp12::default()
        })
    }
}
