//! The paths and formats of an archive's objects.
//!
//! Every path starts with `v1-` and the first 8 bytes of the network ID, so that neither another
//! format nor another network overwrites an object. `HASH` is hexadecimal, with `/` after two digits.
//!
//! | Path | Contents |
//! |---|---|
//! | `cores/CORE/progress` | An [`ArchiveProgress`] and its checksum |
//! | `cores/CORE/events/GROUP/INDEX` | An [`EventRecord`] |
//! | `keys/HASH` | The voters' BLS keys |
//! | `reports/HASH` | The [`Location`] of the report's event, and the package's [contents](super::contents) |
//! | `packages/HASH`, `roots/HASH` | A list of locations |
//! | `probe` | One byte, with which a writer tests the store after a failed read |

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use coreguard_coding::hash_many;
use coreguard_ledger::{
    CertifiedHeader, Event, EventKind, EventRange, KeyAnnouncement, MAX_READ_REPLY_LEN,
    RangeAnswer, RangeQuery, RangeStart,
};
use coreguard_protocol::{
    CoreIndex, Hash, NetworkId, Parameters, Public, ReportGuarantee, Slot,
    codec::{self, Decode, Encode},
    hex::to_hex,
    messages::GuaranteeKey,
};
use rangemap::RangeSet;

use super::{ArchiveError, ArchiveStore};

/// Bounds the entries of one directory.
const EVENTS_PER_GROUP: u64 = 4_096;
/// It admits a head without BLS signatures and the largest report, or the keys of all voters.
pub(super) const MAX_METADATA_LEN: u64 = MAX_READ_REPLY_LEN as u64;

/// A core, and an index among its events.
pub(super) type Location = (CoreIndex, u64);
pub(super) const LOCATION_LEN: u64 = 10;

/// One event with its proof. An archive has one for every event of its core, also of other builders.
#[derive(Encode, Decode)]
pub(super) struct EventRecord {
    pub head: CertifiedHeader,
    /// Names the object with the keys that verify `head`.
    pub keys_hash: Hash,
    pub proof: RangeAnswer,
    /// A copy of the event before it. One event can be needed to verify all earlier ones.
    pub previous: Option<EventRange>,
    /// The report that the event has certified, unless that was not copied.
    pub guarantee: Option<ReportGuarantee>,
}

/// The packages of a core that an archive copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ArchiveSelection {
    /// Their builder, or `None` for every builder.
    pub builder: Option<Public>,
    /// Their earliest anchor slot.
    pub first_slot: Slot,
}

impl ArchiveSelection {
    /// Returns whether the archive keeps the report of `event`, which it does for every builder.
    pub(super) fn has_event(&self, event: &Event) -> bool {
        event.kind == EventKind::Certified && event.entry.anchor_slot >= self.first_slot
    }
}

impl fmt::Display for ArchiveSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let builder = self
            .builder
            .as_ref()
            .map_or("every builder".into(), |builder| format!("builder {}", to_hex(builder)));
        write!(formatter, "the packages of {builder} from slot {}", self.first_slot)
    }
}

/// How far an archive has copied one core. Readers use it only to start a search.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveProgress {
    /// What it copies.
    pub selection: ArchiveSelection,
    /// The indices of the events that it has passed. All but `pending` and `lost` are complete.
    pub indices: Range<u64>,
    /// The events that it tries again.
    pub pending: RangeSet<u64>,
    /// The events that are missing or damaged, or whose packages are, and that have expired.
    pub lost: RangeSet<u64>,
}

type EncodedProgress = (ArchiveSelection, Range<u64>, [Vec<Range<u64>>; 2]);

pub(super) fn compute_hash(value: &impl Encode) -> Hash {
    hash_many(&[&value.encode()])[0]
}

fn format_hash(hash: &Hash) -> String {
    let text = to_hex(hash);
    format!("{}/{}", &text[2..4], &text[4..])
}

/// The objects of one network in a store.
pub(crate) struct Archive {
    store: Arc<dyn ArchiveStore>,
    prefix: String,
}

impl Archive {
    pub(super) fn new(store: Arc<dyn ArchiveStore>, network_id: NetworkId) -> Self {
        Self { store, prefix: format!("v1-{}", &to_hex(&network_id)[2..18]) }
    }

    pub(super) fn get_event_path(&self, (core, index): Location) -> String {
        format!("{}/cores/{core}/events/{}/{index}", self.prefix, index / EVENTS_PER_GROUP)
    }

    pub(super) fn get_key_path(&self, key: GuaranteeKey) -> String {
        let (directory, hash) = match key {
            GuaranteeKey::Report(hash) => ("reports", hash.0),
            GuaranteeKey::Package(hash) => ("packages", hash.0),
            GuaranteeKey::SegmentsRoot(root) => ("roots", root.0),
        };
        format!("{}/{directory}/{}", self.prefix, format_hash(&hash))
    }

    fn get_voter_keys_path(&self, hash: &Hash) -> String {
        format!("{}/keys/{}", self.prefix, format_hash(hash))
    }

    pub(super) fn get_probe_path(&self) -> String {
        format!("{}/probe", self.prefix)
    }

    fn get_progress_path(&self, core: CoreIndex) -> String {
        format!("{}/cores/{core}/progress", self.prefix)
    }

    pub(super) async fn get_range(
        &self,
        path: &str,
        range: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        let result = self.store.get_range(path, range).await;
        (result.map_err(|source| ArchiveError::Store { path: path.into(), source })?)
            .ok_or_else(|| ArchiveError::Missing(path.into()))
    }

    pub(super) async fn put_parts(
        &self,
        path: &str,
        parts: Vec<Bytes>,
    ) -> Result<(), ArchiveError> {
        let result = self.store.put_object(path, parts).await;
        result.map_err(|source| ArchiveError::Store { path: path.into(), source })
    }

    pub(super) async fn put_value(&self, path: &str, value: Bytes) -> Result<(), ArchiveError> {
        self.put_parts(path, vec![value]).await
    }

    async fn load_value<T: Decode + Encode>(
        &self,
        path: &str,
        max_len: u64,
    ) -> Result<T, ArchiveError> {
        let bytes = self.get_range(path, 0..max_len).await?;
        codec::decode(&bytes).map_err(|_| ArchiveError::Damaged(path.into()))
    }

    pub(super) async fn load_record(
        &self,
        location: Location,
    ) -> Result<EventRecord, ArchiveError> {
        self.load_value(&self.get_event_path(location), MAX_METADATA_LEN).await
    }

    /// Returns the record at `location` and its event, which matches the record's unverified head.
    pub(super) async fn load_event(
        &self,
        parameters: &Parameters,
        location @ (core, index): Location,
    ) -> Result<(EventRecord, EventRange), ArchiveError> {
        let (path, record) = (self.get_event_path(location), self.load_record(location).await?);
        let query =
            RangeQuery { core, start: RangeStart::Index(index), end_slot: Slot::MAX, max_count: 1 };
        let page = record.proof.verify(&record.head.header, parameters, &query);
        let range =
            page.ok().map(|page| page.range).filter(|range| range.get_indices().eq([index]));
        Ok((record, range.ok_or(ArchiveError::Damaged(path))?))
    }

    /// Returns the unverified locations of the events that have certified `key`, of which there is one.
    pub(super) async fn load_locations(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<Location>, ArchiveError> {
        let path = self.get_key_path(key);
        let locations = match key {
            GuaranteeKey::Report(_) => vec![self.load_value(&path, LOCATION_LEN).await?],
            _ => self.load_value(&path, 1 + 16 * LOCATION_LEN).await?,
        };
        Some(locations).filter(|each| !each.is_empty()).ok_or(ArchiveError::Damaged(path))
    }

    pub(super) async fn load_voter_keys(
        &self,
        hash: &Hash,
    ) -> Result<Vec<KeyAnnouncement>, ArchiveError> {
        let path = self.get_voter_keys_path(hash);
        let keys = self.load_value(&path, MAX_METADATA_LEN).await?;
        Some(keys).filter(|keys| compute_hash(keys) == *hash).ok_or(ArchiveError::Damaged(path))
    }

    /// Returns the hash of `keys`, and writes them unless that is `saved_hash` and their object exists.
    pub(super) async fn save_voter_keys(
        &self,
        keys: Vec<KeyAnnouncement>,
        saved_hash: Option<Hash>,
    ) -> Result<Hash, ArchiveError> {
        let hash = compute_hash(&keys);
        let path = self.get_voter_keys_path(&hash);
        let is_saved = saved_hash == Some(hash)
            && self.get_range(&path, 0..1).await.is_ok_and(|bytes| !bytes.is_empty());
        if !is_saved {
            self.put_value(&path, codec::encode(&keys)).await?;
        }
        Ok(hash)
    }

    pub(super) async fn load_progress(
        &self,
        core: CoreIndex,
    ) -> Result<ArchiveProgress, ArchiveError> {
        let path = self.get_progress_path(core);
        let (fields, checksum): (EncodedProgress, Hash) =
            self.load_value(&path, 16 * MAX_METADATA_LEN).await?;
        let is_intact = compute_hash(&(core, &fields)) == checksum;
        let (selection, indices, ranges) = fields;
        if !is_intact || ranges.iter().flatten().any(Range::is_empty) {
            return Err(ArchiveError::Damaged(path));
        }
        let [pending, lost] = ranges.map(RangeSet::from_iter);
        Ok(ArchiveProgress { selection, indices, pending, lost })
    }

    pub(super) async fn save_progress(
        &self,
        core: CoreIndex,
        ArchiveProgress { selection, indices, pending, lost }: &ArchiveProgress,
    ) -> Result<(), ArchiveError> {
        let ranges = [pending, lost].map(|set| Vec::from_iter(set.iter().cloned()));
        let fields: EncodedProgress = (*selection, indices.clone(), ranges);
        let value = codec::encode(&(&fields, compute_hash(&(core, &fields))));
        self.put_value(&self.get_progress_path(core), value).await
    }
}
