//! The rows of the two index tables. Fields are big-endian, so byte order is the sort order.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Key row | fingerprint 8, inverted location 8, anchor slot 4 |
//! | Slot row | anchor slot 4, report hash 32, inverted location 8, core 2, shard index 2 |
//!
//! A fingerprint is the checksum of the key with seed salt + kind: 0 report, 1 package, 2 erasure
//! root, 3 segments root.

use bytes::{Buf, BufMut};

use crate::frame::{Salt, compute_checksum};
use crate::record::NO_SHARD;
use crate::sections::Location;
use crate::{Entry, Hash, Key, StoredRecord};

pub const KEY_ROW_LEN: usize = 20;
pub const SLOT_ROW_LEN: usize = 48;

/// Maps one key to one record. Rows sort by fingerprint, then newest record first.
#[derive(Clone, Copy)]
pub struct KeyRow {
    pub fingerprint: u64,
    pub location: Location,
    /// Leads to the [`SlotRow`], which names the report even if the record is unreadable.
    pub anchor_slot: u32,
}

/// Describes one record. Rows sort by anchor slot, then report hash, then newest record first.
#[derive(Clone, Copy)]
pub struct SlotRow {
    pub anchor_slot: u32,
    pub report_hash: Hash,
    pub location: Location,
    pub core: u16,
    pub shard_index: Option<u16>,
}

impl Key {
    /// The hash is salted so that a builder cannot construct colliding keys.
    pub(crate) fn compute_fingerprint(&self, salt: Salt) -> u64 {
        let (kind, hash) = match self {
            Key::Report(hash) => (0, hash),
            Key::Package(hash) => (1, hash),
            Key::ErasureRoot(hash) => (2, hash),
            Key::SegmentsRoot(hash) => (3, hash),
        };
        compute_checksum(salt.0.wrapping_add(kind), hash)
    }
}

impl Entry {
    /// Returns the keys that the entry is indexed by.
    pub(crate) fn get_keys(&self) -> impl Iterator<Item = Key> {
        let keys = [
            Key::Report(self.report_hash),
            Key::Package(self.package_hash),
            Key::ErasureRoot(self.erasure_root),
            Key::SegmentsRoot(self.segments_root),
        ];
        keys.into_iter().filter(|key| *key != Key::SegmentsRoot([0; 32]))
    }
}

impl KeyRow {
    pub fn encode(&self) -> [u8; KEY_ROW_LEN] {
        let mut row = [0; KEY_ROW_LEN];
        let mut output = &mut row[..];
        output.put_u64(self.fingerprint);
        output.put_u64(!self.location.0);
        output.put_u32(self.anchor_slot);
        row
    }

    pub fn decode(row: &[u8; KEY_ROW_LEN]) -> Self {
        let mut input = &row[..];
        Self {
            fingerprint: input.get_u64(),
            location: Location(!input.get_u64()),
            anchor_slot: input.get_u32(),
        }
    }
}

impl SlotRow {
    pub fn from_record(record: &StoredRecord) -> Self {
        let Entry { anchor_slot, report_hash, core, .. } = record.entry;
        let shard_index = record.shard_index();
        Self { anchor_slot, report_hash, location: record.location, core, shard_index }
    }

    /// Returns a row that sorts before (`fill` 0) or after (`fill` 0xff) the rows of one report.
    pub fn encode_bound((anchor_slot, report_hash): (u32, Hash), fill: u8) -> [u8; SLOT_ROW_LEN] {
        let mut row = [fill; SLOT_ROW_LEN];
        let mut output = &mut row[..];
        output.put_u32(anchor_slot);
        output.put_slice(&report_hash);
        row
    }

    pub fn encode(&self) -> [u8; SLOT_ROW_LEN] {
        let mut row = Self::encode_bound(self.get_position(), 0);
        let mut output = &mut row[4 + 32..];
        output.put_u64(!self.location.0);
        output.put_u16(self.core);
        output.put_u16(self.shard_index.unwrap_or(NO_SHARD));
        row
    }

    pub fn decode(row: &[u8; SLOT_ROW_LEN]) -> Self {
        let mut input = &row[..];
        let anchor_slot = input.get_u32();
        let mut report_hash = [0; 32];
        input.copy_to_slice(&mut report_hash);
        Self {
            anchor_slot,
            report_hash,
            location: Location(!input.get_u64()),
            core: input.get_u16(),
            shard_index: Some(input.get_u16()).filter(|&index| index != NO_SHARD),
        }
    }

    /// Returns the position of the report in listing order.
    pub fn get_position(&self) -> (u32, Hash) {
        (self.anchor_slot, self.report_hash)
    }
}
