//! Bundles whose extrinsics and imports match their commitments: the only input that refine takes.

use bytes::Bytes;
use coreguard_coding::{SegmentClaim, hash_many, verify_segments};
use jam_types::VecMap;

use crate::{
    Hash, Package, Reason, Refusal, RootIdentifier, SEGMENT_LEN, SegmentTreeRoot, WorkPackageHash,
    codec,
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
        if !mappings.keys().eq(&package.get_imported_packages()) {
            return Err(Reason::BadMappings.into());
        }
        let bundle = Self { package, mappings, encoded };
        if !bundle.encoded.starts_with(bundle.package.encoded())
            || bundle.encoded.len() < bundle.get_proofs_offset()
        {
            return Err(Reason::Malformed.into());
        }
        bundle.check_extrinsics()?;
        bundle.check_imports()?;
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
        let mut remaining = &self.encoded[self.package.encoded().len()..];
        self.package
            .extrinsic_specs()
            .map_while(move |spec| remaining.split_off(..spec.len as usize))
    }

    /// Returns the imported segments of all work items.
    pub fn imports(&self) -> &[[u8; SEGMENT_LEN]] {
        self.encoded[self.get_imports_offset()..self.get_proofs_offset()].as_chunks().0
    }

    fn get_imports_offset(&self) -> usize {
        self.package.encoded().len() + self.package.extrinsics_len()
    }

    fn get_proofs_offset(&self) -> usize {
        self.get_imports_offset() + self.package.import_count() * SEGMENT_LEN
    }

    fn check_extrinsics(&self) -> Result<(), Reason> {
        let hashes = hash_many(&self.extrinsics().collect::<Vec<_>>());
        let expected_hashes = self.package.extrinsic_specs().map(|spec| spec.hash.0);
        if expected_hashes.eq(hashes) { Ok(()) } else { Err(Reason::BadExtrinsic) }
    }

    fn check_imports(&self) -> Result<(), Refusal> {
        let mut encoded_proofs = &self.encoded[self.get_proofs_offset()..];
        let proofs = (0..self.package.import_count())
            .map(|_| codec::decode_prefix(&mut encoded_proofs))
            .collect::<Result<Vec<Vec<Hash>>, _>>()?;
        if !encoded_proofs.is_empty() {
            return Err(Reason::Malformed.into());
        }
        let mut claims = Vec::with_capacity(proofs.len());
        let imports = self.package.contents().import_specs().zip(self.imports()).zip(&proofs);
        for ((import, segment), proof) in imports {
            let root = match &import.root {
                RootIdentifier::Direct(root) => root,
                RootIdentifier::Indirect(hash) => {
                    self.mappings.get(hash).ok_or(Reason::BadMappings)?
                }
            };
            claims.push(SegmentClaim { root: root.0, index: import.index, segment, proof });
        }
        if verify_segments(&claims).contains(&false) {
            return Err(Reason::BadImportProof.into());
        }
        Ok(())
    }
}
