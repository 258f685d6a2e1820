//! ZIP 215's batch equation for Ed25519, with the signers' keys kept decompressed.
//!
//! An assurer checks 680 signatures per slot, all from the same 1,023 keys. `ed25519-zebra`
//! decompresses each key again for every batch, which is a third of its time.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod key_cache;
#[cfg(target_arch = "x86_64")]
mod powers;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use sha2::{Digest, Sha512};

use self::key_cache::KeyCache;
use crate::SignedMessage;

fn compute_challenge(nonce: &[u8; 32], key: &[u8; 32], message: &[u8]) -> Scalar {
    Scalar::from_hash(Sha512::new().chain_update(nonce).chain_update(key).chain_update(message))
}

/// The claim that `nonce + challenge * key - response * B` has small order.
struct Equation {
    nonce: [u8; 32],
    key: [u8; 32],
    challenge: Scalar,
    response: Scalar,
}

impl Equation {
    /// Returns `None` if the signature's scalar is not canonical.
    fn from_claim(SignedMessage { signer, message, signature }: &SignedMessage) -> Option<Self> {
        let (key, signature) = (signer.to_bytes(), signature.to_bytes());
        let nonce = *signature.first_chunk()?;
        let response = Scalar::from_canonical_bytes(*signature.last_chunk()?).into_option()?;
        Some(Self { nonce, key, challenge: compute_challenge(&nonce, &key, message), response })
    }
}

/// Returns whether all `claims` are valid. It accepts an invalid one with probability 2^-128.
pub fn is_valid_batch(claims: &[SignedMessage]) -> bool {
    let Some(equations) = parse_claims(claims) else { return false };
    #[cfg(target_arch = "x86_64")]
    if let Some(is_valid) =
        ifma::check_equations(&equations).or_else(|| avx2::check_equations(&equations))
    {
        return is_valid;
    }
    check_equations(&equations)
}

fn parse_claims(claims: &[SignedMessage]) -> Option<Vec<Equation>> {
    claims.iter().map(Equation::from_claim).collect()
}

fn check_equations(equations: &[Equation]) -> bool {
    sum_equations(equations).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of `equations`, each with a random weight, unless a point does not decode.
fn sum_equations(equations: &[Equation]) -> Option<EdwardsPoint> {
    static KEYS: KeyCache<EdwardsPoint> = KeyCache::new();
    let keys = Vec::from_iter(equations.iter().map(|equation| equation.key));
    let decode =
        |keys: &[[u8; 32]]| keys.iter().map(|&key| CompressedEdwardsY(key).decompress()).collect();
    let term_count = 2 * equations.len() + 1;
    let (mut scalars, mut points) =
        (Vec::with_capacity(term_count), Vec::with_capacity(term_count));
    let mut base_scalar = Scalar::ZERO;
    for (equation, key) in equations.iter().zip(KEYS.get_all(&keys, decode)?) {
        let weight = Scalar::from(rand::random::<u128>());
        base_scalar -= weight * equation.response;
        scalars.extend([weight, weight * equation.challenge]);
        points.extend([CompressedEdwardsY(equation.nonce).decompress()?, *key]);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Signature, SigningKey};

    fn sign_claim(seed: u8) -> SignedMessage {
        let (key, message) = (SigningKey::new([seed; 32]), vec![seed; 45]);
        SignedMessage { signer: key.public(), signature: key.sign(&message), message }
    }

    /// Returns the result on which all implementations that this CPU supports agree.
    fn check_batch(claims: &[SignedMessage]) -> bool {
        let is_valid = parse_claims(claims).is_some_and(|equations| check_equations(&equations));
        assert_eq!(is_valid_batch(claims), is_valid, "{claims:?}");
        #[cfg(target_arch = "x86_64")]
        if let Some(result) = parse_claims(claims).and_then(|parsed| avx2::check_equations(&parsed))
        {
            assert_eq!(result, is_valid, "{claims:?}");
        }
        is_valid
    }

    /// Checks `claim` in each lane, beside valid ones, against the library's single verification.
    fn check_agreement(claim: SignedMessage) -> bool {
        let is_valid = claim.is_valid();
        for lane in 0..8 {
            let mut claims = vec![sign_claim(0); lane.max(1)];
            claims.insert(lane, claim.clone());
            assert_eq!(check_batch(&claims), is_valid, "{claim:?} in lane {lane}");
        }
        is_valid
    }

    #[test]
    fn any_changed_bit_of_a_signature_or_key_is_rejected() {
        let claim = sign_claim(1);
        assert!(check_agreement(claim.clone()));
        for bit in 0..96 * 8 {
            let mut bytes = [&claim.signature.to_bytes()[..], &claim.signer.to_bytes()].concat();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let signature = Signature((*bytes.first_chunk::<64>().unwrap()).into());
            let signer = (*bytes.last_chunk::<32>().unwrap()).into();
            assert!(!check_agreement(SignedMessage { signer, signature, ..claim.clone() }));
        }
    }

    #[test]
    fn small_order_points_are_accepted_in_every_encoding() {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        // y = p and y = p + 1, which are 0 and 1.
        encodings.extend([0xed, 0xee].map(|low_byte| {
            let mut encoding = [0xff; 32];
            (encoding[0], encoding[31]) = (low_byte, 0x7f);
            encoding
        }));
        for mut encoding in encodings.clone() {
            encoding[31] ^= 0x80;
            encodings.push(encoding);
        }
        for (key, r) in encodings.iter().flat_map(|key| encodings.iter().map(move |r| (key, r))) {
            let signature: [u8; 64] = [*r, [0; 32]].concat().try_into().unwrap();
            let (signer, signature) = ((*key).into(), Signature(signature.into()));
            assert!(check_agreement(SignedMessage { signer, message: vec![1], signature }));
        }
    }

    #[test]
    fn errors_that_cancel_without_weights_are_rejected() {
        let claims = [(1, Scalar::ONE), (2, -Scalar::ONE)].map(|(seed, offset)| {
            let claim = sign_claim(seed);
            let mut bytes = claim.signature.to_bytes();
            let s = bytes.last_chunk_mut().unwrap();
            *s = (Scalar::from_bytes_mod_order(*s) + offset).to_bytes();
            SignedMessage { signature: Signature(bytes.into()), ..claim }
        });
        assert!(!check_batch(&claims));
    }

    #[test]
    fn one_invalid_claim_at_any_index_fails_a_batch_of_any_length() {
        let claims = Vec::from_iter((0..150).map(sign_claim));
        // They include each number of idle lanes, and each width of digits.
        for len in (0..=25).chain([127, 150]) {
            assert!(check_batch(&claims[..len]));
            for index in 0..len {
                let mut claims = claims[..len].to_vec();
                claims[index].message[0] ^= 1;
                assert!(!check_batch(&claims), "claim {index} of {len}");
            }
        }
    }

    #[test]
    fn invalid_claim_in_any_part_of_a_divided_batch_fails_it() {
        let claims = Vec::from_iter((0..=u8::MAX).cycle().take(683).map(sign_claim));
        for index in [0, 227, 228, 455, 456, 682] {
            let mut claims = claims.clone();
            claims[index].message.push(0);
            assert!(!check_batch(&claims), "claim {index}");
        }
    }

    #[test]
    fn torsion_components_of_nonces_and_keys_are_accepted() {
        for (key_torsion, nonce_torsion) in EIGHT_TORSION.iter().zip(EIGHT_TORSION.iter().rev()) {
            let [secret, nonce_secret] = [3u8, 5].map(|seed| Scalar::from(seed).invert());
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let nonce = (EdwardsPoint::mul_base(&nonce_secret) + nonce_torsion).compress().0;
            let challenge = Scalar::from_hash(Sha512::new().chain_update([nonce, key].concat()));
            let response = (nonce_secret + challenge * secret).to_bytes();
            let signature: [u8; 64] = [nonce, response].concat().try_into().unwrap();
            let (signer, signature) = (key.into(), Signature(signature.into()));
            assert!(check_agreement(SignedMessage { signer, message: Vec::new(), signature }));
        }
    }

    #[test]
    fn batch_with_more_keys_than_the_cache_holds_is_accepted() {
        let claims = Vec::from_iter((0..2_100).map(|id| {
            let key = crate::development::get_seed(id).derive_signing_key();
            SignedMessage { signer: key.public(), signature: key.sign(&[]), message: Vec::new() }
        }));
        assert!(check_batch(&claims) && check_batch(&claims));
    }
}
