//! The end of a bundle, filled in any order with segments that are verified already.

use std::collections::BTreeMap;

use bytes::BytesMut;

use super::{BundlePrefix, Mappings, VerifiedBundle, list_imports};
use crate::{Package, ProvenSegment, Reason, SEGMENT_LEN, SegmentId, codec::Encode};

/// The imported segments of one package, at their positions in its bundle.
pub struct ImportBuffer {
    package: Package,
    mappings: Mappings,
    /// In bundle order.
    ids: Vec<SegmentId>,
    entries: BTreeMap<SegmentId, Entry>,
    missing_count: usize,
    /// Empty once `bundle` has the segments.
    segments: BytesMut,
    bundle: Option<VerifiedBundle>,
}

#[derive(Default)]
struct Entry {
    /// A package can repeat an import.
    positions: Vec<usize>,
    /// Encoded, and present once the segment has been inserted.
    proof: Option<Vec<u8>>,
}

/// The part of a bundle's allocation that follows the extrinsics.
pub struct ImportRegion {
    package: Package,
    bytes: BytesMut,
}

impl ImportRegion {
    /// Takes that part from `prefix`.
    pub fn split_from(prefix: &mut BundlePrefix) -> Self {
        let package = prefix.package.clone();
        Self { bytes: prefix.bytes.split_off(package.imports_offset()), package }
    }
}

impl ImportBuffer {
    /// Creates an empty buffer in `region`. The caller vouches for the roots in `mappings`.
    pub fn new(region: ImportRegion, mappings: Mappings) -> Result<Self, Reason> {
        let ImportRegion { package, bytes: segments } = region;
        let ids = list_imports(&package, &mappings)?;
        let mut entries = BTreeMap::<_, Entry>::new();
        for (position, &id) in ids.iter().enumerate() {
            entries.entry(id).or_default().positions.push(position);
        }
        let missing_count = entries.len();
        Ok(Self { package, mappings, ids, entries, missing_count, segments, bundle: None })
    }

    /// Returns the distinct imports in ascending order.
    pub fn list_ids(&self) -> Vec<SegmentId> {
        self.entries.keys().copied().collect()
    }

    /// Returns the number of distinct imports that have not been inserted.
    pub fn missing_count(&self) -> usize {
        self.missing_count
    }

    /// Returns whether segment `id` has been inserted.
    pub fn contains(&self, id: &SegmentId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.proof.is_some())
    }

    /// Copies `segment` to its positions, if the package imports it.
    pub fn insert(&mut self, segment: &ProvenSegment) {
        let Some(Entry { positions, proof: proof @ None }) = self.entries.get_mut(&segment.id())
        else {
            return;
        };
        for &position in &*positions {
            let range = position * SEGMENT_LEN..(position + 1) * SEGMENT_LEN;
            self.segments.resize(self.segments.len().max(range.end), 0);
            self.segments[range].copy_from_slice(segment.data());
        }
        *proof = Some(segment.proof().encode());
        self.missing_count -= 1;
    }

    /// Returns the segments `ids` and their proofs as in a CE 148 reply, if it has all of them.
    pub fn encode_reply(&self, ids: &[SegmentId]) -> Option<[Vec<u8>; 2]> {
        let all = self.bundle.as_ref().map_or(self.segments.as_chunks().0, VerifiedBundle::imports);
        let find_parts = |id| {
            let entry = self.entries.get(id)?;
            Some((&all.get(entry.positions[0])?[..], entry.proof.as_deref()?))
        };
        let (segments, proofs): (Vec<_>, Vec<_>) =
            ids.iter().map(find_parts).collect::<Option<_>>()?;
        Some([segments.concat(), proofs.concat()])
    }

    /// Returns the bundle that starts with `prefix`. It hashes no import again, and copies none if
    /// its region was split from `prefix`.
    pub fn join(&mut self, prefix: BundlePrefix) -> Result<VerifiedBundle, Reason> {
        prefix.check_extrinsics()?;
        let BundlePrefix { package, mut bytes, .. } = prefix;
        if package.hash() != self.package.hash() || bytes.len() != package.imports_offset() {
            return Err(Reason::Malformed);
        }
        let proofs = self.ids.iter().map(|id| self.entries[id].proof.as_deref());
        let proofs: Vec<_> = proofs.collect::<Option<_>>().ok_or(Reason::Malformed)?;
        let bundle = self.bundle.get_or_insert_with(|| {
            bytes.unsplit(std::mem::take(&mut self.segments));
            proofs.iter().for_each(|proof| bytes.extend_from_slice(proof));
            VerifiedBundle { package, mappings: self.mappings.clone(), encoded: bytes.freeze() }
        });
        Ok(bundle.clone())
    }
}
