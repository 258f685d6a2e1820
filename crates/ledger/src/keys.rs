//! A voter's secret keys, and the announcement of its BLS key.

use std::{collections::BTreeSet, sync::OnceLock};

use blstrs::G1Affine;
use coreguard_protocol::{
    Hash, NetworkId, Public, Seed, Signature, SignedMessage, SigningKey,
    codec::{Decode, Encode},
};
use parking_lot::Mutex;

use crate::{
    bls::{self, EncodedKey, EncodedVote, HashedMessage, KeyProof},
    tree::hash_value,
};

/// Two rosters of the largest network.
const MAX_VERIFIED_COUNT: usize = 2_048;

/// The hashes of valid announcements, each with its network ID. Checking those of 1,023 voters takes
/// 0.4 s, so on a busy host each round of the first block would otherwise time out like the last.
static VERIFIED_HASHES: Mutex<BTreeSet<Hash>> = Mutex::new(BTreeSet::new());

/// A validator's own claim to a BLS key. It needs no authority, because a false one harms only
/// its signer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeyAnnouncement {
    /// The validator's Ed25519 key.
    pub validator: Public,
    key: EncodedKey,
    proof: KeyProof,
    signature: Signature,
}

fn get_key_context(network_id: &NetworkId, validator: Public) -> Vec<u8> {
    (b"coreguard_ledger_key", network_id, validator).encode()
}

impl KeyAnnouncement {
    pub(crate) fn verify(self, network_id: &NetworkId) -> Option<VoterKey> {
        let hash = hash_value(&(network_id, &self));
        if VERIFIED_HASHES.lock().contains(&hash) {
            return self.trust();
        }
        let Self { validator: signer, key, proof, signature } = self;
        let context = get_key_context(network_id, signer);
        let message = [&context[..], &key].concat();
        SignedMessage { signer, message, signature }.is_valid().then_some(())?;
        let point = bls::verify_key(&key, &proof, &context)?;
        let mut hashes = VERIFIED_HASHES.lock();
        if hashes.len() == MAX_VERIFIED_COUNT {
            hashes.clear();
        }
        hashes.insert(hash);
        Some(VoterKey { point, announcement: self })
    }

    /// As [`Self::verify`], for an announcement from this validator's own disk.
    pub(crate) fn trust(self) -> Option<VoterKey> {
        Some(VoterKey { point: bls::decode_trusted_key(&self.key)?, announcement: self })
    }
}

/// A verified [`KeyAnnouncement`].
#[derive(Clone, Debug)]
pub(crate) struct VoterKey {
    pub announcement: KeyAnnouncement,
    pub point: G1Affine,
}

impl VoterKey {
    /// Returns the hash of the context of the key's proof, and that proof.
    pub fn export_proof(&self, network_id: &NetworkId) -> [Hash; 3] {
        let KeyAnnouncement { validator, proof: [challenge, response], .. } = self.announcement;
        [hash_value(&get_key_context(network_id, validator)), challenge, response]
    }
}

/// The bytes that voters sign.
pub(crate) struct Payload {
    pub bytes: Vec<u8>,
    hashed: OnceLock<HashedMessage>,
}

impl Payload {
    /// `value` must start with a context string that is unique to its purpose.
    pub fn new(value: &impl Encode) -> Self {
        Self { bytes: value.encode(), hashed: OnceLock::new() }
    }

    pub fn get_hashed(&self) -> &HashedMessage {
        self.hashed.get_or_init(|| HashedMessage::new(&self.bytes))
    }
}

/// One voter's signature of a vote or a statement.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum VoterSignature {
    /// That of a voter whose BLS key the ledger lists.
    Bls(Box<EncodedVote>),
    /// That of any other voter. The first block has only these.
    Ed25519(Signature),
}

/// The keys with which a validator signs in the ledger.
#[derive(Clone)]
pub struct VoterSecret {
    ed25519: SigningKey,
    bls: bls::SecretKey,
}

impl VoterSecret {
    /// Derives the keys of the validator that has `seed`.
    pub fn new(seed: &Seed) -> Self {
        Self { ed25519: seed.derive_signing_key(), bls: bls::SecretKey::derive(seed) }
    }

    /// Returns the validator's Ed25519 key.
    pub fn public(&self) -> Public {
        self.ed25519.public()
    }

    /// Announces the BLS key to the network `network_id`. The result is always the same.
    pub fn announce_key(&self, network_id: &NetworkId) -> KeyAnnouncement {
        let context = get_key_context(network_id, self.public());
        let (key, proof) = self.bls.prove_key(&context);
        let signature = self.ed25519.sign(&[&context[..], &key].concat());
        KeyAnnouncement { validator: self.public(), key, proof, signature }
    }

    pub(crate) fn sign_ed25519(&self, payload: &Payload) -> Signature {
        self.ed25519.sign(&payload.bytes)
    }

    pub(crate) fn sign(&self, payload: &Payload, has_listed_key: bool) -> VoterSignature {
        match has_listed_key {
            true => VoterSignature::Bls(Box::new(self.bls.sign(payload.get_hashed()))),
            false => VoterSignature::Ed25519(self.sign_ed25519(payload)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verified_announcement_vouches_for_no_other_network_or_proof() {
        let announcement = VoterSecret::new(&[1; 32].into()).announce_key(&[2; 32]);
        let [first, second] = [(); 2].map(|()| announcement.clone().verify(&[2; 32]).unwrap());
        assert_eq!(first.point, second.point);
        assert!(announcement.clone().verify(&[3; 32]).is_none());
        assert!(KeyAnnouncement { proof: [[0; 32]; 2], ..announcement }.verify(&[2; 32]).is_none());
    }
}
