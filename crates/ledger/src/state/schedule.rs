//! The final schedule records that present and future voters need.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    EpochIndex, Hash, Network, Parameters, Public, ScheduleRecord, SignedRecord,
    codec::{Decode, Encode},
    extend_chain_hash,
};

use crate::{BlockError, Header, Origin};

/// The records from that of a header's `voter_epoch` on.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ScheduleWindow {
    /// The hash chain of the records before `records`.
    base_hash: Hash,
    /// Never empty. Each has the hash chain up to itself.
    records: Vec<(Arc<ScheduleRecord>, Hash)>,
    /// The key that signs the next record.
    authority: Public,
}

fn extend_chain(chain_hash: &Hash, record: &ScheduleRecord) -> Hash {
    extend_chain_hash(chain_hash, &record.compute_hash())
}

impl ScheduleWindow {
    pub fn new(network: &Network, origin: &Origin) -> Result<Self, BlockError> {
        let (base_hash, record) = (origin.base_hash, origin.record.clone());
        if record.epochs().is_empty() || record.roster.validate(network.parameters()).is_err() {
            return Err(BlockError::Origin);
        }
        let hash = extend_chain(&base_hash, &record);
        Ok(Self { base_hash, records: vec![(record.into(), hash)], authority: origin.authority })
    }

    /// Returns whether the hash chain covers the records. The other methods may panic otherwise.
    pub fn is_consistent(&self) -> bool {
        let mut chain_hash = self.base_hash;
        !self.records.is_empty()
            && self.records.iter().all(|(record, hash)| {
                chain_hash = extend_chain(&chain_hash, record);
                chain_hash == *hash
            })
    }

    fn get_last(&self) -> &(Arc<ScheduleRecord>, Hash) {
        self.records.last().expect("the window is never empty")
    }

    pub fn get_hash(&self) -> Hash {
        self.get_last().1
    }

    /// Returns what [`Self::get_hash`] leaves open.
    pub fn get_bounds(&self) -> (Hash, Public) {
        (self.base_hash, self.authority)
    }

    pub fn get_authority(&self) -> Public {
        self.authority
    }

    pub fn get_end_epoch(&self) -> EpochIndex {
        self.get_last().0.epochs().end
    }

    /// Returns the `voter_epoch` of the block after `header`.
    pub fn get_next_voter_epoch(&self, parameters: &Parameters, header: &Header) -> EpochIndex {
        let slot = parameters.get_slot(Duration::from_millis(header.time_ms));
        let epoch = parameters.get_epoch_index(slot);
        epoch.min(self.get_end_epoch().saturating_sub(1)).max(self.records[0].0.first_epoch)
    }

    fn find_index(&self, epoch: EpochIndex) -> usize {
        self.records.partition_point(|(record, _)| record.first_epoch <= epoch).saturating_sub(1)
    }

    /// Returns the record that is nearest to `epoch`.
    pub fn get_record(&self, epoch: EpochIndex) -> &Arc<ScheduleRecord> {
        &self.records[self.find_index(epoch)].0
    }

    /// Forgets the records before that of `epoch`.
    pub fn prune(&mut self, epoch: EpochIndex) {
        if let Some((_, hash)) = self.records.drain(..self.find_index(epoch)).next_back() {
            self.base_hash = hash;
        }
    }

    pub fn append(&mut self, network: &Network, signed: &SignedRecord) -> Result<(), BlockError> {
        let (last, chain_hash) = self.get_last();
        if signed.record.first_epoch != self.get_end_epoch() {
            return Err(BlockError::Record);
        }
        let record_hash = (signed.verify(network, self.authority, Some(&last.roster)))
            .map_err(|_| BlockError::Record)?;
        let mut record = signed.record.clone();
        if record.roster == last.roster {
            record.roster = last.roster.clone();
        }
        let hash = extend_chain_hash(chain_hash, &record_hash);
        self.authority = record.next_authority.unwrap_or(self.authority);
        self.records.push((record.into(), hash));
        Ok(())
    }
}
