//! Records encoded as their differences from a preceding roster, for disks and for CE 233.

use std::{cell::Cell, sync::Arc};

use bytes::Bytes;

use super::{Schedule, ScheduleError, history::Header};
use crate::{
    AuthorizerHash, CodeHash, EpochIndex, Hash, RecordList, Roster, SignedRecord, Validator,
    codec::{self, Decode, Encode},
    messages::{MAX_RECORD_LIST_LEN, ScheduleRequest},
    parameters::MAX_VALIDATOR_COUNT,
};

/// Verifying a record hashes its whole roster, so this bounds the time of one blocking job.
const MAX_PAGE_RECORDS: usize = 128;
/// A records file without this prefix is a [`RecordList`], as release 0.1.0 wrote it.
const RECORDS_FILE_PREFIX: &[u8] = b"coreguard-records\x02";

/// The new values of the entries of a list that changed, with their indices.
#[derive(Debug, Encode)]
struct Changes<T>(Vec<(u16, T)>);

impl<T: Decode> Decode for Changes<T> {
    fn decode<I: jam_codec::Input>(input: &mut I) -> Result<Self, jam_codec::Error> {
        codec::decode_bounded_list(input, MAX_VALIDATOR_COUNT.into()).map(Self)
    }
}

impl<T: Clone + PartialEq> Changes<T> {
    fn new(old: &[T], new: &[T]) -> Self {
        let changed = (0..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new);
        Self(changed.map(|(index, (_, new))| (index, new.clone())).collect())
    }

    /// Returns `None` if an index is outside `entries`.
    fn apply(self, entries: &mut [T]) -> Option<()> {
        for (index, value) in self.0 {
            *entries.get_mut(usize::from(index))? = value;
        }
        Some(())
    }
}

/// A signed record whose roster is given by its differences from a base roster.
#[derive(Debug, Encode, Decode)]
pub struct RecordDelta {
    header: Header,
    validators: Changes<Validator>,
    authorizers: Changes<Vec<AuthorizerHash>>,
    code_hashes: Option<Vec<CodeHash>>,
}

impl RecordDelta {
    /// Returns the delta of `signed` from `base`, and makes its roster the next `base`.
    fn new(base: &mut Arc<Roster>, signed: &SignedRecord) -> Self {
        let new = &signed.record.roster;
        let old = std::mem::replace(base, new.clone());
        Self {
            header: Header::new(signed),
            validators: Changes::new(&old.validators, &new.validators),
            authorizers: Changes::new(&old.authorizers, &new.authorizers),
            code_hashes: (old.code_hashes != new.code_hashes).then(|| new.code_hashes.clone()),
        }
    }

    /// The inverse of [`Self::new`]. With a wrong `base`, the record's signature does not verify.
    fn apply(self, base: &mut Arc<Roster>) -> Result<SignedRecord, ScheduleError> {
        let roster = Arc::make_mut(base);
        (self.validators.apply(&mut roster.validators))
            .and(self.authorizers.apply(&mut roster.authorizers))
            .ok_or(ScheduleError::IndexOutOfRange(self.header.epochs().start))?;
        if let Some(code_hashes) = self.code_hashes {
            roster.code_hashes = code_hashes;
        }
        Ok(self.header.to_record(base.clone()))
    }

    /// Returns the first epoch after the record.
    pub fn end_epoch(&self) -> EpochIndex {
        self.header.epochs().end
    }
}

impl Schedule {
    /// Returns the records from the one that starts at `first_epoch`, each as the delta from its
    /// predecessor.
    pub fn get_deltas(&self, first_epoch: EpochIndex) -> Vec<RecordDelta> {
        let mut base = self.history.read().build_roster(first_epoch.saturating_sub(1));
        self.iter_records(first_epoch).map(|signed| RecordDelta::new(&mut base, &signed)).collect()
    }

    /// Appends a record of [`Self::get_deltas`], unless it does not start at [`Self::end_epoch`].
    pub fn append_delta(&self, delta: RecordDelta) -> Result<(), ScheduleError> {
        if delta.header.epochs().start == self.end_epoch() {
            self.insert(&delta.apply(&mut self.get_last_record().roster)?)?;
        }
        Ok(())
    }

    /// Returns the reply to `request`.
    pub fn encode_page(&self, request: &ScheduleRequest) -> Bytes {
        let first_epoch = request.first_epoch.min(self.end_epoch() - 1).max(request.gap_start);
        let changes = self.iter_authority_changes(request.gap_start..first_epoch);
        self.encode_records(request, changes.chain(self.iter_records(first_epoch)))
    }

    /// Encodes as many of `records` as one reply to `request` may have.
    pub fn encode_records(
        &self,
        request: &ScheduleRequest,
        records: impl Iterator<Item = SignedRecord>,
    ) -> Bytes {
        let (mut base, mut page) = (self.get_first_roster(), Vec::new());
        let records = records.take_while(|signed| signed.record.first_epoch < request.end_epoch);
        for signed in records.take(MAX_PAGE_RECORDS) {
            let delta = RecordDelta::new(&mut base, &signed).encode();
            if page.len() + delta.len() > MAX_RECORD_LIST_LEN {
                break;
            }
            page.extend(delta);
        }
        page.into()
    }

    /// Inserts the records of a peer's reply to `request`. Each is verified before the next is
    /// decoded, and none may leave a gap in the requested epochs.
    pub fn insert_page(&self, request: &ScheduleRequest, page: &[u8]) -> Result<(), ScheduleError> {
        self.insert_final_records(request, page, &|_| true)
    }

    /// As [`Self::insert_page`], but stops at a new record whose hash `is_final` refuses.
    pub fn insert_final_records(
        &self,
        request: &ScheduleRequest,
        mut page: &[u8],
        is_final: &dyn Fn(&Hash) -> bool,
    ) -> Result<(), ScheduleError> {
        let (mut base, mut end_epoch) = (self.get_first_roster(), request.gap_start);
        while !page.is_empty() {
            let signed = codec::decode_prefix::<RecordDelta>(&mut page)?.apply(&mut base)?;
            let first_epoch = signed.record.first_epoch;
            if first_epoch < end_epoch {
                return Err(ScheduleError::Overlap(first_epoch));
            }
            if first_epoch > end_epoch.max(request.first_epoch) {
                return Err(ScheduleError::Gap { first_epoch, end_epoch });
            }
            self.insert_final(&signed, is_final)?;
            end_epoch = signed.record.epochs().end;
        }
        Ok(())
    }

    /// Returns the first epoch and the hash of the first new record of `page`, if that is valid.
    pub fn find_new_record(
        &self,
        request: &ScheduleRequest,
        page: &[u8],
    ) -> Option<(EpochIndex, Hash)> {
        let new_hash = Cell::new(None);
        let refuse_record = |hash: &Hash| {
            new_hash.set(Some(*hash));
            false
        };
        match self.insert_final_records(request, page, &refuse_record) {
            Err(ScheduleError::NotFinal(first_epoch)) => Some((first_epoch, new_hash.get()?)),
            _ => None,
        }
    }

    /// Returns a schedule with only the records that end by `end_epoch`. This one must have no gap.
    pub fn copy_until(&self, end_epoch: EpochIndex) -> Self {
        let copy = Self::new(self.network.clone());
        let records =
            self.iter_records(0).take_while(|signed| signed.record.epochs().end <= end_epoch);
        for signed in records {
            let hash = signed.record.compute_hash();
            copy.history.write().insert(&signed, hash).expect("the records do not overlap");
        }
        copy
    }

    /// Returns the first epoch for which this schedule and `other` have different records.
    pub fn find_difference(&self, other: &Self) -> Option<EpochIndex> {
        let list_hashes = |schedule: &Self| schedule.history.read().list_record_hashes();
        let other_hashes = list_hashes(other);
        let mut hashes = list_hashes(self).into_iter();
        let is_different =
            |(epoch, hash): &_| other_hashes.get(epoch).is_some_and(|other| other != hash);
        hashes.find(is_different).map(|(first_epoch, _)| first_epoch)
    }

    /// Returns the contents of the authority's records file.
    pub fn encode_records_file(&self) -> Vec<u8> {
        [RECORDS_FILE_PREFIX, &codec::encode_sequence(self.get_deltas(0))].concat()
    }

    /// Appends the new records of a records file of this or an earlier release.
    pub fn load_records_file(&self, contents: &[u8]) -> Result<(), ScheduleError> {
        let Some(deltas) = contents.strip_prefix(RECORDS_FILE_PREFIX) else {
            return self.extend(codec::decode::<RecordList>(contents)?).map(drop);
        };
        let gap_start = self.network.first_record().epochs().end;
        let (first_epoch, end_epoch) = (gap_start, EpochIndex::MAX);
        self.insert_page(&ScheduleRequest { gap_start, first_epoch, end_epoch }, deltas)
    }

    fn get_first_roster(&self) -> Arc<Roster> {
        self.network.first_record().roster.clone()
    }
}
