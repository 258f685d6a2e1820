//! JAM's erasure coding, Merkle trees and shard proofs.
//!
//! A guarantor wraps its exported segments in [`Exports`] and calls [`EncodedPackage::encode`].
//! To send shards before they are hashed, it builds [`BundleShards`] and [`SegmentShards`] itself.
//! An assurer checks its [`Shard`] against a [`Commitment`]. A reader passes any
//! `recovery_threshold` shards to [`Code::decode`] or [`Code::decode_segments`], and checks the
//! result with [`verify_encoding`] or [`verify_segments`].
//!
//! ```
//! use bytes::Bytes;
//! use coreguard_coding::{Code, Commitment, EncodedPackage, Exports, verify_encoding};
//!
//! let code = Code::new(6, 3)?;
//! let bundle = Bytes::from_static(b"a work-package bundle");
//! let exports = Exports::new(Bytes::new())?;
//! let package = EncodedPackage::encode(code, &bundle, &exports);
//! let erasure_root = package.erasure_root();
//! let commitment = Commitment { code, erasure_root, bundle_len: bundle.len(), export_count: 0 };
//!
//! let shards = [1, 4, 5].map(|index| (index, package.get_shard(index).unwrap()));
//! let mut verified = Vec::new();
//! for (index, shard) in &shards {
//!     shard.verify(&commitment, *index)?;
//!     verified.push((*index, &shard.bundle_shard[..]));
//! }
//! let decoded = Bytes::from(code.decode(&verified)?).slice(..commitment.bundle_len);
//! verify_encoding(&commitment, &decoded, &exports)?;
//! assert_eq!(decoded, bundle);
//! # Ok::<(), coreguard_coding::Error>(())
//! ```

#[cfg(feature = "allocator")]
mod allocator;
mod blake2b;
mod code;
mod error;
mod error_location;
mod justification;
mod matrix;
mod merkle;
mod overlap;
mod package;
mod parallel;
mod reed_solomon;
mod rows;
mod segments;
mod shard;
mod simd;

#[cfg(feature = "allocator")]
pub use allocator::{Allocator, configure_allocator, configure_short_lived_allocator};
pub use blake2b::hash_many;
pub use code::Code;
pub use error::Error;
pub use overlap::{MIN_OVERLAP_LEN, restore_overlap};
pub use package::{EncodedPackage, ErasureTree, verify_encoding};
pub use parallel::{count_threads, run_with_threads, run_workers, start_helper_threads};
pub use rows::{BundleShards, SegmentShards};
pub use segments::{
    Exports, ProofPage, SEGMENTS_PER_PAGE, SegmentClaim, count_proof_pages, get_segment_proof_len,
    verify_segments,
};
pub use shard::{
    Commitment, HashedBundleShard, Shard, ShardClaim, ShardDigest, justify_bundle_shard,
    justify_segment_shards, verify_bundle_shard, verify_segment_shard, verify_shards,
};
pub use simd::SimdLevel;

/// A Blake2b-256 digest.
pub type Hash = [u8; HASH_LEN];

/// Length of an exported segment in bytes.
pub const SEGMENT_LEN: usize = 4104;

const HASH_LEN: usize = 32;
const ZERO_HASH: Hash = [0; HASH_LEN];
