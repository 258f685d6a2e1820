//! The [`ChainView`] that follows from records signed by the network's authority.

mod delta;
mod hash_chain;
mod history;

use std::{collections::VecDeque, iter, ops::Range, sync::Arc};

use jam_std_common::hash_encoded;
use parking_lot::{Mutex, RwLock};

use self::history::{Header, History};
pub use self::{
    delta::RecordDelta,
    hash_chain::{ChainSuffix, extend_chain_hash},
};
use crate::{
    ChainView, Epoch, EpochIndex, Hash, Network, Public, RecordList, RosterError, ScheduleRecord,
    SignedRecord, ValIndex, Validator,
    codec::{DecodeError, Encode},
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN, ScheduleRequest},
};

const CACHED_EPOCH_COUNT: usize = 16;

/// Why a record was not added.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScheduleError {
    #[error("the record starts at epoch {first_epoch}, but the schedule ends at epoch {end_epoch}")]
    Gap { first_epoch: EpochIndex, end_epoch: EpochIndex },
    #[error("the record for epoch {0} overlaps a different record")]
    Overlap(EpochIndex),
    #[error("the record for epoch {0} covers no epoch")]
    Empty(EpochIndex),
    #[error("the record for epoch {0} is not signed by the current authority")]
    Signature(EpochIndex),
    #[error("the record for epoch {0} is unknown and signed by a retired key; fetch the schedule")]
    RetiredSigner(EpochIndex),
    #[error("the record for epoch {0} is not known to be final")]
    NotFinal(EpochIndex),
    #[error("the record for epoch {0} is invalid: {1}")]
    Roster(EpochIndex, RosterError),
    #[error("the record for epoch {0} changes a validator or core index that does not exist")]
    IndexOutOfRange(EpochIndex),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// A network and the records after its first. Records never overlap or change.
///
/// A validator and the authority hold every record. A client holds those of the epochs that it has
/// used and the changes of authority before them, so its schedule has gaps.
#[derive(Debug)]
pub struct Schedule {
    network: Network,
    history: RwLock<History>,
    epoch_cache: Mutex<VecDeque<Arc<Epoch>>>,
}

impl Schedule {
    /// Creates the schedule that holds only the network's first record.
    pub fn new(network: Network) -> Self {
        let history = RwLock::new(History::new(network.first_record(), network.authority()));
        Self { network, history, epoch_cache: Mutex::default() }
    }

    /// Returns a copy that also has a receipt's records, which may have gaps between them.
    pub fn merge_excerpt(&self, excerpt: &RecordList) -> Result<Self, ScheduleError> {
        let (merged, mut end_epoch) = (self.clone(), 0);
        for signed in &excerpt.0 {
            let first_epoch = signed.record.first_epoch;
            if first_epoch < end_epoch {
                return Err(ScheduleError::Overlap(first_epoch));
            }
            let is_signer_retired =
                self.iter_authority_changes(first_epoch..EpochIndex::MAX).next().is_some();
            if merged.insert(signed)? && is_signer_retired {
                return Err(ScheduleError::RetiredSigner(first_epoch));
            }
            end_epoch = signed.record.epochs().end;
        }
        Ok(merged)
    }

    /// Returns whether `record` has the validator keys of the latest record that is known at its
    /// start. Their signatures then count, whoever signed `record`.
    pub(crate) fn has_validators_of(&self, record: &ScheduleRecord) -> bool {
        let known = self.get_latest_epoch(record.first_epoch);
        let get_key = |validator: &Validator| validator.ed25519;
        (record.roster.validators.iter().map(get_key)).eq(known
            .roster()
            .validators
            .iter()
            .map(get_key))
    }

    /// Adds each record of `list` that is new, and returns their count. None may start after the
    /// end of the schedule. Records before an invalid one stay added.
    pub fn extend(&self, list: RecordList) -> Result<usize, ScheduleError> {
        let mut new_count = 0;
        for signed in &list.0 {
            let (first_epoch, end_epoch) = (signed.record.first_epoch, self.end_epoch());
            if first_epoch > end_epoch {
                return Err(ScheduleError::Gap { first_epoch, end_epoch });
            }
            new_count += usize::from(self.insert(signed)?);
        }
        Ok(new_count)
    }

    /// Returns the epoch after the newest record.
    pub fn end_epoch(&self) -> EpochIndex {
        self.history.read().get_latest_range(EpochIndex::MAX).end
    }

    /// Returns the request for the first records of `epochs` that are missing, if any are.
    pub fn find_missing(&self, epochs: Range<EpochIndex>) -> Option<ScheduleRequest> {
        let history = self.history.read();
        let Range { start: first_epoch, end: end_epoch } = history.find_gap(epochs)?;
        let gap_start = history.get_latest_range(first_epoch).end;
        Some(ScheduleRequest { gap_start, first_epoch, end_epoch })
    }

    /// Returns the newest record.
    pub fn get_last_record(&self) -> ScheduleRecord {
        self.find_record(self.end_epoch() - 1).expect("a record ends at end_epoch")
    }

    /// Returns the key that must sign the next record.
    pub fn get_authority(&self) -> Public {
        self.history.read().get_authority(EpochIndex::MAX)
    }

    /// Returns the key that signs a record which starts at `first_epoch`.
    pub fn get_signer(&self, first_epoch: EpochIndex) -> Public {
        // A record that names a next authority changes the entry of its own first epoch.
        self.history.read().get_authority(first_epoch.saturating_sub(1))
    }

    /// Returns whether `key` is or was the authority.
    pub fn has_been_authority(&self, key: Public) -> bool {
        self.history.read().has_been_authority(key)
    }

    /// Returns the ascending epochs after `after_epoch` in which a validator's entry changes.
    pub fn list_validator_changes(&self, after_epoch: EpochIndex) -> Vec<EpochIndex> {
        self.history.read().list_validator_changes(after_epoch)
    }

    /// Returns the epoch from which the last record's key at index `validator` holds that index.
    pub fn get_key_start(&self, validator: ValIndex) -> EpochIndex {
        self.history.read().get_key_start(validator)
    }

    /// Returns up to `limit` signed records, from the one that covers or follows `first_epoch`.
    pub fn get_records(&self, first_epoch: EpochIndex, limit: usize) -> RecordList {
        RecordList(self.iter_records(first_epoch).take(limit).collect())
    }

    /// As [`Self::get_records`], for as many records as one message of CE 210 or 211 may have.
    pub fn get_record_message(&self, first_epoch: EpochIndex) -> RecordList {
        let mut list = self.get_records(first_epoch, MAX_LISTED_RECORDS);
        while list.encoded_size() > MAX_RECORD_LIST_LEN {
            list.0.truncate(list.0.len() / 2);
        }
        list
    }

    /// Returns the records that cover `epochs`, and the changes of authority that lead to them.
    pub fn get_excerpt(&self, epochs: &[EpochIndex]) -> RecordList {
        let is_needed = |header: &&Header| {
            epochs.iter().any(|epoch| {
                header.epochs().contains(epoch)
                    || (header.next_authority.is_some() && header.epochs().start < *epoch)
            })
        };
        let history = self.history.read();
        let headers = history.get_headers(0).iter().filter(is_needed);
        RecordList(headers.flat_map(|header| history.build_record(header.epochs().start)).collect())
    }

    /// Builds one record at a time, from the one that covers or follows `epoch`.
    fn iter_records(&self, mut epoch: EpochIndex) -> impl Iterator<Item = SignedRecord> {
        iter::from_fn(move || {
            let signed = self.history.read().build_record(epoch)?;
            epoch = signed.record.epochs().end;
            Some(signed)
        })
    }

    /// Builds one record at a time of those inside `epochs` that name a next authority.
    fn iter_authority_changes(
        &self,
        epochs: Range<EpochIndex>,
    ) -> impl Iterator<Item = SignedRecord> {
        let first_epochs: Vec<_> = (self.history.read().get_headers(epochs.start).iter())
            .take_while(|header| header.epochs().end <= epochs.end)
            .filter(|header| header.next_authority.is_some())
            .map(|header| header.epochs().start)
            .collect();
        first_epochs.into_iter().flat_map(|epoch| self.history.read().build_record(epoch))
    }

    /// Returns the record that covers `epoch`.
    pub fn find_record(&self, epoch: EpochIndex) -> Option<ScheduleRecord> {
        let first_record = self.network.first_record();
        if first_record.epochs().contains(&epoch) {
            return Some(first_record.clone());
        }
        let record = self.history.read().build_record(epoch)?.record;
        record.epochs().contains(&epoch).then_some(record)
    }

    /// Verifies and inserts `signed`, and returns whether it is new.
    fn insert(&self, signed: &SignedRecord) -> Result<bool, ScheduleError> {
        self.insert_final(signed, &|_| true)
    }

    /// As [`Self::insert`], but refuses a new record unless `is_final` accepts its hash.
    fn insert_final(
        &self,
        signed: &SignedRecord,
        is_final: &dyn Fn(&Hash) -> bool,
    ) -> Result<bool, ScheduleError> {
        let is_known =
            || self.find_record(signed.record.first_epoch).as_ref() == Some(&signed.record);
        if is_known() {
            return Ok(false);
        }
        // `history` is not locked meanwhile, since anyone can offer a large record to be hashed.
        let authority = self.history.read().get_authority(signed.record.first_epoch);
        let result = self.verify_record(signed, authority).and_then(|hash| match is_final(&hash) {
            true => self.history.write().insert(signed, hash),
            false => Err(ScheduleError::NotFinal(signed.record.first_epoch)),
        });
        match result {
            // Another thread has inserted it since.
            Err(_) if is_known() => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn verify_record(
        &self,
        signed: &SignedRecord,
        authority: Public,
    ) -> Result<Hash, ScheduleError> {
        let previous_epoch = signed.record.first_epoch.checked_sub(1);
        let previous = previous_epoch.and_then(|epoch| self.find_record(epoch));
        signed.verify(&self.network, authority, previous.as_ref().map(|record| &*record.roster))
    }
}

impl Clone for Schedule {
    fn clone(&self) -> Self {
        let history = RwLock::new(self.history.read().clone());
        Self { network: self.network.clone(), history, epoch_cache: Mutex::default() }
    }
}

impl ChainView for Schedule {
    fn network(&self) -> &Network {
        &self.network
    }

    fn get_epoch(&self, index: EpochIndex) -> Option<Arc<Epoch>> {
        if let Some(epoch) = self.epoch_cache.lock().iter().find(|epoch| epoch.index() == index) {
            return Some(epoch.clone());
        }
        let record = self.find_record(index)?;
        let entropy = hash_encoded(&(record.seed, index));
        let epoch = Arc::new(Epoch::new(self.parameters(), index, entropy, record.roster));
        let mut cache = self.epoch_cache.lock();
        cache.push_front(epoch.clone());
        cache.truncate(CACHED_EPOCH_COUNT);
        Some(epoch)
    }

    fn get_latest_epoch(&self, max_index: EpochIndex) -> Arc<Epoch> {
        let end_epoch = self.history.read().get_latest_range(max_index).end;
        self.get_epoch(max_index.min(end_epoch - 1)).expect("a record ends at end_epoch")
    }

    fn get_holders(&self, validator: ValIndex, epochs: Range<EpochIndex>) -> Vec<Validator> {
        let mut holders = Vec::new();
        if !epochs.is_empty() {
            for holder in self.history.read().get_holders(validator, &epochs).rev() {
                if !holders.contains(holder) {
                    holders.push(holder.clone());
                }
            }
        }
        holders
    }
}
