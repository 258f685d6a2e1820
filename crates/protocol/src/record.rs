//! Schedule records: who validates, who may submit and which programs run, for a range of epochs.

use std::{collections::BTreeSet, net::SocketAddr, ops::Range, sync::Arc};

use jam_codec::{Compact, Input, Output};
use jam_std_common::{PeerAddr, bandersnatch, hash_encoded};
use jam_types::VALS_PER_CORE;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{
    AuthorizerHash, CodeHash, EpochIndex, Hash, Network, NetworkId, Parameters, PeerDetails,
    PeerId, Public, ScheduleError, Seed, Signature, SignedMessage, SigningKey,
    codec::{Decode, Encode, decode_bounded_list},
    hex::{Hex, to_hex},
};

/// A validator's public keys and address.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// Signs reports and assurances, and authenticates connections.
    #[serde_as(as = "Hex")]
    pub ed25519: Public,
    /// Makes lottery tickets.
    #[serde_as(as = "Hex")]
    pub bandersnatch: bandersnatch::Public,
    /// Where it accepts QUIC connections.
    #[serde_as(as = "DisplayFromStr")]
    pub address: PeerAddr,
}

impl Validator {
    /// Returns the entry of the validator that has `seed` and listens on `address`.
    pub fn new(seed: &Seed, address: SocketAddr) -> Self {
        let keyset = seed.derive_keyset();
        let (ed25519, bandersnatch) = (keyset.ed25519.public(), keyset.bandersnatch.public());
        Self { ed25519, bandersnatch, address: address.into() }
    }

    /// Returns what is needed to connect to this validator.
    pub fn to_peer(&self) -> PeerDetails {
        PeerDetails { id: PeerId(self.ed25519), addr: self.address }
    }
}

/// The part of a record that rarely changes.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Encode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The validators, by index.
    pub validators: Vec<Validator>,
    /// The authorizers that each core accepts, and their [quotas](crate::Quota), by core index.
    #[serde_as(as = "Vec<Vec<Hex>>")]
    pub authorizers: Vec<Vec<AuthorizerHash>>,
    /// The refine programs that packages may use.
    #[serde_as(as = "Vec<Hex>")]
    pub code_hashes: Vec<CodeHash>,
}

impl Decode for Roster {
    fn decode<I: Input>(input: &mut I) -> Result<Self, jam_codec::Error> {
        let validators = Vec::decode(input)?;
        // An empty list has 1 byte on the wire and 24 in memory, so their count must be bounded.
        let authorizers = decode_bounded_list(input, validators.len() / VALS_PER_CORE)?;
        Ok(Self { validators, authorizers, code_hashes: Vec::decode(input)? })
    }
}

/// Why a [`Roster`] is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RosterError {
    #[error("it lists {actual} validators, but the network has {expected}")]
    ValidatorCount { expected: usize, actual: usize },
    #[error("it lists authorizers for {actual} cores, but the network has {expected}")]
    CoreCount { expected: usize, actual: usize },
    #[error("validator key {} appears twice", to_hex(.0))]
    DuplicateKey(Public),
    #[error("validator key {} moves to another index", to_hex(.0))]
    MovedKey(Public),
    #[error("it replaces {actual} validators, but one record may replace at most {limit}")]
    TooManyReplacements { limit: usize, actual: usize },
}

impl Roster {
    /// Checks the roster against the network's size.
    pub fn validate(&self, parameters: &Parameters) -> Result<(), RosterError> {
        let (expected, actual) = (parameters.validator_count.into(), self.validators.len());
        if actual != expected {
            return Err(RosterError::ValidatorCount { expected, actual });
        }
        let (expected, actual) = (parameters.core_count().into(), self.authorizers.len());
        if actual != expected {
            return Err(RosterError::CoreCount { expected, actual });
        }
        let mut keys = BTreeSet::new();
        match self.validators.iter().find(|validator| !keys.insert(validator.ed25519)) {
            Some(duplicate) => Err(RosterError::DuplicateKey(duplicate.ed25519)),
            None => Ok(()),
        }
    }

    /// Returns the most keys that one record may replace.
    pub fn get_replacement_limit(&self) -> usize {
        self.validators.len() / 6
    }

    /// Checks that the roster may follow `previous`. Shard custody belongs to an index, so a key
    /// keeps its index, and at most [`Self::get_replacement_limit`] indices get a new key.
    pub fn validate_succession(&self, previous: &Self) -> Result<(), RosterError> {
        let new_keys: BTreeSet<Public> = (self.validators.iter().zip(&previous.validators))
            .filter(|(new, old)| new.ed25519 != old.ed25519)
            .map(|(new, _)| new.ed25519)
            .collect();
        let (limit, actual) = (self.get_replacement_limit(), new_keys.len());
        if actual > limit {
            return Err(RosterError::TooManyReplacements { limit, actual });
        }
        match previous.validators.iter().find(|old| new_keys.contains(&old.ed25519)) {
            Some(moved) => Err(RosterError::MovedKey(moved.ed25519)),
            None => Ok(()),
        }
    }
}

/// What JAM reads from its chain, for a range of epochs.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRecord {
    /// The first epoch covered.
    pub first_epoch: EpochIndex,
    /// The number of epochs covered.
    pub epoch_count: u32,
    /// Each epoch's entropy is the hash of this seed and the epoch index.
    #[serde_as(as = "Hex")]
    pub seed: Hash,
    /// The key that signs the following records, if it changes.
    #[serde_as(as = "Option<Hex>")]
    pub next_authority: Option<Public>,
    /// Validators, authorizers and programs.
    pub roster: Arc<Roster>,
}

impl ScheduleRecord {
    /// Returns the epochs covered.
    pub fn epochs(&self) -> Range<EpochIndex> {
        self.first_epoch..self.first_epoch.saturating_add(self.epoch_count)
    }

    /// Signs the record as the authority of network `network_id`.
    pub fn sign(self, network_id: &NetworkId, authority: &SigningKey) -> SignedRecord {
        let signature = authority.sign(&build_message(network_id, &self.compute_hash()));
        SignedRecord { signature, record: self }
    }

    /// Returns the hash that the authority signs, and that the ledger chains.
    pub fn compute_hash(&self) -> Hash {
        hash_encoded(self)
    }
}

fn build_message(network_id: &NetworkId, record_hash: &Hash) -> Vec<u8> {
    (b"coreguard_schedule", network_id, record_hash).encode()
}

/// A [`ScheduleRecord`] with the authority's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct SignedRecord {
    pub record: ScheduleRecord,
    pub signature: Signature,
}

impl SignedRecord {
    /// Checks that `authority` has signed the record, and that its roster may follow `previous`.
    /// Returns the record's hash.
    pub fn verify(
        &self,
        network: &Network,
        authority: Public,
        previous: Option<&Roster>,
    ) -> Result<Hash, ScheduleError> {
        let ScheduleRecord { first_epoch, ref roster, .. } = self.record;
        let (hash, signature) = (self.record.compute_hash(), self.signature);
        let message = build_message(&network.id(), &hash);
        if !(SignedMessage { signer: authority, message, signature }).is_valid() {
            return Err(ScheduleError::Signature(first_epoch));
        }
        if self.record.epochs().is_empty() {
            return Err(ScheduleError::Empty(first_epoch));
        }
        (roster.validate(network.parameters()))
            .and_then(|()| previous.map_or(Ok(()), |previous| roster.validate_succession(previous)))
            .map_err(|error| ScheduleError::Roster(first_epoch, error))?;
        Ok(hash)
    }
}

/// Records in ascending order. A roster equal to the one before it is encoded, and held, once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordList(pub Vec<SignedRecord>);

type ListEntry = (EpochIndex, u32, Hash, Option<Public>, Option<Arc<Roster>>, Signature);

impl Encode for RecordList {
    fn encode_to<T: Output + ?Sized>(&self, output: &mut T) {
        Compact(self.0.len() as u32).encode_to(output);
        let mut previous_roster = None;
        for SignedRecord { record, signature } in &self.0 {
            let ScheduleRecord { first_epoch, epoch_count, seed, next_authority, roster } = record;
            let new_roster = (previous_roster.replace(roster) != Some(roster)).then_some(roster);
            (first_epoch, epoch_count, seed, next_authority, new_roster, signature)
                .encode_to(output);
        }
    }
}

impl Decode for RecordList {
    fn decode<I: Input>(input: &mut I) -> Result<Self, jam_codec::Error> {
        let mut records: Vec<SignedRecord> = Vec::new();
        for entry in Vec::<ListEntry>::decode(input)? {
            let (first_epoch, epoch_count, seed, next_authority, new_roster, signature) = entry;
            let roster = new_roster
                .or_else(|| Some(records.last()?.record.roster.clone()))
                .ok_or("the first record has no roster")?;
            let record = ScheduleRecord { first_epoch, epoch_count, seed, next_authority, roster };
            records.push(SignedRecord { record, signature });
        }
        Ok(Self(records))
    }
}
