//! The start of a bundle, as one source delivers it.

use std::{iter::Peekable, ops::Range, sync::OnceLock, vec};

use bytes::BytesMut;
use coreguard_coding::hash_many;
use rangemap::RangeSet;

use super::{Mappings, VerifiedBundle};
use crate::{Hash, Package, Reason, Refusal};

/// Extrinsics up to this length are hashed together at the end, one per SIMD lane, which takes a
/// fifth of the CPU time. A longer one would delay that, so it is hashed while it arrives.
const MAX_BATCH_HASHED_LEN: usize = 1 << 20;

/// A package and the bytes that follow it in its bundle, in the buffer that becomes the bundle.
/// They may arrive in any order.
pub struct BundlePrefix {
    pub(super) package: Package,
    /// Zero outside `received`.
    pub(super) bytes: BytesMut,
    received: RangeSet<usize>,
    /// The long extrinsics that are incomplete. `hasher` has absorbed the start of the first.
    long_extrinsics: Peekable<vec::IntoIter<(Range<usize>, Hash)>>,
    hasher: blake2b_simd::State,
    has_valid_extrinsics: OnceLock<bool>,
}

impl BundlePrefix {
    /// Allocates the whole bundle of `package`, and appends the package.
    pub fn new(package: Package) -> Self {
        let mut bytes = BytesMut::with_capacity(package.max_bundle_len());
        bytes.extend_from_slice(package.encoded());
        let long_extrinsics: Vec<_> = locate_extrinsics(&package).filter(is_long).collect();
        Self {
            package,
            received: std::iter::once(0..bytes.len()).collect(),
            bytes,
            long_extrinsics: long_extrinsics.into_iter().peekable(),
            hasher: create_hasher(),
            has_valid_extrinsics: OnceLock::new(),
        }
    }

    /// Returns the unverified bytes up to the last that has arrived. Those in gaps are zero.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Writes `part` at `offset`, and returns the ranges that were missing. It changes no byte that
    /// has arrived before. The caller bounds the end of `part`.
    pub fn insert(&mut self, offset: usize, part: &[u8]) -> Vec<Range<usize>> {
        let hashed_len = self.get_contiguous_len();
        let gaps = Vec::from_iter(self.received.gaps(&(offset..offset + part.len())));
        for gap in &gaps {
            self.bytes.resize(self.bytes.len().max(gap.start), 0);
            let new_bytes = &part[gap.start - offset..gap.end - offset];
            match self.bytes.get_mut(gap.clone()) {
                Some(zeros) => zeros.copy_from_slice(new_bytes),
                None => self.bytes.extend_from_slice(new_bytes),
            }
            self.received.insert(gap.clone());
        }
        self.hash_long_extrinsics(hashed_len..self.get_contiguous_len());
        gaps
    }

    /// Returns the number of bytes before the first gap.
    fn get_contiguous_len(&self) -> usize {
        self.received.first().map_or(0, |range| range.end)
    }

    fn hash_long_extrinsics(&mut self, Range { start, end }: Range<usize>) {
        while let Some((range, hash)) = self.long_extrinsics.peek().filter(|(r, _)| r.start < end) {
            self.hasher.update(&self.bytes[range.start.max(start)..range.end.min(end)]);
            if end < range.end {
                break;
            }
            if self.hasher.finalize().as_bytes() != hash {
                self.has_valid_extrinsics = false.into();
            }
            self.hasher = create_hasher();
            self.long_extrinsics.next();
        }
    }

    /// Checks that there is no gap, and that the extrinsics are complete and match their hashes.
    /// Only the first call hashes.
    pub fn check_extrinsics(&self) -> Result<(), Reason> {
        if self.received.len() > 1 || self.bytes.len() < self.package.imports_offset() {
            return Err(Reason::Malformed);
        }
        let short_extrinsics = locate_extrinsics(&self.package).filter(|entry| !is_long(entry));
        let is_valid =
            self.has_valid_extrinsics.get_or_init(|| has_hashes(&self.bytes, short_extrinsics));
        if *is_valid { Ok(()) } else { Err(Reason::BadExtrinsic) }
    }

    /// As [`VerifiedBundle::verify`], for a prefix that is the whole bundle.
    pub fn verify(self, mappings: Mappings) -> Result<VerifiedBundle, Refusal> {
        self.check_extrinsics()?;
        VerifiedBundle::verify_imports(self.package, mappings, self.bytes.freeze())
    }
}

/// Returns the range of each extrinsic in the bundle of `package`, and its hash.
pub(super) fn locate_extrinsics(package: &Package) -> impl Iterator<Item = (Range<usize>, Hash)> {
    package.extrinsic_specs().scan(package.encoded().len(), |end, spec| {
        let start = std::mem::replace(end, *end + spec.len as usize);
        Some((start..*end, spec.hash.0))
    })
}

/// Returns whether each range of `bytes` in `expected` has its hash.
pub(super) fn has_hashes(
    bytes: &[u8],
    expected: impl Iterator<Item = (Range<usize>, Hash)>,
) -> bool {
    let (inputs, hashes): (Vec<_>, Vec<_>) =
        expected.map(|(range, hash)| (&bytes[range], hash)).unzip();
    hash_many(&inputs) == hashes
}

fn is_long((range, _): &(Range<usize>, Hash)) -> bool {
    range.len() > MAX_BATCH_HASHED_LEN
}

fn create_hasher() -> blake2b_simd::State {
    blake2b_simd::Params::new().hash_length(size_of::<Hash>()).to_state()
}
