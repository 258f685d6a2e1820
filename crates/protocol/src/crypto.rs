//! Keys and Ed25519 signatures.
//!
//! Verification follows ZIP 215, under which single and batch verification accept the same
//! signatures, so all verifiers agree.

use std::{fmt, str::FromStr, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use coreguard_coding::{count_threads, run_workers};
use ed25519_zebra::VerificationKey;
use jam_std_common::{SecretKeyset, hash_raw_concat};

use crate::{
    Public, Signature,
    batch::is_valid_batch,
    hex::{HexError, parse_hex, to_hex},
    memo::{Memo, is_memoizing},
};

/// The secret from which JIP-5 derives all keys of a validator, builder or authority.
#[derive(Clone, PartialEq, Eq)]
pub struct Seed([u8; 32]);

impl Seed {
    /// Draws a seed from a cryptographic generator that the operating system seeds.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Derives the Ed25519 and Bandersnatch secrets.
    pub fn derive_keyset(&self) -> SecretKeyset {
        SecretKeyset::from_seed(&self.0)
    }

    /// Derives the Ed25519 key of [`Self::derive_keyset`], without the cost of the other curves.
    pub fn derive_signing_key(&self) -> SigningKey {
        SigningKey::new(hash_raw_concat([b"jam_val_key_ed25519".as_slice(), &self.0]))
    }

    /// Derives a seed for randomness that peers must not predict, distinct for each `purpose`.
    pub fn derive_random_seed(&self, purpose: &[u8]) -> [u8; 32] {
        hash_raw_concat([b"coreguard_random".as_slice(), &self.0, purpose])
    }

    /// Returns the contents of a key file, which [`FromStr`] parses.
    pub fn to_key_file(&self) -> String {
        format!("{}\n", to_hex(&self.0))
    }

    pub(crate) fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl From<[u8; 32]> for Seed {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl FromStr for Seed {
    type Err = HexError;

    fn from_str(text: &str) -> Result<Self, HexError> {
        parse_hex(crate::network::strip_byte_order_mark(text)).map(Self)
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Seed(..)")
    }
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SigningKey {
    secret: [u8; 32],
    /// AWS-LC signs in half the time of `ed25519-zebra`, with the same result.
    key_pair: Arc<Ed25519KeyPair>,
    public: Public,
}

impl SigningKey {
    /// Creates the key whose RFC 8032 private key is `secret`.
    pub fn new(secret: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&secret).expect("any seed is a key");
        let public: [u8; 32] =
            key_pair.public_key().as_ref().try_into().expect("RFC 8032 fixes the length");
        Self { secret, key_pair: Arc::new(key_pair), public: public.into() }
    }

    /// Returns the public key.
    pub fn public(&self) -> Public {
        self.public
    }

    /// Returns the RFC 8032 private key, which TLS needs.
    pub fn to_secret_bytes(&self) -> [u8; 32] {
        self.secret
    }

    /// Signs `message`, which must start with a context string unique to its purpose.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let signature: [u8; 64] =
            self.key_pair.sign(message).as_ref().try_into().expect("RFC 8032 fixes the length");
        Signature(signature.into())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(public: {})", to_hex(&self.public))
    }
}

/// A claim that `signer` signed `message`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct SignedMessage {
    pub signer: Public,
    pub message: Vec<u8>,
    pub signature: Signature,
}

impl SignedMessage {
    /// Checks the signature.
    pub fn is_valid(&self) -> bool {
        static VALIDITY: Memo<bool> = Memo::new(1 << 16);
        let (signer, signature) = (self.signer.to_bytes(), self.signature.to_bytes());
        let verify = || {
            VerificationKey::try_from(signer)
                .is_ok_and(|key| key.verify(&signature.into(), &self.message).is_ok())
        };
        VALIDITY.get_pure(|| hash_raw_concat([&signer[..], &signature, &self.message]), verify)
    }
}

/// Returns whether anyone can sign for `key`. ZIP 215 accepts keys of small order, such as zero.
pub fn is_weak_key(key: Public) -> bool {
    // With R the identity and s zero, the verification equation reduces to `8 k A = 0`.
    let mut signature = [0; 64];
    signature[0] = 1;
    SignedMessage { signer: key, message: Vec::new(), signature: Signature(signature.into()) }
        .is_valid()
}

/// Returns whether each claim is valid. A batch costs less than half as much per signature.
pub fn verify_signatures(claims: &[SignedMessage]) -> Vec<bool> {
    /// One signature of a batch takes as long as hashing this many bytes.
    const SIGNATURE_COST_BYTES: usize = 16 << 10;
    let thread_count = count_threads(claims.len() * SIGNATURE_COST_BYTES);
    let batch_len = claims.len().div_ceil(thread_count).max(1);
    let mut validity = vec![true; claims.len()];
    run_workers(
        thread_count,
        claims.chunks(batch_len).zip(validity.chunks_mut(batch_len)),
        |batches| {
            for (claims, validity) in batches {
                if claims.len() == 1 || is_memoizing() || !is_valid_batch(claims) {
                    validity
                        .iter_mut()
                        .zip(claims)
                        .for_each(|(is_valid, claim)| *is_valid = claim.is_valid());
                }
            }
        },
    );
    validity
}
