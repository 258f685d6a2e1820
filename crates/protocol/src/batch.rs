//! ZIP 215's batch equation, with the signers' keys kept decompressed.
//!
//! An assurer checks 680 signatures per slot, all from the same 1,023 keys. `ed25519-zebra`
//! decompresses each key again for every batch, which is a third of its time.

use std::{collections::HashMap, sync::LazyLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use parking_lot::RwLock;
use sha2::{Digest, Sha512};

use crate::SignedMessage;

/// Holds two epochs of the largest network. Only validators' signatures come in batches.
const MAX_CACHED_KEY_COUNT: usize = 2_048;

/// Boxed, so that the table's spare capacity costs little memory.
static KEYS: LazyLock<RwLock<HashMap<[u8; 32], Box<EdwardsPoint>>>> =
    LazyLock::new(RwLock::default);

/// Returns whether all `claims` are valid. It accepts an invalid one with probability 2^-128.
pub fn is_valid_batch(claims: &[SignedMessage]) -> bool {
    sum_equations(claims).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of `z (R + kA - sB)` with a random `z` per claim, unless one does not decode.
fn sum_equations(claims: &[SignedMessage]) -> Option<EdwardsPoint> {
    let term_count = 2 * claims.len() + 1;
    let (mut scalars, mut points) =
        (Vec::with_capacity(term_count), Vec::with_capacity(term_count));
    let mut base_scalar = Scalar::ZERO;
    for SignedMessage { signer, message, signature } in claims {
        let (key, signature) = (signer.to_bytes(), signature.to_bytes());
        let (r, s) = (*signature.first_chunk()?, *signature.last_chunk()?);
        let k = Scalar::from_hash(
            Sha512::new().chain_update(r).chain_update(key).chain_update(message),
        );
        let z = Scalar::from(rand::random::<u128>());
        base_scalar -= z * Scalar::from_canonical_bytes(s).into_option()?;
        scalars.extend([z, z * k]);
        points.extend([CompressedEdwardsY(r).decompress()?, decompress_key(key)?]);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

fn decompress_key(key: [u8; 32]) -> Option<EdwardsPoint> {
    if let Some(point) = KEYS.read().get(&key) {
        return Some(**point);
    }
    let point = CompressedEdwardsY(key).decompress()?;
    let mut keys = KEYS.write();
    if keys.len() == MAX_CACHED_KEY_COUNT {
        keys.clear();
    }
    keys.insert(key, Box::new(point));
    Some(point)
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

    /// Checks `claim` beside a valid one against the library's single verification.
    fn check_agreement(claim: SignedMessage) -> bool {
        let is_valid = claim.is_valid();
        assert_eq!(is_valid_batch(&[sign_claim(0), claim.clone()]), is_valid, "{claim:?}");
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
        assert!(!is_valid_batch(&claims));
    }
}
