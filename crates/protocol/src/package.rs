//! Work packages that are canonically encoded and within the Gray Paper's limits.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use jam_std_common::{SANE_MAX_PACKAGE_SIZE, hash_raw, max_import_footprint_in_bundle};
use jam_types::{ExtrinsicSpec, WorkItem};

use crate::{
    Reason, Refusal, RootIdentifier, Slot, WorkPackage, WorkPackageHash,
    codec::{self, DecodeError},
    messages::GuaranteeKey,
};

/// The longest encoded package that JAMNP-S allows, without extrinsics and imported data.
pub const MAX_PACKAGE_LEN: usize = SANE_MAX_PACKAGE_SIZE;

/// Why a work package is invalid on every core.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum PackageError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the package has no work item")]
    NoItems,
    #[error("the package has {actual} {quantity}, but the limit is {limit}")]
    Limit { quantity: &'static str, limit: u64, actual: u64 },
}

impl From<PackageError> for Refusal {
    fn from(error: PackageError) -> Self {
        match error {
            PackageError::Decode(error) => error.into(),
            PackageError::NoItems => Reason::Malformed.into(),
            PackageError::Limit { .. } => Reason::Oversize.into(),
        }
    }
}

/// A work package within limits, with its encoding and hash. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Package {
    contents: Arc<WorkPackage>,
    encoded: Bytes,
    hash: WorkPackageHash,
}

impl Package {
    /// Checks `contents` against the limits.
    pub fn new(contents: WorkPackage) -> Result<Self, PackageError> {
        let encoded = codec::encode(&contents);
        check_limits(&contents, encoded.len())?;
        Ok(Self { hash: hash_raw(&encoded).into(), contents: Arc::new(contents), encoded })
    }

    /// Decodes a package that spans all of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, PackageError> {
        Self::new(codec::decode(bytes)?)
    }

    /// Decodes the package at the start of a bundle.
    pub fn decode_from_bundle(mut bundle_prefix: &[u8]) -> Result<Self, PackageError> {
        Self::new(codec::decode_prefix(&mut bundle_prefix)?)
    }

    /// Returns the decoded package.
    pub fn contents(&self) -> &WorkPackage {
        &self.contents
    }

    /// Returns the canonical encoding.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Returns the hash of the encoding.
    pub fn hash(&self) -> WorkPackageHash {
        self.hash
    }

    /// Returns the slot at which the signing window starts.
    pub fn anchor_slot(&self) -> Slot {
        self.contents.context.anchor_slot
    }

    /// Returns the total length of the extrinsics.
    pub fn extrinsics_len(&self) -> usize {
        self.contents.saturated_extrinsic_size() as usize
    }

    /// Returns the number of imported segments.
    pub fn import_count(&self) -> usize {
        self.contents.import_count() as usize
    }

    /// Returns the distinct keys of the imports and prerequisites, in ascending order.
    pub fn list_dependencies(&self) -> Vec<GuaranteeKey> {
        let imports = self.contents.import_specs().map(|import| import.root.into());
        let prerequisites = self.contents.context.prerequisites.iter().copied();
        Vec::from_iter(BTreeSet::from_iter(imports.chain(prerequisites.map(GuaranteeKey::Package))))
    }

    /// Returns the number of exported segments.
    pub fn export_count(&self) -> usize {
        self.contents.export_count() as usize
    }

    /// Returns the length of the package and its extrinsics, which the imports follow in the bundle.
    pub fn imports_offset(&self) -> usize {
        self.encoded.len() + self.extrinsics_len()
    }

    /// Returns the length of the bundle if every import has the longest possible proof.
    pub fn max_bundle_len(&self) -> usize {
        let import_len = max_import_footprint_in_bundle() as usize + 1;
        self.imports_offset() + self.import_count() * import_len
    }

    /// Iterates over the extrinsics' hashes and lengths, in bundle order.
    pub fn extrinsic_specs(&self) -> impl Iterator<Item = &ExtrinsicSpec> {
        self.contents.items.iter().flat_map(|item| item.extrinsics.iter())
    }

    /// Returns the hashes of the packages imported by hash: exactly the keys of the mappings.
    pub fn get_imported_packages(&self) -> BTreeSet<WorkPackageHash> {
        (self.contents.import_specs())
            .filter_map(|import| match import.root {
                RootIdentifier::Indirect(package_hash) => Some(package_hash),
                RootIdentifier::Direct(_) => None,
            })
            .collect()
    }
}

fn check_limits(package: &WorkPackage, encoded_len: usize) -> Result<(), PackageError> {
    if package.items.is_empty() {
        return Err(PackageError::NoItems);
    }
    let sum_items = |get_value: fn(&WorkItem) -> u64| {
        package.items.iter().map(get_value).fold(0, u64::saturating_add)
    };
    let input_len = (package.authorization.len() + package.authorizer.config.len()) as u64
        + sum_items(|item| item.payload.len() as u64 + u64::from(item.extrinsic_size()))
        + u64::from(package.import_count()) * u64::from(max_import_footprint_in_bundle());
    let limits = [
        ("encoded bytes", encoded_len as u64, MAX_PACKAGE_LEN as u64),
        ("imports", package.import_count().into(), jam_types::max_imports().into()),
        ("exports", package.export_count().into(), jam_types::max_exports().into()),
        ("extrinsics", package.extrinsic_count().into(), jam_types::max_extrinsics().into()),
        ("input bytes, counting 4,488 per import", input_len, jam_types::max_input().into()),
        (
            "prerequisites and packages imported by hash",
            package.dependency_count().into(),
            jam_types::max_dependencies() as u64,
        ),
        ("refine gas", sum_items(|item| item.refine_gas_limit), jam_types::max_refine_gas()),
        (
            "accumulate gas",
            sum_items(|item| item.accumulate_gas_limit),
            jam_types::max_accumulate_gas(),
        ),
    ];
    match limits.into_iter().find(|(_, actual, limit)| actual > limit) {
        Some((quantity, actual, limit)) => Err(PackageError::Limit { quantity, limit, actual }),
        None => Ok(()),
    }
}
