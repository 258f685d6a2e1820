//! RFC 8032's signatures of several messages, whose nonce points share the SIMD lanes.

use curve25519_dalek::{Scalar, scalar::clamp_integer};
use sha2::{Digest, Sha512};

use super::{avx2, compute_challenge};
use crate::{Signature, SigningKey};

/// Fewer messages are signed faster one at a time.
const MIN_MESSAGE_COUNT: usize = 4;

/// Returns the results of [`SigningKey::sign`], or `None` if the caller should use that.
pub fn sign_batch(key: &SigningKey, messages: &[Vec<u8>]) -> Option<Vec<Signature>> {
    if messages.len() < MIN_MESSAGE_COUNT {
        return None;
    }
    let expanded_key = Sha512::digest(key.to_secret_bytes());
    let (secret, prefix) = expanded_key.split_first_chunk()?;
    let secret = Scalar::from_bytes_mod_order(clamp_integer(*secret));
    let nonce_secrets = Vec::from_iter((messages.iter()).map(|message| {
        Scalar::from_hash(Sha512::new().chain_update(prefix).chain_update(message))
    }));
    let (nonces, public) = (avx2::multiply_base(&nonce_secrets)?, key.public().to_bytes());
    let claims = messages.iter().zip(nonces).zip(nonce_secrets);
    let signatures = claims.map(|((message, nonce), nonce_secret)| {
        let response = nonce_secret + compute_challenge(&nonce, &public, message) * secret;
        let mut bytes = [0; 64];
        bytes.copy_from_slice([nonce, response.to_bytes()].as_flattened());
        Signature(bytes.into())
    });
    Some(signatures.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_has_the_signatures_of_aws_lc() {
        for seed in 0..100 {
            let key = SigningKey::new([seed; 32]);
            let messages = Vec::from_iter((0..seed).map(|len| vec![seed; len.into()]));
            let expected = Vec::from_iter(messages.iter().map(|message| key.sign(message)));
            assert_eq!(key.sign_all(&messages), expected);
            let is_batched = avx2::is_supported() && messages.len() >= MIN_MESSAGE_COUNT;
            assert_eq!(sign_batch(&key, &messages).is_some(), is_batched);
        }
    }
}
