//! Requests for guarantees, shards and segments.
//!
//! These streams resolve repeated keys and expired parents:
//!
//! ```text
//! CE 225 Survey key
//! --> Key ++ Position (continue after it)
//! <-- len++[Position] of the reports whose shard is held, ascending; fewer than 256 is the last page
//!
//! CE 247 Package
//! --> Work-Package Hash ++ Erasure-Root
//! <-- Work-Package, if the acceptor has refined it recently, holds a shard 0 that starts with it,
//!     or keeps it as a parent
//!
//! CE 251 Confirm holdings, over a range of slots as in CE 208
//! --> First Position ++ Last Position (included) ++ len++[Core Index] (ascending) ++ Hash
//! <-- 1 (u8) if the hash is H([Report Hash]) of the at most 512 reports whose shard is held, or else 0
//!
//! CE 253 Expired roots, kept for one retention period after a package expires
//! --> len++[1 (u8) ++ Work-Package Hash ++ Core Index ++ Anchor Slot, or 2 (u8) ++ Segments-Root], at most 16
//! <-- len++[len++[Segments-Root]]: for each key, up to two roots of expired reports. They are those of the
//!     ledger's certified entries, or without one, those whose shard was held.
//!
//! CE 218 Deleted exporter, kept as long as the roots of CE 253
//! --> Segments-Root
//! <-- Option<Anchor Slot>: that of the newest report with this root whose shard was deleted
//!
//! CE 219 Check repeated hashes
//! --> [Anchor Slot ++ Work-Package Hash], at most 512
//! <-- len++[Is Repeated (u8)], in the same order: 1 if a report with that hash and another anchor slot
//!     has its shard held, or is among those of CE 253
//! ```

use std::fmt;

use super::ListPosition;
use crate::{
    CoreIndex, ErasureRoot, ReportGuarantee, RootIdentifier, SegmentTreeRoot, Slot,
    VerifiedGuarantee, WorkPackageHash, WorkReportHash,
    codec::{Decode, Encode},
    hex::to_hex,
};

/// The most segment shards in one request: each of 3,072 imports and its proof page.
pub const MAX_REQUESTED_SEGMENT_SHARDS: usize = 6_144;

/// The most whole segments in one request.
pub const MAX_REQUESTED_SEGMENTS: usize = 3_072;

/// The most keys in one lookup.
pub const MAX_GUARANTEE_KEYS: usize = 1_024;

/// The most keys in one request for expired roots. Each key costs a search of several files.
pub const MAX_EXPIRED_KEYS: usize = 16;

/// A bound on that request and on its reply, which has up to two roots for each key.
pub const MAX_EXPIRED_ROOTS_LEN: usize = 1 + MAX_EXPIRED_KEYS * (1 + 2 * 32);

/// The most guarantees in one [`GuaranteeLookup`].
pub const MAX_GUARANTEES_PER_KEY: usize = 4;

/// The most entries in the reply to a [`SurveyRequest`]. A reply with fewer is the last.
pub const MAX_HOLDINGS: usize = 256;

/// A bound on that reply.
pub const MAX_HOLDINGS_LEN: usize = MAX_HOLDINGS * 36 + 2;

/// A bound on any encoded request of this module.
pub const MAX_READ_REQUEST_LEN: usize = MAX_REQUESTED_SEGMENT_SHARDS * 36;

/// Names one shard of one package.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ShardRequest {
    pub erasure_root: ErasureRoot,
    pub shard_index: u16,
}

/// Names segment shards within one shard. Proof pages follow the exports in index order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SegmentShardsRequest {
    pub shard: ShardRequest,
    pub segment_indices: Vec<u16>,
}

/// Names whole exported segments.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SegmentsRequest {
    pub segments_root: SegmentTreeRoot,
    pub segment_indices: Vec<u16>,
}

/// Names a work package, and the shards of a bundle that should start with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct PackageRequest {
    pub package_hash: WorkPackageHash,
    pub erasure_root: ErasureRoot,
}

/// What a guarantee is looked up by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[allow(missing_docs)]
pub enum GuaranteeKey {
    Report(WorkReportHash),
    Package(WorkPackageHash),
    SegmentsRoot(SegmentTreeRoot),
}

impl GuaranteeKey {
    /// Returns whether `guarantee` has this key.
    pub fn is_match(self, guarantee: &VerifiedGuarantee) -> bool {
        match self {
            Self::Report(hash) => hash == guarantee.report_hash(),
            Self::Package(hash) => hash == guarantee.package_hash(),
            Self::SegmentsRoot(root) => root == guarantee.segments_root(),
        }
    }
}

impl fmt::Display for GuaranteeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Report(hash) => write!(formatter, "report {}", to_hex(hash)),
            Self::Package(hash) => write!(formatter, "package {}", to_hex(hash)),
            Self::SegmentsRoot(root) => write!(formatter, "segments root {}", to_hex(root)),
        }
    }
}

impl From<RootIdentifier> for GuaranteeKey {
    fn from(root: RootIdentifier) -> Self {
        match root {
            RootIdentifier::Direct(segments_root) => Self::SegmentsRoot(segments_root),
            RootIdentifier::Indirect(package_hash) => Self::Package(package_hash),
        }
    }
}

/// What the roots of expired reports are looked up by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub enum ExpiredKey {
    /// `core` and `anchor_slot` are the package's own, and select the guarantors that may sign it.
    #[codec(index = 1)]
    Package { hash: WorkPackageHash, core: CoreIndex, anchor_slot: Slot },
    #[codec(index = 2)]
    SegmentsRoot(SegmentTreeRoot),
}

/// A validator's answer for one [`GuaranteeKey`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum GuaranteeLookup {
    /// Matching guarantees of distinct reports, newest first.
    Found(Vec<ReportGuarantee>),
    /// No retained guarantee matches.
    Unknown,
    /// None matches, but the validator has not synced the whole retention window.
    NotSynced,
}

/// Asks which reports with `key` a validator holds its shard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct SurveyRequest {
    pub key: GuaranteeKey,
    pub after: ListPosition,
}
