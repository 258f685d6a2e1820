//! The plain data types of the public API.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;

use crate::Identity;
use crate::record::Layout;
use crate::sections::Location;

/// A 256-bit hash.
pub type Hash = [u8; 32];

/// An anchor slot and a report hash. Reports are listed in this order.
pub type Position = (u32, Hash);

/// The parameters of [`Store::open`](crate::Store::open).
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The data directory. It is created if absent.
    pub directory: PathBuf,
    /// The owner of the directory.
    pub identity: Identity,
    /// The retention window. A section spans an eighth of it.
    pub retention_slots: u32,
}

/// Thresholds. Tests lower them to reach flushes and merges with few records.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The mean number of records that are indexed in memory before a flush.
    pub flush_records: usize,
    /// The largest run that a merge may produce. A lookup of an old or absent key reads every run.
    pub max_run_records: u64,
    /// The rows that one [`Store::maintain`](crate::Store::maintain) merges. A record has five.
    pub merge_step_rows: u64,
    /// The total of the rebuilt runs that stay in memory while the disk refuses them.
    pub max_memory_records: u64,
    /// The size at which a section is closed.
    pub section_bytes: u32,
    /// The length from which a record is written and verified without the page cache.
    pub direct_record_bytes: usize,
    /// The disk counts as failing while one write or sync has taken this long.
    pub max_write_duration: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            flush_records: 4096,
            max_run_records: 384 << 20,
            merge_step_rows: 1 << 20,
            max_memory_records: 24 << 20,
            section_bytes: 2 << 30,
            direct_record_bytes: 32 << 10,
            max_write_duration: Duration::from_secs(10),
        }
    }
}

/// A guarantee and the keys that it is indexed by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub report_hash: Hash,
    pub package_hash: Hash,
    pub erasure_root: Hash,
    pub segments_root: Hash,
    pub core: u16,
    pub anchor_slot: u32,
    /// The encoded guarantee, opaque to the store.
    pub guarantee: Bytes,
}

impl Entry {
    pub(crate) fn get_position(&self) -> Position {
        (self.anchor_slot, self.report_hash)
    }
}

/// One validator's part of a package.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardData {
    /// The shard index, below `u16::MAX`.
    pub index: u16,
    pub bundle_shard: Bytes,
    /// The concatenated segment shards, `segment_shard_len` bytes each.
    pub segment_shards: Bytes,
    pub segment_shard_len: usize,
    /// `bundle_shard` ends with this many first bytes of `segment_shards`, which are stored once.
    /// Unless it is 0, the directory gets format version 2.
    pub overlap_len: usize,
    /// The encoded proof, opaque to the store.
    pub proof: Bytes,
}

/// The unit of [`Store::append`](crate::Store::append). A guarantee may be stored before its
/// shard: a later record with the same `report_hash` adds or repairs the shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub entry: Entry,
    pub shard: Option<ShardData>,
}

/// A lookup key. Only `Report` is unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    Report(Hash),
    Package(Hash),
    ErasureRoot(Hash),
    /// The all-zero root is not indexed.
    SegmentsRoot(Hash),
}

/// A verified entry, and the handle for reading its shard.
#[derive(Clone, Debug)]
pub struct StoredRecord {
    pub entry: Entry,
    pub(crate) location: Location,
    pub(crate) layout: Layout,
}

impl StoredRecord {
    /// Returns the index of the stored shard, or `None` if it is absent or known to be damaged.
    pub fn shard_index(&self) -> Option<u16> {
        self.layout.shard_index
    }

    /// Returns the number of segment shards that were stored.
    pub fn get_segment_count(&self) -> usize {
        self.layout.segments_len.checked_div(self.layout.segment_shard_len).unwrap_or(0)
    }

    /// Returns the length of the bundle shard.
    pub fn get_bundle_shard_len(&self) -> usize {
        self.layout.bundle_len
    }
}

/// What the index knows about one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub anchor_slot: u32,
    pub report_hash: Hash,
    pub core: u16,
    /// The index of the newest shard that is not known to be damaged.
    pub shard_index: Option<u16>,
}

/// The result of one [`Store::scrub`](crate::Store::scrub) step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// Records checked.
    pub record_count: u64,
    /// Bytes checked.
    pub byte_count: u64,
    /// Records that failed a check.
    pub damaged_count: u64,
    /// Whether the step reached the end of the last section. The next step starts at the first.
    pub is_cycle_complete: bool,
}

/// Counters for monitoring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Records in retained sections. A report whose shard came later counts twice.
    pub record_count: u64,
    pub section_count: u64,
    /// Bytes of records in retained sections.
    pub section_bytes: u64,
    /// Index files.
    pub run_count: u64,
    /// Bytes of index files.
    pub index_bytes: u64,
    /// Records that are indexed only in memory, and that a restart would replay.
    pub unflushed_count: u64,
    /// Records known to be damaged and not yet repaired.
    pub damaged_count: u64,
    /// Commits, writes, syncs and file creations that failed since the store was opened.
    pub failed_write_count: u64,
    /// Whether one has failed, and [`Store::maintain`](crate::Store::maintain) has not been able to
    /// commit a probe since. It is also true while a write or sync is stalled.
    pub is_failing: bool,
}
