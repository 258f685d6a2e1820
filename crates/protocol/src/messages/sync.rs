//! Messages with which validators and clients catch up.

pub use crate::schedule::RecordDelta;
use crate::{
    CoreIndex, EpochIndex, Parameters, Slot, VerifiedGuarantee, WorkReportHash,
    codec::{Decode, Encode},
};

/// The most entries in one [`ListResponse`].
pub const MAX_LISTED_GUARANTEES: usize = 4_096;
/// The most pairs of a slot and a core whose index rows one request may make a validator scan.
const MAX_SCANNED_CORE_SLOTS: Slot = 1 << 20;

/// A bound on an encoded [`ListResponse`].
pub const MAX_LIST_RESPONSE_LEN: usize = MAX_LISTED_GUARANTEES * 40;

/// A bound on an encoded set of validator indices.
pub const MAX_INDEX_SET_LEN: usize = 2 + 2 * crate::parameters::MAX_VALIDATOR_COUNT as usize;

/// A bound on an encoded certificate.
pub const MAX_CERTIFICATE_LEN: usize = 8 + 66 * crate::parameters::MAX_VALIDATOR_COUNT as usize;

/// A bound on an encoded `RecordList` on the wire.
pub const MAX_RECORD_LIST_LEN: usize = 8 << 20;

/// The most records in one `RecordList` on the wire.
pub const MAX_LISTED_RECORDS: usize = 32;

/// Asks for the records that cover the epochs from `first_epoch` up to, and excluding, `end_epoch`.
///
/// The reply starts with the changes of authority from `gap_start` on, and may stop early. If the
/// acceptor's schedule ends inside the gap, its last record is sent instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ScheduleRequest {
    /// The end of the initiator's last record before `first_epoch`.
    pub gap_start: EpochIndex,
    pub first_epoch: EpochIndex,
    pub end_epoch: EpochIndex,
}

/// What a validator says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeStatus {
    /// Its clock, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// The first epoch that its schedule does not cover.
    pub schedule_end_epoch: EpochIndex,
    /// The oldest anchor slot that it signs, or `None` while it is syncing and signs nothing.
    pub first_signable_anchor: Option<Slot>,
    /// It has fetched the guarantees that its peers hold for all anchor slots from this one on.
    pub first_synced_anchor: Slot,
}

/// A validator's view of the time from which slots are counted, in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NetworkTime {
    /// As in [`NodeStatus`]: at least its wall clock and `floor_ms`.
    pub time_ms: u64,
    /// A time that two thirds of the validators confirmed, or else 0, plus the time for which it has
    /// run since.
    pub floor_ms: u64,
}

/// What a validator says about its process.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ProcessInfo {
    /// For how long it has been serving streams, by a monotonic clock.
    pub uptime_ms: u64,
    /// The release that it runs.
    pub version: String,
}

/// One guarantee's position in the order of listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[allow(missing_docs)]
pub struct ListPosition {
    pub anchor_slot: Slot,
    pub report_hash: WorkReportHash,
}

impl ListPosition {
    /// Returns the first position of `anchor_slot`.
    pub fn from_slot(anchor_slot: Slot) -> Self {
        Self { anchor_slot, report_hash: WorkReportHash::default() }
    }
}

impl From<&VerifiedGuarantee> for ListPosition {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        Self { anchor_slot: guarantee.anchor_slot(), report_hash: guarantee.report_hash() }
    }
}

/// Asks for the guarantees anchored from `first_slot` up to, and excluding, `end_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ListRequest {
    pub first_slot: Slot,
    pub end_slot: Slot,
    /// Lists one core only. The range is then limited to [`Self::get_max_core_slots`].
    pub core: Option<CoreIndex>,
    /// Continues after the last entry of the previous response.
    pub after: Option<ListPosition>,
}

impl ListRequest {
    /// Returns the most slots that a request for one core may span. A validator scans the rows of
    /// every core to answer it, so the page size alone does not bound its work.
    pub fn get_max_core_slots(parameters: &Parameters) -> Slot {
        MAX_SCANNED_CORE_SLOTS / Slot::from(parameters.core_count())
    }
}

/// A page of a listing. It is the last if it has fewer than [`MAX_LISTED_GUARANTEES`] entries.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ListResponse {
    /// Whether the validator has synced the whole requested range.
    pub is_synced: bool,
    /// Entries in ascending order.
    pub entries: Vec<ListPosition>,
}
