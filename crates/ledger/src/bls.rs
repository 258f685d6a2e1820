//! BLS signatures on BLS12-381, with keys in G1 and signatures in G2.
//!
//! Keys are summed, so a key counts only with a proof that its owner knows the secret. Otherwise one
//! validator could choose a key that cancels those of the others.

use std::sync::LazyLock;

use blst::{Pairing, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use coreguard_protocol::{Hash, Seed, codec::Encode, memo::Memo};
use group::{Curve, CurveAffine, Group};
use parking_lot::Mutex;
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
/// The coordinates of a point of G1, which a contract cannot afford to decompress.
pub type UncompressedKey = [u8; 96];
/// The challenge and the response of a Schnorr proof, which takes a sixth of the time of a pairing check.
pub type KeyProof = [[u8; 32]; 2];

fn hash_to_scalar(value: &impl Encode) -> Scalar {
    Scalar::from_be_bytes_mod_order(&Sha512::digest(value.encode()))
}

/// Returns zeros for the identity, as the EVM does.
pub fn encode_uncompressed(point: &G1Affine) -> UncompressedKey {
    if point.is_identity().into() { [0; 96] } else { point.to_uncompressed() }
}

/// A contract repeats this, and has SHA-256 but no SHA-512.
fn compute_challenge(context: &[u8], key: &G1Affine, commitment: G1Projective) -> Scalar {
    let points = [key, &commitment.to_affine()].map(encode_uncompressed);
    let hash = hash_value(&(b"coreguard_bls_proof", hash_value(&context), points));
    Scalar::from_be_bytes_mod_order(&hash)
}

#[derive(Clone)]
pub struct SecretKey(Scalar);

impl SecretKey {
    pub fn derive(seed: &Seed) -> Self {
        Self(hash_to_scalar(&seed.derive_random_seed(b"ledger_bls_key")))
    }

    /// Returns the public key, and the proof of its secret. The proof is valid only for `context`.
    pub fn prove_key(&self, context: &[u8]) -> (EncodedKey, KeyProof) {
        let key = (G1Projective::generator() * self.0).to_affine();
        let nonce = hash_to_scalar(&(b"coreguard_bls_nonce", self.0.to_bytes_be(), context));
        let challenge = compute_challenge(context, &key, G1Projective::generator() * nonce);
        let proof = [challenge, nonce + challenge * self.0].map(|scalar| scalar.to_bytes_be());
        (key.to_compressed(), proof)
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
    (!is_zero && compute_challenge(context, &point, commitment) == challenge?).then_some(point)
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

/// A message that has been mapped to G2.
pub struct HashedMessage {
    point: G2Affine,
}

impl HashedMessage {
    pub fn new(message: &[u8]) -> Self {
        static POINTS: Memo<G2Affine> = Memo::new(1 << 12);
        // The aggregate of what a voter has just signed is the next thing that it verifies.
        static LAST_POINT: Mutex<Option<(Hash, G2Affine)>> = Mutex::new(None);
        let key = hash_value(&message);
        if let Some((_, point)) = LAST_POINT.lock().filter(|(last_key, _)| *last_key == key) {
            return Self { point };
        }
        let hash = || G2Projective::hash_to_curve(message, CIPHERSUITE, &[]).to_affine();
        let point = POINTS.get_pure(|| key, hash);
        *LAST_POINT.lock() = Some((key, point));
        Self { point }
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
