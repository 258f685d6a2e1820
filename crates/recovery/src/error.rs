//! The crate's error type.

use std::time::Duration;

use coreguard_protocol::{
    EpochIndex, Reason, Refusal, SegmentTreeRoot, Slot, WorkPackageHash, hex::to_hex,
    messages::MAX_REQUESTED_SEGMENTS,
};

/// Why a fetch failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants and their fields")]
pub enum Error {
    #[error("package {} has expired: its retention ended at slot {expiry_slot}", to_hex(.package))]
    Expired { package: WorkPackageHash, expiry_slot: Slot },
    #[error("segment index {index} is not below the export count {export_count}")]
    SegmentIndexOutOfRange { index: u16, export_count: u16 },
    #[error("shard index {index} is not below the shard count {shard_count}")]
    ShardIndexOutOfRange { index: u16, shard_count: u16 },
    #[error("{0} distinct segments exceed the limit of {MAX_REQUESTED_SEGMENTS} per fetch")]
    TooManySegments(usize),
    #[error("a segment selection has no guarantee")]
    NoGuarantee,
    #[error(
        "package {} is unavailable: {actual} of the {required} required shards were received",
        to_hex(.package)
    )]
    Unavailable { package: WorkPackageHash, actual: usize, required: usize },
    #[error("package {} could not be read because {busy_count} validators are overloaded; retry later", to_hex(.package))]
    Busy { package: WorkPackageHash, busy_count: usize },
    #[error(
        "the guarantors of package {} committed to shards that are not a valid encoding",
        to_hex(.package)
    )]
    InvalidEncoding { package: WorkPackageHash },
    #[error("no package with segments root {} has enough reachable holders", to_hex(.0))]
    RootUnavailable(SegmentTreeRoot),
    #[error("{actual} validators sent a valid assurance, but the quorum is {quorum}")]
    NoQuorum { actual: usize, quorum: usize },
    #[error("{actual} validators named the roots of expired packages, but {quorum} must")]
    TooFewRoots { actual: usize, quorum: usize },
    #[error(
        "too few validators answered the lookup, so the data may exist; check the connection to the network"
    )]
    Unreachable,
    #[error("the validators that answered the lookup have not synced the retention window")]
    NotSynced,
    #[error("no known schedule record covers epoch {0}")]
    UnknownEpoch(EpochIndex),
    #[error("the fetch waited for other fetches until its timeout of {0:?}")]
    Overloaded(Duration),
}

/// The refusal of a package whose imports failed with this error.
impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::Expired { .. } => Reason::Expired,
            Error::SegmentIndexOutOfRange { .. } | Error::ShardIndexOutOfRange { .. } => {
                Reason::IndexOutOfRange
            }
            Error::TooManySegments(_) => Reason::Oversize,
            Error::NoGuarantee => Reason::UnknownRoot,
            Error::Unavailable { .. }
            | Error::InvalidEncoding { .. }
            | Error::RootUnavailable(_)
            | Error::TooFewRoots { .. }
            | Error::Unreachable => Reason::ImportsUnavailable,
            Error::NoQuorum { .. } => Reason::NoQuorum,
            Error::NotSynced => Reason::NotSynced,
            Error::UnknownEpoch(_) => Reason::UnknownEpoch,
            Error::Overloaded(_) | Error::Busy { .. } => Reason::Overloaded,
        }
        .into()
    }
}
