//! Who signs a block, and the check of their signatures.

use std::{collections::BTreeMap, sync::Arc};

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
use coreguard_protocol::{
    Hash, Public, Roster, Signature, SignedMessage, ValIndex,
    codec::{Decode, Encode},
    verify_signatures,
};
use group::Group;
use sha2::{Digest, Sha256};

use crate::{
    bls::{self, EncodedAggregate},
    keys::{Payload, VoterKey},
    tree::hash_value,
};

/// The BLS keys of the validators that have announced one, by Ed25519 key.
pub(crate) type KeyTable = BTreeMap<Public, VoterKey>;

/// The signatures of distinct voters on one message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Signatures {
    /// One bit for each voter, lowest first, and the sum of the BLS signatures of those that are set.
    pub aggregate: Option<(Vec<u8>, EncodedAggregate)>,
    /// Ed25519 signatures, by ascending index.
    pub individual: Vec<(ValIndex, Signature)>,
}

impl Signatures {
    /// Iterates over the indices that the signatures claim.
    pub fn iterate_signers(&self) -> impl Iterator<Item = ValIndex> {
        let bitmap = self.aggregate.as_ref().map_or(&[][..], |(bitmap, _)| bitmap);
        let indices = (0..=ValIndex::MAX).take(bitmap.len() * 8);
        (indices.filter(|&index| get_bit(bitmap, index)))
            .chain(self.individual.iter().map(|&(index, _)| index))
    }
}

/// Returns the value of [`Signatures::aggregate`] for `votes`.
pub(crate) fn aggregate_votes(
    voter_count: usize,
    votes: impl Iterator<Item = (ValIndex, G2Affine)>,
) -> (Vec<u8>, EncodedAggregate) {
    let (mut bitmap, mut sum) = (vec![0; voter_count.div_ceil(8)], G2Projective::identity());
    for (index, vote) in votes {
        bitmap[usize::from(index / 8)] |= 1 << (index % 8);
        sum += vote;
    }
    (bitmap, sum.to_compressed())
}

fn get_bit(bitmap: &[u8], index: ValIndex) -> bool {
    bitmap[usize::from(index / 8)] >> (index % 8) & 1 == 1
}

/// Returns 96 bytes for each key, which are zero if it is missing.
fn encode_keys(keys: &[Option<G1Affine>]) -> Vec<u8> {
    let encode_key = |key: &Option<_>| key.as_ref().map_or([0; 96], bls::encode_uncompressed);
    Vec::from_iter(keys.iter().map(encode_key)).into_flattened()
}

/// The validators of one roster, with their listed BLS keys.
#[derive(Debug)]
pub struct Voters {
    roster: Arc<Roster>,
    indices: BTreeMap<Public, ValIndex>,
    keys: Vec<Option<G1Affine>>,
    key_sum: G1Projective,
    /// The hash of the Ed25519 keys.
    pub(crate) validators_hash: Hash,
    hash: Hash,
}

impl Voters {
    pub(crate) fn new(roster: Arc<Roster>, table: &KeyTable) -> Self {
        let validators = Vec::from_iter(roster.validators.iter().map(|entry| entry.ed25519));
        let keys =
            Vec::from_iter(validators.iter().map(|validator| Some(table.get(validator)?.point)));
        let validators_hash = hash_value(&validators);
        Self {
            key_sum: keys.iter().flatten().fold(G1Projective::identity(), |sum, key| sum + key),
            hash: Sha256::digest([&validators_hash[..], &encode_keys(&keys)].concat()).into(),
            validators_hash,
            indices: validators.into_iter().zip(0..).collect(),
            keys,
            roster,
        }
    }

    /// Returns the voters' roster.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Returns the hash of the Ed25519 keys and the listed BLS keys, by index.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Returns the index of the voter that has the Ed25519 key `validator`.
    pub fn find_index(&self, validator: &Public) -> Option<ValIndex> {
        self.indices.get(validator).copied()
    }

    /// Returns the Ed25519 key of the voter at `index`, which must exist.
    pub fn get_validator(&self, index: ValIndex) -> Public {
        self.roster.validators[usize::from(index)].ed25519
    }

    /// Returns the number of voters that have a listed BLS key.
    pub fn count_listed_keys(&self) -> usize {
        self.keys.iter().flatten().count()
    }

    pub(crate) fn encode_keys(&self) -> Vec<u8> {
        encode_keys(&self.keys)
    }

    pub(crate) fn get_count(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn get_key(&self, index: ValIndex) -> Option<G1Affine> {
        self.keys[usize::from(index)]
    }

    /// Returns whether all signatures of `groups` are valid, and no voter appears twice in them.
    pub(crate) fn are_signatures_valid(&self, groups: &[(&Payload, &Signatures)]) -> bool {
        let mut has_signed = vec![false; self.get_count()];
        let mut signers = groups.iter().flat_map(|(_, signatures)| signatures.iterate_signers());
        let is_new = |index| {
            has_signed.get_mut(usize::from(index)).is_some_and(|bit| !std::mem::replace(bit, true))
        };
        if !signers.all(is_new) {
            return false;
        }
        let claims = groups.iter().flat_map(|(payload, signatures)| {
            signatures.individual.iter().map(|&(index, signature)| SignedMessage {
                signer: self.get_validator(index),
                message: payload.bytes.clone(),
                signature,
            })
        });
        !verify_signatures(&Vec::from_iter(claims)).contains(&false)
            && groups.iter().all(|(payload, signatures)| {
                (signatures.aggregate.as_ref())
                    .is_none_or(|(bitmap, sum)| self.is_aggregate_valid(payload, bitmap, sum))
            })
    }

    fn is_aggregate_valid(&self, payload: &Payload, bitmap: &[u8], sum: &EncodedAggregate) -> bool {
        if bitmap.len() != self.get_count().div_ceil(8) {
            return false;
        }
        // Most voters sign, so subtracting the others is cheaper than adding them.
        let mut key_sum = self.key_sum;
        for (index, key) in (0..).zip(&self.keys) {
            match (get_bit(bitmap, index), key) {
                (true, None) => return false,
                (false, Some(key)) => key_sum -= key,
                _ => {}
            }
        }
        bls::decode_aggregate(sum).is_some_and(|sum| payload.get_hashed().is_signed(key_sum, sum))
    }
}
