//! The [`ChainView`] that follows from records signed by the network's authority.

use std::{collections::VecDeque, sync::Arc};

use jam_std_common::hash_encoded;
use parking_lot::{Mutex, RwLock};

use crate::{
    ChainView, Epoch, EpochIndex, Network, Public, Record, RecordList, RootCache, RosterError,
    SignedRecord,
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
    #[error("the record for epoch {0} is invalid: {1}")]
    Roster(EpochIndex, RosterError),
}

/// A network and the records after its first. Records never overlap or change.
#[derive(Debug)]
pub struct Schedule {
    network: Network,
    history: RwLock<History>,
    epoch_cache: Mutex<VecDeque<Arc<Epoch>>>,
    pub(crate) root_cache: Option<Arc<RootCache>>,
}

#[derive(Debug)]
struct History {
    records: Vec<SignedRecord>,
    /// The key that signs the next record.
    authority: Public,
}

impl Schedule {
    /// Creates the schedule that holds only the network's first record.
    pub fn new(network: Network) -> Self {
        let authority = network.first_record().next_authority.unwrap_or(network.authority());
        let history = RwLock::new(History { records: Vec::new(), authority });
        Self { network, history, epoch_cache: Mutex::default(), root_cache: None }
    }

    /// Creates a schedule from a receipt's records, which may have gaps between them.
    pub(crate) fn from_excerpt(
        network: Network,
        excerpt: &RecordList,
    ) -> Result<Self, ScheduleError> {
        let schedule = Self::new(network);
        for record in &excerpt.0 {
            schedule.push(&mut schedule.history.write(), record.clone())?;
        }
        Ok(schedule)
    }

    /// Appends each record of `list` that is new, and returns their count. Records before an
    /// invalid one stay appended.
    pub fn extend(&self, list: RecordList) -> Result<usize, ScheduleError> {
        let mut history = self.history.write();
        let old_count = history.records.len();
        for signed in list.0 {
            let first_epoch = signed.record.first_epoch;
            let end_epoch = self.get_last(&history).epochs().end;
            if first_epoch > end_epoch {
                return Err(ScheduleError::Gap { first_epoch, end_epoch });
            }
            if self.find(&history, first_epoch) != Some(&signed.record) {
                self.push(&mut history, signed)?;
            }
        }
        Ok(history.records.len() - old_count)
    }

    /// Returns the first epoch that no record covers.
    pub fn end_epoch(&self) -> EpochIndex {
        self.get_last(&self.history.read()).epochs().end
    }

    /// Returns the newest record.
    pub fn get_last_record(&self) -> Record {
        self.get_last(&self.history.read()).clone()
    }

    /// Returns the key that must sign the next record.
    pub fn get_authority(&self) -> Public {
        self.history.read().authority
    }

    /// Returns up to `limit` signed records, from the one that covers or follows `first_epoch`.
    pub fn get_records(&self, first_epoch: EpochIndex, limit: usize) -> RecordList {
        let records = &self.history.read().records;
        let start = records.partition_point(|signed| signed.record.epochs().end <= first_epoch);
        RecordList(records[start..].iter().take(limit).cloned().collect())
    }

    /// Returns the records that cover `epochs`, and the changes of authority that lead to them.
    pub(crate) fn get_excerpt(&self, epochs: &[EpochIndex]) -> RecordList {
        let is_needed = |record: &Record| {
            epochs.iter().any(|epoch| {
                record.epochs().contains(epoch)
                    || (record.next_authority.is_some() && record.first_epoch < *epoch)
            })
        };
        let records = &self.history.read().records;
        RecordList(records.iter().filter(|signed| is_needed(&signed.record)).cloned().collect())
    }

    fn push(&self, history: &mut History, mut signed: SignedRecord) -> Result<(), ScheduleError> {
        let (previous, first_epoch) = (self.get_last(history), signed.record.first_epoch);
        if !signed.is_signed_by(&self.network.id(), history.authority) {
            return Err(ScheduleError::Signature(first_epoch));
        }
        if first_epoch < previous.epochs().end {
            return Err(ScheduleError::Overlap(first_epoch));
        }
        if signed.record.epochs().is_empty() {
            return Err(ScheduleError::Empty(first_epoch));
        }
        let roster = &mut signed.record.roster;
        if *roster == previous.roster {
            *roster = previous.roster.clone();
        } else {
            let to_error = |error| ScheduleError::Roster(first_epoch, error);
            roster.validate(self.parameters()).map_err(to_error)?;
            if first_epoch == previous.epochs().end {
                roster.validate_succession(&previous.roster).map_err(to_error)?;
            }
        }
        history.authority = signed.record.next_authority.unwrap_or(history.authority);
        history.records.push(signed);
        Ok(())
    }

    fn get_last<'a>(&'a self, history: &'a History) -> &'a Record {
        history.records.last().map_or(self.network.first_record(), |signed| &signed.record)
    }

    fn find<'a>(&'a self, history: &'a History, epoch: EpochIndex) -> Option<&'a Record> {
        let end = history.records.partition_point(|signed| signed.record.first_epoch <= epoch);
        let latest_started = history.records[..end].last().map(|signed| &signed.record);
        Some(latest_started.unwrap_or(self.network.first_record()))
            .filter(|record| record.epochs().contains(&epoch))
    }
}

impl ChainView for Schedule {
    fn network(&self) -> &Network {
        &self.network
    }

    fn root_cache(&self) -> Option<&RootCache> {
        self.root_cache.as_deref()
    }

    fn get_epoch(&self, index: EpochIndex) -> Option<Arc<Epoch>> {
        if let Some(epoch) = self.epoch_cache.lock().iter().find(|epoch| epoch.index() == index) {
            return Some(epoch.clone());
        }
        let record = self.find(&self.history.read(), index)?.clone();
        let entropy = hash_encoded(&(record.seed, index));
        let epoch = Arc::new(Epoch::new(self.parameters(), index, entropy, record.roster));
        let mut cache = self.epoch_cache.lock();
        cache.push_front(epoch.clone());
        cache.truncate(CACHED_EPOCH_COUNT);
        Some(epoch)
    }
}
