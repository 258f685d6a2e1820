//! Building packages: [`PackageBuilder`] describes the work, [`Work`] has it hashed and checked,
//! and [`SignedPackage`] binds it to one core and anchor slot.

use std::collections::BTreeSet;

use bytes::Bytes;
use coreguard_coding::hash_many;
use coreguard_protocol::{
    CodeHash, CoreIndex, ImportSpec, Network, NetworkId, Package, PackageError, RootIdentifier,
    SEGMENT_LEN, SigningKey, Slot, WorkPackage, WorkPackageHash, WorkReport,
};
use coreguard_refine::{BuilderAuthorizer, Program, get_quota_len, is_report_of};
use jam_types::{Authorizer, ExtrinsicSpec, RefineContext, WorkItem};

/// Blake2b is sequential within a message, so only several extrinsics fill the SIMD lanes.
const MAX_FILE_EXTRINSIC_COUNT: usize = 16;
const MIN_FILE_EXTRINSIC_LEN: usize = 16 << 10;
/// Stands for the previous block of a chain. It counts against the limits as a package hash does.
const PARENT: RootIdentifier = RootIdentifier::Indirect(WorkPackageHash([0; 32]));

/// Describes a package of one work item.
///
/// ```
/// use coreguard_client::PackageBuilder;
/// use coreguard_protocol::SegmentTreeRoot;
///
/// let parent_root = SegmentTreeRoot::from([7; 32]);
/// let builder = PackageBuilder::compute(1_000).extrinsic("transactions".into()).import(parent_root, 0);
/// assert!(builder.clone().export_count(3_072).build().is_ok());
///
/// let error = builder.export_count(3_073).build().unwrap_err();
/// assert_eq!(error.to_string(), "the package has 3073 exports, but the limit is 3072");
/// ```
#[derive(Clone, Debug)]
#[must_use]
pub struct PackageBuilder {
    code_hash: CodeHash,
    /// A PVM program, which becomes the last extrinsic.
    blob: Option<Bytes>,
    payload: Vec<u8>,
    extrinsics: Vec<Bytes>,
    imports: Vec<ImportSpec>,
    prerequisites: BTreeSet<WorkPackageHash>,
    export_count: usize,
    refine_gas_limit: u64,
}

impl PackageBuilder {
    /// Starts a package that runs the program `code_hash`, with the largest refine gas limit.
    pub fn new(code_hash: CodeHash) -> Self {
        Self {
            code_hash,
            blob: None,
            payload: Vec::new(),
            extrinsics: Vec::new(),
            imports: Vec::new(),
            prerequisites: BTreeSet::new(),
            export_count: 0,
            refine_gas_limit: jam_types::max_refine_gas(),
        }
    }

    /// Starts a package that runs `blob`, a `.jam` file. The program reads each
    /// [`extrinsic`](Self::extrinsic) by its index from 0, and `blob` itself follows them.
    pub fn pvm(blob: Bytes) -> Self {
        let code_hash = hash_many(&[&blob])[0].into();
        Self { blob: Some(blob), ..Self::new(code_hash) }
    }

    /// Starts a package that exports `file`, which [`Client::fetch_file`](crate::Client::fetch_file)
    /// reads back. Submissions give a large one the [transposed layout](Work::select_layout).
    pub fn publish(mut file: Bytes) -> Self {
        let extrinsic_len =
            file.len().div_ceil(MAX_FILE_EXTRINSIC_COUNT).max(MIN_FILE_EXTRINSIC_LEN);
        let mut builder =
            Self::new(Program::Publish.code_hash()).export_count(file.len().div_ceil(SEGMENT_LEN));
        while !file.is_empty() {
            builder = builder.extrinsic(file.split_to(extrinsic_len.min(file.len())));
        }
        builder
    }

    /// Starts a package that runs `round_count` rounds of [`Program::Compute`].
    pub fn compute(round_count: u64) -> Self {
        Self::new(Program::Compute.code_hash()).payload(&round_count.to_le_bytes())
    }

    /// Returns the length of the largest file that [`publish`](Self::publish) accepts.
    pub fn max_file_len() -> usize {
        jam_types::max_exports() as usize * SEGMENT_LEN
    }

    /// Returns the most bytes that the payload, the extrinsics and the imports may have together.
    pub fn max_input_len() -> usize {
        jam_types::max_input() as usize
    }

    /// Appends `bytes` to the payload.
    pub fn payload(mut self, bytes: &[u8]) -> Self {
        self.payload.extend_from_slice(bytes);
        self
    }

    /// Appends an extrinsic: data that travels beside the package, which holds only its hash.
    pub fn extrinsic(mut self, data: Bytes) -> Self {
        self.extrinsics.push(data);
        self
    }

    /// Appends segment `index` of a segments root, or of a guaranteed package's exports.
    pub fn import(mut self, root: impl Into<RootIdentifier>, index: u16) -> Self {
        self.imports.push(ImportSpec { root: root.into(), index });
        self
    }

    /// Appends segment `index` of the previous block's exports, for a
    /// [`ChainSubmitter`](crate::ChainSubmitter).
    pub fn import_parent(self, index: u16) -> Self {
        self.import(PARENT, index)
    }

    /// Requires that `package_hash` is guaranteed before this package is.
    pub fn prerequisite(mut self, package_hash: WorkPackageHash) -> Self {
        self.prerequisites.insert(package_hash);
        self
    }

    /// Sets the number of segments that the program exports.
    pub fn export_count(mut self, export_count: usize) -> Self {
        self.export_count = export_count;
        self
    }

    /// Sets the gas that refine may use.
    pub fn refine_gas_limit(mut self, refine_gas_limit: u64) -> Self {
        self.refine_gas_limit = refine_gas_limit;
        self
    }

    /// Checks every limit and hashes the extrinsics, which takes milliseconds for 12 MB.
    pub fn build(mut self) -> Result<Work, PackageError> {
        self.extrinsics.extend(self.blob.take());
        self.check_field_ranges()?;
        let hashes = hash_many(&self.extrinsics.iter().map(Bytes::as_ref).collect::<Vec<_>>());
        let extrinsic_specs: Vec<_> = (hashes.into_iter().zip(&self.extrinsics))
            .map(|(hash, data)| ExtrinsicSpec { hash: hash.into(), len: data.len() as u32 })
            .collect();
        let item = WorkItem {
            service: 0,
            code_hash: self.code_hash,
            refine_gas_limit: self.refine_gas_limit,
            accumulate_gas_limit: 0,
            export_count: self.export_count as u16,
            payload: self.payload.into(),
            import_segments: self.imports.try_into().expect("the import count was checked"),
            extrinsics: extrinsic_specs.try_into().expect("the extrinsic count was checked"),
        };
        let template = WorkPackage {
            authorization: Default::default(),
            auth_code_host: 0,
            authorizer: Authorizer::any(),
            context: RefineContext {
                anchor: Default::default(),
                anchor_slot: 0,
                state_root: Default::default(),
                beefy_root: Default::default(),
                lookup_anchor: Default::default(),
                lookup_anchor_slot: 0,
                lookup_anchor_state_root: Default::default(),
                prerequisites: self.prerequisites.into_iter().collect(),
            },
            items: vec![item].try_into().expect("one work item is within the limit"),
        };
        Work { template, extrinsics: self.extrinsics }.check_limits()
    }

    /// Checks the values that a [`WorkItem`] could not represent. [`Package::new`] checks the rest.
    fn check_field_ranges(&self) -> Result<(), PackageError> {
        let max_index = self.imports.iter().map(|import| import.index).max().unwrap_or(0);
        let extrinsics_len = self.extrinsics.iter().map(Bytes::len).sum();
        [
            ("exports", self.export_count, jam_types::max_exports()),
            ("imports", self.imports.len(), jam_types::max_imports()),
            ("as an import's segment index", max_index.into(), jam_types::max_exports() - 1),
            ("extrinsics", self.extrinsics.len(), jam_types::max_extrinsics()),
            ("extrinsic bytes", extrinsics_len, jam_types::max_input()),
        ]
        .into_iter()
        .map(|(quantity, actual, limit)| (quantity, actual as u64, u64::from(limit)))
        .find(|(_, actual, limit)| actual > limit)
        .map_or(Ok(()), |(quantity, actual, limit)| {
            Err(PackageError::Limit { quantity, limit, actual })
        })
    }
}

/// A package within limits that is not yet bound to a network, core or slot.
#[derive(Clone, Debug)]
pub struct Work {
    pub(crate) template: WorkPackage,
    pub(crate) extrinsics: Vec<Bytes>,
}

impl Work {
    /// Replaces the export count, without hashing the extrinsics again.
    pub fn with_export_count(mut self, export_count: u16) -> Result<Self, PackageError> {
        self.template.items[0].export_count = export_count;
        self.check_limits()
    }

    /// Returns this work with `parent` as the source of each [`PackageBuilder::import_parent`].
    pub fn with_parent(mut self, parent: impl Into<RootIdentifier>) -> Self {
        let (imports, parent) = (self.template.items[0].import_segments.iter_mut(), parent.into());
        imports.filter(|import| import.root == PARENT).for_each(|import| import.root = parent);
        self
    }

    /// Returns the highest index of [`PackageBuilder::import_parent`].
    pub(crate) fn find_max_parent_index(&self) -> Option<u16> {
        let imports = self.template.import_specs().filter(|import| import.root == PARENT);
        imports.map(|import| import.index).max()
    }

    pub(crate) fn extrinsics_len(&self) -> usize {
        self.extrinsics.iter().map(Bytes::len).sum()
    }

    /// Returns the bytes that each package of this work counts against its builder's quota.
    pub(crate) fn get_quota_len(&self, network: &Network) -> usize {
        let package = self.complete_package(network.id(), 0, 0, &SigningKey::new([0; 32]));
        let package = package.expect("PackageBuilder::build checked the limits");
        get_quota_len(&package, network.parameters().code())
    }

    pub(crate) fn export_count(&self) -> u16 {
        self.template.items[0].export_count
    }

    fn check_limits(self) -> Result<Self, PackageError> {
        // All fields that signing sets have a fixed length, so any key gives the same verdict.
        self.complete_package(NetworkId::default(), 0, 0, &SigningKey::new([0; 32]))?;
        Ok(self)
    }

    /// Returns the package for `core`, signable from `anchor_slot`. Equal arguments give equal bytes.
    pub fn sign(
        &self,
        network: &Network,
        core: CoreIndex,
        anchor_slot: Slot,
        key: &SigningKey,
    ) -> SignedPackage {
        let package = self
            .complete_package(network.id(), core, anchor_slot, key)
            .expect("PackageBuilder::build checked the limits");
        SignedPackage::new(core, &package, self.extrinsics.clone())
    }

    pub(crate) fn complete_package(
        &self,
        network_id: NetworkId,
        core: CoreIndex,
        anchor_slot: Slot,
        key: &SigningKey,
    ) -> Result<Package, PackageError> {
        let mut contents = self.template.clone();
        contents.context.anchor = network_id.into();
        contents.context.anchor_slot = anchor_slot;
        BuilderAuthorizer::sign(&mut contents, core, key);
        Package::new(contents)
    }
}

/// The bytes that a builder sends. Cloning does not copy them.
///
/// The fields are public and unchecked, so that a test can send an invalid package.
#[derive(Clone, Debug)]
pub struct SignedPackage {
    /// The core whose guarantors receive the package.
    pub core: CoreIndex,
    /// The slot at which the signing window starts.
    pub anchor_slot: Slot,
    /// The encoded work package.
    pub encoded: Bytes,
    /// The extrinsics, in the order in which the package lists their hashes.
    pub extrinsics: Vec<Bytes>,
}

impl SignedPackage {
    /// Wraps a package that is already authorized, such as one of several work items.
    pub fn new(core: CoreIndex, package: &Package, extrinsics: Vec<Bytes>) -> Self {
        let encoded = package.encoded().clone();
        Self { core, anchor_slot: package.anchor_slot(), encoded, extrinsics }
    }

    /// Returns the package hash.
    pub fn hash(&self) -> WorkPackageHash {
        hash_many(&[&self.encoded])[0].into()
    }

    /// The guarantors of another core or slot could sign any package hash.
    pub(crate) fn matches_report(&self, report: &WorkReport) -> bool {
        Package::decode(&self.encoded).is_ok_and(|package| is_report_of(&package, report))
    }

    /// Returns the number of bytes to upload.
    pub fn upload_len(&self) -> usize {
        self.encoded.len() + self.extrinsics.iter().map(Bytes::len).sum::<usize>()
    }
}
