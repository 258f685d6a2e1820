//! The hash chain of all records, to which each header of the ledger commits.

use std::ops::Range;

use jam_std_common::hash_encoded;

use super::Schedule;
use crate::{
    EpochIndex, Hash,
    codec::{Decode, Encode},
};

/// Returns the chain's hash after the record that has `record_hash`. The chain starts with the
/// network ID.
pub fn extend_chain_hash(chain_hash: &Hash, record_hash: &Hash) -> Hash {
    hash_encoded(&(b"coreguard_schedule_chain", chain_hash, record_hash))
}

/// Consecutive links of the chain. If they end in a header's hash, each of their records is final.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ChainSuffix {
    /// The chain's hash before the records.
    pub base_hash: Hash,
    /// The [`compute_hash`](crate::ScheduleRecord::compute_hash) of each record, in order.
    pub record_hashes: Vec<Hash>,
}

impl ChainSuffix {
    /// Returns the chain's hash after the records.
    pub fn compute_hash(&self) -> Hash {
        self.record_hashes.iter().fold(self.base_hash, |hash, next| extend_chain_hash(&hash, next))
    }
}

impl Schedule {
    /// Returns the links from the record that covers `epochs.start` to the one that ends at
    /// `epochs.end`. Returns `None` if no record ends there, or if an earlier one is missing.
    pub fn get_chain_suffix(&self, epochs: Range<EpochIndex>) -> Option<ChainSuffix> {
        let (mut record_hashes, first_index) = self.history.read().list_hashes(epochs)?;
        let earlier = record_hashes.drain(..first_index).collect();
        let earlier = ChainSuffix { base_hash: self.network.id(), record_hashes: earlier };
        Some(ChainSuffix { base_hash: earlier.compute_hash(), record_hashes })
    }

    /// Returns the chain's hash after the record that ends at `end_epoch`, if it is known.
    pub fn compute_chain_hash(&self, end_epoch: EpochIndex) -> Option<Hash> {
        Some(self.get_chain_suffix(end_epoch..end_epoch)?.base_hash)
    }
}
