//! The interface between a validator and the programs that it runs.

use coreguard_protocol::{CodeHash, Package, SEGMENT_LEN, WorkPackage};
pub use jam_types::WorkError;
use jam_types::WorkItem;

use crate::{RefineControl, is_pvm_item};

/// Runs native programs. Every guarantor and auditor must get the same output from the same input.
pub trait Refiner: Send + Sync + 'static {
    /// Returns whether this build has the program `code_hash`.
    fn has_program(&self, code_hash: &CodeHash) -> bool;

    /// Runs one work item. It may block its thread, and should call [`ItemInput::checkpoint`] every
    /// few milliseconds.
    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure>;
}

/// Returns whether each item of `package` is PVM code or a native program of `refiner`.
pub fn can_refine(refiner: &dyn Refiner, package: &WorkPackage) -> bool {
    package.items.iter().all(|item| is_pvm_item(item) || refiner.has_program(&item.code_hash))
}

/// One work item and its data. It is only ever built from a `VerifiedBundle`.
#[derive(Debug)]
#[non_exhaustive]
pub struct ItemInput<'a> {
    /// The package that contains the item.
    pub package: &'a Package,
    /// The item: program, payload, gas limit and export count.
    pub item: &'a WorkItem,
    /// The item's extrinsics, in order.
    pub extrinsics: Vec<&'a [u8]>,
    /// The item's imported segments, in order.
    pub imports: &'a [[u8; SEGMENT_LEN]],
    /// The concatenation of `extrinsics`.
    pub(crate) joined_extrinsics: &'a [u8],
    control: &'a RefineControl,
}

impl<'a> ItemInput<'a> {
    /// Blocks while the validator has paused this refine. A program must return the error, which
    /// means that the refine is cancelled.
    pub fn checkpoint(&self) -> Result<(), RefineFailure> {
        self.control.checkpoint()
    }

    /// Returns the input of each work item of `package`, from the bytes of its verified `bundle`.
    pub(crate) fn split_bundle(
        package: &'a Package,
        bundle: &'a [u8],
        control: &'a RefineControl,
    ) -> Vec<Self> {
        let mut remaining_extrinsics = &bundle[package.encoded().len()..];
        let mut remaining_imports = bundle[package.imports_offset()..].as_chunks().0;
        let inputs = package.contents().items.iter().map(|item| {
            let imports = remaining_imports.split_off(..item.import_segments.len());
            let joined_extrinsics = &remaining_extrinsics[..item.extrinsic_size() as usize];
            let extrinsics = item
                .extrinsics
                .iter()
                .map(|spec| remaining_extrinsics.split_off(..spec.len as usize));
            let (imports, extrinsics) =
                imports.zip(extrinsics.collect()).expect("the bundle is complete");
            Self { package, item, extrinsics, imports, joined_extrinsics, control }
        });
        inputs.collect()
    }
}

/// What a program did. It goes into the report, even if it is an error.
#[derive(Debug)]
pub struct ItemOutput {
    /// The program's output, or the error that the package caused.
    pub result: Result<Vec<u8>, WorkError>,
    /// Exactly `export_count` segments, concatenated. Ignored after an error.
    pub exports: Vec<u8>,
    /// At most the item's gas limit.
    pub gas_used: u64,
}

impl ItemOutput {
    /// Returns the output of a program that failed with `error`.
    pub fn from_error(error: WorkError, gas_used: u64) -> Self {
        Self { result: Err(error), exports: Vec::new(), gas_used }
    }
}

/// A failure of this machine or build, not of the package. The guarantor refuses and signs nothing.
#[derive(Debug, thiserror::Error)]
#[error("refine failed locally: {0}")]
pub struct RefineFailure(pub String);

impl RefineFailure {
    pub(crate) const UNKNOWN_PROGRAM_PREFIX: &str = "this build lacks program";

    /// Returns whether this build lacks the program, which no retry changes.
    pub fn is_unknown_program(&self) -> bool {
        self.0.starts_with(Self::UNKNOWN_PROGRAM_PREFIX)
    }
}
