//! The encodings that `contracts/src/FinalityVerifier.sol` decodes. Their points are uncompressed, and
//! they omit the roots that the contract computes.

use coreguard_protocol::{Hash, NetworkId, ValIndex, codec::Encode};

use super::{Certification, CertifiedHeader, EventProof, SummaryProof, VoterKeys};
use crate::{Header, bls, tree::hash_value};

/// The voters, in the form in which a contract receives them.
#[derive(Clone, Debug)]
pub struct EvmVoters {
    /// The hash of their Ed25519 keys.
    pub validators_hash: Hash,
    /// The coordinates of each voter's BLS key in 96 bytes, which are zero if none is listed.
    pub keys: Vec<u8>,
    /// For each listed key, the hash of its proof's context, the challenge and the response.
    pub key_proofs: Vec<Option<[Hash; 3]>>,
}

impl VoterKeys {
    /// Returns the voters in the form for a contract.
    pub fn export_for_evm(&self, network_id: &NetworkId) -> EvmVoters {
        let voters = self.voters();
        let validators = voters.roster().validators.iter();
        let keys = validators.map(|validator| self.table.get(&validator.ed25519));
        EvmVoters {
            validators_hash: voters.validators_hash,
            keys: voters.encode_keys(),
            key_proofs: keys.map(|key| Some(key?.export_proof(network_id))).collect(),
        }
    }
}

impl CertifiedHeader {
    /// Iterates over the voters that a contract counts, which are those of the BLS aggregate.
    pub fn iterate_bls_signers(&self) -> impl Iterator<Item = ValIndex> {
        let signatures = &self.signatures;
        let count = signatures.iterate_signers().count() - signatures.individual.len();
        signatures.iterate_signers().take(count)
    }

    /// Returns the round, the BLS aggregate, and its bitmap in whole words of 32 bytes.
    fn encode_precommits(&self) -> Option<Vec<u8>> {
        let (bitmap, sum) = self.signatures.aggregate.as_ref()?;
        let mut bytes = (self.round, bls::decode_aggregate(sum)?.to_uncompressed()).encode();
        let padded_len = bytes.len() + bitmap.len().next_multiple_of(32);
        bytes.extend(bitmap);
        bytes.resize(padded_len, 0);
        Some(bytes)
    }

    /// Returns the header and its precommits, or `None` without a BLS aggregate.
    pub fn encode_for_evm(&self) -> Option<Vec<u8>> {
        Some([self.header.encode(), self.encode_precommits()?].concat())
    }
}

impl Certification {
    /// Returns the argument of the contract's `verifyProof`, or `None` without a BLS aggregate.
    pub fn encode_for_evm(&self) -> Option<Vec<u8>> {
        let header @ Header { parent_hash, voter_epoch, .. } = &self.head.header;
        let EventProof { event, index, path, summary } = &self.event;
        let SummaryProof { summary, path: summary_path } = summary;
        let parts = [
            (parent_hash, voter_epoch, hash_value(header)).encode(),
            (event, index, summary.closed_end, summary.event_count).encode(),
            self.head.encode_precommits()?,
            path.concat(),
            summary_path.concat(),
        ];
        Some(parts.concat())
    }
}
