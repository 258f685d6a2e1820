//! Bundles whose extrinsics and imports match their commitments: the only input that refine takes.

mod imports;
mod prefix;

use bytes::Bytes;
use coreguard_coding::{SegmentClaim, verify_segments};
pub use imports::{ImportBuffer, ImportRegion};
use jam_types::VecMap;
pub use prefix::BundlePrefix;
use prefix::{has_hashes, locate_extrinsics};

use crate::{
    Hash, Package, ProvenSegment, Reason, Refusal, RootIdentifier, SEGMENT_LEN, SegmentId,
    SegmentTreeRoot, WorkPackageHash, codec,
};

/// The segments root of each package that is imported by hash.
pub type Mappings = VecMap<WorkPackageHash, SegmentTreeRoot>;

/// A package with its extrinsics, imported segments and their proofs, all verified.
///
/// A package and its mappings have exactly one such bundle, so its bytes are canonical.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    package: Package,
    mappings: Mappings,
    encoded: Bytes,
}

impl VerifiedBundle {
    /// Checks that `encoded` is the bundle of `package`. The caller vouches for the roots in
    /// `mappings`; their keys are checked here.
    pub fn verify(package: Package, mappings: Mappings, encoded: Bytes) -> Result<Self, Refusal> {
        if !encoded.starts_with(package.encoded()) || encoded.len() < package.imports_offset() {
            return Err(Reason::Malformed.into());
        }
        if !has_hashes(&encoded, locate_extrinsics(&package)) {
            return Err(Reason::BadExtrinsic.into());
        }
        Self::verify_imports(package, mappings, encoded)
    }

    /// The caller has checked the package and the extrinsics in `encoded`.
    fn verify_imports(
        package: Package,
        mappings: Mappings,
        encoded: Bytes,
    ) -> Result<Self, Refusal> {
        let ids = list_imports(&package, &mappings)?;
        let bundle = Self { package, mappings, encoded };
        let mut encoded_proofs =
            bundle.encoded.get(bundle.get_proofs_offset()..).ok_or(Reason::Malformed)?;
        let proofs = (ids.iter().map(|_| codec::decode_prefix(&mut encoded_proofs)))
            .collect::<Result<Vec<Vec<Hash>>, _>>()?;
        if !encoded_proofs.is_empty() {
            return Err(Reason::Malformed.into());
        }
        let claims: Vec<_> = (ids.into_iter().zip(bundle.imports()).zip(&proofs))
            .map(|(((root, index), segment), proof)| SegmentClaim {
                root: root.0,
                index,
                segment,
                proof,
            })
            .collect();
        if verify_segments(&claims).contains(&false) {
            return Err(Reason::BadImportProof.into());
        }
        Ok(bundle)
    }

    /// Returns the package.
    pub fn package(&self) -> &Package {
        &self.package
    }

    /// Returns the mappings that the imports were verified with.
    pub fn mappings(&self) -> &Mappings {
        &self.mappings
    }

    /// Returns the bundle's bytes.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Iterates over the extrinsics of all work items.
    pub fn extrinsics(&self) -> impl Iterator<Item = &[u8]> {
        locate_extrinsics(&self.package).map(|(range, _)| &self.encoded[range])
    }

    /// Returns the imported segments of all work items.
    pub fn imports(&self) -> &[[u8; SEGMENT_LEN]] {
        self.encoded[self.package.imports_offset()..self.get_proofs_offset()].as_chunks().0
    }

    /// As [`Self::imports`], with their proofs. It verifies them again.
    pub fn list_proven_imports(&self) -> Vec<ProvenSegment> {
        let ids = list_imports(&self.package, &self.mappings).expect("the mappings are verified");
        let segments = self.encoded.slice_ref(self.imports().as_flattened());
        ProvenSegment::verify_reply(
            &ids,
            (segments, self.encoded.slice(self.get_proofs_offset()..)),
        )
        .expect("the imports are verified")
    }

    fn get_proofs_offset(&self) -> usize {
        self.package.imports_offset() + self.package.import_count() * SEGMENT_LEN
    }
}

/// Returns the imports of `package` in bundle order, if `mappings` has exactly the keys that they use.
fn list_imports(package: &Package, mappings: &Mappings) -> Result<Vec<SegmentId>, Reason> {
    let ids = package.contents().import_specs().map(|import| match import.root {
        RootIdentifier::Direct(root) => Some((root, import.index)),
        RootIdentifier::Indirect(hash) => Some((*mappings.get(&hash)?, import.index)),
    });
    let has_exact_keys = mappings.keys().eq(&package.get_imported_packages());
    ids.collect::<Option<_>>().filter(|_| has_exact_keys).ok_or(Reason::BadMappings)
}
