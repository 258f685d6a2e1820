//! The encoded packages that must outlive their shards, because retained reports name their hashes.

use std::sync::Arc;

use bytes::Buf;

use super::ExpiredRoots;
use crate::sections::Sections;
use crate::{Error, Hash, Key};

const NAME_PREFIX: &str = "parent-packages-";
/// A value starts with its chunk's index, which keeps the sorted rows of a package in order.
const INDEX_LEN: usize = size_of::<u16>();
const CHUNK_LEN: usize = size_of::<Hash>() - INDEX_LEN;

/// Packages by hash, as chunks in files of the format of [`ExpiredRoots`].
pub struct ParentPackages(ExpiredRoots);

impl ParentPackages {
    pub(crate) fn open(sections: Arc<Sections>, span_slots: u32) -> Self {
        Self(ExpiredRoots::open_with_prefix(sections, span_slots, NAME_PREFIX))
    }

    /// Keeps `encoded`, of under 1.9 MB, as long as the records of `anchor_slot`. It is served from
    /// memory until [`Self::maintain`] has written it.
    pub fn add_package(&self, package_hash: Hash, encoded: &[u8], anchor_slot: u32) {
        let data = [&(encoded.len() as u32).to_be_bytes(), encoded].concat();
        let values = data.chunks(CHUNK_LEN).zip(0..=u16::MAX).map(|(chunk, index)| {
            let mut value = Hash::default();
            value[..INDEX_LEN].copy_from_slice(&index.to_be_bytes());
            value[INDEX_LEN..][..chunk.len()].copy_from_slice(chunk);
            value
        });
        self.0.add_values(Key::Package(package_hash), values, anchor_slot);
    }

    /// Returns the last anchor slot for which the package with `package_hash` is kept, and its encoding.
    pub fn find_package(&self, package_hash: Hash) -> Result<Option<(u32, Vec<u8>)>, Error> {
        let decode_values = |(anchor_slot, values): (u32, Vec<Hash>)| {
            let data = Vec::from_iter(values.iter().flat_map(|value| &value[INDEX_LEN..]).copied());
            let mut data = &data[..];
            let len = data.try_get_u32().ok()?;
            Some((anchor_slot, data.get(..len as usize)?.to_vec()))
        };
        Ok(self.0.read_newest_values(Key::Package(package_hash))?.and_then(decode_values))
    }

    /// Removes the packages that only slots before `anchor_slot_end` need, and writes the added ones.
    pub fn maintain(&self, anchor_slot_end: u32) -> Result<(), Error> {
        self.0.remove_before(anchor_slot_end).and(self.save_packages())
    }

    /// Writes the added packages.
    pub fn save_packages(&self) -> Result<(), Error> {
        self.0.save_values()
    }

    /// Returns the chunks in the readable files, or `None` if a read has found damage. The count falls
    /// only by expiry and by loss.
    pub fn count_saved_chunks(&self) -> Option<u64> {
        self.0.count_saved_rows()
    }
}
