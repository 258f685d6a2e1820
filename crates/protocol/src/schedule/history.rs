//! Holds records in memory that grows with their changes, and not with the size of their rosters.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use super::ScheduleError;
use crate::{
    AuthorizerHash, CodeHash, EpochIndex, Hash, Public, Roster, ScheduleRecord, Signature,
    SignedRecord, ValIndex, Validator,
    codec::{Decode, Encode},
};

/// A signed record without its roster.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct Header {
    first_epoch: EpochIndex,
    epoch_count: u32,
    seed: Hash,
    pub next_authority: Option<Public>,
    signature: Signature,
}

impl Header {
    pub fn new(SignedRecord { record, signature }: &SignedRecord) -> Self {
        let ScheduleRecord { first_epoch, epoch_count, seed, next_authority, .. } = *record;
        Self { first_epoch, epoch_count, seed, next_authority, signature: *signature }
    }

    pub fn epochs(&self) -> Range<EpochIndex> {
        self.first_epoch..self.first_epoch.saturating_add(self.epoch_count)
    }

    pub fn to_record(&self, roster: Arc<Roster>) -> SignedRecord {
        let Self { first_epoch, epoch_count, seed, next_authority, signature } = *self;
        let record = ScheduleRecord { first_epoch, epoch_count, seed, next_authority, roster };
        SignedRecord { record, signature }
    }
}

/// A value for every epoch, stored as the ascending epochs in which it changes. The first is 0.
#[derive(Clone, Debug)]
struct Versions<T>(Vec<(EpochIndex, T)>);

impl<T: Clone + PartialEq> Versions<T> {
    fn new(value: &T) -> Self {
        Self(vec![(0, value.clone())])
    }

    fn find_index(&self, epoch: EpochIndex) -> usize {
        self.0.partition_point(|(first_epoch, _)| *first_epoch <= epoch) - 1
    }

    fn get(&self, epoch: EpochIndex) -> &T {
        &self.0[self.find_index(epoch)].1
    }

    /// Sets the value from `first_epoch` until `end_epoch`, between which it has no changes.
    fn set(&mut self, first_epoch: EpochIndex, end_epoch: Option<EpochIndex>, value: &T) {
        let index = self.find_index(first_epoch);
        if self.0[index].1 == *value {
            return;
        }
        let last_replaced = end_epoch.map_or(index, |epoch| self.find_index(epoch));
        let following = (end_epoch.map(|epoch| (epoch, self.get(epoch).clone())))
            .filter(|(_, following)| following != value);
        let versions = [(first_epoch, value.clone())].into_iter().chain(following);
        self.0.splice(index + 1..last_replaced + 1, versions);
    }
}

/// Verified records that do not overlap. There may be gaps between them.
#[derive(Clone, Debug)]
pub(super) struct History {
    /// The end of the network's first record, which has no header.
    first_end_epoch: EpochIndex,
    /// In ascending order.
    headers: Vec<Header>,
    /// The hash of the first record, and then that of each header's.
    hashes: Vec<Hash>,
    /// The key that signs a record, by the record's first epoch.
    authority: Versions<Public>,
    validators: Vec<Versions<Validator>>,
    authorizers: Vec<Versions<Vec<AuthorizerHash>>>,
    code_hashes: Versions<Vec<CodeHash>>,
}

impl History {
    pub fn new(first_record: &ScheduleRecord, first_authority: Public) -> Self {
        let roster = &first_record.roster;
        Self {
            first_end_epoch: first_record.epochs().end,
            headers: Vec::new(),
            hashes: vec![first_record.compute_hash()],
            authority: Versions::new(&first_record.next_authority.unwrap_or(first_authority)),
            validators: roster.validators.iter().map(Versions::new).collect(),
            authorizers: roster.authorizers.iter().map(Versions::new).collect(),
            code_hashes: Versions::new(&roster.code_hashes),
        }
    }

    /// Returns the headers from the one that covers or follows `epoch`.
    pub fn get_headers(&self, epoch: EpochIndex) -> &[Header] {
        &self.headers[self.headers.partition_point(|header| header.epochs().end <= epoch)..]
    }

    /// Returns the epochs of the last record that starts at or before `epoch`.
    pub fn get_latest_range(&self, epoch: EpochIndex) -> Range<EpochIndex> {
        let end = self.headers.partition_point(|header| header.first_epoch <= epoch);
        self.headers[..end].last().map_or(0..self.first_end_epoch, Header::epochs)
    }

    /// Returns the first consecutive epochs of `epochs` that no record covers.
    pub fn find_gap(&self, epochs: Range<EpochIndex>) -> Option<Range<EpochIndex>> {
        let mut gap = epochs.start.max(self.first_end_epoch)..epochs.end;
        for header in self.get_headers(gap.start) {
            if gap.is_empty() || header.first_epoch > gap.start {
                gap.end = gap.end.min(header.first_epoch);
                break;
            }
            gap.start = header.epochs().end;
        }
        (!gap.is_empty()).then_some(gap)
    }

    /// Returns the hashes of all records up to the one that ends at `epochs.end`, and how many of them
    /// end by `epochs.start`. Returns `None` if no record ends there, or if an earlier one is missing.
    pub fn list_hashes(&self, epochs: Range<EpochIndex>) -> Option<(Vec<Hash>, usize)> {
        let end_epoch =
            epochs.end.checked_sub(1).map_or(0, |epoch| self.get_latest_range(epoch).end);
        let count_ended = |epoch| {
            usize::from(self.first_end_epoch <= epoch) + self.headers.len()
                - self.get_headers(epoch).len()
        };
        (end_epoch == epochs.end && self.find_gap(0..end_epoch).is_none()).then(|| {
            (
                self.hashes[..count_ended(end_epoch)].to_vec(),
                count_ended(epochs.start.min(end_epoch)),
            )
        })
    }

    /// Returns the hash of each record after the first, by its first epoch.
    pub fn list_record_hashes(&self) -> BTreeMap<EpochIndex, Hash> {
        self.headers
            .iter()
            .map(|header| header.first_epoch)
            .zip(self.hashes[1..].to_vec())
            .collect()
    }

    /// Returns the key that signs a record which starts at `epoch`.
    pub fn get_authority(&self, epoch: EpochIndex) -> Public {
        *self.authority.get(epoch)
    }

    pub fn has_been_authority(&self, key: Public) -> bool {
        self.authority.0.iter().any(|(_, authority)| *authority == key)
    }

    /// Returns the entries of index `validator` during `epochs`, which is not empty, oldest first.
    pub fn get_holders(
        &self,
        validator: ValIndex,
        epochs: &Range<EpochIndex>,
    ) -> impl DoubleEndedIterator<Item = &Validator> {
        let versions = &self.validators[usize::from(validator)];
        let indices = versions.find_index(epochs.start)..=versions.find_index(epochs.end - 1);
        versions.0[indices].iter().map(|(_, entry)| entry)
    }

    pub fn list_validator_changes(&self, after_epoch: EpochIndex) -> Vec<EpochIndex> {
        let changes = (self.validators.iter())
            .flat_map(|versions| &versions.0[versions.find_index(after_epoch) + 1..]);
        BTreeSet::from_iter(changes.map(|&(epoch, _)| epoch)).into_iter().collect()
    }

    pub fn get_key_start(&self, validator: ValIndex) -> EpochIndex {
        let versions = &self.validators[usize::from(validator)].0;
        let mut keys = versions.chunk_by(|(_, old), (_, new)| old.ed25519 == new.ed25519);
        keys.next_back().map_or(0, |entries| entries[0].0)
    }

    /// Returns the roster of the last record that starts at or before `epoch`.
    pub fn build_roster(&self, epoch: EpochIndex) -> Arc<Roster> {
        Arc::new(Roster {
            validators: self.validators.iter().map(|entry| entry.get(epoch).clone()).collect(),
            authorizers: self.authorizers.iter().map(|core| core.get(epoch).clone()).collect(),
            code_hashes: self.code_hashes.get(epoch).clone(),
        })
    }

    /// Returns the signed record that covers or follows `epoch`.
    pub fn build_record(&self, epoch: EpochIndex) -> Option<SignedRecord> {
        let header = self.get_headers(epoch).first()?;
        Some(header.to_record(self.build_roster(header.first_epoch)))
    }

    /// Inserts a verified record that has `hash`, unless it overlaps another.
    pub fn insert(&mut self, signed: &SignedRecord, hash: Hash) -> Result<(), ScheduleError> {
        let ScheduleRecord { first_epoch, next_authority, ref roster, .. } = signed.record;
        if self.get_latest_range(signed.record.epochs().end - 1).end > first_epoch {
            return Err(ScheduleError::Overlap(first_epoch));
        }
        let index = self.headers.partition_point(|header| header.first_epoch < first_epoch);
        let next_epoch = self.headers.get(index).map(|header| header.first_epoch);
        self.headers.insert(index, Header::new(signed));
        self.hashes.insert(index + 1, hash);
        for (versions, validator) in self.validators.iter_mut().zip(&roster.validators) {
            versions.set(first_epoch, next_epoch, validator);
        }
        for (versions, authorizers) in self.authorizers.iter_mut().zip(&roster.authorizers) {
            versions.set(first_epoch, next_epoch, authorizers);
        }
        self.code_hashes.set(first_epoch, next_epoch, &roster.code_hashes);
        if let Some(key) = next_authority {
            // No other record starts at `first_epoch`, so this applies to the following ones.
            self.authority.set(first_epoch, next_epoch, &key);
        }
        Ok(())
    }
}
